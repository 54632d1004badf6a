//! What still runs while the catalog may be old: only what an administrator needs to mend that.

use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast;
use pivotwell_catalog::Catalog;
use pivotwell_dialect::to_error;
use pivotwell_protocol::Result;

use super::statement::{Command, Place};
use super::{Session, Statement};

/// The system tables that show the nodes as they are now.
const OF_THE_NODES: [&str; 2] = ["system.workers", "system.coordinators"];

impl Session {
    /// Fails if `statement` would rest on a catalog that is not known to be the latest.
    pub(super) async fn await_catalog(&self, statement: &Statement) -> Result<()> {
        use Command::*;
        let storage = &self.engine.storage;
        let is_exempt = match statement.command {
            _ if storage.believes_catalog() => true,
            Set { .. } | ResetAll | Show(_) | Transaction(_) | Nothing(_) | Maintenance(_) => true,
            Fetch { .. } | Close(_) | Deallocate(_) | DiscardAll | Cancel(_) => true,
            Query(_) | Define if self.identity.admin => {
                let (catalog, statement) = (self.engine.catalog().clone(), statement.clone());
                let asking =
                    async move { Ok(takes_nothing_from(&catalog, &statement) == Ok(true)) };
                self.off_thread(asking).await?
            }
            _ => false,
        };
        if is_exempt { Ok(()) } else { self.interrupt.guard(storage.await_catalog()).await }
    }
}

fn takes_nothing_from(catalog: &Catalog, statement: &Statement) -> Result<bool> {
    // With no tables at all, a statement that names one ends in an error by itself.
    let is_empty = catalog.tables().is_empty() && catalog.views()?.is_empty();
    Ok(match statement.place() {
        Some(Place::Coordinator) => {
            let (named, _) =
                resolve_table_references(&statement.syntax()?, true).map_err(to_error)?;
            named.iter().all(|name| OF_THE_NODES.contains(&&*name.to_string()))
        }
        Some(Place::Cluster) => is_empty,
        None => {
            is_empty
                && matches!(statement.syntax()?,
            Parsed::Statement(it) if matches!(*it, ast::Statement::Drop { if_exists: false, .. }))
        }
    })
}
