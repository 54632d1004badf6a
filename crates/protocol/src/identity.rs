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
}

impl Identity {
    /// An administrator with no account: the cluster itself, or anyone before a user is created.
    pub fn trusted(name: impl Into<String>) -> Self {
        Self { name: name.into(), admin: true, account: None }
    }

    /// `deed` completes "only an administrator may".
    pub fn require_admin(&self, deed: &str) -> Result<()> {
        let message = || format!("permission denied: only an administrator may {deed}");
        self.admin.then_some(()).ok_or_else(|| {
            Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message())
                .with_detail(format!("You are logged in as \"{}\".", self.name))
        })
    }

    /// Whether a query of `owner`'s may be seen and cancelled.
    pub fn may_see(&self, owner: &str) -> bool {
        self.admin || self.name == owner
    }
}
