//! Who may run each kind of statement. Rights on single relations are the directory's business.
//!
//! Rights are looked up for each statement, so a change to them holds for open sessions too.

use std::time::Duration;

use pivotwell_catalog::Actor;
use pivotwell_protocol::{Identity, Result};

use super::context::Context;
use super::statement::Command;
use super::statement::copy_files::LoadSource;
use super::{Engine, Statement};
use crate::clock;

const BETWEEN_TRIES: Duration = Duration::from_millis(100);

/// Who may run a statement.
#[derive(PartialEq)]
enum Audience {
    /// It changes nothing beyond its own session. The resolver checks what it reads.
    Everyone,
    /// The catalog checks each of its changes against owners and grants.
    ByRights,
    /// With the words that complete "only an administrator may".
    Administrators(&'static str),
}

impl Command {
    /// It has no wildcard, so a new statement must say who may run it.
    fn audience(&self) -> Audience {
        use Command::*;
        match self {
            Query(_)
            | Explain { .. }
            | Describe(_)
            | CopyOut { .. }
            | Declare { .. }
            | Fetch { .. }
            | Close(_)
            | Prepare { .. }
            | Execute { .. }
            | Deallocate(_)
            | Set { .. }
            | ResetAll
            | Show(_)
            // It checks for itself, and is no write.
            | ShowBackups(_)
            | Transaction(_)
            | DiscardAll
            | DiscardTemporary
            | Cancel(_)
            | Park(_)
            | Resume(_)
            | Nothing(_) => Audience::Everyone,
            Write { .. }
            | CreateView(_)
            | CreateMaterialized(_)
            | Fill(_)
            | Ddl(_)
            | Policy(_)
            | AlterColumns
            | DropColumns { .. }
            | Restore(_)
            | SetStatistics
            | Analyze
            | Vacuum(_) => Audience::ByRights,
            Load(load) if !matches!(load.source, LoadSource::Location(_)) => Audience::ByRights,
            Attach(_) => Audience::Administrators("attach or refresh a catalog"),
            CreateExternal => Audience::Administrators("create an external table"),
            Export(_) | Load(_) => Audience::Administrators("copy to or from the servers' files"),
            Backup { .. } | RestoreBackup(_) => Audience::Administrators("make or read backups"),
            Maintenance(_) => Audience::Administrators("maintain the cluster"),
        }
    }

    /// The words that complete "only an administrator may", if that holds for it.
    pub(super) fn administrators_deed(&self) -> Option<&'static str> {
        if let Audience::Administrators(deed) = self.audience() { Some(deed) } else { None }
    }

    /// Whether it changes nothing beyond its own session, and writes no file.
    pub(super) fn is_for_everyone(&self) -> bool {
        self.audience() == Audience::Everyone
    }
}

impl Context<'_> {
    /// Returns the user as they are now.
    pub(super) async fn authorize(&self, statement: &Statement) -> Result<Identity> {
        let identity = match statement.command {
            Command::Fetch { .. } => self.interrupt.guard(self.identity_of_a_reader()).await?,
            _ => self.engine.logins.current(self.identity).await?,
        };
        if let Some(deed) = statement.command.administrators_deed() {
            match self.actor() {
                Actor { role: None, .. } => identity.require_admin(deed)?,
                actor => self.principal(actor).await?.require_admin(deed)?,
            }
        }
        Ok(identity)
    }

    /// One who reads on from a cursor waits for the catalog as long as its query would.
    async fn identity_of_a_reader(&self) -> Result<Identity> {
        let trying = async {
            loop {
                match self.engine.logins.current(self.identity).await {
                    Err(error) if error.is_catalog_away() => clock::sleep(BETWEEN_TRIES).await,
                    outcome => return outcome,
                }
            }
        };
        clock::timeout(self.engine.driver.catalog_wait, trying)
            .await
            .ok_or_else(|| self.engine.catalog().away())?
    }
}

impl Engine {
    /// For the last moment before a `deed` that no commit checks. It goes by what has committed.
    pub(super) async fn require_admin(&self, actor: &Actor, deed: &str) -> Result<()> {
        let identity = self.logins.current(&actor.identity).await?;
        if actor.role.is_none() {
            return identity.require_admin(deed);
        }
        let (catalog, actor) = (self.catalog().clone(), actor.clone());
        let asking =
            async move { catalog.refresh().and_then(|()| catalog.directory()?.principal(&actor)) };
        self.threads.run(asking).await?.require_admin(deed)
    }
}
