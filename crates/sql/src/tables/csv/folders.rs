//! The columns that CSV files have only in the names of their folders, as in `day=2026-03-01`.

use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, Fields, Schema, SchemaRef};
use itertools::Itertools;
use pivotwell_catalog::TableDefinition;
use pivotwell_formats::scan::Rules;
use pivotwell_protocol::{Csv, Error, File, Result, SqlState};

use super::Survey;
use crate::tables::hive;

/// Those of a new `table`, in the types that their values suggest.
pub(super) fn columns(
    table: &TableDefinition,
    csv: &Csv,
    files: &mut [File],
    surveys: &[Survey],
) -> Result<Fields> {
    let declared = table.schema.fields().iter().map(|it| it.name().clone()).collect_vec();
    hive::unify_names(files, &declared, |_, _| false);
    let is_in_header = |column: &Field| {
        let mut names = surveys.iter().flat_map(|survey| &survey.names);
        names.any(|name| name.trim().eq_ignore_ascii_case(column.name()))
    };
    let mut found = hive::infer(files);
    found.retain(|it| !is_in_header(it) && (csv.is_inferred || declared.contains(it.name())));
    let with_every_field = surveys.first().filter(|it| it.names.len() == declared.len());
    let is_renamed =
        |it: &FieldRef| !is_in_header(it) && found.iter().all(|own| own.name() != it.name());
    let renames = !table.declared && table.schema.fields().iter().any(is_renamed);
    let found: Fields = match with_every_field.zip(found.first()) {
        Some(_) if !csv.header || renames => Fields::empty(),
        Some((survey, column)) => {
            let (name, location) = (column.name(), &survey.file.location);
            let message =
                format!("column \"{name}\" may be a field of {location}, or its folder's name");
            return Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(
                "Make an external table that declares no columns, or all of the header's by their \
                 own names. To go by position, name each folder by itself.",
            ));
        }
        None => found.into(),
    };
    check_are_entered(files, &found).map(|()| found)
}

/// A scan enters a folder such as `_day=1` only if it gives the table a column.
pub(super) fn check_are_entered(files: &[File], in_folders: &Fields) -> Result<()> {
    let mut names =
        files.iter().flat_map(|file| file.constants.iter().map(move |it| (file, &it.0)));
    let hidden = names.find(|(_, name)| name.starts_with('_') && in_folders.find(name).is_none());
    hidden.map_or(Ok(()), |(file, name)| {
        let message = format!("{} lies in a hidden folder, {name}=…", file.location);
        Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message).with_hint(format!(
            "Rename such folders. If the files lack the column \"{name}\", it is enough to declare it."
        )))
    })
}

pub(super) fn mark(columns: &Schema, in_folders: &Fields) -> SchemaRef {
    let marked = columns.fields().iter().map(|column| {
        let is_only_in_folders = in_folders.find(column.name()).is_some();
        Rules { is_only_in_folders, ..Rules::default() }.on(column)
    });
    Arc::new(Schema::new(marked.collect_vec()))
}

/// A name for each of the `columns`, given those `in_files`. There are none if fields go by position.
pub(super) fn among(in_files: Vec<String>, columns: &Schema) -> Vec<String> {
    let mut in_files = in_files.into_iter();
    let names = columns.fields().iter().map(|column| match Rules::of(column).is_only_in_folders {
        true => Some(column.name().clone()),
        false => in_files.next(),
    });
    names.collect::<Option<_>>().unwrap_or_default()
}
