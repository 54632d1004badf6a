//! Bounds the memory that a coordinator spends on decoding a table's manifests, checkpoints and delete files.
//!
//! They are compressed, so a few bytes can stand for any number. A file may take a multiple of its
//! size. Beyond that, all files of one version of a table draw on one reserve, for good.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pivotwell_containment::{Breach, Sandbox};
use pivotwell_protocol::{Error, Result, SqlState};

const LEAST_BYTES: usize = 1 << 20;
const BYTES_A_BYTE: usize = 128;
const MOST_BYTES: usize = 1 << 30;
const RESERVE_BYTES: usize = 512 << 20;

/// How much of it is taken.
#[derive(Clone, Default)]
pub struct Reserve(Arc<AtomicUsize>);

impl Reserve {
    /// Runs `work` on a file of `size` bytes. What it returns is taken to be kept.
    pub async fn decode<T: Send + 'static>(
        &self,
        location: &str,
        size: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let own = (LEAST_BYTES + size * BYTES_A_BYTE).min(MOST_BYTES);
        let (all, drawn) = (self.0.clone(), Arc::<AtomicUsize>::default());
        let sandbox = Sandbox::metered({
            let (all, drawn) = (all.clone(), drawn.clone());
            move |held| {
                let more = held.saturating_sub(own + drawn.load(Relaxed));
                let grown = |all: usize| all.checked_add(more).filter(|it| *it <= RESERVE_BYTES);
                let is_granted = all.fetch_update(Relaxed, Relaxed, grown).is_ok();
                drawn.fetch_add(if is_granted { more } else { 0 }, Relaxed);
                is_granted
            }
        });
        let outcome = tokio::task::spawn_blocking(move || {
            // The refusal may have been caught, and taken for damage.
            let outcome =
                sandbox.enter(work).and_then(|it| sandbox.take_breach().map_or(Ok(it), Err));
            let kept = outcome.as_ref().map_or(0, |_| sandbox.held().saturating_sub(own));
            all.fetch_sub(drawn.load(Relaxed).saturating_sub(kept), Relaxed);
            outcome
        });
        outcome.await.map_err(Error::internal)?.map_err(|breach| match breach {
            Breach::Memory { .. } => {
                let message = format!("{location} would take too much memory to decode");
                Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                    .with_hint("Rewrite the table's manifests, or compact it.")
            }
            other => Error::new(SqlState::DATA_CORRUPTED, format!("{location} cannot be decoded"))
                .with_detail(other.to_error().message),
        })
    }
}
