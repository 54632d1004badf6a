//! A coordinator that crashes says so first, so that nothing which may have caused it is run again.
//!
//! A client cannot tell why a connection broke, and another coordinator cannot tell why a lease ran
//! out. Only the dying process knows that the fault is its own. The thread that faulted waits in its
//! signal handler, while another ends every statement with an error that no client tries again, and
//! every query's row in the history, so that none is adopted. A kill from outside does none of this.

use std::io::{PipeReader, Read};
use std::os::fd::IntoRawFd;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use pivotwell_protocol::{Error, Result};

use crate::session::Engine;

/// For the errors to reach the catalog and the clients.
const LAST_SECONDS: u32 = 1;

/// The end of the pipe on which the handler says that the process is crashing.
static ALARM: AtomicI32 = AtomicI32::new(-1);

pub fn announce_crashes(engine: &Arc<Engine>) -> Result<()> {
    let ((alarms, alarm), engine) =
        (std::io::pipe().map_err(Error::internal)?, Arc::downgrade(engine));
    ALARM.store(alarm.into_raw_fd(), Relaxed);
    let thread = std::thread::Builder::new().name("last words".into());
    thread.spawn(move || announce(alarms, &engine)).map_err(Error::internal)?;
    // A thread whose stack has overflowed has a small one for signals.
    let action =
        SigAction::new(SigHandler::SigAction(on_fault), SaFlags::SA_ONSTACK, SigSet::empty());
    for fault in [Signal::SIGABRT, Signal::SIGBUS, Signal::SIGFPE, Signal::SIGILL, Signal::SIGSEGV]
    {
        // SAFETY: the handler makes only calls that a handler may.
        unsafe { sigaction(fault, &action) }.map_err(Error::internal)?;
    }
    Ok(())
}

extern "C" fn on_fault(signal: libc::c_int, details: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes valid details, and all of these calls are safe in a handler.
    unsafe {
        let is_from_kernel = (*details).si_code > 0;
        if is_from_kernel || (*details).si_pid() == libc::getpid() {
            libc::write(ALARM.load(Relaxed), [signal as u8].as_ptr().cast(), 1);
            libc::sleep(LAST_SECONDS);
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

fn announce(mut alarms: PipeReader, engine: &Weak<Engine>) {
    let mut signal = [0];
    let (Ok(()), Some(engine)) = (alarms.read_exact(&mut signal), engine.upgrade()) else { return };
    let error = Error::crashed();
    engine.peers.note_crash();
    tracing::error!(signal = signal[0], "the coordinator is crashing");
    // What begins in its last second is ended too.
    loop {
        engine.driver.terms.all().iter().for_each(|it| engine.driver.fail(it, error.clone()));
        engine.sessions.all().iter().for_each(|session| session.terminate(&error));
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}
