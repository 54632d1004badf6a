//! Large lists of external files. Each is saved once, for all the journals that name it.

use std::sync::Arc;

use itertools::Itertools;
use pivotwell_protocol::{QueryId, Result};
use pivotwell_snapshot::{FileEntry, FileTree};

use crate::database::repeated;
use crate::manifests::records::{decode, encode};
use crate::{Catalog, Durability, Transaction, values};

/// Commits wait for the saving of one part.
const PART_BYTES: usize = 1 << 20;
/// Roughly, beside its shape.
const BYTES_A_FILE: usize = 200;
/// Beside those that unfinished queries name, so many of the latest stay for the next queries.
const LISTINGS_KEPT: u64 = 16;

impl Catalog {
    /// Makes sure that [`Self::listing`] has these files until the query has ended.
    pub fn keep_listing(&self, query: QueryId, files: &FileTree) -> Result<()> {
        let (digest, database) = (files.summary().digest.to_string(), self.database());
        if repeated(|| database.write(Durability::Soon, |db| note_use(db, &digest, query)))? {
            return Ok(());
        }
        let (mut bytes, mut parts) = (0, Vec::new());
        for (_, entries) in &files.iter().chunk_by(|entry| {
            bytes += BYTES_A_FILE + entry.record.shape.heap_bytes();
            bytes / PART_BYTES
        }) {
            parts.push(entries.collect_vec());
        }
        parts.iter().enumerate().rev().try_for_each(|(part, entries)| {
            let sql = "INSERT INTO listings VALUES ($1, $2, $3) ON CONFLICT DO NOTHING";
            let row = values![digest, part, encode(entries)?];
            database.write_rows(Durability::Soon, |db| db.execute(sql, &row).map(drop))
        })
    }

    /// As far as it is there. The caller must check the tree's digest.
    pub fn listing(&self, digest: u128) -> Result<FileTree> {
        let (sql, digest) = ("SELECT files FROM listings WHERE digest = $1", digest.to_string());
        let read = |row: &_| decode::<Vec<Arc<FileEntry>>>(row, 0);
        Ok(self.database().glance(sql, &values![digest], read)?.into_iter().flatten().collect())
    }
}

/// Says whether the listing has been saved. If not, it makes room by forgetting old ones.
fn note_use(db: &Transaction, digest: &str, query: QueryId) -> Result<bool> {
    const HAS_ENDED: &str =
        "query_id NOT IN (SELECT query_id FROM queries WHERE finished_at IS NULL)";
    let own = values![digest];
    db.execute(&format!("DELETE FROM listing_uses WHERE digest = $1 AND {HAS_ENDED}"), &own)?;
    let sql = "SELECT part FROM listings WHERE digest = $1 AND part = 0";
    let is_saved = db.value::<u64>(sql, &own)?.is_some();
    if !is_saved {
        let sql = format!(
            "DELETE FROM listing_uses WHERE {HAS_ENDED} AND digest NOT IN (
                 SELECT digest FROM listing_uses GROUP BY digest ORDER BY max(query_id) DESC LIMIT $1
             )"
        );
        db.execute(&sql, &values![LISTINGS_KEPT])?;
        db.execute(
            "DELETE FROM listings WHERE digest NOT IN (SELECT digest FROM listing_uses)",
            &[],
        )?;
    }
    let sql = "INSERT INTO listing_uses VALUES ($1, $2) ON CONFLICT DO NOTHING";
    db.execute(sql, &values![digest, query]).map(|_| is_saved)
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Bytes, Rows};
    use pivotwell_snapshot::{ListedFile, TableSnapshot};

    use super::*;
    use crate::QueryChange;
    use crate::testing::on_each_backend;

    #[test]
    fn a_listing_stays_while_a_query_names_it_and_goes_in_time_afterwards() {
        on_each_backend(|location| {
            let catalog = Catalog::open(location).unwrap();
            let keep = |files: u64, ends: bool| {
                let (file, zones) = Default::default();
                let file = ListedFile { file, row_groups: vec![(Rows(1), Bytes(1))], zones };
                let snapshot = TableSnapshot::of_listing(&vec![file; files as usize]);
                let term = catalog.begin_query("", "", "").unwrap();
                catalog.keep_listing(term.query, snapshot.files()).unwrap();
                if ends {
                    let end = QueryChange::End { totals: Default::default(), error: None };
                    catalog.record_now(term, end).unwrap();
                }
                snapshot.files().summary().clone()
            };
            let [needed, _, spent] = [keep(20_000, false), keep(20_000, true), keep(100, true)];
            (1..=LISTINGS_KEPT + 1).for_each(|files| drop(keep(files, true)));
            assert_eq!(*catalog.listing(needed.digest).unwrap().summary(), needed);
            assert_eq!(catalog.listing(spent.digest).unwrap().summary().files, 0);
        });
    }
}
