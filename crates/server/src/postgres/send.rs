//! Sends an answer's rows, while the next few batches are encoded on other threads.
//!
//! What is encoded ahead is bounded in bytes, however wide the rows are. Rows go out in order, and
//! an error only after all rows before it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use pivotwell_protocol::{Result, SqlState};
use tokio::time::sleep_until;

use super::connection::Connection;
use super::copy::CopyWriter;
use super::rows::RowEncoder;
use super::types::Format;
use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::memory::{Held, Meter, ORDINARY_BYTES};
use pivotwell_coordinator::session::{Answer, CopyFormat, CopyOptions};

const BATCHES_AHEAD: usize = 4;
const BATCH_ROWS: u64 = 8192;
/// Of one batch. The rest of a wider one is encoded as it is sent.
const ENCODED_BYTES: usize = 2 << 20;
/// Fewer values than this are encoded sooner than another thread would wake.
const FEW_VALUES: usize = 2048;

/// The form of an answer's rows.
struct Layout {
    schema: SchemaRef,
    formats: Vec<Format>,
    copy: Option<CopyWriter>,
}

struct Encoding {
    layout: Arc<Layout>,
    encoder: RowEncoder,
    /// The rows still to encode.
    rows: Range<usize>,
    opens_answer: bool,
    bytes: Vec<u8>,
}

impl Encoding {
    fn begin(layout: Arc<Layout>, batch: &RecordBatch, opens_answer: bool) -> Result<Self> {
        let encoder = RowEncoder::new(batch, &layout.schema, &layout.formats)?;
        let mut encoding =
            Self { layout, encoder, rows: 0..batch.num_rows(), opens_answer, bytes: Vec::new() };
        encoding.go_on();
        Ok(encoding)
    }

    fn go_on(&mut self) {
        while self.bytes.len() < ENCODED_BYTES
            && let Some(row) = self.rows.next()
        {
            match &self.layout.copy {
                None => self.encoder.write(row, &mut self.bytes),
                Some(copy) => {
                    let is_first = self.opens_answer && row == 0;
                    copy.write_row(self.encoder.columns(), row, is_first, &mut self.bytes);
                }
            }
        }
    }
}

impl Connection {
    /// Sends these `rows` of the statement, or fewer if the answer ends, and returns where they end.
    /// An earlier coordinator has sent those before them.
    pub(super) async fn send_rows(
        &mut self,
        answer: &mut Answer,
        formats: &[Format],
        rows: Range<u64>,
    ) -> Result<u64> {
        let layout =
            Layout { schema: answer.schema().clone(), formats: formats.into(), copy: None };
        self.send(answer, Arc::new(layout), rows).await
    }

    /// Sends all rows as `COPY` does, and returns the statement's tag. `sent` is set if an earlier
    /// coordinator has begun.
    pub(super) async fn copy_out(
        &mut self,
        answer: &mut Answer,
        options: &CopyOptions,
        sent: Option<u64>,
    ) -> Result<String> {
        let schema = answer.schema().clone();
        let format =
            if options.format == CopyFormat::Binary { Format::Binary } else { Format::Text };
        let (count, copy) = (schema.fields().len(), CopyWriter::new(options, &schema));
        if sent.is_none() {
            self.outbox.push(CopyOutResponse::new(
                format as i8,
                count as i16,
                vec![format as i16; count],
            ));
            copy.write_header(&schema, self.outbox.buffer());
        }
        let layout = Arc::new(Layout { schema, formats: vec![format; count], copy: Some(copy) });
        let sent = self.send(answer, layout.clone(), sent.unwrap_or(0)..u64::MAX).await?;
        layout.copy.iter().for_each(|copy| copy.write_end(sent, self.outbox.buffer()));
        self.outbox.push(CopyDone::new());
        Ok(format!("COPY {sent}"))
    }

    async fn send(
        &mut self,
        answer: &mut Answer,
        layout: Arc<Layout>,
        rows: Range<u64>,
    ) -> Result<u64> {
        let has_gateway = self.link.is_some();
        let mut marks = self.row_marks(answer, rows.start).await.zip(self.link.as_mut());
        let parts = (&self.session, &self.prepared);
        let (interrupt, outbox) = (self.session.interrupt(), &mut self.outbox);
        let (meter, mut notices) = (self.session.meter(), self.session.notices());
        let sending = async {
            let (mut sent, mut encodings) = (rows.start, encodings(answer, layout, meter, rows));
            loop {
                let short_until = marks.as_ref().and_then(|(marks, _)| marks.short_until());
                let no_longer_short = OptionFuture::from(short_until.map(sleep_until));
                let next = tokio::select! {
                    biased;
                    next = encodings.next() => Some(next),
                    notice = notices.next() => {
                        outbox.interject(&notice, has_gateway);
                        interrupt.guard(outbox.flush()).await?;
                        continue;
                    }
                    Some(()) = no_longer_short => None,
                };
                let Some(next) = next else {
                    if let Some((marks, link)) = &mut marks {
                        marks.note_rows(0, link, parts, outbox).await?;
                    }
                    interrupt.guard(outbox.flush()).await?;
                    continue;
                };
                let Some((mut encoding, _held)) = next.transpose()? else { break };
                sent += encoding.rows.end as u64;
                let mut _held_since = None;
                while !encoding.bytes.is_empty() {
                    outbox.append(std::mem::take(&mut encoding.bytes));
                    if let Some((marks, link)) = marks.as_mut().filter(|_| encoding.rows.is_empty())
                    {
                        marks.note_rows(encoding.rows.end as u64, link, parts, outbox).await?;
                    }
                    interrupt.guard(meter.unless_hoarding(outbox.flush())).await?;
                    // Serving a fast client would otherwise keep this thread to itself.
                    tokio::task::yield_now().await;
                    _held_since = Some(meter.convert(|| {
                        encoding.go_on();
                        Ok(())
                    })?);
                }
            }
            drop(encodings);
            answer.all_sent().await.map(|()| sent)
        };
        let sent: Result<u64> = sending.await;
        if let Err(error) = &sent {
            self.pass_on(error);
            answer.fail(error).await;
            // Half a message cannot be taken back, and only closing the connection frees it.
            if self.outbox.buffer().len() > ORDINARY_BYTES && error.state == SqlState::OUT_OF_MEMORY
            {
                self.session.activity().terminate(error);
            }
        }
        sent.map_err(|error| answer.as_told(error))
    }
}

fn encodings<'a>(
    answer: &'a mut Answer,
    layout: Arc<Layout>,
    meter: &'a Meter,
    Range { start, end: most }: Range<u64>,
) -> BoxStream<'a, Result<(Encoding, Arc<Held>)>> {
    let batches = stream::try_unfold((answer, start), move |(answer, taken)| async move {
        let Some(batch) = answer.next_ahead((most - taken).min(BATCH_ROWS)).await? else {
            return Ok(None);
        };
        let rows = batch.num_rows() as u64;
        Ok(Some(((batch, taken == 0), (answer, taken + rows))))
    });
    batches
        .map(move |batch| encode(layout.clone(), meter.clone(), batch))
        .buffered(BATCHES_AHEAD)
        .boxed()
}

async fn encode(
    layout: Arc<Layout>,
    meter: Meter,
    batch: Result<(RecordBatch, bool)>,
) -> Result<(Encoding, Arc<Held>)> {
    let (batch, opens_answer) = batch?;
    let is_small = batch.num_rows() * batch.num_columns() < FEW_VALUES;
    let begin = move || Encoding::begin(layout.clone(), &batch, opens_answer);
    // A few values may still be huge, and must then not keep this thread from its sockets.
    if is_small && let Some(encoded) = meter.convert_if_small(&begin) {
        return encoded;
    }
    blocking(move || meter.convert(begin)).await
}
