//! Which files SQL may reach.
//!
//! A path is judged by where it leads once `..` and links are resolved. A path outside the list is
//! refused whether or not it exists, so that errors tell nothing about the rest of the disk.

use std::path::{Component, Path, PathBuf};

use itertools::Itertools;
use pivotwell_protocol::{Error, Result, SqlState};

/// The most links that Linux follows in one path.
const MOST_LINKS: u32 = 40;

pub struct AllowList {
    roots: Vec<PathBuf>,
}

impl AllowList {
    /// An allowed path need not exist yet.
    pub fn new(paths: &[PathBuf]) -> Result<Self> {
        let roots = paths.iter().map(|path| absolute(path).map(|it| destination(&it, MOST_LINKS)));
        Ok(Self { roots: roots.collect::<Result<_>>()? })
    }

    /// Where the absolute `path` really is, if it exists and is allowed.
    pub fn resolve(&self, path: &Path) -> Result<PathBuf> {
        match path.canonicalize() {
            Ok(real) if self.contains(&real) => Ok(real),
            Err(error) if self.contains(&destination(path, MOST_LINKS)) => {
                Err(unreadable(path, &error))
            }
            _ => Err(self.refusal(&path.to_string_lossy())),
        }
    }

    /// The path that a `LOCATION` names. Its links stay, to be followed anew by each query.
    pub fn path_of(&self, location: &str) -> Result<PathBuf> {
        match location.strip_prefix("file://") {
            Some(path) => absolute(Path::new(path)),
            None if location.contains("://") => Err(self.refusal(location)),
            None => absolute(Path::new(location)),
        }
    }

    fn contains(&self, real: &Path) -> bool {
        self.roots.iter().any(|root| real.starts_with(root))
    }

    fn refusal(&self, location: &str) -> Error {
        let detail = match self.roots.iter().map(|root| root.display()).join(", ") {
            roots if roots.is_empty() => "No path is allowed.".to_owned(),
            roots => format!("Once links are followed, it is outside the allowed paths: {roots}."),
        };
        Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for {location}"))
            .with_detail(detail)
            .with_hint("Start Pivotwell with --allow-path for each local folder that SQL may read.")
    }
}

/// The error for a file or folder that is allowed, and cannot be read.
pub fn unreadable(path: &Path, error: &std::io::Error) -> Error {
    let shown = path.display();
    if error.kind() != std::io::ErrorKind::NotFound {
        return Error::new(SqlState::IO_ERROR, format!("could not read {shown}: {error}"));
    }
    Error::new(SqlState::UNDEFINED_FILE, format!("{shown} does not exist")).with_hint(
        "A table's LOCATION is one folder or file, with no wildcards, that every node can read.",
    )
}

fn absolute(path: &Path) -> Result<PathBuf> {
    std::path::absolute(path).map_err(|error| {
        let message = format!("\"{}\" is not a path: {error}", path.display());
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
    })
}

/// Like `canonicalize`, for a path of which only the start may exist.
fn destination(path: &Path, links_left: u32) -> PathBuf {
    let mut reached = PathBuf::new();
    let mut components = path.components();
    while let Some(component) = components.next() {
        if component == Component::ParentDir {
            reached.pop();
            continue;
        }
        reached.push(component);
        if let (Ok(target), 1..) = (reached.read_link(), links_left) {
            reached.pop();
            return destination(&reached.join(target).join(components), links_left - 1);
        }
    }
    reached
}
