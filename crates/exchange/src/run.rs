//! A run: rows in bucket order or key order, in which any selection is one stretch.

use std::ops::Range;
use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err};
use pivotwell_protocol::{Bytes, PREFIXES_A_BUCKET, Rows, Selection, Size, SortBoundary};

use super::index::CellIndex;
use super::keys::KeyOrder;
use super::packed::{Packed, Stretch};

pub(super) struct Run {
    pub rows: Packed,
    pub index: CellIndex,
}

/// The rows of a run that a selection may want.
pub(super) struct Located {
    pub rows: Range<usize>,
    /// The part of those that is certain to lie in its buckets.
    pub certain: Range<usize>,
}

impl AsRef<Packed> for Run {
    fn as_ref(&self) -> &Packed {
        &self.rows
    }
}

impl Run {
    pub fn all_rows(self: &Arc<Self>) -> Stretch {
        let columns = (0..self.rows.columns.len()).collect();
        Stretch { source: self.clone(), columns, rows: 0..self.rows.rows }
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes() + self.index.memory_bytes()
    }

    /// Adds each bucket's rows, and about their unpacked bytes, to its place in `sizes`.
    pub fn add_sizes(&self, sizes: &mut [Size]) {
        let (fixed, varying): (Vec<_>, Vec<_>) =
            (0..self.rows.columns.len()).partition(|&column| self.rows.is_even(column));
        let bytes_of = |columns: &[usize], rows: &Range<usize>| -> usize {
            columns.iter().map(|&column| self.rows.unpacked_bytes(column, rows)).sum()
        };
        let row_bytes = bytes_of(&fixed, &(0..1));
        for (prefix, rows) in self.index.iter() {
            let bytes = Bytes((rows.len() * row_bytes + bytes_of(&varying, &rows)) as u64);
            sizes[(prefix / PREFIXES_A_BUCKET) as usize] +=
                Size { rows: Rows(rows.len() as u64), bytes };
        }
    }

    /// Where the selected rows lie. Of a selection by shares, only some of these are wanted.
    /// A sorted run is plain.
    pub fn locate(&self, selection: &Selection, order: Option<&KeyOrder>) -> Result<Located> {
        let rows = match selection {
            Selection::Buckets(buckets) | Selection::Shares { buckets, .. } => {
                let (rows, certain) = self.index.locate(&buckets.prefixes);
                return Ok(Located { rows, certain });
            }
            Selection::Keys { from, to } => {
                let rows_below = |boundary: &Option<SortBoundary>, unbounded| -> Result<usize> {
                    let Some(boundary) = boundary else { return Ok(unbounded) };
                    let unsorted = || internal_datafusion_err!("keys asked of an unsorted output");
                    Ok(order.ok_or_else(unsorted)?.rows_below(&self.rows.to_plain()?, boundary)?)
                };
                rows_below(from, 0)?..rows_below(to, self.rows.rows)?
            }
        };
        let rows = rows.start..rows.end.max(rows.start);
        Ok(Located { certain: rows.clone(), rows })
    }
}
