//! Commits and replicates the writes that were made without a commit id: a backup's record, and what a
//! coordinator has changed as it started.

use std::time::Duration;

use pivotwell_protocol::Result;

use super::Storage;
use crate::clock;

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);
const FOR_ONE_TRY: Duration = Duration::from_secs(2);

impl Storage {
    pub(super) async fn make_late_commits(self) {
        loop {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            if self.is_proven()
                && let Err(error) = self.try_late_commit().await
            {
                tracing::debug!(%error, "a write could not be given its commit");
            }
        }
    }

    async fn try_late_commit(&self) -> Result<()> {
        if self.0.catalog.has_unsettled_reset() {
            self.blocking(|it| it.0.catalog.settle_reset()).await?;
        }
        let Some(wanted) = self.0.catalog.late_commit_wanted() else { return Ok(()) };
        let set = self.replica_set().await?;
        if !self.0.disk_registry.borrow().serves_a_quorum(&set) {
            return Ok(());
        }
        // The commit that names the first replicas will bring them everything.
        if !set.members.is_empty() {
            self.await_catalog().await?;
            let committing = self.blocking(move |it| {
                it.0.catalog.commit_after(wanted)?;
                Ok((it.0.catalog.epochs()?.last_commit(), it.0.catalog.replica_set()?))
            });
            let (Some(commit), set) = committing.await? else { return Ok(()) };
            if clock::timeout(FOR_ONE_TRY, self.replicate(commit, &set)).await != Some(true) {
                return Ok(());
            }
            self.blocking(move |it| it.record_locally(Some(commit))).await?;
        }
        self.blocking(move |it| it.0.catalog.note_late_commit_confirmed(wanted)).await
    }
}
