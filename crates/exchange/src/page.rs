//! Writes stretches of packed rows into a frame, and reads them where they lie.
//!
//! ```text
//!   header   for each stretch: its rows, its columns' codes, and where its plain columns lie
//!   body     for each stretch: its plain columns as an Arrow IPC message, then what its codes point to
//!            spare bytes
//! ```

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::read_record_batch;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions};
use arrow::ipc::{MetadataVersion, root_as_message};
use bytes::Bytes;
use pivotwell_runtime::batch::batch_of;
use serde::{Deserialize, Serialize};

use super::frame::{ALIGNMENT, Frame, malformed};
use super::packed::{Codes, Column, Packed, Stretch};
use super::texts::SPARE_BYTES;

type Result<T> = std::result::Result<T, ArrowError>;

#[derive(Serialize, Deserialize)]
struct StretchHeader {
    rows: usize,
    /// `None` for a plain column.
    codes: Vec<Option<Codes>>,
    plain: Option<IpcMessage>,
}

/// Where a message's two parts lie in the body.
#[derive(Serialize, Deserialize)]
struct IpcMessage {
    data: Range<usize>,
    metadata: Range<usize>,
}

pub(super) fn write(position: u64, note: &impl Serialize, stretches: &[Stretch]) -> Result<Frame> {
    let bytes = stretches.iter().map(|it| it.packed_bytes(it.rows.len()) + it.overhead_bytes());
    let mut body = Vec::with_capacity(bytes.sum::<usize>() + SPARE_BYTES);
    let headers = stretches.iter().map(|stretch| write_stretch(stretch, &mut body));
    let header = postcard::to_stdvec(&headers.collect::<Result<Vec<_>>>()?).map_err(malformed)?;
    body.extend([0; SPARE_BYTES]);
    Frame::of_parts(position, note, header.into(), body.into())
}

fn write_stretch(stretch: &Stretch, body: &mut Vec<u8>) -> Result<StretchHeader> {
    let (packed, rows) = (stretch.packed(), &stretch.rows);
    let plain = stretch.columns.iter().filter_map(|&column| match &packed.columns[column] {
        Column::Plain(array) => {
            Some((packed.schema.fields()[column].clone(), array.slice(rows.start, rows.len())))
        }
        Column::Coded(_) => None,
    });
    let (fields, arrays): (Vec<_>, Vec<_>) = plain.unzip();
    let plain = (!arrays.is_empty())
        .then(|| write_plain(&batch_of(Arc::new(Schema::new(fields)), arrays, rows.len())?, body));
    let codes = stretch.columns.iter().map(|&column| match &packed.columns[column] {
        Column::Coded(codes) => Some(codes.copy(&packed.bytes, rows, body)),
        Column::Plain(_) => None,
    });
    Ok(StretchHeader { rows: rows.len(), codes: codes.collect(), plain: plain.transpose()? })
}

fn write_plain(rows: &RecordBatch, body: &mut Vec<u8>) -> Result<IpcMessage> {
    let options = IpcWriteOptions::try_new(ALIGNMENT, false, MetadataVersion::V5)?;
    let (_, message) = IpcDataGenerator::default().encode(
        rows,
        &mut DictionaryTracker::new(false),
        &options,
        &mut Default::default(),
    )?;
    body.resize(body.len().next_multiple_of(ALIGNMENT), 0);
    let mut append = |part: &[u8]| {
        body.extend_from_slice(part);
        body.len() - part.len()..body.len()
    };
    Ok(IpcMessage { data: append(&message.arrow_data), metadata: append(&message.ipc_message) })
}

/// The stretches of a verified `frame`, whose columns have the flat `schema`.
pub(super) fn read(frame: &Frame, schema: &SchemaRef) -> Result<Vec<Packed>> {
    let headers: Vec<StretchHeader> = postcard::from_bytes(&frame.header).map_err(malformed)?;
    let read = |StretchHeader { rows, codes, plain }| {
        if codes.len() != schema.fields().len() {
            return Err(malformed("a page has the wrong number of columns"));
        }
        let positions: Vec<_> = (0..codes.len()).filter(|&at| codes[at].is_none()).collect();
        let plain = plain.map(|it| read_plain(it, &frame.body, schema.project(&positions)?));
        let mut plain = plain.transpose()?.into_iter().flatten().map(Column::Plain);
        let columns = codes.into_iter().map(|it| it.map(Column::Coded).or_else(|| plain.next()));
        let columns =
            columns.collect::<Option<_>>().ok_or_else(|| malformed("a column is missing"))?;
        Ok(Packed { schema: schema.clone(), rows, columns, bytes: frame.body.clone() })
    };
    headers.into_iter().map(read).collect()
}

fn read_plain(place: IpcMessage, body: &Bytes, schema: Schema) -> Result<Vec<ArrayRef>> {
    let message = root_as_message(&body[place.metadata]).map_err(malformed)?;
    let batch = message.header_as_record_batch().ok_or_else(|| malformed("rows are missing"))?;
    let (data, version) = (Buffer::from(body.slice(place.data)), message.version());
    let rows = read_record_batch(&data, batch, Arc::new(schema), &HashMap::new(), None, &version)?;
    Ok(rows.into_parts().1)
}
