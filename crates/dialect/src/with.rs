//! Queries that must be computed once.
//!
//! The planner copies a `WITH` query to each place that reads it, and each copy is optimized for
//! its reader. That is wrong if two copies can disagree: on `random()`, on the rows that a `LIMIT`
//! keeps, or on the order of ties in a window. Such copies are put under an alias that marks them.
//! Nothing is moved below that alias, so they stay equal, and one result can serve them all.
//! The same goes for the outer rows of a subquery, where unnesting has to read them twice.
//!
//! What reads the last round of a recursion has no one result to share. Its ties are broken instead.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, Result, TableReference, not_impl_err};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{
    Expr, LogicalPlan, Sort, SortExpr, Subquery, SubqueryAlias, WindowFrameUnits,
    WindowFunctionDefinition,
};
use pivotwell_visit::{PlanWalks, TreeNode};

use crate::algebra::{any_node, columns, map_exprs, map_inputs, mentions, named, project};
use crate::subquery::is_subquery;
use crate::views::plan_behind;

pub const MARK: &str = "__once_";

/// If `plan` is a copy of a query that must be computed once, the name that all its copies share.
pub fn computed_once(plan: &LogicalPlan) -> Option<&str> {
    let LogicalPlan::SubqueryAlias(alias) = plan else { return None };
    alias.alias.table().strip_prefix(MARK)
}

/// Makes the copies of each `WITH` query agree. Nothing else may have one of their `names`.
pub fn reconcile_with_queries(plan: LogicalPlan, names: &[String]) -> Result<LogicalPlan> {
    if names.is_empty() {
        return Ok(plan);
    }
    let plan = plan.transform_up_with_subqueries_dyn(&mut reconcile_subqueries_of_step)?.data;
    let name_of = |node: &LogicalPlan| match node {
        LogicalPlan::SubqueryAlias(alias) => names.iter().find(|it| *it == alias.alias.table()),
        _ => None,
    };
    let mut copies: HashMap<&String, usize> = HashMap::new();
    plan.apply_with_subqueries_dyn(&mut |node| {
        if let Some(name) = name_of(node).filter(|_| can_vary(node)) {
            let count = copies.entry(name).or_default();
            *count += 1;
            // What only this query reads is read once, however many copies there are.
            if *count > 1 {
                return Ok(TreeNodeRecursion::Jump);
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut repeated: HashSet<_> =
        copies.into_iter().filter(|it| it.1 > 1).map(|it| it.0).collect();
    // The step of a recursion is copied too, once for each round.
    plan.apply_with_subqueries_dyn(&mut |node| {
        let LogicalPlan::RecursiveQuery(recursion) = node else {
            return Ok(TreeNodeRecursion::Continue);
        };
        recursion.recursive_term.apply_with_subqueries_dyn(&mut |node| {
            let Some(name) = name_of(node).filter(|_| can_vary(node) && !changes_each_round(node))
            else {
                return Ok(TreeNodeRecursion::Continue);
            };
            repeated.insert(name);
            Ok(TreeNodeRecursion::Jump)
        })
    })?;
    if repeated.is_empty() {
        return Ok(plan);
    }
    let reconciled = plan.transform_up_with_subqueries_dyn(&mut |node| match name_of(&node) {
        Some(name) if repeated.contains(name) => repeatable(node, name).map(Transformed::yes),
        _ => Ok(Transformed::no(node)),
    });
    Ok(reconciled?.data)
}

/// A subquery in the step of a recursion that refers to nothing around it has one value for all rounds.
fn reconcile_subqueries_of_step(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::RecursiveQuery(mut recursion) = plan else { return Ok(Transformed::no(plan)) };
    let mut position = 0;
    let step = Arc::unwrap_or_clone(recursion.recursive_term).transform_down_with_subqueries_dyn(
        &mut |node| match node {
            LogicalPlan::Subquery(Subquery { subquery, outer_ref_columns, spans })
                if can_vary(&subquery)
                    && !changes_each_round(&subquery)
                    && !may_be_correlated(&subquery) =>
            {
                position += 1;
                let name = format!("{}_subquery_{position}", recursion.name);
                let subquery = marked(Arc::unwrap_or_clone(subquery), &name)?.into();
                let node = LogicalPlan::Subquery(Subquery { subquery, outer_ref_columns, spans });
                Ok(Transformed::new(node, true, TreeNodeRecursion::Jump))
            }
            other => Ok(Transformed::no(other)),
        },
    )?;
    recursion.recursive_term = step.data.into();
    Ok(Transformed::yes(LogicalPlan::RecursiveQuery(recursion)))
}

pub fn may_be_correlated(plan: &LogicalPlan) -> bool {
    let search = plan.apply_with_subqueries_dyn(&mut |node| {
        Ok(if node.contains_outer_reference() {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    });
    !matches!(search, Ok(TreeNodeRecursion::Continue))
}

/// Puts a form whose copies agree in the place of each copy of `original` in `plan`.
pub fn reconcile(
    plan: LogicalPlan,
    original: &LogicalPlan,
    agreed: &LogicalPlan,
) -> Result<LogicalPlan> {
    let replace = |node| match node == *original {
        true => Ok(Transformed::new(agreed.clone(), true, TreeNodeRecursion::Jump)),
        false => Ok(Transformed::no(node)),
    };
    Ok(plan.transform_down(replace)?.data)
}

/// `plan`, in a form that has the same rows in each place that it is copied to.
#[recursive::recursive]
pub fn repeatable(plan: LogicalPlan, name: &str) -> Result<LogicalPlan> {
    if !can_vary(&plan) {
        return Ok(plan);
    }
    if !changes_each_round(&plan) {
        return marked(plan, name);
    }
    let mut position = 0;
    let plan = map_inputs(plan, |input| {
        position += 1;
        repeatable(input, &format!("{name}_{position}"))
    })?;
    match plan {
        _ if mentions(&plan, |expr| is_unsteady(expr) || is_subquery(expr)) => unrepeatable(),
        LogicalPlan::Limit(_) => map_inputs(plan, in_total_order),
        LogicalPlan::Window(ref window) => {
            let ties = tie_breakers(&window.input);
            map_exprs(plan, |call| without_ties(call, &ties))
        }
        other => Ok(other),
    }
}

/// `AS MATERIALIZED`. Nothing of its readers' is moved into it, so they meet only the rows that it yields.
pub fn materialized(plan: LogicalPlan, name: &str) -> Result<LogicalPlan> {
    match plan {
        // Nothing is moved past a limit either.
        LogicalPlan::Limit(_) => Ok(plan),
        _ if changes_each_round(&plan) => Ok(plan),
        _ => marked(plan, &format!("{name}_whole")),
    }
}

/// `plan`, as a query that is computed once under this name.
pub fn marked(plan: LogicalPlan, name: &str) -> Result<LogicalPlan> {
    let names = plan.schema().columns();
    // An alias gives all columns one qualifier, under which their own names could clash.
    let values = columns(plan.schema()).into_iter().enumerate();
    let values = values.map(|(at, value)| named(value, &Column::from_name(format!("c{at}"))));
    let input = project(plan, values.collect())?;
    let mark = TableReference::bare(format!("{MARK}{name}"));
    let marked = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), mark)?);
    let values = columns(marked.schema()).into_iter().zip(names);
    project(marked, values.map(|(value, name)| named(value, &name)).collect())
}

/// `plan`, ready to become a part of an `other` that was bound apart from it. Their `WITH` queries may have
/// equal names, under which one would be computed for both.
///
/// With `shares_with`, both had one `WITH` clause. It fails if both read one of its queries that can vary.
pub fn apart_from(
    plan: LogicalPlan,
    other: &LogicalPlan,
    shares_with: bool,
) -> Result<LogicalPlan> {
    let varying = |node: &LogicalPlan| match node {
        LogicalPlan::SubqueryAlias(it)
            if shares_with && (can_vary(node) || can_vary(&it.input)) =>
        {
            Some(it.alias.clone())
        }
        _ => None,
    };
    let mut in_other = HashSet::new();
    other.apply_with_subqueries_dyn(&mut |node| {
        in_other.extend(varying(node));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let renamed = plan.transform_up_with_subqueries_dyn(&mut |node| {
        if varying(&node).is_some_and(|name| in_other.contains(&name)) {
            return not_impl_err!(
                "a WITH query whose rows can vary cannot be read both by INSERT and by its ON CONFLICT or RETURNING"
            );
        }
        let Some(name) = computed_once(&node) else { return Ok(Transformed::no(node)) };
        let renamed = marked(node.inputs()[0].clone(), &format!("{MARK}apart_{name}"))?;
        let values = columns(renamed.schema()).into_iter().zip(node.schema().columns());
        project(renamed, values.map(|(value, name)| named(value, &name)).collect()).map(Transformed::yes)
    });
    Ok(renamed?.data)
}

/// For a plan that no statement has written. No query of a statement can have its `name`.
pub fn compute_once(plan: LogicalPlan, name: &str) -> Result<LogicalPlan> {
    marked(plan, &format!("{MARK}{name}"))
}

fn unrepeatable<T>() -> Result<T> {
    not_impl_err!("a recursive step cannot read rows twice that may come out differently each time")
}

fn tie_breakers(plan: &LogicalPlan) -> Vec<SortExpr> {
    columns(plan.schema()).into_iter().map(|column| column.sort(true, false)).collect()
}

#[recursive::recursive]
fn in_total_order(plan: LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Sort(mut sort) => {
            sort.expr.extend(tie_breakers(&sort.input));
            Ok(LogicalPlan::Sort(sort))
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => {
            map_inputs(plan, in_total_order)
        }
        _ if plan.schema().fields().is_empty() => Ok(plan),
        _ => Ok(LogicalPlan::Sort(Sort {
            expr: tie_breakers(&plan),
            input: plan.into(),
            fetch: None,
        })),
    }
}

fn without_ties(mut call: Expr, ties: &[SortExpr]) -> Result<Expr> {
    let Expr::WindowFunction(window) = &mut call else { return Ok(call) };
    let counts_rows = window.params.window_frame.units == WindowFrameUnits::Rows;
    let is_aggregate = matches!(window.fun, WindowFunctionDefinition::AggregateUDF(_));
    match window.fun.name() {
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => {}
        "row_number" | "ntile" | "lag" | "lead" => {
            window.params.order_by.extend_from_slice(ties);
            window.params.window_frame = datafusion::logical_expr::WindowFrame::new(Some(true));
        }
        _ if counts_rows => window.params.order_by.extend_from_slice(ties),
        name if is_aggregate && !SEE_ORDER.contains(&name) => {}
        _ => return unrepeatable(),
    }
    Ok(call)
}

/// Whether copies of `plan` can disagree.
pub fn can_vary(plan: &LogicalPlan) -> bool {
    let search = plan.apply_with_subqueries_dyn(&mut |node| {
        let picks = matches!(node, LogicalPlan::Limit(_) | LogicalPlan::Window(_));
        let is_varying_view = || plan_behind(node).is_some_and(|view| can_vary(&view));
        Ok(match picks || is_varying_view() || mentions(node, is_unsteady) {
            true => TreeNodeRecursion::Stop,
            false if computed_once(node).is_some() => TreeNodeRecursion::Jump,
            false => TreeNodeRecursion::Continue,
        })
    });
    matches!(search, Ok(TreeNodeRecursion::Stop))
}

/// Whether it calls a volatile function or takes a sample, so that each copy must have its own rows.
pub fn draws(plan: &LogicalPlan) -> bool {
    let search = plan.apply_with_subqueries_dyn(&mut |node| {
        let draws = mentions(node, Expr::is_volatile_node)
            || plan_behind(node).is_some_and(|view| draws(&view));
        Ok(if draws { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    matches!(search, Ok(TreeNodeRecursion::Stop))
}

const SEE_ORDER: &[&str] = &["array_agg", "first_value", "last_value", "nth_value", "string_agg"];

fn is_unsteady(expr: &Expr) -> bool {
    expr.is_volatile_node()
        || crate::functions::first_match::is_first_match(expr)
        || matches!(expr, Expr::AggregateFunction(call) if SEE_ORDER.contains(&call.func.name()))
}

/// Whether it is part of the step of a recursive query, and reads the round before.
pub fn changes_each_round(plan: &LogicalPlan) -> bool {
    any_node(plan, |node| {
        let LogicalPlan::TableScan(scan) = node else { return false };
        let is_own = |inner: &LogicalPlan| matches!(inner, LogicalPlan::RecursiveQuery(own) if own.name == scan.table_name.table());
        source_as_provider(&scan.source).is_ok_and(|table| table.is::<CteWorkTable>())
            && !any_node(plan, is_own)
    })
}
