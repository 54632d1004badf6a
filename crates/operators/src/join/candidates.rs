//! Lists the pairs of rows that might match, a bounded number at a time.
//!
//! A join that only asks *whether* a row matches is offered no more partners for it once it has,
//! so duplicate keys cost it little on either side.

use std::collections::HashMap;
use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use pivotwell_runtime::bits::{set_offsets, values_where, where_true};
use pivotwell_runtime::gather::gather_32;

use super::NO_ROW;
use super::batches::{MAX_BATCH_BYTES, Measured};
use super::build_rows::BuildRows;
use super::groups::Groups;

/// Row numbers, side by side. Where rows of one side come alone, the other list is empty.
#[derive(Debug, Default)]
pub struct Pairs {
    pub probe: Vec<u32>,
    pub build: Vec<u32>,
}

impl Pairs {
    /// From a build row or [`NO_ROW`] for each probe row.
    pub fn of_found(found: Vec<u32>) -> Self {
        Self::of_found_beside(found, None)
    }

    /// The same, but a row among the `nulls` has found nothing.
    pub fn of_found_beside(found: Vec<u32>, nulls: Option<&NullBuffer>) -> Self {
        let mut has_row = where_true(&found, |row| row != NO_ROW);
        nulls.into_iter().for_each(|nulls| has_row = &has_row & nulls.inner());
        if has_row.count_set_bits() == found.len() {
            return Self { probe: (0..found.len() as u32).collect(), build: found };
        }
        Self { probe: set_offsets(&has_row), build: values_where(&found, &has_row) }
    }

    pub fn len(&self) -> usize {
        self.probe.len().max(self.build.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, usize)> {
        self.probe.iter().zip(&self.build).map(|(&probe, &build)| (probe as usize, build as usize))
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline(always)]
    pub fn retain(&mut self, keep: impl Fn(usize, usize) -> bool) {
        let (probe, build) = (&self.probe[..], &self.build[..self.probe.len()]);
        let kept =
            BooleanBuffer::collect_bool(probe.len(), |at| keep(probe[at] as _, build[at] as _));
        self.select(&kept);
    }

    pub fn select(&mut self, kept: &BooleanBuffer) {
        if kept.count_set_bits() < kept.len() {
            (self.probe, self.build) =
                (values_where(&self.probe, kept), values_where(&self.build, kept));
        }
    }

    /// Takes as many from the front as fit in a batch of up to `most` rows, and at least one.
    pub fn take_batch(&mut self, probe: Option<&Measured>, build: &BuildRows, most: usize) -> Self {
        let (probe, build) = (probe.map(|probe| &probe.widths), &build.widths);
        let sides = || {
            let sides = [(probe, &self.probe), (Some(build), &self.build)].into_iter();
            sides.filter_map(|(side, rows)| side.zip((!rows.is_empty()).then_some(rows)))
        };
        let widest: usize = sides().map(|(side, _)| side.widest()).sum();
        if self.len() <= most && widest * self.len() <= MAX_BATCH_BYTES {
            return std::mem::take(self);
        }
        let mut bytes = 0;
        let fits = |&at: &usize| {
            bytes += sides().map(|(side, rows)| side.width(rows[at])).sum::<usize>();
            bytes <= MAX_BATCH_BYTES
        };
        let count = (0..self.len().min(most)).take_while(fits).count().max(1);
        let front = |rows: &mut Vec<u32>| rows.drain(..count.min(rows.len())).collect();
        Self { probe: front(&mut self.probe), build: front(&mut self.build) }
    }

    fn push_group(&mut self, probe_row: u32, build_rows: &[u32]) {
        self.build.extend_from_slice(build_rows);
        self.probe.resize(self.build.len(), probe_row);
    }
}

/// The probe rows of one batch, each with the part of its group that it has yet to meet.
/// Each method returns no pairs only when none are left.
#[derive(Default)]
pub struct Search {
    rows: Vec<u32>,
    spans: Vec<Range<u32>>,
    next: usize,
    /// Of [`Self::until_probe_matches`]: how many partners each row gets in this round.
    round_width: usize,
    /// Of [`Self::until_build_matches`]: how far the next row has got in a list of [`Unmatched`].
    offset: usize,
}

/// The rows of large groups that may not have matched yet, by where the group starts.
pub type Unmatched = HashMap<u32, Vec<u32>>;

/// A group up to this size is cheaper to go through again than to keep a list for.
const SMALL_GROUP: usize = 32;

impl Search {
    pub fn new(hits: Pairs, groups: &Groups) -> Self {
        let spans = groups.spans(&hits.build).collect();
        Self { rows: hits.probe, spans, next: 0, round_width: 1, offset: 0 }
    }

    /// Every pair, in the probe rows' order.
    pub fn every_pair(&mut self, groups: &Groups, limit: usize) -> Pairs {
        // Writing whole blocks and keeping a part of the last saves a branch on each group's size.
        const BLOCK: usize = 8;
        if self.next == self.spans.len() {
            return Pairs::default();
        }
        let (mut probe, mut build) = (vec![0; limit + BLOCK], vec![0; limit + BLOCK]);
        let (mut count, mut next) = (0, self.next);
        for (span, &row) in self.spans[next..].iter_mut().zip(&self.rows[next..]) {
            let (whole, mut first) = (count + (span.end - span.start) as usize, span.start);
            let (mut at, end) = (count, whole.min(limit));
            loop {
                probe[at..at + BLOCK].fill(row);
                build[at..at + BLOCK]
                    .copy_from_slice(&[0, 1, 2, 3, 4, 5, 6, 7].map(|it| first + it));
                (at, first) = (at + BLOCK, first + BLOCK as u32);
                if at >= end {
                    break;
                }
            }
            span.start += (end - std::mem::replace(&mut count, end)) as u32;
            if whole > limit {
                break;
            }
            next += 1;
        }
        self.next = next;
        probe.truncate(count);
        Pairs { probe, build: gather_32(&groups.members, &build[..count]) }
    }

    /// Goes round the probe rows that have not matched, with twice the partners each time, so that
    /// a row meets at most about twice as many as it needed.
    pub fn until_probe_matches(
        &mut self,
        groups: &Groups,
        limit: usize,
        matched: &[bool],
    ) -> Pairs {
        if self.next == self.rows.len() {
            let rows = std::mem::take(&mut self.rows).into_iter();
            let open = rows.zip(std::mem::take(&mut self.spans));
            let open = open.filter(|(row, span)| !matched[*row as usize] && !span.is_empty());
            (self.rows, self.spans) = open.unzip();
            self.next = 0;
            self.round_width = (self.round_width * 2).min(limit);
        }
        let mut pairs = Pairs::default();
        while let Some(span) = self.spans.get_mut(self.next).filter(|_| pairs.len() < limit) {
            let taken = span.len().min(self.round_width).min(limit - pairs.len()) as u32;
            pairs.push_group(
                self.rows[self.next],
                groups.members_at(span.start..span.start + taken),
            );
            span.start += taken;
            self.next += 1;
        }
        pairs
    }

    /// Pairs each probe row with those of its group that have not matched.
    pub fn until_build_matches(
        &mut self,
        groups: &Groups,
        limit: usize,
        matched: &BooleanBufferBuilder,
        unmatched: &mut Unmatched,
    ) -> Pairs {
        let is_open = |row: &u32| !matched.get_bit(*row as usize);
        let mut pairs = Pairs::default();
        while let Some(span) = self.spans.get(self.next).filter(|_| pairs.len() < limit) {
            let (row, members) = (self.rows[self.next], groups.members_at(span.clone()));
            if members.len() <= SMALL_GROUP {
                pairs.build.extend(members.iter().copied().filter(is_open));
                pairs.probe.resize(pairs.build.len(), row);
                self.next += 1;
                continue;
            }
            let open = unmatched.entry(span.start).or_insert_with(|| members.to_vec());
            if self.offset == 0 {
                open.retain(is_open);
            }
            let end = open.len().min(self.offset + limit - pairs.len());
            pairs.push_group(row, &open[self.offset..end]);
            (self.next, self.offset) =
                if end == open.len() { (self.next + 1, 0) } else { (self.next, end) };
        }
        pairs
    }
}
