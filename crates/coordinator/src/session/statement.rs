//! The statements that a session runs. Whatever is not listed here is refused, and so never
//! reaches DataFusion, which would read and write files anywhere.

pub(super) mod attach;
pub(super) mod backup;
pub(super) mod copy_files;
pub(super) mod copy_out;
pub(super) mod create_view;
mod describe;
pub(super) mod maintenance;
pub(super) mod materialized;
mod missing;
mod one_row;
pub(super) mod policy;
pub(super) mod prepared;
pub(super) mod restore;
mod utility;
pub(super) mod vacuum;

use std::sync::Arc;

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast::{self};
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::{self as dialect, folded};
use pivotwell_protocol::{Error, QueryId, Result, SqlState};
use serde::{Deserialize, Serialize};

use self::attach::Attachment;
use self::backup::{BackupAction, RestoreBackup};
use self::copy_files::{Export, Load};
use self::copy_out::CopyOptions;
use self::create_view::CreateView;
use self::maintenance::Maintenance;
use self::materialized::Filling;
use self::policy::PolicyStatement;
use self::prepared::Prepared;
use self::restore::Restore;
use self::vacuum::Vacuum;
use super::ddl::{self, Ddl};
use super::endless::may_limit_joined_recursion;
use super::resolver::is_built_in;
use super::script::{self, Piece, parse_one, query_in};
use super::transaction::Control;
use super::{parameters, pg_catalog};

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
    /// Set if its query is generated, to check the keys of the table with this id or to write it again.
    /// The query may then read that table, whatever the user's rights, and no other.
    pub(super) may_read: Option<i64>,
    /// The session asks for its rows itself. No client gets them, so the transaction does not rest on them.
    pub(super) is_internal: bool,
    /// Set if it inserts one row, and can be part of a [batch](super::batch): how many times that row is repeated.
    pub(super) batched_rows: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Command {
    Query(Place),
    Explain {
        place: Place,
        analyze: bool,
    },
    /// The columns of a query.
    Describe(Box<Statement>),
    CreateExternal,
    Attach(Box<Attachment>),
    Policy(Box<PolicyStatement>),
    /// `ALTER TABLE … SET (…)`.
    SetStatistics,
    /// `ALTER TABLE` for columns and keys, which may write the table again.
    AlterColumns,
    /// The same, with a `DROP COLUMN` that says what becomes of views.
    DropColumns {
        table: pivotwell_catalog::WrittenName,
        cascades: bool,
    },
    Restore(Restore),
    Backup {
        location: String,
        action: BackupAction,
    },
    ShowBackups(String),
    RestoreBackup(RestoreBackup),
    /// Creates a stored table, or changes the rows of one.
    Write {
        returns: bool,
    },
    Maintenance(Maintenance),
    Cancel(QueryId),
    Park(QueryId),
    Resume(QueryId),
    Analyze,
    Vacuum(Vacuum),
    Ddl(Box<Ddl>),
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
    CreateMaterialized(Box<CreateView>),
    Fill(Filling),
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
    DiscardTemporary,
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
            parse_one(piece.text).and_then(classify).map_err(|it| it.shifted(piece.offset))?;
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
            offset: Some(piece.offset),
            parameter_count,
            may_act,
            ..Self::unwritten(piece.text.into(), command)
        }
    }

    /// One with no parameters, into whose `text` no error points.
    fn unwritten(text: Arc<str>, command: Command) -> Self {
        let (offset, parameter_count, may_act, may_read, is_internal, batched_rows) =
            Default::default();
        Self {
            text,
            offset,
            command,
            parameter_count,
            may_act,
            may_read,
            is_internal,
            batched_rows,
        }
    }

    /// The same text, for one step of what it does.
    pub(super) fn with_command(&self, command: Command) -> Self {
        Self { command, ..self.clone() }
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
        if let Some(statement) = describe::parse(&piece)? {
            return Ok(statement);
        }
        if let Some(command) = Ddl::parse(&piece.tokens)? {
            let may_hold_password = matches!(command, Ddl::Users(_));
            let text = if may_hold_password { command.tag().into() } else { piece.text.into() };
            let command = Command::Ddl(command.into());
            return Ok(Self::unwritten(text, command));
        }
        if let Some(policy) = policy::parse(&piece)? {
            return Ok(Self::new(&piece, Command::Policy(policy.into())));
        }
        if let Some(attachment) = attach::parse(&piece.tokens)? {
            return Ok(Self::new(&piece, Command::Attach(attachment.into())));
        }
        if let Some(command) = utility::parse(&piece)? {
            return Ok(Self::new(&piece, command));
        }
        missing::known(&piece.tokens).map_or(Ok(()), Err)?;
        let mut parsed = parse_one(piece.text)?;
        let is_one_row = one_row::inserts_one_row(&mut parsed);
        let own =
            Self::new(&piece, classify(parsed)?.ok_or_else(|| missing::other(&piece.tokens))?);
        Ok(Self {
            batched_rows: (is_one_row && own.parameter_count > 0 && !own.may_act).then_some(1),
            ..own
        })
    }

    pub fn can_be_batched(&self) -> bool {
        self.batched_rows.is_some()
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
            Query(_)
                | Explain { .. }
                | Describe(_)
                | Show(_)
                | ShowBackups(_)
                | Fetch { skip: false, .. }
                | Execute { .. }
                | Write { returns: true }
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
        let mut parsed = parse_one(&self.text)?;
        one_row::repeat_row(&mut parsed, self.batched_rows.unwrap_or(1), self.parameter_count);
        Ok(parsed)
    }
}

pub(super) fn as_statement(query: Box<ast::Query>) -> Parsed {
    Parsed::Statement(Box::new(ast::Statement::Query(query)))
}

/// `None` if it is not supported.
fn classify(parsed: Parsed) -> Result<Option<Command>> {
    use ast::Statement::*;
    let statement = match &parsed {
        Parsed::CreateExternalTable(_) => return Ok(Some(Command::CreateExternal)),
        Parsed::Explain(explain) => {
            let analyze = explain.options.analyze;
            return Ok(place(parsed).map(|place| Command::Explain { place, analyze }));
        }
        Parsed::Statement(statement) => statement,
        _ => return Ok(None),
    };
    Ok(match dialect::change_after_with(statement).map_or(&**statement, |(_, change)| change) {
        Query(_) => place(parsed).map(Command::Query),
        Declare { stmts } => match &stmts[..] {
            [ast::Declare { names, hold, .. }] if names.len() == 1 => {
                let (name, hold) = (folded(&names[0]), *hold == Some(true));
                place(parsed).map(|place| Command::Declare { name, place, hold })
            }
            _ => None,
        },
        Drop { object_type, names, if_exists, cascade, restrict, .. } => {
            let drop = ddl::Drop::of(*object_type, names, *if_exists, (*cascade, *restrict))?;
            drop.map(|it| Command::Ddl(Ddl::Drop(it).into()))
        }
        AlterTable(alter) => Some(match alter.operations[..] {
            [ast::AlterTableOperation::SetOptionsParens { .. }, ..] => Command::SetStatistics,
            _ => super::commands::drop_columns::command(alter),
        }),
        CreateTable(_) => Some(Command::Write { returns: false }),
        Insert(ast::Insert { returning, .. })
        | Update(ast::Update { returning, .. })
        | Delete(ast::Delete { returning, .. }) => {
            Some(Command::Write { returns: returning.is_some() })
        }
        Merge(merge) => Some(Command::Write { returns: merge.output.is_some() }),
        Analyze(_) => Some(Command::Analyze),
        Close { cursor: ast::CloseCursor::All } => Some(Command::Close(None)),
        Close { cursor: ast::CloseCursor::Specific { name } } => {
            Some(Command::Close(Some(folded(name))))
        }
        Deallocate { name, .. } => {
            Some(Command::Deallocate(Some(folded(name)).filter(|name| name != "all")))
        }
        Discard { object_type: ast::DiscardObject::ALL } => Some(Command::DiscardAll),
        Discard { object_type: ast::DiscardObject::TEMP } => Some(Command::DiscardTemporary),
        Discard { .. } => Some(Command::Nothing("DISCARD".into())),
        _ => None,
    })
}

/// `None` if there is no query in it.
fn place(parsed: Parsed) -> Option<Place> {
    let query = query_in(parsed)?;
    let may_not_end = may_limit_joined_recursion(&query);
    let named = dialect::written_relations(query);
    if named.is_empty() && may_not_end {
        return Some(Place::Cluster);
    }
    let named = Vec::from_iter(named.iter().map(|it| dialect::table_name(it).unwrap_or_default()));
    let browses =
        named.iter().any(|(schema, name)| pg_catalog::names::has(schema.as_deref(), name));
    let local = named.iter().all(|(schema, name)| {
        is_built_in(schema.as_deref(), name)
            || browses && (name == "generate_series" || dialect::is_row_function(name))
    });
    Some(if local { Place::Coordinator } else { Place::Cluster })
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
