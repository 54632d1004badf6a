//! Logs who dropped or replaced a table or a view, or changed users and rights, once that has committed.

use pivotwell_catalog::LoggedChange;

/// If the commit `is_in_doubt`, each line says so.
pub(super) fn log_changes(changes: Vec<LoggedChange>, by: &str, is_in_doubt: bool) {
    let outcome = is_in_doubt.then_some("unknown");
    for change in changes {
        match change {
            LoggedChange::Access { statement, users, on } => {
                tracing::info!(by, statement, users, on, outcome, "users changed")
            }
            LoggedChange::Removal { name, is_view, is_replaced } => {
                let (tables, views) = if is_view { (None, Some(name)) } else { (Some(name), None) };
                let verb = if is_replaced { "replaced" } else { "dropped" };
                tracing::info!(by, tables, views, outcome, "{verb}");
            }
        }
    }
}
