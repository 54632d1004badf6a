//! What a user may do. Whatever is not listed here is for administrators.
//!
//! Rights are looked up for each statement, so a change to them holds for open sessions too.

use std::sync::Arc;
use std::time::Duration;

use datafusion::execution::SessionState;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast;
use pivotwell_dialect::{SCHEMA, name_with_queries_in, to_error};
use pivotwell_protocol::{Error, Identity, Result, SqlState};
use pivotwell_sql::tables::remote::RemoteTables;

use super::statement::{Command, as_statement};
use super::{Session, Statement};
use crate::clock;
use crate::driver::TIME_TO_RECORD;

const BETWEEN_TRIES: Duration = Duration::from_millis(100);

/// The table functions that read nothing.
const GENERATORS: [&str; 4] = ["generate_series", "range", "unnest", "freight"];

impl Command {
    /// Whether it changes nothing beyond its own session, and writes no file.
    pub(super) fn is_for_everyone(&self) -> bool {
        use Command::*;
        matches!(self, Query(_) | Explain { .. })
            || matches!(self, Set { .. } | ResetAll | Show(_))
            || matches!(self, Transaction(_) | Nothing(_))
            || matches!(self, Declare { .. } | Fetch { .. } | Close(_))
            || matches!(self, CopyOut { .. } | Prepare { .. } | Execute { .. })
            || matches!(self, Deallocate(_) | DiscardAll | Cancel(_))
    }
}

impl Session {
    /// Returns the user as they are now.
    pub(super) async fn authorize(&self, statement: &Statement) -> Result<Identity> {
        let identity = match statement.command {
            Command::Fetch { .. } => self.interrupt.guard(self.identity_of_a_reader()).await?,
            _ => self.engine.logins.current(&self.identity).await?,
        };
        match &statement.command {
            command if command.is_for_everyone() => {}
            Command::Users(it) if it.only_sets_password_of(&identity.name) => {}
            Command::Users(_) => identity.require_admin("change users and grants")?,
            _ => identity.require_admin("define, change or copy tables")?,
        }
        Ok(identity)
    }

    /// One who reads on from a cursor waits for the catalog as long as its query would.
    async fn identity_of_a_reader(&self) -> Result<Identity> {
        let trying = async {
            loop {
                match self.engine.logins.current(&self.identity).await {
                    Err(error) if error.is_catalog_away() => clock::sleep(BETWEEN_TRIES).await,
                    outcome => return outcome,
                }
            }
        };
        clock::timeout(TIME_TO_RECORD, trying).await.ok_or_else(|| self.engine.catalog().away())?
    }
}

/// Checks the names that `query` is written with. So a view is read with its author's rights.
pub fn check_reads(catalog: &RemoteTables, reader: &Identity, query: &ast::Query) -> Result<()> {
    if reader.admin {
        return Ok(());
    }
    let mut query = Box::new(query.clone());
    // DataFusion takes some tables for `WITH` queries of the same name, and would not list them.
    name_with_queries_in(&mut query)?;
    let (users, statement) = (catalog.users()?, as_statement(query));
    let (named, _) = resolve_table_references(&statement, true).map_err(to_error)?;
    let named = named.iter().filter(|it| it.schema().is_none_or(|schema| schema == SCHEMA));
    for name in named.map(|it| it.table()).filter(|name| !users.may_read(reader, name)) {
        if catalog.grantable()?.iter().any(|relation| relation == name) {
            let message = format!("permission denied for table {name}");
            let hint = format!("An administrator can GRANT SELECT ON {name} TO {}.", reader.name);
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint(hint));
        } else if !is_built_in(name) {
            let message = format!("relation \"{name}\" does not exist");
            return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
        }
    }
    Ok(())
}

/// For a `search_path` that leaves out `public`.
pub fn check_qualified(query: &ast::Query) -> Result<()> {
    let statement = as_statement(Box::new(query.clone()));
    let (named, _) = resolve_table_references(&statement, true).map_err(to_error)?;
    let bare = named.iter().find(|it| it.schema().is_none() && !is_built_in(it.table()));
    bare.map_or(Ok(()), |name| {
        Err(Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
            .with_hint("The schema public is not in search_path."))
    })
}

fn is_built_in(name: &str) -> bool {
    GENERATORS.contains(&name) || name.starts_with("pg_")
}

/// Tells the system tables whose rows to show, and takes away the functions that read files.
pub fn confine(mut state: SessionState, reader: &Identity) -> Result<SessionState> {
    state.config_mut().set_extension(Arc::new(reader.clone()));
    if !reader.admin {
        let names = state.table_functions().keys().filter(|name| !is_built_in(name));
        for name in names.cloned().collect::<Vec<_>>() {
            state.deregister_udtf(&name).map_err(to_error)?;
        }
    }
    Ok(state)
}
