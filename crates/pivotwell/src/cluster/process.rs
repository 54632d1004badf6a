//! A node's process. None outlives the cluster: not a paused one, not one that was brought back by
//! hand, and, of those started here, not even if the cluster is killed outright.

use std::fs::OpenOptions;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::layout::Node;

const TIME_TO_STOP: Duration = Duration::from_secs(3);

pub struct Process {
    pid: u32,
    origin: Origin,
}

enum Origin {
    Child(Child),
    /// A child that has been waited for. Its pid may be someone else's by now.
    Ended,
    /// Somebody else ran the node's command, given here as `/proc` shows it.
    Revived(Vec<u8>),
}

impl Process {
    /// The process is killed when the calling thread ends, so call this on the main thread.
    pub fn spawn(
        arguments: &[String],
        variables: &[(&str, String)],
        log: &Path,
    ) -> io::Result<Self> {
        // It has errors in full, and they may quote rows.
        let log = OpenOptions::new().create(true).append(true).mode(0o600).open(log)?;
        let mut command = Command::new(&arguments[0]);
        command.envs(variables.iter().cloned());
        command.args(&arguments[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // SAFETY: `prctl` is one system call, which allocates nothing and takes no lock.
        #[cfg(target_os = "linux")]
        unsafe {
            command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?));
        }
        let child = command.spawn()?;
        Ok(Self { pid: child.id(), origin: Origin::Child(child) })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// How a child ended, the first time that it is found to have.
    pub fn newly_ended(&mut self) -> Option<ExitStatus> {
        let Origin::Child(child) = &mut self.origin else { return None };
        let status = child.try_wait().ok()??;
        self.origin = Origin::Ended;
        Some(status)
    }

    /// Asks, and then insists. SIGTERM would have a worker wait for queries that cannot finish.
    pub async fn stop(&mut self) {
        for signal in [Signal::SIGINT, Signal::SIGKILL] {
            self.signal(signal);
            self.signal(Signal::SIGCONT);
            let deadline = Instant::now() + TIME_TO_STOP;
            while self.is_alive() && Instant::now() < deadline {
                tokio::time::sleep(super::TIME_BETWEEN_LOOKS).await;
            }
        }
    }

    pub fn signal(&mut self, signal: Signal) {
        if self.is_alive() {
            let _ = kill(Pid::from_raw(self.pid as i32), signal);
        }
    }

    fn is_alive(&mut self) -> bool {
        self.newly_ended();
        match &self.origin {
            Origin::Child(_) => true,
            Origin::Ended => false,
            Origin::Revived(line) => command_line(self.pid).as_ref() == Some(line),
        }
    }
}

/// The processes that run a node's exact command, other than `known` ones. The command names this
/// cluster's folder and ports, so it can be no other cluster's.
pub fn find_others(nodes: &[Node], known: &[Process]) -> Vec<Process> {
    let lines: Vec<_> =
        nodes.iter().map(|it| (it.command.join("\0") + "\0").into_bytes()).collect();
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(|pid| known.iter().all(|process| process.pid != *pid))
        .filter_map(|pid| {
            let line = command_line(pid).filter(|line| lines.contains(line))?;
            Some(Process { pid, origin: Origin::Revived(line) })
        })
        .collect()
}

fn command_line(pid: u32) -> Option<Vec<u8>> {
    std::fs::read(format!("/proc/{pid}/cmdline")).ok()
}
