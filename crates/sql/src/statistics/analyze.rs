//! `ANALYZE`, as ordinary queries: aggregates over every row, and then a random sample.
//!
//! So it runs on the workers, within their memory, and survives what any query survives. A table that has just been
//! [loaded](super::loads) is not read again.

use std::future::Future;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::{DataType, Field, SchemaRef};
use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, ScalarValue, internal_datafusion_err};
use itertools::Itertools;
use pivotwell_catalog::{ColumnStatistics, Statistics, Table};
use pivotwell_dialect::{holds_plain_numeric, quote_identifier};
use pivotwell_formats::write::summary::{
    LONGEST_BOUND_BYTES, SAMPLE_BYTES, SAMPLE_ROWS, Summary, is_ordered,
};
use pivotwell_protocol::{Error, Result, Rows};
use rand::seq::SliceRandom;

use super::{VIEW_BYTES, fixed_width, total_bytes};

/// The first draw is this small, in case the rows are far wider than the catalog believes.
const TRIAL_ROWS: usize = 64;
/// Each column's sketch takes memory in every task.
const COLUMNS_A_QUERY: usize = 64;
/// A sketched count this near the number of values is taken to mean that all are distinct. A load's sketches are
/// coarser.
const SKETCH_ERROR: f64 = 0.025;
const SKETCH_ERROR_OF_A_LOAD: f64 = 0.05;

/// If the table has the rows of one `load`, it asks only for what that does not tell.
pub(crate) async fn analyze<Answer>(
    table: &Table,
    load: Option<&Summary>,
    run: &impl Fn(String) -> Answer,
) -> Result<Statistics>
where
    Answer: Future<Output = Result<Vec<RecordBatch>>>,
{
    let (name, schema) = (table.definition.sql_name(), &table.definition.schema);
    let (rows, mut columns) = match load {
        Some(load) => (load.rows, columns_of_load(schema, load)),
        None => read_columns(table, run).await?,
    };
    let finish = |columns: Vec<_>, sample: RecordBatch| {
        let sample = (sample.num_rows() > 0).then_some(sample);
        Statistics { rows, bytes: total_bytes(rows, &columns), columns, sample }
    };
    if let Some(drawn) = load.map(Summary::sample).transpose().map_err(Error::internal)?
        && drawn.num_rows() > 0
    {
        let drawn = shuffle(schema, &[drawn], SAMPLE_ROWS).map_err(Error::internal)?;
        measure_in_sample(&mut columns, &drawn);
        let wanted = affordable_rows(&columns);
        if drawn.num_rows() >= wanted / 2 {
            return Ok(finish(
                columns,
                shuffle(schema, &[drawn], wanted).map_err(Error::internal)?,
            ));
        }
    }

    let mut sample = RecordBatch::new_empty(Arc::clone(schema));
    let all_measured = columns.iter().all(|column| column.width > 0.0);
    let mut wanted = if all_measured { affordable_rows(&columns) } else { TRIAL_ROWS };
    for _ in 0..if all_measured { 1 } else { 2 } {
        let drawn = run(sample_query(&name, rows, wanted)).await?;
        sample = shuffle(schema, &drawn, wanted).map_err(Error::internal)?;
        measure_in_sample(&mut columns, &sample);
        wanted = affordable_rows(&columns);
    }
    Ok(finish(columns, sample))
}

async fn read_columns<Answer>(
    table: &Table,
    run: &impl Fn(String) -> Answer,
) -> Result<(Rows, Vec<ColumnStatistics>)>
where
    Answer: Future<Output = Result<Vec<RecordBatch>>>,
{
    let (name, mut rows, mut columns) = (table.definition.sql_name(), Rows(0), Vec::new());
    for fields in table.definition.schema.fields().chunks(COLUMNS_A_QUERY) {
        let list = fields.iter().flat_map(|field| aggregates(field)).enumerate();
        let list = list.map(|(at, aggregate)| format!("{aggregate} AS a{at}")).join(", ");
        let answer = run(format!("SELECT count(*), {list} FROM {name}")).await?;
        let mut answer = Row::of(&answer).map_err(Error::internal)?;
        rows = Rows(answer.number().map_err(Error::internal)? as u64);
        for field in fields {
            let counts = read_column(field, &mut answer).map_err(Error::internal)?;
            columns.push(counts.into_statistics(field, rows, SKETCH_ERROR));
        }
    }
    Ok((rows, columns))
}

fn columns_of_load(schema: &SchemaRef, load: &Summary) -> Vec<ColumnStatistics> {
    let columns =
        schema.fields().iter().zip(&load.columns).enumerate().map(|(at, (field, column))| {
            let counts = Counts {
                values: column.values as f64,
                distinct: is_ordered(field.data_type()).then(|| column.distinct.estimate().round()),
                range: load.range(at),
                long_bytes: column.long_bytes as f64,
            };
            counts.into_statistics(field, load.rows, SKETCH_ERROR_OF_A_LOAD)
        });
    columns.collect()
}

/// Of all of a column's values.
#[derive(Default)]
struct Counts {
    values: f64,
    distinct: Option<f64>,
    range: Option<(ScalarValue, ScalarValue)>,
    long_bytes: f64,
}

impl Counts {
    /// The width is left at 0 where it takes a sample to tell.
    fn into_statistics(self, field: &Field, rows: Rows, sketch_error: f64) -> ColumnStatistics {
        let (Self { values, distinct, range, long_bytes }, rows) = (self, rows.0 as f64);
        let rounded_up =
            |sketched| if sketched >= values * (1.0 - sketch_error) { values } else { sketched };
        ColumnStatistics {
            null_share: (rows - values) / rows.max(1.0),
            distinct: distinct.map(rounded_up),
            range: range.filter(|(min, max)| is_useful_bound(min) && is_useful_bound(max)),
            width: match field.data_type() {
                DataType::Utf8View => VIEW_BYTES + long_bytes / rows.max(1.0),
                other => fixed_width(other).unwrap_or(0.0),
            },
        }
    }
}

/// What is asked about a column, in the order in which [`read_column`] reads the answers.
fn aggregates(field: &Field) -> Vec<String> {
    let (column, data_type) = (quote_identifier(field.name()), field.data_type());
    let mut list = vec![format!("count({column})")];
    if is_ordered(data_type) {
        list.push(match data_type.is_floating() {
            true => format!("approx_distinct(CAST({column} AS VARCHAR))"),
            false => format!("approx_distinct({column})"),
        });
        list.extend([format!("min({column})"), format!("max({column})")]);
    }
    if *data_type == DataType::Utf8View {
        let (length, inline) = (format!("octet_length({column})"), super::INLINE_BYTES);
        list.push(format!("sum(CASE WHEN {length} > {inline} THEN {length} ELSE 0 END)"));
    }
    list
}

fn read_column(field: &Field, answer: &mut Row) -> Result<Counts, DataFusionError> {
    let (data_type, mut counts) =
        (field.data_type(), Counts { values: answer.number()?, ..Counts::default() });
    if is_ordered(data_type) {
        counts.distinct = Some(answer.number()?);
        counts.range = Some((answer.value(data_type)?, answer.value(data_type)?));
    }
    if *data_type == DataType::Utf8View {
        counts.long_bytes = answer.number()?;
    }
    Ok(counts)
}

fn is_useful_bound(value: &ScalarValue) -> bool {
    match value {
        ScalarValue::Float32(Some(number)) => number.is_finite(),
        ScalarValue::Float64(Some(number)) => number.is_finite(),
        _ => !value.is_null() && value.size() <= size_of::<ScalarValue>() + LONGEST_BOUND_BYTES,
    }
}

fn affordable_rows(columns: &[ColumnStatistics]) -> usize {
    ((SAMPLE_BYTES as f64 / super::row_width(columns)) as usize).clamp(1, SAMPLE_ROWS)
}

/// Draws somewhat more than `wanted`. The limit is far enough above that to cut only a table that
/// has grown since it was counted, since a limit favours the first rows.
fn sample_query(name: &str, rows: Rows, wanted: usize) -> String {
    let expected = wanted as f64 + 4.0 * (wanted as f64).sqrt();
    let share = (expected / rows.0.max(1) as f64).min(1.0);
    let limit = 2 * expected as u64 + 32;
    format!("SELECT * FROM {name} WHERE random() < CAST('{share:e}' AS DOUBLE) LIMIT {limit}")
}

/// Up to `wanted` of the rows, in random order, in buffers that hold nothing else.
fn shuffle(
    schema: &SchemaRef,
    drawn: &[RecordBatch],
    wanted: usize,
) -> Result<RecordBatch, ArrowError> {
    let Some(first) = drawn.first() else { return Ok(RecordBatch::new_empty(Arc::clone(schema))) };
    let drawn = concat_batches(first.schema_ref(), drawn)?;
    let mut order: Vec<u32> = (0..drawn.num_rows() as u32).collect();
    order.shuffle(&mut rand::rng());
    order.truncate(wanted);
    let order = UInt32Array::from(order);
    let columns = drawn.columns().iter().zip(schema.fields()).map(|(column, field)| {
        let column = as_in_table(&take(column, &order, None)?, field.data_type())?;
        Ok(match field.data_type() {
            DataType::Utf8View => Arc::new(column.as_string_view().gc()) as ArrayRef,
            DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
            _ => column,
        })
    });
    RecordBatch::try_new(Arc::clone(schema), columns.collect::<Result<_, ArrowError>>()?)
}

/// A query has some columns in other types than their table.
fn as_in_table(values: &ArrayRef, data_type: &DataType) -> Result<ArrayRef, DataFusionError> {
    match holds_plain_numeric(values.data_type()) {
        true => pivotwell_executor::cast::cast(values, data_type),
        false => Ok(cast(values, data_type)?),
    }
}

/// Gives a width to the columns that SQL cannot measure.
fn measure_in_sample(columns: &mut [ColumnStatistics], sample: &RecordBatch) {
    for (column, values) in columns.iter_mut().zip(sample.columns()) {
        if fixed_width(values.data_type()).is_none() && *values.data_type() != DataType::Utf8View {
            let bytes = match values.as_binary_view_opt() {
                Some(views) => views.views().inner().len() + views.total_buffer_bytes_used(),
                None => values.to_data().get_slice_memory_size().unwrap_or(0),
            };
            column.width = (bytes as f64 / values.len().max(1) as f64).max(VIEW_BYTES);
        }
    }
}

/// The values of a one-row answer, from left to right.
struct Row<'a>(std::slice::Iter<'a, ArrayRef>);

impl<'a> Row<'a> {
    fn of(answer: &'a [RecordBatch]) -> Result<Self, DataFusionError> {
        let batch = answer.iter().find(|batch| batch.num_rows() > 0);
        let batch = batch.ok_or_else(|| internal_datafusion_err!("an aggregate gave no row"))?;
        Ok(Self(batch.columns().iter()))
    }

    fn value(&mut self, data_type: &DataType) -> Result<ScalarValue, DataFusionError> {
        let column = self.0.next().ok_or_else(|| internal_datafusion_err!("too few columns"))?;
        ScalarValue::try_from_array(&as_in_table(column, data_type)?, 0)
    }

    /// NULL, the sum of no rows, is 0.
    fn number(&mut self) -> Result<f64, DataFusionError> {
        match self.value(&DataType::Float64)? {
            ScalarValue::Float64(Some(number)) => Ok(number),
            _ => Ok(0.0),
        }
    }
}
