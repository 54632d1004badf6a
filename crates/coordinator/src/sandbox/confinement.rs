//! One sandbox, from inside: the limits that it puts on itself before it reads any SQL.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use nix::libc;
use nix::sys::prctl::set_dumpable;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigHandler, Signal, signal};
use pivotwell_protocol::{Bytes, Error, Result};

use super::Channel;

/// Address space, of which only what is used takes memory.
pub const STACK_BYTES: usize = 256 << 20;

/// Runs `serve` on the channel that is this process's standard input, with `memory` to spend. The
/// process ends when its coordinator does, whatever `serve` is doing.
pub fn confined(
    memory: Bytes,
    serve: impl FnOnce(Arc<Channel>) -> Result<()> + Send + 'static,
) -> Result<()> {
    let socket = std::io::stdin().as_fd().try_clone_to_owned().map_err(Error::internal)?;
    let channel = Arc::new(Channel::to_coordinator(UnixStream::from(socket)));
    let work = move || {
        let served = catch_unwind(AssertUnwindSafe(|| limit(memory).and_then(|()| serve(channel))));
        if let Ok(Err(error)) = served {
            eprintln!("{error}");
        }
        exit_at_once()
    };
    let thread = std::thread::Builder::new().name("statement".into()).stack_size(STACK_BYTES);
    thread.spawn(work).map_err(Error::internal)?;
    let mut hang_up = libc::pollfd { fd: libc::STDIN_FILENO, events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: it is given one valid entry.
    while unsafe { libc::poll(&raw mut hang_up, 1, -1) } < 1 {}
    exit_at_once()
}

fn limit(memory: Bytes) -> Result<()> {
    // A request to stop that goes to the whole group is the coordinator's to carry out.
    for request in [Signal::SIGINT, Signal::SIGTERM] {
        // SAFETY: no handler is installed.
        unsafe { signal(request, SigHandler::SigIgn) }.map_err(Error::internal)?;
    }
    // If the machine runs out of memory, the kernel takes this process and not its coordinator.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    // A core dump would keep its statement waiting.
    set_dumpable(false).map_err(Error::internal)?;
    let (_, ceiling) = getrlimit(Resource::RLIMIT_DATA).map_err(Error::internal)?;
    let most = memory.0.saturating_add(STACK_BYTES as u64).min(ceiling);
    setrlimit(Resource::RLIMIT_DATA, most, most).map_err(Error::internal)
}

fn exit_at_once() -> ! {
    // SAFETY: it runs no code of this process, whose other thread may be anywhere.
    unsafe { libc::_exit(1) }
}
