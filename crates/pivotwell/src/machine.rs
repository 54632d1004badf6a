//! What this machine has for a node: its name, cores, memory, disk and open files.

use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use pivotwell_protocol::Bytes;

pub fn host_name() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/hostname").ok().map(|name| name.trim().into())
}

pub fn cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

/// The machine's, or the container's.
pub fn memory() -> Option<Bytes> {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let machine_kib = read("/proc/meminfo").split_whitespace().nth(1).map(str::parse);
    let machine = machine_kib.and_then(Result::ok).map(Bytes::kib);
    let limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    let container = limits.into_iter().filter_map(|path| read(path).trim().parse().ok().map(Bytes));
    container.chain(machine).min()
}

/// Three quarters of the memory. The rest caches files.
pub fn memory_for_workers() -> Result<Bytes> {
    let least =
        memory().ok_or_else(|| anyhow!("this machine's memory is unknown: give a budget"))?;
    Ok(Bytes(least.0 / 4 * 3))
}

/// Three quarters of what is free on the disk that holds `dir`.
pub fn disk_for_workers(dir: &Path) -> Result<Bytes> {
    let disk = std::fs::create_dir_all(dir).and_then(|()| Ok(nix::sys::statvfs::statvfs(dir)?));
    let disk = disk.with_context(|| format!("could not use {}", dir.display()))?;
    Ok(Bytes(disk.blocks_available() as u64 * disk.fragment_size() as u64 / 4 * 3))
}

/// A node holds a socket for every other, and the usual limit is 1,024.
pub fn allow_many_open_files() {
    let raised = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
    if let Err(error) = raised {
        tracing::warn!(%error, "the limit on open files could not be raised");
    }
}
