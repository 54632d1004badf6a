//! Sends the catalog's commits to its replicas, and confirms each once a commit quorum has it.
//!
//! A commit calls only the replicas. The other disks learn its id in the next round.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use pivotwell_catalog::{RecordedSet, ReplicaRecord, unproven};
use pivotwell_protocol::{
    CommitId, DiskId, Error, FileReply, FileRequest, Holder, RecordEnd, RecordPiece, ReplicaStatus,
    Result, SqlState,
};
use pivotwell_replication::{Replica, ReplicaSet, has_leapt};

use super::disk_registry::{DiskRegistry, Member};
use super::rounds::says_nothing_of_the_disk;
use super::{FOR_A_QUORUM, Storage};
use crate::clock;

const PIECE_BYTES: u64 = 1 << 20;
/// A disk may turn out to have less than it last said, and then needs another record.
const TRIES: usize = 3;
const BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// A commit that has waited this long looks again at who the replicas are.
const FOR_ONE_TRY: Duration = Duration::from_secs(2);

impl DiskRegistry {
    /// The replica's own disk, unless that is away and its worker has since had a new one.
    pub fn holder_of(&self, replica: &Replica, set: &ReplicaSet) -> Option<&Member> {
        let own = self.members.get(&replica.disk);
        own.filter(|it| it.live || it.silent).or_else(|| {
            let named = self.members.values().filter(|it| it.holder.name == replica.worker);
            named
                .filter(|it| !set.contains(it.holder.disk) && !it.replica.was_renamed)
                .chain(own)
                .max_by_key(|it| it.recency())
        })
    }

    /// The disk that serves in the place of the replica's own, which is then taken to be gone.
    pub fn successor_of(&self, replica: &Replica, set: &ReplicaSet) -> Option<&Member> {
        self.holder_of(replica, set).filter(|it| it.holder.disk != replica.disk && it.serves())
    }

    /// Whether enough replicas serve for a commit to be confirmed. Once the first workers have
    /// joined, they must be made replicas before that.
    pub fn serves_a_quorum(&self, set: &ReplicaSet) -> bool {
        match set.members.is_empty() {
            true => !self.members.values().any(|it| it.serves() || it.is_coming()),
            false => set.is_quorum(|disk| self.serves(disk)),
        }
    }
}

impl Storage {
    pub(super) async fn replica_set(&self) -> Result<Arc<RecordedSet>> {
        self.blocking(|storage| storage.0.catalog.replica_set()).await
    }

    /// For a change that has yet to commit, so that a refusal leaves nothing in doubt.
    pub async fn await_commit_quorum(&self) -> Result<()> {
        if clock::timeout(FOR_A_QUORUM, self.until_a_quorum_serves()).await.transpose()?.is_some() {
            return Ok(());
        }
        let message = "too few catalog replicas are reachable to confirm a change";
        let error = Error::new(SqlState::INSUFFICIENT_RESOURCES, message);
        Err(self.explain_missing_quorum(error, "Nothing has changed.").await)
    }

    pub(super) async fn until_a_quorum_serves(&self) -> Result<()> {
        loop {
            // The registry may not show yet that a worker is gone, though `/health` already does.
            let looking = self.blocking(|storage| {
                storage.look_at_workers();
                storage.0.catalog.replica_set()
            });
            let set = looking.await?;
            if self.0.disk_registry.borrow().serves_a_quorum(&set) {
                return Ok(());
            }
            tokio::time::sleep(BETWEEN_TRIES / 4).await;
        }
    }

    /// Returns once no catalog can be proven current that lacks what this coordinator has changed.
    pub async fn confirm_changes(&self) -> Result<()> {
        let confirmed = *self.0.confirmed.lock();
        let last = self.0.catalog.last_commit();
        let Some(commit) = last.filter(|it| it.revision > confirmed) else { return Ok(()) };
        let mut cause = None;
        let confirming = async {
            loop {
                match self.try_to_confirm(commit).await {
                    Ok(Some(set)) => return set,
                    outcome => cause = outcome.err().filter(|it| *it != unproven()),
                }
                tokio::time::sleep(BETWEEN_TRIES).await;
            }
        };
        let in_doubt = |message| Error::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, message);
        let Some(set) = clock::timeout(FOR_A_QUORUM, confirming).await else {
            let error = in_doubt("the change is in the catalog, but on too few of its replicas");
            let stands = "It stands unless the catalog is lost";
            return Err(match cause {
                Some(cause) => error.with_detail(format!("{stands}: {cause}.")),
                None => self.explain_missing_quorum(error, &format!("{stands}.")).await,
            });
        };
        let recording =
            self.blocking(move |it| it.0.local_record.advance(commit).map_err(Error::internal));
        if let (Err(cause), true) = (recording.await, set.members.is_empty()) {
            let message = "the change is in the catalog, but no disk could take note of it";
            return Err(in_doubt(message).with_detail(cause.message));
        }
        let mut confirmed = self.0.confirmed.lock();
        *confirmed = commit.revision.max(*confirmed);
        Ok(())
    }

    /// Returns the set of which a quorum has the commit, if one has.
    async fn try_to_confirm(&self, commit: CommitId) -> Result<Option<Arc<RecordedSet>>> {
        let set = self.replica_set().await?;
        if clock::timeout(FOR_ONE_TRY, self.replicate(commit, &set)).await != Some(true) {
            return self.blocking(|it| it.0.catalog.refresh().map(|()| None)).await;
        }
        // Look at the database after the replicas have answered. If it lost the commit before that,
        // another coordinator may have had it proven current while the records were on their way.
        // The set may have changed before the commit too.
        let looking =
            self.blocking(|it| it.0.catalog.refresh().and_then(|()| it.0.catalog.replica_set()));
        let set = looking.await?;
        // After an acceptance, a later commit on a replica does not imply this one.
        let may_be_given_up = has_leapt(commit.revision, self.0.catalog.revision());
        Ok((self.is_on_a_quorum(commit, &set) && !may_be_given_up).then_some(set))
    }

    async fn explain_missing_quorum(&self, error: Error, outcome: &str) -> Error {
        let Ok(set) = self.replica_set().await else { return error.with_detail(outcome) };
        if let Some(worker) = self.worker_ahead() {
            let cause = format!("{worker} has a commit that the catalog lacks");
            return error.with_detail(format!("{outcome} {cause}.")).with_hint(
                "The database may have failed over, or have a second primary. Point all \
                 coordinators at the one that has the latest commits.",
            );
        }
        let disk_registry = self.0.disk_registry.borrow();
        let is_away = |disk| !disk_registry.members.get(&disk).is_some_and(Member::can_replicate);
        let away = set.replicas().filter(|it| is_away(it.disk)).map(|it| &it.worker);
        error
            .with_detail(format!(
                "{outcome} A change needs most of {}, in two zones if they have two. Away or \
                 failing: {}.",
                set.names().join(", "),
                away.sorted().dedup().format(", ")
            ))
            .with_hint(
                "Start those workers. If they are gone for good, run ALTER SYSTEM ACCEPT CATALOG.",
            )
    }

    pub(super) fn is_on_a_quorum(&self, commit: CommitId, set: &ReplicaSet) -> bool {
        let disk_registry = self.0.disk_registry.borrow();
        set.is_quorum(|disk| disk_registry.members.get(&disk).is_some_and(|it| it.has(commit)))
    }

    /// Sends the commit to the replicas that serve. Returns true as soon as a quorum has it, and
    /// false once none is left to wait for.
    pub(super) async fn replicate(&self, commit: CommitId, set: &ReplicaSet) -> bool {
        let mut sending = self.send_to(set.disks(), commit);
        while !self.is_on_a_quorum(commit, set) {
            if sending.next().await.is_none() {
                return false;
            }
        }
        true
    }

    /// The sendings go on to their ends, whether or not anyone waits.
    pub(super) fn send_to(
        &self,
        disks: impl Iterator<Item = DiskId>,
        commit: CommitId,
    ) -> FuturesUnordered<futures::future::BoxFuture<'static, ()>> {
        let disk_registry = self.0.disk_registry.borrow();
        let members = disks.unique().filter_map(|disk| disk_registry.members.get(&disk));
        let lacking = members.filter(|it| it.serves() && it.ahead.is_none() && !it.has(commit));
        lacking
            .map(|it| tokio::spawn(self.clone().bring_up_to(it.clone(), commit)).map(drop).boxed())
            .collect()
    }

    async fn bring_up_to(self, member: Member, commit: CommitId) {
        let (holder, mut disk_registry) = (&member.holder, self.0.disk_registry.subscribe());
        let sending = async {
            let _in_turn = (member.sending.lock().await, self.0.senders.acquire().await);
            for is_first in (0..TRIES).map(|tried| tried == 0) {
                let status = self.status_of(holder);
                if status.has(commit) {
                    break;
                }
                // A disk that has lost its memory may have voted for another history before.
                let has_forgotten = status.last_commit.is_none() || status.is_suspect();
                if has_forgotten
                    && !member.saw_acceptance
                    && !self.rules_out_a_second_primary().await
                {
                    return Err(unproven());
                }
                let known = status.clone();
                let record = self.blocking(move |it| it.record_for(&known, commit, is_first));
                self.send_record(holder, &status, &record.await?).await?;
            }
            Ok::<_, Error>(())
        };
        let is_gone = |it: &DiskRegistry| {
            !it.members.get(&holder.disk).is_some_and(|now| now.serves() && now.run == member.run)
        };
        tokio::select! {
            sent = sending => if let Some(error) = sent.err().filter(|it| *it != unproven()) {
                tracing::warn!(worker = holder.name, %error, "a commit was not replicated");
            },
            _ = disk_registry.wait_for(is_gone) => {}
        }
    }

    fn status_of(&self, holder: &Holder) -> ReplicaStatus {
        let disk_registry = self.0.disk_registry.borrow();
        disk_registry.members.get(&holder.disk).map(|it| it.replica.clone()).unwrap_or_default()
    }

    /// Most replicas need the same record. A snapshot is large, so it is neither waited for nor kept.
    ///
    /// Only a proven catalog makes one, since the disk that takes it vouches for that catalog. For the
    /// same reason a disk that has been emptied or put back gets one that is made after it has joined.
    fn record_for(
        &self,
        disk: &ReplicaStatus,
        commit: CommitId,
        may_reuse: bool,
    ) -> Result<Arc<ReplicaRecord>> {
        let catalog = &self.0.catalog;
        let make = || match disk.head {
            None => self.snapshot(),
            head => catalog.while_proven(|| catalog.replica_record(head)).map(Arc::new),
        };
        let Some(head) = disk.head.filter(|_| may_reuse && !disk.is_suspect()) else {
            return make();
        };
        let mut last = self.0.last_record.lock();
        let fits = |it: &&Arc<ReplicaRecord>| {
            it.span.mark.lineage == head.lineage
                && it.span.since <= head.commit.revision
                && it.span.mark.commit.revision >= commit.revision
        };
        let reuse = |record| catalog.while_proven(|| Ok(record));
        let record = last.as_ref().filter(fits).cloned().map_or_else(make, reuse)?;
        *last = Some(record.clone()).filter(|it| it.span.since > 0);
        Ok(record)
    }

    fn snapshot(&self) -> Result<Arc<ReplicaRecord>> {
        let catalog = &self.0.catalog;
        self.0.replica_snapshot.get(|| catalog.while_proven(|| catalog.replica_record(None)))
    }

    /// Replaces the records of the replicas that have many by one snapshot.
    pub(super) async fn shorten_replicas(&self, set: &ReplicaSet) -> Result<()> {
        let member = |disk| self.0.disk_registry.borrow().members.get(&disk).cloned();
        let members = set.disks().unique().filter_map(member);
        let long = members.filter(|it| it.serves() && it.replica.is_long).collect_vec();
        if long.is_empty() || !self.is_keeper() {
            return Ok(());
        }
        let snapshot = self.blocking(Self::snapshot).await?;
        let sending = long.iter().map(|it| self.send_record(&it.holder, &it.replica, &snapshot));
        futures::future::join_all(sending).await.into_iter().collect()
    }

    /// `before` is what the disk last said.
    async fn send_record(
        &self,
        holder: &Holder,
        before: &ReplicaStatus,
        record: &Arc<ReplicaRecord>,
    ) -> Result<()> {
        let set = self.replica_set().await?;
        let end = RecordEnd {
            span: record.span,
            known: record.epochs.replaceable_on(before, record.span.since),
            replica_set: set.names(),
            cluster: set.cluster.clone(),
        };
        let sent = self.send_pieces(holder, record, &end).await;
        if sent.as_ref().is_err_and(|error| !says_nothing_of_the_disk(error)) {
            self.update_member(holder, |it| it.replica_failed_at = Some(Instant::now()));
        }
        let mut status = sent?;
        record.epochs.vet(&mut status);
        // Another coordinator may have sent it a later commit, or one of a history that is lost.
        if !status.commits().all(|commit| commit.is_implied_by(&end.known)) {
            let epochs = self.blocking(Self::fresh_epochs).await?;
            if epochs.first_unknown(&status).is_some() {
                self.compare(&[(holder.disk, status)].into(), &epochs);
                return Err(unproven());
            }
            epochs.vet(&mut status);
        }
        self.update_member(holder, |it| (it.replica, it.replica_failed_at) = (status, None));
        Ok(())
    }

    async fn send_pieces(
        &self,
        holder: &Holder,
        record: &Arc<ReplicaRecord>,
        end: &RecordEnd,
    ) -> Result<ReplicaStatus> {
        let (upload, size, mut status) = (rand::random(), record.bytes.size(), Default::default());
        for offset in (0..size).step_by(PIECE_BYTES as usize) {
            let (record, is_last) = (record.clone(), offset + PIECE_BYTES >= size);
            let bytes = match offset == 0 && is_last {
                // So short a record is in memory.
                true => record.bytes.read(0, size)?,
                false => self.blocking(move |_| record.bytes.read(offset, PIECE_BYTES)).await?,
            };
            let piece = RecordPiece { upload, offset, bytes, end: is_last.then(|| end.clone()) };
            match self.0.workers.ask(holder, FileRequest::ExtendReplica(piece)).await? {
                FileReply::Replica(now) => status = now,
                _ => return Err(Error::internal("a disk did not describe its replica")),
            }
        }
        Ok(status)
    }

    /// For what nobody waits for.
    pub(super) fn update_member(&self, holder: &Holder, update: impl FnOnce(&mut Member)) {
        self.0.disk_registry.send_if_modified(|disk_registry| {
            disk_registry.members.entry(holder.disk).and_modify(update);
            false
        });
    }
}

pub(super) fn to_remember(commit: CommitId, set: &RecordedSet) -> FileRequest {
    FileRequest::Remember { commit, replica_set: set.names(), cluster: set.cluster.clone() }
}
