//! What `/metrics` shows.

use pivotwell_protocol::Totals;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

pub struct Metrics {
    pub connections: Gauge,
    pub workers_active: Gauge,
    pub queries_running: Gauge,
    queries: Labelled,
    query_seconds: Histogram,
    pivots: Counter,
    rows_streamed: Counter,
    bytes: Labelled,
    attempts_retried: Counter,
    registry: Registry,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("pivotwell");
        macro_rules! register {
            ($($name:ident: $metric:expr, $help:literal;)*) => {{
                $(let $name = $metric;
                registry.register(stringify!($name), $help, $name.clone());)*
                Self { $($name,)* registry }
            }};
        }
        register! {
            connections: Gauge::default(), "Open client connections";
            workers_active: Gauge::default(), "Workers that take work";
            queries_running: Gauge::default(), "Queries that have begun and not ended";
            queries: Labelled::default(), "Queries that have ended, by state";
            query_seconds: Histogram::new(exponential_buckets(0.01, 3.0, 13)), "Time to the last row";
            pivots: Counter::default(), "Plan versions after the first, of ended queries";
            rows_streamed: Counter::default(), "Rows that ended queries released to clients";
            bytes: Labelled::default(), "Bytes that ended queries shuffled, broadcast or spilled";
            attempts_retried: Counter::default(), "Attempts that ended queries ran again";
        }
    }

    pub fn query_ended(&self, state: &'static str, seconds: f64, totals: &Totals) {
        self.queries_running.dec();
        self.queries.get_or_create(&[("state", state)]).inc();
        self.query_seconds.observe(seconds);
        self.pivots.inc_by(totals.plan_version.0.saturating_sub(1).into());
        self.rows_streamed.inc_by(totals.rows_streamed.0);
        self.attempts_retried.inc_by(totals.attempts_retried);
        for (kind, bytes) in [
            ("shuffled", totals.bytes_shuffled),
            ("broadcast", totals.bytes_broadcast),
            ("spilled", totals.bytes_spilled),
        ] {
            self.bytes.get_or_create(&[("kind", kind)]).inc_by(bytes.0);
        }
    }

    /// In the OpenMetrics text format.
    pub fn encode(&self) -> String {
        let mut text = String::new();
        let _ = prometheus_client::encoding::text::encode(&mut text, &self.registry);
        text
    }
}
