//! What a task costs, and what it yields. Costs are in nanoseconds of the fastest machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_protocol::{
    ALL_BUCKETS, BUCKET_BITS, Blocks, BroadcastId, Bytes, Counts, ExchangeId, Finished, HotBucket,
    JoinCounts, Layout, Manifest, Moves, Operator, Output, Piece, Rows, Selection, Size, Source,
    Step, Task,
};

use super::fetch::Request;
use super::mix::{Case, ROW_BYTES};

const TASK: f64 = 2e6;
pub const CALL: f64 = 0.2e6;
/// For each row.
const SCAN: f64 = 40.0;
const JOIN: f64 = 20.0;
const MOVE: f64 = 50.0;
/// To send a share of a bucket, its holder hashes every row of the bucket.
const SIFT: f64 = 10.0;

/// The bucket of the hot key.
const HOT_BUCKET: u16 = 7;

/// What a machine has of one query, for its tasks to read.
#[derive(Default)]
pub struct Inputs {
    pub manifests: BTreeMap<ExchangeId, Arc<Manifest>>,
    /// The machine that passes a broadcast of each exchange on to this one.
    pub parents: BTreeMap<ExchangeId, Option<usize>>,
    pub moves: Option<Moves>,
    built: BTreeSet<BroadcastId>,
}

pub struct Price {
    pub computing: f64,
    /// For its calls, if the machine has few peers.
    pub receiving: f64,
    pub requests: Vec<Request>,
    pub finished: Finished,
}

pub fn price(task: &Task, case: &mut Case, inputs: &mut Inputs, own: usize, disk: usize) -> Price {
    let mut pricing =
        Pricing { case, inputs, own, disk, work: TASK, hot_rows: 0.0, requests: BTreeMap::new() };
    let finished = pricing.price(task);
    let requests: Vec<_> = pricing.requests.into_values().collect();
    let receiving = requests.iter().map(|request| CALL + request.rows_sent * MOVE).sum();
    Price { computing: pricing.work, receiving, requests, finished }
}

/// Adds up what a task costs its own machine, and each holder.
struct Pricing<'a> {
    case: &'a mut Case,
    inputs: &'a mut Inputs,
    own: usize,
    disk: usize,
    work: f64,
    /// Of the rows that have been read, those with the hot key.
    hot_rows: f64,
    requests: BTreeMap<usize, Request>,
}

impl Pricing<'_> {
    fn price(&mut self, task: &Task) -> Finished {
        let mut rows: f64 = task.slice.pieces.iter().map(|piece| self.read_piece(piece)).sum();
        let mut shuffled = rows;
        let mut hot_share = self.hot_rows / rows.max(1.0);
        if let Source::Scan(scan) = &task.fragment.source {
            (rows, shuffled) = (rows * self.case.passing[scan.table.index()], 0.0);
            hot_share = self.case.hot_share(scan.table, &task.slice.pieces);
        }
        let mut counts = Counts { source: Rows(rows.ceil() as u64), ..Counts::default() };
        for step in &task.fragment.steps {
            match step {
                Step::Join(join) => {
                    let side = join.build.side.iter();
                    match join.build.broadcast {
                        Some(id) if !self.inputs.built.insert(id) => {}
                        Some(_) => side.for_each(|blocks| {
                            _ = self.read(blocks, self.inputs.parents[&blocks.exchange])
                        }),
                        None => side
                            .filter_map(|blocks| blocks.within(&task.slice.buckets))
                            .for_each(|blocks| shuffled += self.read(&blocks, None)),
                    }
                    self.work += rows * JOIN;
                    let probed = Rows(rows as u64);
                    rows *= join.build.size.rows.0 as f64
                        / self.case.domains[join.keys[0].build.index()];
                    let yielded = Rows(rows as u64);
                    counts.joins.push(JoinCounts {
                        join: join.id,
                        probed,
                        yielded,
                        ..JoinCounts::default()
                    });
                }
                Step::Apply(Operator::PartialAggregate(_) | Operator::FinalAggregate(_)) => {
                    (rows, hot_share) = (1.0, 0.0);
                }
                Step::Apply(Operator::HotKeyFilter(filter)) => {
                    self.work += rows * SIFT / 2.0;
                    (rows, hot_share) = match filter.keeps_hot {
                        true => ((rows * hot_share).max(1.0), 1.0),
                        false => (rows * (1.0 - hot_share), 0.0),
                    };
                }
                Step::Apply(_) => {}
            }
        }
        let sink = &task.fragment.sink;
        counts.written = Rows(rows.ceil() as u64);
        counts.shuffled = Bytes(shuffled as u64 * ROW_BYTES);
        let rows = if sink.layout == Layout::Discarded { Rows(0) } else { counts.written };
        self.work += rows.0 as f64 * MOVE;
        let size_of = |rows| Size { rows: Rows(rows), bytes: Bytes(rows * ROW_BYTES) };
        let mut output =
            Output { exchange: sink.exchange, size: size_of(rows.0), ..Output::default() };
        if hot_share > 0.0 && matches!(&sink.layout, Layout::Hashed(keys) if !keys.is_empty()) {
            let size = size_of((rows.0 as f64 * hot_share) as u64);
            self.case.hot_rows.insert(task.attempt, size.rows);
            output.hot_keys.push((u64::from(HOT_BUCKET) << (64 - BUCKET_BITS), size.rows));
            output.hot_buckets.push(HotBucket { bucket: HOT_BUCKET, size });
        }
        Finished { counts, outputs: vec![output], inline_result: None }
    }

    fn read_piece(&mut self, piece: &Piece) -> f64 {
        let part = match piece {
            Piece::Blocks(blocks) => return self.read(blocks, None),
            Piece::Rows(part) => part,
        };
        let rows = (part.rows.end - part.rows.start) as f64;
        self.work += rows * SCAN;
        let holders = part.file.stored.iter().flat_map(|it| &it.holders);
        let holders = holders.map(|holder| holder.disk.0 as usize);
        if let Some(first) = holders.min_by_key(|&holder| holder != self.disk)
            && first != self.disk
        {
            self.fetch(Request { holder: first, rows_sent: rows, ..Request::default() });
        }
        rows
    }

    fn read(&mut self, blocks: &Blocks, parent: Option<usize>) -> f64 {
        let (buckets, share) = match &blocks.selection {
            Selection::Buckets(buckets) => (buckets.clone(), 1.0),
            Selection::Shares { buckets, shares, of } => {
                (buckets.clone(), shares.len() as f64 / f64::from(*of))
            }
            Selection::Keys { .. } => (ALL_BUCKETS, 1.0),
        };
        let sifting = if share < 1.0 { SIFT } else { 0.0 };
        let manifest = self.inputs.manifests[&blocks.exchange].clone();
        let mut requests = vec![Request::default(); manifest.holders.len()];
        let outputs = manifest.locate(&blocks.outputs).unwrap_or_default();
        for output in outputs.iter().filter(|output| output.rows.0 > 0) {
            let hot = self.case.hot_rows.get(&output.attempt).map_or(0.0, |rows| rows.0 as f64);
            let even = (output.rows.0 as f64 - hot) * buckets.share_of(&ALL_BUCKETS);
            let hot = if buckets.touched().contains(&HOT_BUCKET) { hot } else { 0.0 };
            let request = &mut requests[output.holder as usize];
            request.work += (even + hot) * sifting;
            request.rows_sent += (even + hot) * share;
            request.outputs.push((blocks.exchange, output.attempt));
            self.hot_rows += hot * share;
        }
        let rows = requests.iter().map(|request| request.rows_sent).sum();
        for (holder, request) in manifest.holders.iter().zip(requests) {
            if !request.outputs.is_empty() {
                self.fetch(match parent {
                    // Like the holder of a stored file, a parent that does not answer is passed over.
                    Some(holder) => Request { holder, outputs: Vec::new(), ..request },
                    None => Request { holder: holder.parse().unwrap_or(self.own), ..request },
                });
            }
        }
        self.work += rows * JOIN;
        rows
    }

    /// All that a task reads from one holder is one call.
    fn fetch(&mut self, more: Request) {
        if more.holder == self.own {
            self.work += more.work;
            return;
        }
        let first = Request { holder: more.holder, work: CALL, ..Request::default() };
        let request = self.requests.entry(more.holder).or_insert(first);
        request.work += more.work + more.rows_sent * MOVE / 2.0;
        request.rows_sent += more.rows_sent;
        request.outputs.extend(more.outputs);
    }
}
