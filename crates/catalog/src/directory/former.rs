//! What the directory had of a table that was dropped or replaced, and how that is put back.

use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use super::rights::denied;
use super::{
    Directory, Principal, QualifiedName, RelationEntry, RelationId, RelationKind, RoleId,
    WrittenName,
};

/// It is stored as JSON, like the directory's own records.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormerEntry {
    schema: String,
    table: RelationEntry,
    indexes: Vec<RelationEntry>,
}

impl FormerEntry {
    pub fn relation(&self) -> RelationId {
        self.table.id
    }
}

impl Directory {
    pub(crate) fn former_entry(&self, table: &RelationEntry) -> FormerEntry {
        let indexes = self.indexes_of(table.id).map(|(it, _)| it.clone()).collect();
        FormerEntry { schema: self.schema_of(table).name.clone(), table: table.clone(), indexes }
    }

    /// A replaced table has the owner and the grants that its relation has today.
    fn rights_now<'a>(&'a self, former: &'a FormerEntry) -> &'a RelationEntry {
        self.relations.get(&former.table.id).map_or(&former.table, |it| it)
    }

    /// The table of a role that is gone is the cluster's.
    pub(crate) fn owner_now(&self, former: &FormerEntry) -> RoleId {
        Some(self.rights_now(former).owner)
            .filter(|it| self.has_role(*it))
            .unwrap_or(RoleId::CLUSTER)
    }

    fn has_role(&self, role: RoleId) -> bool {
        [RoleId::PUBLIC, RoleId::CLUSTER].contains(&role) || self.users.by_id(role.0).is_some()
    }

    /// Its schema may have been renamed, or dropped and made again.
    pub(crate) fn name_now(&self, former: &FormerEntry) -> QualifiedName {
        let schema = self.schemas.get(&former.table.schema).map_or(&former.schema, |it| &it.name);
        QualifiedName::new(schema, &former.table.name)
    }

    /// How many schemas `who` would search for the `written` name before they came to `full`.
    pub(crate) fn rank_in_path(
        &self,
        who: &Principal,
        written: &WrittenName,
        full: &QualifiedName,
    ) -> Option<usize> {
        (written.name == full.name).then_some(())?;
        match &written.schema {
            Some(schema) => (*schema == full.schema).then_some(0),
            None => self.search_path(who).position(|it| it.name == full.schema),
        }
    }

    /// The relation gets its id again, and so its earlier versions, unless it still has another table.
    pub(crate) fn undrop(
        &mut self,
        who: &Principal,
        name: &QualifiedName,
        former: &FormerEntry,
        table: i64,
    ) -> Result<()> {
        let (owner, rights) = (self.owner_now(former), self.rights_now(former).clone());
        if !who.acts_for(owner) {
            return Err(denied(format!("must be owner of table {name}")));
        }
        self.check_creation(who, name, "table", false).map_err(|error| {
            match self.relation(name) {
                Ok(_) if error.state == pivotwell_protocol::SqlState::DUPLICATE_TABLE => {
                    error.with_hint("Rename that first, or use RESTORE TABLE … TO TIMESTAMP.")
                }
                _ => error,
            }
        })?;
        let (schema, fresh) = (self.schema(&name.schema)?.id, RelationId(self.advance()));
        let id =
            if self.relations.contains_key(&former.table.id) { fresh } else { former.table.id };
        let (acl, mut column_acls) = (rights.acl, rights.column_acls);
        // Today's grants are on the columns of its replacement, whatever their names.
        if id != former.table.id {
            column_acls.clear();
        }
        let (kind, name) = (RelationKind::Table(table), name.name.clone());
        self.add_relation(RelationEntry {
            id,
            schema,
            name,
            kind,
            owner: rights.owner,
            acl,
            column_acls,
            // The query of a materialized view has gone with it.
            companion: None,
            row_security: rights.row_security,
            ..former.table.clone()
        });
        for mut entry in former.indexes.iter().cloned() {
            if let RelationKind::Index(index) = &mut entry.kind
                && self.relation_in(schema, &entry.name).is_none()
            {
                index.table = id;
                let id = RelationId(self.advance());
                self.add_relation(RelationEntry { id, schema, owner: rights.owner, ..entry });
            }
        }
        self.hand_over(id, owner);
        let roles = Self { users: self.users.clone(), ..Self::default() };
        self.revoke_everywhere(|it| !roles.has_role(it.grantee) || !roles.has_role(it.grantor))?;
        self.bind_waiting_views(who, id);
        Ok(())
    }
}
