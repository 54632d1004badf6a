//! `COPY` from and to files: the statement, in PostgreSQL's spelling or in DataFusion's.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::ObjectName;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use pivotwell_dialect::{folded, quote_identifier};
use pivotwell_formats::csv::has_single_bytes;
use pivotwell_protocol::{Csv, Error, File, Format, JsonLines, Result, SqlState};
use pivotwell_sql::tables::{
    ChangedFiles, ChosenFiles, ForcedColumns, Options, UploadedColumns, extension, switch,
};
use serde::{Deserialize, Serialize};

use super::Command;
use super::Statement;
use super::copy_out::{check_distinct, columns, source};
use crate::session::script::{Piece, syntax, text_of};

const DATA_EXTENSIONS: [&str; 7] = ["csv", "tsv", "txt", "tbl", "parquet", "parq", "pq"];

/// `COPY table FROM`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    #[serde(with = "crate::session::sent::object_name")]
    pub table: ObjectName,
    pub columns: Vec<String>,
    pub forced: ForcedColumns,
    pub source: LoadSource,
    pub format: Format,
    /// Set if it takes only the files that the table has not loaded.
    pub new_files: Option<ChangedFiles>,
    pub rejects: Option<Rejects>,
    /// Set while it runs, for a location.
    #[serde(skip)]
    pub chosen: Chosen,
}

/// Where bad rows are set aside.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rejects {
    #[serde(with = "crate::session::sent::object_name")]
    pub table: ObjectName,
    /// With more bad rows, nothing is loaded.
    pub limit: Option<u64>,
    /// Those of the earlier rounds of an upload.
    pub earlier: u64,
}

/// It is no part of what a statement says, so all are equal.
#[derive(Clone, Debug, Default)]
pub struct Chosen(pub Option<Arc<ChosenFiles>>);

impl PartialEq for Chosen {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LoadSource {
    /// A file or a folder that the servers see.
    Location(String),
    /// `STDIN`. Binary rows are loaded as the text format.
    Client { is_binary: bool },
    /// Some of what such a client has sent. See [`super::upload`].
    Round {
        columns: UploadedColumns,
        /// Planning does not read them, so they stay with the coordinator.
        #[serde(skip)]
        files: Vec<File>,
    },
}

/// `COPY … TO 'location'`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Export {
    pub query: Statement,
    pub location: String,
    /// With none, it writes Parquet.
    pub csv: Option<Csv>,
    /// The columns whose values name its folders. The query is sorted by them.
    pub partition_by: Vec<String>,
    /// It may take the place of an earlier export to its folder.
    pub overwrites: bool,
}

impl Export {
    fn new(
        mut query: Statement,
        location: String,
        csv: Option<Csv>,
        (partition_by, overwrites): (Vec<String>, Option<bool>),
    ) -> Result<Self> {
        if let Some(twice) = partition_by.iter().duplicates().next() {
            return Err(Error::duplicate_column(twice));
        }
        if extension(&location).is_some() && (!partition_by.is_empty() || overwrites == Some(false))
        {
            return Err(Error::unsupported("PARTITION_BY or OVERWRITE false for one file")
                .with_hint("End a folder's name in /."));
        }
        if !partition_by.is_empty() {
            let keys = partition_by.iter().map(|it| quote_identifier(it)).join(", ");
            let sorted = format!("SELECT * FROM ({}\n) AS exported ORDER BY {keys}", query.text);
            let sorted = Statement::parse_all(&sorted).map_err(Error::unlocated)?.pop();
            query = sorted.ok_or_else(|| Error::internal("COPY has no query"))?.unlocated();
        }
        Ok(Self { query, location, csv, partition_by, overwrites: overwrites == Some(true) })
    }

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
        let location = location(parser)?;
        let mut given = Given::parse(parser)?;
        if given.rejects.is_some() {
            return Err(Error::unsupported("REJECTS in COPY TO"));
        }
        let overwrites = given.options.take("overwrite").map(|it| switch("overwrite", &it));
        let folders = (std::mem::take(&mut given.partition_by), overwrites.transpose()?);
        let (format, forced) = given.for_files(&location)?;
        let csv = if let Format::Csv(csv) = format { Some(csv) } else { None };
        if forced != ForcedColumns::default() {
            return Err(Error::unsupported("FORCE_NULL in COPY TO"));
        }
        let is_only_read =
            |it: &Csv| it.is_text_format || it.header_must_match || it.json.is_some();
        if csv.iter().any(|it| is_only_read(it) || !it.encoding.is_empty()) {
            return Err(Error::unsupported("this format for COPY TO a file")
                .with_hint("Add (FORMAT csv) or (FORMAT parquet). Text is written in UTF-8."));
        }
        return Ok(Command::Export(Box::new(Export::new(query, location, csv, folders)?)));
    }
    parser.advance_token();
    let table = parser.parse_object_name(false).map_err(syntax)?;
    let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false);
    let columns = columns.map_err(syntax)?.iter().map(folded).collect();
    parser.expect_keyword_is(K::FROM).map_err(syntax)?;
    let location = (!parser.parse_keyword(K::STDIN)).then(|| location(parser)).transpose()?;
    let mut given = Given::parse(parser)?;
    if !given.partition_by.is_empty() {
        return Err(Error::unsupported("PARTITION_BY in COPY FROM"));
    }
    let (new_files, rejects) = (given.new_files()?, given.rejects()?);
    let (source, (format, forced)) = match location {
        Some(location) => (LoadSource::Location(location.clone()), given.for_files(&location)?),
        None if new_files.is_some() => return Err(Error::unsupported("NEW_FILES with STDIN")),
        None => {
            let name = given.format.take().unwrap_or("text".into());
            (LoadSource::Client { is_binary: name == "binary" }, given.for_client(&name)?)
        }
    };
    let is_text =
        matches!(format, Format::Csv(_)) && source != LoadSource::Client { is_binary: true };
    if rejects.is_some() && !is_text {
        return Err(Error::unsupported("REJECTS for another format than text, CSV or JSON"));
    }
    if forced != ForcedColumns::default()
        && !matches!(&format, Format::Csv(it) if !it.is_text_format && it.json.is_none())
    {
        return Err(Error::unsupported("FORCE_NULL or FORCE_NOT_NULL for another format than CSV"));
    }
    Ok(Command::Load(Box::new(Load {
        table,
        columns,
        forced,
        source,
        format,
        new_files,
        rejects,
        chosen: Chosen::default(),
    })))
}

fn location(parser: &mut Parser) -> Result<String> {
    match parser.next_token().token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Ok(text),
        _ => {
            let message = "this COPY needs a file or a folder, in single quotes";
            Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(
                "It runs no program. Use STDIN or STDOUT, or put the file under an --allow-path that \
                 every node sees.",
            ))
        }
    }
}

/// What follows the location.
struct Given {
    /// In lower case.
    format: Option<String>,
    /// It is in DataFusion's spelling, where CSV has a header by default.
    is_stored_as: bool,
    forced: ForcedColumns,
    rejects: Option<ObjectName>,
    partition_by: Vec<String>,
    options: Options,
}

impl Given {
    fn parse(parser: &mut Parser) -> Result<Self> {
        let stored_as =
            parser.parse_keywords(&[K::STORED, K::AS]).then(|| value(parser)).transpose()?;
        let (mut forced, is_stored_as) = (ForcedColumns::default(), stored_as.is_some());
        let (mut rejects, mut partition_by) = (None, Vec::new());
        let given = options(parser, &mut forced, &mut rejects, &mut partition_by)?;
        let mut options = Options::new(given);
        let format = stored_as.or_else(|| options.take("format")).map(|it| it.to_lowercase());
        Ok(Self { format, is_stored_as, forced, rejects, partition_by, options })
    }

    fn new_files(&mut self) -> Result<Option<ChangedFiles>> {
        if self.options.take_if("new_files", "by_name") {
            return Ok(Some(ChangedFiles::Skip));
        }
        let is_on =
            self.options.take("new_files").map(|it| switch("new_files", &it)).transpose()?;
        Ok((is_on == Some(true)).then_some(ChangedFiles::Fail))
    }

    /// PostgreSQL's `ON_ERROR ignore` would lose rows, so it needs a table for them.
    fn rejects(&mut self) -> Result<Option<Rejects>> {
        let invalid = |message| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
        let (ignores, limit) =
            (self.options.take_if("on_error", "ignore"), self.options.take("reject_limit"));
        let limit = limit.map(|it| it.parse().map_err(|_| invalid("REJECT_LIMIT must be a count")));
        match (self.rejects.take(), limit.transpose()?) {
            (Some(_), _) if self.options.take_if("on_error", "stop") => {
                Err(invalid("ON_ERROR stop contradicts REJECTS"))
            }
            (Some(table), limit) => Ok(Some(Rejects { table, limit, earlier: 0 })),
            (None, None) if !ignores => Ok(None),
            (None, _) => Err(invalid("COPY drops no row without keeping it").with_hint(
                "Add REJECTS and a name for a table of bad rows, as in (REJECTS scans_rejects).",
            )),
        }
    }

    /// Unless an option names the format, the location's extension does.
    fn for_files(mut self, location: &str) -> Result<(Format, ForcedColumns)> {
        let location = location.to_lowercase();
        let by_name = extension(location.strip_suffix(".gz").unwrap_or(&location));
        let name = self.format.take().unwrap_or(by_name.unwrap_or("parquet").into());
        let format = match &*name {
            "csv" | "tsv" | "text" | "json" | "jsonl" | "ndjson" => {
                Format::Csv(self.dialect(&name)?)
            }
            "parquet" | "parq" | "pq" => Format::default(),
            other => {
                let message = format!("COPY format \"{other}\" is not supported for files");
                return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                    .with_hint("Add (FORMAT csv), (FORMAT json) or (FORMAT parquet)."));
            }
        };
        self.options.finish().map(|()| (format, self.forced))
    }

    fn dialect(&mut self, format: &str) -> Result<Csv> {
        if format.contains("json") {
            return self.options.json(JsonLines::default());
        }
        let header_must_match = self.options.take_if("header", "match");
        let usual = Csv {
            header: self.is_stored_as || header_must_match,
            header_must_match,
            ..Csv::default()
        };
        // Both ask for what every load does: no row needs a vacuum later, and a bad line stops it.
        self.options.take("freeze");
        self.options.take_if("on_error", "stop");
        self.options.csv(match format {
            "csv" => usual,
            "tsv" => Csv { delimiter: b'\t', ..usual },
            _ => Csv { delimiter: b'\t', null: "\\N".into(), is_text_format: true, ..usual },
        })
    }

    fn for_client(mut self, format: &str) -> Result<(Format, ForcedColumns)> {
        match format {
            "csv" | "text" | "json" => {}
            "binary" => std::mem::replace(&mut self.options, Options::new([])).finish()?,
            _ => {
                let message = format!("COPY format \"{format}\" not recognized");
                return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                    .with_hint("A client can send text, csv, json or binary."));
            }
        }
        let csv = self.dialect(format)?;
        if !has_single_bytes(&csv) {
            return Err(Error::unsupported(format!("sending COPY data in {}", csv.encoding))
                .with_hint("Save the file in UTF-8, or load it from the servers' files."));
        }
        self.options.finish().map(|()| (Format::Csv(csv), self.forced))
    }
}

/// Names with their values, in brackets or as PostgreSQL's older words without.
fn options(
    parser: &mut Parser,
    forced: &mut ForcedColumns,
    rejects: &mut Option<ObjectName>,
    partition_by: &mut Vec<String>,
) -> Result<Vec<(String, String)>> {
    if parser.parse_keywords(&[K::PARTITIONED, K::BY]) {
        partition_by.extend(columns(parser)?);
    }
    let _ = parser.parse_one_of_keywords(&[K::WITH, K::OPTIONS]);
    let (is_list, mut given) = (parser.consume_token(&Token::LParen), Vec::<(String, _)>::new());
    let ends = |parser: &Parser| matches!(parser.peek_token().token, Token::EOF | Token::RParen);
    while !ends(parser) {
        let name = value(parser)?.to_lowercase();
        let _ = parser.parse_keyword(K::AS);
        let stands_alone = !is_list || ends(parser) || parser.peek_token() == Token::Comma;
        match &*name {
            "csv" | "binary" if stands_alone => given.push(("format".into(), name)),
            "header" | "freeze" | "new_files" | "overwrite" if stands_alone => {
                given.push((name, "true".into()))
            }
            "partition_by" => partition_by.extend(columns(parser)?),
            "rejects" if rejects.is_none() => {
                *rejects = Some(parser.parse_object_name(false).map_err(syntax)?);
            }
            "force_null" => forced.null.extend(columns(parser)?),
            "force_not_null" => forced.not_null.extend(columns(parser)?),
            "force" if parser.parse_keyword(K::NULL) => forced.null.extend(columns(parser)?),
            "force" if parser.parse_keywords(&[K::NOT, K::NULL]) => {
                forced.not_null.extend(columns(parser)?)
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
        other => text_of(other),
    }
}
