//! Reads the replicas of earlier versions, whose records were one value each.
//!
//! A cluster still has those if its catalog was lost before or during its upgrade.

use std::collections::BTreeMap;

use pivotwell_protocol::{EpochId, Error, RecordSpan, Result};
use serde::Deserialize;

use super::frames::Frame;
use super::{clear, keep_only, put, unreadable};
use crate::database::Runs;
use crate::{Row, values};

const COUNTERS: [&str; 4] = ["storage", "tables", "views", "users"];
/// These records do not name their layout. It shows in the newest of these tables that they have,
/// each of which was in every record from then on.
const LAYOUTS: [(&str, u64); 2] = [("last_forced", 28), ("catalog_replicas", 24)];
const FIRST_LAYOUT: u64 = 20;

#[derive(Deserialize)]
struct Record {
    span: RecordSpan,
    counters: [u64; COUNTERS.len()],
    epochs: BTreeMap<EpochId, (u64, bool)>,
    tables: KeyedRows<i64>,
    stored_tables: KeyedRows<i64>,
    /// By the table's id.
    stored_files: BTreeMap<i64, KeyedRows<String>>,
    whole: BTreeMap<String, Vec<Row>>,
}

#[derive(Deserialize)]
struct KeyedRows<K: Ord> {
    changed: BTreeMap<K, Row>,
    /// The keys of all rows that are left. `None` if no row can have gone.
    left: Option<Vec<K>>,
}

pub(super) fn decode(encoded: &[u8]) -> Result<Frame> {
    let Record { span, counters, epochs, tables, stored_tables, stored_files, whole } =
        postcard::from_bytes(encoded).map_err(|_| unreadable())?;
    let newest = LAYOUTS.iter().find(|(table, _)| whole.contains_key(*table));
    let layout = newest.map_or(FIRST_LAYOUT, |(_, layout)| *layout);
    let counters = COUNTERS.iter().zip(counters).map(|(name, value)| values![name, value].into());
    let mut statements = vec![("REPLACE INTO counters VALUES ($1, $2)".into(), counters.collect())];
    for (table, rows) in [("tables", tables), ("stored_tables", stored_tables)] {
        statements.extend(rows.left.map(|left| keep_only(table, left)));
        statements.push(put(table, rows.changed.into_values()));
    }
    for (table, rows) in stored_files {
        statements.extend(rows.left.map(|left| keep_only_files(table, &left)).transpose()?);
        statements.push(put("stored_files", rows.changed.into_values()));
    }
    for (table, rows) in whole {
        statements.extend([clear(&table), put(&table, rows)]);
    }
    Ok(Frame { layout, span, number: 0, is_last: true, epochs, statements })
}

fn keep_only_files(table: i64, ids: &[String]) -> Result<Runs> {
    let sql = "DELETE FROM stored_files
               WHERE table_id = $1 AND id NOT IN (SELECT value FROM json_each($2))";
    let ids = serde_json::to_string(ids).map_err(Error::internal)?;
    Ok((sql.into(), vec![values![table, ids].into()]))
}
