//! Intervals in files. Parquet's own type has no sign and ends at milliseconds, so it is not used.
//!
//! A stored table has sixteen bytes for each: the months, the days and the nanoseconds. A file for
//! other systems has a duration in microseconds, or in CSV the text that PostgreSQL would write.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeBinaryArray, IntervalMonthDayNanoArray, RecordBatch,
    StringArray,
};
use arrow::datatypes::{
    DataType, DurationMicrosecondType, Field, IntervalMonthDayNano, IntervalUnit, Schema, SchemaRef,
};
use datafusion::common::Result;
use pivotwell_calendar::{Interval, print};
use pivotwell_protocol::{Error, Failure};

use crate::failure::raise;

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const STORED: DataType = DataType::FixedSizeBinary(16);

#[derive(Clone, Copy)]
pub enum Form {
    Stored,
    Duration,
    Text,
}

impl Form {
    pub fn schema(self, schema: &SchemaRef) -> Result<SchemaRef> {
        Ok(self.batch(&RecordBatch::new_empty(schema.clone()))?.schema())
    }

    pub fn batch(self, batch: &RecordBatch) -> Result<RecordBatch> {
        let schema = batch.schema_ref();
        if schema.fields().iter().all(|field| *field.data_type() != INTERVAL) {
            return Ok(batch.clone());
        }
        let columns = batch.columns().iter().map(|column| match column.as_primitive_opt() {
            Some(intervals) => self.column(intervals),
            None => Ok(column.clone()),
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let fields = schema.fields().iter().zip(&columns);
        let fields =
            fields.map(|(field, it)| Field::clone(field).with_data_type(it.data_type().clone()));
        let schema =
            Schema::new_with_metadata(fields.collect::<Vec<_>>(), schema.metadata().clone());
        Ok(RecordBatch::try_new(schema.into(), columns)?)
    }

    fn column(self, intervals: &IntervalMonthDayNanoArray) -> Result<ArrayRef> {
        let read =
            |it: IntervalMonthDayNano| Interval::from_arrow(it.months, it.days, it.nanoseconds);
        Ok(match self {
            Self::Stored => {
                let (bytes, nulls) =
                    (intervals.values().inner().clone(), intervals.nulls().cloned());
                Arc::new(FixedSizeBinaryArray::try_new(16, bytes, nulls)?)
            }
            Self::Duration => {
                Arc::new(intervals.try_unary::<_, DurationMicrosecondType, _>(|it| {
                    i64::try_from(read(it).length()).ok().filter(|_| it.months == 0).ok_or_else(
                        || {
                            let error =
                                Error::unsupported("exporting an interval with months to Parquet");
                            raise(Failure::Query(
                                error.with_hint("Export its text, or extract(epoch FROM it)."),
                            ))
                        },
                    )
                })?)
            }
            Self::Text => {
                let text = |interval| {
                    let mut out = vec![];
                    print::interval(read(interval), &mut out);
                    String::from_utf8_lossy(&out).into_owned()
                };
                Arc::new(intervals.iter().map(|it| it.map(text)).collect::<StringArray>())
            }
        })
    }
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
