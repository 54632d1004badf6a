//! The samples of tables. They are written and read only when they change, and are not replicated.

use std::collections::HashMap;

use arrow::array::RecordBatch;
use pivotwell_protocol::{Error, Result};

use crate::statistics::{decode_batch, encode_batch, split_off_sample};
use crate::{Table, Transaction, values};

const SAVE: &str = "INSERT INTO table_samples VALUES ($1, $2, $3)
                    ON CONFLICT (table_id) DO UPDATE SET version = $2, sample = $3";

/// Gives their samples to the tables that have `changed` since a version, at which they were as `before`.
pub(crate) fn load(
    db: &Transaction,
    changed: &mut [Table],
    since: u64,
    before: &HashMap<i64, &Table>,
) -> Result<()> {
    let sql =
        "SELECT CASE WHEN version > $2 THEN sample END FROM table_samples WHERE table_id = $1";
    for table in changed {
        table.statistics.sample =
            match db.value::<Option<bytes::Bytes>>(sql, &values![table.id, since])? {
                // No answer rests on it, so a table can do without one that is damaged.
                Some(Some(new)) => decode_batch(&new).ok(),
                Some(None) => before.get(&table.id).and_then(|was| was.statistics.sample.clone()),
                None => None,
            };
        table.statistics.sample.take_if(|_| table.definition.check_readable().is_err());
    }
    Ok(())
}

/// Unless it is the one that the table had `before`.
pub(crate) fn save(
    db: &Transaction,
    before: Option<&Table>,
    table: &Table,
    version: u64,
) -> Result<()> {
    match (before.and_then(|was| was.statistics.sample.as_ref()), &table.statistics.sample) {
        (None, None) => Ok(0),
        (Some(old), Some(new)) if share_their_memory(old, new) => Ok(0),
        (_, Some(new)) => db.execute(
            SAVE,
            &values![table.id, version, encode_batch(new).map_err(Error::internal)?],
        ),
        (Some(_), None) => {
            db.execute("DELETE FROM table_samples WHERE table_id = $1", &values![table.id])
        }
    }
    .map(drop)
}

fn share_their_memory(a: &RecordBatch, b: &RecordBatch) -> bool {
    let mut columns = a.columns().iter().zip(b.columns());
    a.schema_ref() == b.schema_ref() && columns.all(|(a, b)| a.to_data().ptr_eq(&b.to_data()))
}

/// The migration that takes the samples out of `tables.statistics`.
pub(crate) fn convert(db: &Transaction) -> Result<()> {
    for id in db.rows("SELECT id FROM tables", &[])? {
        for row in
            db.rows("SELECT id, version, statistics FROM tables WHERE id = $1", id.values())?
        {
            let (id, version): (i64, u64) = (row.get(0)?, row.get(1)?);
            if let Some((rest, sample)) = split_off_sample(&row.get::<bytes::Bytes>(2)?) {
                db.execute("UPDATE tables SET statistics = $2 WHERE id = $1", &values![id, rest])?;
                db.execute(SAVE, &values![id, version, sample])?;
            }
        }
    }
    Ok(())
}
