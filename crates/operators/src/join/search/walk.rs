//! Lists the candidates that an [`Index`] has for one probe batch, a bounded number at a time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BooleanBufferBuilder, RecordBatch};
use datafusion::common::Result;

use super::maxima::Maxima;
use super::sorted::{Located, SortedRows};
use super::{Index, Searchable};
use crate::join::NO_ROW;
use crate::join::candidates::Pairs;

/// How many times more candidates a probe row gets in each round, while none has matched it.
const GROWTH: usize = 4;
/// A probe row whose best so many candidates all failed the residual is offered all of them.
const MOST_BEST: usize = 256;

/// Each method returns the pairs of one branch, and none only when no branch has any left.
pub struct Walk {
    index: Arc<Index>,
    /// Each branch that has rows, by its number.
    located: Vec<(usize, Located)>,
    /// How many of them have been begun.
    begun: usize,
    /// The probe rows that the current branch may have more candidates for.
    open: Vec<Open>,
    next: usize,
    /// How many candidates each row gets in this round, where not all are wanted.
    width: usize,
}

struct Open {
    row: u32,
    span: Range<u32>,
    /// No candidate that is still to come has a better rank.
    best_left: u32,
}

/// For each branch, the maxima of the build rows that one pass may not have matched yet.
#[derive(Default)]
pub struct Unmatched(Vec<Maxima>);

/// One probe row's turn in a branch.
struct Turn<'a> {
    branch: usize,
    sorted: &'a SortedRows,
    limits: &'a [u64],
    open: &'a mut Open,
    width: usize,
    found: &'a mut Vec<u32>,
}

impl Turn<'_> {
    /// Offers the row's next candidates, up to `most`.
    #[inline]
    fn take(&mut self, most: usize) {
        let (sorted, span) = (self.sorted, &mut self.open.span);
        if sorted.is_tight() {
            let taken = span.len().min(most);
            match &sorted.rows[span.start as usize..][..taken] {
                [only] => self.found.push(*only),
                several => self.found.extend_from_slice(several),
            }
            return span.start += taken as u32;
        }
        let enough = self.found.len() + most;
        while span.start < span.end && self.found.len() < enough {
            let most = enough - self.found.len();
            sorted.take_some(&sorted.maxima, span, self.limits, most, self.found);
        }
    }
}

impl Walk {
    pub fn new(
        index: Arc<Index>,
        condition: &Searchable,
        probe: &RecordBatch,
        hits: &Pairs,
    ) -> Result<Self> {
        let branches = index.branches.iter().zip(&condition.branches).enumerate();
        let located = branches.filter_map(|(number, (sorted, branch))| {
            Some(sorted.as_ref()?.locate(branch, probe, hits).map(|it| (number, it)))
        });
        let located = located.collect::<Result<_>>()?;
        Ok(Self { index, located, begun: 0, open: Vec::new(), next: 0, width: 1 })
    }

    /// Whether the pairs that were returned last all pass the residual.
    pub fn is_exact(&self) -> bool {
        self.begun > 0 && self.branch(self.begun - 1).is_some_and(|it| it.0.is_exact)
    }

    /// Every candidate, and only once if the join yields pairs.
    pub fn every_pair(&mut self, limit: usize) -> Pairs {
        loop {
            let mut pairs = self.next_pairs(limit, |turn| {
                turn.take(limit - turn.found.len());
                turn.open.span.is_empty()
            });
            if pairs.is_empty() {
                return pairs;
            }
            for (sorted, located) in (0..self.begun - 1).filter_map(|at| self.branch(at)) {
                pairs.retain(|probe, build| !sorted.finds(located, probe, build));
            }
            if !pairs.is_empty() {
                return pairs;
            }
        }
    }

    /// A few candidates for each probe row that has not matched, and more in each round.
    pub fn until_probe_matches(&mut self, limit: usize, matched: &[bool]) -> Pairs {
        self.next_pairs(limit, |turn| {
            match matched[turn.open.row as usize] {
                true => turn.open.span = 0..0,
                false => turn.take(turn.width),
            }
            true
        })
    }

    /// The candidates that have not matched. A block whose candidates all have is not visited again.
    pub fn until_build_matches(
        &mut self,
        limit: usize,
        matched: &BooleanBufferBuilder,
        Unmatched(unmatched): &mut Unmatched,
    ) -> Pairs {
        if unmatched.is_empty() {
            unmatched.extend(self.index.branches.iter().flatten().map(|it| it.maxima.clone()));
        }
        let (is_open, mut taken) = (|row: u32| !matched.get_bit(row as usize), Vec::new());
        self.next_pairs(limit, |Turn { branch, sorted, limits, open, found, .. }| {
            let maxima = &mut unmatched[*branch];
            while !open.span.is_empty() && found.len() < limit {
                let block = sorted.take_some(maxima, &mut open.span, limits, limit, &mut taken);
                let all_open = found.len() + taken.len();
                found.extend(taken.drain(..).filter(|&row| is_open(row)));
                if found.len() < all_open && !open.span.is_empty() {
                    sorted.retain(maxima, block, is_open);
                }
            }
            open.span.is_empty()
        })
    }

    /// The best ranked candidates of each probe row, and more in each round until one has matched.
    pub fn until_first_matches(&mut self, limit: usize, partners: &[u32]) -> Pairs {
        let index = self.index.clone();
        let ranks = index.ranks.as_deref().unwrap_or_default();
        self.next_pairs(limit, |turn| {
            let (partner, before) = (partners[turn.open.row as usize], turn.found.len());
            if partner != NO_ROW && ranks[partner as usize] <= turn.open.best_left {
                turn.open.span = 0..0;
                return true;
            }
            let Turn { sorted, limits, width, .. } = *turn;
            if sorted.is_ranked {
                turn.take(width);
            } else if width <= MOST_BEST {
                sorted.take_best(ranks, &turn.open.span, limits, width, turn.found);
            } else {
                turn.take(width);
                return true;
            }
            match turn.found.get(before + width - 1) {
                Some(&last) => turn.open.best_left = ranks[last as usize],
                None => turn.open.span = 0..0,
            }
            true
        })
    }

    fn branch(&self, at: usize) -> Option<(&SortedRows, &Located)> {
        let (number, located) = &self.located[at];
        Some((self.index.branches[*number].as_ref()?, located))
    }

    /// Gives the open rows turns until about `limit` pairs are found, or a round ends with some.
    /// `take` says whether the row has had its share of this round.
    #[inline]
    fn next_pairs(&mut self, limit: usize, mut take: impl FnMut(&mut Turn) -> bool) -> Pairs {
        let mut pairs = Pairs::default();
        while pairs.is_empty() && (self.next < self.open.len() || self.begin_round(limit)) {
            let (branch, width) = (self.begun - 1, self.width);
            let (number, located) = &self.located[branch];
            let Some(sorted) = &self.index.branches[*number] else { break };
            while let Some(open) = self.open.get_mut(self.next).filter(|_| pairs.len() < limit) {
                let (row, limits) = (open.row, located.limits(open.row as usize));
                let mut turn =
                    Turn { branch, sorted, limits, open, width, found: &mut pairs.build };
                self.next += usize::from(take(&mut turn));
                pairs.probe.resize(pairs.build.len(), row);
            }
        }
        pairs
    }

    /// Goes round the rows that are still open, or on to the next branch. False if there is none.
    fn begin_round(&mut self, limit: usize) -> bool {
        self.open.retain(|open| !open.span.is_empty());
        (self.next, self.width) = (0, (self.width * GROWTH).min(limit.max(MOST_BEST + 1)));
        while self.open.is_empty() {
            let Some((_, located)) = self.located.get(self.begun) else { return false };
            let spans = located.spans.iter().cloned().zip(0..).filter(|it| !it.0.is_empty());
            self.open.extend(spans.map(|(span, row)| Open { row, span, best_left: 0 }));
            (self.begun, self.width) = (self.begun + 1, 1);
        }
        true
    }
}
