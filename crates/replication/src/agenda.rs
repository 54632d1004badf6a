//! Picks the files that one round looks at, so that it costs what is wrong and not what is stored.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{DiskId, FileId};

use crate::round::Round;
use crate::{Discrepancies, DiskState, FileIndex, Presence, Survey, Transfer};

/// Of each placement that needs work. It is more than the transfers that its disks may begin at once.
const FILES_A_PLACEMENT: usize = 32;

#[derive(Debug, Default)]
pub struct Agenda {
    pub files: BTreeSet<FileId>,
    /// For each disk that is present, those of the files that it has or should have.
    pub questions: BTreeMap<DiskId, BTreeSet<FileId>>,
}

impl Agenda {
    /// It has every file on which a disk and the catalog disagree, those that are being copied, and
    /// some of each placement that is short of copies or should move. A random `turn` picks those, so that
    /// files which cannot be copied hold up no others.
    pub fn new(
        index: &FileIndex,
        discrepancies: &Discrepancies,
        disks: &BTreeMap<DiskId, DiskState>,
        underway: &BTreeSet<Transfer>,
        turn: u64,
    ) -> Self {
        let present = disks.iter().filter(|(_, it)| matches!(it.presence, Presence::Present(_)));
        let mut questions: BTreeMap<_, BTreeSet<_>> =
            present.map(|(&disk, _)| (disk, discrepancies.on(disk).collect())).collect();
        let mut files: BTreeSet<_> = questions.values().flatten().copied().collect();
        files.extend(underway.iter().map(|transfer| transfer.file));
        let survey = Survey { index, disks, files: &[], underway };
        let round = Round::new(&survey);
        for (_, group) in index.groups().filter(|(placement, _)| round.has_work_for(placement)) {
            files.extend(group.files_from(turn).take(FILES_A_PLACEMENT));
        }
        for &id in &files {
            for holder in index.get(id).into_iter().flat_map(|file| file.holders()) {
                questions.entry(*holder).and_modify(|asked| _ = asked.insert(id));
            }
        }
        questions.retain(|_, asked| !asked.is_empty());
        Self { files, questions }
    }
}
