//! The files that a query's scans of one table read.
//!
//! Every query looks at the folder, the bucket or the Iceberg snapshot anew, and once for all of its
//! scans of a table, so that they agree. That happens after the query is optimized, when it is known
//! which partitions it can do without.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::logical_expr::Expr;
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_catalog::Table;
use pivotwell_planner::query::TableSnapshot;
use pivotwell_protocol::{Error, File, Format, Result, Rows, SqlState};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::access::{Place, Places};
use super::footer::{Footers, MeasuredFile};
use super::growth::Growth;
use super::listing_room::{FileTally, LISTING_ROOM};
use super::load::ChosenFiles;
use super::search::{self, Search};
use super::{csv, databricks, delta, iceberg, keys, walk};

/// So many are in memory while they are read only for their columns.
const FOOTERS_AT_ONCE: usize = 1024;

/// What one scan reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Selection {
    pub files: TableSnapshot,
    /// Those that a scan of all its files yields.
    pub rows: Rows,
    /// The columns for which any of its files has a [constant](File::constants).
    pub constant_columns: Vec<String>,
    pub pruned: Pruned,
}

impl Selection {
    /// Of files that lie on the workers.
    pub fn stored(files: TableSnapshot) -> Self {
        Self { rows: files.files().summary().live_rows(), files, ..Self::default() }
    }

    /// Of external files.
    pub fn listed(files: TableSnapshot) -> Self {
        let (mut rows, mut constant_columns) = (Rows(0), BTreeSet::new());
        for (entry, file) in files.files().iter().filter_map(|it| Some((it, it.listed()?))) {
            let deleted = RoaringTreemap::deserialize_from(file.deleted.as_ref());
            rows += Rows(entry.rows().0.saturating_sub(deleted.map_or(0, |deleted| deleted.len())));
            constant_columns.extend(file.constants.iter().map(|(name, _)| name));
        }
        let constant_columns = constant_columns.into_iter().cloned().collect();
        Self { files, rows, constant_columns, pruned: Pruned::No }
    }
}

/// How to tell what share of its table a [`Selection`] is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Pruned {
    #[default]
    No,
    /// It is the rows that pass these conjuncts of the scan's filters.
    ByFilters(Vec<usize>),
    ToShare(f64),
}

/// Which of a table's columns a statement depends on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Columns {
    /// Some that the table has. So the footers of very many files can be left to the workers.
    Known,
    /// Also any that a file adds, as `*` does.
    All,
}

/// What a coordinator keeps of one table from query to query. All of it only saves work.
#[derive(Default)]
pub struct Remembered {
    pub footers: Footers,
    pub iceberg: iceberg::Loaded,
    pub delta: delta::Loaded,
    commits: databricks::Commits,
    /// How many files it had when all were last listed.
    pub files: Mutex<Option<u64>>,
    /// Where one of its files was.
    some_file: Mutex<Option<String>>,
    /// Held while footers are read for their columns, so that statements do not all read the same.
    looking: tokio::sync::Mutex<()>,
}

/// One table, wherever it is.
#[derive(Clone)]
pub struct Lister {
    pub places: Arc<Places>,
    pub growth: Arc<Growth>,
    pub remembered: Arc<Remembered>,
    /// Of the listings that it has made.
    pub tallies: Arc<Mutex<Vec<Arc<FileTally>>>>,
    pub rest_catalogs: Arc<iceberg::RestCatalogs>,
    /// Set for a load.
    pub chosen: Option<Arc<ChosenFiles>>,
}

impl Lister {
    /// For a table that is a folder. `scans` has the filters of each.
    pub async fn select(
        &self,
        pinned: &Arc<Table>,
        scans: &[&[Expr]],
        columns: Columns,
    ) -> Result<Vec<Selection>> {
        let table = &pinned.definition;
        if let Format::Csv(dialect) = &table.format {
            let files = csv::list(pinned, dialect, columns, self).await?;
            return Ok(vec![Selection::listed(TableSnapshot::of_listing(&files)); scans.len()]);
        }
        let search = Arc::new(Search::for_scans(table, scans));
        let files = self.find(&table.location, &search).await?;
        let read = self.remembered.footers.read_new(&files, &self.places).await?;
        self.growth.admit(pinned, &read).await?;
        let all = self.remembered.footers.measure(files, read);
        if columns == Columns::All && !table.declared {
            self.look_for_columns(pinned, &all).await?;
        }
        let whole = LazyCell::new(|| self.remembered.footers.select(&all.iter().collect_vec()));
        let selections = search.scans.iter().map(|scan| match scan.positions() {
            none if none.is_empty() => whole.clone(),
            filters => {
                let folders = all.iter().chunk_by(|listed| &listed.file.constants);
                let wanted = folders.into_iter().filter(|(known, _)| scan.admit(known));
                let files = wanted.flat_map(|(_, files)| files).collect_vec();
                Selection {
                    pruned: Pruned::ByFilters(filters),
                    ..self.remembered.footers.select(&files)
                }
            }
        });
        Ok(selections.collect())
    }

    /// Has the table take up the columns of the files whose footers were not waited for.
    async fn look_for_columns(&self, pinned: &Arc<Table>, files: &[MeasuredFile]) -> Result<()> {
        let footers = &self.remembered.footers;
        let unseen = footers.unseen(files.iter().map(|it| &*it.file));
        for some in unseen.chunks(FOOTERS_AT_ONCE) {
            let _turn = self.remembered.looking.lock().await;
            let some = footers.unseen(some.iter().copied()).into_iter().cloned().collect();
            let read = footers.read_all(some, &self.places).await?;
            self.growth.admit(pinned, &read).await?;
            footers.note_seen(read.iter().map(|it| &*it.file));
        }
        Ok(())
    }

    /// In the order of their locations. It fails if the table has no files, wanted or not.
    pub async fn find(&self, location: &str, search: &Arc<Search>) -> Result<Vec<File>> {
        let mut files = self.search(location, search).await?;
        self.chosen.iter().try_for_each(|it| it.narrow(&mut files, search))?;
        if files.is_empty() && !(search.prunes() && self.has_any_file(location, search).await?) {
            return Err(search.found_nothing(location));
        } else if !search.prunes() {
            self.remember_all(&files);
        }
        Ok(files)
    }

    /// A look at one file that the table is known to have had mostly saves listing them all.
    async fn has_any_file(&self, location: &str, search: &Search) -> Result<bool> {
        let (all, known) = (Arc::new(search.unpruned()), self.remembered.some_file.lock().clone());
        if let Some(file) = known
            && self.search(&file, &all).await.is_ok_and(|found| !found.is_empty())
        {
            return Ok(true);
        }
        match self.search(location, &all).await {
            // What a folder is refused for does not concern a query that has ruled it out.
            Err(error) if error.state == SqlState::WRONG_OBJECT_TYPE => Ok(true),
            found => Ok(!found?.is_empty()),
        }
    }

    /// With Databricks' marks, and in any order.
    async fn list(&self, location: &str, search: &Arc<Search>) -> Result<Vec<File>> {
        self.in_room(async |tally| match self.places.locate(location)? {
            Place::Bucket(prefix) => keys::find_files(&prefix, search, &self.places, &tally).await,
            Place::Local(path) => {
                let (places, search) = (self.places.clone(), search.clone());
                let unwanted = CancellationToken::new();
                let _wanted = unwanted.clone().drop_guard();
                let walking =
                    move || walk::find_files(&path, &places.allowed, &search, &unwanted, &tally);
                tokio::task::spawn_blocking(walking).await.map_err(Error::internal)?
            }
        })
        .await
    }

    pub async fn in_room<T, Listing: Future<Output = Result<T>>>(
        &self,
        list: impl Fn(Arc<FileTally>) -> Listing,
    ) -> Result<T> {
        let (listed, tally) = LISTING_ROOM.run(list).await?;
        self.tallies.lock().push(tally);
        Ok(listed)
    }

    /// Like [`Self::find`], but there need be no file.
    pub async fn search(&self, location: &str, search: &Arc<Search>) -> Result<Vec<File>> {
        let listed = self.list(location, search).await?;
        let mut unfinished = databricks::unfinished(&listed);
        // A write that is committed here may not be in a folder that the filters rule out.
        if search.prunes() && databricks::has_commits(&listed) {
            match self.list(location, &Arc::new(search.unpruned())).await {
                Err(error) if error.state == SqlState::WRONG_OBJECT_TYPE => {}
                all => unfinished.extend(databricks::unfinished(&all?)),
            }
        }
        let are_all = !search.prunes() && listed.iter().all(|it| it.location != location);
        let mut files =
            self.remembered.commits.apply(listed, &unfinished, are_all, &self.places).await?;
        files.sort_unstable_by(|a, b| a.location.cmp(&b.location));
        search::check_partitions(&files, location)?;
        // A file that a link leads to says nothing of the table's own folder.
        if let Some(file) = files.iter().rfind(|file| file.location.starts_with(location)) {
            *self.remembered.some_file.lock() = Some(file.location.clone());
        }
        Ok(files)
    }

    pub fn remember_all(&self, files: &[File]) {
        self.remembered.footers.retain(files);
        *self.remembered.files.lock() = Some(files.len() as u64);
    }
}

impl std::fmt::Debug for Lister {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Lister")
    }
}

/// Says which table an error about a file belongs to.
pub fn of_table(name: &str, error: Error) -> Error {
    Error { message: format!("table \"{name}\" cannot be read: {}", error.message), ..error }
}
