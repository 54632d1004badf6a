//! Tells `text`, `varchar`, `char(n)`, `name` and `"char"` apart in a plan that is being typed.
//!
//! Wherever such values meet, [`SqlType::common`] names their type, each is [`converted`] to it, and the
//! result is [`marked`] with it. So the field of each typed value has its base.

use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use pivotwell_visit::PlanWalks;

use super::expr::coerce;
use super::implicit::is_quoted;
use super::text::{as_character, holds_text, unpadded, with_padding, without_padding};
use crate::algebra::{columns, mentions, named, project};
use crate::functions::{
    NAMED_CAST, TO_CHARACTER, as_typed, cast_of_text, cut_to, item_type, with_type,
};
use crate::sql_type::BaseType::{self, Byte, Char, Name, Text, Unknown, Varchar};
use crate::sql_type::SqlType;

/// Whether a plan as written has a `char(n)`, a `name` or a `"char"`. Without one, all texts behave alike,
/// and the plan is spared the marks.
pub fn can_differ(plan: &LogicalPlan) -> bool {
    let differs = |own: SqlType| matches!(own.base, Char | Name | Byte);
    let is_cast = |it: &Expr| {
        matches!(it, Expr::ScalarFunction(call) if call.func == *TO_CHARACTER)
            || as_typed(it).is_some_and(|(_, own)| differs(own))
    };
    let search = plan.apply_with_subqueries_dyn(&mut |node| {
        let mut marks = node.schema().fields().iter().filter_map(|it| SqlType::marked_on(it));
        let is_read = node.inputs().is_empty() && marks.any(differs);
        Ok(if is_read || mentions(node, is_cast) { Stop } else { Continue })
    });
    !matches!(search, Ok(Continue))
}

/// Of a typed value, or of its items. Whatever is no text counts as `text`, which has no rule of its own.
pub fn type_of(value: &Expr, schema: &DFSchema) -> Result<SqlType> {
    Ok(match value {
        Expr::Alias(alias) => return type_of(&alias.expr, schema),
        Expr::Literal(_, Some(mark)) if let Some(declared) = SqlType::in_metadata(mark) => declared,
        Expr::Literal(ScalarValue::Utf8(_) | ScalarValue::Null, _) => Unknown.into(),
        Expr::Literal(..) | Expr::BinaryExpr(_) | Expr::Case(_) => Text.into(),
        _ if let Some((_, declared)) = as_typed(value) => declared,
        _ => match value.to_field(schema)?.1 {
            null if null.data_type().is_null() => Unknown.into(),
            field => {
                SqlType::marked_on(&field).filter(|it| it.base.is_text()).unwrap_or(Text.into())
            }
        },
    })
}

pub fn base_of(value: &Expr, schema: &DFSchema) -> BaseType {
    type_of(value, schema).map_or(Text, |it| it.base)
}

/// The type in which typed values meet.
pub fn common_of(values: &[&mut Expr], schema: &DFSchema) -> Result<SqlType> {
    // Where the first is no text, or a plain one, the others have no say.
    if values.first().is_none_or(|first| base_of(first, schema) == Text) {
        return Ok(Text.into());
    }
    let types = values.iter().map(|it| type_of(it, schema)).collect::<Result<Vec<_>>>()?;
    Ok(SqlType::common(types))
}

/// Converts values of which a node yields one, and returns the type of that.
pub fn meet(values: Vec<&mut Expr>, schema: &DFSchema) -> Result<SqlType> {
    let common = common_of(&values, schema)?;
    for value in values {
        *value = converted(std::mem::take(value), common, schema)?;
    }
    Ok(common)
}

/// A value as one of type `to` is held. The result has yet to be [`marked`].
pub fn converted(value: Expr, to: SqlType, schema: &DFSchema) -> Result<Expr> {
    if !matches!(to.base, Char | Name | Byte) {
        return Ok(value);
    }
    let own = type_of(&value, schema)?;
    match to.base {
        // Values that differ in their widths keep their own spaces.
        Char if own.base == Char && to.length().is_none() => {
            Ok(NAMED_CAST.call(vec![with_padding(value, schema)?]))
        }
        Name | Byte if own.base != to.base && holds_text(&value.get_type(schema)?) => {
            let is_array = item_type(&value.get_type(schema)?).is_some();
            coerce(cut_to(to.base, without_padding(value, schema)?, is_array), schema)
        }
        _ => Ok(value),
    }
}

/// The value, whose field says that it is of type `own`. Only a `char(n)` needs that unless types `can_differ`.
pub fn marked(value: Expr, own: SqlType, can_differ: bool, schema: &DFSchema) -> Result<Expr> {
    match own.base {
        Char => as_character(value, own.length().unwrap_or(0), schema),
        Varchar | Name | Byte if can_differ => Ok(with_type(value, own.base.into())),
        _ => Ok(value),
    }
}

/// A value as it is compared with one of type `other`. A quoted constant takes that type, and so does a
/// `varchar` beside a `char(n)`. `is_array` says whether such a constant spells an array.
pub fn read_beside(
    value: Expr,
    other: BaseType,
    is_array: bool,
    schema: &DFSchema,
) -> Result<Expr> {
    if !matches!(other, Char | Name | Byte) {
        return Ok(value);
    }
    match (base_of(&value, schema), value) {
        (Unknown | Varchar, Expr::Literal(ScalarValue::Utf8(Some(text)), mark))
            if other == Char =>
        {
            Ok(Expr::Literal(text.trim_end_matches(' ').into(), mark))
        }
        (Varchar, value) if other == Char => unpadded(value, schema),
        (Unknown, value) if is_quoted(&value) && cast_of_text(other).is_some() => {
            coerce(cut_to(other, value, is_array), schema)
        }
        (_, value) => Ok(value),
    }
}

/// The items of the arrays that a node unnests have the type of those.
pub fn unnested(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Unnest(node) = &plan else { return Ok(plan) };
    let mut values = columns(&node.schema);
    for (at, list) in &node.list_type_columns {
        let (own, items) = (SqlType::of(node.input.schema().field(*at)), &list.output_column);
        let item = marked(items.clone().into(), own.base.into(), true, &node.schema)?;
        values[node.schema.index_of_column(items)?] = named(item, items);
    }
    if values == columns(&node.schema) { Ok(plan) } else { project(plan, values) }
}
