//! Serde for Arrow's types, for `#[serde(with = "…")]`. Decoding checks what it reads, and refuses
//! types that are nested too deeply to walk.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use serde::de::Error as _;
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Statistics;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SentSchema(#[serde(with = "schema")] pub SchemaRef);

#[derive(Clone, Debug)]
pub struct SentBatch(pub RecordBatch);

pub mod schema {
    use arrow::ipc::convert::{IpcSchemaEncoder, fb_to_schema};
    use arrow::ipc::root_as_schema;
    use arrow::ipc::writer::DictionaryTracker;

    use super::*;

    pub fn serialize<S: Serializer>(schema: &SchemaRef, to: S) -> Result<S::Ok, S::Error> {
        let mut dictionaries = DictionaryTracker::new(false);
        let mut encoder = IpcSchemaEncoder::new().with_dictionary_tracker(&mut dictionaries);
        to.serialize_bytes(encoder.schema_to_fb(schema).finished_data())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<SchemaRef, D::Error> {
        let encoded = Bytes::deserialize(from)?;
        Ok(fb_to_schema(root_as_schema(&encoded).map_err(D::Error::custom)?).into())
    }
}

impl Serialize for SentBatch {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&crate::statistics::encode_batch(&self.0).map_err(S::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for SentBatch {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let encoded = Bytes::deserialize(from)?;
        crate::statistics::decode_batch(&encoded).map(Self).map_err(D::Error::custom)
    }
}

impl Serialize for Statistics {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.encode().map_err(S::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for Statistics {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::decode(&Bytes::deserialize(from)?).map_err(D::Error::custom)
    }
}
