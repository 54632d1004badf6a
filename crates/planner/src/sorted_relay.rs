//! Has a sort among many workers take two levels, as the sort of a load's strays does.
//!
//! Each task of a sort reads one range of keys from every holder. If those replies are small, their calls cost far
//! more than their rows. A [relay](crate::relay) then merges a wider range from one group of holders, and a task calls
//! only one relay of each group.

use std::collections::BTreeMap;

use pivotwell_protocol::{ALL_BUCKETS, Blocks, Piece, Selection, Source, WorkerId};

use crate::pipeline::{Cut, Pipeline};
use crate::plan::Origin;
use crate::planner::Planner;
use crate::relay::{slice_of, whole};
use crate::slicing::divide;
use crate::stage::{PlannedSlice, Stage};

/// Times here are counted in calls. One takes as long as it takes to move and sort this much.
const BYTES_OF_A_CALL: f64 = 262_144.0;
/// What it costs to wait for one more stage.
const CALLS_OF_A_STAGE: f64 = 8.0;
/// A relay must promise this gain, since it is sure to add work.
const GAIN: f64 = 1.5;
/// The relays of each range list all outputs, and one step of planning lists no more than this.
const MOST_BLOCKS: usize = 1 << 17;

impl Planner {
    /// If `stage` reads ranges of a sorted exchange, launches the relays that pay for it, and has it read from them.
    pub(crate) fn relay_sorted(&mut self, stage: &mut Stage, pipeline: &Pipeline) {
        let (Cut::Keys, Origin::Sealed { parts, .. }, Source::Exchange { columns }) =
            (pipeline.cut, &pipeline.source.origin, &stage.fragment.source)
        else {
            return;
        };
        // The ranges of a divided window are parts of their own, and are read twice.
        let [all @ Blocks { selection: Selection::Buckets(_), .. }] = &parts[..] else { return };
        let Some(layout) = self.estimates.parts_layout(parts).cloned() else { return };
        let Some(ranges) = stage.slices.iter().map(key_range).collect::<Option<Vec<_>>>() else {
            return;
        };
        let mut held = BTreeMap::<WorkerId, Vec<u32>>::new();
        let exchange = self.estimates.exchange(all.exchange);
        for at in
            all.outputs.clone().filter(|&at| exchange.must_read(&exchange.outputs[at as usize]))
        {
            held.entry(exchange.outputs[at as usize].holder).or_default().push(at);
        }
        let (held, at_once) =
            (Vec::from_iter(held.into_values()), ranges.len().min(self.costs.slots()));
        if held.is_empty() {
            return;
        }
        let groups = (held.len() as f64).sqrt().ceil() as usize;
        let wide_ranges = at_once.div_ceil(groups).min(MOST_BLOCKS / all.outputs.len()).max(1);
        let waves = ranges.len().div_ceil(at_once) as f64;
        let bytes = self.estimates.parts_size(parts).bytes.0 as f64;
        let copying = bytes / (groups * wide_ranges) as f64 / BYTES_OF_A_CALL;
        let relayed = (1.0 + waves) * groups as f64 + copying + CALLS_OF_A_STAGE;
        let is_forced = self.chaos.as_ref().is_some_and(|chaos| chaos.relays(stage.id).is_some());
        if GAIN * relayed > waves * held.len() as f64 && !is_forced {
            return;
        }

        let groups = Vec::from_iter(divide(0..held.len() as u64, groups as u64).map(as_indexes));
        let runs =
            Vec::from_iter(divide(0..ranges.len() as u64, wide_ranges as u64).map(as_indexes));
        let relays = runs.iter().flat_map(|run| {
            let selection = spanning(&ranges[run.start], &ranges[run.end - 1]);
            let of_output = move |&at: &u32| Blocks {
                outputs: at..at + 1,
                selection: selection.clone(),
                ..*all
            };
            let held = &held;
            groups.iter().map(move |group| {
                slice_of(
                    held[group.clone()].iter().flatten().map(&of_output).collect(),
                    ALL_BUCKETS,
                )
            })
        });
        self.estimates.effort.burn(runs.len() * all.outputs.len());
        let columns = [columns.clone(), columns.clone()];
        let exchange =
            self.hand_over_relay(relays.collect(), Vec::new(), columns, layout, Default::default());
        for (nth, run) in runs.into_iter().enumerate() {
            let relays = whole(exchange, nth * groups.len()..(nth + 1) * groups.len());
            for (planned, selection) in stage.slices[run.clone()].iter_mut().zip(&ranges[run]) {
                let blocks = Blocks { selection: selection.clone(), ..relays.clone() };
                planned.slice.pieces = vec![Piece::Blocks(blocks)];
            }
        }
    }
}

fn key_range(planned: &PlannedSlice) -> Option<Selection> {
    match &planned.slice.pieces[..] {
        [Piece::Blocks(Blocks { selection: range @ Selection::Keys { .. }, .. })] => {
            Some(range.clone())
        }
        _ => None,
    }
}

fn spanning(first: &Selection, last: &Selection) -> Selection {
    match (first, last) {
        (Selection::Keys { from, .. }, Selection::Keys { to, .. }) => {
            Selection::Keys { from: from.clone(), to: to.clone() }
        }
        _ => Selection::Buckets(ALL_BUCKETS),
    }
}

fn as_indexes(range: std::ops::Range<u64>) -> std::ops::Range<usize> {
    range.start as usize..range.end as usize
}
