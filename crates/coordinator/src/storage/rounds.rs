//! Asks every disk what has changed, has the keeper compare that with the catalog, and does as it says.
//!
//! The order of the reads is what makes a round safe beside writes:
//!
//! 1. The revision, once the catalog knows which disks have changed. Only a copy that was listed by
//!    then can be missed, and none is listed later on the strength of an earlier run.
//! 2. The inventories: first of what has changed, and then of the files on the round's agenda.
//! 3. The epochs. A write that had ended by then cannot commit later.
//! 4. The manifests. A file of such a write that is in none of them is an orphan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{OptionFuture, join_all};
use itertools::Itertools;
use pivotwell_catalog::{Manifests, Period, Relisting, is_uncommitted};
use pivotwell_protocol::{
    CommitId, DiskId, Error, File, FileId, FileReply, FileRequest, Holder, Inventory,
    InventoryScope, Result, SqlState, Urgency,
};
use pivotwell_replication::{
    Agenda, DiskState, Epochs, Fate, FileIndex, FileState, LocalRecord, Plan, Presence, ReplicaSet,
    Survey, Transfer, copies_when_kept, last_holders,
};
use pivotwell_transport::flight::stuck;

use super::Storage;
use super::catalog_replicas::to_remember;
use super::disk_registry::{DiskRegistry, MOST_MISSED_INVENTORIES, Member};
use super::reading::{file_on, holders_of};
use crate::clock;

/// Between rounds, when nothing asks for one and when something does. A large cluster takes longer.
const IDLE: Pause = Pause { least: Duration::from_secs(1), a_disk_micros: 10_000, costs: 20 };
const BUSY: Pause = Pause { least: Duration::from_millis(5), a_disk_micros: 1_000, costs: 3 };
/// A disk to which a transfer has failed is given no other for this long.
const EXCLUDED: Duration = Duration::from_secs(2);
/// Copies that are damaged in the same block stay so, and are read again only this seldom.
const BETWEEN_SALVAGES: Duration = Duration::from_secs(60);
/// A round waits this long for any disk, whatever else it has to do.
const FOR_A_SLOW_DISK: Duration = Duration::from_secs(3);
/// While copies are being made, a round waits only this long for a disk that has already failed.
const FOR_A_FAILED_DISK: Duration = Duration::from_millis(100);

struct Pause {
    least: Duration,
    a_disk_micros: u64,
    /// As a multiple of the time that the last round computed for.
    costs: u32,
}

/// What the disks answered.
#[derive(Default)]
struct Asked {
    keeper: bool,
    /// Of the catalog, before they were asked.
    proven: Option<Period>,
    revision: u64,
    /// As of that revision. The agenda rests on it.
    index: FileIndex,
    /// Any other transfer had ended before the disks were asked.
    underway: BTreeSet<Transfer>,
    members: BTreeMap<DiskId, Member>,
    /// The files that the round looks at, and each disk's copies of those.
    agenda: BTreeSet<FileId>,
    inventories: BTreeMap<DiskId, Inventory>,
    /// Their workers have said that they cannot list them.
    unreadable: BTreeSet<DiskId>,
    /// They were waited for in vain.
    unanswered: BTreeMap<DiskId, Error>,
    /// They may have a file's last copy. `None` if this round has not looked.
    last_holders: Option<BTreeSet<DiskId>>,
}

/// What is left to do once the catalog has been changed.
#[derive(Default)]
struct Errands {
    commit: Option<CommitId>,
    calls: BTreeMap<DiskId, Call>,
    transfers: Vec<Route>,
    /// The next round will have more to do.
    more: bool,
}

/// A transfer, its target, and the file with the disks to fetch it from.
type Route = (Transfer, Arc<Holder>, Arc<File>);

/// To one disk.
struct Call {
    holder: Arc<Holder>,
    inventory: u64,
    is_behind: bool,
    delete: Vec<FileId>,
    set_aside: Vec<FileId>,
}

impl Storage {
    pub(super) async fn run_rounds(self) {
        let mut is_copying = false;
        loop {
            let cost = self.round(&mut is_copying).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "stored files could not be looked after");
                Duration::ZERO
            });
            let disks = self.0.disk_registry.borrow().members.len() as u64;
            let pause = |it: Pause| {
                it.least.max(Duration::from_micros(it.a_disk_micros * disks)).max(cost * it.costs)
            };
            tokio::time::sleep(pause(BUSY)).await;
            let _ = tokio::time::timeout(pause(IDLE), self.0.round_wanted.notified()).await;
        }
    }

    /// Returns how long it computed for. It tells the next round whether it `is_copying`.
    async fn round(&self, is_copying: &mut bool) -> Result<Duration> {
        let (proven, keeper) = (self.0.catalog.proven_period(), self.is_keeper());
        let preparing = self.blocking(move |storage| {
            let members = storage.record_disks()?;
            storage.list_open_writes()?;
            let manifests = storage.prepare_round(keeper)?;
            let mut discrepancies = storage.0.discrepancies.lock();
            discrepancies.retain(|disk| members.get(&disk).is_some_and(|member| member.live));
            discrepancies.follow(&manifests.files);
            Ok((members, manifests))
        });
        let (members, manifests) = preparing.await?;
        let (revision, underway) = (manifests.revision, self.0.underway.lock().clone());
        let hurries = std::mem::replace(is_copying, !underway.is_empty());
        let asking =
            members.iter().filter(|(_, member)| member.live).map(async |(&disk, member)| {
                let asking = self.hear_changes(&member.holder, keeper, &manifests);
                match hurries && member.has_failed() {
                    true => (disk, clock::timeout(FOR_A_FAILED_DISK, asking).await.flatten()),
                    false => (disk, asking.await),
                }
            });
        let (answers, index) = (join_all(asking).await, manifests.files.clone());
        let mut asked =
            Asked { keeper, proven, revision, index, underway, members, ..Asked::default() };
        asked.take(answers);
        let asked = self.ask_about_agenda(asked, manifests).await?;
        let began = Instant::now();
        let Errands { commit, calls, transfers, more } =
            self.blocking(|it| it.decide(asked)).await?;
        let cost = began.elapsed();
        if !calls.is_empty() && self.rules_out_a_second_primary().await {
            // No disk hears of a commit, or deletes a file on its strength, before a quorum has it.
            let set = self.replica_set().await?;
            let replicating = async |commit| {
                clock::timeout(FOR_A_SLOW_DISK, self.replicate(commit, &set)).await == Some(true)
            };
            if commit.is_none() || OptionFuture::from(commit.map(replicating)).await == Some(true) {
                let remember = commit.map(|commit| to_remember(commit, &set));
                join_all(calls.into_values().map(|call| self.make_call(call, &remember))).await;
            }
        }
        *is_copying |= more || !transfers.is_empty();
        for (transfer, target, file) in transfers {
            self.0.underway.lock().insert(transfer);
            tokio::spawn(self.clone().transfer(transfer, target, file));
        }
        if more {
            self.0.round_wanted.notify_one();
        }
        Ok(cost)
    }

    /// Brings the discrepancies up to date with the disk. The inventory that it returns names no copy.
    async fn hear_changes(
        &self,
        holder: &Holder,
        fence: bool,
        manifests: &Manifests,
    ) -> Option<Result<Inventory>> {
        let (disk, mut scope) = (holder.disk, self.0.discrepancies.lock().next_scope(holder.disk));
        loop {
            let is_all = scope == InventoryScope::All;
            let inventory = match self.take_inventory(holder, fence, scope, manifests).await? {
                Ok(inventory) => inventory,
                failed => return Some(failed),
            };
            let (serial, replica, room) =
                (inventory.serial, inventory.replica.clone(), inventory.room);
            let noting = self.blocking(move |storage| {
                let mut discrepancies = storage.0.discrepancies.lock();
                if is_all {
                    discrepancies.note_all(disk, inventory);
                    return Ok(true);
                }
                Ok(discrepancies.note_changes(disk, &inventory))
            });
            if noting.await.ok()? {
                return Some(Ok(Inventory { serial, replica, room, ..Inventory::default() }));
            }
            tracing::debug!(worker = holder.name, "a disk is asked for all its copies");
            scope = InventoryScope::All;
        }
    }

    /// The disk first takes back those of the catalog's files that another catalog had it set aside.
    async fn take_inventory(
        &self,
        holder: &Holder,
        fence: bool,
        scope: InventoryScope,
        manifests: &Manifests,
    ) -> Option<Result<Inventory>> {
        let ask = || self.ask_for_inventory(holder, fence, scope.clone());
        let answer = ask().await?;
        let set_aside = answer.iter().flat_map(|it| it.set_aside.iter().copied());
        let wanted = set_aside.filter(|id| manifests.files.get(*id).is_some()).collect_vec();
        if wanted.is_empty() {
            return Some(answer);
        }
        self.ask_in_round(holder, FileRequest::TakeBack(wanted)).await;
        ask().await
    }

    /// Picks the round's files, and asks each disk that has or should have any of them.
    async fn ask_about_agenda(&self, mut asked: Asked, manifests: Arc<Manifests>) -> Result<Asked> {
        let picking = self.blocking(move |storage| {
            let disks = storage.disk_states(&mut asked, &manifests);
            let (known, turn) = (storage.0.discrepancies.lock(), rand::random());
            Ok((Agenda::new(&manifests.files, &known, &disks, &asked.underway, turn), asked))
        });
        let (Agenda { files, questions }, mut asked) = picking.await?;
        let asking = questions.into_iter().map(async |(disk, files)| {
            let scope = InventoryScope::Of(files.into_iter().collect());
            let answer = self.ask_for_inventory(&asked.members[&disk].holder, false, scope).await;
            // Removals must rest on this keeper's own fence, and another may have fenced since.
            let serial = asked.inventories[&disk].serial;
            (disk, answer.map(|found| Ok(Inventory { serial, ..found? })))
        });
        let answers = join_all(asking).await;
        asked.take(answers);
        Ok(Asked { agenda: files, ..asked })
    }

    async fn ask_for_inventory(
        &self,
        holder: &Holder,
        fence: bool,
        scope: InventoryScope,
    ) -> Option<Result<Inventory>> {
        let answer = self.ask_in_round(holder, FileRequest::Inventory { fence, scope }).await?;
        Some(answer.and_then(|reply| match reply {
            FileReply::Inventory(inventory) => Ok(inventory),
            _ => Err(Error::internal("a disk gave no inventory")),
        }))
    }

    /// `None` if the disk is slow to answer while another has come or gone, or waits to join. So one
    /// that is stuck does not hold up the others, and one that is only slow is heard out in time.
    async fn ask_in_round(
        &self,
        holder: &Holder,
        request: FileRequest,
    ) -> Option<Result<FileReply>> {
        let mut disk_registry = self.0.disk_registry.subscribe();
        let version = disk_registry.borrow().version;
        let is_in_the_way = |now: &DiskRegistry| {
            let is_joining = |it: &Member| it.live && !it.is_heard() && !it.has_failed();
            now.version != version
                || !now.members.get(&holder.disk).is_some_and(is_joining)
                    && now.members.values().any(is_joining)
        };
        let holding_up = async {
            clock::sleep(FOR_A_SLOW_DISK).await;
            drop(disk_registry.wait_for(is_in_the_way).await);
        };
        tokio::select! {
            biased;
            answer = self.0.workers.ask(holder, request) => Some(answer),
            () = holding_up => None,
        }
    }

    fn decide(&self, mut asked: Asked) -> Result<Errands> {
        let catalog = &self.0.catalog;
        let (recorded, epochs) = (self.0.local_record.commit(), catalog.epochs()?);
        // Whoever accepts a catalog closes all other epochs, and no write must begin in one.
        if epochs.0.get(&self.epoch()).is_some_and(|own| own.closed) {
            self.report()?;
        }
        catalog.refresh()?;
        let manifests = catalog.manifests()?;
        self.note_answers(&mut asked, &epochs);
        let set = catalog.replica_set()?;
        if self.worker_ahead().is_some()
            || recorded.is_some_and(|it| LocalRecord::is_ahead(it, &epochs))
        {
            self.note_reconciled(&asked, &manifests, &set);
            return Ok(Errands::default());
        }
        let mut errands = Errands::of_calls(&asked, &epochs);
        let disks = self.disk_states(&mut asked, &manifests);
        let files = file_states(&asked, &manifests, &epochs);
        let (index, underway) = (&manifests.files, &asked.underway);
        let survey = Survey { index, disks: &disks, files: &files, underway };
        let mut plan = pivotwell_replication::plan(&survey);
        let is_any_retiring = disks.values().any(|disk| disk.retiring);
        // A copy that another coordinator has unlisted meanwhile is not on the agenda yet.
        asked.last_holders =
            is_any_retiring.then(|| last_holders(&Survey { index: &asked.index, ..survey }));
        self.record(&plan, &files, &asked, &manifests, &set)?;
        self.note_reconciled(&asked, &*catalog.manifests()?, &set);
        errands.more = !plan.relistings.is_empty();
        if asked.keeper {
            errands.commit =
                self.fence_writers(&mut plan.strays, &epochs, &manifests, &set)?.or(errands.commit);
            errands.add_removals(&plan, &epochs);
            errands.transfers = self.routes(&plan, &manifests);
            errands.transfers.extend(self.salvages(&survey, &manifests));
        }
        // A disk that is told of a commit vouches for the catalog, so it must be a proven one.
        let is_proven = asked.proven.is_some() && asked.proven == catalog.proven_period();
        errands.calls.retain(|_, call| is_proven && (call.is_behind || call.removes()));
        errands.more |= asked.proven != catalog.proven_period();
        if !errands.calls.is_empty() {
            catalog.make_durable()?;
        }
        Ok(errands)
    }

    /// Notes who has answered, and who remembers a commit that the catalog lacks.
    fn note_answers(&self, asked: &mut Asked, epochs: &Epochs) {
        self.0.disk_registry.send_modify(|disk_registry| {
            for (disk, member) in &mut disk_registry.members {
                let same_run = asked.members.get(disk).is_some_and(|it| it.run == member.run);
                let Some(inventory) = asked.inventories.get(disk).filter(|_| same_run) else {
                    member.missed_since.get_or_insert_with(Instant::now);
                    let before = asked.members.get(disk);
                    let stayed = before.is_some_and(|it| it.live && it.changes == member.changes);
                    let unanswered = asked.unanswered.get(disk);
                    let missed = asked.unreadable.contains(disk) || unanswered.is_some();
                    if missed {
                        member.is_unreachable = unanswered.is_some_and(|it| *it != stuck());
                    }
                    if stayed && missed && !member.has_failed() {
                        member.inventories_missed = match asked.unreadable.contains(disk) {
                            true => MOST_MISSED_INVENTORIES,
                            false => member.inventories_missed + 1,
                        };
                        if member.has_failed() {
                            let worker = &member.holder.name;
                            match member.is_unreachable {
                                true => tracing::warn!(worker, "a worker answers no call"),
                                false => tracing::error!(worker, "a disk has failed"),
                            }
                            member.changes += 1;
                            disk_registry.version += 1;
                        }
                    }
                    continue;
                };
                disk_registry.version += u64::from(member.has_failed());
                // A record that was sent meanwhile has brought a later answer.
                if member.replica == asked.members[disk].replica {
                    member.replica = inventory.replica.clone();
                }
                (member.missed_since, member.inventories_missed) = (None, 0);
                member.room = Some(inventory.room);
            }
            let current =
                |disk: &DiskId| asked.members[disk].run == disk_registry.members[disk].run;
            asked.inventories.retain(|disk, _| current(disk));
            let answers = |disk| asked.inventories.get(&disk).map(|it| &it.replica);
            disk_registry.compare(answers, epochs, &self.0.catalog);
            asked.members = disk_registry.members.clone();
        });
    }

    fn note_reconciled(&self, asked: &Asked, manifests: &Manifests, set: &ReplicaSet) {
        // A kept file may be deleted before the next round, so it is not claimed.
        let dropped = manifests.tables.iter().filter(|(_, it)| it.dropped.is_some());
        let in_use = manifests.files.in_use(dropped.map(|(id, _)| *id));
        // By name, since a worker may have come back without the disk that has the copy.
        let name_of = |disk| {
            let known = || manifests.disks.get(disk).map(|it| &it.holder);
            asked.members.get(disk).map(|it| &it.holder).or_else(known).map(|it| &it.name)
        };
        let last_holders: Option<BTreeSet<_>> =
            asked.last_holders.as_ref().map(|disks| disks.iter().filter_map(name_of).collect());
        self.0.disk_registry.send_modify(|disk_registry| {
            disk_registry.zones_needed = super::zones::needed(&asked.members, manifests, set);
            for (disk, member) in &mut disk_registry.members {
                let answered =
                    asked.inventories.contains_key(disk) && asked.members[disk].run == member.run;
                if answered && member.ahead.is_none() && !member.reconciled {
                    member.reconciled = true;
                    self.0.proof_wanted.notify_one();
                    self.0.review_wanted.notify_one();
                    disk_registry.version += 1;
                }
                member.is_listed = manifests.disks.contains_key(disk);
                member.retiring = manifests.is_retiring(&member.holder);
                member.is_needed = manifests.files.listed_on(*disk).files > 0
                    || set.replicas().any(|it| it.disk == *disk || it.worker == member.holder.name)
                    || last_holders.as_ref().is_none_or(|it| it.contains(&member.holder.name));
                let held = in_use.get(disk).copied().unwrap_or_default();
                (member.files, member.bytes) = (held.files, held.bytes);
            }
        });
    }

    /// Takes the copies out of the inventories.
    fn disk_states(&self, asked: &mut Asked, manifests: &Manifests) -> BTreeMap<DiskId, DiskState> {
        let Asked { members, inventories, unreadable, .. } = asked;
        let in_use: BTreeSet<_> =
            inventories.keys().map(|it| members[it].holder.name.clone()).collect();
        let all: BTreeSet<_> = members.keys().chain(manifests.disks.keys()).collect();
        let states = all.into_iter().map(|disk| {
            let (member, known) = (members.get(disk), manifests.disks.get(disk));
            let holder = member.map(|it| &it.holder).or(known.map(|it| &it.holder));
            let missed_since = member.and_then(|it| it.missed_since).unwrap_or(self.0.started);
            let presence = match inventories.get_mut(disk) {
                Some(it) => {
                    let copies = std::mem::take(&mut it.copies);
                    Presence::Present(Inventory { copies, ..it.clone() })
                }
                // Its worker has come back with another disk.
                None if holder.is_some_and(|it| in_use.contains(&it.name)) => Presence::Gone,
                None if unreadable.contains(disk) => Presence::Gone,
                None if missed_since.elapsed() < self.0.repair_after => Presence::Away,
                None => Presence::Gone,
            };
            let retiring = holder.is_some_and(|it| manifests.is_retiring(it));
            let failed =
                member.and_then(|it| it.failed_at).is_some_and(|at| at.elapsed() < EXCLUDED);
            let failing = failed || member.is_some_and(|it| it.draining);
            let zone = member.and_then(|it| it.holder.zone.clone());
            (*disk, DiskState { presence, retiring, failing, zone })
        });
        states.collect()
    }

    fn record(
        &self,
        plan: &Plan,
        files: &[FileState<'_>],
        asked: &Asked,
        all: &Manifests,
        set: &ReplicaSet,
    ) -> Result<()> {
        let answered = asked.inventories.keys().map(|disk| asked.members[disk].holder.clone());
        let is_news = |it: &Arc<Holder>| {
            let known = all.disks.get(&it.disk).map(|known| &known.holder);
            known.is_none_or(|known| known.name != it.name || known.address != it.address)
        };
        let seen = Vec::from_iter(answered.filter(is_news));
        let is_spent = |disk: &&DiskId| {
            let since = asked.members.get(disk).map_or(Some(self.0.started), |it| it.missed_since);
            let long_gone = since.is_some_and(|since| since.elapsed() > self.0.repair_after);
            let is_listed = all.files.listed_on(**disk).files > 0;
            asked.keeper && long_gone && !is_listed && !all.disks[disk].retiring
        };
        let mut gone: Vec<_> = all.disks.keys().filter(is_spent).copied().collect();
        let awaited = super::zones::awaited(&asked.members, all, set);
        gone.retain(|disk| !awaited.contains(disk));
        if !(seen.is_empty() && gone.is_empty()) && self.is_proven() {
            self.0.catalog.manifest_store().note_disks(&seen, &gone)?;
        }
        let relistings = plan.relistings.iter().filter_map(|(position, holders)| {
            let (file, mut holders) = (files[*position].id, holders.clone());
            // Scans prefer a file's first holder, and a new disk must become that for its share.
            let turn = file.turn().checked_rem(holders.len());
            holders.rotate_left(turn.unwrap_or(0));
            let listed = all.files.get(file)?;
            Some(Relisting { table: listed.table, file, changed: listed.changed, holders })
        });
        self.0.catalog.manifest_store().relist(&Vec::from_iter(relistings))
    }

    fn routes(&self, plan: &Plan, manifests: &Manifests) -> Vec<Route> {
        let routes = plan.transfers.iter().filter_map(|&(_, transfer)| {
            let mut sources = manifests.files.get(transfer.file)?.holders().to_vec();
            sources.sort_by_key(|&disk| disk != transfer.source);
            self.route(transfer, &sources, manifests)
        });
        routes.collect()
    }

    /// The first disk of each is to make a good copy of the blocks that any of them can read.
    fn salvages(&self, survey: &Survey<'_>, manifests: &Manifests) -> Vec<Route> {
        let mut tried = self.0.salvaged.lock();
        tried.retain(|_, at| at.elapsed() < BETWEEN_SALVAGES);
        let salvageable = pivotwell_replication::salvageable(survey);
        let routes = salvageable.iter().filter_map(|(position, disks)| {
            let file = survey.files[*position].id;
            let transfer = Transfer { file, target: disks[0], source: disks[1] };
            if tried.contains_key(&transfer) || self.0.underway.lock().contains(&transfer) {
                return None;
            }
            tried.insert(transfer, Instant::now());
            self.route(transfer, disks, manifests)
        });
        routes.collect()
    }

    fn route(&self, transfer: Transfer, sources: &[DiskId], all: &Manifests) -> Option<Route> {
        let disk_registry = self.0.disk_registry.borrow();
        let file = file_on(transfer.file, holders_of(sources, all, &disk_registry), all)?;
        Some((transfer, disk_registry.members.get(&transfer.target)?.holder.clone(), file.into()))
    }

    async fn make_call(&self, call: Call, remember: &Option<FileRequest>) {
        let (removes, Call { holder, inventory, is_behind, delete, set_aside }) =
            (call.removes(), call);
        let remember = remember.clone().filter(|_| is_behind);
        let remove = removes.then_some(FileRequest::Remove { inventory, delete, set_aside });
        for request in remember.into_iter().chain(remove) {
            let Some(answer) = self.ask_in_round(&holder, request).await else { return };
            if let Err(error) = answer {
                return tracing::warn!(worker = holder.name, %error, "a disk could not be tidied");
            }
        }
    }

    async fn transfer(self, transfer: Transfer, target: Arc<Holder>, file: Arc<File>) {
        let request = FileRequest::Keep { file: file.clone(), urgency: Urgency::Background };
        let (file, worker) = (&file.location, &target.name);
        let outcome = self.0.workers.ask(&target, request).await;
        self.0.underway.lock().remove(&transfer);
        match outcome {
            Ok(_) => {
                tracing::debug!(file, worker, "made a copy");
                self.0.round_wanted.notify_one();
            }
            Err(error) => {
                tracing::warn!(file, worker, %error, detail = error.detail, "a copy could not be made");
                self.0.disk_registry.send_modify(|disk_registry| {
                    let failing = disk_registry.members.entry(transfer.target);
                    failing.and_modify(|member| member.failed_at = Some(Instant::now()));
                });
            }
        }
    }
}

impl Asked {
    /// Each answer takes the place of the disk's earlier one.
    fn take(&mut self, answers: Vec<(DiskId, Option<Result<Inventory>>)>) {
        for (disk, answer) in answers {
            self.inventories.remove(&disk);
            match answer {
                Some(Ok(inventory)) => drop(self.inventories.insert(disk, inventory)),
                Some(Err(it)) if says_nothing_of_the_disk(&it) => {
                    _ = self.unanswered.insert(disk, it)
                }
                Some(Err(_)) => _ = self.unreadable.insert(disk),
                None => {}
            }
        }
    }
}

impl Errands {
    fn of_calls(asked: &Asked, epochs: &Epochs) -> Self {
        let commit = epochs.last_commit();
        let calls = asked.inventories.iter().map(|(&disk, inventory)| {
            let (holder, known) = (asked.members[&disk].holder.clone(), &inventory.replica);
            let is_behind = known.last_commit < commit
                || known.is_suspect()
                || known.was_away && commit.is_some();
            let (delete, set_aside) = Default::default();
            (disk, Call { holder, inventory: inventory.serial, is_behind, delete, set_aside })
        });
        Self { commit, calls: calls.collect(), ..Self::default() }
    }

    fn add_removals(&mut self, plan: &Plan, epochs: &Epochs) {
        let surplus = plan.surplus.iter().map(|&(disk, id)| (disk, id, Fate::Delete));
        let strays = plan.strays.iter().map(|&(disk, id)| (disk, id, epochs.fate(id)));
        for (disk, id, fate) in surplus.chain(strays) {
            match (self.calls.get_mut(&disk), fate) {
                (Some(call), Fate::Delete) => call.delete.push(id),
                (Some(call), Fate::SetAside) => call.set_aside.push(id),
                _ => {}
            }
        }
    }
}

impl Call {
    fn removes(&self) -> bool {
        !self.delete.is_empty() || !self.set_aside.is_empty()
    }
}

/// The worker did not answer, or has another disk now.
pub(super) fn says_nothing_of_the_disk(error: &Error) -> bool {
    [SqlState::CONNECTION_FAILURE, SqlState::UNDEFINED_FILE].contains(&error.state)
}

/// Those of the agenda's files that the catalog lists.
fn file_states<'a>(asked: &Asked, manifests: &'a Manifests, epochs: &Epochs) -> Vec<FileState<'a>> {
    let (mut oldest_reads, staying_workers) = (BTreeMap::new(), manifests.staying_workers());
    let states = asked.agenda.iter().filter_map(|&id| {
        let file = manifests.files.get(id)?;
        let oldest_read =
            oldest_reads.entry(file.table).or_insert_with_key(|it| epochs.oldest_read(*it));
        let dropped = manifests.tables.get(&file.table).and_then(|it| it.dropped);
        Some(FileState {
            id,
            size: file.size(),
            copies: match file.replaced.or(dropped) {
                Some(_) => copies_when_kept(file.placement.copies, staying_workers),
                None => file.placement.copies,
            },
            holders: file.holders(),
            // Otherwise it may have holders that were not asked about it.
            tended: file.changed <= asked.revision,
            // A write may yet commit with the holders that it knows of.
            released: file.changed <= *oldest_read && !is_uncommitted(file.table),
        })
    });
    states.collect()
}
