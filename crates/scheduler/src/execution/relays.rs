//! Runs the slices of relays, and of their readers, at their homes.
//!
//! A home decides only how many bytes and calls a shuffle takes. A slice leaves it if that worker is gone
//! or unwanted, or if an idle worker of its team would gain more than the move costs.

use std::collections::BTreeSet;
use std::time::Duration;

use pivotwell_planner::{Homes, Tie};
use pivotwell_protocol::WorkerId;
use pivotwell_protocol::profile::DiscardReason;

use super::QueryExecution;
use crate::context::Context;
use crate::journal::Entry;
use crate::ledger::{Attempt, StageEntry};
use crate::locality::Choice;
use crate::workers::Worker;

/// A worker that has just gained room is nearly always among so many of the least loaded.
const LEAST_LOADED: usize = 8;
const RELAYS_TRIED: usize = 4;
/// A shorter slice would be begun at its home before another worker had made its calls.
const SHORTEST_TO_MOVE: Duration = Duration::from_millis(20);
/// In nanoseconds. A slice that computes for longer than this on each byte is less work to send than to run.
const SENDING_A_BYTE: f64 = 4.0;
/// A slice that is tied to its home is raced once it has so many usual times left, and so many seconds.
const HOPELESS_FACTOR: f64 = 4.0;
const SHORTEST_HOPELESS: f64 = 0.5;
/// One relay may wait for its replies beside so many slots, so that sending overlaps computing.
const SLOTS_FOR_A_RELAY: u32 = 4;

impl StageEntry {
    /// How many of its tasks `worker` may be sent beyond its slots. It is the same for every relay, and more
    /// than for any other stage, or those would keep the last slices of an earlier relay from ever starting.
    /// A stage that stays with its rows has as many, since it cannot use another worker's room. A whole row
    /// of the grid waits for a pack, which takes no time, so that has one more.
    pub(super) fn relays_beside_slots(&self, worker: &Worker) -> usize {
        let Some(homes) = &self.homes else { return 0 };
        let stays = self.tie() == Some(Tie::Input) && homes.relayed.is_empty();
        let beside = 2 + (worker.hello.slots / SLOTS_FOR_A_RELAY) as usize;
        if self.stage.is_relay || stays { beside + usize::from(self.is_pack()) } else { 0 }
    }

    /// Whether a second attempt at a slice that has so many seconds `left` is worth the bytes that it would
    /// have the slice's home send or receive.
    pub(super) fn may_leave_home(
        &self,
        Attempt { slice, worker, .. }: &Attempt,
        left: f64,
    ) -> bool {
        let usual = self.usual(*slice, self.timing.took.as_secs_f64()).unwrap_or_default();
        let is_hopeless =
            left > (HOPELESS_FACTOR * usual).max(SHORTEST_HOPELESS) && !self.is_pack();
        matches!(self.tie(), None | Some(Tie::None))
            || self.stage.slices[*slice].near != Some(*worker)
            || is_hopeless
    }

    fn is_worth_moving(&self) -> bool {
        let (busy, commits) = (self.timing.busy, self.timing.commits);
        let saves_work = match self.tie() {
            Some(Tie::Input) => {
                let bytes = self.timing.shuffled.0 as f64;
                bytes > 0.0 && busy.as_nanos() as f64 > SENDING_A_BYTE * bytes
            }
            Some(Tie::Output) => false,
            Some(Tie::None) | None => true,
        };
        saves_work && commits > 0 && busy >= SHORTEST_TO_MOVE * commits
    }
}

impl QueryExecution {
    /// For a stage that has homes. `free` is the worker that would be chosen if it had none.
    pub(super) fn choose_home(
        &self,
        cx: &Context<'_>,
        entry: &StageEntry,
        free: WorkerId,
        is_usable: impl Fn(WorkerId, &Worker) -> bool,
        has_room: impl Fn(&Worker) -> bool,
    ) -> Option<Choice> {
        let index = entry.homes.as_ref()?;
        // However slow a holder is, its pack takes no time there.
        let wanted = |id, it: &Worker| {
            is_usable(id, it) && (entry.is_pack() || self.exclusions.favours(id, cx.now))
        };
        let at_home = |(id, worker): (WorkerId, &Worker)| {
            let waiting =
                index.waiting_at(id).filter(|_| has_room(worker) && wanted(id, worker))?;
            Some(Choice::Run(self.first_ready(entry, waiting)?, id))
        };
        if let Some(choice) = cx.workers.by_load().take(LEAST_LOADED).find_map(at_home) {
            return Some(choice);
        }
        // One step starts many attempts, and a stage that waits for its relays is asked before each.
        let relays = index.relayed.iter().map(|&id| self.ledger.commits_to_relay(id));
        let news = (cx.now, entry.timing.commits + relays.sum::<u32>());
        if index.searched_in_vain.get() == Some(news) {
            return None;
        }
        let choice = self.search_homes(cx, entry, free, wanted, has_room);
        index.searched_in_vain.set(choice.is_none().then_some(news));
        choice
    }

    /// Of the slices `waiting` at one home. A fetch that lacks one holder's pack must not hold up those from
    /// the other holders. The slices of a join all wait for the same parcel.
    fn first_ready(&self, entry: &StageEntry, waiting: &BTreeSet<usize>) -> Option<usize> {
        let tried = waiting.iter().take(if entry.stage.is_relay { RELAYS_TRIED } else { 1 });
        tried.copied().find(|&slice| self.ledger.has_relayed_inputs(entry, slice))
    }

    /// Looks at every home that has a slice waiting.
    fn search_homes(
        &self,
        cx: &Context<'_>,
        entry: &StageEntry,
        free: WorkerId,
        wanted: impl Fn(WorkerId, &Worker) -> bool,
        has_room: impl Fn(&Worker) -> bool,
    ) -> Option<Choice> {
        let (index, Homes { teams, .. }) =
            (entry.homes.as_ref()?, entry.stage.routing.homes.as_ref()?);
        let is_ready = |slice: &usize| self.ledger.has_relayed_inputs(entry, *slice);
        let usable = |id| cx.workers.get(id).filter(|it| it.takes_work() && wanted(id, it));
        let helps = |id| {
            let suits = |it: &&Worker| {
                has_room(it)
                    && entry.suits(
                        it,
                        entry.waiting.first().map_or(0, |&it| it),
                        cx.workers.slots(),
                    )
            };
            usable(id).filter(suits)
        };
        let team = |home| index.team_of(home).into_iter().flat_map(|team| &teams[team]).copied();
        let mut behind = Vec::new();
        for (home, waiting) in index.waiting() {
            match usable(home) {
                Some(worker) if has_room(worker) => {
                    if let Some(slice) = self.first_ready(entry, waiting) {
                        return Some(Choice::Run(slice, home));
                    }
                }
                Some(_) => behind.push((waiting.len(), home)),
                None => {
                    let Some(slice) = waiting.iter().copied().find(is_ready) else { continue };
                    let able = team(home).filter_map(|id| Some((id, helps(id)?)));
                    let least_loaded = able.min_by_key(|(_, worker)| worker.running.len());
                    return Some(Choice::Run(slice, least_loaded.map_or(free, |it| it.0)));
                }
            }
        }
        if !entry.is_worth_moving() || !cx.workers.get(free)?.is_idle() {
            return None;
        }
        let is_spare = |&id: &WorkerId| {
            index.waiting_at(id).is_none() && helps(id).is_some_and(Worker::is_idle)
        };
        behind.sort_unstable_by(|a, b| b.cmp(a));
        behind.into_iter().find_map(|(_, home)| {
            let slice = index.waiting_at(home)?.first().copied().filter(is_ready)?;
            let outsider = || Some(free).filter(|&id| index.team_of(id).is_none() && is_spare(&id));
            Some(Choice::Run(slice, team(home).find(is_spare).or_else(outsider)?))
        })
    }

    /// Makes room on the disks by reading all shuffles from their writers. Says whether any had relays.
    pub fn give_up_relays(&mut self, cx: &mut Context<'_>) -> bool {
        let has_any = self.ledger.relayed_stages().next().is_some() && !self.state.has_ended();
        if has_any {
            self.enter(cx, &Entry::Bypassed);
        }
        has_any
    }

    pub(super) fn bypass_relays(&mut self, cx: &mut Context<'_>) {
        for stage in Vec::from_iter(self.ledger.relayed_stages()) {
            let dismissed = self.ledger.bypass_relays(stage);
            self.dismiss(cx, dismissed, DiscardReason::Pivot);
        }
    }
}
