//! What the catalog believes about a table's contents. Any of it may be wrong by any factor, so it
//! may steer a plan and must never decide an answer.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::ScalarValue;
use pivotwell_protocol::{Bytes, Error, Rows};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Statistics {
    pub rows: Rows,
    /// The size of all rows in memory: `rows` times the sum of the columns' widths.
    pub bytes: Bytes,
    /// One for each field of the table's schema.
    pub columns: Vec<ColumnStatistics>,
    /// Rows drawn uniformly, in random order, with the table's schema. Never empty.
    pub sample: Option<RecordBatch>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ColumnStatistics {
    /// From 0 to 1.
    pub null_share: f64,
    /// NULL is not counted as a value.
    pub distinct: Option<f64>,
    /// The least and the greatest value, of the column's type. Neither is NULL.
    pub range: Option<(ScalarValue, ScalarValue)>,
    /// The average bytes of a value in memory.
    pub width: f64,
}

/// The stored form, in which values are Arrow IPC streams. Changing it takes a migration.
#[derive(Serialize, Deserialize)]
struct Stored {
    rows: Rows,
    bytes: Bytes,
    columns: Vec<StoredColumn>,
    sample: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct StoredColumn {
    null_share: f64,
    distinct: Option<f64>,
    range: Option<Vec<u8>>,
    width: f64,
}

pub(crate) type CodecError = Box<dyn std::error::Error + Send + Sync>;

impl Statistics {
    /// Of a table that has this `schema` and this `layout` now. Its columns were at the positions of `sources`.
    pub fn altered(
        &self,
        schema: &SchemaRef,
        sources: &[Option<usize>],
        layout: &crate::Layout,
    ) -> Result<Self, Error> {
        let (mut columns, mut sampled) = (Vec::new(), Vec::new());
        for (field, source, id) in itertools::izip!(schema.fields(), sources, layout.fields.ids()) {
            let (to, initial) = (field.data_type(), layout.alterations.initial_value(id)?);
            let column = match source {
                Some(at) => self.columns.get(*at).cloned().unwrap_or_default(),
                None => ColumnStatistics {
                    null_share: initial.is_none().into(),
                    width: to.primitive_width().unwrap_or(size_of::<u128>()) as f64,
                    ..Default::default()
                },
            };
            let widened = |(least, most): (ScalarValue, ScalarValue)| {
                least.cast_to(to).ok().zip(most.cast_to(to).ok())
            };
            columns.push(ColumnStatistics { range: column.range.and_then(widened), ..column });
            sampled.push(self.sample.as_ref().and_then(|sample| {
                let values = match (source, initial) {
                    (Some(at), _) => sample.columns().get(*at)?.clone(),
                    (None, Some(value)) => value.to_array_of_size(sample.num_rows()).ok()?,
                    (None, None) => arrow::array::new_null_array(to, sample.num_rows()),
                };
                arrow::compute::cast(&values, to).ok()
            }));
        }
        let sampled = sampled.into_iter().collect::<Option<_>>();
        let sample = sampled.and_then(|it| RecordBatch::try_new(schema.clone(), it).ok());
        let bytes =
            Bytes((self.rows.0 as f64 * columns.iter().map(|it| it.width).sum::<f64>()) as u64);
        Ok(Self { rows: self.rows, bytes, columns, sample })
    }

    pub(crate) fn encode(&self) -> Result<Vec<u8>, CodecError> {
        let columns = self.columns.iter().map(|column| {
            let ColumnStatistics { null_share, distinct, width, .. } = *column;
            let range = column.range.clone().map(encode_range).transpose()?;
            Ok(StoredColumn { null_share, distinct, range, width })
        });
        Ok(postcard::to_stdvec(&Stored {
            rows: self.rows,
            bytes: self.bytes,
            columns: columns.collect::<Result<_, CodecError>>()?,
            sample: self.sample.as_ref().map(encode_batch).transpose()?,
        })?)
    }

    pub(crate) fn decode(encoded: &[u8]) -> Result<Self, CodecError> {
        let Stored { rows, bytes, columns, sample } = postcard::from_bytes(encoded)?;
        let columns = columns.into_iter().map(|column| {
            let StoredColumn { null_share, distinct, range, width } = column;
            let range = range.as_deref().map(decode_range).transpose()?;
            Ok(ColumnStatistics { null_share, distinct, range, width })
        });
        Ok(Self {
            rows,
            bytes,
            columns: columns.collect::<Result<_, CodecError>>()?,
            sample: sample.as_deref().map(decode_batch).transpose()?,
        })
    }
}

/// Encoded statistics without their sample, and that sample. `None` if they have none, or are damaged.
pub(crate) fn split_off_sample(encoded: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
    let mut stored: Stored = postcard::from_bytes(encoded).ok()?;
    let sample = stored.sample.take()?;
    Some((postcard::to_stdvec(&stored).ok()?, sample))
}

fn encode_range((min, max): (ScalarValue, ScalarValue)) -> Result<Vec<u8>, CodecError> {
    let schema = Schema::new(vec![Field::new("range", min.data_type(), true)]);
    let values = ScalarValue::iter_to_array([min, max])?;
    Ok(encode_batch(&RecordBatch::try_new(Arc::new(schema), vec![values])?)?)
}

fn decode_range(encoded: &[u8]) -> Result<(ScalarValue, ScalarValue), CodecError> {
    match decode_batch(encoded)?.columns() {
        [values] if values.len() == 2 => {
            Ok((ScalarValue::try_from_array(values, 0)?, ScalarValue::try_from_array(values, 1)?))
        }
        _ => Err("a range must be two values".into()),
    }
}

/// As a batch of no rows.
pub(crate) fn encode_schema(schema: &SchemaRef) -> Result<Vec<u8>, Error> {
    encode_batch(&RecordBatch::new_empty(Arc::clone(schema))).map_err(Error::internal)
}

pub(crate) fn decode_schema(encoded: &[u8]) -> Result<SchemaRef, Error> {
    Ok(decode_batch(encoded).map_err(Error::internal)?.schema())
}

pub(crate) fn encode_batch(batch: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    writer.into_inner()
}

pub(crate) fn decode_batch(encoded: &[u8]) -> Result<RecordBatch, ArrowError> {
    let mut reader = StreamReader::try_new(encoded, None)?;
    reader.next().unwrap_or_else(|| Ok(RecordBatch::new_empty(reader.schema())))
}
