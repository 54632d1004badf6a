//! Has another thread do the planning that may take long, so that no other query waits for it.
//!
//! ```text
//!   the planner pauses -> Action::Plan -> a copy goes on, on any thread -> Event::Planned -> Entry::Continue
//! ```
//!
//! The query keeps the paused planner meanwhile, and goes on starting the slices that it has. The ends of
//! its attempts are put off until the copy is back. Anything else that the planner must be told makes the
//! copy stale, and a new one is sent. So the journal has no entry between a pause and the copy's return
//! that the copy has missed, and a replay, which goes on in place, comes to the same plan.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use pivotwell_planner::{Command, Planner, Versions};
use pivotwell_protocol::{AttemptId, Failure, Finished, QueryId};

use super::{QueryExecution, QueryState};
use crate::context::Context;
use crate::event::{Action, Event};
use crate::journal::{Entry, digest_of_stage};
use crate::ledger::StageEntry;

/// So many of the outcomes that were put off are taken up in one step.
const OUTCOMES_A_STEP: usize = 64;

/// A planner's command, with all that can be done for it without the ledger.
#[derive(Debug)]
pub enum Instruction {
    Launch { entry: Box<StageEntry>, digest: u64 },
    Other(Box<Command>),
}

/// What has become of an attempt.
#[derive(Debug)]
pub enum Outcome {
    Ended(Result<Finished, Failure>),
    Collected(Result<(), Failure>),
}

#[derive(Debug)]
pub struct Planning {
    query: QueryId,
    paused: Arc<Planner>,
    versions: Arc<Versions>,
    is_recoverable: bool,
}

#[derive(Debug)]
pub struct Planned {
    paused: Arc<Planner>,
    /// `None` after a panic.
    copy: Option<(Arc<Planner>, Versions, Vec<Instruction>)>,
}

pub fn consult(
    planner: &mut Planner,
    versions: &mut Versions,
    is_recoverable: bool,
    tell: impl FnOnce(&mut Planner) -> Vec<Command>,
) -> Vec<Instruction> {
    let commands = tell(planner);
    versions.observe(planner, &commands);
    let prepare = |command| match command {
        Command::Launch(stage) => Instruction::Launch {
            digest: if is_recoverable { digest_of_stage(&stage) } else { 0 },
            entry: Box::new(StageEntry::new(stage)),
        },
        other => Instruction::Other(Box::new(other)),
    };
    commands.into_iter().map(prepare).collect()
}

impl Planning {
    /// The planner recurses as deep as its plans are, so this needs a large stack.
    pub fn run(self) -> Event {
        let Self { query, paused, versions, is_recoverable } = self;
        let go_on = || {
            let (mut planner, mut versions) =
                (Planner::clone(&paused), Arc::unwrap_or_clone(versions));
            let instructions =
                consult(&mut planner, &mut versions, is_recoverable, Planner::go_on_to_the_end);
            (Arc::new(planner), versions, instructions)
        };
        let copy = catch_unwind(AssertUnwindSafe(go_on)).ok();
        Event::Planned { query, planned: Box::new(Planned { paused, copy }) }
    }
}

impl QueryExecution {
    pub(super) fn is_planner_away(&self) -> bool {
        Arc::strong_count(&self.planner) > 1
    }

    fn must_plan(&self) -> bool {
        self.planner.is_paused() && matches!(self.state, QueryState::Executing(_))
    }

    /// Does so if it has paused, and has been told all that there is to tell.
    pub(super) fn send_planner_away(&mut self, cx: &mut Context<'_>) {
        if self.must_plan() && !self.is_planner_away() && self.put_off.is_empty() {
            cx.actions.push(Action::Plan(Planning {
                query: self.term.query,
                paused: self.planner.clone(),
                versions: self.trace.versions.clone(),
                is_recoverable: self.journal.is_recoverable(),
            }));
        }
    }

    pub fn planned(&mut self, cx: &mut Context<'_>, Planned { paused, copy }: Planned) {
        if !Arc::ptr_eq(&paused, &self.planner) {
            return cx.actions.push(Action::Free(Box::new((paused, copy))));
        }
        if !self.must_plan() {
            return;
        }
        let Some((planner, versions, instructions)) = copy else {
            return self.fail_after_panic();
        };
        if let Err(error) = self.journal.append(&Entry::Continue) {
            return self.fail(error);
        }
        (self.planner, self.trace.versions) = (planner, Arc::new(versions));
        cx.actions.push(Action::Free(Box::new(paused)));
        self.obey(cx, instructions);
        self.catch_up(cx);
    }

    pub fn take_outcome(&mut self, cx: &mut Context<'_>, attempt: AttemptId, outcome: Outcome) {
        match outcome {
            _ if self.is_planner_away() => self.put_off.push_back((attempt, outcome)),
            Outcome::Ended(outcome) => {
                self.ended(cx, attempt, outcome);
                self.trace.expenses.reported(attempt);
            }
            Outcome::Collected(outcome) => self.collected(cx, attempt, outcome),
        }
    }

    /// Whether it waits for [`Self::catch_up`].
    pub fn is_behind(&self) -> bool {
        !self.put_off.is_empty() && !self.is_planner_away()
    }

    pub fn catch_up(&mut self, cx: &mut Context<'_>) {
        for _ in 0..OUTCOMES_A_STEP {
            let goes_on = !self.is_planner_away() && !self.state.has_ended();
            let Some((attempt, outcome)) = self.put_off.pop_front_if(|_| goes_on) else { break };
            self.take_outcome(cx, attempt, outcome);
        }
    }
}
