//! `ALTER TABLE … CLUSTER BY`. It only notes the columns. The table is sorted in the background.

use itertools::Itertools;
use pivotwell_catalog::{Need, WrittenName};
use pivotwell_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Context, Notice, ObjectKind, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterBy {
    pub table: WrittenName,
    if_exists: bool,
    columns: Vec<String>,
}

pub fn parse(words: &mut Words) -> Result<Option<ClusterBy>> {
    if !words.take("ALTER TABLE") {
        return Ok(None);
    }
    words.form = "ALTER TABLE name CLUSTER BY {(column, …) | NONE}.";
    let if_exists = words.take("IF EXISTS");
    let Some(table) = words.relation().ok().filter(|_| words.take("CLUSTER BY")) else {
        return Ok(None);
    };
    let columns = if words.take("NONE") { Vec::new() } else { words.bracketed(Words::name)? };
    Ok(Some(ClusterBy { table, if_exists, columns }))
}

impl ClusterBy {
    pub(super) fn run(self, context: &Context) -> Result<Notice> {
        let Some(relation) = context.find(&self.table, self.if_exists)? else { return Ok(None) };
        ObjectKind::check_table_or_materialized(relation)?;
        context.directory().authorize(&context.who, relation, Need::Ownership)?;
        let (table, _) = context.stored_table(relation)?;
        if let Some(twice) = self.columns.iter().duplicates().next() {
            return Err(Error::duplicate_column(twice));
        }
        let columns = self.columns.iter().map(|name| {
            let at = context.check_column(&table.definition.full_name(), name)?;
            match table.definition.schema.field(at).data_type().is_nested() {
                true => {
                    Err(Error::unsupported(format!("clustering by the type of column \"{name}\""))
                        .with_hint(
                            "Files have no ranges of arrays, JSON, or a numeric without a scale.",
                        ))
                }
                false => Ok(at),
            }
        });
        let columns = columns.try_collect()?;
        context.tables.catalog().cluster_by(table, columns).map(|()| None)
    }
}
