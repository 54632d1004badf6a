//! The functions of regular expressions, with PostgreSQL's syntax, flags and choice of match.

mod matcher;
mod syntax;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    ArrayRef, BooleanArray, Int32Array, ListBuilder, StringViewArray, StringViewBuilder,
};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;

use self::matcher::Matcher;
use self::syntax::{Flags, Pattern};
use super::arguments::{INTEGER, Row, TEXT, rows, strictly, taking};
use super::text::{invalid, text_list};
use super::{Function, define};
use crate::size;

pub const ALL: [&Function; 10] = [
    &RESPELL_REGEX,
    &LIKE,
    &COUNT,
    &POSITION,
    &SUBSTR,
    &SUBSTRING,
    &REPLACE,
    &MATCH,
    &ALL_MATCHES,
    &SPLIT,
];

/// How many compiled patterns a thread keeps. They are nearly always constants.
const KEPT: usize = 4;

thread_local! {
    static COMPILED: RefCell<VecDeque<(String, Flags, Rc<Matcher>)>> = RefCell::default();
}

/// What a row's pattern and flags ask for.
struct Search {
    matcher: Rc<Matcher>,
    is_global: bool,
}

impl Search {
    /// The pattern is the second argument.
    fn of(row: Row, flags_at: usize) -> Result<Self> {
        let letters = row.having(flags_at).map_or("", |row| row.text(flags_at));
        let flags = letters.split('g').collect::<String>();
        let (pattern, flags) = (row.text(1), Flags::read(&flags)?);
        let matcher = COMPILED.with_borrow_mut(|kept| {
            if let Some((.., known)) = kept.iter().find(|it| it.0 == pattern && it.1 == flags) {
                return Ok(known.clone());
            }
            let matcher = Rc::new(Matcher::new(pattern, flags)?);
            kept.truncate(KEPT - 1);
            kept.push_front((pattern.into(), flags, matcher.clone()));
            Result::<_>::Ok(matcher)
        })?;
        Ok(Self { matcher, is_global: letters.contains('g') })
    }

    /// For a function that has no use for the flag `g`.
    fn local(row: Row, flags_at: usize) -> Result<Rc<Matcher>> {
        if row.having(flags_at).is_some_and(|row| row.text(flags_at).contains('g')) {
            return Err(invalid("this function does not support the \"global\" option"));
        }
        Ok(Self::of(row, flags_at)?.matcher)
    }
}

/// An optional argument, which may not be below `least`.
fn parameter(row: Row, at: usize, name: &str, least: i64) -> Result<Option<usize>> {
    match row.having(at).map(|row| row.integer(at)) {
        Some(value) if value < least => {
            Err(invalid(format!("invalid value for parameter \"{name}\": {value}")))
        }
        value => Ok(value.map(|value| value as usize)),
    }
}

/// The matches from the character with this number on.
fn matches_from<'a>(
    matcher: &'a Matcher,
    text: &'a str,
    start: Option<usize>,
) -> impl Iterator<Item = Result<Range<usize>>> + 'a {
    let mut places = text.char_indices().map(|(at, _)| at).chain([text.len()]);
    places.nth(start.unwrap_or(1) - 1).into_iter().flat_map(|from| matcher.matches(text, from))
}

/// One group of one match, for the arguments `text, pattern, start, n, …, flags, group`.
fn chosen(row: Row, flags_at: usize) -> Result<Option<Range<usize>>> {
    let (start, nth) = (parameter(row, 2, "start", 1)?, parameter(row, 3, "n", 1)?);
    let group = parameter(row, flags_at + 1, "subexpr", 0)?.unwrap_or(0);
    let (matcher, text) = (Search::local(row, flags_at)?, row.text(0));
    let found = matches_from(&matcher, text, start).nth(nth.unwrap_or(1) - 1).transpose()?;
    Ok(match found {
        Some(found) if group > 0 && (group, matcher.groups) != (1, 0) => {
            matcher.groups_of(text, found)?.get(group).cloned().flatten()
        }
        whole => whole,
    })
}

/// The text of each group of a match, or of the whole if the pattern has none.
fn captured<'a>(
    matcher: &Matcher,
    text: &'a str,
    found: Range<usize>,
) -> Result<impl Iterator<Item = Option<&'a str>> + use<'a>> {
    let groups = matcher.groups_of(text, found)?.into_iter();
    Ok(groups.skip(usize::from(matcher.groups > 0)).map(|group| Some(&text[group?])))
}

/// `respell_regex(pattern, flags)` is for DataFusion's operator `~`, to which only the texts that
/// match make a difference.
pub static RESPELL_REGEX: Function = LazyLock::new(|| {
    define(
        "respell_regex",
        |types| taking(types, &[TEXT, TEXT], 2),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                Ok(Some(Pattern::read(row.text(0), Flags::read(row.text(1))?)?.respelled()))
            })
        },
    )
});

fn with_flags(types: &[DataType]) -> Option<Vec<DataType>> {
    taking(types, &[TEXT, TEXT, TEXT], 2)
}

static LIKE: Function = LazyLock::new(|| {
    define(
        "regexp_like",
        with_flags,
        |_| Ok(DataType::Boolean),
        |args, _| {
            strictly::<BooleanArray, _>(args, |row| {
                Ok(Some(Search::local(row, 2)?.is_match(row.text(0))))
            })
        },
    )
});

static COUNT: Function = LazyLock::new(|| {
    define(
        "regexp_count",
        |types| taking(types, &[TEXT, TEXT, INTEGER, TEXT], 2),
        |_| Ok(DataType::Int32),
        |args, _| {
            strictly::<Int32Array, _>(args, |row| {
                let (start, matcher) = (parameter(row, 2, "start", 1)?, Search::local(row, 3)?);
                let each = matches_from(&matcher, row.text(0), start).map(|found| found.map(|_| 1));
                each.sum::<Result<i32>>().map(Some)
            })
        },
    )
});

static POSITION: Function = LazyLock::new(|| {
    define(
        "regexp_instr",
        |types| taking(types, &[TEXT, TEXT, INTEGER, INTEGER, INTEGER, TEXT, INTEGER], 2),
        |_| Ok(DataType::Int32),
        |args, _| {
            strictly::<Int32Array, _>(args, |row| {
                let wants_end = match parameter(row, 4, "endoption", 0)? {
                    Some(2..) => return Err(invalid("invalid value for parameter \"endoption\"")),
                    option => option == Some(1),
                };
                let byte = chosen(row, 5)?.map(|it| if wants_end { it.end } else { it.start });
                Ok(Some(byte.map_or(0, |byte| row.text(0)[..byte].chars().count() as i32 + 1)))
            })
        },
    )
});

static SUBSTR: Function = LazyLock::new(|| {
    define(
        "regexp_substr",
        |types| taking(types, &[TEXT, TEXT, INTEGER, INTEGER, TEXT, INTEGER], 2),
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| {
                Ok(chosen(row, 4)?.map(|found| &row.text(0)[found]))
            })
        },
    )
});

/// `substring(text FROM pattern)`
static SUBSTRING: Function = LazyLock::new(|| {
    define(
        "regexp_substring",
        with_flags,
        |_| Ok(TEXT),
        |args, _| {
            strictly::<StringViewArray, _>(args, |row| Ok(first_match(row)?.and_then(|it| it[0])))
        },
    )
});

fn first_match(row: Row<'_>) -> Result<Option<Vec<Option<&str>>>> {
    let (matcher, text) = (Search::local(row, 2)?, row.text(0));
    let Some(found) = matcher.matches(text, 0).next() else { return Ok(None) };
    Ok(Some(captured(&matcher, text, found?)?.collect()))
}

static REPLACE: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| {
        taking(types, &[TEXT, TEXT, TEXT, TEXT], 3)
            .or_else(|| taking(types, &[TEXT, TEXT, TEXT, INTEGER, INTEGER, TEXT], 4))
    };
    define(
        "regexp_replace",
        accepts,
        |_| Ok(TEXT),
        |args, _| {
            let has_start = args.get(3).is_some_and(|arg| *arg.data_type() == INTEGER);
            let mut earlier_bytes = 0;
            strictly::<StringViewArray, _>(args, |row| {
                let replaced = replace(row, has_start, earlier_bytes)?;
                earlier_bytes += replaced.len();
                Ok(Some(replaced))
            })
        },
    )
});

fn replace(row: Row, has_start: bool, earlier_bytes: usize) -> Result<String> {
    let (start, nth) = match has_start {
        true => (parameter(row, 3, "start", 1)?, parameter(row, 4, "n", 0)?),
        false => (None, None),
    };
    let Search { matcher, is_global } = Search::of(row, if has_start { 5 } else { 3 })?;
    let (skipped, wanted) = match nth.unwrap_or(usize::from(!is_global)) {
        0 => (0, usize::MAX),
        nth => (nth - 1, 1),
    };
    let (text, replacement) = (row.text(0), row.text(2));
    let (mut replaced, mut copied) = (String::new(), 0);
    for found in matches_from(&matcher, text, start).skip(skipped).take(wanted) {
        let found = found?;
        replaced += &text[copied..found.start];
        copied = found.end;
        let (mut rest, mut groups) = (replacement, vec![]);
        while let Some((plain, escaped)) = rest.split_once('\\') {
            replaced += plain;
            let (part, length) = match escaped.bytes().next() {
                Some(digit @ b'1'..=b'9') => {
                    if groups.is_empty() {
                        groups = matcher.groups_of(text, found.clone())?;
                    }
                    let group = groups.get(usize::from(digit - b'0')).cloned().flatten();
                    (group.map_or("", |group| &text[group]), 1)
                }
                Some(b'&') => (&text[found.clone()], 1),
                next => ("\\", usize::from(next == Some(b'\\'))),
            };
            replaced += part;
            rest = &escaped[length..];
            size::check(row.at + 1, earlier_bytes + replaced.len())?;
        }
        replaced += rest;
        size::check(row.at + 1, earlier_bytes + replaced.len())?;
    }
    Ok(replaced + &text[copied..])
}

static MATCH: Function = LazyLock::new(|| {
    define(
        "regexp_match",
        with_flags,
        |_| Ok(text_list()),
        |args, _| {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            for row in rows(args) {
                lists.append_option(row.map_or(Ok(None), first_match)?);
            }
            Ok(Arc::new(lists.finish()) as ArrayRef)
        },
    )
});

/// The rows of `regexp_matches`, as a list.
static ALL_MATCHES: Function = LazyLock::new(|| {
    define(
        "regexp_all",
        with_flags,
        |_| Ok(DataType::new_list(text_list(), true)),
        |args, _| {
            let mut lists = ListBuilder::new(ListBuilder::new(StringViewBuilder::new()));
            for row in rows(args) {
                if let Some(row) = row {
                    let (Search { matcher, is_global }, text) = (Search::of(row, 2)?, row.text(0));
                    let wanted = if is_global { usize::MAX } else { 1 };
                    for found in matcher.matches(text, 0).take(wanted) {
                        lists.values().append_value(captured(&matcher, text, found?)?);
                    }
                }
                lists.append(row.is_some());
            }
            Ok(Arc::new(lists.finish()))
        },
    )
});

/// An empty match splits nothing at either end, or just after another match.
static SPLIT: Function = LazyLock::new(|| {
    define(
        "regexp_split_to_array",
        with_flags,
        |_| Ok(text_list()),
        |args, _| {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            for row in rows(args) {
                let Some(row) = row else {
                    lists.append_null();
                    continue;
                };
                let (matcher, text, mut start) = (Search::local(row, 2)?, row.text(0), 0);
                for found in matcher.matches(text, 0) {
                    let found = found?;
                    if found.end > start && found.start < text.len() {
                        lists.values().append_value(&text[start..found.start]);
                        start = found.end;
                    }
                }
                lists.append_value([Some(&text[start..])]);
            }
            Ok(Arc::new(lists.finish()))
        },
    )
});
