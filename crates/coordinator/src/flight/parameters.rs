//! The values that a client binds, from Arrow messages that nobody has checked.
//!
//! A few bytes of Arrow can stand for any number of values. So compression is refused, only types
//! whose every value takes room are read, and the rows and the text made of them are bounded.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DurationMicrosecondArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, DurationNanosecondType, Int64Type, SchemaRef, TimeUnit};
use arrow::ipc::convert::fb_to_schema;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::root_as_message;
use arrow_flight::FlightData;
use pivotwell_protocol::{Error, Result, SqlState};

use super::contract::malformed;
use crate::postgres::TextColumn;
use crate::session::{Parameter, Value};

pub const MAX_BYTES: usize = 16 << 20;
/// What a value takes beside its text.
const VALUE_BYTES: usize = 64;

/// One list of values for each time that the statement is to run.
pub fn decode(messages: &[FlightData]) -> Result<Vec<Vec<Parameter>>> {
    // Arrow panics on some messages that contradict themselves.
    let decoded = catch_unwind(AssertUnwindSafe(|| parameters_in(&batches(messages)?)));
    decoded.unwrap_or_else(|_| Err(malformed("the parameters are not valid Arrow")))
}

fn batches(messages: &[FlightData]) -> Result<Vec<RecordBatch>> {
    let (mut schema, mut dictionaries) = (None::<SchemaRef>, HashMap::new());
    let mut batches = Vec::new();
    for data in messages.iter().filter(|data| !data.data_header.is_empty()) {
        let message = root_as_message(&data.data_header).map_err(malformed)?;
        if let Some(given) = message.header_as_schema() {
            let given = schema.insert(Arc::new(fb_to_schema(given)));
            given.fields().iter().try_for_each(|field| check(field.data_type()))?;
            continue;
        }
        let schema = schema.clone().ok_or_else(|| malformed("the parameters have no schema"))?;
        let (body, version) = (Buffer::from(&data.data_body[..]), message.version());
        let dictionary = message.header_as_dictionary_batch();
        let rows = dictionary.map_or(message.header_as_record_batch(), |it| it.data());
        let rows = rows.filter(|rows| rows.compression().is_none());
        let rows = rows.ok_or_else(|| malformed("parameters must be uncompressed batches"))?;
        match dictionary {
            Some(it) => read_dictionary(&body, it, &schema, &mut dictionaries, &version),
            None => read_record_batch(&body, rows, schema, &dictionaries, None, &version)
                .map(|batch| batches.push(batch)),
        }
        .map_err(malformed)?;
    }
    Ok(batches)
}

fn check(data_type: &DataType) -> Result<()> {
    use DataType::*;
    let is_plain = |it: &DataType| {
        let is_sized = matches!(it, Boolean | FixedSizeBinary(1..));
        it.is_primitive() || is_sized || matches!(it, Utf8 | LargeUtf8 | Binary | LargeBinary)
    };
    match data_type {
        Null | Utf8View | BinaryView => Ok(()),
        Dictionary(_, values) if is_plain(values) => Ok(()),
        List(element) | LargeList(element) if is_plain(element.data_type()) => Ok(()),
        List(inner) | LargeList(inner) if matches!(inner.data_type(), List(_) | LargeList(_)) => {
            check(inner.data_type())
        }
        // As Python's `[]` is.
        List(element) if element.data_type().is_null() => Ok(()),
        other if is_plain(other) => Ok(()),
        other => {
            let message = format!("a parameter cannot be of type {other}");
            Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message))
        }
    }
}

pub fn parameters_in(batches: &[RecordBatch]) -> Result<Vec<Vec<Parameter>>> {
    let (mut rows, mut room) = (Vec::new(), Room(MAX_BYTES));
    for batch in batches {
        for row in 0..batch.num_rows() {
            if batch.num_columns() == 0 {
                room.take(VALUE_BYTES)?;
            }
            let parameter = |column: &ArrayRef| {
                let value = value(&column.slice(row, 1), &mut room)?;
                Ok(Parameter { data_type: declared(column.data_type()), value })
            };
            rows.push(batch.columns().iter().map(parameter).collect::<Result<_>>()?);
        }
    }
    Ok(rows)
}

fn declared(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::Null => None,
        DataType::Float16 => Some(DataType::Float32),
        DataType::Dictionary(_, values) => declared(values),
        DataType::List(element) | DataType::LargeList(element) => {
            let element = declared(element.data_type()).unwrap_or(DataType::Null);
            Some(DataType::new_list(element, true))
        }
        other => Some(other.clone()),
    }
}

/// `one` has one row.
fn value(one: &ArrayRef, room: &mut Room) -> Result<Value> {
    use DataType::*;
    room.take(VALUE_BYTES)?;
    if one.logical_null_count() > 0 {
        return Ok(Value::Null);
    }
    let elements = match one.data_type() {
        Dictionary(_, values) => return value(&cast(one, values).map_err(malformed)?, room),
        List(_) => one.as_list::<i32>().value(0),
        LargeList(_) => one.as_list::<i64>().value(0),
        FixedSizeBinary(_) if *one.data_type() != pivotwell_dialect::UUID => {
            return value(&cast(one, &Binary).map_err(malformed)?, room);
        }
        Binary | LargeBinary | BinaryView => {
            let bytes = cast(one, &BinaryView).map_err(malformed)?;
            let bytes = bytes.as_binary_view().value(0);
            return room.take(bytes.len()).map(|()| Value::Bytes(bytes.into()));
        }
        Duration(TimeUnit::Nanosecond) => {
            let nanoseconds = one.as_primitive::<DurationNanosecondType>().value(0);
            let whole = DurationMicrosecondArray::from(vec![nanoseconds.div_euclid(1_000)]);
            return Ok(match value(&(Arc::new(whole) as ArrayRef), room)? {
                Value::Text(text) => interval(text, nanoseconds),
                other => other,
            });
        }
        // Its nanoseconds are a client's, and do not count blocks of days as ours do.
        Interval(arrow::datatypes::IntervalUnit::MonthDayNano) => {
            let given = one.as_primitive::<arrow::datatypes::IntervalMonthDayNanoType>().value(0);
            let micros = given.nanoseconds.div_euclid(1_000);
            let text = format!("{} mons {} days {micros} us", given.months, given.days);
            return room.take(text.len()).map(|()| interval(text, given.nanoseconds));
        }
        _ => {
            let mut text = Vec::new();
            TextColumn::new(one)?.write(0, &mut text);
            add_nanoseconds(one, &mut text)?;
            room.take(text.len())?;
            return String::from_utf8(text).map(Value::Text).map_err(malformed);
        }
    };
    let elements = (0..elements.len()).map(|at| value(&elements.slice(at, 1), room));
    elements.collect::<Result<_>>().map(Value::List)
}

/// `text` has the whole microseconds of an interval that ends in these `nanoseconds`.
fn interval(text: String, nanoseconds: i64) -> Value {
    if nanoseconds % 1_000 == 0 { Value::Text(text) } else { Value::JustAbove(text) }
}

/// A timestamp is printed in microseconds. This puts the digits that it has beyond those after them.
fn add_nanoseconds(one: &ArrayRef, text: &mut Vec<u8>) -> Result<()> {
    use {DataType::*, TimeUnit::Nanosecond};
    let (Timestamp(Nanosecond, _) | Time64(Nanosecond)) = one.data_type() else {
        return Ok(());
    };
    let nanos = cast(one, &Int64).map_err(malformed)?.as_primitive::<Int64Type>().value(0);
    if nanos % 1_000 == 0 {
        return Ok(());
    }
    if matches!(one.data_type(), Time64(_)) {
        let message = "a time of day cannot be finer than microseconds";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    }
    // The fraction follows `HH:MM:SS`, and a zone may follow that.
    let start = text.iter().position(|byte| *byte == b':').map_or(0, |at| at + 6).min(text.len());
    let length = text[start..].iter().take_while(|it| it.is_ascii_digit() || **it == b'.').count();
    text.splice(start..start + length, format!(".{:09}", nanos.rem_euclid(1_000_000_000)).bytes());
    Ok(())
}

struct Room(usize);

impl Room {
    fn take(&mut self, bytes: usize) -> Result<()> {
        self.0 = self.0.checked_sub(bytes).ok_or_else(too_many)?;
        Ok(())
    }
}

pub fn too_many() -> Error {
    let message = format!("the parameters take more than {} MiB", MAX_BYTES >> 20);
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Write the values to a file, and read it as a table.")
}

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int64Array, ListArray, NullArray, StringViewArray};
    use arrow::datatypes::{Int8Type, Int32Type};
    use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
    use futures::TryStreamExt;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    async fn encoded(columns: Vec<ArrayRef>) -> Vec<FlightData> {
        let batch = RecordBatch::try_from_iter(columns.into_iter().map(|it| ("p", it))).unwrap();
        let encoder =
            FlightDataEncoderBuilder::new().with_dictionary_handling(DictionaryHandling::Resend);
        encoder.build(futures::stream::iter([Ok(batch)])).try_collect().await.unwrap()
    }

    async fn example() -> Vec<FlightData> {
        encoded(vec![
            Arc::new(Int64Array::from(vec![Some(7), None])),
            Arc::new(StringViewArray::from(vec!["a text that is not inlined", "b"])),
            Arc::new(DictionaryArray::<Int8Type>::from_iter(["x", "y"])),
            Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1)]), None])),
        ])
        .await
    }

    #[tokio::test]
    async fn each_row_is_one_list_of_values() {
        let rows = decode(&example().await).unwrap();
        let values: Vec<_> = rows[1].iter().map(|it| it.value.clone()).collect();
        let text = |it: &str| Value::Text(it.into());
        assert_eq!(values, [Value::Null, text("b"), text("y"), Value::Null]);
        assert_eq!(rows[0][3].value, Value::List(vec![text("1")]));
    }

    #[tokio::test]
    async fn rows_that_take_no_room_are_bounded_too() {
        let nothing = encoded(vec![Arc::new(NullArray::new(1 << 40))]).await;
        assert_eq!(decode(&nothing).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    }

    #[tokio::test]
    async fn damaged_messages_are_values_or_errors() {
        let (example, mut random, mut refused) = (example().await, StdRng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let mut messages = example.clone();
            let message = &mut messages[random.random_range(0..example.len())];
            let in_body = !message.data_body.is_empty() && random.random_bool(0.3);
            let part = if in_body { &mut message.data_body } else { &mut message.data_header };
            let mut bytes = part.to_vec();
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..bytes.len());
                bytes[at] = [0, 1, 0x7f, 0xff, random.random()][random.random_range(0..5)];
            }
            *part = bytes.into();
            refused += usize::from(decode(&messages).is_err());
        }
        assert!((1000..19_000).contains(&refused), "{refused}");
    }
}
