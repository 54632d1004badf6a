//! The one read path. Every query for the cluster passes [`Planning::read`], whoever gets its rows.
//!
//! Its tables are pinned, and its rights checked, by the questions that a [`TableServer`] answers. A
//! sandbox asks them as it plans, and a [cached plan](super::plan_cache) asks the same ones again. So the
//! cache supplies only a plan, which is then [admitted](Planning::admit) like any other.

use arrow::datatypes::SchemaRef;
use chrono::TimeDelta;
use futures::FutureExt;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_catalog::{Change, Reading, Refill, WriteSource};
use pivotwell_dialect::StartTimes;
use pivotwell_dialect::barrier::conceal;
use pivotwell_protocol::Result;
use pivotwell_protocol::parking::{CpuBudget, Overrun};
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::remote::{SentQuery, TableServer};
use std::sync::Arc;

use super::answer::Source;
use super::commands::iceberg::ForIceberg;
use super::history::Record;
use super::jobs::{Inputs, NewTable, SentWrite, Task};
use super::plan_cache::{Found, Hit, Pattern, PreparedPlan};
use super::planning::Planning;
use super::request::marker_of;
use super::statement::{Command, Place};
use super::variables::Shortcut;
use super::writes::{PlannedWrite, Writing};
use crate::driver::ParkingTerms;

/// Of a plan's program. The rest of a plan is in proportion, so the cache takes some 100 MiB at most.
const LARGEST_PROGRAM: usize = 16 << 10;

/// The first key of each of the two plans. They fit a `smallint`.
const STAND_INS: [i64; 2] = [32_103, 32_411];

/// Of a query's rows.
#[derive(Clone, Copy, PartialEq)]
enum Receiver {
    Client,
    /// Or anything else that keeps them all, even if they are one short row.
    File,
}

impl Planning {
    pub async fn explain(self) -> Result<String> {
        if self.inputs.statement.place() != Some(Place::Cluster) {
            return self.run(Task::Explain, |text, _| Ok(text)).await;
        }
        let (driver, settings) = (self.engine.driver.clone(), self.settings());
        let (ordering, _wanted) = self.engine.ordering(&self.inputs.viewer.identity.name);
        self.read(None, Receiver::Client, move |lowered, _| {
            lowered.outline.map_or_else(|| driver.explain(lowered.query, settings, &ordering), Ok)
        })
        .await
    }

    /// Starts it on the cluster.
    pub async fn submit(mut self, record: &Record) -> Result<(SchemaRef, Source)> {
        self.whole_read = record.whole_read.clone();
        let (engine, settings, id) = (self.engine.clone(), self.settings(), record.id);
        let user = self.inputs.viewer.identity.name.clone();
        engine.driver.check_room_for(&user)?;
        let (ordering, _wanted) = engine.ordering(&user);
        let is_repeatable = self.snapshot.is_some() || self.listings.is_some();
        let (hit, unknown) = match engine.plan_cache.find(&self.inputs, is_repeatable) {
            Found::Nothing => (None, None),
            Found::Unknown(unknown) => (None, Some(unknown)),
            Found::Hit(hit) => (Some(hit), None),
            // Unboxed, this future makes a session's too deep for the compiler to check.
            Found::Due(due, pattern) => (
                self.prepare(&pattern).boxed().await.map(|plan| due.keep(plan, pattern.keys)),
                None,
            ),
        };
        let (owned, inputs) = (record.owned.clone(), self.inputs.clone());
        let submit = move |mut lowered: Lowered, schema| {
            if !inputs.statement.is_internal {
                owned.parking.lock().terms = parking_terms(&inputs, &mut lowered);
            }
            engine.tables.note_counts(id, &lowered.counted);
            let running = engine.driver.submit(id, user, lowered, settings, &ordering)?;
            if let Some(unknown) = unknown.filter(|_| running.is_lookup()) {
                engine.plan_cache.note_lookup(unknown);
            }
            Ok((schema, Source::Cluster(Box::new(running))))
        };
        self.read(hit, Receiver::Client, submit).await
    }

    /// A query for the cluster, whatever it reads, and its columns.
    pub async fn lower(mut self, record: &Record) -> Result<(Lowered, SchemaRef)> {
        self.whole_read = record.whole_read.clone();
        self.read(None, Receiver::File, |lowered, schema| Ok((lowered, schema))).await
    }

    /// `None` if the table exists, and the statement is content with that.
    pub async fn plan_write(self, may_gather: bool) -> Result<Option<PlannedWrite>> {
        let planning = self.clone();
        let restore = move |write: SentWrite, tables: &TableServer| {
            let SentWrite {
                creates,
                alters,
                layout,
                rows,
                if_not_exists,
                modifying,
                returning,
                computed,
                views,
                added_columns,
            } = write;
            let rows = rows.map(|rows| tables.restore(rows)).transpose()?;
            if let Some(target) = tables.iceberg.lock().take() {
                return Ok(PlannedWrite::Iceberg(Box::new(ForIceberg {
                    target,
                    rows,
                    if_not_exists,
                })));
            }
            let change = match creates {
                Some(NewTable { definition, refills: Some((old, reason, changes)), .. }) => {
                    Change::Refill { old, definition, layout: layout.clone(), reason, changes }
                }
                Some(NewTable { definition, replace, keeps_copies, .. }) => Change::Create {
                    definition,
                    layout: layout.clone().into(),
                    replace,
                    keeps_copies,
                },
                None if let Some(altered) = alters => {
                    Change::Alter { table: tables.written()?, altered, layout: layout.clone() }
                }
                None => Change::Append(tables.written()?),
            };
            let returning = returning.map(|SentSchema(columns)| columns);
            if let Some(rows) = rows.as_ref().filter(|_| returning.is_some()) {
                // The client keeps these rows, even if the write is rolled back to a savepoint.
                planning.admit(tables, rows, Receiver::File)?;
            }
            let read = sources_of(&change, rows.as_ref(), tables);
            let restores = matches!(change, Change::Refill { reason: Refill::Restore, .. });
            Ok(PlannedWrite::Stored(Box::new(Writing {
                restored_loads: tables.past_loads.filter(|_| restores),
                change,
                layout,
                rows,
                if_not_exists,
                modifying,
                returning,
                computed: computed.map(|it| it.0),
                read,
                views,
                added_columns,
            })))
        };
        self.run(Task::PlanWrite { may_gather }, move |write: Option<_>, tables| {
            write.map(|write| restore(write, tables)).transpose()
        })
        .await
    }

    /// Plans the query, unless the `cached` plan still holds. `finish` gets it on a planning thread.
    async fn read<U: Send + 'static>(
        self,
        cached: Option<Hit>,
        receiver: Receiver,
        finish: impl FnOnce(Lowered, SchemaRef) -> Result<U> + Send + 'static,
    ) -> Result<U> {
        let planning = self.clone();
        let mut admitted = move |lowered: Lowered, schema, tables: &TableServer| {
            planning.admit(tables, &lowered, receiver).and_then(|()| finish(lowered, schema))
        };
        if let Some(hit) = cached {
            let (engine, reader) = (self.engine.clone(), self.inputs.viewer.identity.clone());
            let core = engine.sandboxes.core(&reader.name).await?;
            let mut tables = TableServer::new(self.tables.clone(), reader);
            let binding = self.engine.threads.run(async move {
                let Some((lowered, schema)) = hit.bind(&mut tables).await else {
                    return Ok(Err(admitted));
                };
                engine.metrics.plans_reused.inc();
                admitted(lowered, schema, &tables).map(Ok)
            });
            admitted = match core.spend_on(binding.boxed()).await? {
                Ok(finished) => return Ok(finished),
                Err(unused) => unused,
            };
        }
        let restore = move |(query, SentSchema(schema)): (SentQuery, _), tables: &TableServer| {
            admitted(tables.restore(query)?, schema, tables)
        };
        self.run(Task::Lower, restore).await
    }

    /// Holds a query whose `tables` have been pinned to its transaction's snapshot, and tells the
    /// transaction that it rests on the rows that a client or a file gets.
    fn admit(&self, tables: &TableServer, lowered: &Lowered, receiver: Receiver) -> Result<()> {
        let Lowered { query, program, outline, .. } = lowered;
        if let Some(snapshot) = &self.snapshot {
            let checked =
                snapshot.check(self.engine.catalog(), &tables.read(), program.takes_a_sample());
            checked.map_err(|it| if outline.is_some() { conceal(it, None) } else { it })?;
        }
        let statement = &self.inputs.statement;
        if !statement.is_internal && !matches!(statement.command, Command::Explain { .. }) {
            let is_summary = receiver == Receiver::Client && query.is_summary();
            let reading = if is_summary { Reading::Summary } else { Reading::Rows };
            let _ = self.whole_read.set(tables.note_query(query, reading));
        }
        Ok(())
    }

    /// Plans twice, with other keys and at another time. Unless the one plan becomes the other by a change
    /// of keys, it holds more than the sandbox knew of, such as the seed of a sample.
    async fn prepare(&self, pattern: &Pattern<'_>) -> Option<PreparedPlan> {
        let is_forced = self.inputs.viewer.variables.plan_cache == Shortcut::On;
        let mut inputs =
            Inputs { parameters: pattern.parameters.clone(), ..(*self.inputs).clone() };
        let lower = async |inputs: &Inputs, first| {
            let mut inputs = inputs.clone();
            inputs.statement.text = pattern.text_with(marker_of(first)).into();
            let planning = Planning { inputs: Arc::new(inputs), ..self.clone() };
            planning.lower_for_any_keys(first).await.ok()
        };
        let [keys, other_keys] =
            STAND_INS.map(|first| Vec::from_iter((first..).take(pattern.keys.len())));
        let (query, lowered, columns, dependencies) = lower(&inputs, STAND_INS[0]).await?;
        let plan = PreparedPlan::new((query, &lowered), columns, dependencies, &keys, is_forced)?;
        let program = plan.with_keys(lowered, &other_keys)?.program.encode();
        (program.len() <= LARGEST_PROGRAM).then_some(())?;
        let later = inputs.viewer.times.statement + TimeDelta::microseconds(47_111_111_111_111);
        inputs.viewer.times = StartTimes { transaction: later, statement: later };
        let (_, other, columns, _) = lower(&inputs, STAND_INS[1]).await?;
        (other.program.encode() == program && columns == plan.columns).then_some(plan)
    }

    fn settings(&self) -> pivotwell_protocol::Settings {
        self.inputs.viewer.variables.settings.clone()
    }
}

fn parking_terms(Inputs { viewer, .. }: &Inputs, lowered: &mut Lowered) -> ParkingTerms {
    let overrun = if lowered.outline.is_some() { Overrun::ParksUnforeseen } else { Overrun::Parks };
    ParkingTerms {
        budget: CpuBudget { own: viewer.variables.cpu_budget, overrun },
        rights: Some(Arc::new((viewer.actor(), std::mem::take(&mut lowered.rights)))),
    }
}

/// The tables that a write may read, to make `change` from `rows`.
fn sources_of(change: &Change, rows: Option<&Lowered>, tables: &TableServer) -> Vec<WriteSource> {
    let whole = rows.map(|it| it.query.tables_read_whole()).unwrap_or_default();
    // Its own rows stay in it, and would go with it.
    let target = (!matches!(change, Change::Create { .. })).then(|| &change.definition().name);
    let sources = tables.read().into_iter().map(|table| {
        let name = &table.definition.name;
        let is_copied = target != Some(name) && whole.iter().any(|it| it.name == *name);
        WriteSource { table, is_copied }
    });
    sources.collect()
}
