//! Collects a column of strings in the narrowest form that all of its rows fit.

use arrow::array::{Array, BinaryViewArray, NullBufferBuilder, UInt8Array};
use arrow::compute::take;
use arrow::error::ArrowError;
use pivotwell_runtime::uuids;
use pivotwell_runtime::views::Views;
use pivotwell_runtime::words::Words;

use super::numbers::Numbers;
use super::packed::Values;
use super::texts::TextsBuilder;
use super::uuids::{UUID_BYTES, Uuids};

/// All the rows are in one of its three parts. It keeps their buffers from one run to the next.
#[derive(Default)]
pub(super) struct StringsBuilder {
    form: Form,
    words: Words,
    uuids: Vec<u128>,
    texts: TextsBuilder,
}

#[derive(Clone, Copy, Default)]
enum Form {
    #[default]
    Words,
    Uuids,
    Texts,
}

impl StringsBuilder {
    /// `strings` is of a view type. `valid` has the NULLs of the rows before them.
    pub fn push(
        &mut self,
        strings: &dyn Array,
        valid: &NullBufferBuilder,
    ) -> Result<(), ArrowError> {
        while !self.try_push(strings) {
            self.widen(valid)?;
        }
        let total = self.texts.bytes().0;
        i32::try_from(total).map(drop).map_err(|_| ArrowError::OffsetOverflowError(total))
    }

    fn try_push(&mut self, strings: &dyn Array) -> bool {
        match self.form {
            Form::Words => self.words.try_push(&Views::new(strings)),
            Form::Uuids => uuids::words_of_all(strings).map(|it| self.uuids.extend(it)).is_some(),
            Form::Texts => {
                self.texts.push_views(&Views::new(strings));
                true
            }
        }
    }

    /// Moves the rows so far into the next form that they fit.
    fn widen(&mut self, valid: &NullBufferBuilder) -> Result<(), ArrowError> {
        let Form::Words = self.form else {
            self.form = Form::Texts;
            let words = std::mem::take(&mut self.uuids);
            self.texts.push_views(&Views::new(&uuids::spell(&words, valid.finish_cloned())));
            return Ok(());
        };
        let mut words = std::mem::take(&mut self.words);
        let codes = UInt8Array::new(words.take_codes().into(), valid.finish_cloned());
        self.form = Form::Uuids;
        if codes.is_empty() {
            return Ok(());
        }
        let dictionary = BinaryViewArray::from_iter_values(words.dictionary());
        self.push(&take(&dictionary, &codes, None)?, &NullBufferBuilder::new(0))
    }

    /// The bytes that it uses, and those that it has allocated.
    pub fn bytes(&self) -> (usize, usize) {
        let (words, texts) = (self.words.bytes(), self.texts.bytes());
        let [used, allocated] = [self.uuids.len(), self.uuids.capacity()].map(|it| it * UUID_BYTES);
        (words.0 + texts.0 + used, words.1 + texts.1 + allocated)
    }

    /// Appends the strings to `out` in this `order`, which has each of them once, and forgets them.
    pub fn pack(&mut self, order: &[u32], out: &mut Vec<u8>) -> Values {
        match std::mem::take(&mut self.form) {
            Form::Words => {
                let mut words = std::mem::take(&mut self.words);
                let (codes, mut dictionary) = (words.take_codes(), TextsBuilder::default());
                words.dictionary().iter().for_each(|word| dictionary.push(word));
                let (count, longest) = (words.dictionary().len(), dictionary.longest());
                let most = count.saturating_sub(1) as u64;
                let codes = Numbers::pack_in_order(most, &codes, order, u64::from, out);
                let dictionary = dictionary.pack(&Vec::from_iter(0..count as u32), out);
                Values::Words { codes, dictionary, count, longest }
            }
            Form::Uuids => Values::Uuids(Uuids::pack(&mut self.uuids, order, out)),
            Form::Texts => Values::Texts(self.texts.pack(order, out)),
        }
    }
}
