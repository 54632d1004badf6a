//! `char(n)`. Its values are text without the spaces that pad them, so they sort, group and join as
//! any text does. The field of such a value has its `n`, for the few places where the spaces count.
//!
//! It is 0 where the values differ in theirs, as in PostgreSQL's `bpchar`. Such values keep their own
//! spaces, and typing trims them wherever they are compared or taken for text. The items of an array
//! of `char(n)` are always held in that way, and the array's field has the 0. A row holds its fields without
//! their spaces. Its own field, or that of an array of rows, lists their widths.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, ListArray, StringViewArray, StructArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Int64Type};
use datafusion::common::Result;

use super::arguments::{INTEGER, TEXT, strictly, taking};
use super::arrays::{as_list, item_type};
use super::{Function, as_given, define};
use crate::local_time::innermost;

const WIDTH: &str = "pivotwell.padded_width";
const FIELD_WIDTHS: &str = "pivotwell.field_widths";
const VARYING: &str = "pivotwell.varying";

/// `__character(text, n)` is the cast, also of each item of an array.
pub static TO_CHARACTER: Function = LazyLock::new(|| {
    define("__character", texts_and_width, same_texts, |args, _| {
        each_text(args, |text, width| match width {
            0 => text.into(),
            _ => first(text, width).trim_end_matches(' ').into(),
        })
    })
});

/// `__trim_items(array)` is the cast of an array of `char(n)` to one of `text`.
pub static TRIM_ITEMS: Function = LazyLock::new(|| {
    define(
        "__trim_items",
        as_given,
        |types| Ok(types[0].clone()),
        |args, _| map_texts(&args[0], &|text| text.trim_end_matches(' ').into()),
    )
});

fn texts_and_width(types: &[DataType]) -> Option<Vec<DataType>> {
    types.first().and_then(|_| Some(vec![same_texts(types).ok()?, INTEGER]))
}

fn same_texts(types: &[DataType]) -> Result<DataType> {
    let is_array = item_type(&types[0]).is_some() && innermost(&types[0]).is_string();
    Ok(if is_array { types[0].clone() } else { TEXT })
}

/// The width is a constant.
fn each_text(args: &[ArrayRef], change: fn(&str, i64) -> Cow<'_, str>) -> Result<ArrayRef> {
    let width = args[1].as_primitive::<Int64Type>().values().first().copied().unwrap_or_default();
    map_texts(&args[0], &|text| change(text, width))
}

fn map_texts(values: &ArrayRef, change: &dyn Fn(&str) -> Cow<'_, str>) -> Result<ArrayRef> {
    if item_type(values.data_type()).is_some() {
        let (item, offsets, items, nulls) = as_list(values)?.into_parts();
        return Ok(Arc::new(ListArray::try_new(item, offsets, map_texts(&items, change)?, nulls)?));
    }
    let texts = cast(values, &TEXT)?;
    let texts: StringViewArray = texts.as_string_view().iter().map(|it| it.map(change)).collect();
    Ok(cast(&texts, values.data_type())?)
}

/// `__varying(text, n)` is the cast to `varchar(n)`.
pub static TO_VARYING: Function = LazyLock::new(|| {
    define(
        "__varying",
        |types| taking(types, &[TEXT, INTEGER], 2),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| Ok(Some(first(row.text(0), row.integer(1)))))
        },
    )
});

/// `__with_spaces(text, n)` is a `char(n)` as it is shown.
pub static WITH_SPACES: Function = LazyLock::new(|| {
    define("__with_spaces", texts_and_width, same_texts, |args, _| each_text(args, with_spaces))
});

/// `__with_widths(rows, '4,0')` is `rows`, whose first field is a `char(4)`.
pub static WITH_WIDTHS: Function = LazyLock::new(|| {
    define("__with_widths", as_given, |types| Ok(types[0].clone()), |args, _| Ok(args[0].clone()))
});

/// `__fields_with_spaces(rows, '4,0')` is such rows as they are shown.
pub static FIELDS_WITH_SPACES: Function = LazyLock::new(|| {
    define(
        "__fields_with_spaces",
        as_given,
        |types| Ok(types[0].clone()),
        |args, _| {
            let widths = args[1].as_string_view().iter().next().flatten().unwrap_or_default();
            pad_fields(&args[0], widths)
        },
    )
});

fn pad_fields(rows: &ArrayRef, widths: &str) -> Result<ArrayRef> {
    if item_type(rows.data_type()).is_some() {
        let (item, offsets, items, nulls) = as_list(rows)?.into_parts();
        return Ok(Arc::new(ListArray::try_new(
            item,
            offsets,
            pad_fields(&items, widths)?,
            nulls,
        )?));
    }
    let (fields, mut columns, nulls) = rows.as_struct().clone().into_parts();
    for (column, width) in columns.iter_mut().zip(widths.split(',')) {
        if let Ok(width @ 1..) = width.parse()
            && column.data_type().is_string()
        {
            *column = map_texts(column, &|text| with_spaces(text, width))?;
        }
    }
    Ok(Arc::new(StructArray::try_new(fields, columns, nulls)?))
}

fn with_spaces(text: &str, width: i64) -> Cow<'_, str> {
    let missing = (width as usize).saturating_sub(text.chars().count());
    (text.to_owned() + &" ".repeat(missing)).into()
}

fn first(text: &str, characters: i64) -> &str {
    text.char_indices().nth(characters as usize).map_or(text, |(at, _)| &text[..at])
}

pub fn padded(field: Field, width: u32) -> Field {
    field.with_metadata([(WIDTH.to_owned(), width.to_string())].into())
}

pub fn padded_width(field: &Field) -> Option<u32> {
    field.metadata().get(WIDTH)?.parse().ok()
}

pub fn with_field_widths(field: Field, widths: String) -> Field {
    field.with_metadata([(FIELD_WIDTHS.to_owned(), widths)].into())
}

pub fn field_widths(field: &Field) -> Option<&String> {
    field.metadata().get(FIELD_WIDTHS).filter(|_| super::is_row(innermost(field.data_type())))
}

/// A `varchar`. It differs from `text` only beside a `char(n)`, where its last spaces do not count.
pub fn varying(field: Field) -> Field {
    field.with_metadata([(VARYING.to_owned(), String::new())].into())
}

pub fn is_varying(field: &Field) -> bool {
    field.metadata().contains_key(VARYING)
}
