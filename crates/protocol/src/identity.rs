//! Who is asking, whichever protocol they came by.

use serde::{Deserialize, Serialize};

use crate::{Error, Result, SqlState};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub name: String,
    /// An administrator may do anything. Others read what they were granted.
    pub admin: bool,
    /// The user's id in the catalog, by which each statement sees their rights as they are then.
    pub account: Option<i64>,
    pub credential: Credential,
}

/// The state of an account against which a login was checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub lock_outs: u64,
    /// These two are hashes, which only tell whether the secrets have changed since.
    pub verifier: u64,
    pub token_key: u64,
}

/// Whose a query, an answer or a session is. A later user of the same name has another account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub name: String,
    pub account: Option<i64>,
}

/// One who has no account.
impl From<&str> for Owner {
    fn from(name: &str) -> Self {
        Self { name: name.into(), account: None }
    }
}

impl From<&Identity> for Owner {
    fn from(Identity { name, account, .. }: &Identity) -> Self {
        Self { name: name.clone(), account: *account }
    }
}

impl Identity {
    /// An administrator with no account: the cluster itself, or anyone before a user is created.
    pub fn trusted(name: impl Into<String>) -> Self {
        Self { name: name.into(), admin: true, account: None, credential: Credential::default() }
    }

    /// `deed` completes "only an administrator may".
    pub fn require_admin(&self, deed: &str) -> Result<()> {
        let message = || format!("permission denied: only an administrator may {deed}");
        self.admin.then_some(()).ok_or_else(|| {
            Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message())
                .with_detail(format!("You are logged in as \"{}\".", self.name))
        })
    }

    pub fn is(&self, owner: &Owner) -> bool {
        self.name == owner.name && self.account == owner.account
    }

    /// Whether a query of `owner`'s may be seen and cancelled.
    pub fn may_see(&self, owner: &Owner) -> bool {
        self.admin || self.is(owner)
    }

    /// Whether the user who now has this name may be listed.
    pub fn may_see_user(&self, name: &str) -> bool {
        self.admin || self.name == name
    }
}
