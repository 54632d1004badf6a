//! The text that an export to CSV has for a value: PostgreSQL's, from which a cast makes it again.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringViewArray};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use datafusion::common::{DataFusionError, Result};
use pivotwell_dialect::{is_plain_numeric, raise};
use pivotwell_protocol::Error;
use pivotwell_runtime::batch::{cast_strictly, change_deeply, is_json};

const NANOSECONDS_A_SECOND: i64 = 1_000_000_000;

pub fn print(values: &ArrayRef) -> Result<ArrayRef> {
    if values.data_type().is_string() || values.data_type().is_integer() {
        return Ok(values.clone());
    }
    pivotwell_dialect::print(&change_deeply(values, &printable)?)
}

fn printable(values: ArrayRef) -> Result<ArrayRef> {
    use DataType::*;
    match values.data_type() {
        Timestamp(TimeUnit::Nanosecond, zone) => {
            in_full(&values, &Timestamp(TimeUnit::Second, zone.clone()))
        }
        Time64(TimeUnit::Nanosecond) => in_full(&values, &Time32(TimeUnit::Second)),
        Dictionary(_, plain) => Ok(cast_strictly(&values, plain)?),
        List(item) | LargeList(item) | FixedSizeList(item, _) if is_composite(item.data_type()) => {
            Err(unreadable("an array of arrays"))
        }
        own @ (Struct(_) | Map(..) | Union(..)) if is_composite(own) => {
            Err(unreadable("a struct or a map"))
        }
        _ => Ok(values),
    }
}

fn is_composite(data_type: &DataType) -> bool {
    data_type.is_nested() && !is_json(data_type) && !is_plain_numeric(data_type)
}

/// For the types to which no text can be cast.
fn unreadable(what: &str) -> DataFusionError {
    let error = Error::unsupported(format!("exporting {what} to CSV"));
    raise(error.with_hint("Cast it to text, or export it to Parquet."))
}

/// A cast to text ends at microseconds. So the whole seconds are printed, and all digits put in.
fn in_full(values: &ArrayRef, in_seconds: &DataType) -> Result<ArrayRef> {
    let ticks = cast_strictly(values, &DataType::Int64)?;
    let ticks = ticks.as_primitive::<Int64Type>();
    let mut seconds: ArrayRef =
        Arc::new(ticks.unary::<_, Int64Type>(|it| it.div_euclid(NANOSECONDS_A_SECOND)));
    if in_seconds.primitive_width() == Some(4) {
        seconds = cast_strictly(&seconds, &DataType::Int32)?;
    }
    let wholes = pivotwell_dialect::print(&cast_strictly(&seconds, in_seconds)?)?;
    let texts = wholes.as_string_view().iter().zip(ticks).map(|(whole, ticks)| {
        let (clock, offset) = whole?.split_at(whole?.find(':')? + ":mm:ss".len());
        let fraction = format!(".{:09}", ticks?.rem_euclid(NANOSECONDS_A_SECOND));
        Some([clock, fraction.trim_end_matches('0').trim_end_matches('.'), offset].concat())
    });
    Ok(Arc::new(texts.collect::<StringViewArray>()))
}
