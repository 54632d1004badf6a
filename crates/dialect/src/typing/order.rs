//! The order of rows that SQL leaves open, but that PostgreSQL's users count on.
//!
//! A sorted subquery has one, and so have the items of an array. Rows have no order here once they
//! leave a sort or meet a join. So the keys of that order are carried up as columns, to the call, the
//! limit or the client that needs them.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, RecursionUnnestOption, Result, TableReference};
use datafusion::datasource::source_as_provider;
use datafusion::functions_nested::expr_fn::{array_length, gen_series};
use datafusion::functions_table::generate_series::{GenerateSeriesTable, GenericSeriesState};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Sort, SortExpr, SubqueryAlias, TableScan, Union, Unnest,
    WindowFrameUnits, lit, try_cast,
};
use pivotwell_visit::PlanWalks;

use super::has_order;
use crate::algebra::{
    columns, contains, extend, map_exprs, map_inputs, mentions, named, project, refresh, take,
    union, values,
};
use crate::names::numbered;
use crate::subquery::{is_outer, is_subquery};
use crate::with::computed_once;

/// An aggregate or a window whose input is typed. That input can gain columns.
pub fn imply(node: LogicalPlan) -> Result<LogicalPlan> {
    if !node.expressions().into_iter().any(|call| open_order(&mut call.unalias()).is_some()) {
        return Ok(node);
    }
    // A window's sort can spill. An aggregate would hold each value with its key.
    let search =
        Search { keys_series: matches!(node, LogicalPlan::Window(_)), ..Search::below(&node) };
    let (input, keys) = with_keys(node.inputs()[0].clone(), search)?;
    if keys.is_empty() {
        return Ok(node);
    }
    map_exprs(map_inputs(node, |_| Ok(input.clone()))?, |mut call| {
        open_order(&mut call).into_iter().for_each(|order| *order = keys.clone());
        Ok(call)
    })
}

/// Sorts the typed rows that the client reads, if they would lose their order on the way.
pub fn keep(rows: LogicalPlan) -> Result<LogicalPlan> {
    keep_for(rows, Reader::Client)
}

/// The same for the rows that a limit reads.
pub fn keep_for_limit(rows: LogicalPlan) -> Result<LogicalPlan> {
    keep_for(rows, Reader::Limit)
}

#[derive(Clone, Copy, PartialEq)]
enum Reader {
    Client,
    Limit,
}

fn keep_for(rows: LogicalPlan, reader: Reader) -> Result<LogicalPlan> {
    let search = Search::below(&rows);
    match loses_order(&rows, false, reader, search) {
        true => sorted_again(rows, search),
        false => Ok(rows),
    }
}

/// A typed query that is computed once is stored in no order. So it yields its keys too, alike in each
/// copy, and each reader has a sort of its own. That is dropped unless the reader needs it.
pub fn keep_past_mark(copy: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::SubqueryAlias(alias) = &copy else { return Ok(copy) };
    let (input, keys) = with_keys(take(alias.input.clone()), Search::below(&copy))?;
    let (marked, keys) = aliased(input, keys, alias.alias.clone())?;
    sorted_by(keys, marked, copy)
}

fn sorted_again(rows: LogicalPlan, search: Search) -> Result<LogicalPlan> {
    let (input, keys) = with_keys(rows.clone(), search)?;
    sorted_by(keys, input, rows)
}

/// The `rows`, in the order of keys that `input` has beside their columns.
fn sorted_by(expr: Vec<SortExpr>, input: LogicalPlan, rows: LogicalPlan) -> Result<LogicalPlan> {
    if expr.is_empty() {
        return Ok(rows);
    }
    let sorted = LogicalPlan::Sort(Sort { expr, input: input.into(), fetch: None });
    project(sorted, columns(rows.schema()))
}

/// A sort is carried out only if nothing but projections lies between it and its reader.
#[recursive::recursive]
fn loses_order(plan: &LogicalPlan, is_moved: bool, reader: Reader, search: Search) -> bool {
    let has_own_order = |part: &Expr| {
        matches!(part, Expr::WindowFunction(call)
            if !call.params.order_by.is_empty() || !call.params.partition_by.is_empty())
    };
    let moves = match plan {
        LogicalPlan::Sort(_) => return is_moved,
        LogicalPlan::Window(_) if mentions(plan, has_own_order) => return false,
        LogicalPlan::Window(_) | LogicalPlan::Unnest(_) | LogicalPlan::Filter(_) => true,
        // Equal limits are computed once. The one that yields the result can have no equal.
        LogicalPlan::Limit(_) => reader == Reader::Limit,
        // Either becomes a join.
        LogicalPlan::Projection(_) => mentions(plan, |it| is_subquery(it) || is_outer(it)),
        LogicalPlan::SubqueryAlias(_) => false,
        _ => return search.numbers_rows,
    };
    loses_order(plan.inputs()[0], is_moved || moves, reader, search)
}

/// The items of an array stay in their order where a typed sort has ties.
pub fn break_ties(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Sort(mut sort) = plan else { return Ok(plan) };
    let LogicalPlan::Projection(select) = sort.input.as_ref() else {
        return Ok(LogicalPlan::Sort(sort));
    };
    let LogicalPlan::Unnest(items) = select.input.as_ref() else {
        return Ok(LogicalPlan::Sort(sort));
    };
    let own = columns(&select.schema);
    let (items, positions) = with_positions(items.clone())?;
    let exprs = select.expr.iter().cloned().chain(positions.iter().map(|key| key.expr.clone()));
    sort.input = Arc::new(project(items, exprs.collect())?);
    sort.expr.extend(positions);
    project(LogicalPlan::Sort(sort), own)
}

/// PostgreSQL sorts the values that it collects with `DISTINCT`. The aggregate is typed.
pub fn sort_distinct(node: LogicalPlan) -> Result<LogicalPlan> {
    let input = node.inputs()[0].schema().clone();
    map_exprs(node, |mut expr| {
        if let Expr::AggregateFunction(call) = &mut expr
            && collects(call.func.name())
            && call.params.distinct
            && call.params.order_by.is_empty()
            && let Some(value) = call.params.args.first()
            && (value.any_column_refs() || value.is_volatile() || contains(value, is_subquery))
            && has_order(&value.get_type(&input)?)
        {
            call.params.order_by = vec![value.clone().sort(true, false)];
        }
        Ok(expr)
    })
}

fn collects(function: &str) -> bool {
    matches!(function, "array_agg" | "string_agg")
}

/// The empty order of a call whose result depends on the order of its rows.
fn open_order(call: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    let picks = |name: &str| matches!(name, "first_value" | "last_value" | "nth_value");
    let order = match call {
        Expr::AggregateFunction(call) => {
            let is_of_row = |it: &Expr| it.any_column_refs() || contains(it, is_subquery);
            let reads_rows = call.params.args.iter().any(is_of_row);
            let name = call.func.name();
            let sees_order = (collects(name) || picks(name)) && reads_rows && !call.params.distinct;
            sees_order.then_some(&mut call.params.order_by)
        }
        Expr::WindowFunction(call) => {
            let (name, frame) = (call.fun.name(), &call.params.window_frame);
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            let sees_order = match name {
                "row_number" | "ntile" | "lag" | "lead" => true,
                "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
                _ => collects(name) || picks(name) || !is_whole,
            };
            (sees_order && frame.units == WindowFrameUnits::Rows)
                .then_some(&mut call.params.order_by)
        }
        _ => None,
    };
    order.filter(|keys| keys.is_empty())
}

#[derive(Clone, Copy)]
struct Search {
    /// Whether an array, a series and `VALUES` need keys too. By themselves they come in order if they
    /// fit one slice, but in a correlated subquery they are joined to the outer rows.
    numbers_rows: bool,
    /// Whether any series needs its key, since it may be cut into slices.
    keys_series: bool,
}

impl Search {
    fn below(plan: &LogicalPlan) -> Self {
        use TreeNodeRecursion::{Continue, Stop};
        let search = plan.apply_with_subqueries_dyn(&mut |it| {
            Ok(if mentions(it, is_outer) { Stop } else { Continue })
        });
        Self { numbers_rows: matches!(search, Ok(Stop)), keys_series: false }
    }
}

/// The plan, and the columns that its rows are sorted by.
#[recursive::recursive]
fn with_keys(plan: LogicalPlan, search: Search) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let Search { numbers_rows, keys_series } = search;
    match plan {
        // Its copies must stay equal. If it had an order, there would be a sort above it.
        _ if computed_once(&plan).is_some() => Ok((plan, vec![])),
        LogicalPlan::Sort(mut sort) => {
            let (mut added, input) = (vec![], sort.input.schema().clone());
            for key in sort.expr.iter_mut().filter(|it| it.expr.try_as_col().is_none()) {
                let name = key_name(&input, added.len());
                added.push(named(std::mem::replace(&mut key.expr, name.clone().into()), &name));
            }
            sort.input = Arc::new(extend(take(sort.input), added)?);
            let keys = sort.expr.clone();
            Ok((LogicalPlan::Sort(sort), keys))
        }
        LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Window(_) => {
            let (input, keys) = with_keys(plan.inputs()[0].clone(), search)?;
            Ok((refresh(map_inputs(plan, |_| Ok(input.clone()))?)?, keys))
        }
        LogicalPlan::Subquery(mut lateral) => {
            let (input, keys) = with_keys(take(lateral.subquery), search)?;
            lateral.subquery = Arc::new(input);
            Ok((LogicalPlan::Subquery(lateral), keys))
        }
        LogicalPlan::SubqueryAlias(alias) => {
            let (input, keys) = with_keys(take(alias.input), search)?;
            aliased(input, keys, alias.alias)
        }
        LogicalPlan::Projection(mut select) => {
            let (input, keys) = with_keys(take(select.input), search)?;
            let mut values: Vec<_> = select.expr.iter().cloned().map(Expr::unalias).collect();
            for key in &keys {
                if !values.contains(&key.expr) {
                    select
                        .expr
                        .push(named(key.expr.clone(), &key_name(&select.schema, values.len())));
                    values.push(key.expr.clone());
                }
            }
            let plan = project(input, select.expr)?;
            let keys = shown(keys, &values, &plan);
            Ok((plan, keys))
        }
        LogicalPlan::Unnest(ref items) => {
            let (input, keys) = with_keys(take(items.input.clone()), search)?;
            if keys.is_empty() && !(numbers_rows && has_one_row(&input)) {
                return Ok((plan, vec![]));
            }
            let (plan, positions) =
                with_positions(Unnest { input: input.into(), ..items.clone() })?;
            Ok((plan, [keys, positions].concat()))
        }
        LogicalPlan::Values(node) if numbers_rows => {
            let rows = node.values.into_iter().zip(0_i64..);
            let plan = values(rows.map(|(row, at)| [row, vec![lit(at)]].concat()).collect())?;
            Ok(by_last_column(plan, true))
        }
        LogicalPlan::Union(node)
            if numbers_rows && node.inputs.iter().all(|it| has_one_row(it)) =>
        {
            Ok(by_last_column(with_branch_numbers(node)?, true))
        }
        LogicalPlan::TableScan(ref scan)
            if (numbers_rows || keys_series)
                && let Some(step) = step_of(scan) =>
        {
            Ok(by_last_column(plan, step > 0))
        }
        other => Ok((other, vec![])),
    }
}

fn aliased(
    input: LogicalPlan,
    keys: Vec<SortExpr>,
    alias: TableReference,
) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let own = columns(input.schema());
    let plan = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), alias)?);
    let keys = shown(keys, &own, &plan);
    Ok((plan, keys))
}

fn by_last_column(plan: LogicalPlan, ascends: bool) -> (LogicalPlan, Vec<SortExpr>) {
    let key = columns(plan.schema()).pop().map(|it| it.sort(ascends, false));
    (plan, key.into_iter().collect())
}

/// Or none.
#[recursive::recursive]
fn has_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::EmptyRelation(_) => true,
        LogicalPlan::Aggregate(node) => node.group_expr.is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            has_one_row(plan.inputs()[0])
        }
        _ => false,
    }
}

/// Also yields each item's position in its list.
fn with_positions(node: Unnest) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let Unnest { input, mut exec_columns, mut options, .. } = node;
    let (mut lists, mut keys) = (vec![], vec![]);
    // The items of a list of lists have no one position.
    let is_flat = options.recursions.iter().all(|it| it.depth == 1);
    for list in exec_columns.clone().into_iter().filter(|_| is_flat) {
        let name = key_name(input.schema(), lists.len());
        let length = try_cast(array_length(list.into()), DataType::Int64);
        lists.push(named(gen_series(lit(1_i64), length, lit(1_i64)), &name));
        keys.push(Expr::from(name.clone()).sort(true, false));
        let (input_column, output_column) = (name.clone(), name.clone());
        options.recursions.push(RecursionUnnestOption { input_column, output_column, depth: 1 });
        exec_columns.push(name);
    }
    Ok((unnest_with_options(extend(take(input), lists)?, exec_columns, options)?, keys))
}

fn with_branch_numbers(node: Union) -> Result<LogicalPlan> {
    let mut names = node.schema.columns();
    let name = key_name(&node.schema, 0);
    let number = |(input, at): (_, i64)| extend(take(input), vec![named(lit(at), &name)]);
    let inputs = node.inputs.into_iter().zip(0..).map(|it| number(it).map(Arc::new));
    let inputs = inputs.collect::<Result<_>>()?;
    names.push(name);
    union(inputs, &names)
}

/// Of a series of integers.
fn step_of(scan: &TableScan) -> Option<i64> {
    let table = source_as_provider(&scan.source).ok()?;
    let generator = table.downcast_ref::<GenerateSeriesTable>()?.as_generator(1).ok()?;
    let generator = generator.read();
    Some(*generator.as_any().downcast_ref::<GenericSeriesState<i64>>()?.step())
}

/// The name of the nth key that is put beside these columns, among which may be earlier keys.
fn key_name(beside: &DFSchema, nth: usize) -> Column {
    let names = (0..).map(|number| numbered("__order", number));
    let mut free = names.filter(|name| !beside.has_column_with_unqualified_name(name));
    Column::from_name(free.nth(nth).unwrap_or_default())
}

/// The leading keys that are among the `values` of a plan's columns, as those columns.
fn shown(keys: Vec<SortExpr>, values: &[Expr], plan: &LogicalPlan) -> Vec<SortExpr> {
    let own = |key: SortExpr| {
        let at = values.iter().position(|value| *value == key.expr)?;
        Some(key.with_expr(plan.schema().qualified_field(at).into()))
    };
    keys.into_iter().map_while(own).collect()
}
