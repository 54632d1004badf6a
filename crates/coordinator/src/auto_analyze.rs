//! Stores what queries have counted, and analyzes the tables that they have found to be wrong.
//!
//! An automatic `ANALYZE` is an ordinary statement of an ordinary session. So it waits its turn,
//! shows in the history, and can be cancelled. A coordinator runs one at a time.

use std::sync::Arc;
use std::time::Duration;

use pivotwell_catalog::QualifiedName;
use pivotwell_protocol::{Identity, Result};
use pivotwell_sql::tables::Tables;
use tokio::sync::Notify;

use crate::blocking::blocking;
use crate::session::{Engine, Session};

const STORE_COUNTS: Duration = Duration::from_secs(1);
/// The user and the application in the history.
const NAME: &str = "auto_analyze";

pub async fn run(engine: Arc<Engine>, tables: Tables) {
    let counted = Notify::new();
    let storing = async {
        loop {
            tokio::time::sleep(STORE_COUNTS).await;
            match off_the_runtime(&tables, Tables::take_up_counts).await {
                Ok(true) => counted.notify_one(),
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "could not store what queries have counted"),
            }
        }
    };
    let auto_analyze = async {
        loop {
            counted.notified().await;
            while let Ok(Some(table)) = off_the_runtime(&tables, Tables::claim_wrong_table).await {
                let table = &table.definition.name;
                match analyze(&engine, table).await {
                    Ok(()) => tracing::info!(table, "analyzed a table whose statistics were wrong"),
                    Err(error) => tracing::warn!(table, %error, "could not analyze a table"),
                }
            }
        }
    };
    tokio::join!(storing, auto_analyze);
}

async fn analyze(engine: &Arc<Engine>, table: &str) -> Result<()> {
    let settings = vec![("application_name".to_owned(), NAME.to_owned())];
    let mut session = Session::new(engine.clone(), Identity::trusted(NAME), settings)?;
    for statement in
        session.parse(&format!("ANALYZE {}", QualifiedName::from_text(table).to_sql())).await?
    {
        session.execute(&statement, Vec::new(), true).await?;
    }
    Ok(())
}

async fn off_the_runtime<T: Send + 'static>(
    tables: &Tables,
    work: fn(&Tables) -> Result<T>,
) -> Result<T> {
    let tables = tables.clone();
    blocking(move || work(&tables)).await
}
