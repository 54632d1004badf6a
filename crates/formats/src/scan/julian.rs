//! Reads the dates of files that Spark or Hive wrote in the legacy calendar, which is Julian before 1582.
//!
//! Spark did so until version 3, and Hive does by default. Read as they are, such files would show the
//! popular `0001-01-01` as a day of 1 BC. Hive also moves its local times to UTC, and notes from where.

use std::slice;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, Int64Array, make_array};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit};
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::ColumnDescriptor;
use pivotwell_calendar::Zone;

use crate::footer::{is_written_by, note};

/// 1582-10-15 and 1900-01-01, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
pub(super) const FIRST_DAY_OF_STANDARD_ZONES: i64 = -25_567;

/// How the values of one leaf of a file's schema were written.
#[derive(Clone, PartialEq)]
pub enum Calendar {
    Gregorian,
    Julian,
    /// Before 1900, an instant was also shifted by Java's history of the writer's time zone.
    JulianInSomeZone,
    /// Gregorian, and the least integer is pandas' `NaT`, in a column that can hold no NULL.
    WithNat,
    /// The same in `INT96`, where that is so many nanoseconds.
    WithNatInNanoseconds,
    /// Local times that were moved to UTC from this zone, if it is a known one, and written in that calendar.
    MovedFrom(Option<Zone>, &'static Self),
}

impl Calendar {
    pub fn of(leaf: &ColumnDescriptor, file: &FileMetaData) -> Self {
        let note = |key: &str| {
            let mut notes = file.key_value_metadata().into_iter().flatten();
            let note = notes.find(|it| it.key.strip_prefix("org.apache.spark.") == Some(key))?;
            Some(note.value.as_deref().unwrap_or_default())
        };
        if is_written_by(file, "fastparquet") && leaf.max_def_level() == 0 {
            return match leaf.physical_type() {
                Type::INT96 => Self::WithNatInNanoseconds,
                _ if is_timestamp(leaf) => Self::WithNat,
                _ => Self::Gregorian,
            };
        }
        // Early Sparks noted their schema, and no version.
        let version = note("version").or(note("sql.parquet.row.metadata").map(|_| "1"));
        if version.is_none()
            && let Some(calendar) = Self::of_hive(leaf, file)
        {
            return calendar;
        }
        let is_legacy =
            |until: &str, key| version.is_some_and(|it| it < until) || note(key).is_some();
        let is_local = matches!(leaf.logical_type_ref(), Some(LogicalType::Timestamp(it)) if !it.is_adjusted_to_u_t_c);
        let has_legacy_instants = match (leaf.physical_type(), leaf.converted_type()) {
            (_, ConvertedType::DATE) if is_legacy("3.0", "legacyDateTime") => return Self::Julian,
            (Type::INT96, _) => is_legacy("3.1", "legacyINT96"),
            (_, ConvertedType::TIMESTAMP_MILLIS | ConvertedType::TIMESTAMP_MICROS) => {
                !is_local && is_legacy("3.0", "legacyDateTime")
            }
            _ => false,
        };
        match has_legacy_instants.then(|| note("timeZone")) {
            None => Self::Gregorian,
            Some(Some("UTC" | "Etc/UTC" | "GMT" | "Z")) => Self::Julian,
            Some(_) => Self::JulianInSomeZone,
        }
    }

    fn of_hive(leaf: &ColumnDescriptor, file: &FileMetaData) -> Option<Self> {
        let denies = |key| note(file, key) == Some("false");
        if leaf.converted_type() == ConvertedType::DATE {
            return denies("writer.date.proleptic").then_some(Self::Julian);
        }
        let zone =
            note(file, "writer.time.zone").filter(|_| leaf.physical_type() == Type::INT96)?;
        let zone = java_zone(zone);
        let is_utc = zone.as_ref().is_some_and(Zone::is_utc);
        // Trino notes its zone in the same way, and has no legacy calendar.
        let calendar = match is_written_by(file, "parquet-mr version") {
            false => &Self::Gregorian,
            true if is_utc || denies("writer.zone.conversion.legacy") => &Self::Julian,
            true => &Self::JulianInSomeZone,
        };
        Some(if is_utc { calendar.clone() } else { Self::MovedFrom(zone, calendar) })
    }

    /// Whether values from `least` on mean what they say. It is in days or in finer units.
    pub fn spares(&self, least: i64, leaf: &ColumnDescriptor) -> bool {
        let day = match leaf.converted_type() {
            ConvertedType::TIMESTAMP_MILLIS => least.div_euclid(in_a_day(TimeUnit::Millisecond)),
            ConvertedType::TIMESTAMP_MICROS => least.div_euclid(in_a_day(TimeUnit::Microsecond)),
            _ => least,
        };
        self.shift(day) == Some(0)
    }

    /// The days to add, if that is known.
    fn shift(&self, day: i64) -> Option<i64> {
        // Years begin in March here, and are counted from 4801 BC.
        let year = (4 * (day + 2_472_670) + 3).div_euclid(1461);
        match self {
            Self::JulianInSomeZone if day < FIRST_DAY_OF_STANDARD_ZONES => None,
            Self::Julian if day < FIRST_GREGORIAN_DAY => {
                Some(year.div_euclid(400) - year.div_euclid(100) + 38)
            }
            _ => Some(0),
        }
    }

    /// What is meant by a timestamp of so many ticks, of which a day has `day`.
    fn meant(&self, ticks: i64, day: i64) -> Option<i64> {
        let Self::MovedFrom(zone, calendar) = self else {
            return Some(ticks.saturating_add(self.shift(ticks.div_euclid(day))? * day));
        };
        let (ticks, in_micros) = (calendar.meant(ticks, day)?, in_a_day(TimeUnit::Microsecond));
        let scaled = |count: i64, from: i64, to: i64| {
            (i128::from(count) * i128::from(to)).div_euclid(from.into()) as i64
        };
        let offset = zone.as_ref()?.offset_at(scaled(ticks, day, in_micros));
        ticks.checked_add(scaled(offset, in_micros, day))
    }
}

/// To Java `GMT+08:00` lies east of Greenwich, and to POSIX west.
fn java_zone(name: &str) -> Option<Zone> {
    match ["GMT", "UTC", "UT"].iter().find_map(|it| name.strip_prefix(it)).unwrap_or(name) {
        "" | "0" | "Z" => Some(Zone::UTC),
        rest => Zone::from_arrow(rest),
    }
}

fn is_timestamp(leaf: &ColumnDescriptor) -> bool {
    matches!(leaf.logical_type_ref(), Some(LogicalType::Timestamp(_)))
        || matches!(
            leaf.converted_type(),
            ConvertedType::TIMESTAMP_MILLIS | ConvertedType::TIMESTAMP_MICROS
        )
}

/// `leaves` has the calendar of each leaf of the column. `None` if a value cannot be told.
pub(super) fn to_gregorian(column: &ArrayRef, leaves: &[Calendar]) -> Option<ArrayRef> {
    rebase(column.to_data(), &mut leaves.iter()).map(make_array)
}

fn rebase(data: ArrayData, leaves: &mut slice::Iter<Calendar>) -> Option<ArrayData> {
    if data.data_type().is_nested() {
        let parts = data.child_data().iter().map(|part| rebase(part.clone(), leaves));
        let parts = parts.collect::<Option<_>>()?;
        return data.into_builder().child_data(parts).build().ok();
    }
    let (calendar, values) = (leaves.next()?, make_array(data));
    Some(match values.data_type() {
        _ if *calendar == Calendar::Gregorian => values.to_data(),
        DataType::Timestamp(unit, _)
            if matches!(calendar, Calendar::WithNat | Calendar::WithNatInNanoseconds) =>
        {
            let nat = match calendar {
                Calendar::WithNat => i64::MIN,
                _ => i64::MIN.div_euclid(in_a_day(TimeUnit::Nanosecond) / in_a_day(*unit)),
            };
            let is_nat = eq(&cast(&values, &DataType::Int64).ok()?, &Int64Array::new_scalar(nat));
            nullif(&values, &is_nat.ok()?).ok()?.to_data()
        }
        DataType::Timestamp(unit, _) => {
            let (day, ticks) = (in_a_day(*unit), cast(&values, &DataType::Int64).ok()?);
            let shifted = |at: i64| calendar.meant(at, day).ok_or(());
            let ticks =
                ticks.as_primitive::<Int64Type>().try_unary::<_, Int64Type, ()>(shifted).ok()?;
            ticks.into_data().into_builder().data_type(values.data_type().clone()).build().ok()?
        }
        _ => {
            let shifted =
                |day: i32| day.wrapping_add(calendar.shift(day.into()).unwrap_or(0) as i32);
            values.as_primitive_opt::<Date32Type>()?.unary::<_, Date32Type>(shifted).into_data()
        }
    })
}

pub(super) fn in_a_day(unit: TimeUnit) -> i64 {
    86_400
        * 1000i64.pow(match unit {
            TimeUnit::Second => 0,
            TimeUnit::Millisecond => 1,
            TimeUnit::Microsecond => 2,
            TimeUnit::Nanosecond => 3,
        })
}
