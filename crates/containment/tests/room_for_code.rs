//! A budget holds for a whole process, so its test has one to itself.

use pivotwell_containment::Allocator;
use pivotwell_containment::budget::{self, Lines};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const MIB: usize = 1 << 20;

/// It stands for code that has yet to run: constants are mapped from the same file.
static UNTOUCHED: [u8; 48 * MIB] = [1; 48 * MIB];

#[test]
fn n54_a_new_process_keeps_room_for_its_code() {
    std::hint::black_box((&UNTOUCHED, vec![1_u8; MIB]));
    let lines = Lines { full: 216 * MIB, stop: 236 * MIB, total: 256 * MIB, threads: 1 };
    budget::enforce(lines);
    assert_eq!(budget::excess(100 * MIB, lines.full), 0);
    assert!(budget::excess(lines.full - UNTOUCHED.len(), lines.full) > 0);
}
