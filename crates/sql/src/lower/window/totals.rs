//! Spells a window's calls in terms of their partition's totals, so that a giant partition can be divided.
//!
//! | Call | Is |
//! |---|---|
//! | An aggregate of the whole partition | That total |
//! | `percent_rank`, `cume_dist`, `ntile` | A function of a running count, and of the partition's rows |

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_window::rank::rank_udwf;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Expr, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
    cast, lit, when,
};
use itertools::Itertools;
use pivotwell_executor::program;
use pivotwell_planner::query::PartitionTotals;
use pivotwell_protocol::{Aggregate, AggregateCall, ColumnId, ExprId, Value, Window};

use super::division;
use crate::lower::Lowering;

const DISTRIBUTIONS: [&str; 3] = ["percent_rank", "cume_dist", "ntile"];

impl Lowering {
    /// `None` unless some call needs totals, and the others can be divided.
    pub(super) fn partition_totals(
        &mut self,
        window: &Window,
        order: &[SortExpr],
    ) -> Result<Option<PartitionTotals>> {
        let calls = window.calls.iter().filter_map(|&(output, id)| {
            match self.definitions.program.expr(id) {
                Ok(Expr::WindowFunction(call)) => Some((output, id, (**call).clone())),
                _ => None,
            }
        });
        let (whole, running): (Vec<_>, Vec<_>) = calls.partition(|it| is_total(&it.2));
        let (distributions, others): (Vec<_>, Vec<_>) =
            running.into_iter().partition(|it| DISTRIBUTIONS.contains(&it.2.fun.name()));
        let has_unlike_ties =
            |key: &ColumnId| self.definitions.columns[key.index()].has_unlike_ties;
        if whole.is_empty() && distributions.is_empty()
            || window.partition.iter().any(has_unlike_ties)
        {
            return Ok(None);
        }
        let mut rest =
            Window { calls: others.iter().map(|it| (it.0, it.1)).collect(), ..window.clone() };
        let (mut totals, mut results) = (Vec::new(), Vec::new());
        for (output, id, call) in whole {
            let Some(total) = self.total(output, id, call)? else { return Ok(None) };
            totals.push(total);
        }
        if !distributions.is_empty() {
            let count = self.call(&count_udaf().call(vec![lit(1_i64)]))?;
            for (output, id, call) in distributions {
                let Some(result) = self.distribution(id, call, &mut rest, count.output)? else {
                    return Ok(None);
                };
                let wanted = self.definitions.program.data_type(output)?.clone();
                results
                    .push((output, Value::Expr(self.definitions.scalar(result, Some(&wanted))?.0)));
            }
            totals.push(count);
        }
        rest.division = division::of(&rest, order, &self.definitions.program).map(Box::new);
        let rest = Some(rest).filter(|it| !it.calls.is_empty());
        if rest.as_ref().is_some_and(|it| it.division.is_none()) {
            return Ok(None);
        }
        let keys =
            window.partition.iter().map(|&key| self.definitions.copy_of(key)).try_collect()?;
        Ok(Some(PartitionTotals {
            aggregate: Aggregate { keys, sets: None, calls: totals },
            rest,
            results,
        }))
    }

    /// The aggregate's call that yields the same `output`, if no order of the rows can change it.
    fn total(
        &mut self,
        output: ColumnId,
        id: ExprId,
        call: WindowFunction,
    ) -> Result<Option<AggregateCall>> {
        let (WindowFunctionDefinition::AggregateUDF(function), own) = (call.fun, call.params)
        else {
            return Ok(None);
        };
        if self.definitions.exprs[id.index()].volatile
            || !pivotwell_dialect::has_few_states(function.name())
        {
            return Ok(None);
        }
        let call =
            AggregateFunction::new_udf(function, own.args, false, own.filter, Vec::new(), None);
        let total = self.call(&Expr::AggregateFunction(call))?;
        let program = &self.definitions.program;
        // DataFusion's extremes of groups treat a NaN otherwise than those of windows do.
        let is_alike = program.data_type(total.output)? == program.data_type(output)?
            && !(self.definitions.columns[output.index()].has_unlike_ties
                && matches!(program.expr(total.call)?, Expr::AggregateFunction(it) if ["min", "max"].contains(&it.func.name())));
        Ok(is_alike.then_some(AggregateCall { output, ..total }))
    }

    /// The result of `call` in a partition of so many `rows`. Adds the running count that it reads to `rest`.
    fn distribution(
        &mut self,
        id: ExprId,
        mut call: WindowFunction,
        rest: &mut Window,
        rows: ColumnId,
    ) -> Result<Option<Expr>> {
        let (name, arguments) = (call.fun.name().to_owned(), std::mem::take(&mut call.params.args));
        call.params.window_frame = WindowFrame::new(Some(false));
        (call.fun, call.params.args) = match name.as_str() {
            "percent_rank" => (rank_udwf().into(), Vec::new()),
            "cume_dist" => (count_udaf().into(), vec![lit(1_i64)]),
            _ => (row_number_udwf().into(), Vec::new()),
        };
        let place = self.window_call(rest, &call.into())?;
        let exprs = &mut self.definitions.exprs;
        exprs[rest.calls[rest.calls.len() - 1].1.index()].volatile = exprs[id.index()].volatile;
        let (place, rows) = (cast(program::column(place), DataType::Int64), program::column(rows));
        let (float, one) = (|value| cast(value, DataType::Float64), || lit(1_i64));
        Ok(match name.as_str() {
            "percent_rank" => {
                let steps = when(rows.clone().gt(one()), rows - one()).otherwise(one())?;
                Some(float(place - one()) / float(steps))
            }
            "cume_dist" => Some(float(place) / float(rows)),
            _ => {
                let tiles = arguments
                    .first()
                    .and_then(|it| it.as_literal()?.cast_to(&DataType::Int64).ok());
                let tiles = tiles.and_then(|it| i64::try_from(it).ok()).filter(|&it| it > 0);
                tiles.map(|tiles| tile(place - one(), rows, tiles)).transpose()?
            }
        })
    }
}

/// Whether `call` is an aggregate whose frame is the whole partition.
fn is_total(call: &WindowFunction) -> bool {
    let (own, frame) = (&call.params, &call.params.window_frame);
    let ends_with_all_peers = own.order_by.is_empty()
        && frame.units != WindowFrameUnits::Rows
        && frame.end_bound == WindowFrameBound::CurrentRow;
    matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_))
        && !own.distinct
        && frame.start_bound.is_unbounded()
        && (frame.end_bound.is_unbounded() || ends_with_all_peers)
}

/// The tile of the row that has so many `before` it. The first tiles have one row more than the others.
fn tile(before: Expr, rows: Expr, tiles: i64) -> Result<Expr> {
    let (short, long_tiles) = (rows.clone() / lit(tiles), rows % lit(tiles));
    let long = short.clone() + lit(1_i64);
    let is_in_long = before.clone().lt(long_tiles.clone() * long.clone());
    let earlier =
        when(is_in_long, before.clone() / long).otherwise((before - long_tiles) / short)?;
    Ok(earlier + lit(1_i64))
}
