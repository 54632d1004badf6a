//! The resolver: finds what a name means to a user, and says whether they may use it.
//!
//! It denies by default. Everything needs an administrator, an owner or a grant.

use pivotwell_protocol::{Error, Identity, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::names::{BUILT_IN_SCHEMAS, PUBLIC_SCHEMA};
use super::{
    Acl, Directory, Privilege, QualifiedName, Reference, RelationEntry, RoleId, SchemaEntry,
    TEMPORARY_ALIAS, ViewLinks, WrittenName, is_temporary, reachable, undefined,
};

/// All of a session that decides what its names mean and what it may do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Actor {
    pub identity: Identity,
    /// That of `SET ROLE`.
    pub role: Option<String>,
    pub search_path: Vec<String>,
    /// The name of its schema of temporary relations, which exists once it has made one.
    pub temporary_schema: Option<String>,
    /// It counts on some being there. If they are lost, their names must not find other relations.
    pub has_temporary_relations: bool,
}

/// A role with the rights that one [`Directory`] gives it.
#[derive(Clone, Debug)]
pub struct Principal {
    pub role: RoleId,
    pub name: String,
    pub is_admin: bool,
    reads_all: bool,
    /// Itself, its groups from the nearest on, and `PUBLIC`.
    pub(super) roles: Vec<RoleId>,
    search_path: Vec<String>,
    pub(super) temporary_schema: Option<String>,
}

/// What a statement must have on a relation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Need {
    Privilege(Privilege),
    /// On the whole relation, or on any column. The caller checks which columns are used.
    OnSomeColumn(Privilege),
    Ownership,
    /// The owner of its schema may drop it too. It need not be within reach, since `DROP OWNED` names none.
    Dropping,
}

impl From<Identity> for Actor {
    /// Outside a session.
    fn from(identity: Identity) -> Self {
        let search_path = vec![PUBLIC_SCHEMA.into()];
        Self {
            identity,
            role: None,
            search_path,
            temporary_schema: None,
            has_temporary_relations: false,
        }
    }
}

impl Principal {
    /// Whether it has all the rights of `role`, such as those of an owner.
    pub fn acts_for(&self, role: RoleId) -> bool {
        self.is_admin || self.roles.contains(&role)
    }

    /// `deed` completes "only an administrator may".
    pub fn require_admin(&self, deed: &str) -> Result<()> {
        Identity { admin: self.is_admin, ..Identity::trusted(&self.name) }.require_admin(deed)
    }

    pub fn has(&self, acl: &Acl, privilege: Privilege) -> bool {
        self.is_admin
            || self.reads_all && matches!(privilege, Privilege::Select | Privilege::Usage)
            || acl.to(&self.roles).any(|it| it.privilege == privilege)
    }

    pub fn may_grant(&self, acl: &Acl, owner: RoleId, privilege: Privilege) -> bool {
        self.acts_for(owner)
            || acl.to(&self.roles).any(|it| it.privilege == privilege && it.is_grantable)
    }

    /// Not even an administrator reaches the temporary schema of another session.
    fn reaches(&self, schema: &SchemaEntry) -> bool {
        !is_temporary(&schema.name) || self.temporary_schema.as_ref() == Some(&schema.name)
    }

    /// The real name of a schema that is written so.
    fn schema_name<'a>(&'a self, written: &'a str) -> &'a str {
        self.temporary_schema.as_deref().filter(|_| written == TEMPORARY_ALIAS).unwrap_or(written)
    }
}

impl Directory {
    /// Fails if the user has been dropped, or may no longer act as the role that they have set.
    pub fn principal(&self, actor: &Actor) -> Result<Principal> {
        let Identity { name, admin, account, .. } = self.users.current(&actor.identity)?;
        let mut principal = match account {
            Some(id) => self.principal_of(RoleId(id)),
            None if admin => Principal { name, ..self.principal_of(RoleId::CLUSTER) },
            None => return Err(Error::internal("a user has no account")),
        };
        if let Some(role) = &actor.role {
            principal = self.principal_of(self.assumable_role(&principal, role)?);
        }
        let Actor { search_path, temporary_schema, .. } = actor.clone();
        if actor.has_temporary_relations
            && temporary_schema.iter().all(|it| !self.schema_ids.contains_key(it))
        {
            let message = "the temporary tables and views of this session are gone";
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                .with_detail("Its coordinator was lost, or was silent for too long.")
                .with_hint("Run DISCARD TEMP, and create them again."));
        }
        Ok(Principal { search_path, temporary_schema, ..principal })
    }

    /// Outside any session, so no bare name means anything to it.
    pub fn principal_of(&self, role: RoleId) -> Principal {
        let mut roles = self.groups_of(role);
        let user = |role: &RoleId| self.users.by_id(role.0);
        let is_admin = role == RoleId::CLUSTER || user(&role).is_some_and(|it| it.admin);
        let reads_all = roles.iter().filter_map(user).any(|it| it.reads_all);
        roles.push(RoleId::PUBLIC);
        let (name, search_path) = (self.role_name(role).into(), Vec::new());
        Principal { role, name, is_admin, reads_all, roles, search_path, temporary_schema: None }
    }

    /// The role that `who` is shown as an owner or a grantor. Only administrators learn each other's names.
    pub fn role_shown_to(&self, who: &Principal, role: RoleId) -> RoleId {
        let is_admin = self.users.by_id(role.0).is_some_and(|it| it.admin);
        if is_admin && !who.acts_for(role) { RoleId::CLUSTER } else { role }
    }

    /// The role of this name, if `who` acts for it, or administers something on which it has a grant. Any other
    /// name fails like one that no role has.
    pub fn role_known_to(&self, who: &Principal, name: &str) -> Result<RoleId> {
        let role = self.role_id(name)?;
        let is_in = |acl: &Acl| acl.to(&[role]).next().is_some();
        let own_relations = self.relations().filter(|it| who.acts_for(it.owner));
        let own_schemas = self.schemas().filter(|it| who.acts_for(it.owner));
        let own_groups = self.roles.values().map(|it| &it.members).filter(|members| {
            members.grants().any(|it| it.is_grantable && who.acts_for(it.grantee))
        });
        let mut lists = own_relations
            .flat_map(|it| it.column_acls.values().chain([&it.acl]))
            .chain(own_schemas.map(|it| &it.acl))
            .chain(own_groups);
        (who.acts_for(role) || lists.any(is_in))
            .then_some(role)
            .ok_or_else(|| crate::users::undefined(name))
    }

    /// `role`, as it would be in the session of `who`. A view's owner reads its tables so.
    pub fn principal_beside(&self, who: &Principal, role: RoleId) -> Principal {
        Principal { temporary_schema: who.temporary_schema.clone(), ..self.principal_of(role) }
    }

    /// `role` itself, and then its groups at any depth.
    pub fn groups_of(&self, role: RoleId) -> Vec<RoleId> {
        reachable(vec![role], |member| {
            let groups =
                self.roles.iter().filter(|(_, it)| it.members.to(&[member]).next().is_some());
            groups.map(|(id, _)| *id).collect()
        })
    }

    /// The role of this name, if `who` may act as it.
    pub fn assumable_role(&self, who: &Principal, name: &str) -> Result<RoleId> {
        let role = self.role_id(name)?;
        let refusal = || denied(format!("must be able to SET ROLE \"{name}\""));
        who.acts_for(role).then_some(role).ok_or_else(refusal)
    }

    /// The relation that `written` means to `who`, if they have what the statement needs on it.
    pub fn resolve(
        &self,
        who: &Principal,
        written: &WrittenName,
        need: Need,
    ) -> Result<QualifiedName> {
        let relation = self.find(who, written)?;
        self.authorize(who, relation, need).map(|()| self.name_of(relation))
    }

    /// Checks only that `who` may look into the schema. Follow it with [`Self::authorize`].
    pub fn find(&self, who: &Principal, written: &WrittenName) -> Result<&RelationEntry> {
        let found = match &written.schema {
            Some(schema) => self.relation_in(self.usable_schema(who, schema)?.id, &written.name),
            None => self.lookup_path(who).find_map(|it| self.relation_in(it.id, &written.name)),
        };
        found
            .filter(|it| !it.is_hidden() || who.acts_for(it.owner))
            .ok_or_else(|| undefined(written))
    }

    /// `None` if it is missing, and the statement says `IF EXISTS`.
    pub fn find_if(
        &self,
        who: &Principal,
        written: &WrittenName,
        if_exists: bool,
    ) -> Result<Option<&RelationEntry>> {
        let missing = [SqlState::UNDEFINED_TABLE, SqlState::INVALID_SCHEMA_NAME];
        match self.find(who, written) {
            Err(error) if if_exists && missing.contains(&error.state) => Ok(None),
            found => found.map(Some),
        }
    }

    /// Like [`Self::find`], for a query or an `INSERT`. There PostgreSQL reports a missing schema as a
    /// missing relation.
    pub fn find_rows(&self, who: &Principal, written: &WrittenName) -> Result<&RelationEntry> {
        self.find(who, written).map_err(|error| match error.state {
            SqlState::INVALID_SCHEMA_NAME => undefined(written),
            _ => error,
        })
    }

    /// The relation that a name in a view's query means, and the full name that it had at first.
    pub fn find_in_view(
        &self,
        links: &ViewLinks,
        written: &WrittenName,
    ) -> Result<(&RelationEntry, QualifiedName)> {
        let recorded = links.full_names.get(&written.to_string());
        let then = recorded.map_or_else(|| written.or_public(), |it| QualifiedName::from_text(it));
        let relation = self.referenced(links, &then.to_string());
        relation.map(|it| (it, then)).ok_or_else(|| undefined(written))
    }

    /// The relation that had this full name when the view was made.
    pub fn referenced(&self, links: &ViewLinks, full_name: &str) -> Option<&RelationEntry> {
        match links.references.get(full_name) {
            Some(Reference::Bound(id)) => Some(self.relation_by_id(*id)),
            Some(Reference::Dropped { .. }) => None,
            // An earlier version recorded nothing, and only administrators had relations then.
            None => {
                let named = self.relation(&QualifiedName::from_text(full_name)).ok();
                named.filter(|it| self.principal_of(it.owner).is_admin)
            }
        }
    }

    pub fn usable_schema(&self, who: &Principal, written: &str) -> Result<&SchemaEntry> {
        let schema = self.changeable_schema(who, written)?;
        self.authorize_schema(who, schema, Privilege::Usage).map(|()| schema)
    }

    pub(super) fn changeable_schema(&self, who: &Principal, written: &str) -> Result<&SchemaEntry> {
        if BUILT_IN_SCHEMAS.contains(&written) {
            return Err(denied(format!(
                "nothing in the schema {written} can be created or changed"
            )));
        }
        self.schema(who.schema_name(written))
    }

    /// The schemas of `search_path` that exist, and that `who` may use.
    pub fn search_path(&self, who: &Principal) -> impl Iterator<Item = &SchemaEntry> {
        who.search_path.iter().filter_map(|written| self.path_entry(who, written))
    }

    fn path_entry(&self, who: &Principal, written: &str) -> Option<&SchemaEntry> {
        self.usable_schema(who, if written == "$user" { &who.name } else { written }).ok()
    }

    /// Temporary relations come first, unless `search_path` gives them another place.
    fn lookup_path(&self, who: &Principal) -> impl Iterator<Item = &SchemaEntry> {
        let is_placed = who.search_path.iter().any(|it| it == TEMPORARY_ALIAS);
        let temporary = self.path_entry(who, TEMPORARY_ALIAS).filter(|_| !is_placed);
        temporary.into_iter().chain(self.search_path(who))
    }

    /// The full name of a relation that `who` is about to create, if they may.
    pub fn place(
        &self,
        who: &Principal,
        written: &WrittenName,
        temporary: bool,
    ) -> Result<QualifiedName> {
        let first_in_path = || {
            who.search_path.iter().find_map(|it| match &**it {
                TEMPORARY_ALIAS => Some(TEMPORARY_ALIAS),
                other => self.path_entry(who, other).map(|it| &*it.name),
            })
        };
        let schema = written.schema.as_deref().or(temporary.then_some(TEMPORARY_ALIAS));
        let schema = who.schema_name(schema.or_else(first_in_path).ok_or_else(|| {
            Error::new(SqlState::INVALID_SCHEMA_NAME, "no schema has been selected to create in")
                .with_hint("Name a schema, or SET search_path to one that you may use.")
        })?);
        self.authorize_creation(who, schema)?;
        if temporary && !is_temporary(schema) {
            let message = "cannot create temporary relation in non-temporary schema";
            return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        Ok(QualifiedName::new(schema, &written.name))
    }

    pub(super) fn authorize_creation(&self, who: &Principal, schema: &str) -> Result<()> {
        match who.temporary_schema.as_deref() == Some(schema) {
            true => self.authorize_database(who, Privilege::Temporary),
            false => {
                self.authorize_schema(who, self.changeable_schema(who, schema)?, Privilege::Create)
            }
        }
    }

    pub fn authorize_database(&self, who: &Principal, privilege: Privilege) -> Result<()> {
        who.has(&self.database, privilege)
            .then_some(())
            .ok_or_else(|| lacks(who, privilege, "database pivotwell", "DATABASE pivotwell"))
    }

    pub fn authorize_schema(
        &self,
        who: &Principal,
        schema: &SchemaEntry,
        privilege: Privilege,
    ) -> Result<()> {
        let name = &schema.name;
        let may = who.reaches(schema) && (is_temporary(name) || who.has(&schema.acl, privilege));
        may.then_some(()).ok_or_else(|| {
            lacks(who, privilege, &format!("schema {name}"), &format!("SCHEMA {name}"))
        })
    }

    pub fn allows(&self, who: &Principal, relation: &RelationEntry, need: Need) -> bool {
        let schema = self.schema_of(relation);
        let mut acls = relation.column_acls.values().chain([&relation.acl]);
        (who.reaches(schema) || need == Need::Dropping)
            && match need {
                Need::Privilege(privilege) => who.has(&relation.acl, privilege),
                Need::OnSomeColumn(privilege) => acls.any(|acl| who.has(acl, privilege)),
                Need::Ownership => who.acts_for(relation.owner),
                Need::Dropping => who.acts_for(relation.owner) || who.acts_for(schema.owner),
            }
    }

    pub fn authorize(&self, who: &Principal, relation: &RelationEntry, need: Need) -> Result<()> {
        if self.allows(who, relation, need) {
            return Ok(());
        }
        let name = self.name_of(relation);
        Err(match need {
            Need::Privilege(privilege) | Need::OnSomeColumn(privilege) => {
                lacks(who, privilege, &format!("table {name}"), &name.to_string())
            }
            Need::Ownership | Need::Dropping => {
                denied(format!("must be owner of {} {name}", relation.kind.noun()))
            }
        })
    }

    /// The only columns on which `who` has the privilege. `None` if they have it on all.
    pub fn granted_columns(
        &self,
        who: &Principal,
        relation: &RelationEntry,
        privilege: Privilege,
    ) -> Option<Vec<String>> {
        let granted = relation.column_acls.iter().filter(|(_, acl)| who.has(acl, privilege));
        let has_all = self.allows(who, relation, Need::Privilege(privilege));
        (!has_all).then(|| granted.map(|(column, _)| column.clone()).collect())
    }

    /// Whether `who` can name the relation and read all of it, so that nothing about it is a secret.
    pub fn is_open_to(&self, who: &Principal, relation: &RelationEntry) -> bool {
        self.allows(who, relation, Need::Privilege(Privilege::Select))
            && !relation.has_policies_for(who)
            && self.authorize_schema(who, self.schema_of(relation), Privilege::Usage).is_ok()
    }

    /// For every listing: the relations that `who` may drop, or on which they have any privilege.
    pub fn visible(&self, who: &Principal) -> impl Iterator<Item = &RelationEntry> {
        self.relations().filter(|relation| {
            let needs = Privilege::OF_RELATIONS.iter().map(|it| Need::OnSomeColumn(*it));
            who.reaches(self.schema_of(relation))
                && !relation.is_hidden()
                && needs.chain([Need::Dropping]).any(|need| self.allows(who, relation, need))
        })
    }

    /// Those that `who` owns, has a privilege on, or sees a relation in.
    pub fn visible_schemas(&self, who: &Principal) -> impl Iterator<Item = &SchemaEntry> {
        let filled = std::collections::BTreeSet::from_iter(self.visible(who).map(|it| it.schema));
        self.schemas().filter(move |schema| {
            let has = |it: &Privilege| self.authorize_schema(who, schema, *it).is_ok();
            let is_own = who.reaches(schema) && who.acts_for(schema.owner);
            is_own || filled.contains(&schema.id) || Privilege::OF_SCHEMAS.iter().any(has)
        })
    }
}

pub(super) fn denied(message: String) -> Error {
    Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

/// `in_grant` is how `GRANT` names the `object`.
fn lacks(who: &Principal, privilege: Privilege, object: &str, in_grant: &str) -> Error {
    denied(format!("permission denied for {object}")).with_hint(format!(
        "Its owner or an administrator can GRANT {privilege} ON {in_grant} TO {}.",
        who.name
    ))
}
