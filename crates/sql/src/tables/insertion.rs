//! `INSERT`: makes a query yield a table's columns, in their order and their types.
//!
//! Values are converted as PostgreSQL assigns them. Text may become anything, as a literal may.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, Projection, lit};
use datafusion::scalar::ScalarValue;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Insert, SetExpr, TableObject, Value};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use pivotwell_catalog::{Layout, Table, TableDefinition};
use pivotwell_dialect::Json;
use pivotwell_dialect::{
    FIT_LENGTH, SCHEMA, TO_CHARACTER, folded, padded_width, quote_identifier, to_error,
};
use pivotwell_protocol::{Error, Result, SqlState};

use super::creation::query;
use super::ddl::parse_name;
use super::remote::RemoteTables;
use super::{Tables, constraints};

/// The id of a table that is being created.
const UNSAVED: i64 = 0;

pub struct Insertion {
    pub table: Arc<Table>,
    pub layout: Layout,
    /// For each column of the query, the table's column that it fills.
    positions: Vec<usize>,
    /// The statement names them, so the query must have them all.
    are_listed: bool,
}

impl Tables {
    /// A table that can be written to. It may wait for the catalog.
    pub fn stored_table(&self, name: &str) -> Result<(Arc<Table>, Layout)> {
        let table = self.0.catalog.existing_table(name)?;
        let layout = self.0.catalog.layout(&table)?.ok_or_else(|| {
            Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a stored table"))
                .with_hint("Only a table that CREATE TABLE made can be written to.")
        })?;
        Ok((table, layout))
    }
}

impl RemoteTables {
    /// An insertion, and the query for its rows.
    pub fn insertion(&self, insert: Insert) -> Result<(Insertion, Box<ast::Query>)> {
        let TableObject::TableName(name) = &insert.table else {
            return Err(Error::internal("INSERT names no table"));
        };
        let names: Vec<_> = insert.columns.iter().map(column_name).try_collect()?;
        let insertion = Insertion::new(self.stored_table(&parse_name(name)?)?, &names)?;
        let mut source = insert.source.map_or_else(|| query("VALUES (DEFAULT)"), Ok)?;
        insertion.type_values(&mut source)?;
        Ok((insertion, source))
    }
}

impl Insertion {
    /// With no `columns`, a query fills the table's first ones.
    pub fn new((table, layout): (Arc<Table>, Layout), columns: &[String]) -> Result<Self> {
        let (name, schema) = (&table.definition.name, &table.definition.schema);
        if let Some(twice) = columns.iter().duplicates().next() {
            return Err(Error::duplicate_column(twice));
        }
        let position = |column: &String| {
            let message = format!("column \"{column}\" of table \"{name}\" does not exist");
            schema.index_of(column).map_err(|_| Error::new(SqlState::UNDEFINED_COLUMN, message))
        };
        let positions = match columns.is_empty() {
            true => (0..schema.fields().len()).collect(),
            false => columns.iter().map(position).try_collect()?,
        };
        Ok(Self { layout, positions, are_listed: !columns.is_empty(), table })
    }

    /// Into all columns of a table that is being created.
    pub fn into_new(definition: TableDefinition, layout: Layout) -> Self {
        let positions = (0..definition.schema.fields().len()).collect();
        let table =
            Table { id: UNSAVED, definition, statistics: Default::default(), analyzed_at: None };
        Self { table: Arc::new(table), layout, positions, are_listed: true }
    }

    /// Of the columns that the query fills, in its order.
    pub fn column_types(&self) -> Vec<DataType> {
        self.positions.iter().map(|&at| self.field(at).data_type().clone()).collect()
    }

    fn field(&self, position: usize) -> &Field {
        self.table.definition.schema.field(position)
    }

    fn default_of(&self, position: usize) -> &str {
        self.layout.rules.get(position).and_then(|rule| rule.default.as_deref()).unwrap_or("NULL")
    }

    /// Casts each literal and parameter in `VALUES` to its column's type, so that the rows need
    /// not agree among themselves.
    pub fn type_values(&self, source: &mut ast::Query) -> Result<()> {
        let SetExpr::Values(values) = source.body.as_mut() else { return Ok(()) };
        for (at, &position) in self.positions.iter().enumerate() {
            let wanted = self.field(position).data_type();
            let spelled = spelled(wanted);
            for cell in values.rows.iter_mut().filter_map(|row| row.get_mut(at)) {
                if matches!(cell, ast::Expr::Identifier(word) if word.quote_style.is_none() && folded(word) == "default")
                {
                    let parser =
                        Parser::new(&GenericDialect).try_with_sql(self.default_of(position));
                    *cell = parser.and_then(|mut it| it.parse_expr()).map_err(Error::internal)?;
                }
                if let Some(data_type) = spelled.clone().filter(|_| is_open_to(cell, wanted)) {
                    let expr = Box::new(std::mem::replace(cell, ast::Expr::value(Value::Null)));
                    let kind = ast::CastKind::Cast;
                    *cell = ast::Expr::Cast { kind, expr, data_type, array: false, format: None };
                }
            }
        }
        Ok(())
    }

    /// A query for the table's rows, if new ones must not have their keys.
    pub fn existing_rows(&self) -> Result<Option<Box<ast::Query>>> {
        let is_needed = self.table.id != UNSAVED && !self.layout.constraints.keys.is_empty();
        let name = quote_identifier(&self.table.definition.name);
        is_needed.then(|| query(&format!("SELECT * FROM {SCHEMA}.{name}"))).transpose()
    }

    /// `source` and the [`existing`](Self::existing_rows) rows are plans as written. So is the result,
    /// which has all of the table's columns.
    pub async fn assign(
        &self,
        source: LogicalPlan,
        existing: Option<LogicalPlan>,
        state: &SessionState,
    ) -> Result<LogicalPlan> {
        let (given, wanted) = (source.schema().fields().len(), self.positions.len());
        if given > wanted || given < wanted && self.are_listed {
            let message = match given > wanted {
                true => "INSERT has more expressions than target columns",
                false => "INSERT has more target columns than expressions",
            };
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        let mut values = Vec::new();
        for (position, field) in self.table.definition.schema.fields().iter().enumerate() {
            let value = match self.positions[..given].iter().position(|&filled| filled == position)
            {
                Some(at) => {
                    check_assignable(source.schema().field(at).data_type(), field)?;
                    Expr::from(source.schema().qualified_field(at))
                }
                None => default_value(self.default_of(position), state).await?,
            };
            let converted = Expr::Cast(Cast::new(Box::new(value), field.data_type().clone()));
            let converted = match self.layout.constraints.lengths.get(position) {
                Some(&Some(most)) => FIT_LENGTH.call(vec![converted, lit(i64::from(most))]),
                _ => converted,
            };
            let converted = match padded_width(field) {
                Some(width) => TO_CHARACTER.call(vec![converted, lit(i64::from(width))]),
                None => converted,
            };
            values.push(converted.alias(format!("assigned {position}")));
        }
        let mut rows = Projection::try_new(values, Arc::new(source)).map(LogicalPlan::Projection);
        for key in &self.layout.constraints.keys {
            let names = key.iter().map(|&at| self.field(at).name()).join(", ");
            rows = rows.and_then(|rows| constraints::unique(rows, existing.as_ref(), key, names));
        }
        rows.map_err(to_error)
    }
}

async fn default_value(sql: &str, state: &SessionState) -> Result<Expr> {
    if sql == "NULL" {
        return Ok(lit(ScalarValue::Null));
    }
    let statement =
        Statement::Statement(Box::new(ast::Statement::Query(query(&format!("SELECT {sql}"))?)));
    match pivotwell_dialect::plan(state, statement).await? {
        LogicalPlan::Projection(mut select) if select.expr.len() == 1 => {
            Ok(select.expr.remove(0).unalias())
        }
        _ => Err(Error::unsupported(format!("DEFAULT {sql}"))),
    }
}

fn column_name(name: &ast::ObjectName) -> Result<String> {
    match &name.0[..] {
        [ast::ObjectNamePart::Identifier(name)] => Ok(folded(name)),
        _ => Err(Error::unsupported(format!("inserting into {name}"))),
    }
}

/// Whether a cell has no type of its own yet that would forbid this one.
fn is_open_to(cell: &ast::Expr, wanted: &DataType) -> bool {
    match cell {
        _ if wanted.is_string() => true,
        ast::Expr::UnaryOp { expr, .. } | ast::Expr::Nested(expr) => is_open_to(expr, wanted),
        ast::Expr::Value(literal) => match literal.value {
            Value::Number(..) => wanted.is_numeric(),
            Value::Boolean(_) => false,
            _ => true,
        },
        _ => false,
    }
}

fn spelled(data_type: &DataType) -> Option<ast::DataType> {
    use DataType::*;
    let name = match data_type {
        Boolean => "BOOLEAN",
        Int16 => "SMALLINT",
        Int32 => "INTEGER",
        Int64 => "BIGINT",
        Float32 => "REAL",
        Float64 => "DOUBLE PRECISION",
        Decimal128(precision, scale @ 0..) => &format!("DECIMAL({precision}, {scale})"),
        Utf8View => "TEXT",
        Date32 => "DATE",
        Time64(_) => "TIME",
        Interval(_) => "INTERVAL",
        Timestamp(_, None) => "TIMESTAMP",
        Timestamp(_, Some(_)) => "TIMESTAMPTZ",
        _ if *data_type == pivotwell_dialect::UUID => "UUID",
        _ if Json::of(data_type) == Some(Json::Text) => "JSON",
        _ if Json::of(data_type) == Some(Json::Binary) => "JSONB",
        _ => return None,
    };
    Parser::new(&GenericDialect).try_with_sql(name).and_then(|mut it| it.parse_data_type()).ok()
}

fn check_assignable(given: &DataType, column: &Field) -> Result<()> {
    let wanted = column.data_type();
    let is_moment = |it: &DataType| matches!(it, DataType::Date32 | DataType::Timestamp(..));
    let is_span = |it: &DataType| matches!(it, DataType::Interval(_) | DataType::Duration(_));
    let alike = std::mem::discriminant(given) == std::mem::discriminant(wanted)
        || given.is_numeric() && wanted.is_numeric()
        || is_moment(given) && is_moment(wanted)
        || is_span(given) && is_span(wanted)
        || given.is_binary() && wanted.is_binary()
        || given.is_nested() && wanted.is_nested();
    if alike || given.is_null() || given.is_string() || wanted.is_string() {
        return Ok(());
    }
    let name = |it: &DataType| {
        spelled(it).map_or_else(|| it.to_string(), |it| it.to_string()).to_lowercase()
    };
    let message = format!(
        "column \"{}\" is of type {} but expression is of type {}",
        column.name(),
        name(wanted),
        name(given)
    );
    Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Cast the expression."))
}
