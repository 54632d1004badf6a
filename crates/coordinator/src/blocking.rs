//! Keeps work that waits or computes off the threads that serve sockets.

use pivotwell_protocol::{Error, Result};

/// Runs `work` on a thread of its own, to its end whether or not anyone waits. A panic in it
/// becomes its error.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}
