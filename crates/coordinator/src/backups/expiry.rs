//! Deletes old backups, and the files that only they have. It always keeps the latest, and deletes nothing
//! unless all that it keeps are whole.

use std::collections::HashSet;
use std::time::Duration;

use chrono::Utc;
use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_protocol::{ClusterIds, Error, Result};
use pivotwell_sql::tables::Outlet;
use serde::{Deserialize, Serialize};

use super::{BackupFolder, BackupName, CATALOG, FileName, INDEX, Listing, OLDEST, SUMMARY};

const DELETES_AT_ONCE: usize = 32;
/// Begins the name of a file that a worker is writing in a local folder.
const DRAFT: &str = ".draft-";

/// Which backups an expiry keeps.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Keep {
    Last(usize),
    YoungerThan(Duration),
}

impl Keep {
    /// The position of the first to keep, of `all` that are not none.
    fn first_of(self, all: &[&BackupName]) -> usize {
        let first = match self {
            Self::Last(count) => Some(all.len().saturating_sub(count)),
            Self::YoungerThan(age) => all.iter().position(|it| it.began + age >= Utc::now()),
        };
        first.unwrap_or(usize::MAX).min(all.len() - 1)
    }
}

impl BackupFolder {
    /// Returns how many complete backups have expired. If it is cut off, the next one deletes the rest.
    pub async fn expire(&self, keep: Keep, cluster: &ClusterIds) -> Result<usize> {
        let listing = self.list().await?;
        let all = Vec::from_iter(listing.backups());
        if all.is_empty() {
            return Err(self.no_backup(None));
        }
        self.check_owner(&listing, cluster, false).await?;
        let (expired, kept) = all.split_at(keep.first_of(&all));
        let refusal = |error: Error| error.with_detail("Nothing has expired.");
        self.check_all_whole(&listing, kept).await.map_err(refusal)?;
        if listing.oldest() != Some(kept[0]) {
            self.part(kept[0], OLDEST).touch().await?;
        }
        self.delete_before(kept[0]).await.map(|()| expired.len())
    }

    async fn check_all_whole(&self, listing: &Listing, backups: &[&BackupName]) -> Result<()> {
        let sizes = self.file_sizes().await?;
        for name in backups {
            self.check_catalog(listing, name, &self.summary(listing, name).await?, |_| Ok(()))
                .await?;
            self.check_whole(&self.index(listing, name).await?, &sizes)?;
        }
        Ok(())
    }

    async fn delete_before(&self, oldest: &BackupName) -> Result<()> {
        // The files are listed first, so the backup of any draft among them is listed too.
        let (files, listing) = (self.file_sizes().await?, self.list().await?);
        let (mut needed, mut may_be_running) = (HashSet::new(), false);
        for name in listing.with(INDEX).filter(|it| *it >= oldest) {
            let index = self.index(&listing, name).await?;
            needed.extend(index.names().map(|(name, _)| name));
            may_be_running |= !listing.0.contains_key(&(name.clone(), SUMMARY.into()));
        }
        let is_spent = |name: &String| match FileName::parse(name) {
            Some((owner, _)) => owner < *oldest && !needed.contains(name),
            None => name.starts_with(DRAFT) && !may_be_running,
        };
        let parts = |part| {
            let expired = listing.with(part).filter(|it| *it < oldest);
            Vec::from_iter(expired.map(|name| self.part(name, part)))
        };
        let spent =
            files.0.into_keys().filter(is_spent).map(|it| self.files().child(&it)).collect();
        let mut marks = parts(OLDEST);
        // A listing that is under way may miss the latest mark, and must then find the one before it.
        marks.pop();
        for step in [parts(SUMMARY), parts(CATALOG), spent, parts(INDEX), marks] {
            delete(step).await?;
        }
        Ok(())
    }
}

async fn delete(files: Vec<Outlet>) -> Result<()> {
    let deleting = stream::iter(files).map(|file| async move { file.remove_file().await });
    deleting.buffer_unordered(DELETES_AT_ONCE).try_collect().await
}
