//! All that one statement sees of the catalog: the relations that its user may read.
//!
//! An oid is a hash of its object's name, so that it is the same on every coordinator.

use std::collections::BTreeMap;
use std::iter::once;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use pivotwell_catalog::{ColumnRule, Constraints};
use pivotwell_dialect::{CATALOG, SCHEMA, StartTimes, to_error};
use pivotwell_protocol::{Error, Identity, Result};
use pivotwell_sql::system::SYSTEM;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::keys::Key;
use super::{INFORMATION_SCHEMA, PG_CATALOG, tables};
use crate::session::host::Host;
use crate::session::variables::Variables;
use crate::session::views::current_columns;

pub const NAMESPACES: [(i32, &str); 4] =
    [(11, PG_CATALOG), (2200, SCHEMA), (13_000, INFORMATION_SCHEMA), (13_001, SYSTEM)];
/// The role that owns whatever no user is recorded for.
pub const OWNER: i32 = 10;
/// Lower oids are for PostgreSQL's own objects.
const FIRST_OID: i32 = 16_384;

/// What the catalog shows of the session that asks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Viewer {
    pub identity: Identity,
    pub pid: i32,
    pub variables: Variables,
    pub cursors: Vec<String>,
    pub times: StartTimes,
    /// Whether whoever gets the rows can show each `numeric` with its own trailing zeros.
    pub shows_zeros: bool,
    /// Where `set_config` leaves what the session is to do.
    #[serde(skip)]
    pub assignments: Arc<Mutex<Vec<Assignment>>>,
}

#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub name: String,
    pub value: Option<String>,
    pub local: bool,
    /// The call was folded. It counts only if its statement runs, and yields a row.
    pub if_any_row: bool,
}

pub struct Relation {
    pub namespace: (i32, &'static str),
    pub name: String,
    pub schema: SchemaRef,
    pub owner: i32,
    pub is_view: bool,
    pub rows: u64,
    pub bytes: u64,
    /// One for each column of a stored table.
    pub rules: Vec<ColumnRule>,
    pub has_keys: bool,
    /// Set if it is the index of a key.
    pub key: Option<Key>,
}

pub struct Snapshot {
    pub viewer: Viewer,
    pub host: Host,
    /// By their oids.
    pub relations: BTreeMap<i32, Relation>,
    /// By their oids, with whether each is an administrator.
    pub roles: BTreeMap<i32, (String, bool)>,
}

impl Snapshot {
    pub async fn take(host: &Host, viewer: &Viewer) -> Result<Self> {
        let tables = &host.tables;
        let roles = BTreeMap::from([(OWNER, (CATALOG.to_owned(), true))]);
        let mut snapshot =
            Self { viewer: viewer.clone(), host: host.clone(), relations: BTreeMap::new(), roles };
        snapshot.add_role(&viewer.identity.name, viewer.identity.admin);
        let users = tables.users()?;
        for user in users.all().filter(|user| viewer.identity.may_see_user(&user.name)) {
            snapshot.add_role(&user.name, user.admin);
        }
        for (name, schema) in tables::layouts()? {
            snapshot.add(NAMESPACES[0], name, schema.clone());
        }
        let system = tables.system_schema()?;
        for name in system.table_names() {
            if let Some(table) = system.table(&name).await.map_err(to_error)? {
                snapshot.add(NAMESPACES[3], &name, table.schema());
            }
        }
        let is_readable = |name: &str| users.may_read(&viewer.identity, name);
        let outlines = tables.outlines()?;
        for table in outlines.iter().filter(|it| is_readable(&it.name)) {
            let added = snapshot.add(NAMESPACES[1], &table.name, table.schema.clone());
            (added.rows, added.bytes) = (table.rows.0, table.bytes.0);
            added.rules = table.layout.rules.clone();
            added.has_keys = !table.layout.constraints.keys.is_empty();
        }
        for (name, view) in tables.view_outlines()?.iter().filter(|it| is_readable(it.0)) {
            let owner = match viewer.identity.may_see_user(&view.owner) {
                true => snapshot.add_role(&view.owner, true),
                false => OWNER,
            };
            let columns = current_columns(name, view, &outlines, tables).await?;
            let added = snapshot.add(NAMESPACES[1], name, columns);
            (added.owner, added.is_view) = (owner, true);
        }
        let by_name: BTreeMap<_, _> = outlines.iter().map(|it| (&it.name, it)).collect();
        let keyed = snapshot.relations.iter().filter(|(_, table)| table.has_keys);
        for (oid, table) in keyed.map(|(oid, it)| (*oid, by_name[&it.name])).collect::<Vec<_>>() {
            snapshot.add_keys(oid, &table.layout.constraints)?;
        }
        Ok(snapshot)
    }

    /// Adds an index for each key of the table with this oid, under a name that no relation has.
    fn add_keys(&mut self, table: i32, constraints: &Constraints) -> Result<()> {
        for (position, columns) in (0..).zip(&constraints.keys) {
            let is_primary = constraints.primary == Some(position);
            let key = Key { table, columns: columns.clone(), is_primary };
            let of_table = &self.relations[&table];
            let given = constraints.key_names.get(position as usize).cloned().flatten();
            let (namespace, stem) =
                (of_table.namespace, given.unwrap_or_else(|| key.name(of_table)));
            let schema = of_table.schema.project(columns).map_err(Error::internal)?;
            let is_free = |name: &String| self.relations.values().all(|it| it.name != *name);
            let mut names = once(stem.clone()).chain((1..).map(|number| format!("{stem}{number}")));
            let name = names.find(is_free).unwrap_or_default();
            self.add(namespace, &name, schema.into()).key = Some(key);
        }
        Ok(())
    }

    fn add(
        &mut self,
        namespace: (i32, &'static str),
        name: &str,
        schema: SchemaRef,
    ) -> &mut Relation {
        let oid = free_oid(&format!("{}.{name}", namespace.1), &self.relations);
        self.relations.entry(oid).or_insert(Relation {
            namespace,
            name: name.into(),
            schema,
            owner: OWNER,
            is_view: false,
            rows: 0,
            bytes: 0,
            rules: vec![],
            has_keys: false,
            key: None,
        })
    }

    fn add_role(&mut self, name: &str, admin: bool) -> i32 {
        self.role(name).unwrap_or_else(|| {
            let oid = free_oid(name, &self.roles);
            self.roles.insert(oid, (name.into(), admin));
            oid
        })
    }

    pub fn role(&self, name: &str) -> Option<i32> {
        self.roles.iter().find(|(_, (own, _))| own == name).map(|(oid, _)| *oid)
    }

    /// The oid of a relation that is named as in SQL.
    pub fn relation(&self, written: &str) -> Option<i32> {
        let wanted = datafusion::common::TableReference::parse_str(written);
        let within = |schema| {
            let is_it = |it: &Relation| it.namespace.1 == schema && it.name == wanted.table();
            self.relations.iter().find(|(_, relation)| is_it(relation)).map(|(oid, _)| *oid)
        };
        wanted.schema().map_or_else(|| within(PG_CATALOG).or_else(|| within(SCHEMA)), within)
    }
}

impl Relation {
    /// Whether its bare name finds it.
    pub fn is_visible(&self) -> bool {
        [PG_CATALOG, SCHEMA].contains(&self.namespace.1)
    }
}

fn free_oid<T>(name: &str, taken: &BTreeMap<i32, T>) -> i32 {
    let hashed = FIRST_OID + (xxh3_64(name.as_bytes()) >> 34) as i32;
    (hashed..).find(|oid| !taken.contains_key(oid)).unwrap_or(hashed)
}
