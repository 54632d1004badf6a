//! What a load learns of its rows as it writes them, so that `ANALYZE` need not read them again.
//!
//! Each task reports a summary with its files, and the coordinator merges those of the committed slices.

mod sample;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_datafusion_err};
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::Accumulator;
use pivotwell_protocol::{FineDistinct, Rows};
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::hash::hash_rows;
use serde::{Deserialize, Serialize};

use self::sample::Sample;
pub use self::sample::{SAMPLE_BYTES, SAMPLE_ROWS};

/// The longest string that fits inside its view.
pub const INLINE_BYTES: u32 = 12;
/// A longer least or greatest value is not kept.
pub const LONGEST_BOUND_BYTES: usize = 256;
/// Each column's sketch takes memory in every task, and is sent with its files.
pub const MOST_SUMMARIZED_COLUMNS: usize = 256;

pub struct Summary {
    schema: SchemaRef,
    pub rows: Rows,
    pub columns: Vec<ColumnSummary>,
    /// The least and the greatest value of each column. They are NULL while it has no bounded value.
    bounds: Vec<[ScalarValue; 2]>,
    sample: Sample,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ColumnSummary {
    /// Those that are not NULL.
    pub values: u64,
    /// Of a column of an [ordered](is_ordered) type.
    pub distinct: FineDistinct,
    /// Of the strings that do not fit inside their views.
    pub long_bytes: u64,
    has_long_bound: bool,
}

/// A summary on its way. Sketches of few values, as most are, compress to next to nothing.
#[derive(Serialize, Deserialize)]
pub struct PackedSummary(bytes::Bytes);

/// The batches are the bounds and the sample, in Arrow's IPC format.
type Fields = (Rows, Vec<ColumnSummary>, bytes::Bytes, Vec<f64>, f64);

/// Whether statistics have a range and a count of distinct values for this type.
pub fn is_ordered(data_type: &DataType) -> bool {
    use DataType::*;
    data_type.is_primitive() || matches!(data_type, Boolean | Utf8View | BinaryView)
}

impl Summary {
    /// Of no rows yet. Its sample will have up to `sample_rows`.
    pub fn new(schema: &SchemaRef, sample_rows: usize) -> Result<Self> {
        let fields = schema.fields().iter().map(|it| it.as_ref().clone().with_nullable(true));
        let schema = SchemaRef::new(Schema::new(Vec::from_iter(fields)));
        let nulls = schema.fields().iter().map(|it| ScalarValue::try_from(it.data_type()));
        Ok(Self {
            rows: Rows(0),
            columns: vec![ColumnSummary::default(); schema.fields().len()],
            bounds: nulls.map(|null| null.map(|it| [it.clone(), it])).collect::<Result<_>>()?,
            sample: Sample::new(schema.clone(), sample_rows),
            schema,
        })
    }

    pub fn observe(&mut self, batch: &RecordBatch) -> Result<()> {
        self.rows += Rows(batch.num_rows() as u64);
        let mut hashes = Vec::new();
        for (at, values) in batch.columns().iter().enumerate() {
            let column = &mut self.columns[at];
            column.values += (values.len() - values.logical_null_count()) as u64;
            if !is_ordered(values.data_type()) {
                continue;
            }
            hash_rows(std::slice::from_ref(values), values.len(), &mut hashes)?;
            let texts = values.as_string_view_opt().map_or(&[][..], |texts| texts.views());
            let long_bytes =
                |&view: &u128| u64::from(view as u32) * u64::from(view as u32 > INLINE_BYTES);
            match values.nulls().filter(|nulls| nulls.null_count() > 0) {
                Some(nulls) => nulls.valid_indices().for_each(|row| {
                    column.distinct.insert(hashes[row]);
                    column.long_bytes += texts.get(row).map_or(0, long_bytes);
                }),
                None => {
                    hashes.iter().for_each(|&hash| column.distinct.insert(hash));
                    column.long_bytes += texts.iter().map(long_bytes).sum::<u64>();
                }
            }
            self.widen(at, values)?;
        }
        self.sample.draw_from(&batch_of(
            self.schema.clone(),
            batch.columns().into(),
            batch.num_rows(),
        )?)
    }

    /// The least and the greatest value of a column, if they are known.
    pub fn range(&self, column: usize) -> Option<(ScalarValue, ScalarValue)> {
        let [least, greatest] = self.bounds[column].clone();
        (!self.columns[column].has_long_bound && !least.is_null()).then_some((least, greatest))
    }

    /// Rows that were drawn evenly from all, in no order of interest. There may be fewer than were asked for.
    pub fn sample(&self) -> Result<RecordBatch> {
        self.sample.rows()
    }

    fn widen(&mut self, column: usize, values: &ArrayRef) -> Result<()> {
        let data_type = values.data_type();
        // Arrow does not compare intervals as SQL does.
        if !is_ordered(data_type) || matches!(data_type, DataType::Interval(_)) {
            return Ok(());
        }
        let mut least = MinAccumulator::try_new(data_type)?;
        let mut greatest = MaxAccumulator::try_new(data_type)?;
        let extremes: [&mut dyn Accumulator; 2] = [&mut least, &mut greatest];
        for (extreme, bound) in extremes.into_iter().zip(&mut self.bounds[column]) {
            extreme.update_batch(&[bound.to_array()?])?;
            extreme.update_batch(std::slice::from_ref(values))?;
            match extreme.evaluate()? {
                long if long.size() > size_of::<ScalarValue>() + LONGEST_BOUND_BYTES => {
                    self.columns[column].has_long_bound = true;
                }
                short => *bound = short,
            }
        }
        Ok(())
    }

    pub fn pack(mut self) -> Result<PackedSummary> {
        self.sample.trim()?;
        let bounds = self.bounds.into_iter().map(ScalarValue::iter_to_array);
        let bounds = batch_of(self.schema.clone(), bounds.collect::<Result<_>>()?, 2)?;
        let mut writer = StreamWriter::try_new(Vec::new(), &self.schema)?;
        [&bounds].into_iter().chain(&self.sample.batches).try_for_each(|it| writer.write(it))?;
        let Sample { draws, below, .. } = self.sample;
        let fields: Fields = (self.rows, self.columns, writer.into_inner()?.into(), draws, below);
        let plain = postcard::to_stdvec(&fields).map_err(malformed)?;
        Ok(PackedSummary(zstd::bulk::compress(&plain, 1)?.into()))
    }

    /// Whether it is of columns with these names and types.
    pub fn describes(&self, schema: &Schema) -> bool {
        let column = |field: &FieldRef| (field.name().clone(), field.data_type().clone());
        self.schema.fields().iter().map(column).eq(schema.fields().iter().map(column))
    }
}

impl PackedSummary {
    /// `all` is the summary of other rows with the same columns, if there have been any.
    pub fn add_to(&self, all: &mut Option<Summary>) -> Result<()> {
        let plain = zstd::stream::decode_all(self.0.as_ref())?;
        let (rows, columns, batches, draws, below): Fields =
            postcard::from_bytes(&plain).map_err(malformed)?;
        let mut batches = StreamReader::try_new(batches.as_ref(), None)?;
        let bounds = batches.next().ok_or_else(|| malformed("it has no bounds"))??;
        let all = match all {
            Some(all) => all,
            none => none.insert(Summary::new(bounds.schema_ref(), SAMPLE_ROWS)?),
        };
        all.rows += rows;
        for (own, more) in all.columns.iter_mut().zip(columns) {
            own.values += more.values;
            own.distinct.merge(&more.distinct);
            own.long_bytes += more.long_bytes;
            own.has_long_bound |= more.has_long_bound;
        }
        bounds.columns().iter().enumerate().try_for_each(|(at, values)| all.widen(at, values))?;
        all.sample.add(batches.collect::<Result<_, _>>()?, draws, below)
    }
}

fn malformed(cause: impl std::fmt::Display) -> DataFusionError {
    internal_datafusion_err!("a summary of written rows is malformed: {cause}")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringViewArray};
    use arrow::datatypes::Int64Type;

    use super::*;

    fn rows(ids: std::ops::Range<i64>, text: impl Fn(i64) -> Option<String>) -> RecordBatch {
        let texts: ArrayRef = Arc::new(StringViewArray::from_iter(ids.clone().map(text)));
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(ids));
        RecordBatch::try_from_iter([("id", ids), ("text", texts)]).unwrap()
    }

    /// Each range of ids is one task's.
    fn merged(ends: &[i64], sample_rows: usize, text: impl Fn(i64) -> Option<String>) -> Summary {
        let schema = rows(0..0, &text).schema();
        let mut all = None;
        for task in ends.windows(2) {
            let mut own = Summary::new(&schema, sample_rows).unwrap();
            for start in (task[0]..task[1]).step_by(5000) {
                own.observe(&rows(start..task[1].min(start + 5000), &text)).unwrap();
            }
            own.pack().unwrap().add_to(&mut all).unwrap();
        }
        all.unwrap()
    }

    fn sampled_ids(summary: &Summary) -> Vec<i64> {
        summary.sample().unwrap().column(0).as_primitive::<Int64Type>().values().to_vec()
    }

    #[test]
    fn the_summaries_of_uneven_tasks_add_up_to_that_of_all_rows() {
        let text = |id: i64| (id % 4 > 0).then(|| "x".repeat(id as usize % 20));
        let all = merged(&[0, 10, 100_000, 110_000, 400_000], 2000, text);
        let [ids, texts] = &all.columns[..] else { panic!() };
        assert_eq!((all.rows, ids.values, texts.values), (Rows(400_000), 400_000, 300_000));
        assert!((ids.distinct.estimate() / 400_000.0 - 1.0).abs() < 0.05);
        assert_eq!(texts.distinct.estimate().round(), 15.0);
        assert_eq!(texts.long_bytes, 20_000 * (13 + 14 + 15 + 17 + 18 + 19));
        assert_eq!(all.range(0), Some((0_i64.into(), 399_999_i64.into())));
        assert_eq!(all.range(1).unwrap().1.to_string(), "x".repeat(19));

        let sample = sampled_ids(&all);
        assert!(sample.len() > 2000);
        for tenth in 0..10 {
            let own = sample.iter().filter(|&id| id / 40_000 == tenth).count();
            assert!((0.06..0.14).contains(&(own as f64 / sample.len() as f64)), "{tenth}: {own}");
        }
    }

    #[test]
    fn wide_rows_make_a_smaller_sample_and_no_bounds() {
        let all = merged(&[0, 2000], 1000, |id| Some(format!("{id:10000}")));
        assert!((1..60).contains(&sampled_ids(&all).len()));
        assert_eq!(all.range(1), None);
    }
}
