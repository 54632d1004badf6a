//! Gives the values of each [`Kind`] their meaning, and marks the results that are of a kind too.
//!
//! Marks follow columns through subqueries and views, so one expression at a time is enough.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, ExprSchema, Result};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Operator, binary_expr, cast, lit};
use pivotwell_protocol::Error;
use pivotwell_visit::TreeNode;

use crate::error::raise;
use crate::functions::{
    ANY_ITEM, ARRAY_ORDER, BITS_NUMBER, BITS_TEXT, BYTE_NUMBER, INCLUDES, ITEM, ITEMS, Kind, LISTS,
    NAMED_CAST, OF_KIND, TEXT, UNTYPED, item_type,
};
use crate::session::scalar_function;
use crate::typing::{branches, is_comparison, is_quoted};

/// Marks an array with fewer subscripts than dimensions, until it is known whether more follow.
const PART: &str = "part";

/// `expr` reads only columns of `row`.
pub fn apply(expr: Expr, row: &DFSchema) -> Result<Expr> {
    let kinds = Kinds { row };
    let applied = expr.transform_up(|part| kinds.part(part).map(Transformed::yes))?.data;
    let nothing = |part: &Expr| ITEM.call(vec![ITEMS.call(vec![part.clone()]), lit(0_i64)]);
    let closed = applied
        .transform_up(|it| Ok(Transformed::yes(marked_as(&it, PART).map(nothing).unwrap_or(it))));
    Ok(closed?.data)
}

/// What a key of `ORDER BY` is sorted by.
pub fn sort_key(key: Expr, input: &DFSchema) -> Expr {
    if kind_of(&key, input) == Some(Kind::Array) { ARRAY_ORDER.call(vec![key]) } else { key }
}

pub fn mark(value: Expr, name: &str) -> Expr {
    OF_KIND.call(vec![value, lit(name)])
}

fn mark_of(value: &Expr) -> Option<(&Expr, &str)> {
    let Expr::ScalarFunction(call) = value else { return None };
    let [value, name] = &call.args[..] else { return None };
    Some((value, name.as_literal().filter(|_| call.func == *OF_KIND)?.try_as_str()??))
}

fn marked_as<'e>(value: &'e Expr, name: &str) -> Option<&'e Expr> {
    mark_of(value).filter(|(_, own)| *own == name).map(|(value, _)| value)
}

fn kind_of(value: &Expr, row: &DFSchema) -> Option<Kind> {
    let kind = match value {
        Expr::Column(column) => Kind::of(row.field_from_column(column).ok()?),
        Expr::OuterReferenceColumn(field, _) => Kind::of(field),
        other => Kind::called(mark_of(other)?.1),
    }?;
    // No file has lists of lists of names, so these are an array.
    let is_array = kind.cast().is_some() && Kind::Array.suits(&value.get_type(row).ok()?);
    Some(if is_array { Kind::Array } else { kind })
}

fn constant_in(operand: &Expr) -> Option<&Expr> {
    match operand {
        Expr::ScalarFunction(call) if call.func == *UNTYPED => constant_in(&call.args[0]),
        other => other.as_literal().map(|_| other),
    }
}

fn name_of(call: &Expr) -> &str {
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
    fn is(&self, value: &Expr, kind: Kind) -> bool {
        kind_of(value, self.row) == Some(kind)
    }

    fn suits(&self, value: &Expr, kind: Kind) -> bool {
        value.get_type(self.row).is_ok_and(|own| kind.suits(&own))
    }

    fn marked_if_suited(&self, value: Expr, kind: Kind) -> Expr {
        if self.suits(&value, kind) { mark(value, kind.name()) } else { value }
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
        let mut kind = None;
        expr.apply_children(|operand| {
            kind = kind.or(kind_of(operand, self.row));
            Ok(TreeNodeRecursion::Continue)
        })?;
        match (&mut expr, kind) {
            (Expr::ScalarFunction(call), _) if call.func == *OF_KIND => Ok(expr),
            (Expr::ScalarFunction(call), _) if call.func == *LISTS => {
                Ok(NAMED_CAST.call(vec![call.args.swap_remove(0)]))
            }
            (Expr::ScalarFunction(call), None) if call.func == *ITEMS => {
                Ok(call.args.swap_remove(0))
            }
            (Expr::ScalarFunction(call), None) if call.func == *ITEM => {
                let Some(part) = marked_as(&call.args[0], PART) else { return Ok(expr) };
                call.args[0] = part.clone();
                let has_more = self.suits(&call.args[0], Kind::Array);
                Ok(if has_more { mark(expr, PART) } else { expr })
            }
            // A second `unnest` finds nothing left to do.
            (Expr::Unnest(outer), None) if matches!(&*outer.expr, Expr::Unnest(it) if name_of(&it.expr) == ITEMS.name()) => {
                Ok(std::mem::take(&mut outer.expr))
            }
            (Expr::Cast(node), None)
                if Kind::Array.suits(node.field.data_type())
                    && !self.suits(&node.expr, Kind::Array) =>
            {
                Ok(mark(expr, Kind::Array.name()))
            }
            (_, Some(Kind::Array)) => Ok(self.of_array(expr)),
            (_, Some(kind @ (Kind::Name | Kind::Byte))) => self.of_text(expr, kind),
            (_, Some(kind)) => self.of_scalar(expr, kind),
            (made, None) if matches!(name_of(made), "make_array" | "array_agg") => {
                Ok(self.marked_if_suited(expr, Kind::Array))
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
        if picks && operands.iter().all(|it| self.suits(it, Kind::Array)) {
            operands.iter_mut().for_each(|it| *it = ARRAY_ORDER.call(vec![std::mem::take(it)]));
            return mark(get_field(expr, "c2"), Kind::Array.name());
        }
        match &mut expr {
            Expr::Unnest(call) => items(&mut call.expr),
            Expr::ScalarFunction(call) if call.func == *ANY_ITEM => {
                if !self.is(&call.args[1], Kind::Array)
                    && call.args[1].get_type(self.row).is_ok_and(|it| item_type(&it).is_none())
                {
                    items(&mut call.args[0])
                }
            }
            Expr::ScalarFunction(call) if call.func == *ITEM => return mark(expr, PART),
            // `int[]` is the type of an array of any dimensions.
            Expr::Cast(node) if let Ok(from) = node.expr.get_type(self.row) => {
                let to = with_dimensions_of(&from, node.field.data_type());
                let converted = cast(std::mem::take(&mut *node.expr), to);
                return self.marked_if_suited(converted, Kind::Array);
            }
            Expr::BinaryExpr(pair)
                if matches!(pair.op, Lt | LtEq | Gt | GtEq)
                    && [&pair.left, &pair.right].iter().all(|it| self.suits(it, Kind::Array)) =>
            {
                for side in [&mut pair.left, &mut pair.right] {
                    **side = ARRAY_ORDER.call(vec![std::mem::take(side)]);
                }
            }
            _ => return self.marked_if_suited(expr, Kind::Array),
        }
        expr
    }

    /// A `varchar` or a `char(n)` is no longer one where it meets a `name` in a choice.
    fn meet_name(&self, choice: &mut Expr) -> Result<()> {
        let values = match choice {
            Expr::ScalarFunction(call) if matches!(call.name(), "make_array" | "replace_items") => {
                call.args.iter_mut().collect()
            }
            other => branches(other),
        };
        if !values.iter().any(|it| self.is(it, Kind::Name)) {
            return Ok(());
        }
        for value in values {
            let own = value.get_type(self.row)?;
            if Kind::Name.suits(&own) && !self.is(value, Kind::Name) && constant_in(value).is_none()
            {
                *value = cast(std::mem::take(value), own);
            }
        }
        Ok(())
    }

    /// An operand is a `name` or a `"char"`, or an array of them. So is a quoted constant that it meets.
    fn of_text(&self, mut expr: Expr, kind: Kind) -> Result<Expr> {
        self.meet_name(&mut expr)?;
        let is_list = |it: &Expr| it.get_type(self.row).is_ok_and(|own| item_type(&own).is_some());
        let mut operands = vec![];
        expr.apply_children(|operand| {
            operands.push(operand.clone());
            Ok(TreeNodeRecursion::Continue)
        })?;
        let meets_array = name_of(&expr) != "make_array" && operands.iter().any(is_list);
        let read = |operand: Expr| {
            Ok(match constant_in(&operand).filter(|it| is_quoted(it)) {
                Some(quoted) => Transformed::yes(kind.convert(quoted.clone(), meets_array)),
                None => Transformed::no(operand),
            })
        };
        let is_alike = |it: &Expr| self.is(it, kind) || constant_in(it).is_some();
        let is_text = |it: &Expr| it.get_type(self.row).is_ok_and(|own| own.is_string());
        let first = operands.iter().find(|it| constant_in(it).is_none());
        let starts_with_name = first.is_some_and(|it| self.is(it, Kind::Name));
        let takes_first = matches!(expr, Expr::Unnest(_))
            || matches!(name_of(&expr), "array_agg" | "array_item" | "array_part");
        Ok(match expr {
            Expr::Cast(node)
                if kind == Kind::Byte && *node.field.data_type() == DataType::Int32 =>
            {
                BYTE_NUMBER.call(vec![*node.expr])
            }
            // A cast would hand on the mark.
            Expr::Cast(_) => NAMED_CAST.call(vec![expr]),
            Expr::BinaryExpr(ref pair) if is_comparison(pair.op) => expr.map_children(read)?.data,
            Expr::InList(_) | Expr::Between(_) => expr.map_children(read)?.data,
            Expr::ScalarFunction(mut call)
                if call.func == *ANY_ITEM && is_quoted(&call.args[1]) =>
            {
                call.args[1] = kind.convert(std::mem::take(&mut call.args[1]), false);
                Expr::ScalarFunction(call)
            }
            _ if name_of(&expr) == INCLUDES.name() => expr.map_children(read)?.data,
            _ if takes_first && self.is(&operands[0], kind) => mark(expr, kind.name()),
            _ if matches!(name_of(&expr), "make_array" | "coalesce")
                && operands.iter().all(is_alike) =>
            {
                self.marked_if_suited(expr.map_children(read)?.data, kind)
            }
            // The texts after a `name` become names.
            _ if name_of(&expr) == "coalesce"
                && starts_with_name
                && operands.iter().all(is_text) =>
            {
                let as_name = |text| Ok(Transformed::yes(Kind::Name.convert(text, false)));
                mark(expr.map_children(as_name)?.data, Kind::Name.name())
            }
            _ if matches!(name_of(&expr), "make_array" | "array_agg") => {
                self.marked_if_suited(expr, Kind::Array)
            }
            other => other,
        })
    }

    /// An operand is a bit string, or a time with a zone.
    fn of_scalar(&self, mut expr: Expr, kind: Kind) -> Result<Expr> {
        let prints = match &expr {
            Expr::Cast(node) => node.field.data_type().is_string(),
            Expr::BinaryExpr(pair) => pair.op == Operator::StringConcat && !self.suits(&expr, kind),
            call => match name_of(call) {
                "concat" | "concat_ws" | "format" => true,
                name => kind == Kind::Bits && matches!(name, "character_length" | "bit_length"),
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
                if kind == Kind::Bits
                    && let to @ (DataType::Int32 | DataType::Int64) = node.field.data_type() =>
            {
                let width = lit(if *to == DataType::Int32 { 32_i64 } else { 64 });
                Ok(cast(BITS_NUMBER.call(vec![*node.expr.clone(), width]), to.clone()))
            }
            // A cast would hand on the mark.
            Expr::Cast(_) => Ok(NAMED_CAST.call(vec![expr])),
            _ if kind == Kind::Bits && !takes_bytes => Err(raise(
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
        (Some(Kind::Bits), ..) => BITS_TEXT.call(vec![value]),
        (Some(Kind::ZonedTime), Some(now), Some(print)) => {
            let offset = print.call(vec![now.call(vec![]), lit("OF")]);
            binary_expr(cast(value, TEXT), Operator::StringConcat, offset)
        }
        _ => value,
    }
}
