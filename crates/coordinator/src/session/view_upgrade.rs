//! Brings the views of earlier versions up to date, when a coordinator starts and after a recovery.
//!
//! Those versions did not record which columns a view's tables had, and held a view to the names that
//! they gave its columns. Some expressions are named otherwise by now. So such a view is held to
//! the columns that its tables have at the upgrade, and to its own columns by position.
//!
//! Later versions still named a few items otherwise, and nested the joins after a natural one. Their
//! views get PostgreSQL's rows, under the names and with the types that they had.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::TableReference;
use datafusion::datasource::empty::EmptyTable;
use datafusion::sql::sqlparser::ast::{Query, SelectItem, SetExpr, TableFactor};
use itertools::Itertools;
use pivotwell_catalog::{Catalog, QualifiedName, Reads, RelationKind, View};
use pivotwell_dialect::{self as dialect, quote_identifier};
use pivotwell_formats::scan::Rules;
use pivotwell_protocol::{Error, Result};

use super::Statement;
use super::resolver::is_built_in;
use super::views::columns_of;

/// Begins the stored query of a view that is written for this version's names and groupings.
pub(super) const UP_TO_DATE: &str = "/* dialect 2 */ ";

/// A recovery, by any coordinator and however its statement ends, may bring back views as an earlier
/// version stored them. No statement reads them before they are upgraded.
#[derive(Default)]
pub(super) struct ViewUpgrades {
    /// How often the catalog had been recovered before the last upgrade.
    recoveries: AtomicU64,
    one_at_a_time: tokio::sync::Mutex<()>,
}

impl ViewUpgrades {
    pub fn is_due(&self, catalog: &Catalog) -> bool {
        self.recoveries.load(SeqCst) != catalog.recoveries()
    }

    pub async fn make(&self, catalog: &Catalog) -> Result<()> {
        let _turn = self.one_at_a_time.lock().await;
        if self.is_due(catalog) {
            let recoveries = catalog.recoveries();
            upgrade_views(catalog).await?;
            catalog.refresh()?;
            self.recoveries.store(recoveries, SeqCst);
        }
        Ok(())
    }
}

pub async fn upgrade_views(catalog: &Catalog) -> Result<()> {
    let (directory, views) = (catalog.directory()?, catalog.views()?);
    // Only administrators had views then.
    for entry in directory.relations().filter(|it| directory.principal_of(it.owner).is_admin) {
        let RelationKind::View(links) = &entry.kind else { continue };
        let Some(view) = views.get(&links.body).filter(|_| links.records_no_schemas()) else {
            continue;
        };
        if view.check_readable().is_err() {
            continue;
        }
        let schema_of = |name: &String| {
            let relation = directory.referenced(links, &in_public(name).to_string())?;
            match &relation.kind {
                RelationKind::View(inner) => views.get(&inner.body).map(|view| view.schema.clone()),
                _ => catalog
                    .table(&directory.name_of(relation).to_string())
                    .map(|it| Rules::left_out(&it.definition.schema)),
            }
        };
        let relations_of = |sql: &str| {
            let names = dialect::relations_of_view(sql).unwrap_or_default().into_iter().unique();
            Vec::from_iter(names.filter_map(|it| Some((schema_of(&it)?, it))))
        };
        let named = |sql: &str| {
            Vec::from_iter(
                dialect::relations_of_view(sql)
                    .unwrap_or_default()
                    .iter()
                    .filter(|it| !is_built_in(None, it))
                    .map(|it| in_public(it)),
            )
        };
        let is_bound = || named(&view.query).iter().all(|it| links.has_reference_to(it));
        let is_held_by_name = is_held_by_names_of_then(view);
        let is_first_upgrade = is_held_by_name || view.reads.is_empty();
        let is_read_otherwise = !view.query.starts_with(UP_TO_DATE);
        if !is_first_upgrade && !is_bound() {
            catalog.record_reads(&directory.name_of(entry), view, view, &named(&view.query))?;
        }
        if !(is_first_upgrade || is_read_otherwise) {
            continue;
        }
        let written = relations_of(&view.query);
        let is_in_catalog = |name: &str| {
            schema_of(&name.into()).is_some()
                || written.iter().any(|it| it.0.index_of(name).is_ok())
        };
        let names = dialect::relations_of_view(&view.query).unwrap_or_default();
        let lacks_a_relation = names
            .iter()
            .any(|it| schema_of(it).is_none() && schema_of(&it.to_lowercase()).is_some());
        let lowered = |sql: &String| match is_first_upgrade
            && (is_of_earlier_version(view) || lacks_a_relation)
        {
            true => dialect::with_names_lowered(sql, is_in_catalog),
            false => sql.clone(),
        };
        let (definition, mut query) = (lowered(&view.definition), lowered(&view.query));
        let relations = relations_of(&query);
        let reads: Reads = match view.reads.is_empty() {
            true => relations
                .iter()
                .map(|(schema, name)| (in_public(name).to_string(), columns_of(schema)))
                .collect(),
            false => view.reads.clone(),
        };
        let held = match is_held_by_name {
            true => held_by_position(view, &definition, relations.clone(), &reads).await,
            false => None,
        };
        let is_matched = held.is_some();
        query = held.unwrap_or(query);
        let mut respelled = with_names_and_types_kept(&query, &reads).filter(|_| is_read_otherwise);
        if is_read_otherwise && !is_matched {
            let sql = respelled.as_ref().unwrap_or(&query);
            respelled = held_past_natural_joins(view, sql, relations, &reads).await.or(respelled);
        }
        query = respelled.map_or(query, |sql| format!("{UP_TO_DATE}{sql}"));
        if reads != view.reads || query != view.query {
            let (named, upgraded) = (named(&query), View { query, reads, ..View::clone(view) });
            catalog.record_reads(&directory.name_of(entry), view, &upgraded, &named)?;
        }
    }
    Ok(())
}

fn parse(sql: &str) -> Option<Box<Query>> {
    Statement::parse_all(sql).ok()?.pop()?.query().ok()
}

/// `None` if it needs no change.
fn with_names_and_types_kept(sql: &str, reads: &Reads) -> Option<String> {
    let is_public =
        |name: &str| reads.contains_key(&in_public(name).to_string()) && !is_built_in(None, name);
    let written = parse(sql)?;
    let mut kept = written.clone();
    dialect::keep_names_and_types(&mut kept, &is_public);
    (kept != written).then(|| kept.to_string())
}

/// A `*` over a natural join and later ones has its columns in another order now, and may have one twice
/// that was merged. Each of the view's names goes to the first column that is called as its own was.
/// `None` if nothing has moved.
async fn held_past_natural_joins(
    view: &View,
    sql: &str,
    relations: Vec<(SchemaRef, String)>,
    reads: &Reads,
) -> Option<String> {
    let from = parse(sql)?.body.as_select()?.from.first()?.relation.clone();
    let TableFactor::Derived { subquery, alias: Some(alias), .. } = from else { return None };
    let mut nested = subquery.clone();
    dialect::nest_after_natural_joins(&mut nested);
    if nested == subquery {
        return None;
    }
    let then = names_of(nested.to_string(), relations.clone(), reads).await?;
    let now = names_of(subquery.to_string(), relations, reads).await.filter(|now| *now != then)?;
    let mut given = vec![None; now.len()];
    for (was_at, name) in then.iter().enumerate() {
        let at = (0..now.len()).find(|&at| now[at] == *name && given[at].is_none())?;
        let listed = alias.columns.get(was_at).map(|it| dialect::folded(&it.name));
        given[at] = listed.or_else(|| Some(name.clone()));
    }
    Some(held_to(view, &subquery.to_string(), &all_named(given)))
}

/// The view's own columns, from among those of `definition` under these `names`.
fn held_to(view: &View, definition: &str, names: &[String]) -> String {
    let own = view.schema.fields().iter().map(|it| quote_identifier(it.name())).join(", ");
    let names = names.iter().map(|name| quote_identifier(name)).join(", ");
    format!("SELECT {own} FROM ({definition}) AS __view ({names})")
}

fn all_named(given: Vec<Option<String>>) -> Vec<String> {
    let named = |(at, name): (usize, Option<_>)| name.unwrap_or_else(|| format!("__added {at}"));
    given.into_iter().enumerate().map(named).collect()
}

fn in_public(name: &str) -> QualifiedName {
    QualifiedName::new(dialect::SCHEMA, name)
}

/// Only those do not say in which time zone they were written.
fn is_of_earlier_version(view: &View) -> bool {
    !view.schema.metadata().contains_key(dialect::WRITTEN_IN)
}

fn is_held_by_names_of_then(view: &View) -> bool {
    is_of_earlier_version(view)
        && view.query.ends_with(&format!(" FROM ({}) AS __view", view.definition))
}

/// `None` if it is not certain which column is which.
async fn held_by_position(
    view: &View,
    definition: &str,
    relations: Vec<(SchemaRef, String)>,
    reads: &Reads,
) -> Option<String> {
    let own = Vec::from_iter(view.schema.fields().iter().map(|it| it.name().clone()));
    let query = parse(definition)?;
    let names = match listed_columns(&query.body) {
        Some((before, after)) if !dialect::relations_of_view(definition).ok()?.is_empty() => {
            let now = names_of(definition.to_owned(), relations, reads).await?;
            let may_be_added = |at: usize| {
                (before..now.len().saturating_sub(after)).contains(&at)
                    && reads.values().flatten().any(|(column, _)| *column == now[at])
            };
            matched(&own, &now, may_be_added)?
        }
        _ => own.clone(),
    };
    Some(held_to(view, definition, &names))
}

/// How many columns it lists before its first `*`, and after its last. `None` if it has no `*`.
fn listed_columns(body: &SetExpr) -> Option<(usize, usize)> {
    let is_star = |it: &SelectItem| {
        !matches!(it, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
    };
    match body {
        SetExpr::Select(select) if !select.projection.is_empty() => {
            let items = || select.projection.iter();
            items().position(is_star).zip(items().rev().position(is_star))
        }
        SetExpr::Query(query) => listed_columns(&query.body),
        SetExpr::SetOperation { left, .. } => listed_columns(left),
        _ => Some((0, 0)),
    }
}

/// [`names_now`] in a task of its own, so that a panic costs one view its upgrade and not the start.
async fn names_of(
    definition: String,
    relations: Vec<(SchemaRef, String)>,
    reads: &Reads,
) -> Option<Vec<String>> {
    tokio::spawn(names_now(definition, relations, reads.clone())).await.ok()?.ok()
}

/// What this version calls the columns of `definition`, over the columns that it `reads`.
async fn names_now(
    definition: String,
    relations: Vec<(SchemaRef, String)>,
    reads: Reads,
) -> Result<Vec<String>> {
    let state = dialect::session_state();
    for (schema, name) in relations {
        let read = reads.get(&in_public(&name).to_string()).into_iter().flatten();
        let fields = read.map(|(column, _)| schema.field_with_name(column).cloned());
        let fields: Vec<_> = fields.try_collect().map_err(Error::internal)?;
        let empty = Arc::new(EmptyTable::new(Arc::new(Schema::new(fields))));
        let public =
            state.schema_for_ref(TableReference::bare(&*name)).map_err(dialect::to_error)?;
        public.register_table(name, empty).map_err(dialect::to_error)?;
    }
    let statement =
        dialect::parse_unlocated(&definition)?.pop().ok_or_else(|| Error::internal("no query"))?;
    Ok(dialect::column_names(&dialect::plan(&state, statement).await?))
}

/// The name of `then` for each of the columns of `now`. Names that remain keep their columns. The
/// others go, in order, to the columns that are computed. A column that `may_be_added` to a table
/// since, and that the view did not have, gets none.
fn matched(
    then: &[String],
    now: &[String],
    may_be_added: impl Fn(usize) -> bool,
) -> Option<Vec<String>> {
    let mut given = vec![None; now.len()];
    let mut renamed = Vec::new();
    for (was_at, name) in then.iter().enumerate() {
        match now.iter().positions(|it| it == name).collect::<Vec<_>>()[..] {
            [] => renamed.push(name),
            [at] => given[at] = Some(name.clone()),
            // A computed column has come to share the name.
            ref several if then.len() == now.len() && several.contains(&was_at) => {
                given[was_at] = Some(name.clone());
            }
            _ => return None,
        }
    }
    let is_computed =
        |at: &usize| given[*at].is_none() && (then.contains(&now[*at]) || !may_be_added(*at));
    let computed = Vec::from_iter((0..now.len()).filter(is_computed));
    if computed.len() != renamed.len() {
        return None;
    }
    computed.into_iter().zip(renamed).for_each(|(at, name)| given[at] = Some(name.clone()));
    Some(all_named(given))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_goes_to_no_column_that_may_be_another() {
        let words = |text: &str| Vec::from_iter(text.split(' ').map(String::from));
        for (then, now, expected) in [
            ("a b old", "a b New", Some("a,b,old")),
            ("one a two", "One a b Two", Some("one,a,__added 2,two")),
            ("a b old", "b a New", Some("b,a,old")),
            ("a bpchar", "a a", Some("a,bpchar")),
            ("a lost", "a b", None),
            ("a lost old", "a New", None),
            ("a bpchar", "a b a", None),
        ] {
            let now = words(now);
            let found = matched(&words(then), &now, |at| ["a", "b"].contains(&&*now[at]));
            assert_eq!(found.map(|it| it.join(",")).as_deref(), expected, "{then} as {now:?}");
        }
    }
}
