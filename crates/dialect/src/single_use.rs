//! Tells whether a plan holds only for the run that it was made for.
//!
//! Planning folds `now()` and the like into constants, and may fold those away. So no finished plan
//! shows what it rests on, and whoever reads such a value says so here. A sandbox plans on one thread.

use std::cell::Cell;

thread_local! {
    static IS_SINGLE_USE: Cell<bool> = const { Cell::new(false) };
}

/// The plan that is being made has read the clock, or something else of its moment or its session.
pub fn note() {
    IS_SINGLE_USE.set(true);
}

/// Whether that was noted since the last call.
pub fn take() -> bool {
    IS_SINGLE_USE.take()
}
