//! Rows of one row group, by position, in ascending order.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::error::ArrowError;
use parquet::arrow::arrow_reader::RowSelection;
use pivotwell_runtime::bits::{bits_into, set_offsets, values_where};

#[derive(Clone, Debug)]
pub(super) enum RowList {
    Range(Range<u32>),
    Listed(ScalarBuffer<u32>),
    /// A bit for each row from `first` on, of which `count` are set.
    Masked {
        first: u32,
        mask: BooleanBuffer,
        count: usize,
    },
}

/// Fewer than one row in this many are listed. More are picked faster by a mask.
const LISTED_BELOW_ONE_IN: usize = 4;

impl From<Vec<u32>> for RowList {
    fn from(rows: Vec<u32>) -> Self {
        let listed = Self::Listed(rows.into());
        if listed.span().len() == listed.len() { Self::Range(listed.span()) } else { listed }
    }
}

impl RowList {
    pub fn len(&self) -> usize {
        match self {
            Self::Range(rows) => rows.len(),
            Self::Listed(rows) => rows.len(),
            Self::Masked { count, .. } => *count,
        }
    }

    /// From the first row to the last. That of a mask may be wider.
    pub fn span(&self) -> Range<u32> {
        match self {
            Self::Range(rows) => rows.clone(),
            Self::Listed(rows) => rows.first().zip(rows.last()).map_or(0..0, |it| *it.0..it.1 + 1),
            Self::Masked { first, mask, .. } => *first..first + mask.len() as u32,
        }
    }

    pub fn append_to(&self, all: &mut Vec<u32>) {
        match self {
            Self::Range(rows) => all.extend(rows.clone()),
            Self::Listed(rows) => all.extend_from_slice(rows),
            Self::Masked { first, mask, .. } => {
                all.extend(set_offsets(mask).iter().map(|at| first + at))
            }
        }
    }

    pub fn to_vec(&self) -> Vec<u32> {
        let mut all = Vec::with_capacity(self.len());
        self.append_to(&mut all);
        all
    }

    /// The same rows, but not as a mask.
    pub fn unmasked(&self) -> Self {
        if matches!(self, Self::Masked { .. }) { self.to_vec().into() } else { self.clone() }
    }

    /// Removes and returns the rows before `end`.
    pub fn split_before(&mut self, end: u32) -> Self {
        match self {
            Self::Range(rows) => {
                let cut = end.clamp(rows.start, rows.end);
                Self::Range(std::mem::replace(&mut rows.start, cut)..cut)
            }
            Self::Listed(rows) => {
                let count = rows.partition_point(|&row| row < end);
                let front = rows.slice(0, count);
                *rows = rows.slice(count, rows.len() - count);
                Self::Listed(front)
            }
            Self::Masked { first, mask, count } => {
                let cut = mask.len().min(end.saturating_sub(*first) as usize);
                let (front, start) = (mask.slice(0, cut), *first);
                let in_front = if cut == mask.len() { *count } else { front.count_set_bits() };
                *mask = mask.slice(cut, mask.len() - cut);
                (*first, *count) = (start + cut as u32, *count - in_front);
                Self::Masked { first: start, mask: front, count: in_front }
            }
        }
    }

    /// Those rows whose bit in `kept` is set, which are `count`.
    pub fn select(&self, kept: &BooleanBuffer, count: usize) -> Self {
        let (first, mask) = match self {
            Self::Listed(rows) => return values_where(rows, kept).into(),
            Self::Range(rows) => (rows.start, kept.clone()),
            Self::Masked { first, mask, .. } => (*first, bits_into(kept, mask)),
        };
        if count * LISTED_BELOW_ONE_IN >= mask.len() {
            return Self::Masked { first, mask, count };
        }
        let mut rows = set_offsets(&mask);
        rows.iter_mut().for_each(|row| *row += first);
        rows.into()
    }

    /// Of `values`, which has one for each row, those of the rows in `subset`.
    pub fn narrow(&self, values: &ArrayRef, subset: &Self) -> Result<ArrayRef, ArrowError> {
        let offset = |row: u32| match self {
            Self::Range(rows) => row - rows.start,
            Self::Listed(rows) => rows.partition_point(|&own| own < row) as u32,
            Self::Masked { first, mask, .. } => {
                mask.slice(0, (row - first) as usize).count_set_bits() as u32
            }
        };
        match subset {
            Self::Range(rows) => Ok(values.slice(offset(rows.start) as usize, rows.len())),
            Self::Listed(rows) if rows.len() == self.len() => Ok(values.clone()),
            Self::Listed(rows) => {
                take(values, &UInt32Array::from_iter_values(rows.iter().copied().map(offset)), None)
            }
            Self::Masked { .. } => self.narrow(values, &subset.unmasked()),
        }
    }
}

/// The rows of a selection that are still to be read.
#[derive(Clone)]
pub(super) struct UnreadRows(VecDeque<Range<u32>>);

impl UnreadRows {
    /// The caller has checked that the row group's positions fit in 32 bits.
    pub fn of_selection(rows: &RowSelection) -> Self {
        let (mut runs, mut position) = (VecDeque::new(), 0);
        for run in rows.iter() {
            let end = position + run.row_count as u32;
            runs.extend((!run.skip && position < end).then_some(position..end));
            position = end;
        }
        Self(runs)
    }

    pub fn of_list(rows: &RowList) -> Self {
        Self(match rows {
            RowList::Range(rows) => [rows.clone()].into(),
            RowList::Listed(rows) => rows.iter().map(|&row| row..row + 1).collect(),
            RowList::Masked { .. } => return Self::of_list(&rows.unmasked()),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn starting_at(&self, first: u32) -> Self {
        let later = self.0.iter().filter(|run| run.end > first);
        Self(later.map(|run| run.start.max(first)..run.end).collect())
    }

    pub fn to_selection(&self, group_rows: usize) -> RowSelection {
        let runs = self.0.iter().map(|run| run.start as usize..run.end as usize);
        RowSelection::from_consecutive_ranges(runs, group_rows)
    }

    /// Removes and returns the first `most` rows, or all that are left.
    pub fn take(&mut self, most: usize) -> RowList {
        let mut listed = Vec::new();
        while listed.len() < most
            && let Some(Range { start, end }) = self.0.pop_front()
        {
            let cut = start + (end - start).min((most - listed.len()) as u32);
            if cut < end {
                self.0.push_front(cut..end);
            }
            if listed.is_empty() && ((cut - start) as usize == most || self.0.is_empty()) {
                return RowList::Range(start..cut);
            }
            listed.extend(start..cut);
        }
        listed.into()
    }
}
