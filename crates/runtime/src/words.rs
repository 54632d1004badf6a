//! Numbers the strings of a column, for as long as they are a few short words.
//!
//! The codes belong to one run of an exchange or one table of a join, and the dictionary goes
//! wherever any of them goes. So codes of different runs, attempts or files never meet.

use arrow::buffer::Buffer;
use datafusion::common::HashMap;

use crate::view_memo::ViewMemo;
use crate::views::{INLINE_BYTES, Views, pointee};

const LONGEST_WORD_BYTES: usize = 64;

#[derive(Default)]
pub struct Words {
    /// One for each row.
    codes: Vec<u8>,
    dictionary: Vec<Box<[u8]>>,
    /// Of all the words together.
    word_bytes: usize,
    known: HashMap<Box<[u8]>, u8>,
}

impl Words {
    /// Returns false, and adds no row, if the words would be too many or too long.
    pub fn try_push(&mut self, Views { views, buffers }: &Views) -> bool {
        let mut codes = std::mem::take(&mut self.codes);
        let before = codes.len();
        codes.resize(before + views.len(), 0);
        let code_of = &mut |view| self.code_of(view, buffers);
        let fits = ViewMemo::default().number(views, &mut codes[before..], code_of);
        codes.truncate(if fits { before + views.len() } else { before });
        self.codes = codes;
        fits
    }

    fn code_of(&mut self, view: u128, buffers: &[Buffer]) -> Option<u8> {
        let inline = view.to_le_bytes();
        let word = match view as u32 as usize {
            short @ ..=INLINE_BYTES => &inline[4..][..short],
            long if long <= LONGEST_WORD_BYTES => &pointee(view, buffers)[..long],
            _ => return None,
        };
        if let Some(&code) = self.known.get(word) {
            return Some(code);
        }
        let code = u8::try_from(self.dictionary.len()).ok()?;
        self.dictionary.push(word.into());
        self.word_bytes += word.len();
        self.known.insert(word.into(), code);
        Some(code)
    }

    /// The codes of the rows since this was last called.
    pub fn take_codes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.codes)
    }

    /// The word of each code.
    pub fn dictionary(&self) -> &[Box<[u8]>] {
        &self.dictionary
    }

    /// The bytes that it uses, and those that it has allocated.
    pub fn bytes(&self) -> (usize, usize) {
        let dictionary = self.word_bytes + size_of_val(self.dictionary.as_slice());
        let allocated = self.codes.capacity() + 2 * dictionary + self.known.allocation_size();
        (self.codes.len() + dictionary, allocated)
    }
}
