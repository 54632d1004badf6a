//! The hash that hash tables, filters and sketches are built on, and [that of buckets](crate::bucket_hash).
//!
//! It depends on values alone: not on the process, the batch, or how Arrow lays the values out.
//! Values that SQL calls equal hash alike, so -0.0 is 0.0 and every NaN is one NaN. The top
//! [`PREFIX_BITS`](pivotwell_protocol::PREFIX_BITS) choose the slice, so the rows of one task often
//! agree in them, and a table must use the others.
//!
//! Every node of a cluster must compute the same function. Changing it changes the protocol.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::array::cast::AsArray;
use arrow::array::types::*;
use arrow::array::{Array, ArrayRef, GenericByteArray, OffsetSizeTrait};
use arrow::buffer::Buffer;
use arrow::datatypes::{ArrowNativeType, DataType, IntervalUnit, ToByteSlice};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, internal_err};
use xxhash_rust::xxh3::xxh3_64;

use crate::bits::fill_nulls;
use crate::uuids;
use crate::views::{INLINE_BYTES, Lengths, Views, image, pointee, word_at};

/// Stands for NULL, in every type.
const NULL_WORD: u64 = 0x6a09_e667_f3bc_c909;
const ADDEND: u64 = 0x9e37_79b9_7f4a_7c15;
const FACTORS: [u64; 2] = [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb];

/// Replaces `out` with one hash for each of the `rows` rows of `columns`. With no columns, all are 0.
pub fn hash_rows(columns: &[ArrayRef], rows: usize, out: &mut Vec<u64>) -> Result<()> {
    out.clear();
    out.resize(rows, 0);
    for column in columns {
        if column.len() != rows {
            return internal_err!("a column of {} rows was hashed as {rows}", column.len());
        }
        absorb_column(column, out)?;
    }
    Ok(())
}

/// The hash of a row that went `hash` so far and has `word` next. It is a bijection in each.
#[inline(always)]
pub fn absorb(hash: u64, word: u64) -> u64 {
    let mut mixed = hash.wrapping_add(word).wrapping_add(ADDEND);
    mixed = (mixed ^ (mixed >> 30)).wrapping_mul(FACTORS[0]);
    mixed = (mixed ^ (mixed >> 27)).wrapping_mul(FACTORS[1]);
    mixed ^ (mixed >> 31)
}

/// The word of a row that has one column and this `hash`. It undoes [`absorb`].
#[inline(always)]
pub(crate) fn only_word(hash: u64) -> u64 {
    let unshift = |mixed: u64, by: u32| mixed ^ (mixed >> by) ^ (mixed >> (2 * by));
    let mixed = unshift(hash, 31).wrapping_mul(const { inverse(FACTORS[1]) });
    let mixed = unshift(mixed, 27).wrapping_mul(const { inverse(FACTORS[0]) });
    unshift(mixed, 30).wrapping_sub(ADDEND)
}

/// The number whose wrapping product with `odd` is 1.
pub const fn inverse(odd: u64) -> u64 {
    // Each of Newton's steps doubles the three bits that are right to begin with.
    let (mut inverse, mut right_bits) = (odd, 3);
    while right_bits < u64::BITS {
        inverse = inverse.wrapping_mul(2_u64.wrapping_sub(odd.wrapping_mul(inverse)));
        right_bits *= 2;
    }
    inverse
}

/// The bits of a float, with one zero and one NaN.
#[inline(always)]
pub fn float_word(value: f64) -> u64 {
    if value.is_nan() { f64::NAN.to_bits() } else { (value + 0.0).to_bits() }
}

fn absorb_column(array: &dyn Array, out: &mut [u64]) -> Result<()> {
    use DataType::*;
    match array.data_type() {
        Null => absorb_words(array, std::iter::repeat(NULL_WORD), out),
        Boolean => absorb_words(array, array.as_boolean().values().iter().map(u64::from), out),
        Int8 => absorb_natives(array, out, |value: i8| value as u64),
        Int16 => absorb_natives(array, out, |value: i16| value as u64),
        Int32 | Date32 | Time32(_) | Decimal32(..) | Interval(IntervalUnit::YearMonth) => {
            absorb_natives(array, out, |value: i32| value as u64)
        }
        Int64 | Date64 | Time64(_) | Timestamp(..) | Duration(_) | Decimal64(..) | UInt64 => {
            absorb_natives(array, out, |value: u64| value)
        }
        UInt8 => absorb_natives(array, out, |value: u8| value.into()),
        UInt16 => absorb_natives(array, out, |value: u16| value.into()),
        UInt32 => absorb_natives(array, out, |value: u32| value.into()),
        Float16 => {
            let values = array.as_primitive::<Float16Type>().values();
            absorb_words(array, values.iter().map(|value| float_word(value.to_f64())), out)
        }
        Float32 => absorb_natives(array, out, |value: f32| float_word(value.into())),
        Float64 => absorb_natives(array, out, float_word),
        Decimal128(..) => absorb_natives(array, out, wide_word),
        Decimal256(..) => absorb_natives(array, out, native_word::<arrow::datatypes::i256>),
        Interval(IntervalUnit::DayTime) => {
            absorb_natives(array, out, native_word::<IntervalDayTime>)
        }
        Interval(IntervalUnit::MonthDayNano) => {
            absorb_natives(array, out, native_word::<IntervalMonthDayNano>)
        }
        Utf8 => absorb_bytes(array.as_string::<i32>(), out),
        LargeUtf8 => absorb_bytes(array.as_string::<i64>(), out),
        Binary => absorb_bytes(array.as_binary::<i32>(), out),
        LargeBinary => absorb_bytes(array.as_binary::<i64>(), out),
        Utf8View | BinaryView => absorb_views(array, out),
        FixedSizeBinary(16) => {
            absorb_words(array, uuids::values_of(array).iter().map(|value| long_word(value)), out)
        }
        FixedSizeBinary(_) => {
            let values = array.as_fixed_size_binary().iter();
            absorb_words(array, values.map(|value| value.map_or(NULL_WORD, bytes_word)), out)
        }
        _ => return absorb_nested(array, out),
    }
    Ok(())
}

fn absorb_nested(array: &dyn Array, out: &mut [u64]) -> Result<()> {
    use DataType::*;
    match array.data_type() {
        Dictionary(_, values) => absorb_column(&arrow::compute::cast(array, values)?, out),
        RunEndEncoded(_, values) => {
            absorb_column(&arrow::compute::cast(array, values.data_type())?, out)
        }
        Struct(_) => {
            let mut fields = Vec::new();
            hash_rows(array.as_struct().columns(), array.len(), &mut fields)?;
            absorb_words(array, fields.into_iter(), out);
            Ok(())
        }
        List(_) => {
            let list = array.as_list::<i32>();
            absorb_lists(array, list.values(), spans(list.offsets()), out)
        }
        LargeList(_) => {
            let list = array.as_list::<i64>();
            absorb_lists(array, list.values(), spans(list.offsets()), out)
        }
        ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            absorb_column(&arrow::compute::cast(array, &LargeList(item.clone()))?, out)
        }
        Map(..) => {
            let map = array.as_map();
            absorb_lists(array, map.entries(), spans(map.offsets()), out)
        }
        other => {
            let converter = RowConverter::new(vec![SortField::new(other.clone())])?;
            let rows = converter.convert_columns(&[array.slice(0, array.len())])?;
            absorb_words(array, rows.iter().map(|row| bytes_word(row.as_ref())), out);
            Ok(())
        }
    }
}

#[inline(always)]
fn absorb_words(array: &dyn Array, words: impl Iterator<Item = u64>, out: &mut [u64]) {
    match array.logical_null_count() {
        0 => out.iter_mut().zip(words).for_each(|(hash, word)| *hash = absorb(*hash, word)),
        _ => absorb_slow_words(array, words, out),
    }
}

/// For words that take many steps. The processor overlaps more rows in two short loops than in a long one.
#[inline(always)]
fn absorb_slow_words(array: &dyn Array, words: impl Iterator<Item = u64>, out: &mut [u64]) {
    let mut words: Vec<_> = words.take(out.len()).collect();
    array.logical_nulls().iter().for_each(|nulls| fill_nulls(&mut words, nulls, NULL_WORD));
    out.iter_mut().zip(words).for_each(|(hash, word)| *hash = absorb(*hash, word));
}

fn absorb_natives<T: ArrowNativeType>(array: &dyn Array, out: &mut [u64], word: impl Fn(T) -> u64) {
    let data = array.to_data();
    absorb_words(array, data.buffer::<T>(0).iter().map(|&value| word(value)), out);
}

fn absorb_bytes<T: ByteArrayType>(array: &GenericByteArray<T>, out: &mut [u64]) {
    let words = spans(array.offsets()).map(|span| bytes_word(&array.value_data()[span]));
    absorb_words(array, words, out);
}

fn absorb_views(array: &dyn Array, out: &mut [u64]) {
    let all = Views::new(array);
    let (views, buffers) = (all.views.iter(), all.buffers);
    if buffers.is_empty() {
        return absorb_words(array, views.map(|&view| view_word(view)), out);
    }
    let Lengths { are_alike, usual_most } = all.lengths();
    match usual_most {
        _ if are_alike || usual_most > 80 => {
            let word = |&view: &u128| match view as u32 as usize {
                ..=INLINE_BYTES => view_word(view),
                length => long_word(&pointee(view, buffers)[..length]),
            };
            absorb_slow_words(array, views.map(word), out)
        }
        ..=32 => absorb_slow_words(array, views.map(|view| ragged_word::<1>(view, buffers)), out),
        33..=48 => absorb_slow_words(array, views.map(|view| ragged_word::<2>(view, buffers)), out),
        _ => absorb_slow_words(array, views.map(|view| ragged_word::<4>(view, buffers)), out),
    }
}

/// The same as [`bytes_word`], with no branch on the length of a string that has at most so many
/// blocks before its last. A mispredicted branch costs more than the whole hash.
#[inline(always)]
fn ragged_word<const BLOCKS: usize>(view: &u128, buffers: &[Buffer]) -> u64 {
    let (bytes, length) = (image(view, buffers), *view as u32 as usize);
    if length > 16 * (BLOCKS + 1) {
        return long_word(bytes);
    }
    let block =
        |low, high| u128::from(word_at(bytes, high)) << 64 | u128::from(word_at(bytes, low));
    let seed = select_unpredictable(length > INLINE_BYTES, seed_of(length), 0);
    let word = (0..BLOCKS).map(|it| 16 * it).fold(seed, |word, at| {
        select_unpredictable(at + 16 < length, fold(word, block(at, at + 8)), word)
    });
    // With fewer than 16 bytes the first offset wraps around, and so stands for the last eight.
    let high = select_unpredictable(bytes.len() < 16, 0, usize::MAX);
    fold(word, block(bytes.len().wrapping_sub(16), high))
}

#[inline(always)]
fn seed_of(length: usize) -> u64 {
    (length as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn absorb_lists(
    array: &dyn Array,
    items: &dyn Array,
    spans: impl Iterator<Item = Range<usize>> + Clone,
    out: &mut [u64],
) -> Result<()> {
    // A sliced list still holds the items of the rows that were cut off.
    let first = spans.clone().next().map_or(0, |span| span.start);
    let count = spans.clone().last().map_or(0, |span| span.end - first);
    let mut hashes = vec![0; count];
    absorb_column(&items.slice(first, count), &mut hashes)?;
    let words = spans.map(|span| {
        hashes[span.start - first..span.end - first].iter().fold(0, |all, &item| absorb(all, item))
    });
    absorb_words(array, words, out);
    Ok(())
}

fn spans<O: OffsetSizeTrait>(offsets: &[O]) -> impl Iterator<Item = Range<usize>> + Clone {
    offsets.windows(2).map(|pair| pair[0].as_usize()..pair[1].as_usize())
}

#[inline(always)]
fn wide_word(value: i128) -> u64 {
    i64::try_from(value).map_or_else(|_| view_word(value as u128), |narrow| narrow as u64)
}

fn native_word<T: ArrowNativeType>(value: T) -> u64 {
    xxh3_64(value.to_byte_slice())
}

/// Short strings are hashed as the views that would hold them, so that views need no unpacking.
#[inline(always)]
fn bytes_word(bytes: &[u8]) -> u64 {
    if bytes.len() > INLINE_BYTES {
        return long_word(bytes);
    }
    let mut view = [0; 16];
    view[0] = bytes.len() as u8;
    view[4..4 + bytes.len()].copy_from_slice(bytes);
    view_word(u128::from_le_bytes(view))
}

#[inline(always)]
fn view_word(view: u128) -> u64 {
    fold(0, view)
}

/// For more than [`INLINE_BYTES`]. A usual key takes a third of the instructions that XXH3 would.
#[inline(always)]
fn long_word(bytes: &[u8]) -> u64 {
    let seed = seed_of(bytes.len());
    let block = |word, block: &[u8; 16]| fold(word, u128::from_le_bytes(*block));
    match bytes.last_chunk() {
        Some(_) if bytes.len() > 128 => xxh3_64(bytes),
        Some(last) => block(bytes[..bytes.len() - 1].as_chunks().0.iter().fold(seed, block), last),
        None => {
            let half =
                |half: Option<&[u8; 8]>| u128::from(half.map_or(0, |it| u64::from_le_bytes(*it)));
            fold(seed, half(bytes.first_chunk()) << 64 | half(bytes.last_chunk()))
        }
    }
}

/// Mixes 16 more bytes into `word`, by folding the halves of one wide product.
#[inline(always)]
fn fold(word: u64, block: u128) -> u64 {
    let left = block as u64 ^ 0xbb67_ae85_84ca_a73b;
    let right = (block >> 64) as u64 ^ word ^ 0xa54f_f53a_5f1d_36f1;
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::*;
    use arrow::compute::cast;
    use pivotwell_protocol::{BUCKETS, bucket_of};

    use super::*;

    fn hashes(columns: &[ArrayRef]) -> Vec<u64> {
        let mut out = Vec::new();
        hash_rows(columns, columns[0].len(), &mut out).unwrap();
        out
    }

    #[test]
    fn the_function_is_fixed() {
        assert_eq!(hashes(&[Arc::new(Int64Array::from(vec![0]))]), [0xe220_a839_7b1d_cdaf]);
    }

    #[test]
    fn a_string_hashes_alike_in_every_layout() {
        let texts = [Some(""), None, Some("a"), Some("twelve bytes"), Some("thirteen byte")];
        let plain: ArrayRef = Arc::new(StringArray::from(texts.to_vec()));
        let expected = hashes(std::slice::from_ref(&plain));
        assert_eq!(expected.iter().collect::<std::collections::HashSet<_>>().len(), texts.len());
        let dictionary = DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into());
        for layout in [DataType::LargeUtf8, DataType::Utf8View, dictionary] {
            let other = cast(&plain, &layout).unwrap();
            assert_eq!(hashes(&[other.slice(1, 4)]), expected[1..], "{layout}");
        }
    }

    #[test]
    fn a_string_hashes_alike_whatever_the_lengths_of_its_neighbours() {
        for seed in 0..400 {
            let viewed: ArrayRef = Arc::new(crate::views::tests::ragged(seed, 300));
            assert_eq!(hashes(&[cast(&viewed, &DataType::Binary).unwrap()]), hashes(&[viewed]));
        }
    }

    #[test]
    fn texts_that_differ_anywhere_hash_apart() {
        let texts = (0..140).flat_map(|before| [0, 1, 9, 30].map(|after| (before, after)));
        let texts = texts.flat_map(|(before, after)| {
            (0..1000).map(move |it| format!("{}{it:03}{}", "\0".repeat(before), "\0".repeat(after)))
        });
        let all = hashes(&[Arc::new(StringViewArray::from_iter_values(texts))]);
        assert_eq!(all.iter().collect::<std::collections::HashSet<_>>().len(), all.len());
    }

    #[test]
    fn equal_floats_hash_alike() {
        let odd_nan = f64::from_bits(f64::NAN.to_bits() | 1 << 63 | 7);
        let all = hashes(&[Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, odd_nan]))]);
        assert!(all[0] == all[1] && all[2] == all[3] && all[0] != all[2]);
    }

    #[test]
    fn what_lies_under_a_null_does_not_count() {
        let nulls = Some(vec![false, false].into());
        let all = hashes(&[Arc::new(Int32Array::new(vec![1, 2].into(), nulls))]);
        assert_eq!(all, hashes(&[Arc::new(NullArray::new(2))]));
    }

    #[test]
    fn lists_hash_by_their_items_in_order() {
        let rows = [vec![9.0], vec![0.0, 1.0], vec![1.0, 0.0], vec![-0.0, 1.0], vec![]];
        let rows = rows.map(|row| Some(row.into_iter().map(Some)));
        let lists = ListArray::from_iter_primitive::<Float64Type, _, _>(rows).slice(1, 4);
        let all = hashes(&[Arc::new(lists)]);
        assert!(all[0] == all[2] && all[0] != all[1] && all[0] != all[3]);
    }

    #[test]
    fn regular_keys_fill_the_buckets_evenly() {
        let rows = BUCKETS as i64 * 100;
        let high = Int64Array::from_iter_values((0..rows).map(|row| (row / 640) << 32));
        let low = Int64Array::from_iter_values((0..rows).map(|row| (row % 640) << 32));
        let mut counts = vec![0; BUCKETS as usize];
        for hash in hashes(&[Arc::new(high), Arc::new(low)]) {
            counts[bucket_of(hash) as usize] += 1;
        }
        assert!(counts.iter().all(|count| (50..150).contains(count)));
    }
}
