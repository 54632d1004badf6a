//! What all sessions share.

use std::ops::Range;
use std::sync::Arc;

use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use pivotwell_catalog::{Catalog, Coordinator};
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::profile::Breakdown;
use pivotwell_protocol::{QueryId, Result, Totals};
use pivotwell_sql::system::{self, WorkerRow};
use pivotwell_sql::tables::Tables;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::activity::Sessions;
use super::plan_cache::PlanCache;
use super::quotas::Quotas;
use super::threads::Threads;
use super::view_upgrade::ViewUpgrades;
use crate::driver::{Driver, Ordering};
use crate::logins::Logins;
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::sandbox::Sandboxes;
use crate::storage::Storage;
use pivotwell_listener::Listeners;

/// For all files that the coordinator itself writes for `COPY`.
const EXPORT_MEMORY_BYTES: usize = 1 << 30;

pub struct Engine {
    pub listeners: Listeners,
    pub logins: Logins,
    pub driver: Driver,
    pub storage: Storage,
    pub peers: Arc<Peers>,
    pub metrics: Metrics,
    pub sessions: Sessions,
    pub quotas: Quotas,
    pub(super) temporary_schemas: super::temporary::TemporarySchemas,
    pub(super) compactions: super::merging::Compactions,
    pub(super) gathering: super::gathering::Gathering,
    pub(super) tables: Tables,
    pub(super) plan_cache: PlanCache,
    pub(super) threads: Threads,
    pub(super) sandboxes: Arc<Sandboxes>,
    pub(super) export_memory: Arc<dyn MemoryPool>,
    pub(super) view_upgrades: ViewUpgrades,
    /// When this coordinator last gave up versions of tables for want of room.
    pub(super) versions_given_up: parking_lot::Mutex<Option<std::time::Instant>>,
    pub(super) held_versions: parking_lot::Mutex<super::retention::HeldVersions>,
}

impl Engine {
    /// For a plan that is wanted until the guard is dropped.
    pub(super) fn ordering(&self, user: &str) -> (Ordering, DropGuard) {
        let (meter, unwanted) = (self.quotas.account(user).meter.clone(), CancellationToken::new());
        (Ordering { meter, unwanted: unwanted.clone() }, unwanted.drop_guard())
    }

    pub fn new(
        tables: Tables,
        driver: Driver,
        storage: Storage,
        listeners: Listeners,
        logins: Logins,
        sandboxes: Arc<Sandboxes>,
    ) -> Result<Self> {
        tables.find_stored_files_with(Arc::new(storage.clone()));
        let peers = Arc::<Peers>::default();
        system::register(
            &tables,
            Arc::new(LiveCluster {
                driver: driver.clone(),
                storage: storage.clone(),
                peers: peers.clone(),
            }),
        )?;
        let export_memory = Arc::new(GreedyMemoryPool::new(EXPORT_MEMORY_BYTES));
        let (metrics, threads) = (Metrics::new(&driver), Threads::new()?);
        Ok(Self {
            sessions: Sessions::default(),
            plan_cache: PlanCache::default(),
            temporary_schemas: Default::default(),
            compactions: Default::default(),
            gathering: Default::default(),
            quotas: Quotas::new(driver.clone()),
            listeners,
            logins,
            driver,
            storage,
            peers,
            metrics,
            tables,
            threads,
            sandboxes,
            export_memory,
            view_upgrades: ViewUpgrades::default(),
            versions_given_up: Default::default(),
            held_versions: Default::default(),
        })
    }

    /// The sessions that would have a user refused may just have ended, or their coordinator.
    pub async fn await_room_for_a_session(&self, user: &str) {
        self.peers.await_news(|| self.quotas.is_full_by_hearsay(user)).await;
    }

    pub fn catalog(&self) -> &Catalog {
        self.tables.catalog()
    }

    /// What the system tables know besides the catalog.
    pub fn live(&self) -> impl system::Live {
        LiveCluster {
            driver: self.driver.clone(),
            storage: self.storage.clone(),
            peers: self.peers.clone(),
        }
    }
}

struct LiveCluster {
    driver: Driver,
    storage: Storage,
    peers: Arc<Peers>,
}

impl system::Live for LiveCluster {
    fn workers(&self) -> Vec<WorkerRow> {
        self.storage.workers()
    }

    fn coordinators(&self) -> Vec<Coordinator> {
        self.peers.alive()
    }

    fn totals(&self, query: QueryId) -> Option<Totals> {
        self.driver.totals(query).or_else(|| Some(self.peers.news_of(query)?.0))
    }

    fn profiled(&self, ids: Range<u64>, limit: usize) -> Result<Vec<QueryId>> {
        self.driver.profiled(ids, limit)
    }

    fn breakdown(&self, query: QueryId) -> Result<Option<Breakdown>> {
        self.driver.breakdown(query)
    }

    fn forecast(&self, query: QueryId) -> Option<Forecast> {
        self.driver.forecast(query).or_else(|| self.peers.forecast_of(query))
    }

    fn waiting_for(&self, query: QueryId) -> Option<String> {
        self.driver
            .wait(query)
            .map(|wait| wait.to_string())
            .or_else(|| self.peers.news_of(query)?.1)
    }
}
