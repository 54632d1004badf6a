//! Lets the `iceberg` crate read metadata, through the same allowed paths as everything else, and
//! in its [normal form](super::normal_form).

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use iceberg::io::{
    FileMetadata, FileRead, FileWrite, InputFile, OutputFile, Storage, StorageConfig,
    StorageFactory,
};
use iceberg::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::extents::Extents;
use super::normal_form::NormalForm;
use crate::tables::access::Places;

/// The crate wants it serializable, for engines that send it to their workers. Ours never does.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadOnly {
    #[serde(skip)]
    places: Option<Arc<Places>>,
    #[serde(skip)]
    form: Arc<NormalForm>,
    #[serde(skip)]
    extents: Arc<Extents>,
}

impl ReadOnly {
    pub fn new(places: &Arc<Places>, form: Arc<NormalForm>, extents: Arc<Extents>) -> Self {
        Self { places: Some(places.clone()), form, extents }
    }
}

/// The error of a read, from any link of a chain of the crate's errors. Its cache shares them.
pub fn own_error(link: &(dyn std::error::Error + 'static)) -> Option<pivotwell_protocol::Error> {
    link.downcast_ref::<pivotwell_protocol::Error>().cloned()
}

fn refused<T>() -> Result<T> {
    Err(Error::new(ErrorKind::FeatureUnsupported, "metadata is only ever read, and read whole"))
}

#[typetag::serde]
impl StorageFactory for ReadOnly {
    fn build(&self, _: &StorageConfig) -> Result<Arc<dyn Storage>> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
#[typetag::serde]
impl Storage for ReadOnly {
    async fn read(&self, path: &str) -> Result<Bytes> {
        let Some(places) = &self.places else { return refused() };
        let failed = |own| Error::new(ErrorKind::Unexpected, "a read failed").with_source(own);
        let file = places.read_whole(path).await.map_err(failed)?;
        (self.extents.check(path, &file))
            .and_then(|()| self.form.manifest(file))
            .map_err(|cause| Error::new(ErrorKind::DataInvalid, format!("{path}: {cause}")))
    }

    fn new_input(&self, path: &str) -> Result<InputFile> {
        Ok(InputFile::new(Arc::new(self.clone()), path.to_owned()))
    }

    async fn exists(&self, _: &str) -> Result<bool> {
        refused()
    }

    async fn metadata(&self, _: &str) -> Result<FileMetadata> {
        refused()
    }

    async fn reader(&self, _: &str) -> Result<Box<dyn FileRead>> {
        refused()
    }

    async fn write(&self, _: &str, _: Bytes) -> Result<()> {
        refused()
    }

    async fn writer(&self, _: &str) -> Result<Box<dyn FileWrite>> {
        refused()
    }

    async fn delete(&self, _: &str) -> Result<()> {
        refused()
    }

    async fn delete_prefix(&self, _: &str) -> Result<()> {
        refused()
    }

    async fn delete_stream(&self, _: BoxStream<'static, String>) -> Result<()> {
        refused()
    }

    fn new_output(&self, _: &str) -> Result<OutputFile> {
        refused()
    }
}

impl std::fmt::Debug for ReadOnly {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ReadOnly")
    }
}
