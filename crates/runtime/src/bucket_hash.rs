//! The hash that routes rows to buckets. It is that of [`hash_rows`], with another prefix if there is one key.
//!
//! Among integers that agree in their high bits, that prefix is a permutation of the low
//! [`PREFIX_BITS`]. So a shuffle need not send those bits of a key that its place among the buckets implies.
//!
//! Every node of a cluster must compute the same function. Changing it changes the protocol.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use pivotwell_protocol::{PREFIX_BITS, PREFIXES};

use crate::hash::{hash_rows, inverse, only_word};

const BITS_AFTER_PREFIX: u32 = u64::BITS - PREFIX_BITS;
const FACTORS: [u32; 3] = [0x9_e377, 0x8_5ebd, 0xc_2b2b];
const INVERSES: [u32; 3] = {
    let [first, second, third] = FACTORS;
    [inverse(third as u64) as u32, inverse(second as u64) as u32, inverse(first as u64) as u32]
};

/// Replaces `out` with one hash for each of the `rows` rows of `keys`.
pub fn hash_to_buckets(keys: &[ArrayRef], rows: usize, out: &mut Vec<u64>) -> Result<()> {
    hash_rows(keys, rows, out)?;
    set_prefixes(keys, out);
    Ok(())
}

/// Turns the `hashes` that [`hash_rows`] has made of `keys` into those of [`hash_to_buckets`].
pub fn set_prefixes(keys: &[ArrayRef], hashes: &mut [u64]) {
    let [key] = keys else { return };
    let set = |hash: &mut u64, word: i64| {
        *hash = u64::from(prefix_of_integer(word)) << BITS_AFTER_PREFIX
            | *hash & u64::MAX >> PREFIX_BITS;
    };
    match key.as_primitive_opt::<Int64Type>().filter(|it| it.null_count() == 0) {
        Some(key) => hashes.iter_mut().zip(key.values()).for_each(|(hash, &word)| set(hash, word)),
        // Keys that hash alike must meet whatever their types, so only the hash may decide.
        None => hashes.iter_mut().for_each(|hash| set(hash, only_word(*hash) as i64)),
    }
}

#[inline(always)]
pub fn prefix_of_integer(key: i64) -> u32 {
    permute((key as u32).wrapping_add(offset(key >> PREFIX_BITS)), FACTORS)
}

/// The integer with this `prefix` whose bits above the low [`PREFIX_BITS`] are `high`.
#[inline(always)]
pub fn integer_of_prefix(prefix: u32, high: i64) -> i64 {
    let low = permute(prefix, INVERSES).wrapping_sub(offset(high)) % PREFIXES;
    high << PREFIX_BITS | i64::from(low)
}

/// All of its steps are of 32 bits, so that eight keys take them at once.
#[inline(always)]
fn offset(high: i64) -> u32 {
    let upper = ((high as u64 >> 32) as u32).wrapping_mul(0xc2b2_ae3d);
    let mixed = (high as u32).wrapping_mul(0x9e37_79b1).wrapping_add(upper);
    (mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca77) >> (u32::BITS - PREFIX_BITS)
}

/// The step between two multiplications is its own inverse. With only one such step, keys that are evenly
/// spaced would fill the buckets unevenly.
#[inline(always)]
fn permute(bits: u32, [first, second, third]: [u32; 3]) -> u32 {
    let step = |bits: u32, by: u32| (bits ^ bits >> (PREFIX_BITS / 2)).wrapping_mul(by) % PREFIXES;
    step(step(bits.wrapping_mul(first) % PREFIXES, second), third)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, NullArray, StringViewArray};
    use arrow::compute::cast;
    use arrow::datatypes::DataType;
    use pivotwell_protocol::prefix_of;

    use super::*;
    use crate::hash::absorb;

    fn hashes(key: ArrayRef) -> Vec<u64> {
        let mut out = Vec::new();
        hash_to_buckets(std::slice::from_ref(&key), key.len(), &mut out).unwrap();
        out
    }

    #[test]
    fn an_integer_comes_back_from_its_prefix_and_its_high_bits() {
        let keys = (0..100_000).map(|seed| absorb(seed, 1) as i64 >> (seed % 64));
        let keys = Vec::from_iter(keys.chain([i64::MIN, i64::MAX]));
        for (hash, &key) in hashes(Arc::new(Int64Array::from(keys.clone()))).into_iter().zip(&keys)
        {
            assert_eq!(integer_of_prefix(prefix_of(hash), key >> PREFIX_BITS), key);
        }
    }

    #[test]
    fn equal_keys_meet_whatever_their_types_and_neighbours() {
        let keys = [-70_000, -1, 0, 1, 2_000_000_000];
        let expected = hashes(Arc::new(Int64Array::from_iter_values(keys)));
        let with_null = Int64Array::from_iter(keys.map(Some).into_iter().chain([None]));
        let dictionary = DataType::Dictionary(DataType::Int8.into(), DataType::Int64.into());
        for layout in [DataType::Int64, DataType::Int32, dictionary] {
            let own = hashes(cast(&with_null, &layout).unwrap());
            assert_eq!(own, [expected.clone(), hashes(Arc::new(NullArray::new(1)))].concat());
        }
    }

    /// How unevenly `key` fills so many ranges of prefixes. Random hashes give about 1.
    fn unevenness(key: ArrayRef, ranges: u32) -> f64 {
        let (mut counts, mean) = (vec![0.0; ranges as usize], key.len() as f64 / f64::from(ranges));
        hashes(key)
            .into_iter()
            .for_each(|it| counts[(prefix_of(it) / (PREFIXES / ranges)) as usize] += 1.0);
        counts.iter().map(|it| (it - mean) * (it - mean) / mean).sum::<f64>() / f64::from(ranges)
    }

    #[test]
    fn regular_keys_fill_the_buckets_evenly() {
        let powers = (0..48).flat_map(|bits| [1 << bits, (1 << bits) + 1]);
        let strides = powers.chain((1..14).map(|it| 10_i64.pow(it))).chain([610, 86_400_000_000]);
        for (stride, (count, ranges)) in
            strides.flat_map(|it| [(it, (500, 64)), (it, (20_000, 4096))])
        {
            let keys = Int64Array::from_iter_values((0..count).map(|it| it * stride));
            let uneven = unevenness(Arc::new(keys), ranges);
            assert!(uneven < 2.0, "{count} keys that are {stride} apart: {uneven}");
        }
        let floats = Float64Array::from_iter_values((0..20_000).map(f64::from));
        let texts = StringViewArray::from_iter_values((0..20_000).map(|it| it.to_string()));
        assert!(unevenness(Arc::new(floats), 4096).max(unevenness(Arc::new(texts), 4096)) < 2.0);
    }
}
