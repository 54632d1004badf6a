//! The one commit. Every change passes it: a client's transaction, a group of gathered inserts and a
//! compaction alike.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pivotwell_catalog::{Author, Catalog, Commit, disks_changed, missing_commit, unproven};
use pivotwell_protocol::{Error, Result, Term, WriteId};
use pivotwell_snapshot::WrittenFile;

use super::writing::Write;
use super::{CommitResult, Storage};

const WRITES_SECURED_AT_ONCE: usize = 16;

/// A transaction on its way to its commit.
pub struct Committing {
    storage: Storage,
    catalog: Catalog,
    writes: Vec<Arc<Write>>,
    /// By the table's id.
    files: BTreeMap<i64, Vec<WrittenFile>>,
    /// See [`Commit::gathered`].
    pub gathered: Vec<(Catalog, Option<Author>, Option<Term>)>,
}

impl Storage {
    /// `catalog` is the transaction's handle, and `writes` have made its files.
    pub fn committing(&self, catalog: Catalog, writes: Vec<Arc<Write>>) -> Committing {
        let written = catalog.written().into_iter();
        let files = written
            .map(|(table, it)| (table, it.files.into_iter().map(Arc::unwrap_or_clone).collect()));
        Committing {
            storage: self.clone(),
            files: files.collect(),
            catalog,
            writes,
            gathered: Vec::new(),
        }
    }
}

impl Committing {
    /// Makes sure that each file has its copies now. It may be interrupted.
    pub async fn secure(&mut self) -> Result<()> {
        let mut by_write = BTreeMap::<Option<WriteId>, Vec<&mut WrittenFile>>::new();
        for written in self.files.values_mut().flatten() {
            let write = written.file.stored.as_ref().map(|it| it.id.write);
            by_write.entry(write).or_default().push(written);
        }
        let mut securing = Vec::new();
        for write in &self.writes {
            securing.extend(by_write.remove(&Some(write.id())).map(|files| secure(write, files)));
        }
        stream::iter(securing).buffer_unordered(WRITES_SECURED_AT_ONCE).try_collect().await
    }

    /// Goes on to its end, whether or not anyone waits. `term` is that of a query that ends with it.
    pub async fn commit(mut self, author: Option<Author>, term: Option<Term>) -> CommitResult {
        let committing = tokio::spawn(async move {
            let mut is_in_doubt = false;
            let outcome = loop {
                let recoveries = self.catalog.recoveries();
                match self.try_to_commit(&author, term).await {
                    Err(doubt) if doubt == missing_commit() => {
                        is_in_doubt = true;
                        let is_current = self.storage.await_catalog().await.is_ok();
                        if !is_current || self.catalog.recoveries() != recoveries {
                            break Err(doubt);
                        }
                        self.secure().await.map_err(|_| doubt)?;
                    }
                    // A replica that was not asked may yet have the first try.
                    Err(error) if is_in_doubt => {
                        break Err(error.in_doubt(&missing_commit().message));
                    }
                    outcome => break outcome,
                }
            };
            outcome?;
            self.storage.confirm_changes().await
        });
        committing
            .await
            .map_err(Error::internal)
            .flatten()
            .map_or_else(Into::into, |()| CommitResult::Committed)
    }

    async fn try_to_commit(&mut self, author: &Option<Author>, term: Option<Term>) -> Result<()> {
        loop {
            let writes = self.writes.iter().map(|write| write.checked()).collect();
            let commit = Commit {
                author: author.clone(),
                writes,
                term,
                files: self.files.clone(),
                gathered: self.gathered.clone(),
            };
            let catalog = self.catalog.clone();
            match self.storage.blocking(move |_| catalog.commit(&commit)).await {
                Err(error) if error == disks_changed() => self.secure().await?,
                Err(error) if error == unproven() => {
                    self.storage.await_catalog().await?;
                    self.secure().await?
                }
                outcome => return outcome,
            }
        }
    }
}

async fn secure(write: &Write, files: Vec<&mut WrittenFile>) -> Result<()> {
    let secured = write.secure(&Vec::from_iter(files.iter().map(|it| (**it).clone()))).await?;
    files.into_iter().zip(secured).for_each(|(file, secured)| *file = secured);
    Ok(())
}
