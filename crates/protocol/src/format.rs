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
}

impl Default for Format {
    fn default() -> Self {
        Self::Parquet { partitions: Vec::new() }
    }
}

/// PostgreSQL's options of the same names, and what was learned when the table was made.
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
}

impl Default for Csv {
    fn default() -> Self {
        let (header, null, names, is_inferred, quotes_whole_fields) = Default::default();
        let (delimiter, quote, escape) = (b',', b'"', b'"');
        Self { header, delimiter, quote, escape, null, names, is_inferred, quotes_whole_fields }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Iceberg {
    /// Its namespace and its name, with dots between.
    pub table: String,
    pub warehouse: Option<String>,
    /// With none, each query reads the one that is current when it starts.
    pub snapshot: Option<i64>,
}
