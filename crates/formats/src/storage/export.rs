//! A folder, local or in a bucket, into which a worker writes the files of a `COPY … TO`.

use std::path::PathBuf;

use datafusion::common::Result;
use pivotwell_protocol::{Csv, Failure, FolderTarget};
use tokio::runtime::Handle;

use super::drafts::{LocalDraft, UPLOAD_BYTES, Upload};
use super::{Buckets, Folders, Object, is_in_bucket};
use crate::write::{Destination, Draft};

pub struct Export {
    place: Place,
    csv: Option<Csv>,
}

enum Place {
    Local(PathBuf),
    Bucket(Object, Handle),
}

impl Export {
    pub fn new(
        FolderTarget { location, csv }: &FolderTarget,
        folders: &Folders,
        buckets: &Buckets,
        network: &Handle,
    ) -> Result<Self, Failure> {
        let place = match is_in_bucket(location) {
            true => {
                Place::Bucket(buckets.object(location).map_err(Failure::Query)?, network.clone())
            }
            false => Place::Local(folders.resolve(location)?),
        };
        Ok(Self { place, csv: csv.clone() })
    }
}

impl Destination for Export {
    /// No reader takes such a name for a file of data.
    fn create(&self) -> Result<Box<dyn Draft>> {
        let name = format!("{}.tmp", uuid::Uuid::new_v4().simple());
        Ok(match &self.place {
            Place::Local(folder) => Box::new(LocalDraft::new(folder.join(name))?),
            Place::Bucket(folder, network) => {
                Box::new(Upload::new(folder.child(&name), network.clone()))
            }
        })
    }

    fn csv(&self) -> Option<&Csv> {
        self.csv.as_ref()
    }

    fn draft_bytes(&self) -> usize {
        if matches!(self.place, Place::Bucket(..)) { UPLOAD_BYTES } else { 0 }
    }
}
