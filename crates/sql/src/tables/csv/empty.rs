//! Refuses a CSV file of no bytes where files have headers, since it has then lost at least that.
//!
//! Spark and Hadoop do write such parts, and mark their finished work with `_SUCCESS`.

use std::cell::LazyCell;
use std::collections::HashMap;

use pivotwell_protocol::{Csv, Error, File, Result, SqlState};

use crate::tables::access::{Place, Places};
use crate::tables::export::Role;
use crate::tables::search::{NameShapes, Search};
use crate::tables::{databricks, keys, walk};

pub(super) async fn check(
    files: &[File],
    location: &str,
    csv: &Csv,
    search: &Search,
    places: &Places,
) -> Result<()> {
    let mut marks = HashMap::new();
    let shapes = LazyCell::new(|| shapes_of(files).with(&csv.name_shapes));
    let is_data = |file: &&File| {
        file.location == location
            || search.has_extension(&file.location)
            || shapes.fit(&file.location)
    };
    // Other empty files are marks, such as `DONE`.
    let emptied: Vec<_> = files.iter().filter(|file| file.size.0 == 0).filter(is_data).collect();
    for file in emptied {
        let (mut folder, name) = file.location.rsplit_once('/').unwrap_or_default();
        if databricks::write_id(name).is_some() {
            continue;
        }
        let finished_ns = loop {
            if !marks.contains_key(folder) {
                marks.insert(folder, success_in(folder, places).await?.map(|it| it.modified_ns));
            }
            let (parent, own) = folder.rsplit_once('/').unwrap_or_default();
            if marks[folder].is_some() || (folder.len() <= location.len() && !own.contains('=')) {
                break marks[folder];
            }
            folder = parent;
        };
        // The parts of `COPY … TO` are older than their mark, and have a header even if they have no rows.
        let is_ours = Role::of(name) == Some(Role::Part);
        if finished_ns.is_none_or(|finished| is_ours && file.modified_ns > finished) {
            let message = format!("{} is empty, and lacks even its header", file.location);
            return Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(
                "Write the file again, or remove it. If its writer leaves empty parts, put a file \
                 named _SUCCESS beside them.",
            ));
        }
    }
    Ok(())
}

pub(super) fn shapes_of(files: &[File]) -> NameShapes {
    NameShapes::of(files.iter().filter(|it| it.size.0 > 0).map(|it| &*it.location))
}

async fn success_in(folder: &str, places: &Places) -> Result<Option<File>> {
    Ok(match places.locate(&format!("{folder}/_SUCCESS")) {
        Ok(Place::Bucket(object)) => keys::single(&object).await?,
        Ok(Place::Local(path)) => {
            let found = tokio::fs::symlink_metadata(&path).await.ok();
            found.and_then(|it| walk::pin(&path, &it, &Default::default()).ok())
        }
        Err(_) => None,
    })
}
