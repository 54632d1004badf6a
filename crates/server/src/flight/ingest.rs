//! Bulk ingestion: a `CREATE TABLE` if the client asks for one, and a `COPY` of its batches, in one transaction.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow_flight::FlightData;
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::memory::{Meter, bounded};
use pivotwell_coordinator::pg_types::postgres_type;
use pivotwell_coordinator::session::{Part, TextRows};
use pivotwell_dialect::{CATALOG, quote_identifier};
use pivotwell_protocol::{Error, Result, SqlState};

use super::contract::malformed;
use super::incoming::Allowance;
use super::parameters::{BatchReader, unless_panicking};

/// So many threads convert the rows of one client, each about so many bytes of Arrow at a time.
const CONVERSIONS_AT_ONCE: usize = 4;
const CONVERSION_BYTES: usize = 512 << 10;

pub struct Ingestion {
    /// Its last statement is the `COPY`.
    pub sql: String,
    pub columns: SchemaRef,
    pub parts: BoxStream<'static, Result<Part>>,
}

impl Ingestion {
    /// Reads the `messages` up to their schema.
    pub async fn begin(
        command: &CommandStatementIngest,
        mut messages: BoxStream<'static, Result<FlightData>>,
        (allowance, meter): (Arc<Allowance>, Meter),
    ) -> Result<Self> {
        let mut reader = BatchReader::default();
        let (sql, columns) = loop {
            let message =
                messages.try_next().await?.ok_or_else(|| malformed("it has no schema"))?;
            unless_panicking(|| reader.read(&message))?;
            if let Some(schema) = &reader.schema {
                break (statements(command, schema)?, schema.clone());
            }
        };
        let slices = messages.map(move |message| {
            let message = message?;
            allowance.release_read_messages();
            let batch = bounded(|| unless_panicking(|| reader.read(&message)))?;
            let rows = batch.as_ref().map_or(0, |it| it.num_rows());
            // Columns of NULLs take no room, however many rows they claim.
            let step = (CONVERSION_BYTES / (message.data_body.len() / rows.max(1)).max(8)).max(1);
            let slice =
                move |from: usize| Some(Ok(batch.as_ref()?.slice(from, step.min(rows - from))));
            Result::<_>::Ok(stream::iter((0..rows).step_by(step).filter_map(slice)))
        });
        let converting = slices.try_flatten().map_ok(move |rows| {
            let (meter, mut text) = (meter.clone(), TextRows::default());
            blocking(move || meter.convert(|| text.push_batch(&rows)).map(|_| text.finish()))
        });
        let converted = converting.try_buffered(CONVERSIONS_AT_ONCE);
        let parts = converted.map_ok(|parts| stream::iter(parts.into_iter().map(Ok))).try_flatten();
        Ok(Self { sql, columns, parts: parts.boxed() })
    }
}

fn statements(command: &CommandStatementIngest, schema: &Schema) -> Result<String> {
    use {TableExistsOption as IfExists, TableNotExistOption as IfMissing};
    if let Some(option) = command.options.keys().next() {
        return Err(Error::unsupported(format!("the option \"{option}\" for an ingestion")));
    }
    if let Some(other) = command.catalog.as_ref().filter(|it| !it.is_empty() && *it != CATALOG) {
        let message = format!("database \"{other}\" does not exist");
        return Err(Error::new(SqlState::INVALID_CATALOG_NAME, message));
    }
    let named = command.schema.as_deref().filter(|it| !it.is_empty());
    let path =
        named.or(command.temporary.then_some("pg_temp")).into_iter().chain([&*command.table]);
    let table = path.map(quote_identifier).collect::<Vec<_>>().join(".");
    let list = |item: fn(&Field) -> String| {
        schema.fields().iter().map(|it| item(it)).collect::<Vec<_>>().join(", ")
    };
    let columns =
        list(|it| format!("{} {}", quote_identifier(it.name()), column_type(it.data_type())));
    let create = if command.temporary { "CREATE TEMPORARY TABLE" } else { "CREATE TABLE" };
    let options = command.table_definition_options.unwrap_or_default();
    let definition = match (options.if_not_exist(), options.if_exists()) {
        (IfMissing::Fail, IfExists::Append) => String::new(),
        (IfMissing::Fail, IfExists::Replace) => {
            format!("DROP TABLE {table}; {create} {table} ({columns});")
        }
        (IfMissing::Create, IfExists::Fail) => format!("{create} {table} ({columns});"),
        (IfMissing::Create, IfExists::Append) => {
            format!("{create} IF NOT EXISTS {table} ({columns});")
        }
        (IfMissing::Create, IfExists::Replace) => {
            format!("DROP TABLE IF EXISTS {table}; {create} {table} ({columns});")
        }
        _ => return Err(malformed("it does not say whether to create, append or replace")),
    };
    Ok(format!("{definition} COPY {table} ({}) FROM STDIN", list(|it| quote_identifier(it.name()))))
}

fn column_type(sent: &DataType) -> String {
    use DataType::{Decimal32, Decimal64, Decimal128, Decimal256};
    match sent {
        Decimal32(digits, scale)
        | Decimal64(digits, scale)
        | Decimal128(digits, scale)
        | Decimal256(digits, scale) => format!("numeric({digits}, {scale})"),
        other => {
            let own = postgres_type(other);
            own.name().strip_prefix('_').map_or(own.name().into(), |item| format!("{item}[]"))
        }
    }
}
