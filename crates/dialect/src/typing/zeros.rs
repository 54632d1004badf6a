//! A `numeric` has its own trailing zeros, and a column with a stated scale has the same for all values.
//!
//! So where several scales meet, as in `coalesce(price, 0)`, only a plain `numeric` keeps them apart. That is
//! slower, and as long as a number stays a number it is the same value. So it is done only in a statement that
//! makes text of a number or stores one as a plain `numeric`, and for [values that reach the client](super::shown).

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, NullEquality, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use pivotwell_visit::{PlanWalks, TreeNode};

use super::expr::convert;
use super::implicit::is_quoted;
use super::sets::conform;
use super::{input_schema, numbers};
use crate::algebra::{mentions, take};
use crate::functions::{digits_of, holds_plain_numeric, is_fraction, item_type, plain_numeric};

/// The functions whose arguments meet in one type, and those in which an item meets an array.
const MEETINGS: [&str; 5] = ["array_concat", "coalesce", "greatest", "least", "make_array"];
const ITEM_MEETINGS: [&str; 3] = ["array_append", "array_prepend", "replace_items"];

/// Whether a plan as written can show the trailing zeros of a value.
pub fn can_show(plan: &LogicalPlan) -> bool {
    let is_choice = |part: &Expr| match part {
        Expr::ScalarFunction(call) => call.name() == "replace_items",
        other => matches!(other, Expr::Case(_) | Expr::WindowFunction(_)),
    };
    // The planner gives a choice the type of its first branch, so a `numeric` can pass for an integer.
    let hides_one = |part: &Expr, schema: &DFSchema| {
        part.get_type(schema).is_ok_and(|it| item_type(&it).unwrap_or(&it).is_integer())
            && has_operand(part, schema, DataType::is_decimal)
    };
    any_part(plan, makes_plain, |_, _| true)
        || any_part(plan, prints, |part, schema| has_operand(part, schema, may_be_numeric))
        || any_part(plan, prints, |_, _| true)
            && (any_part(plan, is_choice, hides_one) || hides_one_in_set(plan))
}

/// The planner gives a set operation the types of its first input.
fn hides_one_in_set(plan: &LogicalPlan) -> bool {
    let is_numeric = |it: &FieldRef| may_be_numeric(it.data_type());
    let search = plan.apply_with_subqueries_dyn(&mut |node| {
        let is_set = match node {
            LogicalPlan::Join(join) => join.null_equality == NullEquality::NullEqualsNull,
            other => matches!(other, LogicalPlan::Union(_)),
        };
        let hides = |input: &&LogicalPlan| {
            let mut pairs = input.schema().fields().iter().zip(node.schema().fields());
            pairs.any(|(own, shown)| is_numeric(own) && !is_numeric(shown))
        };
        Ok(stop_if(is_set && node.inputs().iter().any(hides)))
    });
    !matches!(search, Ok(TreeNodeRecursion::Continue))
}

/// Whether any part of an expression is of a `kind`, and passes a test.
fn any_part(
    plan: &LogicalPlan,
    kind: impl Fn(&Expr) -> bool + Copy,
    test: impl Fn(&Expr, &DFSchema) -> bool,
) -> bool {
    let search = plan.apply_with_subqueries_dyn(&mut |node| {
        let schema = mentions(node, kind).then(|| input_schema(node)).transpose()?;
        Ok(stop_if(schema.is_some_and(|it| mentions(node, |part| kind(part) && test(part, &it)))))
    });
    !matches!(search, Ok(TreeNodeRecursion::Continue))
}

fn has_operand(part: &Expr, schema: &DFSchema, test: fn(&DataType) -> bool) -> bool {
    let search =
        part.apply_children(|it| Ok(stop_if(it.get_type(schema).is_ok_and(|it| test(&it)))));
    matches!(search, Ok(TreeNodeRecursion::Stop))
}

fn stop_if(is_found: bool) -> TreeNodeRecursion {
    if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue }
}

fn prints(part: &Expr) -> bool {
    let is_text = |to: &DataType| item_type(to).unwrap_or(to).is_string();
    match part {
        Expr::Cast(cast) => is_text(cast.field.data_type()),
        Expr::TryCast(cast) => is_text(cast.field.data_type()),
        Expr::BinaryExpr(pair) => pair.op == Operator::StringConcat,
        Expr::ScalarFunction(call) => {
            matches!(call.name(), "array_text" | "concat" | "concat_ws" | "format")
                || matches!(call.name(), "__character" | "__items_of_kind" | "__name")
                || matches!(call.name(), "__json_of" | "__json_of_group")
        }
        _ => false,
    }
}

fn makes_plain(part: &Expr) -> bool {
    matches!(part, Expr::Cast(cast) if holds_plain_numeric(cast.field.data_type()))
}

/// The planner takes some functions of a `numeric` for doubles.
fn may_be_numeric(provisional: &DataType) -> bool {
    match provisional {
        DataType::Struct(fields) => fields.iter().any(|field| may_be_numeric(field.data_type())),
        other => {
            other.is_decimal()
                || other.is_floating()
                || item_type(other).is_some_and(may_be_numeric)
        }
    }
}

/// The type in which values of these types keep their zeros, if their common type would change some.
fn keeping(types: &[DataType]) -> Option<DataType> {
    let known: Vec<_> =
        types.iter().filter(|it| !it.is_null()).map(numbers::nearest_type).collect();
    let items: Option<Vec<_>> = known.iter().map(|it| item_type(it).cloned()).collect();
    if let Some(items) = items.filter(|items| !items.is_empty()) {
        return keeping(&items).map(|item| DataType::new_list(item, true));
    }
    let scale = |of: &DataType| digits_of(of).map(|(_, scale)| scale);
    let are_exact = known.iter().all(|it| it.is_integer() || is_fraction(it));
    (are_exact && known.iter().any(|it| scale(it) != scale(&known[0]))).then(plain_numeric)
}

/// For typed values that are about to meet.
pub fn keep_in(mut values: Vec<&mut Expr>, schema: &DFSchema) -> Result<()> {
    let mut types =
        values.iter().map(|value| value.get_type(schema)).collect::<Result<Vec<_>>>()?;
    if values.iter().any(|value| is_quoted(value)) && types.iter().any(is_fraction) {
        numbers::read_quoted(&mut values, &mut types)?;
    }
    if let Some(to) = keeping(&types) {
        for (value, from) in values.into_iter().zip(&types) {
            *value = convert(std::mem::take(value), from, &to);
        }
    }
    Ok(())
}

/// Whether [`keep_in_choice`] may change this node of a plan as written.
pub fn chooses_among_numerics(part: &Expr, schema: &DFSchema) -> bool {
    let is_choice = match part {
        Expr::ScalarFunction(call) => {
            [&MEETINGS[..], &ITEM_MEETINGS].concat().contains(&call.name())
        }
        other => matches!(other, Expr::Case(_)),
    };
    is_choice && has_operand(part, schema, may_be_numeric)
}

/// For a node whose operands are typed.
pub fn keep_in_choice(choice: &mut Expr, schema: &DFSchema) -> Result<()> {
    let branches = match choice {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| &mut **result);
            results.chain(case.else_expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if MEETINGS.contains(&call.name()) => {
            call.args.iter_mut().collect()
        }
        Expr::ScalarFunction(call) if ITEM_MEETINGS.contains(&call.name()) => {
            let types =
                call.args.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()?;
            let items: Vec<_> =
                types.iter().map(|it| item_type(it).unwrap_or(it).clone()).collect();
            if let Some(to) = keeping(&items)
                && let Some(at) = types.iter().position(|it| item_type(it).is_none())
            {
                call.args[at] = convert(std::mem::take(&mut call.args[at]), &types[at], &to);
            }
            return Ok(());
        }
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => {
            call.params.args.iter_mut().step_by(2).collect()
        }
        _ => return Ok(()),
    };
    keep_in(branches, schema)
}

/// For the typed inputs of a set operation, in the columns that are `wanted`.
pub fn keep_in_columns(inputs: Vec<&mut Arc<LogicalPlan>>, wanted: &[bool]) -> Result<()> {
    if !wanted.contains(&true) {
        return Ok(());
    }
    let own = |input: &LogicalPlan, at: usize| input.schema().field(at).data_type().clone();
    let of_column = |at| keeping(&inputs.iter().map(|input| own(input, at)).collect::<Vec<_>>());
    let kept: Vec<_> = (0..wanted.len()).map(|at| of_column(at).filter(|_| wanted[at])).collect();
    for input in inputs {
        let wanted =
            |(at, kept): (usize, &Option<_>)| kept.clone().unwrap_or_else(|| own(input, at));
        let types: Vec<_> = kept.iter().enumerate().map(wanted).collect();
        *input = conform(take(std::mem::take(input)), &types)?.into();
    }
    Ok(())
}
