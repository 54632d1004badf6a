//! The statements that a session runs. Whatever is not listed here is refused, and so never
//! reaches DataFusion, which would read and write files anywhere.

use std::sync::Arc;

use datafusion::common::TableReference;
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{self};
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::{self as dialect, folded, to_error};
use pivotwell_protocol::{Error, QueryId, Result, SqlState};
use pivotwell_sql::system::SYSTEM;
use serde::{Deserialize, Serialize};

use super::copy_files::{Export, Load};
use super::copy_out::CopyOptions;
use super::endless::may_limit_joined_recursion;
use super::maintenance::Maintenance;
use super::prepared::Prepared;
use super::script::{self, Piece};
use super::transaction::Control;
use super::views::{CreateView, Dependents};
use super::{parameters, pg_catalog, users, utility};

const SHOW_TABLES: &str = "SELECT table_schema, table_name FROM information_schema.tables
    WHERE table_schema IN ('public', 'system') ORDER BY table_schema, table_name";

/// Holds no syntax tree, since it is made in a [sandbox](crate::sandbox).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub(super) text: Arc<str>,
    /// How many characters come before it, in the client's text or in the statement that holds it.
    /// `None` if the client did not write it.
    pub(super) offset: Option<u32>,
    pub(super) command: Command,
    parameter_count: usize,
    /// Whether it names a function that acts, such as `set_config`.
    pub(super) may_act: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Command {
    Query(Place),
    Explain {
        place: Place,
        analyze: bool,
    },
    /// Creates, drops or alters a table.
    Define,
    /// Creates a stored table, or inserts into one.
    Write,
    Maintenance(Maintenance),
    Cancel(QueryId),
    Analyze,
    Users(users::UserCommand),
    /// With no value, it resets.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    CopyOut {
        query: Box<Statement>,
        options: CopyOptions,
    },
    Export(Box<Export>),
    Load(Box<Load>),
    CreateView(Box<CreateView>),
    DropViews {
        names: Vec<String>,
        if_exists: bool,
        dependents: Dependents,
    },
    Prepare {
        name: String,
        prepared: Box<Prepared>,
    },
    Execute {
        name: String,
        arguments: Vec<String>,
    },
    ResetAll,
    Show(Option<String>),
    Transaction(Control),
    Declare {
        name: String,
        place: Place,
        hold: bool,
    },
    Fetch {
        name: String,
        count: u64,
        skip: bool,
    },
    Close(Option<String>),
    Deallocate(Option<String>),
    DiscardAll,
    /// Has nothing to do here, but for answering with this tag.
    Nothing(String),
}

/// Where a query runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Place {
    /// It names system tables or none. It is left out of the history.
    Coordinator,
    Cluster,
}

impl Statement {
    pub(super) fn parse_all(sql: &str) -> Result<Vec<Self>> {
        let located = |piece: Piece| {
            let offset = piece.offset;
            Self::parse(piece).map_err(|error| error.shifted(offset))
        };
        script::split(sql)?.into_iter().map(located).collect()
    }

    /// A part of another statement, which must be a query.
    pub(super) fn parse_query(piece: Piece) -> Result<Self> {
        let command =
            syntax(piece.text).and_then(classify).map_err(|it| it.shifted(piece.offset))?;
        match command {
            Some(command @ Command::Query(_)) => Ok(Self::new(&piece, command)),
            _ => Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, "only a query is supported here")),
        }
    }

    fn new(piece: &Piece, command: Command) -> Self {
        let indexes = piece.tokens.iter().filter_map(|token| match token {
            Token::Placeholder(name) => parameters::index(name),
            _ => None,
        });
        let is_own = !matches!(command, Command::Prepare { .. });
        let parameter_count = indexes.max().filter(|_| is_own).map_or(0, |last| last + 1);
        let acts = |it: &Token| matches!(it, Token::Word(word) if pg_catalog::acts(&word.value));
        let may_act = piece.tokens.iter().any(acts);
        Self {
            text: piece.text.into(),
            offset: Some(piece.offset),
            command,
            parameter_count,
            may_act,
        }
    }

    /// For where the client did not write it.
    pub(super) fn unlocated(self) -> Self {
        Self { offset: None, ..self }
    }

    /// An error that points into this statement, as one that points into the text around it.
    pub(super) fn locate(&self, error: Error) -> Error {
        match self.offset {
            Some(offset) => error.shifted(offset),
            None => error.unlocated(),
        }
    }

    fn parse(piece: Piece) -> Result<Self> {
        let is = |token: &Token, word: &str| token.to_string().eq_ignore_ascii_case(word);
        if matches!(&piece.tokens[..], [verb, what] if is(verb, "SHOW") && is(what, "TABLES")) {
            let command = Command::Query(Place::Coordinator);
            return Ok(Self {
                text: SHOW_TABLES.into(),
                offset: None,
                command,
                parameter_count: 0,
                may_act: false,
            });
        }
        if let Some(command) = users::parse(&piece.tokens)? {
            // Its text may hold a password.
            let (text, command) = (command.tag().into(), Command::Users(command));
            return Ok(Self { text, offset: None, command, parameter_count: 0, may_act: false });
        }
        let command = match utility::parse(&piece)? {
            Some(command) => command,
            None => classify(syntax(piece.text)?)?.ok_or_else(|| unsupported(&piece.tokens))?,
        };
        Ok(Self::new(&piece, command))
    }

    pub fn parameter_count(&self) -> usize {
        self.parameter_count
    }

    /// The cursor that it fetches from, moves or closes.
    pub fn cursor(&self) -> Option<&str> {
        match &self.command {
            Command::Fetch { name, .. } | Command::Close(Some(name)) => Some(name),
            _ => None,
        }
    }

    pub fn has_rows(&self) -> bool {
        use Command::*;
        matches!(
            self.command,
            Query(_) | Explain { .. } | Show(_) | Fetch { skip: false, .. } | Execute { .. }
        )
    }

    /// `None` if it holds no query.
    pub(super) fn place(&self) -> Option<Place> {
        use Command::*;
        match self.command {
            Query(place) | Explain { place, .. } | Declare { place, .. } => Some(place),
            _ => None,
        }
    }

    /// The query that it runs, explains or declares a cursor for.
    pub(super) fn query(&self) -> Result<Box<ast::Query>> {
        query_in(self.syntax()?).ok_or_else(|| Error::internal("a query has disappeared"))
    }

    pub(super) fn syntax(&self) -> Result<Parsed> {
        syntax(&self.text)
    }
}

pub(super) fn as_statement(query: Box<ast::Query>) -> Parsed {
    Parsed::Statement(Box::new(ast::Statement::Query(query)))
}

pub(super) fn is_system_table(table: &TableReference) -> bool {
    table.schema() == Some(SYSTEM) || pg_catalog::has(table)
}

fn syntax(text: &str) -> Result<Parsed> {
    let one = <[Parsed; 1]>::try_from(dialect::parse(text)?);
    one.map(|[parsed]| parsed).map_err(|_| Error::new(SqlState::SYNTAX_ERROR, "syntax error"))
}

fn query_in(parsed: Parsed) -> Option<Box<ast::Query>> {
    match parsed {
        Parsed::Explain(explain) => match *explain.statement {
            Parsed::Statement(inner) if matches!(*inner, ast::Statement::Query(_)) => {
                query_in(Parsed::Statement(inner))
            }
            _ => None,
        },
        Parsed::Statement(statement) => match *statement {
            ast::Statement::Query(query) => Some(query),
            ast::Statement::Declare { mut stmts } => stmts.pop()?.for_query,
            _ => None,
        },
        _ => None,
    }
}

/// `None` if it is not supported.
fn classify(parsed: Parsed) -> Result<Option<Command>> {
    use ast::Statement::*;
    let statement = match &parsed {
        Parsed::CreateExternalTable(_) => return Ok(Some(Command::Define)),
        Parsed::Explain(explain) => {
            let analyze = explain.options.analyze;
            return Ok(place(parsed)?.map(|place| Command::Explain { place, analyze }));
        }
        Parsed::Statement(statement) => statement,
        _ => return Ok(None),
    };
    Ok(match &**statement {
        Query(_) => place(parsed)?.map(Command::Query),
        Declare { stmts } => match &stmts[..] {
            [ast::Declare { names, hold, .. }] if names.len() == 1 => {
                let (name, hold) = (folded(&names[0]), *hold == Some(true));
                place(parsed)?.map(|place| Command::Declare { name, place, hold })
            }
            _ => None,
        },
        Drop { object_type: ast::ObjectType::Table, .. } | AlterTable(_) | CreateIndex(_) => {
            Some(Command::Define)
        }
        CreateTable(_) | Insert(_) => Some(Command::Write),
        Analyze(_) => Some(Command::Analyze),
        Close { cursor: ast::CloseCursor::All } => Some(Command::Close(None)),
        Close { cursor: ast::CloseCursor::Specific { name } } => {
            Some(Command::Close(Some(folded(name))))
        }
        Deallocate { name, .. } => {
            Some(Command::Deallocate(Some(folded(name)).filter(|name| name != "all")))
        }
        Discard { object_type: ast::DiscardObject::ALL } => Some(Command::DiscardAll),
        Discard { .. } => Some(Command::Nothing("DISCARD".into())),
        _ => None,
    })
}

/// `None` if there is no query in it.
fn place(parsed: Parsed) -> Result<Option<Place>> {
    let Some(mut query) = query_in(parsed) else { return Ok(None) };
    // DataFusion takes some tables for `WITH` queries of the same name. Planning reports any error.
    let _ = dialect::name_with_queries_in(&mut query);
    let may_not_end = may_limit_joined_recursion(&query);
    let (tables, _) = resolve_table_references(&as_statement(query), true).map_err(to_error)?;
    if tables.is_empty() && may_not_end {
        return Ok(Some(Place::Cluster));
    }
    let browses = tables.iter().any(pg_catalog::has);
    let is_series = |it: &TableReference| {
        it.table() == "generate_series" || dialect::is_row_function(it.table())
    };
    let local = tables.iter().all(|table| is_system_table(table) || (browses && is_series(table)));
    Ok(Some(if local { Place::Coordinator } else { Place::Cluster }))
}

fn unsupported(tokens: &[Token]) -> Error {
    let word = |at: usize| tokens.get(at).map_or(String::new(), |t| t.to_string().to_uppercase());
    let what = match &*word(0) {
        "ALTER" | "CREATE" | "DROP" | "EXPLAIN" => format!("{} {}", word(0), word(1)),
        "DECLARE" => format!("this form of {}", word(0)),
        _ => word(0),
    };
    Error::unsupported(what).with_hint(
        "Pivotwell queries Parquet files in place, with \
         CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '/path/', and stores the rows of \
         CREATE TABLE and INSERT, which never change.",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn command(sql: &str) -> Result<Command, SqlState> {
        Statement::parse_all(sql).map(|mut all| all.remove(0).command).map_err(|error| error.state)
    }

    #[test]
    fn one_user_table_or_series_sends_a_query_to_the_cluster() {
        for (sql, place) in [
            ("SELECT 1", Place::Coordinator),
            ("WITH q AS (SELECT * FROM system.queries) SELECT * FROM q", Place::Coordinator),
            ("SELECT (SELECT max(x) FROM t) FROM system.queries", Place::Cluster),
            ("SELECT * FROM generate_series(1, 10)", Place::Cluster),
        ] {
            assert_eq!(command(sql), Ok(Command::Query(place)), "{sql}");
        }
    }

    #[test]
    fn nothing_that_writes_gets_through() {
        for sql in [
            "COPY (SELECT 1) TO PROGRAM 'cat'",
            "EXPLAIN ANALYZE COPY (SELECT 1) TO '/tmp/x.csv'",
            "EXPLAIN CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '/etc/passwd'",
            "EXPLAIN ANALYZE INSERT INTO t VALUES (1)",
        ] {
            assert_eq!(command(sql), Err(SqlState::FEATURE_NOT_SUPPORTED), "{sql}");
        }
    }
}
