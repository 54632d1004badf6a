//! One piece of work that is not trusted, and the ways in which it can be ended.

use std::any::Any;
use std::cell::Cell;
use std::io::Write;
use std::panic::{AssertUnwindSafe, PanicHookInfo, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed};
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, SqlState};
use tikv_jemalloc_ctl::thread::{ThreadLocal, allocatedp, deallocatedp};
use tokio_util::sync::CancellationToken;

use crate::allocator;

thread_local! {
    static TURN: Cell<Option<Turn>> = const { Cell::new(None) };
    /// jemalloc's counts of the bytes that this thread has allocated and freed.
    static COUNTERS: Cell<Option<[ThreadLocal<u64>; 2]>> = const { Cell::new(None) };
}

static POISONED: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub struct Sandbox {
    /// Says whether it may hold so many bytes.
    meter: Option<Box<dyn Fn(usize) -> bool + Send + Sync>>,
    /// What its finished turns have allocated, less what they have freed.
    held: AtomicIsize,
    pub(crate) told_to_stop: AtomicBool,
    /// It was told to stop and has not, so its allocations fail.
    pub(crate) overdue: AtomicBool,
    pub(crate) stalled: AtomicBool,
    breach: Mutex<Option<Breach>>,
    /// Its thread has been given up.
    pub(crate) lost: CancellationToken,
}

/// Why work was ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Breach {
    /// An allocation was refused. It is `sudden` if the work grew by much within one turn. If not,
    /// other work may be what filled the process.
    Memory {
        wanted: usize,
        sudden: bool,
    },
    /// It came near the end of its stack, and was unwound.
    Stack,
    /// It was told to stop, and was unwound from inside a long call.
    Stopped,
    Panic(String),
    /// It met a lock or a lazy static that other work was unwound from. That may last until the
    /// process restarts.
    Poisoned,
    /// It was told to stop, and would not. Its thread is lost.
    Stuck,
    /// It stayed in one call while it held memory that others needed. Its thread is lost.
    Hoarding,
    /// It overflowed its stack. Its thread is lost.
    Overflow,
    /// It called `abort`. Its thread is lost.
    Aborted,
    /// It touched memory that is not its own, or ran an illegal instruction. The process restarts.
    Fault,
    /// It was running when the process was about to pass its budget by allocations that cannot be
    /// refused. The process restarts.
    Emergency,
}

impl Breach {
    /// Of what `catch_unwind` has caught.
    pub fn of_panic(payload: &(dyn Any + Send)) -> Self {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| payload.downcast_ref::<&str>().copied());
        let panic = || Self::Panic(text.unwrap_or("a panic with no message").to_owned());
        payload.downcast_ref().cloned().unwrap_or_else(panic)
    }

    pub fn to_error(&self) -> Error {
        let crash = |what| Error::new(SqlState::INTERNAL_ERROR, what);
        match self {
            Self::Memory { wanted, .. } => {
                let message = format!("an allocation of {} was refused", Bytes(*wanted as u64));
                Error::new(SqlState::OUT_OF_MEMORY, message)
            }
            Self::Hoarding => {
                Error::new(SqlState::OUT_OF_MEMORY, "one call kept nearly all memory")
            }
            Self::Emergency => Error::new(SqlState::OUT_OF_MEMORY, "the process ran out of memory"),
            Self::Stack | Self::Overflow => {
                Error::new(SqlState::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
            }
            Self::Stopped | Self::Stuck => Error::cancelled(),
            Self::Panic(text) => Error::internal(text),
            Self::Poisoned => crash("an earlier failure has left a lock poisoned"),
            Self::Aborted => crash("a function aborted"),
            Self::Fault => crash("a function made an illegal access"),
        }
    }
}

impl Sandbox {
    /// `limit` bounds the bytes that it allocates and has not freed. The process's budget holds too.
    pub fn new(limit: Option<usize>) -> Arc<Self> {
        match limit {
            Some(limit) => Self::metered(move |bytes| bytes <= limit),
            None => Self::default().hooked(),
        }
    }

    /// Whenever the allocator checks, `may_hold` is told what the sandbox would hold with the
    /// allocation at hand, and can refuse it. It must neither allocate nor panic.
    pub fn metered(may_hold: impl Fn(usize) -> bool + Send + Sync + 'static) -> Arc<Self> {
        Self { meter: Some(Box::new(may_hold)), ..Self::default() }.hooked()
    }

    fn hooked(self) -> Arc<Self> {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            alloc_error_hook::set(allocator::unwind);
            let usual = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                note_poison(panic.payload_as_str().unwrap_or(""));
                if wants_backtrace() { report_with_backtrace(panic) } else { usual(panic) }
            }));
        });
        Arc::new(self)
    }

    /// Runs one turn on this thread. After a breach, whatever `work` was changing may be half done.
    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> Result<T, Breach> {
        if COUNTERS.get().is_none() {
            COUNTERS.set(allocatedp::read().and_then(|it| Ok([it, deallocatedp::read()?])).ok());
        }
        let turn = Turn { sandbox: self, net_at_start: net_bytes() };
        let outer = TURN.replace(Some(turn));
        let outcome = catch_unwind(AssertUnwindSafe(work));
        TURN.set(outer);
        self.held.fetch_add(turn.net(), Relaxed);
        outcome.map_err(|panic| self.take_breach().unwrap_or_else(|| Breach::of_panic(&*panic)))
    }

    /// Says that its work is no longer wanted. The work should see to that itself, when it next
    /// yields. An [`Executor`](crate::Executor) insists if it stays in one turn for long.
    pub fn stop(&self) {
        self.told_to_stop.store(true, Relaxed);
    }

    /// The last breach, even if a library has made an error of the unwinding or of the refusal.
    pub fn take_breach(&self) -> Option<Breach> {
        self.breach.lock().take()
    }

    /// Whether it has ever stayed in one turn for very long.
    pub fn has_stalled(&self) -> bool {
        self.stalled.load(Relaxed)
    }

    /// Between turns, about how much memory it holds.
    pub fn held(&self) -> usize {
        self.held.load(Relaxed).max(0) as usize
    }

    pub(crate) fn give_up(&self, breach: Breach) {
        *self.breach.lock() = Some(breach);
        self.lost.cancel();
    }
}

fn wants_backtrace() -> bool {
    std::env::var_os("RUST_BACKTRACE").is_some_and(|it| it != "0")
}

/// The standard hook keeps the symbols that it loads for a backtrace, which on a small worker is memory
/// that later queries need.
fn report_with_backtrace(panic: &PanicHookInfo) {
    // The symbols are not charged to the work that panicked.
    let turn = TURN.take();
    let (thread, trace) = (std::thread::current(), backtrace::Backtrace::new());
    let name = thread.name().unwrap_or("<unnamed>");
    let _ = writeln!(std::io::stderr(), "\nthread '{name}' {panic}\nstack backtrace:\n{trace:?}");
    backtrace::clear_symbol_cache();
    TURN.set(turn);
}

/// Whether any work in this process has ended as [`Breach::Poisoned`].
pub fn is_poisoned() -> bool {
    POISONED.load(Relaxed)
}

/// The locks are libraries' own, so the text of a panic is all that tells of them.
fn note_poison(message: &str) {
    if let Some(turn) = current_turn()
        && (message.ends_with("has previously been poisoned") || message.contains("PoisonError"))
    {
        POISONED.store(true, Relaxed);
        turn.record(Breach::Poisoned);
    }
}

/// A sandbox's time on this thread.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    sandbox: *const Sandbox,
    net_at_start: isize,
}

pub(crate) fn current_turn() -> Option<Turn> {
    TURN.get()
}

fn net_bytes() -> isize {
    COUNTERS.get().map_or(0, |[taken, freed]| taken.get().wrapping_sub(freed.get()) as isize)
}

impl Turn {
    fn sandbox(&self) -> &Sandbox {
        // SAFETY: a turn is current only while `Sandbox::enter` borrows its sandbox further up this
        // thread's stack, and no caller keeps one.
        unsafe { &*self.sandbox }
    }

    fn net(self) -> isize {
        net_bytes() - self.net_at_start
    }

    /// How much more it holds than when the turn began.
    pub fn growth(self) -> usize {
        self.net().max(0) as usize
    }

    pub fn exceeds_limit(self, bytes: usize) -> bool {
        let held = || (self.sandbox().held.load(Relaxed) + self.net()).max(0) as usize;
        self.sandbox()
            .meter
            .as_ref()
            .is_some_and(|may_hold| !may_hold(held().saturating_add(bytes)))
    }

    pub fn must_stop(self) -> bool {
        self.sandbox().overdue.load(Relaxed)
    }

    pub fn record(self, breach: Breach) {
        *self.sandbox().breach.lock() = Some(breach);
    }
}
