//! Equality deletes, which name rows by their keys. The coordinator reads the keys of each data file that
//! one applies to, once for each version of the table. The rows are then deleted by position, as any others.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use arrow::row::{RowConverter, SortField};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::{StreamExt, TryStreamExt};
use iceberg::scan::{FileScanTask, FileScanTaskDeleteFile};
use iceberg::spec::DataContentType;
use itertools::Itertools;
use pivotwell_dialect::to_error;
use pivotwell_executor::cast::cast;
use pivotwell_executor::file_types::fits;
use pivotwell_formats::scan::{Files, Kept, Scan, ScanExec, Source, Stored};
use pivotwell_protocol::{Bytes, Error, File, FileRows, Result, Rows, SqlState};
use pivotwell_runtime::exec::Exec;
use roaring::RoaringTreemap;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore};

use super::deletes::COMPACT;
use super::{Version, columns};
use crate::tables::access::Places;
use crate::tables::apart;

const FILES_AT_ONCE: usize = 4;
/// Of the keys that one version deletes, as they are held.
const MOST_KEY_BYTES: usize = 256 << 20;
const BYTES_A_KEY: usize = 96;
/// Of the data files that one query has to search.
const MOST_SEARCHED_ROWS: u64 = 1_000_000_000;

/// By the location of the data file.
#[derive(Default)]
pub struct Cache(Mutex<HashMap<String, RoaringTreemap>>);

/// The deleted values of some columns.
struct Keys {
    columns: SchemaRef,
    converter: RowConverter,
    /// With the numbers of the delete files that have each.
    deleted: HashMap<Box<[u8]>, Vec<usize>>,
}

fn deletes_of(task: &FileScanTask) -> impl Iterator<Item = &FileScanTaskDeleteFile> + Clone {
    task.deletes().iter().filter(|it| it.file_type == DataContentType::EqualityDeletes)
}

impl Cache {
    /// For each task and its file, the positions of the rows that are deleted so.
    pub(super) async fn of(
        &self,
        tasks: &[FileScanTask],
        files: &[File],
        version: &Version,
        places: &Arc<Places>,
    ) -> Result<Vec<RoaringTreemap>> {
        if tasks.iter().all(|it| deletes_of(it).next().is_none()) {
            return Ok(vec![RoaringTreemap::new(); tasks.len()]);
        }
        let mut known = self.0.lock().await;
        let unknown = tasks.iter().zip(files).filter(|(task, file)| {
            deletes_of(task).next().is_some() && !known.contains_key(&file.location)
        });
        let unknown = unknown.collect_vec();
        if unknown.iter().filter_map(|it| it.0.record_count()).sum::<u64>() > MOST_SEARCHED_ROWS {
            return Err(too_many("apply to too many rows"));
        }
        let deletes = unknown.iter().flat_map(|it| deletes_of(it.0));
        let deletes = deletes.unique_by(|it| &it.file_path).collect_vec();
        let numbers: HashMap<_, _> = deletes.iter().map(|it| &it.file_path).zip(0..).collect();
        let keys = Arc::new(read_keys(&deletes, version, places).await?);
        let searches = unknown.iter().map(|&(task, file)| {
            let applying = deletes_of(task).map(|it| numbers[&it.file_path]).collect();
            let kinds = deletes_of(task).map(ids).unique().collect();
            apart(search(file.clone(), keys.clone(), kinds, applying, places.clone()))
        });
        let mut found = futures::stream::iter(searches.collect_vec()).buffered(FILES_AT_ONCE);
        for (_, file) in &unknown {
            known.extend(found.try_next().await?.map(|it| (file.location.clone(), it)));
        }
        Ok(files.iter().map(|it| known.get(&it.location).cloned().unwrap_or_default()).collect())
    }
}

fn ids(file: &FileScanTaskDeleteFile) -> Vec<i32> {
    file.equality_ids.iter().flatten().copied().sorted().collect()
}

/// By the ids of their columns.
async fn read_keys(
    deletes: &[&FileScanTaskDeleteFile],
    version: &Version,
    places: &Arc<Places>,
) -> Result<HashMap<Vec<i32>, Keys>> {
    let (mut all, mut bytes, mut reads) = (HashMap::new(), 0, Vec::new());
    for delete in deletes {
        let columns = columns::by_ids(&ids(delete), &version.schema, &version.metadata);
        let columns = columns.map_err(|it| it.with_detail(format!("See {}.", delete.file_path)))?;
        let file = File {
            location: places.allowed_location(&delete.file_path)?,
            size: Bytes(delete.file_size_in_bytes),
            nominal_rows: delete.record_count.map(Rows),
            ..File::default()
        };
        let keys = Keys::new(columns.clone())?;
        all.entry(ids(delete)).or_insert(Keys::new(columns)?);
        let places = places.clone();
        reads.push(apart(async move {
            let (mut read, mut bytes) = (Vec::<Box<[u8]>>::new(), 0);
            let keep = |key: &[u8]| {
                read.push(key.into());
                check_room(&mut bytes, key)
            };
            keys.visit(file, places, keep).await.map(|()| read)
        }));
    }
    let mut reads = futures::stream::iter(reads).buffered(FILES_AT_ONCE);
    for (number, delete) in deletes.iter().enumerate() {
        let keys = all.get_mut(&ids(delete)).ok_or_else(|| Error::internal("keys are gone"))?;
        for key in reads.try_next().await?.unwrap_or_default() {
            check_room(&mut bytes, &key)?;
            keys.deleted.entry(key).or_default().push(number);
        }
    }
    Ok(all)
}

fn check_room(bytes: &mut usize, key: &[u8]) -> Result<()> {
    *bytes += key.len() + BYTES_A_KEY;
    if *bytes > MOST_KEY_BYTES { Err(too_many("have too many keys")) } else { Ok(()) }
}

/// The rows of `file` that the delete files with these numbers name, by one of the `kinds` of keys.
async fn search(
    file: File,
    keys: Arc<HashMap<Vec<i32>, Keys>>,
    kinds: Vec<Vec<i32>>,
    applying: HashSet<usize>,
    places: Arc<Places>,
) -> Result<RoaringTreemap> {
    let mut found = RoaringTreemap::new();
    for keys in kinds.iter().map(|it| &keys[it]) {
        let mut position = 0;
        let test = |key: &[u8]| {
            if keys.deleted.get(key).is_some_and(|it| it.iter().any(|it| applying.contains(it))) {
                found.insert(position);
            }
            position += 1;
            Ok(())
        };
        keys.visit(file.clone(), places.clone(), test).await?;
    }
    Ok(found)
}

impl Keys {
    fn new(columns: SchemaRef) -> Result<Self> {
        let types = columns.fields().iter().map(|it| SortField::new(it.data_type().clone()));
        let converter = RowConverter::new(types.collect()).map_err(Error::internal)?;
        Ok(Self { columns, converter, deleted: HashMap::new() })
    }

    /// Shows `see` the key of each row of a file, in order. Two that are NULL are equal.
    async fn visit(
        &self,
        file: File,
        places: Arc<Places>,
        mut see: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (context, columns) = (Arc::new(TaskContext::default()), self.columns.clone());
        let kept = Kept::new(MemoryConsumer::new("keys").register(context.memory_pool()), 0);
        let bare = columns.fields().iter().map(|it| (**it).clone().with_metadata(HashMap::new()));
        let rows = file.nominal_rows.unwrap_or_default().max(Rows(1));
        let file = Arc::new(File { nominal_rows: Some(rows), ..file });
        let scan = Scan {
            fields: Arc::new(Schema::new(bare.collect_vec())),
            output: (0..columns.fields().len()).collect(),
            source: Source::Parquet {
                files: Arc::new(Files::new(vec![places], Handle::current(), 0, kept)),
                stored: Arc::new(Stored { table: columns.clone(), columns, fits, cast }),
                decoders: Arc::new(Semaphore::new(1)),
            },
            position_field: None,
            pieces: vec![FileRows { file, rows: 0..rows.0, file_position: 0 }],
            sample: None,
            filters: Vec::new(),
            decodes_rejected_rows: false,
            runtime_filters: Vec::new(),
            scanned: Arc::default(),
        };
        let mut batches =
            ScanExec::try_new(scan).and_then(|it| it.run(context)).map_err(to_error)?;
        while let Some(batch) = batches.try_next().await.map_err(to_error)? {
            let keys = self.converter.convert_columns(batch.columns()).map_err(Error::internal)?;
            keys.iter().try_for_each(|key| see(key.as_ref()))?;
        }
        Ok(())
    }
}

fn too_many(what: &str) -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("its equality deletes {what}"))
        .with_hint(COMPACT)
}
