//! What a query must have in the catalog before it goes on, and what lets another owner go on.
//!
//! The planner and the ledger are deterministic, so the journal holds only their inputs, as
//! [`Entry`]s, and nothing reaches the planner but through `QueryExecution::enter`. Any prefix of
//! the journal replays to a state that the query was really in.
//!
//! A save is asked for at once after a pivot or a release, and otherwise now and then. No task
//! starts while a pivot is unsaved, and no page goes out before its release is saved. Nothing else
//! waits, and no other query.
//!
//! A catalog can lose saves that it has confirmed, as at a failover. So each save begins with a hash
//! of the one before it, and each page goes out with the hash of the latest, its [`Checkpoint`].

use std::borrow::Cow;
use std::time::Duration;

use pivotwell_planner::{PlannedSlice, Stage};
use pivotwell_protocol::{
    Adaptation, AttemptId, Bytes, Checkpoint, Counts, Error, ExchangeId, Finished, JoinId, Rows,
    Save, StageId, Totals, WantedKeys, WorkerId,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::execution::ParkingRecord;

/// A takeover computes again what was committed in at most this long.
const TIME_BETWEEN_SAVES: Duration = Duration::from_millis(500);

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    Started,
    StartedOver,
    Counted {
        stage: StageId,
        slice: usize,
        counts: Cow<'a, Counts>,
    },
    /// The planner was asked for more slices of a long scan, with this [stretch](crate::stretch).
    Cut(StageId, f32),
    Refused {
        join: JoinId,
        needed: Bytes,
        available: Bytes,
    },
    Committed {
        commit: Commit,
        address: Cow<'a, str>,
        finished: Cow<'a, Finished>,
    },
    /// The attempt holds a second copy of an output.
    Copied {
        exchange: ExchangeId,
        position: usize,
        attempt: AttemptId,
        address: Cow<'a, str>,
    },
    /// All owners together have waited this long for the attempt's output.
    Waited {
        attempt: AttemptId,
        time: Duration,
    },
    /// A lost page of which the client had nothing was computed again.
    Replaced {
        lost: AttemptId,
        by: AttemptId,
    },
    Consumed(Rows),
    /// Ends each save. A replay that has another digest here has gone astray.
    Checked {
        digest: u64,
        attempts_retried: u64,
    },
    /// Some attempt has spilled, which may never commit or be counted.
    Spilled {
        stage: StageId,
        join: JoinId,
        bytes: Bytes,
    },
    LookupOutgrown,
    /// A task could not do this join in place.
    Scattered {
        stage: StageId,
        slice: usize,
        join: JoinId,
    },
    LookupNeedsFiles(WantedKeys),
    /// The planner had paused, and goes on.
    Continue,
    /// The disks had no room for relays, so the stages that had any read from the writers.
    Bypassed,
    /// A waiting slice would have taken too long.
    Divided {
        stage: StageId,
        slice: usize,
        ways: usize,
    },
    /// The query was parked or resumed.
    Parking(ParkingRecord),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub attempt: AttemptId,
    pub stage: StageId,
    pub slice: usize,
    pub worker: WorkerId,
    pub took: Duration,
}

/// The term that wrote a save.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Author {
    pub epoch: u32,
    /// See [`Owners`](pivotwell_protocol::Owners).
    pub id: u64,
    /// It adopted the query without its client, so the pages that it released went to nobody.
    pub is_adopter: bool,
}

#[derive(Debug, Default)]
pub struct Journal {
    author: Author,
    /// The hash of each save that has been asked for, in order.
    checkpoints: Vec<Checkpoint>,
    /// Whether the query can be taken over. If not, only its pivots and totals are saved.
    recoverable: bool,
    /// A hash of all stages and slices so far, by which a replay is checked.
    digest: u64,
    /// How many saves have been asked for, and how many are durable. The query's origin is number 0.
    asked: u32,
    done: u32,
    entries: Vec<u8>,
    pivots: Vec<(u32, Adaptation)>,
    pivots_logged: u32,
    /// The latest save that something waits for, and the latest with a pivot.
    awaited: u32,
    last_pivot: u32,
    asked_at: Duration,
}

pub fn digest_of_stage(stage: &Stage) -> u64 {
    add_slices(add_to_digest(0, &stage.fragment), &stage.slices)
}

fn add_slices(digest: u64, slices: &[PlannedSlice]) -> u64 {
    slices.iter().fold(digest, |digest, it| add_to_digest(digest, &(&it.slice, &it.positions)))
}

fn add_to_digest(digest: u64, described: &impl Serialize) -> u64 {
    xxh3_64_with_seed(&postcard::to_stdvec(described).unwrap_or_default(), digest)
}

impl Journal {
    pub fn new(recoverable: bool) -> Self {
        Self { recoverable, ..Self::default() }
    }

    pub fn append(&mut self, entry: &Entry<'_>) -> Result<(), Error> {
        if self.recoverable {
            let entries = postcard::to_extend(entry, std::mem::take(&mut self.entries));
            self.entries = entries.map_err(Error::internal)?;
        }
        Ok(())
    }

    pub fn log(&mut self, pivot: Adaptation) {
        self.pivots_logged += 1;
        self.pivots.push((self.pivots_logged, pivot));
        self.last_pivot = self.await_save();
    }

    /// Takes the [`digest_of_stage`] of a stage that is launched.
    pub fn note_launch(&mut self, digest: u64) {
        self.digest = add_to_digest(self.digest, &digest);
    }

    pub fn note_slices(&mut self, slices: &[PlannedSlice]) {
        if self.recoverable {
            self.digest = add_slices(self.digest, slices);
        }
    }

    /// The number of the save that will hold all that has happened so far.
    pub fn await_save(&mut self) -> u32 {
        self.awaited = self.asked + 1;
        self.awaited
    }

    pub fn has_unsaved_pivot(&self) -> bool {
        self.done < self.last_pivot
    }

    pub fn is_awaited(&self) -> bool {
        self.done < self.awaited
    }

    /// The hash of the latest save that is durable.
    pub fn checkpoint(&self) -> Checkpoint {
        self.checkpoints.iter().take(self.done as usize).next_back().copied().unwrap_or_default()
    }

    /// Takes the next save of a replay, and returns its author and its entries. Fails if the catalog
    /// has lost the save before it, or has another in that one's place.
    pub fn read<'a>(&mut self, save: &'a [u8]) -> Result<(Author, &'a [u8]), Error> {
        let ((follows, author), entries): ((Checkpoint, Author), _) =
            postcard::take_from_bytes(save).map_err(Error::internal)?;
        if follows != self.checkpoint() {
            return Err(Error::journal_lost());
        }
        self.checkpoints.push(Checkpoint(xxh3_64(save)));
        self.done += 1;
        Ok((author, entries))
    }

    /// All that has been replayed came from the catalog. `author` writes from here on.
    pub fn caught_up(&mut self, author: Author) {
        let Self { digest, pivots_logged, done, checkpoints, .. } = std::mem::take(self);
        *self = Self {
            author,
            checkpoints,
            digest,
            pivots_logged,
            asked: done,
            done,
            ..Self::new(true)
        };
    }

    /// Makes the next save of the entries since the last.
    fn next_save(&mut self) -> bytes::Bytes {
        let follows = self.checkpoints.last().copied().unwrap_or_default();
        let mut save = postcard::to_stdvec(&(follows, self.author)).unwrap_or_default();
        save.extend(std::mem::take(&mut self.entries));
        self.checkpoints.push(Checkpoint(xxh3_64(&save)));
        save.into()
    }

    /// Whether something waits for a save that has not been asked for, or entries have grown old.
    pub fn is_save_due(&mut self, now: Duration) -> bool {
        if self.entries.is_empty() {
            self.asked_at = now;
        }
        let stale = self.done == self.asked && now > self.asked_at + TIME_BETWEEN_SAVES;
        self.awaited > self.asked || stale
    }

    /// Takes the entries and pivots since the last save.
    pub fn take_save(&mut self, totals: Totals) -> Save {
        self.asked += 1;
        Save {
            journal: self.recoverable.then(|| (self.asked, self.next_save())),
            pivots: std::mem::take(&mut self.pivots),
            totals,
        }
    }

    /// The oldest unanswered save has become durable.
    pub fn saved(&mut self) {
        self.done += 1;
    }

    pub fn is_durable(&self, save: u32) -> bool {
        save <= self.done
    }

    pub fn has_no_save(&self) -> bool {
        self.asked == 0
    }

    pub fn is_recoverable(&self) -> bool {
        self.recoverable
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }
}
