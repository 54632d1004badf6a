//! One column's bits in the code of a key.
//!
//! NULL is 0. An integer is its place in a window that holds all that have been seen, and a string
//! is its number among the distinct ones.

use arrow::array::{Array, ArrayData, ArrayRef, UInt32Array, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_runtime::bits::{fill_nulls, where_true};

use super::strings::Strings;
use crate::join::packing::{Integer, is_integer, range, with_integers};

pub(super) struct Digit {
    data_type: DataType,
    pub window: Window,
    strings: Option<Strings>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Window {
    /// The value whose digit is 1.
    pub least: i128,
    pub bits: u32,
}

impl Window {
    #[inline(always)]
    pub fn digit(self, code: u64, shift: u32) -> u64 {
        code >> shift & ((1 << self.bits) - 1)
    }

    /// Adds each value's digit to its row's code, and says whether all were inside.
    fn encode<T: Integer>(
        self,
        values: &[T],
        nulls: Option<&NullBuffer>,
        shift: u32,
        codes: &mut [u64],
    ) -> bool {
        let mut seen = 0;
        let mut digit = |value: T| {
            let place = value.above(self.least);
            seen |= place | place.wrapping_add(1);
            place.wrapping_add(1) << shift
        };
        match nulls.filter(|nulls| nulls.null_count() > 0) {
            None => codes.iter_mut().zip(values).for_each(|(code, &value)| *code |= digit(value)),
            Some(nulls) => {
                // What lies under a NULL must not count as outside, so it is replaced by a true value.
                let Some(valid) = nulls.valid_indices().next() else { return true };
                let (mut values, mut digits) = (values.to_vec(), vec![0; values.len()]);
                let filler = values[valid];
                fill_nulls(&mut values, nulls, filler);
                digits.iter_mut().zip(values).for_each(|(own, value)| *own = digit(value));
                fill_nulls(&mut digits, nulls, 0);
                codes.iter_mut().zip(digits).for_each(|(code, digit)| *code |= digit);
            }
        }
        seen >> self.bits == 0
    }

    /// One that also holds `low..=high`, with its spare room on the side to which it has grown.
    fn including(self, low: i128, high: i128) -> Option<Self> {
        let greatest = self.least.checked_add((1 << self.bits) - 2)?;
        let (from, to) = match self.bits {
            0 => (low, high),
            _ => (low.min(self.least), high.max(greatest)),
        };
        let count = i64::try_from(to.checked_sub(from)?.checked_add(1)?).ok()?;
        let bits = count.ilog2() + 1;
        let spare = (1 << bits) - 1 - i128::from(count);
        let below = match self.bits {
            0 => spare / 2,
            _ if from < self.least => spare,
            _ => 0,
        };
        Some(Self { least: from.checked_sub(below)?, bits })
    }
}

impl Digit {
    pub fn new(data_type: &DataType) -> Option<Self> {
        let strings = (data_type == &DataType::Utf8View).then(Strings::default);
        let digit = Self { data_type: data_type.clone(), window: Window::default(), strings };
        (digit.strings.is_some() || is_integer(data_type)).then_some(digit)
    }

    /// Returns false if a value is outside the window. Bits from `shift` up are then spoiled.
    pub fn encode(&mut self, column: &ArrayRef, shift: u32, codes: &mut [u64]) -> bool {
        let (window, nulls) = (self.window, column.nulls());
        match &mut self.strings {
            Some(strings) => {
                let numbers = strings.number(column).filter(|_| strings.len() >> window.bits == 0);
                numbers.is_some_and(|numbers| window.encode(&numbers, nulls, shift, codes))
            }
            None => with_integers!(column, it => window.encode(it, nulls, shift, codes), false),
        }
    }

    /// A window for the `column` that did not fit, unless its values are too far apart or too many.
    pub fn wider(&self, column: &ArrayRef) -> Option<Window> {
        if let Some(strings) = &self.strings {
            let bits = strings.len().checked_ilog2()? + 1;
            return (!strings.is_full()).then_some(Window { least: 0, bits });
        }
        let (low, high) = with_integers!(column, it => range(column, it), None)?;
        self.window.including(low, high)
    }

    pub fn bytes(&self) -> usize {
        self.strings.as_ref().map_or(0, Strings::bytes)
    }

    pub fn decode(self, codes: &[u64], shift: u32) -> Result<ArrayRef> {
        let digit = |code: u64| self.window.digit(code, shift);
        let present = where_true(codes, |code| digit(code) != 0);
        let nulls = Some(NullBuffer::new(present)).filter(|nulls| nulls.null_count() > 0);
        let places = codes.iter().map(|&code| digit(code).saturating_sub(1));
        let values = places.map(|place| self.window.least.wrapping_add(place.into()));
        if let Some(strings) = self.strings {
            let numbers = UInt32Array::new(values.map(|number| number as u32).collect(), nulls);
            return Ok(take(&strings.finish(), &numbers, None)?);
        }
        let values = match self.data_type.primitive_width() {
            Some(1) => Buffer::from_vec(values.map(|value| value as u8).collect()),
            Some(2) => Buffer::from_vec(values.map(|value| value as u16).collect()),
            Some(4) => Buffer::from_vec(values.map(|value| value as u32).collect()),
            Some(8) => Buffer::from_vec(values.map(|value| value as u64).collect()),
            _ => Buffer::from_vec(values.collect::<Vec<i128>>()),
        };
        let array = ArrayData::builder(self.data_type).len(codes.len()).nulls(nulls);
        Ok(make_array(array.add_buffer(values).build()?))
    }
}
