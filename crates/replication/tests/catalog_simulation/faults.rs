//! What goes wrong, and what an operator does.
//!
//! Two faults are bounded, since no protocol could survive them. Disks are not damaged so often that
//! the damaged ones alone are a quorum, unless the history is reckless. And a disk is rolled back
//! without a trace only while a quorum knows better, or along with the coordinators' machines.

use std::collections::BTreeSet;
use std::rc::Rc;

use pivotwell_replication::LoggedCommit;
use rand::RngExt;

use crate::world::{Catalog, Disk, OldPrimary, Outcome, Worker, World};

impl World {
    pub fn strike(&mut self) -> Outcome {
        let (at, worker) = (self.any_coordinator(), self.any_worker());
        match self.rng.random_range(0..110) {
            107.. => self.yield_to_a_namesake(worker),
            100..103 => self.promote_beside_the_primary(at),
            103 => self.stop_the_old_primary(),
            104 => self.try_out_a_backup(worker),
            105 => return self.roll_back_a_machine(worker),
            0..12 => self.workers[worker].is_up = false,
            12..28 => self.start(worker),
            28..31 => {
                self.zone_of(worker).into_iter().for_each(|it| self.workers[it].is_up = false)
            }
            31..36 => (0..self.workers.len()).for_each(|it| self.start(it)),
            36..40 => self.empty(&[worker], false),
            40 => self.swap_names(worker),
            41..43 => {
                let is_for_good = self.rng.random_bool(0.3);
                self.empty(&self.zone_of(worker), is_for_good);
            }
            43..48 => self.roll_back(worker),
            48..52 => self.workers[worker].is_retiring ^= true,
            52..56 => {
                let is_emptied = self.rng.random();
                self.restart_coordinator(at, is_emptied);
            }
            56..61 => self.pause(at),
            61..68 => self.coordinators[at].is_paused = false,
            68..74 if self.old_primary.is_some() => return self.close_in_mid_write(at),
            _ if self.old_primary.is_some() && self.rng.random_bool(0.7) => {
                return self.on_own_database(at, |world| world.settle(at));
            }
            _ if self.old_primary.is_some() => self.stop_the_old_primary(),
            68..72 => self.fail_over(),
            72..74 => return self.fail_over_in_mid_commit(at),
            74..77 => self.restore_in_place(),
            77 => self.restore_a_backup(true),
            78 => self.restore_a_backup(false),
            _ if self.coordinators[at].is_paused => {}
            106 => return self.fail_over_in_mid_move(at),
            79..82 => self.give_up(at, worker),
            82..90 => return self.recover(at),
            90..96 => return self.settle(at),
            _ => return self.accept(at),
        }
        Ok(())
    }

    fn zone_of(&self, worker: usize) -> Vec<usize> {
        let zone = &self.workers[worker].zone;
        let is_there =
            |it: &usize| *it == worker || zone.is_some() && self.workers[*it].zone == *zone;
        (0..self.workers.len()).filter(is_there).collect()
    }

    pub fn start(&mut self, number: usize) {
        let worker = &mut self.workers[number];
        if !worker.is_up && !worker.is_lost_for_good {
            (worker.is_up, worker.run, worker.disk.was_away) = (true, worker.run + 1, true);
        }
    }

    fn pause(&mut self, at: usize) {
        (self.coordinators[at].is_paused, self.coordinators[at].has_lapsed) = (true, true);
    }

    /// Whether these may be damaged too, for every set that a backup may have.
    pub fn may_damage(&self, workers: &[usize]) -> bool {
        let is_damaged = |disk| {
            let number = self.number_of(disk);
            self.workers[number].is_damaged || workers.contains(&number)
        };
        !self.sets.iter().any(|set| set.could_hide_a_commit(is_damaged))
    }

    fn replace_disk(&mut self, number: usize, disk: Disk) {
        let worker = &mut self.workers[number];
        (worker.disk, worker.is_damaged, worker.is_up) = (disk, true, false);
    }

    pub fn destroy(&mut self, number: usize) {
        // A disk that is emptied under its running worker keeps its id.
        let disk = match self.rng.random_bool(0.2) {
            true => Disk { id: self.workers[number].disk.id, ..Disk::default() },
            false => self.new_disk(number),
        };
        self.replace_disk(number, disk.clone());
        self.lay_out(number, disk);
        self.is_reckless |= !self.may_damage(&[]);
    }

    fn empty(&mut self, workers: &[usize], is_for_good: bool) {
        let has_rollbacks = self.workers.iter().any(|it| it.disk.was_put_back);
        if self.is_reckless && !has_rollbacks && self.old_primary.is_none()
            || self.may_damage(workers)
        {
            self.note(if workers.len() > 1 { "lost a zone" } else { "emptied" }, workers);
            for &number in workers {
                self.destroy(number);
                self.workers[number].is_lost_for_good |= is_for_good;
            }
        }
    }

    /// Two workers come back with each other's names. A new disk under a replica's name says that the
    /// replica is gone, so that counts as damage to it, now or when the worker is next emptied.
    fn swap_names(&mut self, one: usize) {
        let other = self.any_worker();
        if self.may_damage(&[one, other]) {
            let names = [other, one].map(|it| self.workers[it].name.clone());
            for (number, name) in [one, other].into_iter().zip(names) {
                let worker = &mut self.workers[number];
                (worker.name, worker.is_up, worker.is_damaged) = (name, false, true);
            }
            self.note("swapped names", (one, other));
        }
    }

    /// A namesake takes the name when its holder goes. If it has had the name before, its disk is like
    /// one that was rolled back without a trace.
    fn yield_to_a_namesake(&mut self, number: usize) {
        let Worker { disk, namesakes_disk, .. } = &self.workers[number];
        let (goes, comes) = (disk.clone(), namesakes_disk.clone());
        if !self.is_reckless
            && self.may_damage(&[number])
            && (comes.told.is_none() || self.others_know_better(number))
        {
            self.workers[number].namesakes_disk = goes;
            self.replace_disk(number, comes);
            self.start(number);
            self.note("yielded to a namesake", number);
        }
    }

    fn others_know_better(&self, number: usize) -> bool {
        let last = self.workers.iter().map(|it| it.disk.told).max().flatten();
        let knows = |disk| {
            let other = self.number_of(disk);
            other != number && self.workers[other].disk.told == last
        };
        self.sets.iter().all(|set| set.is_quorum(knows))
            && self.coordinators.iter().all(|it| it.unconfirmed.is_empty())
    }

    /// A folder that is copied back shows that. A snapshot of a disk does not, so it is used only
    /// while the others that know the last commit are a quorum.
    fn roll_back(&mut self, number: usize) {
        if self.is_reckless || !self.may_damage(&[number]) {
            return;
        }
        let is_unseen = self.others_know_better(number);
        let earlier = self.workers[number].earlier_disk.clone();
        self.replace_disk(
            number,
            Disk { was_put_back: earlier.was_put_back || !is_unseen, ..earlier },
        );
        self.note(if is_unseen { "rolled back unseen" } else { "put back" }, number);
    }

    /// Mostly a recent one. A catalog that has never had a worker cannot be told from a new one, so
    /// only a backup, which is marked, goes back so far.
    fn earlier_catalog(&mut self) -> Rc<Catalog> {
        let back = self.rng.random_range(1..=self.earlier.len()).min(self.rng.random_range(1..=4));
        let earlier = &self.earlier[self.earlier.len() - back];
        if earlier.set.members.is_empty() { self.database.clone() } else { earlier.clone() }
    }

    /// The server may or may not show that it has been promoted.
    fn fail_over(&mut self) {
        if self.rng.random_bool(0.8) {
            self.database = self.earlier_catalog();
        }
        self.run += 1;
        self.identity.timeline += u64::from(self.rng.random::<bool>());
        self.note("failed over", self.database.epochs.last_commit());
    }

    /// One coordinator stays with the old primary. The network may be cut between it and the others.
    fn promote_beside_the_primary(&mut self, stays: usize) {
        if !self.needs_renewals
            || self.coordinators.len() == 1
            || self.old_primary.is_some()
            || self.is_reckless
        {
            return;
        }
        let (database, run, identity) = (self.database.clone(), self.run, self.identity);
        self.old_primary = Some(OldPrimary { database, run, identity, coordinator: stays });
        self.note("left the old primary up", stays);
        self.fail_over();
        let is_cut = self.rng.random();
        for worker in (0..self.workers.len()).filter(|_| is_cut) {
            let is_near = self.rng.random::<bool>();
            for (at, coordinator) in self.coordinators.iter_mut().enumerate() {
                coordinator.cut_off.extend((is_near != (at == stays)).then_some(worker));
            }
        }
    }

    /// Another coordinator takes this one for dead while it writes.
    fn close_in_mid_write(&mut self, at: usize) -> Outcome {
        let other = self.any_coordinator();
        self.on_own_database(at, |world| world.settle(at).map(|()| world.begin_write(at)))?;
        self.on_own_database(other, |world| {
            world.close_other_epochs(other);
            world.settle(other).map(|()| world.tidy(other))
        })?;
        self.on_own_database(at, |world| {
            world.change(at);
            world.settle(at)
        })
    }

    fn stop_the_old_primary(&mut self) {
        self.old_primary = None;
        self.coordinators.iter_mut().for_each(|it| it.cut_off.clear());
    }

    /// The snapshot of one machine has a worker, the database and the coordinators.
    fn roll_back_a_machine(&mut self, number: usize) -> Outcome {
        if !self.is_reckless && self.may_damage(&[number]) {
            self.stop_the_old_primary();
            self.replace_disk(number, self.workers[number].earlier_disk.clone());
            (0..self.coordinators.len()).for_each(|at| self.restart_coordinator(at, true));
            self.database = self.earlier_catalog();
            self.note("rolled back a machine", number);
            self.start(number);
            self.settle(0)?;
            self.answer(0)?;
            // What a later coordinator with an intact record makes of it is among the limits.
            self.workers[number].disk.was_put_back |= self.workers[number].is_damaged;
        }
        Ok(())
    }

    /// Another coordinator has the catalog proven before the commit's records arrive. Single steps
    /// seldom fall in this order.
    fn fail_over_in_mid_commit(&mut self, at: usize) -> Outcome {
        let (other, before) = (self.any_coordinator(), self.database.clone());
        if self.coordinators[at].is_paused || self.coordinators[other].is_paused {
            return Ok(());
        }
        self.change(at);
        self.replicate(at);
        (self.database, self.run) = (before, self.run + 1);
        self.note("failed over", self.database.epochs.last_commit());
        self.ask_replicas(other);
        self.weigh(other)?;
        self.deliver_all();
        self.confirm(at)?;
        self.answer(other)
    }

    /// All replicas retire, and hear nothing of the set's move. Another coordinator hears only them.
    fn fail_over_in_mid_move(&mut self, at: usize) -> Outcome {
        let (other, before) = (self.any_coordinator(), self.database.clone());
        let (old, new): (BTreeSet<_>, _) =
            (0..self.workers.len()).partition(|&it| before.set.contains(self.workers[it].disk.id));
        old.iter().for_each(|&it| self.workers[it].is_retiring = true);
        self.replicate(at);
        self.deliver_all();
        self.review(at);
        old.iter().for_each(|&it| self.workers[it].is_retiring = false);
        self.coordinators[at].cut_off = old;
        self.change(at);
        self.settle(at)?;
        (self.database, self.run) = (before, self.run + 1);
        self.note("failed over", self.database.epochs.last_commit());
        self.coordinators[other].cut_off = new;
        self.settle(other)?;
        self.answer(other).map(|()| self.stop_the_old_primary())
    }

    fn restore_in_place(&mut self) {
        for at in 0..self.coordinators.len() {
            let is_behind = !self.coordinators[at].has_seen_all_of(&self.database);
            if is_behind && !self.needs_renewals || self.rng.random() {
                self.pause(at);
            }
        }
        self.database = self.earlier_catalog();
        self.note("restored in place", self.database.epochs.last_commit());
    }

    pub fn restore_a_backup(&mut self, names_later_ids: bool) {
        let backup = self.earlier[self.rng.random_range(0..self.earlier.len())].clone();
        self.restore(&backup, names_later_ids);
    }

    /// With `--adopt`, or else by hand.
    pub fn restore(&mut self, backup: &Catalog, names_later_ids: bool) {
        self.stop_the_old_primary();
        let log = vec![LoggedCommit { number: 1, id: self.rng.random() }];
        let adopts = names_later_ids || self.rng.random();
        self.database = Rc::new(Catalog { log, adopts, ..backup.clone() });
        if adopts {
            let later = if names_later_ids { self.ids.clone() } else { Vec::new() };
            Rc::make_mut(&mut self.database).cluster = self.next_ids(&later);
        }
        (self.run, self.identity.copy) = (self.run + 1, self.identity.copy + 1);
        self.note("restored a backup", self.database.epochs.last_commit());
    }
}
