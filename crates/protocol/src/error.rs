//! The one error that reaches clients: what happened, and what to do about it.

use std::io;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error worded as PostgreSQL words them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// The character of the SQL text that is at fault, counting from 1.
    pub position: Option<u32>,
}

impl Error {
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self { state, message: abridged(message.into()), detail: None, hint: None, position: None }
    }

    /// A broken invariant. It fails its query, and never the process.
    pub fn internal(message: impl std::fmt::Display) -> Self {
        Self::new(SqlState::INTERNAL_ERROR, format!("internal error: {message}"))
            .with_hint("This is a bug in Pivotwell. Please report it with the query.")
    }

    pub fn unsupported(what: impl std::fmt::Display) -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{what} is not supported"))
    }

    pub fn duplicate_column(name: &str) -> Self {
        Self::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once"))
    }

    pub fn cancelled() -> Self {
        Self::new(SqlState::QUERY_CANCELED, "canceling statement due to user request")
    }

    pub fn shutting_down() -> Self {
        Self::new(SqlState::ADMIN_SHUTDOWN, "the coordinator is shutting down")
    }

    pub fn crashed() -> Self {
        Self::new(SqlState::INTERNAL_ERROR, "the coordinator crashed")
            .with_detail(
                "This statement may have been the cause, so it is not run again by itself.",
            )
            .with_hint("This is a bug in Pivotwell. Please report it with the coordinator's log.")
    }

    /// Whether what has failed may have taken effect all the same.
    pub fn is_in_doubt(&self) -> bool {
        self.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN
    }

    /// For an error that follows a commit or an export. With any other state, its client would take
    /// it that nothing has changed.
    #[must_use]
    pub fn after_effect(self) -> Self {
        self.in_doubt("the changes have been made, but their outcome could not be delivered")
    }

    /// An error that leaves the outcome open, and has this one as its cause.
    #[must_use]
    pub fn in_doubt(self, message: &str) -> Self {
        if self.is_in_doubt() {
            return self;
        }
        Self::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message)
            .with_detail(format!("The cause: {self}."))
            .with_hint("Look for the changes before you make them again.")
    }

    /// Whether the catalog's database could not be reached, so that trying again may help.
    pub fn is_catalog_away(&self) -> bool {
        [SqlState::CANNOT_CONNECT_NOW, SqlState::TRANSACTION_RESOLUTION_UNKNOWN]
            .contains(&self.state)
    }

    #[must_use]
    pub fn with_detail(self, detail: impl Into<String>) -> Self {
        Self { detail: Some(abridged(detail.into())), ..self }
    }

    #[must_use]
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(abridged(hint.into())), ..self }
    }

    /// The same error, for a text that the client did not write.
    #[must_use]
    pub fn unlocated(self) -> Self {
        Self { position: None, ..self }
    }

    /// The same error, in a text that has so many more characters at its start.
    #[must_use]
    pub fn shifted(self, characters: u32) -> Self {
        Self { position: self.position.map(|at| at.saturating_add(characters)), ..self }
    }
}

/// An error may quote a value of any size, and is copied into reports, logs and the history, which no
/// budget covers. Its end is kept too, since that often says what is wrong.
fn abridged(text: String) -> String {
    const HEAD_BYTES: usize = 6 << 10;
    const TAIL_BYTES: usize = 1 << 10;
    if text.len() <= HEAD_BYTES + 2 * TAIL_BYTES {
        return text;
    }
    let head = &text[..text.floor_char_boundary(HEAD_BYTES)];
    format!("{head}…{}", &text[text.ceil_char_boundary(text.len() - TAIL_BYTES)..])
}

/// A five-character code from PostgreSQL's list.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

impl SqlState {
    /// Of a notice.
    pub const SUCCESSFUL_COMPLETION: Self = Self(*b"00000");
    pub const WARNING: Self = Self(*b"01000");
    pub const CONNECTION_FAILURE: Self = Self(*b"08006");
    pub const TRANSACTION_RESOLUTION_UNKNOWN: Self = Self(*b"08007");
    pub const PROTOCOL_VIOLATION: Self = Self(*b"08P01");
    pub const FEATURE_NOT_SUPPORTED: Self = Self(*b"0A000");
    pub const INVALID_GRANT_OPERATION: Self = Self(*b"0LP01");
    pub const CARDINALITY_VIOLATION: Self = Self(*b"21000");
    pub const DATA_EXCEPTION: Self = Self(*b"22000");
    pub const STRING_DATA_RIGHT_TRUNCATION: Self = Self(*b"22001");
    pub const NUMERIC_VALUE_OUT_OF_RANGE: Self = Self(*b"22003");
    pub const INVALID_DATETIME_FORMAT: Self = Self(*b"22007");
    pub const DATETIME_FIELD_OVERFLOW: Self = Self(*b"22008");
    pub const INVALID_TIME_ZONE_DISPLACEMENT: Self = Self(*b"22009");
    pub const DIVISION_BY_ZERO: Self = Self(*b"22012");
    pub const INVALID_FRAME_SIZE: Self = Self(*b"22013");
    pub const INTERVAL_FIELD_OVERFLOW: Self = Self(*b"22015");
    pub const INVALID_NTH_VALUE: Self = Self(*b"22016");
    pub const INVALID_LOGARITHM: Self = Self(*b"2201E");
    pub const INVALID_POWER: Self = Self(*b"2201F");
    pub const INVALID_WIDTH_BUCKET: Self = Self(*b"2201G");
    pub const CHARACTER_NOT_IN_REPERTOIRE: Self = Self(*b"22021");
    pub const INVALID_PARAMETER_VALUE: Self = Self(*b"22023");
    pub const NULL_VALUE_NOT_ALLOWED: Self = Self(*b"22004");
    pub const INVALID_USE_OF_ESCAPE_CHARACTER: Self = Self(*b"2200C");
    pub const SUBSTRING_ERROR: Self = Self(*b"22011");
    pub const INVALID_ARGUMENT_FOR_NTH_VALUE: Self = Self(*b"22016");
    pub const INVALID_REGULAR_EXPRESSION: Self = Self(*b"2201B");
    pub const INVALID_ESCAPE_SEQUENCE: Self = Self(*b"22025");
    pub const ARRAY_SUBSCRIPT_ERROR: Self = Self(*b"2202E");
    pub const UNTRANSLATABLE_CHARACTER: Self = Self(*b"22P05");
    pub const INVALID_TABLESAMPLE_REPEAT: Self = Self(*b"2202G");
    pub const INVALID_TABLESAMPLE_ARGUMENT: Self = Self(*b"2202H");
    pub const INVALID_TEXT_REPRESENTATION: Self = Self(*b"22P02");
    pub const INVALID_BINARY_REPRESENTATION: Self = Self(*b"22P03");
    pub const BAD_COPY_FILE_FORMAT: Self = Self(*b"22P04");
    pub const NOT_NULL_VIOLATION: Self = Self(*b"23502");
    pub const UNIQUE_VIOLATION: Self = Self(*b"23505");
    pub const CHECK_VIOLATION: Self = Self(*b"23514");
    pub const ACTIVE_TRANSACTION: Self = Self(*b"25001");
    pub const READ_ONLY_TRANSACTION: Self = Self(*b"25006");
    pub const NO_ACTIVE_TRANSACTION: Self = Self(*b"25P01");
    pub const IN_FAILED_TRANSACTION: Self = Self(*b"25P02");
    pub const INVALID_STATEMENT_NAME: Self = Self(*b"26000");
    pub const INVALID_AUTHORIZATION: Self = Self(*b"28000");
    pub const INVALID_PASSWORD: Self = Self(*b"28P01");
    pub const DEPENDENT_OBJECTS_STILL_EXIST: Self = Self(*b"2BP01");
    pub const INVALID_CURSOR_NAME: Self = Self(*b"34000");
    pub const INVALID_SAVEPOINT: Self = Self(*b"3B001");
    pub const INVALID_CATALOG_NAME: Self = Self(*b"3D000");
    pub const INVALID_SCHEMA_NAME: Self = Self(*b"3F000");
    pub const TRANSACTION_ROLLBACK: Self = Self(*b"40000");
    pub const SERIALIZATION_FAILURE: Self = Self(*b"40001");
    pub const SYNTAX_OR_ACCESS_RULE: Self = Self(*b"42000");
    pub const INSUFFICIENT_PRIVILEGE: Self = Self(*b"42501");
    pub const SYNTAX_ERROR: Self = Self(*b"42601");
    pub const INVALID_NAME: Self = Self(*b"42602");
    pub const NAME_TOO_LONG: Self = Self(*b"42622");
    pub const DUPLICATE_COLUMN: Self = Self(*b"42701");
    pub const AMBIGUOUS_COLUMN: Self = Self(*b"42702");
    pub const UNDEFINED_COLUMN: Self = Self(*b"42703");
    pub const UNDEFINED_OBJECT: Self = Self(*b"42704");
    pub const DUPLICATE_ALIAS: Self = Self(*b"42712");
    pub const DUPLICATE_OBJECT: Self = Self(*b"42710");
    pub const GROUPING_ERROR: Self = Self(*b"42803");
    pub const DATATYPE_MISMATCH: Self = Self(*b"42804");
    pub const WRONG_OBJECT_TYPE: Self = Self(*b"42809");
    pub const CANNOT_COERCE: Self = Self(*b"42846");
    pub const UNDEFINED_FUNCTION: Self = Self(*b"42883");
    pub const RESERVED_NAME: Self = Self(*b"42939");
    pub const UNDEFINED_TABLE: Self = Self(*b"42P01");
    pub const UNDEFINED_PARAMETER: Self = Self(*b"42P02");
    pub const AMBIGUOUS_PARAMETER: Self = Self(*b"42P08");
    pub const INVALID_COLUMN_REFERENCE: Self = Self(*b"42P10");
    pub const WINDOWING_ERROR: Self = Self(*b"42P20");
    pub const DUPLICATE_CURSOR: Self = Self(*b"42P03");
    pub const DUPLICATE_PREPARED_STATEMENT: Self = Self(*b"42P05");
    pub const DUPLICATE_SCHEMA: Self = Self(*b"42P06");
    pub const DUPLICATE_TABLE: Self = Self(*b"42P07");
    pub const INVALID_TABLE_DEFINITION: Self = Self(*b"42P16");
    pub const INVALID_OBJECT_DEFINITION: Self = Self(*b"42P17");
    pub const INSUFFICIENT_RESOURCES: Self = Self(*b"53000");
    pub const DISK_FULL: Self = Self(*b"53100");
    pub const OUT_OF_MEMORY: Self = Self(*b"53200");
    pub const TOO_MANY_CONNECTIONS: Self = Self(*b"53300");
    pub const CONFIGURATION_LIMIT_EXCEEDED: Self = Self(*b"53400");
    pub const PROGRAM_LIMIT_EXCEEDED: Self = Self(*b"54000");
    pub const STATEMENT_TOO_COMPLEX: Self = Self(*b"54001");
    pub const NOT_IN_PREREQUISITE_STATE: Self = Self(*b"55000");
    pub const OBJECT_IN_USE: Self = Self(*b"55006");
    pub const QUERY_CANCELED: Self = Self(*b"57014");
    pub const ADMIN_SHUTDOWN: Self = Self(*b"57P01");
    pub const CANNOT_CONNECT_NOW: Self = Self(*b"57P03");
    pub const SYSTEM_ERROR: Self = Self(*b"58000");
    pub const IO_ERROR: Self = Self(*b"58030");
    pub const UNDEFINED_FILE: Self = Self(*b"58P01");
    pub const DUPLICATE_FILE: Self = Self(*b"58P02");
    pub const INTERNAL_ERROR: Self = Self(*b"XX000");
    pub const DATA_CORRUPTED: Self = Self(*b"XX001");

    /// Of a read or a write that failed for this `cause`.
    pub fn of_io(cause: &io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DISK_FULL,
            _ => Self::IO_ERROR,
        }
    }

    pub fn parse(code: &str) -> Option<Self> {
        code.as_bytes().try_into().ok().filter(|_| code.is_ascii()).map(Self)
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl std::fmt::Debug for SqlState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}

/// `error`, what caused it, and so on.
pub fn causes<'a>(
    error: &'a (dyn std::error::Error + 'static),
) -> impl Iterator<Item = &'a (dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error), |cause| cause.source())
}
