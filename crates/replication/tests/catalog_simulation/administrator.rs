//! What an administrator does about the catalog.

use std::rc::Rc;

use pivotwell_protocol::EpochId;
use pivotwell_replication::{Epoch, LEAP, Origin, Replica, ReplicaSet, has_leapt};
use rand::RngExt;

use crate::world::{Catalog, Disk, Outcome, Violation, Worker, World};

impl World {
    /// Those that have a commit which the catalog lacks, and no two alike.
    fn replicas_ahead(&self, at: usize) -> Vec<Rc<Catalog>> {
        let serving = (0..self.workers.len()).filter(|&it| self.serves(at, it));
        let mut all =
            Vec::from_iter(serving.filter_map(|it| self.workers[it].disk.replica.clone()));
        all.retain(|it| {
            !it.epochs.last_commit().is_none_or(|it| self.database.epochs.account_for(it))
        });
        all.sort_by_key(|it| it.epochs.last_commit());
        all.dedup_by_key(|it| it.epochs.last_commit());
        all
    }

    /// `ALTER SYSTEM RECOVER CATALOG`.
    pub fn recover(&mut self, at: usize) -> Outcome {
        (0..self.workers.len()).for_each(|worker| self.hear(at, worker));
        while self.refresh(at)
            && let Some(replica) = self.replica_to_recover_from(at)
        {
            let mut taken =
                self.database.changes.keys().filter(|it| !replica.changes.contains_key(it));
            if taken.any(|it| self.confirmed.contains(it)) {
                return Err(Violation::TakenChange);
            }
            self.write(at, |catalog| {
                catalog.revision = catalog.revision.max(replica.revision + 1);
                catalog.changes =
                    replica.changes.keys().map(|id| (*id, catalog.revision)).collect();
                for (id, theirs) in &replica.epochs.0 {
                    let &Epoch { committed, given_up, doubted, .. } = theirs;
                    let own = catalog.epochs.0.entry(*id).or_default();
                    if own.committed != committed || doubted {
                        let doubted = doubted || own.committed > committed;
                        *own = Epoch { committed, doubted, closed: true, ..Epoch::default() };
                    }
                    own.given_up = given_up;
                }
                catalog.epochs.0.values_mut().for_each(|it| it.closed = true);
                (catalog.set, catalog.forced_at) = (replica.set.clone(), replica.forced_at);
                catalog.doubtfully_proven_at = replica.doubtfully_proven_at;
                catalog.owes_two_replicas = replica.owes_two_replicas;
                catalog.cluster.former.extend(replica.cluster.all().cloned());
                catalog.recoveries += 1;
            });
            self.coordinators[at].end_period();
            self.note("recovered", (at, replica.epochs.last_commit()));
        }
        // The second proof follows commits that the first has outvoted.
        for _ in 0..2 {
            (0..self.workers.len()).for_each(|worker| self.hear(at, worker));
            self.ask_replicas(at);
            self.weigh(at)?;
        }
        Ok(())
    }

    fn replica_to_recover_from(&self, at: usize) -> Option<Rc<Catalog>> {
        let (own, replicas) = (self.database.history(), self.replicas_ahead(at));
        let all = Vec::from_iter(replicas.iter().map(|it| it.history()));
        let (held, has_moved) = (|it| self.last_commit_of(at, it), self.origin() != Origin::Same);
        let only = own.choose(&Vec::from_iter(&all), has_moved, held).ok()?;
        let may_replace = all[only].may_replace(&own, has_moved)
            || !self.rules.gives_up_by_id
                && has_leapt(self.database.revision, replicas[only].revision);
        may_replace.then(|| replicas[only].clone())
    }

    /// `ALTER WORKER … RETIRE` of one that is away, whose disk is gone for good.
    pub fn give_up(&mut self, at: usize, number: usize) {
        let serves = |disk| self.disk_serves(at, disk);
        let own = self.database.set.replicas().find(|it| self.number_of(it.disk) == number);
        let rest = own.and_then(|it| self.database.set.without(&it.worker));
        let rest =
            rest.filter(|rest| !self.database.set.is_quorum(serves) && rest.is_quorum(serves));
        if let Some(rest) = rest.filter(|_| self.refresh_proven(at) && self.is_renewed(at)) {
            self.destroy(number);
            self.note("gave up", number);
            self.commit(at, |catalog| catalog.force(rest));
        }
    }

    fn lose_the_absent(&mut self) {
        let absent = (0..self.workers.len()).filter(|&it| !self.workers[it].is_up);
        Vec::from_iter(absent).into_iter().for_each(|it| self.destroy(it));
    }

    /// `ALTER SYSTEM ACCEPT CATALOG`, by an administrator who sees it through. If the absent workers
    /// matter to any set's quorum, their disks are gone for good, as the statement asserts. Before
    /// that, they may come back once beside a backup.
    pub fn accept(&mut self, at: usize) -> Outcome {
        self.settle(at)?;
        // A worker that is refused ends.
        (0..self.workers.len()).for_each(|it| self.workers[it].is_up = self.has_joined(it));
        let present = self.workers.iter().filter(|it| it.is_up).map(Worker::replica);
        let (present, backup) = (Vec::from_iter(present), self.database.clone());
        let forced = self.database.set.forced(&present);
        let is_proven = self.coordinators[at].is_proven && self.is_renewed(at);
        if present.is_empty() || is_proven && forced.is_none() {
            return Ok(());
        }
        let absent = self.disks.iter().filter(|(_, it)| !self.workers[**it].is_up);
        let absent = Vec::from_iter(absent.map(|(disk, _)| *disk));
        let is_absent = |disk| absent.contains(&disk);
        let do_they_matter =
            forced.is_some() || self.sets.iter().any(|set| set.could_hide_a_commit(is_absent));
        let own = &self.coordinators[at];
        let mut seen = Vec::from_iter(own.ahead.values().copied().chain(own.record));
        seen.extend(own.heard.values().flat_map(|(_, status)| status.commits()));
        seen.extend(self.replicas_ahead(at).iter().flat_map(|it| it.epochs.accounted_for()));
        // These count as confirmed by now, however late their clients hear of it.
        for other in (0..self.coordinators.len()).filter(|_| !is_proven) {
            let mut waiting = std::mem::take(&mut self.coordinators[other].unconfirmed);
            let on_a_quorum = waiting.extract_if(.., |it| self.is_on_a_quorum(other, it.1));
            self.confirmed.extend(Vec::from_iter(on_a_quorum.map(|(id, _)| id)));
            self.coordinators[other].unconfirmed = waiting;
        }
        self.note("accepted", (at, is_proven, forced.is_some()));
        // Where they matter, they are destroyed below, and are judged strictly until then.
        let absent = self.workers.iter_mut().filter(|it| !it.is_up && !do_they_matter);
        absent.for_each(|it| it.disk.was_left_out = true);
        let ids = (!is_proven && self.origin() != Origin::Copy).then(|| self.next_ids(&[]));
        self.commit(at, |catalog| {
            catalog.cluster = ids.unwrap_or(catalog.cluster.clone());
            if !is_proven {
                catalog.give_up(seen);
                catalog.leap();
            }
            catalog.force(forced.unwrap_or(catalog.set.clone()));
        });
        if !is_proven {
            self.confirmed.retain(|id| self.database.changes.contains_key(id));
        }
        self.believe(at);
        self.coordinators[at].is_accepting = true;
        self.settle(at)?;
        self.coordinators[at].is_accepting = false;
        (0..self.workers.len()).for_each(|worker| self.tell(at, worker));
        if do_they_matter && !is_proven && self.rng.random_bool(0.5) {
            self.return_after_a_refusal(at, backup.clone())?;
        }
        if do_they_matter {
            // A catalog that names none of the workers who went on cannot learn that they did.
            // Nor can it if new disks have their names, which says that they are gone.
            let is_any_cut_out = self.sets.iter().any(|set| {
                let absent = || self.workers.iter().filter(|it| !it.is_up);
                set.replicas()
                    .all(|it| is_absent(it.disk) || absent().any(|new| new.is_new_for(it, set)))
            });
            if !is_any_cut_out && self.rng.random_bool(0.3) {
                self.return_beside(at, &backup)?;
            }
            self.lose_the_absent();
        }
        Ok(())
    }

    /// The catalog is rolled back in place to `before` an acceptance. A replica that went on is refused for its
    /// later id, and ends. A coordinator that missed all that then meets only those that were given up.
    fn return_after_a_refusal(&mut self, at: usize, before: Rc<Catalog>) -> Outcome {
        self.change(at);
        self.settle(at)?;
        let has_left = |it: &Worker| {
            it.is_up && before.set.contains(it.disk.id) && !it.disk.may_join(&before.cluster)
        };
        if !self.workers.iter().any(has_left) || self.old_primary.is_some() {
            return Ok(());
        }
        let (workers, latest) =
            (self.workers.clone(), std::mem::replace(&mut self.database, before));
        let cut_off = std::mem::take(&mut self.coordinators[at].cut_off);
        self.restart_coordinator(at, true);
        (0..workers.len()).for_each(|worker| self.hear(at, worker));
        self.workers.iter_mut().for_each(|it| it.is_up = !it.is_up && !it.is_lost_for_good);
        self.restart_coordinator(at, true);
        self.coordinators[at].record = self.database.epochs.last_commit();
        self.note("returned after a refusal", ());
        self.recover(at)?;
        self.answer(at)?;
        (self.workers, self.database) = (workers, latest);
        self.restart_coordinator(at, true);
        self.coordinators[at].cut_off = cut_off;
        self.settle(at)
    }

    /// The workers that were given up are back, and those that went on are away.
    fn return_beside(&mut self, at: usize, backup: &Catalog) -> Outcome {
        self.change(at);
        self.settle(at)?;
        let trade_places = |world: &mut Self| {
            for number in 0..world.workers.len() {
                match world.workers[number].is_up {
                    true => world.workers[number].is_up = false,
                    false => world.start(number),
                }
            }
        };
        trade_places(self);
        // They may have run all along, with their calls refused, and then know of no absence.
        let were_refused = self.rng.random::<bool>();
        let back = self.workers.iter_mut().filter(|it| it.is_up && !it.is_damaged);
        back.for_each(|it| it.disk.was_away &= !were_refused);
        let names_later_ids = self.rng.random();
        self.restore(backup, names_later_ids);
        self.restart_coordinator(at, true);
        self.note("returned beside a backup", ());
        self.recover(at)?;
        self.answer(at)?;
        trade_places(self);
        Ok(())
    }

    /// A backup is accepted apart from the cluster, on a spare worker, which is then started for the cluster.
    pub fn try_out_a_backup(&mut self, number: usize) {
        let disk = self.new_disk(number);
        let spare = Replica { disk: disk.id, ..self.workers[number].replica() };
        let backup = &self.earlier[self.rng.random_range(0..self.earlier.len())];
        let is_too_early = backup.set.members.is_empty() || self.database.set.members.is_empty();
        let is_its = |disk| self.number_of(disk) == number;
        if is_too_early || self.sets.iter().any(|it| it.disks().any(is_its)) {
            return;
        }
        let mut trial = Catalog::clone(backup);
        (0..self.rng.random_range(1..=3)).for_each(|_| trial.leap());
        trial.force(ReplicaSet { members: vec![spare], previous: Vec::new() });
        let epoch = Epoch { committed: trial.revision, ..Epoch::default() };
        trial.epochs.0.insert(EpochId(self.rng.random()), epoch);
        let (told, worker) = (trial.epochs.last_commit(), &mut self.workers[number]);
        let cluster = Some(if self.rules.takes_new_ids { "trial" } else { "first" }.into());
        worker.disk = Disk { told, cluster, replica: Some(Rc::new(trial)), ..disk };
        worker.is_up = false;
        self.start(number);
        self.note("tried out a backup", (number, told));
    }
}

impl Catalog {
    fn leap(&mut self) {
        self.revision += LEAP;
        self.epochs.0.values_mut().for_each(|it| (it.closed, it.doubted) = (true, true));
    }

    fn force(&mut self, set: ReplicaSet) {
        (self.set, self.forced_at, self.owes_two_replicas) = (set, self.revision, false);
    }
}
