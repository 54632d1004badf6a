//! The first 128 bits of each row's sort key, as one number. If one is less than another, so is its key.
//!
//! Each column adds a bit for NULL, and then as many bits of its value as there is room for. No column
//! follows one whose bits do not tell all of its values apart.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use pivotwell_runtime::views::Views;

use crate::join::packing::{Integer, with_integers};

/// Columns by position.
pub type Order = [(usize, SortOptions)];

pub struct Prefixes {
    pub of_rows: Vec<u128>,
    /// Rows with the same prefix have the same key. It depends only on the types.
    pub are_whole: bool,
}

impl Prefixes {
    /// No column of the `order` may be nested.
    pub fn new(columns: &[ArrayRef], order: &Order, rows: usize) -> Result<Self> {
        let (mut of_rows, mut room) = (vec![0; rows], u128::BITS);
        for &(position, options) in order {
            let (column, Some(value_room @ 1..)) = (&columns[position], room.checked_sub(1)) else {
                return Ok(Self { of_rows, are_whole: false });
            };
            let mut field = Field { prefixes: &mut of_rows, column, options, room: value_room };
            match field.add_column()? {
                Some(width) if width <= value_room => room = value_room - width,
                _ => return Ok(Self { of_rows, are_whole: false }),
            }
        }
        Ok(Self { of_rows, are_whole: true })
    }
}

/// One column's place in the prefixes: the bit at `room`, and those below it.
struct Field<'a> {
    prefixes: &'a mut [u128],
    column: &'a ArrayRef,
    options: SortOptions,
    room: u32,
}

impl Field<'_> {
    /// Returns how many bits would tell all values apart, if any number does.
    fn add_column(&mut self) -> Result<Option<u32>> {
        let (column, room) = (self.column, self.room);
        Ok(match column.data_type() {
            DataType::Decimal128(..) => {
                // The top bits of most are all alike, so the rare large ones are clamped instead.
                let (values, half) =
                    (column.as_primitive::<Decimal128Type>().values(), 1 << (room - 1));
                self.add(room, values.iter().map(|&it| (it.clamp(-half, half - 1) + half) as u128));
                None
            }
            DataType::Float64 => {
                let bits =
                    column.as_primitive::<Float64Type>().values().iter().map(|it| it.to_bits());
                let flipped =
                    |bits: u64| bits ^ ((bits.cast_signed() >> 63).cast_unsigned() | 1 << 63);
                self.add_words(u64::BITS, bits.map(flipped))
            }
            DataType::Boolean => {
                self.add_words(1, column.as_boolean().values().iter().map(u64::from))
            }
            DataType::Utf8View | DataType::BinaryView => {
                let (Views { views, buffers }, no_texts) =
                    (Views::new(column), [Default::default()]);
                let buffers = if buffers.is_empty() { &no_texts } else { buffers };
                let text = |row| (Views::onward(&views, buffers, row), views[row] as u32 as usize);
                self.add_bytes((0..views.len()).map(text))
            }
            other => with_integers!(column, values => self.add_integers(values), {
                let converter = RowConverter::new(vec![SortField::new(other.clone())])?;
                let rows = converter.convert_columns(std::slice::from_ref(column))?;
                self.add_bytes(rows.iter().map(|row| (row.data(), row.data().len())))
            }),
        })
    }

    /// None is wider than 64 bits.
    fn add_integers<T: Integer>(&mut self, values: &[T]) -> Option<u32> {
        let (width, is_signed) =
            (8 * size_of::<T>() as u32, T::usize_as(usize::MAX) < T::default());
        let least = -i128::from(is_signed) << (width - 1);
        self.add_words(width, values.iter().map(|value| value.above(least)))
    }

    #[inline(always)]
    fn add_words(&mut self, width: u32, words: impl Iterator<Item = u64>) -> Option<u32> {
        let lost = width.saturating_sub(self.room);
        self.add(width - lost, words.map(|word| u128::from(word >> lost)));
        Some(width)
    }

    /// Each value is so many of some bytes. A shorter one is padded with zeros.
    #[inline(always)]
    fn add_bytes<'b>(&mut self, values: impl Iterator<Item = (&'b [u8], usize)>) -> Option<u32> {
        let (masks, lost): ([_; 17], _) =
            (std::array::from_fn(|it| !u128::MAX.unbounded_shr(8 * it as u32)), 128 - self.room);
        let first_bits = |(bytes, length): (&[u8], usize)| {
            let padded = || std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
            let word = u128::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(padded));
            (word & masks[length.min(16)]) >> lost
        };
        self.add(self.room, values.map(first_bits));
        None
    }

    /// `values` have so many `bits`, and never fall as the column's values rise.
    #[inline(always)]
    fn add(&mut self, bits: u32, values: impl Iterator<Item = u128>) {
        let (shift, SortOptions { descending, nulls_first }) = (self.room - bits, self.options);
        let (flag, all) = (1 << self.room, ((1 << bits) - 1) << shift);
        let flip = if nulls_first { flag } else { 0 } | if descending { all } else { 0 };
        self.prefixes.iter_mut().zip(values).for_each(|(prefix, it)| *prefix |= it << shift ^ flip);
        let nulls = self.column.logical_nulls().map(|nulls| !nulls.inner());
        for row in nulls.iter().flat_map(|nulls| nulls.set_indices()) {
            self.prefixes[row] = self.prefixes[row] & !all ^ flag;
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringViewArray};
    use arrow::compute::{LexicographicalComparator, SortColumn, cast};
    use arrow::datatypes::TimeUnit;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const TYPES: [DataType; 13] = [
        DataType::Boolean,
        DataType::Int8,
        DataType::UInt16,
        DataType::Int32,
        DataType::Int64,
        DataType::UInt64,
        DataType::Timestamp(TimeUnit::Microsecond, None),
        DataType::Float32,
        DataType::Float64,
        DataType::Decimal128(38, 0),
        DataType::Decimal128(38, 19),
        DataType::Utf8View,
        DataType::Utf8,
    ];

    /// Few values of a random type, among them its extremes, and some NULLs.
    pub fn random_column(random: &mut ChaCha8Rng, rows: usize) -> ArrayRef {
        let data_type = TYPES.choose(random).unwrap();
        let edges =
            [i64::MIN, -129, -128, -1, 0, 1, 2, 127, 65_535, 1 << 40, i64::MAX - 1, i64::MAX];
        let mut draw = |_| random.random_bool(0.9).then(|| *edges.choose(random).unwrap());
        let numbers = Int64Array::from_iter((0..rows).map(&mut draw));
        let text =
            |n: i64| format!("{}{}", "\0ż".repeat(n as usize % 4 * 2), "\0".repeat(n as usize % 3));
        match data_type.is_string() {
            true => {
                cast(&StringViewArray::from_iter(numbers.iter().map(|it| it.map(text))), data_type)
            }
            false => cast(&(Arc::new(numbers) as ArrayRef), data_type),
        }
        .unwrap()
    }

    pub fn random_order(random: &mut ChaCha8Rng, columns: usize) -> Vec<(usize, SortOptions)> {
        (0..columns).map(|at| (at, SortOptions::new(random.random(), random.random()))).collect()
    }

    pub fn comparator(columns: &[ArrayRef], order: &Order) -> LexicographicalComparator {
        let key = |&(at, options): &(usize, _)| SortColumn {
            values: columns[at].clone(),
            options: Some(options),
        };
        LexicographicalComparator::try_new(&Vec::from_iter(order.iter().map(key))).unwrap()
    }

    #[test]
    fn prefixes_never_contradict_their_keys() {
        let mut told_apart = 0;
        for seed in 0..3000 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let columns =
                Vec::from_iter((0..=seed % 5).map(|_| random_column(random, 41).slice(1, 40)));
            let order = random_order(random, columns.len());
            let Prefixes { of_rows, are_whole } = Prefixes::new(&columns, &order, 40).unwrap();
            let keys = comparator(&columns, &order);
            for (left, right) in (0..40).flat_map(|left| (0..left).map(move |it| (left, it))) {
                let by_prefix = of_rows[left].cmp(&of_rows[right]);
                let is_open = by_prefix.is_eq() && !are_whole;
                assert!(is_open || by_prefix == keys.compare(left, right), "seed {seed}");
                told_apart += usize::from(by_prefix.is_ne());
            }
        }
        assert!(told_apart > 3000 * 780 * 3 / 4);
    }
}
