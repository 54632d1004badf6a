//! A final aggregate that holds no group's values, for medians and `DISTINCT` of any size.
//!
//! Each row of states is taken apart into a *head*, which has the states of the other calls, and a
//! row for each value of each [`Collector`]. These are sorted, on disk if need be:
//!
//! ```text
//!   keys | part | a value of each kind | each collector's count | the other states
//!   a    | 0    |                      | [2]                    | ...
//!   a    | 0    |                      | [1]                    | ...
//!   a    | 1    | 3.5                  |                        |
//!   a    | 1    | 4.0                  |                        |
//!   a    | 1    | 9.0                  |                        |
//!   b    | 0    | ...
//! ```
//!
//! So a group's heads come first, and say how many values follow. Collectors of one type and order share a
//! column, so that a value's row does not grow with their number.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::{SortOptions, partition, take, take_record_batch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type, UInt64Type};
use arrow::row::{OwnedRow, RowConverter, SortField};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::{Itertools, repeat_n};
use pivotwell_dialect::{Collector, Fold, size};
use pivotwell_operators::handover::feed;
use pivotwell_operators::join::{Coalescer, widest_row};
use pivotwell_runtime::batch::{batch_of, cast_strictly};
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::pace::Pace;

use crate::compile::stream::StreamExec;
use crate::compile::window::{Partition, SpilledRows};
use crate::compile::{guard, wide_sort};

/// The stage's own batches may have been made tiny for its rows of states.
const MOST_BATCH_ROWS: usize = 8192;
/// DataFusion does not reckon with what a batch costs beyond its bytes, which outweighs so few rows.
const FEWEST_BATCH_ROWS: usize = 256;
const HEAD: u32 = 0;

/// `input` has so many `keys` and then the states of `calls`, and `output` those keys and the results.
pub(super) fn merge(
    input: Plan,
    keys: usize,
    calls: Vec<(Arc<AggregateFunctionExpr>, Option<Collector>)>,
    output: SchemaRef,
) -> Result<Plan> {
    let shape = Arc::new(Shape::new(&input.schema(), keys, calls, output.clone())?);
    let exec = StreamExec::new("SortedMergeExec", input, move |input, context| {
        shape.clone().run(input, context).try_flatten_stream().boxed()
    });
    Ok(exec.with_schema(output).into_plan())
}

/// Whether the sort that counts bytes is faster than DataFusion's, whose merge looks at every batch of
/// its input for each batch that it gives. That is quadratic once there are more batches than each has
/// rows, as when one head holds a sketch and so makes all batches short.
fn has_too_many_batches(rows: usize, batch_rows: usize) -> bool {
    batch_rows < FEWEST_BATCH_ROWS || rows / batch_rows > batch_rows
}

struct Shape {
    keys: usize,
    /// Each with the place of its result among the calls, and of its states in the input.
    collectors: Vec<(usize, Collector, usize)>,
    others: Vec<(usize, Arc<AggregateFunctionExpr>, Range<usize>)>,
    /// The type and order of each column of values, and which of those columns each collector has.
    kinds: Vec<(DataType, SortOptions)>,
    kind_of: Vec<usize>,
    parts: SchemaRef,
    converter: RowConverter,
    output: SchemaRef,
}

impl Shape {
    fn new(
        input: &Schema,
        keys: usize,
        calls: Vec<(Arc<AggregateFunctionExpr>, Option<Collector>)>,
        output: SchemaRef,
    ) -> Result<Self> {
        let (mut collectors, mut others, mut next) = (Vec::new(), Vec::new(), keys);
        for (place, (call, collector)) in calls.into_iter().enumerate() {
            let states = next..next + call.state_fields()?.len();
            next = states.end;
            match collector {
                Some(collector) => collectors.push((place, collector, states.start)),
                None => others.push((place, call, states)),
            }
        }
        let own_kinds = collectors.iter().map(|it| (it.1.value_type.clone(), it.1.order()));
        let kinds = own_kinds.clone().unique().collect_vec();
        let kind_of = own_kinds.filter_map(|own| kinds.iter().position(|it| *it == own)).collect();
        let type_at = |at| input.field(at).data_type().clone();
        let types = ((0..keys).map(type_at).chain([DataType::UInt32]))
            .chain(kinds.iter().map(|it| it.0.clone()))
            .chain([DataType::new_list(DataType::UInt64, true)])
            .chain(others.iter().flat_map(|it| it.2.clone()).map(type_at));
        let fields = types.enumerate().map(|(at, it)| Field::new(at.to_string(), it, true));
        let parts = Arc::new(Schema::new(fields.collect_vec()));
        let converter = RowConverter::new((0..keys).map(type_at).map(SortField::new).collect())?;
        Ok(Self { keys, collectors, others, kinds, kind_of, parts, converter, output })
    }

    /// Where a collector's values are among the parts, and where the counts are.
    fn value_at(&self, collector: usize) -> usize {
        self.keys + 1 + self.kind_of[collector]
    }

    fn counts_at(&self) -> usize {
        self.keys + 1 + self.kinds.len()
    }

    async fn run(
        self: Arc<Self>,
        mut input: SendableRecordBatchStream,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        // The sort counts its batches in rows, so the widest must be known before it starts.
        let mut spilled_rows = SpilledRows::new(self.parts.clone(), &context);
        let (mut widest, mut rows, mut pace) = (0, 0, Pace::new());
        // A tiny batch takes many times the memory of its rows, and nobody reserves that.
        let mut short = Coalescer::new(MOST_BATCH_ROWS, size::batch_limit() / 4);
        while let Some(states) = input.try_next().await? {
            self.take_apart(&states, |parts| {
                widest = widest.max(widest_row(&parts));
                rows += parts.num_rows();
                short.push(parts)?.map_or(Ok(()), |parts| spilled_rows.push(parts))
            })?;
            pace.tick().await;
        }
        drop(input);
        short.flush()?.map_or(Ok(()), |parts| spilled_rows.push(parts))?;
        let batch_rows = size::rows_that_fit(widest).min(MOST_BATCH_ROWS);
        let options = context.session_config().clone().with_batch_size(batch_rows);
        let own = TaskContext::default().with_runtime(context.runtime_env());
        let parts = feed(self.parts.clone(), spilled_rows.finish()?.read());
        let sorted: Plan = match has_too_many_batches(rows, batch_rows) {
            true => wide_sort::sorted(self.order()?, parts),
            false => Arc::new(SortExec::new(self.order()?, guard::before_sort(parts))),
        };
        let sorted = sorted.execute(0, Arc::new(own.with_session_config(options)))?;

        let open = (self.keys == 0).then(|| Group::new(&self, None)).transpose()?;
        let mut groups = Groups { shape: self, open, keys: Vec::new(), results: Vec::new() };
        let ended = sorted.map_ok(Some).chain(stream::iter([Ok(None)]));
        let finished = ended.map(move |parts| groups.push(parts?));
        Ok(finished.try_filter_map(futures::future::ok).boxed())
    }

    fn order(&self) -> Result<LexOrdering> {
        let directions =
            repeat_n(SortOptions::default(), self.keys + 1).chain(self.kinds.iter().map(|it| it.1));
        let keys = directions.enumerate().map(|(at, direction)| {
            PhysicalSortExpr::new(Arc::new(Column::new(&at.to_string(), at)), direction)
        });
        LexOrdering::new(keys).ok_or_else(|| internal_datafusion_err!("parts have no order"))
    }

    fn take_apart(
        &self,
        states: &RecordBatch,
        mut emit: impl FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let keys = states.project(&(0..self.keys).collect_vec())?;
        let most = size::rows_that_fit(widest_row(&keys)).min(MOST_BATCH_ROWS);
        let mut all_counts = Vec::new();
        for (nth, (_, collector, at)) in self.collectors.iter().enumerate() {
            let lists = &collector.values(states.column(*at))?;
            let items = |row| {
                let [start, end] = [row, row + 1].map(|at| lists.offsets()[at] as u32);
                let is_known =
                    move |&it: &u32| lists.is_valid(row) && lists.values().is_valid(it as _);
                (start..end).filter(is_known).map(move |item| (row as u32, item))
            };
            let mut counts = vec![0_u64; states.num_rows()];
            for piece in &(0..states.num_rows()).flat_map(items).chunks(most) {
                let (rows, items): (Vec<_>, Vec<_>) = piece.unzip();
                rows.iter().for_each(|&row| counts[row as usize] += 1);
                let values = take(lists.values(), &UInt32Array::from(items), None)?;
                let values = collector.sortable(values)?;
                let rows = UInt32Array::from(rows);
                let keys = match self.keys {
                    0 => batch_of(keys.schema(), Vec::new(), rows.len())?,
                    _ => take_record_batch(&keys, &rows)?,
                };
                emit(self.part(&keys, nth as u32 + 1, self.value_at(nth), vec![values])?)?;
            }
            all_counts.push(counts);
        }
        let counts_of = |row: usize| Some(all_counts.iter().map(move |it| Some(it[row])));
        let counts = (0..states.num_rows()).map(counts_of);
        let mut head: Vec<ArrayRef> =
            vec![Arc::new(ListArray::from_iter_primitive::<UInt64Type, _, _>(counts))];
        let others = self.others.iter().flat_map(|it| &states.columns()[it.2.clone()]);
        head.extend(others.cloned());
        emit(self.part(&keys, HEAD, self.counts_at(), head)?)
    }

    /// Rows that have `own` from the column `at` on, and NULL elsewhere.
    fn part(
        &self,
        keys: &RecordBatch,
        part: u32,
        at: usize,
        own: Vec<ArrayRef>,
    ) -> Result<RecordBatch> {
        let (rows, mut columns) = (keys.num_rows(), keys.columns().to_vec());
        columns.push(Arc::new(UInt32Array::from_value(part, rows)));
        let null = |at| new_null_array(self.parts.field(at).data_type(), rows);
        columns.extend((columns.len()..at).map(null).chain(own));
        columns.extend((columns.len()..self.parts.fields().len()).map(null));
        Ok(batch_of(self.parts.clone(), columns, rows)?)
    }
}

/// Reads the sorted parts.
struct Groups {
    shape: Arc<Shape>,
    open: Option<Group>,
    /// Of the groups that have ended in this batch.
    keys: Vec<OwnedRow>,
    results: Vec<Vec<ScalarValue>>,
}

struct Group {
    /// `None` if the aggregate has no keys.
    key: Option<OwnedRow>,
    others: Vec<Merger>,
    /// For each collector, how many values it has, and their fold once they have begun.
    collected: Vec<(u64, Option<Fold>)>,
}

impl Groups {
    /// The results of the groups that have ended. With no `parts`, all have.
    fn push(&mut self, parts: Option<RecordBatch>) -> Result<Option<RecordBatch>> {
        let shape = self.shape.clone();
        let Some(parts) = parts else { return self.close().and_then(|()| self.flush()) };
        let keys = &parts.columns()[..shape.keys];
        let keys = (shape.keys > 0).then(|| shape.converter.convert_columns(keys)).transpose()?;
        for run in partition(&parts.columns()[..=shape.keys])?.ranges() {
            let key = keys.as_ref().map(|keys| keys.row(run.start));
            if self.open.as_ref().is_some_and(|it| it.key.as_ref().map(OwnedRow::row) != key) {
                self.close()?;
            }
            let group = match &mut self.open {
                Some(open) => open,
                none => none.insert(Group::new(&shape, key.map(|key| key.owned()))?),
            };
            group.push(&shape, &parts.slice(run.start, run.len()))?;
        }
        self.flush()
    }

    fn close(&mut self) -> Result<()> {
        let Some(Group { key, others, collected }) = self.open.take() else { return Ok(()) };
        let mut results = vec![ScalarValue::Null; others.len() + collected.len()];
        for ((place, ..), other) in self.shape.others.iter().zip(others) {
            results[*place] = other.finish()?;
        }
        for ((place, collector, _), (_, fold)) in self.shape.collectors.iter().zip(collected) {
            results[*place] = fold.map_or_else(|| collector.fold(0), Ok)?.finish()?;
        }
        self.keys.extend(key);
        self.results.push(results);
        Ok(())
    }

    fn flush(&mut self) -> Result<Option<RecordBatch>> {
        let (keys, results) = (std::mem::take(&mut self.keys), std::mem::take(&mut self.results));
        let Some(first) = results.first() else { return Ok(None) };
        let mut columns = self.shape.converter.convert_rows(keys.iter().map(OwnedRow::row))?;
        for place in 0..first.len() {
            columns.push(ScalarValue::iter_to_array(results.iter().map(|it| it[place].clone()))?);
        }
        let output = self.shape.output.clone();
        let columns = columns.iter().zip(output.fields());
        let columns = columns.map(|(it, field)| cast_strictly(it, field.data_type()));
        Ok(Some(batch_of(output.clone(), columns.try_collect()?, results.len())?))
    }
}

impl Group {
    fn new(shape: &Shape, key: Option<OwnedRow>) -> Result<Self> {
        let others =
            shape.others.iter().map(|it| Merger::new(&it.1, key.is_some())).try_collect()?;
        Ok(Self { key, others, collected: shape.collectors.iter().map(|_| (0, None)).collect() })
    }

    /// Takes rows that are all of one part.
    fn push(&mut self, shape: &Shape, rows: &RecordBatch) -> Result<()> {
        let part = rows.column(shape.keys).as_primitive::<UInt32Type>().value(0);
        if let Some(nth) = (part as usize).checked_sub(1) {
            let fold = match &mut self.collected[nth] {
                (_, Some(fold)) => fold,
                (count, none) => none.insert(shape.collectors[nth].1.fold(*count)?),
            };
            return fold.push(rows.column(shape.value_at(nth)));
        }
        for counts in rows.column(shape.counts_at()).as_list::<i32>().iter().flatten() {
            let counts = counts.as_primitive::<UInt64Type>().values();
            self.collected.iter_mut().zip(counts).for_each(|((count, _), more)| *count += more);
        }
        let mut states = &rows.columns()[shape.counts_at() + 1..];
        for (other, (.., own)) in self.others.iter_mut().zip(&shape.others) {
            other.merge(states.split_off(..own.len()).unwrap_or_default(), rows.num_rows())?;
        }
        Ok(())
    }
}

/// Merges one group's states of one call. It is of the kind that made them, since the two kinds of
/// `approx_distinct` cannot read each other's.
enum Merger {
    Single(Box<dyn Accumulator>),
    Grouped(Box<dyn GroupsAccumulator>),
}

impl Merger {
    fn new(call: &AggregateFunctionExpr, has_keys: bool) -> Result<Self> {
        match has_keys && call.groups_accumulator_supported() {
            true => call.create_groups_accumulator().map(Self::Grouped),
            false => call.create_accumulator().map(Self::Single),
        }
    }

    fn merge(&mut self, states: &[ArrayRef], rows: usize) -> Result<()> {
        match self {
            Self::Single(it) => it.merge_batch(states),
            Self::Grouped(it) => it.merge_batch(states, &vec![0; rows], 1),
        }
    }

    fn finish(self) -> Result<ScalarValue> {
        match self {
            Self::Single(mut it) => it.evaluate(),
            Self::Grouped(mut it) => ScalarValue::try_from_array(&it.evaluate(EmitTo::All)?, 0),
        }
    }
}
