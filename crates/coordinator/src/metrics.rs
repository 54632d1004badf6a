//! What `/metrics` shows. No label names a query, a user or a worker, so the number of series is
//! the same for any cluster.

use std::time::Duration;

use pivotwell_protocol::Totals;
use pivotwell_sql::system::{WorkerRow, WorkerState};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::driver::Driver;

pub type Labelled<M = Counter> = Family<[(&'static str, String); 1], M>;
type Fraction = Gauge<f64, std::sync::atomic::AtomicU64>;

const LONGEST_LAG: Duration = Duration::from_secs(5);

pub struct Metrics {
    pub connections: Gauge,
    pub queries_running: Gauge,
    pub plans_reused: Counter,
    queries_queued: Gauge,
    queries: Labelled,
    query_seconds: Histogram,
    rows_streamed: Counter,
    bytes: Labelled,
    attempts_retried: Counter,
    workers: Labelled<Gauge>,
    pub workers_lost: Gauge,
    slots: Gauge,
    tasks_running: Gauge,
    fullest_worker_memory_ratio: Fraction,
    scheduler_lag_seconds: Fraction,
    pub files_under_replicated: Gauge,
    pub backup_age_seconds: Gauge,
    registry: Registry,
}

impl Metrics {
    pub fn new(driver: &Driver) -> Self {
        let mut registry = Registry::with_prefix("pivotwell");
        registry.register("pivots", "Rows of the adaptation log, by kind", driver.pivots.clone());
        registry.register(
            "scheduler_step_seconds",
            "Processor time of the scheduler's steps",
            driver.steps.clone(),
        );
        registry.register("scheduler_events", "Events that it has taken", driver.events.clone());
        macro_rules! register {
            ($($name:ident: $metric:expr, $help:literal;)*) => {{
                $(let $name = $metric;
                registry.register(stringify!($name), $help, $name.clone());)*
                Self { $($name,)* registry }
            }};
        }
        let metrics = register! {
            connections: Gauge::default(), "Open client connections";
            queries_running: Gauge::default(), "Queries that have begun and not ended";
            queries_queued: Gauge::default(), "Of those, the ones that wait to be admitted";
            plans_reused: Counter::default(), "Queries that ran by a prepared plan";
            queries: Labelled::default(), "Queries that have ended, by state";
            query_seconds: Histogram::new(exponential_buckets(0.005, 2.0, 20)), "Time to the last row";
            rows_streamed: Counter::default(), "Rows that ended queries released to clients";
            bytes: Labelled::default(), "Bytes that ended queries shuffled, broadcast or spilled";
            attempts_retried: Counter::default(), "Attempts that ended queries ran again";
            workers: Labelled::<Gauge>::default(), "Workers, by state";
            workers_lost: Gauge::default(), "Workers that went without a drain, and are neither back nor retired";
            slots: Gauge::default(), "Slots of the active workers";
            tasks_running: Gauge::default(), "Attempts that workers have been sent and not ended";
            fullest_worker_memory_ratio: Fraction::default(), "The largest share of its budget that a worker has resident";
            scheduler_lag_seconds: Fraction::default(), "Time since the scheduler began its last step";
            files_under_replicated: Gauge::default(), "Stored files with too few copies that can be reached";
            backup_age_seconds: Gauge::default(), "Time since the last complete BACKUP CLUSTER began, or else since 1970";
        };
        // A series that appears only with its first event hides that event from `rate`.
        for state in ["finished", "failed", "cancelled"] {
            metrics.queries.get_or_create(&[("state", state.into())]).inc_by(0);
        }
        metrics
    }

    /// The metrics need no login, so they leave out the work of a query whose view `hides_rows`.
    pub fn query_ended(
        &self,
        state: &'static str,
        seconds: f64,
        totals: &Totals,
        hides_rows: bool,
    ) {
        self.queries_running.dec();
        self.queries.get_or_create(&[("state", state.into())]).inc();
        self.query_seconds.observe(seconds);
        self.rows_streamed.inc_by(totals.rows_streamed.0);
        if hides_rows {
            return;
        }
        self.attempts_retried.inc_by(totals.attempts_retried);
        for (kind, bytes) in [
            ("shuffled", totals.bytes_shuffled),
            ("broadcast", totals.bytes_broadcast),
            ("spilled", totals.bytes_spilled),
        ] {
            self.bytes.get_or_create(&[("kind", kind.into())]).inc_by(bytes.0);
        }
    }

    /// In the OpenMetrics text format.
    pub fn encode(&self, driver: &Driver, workers: &[WorkerRow]) -> String {
        self.scheduler_lag_seconds.set(driver.lag(LONGEST_LAG).as_secs_f64());
        self.queries_queued.set(driver.queued() as i64);
        self.observe_workers(workers);
        let mut text = String::new();
        let _ = prometheus_client::encoding::text::encode(&mut text, &self.registry);
        text
    }

    fn observe_workers(&self, workers: &[WorkerRow]) {
        let in_state = |state| workers.iter().filter(move |worker| worker.state == state);
        for state in WorkerState::ALL {
            let count = in_state(state).count() as i64;
            self.workers.get_or_create(&[("state", state.to_string())]).set(count);
        }
        self.slots.set(in_state(WorkerState::Active).map(|worker| i64::from(worker.slots)).sum());
        self.tasks_running.set(workers.iter().map(|it| i64::from(it.running_tasks)).sum());
        let share = |it: &WorkerRow| it.memory_resident.0 as f64 / it.memory_budget.0.max(1) as f64;
        self.fullest_worker_memory_ratio.set(workers.iter().map(share).fold(0.0, f64::max));
    }
}
