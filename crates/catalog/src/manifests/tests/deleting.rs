//! Deletes and compactions that overtake each other, against a model that gives each row a name.

use std::collections::{BTreeMap, BTreeSet};

use chrono::Utc;
use pivotwell_snapshot::RowSet;
use rand::prelude::*;

use super::*;
use crate::Table;
use crate::manifests::row_numbers::pass_on_numbers;

struct Model {
    catalog: Catalog,
    table: Arc<Table>,
    /// By the file's part: the names of its rows, deleted ones too.
    contents: BTreeMap<u64, Vec<u64>>,
    live: BTreeSet<u64>,
    compacted: BTreeSet<FileId>,
    dice: StdRng,
}

/// A statement that has run, and has yet to commit.
struct Pending {
    change: Change,
    files: Vec<WrittenFile>,
    deleted: Vec<u64>,
    added: Vec<u64>,
}

impl Model {
    fn manifest(&self) -> Arc<Manifest> {
        self.catalog.manifests().unwrap().tables[&self.table.id].clone()
    }

    /// The position and the name of each live row.
    fn scan(&self, files: &FileTree) -> Vec<(u64, u64)> {
        let pieces = files.pieces(std::iter::once(files.positions())).flat_map(|piece| {
            let deleted = piece.entry.deleted_positions().unwrap();
            let rows = (0..).zip(&self.contents[&piece.entry.stored_id().unwrap().part]);
            let live = rows.filter(move |(row, _)| !deleted.contains(*row));
            live.map(move |(row, name)| (piece.file_position + row, *name))
        });
        pieces.collect()
    }

    fn write(&mut self, names: &[u64]) -> Vec<WrittenFile> {
        let files = names.chunks(self.dice.random_range(4..30)).map(|names| {
            let part = self.contents.len() as u64 + 1;
            self.contents.insert(part, names.into());
            let group = RowGroup { rows: Rows(names.len() as u64), ..RowGroup::default() };
            WrittenFile { shape: FileShape::new([group], 1), ..written(&[part]).remove(0) }
        });
        files.collect()
    }

    fn begin(&mut self, step: u64) -> Pending {
        let files = self.manifest().files.clone();
        if self.dice.random_bool(0.4) {
            let some = files.iter().filter_map(|it| it.stored_id()).sample(&mut self.dice, 3);
            let change = merge_of(&self.catalog, &self.table, some);
            let Change::Merge { merged, .. } = &change else { unreachable!() };
            let files = self.write(&self.scan(merged.files()).iter().map(|it| it.1).collect_vec());
            let mut files = files.into_iter().map(Arc::new).collect_vec();
            pass_on_numbers(merged.files(), &mut files);
            let files = files.into_iter().map(Arc::unwrap_or_clone).collect();
            return Pending { change, files, deleted: vec![], added: vec![] };
        }
        let (positions, deleted): (RowSet, Vec<u64>) =
            self.scan(&files).into_iter().sample(&mut self.dice, 2).into_iter().unzip();
        let change = Change::Modify {
            table: self.table.clone(),
            privileges: vec![],
            sets_keys: false,
            snapshot: TableSnapshot::inline(files, Default::default()),
            deleted: positions,
        };
        let added = Vec::from_iter(100 * step..100 * step + self.dice.random_range(1..5));
        Pending { change, files: self.write(&added), deleted, added }
    }

    fn finish(&mut self, Pending { change, files, deleted, added }: Pending) {
        let old_files = match &change {
            Change::Merge { merged, .. } => {
                merged.files().iter().filter_map(|it| it.stored_id()).collect()
            }
            _ => BTreeSet::new(),
        };
        let own = self.catalog.begin(Scope::Statement);
        let shared = files.iter().cloned().map(Arc::new).collect();
        own.write(change, shared, Clone::clone, Default::default()).unwrap();
        let (writes, files) = (vec![checked_now(&self.catalog)], [(self.table.id, files)].into());
        let outcome = own
            .commit(&Commit { writes, term: None, files, ..Commit::default() })
            .map_err(|it| it.state);
        let must_fail = deleted.iter().any(|name| !self.live.contains(name));
        if must_fail || !self.compacted.is_disjoint(&old_files) {
            return assert_eq!(outcome, Err(SqlState::SERIALIZATION_FAILURE));
        }
        assert_eq!(outcome, Ok(()));
        self.live.retain(|name| !deleted.contains(name));
        self.live.extend(added);
        self.compacted.extend(old_files);
    }
}

#[test]
fn a_delete_fails_only_for_a_deleted_row_and_compaction_revives_none() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        catalog.manifest_store().set_default_retention(std::time::Duration::from_secs(3600));
        let contents = [(1, Vec::from_iter(0..10)), (2, Vec::from_iter(10..20))].into();
        let (live, dice) = ((0..20).collect(), StdRng::seed_from_u64(1));
        let mut model = Model { catalog, table, contents, live, compacted: BTreeSet::new(), dice };
        let (mut pending, mut versions, mut past) = (Vec::new(), Vec::new(), Vec::new());
        for step in 1..400 {
            pending.push(model.begin(step));
            if pending.len() > 4 {
                let next = model.dice.random_range(0..pending.len());
                model.finish(pending.swap_remove(next));
            }
            let names = model.scan(&model.manifest().files).into_iter().map(|it| it.1);
            assert_eq!(names.sorted().collect_vec(), Vec::from_iter(model.live.clone()));
            versions.push(model.manifest());
            past.push((Utc::now(), Vec::from_iter(model.live.clone())));
        }
        let other = Catalog::open(location).unwrap();
        let (store, latest) = (other.manifest_store(), other.manifests().unwrap());
        for then in versions.iter().step_by(10) {
            let table = model.table.id;
            let files = store.files_as_of(table, &latest.tables[&table], then.changed).unwrap();
            assert_eq!(files.summary(), then.files.summary());
        }
        for (time, live) in past.into_iter().step_by(4) {
            let (files, _) = other.past_files(model.table.id, &latest, time).unwrap().unwrap();
            assert_eq!(model.scan(&files).into_iter().map(|it| it.1).sorted().collect_vec(), live);
        }
    });
}

#[test]
fn a_damaged_deletion_vector_is_refused() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        commit(&catalog, merge_of(&catalog, &table, vec![id(1)]), &[3]).unwrap();
        let damage = |db: &Transaction, _| {
            let sql = "SELECT deletions FROM stored_files WHERE deletions IS NOT NULL";
            let mut stored: Vec<u8> = db.value(sql, &[])?.unwrap();
            stored[9] ^= 1;
            db.execute("UPDATE stored_files SET deletions = $1", &crate::values![stored])
        };
        catalog.manifest_store().revise(damage).unwrap();
        let read = Catalog::open(location).and_then(|it| it.manifests());
        assert_eq!(read.unwrap_err().state, SqlState::DATA_CORRUPTED);
    });
}
