//! A budget is the whole process's, so these run in one of their own, one after another.

use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pivotwell_containment::budget::{self, Lines};
use pivotwell_containment::{Allocator, Breach, Executor, Options, Sandbox};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const MIB: usize = 1 << 20;
const LINES: Lines = Lines { full: 88 * MIB, stop: 108 * MIB, total: 128 * MIB, threads: 8 };

/// Takes blocks for as long as it gets them, and touches none before it has all.
fn take_all(block_bytes: usize) -> Vec<Vec<u8>> {
    let mut blocks = Vec::new();
    loop {
        let mut block = Vec::<u8>::new();
        if block.try_reserve_exact(block_bytes).is_err() {
            blocks.iter_mut().for_each(|block: &mut Vec<u8>| block.resize(block_bytes, 1));
            return black_box(blocks);
        }
        blocks.push(block);
    }
}

#[tokio::test]
async fn the_budget_holds_and_nobody_may_keep_it_from_the_others() {
    drop(black_box(vec![1_u8; MIB]));
    budget::enforce(LINES);
    for block_bytes in [64 << 10, MIB, 30 * MIB] {
        let race = || Sandbox::new(None).enter(|| (0..5).for_each(|_| drop(take_all(block_bytes))));
        std::thread::scope(|threads| (0..8).for_each(|_| drop(threads.spawn(race))));
    }

    static RELEASED: AtomicBool = AtomicBool::new(false);
    let hoard = async {
        let _all = take_all(MIB);
        while !RELEASED.load(Relaxed) {
            std::hint::spin_loop();
        }
    };
    let executor = Executor::start(Options::default()).unwrap();
    assert_eq!(executor.run(&Sandbox::new(None), hoard).await, Err(Breach::Hoarding));
    RELEASED.store(true, Relaxed);

    let peak = budget::resident_and_peak().1.0 as usize;
    assert!((LINES.full..LINES.total).contains(&peak), "{peak}");
}
