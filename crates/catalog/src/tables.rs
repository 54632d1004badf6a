//! Tables and their statistics.
//!
//! Lookups are answered from memory and never wait for the disk. A change is synced first and
//! shown afterwards, so nobody sees a table that a crash could take back.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use chrono::{DateTime, SubsecRound, Utc};
use parking_lot::{Mutex, RwLock};
use pivotwell_protocol::{Error, Result, SqlState};
use rusqlite::types::FromSqlError;
use rusqlite::{Row, params};

use crate::database::{Database, Durability};
use crate::statistics::{decode_batch, encode_batch};
use crate::{Catalog, Statistics};

/// What `CREATE EXTERNAL TABLE` fixes for good.
#[derive(Clone, Debug, PartialEq)]
pub struct TableDefinition {
    pub name: String,
    /// A folder or a file.
    pub location: String,
    pub schema: SchemaRef,
    /// The statement gave the schema, so the files' values are cast to it.
    pub declared: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    /// Tells this table from every earlier and later one of the same name.
    pub id: i64,
    pub definition: TableDefinition,
    pub statistics: Statistics,
    pub analyzed_at: Option<DateTime<Utc>>,
}

pub(crate) struct Registry {
    by_name: RwLock<BTreeMap<String, Arc<Table>>>,
    /// Held from a change's first look at `by_name` until it shows there.
    changing: Mutex<()>,
}

impl Registry {
    pub fn load(database: &Database) -> Result<Self> {
        let tables: Vec<Table> = database
            .read(|db| db.prepare("SELECT * FROM tables")?.query_map([], read_table)?.collect())?;
        let by_name = tables.into_iter().map(|it| (it.definition.name.clone(), Arc::new(it)));
        Ok(Self { by_name: RwLock::new(by_name.collect()), changing: Mutex::new(()) })
    }

    fn show(&self, table: Table) -> Arc<Table> {
        let table = Arc::new(table);
        self.by_name.write().insert(table.definition.name.clone(), Arc::clone(&table));
        table
    }
}

impl Catalog {
    pub fn table(&self, name: &str) -> Option<Arc<Table>> {
        self.0.tables.by_name.read().get(name).cloned()
    }

    /// Like [`Self::table`], for a table that must exist.
    pub fn existing_table(&self, name: &str) -> Result<Arc<Table>> {
        self.table(name).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_TABLE, format!("table \"{name}\" does not exist"))
                .with_hint("SELECT name FROM system.tables lists the tables.")
        })
    }

    /// Every table, by name.
    pub fn tables(&self) -> Vec<Arc<Table>> {
        self.0.tables.by_name.read().values().cloned().collect()
    }

    /// Fails with [`SqlState::DUPLICATE_TABLE`] if the name is taken, unless told to `replace`.
    pub fn create_table(
        &self,
        definition: TableDefinition,
        statistics: Statistics,
        replace: bool,
    ) -> Result<Arc<Table>> {
        let TableDefinition { name, location, schema, declared } = &definition;
        let _changing = self.0.tables.changing.lock();
        if !replace && self.table(name).is_some() {
            let message = format!("table \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_TABLE, message)
                .with_hint("Drop it first, or use CREATE OR REPLACE."));
        }
        let schema =
            encode_batch(&RecordBatch::new_empty(Arc::clone(schema))).map_err(Error::internal)?;
        let encoded = statistics.encode().map_err(Error::internal)?;
        let id = self.0.database.write(Durability::Now, |db| {
            db.execute(
                "REPLACE INTO tables (name, location, schema, declared, statistics)
                 VALUES (?, ?, ?, ?, ?)",
                params![name, location, schema, declared, encoded],
            )?;
            Ok(db.last_insert_rowid())
        })?;
        Ok(self.0.tables.show(Table { id, definition, statistics, analyzed_at: None }))
    }

    /// Drops all of the tables or none. A missing one is an error, unless `if_exists`.
    pub fn drop_tables(&self, names: &[String], if_exists: bool) -> Result<()> {
        let _changing = self.0.tables.changing.lock();
        if !if_exists {
            names.iter().try_for_each(|name| self.existing_table(name).map(drop))?;
        }
        self.0.database.write(Durability::Now, |db| {
            let mut delete = db.prepare("DELETE FROM tables WHERE name = ?")?;
            names.iter().try_for_each(|name| delete.execute([name]).map(drop))
        })?;
        self.0.tables.by_name.write().retain(|name, _| !names.contains(name));
        Ok(())
    }

    /// Stores what `ANALYZE` has just found, and the time.
    pub fn record_analysis(&self, table: &Table, statistics: Statistics) -> Result<()> {
        let analyzed_at = Some(Utc::now().trunc_subsecs(6));
        self.update(table, |current| Table { statistics, analyzed_at, ..current.clone() })
    }

    /// Replaces the table's latest statistics with what `revise` makes of them.
    pub fn revise_statistics(
        &self,
        table: &Table,
        revise: impl FnOnce(&Statistics) -> Statistics,
    ) -> Result<()> {
        self.update(table, |now| Table { statistics: revise(&now.statistics), ..now.clone() })
    }

    fn update(&self, table: &Table, change: impl FnOnce(&Table) -> Table) -> Result<()> {
        let _changing = self.0.tables.changing.lock();
        let name = &table.definition.name;
        let current = self.existing_table(name)?;
        if current.id != table.id {
            let message = format!("table \"{name}\" was replaced while this statement ran");
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Run the statement again."));
        }
        let changed = change(&current);
        let encoded = changed.statistics.encode().map_err(Error::internal)?;
        self.0.database.write(Durability::Now, |db| {
            db.execute(
                "UPDATE tables SET statistics = ?, analyzed_at = ? WHERE id = ?",
                params![encoded, changed.analyzed_at.map(|at| at.timestamp_micros()), changed.id],
            )
        })?;
        self.0.tables.show(changed);
        Ok(())
    }
}

fn read_table(row: &Row) -> rusqlite::Result<Table> {
    let no_rows = decode_batch(row.get_ref("schema")?.as_blob()?).map_err(FromSqlError::other)?;
    let statistics = Statistics::decode(row.get_ref("statistics")?.as_blob()?);
    let analyzed_at: Option<i64> = row.get("analyzed_at")?;
    Ok(Table {
        id: row.get("id")?,
        definition: TableDefinition {
            name: row.get("name")?,
            location: row.get("location")?,
            schema: no_rows.schema(),
            declared: row.get("declared")?,
        },
        statistics: statistics.map_err(FromSqlError::Other)?,
        analyzed_at: analyzed_at.and_then(DateTime::from_timestamp_micros),
    })
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringViewArray};
    use datafusion::common::ScalarValue;
    use pivotwell_protocol::{Bytes, Rows};

    use super::*;
    use crate::ColumnStatistics;

    fn sample() -> RecordBatch {
        let cities = StringViewArray::from(vec![Some("Rotterdam by the sea"), None]);
        RecordBatch::try_from_iter([("City", Arc::new(cities) as ArrayRef)]).unwrap()
    }

    fn create(catalog: &Catalog, name: &str, replace: bool) -> Result<Arc<Table>> {
        let (name, location) = (name.to_owned(), "/data/depots".to_owned());
        let definition =
            TableDefinition { name, location, schema: sample().schema(), declared: false };
        catalog.create_table(definition, Statistics::default(), replace)
    }

    #[test]
    fn tables_and_statistics_survive_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("catalog.db");
        let catalog = Catalog::open(&path).unwrap();
        let depots = create(&catalog, "depots", false).unwrap();
        create(&catalog, "dropped", false).unwrap();
        catalog.drop_tables(&["dropped".into()], false).unwrap();
        let range = Some((ScalarValue::new_utf8view("Aachen"), ScalarValue::new_utf8view("Zug")));
        let column = ColumnStatistics { null_share: 0.5, distinct: Some(7.0), range, width: 26.0 };
        let statistics = Statistics {
            rows: Rows(10),
            bytes: Bytes(260),
            columns: vec![column],
            sample: Some(sample()),
        };
        catalog.record_analysis(&depots, statistics.clone()).unwrap();
        let before = catalog.tables();
        drop(catalog);

        let after = Catalog::open(&path).unwrap().tables();
        assert_eq!(after, before);
        assert_eq!(after[0].statistics, statistics);
        assert!(after[0].analyzed_at.is_some());
    }

    #[test]
    fn a_drop_that_names_a_missing_table_drops_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = Catalog::open(folder.path().join("catalog.db")).unwrap();
        create(&catalog, "depots", false).unwrap();
        let names = ["depots".to_owned(), "missing".to_owned()];
        let error = catalog.drop_tables(&names, false).unwrap_err();
        assert_eq!((error.state, catalog.tables().len()), (SqlState::UNDEFINED_TABLE, 1));
        catalog.drop_tables(&names, true).unwrap();
        assert!(catalog.tables().is_empty());
    }

    #[test]
    fn the_analysis_of_a_replaced_table_is_not_given_to_its_successor() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = Catalog::open(folder.path().join("catalog.db")).unwrap();
        let first = create(&catalog, "depots", false).unwrap();
        assert_eq!(create(&catalog, "depots", false).unwrap_err().state, SqlState::DUPLICATE_TABLE);
        create(&catalog, "depots", true).unwrap();
        let error = catalog.record_analysis(&first, Statistics::default()).unwrap_err();
        assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE);
    }
}
