//! Keeps the catalog's replicas filled, and their set on the workers that serve.
//!
//! Any coordinator reviews the set when a worker joins it or drains. Otherwise only the one that has the lease
//! does, so that two which reach different workers do not undo each other's changes.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use itertools::Itertools;
use pivotwell_catalog::RecordedSet;
use pivotwell_protocol::{CommitId, Result};
use pivotwell_replication::{Availability, Candidate, Replica, ReplicaSet};

use super::Storage;
use super::catalog_replicas::to_remember;
use super::disk_registry::Member;
use crate::clock;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that has gone is replaced after this long, since another failure could end the quorum.
const LONGEST_ABSENCE: Duration = Duration::from_secs(2);
/// A disk that has failed to write its replica is no candidate for this long.
const EXCLUDED: Duration = Duration::from_secs(10);
const FOR_A_SLOW_REPLICA: Duration = Duration::from_secs(3);
/// A change takes two, and a few may lose against another coordinator's.
const MOST_STEPS: usize = 8;

impl Storage {
    pub(super) async fn keep_replicas(self) {
        let interval = (self.longest_absence() / 2).clamp(REVIEW_INTERVAL / 10, REVIEW_INTERVAL);
        loop {
            let members = self.0.disk_registry.borrow().members.clone().into_values();
            let joined = members.filter(|it| it.reconciled && !it.is_reviewed).collect_vec();
            if let Err(error) = self.review_replicas(!joined.is_empty() || self.is_keeper()).await {
                tracing::debug!(%error, "the replicas of the catalog could not be looked after");
            }
            for member in joined {
                let is_same = |it: &Member| (it.run, it.draining) == (member.run, member.draining);
                self.update_member(&member.holder, |it| it.is_reviewed |= is_same(it));
            }
            if let Ok(set) = self.replica_set().await {
                self.0.driver.host.set_cluster(&set.cluster);
                self.hold_replicas(&set);
                self.0.disk_registry.send_if_modified(|it| {
                    it.replica_set = ReplicaSet::clone(&set);
                    false
                });
            }
            let _ = tokio::time::timeout(interval, self.0.review_wanted.notified()).await;
        }
    }

    /// Keeps a replica that drains from leaving before it has had the chance to hand over, and
    /// while it would take the quorum with it.
    fn hold_replicas(&self, set: &ReplicaSet) {
        let candidates = self.candidates(set, None);
        let held = {
            let disk_registry = self.0.disk_registry.borrow();
            let is_coming = |disk| disk_registry.members.get(&disk).is_some_and(Member::is_coming);
            let is_awaited = set.awaits_handover(&candidates, is_coming);
            let may_leave = |it: &Member| {
                let is_of_no_help = it.has_failed() || it.ahead.is_some();
                it.draining && (is_of_no_help || it.is_reviewed && !is_awaited)
            };
            let held = set.replicas().filter_map(|it| match disk_registry.holder_of(it, set) {
                Some(member) => (!may_leave(member)).then_some(&member.holder.name),
                None => Some(&it.worker),
            });
            held.cloned().collect()
        };
        self.0.driver.keep_catalog_replicas(held);
    }

    /// Shorter than the wait for a repair, so that a cluster whose files are whole again has its set too.
    fn longest_absence(&self) -> Duration {
        LONGEST_ABSENCE.min(self.0.repair_after / 2)
    }

    async fn review_replicas(&self, may_change: bool) -> Result<()> {
        for _ in 0..MOST_STEPS {
            if !self.is_proven() {
                return Ok(());
            }
            let reading = self.blocking(|storage| {
                let catalog = &storage.0.catalog;
                catalog.while_proven(|| {
                    catalog.refresh()?;
                    Ok((catalog.replica_set()?, catalog.epochs()?.last_commit()))
                })
            });
            let (set, last) = reading.await?;
            let wanted = may_change.then(|| set.wanted(&self.candidates(&set, last)));
            let wanted = wanted.unwrap_or_default();
            if let Some(last) = last {
                let newcomers = wanted.iter().map(|it| it.disk).filter(|it| !set.contains(*it));
                let filling = self.send_to(newcomers, last).count();
                let both = futures::future::join(self.replicate(last, &set), filling);
                clock::timeout(FOR_A_SLOW_REPLICA, both).await;
                if may_change && wanted != set.members {
                    // The new quorum may need members that the old one has not waited for.
                    let mut rest = self.send_to(set.disks(), last);
                    let has_next = || set.next(&self.candidates(&set, Some(last))).is_some();
                    let waiting = async { while !has_next() && rest.next().await.is_some() {} };
                    clock::timeout(FOR_A_SLOW_REPLICA, waiting).await;
                }
            }
            let successors = self.with_successors(&set).filter(|_| may_change);
            if successors.is_some() && !self.rules_out_a_second_primary().await {
                return Ok(());
            }
            if let Some(rest) = successors.or(self.without_removed(&set).filter(|_| may_change)) {
                self.blocking(move |it| it.0.catalog.force_replica_set(&set, &rest)).await?;
                continue;
            }
            let Some(next) = set.next(&self.candidates(&set, last)).filter(|_| may_change) else {
                if last.is_none_or(|last| self.is_on_a_quorum(last, &set)) {
                    self.blocking(move |it| it.record_locally(last)).await?;
                }
                return self.shorten_replicas(&set).await;
            };
            if !self.rules_out_a_second_primary().await {
                return Ok(());
            }
            if last.is_none() && !self.mark_first_replicas(&set, &next).await {
                continue;
            }
            let workers = next.members.iter().map(|it| &it.worker).join(", ");
            let is_final = next.previous.is_empty();
            if self.blocking(move |it| it.0.catalog.change_replica_set(&set, &next)).await?
                && is_final
            {
                tracing::info!(workers, "the catalog has new replicas");
                self.0.round_wanted.notify_one();
            }
        }
        Ok(())
    }

    /// Before the first commit there is no record to fill them with. Unless they note that, they would
    /// look emptied after a restart, and could not prove the catalog. Says whether all new members have.
    async fn mark_first_replicas(&self, set: &RecordedSet, next: &ReplicaSet) -> bool {
        let commit = CommitId { revision: 0, epoch: self.epoch() };
        let request = to_remember(commit, set);
        let heard = self.heard_disks();
        let marking = next.disks().unique().map(async |disk| {
            let Some(holder) = heard.iter().find(|it| it.disk == disk) else {
                return set.contains(disk);
            };
            let asking = self.0.workers.ask(holder, request.clone());
            let is_marked = matches!(clock::timeout(FOR_A_SLOW_REPLICA, asking).await, Some(Ok(_)));
            self.update_member(holder, |it| it.replica_failed_at = (!is_marked).then(Instant::now));
            is_marked || set.contains(disk)
        });
        join_all(marking).await.into_iter().all(|it| it)
    }

    /// `pivotwell cluster` may be started with fewer workers than before. That is the administrator's
    /// word that the others are gone. It numbers its workers from `worker-0`.
    pub(super) fn is_removed(&self, worker: &str) -> bool {
        let number = worker.strip_prefix("worker-").and_then(|it| it.parse::<usize>().ok());
        number.zip(self.0.cluster_workers).is_some_and(|(number, count)| number >= count)
    }

    fn without_removed(&self, set: &ReplicaSet) -> Option<ReplicaSet> {
        let disk_registry = self.0.disk_registry.borrow();
        let serves_or_is_removed = |it: &Replica| match disk_registry.holder_of(it, set) {
            Some(member) => member.serves(),
            None => self.is_removed(&it.worker),
        };
        let has_removed = set.replicas().any(|it| disk_registry.holder_of(it, set).is_none());
        let present = disk_registry.members.values().filter(|it| it.serves());
        let present = present.map(|it| Replica::from(&*it.holder));
        (has_removed && set.replicas().all(serves_or_is_removed))
            .then(|| set.forced(&Vec::from_iter(present)))?
    }

    /// If the set has a quorum only with the disks that its workers have come back with. Otherwise it
    /// changes as after any loss.
    fn with_successors(&self, set: &ReplicaSet) -> Option<ReplicaSet> {
        let disk_registry = self.0.disk_registry.borrow();
        let successor = |it: &Replica| Some((&*disk_registry.successor_of(it, set)?.holder).into());
        let next = set.with_successors(successor);
        (!disk_registry.serves_a_quorum(set) && disk_registry.serves_a_quorum(&next))
            .then_some(next)
    }

    /// All disks that have joined, and the members of `set` that are overdue or retired without having done so.
    fn candidates(&self, set: &ReplicaSet, last: Option<CommitId>) -> Vec<Candidate> {
        let (is_keeper, leaving) = (self.is_keeper(), self.0.driver.leaving_workers());
        let known = self.0.catalog.manifest_store().last_read();
        let disk_registry = self.0.disk_registry.borrow();
        let availability = |it: &Member| {
            let is_overdue = match it.serves() {
                true => it.replica_failed_at.is_some_and(|at| at.elapsed() < EXCLUDED),
                false => it.missed_since.is_some_and(|at| at.elapsed() > self.longest_absence()),
            };
            match (it.retiring, is_overdue) {
                (true, _) => Availability::Retiring,
                _ if leaving.contains(&it.holder.name) => Availability::Draining,
                (_, true) if is_keeper => Availability::Overdue,
                (_, false) if it.serves() && !it.draining => Availability::Serving,
                _ => Availability::Away,
            }
        };
        let is_succeeded = |it: &&Replica| disk_registry.successor_of(it, set).is_some();
        let gone = Vec::from_iter(set.replicas().filter(is_succeeded).map(|it| it.disk));
        let joined = disk_registry.members.values().filter(|it| !gone.contains(&it.holder.disk));
        let joined = joined.sorted_by_key(|it| &it.holder.name).map(|it| Candidate {
            replica: Replica::from(&*it.holder),
            availability: availability(it),
            is_up_to_date: it.serves() && last.is_none_or(|last| it.has(last)),
        });
        let has_waited = is_keeper && self.0.started.elapsed() > self.0.repair_after;
        let others = set.replicas().filter_map(|it| {
            let availability = match disk_registry.members.contains_key(&it.disk) {
                _ if gone.contains(&it.disk) => Availability::Retiring,
                true => return None,
                false if known.has_retired(&it.worker) => Availability::Retiring,
                false => has_waited.then_some(Availability::Overdue)?,
            };
            Some(Candidate { replica: it.clone(), availability, is_up_to_date: false })
        });
        joined.chain(others).collect()
    }
}
