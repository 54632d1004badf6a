//! Moves computed columns out from between joins, where they would fix the joins' order.
//!
//! A derived table or a view often computes something on top of its own joins. A column that no
//! join above reads is *lifted*: it is computed after those joins instead. One that a join does read
//! is *sunk* to the one input that it is computed from. What can do neither stays, as a wall.

use pivotwell_protocol::{ColumnId, Operator, Side, Value};

use crate::estimates::Estimates;
use crate::legality;
use crate::plan::{Columns, Join, Plan};

type Computed = Vec<(ColumnId, Value)>;

/// `join`, with whatever could be lifted out of its sides computed on top of it.
pub fn cleared(mut join: Join, estimates: &Estimates) -> Plan {
    let (shown, mut lifted) = (join.columns(), Vec::new());
    for side in [Side::Probe, Side::Build] {
        let read = estimates.needed_of(&join, side, &Columns::new());
        let peeled =
            legality::keeps_rows(join.kind, side).then(|| peel(join.side(side), &read, estimates));
        if let Some((plan, layers)) = peeled.flatten().filter(|it| !it.1.is_empty()) {
            *join.side_mut(side) = plan;
            lifted.extend(layers);
        }
    }
    if lifted.is_empty() {
        return join.into();
    }
    let layers = lifted.into_iter().filter(|layer| !layer.is_empty());
    let plan = layers.fold(Plan::from(join), extended);
    plan.apply(Operator::Project(shown.into_iter().map(|it| (it, Value::Column(it))).collect()))
}

/// Takes the projections off the top of a tree of joins. Returns what is left, which has the
/// `wanted` columns, and the others to compute later, a layer for each projection, the lowest first.
fn peel(plan: &Plan, wanted: &Columns, estimates: &Estimates) -> Option<(Plan, Vec<Computed>)> {
    let apply = match plan {
        Plan::Join(join) => {
            return legality::may_move(join, estimates).then(|| (plan.clone(), Vec::new()));
        }
        Plan::Apply(apply) => apply,
        _ => return None,
    };
    match &apply.operator {
        Operator::Filter(expr) if !estimates.expr(*expr).volatile => {
            let (below, layers) =
                peel(&apply.input, &estimates.needed_by(&apply.operator, wanted), estimates)?;
            Some((below.apply(apply.operator.clone()), layers))
        }
        Operator::Project(columns) => {
            let computed =
                columns.iter().filter(|(column, value)| *value != Value::Column(*column));
            let (sunk, lifted): (Computed, Computed) =
                computed.partition(|it| wanted.contains(&it.0));
            let expr = |value: &Value| {
                if let Value::Expr(expr) = value { Some(estimates.expr(*expr)) } else { None }
            };
            // Lifted, an expression sees fewer rows than it did. Sunk, it sees more.
            let is_stuck = columns.iter().filter_map(|it| expr(&it.1)).any(|it| it.volatile)
                || sunk.iter().filter_map(|it| expr(&it.1)).any(|it| it.fallible);
            let read = |value: &Value| match value {
                Value::Column(source) => vec![*source],
                other => expr(other).map(|expr| expr.columns.clone()).unwrap_or_default(),
            };
            let wanted =
                wanted.iter().copied().chain(sunk.iter().flat_map(|it| read(&it.1))).collect();
            let (mut below, mut layers) =
                peel(&apply.input, &wanted, estimates).filter(|_| !is_stuck)?;
            for computed in sunk {
                sink(&mut below, computed, &read(&computed.1).into_iter().collect())?;
            }
            layers.extend((!legality::only_selects(columns)).then_some(lifted));
            Some((below, layers))
        }
        _ => None,
    }
}

/// Computes a column at the input of `plan`'s joins that has all that it `reads`, if one has.
fn sink(plan: &mut Plan, computed: (ColumnId, Value), reads: &Columns) -> Option<()> {
    let is_above_joins = !plan.joins().is_empty();
    match plan {
        Plan::Join(join) => {
            let has_all = |&side: &Side| {
                legality::keeps_rows(join.kind, side) && reads.is_subset(&join.side(side).columns())
            };
            let side = [Side::Probe, Side::Build].into_iter().find(has_all)?;
            return sink(join.side_mut(side), computed, reads);
        }
        Plan::Apply(apply) if is_above_joins => match &mut apply.operator {
            Operator::Filter(_) => return sink(&mut apply.input, computed, reads),
            Operator::Project(columns) if legality::only_selects(columns) => {
                columns.push((computed.0, Value::Column(computed.0)));
                return sink(&mut apply.input, computed, reads);
            }
            _ => {}
        },
        _ => {}
    }
    *plan = extended(std::mem::take(plan), vec![computed]);
    Some(())
}

fn extended(plan: Plan, computed: Computed) -> Plan {
    let kept = plan.columns().into_iter().map(|column| (column, Value::Column(column)));
    let columns = kept.chain(computed).collect();
    plan.apply(Operator::Project(columns))
}
