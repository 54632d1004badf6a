//! Which attempts compute, when a worker has more of them than slots.
//!
//! An attempt computes in turns of a few milliseconds. Each turn goes to the query that comes first
//! in [`line`], by its [`Precedence`]. So a short query's task takes a core from a long one's at once, and keeps
//! it, whichever coordinators sent them. No core idles while an attempt could use it, and no attempt
//! waits for ever.

mod line;
mod recent_time;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_containment::shield;
use pivotwell_protocol::Precedence;

use self::line::{Line, Place, QueryKey, Reason};
use self::recent_time::RecentTime;

pub struct Turns {
    slots: u32,
    queue: Mutex<Queue>,
}

/// When a query is due, and what it has lately computed. Its attempts share one.
#[derive(Default)]
pub struct Due(Mutex<(Precedence, RecentTime)>);

#[derive(Default)]
struct Queue {
    /// How many attempts may be in a turn at once, and how many are.
    width: usize,
    taken: usize,
    next_id: u64,
    attempts: HashMap<u64, Attempt>,
    line: Line,
}

struct Attempt {
    standing: Standing,
    waker: Waker,
    due: Arc<Due>,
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
    id: u64,
}

/// Gives up the attempt's place or its core, however it ends.
struct Leaving(Arc<Ticket>);

impl Due {
    pub fn set(&self, after: Duration) {
        self.0.lock().0 = Precedence::new(after);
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
        let (Some(Attempt { standing, due, .. }), now) =
            (self.attempts.get_mut(&id), Instant::now())
        else {
            return;
        };
        *standing = Standing::Waiting { since: now };
        self.line.join(due.key(), due.place(now), (now, id));
    }

    /// Takes the attempt out of the line, or takes its core back after a `turn`.
    fn put_to_sleep(&mut self, id: u64, turn: Duration) {
        let Some(Attempt { standing, due, .. }) = self.attempts.get_mut(&id) else { return };
        match std::mem::replace(standing, Standing::Asleep) {
            Standing::Asleep => {}
            Standing::Waiting { since } => self.line.leave(due.key(), (since, id)),
            Standing::Called(reason) | Standing::Computing { reason, .. } => {
                let now = Instant::now();
                due.0.lock().1.end_turn(turn, now);
                self.line.move_to(due.key(), due.place(now));
                self.line.end_turn(reason, turn);
                self.taken -= 1;
            }
        }
    }

    /// Gives the free cores away. `polling` need not be woken.
    fn call(&mut self, polling: Option<u64>) {
        let now = Instant::now();
        while self.taken < self.width
            && let Some((id, reason)) = self.line.next(now)
            && let Some(Attempt { standing, waker, due }) = self.attempts.get_mut(&id)
        {
            self.taken += 1;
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
            entry.insert(Attempt { standing, waker, due });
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
