//! Which waiting slice of a scan starts next and where, and who may race one that runs.
//!
//! Lateness never adds load to the late worker. A slice goes to a *stranger*, which has none of its
//! files, only if sending them costs the holder less than running it would, and the holder consents.

use std::time::Duration;

use pivotwell_protocol::WorkerId;

use super::progress::Outlook;
use super::{Choice, HeldSlice, LOOKAHEAD, Locality};
use crate::context::Context;
use crate::ledger::{Attempt, StageEntry};
use crate::serve_credit::Loan;
use crate::stragglers::LAST_WAVE;
use crate::workers::Worker;

/// A slice leaves its owner only for a worker that would end it in this share of the time.
const SOONER: f64 = 0.9;
const SOONER_FROM_AFAR: f64 = 0.75;
/// Readers slow their holder, which makes its slices look costlier. So sending one must cost at most
/// this share of running it.
const WORTH_SENDING: f64 = 0.5;
/// Until slices have committed, they are taken to need at least this share of what was planned.
const TRUST_IN_PLANS: f64 = 0.25;
/// A stage's holders have so long to show their pace before a stranger is thought of.
const HOLDERS_FIRST_FOR: Duration = Duration::from_millis(30);
/// A holder that gives a stage no slot at all may be read at any cost, once for each wait that is so many
/// times that cost, and this long besides.
const WAITED_FOR_A_COST: f64 = 10.0;
const LEAST_WAIT: f64 = 0.03;
/// So many of a stage's slices are the planner's first sample, and are not put off for balance.
const SAMPLE: usize = 16;
/// A holder chooses among so many of its own slices.
const OWN_COMPARED: usize = 12;
const SLIGHT_BYTES: f64 = 256e3;
/// A stranger is offered the slices of so many of the holders that will end last.
const LATEST_ASKED: usize = 8;
/// A long scan keeps so many slices waiting for each worker. While a worker is idle for want of one
/// that it holds, it is cut further, up to the second number or to the third for each slot.
const SLICES_AHEAD: usize = 3;
const MOST_SLICES_AHEAD: usize = 32;
const MOST_WAVES_AHEAD: usize = 4;
/// The slices are balanced again after this long for each holder, which keeps that to about a hundredth
/// of the scheduler's time. If none has begun or been cut since, it waits for this many times longer.
const BALANCING_A_HOLDER: Duration = Duration::from_micros(100);
const BALANCING_AT_REST: u32 = 8;
/// Near its stage's end, a slice is divided into at most so many parts, so many times over.
const MOST_WAYS_FOR_THE_END: usize = 4;
const DEEPEST_FOR_THE_END: usize = 2;
/// A part takes at least so many seconds, and so long that the stage's busy slots start at most so many a second.
/// Other queries need the coordinator too, and can use the slots that a stage leaves idle.
const SHORTEST_PART: f64 = 0.03;
const PARTS_A_SECOND: f64 = 24_000.0;
const QUERIES_THAT_HALVE_THE_RATE: f64 = 4.0;

/// A stage's holders, as one query may use them at one moment.
pub struct Holders<'a, F> {
    cx: &'a Context<'a>,
    entry: &'a StageEntry,
    locality: &'a Locality,
    is_usable: F,
    /// The seconds that a usual worker takes for a weight of one.
    usual: f64,
}

impl StageEntry {
    /// Whether more of a long scan must be cut before a slice starts, so that each worker can likely
    /// find one of its own files among those that wait. This also keeps one waiting: a stage with none
    /// gets no turn here, and is extended only once all its slices have committed.
    pub fn is_short_of_slices(&self, takers: usize) -> bool {
        self.stage.uncut() > 0 && self.waiting.len() < SLICES_AHEAD * takers
    }

    /// `is_usable` says whether the query may run tasks on a worker at all, however slow it is.
    pub fn holders<'a, F>(&'a self, cx: &'a Context<'a>, is_usable: F) -> Holders<'a, F> {
        let planned = || cx.workers.cost_calibration.expect(self.stage.usual);
        let usual = self.locality.usual_pace(planned, cx.now);
        Holders { cx, entry: self, locality: &self.locality, is_usable, usual }
    }
}

impl<'a, F: Fn(WorkerId, &Worker) -> bool> Holders<'a, F> {
    fn worker(&self, holder: usize) -> Option<(WorkerId, &'a Worker)> {
        let found = self.cx.workers.with_disk(self.locality.holders[holder].disk);
        found.filter(|&(id, it)| it.takes_work() && (self.is_usable)(id, it))
    }

    fn outlook(&self, holder: usize) -> Option<Outlook> {
        let (own, worker) = (&self.locality.holders[holder], self.worker(holder)?.1);
        let usual = self.usual * worker.slowness.factor();
        Some(own.progress.outlook(worker, usual, !own.owned.is_empty(), self.cx.now))
    }

    /// When `holder` would end all that it owns.
    fn end_of(&self, holder: usize) -> f64 {
        self.locality.end_of(holder, self.outlook(holder))
    }

    /// When `holder` would end `slice`, after all that it owns.
    fn end_with(&self, holder: usize, slice: usize) -> Option<f64> {
        let weight = self.locality.slices[slice].weight;
        Some(self.outlook(holder)?.end(self.locality.holders[holder].owned_weight + weight, weight))
    }

    /// `free` is the worker that would be chosen if it did not matter where the files are.
    pub fn choose(
        &self,
        free: WorkerId,
        takers: usize,
        has_room: impl Fn(&Worker) -> bool,
    ) -> Option<Choice> {
        let Self { cx, entry, locality, .. } = *self;
        if self.is_slight() {
            let holders = locality.slices[0].holders.iter().filter_map(|&it| self.worker(it));
            let mut idle =
                holders.filter(|(_, it)| it.is_idle() && it.slowness.factor() < LAST_WAVE);
            return Some(Choice::Run(0, idle.next().map_or(free, |it| it.0)));
        }
        if self.is_balancing_due() {
            let outlooks = (0..locality.holders.len()).map(|holder| self.outlook(holder));
            return Some(Choice::Balance(outlooks.collect()));
        }
        let slice_for = |_, worker: &Worker| {
            let holder = *locality.by_disk.get(&worker.hello.disk.id)?;
            let is_able = !locality.holders[holder].held.is_empty() && has_room(worker);
            is_able.then(|| self.next_for(holder))?
        };
        let offer = |(id, it)| Some((slice_for(id, it)?, id));
        let found = match locality.few_disks() {
            Some(disks) => {
                let mut few = Vec::from_iter(disks.filter_map(|it| cx.workers.with_disk(it)));
                few.sort_by_key(|&(id, it)| (it.load(), id));
                few.into_iter().find_map(offer)
            }
            None if cx.workers.count() <= LOOKAHEAD => cx.workers.by_load().find_map(offer),
            None => locality.candidates.borrow_mut().search(cx, locality.disks_wanted(), slice_for),
        };
        if let Some((slice, holder)) = found {
            return Some(Choice::Run(slice, holder));
        }
        let has_no_holder = |&&slice: &&usize| {
            locality.slices[slice].holders.iter().all(|&it| self.worker(it).is_none())
        };
        if let Some(&slice) = entry.waiting.iter().take(LOOKAHEAD).find(has_no_holder) {
            return Some(Choice::Run(slice, free));
        }
        let stranger = cx.workers.get(free)?;
        let most = (MOST_SLICES_AHEAD * takers).max(MOST_WAVES_AHEAD * locality.running);
        let may_cut = entry.stage.uncut() > 0 && entry.waiting.len() < most;
        if stranger.is_idle() && may_cut && !entry.is_result() {
            return Some(Choice::CutMore);
        }
        self.choose_for_stranger(free, stranger)
    }

    /// Whether the stage is one slice of so few bytes that it is as well run anywhere. Every query may
    /// read the same small table, whose holders must not have to run them all. Its readers cache it.
    pub fn is_slight(&self) -> bool {
        let Self { entry, locality, .. } = *self;
        entry.slices.len() == 1
            && entry.stage.uncut() == 0
            && locality.is_held(0)
            && locality.bytes_of(&entry.stage, 0) < SLIGHT_BYTES
    }

    fn is_balancing_due(&self) -> bool {
        let Locality { holders, balanced_at, has_changed, .. } = self.locality;
        let pause = BALANCING_A_HOLDER * holders.len() as u32 * self.cx.crowding();
        let pause = if *has_changed { pause } else { pause * BALANCING_AT_REST };
        balanced_at.is_none_or(|at| self.cx.now > at + pause)
    }

    /// Of the slices that `holder` owns, the one that another holder would end the latest, unless that is
    /// sooner still. Or else the one whose owner would end the latest, if `holder` would end it sooner.
    fn next_for(&self, holder: usize) -> Option<usize> {
        let (own, outlook) = (&self.locality.holders[holder], self.outlook(holder)?);
        let end_if_next = |slice: usize| {
            let weight = self.locality.slices[slice].weight;
            outlook.without_delay().end(weight, weight)
        };
        let own_slices = own.owned.iter().filter_map(|&slice| {
            let others = self.locality.slices[slice].holders.iter().filter(|&&it| it != holder);
            let ends = others.filter_map(|&other| self.end_with(other, slice));
            let elsewhere = ends.fold(f64::INFINITY, f64::min);
            (elsewhere >= SOONER * SOONER * end_if_next(slice)).then_some((elsewhere, slice))
        });
        let is_in_order = self.entry.is_result() || own.owned.first() < Some(&SAMPLE);
        let own_slices = own_slices.take(if is_in_order { 1 } else { OWN_COMPARED });
        let next = own_slices.min_by(|a, b| b.0.total_cmp(&a.0)).map(|it| it.1).or_else(|| {
            let owners = own.held.iter().take(LOOKAHEAD).filter_map(|&slice| {
                let owner = self.locality.slices[slice].owner.filter(|&it| it != holder)?;
                Some((self.end_of(owner), slice))
            });
            let gains = owners.filter(|&(end, slice)| end_if_next(slice) < SOONER * end);
            Some(gains.min_by(|a, b| b.0.total_cmp(&a.0))?.1)
        });
        // A task that waits beside full slots cannot be passed on any more.
        next.filter(|&slice| !own.progress.is_full() || !self.outlasts_stage(end_if_next(slice)))
    }

    fn choose_for_stranger(&self, id: WorkerId, stranger: &Worker) -> Option<Choice> {
        let locality = self.locality;
        let owners = locality.latest.iter().filter(|&&it| !locality.holders[it].owned.is_empty());
        let owners = owners.take(LATEST_ASKED);
        // A slice of a load runs as fast anywhere, so no slot stays idle for its sake.
        if locality.is_load {
            let furthest_behind = owners.max_by_key(|&&it| locality.holders[it].owned.len())?;
            let slice = *locality.holders[*furthest_behind].owned.first()?;
            return stranger.is_idle().then_some(Choice::Run(slice, id));
        }
        if locality.began_at.is_some_and(|at| self.cx.now < at + HOLDERS_FIRST_FOR) {
            return None;
        }
        let offers = owners.filter_map(|&owner| {
            let own = &locality.holders[owner];
            let slice = *own.owned.first()?;
            let waited = match own.progress.is_running() {
                true => Duration::ZERO,
                false => self.cx.now.saturating_sub(own.progress.waits_since.max(own.lent_at)),
            };
            let (loan, time) = self.borrow(slice, stranger, None, waited)?;
            let end = self.end_of(owner);
            (time < SOONER_FROM_AFAR * end).then_some((end, slice, loan))
        });
        let (_, slice, loan) = offers.min_by(|a, b| b.0.total_cmp(&a.0))?;
        Some(Choice::RunFromAfar(slice, id, loan))
    }

    /// The consent of a holder of `slice` to its running on `stranger`, and how long that would take.
    /// The `late` holder is asked last. The slice has `waited` in vain for so long.
    pub fn borrow(
        &self,
        slice: usize,
        stranger: &Worker,
        late: Option<WorkerId>,
        waited: Duration,
    ) -> Option<(Loan, f64)> {
        let Self { cx, entry, locality, .. } = *self;
        let credits = &cx.workers.serve_credits;
        let planned =
            || cx.workers.cost_calibration.expect(entry.stage.usual).mul_f64(TRUST_IN_PLANS);
        // A holder's pace takes in its waits for other queries, which would make any row seem costly.
        let computing = entry.usual(slice, entry.timing.busy.as_secs_f64()).unwrap_or_else(|| {
            let shown = entry.timing.divisions.longest_unfinished;
            locality.slices[slice].weight * planned().as_secs_f64().max(shown)
        });
        let sending = credits.cost_of_sending(locality.bytes_of(&entry.stage, slice), cx.now);
        let is_worth_it = sending <= WORTH_SENDING * computing
            || waited.as_secs_f64() >= WAITED_FOR_A_COST * sending + LEAST_WAIT;
        let HeldSlice { holders, minor_holders, .. } = &locality.slices[slice];
        let disks = holders.iter().map(|&it| &locality.holders[it].disk).chain(minor_holders);
        let loans = disks.filter_map(|&disk| {
            let (id, it) = cx.workers.with_disk(disk)?;
            // A minor holder cannot race the slice itself. Any other would do that for less than sending it.
            let is_asked = is_worth_it || late.is_some() && minor_holders.contains(&disk);
            let loan = credits.ask(id, it.hello.slots, sending / computing, cx.now)?;
            let order = (Some(id) == late, it.slowness.class(), credits.lent_by(id));
            (is_asked && it.takes_work() && !it.is_quiet(cx.now)).then_some((order, loan))
        });
        let (_, loan) = loans.min_by_key(|it| it.0)?;
        Some((loan, (computing + sending) * stranger.slowness.factor()))
    }

    /// The other holders of the slice of `attempt`.
    pub fn others(&self, attempt: &Attempt) -> impl Iterator<Item = (WorkerId, &'a Worker)> {
        let holders = self.locality.slices[attempt.slice].holders.iter();
        holders.filter_map(|&it| self.worker(it)).filter(|&(id, _)| id != attempt.worker)
    }

    /// If `attempt` runs on one of several holders: the seconds that it still needs, and those that
    /// another would.
    pub fn race_between(&self, attempt: &Attempt) -> Option<(f64, f64)> {
        let (holders, now) = (&self.locality.slices[attempt.slice].holders, self.cx.now);
        let usual = self.usual * self.cx.workers.get(attempt.worker)?.slowness.factor();
        let mut runs = holders.iter().map(|&it| &self.locality.holders[it].progress);
        let left = runs.find_map(|it| it.left(attempt.slice, attempt.worker, usual, now))?;
        let is_other = |&&it: &&usize| self.worker(it).is_some_and(|it| it.0 != attempt.worker);
        let weight = self.locality.slices[attempt.slice].weight;
        let others = holders.iter().filter(is_other).filter_map(|&it| self.outlook(it));
        let ends = others.map(|it| it.without_delay().end(weight, weight));
        Some((left, ends.min_by(f64::total_cmp)?))
    }

    /// Into how many parts `slice` should be divided before `worker` starts it. One that would end after the
    /// rest of its stage is, so that its other holder can take some of it.
    pub fn ways_to_end_in_time(&self, slice: usize, worker: WorkerId) -> usize {
        let Self { cx, entry, locality, .. } = *self;
        let is_known = locality.is_held(slice) && entry.timing.commits > 0;
        if !is_known || entry.slices[slice].depth >= DEEPEST_FOR_THE_END {
            return 1;
        }
        let HeldSlice { holders, weight, .. } = &locality.slices[slice];
        let own = holders.iter().find(|&&it| self.worker(it).is_some_and(|it| it.0 == worker));
        let outlook = own.filter(|_| holders.len() > 1).and_then(|&it| self.outlook(it));
        let (takes, left) = (outlook.map_or(0.0, |it| weight * it.pace), self.time_left());
        let crowd = 1.0 + cx.shares.count() as f64 / QUERIES_THAT_HALVE_THE_RATE;
        let busy = (locality.running + entry.backlog()).min(cx.workers.slots() as usize) as f64;
        let stretch = f64::from(cx.workers.stretch.factor());
        let shortest = stretch * (busy * crowd / PARTS_A_SECOND).max(SHORTEST_PART);
        let ways = if takes > left { takes / shortest.max(left / 2.0) } else { 1.0 };
        (ways as usize).clamp(1, MOST_WAYS_FOR_THE_END)
    }

    /// Whether so many `seconds` are more than the stage would need if its work were spread evenly.
    pub fn outlasts_stage(&self, seconds: f64) -> bool {
        seconds > self.time_left()
    }

    fn time_left(&self) -> f64 {
        let Locality { level, speed, balanced_at, slices, .. } = self.locality;
        let since = self.cx.now.saturating_sub(balanced_at.unwrap_or_default()).as_secs_f64();
        let uncut = self.entry.stage.uncut() as f64 * slices.last().map_or(0.0, |it| it.weight);
        level - since + uncut / speed
    }
}
