//! The directory: what each name means, who owns it, and who may do what with it.
//!
//! It is loaded together with the users, in one transaction, so names and rights are of one moment.
//! It holds no statistics, so an `INSERT` leaves it alone. Grants and views refer to ids, which a
//! rename and `CREATE OR REPLACE` keep.
//!
//! | Module      | Job                                                    |
//! |-------------|--------------------------------------------------------|
//! | [`names`]   | Names as they are written, and in full                 |
//! | [`rights`]  | Finds a name for a user, and says what they may do     |
//! | [`acl`]     | Lists of grants, with PostgreSQL's rules for grantors  |
//! | [`changes`] | Creates, renames, hands over and drops                 |
//! | [`former`]  | Puts a dropped table back                              |
//! | [`restored`]| Puts a backup's directory in place                     |
//! | [`grants`]  | `GRANT` and `REVOKE`                                   |
//! | [`attached`] | Iceberg catalogs whose namespaces are schemas         |
//! | [`policies`] | Which rows of a table each user gets                  |
//! | [`store`]   | Its rows in the database                               |

mod acl;
mod attached;
mod changes;
mod former;
mod grants;
mod names;
mod policies;
mod restored;
mod rights;
pub(crate) mod store;
mod update;
mod used_rights;

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

pub use self::acl::{Acl, Grant, Privilege};
pub use self::attached::{AttachedCatalog, Namespace, Succession};
pub use self::changes::{DirectoryChange, Object};
pub(crate) use self::former::FormerEntry;
pub use self::grants::{GrantAction, GrantChange};
pub use self::names::{QualifiedName, TEMPORARY_ALIAS, WrittenName, is_temporary};
pub use self::policies::{
    Condition, ConditionSource, ConditionText, PlannedCondition, Policy, PolicyChange, PolicyParts,
    PolicyRows, RowSecurity,
};
pub use self::rights::{Actor, Need, Principal};
pub use self::update::{DirectoryUpdate, MapUpdate};
pub use self::used_rights::UsedRight;
use crate::contents::Edit;
use crate::{Catalog, PUBLIC, Users};

/// The id of a user or a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoleId(pub i64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SchemaId(pub i64);

/// Unlike [`Table::id`](crate::Table::id), it survives `CREATE OR REPLACE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RelationId(pub i64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Directory {
    /// [`Users::version`] rises with every change to the directory too.
    pub users: Arc<Users>,
    database: Acl,
    schemas: BTreeMap<SchemaId, SchemaEntry>,
    relations: BTreeMap<RelationId, Arc<RelationEntry>>,
    /// Only the roles that have members or default privileges.
    roles: BTreeMap<RoleId, RoleEntry>,
    catalogs: BTreeMap<i64, AttachedCatalog>,
    schema_ids: BTreeMap<String, SchemaId>,
    relation_ids: BTreeMap<(SchemaId, String), RelationId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SchemaEntry {
    pub id: SchemaId,
    pub name: String,
    pub owner: RoleId,
    pub acl: Acl,
    pub comment: Option<String>,
    /// By their creator, the grants that new relations in this schema get.
    defaults: BTreeMap<RoleId, Acl>,
    #[serde(default)]
    namespace: Option<Namespace>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationEntry {
    pub id: RelationId,
    pub schema: SchemaId,
    pub name: String,
    pub owner: RoleId,
    pub kind: RelationKind,
    pub acl: Acl,
    pub column_acls: BTreeMap<String, Acl>,
    pub comment: Option<String>,
    pub column_comments: BTreeMap<String, String>,
    /// A materialized view is a table, and a hidden view that has its query. Each of the two names the other.
    #[serde(default)]
    companion: Option<RelationId>,
    #[serde(default)]
    pub row_security: RowSecurity,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelationKind {
    /// With the [`Table::id`](crate::Table::id) that it has now.
    Table(i64),
    View(ViewLinks),
    Index(Index),
}

/// Ties a view's name to its query, and the names in that query to relations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewLinks {
    /// The [`View::id`](crate::View::id) of its query.
    pub body: String,
    /// The full name that each written name had when the view was made. One that is missing here
    /// was in the schema that it names, or else in `public`.
    full_names: BTreeMap<String, String>,
    /// By that full name.
    references: BTreeMap<String, Reference>,
    /// By that full name too, what each column is called that has been renamed since. `None` if it has
    /// been dropped, so that a later column of its name is not shown in its place.
    #[serde(default)]
    renamed_columns: BTreeMap<String, BTreeMap<String, Option<String>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Reference {
    Bound(RelationId),
    /// The view fails until an administrator, its own owner or this `owner` brings the name back.
    /// A stranger's table is not bound, since the view could show it to others.
    Dropped {
        name: QualifiedName,
        owner: RoleId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub table: RelationId,
    pub columns: Vec<String>,
    pub is_unique: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct RoleEntry {
    /// Grants of [`Privilege::Member`]. The grant option is `WITH ADMIN OPTION`.
    members: Acl,
    /// The grants that its new relations get in every schema, in place of the owner's usual ones.
    defaults: Option<Acl>,
}

impl RoleId {
    /// Stands for every user in a grant.
    pub const PUBLIC: Self = Self(0);
    /// An administrator who cannot log in. It owns `public`, and what was made without an account.
    pub const CLUSTER: Self = Self(-1);
}

impl RelationKind {
    /// What messages call it.
    pub fn noun(&self) -> &'static str {
        match self {
            Self::Table(_) => "table",
            Self::View(_) => "view",
            Self::Index(_) => "index",
        }
    }
}

impl ViewLinks {
    fn new(body: &str) -> Self {
        let (full_names, references, renamed_columns) = Default::default();
        Self { body: body.into(), full_names, references, renamed_columns }
    }

    /// What a column is called now, given its name and its relation's when the view was made.
    pub fn column_now(&self, relation: &str, column: &str) -> Option<String> {
        let renamed = self.renamed_columns.get(relation).and_then(|it| it.get(column));
        renamed.cloned().unwrap_or_else(|| Some(column.into()))
    }

    fn follow_column(&mut self, table: RelationId, column: &str, to: &Option<String>) {
        for (relation, _) in
            self.references.iter().filter(|(_, it)| **it == Reference::Bound(table))
        {
            let renamed = self.renamed_columns.entry(relation.clone()).or_default();
            renamed
                .values_mut()
                .filter(|now| now.as_deref() == Some(column))
                .for_each(|now| now.clone_from(to));
            renamed.entry(column.into()).or_insert_with(|| to.clone());
        }
    }

    /// Whether each bare name was in `public`, as in every view that an earlier version made.
    pub fn records_no_schemas(&self) -> bool {
        self.full_names.is_empty()
    }

    pub fn has_reference_to(&self, name: &QualifiedName) -> bool {
        self.references.contains_key(&name.to_string())
    }
}

impl RelationEntry {
    /// What messages call it.
    pub fn noun(&self) -> &'static str {
        if self.is_materialized() { "materialized view" } else { self.kind.noun() }
    }

    pub fn is_materialized(&self) -> bool {
        self.companion.is_some() && !self.is_hidden()
    }

    /// Whether it is only the query of a materialized view. Nobody but its owner finds it.
    pub fn is_hidden(&self) -> bool {
        self.companion.is_some() && matches!(self.kind, RelationKind::View(_))
    }

    /// Fails if only `REFRESH` may change its rows and columns.
    pub fn check_changeable(&self) -> Result<()> {
        let message = || format!("cannot change materialized view \"{}\"", self.name);
        (!self.is_materialized()).then_some(()).ok_or_else(|| {
            Error::new(SqlState::WRONG_OBJECT_TYPE, message())
                .with_hint("REFRESH it, or drop it and create it again.")
        })
    }

    /// The relations that it names, if it is a view.
    pub fn references(&self) -> impl Iterator<Item = RelationId> {
        let links = if let RelationKind::View(links) = &self.kind { Some(links) } else { None };
        links.into_iter().flat_map(|it| it.references.values()).filter_map(|it| match it {
            Reference::Bound(id) => Some(*id),
            Reference::Dropped { .. } => None,
        })
    }
}

/// These lookups check no rights. For a user's names, see [`Directory::find`].
impl Directory {
    pub fn database_acl(&self) -> &Acl {
        &self.database
    }

    pub fn schemas(&self) -> impl Iterator<Item = &SchemaEntry> {
        self.schemas.values()
    }

    pub fn schema(&self, name: &str) -> Result<&SchemaEntry> {
        self.schema_ids.get(name).map(|id| &self.schemas[id]).ok_or_else(|| {
            Error::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
        })
    }

    pub fn schema_of(&self, relation: &RelationEntry) -> &SchemaEntry {
        &self.schemas[&relation.schema]
    }

    /// By schema, and then by name.
    pub fn relations(&self) -> impl Iterator<Item = &RelationEntry> {
        self.relation_ids.values().map(|id| &*self.relations[id])
    }

    pub fn relation(&self, name: &QualifiedName) -> Result<&RelationEntry> {
        let schema = self.schema_ids.get(&name.schema);
        schema.and_then(|it| self.relation_in(*it, &name.name)).ok_or_else(|| undefined(name))
    }

    /// `None` if the table is of another moment than the directory, in which it had another name or none.
    pub fn entry_of(&self, table: &crate::Table) -> Option<&RelationEntry> {
        let named = self.relation(&table.definition.full_name()).ok();
        named.filter(|it| it.kind == RelationKind::Table(table.id))
    }

    /// `None` if this directory lacks the relation.
    pub fn owner_of(&self, id: RelationId) -> Option<RoleId> {
        self.relations.get(&id).map(|it| it.owner)
    }

    pub fn relation_by_id(&self, id: RelationId) -> &RelationEntry {
        &self.relations[&id]
    }

    fn relation_in(&self, schema: SchemaId, name: &str) -> Option<&RelationEntry> {
        self.relation_ids.get(&(schema, name.to_owned())).map(|id| &*self.relations[id])
    }

    pub fn name_of(&self, relation: &RelationEntry) -> QualifiedName {
        QualifiedName::new(&self.schema_of(relation).name, &relation.name)
    }

    pub fn indexes_of(&self, table: RelationId) -> impl Iterator<Item = (&RelationEntry, &Index)> {
        self.relations.values().filter_map(move |entry| match &entry.kind {
            RelationKind::Index(index) if index.table == table => Some((&**entry, index)),
            _ => None,
        })
    }

    /// The hidden view of a materialized one.
    pub fn query_of(&self, table: &RelationEntry) -> Option<&RelationEntry> {
        self.relations.get(&table.companion?).map(|it| &**it).filter(|it| it.is_hidden())
    }

    /// The other views that read any of the `relations`, at any depth.
    pub fn dependents(&self, relations: &[RelationId]) -> Vec<&RelationEntry> {
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for view in self.relations().filter(|it| !it.is_hidden()) {
            view.references().for_each(|read| readers.entry(read).or_default().push(view.id));
        }
        let found = reachable(relations.to_vec(), |id| readers.remove(&id).unwrap_or_default());
        found[relations.len()..].iter().map(|id| self.relation_by_id(*id)).collect()
    }

    pub fn role_id(&self, name: &str) -> Result<RoleId> {
        self.users.named(name).map(|it| RoleId(it.id)).ok_or_else(|| crate::users::undefined(name))
    }

    pub fn role_name(&self, role: RoleId) -> &str {
        match self.users.by_id(role.0) {
            Some(user) => &user.name,
            None if role == RoleId::PUBLIC => PUBLIC,
            None => "pivotwell",
        }
    }

    /// Each group, with the grant that makes someone a member of it.
    pub fn memberships(&self) -> impl Iterator<Item = (RoleId, &Grant)> {
        self.roles.iter().flat_map(|(id, role)| role.members.grants().map(|grant| (*id, grant)))
    }
}

impl Catalog {
    /// As of the last [`Self::refresh`], or later.
    pub fn directory(&self) -> Result<Arc<Directory>> {
        self.uncommitted_directory().map_or_else(|| self.0.directory.get(self.database()), Ok)
    }

    /// `None` unless the transaction has made changes. It does not wait for the database.
    pub fn uncommitted_directory(&self) -> Option<Arc<Directory>> {
        self.uncommitted(|it| it.directory.clone())
    }

    /// Makes all of the changes or none. In a transaction, it returns any warning.
    pub fn change_directory(
        &self,
        changes: impl IntoIterator<Item = DirectoryChange>,
    ) -> Result<Option<Error>> {
        let edits = Vec::from_iter(changes.into_iter().map(Edit::Directory));
        if edits.is_empty() {
            return Ok(None);
        }
        self.edit(edits).map(|()| self.uncommitted(|it| it.warning.clone()).flatten())
    }
}

/// The `first`, and then all others that `next` leads to, nearest first and each once.
fn reachable<T: Copy + Ord>(mut first: Vec<T>, mut next: impl FnMut(T) -> Vec<T>) -> Vec<T> {
    let (mut seen, mut at) = (std::collections::BTreeSet::from_iter(first.clone()), 0);
    while let Some(&item) = first.get(at) {
        first.extend(next(item).into_iter().filter(|it| seen.insert(*it)));
        at += 1;
    }
    first
}

fn undefined(name: &dyn std::fmt::Display) -> Error {
    Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
        .with_hint("SELECT name FROM system.tables lists the tables.")
}
