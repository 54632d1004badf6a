//! UUIDs as words of 128 bits. A value of [`TYPE`] is its own word. A text takes 16 bytes in the place
//! of 36 and a view.
//!
//! Of texts only the usual spelling counts, in lower case and with dashes, so a word gives back its very text.
//! Words are equal just when their texts are, but are in another order.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, FixedSizeBinaryArray};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;

use crate::simd::{uuid_text, uuid_word};
use crate::views::{Views, either};

/// SQL's `uuid`.
pub const TYPE: DataType = DataType::FixedSizeBinary(16);
pub const TEXT_BYTES: usize = 36;

/// The word of every other text. Its own text does not count as a UUID.
pub const NO_UUID: u128 = 0x243f_6a88_85a3_08d3_1319_8a2e_0370_7344;

/// The values of an `array` of [`TYPE`].
pub fn values_of(array: &dyn Array) -> &[[u8; 16]] {
    &array.as_fixed_size_binary().value_data().as_chunks().0[..array.len()]
}

/// The word of each row of `array`, which is of [`TYPE`] or of a view type. A text that is NULL has
/// [`NO_UUID`].
pub fn words_of(array: &dyn Array) -> Vec<u128> {
    if *array.data_type() == TYPE {
        return values_of(array).iter().map(|&value| u128::from_ne_bytes(value)).collect();
    }
    let Views { views, buffers } = Views::new(array);
    if buffers.is_empty() {
        return vec![NO_UUID; views.len()];
    }
    let word = |&view: &u128| {
        let fits = view as u32 as usize == TEXT_BYTES;
        let [buffer, offset] =
            [view >> 64, view >> 96].map(|it| select_unpredictable(fits, it as u32 as usize, 0));
        let text = either(fits, &buffers[buffer][offset..], &[0; TEXT_BYTES]);
        let (word, is_uuid) = uuid_word(text.first_chunk().expect("a view lies in its buffer"));
        select_unpredictable(is_uuid, word, NO_UUID)
    };
    views.iter().map(word).collect()
}

/// The same, unless a row that is not NULL is no UUID.
pub fn words_of_all(array: &dyn Array) -> Option<Vec<u128>> {
    if *array.data_type() == TYPE {
        return Some(words_of(array));
    }
    let parse = |rows: &dyn Array| {
        let words = words_of(rows);
        let others = words.iter().filter(|&&word| word == NO_UUID).count();
        (others == rows.null_count()).then_some(words)
    };
    // Most columns of other texts show it in their first rows.
    parse(&array.slice(0, array.len().min(16)))?;
    parse(array)
}

/// Appends the text of each of `words` to `data`, which is to be buffer 0, and its view to `views`.
/// [`NO_UUID`] gets the empty text, but needs room for one more.
#[inline]
pub fn append_views(words: impl Iterator<Item = u128>, views: &mut Vec<u128>, data: &mut Vec<u8>) {
    // A local vector's length stays in a register.
    let mut texts = std::mem::take(data);
    views.extend(words.map(|word| {
        let (text, offset, is_uuid) = (uuid_text(word), texts.len(), word != NO_UUID);
        texts.extend_from_slice(&text);
        texts.truncate(offset + TEXT_BYTES * usize::from(is_uuid));
        let prefix = u32::from_le_bytes([text[0], text[1], text[2], text[3]]);
        let view = (offset as u128) << 96 | u128::from(prefix) << 32 | TEXT_BYTES as u128;
        select_unpredictable(is_uuid, view, 0)
    }));
    *data = texts;
}

/// The inverse of [`words_of_all`], for an array that was of the type `wanted`.
pub fn array_of(words: Vec<u128>, nulls: Option<NullBuffer>, wanted: &DataType) -> ArrayRef {
    match wanted {
        DataType::FixedSizeBinary(_) => {
            Arc::new(FixedSizeBinaryArray::new(16, words.into(), nulls))
        }
        // SAFETY: the texts are ASCII.
        DataType::Utf8View => Arc::new(unsafe { spell(&words, nulls).to_string_view_unchecked() }),
        _ => Arc::new(spell(&words, nulls)),
    }
}

/// The texts of `words`.
pub fn spell(words: &[u128], nulls: Option<NullBuffer>) -> BinaryViewArray {
    const MOST_IN_A_BUFFER: usize = 1 << 20;
    let (mut views, mut buffers) = (Vec::with_capacity(words.len()), Vec::<Buffer>::new());
    for (part, number) in words.chunks(MOST_IN_A_BUFFER).zip(0_u128..) {
        let (first, mut data) = (views.len(), Vec::with_capacity(part.len() * TEXT_BYTES));
        append_views(part.iter().copied(), &mut views, &mut data);
        views[first..].iter_mut().filter(|view| **view != 0).for_each(|view| *view |= number << 64);
        buffers.push(data.into());
    }
    // SAFETY: each view is that of an empty string, or has the prefix and the place of a whole text.
    unsafe { BinaryViewArray::new_unchecked(views.into(), buffers, nulls) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::absorb;

    fn uuid(seed: u64) -> Vec<u8> {
        let mut text = format!("{:016x}{:016x}", absorb(seed, 1), absorb(seed, 2)).into_bytes();
        [8, 13, 18, 23].into_iter().for_each(|at| text.insert(at, b'-'));
        text
    }

    #[test]
    fn uuids_and_nulls_come_back_as_they_were() {
        let rows = (0..1_100_000).map(|row| (row % 7 != 0).then(|| uuid(row % 1000)));
        let all = BinaryViewArray::from_iter(rows).slice(3, 1_099_990);
        let back = spell(&words_of_all(&all).unwrap(), all.nulls().cloned());
        back.to_data().validate_full().unwrap();
        assert!(back == all);
    }

    #[test]
    fn a_change_of_any_byte_makes_another_uuid_or_none() {
        for (at, byte) in (0..TEXT_BYTES).flat_map(|at| (0..=u8::MAX).map(move |it| (at, it))) {
            let mut text = uuid(at as u64);
            let was_dash = std::mem::replace(&mut text[at], byte) == b'-';
            let is_uuid = if was_dash { byte == b'-' } else { b"0123456789abcdef".contains(&byte) };
            let array = BinaryViewArray::from_iter_values([text]);
            let back = words_of_all(&array).map(|words| spell(&words, None));
            assert_eq!(back, is_uuid.then_some(array), "{byte} at {at}");
        }
    }

    #[test]
    fn other_texts_have_one_word_which_no_uuid_has() {
        let longer = [uuid(1), vec![b'0']].concat();
        let others = [&[][..], b"short", &uuid(1)[..35], &longer, &uuid_text(NO_UUID)];
        assert_eq!(words_of(&BinaryViewArray::from_iter_values(others)), [NO_UUID; 5]);
        assert!(others.iter().all(|it| words_of_all(&BinaryViewArray::from(vec![*it])).is_none()));
    }
}
