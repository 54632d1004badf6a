//! What a running stage has yet to do, by its own counts.
//!
//! The average of the committed slices says little: those with few rows end first, and one that
//! explodes may never end. So each running slice is projected by itself, from how far it has read,
//! and only the slices that have not begun are taken to be like the rest.

use std::collections::BTreeMap;

use pivotwell_protocol::Counts;

/// Nanoseconds for a row that is read, looked up, made by a join, and written.
const READ: f64 = 6.0;
const PROBED: f64 = 4.0;
const MADE: f64 = 4.0;
const WRITTEN: f64 = 16.0;
/// A source yields so many rows at a time, so that all but the last so many have been joined.
const BATCH_ROWS: f64 = 8192.0;
/// If nothing drops rows before the first join, its own count holds, unless it is behind by more than this.
const ROWS_READ_AHEAD: f64 = 8.0 * BATCH_ROWS;

/// Rows at each point of a pipeline.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Flow {
    pub read: f64,
    /// Those that pass the source's filters.
    pub source: f64,
    pub joins: Vec<JoinFlow>,
    pub written: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct JoinFlow {
    pub probed: f64,
    pub yielded: f64,
    /// The pairs that it yields or, if they are more, tests.
    pub made: f64,
}

/// The work that an attempt has done by its `counts`, in nanoseconds of a fast core.
pub fn counted_work(counts: &Counts) -> f64 {
    let joins = counts.joins.iter();
    let joins = joins.map(|join| PROBED * join.probed.0 as f64 + MADE * join.made().0 as f64);
    let read = counts.scanned.max(counts.source).0 as f64;
    READ * read + joins.sum::<f64>() + WRITTEN * counts.written.0 as f64
}

impl Flow {
    /// The estimate for a source that passes some of the rows that it reads, and then fans out so.
    pub fn estimated(read: f64, source: f64, fanouts: &[f64], written: f64) -> Self {
        let joins = fanouts.iter().scan(source, |rows, fanout| {
            let probed = std::mem::replace(rows, *rows * fanout);
            Some(JoinFlow { probed, yielded: *rows, made: *rows })
        });
        Self { read, source, joins: joins.collect(), written }
    }

    fn counted(counts: &Counts) -> Self {
        let joins = counts.joins.iter().map(|join| JoinFlow {
            probed: join.probed.0 as f64,
            yielded: join.yielded.0 as f64,
            made: join.made().0 as f64,
        });
        Self {
            read: counts.scanned.max(counts.source).0 as f64,
            source: counts.source.0 as f64,
            joins: joins.collect(),
            written: counts.written.0 as f64,
        }
    }

    /// In nanoseconds of one core.
    pub fn work(&self) -> f64 {
        let joins = self.joins.iter().map(|join| PROBED * join.probed + MADE * join.made);
        READ * self.read + joins.sum::<f64>() + WRITTEN * self.written
    }

    fn plus(mut self, times: f64, other: &Self) -> Self {
        let add = |sum: &mut f64, part: f64| *sum = (*sum + times * part).max(0.0);
        add(&mut self.read, other.read);
        add(&mut self.source, other.source);
        add(&mut self.written, other.written);
        self.joins.resize(self.joins.len().max(other.joins.len()), JoinFlow::default());
        for (sum, part) in self.joins.iter_mut().zip(&other.joins) {
            add(&mut sum.probed, part.probed);
            add(&mut sum.yielded, part.yielded);
            add(&mut sum.made, part.made);
        }
        self
    }
}

#[derive(Clone, Debug)]
struct Underway {
    counts: Counts,
    /// The share of its rows that have been joined.
    progress: f64,
    /// What it is on course to have counted at its end.
    whole: Flow,
}

/// Its sums are kept up as reports come, so that a report costs the same however many slices run.
#[derive(Clone, Debug, Default)]
pub struct Forecast {
    /// The rows that each slice reads.
    rows: Vec<f64>,
    unbegun_rows: f64,
    uncut_rows: f64,
    pub joins_all_rows: bool,
    committed: Flow,
    underway: BTreeMap<usize, Underway>,
    /// Over the slices underway: what they have counted, and what they are on course for.
    counted: Flow,
    projected: Flow,
}

impl Forecast {
    pub fn new(rows: Vec<f64>) -> Self {
        Self { unbegun_rows: rows.iter().sum(), rows, ..Self::default() }
    }

    /// Slices of so many `rows` have been cut, and about `uncut_rows` are left to cut.
    pub fn extend(&mut self, rows: impl IntoIterator<Item = f64>, uncut_rows: f64) {
        self.rows.extend(rows.into_iter().inspect(|rows| self.unbegun_rows += rows));
        self.uncut_rows = uncut_rows;
    }

    /// A slice that has not committed has only so many `rows` from now on, and begins again.
    pub fn shrink(&mut self, slice: usize, rows: f64) {
        self.withdraw(slice);
        self.unbegun_rows += rows - std::mem::replace(&mut self.rows[slice], rows);
    }

    /// Takes the latest counts of a slice that has not committed. Returns the work since its last.
    pub fn report(&mut self, slice: usize, counts: &Counts) -> f64 {
        let (now, rows) = (Flow::counted(counts), self.rows[slice].max(1.0));
        let read = (now.read / rows).min(1.0);
        let ahead = if self.joins_all_rows { ROWS_READ_AHEAD } else { BATCH_ROWS };
        let rows_joined = |counts: &Counts| {
            let taken = counts.joins.first().map_or(counts.source, |join| join.taken());
            (taken.0 as f64).max(counts.source.0 as f64 - ahead)
        };
        let joined = rows_joined(counts) / now.source.max(1.0);
        let progress = if now.source == 0.0 { read } else { read * joined.min(1.0) };
        let earlier = self.withdraw(slice);
        let before = earlier.as_ref().map(|it| Flow::counted(&it.counts)).unwrap_or_default();
        if progress == 0.0 {
            return 0.0;
        }
        let mut whole = Flow::default().plus(1.0 / progress, &now);
        // A slice that has only just run into trouble has more of it ahead than its average says.
        // If it has only read ahead, its progress differs by rounding, and gives no rate.
        let earlier = earlier.filter(|it| rows_joined(&it.counts) < rows_joined(counts));
        if let Some(step) = earlier.map(|it| progress - it.progress).filter(|&step| step > 0.0) {
            let lately =
                now.clone().plus((1.0 - progress) / step, &now.clone().plus(-1.0, &before));
            whole = if lately.work() > whole.work() { lately } else { whole };
        }
        (whole.read, whole.source) = (rows, now.source / read);
        self.unbegun_rows -= self.rows[slice];
        self.counted = std::mem::take(&mut self.counted).plus(1.0, &now);
        self.projected = std::mem::take(&mut self.projected).plus(1.0, &whole);
        self.underway.insert(slice, Underway { counts: counts.clone(), progress, whole });
        now.work() - before.work()
    }

    /// Returns the work since the slice's last report.
    pub fn commit(&mut self, slice: usize, counts: &Counts) -> f64 {
        let before = self.counted_in(slice);
        self.withdraw(slice);
        let all = Flow { read: self.rows[slice], ..Flow::counted(counts) };
        self.unbegun_rows -= self.rows[slice];
        self.committed = std::mem::take(&mut self.committed).plus(1.0, &all);
        all.work() - before
    }

    fn withdraw(&mut self, slice: usize) -> Option<Underway> {
        let earlier = self.underway.remove(&slice)?;
        self.unbegun_rows += self.rows[slice];
        // Starting from nothing sheds the rounding errors of huge projections that are past.
        let rest = |sum: &mut Flow, part: &Flow| match self.underway.is_empty() {
            true => Flow::default(),
            false => std::mem::take(sum).plus(-1.0, part),
        };
        self.counted = rest(&mut self.counted, &Flow::counted(&earlier.counts));
        self.projected = rest(&mut self.projected, &earlier.whole);
        Some(earlier)
    }

    /// All that has been counted, committed or not.
    pub fn so_far(&self) -> Flow {
        self.committed.clone().plus(1.0, &self.counted)
    }

    /// The uncommitted slices, each from its start, which is what a halt would leave.
    pub fn remainder(&self) -> Flow {
        let known = self.committed.clone().plus(1.0, &self.projected);
        let unbegun = self.unbegun_rows.max(0.0) + self.uncut_rows;
        self.projected.clone().plus(unbegun / known.read.max(1.0), &known)
    }

    /// The rows that the whole stage reads.
    pub fn rows_in_all(&self) -> f64 {
        self.committed.read + self.projected.read + self.unbegun_rows + self.uncut_rows
    }

    /// All slices, committed or not.
    pub fn whole(&self) -> Flow {
        self.remainder().plus(1.0, &self.committed)
    }

    pub fn committed_work(&self) -> f64 {
        self.committed.work()
    }

    pub fn total_work(&self) -> f64 {
        self.committed.work() + self.remainder().work()
    }

    /// The work that a halt would throw away, as far as it has been reported.
    pub fn uncommitted_work(&self) -> f64 {
        self.counted.work()
    }

    /// A running slice's latest counts, and what it is on course for.
    pub fn of_slice(&self, slice: usize) -> Option<(&Counts, &Flow)> {
        self.underway.get(&slice).map(|it| (&it.counts, &it.whole))
    }

    pub fn counted_in(&self, slice: usize) -> f64 {
        self.of_slice(slice).map_or(0.0, |(counts, _)| counted_work(counts))
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{JoinCounts, Rows};

    use super::*;

    fn counts(read: u64, yielded: u64) -> Counts {
        let join =
            JoinCounts { probed: Rows(read), yielded: Rows(yielded), ..JoinCounts::default() };
        Counts { scanned: Rows(read), source: Rows(read), joins: vec![join], ..Counts::default() }
    }

    #[test]
    fn the_one_slice_that_is_left_is_not_taken_to_be_like_those_that_ended() {
        let mut forecast = Forecast::new(vec![1e6; 100]);
        (0..99).for_each(|slice| _ = forecast.commit(slice, &counts(1_000_000, 0)));
        forecast.report(99, &counts(10_000, 3_000_000));
        assert_eq!(forecast.remainder().joins[0].yielded.round(), 3e8);
    }

    #[test]
    fn a_slice_that_explodes_late_is_projected_from_its_latest_rows() {
        let mut forecast = Forecast::new(vec![1e6]);
        forecast.report(0, &counts(800_000, 0));
        forecast.report(0, &counts(810_000, 3_000_000));
        assert_eq!(forecast.remainder().joins[0].yielded.round(), 6e7);
    }

    #[test]
    fn rows_that_were_read_ahead_of_an_exploding_join_are_yet_to_be_joined() {
        let mut forecast = Forecast { joins_all_rows: true, ..Forecast::new(vec![1e6]) };
        let (scanned, source) = (Rows(20_000), Rows(20_000));
        forecast.report(0, &Counts { scanned, source, ..counts(10, 2_000_000) });
        assert_eq!(forecast.remainder().joins[0].yielded.round(), 2e11);
    }

    #[test]
    fn a_slice_that_has_only_read_ahead_is_not_taken_to_explode() {
        for probed in (1000..1040).map(|batches| batches * 8192) {
            let mut forecast = Forecast { joins_all_rows: true, ..Forecast::new(vec![17e6]) };
            for (read, yielded) in [(probed + 8192, probed - 8192), (probed + 16_384, probed)] {
                let (scanned, source) = (Rows(read), Rows(read));
                forecast.report(0, &Counts { scanned, source, ..counts(probed, yielded) });
            }
            assert_eq!(forecast.remainder().joins[0].yielded.round(), 17e6);
        }
    }

    #[test]
    fn work_is_earned_once_however_often_it_is_reported() {
        let mut forecast = Forecast::new(vec![1000.0]);
        let earned = forecast.report(0, &counts(500, 9))
            + forecast.report(0, &counts(500, 9))
            + forecast.commit(0, &counts(1000, 20));
        assert_eq!(earned, forecast.total_work());
    }
}
