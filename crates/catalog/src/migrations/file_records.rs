//! Converts the layouts and the files' descriptions of earlier versions to versioned records.
//!
//! Columns get ids, bounds are matched to those, and rows get the numbers that used to be derived. No
//! data file is touched.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use pivotwell_protocol::{Bytes, DiskId, Error, FileId, Result, Rows, Zone};
use pivotwell_snapshot::{FieldIds, FileShape, RowGroup, SECTIONS_OF_A_STORED_FILE};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::manifests::records::{self, NewFile, decode};
use crate::statistics::decode_schema;
use crate::{ColumnRule, Constraints, Fields, Layout, Row, Transaction, column_types, values};

#[derive(Deserialize)]
struct Description {
    size: Bytes,
    checksum: u64,
    /// The rows of each row group, and its uncompressed size.
    row_groups: Vec<(Rows, Bytes)>,
    zones: Vec<Zone>,
}

pub(super) fn convert(db: &Transaction) -> Result<()> {
    let (mut fields, mut first_rows) = (HashMap::<i64, FieldIds>::new(), HashMap::new());
    let sql = "SELECT id, layout, (SELECT schema FROM tables WHERE tables.id = stored_tables.id)
               FROM stored_tables";
    for row in db.rows(sql, &[])? {
        let table: i64 = row.get(0)?;
        let mut layout = read_layout(0, &row.get::<Vec<u8>>(1)?).ok();
        // A table that has been dropped has no schema, and its files need no bounds. Nor do those of
        // one that is [unreadable](crate::unreadable), as it stays.
        let schema = row.get::<Option<Vec<u8>>>(2)?.and_then(|it| decode_schema(&it).ok());
        if let Some((layout, schema)) = layout.as_mut().zip(schema) {
            let schema = column_types::upgraded(schema, Some(&layout.constraints));
            layout.fields = Fields::of_files_without_ids(&schema);
            fields.insert(table, layout.fields.by_zone_key(&schema));
        }
        let layout = layout.map_or(Ok(Vec::new()), |it| it.encode())?;
        let next_row = number_rows(db, table, &mut first_rows)?;
        let sql = "UPDATE stored_tables SET layout = $2, next_row = $3 WHERE id = $1";
        db.execute(sql, &values![table, layout, next_row])?;
    }
    let sql = "SELECT id, record, table_id, holders FROM stored_files
               WHERE id > $1 ORDER BY id LIMIT 1024";
    let mut page = db.rows(sql, &values![""])?;
    while let Some(last) = page.last() {
        let converted = page.iter().map(|row| {
            let (id, Description { size, checksum, row_groups, zones }, mut numbers) = read(row)?;
            let (fields, holders) = (fields.get(&row.get(2)?), decode::<Vec<DiskId>>(row, 3)?);
            let groups = RowGroup::from_zones(&row_groups, &zones, |key| fields?.get(key));
            let shape = FileShape::new(groups, SECTIONS_OF_A_STORED_FILE);
            numbers.extend(first_rows.get(&id).map(|&first| first..first + shape.rows().0));
            let file = NewFile {
                id,
                checksum,
                size,
                level: 0,
                layout_version: 0,
                shape,
                numbers,
                holders,
                strays_of: None,
            };
            Ok(values![id.to_string(), file.encode_record()?])
        });
        let converted = converted.collect::<Result<Vec<_>>>()?;
        db.execute_each("UPDATE stored_files SET record = $2 WHERE id = $1", converted)?;
        page = db.rows(sql, &values![last.get::<String>(0)?])?;
    }
    Ok(())
}

/// Rows were numbered from 0 as they were committed, and only a merged file recorded its numbers. The
/// others fill the gaps that those leave, in their order. Returns the number of the table's next row.
fn number_rows(db: &Transaction, table: i64, first_rows: &mut HashMap<FileId, u64>) -> Result<u64> {
    let (mut taken, mut unmerged) = (BTreeMap::new(), Vec::new());
    let sql = "SELECT id, record, added, ordinal FROM stored_files
               WHERE table_id = $1 AND replaced IS NULL";
    db.pages(sql, &values![table], |page| {
        for row in &page {
            let (id, description, inherited) = read(row)?;
            let rows: Rows = description.row_groups.iter().map(|(rows, _)| *rows).sum();
            if inherited.is_empty() {
                unmerged.push((row.get::<u64>(2)?, row.get::<u64>(3)?, id, rows.0));
            }
            taken.extend(inherited.into_iter().map(|run| (run.start, run.end)));
        }
        Ok(())
    })?;
    unmerged.sort_unstable();
    let mut next = 0;
    for (_, _, id, rows) in unmerged {
        while let Some(&end) = taken.get(&next) {
            next = end;
        }
        first_rows.insert(id, next);
        next += rows;
    }
    Ok(taken.into_values().fold(next, u64::max))
}

/// With the numbers that a merged file's rows had before.
fn read(row: &Row) -> Result<(FileId, Description, Vec<Range<u64>>)> {
    let encoded = row.get::<bytes::Bytes>(1)?;
    let (description, rest) = postcard::take_from_bytes(&encoded).map_err(Error::internal)?;
    Ok((records::file_id(row, 0)?, description, next(rest).map_err(Error::internal)?.0))
}

/// Each part follows the earlier ones, unless the row is older than that part is.
fn next<T: Default + DeserializeOwned>(rest: &[u8]) -> postcard::Result<(T, &[u8])> {
    if rest.is_empty() { Ok((T::default(), rest)) } else { postcard::take_from_bytes(rest) }
}

fn read_layout(copies: usize, encoded: &[u8]) -> postcard::Result<Layout> {
    let (rules, rest): (Vec<ColumnRule>, _) = postcard::take_from_bytes(encoded)?;
    let ((keys, lengths), rest): ((Vec<Vec<usize>>, _), _) = next(rest)?;
    let (conversions, rest) = next(rest)?;
    // An older row does not say which key is primary. The first that allows no NULL behaves as one.
    let (primary, rest) = match rest {
        [] => {
            let is_required = |at: &usize| rules.get(*at).is_some_and(|it| it.required);
            ((0..).zip(&keys).find(|key| key.1.iter().all(is_required)).map(|it| it.0), rest)
        }
        rest => postcard::take_from_bytes(rest)?,
    };
    let (key_names, _) = next(rest)?;
    let constraints = Constraints { keys, lengths, conversions, primary, key_names };
    Ok(Layout { copies, rules, constraints, ..Layout::default() })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::datatypes::{DataType, Field, Schema};
    use pivotwell_protocol::{FieldId, Span};
    use pivotwell_runtime::zones;
    use pivotwell_snapshot::{ColumnBounds, RowNumbers, VersionedFile};

    use super::*;
    use crate::manifests::Conversions;
    use crate::manifests::records::encode;
    use crate::migrations::{MIGRATIONS, advance};
    use crate::statistics::encode_schema;

    #[test]
    fn rows_keep_their_numbers_and_columns_their_bounds() {
        let db = Transaction::on_scratch_database().unwrap();
        let before = MIGRATIONS.iter().position(|it| it.name == "file-records").unwrap() as u64;
        advance(&db, 0..before).unwrap();
        let columns = ["a", "b"].map(|name| Field::new(name, DataType::Int32, true));
        let schema = encode_schema(&Arc::new(Schema::new(columns.to_vec()))).unwrap();
        let sql = "INSERT INTO tables (id, version, name, location, schema, declared, statistics)
                   VALUES (1, 1, 't', '', $1, 0, '')";
        db.execute(sql, &values![schema]).unwrap();
        let sql = "INSERT INTO stored_tables (id, copies, rules, changed, purged)
                   VALUES (1, 1, $1, 9, 0)";
        db.execute(sql, &values![encode(&vec![ColumnRule::default(); 2]).unwrap()]).unwrap();
        let span = Span { least: 5, most: 9 };
        let keys = [("a", DataType::Int64), ("b", DataType::Int32)];
        let zone = Zone(keys.map(|(name, of)| (zones::key(name, &of).unwrap(), span)).into());
        // Each has its revision, its rows, the numbers that it inherited, and when it was replaced.
        let files = [
            (1, 2, vec![], Some(5)),
            (2, 100, vec![], None),
            (4, 7, vec![], None),
            (5, 5, vec![0_u64..2, 102..105], None::<u64>),
        ];
        for (added, rows, inherited, replaced) in files {
            let id = FileId { part: 9 - added, ..FileId::default() }.to_string();
            let described = (Bytes(1), 0_u64, vec![(Rows(rows), Bytes(1))], vec![&zone], inherited);
            let sql = "INSERT INTO stored_files VALUES ($1, 1, $2, 0, $2, $3, x'00', $4)";
            db.execute(sql, &values![id, added, replaced, encode(&described).unwrap()]).unwrap();
        }
        advance(&db, before..before + 1).unwrap();

        let sql = "SELECT record FROM stored_files WHERE replaced IS NULL ORDER BY added";
        let records: Vec<VersionedFile> = db.map(sql, &[], |row| decode(row, 0)).unwrap();
        let expected = [&[(2, 102)][..], &[(105, 112)], &[(0, 2), (102, 105)]];
        for (VersionedFile::V1(record), runs) in itertools::zip_eq(records, expected) {
            let runs = runs.iter().map(|&(start, end)| start..end).collect();
            assert_eq!(record.row_numbers, RowNumbers::Runs(runs));
            assert!(record.shape.bounds().iter().eq([(FieldId(2), ColumnBounds::nullable(span))]));
        }
        assert_eq!(db.value("SELECT next_row FROM stored_tables", &[]), Ok(Some(112_u64)));
    }

    #[test]
    fn a_layout_that_names_no_primary_key_takes_its_first_key_without_nulls() {
        let rules = [false, true].map(|required| ColumnRule { required, default: None }).to_vec();
        let (keys, lengths) = (vec![vec![0_usize], vec![1]], vec![None::<u32>; 2]);
        let older = encode(&(&rules, &keys, &lengths, Conversions::default())).unwrap();
        assert_eq!(read_layout(1, &older).unwrap().constraints.primary, Some(1));

        let constraints = Constraints { keys, lengths, ..Constraints::default() };
        let newer = encode(&(&rules, &constraints)).unwrap();
        assert_eq!(read_layout(1, &newer).unwrap().constraints, constraints);
    }

    #[test]
    fn q141_a_layout_is_read_with_the_names_of_its_keys_or_without() {
        let (rules, keys) = (vec![ColumnRule::default()], vec![vec![0_usize]]);
        let mut own = Constraints { keys, primary: Some(0), ..Constraints::default() };
        let older =
            encode(&(&rules, &own.keys, &own.lengths, &own.conversions, own.primary)).unwrap();
        assert_eq!(read_layout(1, &older).unwrap().constraints, own);

        own.key_names = vec![Some("my_key".into())];
        let converted =
            read_layout(1, &encode(&(&rules, &own)).unwrap()).unwrap().encode().unwrap();
        assert_eq!(Layout::decode(1, &converted).unwrap().constraints, own);
    }
}
