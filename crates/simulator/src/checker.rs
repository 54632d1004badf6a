//! Judges what the scheduler does, from outside, after every step.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_planner::MAX_PIVOTS_PER_JOIN;
use pivotwell_protocol::{
    Adaptation, AttemptId, JoinId, PivotKind, PlanVersion, Result, SqlState, Task, Totals,
};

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
    received: usize,
    released: BTreeSet<AttemptId>,
    version: PlanVersion,
    pivots: BTreeMap<JoinId, Vec<PivotKind>>,
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl Witness {
    pub fn new(case: Case) -> Self {
        let mut owed = BTreeMap::new();
        case.answer.iter().for_each(|row| *owed.entry(row.clone()).or_default() += 1);
        let (released, pivots) = Default::default();
        Self { case, ended: false, owed, received: 0, released, version: PlanVersion(1), pivots }
    }

    /// No row is ever one that the answer does not have, or has fewer of, or has elsewhere.
    pub fn release(&mut self, attempt: AttemptId, rows: &[Row]) -> Verdict {
        require(self.released.insert(attempt), || format!("{attempt} was released twice"))?;
        for row in rows.iter().map(|row| rows::pick(row, &self.case.query.output)) {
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

    pub fn record(&mut self, pivot: &Adaptation, coverage: &mut Coverage) -> Verdict {
        require(self.case.settings.adaptive, || format!("the reference run pivoted: {pivot:?}"))?;
        self.version.advance();
        require(pivot.version == self.version, || {
            format!("{} was logged after a gap", pivot.version)
        })?;
        let streamed = self.received as u64 * self.case.weight;
        require(pivot.rows_streamed.0 == streamed, || {
            format!("{pivot:?} came after {streamed} rows")
        })?;
        if pivot.reason.contains("started over") {
            coverage.note("a query started over");
        }
        coverage.note(format!(
            "{}{}",
            pivot.kind,
            if streamed > 0 { " after rows had streamed" } else { "" }
        ));

        let history = self.pivots.entry(pivot.join.unwrap_or_default()).or_default();
        history.push(pivot.kind);
        let swaps = history.iter().filter(|&&kind| kind == PivotKind::SwapSides).count();
        require(history.len() <= MAX_PIVOTS_PER_JOIN && swaps <= 1, || {
            format!("a join thrashed: {history:?}")
        })
    }

    pub fn pivots(&self) -> impl Iterator<Item = &[PivotKind]> {
        self.pivots.values().map(Vec::as_slice)
    }

    /// Nothing larger than the limit is ever sent to be broadcast.
    pub fn dispatch(&self, task: &Task) -> Verdict {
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
        require(totals.plan_version == self.version, || {
            format!("{} is not in the log", totals.plan_version)
        })?;
        coverage.note("queries");
        if totals.attempts_retried > 0 {
            coverage.note("queries that retried");
        }
        let unrepeatable =
            self.case.ordered || self.case.query.exprs.iter().any(|expr| expr.volatile);
        match outcome {
            Ok(()) => require(self.received == self.case.answer.len(), || {
                format!("rows are missing from {:?}", self.case.query.root)
            }),
            Err(error)
                if error.state == SqlState::SERIALIZATION_FAILURE
                    && unrepeatable
                    && self.received > 0 =>
            {
                coverage.note("queries that lost every copy of an unrepeatable output");
                Ok(())
            }
            Err(error) => Err(format!("a query failed: {error:?}")),
        }
    }
}
