//! What a coordinator does, in the steps between which other nodes and faults may come.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pivotwell_protocol::{CommitId, DiskId, EpochId, RecordEnd, RecordSpan, ReplicaStatus};
use pivotwell_replication::{
    Availability, Candidate, Epoch, Evidence, LocalRecord, LoggedCommit, Origin, Replica,
    ReplicaSet, Report, SeenCommits, Verdict, has_leapt, judge, renews,
};
use rand::RngExt;

use crate::files::Writer;
use crate::world::{Catalog, Disk, Message, Outcome, Violation, World};

#[derive(Default)]
pub struct Coordinator {
    pub process: u64,
    pub is_paused: bool,
    pub has_lapsed: bool,
    pub is_proven: bool,
    pub is_accepting: bool,
    /// The commit id in its folder.
    pub record: Option<CommitId>,
    period: u64,
    run: Option<u64>,
    tried: Option<CommitId>,
    seen: SeenCommits,
    cache: Cache,
    /// What each disk last said, and in which run of its worker.
    pub heard: BTreeMap<DiskId, (u64, ReplicaStatus)>,
    pub ahead: BTreeMap<DiskId, CommitId>,
    /// The workers that it cannot reach.
    pub cut_off: BTreeSet<usize>,
    pub writer: Writer,
    /// The answers of the replicas that have yet to be weighed, and the period before they were asked.
    asked: Option<(u64, BTreeMap<DiskId, ReplicaStatus>)>,
    /// The changes that wait for a quorum.
    pub unconfirmed: Vec<(u64, CommitId)>,
    held: Option<Answer>,
}

#[derive(Clone, Default)]
struct Cache {
    changes: BTreeSet<u64>,
    revision: u64,
    recoveries: u64,
    set: ReplicaSet,
}

/// It was read in a period that had no proof yet.
struct Answer {
    read: Cache,
    period: u64,
    /// What had been confirmed when its statement began.
    due: BTreeSet<u64>,
}

impl Coordinator {
    pub fn new(process: u64) -> Self {
        Self { process, ..Self::default() }
    }

    pub fn has_seen_all_of(&self, catalog: &Catalog) -> bool {
        self.seen.first_number() == catalog.log.last().map(|it| it.number)
    }

    pub fn end_period(&mut self) {
        (self.period, self.is_proven) = (self.period + 1, false);
    }
}

impl World {
    pub fn restart_coordinator(&mut self, at: usize, is_emptied: bool) {
        let record = self.coordinators[at].record.filter(|_| !is_emptied);
        self.coordinators[at] = Coordinator { record, ..Coordinator::new(self.rng.random()) };
    }

    /// The start of each transaction. False if the coordinator has had to start again.
    pub fn refresh(&mut self, at: usize) -> bool {
        let (own, catalog) = (&mut self.coordinators[at], &self.database);
        let is_new_run = own.run.replace(self.run) != Some(self.run);
        if (std::mem::take(&mut own.has_lapsed) || is_new_run) && self.rules.proves_again {
            own.end_period();
        }
        let is_whole = match self.rules.has_commit_ids {
            true => own.seen.are_in(&catalog.log),
            false => own.seen.first_number() <= catalog.log.last().map(|it| it.number),
        };
        if !is_whole {
            self.note("noticed a loss", at);
            self.restart_coordinator(at, false);
            return false;
        }
        if !self.rules.has_commit_ids {
            own.seen = SeenCommits::default();
        }
        own.seen.note(&catalog.log);
        if own.cache.recoveries != catalog.recoveries {
            own.cache = Cache { recoveries: catalog.recoveries, ..Cache::default() };
        }
        if catalog.revision > own.cache.revision {
            let news = catalog.changes.iter().filter(|(_, at)| **at > own.cache.revision);
            own.cache.changes.extend(Vec::from_iter(news.map(|(id, _)| *id)));
            (own.cache.revision, own.cache.set) = (catalog.revision, catalog.set.clone());
        }
        true
    }

    pub fn refresh_proven(&mut self, at: usize) -> bool {
        self.refresh(at) && self.coordinators[at].is_proven
    }

    /// A transaction that leaves no commit id for the disks.
    pub fn write(&mut self, at: usize, change: impl FnOnce(&mut Catalog)) {
        let catalog = Rc::make_mut(&mut self.database);
        catalog.revision += 1;
        change(catalog);
        catalog
            .log
            .push(LoggedCommit { number: catalog.log.len() as u64 + 1, id: self.rng.random() });
        if !self.sets.contains(&catalog.set) && !catalog.set.members.is_empty() {
            self.sets.push(catalog.set.clone());
        }
        // The answer to the commit may be lost, and the database fail before it is asked again.
        if self.rng.random_bool(0.9) {
            self.refresh(at);
        }
    }

    pub fn commit(&mut self, at: usize, change: impl FnOnce(&mut Catalog)) -> CommitId {
        let is_last = |tried: &CommitId| {
            self.database
                .epochs
                .0
                .get(&tried.epoch)
                .is_some_and(|it| it.committed == tried.revision && !it.doubted)
        };
        let tried = self.coordinators[at].tried.filter(is_last);
        let epoch = tried.map_or(EpochId(self.rng.random()), |it| it.epoch);
        self.write(at, |catalog| {
            change(catalog);
            catalog
                .epochs
                .0
                .insert(epoch, Epoch { committed: catalog.revision, ..Epoch::default() });
        });
        *self.coordinators[at].tried.insert(CommitId { revision: self.database.revision, epoch })
    }

    pub fn has_joined(&self, worker: usize) -> bool {
        self.workers[worker].is_up && self.workers[worker].disk.may_join(&self.database.cluster)
    }

    pub fn reaches(&self, at: usize, worker: usize) -> bool {
        self.has_joined(worker) && !self.coordinators[at].cut_off.contains(&worker)
    }

    pub fn serves(&self, at: usize, worker: usize) -> bool {
        let now = &self.workers[worker];
        let heard = self.coordinators[at].heard.get(&now.disk.id);
        self.reaches(at, worker) && heard.is_some_and(|(run, _)| *run == now.run)
    }

    pub fn number_of(&self, disk: DiskId) -> usize {
        self.disks[&disk]
    }

    pub fn disk_serves(&self, at: usize, disk: DiskId) -> bool {
        let worker = self.number_of(disk);
        self.workers[worker].disk.id == disk && self.serves(at, worker)
    }

    /// The disk that serves in the place of the replica's own.
    fn successor_of(&self, at: usize, replica: &Replica) -> Option<Replica> {
        let named =
            self.workers.iter().find(|it| it.is_new_for(replica, &self.database.set))?.replica();
        (self.disk_serves(at, named.disk) && !self.disk_serves(at, replica.disk)).then_some(named)
    }

    /// Of each replica that has answered, or whose successor has.
    fn reports(
        &self,
        at: usize,
        answers: &BTreeMap<DiskId, ReplicaStatus>,
    ) -> BTreeMap<DiskId, Report> {
        let report = |status| match Report::of(status, &self.database.epochs) {
            Report::WasAway if !self.rules.doubts_the_absent => Report::Agrees,
            report => report,
        };
        let mut all = BTreeMap::from_iter(answers.iter().map(|(disk, it)| (*disk, report(it))));
        for replica in self.database.set.replicas() {
            if let Some(Replica { disk, .. }) = self.successor_of(at, replica)
                && let Some(status) = answers.get(&disk)
            {
                all.insert(replica.disk, report(status).in_place_of(replica, disk));
            }
        }
        all
    }

    fn answers(&self, at: usize) -> BTreeMap<DiskId, ReplicaStatus> {
        let serving = (0..self.workers.len()).filter(|&worker| self.serves(at, worker));
        serving.map(|it| &self.workers[it].disk).map(|it| (it.id, it.status())).collect()
    }

    fn has(&self, at: usize, disk: DiskId, commit: CommitId) -> bool {
        let own = &self.coordinators[at];
        !own.ahead.contains_key(&disk) && own.heard.get(&disk).is_some_and(|it| it.1.has(commit))
    }

    pub fn is_on_a_quorum(&self, at: usize, commit: CommitId) -> bool {
        let set = &self.coordinators[at].cache.set;
        let has = |disk| self.has(at, disk, commit);
        match self.rules.has_quorum {
            true => set.is_quorum(has),
            false => set.disks().all(|it| has(it) || !self.disk_serves(at, it)),
        }
    }

    /// The call of a worker whose id the catalog does not know.
    fn refuse(&mut self, at: usize, worker: usize) {
        let Disk { id, cluster, .. } = self.workers[worker].disk.clone();
        if self.rules.remembers_refusals
            && !self.coordinators[at].cut_off.contains(&worker)
            && self.refresh(at)
            && self.database.set.contains(id)
        {
            let ids = (self.database.cluster.current.clone(), cluster.unwrap_or_default());
            Rc::make_mut(&mut self.database).refused.insert(id, ids);
            self.coordinators[at].end_period();
            self.note("refused a replica", (at, worker));
        }
    }

    /// A worker's inventory.
    pub fn hear(&mut self, at: usize, worker: usize) {
        if self.workers[worker].is_up && !self.has_joined(worker) {
            self.refuse(at, worker);
        } else if self.reaches(at, worker) && self.refresh(at) {
            if self.database.refused.contains_key(&self.workers[worker].disk.id) {
                Rc::make_mut(&mut self.database).refused.remove(&self.workers[worker].disk.id);
            }
            let (own, now) = (&mut self.coordinators[at], &mut self.workers[worker]);
            if self.database.adopts || now.disk.cluster.is_none() {
                now.disk.follow(&self.database.cluster);
            }
            let (disk, mut status) = (now.disk.id, now.disk.status());
            match self.database.epochs.first_unknown(&status) {
                Some(commit) if own.ahead.insert(disk, commit).is_none() => own.end_period(),
                Some(_) => {}
                None => drop(own.ahead.remove(&disk)),
            }
            self.database.epochs.vet(&mut status);
            own.heard.insert(disk, (now.run, status));
        }
    }

    pub fn change(&mut self, at: usize) {
        if self.refresh_proven(at) && !self.database.set.members.is_empty() {
            let Some(id) = self.end_write(at) else { return };
            let commit =
                self.commit(at, |catalog| _ = catalog.changes.insert(id, catalog.revision));
            if self.coordinators[at].has_seen_all_of(&self.database) {
                self.coordinators[at].unconfirmed.push((id, commit));
            }
            self.note("committed", (at, commit));
        }
    }

    fn candidates(&self, at: usize) -> Vec<Candidate> {
        let last = self.database.epochs.last_commit();
        let workers = self.workers.iter().enumerate().map(|(number, worker)| Candidate {
            replica: worker.replica(),
            availability: match (worker.is_retiring, self.serves(at, number)) {
                (true, true) if number % 2 == 1 && self.rules.keeps_two_replicas => {
                    Availability::Draining
                }
                (true, serves) if serves || number % 2 == 0 => Availability::Retiring,
                (_, true) => Availability::Serving,
                // The first has the lease.
                _ if at == 0 => Availability::Overdue,
                _ => Availability::Away,
            },
            is_up_to_date: self.serves(at, number)
                && last.is_none_or(|it| self.has(at, worker.disk.id, it)),
        });
        // Their disks are not the ones that their workers have now.
        let others = self.database.set.replicas().filter(|it| !self.disk_serves(at, it.disk));
        let others = others.filter_map(|it| {
            let availability = match self.successor_of(at, it) {
                Some(_) => Availability::Retiring,
                None if self.workers.iter().any(|worker| worker.disk.id == it.disk) => return None,
                None => (at == 0).then_some(Availability::Overdue)?,
            };
            Some(Candidate { replica: it.clone(), availability, is_up_to_date: false })
        });
        others.chain(workers).collect()
    }

    /// Sends records to the replicas, and to the workers that are to become replicas.
    pub fn replicate(&mut self, at: usize) {
        let Some(mark) = self.refresh_proven(at).then(|| self.database.mark()).flatten() else {
            return;
        };
        let (catalog, own) = (&self.database, &self.coordinators[at]);
        let wanted = catalog.set.wanted(&self.candidates(at));
        let is_renewed = self.is_renewed(at);
        for (&disk, (run, status)) in &own.heard {
            let is_replica = catalog.set.contains(disk) || wanted.iter().any(|it| it.disk == disk);
            let has_forgotten = status.last_commit.is_none() || status.is_suspect();
            let may_be_told = !own.ahead.contains_key(&disk)
                && (!has_forgotten || is_renewed || own.is_accepting);
            if is_replica && may_be_told && self.disk_serves(at, disk) && !status.has(mark.commit) {
                let known = catalog.epochs.replaceable_on(status, 0);
                let end = RecordEnd {
                    span: RecordSpan { since: 0, mark },
                    known,
                    replica_set: Vec::new(),
                    cluster: catalog.cluster.clone(),
                };
                let (from, to) = ((at, own.process), (self.number_of(disk), *run));
                self.network.push(Message { from, to, catalog: catalog.clone(), end });
            }
        }
    }

    pub fn deliver(&mut self, message: Message, is_answered: bool) {
        let ((at, process), (number, run)) = (message.from, message.to);
        let worker = &mut self.workers[number];
        if !worker.is_up || worker.run != run {
            return;
        }
        worker.note_name();
        // A new disk makes up for an earlier one only once the set has dropped that.
        let is_earlier = |it| self.disks[&it] == number && it != worker.disk.id;
        let awaits_a_change = message.catalog.set.disks().any(is_earlier);
        worker.is_damaged &= !worker.disk.extend(&message) || awaits_a_change;
        let (own, mut status) = (&mut self.coordinators[at], worker.disk.status());
        message.catalog.epochs.vet(&mut status);
        if !is_answered || own.process != process {
            return;
        }
        if status.commits().all(|it| it.is_implied_by(&message.end.known)) {
            own.heard.insert(worker.disk.id, (run, status));
        } else if !own.is_paused {
            self.hear(at, number);
        }
    }

    pub fn confirm(&mut self, at: usize) -> Outcome {
        for (id, commit) in std::mem::take(&mut self.coordinators[at].unconfirmed) {
            let is_on_a_quorum = self.is_on_a_quorum(at, commit);
            if is_on_a_quorum && self.rules.looks_after_the_quorum && !self.refresh(at) {
                return Ok(());
            }
            let is_given_up = has_leapt(commit.revision, self.coordinators[at].cache.revision);
            if is_on_a_quorum && self.is_on_a_quorum(at, commit) && !is_given_up {
                self.coordinators[at].record = self.coordinators[at].record.max(Some(commit));
                self.confirmed.insert(id);
                self.note("confirmed", (at, commit));
                let replicas = BTreeSet::from_iter(self.database.set.disks());
                if self.database.owes_two_replicas && replicas.len() < 2 {
                    return Err(Violation::OneDisk);
                }
            } else {
                self.coordinators[at].unconfirmed.push((id, commit));
            }
        }
        Ok(())
    }

    /// What the replicas answer if they are asked now. The only coordinator need not ask.
    pub fn is_renewed(&self, at: usize) -> bool {
        let report = |disk| {
            self.reports(at, &self.answers(at)).get(&disk).copied().unwrap_or(Report::Silent)
        };
        !(self.rules.renews_proofs && self.needs_renewals)
            || self.coordinators.len() == 1
            || renews(&self.database.set, report)
    }

    /// Every disk learns the last commit's id, once a quorum has it.
    pub fn tell(&mut self, at: usize, number: usize) {
        let last = self.refresh_proven(at).then(|| self.database.epochs.last_commit()).flatten();
        if let Some(last) =
            last.filter(|it| self.serves(at, number) && self.is_on_a_quorum(at, *it))
            && self.is_renewed(at)
        {
            let worker = &mut self.workers[number];
            worker.disk.follow(&self.database.cluster);
            worker.note_name();
            worker.disk.remember(last);
            worker.is_damaged &= self.database.set.disks().any(|it| self.disks[&it] == number);
        }
    }

    pub fn review(&mut self, at: usize) {
        if !self.refresh_proven(at) || !self.is_renewed(at) {
            return;
        }
        let serves = |disk| self.disk_serves(at, disk);
        let next = self.database.set.with_successors(|it| self.successor_of(at, it));
        if !self.database.set.is_quorum(serves) && next.is_quorum(serves) {
            self.note("took successors", (at, Vec::from_iter(next.disks())));
            self.commit(at, |catalog| (catalog.set, catalog.forced_at) = (next, catalog.revision));
        } else if let Some(mut next) = self.database.set.next(&self.candidates(at)) {
            next.previous.retain(|_| self.rules.changes_in_two_steps);
            self.note("set changed", (at, Vec::from_iter(next.disks()), next.members.len()));
            let is_retired = |it: usize| self.workers[it].is_retiring && it.is_multiple_of(2);
            let has_retired = self.database.set.disks().any(|it| is_retired(self.number_of(it)));
            self.commit(at, |catalog| {
                catalog.owes_two_replicas |= next.previous.is_empty() && next.members.len() > 1;
                catalog.owes_two_replicas &= !has_retired;
                catalog.set = next;
            });
        }
    }

    pub fn answer(&mut self, at: usize) -> Outcome {
        if !self.coordinators[at].is_proven || !self.refresh(at) || !self.is_renewed(at) {
            return Ok(());
        }
        let own = &mut self.coordinators[at];
        if !own.cache.changes.iter().eq(self.database.changes.keys()) && own.is_proven {
            return Err(Violation::MixedAnswer);
        }
        own.held = Some(Answer {
            read: own.cache.clone(),
            period: own.period,
            due: self.confirmed.clone(),
        });
        self.release_answer(at)
    }

    fn release_answer(&mut self, at: usize) -> Outcome {
        let own = &mut self.coordinators[at];
        let Some(Answer { read, period, due }) = own.held.take_if(|_| own.is_proven) else {
            return Ok(());
        };
        if period != own.period || read.recoveries != own.cache.recoveries {
            return Ok(());
        }
        self.note("answered", at);
        let is_whole = due.intersection(&self.confirmed).all(|id| read.changes.contains(id));
        is_whole.then_some(()).ok_or(Violation::OldAnswer)
    }

    pub fn ask_replicas(&mut self, at: usize) {
        if self.refresh(at) && !self.coordinators[at].is_proven {
            let answers = self.answers(at);
            self.coordinators[at].asked = Some((self.coordinators[at].period, answers));
        }
    }

    pub fn origin(&self) -> Origin {
        match self.database.home {
            home if home == self.identity => Origin::Same,
            home if home.copy == self.identity.copy => Origin::Standby,
            _ => Origin::Copy,
        }
    }

    /// With whether it would be current if the disks that are ahead were empty, and whether it is doubtful.
    fn verdict(
        &self,
        at: usize,
        answers: &BTreeMap<DiskId, ReplicaStatus>,
    ) -> (Verdict, bool, bool) {
        let (own, catalog) = (&self.coordinators[at], &self.database);
        let reports = self.reports(at, answers).into_iter();
        let ahead = own.ahead.iter().filter(|(_, commit)| !catalog.epochs.account_for(**commit));
        let ahead = ahead.map(|it| *it.0).chain(catalog.refused_disks());
        let evidence = Evidence {
            set: &catalog.set,
            reports: &reports.chain(ahead.map(|it| (it, Report::Ahead))).collect(),
            local_record: match own.record {
                Some(commit) if LocalRecord::is_ahead(commit, &catalog.epochs) => {
                    LocalRecord::Ahead
                }
                Some(_) => LocalRecord::Intact,
                None => LocalRecord::Lost,
            },
            origin: match self.origin() {
                Origin::Copy if !self.rules.doubts_the_absent => Origin::Standby,
                origin => origin,
            },
            has_commits: catalog.epochs.last_commit().is_some(),
        };
        let verdict = judge(&evidence);
        let may_outvote = verdict == Verdict::Stale
            && catalog.refused_disks().next().is_none()
            && evidence.holds_without_those_ahead();
        (verdict, may_outvote, evidence.rests_on_doubtful_disks())
    }

    pub fn weigh(&mut self, at: usize) -> Outcome {
        if self.refresh(at)
            && let Some((period, answers)) = self.coordinators[at].asked.take()
            && period == self.coordinators[at].period
        {
            match self.verdict(at, &answers) {
                (Verdict::Current, _, is_doubtful) => {
                    if is_doubtful {
                        self.write(at, |it| it.doubtfully_proven_at = it.revision);
                    }
                    let witnesses = Vec::from_iter(answers.keys().map(|it| self.number_of(*it)));
                    self.write_off_changes(witnesses.into_iter());
                    self.believe(at);
                    self.note("proven", at);
                }
                (_, true, _) => self.outvote(at),
                _ => {}
            }
        }
        self.release_answer(at)
    }

    pub fn last_commit_of(&self, at: usize, disk: DiskId) -> Option<CommitId> {
        let (_, status) = self.coordinators[at].heard.get(&disk)?;
        status.last_commit.filter(|_| !status.is_suspect())
    }

    fn outvote(&mut self, at: usize) {
        let (own, mut seen) = (self.database.history(), Vec::new());
        for (&disk, &ahead) in &self.coordinators[at].ahead {
            let is_outvoted = |theirs: &&Rc<Catalog>| {
                self.disk_serves(at, disk)
                    && theirs.epochs.have(ahead)
                    && own.outvotes(&theirs.history(), |it| self.last_commit_of(at, it))
            };
            match self.workers[self.number_of(disk)].disk.replica.as_ref().filter(is_outvoted) {
                Some(theirs) => seen.extend(theirs.epochs.accounted_for()),
                None => return,
            }
        }
        if !seen.is_empty() {
            self.note("outvoted", at);
            self.commit(at, |catalog| catalog.give_up(seen));
        }
    }

    pub fn believe(&mut self, at: usize) {
        if self.origin() == Origin::Copy {
            Rc::make_mut(&mut self.database).cluster = self.next_ids(&[]);
        }
        let catalog = Rc::make_mut(&mut self.database);
        (catalog.home, catalog.adopts) = (self.identity, false);
        let own = &mut self.coordinators[at];
        (own.is_proven, own.record) = (true, own.record.max(self.database.epochs.last_commit()));
        own.ahead.clear();
    }
}
