//! Finds the windows whose partitions can be computed in ranges.

use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{
    Expr, SortExpr, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
};
use itertools::Itertools;
use pivotwell_executor::program::Program;
use pivotwell_protocol::{Carry, Division, Phase, SortKey, Window};

use crate::lower::definitions::as_column;

/// Every task reads so many rows of each end of every range, at most.
const LONGEST_REACH: u64 = 256;

/// `None` if some call needs more of other ranges than their edges.
pub(super) fn of(window: &Window, order: &[SortExpr], program: &Program) -> Option<Division> {
    let partition = window.partition.iter();
    let mut keys = partition
        .map(|&column| SortKey { column, descending: false, nulls_first: true })
        .collect_vec();
    for key in order {
        let (descending, nulls_first) = (!key.asc, key.nulls_first);
        keys.push(SortKey { column: as_column(&key.expr)?, descending, nulls_first });
    }
    let keys = keys.into_iter().unique_by(|key| key.column).collect_vec();
    let (mut operands, mut running, mut reach) = (Vec::new(), Vec::new(), 1);
    for &(output, call) in &window.calls {
        let Ok(Expr::WindowFunction(call)) = program.expr(call) else { return None };
        for operand in call.params.args.iter().chain(call.params.filter.as_deref()) {
            if operand.any_column_refs() || operand.is_volatile() {
                operands.push(as_column(operand)?);
            }
        }
        let result = program.data_type(output).ok()?;
        match carry(call, result) {
            Some(carry) => running.push((output, carry)),
            None => reach = reach.max(rows_reached(call, result)?),
        }
    }
    operands.retain(|&column| keys.iter().all(|key| key.column != column));
    let operands = operands.into_iter().unique().collect();
    let has_order = keys.len() > window.partition.len();
    let division =
        Division { keys, operands, reach: reach as usize, running, phase: Phase::Undivided };
    let fields =
        division.columns_read().into_iter().map(|column| program.data_type(column).cloned());
    let fields: Vec<_> = fields.map_ok(SortField::new).try_collect().ok()?;
    (has_order && reach <= LONGEST_REACH && RowConverter::supports_fields(&fields))
        .then_some(division)
}

fn carry(call: &WindowFunction, result: &DataType) -> Option<Carry> {
    let frame = &call.params.window_frame;
    let is_running = frame.start_bound.is_unbounded()
        && frame.end_bound == WindowFrameBound::CurrentRow
        && !call.params.distinct;
    let is_exact = matches!(result, DataType::Int64 | DataType::Decimal128(..));
    let is_ordered = result.is_primitive() && !result.is_floating()
        || result.is_string()
        || *result == DataType::Boolean;
    match call.fun.name() {
        "row_number" | "rank" | "dense_rank" => Some(Carry::Sum),
        _ if !is_running => None,
        "count" | "sum" | "sum_bigint" if is_exact => Some(Carry::Sum),
        "min" if is_ordered => Some(Carry::Least),
        "max" if is_ordered => Some(Carry::Greatest),
        _ => None,
    }
}

/// How far from its own row a call looks, if that is bounded.
fn rows_reached(call: &WindowFunction, result: &DataType) -> Option<u64> {
    let (name, frame) = (call.fun.name(), &call.params.window_frame);
    if ["lag", "lead"].contains(&name) {
        let offset: i64 = match call.params.args.get(1) {
            Some(offset) => offset.as_literal()?.cast_to(&DataType::Int64).ok()?.try_into().ok()?,
            None => 1,
        };
        let skips_nulls = call.params.null_treatment == Some(NullTreatment::IgnoreNulls);
        return (!skips_nulls).then_some(offset.unsigned_abs());
    }
    let reads_frame = match call.fun {
        // The rounding of a sliding total of floats depends on all the rows that have left it.
        WindowFunctionDefinition::AggregateUDF(_) => !result.is_floating(),
        WindowFunctionDefinition::WindowUDF(_) => name.ends_with("_value"),
    };
    let rows = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Preceding(ScalarValue::UInt64(rows))
        | WindowFrameBound::Following(ScalarValue::UInt64(rows)) => *rows,
        _ => None,
    };
    let reach = rows(&frame.start_bound)?.max(rows(&frame.end_bound)?);
    (reads_frame && frame.units == WindowFrameUnits::Rows).then_some(reach)
}
