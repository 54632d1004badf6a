//! The rights on which a query was planned, so that they can be checked again when it is resumed.

use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Actor, Directory, Need, Privilege, RelationId, RoleId};

/// A query reads a table or a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsedRight {
    /// The owner of the view that names it. `None` if the query itself does.
    pub through: Option<RoleId>,
    pub relation: RelationId,
    /// The only columns that could be read then. `None` stands for all.
    pub columns: Option<Vec<String>>,
    /// Those of the table, if they bound the reader then.
    pub policies: Option<super::RowSecurity>,
}

impl Directory {
    /// Fails unless `actor` still has all these rights. A relation that is gone, or has yet to be committed,
    /// is passed over. The error names none, since a view may hide it.
    pub fn check_still_held(&self, actor: &Actor, rights: &[UsedRight]) -> Result<()> {
        let reader = self.principal(&Actor { has_temporary_relations: false, ..actor.clone() })?;
        let is_held = |UsedRight { through, relation, columns, policies }: &UsedRight| {
            let Some(relation) = self.relations.get(relation) else { return true };
            let owner = through.map(|role| self.principal_beside(&reader, role));
            let who = owner.as_ref().unwrap_or(&reader);
            let has_columns = |now: Vec<String>| {
                columns.as_ref().is_some_and(|then| then.iter().all(|it| now.contains(it)))
            };
            let schema = || self.authorize_schema(who, self.schema_of(relation), Privilege::Usage);
            self.allows(who, relation, Need::OnSomeColumn(Privilege::Select))
                && self.granted_columns(who, relation, Privilege::Select).is_none_or(has_columns)
                && (!relation.has_policies_for(who)
                    || policies.as_ref() == Some(&relation.row_security))
                && (through.is_some() || schema().is_ok())
        };
        if rights.iter().all(is_held) {
            return Ok(());
        }
        let message = "permission denied: the query's user may no longer read all that it reads";
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }
}
