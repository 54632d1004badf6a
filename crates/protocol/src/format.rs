//! How a table's rows lie in its files.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Format {
    /// The values of the `partitions` columns are in the names of folders, as in `year=2026`.
    Parquet {
        partitions: Vec<String>,
    },
    Csv(Csv),
    /// The table's location is that of its REST catalog.
    Iceberg(Iceberg),
    /// With no `version`, each query reads the one that is newest when it starts.
    Delta {
        version: Option<u64>,
    },
}

impl Default for Format {
    fn default() -> Self {
        Self::Parquet { partitions: Vec::new() }
    }
}

/// PostgreSQL's options of the same names, and what was learned when the table was made.
///
/// The catalog reads an older record as if it went on with zeros. So a new field goes last, and zero must mean
/// what held before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Csv {
    pub header: bool,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    /// A field with this text is NULL, unless it is quoted.
    pub null: String,
    /// What the files' headers call each column. With none, columns are found by position.
    pub names: Vec<String>,
    /// Whether the columns' types were inferred. A value that one would change is then an error.
    pub is_inferred: bool,
    /// Whether quotes must enclose a whole field. To `COPY` they may stand anywhere, as in PostgreSQL.
    pub quotes_whole_fields: bool,
    /// The standard name of the text's encoding, or nothing for UTF-8.
    pub encoding: String,
    /// `FORMAT text`: a backslash escapes, and nothing is quoted.
    pub is_text_format: bool,
    /// `HEADER MATCH`: the header must name the columns in their order.
    pub header_must_match: bool,
    /// Whether `01/02/2026` is in February.
    pub day_first: bool,
    /// The time zone of an instant that is written without one, or nothing for UTC.
    pub time_zone: String,
    /// Set if each line is an object of JSON. Nothing is then quoted, or a header.
    pub json: Option<JsonLines>,
    /// Only a load sets it.
    pub bad_rows: BadRows,
    /// What the names of its first files had in common, such as `.dat`. An empty file of such a name is no mark.
    pub name_shapes: Vec<String>,
}

/// What a scan does with a record that does not fit its columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum BadRows {
    #[default]
    Fail,
    Skip,
    /// It yields only those records, in columns that follow the table's.
    Report,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JsonLines {
    /// Otherwise a key that is no column is an error.
    pub ignores_other_keys: bool,
}

impl Default for Csv {
    fn default() -> Self {
        Self {
            header: false,
            delimiter: b',',
            quote: b'"',
            escape: b'"',
            null: String::new(),
            names: Vec::new(),
            is_inferred: false,
            quotes_whole_fields: false,
            encoding: String::new(),
            is_text_format: false,
            header_must_match: false,
            day_first: false,
            time_zone: String::new(),
            json: None,
            bad_rows: BadRows::Fail,
            name_shapes: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Iceberg {
    /// Its namespace and its name, with dots between.
    pub table: String,
    pub warehouse: Option<String>,
    /// With none, each query reads the one that is current when it starts.
    pub snapshot: Option<i64>,
    /// An earlier version's record ends before it, and decodes as the first variant.
    pub identity: IcebergIdentity,
}

/// Which of its catalog's tables the grants and policies of an Iceberg table are for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IcebergIdentity {
    /// Whichever has the name, as in `CREATE EXTERNAL TABLE`.
    ByName,
    /// The first that can be read under the name.
    Unseen,
    Uuid(String),
    /// None, since the table of this UUID has been found under another name.
    Moved(String),
}

impl IcebergIdentity {
    pub fn is_seen(&self) -> bool {
        matches!(self, Self::Uuid(_) | Self::Moved(_))
    }
}
