//! Arrow batches as `DataRow` messages.
//!
//! A column's type and format are looked at once a batch, to choose the function that writes its
//! values. Writing cannot fail, so the output only ever holds whole messages.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, LargeListArray, RecordBatch, StringViewArray};
use arrow::datatypes::*;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::BufMut;
use pgwire::api::Type;
use pgwire::messages::data::MESSAGE_TYPE_BYTE_DATA_ROW;
use pivotwell_calendar::{Interval, Zone, days_of, micros_of, print};
use pivotwell_dialect::{BaseType, SqlType, to_error};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_runtime::batch::{cast_strictly, change_deeply, is_json};
use pivotwell_runtime::nul_bytes::check_no_nul;
use pivotwell_runtime::numerics::{self, is_plain_numeric};

use super::types::{EPOCH_DAYS, Format, MICROS_PER_DAY, column_types, list_element, postgres_type};
use super::{numeric, text};

pub struct RowEncoder {
    columns: Vec<Column>,
}

impl RowEncoder {
    /// A client decodes rows by the types that it was `told`, so a batch of others is an error.
    pub fn new(batch: &RecordBatch, told: &Schema, formats: &[Format]) -> Result<Self> {
        if column_types(told) != column_types(batch.schema_ref()) {
            let actual = batch.schema();
            return Err(Error::internal(format!("a query planned as ({told}) yields ({actual})")));
        }
        check_no_nul(batch, told)?;
        let columns = batch.columns().iter().zip(told.fields()).zip(formats);
        let columns =
            columns.map(|((array, field), format)| Column::of_field(array, field, *format));
        Ok(Self { columns: columns.collect::<Result<_>>()? })
    }

    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    pub fn write(&self, row: usize, out: &mut Vec<u8>) {
        message(MESSAGE_TYPE_BYTE_DATA_ROW, out, |out| write_fields(&self.columns, row, out));
    }
}

/// Writes a message of this kind around what `body` writes.
#[inline]
pub fn message(kind: u8, out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    out.extend_from_slice(&[kind, 0, 0, 0, 0]);
    let start = out.len() - 4;
    body(out);
    let length = (out.len() - start) as i32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

/// Writes how many values a row has, and each after its length.
#[inline]
pub fn write_fields(columns: &[Column], row: usize, out: &mut Vec<u8>) {
    out.extend_from_slice(&(columns.len() as u16).to_be_bytes());
    columns.iter().for_each(|column| column.write_field(row, out));
}

/// One column's values in PostgreSQL's text form, for those who show them by other means.
pub struct TextColumn(Column);

impl TextColumn {
    pub fn new(array: &ArrayRef) -> Result<Self> {
        Column::new(array, Format::Text).map(Self)
    }

    /// Writes nothing, and returns false, if the value is NULL.
    pub fn write(&self, row: usize, out: &mut Vec<u8>) -> bool {
        self.0.write_value(row, out)
    }
}

/// Each value as a PostgreSQL client would be sent it in text.
pub fn as_text(batch: &RecordBatch) -> Result<Vec<Vec<Option<String>>>> {
    let columns: Vec<_> = batch.columns().iter().map(TextColumn::new).collect::<Result<_>>()?;
    let text = |column: &TextColumn, row| {
        let mut out = Vec::new();
        column.write(row, &mut out).then(|| String::from_utf8_lossy(&out).into_owned())
    };
    Ok((0..batch.num_rows()).map(|row| columns.iter().map(|it| text(it, row)).collect()).collect())
}

/// Writes the value at a position, which is not NULL.
type Writer = Box<dyn Fn(usize, &mut Vec<u8>) + Send + Sync>;

pub struct Column {
    nulls: Option<arrow::buffer::NullBuffer>,
    writer: Writer,
}

impl Column {
    fn new(array: &ArrayRef, format: Format) -> Result<Self> {
        Ok(Self { nulls: array.logical_nulls(), writer: writer(array, format)? })
    }

    fn of_field(array: &ArrayRef, field: &Field, format: Format) -> Result<Self> {
        let writer = match SqlType::of(field).base {
            BaseType::Bits => bits(array, format == Format::Binary)?,
            BaseType::ZonedTime => {
                zoned_time(array, super::types::utc_offset(field), format == Format::Binary)?
            }
            _ if format == Format::Binary && super::types::is_vector(field) => {
                binary_vector(array)?
            }
            _ => writer(array, format)?,
        };
        Ok(Self { nulls: array.logical_nulls(), writer })
    }

    fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Returns whether there is one.
    #[inline]
    pub fn write_value(&self, row: usize, out: &mut Vec<u8>) -> bool {
        let is_known = !self.is_null(row);
        if is_known {
            (self.writer)(row, out);
        }
        is_known
    }

    /// Writes the value after its length.
    #[inline]
    fn write_field(&self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(&(-1i32).to_be_bytes());
        let start = out.len();
        if self.write_value(row, out) {
            let length = (out.len() - start) as i32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }
}

fn writer(array: &ArrayRef, format: Format) -> Result<Writer> {
    match array.data_type() {
        DataType::Dictionary(_, values) => return writer(&cast(array, values)?, format),
        DataType::RunEndEncoded(_, values) => {
            return writer(&cast(array, values.data_type())?, format);
        }
        other => {
            if let Some(element) = list_element(other) {
                return list(array, element, format);
            }
        }
    }
    let binary = format == Format::Binary;
    match postgres_type(array.data_type()) {
        Type::BOOL => {
            let values = array.as_boolean().clone();
            let forms = if binary { [0, 1] } else { *b"ft" };
            Ok(Box::new(move |row, out| out.push(forms[usize::from(values.value(row))])))
        }
        Type::INT2 if binary => each::<Int16Type>(array, |value, out| out.put_i16(value)),
        Type::INT4 if binary => each::<Int32Type>(array, |value, out| out.put_i32(value)),
        Type::INT8 if binary => each::<Int64Type>(array, |value, out| out.put_i64(value)),
        Type::INT2 | Type::INT4 | Type::INT8 => each::<Int64Type>(array, text::integer),
        Type::FLOAT4 if binary => each::<Float32Type>(array, |value, out| out.put_f32(value)),
        Type::FLOAT8 if binary => each::<Float64Type>(array, |value, out| out.put_f64(value)),
        Type::FLOAT4 => each::<Float32Type>(array, |value, out| text::float(value, 1e6, out)),
        Type::FLOAT8 => each::<Float64Type>(array, |value, out| text::float(value, 1e15, out)),
        Type::NUMERIC => decimal(array, binary),
        Type::DATE => date(array, binary),
        Type::TIME => time(array, binary),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => timestamp(array, binary),
        Type::INTERVAL => interval(array, binary),
        Type::RECORD if binary => record(array),
        Type::UUID if binary => writer(&cast(array, &DataType::LargeBinary)?, format),
        own @ (Type::UUID | Type::JSON | Type::JSONB | Type::RECORD) => {
            let text = writer(&pivotwell_dialect::print(array).map_err(to_error)?, format)?;
            let version = (binary && own == Type::JSONB).then_some(1);
            Ok(Box::new(move |row, out| {
                out.extend(version);
                text(row, out);
            }))
        }
        Type::BYTEA => {
            let values = cast(array, &DataType::LargeBinary)?.as_binary::<i64>().clone();
            let write =
                if binary { |value: &[u8], out: &mut Vec<u8>| out.put(value) } else { text::bytes };
            Ok(Box::new(move |row, out| write(values.value(row), out)))
        }
        _ => {
            let values = strings(array)?;
            Ok(Box::new(move |row, out| out.extend_from_slice(values.value(row).as_bytes())))
        }
    }
}

/// Applies `write` to the values as `T`s.
fn each<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    write: impl Fn(T::Native, &mut Vec<u8>) + Send + Sync + 'static,
) -> Result<Writer> {
    let values = match array.as_primitive_opt::<T>() {
        Some(array) => array.values().clone(),
        None => cast(array, &T::DATA_TYPE)?.as_primitive::<T>().values().clone(),
    };
    Ok(Box::new(move |row, out| write(values[row], out)))
}

fn strings(array: &ArrayRef) -> Result<StringViewArray> {
    if array.data_type().is_string() {
        return Ok(cast(array, &DataType::Utf8View)?.as_string_view().clone());
    }
    let array = &change_deeply(array, &|part| match is_plain_numeric(part.data_type())
        || is_json(part.data_type())
    {
        true => pivotwell_dialect::print(&part),
        false => Ok(part),
    })
    .map_err(to_error)?;
    let options = FormatOptions::new().with_null("NULL").with_display_error(false);
    let formatter = ArrayFormatter::try_new(array, &options).map_err(unsendable)?;
    let values = (0..array.len()).map(|row| formatter.value(row).try_to_string().map(Some));
    values.collect::<Result<_, _>>().map_err(unsendable)
}

fn decimal(array: &ArrayRef, binary: bool) -> Result<Writer> {
    let write = move |unscaled: &str, scale, out: &mut Vec<u8>| {
        let start = out.len();
        text::decimal(unscaled, scale, out);
        if binary {
            numeric::encode(&out.split_off(start), out);
        }
    };
    match *array.data_type() {
        DataType::Decimal256(_, scale) => {
            each::<Decimal256Type>(array, move |value, out| write(&value.to_string(), scale, out))
        }
        DataType::Decimal128(_, scale) => each::<Decimal128Type>(array, move |value, out| {
            let mut buffer = itoa::Buffer::new();
            match i64::try_from(value) {
                Ok(narrow) => write(buffer.format(narrow), scale, out),
                Err(_) => write(buffer.format(value), scale, out),
            }
        }),
        DataType::Decimal32(_, scale) | DataType::Decimal64(_, scale) => {
            decimal(&cast(array, &DataType::Decimal128(38, scale))?, binary)
        }
        DataType::Struct(_) => {
            let texts = numerics::texts(array)?;
            Ok(Box::new(move |row, out| match binary {
                true => numeric::encode(texts.value(row).as_bytes(), out),
                false => out.extend_from_slice(texts.value(row).as_bytes()),
            }))
        }
        _ => decimal(&cast(array, &DataType::Decimal128(38, 0))?, binary),
    }
}

fn date(array: &ArrayRef, binary: bool) -> Result<Writer> {
    each::<Date32Type>(array, move |days, out| match binary {
        true if days == i32::MAX => out.put_i32(days),
        // This makes `-infinity` the least integer, as it is in PostgreSQL.
        true => out.put_i32(days.saturating_sub(EPOCH_DAYS as i32)),
        false => print::date(days_of(days), out),
    })
}

fn time(array: &ArrayRef, binary: bool) -> Result<Writer> {
    each::<Time64MicrosecondType>(array, move |micros, out| match binary {
        true => out.put_i64(micros),
        false => print::time(micros.unsigned_abs(), out),
    })
}

/// The zone is `offset` seconds ahead of UTC.
fn zoned_time(array: &ArrayRef, offset: i64, binary: bool) -> Result<Writer> {
    let clock = time(array, binary)?;
    Ok(Box::new(move |row, out| {
        clock(row, out);
        match binary {
            true => out.put_i32(-offset as i32),
            false => print::offset(offset * 1_000_000, out),
        }
    }))
}

fn bits(array: &ArrayRef, binary: bool) -> Result<Writer> {
    let values = cast(array, &DataType::LargeBinary)?.as_binary::<i64>().clone();
    Ok(Box::new(move |row, out| {
        let bytes = values.value(row);
        match binary {
            true => out.put_i32(bytes.len() as i32 * 8),
            false => return bytes.iter().for_each(|it| out.put(format!("{it:08b}").as_bytes())),
        }
        out.put(bytes);
    }))
}

fn timestamp(array: &ArrayRef, binary: bool) -> Result<Writer> {
    let DataType::Timestamp(unit, zone) = array.data_type().clone() else {
        return Err(Error::internal("a timestamp column has another type"));
    };
    let shown_in = zone.as_deref().map(|tag| Zone::from_arrow(tag).unwrap_or_default());
    let write = move |micros: i64, out: &mut Vec<u8>| match binary {
        true if micros == i64::MAX => out.put_i64(micros),
        true => out.put_i64(micros.saturating_sub(EPOCH_DAYS * MICROS_PER_DAY)),
        false => print::timestamp(micros, shown_in.as_ref(), out),
    };
    if unit == TimeUnit::Nanosecond {
        // A cast rounds towards 1970, which could move an earlier time into the next day.
        return each::<Int64Type>(array, move |nanos, out| write(nanos.div_euclid(1000), out));
    }
    let tick = match unit {
        TimeUnit::Second => 1_000_000,
        TimeUnit::Millisecond => 1_000,
        _ => 1,
    };
    let ticks = cast(array, &DataType::Int64)?;
    let micros =
        ticks.as_primitive::<Int64Type>().try_unary::<_, Int64Type, _>(|at| micros_of(at, tick))?;
    each::<Int64Type>(&(std::sync::Arc::new(micros) as ArrayRef), write)
}

fn interval(array: &ArrayRef, binary: bool) -> Result<Writer> {
    let write = move |interval: Interval, out: &mut Vec<u8>| match binary {
        true => {
            out.put_i64(interval.micros);
            out.put_i32(interval.days);
            out.put_i32(interval.months);
        }
        false => print::interval(interval, out),
    };
    match array.data_type() {
        DataType::Duration(_) => each::<DurationMicrosecondType>(array, move |micros, out| {
            write(Interval::elapsed(micros), out)
        }),
        _ => each::<IntervalMonthDayNanoType>(array, move |value, out| {
            write(Interval::from_arrow(value.months, value.days, value.nanoseconds), out)
        }),
    }
}

/// In binary format.
fn record(array: &ArrayRef) -> Result<Writer> {
    let fields = array.as_struct().columns().iter().map(|field| {
        Ok((postgres_type(field.data_type()).oid(), Column::new(field, Format::Binary)?))
    });
    let fields = fields.collect::<Result<Vec<_>>>()?;
    Ok(Box::new(move |row, out| {
        out.put_i32(fields.len() as i32);
        for (oid, field) in &fields {
            out.put_u32(*oid);
            field.write_field(row, out);
        }
    }))
}

/// Of the text of an `int2vector`: an array of one dimension, which counts from 0.
fn binary_vector(array: &ArrayRef) -> Result<Writer> {
    let texts = cast(array, &DataType::Utf8View)?.as_string_view().clone();
    Ok(Box::new(move |row, out| {
        let items: Vec<i16> =
            texts.value(row).split(' ').filter_map(|it| it.parse().ok()).collect();
        [1, 0, Type::INT2.oid(), items.len() as u32, 0].into_iter().for_each(|it| out.put_u32(it));
        for item in items {
            out.put_i32(2);
            out.put_i16(item);
        }
    }))
}

fn list(array: &ArrayRef, element: &DataType, format: Format) -> Result<Writer> {
    if format == Format::Binary {
        return binary_array(array);
    }
    let nested = list_element(element).is_some();
    let lists = cast(array, &DataType::new_large_list(element.clone(), true))?;
    let offsets = lists.as_list::<i64>().offsets().clone();
    let elements = Column::new(lists.as_list::<i64>().values(), format)?;
    let positions = move |row: usize| offsets[row] as usize..offsets[row + 1] as usize;
    Ok(Box::new(move |row, out| {
        out.push(b'{');
        for (index, position) in positions(row).enumerate() {
            if index > 0 {
                out.push(b',');
            }
            let start = out.len();
            if elements.is_null(position) {
                out.extend_from_slice(b"NULL");
                continue;
            }
            (elements.writer)(position, out);
            if !nested {
                text::quote_element(start, out);
            }
        }
        out.push(b'}');
    }))
}

fn binary_array(array: &ArrayRef) -> Result<Writer> {
    let (mut dimensions, mut items) = (Vec::new(), array.clone());
    while let Some(element) = list_element(items.data_type()) {
        let lists = cast(&items, &DataType::new_large_list(element.clone(), true))?;
        items = lists.as_list::<i64>().values().clone();
        dimensions.push(lists.as_list::<i64>().clone());
    }
    let is_ragged = |row| array.is_valid(row) && items_of(&dimensions, row, |_| {}).is_none();
    if dimensions.len() > 1 && (0..array.len()).any(is_ragged) {
        let message =
            "lists that are NULL or differ in length cannot be sent as an array in binary format";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Ask for text format, or flatten the list."));
    }
    let (oid, items) =
        (postgres_type(items.data_type()).oid(), Column::new(&items, Format::Binary)?);
    Ok(Box::new(move |row, out| {
        let positions = items_of(&dimensions, row, |_| {}).unwrap_or_default();
        out.put_i32(if positions.is_empty() { 0 } else { dimensions.len() as i32 });
        out.put_i32(positions.clone().any(|position| items.is_null(position)).into());
        out.put_u32(oid);
        if !positions.is_empty() {
            items_of(&dimensions, row, |length| {
                out.put_i32(length as i32);
                out.put_i32(1);
            });
        }
        positions.for_each(|position| items.write_field(position, out));
    }))
}

/// Where the items of a row are, after showing its length in each dimension. `None` unless it has one.
fn items_of(
    dimensions: &[LargeListArray],
    row: usize,
    mut show: impl FnMut(i64),
) -> Option<Range<usize>> {
    dimensions.iter().try_fold(row..row + 1, |within, lists| {
        let length = within.clone().next().map_or(0, |first| lists.value_length(first));
        show(length);
        let is_even =
            within.clone().all(|it| lists.is_valid(it) && lists.value_length(it) == length);
        is_even
            .then(|| lists.offsets()[within.start] as usize..lists.offsets()[within.end] as usize)
    })
}

fn cast(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    cast_strictly(array, to).map_err(unsendable)
}

fn unsendable(error: ArrowError) -> Error {
    Error::new(SqlState::DATA_EXCEPTION, format!("a value has no form in PostgreSQL: {error}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::*;

    use super::*;

    fn first_as_text(array: impl Array + 'static) -> Option<String> {
        let column = Column::new(&(Arc::new(array) as ArrayRef), Format::Text).unwrap();
        let mut out = Vec::new();
        column.write_field(0, &mut out);
        (out[..4] != [0xff; 4]).then(|| String::from_utf8(out.split_off(4)).unwrap())
    }

    #[test]
    fn wide_numbers_keep_every_digit() {
        assert_eq!(first_as_text(UInt64Array::from(vec![u64::MAX])).unwrap(), u64::MAX.to_string());
        let digits = "7".repeat(70);
        let wide = Decimal256Array::from(vec![i256::from_string(&digits).unwrap()]);
        let text = first_as_text(wide.with_precision_and_scale(76, 1).unwrap());
        assert_eq!(text.unwrap(), format!("{}.7", &digits[1..]));
    }

    #[test]
    fn a_zoned_timestamp_is_shown_in_the_zone_of_its_type() {
        let noon = TimestampSecondArray::from(vec![43_200]).with_timezone("Asia/Tokyo");
        assert_eq!(first_as_text(noon).unwrap(), "1970-01-01 21:00:00+09");
        let early = TimestampNanosecondArray::from(vec![-1]);
        assert_eq!(first_as_text(early).unwrap(), "1969-12-31 23:59:59.999999");
    }

    #[test]
    fn nulls_are_found_wherever_arrow_keeps_them() {
        assert_eq!(first_as_text(NullArray::new(1)), None);
        let values = Arc::new(StringArray::from(vec![None::<&str>]));
        assert_eq!(first_as_text(DictionaryArray::new(Int8Array::from(vec![0]), values)), None);
    }

    #[test]
    fn list_elements_are_quoted_where_they_could_be_misread() {
        let mut lists = ListBuilder::new(StringBuilder::new());
        lists.append_value([Some("skipped")]);
        lists.append_value([Some("a"), None, Some("NULL"), Some(""), Some("x \"y\"")]);
        let text = first_as_text(lists.finish().slice(1, 1));
        assert_eq!(text.unwrap(), r#"{a,NULL,"NULL","","x \"y\""}"#);
    }
}
