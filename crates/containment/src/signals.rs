//! What a thread does when it crashes, or is told to pause.
//!
//! A signal that another process has sent is never taken for a crash: it ends the process as it
//! would have, and no work is named for it. Handlers neither allocate nor take a lock.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::Once;
use std::time::Duration;

use nix::libc::{self, siginfo_t};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction, signal};

use crate::executor::Thread;
use crate::{allocator, restart, sandbox, watchdog};

/// Ignored by default, and not otherwise used.
const PAUSE: Signal = Signal::SIGURG;
const CRASHES: [Signal; 5] =
    [Signal::SIGABRT, Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE];

/// A fault this close to the end of a thread's stack is an overflow.
const NEAR_STACK_END_BYTES: usize = 1 << 20;

thread_local! {
    /// Set on an executor's threads.
    pub(crate) static THREAD: Cell<Option<&'static Thread>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Crash {
    Abort,
    Overflow,
    Fault,
}

pub(crate) fn install() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        // Rust gives each of its threads a second stack, on which an overflow can be handled.
        let crash = (SigHandler::SigAction(on_crash), SaFlags::SA_ONSTACK);
        let pause = (SigHandler::Handler(on_pause), SaFlags::SA_RESTART);
        let handlers = CRASHES.into_iter().map(|it| (it, crash)).chain([(PAUSE, pause)]);
        for (signal, (handler, flags)) in handlers {
            // SAFETY: the handlers call only what is safe in one.
            let _ = unsafe { sigaction(signal, &SigAction::new(handler, flags, SigSet::empty())) };
        }
    });
}

/// Has a thread sleep until just before the watchdog's next tick. So it keeps no lock for long. In an
/// emergency it sleeps for good.
pub(crate) fn pause(thread: libc::pthread_t) {
    // SAFETY: the caller knows that the thread has not ended.
    unsafe { libc::pthread_kill(thread, PAUSE as c_int) };
}

extern "C" fn on_pause(_: c_int) {
    if sandbox::current_turn().is_some() && !allocator::is_shielded() {
        if restart::is_emergency() {
            park();
        }
        let errno = nix::errno::Errno::last_raw();
        std::thread::sleep(watchdog::TICK - Duration::from_millis(1));
        nix::errno::Errno::set_raw(errno);
    }
}

extern "C" fn on_crash(number: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid description. Its sender is set unless it is a fault's.
    let (info, own) = unsafe { (&*info, libc::getpid()) };
    let is_fault = info.si_code > 0 && number != libc::SIGABRT;
    if is_fault || unsafe { info.si_pid() } == own {
        let overflowed = || {
            let address = unsafe { info.si_addr() } as usize;
            address.abs_diff(allocator::STACK_END.get()) < NEAR_STACK_END_BYTES
        };
        let crash = match number {
            libc::SIGABRT => Crash::Abort,
            _ if is_fault && overflowed() => Crash::Overflow,
            _ => Crash::Fault,
        };
        if let Some(thread) = THREAD.get().filter(|_| sandbox::current_turn().is_some()) {
            let _ = thread.crash.set(crash);
            park();
        }
        say(match crash {
            Crash::Abort => "fatal: a thread aborted\n",
            _ => "fatal: a thread overflowed its stack, or made an illegal access\n",
        });
        if restart::is_enabled() {
            restart::now();
        }
    }
    if let Ok(number) = Signal::try_from(number) {
        // SAFETY: the default action runs no code of ours.
        let _ = unsafe { signal(number, SigHandler::SigDfl) };
        let _ = raise(number);
    }
}

fn say(text: &str) {
    // SAFETY: it reads only the text.
    unsafe { libc::write(libc::STDERR_FILENO, text.as_ptr().cast(), text.len()) };
}

pub(crate) fn park() -> ! {
    loop {
        nix::unistd::pause();
    }
}
