//! Binds parameters, by putting literals in their places in the syntax tree.
//!
//! So a query means and is planned the same whether its values were written out or bound, and a
//! parameter may stand wherever a literal may. A parameter of no type is a quoted literal.

use std::collections::HashSet;
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr as PlannedExpr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, Expr};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_dialect::Json;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::Statement;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// `None` leaves the type to the query.
    #[serde(with = "super::jobs::optional_type")]
    pub data_type: Option<DataType>,
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    /// As it would be written between quotes.
    Text(String),
    Bytes(Vec<u8>),
    List(Vec<Value>),
    /// An argument of `EXECUTE`, in SQL.
    Expression(String),
}

impl Value {
    /// Reads a list of one dimension, such as `{1,NULL,"a \"b\""}`.
    pub fn parse_list(text: &str, element: impl Fn(&str) -> Option<Self>) -> Option<Self> {
        let items = pivotwell_dialect::array_items(text)?;
        let values = items.iter().map(|item| item.as_deref().map_or(Some(Self::Null), &element));
        values.collect::<Option<_>>().map(Self::List)
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Null => 0,
                Self::Text(text) | Self::Expression(text) => text.len(),
                Self::Bytes(bytes) => bytes.len(),
                Self::List(values) => values.iter().map(Self::bytes).sum(),
            }
    }
}

impl Parameter {
    pub fn null(data_type: Option<DataType>) -> Self {
        Self { data_type, value: Value::Null }
    }
}

/// The position of the parameter that a placeholder stands for: 0 for `$1`.
pub fn index(placeholder: &str) -> Option<usize> {
    placeholder.strip_prefix('$')?.parse::<u16>().ok()?.checked_sub(1).map(usize::from)
}

pub fn bind(query: &mut ast::Query, parameters: &[Parameter]) -> Result<()> {
    rewrite(query, |expr| {
        if let Some(Parameter { data_type, value }) = parameter(expr, parameters)? {
            *expr = literal(value, data_type.as_ref())?;
        }
        Ok(())
    })
}

/// Gives each parameter of no type the one that its place in the query calls for, if any. A query
/// that cannot be planned around its placeholders tells nothing, and may still be right with values.
pub async fn infer<Planning>(
    mut query: Box<ast::Query>,
    parameters: &mut [Parameter],
    plan: impl FnOnce(Box<ast::Query>) -> Planning,
) -> Result<()>
where
    Planning: Future<Output = Result<LogicalPlan>>,
{
    let mut lists = HashSet::new();
    rewrite(&mut query, |expr| {
        if let Some(Parameter { data_type, value }) = parameter(expr, parameters)?
            && (data_type.is_some() || matches!(value, Value::Expression(_)))
        {
            *expr = literal(value, data_type.as_ref())?;
        } else if let Expr::AnyOp { left, compare_op, right, .. }
        | Expr::AllOp { left, compare_op, right } = expr
            && let Some(index) = placeholder(right).and_then(index)
        {
            // In `x = ANY($1)`, the elements have the type that `$1` has in `x = $1`.
            lists.insert(index);
            let (left, op, right) = (left.clone(), compare_op.clone(), right.clone());
            *expr = Expr::BinaryOp { left, op, right };
        }
        Ok(())
    })?;
    if let Ok(plan) = plan(query).await {
        adopt_types(&plan, parameters);
    }
    for index in lists {
        let data_type = &mut parameters[index].data_type;
        *data_type = Some(DataType::new_list(data_type.take().unwrap_or(DataType::Utf8), true));
    }
    Ok(())
}

fn adopt_types(plan: &LogicalPlan, parameters: &mut [Parameter]) {
    let mut adopt = |node: &LogicalPlan, expr: &PlannedExpr| {
        let (inner, demanded) = match (node, expr) {
            (_, PlannedExpr::Cast(cast)) => (&*cast.expr, Some(cast.field.data_type())),
            (LogicalPlan::Limit(_), _) => (expr, Some(&DataType::Int64)),
            _ => (expr, None),
        };
        if let PlannedExpr::Placeholder(placeholder) = inner
            && let Some(found) = demanded.or(placeholder.field.as_ref().map(|it| it.data_type()))
            && let Some(parameter) = index(&placeholder.id).and_then(|at| parameters.get_mut(at))
            && sql_type(found).is_some()
        {
            parameter.data_type.get_or_insert_with(|| found.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    let _ = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|root| root.apply(|expr| adopt(node, expr)))
    });
}

/// Changes each expression, after those inside it.
fn rewrite(query: &mut ast::Query, mut change: impl FnMut(&mut Expr) -> Result<()>) -> Result<()> {
    let visited = ast::visit_expressions_mut(query, |expr| {
        change(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    });
    visited.break_value().map_or(Ok(()), Err)
}

fn placeholder(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => Some(name),
        _ => None,
    }
}

/// `None` if `expr` is no placeholder.
fn parameter<'a>(expr: &Expr, parameters: &'a [Parameter]) -> Result<Option<&'a Parameter>> {
    let find = |name| {
        index(name).and_then(|at| parameters.get(at)).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {name}"))
        })
    };
    placeholder(expr).map(find).transpose()
}

fn literal(value: &Value, data_type: Option<&DataType>) -> Result<Expr> {
    let mut name = data_type.and_then(sql_type);
    let element = match data_type {
        Some(DataType::List(element)) => Some(element.data_type()),
        _ => None,
    };
    let bare = match value {
        Value::Expression(sql) => return expression(sql),
        Value::Null => Expr::value(ast::Value::Null),
        Value::Text(text) if element.is_some() => {
            let list = Value::parse_list(text, |item| Some(Value::Text(item.into())));
            let message = format!("malformed array literal: \"{text}\"");
            let list = list.ok_or(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message))?;
            return literal(&list, data_type);
        }
        Value::Text(text) if data_type.is_some_and(DataType::is_decimal) => {
            let (plain, exact_type) = decimal(text);
            name = Some(exact_type);
            Expr::value(ast::Value::SingleQuotedString(plain))
        }
        Value::Text(text) => {
            name = name.filter(|_| !data_type.is_some_and(DataType::is_string));
            Expr::value(ast::Value::SingleQuotedString(text.clone()))
        }
        Value::Bytes(bytes) => Expr::value(ast::Value::HexStringLiteral(
            bytes.iter().map(|byte| format!("{byte:02x}")).collect(),
        )),
        Value::List(values) => {
            // The elements' own types decide, since those of decimals depend on their digits.
            name = name.filter(|_| values.is_empty());
            let elem = values.iter().map(|value| literal(value, element)).collect::<Result<_>>()?;
            Expr::Array(ast::Array { elem, named: true })
        }
    };
    let Some(name) = name else { return Ok(bare) };
    let parsed = Parser::new(&GenericDialect).try_with_sql(&name);
    let data_type = parsed.and_then(|mut name| name.parse_data_type()).map_err(Error::internal)?;
    let kind = ast::CastKind::Cast;
    Ok(Expr::Cast { kind, expr: Box::new(bare), data_type, array: false, format: None })
}

/// It may read no table, since nothing has checked that its user may.
fn expression(sql: &str) -> Result<Expr> {
    let query = Statement::parse_all(&format!("SELECT {sql}"))?.pop().map(|it| it.query());
    let query = query
        .transpose()?
        .filter(|query| ast::visit_relations(query, |_| ControlFlow::Break(())).is_continue());
    if let Some(ast::SetExpr::Select(mut select)) = query.map(|query| *query.body)
        && let Some(ast::SelectItem::UnnamedExpr(expr)) = select.projection.pop()
    {
        return Ok(expr);
    }
    Err(Error::new(SqlState::SYNTAX_ERROR, format!("{sql} cannot be an argument of EXECUTE")))
}

/// The number without an exponent, and a type that holds all of its digits.
fn decimal(text: &str) -> (String, String) {
    const MAX_DIGITS: usize = 76;
    let plain = match text.contains(['e', 'E']).then(|| text.trim().parse::<f64>()) {
        Some(Ok(number)) => number.to_string(),
        _ => text.trim().to_owned(),
    };
    let unsigned = plain.trim_start_matches(['-', '+']);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.len() + fraction.len();
    let exact = digits <= MAX_DIGITS && !unsigned.contains(char::is_alphabetic);
    let name = match exact {
        true => format!("DECIMAL({}, {})", digits.max(1), fraction.len()),
        false => "DOUBLE".into(),
    };
    (plain, name)
}

/// The type as SQL spells it, or a wider one of the same kind. Binding never narrows a value.
fn sql_type(data_type: &DataType) -> Option<String> {
    use DataType::*;
    let name = match data_type {
        List(element) => return sql_type(element.data_type()).map(|name| name + "[]"),
        Boolean => "BOOLEAN",
        Float32 => "REAL",
        Float64 => "DOUBLE",
        Date32 | Date64 => "DATE",
        Time32(_) | Time64(_) => "TIME",
        Timestamp(_, None) => "TIMESTAMP(6)",
        Timestamp(_, Some(_)) => "TIMESTAMPTZ(6)",
        Interval(_) | Duration(_) => "INTERVAL",
        Binary | LargeBinary | BinaryView => "BYTEA",
        other if *other == pivotwell_dialect::UUID => "UUID",
        other if Json::of(other) == Some(Json::Text) => "JSON",
        other if Json::of(other) == Some(Json::Binary) => "JSONB",
        Int16 => "SMALLINT",
        Int32 => "INTEGER",
        other if other.is_integer() => "BIGINT",
        other if other.is_decimal() => "DECIMAL(38, 10)",
        other if other.is_string() => "TEXT",
        _ => return None,
    };
    Some(name.into())
}
