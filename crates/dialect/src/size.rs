//! Bounds on the bytes of a batch and of a row, and the functions that could pass them by far.
//!
//! A function whose result has a size that is known exactly checks it first. That is not what keeps
//! a node within its memory, but tells a stage how many rows fit without a shortage. The
//! bounds are the process's, as its memory is. Until a worker sets them they are small, so that a
//! coordinator leaves large constants for the workers to compute.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::compute::kernels::length::length;
use datafusion::arrow::datatypes::{
    DataType, FieldRef, Float64Type, Int64Type, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
};
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature,
};
use pivotwell_protocol::{Bytes, Error, SqlState};

use crate::algebra::mentions;

static BATCH_BYTES: AtomicUsize = AtomicUsize::new(4 << 20);
static ROW_BYTES: AtomicUsize = AtomicUsize::new(4 << 20);
static PORTABLE_ROW_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

pub fn set_limits(batch_bytes: usize, row_bytes: usize) {
    BATCH_BYTES.store(batch_bytes, Relaxed);
    ROW_BYTES.store(row_bytes, Relaxed);
}

/// Raises the bound on a batch until it is dropped, for a plan that cannot start again with fewer rows.
pub struct LargeBatches(usize);

impl LargeBatches {
    pub fn allow() -> Self {
        Self(BATCH_BYTES.fetch_max(64 << 20, Relaxed))
    }
}

impl Drop for LargeBatches {
    fn drop(&mut self) {
        BATCH_BYTES.store(self.0, Relaxed);
    }
}

pub fn batch_limit() -> usize {
    BATCH_BYTES.load(Relaxed)
}

pub fn row_limit() -> usize {
    ROW_BYTES.load(Relaxed)
}

pub fn set_portable_row_limit(row_bytes: usize) {
    PORTABLE_ROW_BYTES.store(row_bytes, Relaxed);
}

/// The largest row that every worker of the cluster can read.
pub fn portable_row_limit() -> usize {
    PORTABLE_ROW_BYTES.load(Relaxed).min(row_limit())
}

/// Fails if so many rows may not have so many bytes.
pub fn check(rows: usize, bytes: usize) -> Result<()> {
    let row_limit = row_limit();
    if bytes <= if rows > 1 { batch_limit() } else { row_limit } {
        return Ok(());
    }
    let row_bytes = bytes / rows.max(1);
    let message = format!("a row of {} is too large", Bytes(row_bytes as u64));
    let error = Error::new(SqlState::OUT_OF_MEMORY, message)
        .with_detail(format!("A row may have up to {}.", Bytes(row_limit as u64)))
        .with_hint("Make smaller values, or raise --worker-memory.");
    let fitting_rows = if row_bytes > row_limit { 0 } else { rows_that_fit(row_bytes) };
    Err(DataFusionError::External(Box::new(TooLarge { fitting_rows, error })))
}

/// How many rows of this size a batch should have, with room to spare.
pub fn rows_that_fit(row_bytes: usize) -> usize {
    (batch_limit() / 2 / row_bytes.max(1)).max(1)
}

/// The size of batch that would avoid `error`, if smaller batches can.
pub fn fitting_rows(error: &DataFusionError) -> Option<usize> {
    let outermost: &(dyn std::error::Error + 'static) = error;
    let mut causes = std::iter::successors(Some(outermost), |cause| cause.source());
    Some(causes.find_map(|cause| cause.downcast_ref::<TooLarge>())?.fitting_rows).filter(|&n| n > 0)
}

#[derive(Debug, thiserror::Error)]
#[error("{error}")]
struct TooLarge {
    fitting_rows: usize,
    #[source]
    error: Error,
}

/// An upper estimate of one row's result, from the [`magnitudes`] of its arguments.
type Growth = fn(&[f64]) -> f64;

/// What an element of a list is taken to weigh, besides the bytes of a string.
const ELEMENT_BYTES: f64 = 16.0;

const SHORT_TEXT: usize = 16;

const SLICE: &str = "array_slice";

fn growth(function: &str) -> Option<Growth> {
    Some(match function {
        "repeat" => |args| args[0] * args[1],
        "lpad" | "rpad" => |args| args[1],
        "array_repeat" => |args| (ELEMENT_BYTES + args[0].max(0.0)) * args[1],
        "array_resize" => |args| ELEMENT_BYTES * args[1],
        "range" | "generate_series" => |args| match *args {
            [stop] => ELEMENT_BYTES * stop,
            [start, stop] => ELEMENT_BYTES * (stop - start),
            [start, stop, step] if step != 0.0 => ELEMENT_BYTES * (stop - start) / step,
            _ => 0.0,
        },
        _ => return None,
    })
}

/// If one of the node's calls can outgrow its row: the most rows for which its results surely fit a batch.
pub fn safe_rows(node: &LogicalPlan) -> Option<usize> {
    let grows = mentions(node, |it| can_outgrow_row(it) || crate::series::is_series(it));
    grows.then(|| (batch_limit() / row_limit()).max(1))
}

/// Whether the values in a row can make this call's result many times as large as they are.
pub(crate) fn can_outgrow_row(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let is_short = |text: &Expr| {
        text.as_literal().and_then(|it| it.try_as_str()?).is_some_and(|it| it.len() <= SHORT_TEXT)
    };
    let can_grow = match call.name() {
        // These put a text in each of many places.
        "replace" | "regexp_replace" => !call.args.iter().skip(2).take(1).all(is_short),
        "array_text" => !call.args.iter().skip(1).all(is_short),
        "format" => call.args.first().is_some_and(|pattern| {
            pattern.as_literal().and_then(|it| it.try_as_str()?).is_none_or(pads_or_repeats)
        }),
        name => growth(name).is_some(),
    };
    can_grow && expr.any_column_refs()
}

/// Whether a pattern of `format` has a width of over 99 or from an argument, or can use an argument again.
fn pads_or_repeats(pattern: &str) -> bool {
    let mut options = pattern
        .split('%')
        .skip(1)
        .filter_map(|it| it.split(|c| !"0123456789-*$".contains(c)).next());
    options.any(|it| it.contains(['*', '$']) || it.trim_start_matches('-').len() > 2)
}

/// `function`, made to check the size of its result first if it can outgrow its arguments.
pub(crate) fn guard(function: &Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    match growth(function.name()).is_some() || function.name() == SLICE {
        true => Arc::new(ScalarUDF::new_from_impl(Guarded(function.clone()))),
        false => function.clone(),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Guarded(Arc<ScalarUDF>);

impl ScalarUDFImpl for Guarded {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(args)
    }

    fn is_strict(&self) -> bool {
        self.0.inner().is_strict()
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if let Some(stride) = call.args.get_mut(3).filter(|_| self.name() == SLICE) {
            *stride = shortened(&stride.to_array(call.number_rows)?)?;
        }
        if let Some(growth) = growth(self.name()) {
            let arguments = call.args.iter().enumerate().map(|(position, argument)| {
                let values = match argument {
                    ColumnarValue::Array(values) => values.clone(),
                    ColumnarValue::Scalar(value) => value.to_array()?,
                };
                magnitudes(&values, self.name() == "array_repeat" && position == 0)
            });
            let arguments = arguments.collect::<Result<Vec<_>>>()?;
            let (mut row, mut total) = (vec![0.0; arguments.len()], 0.0);
            for at in 0..call.number_rows {
                for (value, all) in row.iter_mut().zip(&arguments) {
                    *value = all.get(at).or(all.first()).copied().unwrap_or(f64::NAN);
                }
                // A NULL argument makes it NaN, which counts as nothing.
                total += growth(&row).max(0.0);
            }
            check(call.number_rows, total as usize)?;
        }
        self.0.invoke_with_args(call)
    }
}

/// DataFusion adds a slice's stride to a 32-bit position, which overflows. No list is half as long as
/// that can count, so a longer stride takes the same elements as one of that length.
fn shortened(strides: &ArrayRef) -> Result<ColumnarValue> {
    const LONGEST: i64 = 1 << 30;
    let strides = cast(strides, &DataType::Int64)?;
    let strides = strides.as_primitive::<Int64Type>();
    Ok(ColumnarValue::Array(Arc::new(
        strides.unary::<_, Int64Type>(|it| it.clamp(-LONGEST, LONGEST)),
    )))
}

/// The bytes of each string or nested value, and the value of each number unless it is only
/// `copied`. Times are in microseconds. A single magnitude stands for all rows.
fn magnitudes(values: &ArrayRef, copied: bool) -> Result<Vec<f64>> {
    use DataType::*;
    let numbers = match values.data_type() {
        Utf8View => return Ok(values.as_string_view().lengths().map(f64::from).collect()),
        Utf8 | LargeUtf8 | Binary | LargeBinary | BinaryView => length(values)?,
        Date32 | Timestamp(..) if !copied => {
            cast(&cast(values, &Timestamp(TimeUnit::Microsecond, None))?, &Int64)?
        }
        Interval(IntervalUnit::MonthDayNano) if !copied => {
            let spans = values.as_primitive::<IntervalMonthDayNanoType>().values().iter();
            let days = |months: i32, days: i32| 30.0 * f64::from(months) + f64::from(days);
            let spans =
                spans.map(|it| days(it.months, it.days) * 864e8 + it.nanoseconds as f64 / 1e3);
            return Ok(spans.collect());
        }
        number if number.is_numeric() && !copied => values.clone(),
        _ => {
            let bytes = values.get_buffer_memory_size() / values.len().max(1);
            return Ok(vec![if values.data_type().is_nested() { bytes as f64 } else { 0.0 }]);
        }
    };
    let numbers = cast(&numbers, &Float64)?;
    Ok(numbers.as_primitive::<Float64Type>().iter().map(|n| n.unwrap_or(f64::NAN)).collect())
}

#[cfg(test)]
mod tests {
    use datafusion::physical_plan::collect;

    use super::*;

    async fn run(expression: &str, rows: usize) -> Result<()> {
        let state = crate::session_state();
        let sql = format!("SELECT {expression} FROM range({rows}) AS t(i)");
        let plan = state.create_physical_plan(&state.create_logical_plan(&sql).await?).await?;
        collect(plan, state.task_ctx()).await.map(drop)
    }

    #[tokio::test]
    async fn a_huge_value_fails_before_it_is_made() {
        for expression in [
            "repeat('ab', 1000000000 + i)",
            "lpad('a', 2000000000 + i)",
            "array_repeat(i, 1000000000000)",
            "range(i, 1000000000000)",
            "regexp_replace(repeat('a', 1000000 + i), '.', repeat('b', 1000000), 'g')",
            "range(TIMESTAMP '2000-01-01', TIMESTAMP '2100-01-01', INTERVAL '1 second')",
        ] {
            let error = run(expression, 2).await.unwrap_err();
            assert_eq!(fitting_rows(&error), None, "{expression}");
            assert_eq!(crate::to_error(error).state, SqlState::OUT_OF_MEMORY, "{expression}");
        }
    }

    #[tokio::test]
    async fn many_large_values_ask_for_smaller_batches() {
        let error = run("repeat('a', 65536 + i)", 1000).await.unwrap_err();
        run("repeat('a', 65536 + i)", fitting_rows(&error).unwrap()).await.unwrap();
    }
}
