//! Plans each view by itself, and hands it to its reader as a table that cannot be looked into.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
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

use super::policies::VERDICT;
use super::resolve::{Body, Named, Use};
use super::{ReadColumn, STAND_INS, StoredView, UsedRelations, columns};
use crate::barrier::{self, conceal};
use crate::{CATALOG, SCHEMA, WRITTEN_IN, to_error, written_in};

/// The plans of a statement's views.
pub struct SealedViews {
    /// By the names of their stand-ins.
    plans: HashMap<String, SealedView>,
    /// What the statement's own query names.
    named: Vec<Named>,
}

struct SealedView {
    plan: Arc<LogicalPlan>,
    /// Whether a column below it has got its first type since the view was made.
    follows_a_first_type: bool,
}

impl UsedRelations {
    /// `state` must have all of their tables.
    pub async fn seal(self, state: &SessionState) -> Result<SealedViews> {
        let mut sealed = SealedViews { plans: HashMap::new(), named: self.named };
        for used in self.views {
            let planned = sealed.plan_view(state, &used).await;
            let view = planned.map_err(|it| if used.is_hidden { conceal(it, None) } else { it })?;
            sealed.plans.insert(used.stand_in, view);
        }
        Ok(sealed)
    }
}

impl SealedViews {
    /// [Plans](crate::plan) the query that the views were found in.
    pub async fn plan(&self, state: &SessionState, query: Box<Query>) -> Result<LogicalPlan> {
        let has_all_columns = self.named.iter().all(|it| it.granted_columns.is_none());
        if self.plans.is_empty() && has_all_columns {
            return crate::plan(state, as_statement(query)).await;
        }
        let state = self.state_for(state, &self.named, &BTreeMap::new()).await.map_err(to_error)?;
        let plan = crate::plan(&state, as_statement(query)).await?;
        if !has_all_columns {
            columns::check_none_lost("", &plan)?;
        }
        unseal(plan).map_err(to_error)
    }

    /// By its full name, the columns of each table and view that the statement's own query names.
    pub async fn reads(&self, state: &SessionState) -> Result<BTreeMap<String, SchemaRef>> {
        self.columns_of(state, &self.named).await
    }

    async fn columns_of(
        &self,
        state: &SessionState,
        named: &[Named],
    ) -> Result<BTreeMap<String, SchemaRef>> {
        let mut columns = BTreeMap::new();
        for relation in named {
            let source = self.source(state, relation).await.map_err(to_error)?;
            columns.insert(relation.full_name.clone(), source.schema());
        }
        Ok(columns)
    }

    /// That of policies has its table's columns as they are now.
    async fn view_of<'a>(
        &self,
        state: &SessionState,
        used: &'a Use,
    ) -> Result<Cow<'a, StoredView>> {
        let (conditions, is_verdict) = match &used.body {
            Body::View(view) => return Ok(Cow::Borrowed(view)),
            Body::Policies { conditions, is_verdict } => (conditions, *is_verdict),
        };
        let now = self.columns_of(state, &used.named).await?;
        let columns_of = |name: &str| now.get(name).map(|it| &**it);
        let table =
            columns_of(&used.name).ok_or_else(|| Error::internal("policies have no table"))?;
        conditions.iter().try_for_each(|it| it.check_columns(table, columns_of))?;
        let fields = match is_verdict {
            true => vec![Field::new(VERDICT, DataType::Boolean, true)].into(),
            false => table.fields().clone(),
        };
        let origin = conditions.first().map(|it| (WRITTEN_IN.into(), it.origin.clone()));
        let columns = Arc::new(Schema::new_with_metadata(fields, origin.into_iter().collect()));
        Ok(Cow::Owned(StoredView { query: String::new(), columns, reads: BTreeMap::new() }))
    }

    async fn plan_view(&self, state: &SessionState, used: &Use) -> Result<SealedView> {
        let Use { name, query, named, hides, .. } = used;
        let view = &*self.view_of(state, used).await?;
        let own = self.state_for(state, named, &view.reads).await.map_err(to_error)?;
        let planned = crate::plan(&own, as_statement(query.clone())).await;
        let plan = match planned {
            Ok(plan) => columns::check_none_lost(name, &plan).map(|()| plan)?,
            Err(error) => {
                let now = self.columns_of(state, named).await?;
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
        let follows_a_first_type = self.follows_a_first_type(state, named, view).await?;
        columns::check_types(name, typed.schema(), view, follows_a_first_type)?;
        let mark = TableReference::bare(format!("{}{name}", barrier::MARK));
        let plan = match hides {
            true => LogicalPlan::SubqueryAlias(
                SubqueryAlias::try_new(plan.into(), mark).map_err(to_error)?,
            ),
            false => plan,
        };
        Ok(SealedView { plan: plan.into(), follows_a_first_type })
    }

    /// A column of CSV is text until it has values. That explains nothing if a real text has changed too.
    async fn follows_a_first_type(
        &self,
        state: &SessionState,
        named: &[Named],
        view: &StoredView,
    ) -> Result<bool> {
        let mut follows = false;
        for relation in named {
            let now = self.source(state, relation).await.map_err(to_error)?.schema();
            let was = |then| columns::is_text_no_more(view, &relation.full_name, &now, then);
            let inner = relation.stand_in.as_ref().and_then(|it| self.plans.get(it));
            if inner.is_some_and(|it| it.follows_a_first_type) {
                follows = true;
            } else if was(DataType::is_string) {
                return Ok(false);
            }
            follows |= was(DataType::is_null);
        }
        Ok(follows)
    }

    async fn source(&self, state: &SessionState, named: &Named) -> Planned<Source> {
        let source = match &named.stand_in {
            Some(stand_in) => self.plans.get(stand_in).map(|it| Source::View(it.plan.clone())),
            None => {
                let tables = state.schema_for_ref(TableReference::bare(&*named.full_name))?;
                tables.table(&named.full_name).await?.map(Source::Table)
            }
        };
        source.map_or_else(|| internal_err!("a relation was resolved and not pinned"), Ok)
    }

    /// Has only the `named` tables and views, and those in `reads` with these columns.
    async fn state_for(
        &self,
        state: &SessionState,
        named: &[Named],
        reads: &BTreeMap<String, Vec<ReadColumn>>,
    ) -> Planned<SessionState> {
        let database = MemoryCatalogProvider::new();
        let Some(whole) = state.catalog_list().catalog(CATALOG) else {
            return internal_err!("there is no database");
        };
        for name in whole.schema_names() {
            whole.schema(&name).map(|it| database.register_schema(&name, it)).transpose()?;
        }
        let (tables, views) = (MemorySchemaProvider::new(), MemorySchemaProvider::new());
        for relation @ Named { full_name, stand_in, granted_columns } in named {
            let (schema, place) = stand_in.as_ref().map_or((&tables, full_name), |it| (&views, it));
            let source = self.source(state, relation).await?;
            let now = source.schema();
            let granted = granted_columns
                .iter()
                .fold(now.clone(), |all, it| columns::only_granted(&all, it, full_name));
            let read = reads.get(full_name);
            let then = read.into_iter().fold(granted, |now, read| columns::as_then(&now, read));
            let read = read.cloned().unwrap_or_default();
            let has_same_names = read.iter().all(|it| it.now.as_ref() == Some(&it.then));
            let table = match source {
                Source::Table(table) if then == now && has_same_names => table,
                source => Arc::new(StandIn { schema: then, source, read }),
            };
            if !schema.table_exist(place) {
                schema.register_table(place.clone(), table)?;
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
        let Some((scan, StandIn { source, read, .. })) = stand_in(&node) else {
            return Ok(Transformed::no(node));
        };
        let name = scan.table_name.clone();
        let plan = match source {
            Source::View(plan) => {
                let plan =
                    columns::hold_to(Arc::unwrap_or_clone(plan), &scan.source.schema(), &read)?;
                LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(plan.into(), name)?)
            }
            Source::Table(table) => {
                let (table, samples) = (provider_as_source(table), scan.filters.clone());
                let whole = LogicalPlanBuilder::scan_with_filters(name, table, None, samples)?;
                columns::select(whole.build()?, &scan.projected_schema, &read)?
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
    read: Vec<ReadColumn>,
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
