//! Stored files: what they are called, who holds them, and what a holder can be asked.
//!
//! A file never changes, and its id is never used again. A copy belongs to a disk, whatever the
//! name or the address of the worker that has that disk now.

use std::collections::BTreeSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Bytes, ClusterIds, Csv, Error, FieldId, File, QueryId};

/// A worker's folder of stored files. It is drawn at random when the folder is made, so a worker
/// whose disk was emptied has a new one.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct DiskId(pub u64);

/// A disk, as one run of a worker has it. Between two runs, anything may have happened to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mount {
    pub id: DiskId,
    pub run: u64,
}

/// One run of one coordinator. It is drawn at random, so a catalog that is put back to an earlier
/// state never gives out the same one again.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct EpochId(pub u64);

/// One statement that writes, numbered within the epoch that runs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct WriteId {
    pub epoch: EpochId,
    pub number: u64,
}

/// Each attempt draws `part` at random, so no two attempts ever write the same file. If the file has a
/// [`Stripe`], that gives the first bits, so that matching files of all tables are neighbours by `part`.
#[derive(Clone, Copy, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
#[display("{}-{}-{part:016x}", write.epoch, write.number)]
pub struct FileId {
    pub write: WriteId,
    pub part: u64,
}

/// A commit in the catalog's history. Each disk remembers the latest that it was told of, and a
/// catalog that does not know that commit is older than the disk's files.
///
/// No two commits share an id, even if the database has gone back between them: the commits of one
/// `epoch` follow each other, and a coordinator that does not find its last one draws a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommitId {
    pub revision: u64,
    pub epoch: EpochId,
}

impl CommitId {
    /// Whether a catalog that has the commits `latest` has this one.
    pub fn is_implied_by(self, latest: &[Self]) -> bool {
        self.revision == 0
            || latest.iter().any(|it| it.epoch == self.epoch && it.revision >= self.revision)
    }
}

/// A disk, and the worker that had it last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub disk: DiskId,
    pub name: String,
    pub address: String,
    /// The failure domain. A disk without one is in a zone of its own.
    pub zone: Option<String>,
}

/// How many places after a disk its three *neighbours* lie, among so many `others`. Those are in the order
/// of their ids, leaving out the disks of its zone. A file's copies lie on neighbours, so few pairs of disks
/// share a file, however many there are.
///
/// In a large ring they are far apart. Were they adjacent, a run of slow workers could pass work on only at
/// its ends, however long it was.
pub fn neighbour_distances(others: usize) -> &'static [usize] {
    if others >= 48 { &[1, 7, 24] } else { &[1, 2, 3][..others.min(3)] }
}

impl Holder {
    pub fn shares_a_zone_with(&self, other: &Self) -> bool {
        self.disk == other.disk || self.zone.is_some() && self.zone == other.zone
    }
}

/// In how many zones these disks are.
pub fn count_zones<'a>(disks: impl IntoIterator<Item = &'a Holder>) -> usize {
    let zones = disks.into_iter().map(|it| it.zone.as_ref().ok_or(it.disk));
    zones.collect::<BTreeSet<_>>().len()
}

/// All of `disks`, which are in the order of their ids, in the order in which to ask them for a copy
/// of a file of `holder`. `turn` picks one of its neighbours to come first.
pub fn around(holder: &Holder, disks: &[Arc<Holder>], turn: usize) -> Vec<Arc<Holder>> {
    let (before, after) = disks.split_at(disks.partition_point(|it| it.disk <= holder.disk));
    let others = after.iter().chain(before).filter(|it| it.disk != holder.disk).cloned();
    let (same_zone, mut ring): (Vec<_>, Vec<_>) =
        others.partition(|it| it.shares_a_zone_with(holder));
    let distances = neighbour_distances(ring.len());
    (0..).zip(distances).for_each(|(nth, distance)| ring[nth..*distance].rotate_right(1));
    ring[..distances.len()].rotate_left(turn % distances.len().max(1));
    [ring, same_zone].concat()
}

/// Takes the first of `candidates` that is in the zone of none of `holders`, or else the first.
pub fn take_apart(
    candidates: &mut Vec<Arc<Holder>>,
    holders: &[Arc<Holder>],
) -> Option<Arc<Holder>> {
    let apart = candidates.iter().position(|it| !holders.iter().any(|h| h.shares_a_zone_with(it)));
    (!candidates.is_empty()).then(|| candidates.remove(apart.unwrap_or(0)))
}

/// What a stored file must hold, and where to look for it. Two are equal wherever they lie.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stored {
    pub id: FileId,
    /// Covers the footer and the checksums of all blocks.
    pub checksum: u64,
    /// In the order in which to try them.
    pub holders: Vec<Arc<Holder>>,
    /// The numbers of its rows, in their order. A table's rows are numbered as they are committed,
    /// and a merge keeps their numbers. Empty before the commit.
    pub row_numbers: Vec<Range<u64>>,
}

/// Where a query's rows go, if not to its client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Target {
    Table(TableTarget),
    Folder(FolderTarget),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FolderTarget {
    /// It exists, and every worker sees it.
    pub location: String,
    /// With none, the files are Parquet.
    pub csv: Option<Csv>,
    /// What the files' names end in, after a dot.
    pub extension: String,
    /// The positions of columns that are not stored. A file ends where one of them changes, and has them as its
    /// `constants`.
    pub partition_keys: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableTarget {
    pub write: WriteId,
    pub table: String,
    pub copies: usize,
    pub row_order: RowOrder,
    /// Set if each task is to summarize its rows for `ANALYZE`, with a sample of up to so many.
    pub sample_rows: Option<usize>,
}

/// How a task arranges its rows in files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum RowOrder {
    /// In the order in which they come.
    #[default]
    Kept,
    /// Rows that are far out of the order of their neighbours, the *strays*, go into files of their own.
    StraysApart,
    /// All rows are strays, and come sorted by this column. A row group ends at each of the `edges`, and
    /// after `group_rows` at the latest.
    SortedStrays { field: FieldId, group_rows: usize, edges: Arc<[KeyEdge]> },
}

/// A key at which a section of a write's ordinary files begins. Its strays should lie on the same disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyEdge {
    /// Its ordinal, less that of the edge before. Every worker is sent all edges, and small numbers are short.
    pub step: u128,
    /// Set if it differs from that of the edge before.
    pub site: Option<FileSite>,
}

/// Where a file was put.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileSite {
    pub first_holder: DiskId,
    /// The first bits of its [`FileId::part`], if they stand for a [`Stripe`].
    pub prefix: Option<u16>,
}

/// Where a slice lies in the input of a write. A table keeps its files in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InputPlace {
    /// The number of its stage. Each branch of a union has its own.
    pub stage: u32,
    /// Its first position in the table that is scanned, or else its number in the stage.
    pub start: u64,
    pub stripe: Option<Stripe>,
}

/// Where on the ring of disks some rows of a large load belong. A load goes round the ring a few times
/// from its first row to its last. So tables that grow side by side have matching ranges on the same disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stripe {
    lap: u8,
    /// How far round the ring, as a fraction of 2³².
    around: u32,
}

impl Stripe {
    pub const MOST_LAPS: u8 = 8;

    /// Of the row with this number among `rows`.
    pub fn of_row(row: u64, rows: u64, laps: u8) -> Self {
        let way = ((u128::from(row) * u128::from(laps)) << u32::BITS) / u128::from(rows.max(1));
        Self { lap: (way >> u32::BITS) as u8, around: way as u32 }
    }

    /// Its place in a ring of so many disks.
    pub fn disk_among(self, disks: usize) -> usize {
        ((u64::from(self.around) * disks as u64) >> u32::BITS) as usize
    }

    /// The first bits of the [`FileId::part`] of its files.
    pub fn prefix(self) -> u16 {
        u16::from(self.lap) << 13 | (self.around >> 19) as u16
    }
}

/// A request to the worker that has `disk`. Any other worker refuses it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileCall {
    pub disk: DiskId,
    pub request: FileRequest,
}

impl FileRequest {
    /// The query that it reads for.
    pub fn query(&self) -> Option<QueryId> {
        match self {
            Self::Read { query, .. } => *query,
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FileRequest {
    /// These bytes, verified before they are sent. They count toward the profile of `query`.
    Read { id: FileId, checksum: u64, range: Range<u64>, urgency: Urgency, query: Option<QueryId> },
    /// These bytes as they lie, of a copy that has lost its own checksums. The asker must verify them.
    ReadUnsealed { id: FileId, range: Range<u64> },
    /// Have a verified and synced copy: the one at hand if it is good, or else one of a holder's.
    Keep { file: Arc<File>, urgency: Urgency },
    /// Answered with those of the files of which the disk has no good copy.
    Lacks(Vec<FileId>),
    /// Remember this commit and the workers that keep the catalog's replicas, on disk, unless a later
    /// commit is remembered.
    Remember { commit: CommitId, replica_set: Vec<String>, cluster: ClusterIds },
    /// If `fence`, no [`Self::Remove`] that rests on an earlier inventory is obeyed from now on.
    Inventory { fence: bool, scope: InventoryScope },
    /// `set_aside` are moved to a folder in which only a person deletes.
    Remove { inventory: u64, delete: Vec<FileId>, set_aside: Vec<FileId> },
    /// Answered with the disk's [`ReplicaStatus`].
    DescribeReplica,
    /// Answered with the status as it is afterwards, whether or not the record fitted.
    ExtendReplica(RecordPiece),
    /// The bytes of the replica's records, oldest first.
    ReadReplica,
    /// Like [`Self::DescribeReplica`], but from memory, so that it waits for no write.
    RecallReplica,
    /// Make copies again of these files that were set aside.
    TakeBack(Vec<FileId>),
    /// Keep a copy of the replica among the files that are set aside.
    SetReplicaAside,
    /// Write this disk's copy, verified and synced, to a location in a folder or a bucket.
    BackUp { id: FileId, checksum: u64, to: String },
    /// Read the stored file at the location of `from`, and verify it. With an id, keep it as that new file.
    /// Answered with [`FileReply::Restored`].
    Restore { from: Arc<File>, keep_as: Option<FileId> },
}

/// What a disk knows of the catalog. Every disk has a commit id, and a few have a replica: a snapshot,
/// and records of what has changed since. Only a catalog of the cluster has the key to them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The latest that it has been told of, or has in its replica.
    pub last_commit: Option<CommitId>,
    /// The workers that kept the replicas by then.
    pub replica_set: Vec<String>,
    /// Its folder has been put back from a copy since it was last told, so it may have forgotten more.
    pub was_put_back: bool,
    /// Its note of the last commit has been damaged since it was last told.
    pub has_forgotten: bool,
    /// Its worker had another name when it was first told, so it is not a new disk of this name.
    pub was_renamed: bool,
    /// Its worker has been stopped, paused or cut off since it was last told.
    pub was_away: bool,
    /// How far its replica goes without a gap.
    pub head: Option<ReplicaMark>,
    /// So many records follow its snapshot that a new one should take their place.
    pub is_long: bool,
}

/// A moment of the catalog, from which it can tell what has changed since.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaMark {
    /// The last commit by then.
    pub commit: CommitId,
    /// Drawn anew when a catalog is accepted or recovered. Records of two lineages never join.
    pub lineage: u64,
    /// Of the tables, the views and the users.
    pub versions: [u64; 3],
}

/// What a record is for: it brings a replica that has got as far as the revision `since`, or
/// further, up to `mark`. A snapshot is since 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordSpan {
    pub since: u64,
    pub mark: ReplicaMark,
}

/// The pieces of a record are sent in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordPiece {
    /// Drawn at random for each sending of a record.
    pub upload: u64,
    pub offset: u64,
    pub bytes: Vec<u8>,
    /// Set in the last.
    pub end: Option<RecordEnd>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordEnd {
    pub span: RecordSpan,
    /// Commits that the sender's catalog has, or has given up: the last of each epoch that matters.
    pub known: Vec<CommitId>,
    pub replica_set: Vec<String>,
    pub cluster: ClusterIds,
}

impl RecordEnd {
    /// Whether a disk that remembers `commit` may take the record. It must not if that would cover
    /// up a commit which the sender's catalog lacks.
    pub fn may_follow(&self, commit: CommitId) -> bool {
        commit.is_implied_by(&self.known)
    }
}

impl ReplicaStatus {
    /// Whether its replica has the commit, given that the catalog has all of [`Self::commits`].
    pub fn has(&self, commit: CommitId) -> bool {
        self.head.is_some_and(|head| head.commit.revision >= commit.revision)
    }

    /// Whether it must be told of the last commit again before it can vouch for a catalog.
    pub fn is_suspect(&self) -> bool {
        self.was_put_back || self.has_forgotten
    }

    /// All that it remembers, the latest first.
    pub fn commits(&self) -> impl Iterator<Item = CommitId> + use<> {
        self.last_commit.into_iter().chain(self.head.map(|head| head.commit))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// A statement waits for it.
    Statement,
    /// It is slowed down while the worker has queries to run.
    Background,
    /// A statement waits for it, and has asked another holder too. A busy holder refuses it.
    SecondRead,
}

/// Any number of `More`, and then one of the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FileReply {
    /// A sign of progress. The bytes of a read come with these.
    More,
    Done,
    Lacking(Vec<FileId>),
    Inventory(Inventory),
    Replica(ReplicaStatus),
    Failed(Error),
    /// With the checksum that the file has now.
    Restored(u64),
    /// The fault lies with a backup, so no other worker would do better.
    BackupFailed(Error),
}

/// Which copies an [`Inventory`] is to name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InventoryScope {
    All,
    /// Those that have come, gone or been damaged since [`Inventory::changes`] was this, or else lately.
    /// A disk may have forgotten some, which its digest then shows.
    ChangedSince(Option<u64>),
    /// Those of these files, each looked at afresh.
    Of(Vec<FileId>),
}

/// What is on a disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    pub serial: u64,
    pub replica: ReplicaStatus,
    /// How much more it can store.
    pub room: Bytes,
    /// Those within the scope that was asked for.
    pub copies: Vec<(FileId, Bytes, Health)>,
    /// The files in its folder of those set aside, of which it has no copy. Whatever the scope.
    pub set_aside: BTreeSet<FileId>,
    /// The files within the scope of which it has no copy.
    pub absent: Vec<FileId>,
    /// How often a copy has changed in this run of its worker.
    pub changes: u64,
    /// The wrapping sum of the [`copy_digest`] of all its copies.
    pub digest: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// Not read whole since the worker started, or since the file was touched.
    Unverified,
    Good,
    Damaged,
}

/// What a copy adds to the digest of its disk. It is never 0, which stands for no copy. A verification
/// that finds the copy whole does not change it, so a worker that restarts has the same digest.
pub fn copy_digest(id: FileId, size: Bytes, health: Health) -> u64 {
    let is_damaged = u64::from(health == Health::Damaged);
    let words = [id.write.epoch.0, id.write.number, id.part, size.0, is_damaged];
    xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened()).max(1)
}

impl FileId {
    pub fn new(write: WriteId, prefix: Option<u16>, random: u64) -> Self {
        Self { write, part: prefix.map_or(random, |prefix| u64::from(prefix) << 48 | random >> 16) }
    }

    /// For a copy that `write` makes of the file. It keeps the bits of its [`Stripe`].
    pub fn renewed(self, write: WriteId, random: u64) -> Self {
        Self::new(write, Some((self.part >> 48) as u16), random)
    }

    /// Picks among disks that would all do for the file. The files of one [`Stripe`] pick alike.
    pub fn turn(self) -> usize {
        (self.part >> 61) as usize
    }

    /// How messages name the file. On a disk it has the same name, without the table's.
    pub fn location(self, table: &str) -> String {
        // A large cluster names a million files a second, and `format!` would grow the string three times.
        let mut location = String::with_capacity(table.len() + 64);
        let _ = fmt::Write::write_fmt(&mut location, format_args!("{table}/{self}.parquet"));
        location
    }
}

impl fmt::Debug for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for FileId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let mut parts = text.split('-');
        let mut next = |radix| u64::from_str_radix(parts.next().ok_or(())?, radix).map_err(drop);
        let write = WriteId { epoch: EpochId(next(16)?), number: next(10)? };
        Some(Self { write, part: next(16)? }).filter(|id| id.to_string() == text).ok_or(())
    }
}

impl PartialEq for Stored {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Stored {}

impl Hash for Stored {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The disks that the files of disk 5 ask first, by their turns.
    fn second_holders(disks: u64) -> Vec<u64> {
        let disk = |id| Arc::new(Holder { disk: DiskId(id), ..Holder::default() });
        let all = Vec::from_iter((0..disks).map(disk));
        let ask = |turn| around(&all[5], &all, turn);
        assert_eq!(BTreeSet::from_iter(ask(1).iter().map(|it| it.disk)).len(), all.len() - 1);
        (0..4).map(|turn| ask(turn)[0].disk.0).collect()
    }

    #[test]
    fn a_disk_has_three_neighbours_which_are_far_apart_in_a_large_ring() {
        assert_eq!(second_holders(7), [6, 0, 1, 6]);
        assert_eq!(second_holders(1000), [6, 12, 29, 6]);
    }
}
