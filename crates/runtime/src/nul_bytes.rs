//! PostgreSQL's text never holds a NUL, so its clients take one for the end of a value.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema};
use arrow::error::ArrowError;
use arrow::util::display::ArrayFormatter;
use pivotwell_protocol::{Error, Result, SqlState};

use crate::batch::change_deeply;

/// Fails if a text in `batch` has a NUL, at any depth. `schema` names its columns.
pub fn check_no_nul(batch: &RecordBatch, schema: &Schema) -> Result<()> {
    let mut columns = batch.columns().iter().zip(schema.fields());
    let Some((_, field)) = columns.find(|(values, _)| has_nul(values)) else { return Ok(()) };
    let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
    Err(Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message)
        .with_detail(format!("A text in column \"{}\" has a NUL.", field.name()))
        .with_hint(r"Remove it with regexp_replace(value, '\x00', '', 'g')."))
}

/// Puts U+FFFD for each NUL, so that one user's odd name keeps nobody from reading a system table.
pub fn without_nul(batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
    let marked = |values: ArrayRef| {
        if !values.data_type().is_string() || !has_nul(&values) {
            return Ok(values);
        }
        let texts = cast(&values, &DataType::Utf8View)?;
        let texts = texts.as_string_view().iter().map(|it| Some(it?.replace('\0', "\u{fffd}")));
        cast(&texts.collect::<StringViewArray>(), values.data_type())
    };
    if !batch.columns().iter().any(|values| has_nul(values)) {
        return Ok(batch);
    }
    let columns = batch.columns().iter().map(|values| change_deeply(values, &marked));
    RecordBatch::try_new(batch.schema(), columns.collect::<Result<_, _>>()?)
}

fn has_nul(values: &dyn Array) -> bool {
    let is_in = |text: Option<&str>| memchr::memchr(0, text.unwrap_or("").as_bytes()).is_some();
    match values.data_type() {
        DataType::Utf8 => values.as_string::<i32>().iter().any(is_in),
        DataType::LargeUtf8 => values.as_string::<i64>().iter().any(is_in),
        DataType::Utf8View => values.as_string_view().iter().any(is_in),
        _ => {
            // Its parts can also hold values that no row has.
            let is_in_a_row = |printer: ArrayFormatter| {
                let printed = |row| printer.value(row).try_to_string();
                (0..values.len()).any(|row| printed(row).is_ok_and(|it| it.contains('\0')))
            };
            values.to_data().child_data().iter().any(|part| has_nul(&make_array(part.clone())))
                && ArrayFormatter::try_new(values, &Default::default()).map_or(true, is_in_a_row)
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ListBuilder, StringBuilder};

    use super::*;

    #[test]
    fn cli37_only_the_rows_of_a_slice_count() {
        let mut lists = ListBuilder::new(StringBuilder::new());
        lists.append_value([None, Some("a\0")]);
        lists.append_value([Some("b")]);
        let lists = lists.finish();
        assert_eq!((has_nul(&lists), has_nul(&lists.slice(1, 1))), (true, false));
    }
}
