//! A run of broadcast joins that each row takes in the order that suits it.
//!
//! Looking a key up costs the same whether it has one match or a million: only *expanding* the
//! matches is dear. So a batch goes through the joins in their planned order for as long as none
//! multiplies it. Before one that would, the batch is looked up in every other table that it has
//! keys for. A row that misses any is dropped unexpanded, and each other row is expanded by the
//! table that is best for it. Its matches then choose again among the tables that are left.
//!
//! In a star this tests the selective joins before the exploding one, wherever in the input the
//! explosion lies. In a cycle it intersects lists by walking the shorter, which makes it a
//! worst-case optimal join. Every order yields the same rows.

mod routes;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::{StreamExt, TryStreamExt};
use pivotwell_protocol::{JoinCounts, JoinKind, Members};

pub use self::routes::Chain;
use self::routes::{Route, Routes};
use super::JoinCounters;
use super::batches::{Coalescer, MAX_BATCH_BYTES, batch_memory};
use super::candidates::Pairs;
use super::pass::{Chunk, Pass, Step};
use super::repeats::Watcher;
use pivotwell_runtime::exec::{Batches, Exec, Plan};
use pivotwell_runtime::pace::Pace;

/// A join that makes no more than this many pairs for each row of a batch keeps its turn.
const HARMLESS_FAN_OUT: usize = 2;

pub struct MultiwayExec {
    input: Plan,
    chain: Arc<Chain>,
    schema: SchemaRef,
    counters: Arc<[Arc<JoinCounters>]>,
}

impl MultiwayExec {
    pub fn try_new(chain: Chain, input: Plan) -> Result<Self> {
        let counters =
            chain.joins.iter().map(|(join, _)| Arc::new(JoinCounters::of(join.id))).collect();
        let schema = chain.output_schema(&input.schema())?;
        Ok(Self { input, chain: Arc::new(chain), schema, counters })
    }

    /// One for each join, of the rows that came to it.
    pub fn counters(&self) -> &[Arc<JoinCounters>] {
        &self.counters
    }
}

impl fmt::Display for MultiwayExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MultiwayExec:")?;
        self.chain.joins.iter().try_for_each(|(join, _)| write!(f, " {}", join.id))
    }
}

impl Exec for MultiwayExec {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let router = Router {
            routes: Routes::new(self.chain.clone(), self.input.schema()),
            counters: self.counters.clone(),
            step_rows: context.session_config().batch_size().max(1),
            reservation: MemoryConsumer::new(self.to_string()).register(context.memory_pool()),
            input: Some(self.input.execute(0, context)?),
            passes: Vec::new(),
            waiting: BTreeMap::new(),
            watchers: BTreeMap::new(),
            pace: Pace::new(),
        };
        let next =
            |mut router: Router| async move { Ok(router.next().await?.map(|it| (it, router))) };
        Ok(futures::stream::try_unfold(router, next).boxed())
    }
}

/// One execution. It works depth first, so it holds about one batch for each join.
struct Router {
    routes: Routes,
    counters: Arc<[Arc<JoinCounters>]>,
    step_rows: usize,
    /// `None` once it has ended. Its batches have at most `step_rows` rows.
    input: Option<SendableRecordBatchStream>,
    /// The last is the one at work.
    passes: Vec<Active>,
    /// Short batches, by the joins that their rows have been through.
    waiting: BTreeMap<Members, Coalescer>,
    /// By route. Each outlasts its passes, which see one batch each.
    watchers: BTreeMap<(Members, usize), Option<Arc<Watcher>>>,
    reservation: MemoryReservation,
    pace: Pace,
}

/// Some rows of one batch on their way through one join.
struct Active {
    pass: Pass,
    route: Arc<Route>,
    /// The share of the batch that takes this route, and that share of its bytes.
    share: f64,
    bytes: usize,
}

/// A batch, looked up in one table.
struct Lookup {
    route: Arc<Route>,
    keys: Vec<ArrayRef>,
    hits: Pairs,
}

impl Lookup {
    fn new(route: Arc<Route>, batch: &RecordBatch) -> Result<Self> {
        let keys = route.shape.probe_keys.values(batch)?;
        let hits = route.table.lookup(&keys, batch.num_rows())?;
        Ok(Self { route, keys, hits })
    }

    /// Each row that has any matches, and how many.
    fn matches(&self) -> impl Iterator<Item = (usize, u32)> {
        let groups = self.route.table.groups();
        let count = move |group: u32| groups.map_or(1, |groups| groups.span(group).len() as u32);
        self.hits
            .probe
            .iter()
            .zip(&self.hits.build)
            .map(move |(&row, &group)| (row as usize, count(group)))
    }

    fn multiplies(&self, rows: usize) -> bool {
        let pairs = || self.matches().map(|(_, count)| count as usize).sum::<usize>();
        let expands =
            self.route.shape.kind == JoinKind::Inner && self.route.table.groups().is_some();
        expands && pairs() > HARMLESS_FAN_OUT * rows
    }
}

impl Router {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            self.pace.tick().await;
            let arrived = if !self.passes.is_empty() {
                self.step()?
            } else if let Some(input) = &mut self.input {
                let batch = input.try_next().await?;
                self.input.take_if(|_| batch.is_none());
                batch.map(|batch| (0, batch))
            } else {
                // Rows only move on to larger sets, which are larger numbers too.
                let Some((joined, mut held)) = self.waiting.pop_first() else { return Ok(None) };
                held.flush()?.map(|batch| (joined, batch))
            };
            match arrived {
                Some((joined, batch)) if self.routes.is_complete(joined) => return Ok(Some(batch)),
                Some((joined, batch)) => self.route(joined, batch).await?,
                None => {}
            }
        }
    }

    /// Returns any rows that are ready to go on, with the joins that they have been through.
    fn step(&mut self) -> Result<Option<(Members, RecordBatch)>> {
        let Some(Active { pass, route, share, .. }) = self.passes.last_mut() else {
            return Ok(None);
        };
        let before = route.counters.counts();
        let step = pass.step()?;
        let JoinCounts { probed, yielded, tested, searched, .. } = route.counters.counts();
        let own = &self.counters[route.member];
        own.yielded.fetch_add(yielded.0 - before.yielded.0, Relaxed);
        own.tested.fetch_add(tested.0 - before.tested.0, Relaxed);
        own.searched.fetch_add(searched.0 - before.searched.0, Relaxed);
        let probed = ((probed.0 - before.probed.0) as f64 * *share).round() as u64;
        count_probed(&self.counters, route, probed);
        match step {
            Step::Rows(batch) => {
                let joined = route.to();
                let new = || Coalescer::new(self.step_rows, MAX_BATCH_BYTES);
                let ready = self.waiting.entry(joined).or_insert_with(new).push(batch)?;
                return Ok(ready.map(|batch| (joined, batch)));
            }
            Step::Hungry | Step::Done => drop(self.passes.pop()),
            Step::Busy | Step::Marks(_) | Step::Carried(_) => {}
        }
        Ok(None)
    }

    /// Starts `batch`, whose rows have been through `joined`, on its next joins.
    async fn route(&mut self, joined: Members, batch: RecordBatch) -> Result<()> {
        let (rows, open) = (batch.num_rows(), self.routes.open(joined));
        let planned = Lookup::new(self.routes.get(joined, open[0]).await?, &batch)?;
        if open.len() == 1 || !planned.multiplies(rows) {
            return self.begin(&batch, planned, 1.0).await;
        }
        if let Some(&filter) = open.iter().find(|&&member| self.routes.only_filters(member)) {
            let lookup = Lookup::new(self.routes.get(joined, filter).await?, &batch)?;
            return self.begin(&batch, lookup, 1.0).await;
        }
        let mut lookups = vec![planned];
        for &member in &open[1..] {
            lookups.push(Lookup::new(self.routes.get(joined, member).await?, &batch)?);
        }
        let chosen = choose(&lookups, rows, self.routes.intersect(joined, &open));
        let mut dropped = rows;
        let first = lookups[0].route.clone();
        for (choice, mut lookup) in lookups.into_iter().enumerate() {
            lookup.hits.retain(|row, _| chosen[row] == Some(choice as u8));
            dropped -= lookup.hits.len();
            if !lookup.hits.is_empty() {
                let share = lookup.hits.len() as f64 / rows as f64;
                self.begin(&batch, lookup, share).await?;
            }
        }
        count_probed(&self.counters, &first, dropped as u64);
        Ok(())
    }

    async fn begin(
        &mut self,
        batch: &RecordBatch,
        Lookup { route, keys, hits }: Lookup,
        share: f64,
    ) -> Result<()> {
        let (shape, table, counters) =
            (route.shape.clone(), route.table.clone(), route.counters.clone());
        let mut pass = Pass::new(shape, table, counters, self.step_rows, Chunk::default());
        let watcher = || Watcher::of(&route.shape, &self.counters[route.member]);
        pass.watcher =
            self.watchers.entry((route.from, route.member)).or_insert_with(watcher).clone();
        pass.feed_found(batch.clone(), keys, hits).await?;
        let bytes = (batch_memory(batch).min(MAX_BATCH_BYTES) as f64 * share) as usize;
        self.passes.push(Active { pass, route, share, bytes });
        let held = self.waiting.values().map(Coalescer::bytes);
        self.reservation.try_resize(held.chain(self.passes.iter().map(|it| it.bytes)).sum())
    }
}

fn count_probed(counters: &[Arc<JoinCounters>], route: &Route, rows: u64) {
    counters[route.member].probed.fetch_add(rows, Relaxed);
    if route.from == 0 {
        counters[0].entered.fetch_add(rows, Relaxed);
    }
}

/// For each of `rows`, which lookup to expand it by. `None` if it has no match in one of them.
///
/// Where the tables `intersect`, each expansion makes the others mere tests, so the fewest matches
/// win. Otherwise all must be expanded sooner or later, and the best comes first by how it changes
/// the number of rows for what it costs: the classic rank of a join (Ibaraki and Kameda, 1984).
fn choose(lookups: &[Lookup], rows: usize, intersect: bool) -> Vec<Option<u8>> {
    let (mut best, mut found) = (vec![(f32::INFINITY, 0); rows], vec![0u8; rows]);
    for (choice, lookup) in lookups.iter().enumerate() {
        let passing = lookup.route.passing();
        for (row, count) in lookup.matches() {
            let count = count as f32;
            let rank = if intersect { count } else { (count * passing - 1.0) / (count + 1.0) };
            found[row] += 1;
            if rank < best[row].0 {
                best[row] = (rank, choice as u8);
            }
        }
    }
    let everywhere = found.into_iter().map(|found| usize::from(found) == lookups.len());
    everywhere.zip(best).map(|(everywhere, best)| everywhere.then_some(best.1)).collect()
}
