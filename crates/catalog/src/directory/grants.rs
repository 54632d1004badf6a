//! `GRANT` and `REVOKE`, on every kind of object, by PostgreSQL's rules.
//!
//! An administrator grants in the owner's name. Anyone else grants in the name of the nearest of their
//! roles that has the most of the grant options, and only those privileges.

use std::sync::Arc;

use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::rights::denied;
use super::{Acl, Directory, Grant, Object, Principal, Privilege, RelationKind, RoleId};
use crate::PUBLIC;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GrantChange {
    pub action: GrantAction,
    /// On the whole object.
    pub privileges: Vec<Privilege>,
    pub on_columns: Vec<(String, Vec<Privilege>)>,
    pub grantees: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum GrantAction {
    Grant { with_option: bool },
    Revoke { only_option: bool, cascade: bool },
}

/// A list of grants that is being changed.
struct Target<'a> {
    acl: &'a mut Acl,
    /// The grants on the table, if `acl` is that of a column. They give grant options too.
    around: &'a Acl,
    owner: RoleId,
    /// The privileges that this kind of object has.
    valid: &'a [Privilege],
    /// For messages.
    object: &'a Object,
}

impl Directory {
    /// Returns a warning if `who` could grant or revoke only some of the privileges.
    pub(super) fn grant(
        &mut self,
        who: &Principal,
        object: &Object,
        change: &GrantChange,
    ) -> Result<Option<Error>> {
        let grantee = |name: &String| match &**name {
            PUBLIC if !matches!(object, Object::Role(_)) => Ok(RoleId::PUBLIC),
            name => self.role_id(name),
        };
        let grantees = change.grantees.iter().map(grantee).collect::<Result<Vec<_>>>()?;
        if change.action == (GrantAction::Grant { with_option: true })
            && grantees.contains(&RoleId::PUBLIC)
        {
            let message = "grant options can only be granted to roles";
            return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        let (nothing, mut is_whole) = (Acl::default(), true);
        let mut apply = |acl: &mut Acl, around: &Acl, owner, valid, privileges: &[Privilege]| {
            let target = Target { acl, around, owner, valid, object };
            self.change_acl(who, target, privileges, &grantees, change.action)
                .map(|all| is_whole &= all)
        };
        let privileges = &change.privileges;
        match object {
            Object::Database => {
                let mut acl = self.database.clone();
                apply(&mut acl, &nothing, RoleId::CLUSTER, Privilege::OF_DATABASE, privileges)?;
                if !acl.to(&[RoleId::PUBLIC]).any(|it| it.privilege == Privilege::Connect) {
                    return Err(Error::unsupported("revoking CONNECT from PUBLIC")
                        .with_hint("To keep a user out, use ALTER USER … NOLOGIN."));
                }
                self.database = acl;
            }
            Object::Schema(name) => {
                let mut schema = self.lasting_schema(who, name)?.clone();
                apply(&mut schema.acl, &nothing, schema.owner, Privilege::OF_SCHEMAS, privileges)?;
                self.schemas.insert(schema.id, schema);
            }
            Object::Relation(name) => {
                let mut entry = self.relation(name)?.clone();
                if matches!(entry.kind, RelationKind::Index(_)) {
                    return Err(Error::new(
                        SqlState::WRONG_OBJECT_TYPE,
                        format!("\"{name}\" is an index"),
                    ));
                }
                let (before, mut on_columns) = (entry.acl.clone(), change.on_columns.clone());
                apply(&mut entry.acl, &nothing, entry.owner, Privilege::OF_RELATIONS, privileges)?;
                // Revoking a privilege on a table revokes it on each column too.
                if matches!(change.action, GrantAction::Revoke { .. }) {
                    let mut implied = privileges.clone();
                    implied.retain(|it| Privilege::OF_COLUMNS.contains(it));
                    on_columns
                        .extend(entry.column_acls.keys().map(|it| (it.clone(), implied.clone())));
                }
                for (column, privileges) in on_columns {
                    let acl = entry.column_acls.entry(column).or_default();
                    apply(acl, &before, entry.owner, Privilege::OF_COLUMNS, &privileges)?;
                }
                entry.column_acls.retain(|_, acl| !acl.is_empty());
                self.relations.insert(entry.id, Arc::new(entry));
            }
            Object::Role(name) => {
                let group = self.role_id(name)?;
                let mut members = self.roles.get(&group).cloned().unwrap_or_default().members;
                self.check_membership(who, group, &members, &grantees, change.action)?;
                apply(&mut members, &nothing, RoleId::CLUSTER, &[Privilege::Member], privileges)?;
                self.roles.entry(group).or_default().members = members;
            }
            Object::FutureRelations { creator, schema: None } => {
                let creator = self.creator(who, creator)?;
                let mut acl = self.first_acl(creator);
                apply(&mut acl, &nothing, creator, Privilege::OF_RELATIONS, privileges)?;
                self.roles.entry(creator).or_default().defaults = Some(acl);
            }
            Object::FutureRelations { creator, schema: Some(schema) } => {
                let creator = self.creator(who, creator)?;
                let mut schema = self.lasting_schema(who, schema)?.clone();
                let acl = schema.defaults.entry(creator).or_default();
                apply(acl, &nothing, creator, Privilege::OF_RELATIONS, privileges)?;
                self.schemas.insert(schema.id, schema);
            }
        }
        let verb =
            if matches!(change.action, GrantAction::Grant { .. }) { "granted" } else { "revoked" };
        let message = || format!("not all privileges were {verb} for {object}");
        Ok((!is_whole).then(|| {
            Error::new(SqlState::WARNING, message()).with_hint("That needs the grant option.")
        }))
    }

    fn creator(&self, who: &Principal, named: &Option<String>) -> Result<RoleId> {
        named.as_ref().map_or(Ok(who.role), |name| self.assumable_role(who, name))
    }

    /// The grants on a new relation of this `owner`, besides those that its schema adds.
    pub(super) fn first_acl(&self, owner: RoleId) -> Acl {
        let defaults = self.roles.get(&owner).and_then(|it| it.defaults.clone());
        defaults.unwrap_or_else(|| Acl::of_owner(owner, Privilege::OF_RELATIONS))
    }

    fn check_membership(
        &self,
        who: &Principal,
        group: RoleId,
        members: &Acl,
        grantees: &[RoleId],
        action: GrantAction,
    ) -> Result<()> {
        let name = self.role_name(group);
        if self.principal_of(group).is_admin {
            who.require_admin("change the members of an administrator's role")?;
        }
        if !who.may_grant(members, RoleId::CLUSTER, Privilege::Member) {
            return Err(denied(format!("permission denied to change the members of \"{name}\""))
                .with_hint("That needs an administrator, or a member WITH ADMIN OPTION."));
        }
        let above = self.groups_of(group);
        match grantees.iter().find(|it| above.contains(it)) {
            Some(member) if matches!(action, GrantAction::Grant { .. }) => {
                let message =
                    format!("role \"{name}\" is a member of role \"{}\"", self.role_name(*member));
                Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message))
            }
            _ => Ok(()),
        }
    }

    /// Says whether `who` had the grant option for all of the `privileges`.
    fn change_acl(
        &self,
        who: &Principal,
        target: Target,
        privileges: &[Privilege],
        grantees: &[RoleId],
        action: GrantAction,
    ) -> Result<bool> {
        let Target { acl, around, owner, valid, object } = target;
        if let Some(invalid) = privileges.iter().find(|it| !valid.contains(it)) {
            let message = format!("invalid privilege type {invalid} for {object}");
            return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message));
        }
        if privileges.is_empty() {
            return Ok(true);
        }
        let held = acl.clone().with(around);
        let (grantor, allowed) = match object {
            // `who` has been checked already. Any of a group's administrators can remove any member.
            Object::FutureRelations { .. } | Object::Role(_) => (owner, privileges.to_vec()),
            _ => best_grantor(who, &held, owner, privileges),
        };
        if allowed.is_empty() && !valid.iter().any(|it| who.has(&held, *it)) {
            return Err(denied(format!("permission denied for {object}")));
        }
        for (&grantee, &privilege) in itertools::iproduct!(grantees, &allowed) {
            let grant = Grant { grantee, privilege, grantor, is_grantable: false };
            match action {
                GrantAction::Grant { with_option: false } => acl.add(grant),
                GrantAction::Grant { with_option: true } => {
                    self.check_option_grant(acl, owner, grant)?;
                    acl.add(Grant { is_grantable: true, ..grant });
                }
                GrantAction::Revoke { only_option, cascade } => {
                    let was_there = self.revoke(acl, owner, grant, cascade)?;
                    if was_there && only_option {
                        acl.add(grant);
                    }
                }
            }
        }
        Ok(allowed.len() == privileges.len())
    }

    /// Grant options that rest on each other in a circle could never be revoked.
    fn check_option_grant(&self, acl: &Acl, owner: RoleId, grant: Grant) -> Result<()> {
        let mut without = acl.clone();
        for held in acl.to(&[grant.grantee]) {
            self.revoke(&mut without, owner, *held, true)?;
        }
        if self.has_option(&without, owner, grant.grantor, grant.privilege) {
            return Ok(());
        }
        let message = "grant options cannot be granted back to your own grantor";
        Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message))
    }

    fn has_option(&self, acl: &Acl, owner: RoleId, role: RoleId, privilege: Privilege) -> bool {
        let roles = self.groups_of(role);
        roles.contains(&owner)
            || acl.to(&roles).any(|it| it.privilege == privilege && it.is_grantable)
    }

    /// Removes the grant, and with `cascade` those that rest on it. Says whether it was there.
    fn revoke(&self, acl: &mut Acl, owner: RoleId, grant: Grant, cascade: bool) -> Result<bool> {
        let (was_grantable, Grant { grantee, privilege, .. }) = (acl.remove(grant), grant);
        if was_grantable == Some(true) && !self.has_option(acl, owner, grantee, privilege) {
            let passed_on =
                acl.grants().filter(|it| it.grantor == grantee && it.privilege == privilege);
            for dependent in Vec::from_iter(passed_on.copied()) {
                if !cascade {
                    return Err(Error::new(
                        SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                        "dependent privileges exist",
                    )
                    .with_hint("Use CASCADE to revoke them too."));
                }
                self.revoke(acl, owner, dependent, true)?;
            }
        }
        Ok(was_grantable.is_some())
    }

    /// As if `who` ran `REVOKE ALL … CASCADE` on each object of others on which `role` has a grant.
    /// It also loses the grants on future tables.
    pub(super) fn revoke_all_from(&mut self, who: &Principal, role: RoleId) -> Result<()> {
        let names_it = |acl: &Acl| acl.grants().any(|it| it.grantee == role || it.grantor == role);
        let database =
            names_it(&self.database).then_some((Object::Database, Privilege::OF_DATABASE));
        let schemas = self.schemas().filter(|it| names_it(&it.acl));
        let schemas = schemas.map(|it| (Object::Schema(it.name.clone()), Privilege::OF_SCHEMAS));
        let lasting = self.relations().filter(|it| !super::is_temporary(&self.schema_of(it).name));
        let relations = lasting.filter(|it| it.column_acls.values().chain([&it.acl]).any(names_it));
        let relations =
            relations.map(|it| (Object::Relation(self.name_of(it)), Privilege::OF_RELATIONS));
        for (object, all) in Vec::from_iter(database.into_iter().chain(schemas).chain(relations)) {
            let change = GrantChange {
                action: GrantAction::Revoke { only_option: false, cascade: true },
                privileges: all.to_vec(),
                on_columns: Vec::new(),
                grantees: vec![self.role_name(role).into()],
            };
            self.grant(who, &object, &change)?;
        }
        let in_schemas = self.schemas.values_mut().flat_map(|it| it.defaults.values_mut());
        for defaults in self.roles.values_mut().flat_map(|it| &mut it.defaults).chain(in_schemas) {
            for grant in Vec::from_iter(defaults.to(&[role]).copied()) {
                defaults.remove(grant);
            }
        }
        Ok(())
    }

    /// Removes each grant that `is_revoked`, with those that rest on it.
    pub(super) fn revoke_everywhere(&mut self, is_revoked: impl Fn(&Grant) -> bool) -> Result<()> {
        let before = self.clone();
        let sweep = |acl: &mut Acl, owner| {
            let revoked = Vec::from_iter(acl.grants().copied().filter(|it| is_revoked(it)));
            revoked.into_iter().try_for_each(|it| before.revoke(acl, owner, it, true).map(drop))
        };
        sweep(&mut self.database, RoleId::CLUSTER)?;
        for schema in self.schemas.values_mut() {
            sweep(&mut schema.acl, schema.owner)?;
            schema.defaults.iter_mut().try_for_each(|(creator, acl)| sweep(acl, *creator))?;
        }
        for entry in self.relations.values_mut().map(Arc::make_mut) {
            let mut acls = entry.column_acls.values_mut().chain([&mut entry.acl]);
            acls.try_for_each(|acl| sweep(acl, entry.owner))?;
        }
        for (id, role) in &mut self.roles {
            sweep(&mut role.members, RoleId::CLUSTER)?;
            role.defaults.iter_mut().try_for_each(|acl| sweep(acl, *id))?;
        }
        Ok(())
    }
}

/// The role in whose name `who` grants, and those of the `privileges` that it may grant.
fn best_grantor(
    who: &Principal,
    acl: &Acl,
    owner: RoleId,
    privileges: &[Privilege],
) -> (RoleId, Vec<Privilege>) {
    let roles = if who.is_admin { &[owner][..] } else { &who.roles };
    let candidates = roles.iter().map(|&role| {
        let may_grant = |privilege: &Privilege| {
            role == owner || acl.to(&[role]).any(|it| it.privilege == *privilege && it.is_grantable)
        };
        (role, Vec::from_iter(privileges.iter().copied().filter(may_grant)))
    });
    // Of several that are as good, `max_by_key` takes the last.
    candidates.rev().max_by_key(|(_, allowed)| allowed.len()).unwrap_or((who.role, Vec::new()))
}
