//! The columns that a view has now.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::TableReference;
use datafusion::datasource::empty::EmptyTable;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_catalog::{Directory, Principal, RelationEntry, RelationKind, RoleId};
use pivotwell_dialect::{self as dialect};
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::tables::remote::{Outline, RemoteTables, ViewOutline};

use super::resolver::Resolver;
use super::script::{parse_one, query_in};

/// As a view records them.
pub fn columns_of(schema: &Schema) -> Vec<(String, String)> {
    schema.fields().iter().map(|it| (it.name().clone(), it.data_type().to_string())).collect()
}

/// By their ids, the tables that are among the `relations` or below them.
pub fn outlines<'a>(
    relations: impl Iterator<Item = &'a RelationEntry>,
    directory: &'a Directory,
    catalog: &RemoteTables,
) -> Result<HashMap<i64, Outline>> {
    let tables = with_all_below(relations.collect(), directory)
        .into_iter()
        .filter(|it| matches!(it.kind, RelationKind::Table(_)));
    let outlines =
        catalog.outlines(tables.map(|it| directory.name_of(it).to_string()).collect())?;
    Ok(outlines.into_iter().map(|it| (it.id, it)).collect())
}

fn with_all_below<'a>(
    mut open: Vec<&'a RelationEntry>,
    directory: &'a Directory,
) -> Vec<&'a RelationEntry> {
    let (mut seen, mut all) = (HashSet::new(), Vec::new());
    while let Some(relation) = open.pop() {
        if seen.insert(relation.id.0) {
            open.extend(relation.references().map(|id| directory.relation_by_id(id)));
            all.push(relation);
        }
    }
    all
}

/// The columns that `view` has now, given the [`outlines`] below it. They are the first ones, which
/// its `body` has, unless a column below it has another type by now. Then it is planned against
/// empty tables, in the session of `user`.
pub async fn current_columns(
    (view, body): (&RelationEntry, &ViewOutline),
    tables: &HashMap<i64, Outline>,
    catalog: &RemoteTables,
    user: &Principal,
) -> Result<SchemaRef> {
    let (directory, views) = (catalog.directory()?, catalog.view_outlines()?);
    let columns_now = |relation: &RelationEntry| match &relation.kind {
        RelationKind::Table(id) => tables.get(id).map(|it| columns_of(&it.schema)),
        RelationKind::View(links) => views.get(&links.body).map(|it| columns_of(&it.schema)),
        RelationKind::Index(_) => None,
    };
    let (mut read, mut has_changed) = (Vec::new(), false);
    for relation in with_all_below(vec![view], &directory) {
        match &relation.kind {
            RelationKind::View(links) => {
                for (name, then) in views.get(&links.body).into_iter().flat_map(|it| &it.reads) {
                    let now =
                        directory.referenced(links, name).and_then(columns_now).unwrap_or_default();
                    has_changed |= then.iter().any(|column| !now.contains(column));
                }
            }
            RelationKind::Table(id) => read.extend(tables.get(id)),
            RelationKind::Index(_) => {}
        }
    }
    let planning = async {
        let state = catalog.state_without_tables()?;
        let public =
            state.schema_for_ref(TableReference::bare(&*view.name)).map_err(dialect::to_error)?;
        for Outline { name, schema, .. } in read {
            let empty = Arc::new(EmptyTable::new(schema.clone()));
            public.register_table(name.clone(), empty).map_err(dialect::to_error)?;
        }
        let sql = format!("SELECT * FROM {}", directory.name_of(view).to_sql());
        let mut query =
            query_in(parse_one(&sql)?).ok_or_else(|| Error::internal("a view is no query"))?;
        let cluster = directory.principal_beside(user, RoleId::CLUSTER);
        let (used, _) = Resolver::new(catalog, &cluster, None)?.run(&mut query)?;
        let plan = used.seal(&state).await?.plan(&state, query).await?;
        let plan = dialect::in_time_zone(&state, dialect::optimize(&state, plan)?)?;
        Result::<_>::Ok(plan.schema().inner().clone())
    };
    let planned = if has_changed { planning.await.ok() } else { None };
    Ok(planned.unwrap_or_else(|| body.schema.clone()))
}

/// The [`View::id`] of each view, and its [`current_columns`].
pub async fn describe_all(catalog: &RemoteTables) -> Result<Vec<(String, SentSchema)>> {
    let (directory, bodies, mut described) =
        (catalog.directory()?, catalog.view_outlines()?, Vec::new());
    let tables = outlines(directory.relations(), &directory, catalog)?;
    let cluster = directory.principal_of(RoleId::CLUSTER);
    for view in directory.relations() {
        if let RelationKind::View(links) = &view.kind
            && let Some(body) = bodies.get(&links.body)
        {
            let columns = current_columns((view, body), &tables, catalog, &cluster).await?;
            described.push((links.body.clone(), SentSchema(columns)));
        }
    }
    Ok(described)
}
