//! What a reader needs of the actions in a Delta log.

use std::collections::BTreeMap;

use pivotwell_protocol::{Error, Result};
use serde::{Deserialize, Deserializer};

const NEWEST_READER: u32 = 3;
const COLUMN_MAPPING: &str = "columnMapping";
/// Those of `variant` ask nothing of a table that has no such column. One that has is refused for it.
const KNOWN_FEATURES: [&str; 11] = [
    COLUMN_MAPPING,
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantShredding-preview",
    "variantType",
    "variantType-preview",
];

/// At most one part is set. Other kinds of action change no row.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Action {
    pub add: Option<Add>,
    pub remove: Option<Remove>,
    pub meta_data: Option<Metadata>,
    pub protocol: Option<Protocol>,
    /// A file with more of a checkpoint's actions.
    pub sidecar: Option<Sidecar>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Add {
    pub path: String,
    /// By the columns' names in the files.
    #[serde(default)]
    pub partition_values: BTreeMap<String, Option<String>>,
    pub size: u64,
    #[serde(default)]
    pub modification_time: i64,
    #[serde(default, rename = "stats", deserialize_with = "rows_in_statistics")]
    pub rows: Option<u64>,
    pub deletion_vector: Option<Vector>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Remove {
    pub path: String,
    pub deletion_vector: Option<Vector>,
}

#[derive(Deserialize)]
pub struct Sidecar {
    pub path: String,
}

#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "camelCase")]
pub struct Vector {
    pub storage_type: String,
    pub path_or_inline_dv: String,
    pub offset: Option<usize>,
    pub cardinality: u64,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Metadata {
    pub id: String,
    pub format: FileFormat,
    pub schema_string: String,
    #[serde(default)]
    pub partition_columns: Vec<String>,
    #[serde(default)]
    pub configuration: BTreeMap<String, Option<String>>,
}

#[derive(Clone, Deserialize)]
pub struct FileFormat {
    pub provider: String,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Protocol {
    min_reader_version: u32,
    reader_features: Option<Vec<String>>,
}

impl Protocol {
    pub fn check(&self) -> Result<()> {
        let mut features = self.reader_features.iter().flatten();
        match features.find(|it| !KNOWN_FEATURES.contains(&it.as_str())) {
            Some(other) => Err(Error::unsupported(format!("the Delta feature {other}"))),
            None if self.min_reader_version <= NEWEST_READER => Ok(()),
            None => Err(Error::unsupported(format!("Delta's reader {}", self.min_reader_version))),
        }
    }

    pub fn maps_columns(&self) -> bool {
        let mut features = self.reader_features.iter().flatten();
        self.min_reader_version == 2 || features.any(|it| it == COLUMN_MAPPING)
    }
}

/// The count is only an estimate here, so statistics that cannot be read are no error.
fn rows_in_statistics<'a, D: Deserializer<'a>>(from: D) -> Result<Option<u64>, D::Error> {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Statistics {
        num_records: u64,
    }
    let read = |text: String| serde_json::from_str::<Statistics>(&text).ok();
    Ok(Option::deserialize(from)?.and_then(read).map(|it| it.num_records))
}
