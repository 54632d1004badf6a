//! Delta tables. Their log says which files count, and our own scan reads those.
//!
//! - A query lists the log once, and all of its scans read that version.
//! - A feature that a reader must know is obeyed, or refused by name.
//! - Every file, of the log or of data, must be under an allowed path.

mod actions;
mod columns;
mod log;
mod vectors;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::Expr;
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use pivotwell_catalog::{Statistics, TableDefinition};
use pivotwell_protocol::{Bytes, Error, File, Format, Result, Rows, SqlState};

use self::actions::{Action, Add, Metadata, Protocol, Vector};
use self::columns::Columns;
use self::log::{Entry, Log};
use super::hive::Conditions;
use super::listing::{Lister, Pruned, Selection};
use super::reserve::Reserve;
use crate::statistics;

const FILES_AT_ONCE: usize = 16;

/// The latest version that a query has read. The next reads only the commits since.
#[derive(Default)]
pub struct Loaded(tokio::sync::Mutex<Option<Arc<Version>>>);

/// The table as one query sees it.
pub struct Snapshot(Arc<Version>);

struct Version {
    root: String,
    /// The commit or the checkpoint that it ends with. A table that is made again has another.
    last: Entry,
    state: State,
    columns: Columns,
    reserve: Reserve,
}

/// What some actions add up to.
#[derive(Clone, Default)]
struct State {
    protocol: Option<Protocol>,
    metadata: Option<Metadata>,
    /// One file is there twice for a moment, if a commit gives it another vector.
    files: BTreeMap<(String, Option<Vector>), Arc<DataFile>>,
}

struct DataFile {
    location: String,
    add: Add,
    /// Its vector as [`File::deleted`], once that has been read.
    deleted: OnceLock<bytes::Bytes>,
}

/// Gives a new table its columns.
pub async fn define(table: &mut TableDefinition, lister: &Lister) -> Result<Statistics> {
    if !table.schema.fields().is_empty() {
        return Err(Error::unsupported("a list of columns for a Delta table")
            .with_hint("Leave it out. The columns are always those in the table's log."));
    }
    let snapshot = Snapshot::load(table, lister).await?;
    table.schema = snapshot.columns();
    let files = snapshot.select(&[], lister).await?;
    let value_bytes = table.schema.fields().iter().map(|_| Bytes(0));
    Ok(statistics::from_footers(&table.schema, files.rows, value_bytes))
}

impl Snapshot {
    pub async fn load(table: &TableDefinition, lister: &Lister) -> Result<Self> {
        let Format::Delta { version } = table.format else {
            return Err(Error::internal("a table is not Delta's"));
        };
        let (root, places) = (table.location.trim_end_matches('/'), &lister.places);
        let seen = lister.remembered.delta.0.lock().await.clone();
        let mut log = Log::list(root, seen.as_ref().map(|it| &it.last), lister).await?;
        let continued = seen.filter(|it| log.goes_on_from(&it.last));
        if continued.is_none() && log.is_partial() {
            log = Log::list(root, None, lister).await?;
        }
        let (entries, last) = log.to_read(continued.as_ref().map(|it| &it.last), version)?;
        // Queries that find the same commits wait for the first to read them.
        let mut latest = lister.remembered.delta.0.lock().await;
        if let Some(same) = latest.iter().chain(&continued).find(|it| it.last == last) {
            return Ok(Self(same.clone()));
        }
        let (mut state, reserve) =
            continued.map(|it| (it.state.clone(), it.reserve.clone())).unwrap_or_default();
        let reads = entries.iter().map(|it| it.read(places, &reserve).boxed()).collect_vec();
        let mut read = futures::stream::iter(reads).buffered(FILES_AT_ONCE);
        while let Some(actions) = read.try_next().await? {
            state.apply(actions, root);
        }
        drop(read);
        let columns = state.check(root)?;
        let version = Version { root: root.into(), last, state, columns, reserve };
        Ok(Self(latest.insert(version.into()).clone()))
    }

    pub fn columns(&self) -> SchemaRef {
        self.0.columns.shown.clone()
    }

    pub fn columns_with_ids(&self) -> SchemaRef {
        self.0.columns.with_ids.clone()
    }

    pub fn count_files(&self) -> u64 {
        self.0.state.files.len() as u64
    }

    pub async fn select(&self, filters: &[Expr], lister: &Lister) -> Result<Selection> {
        let Version { root, state, columns, reserve, .. } = &*self.0;
        let conditions = Conditions::of(filters, &columns.partitions);
        let all = state.files.values().map(|it| (it, columns.constants(&it.add)));
        let mut verdicts = BTreeMap::new();
        let admitted = all.filter(|(_, known)| {
            *verdicts.entry(known.clone()).or_insert_with(|| conditions.admit(known))
        });
        let admitted = admitted.collect_vec();
        lister.in_room(|tally| std::future::ready(tally.add(admitted.len()))).await?;
        let wanted = admitted.iter().map(|it| it.0.clone()).collect();
        vectors::read(wanted, root, &lister.places, reserve).await?;
        let table = state.metadata.as_ref().map(|it| &it.id);
        let files = admitted.into_iter().map(|(file, constants)| {
            let when = (table, file.add.modification_time);
            Ok(File {
                location: lister.places.allowed_location(&file.location)?,
                size: Bytes(file.add.size),
                generation: BuildHasherDefault::<DefaultHasher>::default().hash_one(when),
                nominal_rows: file.add.rows.map(Rows),
                constants,
                deleted: file.deleted.get().cloned().unwrap_or_default(),
                ..File::default()
            })
        });
        let files = files.collect::<Result<Vec<_>>>()?;
        let pruned = match conditions.positions() {
            none if none.is_empty() => Pruned::No,
            filters => Pruned::ByFilters(filters),
        };
        if pruned == Pruned::No {
            lister.remember_all(&files);
        }
        let read = lister.remembered.footers.read_new(&files, &lister.places).await?;
        let files = lister.remembered.footers.measure(files, read);
        Ok(Selection { pruned, ..lister.remembered.footers.select(&Vec::from_iter(&files)) })
    }
}

impl State {
    /// The actions of one commit have no order, so its removals come first.
    fn apply(&mut self, mut actions: Vec<Action>, root: &str) {
        for removed in actions.iter_mut().filter_map(|it| it.remove.take()) {
            self.files.remove(&(location(root, &removed.path), removed.deletion_vector));
        }
        for Action { add, protocol, meta_data, .. } in actions {
            self.protocol = protocol.or(self.protocol.take());
            self.metadata = meta_data.or(self.metadata.take());
            if let Some(add) = add {
                let location = location(root, &add.path);
                let key = (location.clone(), add.deletion_vector.clone());
                self.files.insert(key, DataFile { location, add, deleted: OnceLock::new() }.into());
            }
        }
    }

    fn check(&self, root: &str) -> Result<Columns> {
        let (Some(protocol), Some(metadata)) = (&self.protocol, &self.metadata) else {
            return Err(nonsense(root, "It lacks the table's protocol or its columns."));
        };
        protocol.check()?;
        if let Some((twice, _)) = self.files.keys().tuple_windows().find(|(a, b)| a.0 == b.0) {
            return Err(nonsense(root, format!("It lists {} twice.", twice.0)));
        }
        Columns::of(metadata, protocol, root)
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Snapshot").field(&self.0.last.version).finish()
    }
}

/// Of a `path` in the log, which is a URI.
fn location(folder: &str, path: &str) -> String {
    let decoded = percent_decode_str(path).decode_utf8_lossy();
    match path.starts_with('/') || path.starts_with("file:") || path.contains("://") {
        true => decoded.into_owned(),
        false => format!("{folder}/{decoded}"),
    }
}

fn nonsense(location: &str, cause: impl ToString) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("the Delta log of {location} makes no sense"))
        .with_detail(cause.to_string())
}
