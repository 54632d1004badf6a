//! Plans each view by itself, and hands it to its reader as a table that cannot be looked into.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList,
    MemorySchemaProvider, SchemaProvider, Session, TableProvider,
};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result as Planned, TableReference, internal_err};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, SubqueryAlias, TableProviderFilterPushDown, TableScan,
    TableType,
};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Query};
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::PlanWalks;

use super::{STAND_INS, StoredView, Use, UsedViews, columns, name_in, relations_in};
use crate::barrier::{self, conceal};
use crate::{CATALOG, SCHEMA, WRITTEN_IN, to_error, written_in};

/// The plans of a statement's views, by the names of their stand-ins.
#[derive(Default)]
pub struct SealedViews(HashMap<String, SealedView>);

struct SealedView {
    name: String,
    plan: LogicalPlan,
    /// Whether a column below it has got its first type since the view was made.
    follows_a_first_type: bool,
}

impl UsedViews {
    /// `state` must have the tables of all their queries.
    pub async fn seal(self, state: &SessionState) -> Result<SealedViews> {
        let mut sealed = SealedViews::default();
        for mut used in self.0 {
            let planned = sealed.plan_view(state, &mut used).await;
            let view = planned.map_err(|it| if used.is_hidden { conceal(it, None) } else { it })?;
            sealed.0.insert(used.stand_in, view);
        }
        Ok(sealed)
    }
}

impl SealedViews {
    /// [Plans](crate::plan) the query that the views were found in.
    pub async fn plan(&self, state: &SessionState, mut query: Box<Query>) -> Result<LogicalPlan> {
        if self.0.is_empty() {
            return crate::plan(state, as_statement(query)).await;
        }
        let state = self.state_for(state, &mut query, &BTreeMap::new()).await.map_err(to_error)?;
        unseal(crate::plan(&state, as_statement(query)).await?).map_err(to_error)
    }

    /// The columns of each table and view of `public` that `query` names.
    pub async fn reads(
        &self,
        state: &SessionState,
        query: &mut Query,
    ) -> Result<BTreeMap<String, SchemaRef>> {
        let named = self.named_in(state, query).await.map_err(to_error)?;
        Ok(named.into_iter().map(|(_, name, source)| (name, source.schema())).collect())
    }

    async fn plan_view(&self, state: &SessionState, used: &mut Use) -> Result<SealedView> {
        let Use { name, view, query, hides, .. } = used;
        let own = self.state_for(state, query, &view.reads).await.map_err(to_error)?;
        let planned = crate::plan(&own, as_statement(query.clone())).await;
        let plan = match planned {
            Ok(plan) => columns::check_none_lost(name, &plan).map(|()| plan)?,
            Err(error) => {
                let now = self.reads(state, query).await?;
                return Err(columns::first_lost(name, view, &now).unwrap_or(error));
            }
        };
        let plan = match view.columns.metadata().get(WRITTEN_IN) {
            Some(zone) => written_in(plan, zone).map_err(to_error)?,
            None => plan,
        };
        let plan = unseal(plan).and_then(|plan| columns::of_view(plan, view)).map_err(to_error)?;
        let is_text = |at| {
            view.columns.fields().get(at).is_some_and(|it: &FieldRef| it.data_type().is_string())
        };
        let plan = crate::print_vectors(plan, is_text).map_err(to_error)?;
        // Typing resolves the last names. Those that resolve here never look further out.
        let typed = crate::optimize::typed(state, plan.clone())?;
        let follows_a_first_type = self.follows_a_first_type(state, query, view).await?;
        columns::check_types(name, typed.schema(), view, follows_a_first_type)?;
        let mark = TableReference::bare(format!("{}{name}", barrier::MARK));
        let plan = match hides {
            true => LogicalPlan::SubqueryAlias(
                SubqueryAlias::try_new(plan.into(), mark).map_err(to_error)?,
            ),
            false => plan,
        };
        Ok(SealedView { name: name.clone(), plan, follows_a_first_type })
    }

    /// A column of CSV is text until it has values. That explains nothing if a real text has changed too.
    async fn follows_a_first_type(
        &self,
        state: &SessionState,
        query: &mut Query,
        view: &StoredView,
    ) -> Result<bool> {
        let mut follows = false;
        for (place, name, source) in self.named_in(state, query).await.map_err(to_error)? {
            let was = |then| columns::is_text_no_more(view, &name, &source.schema(), then);
            let inner = self.0.get(place.table()).filter(|_| place.schema() == Some(STAND_INS));
            if inner.is_some_and(|it| it.follows_a_first_type) {
                follows = true;
            } else if was(DataType::is_string) {
                return Ok(false);
            }
            follows |= was(DataType::is_null);
        }
        Ok(follows)
    }

    /// Each table and view of `public` in `query`: where it is looked up, its name, and its rows.
    async fn named_in(
        &self,
        state: &SessionState,
        query: &mut Query,
    ) -> Planned<Vec<(TableReference, String, Source)>> {
        let mut named = Vec::new();
        for relation in relations_in(query, &[]) {
            if let Some(stand_in) = name_in(STAND_INS, &relation)
                && let Some(SealedView { name, plan, .. }) = self.0.get(&stand_in)
            {
                let place = TableReference::partial(STAND_INS, stand_in);
                named.push((place, name.clone(), Source::View(plan.clone().into())));
            } else if let Some(name) = name_in(SCHEMA, &relation) {
                let place = TableReference::partial(SCHEMA, &*name);
                let table = state.schema_for_ref(place.clone())?.table(&name).await?;
                named.extend(table.map(|table| (place, name, Source::Table(table))));
            }
        }
        Ok(named)
    }

    /// Has only the tables and views that `query` names, and those in `reads` with these columns.
    async fn state_for(
        &self,
        state: &SessionState,
        query: &mut Query,
        reads: &BTreeMap<String, Vec<(String, String)>>,
    ) -> Planned<SessionState> {
        let database = MemoryCatalogProvider::new();
        let Some(whole) = state.catalog_list().catalog(CATALOG) else {
            return internal_err!("there is no database");
        };
        for name in whole.schema_names() {
            whole.schema(&name).map(|it| database.register_schema(&name, it)).transpose()?;
        }
        let (tables, views) = (MemorySchemaProvider::new(), MemorySchemaProvider::new());
        for (place, name, source) in self.named_in(state, query).await? {
            let schema = if place.schema() == Some(SCHEMA) { &tables } else { &views };
            let now = source.schema();
            let then = reads.get(&name).map_or(now.clone(), |names| columns::as_then(&now, names));
            let table = match source {
                Source::Table(table) if then == now => table,
                source => Arc::new(StandIn { schema: then, source }),
            };
            if !schema.table_exist(place.table()) {
                schema.register_table(place.table().into(), table)?;
            }
        }
        database.register_schema(SCHEMA, Arc::new(tables))?;
        database.register_schema(STAND_INS, Arc::new(views))?;
        let databases = MemoryCatalogProviderList::new();
        databases.register_catalog(CATALOG.into(), Arc::new(database));
        let mut state = state.clone();
        state.register_catalog_list(Arc::new(databases));
        Ok(state)
    }
}

/// If `node` stands for a view, the view's plan.
pub fn plan_behind(node: &LogicalPlan) -> Option<Arc<LogicalPlan>> {
    match stand_in(node)?.1.source {
        Source::View(plan) => Some(plan),
        Source::Table(_) => None,
    }
}

fn stand_in(node: &LogicalPlan) -> Option<(&TableScan, StandIn)> {
    let LogicalPlan::TableScan(scan) = node else { return None };
    Some((scan, source_as_provider(&scan.source).ok()?.downcast_ref::<StandIn>()?.clone()))
}

/// Puts in the place of each stand-in what it stands for.
fn unseal(plan: LogicalPlan) -> Planned<LogicalPlan> {
    let mut replace = |node: LogicalPlan| {
        let Some((scan, StandIn { source, .. })) = stand_in(&node) else {
            return Ok(Transformed::no(node));
        };
        let name = scan.table_name.clone();
        let plan = match source {
            Source::View(plan) => {
                let plan = columns::hold_to(Arc::unwrap_or_clone(plan), &scan.source.schema())?;
                LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(plan.into(), name)?)
            }
            Source::Table(table) => {
                let (table, samples) = (provider_as_source(table), scan.filters.clone());
                let whole = LogicalPlanBuilder::scan_with_filters(name, table, None, samples)?;
                columns::select(whole.build()?, &scan.projected_schema)?
            }
        };
        Ok(Transformed::yes(plan))
    };
    crate::limits::with_deep_stack(|| Ok(plan.transform_up_with_subqueries_dyn(&mut replace)?.data))
}

fn as_statement(query: Box<Query>) -> Statement {
    Statement::Statement(Box::new(ast::Statement::Query(query)))
}

#[derive(Clone, Debug)]
enum Source {
    View(Arc<LogicalPlan>),
    Table(Arc<dyn TableProvider>),
}

impl Source {
    fn schema(&self) -> SchemaRef {
        match self {
            Self::View(plan) => plan.schema().inner().clone(),
            Self::Table(table) => table.schema(),
        }
    }
}

/// A view, or a table whose columns have changed since the view that reads it was made.
#[derive(Clone, Debug)]
struct StandIn {
    schema: SchemaRef,
    source: Source,
}

#[async_trait]
impl TableProvider for StandIn {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    /// `TABLESAMPLE` asks.
    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Planned<Vec<TableProviderFilterPushDown>> {
        match &self.source {
            Source::View(_) => Ok(vec![TableProviderFilterPushDown::Unsupported; filters.len()]),
            Source::Table(table) => table.supports_filters_pushdown(filters),
        }
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Planned<Arc<dyn ExecutionPlan>> {
        Err(crate::raise(Error::internal("a view's stand-in was left in the plan")))
    }
}
