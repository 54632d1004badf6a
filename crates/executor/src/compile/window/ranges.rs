//! Both stages of a window whose partitions are cut into ranges. [`Division`] describes them.
//!
//! ```text
//!   edges of earlier ranges ---------------.
//!   own rows -> running calls -> + their totals -> the other calls -> own rows only
//!   edges of later ranges -----------------'
//! ```

mod carry;
mod edges;

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Field, SchemaBuilder, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::EquivalenceProperties;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pivotwell_protocol::{
    Blocks, ColumnId, Division, Phase, Piece, Selection, Slice, SortKey, Value, Window,
};
use pivotwell_runtime::exec::{Batches, Exec};

use self::carry::Totals;
use super::{Plan, ProjectExec, StreamExec, Thrift, append_calls_after, columns_of, rename};
use crate::compile::{TaskEnv, guard, operator, select};

/// The column that tells a task's own rows from the edges around them.
const IS_OWN: &str = "is_own";

pub(in crate::compile) fn is_divided(window: &Window) -> bool {
    window.division.as_ref().is_some_and(|division| division.phase != Phase::Undivided)
}

pub(in crate::compile) fn in_ranges(
    window: &Window,
    input: Plan,
    slice: &Slice,
    task_env: &TaskEnv,
) -> Result<Plan> {
    let (Some(division), [Piece::Blocks(own)]) = (&window.division, &slice.pieces[..]) else {
        return internal_err!("a divided window needs one range");
    };
    let range = Range { window, division, task_env };
    match &division.phase {
        Phase::Ranges { edges } => range.between_edges(input, &own.selection, edges),
        Phase::Edges | Phase::Undivided => range.edges(input),
    }
}

struct Range<'a> {
    window: &'a Window,
    division: &'a Division,
    task_env: &'a TaskEnv,
}

impl Range<'_> {
    fn edges(&self, input: Plan) -> Result<Plan> {
        let mut calls = self.calls(true)?;
        for (_, call) in &mut calls {
            // A later rank goes on from the count of rows, and not from the last rank.
            if let Expr::WindowFunction(call) = call
                && call.fun.name() == "rank"
            {
                call.fun = row_number_udwf().into();
            }
        }
        let first_total = input.schema().fields().len();
        Ok(edges::of(self.with_calls(&calls, input)?, self.division.reach, first_total))
    }

    fn between_edges(&self, input: Plan, own: &Selection, edges: &Blocks) -> Result<Plan> {
        let Selection::Keys { from, to } = own.clone() else {
            return internal_err!("a divided window needs a range of keys");
        };
        let mut output = columns_of(&input.schema())?;
        output.extend(self.window.calls.iter().map(|call| call.0));
        let (own, near_calls) = (self.with_calls(&self.calls(true)?, input)?, self.calls(false)?);
        let own_schema = own.schema();
        let (mut parts, has_later) = (Vec::new(), to.is_some() && !near_calls.is_empty());
        if from.is_some() {
            parts.push((
                self.read(edges, Selection::Keys { from: None, to: from }, &own_schema)?,
                false,
            ));
        }
        parts.push((own, true));
        if has_later {
            parts.push((
                self.read(edges, Selection::Keys { from: to, to: None }, &own_schema)?,
                false,
            ));
        }
        let totals = Totals::new(&self.window.partition, &self.division.running, &own_schema)?;
        let mut schema = SchemaBuilder::from(own_schema.fields());
        schema.push(Field::new(IS_OWN, DataType::Boolean, true));
        let all = ChainExec { parts, totals, schema: Arc::new(schema.finish()) }.into_plan();
        let all = over_sorted(&near_calls, all)?;
        let (is_own, schema) = (own_schema.fields().len(), all.schema());
        let kept = StreamExec::new("OwnRowsExec", all, move |all, _| {
            let keep =
                move |it: RecordBatch| filter_record_batch(&it, it.column(is_own).as_boolean());
            all.map(move |batch| Ok(keep(batch?)?)).boxed()
        });
        select(&self.task_env.program, kept.with_schema(schema).into_plan(), &output)
    }

    fn calls(&self, are_running: bool) -> Result<Vec<(ColumnId, Expr)>> {
        let is_running = |output| self.division.running.iter().any(|it| it.0 == output);
        let calls = self.window.calls.iter().filter(|call| is_running(call.0) == are_running);
        calls
            .map(|&(output, call)| Ok((output, self.task_env.program.expr(call)?.clone())))
            .collect()
    }

    fn with_calls(&self, calls: &[(ColumnId, Expr)], input: Plan) -> Result<Plan> {
        let mut columns = columns_of(&input.schema())?;
        columns.extend(calls.iter().map(|call| call.0));
        rename(&self.task_env.program, over_sorted(calls, self.sorted(input)?)?, &columns)
    }

    /// Some of the `edges`, in order, with NULL for those columns of `schema` that no call reads.
    fn read(&self, edges: &Blocks, selection: Selection, schema: &SchemaRef) -> Result<Plan> {
        let (blocks, stored) =
            (Blocks { selection, ..edges.clone() }, self.division.edge_columns());
        let rows = self.task_env.read(&[blocks], &stored, &Arc::default())?.into_plan();
        let padded = columns_of(schema)?.into_iter().map(|column| {
            (column, if stored.contains(&column) { Value::Column(column) } else { Value::Null })
        });
        let rows = self.sorted(guard::before_sort(rows))?;
        operator::project(&self.task_env.program, &padded.collect_vec(), rows)
    }

    fn sorted(&self, input: Plan) -> Result<Plan> {
        let TaskEnv { frugal, batch_rows, .. } = *self.task_env;
        let ties = self.division.operands.iter();
        let ties = ties.map(|&column| SortKey { column, descending: false, nulls_first: true });
        let keys = self.division.keys.iter().copied().chain(ties).collect_vec();
        let schema = input.schema();
        let input = ProjectExec::rename(input, schema)?.into_plan();
        operator::sort(&keys, None, input, batch_rows, Thrift::of(frugal, batch_rows))
    }
}

fn over_sorted(calls: &[(ColumnId, Expr)], input: Plan) -> Result<Plan> {
    if calls.is_empty() {
        return Ok(input);
    }
    append_calls_after(
        &calls.iter().map(|it| (it.0, &it.1)).collect_vec(),
        input,
        |order, input| {
            let order = EquivalenceProperties::new_with_orderings(input.schema(), [order]);
            let same = StreamExec::new("SortedExec", input, |input, _| input.boxed());
            Ok(same.with_order(order).into_plan())
        },
    )
}

/// Yields its parts one after another, with the column [`IS_OWN`], and adds the totals of the edges to
/// the running results of the own rows.
struct ChainExec {
    parts: Vec<(Plan, bool)>,
    totals: Totals,
    schema: SchemaRef,
}

impl Exec for ChainExec {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn inputs(&self) -> Vec<&Plan> {
        self.parts.iter().map(|part| &part.0).collect()
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let (mut totals, schema) = (self.totals.clone(), self.schema.clone());
        let parts = stream::iter(self.parts.clone()).map(move |(plan, is_own)| {
            Result::<_>::Ok(plan.execute(0, context.clone())?.map_ok(move |batch| (batch, is_own)))
        });
        let mut is_before_own = true;
        let marked = parts.try_flatten().map(move |next| {
            let (batch, is_own) = next?;
            is_before_own &= !is_own;
            if is_before_own {
                totals.add_edges(&batch)?;
            }
            let mut columns = match is_own {
                true => totals.carry_into(&batch)?,
                false => batch.columns().to_vec(),
            };
            let mark =
                BooleanArray::from(BooleanBuffer::collect_bool(batch.num_rows(), |_| is_own));
            columns.push(Arc::new(mark) as ArrayRef);
            Ok(RecordBatch::try_new(schema.clone(), columns)?)
        });
        Ok(marked.boxed())
    }
}

impl fmt::Display for ChainExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ChainExec")
    }
}
