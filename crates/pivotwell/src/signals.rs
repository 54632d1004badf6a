//! The request to stop.

use tokio::signal::unix::{SignalKind, signal};

/// Completes on the first SIGINT or SIGTERM from now on, even one that comes before it is awaited.
pub fn stop_requested() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
