//! The file that each change writes before it commits, and the deletion of those that no catalog names.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pivotwell_protocol::{CommitId, EpochId, FileId, WriteId};
use pivotwell_replication::{Activity, Epoch, Fate};
use rand::RngExt;

use crate::world::{Outcome, Violation, World};

/// By the id of the change.
#[derive(Default)]
pub struct Files {
    written: BTreeMap<u64, WriteId>,
    deleted: BTreeSet<u64>,
}

#[derive(Default)]
pub struct Writer {
    next: WriteId,
    /// The change whose file has been written.
    open: Option<u64>,
    /// These are deleted once a quorum has the commit.
    doomed: Option<(CommitId, Vec<u64>)>,
}

impl World {
    pub fn check_files(&self) -> Outcome {
        self.files.deleted.is_disjoint(&self.confirmed).then_some(()).ok_or(Violation::LostFile)
    }

    fn is_open(&self, epoch: EpochId) -> bool {
        self.database.epochs.0.get(&epoch).is_some_and(|it| !it.closed)
    }

    pub fn begin_write(&mut self, at: usize) {
        if self.coordinators[at].writer.open.is_some() {
            return;
        }
        if !self.is_open(self.coordinators[at].writer.next.epoch) {
            let epoch = EpochId(self.rng.random());
            Rc::make_mut(&mut self.database).epochs.0.insert(epoch, Epoch::default());
            self.coordinators[at].writer.next = WriteId { epoch, number: 0 };
        }
        let (id, writer) = (self.rng.random(), &mut self.coordinators[at].writer);
        self.files.written.insert(id, writer.next);
        (writer.open, writer.next.number) = (Some(id), writer.next.number + 1);
    }

    /// The change, if it may commit.
    pub fn end_write(&mut self, at: usize) -> Option<u64> {
        self.begin_write(at);
        self.coordinators[at]
            .writer
            .open
            .take()
            .filter(|id| self.is_open(self.files.written[id].epoch))
    }

    pub fn report(&mut self, at: usize) {
        if self.refresh(at) && self.is_open(self.coordinators[at].writer.next.epoch) {
            let Writer { next, open, .. } = &self.coordinators[at].writer;
            let open = open.iter().map(|id| self.files.written[id].number).collect();
            let activity = Activity { next_write: next.number, open, ..Activity::default() };
            let epochs = &mut Rc::make_mut(&mut self.database).epochs.0;
            epochs.entry(next.epoch).and_modify(|it| it.activity = activity);
        }
    }

    /// It takes their coordinators for dead, rightly or not.
    pub fn close_other_epochs(&mut self, at: usize) {
        let own = self.coordinators[at].writer.next.epoch;
        for (id, epoch) in &mut Rc::make_mut(&mut self.database).epochs.0 {
            epoch.closed |= *id != own;
        }
    }

    pub fn tidy(&mut self, at: usize) {
        if !self.refresh_proven(at) || !self.is_renewed(at) {
            return;
        }
        if self.coordinators[at].writer.doomed.is_none() {
            let (catalog, files) = (&self.database, &self.files);
            let doomed = files.written.iter().filter(|&(id, &write)| {
                !catalog.changes.contains_key(id)
                    && !files.deleted.contains(id)
                    && catalog.epochs.fate(FileId { write, part: 0 }) == Fate::Delete
            });
            let doomed = Vec::from_iter(doomed.map(|(id, _)| *id));
            let is_any_closed = doomed.iter().any(|id| !self.is_open(files.written[id].epoch));
            let commit = match is_any_closed && self.rules.commits_before_deleting {
                true => Some(self.commit(at, |_| ())),
                false => catalog.epochs.last_commit(),
            };
            self.coordinators[at].writer.doomed =
                commit.zip((!doomed.is_empty()).then_some(doomed));
        }
        match self.coordinators[at].writer.doomed.take() {
            Some((commit, _)) if !self.database.epochs.have(commit) => {}
            Some((commit, doomed)) if self.is_on_a_quorum(at, commit) => {
                self.note("deleted files", (at, commit));
                self.files.deleted.extend(doomed);
            }
            doomed => self.coordinators[at].writer.doomed = doomed,
        }
    }
}
