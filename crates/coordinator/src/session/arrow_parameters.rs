//! Turns rows of Arrow values into parameters, within a bound on their size.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DurationMicrosecondArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, DurationNanosecondType, Int64Type, TimeUnit};
use pivotwell_protocol::{Error, Result, SqlState};

use super::{Parameter, Value};
use crate::pg_types::{TextColumn, check_text};

pub const MAX_BYTES: usize = 16 << 20;

/// What a value takes beside its text.
const VALUE_BYTES: usize = 64;

pub fn parameters_in(batches: &[RecordBatch]) -> Result<Vec<Vec<Parameter>>> {
    let (mut rows, mut room) = (Vec::new(), Room(MAX_BYTES));
    for batch in batches {
        for row in 0..batch.num_rows() {
            if batch.num_columns() == 0 {
                room.take(VALUE_BYTES)?;
            }
            let parameter = |column: &ArrayRef| {
                let value = value(&column.slice(row, 1), &mut room)?;
                Ok(Parameter { data_type: declared(column.data_type()), text_type: None, value })
            };
            rows.push(batch.columns().iter().map(parameter).collect::<Result<_>>()?);
        }
    }
    Ok(rows)
}

pub(super) fn value_at(column: &ArrayRef, row: usize) -> Result<Value> {
    value(&column.slice(row, 1), &mut Room(MAX_BYTES))
}

fn declared(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::Null => None,
        DataType::Float16 => Some(DataType::Float32),
        DataType::FixedSizeBinary(_) if *data_type != pivotwell_dialect::UUID => {
            Some(DataType::Binary)
        }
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
            check_text(&text)?;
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

pub fn malformed(cause: impl fmt::Display) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, format!("malformed request: {cause}"))
}
