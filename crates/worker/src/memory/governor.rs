//! Decides who gets memory, and who gives way.
//!
//! When memory is short, in this order:
//!
//! 1. Stored outputs go to disk.
//! 2. The one who asked is refused, and spills. If it has less than its fair share, the attempt
//!    that has most is made to spill too, by refusing its next request.
//! 3. One who cannot spill, or anyone while the process is past the stop line, fails. Its attempt
//!    starts again with the worker to itself.

use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use pivotwell_containment::budget as process;
use pivotwell_exchange::OutputStore;
use pivotwell_protocol::Bytes;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use super::pool::refusal;
use super::{Budget, Pool};

/// Later attempts queue behind one that waits to be alone, so it gives up after this long.
const PATIENCE: Duration = Duration::from_secs(15);
/// One that waits to be alone may have been short only through another's fault. After this long
/// behind a long call, it is worth finding out.
const WAIT_BEFORE_STANDING: Duration = Duration::from_millis(500);
/// How often an attempt that waits for a seat looks whether it may stand instead.
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// When no seat has changed hands for so long, a user who has none here goes on without.
const JAMMED_AFTER: Duration = Duration::from_secs(2);
/// The coordinators bound how many users have tasks here, and take those places back. A bound of
/// the worker's own would leave some of the tasks waiting for good.
const MOST_EXTRA_TASKS: usize = Semaphore::MAX_PERMITS;

pub struct Governor {
    pub budget: Budget,
    pool: Arc<Pool>,
    store: OutputStore,
    broadcast_bytes: AtomicUsize,
    seats: Arc<Semaphore>,
    /// For attempts that run with no seat, beside a long call that keeps them from one.
    standing_room: Arc<Semaphore>,
    /// The same for users whom the attempts of others keep from one, however often those yield.
    extra_room: Arc<Semaphore>,
    last_seated: Mutex<Instant>,
    intrusions: AtomicUsize,
    shares: Mutex<Vec<Weak<Share>>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Company {
    Others,
    Alone,
}

/// The right to run one attempt.
pub struct Seat {
    pub company: Company,
    /// What the attempt's operators reserve from.
    pub pool: Arc<dyn MemoryPool>,
    _permit: Option<OwnedSemaphorePermit>,
}

/// The memory of one broadcast table or filter.
pub struct Grant {
    governor: Arc<Governor>,
    bytes: usize,
}

impl Governor {
    pub fn new(pool: Arc<Pool>, store: OutputStore) -> Self {
        Self {
            budget: pool.budget,
            seats: Arc::new(Semaphore::new(pool.budget.seats)),
            standing_room: Arc::new(Semaphore::new(pool.budget.seats)),
            pool,
            store,
            broadcast_bytes: AtomicUsize::new(0),
            extra_room: Arc::new(Semaphore::new(MOST_EXTRA_TASKS)),
            last_seated: Mutex::new(Instant::now()),
            intrusions: AtomicUsize::new(0),
            shares: Mutex::default(),
        }
    }

    /// Waits for a seat, in the order of arrival. The caller must hold no other. It goes on
    /// without one as soon as it `may_stand`, or once other users are seen to keep theirs for good.
    pub async fn admit(
        self: &Arc<Self>,
        user: &str,
        wanted: Company,
        may_stand: impl Fn() -> bool,
    ) -> Seat {
        let standing = async {
            if wanted == Company::Alone {
                tokio::time::sleep(WAIT_BEFORE_STANDING).await;
            }
            while !may_stand() {
                tokio::time::sleep(TIME_BETWEEN_LOOKS).await;
            }
            self.standing_room.clone().acquire_owned().await
        };
        let extra = async {
            if wanted == Company::Alone {
                tokio::time::sleep(PATIENCE).await;
            }
            while !self.shuts_out(user) {
                tokio::time::sleep(TIME_BETWEEN_LOOKS).await;
            }
            self.extra_room.clone().acquire_owned().await
        };
        let (company, permit) = tokio::select! {
            biased;
            seated = self.wait_for_seat(wanted) => { *self.last_seated.lock() = Instant::now(); seated }
            room = standing => (Company::Others, room),
            room = extra => (Company::Others, room),
        };
        let (held, must_spill) = Default::default();
        let share = Arc::new(Share {
            governor: self.clone(),
            user: user.into(),
            company,
            held,
            must_spill,
        });
        let mut shares = self.shares.lock();
        shares.retain(|share| share.strong_count() > 0);
        shares.push(Arc::downgrade(&share));
        Seat { company, pool: share, _permit: permit.ok() }
    }

    fn shuts_out(&self, user: &str) -> bool {
        let is_own = |share: &Weak<Share>| share.upgrade().is_some_and(|it| *it.user == *user);
        self.last_seated.lock().elapsed() >= JAMMED_AFTER && !self.shares.lock().iter().any(is_own)
    }

    async fn wait_for_seat(
        &self,
        wanted: Company,
    ) -> (Company, Result<OwnedSemaphorePermit, AcquireError>) {
        let all = self.seats.clone().acquire_many_owned(self.budget.seats as u32);
        if wanted == Company::Alone
            && let Ok(permit) = tokio::time::timeout(PATIENCE, all).await
        {
            process::await_freed_pages();
            process::forget_code();
            return (Company::Alone, permit);
        }
        (Company::Others, self.seats.clone().acquire_owned().await)
    }

    pub fn has_anyone_standing(&self) -> bool {
        self.standing_room.available_permits() < self.budget.seats
            || self.extra_room.available_permits() < MOST_EXTRA_TASKS
    }

    /// It grows whenever an attempt that has company takes more than the least. If it does so while
    /// another is to be alone, that one has not had all the memory.
    pub fn intrusions(&self) -> usize {
        self.intrusions.load(Relaxed)
    }

    /// Memory for a broadcast, or else how much it could have had.
    pub fn grant(self: &Arc<Self>, wanted: Bytes) -> Result<Grant, Bytes> {
        let (bytes, limit) = (wanted.0 as usize, self.budget.broadcasts());
        let before = self.broadcast_bytes.fetch_update(Relaxed, Relaxed, |held| {
            held.checked_add(bytes).filter(|&sum| sum <= limit)
        });
        before.map_err(|held| Bytes(limit.saturating_sub(held) as u64))?;
        self.take(bytes, self.budget.pool).map_err(|missing| {
            self.broadcast_bytes.fetch_sub(bytes, Relaxed);
            Bytes(bytes.saturating_sub(missing) as u64)
        })?;
        Ok(Grant { governor: self.clone(), bytes })
    }

    /// As [`Pool::take`], but moves stored outputs to disk if that makes the room.
    fn take(&self, bytes: usize, ceiling: usize) -> Result<(), usize> {
        let Err(missing) = self.pool.take(bytes, ceiling) else { return Ok(()) };
        if missing as u64 > self.store.memory_bytes().0 {
            return Err(missing);
        }
        self.evict(missing + self.budget.floor());
        self.pool.take(bytes, ceiling)
    }

    /// Whether attempts may go on at all.
    fn is_safe(&self) -> bool {
        let safe = || !process::is_past(self.budget.stop_line);
        safe() || {
            self.evict(self.budget.pool);
            safe()
        }
    }

    fn evict(&self, bytes: usize) {
        if let Err(cause) = self.store.evict(Bytes(bytes as u64)) {
            tracing::debug!(%cause, "stored outputs stay in memory");
        }
    }

    /// Has the largest attempt spill, if it is above its fair share and `needy` is below.
    fn even_out(&self, needy: &Share) {
        let shares: Vec<_> = self.shares.lock().iter().filter_map(Weak::upgrade).collect();
        let fair = self.budget.open() / shares.len().max(1);
        let largest = shares.iter().max_by_key(|share| share.held.load(Relaxed));
        if let Some(largest) = largest.filter(|largest| largest.held.load(Relaxed) > fair)
            && needy.held.load(Relaxed) < fair / 2
        {
            largest.must_spill.store(true, Relaxed);
        }
    }
}

impl Grant {
    /// Makes it what the broadcast turned out to need.
    pub fn settle(&mut self, size: Bytes) {
        let Governor { pool, broadcast_bytes, .. } = &*self.governor;
        let before = std::mem::replace(&mut self.bytes, size.0 as usize);
        pool.force(self.bytes);
        pool.give_back(before);
        broadcast_bytes.fetch_add(self.bytes, Relaxed);
        broadcast_bytes.fetch_sub(before, Relaxed);
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.settle(Bytes(0));
    }
}

/// One attempt's view of the pool.
struct Share {
    governor: Arc<Governor>,
    user: Box<str>,
    company: Company,
    held: AtomicUsize,
    must_spill: AtomicBool,
}

/// DataFusion's aggregates double their tables before they ask, and copy them to spill. Its sorts
/// need as much again to merge what they hold. Both pay for that in advance.
fn cost(reservation: &MemoryReservation, bytes: usize) -> usize {
    bytes.saturating_mul(match reservation.consumer().name() {
        name if name.contains("Aggregate") => 3,
        name if name.starts_with("ExternalSorter[") => 2,
        _ => 1,
    })
}

impl Share {
    /// A sort that the full line has stopped needs a few batches more to merge what it spills. When
    /// it is alone, refusing those would fail the query, so they may come out of the first margin.
    fn is_last_resort(&self, reservation: &MemoryReservation, bytes: usize) -> bool {
        self.company == Company::Alone
            && !reservation.consumer().can_spill()
            && reservation.size().saturating_add(bytes) <= 2 * self.governor.budget.floor()
    }
}

impl MemoryPool for Share {
    fn name(&self) -> &str {
        "attempt"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        let cost = cost(reservation, bytes);
        self.held.fetch_add(cost, Relaxed);
        self.governor.pool.force(cost);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        let cost = cost(reservation, bytes);
        self.held.fetch_sub(cost, Relaxed);
        self.governor.pool.give_back(cost);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let (governor, budget) = (&self.governor, &self.governor.budget);
        if reservation.size().saturating_add(bytes) <= budget.floor() {
            let granted = governor.is_safe().then(|| self.grow(reservation, bytes));
            return granted.ok_or_else(|| refusal(reservation, bytes));
        }
        let can_spill = reservation.consumer().can_spill();
        // One that holds nothing has just spilled, and could not go on with less.
        let can_spill = can_spill && reservation.size() > 0;
        if can_spill && self.must_spill.swap(false, Relaxed) {
            return Err(refusal(reservation, bytes));
        }
        let cost = cost(reservation, bytes);
        if self.is_last_resort(reservation, bytes) && process::excess(cost, budget.stop_line) == 0 {
            self.grow(reservation, bytes);
            return Ok(());
        }
        let ceiling = match self.company {
            _ if can_spill => budget.open(),
            Company::Others => budget.with_slack(),
            Company::Alone => budget.full_line,
        };
        if governor.take(cost, ceiling).is_err() {
            governor.even_out(self);
            return Err(refusal(reservation, bytes));
        }
        self.held.fetch_add(cost, Relaxed);
        governor.intrusions.fetch_add(usize::from(self.company == Company::Others), Relaxed);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.held.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.governor.pool.memory_limit()
    }
}

impl fmt::Debug for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} by this attempt, {}", Bytes(self.reserved() as u64), self.governor.pool)
    }
}
