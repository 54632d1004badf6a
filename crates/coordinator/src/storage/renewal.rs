//! Renews a proof for each statement, where another coordinator may have confirmed a commit that this
//! one's database does not show: on a second primary, or before a restore in place.
//!
//! The replicas are asked after the statement has begun, so no clock is trusted. All statements that
//! wait share one question.

use std::sync::atomic::Ordering::SeqCst;

use futures::StreamExt;
use pivotwell_protocol::{FileRequest, Result};
use pivotwell_replication::{Replica, ReplicaSet, Report, Verdict, renews};

use super::Storage;
use super::disk_registry::DiskRegistry;
use super::proof::{Answers, Finding};

impl Storage {
    /// Whether each statement must ask the replicas. A coordinator that is alone has made all commits.
    pub fn renews_proofs(&self) -> bool {
        self.0.local_record.is_shared()
    }

    pub(super) fn look_for_a_standby(&self) {
        // A server may keep its standbys secret.
        if !self.renews_proofs() && self.0.catalog.has_standby() == Ok(true) {
            self.0.local_record.note_standby();
        }
    }

    fn may_have_a_second_primary(&self) -> bool {
        self.renews_proofs() && self.0.catalog.is_on_a_server()
    }

    /// Whether no other database can have confirmed a commit before this call.
    pub(super) async fn rules_out_a_second_primary(&self) -> bool {
        !self.may_have_a_second_primary()
            || self.next_finding().await.is_ok_and(|it| it.verdict == Verdict::Current)
    }

    /// If a replica turns out to be ahead, the proof is withdrawn.
    pub(super) async fn renew(&self) -> Result<Finding> {
        let silent = match self.renews_proofs() {
            true => self.find_silent_quorum().await?.filter(|_| self.may_have_a_second_primary()),
            false => None,
        };
        self.0.has_lapsed.store(silent.is_some(), SeqCst);
        let verdict = if silent.is_some() { Verdict::Waiting } else { Verdict::Current };
        let missing = silent.into_iter().flatten().collect();
        Ok(Finding { verdict, missing, may_outvote: false, stranger: None })
    }

    /// The replicas that have not answered, unless the others renew the proof.
    async fn find_silent_quorum(&self) -> Result<Option<Vec<String>>> {
        'with_a_set: loop {
            let (set, mut answers) = (self.replica_set().await?, Answers::new());
            let mut asking = self.ask_replicas(&set, FileRequest::RecallReplica);
            loop {
                answers.extend(asking.next().await.flatten());
                if self.0.disk_registry.borrow().has_news(&answers) {
                    self.compare(&answers, &self.blocking(Self::fresh_epochs).await?);
                }
                let is_renewed = self.0.disk_registry.borrow().is_renewed(&set, &answers);
                if !is_renewed && !asking.is_empty() {
                    continue;
                }
                if **self.replica_set().await? != **set {
                    continue 'with_a_set;
                }
                let disk_registry = self.0.disk_registry.borrow();
                let report = |it| disk_registry.report(it, &set, &answers);
                let silent = set.replicas().filter(|it| report(it) == Report::Silent);
                let silent = silent.map(|it| it.worker.clone());
                return Ok((!is_renewed).then(|| silent.collect()));
            }
        }
    }
}

impl DiskRegistry {
    fn has_news(&self, answers: &Answers) -> bool {
        answers.values().any(|it| self.epochs.first_unknown(it).is_some())
    }

    fn is_renewed(&self, set: &ReplicaSet, answers: &Answers) -> bool {
        let replica = |disk| set.replicas().find(|it| it.disk == disk);
        renews(set, |disk| replica(disk).map_or(Report::Silent, |it| self.report(it, set, answers)))
    }

    fn report(&self, replica: &Replica, set: &ReplicaSet, answers: &Answers) -> Report {
        let disk = self.holder_of(replica, set).map(|it| it.holder.disk);
        let answer = disk.and_then(|it| answers.get_key_value(&it));
        answer.map_or(Report::Silent, |(&disk, status)| {
            Report::of(status, &self.epochs).in_place_of(replica, disk)
        })
    }
}
