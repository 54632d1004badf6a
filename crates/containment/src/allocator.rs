//! jemalloc, with the right to refuse.
//!
//! A thread allocates on credit. Whenever that is used up, the allocation at hand is checked against
//! the thread's sandbox and the process's budget. So a check costs little, every large allocation
//! gets one, and a refusal falls on code in proportion to the bytes that it allocates.
//!
//! An allocator must not unwind. It returns null, its caller calls `handle_alloc_error`, and the
//! hook that this runs does the unwinding. Only a thread inside a sandbox is ever refused.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;

use tikv_jemallocator::Jemalloc;

use crate::budget::{self, Priority};
use crate::sandbox::{self, Breach};
use crate::signals;

const CREDIT_BYTES: usize = 128 << 10;
const SMALL_BYTES: usize = 4 << 10;

/// A sandbox that allocates within so much of its stack's end is refused. That leaves room to
/// unwind, and keeps a recursion from overflowing inside jemalloc, with one of its locks held.
pub(crate) const STACK_RESERVE_BYTES: usize = 256 << 10;

thread_local! {
    /// Bytes allocated since the last check.
    static OWED: Cell<usize> = const { Cell::new(0) };
    /// The address at which the stack's reserve ends, on an executor's threads.
    pub(crate) static STACK_END: Cell<usize> = const { Cell::new(0) };
    static SHIELDED: Cell<bool> = const { Cell::new(false) };
    /// Why the last check refused.
    static REFUSAL: Cell<Option<Refusal>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
enum Refusal {
    Memory { sudden: bool },
    Stack,
    Stopped,
}

impl Refusal {
    fn to_breach(self, wanted: usize) -> Breach {
        match self {
            Self::Memory { sudden } => Breach::Memory { wanted, sudden },
            Self::Stack => Breach::Stack,
            Self::Stopped => Breach::Stopped,
        }
    }
}

/// Unless it is the global allocator, no bound on memory is enforced.
pub struct Allocator;

// `alloc_zeroed` is left to the default, which fills the block. jemalloc's own would give a used
// block's pages back to the system, and each of them would then fault.
//
// SAFETY: every call is passed on unchanged or answered with null, and none unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        on_credit(layout.size(), || unsafe { Jemalloc.alloc(layout) })
    }

    /// The whole new size counts, since the block may be copied.
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        on_credit(size, || unsafe { Jemalloc.realloc(block, layout, size) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

#[inline(always)]
fn on_credit(bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    // Neither term exceeds `isize::MAX`.
    let owed = OWED.get() + bytes;
    if owed < CREDIT_BYTES && !is_stack_short() {
        OWED.set(owed);
        return allocate();
    }
    checked(bytes, owed, allocate)
}

#[inline(always)]
pub(crate) fn stack_pointer() -> usize {
    let marker = std::mem::MaybeUninit::<u8>::uninit();
    marker.as_ptr() as usize
}

/// False on a stack that a library has switched to, which lies elsewhere.
#[inline(always)]
fn is_stack_short() -> bool {
    stack_pointer().wrapping_sub(STACK_END.get()) < STACK_RESERVE_BYTES
}

#[cold]
#[inline(never)]
fn checked(bytes: usize, owed: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    OWED.set(0);
    let refusable = !SHIELDED.get() && !std::thread::panicking();
    let turn = sandbox::current_turn().filter(|_| refusable);
    let refuse = |refusal: Refusal| {
        // The refused bytes were never spent, but those before them were.
        OWED.set(owed - bytes);
        REFUSAL.set(Some(refusal));
        // A caller of `try_reserve` never reaches the hook. It makes an error of its own, which
        // only this record shows to be a shortage.
        if let Some(turn) = turn {
            shield(|| turn.record(refusal.to_breach(bytes)));
        }
        null_mut()
    };
    let growth = turn.map_or(0, |turn| turn.growth().saturating_add(bytes));
    if let Some(thread) = signals::THREAD.get().filter(|_| turn.is_some()) {
        thread.growth.store(growth, Relaxed);
    }
    let sudden = budget::is_sudden(growth);
    let priority = match turn {
        Some(_) if is_stack_short() => return refuse(Refusal::Stack),
        Some(turn) if turn.must_stop() => return refuse(Refusal::Stopped),
        Some(turn) if turn.exceeds_limit(bytes) => return refuse(Refusal::Memory { sudden }),
        Some(_) if sudden => Priority::Sudden,
        Some(_) if bytes < SMALL_BYTES => Priority::Small,
        Some(_) => Priority::Gradual,
        None => Priority::Essential,
    };
    shield(|| match budget::claim(bytes, owed, priority) {
        Some(_claim) => allocate(),
        None => refuse(Refusal::Memory { sudden }),
    })
}

/// Runs `work` with no allocation refused and no pause. It is for code inside a sandbox that changes
/// what other sandboxes share, and must allocate little.
pub fn shield<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            SHIELDED.set(self.0);
        }
    }
    let _restore = Restore(SHIELDED.replace(true));
    work()
}

pub(crate) fn is_shielded() -> bool {
    SHIELDED.get()
}

/// The hook for failed allocations. With no refusal on record, the system had no such memory.
pub(crate) fn unwind(layout: Layout) {
    let wanted = layout.size();
    let Some(turn) = sandbox::current_turn().filter(|_| !std::thread::panicking()) else {
        return eprintln!("memory allocation of {wanted} bytes failed");
    };
    let breach = REFUSAL.take().unwrap_or(Refusal::Memory { sudden: true }).to_breach(wanted);
    turn.record(breach.clone());
    std::panic::resume_unwind(shield(|| Box::new(breach)));
}
