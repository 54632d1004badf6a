//! From the text of `CREATE TABLE`, `INSERT` or `COPY … FROM` to the query that writes its files.

use arrow::datatypes::Fields;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, Projection, lit};
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use futures::FutureExt;
use pivotwell_catalog::duplicate_table;
use pivotwell_dialect::{
    TO_CHARACTER, holds_plain_numeric, padded_width, to_error, with_own_spaces, written_cast,
};
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::lower::{Lowered, lower};
use pivotwell_sql::tables::{Creation, Insertion, Source};

use super::{Planned, Request};
use crate::session::copy_files::Load;
use crate::session::jobs::{NewTable, SentWrite};
use crate::session::parameters::{self, Parameter};
use crate::session::statement::{Command, as_statement};

enum Kind {
    Create(Creation, Source),
    Insert(Insertion, Box<ast::Query>),
}

impl Request {
    /// The types of its parameters.
    pub async fn describe_write(mut self) -> Result<Vec<Parameter>> {
        let query = match self.kind()? {
            Kind::Create(_, Source::Listed { columns, rows }) => rows.unwrap_or(columns),
            Kind::Create(_, Source::Query(query)) => query,
            Kind::Insert(insertion, query) => {
                self.stored_in = insertion.column_types();
                query
            }
        };
        self.pin_query(query).await?;
        self.settle_parameters()
    }

    /// `None` if the table exists, and the statement is content with that.
    pub async fn plan_write(mut self) -> Result<Option<SentWrite>> {
        self.with_new_columns(|it| it.plan_write_once().boxed()).await
    }

    async fn plan_write_once(&mut self) -> Result<Option<SentWrite>> {
        if let Command::Load(load) = &self.statement.command {
            return self.plan_load(&Load::clone(load)).await.map(Some);
        }
        match self.kind()? {
            Kind::Create(creation, source) => self.plan_creation(creation, source).await,
            Kind::Insert(insertion, query) => {
                let rows = Some(self.assigned(&insertion, query).await?.into());
                let layout = insertion.layout;
                Ok(Some(SentWrite {
                    creates: None,
                    layout,
                    rows,
                    if_not_exists: false,
                    views: self.views.clone(),
                }))
            }
        }
    }

    async fn plan_load(
        &mut self,
        Load { table, columns, force_null, location, format }: &Load,
    ) -> Result<SentWrite> {
        let zone = self.viewer.variables.time_zone();
        let (insertion, mut state, files) = self.host.tables.load(
            table,
            columns,
            force_null,
            location,
            format.clone(),
            zone.is_utc(),
        )?;
        pivotwell_dialect::set_time_zone(&mut state, zone);
        let rows = Some(self.lower_into(&insertion, state, files).await?.into());
        Ok(SentWrite {
            creates: None,
            layout: insertion.layout,
            rows,
            if_not_exists: false,
            views: self.views.clone(),
        })
    }

    async fn plan_creation(
        &mut self,
        creation: Creation,
        source: Source,
    ) -> Result<Option<SentWrite>> {
        let Creation { ref name, replace, if_not_exists, .. } = creation;
        if !replace && self.host.tables.exists(name)? {
            return if_not_exists.then_some(None).ok_or(duplicate_table(name));
        }
        let (Source::Query(query) | Source::Listed { columns: query, .. }) = &source;
        let pinned = self.pin_query(query.clone()).await?;
        let (state, written) = self.bind(pinned).await?;
        let written = pivotwell_dialect::print_vectors(written, |_| true).map_err(to_error)?;
        let Planned { state, plan, schema, .. } = self.optimize(state, written.clone())?;
        let replaced = replace.then(|| self.host.tables.stored_table(name).ok()).flatten();
        let (definition, layout) = creation.define(&written, &schema, replaced.map(|it| it.1))?;
        let rows = match source {
            Source::Query(_) => {
                let plan = match as_stored(written, schema.fields(), definition.schema.fields())? {
                    Some(converted) => self.optimize(state.clone(), converted)?.plan,
                    None => plan,
                };
                let has_no_width = |at| padded_width(definition.schema.field(at)) == Some(0);
                let plan = with_own_spaces(plan, has_no_width).map_err(to_error)?;
                Some(lower(&plan, &state).await?)
            }
            Source::Listed { rows: None, .. } => None,
            Source::Listed { rows: Some(mut rows), .. } => {
                let mut insertion = Insertion::into_new(definition.clone(), layout.clone());
                insertion.prepare_values(&mut rows);
                Some(self.assigned(&insertion, rows).await?)
            }
        };
        let creates =
            Some(NewTable { definition, replace, keeps_copies: creation.copies.is_none() });
        let rows = rows.map(Into::into);
        Ok(Some(SentWrite { creates, layout, rows, if_not_exists, views: self.views.clone() }))
    }

    async fn assigned(&mut self, insertion: &Insertion, query: Box<ast::Query>) -> Result<Lowered> {
        self.stored_in = insertion.column_types();
        let pinned = self.pin_query(query).await?;
        let (state, plan) = self.bind(pinned).await?;
        self.lower_into(insertion, state, plan).await
    }

    async fn lower_into(
        &mut self,
        insertion: &Insertion,
        state: SessionState,
        plan: LogicalPlan,
    ) -> Result<Lowered> {
        let (mut defaults, mut existing) = (None, None);
        if let Some(query) = insertion.defaults(&plan)? {
            let pinned = self.pin_query(query).await?;
            defaults = Some(self.bind(pinned).await.map_err(Error::unlocated)?.1);
        }
        if let Some(query) = insertion.existing_rows()? {
            let query = as_statement(query);
            let state = self.host.tables.state_for(std::slice::from_ref(&query))?;
            existing = Some(pivotwell_dialect::plan(&state, query).await?);
        }
        let plan = insertion.assign(plan, defaults, existing)?;
        let Planned { state, plan, .. } = self.optimize(state, plan)?;
        lower(&plan, &state).await
    }

    fn kind(&self) -> Result<Kind> {
        let no_write = || Error::internal("a statement writes no table");
        let Parsed::Statement(statement) = self.statement.syntax()? else { return Err(no_write()) };
        match *statement {
            ast::Statement::CreateTable(create) => {
                parameters::check_none(&create.columns)?;
                let origin = pivotwell_dialect::origin(
                    &self.viewer.variables.time_zone(),
                    self.viewer.times,
                );
                Creation::of(create, &self.statement.text, &origin)
                    .map(|(it, source)| Kind::Create(it, source))
            }
            ast::Statement::Insert(insert) => {
                self.host.tables.insertion(insert).map(|(it, query)| Kind::Insert(it, query))
            }
            _ => Err(no_write()),
        }
    }
}

/// A plan as written, with a cast of each column that is stored with a plain `numeric`, or as a `char(n)` of
/// another width than it is `computed` with. `None` if none is.
fn as_stored(
    written: LogicalPlan,
    computed: &Fields,
    stored: &Fields,
) -> Result<Option<LogicalPlan>> {
    let new_width = |at: usize| {
        padded_width(&stored[at]).filter(|it| *it > 0 && padded_width(&computed[at]) != Some(*it))
    };
    let is_plain = |at: usize| holds_plain_numeric(stored[at].data_type());
    if !(0..stored.len()).any(|at| is_plain(at) || new_width(at).is_some()) {
        return Ok(None);
    }
    let values = written.schema().iter().enumerate().map(|(at, column)| {
        match new_width(at) {
            Some(width) => TO_CHARACTER.call(vec![column.into(), lit(i64::from(width))]),
            None if is_plain(at) => written_cast(column.into(), stored[at].data_type().clone()),
            None => column.into(),
        }
        .alias(format!("stored {at}"))
    });
    let rows = Projection::try_new(values.collect(), written.into()).map_err(to_error)?;
    Ok(Some(LogicalPlan::Projection(rows)))
}
