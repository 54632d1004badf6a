//! Threads that wait for the catalog or for a [sandbox](crate::sandbox), apart from those that serve
//! sockets.
//!
//! Each piece of work has a thread to itself, so a slow one delays nobody. That thread has a stack as
//! large as a sandbox's, so it can read again the definition of a table or a view that one has read.

use pivotwell_protocol::{Error, Result};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;

use crate::sandbox::STACK_BYTES;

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
        let sockets = self.sockets.clone();
        let task =
            self.pool.as_ref().map(|pool| pool.spawn_blocking(move || sockets.block_on(work)));
        async move {
            let task = task.ok_or_else(|| Error::internal("the planning threads have stopped"))?;
            task.await.map_err(Error::internal)?
        }
    }

    /// Like [`Self::finish`], but `work` ends soon after nobody wants its result.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let unwanted = CancellationToken::new();
        let _wanted = unwanted.clone().drop_guard();
        let not_wanted = || Error::internal("nobody waits for this work");
        self.finish(async move { unwanted.run_until_cancelled(work).await.ok_or_else(not_wanted)? })
            .await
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
