//! The limit on the bytes in one role's stored tables. Those of administrators have none.
//!
//! A write fails as soon as its files pass the limit. Its commit checks again, since other
//! transactions may have taken the room meanwhile.

use std::collections::BTreeSet;

use pivotwell_catalog::{Actor, Catalog, Change, RelationKind, RoleId};
use pivotwell_protocol::{Bytes, Error, Result, SqlState};

use super::quotas::Quotas;

pub struct StoredLimit {
    owner: String,
    limit: Bytes,
    used: Bytes,
}

/// Those that take a `catalog` may wait for it.
impl StoredLimit {
    /// Of whoever owns the table that `author` changes, or will. `None` if there is no limit.
    pub fn for_write(
        change: &Change,
        author: &Actor,
        catalog: &Catalog,
        quotas: &Quotas,
    ) -> Result<Option<Self>> {
        let directory = catalog.directory()?;
        let (owner, kind) = match directory.relation(&change.definition().full_name()) {
            Ok(existing) => (existing.owner, Some(&existing.kind)),
            Err(_) => (directory.principal(author)?.role, None),
        };
        let replaced =
            kind.filter(|_| matches!(change, Change::Create { .. } | Change::Refill { .. }));
        Self::of(owner, replaced, catalog, quotas)
    }

    /// Fails if the transaction of this `catalog` would take any owner past their limit, by rows or by
    /// handing them a table. An administrator may hand over any.
    pub fn check_commit(is_admin: bool, catalog: &Catalog, quotas: &Quotas) -> Result<()> {
        let (directory, before, written) =
            (catalog.directory()?, catalog.outside().directory()?, catalog.written());
        let grown = directory.relations().filter(|it| {
            let RelationKind::Table(id) = it.kind else { return false };
            written.get(&id).is_some_and(|it| !it.files.is_empty() || it.undropped.is_some())
                || !is_admin && before.owner_of(it.id).is_some_and(|owner| owner != it.owner)
        });
        let mut owners = BTreeSet::from_iter(grown.map(|it| it.owner));
        owners.retain(|it| !directory.principal_of(*it).is_admin);
        for owner in owners {
            catalog.refresh()?;
            Self::of(owner, None, catalog, quotas)?.map_or(Ok(()), |it| it.check(Bytes(0)))?;
        }
        Ok(())
    }

    pub fn of(
        owner: RoleId,
        left_out: Option<&RelationKind>,
        catalog: &Catalog,
        quotas: &Quotas,
    ) -> Result<Option<Self>> {
        let directory = catalog.directory()?;
        let who = directory.principal_of(owner);
        if who.is_admin {
            return Ok(None);
        }
        let owned =
            directory.relations().filter(|it| it.owner == owner && Some(&it.kind) != left_out);
        let ids = owned
            .filter_map(|it| if let RelationKind::Table(id) = it.kind { Some(id) } else { None });
        let used = catalog.stored_bytes(ids)?;
        Ok(Some(Self { limit: quotas.limits(&who.name).stored, owner: who.name, used }))
    }

    pub fn room(&self) -> Bytes {
        Bytes(self.limit.0.saturating_sub(self.used.0))
    }

    /// Fails unless there is room for so many `more`.
    pub fn check(&self, more: Bytes) -> Result<()> {
        let Self { owner, limit, used } = self;
        if *used + more <= *limit {
            return Ok(());
        }
        let message = format!("the tables of role \"{owner}\" would take more than {limit}");
        Err(Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message).with_hint(
            "Drop some, or have an administrator ALTER USER … SET pivotwell.max_stored.",
        ))
    }
}
