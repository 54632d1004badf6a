//! Divides a window's giant partitions among many tasks. [`Division`] says how those compute it.
//!
//! ```text
//!   before   window <- all buckets
//!   after    window, in ranges <- sorted <- the giant buckets   ∪   window <- the other buckets
//! ```
//!
//! Calls that need a whole partition's [totals](PartitionTotals) get them from an aggregate and a join.
//!
//! That is decided from true sizes as the window is launched, and so is no pivot. The edges of the
//! ranges are made by a [relay](crate::relay).

use std::sync::Arc;

use pivotwell_protocol::{
    ALL_BUCKETS, Blocks, Division, JoinKey, JoinKind, Layout, Operator, Phase, Selection, Step,
    Value, Window,
};

use crate::cost::SMALLEST_TASK;
use crate::plan::{Apply, Columns, Join, Origin, Plan, Role, Source};
use crate::planner::Planner;
use crate::query::PartitionTotals;
use crate::relay::{slice_of, whole};
use crate::slicing::key_ranges;
use crate::stage::Stage;
use crate::translate::{aggregated, new_join};

/// Nanoseconds to read a row, sort it and compute a window for it.
const WORK_OF_A_ROW: f64 = 150.0;
/// A divided partition is written again and computed twice.
const WORK_IF_DIVIDED: f64 = 3.0;
const RANGES_A_SLOT: usize = 2;
/// A range has at least so many rows for each row of the edges that its task reads.
const ROWS_FOR_AN_EDGE_ROW: f64 = 4.0;

impl Planner {
    /// If `plan` is a window whose input has just sealed, takes the next step in dividing it.
    pub(crate) fn divide_window(&mut self, plan: &mut Plan, needed: &Columns) {
        let Plan::Apply(apply) = plan else { return };
        let Operator::Window(window @ Window { top_n: None, .. }) = &apply.operator else { return };
        let Plan::Source(Source { origin: Origin::Sealed { parts, columns }, stage: None, .. }) =
            &mut apply.input
        else {
            return;
        };
        if let (Some(Layout::Sorted(_)), Some(division)) = (&apply.needs, &window.division) {
            let rows = self.estimates.parts_size(parts).rows.0 as f64;
            let affordable = (rows / (2.0 * division.reach as f64 * ROWS_FOR_AN_EDGE_ROW)).sqrt();
            let worthwhile = affordable.min(rows * WORK_OF_A_ROW / SMALLEST_TASK) as usize;
            return self.cut_into_ranges(
                parts,
                &[],
                worthwhile.min(RANGES_A_SLOT * self.costs.slots()),
            );
        }
        let totals = window.calls.first().and_then(|it| self.estimates.window_totals.get(&it.0));
        let (totals, layout) = (totals.cloned(), Layout::Hashed(window.partition.clone()));
        let times = match &totals {
            Some(PartitionTotals { rest: None, .. }) => 1.0,
            None if window.division.is_none() => return,
            _ => WORK_IF_DIVIDED,
        };
        if self.estimates.parts_layout(parts) != Some(&layout) {
            return;
        }
        let is_whole = parts.iter().all(|part| part.selection == Selection::Buckets(ALL_BUCKETS));
        let giants =
            self.giant_buckets(parts, WORK_OF_A_ROW, times, self.chaos.is_some() && is_whole);
        if giants.is_empty() {
            return;
        }
        let [giants, others] = self.apart(parts, columns, &giants);
        let divided = match totals {
            Some(totals) => self.with_totals(giants, window, totals, needed),
            None => self.in_ranges(giants, window.clone(), needed),
        };
        let undivided = (!window.partition.is_empty() && !others.is_empty())
            .then(|| Plan::Apply(Box::new(Apply { input: others, ..(**apply).clone() })));
        *plan = Plan::union([divided].into_iter().chain(undivided));
    }

    /// `window` over `rows`, which are sorted first.
    fn in_ranges(&mut self, rows: Plan, window: Window, needed: &Columns) -> Plan {
        let layout =
            Layout::Sorted(window.division.iter().flat_map(|it| it.keys.clone()).collect());
        let window = Operator::Window(window);
        let stored = &rows.columns() & &self.estimates.needed_by(&window, needed);
        let sorted = self.new_filling(rows, layout.clone(), stored.into_iter().collect());
        Plan::Filling(Box::new(sorted)).apply_after(layout, window)
    }

    /// The results of `window` over the sealed `rows`, which are read twice.
    fn with_totals(
        &mut self,
        rows: Plan,
        window: &Window,
        totals: PartitionTotals,
        needed: &Columns,
    ) -> Plan {
        let PartitionTotals { aggregate, rest, results } = totals;
        let passed = |columns: Columns| columns.into_iter().map(|it| (it, Value::Column(it)));
        let pairs = || window.partition.iter().copied().zip(aggregate.keys.iter().copied());
        let keys =
            pairs().map(|(probe, build)| JoinKey { probe, build, null_safe: true, by_bits: false });
        let renamed =
            pairs().map(|(own, key)| (key, Value::Column(own))).chain(passed(rows.columns()));
        let (keys, renamed) = (keys.collect(), Operator::Project(renamed.collect()));
        let groups = aggregated(rows.clone().apply(renamed), aggregate);
        let mut kept = rows.columns();
        kept.extend(
            window.calls.iter().map(|it| it.0).filter(|&own| results.iter().all(|it| it.0 != own)),
        );
        let results = Operator::Project(passed(kept).chain(results).collect());
        let join = new_join(self.next_join.advance(), JoinKind::Inner, rows, groups, keys);
        let joined = Join { role: Role::Added, ..join }.into();
        match rest {
            Some(rest) => self.in_ranges(joined, rest, &self.estimates.needed_by(&results, needed)),
            None => joined,
        }
        .apply(results)
    }

    /// Turns the one part of a sorted exchange into a part for each of about `count` ranges, which also
    /// divide the sorted rows `beside` it. A halt keeps those.
    pub(crate) fn cut_into_ranges(
        &mut self,
        parts: &mut Vec<Blocks>,
        beside: &[Blocks],
        count: usize,
    ) {
        let [all @ Blocks { selection: Selection::Buckets(_), .. }] = &parts[..] else { return };
        let count = self.chaos.as_mut().map_or(count.max(1), |chaos| chaos.slices());
        let (all, ranges) =
            (all.clone(), key_ranges(&self.estimates, &[parts, beside].concat(), count));
        *parts = ranges.into_iter().map(|selection| Blocks { selection, ..all.clone() }).collect();
        self.estimates.exchange_mut(all.exchange).key_ranges.clone_from(parts);
    }

    /// If `stage` computes ranges of a window, launches the relay that makes the edges of all ranges.
    pub(crate) fn relay_window_edges(&mut self, stage: &mut Stage, source: &Source) {
        let Origin::Sealed { parts, .. } = &source.origin else { return };
        let Some(first) = parts.first() else { return };
        let ranges = &self.estimates.exchange(first.exchange).key_ranges;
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
