//! Numbers the distinct keys of a stream of batches, in the order in which they first come.
//!
//! Each key has a code of 64 bits, which a [`Table`] turns into its group. There are two kinds:
//!
//! - While keys fit, the code is the [`Digit`]s of their columns side by side, and nothing else is
//!   kept of a key. When a digit must widen, every code is rewritten, at most once for each bit.
//! - After that, the code is the key's hash. Keys are then kept in [`KeyColumn`]s, and every row that
//!   meets an old code is compared with its group's key, a column at a time. Texts are
//!   hashed, kept and compared as [`uuids`] for as long as all of them are such.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, DecimalType};
use datafusion::common::Result;

use super::digit::{Digit, Window};
use super::key_column::KeyColumn;
use super::table::Table;
use crate::join::{Picker, as_uuids, uuid_words};
use pivotwell_runtime::bits::zeroed;
use pivotwell_runtime::hash::hash_rows;
use pivotwell_runtime::uuids;

const CODE_BITS: u32 = 63;
/// A slot of the table has room for no more.
const MOST_GROUPS: usize = 1 << 30;

#[derive(Default)]
pub(crate) struct Groups {
    types: Vec<DataType>,
    keys: Keys,
    /// The columns of hashed keys that are held as UUIDs.
    uuid_columns: Vec<usize>,
    /// Of each group.
    codes: Vec<u64>,
    table: Table,
    /// Of the batch at hand.
    row_codes: Vec<u64>,
}

enum Keys {
    /// The lowest first.
    Digits(Vec<Digit>),
    Hashed(Vec<KeyColumn>),
}

impl Default for Keys {
    fn default() -> Self {
        Self::Digits(Vec::new())
    }
}

/// A boolean is grouped as a byte, and a `uuid` as a number.
fn held_as(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Boolean => &DataType::UInt8,
        own if *own == uuids::TYPE => const { &Decimal128Type::DEFAULT_TYPE },
        own => own,
    }
}

impl Groups {
    /// `None` if one of the types cannot be a key here.
    pub fn new(types: &[DataType]) -> Option<Self> {
        let held = || types.iter().map(held_as);
        let keys = match held().map(Digit::new).collect() {
            Some(digits) => Keys::Digits(digits),
            None if held().all(KeyColumn::takes) => {
                Keys::Hashed(held().map(KeyColumn::new).collect())
            }
            None => return None,
        };
        Some(Self { types: types.to_vec(), keys, ..Self::default() })
    }

    pub fn len(&self) -> usize {
        self.codes.len()
    }

    /// Replaces `found` with each row's group. Returns false, and adds no group, if two keys have one
    /// hash. All that may be done after that is [`Self::into_keys`].
    pub fn find(&mut self, keys: &[ArrayRef], rows: usize, found: &mut Vec<usize>) -> Result<bool> {
        let before = self.len();
        if before + rows > MOST_GROUPS {
            return Ok(false);
        }
        let held = |key: &ArrayRef| match held_as(key.data_type()) {
            own if own == key.data_type() => Ok(key.clone()),
            _ if *key.data_type() == uuids::TYPE => Ok(uuid_words(key)),
            other => cast(key, other),
        };
        let keys = keys.iter().map(held).collect::<Result<Vec<_>, _>>()?;
        if let Some(bits) = self.encode(&keys, rows) {
            self.table.prepare(&self.codes, bits, rows);
            self.table.find(&self.row_codes, &mut self.codes, found);
            return Ok(true);
        }
        let keys = self.as_hashed(keys)?;
        hash_rows(&keys, rows, &mut self.row_codes)?;
        self.table.prepare(&self.codes, u64::BITS, rows);
        self.table.find(&self.row_codes, &mut self.codes, found);
        let is_exact = self.keep_and_compare(&keys, before, found);
        if !is_exact {
            self.codes.truncate(before);
        }
        Ok(is_exact)
    }

    /// Fills `row_codes` with digits, and returns how many bits they take, if they still fit.
    fn encode(&mut self, keys: &[ArrayRef], rows: usize) -> Option<u32> {
        let Self { keys: Keys::Digits(digits), codes, row_codes, table, .. } = self else {
            return None;
        };
        row_codes.clear();
        row_codes.resize(rows, 0);
        let mut shift = 0;
        for (at, key) in keys.iter().enumerate() {
            while !digits[at].encode(key, shift, row_codes) {
                let (old, new) = (digits[at].window, digits[at].wider(key)?);
                let bits: u32 = digits.iter().map(|it| it.window.bits).sum();
                if bits - old.bits + new.bits > CODE_BITS {
                    return None;
                }
                widen(codes, shift, old, new);
                row_codes.iter_mut().for_each(|code| *code &= (1 << shift) - 1);
                (digits[at].window, *table) = (new, Table::default());
            }
            shift += digits[at].window.bits;
        }
        Some(shift)
    }

    /// `keys` in the form of the groups' own, which is changed if it must be.
    fn as_hashed(&mut self, mut keys: Vec<ArrayRef>) -> Result<Vec<ArrayRef>> {
        let was_hashed = matches!(self.keys, Keys::Hashed(_));
        let is_candidate = |&at: &usize| match was_hashed {
            true => self.uuid_columns.contains(&at),
            false => self.types[at] == DataType::Utf8View,
        };
        let candidates = (0..keys.len()).filter(is_candidate);
        let mut narrow =
            Vec::from_iter(candidates.filter_map(|at| Some((at, as_uuids(&keys[at])?))));
        if !was_hashed || narrow.len() < self.uuid_columns.len() {
            let mut own = self.take_keys()?;
            narrow.retain(|&(at, _)| as_uuids(&own[at]).map(|words| own[at] = words).is_some());
            self.uuid_columns = narrow.iter().map(|column| column.0).collect();
            self.hash_anew(own)?;
        }
        narrow.into_iter().for_each(|(at, words)| keys[at] = words);
        Ok(keys)
    }

    /// If two of the old groups have one hash, a later row of one may be led to the other. It is then
    /// found not to have that key, like any other.
    fn hash_anew(&mut self, keys: Vec<ArrayRef>) -> Result<()> {
        hash_rows(&keys, self.len(), &mut self.codes)?;
        let all = Vec::from_iter(0..self.len() as u32);
        let columns = keys.into_iter().map(|key| {
            let mut column = KeyColumn::new(key.data_type());
            column.append(&key, &all);
            column
        });
        self.keys = Keys::Hashed(columns.collect());
        Ok(())
    }

    /// Keeps the keys of the groups from `next` on. Says whether every row has its group's key.
    fn keep_and_compare(&mut self, keys: &[ArrayRef], next: usize, found: &[usize]) -> bool {
        let Keys::Hashed(columns) = &mut self.keys else { return false };
        let (mut first, mut repeated, mut begun) = (zeroed(found.len()), zeroed(found.len()), 0);
        for (row, &group) in found.iter().enumerate() {
            (first[begun], repeated[row - begun]) = (row as u32, row as u32);
            begun += usize::from(group == next + begun);
        }
        columns.iter_mut().zip(keys).all(|(column, key)| {
            column.append(key, &first[..begun]);
            column.agrees(key, &repeated[..found.len() - begun], found)
        })
    }

    /// What it holds, and room for a larger table or for its keys as columns.
    pub fn bytes_needed(&self) -> usize {
        let codes = (self.codes.capacity() + self.row_codes.capacity()) * size_of::<u64>();
        let table = 4 * self.table.bytes();
        match &self.keys {
            Keys::Digits(digits) => {
                let keys = self.len() * (digits.len() + 1) * size_of::<u128>();
                codes + 2 * digits.iter().map(Digit::bytes).sum::<usize>() + keys.max(table)
            }
            Keys::Hashed(columns) => {
                // UUIDs are spelled when the keys are given out, and copied once more if one does not fit.
                let texts = 2 * self.uuid_columns.len() * (size_of::<u128>() + uuids::TEXT_BYTES);
                codes
                    + table.max(self.len() * texts)
                    + columns.iter().map(KeyColumn::bytes_needed).sum::<usize>()
            }
        }
    }

    pub fn into_keys(mut self) -> Result<Vec<ArrayRef>> {
        let keys = self.take_keys()?.into_iter().zip(&self.types);
        let restore = |(key, own): (ArrayRef, &DataType)| match *own == uuids::TYPE {
            true => Ok(Picker::Run(0..key.len()).pick_uuids(key.as_primitive(), own)),
            false => Ok(cast(&key, own)?),
        };
        keys.map(restore).collect()
    }

    fn take_keys(&mut self) -> Result<Vec<ArrayRef>> {
        self.table = Table::default();
        let mut shift = 0;
        let decode = |digit: Digit| {
            let own = shift;
            shift += digit.window.bits;
            digit.decode(&self.codes, own)
        };
        match std::mem::take(&mut self.keys) {
            Keys::Digits(digits) => digits.into_iter().map(decode).collect(),
            Keys::Hashed(columns) => {
                let (count, finish) = (self.codes.len(), KeyColumn::finish);
                let mut keys =
                    Vec::from_iter(columns.into_iter().map(|it| finish(it).slice(0, count)));
                for &at in &self.uuid_columns {
                    keys[at] =
                        Picker::Run(0..count).pick_uuids(keys[at].as_primitive(), &self.types[at]);
                }
                Ok(keys)
            }
        }
    }
}

/// Moves the digit that begins at bit `shift` into a `new` window.
fn widen(codes: &mut [u64], shift: u32, old: Window, new: Window) {
    let (below, moved) = ((1 << shift) - 1, old.least.wrapping_sub(new.least) as u64);
    for code in codes {
        let digit = old.digit(*code, shift);
        let digit = if digit == 0 { 0 } else { digit.wrapping_add(moved) };
        *code = (*code >> (shift + old.bits) << new.bits | digit) << shift | *code & below;
    }
}
