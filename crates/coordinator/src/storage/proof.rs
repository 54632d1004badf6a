//! Gathers the evidence that the catalog is current, and holds statements until it is.
//!
//! The catalog needs a new proof in each [`Period`], and after a disk has been found ahead of it. One
//! task makes the attempts, and [`judge`] decides each. A proof that stands is [renewed](super::renewal).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use pivotwell_catalog::{Period, unproven};
use pivotwell_protocol::{
    Bookmark, CommitId, DiskId, Error, FileReply, FileRequest, QueryId, ReplicaStatus, Result,
    SqlState,
};
use pivotwell_replication::{Epochs, Evidence, ReplicaSet, Report, Verdict, judge};

use super::disk_registry::{DiskRegistry, Member};
use super::recovery::Replay;
use super::{FOR_A_QUORUM, Storage};
use crate::clock;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(250);
/// A disk that knows better gets this long to speak, also where a proof could do without it.
const FOR_ALL_DISKS: Duration = Duration::from_secs(2);

/// What the replicas have said in one attempt.
pub(super) type Answers = BTreeMap<DiskId, ReplicaStatus>;

/// The outcome of an attempt at a proof.
#[derive(Clone)]
pub(super) struct Finding {
    pub verdict: Verdict,
    /// The replicas that have not joined: those that the catalog names, and those that disks do.
    pub missing: BTreeSet<String>,
    /// It is stale, and would be current if the disks that are ahead were empty.
    pub may_outvote: bool,
    /// The cluster of a worker that has been refused.
    pub stranger: Option<String>,
}

/// What a statement has begun under.
#[derive(Clone, Copy)]
pub struct Proof {
    period: Period,
    recoveries: u64,
}

impl Finding {
    pub fn into_result(self, ahead: Option<String>) -> Result<()> {
        let refusal = |message| Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message);
        let missing = match self.missing.iter().join(", ") {
            names if names.is_empty() => names,
            names => format!(" These catalog replicas have not joined: {names}."),
        };
        let witness = match self.stranger {
            Some(_) => "This coordinator or a refused worker",
            None => "This coordinator",
        };
        let refused = self.stranger.map(|id| {
            format!(
                " A worker of the cluster {id} has been refused. If this catalog is an earlier one of \
                 that cluster, restore it with --adopt {id}. Never adopt the id of a trial: stop its \
                 workers, and start the cluster's own."
            )
        });
        let missing = missing + &refused.unwrap_or_default();
        Err(match self.verdict {
            Verdict::Current => return Ok(()),
            Verdict::Stale => {
                refusal("the catalog is older than the workers' files, or is another cluster's")
                    .with_detail(format!(
                        "{} has seen a commit that the catalog lacks. Nothing is read, changed or \
                         deleted.{missing}",
                        ahead.as_deref().unwrap_or(witness)
                    ))
                    .with_hint(
                        "Start the coordinator with the latest catalog. If that is lost for good, \
                         run ALTER SYSTEM RECOVER CATALOG, which fetches the later commits from \
                         the workers. ALTER SYSTEM ACCEPT CATALOG gives them up.",
                    )
            }
            Verdict::Waiting | Verdict::Unprovable => {
                refusal("too few workers have joined to show that the catalog is the latest")
                    .with_detail(format!(
                        "Workers that are away or emptied may have had a later commit.{missing}"
                    ))
                    .with_hint(
                        "Start the others. If they are gone for good, and no other coordinator \
                         goes on with them, run ALTER SYSTEM ACCEPT CATALOG.",
                    )
            }
        })
    }
}

impl Storage {
    /// Whether [`Self::await_proof`] is expected to succeed at once.
    pub fn believes_catalog(&self) -> bool {
        self.0.started.elapsed() > FOR_ALL_DISKS
            && self.is_proven()
            && !self.0.has_lapsed.load(SeqCst)
    }

    pub(super) fn is_proven(&self) -> bool {
        self.0.catalog.proven_period().is_some()
            && self.0.disk_registry.borrow().ahead().next().is_none()
            && self.0.deserters.lock().disks.is_empty()
    }

    /// Returns once this period has a proof, and fails if it gets none. It is for work within a
    /// statement, which has [awaited its own](Self::await_proof).
    pub(super) async fn await_catalog(&self) -> Result<()> {
        self.await_verdict(false).await
    }

    async fn await_verdict(&self, must_renew: bool) -> Result<()> {
        if let Some(for_all) = FOR_ALL_DISKS.checked_sub(self.0.started.elapsed()) {
            let known = self.blocking(|storage| storage.0.catalog.manifests()).await?;
            let all = |it: &DiskRegistry| known.disks.keys().all(|&disk| it.has_heard(disk));
            self.await_disk_registry(for_all, all).await;
        }
        if self.is_proven() && !must_renew {
            return Ok(());
        }
        let mut finding = self.next_finding().await?;
        let waiting = async {
            while finding.verdict == Verdict::Waiting {
                finding = self.finding_after(self.0.attempts.load(SeqCst), false).await?;
            }
            Ok(())
        };
        clock::timeout(FOR_A_QUORUM, waiting).await.unwrap_or(Ok(()))?;
        finding.into_result(self.worker_ahead())
    }

    /// For a statement that is about to read the catalog. It must [check](Self::check_proof) it after.
    pub async fn await_proof(&self) -> Result<Proof> {
        loop {
            let proof =
                Proof { period: self.0.catalog.period(), recoveries: self.0.catalog.recoveries() };
            self.await_verdict(self.renews_proofs()).await?;
            if self.still_holds(proof) {
                return Ok(proof);
            }
        }
    }

    pub fn still_holds(&self, proof: Proof) -> bool {
        self.0.catalog.period() == proof.period
    }

    /// A statement's own read may be the first to reach a database that has failed over. What it has
    /// read stands if that database is proven current as it is.
    pub async fn check_proof(&self, proof: Proof) -> Result<()> {
        if self.still_holds(proof) {
            return Ok(());
        }
        let read_in = self.0.catalog.period();
        let now = self.await_proof().await?;
        let is_as_read = now.period == read_in && self.0.catalog.recoveries() == proof.recoveries;
        is_as_read.then_some(()).ok_or_else(unproven)
    }

    /// Whether the query's journal can tell which rows the client has. Ask after reading the catalog.
    ///
    /// Without a checkpoint it can only if it has lost no save. The proof does not cover journals, so
    /// this coordinator must have been in touch with one run of the database since the query began.
    pub fn can_verify(&self, query: QueryId, client: Bookmark) -> bool {
        let is_watched = |(period, earlier): &(Period, BTreeSet<QueryId>)| {
            *period == self.0.catalog.period() && !earlier.contains(&query)
        };
        client.checkpoint.is_some()
            || client.rows.0 == 0
            || self.0.earlier_queries.lock().as_ref().is_some_and(is_watched)
    }

    pub(super) fn worker_ahead(&self) -> Option<String> {
        self.0.disk_registry.borrow().ahead().next().map(|(holder, _)| holder.name.clone())
    }

    /// Of an attempt that begins after this call, and at once.
    pub(super) async fn next_finding(&self) -> Result<Finding> {
        self.finding_after(self.0.attempts.load(SeqCst), true).await
    }

    async fn finding_after(&self, attempt: u64, is_urgent: bool) -> Result<Finding> {
        let mut findings = self.0.findings.subscribe();
        if is_urgent {
            self.0.proof_wanted.notify_one();
        }
        let found = findings.wait_for(|(number, _)| *number > attempt).await;
        found.map_err(Error::internal)?.1.clone()
    }

    pub(super) async fn keep_proving(self) {
        let mut replay = Replay::default();
        loop {
            let attempt = self.0.attempts.fetch_add(1, SeqCst) + 1;
            let finding = self.attempt(&mut replay).await;
            self.0.findings.send_modify(|last| *last = (attempt, finding));
            let _ = tokio::time::timeout(BETWEEN_ATTEMPTS, self.0.proof_wanted.notified()).await;
        }
    }

    async fn attempt(&self, replay: &mut Replay) -> Result<Finding> {
        self.review_deserters().await?;
        if self.is_proven() {
            let finding = self.renew().await?;
            if self.is_proven() {
                return Ok(finding);
            }
        }
        loop {
            let (period, mut finding) = self.try_to_prove().await?;
            if finding.verdict == Verdict::Stale && self.replay(replay, &mut finding).await? {
                continue;
            }
            let is_overtaken = self.0.catalog.period() != period;
            if !(finding.may_outvote && (is_overtaken || self.outvote(period).await?)) {
                return Ok(finding);
            }
        }
    }

    /// Asks the replicas, and judges after each answer, so that a slow one holds up no proof.
    async fn try_to_prove(&self) -> Result<(Period, Finding)> {
        let looking = self.blocking(|it| {
            it.0.catalog.refresh()?;
            Ok((it.0.catalog.period(), it.0.catalog.replica_set()?))
        });
        let (period, set) = looking.await?;
        let mut asking = self.ask_replicas(&set, FileRequest::DescribeReplica);
        let mut answers = Answers::new();
        loop {
            answers.extend(asking.next().await.flatten());
            let so_far = answers.clone();
            let finding = self.blocking(move |it| it.weigh(period, &so_far)).await?;
            if asking.is_empty() || finding.verdict == Verdict::Current || finding.may_outvote {
                return Ok((period, finding));
            }
        }
    }

    /// A call that has begun goes on to its end, so that no stream is reset for each statement.
    pub(super) fn ask_replicas(
        &self,
        set: &ReplicaSet,
        request: FileRequest,
    ) -> FuturesUnordered<impl Future<Output = Option<(DiskId, ReplicaStatus)>> + use<>> {
        let disk_registry = self.0.disk_registry.borrow();
        let holders = set.replicas().filter_map(|it| disk_registry.holder_of(it, set));
        let asked = holders.filter(|it| it.live && it.is_heard()).unique_by(|it| it.holder.disk);
        FuturesUnordered::from_iter(asked.map(|member| {
            let (holder, asking) = (member.holder.clone(), member.asking.clone());
            let (workers, request) = (self.0.workers.clone(), request.clone());
            let (disk, mut later) = (holder.disk, self.0.disk_registry.subscribe());
            let asking = async move {
                let in_turn = asking.lock_owned().await;
                let call = tokio::spawn(async move {
                    let _in_turn = in_turn;
                    match clock::timeout(FOR_ALL_DISKS, workers.ask(&holder, request)).await {
                        Some(Ok(FileReply::Replica(status))) => Some((disk, status)),
                        _ => None,
                    }
                });
                call.await.ok()?
            };
            async move {
                tokio::select! {
                    answer = asking => answer,
                    _ = later.wait_for(|it| !it.members[&disk].live) => None,
                }
            }
        }))
    }

    fn weigh(&self, period: Period, answers: &Answers) -> Result<Finding> {
        let (catalog, local) = (&self.0.catalog, &self.0.local_record);
        let (members, recorded) = (self.0.disk_registry.borrow().members.clone(), local.commit());
        let before = DiskRegistry { members, ..DiskRegistry::default() };
        let epochs = self.fresh_epochs()?;
        self.compare(answers, &epochs);
        let (set, manifests) = (catalog.replica_set()?, catalog.manifests()?);
        let unseen = |name| if self.is_removed(name) { Report::Removed } else { Report::Unheard };
        let said = |member: &Member, status: Option<&ReplicaStatus>| match status {
            Some(status) => Report::of(status, &epochs),
            None if member.has_spoken => Report::Silent,
            None => Report::Unheard,
        };
        let listed = manifests.disks.iter().filter(|(_, it)| !it.retiring && !it.is_given_up);
        let live = before.members.values().filter(|it| it.live);
        let joined = BTreeSet::from_iter(live.map(|it| &it.holder.name));
        let away = listed.filter(|(_, it)| !joined.contains(&it.holder.name));
        let mut reports = BTreeMap::from_iter(away.map(|(disk, it)| {
            let member = before.members.get(disk);
            (*disk, member.map_or_else(|| unseen(&it.holder.name), |it| said(it, None)))
        }));
        for (disk, member) in before.members.iter().filter(|(_, it)| it.live || it.silent) {
            let earlier = member.is_heard().then_some(&member.replica);
            reports.insert(*disk, said(member, answers.get(disk).or(earlier)));
        }
        // Only a replica's answer counts toward the proof, so only that needs to be fresh.
        for replica in set.replicas() {
            let report = before.holder_of(replica, &set).map(|it| {
                said(it, answers.get(&it.holder.disk)).in_place_of(replica, it.holder.disk)
            });
            reports.insert(replica.disk, report.unwrap_or_else(|| unseen(&replica.worker)));
        }
        let disk_registry = self.0.disk_registry.borrow();
        let ahead = disk_registry.members.values().filter(|it| it.ahead.is_some());
        let ahead = ahead.cloned().collect_vec();
        drop(disk_registry);
        reports.extend(ahead.iter().map(|it| (it.holder.disk, Report::Ahead)));
        let deserters = self.0.deserters.lock().disks.clone();
        reports.extend(deserters.keys().map(|disk| (*disk, Report::Ahead)));
        let evidence = Evidence {
            set: &set,
            reports: &reports,
            local_record: local.compare(recorded, &epochs),
            origin: catalog.origin()?,
            has_commits: epochs.last_commit().is_some(),
        };
        let verdict = judge(&evidence);
        if verdict == Verdict::Current && evidence.rests_on_doubtful_disks() {
            catalog.note_doubtful_proof()?;
        } else if verdict == Verdict::Stale {
            catalog.note_staleness(true)?;
        }
        let is_overtaken =
            verdict == Verdict::Current && !self.believe(period, epochs.last_commit())?;
        let named = ahead.iter().flat_map(|it| &it.replica.replica_set);
        let absent =
            set.replicas().filter(|it| !before.holder_of(it, &set).is_some_and(|it| it.live));
        let missing = absent.map(|it| &it.worker).chain(named.filter(|it| !joined.contains(it)));
        Ok(Finding {
            verdict: if is_overtaken { Verdict::Waiting } else { verdict },
            missing: missing.cloned().collect(),
            may_outvote: verdict == Verdict::Stale
                && deserters.is_empty()
                && evidence.holds_without_those_ahead(),
            stranger: deserters.into_values().next().or_else(|| self.0.driver.host.last_stranger()),
        })
    }

    /// Says whether `period` still lasts, and so has its proof now.
    pub(super) fn believe(&self, period: Period, last: Option<CommitId>) -> Result<bool> {
        let catalog = &self.0.catalog;
        // If another coordinator has accepted or recovered the catalog, that has closed this one's epoch.
        self.report()?;
        catalog.settle(period)?;
        self.0.driver.host.set_cluster(&catalog.replica_set()?.cluster);
        let running = catalog.roll()?.queries.into_iter().map(|it| it.term.query);
        *self.0.earlier_queries.lock() = Some((period, running.collect()));
        if !catalog.note_proof(period) {
            return Ok(false);
        }
        self.0.round_wanted.notify_one();
        self.0.review_wanted.notify_one();
        self.record_locally(last).map(|()| true)
    }

    /// Brings the local record up to the proven catalog's last commit, which may be another's.
    pub(super) fn record_locally(&self, last: Option<CommitId>) -> Result<()> {
        let (catalog, local) = (&self.0.catalog, &self.0.local_record);
        let last = last.unwrap_or(CommitId { revision: 0, epoch: self.epoch() });
        if local.lacks(last) {
            catalog.make_durable()?;
            if let Err(cause) = local.advance(last) {
                tracing::warn!(%cause, "the last commit could not be recorded");
            }
        }
        Ok(())
    }

    /// All that the catalog shows from then on is at least as late.
    pub(super) fn fresh_epochs(&self) -> Result<Epochs> {
        let epochs = self.0.catalog.epochs()?;
        self.0.catalog.refresh().map(|()| epochs)
    }

    /// See [`DiskRegistry::compare`].
    pub(super) fn compare(&self, answers: &Answers, epochs: &Epochs) {
        let has_changed = self.0.disk_registry.send_if_modified(|disk_registry| {
            let before = disk_registry.ahead().count();
            disk_registry.compare(|disk| answers.get(&disk), epochs, &self.0.catalog);
            disk_registry.ahead().count() != before
        });
        if has_changed {
            self.0.round_wanted.notify_one();
        }
    }
}
