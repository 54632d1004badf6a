//! Makes a snapshot of files that a listing describes in full.

use std::sync::Arc;

use pivotwell_protocol::{Bytes, FieldId, File, Rows, Zone, ZoneKey};
use serde::{Deserialize, Serialize};

use crate::{
    ColumnBounds, FieldIds, FileEntry, FileRecord, FileShape, FileSource, Home, RowGroup,
    TableSnapshot,
};

/// Finding a row in a file walks its sections, so even a footer of more row groups gives only so many.
pub const SECTIONS_OF_A_LISTED_FILE: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedFile {
    pub file: Arc<File>,
    /// The rows of each row group, and its uncompressed size.
    pub row_groups: Vec<(Rows, Bytes)>,
    /// One for each row group, one for them all, or none.
    pub zones: Arc<[Zone]>,
}

impl RowGroup {
    /// Row groups of these `sizes`. There is one of the `zones` for each, one for all, or none.
    /// Nothing is kept of a column for which `field_of` has no id.
    pub fn from_zones(
        sizes: &[(Rows, Bytes)],
        zones: &[Zone],
        mut field_of: impl FnMut(ZoneKey) -> Option<FieldId>,
    ) -> impl Iterator<Item = Self> {
        sizes.iter().enumerate().map(move |(at, &(rows, decoded_size))| {
            let spans = zones.get(at).or(zones.first()).into_iter().flat_map(|zone| &zone.0);
            let bounds = spans
                .filter_map(|&(key, span)| Some((field_of(key)?, ColumnBounds::nullable(span))));
            Self { rows, decoded_size, bounds: bounds.collect() }
        })
    }
}

impl TableSnapshot {
    /// An inline snapshot of these files, in this order.
    pub fn of_listing(files: &[ListedFile]) -> Self {
        let mut fields = FieldIds::default();
        let shaped = files.iter().map(|ListedFile { file, row_groups, zones }| {
            let groups =
                RowGroup::from_zones(row_groups, zones, |key| Some(fields.get_or_add(key)));
            (file.clone(), FileShape::new(groups, SECTIONS_OF_A_LISTED_FILE))
        });
        Self::of_shapes(shaped.collect(), fields)
    }

    /// The same, of files whose bounds have these `fields`.
    pub fn of_shapes(files: Vec<(Arc<File>, FileShape)>, fields: FieldIds) -> Self {
        let entries = (0..).zip(files).map(|(start, (file, shape))| {
            let holders = file.stored.iter().flat_map(|stored| &stored.holders);
            let record = FileRecord {
                start,
                home: Home::of_disks(holders.map(|holder| holder.disk)),
                ..FileRecord::new(FileSource::Listed(file.clone()), file.size, shape)
            };
            Arc::new(FileEntry { record, added: 0, ordinal: 0, deleted: None })
        });
        Self::inline(entries.collect(), fields)
    }

    /// Of a table whose rows are computed, such as `VALUES`. Its one file has no location.
    pub fn of_computed(rows: Rows, size: Bytes) -> Self {
        let (file, zones) = Default::default();
        Self::of_listing(&[ListedFile { file, row_groups: vec![(rows, size)], zones }])
    }
}
