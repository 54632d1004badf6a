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
    target: FolderTarget,
}

enum Place {
    Local(PathBuf),
    Bucket(Object, Handle),
}

impl Export {
    pub fn new(
        target @ FolderTarget { location, .. }: &FolderTarget,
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
        Ok(Self { place, target: target.clone() })
    }
}

impl Destination for Export {
    fn create(&self) -> Result<Box<dyn Draft>> {
        let name = format!("{}.{}", uuid::Uuid::new_v4().simple(), self.target.extension);
        Ok(match &self.place {
            Place::Local(folder) => Box::new(LocalDraft::new(folder.join(name))?),
            Place::Bucket(folder, network) => {
                Box::new(Upload::new(folder.child(&name), network.clone()))
            }
        })
    }

    fn csv(&self) -> Option<&Csv> {
        self.target.csv.as_ref()
    }

    fn partition_keys(&self) -> &[usize] {
        &self.target.partition_keys
    }

    fn draft_bytes(&self) -> usize {
        if matches!(self.place, Place::Bucket(..)) { UPLOAD_BYTES } else { 0 }
    }
}
