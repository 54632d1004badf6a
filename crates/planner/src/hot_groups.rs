//! Reduces the hot groups of an aggregate or of a top-N once more, where their rows lie.
//!
//! A task passes its rows on as they are if most of them would stay anyway. A group with a few in a hundred
//! of all rows is then still far more than one of a thousand slots should get. In its own bucket it has
//! nearly all rows, so there the same step does pay.
//!
//! ```text
//!   before   final <- all buckets
//!   after    final <- ( exchange <- partial <- the hot buckets )  ∪  the other buckets
//! ```
//!
//! That is decided from true sizes as the last step is launched, and so is no pivot.

use pivotwell_protocol::{ALL_BUCKETS, Blocks, ColumnId, Layout, Operator, Selection, Weighting};

use crate::cost::RESTART;
use crate::estimates::{Estimates, buckets_besides, restricted};
use crate::plan::{Columns, Origin, Plan, Source};
use crate::planner::Planner;

/// Nanoseconds to fetch a row and to merge or rank it.
const WORK_OF_A_ROW: f64 = 40.0;
/// For the price of another stage, the last must end so many times sooner.
const SPEED_UP: f64 = 1.5;

impl Planner {
    /// If `plan` is such a step whose input has just sealed, has its hot buckets reduced first.
    pub(crate) fn reduce_hot_groups(&mut self, plan: &mut Plan, needed: &Columns) {
        let Plan::Apply(apply) = plan else { return };
        let (
            Some(layout @ Layout::Hashed(keys)),
            Plan::Source(Source { origin: Origin::Sealed { parts, columns }, stage: None, .. }),
        ) = (&apply.needs, &apply.input)
        else {
            return;
        };
        if keys.is_empty()
            || apply.later_rounds.is_some()
            || self.estimates.parts_layout(parts) != Some(layout)
            || parts.iter().any(|part| part.selection != Selection::Buckets(ALL_BUCKETS))
        {
            return;
        }
        let is_forced = self.chaos.as_ref().is_some_and(|chaos| chaos.reduces(parts[0].exchange));
        let hot = self.giant_buckets(parts, WORK_OF_A_ROW, 1.5, is_forced);
        let Some(again) = reduction(&apply.operator, &self.estimates).filter(|_| !hot.is_empty())
        else {
            return;
        };
        let [hot, others] = self.apart(parts, columns, &hot);
        let stored = &hot.columns() & &self.estimates.needed_by(&apply.operator, needed);
        let reduced = self.new_filling(hot.apply(again), layout.clone(), Vec::from_iter(stored));
        apply.input = Plan::union([Plan::Filling(Box::new(reduced)), others]);
    }

    /// The buckets that would keep a stage waiting, in ascending order. It takes so many nanoseconds a
    /// `row`, and so many `times` that for a row of a bucket that is divided.
    pub(crate) fn giant_buckets(
        &self,
        parts: &[Blocks],
        row: f64,
        times: f64,
        is_forced: bool,
    ) -> Vec<u16> {
        if !self.settings.adaptive {
            return Vec::new();
        }
        let all_rows = self.estimates.parts_size(parts).rows.0 as f64;
        let hot = self.estimates.hot_buckets(parts).into_iter();
        let mut hot: Vec<_> = hot.map(|(bucket, size)| (bucket, size.rows.0 as f64)).collect();
        hot.sort_by(|a, b| b.1.total_cmp(&a.1));
        // How long the stage takes if the so many largest buckets are divided.
        let mut divided_rows = 0.0;
        let lengths = hot.iter().map(|it| it.1).chain([0.0]).map(|largest_whole| {
            let even = (all_rows + (times - 1.0) * divided_rows) / self.costs.slots() as f64;
            divided_rows += largest_whole;
            row * even.max(largest_whole)
        });
        let lengths: Vec<_> = lengths.collect();
        let best =
            (0..lengths.len()).min_by(|&a, &b| lengths[a].total_cmp(&lengths[b])).unwrap_or(0);
        let count = match SPEED_UP * (lengths[best] + 2.0 * RESTART) < lengths[0] {
            true => best,
            false if is_forced => 2,
            false => 0,
        };
        let mut giants: Vec<_> = hot.iter().take(count).map(|it| it.0).collect();
        giants.sort_unstable();
        giants
    }

    /// The sources of some buckets of `parts`, which are in ascending order, and of all the others.
    pub(crate) fn apart(
        &mut self,
        parts: &[Blocks],
        columns: &[ColumnId],
        buckets: &[u16],
    ) -> [Plan; 2] {
        for part in parts {
            self.estimates.exchange_mut(part.exchange).has_one_reader = false;
        }
        let own = Vec::from_iter(buckets.iter().map(|&bucket| bucket..bucket + 1));
        [own, buckets_besides(buckets)]
            .map(|it| Plan::sealed(restricted(parts, &it), columns.to_vec()))
    }
}

/// A step that leaves `last` fewer rows of each group, and the same result.
fn reduction(last: &Operator, estimates: &Estimates) -> Option<Operator> {
    match last {
        Operator::Window(window) => window.top_n.clone().map(Operator::TopN),
        Operator::FinalAggregate(aggregate) if aggregate.sets.is_none() => {
            let mut again = aggregate.clone();
            for call in &mut again.calls {
                let expr = estimates.expr(call.call);
                expr.call
                    .filter(|it| it.has_portable_states && call.is_bounded && !expr.volatile)?;
                call.weighting = Weighting { reads_states: true, ..Weighting::default() };
            }
            Some(Operator::PartialAggregate(again))
        }
        _ => None,
    }
}
