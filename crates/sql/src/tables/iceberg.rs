//! Iceberg tables, read and [written](target) through a REST catalog. The `iceberg` crate reads the metadata and plans
//! the files, and our own scan reads them.
//!
//! - A query asks the catalog once, and all of its scans read that snapshot.
//! - What cannot be read rightly is refused by name, and never left out.
//! - Every file, of metadata or of data, must be under an allowed path.

mod arrival;
mod attached;
mod columns;
mod commit;
mod data_files;
mod definition;
mod deletes;
mod equality;
mod extents;
mod login;
mod normal_form;
mod predicate;
mod rest;
mod storage;
mod target;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::Expr;
use futures::TryStreamExt;
use iceberg::expr::Predicate;
use iceberg::io::FileIOBuilder;
use iceberg::scan::FileScanTask;
use iceberg::spec::{DataFileFormat, SnapshotRef, TableMetadataRef};
use iceberg::table::Table;
use iceberg::{Runtime, TableIdent};
use itertools::izip;
use parking_lot::Mutex;
use pivotwell_catalog::{Statistics, TableDefinition};
use pivotwell_protocol::{Bytes, Error, File, Format, Iceberg, Result, Rows, SqlState, causes};
use tokio::sync::OnceCell;

pub use self::attached::CatalogListing;
pub use self::commit::IcebergWrite;
pub use self::definition::NewIcebergTable;
use self::extents::Extents;
pub use self::login::reserve_token_file;
use self::normal_form::NormalForm;
pub use self::rest::RestCatalogs;
use self::rest::TablePath;
pub use self::target::{IcebergTarget, PartitionKey};
use super::access::Places;
use super::deletion_vector;
use super::listing::{Lister, Pruned, Selection};
use super::listing_room::FileTally;
use super::reserve::Reserve;
use crate::statistics;

const MANIFESTS_AT_ONCE: usize = 64;

/// What is kept between queries: what has been read of the latest version.
#[derive(Default)]
pub struct Loaded {
    version: Mutex<Option<Arc<Version>>>,
}

/// The table as one file of metadata describes it, at the snapshot that its definition asks for.
struct Version {
    metadata: TableMetadataRef,
    schema: iceberg::spec::SchemaRef,
    form: Arc<NormalForm>,
    /// With the table in its normal form, which holds the manifests that have been read. `None` if
    /// nothing has been written yet.
    snapshot: Option<(SnapshotRef, Table)>,
    deletes: deletes::Cache,
    equality_deletes: equality::Cache,
    extents: Arc<Extents>,
    /// Set once the manifest list has been read, and found fit. Says whether its bounds may rule out files.
    may_prune: OnceCell<bool>,
}

impl Version {
    fn of(metadata: TableMetadataRef, name: &Iceberg, places: &Arc<Places>) -> Result<Self> {
        let (snapshot, schema) = match name.snapshot {
            None => (metadata.current_snapshot(), metadata.current_schema().clone()),
            Some(id) => {
                let message = format!("{} has no snapshot {id}", name.table);
                let gone = || Error::new(SqlState::UNDEFINED_OBJECT, message);
                let snapshot = metadata.snapshot_by_id(id).ok_or_else(gone)?;
                (Some(snapshot), snapshot.schema(&metadata).map_err(unreadable)?)
            }
        };
        columns::check(&schema)?;
        let form = Arc::new(NormalForm::of(&metadata, &schema));
        let (extents, reserve) = (Arc::<Extents>::default(), Reserve::default());
        let in_normal_form = |snapshot: &SnapshotRef| {
            if snapshot.encryption_key_id().is_some() {
                return Err(Error::unsupported("encryption"));
            }
            let storage = Arc::new(storage::ReadOnly::new(
                places,
                form.clone(),
                extents.clone(),
                reserve.clone(),
            ));
            let restated = Table::builder()
                .metadata(form.table(&metadata, snapshot).map_err(|it| nonsense(&*it))?)
                .identifier(TableIdent::from_strs(name.table.split('.')).map_err(unreadable)?)
                .file_io(FileIOBuilder::new(storage).build())
                .runtime(Runtime::try_current().map_err(Error::internal)?);
            Ok((snapshot.clone(), restated.build().map_err(unreadable)?))
        };
        let snapshot = snapshot.map(in_normal_form).transpose()?;
        let (deletes, may_prune) = (deletes::Cache::new(reserve), OnceCell::new());
        let equality_deletes = equality::Cache::default();
        Ok(Self { metadata, schema, form, snapshot, deletes, equality_deletes, extents, may_prune })
    }
}

/// The table as one query sees it.
pub struct Snapshot(Arc<Version>);

/// Gives a new table its columns.
pub async fn define(table: &mut TableDefinition, lister: &Lister) -> Result<Statistics> {
    if !table.schema.fields().is_empty() {
        return Err(Error::unsupported("a list of columns for an Iceberg table")
            .with_hint("Leave it out. The columns are always those in the Iceberg catalog."));
    }
    let snapshot = Snapshot::load(table, lister).await?;
    table.schema = snapshot.columns();
    let tasks = lister.in_room(|tally| snapshot.tasks(None, tally)).await?;
    let rows = tasks.iter().filter_map(FileScanTask::record_count).sum();
    let value_bytes = table.schema.fields().iter().map(|_| Bytes(0));
    Ok(statistics::from_footers(&table.schema, Rows(rows), value_bytes))
}

impl Snapshot {
    pub async fn load(definition: &TableDefinition, lister: &Lister) -> Result<Self> {
        let Format::Iceberg(name) = &definition.format else {
            return Err(Error::internal("a table is not Iceberg's"));
        };
        let catalog =
            lister.rest_catalogs.get(&definition.location, &name.warehouse, &lister.places)?;
        let path = TablePath::of(name)?;
        let metadata = Arc::new(catalog.load(&path).await?.ok_or_else(|| catalog.no_table(&path))?);
        let mut latest = lister.remembered.iceberg.version.lock();
        let version = match latest.take().filter(|it| it.metadata == metadata) {
            Some(same) => same,
            None => Arc::new(Version::of(metadata, name, &lister.places)?),
        };
        *latest = Some(version.clone());
        Ok(Self(version))
    }

    pub fn columns(&self) -> SchemaRef {
        columns::of(&self.0.schema)
    }

    /// False if another table has taken the name of an attached `table`.
    pub fn is_of(&self, table: &TableDefinition) -> bool {
        arrival::is_described_by(table, &self.0.metadata)
    }

    /// The columns, with what a worker needs to find them in a file.
    pub fn columns_with_ids(&self) -> Result<SchemaRef> {
        columns::with_ids(&self.0.schema, &self.0.metadata)
    }

    /// What its summary says, if anything.
    pub fn total(&self, of: &str) -> Option<u64> {
        let Some((snapshot, _)) = &self.0.snapshot else { return Some(0) };
        snapshot.summary().additional_properties.get(&format!("total-{of}"))?.parse().ok()
    }

    /// The format's first version does not tell when a file was added, so any commit may have.
    fn generation(&self, task: &FileScanTask) -> u64 {
        let added = task.data_sequence_number().filter(|it| *it > 0);
        let snapshot = self.0.snapshot.as_ref().map(|(it, _)| it.snapshot_id());
        let when = (self.0.metadata.uuid(), added.or(snapshot));
        BuildHasherDefault::<DefaultHasher>::default().hash_one(when)
    }

    pub async fn select(&self, filters: &[Expr], lister: &Lister) -> Result<Selection> {
        if self.0.snapshot.is_none() {
            return Ok(Selection::default());
        }
        let predicate = predicate::of(filters, &self.0.schema, &self.0.form, &self.0.metadata);
        let narrowed = predicate.is_some();
        let tasks = lister.in_room(|tally| self.tasks(predicate.clone(), tally)).await?;
        let files = tasks.iter().map(|task| {
            Ok(File {
                location: lister.places.allowed_location(task.data_file_path())?,
                size: Bytes(task.file_size_in_bytes()),
                generation: self.generation(task),
                nominal_rows: task.record_count().map(Rows),
                constants: columns::constants(task, &self.0.schema),
                ..File::default()
            })
        });
        let mut files = files.collect::<Result<Vec<_>>>()?;
        let by_position = self.0.deletes.of(&tasks, &lister.places).await?;
        let by_key = self.0.equality_deletes.of(&tasks, &files, &self.0, &lister.places).await?;
        for (file, by_position, by_key) in izip!(&mut files, by_position, by_key) {
            file.deleted = deletion_vector::for_file(&(by_position | by_key))?;
        }
        let rows: u64 = tasks.iter().filter_map(FileScanTask::record_count).sum();
        // Scans share a list that is whole, so only the lack of a predicate may say that it is.
        let pruned = match self.total("records") {
            _ if !narrowed => Pruned::No,
            Some(total) if rows < total => Pruned::ToShare(rows as f64 / total as f64),
            _ => Pruned::ToShare(1.0),
        };
        if pruned == Pruned::No {
            lister.remember_all(&files);
        }
        let read = lister.remembered.footers.read_new(&files, &lister.places).await?;
        let files = lister.remembered.footers.measure(files, read);
        Ok(Selection { pruned, ..lister.remembered.footers.select(&Vec::from_iter(&files)) })
    }

    /// The files that may have rows for which `predicate` holds, in the order of their names.
    async fn tasks(
        &self,
        predicate: Option<Predicate>,
        tally: Arc<FileTally>,
    ) -> Result<Vec<FileScanTask>> {
        let Some((snapshot, table)) = &self.0.snapshot else { return Ok(Vec::new()) };
        let check = || async {
            let list = table.manifest_list_reader(snapshot).load().await.map_err(unreadable)?;
            self.0.extents.learn(&list, snapshot).map_err(|cause| nonsense(&*cause))?;
            extents::check_list(&list, snapshot, &self.0.metadata, table).await?;
            deletes::check_global(&self.0.metadata, &list, table).await?;
            Result::<_>::Ok(!storage::has_absurd_partitions(&list, table.metadata()))
        };
        let may_prune = *self.0.may_prune.get_or_try_init(check).await?;
        let predicate = predicate.filter(|_| may_prune);
        let scan = table.scan().snapshot_id(snapshot.snapshot_id()).select_empty();
        let scan = predicate.into_iter().fold(scan, |scan, predicate| scan.with_filter(predicate));
        let scan = scan.with_concurrency_limit(MANIFESTS_AT_ONCE).build().map_err(unreadable)?;
        let planned = scan.plan_files().await.map_err(unreadable)?;
        let counted = |task| std::future::ready(tally.add(1).map(|()| task));
        let mut tasks: Vec<_> = planned.map_err(unreadable).and_then(counted).try_collect().await?;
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
        f.debug_tuple("Snapshot")
            .field(&self.0.snapshot.as_ref().map(|it| it.0.snapshot_id()))
            .finish()
    }
}

/// Our own error, if it was a read of ours that failed.
fn unreadable(cause: iceberg::Error) -> Error {
    causes(&cause).find_map(storage::own_error).unwrap_or_else(|| nonsense(&cause))
}

fn nonsense(cause: &dyn std::error::Error) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, "its Iceberg metadata makes no sense")
        .with_detail(cause.to_string())
}
