//! Holds the values of a column chunk against what the footer claims of them.
//!
//! Most writers give a page no checksum, and damage then yields other values. But a value outside
//! its chunk's bounds, or a NULL more than were counted, proves that the file is not as it says.
//! Only claims by which a scan would skip rows are held to, so no file is refused here that gives
//! right answers to all filters. [Doubtful ones](crate::footer) have been dropped before.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Scalar};
use arrow::compute::kernels::cmp;
use arrow::compute::{cast, or, take};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type};
use arrow::error::ArrowError;
use datafusion::common::ScalarValue;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;

use super::files::OpenFile;
use super::integer_range::IntegerRange;
use pivotwell_operators::narrow_form::{codes, widen};

pub(super) struct Claims {
    /// The least and the most value, in the file's own type.
    bounds: Option<[ArrayRef; 2]>,
    /// How many more NULLs and values it may have, beyond those that have been read.
    left: Option<[u64; 2]>,
    /// The dictionary that was last seen, and which of its values are out of bounds, if any is.
    dictionary: Option<(ArrayRef, Option<BooleanArray>)>,
}

impl Claims {
    /// `None` for a nested column, and for a stored table's file, which has checksums.
    pub fn of(file: &OpenFile, row_group: usize, root: usize) -> Option<Self> {
        let (footer, field) = (&file.footer, file.footer.schema().field(root));
        if file.handle.file().stored.is_some() || field.data_type().is_nested() {
            return None;
        }
        let column =
            StatisticsConverter::try_new(field.name(), footer.schema(), footer.parquet_schema())
                .ok()?;
        let group = footer.metadata().row_group(row_group);
        let chunk = group.columns().get(column.parquet_column_index()?)?;
        let bounds = column.row_group_mins([group]).ok().zip(column.row_group_maxes([group]).ok());
        let is_given =
            |it: &ArrayRef| it.logical_null_count() == 0 && it.data_type() == field.data_type();
        let nulls = chunk.statistics()?.null_count_opt().filter(|_| !field.data_type().is_null());
        Some(Self {
            bounds: bounds.map(<[_; 2]>::from).filter(|both| both.iter().all(is_given)),
            left: nulls.map(|nulls| [nulls, (group.num_rows() as u64).saturating_sub(nulls)]),
            dictionary: None,
        })
    }

    /// What these next `values` contradict, if anything. They may be in their stored form.
    pub fn broken_by(&mut self, values: &ArrayRef) -> Result<Option<&'static str>, ArrowError> {
        if let Some([nulls, others]) = self.left {
            let found = values.null_count() as u64;
            let left =
                nulls.checked_sub(found).zip(others.checked_sub(values.len() as u64 - found));
            let Some(left) = left else { return Ok(Some("count of NULLs")) };
            self.left = Some(left.into());
        }
        let Some(bounds) = &self.bounds else { return Ok(None) };
        let is_outside = match codes(values, bounds[0].data_type()) {
            None => outside(values, bounds)?.true_count() > 0,
            // A dictionary may have values that no row of this chunk uses.
            Some(coded) => {
                let known = self.dictionary.take().filter(|it| Arc::ptr_eq(&it.0, coded.values()));
                let strays = match known {
                    Some((_, strays)) => strays,
                    None => Some(outside(coded.values(), bounds)?).filter(|it| it.true_count() > 0),
                };
                let used = strays.as_ref().map(|it| take(it, coded.keys(), None)).transpose()?;
                self.dictionary = Some((coded.values().clone(), strays));
                used.is_some_and(|it| it.as_boolean().true_count() > 0)
            }
        };
        Ok(is_outside.then_some("bounds"))
    }
}

fn outside(values: &ArrayRef, bounds: &[ArrayRef; 2]) -> Result<BooleanArray, ArrowError> {
    let [least, most] = bounds.each_ref().map(|it| ScalarValue::try_from_array(it, 0).ok());
    let range = least.zip(most).and_then(|(least, most)| IntegerRange::between(&least, &most));
    if let Some(inside) = range.and_then(|range| range.test(values)) {
        return Ok(BooleanArray::new(!&inside, values.nulls().cloned()));
    }
    let values = widen(values, bounds[0].data_type())?;
    match values.data_type() {
        DataType::Float16 => {
            let wide = |it| cast(it, &DataType::Float32);
            outside(&wide(&values)?, &[wide(&bounds[0])?, wide(&bounds[1])?])
        }
        DataType::Float32 => Ok(floats_outside::<Float32Type>(&values, bounds)),
        DataType::Float64 => Ok(floats_outside::<Float64Type>(&values, bounds)),
        _ => {
            let [least, most] = bounds.each_ref().map(Scalar::new);
            or(&cmp::lt(&values, &least)?, &cmp::gt(&values, &most)?)
        }
    }
}

/// Bounds leave NaN out, and either zero stands for both.
fn floats_outside<T: ArrowPrimitiveType>(
    values: &ArrayRef,
    bounds: &[ArrayRef; 2],
) -> BooleanArray {
    let [least, most] = bounds.each_ref().map(|it| it.as_primitive::<T>().value(0));
    BooleanArray::from_unary(values.as_primitive::<T>(), |it| (it < least) | (it > most))
}
