//! The judge is shown logs and ends that are made up, and must condemn those that break a promise.

use pivotwell_planner::Capacity;
use pivotwell_protocol::{Bytes, Error, JoinId, PivotKind, Settings, Size};
use rand::SeedableRng;

use super::*;
use crate::Random;
use crate::queries::Builder;

/// Of a scan of two rows, whose work has paid for any number of pivots.
fn witness() -> Witness {
    let mut random = Random::seed_from_u64(0);
    let mut builder = Builder::new(1, &mut random);
    let scan = builder.scan(vec![vec![Some(1); 2]; 2], 1.0, 1);
    let case = builder.finish(scan, Settings::default());
    let capacity = Capacity { workers: 2, slots: 2, worker_memory: Bytes::mib(4096), queries: 0 };
    let planner = Planner::new(case.query.clone(), case.settings.clone(), capacity);
    let mut witness = Witness::new(case, planner);
    witness.thrash.rows_handled = u64::MAX;
    witness
}

impl Witness {
    fn log(&mut self, kind: PivotKind, join: Option<JoinId>, reason: &str, rows: u64) -> Verdict {
        let pivot = Adaptation {
            version: PlanVersion(self.version.0 + 1),
            kind,
            join,
            from: None,
            to: None,
            reason: reason.into(),
            estimated: Some(Size::default()),
            observed: Size { rows: Rows(rows), ..Size::default() },
            slices_kept: 0,
            slices_remaining: 0,
            rows_streamed: Rows(0),
        };
        self.record(&(self.pivots_after.len() as u32 + 1, pivot), &mut Coverage::default())
    }

    fn reorder(&mut self) -> Verdict {
        self.log(PivotKind::ReorderJoins, Some(JoinId(1)), "", 0)
    }

    fn swap(&mut self, reason: &str, rows: u64) -> Verdict {
        self.log(PivotKind::SwapSides, Some(JoinId(1)), reason, rows)
    }

    fn start_over(&mut self) -> Verdict {
        self.log(PivotKind::ReorderJoins, None, "", 0)
    }
}

#[test]
fn no_work_pays_for_a_28th_pivot_of_a_join() {
    let mut witness = witness();
    (0..27).for_each(|_| witness.reorder().unwrap());
    assert!(witness.reorder().is_err());
}

#[test]
fn starting_over_takes_a_fault_and_earns_no_change() {
    assert!(witness().start_over().is_err());
    let mut witness = witness();
    (witness.strikes, witness.thrash.rows_handled) = (2, 0);
    (0..4).for_each(|_| witness.reorder().unwrap());
    witness.start_over().unwrap();
    assert!(witness.reorder().is_err());
}

#[test]
fn a_swap_that_starting_over_has_undone_may_be_made_again_once() {
    let mut witness = witness();
    witness.strikes = 2;
    witness.swap("the files of t1 hold 9 rows", 9).unwrap();
    witness.start_over().unwrap();
    witness.swap("the files of t1 hold 9 rows", 9).unwrap();
    assert!(witness.swap("the files of t1 hold 9 rows", 9).is_err());
}

#[test]
fn an_equal_count_is_no_news_whatever_it_is_a_count_of() {
    let is_news = |reason, rows| {
        let mut witness = witness();
        witness.swap("exchange x1 has 9 rows so far", 9).unwrap();
        witness.swap(reason, rows).is_ok()
    };
    assert!(is_news("exchange x1 has 99 rows so far", 99));
    assert!(!is_news("exchange x2 has 9 rows so far", 9));
    assert!(!is_news("the files of t1 hold 9 rows", 9));
    assert!(!is_news("pivot_chaos chose this moment", 99));
}

#[test]
fn a_40001_takes_two_strikes_and_streamed_rows_that_can_vary() {
    let is_excused = |strikes, received, ordered| {
        let mut witness = witness();
        (witness.strikes, witness.received, witness.case.ordered) = (strikes, received, ordered);
        let totals = Totals { plan_version: PlanVersion(1), ..Totals::default() };
        witness.end(&Err(Error::lost_rows("0")), &totals, &mut Coverage::default()).is_ok()
    };
    assert!(is_excused(2, 1, true));
    assert!(!is_excused(1, 1, true) && !is_excused(2, 0, true) && !is_excused(5, 1, false));
}
