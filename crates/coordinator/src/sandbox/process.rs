//! One sandbox, from outside: its start, and what its end means for its statement.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use nix::libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::unistd::Pid;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use pivotwell_sql::tables::remote::Sent;

use super::Channel;

/// The program's subcommand that runs [`crate::serve_as_sandbox`], with the memory of a statement.
pub const SANDBOX_COMMAND: &str = "statement-sandbox";
/// The kernel counts what is mapped, so the allocator must not keep what it has freed.
const ALLOCATOR_OPTIONS: &str =
    "narenas:1,background_thread:false,retain:false,dirty_decay_ms:1000";
const LAST_WORDS_BYTES: usize = 1024;

pub struct Process {
    child: Child,
    /// Its standard error, where Rust says why it aborts.
    last_words: File,
    pub channel: Arc<Channel>,
    pub sent: Sent,
}

pub enum Death {
    /// The statement ends with this error.
    Own(Error),
    /// Somebody killed the process, which says nothing against the statement.
    FromOutside,
}

impl Process {
    pub fn start(memory: Bytes) -> Result<Self> {
        let start = || {
            let (socket, theirs) = UnixStream::pair()?;
            let last_words = File::from(memfd_create("last words", MFdFlags::MFD_CLOEXEC)?);
            let child = Command::new("/proc/self/exe")
                .arg0("pivotwell")
                .args([SANDBOX_COMMAND, &memory.0.to_string()])
                .env_remove("PIVOTWELL_CONFIG")
                .env("RUST_BACKTRACE", "0")
                .env("_RJEM_MALLOC_CONF", ALLOCATOR_OPTIONS)
                .stdin(OwnedFd::from(theirs))
                .stdout(Stdio::null())
                .stderr(last_words.try_clone()?)
                .spawn()?;
            let channel = Arc::new(Channel::to_sandbox(socket));
            Ok(Self { child, last_words, channel, sent: Sent::default() })
        };
        start().map_err(|cause: std::io::Error| {
            let message = format!("the coordinator cannot start a process for statements: {cause}");
            Error::new(SqlState::INSUFFICIENT_RESOURCES, message)
        })
    }

    pub fn id(&self) -> Pid {
        Pid::from_raw(self.child.id() as i32)
    }

    /// Waits for it to end.
    pub fn cause_of_death(mut self, executing: bool, memory: Bytes) -> Death {
        let signal = self.child.wait().ok().and_then(|status| status.signal());
        if signal
            .is_some_and(|it| ![SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP].contains(&it))
        {
            return Death::FromOutside;
        }
        let words = self.last_words();
        let says = |phrases: &[&str]| phrases.iter().any(|phrase| words.contains(phrase));
        tracing::warn!(signal, words, "a statement ended its sandbox");
        // A stack that has been grown has a guard page of which Rust does not know.
        Death::Own(if signal == Some(SIGSEGV) || says(&["overflowed its stack"]) {
            Error::new(SqlState::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
                .with_hint("Nest less.")
        } else if says(&["memory allocation of", "capacity overflow", "allocate stack", "mprotect"])
        {
            out_of_memory(executing, &format!("{memory} of memory"))
        } else {
            Error::internal(format!("the statement crashed its process: {words}"))
        })
    }

    fn last_words(&self) -> String {
        let length = self.last_words.metadata().map_or(0, |it| it.len());
        let (mut words, from) =
            ([0; LAST_WORDS_BYTES], length.saturating_sub(LAST_WORDS_BYTES as u64));
        let read = self.last_words.read_at(&mut words, from).unwrap_or(0);
        let words = String::from_utf8_lossy(&words[..read]);
        words
            .lines()
            .filter(|it| !it.starts_with("note:"))
            .collect::<Vec<_>>()
            .join(" ")
            .trim()
            .into()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// `limit` completes "it took more than".
pub fn out_of_memory(executing: bool, limit: &str) -> Error {
    if !executing {
        return too_complex(limit);
    }
    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .with_detail(format!("The statement took more than {limit} on the coordinator."))
        .with_hint("Make smaller values, or raise --statement-memory.")
}

pub fn too_complex(limit: &str) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex to plan")
        .with_detail(format!("Planning it, which computes its constants, took more than {limit}."))
        .with_hint("Nest less, and put long lists of values and large constants in tables.")
}
