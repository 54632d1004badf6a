//! `COPY` from and to files: the statement, in PostgreSQL's spelling or in DataFusion's.

use datafusion::sql::sqlparser::ast::ObjectName;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::folded;
use pivotwell_protocol::{Csv, Error, Format, Result, SqlState};
use pivotwell_sql::tables::{Options, extension};
use serde::{Deserialize, Serialize};

use super::Statement;
use super::copy_out::{check_distinct, source};
use super::script::Piece;
use super::statement::Command;
use super::utility::syntax;

const DATA_EXTENSIONS: [&str; 7] = ["csv", "tsv", "txt", "tbl", "parquet", "parq", "pq"];

/// `COPY table FROM 'location'`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    #[serde(with = "super::jobs::object_name")]
    pub table: ObjectName,
    pub columns: Vec<String>,
    /// The columns in which the NULL text is NULL even if it is quoted.
    pub force_null: Vec<String>,
    pub location: String,
    pub format: Format,
}

/// `COPY … TO 'location'`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Export {
    pub query: Statement,
    pub location: String,
    /// With none, it writes Parquet.
    pub csv: Option<Csv>,
}

impl Export {
    /// A location that ends in a slash, or whose name has no extension, is a folder.
    pub fn is_one_file(&self) -> bool {
        extension(&self.location).is_some()
    }

    /// A file is replaced, so it must be named as data is, and not as a key or a script.
    pub fn check_extension(&self) -> Result<()> {
        let is_data = |own: &&str| DATA_EXTENSIONS.iter().any(|it| own.eq_ignore_ascii_case(it));
        let Some(other) = extension(&self.location).filter(|it| !is_data(it)) else {
            return Ok(());
        };
        let hint =
            format!("End a file's name in .{}, or a folder's in /.", DATA_EXTENSIONS.join(", ."));
        let message = format!("COPY writes no file that ends in .{other}");
        Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(hint))
    }
}

pub fn parse(parser: &mut Parser, piece: &Piece) -> Result<Command> {
    let is_to = |token: &Token| matches!(token, Token::Word(word) if word.keyword == K::TO);
    let mut depth = 0;
    let to = piece.tokens.iter().position(|token| {
        depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
        depth == 0 && is_to(token)
    });
    if let Some(to) = to {
        let query = source(parser, piece, to)?;
        parser.expect_keyword_is(K::TO).map_err(syntax)?;
        let (location, format, force_null) = files(parser)?;
        if !force_null.is_empty() {
            return Err(Error::unsupported("FORCE_NULL in COPY TO"));
        }
        let csv = if let Format::Csv(csv) = format { Some(csv) } else { None };
        return Ok(Command::Export(Box::new(Export { query, location, csv })));
    }
    parser.advance_token();
    let table = parser.parse_object_name(false).map_err(syntax)?;
    let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false);
    let columns = columns.map_err(syntax)?.iter().map(folded).collect();
    parser.expect_keyword_is(K::FROM).map_err(syntax)?;
    let (location, format, force_null) = files(parser)?;
    if !force_null.is_empty() && !matches!(format, Format::Csv(_)) {
        return Err(Error::unsupported("FORCE_NULL for another format than CSV"));
    }
    Ok(Command::Load(Box::new(Load { table, columns, force_null, location, format })))
}

/// The location, the format and the columns of `FORCE_NULL`. Unless an option names the format, the
/// location's extension does.
fn files(parser: &mut Parser) -> Result<(String, Format, Vec<String>)> {
    let location = match parser.next_token().token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text,
        _ => {
            let message = "this COPY needs a file or a folder, in single quotes";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(
                "It runs no program and reads nothing from its client. Put the file under an \
                 --allow-path that every node sees.",
            ));
        }
    };
    let stored_as =
        parser.parse_keywords(&[K::STORED, K::AS]).then(|| value(parser)).transpose()?;
    let mut force_null = Vec::new();
    let mut options = Options::new(options(parser, &mut force_null)?);
    let has_header = stored_as.is_some();
    let format = stored_as.or_else(|| options.take("format"));
    let format = format.unwrap_or_else(|| options.format_by_extension(&location)).to_lowercase();
    let format = match &*format {
        "csv" => Format::Csv(options.csv(has_header)?),
        "parquet" | "parq" | "pq" => Format::default(),
        other => {
            let message = format!("COPY format \"{other}\" is not supported for files");
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Add (FORMAT csv) or (FORMAT parquet)."));
        }
    };
    options.finish().map(|()| (location, format, force_null))
}

/// Names with their values, in brackets or as PostgreSQL's older words without.
fn options(parser: &mut Parser, force_null: &mut Vec<String>) -> Result<Vec<(String, String)>> {
    if parser.parse_keywords(&[K::PARTITIONED, K::BY]) {
        let message = "COPY does not write partitions";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Copy each partition to a folder of its own, such as 'scans/year=2026/'."));
    }
    let _ = parser.parse_one_of_keywords(&[K::WITH, K::OPTIONS]);
    let (is_list, mut given) = (parser.consume_token(&Token::LParen), Vec::<(String, _)>::new());
    let ends = |parser: &Parser| matches!(parser.peek_token().token, Token::EOF | Token::RParen);
    while !ends(parser) {
        let name = value(parser)?.to_lowercase();
        let _ = parser.parse_keyword(K::AS);
        let stands_alone = !is_list || ends(parser) || parser.peek_token() == Token::Comma;
        match &*name {
            "csv" if stands_alone => given.push(("format".into(), name)),
            "header" if stands_alone => given.push((name, "true".into())),
            "force_null" => {
                let columns = parser.parse_parenthesized_column_list(IsOptional::Mandatory, false);
                force_null.extend(columns.map_err(syntax)?.iter().map(folded));
            }
            _ => given.push((name, value(parser)?)),
        }
        let _ = is_list && parser.consume_token(&Token::Comma);
    }
    if is_list {
        parser.expect_token(&Token::RParen).map_err(syntax)?;
    }
    check_distinct(given.iter().map(|(name, _)| name)).map(|()| given)
}

fn value(parser: &mut Parser) -> Result<String> {
    match parser.next_token().token {
        Token::Word(word) => Ok(word.value),
        other => super::utility::text_of(other),
    }
}
