//! Keeps work that waits or computes off the threads that serve sockets, and bounds work on
//! users' values.

use pivotwell_containment::Sandbox;
use pivotwell_protocol::{Error, Result};

const CONVERSION_BYTES: usize = 512 << 20;

/// Runs `work` on a thread of its own, to its end whether or not anyone waits. A panic in it
/// becomes its error.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(Error::internal)?
}

/// Runs `convert`, which turns rows or parameters into another form, and fails if that takes too much
/// memory. Small input proves nothing: a million keys of a dictionary may all stand for one long text.
pub fn bounded<T>(convert: impl FnOnce() -> Result<T>) -> Result<T> {
    Sandbox::new(Some(CONVERSION_BYTES)).enter(convert).unwrap_or_else(|breach| {
        Err(breach.to_error().with_detail("The coordinator was converting rows or parameters."))
    })
}
