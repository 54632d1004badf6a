//! What changes the directory. Each change checks the rights of whoever makes it, so a commit, which
//! applies it again, checks them again.

use std::fmt;
use std::sync::Arc;

use itertools::Itertools;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::names::{BUILT_IN_SCHEMAS, PUBLIC_SCHEMA};
use super::rights::denied;
use super::{
    Acl, AttachedCatalog, Directory, GrantAction, GrantChange, Index, Namespace, Need,
    PolicyChange, Principal, Privilege, QualifiedName, Reference, RelationEntry, RelationId,
    RelationKind, RoleId, SchemaEntry, SchemaId, ViewLinks, is_temporary,
};
use crate::{FullNames, UserChange, check_name_length};

/// Every coordinator holds the whole directory, so these bound what one user can add to it.
const MOST_RELATIONS_OF_A_USER: usize = 10_000;
const MOST_SCHEMAS_OF_A_USER: usize = 1000;
/// Of a schema's name, and of any that is no administrator's. A table's full name has its schema's, and
/// must fit an index of the database even if all of it is quotes, which are doubled.
const LONGEST_NAME_BYTES: usize = 255;
const LONGEST_COMMENT_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Database,
    Schema(String),
    Relation(QualifiedName),
    /// As a group.
    Role(String),
    /// Those of `ALTER DEFAULT PRIVILEGES`. With no `creator`, they are the user's own.
    FutureRelations {
        creator: Option<String>,
        schema: Option<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DirectoryChange {
    CreateSchema {
        name: String,
        owner: Option<String>,
        if_not_exists: bool,
    },
    /// It must be empty by now.
    DropSchema(String),
    RenameSchema {
        name: String,
        to: String,
    },
    SetSchemaOwner {
        name: String,
        owner: String,
    },
    /// Changes its name, its schema or both.
    MoveRelation {
        name: QualifiedName,
        to: QualifiedName,
    },
    SetRelationOwner {
        name: QualifiedName,
        owner: String,
    },
    /// Drops the `views`, whoever owns them, because they read relations that are about to be dropped.
    /// It fails if there are others.
    DropDependents {
        of: Vec<QualifiedName>,
        views: Vec<QualifiedName>,
    },
    CreateIndex {
        name: String,
        table: QualifiedName,
        columns: Vec<String>,
        is_unique: bool,
    },
    DropIndex(QualifiedName),
    /// Takes a column's grants, comment, indexes and views along to its new name. With none, they go.
    FollowColumn {
        table: QualifiedName,
        column: String,
        to: Option<String>,
    },
    CommentOnSchema {
        name: String,
        text: Option<String>,
    },
    CommentOnRelation {
        name: QualifiedName,
        column: Option<String>,
        text: Option<String>,
    },
    Grant(Object, GrantChange),
    ReassignOwned {
        from: String,
        to: String,
    },
    /// What `DROP OWNED` does besides dropping.
    RevokeAllFrom(String),
    /// Makes a materialized view of a new table and a new view.
    Materialize {
        table: QualifiedName,
        query: QualifiedName,
    },
    /// Drops the grants on a table's columns, since others take their place.
    ForgetColumnGrants(QualifiedName),
    Attach(AttachedCatalog),
    Detach(String),
    Policies(QualifiedName, Box<PolicyChange>),
    /// Makes the schema stand for a namespace, or an ordinary one again.
    SetNamespace {
        schema: String,
        namespace: Option<Namespace>,
    },
    /// The name stands for another table of its attached catalog.
    Succeed(QualifiedName, super::Succession),
}

impl DirectoryChange {
    pub(crate) fn withdraws_access(&self) -> bool {
        matches!(
            self,
            Self::RevokeAllFrom(_)
                | Self::Grant(_, GrantChange { action: GrantAction::Revoke { .. }, .. })
        )
    }

    /// Whether it gives any relation another full name.
    pub(crate) fn renames(&self) -> bool {
        matches!(self, Self::RenameSchema { .. } | Self::MoveRelation { .. })
    }

    /// Whether it takes away whatever has this full name.
    pub(crate) fn vacates(&self, full_name: &str) -> bool {
        let full = || QualifiedName::from_text(full_name);
        match self {
            Self::RenameSchema { name, .. } => *name == full().schema,
            Self::MoveRelation { name, .. } => *name == full(),
            Self::DropDependents { views, .. } => views.contains(&full()),
            _ => false,
        }
    }

    /// The relations that its author has looked up. It must not be applied to others of their names.
    pub(crate) fn relations(&self) -> &[QualifiedName] {
        match self {
            Self::MoveRelation { name, .. }
            | Self::SetRelationOwner { name, .. }
            | Self::CreateIndex { table: name, .. }
            | Self::FollowColumn { table: name, .. }
            | Self::ForgetColumnGrants(name)
            | Self::Policies(name, _)
            | Self::Materialize { table: name, .. }
            | Self::CommentOnRelation { name, .. } => std::slice::from_ref(name),
            Self::Grant(Object::Relation(name), _) if !self.withdraws_access() => {
                std::slice::from_ref(name)
            }
            _ => &[],
        }
    }
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Database => write!(f, "database pivotwell"),
            Self::Schema(name) => write!(f, "schema {name}"),
            Self::Relation(name) => write!(f, "table {name}"),
            Self::Role(name) => write!(f, "role {name}"),
            Self::FutureRelations { creator, schema } => {
                write!(f, "future tables")?;
                creator.iter().try_for_each(|name| write!(f, " of {name}"))?;
                schema.iter().try_for_each(|name| write!(f, " in {name}"))
            }
        }
    }
}

/// After an error, each of these may have applied a part.
impl Directory {
    /// Returns any warning.
    pub(crate) fn apply(
        &mut self,
        who: &Principal,
        change: &DirectoryChange,
    ) -> Result<Option<Error>> {
        use DirectoryChange::*;
        self.advance();
        match change {
            CreateSchema { name, owner, if_not_exists } => {
                self.create_schema(who, name, owner, *if_not_exists)?
            }
            DropSchema(name) => self.drop_schema(who, name)?,
            RenameSchema { name, to } => self.rename_schema(who, name, to)?,
            SetSchemaOwner { name, owner } => self.set_schema_owner(who, name, owner)?,
            MoveRelation { name, to } => self.move_relation(who, name, to)?,
            SetRelationOwner { name, owner } => self.set_relation_owner(who, name, owner)?,
            DropDependents { of, views } => self.drop_dependents(who, of, views)?,
            CreateIndex { name, table, columns, is_unique } => {
                let (id, owner) = self.own(who, table).map(|it| (it.id, it.owner))?;
                let index = Index { table: id, columns: columns.clone(), is_unique: *is_unique };
                let name = QualifiedName::new(&table.schema, name);
                let id = self.create_relation(who, &name, RelationKind::Index(index), false)?;
                let entry = self.relation_mut(id);
                (entry.owner, entry.acl) = (owner, Acl::default());
            }
            DropIndex(name) => self.drop_relation(who, name)?,
            Materialize { table, query } => {
                let (table, query) = (self.own(who, table)?.id, self.own(who, query)?.id);
                self.relation_mut(table).companion = Some(query);
                let view = self.relation_mut(query);
                view.companion = Some(table);
                view.acl = Acl::of_owner(view.owner, Privilege::OF_RELATIONS);
            }
            ForgetColumnGrants(table) => {
                self.relation_mut(self.own(who, table)?.id).column_acls.clear();
            }
            FollowColumn { table, column, to } => {
                let table = self.own(who, table)?.id;
                self.check_no_policy_names(table, column)?;
                self.follow_column(table, column, to)
            }
            CommentOnSchema { name, text } => {
                self.schema_mut(self.own_schema(who, name)?.id).comment = checked_comment(text)?;
            }
            CommentOnRelation { name, column, text } => {
                let entry = self.relation_mut(self.own(who, name)?.id);
                match (column.clone(), checked_comment(text)?) {
                    (Some(column), Some(text)) => drop(entry.column_comments.insert(column, text)),
                    (Some(column), None) => drop(entry.column_comments.remove(&column)),
                    (None, text) => entry.comment = text,
                }
            }
            Attach(catalog) => self.attach(who, catalog)?,
            Policies(table, change) => self.change_policies(who, table, change)?,
            Detach(name) => self.detach(who, name)?,
            SetNamespace { schema, namespace } => self.set_namespace(who, schema, namespace)?,
            Succeed(name, succession) => self.succeed(who, name, succession)?,
            Grant(object, change) => return self.grant(who, object, change),
            ReassignOwned { from, to } => self.reassign(who, from, to)?,
            RevokeAllFrom(role) => {
                let role = self.assumable_role(who, role)?;
                self.forget_defaults(role);
                self.revoke_all_from(who, role)?;
            }
        }
        Ok(None)
    }

    /// Raises the version, and returns it as an id that nothing else has.
    pub(super) fn advance(&mut self) -> i64 {
        let users = Arc::make_mut(&mut self.users);
        users.version += 1;
        users.version as i64
    }

    pub(super) fn schema_mut(&mut self, id: SchemaId) -> &mut SchemaEntry {
        self.schemas.get_mut(&id).expect("the id is from this directory")
    }

    pub(super) fn relation_mut(&mut self, id: RelationId) -> &mut RelationEntry {
        Arc::make_mut(self.relations.get_mut(&id).expect("the id is from this directory"))
    }

    pub(super) fn own(&self, who: &Principal, name: &QualifiedName) -> Result<&RelationEntry> {
        let relation = self.relation(name)?;
        self.authorize(who, relation, Need::Ownership).map(|()| relation)
    }

    /// A temporary schema cannot be renamed, handed over or shared.
    pub(super) fn lasting_schema(&self, who: &Principal, name: &str) -> Result<&SchemaEntry> {
        match is_temporary(name) {
            true => Err(Error::unsupported("changing a temporary schema")),
            false => self.changeable_schema(who, name),
        }
    }

    pub fn own_schema(&self, who: &Principal, name: &str) -> Result<&SchemaEntry> {
        let schema = self.lasting_schema(who, name)?;
        let refusal = || denied(format!("must be owner of schema {name}"));
        who.acts_for(schema.owner).then_some(schema).ok_or_else(refusal)
    }

    fn create_schema(
        &mut self,
        who: &Principal,
        name: &str,
        owner: &Option<String>,
        if_not_exists: bool,
    ) -> Result<()> {
        let owner = owner.as_ref().map_or(Ok(who.role), |it| self.assumable_role(who, it))?;
        self.authorize_database(who, Privilege::Create)?;
        if if_not_exists && self.schema_ids.contains_key(name) {
            return Ok(());
        }
        self.check_schema_name(name)?;
        check_count(
            who,
            self.schemas().filter(|it| it.owner == owner).count(),
            MOST_SCHEMAS_OF_A_USER,
            "schemas",
        )?;
        let id = SchemaId(self.advance());
        self.add_schema(id, name, owner);
        Ok(())
    }

    pub(super) fn add_schema(&mut self, id: SchemaId, name: &str, owner: RoleId) {
        let (acl, defaults) = (Acl::of_owner(owner, Privilege::OF_SCHEMAS), Default::default());
        self.schema_ids.insert(name.into(), id);
        let (name, comment, namespace) = (name.into(), None, None);
        self.schemas.insert(id, SchemaEntry { id, name, owner, acl, comment, defaults, namespace });
    }

    pub fn check_schema_name(&self, name: &str) -> Result<()> {
        if name.starts_with("pg_") {
            return Err(Error::new(
                SqlState::RESERVED_NAME,
                format!("unacceptable schema name \"{name}\""),
            )
            .with_detail("The prefix \"pg_\" is reserved for system schemas."));
        }
        if self.schema_ids.contains_key(name) || BUILT_IN_SCHEMAS.contains(&name) {
            return Err(Error::new(
                SqlState::DUPLICATE_SCHEMA,
                format!("schema \"{name}\" already exists"),
            ));
        }
        check_name(name)
    }

    fn drop_schema(&mut self, who: &Principal, name: &str) -> Result<()> {
        let id = match who.temporary_schema.as_deref() == Some(name) {
            true => self.schema(name)?.id,
            false => self.own_schema(who, name)?.id,
        };
        self.check_not_attached(id)?;
        if let Some(inside) = self.relations().find(|it| it.schema == id && !it.is_hidden()) {
            let message = format!("cannot drop schema {name} because other objects depend on it");
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(format!("It has the {} {}.", inside.noun(), inside.name))
                .with_hint("Use CASCADE to drop them too."));
        }
        self.schemas.remove(&id);
        self.schema_ids.remove(name);
        Ok(())
    }

    fn rename_schema(&mut self, who: &Principal, name: &str, to: &str) -> Result<()> {
        self.lasting_schema(who, name)?;
        self.check_schema_name(to)?;
        let id = self.own_schema(who, name)?.id;
        self.authorize_database(who, Privilege::Create)?;
        self.schema_ids.remove(name);
        self.schema_ids.insert(to.into(), id);
        self.schema_mut(id).name = to.into();
        Ok(())
    }

    fn set_schema_owner(&mut self, who: &Principal, name: &str, owner: &str) -> Result<()> {
        if self.role_id(owner)? == self.lasting_schema(who, name)?.owner {
            return Ok(());
        }
        let (id, owner) = (self.own_schema(who, name)?.id, self.assumable_role(who, owner)?);
        self.authorize_database(who, Privilege::Create)?;
        let schema = self.schema_mut(id);
        schema.acl.hand_over(std::mem::replace(&mut schema.owner, owner), owner);
        Ok(())
    }

    /// With `replace`, a relation of the same kind keeps its id, its owner and its grants.
    pub(crate) fn create_relation(
        &mut self,
        who: &Principal,
        name: &QualifiedName,
        kind: RelationKind,
        replace: bool,
    ) -> Result<RelationId> {
        self.check_creation(who, name, kind.noun(), replace)?;
        let id = RelationId(self.advance());
        if let Ok(id) = self.relation(name).map(|it| it.id) {
            self.remove_indexes(id, |_| true);
            self.relation_mut(id).kind = kind;
            return Ok(id);
        }
        // Only a temporary schema can be missing here.
        if !self.schema_ids.contains_key(&name.schema) {
            let id = SchemaId(self.advance());
            self.add_schema(id, &name.schema, RoleId::CLUSTER);
        }
        let (schema, owner) = (self.schema(&name.schema)?, who.role);
        self.add_relation(RelationEntry {
            acl: self.acl_of_new(schema, owner),
            ..RelationEntry::new(id, schema.id, &name.name, owner, kind)
        });
        self.bind_waiting_views(who, id);
        Ok(id)
    }

    /// With the default privileges of `owner`.
    pub(super) fn acl_of_new(&self, schema: &SchemaEntry, owner: RoleId) -> Acl {
        schema.defaults.get(&owner).into_iter().fold(self.first_acl(owner), Acl::with)
    }

    /// Fails unless `who` may create a relation that messages call `noun`, or `replace` one.
    pub fn check_creation(
        &self,
        who: &Principal,
        name: &QualifiedName,
        noun: &str,
        replace: bool,
    ) -> Result<()> {
        self.authorize_creation(who, &name.schema)?;
        match self.relation(name) {
            Ok(old) if replace && old.noun() == noun && !old.is_hidden() => {
                self.authorize(who, old, Need::Ownership)
            }
            Ok(old) => Err(taken(name, old)),
            Err(_) if who.is_admin => check_name_length(&name.name),
            Err(_) => {
                let own = self.relations.values().filter(|it| it.owner == who.role);
                check_count(
                    who,
                    own.count(),
                    MOST_RELATIONS_OF_A_USER,
                    "tables, views and indexes",
                )?;
                check_name(&name.name)
            }
        }
    }

    pub(super) fn add_relation(&mut self, entry: RelationEntry) {
        self.relation_ids.insert((entry.schema, entry.name.clone()), entry.id);
        self.relations.insert(entry.id, Arc::new(entry));
    }

    /// Gives the table of this name other contents, which have the id `table`. All else stays.
    pub(crate) fn refill(
        &mut self,
        who: &Principal,
        name: &QualifiedName,
        need: Need,
        table: i64,
    ) -> Result<()> {
        let relation = self.relation(name)?;
        self.authorize(who, relation, need)?;
        self.relation_mut(relation.id).kind = RelationKind::Table(table);
        self.advance();
        Ok(())
    }

    /// `full_names` says what the names in the query of `body` mean.
    pub(crate) fn create_view(
        &mut self,
        who: &Principal,
        name: &QualifiedName,
        body: &str,
        full_names: &FullNames,
        replace: bool,
    ) -> Result<()> {
        let bind =
            |it: &QualifiedName| Ok((it.to_string(), Reference::Bound(self.relation(it)?.id)));
        let references = full_names.values().map(bind).collect::<Result<_>>()?;
        let full_names = full_names
            .iter()
            .filter(|(written, full)| written.or_public() != **full)
            .map(|(written, full)| (written.to_string(), full.to_string()))
            .collect();
        let links = ViewLinks { full_names, references, ..ViewLinks::new(body) };
        let id = self.create_relation(who, name, RelationKind::View(links), replace)?;
        self.check_no_circle(id)
    }

    /// For a relation that has a new query, or that views have been bound to.
    fn check_no_circle(&self, id: RelationId) -> Result<()> {
        let above = Vec::from_iter(self.dependents(&[id]).iter().map(|it| it.id).chain([id]));
        if self.relation_by_id(id).references().any(|it| above.contains(&it)) {
            let name = self.name_of(self.relation_by_id(id));
            let message = format!("view \"{name}\" is defined in terms of itself");
            return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        Ok(())
    }

    /// For a view of an earlier version: ties those of the `names` in its query that are not yet.
    pub(crate) fn bind_by_name(&mut self, view: RelationId, names: &[QualifiedName]) {
        for name in names {
            let reference = match self.relation(name) {
                Ok(it) if self.principal_of(it.owner).is_admin => Reference::Bound(it.id),
                _ => Reference::Dropped { name: name.clone(), owner: RoleId::CLUSTER },
            };
            if let RelationKind::View(links) = &mut self.relation_mut(view).kind {
                links.references.entry(name.to_string()).or_insert(reference);
            }
        }
    }

    /// The views and policies that have lost a relation of this one's name read this one from now on.
    pub(super) fn bind_waiting_views(&mut self, who: &Principal, id: RelationId) {
        let full = self.name_of(self.relation_by_id(id));
        self.replace_references(Reference::Bound(id), |view, reference| {
            matches!(reference, Reference::Dropped { name, owner }
                if *name == full && (who.acts_for(view.owner) || who.acts_for(*owner)))
        });
    }

    fn replace_references(
        &mut self,
        new: Reference,
        is_old: impl Fn(&RelationEntry, &Reference) -> bool,
    ) {
        for entry in self.relations.values_mut() {
            let view = entry.clone();
            if view.row_security.references().any(|it| is_old(&view, it)) {
                let own = Arc::make_mut(entry).row_security.references_mut();
                own.filter(|it| is_old(&view, it)).for_each(|it| it.clone_from(&new));
            }
            let RelationKind::View(links) = &view.kind else { continue };
            for (name, _) in links.references.iter().filter(|(_, it)| is_old(&view, it)) {
                if let RelationKind::View(links) = &mut Arc::make_mut(entry).kind {
                    links.references.insert(name.clone(), new.clone());
                }
            }
        }
    }

    pub(crate) fn drop_relation(&mut self, who: &Principal, name: &QualifiedName) -> Result<()> {
        let relation = self.relation(name)?;
        self.authorize(who, relation, Need::Dropping)?;
        self.remove_relation(relation.id);
        Ok(())
    }

    fn drop_dependents(
        &mut self,
        who: &Principal,
        of: &[QualifiedName],
        views: &[QualifiedName],
    ) -> Result<()> {
        let dropped = Vec::from_iter(of.iter().filter_map(|name| self.relation(name).ok()));
        dropped.iter().try_for_each(|it| self.authorize(who, it, Need::Dropping))?;
        let found = self.dependents(&dropped.iter().map(|it| it.id).collect_vec());
        if found.iter().any(|it| !views.contains(&self.name_of(it))) {
            return Err(crate::conflict(&of.iter().join(", ")));
        }
        found
            .iter()
            .map(|it| it.id)
            .collect_vec()
            .into_iter()
            .for_each(|id| self.remove_relation(id));
        Ok(())
    }

    pub(super) fn remove_relation(&mut self, id: RelationId) {
        self.advance();
        self.remove_indexes(id, |_| true);
        let Some(entry) = self.relations.remove(&id) else { return };
        self.relation_ids.remove(&(entry.schema, entry.name.clone()));
        if let Some(other) = entry.companion.filter(|it| self.relations.contains_key(it)) {
            self.relation_mut(other).companion = None;
            if !entry.is_hidden() {
                self.remove_relation(other);
            }
        }
        let dropped = Reference::Dropped { name: self.name_of(&entry), owner: entry.owner };
        self.replace_references(dropped, |_, reference| *reference == Reference::Bound(id));
    }

    fn remove_indexes(&mut self, table: RelationId, goes: impl Fn(&Index) -> bool) {
        let going = self.indexes_of(table).filter(|(_, index)| goes(index)).map(|(it, _)| it.id);
        going.collect_vec().into_iter().for_each(|id| self.remove_relation(id));
    }

    /// The table itself, and its indexes and its query, which are always in its schema and have its owner.
    fn with_indexes(&self, table: RelationId) -> Vec<RelationId> {
        let query = self.query_of(self.relation_by_id(table)).map(|it| it.id);
        [table]
            .into_iter()
            .chain(query)
            .chain(self.indexes_of(table).map(|(it, _)| it.id))
            .collect()
    }

    fn move_relation(
        &mut self,
        who: &Principal,
        name: &QualifiedName,
        to: &QualifiedName,
    ) -> Result<()> {
        let moved = self.own(who, name)?.id;
        self.authorize_creation(who, &to.schema)?;
        match who.is_admin && !to.name.is_empty() {
            _ if name.name == to.name => {}
            true => check_name_length(&to.name)?,
            false => check_name(&to.name)?,
        }
        if name.schema != to.schema && (is_temporary(&name.schema) || is_temporary(&to.schema)) {
            return Err(Error::unsupported("moving a relation into or out of a temporary schema"));
        }
        let (schema, entry) = (self.schema(&to.schema)?.id, self.relation_by_id(moved));
        if let RelationKind::Table(_) = entry.kind {
            [entry.schema, schema].into_iter().try_for_each(|it| self.check_not_attached(it))?;
        }
        for id in if name.schema == to.schema { vec![moved] } else { self.with_indexes(moved) } {
            let entry = self.relation_by_id(id).clone();
            let name = if id == moved { &to.name } else { &entry.name }.clone();
            if let Some(other) = self.relation_in(schema, &name) {
                return Err(taken(&self.name_of(other), other));
            }
            self.relation_ids.remove(&(entry.schema, entry.name.clone()));
            self.add_relation(RelationEntry { schema, name, ..entry });
        }
        self.bind_waiting_views(who, moved);
        self.check_no_circle(moved)
    }

    fn set_relation_owner(
        &mut self,
        who: &Principal,
        name: &QualifiedName,
        owner: &str,
    ) -> Result<()> {
        let relation = self.own(who, name)?;
        if self.role_id(owner)? == relation.owner || matches!(relation.kind, RelationKind::Index(_))
        {
            return Ok(());
        }
        let owner = self.assumable_role(who, owner)?;
        if !who.is_admin {
            self.authorize_creation(&self.principal_beside(who, owner), &name.schema)?;
        }
        self.hand_over(relation.id, owner);
        Ok(())
    }

    pub(super) fn hand_over(&mut self, relation: RelationId, to: RoleId) {
        for id in self.with_indexes(relation) {
            let entry = self.relation_mut(id);
            let from = std::mem::replace(&mut entry.owner, to);
            entry
                .column_acls
                .values_mut()
                .chain([&mut entry.acl])
                .for_each(|acl| acl.hand_over(from, to));
        }
    }

    fn reassign(&mut self, who: &Principal, from: &str, to: &str) -> Result<()> {
        let (old, new) = (self.assumable_role(who, from)?, self.assumable_role(who, to)?);
        for schema in
            self.schemas().filter(|it| it.owner == old).map(|it| it.name.clone()).collect_vec()
        {
            self.set_schema_owner(who, &schema, to)?;
        }
        let owned = self.relations().filter(|it| it.owner == old).map(|it| it.id).collect_vec();
        owned.into_iter().for_each(|id| self.hand_over(id, new));
        Ok(())
    }

    fn follow_column(&mut self, table: RelationId, column: &String, to: &Option<String>) {
        for view in self.relations.values_mut().filter(|it| it.references().contains(&table)) {
            if let RelationKind::View(links) = &mut Arc::make_mut(view).kind {
                links.follow_column(table, column, to);
            }
        }
        let entry = self.relation_mut(table);
        let (acl, comment) =
            (entry.column_acls.remove(column), entry.column_comments.remove(column));
        entry.column_acls.extend(to.clone().zip(acl));
        entry.column_comments.extend(to.clone().zip(comment));
        let Some(to) = to else {
            return self.remove_indexes(table, |it| it.columns.contains(column));
        };
        for id in self.with_indexes(table) {
            if let RelationKind::Index(index) = &mut self.relation_mut(id).kind {
                index
                    .columns
                    .iter_mut()
                    .filter(|it| *it == column)
                    .for_each(|it| it.clone_from(to));
            }
        }
    }

    pub(crate) fn change_users(&mut self, who: &Principal, change: &UserChange) -> Result<()> {
        // A password would let them in after their identity provider has shut them out.
        let signs_on = self.users.named(&who.name).is_some_and(crate::User::signs_on);
        if signs_on || !change.only_sets_password_of(&who.name) {
            who.require_admin("change users")?;
        }
        let before = self.users.clone();
        Arc::make_mut(&mut self.users).apply(change)?;
        for user in before.all() {
            let (role, is_admin) = (RoleId(user.id), self.users.by_id(user.id).map(|it| it.admin));
            if user.admin && is_admin != Some(true) {
                self.leave_public_to_cluster(role);
            }
            if is_admin.is_none() {
                self.forget_role(role, &user.name)?;
            }
        }
        Ok(())
    }

    /// What an administrator has made in `public` serves everybody. It must go on working when they
    /// leave or are demoted, and they must keep no power over it.
    fn leave_public_to_cluster(&mut self, admin: RoleId) {
        let is_left =
            |it: &&RelationEntry| it.owner == admin && self.schema_of(it).name == PUBLIC_SCHEMA;
        let left = self.relations().filter(is_left).map(|it| it.id).collect_vec();
        left.into_iter().for_each(|id| self.hand_over(id, RoleId::CLUSTER));
    }

    /// Its temporary relations go with its sessions, which dropping it ends.
    fn forget_role(&mut self, role: RoleId, name: &str) -> Result<()> {
        let schemas =
            self.schemas().filter(|it| it.owner == role).map(|it| format!("schema {}", it.name));
        let lasting = self.relations().filter(|it| {
            it.owner == role && !it.is_hidden() && !is_temporary(&self.schema_of(it).name)
        });
        let relations = lasting.map(|it| format!("{} {}", it.noun(), self.name_of(it)));
        if let Some(owned) = schemas.chain(relations).next() {
            let message =
                format!("role \"{name}\" cannot be dropped because some objects depend on it");
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(format!("It owns the {owned}."))
                .with_hint(format!(
                    "Use REASSIGN OWNED BY {name} TO … or DROP OWNED BY {name} first."
                )));
        }
        self.check_no_policy_binds(role, name)?;
        self.forget_defaults(role);
        self.revoke_everywhere(|it| it.grantee == role || it.grantor == role)?;
        self.roles.remove(&role);
        Ok(())
    }

    fn forget_defaults(&mut self, creator: RoleId) {
        self.roles.entry(creator).and_modify(|it| it.defaults = None);
        self.schemas.values_mut().for_each(|it| _ = it.defaults.remove(&creator));
    }
}

impl RelationEntry {
    pub(super) fn new(
        id: RelationId,
        schema: SchemaId,
        name: &str,
        owner: RoleId,
        kind: RelationKind,
    ) -> Self {
        let (name, acl) = (name.into(), Acl::of_owner(owner, Privilege::OF_RELATIONS));
        let (column_acls, comment, column_comments, companion, row_security) = Default::default();
        Self {
            id,
            schema,
            name,
            owner,
            kind,
            acl,
            column_acls,
            comment,
            column_comments,
            companion,
            row_security,
        }
    }
}

fn taken(name: &QualifiedName, by: &RelationEntry) -> Error {
    let noun = if matches!(by.kind, RelationKind::Table(_)) { "table" } else { "relation" };
    Error::new(SqlState::DUPLICATE_TABLE, format!("{noun} \"{name}\" already exists"))
        .with_hint("Drop it first, or use CREATE OR REPLACE.")
}

fn check_name(name: &str) -> Result<()> {
    let state = match name.len() {
        0 => SqlState::INVALID_NAME,
        1..=LONGEST_NAME_BYTES => return Ok(()),
        _ => SqlState::NAME_TOO_LONG,
    };
    Err(Error::new(state, format!("a name has from 1 to {LONGEST_NAME_BYTES} bytes")))
}

fn check_count(who: &Principal, owned: usize, most: usize, what: &str) -> Result<()> {
    let message = || format!("a role may own at most {most} {what}");
    (who.is_admin || owned < most)
        .then_some(())
        .ok_or_else(|| Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message()))
}

/// As in PostgreSQL, an empty comment is none.
fn checked_comment(text: &Option<String>) -> Result<Option<String>> {
    if text.as_ref().is_some_and(|it| it.len() > LONGEST_COMMENT_BYTES) {
        let message = format!("a comment has at most {LONGEST_COMMENT_BYTES} bytes");
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(text.clone().filter(|it| !it.is_empty()))
}
