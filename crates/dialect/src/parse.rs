//! Text to statements.

use datafusion::sql::parser::{DFParserBuilder, Statement};
use pivotwell_protocol::Result;

use crate::to_error;

/// Parses any number of statements, separated by semicolons.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    let parsed = DFParserBuilder::new(sql).build().and_then(|mut parser| parser.parse_statements());
    Ok(parsed.map_err(to_error)?.into())
}
