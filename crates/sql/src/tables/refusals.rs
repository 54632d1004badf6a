//! Which values of an undamaged file a scan can refuse. It follows the checks in
//! `pivotwell_formats::scan`.

use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};
use pivotwell_catalog::TableDefinition;
use pivotwell_formats::scan::Rules;
use pivotwell_formats::scan::infinity::never_refused;
use pivotwell_protocol::Format;

pub enum Refusals {
    None,
    /// Only values that meet one of these conditions, which statistics can rule out.
    Among(Vec<Expr>),
    Anywhere,
}

impl Refusals {
    /// Those of one field of a table, whose `value` the conditions test.
    pub fn of(table: &TableDefinition, field: &Field, value: Expr) -> Self {
        match &table.format {
            _ if table.is_stored() => return Self::None,
            Format::Parquet { partitions } if partitions.contains(field.name()) => {
                return Self::None;
            }
            Format::Csv(_) => return Self::Anywhere,
            _ if table.declared => return Self::Anywhere,
            Format::Parquet { .. } | Format::Iceberg(_) | Format::Delta { .. } => {}
        }
        let mut suspects = match suspect_ends(field.data_type()) {
            Some([low, high]) => vec![value.clone().lt_eq(low), value.clone().gt_eq(high)],
            None if holds_times(field.data_type()) => return Self::Anywhere,
            None => vec![],
        };
        suspects.extend(Rules::of(field).is_required.then(|| value.is_null()));
        if suspects.is_empty() { Self::None } else { Self::Among(suspects) }
    }
}

/// The values on either side of those that are never refused.
fn suspect_ends(data_type: &DataType) -> Option<[Expr; 2]> {
    use {ScalarValue as V, TimeUnit::*};
    let safe = never_refused(data_type)?;
    let literal = |ticks: i64| {
        let (long, short) = (Some(ticks), i32::try_from(ticks).ok());
        Some(lit(match data_type.clone() {
            DataType::Date32 => V::Date32(short),
            DataType::Time32(Second) => V::Time32Second(short),
            DataType::Time32(_) => V::Time32Millisecond(short),
            DataType::Time64(Microsecond) => V::Time64Microsecond(long),
            DataType::Time64(_) => V::Time64Nanosecond(long),
            DataType::Timestamp(Second, zone) => V::TimestampSecond(long, zone),
            DataType::Timestamp(Millisecond, zone) => V::TimestampMillisecond(long, zone),
            DataType::Timestamp(Microsecond, zone) => V::TimestampMicrosecond(long, zone),
            DataType::Timestamp(Nanosecond, zone) => V::TimestampNanosecond(long, zone),
            _ => return None,
        }))
    };
    Some([literal(safe.start - 1)?, literal(safe.end)?])
}

fn holds_times(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(part) | DataType::Map(part, _) => holds_times(part.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| holds_times(field.data_type())),
        other => other.is_temporal(),
    }
}
