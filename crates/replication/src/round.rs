//! One round: from what is listed and what is there, to what should be done.
//!
//! A copy is made first, listed once a later survey has seen it verified, and only then is the copy
//! that it replaces taken off the list. That one is deleted in a round after that, when no query can
//! still be looking for it. Repair, retirement and rebalancing differ only in why they begin.
//!
//! - A copy is deleted only if this very survey saw enough good, listed copies on other disks.
//! - Files that have fewest copies are copied first, and moves come after all repairs.
//! - A new copy goes to a neighbour of one that stays, and to another zone than those, if any other
//!   has room. Copies that have had to share a zone are moved apart as soon as they can be.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pivotwell_protocol::{Bytes, DiskId, FileId, Health, Inventory, neighbour_distances};

use crate::{FileIndex, Placement};

/// Of one disk, as source and as target each.
const TRANSFERS_AT_ONCE: usize = 6;
/// Files move only from or to a disk that is this far from the mean.
const IMBALANCE_PERCENT: u64 = 15;
/// And only between two disks that differ by this much of the mean. A smaller difference changes its
/// sign with every few inserts, and small files would follow it back and forth.
const DIFFERENCE_PERCENT: u64 = 7;

pub struct Survey<'a> {
    /// For the disks' loads.
    pub index: &'a FileIndex,
    /// Their inventories have all copies of the [agenda's](crate::Agenda) files, and no others.
    pub disks: &'a BTreeMap<DiskId, DiskState>,
    /// Those of the agenda's files that the catalog lists.
    pub files: &'a [FileState<'a>],
    pub underway: &'a BTreeSet<Transfer>,
}

#[derive(Clone, Debug)]
pub struct DiskState {
    pub presence: Presence,
    pub retiring: bool,
    /// A transfer to it has failed lately.
    pub failing: bool,
    /// A disk without one is in a zone of its own.
    pub zone: Option<String>,
}

/// A disk that the survey does not name is gone.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every disk is present")]
pub enum Presence {
    Present(Inventory),
    /// It is expected back, so its copies are not made again yet.
    Away,
    Gone,
}

#[derive(Clone, Debug)]
pub struct FileState<'a> {
    pub id: FileId,
    pub size: Bytes,
    pub copies: usize,
    pub holders: &'a [DiskId],
    /// It was listed so before the disks were asked.
    pub tended: bool,
    /// No query can have an earlier list of its holders.
    pub released: bool,
}

/// The target is to have a verified copy: the one that it has, or else a source's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transfer {
    pub file: FileId,
    pub target: DiskId,
    pub source: DiskId,
}

#[derive(Debug, Default, PartialEq)]
pub struct Plan {
    /// New holders, for the files at these positions in the survey.
    pub relistings: Vec<(usize, Vec<DiskId>)>,
    pub transfers: Vec<(usize, Transfer)>,
    pub surplus: Vec<(DiskId, FileId)>,
    /// Copies of files that the survey does not list.
    pub strays: Vec<(DiskId, FileId)>,
}

pub fn plan(survey: &Survey<'_>) -> Plan {
    let mut round = Round::new(survey);
    let (mut short, mut whole) = (Vec::new(), Vec::new());
    // The loads lack a finished copy until it is listed, so the largest are listed first.
    let mut by_size = Vec::from_iter(survey.files.iter().enumerate());
    by_size.sort_by_key(|(_, file)| std::cmp::Reverse(file.size));
    for (position, file) in by_size {
        let found = round.found.remove(&file.id).unwrap_or_default();
        if file.tended {
            let copies = round.relist(position, found);
            let firm = round.firm(&copies).count();
            if firm < file.copies { short.push((firm, copies)) } else { whole.push(copies) }
        }
    }
    short.sort_by_key(|(firm, _)| *firm);
    short.iter().for_each(|(_, copies)| round.repair(copies));
    // In this order every table gives its share of the moves, and matching files move together.
    whole.sort_by_key(|copies| survey.files[copies.position].id.part);
    whole.iter().for_each(|copies| round.tidy(copies));
    let strays = round.found.iter().flat_map(|(&id, on)| on.iter().map(move |it| (it.disk, id)));
    round.plan.strays = strays.collect();
    round.plan.strays.sort_unstable();
    round.plan
}

/// The positions of the files that have several copies, all damaged, with the disks of those.
/// Together they may be whole. It is no step of the plan, since that may never succeed.
pub fn salvageable(survey: &Survey<'_>) -> Vec<(usize, Vec<DiskId>)> {
    let copies = survey.disks.iter().flat_map(|(&disk, state)| {
        let copies = match &state.presence {
            Presence::Present(inventory) => &inventory.copies[..],
            Presence::Away | Presence::Gone => &[],
        };
        copies.iter().map(move |&(id, _, health)| (id, disk, health == Health::Damaged))
    });
    let mut damaged = BTreeMap::<_, Vec<_>>::new();
    for (id, disk, _) in copies.clone().filter(|copy| copy.2) {
        damaged.entry(id).or_default().push(disk);
    }
    for (id, ..) in copies.filter(|copy| !copy.2) {
        damaged.remove(&id);
    }
    let files = survey.files.iter().enumerate();
    let files = files.filter_map(|(position, file)| Some((position, damaged.remove(&file.id)?)));
    files.filter(|(_, disks)| disks.len() > 1).collect()
}

#[derive(Clone, Copy)]
struct Found {
    disk: DiskId,
    size: Bytes,
    health: Health,
}

/// One file's copies, as they will be listed after this round.
struct Copies {
    position: usize,
    listed: Vec<DiskId>,
    found: Vec<Found>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    /// Of its listed copies, once the transfers that have begun are done.
    bytes: u64,
    room: u64,
    sending: usize,
    receiving: usize,
}

pub(crate) struct Round<'a> {
    survey: &'a Survey<'a>,
    found: HashMap<FileId, Vec<Found>>,
    /// Of the disks that are present.
    loads: BTreeMap<DiskId, Load>,
    /// The disks that may be given another copy now, the emptiest first.
    targets: BTreeSet<(u64, DiskId)>,
    /// The disks that are meant to hold copies, in the order of their ids.
    ring: Vec<DiskId>,
    /// How many zones those are in.
    zones: usize,
    mean_bytes: u64,
    plan: Plan,
}

impl Copies {
    fn health(&self, disk: DiskId) -> Option<Health> {
        self.found.iter().find(|found| found.disk == disk).map(|found| found.health)
    }

    fn unlisted(&self) -> impl Iterator<Item = Found> {
        self.found.iter().copied().filter(|found| !self.listed.contains(&found.disk))
    }
}

impl<'a> Round<'a> {
    pub fn new(survey: &'a Survey<'a>) -> Self {
        let (mut found, mut loads) = (HashMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (&disk, state) in survey.disks {
            let Presence::Present(inventory) = &state.presence else { continue };
            let bytes = survey.index.listed_on(disk).bytes.0;
            loads.insert(disk, Load { bytes, room: inventory.room.0, ..Load::default() });
            for &(id, size, health) in &inventory.copies {
                found.entry(id).or_default().push(Found { disk, size, health });
            }
        }
        let (targets, ring, plan) = Default::default();
        let mut round = Self { survey, found, loads, targets, ring, zones: 0, mean_bytes: 0, plan };
        survey.disks.keys().for_each(|&disk| round.change_load(disk, |_| ()));
        for file in survey.files.iter().filter(|_| !survey.underway.is_empty()) {
            round.underway(file.id).for_each(|transfer| round.book(file, transfer));
        }
        round.ring = survey.disks.keys().copied().filter(|&disk| round.stays(disk)).collect();
        round.zones = round.count_zones(round.ring.iter().copied());
        round.mean_bytes = survey.index.wanted_bytes().0 / round.ring.len().max(1) as u64;
        round
    }

    /// Whether a plan may do anything about files that have just their listed copies.
    pub fn has_work_for(&self, Placement { copies, holders }: &Placement) -> bool {
        let firm = holders.iter().filter(|&&disk| self.stays(disk)).count();
        if firm < *copies {
            let has_source = holders.iter().any(|disk| self.loads.contains_key(disk));
            let expected = holders.iter().filter(|&&disk| self.is_expected(disk)).count();
            return has_source && firm + expected < *copies;
        }
        holders.len() > *copies || self.useful_move(holders, *copies, 0).is_some()
    }

    /// Whether the disk is away, and its copies are waited for.
    fn is_expected(&self, disk: DiskId) -> bool {
        let state = self.survey.disks.get(&disk);
        state.is_some_and(|it| matches!(it.presence, Presence::Away) && !it.retiring)
    }

    /// Whether the disk is present, and meant to hold copies.
    fn stays(&self, disk: DiskId) -> bool {
        self.loads.contains_key(&disk) && !self.survey.disks[&disk].retiring
    }

    fn zone(&self, disk: DiskId) -> Result<&'a str, DiskId> {
        self.survey.disks.get(&disk).and_then(|state| state.zone.as_deref()).ok_or(disk)
    }

    fn count_zones(&self, disks: impl Iterator<Item = DiskId>) -> usize {
        disks.map(|disk| self.zone(disk)).collect::<BTreeSet<_>>().len()
    }

    fn is_apart(&self, disk: DiskId, from: &[DiskId]) -> bool {
        from.iter().all(|&other| self.zone(other) != self.zone(disk))
    }

    fn bytes(&self, disk: DiskId) -> u64 {
        self.loads.get(&disk).map_or(0, |load| load.bytes)
    }

    fn firm(&self, copies: &Copies) -> impl Iterator<Item = DiskId> {
        copies.listed.iter().copied().filter(|&disk| self.stays(disk))
    }

    fn underway(&self, file: FileId) -> impl Iterator<Item = Transfer> + use<'a> {
        let first = Transfer { file, target: DiskId(0), source: DiskId(0) };
        self.survey.underway.range(first..).take_while(move |it| it.file == file).copied()
    }

    fn change_load(&mut self, disk: DiskId, change: impl FnOnce(&mut Load)) {
        let Some(load) = self.loads.get_mut(&disk) else { return };
        self.targets.remove(&(load.bytes, disk));
        change(load);
        let state = &self.survey.disks[&disk];
        if load.receiving < TRANSFERS_AT_ONCE && !state.retiring && !state.failing {
            self.targets.insert((load.bytes, disk));
        }
    }

    /// Lists what is there, and takes off the list what is not, or is no longer needed.
    fn relist(&mut self, position: usize, mut found: Vec<Found>) -> Copies {
        let file = &self.survey.files[position];
        found
            .iter_mut()
            .filter(|it| it.size != file.size)
            .for_each(|it| it.health = Health::Damaged);
        let mut copies = Copies { position, listed: Vec::new(), found };
        let believed = |disk: &DiskId| {
            !self.loads.contains_key(disk)
                || copies.health(*disk).is_some_and(|it| it != Health::Damaged)
        };
        copies.listed = file.holders.iter().copied().filter(believed).collect();
        let good: Vec<_> = copies.unlisted().filter(|it| it.health == Health::Good).collect();
        for Found { disk, .. } in good {
            let fullest = self.firm(&copies).map(|holder| self.bytes(holder)).max().unwrap_or(0);
            // The loads already count a transfer that is underway, and would count it twice.
            let evens_out = self.underway(file.id).next().is_none()
                && self.evens_out(fullest, self.bytes(disk), file.size.0);
            let firm: Vec<_> = self.firm(&copies).collect();
            let adds_a_zone =
                self.is_apart(disk, &firm) && self.count_zones(firm.iter().copied()) < file.copies;
            if firm.len() < file.copies || self.stays(disk) && (evens_out || adds_a_zone) {
                copies.listed.push(disk);
            }
        }
        let mut best: Vec<_> = self.firm(&copies).collect();
        best.sort_by_key(|&disk| {
            self.bytes(disk) + file.size.0 * u64::from(!file.holders.contains(&disk))
        });
        if best.len() > file.copies {
            let mut seen = BTreeSet::new();
            let (apart, doubled): (Vec<_>, _) =
                best.iter().partition(|&&it| seen.insert(self.zone(it)));
            best = [apart, doubled].concat();
            best.truncate(file.copies);
        }
        if best.iter().filter(|&&disk| copies.health(disk) == Some(Health::Good)).count()
            == file.copies
        {
            copies.listed.retain(|disk| best.contains(disk));
        }
        if copies.listed != file.holders {
            for &disk in file.holders {
                self.change_load(disk, |load| load.bytes = load.bytes.saturating_sub(file.size.0));
            }
            for &disk in &copies.listed {
                self.change_load(disk, |load| load.bytes += file.size.0);
            }
            self.plan.relistings.push((position, copies.listed.clone()));
        }
        copies
    }

    fn repair(&mut self, copies: &Copies) {
        let file = &self.survey.files[copies.position];
        let expected = copies.listed.iter().copied().filter(|&disk| self.is_expected(disk));
        let expected = Vec::from_iter(expected);
        let mut taken: Vec<_> = self.underway(file.id).map(|transfer| transfer.target).collect();
        let have = self.firm(copies).count() + expected.len();
        for _ in have + taken.len()..file.copies {
            let at_hand = copies.unlisted().filter(|it| it.health == Health::Unverified);
            let mut at_hand = at_hand.map(|found| found.disk).filter(|disk| !taken.contains(disk));
            let route = match at_hand.next() {
                Some(disk) => Some((disk, disk)),
                None => {
                    let others = expected.iter().chain(&taken).copied();
                    let staying: Vec<_> = self.firm(copies).chain(others).collect();
                    let near =
                        |apart| self.neighbours(&copies.listed, file.size.0, &staying, apart);
                    let apart = Some(near(true)).filter(|it| !it.is_empty());
                    let near = apart.unwrap_or_else(|| near(false));
                    self.source(copies).zip(self.target_for(file.id, near))
                }
            };
            let Some((source, target)) = route else { return };
            taken.push(target);
            self.begin(copies.position, source, target);
        }
    }

    /// For a file that has enough copies.
    fn tidy(&mut self, copies: &Copies) {
        let file = &self.survey.files[copies.position];
        if self.underway(file.id).next().is_some() || copies.listed != file.holders {
            return;
        }
        if copies.found.len().max(copies.listed.len()) == file.copies {
            return self.rebalance(copies);
        }
        let doubtful = self.firm(copies).find(|&disk| copies.health(disk) != Some(Health::Good));
        match doubtful {
            Some(disk) => self.begin(copies.position, disk, disk),
            None if file.released => {
                self.plan.surplus.extend(copies.unlisted().map(|found| (found.disk, file.id)))
            }
            None if copies.listed.len() == file.copies => self.rebalance(copies),
            None => {}
        }
    }

    fn rebalance(&mut self, copies: &Copies) {
        let file = &self.survey.files[copies.position];
        // Where the large files cannot even the disks out, all strays would leave the rows of their keys.
        let stored = self.survey.index.get(file.id);
        let stays_put = stored.is_some_and(|it| it.entry.record.strays_of.is_some())
            && !self.is_crowded(&copies.listed, file.copies);
        if !stays_put
            && let Some((from, to)) = self.useful_move(&copies.listed, file.copies, file.size.0)
        {
            self.begin(copies.position, from, to);
        }
    }

    /// Whether copies share a zone that need not.
    fn is_crowded(&self, listed: &[DiskId], wanted: usize) -> bool {
        let firm = listed.iter().copied().filter(|&disk| self.stays(disk));
        self.zones < self.ring.len() && self.count_zones(firm) < wanted.min(self.zones)
    }

    /// From where to where a copy should move, to part two in one zone or to even out the disks.
    fn useful_move(&self, listed: &[DiskId], wanted: usize, size: u64) -> Option<(DiskId, DiskId)> {
        let firm = || listed.iter().copied().filter(|&disk| self.stays(disk));
        let others = |disk| listed.iter().copied().filter(|&it| it != disk).collect::<Vec<_>>();
        let is_doubled = |&disk: &DiskId| !self.is_apart(disk, &others(disk));
        let is_crowded = self.is_crowded(listed, wanted);
        let movable = firm().filter(|disk| !is_crowded || is_doubled(disk));
        let fullest = movable.max_by_key(|&disk| self.bytes(disk));
        // A new disk can be filled only by its neighbours, who may all have less than the mean.
        let margin = self.percent_of_mean(IMBALANCE_PERCENT);
        let least = self.targets.first().map_or(u64::MAX, |&(bytes, _)| bytes);
        let can_give = |disk| self.bytes(disk) > self.mean_bytes.min(least.saturating_add(margin));
        let source = fullest.filter(|&disk| is_crowded || can_give(disk))?;
        let apart = is_crowded || !is_doubled(&source);
        let target = self.emptiest(self.neighbours(listed, size, &others(source), apart))?;
        let evens_out = self.evens_out(self.bytes(source), self.bytes(target), size);
        (is_crowded || evens_out).then_some((source, target))
    }

    fn percent_of_mean(&self, percent: u64) -> u64 {
        self.mean_bytes * percent / 100
    }

    /// Whether a file should move between disks that hold `from` and `to` bytes. The rule is the same
    /// if the copy is there already, since each relisting is a commit.
    fn evens_out(&self, from: u64, to: u64, size: u64) -> bool {
        let margin = self.percent_of_mean(IMBALANCE_PERCENT);
        let uneven = from > self.mean_bytes + margin || to + margin < self.mean_bytes;
        uneven && to + (2 * size).max(self.percent_of_mean(DIFFERENCE_PERCENT)) <= from
    }

    fn source(&self, copies: &Copies) -> Option<DiskId> {
        let present = copies.listed.iter().filter_map(|&disk| Some((self.loads.get(&disk)?, disk)));
        present.map(|(load, disk)| (load.sending, disk)).min().map(|(_, disk)| disk)
    }

    /// The disks that could take a copy: the neighbours on either side of the first of those that are
    /// `staying`, and `apart` from all of them. A file's only copy may go anywhere.
    fn neighbours(
        &self,
        listed: &[DiskId],
        size: u64,
        staying: &[DiskId],
        apart: bool,
    ) -> Vec<DiskId> {
        let fits = |disk: &DiskId| {
            let is_new = !listed.contains(disk) && !staying.contains(disk);
            let has_room = self.loads[disk].room >= size && !self.survey.disks[disk].failing;
            is_new && has_room && (!apart || self.is_apart(*disk, staying))
        };
        let Some(first) = staying.first() else {
            return self.targets.iter().map(|&(_, disk)| disk).find(fits).into_iter().collect();
        };
        let (before, after) = self.ring.split_at(self.ring.partition_point(|disk| disk < first));
        let round_the_ring = || after.iter().chain(before).copied().filter(fits);
        let distances = neighbour_distances(self.ring.len().saturating_sub(1)).iter();
        let ahead = distances.clone().filter_map(|distance| round_the_ring().nth(distance - 1));
        ahead
            .chain(distances.filter_map(|distance| round_the_ring().nth_back(distance - 1)))
            .collect()
    }

    /// Of those that may be given another copy now.
    fn emptiest(&self, disks: Vec<DiskId>) -> Option<DiskId> {
        let loaded = disks.into_iter().map(|disk| (self.bytes(disk), disk));
        loaded.filter(|it| self.targets.contains(it)).min().map(|(_, disk)| disk)
    }

    /// Matching files of several tables pick the same of these `disks`, unless that is far fuller than
    /// another or has its hands full.
    fn target_for(&self, file: FileId, disks: Vec<DiskId>) -> Option<DiskId> {
        let picked = disks[file.turn().checked_rem(disks.len())?];
        let (bytes, emptiest) = (self.bytes(picked), self.emptiest(disks)?);
        let is_even = bytes <= self.bytes(emptiest) + self.percent_of_mean(IMBALANCE_PERCENT);
        Some(if is_even && self.targets.contains(&(bytes, picked)) { picked } else { emptiest })
    }

    /// Does nothing if either disk has its hands full.
    fn begin(&mut self, position: usize, source: DiskId, target: DiskId) {
        let file = &self.survey.files[position];
        if self.loads[&source].sending.max(self.loads[&target].receiving) < TRANSFERS_AT_ONCE {
            let transfer = Transfer { file: file.id, target, source };
            self.book(file, transfer);
            self.plan.transfers.push((position, transfer));
        }
    }

    fn book(&mut self, file: &FileState<'_>, Transfer { source, target, .. }: Transfer) {
        let size = if source == target { 0 } else { file.size.0 };
        let is_move = file.holders.iter().filter(|&&disk| self.stays(disk)).count() >= file.copies;
        self.change_load(source, |load| {
            load.sending += 1;
            load.bytes = load.bytes.saturating_sub(if is_move { size } else { 0 });
        });
        self.change_load(target, |load| {
            load.receiving += 1;
            load.bytes += size;
            load.room = load.room.saturating_sub(size);
        });
    }
}
