use super::*;
use crate::hash::absorb;

fn number(packed: &[u8], at: usize, width: usize) -> u32 {
    let bit = |bit: usize| u32::from(packed[bit / 8] >> (bit % 8) & 1);
    (at * width..(at + 1) * width).rfold(0, |number, place| number << 1 | bit(place))
}

#[test]
fn every_width_and_length_unpacks_as_bit_by_bit() {
    for (width, length) in (0..=32).flat_map(|width| (0..140).map(move |it| (width, it))) {
        let random = |at: usize| absorb((width * 1000 + length) as u64, (at as u64) << 32);
        let byte = |at| if length % 7 == 0 { u8::MAX } else { random(at) as u8 };
        let packed: Vec<u8> = (0..length).map(byte).collect();
        let (first, least) = (random(500) as i64, random(501) as i64 >> (length % 64));
        let sum = || RunningSum { last_value: first, least_difference: least };
        let (mut codes, mut short, mut long) = ([[0; 8]; 4], [[0; 8]; 4], [[0; 8]; 4]);
        let (mut short_sum, mut long_sum, mut value) = (sum(), sum(), first);

        for unpack in [unpack, portable::unpack] {
            for at in 0..8 * unpack(&packed, width, &mut codes) {
                assert_eq!(std::mem::take(&mut codes[at / 8][at % 8]), number(&packed, at, width));
            }
        }
        let count = unpack_sums_32(&packed, width, &mut short_sum, &mut short);
        assert_eq!(unpack_sums_64(&packed, width, &mut long_sum, &mut long), count);
        assert!(count == 0 || (count - 1) * width + width / 2 + 16 <= length);
        if cfg!(target_feature = "avx2") && width <= 25 && length >= 4 * width + 16 {
            assert_eq!(count, 4);
        }
        for at in 0..8 * count {
            let expected = number(&packed, at, width);
            value = value.wrapping_add(least).wrapping_add(expected.into());
            let found = (short[at / 8][at % 8], long[at / 8][at % 8]);
            assert_eq!(found, (value as i32, value));
        }
        assert_eq!((short_sum.last_value as i32, long_sum.last_value), (value as i32, value));
        let mut skipped = sum();
        assert_eq!(skip_sums(&packed, width, &mut skipped, 4), count);
        assert_eq!(skipped.last_value, value);
    }
}

#[test]
fn wide_differences_are_summed_as_bit_by_bit() {
    for (width, seed) in (0..=64).flat_map(|width| (0..8).map(move |it| (width, it))) {
        let byte = |at| if seed == 0 { u8::MAX } else { absorb(seed << 20, at) as u8 };
        let packed = Vec::from_iter((0..3 * width as u64 + 16).map(byte));
        let (mut value, least) = (absorb(seed, 1) as i64, absorb(seed, 2) as i64);
        let (mut sum, mut groups) =
            (RunningSum { last_value: value, least_difference: least }, [[0; 8]; 3]);
        assert_eq!(unpack_wide_sums(&packed[1..], width, &mut sum, &mut groups), 0);
        let count = unpack_wide_sums(&packed, width, &mut sum, &mut groups);
        assert_eq!(count == 3, cfg!(target_feature = "avx2") && width <= 56);
        for (at, &found) in groups[..count].as_flattened().iter().enumerate() {
            let bit = |bit: usize| i64::from(packed[bit / 8] >> (bit % 8) & 1);
            let number =
                (at * width..(at + 1) * width).rfold(0, |all, place| all << 1 | bit(place));
            value = value.wrapping_add(least).wrapping_add(number);
            assert_eq!(found, value);
        }
        assert_eq!(sum.last_value, value);
    }
}

#[test]
fn bits_move_under_a_mask_as_on_any_processor() {
    for seed in 0..2000 {
        let (bits, mask) = (absorb(seed, 0), [0, !0, absorb(seed, 1)][seed.min(2) as usize]);
        assert_eq!(extract_bits(bits, mask), portable::extract_bits(bits, mask));
        assert_eq!(deposit_bits(bits, mask), portable::deposit_bits(bits, mask));
    }
}

#[test]
fn skipping_many_of_the_widest_differences_loses_no_carry() {
    let mut sum = RunningSum { last_value: 0, least_difference: 1 };
    let count = skip_sums(&[u8::MAX; 4096], 25, &mut sum, 100);
    assert_eq!(sum.last_value, (8 * count as i64) << 25);
}

#[test]
fn values_of_every_size_are_spread_around_their_nulls() {
    fn check<T: arrow::datatypes::ArrowNativeType>(value: impl Fn(u64) -> T) {
        for seed in 0..1200_u64 {
            let is_set = |at: usize| absorb(seed << 20, at as u64) % 6 < seed % 7;
            let present = arrow::buffer::BooleanBuffer::collect_bool(400, is_set);
            let present = present.slice(seed as usize % 11, seed as usize % 300);
            let count = present.count_set_bits() as u64;
            let dense = Vec::from_iter((0..count).map(|at| value(absorb(seed << 40, at))));
            assert_eq!(spread(&dense, &present), portable::spread(&dense, &present));
        }
    }
    check(|it| it as u16);
    check(|it| it as u32);
    check(|it| it);
    check(|it| u128::from(it) * u128::from(!it));
}

#[test]
fn a_place_beyond_a_bitmap_gets_its_last_bit() {
    for seed in 0..500_u64 {
        let bitmap: Vec<_> = (0..=seed % 40).map(|at| absorb(seed << 20, at) as u8).collect();
        let places = std::array::from_fn(|at| absorb(seed << 40, at as u64) as u32 >> (at % 32));
        let bits = places.map(|place| {
            let place = (place as usize).min(8 * bitmap.len() - 1);
            bitmap[place / 8] >> (place % 8) & 1 == 1
        });
        let expected = bits.iter().rfold(0, |word, &bit| word << 1 | u64::from(bit));
        assert_eq!(pack_booleans(&bits), expected);
        assert_eq!(bits_at(&bitmap, &places), expected);
        assert_eq!(portable::bits_at(&bitmap, &places), expected);
    }
}

#[test]
fn gathers_and_comparisons_agree_with_their_portable_versions() {
    assert!(gather_32::<u32>(&[], &[]).is_empty());
    for seed in 0..500_u64 {
        let random = |at: usize| absorb(seed << 20, at as u64) as u32 >> (at % 5 + 27 * (at % 2));
        let values: Vec<_> = (100..=100 + seed as usize % 30).map(random).collect();
        let rows: Vec<_> = (0..seed as usize % 41).map(random).collect();
        let last = values.len() - 1;
        let expected: Vec<_> = rows.iter().map(|&row| values[last.min(row as usize)]).collect();
        assert_eq!(gather_32(&values, &rows), expected);
        assert_eq!(portable::gather_32(&values, &rows), expected);

        let slots = std::array::from_fn(|at| random(at) % 8);
        assert_eq!(empty_or_tagged(&slots, 6, 4), portable::empty_or_tagged(&slots, 6, 4));
        let bytes = std::array::from_fn(|at| random(at) as u8 | 0xfc);
        assert_eq!(places_of_byte(&bytes, 0xfd), portable::places_of_byte(&bytes, 0xfd));
    }
}

#[test]
fn uuids_have_the_same_words_on_every_processor() {
    for seed in 0..2000 {
        let word = u128::from(absorb(seed, 0)) << 64 | u128::from(absorb(seed, 1));
        let mut text = uuid_text(word);
        assert_eq!((text, uuid_word(&text)), (portable::uuid_text(word), (word, true)));
        text[seed as usize % 36] = absorb(seed, 2) as u8;
        assert_eq!(uuid_word(&text), portable::uuid_word(&text));
    }
}
