//! Turns both sides of a [`Bound`] into 64-bit codes, so that a pair passes if the build row's code is
//! at least the probe row's. A search then compares integers, whatever the type and the operator.
//!
//! A number or a time is its own code. Any other value is coded by its place among the build side's.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, make_comparator};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{SortOptions, cast, concat};
use arrow::datatypes::{ArrowNativeType, DataType, Float64Type, TimeUnit};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use pivotwell_runtime::pace::Pace;

use super::{Bound, Sizes, sort_paced};
use crate::join::batches::memory_of;
use crate::join::table::strides;

const SIGN: u64 = 1 << 63;

pub struct Coded {
    pub codes: Vec<u64>,
    /// The rows that can pass at all. `None` if all can.
    pub present: Option<NullBuffer>,
}

/// The build side's values, and one row for each distinct one, in order.
pub struct Dictionary {
    values: ArrayRef,
    distinct: Vec<u32>,
}

impl Bound {
    pub(super) async fn code_build(
        &self,
        rows: &RecordBatch,
        pace: &mut Pace,
    ) -> Result<(Coded, Option<Dictionary>)> {
        match self {
            Self::Compare { build, .. } => {
                let values = evaluate_all(build, rows, pace).await?;
                let present = values.logical_nulls();
                let (codes, dictionary) = match own_codes(&values).filter(|_| !is_clamped(&values))
                {
                    Some(codes) => (codes, None),
                    None => Dictionary::of(values, pace).await.map(|it| (it.0, Some(it.1)))?,
                };
                Ok((self.oriented(Coded { codes, present }, u64::MAX), dictionary))
            }
            Self::Sum { build, rounding, .. } => {
                let (mut codes, mut present) = (Vec::with_capacity(rows.num_rows()), Vec::new());
                for stride in strides(rows.num_rows()) {
                    let part =
                        sums(build, &rows.slice(stride.start, stride.len()), *rounding, 1.0)?;
                    let is_present = |row| part.present.as_ref().is_none_or(|it| it.is_valid(row));
                    present.extend((0..stride.len()).map(is_present));
                    codes.extend(part.codes);
                    pace.tick().await;
                }
                Ok((Coded { codes, present: Some(present.into()) }, None))
            }
        }
    }

    pub(super) fn code_probe(
        &self,
        rows: &RecordBatch,
        dictionary: Option<&Dictionary>,
    ) -> Result<Coded> {
        let (probe, is_strict) = match self {
            Self::Compare { probe, is_strict, .. } => (probe, *is_strict),
            Self::Sum { probe, rounding, .. } => return sums(probe, rows, *rounding, -1.0),
        };
        let values = evaluate(probe, rows)?;
        let codes = match dictionary {
            Some(dictionary) => dictionary.places(&values)?,
            None => own_codes(&values)
                .ok_or_else(|| internal_datafusion_err!("a bound compares different types"))?,
        };
        let mut coded = self.oriented(Coded { codes, present: values.logical_nulls() }, 0);
        if is_strict {
            if coded.codes.contains(&u64::MAX) {
                let can_be_exceeded = coded.codes.iter().map(|&code| code < u64::MAX).collect();
                coded.present = NullBuffer::union(coded.present.as_ref(), Some(&can_be_exceeded));
            }
            coded.codes.iter_mut().for_each(|code| *code = code.wrapping_add(1));
        }
        Ok(coded)
    }

    /// Reverses the codes of a `<=`, and gives NULLs that pass the code that passes everything.
    fn oriented(&self, mut coded: Coded, passing: u64) -> Coded {
        let Self::Compare { is_reversed, null_passes, .. } = *self else { return coded };
        if is_reversed {
            coded.codes.iter_mut().for_each(|code| *code = !*code);
        }
        if let Some(present) = coded.present.take_if(|_| null_passes) {
            (!present.inner()).set_indices().for_each(|row| coded.codes[row] = passing);
        }
        coded
    }

    /// The most that its values for these build rows take while they are coded, or in a dictionary.
    pub(super) fn dictionary_bytes(&self, rows: &impl Sizes) -> usize {
        match self {
            Self::Compare { build, .. } if build.is::<Column>() => 4 * rows.num_rows(),
            Self::Compare { build, .. } => 4 * rows.num_rows() + bytes_of_values(build, rows),
            Self::Sum { .. } => 0,
        }
    }
}

impl Dictionary {
    /// With the code of each value. Those are odd, which leaves a code for what lies between two.
    async fn of(values: ArrayRef, pace: &mut Pace) -> Result<(Vec<u64>, Self)> {
        let compare = make_comparator(&values, &values, SortOptions::default())?;
        let mut distinct: Vec<u32> = (0..values.len() as u32).collect();
        sort_paced(&mut distinct, |a, b| compare(*a as usize, *b as usize), pace).await;
        let (mut codes, mut count) = (vec![0; values.len()], 0);
        for stride in strides(values.len()) {
            for at in stride {
                let row = distinct[at];
                if count == 0 || compare(distinct[count - 1] as usize, row as usize).is_ne() {
                    distinct[count] = row;
                    count += 1;
                }
                codes[row as usize] = 2 * count as u64 - 1;
            }
            pace.tick().await;
        }
        distinct.truncate(count);
        distinct.shrink_to_fit();
        Ok((codes, Self { values, distinct }))
    }

    fn places(&self, values: &ArrayRef) -> Result<Vec<u64>> {
        let compare = make_comparator(&self.values, values, SortOptions::default())?;
        let place = |row| match self.distinct.binary_search_by(|&own| compare(own as usize, row)) {
            Ok(at) => 2 * at as u64 + 1,
            Err(at) => 2 * at as u64,
        };
        Ok((0..values.len()).map(place).collect())
    }

    pub fn memory(&self) -> usize {
        let is_copy = Arc::strong_count(&self.values) == 1;
        size_of_val(&self.distinct[..]) + if is_copy { memory_of(&self.values) } else { 0 }
    }
}

/// The most that [`evaluate_all`] holds. A value of no fixed width is taken to be as long as the
/// columns that it is made of.
pub(super) fn bytes_of_values(expr: &PhysicalExprRef, rows: &impl Sizes) -> usize {
    let width = expr.data_type(rows.schema_ref()).ok().and_then(|it| it.primitive_width());
    let read = || collect_columns(expr).into_iter().map(|it| rows.widened_bytes(it.index()));
    2 * width
        .map_or_else(|| 16 * rows.num_rows() + read().sum::<usize>(), |it| it * rows.num_rows())
}

pub fn evaluate(expr: &PhysicalExprRef, rows: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(rows)?.into_array(rows.num_rows())
}

/// Evaluates a batch's worth of `rows` at a time, so that no intermediate result is as long as the table.
pub async fn evaluate_all(
    expr: &PhysicalExprRef,
    rows: &RecordBatch,
    pace: &mut Pace,
) -> Result<ArrayRef> {
    if expr.is::<Column>() || rows.num_rows() == 0 {
        return evaluate(expr, rows);
    }
    let mut parts = Vec::new();
    for stride in strides(rows.num_rows()) {
        parts.push(evaluate(expr, &rows.slice(stride.start, stride.len()))?);
        pace.tick().await;
    }
    Ok(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}

/// The rows for which a filter's value is true.
pub fn passing(values: &ArrayRef) -> NullBuffer {
    match (values.as_boolean_opt(), values.nulls()) {
        (Some(booleans), Some(known)) => booleans.values() & known.inner(),
        (Some(booleans), None) => booleans.values().clone(),
        (None, _) => BooleanBuffer::new_unset(values.len()),
    }
    .into()
}

/// Codes that never contradict the order of a sort key. Values whose codes tie must be compared.
pub fn sort_codes(values: &ArrayRef, options: SortOptions) -> Option<Vec<u64>> {
    let mut codes = own_codes(values)?;
    if options.descending {
        codes.iter_mut().for_each(|code| *code = !*code);
    }
    if let Some(present) = values.logical_nulls() {
        let of_null = if options.nulls_first { 0 } else { u64::MAX };
        (!present.inner()).set_indices().for_each(|row| codes[row] = of_null);
    }
    Some(codes)
}

/// The codes of numbers and times. A decimal beyond 64 bits gets the least or the greatest.
fn own_codes(values: &ArrayRef) -> Option<Vec<u64>> {
    fn each<T: ArrowNativeType>(values: &ArrayRef, code: impl Fn(T) -> u64) -> Option<Vec<u64>> {
        Some(values.to_data().buffer::<T>(0)[..values.len()].iter().map(|&it| code(it)).collect())
    }
    fn signed(value: impl Into<i64>) -> u64 {
        value.into().cast_unsigned() ^ SIGN
    }
    use DataType::*;
    match values.data_type() {
        Int16 => each::<i16>(values, signed),
        Int32 | Date32 | Time32(_) | Decimal32(..) => each::<i32>(values, signed),
        Int64 | Date64 | Time64(_) | Timestamp(..) | Decimal64(..) => each::<i64>(values, signed),
        UInt64 => each::<u64>(values, |value| value),
        Float32 => each::<f32>(values, |value| float_code(value.into())),
        Float64 => each::<f64>(values, float_code),
        Decimal128(..) => {
            each::<i128>(values, |it| signed(it.clamp(i64::MIN.into(), i64::MAX.into()) as i64))
        }
        _ => None,
    }
}

/// Whether [`own_codes`] gives some value a code that a different value could have too.
fn is_clamped(values: &ArrayRef) -> bool {
    let decimals = values.as_primitive_opt::<arrow::datatypes::Decimal128Type>();
    decimals.is_some_and(|all| all.iter().flatten().any(|it| it.unsigned_abs() >= i64::MAX as u128))
}

/// As in PostgreSQL, -0 equals 0, and NaN equals NaN and is greater than all else.
fn float_code(value: f64) -> u64 {
    let bits = if value.is_nan() { !SIGN } else { (value + 0.0).to_bits() };
    if bits & SIGN == 0 { bits | SIGN } else { !bits }
}

/// The codes of `sign` times the sum of one side's terms, after the sum was rounded up generously.
/// A row whose sum is not finite passes with every other.
fn sums(
    terms: &[(f64, PhysicalExprRef)],
    rows: &RecordBatch,
    rounding: f64,
    sign: f64,
) -> Result<Coded> {
    let (mut totals, mut present) = (vec![f64::from(f32::MIN_POSITIVE); rows.num_rows()], None);
    for (factor, term) in terms {
        let mut values = evaluate(term, rows)?;
        let factor = match values.data_type() {
            DataType::Timestamp(TimeUnit::Second, _) => factor * 1e6,
            DataType::Timestamp(TimeUnit::Millisecond, _) => factor * 1e3,
            DataType::Timestamp(TimeUnit::Nanosecond, _) => factor * 1e-3,
            _ => *factor,
        };
        if values.data_type().is_temporal() {
            values = cast(&values, &DataType::Int64)?;
        }
        let values = cast(&values, &DataType::Float64)?;
        present = NullBuffer::union(present.as_ref(), values.nulls());
        for (total, value) in totals.iter_mut().zip(values.as_primitive::<Float64Type>().values()) {
            *total += factor * value + rounding * (factor * value).abs();
        }
    }
    let passing = if sign > 0.0 { u64::MAX } else { 0 };
    let code = |total: f64| if total.is_finite() { float_code(sign * total) } else { passing };
    Ok(Coded { codes: totals.into_iter().map(code).collect(), present })
}
