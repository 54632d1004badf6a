//! Views. A view is the text of a query, and shares its names with the tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::contents::{Contents, Edit, conflict};
use crate::statistics::decode_schema;
use crate::unreadable::{encode_checked, stand_in};
use crate::{Cached, Catalog, Row, Transaction, values};

const VERSION: &str = "views";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub name: String,
    pub owner: String,
    /// The query as it was written.
    pub definition: String,
    /// What stands in the view's place: its definition, held to the columns that it first had.
    pub query: String,
    #[serde(with = "crate::encoding::schema")]
    pub schema: SchemaRef,
    pub reads: Reads,
}

/// The relations that a view names, each with the name and the type of every column that it had
/// when the view was made. One that is missing here is read with the columns that it has now.
pub type Reads = BTreeMap<String, Vec<(String, String)>>;

pub type Views = BTreeMap<String, Arc<View>>;

pub(crate) const fn cache() -> Cached<Views> {
    Cached::new(VERSION, |db| {
        let all = "SELECT name, owner, definition, query, schema, reads FROM views";
        let views = db.map(all, &[], read_view)?;
        Ok(views.into_iter().map(|view| (view.name.clone(), Arc::new(view))).collect())
    })
}

fn read_view(row: &Row) -> Result<View> {
    let name: String = row.get(0)?;
    let decode = || -> Result<_> {
        let reads = serde_json::from_str(&row.get::<String>(5)?).map_err(Error::internal)?;
        Ok((decode_schema(&row.get::<Vec<u8>>(4)?)?, reads))
    };
    let (schema, reads) = decode().unwrap_or_else(|cause| (stand_in(&name, &cause), Reads::new()));
    Ok(View {
        name,
        owner: row.get(1)?,
        definition: row.get(2)?,
        query: row.get(3)?,
        schema,
        reads,
    })
}

impl Catalog {
    pub fn views(&self) -> Result<Arc<Views>> {
        self.uncommitted(|it| it.views.clone())
            .map_or_else(|| self.0.views.get(self.database()), Ok)
    }

    /// Fails with [`SqlState::DUPLICATE_TABLE`] if the name is a table's, or a view's that it is not
    /// told to `replace`.
    pub fn create_view(&self, view: &View, replace: bool) -> Result<()> {
        encode_checked(&view.name, &view.schema)?;
        let own = view.name.clone();
        // The premise lives until the commit. If it held all contents, each edit would copy them.
        let seen = self.contents().map(|all| {
            Vec::from_iter(view.reads.keys().map(|name| (name.clone(), Relation::of(name, &all))))
        })?;
        let are_as_seen = move |now: &Contents| {
            let changed = seen.iter().find(|(name, then)| {
                !then.as_ref().zip(Relation::of(name, now)).is_some_and(|(a, b)| a.reads_like(&b))
                    || leads_to(name, &own, &now.views)
            });
            changed.map_or(Ok(()), |(name, _)| Err(conflict(name)))
        };
        self.edit([
            Edit::Require(Box::new(are_as_seen)),
            Edit::CreateView { view: Arc::new(view.clone()), replace },
        ])
    }

    /// The transaction commits only if `premise` then holds of the views, as its edits so far leave them.
    pub fn require_of_views(
        &self,
        premise: impl Fn(&Views) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        self.edit([Edit::Require(Box::new(move |now| premise(&now.views)))])
    }

    /// For a view that an earlier version made. Does nothing if it has changed since it was read.
    pub fn record_reads(&self, view: &View, query: &str, reads: &Reads) -> Result<()> {
        let (before, reads) = (encode_reads(&view.reads)?, encode_reads(reads)?);
        self.commit_change(|db| {
            let update =
                "UPDATE views SET reads = $1, query = $5 WHERE name = $2 AND query = $3 AND reads = $4";
            db.execute(update, &values![reads, view.name, view.query, before, query])?;
            db.advance(VERSION, 1).map(drop)
        })
    }

    /// Drops all of the views or none. A missing one is an error, unless `if_exists`.
    pub fn drop_views(&self, names: &[String], if_exists: bool) -> Result<()> {
        let names = BTreeSet::from_iter(names).into_iter();
        self.edit(names.map(|name| Edit::DropView { name: name.clone(), if_exists }))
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
        let schema = schema.or(all.views.get(name).map(|view| &view.schema))?.clone();
        Some(Self { table: table.map(|it| it.id), schema })
    }

    /// Whether both are the same table, or have the same columns.
    fn reads_like(&self, other: &Self) -> bool {
        let [own, others] =
            [self, other].map(|it| it.schema.fields().iter().map(|it| (it.name(), it.data_type())));
        self.table.is_some() && self.table == other.table || own.eq(others)
    }
}

/// Whether reading `start` would read `goal`. Views that are replaced at once could close a circle.
fn leads_to(start: &String, goal: &String, views: &Views) -> bool {
    let (mut unread, mut reached) = (vec![start], BTreeSet::from([start]));
    while let Some(name) = unread.pop() {
        let below = views.get(name).into_iter().flat_map(|view| view.reads.keys());
        unread.extend(below.filter(|name| reached.insert(*name)));
    }
    reached.contains(goal)
}

/// Turns the rows of the views `before` into those of the views `after`.
pub(crate) fn save(db: &Transaction, before: &Arc<Views>, after: &Arc<Views>) -> Result<()> {
    if Arc::ptr_eq(before, after) {
        return Ok(());
    }
    let gone = before.values().filter(|view| after.get(&view.name) != Some(view));
    db.execute_each("DELETE FROM views WHERE name = $1", gone.map(|view| values![view.name]))?;
    for view in after.values().filter(|view| before.get(&view.name) != Some(view)) {
        let View { name, owner, definition, query, schema, reads } = &**view;
        let row = values![
            name,
            owner,
            definition,
            query,
            encode_checked(name, schema)?,
            encode_reads(reads)?
        ];
        db.execute("INSERT INTO views VALUES ($1, $2, $3, $4, $5, $6)", &row)?;
    }
    db.advance(VERSION, 1).map(drop)
}

fn encode_reads(reads: &Reads) -> Result<String> {
    serde_json::to_string(reads).map_err(Error::internal)
}

pub(crate) fn taken(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}
