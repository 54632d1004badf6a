//! Views. A view is the text of a query, and shares its names with the tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::statistics::{decode_schema, encode_schema};
use crate::{Cached, Catalog, Transaction, values};

const VERSION: &str = "views";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

pub type Views = BTreeMap<String, View>;

pub(crate) const fn cache() -> Cached<Views> {
    Cached::new(VERSION, |db| {
        let views = db.map(
            "SELECT name, owner, definition, query, schema, reads FROM views",
            &[],
            |row| {
                let (name, owner, definition) = (row.get(0)?, row.get(1)?, row.get(2)?);
                Ok(View {
                    name,
                    owner,
                    definition,
                    query: row.get(3)?,
                    schema: decode_schema(&row.get::<Vec<u8>>(4)?)?,
                    reads: serde_json::from_str(&row.get::<String>(5)?).map_err(Error::internal)?,
                })
            },
        )?;
        Ok(views.into_iter().map(|view| (view.name.clone(), view)).collect())
    })
}

impl Catalog {
    pub fn views(&self) -> Result<Arc<Views>> {
        self.0.views.get(self.database())
    }

    /// Fails with [`SqlState::DUPLICATE_TABLE`] if the name is a table's, or a view's that it is not
    /// told to `replace`.
    pub fn create_view(&self, view: &View, replace: bool) -> Result<()> {
        let View { name, owner, definition, query, schema, reads } = view;
        let (schema, reads) = (encode_schema(schema)?, encode_reads(reads)?);
        self.change_tables(|db, _| {
            if db.execute("DELETE FROM views WHERE name = $1", &values![name])? > 0 && !replace {
                return Err(taken(name).with_hint("Drop it first, or use CREATE OR REPLACE."));
            }
            let row = values![name, owner, definition, query, schema, reads];
            db.execute("INSERT INTO views VALUES ($1, $2, $3, $4, $5, $6)", &row)?;
            db.advance(VERSION, 1).map(drop)
        })
    }

    /// For a view that an earlier version made. Does nothing if it has changed since it was read.
    pub fn record_reads(&self, view: &View, reads: &Reads) -> Result<()> {
        let (before, reads) = (encode_reads(&view.reads)?, encode_reads(reads)?);
        self.change_tables(|db, _| {
            let update =
                "UPDATE views SET reads = $1 WHERE name = $2 AND query = $3 AND reads = $4";
            db.execute(update, &values![reads, view.name, view.query, before])?;
            db.advance(VERSION, 1).map(drop)
        })
    }

    /// Drops all of the views or none. A missing one is an error, unless `if_exists`.
    pub fn drop_views(&self, names: &[String], if_exists: bool) -> Result<()> {
        self.change_tables(|db, _| {
            for name in BTreeSet::from_iter(names) {
                let dropped = db.execute("DELETE FROM views WHERE name = $1", &values![name])?;
                if dropped == 0 && !if_exists {
                    let message = format!("view \"{name}\" does not exist");
                    return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
                }
                if dropped > 0 {
                    crate::users::forget_grants(db, name)?;
                }
            }
            db.advance(VERSION, 1).map(drop)
        })
    }
}

/// Fails if a table and a view have one name.
pub(crate) fn check_names(db: &Transaction) -> Result<()> {
    let sql = "SELECT views.name FROM views JOIN tables ON tables.name = views.name";
    let shared: Vec<String> = db.map(sql, &[], |row| row.get(0))?;
    shared.first().map_or(Ok(()), |name| Err(taken(name)))
}

fn encode_reads(reads: &Reads) -> Result<String> {
    serde_json::to_string(reads).map_err(Error::internal)
}

fn taken(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}
