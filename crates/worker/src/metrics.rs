//! What a worker tells its monitors, and logs about its attempts.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use pivotwell_protocol::{AttemptId, Failure, Finished, QueryId, Wear};
use pivotwell_transport::monitoring::Monitored;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

use crate::memory;
use crate::node::Node;

type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

#[derive(Default)]
pub struct Metrics {
    pub coordinators: Gauge,
    attempts: Labelled,
    bytes: Labelled,
    busy_seconds: Counter<f64, AtomicU64>,
}

impl Metrics {
    /// The metrics need no login, so they count only the time and the failures of a query whose view
    /// `hides_rows`.
    pub fn attempt_ended(
        &self,
        query: QueryId,
        attempt: AttemptId,
        outcome: &Result<Finished, Failure>,
        hides_rows: bool,
    ) {
        let name = match outcome {
            Ok(Finished { counts, .. }) => {
                self.busy_seconds.inc_by(counts.busy.as_secs_f64());
                if hides_rows {
                    return;
                }
                let kinds = ["shuffled", "broadcast", "spilled"].into_iter();
                for (kind, bytes) in kinds.zip([counts.shuffled, counts.broadcast, counts.spilled])
                {
                    self.bytes.get_or_create(&[("kind", kind)]).inc_by(bytes.0);
                }
                "finished"
            }
            Err(Failure::Cancelled | Failure::TooLarge | Failure::NeedsFiles(_)) if hides_rows => {
                return;
            }
            Err(Failure::Cancelled | Failure::TooLarge | Failure::NeedsFiles(_)) => "cancelled",
            Err(failure) => {
                tracing::warn!(%query, %attempt, %failure, "an attempt failed");
                match failure {
                    Failure::Refused { .. } | Failure::Scattered { .. } => "refused",
                    Failure::Unreadable { .. } => "unreadable",
                    Failure::Fatal(_) => "fatal",
                    _ => "failed",
                }
            }
        };
        self.attempts.get_or_create(&[("outcome", name)]).inc();
    }
}

pub struct Monitor {
    pub node: Arc<Node>,
    pub draining: CancellationToken,
}

impl Monitored for Monitor {
    fn trouble(&self) -> Option<&'static str> {
        if self.node.wear.is_restarting() || self.node.wear() == Wear::Heavy {
            return Some("must restart, after attempts that crashed or would not stop");
        }
        if self.draining.is_cancelled() {
            return Some("draining");
        }
        (self.node.metrics.coordinators.get() == 0).then_some("no coordinator answers")
    }

    fn metrics(&self) -> String {
        let Node { hello, metrics, disk, .. } = &*self.node;
        let mut registry = Registry::with_prefix("pivotwell_worker");
        let ((resident, peak), (disk_used, disk_limit)) =
            (memory::resident_and_peak(), disk.fill());
        let lost = self.node.compute.lost();
        for (name, help, value) in [
            ("coordinators", "Coordinators that it has joined", metrics.coordinators.get() as u64),
            ("slots", "Cores that it may keep busy", hello.slots.into()),
            ("memory_budget_bytes", "The bound on its resident memory", hello.memory_budget.0),
            ("memory_resident_bytes", "Its resident memory", resident.0),
            ("memory_peak_bytes", "The most that it has had resident", peak.0),
            ("lost_threads", "Threads that crashed or would not stop", lost.threads as u64),
            ("disk_budget_bytes", "The bound on its files", disk_limit.0),
            ("disk_used_bytes", "Its stored files, exchanges and spills", disk_used.0),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let Metrics { attempts, bytes, busy_seconds, .. } = metrics;
        registry.register("attempts", "Attempts that have ended, by outcome", attempts.clone());
        registry.register("bytes", "Bytes that attempts read or spilled, by kind", bytes.clone());
        registry.register("busy_seconds", "Core time of finished attempts", busy_seconds.clone());
        let forwarded = ConstCounter::new(self.node.peers.forwarded_bytes());
        registry.register("forwarded_bytes", "Bytes passed on as another's detour", forwarded);
        let mut text = String::new();
        let _ = prometheus_client::encoding::text::encode(&mut text, &registry);
        text
    }
}
