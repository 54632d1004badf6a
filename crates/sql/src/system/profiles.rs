//! The system tables that show the parts of each query's profile, for as long as that is kept.

use arrow::array::RecordBatch;
use pivotwell_catalog::{Catalog, QueryFilter, QueryRecord};
use pivotwell_protocol::profile::{Breakdown, TimeSpent};
use pivotwell_protocol::{Identity, Result, TimeUse};

use super::Live;
use super::rows::Columns;

/// A profile may have a row for each of a thousand workers.
const PROFILES_A_BATCH: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ProfilePart {
    Stages,
    Steps,
    Workers,
    Discards,
}

impl ProfilePart {
    pub const TABLES: [(&str, Self); 4] = [
        ("query_stages", Self::Stages),
        ("query_steps", Self::Steps),
        ("query_workers", Self::Workers),
        ("query_discards", Self::Discards),
    ];

    /// The first page that has rows. A query that reads a view which hides rows from `reader` has none.
    pub fn read(
        self,
        catalog: &Catalog,
        live: &dyn Live,
        filter: QueryFilter,
        reader: &Identity,
    ) -> Result<Vec<RecordBatch>> {
        let mut ids = filter.ids.clone();
        loop {
            let profiled = live.profiled(ids.clone(), PROFILES_A_BATCH)?;
            let Some(last) = profiled.last() else { return Ok(Vec::new()) };
            ids.start = last.0 + 1;
            let mut profiles = Vec::new();
            for id in profiled {
                let records =
                    catalog.queries(&QueryFilter { ids: id.0..id.0 + 1, ..filter.clone() }, 1)?;
                if let Some(record) = records.into_iter().find(|it| it.is_open_to(reader)) {
                    profiles.extend(live.breakdown(id)?.map(|breakdown| (record, breakdown)));
                }
            }
            let batch = self.rows(&profiles)?;
            if batch.num_rows() > 0 {
                return Ok(vec![batch]);
            }
        }
    }

    pub fn rows(self, profiles: &[(QueryRecord, Breakdown)]) -> Result<RecordBatch> {
        match self {
            Self::Stages => of_queries(&flatten(profiles, |it| &it.stages))
                .count("stage", |(_, it)| u64::from(it.id.0))
                .text("title", |(_, it)| Some(&it.title))
                .real("seconds", |(_, it)| it.seconds)
                .real("cpu_seconds", |(_, it)| it.cpu_seconds)
                .count("attempts", |(_, it)| it.attempts)
                .real("longest_attempt_seconds", |(_, it)| it.longest_attempt_seconds)
                .text("hot_keys", |(_, it)| {
                    (!it.hot_keys.is_empty()).then(|| it.hot_keys.join("; "))
                })
                .count("workers", |(_, it)| it.finishes.as_ref().map(|it| u64::from(it.workers)))
                .real("launched_after", |(_, it)| it.finishes.as_ref().map(|it| it.launched))
                .real("half_finished_after", |(_, it)| it.finishes.as_ref().map(|it| it.half))
                .real("most_finished_after", |(_, it)| it.finishes.as_ref().map(|it| it.most))
                .real("all_finished_after", |(_, it)| it.finishes.as_ref().map(|it| it.last))
                .text("last_worker", |(_, it)| Some(&it.last_worker()?.name))
                .text("last_cause", |(_, it)| Some(it.last_worker()?.cause.to_string()))
                .text("last_detail", |(_, it)| Some(&it.last_worker()?.detail))
                .spent(|it| it.finishes.as_ref().map(|it| &it.spent))
                .finish(),
            Self::Steps => of_queries(&flatten(profiles, |it| &it.steps))
                .count("stage", |(_, it)| it.stage.map(|stage| u64::from(stage.0)))
                .text("step", |(_, it)| Some(&it.title))
                .real("seconds", |(_, it)| it.seconds)
                .real("cpu_seconds", |(_, it)| it.cpu_seconds)
                .count("output_rows", |(_, it)| it.rows.map(|rows| rows.0))
                .count("output_bytes", |(_, it)| it.bytes.map(|bytes| bytes.0))
                .count("memory_peak_bytes", |(_, it)| it.memory_peak.0)
                .count("bytes_spilled", |(_, it)| it.spilled.0)
                .finish(),
            Self::Workers => of_queries(&flatten(profiles, |it| &it.workers))
                .text("worker", |(_, it)| Some(&it.name))
                .count("attempts", |(_, it)| it.attempts)
                .real("attempt_seconds", |(_, it)| it.attempt_seconds)
                .real("expected_seconds", |(_, it)| it.expected_seconds)
                .real("cpu_seconds", |(_, it)| it.cpu_seconds)
                .real("idle_seconds", |(_, it)| it.idle_seconds)
                .count("memory_peak_bytes", |(_, it)| it.memory_peak.0)
                .count("bytes_sent", |(_, it)| it.bytes_sent.0)
                .count("bytes_received", |(_, it)| it.bytes_received.0)
                .count("peers", |(_, it)| it.peers)
                .count("detours", |(_, it)| it.detours)
                .count("file_bytes_sent", |(_, it)| it.files.sent.0)
                .count("file_bytes_received", |(_, it)| it.files.received.0)
                .count("file_reads_served", |(_, it)| it.files.reads_served)
                .count("file_reads_made", |(_, it)| it.files.reads_made)
                .count("file_peers", |(_, it)| it.files.peers)
                .real("file_wait_seconds", |(_, it)| it.files.wait.as_secs_f64())
                .spent(|it| Some(&it.spent).filter(|it| !it.is_empty()))
                .finish(),
            Self::Discards => of_queries(&flatten(profiles, |it| &it.discards))
                .text("reason", |(_, it)| Some(it.reason.to_string()))
                .count("attempts", |(_, it)| it.attempts)
                .count("outputs", |(_, it)| it.outputs)
                .real("cpu_seconds", |(_, it)| it.cpu_seconds)
                .finish(),
        }
    }
}

impl<'b, T> Columns<'_, (&'b QueryRecord, &'b T)> {
    /// One for each use of slot time. They are NULL in a profile that an earlier version stored.
    fn spent(self, of: impl Fn(&T) -> Option<&TimeSpent>) -> Self {
        TimeUse::ALL.iter().fold(self, |columns, purpose| {
            let seconds = |spent: &TimeSpent| spent.get(purpose).copied().unwrap_or_default();
            columns.real(&format!("slot_seconds_{purpose}"), |(_, it)| of(it).map(seconds))
        })
    }
}

fn flatten<T>(
    profiles: &[(QueryRecord, Breakdown)],
    part: fn(&Breakdown) -> &Vec<T>,
) -> Vec<(&QueryRecord, &T)> {
    profiles.iter().flat_map(|(query, it)| part(it).iter().map(move |row| (query, row))).collect()
}

/// A condition on either of these columns spares the scan the other queries' profiles.
fn of_queries<'a, 'b, T>(
    rows: &'a [(&'b QueryRecord, &'b T)],
) -> Columns<'a, (&'b QueryRecord, &'b T)> {
    Columns::of(rows)
        .count("query_id", |(query, _)| query.id.0)
        .text("application_name", |(query, _)| Some(&query.application_name))
}
