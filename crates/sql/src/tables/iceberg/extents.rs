//! Holds each manifest against what the manifest list says of it.
//!
//! An Avro file is a run of blocks, and nothing in it marks the last. Cut at the end of a block it
//! is a valid, shorter file, whose table would lack rows, or have deleted ones.

use std::collections::HashMap;
use std::sync::OnceLock;

use apache_avro::types::Value as Avro;
use apache_avro::{Schema, from_avro_datum};
use iceberg::spec::{ManifestFile, ManifestList, Operation, Snapshot, TableMetadata};
use iceberg::table::Table;

use super::normal_form::{AVRO_MAGIC, AVRO_SYNC_BYTES, Outcome};

/// By the manifest's location.
#[derive(Default)]
pub struct Extents(OnceLock<HashMap<String, Extent>>);

struct Extent {
    bytes: i64,
    /// The first version of the format need not count them.
    entries: Option<i64>,
}

impl Extents {
    /// Nothing gives the length of the list itself. A summary may count wrongly, so it is believed
    /// only that the snapshot has some file.
    pub fn learn(&self, list: &ManifestList, snapshot: &Snapshot) -> Outcome<()> {
        let summary = &snapshot.summary().additional_properties;
        let has_some = |of: &str| summary.get(of).is_some_and(|count| count != "0");
        if list.entries().is_empty()
            && (has_some("total-data-files") || has_some("added-data-files"))
        {
            return Err(format!("{}: it is cut short", snapshot.manifest_list()).into());
        }
        let extent = |it: &ManifestFile| {
            let counts = [it.added_files_count, it.existing_files_count, it.deleted_files_count];
            let entries = counts.into_iter().map(|count| count.map(i64::from)).sum();
            (it.manifest_path.clone(), Extent { bytes: it.manifest_length, entries })
        };
        self.0.get_or_init(|| list.entries().iter().map(extent).collect());
        Ok(())
    }

    /// Some writers get the length wrong, and some the counts, so either may bear a manifest out.
    pub fn check(&self, location: &str, file: &[u8]) -> Outcome<()> {
        let is_whole = match self.0.get().and_then(|all| all.get(location)) {
            None => true,
            Some(listed) if listed.bytes == file.len() as i64 => true,
            Some(Extent { entries: Some(listed @ 1..), .. }) => records_in(file)? >= *listed,
            Some(listed) => listed.bytes < file.len() as i64,
        };
        if is_whole { Ok(()) } else { Err("it is shorter than its manifest list says".into()) }
    }
}

/// Fails if the list of a commit that has added files has fewer than its parent's and those. The
/// summary's totals may be false, so they only say whether the parent is worth a look.
pub async fn check_against_parent(
    list: &ManifestList,
    snapshot: &Snapshot,
    metadata: &TableMetadata,
    table: &Table,
) -> Outcome<()> {
    let summary = snapshot.summary();
    let said = |counts: [&str; 2]| -> u64 {
        let count = |name: &&str| summary.additional_properties.get(*name)?.parse::<u32>().ok();
        counts.iter().filter_map(count).map(u64::from).sum()
    };
    let adds = summary.operation == Operation::Append
        || summary.additional_properties.contains_key("added-delete-files");
    let total = said(["total-data-files", "total-delete-files"]);
    let Some(files) = live_files(list).filter(|files| adds && *files < total) else {
        return Ok(());
    };
    let mut before = 0;
    if let Some(parent) = snapshot.parent_snapshot_id().and_then(|id| metadata.snapshot_by_id(id)) {
        let parents = table.manifest_list_reader(parent).load().await;
        before = parents.ok().as_ref().and_then(live_files).unwrap_or(0);
    }
    let added = said(["added-data-files", "added-delete-files"]);
    match files + said(["deleted-data-files", "removed-delete-files"]) < before + added {
        true => Err(format!("{}: it is cut short", snapshot.manifest_list()).into()),
        false => Ok(()),
    }
}

fn live_files(list: &ManifestList) -> Option<u64> {
    let counts =
        list.entries().iter().flat_map(|it| [it.added_files_count, it.existing_files_count]);
    counts.map(|count| count.map(u64::from)).sum()
}

/// A block is its count of records, their size, the records and a marker.
fn records_in(file: &[u8]) -> Outcome<i64> {
    let long = |rest: &mut &[u8]| -> Outcome<i64> {
        match from_avro_datum(&Schema::Long, rest, None)? {
            Avro::Long(number @ 0..) => Ok(number),
            _ => Err("a block has a negative size".into()),
        }
    };
    let mut rest = file.strip_prefix(AVRO_MAGIC).ok_or("it is not an Avro file")?;
    from_avro_datum(&Schema::map(Schema::Bytes), &mut rest, None)?;
    let (mut records, mut size) = (0i64, 0);
    loop {
        rest = rest.get(size + AVRO_SYNC_BYTES..).ok_or("it is cut short")?;
        if rest.is_empty() {
            return Ok(records);
        }
        records = records.saturating_add(long(&mut rest)?);
        size = long(&mut rest)? as usize;
    }
}
