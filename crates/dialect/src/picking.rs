//! Has an aggregate itself pick the values that `mode` and `percentile_disc` want.
//!
//! They are typed as functions of the sorted list of a group's values, which may be too large for a
//! row. If nothing but picks is ever read from such a list, the aggregate lists only those:
//!
//! ```text
//! most_frequent(sort_list(l)), sort_list(l)[percentile_rank(0.9, n)]   over   l = array_agg(v)
//! l[1],                        l[2]                                    over   l = __pick(v, …)
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions_nested::expr_fn::{array_element, make_array};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, lit};
use pivotwell_visit::TreeNode;

use crate::aggregates::{DISCRETE, PICK, has_ordinals};
use crate::algebra::{
    aggregate, any_node, columns, map_exprs, map_inputs, mentions, named, project, replace,
};
use crate::functions::{PERCENTILE_RANK, SORT_LIST, direction};

/// Functions of a list that change only how each item is padded.
const PADDINGS: [&str; 2] = ["__character", "__with_spaces"];

/// One pick, as arguments of [`PICK`].
type Pick = [Expr; 2];
/// By the place of a list among its aggregate's columns.
type Picks = BTreeMap<usize, Vec<Pick>>;

pub fn pick_in_aggregates(plan: LogicalPlan) -> Result<LogicalPlan> {
    let picks = |node: &LogicalPlan| mentions(node, |part| wanted(part).is_some());
    if any_node(&plan, picks) { rewrite(plan) } else { Ok(plan) }
}

#[recursive::recursive]
fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = map_inputs(plan, rewrite)?;
    if !matches!(plan, LogicalPlan::Projection(_)) {
        return Ok(plan);
    }
    let picks = only_picked(&plan)?;
    if picks.is_empty() { Ok(plan) } else { with_picks(plan, &picks) }
}

/// The lists of the aggregate below `plan` that end within it, and are only picked from.
fn only_picked(plan: &LogicalPlan) -> Result<Picks> {
    let outputs = plan.schema().columns();
    let mut read_whole: BTreeSet<_> = outputs.iter().filter_map(|it| origin(plan, it)).collect();
    let mut picks = Picks::new();
    for node in successors(Some(plan), |node| below(node)) {
        let Some(input) = below(node) else { break };
        for expr in node.expressions() {
            if matches!(node, LogicalPlan::Projection(_)) && column_of(&expr).is_some() {
                continue;
            }
            expr.apply(|part| {
                if let Some((list, pick)) = wanted(part)
                    && let Some(at) = column_of(list).and_then(|it| origin(input, it))
                {
                    let known = picks.entry(at).or_default();
                    known.extend((!known.contains(&pick)).then_some(pick));
                    return Ok(TreeNodeRecursion::Jump);
                }
                read_whole.extend(part.try_as_col().and_then(|it| origin(input, it)));
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
    }
    picks.retain(|at, _| !read_whole.contains(at));
    Ok(picks)
}

#[recursive::recursive]
fn with_picks(plan: LogicalPlan, picks: &Picks) -> Result<LogicalPlan> {
    if let LogicalPlan::Aggregate(mut node) = plan {
        let first_call = node.schema.fields().len() - node.aggr_expr.len();
        for (&at, picks) in picks {
            let place = &mut node.aggr_expr[at - first_call];
            if let Expr::AggregateFunction(mut call) = place.clone().unalias() {
                call.func = PICK.clone();
                // It may have taken the order of its rows, which no pick depends on.
                call.params.order_by.clear();
                call.params.args.extend(picks.concat());
                let name = node.schema.qualified_field(at).into();
                *place = named(Expr::AggregateFunction(call), &name);
            }
        }
        return with_own_percentiles(node);
    }
    let input = plan.inputs()[0].clone();
    let picked = |part: &Expr| {
        let (list, pick) = wanted(part)?;
        let at =
            picks.get(&origin(&input, column_of(list)?)?)?.iter().position(|it| *it == pick)?;
        Some(array_element(list.clone(), lit(at as i64 + 1)))
    };
    map_inputs(map_exprs(plan, |expr| replace(expr, picked))?, |input| with_picks(input, picks))
}

/// Gives each percentile that `node` picks a call of its own, if many workers can then find it together.
fn with_own_percentiles(node: Aggregate) -> Result<LogicalPlan> {
    let (mut calls, mut results) = (Vec::new(), columns(&node.schema));
    let first_call = results.len() - node.aggr_expr.len();
    for (at, written) in (first_call..).zip(node.aggr_expr) {
        let percentiles = percentiles_of(&written, node.input.schema());
        if percentiles.is_empty() {
            calls.push(written);
            continue;
        }
        let mut items = Vec::new();
        for call in percentiles {
            let name = Column::from_name(format!("__percentile{}", calls.len()));
            calls.push(named(call, &name));
            items.push(name.into());
        }
        results[at] = named(make_array(items), &node.schema.qualified_field(at).into());
    }
    let totals = aggregate(node.input.as_ref().clone(), node.group_expr, calls)?;
    if results == columns(totals.schema()) { Ok(totals) } else { project(totals, results) }
}

/// A call for each pick of `call`, or none.
fn percentiles_of(call: &Expr, input: &DFSchema) -> Vec<Expr> {
    /// Each of those calls lists all values.
    const MOST_PERCENTILES: usize = 4;
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return Vec::new() };
    let Some((value, picks)) = call.params.args.split_first().filter(|_| call.func == *PICK) else {
        return Vec::new();
    };
    let fits = picks.len() <= 2 * MOST_PERCENTILES
        && !picks.contains(&lit(ScalarValue::Float64(None)))
        && !call.params.filter.iter().any(|it| it.is_volatile())
        && !value.is_volatile()
        && value.get_type(input).is_ok_and(|it| has_ordinals(&it));
    let own = picks.chunks(2).filter(|_| fits).map(|pick| {
        let mut own = call.clone();
        (own.func, own.params.args) =
            (DISCRETE.clone(), [std::slice::from_ref(value), pick].concat());
        Expr::AggregateFunction(own)
    });
    own.collect()
}

/// If `expr` picks from a list after sorting it: the list, and the pick.
fn wanted(expr: &Expr) -> Option<(&Expr, Pick)> {
    let (sorted, fraction) = match arguments(expr, &["most_frequent", "array_element"])? {
        [sorted] => (sorted, None),
        [sorted, rank] => match arguments(rank, &[PERCENTILE_RANK.name()])?[0].as_literal()? {
            ScalarValue::Float64(Some(it)) if (0.0..=1.0).contains(it) => (sorted, Some(*it)),
            _ => return None,
        },
        _ => return None,
    };
    let [list, order] = arguments(unpadded(sorted), &[SORT_LIST.name()])? else { return None };
    let order = order.as_literal()?.try_as_str()??;
    let descends = [false, true].into_iter().find(|it| order.starts_with(direction(!it, false)))?;
    Some((list, [lit(ScalarValue::Float64(fraction)), lit(descends)]))
}

/// The place of an `array_agg` of all values among the columns of an aggregate below, if `column` is its list.
#[recursive::recursive]
fn origin(plan: &LogicalPlan, column: &Column) -> Option<usize> {
    let at = plan.schema().maybe_index_of_column(column)?;
    match plan {
        LogicalPlan::Aggregate(node) => {
            let nth = at.checked_sub(node.schema.fields().len() - node.aggr_expr.len())?;
            let Expr::AggregateFunction(call) = node.aggr_expr[nth].clone().unalias() else {
                return None;
            };
            (call.func.name() == "array_agg" && !call.params.distinct).then_some(at)
        }
        LogicalPlan::Projection(node) => origin(&node.input, column_of(&node.expr[at])?),
        _ => origin(below(plan)?, column),
    }
}

/// The input of a node that can stand between an aggregate and its select list.
fn below(plan: &LogicalPlan) -> Option<&LogicalPlan> {
    use LogicalPlan::{Filter, Limit, Projection, Sort, Window};
    matches!(plan, Filter(_) | Limit(_) | Projection(_) | Sort(_) | Window(_))
        .then(|| plan.inputs()[0])
}

fn arguments<'a>(expr: &'a Expr, functions: &[&str]) -> Option<&'a [Expr]> {
    match expr {
        Expr::ScalarFunction(call) if functions.contains(&call.name()) => Some(&call.args),
        _ => None,
    }
}

fn unpadded(list: &Expr) -> &Expr {
    match list {
        Expr::Alias(alias) => unpadded(&alias.expr),
        _ => arguments(list, &PADDINGS).map_or(list, |arguments| unpadded(&arguments[0])),
    }
}

/// The column whose items `list` has.
fn column_of(list: &Expr) -> Option<&Column> {
    unpadded(list).try_as_col()
}
