//! Set operations, `DISTINCT`, `VALUES` and `GROUPING`, as the few nodes that later passes know.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{
    Aggregate, EmptyRelation, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator,
    Projection, Union, Values, binary_expr, cast, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;

use super::composite::for_quoted;
use super::expr::convert;
use super::implicit::{Meeting, is_quoted};
use super::keys::key_of;
use super::text::{as_padded, has_own_spaces, without_padding};
use super::text_types::{self, converted, marked};
use super::unify::{common_type, meet};
use crate::algebra::{
    aggregate, columns, contains, join, map_inputs, named, narrow, number_rows, one_row, project,
    take, union,
};
use crate::functions::is_number;
use crate::sql_type::{BaseType, SqlType};

/// What values keep where they meet, although that costs something.
#[derive(Default)]
pub struct Keeps {
    /// For each column.
    pub zeros: Vec<bool>,
    pub text_types: bool,
}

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

pub fn union_all(mut node: Union, keeps: &Keeps) -> Result<LogicalPlan> {
    read_constants(node.inputs.iter_mut().collect(), "UNION")?;
    super::zeros::keep_in_columns(node.inputs.iter_mut().collect(), &keeps.zeros)?;
    align_texts(node.inputs.iter_mut().collect(), keeps.text_types)?;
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
pub fn intersect_or_except(
    mut node: Join,
    drops_copies: bool,
    keeps: &Keeps,
) -> Result<LogicalPlan> {
    const COPY: &str = "__copy";
    const COPIES: &str = "__copies";
    read_constants(vec![&mut node.left, &mut node.right], "INTERSECT or EXCEPT")?;
    super::zeros::keep_in_columns(vec![&mut node.left, &mut node.right], &keeps.zeros)?;
    align_texts(vec![&mut node.left, &mut node.right], keeps.text_types)?;
    let types = common_types(&[node.left.clone(), node.right.clone()], "INTERSECT or EXCEPT")?;
    let (left, right) = (conform(take(node.left), &types)?, conform(take(node.right), &types)?);
    let left = if drops_copies { super::keys::plan(distinct(left)?)? } else { left };
    let schema = left.schema().clone();
    let right = keys_only(right)?;
    let left_row: Vec<_> = columns(&schema).into_iter().map(|it| key_of(it, &schema)).collect();
    let right_row = columns(right.schema());
    let pairs = left_row.iter().cloned().zip(right_row.iter().cloned());
    let mut same: Vec<_> =
        pairs.map(|(l, r)| binary_expr(l, Operator::IsNotDistinctFrom, r)).collect();
    if drops_copies {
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
    keeps: &Keeps,
    mut typed: impl FnMut(Expr, bool) -> Result<Expr>,
) -> Result<LogicalPlan> {
    let mut rows = node.values;
    let no_columns = DFSchema::empty();
    for at in 0..node.schema.fields().len() {
        for row in &mut rows {
            row[at] = typed(std::mem::take(&mut row[at]), keeps.zeros[at])?;
        }
        if keeps.zeros[at] {
            super::zeros::keep_in(rows.iter_mut().map(|row| &mut row[at]).collect(), &no_columns)?;
        }
        let own = text_types::meet(rows.iter_mut().map(|it| &mut it[at]).collect(), &no_columns)?;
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
            let cell = match own.base {
                BaseType::Char => cell,
                _ => without_padding(cell, &no_columns)?,
            };
            row[at] = marked(cell, own, keeps.text_types, &no_columns)?;
        }
    }
    crate::algebra::values(rows)
}

fn quoted_at(input: &LogicalPlan, at: usize) -> Option<Expr> {
    Some(select_list(input)?.expr[at].clone().unalias()).filter(is_quoted)
}

/// Of an input of a set operation. `INTERSECT` and `EXCEPT` give theirs aliases if they have namesakes.
pub(super) fn select_list(input: &LogicalPlan) -> Option<&Projection> {
    match input {
        LogicalPlan::Projection(select) => Some(select),
        LogicalPlan::SubqueryAlias(renamed) => select_list(&renamed.input),
        _ => None,
    }
}

/// The type of a column of an input of a set operation. A constant that the input selects may have none yet.
pub(super) fn text_type(input: &LogicalPlan, at: usize) -> Result<SqlType> {
    match input {
        LogicalPlan::SubqueryAlias(renamed) => text_type(&renamed.input, at),
        LogicalPlan::Projection(select) => {
            text_types::type_of(&select.expr[at], select.input.schema())
        }
        _ => text_types::type_of(&input.schema().qualified_field(at).into(), input.schema()),
    }
}

/// Gives each column of texts the type in which it meets those of the other inputs.
pub fn align_texts(mut inputs: Vec<&mut Arc<LogicalPlan>>, can_differ: bool) -> Result<()> {
    let width = inputs[0].schema().fields().len();
    let mut meetings = vec![];
    for at in 0..width {
        let marks = inputs.iter().filter_map(|it| SqlType::marked_on(it.schema().field(at)));
        if marks
            .into_iter()
            .any(|it| it.base.is_text() && (can_differ || it.base != BaseType::Varchar))
        {
            let types = inputs.iter().map(|it| text_type(it, at)).collect::<Result<Vec<_>>>()?;
            let mut held = inputs.iter().map(|it| it.schema().field(at).data_type());
            let held = held.find(|it| !it.is_null()).cloned().unwrap_or(DataType::Null);
            meetings.push((at, SqlType::common(types), held));
        }
    }
    for input in &mut inputs {
        let (schema, mut values) = (input.schema(), columns(input.schema()));
        for (at, common, held) in &meetings {
            if SqlType::of(schema.field(*at)) == *common {
                continue;
            }
            let value = match std::mem::take(&mut values[*at]) {
                null if null.get_type(schema)?.is_null() => cast(null, held.clone()),
                value => value,
            };
            let value = match common.base {
                BaseType::Char => as_padded(value, schema)?,
                _ => {
                    let value = without_padding(converted(value, *common, schema)?, schema)?;
                    marked(value, *common, true, schema)?
                }
            };
            values[*at] = named(value, &schema.qualified_field(*at).into());
        }
        if values != columns(schema) {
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
            if let (Some(constant), Some(select)) = (quoted(input), select_list(input)) {
                let value = match is_number(&common) {
                    true => super::numbers::read(constant, &common)?,
                    false => convert(constant, &DataType::Utf8, &common),
                };
                let mut exprs = select.expr.clone();
                exprs[at] = value;
                let exprs = exprs
                    .into_iter()
                    .zip(input.schema().columns())
                    .map(|(it, name)| named(it, &name))
                    .collect();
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
