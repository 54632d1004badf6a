//! Divides a window's giant partitions among many tasks. [`Division`] says how those compute it.
//!
//! ```text
//!   before   window <- all buckets
//!   after    window, in ranges <- sorted <- the giant buckets   ∪   window <- the other buckets
//! ```
//!
//! That is decided from true sizes as the window is launched, and so is no pivot. The edges of the
//! ranges are made by a [relay](crate::relay).

use std::sync::Arc;

use pivotwell_protocol::{
    ALL_BUCKETS, Blocks, Division, Layout, Operator, Phase, Selection, Step, Window,
};

use crate::cost::{RESTART, SMALLEST_TASK};
use crate::estimates::{buckets_besides, restricted};
use crate::plan::{Apply, Columns, Origin, Plan, Source};
use crate::planner::Planner;
use crate::relay::{slice_of, whole};
use crate::slicing::key_ranges;
use crate::stage::Stage;

/// Nanoseconds to read a row, sort it and compute a window for it.
const WORK_OF_A_ROW: f64 = 150.0;
/// A divided partition is written again and computed twice.
const WORK_IF_DIVIDED: f64 = 3.0;
/// For that, the stage must end so many times sooner.
const SPEED_UP: f64 = 1.5;
const RANGES_A_SLOT: usize = 2;
/// A range has at least so many rows for each row of the edges that its task reads.
const ROWS_FOR_AN_EDGE_ROW: f64 = 4.0;

impl Planner {
    /// If `plan` is a window whose input has just sealed, takes the next step in dividing it.
    pub(crate) fn divide_window(&mut self, plan: &mut Plan, needed: &Columns) {
        let Plan::Apply(apply) = plan else { return };
        let Operator::Window(window @ Window { division: Some(division), top_n: None, .. }) =
            &apply.operator
        else {
            return;
        };
        let Plan::Source(Source { origin: Origin::Sealed { parts, columns }, stage: None, .. }) =
            &mut apply.input
        else {
            return;
        };
        if let Some(Layout::Sorted(_)) = apply.needs {
            return self.cut_into_ranges(parts, division);
        }
        let giants = self.giant_buckets(window, parts);
        if giants.is_empty() {
            return;
        }
        for part in parts.iter() {
            self.estimates.exchange_mut(part.exchange).has_one_reader = false;
        }
        let giant_ranges: Vec<_> = giants.iter().map(|&bucket| bucket..bucket + 1).collect();
        let others =
            if window.partition.is_empty() { Vec::new() } else { buckets_besides(&giants) };
        let [giants, others] =
            [giant_ranges, others].map(|it| Plan::sealed(restricted(parts, &it), columns.clone()));
        let stored = &giants.columns() & &self.estimates.needed_by(&apply.operator, needed);
        let layout = Layout::Sorted(division.keys.clone());
        let sorted = self.new_filling(giants, layout.clone(), stored.into_iter().collect());
        let divided = Plan::Filling(Box::new(sorted)).apply_after(layout, apply.operator.clone());
        let undivided = (!others.is_empty())
            .then(|| Plan::Apply(Box::new(Apply { input: others, ..(**apply).clone() })));
        *plan = Plan::union([divided].into_iter().chain(undivided));
    }

    /// The buckets that would keep the stage waiting, in ascending order.
    fn giant_buckets(&self, window: &Window, parts: &[Blocks]) -> Vec<u16> {
        let is_gathered =
            self.estimates.parts_layout(parts) == Some(&Layout::Hashed(window.partition.clone()));
        if !self.settings.adaptive || !is_gathered {
            return Vec::new();
        }
        let all_rows = self.estimates.parts_size(parts).rows.0 as f64;
        let hot = self.estimates.hot_buckets(parts).into_iter();
        let mut hot: Vec<_> = hot.map(|(bucket, size)| (bucket, size.rows.0 as f64)).collect();
        hot.sort_by(|a, b| b.1.total_cmp(&a.1));
        // How long the stage takes if the so many largest buckets are divided.
        let mut divided_rows = 0.0;
        let times = hot.iter().map(|it| it.1).chain([0.0]).map(|largest_whole| {
            let even =
                (all_rows + (WORK_IF_DIVIDED - 1.0) * divided_rows) / self.costs.slots() as f64;
            divided_rows += largest_whole;
            WORK_OF_A_ROW * even.max(largest_whole)
        });
        let times: Vec<_> = times.collect();
        let best = (0..times.len()).min_by(|&a, &b| times[a].total_cmp(&times[b])).unwrap_or(0);
        let is_whole = parts.iter().all(|part| part.selection == Selection::Buckets(ALL_BUCKETS));
        let count = match SPEED_UP * (times[best] + 2.0 * RESTART) < times[0] {
            true => best,
            false if self.chaos.is_some() && is_whole => 2,
            false => 0,
        };
        let mut giants: Vec<_> = hot.iter().take(count).map(|it| it.0).collect();
        giants.sort_unstable();
        giants
    }

    /// Turns the one part of a sorted exchange into a part for each range. A halt keeps those.
    fn cut_into_ranges(&mut self, parts: &mut Vec<Blocks>, division: &Division) {
        let [all @ Blocks { selection: Selection::Buckets(_), .. }] = &parts[..] else { return };
        let size = self.estimates.exchange(all.exchange).size;
        let rows = size.rows.0 as f64;
        let affordable = (rows / (2.0 * division.reach as f64 * ROWS_FOR_AN_EDGE_ROW)).sqrt();
        let worthwhile = affordable.min(rows * WORK_OF_A_ROW / SMALLEST_TASK) as usize;
        let count = match &mut self.chaos {
            Some(chaos) => chaos.slices(),
            None => worthwhile.clamp(1, RANGES_A_SLOT * self.costs.slots()),
        };
        let (all, ranges) = (all.clone(), key_ranges(&self.estimates, parts, count));
        *parts = ranges.into_iter().map(|selection| Blocks { selection, ..all.clone() }).collect();
        self.estimates.exchange_mut(all.exchange).window_ranges.clone_from(parts);
    }

    /// If `stage` computes ranges of a window, launches the relay that makes the edges of all ranges.
    pub(crate) fn relay_window_edges(&mut self, stage: &mut Stage, source: &Source) {
        let Origin::Sealed { parts, .. } = &source.origin else { return };
        let Some(first) = parts.first() else { return };
        let ranges = &self.estimates.exchange(first.exchange).window_ranges;
        if ranges.len() > 1
            && let Some(Step::Apply(Operator::Window(window))) =
                Arc::make_mut(&mut stage.fragment).steps.first_mut()
            && let Some(division) = window.division.clone()
        {
            let in_phase = |phase| Some(Box::new(Division { phase, ..(*division).clone() }));
            let slices: Vec<_> =
                ranges.iter().map(|it| slice_of(vec![it.clone()], ALL_BUCKETS)).collect();
            let step =
                Operator::Window(Window { division: in_phase(Phase::Edges), ..window.clone() });
            let (count, layout) = (slices.len(), Layout::Sorted(division.keys.clone()));
            let columns = [division.columns_read(), division.edge_columns()];
            let edges = self.hand_over_relay(
                slices,
                vec![Step::Apply(step)],
                columns,
                layout,
                Default::default(),
            );
            window.division = in_phase(Phase::Ranges { edges: whole(edges, 0..count) });
        }
    }
}
