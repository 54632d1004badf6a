//! Ends the queries whose results take too much of the spool. They are always those of the user who
//! has too much, or who has the most when the disk is full.
//!
//! What a user has at other coordinators counts as of their last news. Each coordinator ranks the same
//! queries in the same way, and ends those of the chosen that are its own.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use itertools::Itertools;
use pivotwell_protocol::{Bytes, Error, QueryId, Result};
use serde::{Deserialize, Serialize};

use super::{Driver, Owned};
use crate::session::{Engine, exceeded};

const ROUND: Duration = Duration::from_millis(200);
/// A result that its client is reading has a bounded window, and is never ended for its size.
const UNREAD_AFTER: Duration = Duration::from_secs(1);
const SMALL_PROGRAM: Bytes = Bytes::kib(256);

/// What one query counts toward its user's `max_spool`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SpoolUse {
    query: QueryId,
    user: String,
    results: Bytes,
    is_unread: bool,
    program: Bytes,
}

/// Keeps each user within `max_spool`, by ending their largest unread results.
pub fn start_eviction(engine: &Arc<Engine>) -> Result<()> {
    let (engine, thread) =
        (Arc::downgrade(engine), std::thread::Builder::new().name("spool".into()));
    thread.spawn(move || limit_spool(&engine)).map(drop).map_err(Error::internal)
}

fn limit_spool(engine: &Weak<Engine>) {
    while let Some(engine) = engine.upgrade() {
        let all = engine.driver.spool_use_in_cluster();
        for (user, queries) in all.iter().into_group_map_by(|it| &it.user) {
            let limit = engine.quotas.limits(user).spool;
            let mut held: Bytes = queries.iter().map(|it| it.results).sum();
            let unread = queries.iter().filter(|it| it.is_unread && it.results.0 > 0);
            for largest in unread.sorted_by_key(|it| (it.results, it.query)).rev() {
                if held <= limit {
                    break;
                }
                held = Bytes(held.0 - largest.results.0);
                if let Some(owned) = engine.driver.terms.get(largest.query) {
                    let error = exceeded("unread results take too much room", limit, "max_spool");
                    engine.driver.fail(&owned, error);
                }
            }
        }
        drop(engine);
        std::thread::sleep(ROUND);
    }
}

impl Driver {
    /// Of this coordinator's queries.
    pub fn spool_use(&self) -> Vec<SpoolUse> {
        let of = |owned: Arc<Owned>| SpoolUse {
            query: owned.term.query,
            user: owned.user.clone(),
            results: if owned.stopped.get().is_none() { owned.spooled.bytes() } else { Bytes(0) },
            is_unread: owned.spooled.unread_for() > UNREAD_AFTER,
            program: owned.program_bytes.get().copied().unwrap_or_default(),
        };
        self.terms.all().into_iter().map(of).collect()
    }

    pub fn note_spool_use_elsewhere(&self, all: Vec<SpoolUse>) {
        *self.spool_use_elsewhere.lock() = all;
    }

    /// A query that has just moved here counts once.
    fn spool_use_in_cluster(&self) -> Vec<SpoolUse> {
        let elsewhere = self.spool_use_elsewhere.lock().clone();
        self.spool_use().into_iter().chain(elsewhere).unique_by(|it| it.query).collect()
    }

    /// Fails if the programs of the user's queries would take more room than their results may.
    pub(super) fn admit_program(&self, owned: &Owned, size: Bytes) -> Result<()> {
        if *owned.program_bytes.get_or_init(|| size) <= SMALL_PROGRAM {
            return Ok(());
        }
        let limit = self.scheduler.lock().limits_of(&owned.user).spool;
        let own = self.spool_use_in_cluster().into_iter().filter(|it| it.user == owned.user);
        match own.map(|it| it.program).sum::<Bytes>() <= limit {
            true => Ok(()),
            false => Err(exceeded(
                "the constants of open queries take too much room",
                limit,
                "max_spool",
            )),
        }
    }

    /// For `asker`, which found the disk full. Says whether another query has been ended for it.
    pub(super) fn make_room(&self, asker: &Owned, full: &Error) -> bool {
        let greediest = by_user(self).into_values().max_by_key(|queries| total(queries));
        let largest = greediest.and_then(|queries| queries.into_iter().next());
        let other =
            largest.filter(|(it, _)| it.term != asker.term && asker.stopped.get().is_none());
        other.inspect(|(owned, _)| self.fail(owned, full.clone())).is_some()
    }
}

/// The queries that have rows in the spool, the largest first.
fn by_user(driver: &Driver) -> HashMap<String, Vec<(Arc<Owned>, Bytes)>> {
    let running = driver.terms.all().into_iter().filter(|it| it.stopped.get().is_none());
    let holding = running.map(|it| (it.spooled.bytes(), it)).filter(|(bytes, _)| bytes.0 > 0);
    let largest_first = holding.sorted_by_key(|(bytes, _)| *bytes).rev();
    largest_first.map(|(bytes, it)| (it.user.clone(), (it, bytes))).into_group_map()
}

fn total(queries: &[(Arc<Owned>, Bytes)]) -> Bytes {
    queries.iter().map(|(_, bytes)| *bytes).sum()
}
