//! A node's standard error, when that is a pipe, a socket or a terminal.
//!
//! Whoever reads it may stop reading, and the node must go on. So a thread of its own writes the
//! lines. A caller waits briefly for that, lest a crash take its last words, and not at all while the
//! reader is behind. Lines that find the queue full are left out.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::time::Duration;

use tracing_subscriber::fmt::writer::BoxMakeWriter;

const MOST_QUEUED_LINES: usize = 1024;
const LONGEST_WAIT: Duration = Duration::from_millis(100);

struct QueuedLog {
    /// Each line's sender is dropped once it has been written.
    queue: SyncSender<(Vec<u8>, Sender<()>)>,
    is_behind: Arc<AtomicBool>,
}

pub fn standard_error() -> io::Result<BoxMakeWriter> {
    let mut output = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() {
        return Ok(BoxMakeWriter::new(io::stderr));
    }
    let (queue, lines) = sync_channel(MOST_QUEUED_LINES);
    let log = QueuedLog { queue, is_behind: Arc::default() };
    let is_behind = log.is_behind.clone();
    std::thread::Builder::new().name("log".into()).spawn(move || {
        while let Ok(first) = lines.recv() {
            for (line, _written) in std::iter::once(first).chain(lines.try_iter()) {
                // A node whose log has no reader or no room goes on working.
                let _ = output.write_all(&line);
            }
            is_behind.store(false, Relaxed);
        }
    })?;
    Ok(BoxMakeWriter::new(Arc::new(log)))
}

impl Write for &QueuedLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (written, waiting) = channel();
        if self.queue.try_send((line.into(), written)).is_ok()
            && !self.is_behind.load(Relaxed)
            && waiting.recv_timeout(LONGEST_WAIT) == Err(RecvTimeoutError::Timeout)
        {
            self.is_behind.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
