//! A worker's budget for its disk, which stored files, exchange files and spill files share.
//!
//! Bytes are claimed before they are written. The last part of the budget is kept from the user
//! who has most: that user's largest queries are refused, and the others go on in the room that is left.
//! Their coordinator decides whether the refused ones wait, move or fail.
//! The same holds when the file system fills before the budget does, and stays full.
//! Stored files leave a part of the budget to queries, so that a full disk can still be read.
//! No byte of a spill file is used before it has been verified.

mod checksums;
mod seekable;

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use datafusion::common::{DataFusionError, Result};
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, stream};
use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, Failure, Payer, QueryId, Scratch, SqlState};
use rustix::buffer::spare_capacity;
use rustix::io::{Errno, pread};
use tempfile::TempPath;

use self::checksums::{Checksums, unreadable};
pub use self::seekable::SeekableSpill;
use crate::failure::raise;
use crate::holdings::{Evictions, Holdings};

const KEPT_FROM_LARGEST_PERCENT: u64 = 10;
const KEPT_FROM_TABLES_PERCENT: u64 = 15;
/// Queries that have less than this together are not why a file system is full.
const LEAST_TO_BLAME: Bytes = Bytes::mib(16);
/// Something else may fill a file system for a moment, so nobody is evicted until writes have failed
/// for this long. A task is tried for about twice that.
const FULL_BEFORE_EVICTION: Duration = Duration::from_secs(8);
/// Failures that are further apart are taken to have causes of their own.
const FULL_AGAIN_AFTER: Duration = Duration::from_secs(60);
const READ_BYTES: usize = 128 << 10;

/// Creates a folder for files that need not outlive the process, or empties it.
///
/// The folder itself stays, because it may be a scratch disk's mount point or a link to one.
pub fn empty_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    fs::read_dir(folder)?.try_for_each(|entry| match entry? {
        entry if entry.file_type()?.is_dir() => fs::remove_dir_all(entry.path()),
        entry => fs::remove_file(entry.path()),
    })
}

#[derive(Debug)]
pub struct Disk {
    limit: Bytes,
    usage: Mutex<Usage>,
}

#[derive(Debug, Default)]
struct Usage {
    /// In stored files.
    kept: u64,
    scratch: Holdings,
    /// From the first to the last of the latest writes that found the file system full.
    no_space: Option<Range<Instant>>,
}

/// The bytes of one file. They are given back when this is dropped.
#[derive(Debug)]
pub struct Claim {
    disk: Arc<Disk>,
    query: QueryId,
    bytes: AtomicU64,
}

/// The bytes of one stored file. They are given back when this is dropped.
#[derive(Debug)]
pub struct Kept {
    disk: Arc<Disk>,
    bytes: u64,
}

impl Disk {
    pub fn new(limit: Bytes) -> Arc<Self> {
        Arc::new(Self { limit, usage: Mutex::default() })
    }

    /// How much is in use, and how much may be.
    pub fn fill(&self) -> (Bytes, Bytes) {
        (Bytes(self.usage.lock().total()), self.limit)
    }

    pub fn claim(self: &Arc<Self>, query: QueryId) -> Claim {
        Claim { disk: self.clone(), query, bytes: AtomicU64::new(0) }
    }

    /// For a stored file that has `bytes` already, whether or not there is room for them.
    pub fn keep(self: &Arc<Self>, bytes: Bytes) -> Kept {
        let mut usage = self.usage.lock();
        usage.kept += bytes.0;
        Kept { disk: self.clone(), bytes: bytes.0 }
    }

    pub fn room_to_keep(&self) -> Bytes {
        Bytes(self.room(&self.usage.lock()))
    }

    fn room(&self, usage: &Usage) -> u64 {
        let most = self.limit.0 - self.limit.0 / 100 * KEPT_FROM_TABLES_PERCENT;
        most.saturating_sub(usage.kept).min(self.limit.0.saturating_sub(usage.total()))
    }

    /// Makes the query's spill files, in `folder`. All bytes that go into them are added to `written`.
    pub fn spills(
        self: &Arc<Self>,
        query: QueryId,
        folder: &Path,
        written: Arc<AtomicU64>,
    ) -> Arc<dyn TempFileFactory> {
        Arc::new(Spills { disk: self.clone(), query, folder: folder.to_owned(), written })
    }

    /// Fails if the query has to make room for others.
    pub fn check(&self, query: QueryId) -> Result<(), Failure> {
        let scratch = &self.usage.lock().scratch;
        match scratch.is_evicted(query) {
            true => Err(Failure::Query(self.full(scratch.of(query)))),
            false => Ok(()),
        }
    }

    pub fn enroll(&self, query: QueryId, payer: Payer) {
        self.usage.lock().scratch.enroll(query, payer);
    }

    pub fn forget(&self, query: QueryId) {
        self.usage.lock().scratch.forget(query);
    }

    /// The queries that have to make room. One whose client does not read runs no attempt that could
    /// find that out.
    pub fn evicted(&self) -> Vec<(QueryId, Error)> {
        self.usage.lock().scratch.evicted().map(|(query, own)| (query, self.full(own))).collect()
    }

    pub fn evictions(&self) -> Evictions {
        self.usage.lock().scratch.evictions()
    }

    /// The query's coordinator has been told to make room. It may go on with what it cannot give up.
    pub fn pardon(&self, query: QueryId) {
        self.usage.lock().scratch.pardon(query);
    }

    pub fn scratch(&self) -> Scratch {
        let usage = self.usage.lock();
        let used = usage.scratch.iter().map(|(query, bytes)| (query, Bytes(bytes)));
        Scratch { size: Bytes(self.limit.0.saturating_sub(usage.kept)), used: used.collect() }
    }

    fn take(&self, query: QueryId, bytes: u64) -> Result<(), Failure> {
        self.check(query)?;
        let Usage { kept, scratch, .. } = &mut *self.usage.lock();
        let room = self.limit.0.saturating_sub(*kept);
        let percent = u64::from(scratch.add(query, bytes).scratch_percent);
        let refusal = match scratch.make_room(query, line_within(room), room / 100 * percent) {
            false if percent < 100 - KEPT_FROM_LARGEST_PERCENT => Failure::Query,
            false => Failure::Outgrown,
            true if scratch.total() > room => Failure::Worker,
            true => return Ok(()),
        };
        let refusal = refusal(self.full(scratch.of(query)));
        scratch.release(query, bytes);
        Err(refusal)
    }

    fn full(&self, own: u64) -> Error {
        let message = format!("a worker has used up its {} of disk", self.limit);
        Error::new(SqlState::DISK_FULL, message)
            .with_detail(format!(
                "This query needed {} of it, and its user had more than their share.",
                Bytes(own)
            ))
            .with_hint(
                "Look for a join that multiplies rows. Else add workers, or raise --worker-disk if the \
                 file system has the room.",
            )
    }
}

impl Usage {
    fn total(&self) -> u64 {
        self.kept + self.scratch.total()
    }
}

/// Past this, queries must make room.
fn line_within(room: u64) -> u64 {
    room - room / 100 * KEPT_FROM_LARGEST_PERCENT
}

impl Claim {
    pub fn grow(&self, bytes: usize) -> Result<()> {
        if bytes > 0 {
            self.disk.take(self.query, bytes as u64).map_err(raise)?;
            self.bytes.fetch_add(bytes as u64, Relaxed);
        }
        Ok(())
    }

    /// The failure of a write to its file. If the file system is full, others may have to make room.
    pub fn unwritable(&self, cause: &io::Error) -> DataFusionError {
        match write_error(cause) {
            error if error.state == SqlState::DISK_FULL => {
                raise(self.no_space(error, Instant::now()))
            }
            error => raise(Failure::Worker(error)),
        }
    }

    fn no_space(&self, error: Error, now: Instant) -> Failure {
        let Usage { scratch, no_space, .. } = &mut *self.disk.usage.lock();
        let recent = no_space.take().filter(|it| now < it.end + FULL_AGAIN_AFTER);
        let since = no_space.insert(recent.map_or(now, |it| it.start)..now).start;
        let (room, line) = (scratch.total(), line_within(scratch.total()));
        let is_largest = room >= LEAST_TO_BLAME.0
            && match now < since + FULL_BEFORE_EVICTION {
                true => scratch.next_to_go(Some(self.query), line, room) == Some(self.query),
                false => !scratch.make_room(self.query, line, room),
            };
        if is_largest { Failure::NoSpace(error) } else { Failure::Worker(error) }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.disk.usage.lock().scratch.release(self.query, *self.bytes.get_mut());
    }
}

impl Kept {
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let (bytes, mut usage) = (bytes as u64, self.disk.usage.lock());
        if bytes > self.disk.room(&usage) {
            let (limit, kept) = (self.disk.limit, Bytes(usage.kept));
            let message = format!("a worker's disk is full: tables take {kept} of its {limit}");
            let error = Error::new(SqlState::DISK_FULL, message)
                .with_hint("Drop tables, add workers, or raise --worker-disk.");
            return Err(raise(Failure::Worker(error)));
        }
        usage.kept += bytes;
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.disk.usage.lock().kept -= self.bytes;
    }
}

/// All of `range`, or `None` if the file ends before that.
pub fn read_range(file: &File, range: Range<u64>) -> io::Result<Option<bytes::Bytes>> {
    let length = (range.end - range.start) as usize;
    // Not zeroed first: the allocator would do that by giving the pages back to the system.
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let position = range.start + bytes.len() as u64;
        match pread(file, spare_capacity(&mut bytes), position) {
            Ok(0) => return Ok(None),
            Ok(_) | Err(Errno::INTR) => {}
            Err(cause) => return Err(cause.into()),
        }
    }
    bytes.truncate(length);
    Ok(Some(bytes.into()))
}

/// The failure of a write that the budget allowed. Another worker may do better.
pub fn unwritable(cause: &io::Error) -> DataFusionError {
    raise(Failure::Worker(write_error(cause)))
}

fn write_error(cause: &io::Error) -> Error {
    let message = format!("a worker cannot write to its disk: {cause}");
    Error::new(SqlState::of_io(cause), message)
        .with_hint("Check the disk that holds the worker's --dir.")
}

struct Spills {
    disk: Arc<Disk>,
    query: QueryId,
    folder: PathBuf,
    written: Arc<AtomicU64>,
}

/// It is open only while it is read or written, and deleted when it is dropped.
struct Spill {
    path: TempPath,
    claim: Arc<Claim>,
    written: Arc<AtomicU64>,
    checksums: Arc<Mutex<Checksums>>,
}

struct Appender {
    file: File,
    claim: Arc<Claim>,
    written: Arc<AtomicU64>,
    checksums: Arc<Mutex<Checksums>>,
}

impl TempFileFactory for Spills {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        let claim = Arc::new(self.disk.claim(self.query));
        let file = tempfile::Builder::new().prefix("spill-").tempfile_in(&self.folder);
        let path = file.map_err(|cause| claim.unwritable(&cause))?.into_temp_path();
        let checksums = Arc::new(Mutex::new(Checksums::new(READ_BYTES)));
        Ok(Arc::new(Spill { path, claim, written: self.written.clone(), checksums }))
    }
}

impl SpillFile for Spill {
    fn path(&self) -> Option<&Path> {
        Some(&self.path)
    }

    fn size(&self) -> Option<u64> {
        Some(self.claim.bytes.load(Relaxed))
    }

    /// Reads on the thread that polls, as scans do.
    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<bytes::Bytes>> + Send>>> {
        let file = File::open(&self.path).map_err(|cause| unreadable(&cause))?;
        let (checksums, mut position) = (self.checksums.clone(), 0);
        let chunks = std::iter::from_fn(move || match checksums.lock().read(&file, position) {
            Ok(chunk) if chunk.is_empty() => None,
            outcome => Some(outcome.inspect(|chunk| position += chunk.len() as u64)),
        });
        Ok(Box::pin(stream::iter(chunks)))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        let file = File::options()
            .append(true)
            .open(&self.path)
            .map_err(|cause| self.claim.unwritable(&cause))?;
        Ok(Box::new(Appender {
            file,
            claim: self.claim.clone(),
            written: self.written.clone(),
            checksums: self.checksums.clone(),
        }))
    }
}

impl Write for Appender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.claim.grow(bytes.len()).map_err(io::Error::other)?;
        self.file
            .write_all(bytes)
            .map_err(|cause| io::Error::other(self.claim.unwritable(&cause)))?;
        self.checksums.lock().append(bytes);
        self.written.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpillWriter for Appender {
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_user_who_has_most_makes_room_however_small_their_queries() {
        let disk = Disk::new(Bytes(1000));
        let claim = |query, user: &str, bytes| {
            disk.enroll(QueryId(query), Payer { user: user.into(), ..Payer::default() });
            let claim = disk.claim(QueryId(query));
            claim.grow(bytes).map(|()| claim)
        };
        let _hoard: Vec<_> = (0..40).map(|query| claim(query, "bob", 20).unwrap()).collect();
        let _report = claim(40, "ann", 150).unwrap();
        let evicted = disk.evicted();
        assert!(evicted.len() == 3 && evicted.iter().all(|(query, _)| query.0 < 40));
    }
    use crate::failure::find;

    #[test]
    fn an_emptied_folder_can_still_be_a_link_to_another_disk() {
        let (home, scratch) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let link = home.path().join("spills");
        std::os::unix::fs::symlink(scratch.path(), &link).unwrap();
        fs::create_dir(link.join("folder")).unwrap();
        fs::write(link.join("file"), "left behind").unwrap();
        empty_folder(&link).unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
    }

    #[test]
    fn the_query_that_has_most_fails_whoever_fills_the_disk() {
        let disk = Disk::new(Bytes(1000));
        let (large, small) = (disk.claim(QueryId(1)), disk.claim(QueryId(2)));
        large.grow(850).unwrap();
        assert!(matches!(find(&large.grow(100).unwrap_err()), Some(Failure::Outgrown(_))));
        assert!(disk.check(QueryId(1)).is_ok());

        small.grow(100).unwrap();
        assert!(matches!(disk.check(QueryId(1)), Err(Failure::Query(_))));
        assert!(matches!(find(&small.grow(100).unwrap_err()), Some(Failure::Worker(_))));
        drop(large);
        small.grow(700).unwrap();
    }

    #[test]
    fn big2_a_full_file_system_costs_the_query_that_has_most_unless_all_have_little() {
        let full = |claim: &Claim| find(&claim.unwritable(&io::ErrorKind::StorageFull.into()));
        let disk = Disk::new(Bytes::mib(1000));
        let (large, small) = (disk.claim(QueryId(1)), disk.claim(QueryId(2)));
        large.grow(1 << 20).unwrap();
        assert!([&large, &small].iter().all(|it| matches!(full(it), Some(Failure::Worker(_)))));
        large.grow(100 << 20).unwrap();
        assert!(matches!(full(&large), Some(Failure::NoSpace(_))));
        assert!(disk.evicted().is_empty());
        let later = Instant::now() + FULL_BEFORE_EVICTION;
        assert!(matches!(small.no_space(Error::internal(""), later), Failure::Worker(_)));
        assert!(disk.check(QueryId(1)).is_err() && disk.check(QueryId(2)).is_ok());
    }

    #[test]
    fn big4_a_file_system_that_is_full_for_a_moment_now_and_then_evicts_nobody() {
        let (disk, start) = (Disk::new(Bytes::mib(1000)), Instant::now());
        let (large, small) = (disk.claim(QueryId(1)), disk.claim(QueryId(2)));
        large.grow(100 << 20).unwrap();
        for second in [0, 1, 7, 100, 107] {
            small.no_space(Error::internal(""), start + Duration::from_secs(second));
        }
        assert!(disk.evicted().is_empty());
    }

    #[test]
    fn tables_leave_room_for_queries() {
        let disk = Disk::new(Bytes(10_000));
        let mut table = disk.keep(Bytes(8000));
        table.grow(500).unwrap();
        assert!(matches!(find(&table.grow(1).unwrap_err()), Some(Failure::Worker(_))));
        disk.claim(QueryId(1)).grow(1300).unwrap();
        drop(table);
        assert_eq!(disk.room_to_keep(), Bytes(8500));
    }

    #[tokio::test]
    async fn c1_damage_to_a_spill_file_is_the_workers_failure() {
        use std::os::unix::fs::FileExt;

        use datafusion::execution::DiskManager;
        use futures::TryStreamExt;

        const LENGTH: u64 = 300_000;
        let damages: [fn(&File) -> io::Result<()>; 5] = [
            |file| file.set_len(0),
            |file| file.set_len(READ_BYTES as u64),
            |file| file.set_len(LENGTH - 1),
            |file| file.write_all_at(&[255], 0),
            |file| file.write_all_at(&[255], LENGTH - 1),
        ];
        let content: Vec<u8> = (0..LENGTH).map(|at| (at % 251) as u8).collect();
        for damage in damages {
            let (disk, dir) = (Disk::new(Bytes(10 * LENGTH)), tempfile::tempdir().unwrap());
            let files = DiskManager::builder().with_temp_file_factory(disk.spills(
                QueryId(1),
                dir.path(),
                Arc::default(),
            ));
            let files = Arc::new(files.build().unwrap());
            let streamed = files.create_tmp_file("a test").unwrap();
            let mut writer = streamed.open_writer().unwrap();
            content.chunks(7001).for_each(|piece| writer.write_all(piece).unwrap());
            let mut seekable = SeekableSpill::new(&files, "a test").unwrap();
            seekable.write_all(&content).unwrap();
            let read = || streamed.read_stream().unwrap().try_collect::<Vec<_>>();
            assert_eq!(read().await.unwrap().concat(), content);
            assert_eq!(seekable.read_at(LENGTH - 3).unwrap(), content[content.len() - 3..]);

            for entry in dir.path().read_dir().unwrap() {
                damage(&File::options().write(true).open(entry.unwrap().path()).unwrap()).unwrap();
            }
            assert!(matches!(find(&read().await.unwrap_err()), Some(Failure::Worker(_))));
            let error = seekable.read_at(0).and(seekable.read_at(LENGTH - 3)).unwrap_err();
            assert!(matches!(find(&error.into()), Some(Failure::Worker(_))));
        }
    }

    #[test]
    fn a_spill_file_is_claimed_as_it_grows_and_goes_when_dropped() {
        let (disk, dir) = (Disk::new(Bytes(1000)), tempfile::tempdir().unwrap());
        let file =
            disk.spills(QueryId(1), dir.path(), Arc::default()).create_temp_file("a test").unwrap();
        let mut writer = file.open_writer().unwrap();
        writer.write_all(&[0; 800]).unwrap();
        let refused = find(&writer.write_all(&[0; 800]).unwrap_err().into());
        assert!(matches!(refused, Some(Failure::Outgrown(e)) if e.state == SqlState::DISK_FULL));
        drop((writer, file));
        assert_eq!((disk.usage.lock().total(), dir.path().read_dir().unwrap().count()), (0, 0));
    }
}
