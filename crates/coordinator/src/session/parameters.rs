//! Binds parameters, by putting literals in their places in the syntax tree.
//!
//! So a query means and is planned the same whether its values were written out or bound, and a
//! parameter may stand wherever a literal may. A parameter of no type is a quoted literal.

mod frames;
mod inexact;
mod inference;
mod keys;
mod modifiers;
mod texts;

use std::ops::ControlFlow;

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, SelectItem, VisitorMut};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use pivotwell_dialect::{
    BaseType, Json, MOST_DIMENSIONS, SqlType, array_items, inner_arrays, item_name,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::{Visit, VisitMut, visit_expressions, visit_expressions_mut};
use serde::{Deserialize, Serialize};

pub use self::inexact::refusal as inexact_interval;
pub use self::inference::{Destination, Part, infer};
pub use self::modifiers::mark_open_modifiers;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// `None` leaves the type to the query.
    #[serde(with = "super::sent::optional_type")]
    pub data_type: Option<DataType>,
    /// Which type of text it is, or its items are. Without one, a text takes the type of what it meets.
    pub text_type: Option<BaseType>,
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    /// As it would be written between quotes.
    Text(String),
    /// An interval that is less than a microsecond longer than this one. See [`inexact`].
    JustAbove(String),
    Bytes(Vec<u8>),
    List(Vec<Value>),
}

impl Value {
    /// Reads an array, such as `{1,NULL,"a \"b\""}` or `{{1,2},{3,4}}`.
    pub fn parse_list(text: &str, element: impl Fn(&str) -> Option<Self>) -> Option<Self> {
        Self::parse_dimensions(text, MOST_DIMENSIONS, &element)
    }

    fn parse_dimensions(
        text: &str,
        most: usize,
        element: &impl Fn(&str) -> Option<Self>,
    ) -> Option<Self> {
        let Some(inner) = inner_arrays(text).filter(|_| most > 1) else {
            let items = array_items(text)?;
            let values = items.iter().map(|item| item.as_deref().map_or(Some(Self::Null), element));
            return values.collect::<Option<_>>().map(Self::List);
        };
        let lists = inner.into_iter().map(|text| Self::parse_dimensions(text, most - 1, element));
        let lists: Vec<_> = lists.collect::<Option<_>>()?;
        lists.iter().map(Self::extents).all_equal().then_some(Self::List(lists))
    }

    /// Its length in each dimension, the innermost first.
    fn extents(&self) -> Vec<usize> {
        let Self::List(items) = self else { return Vec::new() };
        items.iter().take(1).flat_map(Self::extents).chain([items.len()]).collect()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Null => 0,
                Self::Text(text) | Self::JustAbove(text) => text.len(),
                Self::Bytes(bytes) => bytes.len(),
                Self::List(values) => values.iter().map(Self::bytes).sum(),
            }
    }
}

impl Parameter {
    pub fn null(data_type: Option<DataType>) -> Self {
        Self { data_type, text_type: None, value: Value::Null }
    }

    /// The same without its value, as a statement is described with it.
    pub fn as_null(&self) -> Self {
        Self { text_type: self.text_type, ..Self::null(self.data_type.clone()) }
    }

    /// What stands in its place.
    fn literal(&self) -> Result<Expr> {
        texts::cast_if_needed(literal(&self.value, self.data_type.as_ref())?, self)
    }
}

/// The position of the parameter that a placeholder stands for: 0 for `$1`.
pub fn index(placeholder: &str) -> Option<usize> {
    placeholder.strip_prefix('$')?.parse::<u16>().ok()?.checked_sub(1).map(usize::from)
}

/// What a query's parameters are bound for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Those that have a type, so that the others' can be found.
    Typing,
    /// Their values are NULL, and stand for any.
    Describing,
    Running,
}

pub fn bind(query: &mut ast::Query, parameters: &[Parameter], purpose: Purpose) -> Result<()> {
    frames::bind(query, parameters, purpose)?;
    if purpose == Purpose::Running && parameters.len() > 1 {
        keys::tell_apart(query, parameters);
    }
    let visited = query.visit(&mut Binder { parameters, purpose, names: Vec::new() });
    visited.break_value().map_or(Ok(()), Err)
}

struct Binder<'a> {
    parameters: &'a [Parameter],
    purpose: Purpose,
    /// Of the columns of each `SELECT` that is being bound, as it was written.
    names: Vec<Vec<Option<String>>>,
}

impl Binder<'_> {
    /// Binds the operands whose literal depends on what takes them.
    fn bind_operands(&self, expr: &mut Expr) -> Result<()> {
        inexact::bind(expr, self.parameters)?;
        texts::bind_open_list(expr, self.parameters)?;
        texts::bind(texts::operands_that_meet(expr), self.parameters)?;
        if let Some(escape) = escape_of(expr) {
            *escape = match parameter(&Expr::value(escape.clone()), self.parameters)? {
                Some(Parameter { value: Value::Text(text), .. }) => {
                    ast::Value::SingleQuotedString(text.clone())
                }
                _ => ast::Value::Null,
            };
        }
        // A quoted constant beside an array would be read as an array.
        if let Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } = expr {
            for operand in [left, right] {
                if let Some(bound @ Parameter { data_type: Some(own), .. }) =
                    parameter(operand, self.parameters)?
                    && own.is_string()
                {
                    **operand = cast(bound.literal()?, "TEXT")?;
                }
            }
        }
        Ok(())
    }

    fn bind_whole(&self, expr: &mut Expr) -> Result<()> {
        if let Some(bound) = parameter(expr, self.parameters)?
            && (bound.data_type.is_some() || self.purpose != Purpose::Typing)
        {
            *expr = bound.literal()?;
        }
        Ok(())
    }
}

impl VisitorMut for Binder<'_> {
    type Break = Error;

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        self.names.push(select.projection.iter().map(item_name).collect());
        if let ast::GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            let bound = texts::bind(keys.iter_mut().collect(), self.parameters);
            bound.map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
        }
        let items = texts::items_of(select);
        texts::bind(items, self.parameters).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let cells = texts::cells_of(&mut query.body);
        texts::bind(cells, self.parameters).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        restore_names(select, self.names.pop().unwrap_or_default());
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.bind_operands(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.bind_whole(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

/// A column's name does not depend on the values.
fn restore_names(select: &mut ast::Select, names: Vec<Option<String>>) {
    for (item, name) in select.projection.iter_mut().zip(names) {
        if let Some(name) = name.filter(|name| item_name(item).as_ref() != Some(name))
            && let SelectItem::UnnamedExpr(expr) = item
        {
            let alias = ast::Ident::with_quote('"', name);
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
    }
}

/// Changes each expression, after those inside it.
fn rewrite(query: &mut ast::Query, mut change: impl FnMut(&mut Expr) -> Result<()>) -> Result<()> {
    let visited = visit_expressions_mut(query, |expr| {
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

/// The placeholder after a pattern's `ESCAPE`, which is no expression to the parser.
fn escape_of(expr: &mut Expr) -> Option<&mut ast::Value> {
    let (Expr::Like { escape_char, .. }
    | Expr::ILike { escape_char, .. }
    | Expr::SimilarTo { escape_char, .. }) = expr
    else {
        return None;
    };
    Some(&mut escape_char.as_mut()?.value).filter(|it| matches!(it, ast::Value::Placeholder(_)))
}

/// `None` if `expr` is no placeholder.
fn parameter<'a>(expr: &Expr, parameters: &'a [Parameter]) -> Result<Option<&'a Parameter>> {
    let find = |name| index(name).and_then(|at| parameters.get(at)).ok_or_else(|| undefined(name));
    placeholder(expr).map(find).transpose()
}

/// For what outlives its statement, as a default does.
pub fn check_none(part: &impl Visit) -> Result<()> {
    let found = visit_expressions(part, |expr| {
        placeholder(expr).map(undefined).map_or(ControlFlow::Continue(()), ControlFlow::Break)
    });
    found.break_value().map_or(Ok(()), Err)
}

fn undefined(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {name}"))
}

fn literal(value: &Value, data_type: Option<&DataType>) -> Result<Expr> {
    let mut name = data_type.and_then(sql_type);
    let bare = match value {
        Value::Null => Expr::value(ast::Value::Null),
        Value::Text(text) if matches!(data_type, Some(DataType::List(_))) => {
            let list = Value::parse_list(text, |item| Some(Value::Text(item.into())));
            let message = format!("malformed array literal: \"{text}\"");
            let list = list.ok_or(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message))?;
            return literal(&list, data_type);
        }
        Value::Text(text) if data_type.is_some_and(|it| needs_decimal(text, it)) => {
            name = Some("NUMERIC".into());
            Expr::value(ast::Value::SingleQuotedString(text.clone()))
        }
        Value::Text(text) => {
            name = name.filter(|_| !data_type.is_some_and(DataType::is_string));
            if matches!(data_type, Some(DataType::Timestamp(TimeUnit::Nanosecond, _)))
                && has_nanoseconds(text)
            {
                name = name.map(|name| name + "(9)");
            }
            Expr::value(ast::Value::SingleQuotedString(text.clone()))
        }
        Value::JustAbove(_) => return Err(inexact::refusal()),
        Value::Bytes(bytes) => Expr::value(ast::Value::HexStringLiteral(
            bytes.iter().map(|byte| format!("{byte:02x}")).collect(),
        )),
        Value::List(values) => {
            // The elements' own types decide, since those of decimals depend on their digits.
            name = name.filter(|_| values.is_empty());
            let elem = values.iter().map(|item| literal(item, type_of_item(item, data_type)));
            let elem = elem.collect::<Result<_>>()?;
            Expr::Array(ast::Array { elem, named: true })
        }
    };
    match name {
        Some(name) => cast(bare, &name),
        None => Ok(bare),
    }
}

/// The type of an array does not say how many dimensions its value has.
fn type_of_item<'a>(item: &Value, array: Option<&'a DataType>) -> Option<&'a DataType> {
    let Some(DataType::List(element)) = array else { return None };
    match (item, element.data_type()) {
        (Value::Text(_) | Value::Bytes(_), inner @ DataType::List(_)) => {
            type_of_item(item, Some(inner))
        }
        (Value::List(_), own) if !own.is_nested() => array,
        (_, own) => Some(own),
    }
}

fn parse_type(name: &str) -> Result<ast::DataType> {
    let parsed = Parser::new(&GenericDialect).try_with_sql(name);
    parsed.and_then(|mut name| name.parse_data_type()).map_err(Error::internal)
}

/// The [`Parameter::text_type`] of a parameter that is declared with the type of this name.
pub(super) fn text_type(name: &str) -> Option<BaseType> {
    SqlType::written(&parse_type(name).ok()?).map(|it| it.base).filter(|it| it.is_text())
}

fn cast(value: Expr, type_name: &str) -> Result<Expr> {
    let data_type = parse_type(type_name)?;
    let kind = ast::CastKind::Cast;
    Ok(Expr::Cast { kind, expr: Box::new(value), data_type, array: false, format: None })
}

fn needs_decimal(text: &str, data_type: &DataType) -> bool {
    data_type.is_decimal() || *data_type == DataType::UInt64 && text.parse::<i64>().is_err()
}

/// Other times stay in microseconds, whose range is wider.
fn has_nanoseconds(time: &str) -> bool {
    let fraction = time.rsplit_once('.').unwrap_or_default().1;
    fraction.chars().take_while(char::is_ascii_digit).skip(6).any(|digit| digit != '0')
}

/// The commonest types that a driver casts to, as far as they can be told without a plan.
fn plain_type(written: &ast::DataType) -> Option<DataType> {
    Some(match &*written.to_string().to_lowercase() {
        "boolean" | "bool" => DataType::Boolean,
        "smallint" | "int2" => DataType::Int16,
        "integer" | "int" | "int4" => DataType::Int32,
        "bigint" | "int8" | "oid" => DataType::Int64,
        "interval" => DataType::Interval(IntervalUnit::MonthDayNano),
        "float8[]" | "float[]" | "double precision[]" => {
            DataType::new_list(DataType::Float64, true)
        }
        _ => return None,
    })
}

/// The type as SQL spells it, or a wider one of the same kind. Binding never narrows a value.
pub(super) fn sql_type(data_type: &DataType) -> Option<String> {
    use DataType::*;
    let name = match data_type {
        List(element) => return sql_type(element.data_type()).map(|name| name + "[]"),
        Boolean => "BOOLEAN",
        Float32 => "REAL",
        Float64 => "DOUBLE",
        Date32 | Date64 => "DATE",
        Time32(_) | Time64(_) => "TIME",
        Timestamp(_, None) => "TIMESTAMP",
        Timestamp(_, Some(_)) => "TIMESTAMPTZ",
        Interval(_) | Duration(_) => "INTERVAL",
        Binary | LargeBinary | BinaryView => "BYTEA",
        other if *other == pivotwell_dialect::UUID => "UUID",
        other if Json::of(other) == Some(Json::Text) => "JSON",
        other if Json::of(other) == Some(Json::Binary) => "JSONB",
        Int16 => "SMALLINT",
        Int32 => "INTEGER",
        other if other.is_integer() => "BIGINT",
        other if other.is_decimal() => "NUMERIC",
        other if other.is_string() => "TEXT",
        _ => return None,
    };
    Some(name.into())
}

/// The positions of the parameters that `part` names.
pub fn used_in(part: &Expr) -> Vec<usize> {
    let mut used = Vec::new();
    let _ = visit_expressions(part, |expr| {
        if let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr {
            used.extend(index(name));
        }
        ControlFlow::<()>::Continue(())
    });
    used
}
