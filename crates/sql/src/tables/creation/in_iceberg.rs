//! `CREATE TABLE` in a schema of an attached catalog.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::sql::sqlparser::ast::{self, CreateTable, CreateTableOptions, SqlOption};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_catalog::{QualifiedName, Rounding};
use pivotwell_dialect::{folded, is_plain_numeric};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_runtime::numerics;

use super::Creation;
use crate::tables::Insertion;
use crate::tables::iceberg::NewIcebergTable;
use crate::tables::remote::{Question, RemoteTables};

/// Takes `WITH (partitioning = 'day(at), bucket(id, 16)')` out of the statement. Returns each column with its
/// transform, as the format spells that.
pub fn take_partitioning(create: &mut CreateTable) -> Result<Vec<(String, String)>> {
    let invalid = |what: &dyn std::fmt::Display| {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid parameter: {what}")).with_hint(
            "An Iceberg table takes WITH (partitioning = '…'), with a list of columns, year(c), \
             month(c), day(c), hour(c), bucket(c, n) and truncate(c, n).",
        )
    };
    match std::mem::take(&mut create.table_options) {
        CreateTableOptions::None => Ok(Vec::new()),
        CreateTableOptions::With(options) => match &options[..] {
            [option @ SqlOption::KeyValue { key, value: ast::Expr::Value(text) }]
                if folded(key) == "partitioning" =>
            {
                let fields = text.clone().into_string().and_then(|it| fields_in(&it).ok());
                fields.ok_or_else(|| invalid(option))
            }
            others => Err(invalid(&others.iter().join(", "))),
        },
        other => Err(invalid(&other)),
    }
}

fn fields_in(text: &str) -> Result<Vec<(String, String)>, ParserError> {
    let mut parser = Parser::new(&GenericDialect).try_with_sql(text)?;
    let fields = parser.parse_comma_separated(|parser| {
        let first = folded(&parser.parse_identifier()?);
        if !parser.consume_token(&Token::LParen) {
            return Ok((first, "identity".into()));
        }
        let column = folded(&parser.parse_identifier()?);
        let number = parser.consume_token(&Token::Comma).then(|| parser.parse_literal_uint());
        let transform = match (&*first, number.transpose()?) {
            ("year" | "month" | "day" | "hour", None) => first,
            ("bucket" | "truncate", Some(number @ 1..0x8000_0000)) => format!("{first}[{number}]"),
            _ => return parser.expected("a transform", parser.peek_token()),
        };
        parser.expect_token(&Token::RParen).map(|_| (column, transform))
    })?;
    parser.expect_token(&Token::EOF).map(|_| fields)
}

impl Creation {
    /// `columns` has the names and the types of its query's result. The table `replaces` one that its maker owns.
    pub fn stage_in_iceberg(
        &self,
        tables: &RemoteTables,
        columns: &Schema,
        partitioning: Vec<(String, String)>,
        replaces: bool,
    ) -> Result<Insertion> {
        let has_defaults = self.columns.iter().any(|it| it.1.default.is_some());
        if has_defaults || !self.keys.is_empty() || !self.checks.is_empty() {
            return Err(Error::unsupported("a key, a CHECK or a DEFAULT in an Iceberg table"));
        }
        let fields = columns.fields().iter().enumerate().map(|(at, field)| {
            let (name, is_required) =
                self.columns.get(at).map_or((field.name(), false), |it| (&it.0, it.1.required));
            Field::new(name, field.data_type().clone(), !is_required)
        });
        let fields = fields.collect_vec();
        if let Some(twice) = fields.iter().map(Field::name).duplicates().next() {
            return Err(Error::duplicate_column(twice));
        }
        let (name, sent) = (QualifiedName::from_text(&self.name), Arc::new(Schema::new(fields)));
        let new = NewIcebergTable { name, columns: SentSchema(sent), partitioning, replaces };
        let mut insertion = Insertion::of_target(tables.ask(Question::StageIceberg(new))?, &[])?;
        // As in an export, only a quotient may lose digits to a scale that nobody has declared.
        let rounding = |it: &Arc<Field>| match numerics::Rounding::of(it) {
            numerics::Rounding::Refused if is_plain_numeric(it.data_type()) => Rounding::Never,
            _ => Rounding::ByType,
        };
        insertion.layout.constraints.conversions.roundings =
            columns.fields().iter().map(rounding).collect();
        Ok(insertion)
    }
}
