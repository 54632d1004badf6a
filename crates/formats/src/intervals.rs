//! Intervals in Parquet files, and the other types that the format lacks.
//!
//! Parquet's own interval has no sign and ends at milliseconds, so it is not used. A stored table has
//! sixteen bytes for each: the months, the days and the nanoseconds. A file for other systems has a
//! duration in microseconds, and an interval that would come back from that as another is refused.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeBinaryArray, IntervalMonthDayNanoArray, RecordBatch,
};
use arrow::datatypes::{
    DataType, DurationMicrosecondType, Field, IntervalMonthDayNano, IntervalMonthDayNanoType,
    IntervalUnit, Schema, SchemaRef, TimeUnit,
};
use datafusion::common::Result;
use parquet::basic::LogicalType;
use parquet::schema::types::{Type as Node, TypePtr};
use pivotwell_calendar::Interval;
use pivotwell_protocol::{Error, Failure};

use crate::scan::infinity::refuse_to_export;
use pivotwell_runtime::batch::{batch_of, cast_strictly, change_deeply, is_json};
use pivotwell_runtime::failure::raise;
use pivotwell_runtime::numerics::{Rounding, USUAL_DECIMAL, as_decimals, is_plain_numeric};

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const STORED: DataType = DataType::FixedSizeBinary(16);

#[derive(Clone, Copy)]
pub enum Form {
    Stored,
    Portable,
}

impl Form {
    pub fn schema(self, schema: &SchemaRef) -> Result<SchemaRef> {
        Ok(self.batch(&RecordBatch::new_empty(schema.clone()))?.schema())
    }

    pub fn batch(self, batch: &RecordBatch) -> Result<RecordBatch> {
        let columns = batch.columns().iter().zip(batch.schema_ref().fields());
        let columns = columns.map(|(column, field)| match self {
            Self::Stored => stored(column),
            Self::Portable => change_deeply(column, &|it| portable(it, Rounding::of(field))),
        });
        let (columns, schema) = (columns.collect::<Result<Vec<_>>>()?, batch.schema_ref());
        if columns.iter().zip(batch.columns()).all(|(new, old)| Arc::ptr_eq(new, old)) {
            return Ok(batch.clone());
        }
        let fields = schema.fields().iter().zip(&columns);
        // The mark for rounding has been obeyed, and does not belong in the file.
        let fields = fields.map(|(field, it)| {
            Rounding::Refused.mark(Field::clone(field)).with_data_type(it.data_type().clone())
        });
        let schema =
            Schema::new_with_metadata(fields.collect::<Vec<_>>(), schema.metadata().clone());
        Ok(batch_of(schema.into(), columns, batch.num_rows())?)
    }
}

fn stored(column: &ArrayRef) -> Result<ArrayRef> {
    let Some(intervals) = column.as_primitive_opt::<IntervalMonthDayNanoType>() else {
        return Ok(column.clone());
    };
    let (bytes, nulls) = (intervals.values().inner().clone(), intervals.nulls().cloned());
    Ok(Arc::new(FixedSizeBinaryArray::try_new(16, bytes, nulls)?))
}

/// The library writes a type that the format lacks as plain integers, which only Arrow can tell.
fn portable(values: ArrayRef, rounding: Rounding) -> Result<ArrayRef> {
    use DataType::*;
    use TimeUnit::{Millisecond, Second};
    refuse_to_export(&values).map_err(|error| raise(Failure::Query(error)))?;
    let to = match values.data_type() {
        &INTERVAL => {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>();
            return Ok(Arc::new(intervals.try_unary::<_, DurationMicrosecondType, _>(duration)?));
        }
        Timestamp(Second, zone) => Timestamp(Millisecond, zone.clone()),
        Time32(Second) => Time32(Millisecond),
        Date64 => Date32,
        // Views are only a way to hold these, and one that pandas cannot filter.
        Utf8View => Utf8,
        BinaryView => Binary,
        own if is_json(own) => return portable(cast_strictly(&values, &Utf8View)?, rounding),
        own if is_plain_numeric(own) => {
            return as_decimals(&values, &USUAL_DECIMAL, rounding)
                .map_err(|error| raise(Failure::Query(error)));
        }
        _ => return Ok(values),
    };
    Ok(cast_strictly(&values, &to)?)
}

/// Says of a file's plain values of 16 bytes that they are UUIDs, which the library leaves unsaid.
pub fn with_uuids(node: &TypePtr) -> parquet::errors::Result<TypePtr> {
    let about = node.get_basic_info();
    Ok(Arc::new(match node.as_ref() {
        Node::GroupType { fields, .. } => {
            let fields = fields.iter().map(with_uuids).collect::<Result<_, _>>()?;
            Node::GroupType { basic_info: about.clone(), fields }
        }
        Node::PrimitiveType { physical_type, type_length: 16, .. }
            if about.logical_type_ref().is_none() =>
        {
            Node::primitive_type_builder(about.name(), *physical_type)
                .with_length(16)
                .with_logical_type(Some(LogicalType::Uuid))
                .with_repetition(about.repetition())
                .with_id(about.has_id().then(|| about.id()))
                .build()?
        }
        _ => return Ok(node.clone()),
    }))
}

/// A duration is read as whole days and the rest, and a day is not always 24 hours.
fn duration(value: IntervalMonthDayNano) -> Result<i64> {
    let interval = Interval::from_arrow(value.months, value.days, value.nanoseconds);
    let (what, hint) = match i64::try_from(interval.length()) {
        Ok(micros) if Interval::elapsed(micros) == interval => return Ok(micros),
        _ if interval.months != 0 => ("months", "Export its text, or extract(epoch FROM it)."),
        _ => (
            "24 hours or more beside its days, or two signs,",
            "Export justify_hours of it, its text, or extract(epoch FROM it).",
        ),
    };
    let error = Error::unsupported(format!("exporting an interval with {what} to Parquet"));
    Err(raise(Failure::Query(error.with_hint(hint))))
}

/// `None` unless these are a stored table's bytes, and intervals are wanted.
pub fn from_stored(column: &ArrayRef, wanted: &DataType) -> Option<ArrayRef> {
    if *wanted != INTERVAL || *column.data_type() != STORED {
        return None;
    }
    let (values, _) = column.as_fixed_size_binary().value_data().as_chunks::<16>();
    let values = values.iter().take(column.len()).map(|bytes| {
        let all = i128::from_le_bytes(*bytes);
        IntervalMonthDayNano::new(all as i32, (all >> 32) as i32, (all >> 64) as i64)
    });
    let nulls = column.nulls().cloned();
    Some(Arc::new(IntervalMonthDayNanoArray::new(values.collect(), nulls)))
}
