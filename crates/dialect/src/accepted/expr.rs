//! Expressions. An operator or a constant that the planner does not know is an error there.

use datafusion::sql::sqlparser::ast::{
    Array, CastKind, DateTimeField, Expr, Interval, Map, TypedString, Value,
};
use pivotwell_protocol::Result;

use super::types::{Lengths, data_type};
use super::{call, refuse, unsupported};

pub fn expr(expr: &Expr) -> Result<()> {
    use Expr as E;
    match expr {
        E::Function(function) => call::call(function),
        E::Cast { kind, expr: _, data_type: to, array, format } => {
            refuse([(*array, "CAST … ARRAY"), (format.is_some(), "FORMAT in a cast")])?;
            let lengths = match kind {
                CastKind::Cast | CastKind::DoubleColon => Lengths::Outermost,
                CastKind::TryCast | CastKind::SafeCast => Lengths::Nowhere,
            };
            data_type(to, lengths)
        }
        E::TypedString(TypedString { data_type: to, value: _, uses_odbc_syntax: _ }) => {
            data_type(to, Lengths::Outermost)
        }
        E::Trim { trim_where: _, trim_what: _, expr: _, trim_characters: sets } => {
            refuse([(sets.as_ref().is_some_and(|it| it.len() > 1), "a third argument of trim")])
        }
        E::Extract { field, syntax: _, expr: _ } => {
            refuse([(matches!(field, DateTimeField::Week(Some(_))), "a first day of the week")])
        }
        E::Struct { values: _, fields } => refuse([(!fields.is_empty(), "STRUCT<…>(…)")]),
        E::Value(constant) => {
            refuse([(matches!(constant.value, Value::Number(_, true)), "a number that ends in L")])
        }

        E::Identifier(_)
        | E::CompoundIdentifier(_)
        | E::CompoundFieldAccess { root: _, access_chain: _ }
        | E::IsFalse(_)
        | E::IsNotFalse(_)
        | E::IsTrue(_)
        | E::IsNotTrue(_)
        | E::IsNull(_)
        | E::IsNotNull(_)
        | E::IsUnknown(_)
        | E::IsNotUnknown(_)
        | E::IsDistinctFrom(_, _)
        | E::IsNotDistinctFrom(_, _)
        | E::IsNormalized { expr: _, form: _, negated: _ }
        | E::InList { expr: _, list: _, negated: _ }
        | E::InSubquery { expr: _, subquery: _, negated: _ }
        | E::Between { expr: _, negated: _, low: _, high: _ }
        | E::BinaryOp { left: _, op: _, right: _ }
        | E::UnaryOp { op: _, expr: _ }
        | E::Like { negated: _, any: _, expr: _, pattern: _, escape_char: _ }
        | E::ILike { negated: _, any: _, expr: _, pattern: _, escape_char: _ }
        | E::SimilarTo { negated: _, expr: _, pattern: _, escape_char: _ }
        | E::AnyOp { left: _, compare_op: _, right: _, is_some: _ }
        | E::AllOp { left: _, compare_op: _, right: _ }
        | E::AtTimeZone { timestamp: _, time_zone: _ }
        | E::Ceil { expr: _, field: _ }
        | E::Floor { expr: _, field: _ }
        | E::Position { expr: _, r#in: _ }
        | E::Substring { expr: _, substring_from: _, substring_for: _, special: _, shorthand: _ }
        | E::Overlay { expr: _, overlay_what: _, overlay_from: _, overlay_for: _ }
        | E::Collate { expr: _, collation: _ }
        | E::Nested(_)
        | E::Case { case_token: _, end_token: _, operand: _, conditions: _, else_result: _ }
        | E::Exists { subquery: _, negated: _ }
        | E::Subquery(_)
        | E::GroupingSets(_)
        | E::Cube(_)
        | E::Rollup(_)
        | E::Tuple(_)
        | E::Named { expr: _, name: _ }
        | E::Dictionary(_)
        | E::Map(Map { entries: _ })
        | E::Array(Array { elem: _, named: _ })
        | E::Interval(Interval {
            value: _,
            leading_field: _,
            leading_precision: _,
            last_field: _,
            fractional_seconds_precision: _,
        })
        | E::Wildcard(_)
        | E::QualifiedWildcard(_, _)
        | E::Lambda(_) => Ok(()),

        E::JsonAccess { value: _, path: _ }
        | E::InUnnest { expr: _, array_expr: _, negated: _ }
        | E::RLike { negated: _, expr: _, pattern: _, regexp: _ }
        | E::Convert {
            is_try: _,
            expr: _,
            data_type: _,
            charset: _,
            target_before_value: _,
            styles: _,
        }
        | E::Prefixed { prefix: _, value: _ }
        | E::MatchAgainst { columns: _, match_value: _, opt_search_modifier: _ }
        | E::OuterJoin(_)
        | E::Prior(_)
        | E::MemberOf(_) => unsupported(format!("the expression \"{expr}\"")),
    }
}
