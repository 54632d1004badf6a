//! The hash tables and runtime filters that one query's tasks share on this worker.
//!
//! Memory is reserved before a row is read, and the reservation never waits. Without it a table
//! is refused, so that the coordinator can choose another strategy, and a filter is done without.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::TryFutureExt;
use futures::future::{try_join, try_join_all};
use pivotwell_executor::compile::{Broadcasts, TaskEnv};
use pivotwell_operators::join::{Crew, JoinTable};
use pivotwell_operators::runtime_filter::KeyFilter;
use pivotwell_protocol::{
    BroadcastId, Failure, Fragment, Join, RuntimeFilter, Step, StepPositions,
};
use pivotwell_runtime::meter::Meter;

use crate::engine::to_failure;
use crate::memory::{Governor, Grant};
use crate::once::Once;

type Held<T> = (Arc<T>, Arc<Grant>);

pub struct BroadcastCache {
    governor: Arc<Governor>,
    tables: Once<Held<JoinTable>>,
    /// The tasks that wait for a table.
    crew: Arc<Crew>,
    filters: Once<Option<Held<KeyFilter>>>,
}

/// What one task uses. It stays paid for until the task has ended, even if it is released.
#[derive(Default)]
pub struct Loan {
    pub broadcasts: Broadcasts,
    grants: Vec<Arc<Grant>>,
}

/// How a task would read a side, should it be the one to build from it.
#[derive(Clone)]
pub struct Supply {
    pub task_env: TaskEnv,
    pub bytes_read: Arc<AtomicU64>,
}

impl BroadcastCache {
    pub fn new(governor: Arc<Governor>) -> Self {
        Self { governor, tables: Once::default(), crew: Arc::default(), filters: Once::default() }
    }

    /// All that `fragment` needs. Tasks that arrive together each take up a different build.
    /// Building a table is metered as part of its join, and building a filter as part of the scan.
    pub async fn lend(
        &self,
        fragment: &Fragment,
        supply: &Supply,
        meter: &Meter,
    ) -> Result<Loan, Failure> {
        let tables = fragment.steps.iter().enumerate().filter_map(|(index, step)| {
            let Step::Join(join) = step else { return None };
            let (table, step) =
                (self.table(join.build.broadcast?, join, supply), StepPositions::step(index));
            let count = move |(_, (table, _)): &(_, Held<JoinTable>)| {
                meter.add_broadcast(step, table.memory())
            };
            Some(meter.during(step, table).inspect_ok(count))
        });
        let filters = Vec::from_iter(fragment.all_runtime_filters());
        let tables = try_join_all(tables.collect::<Vec<_>>());
        let filters = try_join_all(filters.iter().map(|filter| self.filter(filter, supply)));
        let (tables, filters) =
            try_join(tables, meter.during(StepPositions::SOURCE, filters)).await?;

        let (mut loan, governor) = (Loan::default(), self.governor.clone());
        loan.broadcasts.granter = Some(Arc::new(move |bytes| Ok(Box::new(governor.grant(bytes)?))));
        for (id, (table, grant)) in tables {
            loan.broadcasts.tables.insert(id, table);
            loan.grants.push(grant);
        }
        for (id, (filter, grant)) in filters.into_iter().flatten() {
            meter.add_broadcast(StepPositions::SOURCE, filter.memory());
            loan.broadcasts.filters.insert(id, filter);
            loan.grants.push(grant);
        }
        Ok(loan)
    }

    /// Returns what was in the cache, for the caller to drop where that may take a while.
    pub fn release(&self, id: BroadcastId) -> impl Send + use<> {
        (self.tables.release(id), self.filters.release(id))
    }

    /// Each is built again by the next task that needs it.
    pub fn clear(&self) {
        self.tables.release_all();
        self.filters.release_all();
    }

    async fn table(
        &self,
        id: BroadcastId,
        join: &Join,
        supply: &Supply,
    ) -> Result<(BroadcastId, Held<JoinTable>), Failure> {
        let build =
            || build_table(join.clone(), self.governor.clone(), supply.clone(), self.crew.clone());
        tokio::select! {
            biased;
            built = self.tables.get(id, build) => Ok((id, built?)),
            never = self.crew.help() => match never {},
        }
    }

    async fn filter(
        &self,
        filter: &RuntimeFilter,
        supply: &Supply,
    ) -> Result<Option<(BroadcastId, Held<KeyFilter>)>, Failure> {
        let build = || build_filter(filter.clone(), self.governor.clone(), supply.clone());
        let built = self.filters.get(filter.id, build).await?;
        if built.is_none() {
            // A later task may find more room.
            self.filters.release(filter.id);
        }
        Ok(built.map(|built| (filter.id, built)))
    }
}

async fn build_table(
    join: Join,
    governor: Arc<Governor>,
    Supply { task_env, bytes_read }: Supply,
    crew: Arc<Crew>,
) -> Result<Held<JoinTable>, Failure> {
    let needed = JoinTable::memory_needed(join.build.size);
    let refusal = |available| Failure::Refused { join: join.id, needed, available };
    let mut grant = governor.grant(needed).map_err(refusal)?;

    let side = task_env.read(&join.build.side, &join.build.columns, &bytes_read);
    let table = JoinTable::build(&join.keys, side.map_err(to_failure)?.stream(), &crew).await;
    let table = table.map_err(to_failure)?;
    grant.settle(table.memory());
    Ok((Arc::new(table), Arc::new(grant)))
}

async fn build_filter(
    filter: RuntimeFilter,
    governor: Arc<Governor>,
    Supply { task_env, bytes_read }: Supply,
) -> Result<Option<Held<KeyFilter>>, Failure> {
    let needed = KeyFilter::memory_needed(filter.rows);
    let Ok(mut grant) = governor.grant(needed) else {
        return Ok(None);
    };
    let keys = task_env.read(&filter.side, &[filter.key], &bytes_read).map_err(to_failure)?;
    let built = KeyFilter::build(keys.stream(), filter.rows).await.map_err(to_failure)?;
    grant.settle(built.memory());
    Ok(Some((Arc::new(built), Arc::new(grant))))
}
