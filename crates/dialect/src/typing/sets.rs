//! Set operations, `DISTINCT`, `VALUES` and `GROUPING`, as the few nodes that later passes know.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{
    Aggregate, EmptyRelation, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator,
    Union, Values, binary_expr, cast, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;

use super::composite::for_quoted;
use super::expr::{coerce, convert};
use super::implicit::{Meeting, is_quoted};
use super::keys::key_of;
use super::text::{as_padded, common_width, has_own_spaces, meet_as_characters, without_padding};
use super::unify::{common_type, meet};
use crate::algebra::{
    aggregate, columns, contains, join, map_inputs, named, narrow, number_rows, one_row, project,
    take, union,
};
use crate::functions::{TO_CHARACTER, is_number, is_varying, padded_width};

pub fn distinct(input: LogicalPlan) -> Result<LogicalPlan> {
    match columns(input.schema()) {
        none if none.is_empty() => LogicalPlanBuilder::from(input).limit(0, Some(1))?.build(),
        all => aggregate(input, all, vec![]),
    }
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

pub fn union_all(mut node: Union, keeps_zeros: bool) -> Result<LogicalPlan> {
    read_constants(node.inputs.iter_mut().collect(), "UNION")?;
    if keeps_zeros {
        super::zeros::keep_in_columns(node.inputs.iter_mut().collect())?;
    }
    align_characters(node.inputs.iter_mut().collect())?;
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

/// With `ALL`, the nth copy of a left row has a match if the right side has at least n copies.
pub fn intersect_or_except(mut node: Join, keeps_zeros: bool) -> Result<LogicalPlan> {
    const COPY: &str = "__copy";
    const COPIES: &str = "__copies";
    read_constants(vec![&mut node.left, &mut node.right], "INTERSECT or EXCEPT")?;
    if keeps_zeros {
        super::zeros::keep_in_columns(vec![&mut node.left, &mut node.right])?;
    }
    align_characters(vec![&mut node.left, &mut node.right])?;
    let types = common_types(&[node.left.clone(), node.right.clone()], "INTERSECT or EXCEPT")?;
    let has_no_copies =
        matches!(node.left.as_ref(), LogicalPlan::Aggregate(groups) if groups.aggr_expr.is_empty());
    let (left, right) = (conform(take(node.left), &types)?, conform(take(node.right), &types)?);
    let schema = left.schema().clone();
    let right = keys_only(right)?;
    let left_row: Vec<_> = columns(&schema).into_iter().map(|it| key_of(it, &schema)).collect();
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
    let key = |column: Column| named(key_of(column.clone().into(), &schema), &column);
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

pub fn values(
    node: Values,
    keeps_zeros: bool,
    mut typed: impl FnMut(Expr) -> Result<Expr>,
) -> Result<LogicalPlan> {
    let mut rows = node.values;
    let no_columns = DFSchema::empty();
    for at in 0..node.schema.fields().len() {
        for row in &mut rows {
            row[at] = typed(std::mem::take(&mut row[at]))?;
        }
        if keeps_zeros {
            super::zeros::keep_in(rows.iter_mut().map(|row| &mut row[at]).collect(), &no_columns)?;
        }
        let width =
            meet_as_characters(rows.iter_mut().map(|it| &mut it[at]).collect(), &no_columns)?;
        let types =
            rows.iter().map(|it| it[at].get_type(&no_columns)).collect::<Result<Vec<_>>>()?;
        meet(rows.iter_mut().map(|row| &mut row[at]).collect(), &types, Meeting::Choice("VALUES"))?;
        let mut common = DataType::Null;
        for row in &rows {
            common = widen(common, &row[at].get_type(&no_columns)?, "VALUES")?;
        }
        for row in &mut rows {
            let from = row[at].get_type(&no_columns)?;
            let cell = convert(std::mem::take(&mut row[at]), &from, &common);
            row[at] = match width {
                Some(width) => {
                    coerce(TO_CHARACTER.call(vec![cell, lit(i64::from(width))]), &no_columns)?
                }
                None if has_own_spaces(&cell, &no_columns) => without_padding(cell, &no_columns)?,
                None => cell,
            };
        }
    }
    crate::algebra::values(rows)
}

fn quoted_at(input: &LogicalPlan, at: usize) -> Option<Expr> {
    let LogicalPlan::Projection(select) = input else { return None };
    Some(select.expr[at].clone().unalias()).filter(is_quoted)
}

/// Gives the columns of `char(n)` the width in which they meet those of the other inputs.
pub fn align_characters(mut inputs: Vec<&mut Arc<LogicalPlan>>) -> Result<()> {
    for at in 0..inputs[0].schema().fields().len() {
        let width = |input: &LogicalPlan| padded_width(input.schema().field(at));
        if inputs.iter().all(|input| width(input) == width(inputs[0])) {
            continue;
        }
        let is_open = |input: &LogicalPlan| {
            quoted_at(input, at).is_some() || input.schema().field(at).data_type().is_null()
        };
        let widths: Vec<_> = inputs.iter().filter(|it| !is_open(it)).map(|it| width(it)).collect();
        let is_padded = common_width(&widths, true).is_some();
        let first = inputs.iter().find(|it| !is_open(it));
        let is_varchar = first.is_some_and(|it| is_varying(it.schema().field(at)));
        let padded = inputs.iter().find(|it| width(it).is_some());
        let padded = padded.map(|it| it.schema().field(at).data_type().clone());
        for input in &mut inputs {
            let (schema, mut values) = (input.schema(), columns(input.schema()));
            let value = match (std::mem::take(&mut values[at]), &padded) {
                (null, Some(wanted)) if null.get_type(schema)?.is_null() => {
                    cast(null, wanted.clone())
                }
                (value, _) => value,
            };
            let value = match is_padded {
                true => as_padded(value, schema)?,
                false if is_varchar && is_varying(schema.field(at)) => value,
                false => without_padding(value, schema)?,
            };
            values[at] = named(value, &schema.qualified_field(at).into());
            **input = Arc::new(project(input.as_ref().clone(), values)?);
        }
    }
    Ok(())
}

/// Reads each quoted constant that an input selects as the type of the others' column.
fn read_constants(mut inputs: Vec<&mut Arc<LogicalPlan>>, operation: &str) -> Result<()> {
    for at in 0..inputs[0].schema().fields().len() {
        let quoted = |input: &LogicalPlan| quoted_at(input, at);
        let typed = inputs.iter().filter(|input| quoted(input).is_none());
        let mut types = typed.map(|input| input.schema().field(at).data_type());
        let common =
            types.try_fold(DataType::Null, |common, next| widen(common, next, operation))?;
        let common = if common.is_temporal() { for_quoted(&common) } else { common };
        for input in inputs.iter_mut().filter(|_| !common.is_null() && !common.is_string()) {
            if let (Some(constant), LogicalPlan::Projection(select)) =
                (quoted(input), input.as_ref())
            {
                let value = match is_number(&common) {
                    true => super::numbers::read(constant, &common)?,
                    false => convert(constant, &DataType::Utf8, &common),
                };
                let mut exprs = select.expr.clone();
                exprs[at] = named(value, &select.schema.qualified_field(at).into());
                **input = Arc::new(project(select.input.as_ref().clone(), exprs)?);
            }
        }
    }
    Ok(())
}

pub fn widen(common: DataType, next: &DataType, operation: &str) -> Result<DataType> {
    let meeting = Meeting::Choice(operation);
    meeting.check([&common, next])?;
    common_type(&common, next).ok_or_else(|| meeting.mismatch(&common, next))
}

fn common_types(inputs: &[Arc<LogicalPlan>], operation: &str) -> Result<Vec<DataType>> {
    let of_column = |at: usize| {
        let mut types = inputs.iter().map(|input| input.schema().field(at).data_type());
        types.try_fold(DataType::Null, |common, next| widen(common, next, operation))
    };
    (0..inputs[0].schema().fields().len()).map(of_column).collect()
}

pub fn conform(plan: LogicalPlan, types: &[DataType]) -> Result<LogicalPlan> {
    let schema: &DFSchema = &plan.schema().clone();
    if schema.fields().iter().map(|field| field.data_type()).eq(types) {
        return Ok(plan);
    }
    let conformed = |(column, wanted): (Column, &DataType)| {
        let value = Expr::Column(column.clone());
        let from = value.get_type(schema)?;
        let is_padded = from != *wanted && has_own_spaces(&value, schema);
        let value = convert(value, &from, wanted);
        Ok(named(if is_padded { as_padded(value, schema)? } else { value }, &column))
    };
    project(plan, schema.columns().into_iter().zip(types).map(conformed).collect::<Result<_>>()?)
}
