//! Deletion vectors. A file never changes, so its entry says which of its rows have been deleted.

use std::collections::BTreeMap;
use std::iter::once;
use std::ops::Range;

use pivotwell_protocol::{Error, FileId, Result, Rows};

use crate::{FileEntry, FileTree};

/// Positions of rows, in a file or in a snapshot.
pub type RowSet = roaring::RoaringTreemap;

/// Rows of stored files, each counted from the start of its file.
pub type RowsByFile = BTreeMap<FileId, RowSet>;

/// A [`RowSet`] that is not empty, serialized. Equal sets have equal bytes, since a takeover compares
/// digests of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Deletions {
    pub rows: Rows,
    /// In the form of [`File::deleted`](pivotwell_protocol::File::deleted).
    pub bitmap: bytes::Bytes,
}

impl Deletions {
    pub fn of(positions: &RowSet) -> Option<Box<Self>> {
        // Which containers a bitmap uses depends on how it was built, unless they are chosen afresh.
        let parts = positions.bitmaps().filter(|(_, part)| !part.is_empty()).map(|(high, part)| {
            let mut part = part.clone();
            part.remove_run_compression();
            part.optimize();
            (high, part)
        });
        let (canonical, mut bitmap) = (RowSet::from_bitmaps(parts), Vec::new());
        canonical.serialize_into(&mut bitmap).expect("writing to memory cannot fail");
        let rows = Rows(canonical.len());
        (rows.0 > 0).then(|| Box::new(Self { rows, bitmap: bitmap.into() }))
    }

    pub fn positions(deletions: Option<&Self>) -> Result<RowSet> {
        let decoded = deletions.map(|it| RowSet::deserialize_from(it.bitmap.as_ref()));
        Ok(decoded.transpose().map_err(Error::internal)?.unwrap_or_default())
    }
}

impl FileEntry {
    pub fn live_rows(&self) -> Rows {
        Rows(self.rows().0 - self.deleted.as_ref().map_or(0, |deleted| deleted.rows.0))
    }

    pub fn deleted_positions(&self) -> Result<RowSet> {
        Deletions::positions(self.deleted.as_deref())
    }
}

impl FileTree {
    /// The rows at these `positions` of a stored table.
    pub fn rows_by_file(&self, positions: &RowSet) -> Result<RowsByFile> {
        let (mut left, mut by_file) = (positions.iter().peekable(), RowsByFile::new());
        while let Some(&next) = left.peek() {
            let piece = self.pieces(once(next..self.positions().end)).next();
            let (id, piece) = (piece.and_then(|it| Some((it.entry.stored_id()?, it))))
                .ok_or_else(|| Error::internal("a deleted row is in no stored file"))?;
            let Range { end, .. } = piece.positions;
            let within = std::iter::from_fn(|| left.next_if(|at| *at < end));
            let rows = RowSet::from_sorted_iter(within.map(|at| at - piece.file_position));
            by_file.insert(id, rows.map_err(Error::internal)?);
        }
        Ok(by_file)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sets() -> impl Strategy<Value = RowSet> {
        let length = prop_oneof![1..4u64, 4090..4100u64, 60_000..70_000u64];
        prop::collection::vec((0..100_000u64, length), 0..4).prop_map(|runs| {
            let mut set = RowSet::new();
            runs.into_iter()
                .for_each(|(start, length)| _ = set.insert_range(start..start + length));
            set
        })
    }

    proptest! {
        #[test]
        fn taking_later_deletions_back_gives_the_same_bytes(first in sets(), later in sets()) {
            let saved = |set: &RowSet| Deletions::positions(Deletions::of(set).as_deref()).unwrap();
            let later = later - &first;
            let undone = saved(&(saved(&first) | &later)) - saved(&later);
            prop_assert_eq!(Deletions::of(&undone), Deletions::of(&first));
        }
    }
}
