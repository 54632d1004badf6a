//! The grants on one object. As in PostgreSQL, each remembers who made it: only that grantor takes it
//! back, and it depends on the grantor's own grant option.

use std::collections::BTreeSet;

use derive_more::{Display, FromStr};
use serde::{Deserialize, Serialize};

use super::RoleId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(Display, FromStr, Serialize, Deserialize)]
#[display(rename_all = "UPPERCASE")]
pub enum Privilege {
    Insert,
    Select,
    Update,
    Delete,
    Truncate,
    References,
    Trigger,
    Usage,
    Create,
    Temporary,
    Connect,
    /// Of a group.
    Member,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    pub grantee: RoleId,
    pub privilege: Privilege,
    pub grantor: RoleId,
    /// `WITH GRANT OPTION`.
    pub is_grantable: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl(BTreeSet<Grant>);

impl Privilege {
    pub const OF_RELATIONS: &[Self] = &[
        Self::Insert,
        Self::Select,
        Self::Update,
        Self::Delete,
        Self::Truncate,
        Self::References,
        Self::Trigger,
    ];
    pub const OF_COLUMNS: &[Self] = &[Self::Insert, Self::Select, Self::Update, Self::References];
    pub const OF_SCHEMAS: &[Self] = &[Self::Usage, Self::Create];
    pub const OF_DATABASE: &[Self] = &[Self::Create, Self::Temporary, Self::Connect];
}

impl Acl {
    /// What a new object has. Its owner can revoke these from themselves, and grant them again.
    pub fn of_owner(owner: RoleId, privileges: &[Privilege]) -> Self {
        let grant =
            |&privilege| Grant { grantee: owner, privilege, grantor: owner, is_grantable: false };
        Self(privileges.iter().map(grant).collect())
    }

    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.0.iter()
    }

    /// The grants to any of the `roles`.
    pub(super) fn to(&self, roles: &[RoleId]) -> impl Iterator<Item = &Grant> {
        roles.iter().flat_map(|&grantee| {
            let (privilege, grantor) = (Privilege::Insert, RoleId(i64::MIN));
            let least = Grant { grantee, privilege, grantor, is_grantable: false };
            self.0.range(least..).take_while(move |it| it.grantee == grantee)
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An earlier grant option stays.
    pub(super) fn add(&mut self, grant: Grant) {
        let was_grantable = self.remove(grant) == Some(true);
        self.0.insert(Grant { is_grantable: grant.is_grantable || was_grantable, ..grant });
    }

    pub(super) fn with(mut self, other: &Self) -> Self {
        other.grants().for_each(|grant| self.add(*grant));
        self
    }

    /// Removes it with or without its grant option. If it was there, says whether it had that.
    pub(super) fn remove(&mut self, grant: Grant) -> Option<bool> {
        [false, true]
            .into_iter()
            .find(|&is_grantable| self.0.remove(&Grant { is_grantable, ..grant }))
    }

    pub(super) fn hand_over(&mut self, from: RoleId, to: RoleId) {
        let new = |role| if role == from { to } else { role };
        for grant in std::mem::take(&mut self.0) {
            self.add(Grant { grantee: new(grant.grantee), grantor: new(grant.grantor), ..grant });
        }
    }
}
