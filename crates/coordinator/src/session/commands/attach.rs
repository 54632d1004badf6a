//! Runs `ATTACH` and `REFRESH CATALOG`, and refreshes attached catalogs in the background.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pivotwell_catalog::{AttachedCatalog, DirectoryChange};
use pivotwell_dialect::quote_identifier;
use pivotwell_protocol::{Error, Identity, Result, SqlState};

use crate::session::context::Context;
use crate::session::statement::Command;
use crate::session::statement::attach::Attachment;
use crate::session::{Done, Engine, Session};

const BETWEEN_CHECKS: Duration = Duration::from_secs(1);
/// The user of a refresh in the background.
const REFRESHER: &str = "catalog_refresh";

/// Only the listing is interrupted, so that an error always means that nothing changed.
pub async fn run(context: &Context<'_>, attachment: Attachment) -> Result<Done> {
    let (tables, author) = (context.tables.clone(), context.principal(context.actor()).await?);
    let is_new = matches!(attachment, Attachment::New { .. });
    let tag = String::from(if is_new { "ATTACH" } else { "REFRESH CATALOG" });
    let listing = context.off_thread(async move {
        let directory = tables.catalog().directory()?;
        let (catalog, all_columns) = match attachment {
            Attachment::New { catalog, if_not_exists } => {
                if if_not_exists && directory.attached_catalog(&catalog.name).is_ok() {
                    return Ok(None);
                }
                let location = tables.catalog_address(&catalog.location)?;
                (AttachedCatalog { location, owner: author.role, ..catalog }, false)
            }
            Attachment::Refresh { name, all_columns } => {
                (directory.attached_catalog(&name)?.clone(), all_columns)
            }
        };
        Ok(Some((tables.list_catalog(&catalog, all_columns).await?, catalog)))
    });
    let Some((listing, catalog)) = listing.await? else { return Ok(Done::tagged(tag)) };
    let refusal = listing.left_out.first().cloned();
    if let Some(refusal) = refusal.clone().filter(|_| is_new) {
        return Err(refusal.with_hint(
            "Give the catalog's schemas other names with PREFIX 'lake_', or choose some with NAMESPACES 'a, b'.",
        ));
    }
    let tables = context.tables.clone();
    let following = async move {
        tables.catalog().require_admin("attach a catalog")?;
        tables.catalog().change_directory(is_new.then_some(DirectoryChange::Attach(catalog)))?;
        tables.follow_catalog(listing).await
    };
    context.engine.threads.finish(following).await?;
    let notice = refusal.map(|it| {
        Error::new(SqlState::WARNING, format!("a namespace is left out: {}", it.message))
    });
    Ok(Done { notice, ..Done::tagged(tag) })
}

impl Engine {
    pub async fn refresh_attached_catalogs(self: Arc<Self>) {
        let mut listed_at = HashMap::new();
        loop {
            tokio::time::sleep(BETWEEN_CHECKS).await;
            let catalog = self.catalog().clone();
            let Ok(directory) = crate::blocking::blocking(move || catalog.directory()).await else {
                continue;
            };
            listed_at.retain(|name: &String, _| directory.attached_catalog(name).is_ok());
            for catalog in directory.attached_catalogs().filter(|it| !it.refresh_interval.is_zero())
            {
                let last = listed_at.entry(catalog.name.clone()).or_insert_with(Instant::now);
                if last.elapsed() >= catalog.refresh_interval {
                    if let Err(error) = self.refresh_catalog(catalog.clone()).await {
                        tracing::warn!(catalog = catalog.name, %error, "could not refresh a catalog");
                    }
                    *last = Instant::now();
                }
            }
        }
    }

    /// It is an ordinary statement, which always commits, so it runs only if there is something to change.
    async fn refresh_catalog(self: &Arc<Self>, catalog: AttachedCatalog) -> Result<()> {
        let (tables, name) = (self.tables.clone(), catalog.name.clone());
        if self
            .threads
            .run(async move { tables.list_catalog(&catalog, false).await })
            .await?
            .is_empty()
        {
            return Ok(());
        }
        let mut session = Session::new(self.clone(), Identity::trusted(REFRESHER), Vec::new())?;
        let sql = format!("REFRESH CATALOG {}", quote_identifier(&name));
        let command = Command::Attach(Box::new(Attachment::Refresh { name, all_columns: false }));
        for statement in session.parse(&sql).await? {
            session.execute(&statement.with_command(command.clone()), Vec::new(), true).await?;
        }
        Ok(())
    }
}
