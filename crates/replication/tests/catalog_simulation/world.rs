//! The database, the disks and the network, and what the clients have been promised.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pivotwell_protocol::{ClusterIds, CommitId, DiskId, RecordEnd, ReplicaMark, ReplicaStatus};
use pivotwell_replication::{Epoch, Epochs, History, LoggedCommit, Replica, ReplicaSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::coordinator::Coordinator;
use crate::files::Files;

const STEPS: usize = 700;
pub const WRITTEN_OFF: &str = "wrote off changes beside a disk that was left out";

#[derive(Clone, Copy)]
pub struct Rules {
    /// Otherwise a commit waits only for the replicas that serve.
    pub has_quorum: bool,
    /// Otherwise a process compares only the numbers of commits.
    pub has_commit_ids: bool,
    /// Otherwise only a start needs a proof.
    pub proves_again: bool,
    pub looks_after_the_quorum: bool,
    pub changes_in_two_steps: bool,
    /// Otherwise the files of a closed epoch are deleted with no new commit.
    pub commits_before_deleting: bool,
    /// Otherwise a history that is a leap ahead replaces any other.
    pub gives_up_by_id: bool,
    /// Otherwise a drain counts as a retirement.
    pub keeps_two_replicas: bool,
    pub renews_proofs: bool,
    /// Otherwise a replica that may have been given up vouches like any other.
    pub doubts_the_absent: bool,
    /// Otherwise the trial of a backup has the id of the cluster.
    pub takes_new_ids: bool,
    /// Otherwise the catalog makes nothing of a replica that was refused for a later id.
    pub remembers_refusals: bool,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// An answer lacks a change that was confirmed before its statement began.
    OldAnswer,
    /// An answer is of no state that the database has had.
    MixedAnswer,
    /// No replica has a confirmed change.
    LostChange,
    /// A recovery has taken a confirmed change from the catalog.
    TakenChange,
    /// The file of a confirmed change has been deleted.
    LostFile,
    /// A change was confirmed by one replica, though no administrator had shrunk the set.
    OneDisk,
    /// The replicas are intact and agree, and yet a recovery does not end in a proof.
    Stuck,
}

pub type Outcome = Result<(), Violation>;
pub type Counts = BTreeMap<&'static str, u64>;

/// All that is in the catalog at one moment.
#[derive(Clone, Default)]
pub struct Catalog {
    /// The clients' changes, each with the revision that last wrote it.
    pub changes: BTreeMap<u64, u64>,
    pub revision: u64,
    pub epochs: Epochs,
    pub set: ReplicaSet,
    pub log: Vec<LoggedCommit>,
    pub recoveries: u64,
    /// The identity of the database in which it was last proven.
    pub home: Identity,
    pub forced_at: u64,
    pub doubtfully_proven_at: u64,
    pub cluster: ClusterIds,
    /// It was restored to adopt its folders, and has not been proven since.
    pub adopts: bool,
    /// The replicas that have been refused under its current id, each with its own.
    pub refused: BTreeMap<DiskId, (String, String)>,
    /// The set has had two members, and nobody has been retired or given up since.
    pub owes_two_replicas: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Identity {
    pub copy: u64,
    pub timeline: u64,
}

/// A primary that still runs, though a standby has been promoted.
pub struct OldPrimary {
    pub database: Rc<Catalog>,
    pub run: u64,
    pub identity: Identity,
    /// The one that still uses it.
    pub coordinator: usize,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub id: DiskId,
    pub cluster: Option<String>,
    /// That of its worker, when it was first told.
    pub first_name: Option<String>,
    pub told: Option<CommitId>,
    pub replica: Option<Rc<Catalog>>,
    pub was_put_back: bool,
    pub was_away: bool,
    /// It was absent from an acceptance, which says that it is gone, and has been told nothing since.
    pub was_left_out: bool,
}

#[derive(Clone)]
pub struct Worker {
    pub name: String,
    pub zone: Option<String>,
    pub disk: Disk,
    pub is_up: bool,
    pub is_retiring: bool,
    /// Changes at each start. No call of an earlier run reaches it.
    pub run: u64,
    pub earlier_disk: Disk,
    /// That of another process with its name, which is refused while this one has joined.
    pub namesakes_disk: Disk,
    /// It has been emptied or rolled back, and has not caught up.
    pub is_damaged: bool,
    pub is_lost_for_good: bool,
}

/// A record on its way to a replica.
pub struct Message {
    /// The sender, and which of its processes.
    pub from: (usize, u64),
    /// The worker, and which of its runs.
    pub to: (usize, u64),
    pub catalog: Rc<Catalog>,
    pub end: RecordEnd,
}

pub struct World {
    pub rng: ChaCha8Rng,
    pub rules: Rules,
    pub database: Rc<Catalog>,
    pub run: u64,
    pub identity: Identity,
    pub old_primary: Option<OldPrimary>,
    /// What standbys, snapshots and backups have.
    pub earlier: Vec<Rc<Catalog>>,
    pub files: Files,
    pub workers: Vec<Worker>,
    pub coordinators: Vec<Coordinator>,
    pub network: Vec<Message>,
    /// Every set that a catalog has recorded.
    pub sets: Vec<ReplicaSet>,
    /// The worker of every disk that there has been.
    pub disks: BTreeMap<DiskId, usize>,
    /// Every id that the cluster has had. Its administrator knows them.
    pub ids: Vec<String>,
    pub confirmed: BTreeSet<u64>,
    /// Any number of disks may be emptied. Changes may then be lost, but no answer may be wrong.
    pub is_reckless: bool,
    /// There may be two primaries, or a restore under a coordinator that has not seen the last commit.
    /// The other histories must do without renewals of the proof.
    pub needs_renewals: bool,
    pub events: Vec<String>,
    pub counts: Counts,
}

impl Catalog {
    pub fn mark(&self) -> Option<ReplicaMark> {
        Some(ReplicaMark { commit: self.epochs.last_commit()?, lineage: 0, versions: [0; 3] })
    }

    /// Those that count as ahead.
    pub fn refused_disks(&self) -> impl Iterator<Item = DiskId> {
        let counts = |(under, id): &(String, String)| {
            *under == self.cluster.current && !self.cluster.include(id)
        };
        self.refused.iter().filter(move |it| counts(it.1)).map(|it| *it.0)
    }

    pub fn history(&self) -> History {
        let forced_at = self.forced_at.max(self.doubtfully_proven_at);
        History { epochs: self.epochs.clone(), set: self.set.clone(), forced_at }
    }

    pub fn give_up(&mut self, seen: impl IntoIterator<Item = CommitId>) {
        for commit in seen {
            if !self.epochs.account_for(commit) {
                let new = Epoch { closed: true, doubted: true, ..Epoch::default() };
                self.epochs.0.entry(commit.epoch).or_insert(new).given_up = commit.revision;
                self.revision = self.revision.max(commit.revision + 1);
            }
        }
    }
}

impl Disk {
    pub fn status(&self) -> ReplicaStatus {
        let head = self.replica.as_ref().and_then(|it| it.mark());
        let &Self { told: last_commit, was_put_back, was_away, .. } = self;
        ReplicaStatus { last_commit, was_put_back, was_away, head, ..ReplicaStatus::default() }
    }

    /// Says whether it is of that cluster.
    pub fn follow(&mut self, cluster: &ClusterIds) -> bool {
        let may_join = self.may_join(cluster);
        if may_join {
            self.cluster = Some(cluster.current.clone());
        }
        may_join
    }

    pub fn may_join(&self, cluster: &ClusterIds) -> bool {
        self.cluster.as_ref().is_none_or(|own| cluster.include(own))
    }

    pub fn remember(&mut self, commit: CommitId) {
        if self.told.is_none_or(|own| own.revision <= commit.revision) {
            (self.told, self.was_put_back, self.was_left_out) = (Some(commit), false, false);
        }
    }

    /// Says whether it has taken the record.
    pub fn extend(&mut self, message: &Message) -> bool {
        let (status, commit) = (self.status(), message.end.span.mark.commit);
        let fits = self.follow(&message.end.cluster)
            && !status.has(commit)
            && status.commits().all(|it| message.end.may_follow(it));
        if fits {
            self.replica = Some(message.catalog.clone());
            self.remember(commit);
        }
        fits
    }
}

impl Worker {
    /// Whether its disk may stand for one that is gone.
    pub fn is_new_for(&self, replica: &Replica, set: &ReplicaSet) -> bool {
        self.name == replica.worker
            && self.disk.first_name.as_ref().is_none_or(|it| *it == self.name)
            && !set.contains(self.disk.id)
    }

    pub fn note_name(&mut self) {
        self.disk.first_name.get_or_insert(self.name.clone());
    }

    pub fn replica(&self) -> Replica {
        Replica { worker: self.name.clone(), disk: self.disk.id, zone: self.zone.clone() }
    }
}

impl World {
    pub fn new(seed: u64, rules: Rules) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (workers, zones) = (rng.random_range(1..=9), rng.random_range(0..=3));
        let worker = |number: usize| Worker {
            name: format!("w{number}"),
            zone: (zones > 0).then(|| format!("z{}", rng.random_range(0..zones))),
            disk: Disk::default(),
            is_up: number == 0 || rng.random_bool(0.7),
            is_retiring: false,
            run: 0,
            earlier_disk: Disk::default(),
            namesakes_disk: Disk::default(),
            is_damaged: false,
            is_lost_for_good: false,
        };
        let workers = (0..workers).map(worker).collect();
        let is_reckless = rng.random_bool(0.2);
        let coordinators =
            (0..rng.random_range(1..=3)).map(|_| Coordinator::new(rng.random())).collect();
        let database = Rc::new(Catalog { cluster: "first".into(), ..Catalog::default() });
        let mut world = Self {
            needs_renewals: rng.random(),
            rng,
            rules,
            database: database.clone(),
            run: 0,
            identity: Identity::default(),
            old_primary: None,
            files: Files::default(),
            earlier: vec![database],
            workers,
            coordinators,
            network: Vec::new(),
            sets: Vec::new(),
            disks: BTreeMap::new(),
            ids: vec!["first".into()],
            confirmed: BTreeSet::new(),
            is_reckless,
            events: Vec::new(),
            counts: Counts::new(),
        };
        for number in 0..world.workers.len() {
            let disk = world.new_disk(number);
            world.lay_out(number, disk);
        }
        world
    }

    pub fn new_disk(&mut self, worker: usize) -> Disk {
        let id = DiskId(self.rng.random());
        self.disks.insert(id, worker);
        Disk { id, ..Disk::default() }
    }

    /// The worker has this disk, and nothing is left of any that it had.
    pub fn lay_out(&mut self, number: usize, disk: Disk) {
        self.workers[number].namesakes_disk = self.new_disk(number);
        let worker = &mut self.workers[number];
        (worker.earlier_disk, worker.disk) = (disk.clone(), disk);
    }

    /// The ids that follow the catalog's, if it takes over the folders of those `others` too.
    pub fn next_ids(&mut self, others: &[String]) -> ClusterIds {
        let current = self.ids.len().to_string();
        self.ids.push(current.clone());
        ClusterIds { current, former: self.database.cluster.all().chain(others).cloned().collect() }
    }

    pub fn note(&mut self, event: &'static str, detail: impl std::fmt::Debug) {
        *self.counts.entry(event).or_default() += 1;
        self.events.push(format!("{event} {detail:?}"));
    }

    pub fn any_worker(&mut self) -> usize {
        self.rng.random_range(0..self.workers.len())
    }

    pub fn any_coordinator(&mut self) -> usize {
        self.rng.random_range(0..self.coordinators.len())
    }

    pub fn run(&mut self) -> Outcome {
        self.settle(0)?;
        // Some histories are calm, so that changes get far, and some are storms.
        let share_of_faults = self.rng.random_range(0.02..0.2);
        for _ in 0..STEPS {
            match self.rng.random_bool(share_of_faults) {
                true => self.strike()?,
                false => self.work()?,
            }
            self.check_files()?;
        }
        self.recover_in_the_end()
    }

    /// One step of one node. Each is a point at which others may come between.
    fn work(&mut self) -> Outcome {
        let (at, worker) = (self.any_coordinator(), self.any_worker());
        let step = self.rng.random_range(0..112);
        match step {
            0..20 => self.deliver_any(),
            20..24 => self.earlier.push(self.database.clone()),
            24..26 => self.workers[worker].earlier_disk = self.workers[worker].disk.clone(),
            _ if self.coordinators[at].is_paused => {}
            _ => return self.on_own_database(at, |world| world.coordinate(at, worker, step)),
        }
        Ok(())
    }

    /// Shows `act` the old primary as the database, if the coordinator uses that.
    pub fn on_own_database(
        &mut self,
        at: usize,
        act: impl FnOnce(&mut Self) -> Outcome,
    ) -> Outcome {
        let swap = |world: &mut Self| {
            if let Some(old) = world.old_primary.as_mut().filter(|it| it.coordinator == at) {
                std::mem::swap(&mut old.database, &mut world.database);
                std::mem::swap(&mut old.run, &mut world.run);
                std::mem::swap(&mut old.identity, &mut world.identity);
            }
        };
        swap(self);
        let outcome = act(self);
        swap(self);
        outcome
    }

    fn coordinate(&mut self, at: usize, worker: usize, step: u32) -> Outcome {
        match step {
            26..38 => self.hear(at, worker),
            38..48 => self.change(at),
            48..60 => self.replicate(at),
            60..70 => return self.confirm(at),
            70..80 => return self.answer(at),
            80..84 => self.tell(at, worker),
            84..90 => self.review(at),
            90..96 => self.ask_replicas(at),
            96..100 => return self.weigh(at),
            100..103 => self.begin_write(at),
            103..106 => self.report(at),
            106 => self.close_other_epochs(at),
            _ => self.tidy(at),
        }
        Ok(())
    }

    fn deliver_any(&mut self) {
        for _ in 0..self.network.len().min(3) {
            let message = self.network.swap_remove(self.rng.random_range(0..self.network.len()));
            let is_answered = self.rng.random_bool(0.9);
            self.deliver(message, is_answered);
        }
    }

    pub fn deliver_all(&mut self) {
        std::mem::take(&mut self.network).into_iter().for_each(|it| self.deliver(it, true));
    }

    /// Lets one coordinator work undisturbed.
    pub fn settle(&mut self, at: usize) -> Outcome {
        for _ in 0..4 {
            (0..self.workers.len()).for_each(|worker| self.hear(at, worker));
            self.ask_replicas(at);
            self.weigh(at)?;
            self.replicate(at);
            self.deliver_all();
            self.confirm(at)?;
            self.review(at);
        }
        Ok(())
    }

    /// A limit: an acceptance has left a disk out, and every copy of a change that followed is destroyed.
    /// That disk then proves a catalog as if neither had been. Only such changes are no longer due.
    pub fn write_off_changes(&mut self, mut witnesses: impl Iterator<Item = usize>) {
        let is_left_out = |it: usize| {
            let disk = &self.workers[it].disk;
            disk.was_left_out && disk.told.is_some() && self.database.set.contains(disk.id)
        };
        if !self.is_reckless || !witnesses.any(is_left_out) {
            return;
        }
        let replicas = self.workers.iter().filter_map(|it| it.disk.replica.as_ref());
        let copies = Vec::from_iter(replicas.chain([&self.database]));
        let is_gone = |id: &u64| copies.iter().all(|it| !it.changes.contains_key(id));
        let gone = self.confirmed.extract_if(.., is_gone).count();
        if gone > 0 {
            self.note(WRITTEN_OFF, gone);
        }
    }

    /// All nodes come back, with a backup of any age for a catalog.
    fn recover_in_the_end(&mut self) -> Outcome {
        self.network.clear();
        (0..self.workers.len()).for_each(|it| self.start(it));
        let is_own = |it: &Disk| it.cluster.as_ref().is_none_or(|id| self.ids.contains(id));
        let own = Vec::from_iter(self.workers.iter().map(|it| it.disk.clone()).filter(is_own));
        let replicas = Vec::from_iter(own.iter().filter_map(|it| it.replica.clone()));
        let has_all =
            |it: &&Rc<Catalog>| self.confirmed.iter().all(|id| it.changes.contains_key(id));
        let best =
            replicas.iter().filter(has_all).max_by_key(|it| it.epochs.last_commit()).cloned();
        if best.is_none() && !self.confirmed.is_empty() && !self.is_reckless {
            return Err(Violation::LostChange);
        }
        self.restore_a_backup(true);
        (0..self.coordinators.len()).for_each(|at| self.restart_coordinator(at, true));
        let is_one_history = best.as_ref().is_some_and(|best| {
            self.database.epochs.last_commit().is_none_or(|it| best.epochs.have(it))
                && own.iter().all(|it| best.epochs.first_unknown(&it.status()).is_none())
        });
        self.recover(0)?;
        // Only an administrator can choose between two histories, go on without a replica, or tell from
        // a clone a history that was forced and reached no quorum, or left a quorum of the catalog's replicas
        // behind. In the last two, that must cost no change.
        let set = &self.database.set;
        let is_up = |replica: &Replica| {
            let up = (0..self.workers.len()).filter(|it| self.has_joined(*it));
            up.map(|it| &self.workers[it])
                .any(|it| it.disk.id == replica.disk || it.is_new_for(replica, set))
        };
        let may_be_a_clone = best.is_some_and(|it| {
            let forced_at = it.history().forced_at;
            let took_part = |disk: &Disk| disk.told.is_some_and(|it| it.revision >= forced_at);
            let has = |id, part| {
                own.iter().any(|it| it.id == id && it.told.is_some() && took_part(it) == part)
            };
            Some(forced_at) > self.database.epochs.last_commit().map(|it| it.revision).or(Some(0))
                && (!it.set.could_hide_a_commit(|id| has(id, true))
                    || set.is_quorum(|id| has(id, false)))
        });
        let needs_only_a_word = (may_be_a_clone || !set.replicas().all(is_up))
            && self.confirmed.iter().all(|id| self.database.changes.contains_key(id));
        match self.coordinators[0].is_proven {
            true => self.note("ended with a proof", ()),
            // The set may also have shrunk to disks that were damaged before.
            false if self.is_reckless || !self.may_damage(&[]) => {
                self.note("ended with a refusal, after too much damage", ())
            }
            false if is_one_history && needs_only_a_word => {
                self.note("ended with every change, and no proof", ())
            }
            false if is_one_history => {
                self.note("stuck", Vec::from_iter(self.workers.iter().map(|it| it.disk.status())));
                return Err(Violation::Stuck);
            }
            false => self.note("ended with a refusal, that needs an administrator", ()),
        }
        self.answer(0)
    }
}
