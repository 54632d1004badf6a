//! The order of rows that SQL leaves open, but that PostgreSQL's users count on.
//!
//! A sorted subquery has one, and so have the items of an array, a series and the rounds of a recursion.
//! Rows have no order here once they leave a sort or meet a join, and a subquery becomes a join. So the
//! keys of that order are carried up as columns, to the call, the limit or the client that needs them.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{
    Column, DFSchema, JoinType, NullEquality, RecursionUnnestOption, Result, TableReference,
};
use datafusion::datasource::source_as_provider;
use datafusion::functions_nested::expr_fn::{array_length, gen_series};
use datafusion::functions_table::generate_series::{GenerateSeriesTable, GenericSeriesState};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, LogicalPlan, Sort, SortExpr, SubqueryAlias, TableScan, Union,
    Unnest, WindowFrame, WindowFrameBound, WindowFrameUnits, lit, try_cast,
};
use pivotwell_visit::{PlanWalks, TreeNode};

use super::has_order;
use crate::algebra::{
    any_node, columns, contains, extend, inline, map_exprs, map_inputs, mentions, named, project,
    refresh, take, union, values,
};
use crate::barrier::hidden_view;
use crate::effects::is_fallible;
use crate::functions::{ROUND_NUMBER, ROW_ID};
use crate::names::numbered;
use crate::subquery::rounds::restores_rounds;
use crate::subquery::{is_outer, is_subquery};
use crate::with::computed_once;

/// An aggregate or a window whose input is typed. That input can gain columns.
pub fn imply(node: LogicalPlan) -> Result<LogicalPlan> {
    let node = match node {
        LogicalPlan::Window(_) => map_exprs(node, |call| Ok(without_constant_order(call)))?,
        other => other,
    };
    if !node.expressions().into_iter().any(|call| open_order(&mut call.unalias()).is_some()) {
        return Ok(node);
    }
    let search = Search { is_for_call: true, is_moved: true, ..Search::below(&node) };
    let (input, keys) = with_keys(node.inputs()[0].clone(), search)?;
    if keys.is_empty() {
        return Ok(node);
    }
    map_exprs(map_inputs(node, |_| Ok(input.clone()))?, |mut call| {
        open_order(&mut call).into_iter().for_each(|order| *order = keys.clone());
        Ok(call)
    })
}

/// All rows are peers under constant keys, and the planner gives one to a `RANGE` that has none. So a
/// frame that ends at the peers is the whole partition.
fn without_constant_order(mut call: Expr) -> Expr {
    if let Expr::WindowFunction(window) = &mut call
        && window.params.order_by.iter().all(|key| key.expr.as_literal().is_some())
    {
        let frame = &mut window.params.window_frame;
        let has_no_offset =
            |it: &WindowFrameBound| it.is_unbounded() || *it == WindowFrameBound::CurrentRow;
        if frame.units != WindowFrameUnits::Rows {
            if !(has_no_offset(&frame.start_bound) && has_no_offset(&frame.end_bound)) {
                return call;
            }
            *frame = WindowFrame::new(None);
        }
        window.params.order_by.clear();
    }
    call
}

/// Sorts the typed rows that the client reads, if they would lose their order on the way.
pub fn keep(rows: LogicalPlan) -> Result<LogicalPlan> {
    keep_for(rows, Reader::Client)
}

/// The same for the rows that a `limit` reads.
///
/// A select list with a subquery would be computed below that sort, for all rows, and could fail for one
/// that is not kept. So the limit goes below such a list.
#[recursive::recursive]
pub fn keep_for_limit(limit: LogicalPlan) -> Result<LogicalPlan> {
    let rows = limit.inputs()[0].clone();
    if let LogicalPlan::Projection(select) = &rows
        && mentions(&rows, is_subquery)
        && !with_keys(rows.clone(), Search::below(&rows))?.1.is_empty()
    {
        let first = refresh(map_inputs(limit, |_| Ok(take(select.input.clone())))?)?;
        let first = keep_for_limit(first)?;
        return map_inputs(rows, |_| Ok(first.clone()));
    }
    map_inputs(limit, |rows| keep_for(rows, Reader::Limit))
}

#[derive(Clone, Copy, PartialEq)]
enum Reader {
    Client,
    Limit,
}

fn keep_for(rows: LogicalPlan, reader: Reader) -> Result<LogicalPlan> {
    let search = Search::below(&rows);
    // Only a sort raises the errors of no rows but those that it has chosen.
    let defers_errors = reader == Reader::Limit && tests_series(&rows);
    match defers_errors || loses_order(&rows, Moved::No, reader, search) {
        true if reader == Reader::Limit && !search.numbers_rows => sorted_below_items(rows, search),
        true => sorted_again(rows, search),
        false => Ok(rows),
    }
}

/// Leaves the select list above the sort, where it is computed only for the rows that a limit keeps.
#[recursive::recursive]
fn sorted_below_items(rows: LogicalPlan, search: Search) -> Result<LogicalPlan> {
    match rows {
        LogicalPlan::Projection(_) if !mentions(&rows, is_subquery) => {
            map_inputs(rows, |input| sorted_below_items(input, search))
        }
        _ => sorted_again(rows, Search { numbers_rows: true, ..search }),
    }
}

/// A typed query that is computed once is stored in no order. So it yields its keys too, alike in each
/// copy, and each reader has a sort of its own. That is dropped unless the reader needs it.
pub fn keep_for_readers(copy: LogicalPlan) -> Result<LogicalPlan> {
    let search = Search { numbers_rows: true, is_for_call: true, is_moved: true, is_joined: false };
    sorted_past_mark(copy, search)
}

/// The same for a mark that is set after typing, when all calls have their keys.
pub fn keep_past_mark(copy: LogicalPlan) -> Result<LogicalPlan> {
    let search = Search::below(&copy);
    sorted_past_mark(copy, search)
}

fn sorted_past_mark(copy: LogicalPlan, search: Search) -> Result<LogicalPlan> {
    let LogicalPlan::SubqueryAlias(alias) = &copy else { return Ok(copy) };
    let (input, keys) = with_keys(take(alias.input.clone()), search)?;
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

/// The most that happens to rows on the way to their reader.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Moved {
    No,
    /// A sort is carried out only if nothing but projections lies between it and its reader.
    Filtered,
    /// The planner keeps the rounds of a recursion in order only through filters and projections.
    Gathered,
    Joined,
}

#[recursive::recursive]
fn loses_order(plan: &LogicalPlan, moved: Moved, reader: Reader, search: Search) -> bool {
    let has_own_order = |part: &Expr| {
        let Expr::WindowFunction(call) = part else { return false };
        let stays_sorted = !call.params.order_by.is_empty() && moved < Moved::Joined;
        stays_sorted || !call.params.partition_by.is_empty()
    };
    let moves = match plan {
        LogicalPlan::Sort(_) => return moved > Moved::No,
        LogicalPlan::Window(_) if mentions(plan, has_own_order) => return false,
        LogicalPlan::Window(_) => {
            let search = Search { is_for_call: true, ..search };
            return loses_order(plan.inputs()[0], Moved::Joined, reader, search);
        }
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_)
            if mentions(plan, |it| is_subquery(it) || is_outer(it)) =>
        {
            Moved::Joined
        }
        LogicalPlan::Unnest(_) => Moved::Gathered,
        LogicalPlan::Filter(_) => Moved::Filtered,
        // Equal limits are computed once. The one that yields the result can have no equal.
        LogicalPlan::Limit(_) if reader == Reader::Limit => Moved::Filtered,
        LogicalPlan::Limit(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            Moved::No
        }
        _ if search.numbers_rows => return true,
        LogicalPlan::RecursiveQuery(_) => return moved >= Moved::Gathered,
        LogicalPlan::Join(_) => {
            return reads_rounds(plan) || moved == Moved::Joined && joins_items(plan);
        }
        LogicalPlan::TableScan(scan) if let Some(series) = series_of(scan) => {
            // Of a series that nothing filters, only as many rows are made as its limit takes.
            return match reader {
                _ if search.is_for_call => true,
                Reader::Limit if moved == Moved::No => true,
                // One slice keeps its order, and without a sort it ends as soon as the limit is reached.
                Reader::Limit if series.is_one_slice => moved == Moved::Joined,
                // The planner ends such a sort as soon as the first slices have enough rows.
                Reader::Limit => moved != Moved::Gathered || !series.is_long,
                // Nobody reads all of a longer one, so its first rows must not wait for its last.
                Reader::Client => !series.is_endless && moved == Moved::Joined,
            };
        }
        _ => return moved == Moved::Joined,
    };
    loses_order(plan.inputs()[0], moved.max(moves), reader, search)
}

/// Whether its rows have the order of a recursion's rounds.
#[recursive::recursive]
pub fn reads_rounds(plan: &LogicalPlan) -> bool {
    match plan {
        _ if computed_once(plan).is_some() => false,
        LogicalPlan::RecursiveQuery(_) => true,
        LogicalPlan::Sort(sort) => restores_rounds(sort) && reads_rounds(&sort.input),
        LogicalPlan::Join(join) => {
            let [left, right] = leading_sides(join);
            left && reads_rounds(&join.left) || right && reads_rounds(&join.right)
        }
        LogicalPlan::Filter(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Unnest(_) => reads_rounds(plan.inputs()[0]),
        _ => false,
    }
}

/// For each side, whether every row of the join comes from one of its rows. Set operations have no order.
fn leading_sides(join: &Join) -> [bool; 2] {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi};
    [join.join_type, join.join_type.swap()].map(|kind| {
        matches!(kind, Inner | Left | LeftSemi | LeftAnti)
            && join.null_equality == NullEquality::NullEqualsNothing
    })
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
    /// fit one slice, but not after a join. In a correlated subquery they are joined to the outer rows.
    numbers_rows: bool,
    /// The keys are for an aggregate or a window, which waits for all rows anyway. So any series gives its
    /// key, since it may be cut into slices, and also through joins.
    is_for_call: bool,
    /// A call or a subquery lies above, which would mix the items of the lists of unordered rows.
    is_moved: bool,
    /// A join lies above, through which the order of a sorted subquery is not kept.
    is_joined: bool,
}

impl Search {
    fn below(plan: &LogicalPlan) -> Self {
        use TreeNodeRecursion::{Continue, Stop};
        let search = plan.apply_with_subqueries_dyn(&mut |it| {
            Ok(if mentions(it, is_outer) { Stop } else { Continue })
        });
        let numbers_rows = matches!(search, Ok(Stop));
        Self { numbers_rows, is_for_call: false, is_moved: false, is_joined: false }
    }
}

/// The plan, and the columns that its rows are sorted by.
#[recursive::recursive]
fn with_keys(plan: LogicalPlan, mut search: Search) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    if mentions(&plan, is_subquery) || matches!(plan, LogicalPlan::Window(_)) {
        (search.numbers_rows, search.is_moved) = (true, true);
    }
    let Search { numbers_rows, is_for_call, is_moved, is_joined } = search;
    match plan {
        // Its copies must stay equal. If it had an order, there would be a sort above it.
        _ if computed_once(&plan).is_some() => Ok((plan, vec![])),
        LogicalPlan::Join(join)
            if is_for_call || reads_rounds(&plan) || is_moved && joins_items(&plan) =>
        {
            join_with_keys(join, search)
        }
        LogicalPlan::RecursiveQuery(ref recursion) if !recursion.schema.fields().is_empty() => {
            let number = ROUND_NUMBER.call(vec![recursion.schema.qualified_field(0).into()]);
            let number = named(number, &key_name(&recursion.schema, 0));
            Ok(by_last_column(extend(plan, vec![number])?, true))
        }
        LogicalPlan::Sort(sort) if !is_joined || reads_rounds(&plan) => {
            let (input, keys) = as_columns(take(sort.input), sort.expr)?;
            Ok((LogicalPlan::Sort(Sort { expr: keys.clone(), input: input.into(), ..sort }), keys))
        }
        LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Window(_) => {
            let (input, keys) = with_keys(plan.inputs()[0].clone(), search)?;
            let plan = refresh(map_inputs(plan, |_| Ok(input.clone()))?)?;
            if keys.is_empty() {
                return Ok((plan, keys));
            }
            // A window leaves its rows in its own order, whether that was written or implied.
            let mut own = order_of_window(&plan);
            own.extend(Vec::from_iter(keys.into_iter().filter(|key| !own.contains(key))));
            as_columns(plan, own)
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
        // A series of `integer`s is counted in `bigint`s that all fit. The narrow column is its own
        // key, so that `array_agg` of it needs no key beside each value.
        LogicalPlan::Projection(ref select)
            if is_for_call
                && let LogicalPlan::TableScan(scan) = select.input.as_ref()
                && let Some(series) = series_of(scan)
                && series.fits_integer
                && let [narrowed] = &select.expr[..]
                && let Expr::TryCast(cast) = narrowed.clone().unalias()
                && cast.expr.try_as_col().is_some()
                && *cast.field.data_type() == DataType::Int32 =>
        {
            Ok(by_last_column(plan, series.ascends))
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
            let (mut input, mut keys) = with_keys(take(items.input.clone()), search)?;
            match (keys.is_empty(), has_one_row(&input)) {
                (true, true) if numbers_rows || is_moved => {}
                (is_unordered, false)
                    if is_moved
                        && (is_unordered || may_tie(&input))
                        && !items.list_type_columns.is_empty() =>
                {
                    let name = key_name(input.schema(), 0);
                    (input, keys) =
                        with_row_ids(input, keys, items.exec_columns[0].clone(), &name)?;
                }
                (false, _) => {}
                (true, _) => return Ok((plan, vec![])),
            }
            let (plan, positions) =
                with_positions(Unnest { input: input.into(), ..items.clone() })?;
            Ok((plan, [keys, positions].concat()))
        }
        LogicalPlan::Values(node) if numbers_rows || is_for_call => {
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
            if (numbers_rows || is_for_call)
                && let Some(series) = series_of(scan) =>
        {
            Ok(by_last_column(plan, series.ascends))
        }
        other => Ok((other, vec![])),
    }
}

/// Adds a column for each key that is none.
fn as_columns(rows: LogicalPlan, mut keys: Vec<SortExpr>) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let mut added = vec![];
    for key in keys.iter_mut().filter(|it| it.expr.try_as_col().is_none()) {
        let name = key_name(rows.schema(), added.len());
        added.push(named(std::mem::replace(&mut key.expr, name.clone().into()), &name));
    }
    Ok((extend(rows, added)?, keys))
}

/// The order of this node's window calls, if they have no partitions.
fn order_of_window(plan: &LogicalPlan) -> Vec<SortExpr> {
    let LogicalPlan::Window(window) = plan else { return vec![] };
    let orders = window.window_expr.iter().filter_map(|call| match call.clone().unalias() {
        Expr::WindowFunction(call) if call.params.partition_by.is_empty() => {
            Some(call.params.order_by)
        }
        _ => None,
    });
    orders.max_by_key(Vec::len).unwrap_or_default()
}

/// Whether two rows can be equal in all the keys that they have.
#[recursive::recursive]
fn may_tie(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::Sort(_) | LogicalPlan::RecursiveQuery(_) => true,
        LogicalPlan::Join(_) => !joins_items(rows),
        LogicalPlan::Unnest(_) => false,
        _ => matches!(rows.inputs()[..], [input] if may_tie(input)),
    }
}

/// Gives some order to the rows that the `keys` leave tied, the same for every reader that asks. The
/// column that is `read` is one that is needed anyway.
fn with_row_ids(
    rows: LogicalPlan,
    mut keys: Vec<SortExpr>,
    read: Column,
    name: &Column,
) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let id = ROW_ID.call(vec![read.into()]);
    if let LogicalPlan::Projection(select) = &rows
        && let Some(at) = select.expr.iter().position(|it| it.clone().unalias() == id)
    {
        keys.push(Expr::from(select.schema.qualified_field(at)).sort(true, false));
        return Ok((rows, keys));
    }
    let (rows, own) = by_last_column(extend(rows, vec![named(id, name)])?, true);
    Ok((rows, [keys, own].concat()))
}

/// Whether it joins rows to the items of their own lists.
fn joins_items(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Join(join) if unnested_by_right(join).is_some())
}

/// A column of the left side of which the right side makes a list and takes it apart, or makes `VALUES`.
fn unnested_by_right(join: &Join) -> Option<Column> {
    let mut found = None;
    let _ = join.right.apply(|node| {
        node.apply_expressions_dyn(&mut |expr| {
            expr.apply(|part| {
                if let Expr::OuterReferenceColumn(_, column) = part
                    && join.left.schema().has_column(column)
                {
                    found = Some(column.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    let lists_items = |node: &LogicalPlan| match node {
        LogicalPlan::Union(values) => values.inputs.iter().all(|it| has_one_row(it)),
        other => matches!(other, LogicalPlan::Unnest(_)),
    };
    found.filter(|_| any_node(&join.right, lists_items))
}

/// The order of a nested loop: that of the left side, and then that of the right. Beside a left side
/// that has none, only a recursion and the items of that side's lists keep theirs.
fn join_with_keys(mut join: Join, search: Search) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let [left_leads, right_leads] = leading_sides(&join);
    let search = Search { numbers_rows: true, is_joined: true, ..search };
    let right_alone =
        right_leads && reads_rounds(&join.right) && !(left_leads && reads_rounds(&join.left));
    let mut keys = vec![];
    if left_leads && !right_alone {
        let (left, own) = with_keys(take(join.left), search)?;
        (join.left, keys) = (Arc::new(left), own);
    }
    let shows_right = matches!(join.join_type, JoinType::Inner | JoinType::Left);
    if (keys.is_empty() || search.is_moved && may_tie(&join.left))
        && shows_right
        && !right_alone
        && let Some(read) = unnested_by_right(&join)
    {
        // Under the name of the right side, it clashes with that of no other join.
        let table = join.right.schema().iter().find_map(|(table, _)| table.cloned());
        let (left, own) = with_row_ids(take(join.left), keys, read, &Column::new(table, KEY))?;
        (join.left, keys) = (Arc::new(left), own);
    }
    if right_alone || shows_right && !keys.is_empty() {
        let search = Search { is_joined: right_alone, ..search };
        let (right, own) = with_keys(take(join.right), search)?;
        join.right = Arc::new(right);
        keys.extend(own);
    }
    Ok((refresh(LogicalPlan::Join(join))?, keys))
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
    let Unnest { input, mut exec_columns, mut options, struct_type_columns, .. } = node;
    let (mut lists, mut keys) = (vec![], vec![]);
    // The items of a list of lists have no one position.
    let is_flat =
        struct_type_columns.is_empty() && options.recursions.iter().all(|it| it.depth == 1);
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

/// A series of integers.
struct Series {
    ascends: bool,
    /// A cast to `integer` changes none of its values.
    fits_integer: bool,
    /// It is too short to be cut.
    is_one_slice: bool,
    /// To sort all of it would keep a limit waiting too long.
    is_long: bool,
    /// It has more items than there are `integer`s.
    is_endless: bool,
}

const SHORT_SERIES: u64 = 100_000;
const LONG_SERIES: u64 = 1_000_000;

fn series_of(scan: &TableScan) -> Option<Series> {
    let table = source_as_provider(&scan.source).ok()?;
    let generator = table.downcast_ref::<GenerateSeriesTable>()?.as_generator(1).ok()?;
    let generator = generator.read();
    let series = generator.as_any().downcast_ref::<GenericSeriesState<i64>>()?;
    let steps = series.end().abs_diff(*series.start()).checked_div(series.step().unsigned_abs())?;
    Some(Series {
        ascends: *series.step() > 0,
        fits_integer: [series.start(), series.end()].iter().all(|it| i32::try_from(**it).is_ok()),
        is_one_slice: steps <= SHORT_SERIES,
        is_long: steps > LONG_SERIES,
        is_endless: steps > u32::MAX.into(),
    })
}

/// Whether `rows` only filters and projects a series, by a condition that can fail. PostgreSQL tests its
/// items in turn, and so none after those that a limit takes.
fn tests_series(mut rows: &LogicalPlan) -> bool {
    let (mut is_filtered, mut can_fail) = (false, false);
    loop {
        match rows {
            _ if mentions(rows, |it| is_subquery(it) || is_outer(it)) => return false,
            _ if computed_once(rows).or(hidden_view(rows)).is_some() => return false,
            LogicalPlan::TableScan(scan) => return can_fail && series_of(scan).is_some(),
            LogicalPlan::Filter(_) => is_filtered = true,
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {}
            _ => return false,
        }
        let input = rows.inputs()[0];
        can_fail |=
            is_filtered && rows.expressions().iter().any(|it| is_fallible(it, input.schema()));
        rows = input;
    }
}

/// Whether `sort` takes the first rows of such a series, in the series' own order.
pub fn limits_tested_series(sort: &Sort) -> Result<bool> {
    Ok(tests_series(&sort.input) && limits_series(sort)?)
}

/// Whether `sort` takes the first rows of a series that is only filtered and projected, in its own order.
pub fn limits_series(sort: &Sort) -> Result<bool> {
    let ([key], Some(_)) = (&sort.expr[..], sort.fetch) else { return Ok(false) };
    let (mut rows, mut value) = (&*sort.input, key.expr.clone());
    while let [input] = rows.inputs()[..] {
        let own = match rows {
            LogicalPlan::Projection(it) => it.expr.clone(),
            LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => columns(input.schema()),
            _ => return Ok(false),
        };
        (value, rows) = (inline(value, rows.schema(), &own)?, input);
    }
    let item = if let Expr::TryCast(narrow) = &value { &narrow.expr } else { &value };
    Ok(item.try_as_col().is_some()
        && matches!(rows, LogicalPlan::TableScan(it) if series_of(it).is_some_and(|it| it.ascends == key.asc)))
}

const KEY: &str = "__order";

/// The name of the nth key that is put beside these columns, among which may be earlier keys.
fn key_name(beside: &DFSchema, nth: usize) -> Column {
    let names = (0..).map(|number| numbered(KEY, number));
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
