//! Has the percentiles of giant groups [narrowed](Narrowing) where their values lie, so that the task of such a group
//! gets only a few of them.
//!
//! ```text
//!   states -> sample -> brackets -.
//!        \-------------------------> keep -> (another round) -> final aggregate
//! ```
//!
//! That is decided from true sizes as the final aggregate is launched, and so is no pivot. All its stages are
//! [relays](crate::relay). Made again, they draw another sample, and their states still mean the same.

use std::sync::Arc;

use pivotwell_protocol::{
    ALL_BUCKETS, BUCKETS, Blocks, BucketRange, Bytes, ColumnId, Layout, Narrowing, NarrowingPhase,
    Operator, Source, Step,
};

use crate::estimates::in_buckets;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::Origin;
use crate::planner::Planner;
use crate::relay::{slice_of, whole};
use crate::slicing::{by_holder, divide, pack};
use crate::stage::{PlannedSlice, Stage};

const VALUE_BYTES: f64 = 8.0;
/// One task selects from a smaller group in less time than a round takes.
const SMALLEST_GIANT: Bytes = Bytes::mib(32);
/// A group that takes more than one part in so many of a slot's memory is giant, however many cores are busy.
const GROUPS_IN_MEMORY: f64 = 16.0;
/// One task gets about so many sampled values at most, or as many as take one part in so many of its memory.
const MOST_SAMPLES: f64 = 1e6;
const SAMPLES_IN_MEMORY: f64 = 64.0;
const HIGHEST_RATE: f64 = 1.0 / 32.0;
/// A bracket holds at most so many times the root of its group's samples.
const BRACKET_WIDTH: f64 = 16.0;
const MOST_ROUNDS: usize = 6;
const SLICES_A_SLOT: f64 = 2.0;
const SMALLEST_SLICE: Bytes = Bytes::mib(4);

impl Planner {
    /// If `stage` merges giant groups' percentiles, launches the relays that narrow them, and has it read from those.
    pub(crate) fn narrow_percentiles(&mut self, stage: &mut Stage, pipeline: &Pipeline) -> bool {
        let (
            Origin::Sealed { parts, .. },
            Source::Exchange { columns },
            Some(Step::Apply(Operator::FinalAggregate(aggregate))),
        ) = (&pipeline.source.origin, &stage.fragment.source, stage.fragment.steps.first())
        else {
            return false;
        };
        let calls = Vec::from_iter(aggregate.calls.iter().filter(|it| it.is_percentile).cloned());
        let layout = Layout::Hashed(aggregate.group().to_vec());
        if calls.is_empty()
            || !self.settings.adaptive
            || !matches!(pipeline.cut, Cut::Buckets | Cut::Whole)
            || self.estimates.parts_layout(parts) != Some(&layout)
        {
            return false;
        }
        let rates = match self.chaos.as_ref().is_some_and(|chaos| chaos.relays(stage.id).is_some())
        {
            true => vec![0.5, 1.0],
            false => self.rates_of_rounds(parts),
        };
        let mut slices = if rates.is_empty() { Vec::new() } else { self.slices_where_held(parts) };
        if slices.is_empty() {
            return false;
        }
        let mut narrowing = Narrowing {
            group: aggregate.group().to_vec(),
            calls,
            rate: 0.0,
            phase: NarrowingPhase::Sample,
        };
        let (mut values, mut narrowed) =
            (self.estimates.parts_size(parts).bytes.0 as f64 / VALUE_BYTES, Vec::new());
        for rate in rates {
            narrowing.rate = rate;
            let all = self.launch_round(&narrowing, &slices, columns, values * rate);
            for (at, planned) in (0..).zip(&mut slices) {
                let own =
                    slice_of(vec![Blocks { outputs: at..at + 1, ..all.clone() }], ALL_BUCKETS);
                *planned = PlannedSlice { near: planned.near, ..own };
            }
            (values, narrowed) = (values / BRACKET_WIDTH, vec![all]);
        }
        for planned in &mut stage.slices {
            let buckets = planned.slice.buckets.clone();
            let relayed = slice_of(in_buckets(&narrowed, buckets.clone()), buckets);
            *planned = PlannedSlice { rows: planned.rows, ..relayed };
        }
        if let Some(Step::Apply(Operator::FinalAggregate(aggregate))) =
            Arc::make_mut(&mut stage.fragment).steps.first_mut()
        {
            aggregate.calls.iter_mut().for_each(|call| call.is_bounded |= call.is_percentile);
        }
        true
    }

    /// The rate of each round's sample. There are none unless a group is giant.
    fn rates_of_rounds(&self, parts: &[Blocks]) -> Vec<f64> {
        let (bytes, slots) =
            (self.estimates.parts_size(parts).bytes.0 as f64, self.costs.slots() as f64);
        // Groups that are about equally large are all in every output.
        let outputs = parts.iter().flat_map(|part| &self.estimates.exchange(part.exchange).outputs);
        let groups = outputs.map(|output| output.size.rows.0).max().unwrap_or(0).max(1);
        let hot = self.estimates.hot_buckets(parts).into_values().map(|size| size.bytes.0 as f64);
        let largest = hot.fold(bytes / groups as f64, f64::max);
        let keeps_others_waiting = largest >= (SMALLEST_GIANT.0 as f64).max(2.0 * bytes / slots);
        if !keeps_others_waiting && largest < self.costs.memory_of_a_slot() / GROUPS_IN_MEMORY {
            return Vec::new();
        }
        let (mut values, mut rates, most) =
            (largest / VALUE_BYTES, Vec::new(), self.most_samples());
        while rates.is_empty() || values > most && rates.len() < MOST_ROUNDS {
            let rate = HIGHEST_RATE.min(most / values);
            rates.push(rate);
            values = left_of(values, rate);
        }
        rates
    }

    fn most_samples(&self) -> f64 {
        MOST_SAMPLES.min(self.costs.memory_of_a_slot() / SAMPLES_IN_MEMORY / VALUE_BYTES)
    }

    fn slices_where_held(&self, parts: &[Blocks]) -> Vec<PlannedSlice> {
        let bytes = self.estimates.parts_size(parts).bytes.0 as f64;
        let target =
            (bytes / SLICES_A_SLOT / self.costs.slots() as f64).max(SMALLEST_SLICE.0 as f64);
        let of_holder = |(holder, units): (_, Vec<_>)| {
            let near =
                move |blocks| PlannedSlice { near: Some(holder), ..slice_of(blocks, ALL_BUCKETS) };
            pack(units.into_iter(), target).into_iter().map(near)
        };
        by_holder(&self.estimates, parts, f64::MAX).into_iter().flat_map(of_holder).collect()
    }

    /// Returns the narrowed states, with an output for each of the `slices`. About so many `samples` will be drawn.
    fn launch_round(
        &mut self,
        narrowing: &Narrowing,
        slices: &[PlannedSlice],
        columns: &[ColumnId],
        samples: f64,
    ) -> Blocks {
        let ways = (samples / self.most_samples()).ceil().clamp(1.0, BUCKETS.into()) as u64;
        let ways = if narrowing.group.is_empty() { 1 } else { ways };
        let states = narrowing.states();
        let with_keys = [narrowing.group.clone(), states.clone()].concat();
        let mut relay = |slices: Vec<PlannedSlice>,
                         phase: Option<NarrowingPhase>,
                         columns: [&[ColumnId]; 2],
                         keys: &[ColumnId]| {
            let step = phase.map(|phase| {
                Step::Apply(Operator::Narrow(Narrowing { phase, ..narrowing.clone() }))
            });
            let (count, columns, layout) =
                (slices.len(), columns.map(<[_]>::to_vec), Layout::Hashed(keys.to_vec()));
            whole(
                self.hand_over_relay(
                    slices,
                    Vec::from_iter(step),
                    columns,
                    layout,
                    Default::default(),
                ),
                0..count,
            )
        };
        let sampled = [relay(
            slices.to_vec(),
            Some(NarrowingPhase::Sample),
            [&with_keys; 2],
            &narrowing.group,
        )];
        let ranges = divide(0..BUCKETS.into(), ways)
            .map(|it| BucketRange::from(it.start as u16..it.end as u16));
        let ranges = ranges.map(|range| slice_of(in_buckets(&sampled, range), ALL_BUCKETS));
        let mut brackets =
            relay(ranges.collect(), Some(NarrowingPhase::Bracket), [&with_keys, &states], &[]);
        // Each holder of brackets would cost every task a call.
        if ways > 1 {
            brackets = relay(vec![slice_of(vec![brackets], ALL_BUCKETS)], None, [&states; 2], &[]);
        }
        relay(
            slices.to_vec(),
            Some(NarrowingPhase::Keep { brackets }),
            [columns; 2],
            &narrowing.group,
        )
    }
}

/// The most of a group's `values` that a round leaves.
fn left_of(values: f64, rate: f64) -> f64 {
    BRACKET_WIDTH * (values / rate).sqrt()
}
