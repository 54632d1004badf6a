//! How much slot time a query still wants, over its whole plan. Its rank and its forecast follow from that.
//!
//! The plan is weighed when a stage begins or stops, and otherwise now and then. In between, the slot time
//! that the query uses is taken off. A running stage is measured by its own attempts. Later ones have only
//! their prices, which are corrected by how this query's stages, and the cluster's, have compared with theirs.
//!
//! Estimates can be wrong by any factor, and a `LIMIT` or a client may end a query at any moment. So what
//! a query claims beyond a few seconds of the cluster must be in proportion to what it has already used.
//! A new query thus soon shows what it is, and long ones then run one after another, the shortest first.
//! A stage that is priced too high would wait behind longer ones, and so never be measured. So the claim
//! of a query whose stages are only priced shrinks while it waits.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_planner::{StageWork, WorkLeft};
use pivotwell_protocol::StageId;

use super::QueryExecution;
use super::bounding::Advance;
use super::placement::STAGES_CONSIDERED;
use crate::shares::Need;
use crate::workers::Workers;

/// A query may claim this much of the cluster's time, or so many times what it has used.
const FIRST_CLAIM: Duration = Duration::from_secs(2);
const CLAIM_FOR_USE: u32 = 16;
/// A claim that rests on prices has halved once it has waited for this share of itself, times the open
/// queries beyond a few. It stays above that of a short query.
const WAIT_THAT_HALVES: f64 = 0.1;
const FEW_QUERIES: f64 = 4.0;
const LEAST_CLAIM: Duration = Duration::from_millis(100);
/// A running attempt gains ground until it has had so many times what was expected of it.
const OVERRUN: f64 = 2.0;
/// In its claim, later stages count for at most so many times the launched ones, whose rows are known.
const LATER_FOR_LAUNCHED: u32 = 8;
/// After its first so many weighings, a plan is weighed at most this often.
const FREE_WEIGHINGS: u32 = 32;
const LEAST_BETWEEN_WEIGHINGS: Duration = Duration::from_millis(20);
/// A query that uses slots is weighed each time it has grown older by this share, or by this time.
const AGE_BETWEEN_WEIGHINGS: u32 = 8;
const MOST_BETWEEN_WEIGHINGS: Duration = Duration::from_millis(500);
/// So many of its running attempts stand for all.
const ATTEMPTS_WEIGHED: usize = 256;
/// In seconds. No estimate is longer, so that sums of them cannot overflow.
const FOREVER: f64 = 1e12;

/// A query's work as of its last weighing. Times are slot time in seconds, unless they say otherwise.
#[derive(Debug, Default)]
pub struct Outlook {
    /// Whether a stage has been launched or stopped since.
    pub is_stale: bool,
    weighings: u32,
    weighed_at: Duration,
    plan: WorkLeft,
    used: f64,
    launched: f64,
    later: f64,
    /// What the running attempts are expected to take in all.
    running: f64,
    /// Set while most of the launched work has not been measured.
    only_priced_since: Option<Duration>,
    /// How long the launched stages, and all, would take on an idle cluster.
    launched_alone: f64,
    alone: f64,
    /// The same for the work that is done.
    done_alone: f64,
    /// And for all of it, at the first weighing.
    first_alone: f64,
    /// For each running stage, and summed over the ended ones: how its work so far compares with its price.
    trials: BTreeMap<StageId, Trial>,
    ended: Trial,
}

#[derive(Clone, Copy, Debug, Default, derive_more::Add)]
struct Trial {
    spent: f64,
    price: f64,
}

/// The logarithm of how many times their prices the cluster's stages have lately taken.
#[derive(Debug, Default)]
pub struct PriceLevel {
    level: f64,
    stages: f64,
}

/// What is left of a query's work.
#[derive(Clone, Copy, Debug)]
pub struct Remaining {
    /// In seconds of a slot.
    pub work: f64,
    /// In seconds of an idle cluster, as is the work that is done.
    pub alone: f64,
    pub done_alone: f64,
    pub first_alone: f64,
}

impl PriceLevel {
    /// A shorter stage is mostly the start of its tasks.
    const SHORTEST_TELLING: f64 = 0.02;
    const STAGES_REMEMBERED: f64 = 32.0;
    const MOST: f64 = 20.0;

    fn observe(&mut self, Trial { spent, price }: Trial) {
        if spent.min(price) > Self::SHORTEST_TELLING {
            self.stages = (self.stages + 1.0).min(Self::STAGES_REMEMBERED);
            let ratio = (spent / price).clamp(1.0 / Self::MOST, Self::MOST);
            self.level += (ratio.ln() - self.level) / (self.stages + 1.0);
        }
    }

    /// How many times their prices a query's further stages will take, after its `own`. Those may owe their
    /// time to an expression that no later stage has, so they count only as much as the cluster's.
    fn factor(&self, own: Trial) -> f64 {
        const PRIOR: f64 = 0.05;
        let usual = self.level.exp();
        let own = (own.spent + PRIOR * usual) / (own.price + PRIOR);
        (usual * own.clamp(usual / Self::MOST, usual * Self::MOST)).sqrt()
    }
}

/// What a running stage has used, and the share of its work that this has done.
fn measure(stage: &StageWork, busy: Duration, running: Advance) -> (f64, f64) {
    let whole = stage.whole.unwrap_or(running.work * stage.rows / running.read.max(1.0));
    let share = (stage.committed + running.work) / whole.max(1.0);
    // Until its first row an attempt builds its tables, which says nothing of its pace.
    ((busy + running.had - running.starting).as_secs_f64(), share.min(1.0))
}

impl QueryExecution {
    pub fn work_left(&self) -> &WorkLeft {
        &self.outlook.plan
    }

    fn used_so_far(&self) -> Duration {
        self.service + self.underway.all()
    }

    /// Weighs the plan again if that is due.
    pub fn reweigh(&mut self, now: Duration, workers: &Workers, prices: &mut PriceLevel) {
        let Outlook { is_stale, weighings, weighed_at, used, launched, .. } = self.outlook;
        let (passed, spent) =
            (now.saturating_sub(weighed_at), self.used_so_far().as_secs_f64() - used);
        let usual = (self.age(now) / AGE_BETWEEN_WEIGHINGS).min(MOST_BETWEEN_WEIGHINGS);
        let is_due = match passed >= LEAST_BETWEEN_WEIGHINGS {
            true => is_stale || spent > launched / 2.0 || spent != 0.0 && passed >= usual,
            false => is_stale && weighings < FREE_WEIGHINGS,
        };
        if is_due && !self.has_ended() && !self.is_planner_away() {
            self.weigh(now, workers, prices);
        }
    }

    fn weigh(&mut self, now: Duration, workers: &Workers, prices: &mut PriceLevel) {
        let (plan, slots) = (self.planner.work_left(), f64::from(workers.slots().max(1)));
        let (advances, used) = (self.advances(), self.used_so_far().as_secs_f64());
        let advance = |stage| advances.get(&stage).copied().unwrap_or_default();
        let before = std::mem::take(&mut self.outlook);
        let mut next = Outlook { used, weighed_at: now, ..Outlook::default() };
        let measured = Vec::from_iter(plan.running.iter().map(|it| {
            let busy = self.ledger.stages().get(&it.stage).map(|entry| entry.timing.busy);
            let (spent, share) = measure(it, busy.unwrap_or_default(), advance(it.stage));
            if share > 0.0 {
                next.trials
                    .insert(it.stage, Trial { spent, price: share * it.price.as_secs_f64() });
            }
            (spent, share)
        }));
        next.ended = before.ended;
        for (_, &trial) in before.trials.iter().filter(|it| !next.trials.contains_key(it.0)) {
            prices.observe(trial);
            next.ended = next.ended + trial;
        }
        let factor = prices.factor(next.trials.values().fold(next.ended, |all, it| all + *it));

        let (mut longest, mut only_priced) = (0.0_f64, 0.0);
        for (stage, (spent, share)) in plan.running.iter().zip(measured) {
            let (Advance { had, count, .. }, slices) = (advance(stage.stage), stage.slices_left);
            let starting = workers.cost_calibration.expect(Duration::ZERO).as_secs_f64();
            let is_measured = spent > 0.0 && share > 0.0;
            let left = match is_measured {
                true => spent * (1.0 - share) / share,
                false => factor * stage.price.as_secs_f64() + starting * slices as f64,
            };
            // An attempt that has read all its rows may still be sorting or writing them.
            let left = left.max(had.as_secs_f64() / 4.0).min(FOREVER);
            let left = left * stage.wanted.max(count / slices.max(1) as f64).min(1.0);
            next.launched += left;
            only_priced += if is_measured { 0.0 } else { left };
            longest = longest.max(left / slices.max(1) as f64);
        }
        let priced_since = before.only_priced_since.unwrap_or(now);
        next.only_priced_since = (only_priced > next.launched / 2.0).then_some(priced_since);
        let usual = |id| {
            let entry = self.ledger.stage(id);
            let measured = entry.timing.busy.checked_div(entry.timing.commits);
            measured.unwrap_or_else(|| workers.cost_calibration.expect(entry.stage.usual))
        };
        next.running = advances.iter().map(|(&id, it)| usual(id).as_secs_f64() * it.count).sum();
        // Samples, relays, copies and recomputations are no part of the plan.
        let wanting = self.ledger.wanting().iter().take(STAGES_CONSIDERED);
        let idle = wanting.filter(|it| !advances.contains_key(it));
        for &id in advances.keys().chain(idle) {
            if plan.running.iter().all(|it| it.stage != id) {
                let waiting = self.ledger.stage(id).backlog().min(1 << 24) as f64;
                next.launched += usual(id).as_secs_f64() * (waiting + advance(id).count);
            }
        }
        next.later = (factor * plan.later.as_secs_f64()).min(FOREVER);
        let serial = (factor * plan.serial.as_secs_f64()).min(next.later);
        next.launched_alone = (next.launched / slots).max(longest);
        next.alone = next.launched_alone + (next.later - serial) / slots + serial;
        next.done_alone = match before.weighings {
            // After a takeover, earlier owners have done some.
            0 => self.ledger.stages().values().map(|it| it.timing.busy.as_secs_f64() / slots).sum(),
            _ => (before.done_alone + before.alone_for(used - before.used)).max(0.0),
        };
        next.first_alone = match before.weighings {
            0 => next.done_alone + next.alone,
            _ => before.first_alone,
        };
        self.outlook = Outlook { plan, weighings: before.weighings + 1, ..next };
    }

    /// The running attempts, summed by stage.
    fn advances(&self) -> BTreeMap<StageId, Advance> {
        let attempts = self.ledger.attempts();
        let one_in = attempts.len().div_ceil(ATTEMPTS_WEIGHED).max(1);
        let mut advances = BTreeMap::<_, Advance>::new();
        for (&id, attempt) in attempts.iter().step_by(one_in) {
            advances.entry(attempt.stage).or_default().add(self.underway.of(id), one_in as u32);
        }
        advances
    }

    /// `None` while the plan's end is not in sight.
    pub fn remaining(&self) -> Option<Remaining> {
        let it = &self.outlook;
        let spent = (self.used_so_far().as_secs_f64() - it.used).min(it.launched);
        it.plan.is_credible.then(|| Remaining {
            work: it.launched - spent + it.later,
            alone: (it.alone - it.alone_for(spent)).max(0.0),
            done_alone: (it.done_alone + it.alone_for(spent)).max(0.0),
            first_alone: it.first_alone,
        })
    }

    /// The slot time that the query has used and still wants. One that waits for admission or for its
    /// client wants none, so that it saves up no claim meanwhile.
    pub fn need(&self, workers: &Workers, queries: usize, now: Duration) -> Need {
        if self.is_queued() && !self.has_admission_budget_left()
            || self.is_ahead_of_client()
            || self.is_suspended()
            || self.is_parked() && self.is_at_rest() && !self.wants_copies()
            || self.is_at_rest() && self.ledger.wanting().is_empty() && self.outlook.later == 0.0
        {
            return Need { used: self.service, ..Need::default() };
        }
        let Outlook { used, launched, later, running, only_priced_since, .. } = self.outlook;
        // A stage of one wave commits nothing until its end, and must not seem longer the further it gets.
        let gained = self.underway.all().min(Duration::from_secs_f64(OVERRUN * running));
        let done = self.service + gained;
        let left = (used + launched - done.as_secs_f64()).max(launched / 8.0);
        // An attempt that has run for longer than expected may need as long again.
        let launched = Duration::from_secs_f64(left).max(2 * (self.underway.all() - gained));
        let later = Duration::from_secs_f64(later).min((done + launched) * LATER_FOR_LAUNCHED);
        let mut most = (FIRST_CLAIM * workers.slots()).max(self.used_so_far() * CLAIM_FOR_USE);
        if let Some(since) = only_priced_since.filter(|_| !most.is_zero()) {
            let waited = now.saturating_sub(since) * workers.slots();
            let halvings = waited.div_duration_f64(most)
                / (WAIT_THAT_HALVES * (queries as f64 / FEW_QUERIES).max(1.0));
            let least = (LEAST_CLAIM * workers.slots()).max(self.underway.all() * CLAIM_FOR_USE);
            most = most.div_f64(1.0 + halvings).max(least);
        }
        Need { used: done, wanted: (launched + later).min(most), waits: self.wants_slots() }
    }
}

impl Outlook {
    /// How long so much `work` of the launched stages would take on an idle cluster.
    fn alone_for(&self, work: f64) -> f64 {
        if self.launched > 0.0 { work * self.launched_alone / self.launched } else { 0.0 }
    }
}
