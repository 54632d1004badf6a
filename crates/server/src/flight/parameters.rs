//! The values that a client binds, from Arrow messages that nobody has checked.
//!
//! A few bytes of Arrow can stand for any number of values. So compression is refused, only types
//! whose every value takes room are read, and the rows and the text made of them are bounded.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::ipc::convert::fb_to_schema;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::root_as_message;
use arrow_flight::FlightData;
pub use pivotwell_coordinator::session::arrow_parameters::{MAX_BYTES, parameters_in, too_many};
use pivotwell_protocol::{Error, Result, SqlState};

use super::contract::malformed;
use pivotwell_coordinator::session::Parameter;

/// One list of values for each time that the statement is to run.
pub fn decode(messages: &[FlightData]) -> Result<Vec<Vec<Parameter>>> {
    unless_panicking(|| {
        let mut reader = BatchReader::default();
        let batches = messages.iter().filter_map(|it| reader.read(it).transpose());
        parameters_in(&batches.collect::<Result<Vec<_>>>()?)
    })
}

/// Arrow panics on some messages that contradict themselves.
pub fn unless_panicking<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
    let outcome = catch_unwind(AssertUnwindSafe(read));
    outcome.unwrap_or_else(|_| Err(malformed("the parameters are not valid Arrow")))
}

/// The names of the columns. There are none if the messages have no valid schema.
pub fn names(messages: &[FlightData]) -> Vec<&str> {
    let schema =
        messages.iter().find_map(|it| root_as_message(&it.data_header).ok()?.header_as_schema());
    let fields = schema.and_then(|it| it.fields()).into_iter().flatten();
    fields.map(|field| field.name().unwrap_or_default()).collect()
}

/// Reads a stream's messages in order.
#[derive(Default)]
pub struct BatchReader {
    pub schema: Option<SchemaRef>,
    dictionaries: HashMap<i64, arrow::array::ArrayRef>,
}

impl BatchReader {
    /// `None` if the message has no rows.
    pub fn read(&mut self, data: &FlightData) -> Result<Option<RecordBatch>> {
        if data.data_header.is_empty() {
            return Ok(None);
        }
        let message = root_as_message(&data.data_header).map_err(malformed)?;
        if let Some(given) = message.header_as_schema() {
            let given = Arc::new(fb_to_schema(given));
            given.fields().iter().try_for_each(|field| check(field.data_type()))?;
            let has_changed = self.schema.replace(given.clone()).is_some_and(|it| it != given);
            return if has_changed {
                Err(malformed("the values have two schemas"))
            } else {
                Ok(None)
            };
        }
        let schema =
            self.schema.clone().ok_or_else(|| malformed("the parameters have no schema"))?;
        let (body, version) = (Buffer::from(&data.data_body[..]), message.version());
        let dictionary = message.header_as_dictionary_batch();
        let rows = dictionary.map_or(message.header_as_record_batch(), |it| it.data());
        let rows = rows.filter(|rows| rows.compression().is_none());
        let rows = rows.ok_or_else(|| malformed("parameters must be uncompressed batches"))?;
        match dictionary {
            Some(it) => {
                read_dictionary(&body, it, &schema, &mut self.dictionaries, &version).map(|()| None)
            }
            None => {
                read_record_batch(&body, rows, schema, &self.dictionaries, None, &version).map(Some)
            }
        }
        .map_err(malformed)
    }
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

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int64Array, ListArray, NullArray, StringViewArray};
    use arrow::datatypes::{Int8Type, Int32Type};
    use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
    use futures::TryStreamExt;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use arrow::array::ArrayRef;
    use pivotwell_coordinator::session::Value;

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
