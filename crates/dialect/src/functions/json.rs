//! `json` and `jsonb`, and the functions that read them.
//!
//! Arrow has no such types. Each is a struct whose one field holds the text and names the type, so
//! the type survives subqueries, exchanges and Parquet, and no function of text takes it by mistake.
//! `json` keeps its text as it was written, and `jsonb` in its [`binary`] form. The functions also
//! read plain text, as files have it, and then give plain text.

pub mod binary;
pub mod build;
pub mod edit;
pub mod search;

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, StringViewArray, StructArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::ScalarUDF;
use pivotwell_protocol::{Error, SqlState};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::arguments::{INTEGER, Row, TEXT, failure, rows, strictly, taking};
use super::conversion::cast;
use super::text::{invalid, text_list};
use super::{Accepts, Function, Kernel, define};
use crate::error::raise;

pub const ALL: [&Function; 12] = [
    &TO_JSON,
    &JSON_SCALAR,
    &JSON_JOINED,
    &MEMBER,
    &PATH,
    &AS_TEXT,
    &TYPE_OF,
    &ELEMENTS,
    &ELEMENTS_TEXT,
    &KEYS,
    &VALUES,
    &VALUES_TEXT,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Json {
    Text,
    Binary,
}

impl Json {
    fn field_name(self) -> &'static str {
        if self == Self::Text { "__json" } else { "__jsonb" }
    }

    pub fn data_type(self) -> DataType {
        DataType::Struct(vec![Field::new(self.field_name(), DataType::Utf8, true)].into())
    }

    pub fn of(data_type: &DataType) -> Option<Self> {
        let DataType::Struct(fields) = data_type else { return None };
        let [only] = &fields[..] else { return None };
        [Self::Text, Self::Binary].into_iter().find(|kind| kind.field_name() == only.name())
    }
}

/// The text of each document.
pub fn json_texts(documents: &ArrayRef) -> Result<ArrayRef> {
    match documents.as_struct_opt() {
        Some(documents) => cast(&documents.flatten().1[0], &TEXT),
        None => cast(documents, &TEXT),
    }
}

fn documents(texts: ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let DataType::Struct(fields) = to else { return Ok(texts) };
    let (texts, nulls) = (cast(&texts, fields[0].data_type())?, texts.nulls().cloned());
    Ok(Arc::new(StructArray::try_new(fields.clone(), vec![texts], nulls)?))
}

/// Takes a document, and then arguments of the `other` types.
fn with_document(types: &[DataType], others: &[DataType]) -> Option<Vec<DataType>> {
    let (document, rest) = types.split_first()?;
    let document = match Json::of(document) {
        Some(_) => document.clone(),
        None => taking(&types[..1], &[TEXT], 1)?.remove(0),
    };
    Some([vec![document], taking(rest, others, others.len())?].concat())
}

fn only_document(types: &[DataType]) -> Option<Vec<DataType>> {
    with_document(types, &[])
}

/// A text for each document and the arguments after it.
fn each_document(
    args: &[ArrayRef],
    text: impl Fn(&RawValue, Row) -> Result<Option<String>>,
) -> Result<ArrayRef> {
    let args = [&[json_texts(&args[0])?], &args[1..]].concat();
    strictly::<StringViewArray, _>(&args, |row| text(parse(row.text(0))?, row))
}

/// `to_json_type(text, like)` has the type of `like`.
pub static TO_JSON: Function = LazyLock::new(|| {
    let kernel: Kernel = |args, to| {
        let texts = [json_texts(&args[0])?];
        let texts = strictly::<StringViewArray, _>(&texts, |row| {
            let document = parse(row.text(0))?;
            match Json::of(to) {
                Some(Json::Binary) => binary::normalized(document).map(Some),
                _ => Ok(Some(row.text(0).into())),
            }
        });
        documents(texts?, to)
    };
    super::cast_like("to_json_type", kernel)
});

/// `json_scalar(document, kind)` is the text of a number or a boolean, for a cast.
pub static JSON_SCALAR: Function = LazyLock::new(|| {
    text_function(
        "json_scalar",
        |types| with_document(types, &[TEXT]),
        |args, _| {
            each_document(args, |it, row| match kind(it) == row.text(1) {
                true => Ok(Some(it.get().into())),
                false => {
                    Err(invalid(format!("cannot cast jsonb {} to a {}", kind(it), row.text(1))))
                }
            })
        },
    )
});

/// `||` of two `jsonb`s.
pub static JSON_JOINED: Function = LazyLock::new(|| {
    let accepts = |_: &[DataType]| Some(vec![Json::Binary.data_type(); 2]);
    define("__json_joined", accepts, same_kind, |args, to| {
        let texts = [json_texts(&args[0])?, json_texts(&args[1])?];
        let joined = strictly::<StringViewArray, _>(&texts, |row| {
            binary::joined([parse(row.text(0))?, parse(row.text(1))?]).map(Some)
        });
        documents(joined?, to)
    })
});

/// `->`. Text names a member of an object, and a number an element of an array.
static MEMBER: Function = LazyLock::new(|| {
    let accepts =
        |types: &[DataType]| with_document(types, &[TEXT]).or(with_document(types, &[INTEGER]));
    define("json_member", accepts, same_kind, |args, to| {
        let (is_key, is_binary) =
            (*args[1].data_type() == TEXT, Json::of(to) == Some(Json::Binary));
        let found = each_document(args, |it, row| {
            let found = match (kind(it), is_key) {
                ("object", true) => inside(it, row.text(1))?.pop(),
                ("array", false) => element(&elements(it)?, row.integer(1)),
                ("object", _) | (_, true) => None,
                // To `jsonb`, a scalar is an array of one.
                _ => element(&[it], row.integer(1)).filter(|_| is_binary),
            };
            Ok(found.map(|it| it.get().into()))
        });
        documents(found?, to)
    })
});

/// `#>`
pub static PATH: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| match types {
        [_, DataType::List(_) | DataType::Null] => {
            Some([only_document(&types[..1])?, vec![text_list()]].concat())
        }
        _ => None,
    };
    define("json_path", accepts, same_kind, |args, to| {
        let found = each_document(args, |document, row| {
            let mut found = vec![document];
            for step in args[1].as_list::<i32>().value(row.at).as_string_view() {
                let Some(step) = step else { return Ok(None) };
                found = found
                    .into_iter()
                    .map(|it| inside(it, step))
                    .collect::<Result<Vec<_>>>()?
                    .concat();
            }
            Ok(found.last().map(|it| it.get().into()))
        });
        documents(found?, to)
    })
});

/// Turns `->` into `->>`.
static AS_TEXT: Function = LazyLock::new(|| {
    text_function("json_as_text", only_document, |args, _| each_document(args, |it, _| as_text(it)))
});

static TYPE_OF: Function = LazyLock::new(|| {
    text_function("json_typeof", only_document, |args, _| {
        each_document(args, |it, _| Ok(Some(kind(it).into())))
    })
});

static ELEMENTS: Function = LazyLock::new(|| {
    define("json_elements", only_document, list_of_same_kind, |args, to| {
        each_list(args, to, |it| Ok(elements(it)?.iter().map(|it| Some(it.get().into())).collect()))
    })
});

static ELEMENTS_TEXT: Function = LazyLock::new(|| {
    list_function("json_elements_text", |args, to| {
        each_list(args, to, |it| elements(it)?.into_iter().map(as_text).collect())
    })
});

static KEYS: Function = LazyLock::new(|| {
    list_function("json_keys", |args, to| {
        each_list(args, to, |it| Ok(members(it)?.into_iter().map(|(key, _)| Some(key)).collect()))
    })
});

/// The values of an object's members, in the order of [`KEYS`].
static VALUES: Function = LazyLock::new(|| {
    define("__json_values", only_document, list_of_same_kind, |args, to| {
        each_list(args, to, |it| {
            Ok(members(it)?.iter().map(|it| Some(it.1.get().into())).collect())
        })
    })
});

static VALUES_TEXT: Function = LazyLock::new(|| {
    list_function("__json_values_text", |args, to| {
        each_list(args, to, |it| members(it)?.iter().map(|it| as_text(it.1)).collect())
    })
});

fn list_of_same_kind(types: &[DataType]) -> Result<DataType> {
    Ok(DataType::new_list(same_kind(types)?, true))
}

fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

fn same_kind(types: &[DataType]) -> Result<DataType> {
    Ok(types[0].clone())
}

fn text_function(name: &'static str, accepts: Accepts, kernel: Kernel) -> Arc<ScalarUDF> {
    define(name, accepts, |_| Ok(TEXT), kernel)
}

fn list_function(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    define(name, only_document, |_| Ok(text_list()), kernel)
}

fn each_list(
    args: &[ArrayRef],
    to: &DataType,
    items_of: impl Fn(&RawValue) -> Result<Vec<Option<String>>>,
) -> Result<ArrayRef> {
    let item = super::arrays::item_field(to)?;
    let (texts, mut items, mut lengths) = ([json_texts(&args[0])?], vec![], vec![]);
    for row in rows(&texts) {
        let own = row.map_or(Ok(vec![]), |row| items_of(parse(row.text(0))?))?;
        lengths.push(own.len());
        items.extend(own);
    }
    let items = documents(Arc::new(StringViewArray::from(items)), item.data_type())?;
    let (offsets, nulls) = (OffsetBuffer::from_lengths(lengths), texts[0].nulls().cloned());
    Ok(Arc::new(ListArray::try_new(item.clone(), offsets, items, nulls)?))
}

pub fn parse(text: &str) -> Result<&RawValue> {
    serde_json::from_str(text).map_err(malformed)
}

fn kind(value: &RawValue) -> &'static str {
    match value.get().bytes().next() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

fn as_text(value: &RawValue) -> Result<Option<String>> {
    match kind(value) {
        "string" => {
            serde_json::from_str(value.get()).map_err(malformed).and_then(without_nul).map(Some)
        }
        "null" => Ok(None),
        _ => Ok(Some(value.get().into())),
    }
}

fn without_nul(text: String) -> Result<String> {
    match text.contains('\0') {
        true => {
            Err(failure(SqlState::UNTRANSLATABLE_CHARACTER, "\\u0000 cannot be converted to text"))
        }
        false => Ok(text),
    }
}

fn elements(value: &RawValue) -> Result<Vec<&RawValue>> {
    serde_json::from_str(value.get()).map_err(|_| invalid("the JSON value is not an array"))
}

/// A negative index counts from the end.
fn element<'a>(elements: &[&'a RawValue], index: i64) -> Option<&'a RawValue> {
    let from = if index < 0 { elements.len() } else { 0 };
    elements.get(from.checked_add_signed(index as isize)?).copied()
}

/// All that one step of a path leads to, since `json` can repeat a key.
fn inside<'a>(value: &'a RawValue, step: &str) -> Result<Vec<&'a RawValue>> {
    Ok(match (kind(value), step.trim_start().parse()) {
        ("object", _) => {
            members(value)?.into_iter().filter(|it| it.0 == step).map(|it| it.1).collect()
        }
        ("array", Ok(index)) => element(&elements(value)?, index).into_iter().collect(),
        _ => vec![],
    })
}

/// In the order written, with any repeated keys.
fn members(value: &RawValue) -> Result<Vec<(String, &RawValue)>> {
    struct Members;

    impl<'a> Visitor<'a> for Members {
        type Value = Vec<(String, &'a RawValue)>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| map.next_entry().transpose()).collect()
        }
    }

    if kind(value) != "object" {
        return Err(invalid("the JSON value is not an object"));
    }
    value.deserialize_map(Members).map_err(malformed)
}

fn malformed(error: serde_json::Error) -> DataFusionError {
    let message = "invalid input syntax for type json";
    raise(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message).with_detail(error.to_string()))
}
