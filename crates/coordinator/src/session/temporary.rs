//! The schemas of temporary tables and views, and their removal when a session has ended.
//!
//! They are in the catalog like any other, since their files need replicas and repair too. A schema's
//! name has its coordinator's id. So that coordinator drops it once the session is gone, and any other
//! does if the coordinator is. A session behind a gateway moves, so the catalog says whose it is.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_catalog::{SessionTerm, TEMPORARY_ALIAS};
use pivotwell_protocol::{Identity, Result};

use super::variables::HAS_TEMPORARY;
use super::{Engine, Session};
use crate::blocking::blocking;

const BETWEEN_SWEEPS: Duration = Duration::from_secs(1);
/// Far longer than a lease, since a coordinator that was only paused still has its clients.
const SILENT_FOR_GOOD: Duration = Duration::from_secs(300);

const BETWEEN_PRUNINGS: Duration = Duration::from_secs(3600);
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

impl Engine {
    /// Never returns.
    pub async fn sweep_temporary_schemas(self: Arc<Self>) {
        let mut pruned_at = Instant::now();
        loop {
            tokio::time::sleep(BETWEEN_SWEEPS).await;
            if pruned_at.elapsed() > BETWEEN_PRUNINGS {
                let engine = self.clone();
                let _ = blocking(move || engine.forget_old_sessions()).await;
                pruned_at = Instant::now();
            }
            if self.storage.believes_catalog()
                && let Err(error) = self.sweep().await
            {
                tracing::debug!(%error, "could not drop the temporary tables of an ended session");
            }
        }
    }

    async fn sweep(self: &Arc<Self>) -> Result<()> {
        let engine = self.clone();
        for name in blocking(move || engine.abandoned_schemas()).await? {
            let settings =
                vec![(HAS_TEMPORARY.into(), "on".into()), ("statement_timeout".into(), "0".into())];
            let mut session = Session::new(self.clone(), Identity::trusted("pivotwell"), settings)?;
            session.temporary_schema = self.temporary_schemas.hold(name, 0);
            for statement in session.parse("DISCARD TEMP").await? {
                session.execute(&statement, Vec::new(), true).await?;
            }
        }
        Ok(())
    }

    fn abandoned_schemas(&self) -> Result<Vec<String>> {
        // The directory is read first, so that the session and the coordinator of each schema in it are known.
        let directory = self.catalog().directory()?;
        let (own, alive, mut unheld) = (self.peers.own_id(), self.peers.alive(), Vec::new());
        let is_held = |name: &str| self.temporary_schemas.0.lock().contains_key(name);
        for name in directory.schemas().map(|it| &it.name).filter(|it| !is_held(it)) {
            let (id, is_movable) = match numbers_of(name) {
                Some((MOVABLE, session)) => {
                    (self.catalog().coordinator_of_session(session)?.unwrap_or(own), true)
                }
                Some((id, _)) => (id, false),
                None => continue,
            };
            // A session may have moved here since the first look.
            if !is_held(name) && (id == own || alive.iter().all(|it| it.id != id)) {
                unheld.push((id, is_movable, name.clone()));
            }
        }
        if unheld.iter().any(|(id, ..)| *id != own) {
            let mut expected = self.catalog().roll()?.coordinators;
            expected.retain(|it| it.id != own && it.silence < SILENT_FOR_GOOD);
            unheld.retain(|(id, is_movable, _)| {
                !expected.iter().any(|it| it.id == *id && (*is_movable || !it.gone))
            });
        }
        Ok(unheld.into_iter().map(|(.., name)| name).collect())
    }

    fn forget_old_sessions(&self) -> Result<()> {
        let directory = self.catalog().directory()?;
        let numbers = directory.schemas().filter_map(|it| numbers_of(&it.name));
        let movable = numbers.filter(|(coordinator, _)| *coordinator == MOVABLE);
        self.catalog().forget_old_sessions(&Vec::from_iter(movable.map(|(_, session)| session)))
    }
}

/// The coordinator and the session that the name of a temporary schema has.
fn numbers_of(schema: &str) -> Option<(u64, i64)> {
    let (coordinator, session) =
        schema.strip_prefix(TEMPORARY_ALIAS)?.strip_prefix('_')?.split_once('_')?;
    Some((coordinator.parse().ok()?, u64::from_str_radix(session, 16).ok()? as i64))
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
