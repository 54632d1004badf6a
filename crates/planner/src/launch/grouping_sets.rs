//! Shuffles the input of grouping sets, where that makes their partial groups far fewer.
//!
//! Each task makes a partial group for every set and key that it sees. If the rows of one item are
//! spread over all tasks, each of them has every item in several sets. Brought together by the keys of
//! one set, the rows make each group of that set, and of all finer ones, only once.
//! See journal/bugs/a31-a-rollup-in-a-lucky-order.md.

use pivotwell_protocol::{Aggregate, ColumnId, Layout, Operator};

use crate::estimate::ROWS_PER_PARTIAL;
use crate::pipeline::Pipeline;
use crate::plan::Apply;
use crate::planner::Planner;

/// A partial group is made, shuffled and merged. That costs as much as to shuffle so many rows.
const ROWS_FOR_A_GROUP: f64 = 3.0;
/// About as many as a scan is cut into.
const TASKS_A_SLOT: f64 = 5.0;
/// With fewer values for each task, keys would not spread the rows evenly.
const VALUES_A_TASK: f64 = 64.0;
/// The search takes the square of the sets, so a larger cube is left as it is.
const MOST_SETS: usize = 64;
const FEWEST_ROWS: f64 = 100_000.0;

impl Planner {
    /// Decides whether the rows of these `pipelines` are brought together before they reach `apply`.
    pub(super) fn arrange_grouping_sets(&self, apply: &mut Apply, pipelines: &[Pipeline]) {
        let (Operator::PartialAggregate(aggregate), [pipeline]) = (&apply.operator, pipelines)
        else {
            return;
        };
        if aggregate.sets.is_none() || !self.settings.adaptive {
            return;
        }
        if !pipeline.is_bare() {
            let rows = pipeline.input_rows * pipeline.flow;
            apply.needs = self.keys_to_gather_by(aggregate, rows).map(Layout::Hashed);
        } else if pipeline.is_skewed() {
            // A partial aggregate is right however its input is cut.
            apply.needs = None;
        }
    }

    /// In a table that has outgrown its statistics, any column may be taken for a key. These are the
    /// values that `keys` are known to have.
    fn values_counted(&self, keys: &[ColumnId]) -> f64 {
        let counted = |&key| self.estimates.columns[self.estimates.root(key).index()].distinct;
        keys.iter().filter_map(counted).product()
    }

    fn keys_to_gather_by(&self, aggregate: &Aggregate, rows: f64) -> Option<Vec<ColumnId>> {
        let nulled = &aggregate.sets.as_ref()?.nulled;
        if rows < FEWEST_ROWS || nulled.len() > MOST_SETS {
            return None;
        }
        let tasks = (rows / ROWS_PER_PARTIAL).max(TASKS_A_SLOT * self.costs.slots() as f64);
        let sets = nulled.iter().map(|nulled| {
            let kept = aggregate.keys.iter().zip(nulled).filter(|key| !key.1);
            let keys: Vec<_> = kept.map(|key| *key.0).collect();
            let values = self.estimates.combinations(&keys, rows);
            let groups_in = |rows: f64| values * -(-rows / values).exp_m1();
            (keys, values, tasks * groups_in(rows / tasks) - groups_in(rows))
        });
        let sets: Vec<_> = sets.collect();
        let has_many = |set: &&(Vec<_>, f64, _)| {
            set.1.min(self.values_counted(&set.0)) >= VALUES_A_TASK * tasks
        };
        let candidates = sets.iter().filter(has_many).map(|(keys, ..)| {
            let finer = sets.iter().filter(|set| keys.iter().all(|key| set.0.contains(key)));
            (keys, finer.map(|set| set.2).sum::<f64>())
        });
        let paying =
            candidates.filter(|&(_, groups_spared)| ROWS_FOR_A_GROUP * groups_spared > rows);
        paying.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(keys, _)| keys.clone())
    }
}
