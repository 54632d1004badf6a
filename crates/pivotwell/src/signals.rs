//! Requests to stop.

use std::time::Duration;

use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;

#[derive(PartialEq, Eq)]
enum Request {
    /// SIGINT.
    Interrupt,
    /// SIGTERM.
    Terminate,
}

/// Every SIGINT and SIGTERM from now on, even one that comes before it is awaited.
pub struct Requests {
    interrupt: Signal,
    terminate: Signal,
}

impl Requests {
    pub fn new() -> std::io::Result<Self> {
        let interrupt = signal(SignalKind::interrupt())?;
        Ok(Self { interrupt, terminate: signal(SignalKind::terminate())? })
    }

    /// Completes when the node must stop. SIGTERM first lets it drain, until the next request or for
    /// at most `time`.
    pub async fn drain(mut self, draining: &CancellationToken, time: Duration) {
        if self.next().await == Request::Terminate {
            draining.cancel();
            if tokio::time::timeout(time, self.next()).await.is_err() {
                tracing::warn!("leaving after {time:?}, though a query may still need it");
            }
        }
    }

    async fn next(&mut self) -> Request {
        tokio::select! {
            biased;
            _ = self.interrupt.recv() => Request::Interrupt,
            _ = self.terminate.recv() => Request::Terminate,
        }
    }
}

/// Completes on the first request of either kind.
pub fn stop_requested() -> std::io::Result<impl Future<Output = ()>> {
    let mut requests = Requests::new()?;
    Ok(async move {
        requests.next().await;
    })
}
