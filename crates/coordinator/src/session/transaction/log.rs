//! Logs who dropped or replaced a table or a view, or changed users and rights, once that has committed.

use pivotwell_catalog::{Catalog, Readable, Removal, UserChange};

use crate::session::users::tag_of;

pub(super) struct LoggedChanges {
    removals: Vec<Removal>,
    users: Vec<UserChange>,
}

impl LoggedChanges {
    /// Of a transaction that is about to commit.
    pub fn of(catalog: &Catalog) -> Self {
        Self { removals: catalog.removals(), users: catalog.user_changes() }
    }

    /// If the commit `is_in_doubt`, each line says so.
    pub fn write(self, by: &str, is_in_doubt: bool) {
        let outcome = is_in_doubt.then_some("unknown");
        for change in &self.users {
            let (users, on) = subjects(change);
            tracing::info!(by, statement = tag_of(change), users, on, outcome, "users changed");
        }
        for Removal { name, is_view, is_replaced } in self.removals {
            let (tables, views) = if is_view { (None, Some(name)) } else { (Some(name), None) };
            let verb = if is_replaced { "replaced" } else { "dropped" };
            tracing::info!(by, tables, views, outcome, "{verb}");
        }
    }
}

/// The users that it changes, and what it grants or revokes.
fn subjects(change: &UserChange) -> (String, Option<String>) {
    match change {
        UserChange::Grant { what, to: users } | UserChange::Revoke { what, from: users } => {
            let on = match what {
                Readable::Relations(names) => names.join(", "),
                Readable::Everything => "ALL".to_owned(),
            };
            (users.join(", "), Some(on))
        }
        UserChange::Create { name, .. }
        | UserChange::Alter { name, .. }
        | UserChange::EndToken { name, .. } => (name.clone(), None),
        UserChange::Set { user, .. } => (user.clone().unwrap_or("ALL".into()), None),
        UserChange::Drop { names, .. } => (names.join(", "), None),
    }
}
