//! From rows to Arrow: each column's type follows from the Rust type of its cells.

use std::ops::Add;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Int32Array, Int64Array, RecordBatch,
    StringArray, TimestampMicrosecondArray,
};
use arrow::datatypes::DataType;

/// 1 January 2024, in days since 1970.
const FIRST_DAY: i64 = 19_723;
const DAY_SECONDS: u64 = 86_400;

/// Money or a weight, to two decimals.
#[derive(Clone, Copy)]
pub(crate) struct Hundredths(pub u64);

/// Counted from the first day of business.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Day(pub i64);

#[derive(Clone, Copy)]
pub(crate) struct Instant {
    pub day: Day,
    pub second: u64,
}

impl Day {
    /// The day after the last day of business.
    pub const END: Self = Self(731);

    pub fn at(progress: f64) -> Self {
        Self((progress * Self::END.0 as f64) as i64)
    }

    pub fn if_past(self) -> Option<Self> {
        (self < Self::END).then_some(self)
    }
}

impl Add<u64> for Day {
    type Output = Self;

    fn add(self, days: u64) -> Self {
        Self(self.0 + days as i64)
    }
}

impl Instant {
    pub const LAST_SECOND: u64 = DAY_SECONDS - 1;

    pub fn unix_seconds(self) -> i64 {
        (FIRST_DAY + self.day.0) * DAY_SECONDS as i64 + self.second as i64
    }
}

pub(crate) trait Cell: Sized {
    fn array(cells: impl Iterator<Item = Option<Self>>) -> ArrayRef;
}

impl<T: Cell> Cell for Option<T> {
    fn array(cells: impl Iterator<Item = Option<Self>>) -> ArrayRef {
        T::array(cells.map(Option::flatten))
    }
}

macro_rules! cells {
    ($($cell:ty => $array:ty, $convert:expr;)*) => {$(
        impl Cell for $cell {
            fn array(cells: impl Iterator<Item = Option<Self>>) -> ArrayRef {
                Arc::new(cells.map(|cell| cell.map($convert)).collect::<$array>())
            }
        }
    )*};
}

cells! {
    u64 => Int64Array, |id| id as i64;
    u32 => Int32Array, |count| count as i32;
    bool => BooleanArray, |flag| flag;
    &str => StringArray, |text| text;
    String => StringArray, |text| text;
    Day => Date32Array, |day| (FIRST_DAY + day.0) as i32;
    Instant => TimestampMicrosecondArray, |instant| instant.unix_seconds() * 1_000_000;
}

impl Cell for Hundredths {
    fn array(cells: impl Iterator<Item = Option<Self>>) -> ArrayRef {
        let values: Decimal128Array = cells.map(|cell| cell.map(|it| i128::from(it.0))).collect();
        Arc::new(values.with_data_type(DataType::Decimal128(12, 2)))
    }
}

/// A batch that is built a column at a time from its rows.
pub(crate) struct Columns<Row> {
    rows: Vec<Row>,
    columns: Vec<(&'static str, ArrayRef, bool)>,
}

impl<Row> Columns<Row> {
    pub fn of(rows: impl Iterator<Item = Row>) -> Self {
        Self { rows: rows.collect(), columns: Vec::new() }
    }

    pub fn with<T: Cell>(mut self, name: &'static str, cell: impl Fn(&mut Row) -> T) -> Self {
        let array = T::array(self.rows.iter_mut().map(|row| Some(cell(row))));
        self.columns.push((name, array, true));
        self
    }

    pub fn finish(self) -> RecordBatch {
        RecordBatch::try_from_iter_with_nullable(self.columns).expect("each column has every row")
    }
}
