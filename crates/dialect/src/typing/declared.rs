//! The declared type of a value of a plan as written, with its modifier.
//!
//! As in PostgreSQL, a value that is only copied keeps its length, precision or scale, and a cast states
//! one. A computed value has none, whatever digits its Arrow type has. Typing knows the base of each value.
//! Few places need the modifier, so it is found on demand, by following the value back to its source.

use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, RecursiveQuery};

use super::{final_field, input_schema, typed_within};
use crate::functions::{
    DIMENSIONS, FIT_DIGITS, NAMED_CAST, PROVISIONAL, PROVISIONAL_NUMERIC, TO_CHARACTER, TO_VARYING,
    as_typed,
};
use crate::local_time::innermost;
use crate::sql_type::{BaseType, Modifier, SqlType};
use crate::views::plan_behind;

const COMPUTED: SqlType = SqlType { base: BaseType::Other, modifier: Modifier::None };

/// Of each column of a query.
pub fn declared_types(query: &LogicalPlan) -> Vec<SqlType> {
    let typed = typed_within(query, &[]).ok();
    let fields = typed.as_ref().unwrap_or(query).schema().fields().iter().enumerate();
    let of = |at, typed| combined(query.schema().field(at), typed, stated(query, at, None));
    fields.map(|(at, typed)| of(at, typed)).collect()
}

/// Whether each column of a query has a modifier.
pub fn have_modifiers(query: &LogicalPlan) -> impl Iterator<Item = bool> {
    (0..query.schema().fields().len()).map(|at| stated(query, at, None).modifier != Modifier::None)
}

/// The final field of a column, and its declared type. Its outer references mean the `enclosing` rows,
/// which are listed from the outermost.
pub fn declared_type(
    plan: &LogicalPlan,
    column: &Column,
    enclosing: &[Arc<LogicalPlan>],
) -> Result<(Arc<Field>, SqlType)> {
    let (at, typed) =
        (plan.schema().index_of_column(column)?, final_field(plan, column, enclosing)?);
    let outer = Scope::Rows(enclosing.iter().rev().map(|it| &**it).collect(), None);
    let declared = combined(plan.schema().field(at), &typed, stated(plan, at, Some(&outer)));
    Ok((typed, declared))
}

/// The binder knows bit strings and times with a zone, and typing all other bases.
fn combined(written: &Field, typed: &Field, stated: SqlType) -> SqlType {
    match (SqlType::of(written).base, SqlType::of(typed).base) {
        (base @ (BaseType::Bits | BaseType::ZonedTime), _) => base.into(),
        (_, base) if base == stated.base => stated,
        (_, base) => base.into(),
    }
}

/// What a part of a plan can read besides its inputs, with the next such scope further out.
enum Scope<'a> {
    /// Those that an outer reference can mean, the nearest first.
    Rows(Vec<&'a LogicalPlan>, Outer<'a>),
    Recursion(&'a RecursiveQuery, Outer<'a>),
}

type Outer<'a> = Option<&'a Scope<'a>>;

fn of_column(column: &Column, rows: &[&LogicalPlan], outer: Outer) -> Option<SqlType> {
    rows.iter().find_map(|it| Some(stated(it, it.schema().maybe_index_of_column(column)?, outer)))
}

fn of_outer_column(column: &Column, scope: Outer) -> Option<SqlType> {
    match scope? {
        Scope::Rows(rows, outer) => {
            of_column(column, rows, *outer).or_else(|| of_outer_column(column, *outer))
        }
        Scope::Recursion(_, outer) => of_outer_column(column, *outer),
    }
}

/// The last round of a recursive query has the types of its first.
fn of_last_round(name: &str, at: usize, scope: Outer) -> Option<SqlType> {
    match scope? {
        Scope::Recursion(query, outer) if query.name == name => {
            Some(stated(&query.static_term, at, *outer))
        }
        Scope::Recursion(_, outer) | Scope::Rows(_, outer) => of_last_round(name, at, *outer),
    }
}

/// Of the column at this position. Unless the result has a modifier, its base tells nothing.
#[recursive::recursive]
fn stated(plan: &LogicalPlan, at: usize, outer: Outer) -> SqlType {
    let by_position = |outer| SqlType::common(plan.inputs().iter().map(|it| stated(it, at, outer)));
    match plan {
        LogicalPlan::TableScan(_) if let Some(view) = plan_behind(plan) => stated(&view, at, None),
        LogicalPlan::TableScan(scan) => of_last_round(scan.table_name.table(), at, outer)
            .unwrap_or_else(|| SqlType::of(plan.schema().field(at))),
        LogicalPlan::Values(list) => {
            SqlType::common(list.values.iter().map(|row| of_value(&row[at], plan, outer)))
        }
        LogicalPlan::Projection(select) => of_value(&select.expr[at], plan, outer),
        LogicalPlan::Aggregate(groups) => {
            let keys = grouping_set_to_exprlist(&groups.group_expr).unwrap_or_default();
            keys.get(at).map_or(COMPUTED, |key| of_value(key, plan, outer))
        }
        LogicalPlan::RecursiveQuery(query) => by_position(Some(&Scope::Recursion(query, outer))),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => {
            by_position(outer)
        }
        // It is an `INTERSECT` or an `EXCEPT`.
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => {
            by_position(outer)
        }
        LogicalPlan::Join(join)
            if let Some(at) = at.checked_sub(join.left.schema().fields().len())
                && at < join.right.schema().fields().len()
                && !matches!(join.join_type, JoinType::RightSemi | JoinType::RightAnti) =>
        {
            stated(&join.right, at, Some(&Scope::Rows(vec![&join.left], outer)))
        }
        LogicalPlan::Unnest(node)
            if node.list_type_columns.iter().any(|it| it.0 == node.dependency_indices[at]) =>
        {
            COMPUTED
        }
        _ => of_value(&plan.schema().qualified_field(at).into(), plan, outer),
    }
}

/// Of an expression of this node.
#[recursive::recursive]
fn of_value(value: &Expr, node: &LogicalPlan, outer: Outer) -> SqlType {
    let of = |operand: &Expr| of_value(operand, node, outer);
    let found = match value {
        Expr::Alias(alias) => Some(of(&alias.expr)),
        Expr::Column(column) => of_column(column, &node.inputs(), outer),
        Expr::OuterReferenceColumn(_, column) => of_outer_column(column, outer),
        Expr::ScalarSubquery(query) => {
            Some(stated(&query.subquery, 0, Some(&Scope::Rows(node.inputs(), outer))))
        }
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| of(result));
            Some(SqlType::common(results.chain([case.else_expr.as_deref().map_or(COMPUTED, of)])))
        }
        Expr::ScalarFunction(call) if let Some(first) = call.args.first() => match call.name() {
            // `ARRAY(SELECT …)` is spelled so. Unlike a written `array_agg`, it copies its items.
            "coalesce" if let Some(rows) = rows_of_array(first) => {
                Some(stated(rows, 0, Some(&Scope::Rows(node.inputs(), outer))))
            }
            "coalesce" | "greatest" | "least" | "make_array" => {
                Some(SqlType::common(call.args.iter().map(of)))
            }
            // It takes a `varchar` for a `text`.
            "nullif" => Some(of(first)).filter(|it| it.base != BaseType::Varchar),
            "array_item" | "array_part" => Some(of(first)),
            _ if call.func == *PROVISIONAL || call.func == *DIMENSIONS => Some(of(first)),
            // With a number it only tells equal values apart. Without, it marks one as computed.
            _ if call.func == *NAMED_CAST && call.args.len() > 1 => Some(of(first)),
            _ => of_cast(value, node),
        },
        _ => of_cast(value, node),
    };
    found.unwrap_or(COMPUTED)
}

fn rows_of_array(collected: &Expr) -> Option<&LogicalPlan> {
    let Expr::ScalarSubquery(query) = collected else { return None };
    let mut below = std::iter::successors(Some(&*query.subquery), |it| it.inputs().pop());
    let rows = below.find(|it| matches!(it, LogicalPlan::SubqueryAlias(_)))?;
    rows.schema().has_column(&Column::new(Some("__rows"), "__item")).then_some(rows)
}

/// Of a written cast, which `syntax/exprs.rs` may have spelled as a call.
fn of_cast(cast: &Expr, node: &LogicalPlan) -> Option<SqlType> {
    let call = match cast {
        // A cast to a plain `numeric` is spelled otherwise.
        Expr::Cast(cast) if *innermost(cast.field.data_type()) == PROVISIONAL_NUMERIC => {
            return Some(SqlType::numeric(38, 20));
        }
        Expr::Cast(cast) => return Some(SqlType::held_as(cast.field.data_type())),
        Expr::ScalarFunction(call) => call,
        _ => return None,
    };
    let number = |at: usize| call.args.get(at)?.as_literal()?.to_string().parse::<i64>().ok();
    let length = || u32::try_from(number(1)?).ok();
    Some(match call.name() {
        _ if call.func == *TO_CHARACTER => SqlType::character(length()?),
        _ if call.func == *TO_VARYING => SqlType::with_length(BaseType::Varchar, length()?),
        _ if call.func == *FIT_DIGITS => {
            SqlType::numeric(number(1)?.try_into().ok()?, number(2)?.try_into().ok()?)
        }
        "time_round" => {
            let held = cast.get_type(&input_schema(node).ok()?).ok()?;
            SqlType::with_length(SqlType::held_as(&held).base, length()?)
        }
        _ => as_typed(cast)?.1,
    })
}
