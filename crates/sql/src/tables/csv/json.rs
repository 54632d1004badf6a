//! The columns of a table of JSON lines, from the keys and the values in some of its files.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use pivotwell_dialect::Json;
use pivotwell_formats::csv::{Candidates, Records, members_of, string_in};
use pivotwell_formats::storage::to_error;
use pivotwell_protocol::{BadRows, Csv, Error, File, Result, SqlState};

use super::{FILES_AT_ONCE, MOST_SURVEYED_FILES, SURVEYED_BYTES, folders, some_of};
use crate::tables::access::Places;
use crate::tables::{apart, hive};

const MOST_KEYS: usize = 1600;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Number,
    Truth,
    String,
    /// Objects, arrays, or values of several kinds.
    Other,
}

/// What one key has held.
struct Values {
    /// Its position among the keys, by when it was first seen.
    order: usize,
    kind: Option<Kind>,
    types: Candidates,
}

#[derive(Default)]
struct Keys(BTreeMap<String, Values>);

/// The columns that were `declared`, or else one for each key. If `is_checked`, a declared one must not be
/// missing from files that have other keys, since it is then more likely misspelt.
pub(super) async fn columns(
    declared: &Schema,
    is_checked: bool,
    files: &mut [File],
    csv: &Csv,
    places: &Arc<Places>,
) -> Result<SchemaRef> {
    let names = declared.fields().iter().map(|it| it.name().clone()).collect_vec();
    hive::unify_names(files, &names, |_, _| false);
    let chosen = some_of(files, MOST_SURVEYED_FILES);
    let bytes = SURVEYED_BYTES / chosen.len().max(1) as u64;
    let surveys =
        chosen.into_iter().map(|it| apart(survey(it, bytes, csv.clone(), places.clone())));
    let mut surveys = futures::stream::iter(surveys.collect_vec()).buffered(FILES_AT_ONCE);
    let mut keys = Keys::default();
    while let Some(more) = surveys.try_next().await? {
        for (key, values) in more.in_order() {
            let known = keys.entry(&key)?;
            known.types.narrow(&values.types);
            values.kind.into_iter().for_each(|kind| known.see(kind));
        }
    }
    let keys = keys.in_order();
    let is_named = |key: &str, name: &str| key == name || key.to_lowercase() == name;
    let has_key = |name: &str| keys.iter().any(|it| is_named(&it.0, name));
    let mut in_folders = hive::infer(files);
    in_folders.retain(|it| !has_key(it.name()) && (names.is_empty() || names.contains(it.name())));
    let in_folders = Fields::from(in_folders);
    folders::check_are_entered(files, &in_folders)?;
    let missing = names.iter().find(|it| !has_key(it) && in_folders.find(it).is_none());
    let other = keys.iter().find(|it| !names.iter().any(|name| is_named(&it.0, name)));
    if let Some((name, (other, _))) = missing.zip(other).filter(|_| is_checked) {
        let message =
            format!("no row that was looked at has \"{name}\", and some have \"{other}\"");
        return Err(Error::new(SqlState::UNDEFINED_COLUMN, message)
            .with_hint("If the column is meant so, add OPTIONS ('other_keys' 'ignore')."));
    } else if !names.is_empty() {
        return Ok(folders::mark(declared, &in_folders));
    } else if keys.is_empty() {
        let message = "the columns cannot be told: the files have no keys";
        return Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message)
            .with_hint("List them in the statement."));
    }
    let inferred = keys.iter().map(|(key, it)| Arc::new(Field::new(key, it.best(), true)));
    let all = inferred.chain(in_folders.iter().cloned()).collect_vec();
    Ok(folders::mark(&Schema::new(all), &in_folders))
}

/// Of the first `bytes` of a file.
async fn survey(file: Arc<File>, bytes: u64, csv: Csv, places: Arc<Places>) -> Result<Keys> {
    let (mut records, mut keys) =
        (Records::new(&csv, file.clone(), places.open(&file)?), Keys::default());
    while records.fill().await.map_err(to_error)? {
        while let Some(record) = records.take() {
            let members = match members_of(&record, &file) {
                Err(_) if csv.bad_rows != BadRows::Fail => None,
                members => members?,
            };
            for (key, value) in members.unwrap_or_default() {
                let (values, string) = (keys.entry(&key)?, string_in(value));
                values.see(match value.get().as_bytes().first() {
                    Some(b'n') => continue,
                    Some(b'"') => Kind::String,
                    Some(b't' | b'f') => Kind::Truth,
                    Some(b'{' | b'[') => Kind::Other,
                    _ => Kind::Number,
                });
                if csv.is_inferred && values.kind != Some(Kind::Other) {
                    values.types.see(string.as_deref().unwrap_or(value.get()).as_bytes());
                }
            }
            if record.position >= bytes || !csv.is_inferred && record.position >= bytes / 16 {
                return Ok(keys);
            }
        }
    }
    Ok(keys)
}

impl Keys {
    fn entry(&mut self, key: &str) -> Result<&mut Values> {
        let order = self.0.len();
        if order >= MOST_KEYS && !self.0.contains_key(key) {
            let message = format!("the lines have over {MOST_KEYS} different keys");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let new = || Values { order, kind: None, types: Candidates::default() };
        Ok(self.0.entry(key.into()).or_insert_with(new))
    }

    fn in_order(self) -> Vec<(String, Values)> {
        self.0.into_iter().sorted_by_key(|it| it.1.order).collect()
    }
}

impl Values {
    fn see(&mut self, kind: Kind) {
        self.kind = Some(if self.kind.is_none_or(|it| it == kind) { kind } else { Kind::Other });
    }

    /// A string is never taken for a number, but for a date if all are.
    fn best(&self) -> DataType {
        match (self.kind, self.types.best()) {
            (Some(Kind::Truth), _) => DataType::Boolean,
            (Some(Kind::Number), number) if !number.is_string() => number,
            (Some(Kind::String), time) if time.is_temporal() => time,
            (Some(Kind::String), _) => DataType::Utf8View,
            _ => Json::Binary.data_type(),
        }
    }
}
