//! One pass of the probe side over one table, as a machine that does a bounded step at a time.
//!
//! ```text
//!   hungry -> matching -> probe verdicts -> hungry -> ... -> build verdicts or marks -> done
//! ```
//!
//! A verdict is a preserved row on its own: unmatched for an outer or anti join, matched for a
//! semi join, and either for a mark join.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::prep_null_mask_filter;
use datafusion::common::Result;
use datafusion::common::cast::as_boolean_array;
use pivotwell_protocol::{JoinKind, Side};
use pivotwell_runtime::bits::{fill_nulls, set_offsets, where_true};
use pivotwell_runtime::gather::gather_32;

use super::batches::Measured;
use super::candidates::{Pairs, Search, Unmatched};
use super::output::Sources;
use super::repeats::Watcher;
use super::search::{self, Cells, Index, Walk};
use super::shape::Shape;
use super::{JoinCounters, JoinTable, NO_ROW, first};
use crate::narrow_form::{codes, widen};

pub enum Step {
    Rows(RecordBatch),
    Marks(RecordBatch),
    /// Probe rows with their best match so far, which are the probe side of the next chunk.
    Carried(RecordBatch),
    Busy,
    /// It needs [`Pass::feed`] or [`Pass::finish`].
    Hungry,
    Done,
}

/// A table's place among the chunks of a build side that did not fit at once. Each chunk meets the
/// same probe batches, whose rows are decided after the last.
#[derive(Default)]
pub struct Chunk {
    pub is_later: bool,
    pub has_more: bool,
    /// For each probe batch, the rows that matched in the chunks so far.
    pub matched: Vec<BooleanBuffer>,
}

pub struct Pass {
    shape: Arc<Shape>,
    table: Arc<JoinTable>,
    counters: Arc<JoinCounters>,
    step_rows: usize,
    pub chunk: Chunk,
    batches_done: usize,
    /// Kept if the build side is preserved. Unless pairs are tested, the row that names a group
    /// stands for all of it.
    build_matched: Option<BooleanBufferBuilder>,
    unmatched: Unmatched,
    /// Set once the pass searches, instead of listing all rows of a key.
    index: Option<Arc<Index>>,
    unmatched_in_index: search::Unmatched,
    cells: Cells,
    /// The last dictionary of keys, and the group of each of its entries.
    entries: Option<(ArrayRef, Vec<u32>)>,
    pub watcher: Option<Arc<Watcher>>,
    state: State,
}

enum State {
    Hungry,
    Matching(Box<Matching>),
    Deciding(Box<Verdicts>),
    Done,
}

/// A probe batch that is being matched.
struct Matching {
    probe: Measured,
    /// May be left out unless the table is mixed.
    keys: Vec<ArrayRef>,
    search: Search,
    listing: Listing,
    candidates: Pairs,
    /// Kept if the probe side is preserved.
    matched: Option<Vec<bool>>,
    /// Kept if every probe row comes out exactly once, so that its columns need no copying.
    partners: Option<Vec<u32>>,
    rows_counted: usize,
}

/// Where the candidates of a batch come from.
enum Listing {
    /// Its [`Search`] goes through the table's groups, or the pass's [`Cells`].
    Groups,
    Cells {
        is_exact: bool,
    },
    Walk(Walk),
}

/// Rows of one side that are yet to come out.
struct Verdicts {
    /// `None` if they are the build side's.
    probe: Option<Measured>,
    matched: BooleanBuffer,
    wanted: BooleanBuffer,
    next_row: usize,
    queue: Pairs,
}

impl Pass {
    pub fn new(
        shape: Arc<Shape>,
        table: Arc<JoinTable>,
        counters: Arc<JoinCounters>,
        step_rows: usize,
        chunk: Chunk,
    ) -> Self {
        let build_matched = shape.kind.preserves(Side::Build).then(|| {
            let mut bits = BooleanBufferBuilder::new(table.len());
            bits.append_n(table.len(), false);
            bits
        });
        let (unmatched, state) = (Unmatched::new(), State::Hungry);
        let batches_done = 0;
        Self {
            watcher: Watcher::of(&shape, &counters),
            shape,
            table,
            counters,
            step_rows,
            chunk,
            batches_done,
            build_matched,
            unmatched,
            index: None,
            unmatched_in_index: Default::default(),
            cells: Cells::default(),
            entries: None,
            state,
        }
    }

    /// The most that a pass over `table` holds of its own.
    pub fn memory_needed(shape: &Shape, table: &JoinTable) -> usize {
        let lists = !shape.kind.yields_pairs() && shape.residual.is_some();
        let bits_per_row = if lists && table.groups().is_some() { 48 } else { 3 };
        let watched = usize::from(shape.watches.iter().any(|it| it.side == Side::Build));
        table.len() * (watched + if shape.kind.preserves(Side::Build) { bits_per_row } else { 0 })
            / 8
    }

    pub fn index_memory(&self) -> Option<usize> {
        self.index.as_ref().map(|index| index.memory())
    }

    /// Takes up a probe batch of at most `step_rows` rows.
    pub async fn feed(&mut self, batch: RecordBatch) -> Result<()> {
        if let Some(hits) = self.lookup_codes(&batch)? {
            return self.feed_found(batch, Vec::new(), hits).await;
        }
        let keys = self.shape.probe_keys.widened(&batch, &self.shape.probe)?;
        let hits = self.table.lookup(&keys, batch.num_rows())?;
        self.feed_found(batch, keys, hits).await
    }

    /// Looks up only the dictionary, once for all its batches, if the key is one coded column.
    fn lookup_codes(&mut self, batch: &RecordBatch) -> Result<Option<Pairs>> {
        let Shape { probe_keys: keys, probe, .. } = &*self.shape;
        let (&[at], [false], false) =
            (&keys.positions[..], &keys.null_safe[..], self.table.is_mixed())
        else {
            return Ok(None);
        };
        let own = probe.field(at).data_type();
        let Some(coded) = codes(batch.column(at), own).filter(|it| !it.values().is_empty()) else {
            return Ok(None);
        };
        let known = self.entries.take().filter(|known| Arc::ptr_eq(&known.0, coded.values()));
        let rows = match known {
            Some((_, rows)) => rows,
            None => self.table.lookup_entries(&keys.canonical([widen(coded.values(), own)?])?)?,
        };
        let mut found = gather_32(&rows, coded.keys().values());
        coded.nulls().into_iter().for_each(|nulls| fill_nulls(&mut found, nulls, NO_ROW));
        self.entries = Some((coded.values().clone(), rows));
        Ok(Some(Pairs::of_found(found)))
    }

    /// The same for a batch that has been looked up. Rows that are left out of `hits` match nothing.
    pub async fn feed_found(
        &mut self,
        batch: RecordBatch,
        keys: Vec<ArrayRef>,
        mut hits: Pairs,
    ) -> Result<()> {
        self.watcher.iter().for_each(|it| it.begin_batch());
        let listing = self.listing(&batch, &mut hits).await?;
        let (kind, rows) = (self.shape.kind, batch.num_rows());
        let earlier = self.chunk.matched.get(self.batches_done);
        let matched = kind.preserves(Side::Probe).then(|| match earlier {
            Some(earlier) => earlier.iter().collect(),
            None => vec![false; rows],
        });
        let is_whole = !self.chunk.is_later && !self.chunk.has_more;
        let once_each = matched.is_some() && kind.yields_pairs() && self.table.groups().is_none();
        let mut matching = Box::new(Matching {
            probe: Measured::new(batch, &self.shape.probe),
            keys,
            search: Search::default(),
            listing,
            candidates: Pairs::default(),
            matched,
            partners: (once_each && is_whole || self.shape.carrier.is_some())
                .then(|| vec![NO_ROW; rows]),
            rows_counted: 0,
        });
        if !self.tests_pairs() {
            self.record(&mut matching, &hits);
        }
        if self.tests_pairs() || (kind.yields_pairs() && matching.partners.is_none()) {
            match (&matching.listing, self.table.groups()) {
                (Listing::Walk(_), _) => {}
                (Listing::Cells { .. }, _) => {
                    matching.search = Search::new(hits, &self.cells.candidates)
                }
                (Listing::Groups, Some(groups)) => matching.search = Search::new(hits, groups),
                (Listing::Groups, None) => matching.candidates = hits,
            }
        }
        self.state = State::Matching(matching);
        Ok(())
    }

    /// For a listing by cells, it gives each of the `hits` its cell.
    async fn listing(&mut self, batch: &RecordBatch, hits: &mut Pairs) -> Result<Listing> {
        let (Some(searcher), Some(groups)) = (&self.shape.searcher, self.table.groups()) else {
            return Ok(Listing::Groups);
        };
        let pairs = groups.spans(&hits.build).map(|span| span.len() as u64).sum();
        if self.index.is_none() && pairs > 0 {
            self.index = searcher.index(&self.table, hits, pairs).await?;
        }
        let Some(index) = self.index.clone() else { return Ok(Listing::Groups) };
        self.counters.searched.fetch_add(pairs, Relaxed);
        let (kind, condition) = (self.shape.kind, &searcher.condition);
        // A first match and a semi join of the build side skip most candidates as they walk.
        if condition.first_by.is_none()
            && (kind.yields_pairs() || kind.preserves(Side::Probe))
            && let Some(cells) = self.cells.find(&index, condition, batch, hits)?
        {
            *hits = cells;
            return Ok(Listing::Cells { is_exact: index.is_exact() });
        }
        Walk::new(index, condition, batch, hits).map(Listing::Walk)
    }

    /// Learns that the probe side has ended.
    pub fn finish(&mut self) {
        let Some(mut matched) = self.build_matched.take() else {
            return self.state = State::Done;
        };
        let has_marks = self.shape.marks.is_some();
        // A group's rows all have the same mark, so one of them is enough to write down.
        if let Some(groups) = self.table.groups().filter(|_| !self.tests_pairs() && !has_marks) {
            for group in matched.finish_cloned().set_indices_u32() {
                let members = groups.members_at(groups.span(group));
                members.iter().for_each(|&row| matched.set_bit(row as usize, true));
            }
        }
        let matched = matched.finish();
        let wanted = if has_marks { matched.clone() } else { wanted(self.shape.kind, &matched) };
        let verdicts =
            Verdicts { probe: None, matched, wanted, next_row: 0, queue: Pairs::default() };
        self.state = State::Deciding(Box::new(verdicts));
    }

    pub fn step(&mut self) -> Result<Step> {
        let step = match std::mem::replace(&mut self.state, State::Done) {
            State::Hungry => Step::Hungry,
            State::Matching(matching) => self.match_some(matching)?,
            State::Deciding(verdicts) => self.decide_some(verdicts)?,
            State::Done => Step::Done,
        };
        if let Step::Rows(batch) = &step {
            self.counters.yielded.fetch_add(batch.num_rows() as u64, Relaxed);
        }
        Ok(step)
    }

    /// Whether being in a probe row's group is not yet enough for a match.
    fn tests_pairs(&self) -> bool {
        self.shape.residual.is_some() || self.table.is_mixed()
    }

    fn match_some(&mut self, mut matching: Box<Matching>) -> Result<Step> {
        if matching.candidates.is_empty() {
            matching.candidates = self.more_candidates(&mut matching);
        }
        let mut pairs =
            matching.candidates.take_batch(Some(&matching.probe), &self.table.rows, self.step_rows);
        let Some(&last_row) = pairs.probe.last() else {
            self.state = self.after_matching(*matching);
            return Ok(Step::Busy);
        };
        self.count_probed(&mut matching, last_row as usize + 1);
        if self.tests_pairs() {
            self.counters.tested.fetch_add(pairs.len() as u64, Relaxed);
            let is_exact = match &matching.listing {
                Listing::Groups => false,
                Listing::Cells { is_exact } => *is_exact,
                Listing::Walk(walk) => walk.is_exact(),
            };
            if !is_exact || self.table.is_mixed() {
                self.test(&matching, &mut pairs)?;
            }
            self.record(&mut matching, &pairs);
        }
        let yields = self.shape.kind.yields_pairs() && matching.partners.is_none();
        let step = if yields && !pairs.is_empty() {
            self.gather(self.sources(&matching), &pairs)?
        } else {
            Step::Busy
        };
        self.state = State::Matching(matching);
        Ok(step)
    }

    fn more_candidates(&mut self, matching: &mut Matching) -> Pairs {
        let groups = match (&matching.listing, self.table.groups()) {
            (Listing::Cells { .. }, _) => &self.cells.candidates,
            (_, Some(groups)) => groups,
            (_, None) => return Pairs::default(),
        };
        let (search, limit) = (&mut matching.search, self.step_rows);
        let wanted = (self.shape.kind.yields_pairs(), &matching.matched, &self.build_matched);
        if let Listing::Walk(walk) = &mut matching.listing {
            return match (&matching.partners, wanted) {
                (Some(partners), _) => walk.until_first_matches(limit, partners),
                (_, (false, Some(matched), _)) => walk.until_probe_matches(limit, matched),
                (_, (false, _, Some(matched))) => {
                    walk.until_build_matches(limit, matched, &mut self.unmatched_in_index)
                }
                _ => walk.every_pair(limit),
            };
        }
        match wanted {
            (false, Some(matched), _) => search.until_probe_matches(groups, limit, matched),
            (false, _, Some(matched)) => {
                search.until_build_matches(groups, limit, matched, &mut self.unmatched)
            }
            _ => search.every_pair(groups, limit),
        }
    }

    fn test(&self, matching: &Matching, pairs: &mut Pairs) -> Result<()> {
        if self.table.is_mixed() {
            self.table.retain_equal(&matching.keys, pairs)?;
        }
        if let Some(residual) = self.shape.residual.as_ref().filter(|_| !pairs.is_empty()) {
            let input = residual.input.view(self.sources(matching), pairs)?;
            let passed = residual.predicate.evaluate(&input)?.into_array(pairs.len())?;
            let passed = as_boolean_array(&passed)?;
            match passed.null_count() {
                0 => pairs.select(passed.values()),
                _ => pairs.select(prep_null_mask_filter(passed).values()),
            }
        }
        Ok(())
    }

    fn record(&mut self, matching: &mut Matching, matches: &Pairs) {
        if let Some(partners) = &mut matching.partners {
            let ranks = self.index.as_ref().and_then(|index| index.ranks.as_deref());
            for (probe, build) in matches.iter() {
                let known = partners[probe];
                if ranks.is_none_or(|ranks| known == NO_ROW || ranks[build] < ranks[known as usize])
                {
                    partners[probe] = build as u32;
                }
            }
        } else if let Some(matched) = &mut matching.matched {
            matches.probe.iter().for_each(|&row| matched[row as usize] = true);
        }
        if let Some(matched) = &mut self.build_matched {
            let bits = matched.as_slice_mut();
            matches.build.iter().for_each(|&row| bits[row as usize / 8] |= 1 << (row % 8));
        }
    }

    fn count_probed(&self, matching: &mut Matching, rows: usize) {
        if !self.chunk.is_later && rows > matching.rows_counted {
            self.counters.probed.fetch_add((rows - matching.rows_counted) as u64, Relaxed);
            matching.rows_counted = rows;
        }
    }

    fn after_matching(&mut self, mut matching: Matching) -> State {
        let rows = matching.probe.batch.num_rows();
        self.count_probed(&mut matching, rows);
        self.batches_done += 1;
        let Some(matched) = matching.matched else { return State::Hungry };
        let matched = where_true(&matched, |it| it);
        if self.chunk.has_more && self.shape.carrier.is_none() {
            match self.chunk.matched.get_mut(self.batches_done - 1) {
                Some(earlier) => *earlier = matched,
                None => self.chunk.matched.push(matched),
            }
            return State::Hungry;
        }
        let (next_row, queue) = match matching.partners {
            Some(build) => (rows, Pairs { probe: (0..rows as u32).collect(), build }),
            None => (0, Pairs::default()),
        };
        let (probe, wanted) = (Some(matching.probe), wanted(self.shape.kind, &matched));
        State::Deciding(Box::new(Verdicts { probe, matched, wanted, next_row, queue }))
    }

    fn decide_some(&mut self, mut verdicts: Box<Verdicts>) -> Result<Step> {
        if verdicts.queue.is_empty() {
            verdicts.refill(self.step_rows);
        }
        let probe = verdicts.probe.as_ref();
        if verdicts.queue.is_empty() {
            return Ok(if probe.is_some() { Step::Hungry } else { Step::Done });
        }
        let rows = verdicts.queue.take_batch(probe, &self.table.rows, self.step_rows);
        let sources = Sources {
            probe: probe.map(|probe| &probe.batch),
            build: &self.table.rows,
            matched: Some(&verdicts.matched),
        };
        let step = match self.shape.marks.as_ref().filter(|_| probe.is_none()) {
            Some(marks) => Step::Marks(marks.gather(sources, &rows)?),
            None => self.output(sources, &rows)?,
        };
        self.state = State::Deciding(verdicts);
        Ok(step)
    }

    fn output(&self, sources: Sources, rows: &Pairs) -> Result<Step> {
        let Shape { carrier, searcher, output, .. } = &*self.shape;
        let order = searcher.as_ref().and_then(|it| it.condition.first_by.as_deref());
        let is_chunked = self.chunk.has_more || self.chunk.is_later;
        let Some((carrier, order)) = carrier.as_ref().zip(order).filter(|_| is_chunked) else {
            return self.gather(sources, rows);
        };
        let carried = carrier.carry(order, sources, rows)?;
        match self.chunk.has_more {
            true => Ok(Step::Carried(carried)),
            false => first::deliver(&carried, &output.schema).map(Step::Rows),
        }
    }

    fn gather(&self, sources: Sources, rows: &Pairs) -> Result<Step> {
        if let Some(watcher) = &self.watcher {
            watcher.see(&self.shape, &self.table, sources, rows)?;
        }
        self.shape.output.gather(sources, rows).map(Step::Rows)
    }

    fn sources<'a>(&'a self, matching: &'a Matching) -> Sources<'a> {
        Sources { probe: Some(&matching.probe.batch), build: &self.table.rows, matched: None }
    }
}

impl Verdicts {
    fn refill(&mut self, limit: usize) {
        let (first, end) = (self.next_row, self.wanted.len());
        let rest = self.wanted.slice(first, end - first);
        let mut rows = match rest.len() <= limit {
            true => set_offsets(&rest),
            false => rest.set_indices_u32().take(limit).collect(),
        };
        rows.iter_mut().for_each(|row| *row += first as u32);
        self.next_row = rows.get(limit - 1).map_or(end, |&last| last as usize + 1);
        match self.probe {
            Some(_) => self.queue.probe = rows,
            None => self.queue.build = rows,
        }
    }
}

/// Which rows of a preserved side come out on their own.
fn wanted(kind: JoinKind, matched: &BooleanBuffer) -> BooleanBuffer {
    match kind {
        JoinKind::Inner => BooleanBuffer::new_unset(matched.len()),
        JoinKind::Semi(_) => matched.clone(),
        JoinKind::Full | JoinKind::Outer(_) | JoinKind::Anti(_) => !matched,
        JoinKind::Mark(..) => BooleanBuffer::new_set(matched.len()),
    }
}
