//! Makes JSON of SQL's values, with the spaces that PostgreSQL puts in it. `syntax/json.rs` calls these.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::ScalarUDF;
use itertools::Itertools;
use pivotwell_protocol::{Error, SqlState};

use super::{Json, as_text, documents, json_texts, kind, parse, quoted};
use crate::error::raise;
use crate::functions::arguments::{TEXT, failure, strictly};
use crate::functions::arrays::{as_list, item_type, positions};
use crate::functions::printing::{is_row, print, text_at};
use crate::functions::{Definition, Function, Kernel, as_given, converted, define, is_number};

pub const ALL: [&Function; 5] = [&JSON_OF, &OF_GROUP, &ARRAY, &OBJECT, &MERGED];

/// `to_json`.
pub static JSON_OF: Function = LazyLock::new(|| {
    define("__json_of", as_given, json, |args, to| documents(spelled(&args[0])?, to))
});

/// `json_agg`, from the list of a group's values.
static OF_GROUP: Function = LazyLock::new(|| {
    define("__json_of_group", as_given, json, |args, to| {
        let is_composite =
            |it: &DataType| it.is_nested() && Json::of(it).is_none() && !is_number(it);
        let breaks_lines = item_type(args[0].data_type()).is_some_and(is_composite);
        documents(arrays(&args[0], if breaks_lines { ", \n " } else { ", " })?, to)
    })
});

/// `json_build_array`, of documents.
static ARRAY: Function = LazyLock::new(|| {
    taking_nulls("__json_array", |args, to| {
        each_row(args, to, |values| {
            Ok(format!("[{}]", values.iter().map(|it| it.unwrap_or("null")).join(", ")))
        })
    })
});

/// `json_build_object`, of documents.
static OBJECT: Function = LazyLock::new(|| {
    taking_nulls("__json_object", |args, to| {
        each_row(args, to, |values| {
            let members = values
                .iter()
                .tuples()
                .map(|(key, value)| Ok(format!("{} : {}", as_key(*key)?, value.unwrap_or("null"))));
            Ok(format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(", ")))
        })
    })
});

/// `json_object_agg`, from a list of objects of one member each.
static MERGED: Function = LazyLock::new(|| {
    define("__json_merged", as_given, json, |args, to| {
        let lists = as_list(&args[0])?;
        let objects = json_texts(lists.values())?;
        let member = |at| text_at(&objects, at)?.strip_prefix('{')?.strip_suffix('}');
        let merged = strictly::<StringViewArray, _>(args, |row| {
            Ok(Some(format!("{{ {} }}", positions(&lists, row.at).filter_map(member).join(", "))))
        });
        documents(merged?, to)
    })
});

fn json(_: &[DataType]) -> Result<DataType> {
    Ok(Json::Text.data_type())
}

fn taking_nulls(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    Definition { is_strict: false, ..Definition::new(name, as_given, json, kernel) }.build()
}

fn each_row(
    args: &[ArrayRef],
    to: &DataType,
    build: impl Fn(&[Option<&str>]) -> Result<String>,
) -> Result<ArrayRef> {
    let texts: Vec<_> = args.iter().map(json_texts).try_collect()?;
    let built = (0..args[0].len())
        .map(|row| build(&texts.iter().map(|it| text_at(it, row)).collect_vec()).map(Some));
    documents(Arc::new(built.collect::<Result<StringViewArray>>()?), to)
}

fn as_key(document: Option<&str>) -> Result<String> {
    let key = parse(document.unwrap_or("null"))?;
    match (kind(key), as_text(key)?) {
        ("string" | "number" | "boolean", Some(text)) => Ok(quoted(&text)),
        (other, _) => {
            let message = format!("the key of a JSON object must be a scalar, and is {other}");
            Err(failure(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}

/// The JSON text of each value, or NULL.
fn spelled(values: &ArrayRef) -> Result<ArrayRef> {
    let of_printed = |spell: &dyn Fn(&str) -> String| {
        strictly::<StringViewArray, _>(&[print(values)?], |row| Ok(Some(spell(row.text(0)))))
    };
    match values.data_type() {
        DataType::Null | DataType::Boolean => converted(values, &TEXT),
        DataType::Dictionary(_, plain) => spelled(&converted(values, plain)?),
        document if Json::of(document).is_some() => json_texts(values),
        // JSON has no NaN and no infinity.
        number if is_number(number) => {
            of_printed(&|text| if text.contains(['N', 'I']) { quoted(text) } else { text.into() })
        }
        DataType::Timestamp(_, zone) => of_printed(&|text| quoted(&iso_8601(text, zone.is_some()))),
        list if item_type(list).is_some() => arrays(values, ","),
        DataType::Struct(_) => objects(values),
        DataType::Map(..) => Err(raise(Error::unsupported("making JSON of a map"))),
        _ => of_printed(&quoted),
    }
}

/// A printed timestamp, with a `T`, and with the minutes of its offset.
fn iso_8601(printed: &str, has_offset: bool) -> String {
    let (moment, era) = printed.strip_suffix(" BC").map_or((printed, ""), |it| (it, " BC"));
    let has_only_hours = has_offset && matches!(moment.as_bytes(), [.., b'+' | b'-', _, _]);
    format!("{}{}{era}", moment.replacen(' ', "T", 1), if has_only_hours { ":00" } else { "" })
}

fn arrays(values: &ArrayRef, separator: &str) -> Result<ArrayRef> {
    let lists = as_list(values)?;
    let items = spelled(lists.values())?;
    strictly::<StringViewArray, _>(std::slice::from_ref(values), |row| {
        let mut array = String::from("[");
        for (before, at) in positions(&lists, row.at).enumerate() {
            let item = text_at(&items, at);
            if before > 0 {
                // PostgreSQL begins no line with a NULL.
                array += if item.is_some() { separator } else { separator.trim_end_matches("\n ") };
            }
            array += item.unwrap_or("null");
        }
        Ok(Some(array + "]"))
    })
}

fn objects(values: &ArrayRef) -> Result<ArrayRef> {
    let records = values.as_struct();
    let name = |(own, number): (&str, usize)| match is_row(values.data_type()) {
        true => format!("\"f{number}\""),
        false => quoted(own),
    };
    let names = records.column_names().into_iter().zip(1..).map(name).collect_vec();
    let fields: Vec<_> = records.columns().iter().map(spelled).try_collect()?;
    strictly::<StringViewArray, _>(std::slice::from_ref(values), |row| {
        let member = |(name, field)| format!("{name}:{}", text_at(field, row.at).unwrap_or("null"));
        Ok(Some(format!("{{{}}}", names.iter().zip(&fields).map(member).join(","))))
    })
}
