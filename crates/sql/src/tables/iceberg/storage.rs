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
use iceberg::spec::{
    DataFile, Datum, FieldSummary, Manifest, ManifestList, NestedFieldRef, TableMetadata,
};
use iceberg::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::extents::Extents;
use super::normal_form::{Bounds, NormalForm, Outcome, manifest_list};
use crate::tables::access::Places;
use crate::tables::reserve::Reserve;

const LARGEST_FILE: pivotwell_protocol::Bytes = pivotwell_protocol::Bytes::mib(256);

/// The crate wants it serializable, for engines that send it to their workers. Ours never does.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadOnly {
    #[serde(skip)]
    places: Option<Arc<Places>>,
    #[serde(skip)]
    form: Arc<NormalForm>,
    #[serde(skip)]
    extents: Arc<Extents>,
    #[serde(skip)]
    reserve: Reserve,
}

impl ReadOnly {
    pub fn new(
        places: &Arc<Places>,
        form: Arc<NormalForm>,
        extents: Arc<Extents>,
        reserve: Reserve,
    ) -> Self {
        Self { places: Some(places.clone()), form, extents, reserve }
    }
}

/// The error of a read, from any link of a chain of the crate's errors. Its cache shares them.
pub fn own_error(link: &(dyn std::error::Error + 'static)) -> Option<pivotwell_protocol::Error> {
    link.downcast_ref::<pivotwell_protocol::Error>().cloned()
}

/// The crate decodes on threads of its own, where nothing bounds it. So each file is decoded once
/// before, and this also gives what the crate will keep of it.
fn restate(form: &NormalForm, file: Bytes) -> Outcome<(Bytes, Option<Manifest>)> {
    let Some(restated) = form.manifest(&file, Bounds::Kept)? else {
        apache_avro::Reader::new(&file[..])?.collect::<apache_avro::AvroResult<Vec<_>>>()?;
        return Ok((manifest_list(&file)?, None));
    };
    let manifest = Manifest::parse_avro(&restated)?;
    let restated = match manifest.entries().iter().any(|it| has_absurd_bounds(it.data_file())) {
        true => form.manifest(&file, Bounds::Dropped)?.unwrap_or(restated),
        false => restated,
    };
    Ok((restated, Some(manifest)))
}

/// Writers copy them from footers, [false ones](pivotwell_formats::footer) too.
fn has_absurd_bounds(file: &DataFile) -> bool {
    let mut least = file.lower_bounds().iter();
    least.any(|(id, least)| file.upper_bounds().get(id).is_some_and(|most| least > most))
}

/// Whether the least of some manifest's partition values is said to be above the most.
pub fn has_absurd_partitions(list: &ManifestList, table: &TableMetadata) -> bool {
    let is_inverted = |(bounds, field): (&FieldSummary, &NestedFieldRef)| {
        let [least, most] = [&bounds.lower_bound, &bounds.upper_bound].map(|bytes| {
            Datum::try_from_bytes(bytes.as_ref()?, field.field_type.as_primitive_type()?.clone())
                .ok()
        });
        least.zip(most).is_some_and(|(least, most)| least > most)
    };
    list.entries().iter().any(|manifest| {
        let spec = table.partition_spec_by_id(manifest.partition_spec_id);
        let types = spec.and_then(|it| it.partition_type(table.current_schema()).ok());
        types.is_some_and(|it| {
            manifest.partitions.iter().flatten().zip(it.fields()).any(is_inverted)
        })
    })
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
        let file = places.read_whole(path, LARGEST_FILE).await.map_err(failed)?;
        let (form, extents, location) = (self.form.clone(), self.extents.clone(), path.to_owned());
        let restated = self.reserve.decode(path, file.len(), move || {
            extents.check(&location, &file).and_then(|()| restate(&form, file))
        });
        let restated = restated.await.map_err(failed)?.map(|(file, _decoded)| file);
        restated.map_err(|cause| Error::new(ErrorKind::DataInvalid, format!("{path}: {cause}")))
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
