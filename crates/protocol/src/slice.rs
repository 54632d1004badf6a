//! Slices: pieces of input, named by what they cover and never by a plan.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{BucketRange, Bytes, ExchangeId, Rows};

/// What one attempt reads from its fragment's source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    /// May be empty: an aggregate over nothing still has a row to make.
    pub pieces: Vec<Piece>,
    /// The buckets that this slice reads from each partitioned build side.
    pub buckets: BucketRange,
    /// Set if the build side is sorted: the range of it that this slice reads.
    pub build_keys: Option<Box<Selection>>,
}

impl Slice {
    pub fn new(pieces: Vec<Piece>, buckets: BucketRange) -> Self {
        Self { pieces, buckets, build_keys: None }
    }

    /// What it reads of a partitioned build `side`.
    pub fn part_of(&self, side: &[Blocks]) -> Vec<Blocks> {
        let part = |blocks: &Blocks| match &self.build_keys {
            Some(keys) => Some(Blocks { selection: (**keys).clone(), ..blocks.clone() }),
            None => blocks.within(&self.buckets),
        };
        side.iter().filter_map(part).collect()
    }
}

/// A short scan of far files is cut into about so many tasks a slot, and so many may wait for their
/// bytes beside each that computes. So all are sent at once, though row groups make them a few more.
pub const FAR_TASKS_A_SLOT: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    Rows(FileRows),
    Blocks(Blocks),
}

/// Rows of a table's file, by position. The range may begin or end inside a row group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileRows {
    pub file: Arc<File>,
    pub rows: Range<u64>,
    /// How many rows come before the file, in the query's snapshot of its table.
    pub file_position: u64,
}

impl FileRows {
    /// Those of its rows, in the query's snapshot of its table.
    pub fn positions(&self) -> Range<u64> {
        self.file_position + self.rows.start..self.file_position + self.rows.end
    }
}

/// A file as it was when the query listed it. A worker that finds it otherwise fails the query.
/// A table that is computed (`VALUES`, `generate_series`) has one file with an empty location.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct File {
    pub location: String,
    pub size: Bytes,
    /// 0 if it is not known.
    pub modified_ns: i64,
    /// Of a file that lies on the workers' own disks.
    pub stored: Option<crate::Stored>,
    /// Changes whenever an external file does. Of an object in a bucket, it is the ETag.
    pub tag: Option<String>,
    /// Of a file of Iceberg, which has neither a time nor a tag. It tells the file from another of
    /// the same name and size that the table had before.
    pub generation: u64,
    /// Set if its footer was not read. It is then taken to have this many rows, and the worker
    /// scales each [`FileRows`] to the true number, so that they still cover it exactly once.
    pub nominal_rows: Option<Rows>,
    /// Columns that have one value in all of its rows, as text. If it has a partition column, it must
    /// agree. Any other has this value only if the file lacks it.
    pub constants: Arc<[(String, Option<String>)]>,
    /// The positions of its deleted rows, as a 64-bit Roaring bitmap. Empty if there are none.
    pub deleted: bytes::Bytes,
    /// Of a far file, on the way to a worker: its last bytes, if the coordinator has them.
    pub tail: bytes::Bytes,
    /// Of a large CSV file: the part that stands for all of it here.
    pub part: Option<TextPart>,
    /// Of text that a client has sent to be loaded, and that lies nowhere else: all of its bytes.
    pub uploaded: bytes::Bytes,
}

/// Whole records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TextPart {
    pub bytes: Range<u64>,
    pub first_line: u64,
}

impl File {
    /// Whether every read of it waits for an object store.
    pub fn is_far(&self) -> bool {
        self.location.contains("://")
    }

    /// What tells its bytes from those of any other file, and from its own at any other time.
    pub fn identity(&self) -> Self {
        let (nominal_rows, constants, deleted, tail) = Default::default();
        Self { nominal_rows, constants, deleted, tail, ..self.clone() }
    }
}

/// Rows of a sealed exchange. They are chosen by content, so a recomputed output gives the same.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Blocks {
    pub exchange: ExchangeId,
    /// Positions in the exchange's [`Manifest`](crate::Manifest).
    pub outputs: Range<u32>,
    pub selection: Selection,
}

impl Blocks {
    /// The part of these blocks that lies in `buckets`, if there is any.
    pub fn within(&self, buckets: &BucketRange) -> Option<Self> {
        let mut part = self.clone();
        match &mut part.selection {
            Selection::Buckets(own) | Selection::Shares { buckets: own, .. } => {
                *own = own.overlap(buckets)?;
                Some(part)
            }
            Selection::Keys { .. } => Some(part),
        }
    }
}

/// Which rows of each output to read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selection {
    /// Of a hashed output. Of any other, [`ALL_BUCKETS`](crate::ALL_BUCKETS) reads every row,
    /// in the order written.
    Buckets(BucketRange),
    /// Of the rows in these buckets, those for which the hash of the sink's columns, divided by
    /// `of`, leaves a remainder in `shares`. It divides a bucket that one key has made too large.
    Shares { buckets: BucketRange, shares: Range<u32>, of: u32 },
    /// Of a sorted output, the rows whose encoded sort key is at least `from` and below `to`.
    Keys { from: Option<SortBoundary>, to: Option<SortBoundary> },
}

impl Selection {
    /// No selected row lies outside these.
    pub fn buckets(&self) -> BucketRange {
        match self {
            Self::Buckets(buckets) | Self::Shares { buckets, .. } => buckets.clone(),
            Self::Keys { .. } => crate::ALL_BUCKETS,
        }
    }
}

/// A sort key, or the start of one, in Arrow's row format, in which byte order is sort order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortBoundary(pub Vec<u8>);

impl SortBoundary {
    /// A sample is only the start of a long key. Any bytes divide the keys as well as a key does.
    pub const SAMPLE_BYTES: usize = 1 << 10;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_narrow_to_the_buckets_that_they_share() {
        let blocks = |buckets: Range<u16>| Blocks {
            exchange: ExchangeId(0),
            outputs: 0..1,
            selection: Selection::Buckets(buckets.into()),
        };
        let parts =
            [0..crate::BUCKETS, 0..8, 10..99].map(|own| blocks(own).within(&(8..16).into()));
        assert_eq!(parts, [Some(blocks(8..16)), None, Some(blocks(10..16))]);
    }
}
