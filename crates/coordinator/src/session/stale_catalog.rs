//! What still runs while the catalog may be old: only what an administrator needs to mend that.

use pivotwell_catalog::Catalog;
use pivotwell_dialect::{table_name, written_relations};
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::system::SYSTEM;

use super::context::Context;
use super::ddl::{Ddl, ObjectKind};
use super::statement::{Command, Place};
use super::variables::HAS_TEMPORARY;
use super::{Statement, pg_catalog};
use crate::storage::Proof;

/// The system tables that show the nodes as they are now.
const OF_THE_NODES: [&str; 2] = ["workers", "coordinators"];
/// The functions of `pg_catalog` that know nothing of tables, views or users.
const OF_THE_SESSION: [&str; 17] = [
    "current_user",
    "current_role",
    "session_user",
    "user",
    "current_catalog",
    "current_database",
    "current_schema",
    "current_schemas",
    "version",
    "current_setting",
    pg_catalog::SET_CONFIG,
    "pg_backend_pid",
    "pg_cancel_backend",
    "pg_terminate_backend",
    "pg_advisory_unlock_all",
    "pg_is_in_recovery",
    "pg_client_encoding",
];

impl Context<'_> {
    /// Fails if `statement` would rest on a catalog that is not known to be current. `None` if it
    /// rests on none.
    pub(super) async fn await_catalog(&self, statement: &Statement) -> Result<Option<Proof>> {
        let storage = &self.engine.storage;
        let may_wait = !storage.believes_catalog() || storage.renews_proofs();
        if may_wait && self.is_exempt(statement).await? {
            return Ok(None);
        }
        let proof = self.interrupt.guard(storage.await_proof()).await?;
        self.upgrade_recovered_views().await.map(|()| Some(proof))
    }

    pub(super) async fn upgrade_recovered_views(&self) -> Result<()> {
        if self.engine.view_upgrades.is_due(self.engine.catalog()) {
            let engine = self.engine.clone();
            self.off_thread(async move { engine.view_upgrades.make(engine.catalog()).await })
                .await?;
        }
        Ok(())
    }

    /// For after `statement` has read the catalog, and before its client hears the outcome.
    pub(super) async fn check_catalog(
        &self,
        statement: &Statement,
        proof: Option<Proof>,
    ) -> Result<()> {
        let storage = &self.engine.storage;
        match proof.filter(|it| !storage.still_holds(*it)) {
            Some(proof) if !self.is_exempt(statement).await? => {
                self.interrupt.guard(storage.check_proof(proof)).await
            }
            _ => Ok(()),
        }
    }

    async fn is_exempt(&self, statement: &Statement) -> Result<bool> {
        use Command::*;
        Ok(match statement.command {
            Set { .. } | ResetAll | Show(_) | Transaction(_) | Nothing(_) | Maintenance(_) => true,
            Fetch { .. } | Close(_) | Deallocate(_) | Cancel(_) | Park(_) => true,
            DiscardAll | DiscardTemporary => !self.variables.is_on(HAS_TEMPORARY),
            Query(_) | Ddl(_) if self.identity.admin => {
                let (catalog, statement) = (self.engine.catalog().clone(), statement.clone());
                let asking =
                    async move { Ok(takes_nothing_from(&catalog, &statement) == Ok(true)) };
                self.off_thread(asking).await?
            }
            _ => false,
        })
    }
}

fn takes_nothing_from(catalog: &Catalog, statement: &Statement) -> Result<bool> {
    // In a new catalog, a statement that names a table ends in an error by itself. A catalog that has
    // gone back must not say that the table does not exist.
    let is_new =
        || Ok::<_, Error>(catalog.epochs()?.last_commit().is_none() && !catalog.has_moved()?);
    let is_empty = catalog.tables().is_empty() && catalog.views()?.is_empty() && is_new()?;
    Ok(match statement.place() {
        Some(Place::Coordinator) => {
            let shows_nodes = |(schema, name): (Option<String>, String)| {
                schema.as_deref() == Some(SYSTEM) && OF_THE_NODES.contains(&&*name)
            };
            let mut called = pg_catalog::Named::default();
            pg_catalog::rewrite(&mut *statement.query()?, &mut called);
            written_relations(statement.query()?)
                .iter()
                .all(|it| table_name(it).is_some_and(shows_nodes))
                && (is_empty || called.function_names().all(|it| OF_THE_SESSION.contains(&it)))
        }
        Some(Place::Cluster) => is_empty,
        None => {
            is_empty
                && matches!(&statement.command, Command::Ddl(ddl)
                    if matches!(&**ddl, Ddl::Drop(it) if it.kind == ObjectKind::Table && !it.if_exists))
        }
    })
}
