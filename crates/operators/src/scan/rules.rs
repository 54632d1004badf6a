//! What a table's definition says of a column beyond its type, and what every value read must so obey.
//!
//! Other programs write the files, so nothing relies on a rule. A value that breaks one fails the query
//! that reads it. The rules travel in the metadata of the column's field.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pivotwell_protocol::{Error, SqlState};

use super::stored_form::expand;

const REQUIRED: &str = "pivotwell:required";
const LENGTH: &str = "pivotwell:length";
const INFERRED_FROM_FOLDERS: &str = "pivotwell:inferred_from_folders";

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Rules {
    pub is_required: bool,
    /// The most characters of a text, not counting spaces at its end.
    pub length: Option<u32>,
    /// A folder's name must then be just how its value is printed: `007` is no `7`.
    pub is_inferred_from_folders: bool,
}

impl Rules {
    pub fn of(column: &Field) -> Self {
        let notes = column.metadata();
        Self {
            is_required: notes.contains_key(REQUIRED),
            length: notes.get(LENGTH).and_then(|length| length.parse().ok()),
            is_inferred_from_folders: notes.contains_key(INFERRED_FROM_FOLDERS),
        }
    }

    pub fn on(self, column: &Field) -> Field {
        let notes = [
            (REQUIRED, self.is_required.then(String::new)),
            (LENGTH, self.length.map(|length| length.to_string())),
            (INFERRED_FROM_FOLDERS, self.is_inferred_from_folders.then(String::new)),
        ];
        let notes = notes.into_iter().filter_map(|(key, note)| Some((key.to_owned(), note?)));
        column.clone().with_metadata(notes.collect())
    }

    /// The columns as plans and clients see them.
    pub fn left_out(columns: &SchemaRef) -> SchemaRef {
        if columns.fields().iter().all(|column| Self::of(column) == Self::default()) {
            return columns.clone();
        }
        let bare = columns.fields().iter().map(|it| Field::clone(it).with_metadata(HashMap::new()));
        Schema::new(bare.collect::<Vec<_>>()).into()
    }

    /// The `values` may be in their stored form.
    pub(crate) fn check(self, values: &ArrayRef, name: &str, location: &str) -> Result<(), Error> {
        let broken = |state, what: &str| {
            Error::new(state, format!("column \"{name}\" of {location} has {what}"))
                .with_hint("Mend the file, or create the table again without that limit.")
        };
        if self.is_required && values.logical_null_count() > 0 {
            return Err(broken(SqlState::NOT_NULL_VIOLATION, "a NULL, and is declared NOT NULL"));
        }
        let Some(most) = self.length else { return Ok(()) };
        let texts = expand(values, &DataType::Utf8View).map_err(Error::internal)?;
        let Some(texts) = texts.as_string_view_opt() else { return Ok(()) };
        let is_too_long = |text: &str| text.trim_end_matches(' ').chars().count() > most as usize;
        if texts.lengths().any(|bytes| bytes > most) && texts.iter().flatten().any(is_too_long) {
            let what = format!("a value too long for type character varying({most})");
            return Err(broken(SqlState::STRING_DATA_RIGHT_TRUNCATION, &what));
        }
        Ok(())
    }
}
