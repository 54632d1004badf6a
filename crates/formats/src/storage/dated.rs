//! One-line files that hold the time of their own writing, and so show if they have been put back.
//!
//! A copy gets a later time of change from the kernel, which no program can set. A snapshot of a whole
//! disk keeps that time, and is not noticed.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const TIME_TO_WRITE: Duration = Duration::from_millis(20);
/// A write that is held up for longer is made again, so often.
const WRITES: usize = 3;

/// Overwrites the file with the `line` for the present time, and does not sync it. The line must lie
/// within one sector, so that a crash leaves the old one or the new.
pub fn write(file: &File, line: impl Fn(Duration) -> String) -> io::Result<()> {
    for _ in 0..WRITES {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let line = line(now);
        file.write_all_at(line.as_bytes(), 0)?;
        file.set_len(line.len() as u64)?;
        if is_untouched(&file.metadata()?, now) {
            break;
        }
    }
    Ok(())
}

/// Whether the file was last changed at the time that its line says.
pub fn is_untouched(file: &impl MetadataExt, written: Duration) -> bool {
    Duration::new(file.ctime() as u64, file.ctime_nsec() as u32) <= written + TIME_TO_WRITE
}
