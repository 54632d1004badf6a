//! `CREATE VIEW`, and the columns that a view has now.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::TableReference;
use datafusion::datasource::empty::EmptyTable;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use itertools::Itertools;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_catalog::{
    Directory, Principal, RelationEntry, RelationKind, RoleId, View, WrittenName, is_temporary,
};
use pivotwell_dialect::{self as dialect, folded, quote_identifier};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::remote::{Outline, RemoteTables, ViewOutline};
use pivotwell_sql::tables::written_name;
use serde::{Deserialize, Serialize};

use super::resolver::Resolver;
use super::script::Piece;
use super::statement::Command;
use super::utility::{query_after, syntax};
use super::view_upgrade::UP_TO_DATE;
use super::{Session, Statement};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CreateView {
    name: WrittenName,
    temporary: bool,
    columns: Vec<String>,
    query: Statement,
    replace: bool,
    if_not_exists: bool,
}

/// `None` if the statement creates something else.
pub fn parse(parser: &mut Parser, piece: &Piece) -> Result<Option<Command>> {
    parser.advance_token();
    let replace = parser.parse_keywords(&[K::OR, K::REPLACE]);
    let temporary = parser.parse_one_of_keywords(&[K::TEMP, K::TEMPORARY]).is_some();
    if !parser.parse_keyword(K::VIEW) {
        return Ok(None);
    }
    let if_not_exists = !replace && parser.parse_keywords(&[K::IF, K::NOT, K::EXISTS]);
    let name = written_name(&parser.parse_object_name(false).map_err(syntax)?)?;
    let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false);
    let columns = columns.map_err(syntax)?.iter().map(folded).collect();
    let query = query_after(parser, piece)?;
    Ok(Some(Command::CreateView(Box::new(CreateView {
        name,
        temporary,
        columns,
        query,
        replace,
        if_not_exists,
    }))))
}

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
        let mut query = Statement::parse_all(&sql)?.remove(0).query()?;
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

impl Session {
    pub(super) async fn create_view(&self, create: CreateView) -> Result<&'static str> {
        self.interrupt.guard(self.request(&create.query, Vec::new()).look_for_columns()).await?;
        let (_, schema) = self.describe_bound(&create.query, Vec::new()).await?;
        let query = create.held_to(schema.fields().iter().map(|field| field.name()).collect())?;
        let held = self.parse(&query).await.map_err(Error::unlocated)?.pop();
        let held = held.ok_or_else(|| Error::internal("a view has no query"))?;
        let described = self.interrupt.guard(self.request(&held, Vec::new()).describe_view()).await;
        let (schema, reads, full_names) = described.map_err(Error::unlocated)?;
        let origin = dialect::origin(&self.variables.time_zone(), self.start_times());
        let origin = [(dialect::WRITTEN_IN.into(), origin)];
        let schema = Arc::new(Arc::unwrap_or_clone(schema).with_metadata(origin.into()));
        let CreateView { name, temporary, replace, if_not_exists, .. } = create;
        let view = View::new(create.query.text.to_string(), query, schema, reads);
        let (catalog, author) = (self.tables().catalog().clone(), self.actor());
        let creating = self.engine.threads.finish(async move {
            // As in PostgreSQL, a view of a temporary relation is temporary too.
            let temporary = temporary || full_names.values().any(|it| is_temporary(&it.schema));
            let directory = catalog.directory()?;
            let name = directory.place(&directory.principal(&author)?, &name, temporary)?;
            catalog.create_view(name, view, full_names, replace)
        });
        match creating.await {
            Err(error) if !(if_not_exists && error.state == SqlState::DUPLICATE_TABLE) => {
                Err(error)
            }
            _ => Ok("CREATE VIEW"),
        }
    }
}

impl CreateView {
    /// The query under the view's names. It keeps its columns if a table that it reads gains some.
    fn held_to<'a>(&'a self, mut names: Vec<&'a String>) -> Result<String> {
        if self.columns.len() > names.len() {
            let message = "CREATE VIEW specifies more column names than columns";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        names.splice(..self.columns.len(), &self.columns);
        if let Some(twice) = names.iter().duplicates().next() {
            return Err(Error::duplicate_column(twice)
                .with_hint("Give the view's columns distinct aliases."));
        }
        let list = names.iter().map(|name| quote_identifier(name)).join(", ");
        let query = &self.query.text;
        Ok(match self.columns.is_empty() {
            true => format!("{UP_TO_DATE}SELECT {list} FROM ({query}) AS __view"),
            false => format!("{UP_TO_DATE}SELECT * FROM ({query}) AS __view ({list})"),
        })
    }
}
