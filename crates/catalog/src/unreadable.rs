//! Rows of tables and views that cannot be decoded.
//!
//! A row is read back before it commits, so only damage or an earlier version leaves one. It is shown
//! as a relation without columns, whose schema has the reason. That can only be dropped or replaced.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use pivotwell_protocol::{Error, Result, SqlState};

use crate::statistics::{decode_schema, encode_schema};
use crate::{TableDefinition, View};

const REASON: &str = "pivotwell.unreadable";
/// The name that the relation had when its row was read. A view does not know its own.
const NAME: &str = "pivotwell.unreadable.name";

impl TableDefinition {
    pub fn check_readable(&self) -> Result<()> {
        check(&self.name, &self.schema)
    }
}

impl View {
    pub fn check_readable(&self) -> Result<()> {
        check(self.schema.metadata().get(NAME).unwrap_or(&self.id), &self.schema)
    }
}

fn check(name: &str, schema: &Schema) -> Result<()> {
    let Some(reason) = schema.metadata().get(REASON) else { return Ok(()) };
    let message = format!("the catalog's record of \"{name}\" cannot be read");
    Err(Error::new(SqlState::DATA_CORRUPTED, message)
        .with_detail(reason.clone())
        .with_hint("Drop it, or replace it."))
}

/// What stands in for the columns of a row that could not be decoded.
pub(crate) fn stand_in(name: &str, cause: &Error) -> SchemaRef {
    tracing::error!(name, %cause, "a row of the catalog cannot be read");
    let metadata = [(REASON.into(), cause.message.clone()), (NAME.into(), name.into())];
    Arc::new(Schema::empty().with_metadata(metadata.into()))
}

/// Encodes the columns of the relation `name`, if they can be decoded again.
pub(crate) fn encode_checked(name: &str, schema: &SchemaRef) -> Result<Vec<u8>> {
    check(name, schema)?;
    let encoded = encode_schema(schema)?;
    decode_schema(&encoded).map(|_| encoded).map_err(|_| {
        let message = format!("the columns of \"{name}\" are nested too deeply, or are too many");
        Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
    })
}
