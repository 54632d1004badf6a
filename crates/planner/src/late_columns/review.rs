//! Chooses again which columns are fetched late, once counts have replaced the catalog's estimates.
//!
//! A review first takes back the fetches that no longer pay, then orders the joins, and then adds the
//! fetches that pay now. A fetch is added only before any work has begun, so this cannot go on for ever.
//! Both changes are logged as a `reorder_joins` of the fetch.

use pivotwell_protocol::{ColumnId, Operator, PivotKind, ROW_POSITION, Side, Value};

use super::{as_scan, limited_order, path_to};
use crate::adapt::{Address, Pivot};
use crate::checkpoint::Trigger;
use crate::graph::Graph;
use crate::legality;
use crate::plan::{Columns, Join, Origin, Plan, Scan, Source, other};
use crate::planner::Planner;

impl Planner {
    /// Whether a query without joins could gain by a fetch, depending on the size of its table.
    pub(crate) fn may_fetch_late(&self) -> bool {
        let keeps_few = |plan: &Plan| {
            limited_order(plan).is_some()
                || matches!(plan, Plan::Apply(apply) if matches!(apply.operator, Operator::TopN(_)))
        };
        self.plans.iter().any(|plan| plan.any(&keeps_few))
    }

    pub(crate) fn add_fetches(&mut self, trigger: &Trigger) {
        if self.situation().begun {
            return;
        }
        for (index, needed) in self.needed_of_roots().into_iter().enumerate() {
            let (mut plan, first_new) = (self.plans[index].clone(), self.next_join);
            self.fetch_columns_late(&mut plan, &needed);
            let Some(fetch) = plan.joins().into_iter().find(|join| join.id == first_new) else {
                continue;
            };
            let mut pivot = self.pivot_of_fetch(fetch, trigger, "fetched late", plan.clone());
            // The log shows this as the join's first change, so its allowance pays for it.
            pivot.payers.extend(Some(fetch.account).filter(|&it| self.allowance.affords(it)));
            self.apply(&Address::of_plan(index), pivot);
        }
    }

    pub(crate) fn take_back_fetches(&mut self, trigger: &Trigger) {
        while self.estimates.has_row_positions()
            && let Some((address, pivot)) = self.places().into_iter().find_map(|place| {
                Some((place.address, self.take_back(place.join, &place.needed, trigger)?))
            })
        {
            pivot.replacement.visit(&mut |node| {
                as_scan(node).inspect(|scan| self.estimates.note_fields(scan.id, &scan.fields));
            });
            self.apply(&address, pivot);
        }
    }

    fn take_back(&self, fetch: &Join, needed: &Columns, trigger: &Trigger) -> Option<Pivot> {
        let (side, late_scan) = self.unbegun_side(fetch)?;
        let position = fetch.key_columns(other(side))[0];
        let insists = self.chaos.as_ref().is_some_and(|chaos| chaos.insists(fetch.id));
        let (mut plan, gives_up) = match fetch.side(other(side)) {
            // Without a runtime filter, the fetch would shuffle its whole table. That is worth a new start.
            written @ Plan::Filling(filling)
                if insists || !self.positions_fit(self.estimates.rows(written)) =>
            {
                (filling.whole.as_deref()?.clone(), written.fillings())
            }
            survivors => (survivors.clone(), Vec::new()),
        };
        let path = path_to(&plan, self.estimates.scan_of(position)?)?;
        carry_along(&mut plan, &path, late_scan, position)?;
        // Among joins whose order is about to be chosen again, a fetch would pay only for the old one.
        let is_in_the_way =
            !self.situation().begun && Graph::new(fetch, &self.estimates).inputs.len() > 2;
        (insists || is_in_the_way || self.best_fetch(&plan, &path, needed).is_none()).then(|| {
            Pivot {
                gives_up,
                ..self.pivot_of_fetch(fetch, trigger, "read with its keys after all", plan)
            }
        })
    }

    /// The side of `join` that scans the late columns, if it is a fetch that has read none of them.
    fn unbegun_side<'a>(&self, join: &'a Join) -> Option<(Side, &'a Scan)> {
        let table_rows = self.estimates.fetched_table(join)?.files.files().summary().rows;
        // A new order may have given it the conditions of other joins.
        if join.keys.len() > 1 || !join.residual.is_empty() || !legality::is_plain(join) {
            return None;
        }
        // The scan of the late columns was added after the other one.
        let scan_of = |side| self.estimates.scan_of(join.key_columns(side)[0]);
        let side = [Side::Probe, Side::Build].into_iter().max_by_key(|&side| scan_of(side))?;
        match join.side(side) {
            Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. })
                if scan.rows.len() == table_rows.0 && !scan.is_copied =>
            {
                Some((side, scan))
            }
            _ => None,
        }
    }

    fn pivot_of_fetch(&self, fetch: &Join, trigger: &Trigger, now: &str, plan: Plan) -> Pivot {
        let table = self.estimates.fetched_table(fetch).map_or("", |table| &table.name);
        let reason = format!("{}, so the columns of {table} are {now}", trigger.reason);
        Pivot::new(PivotKind::ReorderJoins, fetch, Trigger { reason, ..trigger.clone() }, plan)
    }
}

/// Has the scan at `path`, and all above it, yield the columns of `late_scan` in the place of `position`.
/// Fails if any of those rows are already on their way.
fn carry_along(
    mut plan: &mut Plan,
    path: &[usize],
    late_scan: &Scan,
    position: ColumnId,
) -> Option<()> {
    let fields = late_scan.fields.iter().copied().filter(|field| field.0 != ROW_POSITION);
    for &child in path {
        match plan {
            // A running join in place reads its build side too, though no stage is noted there.
            Plan::Join(join)
                if legality::is_plain(join) && join.probe.driving_stages().is_empty() => {}
            Plan::Apply(apply) => {
                if let Operator::Project(values) = &mut apply.operator {
                    values.retain(|value| value.0 != position);
                    values.extend(fields.clone().map(|field| (field.1, Value::Column(field.1))));
                }
            }
            _ => return None,
        }
        plan = plan.children_mut().swap_remove(child);
    }
    let Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. }) = plan else {
        return None;
    };
    scan.fields.retain(|field| field.1 != position);
    scan.fields.extend(fields);
    scan.fields.sort();
    (!scan.is_copied).then_some(())
}
