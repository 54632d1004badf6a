//! The flags for the console, the history, admission and statistics, which a local cluster hands to
//! its coordinators.

use std::num::NonZeroU32;
use std::time::Duration;

use clap::{ArgAction, Args, Parser};
use pivotwell_protocol::Bytes;
use pivotwell_server::ConsoleConfig;
use pivotwell_server::Limits;
use pivotwell_server::Retention;

use crate::machine::host_name;

const DAY: Duration = Duration::from_secs(86_400);

#[derive(Args, Clone)]
pub struct OperationFlags {
    /// A name by which browsers and monitors reach --http. May repeat. Addresses, localhost and
    /// this machine's name always do.
    #[arg(long, env = "PIVOTWELL_HTTP_HOST", value_name = "NAME", value_delimiter = ',')]
    http_host: Vec<String>,
    /// How long a query stays in the history.
    #[arg(long, env = "PIVOTWELL_HISTORY_DAYS", value_name = "DAYS", default_value_t = 30)]
    history_days: u32,
    /// How many queries the history keeps.
    #[arg(long, env = "PIVOTWELL_HISTORY_QUERIES", value_name = "COUNT")]
    #[arg(default_value_t = 1_000_000)]
    history_queries: u64,
    /// For how many slow or troubled queries the console keeps plans, and for how many others.
    #[arg(long, env = "PIVOTWELL_HISTORY_PLANS", value_name = "COUNT", default_value_t = 2000)]
    history_plans: u64,
    /// How far back a stored table can be read and restored, unless ALTER TABLE says otherwise.
    #[arg(long, env = "PIVOTWELL_RETENTION", value_name = "INTERVAL", default_value = "1 day")]
    #[arg(value_parser = pivotwell_coordinator::session::read_retention)]
    pub retention: Duration,
    /// How many queries run at once, on all coordinators together. Give each the same number.
    #[arg(long, env = "PIVOTWELL_MAX_RUNNING", value_name = "COUNT")]
    #[arg(default_value_t = Limits::default().running, value_parser = at_least_one)]
    max_running: usize,
    /// How many more wait for their turn, on all coordinators together.
    #[arg(long, env = "PIVOTWELL_MAX_QUEUED", value_name = "COUNT")]
    #[arg(default_value_t = Limits::default().queued)]
    max_queued: usize,
    /// How long a query waits for workers that may be rebooting: while none that has one of its
    /// files answers, or none at all is active.
    #[arg(long, env = "PIVOTWELL_REBOOT_WAIT_SECONDS", value_name = "SECONDS")]
    #[arg(default_value_t = Limits::default().reboot_wait.as_secs() as u32)]
    reboot_wait_seconds: u32,
    /// How long a running query waits for a catalog that is away. [default: until its own time limit]
    #[arg(long, env = "PIVOTWELL_CATALOG_WAIT_SECONDS", value_name = "SECONDS")]
    catalog_wait_seconds: Option<NonZeroU32>,
    /// The memory that one statement may take on a coordinator, to be planned or to run without
    /// tables. All together may take twice as much.
    #[arg(long, env = "PIVOTWELL_STATEMENT_MEMORY", value_name = "SIZE", default_value = "1GiB")]
    pub statement_memory: Bytes,
    // Off by default. On, a catalog whose row counts lie mends itself, so later queries start from
    // a true plan. That gain was not measured. It is off because each `ANALYZE` reads a whole table
    // that nobody asked for, and queries correct their own plans anyway: it cost 53
    // processor-seconds on TPC-H at scale 10 (journal/timing.md), and 42 s for one table on 240
    // machines (journal/many-workers.md). Turn it on where tables grow and nobody analyzes them,
    // and the workers have time to spare.
    /// Analyze a table when queries find its statistics wrong, unless ALTER TABLE says otherwise.
    #[arg(long, env = "PIVOTWELL_AUTO_ANALYZE", value_name = "BOOLEAN", action = ArgAction::Set)]
    #[arg(num_args = 0..=1, default_value_t = false, default_missing_value = "true")]
    pub auto_analyze: bool,
}

fn at_least_one(text: &str) -> Result<usize, std::num::ParseIntError> {
    text.parse().map(std::num::NonZeroUsize::get)
}

impl Default for OperationFlags {
    fn default() -> Self {
        #[derive(Parser)]
        struct Alone {
            #[command(flatten)]
            flags: OperationFlags,
        }
        Alone::parse_from([""]).flags
    }
}

impl OperationFlags {
    pub fn console(&self) -> ConsoleConfig {
        let hosts = self.http_host.iter().cloned().chain(host_name()).collect();
        ConsoleConfig { page: pivotwell_console::PAGE, files: pivotwell_console::FILES, hosts }
    }

    pub fn retention(&self) -> Retention {
        let (queries, profiles) = (self.history_queries, self.history_plans);
        Retention { age: DAY * self.history_days, queries, profiles }
    }

    pub fn catalog_wait(&self) -> Duration {
        self.catalog_wait_seconds.map_or(Duration::MAX, |it| Duration::from_secs(it.get().into()))
    }

    pub fn limits(&self) -> Limits {
        let reboot_wait = Duration::from_secs(self.reboot_wait_seconds.into());
        Limits {
            running: self.max_running,
            queued: self.max_queued,
            reboot_wait,
            ..Limits::default()
        }
    }

    /// As a coordinator's command names them.
    pub fn spelled_out(&self) -> impl Iterator<Item = (&str, String)> {
        let catalog_wait =
            self.catalog_wait_seconds.map(|it| ("--catalog-wait-seconds", it.to_string()));
        self.http_host.iter().map(|host| ("--http-host", host.clone())).chain(catalog_wait).chain([
            ("--history-days", self.history_days.to_string()),
            ("--history-queries", self.history_queries.to_string()),
            ("--history-plans", self.history_plans.to_string()),
            ("--retention", format!("{} seconds", self.retention.as_secs_f64())),
            ("--max-running", self.max_running.to_string()),
            ("--max-queued", self.max_queued.to_string()),
            ("--reboot-wait-seconds", self.reboot_wait_seconds.to_string()),
            ("--statement-memory", self.statement_memory.0.to_string()),
            ("--auto-analyze", self.auto_analyze.to_string()),
        ])
    }
}
