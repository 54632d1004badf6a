//! Batches as the messages of a stream.
//!
//! Views and dictionaries become plain arrays, which every Arrow library reads, and which carry no
//! bytes of rows that are not sent. Nothing is sent beneath a NULL, where a masked value may lie.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, IntervalMonthDayNanoArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteContext, IpcWriteOptions};
use arrow_flight::utils::flight_data_to_arrow_batch;
use arrow_flight::{FlightData, IpcMessage, SchemaAsIpc};
use bytes::Bytes;
use pivotwell_dialect::{raise, to_error};
use pivotwell_exchange::retyped;
use pivotwell_formats::scan::infinity::refuse_to_export;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_runtime::batch::{batch_of, cast_strictly, change_deeply, is_json};
use pivotwell_runtime::nulls::blanked;
use pivotwell_runtime::numerics::{Rounding, as_decimals, is_plain_numeric};

use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::memory::{Held, Meter};
use pivotwell_coordinator::session::ArrowNumeric;

/// gRPC clients take 4 MiB unless they are told otherwise.
const MAX_PAGE_BYTES: usize = 3 << 20;

/// Less than this is encoded sooner than another thread could be woken for it.
const SMALL_BYTES: usize = 64 << 10;

/// A batch, with what tells its slice from the next, if the client must be able to. No message has
/// rows of two such slices.
type OfSlice = (Option<u64>, RecordBatch);

/// Some rows of an answer, as one message.
pub struct Page {
    pub message: FlightData,
    pub rows: u64,
    /// Shared by the pages that were made together.
    pub _held: Option<Arc<Held>>,
}

impl Page {
    /// The message without its first `skip` rows.
    pub fn after(&self, skip: u64, schema: &SchemaRef) -> Result<FlightData> {
        if skip == 0 {
            return Ok(self.message.clone());
        }
        let batch = flight_data_to_arrow_batch(&self.message, schema.clone(), &HashMap::new());
        message(&batch.map_err(Error::internal)?.slice(skip as usize, (self.rows - skip) as usize))
    }
}

/// The columns as the client gets them.
pub fn client_schema(schema: &Schema, numeric: ArrowNumeric) -> SchemaRef {
    let column =
        |field: &FieldRef| Field::new(field.name(), plain(field.data_type(), numeric), true);
    Arc::new(Schema::new(schema.fields().iter().map(column).collect::<Vec<_>>()))
}

fn plain(data_type: &DataType, numeric: ArrowNumeric) -> DataType {
    use DataType::*;
    let inner =
        |it: &FieldRef| Arc::new((**it).clone().with_data_type(plain(it.data_type(), numeric)));
    match data_type {
        Utf8View => Utf8,
        _ if is_json(data_type) => Utf8,
        _ if is_plain_numeric(data_type) => numeric.data_type(),
        BinaryView => Binary,
        Dictionary(_, values) => plain(values, numeric),
        RunEndEncoded(_, values) => plain(values.data_type(), numeric),
        List(field) | ListView(field) => List(inner(field)),
        LargeList(field) | LargeListView(field) => LargeList(inner(field)),
        FixedSizeList(field, size) => FixedSizeList(inner(field), *size),
        Struct(fields) => Struct(fields.iter().map(inner).collect()),
        Map(entries, sorted) => Map(inner(entries), *sorted),
        other => other.clone(),
    }
}

/// The rows of `batches`, in order, with the columns of `schema`. Several calls may run at once.
pub async fn paginate(
    batches: Vec<OfSlice>,
    schema: SchemaRef,
    numeric: ArrowNumeric,
    roundings: Arc<[Rounding]>,
    meter: Meter,
) -> Result<Vec<Page>> {
    let bytes: usize = batches.iter().map(|(_, batch)| batch.get_array_memory_size()).sum();
    let encode = move || {
        let mut pages = Vec::new();
        let batches = batches.iter().map(|(slice, batch)| {
            Ok((*slice, unwrapped(batch, &numeric.data_type(), &roundings)?))
        });
        for batch in
            gather(&batches.collect::<Result<Vec<_>>>()?, &schema).map_err(Error::internal)?
        {
            batch.columns().iter().try_for_each(|column| check_intervals(&column.to_data()))?;
            if !matches!(numeric, ArrowNumeric::Exact) {
                batch.columns().iter().try_for_each(refuse_to_export)?;
            }
            halve(&batch, &mut pages)?;
        }
        Ok(pages)
    };
    let (pages, held) =
        match (bytes < SMALL_BYTES).then(|| meter.convert_if_small(&encode)).flatten() {
            Some(encoded) => encoded?,
            None => blocking(move || meter.convert(encode)).await?,
        };
    Ok(pages.into_iter().map(|page| Page { _held: Some(held.clone()), ..page }).collect())
}

/// With each plain `numeric` as this type, and JSON as its text.
fn unwrapped(batch: &RecordBatch, to: &DataType, roundings: &[Rounding]) -> Result<RecordBatch> {
    let change = |part: ArrayRef, rounding| match part.data_type() {
        own if is_plain_numeric(own) && to.is_decimal() => {
            as_decimals(&part, to, rounding).map_err(raise)
        }
        own if is_json(own) => Ok(cast_strictly(&part, &DataType::Utf8)?),
        _ => Ok(part),
    };
    let columns = batch.columns().iter().zip(roundings).map(|(column, &rounding)| {
        // A `numeric` that does not fit must not fail from beneath a NULL.
        let column = match column.data_type().is_nested() {
            true => &blanked(column).map_err(Error::internal)?,
            false => column,
        };
        let values = change_deeply(column, &|part| change(part, rounding)).map_err(to_error)?;
        Ok((Field::new("", values.data_type().clone(), true), values))
    });
    let (fields, columns): (Vec<_>, _) = columns.collect::<Result<_>>()?;
    batch_of(Schema::new(fields).into(), columns, batch.num_rows()).map_err(Error::internal)
}

/// Hours beyond Arrow's 292 years are held as days, and noted in the nanoseconds. A client would take
/// both at their word.
fn check_intervals(values: &ArrayData) -> Result<()> {
    if *values.data_type() != DataType::Interval(IntervalUnit::MonthDayNano) {
        return values.child_data().iter().try_for_each(check_intervals);
    }
    let intervals = IntervalMonthDayNanoArray::from(values.clone());
    if intervals.iter().flatten().all(|it| it.nanoseconds % 1_000 == 0) {
        return Ok(());
    }
    let message = "the hours of an interval are more than the 292 years that Arrow can hold";
    Err(Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
        .with_hint("Select justify_hours() of it, or its epoch."))
}

/// Joins neighbours that fit in one page, since a client pays for each page and not for its size.
fn gather(batches: &[OfSlice], schema: &SchemaRef) -> Result<Vec<RecordBatch>, ArrowError> {
    let mut groups: Vec<(Vec<RecordBatch>, usize)> = Vec::new();
    let mut last_slice = None;
    for (slice, batch) in batches {
        let goes_on = last_slice.replace(slice) == Some(slice);
        let batch = as_sent(batch, schema)?;
        let bytes = page_bytes(&batch)?;
        match groups.last_mut().filter(|(_, before)| goes_on && before + bytes <= MAX_PAGE_BYTES) {
            Some((group, before)) => {
                group.push(batch);
                *before += bytes;
            }
            None => groups.push((vec![batch], bytes)),
        }
    }
    groups.iter().map(|(group, _)| concat_batches(schema, group)).collect()
}

fn as_sent(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns =
        retyped(batch, schema)?.columns().iter().map(blanked).collect::<Result<_, _>>()?;
    batch_of(schema.clone(), columns, batch.num_rows())
}

fn page_bytes(batch: &RecordBatch) -> Result<usize, ArrowError> {
    batch.columns().iter().map(|array| sent_bytes(array)).sum()
}

fn halve(batch: &RecordBatch, pages: &mut Vec<Page>) -> Result<()> {
    let (rows, half) = (batch.num_rows(), batch.num_rows() / 2);
    if page_bytes(batch).map_err(Error::internal)? <= MAX_PAGE_BYTES || rows == 1 {
        pages.push(Page { message: message(batch)?, rows: rows as u64, _held: None });
        return Ok(());
    }
    halve(&batch.slice(0, half), pages)?;
    halve(&batch.slice(half, rows - half), pages)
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

    #[tokio::test]
    async fn small_batches_are_joined_within_their_slice() {
        let texts = Arc::new(StringViewArray::from_iter_values(["a", "b"]));
        let batch = RecordBatch::try_from_iter([("a", texts as ArrayRef)]).unwrap();
        let batches = [4, 4, 6].map(|end| (Some(end), batch.clone()));
        let pages = paginate(
            batches.into(),
            client_schema(&batch.schema(), ArrowNumeric::default()),
            ArrowNumeric::default(),
            [Rounding::Refused].into(),
            Meter::default(),
        )
        .await
        .unwrap();
        assert_eq!(pages.iter().map(|page| page.rows).collect::<Vec<_>>(), [4, 2]);
    }

    #[tokio::test]
    async fn pages_of_lists_of_views_are_plain_and_neither_too_large_nor_tiny() {
        let texts = StringViewArray::from_iter_values((0..10_000).map(|n| format!("{n:1000}")));
        let element = Arc::new(Field::new_list_field(DataType::Utf8View, false));
        let lists =
            ListArray::new(element, OffsetBuffer::from_lengths([2; 5000]), Arc::new(texts), None);
        let batch = RecordBatch::try_from_iter([("a", Arc::new(lists) as ArrayRef)]).unwrap();
        let schema = client_schema(&batch.schema(), ArrowNumeric::default());
        let pages = paginate(
            vec![(None, batch)],
            schema,
            ArrowNumeric::default(),
            [Rounding::Refused].into(),
            Meter::default(),
        )
        .await
        .unwrap();
        assert_eq!(pages.iter().map(|page| page.rows).collect::<Vec<_>>(), [1250; 4]);
        assert!(pages.iter().all(|page| page.message.data_body.len() < MAX_PAGE_BYTES));
    }
}
