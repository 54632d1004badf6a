//! One text that is compared with several: in `IN`, in `= ANY (ARRAY[…])` and as the operand of a `CASE`.
//!
//! Where their types differ, each comparison has its own rule for trailing spaces, as in PostgreSQL.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::{Case, InList};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use itertools::Itertools;

use super::expr::{binary, convert};
use super::implicit::{Meeting, is_quoted};
use super::text::{as_padded, trimmed, without_padding};
use super::text_types::{base_of, converted, marked};
use super::unify::meet;
use crate::functions::{OF_ARRAY, is_number};
use crate::sql_type::BaseType::{self, Byte, Char, Name, Text, Unknown, Varchar};
use crate::sql_type::SqlType;

/// Converts the operands of such a node, so that each comparison can be typed by itself.
pub fn prepare(node: &mut Expr, schema: &DFSchema) -> Result<()> {
    match node {
        Expr::InList(test) => convert_items(test, schema),
        Expr::Case(case) => spell_out_tests(case, schema),
        _ => Ok(()),
    }
}

/// Whether the operands are texts, and some of them do not compare as `text` does.
fn have_own_rules<'a>(operands: impl Iterator<Item = &'a Expr> + Clone, schema: &DFSchema) -> bool {
    let is_text = |it: &Expr| it.get_type(schema).is_ok_and(|it| it.is_string() || it.is_null());
    operands.clone().any(|it| matches!(base_of(it, schema), Char | Name | Byte))
        && operands.into_iter().all(is_text)
}

/// The items of an array meet in one type. Those of `IN` that read no column meet the value too, if there
/// are several.
fn convert_items(test: &mut InList, schema: &DFSchema) -> Result<()> {
    let is_marker = |it: &mut Expr| matches!(it, Expr::ScalarFunction(it) if it.func == *OF_ARRAY);
    let is_array = test.list.pop_if(is_marker).is_some();
    if !have_own_rules(test.list.iter().chain([&*test.expr]), schema) {
        return if is_array { type_as_array(test, schema) } else { Ok(()) };
    }
    let value = base_of(&test.expr, schema);
    let items = test.list.iter_mut().filter(|it| is_array || !reads_column(it)).collect_vec();
    if !is_array && items.len() < 2 {
        return Ok(());
    }
    let types = items.iter().map(|it| base_of(it, schema));
    let types = (!is_array).then_some(value).into_iter().chain(types);
    // The items of a parameter that has no type of text are marked as unknown.
    let is_open = |it: &&mut Expr| matches!(it, Expr::Literal(_, Some(_)));
    let common = match SqlType::common(types.map(SqlType::from)).base {
        Unknown if is_array && items.iter().any(is_open) => return Ok(()),
        Unknown => Text,
        own => own,
    };
    for item in items {
        *item = match std::mem::take(item) {
            // A bare constant takes the value's type, and a scan can skip by it.
            Expr::Literal(text, _) if common == value && !matches!(common, Text | Varchar) => {
                Expr::Literal(text.try_as_str().flatten().into(), None)
            }
            other => in_type(other, common, schema)?,
        };
    }
    Ok(())
}

/// Items that are no texts meet each other before they meet the value, which does not make `real`s of them.
fn type_as_array(test: &mut InList, schema: &DFSchema) -> Result<()> {
    let types: Vec<_> = test.list.iter().map(|it| it.get_type(schema)).try_collect()?;
    if types.iter().any(|it| is_number(it) && !it.is_floating())
        && test.expr.get_type(schema)? == DataType::Float32
    {
        *test.expr =
            convert(std::mem::take(&mut test.expr), &DataType::Float32, &DataType::Float64);
    }
    match types.iter().any(|it| is_number(it) || it.is_temporal()) && !types.iter().all_equal() {
        true => meet(test.list.iter_mut().collect(), &types, Meeting::Choice("ARRAY")),
        false => Ok(()),
    }
}

/// The `items` of a written-out array. In an array of `text`, a `varchar` compares as a `text`.
pub fn as_items_of(array: &Expr, items: &[Expr], schema: &DFSchema) -> Result<Vec<Expr>> {
    let in_array = |item: &Expr| match (base_of(array, schema), base_of(item, schema)) {
        (own @ Text, Varchar) | (own @ Varchar, Text) => in_type(item.clone(), own, schema),
        _ => Ok(item.clone()),
    };
    items.iter().map(in_array).collect()
}

pub fn reads_column(item: &Expr) -> bool {
    let is_correlated = |it: &Expr| matches!(it, Expr::ScalarSubquery(rows) if crate::with::may_be_correlated(&rows.subquery));
    item.any_column_refs() || crate::algebra::contains(item, is_correlated)
}

/// Turns `CASE a WHEN b` into `CASE WHEN a = b`. An operand of no type is a `text`.
fn spell_out_tests(case: &mut Case, schema: &DFSchema) -> Result<()> {
    let tests = case.when_then_expr.iter().map(|(test, _)| &**test);
    let differ = case
        .expr
        .as_deref()
        .is_some_and(|it| !it.is_volatile() && have_own_rules(tests.chain([it]), schema));
    let Some(operand) = case.expr.take_if(|_| differ) else { return Ok(()) };
    let operand = match base_of(&operand, schema) {
        Unknown => in_type(*operand, Text, schema)?,
        _ => trimmed(*operand, schema),
    };
    for (test, _) in &mut case.when_then_expr {
        let other = trimmed(std::mem::take(test), schema);
        **test = binary(operand.clone(), Operator::Eq, other, schema)?;
    }
    Ok(())
}

fn in_type(text: Expr, wanted: BaseType, schema: &DFSchema) -> Result<Expr> {
    match (text, wanted) {
        (text, _) if base_of(&text, schema) == wanted || text.get_type(schema)?.is_null() => {
            Ok(text)
        }
        (ref quoted @ Expr::Literal(ref text, _), Text | Varchar) if is_quoted(quoted) => {
            Ok(Expr::Literal(text.clone(), Some(SqlType::from(wanted).as_metadata())))
        }
        (text, Char) => as_padded(text, schema),
        (text, _) => {
            let held = converted(without_padding(text, schema)?, wanted.into(), schema)?;
            marked(held, wanted.into(), true, schema)
        }
    }
}
