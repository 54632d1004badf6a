//! Batches as the messages of a stream.
//!
//! Views and dictionaries become plain arrays, which every Arrow library reads, and which carry no
//! bytes of rows that are not sent.

use std::sync::Arc;

use arrow::array::{Array, RecordBatch, RecordBatchOptions};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteContext, IpcWriteOptions};
use arrow_flight::{FlightData, IpcMessage, SchemaAsIpc};
use bytes::Bytes;
use pivotwell_protocol::{Error, Result};

/// gRPC clients take 4 MiB unless they are told otherwise.
const MAX_PAGE_BYTES: usize = 2 << 20;

/// Some rows of an answer, which go out as one message.
pub struct Page {
    pub batch: RecordBatch,
    pub bytes: usize,
}

/// The columns as the client gets them.
pub fn client_schema(schema: &Schema) -> SchemaRef {
    let column = |field: &FieldRef| Field::new(field.name(), plain(field.data_type()), true);
    Arc::new(Schema::new(schema.fields().iter().map(column).collect::<Vec<_>>()))
}

fn plain(data_type: &DataType) -> DataType {
    use DataType::*;
    let inner = |it: &FieldRef| Arc::new((**it).clone().with_data_type(plain(it.data_type())));
    match data_type {
        Utf8View => Utf8,
        BinaryView => Binary,
        Dictionary(_, values) => plain(values),
        RunEndEncoded(_, values) => plain(values.data_type()),
        List(field) | ListView(field) => List(inner(field)),
        LargeList(field) | LargeListView(field) => LargeList(inner(field)),
        FixedSizeList(field, size) => FixedSizeList(inner(field), *size),
        Struct(fields) => Struct(fields.iter().map(inner).collect()),
        Map(entries, sorted) => Map(inner(entries), *sorted),
        other => other.clone(),
    }
}

/// The rows of `batch`, in order, with the columns of `schema`.
pub fn paginate(batch: &RecordBatch, schema: &SchemaRef) -> Result<Vec<Page>> {
    let exact = CastOptions { safe: false, ..CastOptions::default() };
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(array, to)| cast_with_options(array, to.data_type(), &exact));
    let columns = columns.collect::<Result<_, _>>().map_err(Error::internal)?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let batch = RecordBatch::try_new_with_options(schema.clone(), columns, &rows);
    let mut pages = Vec::new();
    batch.and_then(|batch| halve(batch, &mut pages)).map_err(Error::internal)?;
    Ok(pages)
}

fn halve(batch: RecordBatch, pages: &mut Vec<Page>) -> Result<(), ArrowError> {
    let bytes = batch.columns().iter().map(|array| sent_bytes(array)).sum::<Result<_, _>>()?;
    let (rows, half) = (batch.num_rows(), batch.num_rows() / 2);
    if bytes <= MAX_PAGE_BYTES || rows == 1 {
        pages.push(Page { batch, bytes });
        return Ok(());
    }
    halve(batch.slice(0, half), pages)?;
    halve(batch.slice(half, rows - half), pages)
}

/// Arrow counts all the elements under a slice of a list, and sends only the slice's own.
fn sent_bytes(array: &dyn Array) -> Result<usize, ArrowError> {
    use arrow::array::AsArray;
    let within = |values: &dyn Array, first: usize, last: usize| {
        Ok(8 * array.len() + sent_bytes(&values.slice(first, last - first))?)
    };
    if let Some(list) = array.as_list_opt::<i32>() {
        within(list.values(), list.offsets()[0] as usize, list.offsets()[list.len()] as usize)
    } else if let Some(list) = array.as_list_opt::<i64>() {
        within(list.values(), list.offsets()[0] as usize, list.offsets()[list.len()] as usize)
    } else if let Some(map) = array.as_map_opt() {
        within(map.entries(), map.offsets()[0] as usize, map.offsets()[map.len()] as usize)
    } else if let Some(members) = array.as_struct_opt() {
        members.columns().iter().map(|member| sent_bytes(member)).sum()
    } else {
        array.to_data().get_slice_memory_size()
    }
}

pub fn schema_message(schema: &Schema) -> FlightData {
    SchemaAsIpc::new(schema, &IpcWriteOptions::default()).into()
}

/// A schema as it stands in a field of another message.
pub fn schema_bytes(schema: &Schema) -> Result<Bytes> {
    let message = IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
    message.map(|message| message.0).map_err(Error::internal)
}

/// `batch` holds no dictionary.
pub fn message(batch: &RecordBatch) -> Result<FlightData> {
    let (mut dictionaries, options) = (DictionaryTracker::new(false), IpcWriteOptions::default());
    let encoded = IpcDataGenerator::default().encode(
        batch,
        &mut dictionaries,
        &options,
        &mut IpcWriteContext::default(),
    );
    encoded.map(|(_, rows)| rows.into()).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, ListArray, StringViewArray};
    use arrow::buffer::OffsetBuffer;

    use super::*;

    #[test]
    fn pages_of_lists_of_views_are_plain_and_neither_too_large_nor_tiny() {
        let texts = StringViewArray::from_iter_values((0..10_000).map(|n| format!("{n:1000}")));
        let element = Arc::new(Field::new_list_field(DataType::Utf8View, false));
        let lists =
            ListArray::new(element, OffsetBuffer::from_lengths([2; 5000]), Arc::new(texts), None);
        let batch = RecordBatch::try_from_iter([("a", Arc::new(lists) as ArrayRef)]).unwrap();
        let pages = paginate(&batch, &client_schema(&batch.schema())).unwrap();
        assert_eq!(pages.iter().map(|page| page.batch.num_rows()).collect::<Vec<_>>(), [625; 8]);
        assert!(
            pages.iter().all(|it| message(&it.batch).unwrap().data_body.len() < MAX_PAGE_BYTES)
        );
    }
}
