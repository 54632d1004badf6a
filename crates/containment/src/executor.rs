//! Threads that poll futures in their sandboxes, and can be replaced.
//!
//! Tokio cannot do without one of its threads, so this keeps a queue of its own. A future still finds
//! Tokio's timers. The executor's *width* is how many threads it has. That is one for each core, and
//! more while the [watchdog](crate::watchdog) finds that some are lost or blocked, or all are in long calls.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use nix::libc;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::allocator::{self, STACK_END, STACK_RESERVE_BYTES, shield};
use crate::restart;
use crate::sandbox::{Breach, Sandbox};
use crate::signals::{self, Crash};
use crate::watchdog::{Watchdog, Watched};

/// What a thread's own data and first frames may take of its stack.
const STACK_OVERHEAD_BYTES: usize = 256 << 10;

pub struct Options {
    pub name: &'static str,
    /// How many cores it may keep busy.
    pub cores: usize,
    /// How many threads it has beyond its width. Its jobs must then agree among themselves on who computes.
    pub spare: usize,
    pub stack_bytes: usize,
    /// Each thread calls it before each turn.
    pub before_turn: fn(),
    /// Is told the width whenever that changes.
    pub on_width: Box<dyn Fn(usize) + Send + Sync>,
}

impl Default for Options {
    fn default() -> Self {
        let (before_turn, on_width) = (|| {}, Box::new(|_| {}));
        Self { name: "sandbox", cores: 1, spare: 0, stack_bytes: 8 << 20, before_turn, on_width }
    }
}

/// Its threads end when it is dropped, once their turns have.
pub struct Executor(Arc<Shared>);

/// The threads that have been given up, and about how much memory they keep.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Lost {
    pub threads: usize,
    /// Of those, the ones that will never run again.
    pub parked: usize,
    pub bytes: usize,
}

pub(crate) struct Shared {
    pub options: Options,
    timers: Handle,
    queue: Mutex<VecDeque<Arc<Job>>>,
    queued: Condvar,
    /// A thread takes itself out before it ends.
    pub threads: Mutex<Vec<&'static Thread>>,
    /// By how many the threads outnumber the width.
    pub surplus: AtomicUsize,
    pub lost: Mutex<Lost>,
    pub stalled: AtomicBool,
    pub emergency: CancellationToken,
    pub closed: CancellationToken,
}

/// What the watchdog and the signal handlers know of a thread.
#[derive(Default)]
pub(crate) struct Thread {
    pub id: OnceLock<libc::pthread_t>,
    pub turn: Mutex<Watched>,
    pub crash: OnceLock<Crash>,
    /// What its turn had allocated, as of the allocator's last check.
    pub growth: AtomicUsize,
}

struct Job {
    executor: Weak<Shared>,
    sandbox: Arc<Sandbox>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    state: AtomicU8,
}

/// The bits of a job's state. One that is awake and not in a turn is in the queue.
const AWAKE: u8 = 1;
const IN_TURN: u8 = 2;

impl Executor {
    pub fn start(options: Options) -> io::Result<Self> {
        signals::install();
        // On this kind of runtime, libraries do their work in place instead of spawning it.
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let shared = Arc::new(Shared {
            options,
            timers: runtime.handle().clone(),
            queue: Mutex::default(),
            queued: Condvar::new(),
            threads: Mutex::default(),
            surplus: AtomicUsize::new(0),
            lost: Mutex::default(),
            stalled: AtomicBool::new(false),
            emergency: CancellationToken::new(),
            closed: CancellationToken::new(),
        });
        let executor = Self(shared.clone());
        let closed = shared.closed.clone().cancelled_owned();
        let timers = std::thread::Builder::new().name("timers".into());
        timers.stack_size(shared.options.stack_bytes).spawn(move || runtime.block_on(closed))?;
        shared.resize(shared.options.cores)?;
        let watchdog = Watchdog::new(shared);
        std::thread::Builder::new().name("watchdog".into()).spawn(|| watchdog.run())?;
        Ok(executor)
    }

    /// Runs `work` to its end, or to a breach. Dropping the returned future does not stop it.
    ///
    /// Once an emergency is declared, all work ends in that. What it made is about to be lost, and
    /// what it failed of may be another's doing.
    pub async fn run<T: Send + 'static>(
        &self,
        sandbox: &Arc<Sandbox>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Breach> {
        let (finish, finished) = oneshot::channel();
        let future = Mutex::new(Some(work.map(|outcome| drop(finish.send(outcome))).boxed()));
        let (executor, state) = (Arc::downgrade(&self.0), AtomicU8::new(0));
        // It is held here, since a job that sleeps may have no waker.
        let job = Arc::new(Job { executor, sandbox: sandbox.clone(), future, state });
        job.wake_by_ref();
        tokio::select! {
            biased;
            Ok(outcome) = finished => match restart::is_emergency() {
                true => Err(Breach::Emergency),
                false => Ok(outcome),
            },
            () = sandbox.lost.cancelled() => Err(sandbox.take_breach().unwrap_or(Breach::Stuck)),
            () = self.0.emergency.cancelled() => Err(Breach::Emergency),
        }
    }

    pub fn lost(&self) -> Lost {
        *self.0.lost.lock()
    }

    /// Whether some job has been in one turn for long.
    pub fn is_stalled(&self) -> bool {
        self.0.stalled.load(Relaxed)
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.0.closed.cancel();
        let waiting = std::mem::take(&mut *self.0.queue.lock());
        self.0.queued.notify_all();
        drop(waiting);
    }
}

impl Shared {
    /// Starts threads, or has some end after their turns, until there are enough for this `width`.
    pub fn resize(self: &Arc<Self>, width: usize) -> io::Result<()> {
        let (mut threads, width) = (self.threads.lock(), width + self.options.spare);
        self.surplus.store(threads.len().saturating_sub(width), Relaxed);
        while threads.len() < width {
            // A few dozen bytes, for which a signal handler needs no lock.
            let (shared, thread) = (self.clone(), &*Box::leak(Box::default()));
            let stack = self.options.stack_bytes + STACK_RESERVE_BYTES + STACK_OVERHEAD_BYTES;
            let builder = std::thread::Builder::new().name(self.options.name.into());
            builder.stack_size(stack).spawn(move || shared.work(thread))?;
            threads.push(thread);
        }
        Ok(())
    }

    fn work(&self, thread: &'static Thread) {
        STACK_END.set(allocator::stack_pointer() - self.options.stack_bytes - STACK_RESERVE_BYTES);
        signals::THREAD.set(Some(thread));
        // SAFETY: it only returns the calling thread's id.
        thread.id.get_or_init(|| unsafe { libc::pthread_self() });
        let mut again = None;
        while let Some(job) = self.next(thread, again.take()) {
            if restart::is_emergency() {
                signals::park();
            }
            (self.options.before_turn)();
            thread.growth.store(0, Relaxed);
            *thread.turn.lock() = Watched::new(job.sandbox.clone());
            let woken = job.take_turn(&self.timers);
            *thread.turn.lock() = Watched::default();
            again = woken.then_some(job);
        }
    }

    /// `again` wants another turn. It wakes no other thread, and so tends to stay on this one.
    fn next(&self, thread: &Thread, again: Option<Arc<Job>>) -> Option<Arc<Job>> {
        let mut queue = self.queue.lock();
        queue.extend(again);
        loop {
            if self.closed.is_cancelled() || self.surplus.load(Relaxed) > 0 {
                let mut threads = self.threads.lock();
                let fewer = self.surplus.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
                if fewer.is_ok() || self.closed.is_cancelled() {
                    threads.retain(|other| !std::ptr::eq(*other, thread));
                    self.queued.notify_one();
                    return None;
                }
            }
            if let Some(job) = queue.pop_front() {
                return Some(job);
            }
            self.queued.wait(&mut queue);
        }
    }
}

impl Job {
    /// Polls it once. Returns whether it was woken meanwhile.
    fn take_turn(self: &Arc<Self>, timers: &Handle) -> bool {
        self.state.store(IN_TURN, SeqCst);
        let (waker, mut future) = (Waker::from(self.clone()), self.future.lock());
        let Some(work) = future.as_mut() else { return false };
        let mut poll = || self.sandbox.enter(|| work.poll_unpin(&mut Context::from_waker(&waker)));
        // This gives the turn Tokio's context, and a fresh budget for its cooperative yields.
        let polled = timers.block_on(std::future::poll_fn(|_| Poll::Ready(poll())));
        if polled == Ok(Poll::Pending) && !self.sandbox.lost.is_cancelled() {
            return self.state.fetch_and(!IN_TURN, SeqCst) & AWAKE != 0;
        }
        let _context = timers.enter();
        let _ = self.sandbox.enter(|| shield(|| *future = None));
        if let Err(breach) = polled {
            self.sandbox.give_up(breach);
        }
        false
    }
}

impl Wake for Job {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.fetch_or(AWAKE, SeqCst) == 0
            && let Some(executor) = self.executor.upgrade()
        {
            shield(|| {
                executor.queue.lock().push_back(self.clone());
                executor.queued.notify_one();
            });
        }
    }
}
