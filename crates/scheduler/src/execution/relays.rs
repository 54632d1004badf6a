//! Runs the slices of relays, and of their readers, at their homes.
//!
//! A home decides only how many bytes and calls a shuffle takes. A slice leaves it if that worker is gone
//! or unwanted, or if an idle worker of its team would gain more than the move costs.

use std::collections::BTreeSet;
use std::time::Duration;

use pivotwell_planner::{Homes, Tie};
use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{ExchangeId, WorkerId};

use super::QueryExecution;
use crate::context::Context;
use crate::journal::Entry;
use crate::ledger::{Attempt, StageEntry};
use crate::locality::Choice;
use crate::stragglers::LAST_WAVE;
use crate::workers::Worker;

const RELAYS_TRIED: usize = 4;
/// A worker that is in no team looks at so many homes for one to help.
const HOMES_OF_AN_OUTSIDER: usize = 64;
/// A shorter slice would be begun at its home before another worker had made its calls.
const SHORTEST_TO_MOVE: Duration = Duration::from_millis(20);
/// Nor would a shorter one pay for connecting to another team.
const SHORTEST_FOR_NEW_PEERS: Duration = Duration::from_millis(100);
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

    /// All readers of a relay that left its team would have one more peer too.
    fn is_worth_new_peers(&self) -> bool {
        !self.stage.is_relay && self.timing.busy >= SHORTEST_FOR_NEW_PEERS * self.timing.commits
    }
}

/// The one other team that a `member` of the team at position `own` may help. So each team has a helper in
/// every other, and no worker has more than one more team of peers.
fn second_team(teams: &[Vec<WorkerId>], own: usize, member: WorkerId) -> Option<&[WorkerId]> {
    let rank = teams[own].iter().position(|&it| it == member)?;
    Some(&teams[(own + 1 + rank.checked_rem(teams.len() - 1)?) % teams.len()])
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
        let (index, Homes { teams, .. }) =
            (entry.homes.as_ref()?, entry.stage.routing.homes.as_ref()?);
        // However slow a holder is, its pack takes no time there.
        let usable = |id| {
            let is_favoured = entry.is_pack() || self.exclusions.favours(id, cx.now);
            cx.workers.get(id).filter(|it| is_favoured && it.takes_work() && is_usable(id, it))
        };
        let first = entry.waiting.first().map_or(0, |&it| it);
        let suitable = |id| usable(id).filter(|it| entry.suits(it, first, cx.workers.slots()));
        let helps = |id| suitable(id).filter(|it| has_room(it));
        let is_spare = |&id: &WorkerId| {
            cx.workers.get(id).is_some_and(Worker::is_idle)
                && index.waiting_at(id).is_none()
                && helps(id).is_some()
        };
        let team = |id| index.team_of(id).into_iter().flat_map(|team| &teams[team]).copied();
        let is_ready = |slice: &usize| self.ledger.has_relayed_inputs(entry, *slice);
        let may_move = entry.is_worth_moving() && cx.workers.get(free)?.is_idle();
        // A gather has a slice for each team, and would end with the slowest of those homes.
        let is_sparse = entry.tie() == Some(Tie::None)
            && entry.slices.len() <= teams.len()
            && entry.stage.is_relay;
        let backlog_at = |home| {
            let waiting = index.waiting_at(home)?;
            let slice = waiting.first().copied().filter(is_ready)?;
            usable(home).is_some_and(|it| !has_room(it)).then_some((waiting.len(), slice))
        };
        let take_over = |helper| {
            let any = index.team_of(helper).map_or(HOMES_OF_AN_OUTSIDER, |_| 0);
            let homes = team(helper).chain(index.homes().take(any));
            let behind = homes.filter_map(backlog_at).max().or_else(|| {
                let is_done = team(helper).all(|home| index.waiting_at(home).is_none());
                let second = second_team(teams, index.team_of(helper)?, helper);
                let second = second.filter(|_| is_done && entry.is_worth_new_peers())?;
                second.iter().copied().filter_map(backlog_at).max()
            });
            Some(Choice::Run(behind?.1, helper))
        };
        let ask = |id, awaited: &mut Vec<_>| {
            let Some(waiting) = index.waiting_at(id) else {
                return (may_move && is_spare(&id)).then(|| take_over(id))?;
            };
            match usable(id) {
                Some(_) if is_sparse => {
                    let slice = self.first_ready(entry, waiting, awaited)?;
                    let able =
                        team(id).filter_map(|id| Some((id, usable(id).filter(|it| has_room(it))?)));
                    let soonest = able.min_by_key(|(other, it)| {
                        let is_own = it.running_for_others == 0
                            && it.running.iter().all(|task| task.0 == self.term.query);
                        let stays = *other == id && is_own && it.slowness.factor() < LAST_WAVE;
                        (!stays, it.load().0, it.slowness.class(), *other != id)
                    });
                    Some(Choice::Run(slice, soonest?.0))
                }
                Some(worker) if has_room(worker) => {
                    Some(Choice::Run(self.first_ready(entry, waiting, awaited)?, id))
                }
                Some(_) => None,
                None => {
                    let slice = waiting.iter().copied().find(is_ready)?;
                    let able = team(id).filter_map(|id| Some((id, helps(id)?)));
                    match able.min_by_key(|(_, worker)| worker.running.len()) {
                        Some((teammate, _)) => Some(Choice::Run(slice, teammate)),
                        // An outsider would have to connect to a whole team. Only a relay cannot wait.
                        None if !entry.stage.is_relay
                            && team(id).any(|id| suitable(id).is_some()) =>
                        {
                            None
                        }
                        None => Some(Choice::Run(slice, free)),
                    }
                }
            }
        };
        let helpers = teams.iter().flatten().copied().chain([free]).filter(|_| may_move);
        let agenda = &mut *index.agenda.borrow_mut();
        agenda.catch_up(cx.workers, index.relayed.iter().map(|&id| (id, self.ledger.written(id))));
        agenda.search(ask).or_else(|| {
            agenda.begin_sweep(cx).then_some(())?;
            agenda.extend(index.homes());
            agenda.search(ask).or_else(|| {
                agenda.extend(helpers.filter(|&id| index.waiting_at(id).is_none()));
                agenda.search(ask)
            })
        })
    }

    /// Of the slices `waiting` at one home. A fetch that lacks one holder's pack must not hold up those from
    /// the other holders. The slices of a join all wait for the same parcel. Adds what it `awaited` in vain.
    fn first_ready(
        &self,
        entry: &StageEntry,
        waiting: &BTreeSet<usize>,
        awaited: &mut Vec<(ExchangeId, usize)>,
    ) -> Option<usize> {
        let tried = waiting.iter().take(if entry.stage.is_relay { RELAYS_TRIED } else { 1 });
        tried.copied().find(|&slice| {
            let missing = self.ledger.missing_relayed_input(entry, slice);
            awaited.extend(missing);
            missing.is_none()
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
