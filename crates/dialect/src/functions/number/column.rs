//! A column of plain `numeric`s.
//!
//! Arrow's decimals have one scale for all their values. So this, like `json`, is a struct whose one field
//! holds the text and names the type. Equal values can have different texts, and are compared by their
//! [keys](numeric_keys).
//!
//! DataFusion's planner does no arithmetic on a struct. So a plan as written has [`PROVISIONAL_NUMERIC`] in
//! its place, until typing finds the final types.

use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder, StringArray, StringBuilder,
    StructArray,
};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Decimal256Type, Field, FieldRef, Fields, Int64Type, i256,
};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, internal_err};
use num_bigint::BigInt;

use super::{Extended, Fault, Number};
use crate::functions::conversion::cast;

/// Exports have it too, and so do the files of earlier versions. So a scan makes it a plain `numeric`, unless
/// its column was declared so.
pub const PROVISIONAL_NUMERIC: DataType = DataType::Decimal128(38, 20);

const NAME: &str = "__numeric";
static FIELDS: LazyLock<Fields> =
    LazyLock::new(|| vec![Field::new(NAME, DataType::Utf8, true)].into());

pub fn plain_numeric() -> DataType {
    DataType::Struct(FIELDS.clone())
}

pub fn is_plain_numeric(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(fields) if matches!(&fields[..], [only] if only.name() == NAME))
}

/// Whether it is a `numeric`, with a stated scale or without.
pub fn is_fraction(data_type: &DataType) -> bool {
    data_type.is_decimal() || is_plain_numeric(data_type)
}

pub fn is_number(data_type: &DataType) -> bool {
    data_type.is_numeric() || is_plain_numeric(data_type)
}

/// At any depth.
pub fn holds_plain_numeric(data_type: &DataType) -> bool {
    data_type.is_nested() && provisional_type(data_type) != *data_type
}

/// The type as a plan as written has it.
pub fn provisional_type(data_type: &DataType) -> DataType {
    with_replaced(data_type, &plain_numeric(), &PROVISIONAL_NUMERIC)
}

/// The same, also for decimals of 256 bits. The planner finds no type for those and another, if they need
/// over 76 digits together.
pub fn type_as_written(data_type: &DataType) -> DataType {
    let is_long = |it: &DataType| is_plain_numeric(it) || matches!(it, DataType::Decimal256(..));
    replacing(data_type, &is_long, &PROVISIONAL_NUMERIC)
}

/// The type with `to` in the place of `from`, at any depth.
pub fn with_replaced(data_type: &DataType, from: &DataType, to: &DataType) -> DataType {
    replacing(data_type, &|it| it == from || is_plain_numeric(it) && is_plain_numeric(from), to)
}

fn replacing(
    data_type: &DataType,
    is_meant: &dyn Fn(&DataType) -> bool,
    to: &DataType,
) -> DataType {
    let inner = |it: &FieldRef| {
        Arc::new(Field::clone(it).with_data_type(replacing(it.data_type(), is_meant, to)))
    };
    match data_type {
        _ if is_meant(data_type) => to.clone(),
        DataType::List(item) => DataType::List(inner(item)),
        DataType::LargeList(item) => DataType::LargeList(inner(item)),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(inner(item), *size),
        DataType::Map(entries, is_sorted) => DataType::Map(inner(entries), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect()),
        other => other.clone(),
    }
}

fn of_texts(texts: StringArray) -> StructArray {
    let nulls = texts.nulls().cloned();
    StructArray::new(FIELDS.clone(), vec![Arc::new(texts)], nulls)
}

pub(super) fn constant(text: &str) -> ScalarValue {
    ScalarValue::Struct(of_texts(vec![text].into()).into())
}

pub fn plain_numerics(
    numbers: impl IntoIterator<Item = Result<Option<impl Into<Extended>>>>,
) -> Result<ArrayRef> {
    let numbers = numbers.into_iter();
    let mut texts = StringBuilder::with_capacity(numbers.size_hint().0, 0);
    for number in numbers {
        match number?.map(Into::into) {
            Some(number) => {
                if let Extended::Finite(number) = &number {
                    number.within_limits()?;
                }
                write!(texts, "{number}")?;
                texts.append_value("");
            }
            None => texts.append_null(),
        }
    }
    Ok(Arc::new(of_texts(texts.finish())))
}

/// The text of each value.
pub fn numeric_texts(values: &ArrayRef) -> Result<StringArray> {
    let Some(numerics) = values.as_struct_opt() else {
        return internal_err!("{} is no plain numeric", values.data_type());
    };
    Ok(cast(&numerics.flatten().1[0], &DataType::Utf8)?.as_string().clone())
}

/// Bytes that compare as the values do: the sign, the place of the first digit, and the digits in pairs up
/// to the last that is not zero. All that follows a minus is inverted. NaN is above infinity.
pub fn numeric_keys(values: &ArrayRef) -> Result<BinaryViewArray> {
    const PLACE_BIAS: i32 = 1 << 23;
    let (mut keys, mut key) = (BinaryViewBuilder::with_capacity(values.len()), Vec::new());
    for text in &numeric_texts(values)? {
        let Some(text) = text else {
            keys.append_null();
            continue;
        };
        let unsigned = text.trim_start_matches('-');
        let (Some(first), Some(last)) =
            (unsigned.find(is_significant), unsigned.rfind(is_significant))
        else {
            keys.append_value(match text {
                "-Infinity" => &[0, 0][..],
                "Infinity" => &[3],
                "NaN" => &[4],
                _ => &[1],
            });
            continue;
        };
        let point = unsigned.find('.').unwrap_or(unsigned.len());
        let place = point as i32 - first as i32 + i32::from(first > point);
        key.clear();
        key.extend((place + PLACE_BIAS).to_be_bytes());
        key[0] = 2;
        let mut digits = unsigned[first..=last].bytes().filter(u8::is_ascii_digit);
        while let Some(tens) = digits.next() {
            key.push(1 + 10 * (tens - b'0') + digits.next().map_or(0, |ones| ones - b'0'));
        }
        key.push(0);
        if unsigned.len() < text.len() {
            key.iter_mut().for_each(|byte| *byte = !*byte);
            key[0] = 0;
        }
        keys.append_value(&key);
    }
    Ok(keys.finish())
}

fn is_significant(digit: char) -> bool {
    matches!(digit, '1'..='9')
}

/// Reads a column of any exact type. One of a single row is a constant, and stands for every row.
pub struct Numbers {
    values: ArrayRef,
}

impl Numbers {
    pub fn of(values: &ArrayRef) -> Result<Self> {
        let values = match values.data_type() {
            DataType::Int64 | DataType::Decimal128(..) | DataType::Decimal256(..) => values.clone(),
            whole if whole.is_signed_integer() => cast(values, &DataType::Int64)?,
            plain if is_plain_numeric(plain) => Arc::new(numeric_texts(values)?),
            other => return internal_err!("{other} is no exact number"),
        };
        Ok(Self { values })
    }

    /// The value of a row, if it is NaN or infinite.
    pub fn special(&self, row: usize) -> Option<f64> {
        let texts = self.values.as_string_opt::<i32>()?;
        Extended::special(texts.value(row.min(texts.len() - 1)))
    }

    /// The value of a row that is not NULL.
    pub fn extended(&self, row: usize) -> Result<Extended> {
        self.special(row).map_or_else(|| self.get(row).map(Into::into), |it| Ok(it.into()))
    }

    /// The same, where only a finite one will do.
    pub fn get(&self, row: usize) -> Result<Number> {
        let (values, row) = (&self.values, row.min(self.values.len() - 1));
        let digits = match values.data_type() {
            DataType::Int64 => values.as_primitive::<Int64Type>().value(row).into(),
            DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().value(row).into(),
            DataType::Decimal256(..) => {
                let digits: i256 = values.as_primitive::<Decimal256Type>().value(row);
                BigInt::from_signed_bytes_le(&digits.to_le_bytes())
            }
            _ if self.special(row).is_some() => return Err(Fault::Special.into()),
            _ => {
                let read = Number::parse(values.as_string::<i32>().value(row));
                return Ok(read.ok_or_else(|| exec_datafusion_err!("a numeric is malformed"))??);
            }
        };
        Ok(Number::stored(digits, values.data_type()))
    }
}
