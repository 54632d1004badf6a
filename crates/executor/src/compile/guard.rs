//! Stands before each step, and keeps the batches that reach it bounded in bytes.
//!
//! It cuts those that are too large, and reserves each while it is in use. The reservation is also
//! how a worker that is out of memory stops an attempt whose operators ask for nothing.
//!
//! DataFusion's operators put rows together again by their count. Before one of those, cutting is
//! of no use: the guard fails with the count that would fit, and the worker starts again with it.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_dialect::size;
use pivotwell_exchange::compact_bytes;
use pivotwell_operators::join::compact;
use pivotwell_operators::narrow_form::{in_any_form, saved_row_bytes};
use pivotwell_protocol::{Operator, Step};
use pivotwell_runtime::exec::Exec;

use super::Plan;
use super::stream::StreamExec;

/// What the next step does with a batch.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    /// It passes it on, or minds the bytes itself.
    Passes,
    Regroups,
    /// It also keeps it, and is charged for every buffer that it points into.
    Keeps,
}

/// With no `next` step, it stands before the sink.
pub(super) fn before(next: Option<&Step>, input: Plan) -> Plan {
    let usage = match next {
        None
        | Some(Step::Join(_) | Step::Apply(Operator::Divert(_) | Operator::HotKeyFilter(_))) => {
            Use::Passes
        }
        Some(Step::Apply(
            Operator::Project(_)
            | Operator::Narrow(_)
            | Operator::TopN(_)
            | Operator::Limit { .. }
            | Operator::Unnest { .. },
        )) => Use::Passes,
        Some(Step::Apply(Operator::Sort { .. } | Operator::Window(_))) => Use::Keeps,
        Some(Step::Apply(_)) => Use::Regroups,
    };
    match next {
        Some(Step::Join(_) | Step::Apply(Operator::Project(_) | Operator::PartialAggregate(_))) => {
            in_any_form(input, |input| guard(usage, input))
        }
        _ => guard(usage, input),
    }
}

/// For the build side of a join in place.
pub(super) fn before_join(input: Plan) -> Plan {
    in_any_form(input, |input| guard(Use::Passes, input))
}

/// The bytes that a batch of `schema` has once it is wide.
pub(super) fn wide_bytes(batch: &RecordBatch, schema: &Schema) -> usize {
    compact_bytes(batch) + batch.num_rows() * saved_row_bytes(batch, schema)
}

/// For a sort that is no step of its own.
pub(super) fn before_sort(input: Plan) -> Plan {
    guard(Use::Keeps, input)
}

/// For an operator's input that was bounded further down.
pub(super) fn watch(input: Plan) -> Plan {
    guard(Use::Passes, input)
}

fn guard(usage: Use, input: Plan) -> Plan {
    StreamExec::new("GuardExec", input, move |input, context| {
        let guard = Guard {
            input,
            usage,
            batch_rows: context.session_config().batch_size(),
            waiting: Vec::new(),
            group: (0, 0),
            in_use: MemoryConsumer::new("a batch").register(context.memory_pool()),
        };
        let next = |mut guard: Guard| async { Ok(guard.next().await?.map(|rows| (rows, guard))) };
        stream::try_unfold(guard, next).fuse().boxed()
    })
    .into_plan()
}

struct Guard {
    input: SendableRecordBatchStream,
    usage: Use,
    batch_rows: usize,
    /// The parts of a batch, the next one last.
    waiting: Vec<RecordBatch>,
    /// The rows and bytes that the next step may have put into one batch by now.
    group: (usize, usize),
    in_use: MemoryReservation,
}

impl Guard {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        self.in_use.free();
        loop {
            let batch = match self.waiting.pop() {
                Some(part) => part,
                None => match self.input.try_next().await? {
                    Some(batch) => batch,
                    None => return Ok(None),
                },
            };
            let rows = batch.num_rows();
            let bytes = (rows <= self.batch_rows).then(|| wide_bytes(&batch, &self.input.schema()));
            match bytes {
                Some(bytes) if rows <= 1 || bytes <= size::batch_limit() => {
                    return self.admit(batch, bytes).map(Some);
                }
                _ => {
                    let first = if bytes.is_some() { rows / 2 } else { self.batch_rows };
                    self.waiting.extend([batch.slice(first, rows - first), batch.slice(0, first)]);
                }
            }
        }
    }

    fn admit(&mut self, batch: RecordBatch, bytes: usize) -> Result<RecordBatch> {
        let rows = batch.num_rows();
        size::check(rows, bytes)?;
        if self.usage != Use::Passes {
            let earlier = if self.group.0 + rows <= self.batch_rows { self.group } else { (0, 0) };
            self.group = (earlier.0 + rows, earlier.1 + bytes);
            size::check(self.group.0, self.group.1)?;
        }
        self.in_use.try_grow(bytes)?;
        if self.usage == Use::Keeps { compact(&batch) } else { Ok(batch) }
    }
}
