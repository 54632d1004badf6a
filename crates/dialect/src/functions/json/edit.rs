//! Changed copies of documents: `-`, `jsonb_set`, `json_strip_nulls` and `jsonb_pretty`.

use std::sync::LazyLock;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;
use serde_json::value::RawValue;

use super::binary::normalized;
use super::{
    Json, as_text, documents, each_document, elements, json_texts, kind, members, only_document,
    parse, quoted, same_kind, text_function,
};
use crate::functions::arguments::{INTEGER, Row, TEXT};
use crate::functions::text::{invalid, text_list};
use crate::functions::{Function, define};

pub const ALL: [&Function; 4] = [&JSON_WITHOUT, &SET, &STRIP_NULLS, &PRETTY];

/// `-`, of a key, a list of keys or a position.
pub static JSON_WITHOUT: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| {
        let removed = match types.get(1)? {
            DataType::List(_) => text_list(),
            position if position.is_integer() => INTEGER,
            key => (key.is_string() || key.is_null()).then_some(TEXT)?,
        };
        Some(vec![Json::Binary.data_type(), removed])
    };
    define("__json_without", accepts, same_kind, |args, to| {
        edited(args, to, |document, row| {
            let mut parts =
                Parts::of(document)?.ok_or_else(|| invalid("cannot delete from scalar"))?;
            match *args[1].data_type() {
                INTEGER if parts.is_object => {
                    return Err(invalid("cannot delete from object using integer index"));
                }
                INTEGER => drop(parts.position(row.integer(1)).map(|at| parts.each.remove(at))),
                TEXT => parts.remove(row.text(1))?,
                _ => {
                    let keys = args[1].as_list::<i32>().value(row.at);
                    keys.as_string_view().iter().flatten().try_for_each(|key| parts.remove(key))?
                }
            }
            Ok(parts.text())
        })
    })
});

/// `jsonb_set(document, path, value, create_if_missing)`.
static SET: Function = LazyLock::new(|| {
    let accepts = |_: &[DataType]| {
        let document = Json::Binary.data_type();
        Some(vec![document.clone(), text_list(), document, DataType::Boolean])
    };
    define("__json_set", accepts, same_kind, |args, to| {
        let args = [args[0].clone(), args[1].clone(), json_texts(&args[2])?, args[3].clone()];
        edited(&args, to, |document, row| {
            let path = args[1].as_list::<i32>().value(row.at);
            let path: Option<Vec<_>> = path.as_string_view().iter().collect();
            let path = path.ok_or_else(|| invalid("an element of the path is null"))?;
            Parts::of(document)?.ok_or_else(|| invalid("cannot set path in scalar"))?;
            set(document, &path, row.text(2), args[3].as_boolean().value(row.at))
        })
    })
});

static STRIP_NULLS: Function = LazyLock::new(|| {
    define("json_strip_nulls", only_document, same_kind, |args, to| {
        // Normalizing first refuses a document that is too deep to take apart level by level.
        edited(args, to, |document, _| normalized(document).and_then(|_| without_nulls(document)))
    })
});

static PRETTY: Function = LazyLock::new(|| {
    text_function("json_pretty", only_document, |args, _| {
        each_document(args, |it, _| indented(parse(&normalized(it)?)?, 0).map(Some))
    })
});

fn edited(
    args: &[ArrayRef],
    to: &DataType,
    edit: impl Fn(&RawValue, Row) -> Result<String>,
) -> Result<ArrayRef> {
    let texts = each_document(args, |document, row| match (edit(document, row)?, Json::of(to)) {
        (text, Some(Json::Binary)) => normalized(parse(&text)?).map(Some),
        (text, _) => Ok(Some(text)),
    });
    documents(texts?, to)
}

/// The members of an object, or the elements of an array, whose keys are empty. Each value is JSON text.
struct Parts {
    is_object: bool,
    each: Vec<(String, String)>,
}

impl Parts {
    /// `None` for a scalar.
    fn of(value: &RawValue) -> Result<Option<Self>> {
        let each = match kind(value) {
            "object" => members(value)?,
            "array" => elements(value)?.into_iter().map(|it| (String::new(), it)).collect(),
            _ => return Ok(None),
        };
        let each = each.into_iter().map(|(key, it)| (key, it.get().into())).collect();
        Ok(Some(Self { is_object: kind(value) == "object", each }))
    }

    /// A negative index counts from the end.
    fn position(&self, index: i64) -> Option<usize> {
        let from = if index < 0 { self.each.len() } else { 0 };
        from.checked_add_signed(index as isize).filter(|at| *at < self.each.len())
    }

    /// A member, or the elements that are this string.
    fn remove(&mut self, key: &str) -> Result<()> {
        for (own, value) in std::mem::take(&mut self.each) {
            let is_meant = match self.is_object {
                true => own == key,
                false => value.starts_with('"') && as_text(parse(&value)?)?.as_deref() == Some(key),
            };
            self.each.extend((!is_meant).then_some((own, value)));
        }
        Ok(())
    }

    fn text(&self) -> String {
        self.spaced("", ":", "")
    }

    /// With this text `before` each part and at the `end`, and this `colon`.
    fn spaced(&self, before: &str, colon: &str, end: &str) -> String {
        let mut each = self.each.iter().map(|(key, value)| match self.is_object {
            true => format!("{before}{}{colon}{value}", quoted(key)),
            false => format!("{before}{value}"),
        });
        let (open, close) = if self.is_object { ('{', '}') } else { ('[', ']') };
        format!("{open}{}{end}{close}", each.join(","))
    }
}

#[recursive::recursive]
fn set(document: &RawValue, path: &[&str], value: &str, creates: bool) -> Result<String> {
    let (Some(mut parts), [step, rest @ ..]) = (Parts::of(document)?, path) else {
        return Ok(document.get().into());
    };
    let index = match step.trim_start().parse() {
        _ if parts.is_object => None,
        Ok(index) => Some(index),
        Err(_) => return Err(invalid(format!("path element \"{step}\" is not an integer"))),
    };
    let found = match index {
        Some(index) => parts.position(index),
        None => parts.each.iter().position(|it| it.0 == *step),
    };
    match (found, rest) {
        (Some(at), []) => parts.each[at].1 = value.into(),
        (Some(at), _) => parts.each[at].1 = set(parse(&parts.each[at].1)?, rest, value, creates)?,
        (None, []) if creates => {
            let at = if index.is_some_and(i64::is_negative) { 0 } else { parts.each.len() };
            parts.each.insert(at, (step.to_string(), value.into()));
        }
        (None, _) => {}
    }
    Ok(parts.text())
}

#[recursive::recursive]
fn without_nulls(document: &RawValue) -> Result<String> {
    let Some(mut parts) = Parts::of(document)? else { return Ok(document.get().into()) };
    parts.each.retain(|(_, value)| !parts.is_object || value != "null");
    for (_, value) in &mut parts.each {
        *value = without_nulls(parse(value)?)?;
    }
    Ok(parts.text())
}

#[recursive::recursive]
fn indented(document: &RawValue, depth: usize) -> Result<String> {
    let Some(mut parts) = Parts::of(document)? else { return Ok(document.get().into()) };
    for (_, value) in &mut parts.each {
        *value = indented(parse(value)?, depth + 1)?;
    }
    let line = |depth| format!("\n{}", "    ".repeat(depth));
    Ok(parts.spaced(&line(depth + 1), ": ", &line(depth)))
}
