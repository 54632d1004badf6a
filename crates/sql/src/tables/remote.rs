//! The tables as another process sees them, which plans statements and may be killed at any moment.
//!
//! ```text
//!   planning process                       coordinator
//!   RemoteTables  --- Question -------->   TableServer -> Tables, the catalog, listings
//!                 <-- Reply::Answer ----
//!                 <-- Reply::Evaluate --   a filter, on the names of folders
//! ```
//!
//! - The user's expressions are evaluated only in the planning process: see [`filter`].
//! - Lists of files stay in the coordinator, with the leases on them. A plan is made with one
//!   stand-in for each list, and [`TableServer::restore`] puts the files in its place.
//! - Tables, views and the directory are sent when they have changed since that process last had them,
//!   and tables and views only when a statement names them.

mod filter;
mod listings;
mod server;
mod views;
mod wanted;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList,
    MemorySchemaProvider, SchemaProvider,
};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use datafusion::sql::parser::Statement;
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_catalog::encoding::{self, SentBatch, SentSchema};
use pivotwell_catalog::{
    Directory, DirectoryUpdate, Layout, PastName, Principal, QualifiedName, QueryFilter, Table,
    TableDefinition, WrittenName,
};
use pivotwell_dialect::{CATALOG, SCHEMA, TableKeys, to_error};
use pivotwell_formats::scan::Rules;
use pivotwell_planner::query::Query;
use pivotwell_protocol::{Error, Identity, Result, Rows};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::filter::Filter;
pub use self::listings::Listings;
pub use self::server::{Dependencies, Sent, TableServer};
use self::views::KnownViews;
pub use self::views::{ViewOutline, ViewOutlines};
use self::wanted::Wanted;
use super::growth::can_grow;
use super::iceberg::NewIcebergTable;
use super::listing::Columns;
use super::{PinnedTable, Selection};
use crate::lower::Lowered;
use crate::system;
use pivotwell_executor::program;

/// Sends a message to the other process, and waits for its next one.
pub type Link<Out, In> = Arc<dyn Fn(Out) -> Result<In> + Send + Sync>;

#[derive(Serialize, Deserialize)]
pub enum Question {
    Pin(Vec<String>),
    /// Those that `COPY … FROM` reads.
    PinFiles(TableDefinition),
    /// The same, for the files that the client has sent.
    PinUploaded(TableDefinition),
    /// The first of these that an attached catalog has, though it is no table here yet.
    Discover(Vec<QualifiedName>),
    /// What has changed since.
    Changes,
    Select(Vec<Scans>),
    Grow(Vec<String>),
    /// The same, but for those that have been selected from.
    GrowUnlisted(Vec<String>),
    Stored(String),
    /// The same, but it may also be Iceberg's.
    ToInsertInto {
        table: String,
        overwrites: bool,
    },
    StageIceberg(NewIcebergTable),
    /// By the text of a [`PastName`].
    Past(String),
    Outlines(Vec<String>),
    /// By its [id](pivotwell_catalog::View::id).
    View(String),
    ViewOutlines,
    SystemSchemas,
    /// With the user for whom the query is planned.
    SystemPage(String, QueryFilter, Option<Identity>),
    /// Answers [`Reply::Evaluate`].
    Evaluated(Result<SentBatch>),
}

/// Those of one pinned table.
#[derive(Serialize, Deserialize)]
pub struct Scans {
    table: usize,
    columns: Columns,
    filters: Vec<Vec<Filter>>,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Answer { encoded: Result<Bytes>, times_grown: u64 },
    Evaluate { filter: usize, rows: SentBatch },
}

/// What has changed in the catalog since the process's last statement.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    forget_views: bool,
    directory: Option<Box<DirectoryUpdate>>,
    forget_tables: bool,
}

/// What `pg_catalog` shows of a table.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    pub id: i64,
    pub name: String,
    #[serde(with = "encoding::schema")]
    pub schema: SchemaRef,
    pub rows: Rows,
    pub bytes: pivotwell_protocol::Bytes,
    /// That of an external table has no rules and no keys.
    pub layout: Layout,
    /// The location and the format of an external table.
    pub files: Option<(String, pivotwell_protocol::Format)>,
}

/// A [`Lowered`] query on its way to the coordinator.
#[derive(Clone, Serialize, Deserialize)]
pub struct SentQuery {
    query: Query,
    program: Bytes,
    schema: SentSchema,
    counted: Vec<(String, Rows)>,
    outline: Option<String>,
    has_unwatched_sums: bool,
    rights: Vec<pivotwell_catalog::UsedRight>,
}

#[derive(Serialize, Deserialize)]
struct Pin {
    name: String,
    /// That which the directory has for it today.
    id: i64,
    /// `None` if the process has it already.
    table: Option<Arc<Table>>,
    number: usize,
    binds_by_name: bool,
    /// The columns of each key that is enforced and has no NULL.
    keys: Vec<Vec<String>>,
    /// See [`TableKeys::in_doubt`].
    are_keys_in_doubt: bool,
    for_program: Result<program::SentTable>,
    /// Set if its files do not depend on the filters.
    files: Option<Selection>,
}

/// The files of a pinned table, which the coordinator holds.
#[derive(Clone)]
pub(super) struct RemoteFiles {
    tables: RemoteTables,
    number: usize,
    columns: Columns,
    pub binds_by_name: bool,
    pub for_program: Result<program::Table>,
    known: Option<Selection>,
}

#[derive(Clone)]
pub struct RemoteTables(Arc<Shared>);

struct Shared {
    link: Link<Question, Reply>,
    base: SessionState,
    system: OnceLock<Arc<dyn SchemaProvider>>,
    views: Mutex<KnownViews>,
    directory: Mutex<Option<Arc<Directory>>>,
    tables: Mutex<HashMap<String, Arc<Table>>>,
    times_grown: AtomicU64,
}

impl RemoteTables {
    pub fn new(link: Link<Question, Reply>, base: SessionState) -> Self {
        let (system, views, directory, tables, times_grown) = Default::default();
        let base = super::with_generator(base);
        Self(Arc::new(Shared { link, base, system, views, directory, tables, times_grown }))
    }

    /// Begins a statement.
    pub fn catch_up(&self, changes: Changes) {
        self.apply(changes);
        self.0.times_grown.store(0, Relaxed);
    }

    /// Takes up the views and the directory as they are now, and says whether they have changed.
    pub fn look_again(&self) -> Result<bool> {
        let changes: Changes = self.ask(Question::Changes)?;
        let has_changed = changes.forget_views || changes.directory.is_some();
        self.apply(changes);
        Ok(has_changed)
    }

    fn apply(&self, Changes { forget_views, directory, forget_tables }: Changes) {
        if forget_views {
            *self.0.views.lock() = KnownViews::default();
        }
        if let Some(update) = directory {
            update.apply_to(Arc::make_mut(self.0.directory.lock().get_or_insert_default()));
        }
        self.0.tables.lock().retain(|_, _| !forget_tables);
    }

    /// For a name that means nothing to `who`. Says whether it now does, since an attached catalog has a new table.
    pub fn discover(&self, who: &Principal, written: &WrittenName) -> Result<bool> {
        let directory = self.directory()?;
        let schemas = match &written.schema {
            Some(schema) => Vec::from_iter(directory.usable_schema(who, schema)),
            None => directory.search_path(who).collect(),
        };
        let attached = schemas.iter().filter(|it| directory.namespace_of(&it.name).is_some());
        let names = attached.map(|it| QualifiedName::new(&it.name, &written.name)).collect_vec();
        if names.is_empty() || directory.find(who, written).is_ok() {
            return Ok(false);
        }
        self.ask::<()>(Question::Discover(names))?;
        Ok(self.look_again()? && self.directory()?.find(who, written).is_ok())
    }

    /// Without the users' secrets.
    pub fn directory(&self) -> Result<Arc<Directory>> {
        self.0.directory.lock().clone().ok_or_else(|| Error::internal("no directory was sent"))
    }

    /// Names that are no tables are passed over.
    pub fn outlines(&self, tables: Vec<String>) -> Result<Vec<Outline>> {
        self.ask(Question::Outlines(tables))
    }

    /// A table that can be written to. It comes without statistics.
    pub fn stored_table(&self, name: &str) -> Result<(Arc<Table>, Layout)> {
        self.ask(Question::Stored(name.into()))
    }

    /// Today's table and its version of then, each with its layout and without statistics.
    pub fn past_table(&self, name: &PastName) -> Result<[(Table, Layout); 2]> {
        self.ask(Question::Past(name.to_string()))
    }

    /// How often a table has gained a column since the statement began.
    pub fn times_grown(&self) -> u64 {
        self.0.times_grown.load(Relaxed)
    }

    /// Has the new files of these `tables` looked at.
    pub fn look_for_columns(&self, tables: &[(String, i64)]) -> Result<()> {
        self.ask(Question::Grow(tables.iter().map(|it| it.0.clone()).collect()))
    }

    /// Only those of the pinned tables in which a new column would change what `statements` mean.
    /// A scan has looked at the files that matter, unless a missing type has decided which those are.
    pub fn look_for_wanted_columns(
        &self,
        tables: &[(String, i64)],
        statements: &[Statement],
    ) -> Result<()> {
        let (wanted, mut untyped, mut others) = (Wanted::by(statements), Vec::new(), Vec::new());
        for (name, _) in tables.iter().cloned() {
            let table = self.0.tables.lock().get(&name).cloned();
            match table.as_ref().map(|it| &it.definition).filter(|it| can_grow(it)) {
                Some(table) if wanted.names_untyped(&table.schema) => untyped.push(name),
                Some(table) if wanted.can_grow(&name, &table.schema) => others.push(name),
                _ => {}
            }
        }
        if !untyped.is_empty() {
            self.ask::<()>(Question::Grow(untyped))?;
        }
        if others.is_empty() { Ok(()) } else { self.ask(Question::GrowUnlisted(others)) }
    }

    /// The `columns` of a pinned table. Those that are text only for want of values have no type.
    pub fn with_untyped_as_null(&self, table: &str, columns: &Schema) -> Schema {
        let table = self.0.tables.lock().get(table).cloned();
        let defined = table.iter().flat_map(|it| it.definition.schema.fields());
        let untyped =
            defined.filter(|it| Rules::of(it).is_untyped).map(|it| it.name()).collect_vec();
        let columns = columns.fields().iter().map(|it| match untyped.contains(&it.name()) {
            true => Arc::new(Field::new(it.name(), DataType::Null, true)),
            false => it.clone(),
        });
        Schema::new(columns.collect_vec())
    }

    pub fn system_schema(&self) -> Result<Arc<dyn SchemaProvider>> {
        if let Some(schema) = self.0.system.get() {
            return Ok(schema.clone());
        }
        let schema = system::remote_schema(self, self.ask(Question::SystemSchemas)?)?;
        Ok(self.0.system.get_or_init(|| schema).clone())
    }

    pub(crate) fn system_page(
        &self,
        name: &str,
        filter: QueryFilter,
        reader: Option<&Identity>,
    ) -> Result<Vec<RecordBatch>> {
        let page: Vec<SentBatch> =
            self.ask(Question::SystemPage(name.into(), filter, reader.cloned()))?;
        Ok(page.into_iter().map(|batch| batch.0).collect())
    }

    /// The state in which to plan `statements` for one run. It has only these `tables`, pinned, each
    /// given by its full name and its id. `None` if one of the names has come to mean something else.
    pub fn state_for(
        &self,
        tables: &[(String, i64)],
        statements: &[Statement],
    ) -> Result<Option<SessionState>> {
        let (names, public) =
            (tables.iter().map(|it| it.0.clone()).collect_vec(), MemorySchemaProvider::new());
        let pins: Vec<Pin> =
            if names.is_empty() { vec![] } else { self.ask(Question::Pin(names))? };
        let keyed = pins.iter().filter(|pin| !pin.keys.is_empty());
        let doubted = pins.iter().filter(|pin| pin.are_keys_in_doubt);
        let keys = TableKeys {
            declared: keyed.map(|pin| (pin.name.clone(), pin.keys.clone())).collect(),
            in_doubt: doubted.map(|pin| pin.name.clone()).collect(),
        };
        let (wanted, mut are_same) = (Wanted::by(statements), pins.len() == tables.len());
        for pin in pins {
            are_same &= tables.contains(&(pin.name.clone(), pin.id));
            let (name, pinned) = (pin.name.clone(), self.pinned(pin, &wanted)?);
            public.register_table(name, pinned).map_err(to_error)?;
        }
        let mut state = self.state_with(public)?;
        keys.make_known(&mut state);
        Ok(are_same.then_some(state))
    }

    pub fn state_without_tables(&self) -> Result<SessionState> {
        self.state_with(MemorySchemaProvider::new())
    }

    fn state_with(&self, public: MemorySchemaProvider) -> Result<SessionState> {
        let (database, databases) =
            (MemoryCatalogProvider::new(), MemoryCatalogProviderList::new());
        database.register_schema(SCHEMA, Arc::new(public)).map_err(to_error)?;
        database.register_schema(system::SYSTEM, self.system_schema()?).map_err(to_error)?;
        databases.register_catalog(CATALOG.into(), Arc::new(database));
        let mut state = self.0.base.clone();
        state.config_mut().set_extension(Arc::new(super::pinned::AUDITOR));
        state.register_catalog_list(Arc::new(databases));
        Ok(state)
    }

    pub(super) fn pin_files(
        &self,
        definition: TableDefinition,
        is_uploaded: bool,
    ) -> Result<Arc<PinnedTable>> {
        let question = if is_uploaded { Question::PinUploaded } else { Question::PinFiles };
        self.pinned(self.ask(question(definition))?, &Wanted::default())
    }

    fn pinned(&self, pin: Pin, wanted: &Wanted) -> Result<Arc<PinnedTable>> {
        let Pin { name, table, number, binds_by_name, for_program, files, .. } = pin;
        let mut tables = self.0.tables.lock();
        tables.extend(table.map(|table| (name.clone(), table)));
        let table = tables.get(&name).ok_or_else(|| Error::internal("a table was not sent"))?;
        let for_program = for_program.and_then(|it| it.decode().map_err(to_error));
        let columns = if wanted.can_grow(&name, &table.definition.schema) {
            Columns::All
        } else {
            Columns::Known
        };
        let files = RemoteFiles {
            tables: self.clone(),
            number,
            columns,
            binds_by_name,
            for_program,
            known: files,
        };
        Ok(Arc::new(PinnedTable::remote(table.clone(), files)))
    }

    pub(super) fn ask<T: DeserializeOwned>(&self, question: Question) -> Result<T> {
        self.ask_with_filters(question, &[])
    }

    /// The coordinator may have any of `filters` evaluated before it answers.
    fn ask_with_filters<T: DeserializeOwned>(
        &self,
        mut question: Question,
        filters: &[&Expr],
    ) -> Result<T> {
        loop {
            match (self.0.link)(question)? {
                Reply::Answer { encoded, times_grown } => {
                    self.0.times_grown.store(times_grown, Relaxed);
                    return postcard::from_bytes(&encoded?).map_err(Error::internal);
                }
                Reply::Evaluate { filter, rows } => {
                    let verdicts = filter::evaluate(filters[filter], &rows.0);
                    question = Question::Evaluated(verdicts.map(SentBatch).map_err(to_error));
                }
            }
        }
    }
}

impl RemoteFiles {
    /// The files for each scan of each table. The coordinator lists all tables at once.
    pub fn select_all(tables: &[(&Self, &[&[Expr]])]) -> Result<Vec<Vec<Selection>>> {
        let (mut kept, mut wanted, mut link) = (Vec::new(), Vec::new(), None);
        for (files, scans) in tables.iter().filter(|(files, _)| files.known.is_none()) {
            let scans = scans.iter().map(|filters| {
                filters.iter().map(|filter| Filter::of(filter, &mut kept)).collect_vec()
            });
            wanted.push(Scans {
                table: files.number,
                columns: files.columns,
                filters: scans.collect(),
            });
            link = Some(&files.tables);
        }
        let listed = link.map(|link| link.ask_with_filters(Question::Select(wanted), &kept));
        let listed: Vec<Vec<Selection>> = listed.transpose()?.unwrap_or_default();
        let mut listed = listed.into_iter();
        let selections = tables.iter().map(|(files, scans)| match &files.known {
            Some(all) => Ok(vec![all.clone(); scans.len()]),
            None => listed.next().ok_or_else(|| Error::internal("a table was not listed")),
        });
        selections.collect()
    }
}

impl From<Lowered> for SentQuery {
    fn from(lowered: Lowered) -> Self {
        let Lowered { query, program, schema, counted, outline, has_unwatched_sums, rights } =
            lowered;
        let counted = counted.into_iter().map(|(it, rows)| (it.definition.name.clone(), rows));
        let (program, schema) = (program.encode(), SentSchema(schema));
        Self {
            query,
            program,
            schema,
            counted: counted.collect(),
            outline,
            has_unwatched_sums,
            rights,
        }
    }
}

impl std::fmt::Debug for RemoteFiles {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("RemoteFiles").field(&self.number).finish()
    }
}
