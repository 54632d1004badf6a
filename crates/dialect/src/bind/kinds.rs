//! Gives arrays of several dimensions, bit strings and times with a zone their meaning, and marks the
//! results that are such too. The types of text are left to typing.
//!
//! Marks follow columns through subqueries and views, so one expression at a time is enough.

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, ExprSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Operator, binary_expr, cast, lit};
use pivotwell_protocol::Error;
use pivotwell_visit::TreeNode;

use super::vectors;
use crate::error::raise;
use crate::functions::{
    ANY_ITEM, ARRAY_ORDER, BITS_NUMBER, BITS_TEXT, DIMENSIONS, ITEM, ITEMS, LISTS, NAMED_CAST,
    TEXT, TYPED, UNTYPED, as_typed, cast_of_text, has_dimensions, is_list_of_lists, item_type,
    with_type,
};
use crate::session::scalar_function;
use crate::sql_type::{BaseType, SqlType};
use crate::typing::is_quoted;

/// The values that have a meaning of their own here.
#[derive(Clone, Copy, PartialEq)]
enum Special {
    /// One array of several dimensions.
    Array,
    Bits,
    ZonedTime,
}

impl Special {
    fn of(field: &Field) -> Option<Self> {
        match SqlType::marked_on(field).map(|it| it.base) {
            _ if has_dimensions(field) => Some(Self::Array),
            Some(BaseType::Bits) => Some(Self::Bits),
            Some(BaseType::ZonedTime) => Some(Self::ZonedTime),
            _ => None,
        }
    }

    fn suits(self, data_type: &DataType) -> bool {
        match self {
            Self::Array => is_list_of_lists(data_type),
            Self::Bits => BaseType::Bits.suits(data_type),
            Self::ZonedTime => BaseType::ZonedTime.suits(data_type),
        }
    }

    fn mark(self, value: Expr) -> Expr {
        match self {
            Self::Array => DIMENSIONS.call(vec![value]),
            Self::Bits => with_type(value, BaseType::Bits.into()),
            Self::ZonedTime => with_type(value, BaseType::ZonedTime.into()),
        }
    }
}

/// `expr` reads only columns of `row`.
pub fn apply(expr: Expr, row: &DFSchema) -> Result<Expr> {
    let kinds = Kinds { row };
    let applied = expr
        .transform_up(|part| kinds.part(vectors::apply(part, row)?).map(Transformed::yes))?
        .data;
    let nothing = |part: &Expr| ITEM.call(vec![ITEMS.call(vec![part.clone()]), lit(0_i64)]);
    let closed =
        applied.transform_up(|it| Ok(Transformed::yes(as_part(&it).map(nothing).unwrap_or(it))));
    Ok(closed?.data)
}

/// What a key of `ORDER BY` is sorted by.
pub fn sort_key(key: Expr, input: &DFSchema) -> Expr {
    if kind_of(&key, input) == Some(Special::Array) { ARRAY_ORDER.call(vec![key]) } else { key }
}

/// `value`, which is computed from a `column` and is of its kind.
pub fn marked_like(value: Expr, column: &Field) -> Expr {
    Special::of(column).into_iter().fold(value, |value, kind| kind.mark(value))
}

/// Marks an array with fewer subscripts than dimensions, until it is known whether more follow.
fn mark_part(array: Expr) -> Expr {
    DIMENSIONS.call(vec![array, lit("part")])
}

fn as_part(value: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = value else { return None };
    call.args.first().filter(|_| call.func == *DIMENSIONS && call.args.len() == 2)
}

fn kind_of(value: &Expr, row: &DFSchema) -> Option<Special> {
    match value {
        Expr::Column(column) => Special::of(row.field_from_column(column).ok()?),
        Expr::OuterReferenceColumn(field, _) => Special::of(field),
        Expr::ScalarFunction(call) if call.func == *DIMENSIONS => {
            as_part(value).is_none().then_some(Special::Array)
        }
        other => match as_typed(other)? {
            (_, SqlType { base: BaseType::Bits, .. }) => Some(Special::Bits),
            (_, SqlType { base: BaseType::ZonedTime, .. }) => Some(Special::ZonedTime),
            (names, SqlType { base, .. }) if cast_of_text(base).is_some() => {
                is_list_of_lists(&names.get_type(row).ok()?).then_some(Special::Array)
            }
            (inner, _) => kind_of(inner, row).filter(|it| *it == Special::Array),
        },
    }
}

pub(super) fn name_of(call: &Expr) -> &str {
    match call {
        Expr::ScalarFunction(call) => call.name(),
        Expr::AggregateFunction(call) => call.func.name(),
        Expr::WindowFunction(call) => call.fun.name(),
        _ => "",
    }
}

fn with_dimensions_of(array: &DataType, to: &DataType) -> DataType {
    match (item_type(array), item_type(to)) {
        (Some(inner), Some(item)) if item_type(inner).is_some() => {
            let list = if item_type(item).is_some() { item } else { to };
            DataType::new_list(with_dimensions_of(inner, list), true)
        }
        _ => to.clone(),
    }
}

struct Kinds<'a> {
    row: &'a DFSchema,
}

impl Kinds<'_> {
    fn is(&self, value: &Expr, kind: Special) -> bool {
        kind_of(value, self.row) == Some(kind)
    }

    fn suits(&self, value: &Expr, kind: Special) -> bool {
        value.get_type(self.row).is_ok_and(|own| kind.suits(&own))
    }

    fn marked_if_suited(&self, value: Expr, kind: Special) -> Expr {
        if self.suits(&value, kind) { kind.mark(value) } else { value }
    }

    /// The planner gives a `CASE` the type of its first result, and would take a quoted one for text.
    fn leave_untyped(&self, case: &mut Case) {
        let results = case.when_then_expr.iter_mut().map(|(_, result)| result);
        let (quoted, others): (Vec<_>, Vec<_>) =
            results.chain(&mut case.else_expr).partition(|it| is_quoted(it));
        let is_scalar = |own: DataType| own.is_primitive() || own == DataType::Boolean;
        if !quoted.is_empty() && others.iter().any(|it| it.get_type(self.row).is_ok_and(is_scalar))
        {
            quoted.into_iter().for_each(|it| **it = UNTYPED.call(vec![std::mem::take(it)]));
        }
    }

    /// One node, whose operands are done.
    fn part(&self, mut expr: Expr) -> Result<Expr> {
        if let Expr::Case(case) = &mut expr {
            self.leave_untyped(case);
        }
        // The value of a parameter stays a quoted constant, so that it can still meet any type.
        if let Some((Expr::Literal(text @ ScalarValue::Utf8(_), _), own)) = as_typed(&expr) {
            return Ok(Expr::Literal(text.clone(), Some(own.as_metadata())));
        }
        let mut kind = None;
        expr.apply_children(|operand| {
            kind = kind.or(kind_of(operand, self.row));
            Ok(TreeNodeRecursion::Continue)
        })?;
        match (&mut expr, kind) {
            (Expr::ScalarFunction(call), _) if call.func == *TYPED => Ok(expr),
            (Expr::ScalarFunction(call), _) if call.func == *LISTS => {
                Ok(NAMED_CAST.call(vec![call.args.swap_remove(0)]))
            }
            (Expr::ScalarFunction(call), None) if call.func == *ITEMS => {
                Ok(call.args.swap_remove(0))
            }
            (Expr::ScalarFunction(call), None) if call.func == *ITEM => {
                let Some(part) = as_part(&call.args[0]) else { return Ok(expr) };
                call.args[0] = part.clone();
                let has_more = self.suits(&call.args[0], Special::Array);
                Ok(if has_more { mark_part(expr) } else { expr })
            }
            // A second `unnest` finds nothing left to do.
            (Expr::Unnest(outer), None) if matches!(&*outer.expr, Expr::Unnest(it) if name_of(&it.expr) == ITEMS.name()) => {
                Ok(std::mem::take(&mut outer.expr))
            }
            (Expr::Cast(node), None)
                if Special::Array.suits(node.field.data_type())
                    && !self.suits(&node.expr, Special::Array) =>
            {
                Ok(Special::Array.mark(expr))
            }
            (_, Some(Special::Array)) => Ok(self.of_array(expr)),
            (_, Some(kind)) => self.of_scalar(expr, kind),
            (made, None) if matches!(name_of(made), "make_array" | "array_agg") => {
                Ok(self.marked_if_suited(expr, Special::Array))
            }
            (_, None) => Ok(expr),
        }
    }

    /// An operand is an array of several dimensions.
    fn of_array(&self, mut expr: Expr) -> Expr {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let items = |array: &mut Expr| *array = ITEMS.call(vec![std::mem::take(array)]);
        let picks = matches!(name_of(&expr), "min" | "max" | "greatest" | "least");
        let (operands, keys) = match &mut expr {
            Expr::ScalarFunction(call) => (&mut call.args[..], &mut [][..]),
            Expr::AggregateFunction(call) if call.params.distinct => {
                (&mut call.params.args[..], &mut [][..])
            }
            Expr::AggregateFunction(call) => {
                (&mut call.params.args[..], &mut call.params.order_by[..])
            }
            Expr::WindowFunction(call) => {
                (&mut call.params.args[..], &mut call.params.order_by[..])
            }
            _ => Default::default(),
        };
        keys.iter_mut()
            .for_each(|key| key.expr = sort_key(std::mem::take(&mut key.expr), self.row));
        if picks && operands.iter().all(|it| self.suits(it, Special::Array)) {
            operands.iter_mut().for_each(|it| *it = ARRAY_ORDER.call(vec![std::mem::take(it)]));
            return Special::Array.mark(get_field(expr, "c2"));
        }
        match &mut expr {
            Expr::Unnest(call) => items(&mut call.expr),
            Expr::ScalarFunction(call) if call.func == *ANY_ITEM => {
                if !self.is(&call.args[1], Special::Array)
                    && call.args[1].get_type(self.row).is_ok_and(|it| item_type(&it).is_none())
                {
                    items(&mut call.args[0])
                }
            }
            Expr::ScalarFunction(call) if call.func == *ITEM => return mark_part(expr),
            // `int[]` is the type of an array of any dimensions.
            Expr::Cast(node) if let Ok(from) = node.expr.get_type(self.row) => {
                let to = with_dimensions_of(&from, node.field.data_type());
                let converted = cast(std::mem::take(&mut *node.expr), to);
                return self.marked_if_suited(converted, Special::Array);
            }
            Expr::BinaryExpr(pair)
                if matches!(pair.op, Lt | LtEq | Gt | GtEq)
                    && [&pair.left, &pair.right]
                        .iter()
                        .all(|it| self.suits(it, Special::Array)) =>
            {
                for side in [&mut pair.left, &mut pair.right] {
                    **side = ARRAY_ORDER.call(vec![std::mem::take(side)]);
                }
            }
            _ => return self.marked_if_suited(expr, Special::Array),
        }
        expr
    }

    /// An operand is a bit string, or a time with a zone.
    fn of_scalar(&self, mut expr: Expr, kind: Special) -> Result<Expr> {
        let prints = match &expr {
            Expr::Cast(node) => node.field.data_type().is_string(),
            Expr::BinaryExpr(pair) => pair.op == Operator::StringConcat && !self.suits(&expr, kind),
            call => match name_of(call) {
                "concat" | "concat_ws" | "format" => true,
                name => kind == Special::Bits && matches!(name, "character_length" | "bit_length"),
            },
        };
        if prints {
            if let Expr::ScalarFunction(call) = &mut expr
                && call.name() == "bit_length"
            {
                call.func = datafusion::functions::unicode::character_length();
            }
            return Ok(expr.map_children(|it| Ok(Transformed::yes(printed(it, self.row))))?.data);
        }
        let name = name_of(&expr);
        // A quoted constant would be read as bytes, and not as bits.
        let is_quoted = |it: &Expr| is_quoted(it) || name_of(it) == UNTYPED.name();
        let has_quoted =
            matches!(&expr, Expr::BinaryExpr(it) if is_quoted(&it.left) || is_quoted(&it.right));
        let name = if has_quoted { "text as an operand" } else { name };
        let takes_bytes = name.starts_with("sha")
            || matches!(name, "encode" | "md5" | "octet_length" | "coalesce" | "nullif")
            || !has_quoted && !matches!(expr, Expr::ScalarFunction(_));
        match expr {
            Expr::Cast(ref node)
                if kind == Special::Bits
                    && let to @ (DataType::Int32 | DataType::Int64) = node.field.data_type() =>
            {
                let width = lit(if *to == DataType::Int32 { 32_i64 } else { 64 });
                Ok(cast(BITS_NUMBER.call(vec![*node.expr.clone(), width]), to.clone()))
            }
            // A cast would hand on the mark.
            Expr::Cast(_) => Ok(NAMED_CAST.call(vec![expr])),
            _ if kind == Special::Bits && !takes_bytes => Err(raise(
                Error::unsupported(format!("{name} of a bit string"))
                    .with_hint("For bytes, write '\\x1f'::bytea."),
            )),
            _ if name.starts_with("sha") => Ok(expr),
            _ => Ok(self.marked_if_suited(expr, kind)),
        }
    }
}

/// What a value of `row` is when it is taken for text.
pub fn printed(value: Expr, row: &DFSchema) -> Expr {
    match (kind_of(&value, row), scalar_function("now"), scalar_function("by_template")) {
        (Some(Special::Bits), ..) => BITS_TEXT.call(vec![value]),
        (Some(Special::ZonedTime), Some(now), Some(print)) => {
            let offset = print.call(vec![now.call(vec![]), lit("OF")]);
            binary_expr(cast(value, TEXT), Operator::StringConcat, offset)
        }
        _ => vectors::printed(value, row),
    }
}
