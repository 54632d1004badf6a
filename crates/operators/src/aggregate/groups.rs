//! Numbers the distinct keys of a stream of batches, in the order in which they first come.
//!
//! A key is one code: the [`Digit`]s of its columns, side by side. Nothing else is kept of it. When
//! a digit must widen, every group's code is rewritten, which can happen only once for each bit.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::Result;

use super::digit::{Digit, Window};
use super::table::Table;

const CODE_BITS: u32 = 63;

#[derive(Default)]
pub(crate) struct Groups {
    /// The lowest first.
    digits: Vec<Digit>,
    /// Of each group.
    codes: Vec<u64>,
    table: Table,
    /// Of the batch at hand.
    row_codes: Vec<u64>,
}

impl Groups {
    /// `None` if one of the types has no digit.
    pub fn new(types: &[DataType]) -> Option<Self> {
        let digits = types.iter().map(Digit::new).collect::<Option<_>>()?;
        Some(Self { digits, ..Self::default() })
    }

    pub fn len(&self) -> usize {
        self.codes.len()
    }

    /// Replaces `found` with each row's group. Returns false, and adds no group, if the keys no
    /// longer fit in a code.
    pub fn find(&mut self, keys: &[ArrayRef], rows: usize, found: &mut Vec<usize>) -> bool {
        self.row_codes.clear();
        self.row_codes.resize(rows, 0);
        let mut shift = 0;
        for (at, key) in keys.iter().enumerate() {
            while !self.digits[at].encode(key, shift, &mut self.row_codes) {
                let wider = self.digits[at].wider(key);
                if !wider.is_some_and(|wider| self.widen(at, shift, wider)) {
                    return false;
                }
            }
            shift += self.digits[at].window.bits;
        }
        self.table.prepare(&self.codes, shift, rows);
        self.table.find(&self.row_codes, &mut self.codes, found);
        true
    }

    /// Gives the digit that begins at bit `shift` a new window, if the code has room for it.
    fn widen(&mut self, at: usize, shift: u32, new: Window) -> bool {
        let (old, all) = (self.digits[at].window, self.digits.iter().map(|it| it.window.bits));
        if all.sum::<u32>() - old.bits + new.bits > CODE_BITS {
            return false;
        }
        let (below, moved) = ((1 << shift) - 1, old.least.wrapping_sub(new.least) as u64);
        for code in &mut self.codes {
            let digit = old.digit(*code, shift);
            let digit = if digit == 0 { 0 } else { digit.wrapping_add(moved) };
            *code = (*code >> (shift + old.bits) << new.bits | digit) << shift | *code & below;
        }
        self.row_codes.iter_mut().for_each(|code| *code &= below);
        self.digits[at].window = new;
        self.table = Table::default();
        true
    }

    /// What it holds, and room for a larger table or for its keys as columns.
    pub fn bytes_needed(&self) -> usize {
        let digits: usize = self.digits.iter().map(Digit::bytes).sum();
        let keys = self.len() * self.digits.len() * size_of::<u128>();
        let codes = (self.codes.capacity() + self.row_codes.capacity()) * size_of::<u64>();
        codes + 2 * digits + keys.max(2 * self.table.bytes())
    }

    pub fn into_keys(self) -> Result<Vec<ArrayRef>> {
        let (Self { digits, codes, table, .. }, mut shift) = (self, 0);
        drop(table);
        let keys = digits.into_iter().map(|digit| {
            let own = shift;
            shift += digit.window.bits;
            digit.decode(&codes, own)
        });
        keys.collect()
    }
}
