//! The vectors of `pg_index`, such as `indkey`. PostgreSQL counts their items from 0, and prints them with
//! only spaces between.
//!
//! Here they are plain lists with a [mark](FromZero), which follows them through subqueries and views.

use std::mem::take;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::functions::core::expr_fn::nullif;
use datafusion::functions_nested::expr_fn::cardinality;
use datafusion::logical_expr::{
    Case, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, cast, lit,
};
use itertools::Itertools;
use pivotwell_protocol::Error;
use pivotwell_visit::TreeNode;

use super::kinds::name_of;
use crate::algebra::{named, project};
use crate::error::raise;
use crate::functions::{
    CONCATENATION, EACH_MINUS_ONE, FROM_ZERO, FromZero, ITEM, JOIN, NAMED_CAST, SLICE,
    STARTS_AS_VECTOR, SUBSCRIPTS, TEXT, UNTYPED, item_type,
};

/// Prints the vectors among the columns of `query`, at the positions that are `wanted` as text.
pub fn print_vectors(query: LogicalPlan, wanted: impl Fn(usize) -> bool) -> Result<LogicalPlan> {
    let own = query.schema().clone();
    let is_printed = |at| FromZero::of(own.field(at)) == Some(FromZero::Vector) && wanted(at);
    if !(0..own.fields().len()).any(is_printed) {
        return Ok(query);
    }
    let items = own.columns().into_iter().enumerate().map(|(at, column)| match is_printed(at) {
        true => named(printed(column.clone().into(), &own), &column),
        false => column.into(),
    });
    project(query, items.collect())
}

/// The positions of the vectors among the columns of `query`.
pub fn vector_columns(query: &LogicalPlan) -> Vec<usize> {
    let fields = query.schema().fields().iter();
    fields.positions(|it| FromZero::of(it) == Some(FromZero::Vector)).collect()
}

/// Gives each column of a union's two `sides` the mark that suits the lists of both.
pub(super) fn with_common_marks(sides: [LogicalPlan; 2]) -> Result<[LogicalPlan; 2]> {
    let [left, right] = sides;
    let sides = [with_nulls_as_lists(left, right.schema())?, right];
    let [left, right] = sides.each_ref().map(|it| it.schema().fields());
    let new_mark = |(at, (left, right)): (usize, (&FieldRef, &FieldRef))| {
        item_type(left.data_type()).and(item_type(right.data_type()))?;
        let [left, right] = [left, right].map(|it| FromZero::of(it));
        FromZero::common(left, right)
            .filter(|_| left != right && !sides.iter().any(|it| is_empty(it, at)))
    };
    let marks: Vec<_> = left.iter().zip(right).enumerate().map(new_mark).collect();
    if marks.iter().all(Option::is_none) {
        return Ok(sides);
    }
    let [left, right] = sides.map(|side| {
        let items =
            side.schema().columns().into_iter().zip(&marks).map(|(column, mark)| match mark {
                Some(mark) => named(mark.mark(column.clone().into()), &column),
                None => column.into(),
            });
        project(side, items.collect())
    });
    Ok([left?, right?])
}

/// Whether a column of a union's `side` has only constants without items.
#[recursive::recursive]
fn is_empty(side: &LogicalPlan, at: usize) -> bool {
    match side {
        LogicalPlan::Projection(select) => match select.expr[at].clone().unalias() {
            Expr::Column(column) => {
                let place = select.input.schema().maybe_index_of_column(&column);
                place.is_some_and(|at| is_empty(&select.input, at))
            }
            other => matches!(constant_text(&other), Some(None | Some("{}"))),
        },
        LogicalPlan::Union(union) => union.inputs.iter().all(|it| {
            it.schema().fields().len() == union.schema.fields().len() && is_empty(it, at)
        }),
        LogicalPlan::Distinct(Distinct::All(rows)) => is_empty(rows, at),
        _ => false,
    }
}

/// A union is bound with the types of its `left` side, and a bare NULL or a quoted array there could bear no mark.
fn with_nulls_as_lists(left: LogicalPlan, right: &DFSchema) -> Result<LogicalPlan> {
    let own = left.schema().clone();
    let item = |(at, column): (usize, Column)| match FromZero::of(right.field(at)) {
        Some(mark) if own.field(at).data_type().is_null() && is_empty(&left, at) => {
            let list = cast(column.clone().into(), right.field(at).data_type().clone());
            named(mark.mark(list), &column)
        }
        Some(_) if own.field(at).data_type().is_null() || own.field(at).data_type().is_string() => {
            let list = list_type(&left, at).unwrap_or_else(|| right.field(at).data_type().clone());
            named(cast(column.clone().into(), list), &column)
        }
        _ => column.into(),
    };
    let items: Vec<Expr> = own.columns().into_iter().enumerate().map(item).collect();
    if items.iter().all(|it| it.try_as_col().is_some()) { Ok(left) } else { project(left, items) }
}

/// The type of a column in the first branch of a union's `side` in which it is a list.
#[recursive::recursive]
fn list_type(side: &LogicalPlan, at: usize) -> Option<DataType> {
    match side {
        _ if let own = side.schema().fields().get(at)?.data_type()
            && item_type(own).is_some() =>
        {
            Some(own.clone())
        }
        LogicalPlan::Projection(select) => {
            let item = select.expr[at].clone().unalias();
            let place = select.input.schema().maybe_index_of_column(item.try_as_col()?)?;
            list_type(&select.input, place)
        }
        LogicalPlan::Union(_) | LogicalPlan::Distinct(_) | LogicalPlan::SubqueryAlias(_) => {
            side.inputs().into_iter().find_map(|it| list_type(it, at))
        }
        _ => None,
    }
}

/// Gives each column of `VALUES` the mark that suits the lists of all its rows.
pub(super) fn with_marks_of_cells(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Values(mut node) = plan else { return Ok(plan) };
    let no_columns = DFSchema::empty();
    let fields = node.schema.fields().iter().enumerate().map(|(at, field)| {
        let cells = node.values.iter().map(|row| &row[at]);
        let marks = cells
            .filter(|it| may_have_items(it, &no_columns))
            .map(|it| FromZero::of(&it.to_field(&no_columns).ok()?.1));
        match item_type(field.data_type()).and_then(|_| marks.reduce(FromZero::common)?) {
            Some(mark) => mark.mark_field(field.as_ref().clone()).into(),
            None => field.clone(),
        }
    });
    node.schema = DFSchema::from_unqualified_fields(fields.collect(), Default::default())?.into();
    Ok(LogicalPlan::Values(node))
}

fn mark_of(value: &Expr, row: &DFSchema) -> Option<FromZero> {
    match value {
        Expr::Column(column) => FromZero::of(row.field_from_column(column).ok()?),
        Expr::ScalarFunction(call) if call.func == *FROM_ZERO => {
            FromZero::called(call.args[1].as_literal()?.try_as_str()??)
        }
        _ => None,
    }
}

/// The text of a list that counts from 0. Any other value stays as it is.
pub(super) fn printed(value: Expr, row: &DFSchema) -> Expr {
    match mark_of(&value, row) {
        Some(FromZero::Vector) => JOIN.call(vec![value, lit(" ")]),
        Some(FromZero::Array) => {
            let (bounds, items) = (bounds(value.clone()), cast(value, TEXT));
            let whole = joined([bounds.clone(), lit("="), items.clone()]);
            Expr::Case(Case::new(
                None,
                vec![(bounds.is_null().into(), items.into())],
                Some(whole.into()),
            ))
        }
        Some(FromZero::Sometimes) | None => value,
    }
}

/// NULL for an empty list.
fn bounds(list: Expr) -> Expr {
    let last = nullif(cast(cardinality(list), DataType::Int32), lit(0)) - lit(1);
    joined([lit("[0:"), cast(last, TEXT), lit("]")])
}

fn joined([first, second, third]: [Expr; 3]) -> Expr {
    binary_expr(binary_expr(first, Operator::StringConcat, second), Operator::StringConcat, third)
}

fn count_from_one(subscript: &mut Expr) {
    *subscript = cast(take(subscript), DataType::Int64) + lit(1_i64);
}

/// One node, whose operands are done. It reads only columns of `row`.
pub(super) fn apply(mut expr: Expr, row: &DFSchema) -> Result<Expr> {
    let mut first_mark = None;
    expr.apply_children(|operand| {
        first_mark = first_mark.or(mark_of(operand, row));
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mark = match (&mut expr, first_mark) {
        (Expr::ScalarFunction(call), _) if call.func == *SUBSCRIPTS => {
            return subscripts(call.args.swap_remove(0), row);
        }
        (_, None) => return Ok(expr),
        (_, Some(mark)) => mark,
    };
    if reads_text(&expr, mark, row) {
        return Ok(expr.map_children(|it| Ok(Transformed::yes(printed(it, row))))?.data);
    }
    let is_list = |it: &Expr| it.get_type(row).is_ok_and(|own| item_type(&own).is_some());
    let as_array = |mark| FromZero::common(Some(mark), Some(FromZero::Array));
    let is_choice = CHOICES.contains(&name_of(&expr));
    let result = match &mut expr {
        Expr::ScalarFunction(call) if call.func == *ITEM || call.func == *SLICE => {
            check_first_subscript(mark)?;
            call.args[1..].iter_mut().for_each(count_from_one);
            None
        }
        Expr::ScalarFunction(call)
            if call.func == *CONCATENATION
                || ["array_append", "array_concat", "array_prepend", "replace_items"]
                    .contains(&call.name()) =>
        {
            let mark = mark_of_joined(&call.args, row).and_then(as_array);
            if let Some(vector) = vector_before_array(&call.args, row) {
                expr = STARTS_AS_VECTOR.call(vec![expr, vector]);
            }
            mark
        }
        Expr::Cast(_) | Expr::TryCast(_) => as_array(mark),
        Expr::Case(case) => {
            let results =
                case.when_then_expr.iter().map(|(_, result)| result).chain(&case.else_expr);
            mark_of_choice(results.map(AsRef::as_ref), row)
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" => mark_of(&call.args[0], row),
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST => Some(mark),
        _ if !is_choice => None,
        Expr::ScalarFunction(call) => mark_of_choice(&call.args, row),
        Expr::AggregateFunction(call) => mark_of_choice(&call.params.args, row),
        Expr::WindowFunction(call) => mark_of_choice(&call.params.args, row),
        _ => None,
    };
    Ok(match result {
        Some(mark) if is_list(&expr) => mark.mark(expr),
        _ => expr,
    })
}

/// The mark of a value that is one of the lists among these `operands`.
fn mark_of_choice<'a>(
    operands: impl IntoIterator<Item = &'a Expr>,
    row: &DFSchema,
) -> Option<FromZero> {
    let lists = operands.into_iter().filter(|it| may_have_items(it, row));
    lists.map(|it| mark_of(it, row)).reduce(FromZero::common)?
}

/// The mark of a list that has the lower bound of the first of these `operands` with items.
fn mark_of_joined(operands: &[Expr], row: &DFSchema) -> Option<FromZero> {
    let mut lists = operands.iter().filter(|it| may_have_items(it, row));
    let first = lists.next()?;
    mark_of(first, row).or_else(|| {
        let is_open = !is_written_out(first) && lists.any(|it| mark_of(it, row).is_some());
        is_open.then_some(FromZero::Sometimes)
    })
}

/// The first list among these `operands`, if it counts from 0 and another operand does not.
fn vector_before_array(operands: &[Expr], row: &DFSchema) -> Option<Expr> {
    let first = operands.iter().find(|it| may_have_items(it, row))?;
    let is_mixed = operands.iter().any(|it| mark_of(it, row).is_none());
    mark_of(first, row).filter(|it| is_mixed && *it != FromZero::Sometimes).map(|_| first.clone())
}

/// Whether `value` is a list, other than a constant one that is NULL or empty.
fn may_have_items(value: &Expr, row: &DFSchema) -> bool {
    match constant_text(value) {
        Some(text) => text.is_some_and(|it| it.starts_with('{') && it != "{}"),
        None => value.get_type(row).is_ok_and(|own| item_type(&own).is_some()),
    }
}

/// Whether `list` has as many items in every row: it is a constant or an `ARRAY[…]`, and perhaps cast.
fn is_written_out(list: &Expr) -> bool {
    match list {
        Expr::Cast(node) => is_written_out(&node.expr),
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST => is_written_out(&call.args[0]),
        other => name_of(other) == "make_array" || constant_text(other).is_some(),
    }
}

/// The text of a constant that is perhaps cast. NULL and `ARRAY[]` have none.
fn constant_text(value: &Expr) -> Option<Option<&str>> {
    match value {
        Expr::Literal(constant, _) if constant.is_null() => Some(None),
        Expr::Literal(constant, _) => constant.try_as_str(),
        Expr::Cast(node) => constant_text(&node.expr),
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST || call.func == *UNTYPED => {
            constant_text(&call.args[0])
        }
        Expr::ScalarFunction(call) if call.name() == "make_array" && call.args.is_empty() => {
            Some(None)
        }
        _ => None,
    }
}

fn check_first_subscript(mark: FromZero) -> Result<()> {
    if mark != FromZero::Sometimes {
        return Ok(());
    }
    let error = Error::unsupported(
        "a subscript of a value that is a vector in some rows and an array in others",
    );
    Err(raise(
        error.with_hint(
            "Use the subscript on each before they are combined. A vector counts from 0.",
        ),
    ))
}

/// The calls whose result is one of the values that they are given.
const CHOICES: [&str; 11] = [
    "any_value",
    "coalesce",
    "first_value",
    "greatest",
    "lag",
    "last_value",
    "lead",
    "least",
    "max",
    "min",
    "nth_value",
];

/// Whether `expr` takes its operand, which has this `mark`, as text. A vector inside an array or a row is
/// held as its text too.
fn reads_text(expr: &Expr, mark: FromZero, row: &DFSchema) -> bool {
    let is_vector = mark == FromZero::Vector;
    let is_text = |it: &Expr| {
        matches!(it, Expr::Placeholder(_))
            || name_of(it) == UNTYPED.name()
            || it.get_type(row).is_ok_and(|own| own.is_string())
    };
    match expr {
        Expr::Cast(node) => node.field.data_type().is_string(),
        Expr::BinaryExpr(pair) => is_vector && (is_text(&pair.left) || is_text(&pair.right)),
        Expr::InList(test) => is_vector && test.list.iter().chain([&*test.expr]).any(is_text),
        call => match name_of(call) {
            "concat" | "concat_ws" | "format" => true,
            name => is_vector && matches!(name, "array_agg" | "make_array" | "struct"),
        },
    }
}

/// Corrects the argument of [`SUBSCRIPTS`]. Its outermost call that measures or searches an array names that array.
fn subscripts(mut value: Expr, row: &DFSchema) -> Result<Expr> {
    let mut list = None;
    value.apply(|part| match part {
        Expr::ScalarFunction(call)
            if matches!(call.name(), "array_extents" | "item_position" | "item_positions") =>
        {
            list = call.args.first().filter(|it| mark_of(it, row).is_some()).cloned();
            Ok(TreeNodeRecursion::Stop)
        }
        _ => Ok(TreeNodeRecursion::Continue),
    })?;
    let Some(list) = list else { return Ok(value) };
    mark_of(&list, row).into_iter().try_for_each(check_first_subscript)?;
    if let Expr::ScalarFunction(call) = &mut value
        && let ("item_position", [_, _, start]) = (call.func.name(), &mut call.args[..])
    {
        count_from_one(start);
    }
    Ok(match value.get_type(row)? {
        text if text.is_string() => bounds(list),
        several if several.is_nested() => EACH_MINUS_ONE.call(vec![value]),
        _ => value - lit(1),
    })
}
