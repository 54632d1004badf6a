//! Goes on without commits or replicas: at an administrator's word, or without commits that the
//! replicas show were never confirmed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::join_all;
use pivotwell_catalog::{Period, RecordedSet, unproven};
use pivotwell_protocol::{CommitId, DiskId, Error, FileRequest, Result, SqlState};
use pivotwell_replication::{History, Replica, ReplicaSet};

use super::Storage;
use super::catalog_replicas::to_remember;
use super::disk_registry::Member;
use super::proof::Answers;
use super::recovery::FOR_LATE_WORKERS;
use crate::clock;

/// What an acceptance is about to give up.
pub struct Acceptance(Sacrifice);

enum Sacrifice {
    Nothing,
    /// The recorded set, for one of the workers that are here.
    Replicas(Arc<RecordedSet>, ReplicaSet),
    /// The proof, and those of these commits that the catalog lacks.
    Commits(Vec<CommitId>),
}

impl Storage {
    /// Does all the waiting for [`Self::accept_catalog`]. It changes nothing, so it may be interrupted.
    pub async fn prepare_acceptance(&self) -> Result<Acceptance> {
        self.blocking(|it| Ok(it.look_at_workers())).await?;
        let members = self.0.disk_registry.borrow().members.clone().into_values();
        let there = members.filter(|it| it.live || it.ahead.is_some());
        let there = there.map(|it| it.holder.disk).collect();
        let proving = self.await_disks().and_then(|()| self.await_proof());
        Ok(Acceptance(match proving.await {
            Ok(_) => self.absent_replicas().await?,
            Err(error) if error.state == SqlState::NOT_IN_PREREQUISITE_STATE => {
                let seen = self.commits_seen_on(&there).await?;
                self.check_refused_recovery().await?;
                Sacrifice::Commits(seen)
            }
            Err(error) => return Err(error),
        }))
    }

    /// Goes on with this catalog and the workers that are here. Commits that it lacks are given up,
    /// and their files set aside. So are the replicas that are away, if the others are no quorum.
    ///
    /// Says whether it has. If the set has changed meanwhile, it must be prepared again.
    pub async fn accept_catalog(&self, Acceptance(sacrifice): Acceptance) -> Result<bool> {
        match sacrifice {
            Sacrifice::Nothing => return Ok(true),
            Sacrifice::Replicas(set, forced) => {
                if !self.blocking(move |it| it.0.catalog.force_replica_set(&set, &forced)).await? {
                    return Ok(false);
                }
            }
            Sacrifice::Commits(seen) => {
                self.blocking(move |it| it.give_up_commits(&seen)).await?;
                self.await_reconciled().await;
            }
        }
        self.confirm_acceptance().await.map(|()| true)
    }

    /// Whoever accepts the catalog after a recovery expects to keep what the live workers have. So this
    /// fails once if the recovery has left any of that.
    async fn check_refused_recovery(&self) -> Result<()> {
        if !self.blocking(|it| it.0.catalog.has_refused_recovery()).await? {
            return Ok(());
        }
        self.blocking(|it| it.0.catalog.note_refused_recovery(false)).await?;
        let Some(worker) = self.worker_ahead() else { return Ok(()) };
        Err(Error::new(
            SqlState::NOT_IN_PREREQUISITE_STATE,
            format!(
                "{worker} has later commits that were not recovered, and may have been confirmed"
            ),
        )
        .with_detail("Nothing has been given up.")
        .with_hint(
            "To keep them, do as the hint of ALTER SYSTEM RECOVER CATALOG says. To give them up, \
             run this again.",
        ))
    }

    /// Fails if a disk that was not `there` when the statement began has any others. The administrator
    /// cannot have meant those.
    async fn commits_seen_on(&self, there: &BTreeSet<DiskId>) -> Result<Vec<CommitId>> {
        self.await_joining_disks().await;
        let members = self.0.disk_registry.borrow().members.clone().into_values();
        let (there, late): (Vec<_>, _) =
            members.filter(|it| it.ahead.is_some()).partition(|it| there.contains(&it.holder.disk));
        let mut seen = Vec::from_iter(self.0.local_record.commit());
        for member in there {
            seen.extend(member.ahead.into_iter().chain(member.replica.commits()));
            // A worker that is away may come back with any earlier commit of that history.
            let history = self.history_of(&member).await;
            seen.extend(history.iter().flat_map(|it| it.epochs.accounted_for()));
        }
        match late.iter().find(|it| !it.replica.commits().all(|it| it.is_implied_by(&seen))) {
            None => Ok(seen),
            Some(Member { holder, .. }) => Err(Error::new(
                SqlState::NOT_IN_PREREQUISITE_STATE,
                format!("{} has just joined, with commits that the catalog lacks", holder.name),
            )
            .with_detail("Nothing has been given up.")
            .with_hint(
                "ALTER SYSTEM RECOVER CATALOG fetches them. To give them up, run this again.",
            )),
        }
    }

    /// `None` if its replica cannot be read. A replica may be large, so each is read once.
    async fn history_of(&self, member: &Member) -> Option<Arc<History>> {
        let head = member.replica.head?.commit;
        let known = member.history.clone().filter(|(read_at, _)| *read_at == head);
        if known.is_some() || !member.live {
            return known?.1;
        }
        let history = match self.read_replica(&member.holder).await {
            Ok(contents) => Some(Arc::new(contents.history)),
            Err(error) if error.state == SqlState::NOT_IN_PREREQUISITE_STATE => None,
            Err(_) => return None,
        };
        self.update_member(&member.holder, |it| it.history = Some((head, history.clone())));
        history
    }

    fn give_up_commits(&self, seen: &[CommitId]) -> Result<()> {
        let catalog = &self.0.catalog;
        let (heard, period) = (self.heard_disks(), catalog.period());
        catalog.accept_as_latest(self.epoch(), seen, &heard)?;
        self.0.deserters.lock().dismiss();
        heard.iter().for_each(|holder| self.update_member(holder, |it| it.saw_acceptance = true));
        let epochs = self.fresh_epochs()?;
        self.compare(&Answers::new(), &epochs);
        self.believe(period, epochs.last_commit()).map(drop)
    }

    /// Gives up what the disks that are ahead have, if none of it can have been confirmed. The other
    /// replicas must have proven the catalog in `period`. Says whether it is worth another attempt.
    pub(super) async fn outvote(&self, period: Period) -> Result<bool> {
        let own = self.blocking(|it| it.0.catalog.commit_history()).await?;
        let (members, mut seen) = (self.0.disk_registry.borrow().members.clone(), Vec::new());
        for (member, ahead) in members.values().filter_map(|it| Some((it, it.ahead?))) {
            let is_outvoted = |theirs: &Arc<History>| {
                let disk_registry = self.0.disk_registry.borrow();
                theirs.epochs.have(ahead)
                    && own.outvotes(theirs, |disk| disk_registry.last_commit_of(disk))
            };
            let Some(theirs) = self.history_of(member).await.filter(is_outvoted) else {
                return Ok(false);
            };
            seen.extend(theirs.epochs.accounted_for());
        }
        if seen.is_empty() {
            return Ok(false);
        }
        // Disks that snapshots have rolled back can outvote a confirmed commit, and nothing shows that.
        for Member { holder, .. } in members.values().filter(|it| it.ahead.is_some()) {
            let keeping = self.0.workers.ask(holder, FileRequest::SetReplicaAside);
            if !matches!(clock::timeout(FOR_LATE_WORKERS, keeping).await, Some(Ok(_))) {
                return Ok(false);
            }
        }
        match self.blocking(move |it| it.0.catalog.give_up_unconfirmed(&seen, period)).await {
            Ok(()) => tracing::warn!("gave up commits that were never confirmed"),
            Err(error) if error == unproven() => {}
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Unlike other commits, it is told to every disk at once. A disk that went on with a history which
    /// has been given up would vouch for that history.
    async fn confirm_acceptance(&self) -> Result<()> {
        let members = self.0.disk_registry.borrow().members.clone().into_values();
        let last = self.0.catalog.last_commit();
        self.confirm_changes().await?;
        let Some(commit) = last else { return Ok(()) };
        let request = to_remember(commit, &*self.replica_set().await?);
        let told = members.filter(|it| it.serves() && it.ahead.is_none());
        let telling = told.map(async |it| self.0.workers.ask(&it.holder, request.clone()).await);
        // One that fails or is slow is as good as absent, and is told in a later round.
        clock::timeout(FOR_LATE_WORKERS, join_all(telling)).await;
        Ok(())
    }

    async fn absent_replicas(&self) -> Result<Sacrifice> {
        let waiting = clock::timeout(FOR_LATE_WORKERS, self.until_a_quorum_serves());
        if waiting.await.transpose()?.is_some() {
            return Ok(Sacrifice::Nothing);
        }
        let set = self.replica_set().await?;
        let members = self.0.disk_registry.borrow().members.clone().into_values();
        let present = members.filter(Member::can_replicate).map(|it| Replica::from(&*it.holder));
        match set.forced(&Vec::from_iter(present)) {
            Some(forced) => Ok(Sacrifice::Replicas(set, forced)),
            None => self.await_commit_quorum().await.map(|()| Sacrifice::Nothing),
        }
    }

    /// For a worker that is being retired. If it is away, and the others are a quorum only without it,
    /// the retirement is the administrator's word that it is gone. Says whether the set has changed.
    pub(super) fn give_up_replica(&self, worker: &str) -> Result<bool> {
        self.look_at_workers();
        let set = self.0.catalog.replica_set()?;
        let rest = set.without(worker).filter(|rest| {
            let disk_registry = self.0.disk_registry.borrow();
            !disk_registry.serves_a_quorum(&set) && disk_registry.serves_a_quorum(rest)
        });
        rest.map_or(Ok(false), |rest| self.0.catalog.force_replica_set(&set, &rest))
    }
}
