//! The last commit of the catalog that a disk has been told of, and who kept the replicas by then.
//!
//! A catalog that lacks this commit is stale, and has nothing deleted here. The names only say where
//! to look for what it lacks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pivotwell_formats::storage::dated;
use pivotwell_protocol::{CommitId, EpochId, ReplicaStatus};
use xxhash_rust::xxh3::xxh3_64;

use crate::folder::absent_is_fine;

/// The revision, the epoch, the time of writing, a hash of the worker's first name and a checksum, in hexadecimal.
const COMMIT_ID: &str = "stamp";
/// One worker's name on each line.
const REPLICA_SET: &str = ".pivotwell-replica-set";

pub struct LastCommit {
    folder: PathBuf,
    id: Option<CommitId>,
    replica_set: Vec<String>,
    was_put_back: bool,
    is_damaged: bool,
    /// Hashes of the worker's name: now, and when the disk was first told.
    name: u64,
    first_name: u64,
}

impl LastCommit {
    pub fn read(folder: &Path, worker: &str) -> io::Result<Self> {
        let text = |name| {
            let bytes = absent_is_fine(fs::read(folder.join(name)));
            bytes.map(|it| String::from_utf8_lossy(&it).into_owned())
        };
        let name = xxh3_64(worker.as_bytes()) >> 32;
        let numbers = numbers_in(&text(COMMIT_ID)?);
        // A damaged line vouches for nothing, though the disk may have been told of any commit.
        let (is_damaged, numbers) = (numbers.is_none(), numbers.unwrap_or(vec![0, 0]));
        let id = numbers
            .first_chunk()
            .map(|&[revision, epoch]| CommitId { revision, epoch: EpochId(epoch) });
        // Earlier versions wrote neither a time nor a name.
        let was_put_back = match numbers.get(2).copied().map(Duration::from_micros) {
            Some(written) => !dated::is_untouched(&folder.join(COMMIT_ID).metadata()?, written),
            None => false,
        };
        let replica_set = text(REPLICA_SET)?.lines().map(str::to_owned).collect();
        let (folder, first_name) = (folder.to_owned(), numbers.get(3).copied().unwrap_or(name));
        Ok(Self { folder, id, replica_set, was_put_back, is_damaged, name, first_name })
    }

    pub fn id(&self) -> Option<CommitId> {
        self.id
    }

    /// Adds what it knows to the status of the disk's replica.
    pub fn describe(&self, replica: ReplicaStatus) -> ReplicaStatus {
        ReplicaStatus {
            last_commit: replica.head.map(|head| head.commit).max(self.id),
            replica_set: self.replica_set.clone(),
            was_put_back: self.was_put_back,
            has_forgotten: self.is_damaged,
            was_renamed: self.first_name != self.name,
            ..replica
        }
    }

    /// Keeps the later of the two commits. Returns the file, for a caller who needs it synced.
    pub fn advance(&mut self, id: CommitId, replica_set: &[String]) -> io::Result<File> {
        if self.id.is_none_or(|own| own.revision <= id.revision) {
            if self.replica_set != replica_set {
                let mut options = File::options();
                options.write(true).create(true).truncate(true).mode(0o600);
                options
                    .open(self.folder.join(REPLICA_SET))?
                    .write_all(replica_set.join("\n").as_bytes())?;
                self.replica_set = replica_set.to_vec();
            }
            (self.id, self.was_put_back, self.is_damaged) = (Some(id), false, false);
        }
        self.write()
    }

    pub fn write(&self) -> io::Result<File> {
        let path = self.folder.join(COMMIT_ID);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let line = |now: Duration| {
            // A file that has been put back must still look so after the next start.
            let written = if self.was_put_back { 0 } else { now.as_micros() };
            let line = |id: CommitId| {
                let words = format!(
                    "{:016x} {} {written:016x} {:08x}",
                    id.revision, id.epoch, self.first_name
                );
                format!("{words} {:016x}\n", xxh3_64(words.as_bytes()))
            };
            match self.is_damaged {
                true => "damaged\n".into(),
                false => self.id.map(line).unwrap_or_default(),
            }
        };
        dated::write(&file, line).map(|()| file)
    }
}

/// Without the checksum, which no line of up to four numbers has. `None` if the line is damaged.
fn numbers_in(line: &str) -> Option<Vec<u64>> {
    let numbers = line.split_whitespace().map(|word| u64::from_str_radix(word, 16).ok());
    let mut numbers: Vec<_> = numbers.collect::<Option<_>>()?;
    let checked = line.rsplit_once(' ').map(|(words, _)| xxh3_64(words.as_bytes()));
    (numbers.len() <= 4 || numbers.pop() == checked).then_some(numbers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_put_back_shows_so_until_the_disk_is_told_again() {
        let dir = tempfile::tempdir().unwrap();
        let read = || LastCommit::read(dir.path(), "a").unwrap();
        let (id, set) =
            (CommitId { revision: 7, epoch: EpochId(u64::MAX) }, ["a".into(), "b".into()]);
        read().advance(id, &set).unwrap();
        assert_eq!((read().id, read().replica_set), (Some(id), set.to_vec()));

        let path = dir.path().join(COMMIT_ID);
        std::thread::sleep(Duration::from_millis(50));
        fs::write(&path, fs::read(&path).unwrap()).unwrap();
        read().write().unwrap();
        assert!(read().was_put_back);
        read().advance(id, &set).unwrap();
        assert!(!read().was_put_back);
    }

    #[test]
    fn a_disk_remembers_the_name_under_which_it_was_first_told() {
        let dir = tempfile::tempdir().unwrap();
        let read = |worker| LastCommit::read(dir.path(), worker).unwrap();
        let was_renamed = |worker| read(worker).describe(ReplicaStatus::default()).was_renamed;
        let id = CommitId { revision: 7, epoch: EpochId(1) };
        read("a").advance(id, &[]).unwrap();
        read("b").write().unwrap();
        assert_eq!(["a", "b"].map(was_renamed), [false, true]);
        read("b").advance(id, &[]).unwrap();
        assert_eq!(["a", "b"].map(was_renamed), [false, true]);
    }

    #[test]
    fn sto4_no_flipped_bit_makes_a_disk_remember_another_commit() {
        let dir = tempfile::tempdir().unwrap();
        let read = || LastCommit::read(dir.path(), "a").unwrap();
        let (id, path) = (CommitId { revision: 7, epoch: EpochId(1) }, dir.path().join(COMMIT_ID));
        read().advance(id, &[]).unwrap();
        let line = fs::read(&path).unwrap();
        for bit in 0..8 * (line.len() - 1) {
            let mut damaged = line.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, &damaged).unwrap();
            read().write().unwrap();
            let status = read().describe(ReplicaStatus::default());
            let is_void =
                status.has_forgotten && status.last_commit.is_some_and(|it| it.revision == 0);
            assert!(is_void || damaged.eq_ignore_ascii_case(&line), "{bit}: {status:?}");
        }
    }

    #[test]
    fn the_file_of_an_earlier_version_is_read() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(COMMIT_ID), "000000000000001f 00000000000000ff\n").unwrap();
        let last = LastCommit::read(dir.path(), "a").unwrap();
        assert_eq!(last.id, Some(CommitId { revision: 31, epoch: EpochId(255) }));
        assert!(!last.was_put_back);

        let words = "000000000000001f 00000000000000ff 7fffffffffffffff 00000001 0000000000000007";
        let line = format!("{words} {:016x}\n", xxh3_64(words.as_bytes()));
        fs::write(dir.path().join(COMMIT_ID), line).unwrap();
        let checked = LastCommit::read(dir.path(), "a").unwrap();
        assert_eq!((checked.id, checked.first_name), (last.id, 1));
    }
}
