//! Tells the author of a `CREATE OR REPLACE TABLE` which of the old table's rules the new one lacks.

use arrow::datatypes::Schema;
use itertools::Itertools;
use pivotwell_catalog::{Catalog, Change, Layout};
use pivotwell_dialect::quote_identifier;
use pivotwell_protocol::{Error, Result, SqlState};

/// `None` unless the change replaces a table and drops some of its keys, checks, `NOT NULL`s or defaults.
pub fn notice(change: &Change, catalog: &Catalog) -> Result<Option<Error>> {
    let Change::Create { definition, layout, replace: true, .. } = change else { return Ok(None) };
    let Some((old, Some(old_layout))) = catalog.table_with_layout(&definition.name)? else {
        return Ok(None);
    };
    let kept = rules(&definition.schema, layout);
    let mut dropped = rules(&old.definition.schema, &old_layout);
    dropped.retain(|rule| !kept.contains(rule));
    Ok((!dropped.is_empty()).then(|| {
        let message = format!("replacing \"{}\" drops {}", definition.name, dropped.join(", "));
        Error::new(SqlState::SUCCESSFUL_COMPLETION, message).with_hint(
            "To keep them, list the columns: CREATE OR REPLACE TABLE t (columns) AS query.",
        )
    }))
}

/// In words that are the same for the same rule, wherever its columns stand.
fn rules(schema: &Schema, layout: &Layout) -> Vec<String> {
    let name = |at: usize| quote_identifier(schema.field(at).name()).to_string();
    let keys = layout.constraints.keys.iter().map(|key| key.iter().map(|&at| name(at)).sorted());
    let mut rules = Vec::from_iter(keys.map(|mut names| format!("the key ({})", names.join(", "))));
    for (at, rule) in layout.rules.iter().enumerate() {
        rules.extend(rule.required.then(|| format!("NOT NULL of {}", name(at))));
        rules.extend(rule.default.as_ref().map(|_| format!("the default of {}", name(at))));
    }
    rules.extend(layout.checks.iter().map(|it| format!("CHECK ({})", it.condition)));
    rules
}
