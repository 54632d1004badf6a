//! Whether Ctrl-C has been pressed since the script began.
//!
//! The signal's handler itself notes it. A task that waits for the signal could be too late for the
//! next statement.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use nix::sys::signal::Signal;
use pivotwell_protocol::{Error, SqlState};

static PRESSED: AtomicBool = AtomicBool::new(false);

/// Until this is first called, Ctrl-C ends the program.
pub fn listen() {
    static HANDLER: OnceLock<bool> = OnceLock::new();
    // SAFETY: the handler only stores to an atomic.
    let register = || unsafe {
        signal_hook_registry::register(Signal::SIGINT as i32, || PRESSED.store(true, SeqCst))
    };
    HANDLER.get_or_init(|| register().is_ok());
}

/// For the next entry at a terminal.
pub fn forget() {
    PRESSED.store(false, SeqCst);
}

pub fn check() -> Result<(), Error> {
    match PRESSED.load(SeqCst) {
        true => Err(Error::new(SqlState::QUERY_CANCELED, "interrupted between statements")
            .with_detail("Those that had been sent ran to their ends, and no other was begun.")),
        false => Ok(()),
    }
}
