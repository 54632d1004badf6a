//! Changes a table's row policies. Each condition is planned first, as a view of that table would be.

use pivotwell_calendar::Zone;
use pivotwell_catalog::{
    ConditionText, DirectoryChange, Need, PlannedCondition, PolicyChange, QualifiedName,
};
use pivotwell_dialect::{origin, quote_identifier};
use pivotwell_protocol::{Error, Result, SqlState};

use crate::session::Done;
use crate::session::context::Context;
use crate::session::statement::policy::{PolicyStatement, WrittenCondition};

pub async fn run(context: &Context<'_>, statement: PolicyStatement) -> Result<Done> {
    let PolicyStatement { table, if_exists, mut change, roles, using, check } = statement;
    let tag = String::from(match change {
        PolicyChange::Enable(_) | PolicyChange::Force(_) => "ALTER TABLE",
        PolicyChange::Create { .. } => "CREATE POLICY",
        PolicyChange::Alter { .. } => "ALTER POLICY",
        PolicyChange::Drop { .. } => "DROP POLICY",
    });
    let (catalog, who) =
        (context.tables.catalog().clone(), context.principal(context.actor()).await?);
    let author = who.name.clone();
    let finding = context.off_thread(async move {
        let directory = catalog.directory()?;
        let Some(entry) = directory.find_if(&who, &table, if_exists)? else { return Ok(None) };
        directory.authorize(&who, entry, Need::Ownership)?;
        Ok(Some((directory.name_of(entry), entry.row_security.is_enabled)))
    });
    let Some((table, is_enabled)) = finding.await? else { return Ok(Done::tagged(tag)) };
    let mut notice = None;
    if let PolicyChange::Create { parts, .. } | PolicyChange::Alter { parts, .. } = &mut change {
        parts.roles =
            roles.map(|all| all.into_iter().map(|it| it.0.unwrap_or(author.clone())).collect());
        parts.using = planned(context, &table, using).await?;
        parts.check = planned(context, &table, check).await?;
        let message =
            format!("policies bind nobody until ALTER TABLE {table} ENABLE ROW LEVEL SECURITY");
        notice = (!is_enabled).then(|| Error::new(SqlState::WARNING, message));
    }
    let (catalog, change) =
        (context.tables.catalog().clone(), DirectoryChange::Policies(table, change.into()));
    context.engine.threads.finish(async move { catalog.change_directory([change]) }).await?;
    Ok(Done { notice, ..Done::tagged(tag) })
}

async fn planned(
    context: &Context<'_>,
    table: &QualifiedName,
    condition: Option<WrittenCondition>,
) -> Result<Option<PlannedCondition>> {
    let Some(WrittenCondition { sql, words }) = condition else { return Ok(None) };
    if context.variables.time_zone().day_first && has_a_short_first_field(&sql) {
        let message = "a policy cannot have a date that begins with its day";
        let hint = "Write the year first, as in '2020-01-31'.";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(hint));
    }
    let (name, alias) = (table.to_sql(), table.name.clone());
    let query = format!("SELECT 1 FROM {name} AS {} WHERE ({sql}\n)", quote_identifier(&alias));
    let query = context.parse(&query).await.map_err(Error::unlocated)?.pop();
    let query = query.ok_or_else(|| Error::internal("a condition has no query"))?;
    if query.may_act {
        return Err(Error::unsupported("a function with effects in a policy"));
    }
    let described =
        context.interrupt.guard(context.request(&query, Vec::new()).describe_view()).await;
    let (_, reads, full_names) = described.map_err(Error::unlocated)?;
    // The conditions of one table are planned together, so all have one time zone.
    let origin = origin(&Zone::default(), context.transaction.times);
    Ok(Some(PlannedCondition {
        text: ConditionText { sql, words, alias, origin },
        reads,
        full_names,
    }))
}

/// Whether a text in it begins as `'02/01/2020'` does. Every policy reads such a date month first.
fn has_a_short_first_field(sql: &str) -> bool {
    let is_separator = |it: char| "/-. ".contains(it);
    let is_short = |it: &str| matches!(it.len(), 1 | 2) && it.bytes().all(|it| it.is_ascii_digit());
    sql.split(['\'', '$', '"', '{', ',']).any(|text| {
        matches!(text.trim_start().splitn(3, is_separator).collect::<Vec<_>>()[..], [day, month, year]
            if is_short(day) && is_short(month) && year.starts_with(|it: char| it.is_ascii_digit()))
    })
}
