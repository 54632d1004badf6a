//! PostgreSQL's arrays, on Arrow's lists.
//!
//! Typing gives the lists and items that a function compares one item type. They are then compared
//! by their [`order_keys`].

use std::cmp::Ordering;
use std::collections::HashSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, Int32Array, Int32Builder, ListArray,
    ListBuilder, MapArray, StringViewArray, StringViewBuilder, StructArray, UInt64Array,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::{Result, plan_err};
use pivotwell_protocol::SqlState;

use super::arguments::{INTEGER, TEXT, failure, rows, strictly, taking};
use super::conversion::cast;
use super::order::order_keys;
use super::padded::without_spaces;
use super::printing::{is_space, print, text_at};
use super::text::text_list;
use super::{Definition, Function, Kernel, Returns, as_given, cast_like, converted, define};

pub const ALL: [&Function; 13] = [
    &READ_ARRAY,
    &CAST_ITEMS,
    &ITEM,
    &SLICE,
    &TRIM,
    &EXTENTS,
    &JOIN,
    &ANY_ITEM,
    &POSITIONS,
    &FIRST_POSITION,
    &REPLACE,
    &REPLACE_CHARACTERS,
    &INCLUDES,
];

pub fn item_field(list: &DataType) -> Result<&FieldRef> {
    match list {
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            Ok(item)
        }
        other => plan_err!("no function matches {other}, where an array is expected"),
    }
}

pub fn item_type(list: &DataType) -> Option<&DataType> {
    let is_list =
        matches!(list, DataType::List(_) | DataType::LargeList(_) | DataType::FixedSizeList(..));
    is_list.then(|| item_field(list).ok()).flatten().map(|item| item.data_type())
}

/// A list array that holds no items but those of its own rows.
pub fn as_list(lists: &ArrayRef) -> Result<ListArray> {
    let item = item_field(lists.data_type())?.clone();
    let lists = cast(lists, &DataType::List(item.clone()))?;
    let lists = lists.as_list::<i32>();
    let used = (lists.offsets()[lists.len()] - lists.offsets()[0]) as usize;
    let hides_items = |at| lists.is_null(at) && lists.value_length(at) > 0;
    if used == lists.values().len() && !(0..lists.len()).any(hides_items) {
        return Ok(lists.clone());
    }
    gather(lists.values(), item, (0..lists.len()).map(|at| Ok(known(lists, at))))
}

/// Each row's items in one list, however deep they were nested.
pub fn flattened(lists: &ArrayRef) -> Result<ArrayRef> {
    let outer = as_list(lists)?;
    if item_type(outer.values().data_type()).is_none() {
        return Ok(lists.clone());
    }
    let inner = as_list(outer.values())?;
    let offsets = outer.offsets().iter().map(|at| inner.offsets()[*at as usize]).collect();
    let (item, _, items, _) = inner.into_parts();
    let joined =
        ListArray::try_new(item, OffsetBuffer::new(offsets), items, outer.nulls().cloned());
    flattened(&(Arc::new(joined?) as ArrayRef))
}

/// Where a row's items are among the values.
pub fn positions(lists: &ListArray, row: usize) -> Range<usize> {
    lists.offsets()[row] as usize..lists.offsets()[row + 1] as usize
}

fn known(lists: &ListArray, row: usize) -> Option<Range<usize>> {
    lists.is_valid(row).then(|| positions(lists, row))
}

/// For each row, a list of the values at some positions.
fn gather<P: IntoIterator<Item = usize>>(
    values: &ArrayRef,
    item: FieldRef,
    rows: impl Iterator<Item = Result<Option<P>>>,
) -> Result<ListArray> {
    let (mut taken, mut lengths, mut known) = (vec![], vec![], vec![]);
    for row in rows {
        let (row, before) = (row?, taken.len());
        known.push(row.is_some());
        taken.extend(row.into_iter().flatten().map(|at| at as u64));
        lengths.push(taken.len() - before);
    }
    let values = take(values, &UInt64Array::from(taken), None)?;
    Ok(ListArray::try_new(item, OffsetBuffer::from_lengths(lengths), values, Some(known.into()))?)
}

/// Takes a list, and then arguments of the `other` types.
fn with_list(types: &[DataType], others: &[DataType], required: usize) -> Option<Vec<DataType>> {
    let (list, rest) = types.split_first()?;
    let list = DataType::List(item_field(list).ok()?.clone());
    Some([vec![list], taking(rest, others, required)?].concat())
}

fn same_list(types: &[DataType]) -> Result<DataType> {
    Ok(types[0].clone())
}

/// One whose result need not be NULL where an argument is.
fn lenient(name: &'static str, returns: Returns, kernel: Kernel) -> Arc<super::ScalarUDF> {
    Definition { is_strict: false, ..Definition::new(name, as_given, returns, kernel) }.build()
}

/// Reads an array of one dimension, such as `{1,NULL,"a \"b\""}`.
pub fn array_items(text: &str) -> Option<Vec<Option<String>>> {
    let inside = text.trim_matches(is_space).strip_prefix('{')?.strip_suffix('}')?;
    let (mut items, mut rest) = (vec![], inside.trim_start_matches(is_space));
    while !rest.is_empty() {
        let is_quoted = rest.starts_with('"');
        let mut characters = rest[usize::from(is_quoted)..].chars();
        let (mut item, mut escaped_length) = (String::new(), 0);
        loop {
            rest = characters.as_str();
            match (characters.next(), is_quoted) {
                (Some('\\'), _) => {
                    item.push(characters.next()?);
                    escaped_length = item.len();
                }
                (Some('"'), true) => break rest = characters.as_str().trim_start_matches(is_space),
                (None | Some(','), false) => {
                    break item.truncate(item.trim_end_matches(is_space).len().max(escaped_length));
                }
                (None, true) | (Some('"' | '{' | '}'), false) => return None,
                (Some(other), _) => item.push(other),
            }
        }
        let is_bare = !is_quoted && escaped_length == 0;
        if is_bare && item.is_empty() {
            return None;
        }
        items.push((!is_bare || !item.eq_ignore_ascii_case("null")).then_some(item));
        if !rest.is_empty() {
            rest = Some(rest.strip_prefix(',')?.trim_start_matches(is_space))
                .filter(|it| !it.is_empty())?;
        }
    }
    Some(items)
}

pub fn read_items(text: &str) -> Result<Vec<Option<String>>> {
    array_items(text).ok_or_else(|| {
        let start = text.trim_start();
        let is_nested = start.strip_prefix('{').is_some_and(|it| it.trim_start().starts_with('{'));
        match is_nested || start.starts_with('[') && start.contains("]=") {
            true => failure(
                SqlState::FEATURE_NOT_SUPPORTED,
                "only an array of one dimension, without bounds, can be read from text",
            ),
            false => failure(
                SqlState::INVALID_TEXT_REPRESENTATION,
                format!("malformed array literal: \"{text}\""),
            ),
        }
    })
}

pub static READ_ARRAY: Function = LazyLock::new(|| {
    define(
        "read_array",
        |types| taking(types, &[TEXT], 1),
        |_| Ok(text_list()),
        |args, _| {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            for row in rows(args) {
                lists.append_option(row.map(|row| read_items(row.text(0))).transpose()?);
            }
            Ok(Arc::new(lists.finish()))
        },
    )
});

/// `cast_items(list, like)` casts each item as it would be alone, or each part of a struct or a map.
pub static CAST_ITEMS: Function = LazyLock::new(|| {
    cast_like("cast_items", |args, to| {
        if let (Some(own), DataType::Struct(fields)) = (args[0].as_struct_opt(), to) {
            let (_, parts) = own.flatten();
            let convert = |(at, field): (usize, &FieldRef)| {
                let by_name = own.fields().find(field.name()).map(|found| found.0);
                match parts.get(by_name.unwrap_or(at)).filter(|_| parts.len() == fields.len()) {
                    Some(part) => converted(part, field.data_type()),
                    None => Err(failure(SqlState::CANNOT_COERCE, "the structs have other fields")),
                }
            };
            let parts = fields.iter().enumerate().map(convert).collect::<Result<_>>()?;
            return Ok(Arc::new(StructArray::try_new(
                fields.clone(),
                parts,
                own.nulls().cloned(),
            )?));
        }
        if let (Some(own), DataType::Map(entry, is_sorted)) = (args[0].as_map_opt(), to) {
            let (_, offsets, entries, nulls, _) = own.clone().into_parts();
            let entries = converted(&(Arc::new(entries) as ArrayRef), entry.data_type())?;
            let entries = entries.as_struct().clone();
            return Ok(Arc::new(MapArray::try_new(
                entry.clone(),
                offsets,
                entries,
                nulls,
                *is_sorted,
            )?));
        }
        let ((_, offsets, items, nulls), item) = (as_list(&args[0])?.into_parts(), item_field(to)?);
        let items = converted(&items, item.data_type())?;
        cast(&(Arc::new(ListArray::try_new(item.clone(), offsets, items, nulls)?) as ArrayRef), to)
    })
});

/// `list[index]`. Items count from 1, and there are none before that.
pub static ITEM: Function = LazyLock::new(|| {
    define(
        "array_item",
        |types| with_list(types, &[INTEGER], 1),
        |types| Ok(item_field(&types[0])?.data_type().clone()),
        |args, _| {
            let lists = args[0].as_list::<i32>();
            let found = strictly::<UInt64Array, _>(args, |row| {
                let skipped = usize::try_from(row.integer(1).saturating_sub(1)).ok();
                Ok(skipped.and_then(|it| positions(lists, row.at).nth(it)).map(|at| at as u64))
            });
            Ok(take(lists.values(), &found?, None)?)
        },
    )
});

/// `list[first:last]`
pub static SLICE: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| with_list(types, &[INTEGER, INTEGER], 2);
    define("array_part", accepts, same_list, |args, to| {
        let lists = args[0].as_list::<i32>();
        let parts = rows(args).map(|row| {
            Ok(row.map(|row| {
                let (first, last) =
                    (row.integer(1).max(1) as usize, row.integer(2).max(0) as usize);
                positions(lists, row.at).take(last).skip(first - 1)
            }))
        });
        Ok(Arc::new(gather(lists.values(), item_field(to)?.clone(), parts)?))
    })
});

static TRIM: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| with_list(types, &[INTEGER], 1);
    define("trim_array", accepts, same_list, |args, to| {
        let lists = args[0].as_list::<i32>();
        let parts = rows(args).map(|row| {
            let Some(row) = row else { return Ok(None) };
            let (all, trimmed) = (positions(lists, row.at), usize::try_from(row.integer(1)));
            match trimmed.ok().and_then(|trimmed| all.len().checked_sub(trimmed)) {
                Some(kept) => Ok(Some(all.take(kept))),
                None => Err(failure(
                    SqlState::ARRAY_SUBSCRIPT_ERROR,
                    format!("number of elements to trim must be between 0 and {}", all.len()),
                )),
            }
        });
        Ok(Arc::new(gather(lists.values(), item_field(to)?.clone(), parts)?))
    })
});

fn integer_list(_: &[DataType]) -> Result<DataType> {
    Ok(DataType::new_list(DataType::Int32, true))
}

/// The length of each dimension. An empty array has no dimensions, which is NULL.
static EXTENTS: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| with_list(types, &[], 0);
    define("array_extents", accepts, integer_list, |args, _| Ok(extents(args[0].as_list())))
});

pub fn extents(lists: &ListArray) -> ArrayRef {
    let mut extents = ListBuilder::new(Int32Builder::new());
    for list in lists.iter() {
        let first = |items: &ArrayRef| items.as_list_opt::<i32>()?.iter().next().flatten();
        let lengths = std::iter::successors(list, first).map(|items| Some(items.len() as i32));
        let lengths: Vec<_> = lengths.collect();
        extents.append_option(Some(lengths).filter(|it| !it.is_empty() && !it.contains(&Some(0))));
    }
    Arc::new(extents.finish())
}

/// `array_to_string`
pub static JOIN: Function = LazyLock::new(|| {
    let kernel: Kernel = |args, _| {
        let mut levels = vec![as_list(&args[0])?];
        while let Some(items) = levels.last().map(ListArray::values)
            && item_type(items.data_type()).is_some()
        {
            levels.push(as_list(items)?);
        }
        let texts = print(levels[levels.len() - 1].values())?;
        strictly::<StringViewArray, _>(&args[..2], |row| {
            let inner = |outer: Range<usize>, lists: &ListArray| {
                lists.offsets()[outer.start] as usize..lists.offsets()[outer.end] as usize
            };
            let for_null = args.get(2).and_then(|texts| text_at(texts, row.at));
            let items = levels.iter().fold(row.at..row.at + 1, inner);
            let items: Vec<_> = items.filter_map(|at| text_at(&texts, at).or(for_null)).collect();
            crate::size::check(1, items.len() * row.text(1).len())?;
            Ok(Some(items.join(row.text(1))))
        })
    };
    let accepts = |types: &[DataType]| with_list(types, &[TEXT, TEXT], 1);
    let definition = Definition::new("array_text", accepts, |_| Ok(TEXT), kernel);
    Definition { is_strict: false, ..definition }.build()
});

/// Lists, with a key for each of their items.
struct Keyed {
    lists: ListArray,
    keys: BinaryViewArray,
}

impl Keyed {
    fn new(lists: &ArrayRef) -> Result<Self> {
        let lists = as_list(lists)?;
        Ok(Self { keys: order_keys(lists.values())?, lists })
    }

    fn key(&self, at: usize) -> Option<&[u8]> {
        self.keys.is_valid(at).then(|| self.keys.value(at))
    }

    fn row(&self, row: usize) -> Option<impl Iterator<Item = Option<&[u8]>>> {
        Some(known(&self.lists, row)?.map(|at| self.key(at)))
    }
}

/// `any_item(list, value, operator)` is `value operator ANY (list)`.
pub static ANY_ITEM: Function = LazyLock::new(|| {
    lenient(
        "any_item",
        |_| Ok(DataType::Boolean),
        |args, _| {
            let (lists, values) = (Keyed::new(&args[0])?, order_keys(argument(args, 1)?)?);
            let operators = cast(argument(args, 2)?, &TEXT)?;
            let any = values.iter().enumerate().map(|(row, value)| {
                let operator = text_at(&operators, row)?;
                let holds = |item: Option<&[u8]>| {
                    Some(operator.contains(match value?.cmp(item?) {
                        Ordering::Less => '<',
                        Ordering::Equal => '=',
                        Ordering::Greater => '>',
                    }))
                };
                let mut any = Some(false);
                for outcome in lists.row(row)?.map(holds) {
                    match outcome {
                        Some(true) => return outcome,
                        Some(false) => {}
                        None => any = None,
                    }
                }
                any
            });
            Ok(Arc::new(any.collect::<BooleanArray>()))
        },
    )
});

/// These functions can also be called by their own names, with any arguments.
fn argument(args: &[ArrayRef], at: usize) -> Result<&ArrayRef> {
    args.get(at)
        .ok_or_else(|| failure(SqlState::UNDEFINED_FUNCTION, "the function takes more arguments"))
}

/// For each row of `list, value`, where the value is in the list. NULL is found too.
fn found(args: &[ArrayRef]) -> Result<Vec<Option<Vec<i32>>>> {
    let (lists, values) = (Keyed::new(&args[0])?, order_keys(argument(args, 1)?)?);
    let rows = values.iter().enumerate().map(|(row, value)| {
        Some(lists.row(row)?.zip(1..).filter(|(item, _)| *item == value).map(|it| it.1).collect())
    });
    Ok(rows.collect())
}

/// `array_positions`
static POSITIONS: Function = LazyLock::new(|| {
    lenient("item_positions", integer_list, |args, _| {
        let mut lists = ListBuilder::new(Int32Builder::new());
        lists.extend(found(args)?.into_iter().map(|row| Some(row?.into_iter().map(Some))));
        Ok(Arc::new(lists.finish()))
    })
});

/// `array_position(list, value, start)`
static FIRST_POSITION: Function = LazyLock::new(|| {
    lenient(
        "item_position",
        |types| match taking(types.get(2..).unwrap_or_default(), &[INTEGER], 1) {
            Some(_) => Ok(DataType::Int32),
            None => plan_err!("no function matches the arguments of array_position"),
        },
        |args, _| {
            let (lists, starts) = (as_list(&args[0])?, cast(&args[2], &INTEGER)?);
            let rows = found(args)?.into_iter().zip(starts.as_primitive::<Int64Type>());
            let firsts = rows.enumerate().map(|(row, (found, start))| match (found, start) {
                (Some(found), Some(start)) => {
                    Ok(found.into_iter().find(|at| i64::from(*at) >= start))
                }
                (Some(found), None)
                    if !found.is_empty()
                        || args[1].is_valid(row) && lists.value_length(row) > 0 =>
                {
                    let message = "initial position must not be null";
                    Err(failure(SqlState::NULL_VALUE_NOT_ALLOWED, message))
                }
                _ => Ok(None),
            });
            Ok(Arc::new(firsts.collect::<Result<Int32Array>>()?))
        },
    )
});

/// `array_replace`, or without a third argument `array_remove`.
static REPLACE: Function =
    LazyLock::new(|| lenient("replace_items", same_list, |args, to| replace(args, &args[0], to)));

/// The same for an array of `char(n)`, whose items keep their spaces and are compared without.
pub static REPLACE_CHARACTERS: Function = LazyLock::new(|| {
    lenient("__replace_characters", same_list, |args, to| {
        replace(args, &without_spaces(&args[0])?, to)
    })
});

/// `compared` are the lists of the first argument, as their items are compared.
fn replace(args: &[ArrayRef], compared: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let (keyed, unwanted) = (&Keyed::new(compared)?, order_keys(argument(args, 1)?)?);
    let (_, _, items, _) = as_list(&args[0])?.into_parts();
    let values = match args.get(2) {
        Some(replacements) => concat(&[&items, replacements])?,
        None => items.clone(),
    };
    let rows = unwanted.iter().enumerate().map(|(row, unwanted)| {
        let replacement = args.get(2).map(|_| items.len() + row);
        let kept = move |at| if keyed.key(at) == unwanted { replacement } else { Some(at) };
        Ok(known(&keyed.lists, row).map(|all| all.filter_map(kept)))
    });
    cast(&(Arc::new(gather(&values, item_field(to)?.clone(), rows)?) as ArrayRef), to)
}

/// `||` of two arrays, until typing has given each its type. It is in no finished plan.
pub static CONCATENATION: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| Ok(types[usize::from(types[0].is_null())].clone());
    lenient("array_concat", returns, |_, _| plan_err!("arrays have not been typed"))
});

/// `@>`, which takes no notice of dimensions. No array includes NULL.
pub static INCLUDES: Function = LazyLock::new(|| {
    define("array_includes", two_arrays, |_| Ok(DataType::Boolean), |args, _| has_items(args, true))
});

fn two_arrays(types: &[DataType]) -> Option<Vec<DataType>> {
    as_given(types).filter(|types| types.len() == 2)
}

/// Whether the first array has all of the second's items, or any.
fn has_items(args: &[ArrayRef], needs_all: bool) -> Result<ArrayRef> {
    let lists = Keyed::new(&flattened(&args[0])?)?;
    let wanted = Keyed::new(&flattened(argument(args, 1)?)?)?;
    let each = (0..args[0].len()).map(|row| {
        let items: HashSet<_> = lists.row(row)?.flatten().collect();
        let mut found = wanted.row(row)?.map(|item| item.is_some_and(|it| items.contains(it)));
        Some(if needs_all { found.all(|it| it) } else { found.any(|it| it) })
    });
    Ok(Arc::new(each.collect::<BooleanArray>()))
}

/// `&&`.
pub static OVERLAPS: Function = LazyLock::new(|| {
    define(
        "array_overlaps",
        two_arrays,
        |_| Ok(DataType::Boolean),
        |args, _| has_items(args, false),
    )
});

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quoted_null_is_text() {
        let items = [Some("a b"), None, Some("NULL"), Some(""), Some("\",")];
        let items = items.map(|item| item.map(String::from)).to_vec();
        assert_eq!(array_items(r#"{a b, NULL,"NULL","","\","}"#), Some(items));
        assert_eq!(array_items("{}"), Some(Vec::new()));
        assert_eq!(array_items(r#"{"a}"#), None);
    }
}
