//! A table whose own metadata lists its files, as one query sees it.

use arrow::datatypes::SchemaRef;
use datafusion::logical_expr::Expr;
use pivotwell_catalog::TableDefinition;
use pivotwell_protocol::{Format, Result};

use super::listing::{Lister, Selection};
use super::{delta, iceberg};

#[derive(Debug)]
pub enum Snapshot {
    Iceberg(iceberg::Snapshot),
    Delta(delta::Snapshot),
}

impl Snapshot {
    /// `None` if the table is all files of a folder.
    pub async fn load(table: &TableDefinition, lister: &Lister) -> Result<Option<Self>> {
        Ok(Some(match table.format {
            Format::Iceberg(_) => Self::Iceberg(iceberg::Snapshot::load(table, lister).await?),
            Format::Delta { .. } => Self::Delta(delta::Snapshot::load(table, lister).await?),
            Format::Parquet { .. } | Format::Csv(_) => return Ok(None),
        }))
    }

    pub fn columns(&self) -> SchemaRef {
        match self {
            Self::Iceberg(it) => it.columns(),
            Self::Delta(it) => it.columns(),
        }
    }

    /// The columns, with what a worker needs to find them in a file.
    pub fn columns_with_ids(&self) -> Result<SchemaRef> {
        match self {
            Self::Iceberg(it) => it.columns_with_ids(),
            Self::Delta(it) => Ok(it.columns_with_ids()),
        }
    }

    pub fn count_files(&self) -> Option<u64> {
        match self {
            Self::Iceberg(it) => it.total("data-files"),
            Self::Delta(it) => Some(it.count_files()),
        }
    }

    pub async fn select(&self, filters: &[Expr], lister: &Lister) -> Result<Selection> {
        match self {
            Self::Iceberg(it) => it.select(filters, lister).await,
            Self::Delta(it) => it.select(filters, lister).await,
        }
    }
}
