//! JSON lines. Each line is an object, whose members become the texts that fields of CSV would have.

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt;

use arrow::array::StringViewBuilder;
use arrow::datatypes::{DataType, Field, Schema};
use pivotwell_protocol::{Error, File, JsonLines, Result, SqlState};
use pivotwell_runtime::batch::is_json;
use pivotwell_runtime::type_names::type_name;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::{Record, bad_line};

const SHOWN_CHARS: usize = 60;

/// Borrowed, unless it has an escape.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// A key, and the JSON of its value.
type Member<'a> = (Cow<'a, str>, &'a RawValue);

struct Members<'a>(Vec<Member<'a>>);

/// Finds the column of each member.
pub(super) struct Keys {
    options: JsonLines,
    is_inferred: bool,
    /// By the names of all columns, each with its place in the output if it has one.
    places: HashMap<String, Option<usize>>,
    are_given: Vec<bool>,
}

/// `None` for a blank line, which is no row.
pub fn members_of<'a>(record: &Record<'a>, file: &File) -> Result<Option<Vec<Member<'a>>>> {
    if record.text.trim_ascii().is_empty() {
        return Ok(None);
    }
    serde_json::from_slice(record.text).map(|Members(all)| Some(all)).map_err(|cause| {
        let what = "it is not one object of JSON";
        let cause = cause.to_string().replace(" at line 1 column ", " at character ");
        bad_line(SqlState::BAD_COPY_FILE_FORMAT, file, record.line, what)
            .with_detail(cause)
            .with_hint(
                "Each row is an object on a line of its own, as jq -c '.[]' makes of an array.",
            )
    })
}

/// `None` unless it is a string.
pub fn string_in(value: &RawValue) -> Option<Cow<'_, str>> {
    let is_string = value.get().starts_with('"');
    is_string.then(|| serde_json::from_str(value.get()).ok().map(|Text(text)| text))?
}

impl Keys {
    /// The output has the `columns` at `positions`.
    pub fn new(
        options: JsonLines,
        is_inferred: bool,
        columns: &Schema,
        positions: &[usize],
    ) -> Self {
        let places =
            columns.fields().iter().enumerate().map(|(at, column)| {
                (column.name().clone(), positions.iter().position(|&it| it == at))
            });
        let are_given = vec![false; positions.len()];
        Self { options, is_inferred, places: places.collect(), are_given }
    }

    /// Adds a row to the `texts` of the `output`, unless the line is blank. What it lacks is NULL, or
    /// what the file's folders say.
    pub fn push(
        &mut self,
        record: &Record,
        file: &File,
        output: &Schema,
        texts: &mut [StringViewBuilder],
    ) -> Result<bool> {
        let Some(members) = members_of(record, file)? else { return Ok(false) };
        let refusal =
            |what: String| bad_line(SqlState::BAD_COPY_FILE_FORMAT, file, record.line, &what);
        self.are_given.fill(false);
        for (key, value) in members {
            // SQL has made the names that were declared without quotes small.
            let loosely = || self.places.get(&key.to_lowercase()).filter(|_| !self.is_inferred);
            let shown = || String::from_iter(key.chars().take(SHOWN_CHARS));
            let place = match self.places.get(&*key).or_else(loosely) {
                Some(&Some(place)) => place,
                None if !self.options.ignores_other_keys => {
                    return Err(refusal(format!("the key \"{}\" is no column", shown()))
                        .with_hint(
                            "Declare it as a column, or add the option other_keys 'ignore'.",
                        ));
                }
                _ => continue,
            };
            if std::mem::replace(&mut self.are_given[place], true) {
                return Err(refusal(format!("the key \"{}\" is there twice", shown())));
            }
            let column = output.field(place);
            let text = text_for(value, column.data_type(), self.is_inferred);
            texts[place].append_option(text.map_err(|()| unfit(value, column, file, record.line))?);
        }
        for place in (0..texts.len()).filter(|&it| !self.are_given[it]) {
            let in_folder = file.constants.iter().find(|it| it.0 == *output.field(place).name());
            texts[place].append_option(in_folder.and_then(|it| it.1.as_ref()));
        }
        Ok(true)
    }
}

/// What a cast to this type reads as `value`.
fn text_for<'a>(
    value: &'a RawValue,
    to: &DataType,
    is_inferred: bool,
) -> Result<Option<Cow<'a, str>>, ()> {
    let json = value.get();
    let text = match (json.as_bytes().first(), to) {
        (Some(b'n'), _) => return Ok(None),
        _ if is_json(to) => json.into(),
        (Some(b'"'), _) => string_in(value).filter(|it| !it.contains('\0')).ok_or(())?,
        (Some(b'['), DataType::List(item)) => {
            let items: Vec<&RawValue> = serde_json::from_str(json).map_err(drop)?;
            let quoted =
                |text: Cow<str>| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
            let items = items
                .into_iter()
                .map(|it| Ok(text_for(it, item.data_type(), false)?.map_or("NULL".into(), quoted)));
            format!("{{{}}}", items.collect::<Result<Vec<_>, ()>>()?.join(",")).into()
        }
        // A number must not sort as text only because the rows that told the type had none.
        _ if to.is_string() && !is_inferred => json.into(),
        (Some(b'{' | b'['), _) => return Err(()),
        _ if to.is_string() || to.is_temporal() || matches!(to, DataType::List(_)) => {
            return Err(());
        }
        _ => json.into(),
    };
    Ok(Some(text))
}

fn unfit(value: &RawValue, column: &Field, file: &File, line: u64) -> Error {
    let shown = String::from_iter(value.get().chars().take(SHOWN_CHARS));
    let what = format!("{shown} is not a value for column \"{}\"", column.name());
    bad_line(SqlState::INVALID_TEXT_REPRESENTATION, file, line, &what)
        .with_detail(format!("Its type is {}.", type_name(column.data_type())))
        .with_hint("A column that is declared as jsonb takes values of every kind.")
}

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut object: A) -> Result<Self, A::Error> {
        while let Some((Text(key), value)) = object.next_entry()? {
            self.0.push((key, value));
        }
        Ok(self)
    }
}
