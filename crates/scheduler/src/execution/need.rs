//! How much slot time a query still wants, over its whole plan. Its rank follows from that.
//!
//! Estimates can be wrong by any factor, and a `LIMIT` or a client may end a query at any moment. So what
//! a query claims beyond a few seconds of the cluster must be in proportion to what it has already used.
//! A new query thus soon shows what it is, and long ones then run one after another, the shortest first.

use std::time::Duration;

use pivotwell_planner::{Planner, WorkLeft};
use pivotwell_protocol::StageId;

use super::QueryExecution;
use super::placement::STAGES_CONSIDERED;
use crate::shares::Need;
use crate::workers::Workers;

/// A query may claim this much of the cluster's time, or so many times what it has used.
const FIRST_CLAIM: Duration = Duration::from_secs(2);
const CLAIM_FOR_USE: u32 = 16;
/// Later stages count for at most so many times the launched ones, whose rows are known.
const LATER_FOR_LAUNCHED: u32 = 8;
/// The plan is weighed again at most this often.
const TIME_BETWEEN_WEIGHINGS: Duration = Duration::from_millis(20);

/// What the planner last said of the stages to come.
#[derive(Debug, Default)]
pub struct LaterStages {
    time: Duration,
    /// Whether a stage has been launched or stopped since.
    pub is_stale: bool,
    weigh_at: Duration,
    /// What the planner had expected of the slices that have committed.
    planned: Duration,
    used: Duration,
}

impl LaterStages {
    pub fn refresh(&mut self, planner: &Planner, now: Duration) {
        if self.is_stale && now >= self.weigh_at {
            (self.time, self.is_stale) = (planner.work_left().later, false);
            self.weigh_at = now + TIME_BETWEEN_WEIGHINGS;
        }
    }

    pub fn note_commit(&mut self, planned: Duration, busy: Duration) {
        self.planned += planned;
        self.used += busy;
    }

    /// The query's slices are taken to go on costing what they have, against their estimates.
    fn expect(&self, planned: Duration, workers: &Workers) -> Duration {
        const PRIOR: Duration = Duration::from_millis(100);
        let prior = workers.cost_calibration.expect(PRIOR);
        let factor = (self.used + prior).div_duration_f64(self.planned + PRIOR);
        Duration::try_from_secs_f64(planned.as_secs_f64() * factor).unwrap_or(Duration::MAX)
    }
}

impl QueryExecution {
    pub fn work_left(&self) -> WorkLeft {
        self.planner.work_left()
    }

    /// The slot time that the query has used and still wants. One that waits for admission or for its
    /// client wants none, so that it saves up no claim meanwhile.
    pub fn need(&self, workers: &Workers) -> Need {
        if self.is_queued() && !self.has_admission_budget_left()
            || self.is_ahead_of_client()
            || self.is_suspended()
        {
            return Need { used: self.service, ..Need::default() };
        }
        let usual = |stage: &StageId| {
            let entry = self.ledger.stage(*stage);
            entry
                .timing
                .busy
                .checked_div(entry.timing.commits)
                .unwrap_or_else(|| workers.cost_calibration.expect(entry.stage.usual))
        };
        let waiting = (self.ledger.wanting().iter().take(STAGES_CONSIDERED))
            .map(|stage| usual(stage) * self.ledger.stage(*stage).backlog().min(1 << 24) as u32);
        let newest = self.ledger.attempts().values().next_back().map(|it| usual(&it.stage));
        let running = newest.unwrap_or_default() * self.ledger.attempts().len() as u32;
        // An attempt that has run for longer than usual is expected to need as long again.
        let launched = waiting.sum::<Duration>() + running.max(2 * self.underway.all());
        let later = self.later_stages.expect(self.later_stages.time, workers);
        let later = later.min((self.service + launched) * LATER_FOR_LAUNCHED);
        let used = self.service + self.underway.all();
        let wanted =
            (launched + later).min((FIRST_CLAIM * workers.slots()).max(used * CLAIM_FOR_USE));
        Need { used: self.service, wanted, waits: self.wants_slots() }
    }
}
