//! The functions of the types that share an Arrow type with another: `name`, `"char"`, bit strings, and arrays of
//! several dimensions.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Int32Array, Int64Array, ListArray, StringViewArray, StructArray,
};
use datafusion::arrow::datatypes::{DataType, Field, Fields};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, ScalarUDF, lit};
use pivotwell_protocol::SqlState;

use super::arguments::{BYTES, INTEGER, TEXT, strictly};
use super::arrays::{as_list, extents, flattened, item_type};
use super::text::text_list;
use super::{Function, as_given, converted, define, evaluate, failure, print};
use crate::sql_type::{BaseType, SqlType};

/// In the metadata of one array of several dimensions. Without it, a list of lists is what files have.
const HAS_DIMENSIONS: &str = "pivotwell.dimensions";

pub const ALL: [&Function; 10] = [
    &TYPED,
    &DIMENSIONS,
    &ITEMS,
    &ARRAY_ORDER,
    &BITS_TEXT,
    &BITS_NUMBER,
    &TO_NAME,
    &TO_BYTE,
    &BYTE_NUMBER,
    &ITEMS_OF_KIND,
];

const LONGEST_NAME: usize = 63;

pub fn is_list_of_lists(data_type: &DataType) -> bool {
    item_type(data_type).and_then(item_type).is_some()
}

pub fn has_dimensions(field: &Field) -> bool {
    // No file has lists of lists of names, so these are an array.
    let is_of_names = || cast_of_text(SqlType::of(field).base).is_some();
    is_list_of_lists(field.data_type())
        && (field.metadata().contains_key(HAS_DIMENSIONS) || is_of_names())
}

pub fn with_dimensions(mut field: Field) -> Field {
    field.metadata_mut().insert(HAS_DIMENSIONS.into(), String::new());
    field
}

/// The function that makes a `name` or a `"char"` of a text.
pub fn cast_of_text(to: BaseType) -> Option<&'static Arc<ScalarUDF>> {
    match to {
        BaseType::Name => Some(&TO_NAME),
        BaseType::Byte => Some(&TO_BYTE),
        _ => None,
    }
}

/// Cuts a text to a `name` or a `"char"`, or each item of an array. To any other type it stays as it is.
pub fn cut_to(to: BaseType, value: Expr, is_array: bool) -> Expr {
    match cast_of_text(to) {
        Some(_) if is_array => ITEMS_OF_KIND.call(vec![value, lit(to.name())]),
        Some(cast) => cast.call(vec![value]),
        None => value,
    }
}

/// `__typed(value, 'varchar')` is `value`, whose field has that [`SqlType`]. It is in no finished plan.
pub static TYPED: Function = LazyLock::new(|| {
    define("__typed", as_given, |types| Ok(types[0].clone()), |args, _| Ok(args[0].clone()))
});

pub fn with_type(value: Expr, declared: SqlType) -> Expr {
    TYPED.call(vec![value, lit(declared.to_string())])
}

/// What [`with_type`] was given.
pub fn as_typed(call: &Expr) -> Option<(&Expr, SqlType)> {
    let Expr::ScalarFunction(call) = call else { return None };
    let ([value, name], true) = (&call.args[..], call.func == *TYPED) else { return None };
    Some((value, SqlType::parse(name.as_literal()?.try_as_str()??)?))
}

/// `__dimensions(lists)` is `lists`, as one array of several dimensions. It is in no typed plan.
pub static DIMENSIONS: Function = LazyLock::new(|| {
    define("__dimensions", as_given, |types| Ok(types[0].clone()), |args, _| Ok(args[0].clone()))
});

/// The type of the lists that lie deepest in this one.
fn last_dimension(list: &DataType) -> &DataType {
    item_type(list).filter(|inner| item_type(inner).is_some()).map_or(list, last_dimension)
}

fn items_type(array: &DataType) -> DataType {
    match last_dimension(array) {
        DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            DataType::List(item.clone())
        }
        other => other.clone(),
    }
}

/// The items of all of an array's dimensions, in one list.
pub static ITEMS: Function = LazyLock::new(|| {
    define("__items", as_given, |types| Ok(items_type(&types[0])), |args, _| flattened(&args[0]))
});

fn order_fields(array: &DataType) -> Fields {
    let types = [items_type(array), DataType::new_list(DataType::Int32, true), array.clone()];
    types
        .into_iter()
        .zip(["c0", "c1", "c2"])
        .map(|(own, name)| Field::new(name, own, true))
        .collect()
}

/// Arrays are ordered by their items, and only then by their dimensions. The last field is the array.
pub static ARRAY_ORDER: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| Ok(DataType::Struct(order_fields(&types[0])));
    let accepts = |types: &[DataType]| {
        Some(vec![DataType::new_list(item_type(types.first()?)?.clone(), true)])
    };
    define("__array_order", accepts, returns, |args, _| {
        let (fields, nulls) = (order_fields(args[0].data_type()), args[0].logical_nulls());
        let columns = vec![flattened(&args[0])?, extents(args[0].as_list()), args[0].clone()];
        Ok(Arc::new(StructArray::try_new(fields, columns, nulls)?))
    })
});

pub static BITS_TEXT: Function = LazyLock::new(|| {
    define(
        "__bits_text",
        |_| Some(vec![BYTES]),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                Ok(Some(row.bytes(0).iter().map(|byte| format!("{byte:08b}")).collect::<String>()))
            })
        },
    )
});

/// `__bits_number(bits, width)` is the integer of 32 or 64 bits that these are.
pub static BITS_NUMBER: Function = LazyLock::new(|| {
    define(
        "__bits_number",
        |_| Some(vec![BYTES, DataType::Int64]),
        |_| Ok(DataType::Int64),
        |args, _| {
            strictly::<Int64Array, _>(args, |row| {
                let (bytes, width) = (row.bytes(0), row.integer(1));
                if bytes.len() as i64 * 8 > width {
                    let state = SqlState::NUMERIC_VALUE_OUT_OF_RANGE;
                    return Err(failure(state, "integer out of range"));
                }
                let all = bytes.iter().fold(0, |all, byte| all << 8 | i64::from(*byte));
                Ok(Some(if width == 32 { i64::from(all as i32) } else { all }))
            })
        },
    )
});

/// It keeps only whole characters.
static TO_NAME: Function = LazyLock::new(|| {
    define(
        "__name",
        as_given,
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(&[print(&args[0])?], |row| {
                Ok(Some(&row.text(0)[..row.text(0).floor_char_boundary(LONGEST_NAME)]))
            })
        },
    )
});

/// Of an integer it is the byte with that code, and of a text its first.
static TO_BYTE: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| match types {
        [code] if code.is_integer() => Some(vec![INTEGER]),
        [text] if text.is_string() || text.is_null() => Some(vec![TEXT]),
        _ => None,
    };
    define(
        "__byte",
        accepts,
        |_| Ok(TEXT),
        |args, _| {
            let out_of_range =
                |_| failure(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "\"char\" out of range");
            strictly::<StringViewArray, _>(args, |row| {
                let byte = match *args[0].data_type() == TEXT {
                    true => read_byte(row.text(0)),
                    false => i8::try_from(row.integer(0)).map_err(out_of_range)? as u8,
                };
                Ok(Some(match byte {
                    0 => String::new(),
                    1..128 => char::from(byte).into(),
                    _ => format!("\\{byte:o}"),
                }))
            })
        },
    )
});

/// `__items_of_kind(array, name)` casts each item to a `name` or a `"char"`. It also takes an array's text.
pub static ITEMS_OF_KIND: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| {
        let array = types.first().filter(|it| item_type(it).is_some());
        Some(vec![array.cloned().unwrap_or(TEXT), TEXT])
    };
    let returns = |types: &[DataType]| {
        let inner =
            std::iter::successors(item_type(&types[0]).and_then(item_type), |it| item_type(it));
        Ok(inner.fold(text_list(), |list, _| DataType::new_list(list, true)))
    };
    define("__items_of_kind", accepts, returns, |args, to| {
        let base = args[1].as_string_view().iter().next().flatten().and_then(BaseType::called);
        let cast = base.and_then(cast_of_text).unwrap_or(&TO_NAME);
        match item_type(args[0].data_type()) {
            Some(_) => cast_items(&args[0], cast, to),
            None => cast_items(&converted(&args[0], to)?, cast, to),
        }
    })
});

fn cast_items(values: &ArrayRef, cast: &ScalarUDF, to: &DataType) -> Result<ArrayRef> {
    let DataType::List(item) = to else { return evaluate(values, |it| cast.call(vec![it])) };
    let (_, offsets, items, nulls) = as_list(values)?.into_parts();
    let items = cast_items(&items, cast, item.data_type())?;
    Ok(Arc::new(ListArray::try_new(item.clone(), offsets, items, nulls)?))
}

pub static BYTE_NUMBER: Function = LazyLock::new(|| {
    define(
        "__byte_number",
        |_| Some(vec![TEXT]),
        |_| Ok(DataType::Int32),
        |args, _| {
            strictly::<Int32Array, _>(args, |row| Ok(Some(i32::from(read_byte(row.text(0)) as i8))))
        },
    )
});

fn read_byte(text: &str) -> u8 {
    match text.as_bytes() {
        [b'\\', digits @ ..] if matches!(digits, [b'0'..=b'7', b'0'..=b'7', b'0'..=b'7']) => {
            digits.iter().fold(0, |byte, digit| byte << 3 | (digit - b'0'))
        }
        bytes => bytes.first().copied().unwrap_or_default(),
    }
}
