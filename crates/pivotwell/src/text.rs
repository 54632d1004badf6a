//! The text of files that people write: scripts and passwords.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};

/// Without the byte order mark that editors on Windows put first.
pub fn read(source: impl Read) -> std::io::Result<String> {
    Ok(std::io::read_to_string(source)?.trim_start_matches('\u{feff}').to_owned())
}

pub fn read_file(path: &Path) -> Result<String> {
    File::open(path).and_then(read).with_context(|| format!("could not read {}", path.display()))
}
