//! What a coordinator knows about parking one of its queries. The scheduler decides.

use std::sync::Arc;

use pivotwell_catalog::{Actor, UsedRight};
use pivotwell_protocol::parking::{CpuBudget, Directive, Overrun, ParkingCause};
use pivotwell_protocol::{Error, QueryId};
use pivotwell_scheduler::Event;
use serde::{Deserialize, Serialize};

use super::{Driver, Owned};

/// Its session sets them before it is submitted, and its origin keeps them for a takeover.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ParkingTerms {
    pub budget: CpuBudget,
    /// Whose query it is, and what they must still be allowed to read when it is resumed.
    pub rights: Option<Arc<(Actor, Vec<UsedRight>)>>,
}

impl Default for ParkingTerms {
    fn default() -> Self {
        Self { budget: CpuBudget { own: None, overrun: Overrun::GoesOn }, rights: None }
    }
}

/// All that `PARK QUERY` and `RESUME QUERY` need to know, at whichever coordinator.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Parking {
    pub terms: ParkingTerms,
    /// With what its client is told.
    pub parked: Option<(ParkingCause, Error)>,
}

impl Driver {
    /// Of a query that the scheduler has, if it is parked or never can be.
    pub fn parking(&self, query: QueryId) -> Option<Parking> {
        let owned = self.terms.get(query).filter(|it| it.published.totals.lock().is_some())?;
        let parking = owned.parking.lock();
        let is_notable = parking.parked.is_some() || !parking.terms.budget.overrun.may_park();
        is_notable.then(|| parking.clone())
    }

    /// It may be repeated, which it must be until the scheduler has the query.
    pub fn direct(&self, owned: &Owned, directive: Directive) {
        self.tell_as(owned.term, Event::Directed { query: owned.term.query, directive });
    }
}
