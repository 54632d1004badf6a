//! The casts that PostgreSQL drops as it reads them: those to the very type of their operand, with its
//! length or its scale. To grouping sets, such a cast and its operand are one key.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;
use pivotwell_visit::TreeNode;

use super::final_field;
use crate::algebra::{contains, named, project};
use crate::functions::{
    BYTES, FIT_DIGITS, ITEMS_OF_KIND, Kind, NAMED_CAST, OF_KIND, PROVISIONAL, PROVISIONAL_NUMERIC,
    TEXT, TO_CHARACTER, TO_NUMERIC, TO_VARYING, is_bytea, is_fraction, is_varying, item_type,
    padded_width, plain_numeric, varying_length,
};
use crate::local_time::innermost;

/// The numbers in brackets after the name of a type. Only a table or a cast states any.
type Modifiers = Vec<i64>;

/// What PostgreSQL tells types apart by, apart from their modifiers.
#[derive(PartialEq)]
struct BaseType {
    held_as: DataType,
    is_varying: bool,
    is_padded: bool,
    kind: Option<Kind>,
}

/// `value` reads the last of the `rows`.
pub fn without_idle_casts(value: Expr, rows: &[Arc<LogicalPlan>]) -> Result<Expr> {
    let Some((own, enclosing)) = rows.split_last() else { return Ok(value) };
    let bare = value.transform_down(|mut part| {
        while let Some(operand) = operand_of(&part).filter(|it| is_idle(&part, it, own, enclosing))
        {
            part = operand.clone();
        }
        Ok(Transformed::yes(part))
    });
    Ok(bare?.data)
}

/// Of a written cast, which `syntax/exprs.rs` may have spelled in several steps.
fn operand_of(cast: &Expr) -> Option<&Expr> {
    let call = match cast {
        Expr::Cast(node) => return Some(&node.expr),
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    let first = call.args.first()?;
    match first {
        Expr::ScalarFunction(cut)
            if call.func == *OF_KIND && matches!(cut.name(), "__name" | "__byte") =>
        {
            cut.args.first()
        }
        _ if call.func == *OF_KIND
            && let Some(Expr::ScalarFunction(cut)) = operand_of(first)
            && cut.func == *ITEMS_OF_KIND =>
        {
            cut.args.first()
        }
        _ if call.func == *TO_NUMERIC => Some(first),
        _ if call.func == *TO_CHARACTER && number(call.args.last()?)? == 0 => Some(first),
        _ if is_transparent(cast) || states_modifiers(cast) => operand_of(first),
        _ => None,
    }
}

fn is_idle(
    cast: &Expr,
    operand: &Expr,
    rows: &LogicalPlan,
    enclosing: &[Arc<LogicalPlan>],
) -> bool {
    // What these yield is no key, and has its marks only once their own node is typed.
    let is_later = |it: &Expr| {
        matches!(it, Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_))
    };
    let stated = modifiers(cast, rows);
    if contains(operand, is_later) || stated != modifiers(operand, rows) {
        return false;
    }
    let base_type = |value: &Expr| {
        let name = Column::from_name("operand");
        let select = project(rows.clone(), vec![named(value.clone(), &name)]).ok()?;
        let field = final_field(&select, &name, enclosing).ok()?;
        Some(BaseType {
            held_as: in_one_layout(field.data_type(), stated.is_empty()),
            is_varying: is_varying(&field),
            is_padded: padded_width(&field).is_some(),
            kind: Kind::of(&value.to_field(rows.schema()).ok()?.1),
        })
    };
    // A constant or a parameter can owe its type to the cast.
    let is_own = |it: &BaseType| {
        operand.any_column_refs() || it.held_as.is_primitive() && !it.held_as.is_decimal()
    };
    base_type(operand).filter(is_own).is_some_and(|own| Some(own) == base_type(cast))
}

fn in_one_layout(data_type: &DataType, is_plain: bool) -> DataType {
    match data_type {
        list if let Some(item) = item_type(list) => {
            DataType::new_list(in_one_layout(item, is_plain), true)
        }
        text if text.is_string() => TEXT,
        bytes if is_bytea(bytes) => BYTES,
        number if is_plain && is_fraction(number) => plain_numeric(),
        other => other.clone(),
    }
}

fn is_transparent(value: &Expr) -> bool {
    matches!(value, Expr::ScalarFunction(call)
        if [&*PROVISIONAL, &NAMED_CAST, &OF_KIND].contains(&&call.func))
}

fn states_modifiers(value: &Expr) -> bool {
    matches!(value, Expr::ScalarFunction(call)
        if [&*FIT_DIGITS, &TO_CHARACTER, &TO_VARYING].contains(&&call.func)
            || call.name() == "time_round")
}

fn number(constant: &Expr) -> Option<i64> {
    constant.as_literal()?.to_string().parse().ok()
}

/// Of a value of these rows, as it is written.
#[recursive::recursive]
pub fn modifiers(value: &Expr, rows: &LogicalPlan) -> Modifiers {
    let of = |operand: &Expr| modifiers(operand, rows);
    match value {
        Expr::Column(column) => {
            rows.schema().maybe_index_of_column(column).map_or(vec![], |at| of_column(rows, at))
        }
        Expr::OuterReferenceColumn(field, _) => of_field(field),
        Expr::ScalarSubquery(query) => of_column(&query.subquery, 0),
        Expr::Alias(alias) => of(&alias.expr),
        Expr::Cast(node) => of_type(node.field.data_type()),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| of(result));
            shared(results.chain([case.else_expr.as_deref().map_or(vec![], of)]))
        }
        Expr::ScalarFunction(call) => match call.name() {
            "coalesce" | "greatest" | "least" | "make_array" => shared(call.args.iter().map(of)),
            // It takes a `varchar` for a `text`.
            "nullif" if call.args[0].to_field(rows.schema()).is_ok_and(|it| is_varying(&it.1)) => {
                vec![]
            }
            "nullif" | "array_item" | "array_part" => of(&call.args[0]),
            // Around anything but a cast it marks a computed value, such as `+price`.
            _ if call.func == *NAMED_CAST && !matches!(call.args[0], Expr::Cast(_)) => vec![],
            _ if is_transparent(value) => of(&call.args[0]),
            "time_round" => call.args[1..].iter().filter_map(number).collect(),
            _ if states_modifiers(value) => {
                call.args[1..].iter().filter_map(number).skip_while(|it| *it == 0).collect()
            }
            _ => vec![],
        },
        _ => vec![],
    }
}

#[recursive::recursive]
fn of_column(rows: &LogicalPlan, at: usize) -> Modifiers {
    match rows {
        LogicalPlan::TableScan(_) => of_field(rows.schema().field(at)),
        LogicalPlan::Projection(select) => modifiers(&select.expr[at], &select.input),
        LogicalPlan::Values(list) => {
            shared(list.values.iter().map(|row| modifiers(&row[at], rows)))
        }
        LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) | LogicalPlan::SubqueryAlias(_) => {
            shared(rows.inputs().into_iter().map(|input| of_column(input, at)))
        }
        _ => {
            let column = Column::from(rows.schema().qualified_field(at));
            let source = rows.inputs().into_iter().find(|it| it.schema().has_column(&column));
            source.map_or(vec![], |input| modifiers(&column.into(), input))
        }
    }
}

fn of_field(field: &Field) -> Modifiers {
    match padded_width(field).or(varying_length(field)) {
        Some(length @ 1..) => vec![length.into()],
        _ => of_type(field.data_type()),
    }
}

fn of_type(data_type: &DataType) -> Modifiers {
    match *innermost(data_type) {
        ref plain if *plain == PROVISIONAL_NUMERIC => vec![],
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            vec![precision.into(), scale.into()]
        }
        DataType::Timestamp(TimeUnit::Second, _) => vec![0],
        DataType::Timestamp(TimeUnit::Millisecond, _) => vec![3],
        _ => vec![],
    }
}

/// Values that meet keep theirs only if all agree.
fn shared(mut each: impl Iterator<Item = Modifiers>) -> Modifiers {
    each.all_equal_value().unwrap_or_default()
}
