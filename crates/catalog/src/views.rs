//! The queries of views. Their names and owners are in the [directory](crate::Directory).

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use pivotwell_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::contents::{Contents, Edit, conflict};
use crate::directory::store;
use crate::statistics::{decode_schema, encode_schema};
use crate::{
    Cached, Catalog, Directory, QualifiedName, RelationKind, Transaction, WrittenName, users,
    values,
};

const VERSION: &str = "views";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// Each definition of a view has another.
    pub id: String,
    /// The query as it was written.
    pub definition: String,
    /// What stands in the view's place: its definition, held to the columns that it first had.
    pub query: String,
    #[serde(with = "crate::encoding::schema")]
    pub schema: SchemaRef,
    pub reads: Reads,
}

/// The relations that a view names, by their full names then, each with the name and the type of every column that it had
/// when the view was made. One that is missing here is read with the columns that it has now.
pub type Reads = BTreeMap<String, Vec<(String, String)>>;

/// What each name in a query means.
pub type FullNames = BTreeMap<WrittenName, QualifiedName>;

/// By their ids.
pub type Views = BTreeMap<String, View>;

pub(crate) const fn cache() -> Cached<Views> {
    Cached::new(VERSION, |db| {
        let views =
            db.map("SELECT name, definition, query, schema, reads FROM views", &[], |row| {
                Ok(View {
                    id: row.get(0)?,
                    definition: row.get(1)?,
                    query: row.get(2)?,
                    schema: decode_schema(&row.get::<Vec<u8>>(3)?)?,
                    reads: serde_json::from_str(&row.get::<String>(4)?).map_err(Error::internal)?,
                })
            })?;
        Ok(views.into_iter().map(|view| (view.id.clone(), view)).collect())
    })
}

impl View {
    pub fn new(definition: String, query: String, schema: SchemaRef, reads: Reads) -> Self {
        Self { id: format!("{:032x}", rand::random::<u128>()), definition, query, schema, reads }
    }
}

impl Directory {
    /// The [`View::id`] of each view.
    pub(crate) fn view_bodies(&self) -> impl Iterator<Item = &String> {
        self.relations().filter_map(|it| match &it.kind {
            RelationKind::View(links) => Some(&links.body),
            _ => None,
        })
    }

    /// The two are loaded apart, so a commit can come between them.
    pub fn has_queries_in(&self, views: &Views) -> bool {
        self.view_bodies().all(|id| views.contains_key(id))
    }
}

impl Catalog {
    pub fn views(&self) -> Result<Arc<Views>> {
        self.uncommitted(|it| it.views.clone())
            .map_or_else(|| self.0.views.get(self.database()), Ok)
    }

    /// Fails if the name is a table's, or a view's that it is not told to `replace`.
    pub fn create_view(
        &self,
        name: QualifiedName,
        view: View,
        full_names: FullNames,
        replace: bool,
    ) -> Result<()> {
        let seen = self.contents()?;
        let read: Vec<_> = view.reads.keys().cloned().collect();
        let are_as_seen = move |now: &Contents| {
            let changed = read.iter().find(|name| !reads_alike(name, &seen, now));
            changed.map_or(Ok(()), |name| Err(conflict(name)))
        };
        self.edit([
            Edit::Require(Box::new(are_as_seen)),
            Edit::CreateView { name, view, full_names, replace },
        ])
    }

    /// For the view of this `name`, which an earlier version made, and whose query has the `named`
    /// relations. Does nothing if it has changed since it was read.
    pub fn record_reads(
        &self,
        name: &QualifiedName,
        before: &View,
        after: &View,
        named: &[QualifiedName],
    ) -> Result<()> {
        let (old_reads, reads) = (encode_reads(&before.reads)?, encode_reads(&after.reads)?);
        self.commit_change(|db| {
            let update =
                "UPDATE views SET reads = $1, query = $5 WHERE name = $2 AND query = $3 AND reads = $4";
            if db.execute(update, &values![reads, before.id, before.query, old_reads, after.query])? > 0 {
                let unbound = store::load(db)?;
                let mut bound = unbound.clone();
                bound.bind_by_name(unbound.relation(name)?.id, named);
                store::save_records(db, &unbound, &bound)?;
            }
            db.advance(users::VERSION, 1).and(db.advance(VERSION, 1)).map(drop)
        })
    }

    /// Drops all of the views or none. A missing one is an error, unless `if_exists`.
    pub fn drop_views(&self, names: &[QualifiedName], if_exists: bool) -> Result<()> {
        self.edit(names.iter().map(|name| Edit::DropView { name: name.clone(), if_exists }))
    }
}

/// Whether `name` is still the same table, or a relation with the same columns.
fn reads_alike(name: &str, then: &Contents, now: &Contents) -> bool {
    let id = |all: &Contents| all.tables.get(name).map(|table| table.id);
    let columns = |all: &Contents| {
        let of_table = all.tables.get(name).map(|table| &table.definition.schema);
        let fields = of_table.or(all.view(name).map(|view| &view.schema))?.fields().iter();
        Some(fields.map(|it| (it.name().clone(), it.data_type().clone())).collect::<Vec<_>>())
    };
    id(now).is_some_and(|it| Some(it) == id(then))
        || columns(now).is_some_and(|it| Some(it) == columns(then))
}

/// Turns the rows of the views `before` into those of the views `after`.
pub(crate) fn save(db: &Transaction, before: &Arc<Views>, after: &Arc<Views>) -> Result<()> {
    if Arc::ptr_eq(before, after) {
        return Ok(());
    }
    let gone = before.values().filter(|view| !after.contains_key(&view.id));
    db.execute_each("DELETE FROM views WHERE name = $1", gone.map(|view| values![view.id]))?;
    for view in after.values().filter(|view| !before.contains_key(&view.id)) {
        let View { id, definition, query, schema, reads } = view;
        let row = values![id, definition, query, encode_schema(schema)?, encode_reads(reads)?];
        db.execute("INSERT INTO views VALUES ($1, $2, $3, $4, $5)", &row)?;
    }
    db.advance(VERSION, 1).map(drop)
}

fn encode_reads(reads: &Reads) -> Result<String> {
    serde_json::to_string(reads).map_err(Error::internal)
}
