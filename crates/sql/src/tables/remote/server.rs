//! The coordinator's side: it answers a planning process during one statement.

mod dependencies;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::Expr;
use futures::future::{join_all, try_join_all};
use itertools::Either::{Left, Right};
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_catalog::encoding::SentBatch;
use pivotwell_catalog::{
    Directory, DirectoryUpdate, Layout, LoadHistory, PastName, Reading, Statistics, Table, Views,
    WholeRead, conflict,
};
use pivotwell_dialect::to_error;
use pivotwell_formats::scan::Rules;
use pivotwell_planner::query::{ListedFile, Query, TableSnapshot};
use pivotwell_protocol::{Error, File, Identity, Result};
use serde::Serialize;

pub use self::dependencies::Dependencies;
use super::filter::Filter;
use super::{Changes, Link, Listings, Outline, Pin, Question, Reply, Scans, SentQuery, views};
use crate::lower::Lowered;
use crate::system;
use crate::tables::IcebergTarget;
use crate::tables::insertion::{InsertionTarget, UNSAVED};
use crate::tables::load::{NAMELESS, pin_uploaded};
use crate::tables::{ChosenFiles, PinnedTable, Selection, Tables};
use pivotwell_executor::program::{Program, SentTable};

/// A process that has been sent more tables than this, with their samples, forgets them all.
const MOST_TABLES_SENT: usize = 64;
/// Of the directory and the views, if a view is defined between the two each time.
const MOST_LOADS: usize = 100;
/// Begins the location of a stand-in, before the number of its list. No real location has it.
const STAND_IN: char = '\0';

/// What one planning process has been sent, in all its statements.
#[derive(Clone, Default)]
pub struct Sent {
    views: Option<Arc<Views>>,
    directory: Option<Arc<Directory>>,
    tables: HashMap<String, Weak<Table>>,
}

pub struct TableServer {
    tables: Tables,
    reader: Arc<Identity>,
    grown_before: u64,
    pinned: Vec<PinnedTable>,
    /// The catalog's revision before the first was pinned.
    pinned_as_of: Option<u64>,
    /// The names of those whose files have been selected from.
    listed: HashSet<String>,
    lists: Vec<TableSnapshot>,
    written: Option<Arc<Table>>,
    /// As of the last [`Changes`].
    views: Arc<Views>,
    /// Set in a transaction that is repeatable.
    pub listings: Option<Arc<Listings>>,
    /// What the statement loads from its client.
    pub uploaded: Vec<File>,
    /// Or from a location.
    pub chosen: Option<Arc<ChosenFiles>>,
    /// That of the earlier version of a table that was last asked for.
    pub past_loads: Option<LoadHistory>,
    /// Set if the table that the statement was last given to write to is Iceberg's.
    pub iceberg: Mutex<Option<IcebergTarget>>,
}

impl TableServer {
    /// The system tables show what `reader` may see.
    pub fn new(tables: Tables, reader: Identity) -> Self {
        let (grown_before, (pinned, lists, written)) = (tables.times_grown(), Default::default());
        Self {
            tables,
            reader: Arc::new(reader),
            grown_before,
            pinned,
            pinned_as_of: None,
            listed: HashSet::new(),
            lists,
            written,
            views: Arc::default(),
            listings: None,
            uploaded: Vec::new(),
            chosen: None,
            past_loads: None,
            iceberg: Mutex::default(),
        }
    }

    /// It waits for the catalog.
    pub fn changes(&mut self, sent: &mut Sent) -> Result<Changes> {
        let (views, directory) = self.views_and_directory(sent)?;
        let forget_tables = sent.tables.len() > MOST_TABLES_SENT;
        sent.tables.retain(|_, _| !forget_tables);
        let forget_views = !is_sent(&sent.views, &views);
        (sent.views, self.views) = (Some(views.clone()), views);
        let directory = (!is_sent(&sent.directory, &directory)).then(|| {
            let before = sent.directory.replace(directory.clone());
            Box::new(DirectoryUpdate::between(before.as_deref(), &directory))
        });
        Ok(Changes { forget_views, directory, forget_tables })
    }

    /// The directory, with the queries of all of its views.
    fn views_and_directory(&self, sent: &Sent) -> Result<(Arc<Views>, Arc<Directory>)> {
        let catalog = self.tables.catalog();
        for _ in 0..MOST_LOADS {
            catalog.refresh()?;
            let (directory, views) = (catalog.directory()?, catalog.views()?);
            let were_sent = is_sent(&sent.views, &views) && is_sent(&sent.directory, &directory);
            if were_sent || directory.has_queries_in(&views) {
                return Ok((views, directory));
            }
        }
        Err(conflict("a view"))
    }

    /// It may use `link` until it returns.
    pub async fn answer(
        &mut self,
        question: Question,
        sent: &mut Sent,
        link: Link<Reply, Question>,
    ) -> Reply {
        let (tables, catalog) = (self.tables.clone(), self.tables.catalog().clone());
        let encoded = match question {
            Question::Pin(names) => encode(self.pin(&names, sent).await),
            Question::PinFiles(definition) => encode(
                tables
                    .pin_files(definition, self.chosen.clone())
                    .await
                    .map(|files| self.hold(files, sent)),
            ),
            Question::PinUploaded(definition) => {
                encode(pin_uploaded(definition, &self.uploaded).map(|files| self.hold(files, sent)))
            }
            Question::Discover(names) => encode(tables.discover(names).await),
            Question::Changes => encode(self.changes(sent)),
            Question::Select(scans) => encode(self.select(scans, link).await),
            Question::Grow(names) => encode(self.grow(names).await),
            Question::GrowUnlisted(mut names) => {
                names.retain(|name| !self.listed.contains(name));
                encode(self.grow(names).await)
            }
            Question::Stored(name) => encode(self.stored(&name)),
            Question::ToInsertInto { table, overwrites } => {
                encode(self.insertion_target(&table, overwrites).await)
            }
            Question::StageIceberg(new) => encode(
                tables.stage_iceberg_table(new).await.and_then(|it| self.aim_at(it, UNSAVED)),
            ),
            Question::Past(name) => encode(self.past(&name)),
            Question::Outlines(names) => encode(
                names
                    .iter()
                    .filter_map(|name| catalog.table_with_layout(name).transpose())
                    .map_ok(|(table, layout)| outline(&table, layout))
                    .collect::<Result<Vec<_>>>(),
            ),
            Question::View(id) => encode(Ok(self.views.get(&id))),
            Question::ViewOutlines => encode(Ok(views::outlines(&self.views))),
            Question::SystemSchemas => encode(system::schemas(&tables).await),
            Question::SystemPage(name, filter, reader) => {
                // It is another if the statement refreshes their materialized view.
                let other =
                    reader.filter(|it| it.account.is_some() && it.account != self.reader.account);
                let reader = other.map_or_else(|| self.reader.clone(), Arc::new);
                let page = system::page(&tables, &name, filter, reader).await;
                encode(page.map(|page| page.into_iter().map(SentBatch).collect_vec()))
            }
            Question::Evaluated(_) => Err(Error::internal("no filter was to be evaluated")),
        };
        Reply::Answer { encoded, times_grown: tables.times_grown() - self.grown_before }
    }

    /// Every table that the statement may have read.
    pub fn read(&self) -> Vec<Arc<Table>> {
        self.pinned.iter().map(PinnedTable::table).filter(|it| it.id != NAMELESS).cloned().collect()
    }

    /// Tells the transaction that `query` is about to read those tables.
    pub fn note_query(&self, query: &Query, reading: Reading) -> WholeRead {
        let (catalog, revision) = (self.tables.catalog(), self.pinned_as_of.unwrap_or_default());
        let (tables, whole) = (
            self.pinned.iter().map(|it| &**it.table()).filter(|it| it.id != NAMELESS),
            query.tables_read_whole(),
        );
        catalog.note_query(tables.clone(), reading, revision);
        let whole = tables.filter(|table| whole.iter().any(|it| it.name == table.definition.name));
        catalog.whole_read(whole.map(|it| it.id).collect(), revision)
    }

    /// The table that the statement was last given to write to. Fails with 40001 if the statement has read
    /// it with other columns.
    pub fn written(&self) -> Result<Arc<Table>> {
        let written =
            self.written.clone().ok_or_else(|| Error::internal("no table was to be written to"))?;
        match self.read().iter().any(|it| it.id == written.id && it.version() != written.version())
        {
            true => Err(conflict(&written.definition.name)),
            false => Ok(written),
        }
    }

    fn stored(&mut self, name: &str) -> Result<(Table, Layout)> {
        let (table, layout) = self.tables.stored_table(name)?;
        let table = self.written.insert(table);
        Ok((Table { statistics: Statistics::default(), ..Table::clone(table) }, layout))
    }

    async fn insertion_target(&mut self, name: &str, overwrites: bool) -> Result<InsertionTarget> {
        if let Some(table) = self.tables.catalog().table(name)
            && let Some((target, id)) = self.tables.iceberg_target(&table, overwrites).await?
        {
            return self.aim_at(target, id);
        }
        *self.iceberg.get_mut() = None;
        let (table, layout) = self.stored(name)?;
        Ok(InsertionTarget { table, layout, partition_keys: None })
    }

    fn aim_at(&mut self, target: IcebergTarget, id: i64) -> Result<InsertionTarget> {
        let target = self.iceberg.get_mut().insert(target);
        Ok(InsertionTarget {
            table: Table::new(id, target.definition.clone(), Statistics::default()),
            layout: target.layout(),
            partition_keys: Some(target.partition_keys()?),
        })
    }

    fn past(&mut self, name: &str) -> Result<[(Table, Layout); 2]> {
        let name = PastName::parse(name).ok_or_else(|| Error::internal("a name has no time"))?;
        let (today, past) = self.tables.past(&name)?;
        self.past_loads = Some(LoadHistory { table: past.table.id, revision: past.revision });
        let layout = self.tables.catalog().layout(&today)?.ok_or_else(|| conflict(&name.table))?;
        let both = [(Table::clone(&today), layout), (past.table, past.layout)];
        Ok(both
            .map(|(table, layout)| (Table { statistics: Statistics::default(), ..table }, layout)))
    }

    /// The query, with its files. Its program can be sent on, and not be read.
    pub fn restore(
        &self,
        SentQuery { mut query, program, schema, counted, outline, has_unwatched_sums, rights }: SentQuery,
    ) -> Result<Lowered> {
        for table in &mut query.tables {
            let Some(number) = list_number(&table.files) else { continue };
            let files = self.lists.get(number).ok_or_else(|| Error::internal("no such files"))?;
            table.files = files.clone();
        }
        let are_whole = self.tables.left_out().is_none();
        let counted = counted.into_iter().filter(|_| are_whole).filter_map(|(name, rows)| {
            let table = self.pinned.iter().rfind(|it| it.name() == name)?.table();
            (table.id != NAMELESS).then(|| (table.clone(), rows))
        });
        let program = Program::unread(&program).map_err(to_error)?;
        Ok(Lowered {
            query,
            program,
            schema: schema.0,
            counted: counted.collect(),
            outline,
            has_unwatched_sums,
            rights,
        })
    }

    /// Names that are no tables are passed over.
    async fn pin(&mut self, names: &[String], sent: &mut Sent) -> Result<Vec<Pin>> {
        self.pinned_as_of.get_or_insert(self.tables.catalog().revision());
        let (past, present): (Vec<_>, Vec<_>) = names
            .iter()
            .partition_map(|name| PastName::parse(name).map_or_else(|| Right(name.clone()), Left));
        let mut pins = Vec::new();
        for pinned in self.tables.pin_named(&present).await? {
            let (keys, are_keys_in_doubt) =
                (keys_of(&pinned), self.are_keys_in_doubt(pinned.table())?);
            pins.push(Pin { keys, are_keys_in_doubt, ..self.hold(pinned, sent) });
        }
        for name in past {
            if self.tables.catalog().table(&name.table).is_some() {
                let (id, pinned) = self.tables.pin_past(&name).await?;
                pins.push(Pin { id, ..self.hold(pinned, sent) });
            }
        }
        Ok(pins)
    }

    /// `table` must be pinned already, so that the catalog knows of all rows that the query will read.
    fn are_keys_in_doubt(&self, table: &Table) -> Result<bool> {
        let catalog = self.tables.catalog();
        Ok(catalog.has_changes()
            && catalog.keys_in_doubt()?.iter().any(|it| it.table.id == table.id))
    }

    fn hold(&mut self, pinned: PinnedTable, sent: &mut Sent) -> Pin {
        let name = pinned.name().to_owned();
        let pin = Pin {
            table: if_new(pinned.table(), sent.tables.entry(name.clone()).or_default()),
            name,
            id: pinned.table().id,
            number: self.pinned.len(),
            keys: vec![],
            are_keys_in_doubt: false,
            binds_by_name: pinned.binds_by_name(),
            for_program: pinned.for_program().and_then(|it| SentTable::of(&it).map_err(to_error)),
            files: pinned.known_files().map(|files| self.stand_in(files.clone())),
        };
        self.pinned.push(pinned);
        pin
    }

    async fn grow(&self, names: Vec<String>) -> Result<()> {
        let named = names.iter().filter_map(|name| self.tables.catalog().table(name)).collect_vec();
        join_all(named.iter().map(|table| self.tables.grow(table))).await;
        Ok(())
    }

    async fn select(
        &mut self,
        tables: Vec<Scans>,
        link: Link<Reply, Question>,
    ) -> Result<Vec<Vec<Selection>>> {
        let named = tables.iter().filter_map(|it| self.pinned.get(it.table));
        self.listed.extend(named.map(|it| it.name().to_owned()));
        // Listings ask from several threads, and one may go on after another has failed.
        let open = Arc::new(Mutex::new(Some(link)));
        let shared = open.clone();
        let link: Link<Reply, Question> = Arc::new(move |request| {
            shared.lock().as_ref().ok_or_else(Error::cancelled).and_then(|link| link(request))
        });
        let functions = self.tables.0.no_functions.clone();
        let listing = tables.into_iter().map(async |Scans { table, columns, filters }| {
            let table = self.pinned.get(table).ok_or_else(|| Error::internal("no such table"))?;
            let mut scans = into_exprs(filters, &link, &functions)?;
            scans.extend(self.listings.is_some().then(Vec::new));
            let scans = scans.iter().map(Vec::as_slice).collect_vec();
            let mut selected = table.select(&scans, columns).await?;
            if let Some(listings) = &self.listings
                && let Some(all) = selected.pop()
            {
                listings.check(table, &selected, &all)?;
            }
            Result::<_>::Ok(selected)
        });
        let listed = try_join_all(listing.collect_vec()).await;
        open.lock().take();
        let mut stand_ins = |scans: Vec<_>| scans.into_iter().map(|it| self.stand_in(it)).collect();
        Ok(listed?.into_iter().map(&mut stand_ins).collect())
    }

    /// With one file, which has all of the rows.
    fn stand_in(&mut self, mut selection: Selection) -> Selection {
        let location = format!("{STAND_IN}{}", self.lists.len());
        let file = Arc::new(File { location, ..File::default() });
        let (row_groups, zones) = (vec![(selection.rows, Default::default())], Arc::default());
        let stand_in = TableSnapshot::of_listing(&[ListedFile { file, row_groups, zones }]);
        self.lists.push(std::mem::replace(&mut selection.files, stand_in));
        selection
    }
}

fn keys_of(pinned: &PinnedTable) -> Vec<Vec<String>> {
    let Some(Layout { rules, constraints, .. }) = pinned.layout() else { return Vec::new() };
    let schema = &pinned.table().definition.schema;
    let name = |&at: &usize| rules[at].required.then(|| schema.field(at).name().clone());
    constraints.keys.iter().filter_map(|key| key.iter().map(name).collect()).collect()
}

fn into_exprs(
    scans: Vec<Vec<Filter>>,
    link: &Link<Reply, Question>,
    functions: &TaskContext,
) -> Result<Vec<Vec<Expr>>> {
    let convert = |filter: Filter| filter.into_expr(link, functions).map_err(to_error);
    scans.into_iter().map(|filters| filters.into_iter().map(convert).collect()).collect()
}

fn list_number(files: &TableSnapshot) -> Option<usize> {
    files.files().iter().next()?.listed()?.location.strip_prefix(STAND_IN)?.parse().ok()
}

fn outline(table: &Table, layout: Option<Layout>) -> Outline {
    let (name, schema) = (table.definition.name.clone(), Rules::left_out(&table.definition.schema));
    let layout = layout.unwrap_or_default();
    Outline {
        id: table.id,
        name,
        schema,
        rows: table.statistics.rows,
        bytes: table.statistics.bytes,
        layout,
        files: (!table.definition.is_stored())
            .then(|| (table.definition.location.clone(), table.definition.format.clone())),
    }
}

fn is_sent<T>(sent: &Option<Arc<T>>, latest: &Arc<T>) -> bool {
    sent.as_ref().is_some_and(|it| Arc::ptr_eq(it, latest))
}

fn if_new<T>(latest: &Arc<T>, sent: &mut Weak<T>) -> Option<Arc<T>> {
    let before = std::mem::replace(sent, Arc::downgrade(latest));
    (!before.ptr_eq(sent)).then(|| latest.clone())
}

fn encode(answer: Result<impl Serialize>) -> Result<Bytes> {
    postcard::to_stdvec(&answer?).map(Bytes::from).map_err(Error::internal)
}
