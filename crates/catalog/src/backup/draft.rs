//! The folder in which a backup is made, beside the file that it will replace.
//!
//! Its name tells that file and when the backup began. So a later backup can remove the draft of one that
//! was killed, and of one that has stalled for so long that it must replace nothing any more.

use std::path::Path;
use std::{fs, io};

use ring::digest::{SHA256, digest};
use tempfile::TempDir;

/// `to` is absolute.
pub fn begin(to: &Path, began: u64) -> io::Result<TempDir> {
    let prefix = format!("{}{began}-", prefix_for(to));
    tempfile::Builder::new().prefix(&prefix).tempdir_in(to.parent().unwrap_or(to))
}

/// Removes the drafts for `to` of the backups that began before `revision`, but for the caller's `own`.
pub fn remove_before(to: &Path, revision: u64, own: u64) -> io::Result<()> {
    let prefix = prefix_for(to);
    let began = |name: &str| name.strip_prefix(&prefix)?.split('-').next()?.parse::<u64>().ok();
    for entry in fs::read_dir(to.parent().unwrap_or(to))?.flatten() {
        if entry.file_name().to_str().and_then(began).is_some_and(|it| it < revision && it != own) {
            // It may be another user's, or its owner may be removing it.
            drop(fs::remove_dir_all(entry.path()));
        }
    }
    Ok(())
}

/// Of a fixed length, since the name itself may be as long as a name can be.
fn prefix_for(to: &Path) -> String {
    let hash = digest(&SHA256, to.file_name().unwrap_or_default().as_encoded_bytes());
    let hash = u64::from_be_bytes(hash.as_ref().first_chunk().copied().unwrap_or_default());
    format!(".backup-{hash:016x}-")
}
