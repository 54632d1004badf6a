//! Makes the [`Span`]s by which the planner leaves row groups out of a scan: of footers, of
//! constants and of arrays. Only types whose order is the same in SQL and in Parquet have them.

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator};
use datafusion::logical_expr::Accumulator;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::ParquetMetaData;
use pivotwell_protocol::{Span, Zone, ZoneKey};
use xxhash_rust::xxh3::xxh3_64;

/// The coordinator keeps bounds for every file, so a wide table's later columns go without.
pub const MOST_COLUMNS: usize = 32;

pub fn key(name: &str, data_type: &DataType) -> Option<ZoneKey> {
    let kind = match data_type {
        it if it.is_string() => "text".to_owned(),
        it if has_ordinals(it) => it.to_string(),
        _ => return None,
    };
    Some(ZoneKey(xxh3_64(format!("{kind} {name}").as_bytes())))
}

fn has_ordinals(data_type: &DataType) -> bool {
    use DataType::{Date32, Decimal128, Timestamp};
    data_type.is_integer()
        || data_type.is_string()
        || matches!(data_type, Date32 | Timestamp(..) | Decimal128(..))
}

/// Comparable only among values of one type. NULL has none.
pub fn ordinal(value: &ScalarValue) -> Option<u128> {
    use ScalarValue as V;
    let number: i128 = match value {
        V::Int8(it) => (*it)?.into(),
        V::Int16(it) => (*it)?.into(),
        V::Int32(it) | V::Date32(it) => (*it)?.into(),
        V::Int64(it)
        | V::TimestampSecond(it, _)
        | V::TimestampMillisecond(it, _)
        | V::TimestampMicrosecond(it, _)
        | V::TimestampNanosecond(it, _) => (*it)?.into(),
        V::UInt8(it) => (*it)?.into(),
        V::UInt16(it) => (*it)?.into(),
        V::UInt32(it) => (*it)?.into(),
        V::UInt64(it) => (*it)?.into(),
        V::Decimal128(it, ..) => (*it)?,
        V::Utf8(it) | V::LargeUtf8(it) | V::Utf8View(it) => {
            return Some(ordinal_of_text(it.as_ref()?));
        }
        _ => return None,
    };
    Some(ordinal_of_number(number))
}

#[inline]
pub fn ordinal_of_number(number: i128) -> u128 {
    number.cast_unsigned() ^ (1 << 127)
}

#[inline]
pub fn ordinal_of_text(text: &str) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0)))
}

/// The [`ordinal`] as a signed number, which for an integer is its value.
pub fn signed(ordinal: u128) -> i128 {
    ordinal.cast_signed() ^ i128::MIN
}

/// The [`signed`] ordinal of each value, for a type that has them. An integer beyond 63 bits gives NULL.
pub fn signed_ordinals(array: &dyn Array) -> Result<Decimal128Array> {
    Ok(match array.data_type() {
        DataType::Decimal128(..) => array.as_primitive().clone(),
        text if text.is_string() => Decimal128Array::from_unary(
            cast(array, &DataType::Utf8View)?.as_string_view(),
            |text| {
                let padded =
                    std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0));
                i128::from_be_bytes(padded) ^ i128::MIN
            },
        ),
        _ => cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().unary(i128::from),
    })
}

pub fn of_array(array: &ArrayRef) -> Result<Span> {
    let (data_type, arrays) = (array.data_type(), std::slice::from_ref(array));
    if array.logical_null_count() == array.len() {
        return Ok(Span::NONE);
    } else if !has_ordinals(data_type) {
        return Ok(Span::ALL);
    }
    let (mut least, mut most) =
        (MinAccumulator::try_new(data_type)?, MaxAccumulator::try_new(data_type)?);
    least.update_batch(arrays)?;
    most.update_batch(arrays)?;
    Ok(between(&least.evaluate()?, &most.evaluate()?).unwrap_or(Span::ALL))
}

/// Whether a file's column has periods of pandas. A scan may refuse those, so their bounds rule out nothing.
pub fn is_period(written: &Field) -> bool {
    written.extension_type_name() == Some("pandas.period")
}

/// One for each row group. `schema` is the file's own.
pub fn of_footer(footer: &ParquetMetaData, schema: &Schema) -> Vec<Zone> {
    let (groups, leaves) = (footer.row_groups(), footer.file_metadata().schema_descr());
    let fields = schema.fields().iter().filter(|it| !is_period(it));
    let columns = fields.filter_map(|field| {
        let key = key(field.name(), field.data_type())?;
        let column = StatisticsConverter::try_new(field.name(), schema, leaves).ok()?;
        Some((key, column.row_group_mins(groups).ok()?, column.row_group_maxes(groups).ok()?))
    });
    let columns: Vec<_> = columns.take(MOST_COLUMNS).collect();
    let zone = |group| {
        let spans = columns.iter().filter_map(|(key, least, most): &(_, ArrayRef, ArrayRef)| {
            Some((*key, of_bounds(least, most, group)?))
        });
        Zone(spans.collect())
    };
    (0..groups.len()).map(zone).collect()
}

/// Of the row group or page that is `at` this place in the statistics of a column.
pub fn of_bounds(least: &ArrayRef, most: &ArrayRef, at: usize) -> Option<Span> {
    let value = |array| ScalarValue::try_from_array(array, at).ok();
    between(&value(least)?, &value(most)?)
}

fn between(least: &ScalarValue, most: &ScalarValue) -> Option<Span> {
    Some(Span { least: ordinal(least)?, most: ordinal(most)? }).filter(|it| it.least <= it.most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_value_never_has_a_smaller_ordinal() {
        let numbers = [i64::MIN, -1, 0, 1, i64::MAX].map(ScalarValue::from);
        let texts = ["", "\0", "a", "aaaaaaaaaaaaaaaaa", "aaaaaaaaaaaaaaaab", "b", "é"];
        assert!(numbers.iter().map(ordinal).is_sorted_by(|a, b| a < b));
        assert!(texts.map(ScalarValue::from).iter().map(ordinal).is_sorted());
        assert_eq!(ordinal(&ScalarValue::from(f64::NAN)), None);
    }
}
