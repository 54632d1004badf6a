//! Launches a join whose sides are [sorted and cut into ranges](crate::nearest).

use pivotwell_protocol::{Error, Side};

use super::{Demand, Storage};
use crate::cost::SMALLEST_TASK;
use crate::nearest;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::{Join, Origin, Plan, Source};
use crate::planner::{Command, Planner};

/// Nanoseconds to read a row of either side, and to index it or to search for it.
const WORK_OF_A_ROW: f64 = 100.0;
const RANGES_A_SLOT: usize = 2;
/// What an index of build rows takes for each, beyond their bytes.
const INDEX_BYTES_A_ROW: f64 = 110.0;
/// A range's index takes one part in so many of a slot's memory at most.
const INDEXES_IN_MEMORY: f64 = 4.0;

impl Planner {
    pub(super) fn prepare_in_ranges(
        &mut self,
        join: &mut Join,
        demand: Demand<'_>,
    ) -> Vec<Pipeline> {
        let Some(layouts) = nearest::layouts(join, &self.estimates) else {
            self.commands.push(Command::Fail(Error::internal("a join in ranges has no order")));
            return Vec::new();
        };
        let mut is_sorted = true;
        for (side, layout) in [Side::Probe, Side::Build].into_iter().zip(&layouts) {
            let needed = &self.estimates.needed_of(join, side, demand.needed);
            let demand = Demand { held_back: demand.held_back, ..Demand::of(needed) };
            let storage = Storage { strict: true, ..Storage::new(layout) };
            is_sorted &= self.store(join.side_mut(side), storage, demand);
        }
        let (true, Some(build)) = (is_sorted, join.build.sealed_parts()) else { return Vec::new() };
        if let Plan::Source(Source { origin: Origin::Sealed { parts, .. }, stage: None, .. }) =
            &mut join.probe
        {
            let [probed, built] = [&*parts, &build].map(|it| self.estimates.parts_size(it));
            let work = (probed + built).rows.0 as f64 * WORK_OF_A_ROW;
            let index = built.bytes.0 as f64 + built.rows.0 as f64 * INDEX_BYTES_A_ROW;
            let to_fit = index * INDEXES_IN_MEMORY / self.costs.memory_of_a_slot();
            let count = ((work / SMALLEST_TASK) as usize).min(RANGES_A_SLOT * self.costs.slots());
            self.cut_into_ranges(parts, &build, count.max(to_fit as usize));
        }
        let needed = &self.estimates.needed_of(join, Side::Probe, demand.needed);
        let mut pipelines = self.prepare(&mut join.probe, Demand::of(needed));
        for pipeline in &mut pipelines {
            pipeline.cut = Cut::Keys;
            let step = self.join_step(join, &pipeline.columns, demand.needed);
            pipeline.join(step, 1.0, &self.estimates);
        }
        pipelines
    }
}
