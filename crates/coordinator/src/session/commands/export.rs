//! Runs `COPY … TO` a file or a folder.
//!
//! A folder is written by the workers, a file for each slice. One file is written here, from the
//! query's rows in their order. Either way only committed slices reach it, so every row is written
//! once. It can be interrupted until it is published, and then leaves nothing behind.

use std::io::{self, Write};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use pivotwell_catalog::Actor;
use pivotwell_dialect::{raise, to_error};
use pivotwell_formats::storage::PartSizes;
use pivotwell_formats::write::{Draft, MOST_FILES, Writer as FileWriter, too_many_files};
use pivotwell_protocol::{Error, File, FolderTarget, Result, Rows, SqlState, Target, Totals};
use pivotwell_runtime::batch::is_json;
use pivotwell_runtime::numerics::{Rounding, is_plain_numeric};
use pivotwell_snapshot::WrittenFile;
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::{Manner, Outlet, Staging, print};
use tokio_util::sync::CancellationToken;

use crate::storage::Proof;

use crate::session::Statement;
use crate::session::context::Context;
use crate::session::history::abandoned;
use crate::session::saved::Publication;
use crate::session::statement::copy_files::Export;
use crate::session::writes::Writer;

/// An interrupted export gets so long to clean up before its client is told, and does the rest after.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

/// Whether an export is published, or why not. Its last step and an interrupt race to say.
#[derive(Clone, Default)]
struct Verdict(Arc<OnceLock<Result<()>>>);

impl Verdict {
    /// Returns the one that stands.
    fn propose(&self, verdict: Result<()>) -> Result<()> {
        self.0.get_or_init(|| verdict).clone()
    }
}

/// A file that is published only if the verdict allows.
struct Judged(Box<dyn Draft>, Verdict);

impl Write for Judged {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Draft for Judged {
    fn publish(mut self: Box<Self>) -> BoxFuture<'static, datafusion::common::Result<File>> {
        Box::pin(async move {
            self.0.prepare().await?;
            self.1.propose(Ok(())).map_err(raise)?;
            self.0.publish().await
        })
    }
}

struct Exporter {
    writer: Writer,
    export: Export,
    /// That of the files.
    schema: SchemaRef,
    reservation: MemoryReservation,
    /// Nobody waits for the statement any more.
    unwanted: CancellationToken,
    verdict: Verdict,
    proof: Option<Proof>,
    author: Actor,
    part_sizes: PartSizes,
    /// Set if its client is behind a gateway.
    publication: Option<Publication>,
}

/// Returns PostgreSQL's tag. It is published only if `proof` covers all that it has read.
pub async fn run(
    context: &Context<'_>,
    statement: &Statement,
    export: Export,
    proof: Option<Proof>,
    publication: Option<Publication>,
) -> Result<String> {
    let sizes = PartSizes::default();
    let once =
        |sizes| export_once(context, statement, export.clone(), proof, publication.clone(), sizes);
    let outcome = once(sizes.clone()).await;
    match sizes.made_equal() {
        Some(equal) => once(equal).await,
        None => outcome,
    }
}

async fn export_once(
    context: &Context<'_>,
    statement: &Statement,
    export: Export,
    proof: Option<Proof>,
    publication: Option<Publication>,
    part_sizes: PartSizes,
) -> Result<String> {
    let outlet = context.engine.tables.outlet(&export.location)?;
    export.check_extension()?;
    let writer = context.writer(statement).await?;
    let request = context.request_showing(&export.query, Vec::new(), export.csv.is_some());
    let planned = writer.plan(request.lower(&writer.record)).await;
    let (rows, schema) = match planned.map_err(|error| export.query.locate(error)) {
        Ok(planned) => planned,
        Err(error) => return writer.run(Err(error)).await.map(|_| String::new()),
    };
    let fields = schema.fields().iter();
    let fields = fields.map(|it| match it.data_type() {
        own if is_json(own) => Field::new(it.name(), DataType::Utf8View, true),
        own => Rounding::of(it).mark(Field::new(it.name(), own.clone(), true)),
    });
    let schema = Arc::new(Schema::new(fields.collect_vec()));
    let reservation = MemoryConsumer::new("COPY").register(&context.engine.export_memory);
    let unwanted = CancellationToken::new();
    let _waiting = unwanted.clone().drop_guard();
    let (verdict, interrupt) = (Verdict::default(), writer.interrupt.clone());
    let exporter = Exporter {
        writer,
        export,
        schema,
        reservation,
        unwanted,
        verdict: verdict.clone(),
        proof,
        author: context.administrator(),
        part_sizes,
        publication,
    };
    let mut running = std::pin::pin!(context.engine.threads.finish(exporter.run(rows, outlet)));
    let rows = match interrupt.guard(async { Ok((&mut running).await) }).await {
        Ok(outcome) => outcome,
        Err(reason) => match verdict.propose(Err(reason)) {
            Ok(()) => running.await,
            Err(reason) => {
                tokio::time::timeout(CLEANUP_TIMEOUT, running).await.unwrap_or(Err(reason))
            }
        },
    };
    rows.map(tag)
}

fn tag(rows: Rows) -> String {
    format!("COPY {rows}")
}

impl Exporter {
    async fn run(self, rows: Lowered, outlet: Outlet) -> Result<Rows> {
        let mut totals = Totals::default();
        let outcome = match self.check_names() {
            Err(error) => Err(error),
            Ok(()) if self.export.is_one_file() => self.one_file(rows, &outlet, &mut totals).await,
            Ok(()) => self.folder(rows, outlet, &mut totals).await,
        };
        match &outcome {
            Ok(rows) => {
                // If this fails, and the reply is lost too, the client is told that the outcome is unknown.
                let _ = self.publication.as_ref().map(|it| it.end(tag(*rows)));
                self.writer.record.end_published(totals).await
            }
            Err(error) => drop(self.writer.record.end(totals, Some(error)).await),
        }
        outcome
    }

    fn check_names(&self) -> Result<()> {
        let mut twice = self.schema.fields().iter().map(|field| field.name()).duplicates();
        twice.next().filter(|_| self.export.csv.is_none()).map_or(Ok(()), |name| {
            Err(Error::duplicate_column(name).with_hint("Rename one with AS."))
        })
    }

    fn partition_keys(&self) -> Result<Vec<usize>> {
        let keys = &self.export.partition_by;
        let invalid = |message| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
        if !keys.is_empty() && keys.len() == self.schema.fields().len() {
            return Err(invalid("PARTITION_BY leaves no column for the files".into()));
        }
        let position = |name: &String| match self.schema.fields().find(name) {
            // Readers pass over such folders.
            _ if name.starts_with(['_', '.']) => {
                Err(invalid(format!("the name of partition column \"{name}\" cannot begin so")))
            }
            Some((at, it)) if !it.data_type().is_nested() || is_plain_numeric(it.data_type()) => {
                Ok(at)
            }
            _ => Err(invalid(format!("column \"{name}\" has values that cannot name a folder"))),
        };
        keys.iter().map(position).collect()
    }

    async fn one_file(&self, rows: Lowered, outlet: &Outlet, totals: &mut Totals) -> Result<Rows> {
        let draft = Box::new(Judged(outlet.draft(self.part_sizes.clone())?, self.verdict.clone()));
        let (mut file, footer) = (self.begin(draft)?, self.reservation.new_empty());
        let mut running = self.writer.submit(rows).await?;
        let writing = self.writer.interrupt.guard(async {
            let mut rows = Rows(0);
            while let Some(batch) = running.try_next().await? {
                file.append(&batch, &self.reservation).map_err(to_error)?;
                rows += Rows(batch.num_rows() as u64);
                self.writer.note_rows_written(rows);
                footer.try_resize(file.footer_bytes()).map_err(|_| footer_too_large())?;
                tokio::task::yield_now().await;
            }
            Ok(())
        });
        let written = self.while_wanted(writing).await;
        *totals = running.totals();
        written?;
        self.may_publish().await?;
        Ok(file.finish(&self.reservation).await.map_err(to_error)?.rows())
    }

    async fn folder(&self, rows: Lowered, outlet: Outlet, totals: &mut Totals) -> Result<Rows> {
        let Writer { engine, record, .. } = &self.writer;
        let contested_until = self.publication.as_ref().and_then(|it| it.contested_until);
        let (keys, owner) = (self.partition_keys()?, (engine.peers.own_id(), record.id));
        let manner = match self.export.overwrites {
            true => Manner::Overwriting,
            false if keys.is_empty() => Manner::Plain,
            false => Manner::Partitioned,
        };
        let mut staging = loop {
            match engine.tables.stage(outlet.clone(), owner, manner).await {
                Err(error)
                    if error.state == SqlState::DUPLICATE_FILE
                        && Some(Instant::now()) < contested_until =>
                {
                    self.writer.interrupt.guard(tokio::time::sleep(BETWEEN_TRIES).map(Ok)).await?
                }
                staging => break staging?,
            }
        };
        let outcome = self.fill(&mut staging, rows, keys, totals).await;
        staging.abandon().await;
        outcome
    }

    async fn fill(
        &self,
        staging: &mut Staging,
        rows: Lowered,
        partition_keys: Vec<usize>,
        totals: &mut Totals,
    ) -> Result<Rows> {
        let csv = self.export.csv.clone();
        let extension = if csv.is_some() { "csv" } else { "parquet" };
        let location = staging.outlet().location();
        // No reader takes such a file for data.
        let target = FolderTarget { location, csv, extension: "tmp".into(), partition_keys };
        let rows = rows.writing(Target::Folder(target), self.schema.clone(), None, Vec::new())?;
        let mut files = self.while_wanted(self.writer.files_of(rows, totals, |_| ())).await?;
        // Even with no rows, a reader must find the columns.
        if files.is_empty() {
            let empty =
                self.begin(staging.outlet().child("empty.tmp").draft(PartSizes::default())?)?;
            files.push(empty.finish(&self.reservation).await.map_err(to_error)?);
        }
        if files.len() > MOST_FILES && staging.manner != Manner::Plain {
            return Err(too_many_files());
        }
        self.may_publish().await?;
        staging.publish(&files, extension, || self.verdict.propose(Ok(()))).await?;
        Ok(files.iter().map(WrittenFile::rows).sum())
    }

    /// The history may have said already that it failed, or the catalog may have been an old one.
    async fn may_publish(&self) -> Result<()> {
        let Writer { engine, record, interrupt, .. } = &self.writer;
        let checking = async {
            record.begin_publishing().await?;
            engine.require_admin(&self.author, "write files").await?;
            let Some(proof) = self.proof else { return Ok(()) };
            engine.storage.check_proof(proof).await
        };
        self.while_wanted(interrupt.guard(checking)).await?;
        self.publication.as_ref().map_or(Ok(()), Publication::begin)
    }

    fn begin(&self, draft: Box<dyn Draft>) -> Result<FileWriter> {
        FileWriter::begin(draft, &self.schema, self.export.csv.as_ref(), print).map_err(to_error)
    }

    async fn while_wanted<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.unwanted.run_until_cancelled(work).await.unwrap_or_else(|| Err(abandoned()))
    }
}

fn footer_too_large() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "the coordinator has no room for the footer of this file")
        .with_hint("Copy to a folder, which the workers write.")
}
