//! The schemas of temporary tables and views, and their removal when a session has ended.
//!
//! They are in the catalog like any other, since their files need replicas and repair too. A schema's
//! name has its coordinator's id. So that coordinator drops it once the session is gone, and any other
//! does if the coordinator is. A session behind a gateway moves, so the catalog says whose it is.

mod sweeping;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_catalog::{SessionTerm, TEMPORARY_ALIAS};

/// Far longer than a lease, since a coordinator that was only paused still has its clients.
const SILENT_FOR_GOOD: Duration = Duration::from_secs(300);

/// Stands for the coordinator in the name of a movable session's schema.
const MOVABLE: u64 = 0;

/// The names that this coordinator's sessions have for their temporary schemas, with the generation
/// of each hold: a session may come back here before its earlier connection has ended.
#[derive(Clone, Default)]
pub struct TemporarySchemas(Arc<Mutex<HashMap<String, Vec<u64>>>>);

/// While it lives, the schema of this name is not swept away, unless a later generation of its
/// session has ended here.
pub(super) struct TemporarySchema {
    pub name: String,
    generation: u64,
    all: TemporarySchemas,
}

impl TemporarySchemas {
    pub(super) fn reserve(&self, coordinator: u64) -> TemporarySchema {
        self.hold(format!("{TEMPORARY_ALIAS}_{coordinator}_{:016x}", rand::random::<u64>()), 0)
    }

    pub(super) fn reserve_movable(&self, term: SessionTerm) -> TemporarySchema {
        self.hold(format!("{TEMPORARY_ALIAS}_{MOVABLE}_{:016x}", term.session), term.generation)
    }

    fn hold(&self, name: String, generation: u64) -> TemporarySchema {
        self.0.lock().entry(name.clone()).or_default().push(generation);
        TemporarySchema { name, generation, all: self.clone() }
    }
}

impl TemporarySchema {
    /// Keeps the schema for as long as a gateway may look for the session's next coordinator.
    pub fn linger(&self) {
        let Some(hold) = self.hold_again() else { return };
        tokio::spawn(async move {
            tokio::time::sleep(SILENT_FOR_GOOD).await;
            drop(hold);
        });
    }

    /// `None` if this hold has been released.
    fn hold_again(&self) -> Option<Self> {
        let mut all = self.all.0.lock();
        all.get_mut(&self.name).filter(|it| it.contains(&self.generation))?.push(self.generation);
        Some(Self { name: self.name.clone(), generation: self.generation, all: self.all.clone() })
    }

    /// For a session that will not move again. Later holds stay, since this connection may be a
    /// stale one whose session has come back on another.
    pub fn release_earlier_holds(&self) {
        if let Some(holds) = self.all.0.lock().get_mut(&self.name) {
            holds.retain(|generation| *generation >= self.generation);
        }
    }
}

impl Drop for TemporarySchema {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        let Some(holds) = all.get_mut(&self.name) else { return };
        if let Some(own) = holds.iter().position(|it| *it == self.generation) {
            holds.swap_remove(own);
        }
        if holds.is_empty() {
            all.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_connection_neither_frees_nor_keeps_the_schema_of_a_session_that_came_back() {
        let all = TemporarySchemas::default();
        let connect = |generation| all.reserve_movable(SessionTerm { session: 7, generation });
        let (first, second, third) = (connect(0), connect(1), connect(2));
        second.release_earlier_holds();
        drop(second);
        assert_eq!(all.0.lock()[&third.name], [2]);
        drop(third);
        assert!(first.hold_again().is_none());
        assert!(all.0.lock().is_empty());
    }
}
