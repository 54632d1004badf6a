//! Brings a stale catalog up to date from the replicas.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use itertools::Itertools;
use pivotwell_catalog::{RecordBytes, ReplicaContents, Restored};
use pivotwell_protocol::{CommitId, DiskId, Error, FileRequest, Holder, Result, SqlState};
use pivotwell_replication::{History, Refusal, Verdict};

use super::disk_registry::{DiskRegistry, Member};
use super::proof::Finding;
use super::{FOR_A_QUORUM, Storage};

const FOR_A_ROUND: Duration = Duration::from_secs(20);
/// Just after a start, the workers that are missing may only be slower to join.
pub(super) const FOR_LATE_WORKERS: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// How far a catalog that adopts its folders has got with fetching their commits by itself.
#[derive(Default)]
pub(super) struct Replay {
    /// The replicas of which the last try could take nothing.
    refused: Vec<(CommitId, Arc<Holder>)>,
    /// Until then it waits for workers that are missing, and does not read the same replicas again.
    due: Option<Instant>,
}

impl DiskRegistry {
    /// As far as the disk can vouch for it.
    pub fn last_commit_of(&self, disk: DiskId) -> Option<CommitId> {
        self.members.get(&disk).filter(|it| !it.replica.is_suspect())?.replica.last_commit
    }
}

impl Storage {
    /// Takes one step of a recovery, if the stale catalog was restored to do so, and says whether it has.
    /// While a step is yet to come, the `finding` has statements wait.
    pub(super) async fn replay(&self, replay: &mut Replay, finding: &mut Finding) -> Result<bool> {
        if self.blocking(|it| it.0.catalog.restored()).await? != Some(Restored::ToAdoptAndReplay) {
            return Ok(false);
        }
        let (heads, now) = (self.replica_heads(), Instant::now());
        let is_any_coming = self.0.disk_registry.borrow().members.values().any(Member::is_coming);
        let are_all_here = finding.missing.is_empty() && !is_any_coming;
        let is_due = !heads.is_empty() && *replay.due.get_or_insert(now + FOR_LATE_WORKERS) <= now;
        if is_due || are_all_here && heads != replay.refused {
            match self.restore_from_replicas(&heads).await {
                Ok(true) => return Ok(true),
                Err(error) if heads != replay.refused => {
                    tracing::error!(%error, detail = error.detail, "the replicas were not replayed");
                }
                _ => {}
            }
            *replay = Replay { refused: heads, due: Some(Instant::now() + FOR_LATE_WORKERS) };
        } else if heads != replay.refused || heads.is_empty() && !are_all_here {
            (finding.verdict, finding.may_outvote) = (Verdict::Waiting, false);
        }
        Ok(false)
    }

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
        if all.is_empty() {
            return failure.map_or(Ok(false), Err);
        }
        let has_moved = self.blocking(|it| it.0.catalog.has_moved()).await?;
        // A worker that has such a history may be away at the next try, so only a step clears this.
        if all.iter().any(|it| it.covers(&own)) {
            self.blocking(|it| it.0.catalog.note_refused_recovery(true)).await?;
        }
        let holders = |at: usize| {
            let is_its = |head| all[at].is_followed(&own, Some(head));
            heads.iter().filter(|it| is_its(it.0)).map(|it| &it.1.name).sorted().join(", ")
        };
        // Of a disk that two workers have had, the one that has joined may be the clone. It shows no later commit.
        let held = |disk| match self.0.driver.host.is_cloned(disk) {
            true => own.epochs.last_commit(),
            false => self.0.disk_registry.borrow().last_commit_of(disk),
        };
        let chosen = own.choose(&all, has_moved, held);
        let at = chosen.map_err(|refusal| explain(&refusal, (0..all.len()).map(holders)))?;
        let (workers, replica) = (holders(at), found.swap_remove(at));
        let recovering = self.blocking(move |it| it.0.catalog.recover(&replica));
        let has_changed =
            recovering.await.map_err(|it| it.with_detail(format!("It is on {workers}.")))?;
        if has_changed {
            tracing::warn!(workers, "the catalog has been recovered");
            self.blocking(|it| it.0.catalog.note_refused_recovery(false)).await?;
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
fn explain(refusal: &Refusal, mut holders: impl Iterator<Item = String>) -> Error {
    let (message, hint) = match refusal {
        Refusal::Several => (
            "the histories of the replicas have parted, and all are kept",
            "Stop the workers whose history you do not want. Then restart the coordinators, and \
             try again.",
        ),
        Refusal::Disowned => (
            "the cluster's disks have not gone on with the later history, and both are kept",
            "If its workers are clones, stop them and restart the coordinators. If not, restore a \
             backup with --adopt, and start only the workers that have that history.",
        ),
    };
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_detail(format!("One is on {}.", holders.join(". Another is on ")))
        .with_hint(hint)
}
