//! Turns a query's remaining work into the time that it has left, on the cluster that it shares.
//!
//! It waits for the open queries that would end before it under the fair division. And new queries are
//! expected to go on taking as many slots from it as they have so far. This is computed only when somebody asks.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::QueryId;
use pivotwell_protocol::forecast::Forecast;

use super::Scheduler;
use crate::admission::Wait;
use crate::execution::PriceLevel;

/// The share of its slots' time that a query alone puts to use. The rest goes at the ends of stages.
const EFFICIENCY: f64 = 0.92;
/// Others never take so many slots that a query has less than this share of them.
const LEAST_SHARE: f64 = 0.02;
/// Progress stays below this until the query has ended.
const NEARLY_DONE: f64 = 0.99;
/// In seconds. No query is shorter.
const INSTANT: f64 = 1e-3;

#[derive(Debug, Default)]
pub struct Forecasts {
    pub prices: PriceLevel,
    /// The queries that have ended since the last tick, each with its slot time.
    ended: Vec<(QueryId, Duration)>,
    /// For each open query, the slot time of the later ones that have ended before it.
    overtaken: BTreeMap<QueryId, Duration>,
}

impl Forecasts {
    pub fn note_end(&mut self, query: QueryId, used: Duration) {
        self.ended.push((query, used));
    }
}

impl Scheduler {
    /// To be called at each tick.
    pub(super) fn count_overtaking(&mut self) {
        let Forecasts { ended, overtaken, .. } = &mut self.forecasts;
        if ended.is_empty() {
            return;
        }
        ended.iter().for_each(|(query, _)| _ = overtaken.remove(query));
        ended.sort_unstable();
        let mut later = Duration::ZERO;
        for &query in self.running.keys().rev() {
            while let Some((_, used)) = ended.pop_if(|it| it.0 > query) {
                later += used;
            }
            *overtaken.entry(query).or_default() += later;
        }
        ended.clear();
    }

    /// `None` while nothing can be said.
    pub fn forecast(&self, query: QueryId) -> Option<Forecast> {
        let execution = self.running.get(&query)?;
        let own = execution.remaining()?;
        let whole = (own.done_alone + own.alone).max(INSTANT);
        let is_stuck = matches!(
            self.wait(query),
            Some(Wait::Client | Wait::Workers | Wait::Holder | Wait::Scratch)
        );
        let seconds_left = (!is_stuck).then(|| {
            let slots = f64::from(self.workers.slots().max(1));
            let free = self.share_left_by_newcomers(query, slots);
            let ahead = self.work_ahead_of(query, own.work);
            own.alone.max((own.work + ahead) / (slots * free)) / EFFICIENCY
        });
        Some(Forecast {
            progress: (own.done_alone / whole).min(NEARLY_DONE),
            growth: whole / own.first_alone.max(INSTANT),
            seconds_left,
            reason: execution.describe_cause(),
        })
    }

    /// In seconds of a slot, for a query that has so much `work` left itself.
    fn work_ahead_of(&self, query: QueryId, work: f64) -> f64 {
        let due = work / self.shares.part_of(query);
        let others = self.running.iter().filter(|it| *it.0 != query);
        let competing = others.filter(|it| self.shares.wants_any(*it.0));
        let ahead = competing.map(|(&other, it)| {
            // A query with no known end takes its share for as long as this one runs.
            let fair = due * self.shares.part_of(other);
            match it.remaining() {
                Some(rest) if rest.work <= fair => rest.work,
                Some(_) => 0.0,
                None => fair.min(it.slot_time_used().as_secs_f64()),
            }
        });
        ahead.sum()
    }

    /// Other coordinators' queries count as newcomers too.
    fn share_left_by_newcomers(&self, query: QueryId, slots: f64) -> f64 {
        const FEW_WORKERS: usize = 32;
        let age = self.running[&query].age(self.now).as_secs_f64().max(0.1);
        let overtaken = self.forecasts.overtaken.get(&query).copied().unwrap_or_default();
        let (mut foreign, mut all) = (0, 0);
        for (_, worker) in self.workers.iter().take(FEW_WORKERS) {
            let own = (worker.running.len() as u32).max(worker.hello.slots);
            (foreign, all) = (foreign + worker.running_for_others, all + own);
        }
        let here = f64::from(all) / f64::from((all + foreign).max(1));
        (here - overtaken.as_secs_f64() / (age * slots)).max(LEAST_SHARE)
    }
}
