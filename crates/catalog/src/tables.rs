//! Tables and their statistics.
//!
//! Lookups are answered from memory and never wait for the database. A change is made there first,
//! and then read back like any other coordinator's, so the registry shows only what has committed.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use chrono::{DateTime, SubsecRound, Utc};
use parking_lot::{Mutex, RwLock};
use pivotwell_protocol::{Error, Format, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::contents::Edit;
use crate::database::repeated;
use crate::manifests::{REVISION, mark_dropped};
use crate::statistics::decode_schema;
use crate::unreadable::{encode_checked, stand_in};
use crate::{
    Catalog, Database, Durability, QualifiedName, Row, Statistics, Transaction, column_types,
    samples, values,
};

/// The counter that every change to a table advances. It also gives out their ids.
const VERSION: &str = "tables";

/// What creating a table fixes for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableDefinition {
    /// The text of its [`QualifiedName`]. A rename changes it.
    pub name: String,
    /// A folder or a file. A stored table has none.
    pub location: String,
    #[serde(with = "crate::encoding::schema")]
    pub schema: SchemaRef,
    /// The statement gave the schema, so the files' values are cast to it.
    pub declared: bool,
    pub format: Format,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// Tells this table from every earlier and later one of the same name.
    pub id: i64,
    pub definition: TableDefinition,
    pub statistics: Statistics,
    pub analyzed_at: Option<DateTime<Utc>>,
    /// Of the [`Layout`](crate::Layout) that goes with this definition.
    pub layout_version: u32,
}

type ByName = BTreeMap<String, Arc<Table>>;

#[derive(Default)]
pub(crate) struct Registry {
    /// With the counter's value that they show.
    shown: RwLock<(u64, Arc<ByName>)>,
    catching_up: Mutex<()>,
}

impl TableDefinition {
    /// Of a table whose files the workers keep.
    pub fn stored(name: String, schema: SchemaRef) -> Self {
        Self { name, location: String::new(), schema, declared: false, format: Format::default() }
    }

    pub fn full_name(&self) -> QualifiedName {
        QualifiedName::from_text(&self.name)
    }

    /// Its name for generated SQL.
    pub fn sql_name(&self) -> String {
        self.full_name().to_sql()
    }

    pub fn is_stored(&self) -> bool {
        self.location.is_empty()
    }
}

impl Table {
    /// One that has been neither analyzed nor altered.
    pub fn new(id: i64, definition: TableDefinition, statistics: Statistics) -> Self {
        Self { id, definition, statistics, analyzed_at: None, layout_version: 0 }
    }

    /// It changes whenever the columns or the rules of a stored table do.
    pub fn version(&self) -> (i64, u32) {
        (self.id, self.layout_version)
    }
}

impl Registry {
    pub fn load(database: &Database) -> Result<Self> {
        let registry = Self::default();
        registry.catch_up(database)?;
        Ok(registry)
    }

    pub fn all(&self) -> Arc<ByName> {
        self.shown.read().1.clone()
    }

    pub fn catch_up(&self, database: &Database) -> Result<()> {
        let _in_turn = self.catching_up.lock();
        if self.shown.read().0 < database.observed(VERSION) {
            let latest = database.read(|db| self.within(db))?;
            *self.shown.write() = latest;
        }
        Ok(())
    }

    /// The counter and the tables, as `db` has them. It reads only those that have changed.
    pub fn within(&self, db: &Transaction) -> Result<(u64, Arc<ByName>)> {
        let ((shown, mut tables), version) = (self.shown.read().clone(), db.counter(VERSION)?);
        if version != shown {
            let same = "SELECT id FROM tables WHERE version <= $1 ORDER BY id";
            let ids: Vec<i64> = db.map(same, &values![shown], |it| it.get(0))?;
            let mut changed = select(db, "version > $1", &values![shown])?;
            samples::load(db, &mut changed, shown, &by_id(&tables))?;
            let tables = Arc::make_mut(&mut tables);
            tables.retain(|_, table| ids.binary_search(&table.id).is_ok());
            tables.extend(changed.into_iter().map(|it| (it.definition.name.clone(), Arc::new(it))));
        }
        Ok((version, tables))
    }
}

impl Catalog {
    pub fn table(&self, name: &str) -> Option<Arc<Table>> {
        self.tables_by_name().get(name).cloned()
    }

    /// Like [`Self::table`], for a table that must exist.
    pub fn existing_table(&self, name: &str) -> Result<Arc<Table>> {
        self.table(name).ok_or_else(|| undefined(name))
    }

    /// Every table, by name.
    pub fn tables(&self) -> Vec<Arc<Table>> {
        self.tables_by_name().values().cloned().collect()
    }

    fn tables_by_name(&self) -> Arc<ByName> {
        self.uncommitted(|it| it.tables.clone()).unwrap_or_else(|| self.0.tables.all())
    }

    /// Fails with [`SqlState::DUPLICATE_TABLE`] if the name is taken, unless told to `replace`.
    pub fn create_table(
        &self,
        definition: TableDefinition,
        statistics: Statistics,
        replace: bool,
    ) -> Result<Arc<Table>> {
        let table = self.new_table(definition, statistics, 0)?;
        let create = Edit::CreateTable { table: table.clone(), layout: None, replace };
        self.edit([create]).map(|()| table)
    }

    /// Creates many external tables in one step. None replaces another.
    pub fn create_tables(&self, tables: Vec<(TableDefinition, Statistics)>) -> Result<()> {
        if tables.is_empty() {
            return Ok(());
        }
        let count = tables.len() as u64;
        let last =
            repeated(|| self.database().write(Durability::Soon, |db| db.advance(VERSION, count)))?;
        self.edit(tables.into_iter().zip(last + 1 - count..).map(|((definition, first), id)| {
            let table = Arc::new(Table::new(id as i64, definition, first));
            Edit::CreateTable { table, layout: None, replace: false }
        }))
    }

    /// Its id is taken for good, whether or not it is ever committed.
    pub(crate) fn new_table(
        &self,
        definition: TableDefinition,
        statistics: Statistics,
        layout_version: u32,
    ) -> Result<Arc<Table>> {
        encode_checked(&definition.name, &definition.schema)?;
        let id = repeated(|| self.database().write(Durability::Soon, |db| db.advance(VERSION, 1)))?;
        Ok(Arc::new(Table { layout_version, ..Table::new(id as i64, definition, statistics) }))
    }

    /// Drops all of the tables or none. A missing one is an error, unless `if_exists`.
    pub fn drop_tables(&self, names: &[String], if_exists: bool) -> Result<()> {
        let names = BTreeSet::from_iter(names).into_iter();
        self.edit(names.map(|name| Edit::DropTable { name: name.clone(), if_exists }))
    }

    /// Stores what `ANALYZE` has just found, and the time.
    pub fn record_analysis(&self, table: &Arc<Table>, statistics: Statistics) -> Result<()> {
        let analyzed_at = Some(Utc::now().trunc_subsecs(6));
        self.revise_as_defined(table, move |now| Table {
            statistics: statistics.clone(),
            analyzed_at,
            ..now.clone()
        })
    }

    /// Replaces the table's latest statistics with what `revise` makes of them.
    pub fn revise_statistics(
        &self,
        table: &Arc<Table>,
        revise: impl Fn(&Statistics) -> Statistics + Send + Sync + 'static,
    ) -> Result<()> {
        let revise =
            move |now: &Table| Ok(Table { statistics: revise(&now.statistics), ..now.clone() });
        self.edit([Edit::Revise { table: table.clone(), revise: Box::new(revise) }])
    }

    /// Follows a change of columns that another system has made. `revise` is given the table with
    /// its latest statistics. No rollback undoes that change, so this does not wait for a commit
    /// unless the table itself does.
    pub fn revise_columns(
        &self,
        table: &Arc<Table>,
        revise: impl Fn(&Table) -> Table + Send + Sync + 'static,
    ) -> Result<()> {
        let outside = self.outside();
        match outside.table(&table.definition.name).is_some_and(|it| it.id == table.id) {
            true => outside.revise_as_defined(table, revise),
            false => self.revise_as_defined(table, revise),
        }
    }

    /// Fails unless the table still has the columns that it has in `table`.
    fn revise_as_defined(
        &self,
        table: &Arc<Table>,
        revise: impl Fn(&Table) -> Table + Send + Sync + 'static,
    ) -> Result<()> {
        let (known, version) = (table.definition.clone(), table.layout_version);
        let revise =
            move |now: &Table| match now.definition == known && now.layout_version == version {
                true => {
                    let revised = revise(now);
                    encode_checked(&known.name, &revised.definition.schema).map(|_| revised)
                }
                false => Err(replaced(&known.name)),
            };
        self.edit([Edit::Revise { table: table.clone(), revise: Box::new(revise) }])
    }
}

fn by_id(tables: &ByName) -> HashMap<i64, &Table> {
    tables.values().map(|table| (table.id, &**table)).collect()
}

/// Turns the rows of the tables `before` into those of the tables `after`.
pub(crate) fn save(db: &Transaction, before: &Arc<ByName>, after: &Arc<ByName>) -> Result<()> {
    if Arc::ptr_eq(before, after) {
        return Ok(());
    }
    let version = db.advance(VERSION, 1)?;
    let names = BTreeMap::from_iter(after.iter().map(|(name, table)| (table.id, name)));
    let gone = before.values().filter(|it| !names.contains_key(&it.id)).map(|it| values![it.id]);
    if db.execute_each("DELETE FROM tables WHERE id = $1", gone)? > 0 {
        for table in ["table_counts", "table_samples"] {
            let sql = format!("DELETE FROM {table} WHERE table_id NOT IN (SELECT id FROM tables)");
            db.execute(&sql, &[])?;
        }
        // So a query that finds all its tables in the manifests has them as of one moment.
        mark_dropped(db, db.advance(REVISION, 1)?)?;
    }
    // Tables may swap names, which are unique. So each first gets one that no table can have.
    let renamed =
        before.iter().filter(|(name, it)| names.get(&it.id).is_some_and(|now| now != name));
    let renamed = renamed.map(|(_, table)| values![format!("..{}", table.id), table.id]);
    db.execute_each("UPDATE tables SET name = $1 WHERE id = $2", renamed)?;
    let is_changed =
        |it: &&Arc<Table>| before.get(&it.definition.name).is_none_or(|was| !Arc::ptr_eq(was, it));
    let earlier = by_id(before);
    let rows = after.values().filter(is_changed).map(|table| {
        let TableDefinition { name, location, schema, declared, format } = &table.definition;
        let format = postcard::to_stdvec(format).map_err(Error::internal)?;
        samples::save(db, earlier.get(&table.id).copied(), table, version)?;
        let statistics = Statistics { sample: None, ..table.statistics.clone() };
        let statistics = statistics.encode().map_err(Error::internal)?;
        let (id, schema, analyzed_at) =
            (table.id, encode_checked(name, schema)?, table.analyzed_at);
        Ok(values![id, version, name, location, schema, declared, statistics, analyzed_at, format])
    });
    let sql = "INSERT INTO tables
            (id, version, name, location, schema, declared, statistics, analyzed_at, format)
        VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)
        ON CONFLICT (id) DO UPDATE
        SET version = $2, name = $3, schema = $5, statistics = $7, analyzed_at = $8, format = $9";
    db.execute_each(sql, rows.collect::<Result<Vec<_>>>()?).map(drop)
}

pub(crate) fn replaced(name: &str) -> Error {
    let message = format!("table \"{name}\" was replaced while this statement ran");
    Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run the statement again.")
}

pub fn duplicate_table(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("table \"{name}\" already exists"))
        .with_hint("Drop it first, or use CREATE OR REPLACE.")
}

pub fn undefined(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("table \"{name}\" does not exist"))
        .with_hint("SELECT name FROM system.tables lists the tables.")
}

fn select(db: &Transaction, condition: &str, parameters: &[crate::Value]) -> Result<Vec<Table>> {
    let columns = "id, name, location, schema, declared, statistics, analyzed_at, format";
    let layout = "(SELECT layout FROM stored_tables WHERE stored_tables.id = tables.id)";
    db.map(
        &format!("SELECT {columns}, {layout} FROM tables WHERE {condition}"),
        parameters,
        read_table,
    )
}

fn read_table(row: &Row) -> Result<Table> {
    let (name, location): (String, String) = (row.get(1)?, row.get(2)?);
    let (schema, format, layout_version) = read_columns_and_format(row, location.is_empty())
        .unwrap_or_else(|cause| (stand_in(&name, &cause), Format::default(), 0));
    // No answer rests on them, so a table can do without.
    let width = schema.fields().len();
    let statistics =
        Statistics::decode(&row.get::<Vec<u8>>(5)?).ok().filter(|it| it.columns.len() <= width);
    let unknown = || Statistics { columns: vec![Default::default(); width], ..Default::default() };
    Ok(Table {
        id: row.get(0)?,
        definition: TableDefinition { name, schema, location, declared: row.get(4)?, format },
        statistics: statistics.unwrap_or_else(unknown),
        analyzed_at: row.get(6)?,
        layout_version,
    })
}

fn read_columns_and_format(row: &Row, is_stored: bool) -> Result<(SchemaRef, Format, u32)> {
    // An older row ends before the fields that were added since, and zeros decode as their defaults.
    let padded = row.get::<Option<Vec<u8>>>(7)?.map(|bytes| [&bytes[..], &[0; 16]].concat());
    let format = padded.map(|bytes| postcard::from_bytes(&bytes));
    let schema = decode_schema(&row.get::<Vec<u8>>(3)?)?;
    let layout = row.get::<Option<Vec<u8>>>(8)?.map(|it| crate::Layout::decode(0, &it));
    let layout = layout.transpose()?.unwrap_or_default();
    Ok((
        column_types::upgraded(schema, is_stored.then_some(&layout.constraints)),
        format.transpose().map_err(Error::internal)?.unwrap_or_default(),
        layout.alterations.version,
    ))
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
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
        let definition = TableDefinition {
            name,
            location,
            schema: sample().schema(),
            declared: false,
            format: Format::default(),
        };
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
    fn a_sample_is_saved_only_when_it_changes() {
        crate::testing::on_each_backend(|location| {
            let [catalog, other] = [location; 2].map(|it| Catalog::open(it).unwrap());
            let depots = create(&catalog, "depots", false).unwrap();
            let version =
                |db: &Transaction| db.value::<u64>("SELECT version FROM table_samples", &[]);
            for sample in [Some(sample()), Some(sample().slice(0, 1)), None] {
                let analyzed = Statistics { sample: sample.clone(), ..Statistics::default() };
                catalog.record_analysis(&depots, analyzed).unwrap();
                let saved = other.refresh().and_then(|()| catalog.database().read(version));
                let grow = |old: &Statistics| {
                    let sample = old.sample.as_ref().map(|it| it.slice(0, it.num_rows()));
                    Statistics { rows: Rows(7), sample, ..old.clone() }
                };
                catalog.revise_statistics(&depots, grow).and_then(|()| other.refresh()).unwrap();
                assert_eq!(catalog.database().read(version), saved);
                let seen = &other.table("depots").unwrap().statistics;
                assert_eq!((seen.rows, &seen.sample), (Rows(7), &sample));
            }
        });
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
