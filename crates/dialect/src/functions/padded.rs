//! `char(n)`. Its values are text without the spaces that pad them, so they sort, group and join as
//! any text does. The field of such a value has its `n`, for the few places where the spaces count.
//!
//! It is 0 where the values differ in theirs, as in PostgreSQL's `bpchar`. Such values keep their own
//! spaces, and typing trims them wherever they are compared or taken for text. The items of an array
//! of `char(n)` are always held in that way, and the array's field has the 0. So are the fields of a row. These
//! have the type [`IN_ROW`], which goes wherever the row goes, and by which its key leaves the spaces out.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, ListArray, StringViewArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Int64Type};
use datafusion::common::Result;

use super::arguments::{INTEGER, TEXT};
use super::arrays::{as_list, item_type};
use super::{Function, as_given, define};
use crate::local_time::innermost;
use crate::sql_type::SqlType;

/// The type of a `char(n)` in a row. Typing gives it to no other text there.
pub const IN_ROW: DataType = DataType::LargeUtf8;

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
        |args, _| without_spaces(&args[0]),
    )
});

pub fn without_spaces(texts: &ArrayRef) -> Result<ArrayRef> {
    map_texts(texts, &|text| text.trim_end_matches(' ').into())
}

fn texts_and_width(types: &[DataType]) -> Option<Vec<DataType>> {
    let first =
        if *types.first()? == super::UUID { super::UUID } else { same_texts(types).ok()? };
    Some(vec![first, INTEGER])
}

fn same_texts(types: &[DataType]) -> Result<DataType> {
    let is_array = item_type(&types[0]).is_some() && innermost(&types[0]).is_string();
    Ok(if is_array { types[0].clone() } else { TEXT })
}

/// The width is a constant.
fn each_text(args: &[ArrayRef], change: fn(&str, i64) -> Cow<'_, str>) -> Result<ArrayRef> {
    let width = args[1].as_primitive::<Int64Type>().values().first().copied().unwrap_or_default();
    let texts = match *args[0].data_type() == super::UUID {
        true => cast(&super::print(&args[0])?, &TEXT)?,
        false => args[0].clone(),
    };
    map_texts(&texts, &|text| change(text, width))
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

/// `__varying(text, n)` is the cast to `varchar(n)`, also of each item of an array.
pub static TO_VARYING: Function = LazyLock::new(|| {
    define("__varying", texts_and_width, same_texts, |args, _| {
        each_text(args, |text, most| first(text, most).into())
    })
});

/// `__with_spaces(text, n)` is a `char(n)` as it is shown.
pub static WITH_SPACES: Function = LazyLock::new(|| {
    define("__with_spaces", texts_and_width, same_texts, |args, _| each_text(args, with_spaces))
});

fn with_spaces(text: &str, width: i64) -> Cow<'_, str> {
    let missing = (width as usize).saturating_sub(text.chars().count());
    (text.to_owned() + &" ".repeat(missing)).into()
}

fn first(text: &str, characters: i64) -> &str {
    text.char_indices().nth(characters as usize).map_or(text, |(at, _)| &text[..at])
}

pub fn padded_width(field: &Field) -> Option<u32> {
    SqlType::marked_on(field)?.padded_width()
}
