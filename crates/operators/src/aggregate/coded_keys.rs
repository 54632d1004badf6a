//! Remembers the group of each combination of codes, while all keys come in the same dictionaries.
//!
//! A row then finds its group by one lookup. Only the first row of a combination is widened, and
//! shown to the [`Groups`].

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use pivotwell_runtime::bits::fill_nulls;
use pivotwell_runtime::gather::gather;

use super::Groups;
use crate::join::Picker;
use crate::narrow_form::{Coded, codes, widen};

/// Dictionaries last for many batches, so there may be this many combinations for each row of one.
const COMBINATIONS_A_ROW: usize = 4;
const UNKNOWN: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct CodedKeys {
    dictionaries: Vec<ArrayRef>,
    /// By combination. NULL is one more code of each dictionary.
    groups: Vec<u32>,
}

impl CodedKeys {
    /// As [`Groups::find`], for `keys` of these `types` in any form.
    pub fn find(
        &mut self,
        groups: &mut Groups,
        keys: &[ArrayRef],
        types: &[DataType],
        found: &mut Vec<usize>,
    ) -> Result<bool> {
        let widened = |keys: &[ArrayRef]| {
            keys.iter().zip(types).map(|(key, own)| widen(key, own)).collect::<Result<Vec<_>, _>>()
        };
        let coded: Option<Vec<_>> =
            keys.iter().zip(types).map(|(it, own)| codes(it, own)).collect();
        let Some(coded) = coded.filter(|coded| self.adopt(coded)) else {
            return groups.find(&widened(keys)?, keys[0].len(), found);
        };
        let combined;
        let combinations: &[u32] = match coded[..] {
            [only] if only.null_count() == 0 => only.keys().values(),
            _ => {
                combined = combine(&coded);
                &combined
            }
        };
        let look_up = |known: &[u32]| gather(known, combinations, |group| group as usize);
        *found = look_up(&self.groups);
        if found.iter().fold(0, |all, group| all | group) != UNKNOWN as usize {
            return Ok(true);
        }
        let mut first_rows = Vec::new();
        for (&combination, row) in combinations.iter().zip(0..) {
            let group = &mut self.groups[combination as usize];
            if *group == UNKNOWN {
                *group = 0;
                first_rows.push(row);
            }
        }
        let picker = Picker::Scattered { rows: &first_rows, present: None };
        let new_keys = keys.iter().map(|key| picker.pick(key)).collect::<Result<Vec<_>>>()?;
        if !groups.find(&widened(&new_keys)?, first_rows.len(), found)? {
            *self = Self::default();
            return Ok(false);
        }
        for (&row, &group) in first_rows.iter().zip(&*found) {
            self.groups[combinations[row as usize] as usize] = group as u32;
        }
        *found = look_up(&self.groups);
        Ok(true)
    }

    /// Makes these the dictionaries that it knows, unless they have too many combinations.
    fn adopt(&mut self, keys: &[&Coded]) -> bool {
        let pairs = keys.iter().zip(&self.dictionaries);
        if pairs.filter(|(key, known)| Arc::ptr_eq(key.values(), known)).count() == keys.len() {
            return true;
        }
        let count = keys.iter().map(|key| key.values().len() + 1).fold(1, usize::saturating_mul);
        if count > COMBINATIONS_A_ROW * keys[0].len() {
            return false;
        }
        self.dictionaries = keys.iter().map(|key| key.values().clone()).collect();
        self.groups = vec![UNKNOWN; count];
        true
    }

    pub fn bytes(&self) -> usize {
        let dictionaries = self.dictionaries.iter().map(|it| it.get_buffer_memory_size());
        size_of_val(&self.groups[..]) + dictionaries.sum::<usize>()
    }
}

fn combine(keys: &[&Coded]) -> Vec<u32> {
    let mut combined: Vec<u32> = Vec::new();
    for key in keys {
        let (mut own, null_code) = (key.keys().values().to_vec(), key.values().len() as u32);
        key.nulls().into_iter().for_each(|nulls| fill_nulls(&mut own, nulls, null_code));
        own.iter_mut().zip(&combined).for_each(|(own, high)| *own += high * (null_code + 1));
        combined = own;
    }
    combined
}
