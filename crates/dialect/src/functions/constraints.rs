//! What a write calls on each row, to keep a stored table's constraints.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, AsArray, BooleanArray, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::{Result, plan_err};
use pivotwell_protocol::{Error, SqlState};

use super::decimal::{Fault, Rounding};
use super::numeric::numbers;
use super::{
    Definition, Function, Numbers, TEXT, cast_like, define, failure, plain_numeric, print,
    prints_differently, to_number,
};
use crate::error::raise;

pub const ALL: [&Function; 8] = [
    &FIT_DIGITS,
    &FIT_LENGTH,
    &FIT_SCALE,
    &CHECK_CHANGE,
    &CHECK_POLICY,
    &CHECK_ROW,
    &CHECK_UNIQUE,
    &super::partition::ICEBERG_PARTITION,
];

/// `__fit_length(text, characters)` is the text. Only spaces may be cut off to make it fit.
pub static FIT_LENGTH: Function = LazyLock::new(|| {
    define(
        "__fit_length",
        |_| Some(vec![TEXT, DataType::Int64]),
        |_| Ok(TEXT),
        |args, _| {
            let rows = args[0].as_string_view().iter().zip(args[1].as_primitive::<Int64Type>());
            let fitted = rows.map(|(text, most)| {
                let Some((text, most)) = text.zip(most) else { return Ok(None) };
                let end = text.char_indices().nth(most as usize).map_or(text.len(), |(at, _)| at);
                if text[end..].bytes().all(|byte| byte == b' ') {
                    return Ok(Some(&text[..end]));
                }
                let message = format!("value too long for type character varying({most})");
                Err(failure(SqlState::STRING_DATA_RIGHT_TRUNCATION, message))
            });
            Ok(Arc::new(fitted.collect::<Result<StringViewArray>>()?))
        },
    )
});

/// `__fit_digits(number, precision, scale)` is the cast to a `numeric(p, s)` that is no decimal of Arrow's.
pub static FIT_DIGITS: Function = LazyLock::new(|| {
    define(
        "__fit_digits",
        |types| Some(vec![types.first()?.clone(), DataType::Int64, DataType::Int64]),
        |_| Ok(plain_numeric()),
        |args, to| {
            let exact = [to_number(&args[0], to)?, args[1].clone(), args[2].clone()];
            numbers(
                &exact,
                to,
                |[value, precision, scale]| {
                    let [precision, scale] =
                        [precision, scale].map(|it| i32::try_from(it.digits).unwrap_or(0));
                    let value = value.rounded(scale, Rounding::HalfAwayFromZero);
                    let fits = value.is_zero() || value.length() - value.scale <= precision - scale;
                    if fits { Ok(value) } else { Err(Fault::Overflow) }
                },
                |it| {
                    if it[0].likeness().is_nan() { Ok(it[0].clone()) } else { Err(Fault::Overflow) }
                },
            )
        },
    )
});

/// `__fit_scale(number, like)` is the cast to the decimal type of `like`, and fails where that would
/// round. It is for the computed columns of earlier versions.
pub static FIT_SCALE: Function = LazyLock::new(|| {
    cast_like("__fit_scale", |args, to| {
        let &DataType::Decimal128(_, scale) = to else { return plan_err!("{to} has no scale") };
        let (given, stored) = (&args[0], to_number(&args[0], to)?);
        let (exact, scale) = (Numbers::of(&to_number(given, &plain_numeric())?)?, i32::from(scale));
        let mut all_fit = true;
        for row in (0..stored.len()).filter(|row| stored.is_valid(*row)) {
            all_fit &= exact.get(row)?.trimmed().scale <= scale;
        }
        if all_fit {
            return Ok(stored);
        }
        let message =
            format!("a value has more than the {scale} decimals that its column can hold");
        Err(raise(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message).with_hint(
            "Round the value, or create the column as a numeric with the scale that it needs.",
        )))
    })
});

/// `__check_change(is_ambiguous, message)` is true, or fails with 21000 for a change that is ambiguous.
pub static CHECK_CHANGE: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__check_change",
        |_| Some(vec![DataType::Boolean, TEXT]),
        |_| Ok(DataType::Boolean),
        |args, _| match args[0].as_boolean().iter().position(|it| it == Some(true)) {
            Some(row) => {
                let message = args[1].as_string_view().value(row);
                Err(failure(SqlState::CARDINALITY_VIOLATION, message.to_owned()))
            }
            None => Ok(Arc::new(BooleanArray::from(vec![true; args[0].len()]))),
        },
    );
    Definition { is_strict: false, ..definition }.build()
});

/// `__check_row(value, holds, message)` is the value, or fails with 23514 for a row in which a `CHECK` is false.
/// As a filter it could be moved to rows that are never written.
pub static CHECK_ROW: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__check_row",
        |types| Some(vec![types.first()?.clone(), DataType::Boolean, TEXT]),
        |types| Ok(types[0].clone()),
        |args, _| match args[1].as_boolean().iter().position(|it| it == Some(false)) {
            Some(row) => {
                Err(failure(SqlState::CHECK_VIOLATION, args[2].as_string_view().value(row)))
            }
            None => Ok(args[0].clone()),
        },
    );
    Definition { is_strict: false, ..definition }.build()
});

/// `__check_policy(value, passes)` is the value, or fails with 42501 for a row that does not pass.
pub static CHECK_POLICY: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__check_policy",
        |types| Some(vec![types.first()?.clone(), DataType::Boolean]),
        |types| Ok(types[0].clone()),
        |args, _| match args[1].as_boolean().true_count() == args[1].len() {
            true => Ok(args[0].clone()),
            false => {
                Err(failure(SqlState::INSUFFICIENT_PRIVILEGE, crate::barrier::POLICY_VIOLATION))
            }
        },
    );
    Definition { is_strict: false, ..definition }.build()
});

/// `__check_unique(is_repeated, columns, key, …)` is true, or fails for a key that is repeated and has
/// no NULL.
pub static CHECK_UNIQUE: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__check_unique",
        |types| Some([&[DataType::Boolean, TEXT], types.get(2..)?].concat()),
        |_| Ok(DataType::Boolean),
        |args, _| {
            let (repeats, key) = (args[0].as_boolean(), &args[2..]);
            let is_whole = |row: &usize| key.iter().all(|part| part.is_valid(*row));
            let Some(row) = repeats.values().set_indices().find(is_whole) else {
                return Ok(Arc::new(BooleanArray::from(vec![true; repeats.len()])));
            };
            let shown = |part| match prints_differently(Array::data_type(part)) {
                true => Ok(array_value_to_string(&print(part)?, row)?),
                false => Ok(array_value_to_string(part, row)?),
            };
            let values = key.iter().map(shown).collect::<Result<Vec<_>>>()?.join(", ");
            let columns = args[1].as_string_view().value(row);
            let message =
                format!("duplicate key value violates unique constraint: ({columns})=({values})");
            Err(failure(SqlState::UNIQUE_VIOLATION, message))
        },
    );
    Definition { is_strict: false, ..definition }.build()
});
