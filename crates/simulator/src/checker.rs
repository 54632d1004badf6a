//! Judges what the scheduler does, from outside, after every step.

mod shapes;
#[cfg(test)]
mod tests;
mod thrash;

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_planner::Planner;
use pivotwell_protocol::profile::{Breakdown, DiscardReason};
use pivotwell_protocol::{
    Adaptation, Counts, Error, Piece, PivotKind, PlanVersion, Result, Rows, SqlState, Task, Totals,
};

use self::shapes::{Logged, Shapes};
use self::thrash::Thrash;
use crate::queries::Case;
use crate::rows::{self, Row};

/// How often each noteworthy thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<String, u64>);

impl Coverage {
    pub fn note(&mut self, what: impl Into<String>) {
        *self.0.entry(what.into()).or_default() += 1;
    }

    pub fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(what, count)| *self.0.entry(what).or_default() += count);
        self
    }
}

pub type Verdict = std::result::Result<(), String>;

/// One query, as its client and the adaptation log see it.
pub struct Witness {
    pub case: Case,
    pub ended: bool,
    owed: BTreeMap<Vec<Option<i64>>, usize>,
    pub received: usize,
    pub taken_over: bool,
    /// How many attempts it has crashed a worker with, when they were made alone.
    pub fatal_retries: u32,
    /// A worker has restarted for poison, at a time of the scheduler's choosing.
    pub worker_restarted: bool,
    /// How many faults have struck workers.
    pub strikes: u32,
    /// A fault has struck a coordinator or the catalog.
    pub troubled: bool,
    /// The catalog has lost commits of it. Its rows are judged as ever, but its log no longer is.
    pub has_lost_commits: bool,
    /// A request that its client had given up has taken it over.
    pub had_stale_request: bool,
    /// How many rows there were up to the end of each page, and before each pivot.
    page_ends: BTreeSet<Rows>,
    pivots_after: Vec<Rows>,
    version: PlanVersion,
    thrash: Thrash,
    /// By epoch. A new owner may give the ids of stages that were never saved to other ones.
    shapes: BTreeMap<u32, Shapes>,
    first_shapes: Shapes,
    logged: Logged,
}

/// The profile gives a reason for each retry, and blames no fault for any other discarded work.
pub fn check_discards(breakdown: &Breakdown, totals: &Totals) -> Verdict {
    use DiscardReason::{Outrun, Pivot, QueryEnded, StartedOver};
    let (discards, retried) = (&breakdown.discards, totals.attempts_retried);
    let faults =
        discards.iter().filter(|it| ![Outrun, Pivot, QueryEnded, StartedOver].contains(&it.reason));
    let explained: u64 = faults.map(|it| it.attempts + it.outputs).sum();
    // Each new start counts as one retry, whatever it discards.
    let started_over = discards.iter().any(|it| it.reason == StartedOver);
    require(if started_over { explained < retried } else { explained == retried }, || {
        format!("{retried} attempts were retried, and the profile has {discards:?}")
    })
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl Witness {
    pub fn new(case: Case, planner: Planner) -> Self {
        let mut owed = BTreeMap::new();
        case.answer.iter().for_each(|row| *owed.entry(row.clone()).or_default() += 1);
        Self {
            case,
            ended: false,
            owed,
            received: 0,
            taken_over: false,
            fatal_retries: 0,
            worker_restarted: false,
            strikes: 0,
            troubled: false,
            has_lost_commits: false,
            had_stale_request: false,
            page_ends: [Rows(0)].into(),
            pivots_after: Vec::new(),
            version: PlanVersion(1),
            thrash: Thrash::default(),
            shapes: BTreeMap::new(),
            first_shapes: Shapes::new(planner),
            logged: Logged::default(),
        }
    }

    pub fn note_page(&mut self, through: Rows) {
        self.page_ends.insert(through);
    }

    /// No row is ever one that the answer does not have, or has fewer of, or has elsewhere.
    pub fn receive(&mut self, rows: impl Iterator<Item = Row>) -> Verdict {
        for row in rows {
            let row = rows::pick(&row, &self.case.query.output);
            let owed = self.owed.entry(row.clone()).or_default();
            *owed = owed
                .checked_sub(1)
                .ok_or_else(|| format!("{row:?} is wrong, or came once too often"))?;
            require(!self.case.ordered || self.case.answer[self.received] == row, || {
                format!("{row:?} is out of order")
            })?;
            self.received += 1;
        }
        Ok(())
    }

    pub fn record(
        &mut self,
        (position, pivot): &(u32, Adaptation),
        coverage: &mut Coverage,
    ) -> Verdict {
        require(self.case.settings.adaptive, || format!("the reference run pivoted: {pivot:?}"))?;
        self.version.advance();
        require(pivot.version == self.version, || {
            format!("{} was logged after a gap", pivot.version)
        })?;
        // Pages that were released before it may be saved with it, and are sent only then.
        let (received, streamed) = (self.received as u64 * self.case.weight, pivot.rows_streamed.0);
        require(streamed >= received, || format!("{pivot:?} came after {received} rows"))?;
        self.pivots_after.push(pivot.rows_streamed);
        require(*position as usize == self.pivots_after.len(), || {
            format!("{pivot:?} is out of place in the log")
        })?;
        self.logged.add(pivot);
        let Some(join) = pivot.join else {
            coverage.note("a query started over");
            let had_cause = self.strikes > 0 || self.troubled || self.worker_restarted;
            self.thrash.start_over();
            return require(had_cause, || "a query started over with nothing lost".into());
        };
        if pivot.reason.ends_with("split by key") {
            coverage.note("skew was split by key");
        }
        if pivot.reason.ends_with("split into ranges") {
            coverage.note("skew was split into ranges");
        }
        if pivot.slices_kept > 0 {
            coverage.note(format!("{} kept committed slices", pivot.kind));
        }
        coverage.note(format!(
            "{}{}",
            pivot.kind,
            if streamed > 0 { " after rows had streamed" } else { "" }
        ));
        self.thrash.pivot(join, pivot)
    }

    /// A worker has run a task, which may or may not commit.
    pub fn note_work(&mut self, task: &Task, counts: &Counts) {
        let read = task.slice.pieces.iter().map(|piece| match piece {
            Piece::Rows(piece) => piece.rows.end - piece.rows.start,
            Piece::Blocks(_) => 0,
        });
        let joined = counts.joins.iter().map(|join| join.probed.0 + join.yielded.0);
        self.thrash.rows_handled +=
            read.chain(joined).sum::<u64>() + counts.source.0 + counts.written.0;
    }

    pub fn pivots(&self) -> impl Iterator<Item = &[PivotKind]> {
        self.thrash.pivots()
    }

    /// Nothing larger than the limit is ever sent to be broadcast, and no task has a plan that the log
    /// does not account for.
    pub fn dispatch(&mut self, task: &Task, epoch: u32) -> Verdict {
        if self.case.settings.adaptive && !self.has_lost_commits {
            let shapes = self.shapes.entry(epoch).or_insert_with(|| self.first_shapes.clone());
            shapes.dispatch(task, self.logged)?;
        }
        let limit = self.case.settings.broadcast_limit;
        let mut broadcasts = task.fragment.joins().filter(|join| join.build.broadcast.is_some());
        let oversized =
            broadcasts.find(|join| limit.is_some_and(|limit| join.build.size.bytes > limit));
        require(oversized.is_none(), || format!("{oversized:?} is above the broadcast limit"))
    }

    pub fn end(
        &mut self,
        outcome: &Result<()>,
        totals: &Totals,
        coverage: &mut Coverage,
    ) -> Verdict {
        require(!std::mem::replace(&mut self.ended, true), || "a query ended twice".into())?;
        if self.has_lost_commits || self.had_stale_request {
            match outcome {
                Err(error) if *error == Error::journal_lost() => {
                    coverage.note("queries that could not go on from their journal");
                    return Ok(());
                }
                // Its earlier owners have discarded outputs that the journal still relies on.
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => return Ok(()),
                _ => {}
            }
        }
        if self.has_lost_commits {
            coverage.note("queries that outlived a loss of commits");
            (self.version, self.pivots_after) = (totals.plan_version, Vec::new());
        }
        require(totals.plan_version == self.version, || {
            format!("{} is not in the log", totals.plan_version)
        })?;
        coverage.note("queries");
        if totals.attempts_retried > 0 {
            coverage.note("queries that retried");
        }
        if self.taken_over && self.strikes == 0 {
            coverage.note(match totals.attempts_retried {
                0 => "queries that were taken over and kept all that was saved",
                _ => "queries that were taken over and retried",
            });
        }
        let unrepeatable =
            self.case.ordered || self.case.query.exprs.iter().any(|expr| expr.volatile);
        require(self.fatal_retries <= 1 || self.strikes > 0 || self.worker_restarted, || {
            "poison had more than one more try".into()
        })?;
        match outcome {
            Err(error) if error.message.contains("crashed a worker") => {
                coverage.note("poison was found");
                require(self.fatal_retries > 0, || "an innocent query was blamed".into())
            }
            Err(error) if self.worker_restarted && self.strikes == 0 => {
                Err(format!("a restart cost a query its answer: {error:?}"))
            }
            Ok(()) => {
                require(self.received == self.case.answer.len(), || {
                    format!("rows are missing from {:?}", self.case.query.root)
                })?;
                require(self.pivots_after.iter().all(|rows| self.page_ends.contains(rows)), || {
                    "a pivot names a count of rows that the client never had".into()
                })
            }
            Err(error)
                if error.state == SqlState::SERIALIZATION_FAILURE
                    && self.taken_over
                    && self.strikes > 0
                    && totals.rows_streamed.0 > 0 =>
            {
                coverage.note("queries that lost a page with both its coordinator and its worker");
                Ok(())
            }
            Err(error)
                if error.state == SqlState::SERIALIZATION_FAILURE
                    && unrepeatable
                    && self.strikes > 1
                    && self.received > 0 =>
            {
                coverage.note("queries that lost every copy of an unrepeatable output");
                Ok(())
            }
            Err(error) => Err(format!("a query failed: {error:?}")),
        }
    }
}
