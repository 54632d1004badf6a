//! The life of a query, as the scheduler sees it.
//!
//! ```text
//!   Executing --(the planner is done, or rows are lost for good)--> Finishing --(delivered)--> Ended
//!       ^------------------------(it starts over)------------------------'
//! ```
//!
//! A failure leads from any state straight to `Ended`. Until then, admission may move the query
//! between [`Standing::Queued`] and [`Standing::Admitted`] at any time.

use std::time::Duration;

use pivotwell_protocol::Result;

#[derive(Debug)]
pub enum QueryState {
    /// The planner is launching stages, and is told of their progress.
    Executing(Standing),
    /// The outcome is known, but the client must first get the pages that have been released.
    Finishing(Standing, Result<()>),
    /// The scheduler closes the query before it takes up another event.
    Ended(Result<()>),
}

/// Whether a query counts among the running ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It may start attempts only until its total slot time reaches the admission budget.
    Queued {
        admission_budget: Duration,
    },
    Admitted,
}

impl QueryState {
    /// `None` unless the query is queued.
    pub fn admission_budget(&self) -> Option<Duration> {
        match self.standing()? {
            Standing::Queued { admission_budget } => Some(admission_budget),
            Standing::Admitted => None,
        }
    }

    pub fn set_standing(&mut self, new: Standing) {
        if let Self::Executing(standing) | Self::Finishing(standing, _) = self {
            *standing = new;
        }
    }

    /// A success never replaces an error that is waiting to be delivered.
    pub fn finish(&mut self, outcome: Result<()>) {
        match self {
            Self::Executing(standing) => *self = Self::Finishing(*standing, outcome),
            Self::Finishing(_, pending) if outcome.is_err() => *pending = outcome,
            Self::Finishing(..) | Self::Ended(_) => {}
        }
    }

    pub fn start_over(&mut self) {
        if let Some(standing) = self.standing() {
            *self = Self::Executing(standing);
        }
    }

    /// The first outcome stands.
    pub fn end(&mut self, outcome: Result<()>) {
        if !self.has_ended() {
            *self = Self::Ended(outcome);
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self, Self::Ended(_))
    }

    fn standing(&self) -> Option<Standing> {
        match *self {
            Self::Executing(standing) | Self::Finishing(standing, _) => Some(standing),
            Self::Ended(_) => None,
        }
    }
}
