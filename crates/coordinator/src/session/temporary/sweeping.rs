//! Drops the temporary schemas of sessions that have ended.

use pivotwell_catalog::TEMPORARY_ALIAS;
use pivotwell_protocol::{Identity, Result};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{MOVABLE, SILENT_FOR_GOOD};
use crate::blocking::blocking;
use crate::session::variables::HAS_TEMPORARY;
use crate::session::{Engine, Session};

const BETWEEN_SWEEPS: Duration = Duration::from_secs(1);

const BETWEEN_PRUNINGS: Duration = Duration::from_secs(3600);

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
