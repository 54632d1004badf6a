//! The column names that a client sees.
//!
//! A plan's names must be unique, and a result's need not be. So a name that could clash carries
//! its position in the select list, which is taken off again for the client.

use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, Expr, Ident, SelectItem, SetExpr, TrimWhereField,
};
pub use pivotwell_runtime::type_names::type_name;

const POSITION_MARK: char = '\u{2032}';

/// PostgreSQL's names for the result of a plan from [`crate::plan`]. They may repeat.
pub fn column_names(plan: &LogicalPlan) -> Vec<String> {
    plan.schema().fields().iter().map(|field| unnumbered(field.name()).to_owned()).collect()
}

pub fn unnumbered(name: &str) -> &str {
    let parts = name.rsplit_once(POSITION_MARK);
    parts.filter(|(_, number)| number.parse::<usize>().is_ok()).map_or(name, |(name, _)| name)
}

pub fn numbered(name: &str, position: usize) -> String {
    format!("{name}{POSITION_MARK}{position}")
}

/// The name that was written, however often it has been [`numbered`] since.
pub fn before_numbers(name: &str) -> &str {
    let is_number = |&(at, mark): &(usize, &str)| {
        name[at + mark.len()..].starts_with(|it: char| it.is_ascii_digit())
    };
    name.match_indices(POSITION_MARK).find(is_number).map_or(name, |(at, _)| &name[..at])
}

/// Whether it has the form of a name that is [`numbered`].
pub fn is_numbered(name: &str) -> bool {
    before_numbers(name) != name
}

/// As in PostgreSQL and DataFusion, only the letters of ASCII fold.
pub fn folded(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// The text that is read as exactly this name, wherever it stands.
pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// What PostgreSQL calls an item of a select list. A wildcard has no one name.
pub fn of_item(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        SelectItem::UnnamedExpr(expr) => {
            Some(strong_name(expr).or_else(|| weak_name(expr)).unwrap_or_else(|| "?column?".into()))
        }
        _ => None,
    }
}

/// The name of a column or a function, which shows through casts.
fn strong_name(expr: &Expr) -> Option<String> {
    let keyword = match expr {
        Expr::Identifier(name) => return Some(folded(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(folded),
        Expr::Function(call) => return call.name.0.last()?.as_ident().map(folded),
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. } => {
            return strong_name(inner);
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let last_name = access_chain.iter().rev().find_map(|access| match access {
                AccessExpr::Dot(name) => strong_name(name),
                AccessExpr::Subscript(_) => None,
            });
            return last_name.or_else(|| strong_name(root));
        }
        Expr::Case { else_result, .. } => return strong_name(else_result.as_ref()?),
        Expr::Subquery(query) => return first_name(&query.body),
        Expr::Exists { negated: false, .. } => "exists",
        Expr::BinaryOp { op: BinaryOperator::Overlaps, .. } => "overlaps",
        Expr::Extract { .. } => "extract",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Position { .. } => "position",
        Expr::Overlay { .. } => "overlay",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Array(_) => "array",
        Expr::Tuple(_) => "row",
        _ => return None,
    };
    Some(keyword.into())
}

fn first_name(query: &SetExpr) -> Option<String> {
    match query {
        SetExpr::Select(select) => of_item(select.projection.first()?),
        SetExpr::Query(inner) => first_name(&inner.body),
        SetExpr::SetOperation { left, .. } => first_name(left),
        SetExpr::Values(_) => Some("column1".into()),
        _ => None,
    }
}

fn weak_name(expr: &Expr) -> Option<String> {
    let data_type = match expr {
        Expr::Nested(inner) => return weak_name(inner),
        Expr::Case { .. } => return Some("case".into()),
        Expr::Interval(_) => return Some("interval".into()),
        Expr::Cast { data_type, .. } => data_type,
        Expr::TypedString(constant) => &constant.data_type,
        _ => return None,
    };
    let written = data_type.to_string().to_lowercase();
    let (bare, rest) = written.split_once(['(', '[']).unwrap_or((&written, ""));
    let precision = rest.split_once(')').and_then(|(digits, _)| digits.parse::<u8>().ok());
    let name = match bare {
        "float" if matches!(precision, Some(..=24)) => "float4",
        "timestamp" if rest.contains("with time zone") => "timestamptz",
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        "float" | "double" | "double precision" => "float8",
        "decimal" | "dec" => "numeric",
        "boolean" => "bool",
        "char" | "character" => "bpchar",
        "\"char\"" => "char",
        "time without time zone" => "time",
        "interval second" => "interval",
        "char varying" | "character varying" => "varchar",
        "timestamp with time zone" => "timestamptz",
        "timestamp without time zone" => "timestamp",
        other => other,
    };
    Some(name.into())
}
