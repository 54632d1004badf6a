//! Tells from the log when a join changes its mind more often than its counts and its work explain.

use std::collections::BTreeMap;

use pivotwell_protocol::{Adaptation, JoinId, PivotKind, Size};

use super::{Verdict, require};

/// The planner's bound grows with a query's work, but no simulated query has a reason to pass this.
const MOST_PIVOTS_OF_A_JOIN: usize = 27;

#[derive(Default)]
pub struct Thrash {
    pub rows_handled: u64,
    joins: BTreeMap<JoinId, History>,
    /// Any of these may have given any join another build side.
    reorders: usize,
}

#[derive(Default)]
struct History {
    pivots: Vec<PivotKind>,
    /// Its changes that work must pay for, and those of strategy on its present sides.
    paid: usize,
    strategies: usize,
    /// The estimates and counts on which it has changed sides.
    swaps: Vec<(Option<Size>, Size)>,
}

impl Thrash {
    pub fn pivots(&self) -> impl Iterator<Item = &[PivotKind]> {
        self.joins.values().map(|history| history.pivots.as_slice())
    }

    /// Every join is on its first sides again, so what has turned it round may do so once more.
    pub fn start_over(&mut self) {
        for history in self.joins.values_mut() {
            (history.swaps, history.strategies) = Default::default();
        }
        self.reorders += 1;
    }

    pub fn pivot(&mut self, join: JoinId, pivot: &Adaptation) -> Verdict {
        // A reorder, like an early aggregate, names only one of the joins that it gives another build side.
        if matches!(pivot.kind, PivotKind::ReorderJoins | PivotKind::AggregateEarly) {
            self.reorders += 1;
            self.joins.values_mut().for_each(|history| history.strategies = 0);
        }
        let History { pivots, paid, strategies, swaps } = self.joins.entry(join).or_default();
        pivots.push(pivot.kind);
        match pivot.kind {
            // For each build side, a strategy is settled and a broadcast ruled out once for nothing.
            PivotKind::BroadcastToShuffle | PivotKind::ShuffleToBroadcast => {
                *strategies += 1;
                *paid += usize::from(*strategies > 2);
            }
            PivotKind::SwapSides
            | PivotKind::ReorderJoins
            | PivotKind::Resize
            | PivotKind::AggregateEarly
            | PivotKind::ShuffleToInPlace => *paid += 1,
            _ => {}
        }
        // Four for nothing, and two for each doubling of the work, from 8 ms at 16 ns a row.
        let earned = 4 + (2.0 * (1.0 + self.rows_handled as f64 / 500_000.0).log2()) as usize;
        let most = MOST_PIVOTS_OF_A_JOIN.min(*paid + 5 * (*paid + self.reorders) + 5);
        require(pivots.len() <= most && *paid <= earned, || {
            format!("a join thrashed: {pivots:?}")
        })?;
        if pivot.kind != PivotKind::SwapSides {
            return Ok(());
        }
        *strategies = 0;
        let count = (pivot.estimated, pivot.observed);
        let has_news =
            swaps.is_empty() || !swaps.contains(&count) && !pivot.reason.contains("pivot_chaos");
        swaps.push(count);
        require(has_news, || format!("a join changed sides again for no new count: {pivot:?}"))
    }
}
