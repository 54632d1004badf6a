//! Finds the place above a scan where fetching its columns late gains most, if it gains anywhere.

use pivotwell_protocol::{ColumnId, JoinKind, Operator, Side, Strategy, Value};

use super::{as_scan, limited_order};
use crate::adapt::cheapest_strategy;
use crate::cost::{self, MOST_PASSING, SMALLEST_TASK};
use crate::plan::{Columns, Plan, Scan, other};
use crate::planner::Planner;

/// The estimates may be far off, so a fetch must be expected to save this many times what it costs.
const MARGIN: f64 = 1.5;
/// How often filters and joins that should drop most rows are taken to drop none. A fetch that has
/// begun then costs ten times what skipping a narrow column would have saved.
const MISESTIMATED_SHARE: f64 = 0.2;
/// A fetch above joins adds stages, and a risk to their order. So it must save this share of their scans.
const LEAST_SHARE_OF_SCANS: f64 = 0.02;
/// A page of a stored table ends at about so many rows or bytes. It is decoded for even one row.
const PAGE_ROWS: f64 = 20_000.0;
const PAGE_BYTES: f64 = 65_536.0;
const POSITION_BYTES: f64 = 8.0;

pub(super) struct Fetch {
    /// The fetch goes on top of the node that is so many levels down the scan's path.
    pub depth: usize,
    pub columns: Columns,
    /// An outer join may have left a row without a position.
    pub is_padded: bool,
}

/// The columns of a scan that nothing has read yet, on their way up the plan.
struct Unread {
    columns: Columns,
    /// What each byte of their width has cost since the scan.
    carrying: f64,
    is_padded: bool,
}

impl Planner {
    pub(super) fn best_fetch(
        &self,
        plan: &Plan,
        path: &[usize],
        needed: &Columns,
    ) -> Option<Fetch> {
        let mut nodes = vec![(plan, needed.clone())];
        for &child in path {
            let (node, needed) = nodes.last()?;
            let needed = self.estimates.needed_of_children(node, needed).swap_remove(child);
            nodes.push((node.children()[child], needed));
        }
        let (scan, scanned) = nodes.pop().and_then(|it| Some((as_scan(it.0)?, it.1)))?;
        let insists = self.chaos.as_ref().is_some_and(|chaos| chaos.fetches_late(scan.id));
        let filtered = scan.filters.iter().flat_map(|&it| &self.estimates.expr(it).columns);
        let fields: Columns = scan.fields.iter().map(|field| field.1).collect();
        let columns = &(&fields & &scanned) - &filtered.copied().collect();
        let (mut unread, mut best) = (Unread { columns, carrying: 0.0, is_padded: false }, None);
        // Users count on the order that a window over all rows leaves, and a join would lose it.
        let mut is_in_order = false;
        for (depth, (node, needed)) in nodes.into_iter().enumerate().rev() {
            self.pass_through(&mut unread, node, path[depth], &needed);
            if unread.columns.is_empty() {
                break;
            }
            let operator = if let Plan::Apply(apply) = node { Some(&apply.operator) } else { None };
            is_in_order |=
                matches!(operator, Some(Operator::Window(it)) if it.partition.is_empty());
            let ends_order = limited_order(node).is_some();
            if ends_order || !is_in_order && matches!(operator, None | Some(Operator::Filter(_))) {
                let gain = if insists { 1.0 } else { self.gain(scan, &unread, node, &needed) };
                if gain > 0.0 && best.as_ref().is_none_or(|(most, _)| gain >= *most) {
                    let (columns, is_padded) = (unread.columns.clone(), unread.is_padded);
                    best = Some((gain, Fetch { depth, columns, is_padded }));
                }
            }
            if let Some(Operator::Limit { .. } | Operator::Sort { fetch: None, .. }) = operator {
                break;
            }
        }
        best.map(|(_, fetch)| fetch)
    }

    /// Takes `unread` from a `child` of `node` to its output, of which `needed` is wanted.
    fn pass_through(&self, unread: &mut Unread, node: &Plan, child: usize, needed: &Columns) {
        unread.columns = &(&unread.columns & needed) & &node.columns();
        let others = needed - &unread.columns;
        unread.columns = &unread.columns - &self.estimates.needed_of_children(node, &others)[child];
        let a_byte = |cost: fn(f64, f64) -> f64, of| {
            self.estimates.rows(of) * (cost(1.0, 1.0) - cost(1.0, 0.0))
        };
        let is_exchanged = match node {
            _ if unread.columns.is_empty() => false,
            Plan::Join(join) => {
                let side = [Side::Probe, Side::Build][child];
                unread.is_padded |=
                    [JoinKind::Full, JoinKind::Outer(other(side))].contains(&join.kind);
                unread.carrying += a_byte(cost::gather, node);
                match cheapest_strategy(&self.estimates, &self.costs, join, needed) {
                    Strategy::Broadcast => side == Side::Build,
                    Strategy::Shuffle => true,
                    Strategy::InPlace => false,
                }
            }
            Plan::Apply(apply) => {
                if let Operator::Project(values) = &apply.operator {
                    unread.columns.retain(|&it| values.contains(&(it, Value::Column(it))));
                }
                apply.needs.is_some()
            }
            _ => return unread.columns.clear(),
        };
        if is_exchanged {
            unread.carrying += a_byte(cost::moved, node.children()[child]);
        }
    }

    /// Whether the positions of so many rows can be sent as a runtime filter.
    pub(super) fn positions_fit(&self, rows: f64) -> bool {
        rows * POSITION_BYTES <= self.costs.broadcast_limit.0 as f64
    }

    /// What a fetch on top of `survivors` is expected to save, beyond its margin.
    fn gain(&self, scan: &Scan, unread: &Unread, survivors: &Plan, needed: &Columns) -> f64 {
        let estimates = &self.estimates;
        let (scanned, left) = (estimates.scan_rows(scan.id), estimates.rows(survivors));
        if left > scanned * MOST_PASSING || !self.positions_fit(left) {
            return 0.0;
        }
        let stored =
            estimates.table_rows[scan.table.index()].min(estimates.sift(scan).len() as f64);
        let decoding = |rows: f64| {
            let of_column = |column: &ColumnId| {
                let width = estimates.width([column]);
                let pages = (stored / PAGE_ROWS.min(PAGE_BYTES / width)).max(1.0);
                (cost::scan(stored, width) - cost::scan(stored, 0.0)) * -(-rows / pages).exp_m1()
            };
            unread.columns.iter().map(of_column).sum::<f64>()
        };
        let width = estimates.width(&unread.columns);
        let carrying = unread.carrying * (width - POSITION_BYTES);
        let saved = decoding(scanned) - decoding(left) + carrying;

        let kept = POSITION_BYTES + estimates.width(&(&survivors.columns() & needed)) - width;
        let joining = |rows: f64| {
            let may_broadcast = rows * kept <= self.costs.broadcast_limit.0 as f64;
            let bringing =
                if may_broadcast { cost::gather(rows, width) } else { cost::moved(rows, width) };
            cost::moved(rows, kept) + cost::table(rows, kept) + bringing
        };
        let one_more_stage =
            SMALLEST_TASK * self.costs.slots().min(self.costs.widest(saved)) as f64;
        let as_estimated = saved - MARGIN * (joining(left) + one_more_stage);
        if limited_order(survivors).is_some() {
            return as_estimated;
        }
        if saved < LEAST_SHARE_OF_SCANS * cost::scan(estimates.rows_to_scan(survivors), 0.0) {
            return 0.0;
        }
        let if_all_survive = carrying * stored / scanned.max(1.0) - joining(stored);
        (1.0 - MISESTIMATED_SHARE) * as_estimated + MISESTIMATED_SHARE * if_all_survive.min(0.0)
    }
}
