//! The order and the pace at which committed result slices go to the client.
//!
//! Each is released once. A client that does not read holds back the slices of its own result, and
//! nothing else.

use std::collections::BTreeMap;

use pivotwell_protocol::{AttemptId, Bytes, Size, WorkerId};

/// No more of a result is begun while this much of it waits for the client.
const WINDOW: Bytes = Bytes::mib(32);

#[derive(Clone, Copy, Debug)]
pub struct Page {
    pub attempt: AttemptId,
    pub holder: WorkerId,
    pub size: Size,
}

#[derive(Debug, Default)]
pub struct Releases {
    /// Of an ordered result: the slice that is due, and the later ones that have committed.
    due: usize,
    early: BTreeMap<usize, Page>,
    unconsumed: BTreeMap<AttemptId, Page>,
}

impl Releases {
    /// Takes a committed slice, with its place if the result is ordered. Returns those now due.
    pub fn add(&mut self, place: Option<usize>, page: Page) -> Vec<Page> {
        let mut released = Vec::new();
        match place {
            None => released.push(page),
            Some(place) => drop(self.early.insert(place, page)),
        }
        while let Some(page) = self.early.remove(&self.due) {
            released.push(page);
            self.due += 1;
        }
        released.retain(|page| page.size.rows.0 > 0);
        self.unconsumed.extend(released.iter().map(|page| (page.attempt, *page)));
        released
    }

    pub fn consume(&mut self, attempt: AttemptId) -> Option<Page> {
        self.unconsumed.remove(&attempt)
    }

    /// Whether a slice of the result may begin. The one that is due never waits for later ones.
    /// `collecting` is what has finished and is still on its way to the coordinator.
    pub fn admits(&self, slice: usize, collecting: Bytes) -> bool {
        fn bytes<K>(pages: &BTreeMap<K, Page>) -> Bytes {
            pages.values().map(|page| page.size.bytes).sum()
        }
        collecting + bytes(&self.unconsumed) < WINDOW
            && (slice <= self.due || bytes(&self.early) < WINDOW)
    }
}
