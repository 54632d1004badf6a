//! Which of a table's row policies apply to one use of it.

use pivotwell_catalog::{Condition, Directory, PolicyRows, Principal, Privilege, RelationEntry};
use pivotwell_dialect::{
    PolicyCondition, PolicySource, RowCheck, RowFilter, RowUse, outdated_policy,
};
use pivotwell_protocol::Result;

/// `None` if `who` gets all rows.
pub fn row_filter(
    directory: &Directory,
    who: &Principal,
    table: &RelationEntry,
    row_use: RowUse,
) -> Result<Option<RowFilter>> {
    use {PolicyRows::*, Privilege::*};
    let is_bound = table.has_policies_for(who);
    let wanted: &[_] = match row_use {
        // Its query has one column, even if the policies have just been switched off.
        RowUse::Verdict(_) if !is_bound => &[],
        _ if !is_bound => return Ok(None),
        RowUse::Proposed => return Ok(None),
        RowUse::Select => &[(Select, Existing)],
        RowUse::Update => &[(Select, Existing), (Update, Existing)],
        RowUse::Delete => &[(Select, Existing), (Delete, Existing)],
        RowUse::Verdict(RowCheck::Inserted) => &[(Insert, New)],
        RowUse::Verdict(RowCheck::Updated) => &[(Update, New)],
        RowUse::Verdict(RowCheck::ToUpdate) => &[(Update, Existing)],
        RowUse::Verdict(RowCheck::ToDelete) => &[(Delete, Existing)],
        RowUse::Verdict(RowCheck::InsertedIsVisible | RowCheck::UpdatedIsVisible) => {
            &[(Select, Existing)]
        }
    };
    let mut filter = RowFilter::new();
    for any in wanted.iter().flat_map(|&(command, rows)| table.conditions(who, command, rows)) {
        let any = any.into_iter().map(|it| with_sources(it, directory)).collect::<Result<_>>()?;
        if !filter.contains(&any) {
            filter.push(any);
        }
    }
    Ok(Some(filter))
}

fn with_sources(condition: &Condition, directory: &Directory) -> Result<PolicyCondition> {
    let Condition { text, columns, sources } = condition.clone();
    let sources = sources.into_iter().map(|source| {
        let now =
            directory.source_of_condition(&source).ok_or_else(|| outdated_policy("a table"))?;
        Ok(PolicySource {
            written: (source.written.schema, source.written.name),
            full_name: directory.name_of(now).to_string(),
            columns: source.columns,
        })
    });
    let (sql, words, alias, origin) = (text.sql, text.words, text.alias, text.origin);
    Ok(PolicyCondition {
        sql,
        words,
        alias,
        origin,
        columns,
        sources: sources.collect::<Result<_>>()?,
    })
}
