//! `UNDROP TABLE`. The table gets its own files back, so nothing is copied.

use pivotwell_catalog::WrittenName;
use pivotwell_protocol::Result;

use super::{Context, Notice, Words};

pub fn parse(words: &mut Words) -> Result<Option<WrittenName>> {
    if !words.take("UNDROP") {
        return Ok(None);
    }
    words.form = "UNDROP TABLE name.";
    words.expect("TABLE")?;
    words.relation().map(Some)
}

pub fn run(table: &WrittenName, context: &Context) -> Result<Notice> {
    context.tables.catalog().undrop_table(&context.who, table).map(|()| None)
}
