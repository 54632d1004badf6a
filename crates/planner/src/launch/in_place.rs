//! Adds a join in place to the pipelines of its probe side. There is no build side to wait for.

use pivotwell_protocol::{Error, InPlace, JoinStrategy, Rows, Side, Source, Step};

use super::demand::Demand;
use crate::cost::{self, CHUNK_ROWS};
use crate::in_place::{BuildTable, TableRead};
use crate::legality;
use crate::pipeline::Pipeline;
use crate::plan::{Columns, Join, Plan};
use crate::planner::{Command, Planner};

/// A slice is sized as if each of its rows read at most so many build rows. A probe table that is far
/// smaller than the build table probably covers only a part of it.
const MOST_FETCHED_A_ROW: f64 = 32.0;

impl Planner {
    pub(super) fn prepare_in_place(
        &mut self,
        plan: &mut Plan,
        demand: Demand<'_>,
    ) -> Vec<Pipeline> {
        let Plan::Join(join) = plan else { return Vec::new() };
        let below = Demand {
            needed: &self.estimates.needed_of(join, Side::Probe, demand.needed),
            keys: &demand.and_keys(join, Side::Probe),
            ..demand
        };
        let mut pipelines = self.prepare(&mut join.probe, below);
        if pipelines.is_empty() || legality::needs_marks(join) && demand.held_back {
            return Vec::new();
        }
        if legality::needs_marks(join) {
            *plan = self.with_marks(join, demand.needed);
            return self.prepare(plan, demand);
        }
        for pipeline in &mut pipelines {
            if self.add_in_place(pipeline, join, demand.needed).is_none() {
                let message = format!("{} cannot be done in place", join.id);
                self.commands.push(Command::Fail(Error::internal(message)));
                return Vec::new();
            }
        }
        pipelines
    }

    /// `None` if the join's build side cannot be read by a key.
    fn add_in_place(
        &mut self,
        pipeline: &mut Pipeline,
        join: &Join,
        needed: &Columns,
    ) -> Option<()> {
        let mut step = self.join_step(join, &pipeline.columns, needed);
        let estimates = &self.estimates;
        let read = TableRead::of(&join.build, estimates)?;
        let keys = read.keys(&join.keys, estimates);
        let is_chosen = self.settings.join_strategy == JoinStrategy::Auto && self.costs.adaptive;
        let best =
            (keys.len() > 1 || is_chosen).then(|| estimates.best_aligned_key(join)).flatten();
        let hot_key = best.and_then(|it| it.1.giant_key(&self.costs));
        let key = best.map(|it| it.0).or(keys.first().copied())?;

        // What is needed of each operator's output, from the top down, and last of the scan.
        let mut wanted = vec![Columns::from_iter(step.build.columns.iter().copied())];
        for operator in read.operators.iter().rev() {
            wanted.push(estimates.needed_by(operator, wanted.last()?));
        }
        let mut build = Pipeline::new(join.build.drivers().first()?, &wanted.pop()?, estimates);
        for operator in &read.operators {
            build.apply(operator, &wanted.pop()?, estimates);
        }
        let Source::Scan(scan) = build.source_of_fragment() else { return None };
        let operators = build.steps.iter().filter_map(|step| match step {
            Step::Apply(operator) => Some(operator.clone()),
            Step::Join(_) => None,
        });

        let [probe_rows, build_rows] =
            [&join.probe, &join.build].map(|it| estimates.rows(it).max(1.0));
        let fanout = estimates.join_rows(join) / probe_rows;
        let built_a_row = fanout.min(build_rows / probe_rows);
        let chunk_rows = match &self.chaos {
            Some(chaos) if chaos.insists(join.id) => 1.0,
            _ => CHUNK_ROWS / built_a_row.clamp(1.0, MOST_FETCHED_A_ROW),
        };
        step.build.in_place = Some(Box::new(InPlace {
            scan,
            operators: operators.collect(),
            probe_key: key.0,
            scan_key: key.1.column,
            chunk_rows: Rows(chunk_rows as u64),
        }));
        let fetched_a_row = (build.input_rows / pipeline.table_rows()).min(MOST_FETCHED_A_ROW);
        let width = estimates.width(&step.build.columns);
        pipeline.work +=
            fetched_a_row * build.work + cost::index(pipeline.flow * built_a_row, width);
        let table = BuildTable::new(join.id, key, hot_key.map(|it| it.key), pipeline, estimates);
        pipeline.build_tables.push(table);
        pipeline.join(step, fanout, estimates);
        Some(())
    }
}
