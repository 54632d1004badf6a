//! DataFusion's errors, worded and coded as PostgreSQL's.
//!
//! An [`Error`] of ours anywhere in the chain of causes comes out unchanged.

mod wording;

use std::error::Error as StdError;
use std::sync::Arc;

use datafusion::arrow::error::ArrowError;
use datafusion::common::{Column, DataFusionError, SchemaError};
use datafusion::sql::sqlparser::parser::ParserError;
use pivotwell_protocol::{Error, Failure, SqlState};

/// DataFusion and Arrow tell most errors apart only by their words. Only a message's first words
/// are theirs for certain, since a user's value can follow, so nothing later may decide.
const OPENINGS: &[(SqlState, &[&str])] = &[
    (SqlState::DIVISION_BY_ZERO, &["divide by zero", "division by zero"]),
    (
        SqlState::UNDEFINED_FUNCTION,
        &[
            "invalid function",
            "no function matches",
            "table function",
            "function '",
            "function except",
            "failed to coerce arguments",
        ],
    ),
    (SqlState::INVALID_PARAMETER_VALUE, &["step can't be 0"]),
    (SqlState::INVALID_TEXT_REPRESENTATION, &["cannot cast string", "error parsing"]),
    (
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
        &[
            "can't cast value",
            "cannot cast to decimal",
            "cannot convert",
            "date arithmetic overflow",
            "decimal overflow",
            "overflow",
            "parse decimal overflow",
            "signed integer overflow",
            "is too large to store",
            "is too small to store",
        ],
    ),
    (SqlState::SUBSTRING_ERROR, &["negative count not allowed", "negative substring length"]),
    (SqlState::INVALID_PARAMETER_VALUE, &["field position must not be zero"]),
    (SqlState::GROUPING_ERROR, &["column in ", "having clause references"]),
    (
        SqlState::DATATYPE_MISMATCH,
        &["cannot coerce", "cannot infer common", "failed to coerce", "there isn't a common type"],
    ),
];

/// What comes first where one error has been worded into another.
const WRAPPINGS: [&str; 3] = ["error during planning: ", "execution error: ", "internal error: "];

/// Gives an error its SQLSTATE, a message without DataFusion's prefixes, and a hint if one helps.
pub fn to_error(error: DataFusionError) -> Error {
    translate(&error)
}

pub(crate) fn translate(error: &DataFusionError) -> Error {
    use DataFusionError as E;
    match error {
        E::Context(_, cause) => translate(cause),
        E::Diagnostic(diagnostic, cause) => {
            let error = translate(cause);
            let marked = diagnostic.span.and_then(|span| position(span.start.column));
            Error { position: error.position.or(marked), ..error }
        }
        E::Shared(cause) => translate(cause),
        E::Collection(errors) if !errors.is_empty() => translate(&errors[0]),
        E::External(cause) => from_cause(cause.as_ref()),
        E::ArrowError(cause, _) => from_arrow(cause),
        E::SQL(cause, _) => from_parser(cause),
        E::SchemaError(cause, _) => from_schema(cause),
        E::Plan(message) => from_planning(message),
        E::Execution(message) => by_opening(message, SqlState::DATA_EXCEPTION),
        E::NotImplemented(message) => Error::new(SqlState::FEATURE_NOT_SUPPORTED, message),
        E::Configuration(message) => Error::new(SqlState::INVALID_PARAMETER_VALUE, message),
        E::ResourcesExhausted(message) => Error::new(SqlState::OUT_OF_MEMORY, message),
        E::ParquetError(cause) => Error::new(SqlState::DATA_CORRUPTED, cause.to_string()),
        E::ObjectStore(cause) => Error::new(SqlState::IO_ERROR, cause.to_string()),
        E::IoError(cause) => from_io(cause),
        E::Internal(message) => match message.split_once(" failed to match any signature") {
            Some((function, _)) if function.starts_with("Function '") => {
                let message = format!("{} takes no such arguments", function.to_lowercase());
                Error::new(SqlState::UNDEFINED_FUNCTION, message)
                    .with_hint("Check their number, or add casts.")
            }
            _ => from_internal(message),
        },
        other => Error::internal(other),
    }
}

/// DataFusion's functions report some bad arguments as bugs of their own.
fn from_internal(message: &str) -> Error {
    if let Some(cast) = message.strip_prefix("could not cast array of type List(") {
        let given = cast.split_once(" to arrow_array").map_or(cast, |(given, _)| given);
        Error::new(SqlState::DATATYPE_MISMATCH, "the function takes no array of arrays")
            .with_detail(format!("Its elements are of the type List({given}."))
    } else if message.starts_with("array_resize: failed to convert size") {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, "the size of an array cannot be negative")
    } else {
        Error::internal(message)
    }
}

fn from_cause(outermost: &(dyn StdError + 'static)) -> Error {
    let known = std::iter::successors(Some(outermost), |&cause| cause.source()).find_map(|cause| {
        let shared = cause.downcast_ref::<Arc<DataFusionError>>().map(Arc::as_ref);
        (cause.downcast_ref::<Error>().cloned())
            .or_else(|| match cause.downcast_ref()? {
                Failure::Query(error)
                | Failure::Worker(error)
                | Failure::Outgrown(error)
                | Failure::NoSpace(error) => Some(error.clone()),
                _ => None,
            })
            .or_else(|| cause.downcast_ref().or(shared).map(translate))
            .or_else(|| cause.downcast_ref().map(from_arrow))
            .or_else(|| cause.downcast_ref().map(from_io))
    });
    known.unwrap_or_else(|| by_opening(&outermost.to_string(), SqlState::DATA_EXCEPTION))
}

fn from_io(error: &std::io::Error) -> Error {
    let state = match error.kind() {
        std::io::ErrorKind::NotFound => SqlState::UNDEFINED_FILE,
        std::io::ErrorKind::StorageFull => SqlState::DISK_FULL,
        _ => SqlState::IO_ERROR,
    };
    Error::new(state, error.to_string())
}

fn from_arrow(error: &ArrowError) -> Error {
    use ArrowError as E;
    match error {
        E::ExternalError(cause) => from_cause(cause.as_ref()),
        E::DivideByZero => division_by_zero(),
        E::ArithmeticOverflow(detail) => {
            Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "numeric value out of range")
                .with_detail(detail)
        }
        E::CastError(message) | E::ParseError(message) => {
            by_opening(message, SqlState::INVALID_TEXT_REPRESENTATION)
        }
        E::ComputeError(message) | E::InvalidArgumentError(message) => {
            by_opening(message, SqlState::DATA_EXCEPTION)
        }
        E::NotYetImplemented(message) => Error::new(SqlState::FEATURE_NOT_SUPPORTED, message),
        E::MemoryError(message) => Error::new(SqlState::OUT_OF_MEMORY, message),
        E::ParquetError(message) => Error::new(SqlState::DATA_CORRUPTED, message),
        E::IoError(_, cause) => from_io(cause),
        other => Error::internal(other),
    }
}

/// Tokens are located as if their text were one line. Column 0 is nowhere.
pub(crate) fn position(column: u64) -> Option<u32> {
    column.try_into().ok().filter(|column| *column > 0)
}

fn from_parser(error: &ParserError) -> Error {
    match error {
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            let (message, column) =
                message.rsplit_once(" at Line: 1, Column: ").unwrap_or((message, ""));
            let error = Error::new(SqlState::SYNTAX_ERROR, format!("syntax error: {message}"));
            Error { position: column.parse().ok().and_then(position), ..error }
        }
        ParserError::RecursionLimitExceeded => crate::limits::too_deep(),
    }
}

fn from_schema(error: &SchemaError) -> Error {
    let ambiguous = |name: &str| {
        Error::new(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))
            .with_hint("Qualify it with its table, or give the tables or columns distinct aliases.")
    };
    match error {
        SchemaError::AmbiguousReference { field } => ambiguous(&field.flat_name()),
        SchemaError::DuplicateQualifiedField { qualifier, name } => {
            ambiguous(&format!("{qualifier}.{name}"))
        }
        SchemaError::DuplicateUnqualifiedField { name } => ambiguous(name),
        SchemaError::FieldNotFound { field, valid_fields } => unknown_column(field, valid_fields),
    }
}

fn unknown_column(column: &Column, known: &[Column]) -> Error {
    use datafusion::common::utils::datafusion_strsim::levenshtein;
    let message = format!("column \"{}\" does not exist", column.flat_name());
    let position = column.spans().first().and_then(|span| position(span.start.column));
    let error = Error { position, ..Error::new(SqlState::UNDEFINED_COLUMN, message) };
    let wanted = column.name.to_lowercase();
    let distances =
        known.iter().map(|other| (levenshtein(&wanted, &other.name.to_lowercase()), other));
    match distances.min_by_key(|(distance, _)| *distance) {
        Some((distance, nearest)) if distance <= 3.min(wanted.len() / 2) => error.with_hint(
            format!("Perhaps you meant to reference the column {}.", nearest.quoted_flat_name()),
        ),
        _ => error,
    }
}

fn from_planning(message: &str) -> Error {
    let field =
        message.strip_prefix("Field ").and_then(|it| it.strip_suffix(" not found in struct"));
    if let Some(field) = field {
        return Error::new(SqlState::UNDEFINED_COLUMN, format!("field \"{field}\" does not exist"));
    }
    let missing = message.strip_prefix("table '").and_then(|rest| rest.strip_suffix("' not found"));
    let Some(table) = missing else {
        return by_opening(message, SqlState::SYNTAX_OR_ACCESS_RULE);
    };
    let table = table.trim_start_matches(&format!("{}.", crate::CATALOG));
    let table = table.trim_start_matches(&format!("{}.", crate::SCHEMA));
    Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{table}\" does not exist"))
        .with_hint("SELECT name FROM system.tables lists the tables.")
}

fn by_opening(message: &str, otherwise: SqlState) -> Error {
    let lower = message.to_lowercase();
    let opening =
        WRAPPINGS.iter().fold(&*lower, |rest, wrapping| rest.trim_start_matches(wrapping));
    // Arrow begins with the number that does not fit.
    let opening = opening.trim_start_matches(|it: char| it.is_ascii_digit() || "-. ".contains(it));
    let found = OPENINGS.iter().find(|(_, known)| known.iter().any(|it| opening.starts_with(it)));
    let state = found.map_or(otherwise, |(state, _)| *state);
    if let Some((message, hint)) = wording::in_sql(message) {
        return hint.into_iter().fold(Error::new(state, message), Error::with_hint);
    }
    match message.trim().split_once('\n') {
        Some((first, rest)) => Error::new(state, first).with_hint(rest.trim()),
        None => Error::new(state, message.trim()),
    }
}

pub(crate) fn division_by_zero() -> Error {
    Error::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

pub(crate) fn out_of_range(type_name: &str) -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{type_name} out of range"))
}

/// Carries an error through DataFusion, for [`to_error`] to find.
pub fn raise(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}
