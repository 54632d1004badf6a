//! What Parquet files' footers say, cut down to what planning needs, and remembered between queries.
//!
//! A plan is made from a bounded number of footers, however many files there are. The other files
//! are given a nominal count of rows, which the workers scale to the true one.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::task::Poll;

use arrow::datatypes::{FieldRef, SchemaRef};
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, PageIndexPolicy, ParquetMetaData};
use parquet::file::statistics::Statistics;
use pivotwell_containment::{Breach, Sandbox};
use pivotwell_formats::footer;
use pivotwell_formats::scan::Partition;
use pivotwell_formats::storage::{self, FooterError, is_in_bucket};
use pivotwell_formats::write::value_bytes;
use pivotwell_protocol::{Bytes, Error, File, Result, Rows, SqlState, Zone};
use pivotwell_runtime::zones;
use pivotwell_snapshot::{
    FieldIds, FileShape, RowGroup, SECTIONS_OF_A_LISTED_FILE, SECTIONS_OF_A_STORED_FILE,
    TableSnapshot,
};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::access::Places;
use super::hive;
use super::listing::Selection;

/// How many footers a query waits for, of local files and of far ones.
const MOST_NEAR: usize = 4096;
const MOST_FAR: usize = 256;
/// Where there are more, those of so many files tell the rows in a byte of the others.
const SAMPLE: usize = 32;
/// Such a file is cut into several slices, which should end where its row groups do.
const LARGE_FILE: Bytes = Bytes::mib(16);
/// Decoding a footer may take the first, and so much more for each byte of its file, up to the last.
const LEAST_MEMORY: Bytes = Bytes::mib(64);
const MEMORY_A_BYTE: u64 = 64;
const MOST_MEMORY: Bytes = Bytes::mib(512);
/// Footers that take no more than this are decoded side by side.
const USUAL_MEMORY: Bytes = Bytes::mib(16);
const MOST_SHAPE_BYTES: usize = 512 << 20;
/// Of each table: all its files, and a few sets of partitions.
const SELECTIONS_KEPT: usize = 4;
/// As many as PostgreSQL's protocol can count. Columns are looked up by name, one by one.
const MOST_COLUMNS: usize = i16::MAX as usize;

pub struct Footer {
    pub file: Arc<File>,
    shape: KeptShape,
    /// In the file's own types.
    pub schema: SchemaRef,
    /// See [`footer::meant_as_clocks`].
    pub schema_of_clocks: Option<SchemaRef>,
    /// The columns that its folders name too.
    pub partitions: Vec<(String, Partition)>,
    /// For each field, the bytes of its values once decoded, as nearly as the footer tells.
    pub field_bytes: Vec<Bytes>,
    /// The fields with timestamps that are not known to lie in the years that nanoseconds reach.
    pub beyond_nanoseconds: Vec<usize>,
}

/// A footer whose row groups have yet to be packed into its shape.
struct DecodedFooter {
    footer: Footer,
    row_groups: Vec<(Rows, Bytes)>,
    zones: Vec<Zone>,
}

/// A file of a listing.
pub struct MeasuredFile {
    pub file: Arc<File>,
    measure: Measure,
}

enum Measure {
    Read(Arc<Footer>),
    /// The file then has nominal rows.
    Guessed(RowGroup),
}

/// Those of one table's files that have been read.
#[derive(Default)]
pub struct Footers {
    known: Mutex<HashMap<String, Arc<Footer>>>,
    /// Fingerprints of the files whose footers or headers were read for their columns, and not kept.
    seen: Mutex<HashSet<u64>>,
    /// The ids under which the bounds of all these files have their columns.
    fields: Arc<Mutex<FieldIds>>,
    /// Queries share these for as long as they find the same files. The last that was used is first.
    selections: Mutex<VecDeque<Selection>>,
}

impl Footers {
    /// The footers that are worth waiting for, of those of `files` that are not known.
    pub async fn read_new(&self, files: &[File], places: &Arc<Places>) -> Result<Vec<Arc<Footer>>> {
        let chosen = {
            let known = self.known.lock();
            let unknown: Vec<_> = files.iter().filter(|it| of(&known, it).is_none()).collect();
            worth_reading(unknown, files)
        };
        self.read_all(chosen, places).await
    }

    /// In the order of `files`. The work ends at the first error, or when nobody waits for it.
    ///
    /// A few bytes of a footer can stand for very many: each column has a copy of its groups' names. So
    /// footers are decoded side by side in little memory, and those that prove large one after another.
    pub async fn read_all(
        &self,
        files: Vec<File>,
        places: &Arc<Places>,
    ) -> Result<Vec<Arc<Footer>>> {
        let abandoned = CancellationToken::new();
        let _on_leaving = abandoned.clone().drop_guard();
        let (places, fields) = (places.clone(), self.fields.clone());
        let reader = Arc::new(Reader { places, fields, abandoned, kept: Mutex::default() });
        let usual: Vec<_> = if files.iter().all(|file| is_in_bucket(&file.location)) {
            let reads = files.iter().map(|file| reader.clone().unless_large(file.clone()).boxed());
            futures::stream::iter(reads.collect_vec()).buffered(MOST_FAR).try_collect().await?
        } else {
            let (reader, files, runtime) = (reader.clone(), files.clone(), Handle::current());
            let read = move |file| runtime.block_on(reader.clone().unless_large(file));
            let reading = move || files.into_par_iter().map(read).collect::<Result<_>>();
            tokio::task::spawn_blocking(reading).await.map_err(Error::internal)??
        };
        let mut footers = Vec::new();
        for (file, footer) in files.into_iter().zip(usual) {
            footers.push(match footer {
                Some(footer) => footer,
                None => reader.clone().alone(file).await?,
            });
        }
        Ok(footers)
    }

    /// Remembers the footers that were `read`, and gives each file its rows, in the same order.
    pub fn measure(&self, files: Vec<File>, read: Vec<Arc<Footer>>) -> Vec<MeasuredFile> {
        let mut known = self.known.lock();
        known.extend(read.into_iter().map(|footer| (footer.file.location.clone(), footer)));
        let footers: Vec<_> = files.iter().map(|file| of(&known, file).cloned()).collect();
        drop(known);
        let density = Density::of(footers.iter().flatten());
        let listed = files.into_iter().zip(footers).map(|(file, footer)| match footer {
            Some(footer) => footer.list(file),
            None => density.list(file),
        });
        listed.collect()
    }

    /// All of these files, in this order.
    pub fn select(&self, files: &[&MeasuredFile]) -> Selection {
        let has_same_files = |selection: &Selection| {
            let (tree, wanted) = (selection.files.files(), files.iter().map(|it| Some(&it.file)));
            tree.summary().files == files.len() as u64
                && tree.iter().map(|it| it.listed()).eq(wanted)
        };
        let recent = self.selections.lock().clone();
        let selection = recent.into_iter().find(has_same_files).unwrap_or_else(|| {
            let shaped = files.iter().map(|MeasuredFile { file, measure }| match measure {
                Measure::Read(footer) => (file.clone(), footer.shape.0.clone()),
                Measure::Guessed(guess) => (file.clone(), FileShape::new([guess.clone()], 1)),
            });
            let fields = self.fields.lock().clone();
            Selection::listed(TableSnapshot::of_shapes(shaped.collect(), fields))
        });
        let digest = |it: &Selection| it.files.files().summary().digest;
        let mut recent = self.selections.lock();
        recent.retain(|other| digest(other) != digest(&selection));
        recent.push_front(selection.clone());
        recent.truncate(SELECTIONS_KEPT);
        selection
    }

    pub fn add(&self, footers: Vec<Arc<Footer>>) {
        self.known.lock().extend(footers.into_iter().map(|it| (it.file.location.clone(), it)));
    }

    /// Those that may have columns which their table lacks.
    pub fn unseen<'a>(&self, files: impl Iterator<Item = &'a File>) -> Vec<&'a File> {
        let (known, seen) = (self.known.lock(), self.seen.lock());
        files.filter(|it| of(&known, it).is_none() && !seen.contains(&fingerprint(it))).collect()
    }

    pub fn note_seen<'a>(&self, files: impl Iterator<Item = &'a File>) {
        self.seen.lock().extend(files.map(fingerprint));
    }

    /// Forgets the files that are not among `all`, once they are many.
    pub fn retain(&self, all: &[File]) {
        let (mut known, mut seen) = (self.known.lock(), self.seen.lock());
        let most = all.len() + all.len() / 8;
        if known.len() > most {
            let all: HashSet<_> = all.iter().map(|file| &file.location).collect();
            known.retain(|location, _| all.contains(location));
        }
        if seen.len() > most {
            *seen = all.iter().map(fingerprint).filter(|it| seen.contains(it)).collect();
        }
    }
}

fn fingerprint(file: &File) -> u64 {
    let version = (&file.location, file.size.0, file.modified_ns, &file.tag, file.generation);
    BuildHasherDefault::<DefaultHasher>::default().hash_one(version)
}

fn of<'a>(known: &'a HashMap<String, Arc<Footer>>, file: &File) -> Option<&'a Arc<Footer>> {
    let version = |file: &File| (file.size, file.modified_ns, file.generation);
    known
        .get(&file.location)
        .filter(|it| version(&it.file) == version(file) && it.file.tag == file.tag)
}

fn worth_reading<'a>(mut unknown: Vec<&'a File>, all: &'a [File]) -> Vec<File> {
    let is_far = unknown.first().is_some_and(|file| is_in_bucket(&file.location));
    let most = if is_far { MOST_FAR } else { MOST_NEAR };
    if unknown.len() > most {
        let wanted = SAMPLE.saturating_sub(all.len() - unknown.len());
        // If columns have been added, it has them.
        let newest =
            all.iter().max_by_key(|file| file.modified_ns).filter(|it| unknown.contains(it));
        let sample: Vec<_> = (0..wanted).map(|at| unknown[at * unknown.len() / wanted]).collect();
        unknown.retain(|file| file.size >= LARGE_FILE);
        unknown.sort_by_key(|file| std::cmp::Reverse(file.size));
        let chosen =
            newest.into_iter().chain(sample).chain(unknown).unique_by(|file| &file.location);
        unknown = chosen.take(most).collect();
    }
    unknown.into_iter().cloned().collect()
}

/// Reads the footers of one statement.
struct Reader {
    places: Arc<Places>,
    fields: Arc<Mutex<FieldIds>>,
    abandoned: CancellationToken,
    /// The distinct schemas so far, and the bytes of all that is kept but zones.
    kept: Mutex<(HashSet<SchemaRef>, usize)>,
}

impl Reader {
    async fn unless_large(self: Arc<Self>, file: File) -> Result<Option<Arc<Footer>>> {
        match self.within(USUAL_MEMORY, file).await {
            Err(error) if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => Ok(None),
            usual => self.keep(usual?).map(Some),
        }
    }

    /// Always on the same thread, since the allocator gives what one has freed only slowly to others.
    async fn alone(self: Arc<Self>, file: File) -> Result<Arc<Footer>> {
        static THREAD: LazyLock<Result<ThreadPool>> = LazyLock::new(|| {
            ThreadPoolBuilder::new().num_threads(1).build().map_err(Error::internal)
        });
        let memory = file.size.0.saturating_mul(MEMORY_A_BYTE).saturating_add(LEAST_MEMORY.0);
        let read =
            async move { self.keep(self.within(Bytes(memory).min(MOST_MEMORY), file).await?) };
        let ((read, footer), runtime) = (read.remote_handle(), Handle::current());
        THREAD.as_ref().map_err(Error::clone)?.spawn(move || runtime.block_on(read));
        footer.await
    }

    async fn within(&self, memory: Bytes, file: File) -> Result<DecodedFooter> {
        let read = DecodedFooter::read(memory, file, self.places.clone());
        self.abandoned.run_until_cancelled(read).await.unwrap_or_else(|| Err(Error::cancelled()))
    }

    /// Thousands of files have the same schema, and one copy serves them all.
    fn keep(&self, decoded: DecodedFooter) -> Result<Arc<Footer>> {
        let DecodedFooter { mut footer, row_groups, zones } = decoded;
        let known = self.fields.lock().clone();
        let field_of = |key| known.get(key).or_else(|| Some(self.fields.lock().get_or_add(key)));
        footer.shape = KeptShape::new(|| RowGroup::from_zones(&row_groups, &zones, field_of));
        let (schemas, bytes) = &mut *self.kept.lock();
        for schema in footer.schema_of_clocks.iter_mut().chain([&mut footer.schema]) {
            match schemas.get(schema) {
                Some(same) => *schema = Arc::clone(same),
                None => {
                    *bytes += schema.fields().size();
                    schemas.insert(Arc::clone(schema));
                }
            }
        }
        *bytes += size_of_val(&row_groups[..]) + size_of_val(&footer.field_bytes[..]);
        if *bytes as u64 <= MOST_MEMORY.0 {
            return Ok(Arc::new(footer));
        }
        let detail = format!("With those of the other files, it would take over {MOST_MEMORY}.");
        Err(too_large(footer.location(), &detail))
    }
}

/// The bounds of single row groups only save work, and are most of what is kept of a footer. So the
/// process keeps only so many, and beyond that a few sections of each file.
#[derive(Default)]
struct KeptShape(FileShape);

static SHAPE_BYTES: AtomicUsize = AtomicUsize::new(0);

impl KeptShape {
    fn new<I: Iterator<Item = RowGroup>>(groups: impl Fn() -> I) -> Self {
        let mut shape = FileShape::new(groups(), SECTIONS_OF_A_LISTED_FILE);
        if SHAPE_BYTES.load(Relaxed) + shape.heap_bytes() > MOST_SHAPE_BYTES {
            shape = FileShape::new(groups(), SECTIONS_OF_A_STORED_FILE);
        }
        SHAPE_BYTES.fetch_add(shape.heap_bytes(), Relaxed);
        Self(shape)
    }
}

impl Drop for KeptShape {
    fn drop(&mut self) {
        SHAPE_BYTES.fetch_sub(self.0.heap_bytes(), Relaxed);
    }
}

impl DecodedFooter {
    async fn read(memory: Bytes, file: File, places: Arc<Places>) -> Result<Self> {
        let location = file.location.clone();
        let sandbox = Sandbox::new(Some(memory.0 as usize));
        let mut decoding = Self::decode(file, places).boxed();
        let poll = |context: &mut std::task::Context<'_>| match sandbox
            .enter(|| decoding.poll_unpin(context))
        {
            // The refusal may have been caught, and taken for damage.
            Ok(polled) => polled.map(|footer| sandbox.take_breach().map_or(Ok(footer), Err)),
            Err(breach) => Poll::Ready(Err(breach)),
        };
        std::future::poll_fn(poll).await.map_err(|breach| match breach {
            Breach::Memory { .. } => too_large(&location, &format!("It would take over {memory}.")),
            other => other.to_error(),
        })?
    }

    async fn decode(file: File, places: Arc<Places>) -> Result<Self> {
        let file = Arc::new(File { nominal_rows: None, ..file });
        let ranges = places.open(&file)?;
        let read =
            storage::read_footer(&*ranges, &file, PageIndexPolicy::Skip, Default::default()).await;
        let (metadata, tail) = read.map_err(|error| match error {
            FooterError::Unreadable(failure) => storage::to_error(failure),
            FooterError::Corrupt(cause) => corrupt(&file, &cause),
        })?;
        let digest = || Self::digest(file.clone(), metadata);
        let footer = std::panic::catch_unwind(std::panic::AssertUnwindSafe(digest))
            .map_err(|_| corrupt(&file, &"its footer makes no sense"))??;
        if !tail.is_empty() {
            places.tails.keep(&file, &tail);
        }
        Ok(footer)
    }

    fn digest(file: Arc<File>, metadata: ParquetMetaData) -> Result<Self> {
        if metadata.file_metadata().schema_descr().root_schema().get_fields().len() > MOST_COLUMNS {
            return Err(too_large(&file.location, &format!("It has over {MOST_COLUMNS} columns.")));
        }
        let loaded = footer::interpret(metadata).map_err(|cause| match cause {
            ParquetError::NYI(what) => Error::unsupported(format!("{what} in {}", file.location)),
            other => corrupt(&file, &other),
        })?;
        let row_groups = row_groups(loaded.metadata())
            .ok_or_else(|| corrupt(&file, &"its footer has a negative count"))?;
        let footer = Footer {
            shape: KeptShape::default(),
            schema: footer::meant(&loaded),
            schema_of_clocks: footer::meant_as_clocks(&loaded),
            partitions: partitions(&file, &loaded),
            field_bytes: value_bytes(loaded.metadata()),
            beyond_nanoseconds: beyond_nanoseconds(loaded.metadata()),
            file,
        };
        Ok(Self { footer, row_groups, zones: zones::of_footer(loaded.metadata(), loaded.schema()) })
    }
}

impl Footer {
    pub fn location(&self) -> &str {
        &self.file.location
    }

    pub fn rows(&self) -> Rows {
        self.shape.0.rows()
    }

    fn list(self: Arc<Self>, file: File) -> MeasuredFile {
        let file = File { nominal_rows: None, ..file };
        let file = if file == *self.file { self.file.clone() } else { Arc::new(file) };
        MeasuredFile { file, measure: Measure::Read(self) }
    }
}

/// What a byte of a table's files holds, going by those whose footers are known.
pub struct Density {
    pub rows: f64,
    uncompressed_bytes: f64,
}

impl Density {
    pub fn of<'a>(footers: impl Iterator<Item = &'a Arc<Footer>>) -> Self {
        let (mut size, mut rows, mut bytes) = (0.0, 0.0, 0.0);
        for footer in footers {
            size += footer.file.size.0 as f64;
            rows += footer.rows().0 as f64;
            bytes += footer.shape.0.decoded_size().0 as f64;
        }
        Self { rows: rows / size.max(1.0), uncompressed_bytes: bytes / size.max(1.0) }
    }

    /// It has at least one nominal row, or nobody would open it.
    fn list(&self, mut file: File) -> MeasuredFile {
        let size = file.size.0 as f64;
        let rows =
            file.nominal_rows.unwrap_or(Rows((size * self.rows).round() as u64)).max(Rows(1));
        file.nominal_rows = Some(rows);
        let decoded_size = Bytes((size * self.uncompressed_bytes) as u64);
        let guess = RowGroup { rows, decoded_size, ..RowGroup::default() };
        MeasuredFile { file: Arc::new(file), measure: Measure::Guessed(guess) }
    }
}

fn partitions(file: &File, footer: &ArrowReaderMetadata) -> Vec<(String, Partition)> {
    let columns = footer.schema().fields();
    let partition = |(root, column): (usize, &FieldRef)| {
        let folder = hive::named_by(column.name(), file.constants.iter().map(|it| &it.0))?;
        let (_, text) = file.constants.iter().find(|it| it.0 == *folder)?;
        let is_meant = hive::named_by(folder, columns.iter().map(|it| it.name()))? == column.name();
        (is_meant && !column.data_type().is_null())
            .then(|| (column.name().clone(), Partition::of(text.as_deref(), footer, Some(root))))
    };
    match file.constants.is_empty() {
        true => Vec::new(),
        false => columns.iter().enumerate().filter_map(partition).collect(),
    }
}

fn row_groups(metadata: &ParquetMetaData) -> Option<Vec<(Rows, Bytes)>> {
    let sizes = metadata.row_groups().iter().map(|group| {
        let bytes: i64 = group.columns().iter().map(|chunk| chunk.uncompressed_size()).sum();
        Some((Rows(group.num_rows().try_into().ok()?), Bytes(bytes.try_into().ok()?)))
    });
    sizes.collect()
}

fn beyond_nanoseconds(metadata: &ParquetMetaData) -> Vec<usize> {
    let is_beyond = |chunk: &ColumnChunkMetaData| {
        let column = chunk.column_descr();
        let nanoseconds = match (column.logical_type_ref(), column.converted_type()) {
            (Some(LogicalType::Timestamp(it)), _) if it.unit == TimeUnit::MILLIS => 1_000_000,
            (Some(LogicalType::Timestamp(it)), _) if it.unit == TimeUnit::MICROS => 1_000,
            (_, ConvertedType::TIMESTAMP_MILLIS) => 1_000_000,
            (_, ConvertedType::TIMESTAMP_MICROS) => 1_000,
            _ => return false,
        };
        let Some(Statistics::Int64(bounds)) = chunk.statistics() else {
            return chunk.num_values() > 0;
        };
        let fits =
            |bound: Option<&i64>| bound.is_some_and(|it| it.checked_mul(nanoseconds).is_some());
        let is_all_null = bounds.null_count_opt() == Some(chunk.num_values() as u64);
        !(is_all_null || (fits(bounds.min_opt()) && fits(bounds.max_opt())))
    };
    let chunks = metadata.row_groups().iter().flat_map(|it| it.columns().iter().enumerate());
    let leaves = metadata.file_metadata().schema_descr();
    chunks
        .filter(|it| is_beyond(it.1))
        .map(|it| leaves.get_column_root_idx(it.0))
        .unique()
        .collect()
}

fn too_large(location: &str, detail: &str) -> Error {
    let message = format!("the footer of {location} is too large");
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_detail(detail)
}

fn corrupt(file: &File, cause: &dyn std::fmt::Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("{} is not a valid Parquet file", file.location))
        .with_detail(cause.to_string())
        .with_hint(
            "Replace or remove the file. While a file is being written, give it a name that \
             starts with \".\" or \"_\".",
        )
}
