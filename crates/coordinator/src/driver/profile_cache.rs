//! The profiles of queries: drawn on demand while they run, and kept in the catalog afterwards.
//!
//! A query's end costs it one insertion here. Drawing and saving happen later, for many at once,
//! so a coordinator that is killed loses the profiles of its last moment, and nothing else.
//!
//! Drawing a lookup costs more than running it. So only so many routine profiles are saved a second.
//! In a rush the latest wait here, and those that the history would have pruned are never drawn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Utc;
use parking_lot::Mutex;
use pivotwell_catalog::{QueryChange, SavedProfile};
use pivotwell_planner::Planner;
use pivotwell_protocol::profile::{Breakdown, Profile, Progress};
use pivotwell_protocol::{Error, QueryId, Result, Term, Totals};
use pivotwell_runtime::meter::thread_time;
use pivotwell_scheduler::Trace;
use serde::{Deserialize, Serialize};

use super::Driver;

/// While this many wait for the catalog, further queries leave no profile.
const MAX_UNSAVED: usize = 4096;
/// Of the queries that are not notable, so many wait, and so many are saved in one round.
const MAX_UNSAVED_ROUTINE: usize = 2000;
const ROUTINE_A_ROUND: usize = 16;
/// A query that has taken this long, or met a fault, is one that somebody may ask about.
const NOTABLE: Duration = Duration::from_secs(1);

pub struct ProfileCache {
    /// The moment from which the scheduler is told the time.
    pub epoch: Instant,
    unsaved: Mutex<Unsaved>,
}

#[derive(Default)]
struct Unsaved {
    all: BTreeMap<QueryId, Arc<Ended>>,
    /// Those that are not being saved just now, in the order in which they ended.
    notable: Vec<QueryId>,
    routine: VecDeque<QueryId>,
}

pub struct Ended {
    pub planner: Arc<Planner>,
    trace: Box<Trace>,
    at: Duration,
    /// See [`SavedProfile::epoch`].
    epoch: Option<u32>,
}

impl Ended {
    pub fn breakdown(&self) -> Breakdown {
        self.trace.breakdown(&self.planner)
    }
}

/// A profile that an earlier version saved has no breakdown.
#[derive(Deserialize)]
struct SavedBreakdown {
    breakdown: Option<Breakdown>,
}

#[derive(Serialize)]
struct Dated {
    /// Milliseconds since 1970.
    began_at: f64,
    #[serde(flatten)]
    profile: Profile,
}

impl ProfileCache {
    pub fn new() -> Self {
        Self { epoch: Instant::now(), unsaved: Mutex::default() }
    }

    /// Returns also the one that has made room, which is slow to free.
    pub fn add(
        &self,
        query: QueryId,
        epoch: Option<u32>,
        planner: Arc<Planner>,
        trace: Box<Trace>,
    ) -> (Arc<Ended>, Option<Arc<Ended>>) {
        let ended = Arc::new(Ended { planner, trace, at: self.epoch.elapsed(), epoch });
        let mut unsaved = self.unsaved.lock();
        let is_notable = ended.trace.age(ended.at) >= NOTABLE || ended.trace.has_faults();
        if !is_notable {
            unsaved.routine.push_back(query);
        } else if unsaved.notable.len() < MAX_UNSAVED {
            unsaved.notable.push(query);
        } else {
            return (ended, None);
        }
        unsaved.all.insert(query, ended.clone());
        let is_full = unsaved.routine.len() > MAX_UNSAVED_ROUTINE;
        let oldest = unsaved.routine.pop_front_if(|_| is_full);
        (ended, oldest.and_then(|it| unsaved.all.remove(&it)))
    }
}

impl Driver {
    /// Of a query that this coordinator is running.
    pub fn progress(&self, query: QueryId) -> Option<Progress> {
        self.latest(&self.terms.get(query)?.published.progress, |it| it.progress(query))
    }

    /// As JSON. That of another coordinator's query is as old as its last saving.
    pub fn profile(&self, query: QueryId) -> Result<Option<String>> {
        let Some((own, _)) = self.draw(query)? else { return self.catalog.profile(query) };
        let has_moved =
            self.catalog.query(query)?.is_some_and(|it| Some(it.takeovers) != own.epoch);
        let later = if has_moved { self.catalog.profile(query)? } else { None };
        Ok(later.or(Some(own.json)))
    }

    pub fn breakdown(&self, query: QueryId) -> Result<Option<Breakdown>> {
        let Some(json) = self.profile(query)? else { return Ok(None) };
        Ok(serde_json::from_str::<SavedBreakdown>(&json).map_err(Error::internal)?.breakdown)
    }

    /// The first `limit` queries among `ids` that have a profile.
    pub fn profiled(&self, ids: Range<u64>, limit: usize) -> Result<Vec<QueryId>> {
        // They are listed in the order in which a profile moves, so none is missed on its way.
        let mut all = BTreeSet::from_iter(self.scheduler.lock().older_than(Duration::ZERO));
        all.extend(self.profile_cache.unsaved.lock().all.keys());
        all.extend(self.catalog.profiled(ids.clone(), limit)?);
        Ok(all.into_iter().filter(|query| ids.contains(&query.0)).take(limit).collect())
    }

    /// Saves profiles of queries that have ended, and if `running_too`, of the long ones. The last
    /// round before the coordinator stops leaves none unsaved.
    pub fn save_profiles(&self, running_too: bool, is_last: bool) -> Result<()> {
        let mut unsaved = self.profile_cache.unsaved.lock();
        let mut ended = std::mem::take(&mut unsaved.notable);
        let left = if is_last { 0 } else { unsaved.routine.len().saturating_sub(ROUTINE_A_ROUND) };
        // The latest go first, since those are the ones that another coordinator is asked about.
        ended.extend(unsaved.routine.drain(left..));
        drop(unsaved);
        let running =
            if running_too { self.scheduler.lock().older_than(NOTABLE) } else { Vec::new() };
        let drawn = ended.iter().chain(&running).filter_map(|&query| self.draw(query).transpose());
        let saved = drawn.collect::<Result<Vec<_>>>().and_then(|drawn| {
            for &(SavedProfile { query, epoch, .. }, totals) in &drawn {
                if let Some((epoch, totals)) = epoch.zip(totals) {
                    self.catalog.record(Term { query, epoch }, QueryChange::Spent(totals), drop);
                }
            }
            let profiles: Vec<_> = drawn.into_iter().map(|(profile, _)| profile).collect();
            if profiles.is_empty() { Ok(()) } else { self.catalog.save_profiles(&profiles) }
        });
        for query in ended {
            let removed = self.profile_cache.unsaved.lock().all.remove(&query);
            // A large plan is slow to free, so it is not freed under the lock.
            drop(removed);
        }
        saved
    }

    /// With a running query's totals of the same moment.
    fn draw(&self, query: QueryId) -> Result<Option<(SavedProfile, Option<Totals>)>> {
        let ended = self.profile_cache.unsaved.lock().all.get(&query).cloned();
        let drawing = std::panic::AssertUnwindSafe(|| match ended {
            Some(ended) => {
                Some((ended.trace.profile(&ended.planner, ended.at)?, ended.at, ended.epoch, None))
            }
            None => {
                // One whose term has just ended is about to leave its last profile, with that term.
                let epoch = self.terms.get(query).map_or(0, |it| it.term.epoch);
                let (scheduler, began) = (self.scheduler.lock(), thread_time());
                let profile = scheduler.profile(query);
                self.steps.observe((thread_time() - began).as_secs_f64());
                Some((profile?, scheduler.now(), Some(epoch), scheduler.totals(query)))
            }
        });
        let Ok(Some((profile, at, epoch, totals))) = std::panic::catch_unwind(drawing) else {
            return Ok(None);
        };
        let timeline = &profile.timeline;
        let notable = timeline.seconds >= NOTABLE.as_secs_f64() || timeline.faults_in_all > 0;
        let age =
            self.profile_cache.epoch.elapsed().saturating_sub(at).as_secs_f64() + timeline.seconds;
        let began_at = Utc::now().timestamp_micros() as f64 / 1e3 - age * 1e3;
        let json = serde_json::to_string(&Dated { began_at, profile }).map_err(Error::internal)?;
        Ok(Some((SavedProfile { query, epoch, notable, json }, totals)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_that_an_earlier_version_stored_still_opens() {
        let stored = r#"{"stages": [{"id": 0, "title": "scan", "seconds": 1, "cpu_seconds": 1,
            "attempts": 1, "longest_attempt_seconds": 1, "hot_keys": []}], "steps": [], "discards": [],
            "workers": [{"name": "w", "attempts": 1, "attempt_seconds": 1, "expected_seconds": 1,
            "cpu_seconds": 1, "idle_seconds": 0, "memory_peak": 0, "bytes_sent": 0,
            "bytes_received": 0, "peers": 0, "detours": 0}]}"#;
        let opened: Breakdown = serde_json::from_str(stored).unwrap();
        assert!(opened.stages[0].finishes.is_none() && opened.workers[0].spent.is_empty());
    }
}
