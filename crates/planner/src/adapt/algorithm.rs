//! Whether a join tests every pair of rows with equal keys, or searches each key's rows by range.
//!
//! A join searches from the start if it has no keys, or many rows for each, or looks up one match in hot
//! buckets. Otherwise a worker that meets a key with too many pairs turns to searching by itself, and loses no
//! work. Its next report has that recorded as `change_algorithm`, and every later stage of the join searches
//! from the start.

use pivotwell_protocol::{Adaptation, Algorithm, Counts, JoinId, PivotKind, Rows, Side, StageId};

use crate::legality;
use crate::plan::{Join, Role};
use crate::planner::{Command, Planner};

/// From so many build rows for each key, sorting them is cheaper than testing every pair.
const MANY_ROWS_PER_KEY: f64 = 16.0;

impl Planner {
    pub(crate) fn algorithm_of(&self, join: &Join) -> Algorithm {
        let has_many_pairs = || {
            let rows = self.estimates.rows(&join.build);
            rows >= MANY_ROWS_PER_KEY
                * self.estimates.combinations(&join.key_columns(Side::Build), rows)
        };
        let is_forced = || self.chaos.as_ref().is_some_and(|chaos| chaos.searches(join.id));
        let is_searchable = join.residual.iter().any(|&it| self.estimates.expr(it).is_searchable);
        let is_hot = matches!(join.role, Role::Hot | Role::Ranged);
        if self.has_changed_algorithm(join.id)
            || is_hot && legality::finds_one_match(join, &self.estimates)
            || is_searchable && (join.keys.is_empty() || has_many_pairs() || is_forced())
        {
            Algorithm::Search
        } else if self.settings.adaptive && !join.residual.is_empty() && !join.intersects {
            Algorithm::HashThenSearch
        } else {
            Algorithm::Hash
        }
    }

    fn has_changed_algorithm(&self, join: JoinId) -> bool {
        let mut changes =
            self.adaptations.iter().filter(|it| it.kind == PivotKind::ChangeAlgorithm);
        changes.any(|change| change.join == Some(join))
    }

    pub(crate) fn record_searches(&mut self, id: StageId, counts: &Counts) {
        let stage = &self.stages[id.index()];
        for (join, counts) in stage.joins().zip(&counts.joins) {
            let has_turned = join.algorithm == Algorithm::HashThenSearch && counts.searched.0 > 0;
            if !has_turned || self.has_changed_algorithm(join.id) {
                continue;
            }
            self.version.advance();
            let adaptation = Adaptation {
                version: self.version,
                kind: PivotKind::ChangeAlgorithm,
                join: Some(join.id),
                from: Some(join.strategy()),
                to: Some(join.strategy()),
                reason: format!(
                    "the keys of one slice make {} pairs for {} rows of output, so the rest is searched by range",
                    counts.searched, counts.yielded
                ),
                estimated: None,
                observed: self.estimates.size(counts.searched.0 as f64, &join.output),
                slices_kept: stage.slices_committed() as u64,
                slices_remaining: stage.slices_left as u64,
                rows_streamed: Rows(0),
            };
            self.adaptations.push(adaptation.clone());
            self.commands.push(Command::Record(adaptation));
        }
    }
}
