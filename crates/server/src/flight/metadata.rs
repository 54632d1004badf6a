//! The commands by which tools browse: each is its own ticket, and its answer is one batch.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::{SqlInfoDataBuilder, XdbcTypeInfo, XdbcTypeInfoDataBuilder};
use arrow_flight::sql::{
    Command, CommandGetSqlInfo, CommandGetXdbcTypeInfo, Nullable, Searchable, SqlInfo,
    SqlSupportedCaseSensitivity, SqlSupportedTransaction, XdbcDataType,
};
use pivotwell_dialect::CATALOG;
use pivotwell_protocol::{Error, Identity, Result};
use pivotwell_sql::tables::Tables;

use super::pages::client_schema;
use pivotwell_coordinator::session::ArrowNumeric;
use pivotwell_coordinator::session::{Engine, Relation};

const TABLE: &str = "TABLE";
const VIEW: &str = "VIEW";

pub async fn answer(
    engine: &Arc<Engine>,
    tables: &Tables,
    reader: &Identity,
    numeric: ArrowNumeric,
    command: Command,
) -> Result<RecordBatch> {
    let batch = match command {
        Command::CommandGetCatalogs(command) => {
            let mut rows = command.into_builder();
            rows.append(CATALOG);
            rows.build()
        }
        Command::CommandGetDbSchemas(command) => {
            let schemas = engine.listing(tables, reader).await?.schemas;
            let mut rows = command.into_builder();
            schemas.iter().for_each(|schema| rows.append(CATALOG, schema));
            rows.build()
        }
        Command::CommandGetTables(command) => {
            let mut rows = command.into_builder();
            for it in engine.listing(tables, reader).await?.relations {
                let (kind, columns) = (if it.is_view { VIEW } else { TABLE }, &it.columns);
                rows.append(CATALOG, it.schema, it.name, kind, &client_schema(columns, numeric))
                    .map_err(Error::internal)?;
            }
            rows.build()
        }
        Command::CommandGetTableTypes(command) => {
            let mut rows = command.into_builder();
            [TABLE, VIEW].into_iter().for_each(|kind| rows.append(kind));
            rows.build()
        }
        Command::CommandGetSqlInfo(command) => sql_info(command),
        Command::CommandGetXdbcTypeInfo(command) => types(command),
        Command::CommandGetPrimaryKeys(asked) => {
            let is_asked = |it: &Relation| {
                it.name == asked.table
                    && asked.db_schema.as_ref().is_none_or(|schema| *schema == it.schema)
                    && asked.catalog.as_ref().is_none_or(|catalog| catalog == CATALOG)
            };
            primary_keys(
                engine.listing(tables, reader).await?.relations.into_iter().filter(is_asked),
            )
        }
        Command::CommandGetImportedKeys(_)
        | Command::CommandGetExportedKeys(_)
        | Command::CommandGetCrossReference(_) => Ok(no_foreign_keys()),
        other => {
            return Err(Error::unsupported(
                other.type_url().rsplit('.').next().unwrap_or_default(),
            ));
        }
    };
    batch.map_err(Error::internal)
}

fn sql_info(command: CommandGetSqlInfo) -> Result<RecordBatch, FlightError> {
    use SqlInfo::*;
    let mut info = SqlInfoDataBuilder::new();
    for (name, text) in [
        (FlightSqlServerName, "Pivotwell"),
        (FlightSqlServerVersion, env!("CARGO_PKG_VERSION")),
        (FlightSqlServerArrowVersion, arrow::ARROW_VERSION),
        (SqlIdentifierQuoteChar, "\""),
        (SqlSearchStringEscape, "\\"),
    ] {
        info.append(name, text);
    }
    for name in [
        FlightSqlServerSql,
        FlightSqlServerCancel,
        FlightSqlServerBulkIngestion,
        FlightSqlServerIngestTransactionsSupported,
        SqlDdlTable,
        SqlSupportsColumnAliasing,
    ] {
        info.append(name, true);
    }
    for name in [
        FlightSqlServerReadOnly,
        FlightSqlServerSubstrait,
        SqlDdlCatalog,
        SqlDdlSchema,
        SqlAllTablesAreSelectable,
    ] {
        info.append(name, false);
    }
    for (name, number) in [
        (FlightSqlServerTransaction, SqlSupportedTransaction::Transaction as i32),
        (SqlIdentifierCase, SqlSupportedCaseSensitivity::SqlCaseSensitivityLowercase as i32),
        (SqlNullOrdering, arrow_flight::sql::SqlNullOrdering::SqlNullsSortedHigh as i32),
    ] {
        info.append(name, number);
    }
    command.into_builder(&info.build()?).build()
}

fn types(command: CommandGetXdbcTypeInfo) -> Result<RecordBatch, FlightError> {
    use XdbcDataType::*;
    let mut types = XdbcTypeInfoDataBuilder::new();
    for (name, data_type, column_size) in [
        ("BOOLEAN", XdbcBit, Some(1)),
        ("SMALLINT", XdbcSmallint, Some(5)),
        ("INTEGER", XdbcInteger, Some(10)),
        ("BIGINT", XdbcBigint, Some(19)),
        ("REAL", XdbcReal, Some(7)),
        ("DOUBLE PRECISION", XdbcDouble, Some(15)),
        ("NUMERIC", XdbcDecimal, Some(38)),
        ("TEXT", XdbcVarchar, None),
        ("BYTEA", XdbcVarbinary, None),
        ("DATE", XdbcDate, None),
        ("TIME", XdbcTime, None),
        ("TIMESTAMP", XdbcTimestamp, None),
        ("INTERVAL", XdbcInterval, None),
    ] {
        let quote = column_size.is_none().then(|| "'".to_owned());
        types.append(XdbcTypeInfo {
            type_name: name.into(),
            data_type,
            sql_data_type: data_type,
            column_size,
            literal_prefix: quote.clone(),
            literal_suffix: quote,
            nullable: Nullable::NullabilityNullable,
            case_sensitive: data_type == XdbcVarchar,
            searchable: Searchable::Full,
            ..XdbcTypeInfo::default()
        });
    }
    command.into_builder(&types.build()?).build()
}

fn primary_keys(tables: impl Iterator<Item = Relation>) -> Result<RecordBatch, FlightError> {
    let (mut texts, mut sequence) = (Vec::new(), Vec::new());
    for table in tables {
        for (&at, place) in table.primary_key.iter().zip(1..) {
            let column = table.columns.field(at).name();
            let key = table.key_name.clone().unwrap_or_else(|| format!("{}_pkey", table.name));
            texts.push([CATALOG, &table.schema, &table.name, column, &key].map(str::to_owned));
            sequence.push(place);
        }
    }
    let text = |at: usize| -> ArrayRef {
        Arc::new(StringArray::from_iter_values(texts.iter().map(|row| &row[at])))
    };
    let sequence = Arc::new(Int32Array::from(sequence));
    let columns = vec![text(0), text(1), text(2), text(3), sequence, text(4)];
    let schema = Schema::new(vec![
        Field::new("catalog_name", DataType::Utf8, true),
        Field::new("db_schema_name", DataType::Utf8, true),
        Field::new("table_name", DataType::Utf8, false),
        Field::new("column_name", DataType::Utf8, false),
        Field::new("key_sequence", DataType::Int32, false),
        Field::new("key_name", DataType::Utf8, true),
    ]);
    Ok(RecordBatch::try_new(schema.into(), columns)?)
}

fn no_foreign_keys() -> RecordBatch {
    let names = [("catalog", true), ("db_schema", true), ("table", false), ("column", false)];
    let side = |side| {
        names.map(|(name, nullable)| {
            Field::new(format!("{side}_{name}_name"), DataType::Utf8, nullable)
        })
    };
    let rest = [
        Field::new("key_sequence", DataType::Int32, false),
        Field::new("fk_key_name", DataType::Utf8, true),
        Field::new("pk_key_name", DataType::Utf8, true),
        Field::new("update_rule", DataType::UInt8, false),
        Field::new("delete_rule", DataType::UInt8, false),
    ];
    no_rows(side("pk").into_iter().chain(side("fk")).chain(rest).collect())
}

fn no_rows(columns: Vec<Field>) -> RecordBatch {
    RecordBatch::new_empty(Arc::new(Schema::new(columns)))
}
