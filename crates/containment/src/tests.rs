use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use super::*;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const MIB: usize = 1 << 20;

fn executor() -> Executor {
    Executor::start(Options { stack_bytes: MIB, ..Options::default() }).unwrap()
}

async fn assert_it_still_works(executor: &Executor) {
    let work = async { tokio::time::sleep(Duration::from_millis(1)).await };
    assert_eq!(executor.run(&Sandbox::new(None), work).await, Ok(()));
}

async fn lost_by(executor: &Executor) -> Lost {
    tokio::time::sleep(3 * watchdog::TICK).await;
    executor.lost()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_blocked_turn_gives_up_its_core_and_is_lost_once_it_is_unwanted() {
    let (executor, sandbox) = (executor(), Sandbox::new(None));
    let (_never, waiting) = std::sync::mpsc::channel::<()>();
    let blocked = executor.run(&sandbox, async move { waiting.recv() });
    let others = async {
        assert_it_still_works(&executor).await;
        assert_eq!(executor.lost().threads, 0);
        sandbox.stop();
    };
    let both =
        tokio::time::timeout(Duration::from_secs(120), futures::future::join(blocked, others));
    assert_eq!(both.await.unwrap().0, Err(Breach::Stuck));
}

#[test]
fn an_allocation_past_the_limit_unwinds_and_frees_all() {
    let (sandbox, shared) = (Sandbox::new(Some(8 * MIB)), Arc::new(()));
    let outcome = sandbox.enter(|| {
        let _held = (shared.clone(), black_box(vec![1_u8; 4 * MIB]));
        black_box(vec![1_u8; 5 * MIB]);
    });
    assert!(matches!(outcome, Err(Breach::Memory { wanted, .. }) if wanted == 5 * MIB));
    assert_eq!(Arc::strong_count(&shared), 1);
    assert!(sandbox.held() < MIB);
}

#[test]
fn small_allocations_add_up() {
    let hoard = || (0..u64::MAX).for_each(|_| std::mem::forget(black_box(Box::new([0_u8; 64]))));
    let outcome = Sandbox::new(Some(MIB)).enter(hoard);
    assert!(matches!(outcome, Err(Breach::Memory { wanted: 64, .. })));
}

#[test]
fn an_allocation_that_the_system_refuses_unwinds_too() {
    let outcome = Sandbox::new(None).enter(|| drop(black_box(Vec::<u8>::with_capacity(1 << 60))));
    assert!(matches!(outcome, Err(Breach::Memory { .. })));
}

#[test]
fn a_breach_that_a_library_catches_is_still_known() {
    let sandbox = Sandbox::new(Some(MIB));
    let swallow = || std::panic::catch_unwind(|| black_box(vec![1_u8; 2 * MIB])).is_err();
    assert_eq!(sandbox.enter(swallow), Ok(true));
    assert!(matches!(sandbox.take_breach(), Some(Breach::Memory { .. })));
}

#[test]
fn n53_a_refusal_that_a_library_turns_into_an_error_is_still_known() {
    let sandbox = Sandbox::new(Some(MIB));
    let reserve = || black_box(&mut Vec::<u8>::new()).try_reserve_exact(2 * MIB).is_err();
    assert_eq!(sandbox.enter(reserve), Ok(true));
    let breach = sandbox.take_breach();
    assert!(matches!(breach, Some(Breach::Memory { wanted, .. }) if wanted == 2 * MIB));

    let read =
        || std::io::Read::read_to_end(&mut &[0; 2 * MIB][..], black_box(&mut Vec::new())).is_err();
    assert_eq!(sandbox.enter(read), Ok(true));
    assert!(matches!(sandbox.take_breach(), Some(Breach::Memory { .. })));
}

#[test]
fn shielded_code_is_not_refused() {
    let work = || shield(|| black_box(vec![1_u8; 2 * MIB]).len());
    assert_eq!(Sandbox::new(Some(MIB)).enter(work), Ok(2 * MIB));
}

fn recurse(allocates: bool) -> usize {
    let frame = black_box(([0_u8; 200], allocates.then(|| Box::new(1))));
    if black_box(true) { recurse(allocates) + black_box(&frame).0.len() } else { 0 }
}

#[tokio::test]
async fn a_recursion_that_allocates_is_unwound() {
    let executor = executor();
    let outcome = executor.run(&Sandbox::new(None), async { recurse(true) }).await;
    assert_eq!(outcome, Err(Breach::Stack));
    assert_eq!(lost_by(&executor).await.threads, 0);
}

#[tokio::test]
async fn a_thread_that_overflows_or_aborts_is_replaced() {
    let executor = executor();
    let overflowed = executor.run(&Sandbox::new(None), async { recurse(false) }).await;
    assert_eq!(overflowed, Err(Breach::Overflow));
    for _ in 0..2 {
        let aborted =
            executor.run::<()>(&Sandbox::new(None), async { std::process::abort() }).await;
        assert_eq!(aborted, Err(Breach::Aborted));
    }
    assert_it_still_works(&executor).await;
    assert_eq!(lost_by(&executor).await.parked, 3);
}

#[tokio::test]
async fn a_long_call_that_allocates_is_unwound_once_it_is_stopped() {
    let (executor, sandbox) = (executor(), Sandbox::new(None));
    sandbox.stop();
    let work = async { (0..u64::MAX).for_each(|_| drop(black_box(vec![0_u8; 100]))) };
    assert_eq!(executor.run(&sandbox, work).await, Err(Breach::Stopped));
    assert_eq!(lost_by(&executor).await.threads, 0);
}

#[tokio::test]
async fn a_long_call_keeps_nobody_waiting_and_is_given_up_once_it_is_stopped() {
    static RELEASED: AtomicBool = AtomicBool::new(false);
    let (executor, sandbox) = (executor(), Sandbox::new(None));
    let stuck = executor.run(&sandbox, async {
        while !RELEASED.load(Relaxed) {
            std::hint::spin_loop()
        }
    });
    let beside = async {
        assert_it_still_works(&executor).await;
        assert!(executor.is_stalled());
        sandbox.stop();
    };
    assert_eq!(tokio::join!(biased; stuck, beside).0, Err(Breach::Stuck));
    assert_eq!(lost_by(&executor).await, Lost { threads: 1, parked: 0, bytes: 0 });
    // It is only throttled, so a call that does end gives its thread back.
    RELEASED.store(true, Relaxed);
    while lost_by(&executor).await.threads > 0 {}
    assert_it_still_works(&executor).await;
}

#[test]
fn c18_a_static_that_a_refusal_has_poisoned_is_not_the_next_users_fault() {
    static TABLE: LazyLock<Vec<u8>> = LazyLock::new(|| vec![1; 2 * MIB]);
    let refused = Sandbox::new(Some(MIB)).enter(|| TABLE.len());
    assert!(matches!(refused, Err(Breach::Memory { .. })));
    assert_eq!(Sandbox::new(None).enter(|| TABLE.len()), Err(Breach::Poisoned));
    assert!(is_poisoned());
}

/// It runs itself in a process of its own, which has the variable set and has loaded no symbols yet.
#[test]
fn sql25_a_backtrace_keeps_no_memory() {
    const IS_CHILD: &str = "PIVOTWELL_TEST_BACKTRACE";
    if std::env::var_os(IS_CHILD).is_some() {
        use tikv_jemalloc_ctl::thread::{allocatedp, deallocatedp};
        let (allocated, freed) = (allocatedp::read().unwrap(), deallocatedp::read().unwrap());
        let in_use = || allocated.get() as i64 - freed.get() as i64;
        let (sandbox, before) = (Sandbox::new(None), in_use());
        assert!(sandbox.enter::<()>(|| panic!("on purpose")).is_err());
        let kept = in_use() - before;
        assert!(kept < MIB as i64 / 8, "{kept} bytes are kept");
        assert!(sandbox.held() < MIB / 8, "{} bytes are held", sandbox.held());
        return;
    }
    let child = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["sql25_", "--nocapture"])
        .envs([(IS_CHILD, "1"), ("RUST_BACKTRACE", "1")])
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&child.stderr);
    assert!(child.status.success(), "{log}");
    assert!(log.contains("on purpose") && log.contains("std::panicking::"), "{log}");
}
