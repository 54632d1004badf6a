//! Looks at an executor's threads a few times a second, and deals with turns that do not end.
//!
//! A turn is judged by the processor time that it has used, so one that waits for a disk, or for a
//! core on a busy machine, is left alone. One that uses none at all for long is blocked, as on a mount
//! that hangs: another thread gets its core, and it is given up if it is no longer wanted. No bound on memory depends on the watchdog's being
//! punctual, except for what the allocator never sees: stacks, and the heap of C libraries.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::libc;

use crate::executor::{Lost, Shared, Thread};
use crate::sandbox::{Breach, Sandbox};
use crate::signals::{self, Crash};
use crate::{budget, restart};

pub(crate) const TICK: Duration = Duration::from_millis(50);

/// A turn that has computed for so long no longer keeps other jobs from the cores.
const LONG_TURN: Duration = Duration::from_millis(100);
const VERY_LONG_TURN: Duration = Duration::from_millis(300);
/// A turn may keep the process short of memory for so long. It may never allocate again, and others
/// cannot make it spill.
const LONGEST_HOARDING: Duration = Duration::from_millis(700);
/// After a stop, a turn may compute for so long before its allocations fail...
const REFUSE_AFTER: Duration = Duration::from_millis(100);
/// ... and for so long before its thread is given up.
const GIVE_UP_AFTER: Duration = Duration::from_millis(400);

/// A turn whose clock has stood still for so many ticks is blocked. Ticks, unlike seconds, do not
/// pass while the whole process is paused.
const TICKS_UNTIL_BLOCKED: u32 = 20;
/// After a stop, it may stay blocked for so many before its thread is given up.
const TICKS_UNTIL_GIVEN_UP: u32 = 100;

/// A thread's present turn, if it is in one. Times are readings of the thread's processor clock.
#[derive(Default)]
pub(crate) struct Watched {
    sandbox: Option<Arc<Sandbox>>,
    first_seen: Option<Duration>,
    stop_seen: Option<Duration>,
    hoard_seen: Option<Duration>,
    last_seen: Duration,
    /// For how many ticks it has not computed, and how many of those came after a stop.
    still_ticks: (u32, u32),
}

impl Watched {
    pub fn new(sandbox: Arc<Sandbox>) -> Self {
        Self { sandbox: Some(sandbox), ..Self::default() }
    }
}

enum Activity {
    Idle,
    Turn,
    LongTurn,
    Blocked,
    Lost { bytes: usize },
}

pub(crate) struct Watchdog {
    executor: Arc<Shared>,
    width: usize,
    ticks: usize,
    /// The threads that are in long turns. It is kept so that a tick need not allocate.
    long: Vec<&'static Thread>,
}

impl Watchdog {
    pub fn new(executor: Arc<Shared>) -> Self {
        let width = executor.options.cores;
        Self { executor, width, ticks: 0, long: Vec::with_capacity(2 * width) }
    }

    pub fn run(mut self) {
        while !self.executor.closed.is_cancelled() {
            std::thread::sleep(TICK);
            if restart::is_emergency() || budget::is_critical() {
                restart::declare_emergency();
                self.executor.threads.lock().iter().for_each(|thread| pause(thread));
                self.executor.emergency.cancel();
                tracing::error!("restarting, since the process is about to pass its memory budget");
                restart::soon();
            }
            let width = self.tick();
            if let Err(cause) = self.executor.resize(width) {
                tracing::error!(%cause, "cannot replace a thread");
            } else if std::mem::replace(&mut self.width, width) != width {
                (self.executor.options.on_width)(width);
            }
        }
    }

    /// Returns the width that the executor should have.
    fn tick(&mut self) -> usize {
        let (threads, cores) = (self.executor.threads.lock(), self.executor.options.cores);
        let (mut lost, mut computing, mut blocked) = (Lost::default(), 0, 0);
        self.long.clear();
        for &thread in threads.iter() {
            match inspect(thread) {
                Activity::Idle => {}
                Activity::Turn => computing += 1,
                Activity::Blocked => blocked += 1,
                Activity::LongTurn => self.long.push(thread),
                Activity::Lost { bytes } => {
                    (lost.threads, lost.bytes) = (lost.threads + 1, lost.bytes + bytes);
                    match thread.crash.get() {
                        Some(_) => lost.parked += 1,
                        None => pause(thread),
                    }
                }
            }
        }
        // Long turns share the cores that the others leave. The extra place in the round lets
        // each go on now and then, even if the others leave none.
        let (long, excess) = (self.long.len(), (computing + self.long.len()).saturating_sub(cores));
        self.ticks += 1;
        let places = (0..excess.min(long)).map(|nth| (self.ticks + nth) % long.max(excess + 1));
        places.filter_map(|place| self.long.get(place)).for_each(|thread| pause(thread));
        if lost.threads > 0 {
            // Nobody knows whose it is, and only a restart is sure to free it.
            lost.bytes += budget::unseen();
        }
        *self.executor.lost.lock() = lost;
        self.executor.stalled.store(long > 0, Relaxed);
        lost.threads + blocked + cores.max(long + 1)
    }
}

fn pause(thread: &Thread) {
    thread.id.get().copied().into_iter().for_each(signals::pause);
}

fn inspect(thread: &Thread) -> Activity {
    let Watched {
        sandbox: Some(sandbox),
        first_seen,
        stop_seen,
        hoard_seen,
        last_seen,
        still_ticks,
    } = &mut *thread.turn.lock()
    else {
        return Activity::Idle;
    };
    if !sandbox.lost.is_cancelled() {
        let now = thread.id.get().copied().map_or(Duration::ZERO, processor_time);
        let since = |seen: &mut Option<Duration>| now - *seen.get_or_insert(now);
        let told_to_stop = sandbox.told_to_stop.load(Relaxed);
        let since_stop = if told_to_stop { since(stop_seen) } else { Duration::ZERO };
        sandbox.overdue.fetch_or(since_stop > REFUSE_AFTER, Relaxed);
        *still_ticks = match std::mem::replace(last_seen, now) == now {
            true => (still_ticks.0 + 1, still_ticks.1 + u32::from(told_to_stop)),
            false => (0, 0),
        };
        let length = since(first_seen);
        sandbox.stalled.fetch_or(length > VERY_LONG_TURN, Relaxed);
        if length <= VERY_LONG_TURN || !budget::is_crowded_by(held(sandbox, thread)) {
            *hoard_seen = None;
        }
        let breach = match thread.crash.get() {
            Some(Crash::Abort) => Breach::Aborted,
            Some(Crash::Overflow) => Breach::Overflow,
            Some(Crash::Fault) => Breach::Fault,
            None if since_stop > GIVE_UP_AFTER => Breach::Stuck,
            None if since(hoard_seen) > LONGEST_HOARDING => Breach::Hoarding,
            None if still_ticks.1 > TICKS_UNTIL_GIVEN_UP => Breach::Stuck,
            None if still_ticks.0 > TICKS_UNTIL_BLOCKED => return Activity::Blocked,
            None if length > LONG_TURN => return Activity::LongTurn,
            None => return Activity::Turn,
        };
        sandbox.overdue.store(true, Relaxed);
        sandbox.give_up(breach.clone());
        if breach == Breach::Fault {
            restart::soon();
        }
    }
    Activity::Lost { bytes: held(sandbox, thread) }
}

fn held(sandbox: &Sandbox, thread: &Thread) -> usize {
    sandbox.held() + thread.growth.load(Relaxed)
}

#[cfg(target_os = "linux")]
fn processor_time(thread: libc::pthread_t) -> Duration {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: the thread has not ended, since it is still listed, and both only write their result.
    unsafe {
        libc::pthread_getcpuclockid(thread, &mut clock);
        libc::clock_gettime(clock, &mut time);
    }
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Elsewhere a thread is taken to compute all the time.
#[cfg(not(target_os = "linux"))]
fn processor_time(_: libc::pthread_t) -> Duration {
    static START: std::sync::OnceLock<std::time::Instant> = std::sync::OnceLock::new();
    START.get_or_init(std::time::Instant::now).elapsed()
}
