//! Leaves wide columns in their table until a row has survived its joins, its window or its limit.
//!
//! ```text
//!   before   limit <- sort <- join <- scan t [key, text]
//!   after    sort <- join on position <- scan t [position, text]
//!                          ^------------ limit <- sort <- join <- scan t [key, position]
//! ```
//!
//! A row is named by its [position](ROW_POSITION) in the query's snapshot of its table, which is the
//! same for every attempt and every plan. The *fetch* is an ordinary join, so it pivots and recovers
//! like any other. The survivors' positions reach its scan as a runtime filter, and only their pages
//! are read. See journal/late-columns.md.

mod gain;
mod review;

use pivotwell_protocol::{
    ColumnId, JoinKey, JoinKind, JoinOrder, JoinStrategy, Layout, Operator, ROW_POSITION, Side,
    SortKey, Value,
};

use self::gain::Fetch;
use crate::estimates::Estimates;
use crate::plan::{Columns, Origin, Plan, Scan, ScanId, Source};
use crate::planner::Planner;
use crate::translate::new_join;

/// Every step above every scan is estimated, which would take too long in a larger plan.
const MOST_NODES: usize = 80;

impl Planner {
    /// Rewrites `plan`, whose joins have their order and their strategies. Says whether it changed.
    pub(crate) fn fetch_columns_late(&mut self, plan: &mut Plan, needed: &Columns) -> bool {
        let (mut scans, mut nodes) = (Vec::new(), 0);
        plan.visit(&mut |node| {
            nodes += 1;
            scans.extend(as_scan(node).and_then(|it| Some((it.id, self.row_positions(it)?))));
        });
        let is_forced = self.settings.join_order != JoinOrder::Auto
            || self.settings.join_strategy != JoinStrategy::Auto;
        if scans.is_empty() || nodes > MOST_NODES || is_forced && self.chaos.is_none() {
            return false;
        }
        let (mut rewritten, mut has_changed) = (plan.clone(), false);
        rewritten.rewrite(&mut |node| _ = compute_after_limit(node, &self.estimates));
        for (scan, positions) in scans {
            let Some(path) = path_to(&rewritten, scan) else { continue };
            if let Some(fetch) = self.best_fetch(&rewritten, &path, needed) {
                self.add_fetch(&mut rewritten, &path, &fetch, positions);
                has_changed = true;
            }
        }
        if has_changed {
            *plan = rewritten;
        }
        has_changed
    }

    fn row_positions(&self, scan: &Scan) -> Option<[ColumnId; 2]> {
        let are_counted = scan.rows.files().summary().unmeasured_files == 0;
        let has_fetch = scan.fields.iter().any(|field| field.0 == ROW_POSITION);
        let mut columns = scan.fields.iter().map(|field| &self.estimates.columns[field.1.index()]);
        columns.find_map(|column| column.row_positions).filter(|_| are_counted && !has_fetch)
    }

    fn add_fetch(
        &mut self,
        mut plan: &mut Plan,
        path: &[usize],
        fetch: &Fetch,
        [early, late]: [ColumnId; 2],
    ) {
        let ((above, below), mut order_matters) = (path.split_at(fetch.depth), true);
        for &child in above {
            order_matters &= !matches!(plan, Plan::Join(_));
            plan = plan.children_mut().swap_remove(child);
        }
        let Some(mut scan) = leave_behind(plan, below, &fetch.columns, early) else { return };
        self.estimates.add_row_position(scan.id, early);
        scan.id = self.estimates.add_scan(scan.table, &scan.fields, false, 1.0);
        scan.fields.push((ROW_POSITION, late));
        self.estimates.add_row_position(scan.id, late);

        let order = limited_order(plan).filter(|_| order_matters).map(<[_]>::to_vec);
        let kind = if fetch.is_padded { JoinKind::Outer(Side::Build) } else { JoinKind::Inner };
        let key = JoinKey { probe: late, build: early, null_safe: false, by_bits: false };
        let (table, survivors) = (Plan::source(Origin::Table(scan)), std::mem::take(plan));
        *plan = new_join(self.next_join.advance(), kind, table, survivors, vec![key]).into();
        if let Some(keys) = order {
            let sort = Operator::Sort { keys, fetch: None };
            *plan = std::mem::take(plan).apply_after(Layout::Hashed(Vec::new()), sort);
        }
    }
}

fn as_scan(plan: &Plan) -> Option<&Scan> {
    match plan {
        Plan::Source(Source { origin: Origin::Table(scan), .. }) => Some(scan),
        _ => None,
    }
}

/// Which child to take at each level. A scan inside a recursion is not found.
fn path_to(plan: &Plan, scan: ScanId) -> Option<Vec<usize>> {
    if let Plan::Source(_) | Plan::Recursive(_) = plan {
        return as_scan(plan).filter(|it| it.id == scan).map(|_| Vec::new());
    }
    let mut children = plan.children().into_iter().enumerate();
    children.find_map(|(at, child)| Some([vec![at], path_to(child, scan)?].concat()))
}

/// The order of `plan`, if it is the limit that ends an `ORDER BY … LIMIT`.
fn limited_order(plan: &Plan) -> Option<&[SortKey]> {
    let Plan::Apply(limit) = plan else { return None };
    let Plan::Apply(sort) = &limit.input else { return None };
    match (&limit.operator, &sort.operator) {
        (Operator::Limit { .. }, Operator::Sort { keys, fetch: Some(_) }) => Some(keys),
        _ => None,
    }
}

/// Has the scan at `path`, and all above it, yield `position` in the place of `columns`. Returns a
/// copy of that scan that reads only those, of all rows.
fn leave_behind(
    mut plan: &mut Plan,
    path: &[usize],
    columns: &Columns,
    position: ColumnId,
) -> Option<Scan> {
    for &child in path {
        if let Plan::Apply(apply) = plan
            && let Operator::Project(values) = &mut apply.operator
        {
            values.retain(|value| !columns.contains(&value.0));
            values.push((position, Value::Column(position)));
        }
        plan = plan.children_mut().swap_remove(child);
    }
    let Plan::Source(Source { origin: Origin::Table(scan), .. }) = plan else { return None };
    let fields = scan.fields.extract_if(.., |field| columns.contains(&field.1)).collect();
    scan.fields.push((ROW_POSITION, position));
    Some(Scan { fields, filters: Vec::new(), ..scan.clone() })
}

/// If `plan` ends an `ORDER BY … LIMIT`, moves the expressions of the select list above it, so that the
/// columns that they read can stay behind. Sort keys and volatile expressions keep their place.
fn compute_after_limit(plan: &mut Plan, estimates: &Estimates) -> Option<()> {
    let mut pinned: Columns = limited_order(plan)?.iter().map(|key| key.column).collect();
    let (mut below, mut projections) = (plan.children_mut().pop()?, Vec::new());
    while let Plan::Apply(apply) = below {
        match &mut apply.operator {
            Operator::Sort { .. } if projections.is_empty() => {}
            Operator::Project(values) => projections.push(values),
            _ => break,
        }
        below = &mut apply.input;
    }
    let read_by = |values: &[(ColumnId, Value)]| {
        let computed = values.iter().filter(|it| it.1 != Value::Column(it.0)).map(|it| it.0);
        estimates.needed_by(&Operator::Project(values.to_vec()), &computed.collect())
    };
    let mut layers = Vec::new();
    for depth in 0..projections.len() {
        let may_move = |&(column, value): &(ColumnId, Value)| {
            matches!(value, Value::Expr(it) if !estimates.expr(it).volatile)
                && !pinned.contains(&column)
        };
        let moved: Vec<_> = projections[depth].iter().copied().filter(may_move).collect();
        let find = |column| moved.iter().copied().find(|it| it.0 == column);
        let above =
            projections[0].iter().map(|it| find(it.0).unwrap_or((it.0, Value::Column(it.0))));
        layers.push(Operator::Project(above.collect()));
        for values in &mut projections[..=depth] {
            values.retain(|it| find(it.0).is_none());
            let missing = &read_by(&moved) - &values.iter().map(|it| it.0).collect();
            values.extend(missing.into_iter().map(|column| (column, Value::Column(column))));
        }
        pinned.extend(read_by(projections[depth]));
    }
    *plan = layers.into_iter().rfold(std::mem::take(plan), Plan::apply);
    Some(())
}
