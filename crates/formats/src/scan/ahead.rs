//! Keeps the row groups of a slice coming, so that decoding seldom waits for the network.
//!
//! ```text
//!   pieces -> opening (footers in flight) -> groups (pruned; bytes in flight) -> the decoder
//! ```
//!
//! - Row groups come out in the order of the pieces.
//! - Bytes are reserved before they are asked for. A refusal only makes the look ahead shorter.
//!   A row group that cannot be held even alone comes out with nothing fetched.
//! - A near file is opened only when its turn has come, and nothing of it is read ahead.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done, try_join_all};
use pivotwell_protocol::{Failure, FileRows};

use super::binding::Stored;
use super::files::{Files, OpenFile};
use super::prune::{Pruner, Wanted};
use super::{kept, requests};
use pivotwell_runtime::failure::raise;

/// How many far files may be open before their turn.
const MOST_FILES_AHEAD: usize = 48;

/// The bytes in flight or waiting, and the share of the pool that they may take.
const WINDOW_BYTES: Range<usize> = 2 << 20..64 << 20;
const WINDOWS_IN_POOL: usize = 32;
/// One row group alone may take more than a window.
const LARGEST_GROUPS_IN_POOL: usize = 8;

type Pruned = (OpenFile, Vec<Wanted>);
type Pending<T> = MaybeDone<BoxFuture<'static, T>>;

pub(super) struct Ahead {
    files: Arc<Files>,
    stored: Arc<Stored>,
    pruner: Arc<Pruner>,
    /// The fields that are decoded.
    used: Vec<usize>,
    pieces: VecDeque<FileRows>,
    opening: VecDeque<Pending<Result<Pruned>>>,
    groups: VecDeque<Group>,
    last_was_near: bool,
    keeps: bool,
    /// For all groups, and for the one that was given out last.
    reservation: MemoryReservation,
    given_bytes: usize,
    pool_bytes: usize,
}

struct Group {
    file: OpenFile,
    wanted: Wanted,
    needed: Vec<Range<u64>>,
    requests: Vec<Range<u64>>,
    /// Set once the bytes are reserved and asked for.
    answers: Option<Pending<Result<Vec<Bytes>, Failure>>>,
}

impl Group {
    fn bytes(&self) -> usize {
        self.requests.iter().map(|range| (range.end - range.start) as usize).sum()
    }
}

impl Ahead {
    pub fn new(
        (files, stored): (Arc<Files>, Arc<Stored>),
        pieces: VecDeque<FileRows>,
        pruner: Pruner,
        used: Vec<usize>,
        reservation: MemoryReservation,
        pool_bytes: usize,
        is_by_keys: bool,
    ) -> Self {
        let (opening, groups, last_was_near, given_bytes) = Default::default();
        Self {
            keeps: kept::is_worth_keeping(pieces.iter(), is_by_keys),
            files,
            stored,
            pruner: Arc::new(pruner),
            used,
            pieces,
            opening,
            groups,
            last_was_near,
            reservation,
            given_bytes,
            pool_bytes,
        }
    }

    /// The next row group. The one before it must have been dropped.
    pub fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<(OpenFile, Wanted)>>> {
        self.reservation.shrink(std::mem::take(&mut self.given_bytes));
        self.advance(cx)?;
        let Some(next) = self.groups.front_mut() else {
            if self.opening.is_empty() && self.pieces.is_empty() {
                return Poll::Ready(Ok(None));
            }
            if self.opening.is_empty() {
                cx.waker().wake_by_ref();
            }
            return Poll::Pending;
        };
        let mut fetched = Vec::new();
        if let Some(answers) = &mut next.answers {
            std::task::ready!(answers.poll_unpin(cx));
            fetched = take(answers).transpose().map_err(raise)?.unwrap_or_default();
            self.given_bytes = next.bytes();
        }
        Poll::Ready(Ok(self.groups.pop_front().map(
            |Group { file, wanted, needed, requests, .. }| {
                let file = file.holding(requests.iter().map(|range| range.start).zip(fetched));
                if self.keeps {
                    self.files.kept.put(&file.handle, &needed);
                }
                (file, wanted)
            },
        )))
    }

    /// Whether [`Self::advance`] may find something to do before the next row group is taken.
    pub fn awaits_footers(&self) -> bool {
        !self.opening.is_empty()
    }

    /// Starts whatever can be started, and waits for nothing.
    pub fn advance(&mut self, cx: &mut Context<'_>) -> Result<()> {
        for _ in 0..MOST_FILES_AHEAD {
            let most = if self.last_was_near { 1 } else { MOST_FILES_AHEAD };
            if self.opening.len() + self.groups.len() >= most {
                break;
            }
            let Some(piece) = self.pieces.pop_front() else { break };
            let (handle, files, stored) =
                (self.files.handle(&piece.file)?, self.files.clone(), self.stored.clone());
            self.last_was_near = handle.ranges().is_near();
            let pruner = self.pruner.clone();
            let open = async move {
                let file = files.open(handle, &stored).await?;
                let wanted = pruner.look_up(&file, pruner.wanted(&file, &piece)?).await?;
                Ok((file, wanted))
            };
            self.opening.push_back(maybe_done(open.boxed()));
        }
        self.opening.iter_mut().for_each(|open| _ = open.poll_unpin(cx));
        while let Some(open) = self.opening.front_mut()
            && let Some((file, groups)) = take(open).transpose()?
        {
            for wanted in groups {
                let needed = requests::needed(&file, &wanted, &self.used);
                let looks = self.keeps && !file.handle.has_any();
                let kept = looks.then(|| self.files.kept.get(file.handle.file(), &needed));
                let file = file.holding(kept.flatten().unwrap_or_default());
                let requests = requests::to_get(&needed, &file);
                self.groups.push_back(Group { file, wanted, needed, requests, answers: None });
            }
            self.opening.pop_front();
        }
        self.ask();
        Ok(())
    }

    fn ask(&mut self) {
        let window =
            (self.pool_bytes / WINDOWS_IN_POOL).clamp(WINDOW_BYTES.start, WINDOW_BYTES.end);
        let largest = window.max(self.pool_bytes / LARGEST_GROUPS_IN_POOL);
        let unasked = |group: &&mut Group| group.answers.is_none() && !group.requests.is_empty();
        for group in self.groups.iter_mut().filter(unasked) {
            let (held, bytes) = (self.reservation.size(), group.bytes());
            // Two row groups at once are the least with which fetching and decoding overlap.
            let room = if held == self.given_bytes { largest } else { window };
            if held + bytes > room || self.reservation.try_grow(bytes).is_err() {
                return;
            }
            let reads = group.requests.iter().map(|it| group.file.handle.ranges().read(it.clone()));
            group.answers = Some(maybe_done(try_join_all(reads.collect::<Vec<_>>()).boxed()));
        }
    }
}

fn take<T>(pending: &mut Pending<T>) -> Option<T> {
    let done = matches!(pending, MaybeDone::Done(_));
    match done.then(|| std::mem::replace(pending, MaybeDone::Gone)) {
        Some(MaybeDone::Done(output)) => Some(output),
        _ => None,
    }
}
