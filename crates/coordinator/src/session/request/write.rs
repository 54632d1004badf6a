//! From the text of `CREATE TABLE`, `ALTER TABLE`, `INSERT` or `COPY … FROM` to the query that writes its files.

use arrow::array::RecordBatch;
use arrow::datatypes::{Fields, SchemaRef};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, Projection, lit};
use datafusion::sql::parser::Statement as Parsed;
use datafusion::sql::sqlparser::ast;
use futures::FutureExt;
use pivotwell_catalog::encoding::SentBatch;
use pivotwell_catalog::{QualifiedName, WrittenName, conflict};
use pivotwell_dialect::{
    RowCheck, TO_CHARACTER, holds_plain_numeric, padded_width, to_error, with_own_spaces,
    written_cast,
};
use pivotwell_protocol::{BadRows, Error, Format, Result, SqlState};
use pivotwell_sql::lower::{Lowered, lower};
use pivotwell_sql::tables::{
    Creation, Insertion, Modification, Source, UploadedColumns, take_partitioning, written_name,
};

use super::{Planned, Request};
use crate::session::commands::load::REJECT_COLUMNS;
use crate::session::gathering::MOST_INSERT_BYTES;
use crate::session::jobs::{NewTable, SentWrite};
use crate::session::parameters::{self, Destination, Parameter, Part, Purpose};
use crate::session::statement::copy_files::{Load, LoadSource};
use crate::session::statement::{Command, as_statement};

enum Kind {
    Create(Creation, Source),
    /// With its partitioning.
    CreateInIceberg(Creation, Source, Vec<(String, String)>),
    Insert(Insertion, Box<ast::Query>),
    Modify(Box<Modification>),
}

impl Request {
    /// The types of its parameters, and the columns of its `RETURNING`.
    pub async fn describe_write(mut self) -> Result<(Vec<Parameter>, Option<SchemaRef>)> {
        self.purpose = Purpose::Describing;
        let query = match self.kind()? {
            Kind::Modify(modification) => return self.describe_modification(&modification).await,
            Kind::Create(_, source) | Kind::CreateInIceberg(_, source, _) => match source {
                Source::Listed { columns, rows } => rows.unwrap_or(columns),
                Source::Query(query) => query,
            },
            Kind::Insert(insertion, query) => {
                self.stored_in =
                    Destination { columns: insertion.column_types(), part: Part::Whole };
                query
            }
        };
        self.pin_query(query).await?;
        Ok((self.settle_parameters()?, None))
    }

    /// `None` if the table exists, and the statement is content with that.
    pub async fn plan_write(mut self, may_gather: bool) -> Result<Option<SentWrite>> {
        let write = self.with_new_columns(|it| it.plan_write_once(may_gather).boxed()).await?;
        Ok(write.map(|it| SentWrite { views: Vec::from_iter(self.views), ..it }))
    }

    async fn plan_write_once(&mut self, may_gather: bool) -> Result<Option<SentWrite>> {
        if let Command::Load(load) = &self.statement.command {
            return self.plan_load(&Load::clone(load)).await.map(Some);
        }
        if let Command::Fill(filling) = self.statement.command.clone() {
            return self.plan_filling(&filling).await;
        }
        if let Command::Restore(restore) = self.statement.command.clone() {
            return self.plan_restore(&restore).await.map(Some);
        }
        if self.statement.command == Command::AlterColumns
            && let Parsed::Statement(statement) = self.statement.syntax()?
            && let ast::Statement::AlterTable(alter) = *statement
        {
            return self.plan_alteration(alter).await;
        }
        match self.kind()? {
            Kind::Modify(modification) => self.plan_modification(*modification).await.map(Some),
            Kind::Create(creation, source) => self.plan_creation(creation, source).await,
            Kind::CreateInIceberg(creation, source, partitioning) => {
                self.plan_in_iceberg(creation, source, partitioning).await
            }
            Kind::Insert(insertion, query) => {
                if may_gather && let Some(rows) = self.computed(&insertion, &query).await? {
                    let (layout, computed) = (insertion.layout, Some(SentBatch(rows)));
                    return Ok(Some(SentWrite { layout, computed, ..Default::default() }));
                }
                let rows = Some(self.assigned(&insertion, query).await?.into());
                let layout = insertion.layout;
                Ok(Some(SentWrite { creates: None, layout, rows, ..Default::default() }))
            }
        }
    }

    /// The columns that a `COPY` fills.
    pub fn describe_load(&self) -> Result<UploadedColumns> {
        let Command::Load(load) = &self.statement.command else {
            return Err(Error::internal("a statement loads no table"));
        };
        let into =
            self.host.tables.insertion_into(&load.table, &load.columns, &self.principal()?)?;
        check_load(load, &into)?;
        Ok(UploadedColumns::of(&into))
    }

    async fn plan_load(
        &mut self,
        load @ Load { table, columns, forced, source, format, rejects, .. }: &Load,
    ) -> Result<SentWrite> {
        let (tables, who) = (&self.host.tables, self.principal()?);
        let (insertion, location, uploaded) = match source {
            LoadSource::Location(location) => {
                (tables.insertion_into(table, columns, &who)?, Some(location.as_str()), None)
            }
            LoadSource::Round { columns, .. } => {
                (tables.insertion_of_upload(table, columns, &who)?, None, Some(columns))
            }
            LoadSource::Client { .. } => {
                return Err(Error::unsupported("COPY FROM STDIN through this client").with_hint(
                    "Use psql's \\copy, a PostgreSQL driver, or Flight SQL's ingestion.",
                ));
            }
        };
        check_load(load, &insertion)?;
        let zone = self.viewer.variables.time_zone();
        let (mut state, files) =
            self.host.tables.load(&insertion, forced, location, uploaded, format.clone(), &zone)?;
        pivotwell_dialect::set_time_zone(&mut state, zone);
        let insertion = match (rejects, format) {
            (Some(rejects), Format::Csv(csv)) if csv.bad_rows == BadRows::Report => {
                let columns = REJECT_COLUMNS.map(|(name, _)| name.to_owned());
                let aside = self.host.tables.insertion_into(
                    &rejects.table,
                    &columns,
                    &self.principal()?,
                )?;
                check_load(load, &aside)?;
                let message = "REJECTS must name another table than the one that is loaded";
                Some(aside)
                    .filter(|it| it.table.id != insertion.table.id)
                    .ok_or_else(|| Error::new(SqlState::INVALID_PARAMETER_VALUE, message))?
            }
            _ => insertion,
        };
        let rows = Some(self.lower_into(&insertion, state, files).await?.into());
        Ok(SentWrite { creates: None, layout: insertion.layout, rows, ..Default::default() })
    }

    /// Fails unless it is allowed. False if the table exists, and the statement is content with that.
    fn is_to_create(&self, creation: &Creation) -> Result<bool> {
        let (directory, name) =
            (self.host.tables.directory()?, QualifiedName::from_text(&creation.name));
        match directory.check_creation(&self.principal()?, &name, "table", creation.replace) {
            Err(it) if creation.if_not_exists && it.state == SqlState::DUPLICATE_TABLE => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    async fn plan_in_iceberg(
        &mut self,
        creation: Creation,
        source: Source,
        partitioning: Vec<(String, String)>,
    ) -> Result<Option<SentWrite>> {
        let name = QualifiedName::from_text(&creation.name);
        let written = WrittenName { schema: Some(name.schema.clone()), name: name.name.clone() };
        self.host.tables.discover(&self.principal()?, &written)?;
        let replaces = self.host.tables.directory()?.relation(&name).is_ok();
        if !self.is_to_create(&creation)? {
            return Ok(None);
        }
        let (Source::Query(query) | Source::Listed { columns: query, .. }) = &source;
        let pinned = self.pin_query(query.clone()).await?;
        let (state, written) = self.bind(pinned).await?;
        let written = pivotwell_dialect::print_vectors(written, |_| true).map_err(to_error)?;
        let columns = self.optimize(state.clone(), written.clone())?.schema;
        let tables = &self.host.tables;
        let mut insertion = creation.stage_in_iceberg(tables, &columns, partitioning, replaces)?;
        let rows = match source {
            Source::Query(_) => Some(self.lower_into(&insertion, state, written).await?),
            Source::Listed { rows: None, .. } => None,
            Source::Listed { rows: Some(mut rows), .. } => {
                insertion.prepare_values(&mut rows);
                Some(self.assigned(&insertion, rows).await?)
            }
        };
        let (rows, if_not_exists) = (rows.map(Into::into), creation.if_not_exists);
        Ok(Some(SentWrite { rows, if_not_exists, ..Default::default() }))
    }

    pub(super) async fn plan_creation(
        &mut self,
        creation: Creation,
        source: Source,
    ) -> Result<Option<SentWrite>> {
        let Creation { ref name, replace, if_not_exists, .. } = creation;
        if !self.is_to_create(&creation)? {
            return Ok(None);
        }
        let (Source::Query(query) | Source::Listed { columns: query, .. }) = &source;
        let pinned = self.pin_query(query.clone()).await?;
        let (state, written) = self.bind(pinned).await?;
        let written = pivotwell_dialect::print_vectors(written, |_| true).map_err(to_error)?;
        let Planned { state, plan, schema, .. } = self.optimize(state, written.clone())?;
        let replaced = replace.then(|| self.host.tables.stored_table(name).ok()).flatten();
        let (definition, layout) = creation.define(&written, &schema, replaced.map(|it| it.1))?;
        if matches!(source, Source::Query(_)) && !layout.checks.is_empty() {
            return Err(Error::unsupported("CHECK without a list of columns"));
        }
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
            Source::Listed { rows: None, .. } => {
                Insertion::into_new(definition.clone(), layout.clone())
                    .conditions()
                    .map(|_| None)?
            }
            Source::Listed { rows: Some(mut rows), .. } => {
                let mut insertion = Insertion::into_new(definition.clone(), layout.clone());
                insertion.prepare_values(&mut rows);
                Some(self.assigned(&insertion, rows).await?)
            }
        };
        let creates = Some(NewTable {
            definition,
            replace,
            keeps_copies: creation.copies.is_none(),
            refills: None,
        });
        let rows = rows.map(Into::into);
        Ok(Some(SentWrite { creates, layout, rows, if_not_exists, ..Default::default() }))
    }

    /// Where and when the statement was written.
    pub(super) fn origin(&self) -> String {
        pivotwell_dialect::origin(&self.viewer.variables.time_zone(), self.viewer.times)
    }

    pub(super) async fn assigned(
        &mut self,
        insertion: &Insertion,
        query: Box<ast::Query>,
    ) -> Result<Lowered> {
        self.stored_in = Destination { columns: insertion.column_types(), part: Part::Whole };
        let pinned = self.pin_query(query).await?;
        let (state, plan) = self.bind(pinned).await?;
        self.lower_into(insertion, state, plan).await
    }

    /// The rows of a small `INSERT … VALUES` that reads no table, as they are to be stored.
    async fn computed(
        &mut self,
        insertion: &Insertion,
        query: &ast::Query,
    ) -> Result<Option<RecordBatch>> {
        let is_small = self.statement.text.len() < MOST_INSERT_BYTES / 8;
        if !is_small
            || !matches!(*query.body, ast::SetExpr::Values(_))
            || insertion.is_into_iceberg()
            || !insertion.can_be_gathered()
            || self.is_under_policies(insertion)?
        {
            return Ok(None);
        }
        self.stored_in = Destination { columns: insertion.column_types(), part: Part::Whole };
        let pinned = self.pin_query(query.clone().into()).await?;
        if !self.pinned_tables.is_empty() {
            return Ok(None);
        }
        let (state, plan) = self.bind(pinned).await?;
        let defaults = self.defaults(insertion, plan.schema().fields().len()).await?;
        let plan = self.optimize(state, insertion.assign(plan, defaults)?)?.plan;
        let rows = insertion.compute(&plan);
        Ok(rows.filter(|it| it.get_array_memory_size() <= MOST_INSERT_BYTES))
    }

    async fn lower_into(
        &mut self,
        insertion: &Insertion,
        state: SessionState,
        plan: LogicalPlan,
    ) -> Result<Lowered> {
        let defaults = self.defaults(insertion, plan.schema().fields().len()).await?;
        let existing = self.existing_rows(insertion).await?;
        let reads_table = existing.is_some();
        let verdicts = self.verdicts(insertion, &[RowCheck::Inserted]).await?;
        let plan = insertion.check_policies(insertion.assign(plan, defaults)?, verdicts);
        let plan = insertion.check_rows(plan.map_err(to_error)?, 0, None)?;
        let plan = insertion.partitioned(insertion.check_keys(plan, existing)?)?;
        let Planned { state, plan, .. } = self.optimize(state, plan)?;
        let lowered = lower(&plan, &state).await?;
        if reads_table { self.hidden_unless_readable(lowered, insertion) } else { Ok(lowered) }
    }

    /// See [`Insertion::defaults`].
    pub(super) async fn defaults(
        &mut self,
        insertion: &Insertion,
        given: usize,
    ) -> Result<Option<LogicalPlan>> {
        let Some(query) = insertion.defaults(given)? else { return Ok(None) };
        let pinned = self.pin_query(query).await?;
        Ok(Some(self.bind(pinned).await.map_err(Error::unlocated)?.1))
    }

    /// See [`Insertion::existing_rows`].
    pub(super) async fn existing_rows(&self, insertion: &Insertion) -> Result<Option<LogicalPlan>> {
        let Some(query) = insertion.existing_rows()?.map(as_statement) else { return Ok(None) };
        let (name, id) = (&insertion.table.definition.name, insertion.table.id);
        let state =
            self.host.tables.state_for(&[(name.clone(), id)], std::slice::from_ref(&query))?;
        pivotwell_dialect::plan(&state.ok_or_else(|| conflict(name))?, query).await.map(Some)
    }

    /// For a write that reads its `target` whatever its user's rights. The profile would count the rows.
    pub(super) fn hidden_unless_readable(
        &self,
        mut write: Lowered,
        target: &Insertion,
    ) -> Result<Lowered> {
        let (directory, who) = (self.host.tables.directory()?, self.principal()?);
        if !directory.entry_of(&target.table).is_some_and(|it| directory.is_open_to(&who, it)) {
            write.hide_rows_of(&target.table.definition.name);
        }
        Ok(write)
    }

    fn kind(&self) -> Result<Kind> {
        let no_write = || Error::internal("a statement writes no table");
        let Parsed::Statement(statement) = self.statement.syntax()? else { return Err(no_write()) };
        let (with, statement) = match pivotwell_dialect::change_after_with(&statement) {
            Some((with, change)) => (Some(with.clone()), change.clone()),
            None => (None, *statement),
        };
        if changes_the_past(&statement) {
            return Err(pivotwell_dialect::no_past_of("of the table that a statement changes"));
        }
        match statement {
            ast::Statement::CreateTable(mut create) => {
                parameters::check_none(&create.columns)?;

                let (directory, written) =
                    (self.host.tables.directory()?, written_name(&create.name)?);
                let name = directory.place(&self.principal()?, &written, create.temporary)?;
                let is_attached = directory.namespace_of(&name.schema).is_some();
                let partitioning =
                    is_attached.then(|| take_partitioning(&mut create)).transpose()?;
                let (creation, source) =
                    Creation::of(create, &name, &self.statement.text, &self.origin())?;
                Ok(match partitioning {
                    Some(partitioning) => Kind::CreateInIceberg(creation, source, partitioning),
                    None => Kind::Create(creation, source),
                })
            }
            ast::Statement::Insert(insert) if insert.on.is_none() && insert.returning.is_none() => {
                self.host
                    .tables
                    .insertion(with, insert, &self.principal()?)
                    .map(|(it, query)| Kind::Insert(it, query))
            }
            change => Ok(Kind::Modify(
                self.host.tables.modification(with, change, &self.principal()?)?.into(),
            )),
        }
    }
}

/// Those kinds of load rest on a transaction of ours, which an Iceberg table is no part of.
fn check_load(load: &Load, into: &Insertion) -> Result<()> {
    let is_plain = matches!(load.source, LoadSource::Location(_))
        && load.new_files.is_none()
        && load.rejects.is_none();
    (is_plain || !into.is_into_iceberg()).then_some(()).ok_or_else(|| {
        Error::unsupported("COPY with STDIN, NEW_FILES or REJECTS for an Iceberg table")
            .with_hint("Load a stored table, and INSERT from that.")
    })
}

fn changes_the_past(statement: &ast::Statement) -> bool {
    use ast::FromTable::{WithFromKeyword, WithoutKeyword};
    let is_past =
        |it: &ast::TableFactor| matches!(it, ast::TableFactor::Table { version: Some(_), .. });
    match statement {
        ast::Statement::Update(update) => is_past(&update.table.relation),
        ast::Statement::Merge(merge) => is_past(&merge.table),
        ast::Statement::Delete(ast::Delete {
            from: WithFromKeyword(from) | WithoutKeyword(from),
            ..
        }) => from.iter().any(|it| is_past(&it.relation)),
        _ => false,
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
