//! The narrow forms in which a table holds and compares the texts and UUIDs that are its keys.
//!
//! A probe's keys are put into the same form. One that does not fit equals no key of the table, and
//! gets a value that none has.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Decimal128Array, Int32Array};
use pivotwell_runtime::hash::absorb;
use pivotwell_runtime::uuids;
use pivotwell_runtime::views::{INLINE_BYTES, Views};

pub enum KeyForm {
    /// The column's own type.
    Own,
    /// Codes of a few short words. Being integers, they can be digits of a packed key.
    Codes(WordCodes),
    Uuids,
}

impl KeyForm {
    pub fn of_probe(&self, keys: &ArrayRef) -> ArrayRef {
        match self {
            Self::Own => keys.clone(),
            Self::Codes(words) => {
                Arc::new(Int32Array::new(words.of(keys).into(), keys.nulls().cloned()))
            }
            Self::Uuids => uuid_words(keys),
        }
    }
}

/// [`uuids::words_of`], as an array.
pub fn uuid_words(values: &dyn Array) -> ArrayRef {
    uuid_array(uuids::words_of(values), values)
}

/// The same, but `None` unless each of `texts` is a UUID or NULL.
pub fn as_uuids(texts: &dyn Array) -> Option<ArrayRef> {
    Some(uuid_array(uuids::words_of_all(texts)?, texts))
}

fn uuid_array(words: Vec<u128>, texts: &dyn Array) -> ArrayRef {
    let words: Vec<_> = words.into_iter().map(u128::cast_signed).collect();
    Arc::new(Decimal128Array::new(words.into(), texts.nulls().cloned()))
}

/// Finds a word's code without a branch, by a hash under which no two of the words collide.
pub struct WordCodes {
    /// By code.
    views: Box<[u128; 256]>,
    /// By hash: the code of the one word that may have it.
    codes: Vec<u8>,
    factors: [u64; 2],
}

impl WordCodes {
    /// `None` if a word is too long for its view, or they are more than 256.
    pub fn new(dictionary: &dyn Array) -> Option<Self> {
        const TRIES: u64 = 100;
        let words = Views::new(dictionary).views;
        if words.iter().any(|&view| view as u32 as usize > INLINE_BYTES) {
            return None;
        }
        // No string has a view of only ones.
        let mut views = Box::new([u128::MAX; 256]);
        views.get_mut(..words.len())?.copy_from_slice(&words);
        // With so many places, over a third of all hashes will do.
        let codes = vec![0; (words.len().pow(2) / 2).next_power_of_two().max(2)];
        let mut own = Self { views, codes, factors: [0; 2] };
        for attempt in 0..TRIES {
            own.factors = [0, 1 << 32].map(|half| absorb(attempt, half) | 1);
            for (&view, code) in words.iter().zip(0..=u8::MAX) {
                let place = own.place(view);
                own.codes[place] = code;
            }
            if words.iter().zip(0..).all(|(&view, code)| own.code(view) == code) {
                return Some(own);
            }
        }
        None
    }

    #[inline(always)]
    fn place(&self, view: u128) -> usize {
        let [low, high] = [view as u64, (view >> 64) as u64];
        let hash =
            low.wrapping_mul(self.factors[0]).wrapping_add(high.wrapping_mul(self.factors[1]));
        (hash >> (self.codes.len().leading_zeros() + 1)) as usize
    }

    /// -1 for any other text.
    #[inline(always)]
    fn code(&self, view: u128) -> i32 {
        let code = self.codes[self.place(view)];
        select_unpredictable(self.views[usize::from(code)] == view, code.into(), -1)
    }

    fn of(&self, texts: &dyn Array) -> Vec<i32> {
        Views::with_nulls(texts).views.iter().map(|&view| self.code(view)).collect()
    }
}
