//! Has the threads that compute give way to those that serve other workers.
//!
//! Every task of a shuffle calls on every holder, so a whole cluster goes at the pace of its slowest
//! server. A slow machine must therefore serve first, and take fewer tasks with what is left. A small
//! cluster gains little by that, and is often on a machine that it shares, so it does without.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use nix::libc;

const NICENESS: libc::c_int = 15;

static WANTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static GIVES_WAY: Cell<bool> = const { Cell::new(false) };
}

/// It cannot be taken back: only a privileged process may raise a priority again.
pub fn ask_for() {
    WANTED.store(true, Relaxed);
}

/// Each thread that computes calls this before each turn.
pub fn observe() {
    // Elsewhere the call would lower the priority of all threads alike.
    if cfg!(target_os = "linux") && WANTED.load(Relaxed) && !GIVES_WAY.replace(true) {
        // SAFETY: it takes and returns only a number. If it fails, the thread stays as it was.
        unsafe { libc::nice(NICENESS) };
    }
}
