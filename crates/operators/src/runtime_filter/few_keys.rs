//! The keys of a runtime filter themselves, if they are few. A scan skips pages and rows by them.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use pivotwell_protocol::Rows;

/// Sorting more would delay every task that waits for the filter.
const MOST_INTEGERS: u64 = 1 << 14;
const MOST_TEXTS: u64 = 32;
const LONGEST_TEXT: usize = 256;

pub enum FewKeys {
    /// In ascending order, each once.
    Integers(Vec<i64>),
    Texts(Vec<Vec<u8>>),
}

impl FewKeys {
    pub(super) fn new(key_type: &DataType, rows: Rows) -> Option<Self> {
        match (key_type, rows.0) {
            (DataType::Int32 | DataType::Int64 | DataType::Date32, ..=MOST_INTEGERS) => {
                Some(Self::Integers(Vec::with_capacity(rows.0 as usize)))
            }
            (DataType::Utf8View, ..=MOST_TEXTS) => Some(Self::Texts(Vec::new())),
            _ => None,
        }
    }

    pub(super) fn with(mut self, keys: &ArrayRef) -> Option<Self> {
        match &mut self {
            Self::Integers(all) => {
                let keys = cast(keys, &DataType::Int64).ok()?;
                all.extend(keys.as_primitive::<Int64Type>().iter().flatten());
            }
            Self::Texts(all) => {
                for text in keys.as_string_view_opt()?.iter().flatten() {
                    all.push(Some(text).filter(|it| it.len() <= LONGEST_TEXT)?.into());
                }
            }
        }
        Some(self)
    }

    pub(super) fn sorted(mut self) -> Self {
        if let Self::Integers(all) = &mut self {
            all.sort_unstable();
            all.dedup();
        }
        self
    }

    /// The keys from `least` to `most`, if they are integers.
    pub fn between(&self, least: i64, most: i64) -> Option<&[i64]> {
        let Self::Integers(all) = self else { return None };
        let from = &all[all.partition_point(|&key| key < least)..];
        Some(&from[..from.partition_point(|&key| key <= most)])
    }

    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Integers(all) => all.capacity() * size_of::<i64>(),
            Self::Texts(all) => all.iter().map(|text| size_of_val(text) + text.len()).sum(),
        }
    }
}
