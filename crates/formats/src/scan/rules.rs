//! What a table's definition says of a column beyond its type, and what every value read must so obey.
//!
//! Other programs write the files, so nothing relies on a rule. A value that breaks one fails the query
//! that reads it. The rules travel in the metadata of the column's field.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, StringViewArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pivotwell_protocol::{Error, SqlState};
use pivotwell_runtime::batch::cast_strictly;

use pivotwell_operators::narrow_form::widen;

const REQUIRED: &str = "pivotwell:required";
const LENGTH: &str = "pivotwell:length";
const PADDED: &str = "pivotwell:padded";
const FORCES_NULL: &str = "pivotwell:forces_null";
const FORCES_NOT_NULL: &str = "pivotwell:forces_not_null";
const INFERRED_FROM_FOLDERS: &str = "pivotwell:inferred_from_folders";
const NAME: &str = "pivotwell:name";
const ONLY_IN_FOLDERS: &str = "pivotwell:only_in_folders";
const UNTYPED: &str = "pivotwell:untyped";
const STAYS_TEXT: &str = "pivotwell:stays_text";
const ADDED: &str = "pivotwell:added";
const ALL: [&str; 11] = [
    REQUIRED,
    LENGTH,
    PADDED,
    INFERRED_FROM_FOLDERS,
    FORCES_NULL,
    FORCES_NOT_NULL,
    NAME,
    ONLY_IN_FOLDERS,
    UNTYPED,
    STAYS_TEXT,
    ADDED,
];

const NAME_BYTES: usize = 63;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Rules {
    pub is_required: bool,
    /// The most characters of a text, not counting spaces at its end.
    pub length: Option<u32>,
    /// Whether it is a `char(n)`, whose values are kept without those spaces.
    pub is_padded: bool,
    /// A folder's name must then be just how its value is printed: `007` is no `7`.
    pub is_inferred_from_folders: bool,
    /// `FORCE_NULL` of `COPY`: in CSV, the NULL text is NULL even if it is quoted.
    pub forces_null: bool,
    /// `FORCE_NOT_NULL` of `COPY`: in CSV, the NULL text is a value even if it is not quoted.
    pub forces_not_null: bool,
    /// Whether it is a `name`, whose values are cut to [`NAME_BYTES`].
    pub is_name: bool,
    /// In CSV: records have no field for it.
    pub is_only_in_folders: bool,
    /// In CSV: it is text only until a file has a value for it.
    pub is_untyped: bool,
    /// In CSV: its values are cast only to find a bad line. The scan yields them as they are written.
    pub stays_text: bool,
    /// In CSV: the first file lacks it. A file that may have renamed it fails only the scans that use it.
    pub is_added: bool,
}

impl Rules {
    pub fn of(column: &Field) -> Self {
        let notes = column.metadata();
        Self {
            is_required: notes.contains_key(REQUIRED),
            length: notes.get(LENGTH).and_then(|length| length.parse().ok()),
            is_padded: notes.contains_key(PADDED),
            is_inferred_from_folders: notes.contains_key(INFERRED_FROM_FOLDERS),
            forces_null: notes.contains_key(FORCES_NULL),
            forces_not_null: notes.contains_key(FORCES_NOT_NULL),
            is_name: notes.contains_key(NAME),
            is_only_in_folders: notes.contains_key(ONLY_IN_FOLDERS),
            is_untyped: notes.contains_key(UNTYPED),
            stays_text: notes.contains_key(STAYS_TEXT),
            is_added: notes.contains_key(ADDED),
        }
    }

    pub fn on(self, column: &Field) -> Field {
        let notes = [
            (REQUIRED, self.is_required.then(String::new)),
            (LENGTH, self.length.map(|length| length.to_string())),
            (PADDED, self.is_padded.then(String::new)),
            (INFERRED_FROM_FOLDERS, self.is_inferred_from_folders.then(String::new)),
            (FORCES_NULL, self.forces_null.then(String::new)),
            (FORCES_NOT_NULL, self.forces_not_null.then(String::new)),
            (NAME, self.is_name.then(String::new)),
            (ONLY_IN_FOLDERS, self.is_only_in_folders.then(String::new)),
            (UNTYPED, self.is_untyped.then(String::new)),
            (STAYS_TEXT, self.stays_text.then(String::new)),
            (ADDED, self.is_added.then(String::new)),
        ];
        let notes = notes.into_iter().filter_map(|(key, note)| Some((key.to_owned(), note?)));
        column.clone().with_metadata(notes.chain(column.metadata().clone()).collect())
    }

    /// The columns as plans and clients see them.
    pub fn left_out(columns: &SchemaRef) -> SchemaRef {
        if columns.fields().iter().all(|column| Self::of(column) == Self::default()) {
            return columns.clone();
        }
        let bare = columns.fields().iter().map(|column| {
            let mut column = Field::clone(column);
            if Self::of(&column).stays_text {
                column.set_data_type(DataType::Utf8View);
            }
            column.metadata_mut().retain(|key, _| !ALL.contains(&key.as_str()));
            column
        });
        Schema::new(bare.collect::<Vec<_>>()).into()
    }

    /// Without what a stored column of this type would cut off.
    pub fn trim(self, text: &str) -> &str {
        let bare = text.trim_end_matches(' ');
        let bytes = match self.length {
            _ if self.is_name => NAME_BYTES,
            _ if self.is_padded => bare.len(),
            Some(most) => bare.len() + (most as usize).saturating_sub(bare.chars().count()),
            None => text.len(),
        };
        &text[..text.floor_char_boundary(bytes)]
    }

    /// Whether a value may be read as another than its file has. The file's bounds then say nothing.
    pub fn changes_values(self) -> bool {
        self.length.is_some() || self.is_padded || self.is_name
    }

    /// Checks and trims the `values`, which may be in their stored form.
    pub(crate) fn apply(
        self,
        values: ArrayRef,
        name: &str,
        location: &str,
    ) -> Result<ArrayRef, Error> {
        let broken = |state, what: &str| {
            Error::new(state, format!("column \"{name}\" of {location} has {what}"))
                .with_hint("Mend the file, or create the table again without that limit.")
        };
        if self.is_required && values.logical_null_count() > 0 {
            return Err(broken(SqlState::NOT_NULL_VIOLATION, "a NULL, and is declared NOT NULL"));
        }
        if !self.changes_values() {
            return Ok(values);
        }
        if let Some(lists) = values.as_list_opt::<i32>() {
            let (item, offsets, items, nulls) = lists.clone().into_parts();
            let texts = cast_strictly(&items, &DataType::Utf8View).map_err(Error::internal)?;
            let texts = Self { is_required: false, ..self }.apply(texts, name, location)?;
            let items = cast_strictly(&texts, item.data_type()).map_err(Error::internal)?;
            return Ok(Arc::new(ListArray::new(item, offsets, items, nulls)));
        }
        let most = self.length.unwrap_or(u32::MAX);
        let texts = widen(&values, &DataType::Utf8View).map_err(Error::internal)?;
        let may_change = |it: &&StringViewArray| {
            self.is_padded || self.is_name || it.lengths().any(|n| n > most)
        };
        let Some(texts) = texts.as_string_view_opt().filter(may_change) else { return Ok(values) };
        let trimmed: StringViewArray = texts.iter().map(|it| Some(self.trim(it?))).collect();
        if trimmed.iter().flatten().any(|text| text.chars().count() > most as usize) {
            let what = format!("a value too long for type character varying({most})");
            return Err(broken(SqlState::STRING_DATA_RIGHT_TRUNCATION, &what));
        }
        Ok(Arc::new(trimmed))
    }
}
