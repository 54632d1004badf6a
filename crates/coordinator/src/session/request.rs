//! From a query's text to its plan, and to its rows if it needs no worker. All of this runs in a
//! [sandbox](crate::sandbox).

mod alteration;
mod any_keys;
mod materialized;
mod modification;
mod once;
mod past;
mod policies;
mod rounding;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use pivotwell_catalog::encoding::{SentBatch, SentSchema};
use pivotwell_catalog::{FullNames, Principal, Reads, RelationKind, RoleId, UsedRight, conflict};
use pivotwell_dialect::barrier::{conceal, conceal_for, outline};
use pivotwell_dialect::{self as dialect, BaseType, SealedViews, SqlType, UsedRelations, to_error};
use pivotwell_executor::compile::run_locally;
use pivotwell_protocol::{Error, Identity, Result, SqlState};
use pivotwell_runtime::numerics::Rounding;
use pivotwell_sql::lower::{Lowered, lower};

pub use self::any_keys::marker_of;
pub(super) use self::past::changes_to_follow;
use super::host::Host;
use super::parameters::{self, Destination, Parameter, Purpose};
use super::pg_catalog::{self, SET_CONFIG, Viewer};
use super::reports::Report;
use super::resolver::Resolver;
use super::statement::{Place, Statement, as_statement};
use super::views;
use crate::pg_types::with_utc_offset;

/// How often a statement is planned at most, if each time its files turn out to have more columns.
const MOST_PLANS: usize = 32;

/// How often its names are resolved at most, if each time they change before its tables are pinned.
const MOST_RESOLUTIONS: usize = 1000;

/// The table functions that read nothing.
const GENERATORS: [&str; 4] = ["generate_series", "range", "unnest", "freight"];

/// A query, with all that planning needs of its session.
pub struct Request {
    pub host: Host,
    pub statement: Statement,
    pub parameters: Vec<Parameter>,
    pub viewer: Viewer,
    /// What was pinned last: a query, and those of its views.
    pub pinned: Vec<Parsed>,
    /// The full name and the id of each of their tables.
    pinned_tables: Vec<(String, i64)>,
    /// The full names of the views that any of its queries has read.
    views: BTreeSet<String>,
    /// Those that the query which was resolved last has needed.
    rights: Vec<UsedRight>,
    /// Where the rows of the query at hand go.
    stored_in: Destination,
    /// The id of the table that the query at hand changes.
    target: Option<i64>,
    /// What to tell the client of each parameter, if any had no type.
    inferred: Vec<Result<DataType>>,
    purpose: Purpose,
    /// Set if the plan is to hold for [any keys](any_keys).
    first_stand_in: Option<i64>,
}

/// A query that its user may run, with stand-ins for its views.
struct Resolved {
    query: Box<ast::Query>,
    views: UsedRelations,
    named: pg_catalog::Named,
    full_names: FullNames,
}

/// A query with its tables pinned.
struct Pinned {
    query: Box<ast::Query>,
    views: SealedViews,
    full_names: FullNames,
    state: SessionState,
}

/// Bound and optimized.
struct Planned {
    state: SessionState,
    plan: LogicalPlan,
    /// As the client sees it. Names may repeat.
    schema: SchemaRef,
    /// One for each column.
    roundings: Vec<Rounding>,
}

impl Request {
    pub fn new(
        host: Host,
        statement: Statement,
        parameters: Vec<Parameter>,
        viewer: Viewer,
    ) -> Self {
        let (pinned, pinned_tables, views, stored_in, inferred) = Default::default();
        let purpose = Purpose::Running;
        Self {
            host,
            statement,
            parameters,
            viewer,
            pinned,
            pinned_tables,
            views,
            stored_in,
            rights: Vec::new(),
            target: None,
            inferred,
            purpose,
            first_stand_in: None,
        }
    }

    /// The types of its parameters, whose values are NULL, and of its columns.
    pub async fn describe(mut self) -> Result<(Vec<Parameter>, SchemaRef)> {
        self.purpose = Purpose::Describing;
        self.with_new_columns(|it| it.describe_once().boxed()).await
    }

    async fn describe_once(&mut self) -> Result<(Vec<Parameter>, SchemaRef)> {
        let pinned = self.pin().await?;
        let types = self.settle_parameters()?;
        Ok((types, self.plan(pinned).await?.schema))
    }

    /// Gives a type to each parameter that its query has left without one.
    fn settle_parameters(&mut self) -> Result<Vec<Parameter>> {
        for (parameter, inferred) in self.parameters.iter_mut().zip(self.inferred.drain(..)) {
            parameter.data_type = Some(inferred?);
        }
        Ok(self
            .parameters
            .iter()
            .filter(|it| it.data_type.is_some())
            .map(Parameter::as_null)
            .collect())
    }

    /// For a query that is not run now, and so lists no files. Its errors are for describing to find.
    pub async fn look_for_columns(mut self) -> Result<()> {
        match self.pin().await {
            Ok(_) => self.host.tables.look_for_wanted_columns(&self.pinned_tables, &self.pinned),
            Err(_) => Ok(()),
        }
    }

    /// The columns of a view of this query, those of the relations that it names, and which those are.
    pub async fn describe_view(mut self) -> Result<(SchemaRef, Reads, FullNames)> {
        let pinned = self.pin_timed(self.statement.query()?).await?;
        let mut reads = pinned.views.reads(&pinned.state).await?;
        let directory = self.host.tables.directory()?;
        // The types in a view's plan are provisional.
        for name in pinned.full_names.values() {
            if let RelationKind::View(links) = &directory.relation(name)?.kind {
                let stored = self.host.tables.view(&links.body)?;
                reads.extend(stored.map(|it| (name.to_string(), it.schema.clone())));
            }
        }
        let reads = reads.into_iter().map(|(name, schema)| {
            let columns = views::columns_of(&self.host.tables.with_untyped_as_null(&name, &schema));
            (name, columns)
        });
        let full_names = pinned.full_names.clone();
        let (reads, schema) = (reads.collect(), self.plan(pinned).await?.schema);
        let pinned = self.pin().await?;
        let declared = dialect::declared_types(&self.bind(pinned).await?.1);
        let fields = schema.fields().iter().zip(declared).map(|(field, declared)| {
            let has_length = declared.base == BaseType::Varchar && field.data_type().is_string();
            if has_length { declared.mark((**field).clone()).into() } else { field.clone() }
        });
        Ok((Schema::new(Vec::from_iter(fields)).into(), reads, full_names))
    }

    /// Sends its rows to the coordinator, as fast as that takes them.
    pub async fn run(mut self) -> Result<()> {
        let Planned { state, plan, schema, roundings } = self.pin_and_plan().await?;
        let schema = rounding::marked(&schema, &roundings);
        let failure = |error| conceal_for(&plan, to_error(error));
        let may_set = state.scalar_functions().contains_key(SET_CONFIG);
        let _large = dialect::size::LargeBatches::allow();
        let running = stream::once(async {
            let wanted = once::without_unwanted(plan.clone())?;
            run_locally(once::with_marked_computed(wanted, &state).await?, state).await
        });
        let mut batches = running.try_flatten().boxed_local();
        // The session takes its settings before any row, and only running shows which are made.
        if may_set {
            let all: Vec<_> = batches.try_collect().await.map_err(failure)?;
            batches = stream::iter(all).map(Ok).boxed_local();
        }
        let assignments = std::mem::take(&mut *self.viewer.assignments.lock());
        self.host.channel.send(&Report::Running { schema: SentSchema(schema), assignments })?;
        while let Some(batch) = batches.try_next().await.map_err(failure)? {
            if batch.num_rows() > 0 {
                self.host.channel.send(&Report::Rows(SentBatch(batch)))?;
            }
        }
        Ok(())
    }

    pub async fn explain(mut self) -> Result<String> {
        let plan = self.pin_and_plan().await?.plan;
        Ok(outline(&plan)
            .unwrap_or_else(|| format!("On the coordinator:\n{}", plan.display_indent())))
    }

    /// Does what the coordinator will do for a definition. Its errors are for that to find.
    pub async fn rehearse(self) -> Result<()> {
        if let Ok(parsed @ Parsed::CreateExternalTable(_)) = self.statement.syntax() {
            drop(dialect::plan(&self.host.tables.state_without_tables()?, parsed).await);
        }
        Ok(())
    }

    /// A query for the cluster, whatever it reads, and its columns.
    pub async fn lower(mut self) -> Result<(Lowered, SchemaRef)> {
        self.with_new_columns(|it| it.lower_once().boxed()).await
    }

    async fn lower_once(&mut self) -> Result<(Lowered, SchemaRef)> {
        let Planned { state, plan, schema, roundings } = self.pin_and_plan().await?;
        let mut lowered = lower(&plan, &state).await?;
        lowered.rights = std::mem::take(&mut self.rights);
        // An export, and a coordinator that takes the query over, know only this schema.
        lowered.schema = rounding::marked(&lowered.schema, &roundings);
        Ok((lowered, rounding::marked(&schema, &roundings)))
    }

    /// Plans again while the tables' files turn out to have added columns. They are found when
    /// the files are listed, which is after planning, and looked for when a name is unknown.
    async fn with_new_columns<T>(
        &mut self,
        plan: impl Fn(&mut Self) -> BoxFuture<'_, Result<T>>,
    ) -> Result<T> {
        let tables = self.host.tables.clone();
        for _ in 0..MOST_PLANS {
            let before = tables.times_grown();
            let planned = plan(self).await;
            if planned.as_ref().is_err_and(|error| error.state == SqlState::UNDEFINED_COLUMN) {
                tables.look_for_columns(&self.pinned_tables)?;
            } else if planned.as_ref().is_err_and(|it| {
                [SqlState::UNDEFINED_FUNCTION, SqlState::DATATYPE_MISMATCH].contains(&it.state)
            }) {
                // A column that has been empty may be waiting for its type.
                tables.look_for_wanted_columns(&self.pinned_tables, &self.pinned)?;
            } else if planned.is_ok() && !matches!(self.purpose, Purpose::Describing) {
                // The optimizer may have dropped a scan, by types that its files would have changed.
                tables.look_for_wanted_columns(&self.pinned_tables, &self.pinned)?;
            }
            if tables.times_grown() == before {
                return planned;
            }
        }
        let message = "files with new columns kept arriving while the statement was planned";
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run it again."))
    }

    async fn pin_and_plan(&mut self) -> Result<Planned> {
        let pinned = self.pin().await?;
        self.plan(pinned).await
    }

    async fn pin(&mut self) -> Result<Pinned> {
        self.pin_query(self.statement.query()?).await
    }

    /// Also finds the types of the parameters that have none.
    async fn pin_query(&mut self, mut written: Box<ast::Query>) -> Result<Pinned> {
        self.compute_times(&mut written).await?;
        self.pin_timed(written).await
    }

    /// For a query whose times have been computed.
    async fn pin_timed(&mut self, written: Box<ast::Query>) -> Result<Pinned> {
        let (Resolved { query, views, named, full_names }, state) =
            self.resolve_and_pin(&written)?;
        self.views.extend(views.view_names());
        let mut state = confine(state, &self.viewer.identity)?;
        pg_catalog::provide(&mut state, named, &self.host, &self.viewer).await?;
        if self.is_for_workers() && state.scalar_functions().contains_key(SET_CONFIG) {
            return Err(Error::unsupported("set_config inside a query that workers run")
                .with_hint("Call it in a query of its own, or as a column of the outermost one."));
        }
        let views = views.seal(&state).await?;
        if self.parameters.iter().any(|parameter| parameter.data_type.is_none()) {
            let types_in = |query| {
                views.plan(&state, query).map_ok(|plan| dialect::parameter_types(&state, plan))
            };
            self.inferred = parameters::infer(
                query.clone(),
                &written,
                &mut self.parameters,
                &self.stored_in,
                types_in,
            )
            .await?;
        }
        Ok(Pinned { query, views, full_names, state })
    }

    /// Rights, views and rows must be of one moment, and pinning takes time. So if the directory has
    /// changed meanwhile, the names are resolved again, and must mean the same.
    fn resolve_and_pin(&mut self, written: &ast::Query) -> Result<(Resolved, SessionState)> {
        let mut resolved = self.resolve(written)?;
        for _ in 0..MOST_RESOLUTIONS {
            let mut state = self.pin_tables(&mut resolved)?;
            // One table is of one moment by itself, and an administrator needs no right to it.
            let is_settled = self.principal()?.is_admin
                && self.pinned_tables.len() <= 1
                && resolved.views.queries().next().is_none();
            if !(is_settled && state.is_some()) && self.host.tables.look_again()? {
                let before = std::mem::replace(&mut resolved, self.resolve(written)?);
                state.take_if(|_| before.views != resolved.views);
            }
            if let Some(state) = state {
                return Ok((resolved, state));
            }
        }
        Err(conflict("a table of this query"))
    }

    /// The user, by the directory that the coordinator has sent last.
    fn principal(&self) -> Result<Principal> {
        self.host.tables.directory()?.principal(&self.viewer.actor())
    }

    fn resolve(&mut self, written: &ast::Query) -> Result<Resolved> {
        let (mut query, directory) = (Box::new(written.clone()), self.host.tables.directory()?);
        let user = self.viewer.login.as_mut().unwrap_or(&mut self.viewer.identity);
        *user = directory.users.current(user)?;
        let reader = match self.principal()? {
            user if self.statement.may_read.is_some() => {
                directory.principal_beside(&user, RoleId::CLUSTER)
            }
            user => user,
        };
        let mut resolver =
            Resolver::new(&self.host.tables, &reader, self.viewer.promised_views.as_ref())?;
        resolver.target.set(self.target);
        let (mut views, full_names) = resolver.run(&mut query)?;
        self.rights = resolver.rights.take();
        if let Some(id) = self.statement.may_read
            && !matches!(views.tables(true)[..], [(_, found)] if found == id)
        {
            return Err(conflict("the table of this statement"));
        }
        let mut named = pg_catalog::Named::default();
        if self.is_for_workers() {
            pg_catalog::fold_settings(&mut query);
        }
        pg_catalog::rewrite(&mut query, &mut named);
        views.queries().for_each(|(view, _)| pg_catalog::rewrite(view, &mut named));
        Ok(Resolved { query, views, named, full_names })
    }

    fn is_for_workers(&self) -> bool {
        self.statement.place() != Some(Place::Coordinator)
    }

    /// `None` if a table has lost its name since it was resolved.
    fn pin_tables(
        &mut self,
        Resolved { query, views, .. }: &mut Resolved,
    ) -> Result<Option<SessionState>> {
        let queries = [query].into_iter().chain(views.queries().map(|(view, _)| view));
        self.pinned = queries.map(|it| as_statement(it.clone())).collect();
        self.pinned_tables = views.tables(true);
        let pin = |tables: &[_]| self.host.tables.state_for(tables, &self.pinned);
        // An error is shown only if the tables that are not hidden have it by themselves.
        pin(&self.pinned_tables).map_err(|error| match views.tables(false) {
            open if open == self.pinned_tables => error,
            open => pin(&open).err().unwrap_or_else(|| conceal(error, None)),
        })
    }

    async fn plan(&self, pinned: Pinned) -> Result<Planned> {
        let (state, plan) = self.bind(pinned).await?;
        let written = (!self.parameters.is_empty()).then(|| plan.clone());
        let vectors = dialect::vector_columns(&plan);
        let plan = dialect::print_vectors(plan, |_| true).map_err(to_error)?;
        let plan = match self.first_stand_in {
            Some(first) => any_keys::hide_keys(plan, first)?,
            None => plan,
        };
        let mut planned = self.optimize(state, plan)?;
        if let Some(first) = self.first_stand_in {
            planned.plan = any_keys::show_keys(planned.plan, first)?;
        }
        if let Some(written) = written {
            planned.schema = parameters::mark_open_modifiers(&written, &planned.schema);
        }
        planned.schema = crate::pg_types::with_vectors(planned.schema, &vectors);
        Ok(Planned { plan: dialect::with_spaces(planned.plan).map_err(to_error)?, ..planned })
    }

    /// The plan as written, with the parameters' values in it.
    async fn bind(
        &self,
        Pinned { mut query, views, state, .. }: Pinned,
    ) -> Result<(SessionState, LogicalPlan)> {
        parameters::bind(&mut query, &self.parameters, self.purpose)?;
        let plan = views.plan(&state, query).await?;
        if matches!(plan, LogicalPlan::Ddl(_) | LogicalPlan::Dml(_)) {
            let message = "a query cannot create or change a table";
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Ok((state, plan))
    }

    fn optimize(&self, mut state: SessionState, plan: LogicalPlan) -> Result<Planned> {
        dialect::set_time_zone(&mut state, self.viewer.variables.time_zone());
        dialect::set_start_times(&mut state, self.viewer.times);
        let (names, written) = (dialect::column_names(&plan), plan.schema().clone());
        let roundings = rounding::roundings(&plan);
        let plan = dialect::in_time_zone(
            &state,
            dialect::optimize_for_client(&state, plan, self.viewer.shows_zeros)?,
        )?;
        let fields = plan.schema().fields().iter().zip(names);
        let fields = fields.map(|(field, name)| (**field).clone().with_name(name));
        let fields =
            fields.zip(written.fields()).map(|(field, written)| match SqlType::of(written) {
                own @ SqlType { base: BaseType::ZonedTime, .. } => {
                    with_utc_offset(own.mark(field), dialect::offset_now(&state))
                }
                own @ SqlType { base: BaseType::Bits, .. } => own.mark(field),
                _ => field,
            });
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Ok(Planned { state, plan, schema, roundings })
    }
}

/// Tells the system tables whose rows to show, and takes away the functions that read files.
fn confine(mut state: SessionState, reader: &Identity) -> Result<SessionState> {
    state.config_mut().set_extension(Arc::new(reader.clone()));
    if !reader.admin {
        let names =
            state.table_functions().keys().filter(|name| !GENERATORS.contains(&name.as_str()));
        for name in names.cloned().collect::<Vec<_>>() {
            state.deregister_udtf(&name).map_err(to_error)?;
        }
    }
    Ok(state)
}
