//! The first 128 bits of each row's sort key, as one number. If one is less than another, so is its key.
//!
//! Each column adds a bit for NULL, and then as many bits of its value as there is room for. No column
//! follows one whose bits do not tell all of its values apart.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use pivotwell_runtime::bits::fill_nulls;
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
            let (mut values, width) = ascending(column, value_room)?;
            let bits = width.unwrap_or(u128::BITS).min(value_room);
            let (null, flip) = (u128::from(!options.nulls_first) << bits, (1 << bits) - 1);
            let flip = if options.descending { flip } else { 0 } | null ^ 1 << bits;
            values.iter_mut().for_each(|value| *value = *value >> (u128::BITS - bits) ^ flip);
            column.logical_nulls().iter().for_each(|nulls| fill_nulls(&mut values, nulls, null));
            room = value_room - bits;
            of_rows.iter_mut().zip(values).for_each(|(prefix, value)| *prefix |= value << room);
            if width != Some(bits) {
                return Ok(Self { of_rows, are_whole: false });
            }
        }
        Ok(Self { of_rows, are_whole: true })
    }
}

/// Numbers that never fall as the values rise, of which the top bits count: at most so many as there is
/// `room` for. Also how many tell all values apart, if any number does.
fn ascending(column: &ArrayRef, room: u32) -> Result<(Vec<u128>, Option<u32>)> {
    fn integers<T: Integer>(values: &[T]) -> (Vec<u128>, Option<u32>) {
        let (bits, is_signed) = (8 * size_of::<T>() as u32, T::usize_as(usize::MAX) < T::default());
        let shifted = values.iter().map(|&value| (value.into() << (128 - bits)).cast_unsigned());
        (shifted.map(|value| value ^ u128::from(is_signed) << 127).collect(), Some(bits))
    }
    Ok(match column.data_type() {
        DataType::Decimal128(..) => {
            // The top bits of most are all alike, so the rare large ones are clamped instead.
            let most = (1 << (room - 1)) - 1;
            let values = column.as_primitive::<Decimal128Type>().values().iter();
            let clamped = values.map(|&it| (it.clamp(-most, most) << (128 - room)).cast_unsigned());
            (clamped.map(|value| value ^ 1 << 127).collect(), None)
        }
        DataType::Float64 => {
            let bits = column.as_primitive::<Float64Type>().values().iter().map(|it| it.to_bits());
            let ordered = bits.map(|bits| bits ^ (bits.cast_signed() >> 63).cast_unsigned() >> 1);
            integers(&Vec::from_iter(ordered.map(u64::cast_signed)))
        }
        DataType::Boolean => {
            (column.as_boolean().values().iter().map(|it| u128::from(it) << 127).collect(), Some(1))
        }
        DataType::Utf8View | DataType::BinaryView => {
            let (Views { views, buffers }, no_texts) = (Views::new(column), [Default::default()]);
            let buffers = if buffers.is_empty() { &no_texts } else { buffers };
            let first = |row| first_bytes(Views::onward(&views, buffers, row), views[row] as u32);
            ((0..views.len()).map(first).collect(), None)
        }
        other => with_integers!(column, values => integers(values), {
            let converter = RowConverter::new(vec![SortField::new(other.clone())])?;
            let rows = converter.convert_columns(std::slice::from_ref(column))?;
            (rows.iter().map(|row| first_bytes(row.data(), row.data().len() as u32)).collect(), None)
        }),
    })
}

/// The first `length` of `bytes`, as far as they fit, and zeros after them.
#[inline(always)]
fn first_bytes(bytes: &[u8], length: u32) -> u128 {
    let padded = || std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
    let word = u128::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(padded));
    word & !u128::MAX.unbounded_shr(8 * length.min(16))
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
