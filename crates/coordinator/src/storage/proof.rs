//! Gathers the evidence that the catalog is current, and holds statements until it is.
//!
//! The catalog needs a new proof in each [`Period`], and after a disk has been found ahead of it. One
//! task makes the attempts, and [`judge`] decides each.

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
use pivotwell_replication::{Evidence, Report, Verdict, judge};

use super::disk_registry::DiskRegistry;
use super::{FOR_A_QUORUM, Storage};
use crate::clock;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(250);
/// A disk that knows better gets this long to speak, also where a proof could do without it.
const FOR_ALL_DISKS: Duration = Duration::from_secs(2);

/// The outcome of an attempt at a proof.
#[derive(Clone)]
pub(super) struct Finding {
    pub verdict: Verdict,
    /// The replicas that have not joined: those that the catalog names, and those that disks do.
    pub missing: BTreeSet<String>,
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
        Err(match self.verdict {
            Verdict::Current => return Ok(()),
            Verdict::Stale => {
                refusal("the catalog is older than the workers' files, or is another cluster's")
                    .with_detail(format!(
                        "{} has seen a commit that the catalog lacks. Nothing is read, changed or \
                         deleted.{missing}",
                        ahead.as_deref().unwrap_or("This coordinator")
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
                        "Start the others. If they are gone for good, run ALTER SYSTEM ACCEPT \
                         CATALOG.",
                    )
            }
        })
    }
}

impl Storage {
    /// Whether [`Self::await_catalog`] would succeed at once.
    pub fn believes_catalog(&self) -> bool {
        self.0.started.elapsed() > FOR_ALL_DISKS && self.is_proven()
    }

    pub(super) fn is_proven(&self) -> bool {
        self.0.catalog.proven_period().is_some()
            && self.0.disk_registry.borrow().ahead().next().is_none()
    }

    /// Returns once the catalog is known to be current, and fails if it is not.
    pub async fn await_catalog(&self) -> Result<()> {
        if let Some(for_all) = FOR_ALL_DISKS.checked_sub(self.0.started.elapsed()) {
            let known = self.blocking(|storage| storage.0.catalog.manifests()).await?;
            let all = |it: &DiskRegistry| known.disks.keys().all(|&disk| it.has_heard(disk));
            self.await_disk_registry(for_all, all).await;
        }
        if self.is_proven() {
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
            self.await_catalog().await?;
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
        loop {
            let attempt = self.0.attempts.fetch_add(1, SeqCst) + 1;
            let finding = match self.is_proven() {
                true => Ok(Finding { verdict: Verdict::Current, missing: BTreeSet::new() }),
                false => self.try_to_prove().await,
            };
            self.0.findings.send_modify(|last| *last = (attempt, finding));
            let _ = tokio::time::timeout(BETWEEN_ATTEMPTS, self.0.proof_wanted.notified()).await;
        }
    }

    /// Asks the replicas, and judges after each answer, so that a slow one holds up no proof.
    async fn try_to_prove(&self) -> Result<Finding> {
        let looking = self.blocking(|it| {
            it.0.catalog.refresh()?;
            Ok((it.0.catalog.period(), it.0.catalog.replica_set()?))
        });
        let (period, set) = looking.await?;
        let members = self.0.disk_registry.borrow().members.clone().into_values();
        let asked = members
            .filter(|it| it.live && it.is_heard() && (it.is_in(&set) || it.replica.was_renamed));
        let mut asking = FuturesUnordered::from_iter(asked.map(async |member| {
            let reply = self.0.workers.ask(&member.holder, FileRequest::DescribeReplica);
            (member.holder.disk, clock::timeout(FOR_ALL_DISKS, reply).await)
        }));
        let mut answers = BTreeMap::new();
        loop {
            if let Some((disk, Some(Ok(FileReply::Replica(status))))) = asking.next().await {
                answers.insert(disk, status);
            }
            let (so_far, are_all) = (answers.clone(), asking.is_empty());
            let finding = self.blocking(move |it| it.weigh(period, &so_far, are_all)).await?;
            if are_all || matches!(finding.verdict, Verdict::Current | Verdict::Stale) {
                return Ok(finding);
            }
        }
    }

    fn weigh(
        &self,
        period: Period,
        answers: &BTreeMap<DiskId, ReplicaStatus>,
        are_all: bool,
    ) -> Result<Finding> {
        let (catalog, local) = (&self.0.catalog, &self.0.local_record);
        let (members, recorded) = (self.0.disk_registry.borrow().members.clone(), local.commit());
        let epochs = catalog.epochs()?;
        catalog.refresh()?;
        let (set, manifests) = (catalog.replica_set()?, catalog.manifests()?);
        let listed = manifests.disks.values().filter(|it| !it.retiring && !it.is_given_up);
        let mut reports =
            BTreeMap::from_iter(listed.map(|it| (it.holder.name.clone(), Report::Silent)));
        for (disk, member) in members.iter().filter(|(_, it)| it.live || it.silent) {
            // Only a replica's answer counts toward the proof, so only that needs to be fresh.
            let earlier =
                Some(&member.replica).filter(|_| member.is_heard() && !member.is_in(&set));
            let status = answers.get(disk).or(earlier);
            let report = status.map_or(Report::Silent, |it| Report::of(it, &epochs));
            reports.insert(member.holder.name.clone(), report);
        }
        for (disk, status) in answers {
            let listed = manifests.disks.get(disk).map(|it| it.holder.name.clone());
            let Some(member) = members.get(disk) else { continue };
            let listed = listed.filter(|it| status.was_renamed && *it != member.holder.name);
            if let Some(former) = member.former_name.clone().or(listed)
                && matches!(reports.get(&former), None | Some(Report::Silent | Report::Empty))
            {
                reports.insert(former, Report::for_former_name(status, &epochs));
            }
        }
        for (disk, member) in &members {
            let found = answers.get(disk).and_then(|it| epochs.first_unknown(it));
            let ahead = found.or(member.ahead.filter(|commit| !epochs.know(*commit)));
            if ahead.is_some() != member.ahead.is_some() {
                self.note_ahead(*disk, ahead);
            }
            if found.is_some() {
                // A recovery looks there for what the catalog lacks.
                self.update_member(&member.holder, |it| it.replica = answers[disk].clone());
            }
            reports.extend(ahead.map(|_| (member.holder.name.clone(), Report::Ahead)));
        }
        let verdict = judge(&Evidence {
            set: &set,
            reports: &reports,
            local_record: local.compare(recorded, &epochs),
            has_moved: catalog.has_moved()?,
            has_stored_tables: manifests.tables.values().any(|it| it.dropped.is_none()),
            has_waited: are_all && self.0.started.elapsed() > FOR_ALL_DISKS,
        });
        let is_overtaken =
            verdict == Verdict::Current && !self.believe(period, epochs.last_commit())?;
        let ahead = members.values().filter(|it| it.ahead.is_some());
        let named = ahead.flat_map(|it| &it.replica.replica_set).map(String::as_str);
        let has_joined = |name: &str| members.values().any(|it| it.live && it.holder.name == name);
        let missing = set.workers().chain(named).filter(|name| !has_joined(name));
        Ok(Finding {
            verdict: if is_overtaken { Verdict::Waiting } else { verdict },
            missing: missing.map(str::to_owned).collect(),
        })
    }

    /// Says whether `period` still lasts, and so has its proof now.
    pub(super) fn believe(&self, period: Period, last: Option<CommitId>) -> Result<bool> {
        let catalog = &self.0.catalog;
        // If another coordinator has accepted or recovered the catalog, that has closed this one's epoch.
        self.report()?;
        catalog.settle(period)?;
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

    /// `ahead` is a commit that the disk remembers and the catalog lacks, if there is any.
    pub(super) fn note_ahead(&self, disk: DiskId, ahead: Option<CommitId>) {
        self.0.disk_registry.send_modify(|disk_registry| {
            let member = disk_registry.members.entry(disk);
            member.and_modify(|it| it.note_ahead(ahead, &self.0.catalog));
        });
        self.0.round_wanted.notify_one();
    }
}
