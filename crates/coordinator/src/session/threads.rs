//! Threads for parsing, planning and the catalog, apart from those that serve sockets.
//!
//! Each piece of work has a thread to itself, so a slow plan delays nobody, and that thread has a
//! stack for the deepest statement that is accepted. Syntax trees and logical plans never leave
//! these threads, since even dropping one recurses.

use pivotwell_protocol::{Error, Result};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;

use super::supervisor::{Supervisor, not_wanted};

/// Address space, of which only what is used takes memory.
const STACK_BYTES: usize = 128 << 20;
const MAX_THREADS: usize = 4096;

pub struct Threads {
    /// Only its pool of blocking threads is used. `None` only while it is dropped.
    pool: Option<Runtime>,
    sockets: Handle,
}

impl Threads {
    pub fn new() -> Result<Self> {
        let pool = Builder::new_current_thread()
            .thread_name("planning")
            .thread_stack_size(STACK_BYTES)
            .max_blocking_threads(MAX_THREADS)
            .build();
        Ok(Self { pool: Some(pool.map_err(Error::internal)?), sockets: Handle::current() })
    }

    /// Starts `work` at once, and runs it to its end whether or not anyone waits. A panic in it
    /// becomes its error.
    pub fn finish<T, F>(&self, work: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.spawn(work, None)
    }

    /// Like [`Self::finish`], but `work` ends soon after nobody wants its result.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let unwanted = CancellationToken::new();
        let (_wanted, stop) = (unwanted.clone().drop_guard(), unwanted.clone());
        let work = async move { stop.run_until_cancelled(work).await.ok_or_else(not_wanted)? };
        self.spawn(work, Some(unwanted)).await
    }

    fn spawn<T, F>(
        &self,
        work: F,
        unwanted: Option<CancellationToken>,
    ) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let sockets = self.sockets.clone();
        let supervised = move || {
            let mut supervisor = Supervisor::new(unwanted);
            pivotwell_dialect::supervised(move || supervisor.check(), || sockets.block_on(work))
        };
        let task = self.pool.as_ref().map(|pool| pool.spawn_blocking(supervised));
        async move {
            let task = task.ok_or_else(|| Error::internal("the planning threads have stopped"))?;
            task.await.map_err(Error::internal)?
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_fails_only_its_own_work() {
        let threads = Threads::new().unwrap();
        let error = threads.run::<()>(async { panic!("a broken rule") }).await.unwrap_err();
        assert!(error.message.contains("a broken rule"), "{error}");
        assert_eq!(threads.run(async { Ok(1) }).await, Ok(1));
    }
}
