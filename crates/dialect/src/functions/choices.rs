//! `nullif`, `greatest` and `least` of values that can be equal and yet look different, as 0 and -0 do.
//!
//! They compare keys, and yield an operand as it is. DataFusion's compare the bytes that they yield.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, BooleanArray, Datum};
use datafusion::arrow::compute::kernels::cmp::{eq, gt, lt};
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{is_null, nullif, or_kleene};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::logical_expr::ScalarUDF;

use super::order::check_comparable;
use super::{Definition, Function, Kernel, as_given, for_sorting};

pub const ALL: [&Function; 4] = [&NULL_IF, &NULL_IF_FLOAT, &GREATEST_FLOAT, &LEAST_FLOAT];

pub static NULL_IF: Function = LazyLock::new(|| choice("__nullif", null_if));

/// The same under a name of its own, since it cannot fail.
pub static NULL_IF_FLOAT: Function = LazyLock::new(|| choice("__nullif_float", null_if));

pub static GREATEST_FLOAT: Function =
    LazyLock::new(|| choice("__greatest_float", |args, _| first_extreme(args, gt)));

pub static LEAST_FLOAT: Function =
    LazyLock::new(|| choice("__least_float", |args, _| first_extreme(args, lt)));

/// Its operands have one type.
fn choice(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    let returns = |types: &[DataType]| check_comparable(&types[0]).map(|()| types[0].clone());
    Definition { is_strict: false, ..Definition::new(name, as_given, returns, kernel) }.build()
}

fn null_if(args: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    Ok(nullif(&args[0], &eq(&for_sorting(&args[0])?, &for_sorting(&args[1])?)?)?)
}

type Comparison = fn(&dyn Datum, &dyn Datum) -> Result<BooleanArray, ArrowError>;

/// In each row, the first value that no other `beats`. NULLs are passed over.
fn first_extreme(args: &[ArrayRef], beats: Comparison) -> Result<ArrayRef> {
    args[1..].iter().try_fold(args[0].clone(), |best, next| {
        let is_better = beats(&for_sorting(next)?, &for_sorting(&best)?)?;
        Ok(zip(&or_kleene(&is_better, &is_null(&best)?)?, next, &best)?)
    })
}
