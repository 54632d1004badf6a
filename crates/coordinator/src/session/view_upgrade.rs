//! Brings the views of earlier versions up to date, when a coordinator starts.
//!
//! Those versions did not record which columns a view's tables had, and held a view to the names that
//! they gave its columns. Some expressions are named otherwise by now. So such a view is held to
//! the columns that its tables have at the upgrade, and to its own columns by position.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::TableReference;
use datafusion::datasource::empty::EmptyTable;
use datafusion::sql::sqlparser::ast::{SelectItem, SetExpr};
use itertools::Itertools;
use pivotwell_catalog::{Catalog, QualifiedName, Reads, RelationKind, View};
use pivotwell_dialect::{self as dialect, quote_identifier};
use pivotwell_formats::scan::Rules;
use pivotwell_protocol::{Error, Result};

use super::Statement;
use super::resolver::is_built_in;
use super::views::columns_of;

pub async fn upgrade_views(catalog: &Catalog) -> Result<()> {
    let (directory, views) = (catalog.directory()?, catalog.views()?);
    // Only administrators had views then.
    for entry in directory.relations().filter(|it| directory.principal_of(it.owner).is_admin) {
        let RelationKind::View(links) = &entry.kind else { continue };
        let Some(view) = views.get(&links.body).filter(|_| links.records_no_schemas()) else {
            continue;
        };
        let schema_of = |name: &String| {
            let relation = directory.referenced(links, &in_public(name).to_string())?;
            match &relation.kind {
                RelationKind::View(inner) => views.get(&inner.body).map(|view| view.schema.clone()),
                _ => catalog
                    .table(&directory.name_of(relation).to_string())
                    .map(|it| Rules::left_out(&it.definition.schema)),
            }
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
        if !(is_held_by_name || view.reads.is_empty()) {
            if !is_bound() {
                catalog.record_reads(&directory.name_of(entry), view, view, &named(&view.query))?;
            }
            continue;
        }
        let relations_of = |sql: &str| {
            let names = dialect::relations_of_view(sql).unwrap_or_default().into_iter().unique();
            Vec::from_iter(names.filter_map(|it| Some((schema_of(&it)?, it))))
        };
        let written = relations_of(&view.query);
        let is_in_catalog = |name: &str| {
            schema_of(&name.into()).is_some()
                || written.iter().any(|it| it.0.index_of(name).is_ok())
        };
        let names = dialect::relations_of_view(&view.query).unwrap_or_default();
        let lacks_a_relation = names.iter().any(|it| schema_of(it).is_none());
        let lowered = |sql: &String| match is_of_earlier_version(view) || lacks_a_relation {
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
        if is_held_by_name {
            query = held_by_position(view, &definition, relations, &reads).await.unwrap_or(query);
        }
        if reads != view.reads || query != view.query {
            let (named, upgraded) = (named(&query), View { query, reads, ..view.clone() });
            catalog.record_reads(&directory.name_of(entry), view, &upgraded, &named)?;
        }
    }
    Ok(())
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
    let query = Statement::parse_all(definition).ok()?.pop()?.query().ok()?;
    let names = match listed_columns(&query.body) {
        Some((before, after)) if !dialect::relations_of_view(definition).ok()?.is_empty() => {
            // In a task of its own, so that a panic costs one view its upgrade and not the start.
            let planning = tokio::spawn(names_now(definition.to_owned(), relations, reads.clone()));
            let now = planning.await.ok()?.ok()?;
            let may_be_added = |at: usize| {
                (before..now.len().saturating_sub(after)).contains(&at)
                    && reads.values().flatten().any(|(column, _)| *column == now[at])
            };
            matched(&own, &now, may_be_added)?
        }
        _ => own.clone(),
    };
    let list = |names: &[String]| names.iter().map(|name| quote_identifier(name)).join(", ");
    Some(format!("SELECT {} FROM ({definition}) AS __view ({})", list(&own), list(&names)))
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
        dialect::parse(&definition)?.pop().ok_or_else(|| Error::internal("no query"))?;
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
    let named = |(at, name): (usize, Option<_>)| name.unwrap_or_else(|| format!("__added {at}"));
    Some(given.into_iter().enumerate().map(named).collect())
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
