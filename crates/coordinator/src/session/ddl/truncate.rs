//! `TRUNCATE`. The table gets new, empty contents, so a running query still reads the old ones.

use itertools::Itertools;
use pivotwell_catalog::{Change, Refill, WrittenName};
use pivotwell_protocol::Result;
use pivotwell_sql::tables::grown;

use super::{Context, Notice, ObjectKind, Words};

pub fn parse(words: &mut Words) -> Result<Option<Vec<WrittenName>>> {
    if !words.take("TRUNCATE") {
        return Ok(None);
    }
    words.form = "TRUNCATE [TABLE] name [, …].";
    words.take("TABLE");
    let tables = words.list(|words| {
        words.take("ONLY");
        words.relation()
    })?;
    // These are about sequences and enforced foreign keys, of which there are none.
    let _ = words.take("RESTART IDENTITY") || words.take("CONTINUE IDENTITY");
    let _ = words.take("CASCADE") || words.take("RESTRICT");
    Ok(Some(tables))
}

pub fn run(tables: &[WrittenName], context: &Context) -> Result<Notice> {
    let (directory, catalog, reason) =
        (context.directory(), context.tables.catalog(), Refill::Truncate);
    let found: Vec<_> = tables.iter().map(|it| directory.find(&context.who, it)).try_collect()?;
    for relation in found.into_iter().unique_by(|it| it.id.0) {
        ObjectKind::Table.check(relation)?;
        directory.authorize(&context.who, relation, reason.need())?;
        let (table, layout) = context.stored_table(relation)?;
        let (definition, schema) = (table.definition.clone(), table.definition.schema.clone());
        let change =
            Change::Refill { old: table.version(), definition, layout, reason, changes: vec![] };
        catalog.write(
            change,
            Vec::new(),
            move |none| grown(none, &schema, &[], Default::default()),
            Default::default(),
        )?;
    }
    Ok(None)
}
