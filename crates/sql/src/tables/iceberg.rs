//! Iceberg tables, read through a REST catalog. The `iceberg` crate reads the metadata and plans
//! the files, and our own scan reads them.
//!
//! - A query asks the catalog once, and all of its scans read that snapshot.
//! - What cannot be read rightly is refused by name, and never left out.
//! - Every file, of metadata or of data, must be under an allowed path.

mod columns;
mod deletes;
mod predicate;
mod storage;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::Expr;
use futures::TryStreamExt;
use iceberg::expr::Predicate;
use iceberg::scan::FileScanTask;
use iceberg::spec::{DataFileFormat, SnapshotRef};
use iceberg::table::Table;
use iceberg::{Catalog, CatalogBuilder, ErrorKind, TableIdent};
use iceberg_catalog_rest::{RestCatalog, RestCatalogBuilder};
use parking_lot::Mutex;
use pivotwell_catalog::{Statistics, TableDefinition};
use pivotwell_protocol::{Bytes, Error, File, Format, Iceberg, Result, Rows, SqlState, causes};

use super::access::Place;
use super::listing::{Lister, Pruned, Selection};
use crate::statistics;

const CATALOG_TIMEOUT: Duration = Duration::from_secs(20);
const CATALOG_TRIES: u32 = 4;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const MANIFESTS_AT_ONCE: usize = 64;

/// The catalog's properties that come from the coordinator's environment.
const SECRETS: [(&str, &str); 4] = [
    ("token", "PIVOTWELL_ICEBERG_TOKEN"),
    ("credential", "PIVOTWELL_ICEBERG_CREDENTIAL"),
    ("oauth2-server-uri", "PIVOTWELL_ICEBERG_OAUTH2_SERVER_URI"),
    ("scope", "PIVOTWELL_ICEBERG_SCOPE"),
];

/// What is kept between queries: the login, and what has been read of the latest version.
#[derive(Default)]
pub struct Loaded {
    catalog: Mutex<Option<Arc<RestCatalog>>>,
    version: Mutex<Option<Arc<Version>>>,
}

/// The table as one file of metadata describes it. It holds the manifests that have been read.
struct Version {
    table: Table,
    deletes: deletes::Cache,
}

/// The table as one query sees it.
pub struct Snapshot {
    version: Arc<Version>,
    /// `None` if nothing has been written yet.
    snapshot: Option<SnapshotRef>,
    schema: iceberg::spec::SchemaRef,
}

/// Gives a new table its columns.
pub async fn define(table: &mut TableDefinition, lister: &Lister) -> Result<Statistics> {
    if !table.schema.fields().is_empty() {
        return Err(Error::unsupported("a list of columns for an Iceberg table")
            .with_hint("Leave it out. The columns are always those in the Iceberg catalog."));
    }
    let snapshot = Snapshot::load(table, lister).await?;
    table.schema = snapshot.columns();
    let rows = snapshot.tasks(None).await?.iter().filter_map(FileScanTask::record_count).sum();
    let value_bytes = table.schema.fields().iter().map(|_| Bytes(0));
    Ok(statistics::from_footers(&table.schema, Rows(rows), value_bytes))
}

impl Snapshot {
    pub async fn load(definition: &TableDefinition, lister: &Lister) -> Result<Self> {
        let Format::Iceberg(name) = &definition.format else {
            return Err(Error::internal("a table is not Iceberg's"));
        };
        let url = lister.places.catalog(&definition.location)?;
        let table = ask_catalog(&url, name, lister).await?;
        let mut latest = lister.remembered.iceberg.version.lock();
        let version = match latest.take().filter(|it| it.table.metadata() == table.metadata()) {
            Some(same) => same,
            None => Arc::new(Version { table, deletes: deletes::Cache::default() }),
        };
        *latest = Some(version.clone());
        let metadata = version.table.metadata();
        let (snapshot, schema) = match name.snapshot {
            None => (metadata.current_snapshot().cloned(), metadata.current_schema().clone()),
            Some(id) => {
                let message = format!("{} has no snapshot {id}", name.table);
                let gone = || Error::new(SqlState::UNDEFINED_OBJECT, message);
                let snapshot = metadata.snapshot_by_id(id).ok_or_else(gone)?;
                (Some(snapshot.clone()), snapshot.schema(metadata).map_err(unreadable)?)
            }
        };
        columns::check(&schema, metadata)?;
        Ok(Self { version, snapshot, schema })
    }

    pub fn columns(&self) -> SchemaRef {
        columns::of(&self.schema)
    }

    /// The columns, with what a worker needs to find them in a file.
    pub fn columns_with_ids(&self) -> Result<SchemaRef> {
        columns::with_ids(&self.schema, self.version.table.metadata())
    }

    /// What its summary says, if anything.
    pub fn total(&self, of: &str) -> Option<u64> {
        let Some(snapshot) = &self.snapshot else { return Some(0) };
        snapshot.summary().additional_properties.get(&format!("total-{of}"))?.parse().ok()
    }

    pub async fn select(&self, filters: &[Expr], lister: &Lister) -> Result<Selection> {
        let Some(snapshot) = &self.snapshot else { return Ok(Selection::default()) };
        let metadata = self.version.table.metadata();
        let written_as = snapshot.schema(metadata).map_err(unreadable)?;
        let predicate = predicate::of(filters, &self.schema, &written_as, metadata);
        let narrowed = predicate.is_some();
        let tasks = self.tasks(predicate).await?;
        let deleted = self.version.deletes.of(&tasks, &lister.places).await?;
        let files = tasks.iter().zip(deleted).map(|(task, deleted)| {
            let location = match lister.places.locate(task.data_file_path())? {
                Place::Local(path) => Place::Local(lister.places.allowed.resolve(&path)?),
                object => object,
            };
            Ok(File {
                location: location.to_string(),
                size: Bytes(task.file_size_in_bytes()),
                nominal_rows: task.record_count().map(Rows),
                constants: columns::constants(task, &self.schema)?,
                deleted,
                ..File::default()
            })
        });
        let files = files.collect::<Result<Vec<_>>>()?;
        let rows: u64 = tasks.iter().filter_map(FileScanTask::record_count).sum();
        let pruned = match self.total("records") {
            Some(total) if !narrowed || rows >= total => Pruned::No,
            Some(total) => Pruned::ToShare(rows as f64 / total as f64),
            None if narrowed => Pruned::ToShare(1.0),
            None => Pruned::No,
        };
        if pruned == Pruned::No {
            lister.remember_all(&files);
        }
        let read = lister.remembered.footers.read_new(&files, &lister.places).await?;
        let files = lister.remembered.footers.measure(files, read);
        Ok(Selection { files: Arc::new(files), pruned })
    }

    /// The files that may have rows for which `predicate` holds, in the order of their names.
    async fn tasks(&self, predicate: Option<Predicate>) -> Result<Vec<FileScanTask>> {
        let Some(snapshot) = &self.snapshot else { return Ok(Vec::new()) };
        let scan = self.version.table.scan().snapshot_id(snapshot.snapshot_id()).select_empty();
        let scan = predicate.into_iter().fold(scan, |scan, predicate| scan.with_filter(predicate));
        let scan = scan.with_concurrency_limit(MANIFESTS_AT_ONCE).build().map_err(unreadable)?;
        let planned = scan.plan_files().await.map_err(unreadable)?;
        let mut tasks: Vec<_> = planned.try_collect().await.map_err(unreadable)?;
        tasks.sort_unstable_by(|a, b| a.data_file_path().cmp(b.data_file_path()));
        for task in &tasks {
            let what = match task.data_file_format() {
                _ if task.key_metadata().is_some() => "encryption".to_owned(),
                DataFileFormat::Parquet => continue,
                other => format!("data in the format {other}"),
            };
            return Err(
                Error::unsupported(what).with_detail(format!("See {}.", task.data_file_path()))
            );
        }
        tasks.iter().flat_map(FileScanTask::deletes).try_for_each(deletes::check)?;
        Ok(tasks)
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Snapshot").field(&self.snapshot.as_ref().map(|it| it.snapshot_id())).finish()
    }
}

/// Each try after the first logs in anew, since a token expires.
async fn ask_catalog(url: &str, name: &Iceberg, lister: &Lister) -> Result<Table> {
    let identifier = TableIdent::from_strs(name.table.split('.')).map_err(unreadable)?;
    let kept = &lister.remembered.iceberg.catalog;
    let mut tries = 0;
    loop {
        let known = kept.lock().clone();
        let catalog = match known {
            Some(catalog) => catalog,
            None => Arc::new(connect(url, name, lister).await?),
        };
        let answer = tokio::time::timeout(CATALOG_TIMEOUT, catalog.load_table(&identifier)).await;
        *kept.lock() = matches!(answer, Ok(Ok(_))).then_some(catalog);
        tries += 1;
        match answer {
            Ok(Ok(table)) => return Ok(table),
            Ok(Err(cause)) if cause.kind() == ErrorKind::TableNotFound => {
                let message = format!("the Iceberg catalog {url} has no table {}", name.table);
                return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
            }
            Ok(Err(cause)) if tries == CATALOG_TRIES => return Err(unanswered(url, &cause)),
            Ok(Err(_)) => tokio::time::sleep(FIRST_PAUSE * (1 << tries)).await,
            Err(_) => {
                let message = format!("the Iceberg catalog {url} does not answer");
                return Err(Error::new(SqlState::IO_ERROR, message));
            }
        }
    }
}

async fn connect(url: &str, name: &Iceberg, lister: &Lister) -> Result<RestCatalog> {
    let secrets = SECRETS.iter().map(|(key, variable)| (*key, std::env::var(variable).ok()));
    let given = [("uri", Some(url.to_owned())), ("warehouse", name.warehouse.clone())];
    let properties = secrets.chain(given).filter_map(|(key, it)| Some((key.to_owned(), it?)));
    let builder = RestCatalogBuilder::default()
        .with_storage_factory(Arc::new(storage::ReadOnly::new(&lister.places)));
    let catalog = builder.load("rest", properties.collect::<HashMap<_, _>>()).await;
    catalog.map_err(|cause| unanswered(url, &cause))
}

/// Only the status is shown of the catalog's answer, since the rest may hold credentials.
fn unanswered(url: &str, cause: &iceberg::Error) -> Error {
    let text = cause.to_string();
    let after = |label| text.split_once(label).and_then(|(_, rest)| rest.split([',', '}']).next());
    let status = after("status: ").or_else(|| after("code: ")).map(str::trim);
    let detail = status.map_or(format!("{}.", cause.message()), |it| format!("It answered {it}."));
    let error = match status.and_then(|status| status.get(..3)) {
        Some("401" | "403" | "419") => Error::new(
            SqlState::INSUFFICIENT_PRIVILEGE,
            format!("the Iceberg catalog {url} denied access"),
        )
        .with_hint(
            "Give the coordinators PIVOTWELL_ICEBERG_TOKEN or PIVOTWELL_ICEBERG_CREDENTIAL.",
        ),
        _ => Error::new(SqlState::IO_ERROR, format!("could not ask the Iceberg catalog {url}")),
    };
    error.with_detail(detail)
}

/// Our own error, if it was a read of ours that failed.
fn unreadable(cause: iceberg::Error) -> Error {
    causes(&cause).find_map(storage::own_error).unwrap_or_else(|| {
        Error::new(SqlState::DATA_CORRUPTED, "its Iceberg metadata makes no sense")
            .with_detail(cause.to_string())
    })
}
