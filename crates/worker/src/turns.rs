//! Which attempts compute, when a worker has more of them than slots.
//!
//! An attempt computes in turns of a few milliseconds. Each turn goes to the query that comes first
//! in [`line`], by its [`Precedence`]. So a short query's task takes a core from a long one's at once, and keeps
//! it, whichever coordinators sent them. No core idles while an attempt could use it, and no attempt
//! waits for ever.
//!
//! A turn cannot be interrupted, and one costly batch can take a tenth of a second. So an attempt that is due
//! far sooner *overtakes* it on a spare thread, and shares the core with it until that turn ends.

mod line;
mod recent_time;

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_containment::shield;
use pivotwell_protocol::{Precedence, StageId};

use self::line::{Line, Place, QueryKey, Reason};
use self::recent_time::RecentTime;

/// How many turns may overtake others at once.
pub const OVERTAKING_TURNS: usize = 1;
/// A turn is overtaken by one that is due so many times sooner.
const SOONER_TO_OVERTAKE: u32 = 2;

pub struct Turns {
    slots: u32,
    queue: Mutex<Queue>,
}

/// When a query is due, and what it has lately computed. Its attempts share one.
#[derive(Default)]
pub struct Due(Mutex<(Precedence, RecentTime)>);

#[derive(Default)]
struct Queue {
    /// How many attempts may be in a turn at once, and those that are, by their ranks when it began.
    width: usize,
    taken: BTreeSet<(Duration, u64)>,
    next_id: u64,
    attempts: HashMap<u64, Attempt>,
    line: Line,
}

struct Attempt {
    standing: Standing,
    waker: Waker,
    due: Arc<Due>,
    stage: StageId,
    /// When its last turn began.
    rank: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It waits for something else than a core.
    Asleep,
    Waiting {
        since: Instant,
    },
    /// It has a core, and is about to be polled.
    Called(Reason),
    Computing {
        reason: Reason,
        woken: bool,
    },
}

/// Waking it asks for a turn.
struct Ticket {
    turns: Arc<Turns>,
    due: Arc<Due>,
    stage: StageId,
    id: u64,
}

/// Gives up the attempt's place or its core, however it ends.
struct Leaving(Arc<Ticket>);

impl Due {
    pub fn set(&self, after: Duration, expected: Duration) {
        self.0.lock().0 = Precedence::new(after, expected);
    }

    pub fn revise(&self, after: Duration) {
        self.0.lock().0.revise(after);
    }

    fn place(&self, now: Instant) -> Place {
        let (precedence, time) = &*self.0.lock();
        (precedence.rank(), time.level(now))
    }

    fn key(self: &Arc<Self>) -> QueryKey {
        Arc::as_ptr(self).addr()
    }
}

impl Turns {
    pub fn new(slots: usize) -> Arc<Self> {
        let queue = Mutex::new(Queue { width: slots, ..Queue::default() });
        Arc::new(Self { slots: slots as u32, queue })
    }

    /// More attempts than slots are in a turn only while some of those turns do not end.
    pub fn set_width(&self, width: usize) {
        let mut queue = self.queue.lock();
        queue.width = width;
        queue.call(None);
    }

    /// Puts the waiting attempts in the order of their queries' present ranks.
    pub fn reorder(&self) {
        let (Queue { attempts, line, .. }, now) = (&mut *self.queue.lock(), Instant::now());
        attempts.values().for_each(|it| line.move_to(it.due.key(), it.due.place(now)));
    }

    /// Runs `work` in turns. Returns also how long it computed.
    pub async fn run<T>(
        self: Arc<Self>,
        due: Arc<Due>,
        stage: StageId,
        work: impl Future<Output = T>,
    ) -> (T, Duration) {
        let id = self.queue.lock().enrol();
        let leaving = Leaving(Arc::new(Ticket { turns: self, due, stage, id }));
        let (ticket, waker) = (&leaving.0, Waker::from(leaving.0.clone()));
        let (mut work, mut busy) = (pin!(work), Duration::ZERO);
        std::future::poll_fn(|outer| {
            if !shield(|| ticket.begin_turn(outer.waker())) {
                return Poll::Pending;
            }
            let began = Instant::now();
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            let turn = began.elapsed();
            busy += turn;
            shield(|| ticket.end_turn(turn, polled.is_pending()));
            polled.map(|outcome| (outcome, busy))
        })
        .await
    }
}

impl Queue {
    fn enrol(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn wait(&mut self, id: u64) {
        let (Some(Attempt { standing, due, stage, .. }), now) =
            (self.attempts.get_mut(&id), Instant::now())
        else {
            return;
        };
        *standing = Standing::Waiting { since: now };
        self.line.join(due.key(), due.place(now), (*stage, id, now));
    }

    /// Takes the attempt out of the line, or takes its core back after a `turn`.
    fn put_to_sleep(&mut self, id: u64, turn: Duration) {
        let Some(Attempt { standing, due, stage, rank, .. }) = self.attempts.get_mut(&id) else {
            return;
        };
        match std::mem::replace(standing, Standing::Asleep) {
            Standing::Asleep => {}
            Standing::Waiting { since } => self.line.leave(due.key(), (*stage, id, since)),
            Standing::Called(reason) | Standing::Computing { reason, .. } => {
                let now = Instant::now();
                due.0.lock().1.end_turn(turn, now);
                self.line.move_to(due.key(), due.place(now));
                self.line.end_turn(reason, turn);
                self.taken.remove(&(*rank, id));
            }
        }
    }

    fn next(&mut self, now: Instant) -> Option<(u64, Reason)> {
        let Some(overtaken) = self.taken.len().checked_sub(self.width) else {
            return self.line.next(now);
        };
        let (latest, _) = self.taken.iter().nth_back(overtaken)?;
        let overtakes =
            overtaken < OVERTAKING_TURNS && self.line.first_rank()? < *latest / SOONER_TO_OVERTAKE;
        overtakes.then(|| self.line.next_by_rank())?
    }

    /// Gives the free cores away. `polling` need not be woken.
    fn call(&mut self, polling: Option<u64>) {
        let now = Instant::now();
        while let Some((id, reason)) = self.next(now)
            && let Some(Attempt { standing, waker, due, rank, .. }) = self.attempts.get_mut(&id)
        {
            *rank = due.place(now).0;
            self.taken.insert((*rank, id));
            *standing = Standing::Called(reason);
            due.0.lock().1.begin_turn();
            self.line.move_to(due.key(), due.place(now));
            if Some(id) != polling {
                waker.wake_by_ref();
            }
        }
    }
}

impl Ticket {
    fn begin_turn(&self, waker: &Waker) -> bool {
        let mut queue = self.turns.queue.lock();
        if let Entry::Vacant(entry) = queue.attempts.entry(self.id) {
            let (standing, waker, due) = (Standing::Asleep, waker.clone(), self.due.clone());
            entry.insert(Attempt { standing, waker, due, stage: self.stage, rank: Duration::ZERO });
            queue.wait(self.id);
            queue.call(Some(self.id));
        }
        let Some(attempt) = queue.attempts.get_mut(&self.id) else { return false };
        attempt.waker.clone_from(waker);
        let Standing::Called(reason) = attempt.standing else { return false };
        attempt.standing = Standing::Computing { reason, woken: false };
        true
    }

    fn end_turn(&self, turn: Duration, goes_on: bool) {
        let mut queue = self.turns.queue.lock();
        self.due.0.lock().0.charge(turn, self.turns.slots);
        let standing = queue.attempts[&self.id].standing;
        queue.put_to_sleep(self.id, turn);
        if !goes_on {
            queue.attempts.remove(&self.id);
        } else if matches!(standing, Standing::Computing { woken: true, .. }) {
            queue.wait(self.id);
        }
        queue.call(None);
    }

    fn ask_for_turn(&self) {
        let mut queue = self.turns.queue.lock();
        match queue.attempts.get_mut(&self.id).map(|attempt| &mut attempt.standing) {
            Some(Standing::Asleep) => {
                queue.wait(self.id);
                queue.call(None);
            }
            Some(Standing::Computing { woken, .. }) => *woken = true,
            Some(Standing::Waiting { .. } | Standing::Called(_)) | None => {}
        }
    }
}

impl Wake for Ticket {
    fn wake(self: Arc<Self>) {
        shield(|| self.ask_for_turn());
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        let Ticket { turns, id, .. } = &*self.0;
        let mut queue = turns.queue.lock();
        queue.put_to_sleep(*id, Duration::ZERO);
        queue.attempts.remove(id);
        queue.call(None);
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_runtime::pace::give_way;

    use super::*;

    fn due_in(seconds: u64) -> Arc<Due> {
        let due = Arc::new(Due::default());
        due.set(Duration::from_secs(seconds), Duration::ZERO);
        due
    }

    /// The long attempt comes first, and has been given its second turn when the short one arrives.
    async fn order_of_turns(long: Arc<Due>, short: Arc<Due>) -> String {
        let (turns, log) = (Turns::new(1), Mutex::new(String::new()));
        let work = async |name| {
            for _ in 0..4 {
                log.lock().push(name);
                give_way().await;
            }
        };
        let long = turns.clone().run(long, StageId(0), work('L'));
        tokio::join!(biased; long, turns.run(short, StageId(0), work('s')));
        log.into_inner()
    }

    #[tokio::test]
    async fn an_attempt_that_is_due_takes_the_core_from_one_that_is_not() {
        assert_eq!(order_of_turns(due_in(1), due_in(0)).await, "LsLsssLL");
    }

    #[tokio::test]
    async fn a_query_of_a_second_does_not_share_the_core_with_a_longer_one() {
        assert_eq!(order_of_turns(due_in(9), due_in(1)).await, "LsLsssLL");
    }

    /// Whether an attempt that is due in so many seconds computes during the turn of one that is due in ten.
    fn overtakes(seconds: u64) -> bool {
        let turns = Turns::new(1);
        let mut second = pin!(turns.clone().run(due_in(seconds), StageId(0), async {}));
        let poll =
            async { second.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() };
        futures::executor::block_on(turns.run(due_in(10), StageId(0), poll)).0
    }

    #[test]
    fn only_an_attempt_that_is_due_far_sooner_begins_before_a_turn_has_ended() {
        assert_eq!([0, 4, 6, 20].map(overtakes), [true, true, false, false]);
    }

    #[tokio::test]
    async fn an_attempt_that_sleeps_or_is_dropped_leaves_its_core_to_others() {
        let turns = Turns::new(1);
        let asleep = turns.clone().run(due_in(0), StageId(0), std::future::pending::<()>());
        let called = turns.clone().run(due_in(0), StageId(0), give_way());
        tokio::select! {
            biased;
            _ = asleep => unreachable!(),
            _ = called => unreachable!(),
            () = async {} => {}
        }
        assert_eq!(turns.run(due_in(1), StageId(0), async { 7 }).await.0, 7);
    }
}
