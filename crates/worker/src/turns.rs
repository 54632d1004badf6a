//! Which attempts compute, when a worker has more of them than slots.
//!
//! An attempt computes in turns of a few milliseconds. Each turn goes to the query that comes first
//! by its [`Precedence`]. So a short query's task takes a core from a long one's at once, and keeps
//! it, whichever coordinators sent them. No core idles while an attempt could use it, and no attempt
//! waits for ever.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_containment::shield;
use pivotwell_protocol::{LONGEST_WAIT_FOR_A_TURN, Precedence};

pub struct Turns {
    slots: u32,
    queue: Mutex<Queue>,
}

/// When a query is due. Its attempts share one, and so take turns evenly among themselves.
#[derive(Default)]
pub struct Due(Mutex<Precedence>);

#[derive(Default)]
struct Queue {
    /// How many attempts may be in a turn at once, and how many are.
    width: usize,
    taken: usize,
    next_id: u64,
    attempts: HashMap<u64, (Standing, Waker, Arc<Due>)>,
    /// The waiting attempts, in two orders.
    by_rank: BTreeSet<(Request, u64)>,
    by_age: BTreeSet<(Instant, u64)>,
    /// The last turn went to an attempt for having waited. The next does not, so that a crowd of
    /// long attempts cannot shut out a short one.
    served_by_age: bool,
}

/// A request for a turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Request {
    rank: Duration,
    made_at: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It waits for something else than a core.
    Asleep,
    Waiting(Request),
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

impl Due {
    pub fn set(&self, after: Duration) {
        *self.0.lock() = Precedence::new(after);
    }

    pub fn revise(&self, after: Duration) {
        self.0.lock().revise(after);
    }

    fn request(&self) -> Request {
        Request { rank: self.0.lock().rank(), made_at: Instant::now() }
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
        let mut queue = self.queue.lock();
        let waiting = queue.by_rank.iter().map(|&(request, id)| {
            (id, Request { rank: queue.attempts[&id].2.0.lock().rank(), ..request })
        });
        for (id, request) in waiting.collect::<Vec<_>>() {
            queue.set(id, Standing::Waiting(request));
        }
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
            ticket.due.0.lock().charge(turn, ticket.turns.slots);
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
        let Some((own, ..)) = self.attempts.get_mut(&id) else { return };
        if let Standing::Waiting(request) = std::mem::replace(own, standing) {
            self.by_rank.remove(&(request, id));
            self.by_age.remove(&(request.made_at, id));
        }
        if let Standing::Waiting(request) = standing {
            self.by_rank.insert((request, id));
            self.by_age.insert((request.made_at, id));
        }
    }

    fn next_in_line(&mut self) -> Option<u64> {
        let (&(since, oldest), &(_, first)) = (self.by_age.first()?, self.by_rank.first()?);
        self.served_by_age = !self.served_by_age && since.elapsed() >= LONGEST_WAIT_FOR_A_TURN;
        Some(if self.served_by_age { oldest } else { first })
    }

    /// Gives the free cores away. `polling` need not be woken.
    fn call(&mut self, polling: Option<u64>) {
        while self.taken < self.width
            && let Some(id) = self.next_in_line()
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
            queue.attempts.insert(self.id, (Standing::Asleep, waker.clone(), self.due.clone()));
            queue.set(self.id, Standing::Waiting(self.due.request()));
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
        let next = if woken { Standing::Waiting(self.due.request()) } else { Standing::Asleep };
        queue.set(self.id, next);
        queue.taken -= 1;
        queue.call(None);
    }

    fn ask_for_turn(&self) {
        let mut queue = self.turns.queue.lock();
        let next = match queue.attempts.get(&self.id).map(|attempt| attempt.0) {
            Some(Standing::Asleep) => Standing::Waiting(self.due.request()),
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
        let standing = queue.attempts.get(id).map(|attempt| attempt.0);
        if matches!(standing, Some(Standing::Called | Standing::Computing { .. })) {
            queue.taken -= 1;
        }
        queue.set(*id, Standing::Asleep);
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
        due.set(Duration::from_secs(seconds));
        due
    }

    /// The long attempt comes first.
    async fn order_of_turns(long: Arc<Due>, short: Arc<Due>) -> String {
        let (turns, log) = (Turns::new(1), Mutex::new(String::new()));
        let work = async |name| {
            for _ in 0..4 {
                log.lock().push(name);
                give_way().await;
            }
        };
        let long = turns.clone().run(long, work('L'));
        tokio::join!(biased; long, turns.run(short, work('s')));
        log.into_inner()
    }

    #[tokio::test]
    async fn an_attempt_that_is_due_takes_the_core_from_one_that_is_not() {
        assert_eq!(order_of_turns(due_in(1), due_in(0)).await, "LLssssLL");
    }

    #[tokio::test]
    async fn a_query_of_a_second_does_not_share_the_core_with_a_longer_one() {
        assert_eq!(order_of_turns(due_in(9), due_in(1)).await, "LLssssLL");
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
