//! Where a query's journal says that its outputs lie, and how long a new owner waits for one that
//! cannot be computed again.
//!
//! The wait ends at once when the worker at that address says that it does not have the output.
//! Otherwise it is journalled, so that it is as long under many owners as under one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_protocol::AttemptId;

use crate::journal::Entry;

const TIME_TO_RETURN: Duration = Duration::from_secs(40);
const TIME_BETWEEN_ENTRIES: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Claims(BTreeMap<AttemptId, Expected>);

#[derive(Debug)]
struct Expected {
    address: String,
    /// How long the earlier owners waited for it.
    earlier: Duration,
    /// How long the journal says that all have.
    entered: Duration,
}

impl Claims {
    pub fn replay(&mut self, entry: &Entry<'_>) {
        let mut expect = |attempt, address: &str| {
            let (address, earlier, entered) = (address.into(), Duration::ZERO, Duration::ZERO);
            self.0.insert(attempt, Expected { address, earlier, entered });
        };
        match entry {
            Entry::Committed { commit, address, .. } => expect(commit.attempt, address),
            Entry::Copied { attempt, address, .. } => expect(*attempt, address),
            &Entry::Waited { attempt, time } => {
                self.0.entry(attempt).and_modify(|it| (it.earlier, it.entered) = (time, time));
            }
            _ => {}
        }
    }

    /// The worker at `address` has these outputs, and no others.
    pub fn hear(&mut self, address: &str, held: &BTreeSet<AttemptId>) {
        self.0.retain(|attempt, it| it.address != address || held.contains(attempt));
    }

    /// Whether the output of an earlier owner's attempt may yet turn up, now that this owner has
    /// `waited` for it too.
    pub fn expect(&mut self, attempt: AttemptId, waited: Duration) -> Expectation {
        let Some(expected) = self.0.get_mut(&attempt) else { return Expectation::Gone };
        let time = expected.earlier + waited;
        if time > TIME_TO_RETURN {
            Expectation::Gone
        } else if time > expected.entered + TIME_BETWEEN_ENTRIES {
            expected.entered = time;
            Expectation::Awaited(Some(time))
        } else {
            Expectation::Awaited(None)
        }
    }
}

pub enum Expectation {
    Gone,
    /// With the whole wait so far, if it is time to journal that again.
    Awaited(Option<Duration>),
}
