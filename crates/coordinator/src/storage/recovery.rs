//! Brings a stale catalog up to date from the replicas.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use itertools::Itertools;
use pivotwell_catalog::{Doubt, Manifests, RecordBytes, ReplicaContents};
use pivotwell_protocol::{CommitId, Error, FileRequest, Holder, Result, SqlState};
use pivotwell_replication::{History, Origin, Verdict, Witness};

use super::disk_registry::{DiskRegistry, Member};
use super::{FOR_A_QUORUM, Storage};

const FOR_A_ROUND: Duration = Duration::from_secs(20);
/// Just after a start, the workers that are missing may only be slower to join.
pub(super) const FOR_LATE_WORKERS: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

impl DiskRegistry {
    /// As far as the worker's disk can vouch for it.
    pub fn last_commit_of(&self, worker: &str) -> Option<CommitId> {
        self.disk_of(worker).filter(|it| !it.replica.is_suspect())?.replica.last_commit
    }

    /// The disk that the catalog lists for the worker, under whatever name, or else the one with its name.
    fn witness(
        &self,
        worker: &str,
        known: &Manifests,
        catalog: &History,
        other: &History,
    ) -> Witness {
        // After a step, a disk is no longer ahead, and has yet to be reconciled.
        let has_spoken = |it: &&Member| it.is_heard() || it.replica.last_commit.is_some();
        let listed_as = |it: &Member| known.disks.get(&it.holder.disk).map(|it| &*it.holder.name);
        let witness_of = |member: &Member| match listed_as(member) {
            // It speaks for that other replica, and must not count twice.
            Some(name) if name != worker && member.live && catalog.set.contains(name) => {
                Witness::Empty
            }
            name => Witness::of(&member.replica, name == Some(worker), catalog),
        };
        let named = self.disk_of(worker).filter(has_spoken).map_or(Witness::Unheard, witness_of);
        let live = self.members.values().filter(|it| it.live).filter(has_spoken);
        let listed = live.filter(|it| listed_as(it) == Some(worker));
        match listed.max_by_key(|it| it.holder.name == worker) {
            None => named,
            Some(it) if it.holder.name == worker => witness_of(it),
            Some(it) => witness_of(it)
                .under_another_name(named, |last| other.is_followed(catalog, Some(last))),
        }
    }
}

impl Storage {
    /// Each step may give the catalog a later set, of which
    /// the next proof is then asked. If the replicas do not go far enough, it takes what they have, and fails.
    pub async fn recover_catalog(&self) -> Result<()> {
        self.await_joining_disks().await;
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
                Verdict::Disowned => return finding.into_result(None),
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

    /// Gives the catalog the foremost history that it can read. Says whether that had any news for it.
    async fn restore_from_replicas(&self, heads: &[(CommitId, Arc<Holder>)]) -> Result<bool> {
        let own = self.blocking(|it| it.0.catalog.commit_history()).await?;
        let (mut found, mut failure) = (Vec::<ReplicaContents>::new(), None);
        for (head, holder) in heads {
            let lacks_it = |history: &History| !history.epochs.account_for(*head);
            if lacks_it(&own) && found.iter().all(|it| lacks_it(&it.history)) {
                match self.read_replica(holder).await {
                    Ok(contents) => found.push(contents),
                    Err(error) => {
                        let place = format!("It is on {}.", holder.name);
                        failure.get_or_insert(error.with_detail(place));
                    }
                }
            }
        }
        let all = found.iter().map(|it| &it.history).collect_vec();
        let reading = self.blocking(|it| {
            let catalog = &it.0.catalog;
            Ok((catalog.origin()?, catalog.manifests()?, catalog.is_tentative()?))
        });
        let (origin, known, is_tentative) = reading.await?;
        // Beside a backup or a standby, even one disk that it does not list may be all that went on.
        let doubt = if origin == Origin::Same { Doubt::OfStrangers } else { Doubt::OfAReplica };
        let doubt = all.iter().any(|it| it.covers(&own)).then_some(doubt);
        let doubt = doubt.or(is_tentative.then_some(Doubt::OfStrangers));
        // A worker that had raised it may be away now, so only a step lowers it.
        self.blocking(move |it| it.0.catalog.note_doubt(doubt.max(it.0.catalog.doubt()?))).await?;
        let held = |worker: &str| self.0.disk_registry.borrow().last_commit_of(worker);
        let holders = |at: usize| {
            let is_its = |head| all[at].is_followed(&own, Some(head));
            heads.iter().filter(|it| is_its(it.0)).map(|it| &it.1.name).sorted().join(", ")
        };
        let at = match History::foremost(&all, held)[..] {
            _ if all.is_empty() => return failure.map_or(Ok(false), Err),
            [only] => only,
            _ => return Err(replicas_have_parted((0..all.len()).map(holders))),
        };
        let (workers, mut replica) = (holders(at), found.swap_remove(at));
        let step = replica.history.step_for(&own, heads.iter().map(|it| it.0));
        let step = match heads.iter().find(|it| Some(it.0) == step) {
            Some((_, holder)) => self.read_replica(holder).await.ok(),
            None => None,
        };
        let witness = |worker: &str| {
            self.0.disk_registry.borrow().witness(worker, &known, &own, &replica.history)
        };
        let mut standing = replica.history.standing_of(&own, origin, witness);
        if let Some(step) = step
            && let Some(there) = replica.history.standing_at(&step.history, &own, origin, witness)
        {
            (replica, standing) = (step, there);
        }
        let recovering = self.blocking(move |it| it.0.catalog.recover(&replica, standing));
        let has_changed =
            recovering.await.map_err(|it| it.with_detail(format!("It is on {workers}.")))?;
        if has_changed {
            tracing::warn!(workers, "the catalog has been recovered");
            let doubt = (is_tentative || standing.is_tentative).then_some(Doubt::OfStrangers);
            self.blocking(move |it| it.0.catalog.note_doubt(doubt)).await?;
        }
        Ok(has_changed)
    }

    pub(super) async fn read_replica(&self, holder: &Holder) -> Result<ReplicaContents> {
        let pieces = self.0.workers.read(holder, FileRequest::ReadReplica, &[]);
        let records = pieces.try_fold(RecordBytes::default(), |mut records, piece| {
            self.blocking(move |_| records.append(&piece).map(|()| records))
        });
        let records = records.await?;
        self.blocking(move |storage| storage.0.catalog.open_replica(&records)).await
    }

    pub(super) async fn await_joining_disks(&self) {
        let none = |it: &DiskRegistry| !it.members.values().any(|it| it.live && it.is_coming());
        self.await_disk_registry(FOR_LATE_WORKERS, none).await;
    }

    pub(super) async fn await_reconciled(&self) {
        self.0.round_wanted.notify_one();
        let is_done = |it: &Member| !it.live || it.reconciled && (it.is_listed || it.has_failed());
        let all = |it: &DiskRegistry| it.members.values().all(is_done);
        self.await_disk_registry(FOR_A_ROUND, all).await;
    }
}

/// `holders` names the workers of each history.
fn replicas_have_parted(mut holders: impl Iterator<Item = String>) -> Error {
    let message = "the histories of the replicas have parted, and all are kept";
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_detail(format!("One is on {}.", holders.join(". Another is on ")))
        .with_hint(
            "Stop the workers whose history you do not want, such as those of a backup's trial. Then \
             restart the coordinators, and try again.",
        )
}
