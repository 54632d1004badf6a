//! A plain `numeric` for other programs.
//!
//! In plans and stored tables it is a struct of one text, since each value has a scale of its own. Arrow and
//! Parquet have only decimals with one scale for a column, so that is what it leaves as.

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::{DataType, Field};
use pivotwell_protocol::{Error, Result, SqlState};

use crate::batch::cast_strictly;

/// Every program reads 128 bits, and a quotient from 0.0001 up has no more decimals.
pub const USUAL_DECIMAL: DataType = DataType::Decimal128(38, USUAL_SCALE);
pub const USUAL_SCALE: i8 = 20;
/// DuckDB, Polars and Spark read no 256 bits.
pub const WIDE_DECIMAL: DataType = DataType::Decimal256(76, 38);

/// The key in a field's metadata that says [`Rounding::Allowed`].
const MAY_BE_ROUNDED: &str = "pivotwell.may_be_rounded";

/// Whether a column's values may lose decimals when they leave. Only those that its query has
/// computed may, and never a stored one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rounding {
    Allowed,
    Refused,
}

impl Rounding {
    pub fn of(field: &Field) -> Self {
        if field.metadata().contains_key(MAY_BE_ROUNDED) { Self::Allowed } else { Self::Refused }
    }

    pub fn mark(self, mut field: Field) -> Field {
        match self {
            Self::Allowed => field.metadata_mut().insert(MAY_BE_ROUNDED.into(), String::new()),
            Self::Refused => field.metadata_mut().remove(MAY_BE_ROUNDED),
        };
        field
    }
}

pub fn plain_numeric() -> DataType {
    DataType::Struct(vec![Field::new("__numeric", DataType::Utf8, true)].into())
}

pub fn is_plain_numeric(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(fields)
        if matches!(&fields[..], [only] if only.name() == "__numeric"))
}

pub fn texts(numerics: &ArrayRef) -> Result<StringArray> {
    let texts = cast_strictly(&numerics.as_struct().flatten().1[0], &DataType::Utf8);
    Ok(texts.map_err(Error::internal)?.as_string().clone())
}

/// What counts of the digits before the point, and of those after it.
fn digits(text: &str) -> (&str, &str) {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    (whole.trim_start_matches(['-', '0']), fraction.trim_end_matches('0'))
}

/// Even where rounding is allowed, a value that would be cut to fewer than 8 digits is an error, and
/// in 256 bits to fewer than 16.
pub fn as_decimals(numerics: &ArrayRef, to: &DataType, rounding: Rounding) -> Result<ArrayRef> {
    let (&DataType::Decimal128(precision, scale) | &DataType::Decimal256(precision, scale)) = to
    else {
        return Err(Error::internal(format!("{to} is no decimal")));
    };
    let beyond = || {
        let message =
            format!("a numeric does not fit the decimal({precision}, {scale}) that it leaves as");
        Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message).with_hint(
            "Cast it to text, or to a numeric with a stated scale. Over Flight SQL, \
             SET pivotwell.arrow_numeric = decimal256 gives it more room.",
        )
    };
    let (texts, fewest) = (texts(numerics)?, if precision > 38 { 16 } else { 8 });
    if let Some(special) = texts.iter().flatten().find(|it| it.ends_with(char::is_alphabetic)) {
        let error = Error::unsupported(format!("giving the numeric {special} as Arrow or Parquet"));
        return Err(error.with_hint("Cast it to text, or to double precision."));
    }
    for (whole, fraction) in texts.iter().flatten().map(digits) {
        let kept = fraction.get(..scale as usize).filter(|kept| kept.len() < fraction.len());
        if kept.is_some() && rounding == Rounding::Refused {
            return Err(would_be_rounded(fraction.len(), precision, scale));
        }
        if whole.is_empty() && kept.is_some_and(|it| it.trim_start_matches('0').len() < fewest) {
            return Err(beyond());
        }
    }
    cast_strictly(&(std::sync::Arc::new(texts) as ArrayRef), to).map_err(|_| beyond())
}

fn would_be_rounded(decimals: usize, precision: u8, scale: i8) -> Error {
    let message = format!(
        "a numeric with {decimals} decimals would be rounded in the decimal({precision}, {scale}) \
         that it leaves as"
    );
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
        .with_detail(
            "Only a column that the query computes, such as a quotient, is rounded unasked.",
        )
        .with_hint(format!(
            "Select round(column, {scale}) to accept that. To keep every digit, cast it to text or \
             to a numeric with a stated scale, or export to CSV. Over Flight SQL, \
             SET pivotwell.arrow_numeric = decimal256 gives it 38 decimals."
        ))
}
