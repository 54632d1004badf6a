//! How arrays, rows, `jsonb` and plain `numeric`s compare.
//!
//! Arrow compares what is inside them by its bits, and puts NULL first. To PostgreSQL a NULL item
//! or field is the greatest value, and every other compares as it would alone.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, ListArray, StructArray, new_null_array,
};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Field, Float64Type, UInt32Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use pivotwell_protocol::SqlState;

use super::arguments::{BYTES, failure, strictly};
use super::arrays::{as_list, item_type};
use super::conversion::cast;
use super::json::{self, Json, json_texts};
use super::number::{is_plain_numeric, numeric_keys};
use super::padded::{IN_ROW, without_spaces};
use super::{Function, as_given, cast_like, define, is_row, time};
use crate::local_time::innermost;

pub const ALL: [&Function; 4] = [&ORDER_KEY, &KEYED, &KEYED_CHARACTERS, &OF_KEYED];

/// Bytes that compare as the value does.
pub static ORDER_KEY: Function = LazyLock::new(|| {
    define("order_key", as_given, key_type, |args, _| Ok(Arc::new(order_keys(&args[0])?)))
});

/// The key, the value and the key's length. So the least or the greatest can be turned back. A second argument
/// is a constant that ranks equal values.
pub static KEYED: Function =
    LazyLock::new(|| define("keyed_value", as_given, key_type, |args, _| keyed(args, &args[0])));

/// The same for a `char(n)` or an array of them, whose spaces are in the value and not in the key.
pub static KEYED_CHARACTERS: Function = LazyLock::new(|| {
    define("keyed_characters", as_given, key_type, |args, _| {
        keyed(args, &without_spaces(&args[0])?)
    })
});

/// `args` are those of [`KEYED`], and `compared` is what orders the values.
pub fn keyed(args: &[ArrayRef], compared: &ArrayRef) -> Result<ArrayRef> {
    let values = encoding(args[0].data_type())?.convert_columns(&args[..1])?;
    let rank = args.get(1).and_then(|it| it.as_primitive_opt::<UInt32Type>()?.values().first());
    let rank = rank.map_or(vec![], |it| it.to_be_bytes().into());
    strictly::<BinaryViewArray, _>(&[Arc::new(order_keys(compared)?)], |row| {
        let (key, value) = (row.bytes(0), values.row(row.at));
        let length = key.len() + rank.len();
        Ok(Some([key, &rank, value.data(), &length.to_le_bytes()].concat()))
    })
}

/// `of_keyed_value(bytes, like)`
pub static OF_KEYED: Function =
    LazyLock::new(|| cast_like("of_keyed_value", |args, to| of_keyed(&args[0], to)));

pub fn key_of(keyed: &[u8]) -> Option<&[u8]> {
    let (both, length) = keyed.split_last_chunk()?;
    both.get(..usize::from_le_bytes(*length))
}

pub fn of_keyed(keyed: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let (encoding, keyed) = (encoding(to)?, cast(keyed, &BYTES)?);
    let (parser, null) = (encoding.parser(), encoding.convert_columns(&[new_null_array(to, 1)])?);
    let values = keyed.as_binary_view().iter().map(|bytes| {
        let (both, length) = bytes?.split_last_chunk()?;
        Some(parser.parse(both.get(usize::from_le_bytes(*length)..)?))
    });
    cast(&encoding.convert_rows(values.map(|it| it.unwrap_or(null.row(0))))?[0], to)
}

fn key_type(types: &[DataType]) -> Result<DataType> {
    check_comparable(&types[0]).map(|()| BYTES)
}

fn encoding(data_type: &DataType) -> Result<RowConverter> {
    let nulls_last = SortOptions::new(false, false);
    Ok(RowConverter::new(vec![SortField::new_with_options(data_type.clone(), nulls_last)])?)
}

/// Whether Arrow could put two values in the wrong order.
pub fn is_ordered_by_key(data_type: &DataType) -> bool {
    data_type.is_nested() && crate::typing::has_order(data_type)
}

/// Whether it could even take two equal values for different ones.
pub fn is_equal_by_key(data_type: &DataType) -> bool {
    let varies = |inner: &DataType| inner.is_floating() || is_equal_by_key(inner);
    is_ordered_by_key(data_type)
        && match data_type {
            _ if Json::of(data_type).is_some() || is_plain_numeric(data_type) => true,
            DataType::Struct(fields) => fields
                .iter()
                .map(|it| it.data_type())
                .any(|own| varies(own) || is_padded(data_type, own)),
            other => item_type(other).is_some_and(varies),
        }
}

/// Whether a field of this struct is a `char(n)`, or an array of such.
pub fn is_padded(record: &DataType, field: &DataType) -> bool {
    *innermost(field) == IN_ROW && is_row(record)
}

/// The values, or their keys if they need them.
pub fn for_sorting(values: &ArrayRef) -> Result<ArrayRef> {
    match is_ordered_by_key(values.data_type()) {
        true => Ok(Arc::new(order_keys(values)?)),
        false => comparable(values),
    }
}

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
    if is_plain_numeric(values.data_type()) {
        return numeric_keys(values);
    }
    let nulls = values.logical_nulls();
    let values = comparable(values)?;
    let rows = encoding(values.data_type())?.convert_columns(&[values])?;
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
        plain if is_plain_numeric(plain) => Arc::new(numeric_keys(values)?),
        floats if floats.is_floating() => {
            let plain = |float: f64| if float.is_nan() { f64::NAN } else { float + 0.0 };
            let doubles = cast(values, &DataType::Float64)?;
            Arc::new(doubles.as_primitive::<Float64Type>().unary::<_, Float64Type>(plain))
        }
        DataType::Interval(_) => time::comparable(values)?,
        record @ DataType::Struct(fields) if !fields.is_empty() => {
            let columns = values.as_struct().columns().iter().map(|own| {
                match is_padded(record, own.data_type()) {
                    true => without_spaces(own),
                    false => comparable(own),
                }
            });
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
