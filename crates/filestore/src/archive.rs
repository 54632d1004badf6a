//! A disk's archive of the catalog: one file for each record, of which it can read only the span.
//!
//! ```text
//!   the record's bytes | its span | the span's length: 8 bytes | the checksum of all that: 8
//! ```
//!
//! The archive is the latest snapshot, and the records that lead on from it without a gap. Any other
//! record is deleted. It never goes back to an earlier commit, unless the disk loses a file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_operators::disk::{Disk, Kept};
use pivotwell_protocol::{Archive, ArchivePiece, ArchiveSpan, Bytes};
use xxhash_rust::xxh3::Xxh3;

use crate::folder::{Fingerprint, absent_is_fine};
use crate::seal::{damaged, is_damage, pieces};

const PREFIX: &str = "catalog-";
const DRAFT: &str = "draft";
const RECORD: &str = "record";
/// A draft that has not grown for this long was left by a coordinator that died.
const ABANDONED: Duration = Duration::from_secs(120);
/// Each record counts as at least this large, since it is a file to look at in every inventory.
const LEAST_WEIGHT: u64 = 64 << 10;
/// The records after a snapshot may weigh this much, or as much as the snapshot if that is more.
const WEIGHT_ALLOWED: u64 = 64 * LEAST_WEIGHT;

pub struct ArchiveFiles {
    path: PathBuf,
    budget: Arc<Disk>,
    /// In their order. Held while a file is given or loses its name.
    chain: Mutex<Vec<Record>>,
}

struct Record {
    path: PathBuf,
    span: ArchiveSpan,
    /// Of the bytes before the span.
    length: u64,
    seen: Fingerprint,
    _space: Kept,
}

/// A part of a record that is small enough to send.
pub struct Piece(PathBuf, Range<u64>);

impl ArchiveFiles {
    pub fn new(path: PathBuf, budget: Arc<Disk>) -> Self {
        Self { path, budget, chain: Mutex::default() }
    }

    /// Looks at the disk afresh, and checks each file that is new or has been touched.
    pub fn look(&self) -> io::Result<Archive> {
        let mut chain = self.chain.lock();
        let mut known: BTreeMap<_, _> = chain.drain(..).map(|it| (it.path.clone(), it)).collect();
        let mut found = Vec::new();
        for entry in absent_is_fine(self.path.read_dir().map(Some))?.into_iter().flatten() {
            let entry = entry?;
            if !entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                continue;
            }
            let path = entry.path();
            let Ok(metadata) = path.metadata() else { continue };
            let is_spent = match path.extension().and_then(|it| it.to_str()) {
                Some(DRAFT) => metadata.modified()?.elapsed().is_ok_and(|age| age > ABANDONED),
                Some(RECORD) => {
                    let same =
                        known.remove(&path).filter(|it| it.seen == Fingerprint::of(&metadata));
                    match same.map_or_else(|| self.verify(&path), Ok) {
                        Err(cause) if !is_damage(&cause) => return Err(cause),
                        record => record.map(|it| found.push(it)).is_err(),
                    }
                }
                _ => false,
            };
            if is_spent {
                absent_is_fine(fs::remove_file(path))?;
            }
        }
        *chain = link(found);
        Ok(describe(&chain))
    }

    pub fn extend(&self, piece: &ArchivePiece) -> io::Result<Archive> {
        let draft = self.path.join(format!("{PREFIX}{:016x}.{DRAFT}", piece.upload));
        let extended = self.write(&draft, piece);
        if extended.is_err() || piece.span.is_some() {
            absent_is_fine(fs::remove_file(draft))?;
        }
        extended.map(|()| describe(&self.chain.lock()))
    }

    fn write(&self, draft: &Path, piece: &ArchivePiece) -> io::Result<()> {
        // The disk may have been emptied since it was last looked at.
        if self.chain.lock().last().is_some_and(|it| !it.path.exists()) {
            self.look()?;
        }
        let mut options = File::options();
        options.read(true).write(true).create(piece.offset == 0).mode(0o600);
        let mut file = options.open(draft)?;
        file.write_all_at(&piece.bytes, piece.offset)?;
        let Some(span) = piece.span else { return Ok(()) };
        let length = file.seek(io::SeekFrom::End(0))?;
        let encoded = postcard::to_stdvec(&span).map_err(io::Error::other)?;
        let tail = [&encoded[..], &(encoded.len() as u64).to_le_bytes()].concat();
        file.write_all(&tail)?;
        file.write_all(&checksum(&file, length + tail.len() as u64)?.to_le_bytes())?;
        file.sync_all()?;

        let mut chain = self.chain.lock();
        if !fits(&chain, span) {
            return Ok(());
        }
        let path = draft.with_extension(RECORD);
        fs::rename(draft, &path)?;
        if let Err(cause) = File::open(&self.path).and_then(|folder| folder.sync_all()) {
            return fs::remove_file(path).and(Err(cause));
        }
        let record = self.record(path, span, length, &file)?;
        if span.since == 0 {
            let (later, spent) = chain.drain(..).partition(|it: &Record| {
                it.span.mark.lineage == span.mark.lineage && it.revision() > record.revision()
            });
            *chain = later;
            chain.insert(0, record);
            spent.into_iter().for_each(Record::delete);
        } else {
            chain.push(record);
        }
        Ok(())
    }

    /// A process that was killed may have named a record without syncing its name.
    fn verify(&self, path: &Path) -> io::Result<Record> {
        let file = File::open(path)?;
        let before = |end: u64, bytes| end.checked_sub(bytes).ok_or_else(|| damaged("it is cut"));
        let number = |at| {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, at).map(|()| u64::from_le_bytes(bytes))
        };
        let summed = before(file.metadata()?.len(), 8)?;
        if number(summed)? != checksum(&file, summed)? {
            return Err(damaged("it does not match its checksum"));
        }
        let end = before(summed, 8)?;
        let length = before(end, number(end)?)?;
        let span = Piece(path.to_owned(), length..end).read()?;
        let span = postcard::from_bytes(&span).map_err(|_| damaged("it has no span"))?;
        File::open(&self.path)?.sync_all()?;
        self.record(path.to_owned(), span, length, &file)
    }

    fn record(
        &self,
        path: PathBuf,
        span: ArchiveSpan,
        length: u64,
        file: &File,
    ) -> io::Result<Record> {
        let seen = Fingerprint::of(&file.metadata()?);
        // It is never refused for the budget, or a full disk would not hear of the drop that frees it.
        Ok(Record { path, span, length, seen, _space: self.budget.keep(Bytes(seen.size)) })
    }

    /// All bytes of all records.
    pub fn pieces(&self) -> Vec<Piece> {
        let chain = self.chain.lock();
        let of = |it: &Record| {
            Vec::from_iter(pieces(0..it.length).map(|range| Piece(it.path.clone(), range)))
        };
        chain.iter().flat_map(of).collect()
    }
}

impl Record {
    fn revision(&self) -> u64 {
        self.span.mark.stamp.revision
    }

    /// If that fails, the next look tries again.
    fn delete(self) {
        drop(fs::remove_file(self.path));
    }
}

impl Piece {
    pub fn read(&self) -> io::Result<bytes::Bytes> {
        let Self(path, range) = self;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(path)?.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
    }
}

/// Whether a record would take the archive further, or shorten it.
fn fits(chain: &[Record], ArchiveSpan { since, mark }: ArchiveSpan) -> bool {
    let (Some(first), Some(last)) = (chain.first(), chain.last()) else { return since == 0 };
    match (since, mark.lineage == last.span.mark.lineage) {
        (0, true) => mark.stamp.revision > first.revision(),
        (0, false) => mark.stamp.revision >= last.revision(),
        (_, true) => (since..mark.stamp.revision).contains(&last.revision()),
        (_, false) => false,
    }
}

/// Keeps those of the records that make the archive, and deletes the others.
fn link(mut found: Vec<Record>) -> Vec<Record> {
    found.sort_by_key(|it| (it.revision(), it.span.since == 0));
    let snapshot = found.iter().rposition(|it| it.span.since == 0).unwrap_or(found.len());
    let mut chain = Vec::new();
    for (position, record) in found.into_iter().enumerate() {
        match position >= snapshot && fits(&chain, record.span) {
            true => chain.push(record),
            false => record.delete(),
        }
    }
    chain
}

fn describe(chain: &[Record]) -> Archive {
    let Some((snapshot, later)) = chain.split_first() else { return Archive::default() };
    let weight: u64 = later.iter().map(|it| it.length.max(LEAST_WEIGHT)).sum();
    let head = Some(later.last().unwrap_or(snapshot).span.mark);
    Archive { head, is_long: weight > snapshot.length.max(WEIGHT_ALLOWED) }
}

fn checksum(file: &File, length: u64) -> io::Result<u64> {
    let (mut sum, mut bytes) = (Xxh3::new(), Vec::new());
    for piece in pieces(0..length) {
        bytes.resize((piece.end - piece.start) as usize, 0);
        file.read_exact_at(&mut bytes, piece.start)?;
        sum.update(&bytes);
    }
    Ok(sum.digest())
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{ArchiveMark, EpochId, Stamp};

    use super::*;

    fn open(dir: &Path) -> ArchiveFiles {
        let folder = ArchiveFiles::new(dir.to_owned(), Disk::new(Bytes::mib(1)));
        folder.look().map(|_| folder).unwrap()
    }

    /// The record's bytes are its span, in two pieces.
    fn send(folder: &ArchiveFiles, lineage: u64, since: u8, revision: u8) {
        let stamp = Stamp { revision: revision.into(), epoch: EpochId(1) };
        let mark = ArchiveMark { stamp, lineage, versions: [0; 3] };
        let (upload, span) = (rand::random(), Some(ArchiveSpan { since: since.into(), mark }));
        folder.extend(&ArchivePiece { upload, offset: 0, bytes: vec![since], span: None }).unwrap();
        folder.extend(&ArchivePiece { upload, offset: 1, bytes: vec![revision], span }).unwrap();
    }

    fn bytes(folder: &ArchiveFiles) -> Vec<u8> {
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
            assert_eq!(folder.path.read_dir().unwrap().count(), expected.len() / 2);
            assert_eq!(bytes(&open(dir.path())), expected);
        }
    }

    #[test]
    fn it_ends_before_a_damaged_record() {
        let dir = tempfile::tempdir().unwrap();
        let folder = open(dir.path());
        (0..3).for_each(|since| send(&folder, 1, since, since + 1));
        let second = File::options().write(true).open(&folder.chain.lock()[1].path).unwrap();
        second.write_all_at(&[9], 0).unwrap();
        assert_eq!(bytes(&open(dir.path())), [0, 1]);
    }
}
