//! A table's files as of one moment, in a form that all queries share.
//!
//! A [`FileTree`] is immutable, and a changed tree shares all unchanged nodes with the old one. So a
//! snapshot is a pointer, a commit costs what it changes, and a lookup costs what it matches.
//!
//! A *position* counts a snapshot's rows in the order of its files, deleted rows included. The
//! planner describes all work on a table as [`Positions`].
//!
//! The crate is pure: no DataFusion, clock or socket.

mod bounds;
mod deletions;
mod entry;
mod listing;
mod positions;
mod sections;
mod snapshot;
mod spans;
mod tree;
mod written;

pub use bounds::{ColumnBounds, PackedBounds, Wanted};
pub use deletions::{Deletions, RowSet, RowsByFile};
pub use entry::{FileEntry, FileKey, FileRecord, FileSource, Home, RowNumbers, VersionedFile};
pub use listing::{ListedFile, SECTIONS_OF_A_LISTED_FILE};
pub use positions::Positions;
pub use sections::{
    FileShape, RowGroup, SECTIONS_OF_A_STORED_FILE, SECTIONS_OF_A_STRAY_FILE, Section,
};
pub use snapshot::{FieldIds, SnapshotName, StoredTable, TableSnapshot};
pub use spans::{at_most_spans, few_spans, merge_spans, room_of};
pub use tree::{FilePiece, FileTree, Summary};
pub use written::{UNCOMMITTED, WrittenFile};
