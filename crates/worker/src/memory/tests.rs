use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{Int64Array, RecordBatch};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::future::join_all;
use futures::{FutureExt, poll};
use pivotwell_exchange::OutputStore;
use pivotwell_protocol::{AttemptId, Bytes, ColumnId, ExchangeId, Layout, QueryId, Sink};
use tempfile::TempDir;

use super::*;

fn governor() -> (Arc<Governor>, OutputStore, TempDir) {
    let dir = TempDir::new().unwrap();
    let pool = Arc::new(Pool::new(Budget::new(Bytes::mib(384), 2)));
    let store = OutputStore::new(dir.path(), pool.clone(), pool.budget.outputs()).unwrap();
    (Arc::new(Governor::new(pool, store.clone())), store, dir)
}

fn consumer(pool: &Arc<dyn MemoryPool>, can_spill: bool) -> MemoryReservation {
    MemoryConsumer::new("test").with_can_spill(can_spill).register(pool)
}

/// Grows until it is refused.
fn fill(reservation: &MemoryReservation) {
    while reservation.try_grow(1 << 20).is_ok() {}
}

#[test]
fn the_smallest_budget_can_work_and_uses_fewer_slots() {
    let budget = Budget::new(SMALLEST_BUDGET, 32);
    assert!(budget.slots < 32 && budget.slots * budget.floor() < budget.pool, "{budget:?}");
}

#[tokio::test]
async fn one_who_can_spill_leaves_room_for_one_who_cannot() {
    let (governor, ..) = governor();
    let seat = governor.admit("ann", Company::Others, || false).await;
    let (sort, scan) = (consumer(&seat.pool, true), consumer(&seat.pool, false));
    fill(&sort);
    fill(&scan);
    assert!(scan.size() > governor.budget.floor());
    assert!(sort.size() + scan.size() <= governor.budget.with_slack());
    assert!(consumer(&seat.pool, true).try_grow(governor.budget.floor()).is_ok());
}

#[tokio::test]
async fn a_starved_newcomer_makes_the_largest_holder_spill() {
    let (governor, ..) = governor();
    let seats = [
        governor.admit("ann", Company::Others, || false).await,
        governor.admit("ann", Company::Others, || false).await,
    ];
    let (holder, newcomer) = (consumer(&seats[0].pool, true), consumer(&seats[1].pool, true));
    fill(&holder);
    holder.shrink(4 << 20);
    fill(&newcomer);
    newcomer.free();
    assert!(holder.try_grow(1).is_err(), "though there is room");
    assert!(holder.try_grow(1).is_ok());
}

#[tokio::test]
async fn stored_outputs_give_way() {
    let (governor, store, _dir) = governor();
    let column = ColumnId(0);
    let values = Arc::new(Int64Array::from_iter_values(0..4 << 20));
    let batch = RecordBatch::try_from_iter([(column.to_string(), values as _)]).unwrap();
    let (columns, layout) = (vec![column], Layout::Result);
    let sink = Sink::new(ExchangeId(0), columns, layout);
    let mut writer = store.writer(QueryId(1), AttemptId(0), &sink, &batch.schema(), 1).unwrap();
    writer.push(&batch).unwrap();
    writer.finish().unwrap();
    assert!(store.memory_bytes() >= Bytes::mib(32));

    let seat = governor.admit("ann", Company::Others, || false).await;
    consumer(&seat.pool, false).try_grow(governor.budget.with_slack()).unwrap();
    assert_eq!(store.memory_bytes(), Bytes(0));
}

#[test]
fn broadcasts_share_a_limit_and_give_it_back() {
    let (governor, ..) = governor();
    let limit = Bytes(governor.budget.broadcasts() as u64);
    let mut first = governor.grant(limit).ok().unwrap();
    assert_eq!(governor.grant(Bytes(1)).err(), Some(Bytes(0)));
    first.settle(limit - Bytes(5));
    assert_eq!(governor.grant(Bytes(6)).err(), Some(Bytes(5)));
    drop(first);
    assert!(governor.grant(limit).is_ok());
}

#[tokio::test]
async fn one_who_must_be_alone_waits_for_all_and_is_not_overtaken() {
    let (governor, ..) = governor();
    let running = governor.admit("ann", Company::Others, || false).await;
    let mut alone = governor.admit("ann", Company::Alone, || false).boxed();
    let mut later = governor.admit("ann", Company::Others, || false).boxed();
    assert!(poll!(&mut alone).is_pending() && poll!(&mut later).is_pending());
    drop(running);
    let alone = alone.await;
    assert!(alone.company == Company::Alone && poll!(&mut later).is_pending());
    drop(alone);
    later.await;
}

#[tokio::test]
async fn p13_one_who_took_memory_beside_a_lone_attempt_is_remembered_after_it_has_left() {
    let (governor, ..) = governor();
    let alone = governor.admit("ann", Company::Alone, || false).await;
    let (before, enough) = (governor.intrusions(), 2 * governor.budget.floor());
    consumer(&alone.pool, true).try_grow(enough).unwrap();
    assert_eq!(governor.intrusions(), before);

    let standing = governor.admit("bob", Company::Others, || true).await;
    consumer(&standing.pool, true).try_grow(enough).unwrap();
    drop(standing);
    assert!(!governor.has_anyone_standing() && governor.intrusions() > before);
}

#[tokio::test]
async fn c38_every_user_gets_in_beside_attempts_that_keep_their_seats() {
    let (governor, ..) = governor();
    let _all = governor.admit("eve", Company::Alone, || false).await;
    let users: Vec<_> = (0..40).map(|user| user.to_string()).collect();
    let wishes = users.iter().zip([Company::Others, Company::Alone].into_iter().cycle());
    let seats = join_all(wishes.map(|(user, wanted)| governor.admit(user, wanted, || false)));
    assert!(tokio::time::timeout(Duration::from_secs(120), seats).await.is_ok());
}

#[cfg(target_os = "linux")]
#[test]
fn the_peak_is_read_from_the_system() {
    let (resident, peak) = resident_and_peak();
    assert!(Bytes::mib(1) < resident && resident <= peak);
}
