//! Compares counts with estimates. Every count corrects the planner's beliefs, and one that is off
//! by the divergence threshold also asks for a new plan.

mod running;

use std::collections::BTreeMap;

use pivotwell_protocol::{
    Bytes, ColumnId, ExchangeId, JoinId, Layout, Rows, Size, Sketch, StageId, TableId,
};

use crate::estimates::{Exchange, factor_between};
use crate::legality;
use crate::plan::Plan;
use crate::planner::Planner;
use crate::stage::{Launched, Sample};

/// So many rows say something of a stage, even before its slices are a fair sample of it.
pub const ROWS_TO_JUDGE: f64 = 100_000.0;

/// An exchange that has once outgrown its estimate is weighed again each time it grows by this much.
const FURTHER_GROWTH: f64 = 1.5;

/// Why the plan is reconsidered.
#[derive(Clone, Debug, Default)]
pub struct Trigger {
    pub reason: String,
    /// What was expected of the work that has been `observed`.
    pub estimated: Option<Size>,
    /// A count, and never a projection.
    pub observed: Size,
}

/// A trigger, with the factor by which it takes the whole of something from its estimate.
#[derive(Clone, Debug)]
pub struct Surprise {
    pub trigger: Trigger,
    factor: f64,
}

impl From<Trigger> for Surprise {
    fn from(trigger: Trigger) -> Self {
        let factor = factor(trigger.estimated.unwrap_or(trigger.observed), trigger.observed);
        Self { trigger, factor }
    }
}

fn factor(estimated: Size, observed: Size) -> f64 {
    const NOTEWORTHY_BYTES: f64 = 1e6;
    let bytes = |size: Size| (size.bytes.0 as f64).max(NOTEWORTHY_BYTES);
    factor_between(estimated.rows.0 as f64, observed.rows.0 as f64)
        .max(factor_between(bytes(estimated), bytes(observed)))
}

/// The size that something is on course for, by the rows that were `counted` in a `share` of it.
#[derive(Clone, Copy)]
pub struct Projection {
    pub whole: Size,
    pub counted: Size,
    pub share: f64,
}

impl Projection {
    fn surprise(self, estimated: Size, reason: String) -> Surprise {
        let part = |whole: u64| (whole as f64 * self.share).round() as u64;
        let of_share =
            Size { rows: Rows(part(estimated.rows.0)), bytes: Bytes(part(estimated.bytes.0)) };
        let trigger = Trigger { reason, estimated: Some(of_share), observed: self.counted };
        Surprise { trigger, factor: factor(estimated, self.whole) }
    }
}

impl From<Size> for Projection {
    fn from(counted: Size) -> Self {
        Self { whole: counted, counted, share: 1.0 }
    }
}

impl Planner {
    /// Whether the two diverge. If so, the plan will be reconsidered.
    pub(crate) fn compare(
        &mut self,
        estimated: Size,
        observed: impl Into<Projection>,
        reason: impl FnOnce(&Self) -> String,
    ) -> bool {
        let mut surprise = observed.into().surprise(estimated, String::new());
        let factor = surprise.factor;
        let diverges = factor >= self.settings.divergence_threshold;
        let exceeds = |known: &Option<Surprise>| known.as_ref().is_none_or(|it| it.factor < factor);
        let (is_greatest, is_news) =
            (exceeds(&self.greatest_surprise), diverges && exceeds(&self.surprise));
        let is_greatest_of_late = exceeds(&self.greatest_since_review);
        if is_greatest || is_greatest_of_late || is_news {
            surprise.trigger.reason = reason(self);
        }
        if is_greatest_of_late {
            self.greatest_since_review = Some(surprise.clone());
        }
        if is_greatest {
            self.greatest_surprise = Some(surprise.clone());
        }
        if is_news {
            self.surprise = Some(surprise);
        }
        diverges
    }

    /// Counts that each stay near their estimates can together take a later join far above its own.
    /// The one that was furthest off stands for them.
    pub(crate) fn drift(&self) -> Option<Trigger> {
        const NOTEWORTHY_ROWS: f64 = 100_000.0;
        if !self.settings.adaptive {
            return None;
        }
        let (id, believed, rows) = self.join_estimates().into_iter().find_map(|(id, rows)| {
            let believed = *self.considered.get(&id)?;
            let most = NOTEWORTHY_ROWS.max(believed * self.settings.divergence_threshold);
            (rows > most).then_some((id, believed, rows))
        })?;
        let reason =
            format!("by the counts so far, {id} will make {rows:.0} rows and not {believed:.0}");
        Some(
            match self.greatest_since_review.as_ref().or(self.greatest_reviewed.as_ref()).cloned() {
                Some(Surprise { trigger, .. }) => {
                    Trigger { reason: format!("{reason}, and {}", trigger.reason), ..trigger }
                }
                None => Trigger { reason, ..Trigger::default() },
            },
        )
    }

    pub(crate) fn join_estimates(&self) -> BTreeMap<JoinId, f64> {
        let joins = self.plans.iter().flat_map(Plan::joins).filter(|join| legality::is_plain(join));
        joins.map(|join| (join.id, self.estimates.join_rows(join))).collect()
    }

    /// The first checkpoint: the footers of the pinned files say how many rows each table has.
    pub(crate) fn observe_listing(&mut self) {
        for table in (0..self.estimates.tables.len() as u32).map(TableId) {
            let rows = self.estimates.listed_rows(table);
            let believed = self.estimates.count_table(table);
            let columns = self.estimates.columns_of(table);
            let (estimated, observed) = (
                self.estimates.size(believed, &columns),
                self.estimates.size(rows.0 as f64, &columns),
            );
            self.compare(estimated, observed, |planner| {
                format!(
                    "the files of {} hold {rows} rows, not {believed:.0}",
                    planner.estimates.tables[table.index()].name
                )
            });
            let files = self.estimates.tables[table.index()].files.files().summary();
            if files.unmeasured_files + files.files_with_deletions > 0 {
                continue;
            }
            for scan in
                self.estimates.scans.iter_mut().filter(|scan| scan.table == table && !scan.filtered)
            {
                (scan.counted, scan.exact) = (rows, true);
            }
        }
    }

    /// Learns from a stage's commits so far, and says whether the plan should be looked at.
    pub(crate) fn checkpoint(&mut self, id: StageId) -> bool {
        if self.samples.contains(&id) {
            self.observe_sample_stage(id);
            return false;
        }
        // The first rows of a table say nothing of what its filters do to the others.
        let telling = self.stages[id.index()].is_telling() && !self.first_slices.contains(&id);
        let outgrown = self.observe_table(id);
        let diverged = (telling && self.observe_source(id)) | self.extrapolate(id);
        outgrown | diverged | self.watch_joins(id) | self.begin_waiting_scans(id, outgrown)
    }

    /// One slice tells the size of its table, since it is a known share of it.
    fn observe_table(&mut self, id: StageId) -> bool {
        let stage = &self.stages[id.index()];
        let Some(scan) = stage.scan else { return false };
        let (table, read) = (self.estimates.scans[scan.0].table, stage.committed_input_rows);
        let rows = self.estimates.listed_rows(table).0 as f64;
        let believed = self.estimates.count_table(table);
        let columns = self.estimates.columns_of(table);
        self.compare(self.estimates.size(believed, &columns), self.estimates.size(rows, &columns), |planner| {
            let (name, percent) = (&planner.estimates.tables[table.index()].name, 100.0 * read / rows.max(1.0));
            format!("{percent:.1}% of {name} had {read:.0} rows, so all of it has {rows:.0} and not {believed:.0}")
        })
    }

    fn observe_source(&mut self, id: StageId) -> bool {
        let stage = &self.stages[id.index()];
        let limited = self.estimates.exchange(stage.fragment.sink.exchange).enough.is_some();
        let Some(scan) = stage.scan.filter(|_| !limited) else {
            return false;
        };
        let (passed, read) = (stage.sample.source, stage.sample.input_rows);
        let estimates = &mut self.estimates.scans[scan.0];
        estimates.counted = estimates.counted.max(stage.counts.source);
        let table = estimates.table;
        let counted = (passed.0 as f64).max(0.5) / read.max(1.0);
        let selectivity =
            estimates.pooled(counted, stage.sample.slices, read / stage.input_rows.max(1.0));
        let (believed, rows) =
            (self.estimates.scan_rows(scan), self.estimates.listed_rows(table).0 as f64);
        let columns = self.estimates.columns_of(table);
        let size = |rows| self.estimates.size(rows, &columns);
        let (whole, counted) = (size(rows * selectivity), size(passed.0 as f64));
        let projection = Projection { whole, counted, share: read / rows.max(1.0) };
        let diverged = self.compare(size(believed), projection, |planner| {
            let name = &planner.estimates.tables[table.index()].name;
            format!("the scan of {name} has yielded {passed} rows, on course for {:.0} and not {believed:.0}", rows * selectivity)
        });
        if diverged {
            self.estimates.scans[scan.0].observe(selectivity);
        }
        diverged
    }

    /// The rows that `stage` is on course to write in all. First slices that yield fewer rows than the
    /// sample of their scan did are believed only as far as they outvote it.
    pub(crate) fn projected_rows(&self, stage: &Launched) -> f64 {
        let (projected, Sample { slices, input_rows, source, .. }) =
            (stage.projected_rows(), &stage.sample);
        let Some(scan) = stage.scan.filter(|_| *slices > 0) else { return projected };
        let (counted, all) = (source.0 as f64 / input_rows.max(1.0), stage.input_rows.max(1.0));
        let pooled = self.estimates.scans[scan.0].pooled(counted, *slices, input_rows / all);
        let written_a_row = match source.0 {
            0 => stage.planned_rows / stage.estimated_source_rows.max(1.0),
            source => stage.sample.written.0 as f64 / source as f64,
        };
        projected.max(pooled * all * written_a_row)
    }

    /// Projects the size of an exchange from the stages that are writing it.
    pub(crate) fn extrapolate(&mut self, id: StageId) -> bool {
        let stage = &self.stages[id.index()];
        let (telling, so_far) = (stage.is_telling(), stage.forecast.so_far().written);
        if !telling && so_far < ROWS_TO_JUDGE || self.first_slices.contains(&id) {
            return false;
        }
        let sink = &self.stages[id.index()].fragment.sink;
        let (target, columns) = (sink.exchange, sink.columns.clone());
        let exchange = self.estimates.exchange(target);
        if !matches!(exchange.layout, Layout::Hashed(_)) || exchange.enough.is_some() {
            return false;
        }
        let (expected, committed) = (exchange.expected, exchange.size);
        let writers: Vec<_> =
            self.running().filter(|(_, stage)| stage.fragment.sink.exchange == target).collect();
        let to_come = writers
            .iter()
            .map(|(_, stage)| self.projected_rows(stage) - stage.counts.written.0 as f64);
        let rows = committed.rows.0 as f64 + to_come.sum::<f64>();
        // The first slices, or one of several writers, can show that an estimate is too low, but
        // not that it is too high.
        let marks = self.stages[id.index()].joins().any(|join| join.marks.is_some());
        if rows < expected.rows.0 as f64
            && (!telling || writers.len() > 1 || marks || !exchange.intact)
        {
            return false;
        }
        self.estimates.observe_width(&columns, committed);
        let projected = self.estimates.size(rows, &columns);
        let counted = match so_far > committed.rows.0 as f64 {
            true => self.estimates.size(so_far, &columns),
            false => committed,
        };
        let share = match counted.rows.0 {
            0 => self.stages[id.index()].share_done(),
            counted => counted as f64 / rows.max(counted as f64),
        };
        let projection = Projection { whole: projected, counted, share };
        let reason = |planner: &Self| {
            format!(
                "{} has {} rows so far, on course for {rows:.0} and not {}",
                planner.describe_exchange(target),
                counted.rows,
                expected.rows
            )
        };
        let growth = rows / (expected.rows.0 as f64).max(1.0);
        let mut diverged = self.compare(expected, projection, reason);
        if self.stages[id.index()].overflowed && growth > FURTHER_GROWTH && !diverged {
            let surprise = projection.surprise(expected, reason(self));
            self.surprise.get_or_insert(surprise);
            diverged = true;
        }
        if diverged {
            self.stages[id.index()].overflowed |= growth > 1.0 && rows > ROWS_TO_JUDGE;
            self.estimates.exchange_mut(target).expected = projected;
        }
        diverged
    }

    /// An exchange is complete. Returns the source that reads it.
    pub(crate) fn seal(&mut self, id: ExchangeId, columns: Vec<ColumnId>) -> Plan {
        let exchange = self.estimates.exchange(id);
        let (expected, size, parts) = (exchange.expected, exchange.size, exchange.parts(id));
        if self.settings.adaptive && matches!(exchange.layout, Layout::Hashed(_)) {
            self.estimates.observe_width(&columns, size);
            self.observe_keys(id);
            self.observe_spans(id);
            self.compare(expected, size, |planner| {
                format!(
                    "{} sealed at {} rows, not {}",
                    planner.describe_exchange(id),
                    size.rows,
                    expected.rows
                )
            });
        }
        Plan::sealed(parts, columns)
    }

    /// Takes up an exchange's sketches. A key far more frequent than the rest is a divergence too.
    pub(crate) fn observe_keys(&mut self, id: ExchangeId) {
        const NOTEWORTHY_ROWS: Rows = Rows(1000);
        let (sketches, rows) =
            (self.estimates.exchange(id).sketches.clone(), self.estimates.exchange(id).size.rows);
        for sketch in &sketches {
            let Some(&(_, count)) = sketch.heavy.first().filter(|hot| hot.1 >= NOTEWORTHY_ROWS)
            else {
                continue;
            };
            let column = [sketch.column];
            let even = 1.0 / self.estimates.domain(sketch.column, rows.0 as f64).distinct;
            let believed = rows.0 as f64
                * self.estimates.heavy(sketch.column).first().map_or(even, |hot| hot.1);
            self.compare(
                self.estimates.size(believed, &column),
                self.estimates.size(count.0 as f64, &column),
                |planner| {
                    format!(
                        "one value of {} is in {count} of {rows} rows",
                        planner.estimates.columns[sketch.column.index()].name
                    )
                },
            );
        }
        self.estimates.observe_sketches(&sketches, rows);
    }

    /// Confines each key of a whole input to its span. A year is a small part of a calendar, but it
    /// can be a large part of the days that another table refers to.
    pub(crate) fn observe_spans(&mut self, id: ExchangeId) {
        let Exchange { size: observed, ref sketches, .. } = *self.estimates.exchange(id);
        for Sketch { column, span, distinct, .. } in sketches.clone() {
            let room = span.room();
            let believed = self.estimates.domain(column, observed.rows.0 as f64).distinct;
            // Long texts can share an ordinal, and then their span has too little room for them.
            if believed < room * self.settings.divergence_threshold
                || 2.0 * room < distinct.estimate()
            {
                continue;
            }
            self.estimates.narrow(column, room);
            let name = &self.estimates.columns[column.index()].name;
            let reason =
                format!("{name} lies within {room} neighbouring values, not among {believed:.0}");
            self.surprise.get_or_insert(Trigger { reason, estimated: None, observed }.into());
        }
    }
}
