//! Ties a write-ahead log to the file that it continues.
//!
//! SQLite lays any log over any file of that name. Over an older copy of the catalog, that gives the
//! latest commit ids without some of the commits, and no proof could tell.
//!
//! So each commit draws a random tag, and writes it into the file's header beside the tag before it.
//! A log then names every state from the one that it began on to its last. Its own file is in one of
//! those, wherever a checkpoint was cut short, since the header lies within one sector.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::log::{has_commits_in_log, log_of, may_have_log};

/// The two fields that SQLite leaves to programs, and where they are in the header.
const TAG: (&str, usize) = ("user_version", 60);
const PREVIOUS_TAG: (&str, usize) = ("application_id", 68);
const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

/// Zero if no commit has had a tag.
pub fn tag_of(connection: &rusqlite::Connection) -> rusqlite::Result<i32> {
    connection.pragma_query_value(None, TAG.0, |row| row.get(0))
}

/// For a transaction that is about to commit.
pub fn draw_tag(connection: &rusqlite::Connection) -> rusqlite::Result<()> {
    connection.pragma_update(None, PREVIOUS_TAG.0, tag_of(connection)?)?;
    connection.pragma_update(None, TAG.0, rand::random_range(1..=i32::MAX))
}

/// Whether a log lies beside `path` that does not continue it. It must not be open in this process.
pub fn has_foreign_log(path: &Path) -> io::Result<bool> {
    if !has_commits_in_log(path) {
        return Ok(false);
    }
    if !may_have_log(path) {
        return Ok(true);
    }
    compare_tags(path).or_else(|cause| match cause.kind() {
        // The log has no whole header, or a running coordinator has just folded it in.
        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => Ok(false),
        _ => Err(cause),
    })
}

/// Says whether the log has tags, and the file's is none of them.
fn compare_tags(path: &Path) -> io::Result<bool> {
    let (mut log, mut header) = (File::open(log_of(path))?, [0; LOG_HEADER_BYTES]);
    log.read_exact(&mut header)?;
    // Read before the log's frames, since a running coordinator may move later ones into the file.
    let mut own = [0; 4];
    File::open(path)?.read_exact_at(&mut own, TAG.1 as u64)?;
    let tags = committed_tags(&header, BufReader::new(&log))?;
    // A log that has begun anew meanwhile is in use by a process that has made this check.
    let mut header_now = [0; LOG_HEADER_BYTES];
    log.read_exact_at(&mut header_now, 0)?;
    Ok(header_now == header && !tags.is_empty() && !tags.contains(&word(&own, 0)))
}

/// Of the frames that SQLite would apply: those up to the last commit before any that is torn or old.
fn committed_tags(header: &[u8], mut frames: impl Read) -> io::Result<Vec<u32>> {
    let is_big_endian = word(header, 0) & 1 == 1;
    let mut sum = checksum([0; 2], &header[..24], is_big_endian);
    let (page_bytes, mut tags, mut committed) = (word(header, 8) as usize, Vec::new(), 0);
    if sum != [word(header, 24), word(header, 28)] || !(512..=65536).contains(&page_bytes) {
        return Ok(tags);
    }
    let mut frame = vec![0; FRAME_HEADER_BYTES + page_bytes];
    loop {
        match frames.read_exact(&mut frame) {
            Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => break,
            outcome => outcome?,
        }
        let (head, page) = frame.split_at(FRAME_HEADER_BYTES);
        sum = checksum(checksum(sum, &head[..8], is_big_endian), page, is_big_endian);
        let has_same_salt = head[8..16] == header[16..24];
        if !has_same_salt || sum != [word(head, 16), word(head, 20)] {
            break;
        }
        let (page_number, is_commit) = (word(head, 0), word(head, 4) != 0);
        if page_number == 1 {
            tags.extend([word(page, PREVIOUS_TAG.1), word(page, TAG.1)]);
        }
        if is_commit {
            committed = tags.len();
        }
    }
    tags.truncate(committed);
    Ok(tags)
}

/// As SQLite's file format defines it for a log.
fn checksum(start: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    bytes.chunks(8).fold(start, |[first, second], pair| {
        let [a, b] = [0, 4].map(|at| word(pair, at));
        let [a, b] = if is_big_endian { [a, b] } else { [a, b].map(u32::swap_bytes) };
        let first = first.wrapping_add(a).wrapping_add(second);
        [first, second.wrapping_add(b).wrapping_add(first)]
    })
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|offset| bytes[at + offset]))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use crate::{Database, Durability};

    /// The counter, as a catalog that is made of this file and this log has it.
    fn open_pair(file: &[u8], log: &[u8]) -> Option<u64> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("c");
        fs::write(&path, file).and_then(|()| fs::write(super::log_of(&path), log)).unwrap();
        Database::open(path.to_str()?).and_then(|it| it.read(|db| db.counter("n"))).ok()
    }

    #[test]
    fn ops23_a_log_opens_with_any_state_that_it_covers_and_with_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("c");
        let [first, second, third] = [(); 3].map(|()| {
            let database = Database::open(path.to_str().unwrap()).unwrap();
            for _ in 0..2 {
                database.write(Durability::Now, |db| db.advance("n", 1)).unwrap();
            }
            let log = fs::read(super::log_of(&path)).unwrap();
            database.close();
            (fs::read(&path).unwrap(), log)
        });
        assert_eq!(open_pair(&first.0, &third.1), None);
        assert_eq!(open_pair(&third.0, &second.1), None);
        assert_eq!(open_pair(&second.0, &third.1), Some(6));
        assert_eq!(open_pair(&third.0, &third.1), Some(6));
        // A checkpoint was cut short, before or after the first page reached the disk.
        for (head, rest) in [(&second.0, &third.0), (&third.0, &second.0)] {
            assert_eq!(open_pair(&[&head[..4096], &rest[4096..]].concat(), &third.1), Some(6));
        }
        // The power failed before the log was synced.
        for end in (1..third.1.len()).step_by(997) {
            let mut torn = third.1.clone();
            torn[end..].iter_mut().take(512).for_each(|byte| *byte = 0xa5);
            for log in [&third.1[..end], &torn] {
                assert!(matches!(open_pair(&second.0, log), Some(4 | 5)), "at {end}");
            }
        }
    }
}
