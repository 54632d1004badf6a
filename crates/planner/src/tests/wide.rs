//! What a thousand workers ask of each other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pivotwell_protocol::{
    Aggregate, AggregateCall, Blocks, ExchangeId, Piece, most_peers, places_on_route,
};

use super::*;

const WORKERS: u32 = 1000;
const THOUSAND: Capacity = Capacity { workers: WORKERS, slots: WORKERS, ..CLUSTER };
const LARGE: u64 = 60_000_000_000;

/// Runs each slice at its home, or else on the next worker in turn, and notes who reads from whom.
#[derive(Default)]
struct Traffic {
    /// For each output, its holder and its bytes.
    outputs: BTreeMap<ExchangeId, Vec<(u32, f64)>>,
    workers: u32,
    tasks: u32,
    /// To other workers.
    calls: usize,
    /// The most blocks that the slices of one stage name.
    most_named: usize,
    /// The most holders that one read has called.
    most_at_once: usize,
    connections: BTreeSet<(u32, u32)>,
    bytes_sent: BTreeMap<u32, f64>,
    /// The workers that have read the broadcast, which each does once, in that order.
    have_table: Vec<u32>,
}

pub(super) fn cut_whole(planner: &mut Planner, mut stage: Stage) -> Stage {
    let mut left = stage.uncut();
    while left > 0
        && let Some(Command::Extend { slices, uncut, .. }) = planner.cut_more(stage.id, 1.0).pop()
    {
        stage.slices.extend(slices);
        left = uncut;
    }
    stage
}

impl Traffic {
    /// Joins two tables, whose scans keep these shares of their rows.
    fn of(tables: [(u64, f64); 2], join_strategy: JoinStrategy) -> Self {
        Self::on(THOUSAND, tables, join_strategy)
    }

    fn on(capacity: Capacity, tables: [(u64, f64); 2], join_strategy: JoinStrategy) -> Self {
        let settings = Settings { adaptive: false, join_strategy, ..Settings::default() };
        let settings = Settings { join_order: JoinOrder::Written, ..settings };
        let query = star(&tables.map(|(rows, _)| ("table", rows, rows)));
        let mut traffic = Self { workers: capacity.workers, ..Self::default() };
        let mut planner = Planner::new(query, settings, capacity);
        let mut commands = VecDeque::from(planner.start());
        while let Some(command) = commands.pop_front() {
            let Command::Launch(stage) = command else { continue };
            let stage = cut_whole(&mut planner, stage);
            let exchange = stage.fragment.sink.exchange;
            let named = stage.slices.iter().map(|it| it.slice.pieces.len()).sum();
            traffic.most_named = traffic.most_named.max(named);
            for slice in 0..stage.slices.len() {
                let (worker, mut bytes) = traffic.run(&stage, slice);
                if let Source::Scan(scan) = &stage.fragment.source {
                    let rows = planner.stages[stage.id.index()].portions[slice].rows;
                    bytes = rows * tables[scan.table.index()].1 * ROW_BYTES as f64;
                }
                traffic.outputs.entry(exchange).or_default().push((worker, bytes));
                if !stage.is_relay {
                    let size =
                        Size { rows: Rows(bytes as u64 / ROW_BYTES), bytes: Bytes(bytes as u64) };
                    let outputs = vec![Output { exchange, size, ..Output::default() }];
                    let finished = Finished { outputs, ..Finished::default() };
                    commands.extend(planner.and_the_rest(|it| {
                        it.commit(stage.id, slice, WorkerId(worker), &finished)
                    }));
                }
            }
        }
        traffic
    }

    /// Returns the worker, and the bytes of the slice's source.
    fn run(&mut self, stage: &Stage, slice: usize) -> (u32, f64) {
        let home = stage.slices[slice].near.map(|worker| worker.0);
        let (worker, slice) =
            (home.unwrap_or(self.tasks % self.workers), &stage.slices[slice].slice);
        self.tasks += 1;
        for join in stage.fragment.joins() {
            let side = join.build.side.iter().filter_map(|it| it.within(&slice.buckets));
            if join.build.broadcast.is_none() {
                self.read(worker, None, side);
            } else if !self.have_table.contains(&worker) {
                let parent = places_on_route(self.have_table.len()).nth(1);
                self.read(worker, parent.map(|place| self.have_table[place]), side);
                self.have_table.push(worker);
            }
        }
        let source = slice.pieces.iter().filter_map(|piece| match piece {
            Piece::Blocks(blocks) => Some(blocks.clone()),
            Piece::Rows(_) => None,
        });
        (worker, self.read(worker, None, source))
    }

    fn read(
        &mut self,
        reader: u32,
        parent: Option<u32>,
        parts: impl Iterator<Item = Blocks>,
    ) -> f64 {
        let (mut called, mut bytes) = (BTreeSet::new(), 0.0);
        for part in parts {
            let outputs = &self.outputs[&part.exchange];
            let share = part.selection.buckets().share_of(&pivotwell_protocol::ALL_BUCKETS);
            for &(holder, size) in part.outputs.map(|at| &outputs[at as usize]) {
                let holder = parent.unwrap_or(holder);
                called.insert(holder);
                bytes += size * share;
                *self.bytes_sent.entry(holder).or_default() += size * share;
            }
        }
        called.remove(&reader);
        self.calls += called.len();
        self.most_at_once = self.most_at_once.max(called.len());
        self.connections.extend(called.into_iter().map(|holder| (reader, holder)));
        bytes
    }
}

#[test]
fn a_small_side_from_every_worker_reaches_every_worker_through_few_connections() {
    let traffic = Traffic::of([(LARGE, 1.0), (LARGE, 5e-7)], JoinStrategy::Broadcast);
    assert_eq!(traffic.have_table.len(), 1000);
    assert!(traffic.connections.len() < 10_000, "{}", traffic.connections.len());
}

#[test]
fn no_worker_sends_a_large_broadcast_more_than_a_few_times() {
    let (rows, widened) = (50_000, 200.0);
    let traffic = Traffic::of([(LARGE, 1.0), (rows, widened)], JoinStrategy::Broadcast);
    let most = traffic.bytes_sent.into_values().fold(0.0, f64::max);
    let times = most / (rows as f64 * widened * ROW_BYTES as f64);
    assert!(traffic.have_table.len() == 1000 && times < 5.0, "{times}");
}

impl Traffic {
    fn most_peers(&self) -> usize {
        let mut peers = BTreeMap::<_, usize>::new();
        self.connections.iter().for_each(|(reader, _)| *peers.entry(reader).or_default() += 1);
        peers.into_values().max().unwrap_or_default()
    }
}

#[test]
fn a_shuffle_takes_two_levels_only_if_its_blocks_would_be_tiny() {
    let tiny = Traffic::of([(LARGE, 0.001), (LARGE, 0.001)], JoinStrategy::Shuffle);
    assert!(tiny.calls < 20_000, "{}", tiny.calls);
    let capacity = Capacity { workers: 250, slots: 250, ..CLUSTER };
    let large = Traffic::on(capacity, [(LARGE / 4, 1.0), (LARGE / 12, 1.0)], JoinStrategy::Shuffle);
    assert_eq!(large.outputs.len(), 3, "only the two sides and the result are written");
}

#[test]
fn whatever_the_slots_a_shuffle_makes_few_calls_or_moves_a_mib_in_each() {
    for (workers, slots_each) in [(64, 1), (64, 32), (144, 1), (144, 8)] {
        let worker_memory = Bytes::mib(2900 * u64::from(slots_each));
        let capacity = Capacity { workers, slots: workers * slots_each, worker_memory, queries: 0 };
        let (workers, root) = (workers as usize, workers.isqrt() as usize);
        for pair in [Bytes::kib(20), Bytes::kib(400), Bytes::mib(2), Bytes::mib(7)] {
            let rows = pair.0 * (workers * workers) as u64 / ROW_BYTES;
            let traffic =
                Traffic::on(capacity, [(rows, 1.0), (rows / 2, 1.0)], JoinStrategy::Shuffle);
            let mib = (rows * 3 / 2 * ROW_BYTES) as usize >> 20;
            let case = format!("{workers} x {slots_each}, {pair} a pair: {} calls", traffic.calls);
            // Where only one wave of slices would have a MiB for each call, there are two.
            let mib = if slots_each == 1 && pair == Bytes::mib(2) { 2 * mib } else { mib };
            assert!(traffic.calls <= mib.max(4 * workers * root), "{case}");
            assert!(pair > Bytes::mib(1) || traffic.most_peers() <= 3 * root.max(12), "{case}");
            assert!(traffic.most_named <= 64 << 10, "{case}, {} blocks", traffic.most_named);
        }
    }
}

#[test]
fn workers_of_one_slot_fetch_nothing_if_one_wave_of_slices_has_a_mib_for_each_call() {
    let capacity = Capacity { workers: 64, slots: 64, ..CLUSTER };
    for (pair, exchanges) in [(Bytes::kib(768), 5), (Bytes::kib(1536), 3)] {
        let rows = pair.0 * 64 * 64 / ROW_BYTES;
        let traffic = Traffic::on(capacity, [(rows, 1.0); 2], JoinStrategy::Shuffle);
        assert_eq!(traffic.outputs.len(), exchanges, "{pair}");
    }
}

#[test]
fn a_small_side_of_a_shuffle_does_not_cost_a_call_between_every_two_workers() {
    let traffic = Traffic::of([(LARGE, 0.02), (LARGE, 0.002)], JoinStrategy::Shuffle);
    assert!(traffic.calls < 4 * 32_000 && traffic.most_peers() < 64, "{}", traffic.calls);
}

#[test]
fn workers_that_cannot_afford_a_connection_to_every_other_always_take_two_levels() {
    let (tables, worker_memory) = ([(LARGE, 1.0), (LARGE / 3, 1.0)], Bytes::mib(256));
    let traffic =
        Traffic::on(Capacity { worker_memory, ..THOUSAND }, tables, JoinStrategy::Shuffle);
    assert!(traffic.most_at_once <= most_peers(worker_memory), "{}", traffic.most_at_once);
}

#[test]
fn large_states_without_keys_are_merged_where_they_lie_and_then_by_few() {
    for (is_bounded, expected) in [(true, [1000, 32].as_slice()), (false, &[])] {
        let mut query = star(&[("table", LARGE, LARGE)]);
        query.columns.resize(2, Column::default());
        query.exprs.push(Expr::default());
        let (states, output) = (vec![ColumnId(0)], ColumnId(1));
        let (call, weighting) = (ExprId(0), Default::default());
        let calls = vec![AggregateCall {
            call,
            states,
            is_bounded,
            is_percentile: false,
            output,
            weighting,
        }];
        let aggregate = Aggregate { keys: Vec::new(), sets: None, calls };
        query.root = Relation::Aggregate { input: Box::new(query.root), aggregate };
        query.output = vec![output];
        let mut planner = Planner::new(query, Settings::default(), THOUSAND);
        let Some(Command::Launch(scan)) = planner.start().pop() else { panic!("no scan") };
        let scan = cut_whole(&mut planner, scan);
        let (exchange, size) =
            (scan.fragment.sink.exchange, Size { rows: Rows(1), bytes: Bytes::kib(300) });
        let outputs = vec![Output { exchange, size, ..Output::default() }];
        let finished = Finished { outputs, ..Finished::default() };
        let commands = (0..scan.slices.len()).flat_map(|slice| {
            planner.commit(scan.id, slice, WorkerId(slice as u32 % WORKERS), &finished)
        });
        let merges = commands.filter_map(|command| match command {
            Command::Launch(it) if it.is_relay && !it.fragment.steps.is_empty() => {
                Some(it.slices.len())
            }
            _ => None,
        });
        assert_eq!(merges.collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_small_query_leaves_most_workers_alone() {
    let traffic = Traffic::of([(30_000_000, 1.0), (1000, 1.0)], JoinStrategy::Broadcast);
    assert!(traffic.tasks < 100, "{}", traffic.tasks);
}
