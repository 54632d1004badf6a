//! All that one statement sees of the catalog: the relations on which its user has any right.
//!
//! An oid is a hash of its object's id, so that it is the same on every coordinator and after a rename.

use std::collections::BTreeMap;
use std::iter::once;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_catalog::{
    Actor, Check, Constraints, Directory, Layout, Principal, RelationEntry, RelationId,
    RelationKind, RoleId, SchemaEntry, WrittenName,
};
use pivotwell_dialect::{CATALOG, StartTimes, to_error};
use pivotwell_protocol::{Error, Format, Identity, Result};
use pivotwell_sql::system::SYSTEM;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::names::{INFORMATION_SCHEMA, PG_CATALOG, is_table};
use crate::session::host::Host;
use crate::session::resolver::ViewVersions;
use crate::session::variables::{Assignment, Variables};
use crate::session::views::{current_columns, outlines};

const BUILT_IN_NAMESPACES: [(i32, &str); 3] =
    [(CATALOG_OID, PG_CATALOG), (13_000, INFORMATION_SCHEMA), (SYSTEM_OID, SYSTEM)];
pub const CATALOG_OID: i32 = 11;
const SYSTEM_OID: i32 = 13_001;
const PUBLIC_OID: i32 = 2200;
/// The role that owns whatever no user is recorded for.
pub const OWNER: i32 = 10;
/// Lower oids are for PostgreSQL's own objects.
const FIRST_OID: i32 = 16_384;

/// What the catalog shows of the session that asks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Viewer {
    pub identity: Identity,
    /// The session's user, while it is shown only what another's `identity` would be.
    pub login: Option<Identity>,
    pub pid: i32,
    pub temporary_schema: String,
    pub variables: Variables,
    pub cursors: Vec<String>,
    pub times: StartTimes,
    /// Whether whoever gets the rows can show each `numeric` with its own trailing zeros.
    pub shows_zeros: bool,
    /// What views must still be, in a transaction that is repeatable.
    pub promised_views: Option<ViewVersions>,
    /// Where `set_config` leaves what the session is to do.
    #[serde(skip)]
    pub assignments: Arc<Mutex<Vec<Assignment>>>,
}

pub struct Relation {
    /// `None` if the directory does not have it.
    pub id: Option<RelationId>,
    pub namespace: (i32, String),
    pub name: String,
    pub schema: SchemaRef,
    pub owner: i32,
    pub is_view: bool,
    pub rows: u64,
    pub bytes: u64,
    /// Of a stored table.
    pub layout: Layout,
    /// The location and the format of an external table.
    pub files: Option<(String, Format)>,
    pub has_keys: bool,
    /// Set if it is an index.
    pub key: Option<Key>,
}

/// What a relation has if it is an index.
#[derive(Clone, PartialEq)]
pub struct Key {
    /// The oid of its table.
    pub table: i32,
    /// Their positions in the table, from 0.
    pub columns: Vec<usize>,
    pub kind: KeyKind,
}

#[derive(Clone, Copy, PartialEq)]
pub enum KeyKind {
    Primary,
    Unique,
    /// These two come from `CREATE INDEX`, and are no constraints.
    UniqueIndex,
    Index,
}

impl Key {
    /// As PostgreSQL names a key that was given no name.
    pub fn name(&self, table: &Relation) -> String {
        let columns = self.columns.iter().map(|&at| table.schema.field(at).name().clone());
        pivotwell_sql::tables::key_name(
            &table.name,
            &columns.collect_vec(),
            self.kind == KeyKind::Primary,
        )
    }
}

pub struct Snapshot {
    pub viewer: Viewer,
    pub host: Host,
    /// By their oids.
    pub relations: BTreeMap<i32, Relation>,
    pub directory: Arc<Directory>,
    pub who: Principal,
    /// By their oids, each with its name and, unless it is built in, its entry.
    pub namespaces: BTreeMap<i32, (String, Option<SchemaEntry>)>,
    /// By their oids, each with its name: those that the user acts for, and the owners of what they see.
    pub roles: BTreeMap<i32, (String, RoleId)>,
    /// By their oids, each with that of its table.
    pub checks: BTreeMap<i32, (i32, Check)>,
    relation_oids: BTreeMap<RelationId, i32>,
}

impl Viewer {
    pub fn actor(&self) -> Actor {
        self.variables.actor(self.login.as_ref().unwrap_or(&self.identity), &self.temporary_schema)
    }

    /// For a query whose rows `owner` gets to read. The session's user must be able to take that role.
    pub fn on_behalf_of(&self, owner: Identity) -> Self {
        let (variables, login) = (self.variables.of_role(&owner), Some(self.identity.clone()));
        Self { identity: owner, login, variables, cursors: Vec::new(), ..self.clone() }
    }
}

impl Snapshot {
    pub async fn take(
        host: &Host,
        viewer: &Viewer,
        built_in: Vec<(&str, SchemaRef)>,
    ) -> Result<Self> {
        let directory = host.tables.directory()?;
        let mut snapshot = Self {
            viewer: viewer.clone(),
            host: host.clone(),
            relations: BTreeMap::new(),
            who: directory.principal(&viewer.actor())?,
            directory: directory.clone(),
            namespaces: BUILT_IN_NAMESPACES.map(|(oid, name)| (oid, (name.into(), None))).into(),
            roles: BTreeMap::from([(OWNER, (CATALOG.to_owned(), RoleId::CLUSTER))]),
            checks: BTreeMap::new(),
            relation_oids: BTreeMap::new(),
        };
        for user in directory.users.all() {
            if snapshot.who.acts_for(RoleId(user.id)) || viewer.identity.account == Some(user.id) {
                snapshot.add_role(RoleId(user.id));
            }
        }
        if snapshot.role(&viewer.identity.name).is_none() {
            snapshot.roles.insert(FIRST_OID, (viewer.identity.name.clone(), RoleId::CLUSTER));
        }
        for (name, schema) in built_in {
            snapshot.add(CATALOG_OID, name, schema, None);
        }
        let system = host.tables.system_schema()?;
        for name in system.table_names() {
            if let Some(table) = system.table(&name).await.map_err(to_error)? {
                snapshot.add(SYSTEM_OID, &name, table.schema(), None);
            }
        }
        snapshot.add_directory().await.map(|()| snapshot)
    }

    async fn add_directory(&mut self) -> Result<()> {
        let (directory, who, tables) =
            (self.directory.clone(), self.who.clone(), self.host.tables.clone());
        let mut namespaces = BTreeMap::new();
        for schema in directory.visible_schemas(&who) {
            let oid = if schema.id.0 == 0 {
                PUBLIC_OID
            } else {
                free_oid(&format!("schema {}", schema.id.0), &self.namespaces)
            };
            self.namespaces.insert(oid, (schema.name.clone(), Some(schema.clone())));
            namespaces.insert(schema.id, oid);
            self.add_role(directory.role_shown_to(&who, schema.owner));
        }
        let visible = Vec::from_iter(directory.visible(&who));
        let (outlines, bodies) =
            (outlines(visible.iter().copied(), &directory, &tables)?, tables.view_outlines()?);
        let mut keyed = Vec::new();
        for entry in visible {
            let namespace = namespaces[&entry.schema];
            match &entry.kind {
                RelationKind::Table(id) if let Some(table) = outlines.get(id) => {
                    let added = self.add(namespace, &entry.name, table.schema.clone(), Some(entry));
                    if directory.is_open_to(&who, entry) {
                        (added.rows, added.bytes) = (table.rows.0, table.bytes.0);
                    }
                    (added.layout, added.files) = (table.layout.clone(), table.files.clone());
                    keyed.push((self.relation_oids[&entry.id], &table.layout.constraints));
                }
                RelationKind::View(links) if let Some(body) = bodies.get(&links.body) => {
                    let columns = current_columns((entry, body), &outlines, &tables, &who).await?;
                    self.add(namespace, &entry.name, columns, Some(entry)).is_view = true;
                }
                _ => {}
            }
        }
        directory.relations().try_for_each(|entry| self.add_named_index(entry))?;
        keyed.into_iter().try_for_each(|(oid, constraints)| self.add_keys(oid, constraints))?;
        for (table, relation) in &self.relations {
            for check in &relation.layout.checks {
                let first = free_oid(&format!("check {table} {}", check.name), &self.checks);
                let is_free =
                    |oid: &i32| !self.relations.contains_key(oid) && !self.checks.contains_key(oid);
                self.checks
                    .insert((first..).find(is_free).unwrap_or(first), (*table, check.clone()));
            }
        }
        Ok(())
    }

    /// Does nothing unless `entry` is an index of a table that is shown.
    fn add_named_index(&mut self, entry: &RelationEntry) -> Result<()> {
        let RelationKind::Index(index) = &entry.kind else { return Ok(()) };
        let Some(table) = self.oid_of(index.table) else { return Ok(()) };
        let positions =
            index.columns.iter().filter_map(|it| self.relations[&table].schema.index_of(it).ok());
        let kind = if index.is_unique { KeyKind::UniqueIndex } else { KeyKind::Index };
        self.add_index(&entry.name, Key { table, columns: positions.collect(), kind }, Some(entry))
    }

    /// Adds an index for each key of the table with this oid, under a name that no relation has. A key
    /// that `CREATE UNIQUE INDEX` made has one already.
    fn add_keys(&mut self, table: i32, constraints: &Constraints) -> Result<()> {
        for (position, columns) in (0..).zip(&constraints.keys) {
            let kind = if constraints.primary == Some(position) {
                KeyKind::Primary
            } else {
                KeyKind::Unique
            };
            let (key, of_table) =
                (Key { table, columns: columns.clone(), kind }, &self.relations[&table]);
            let as_index = Some(Key { kind: KeyKind::UniqueIndex, ..key.clone() });
            let indexes = self.relations.values().filter(|it| it.key == as_index).count();
            if constraints.keys[position as usize..].iter().filter(|it| *it == columns).count()
                <= indexes
            {
                continue;
            }
            let is_free = |name: &String| {
                self.relations
                    .values()
                    .all(|it| it.name != *name || it.namespace != of_table.namespace)
            };
            let given = constraints.key_names.get(position as usize).cloned().flatten();
            let stem = given.unwrap_or_else(|| key.name(of_table));
            let mut names = once(stem.clone()).chain((1..).map(|number| format!("{stem}{number}")));
            let name = names.find(is_free).unwrap_or_default();
            self.add_index(&name, key, None)?;
        }
        Ok(())
    }

    fn add_index(&mut self, name: &str, key: Key, entry: Option<&RelationEntry>) -> Result<()> {
        let table = self
            .relations
            .get_mut(&key.table)
            .ok_or_else(|| Error::internal("an index has no table"))?;
        table.has_keys = true;
        let (namespace, owner, schema) = (
            table.namespace.0,
            table.owner,
            table.schema.project(&key.columns).map_err(Error::internal)?,
        );
        let added = self.add(namespace, name, schema.into(), entry);
        (added.owner, added.key) = (owner, Some(key));
        Ok(())
    }

    fn add(
        &mut self,
        namespace: i32,
        name: &str,
        schema: SchemaRef,
        entry: Option<&RelationEntry>,
    ) -> &mut Relation {
        let (id, namespace) =
            (entry.map(|it| it.id), (namespace, self.namespaces[&namespace].0.clone()));
        let identity = id.map_or_else(|| format!("{}.{name}", namespace.1), |it| it.0.to_string());
        let oid = free_oid(&identity, &self.relations);
        self.relation_oids.extend(id.map(|id| (id, oid)));
        let owner = entry.map(|it| self.directory.role_shown_to(&self.who, it.owner));
        let owner = owner.map_or(OWNER, |it| self.add_role(it));
        self.relations.entry(oid).or_insert(Relation {
            id,
            namespace,
            name: name.into(),
            schema,
            owner,
            is_view: false,
            rows: 0,
            bytes: 0,
            layout: Layout::default(),
            files: None,
            has_keys: false,
            key: None,
        })
    }

    fn add_role(&mut self, role: RoleId) -> i32 {
        let named = || (self.directory.role_name(role).to_owned(), role);
        self.roles.entry(role_oid(role)).or_insert_with(named);
        role_oid(role)
    }

    pub fn oid_of(&self, relation: RelationId) -> Option<i32> {
        self.relation_oids.get(&relation).copied()
    }

    pub fn entry(&self, relation: &Relation) -> Option<&RelationEntry> {
        relation.id.map(|id| self.directory.relation_by_id(id))
    }

    /// The view that has its query, if it is a view of either kind.
    pub fn query_of(&self, relation: &Relation) -> Option<&RelationEntry> {
        let entry = self.entry(relation)?;
        if relation.is_view { Some(entry) } else { self.directory.query_of(entry) }
    }

    pub fn role(&self, name: &str) -> Option<i32> {
        self.roles.iter().rfind(|(_, (own, _))| own == name).map(|(oid, _)| *oid)
    }

    pub fn namespace(&self, name: &str) -> Option<i32> {
        self.namespaces.iter().find(|(_, (own, _))| own == name).map(|(oid, _)| *oid)
    }

    /// The oid of a relation that is named as in SQL.
    pub fn relation(&self, written: &str) -> Option<i32> {
        self.find(&written_name(written))
    }

    fn find(&self, written: &WrittenName) -> Option<i32> {
        // The built-in relations and the indexes of keys are not in the directory.
        let unlisted = |schema: &str| {
            let is_it = |it: &Relation| {
                it.id.is_none() && it.name == written.name && it.namespace.1 == schema
            };
            self.relations.iter().find(|(_, relation)| is_it(relation)).map(|(oid, _)| *oid)
        };
        let in_directory =
            || self.directory.find(&self.who, written).ok().map(|it| self.oid_of(it.id));
        match &written.schema {
            Some(schema) => in_directory().unwrap_or_else(|| unlisted(schema)),
            None if is_table(&written.name) => unlisted(PG_CATALOG),
            None => in_directory().unwrap_or_else(|| {
                self.directory.search_path(&self.who).find_map(|it| unlisted(&it.name))
            }),
        }
    }

    /// Whether its bare name finds it.
    pub fn is_visible(&self, relation: &Relation) -> bool {
        let found = self.find(&WrittenName { schema: None, name: relation.name.clone() });
        found.is_some_and(|oid| self.relations[&oid].namespace.0 == relation.namespace.0)
    }
}

pub fn written_name(text: &str) -> WrittenName {
    let parsed = datafusion::common::TableReference::parse_str(text);
    WrittenName { schema: parsed.schema().map(String::from), name: parsed.table().into() }
}

pub fn role_oid(role: RoleId) -> i32 {
    match role {
        RoleId::PUBLIC => 0,
        RoleId::CLUSTER => OWNER,
        RoleId(id) => FIRST_OID + (id % i64::from(i32::MAX - FIRST_OID)) as i32,
    }
}

fn free_oid<T>(name: &str, taken: &BTreeMap<i32, T>) -> i32 {
    let hashed = FIRST_OID + (xxh3_64(name.as_bytes()) >> 34) as i32;
    (hashed..).find(|oid| !taken.contains_key(oid)).unwrap_or(hashed)
}
