//! `count(DISTINCT text)`, where rows cannot be grouped by the text first. DataFusion's takes
//! 33 KiB for each group, and does not report them.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, AsArray, BinaryViewBuilder, Int64Array, ListArray, ListBuilder,
};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err, not_impl_err};

use super::Kind;
use super::accumulate::{Call, Total};
use super::exact::{read_count, write_count};
use super::floats::written;

/// Its slot in a table that may be half empty, and what the allocator rounds up.
const BYTES_A_TEXT: usize = 56;

#[derive(Clone, Debug, Default)]
pub struct Texts(HashSet<Box<[u8]>>);

impl Texts {
    /// Returns how many bytes that has allocated.
    fn insert(&mut self, text: &[u8]) -> usize {
        let is_new = !self.0.contains(text) && self.0.insert(text.into());
        if is_new { BYTES_A_TEXT + text.len() } else { 0 }
    }
}

fn for_each_text(mut state: &[u8], mut visit: impl FnMut(&[u8])) -> Result<()> {
    while !state.is_empty() {
        let length = read_count(&mut state)? as usize;
        let Some(text) = state.split_off(..length) else {
            return internal_err!("a set of texts is cut short");
        };
        visit(text);
    }
    Ok(())
}

/// The texts in each of `states`.
pub fn lists(states: &ArrayRef) -> Result<ListArray> {
    let mut lists = ListBuilder::new(BinaryViewBuilder::new());
    for state in states.as_binary::<i64>() {
        for_each_text(state.unwrap_or_default(), |text| lists.values().append_value(text))?;
        lists.append(true);
    }
    Ok(lists.finish())
}

impl Total for Texts {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::LargeBinary]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        if RETRACT {
            return not_impl_err!("a set of texts cannot slide");
        }
        let view = if values[0].data_type().is_string() {
            DataType::Utf8View
        } else {
            DataType::BinaryView
        };
        let texts = cast(&cast(&values[0], &view)?, &DataType::BinaryView)?;
        let texts = texts.as_binary_view();
        Ok(rows.map(|(row, group)| totals[group].insert(texts.value(row))).sum())
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let (states, mut allocated) = (states[0].as_binary::<i64>(), 0);
        for (row, group) in rows {
            for_each_text(states.value(row), |text| allocated += totals[group].insert(text))?;
        }
        Ok(allocated)
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        written(totals, |total, out| {
            for text in &total.0 {
                write_count(text.len() as u64, out);
                out.extend_from_slice(text);
            }
        })
    }

    fn finish(totals: &mut [Self], _: &Call) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from_iter_values(totals.iter().map(|it| it.0.len() as i64))))
    }

    fn allocated_bytes(&self) -> usize {
        self.0.iter().map(|text| BYTES_A_TEXT + text.len()).sum()
    }
}
