//! What an administrator can do about a catalog that is stale, or has lost its commit quorum.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use itertools::Itertools;
use pivotwell_catalog::RecordBytes;
use pivotwell_protocol::{CommitId, FileRequest, Holder, Result, SqlState};
use pivotwell_replication::{Replica, Verdict};

use super::disk_registry::{DiskRegistry, Member};
use super::{FOR_A_QUORUM, Storage};
use crate::clock;

const FOR_A_ROUND: Duration = Duration::from_secs(20);
/// Just after a start, the workers that are missing may only be slower to join.
const FOR_LATE_WORKERS: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

impl Storage {
    /// Goes on with this catalog and the workers that are here. Commits that it lacks are given up,
    /// and their files set aside. So are the replicas that are away, if the others are no quorum.
    pub async fn accept_catalog(&self) -> Result<()> {
        match self.await_disks().await {
            Ok(()) => return self.give_up_absent_replicas().await,
            Err(error) if error.state == SqlState::NOT_IN_PREREQUISITE_STATE => {
                self.blocking(Self::give_up_later_commits).await?;
                self.await_reconciled().await;
            }
            Err(error) => return Err(error),
        }
        self.confirm_acceptance().await
    }

    /// Unlike other commits, it is told to every disk at once. A disk that went on with a history which
    /// has been given up would vouch for that history.
    async fn confirm_acceptance(&self) -> Result<()> {
        let members = self.0.disk_registry.borrow().members.clone().into_values();
        let last = self.0.catalog.last_commit();
        self.confirm_changes().await?;
        let Some(commit) = last else { return Ok(()) };
        let replica_set = self.replica_set().await?.workers().unique().map_into().collect();
        let request = FileRequest::Remember { commit, replica_set };
        let told = members.filter(|it| it.serves() && it.ahead.is_none());
        let telling = told.map(async |it| self.0.workers.ask(&it.holder, request.clone()).await);
        // One that fails or is slow is as good as absent, and is told in a later round.
        clock::timeout(FOR_LATE_WORKERS, join_all(telling)).await;
        Ok(())
    }

    fn give_up_later_commits(&self) -> Result<()> {
        let catalog = &self.0.catalog;
        let members = Vec::from_iter(self.0.disk_registry.borrow().members.values().cloned());
        let (recorded, epochs) = (self.0.local_record.commit(), catalog.epochs()?);
        let ahead = members.iter().filter_map(|it| it.ahead);
        let ahead = Vec::from_iter(ahead.chain(recorded.filter(|it| !epochs.know(*it))));
        let heard = members.into_iter().filter(|it| it.live && it.is_heard() && !it.has_failed());
        let period = catalog.period();
        catalog.accept_as_latest(
            self.epoch(),
            &ahead,
            &Vec::from_iter(heard.map(|it| it.holder)),
        )?;
        self.believe(period, catalog.epochs()?.last_commit()).map(drop)
    }

    async fn give_up_absent_replicas(&self) -> Result<()> {
        while clock::timeout(FOR_LATE_WORKERS, self.until_a_quorum_serves())
            .await
            .transpose()?
            .is_none()
        {
            let set = self.replica_set().await?;
            let members = self.0.disk_registry.borrow().members.clone().into_values();
            let present =
                members.filter(Member::can_replicate).map(|it| Replica::from(&*it.holder));
            let Some(forced) = set.forced(&Vec::from_iter(present)) else {
                return self.await_commit_quorum().await;
            };
            self.blocking(move |it| it.0.catalog.change_replica_set(&set, &forced)).await?;
            self.confirm_acceptance().await?;
        }
        Ok(())
    }

    /// For a worker that is being retired. If it is away, and the others are a quorum only without it,
    /// the retirement is the administrator's word that it is gone.
    pub(super) fn give_up_replica(&self, worker: &str) -> Result<()> {
        let set = self.0.catalog.replica_set()?;
        let rest = set.without(worker).filter(|rest| {
            let disk_registry = self.0.disk_registry.borrow();
            !disk_registry.serves_a_quorum(&set) && disk_registry.serves_a_quorum(rest)
        });
        rest.map_or(Ok(()), |rest| self.0.catalog.change_replica_set(&set, &rest).map(drop))
    }

    /// Brings a stale catalog up to date from the replicas. Each step may give it a later set, of which
    /// the next proof is then asked. If the replicas do not go far enough, it takes what they have, and fails.
    pub async fn recover_catalog(&self) -> Result<()> {
        let mut waited = Duration::ZERO;
        loop {
            let heads = self.replica_heads();
            let restored = self.restore_from_replicas(&heads).await;
            if restored == Ok(true) {
                continue;
            }
            let finding = self.next_finding().await?;
            let may_change = match finding.verdict {
                Verdict::Current => break,
                Verdict::Waiting => true,
                Verdict::Stale | Verdict::Unprovable => {
                    let is_any_coming =
                        self.0.disk_registry.borrow().members.values().any(Member::is_coming);
                    is_any_coming
                        || self.replica_heads() != heads
                        || !finding.missing.is_empty()
                            && self.0.started.elapsed() < FOR_LATE_WORKERS
                }
            };
            if !may_change || waited > FOR_A_QUORUM {
                restored?;
                return finding.into_result(self.worker_ahead()).map_err(|error| {
                    error.with_hint(
                        "The catalog has all that the replicas of the live workers have. Start the \
                         other workers, and try again. ALTER SYSTEM ACCEPT CATALOG gives up the rest.",
                    )
                });
            }
            tokio::time::sleep(BETWEEN_LOOKS).await;
            waited += BETWEEN_LOOKS;
        }
        self.await_reconciled().await;
        Ok(())
    }

    /// The last commit in each live worker's replica, the latest first.
    fn replica_heads(&self) -> Vec<(CommitId, Arc<Holder>)> {
        let disk_registry = self.0.disk_registry.borrow();
        let live = disk_registry.members.values().filter(|it| it.live);
        let heads = live.filter_map(|it| Some((it.replica.head?.commit, it.holder.clone())));
        heads.sorted_by_key(|(commit, _)| Reverse(*commit)).collect()
    }

    /// Gives the catalog the first replica that it can read. Says whether that had any news for it.
    async fn restore_from_replicas(&self, heads: &[(CommitId, Arc<Holder>)]) -> Result<bool> {
        let mut failure = None;
        let epochs = self.blocking(|it| it.0.catalog.epochs()).await?;
        for (_, holder) in heads.iter().filter(|(commit, _)| !epochs.know(*commit)) {
            let recovering = async {
                let pieces = self.0.workers.read(holder, FileRequest::ReadReplica, &[]);
                let records = pieces.try_fold(RecordBytes::default(), |mut records, piece| {
                    self.blocking(move |_| records.append(&piece).map(|()| records))
                });
                let records = records.await?;
                self.blocking(move |storage| storage.0.catalog.recover(&records)).await
            };
            match recovering.await {
                Ok(false) => {}
                Ok(true) => {
                    tracing::warn!(worker = holder.name, "the catalog has been recovered");
                    return Ok(true);
                }
                Err(error) => {
                    failure.get_or_insert(error.with_detail(format!("It is on {}.", holder.name)));
                }
            }
        }
        failure.map_or(Ok(false), Err)
    }

    async fn await_reconciled(&self) {
        self.0.round_wanted.notify_one();
        let all = |it: &DiskRegistry| it.members.values().all(|it| it.reconciled || !it.live);
        self.await_disk_registry(FOR_A_ROUND, all).await;
    }
}
