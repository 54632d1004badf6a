//! How arrays, rows and `jsonb` compare.
//!
//! Arrow compares what is inside them by its bits, and puts NULL first. To PostgreSQL a NULL item
//! or field is the greatest value, and every other compares as it would alone.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, ListArray, StructArray};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Field, Float64Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use pivotwell_protocol::SqlState;

use super::arguments::{BYTES, failure, strictly};
use super::arrays::{as_list, item_type};
use super::conversion::cast;
use super::json::{self, Json, json_texts};
use super::{Function, as_given, define, time};

pub const ALL: [&Function; 1] = [&ORDER_KEY];

/// Bytes that compare as the value does.
pub static ORDER_KEY: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| check_comparable(&types[0]).map(|()| BYTES);
    define("order_key", as_given, returns, |args, _| Ok(Arc::new(order_keys(&args[0])?)))
});

pub fn check_comparable(data_type: &DataType) -> Result<()> {
    match data_type {
        _ if Json::of(data_type) == Some(Json::Text) => {
            let message = "values of type json cannot be compared, but those of jsonb can";
            Err(failure(SqlState::UNDEFINED_FUNCTION, message))
        }
        DataType::Struct(fields) => {
            fields.iter().try_for_each(|field| check_comparable(field.data_type()))
        }
        other => item_type(other).map_or(Ok(()), check_comparable),
    }
}

pub fn order_keys(values: &ArrayRef) -> Result<BinaryViewArray> {
    let nulls = values.logical_nulls();
    let values = comparable(values)?;
    let field =
        SortField::new_with_options(values.data_type().clone(), SortOptions::new(false, false));
    let rows = RowConverter::new(vec![field])?.convert_columns(&[values])?;
    let is_known = |at: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(at));
    Ok(rows.iter().enumerate().map(|(at, row)| is_known(at).then_some(row.data())).collect())
}

/// Values that Arrow orders as these should be.
fn comparable(values: &ArrayRef) -> Result<ArrayRef> {
    let field = |values: &ArrayRef| Arc::new(Field::new("", values.data_type().clone(), true));
    Ok(match values.data_type() {
        documents if Json::of(documents).is_some() => {
            strictly::<BinaryViewArray, _>(&[json_texts(values)?], |row| {
                json::binary::order_key(json::parse(row.text(0))?).map(Some)
            })?
        }
        floats if floats.is_floating() => {
            let plain = |float: f64| if float.is_nan() { f64::NAN } else { float + 0.0 };
            let doubles = cast(values, &DataType::Float64)?;
            Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Float64Type>(plain))
        }
        DataType::Interval(_) => time::comparable(values)?,
        DataType::Struct(fields) if !fields.is_empty() => {
            let columns = values.as_struct().columns().iter().map(comparable);
            let columns = columns.collect::<Result<Vec<_>>>()?;
            let fields = columns.iter().map(field).collect();
            Arc::new(StructArray::try_new(fields, columns, values.nulls().cloned())?)
        }
        lists if item_type(lists).is_some() => {
            let (_, offsets, items, nulls) = as_list(values)?.into_parts();
            let items = comparable(&items)?;
            Arc::new(ListArray::try_new(field(&items), offsets, items, nulls)?)
        }
        _ => values.clone(),
    })
}
