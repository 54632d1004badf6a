//! A disk's replica of the catalog: one file of records, of which it can read only the spans.
//!
//! ```text
//!   the span's length: 8 bytes | the record's: 8 | the span | the record | the checksum of all that: 8
//! ```
//!
//! The replica is a snapshot, and the records that lead on from it without a gap. Whatever follows
//! those is cut off. A record is appended, and a snapshot replaces the file. It never goes back to an
//! earlier commit, unless the disk does.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_formats::storage::own_files::{
    CATALOG_REPLICA as NAME, CATALOG_REPLICA_DRAFT as DRAFT,
};
use pivotwell_protocol::{Bytes, CommitId, RecordPiece, RecordSpan, ReplicaStatus};
use pivotwell_runtime::disk::{Disk, Kept};
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use xxhash_rust::xxh3::Xxh3;

use crate::folder::{Fingerprint, absent_is_fine};
use crate::seal::{damaged, is_damage, pieces};

const NUMBER_BYTES: u64 = 8;
/// An upload that has not grown for this long was left by a coordinator that died.
const ABANDONED: Duration = Duration::from_secs(120);
/// A new snapshot is due once the records after the last have its size, and this many bytes or records.
const BYTES_ALLOWED: u64 = 4 << 20;
const RECORDS_ALLOWED: u64 = 64;
/// Each record counts as so much larger, since a recovery must apply them one by one.
const OVERHEAD_A_RECORD: u64 = 4 << 10;
/// Set aside beyond the file's end, so that a disk that has filled up still takes the drop that frees it.
const RESERVE: u64 = 4 << 20;

pub struct ReplicaFile {
    dir: PathBuf,
    budget: Arc<Disk>,
    /// `None` if the file must be read anew. Held while it is written.
    known: Mutex<Option<Known>>,
    /// The last that anyone was told.
    status: Mutex<ReplicaStatus>,
    /// The records that are arriving, in files that have no name.
    uploads: Mutex<HashMap<u64, (Arc<File>, Instant)>>,
}

struct Known {
    file: Arc<File>,
    seen: Fingerprint,
    chain: Vec<Record>,
    _space: Kept,
}

struct Record {
    span: RecordSpan,
    /// Where its bytes lie in the file.
    bytes: Range<u64>,
}

/// Some bytes of a file. They can be read also once it has been replaced.
pub struct Piece(Arc<File>, Range<u64>);

impl ReplicaFile {
    /// `dir` is the worker's folder.
    pub fn new(dir: &Path, budget: Arc<Disk>) -> Self {
        let (known, status, uploads) = Default::default();
        Self { dir: dir.to_owned(), budget, known, status, uploads }
    }

    /// It waits for no write. A record that is being written counts toward no quorum yet.
    pub fn recall(&self) -> ReplicaStatus {
        self.status.lock().clone()
    }

    /// Checks the file if it is new or has been touched, and makes it if there is none.
    pub fn look(&self) -> io::Result<ReplicaStatus> {
        self.uploads.lock().retain(|_, (_, grown_at)| grown_at.elapsed() < ABANDONED);
        self.change(Ok)
    }

    pub fn extend(&self, piece: &RecordPiece) -> io::Result<ReplicaStatus> {
        let earlier = self.uploads.lock().remove(&piece.upload);
        let upload = match earlier {
            Some((upload, _)) => upload,
            // A record of one piece needs no room on the disk beside the reserve.
            None if piece.offset == 0 && piece.end.is_some() => {
                Arc::new(memfd_create("record", MemfdFlags::CLOEXEC)?.into())
            }
            None if piece.offset == 0 => Arc::new(tempfile::tempfile_in(&self.dir)?),
            None => return Err(io::Error::other("the start of the record is gone")),
        };
        upload.write_all_at(&piece.bytes, piece.offset)?;
        let Some(end) = &piece.end else {
            self.uploads.lock().insert(piece.upload, (upload, Instant::now()));
            return self.change(Ok);
        };
        let bytes = Piece(upload, 0..piece.offset + piece.bytes.len() as u64);
        let span = end.span;
        // A snapshot may also shorten a replica that has gone further, if that went through it.
        let may_follow = |chain: &[Record]| {
            let commits = Vec::from_iter(chain.iter().map(|it| it.span.mark.commit));
            commits.last().is_none_or(|last| end.may_follow(*last))
                || span.mark.commit.is_implied_by(&commits)
        };
        self.change(|known| {
            match (fits(&known.chain, span) && may_follow(&known.chain), span.since) {
                (false, _) => Ok(known),
                (true, 0) => self.replace(&known, span, &bytes),
                (true, _) => self.append(known, span, &bytes),
            }
        })
    }

    /// All bytes of all records.
    pub fn pieces(&self) -> Vec<Piece> {
        let known = self.known.lock();
        let of = |known: &Known| {
            let ranges = known.chain.iter().flat_map(|it| pieces(it.bytes.clone()));
            ranges.map(|range| Piece(known.file.clone(), range)).collect()
        };
        known.as_ref().map(of).unwrap_or_default()
    }

    /// Returns the last commit of the copy.
    pub fn copy_to(&self, target: &File) -> io::Result<CommitId> {
        let status = self.change(|known| {
            for piece in pieces(0..end_of(&known.chain)) {
                target.write_all_at(&read(&known.file, piece.clone())?, piece.start)?;
            }
            Ok(known)
        })?;
        status.head.map(|it| it.commit).ok_or_else(|| damaged("it has no record"))
    }

    /// After an error the file is read anew.
    fn change(&self, change: impl FnOnce(Known) -> io::Result<Known>) -> io::Result<ReplicaStatus> {
        let mut known = self.known.lock();
        let now = self.dir.join(NAME).metadata().ok().map(|it| Fingerprint::of(&it));
        let same = known.take().filter(|it| Some(it.seen) == now);
        let changed = change(same.map_or_else(|| self.read(), Ok)?)?;
        let status = describe(&known.insert(changed).chain);
        self.status.lock().clone_from(&status);
        Ok(status)
    }

    /// A process that was killed may have left a draft, or a record that it had not synced.
    fn read(&self) -> io::Result<Known> {
        absent_is_fine(fs::remove_file(self.dir.join(DRAFT)))?;
        let (file, mut chain) = (open(&self.dir.join(NAME))?, Vec::new());
        loop {
            match read_record(&file, end_of(&chain)) {
                Ok(next) if fits(&chain, next.span) => chain.push(next),
                Err(cause) if !is_damage(&cause) => return Err(cause),
                _ => break,
            }
        }
        file.set_len(end_of(&chain))?;
        file.sync_all().and_then(|()| File::open(&self.dir)?.sync_all())?;
        self.known(file, chain)
    }

    fn append(&self, known: Known, span: RecordSpan, bytes: &Piece) -> io::Result<Known> {
        let Known { file, mut chain, .. } = known;
        let end = end_of(&chain);
        let written = write_record(&file, end, span, bytes);
        // A second sync would prove nothing of bytes whose first has failed.
        let synced = written.and_then(|record| file.sync_data().map(|()| record));
        chain.push(synced.or_else(|cause| file.set_len(end).and(Err(cause)))?);
        self.known(file, chain)
    }

    /// The records that lead on from the new snapshot stay.
    fn replace(&self, old: &Known, span: RecordSpan, bytes: &Piece) -> io::Result<Known> {
        let draft = self.dir.join(DRAFT);
        let write = || {
            let file = open(&draft)?;
            let mut chain = vec![write_record(&file, 0, span, bytes)?];
            for later in old.chain.iter().filter(|it| it.span.since > 0) {
                if fits(&chain, later.span) {
                    let bytes = Piece(old.file.clone(), later.bytes.clone());
                    chain.push(write_record(&file, end_of(&chain), later.span, &bytes)?);
                }
            }
            file.sync_all()?;
            fs::rename(&draft, self.dir.join(NAME))?;
            File::open(&self.dir)?.sync_all()?;
            self.known(file, chain)
        };
        write().inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    fn known(&self, file: Arc<File>, chain: Vec<Record>) -> io::Result<Known> {
        if !chain.is_empty() {
            // It fails on a disk that is full already, and on a file system that cannot reserve.
            let _ = fallocate(&*file, FallocateFlags::KEEP_SIZE, end_of(&chain), RESERVE);
        }
        let seen = Fingerprint::of(&file.metadata()?);
        // It is never refused for the budget, or a full disk would not hear of the drop that frees it.
        Ok(Known { file, seen, chain, _space: self.budget.keep(Bytes(seen.size)) })
    }
}

impl Record {
    fn revision(&self) -> u64 {
        self.span.mark.commit.revision
    }

    fn length(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

impl Piece {
    pub fn read(&self) -> io::Result<bytes::Bytes> {
        read(&self.0, self.1.clone()).map(Into::into)
    }
}

fn open(path: &Path) -> io::Result<Arc<File>> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(0o600).open(path).map(Arc::new)
}

fn end_of(chain: &[Record]) -> u64 {
    chain.last().map_or(0, |last| last.bytes.end + NUMBER_BYTES)
}

fn write_record(file: &File, at: u64, span: RecordSpan, from: &Piece) -> io::Result<Record> {
    let (Piece(source, range), mut sum) = (from, Xxh3::new());
    let encoded = postcard::to_stdvec(&span).map_err(io::Error::other)?;
    let lengths = [encoded.len() as u64, range.end - range.start].map(u64::to_le_bytes);
    let head = [lengths.concat(), encoded].concat();
    let (start, mut end) = (at + head.len() as u64, at);
    let body = pieces(range.clone()).map(|piece| read(source, piece));
    for bytes in [Ok(head)].into_iter().chain(body) {
        let bytes = bytes?;
        file.write_all_at(&bytes, end)?;
        sum.update(&bytes);
        end += bytes.len() as u64;
    }
    file.write_all_at(&sum.digest().to_le_bytes(), end)?;
    Ok(Record { span, bytes: start..end })
}

fn read_record(file: &File, at: u64) -> io::Result<Record> {
    let size = file.metadata()?.len();
    let after = |at: u64, bytes| {
        at.checked_add(bytes).filter(|end| *end <= size).ok_or_else(|| damaged("it is cut"))
    };
    let number = |at| {
        let mut bytes = [0; NUMBER_BYTES as usize];
        after(at, NUMBER_BYTES)?;
        file.read_exact_at(&mut bytes, at).map(|()| u64::from_le_bytes(bytes))
    };
    let span_start = after(at, 2 * NUMBER_BYTES)?;
    let start = after(span_start, number(at)?)?;
    let (end, mut sum) = (after(start, number(at + NUMBER_BYTES)?)?, Xxh3::new());
    pieces(at..end).try_for_each(|piece| read(file, piece).map(|bytes| sum.update(&bytes)))?;
    if sum.digest() != number(end)? {
        return Err(damaged("it does not match its checksum"));
    }
    let span = postcard::from_bytes(&read(file, span_start..start)?);
    Ok(Record { span: span.map_err(|_| damaged("it has no span"))?, bytes: start..end })
}

fn read(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
}

/// Whether a record would take the replica further, or shorten it.
fn fits(chain: &[Record], RecordSpan { since, mark }: RecordSpan) -> bool {
    let (Some(first), Some(last)) = (chain.first(), chain.last()) else { return since == 0 };
    match (since, mark.lineage == last.span.mark.lineage) {
        (0, true) => mark.commit.revision > first.revision(),
        (0, false) => mark.commit.revision >= last.revision(),
        (_, true) => (since..mark.commit.revision).contains(&last.revision()),
        (_, false) => false,
    }
}

fn describe(chain: &[Record]) -> ReplicaStatus {
    let Some((snapshot, later)) = chain.split_first() else { return ReplicaStatus::default() };
    let (records, bytes) = (later.len() as u64, end_of(chain) - snapshot.bytes.end);
    let head = Some(later.last().unwrap_or(snapshot).span.mark);
    let is_long = (records > RECORDS_ALLOWED || bytes > BYTES_ALLOWED)
        && bytes + records * OVERHEAD_A_RECORD > snapshot.length();
    ReplicaStatus { head, is_long, ..ReplicaStatus::default() }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{CommitId, EpochId, RecordEnd, ReplicaMark};

    use super::*;

    fn open(dir: &Path) -> ReplicaFile {
        let folder = ReplicaFile::new(dir, Disk::new(Bytes::mib(1)));
        folder.look().map(|_| folder).unwrap()
    }

    /// The record's bytes are its span, in two pieces.
    fn send(folder: &ReplicaFile, lineage: u64, since: u8, revision: u8) {
        send_of(EpochId(1), folder, lineage, since, revision);
    }

    fn send_of(epoch: EpochId, folder: &ReplicaFile, lineage: u64, since: u8, revision: u8) {
        let commit = CommitId { revision: revision.into(), epoch };
        let mark = ReplicaMark { commit, lineage, versions: [0; 3] };
        let span = RecordSpan { since: since.into(), mark };
        let (replica_set, cluster) = Default::default();
        let end = Some(RecordEnd { span, known: vec![commit], replica_set, cluster });
        let upload = rand::random();
        folder.extend(&RecordPiece { upload, offset: 0, bytes: vec![since], end: None }).unwrap();
        folder.extend(&RecordPiece { upload, offset: 1, bytes: vec![revision], end }).unwrap();
    }

    fn bytes(folder: &ReplicaFile) -> Vec<u8> {
        folder.pieces().iter().flat_map(|piece| piece.read().unwrap()).collect()
    }

    #[test]
    fn it_has_no_gap_and_never_goes_back() {
        let dir = tempfile::tempdir().unwrap();
        let folder = open(dir.path());
        for (lineage, since, revision, expected) in [
            (1, 1, 2, &[][..]),
            (1, 0, 2, &[0, 2]),
            (1, 3, 4, &[0, 2]),
            (1, 2, 4, &[0, 2, 2, 4]),
            (1, 2, 3, &[0, 2, 2, 4]),
            (1, 2, 6, &[0, 2, 2, 4, 2, 6]),
            (1, 0, 5, &[0, 5, 2, 6]),
            (2, 6, 7, &[0, 5, 2, 6]),
            (2, 0, 5, &[0, 5, 2, 6]),
            (2, 0, 6, &[0, 6]),
        ] {
            send(&folder, lineage, since, revision);
            assert_eq!(bytes(&folder), expected);
            assert_eq!(dir.path().read_dir().unwrap().count(), 1);
            assert_eq!(bytes(&open(dir.path())), expected);
        }
    }

    #[test]
    fn it_takes_no_record_of_a_catalog_that_lacks_its_last_commit() {
        let dir = tempfile::tempdir().unwrap();
        let folder = open(dir.path());
        send(&folder, 1, 0, 5);
        send_of(EpochId(2), &folder, 1, 4, 6);
        send_of(EpochId(2), &folder, 2, 0, 6);
        assert_eq!(bytes(&folder), [0, 5]);
        send(&folder, 1, 5, 8);
        send_of(EpochId(2), &folder, 1, 0, 6);
        assert_eq!(bytes(&folder), [0, 5, 5, 8]);
    }

    #[test]
    fn it_ends_before_a_damaged_record() {
        let dir = tempfile::tempdir().unwrap();
        let folder = open(dir.path());
        (0..3).for_each(|since| send(&folder, 1, since, since + 1));
        let Piece(file, second) = &folder.pieces()[1];
        file.write_all_at(&[9], second.start).unwrap();
        assert_eq!(bytes(&open(dir.path())), [0, 1]);
    }
}
