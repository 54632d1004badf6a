//! Finds out why a thread that was in a turn did not compute: its disk, or a core that others had.
//!
//! It asks the system only after such a stall, so a turn that has its core to itself pays nothing.

use std::cell::Cell;
use std::io::Read;

/// A shorter stall is put down to the core without asking.
const SHORTEST_NANOS: u64 = 100_000;

thread_local! {
    /// The blocks that this thread had read and written when it last asked.
    static BLOCKS: Cell<i64> = const { Cell::new(0) };
    /// How much of its time in the system's run queue has been accounted for.
    static QUEUED: Cell<u64> = const { Cell::new(0) };
}

/// How many of the `stalled` nanoseconds that the calling thread has just lost were on disk.
pub(super) fn on_disk(stalled: u64) -> u64 {
    let used_disk = stalled >= SHORTEST_NANOS && {
        let blocks = blocks();
        BLOCKS.replace(blocks) != blocks
    };
    let before = QUEUED.get();
    if !used_disk {
        QUEUED.set(before + stalled);
        return 0;
    }
    let queued = time_in_run_queue().unwrap_or(before);
    QUEUED.set(queued);
    stalled.saturating_sub(queued.saturating_sub(before))
}

#[cfg(target_os = "linux")]
fn blocks() -> i64 {
    use nix::sys::resource::{UsageWho, getrusage};
    getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |it| it.block_reads() + it.block_writes())
}

#[cfg(not(target_os = "linux"))]
fn blocks() -> i64 {
    0
}

/// It allocates nothing, since an attempt's allocations can be refused.
fn time_in_run_queue() -> Option<u64> {
    let mut text = [0; 64];
    let length = std::fs::File::open("/proc/thread-self/schedstat").ok()?.read(&mut text).ok()?;
    std::str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
}
