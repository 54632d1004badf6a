//! Where DataFusion's SQL planner asks us first.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Field, FieldRef, TimeUnit};
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannedRelation, PlannerResult, RawBinaryExpr, RawFieldAccessExpr,
    RelationPlanner, RelationPlannerContext, RelationPlanning, TypePlanner,
};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, ScalarUDF, cast};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, ExactNumberInfo, TableFactor, TimezoneInfo,
};

use super::arrays;
use crate::functions::time::{self, INTERVAL};
use crate::functions::{
    Json, MOST_DIGITS, MULTIPLY, PROVISIONAL, PROVISIONAL_NUMERIC, TO_NUMERIC, UNTYPED, UUID,
    as_typed, plain_numeric, written_cast,
};
use crate::names::folded;
use crate::typing::is_quoted;

/// The name of the final type of a plain `numeric`.
pub const PLAIN_NUMERIC: &str = "__numeric";

pub fn precision_and_scale(digits: &ExactNumberInfo) -> Option<(u64, i64)> {
    match *digits {
        ExactNumberInfo::None => None,
        ExactNumberInfo::Precision(precision) => Some((precision, 0)),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => Some((precision, scale)),
    }
}

/// Whether Arrow has such a type. Any other is a plain `numeric`, whose values are made to fit.
pub fn is_decimal(precision: u64, scale: i64) -> bool {
    (1..=DECIMAL256_MAX_PRECISION.into()).contains(&precision) && scale.unsigned_abs() <= precision
}

#[derive(Debug)]
pub struct Hooks;

impl TypePlanner for Hooks {
    fn plan_type_field(&self, written: &ast::DataType) -> Result<Option<FieldRef>> {
        use ast::DataType as Sql;
        let data_type = match written {
            Sql::Float(ExactNumberInfo::Precision(..=24)) => DataType::Float32,
            Sql::Float(_) => DataType::Float64,
            Sql::Numeric(digits) | Sql::Decimal(digits) | Sql::Dec(digits) => {
                match precision_and_scale(digits) {
                    None => PROVISIONAL_NUMERIC,
                    Some((precision @ 1..=38, scale)) if is_decimal(precision, scale) => {
                        DataType::Decimal128(precision as u8, scale as i8)
                    }
                    Some((precision, scale)) if is_decimal(precision, scale) => {
                        DataType::Decimal256(precision as u8, scale as i8)
                    }
                    Some((precision, scale)) => {
                        return not_impl_err!(
                            "numeric({precision}, {scale}) is not supported here"
                        );
                    }
                }
            }
            Sql::CharacterVarying(_) | Sql::Character(_) => DataType::Utf8View,
            Sql::JSON => Json::Text.data_type(),
            Sql::JSONB => Json::Binary.data_type(),
            Sql::Uuid => UUID,
            Sql::Custom(name, _) => {
                match name.0.last().and_then(|it| it.as_ident()).map(folded).as_deref() {
                    Some("name" | "char" | "bpchar") => DataType::Utf8View,
                    Some(PLAIN_NUMERIC) => plain_numeric(),
                    Some("oid" | "xid") => DataType::Int64,
                    _ => return Ok(None),
                }
            }
            Sql::Timestamp(None, zone) => {
                let has_zone = matches!(zone, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone);
                DataType::Timestamp(
                    TimeUnit::Microsecond,
                    has_zone.then(|| crate::session::UTC.into()),
                )
            }
            _ => return Ok(None),
        };
        Ok(Some(Field::new("", data_type, true).into()))
    }
}

impl RelationPlanner for Hooks {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let TableFactor::Derived { subquery, alias, .. } = relation else {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        };
        let plan = crate::bind::bind(*subquery, context)?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, alias))))
    }
}

impl ExprPlanner for Hooks {
    fn plan_binary_op(
        &self,
        pair: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let left = typed_placeholder(pair.left, &pair.op, &pair.right, schema);
        let right = typed_placeholder(pair.right, &pair.op, &left, schema);
        let pair = RawBinaryExpr { left, right, ..pair };
        let scale = |operand: &Expr| match operand.get_type(schema) {
            Ok(DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale)) => i32::from(scale),
            _ => 0,
        };
        let is_jsonb = |operand: &Expr| {
            operand
                .get_type(schema)
                .is_ok_and(|it| it == crate::functions::Json::Binary.data_type())
        };
        // It takes a quoted constant to have the scale of the other factor.
        let decimals = || match [&pair.left, &pair.right] {
            [quoted, other] | [other, quoted] if is_quoted(quoted) => 2 * scale(other),
            [left, right] => scale(left) + scale(right),
        };
        Ok(PlannerResult::Planned(match &pair.op {
            Eq | NotEq | Lt | LtEq | Gt | GtEq => {
                let left = read_as(pair.left, &pair.right, schema);
                let right = read_as(pair.right, &left, schema);
                return Ok(PlannerResult::Original(RawBinaryExpr { left, right, ..pair }));
            }
            BinaryOperator::Minus if is_jsonb(&pair.left) => return arrays::operator(pair, schema),
            BinaryOperator::AtArrow
            | BinaryOperator::ArrowAt
            | BinaryOperator::PGOverlap
            | BinaryOperator::StringConcat => {
                return arrays::operator(pair, schema);
            }
            // The planner refuses a product of more decimals than a type can have.
            BinaryOperator::Multiply if decimals() > MOST_DIGITS => {
                let read = |it| if is_quoted(&it) { TO_NUMERIC.call(vec![it]) } else { it };
                PROVISIONAL.call(vec![MULTIPLY.call(vec![read(pair.left), read(pair.right)])])
            }
            _ if is_beyond_decimals(&pair, schema) => {
                let [left, right] =
                    [pair.left, pair.right].map(|it| written_cast(it, plain_numeric()));
                return Ok(PlannerResult::Original(RawBinaryExpr { left, right, ..pair }));
            }
            _ => match time_operator(&pair, schema) {
                Some(function) => function.call(vec![pair.left, pair.right]),
                None => {
                    let left = untyped_beside_number(pair.left, &pair.right, schema);
                    let right = untyped_beside_number(pair.right, &left, schema);
                    return Ok(PlannerResult::Original(RawBinaryExpr { left, right, ..pair }));
                }
            },
        }))
    }

    /// The planner finds no common type for bytes and an item that has none yet.
    fn plan_array_literal(
        &self,
        mut items: Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<PlannerResult<Vec<Expr>>> {
        let types: Vec<_> = items.iter().map(|item| item.get_type(schema).ok()).collect();
        if let Some(bytes) = types.iter().flatten().find(|own| own.is_binary()) {
            for (item, _) in items.iter_mut().zip(&types).filter(|it| *it.1 == Some(DataType::Null))
            {
                *item = cast(std::mem::take(item), bytes.clone());
            }
        }
        Ok(PlannerResult::Original(items))
    }

    fn plan_field_access(
        &self,
        access: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        arrays::subscript(access, schema)
    }
}

/// Whether the planner refuses to bring two decimals to one scale, since they are too far apart.
fn is_beyond_decimals(pair: &RawBinaryExpr, schema: &DFSchema) -> bool {
    let op = match pair.op {
        BinaryOperator::Plus | BinaryOperator::Minus => Operator::Plus,
        BinaryOperator::Divide => Operator::Divide,
        BinaryOperator::Modulo => Operator::Modulo,
        _ => return false,
    };
    let exact =
        |it: &Expr| it.get_type(schema).ok().filter(|it| it.is_decimal() || it.is_integer());
    let Some((left, right)) = exact(&pair.left).zip(exact(&pair.right)) else { return false };
    (left.is_decimal() || right.is_decimal())
        && BinaryTypeCoercer::new(&left, &op, &right).get_result_type().is_err()
}

/// Where the operator that is planned depends on a placeholder's type, that must be known first.
fn typed_placeholder(operand: Expr, op: &BinaryOperator, other: &Expr, schema: &DFSchema) -> Expr {
    use BinaryOperator::{ArrowAt, AtArrow, Multiply, Plus, StringConcat};
    if !matches!(operand, Expr::Placeholder(_)) {
        return operand;
    }
    match (op, other.get_type(schema)) {
        (Plus, Ok(DataType::Timestamp(..) | DataType::Time32(_) | DataType::Time64(_))) => {
            cast(operand, INTERVAL)
        }
        (Multiply, Ok(decimal @ DataType::Decimal128(..))) => cast(operand, decimal),
        (StringConcat, Ok(UUID)) => cast(operand, DataType::Utf8View),
        (StringConcat | AtArrow | ArrowAt, Ok(list @ DataType::List(_))) => cast(operand, list),
        _ => operand,
    }
}

/// The planner would give arithmetic on times other types than it will have. But a sum stays its
/// own while it has a placeholder, whose type it infers.
fn time_operator(pair: &RawBinaryExpr, schema: &DFSchema) -> Option<Arc<ScalarUDF>> {
    let is_open = [&pair.left, &pair.right].iter().any(|it| matches!(it, Expr::Placeholder(_)));
    let op = match pair.op {
        BinaryOperator::Plus if !is_open => Operator::Plus,
        BinaryOperator::Minus if !is_open => Operator::Minus,
        BinaryOperator::Multiply => Operator::Multiply,
        BinaryOperator::Divide => Operator::Divide,
        _ => return None,
    };
    time::operator(op, &[pair.left.get_type(schema).ok()?, pair.right.get_type(schema).ok()?])
}

/// Also the value of a parameter of `text` or `varchar`.
fn is_text_constant(operand: &Expr) -> bool {
    let bare = as_typed(operand).map_or(operand, |(value, _)| value);
    bare.as_literal().is_some_and(|constant| constant.data_type().is_string())
}

/// The planner refuses to compare a quoted constant with a boolean, a length of time and more.
fn read_as(operand: Expr, other: &Expr, schema: &DFSchema) -> Expr {
    if matches!(&operand, Expr::Cast(it) if matches!(it.field.data_type(), DataType::List(_)))
        && let Ok(other) = other.get_type(schema)
    {
        return arrays::without_dimensions(operand, &other);
    }
    if !is_text_constant(&operand) {
        return operand;
    }
    match other.get_type(schema) {
        Ok(DataType::Boolean) => cast(operand, DataType::Boolean),
        Ok(other) if other.is_nested() || other.is_binary() => UNTYPED.call(vec![operand]),
        Ok(DataType::Duration(_) | DataType::Interval(_)) => cast(operand, INTERVAL),
        _ => operand,
    }
}

/// The planner refuses arithmetic on a quoted constant.
fn untyped_beside_number(operand: Expr, other: &Expr, schema: &DFSchema) -> Expr {
    match is_text_constant(&operand) && other.get_type(schema).is_ok_and(|other| other.is_numeric())
    {
        true => UNTYPED.call(vec![operand]),
        false => operand,
    }
}
