//! Bounds the files that all statements together have listed and not yet handed to their queries.
//!
//! Nobody knows how long a listing is before it ends, so its files are counted as they are found. One that
//! finds no room drops what it has and starts again in its turn, in which it may have any length.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use pivotwell_protocol::{Error, Result};

/// A listing of no more files than this never waits.
const FEW_FILES: usize = 4096;

/// Like the memory that it stands for, it is the process's. A file takes up to 1 KiB.
pub static LISTING_ROOM: ListingRoom = ListingRoom::new(1 << 20);

pub struct ListingRoom {
    most: usize,
    taken: AtomicUsize,
    turn: tokio::sync::Mutex<()>,
}

/// The files of one listing. They count until this is dropped.
pub struct FileTally {
    room: &'static ListingRoom,
    files: AtomicUsize,
    has_turn: bool,
    was_refused: AtomicBool,
}

impl ListingRoom {
    const fn new(most: usize) -> Self {
        Self { most, taken: AtomicUsize::new(0), turn: tokio::sync::Mutex::const_new(()) }
    }

    /// Runs `list` once or twice. The tally is to be kept with the result.
    pub async fn run<T, Listing: Future<Output = Result<T>>>(
        &'static self,
        list: impl Fn(Arc<FileTally>) -> Listing,
    ) -> Result<(T, Arc<FileTally>)> {
        let mut turn = None;
        loop {
            let (has_turn, (files, was_refused)) = (turn.is_some(), Default::default());
            let tally = Arc::new(FileTally { room: self, files, has_turn, was_refused });
            match list(tally.clone()).await {
                _ if tally.was_refused.load(Relaxed) => drop(tally),
                listed => return Ok((listed?, tally)),
            }
            turn = Some(self.turn.lock().await);
        }
    }
}

impl FileTally {
    /// The listing must end if this fails.
    pub fn add(&self, files: usize) -> Result<()> {
        let all = self.room.taken.fetch_add(files, Relaxed) + files;
        let own = self.files.fetch_add(files, Relaxed) + files;
        // One that has nearly all of the room would gain nothing by waiting.
        let is_alone = all.saturating_sub(own) <= self.room.most / 8;
        if self.has_turn || own <= FEW_FILES || all <= self.room.most || is_alone {
            return Ok(());
        }
        self.was_refused.store(true, Relaxed);
        Err(Error::internal("a listing has no room"))
    }
}

impl Drop for FileTally {
    fn drop(&mut self) {
        self.room.taken.fetch_sub(*self.files.get_mut(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn n17_long_listings_take_turns_and_all_are_whole() {
        static ROOM: ListingRoom = ListingRoom::new(400_000);
        let peak = &AtomicUsize::new(0);
        let list = |tally: Arc<FileTally>| async move {
            for _ in 0..1000 {
                tally.add(1000)?;
                peak.fetch_max(ROOM.taken.load(Relaxed), Relaxed);
                tokio::task::yield_now().await;
            }
            Ok(tally.files.load(Relaxed))
        };
        let listings = (0..20).map(async |_| ROOM.run(list).await.unwrap().0);
        assert_eq!(futures::future::join_all(listings).await, [1_000_000; 20]);
        assert!(peak.load(Relaxed) <= 1_400_000, "{peak:?}");
        assert_eq!(ROOM.taken.load(Relaxed), 0);
    }
}
