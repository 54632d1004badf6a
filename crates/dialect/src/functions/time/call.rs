//! The arguments of one call, row by row. A constant is held, and read, only once.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, StringViewBuilder, make_array,
};
use datafusion::arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{
    ArrowNativeType, DataType, Date32Type, Float64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType,
};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::ColumnarValue;
use pivotwell_calendar::{Interval, Zone, days_of, is_infinite};
use pivotwell_protocol::Result as Checked;

use super::{Kind, Overload};
use crate::error::raise;

#[inline]
pub fn interval_of(held: IntervalMonthDayNano) -> Interval {
    Interval::from_arrow(held.months, held.days, held.nanoseconds)
}

#[inline]
pub fn in_arrow(interval: Interval) -> Checked<IntervalMonthDayNano> {
    interval.to_arrow().map(|(months, days, rest)| IntervalMonthDayNano::new(months, days, rest))
}

pub fn zone_named(name: &str) -> Result<Zone> {
    Zone::named(name).ok_or_else(|| internal_datafusion_err!("a plan has the unknown zone {name}"))
}

pub struct Call<'a> {
    pub args: Vec<ArrayRef>,
    pub kinds: &'static [Kind],
    pub rows: usize,
    pub result: &'a DataType,
    /// The rows in which any argument is NULL.
    pub nulls: Option<NullBuffer>,
    session: Zone,
}

impl<'a> Call<'a> {
    pub fn new(
        overload: &Overload,
        given: &[ColumnarValue],
        rows: usize,
        result: &'a DataType,
    ) -> Result<Self> {
        let (given, zone) = given.split_at(overload.takes.len());
        let session = match zone {
            [ColumnarValue::Scalar(ScalarValue::LargeUtf8(Some(name)))] => zone_named(name)?,
            _ => Zone::UTC,
        };
        let (mut args, mut nulls) = (vec![], None);
        for (at, arg) in given.iter().enumerate() {
            let (values, own) = match arg {
                ColumnarValue::Array(values) => (values.clone(), values.logical_nulls()),
                ColumnarValue::Scalar(value) => {
                    (value.to_array()?, value.is_null().then(|| NullBuffer::new_null(rows)))
                }
            };
            let wanted = overload.parameter(at, values.data_type());
            args.push(match *values.data_type() == wanted {
                true => values,
                false => crate::functions::conversion::cast(&values, &wanted)?,
            });
            nulls = NullBuffer::union(nulls.as_ref(), own.as_ref());
        }
        Ok(Self { args, kinds: overload.takes, rows, result, nulls, session })
    }

    pub fn is_all_null(&self) -> bool {
        self.nulls.as_ref().map_or(0, NullBuffer::null_count) == self.rows
    }

    pub fn session_zone(&self) -> &Zone {
        &self.session
    }

    /// The zone of an argument, if it is an instant.
    pub fn zone_of(&self, at: usize) -> Option<&Zone> {
        (self.kinds[at] == Kind::Instant).then_some(&self.session)
    }

    /// The zone in which an argument's days are counted.
    pub fn calendar_of(&self, at: usize) -> &Zone {
        static UTC: Zone = Zone::UTC;
        self.zone_of(at).unwrap_or(&UTC)
    }

    /// An integer, a date in days, or a time or a timestamp in microseconds.
    pub fn whole(&self, at: usize) -> impl Fn(usize) -> i64 + use<> {
        let (values, mask) = (&self.args[at], self.mask(at));
        let wide = || {
            let data = values.to_data();
            ScalarBuffer::<i64>::new(data.buffers()[0].clone(), data.offset(), data.len())
        };
        let values: ScalarBuffer<i64> = match self.kinds[at] {
            Kind::Date => {
                values.as_primitive::<Date32Type>().values().iter().map(|&it| days_of(it)).collect()
            }
            Kind::Time => wide().iter().map(|nanoseconds| nanoseconds / 1_000).collect(),
            _ => wide(),
        };
        move |row| values[row & mask]
    }

    /// The rows in which an argument is an infinite date or timestamp.
    pub fn infinite_rows(&self, at: usize) -> Vec<usize> {
        if !matches!(self.kinds[at], Kind::Date | Kind::Clock | Kind::Instant) {
            return vec![];
        }
        let value = self.whole(at);
        (0..self.rows).filter(|&row| is_infinite(value(row)) && self.is_known(row)).collect()
    }

    /// The same call, as if an argument were NULL in these rows.
    pub fn without(&self, rows: &[usize]) -> Self {
        let mut known: Vec<_> = (0..self.rows).map(|row| self.is_known(row)).collect();
        rows.iter().for_each(|&row| known[row] = false);
        let (args, session) = (self.args.clone(), self.session.clone());
        Self { args, session, nulls: Some(known.into()), ..*self }
    }

    pub fn float(&self, at: usize) -> impl Fn(usize) -> f64 + use<> {
        let values = self.args[at].as_primitive::<Float64Type>().values().clone();
        let mask = self.mask(at);
        move |row| values[row & mask]
    }

    pub fn span(&self, at: usize) -> impl Fn(usize) -> Interval + use<> {
        let values = self.args[at].as_primitive::<IntervalMonthDayNanoType>().values().clone();
        let mask = self.mask(at);
        move |row| interval_of(values[row & mask])
    }

    pub fn text<'s>(&'s self, at: usize) -> impl Fn(usize) -> &'s str {
        let (values, mask) = (self.args[at].as_string_view(), self.mask(at));
        move |row| values.value(row & mask)
    }

    /// A text that is an option, such as a unit or a zone.
    pub fn option<T: Default>(
        &self,
        at: usize,
        read: fn(&str) -> Checked<T>,
    ) -> Result<Options<T>> {
        let (texts, mask) = (self.args[at].as_string_view(), self.mask(at));
        let values = (0..texts.len()).map(|row| match mask == 0 || self.is_known(row) {
            true => read(texts.value(row)).map_err(raise),
            false => Ok(T::default()),
        });
        Ok(Options { values: values.collect::<Result<_>>()?, mask })
    }

    /// Takes every row of a constant to its one value.
    fn mask(&self, at: usize) -> usize {
        if self.args[at].len() == 1 { 0 } else { usize::MAX }
    }

    pub fn is_known(&self, row: usize) -> bool {
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
    }

    /// `T` must be what the result's type is held as.
    #[inline]
    pub fn map<T: ArrowNativeType>(
        &self,
        compute: impl Fn(usize) -> Checked<T>,
    ) -> Result<ArrayRef> {
        let mut values = vec![T::default(); self.rows];
        for (row, value) in values.iter_mut().enumerate() {
            match compute(row) {
                Ok(computed) => *value = computed,
                Err(error) if self.is_known(row) => return Err(raise(error)),
                Err(_) => {}
            }
        }
        let data = ArrayData::builder(self.result.clone()).len(self.rows).nulls(self.nulls.clone());
        Ok(make_array(data.add_buffer(Buffer::from_vec(values)).build()?))
    }

    pub fn times(&self, compute: impl Fn(usize) -> Checked<i64>) -> Result<ArrayRef> {
        self.map(|row| Ok(compute(row)? * 1_000))
    }

    pub fn spans(&self, compute: impl Fn(usize) -> Checked<Interval>) -> Result<ArrayRef> {
        self.map(|row| in_arrow(compute(row)?))
    }

    /// By the template in the second argument. An empty one gives NULL.
    pub fn texts(&self, write: impl Fn(usize, &mut String) -> Checked<()>) -> Result<ArrayRef> {
        let (mut texts, mut text) = (StringViewBuilder::with_capacity(self.rows), String::new());
        let (template, mut bytes) = (self.text(1), 0);
        for row in 0..self.rows {
            if self.is_known(row) && !template(row).is_empty() {
                text.clear();
                write(row, &mut text).map_err(raise)?;
                bytes += text.len();
                crate::size::check(self.rows, bytes)?;
                texts.append_value(&text);
            } else {
                texts.append_null();
            }
        }
        Ok(Arc::new(texts.finish()))
    }
}

pub struct Options<T> {
    values: Vec<T>,
    mask: usize,
}

impl<T> Options<T> {
    #[inline]
    pub fn at(&self, row: usize) -> &T {
        &self.values[row & self.mask]
    }

    pub fn constant(&self) -> Option<&T> {
        (self.mask == 0).then(|| self.at(0))
    }
}
