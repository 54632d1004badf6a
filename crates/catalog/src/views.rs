//! The queries of views. Their names and owners are in the [directory](crate::Directory).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use pivotwell_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::contents::{Contents, Edit, conflict};
use crate::directory::store;
use crate::statistics::decode_schema;
use crate::unreadable::{encode_checked, stand_in};
use crate::{
    Cached, Catalog, Directory, QualifiedName, RelationKind, Row, Transaction, WrittenName, users,
    values,
};

const VERSION: &str = "views";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
pub type Views = BTreeMap<String, Arc<View>>;

pub(crate) const fn cache() -> Cached<Views> {
    Cached::new(VERSION, |db| {
        let all = "SELECT name, definition, query, schema, reads FROM views";
        let views = db.map(all, &[], |row| read_view(db, row))?;
        Ok(views.into_iter().map(|view| (view.id.clone(), Arc::new(view))).collect())
    })
}

fn read_view(db: &Transaction, row: &Row) -> Result<View> {
    let id: String = row.get(0)?;
    let decode = || -> Result<_> {
        let reads = serde_json::from_str(&row.get::<String>(4)?).map_err(Error::internal)?;
        Ok((decode_schema(&row.get::<Vec<u8>>(3)?)?, reads))
    };
    let (schema, reads) = match decode() {
        Ok(decoded) => decoded,
        Err(cause) => {
            let name = store::load(db)?.name_of_view(&id).unwrap_or_else(|| id.clone());
            (stand_in(&name, &cause), Reads::new())
        }
    };
    Ok(View { id, definition: row.get(1)?, query: row.get(2)?, schema, reads })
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

    /// The [`View::id`] of the view with this full name.
    pub(crate) fn view_body(&self, name: &str) -> Option<&String> {
        match &self.relation(&QualifiedName::from_text(name)).ok()?.kind {
            RelationKind::View(links) => Some(&links.body),
            _ => None,
        }
    }

    fn name_of_view(&self, id: &str) -> Option<String> {
        let is_it = |kind: &_| matches!(kind, RelationKind::View(links) if links.body == id);
        self.relations().find(|it| is_it(&it.kind)).map(|it| self.name_of(it).to_string())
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
        let name = name.to_string();
        encode_checked(&name, &view.schema)?;
        // The premise lives until the commit. If it held all contents, each edit would copy them.
        let seen = self.contents().map(|all| {
            Vec::from_iter(view.reads.keys().map(|name| (name.clone(), Relation::of(name, &all))))
        })?;
        let are_as_seen = move |now: &Contents| {
            let changed = seen.iter().find(|(name, then)| {
                !then.as_ref().zip(Relation::of(name, now)).is_some_and(|(a, b)| a.reads_like(&b))
            });
            changed.map_or(Ok(()), |(name, _)| Err(conflict(name)))
        };
        self.edit([
            Edit::Require(Box::new(are_as_seen)),
            Edit::CreateView { name, view: Arc::new(view), full_names, replace },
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
        let names = BTreeSet::from_iter(names).into_iter();
        self.edit(names.map(|name| Edit::DropView { name: name.to_string(), if_exists }))
    }
}

/// A table or a view, as far as a view that reads it depends on it.
struct Relation {
    table: Option<i64>,
    schema: SchemaRef,
}

impl Relation {
    fn of(name: &str, all: &Contents) -> Option<Self> {
        let table = all.tables.get(name);
        let schema = table.map(|it| &it.definition.schema);
        let schema = schema.or(all.view(name).map(|view| &view.schema))?.clone();
        Some(Self { table: table.map(|it| it.id), schema })
    }

    /// Whether both are the same table, or have the same columns.
    fn reads_like(&self, other: &Self) -> bool {
        let [own, others] =
            [self, other].map(|it| it.schema.fields().iter().map(|it| (it.name(), it.data_type())));
        self.table.is_some() && self.table == other.table || own.eq(others)
    }
}

/// Turns the rows of the views `before` into those of the views `after`.
pub(crate) fn save(db: &Transaction, before: &Arc<Views>, after: &Arc<Views>) -> Result<()> {
    if Arc::ptr_eq(before, after) {
        return Ok(());
    }
    let gone = before.values().filter(|view| !after.contains_key(&view.id));
    db.execute_each("DELETE FROM views WHERE name = $1", gone.map(|view| values![view.id]))?;
    for view in after.values().filter(|view| !before.contains_key(&view.id)) {
        let View { id, definition, query, schema, reads } = &**view;
        let row = values![id, definition, query, encode_checked(id, schema)?, encode_reads(reads)?];
        db.execute("INSERT INTO views VALUES ($1, $2, $3, $4, $5)", &row)?;
    }
    db.advance(VERSION, 1).map(drop)
}

fn encode_reads(reads: &Reads) -> Result<String> {
    serde_json::to_string(reads).map_err(Error::internal)
}
