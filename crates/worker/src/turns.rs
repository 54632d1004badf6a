//! Which attempts compute, when a worker has more of them than slots.
//!
//! An attempt computes in turns of a few milliseconds. Each turn goes to the attempt whose patience
//! runs out first, and patience grows with the time until its query is due. So a short query's
//! task takes a core from a long one's at once, whichever coordinators sent them. No core idles
//! while an attempt could use it, and none waits for ever.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_containment::shield;

/// An attempt waits for a turn for this part of the time until its query is due, and no longer than
/// the limit, unless the others' patience has run out too.
const PATIENCE_DIVISOR: u32 = 5;
const LONGEST_PATIENCE: Duration = Duration::from_millis(200);
/// A query's first tasks come before its length is known. Each turn that it has puts it off by this
/// many times the turn's length, until the coordinator next says when it is due.
const TASKS_TO_FOLLOW: u32 = 5;

pub struct Turns {
    slots: u32,
    queue: Mutex<Queue>,
}

/// When a query is due. Its attempts share one, and so take turns evenly among themselves.
pub struct Due(Mutex<Instant>);

#[derive(Default)]
struct Queue {
    /// How many attempts may be in a turn at once, and how many are.
    width: usize,
    taken: usize,
    next_id: u64,
    attempts: HashMap<u64, (Standing, Waker)>,
    waiting: BTreeSet<(Instant, u64)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It waits for something else than a core.
    Asleep,
    Waiting(Instant),
    /// It has a core, and is about to be polled.
    Called,
    Computing {
        woken: bool,
    },
}

/// Waking it asks for a turn.
struct Ticket {
    turns: Arc<Turns>,
    due: Arc<Due>,
    id: u64,
}

/// Gives up the attempt's place or its core, however it ends.
struct Leaving(Arc<Ticket>);

impl Default for Due {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()))
    }
}

impl Due {
    pub fn set(&self, after: Duration) {
        *self.0.lock() = Instant::now() + after.min(LONGEST_PATIENCE * PATIENCE_DIVISOR);
    }

    fn deadline(&self) -> Instant {
        let now = Instant::now();
        now + (self.0.lock().saturating_duration_since(now) / PATIENCE_DIVISOR)
            .min(LONGEST_PATIENCE)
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

    /// Runs `work` in turns. Returns also how long it computed.
    pub async fn run<T>(
        self: Arc<Self>,
        due: Arc<Due>,
        work: impl Future<Output = T>,
    ) -> (T, Duration) {
        let id = self.queue.lock().enrol();
        let leaving = Leaving(Arc::new(Ticket { turns: self, due, id }));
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
            *ticket.due.0.lock() += turn * TASKS_TO_FOLLOW / ticket.turns.slots;
            if polled.is_pending() {
                shield(|| ticket.end_turn());
            }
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

    fn set(&mut self, id: u64, standing: Standing) {
        self.attempts.entry(id).and_modify(|attempt| attempt.0 = standing);
        if let Standing::Waiting(deadline) = standing {
            self.waiting.insert((deadline, id));
        }
    }

    /// Gives the free cores away. `polling` need not be woken.
    fn call(&mut self, polling: Option<u64>) {
        while self.taken < self.width
            && let Some((_, id)) = self.waiting.pop_first()
        {
            self.taken += 1;
            self.set(id, Standing::Called);
            if Some(id) != polling {
                self.attempts[&id].1.wake_by_ref();
            }
        }
    }
}

impl Ticket {
    fn begin_turn(&self, waker: &Waker) -> bool {
        let mut queue = self.turns.queue.lock();
        if let Some(attempt) = queue.attempts.get_mut(&self.id) {
            attempt.1.clone_from(waker);
        } else {
            queue.attempts.insert(self.id, (Standing::Asleep, waker.clone()));
            queue.set(self.id, Standing::Waiting(self.due.deadline()));
            queue.call(Some(self.id));
        }
        let called = queue.attempts[&self.id].0 == Standing::Called;
        if called {
            queue.set(self.id, Standing::Computing { woken: false });
        }
        called
    }

    fn end_turn(&self) {
        let mut queue = self.turns.queue.lock();
        let woken = queue.attempts[&self.id].0 == Standing::Computing { woken: true };
        let next = if woken { Standing::Waiting(self.due.deadline()) } else { Standing::Asleep };
        queue.set(self.id, next);
        queue.taken -= 1;
        queue.call(None);
    }

    fn ask_for_turn(&self) {
        let mut queue = self.turns.queue.lock();
        let next = match queue.attempts.get(&self.id).map(|attempt| attempt.0) {
            Some(Standing::Asleep) => Standing::Waiting(self.due.deadline()),
            Some(Standing::Computing { .. }) => Standing::Computing { woken: true },
            Some(Standing::Waiting(_) | Standing::Called) | None => return,
        };
        queue.set(self.id, next);
        queue.call(None);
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
        match queue.attempts.remove(id).map(|attempt| attempt.0) {
            Some(Standing::Called | Standing::Computing { .. }) => queue.taken -= 1,
            Some(Standing::Waiting(deadline)) => drop(queue.waiting.remove(&(deadline, *id))),
            Some(Standing::Asleep) | None => {}
        }
        queue.call(None);
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_runtime::pace::give_way;

    use super::*;

    fn due_in(seconds: u64) -> Arc<Due> {
        let due = Arc::new(Due::default());
        due.set(Duration::from_secs(seconds));
        due
    }

    #[tokio::test]
    async fn an_attempt_that_is_due_takes_the_core_from_one_that_is_not() {
        let (turns, log) = (Turns::new(1), Mutex::new(String::new()));
        let work = async |name| {
            for _ in 0..4 {
                log.lock().push(name);
                give_way().await;
            }
        };
        let long = turns.clone().run(due_in(1), work('L'));
        tokio::join!(biased; long, turns.run(due_in(0), work('s')));
        assert_eq!(*log.lock(), "LLssssLL");
    }

    #[tokio::test]
    async fn an_attempt_that_sleeps_or_is_dropped_leaves_its_core_to_others() {
        let turns = Turns::new(1);
        let asleep = turns.clone().run(due_in(0), std::future::pending::<()>());
        let called = turns.clone().run(due_in(0), give_way());
        tokio::select! {
            biased;
            _ = asleep => unreachable!(),
            _ = called => unreachable!(),
            () = async {} => {}
        }
        assert_eq!(turns.run(due_in(1), async { 7 }).await.0, 7);
    }
}
