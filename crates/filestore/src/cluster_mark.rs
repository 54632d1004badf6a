//! The id of the cluster that a worker's folder belongs to.
//!
//! It changes only to the current id of a catalog that has it among its former ones, and before the disk is
//! told of any commit by that catalog. From then on the disk takes no commit from the cluster that it was in.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use pivotwell_protocol::ClusterIds;

/// Each holds the id, so that damage to one does not let the disk join another cluster.
const FILES: [&str; 2] = ["cluster", "cluster.copy"];
const DRAFT: &str = "cluster.new";

pub struct ClusterMark {
    dir: PathBuf,
    state: Mutex<State>,
}

struct State {
    id: Option<String>,
    /// Both files are known to have it.
    is_recorded: bool,
}

impl ClusterMark {
    pub(crate) fn read(dir: &Path) -> Self {
        let id = FILES.iter().find_map(|name| read_id(&dir.join(name)));
        Self { dir: dir.to_owned(), state: Mutex::new(State { id, is_recorded: false }) }
    }

    pub fn id(&self) -> Option<String> {
        self.state.lock().id.clone()
    }

    /// For a folder that has no id. It has this one until the process ends, unless it [follows](Self::follow) it.
    pub fn assume(&self, id: &str) {
        self.state.lock().id.get_or_insert_with(|| id.to_owned());
    }

    /// Takes the current id. Fails if the folder is another cluster's.
    pub fn follow(&self, cluster: &ClusterIds) -> io::Result<()> {
        let mut state = self.state.lock();
        match &state.id {
            Some(own) if *own == cluster.current => {
                // One of the files may be damaged or missing. The other serves if this fails.
                state.is_recorded = state.is_recorded || self.record(own, false).is_ok();
            }
            Some(own) if !cluster.include(own) => {
                return Err(io::Error::other(format!("it belongs to the cluster {own}")));
            }
            own => {
                self.record(&cluster.current, own.is_some())?;
                *state = State { id: Some(cluster.current.clone()), is_recorded: true };
            }
        }
        Ok(())
    }

    /// Fails if both files name another cluster.
    pub(crate) fn check(&self) -> io::Result<()> {
        let state = self.state.lock();
        let Some(own) = state.id.as_deref().filter(|_| state.is_recorded) else { return Ok(()) };
        let is_other = |name| {
            read_id(&self.dir.join(name)).is_some_and(|it| !ClusterIds::from(own).is_current(&it))
        };
        match FILES.iter().all(is_other) {
            true => Err(io::Error::other("it is the folder of another cluster now")),
            false => Ok(()),
        }
    }

    fn record(&self, id: &str, must_last: bool) -> io::Result<()> {
        let sync = |file: File| if must_last { file.sync_all() } else { Ok(()) };
        let draft = self.dir.join(DRAFT);
        for path in FILES.map(|name| self.dir.join(name)) {
            if !fs::read(&path).is_ok_and(|it| it == id.as_bytes()) {
                let mut file = File::create(&draft)?;
                file.write_all(id.as_bytes()).and_then(|()| sync(file))?;
                fs::rename(&draft, path)?;
            }
        }
        File::open(&self.dir).and_then(sync)
    }
}

/// `None` if there is none, or if damage has left too little of it to tell the cluster by.
fn read_id(file: &Path) -> Option<String> {
    let is_of_an_id = |byte: &u8| byte.is_ascii_hexdigit() || *byte == b'-';
    let bytes = fs::read(file).ok()?;
    let id = bytes
        .iter()
        .take(ClusterIds::CHARACTERS)
        .map(|byte| if is_of_an_id(byte) { char::from(*byte) } else { '?' });
    (id.clone().filter(|it| *it != '?').count() >= ClusterIds::TELLING_CHARACTERS)
        .then(|| id.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_is_taken_over_never_goes_back_whichever_file_is_lost() {
        let [old, new] = ["a", "b"].map(|it| it.repeat(ClusterIds::CHARACTERS));
        for lost in FILES {
            let dir = tempfile::tempdir().unwrap();
            let follow = |ids: &ClusterIds| ClusterMark::read(dir.path()).follow(ids).is_ok();
            assert!(follow(&old.as_str().into()));
            assert!(!follow(&new.as_str().into()));
            assert!(follow(&ClusterIds { current: new.clone(), former: vec![old.clone()] }));
            fs::remove_file(dir.path().join(lost)).unwrap();
            assert!(!follow(&old.as_str().into()));
            assert!(follow(&new.as_str().into()) && dir.path().join(lost).exists());
        }
    }
}
