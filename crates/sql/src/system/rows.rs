//! The columns of each system table. A table's schema is that of its batch of no rows.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringViewArray,
    TimestampMicrosecondArray,
};
use chrono::{DateTime, Utc};
use pivotwell_catalog::{
    AdaptationRecord, Coordinator, Health, QueryRecord, QueryState, Table, User,
};
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::repeats::Warning;
use pivotwell_protocol::{Error, Identity, Result};

use super::{Live, WorkerRow};
use crate::tables::FileCounts;

pub fn queries(
    rows: &[QueryRecord],
    live: &dyn Live,
    reader: Option<&Identity>,
) -> Result<RecordBatch> {
    let totals =
        |it: &QueryRecord| reader.filter(|reader| it.is_open_to(reader)).map(|_| it.totals);
    let forecast = |it: &QueryRecord| match totals(it).and(Some(it.state))? {
        QueryState::Finished => {
            Some(Forecast { progress: 1.0, seconds_left: Some(0.0), ..Forecast::default() })
        }
        _ => it.finished_at.is_none().then(|| live.forecast(it.id))?,
    };
    let forecasts: HashMap<_, _> =
        rows.iter().filter_map(|it| Some((it.id, forecast(it)?))).collect();
    Columns::of(rows)
        .count("query_id", |it| it.id.0)
        .text("application_name", |it| Some(&it.application_name))
        .text("user_name", |it| Some(&it.user.name))
        .text("sql", |it| Some(&it.sql))
        .text("state", |it| Some(it.state.to_string()))
        .time("submitted_at", |it| it.submitted_at)
        .time("finished_at", |it| it.finished_at)
        .count("plan_version", |it| totals(it).map(|it| u64::from(it.plan_version.0)))
        .count("rows_streamed", |it| it.totals.rows_streamed.0)
        .count("bytes_shuffled", |it| totals(it).map(|it| it.bytes_shuffled.0))
        .count("bytes_broadcast", |it| totals(it).map(|it| it.bytes_broadcast.0))
        .count("bytes_spilled", |it| totals(it).map(|it| it.bytes_spilled.0))
        .count("attempts_retried", |it| totals(it).map(|it| it.attempts_retried))
        .text("error", |it| it.error.as_ref())
        .text("sqlstate", |it| it.sqlstate.as_ref())
        .text("waiting_for", |it| it.finished_at.is_none().then(|| live.waiting_for(it.id))?)
        .text("coordinator", |it| Some(&it.coordinator))
        .count("takeovers", |it| u64::from(it.takeovers))
        .real("cpu_seconds", |it| totals(it).map(|it| it.costs.cpu.as_secs_f64()))
        .real("queued_seconds", |it| totals(it).map(|it| it.costs.queued.as_secs_f64()))
        .count("bytes_scanned", |it| totals(it).map(|it| it.costs.bytes_scanned.0))
        .count("memory_peak_bytes", |it| totals(it).map(|it| it.costs.memory_peak.0))
        .real("discarded_cpu_seconds", |it| {
            totals(it).map(|it| it.costs.cpu_discarded.as_secs_f64())
        })
        .count("outputs_discarded", |it| totals(it).map(|it| it.costs.outputs_discarded))
        .real("idle_seconds", |it| totals(it).map(|it| it.costs.idle.as_secs_f64()))
        .count("detours", |it| totals(it).map(|it| it.costs.detours))
        .real("progress", |it| Some(forecasts.get(&it.id)?.progress))
        .real("forecast_seconds_left", |it| forecasts.get(&it.id)?.seconds_left)
        .text("forecast_reason", |it| forecasts.get(&it.id)?.reason.clone())
        .text("group_name", |it| it.group.as_ref())
        .finish()
}

pub fn adaptations(rows: &[AdaptationRecord]) -> Result<RecordBatch> {
    Columns::of(rows)
        .count("query_id", |it| it.query.0)
        .count("plan_version", |it| u64::from(it.adaptation.version.0))
        .time("occurred_at", |it| it.occurred_at)
        .text("kind", |it| Some(it.adaptation.kind.to_string()))
        .count("join_id", |it| it.adaptation.join.map(|join| u64::from(join.0)))
        .text("from_strategy", |it| it.adaptation.from.map(|from| from.to_string()))
        .text("to_strategy", |it| it.adaptation.to.map(|to| to.to_string()))
        .text("reason", |it| Some(&it.adaptation.reason))
        .count("estimated_rows", |it| it.adaptation.estimated.map(|size| size.rows.0))
        .count("observed_rows", |it| it.adaptation.observed.rows.0)
        .count("estimated_bytes", |it| it.adaptation.estimated.map(|size| size.bytes.0))
        .count("observed_bytes", |it| it.adaptation.observed.bytes.0)
        .count("slices_kept", |it| it.adaptation.slices_kept)
        .count("slices_remaining", |it| it.adaptation.slices_remaining)
        .count("rows_streamed", |it| it.adaptation.rows_streamed.0)
        .finish()
}

pub fn warnings(rows: &[(pivotwell_protocol::QueryId, Warning)]) -> Result<RecordBatch> {
    Columns::of(rows)
        .count("query_id", |it| it.0.0)
        .text("kind", |it| Some(&it.1.kind))
        .text("message", |it| Some(&it.1.message))
        .finish()
}

pub fn coordinators(rows: &[Coordinator]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("name", |it| Some(&it.member.name))
        .text("version", |it| Some(&it.member.version))
        .text("address", |it| Some(&it.member.address))
        .text("sql", |it| Some(&it.member.sql))
        .text("flight", |it| Some(&it.member.flight))
        .text("http", |it| Some(&it.member.http))
        .count("seats", |it| it.seats as u64)
        .finish()
}

/// What is stored tells the size of tables and of rows that views hide, so not everybody sees it.
pub fn workers(rows: &[WorkerRow], shows_stored: bool) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("name", |it| Some(&it.name))
        .text("address", |it| Some(&it.address))
        .text("state", |it| Some(it.state.to_string()))
        .count("memory_budget_bytes", |it| it.memory_budget.0)
        .count("memory_peak_bytes", |it| it.memory_peak.0)
        .count("running_tasks", |it| u64::from(it.running_tasks))
        .count("slots", |it| u64::from(it.slots))
        .count("memory_resident_bytes", |it| it.memory_resident.0)
        .text("disk", |it| shows_stored.then(|| it.disk.id.to_string()))
        .count("stored_files", |it| shows_stored.then_some(it.stored_files))
        .count("stored_bytes", |it| shows_stored.then_some(it.stored_bytes.0))
        .text("zone", |it| it.zone.clone())
        .count("broken_links", |it| u64::from(it.broken_links))
        .time("state_since", |it| it.state_since)
        .text("trouble", |it| it.state.trouble())
        .finish()
}

pub fn users(rows: &[&User]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("name", |it| Some(&it.name))
        .flag("is_admin", |it| it.admin)
        .flag("reads_all_tables", |it| it.reads_all)
        .flag("has_password", |it| it.verifier.is_some())
        .flag("can_log_in", |it| it.can_log_in && it.verifier.is_some())
        .finish()
}

pub fn user_settings(rows: &[(Option<&str>, &str, &str)]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("user_name", |it| it.0)
        .text("name", |it| Some(it.1))
        .text("value", |it| Some(it.2))
        .finish()
}

/// Each table comes with the counts of its files.
pub fn tables(rows: &[(Arc<Table>, Option<FileCounts>)]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("name", |(it, _)| Some(it.definition.full_name().name))
        .text("kind", |(it, _)| Some(if it.definition.is_stored() { "stored" } else { "external" }))
        .count("row_count", |(it, _)| it.statistics.rows.0)
        .count("size_bytes", |(it, _)| it.statistics.bytes.0)
        .time("analyzed_at", |(it, _)| it.analyzed_at)
        .count("files", |(_, counts)| counts.map(|it| it.files))
        .count("files_under_replicated", |(_, counts)| counts.unwrap_or_default().under_replicated)
        .text("location", |(it, _)| Some(&it.definition.location).filter(|it| !it.is_empty()))
        .count("copies", |(_, counts)| counts.and_then(|it| it.copies))
        .count("file_bytes", |(_, counts)| counts.and_then(|it| Some(it.bytes?.0)))
        .text("schema_name", |(it, _)| Some(it.definition.full_name().schema))
        .count("unsorted_rows", |(_, counts)| counts.and_then(|it| Some(it.unsorted_rows?.0)))
        .time("retained_since", |(_, counts)| counts.and_then(|it| it.retained_since))
        .count("retained_bytes", |(_, counts)| counts.and_then(|it| Some(it.retained_bytes?.0)))
        .finish()
}

pub fn table_statistics(rows: &[(Arc<Table>, Health)]) -> Result<RecordBatch> {
    let factors = rows.iter().map(|(table, it)| it.count.map(|count| count.error_factor(table)));
    let heals = rows.iter().map(|(_, it)| it.auto_analyze);
    Columns::of(rows)
        .text("name", |(table, _)| Some(table.definition.full_name().name))
        .count("catalog_rows", |(table, _)| table.statistics.rows.0)
        .count("counted_rows", |(_, it)| it.count.map(|count| count.rows.0))
        .with("error_factor", Arc::new(factors.collect::<Float64Array>()))
        .time("counted_at", |(_, it)| it.count.map(|count| count.at))
        .count("query_id", |(_, it)| it.count.map(|count| count.query.0))
        .time("analyzed_at", |(table, _)| table.analyzed_at)
        .with("auto_analyze", Arc::new(heals.collect::<BooleanArray>()))
        .text("schema_name", |(table, _)| Some(table.definition.full_name().schema))
        .finish()
}

/// Turns rows into a batch, one column at a time.
pub(super) struct Columns<'a, Row> {
    rows: &'a [Row],
    columns: Vec<(String, ArrayRef, bool)>,
}

impl<'a, Row> Columns<'a, Row> {
    pub fn of(rows: &'a [Row]) -> Self {
        Self { rows, columns: Vec::new() }
    }

    pub fn count<T: Into<Option<u64>>>(self, name: &str, get: impl Fn(&Row) -> T) -> Self {
        let signed = |count: u64| i64::try_from(count).unwrap_or(i64::MAX);
        let values: Int64Array = self.rows.iter().map(|row| get(row).into().map(signed)).collect();
        self.with(name, Arc::new(values))
    }

    pub fn real<T: Into<Option<f64>>>(self, name: &str, get: impl Fn(&Row) -> T) -> Self {
        let values: Float64Array = self.rows.iter().map(|row| get(row).into()).collect();
        self.with(name, Arc::new(values))
    }

    pub fn text<T: AsRef<str>>(self, name: &str, get: impl Fn(&'a Row) -> Option<T>) -> Self {
        let values: StringViewArray = self.rows.iter().map(get).collect();
        self.with(name, Arc::new(values))
    }

    pub fn flag(self, name: &str, get: impl Fn(&Row) -> bool) -> Self {
        let values: BooleanArray = self.rows.iter().map(get).collect();
        self.with(name, Arc::new(values))
    }

    pub fn time<T>(self, name: &str, get: impl Fn(&Row) -> T) -> Self
    where
        T: Into<Option<DateTime<Utc>>>,
    {
        let micros = self.rows.iter().map(|row| get(row).into().map(|at| at.timestamp_micros()));
        let values = micros.collect::<TimestampMicrosecondArray>().with_timezone("UTC");
        self.with(name, Arc::new(values))
    }

    fn with(mut self, name: &str, values: ArrayRef) -> Self {
        self.columns.push((name.to_owned(), values, true));
        self
    }

    pub fn finish(self) -> Result<RecordBatch> {
        RecordBatch::try_from_iter_with_nullable(self.columns).map_err(Error::internal)
    }
}
