//! Window functions, over rows that are sorted by partition and order.
//!
//! Many short partitions that fit in memory are evaluated [in batches](batched). Otherwise:
//!
//! Ranks are counted as the rows go by. Other calls that look only a few rows ahead stream through
//! DataFusion's bounded operator. The rest are evaluated a partition at a time: in memory if it
//! fits, and else from rows spilled to disk. Results can be far larger than the rows, and are then
//! made in pieces.

mod batched;
mod frames;
mod giant;
mod places;
mod ranges;
mod ranks;
mod spilled_rows;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat, concat_batches, partition};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue, internal_err, not_impl_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::{
    Expr, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast,
};
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{InputOrderMode, WindowExpr};
use datafusion::physical_planner::is_window_frame_bound_valid;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_dialect::size;
use pivotwell_exchange::compact_bytes;
use pivotwell_operators::join::widest_row;
use pivotwell_protocol::{ColumnId, Window};
use pivotwell_runtime::exec::{Batches, Exec};
use pivotwell_visit::TreeNode;

use self::frames::Column;
pub(super) use self::frames::Partition;
use self::places::has_range_offset;
pub(super) use self::ranges::{in_ranges, is_divided};
use self::spilled_rows::SpilledPartition;
pub(super) use self::spilled_rows::SpilledRows;
use super::operator::{in_order, top_n};
use super::project::ProjectExec;
use super::stream::StreamExec;
use super::{Plan, Thrift, columns_of, rename};
use crate::program::{Program, bind, bind_window};

/// DataFusion makes a partition's results one by one, as scalars.
const RESULT_BYTES_A_ROW: usize = 128;
/// The bounded operator holds all the rows that an offset reaches over, and copies them for each batch.
const NEAR_ROWS: u64 = 16_384;
const SHORT_PARTITION: usize = 64;

pub(super) fn window(
    program: &Program,
    window: &Window,
    input: Plan,
    thrift: Thrift,
) -> Result<Plan> {
    let mut columns = columns_of(&input.schema())?;
    columns.extend(window.calls.iter().map(|call| call.0));
    let calls = window.calls.iter().map(|&(output, call)| Ok((output, program.expr(call)?)));
    let calls = calls.collect::<Result<Vec<_>>>()?;
    let (written, limit) = (input.schema(), window.top_n.clone());
    let calls = calls.iter().map(|&(output, call)| Call::bind(call, output, &written));
    let calls = calls.collect::<Result<Arc<[_]>>>()?;
    let bound = calls.clone();
    let general = move |input| {
        let input = limit.iter().try_fold(input, |input, it| top_n(it, input))?;
        append_bound_calls(bound.to_vec(), input, |order, input| in_order(order, input, thrift))
    };
    let plan = match thrift {
        Thrift::None => batched::or_else(calls, window.top_n.as_ref(), input, general)?,
        _ => general(input)?,
    };
    rename(program, plan, &columns)
}

/// The input's columns, and one more for each of `calls`, which must share their partitions.
pub(super) fn append_calls(
    calls: &[(ColumnId, &Expr)],
    input: Plan,
    thrift: Thrift,
) -> Result<Plan> {
    append_calls_after(calls, input, |order, input| in_order(order, input, thrift))
}

/// As [`append_calls`], with a `sort` of the caller's.
fn append_calls_after(
    calls: &[(ColumnId, &Expr)],
    input: Plan,
    sort: impl FnOnce(LexOrdering, Plan) -> Result<Plan>,
) -> Result<Plan> {
    let written = input.schema();
    let calls = calls.iter().map(|&(output, call)| Call::bind(call, output, &written));
    append_bound_calls(calls.collect::<Result<_>>()?, input, sort)
}

fn append_bound_calls(
    calls: Vec<Call>,
    input: Plan,
    sort: impl FnOnce(LexOrdering, Plan) -> Result<Plan>,
) -> Result<Plan> {
    // This also hides what DataFusion knows of constants below, for which it would drop keys.
    let schema = without_views(&input.schema());
    let input = ProjectExec::rename(input, schema)?.into_plan();
    let exprs = calls.iter().map(|call| call.expr.clone()).collect_vec();
    let Some(longest) = exprs.iter().max_by_key(|call| call.order_by().len()) else {
        return Ok(input);
    };

    // A key that both partitions and orders is constant in a partition, so its direction is moot.
    let partition = longest.partition_by().iter().cloned().map(PhysicalSortExpr::new_default);
    let input = match LexOrdering::new(partition.chain(longest.order_by().iter().cloned())) {
        Some(order) => sort(order, input)?,
        None => input,
    };
    match ranks::wanted(&calls) {
        Some(wanted) => ranks::ranked(&calls, wanted, input),
        None if calls.iter().all(Call::streams) => streaming(exprs, input),
        None => by_partition(calls.into(), input),
    }
}

/// DataFusion's bounded operator appends each batch to the rows that it has kept. With views, that
/// would keep the strings of every earlier batch alive.
fn without_views(schema: &Schema) -> SchemaRef {
    fn with_offsets(field: &FieldRef) -> FieldRef {
        use DataType::*;
        Arc::new(field.as_ref().clone().with_data_type(match field.data_type() {
            Utf8View => LargeUtf8,
            BinaryView => LargeBinary,
            List(item) => List(with_offsets(item)),
            LargeList(item) => LargeList(with_offsets(item)),
            Struct(fields) => Struct(fields.iter().map(with_offsets).collect()),
            other => other.clone(),
        }))
    }
    Arc::new(Schema::new(schema.fields().iter().map(with_offsets).collect_vec()))
}

fn streaming(calls: Vec<Arc<dyn WindowExpr>>, input: Plan) -> Result<Plan> {
    // That operator reserves nothing, so this is where the worker can stop it.
    let input = super::guard::watch(input);
    Ok(Arc::new(BoundedWindowAggExec::try_new(calls, input, InputOrderMode::Sorted, false)?))
}

fn with_results(calls: &[Call], input: &Plan) -> Result<SchemaRef> {
    let mut fields = input.schema().fields().to_vec();
    fields.extend(calls.iter().map(|call| call.expr.field()).collect::<Result<Vec<_>>>()?);
    Ok(Arc::new(Schema::new(fields)))
}

fn by_partition(calls: Arc<[Call]>, input: Plan) -> Result<Plan> {
    let schema = with_results(&calls, &input)?;
    let output = schema.clone();
    let exec = StreamExec::new("WindowExec", input, move |input, context| {
        let consumer = MemoryConsumer::new("a window's partition").with_can_spill(true);
        let partitions = Partitions {
            boundaries: Boundaries::new(calls[0].expr.partition_by().to_vec()),
            calls: calls.clone(),
            output: output.clone(),
            input: Some(input),
            rest: None,
            open: Open::Memory(Vec::new()),
            reservation: consumer.register(context.memory_pool()),
            context,
        };
        let next =
            |mut own: Partitions| async { Result::<_>::Ok(own.next().await?.map(|it| (it, own))) };
        stream::try_unfold(partitions, next).try_flatten().boxed()
    });
    Ok(exec.with_schema(schema).into_plan())
}

#[derive(Clone)]
struct Call {
    function: String,
    expr: Arc<dyn WindowExpr>,
    filter: Option<Arc<dyn PhysicalExpr>>,
    /// The value of each argument that is a constant.
    constants: Arc<[Option<ScalarValue>]>,
    /// The positions of the columns that it reads.
    reads: Arc<[usize]>,
    is_aggregate: bool,
    /// It picks one row's value, under `IGNORE NULLS`.
    skips_nulls: bool,
}

impl Call {
    /// Binds a call that was `written` for columns with views to the same columns without.
    fn bind(call: &Expr, output: ColumnId, written: &Schema) -> Result<Self> {
        let reads = call.column_refs().into_iter().map(|it| written.index_of(&it.name));
        let reads = reads.try_collect()?;
        let Expr::WindowFunction(mut call) = call.clone().unalias() else {
            return internal_err!("{call} is not a window function");
        };
        let input = without_views(written);
        let restore = |part: Expr| {
            let at = part.try_as_col().and_then(|it| written.index_of(&it.name).ok());
            Ok(match at.filter(|&at| written.field(at) != input.field(at)) {
                Some(at) => Transformed::yes(cast(part, written.field(at).data_type().clone())),
                None => Transformed::no(part),
            })
        };
        for read in call.params.args.iter_mut().chain(call.params.filter.as_deref_mut()) {
            *read = std::mem::take(read).transform_up(restore)?.data;
        }
        let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
        let ignores_nulls = call.params.null_treatment == Some(NullTreatment::IgnoreNulls);
        let picks = ["first_value", "last_value", "nth_value", "lag", "lead"];
        Ok(Self {
            function: call.fun.name().to_owned(),
            constants: call.params.args.iter().map(|it| it.as_literal().cloned()).collect(),
            reads,
            is_aggregate,
            skips_nulls: ignores_nulls && !is_aggregate && picks.contains(&call.fun.name()),
            filter: call.params.filter.as_ref().map(|filter| bind(filter, &input)).transpose()?,
            expr: bind_window(&call, output, &input)?,
        })
    }

    /// The argument at `position`, if there is one.
    fn constant(&self, position: usize) -> Result<Option<ScalarValue>> {
        match self.constants.get(position) {
            None => Ok(None),
            Some(Some(constant)) => Ok(Some(constant.clone())),
            Some(None) => {
                not_impl_err!("argument {} of {} must be a constant", position + 1, self.function)
            }
        }
    }

    /// The argument at `position`, which is 1 if it is left out.
    fn integer(&self, position: usize) -> Result<i64> {
        self.constant(position)?.map_or(Ok(1), |it| it.cast_to(&DataType::Int64)?.try_into())
    }

    fn reads_frame(&self) -> bool {
        self.is_aggregate || self.function.ends_with("_value")
    }

    /// `lag` and `lead` may find the next value that is not NULL at any distance.
    fn searches(&self) -> bool {
        self.skips_nulls && !self.reads_frame() && !matches!(self.integer(1), Ok(0))
    }

    /// A frame that is not counted in rows waits for all of a row's peers, however many they are.
    fn streams(&self) -> bool {
        let frame = self.expr.get_window_frame();
        let is_far = |bound: &WindowFrameBound| match bound {
            WindowFrameBound::Preceding(rows) | WindowFrameBound::Following(rows) => {
                matches!(rows, ScalarValue::UInt64(Some(NEAR_ROWS..)))
            }
            WindowFrameBound::CurrentRow => false,
        };
        let counts_few = || self.integer(1).is_ok_and(|it| it.unsigned_abs() < NEAR_ROWS);
        let near = match &*self.function {
            "lag" | "lead" => !self.searches() && counts_few(),
            _ if self.skips_nulls => false,
            "nth_value" if !counts_few() => false,
            _ if self.reads_frame() => {
                frame.units == WindowFrameUnits::Rows
                    && !is_far(&frame.start_bound)
                    && !is_far(&frame.end_bound)
                    && is_window_frame_bound_valid(frame)
            }
            _ => true,
        };
        near && self.expr.uses_bounded_memory() && !self.is_quadratic()
    }

    /// DataFusion takes an offset that overflows to the partition's edge, past the NULL keys. It
    /// has no frames that end before they start.
    fn evaluate(&self, partition: &RecordBatch, memory: &MemoryReservation) -> Result<ArrayRef> {
        let frame = self.expr.get_window_frame();
        // DataFusion looks through the whole frame for each row's value that is not NULL.
        let skips_many = self.skips_nulls && partition.num_rows() > SHORT_PARTITION;
        let is_ours = skips_many || has_range_offset(frame) || !is_window_frame_bound_valid(frame);
        if !(is_ours && self.reads_frame() || self.searches()) {
            return self.expr.evaluate(partition);
        }
        let pieces = frames::evaluate(self, partition, memory.new_empty())?.try_collect();
        let pieces: Vec<_> = (pieces.now_or_never())
            .unwrap_or_else(|| internal_err!("a partition in memory has no results"))?;
        Ok(concat(&pieces.iter().map(AsRef::as_ref).collect_vec())?)
    }

    /// The same, in pieces that each fit a batch.
    fn evaluate_in_pieces(
        &self,
        partition: &RecordBatch,
        memory: &MemoryReservation,
    ) -> Result<Column> {
        match self.may_grow()? {
            true => frames::evaluate(self, partition, memory.new_empty()),
            false => Ok(stream::iter([self.evaluate(partition, memory)]).boxed()),
        }
    }

    /// Whether its results can weigh more than its arguments, by repeating large values.
    fn may_grow(&self) -> Result<bool> {
        let result = self.expr.field()?;
        let is_fixed =
            result.data_type().is_primitive() || result.data_type() == &DataType::Boolean;
        Ok(!is_fixed && (self.reads_frame() || self.searches()))
    }

    /// About the most that its results for these partitions of `rows` weigh, if they may grow.
    fn result_bytes(&self, rows: &RecordBatch, partitions: &[Range<usize>]) -> Result<usize> {
        if !self.may_grow()? {
            return Ok(0);
        }
        let values = self.expr.evaluate_args(rows)?.into_iter().map(|array| ("", array));
        let widest = widest_row(&RecordBatch::try_from_iter(values)?);
        let copies = |at: &Range<usize>| at.len() * if self.gathers() { at.len() } else { 1 };
        Ok(widest.saturating_mul(partitions.iter().map(copies).sum()))
    }

    /// Whether its result has all the values of the frame.
    fn gathers(&self) -> bool {
        ["array_agg", "string_agg"].contains(&self.function.as_str())
    }

    /// Whether each row's result may hold the values of all rows.
    fn is_quadratic(&self) -> bool {
        let frame = self.expr.get_window_frame();
        self.gathers() && (frame.start_bound.is_unbounded() || frame.end_bound.is_unbounded())
    }
}

/// Finds where keys change in a sequence of batches.
#[derive(Clone)]
struct Boundaries {
    keys: Vec<Arc<dyn PhysicalExpr>>,
    last: Option<Vec<ArrayRef>>,
}

impl Boundaries {
    fn new(keys: Vec<Arc<dyn PhysicalExpr>>) -> Self {
        Self { keys, last: None }
    }

    fn keys(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        self.keys.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows())).collect()
    }

    /// The stretches of equal keys in `batch` alone.
    fn within(&self, batch: &RecordBatch) -> Result<Vec<Range<usize>>> {
        match self.keys.is_empty() {
            true => Ok(std::iter::once(0..batch.num_rows()).collect()),
            false => Ok(partition(&self.keys(batch)?)?.ranges()),
        }
    }

    /// The rows of the next batch whose keys differ from those of the row before them.
    fn next(&mut self, batch: &RecordBatch) -> Result<Vec<usize>> {
        if self.keys.is_empty() || batch.num_rows() == 0 {
            return Ok(Vec::new());
        }
        let mut changes = self.within(batch)?.iter().map(|stretch| stretch.start).collect_vec();
        let (first, last) = (batch.slice(0, 1), batch.slice(batch.num_rows() - 1, 1));
        let differs = match self.last.replace(self.keys(&last)?) {
            Some(before) => {
                let pairs = before.iter().zip(self.keys(&first)?).map(|(a, b)| concat(&[a, &b]));
                partition(&pairs.collect::<Result<Vec<_>, _>>()?)?.len() > 1
            }
            None => false,
        };
        if !differs {
            changes.remove(0);
        }
        Ok(changes)
    }
}

struct Partitions {
    calls: Arc<[Call]>,
    output: SchemaRef,
    /// `None` once it has ended.
    input: Option<SendableRecordBatchStream>,
    boundaries: Boundaries,
    /// What is left of a batch, and where partitions begin in it.
    rest: Option<(RecordBatch, Vec<usize>)>,
    open: Open,
    reservation: MemoryReservation,
    context: Arc<TaskContext>,
}

/// The rows so far of the partition that has not ended.
enum Open {
    Memory(Vec<RecordBatch>),
    Disk(Box<SpilledPartition>),
}

impl Partitions {
    /// The output for the next one or more partitions.
    async fn next(&mut self) -> Result<Option<Batches>> {
        self.reservation.free();
        loop {
            let (batch, starts) = match (self.rest.take(), &mut self.input) {
                (Some(rest), _) => rest,
                (None, None) => return Ok(None),
                (None, Some(input)) => match input.try_next().await? {
                    Some(batch) => (batch.clone(), self.boundaries.next(&batch)?),
                    None => {
                        self.input = None;
                        return self.close(None).map(Some);
                    }
                },
            };
            let (Some(&first), Some(&last)) = (starts.first(), starts.last()) else {
                self.add(batch)?;
                continue;
            };
            self.add(batch.slice(0, first))?;
            self.rest = Some((batch.slice(last, batch.num_rows() - last), Vec::new()));
            return self.close(Some(batch.slice(first, last - first))).map(Some);
        }
    }

    fn add(&mut self, batch: RecordBatch) -> Result<()> {
        let cost = 2 * compact_bytes(&batch) + batch.num_rows() * RESULT_BYTES_A_ROW;
        match &mut self.open {
            _ if batch.num_rows() == 0 => {}
            Open::Disk(spilled_rows) => spilled_rows.push(batch)?,
            Open::Memory(held) if self.reservation.try_grow(cost).is_ok() => held.push(batch),
            Open::Memory(held) => {
                let is_read = |column| self.calls.iter().any(|call| call.reads.contains(&column));
                let mut spilled_rows =
                    Box::new(SpilledPartition::new(batch.schema(), is_read, &self.context));
                held.drain(..).chain([batch]).try_for_each(|batch| spilled_rows.push(batch))?;
                self.reservation.free();
                self.open = Open::Disk(spilled_rows);
            }
        }
        Ok(())
    }

    /// Evaluates the open partition, and any `whole` ones that follow it.
    fn close(&mut self, whole: Option<RecordBatch>) -> Result<Batches> {
        let (large, mut small) = match std::mem::replace(&mut self.open, Open::Memory(Vec::new())) {
            Open::Memory(held) => (stream::empty().boxed(), held),
            Open::Disk(spilled_rows) => (
                giant::evaluate(&self.calls, spilled_rows.finish()?, self.output.clone())?,
                Vec::new(),
            ),
        };
        small.extend(whole.filter(|whole| whole.num_rows() > 0));
        let Some(schema) = small.first().map(RecordBatch::schema) else { return Ok(large) };
        let rows = concat_batches(&schema, &std::mem::take(&mut small))?;
        Ok(large.chain(self.evaluate(rows)?).boxed())
    }

    fn evaluate(&self, rows: RecordBatch) -> Result<Batches> {
        let stretches = self.boundaries.within(&rows)?;
        let mut bytes = 0_usize;
        for call in self.calls.iter() {
            bytes = bytes.saturating_add(call.result_bytes(&rows, &stretches)?);
        }
        let partitions = stretches.iter().map(|at| rows.slice(at.start, at.len())).collect_vec();
        // Results are made as scalars, and then copied.
        if bytes > size::batch_limit()
            && self.reservation.try_grow(bytes.saturating_mul(2)).is_err()
        {
            return Ok(self.evaluate_in_pieces(partitions));
        }
        let mut columns = rows.columns().to_vec();
        for call in self.calls.iter() {
            let results =
                partitions.iter().map(|partition| call.evaluate(partition, &self.reservation));
            let results = results.collect::<Result<Vec<_>>>()?;
            columns.push(concat(&results.iter().map(AsRef::as_ref).collect_vec())?);
        }
        Ok(stream::iter([Ok(RecordBatch::try_new(self.output.clone(), columns)?)]).boxed())
    }

    fn evaluate_in_pieces(&self, partitions: Vec<RecordBatch>) -> Batches {
        let (calls, output) = (self.calls.clone(), self.output.clone());
        let memory = self.reservation.new_empty();
        let one = move |rows: RecordBatch| -> Result<_> {
            let columns = calls.iter().map(|call| call.evaluate_in_pieces(&rows, &memory));
            Ok(giant::beside(rows.read(), columns.try_collect()?, output.clone()))
        };
        stream::iter(partitions).map(one).try_flatten().boxed()
    }
}
