//! `COPY … TO STDOUT`: a query, and the form in which its client wants the rows.

use arrow::datatypes::Schema;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use pivotwell_dialect::folded;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::Command;
use super::utility::query_in;
use super::{Statement, copy_files};
use crate::session::script::{Piece, syntax, text_of};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum CopyFormat {
    #[default]
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub header: bool,
    pub delimiter: u8,
    pub null: String,
    pub quote: u8,
    pub escape: u8,
    /// The columns whose values are always quoted. `*` stands for all.
    pub force_quote: Vec<String>,
}

impl CopyOptions {
    pub(in crate::session) fn check_columns(&self, schema: &Schema) -> Result<()> {
        let unknown = self.force_quote.iter().find(|it| *it != "*" && schema.index_of(it).is_err());
        unknown.map_or(Ok(()), |name| {
            let message = format!("FORCE_QUOTE column \"{name}\" does not exist");
            Err(Error::new(SqlState::UNDEFINED_COLUMN, message))
        })
    }
}

/// The options as the statement has them.
#[derive(Default)]
struct Given {
    format: CopyFormat,
    header: bool,
    delimiter: Option<String>,
    null: Option<String>,
    quote: Option<String>,
    escape: Option<String>,
    force_quote: Vec<String>,
}

/// Any `COPY`. One that is not to the client is about [files](copy_files).
pub fn parse(parser: &mut Parser, piece: &Piece) -> Result<Option<Command>> {
    let is = |token: &Token, wanted| matches!(token, Token::Word(word) if word.keyword == wanted);
    let to = || piece.tokens.windows(2).rposition(|it| is(&it[0], K::TO) && is(&it[1], K::STDOUT));
    let Some(to) = to() else { return copy_files::parse(parser, piece).map(Some) };
    let query = source(parser, piece, to)?;
    parser.expect_keywords(&[K::TO, K::STDOUT]).map_err(syntax)?;
    Ok(Some(Command::CopyOut { query: Box::new(query), options: options(parser)? }))
}

/// The query for what is copied. It reads up to the token `to`.
pub fn source(parser: &mut Parser, piece: &Piece, to: usize) -> Result<Statement> {
    parser.advance_token();
    let query = match &piece.tokens[1..to] {
        [Token::LParen, .., Token::RParen] => query_in(parser, piece, 2..to - 1)?,
        _ => {
            let table = parser.parse_object_name(false).map_err(syntax)?;
            let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false);
            let columns: Vec<_> =
                columns.map_err(syntax)?.iter().map(ToString::to_string).collect();
            let list = if columns.is_empty() { "*".into() } else { columns.join(", ") };
            let query = Statement::parse_all(&format!("SELECT {list} FROM {table}"))?.pop();
            query.ok_or_else(|| Error::internal("COPY has no query"))?.unlocated()
        }
    };
    if matches!(piece.tokens[1], Token::LParen) {
        parser.advance_token();
        parser.advance_token();
    }
    Ok(query)
}

/// Reads both the list in brackets and the older words without.
fn options(parser: &mut Parser) -> Result<CopyOptions> {
    let _ = parser.parse_keyword(K::WITH);
    let is_list = parser.consume_token(&Token::LParen);
    let (mut given, mut names) = (Given::default(), Vec::new());
    while !matches!(parser.peek_token().token, Token::EOF | Token::RParen) {
        let name = folded(&parser.parse_identifier().map_err(syntax)?);
        let _ = parser.parse_keyword(K::AS);
        let has_value =
            is_list && !matches!(parser.peek_token().token, Token::Comma | Token::RParen);
        let mut value = || text_of(parser.next_token().token);
        match &*name {
            "format" => given.format = format_named(&value()?.to_lowercase())?,
            "csv" | "binary" if !is_list => given.format = format_named(&name)?,
            "header" if has_value => given.header = switch(&value()?)?,
            "header" => given.header = true,
            "delimiter" => given.delimiter = Some(value()?),
            "null" => given.null = Some(value()?),
            "quote" => given.quote = Some(value()?),
            "escape" => given.escape = Some(value()?),
            "encoding" if ["utf8", "utf-8"].contains(&&*value()?.to_lowercase()) => {}
            "force_quote" | "force" => given.force_quote = columns(parser)?,
            _ => {
                return Err(invalid(format!(
                    "COPY option \"{name}\" is not recognized, or not with that value"
                )));
            }
        }
        let _ = is_list && parser.consume_token(&Token::Comma);
        names.push(if matches!(&*name, "csv" | "binary") { "format".into() } else { name });
    }
    check_distinct(names.iter())?;
    if is_list {
        parser.expect_token(&Token::RParen).map_err(syntax)?;
    }
    complete(given)
}

/// Of two values for one option, one would be ignored.
pub fn check_distinct<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    match names.map(|name| name.trim_start_matches("format.")).all_unique() {
        true => Ok(()),
        false => Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options")),
    }
}

/// Fills in the format's defaults, and checks that the options fit together.
fn complete(given: Given) -> Result<CopyOptions> {
    let Given { format, header, delimiter, null, quote, escape, force_quote } = given;
    let is_csv = format == CopyFormat::Csv;
    if !is_csv && (quote.is_some() || escape.is_some() || !force_quote.is_empty()) {
        return Err(invalid("COPY quotes only in CSV format".into()));
    }
    if format == CopyFormat::Binary && (header || delimiter.is_some() || null.is_some()) {
        return Err(invalid("COPY has no HEADER, DELIMITER or NULL in binary format".into()));
    }
    let delimiter = one_byte(delimiter, if is_csv { b',' } else { b'\t' })?;
    let quote = one_byte(quote, b'"')?;
    let null = null.unwrap_or_else(|| if is_csv { "" } else { "\\N" }.into());
    let is_misread = if is_csv {
        delimiter == quote
    } else {
        delimiter.is_ascii_alphanumeric() || b"\\.".contains(&delimiter)
    };
    if is_misread || null.bytes().any(|byte| byte == delimiter || b"\r\n".contains(&byte)) {
        return Err(invalid(
            "with this DELIMITER or NULL, COPY's rows could not be read back".into(),
        ));
    }
    Ok(CopyOptions {
        format,
        header,
        delimiter,
        null,
        quote,
        escape: one_byte(escape, quote)?,
        force_quote,
    })
}

fn format_named(name: &str) -> Result<CopyFormat> {
    match name {
        "text" => Ok(CopyFormat::Text),
        "csv" => Ok(CopyFormat::Csv),
        "binary" => Ok(CopyFormat::Binary),
        _ => Err(invalid(format!("COPY format \"{name}\" not recognized"))
            .with_hint("A client can be sent text, csv or binary.")),
    }
}

fn switch(value: &str) -> Result<bool> {
    let known = crate::session::variables::switch(&value.to_lowercase());
    known.ok_or_else(|| invalid("HEADER requires a Boolean value".into()))
}

pub fn columns(parser: &mut Parser) -> Result<Vec<String>> {
    let _ = parser.parse_keyword(K::QUOTE);
    if parser.consume_token(&Token::Mul) {
        return Ok(vec!["*".into()]);
    }
    let names = match parser.peek_token().token {
        Token::LParen => parser.parse_parenthesized_column_list(IsOptional::Mandatory, false),
        _ => parser.parse_comma_separated(Parser::parse_identifier),
    };
    Ok(names.map_err(syntax)?.iter().map(folded).collect())
}

fn one_byte(given: Option<String>, default: u8) -> Result<u8> {
    match given.as_ref().map(String::as_bytes) {
        None => Ok(default),
        Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
        _ => Err(invalid("COPY's delimiter, quote and escape must each be a single byte".into())),
    }
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

pub fn other_protocol() -> Error {
    Error::unsupported("COPY TO STDOUT outside the PostgreSQL protocol")
        .with_hint("Run the query itself. For CSV, use pivotwell sql --format csv, or psql.")
}
