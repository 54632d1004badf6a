//! Loads rows that a client sends: `COPY … FROM STDIN`, and Flight SQL's ingestion.
//!
//! ```text
//! client's bytes --cut at records--> parts --gathered--> a round --one write--> the table's new files
//! ```
//!
//! Each part is a small file that travels to a worker with its task, so workers read it as they read any CSV
//! file, and a lost worker costs only a retry. A round is written while the next arrives. All rounds are in
//! one transaction. See journal/loading.md.

mod cutter;
mod text_rows;

use std::pin::pin;

use arrow::datatypes::SchemaRef;
use futures::{Stream, TryStreamExt};
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_protocol::{Bytes, Csv, Error, File, Format, Result, Rows, TextPart};
use pivotwell_sql::tables::UploadedColumns;

pub use self::cutter::{PART_BYTES, RecordCutter};
pub use self::text_rows::TextRows;
use super::statement::Command;
use super::statement::copy_files::{Load, LoadSource};
use super::{Outcome, Session, Statement};
use crate::memory::{Held, Meter};

/// What errors call the client's data.
const LOCATION: &str = "the input";
/// A round has one query's fixed cost, and makes at least one file. The coordinator holds two rounds.
const MOST_ROUND_BYTES: u64 = 32 << 20;
/// A task may carry a whole round, which no budget covers. So a round is at most this part of a slot's memory.
const SLOT_MEMORY_SHARE: u64 = 16;

/// Whole records.
pub struct Part {
    pub text: Vec<u8>,
    pub lines: u64,
}

/// A load that waits for its client's rows.
pub struct Upload {
    statement: Statement,
    load: Load,
    target: UploadedColumns,
    /// Those that each row has.
    pub columns: SchemaRef,
    /// How the parts are spelled.
    pub csv: Csv,
    /// The client sends PostgreSQL's binary format, which must be turned into [`TextRows`].
    pub is_binary: bool,
}

impl Upload {
    /// The parts are [`TextRows`] of Arrow's values, in these types. Each is converted from its own type to
    /// its column's, as a parameter is.
    pub fn sent_as(mut self, columns: SchemaRef) -> Self {
        self.target.sent = Some(SentSchema(columns));
        self
    }
}

/// By all rounds so far.
#[derive(Default)]
struct Loaded {
    rows: u64,
    rejected: u64,
    notice: Option<Error>,
}

struct Round {
    files: Vec<File>,
    is_last: bool,
    _held: Held,
}

impl Statement {
    /// Whether it is a `COPY … FROM STDIN`.
    pub fn is_upload(&self) -> bool {
        matches!(&self.command, Command::Load(it) if matches!(it.source, LoadSource::Client { .. }))
    }

    pub(super) fn is_upload_round(&self) -> bool {
        matches!(&self.command, Command::Load(it) if matches!(it.source, LoadSource::Round { .. }))
    }

    /// The parts that this round of an upload loads.
    pub(super) fn uploaded_files(&self) -> Vec<File> {
        match &self.command {
            Command::Load(load) if let LoadSource::Round { files, .. } = &load.source => {
                files.clone()
            }
            _ => Vec::new(),
        }
    }
}

impl Session {
    /// Fails before the client sends anything, if the user cannot fill those columns of that table.
    pub async fn begin_upload(&self, statement: &Statement) -> Result<Upload> {
        let Command::Load(load) = &statement.command else { return Err(no_upload()) };
        let (&LoadSource::Client { is_binary }, Format::Csv(csv)) = (&load.source, &load.format)
        else {
            return Err(no_upload());
        };
        if self.transaction.is_none() {
            self.engine.peers.check_takes_work()?;
        }
        self.describe(statement, Vec::new()).await?;
        let describing = self.context().request(statement, Vec::new()).describe_load();
        let target = self.interrupt.guard(describing).await?;
        let columns = target.declared.0.clone();
        let (statement, load, csv) = (statement.clone(), Load::clone(load), csv.clone());
        Ok(Upload { statement, load, target, columns, csv, is_binary })
    }

    /// Loads all `parts`, and returns the number of rows, with any notice. `is_last` is as for [`Self::execute`].
    pub async fn upload(
        &mut self,
        upload: &Upload,
        parts: impl Stream<Item = Result<Part>>,
        is_last: bool,
    ) -> Result<(u64, Option<Error>)> {
        let (interrupt, meter) = (self.interrupt.clone(), self.meter().clone());
        let capacity = self.engine.driver.capacity();
        let slots = u64::from(capacity.slots.div_ceil(capacity.workers.max(1)).max(1));
        let round_bytes =
            MOST_ROUND_BYTES.min(capacity.worker_memory.0 / slots / SLOT_MEMORY_SHARE);
        let mut rounds = Rounds { parts: pin!(parts), meter, round_bytes, next_line: 1 };
        let (mut next, mut loaded) = (interrupt.guard(rounds.gather()).await, Loaded::default());
        loop {
            let round = match next {
                Ok(round) if round.is_last => {
                    let all = self.write_round(upload, round, loaded, is_last).await?;
                    return Ok((all.rows, all.notice));
                }
                Ok(round) => round,
                Err(error) => {
                    self.fail().await;
                    return Err(error);
                }
            };
            let mut writing = pin!(self.write_round(upload, round, loaded, false));
            let mut gathering = pin!(interrupt.guard(rounds.gather()));
            // A write always runs to its end. If it fails, the client is told without waiting for more rows.
            (loaded, next) = tokio::select! {
                written = &mut writing => (written?, gathering.await),
                gathered = &mut gathering => (writing.await?, gathered),
            };
        }
    }

    async fn write_round(
        &mut self,
        upload: &Upload,
        round: Round,
        before: Loaded,
        is_last: bool,
    ) -> Result<Loaded> {
        let mut statement = upload.statement.clone();
        let source = LoadSource::Round { columns: upload.target.clone(), files: round.files };
        let mut load = Load { source, ..upload.load.clone() };
        load.rejects.iter_mut().for_each(|it| it.earlier = before.rejected);
        statement.command = Command::Load(Box::new(load));
        match self.execute(&statement, Vec::new(), is_last).await? {
            Outcome::Done(done) => {
                let rows: u64 =
                    done.tag.trim_start_matches("COPY ").parse().map_err(Error::internal)?;
                let (rows, rejected) = (before.rows + rows, before.rejected + done.rejected);
                Ok(Loaded { rows, rejected, notice: done.notice })
            }
            Outcome::Rows(_) => Err(no_upload()),
        }
    }
}

struct Rounds<S> {
    parts: S,
    meter: Meter,
    round_bytes: u64,
    next_line: u64,
}

impl<S: Stream<Item = Result<Part>> + Unpin> Rounds<S> {
    /// A user who holds too much of the coordinator's memory gets rounds of one part.
    async fn gather(&mut self) -> Result<Round> {
        let (mut files, held, mut bytes) = (Vec::new(), self.meter.hold(), 0);
        while files.is_empty() || bytes < self.round_bytes && !self.meter.is_overdrawn() {
            let Some(Part { text, lines }) = self.parts.try_next().await? else {
                return Ok(Round { files, is_last: true, _held: held });
            };
            let size = text.len() as u64;
            files.extend((size > 0).then(|| File {
                location: LOCATION.into(),
                size: Bytes(size),
                nominal_rows: Some(Rows(lines.max(1))),
                part: Some(TextPart { bytes: 0..size, first_line: self.next_line }),
                uploaded: text.into(),
                ..File::default()
            }));
            self.next_line += lines;
            bytes += size;
            held.set(bytes as usize);
        }
        Ok(Round { files, is_last: false, _held: held })
    }
}

fn no_upload() -> Error {
    Error::internal("the statement loads nothing from its client")
}
