//! Set operations, `DISTINCT`, `VALUES` and `GROUPING`, as the few nodes that later passes know.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{
    Aggregate, DistinctOn, EmptyRelation, Expr, ExprSchemable, Join, LogicalPlan,
    LogicalPlanBuilder, Operator, RecursiveQuery, Sort, Union, Values, binary_expr, cast, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;

use super::expr::convert;
use super::intervals::by_length;
use super::unify::common_type;
use crate::algebra::{
    aggregate, columns, contains, filter, join, map_inputs, named, narrow, number_rows, one_row,
    project, take, union,
};

pub fn distinct(input: LogicalPlan) -> Result<LogicalPlan> {
    match columns(input.schema()) {
        none if none.is_empty() => LogicalPlanBuilder::from(input).limit(0, Some(1))?.build(),
        all => aggregate(input, all, vec![]),
    }
}

/// `DISTINCT ON` takes all of its columns from one row, also where the order has ties.
pub fn first_of_each(node: DistinctOn) -> Result<LogicalPlan> {
    const POSITION: &str = "__position";
    let order = node.sort_expr.unwrap_or_default();
    let within_group =
        order.iter().filter(|key| !node.on_expr.contains(&key.expr)).cloned().collect();
    let numbered = number_rows(take(node.input), node.on_expr, within_group, POSITION)?;
    let mut first =
        filter(numbered, vec![Expr::Column(Column::from_name(POSITION)).eq(lit(1_u64))]);
    if !order.is_empty() {
        first = LogicalPlan::Sort(Sort { expr: order, input: Arc::new(first), fetch: None });
    }
    project(first, node.select_expr)
}

pub fn calls_grouping(node: &Aggregate) -> bool {
    let is_grouping = |part: &Expr| matches!(part, Expr::AggregateFunction(call) if call.func.name() == "grouping");
    node.aggr_expr.iter().any(|call| contains(call, is_grouping))
}

/// Applies DataFusion's rule to this node alone.
pub fn resolve_grouping(mut node: Aggregate) -> Result<LogicalPlan> {
    let stand_in = EmptyRelation { produce_one_row: false, schema: node.input.schema().clone() };
    let input = std::mem::replace(&mut node.input, Arc::new(LogicalPlan::EmptyRelation(stand_in)));
    let resolved = ResolveGroupingFunction::new()
        .analyze(LogicalPlan::Aggregate(node), &ConfigOptions::new())?;
    map_inputs(resolved, |groups| map_inputs(groups, |_| Ok(input.as_ref().clone())))
}

pub fn union_all(node: Union) -> Result<LogicalPlan> {
    let types = common_types(&node.inputs, "UNION")?;
    let mut inputs = vec![];
    for input in node.inputs {
        match conform(take(input), &types)? {
            LogicalPlan::Union(nested) => inputs.extend(nested.inputs),
            other => inputs.push(Arc::new(other)),
        }
    }
    union(inputs, &node.schema.columns())
}

/// The step was planned to read the types that the seed had before it was typed.
pub fn recursive(node: RecursiveQuery) -> Result<LogicalPlan> {
    let types: Vec<_> =
        node.schema.fields().iter().map(|field| field.data_type().clone()).collect();
    let seed = Arc::new(conform(take(node.static_term), &types)?);
    let step = Arc::new(conform(take(node.recursive_term), &types)?);
    RecursiveQuery::try_new(node.name, seed, step, node.is_distinct)
        .map(LogicalPlan::RecursiveQuery)
}

/// With `ALL`, the nth copy of a left row has a match if the right side has at least n copies.
pub fn intersect_or_except(node: Join) -> Result<LogicalPlan> {
    const COPY: &str = "__copy";
    const COPIES: &str = "__copies";
    let types = common_types(&[node.left.clone(), node.right.clone()], "INTERSECT or EXCEPT")?;
    let has_no_copies =
        matches!(node.left.as_ref(), LogicalPlan::Aggregate(groups) if groups.aggr_expr.is_empty());
    let (left, right) = (conform(take(node.left), &types)?, conform(take(node.right), &types)?);
    let schema = left.schema().clone();
    let right = keys_only(right)?;
    let left_row: Vec<_> = columns(&schema).into_iter().map(|it| by_length(it, &schema)).collect();
    let right_row = columns(right.schema());
    let pairs = left_row.iter().cloned().zip(right_row.iter().cloned());
    let mut same: Vec<_> =
        pairs.map(|(l, r)| binary_expr(l, Operator::IsNotDistinctFrom, r)).collect();
    if has_no_copies {
        return join(left, node.join_type, right, same);
    }
    let left = number_rows(left, left_row, vec![], COPY)?;
    let right = aggregate(right, right_row, vec![count(lit(1_i64)).alias(COPIES)])?;
    let copy = cast(Column::from_name(COPY).into(), DataType::Int64);
    same.push(copy.lt_eq(Column::from_name(COPIES).into()));
    narrow(join(left, node.join_type, right, same)?, &schema)
}

/// Each column as what it is compared by.
fn keys_only(plan: LogicalPlan) -> Result<LogicalPlan> {
    let schema = plan.schema().clone();
    let key = |column: Column| named(by_length(column.clone().into(), &schema), &column);
    let keys: Vec<_> = schema.columns().into_iter().map(key).collect();
    if keys == columns(&schema) { Ok(plan) } else { project(plan, keys) }
}

/// `VALUES` whose rows are not constant, as one `SELECT` for each.
pub fn select_each(node: Values) -> Result<LogicalPlan> {
    let names = node.schema.columns();
    let select = |row: Vec<Expr>| {
        let exprs = row.into_iter().zip(&names).map(|(value, name)| named(value, name));
        project(one_row(), exprs.collect()).map(Arc::new)
    };
    let mut rows = node.values.into_iter().map(select).collect::<Result<Vec<_>>>()?;
    if rows.len() == 1 { Ok(take(rows.remove(0))) } else { union(rows, &names) }
}

/// The planner has cast the cells to types of its own choice. Casts to decimals are undone, since
/// they would round quotients and floats. A written one is inside a call by now.
pub fn values(node: Values, mut typed: impl FnMut(Expr) -> Result<Expr>) -> Result<LogicalPlan> {
    let mut rows = node.values;
    let no_columns = DFSchema::empty();
    for at in 0..node.schema.fields().len() {
        let mut common = DataType::Null;
        for row in &mut rows {
            row[at] = typed(match std::mem::take(&mut row[at]) {
                Expr::Cast(node) if node.field.data_type().is_decimal() => *node.expr,
                other => other,
            })?;
            common = widen(common, &row[at].get_type(&no_columns)?, "VALUES")?;
        }
        for row in &mut rows {
            let from = row[at].get_type(&no_columns)?;
            row[at] = convert(std::mem::take(&mut row[at]), &from, &common);
        }
    }
    LogicalPlanBuilder::values(rows)?.build()
}

fn widen(common: DataType, next: &DataType, operation: &str) -> Result<DataType> {
    match common_type(&common, next) {
        Some(common) => Ok(common),
        None => plan_err!("{operation} cannot coerce {common} and {next} to one type"),
    }
}

fn common_types(inputs: &[Arc<LogicalPlan>], operation: &str) -> Result<Vec<DataType>> {
    let of_column = |at: usize| {
        let mut types = inputs.iter().map(|input| input.schema().field(at).data_type());
        types.try_fold(DataType::Null, |common, next| widen(common, next, operation))
    };
    (0..inputs[0].schema().fields().len()).map(of_column).collect()
}

fn conform(plan: LogicalPlan, types: &[DataType]) -> Result<LogicalPlan> {
    let schema: &DFSchema = &plan.schema().clone();
    if schema.fields().iter().map(|field| field.data_type()).eq(types) {
        return Ok(plan);
    }
    let conformed = |(column, wanted): (Column, &DataType)| {
        let value = Expr::Column(column.clone());
        let from = value.get_type(schema)?;
        Ok(named(convert(value, &from, wanted), &column))
    };
    project(plan, schema.columns().into_iter().zip(types).map(conformed).collect::<Result<_>>()?)
}
