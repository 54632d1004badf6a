//! What a task costs, and what it yields. Costs are in nanoseconds of the fastest machine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_protocol::{
    ALL_BUCKETS, BUCKET_BITS, Blocks, BroadcastId, BucketRange, Bytes, Counts, ExchangeId,
    FileRows, Finished, HotBucket, JoinCounts, JoinId, Layout, Manifest, Moves, Operator, Output,
    Piece, Rows, Selection, Size, Source, Step, Task,
};

use super::Hardware;
use super::fetch::Request;
use super::in_order::rows_matching;
use super::mix::{Case, ROW_BYTES};

const TASK: f64 = 2e6;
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
    /// The rows of stored files that it reads, and those of them that another machine sends.
    pub stored_rows: f64,
    pub remote_rows: f64,
}

/// `own` and `disk` are the numbers of the machine that runs `task`, and of its disk.
pub fn price(
    task: &Task,
    case: &mut Case,
    inputs: &mut Inputs,
    hardware: Hardware,
    (own, disk): (usize, usize),
) -> Price {
    let (work, hot_rows, stored_rows, remote_rows, requests) = Default::default();
    let mut pricing = Pricing {
        case,
        inputs,
        hardware,
        own,
        disk,
        work,
        hot_rows,
        stored_rows,
        remote_rows,
        requests,
    };
    let finished = pricing.price(task);
    let Pricing { work, stored_rows, remote_rows, requests, .. } = pricing;
    let Hardware { call, row_cost, work_cost, .. } = hardware;
    let priced = |it: Request| Request { work: call + it.work * row_cost, ..it };
    let requests: Vec<_> = requests.into_values().map(priced).collect();
    let receiving = requests.iter().map(|it| call + it.rows_sent * MOVE * row_cost).sum();
    let only_copies =
        task.fragment.steps.is_empty() && !matches!(task.fragment.source, Source::Scan(_));
    let computing = TASK + work * row_cost * if only_copies { 1.0 } else { work_cost };
    Price { computing, receiving, requests, finished, stored_rows, remote_rows }
}

/// Adds up what a task costs its own machine, and each holder.
struct Pricing<'a> {
    case: &'a mut Case,
    inputs: &'a mut Inputs,
    hardware: Hardware,
    own: usize,
    disk: usize,
    work: f64,
    stored_rows: f64,
    remote_rows: f64,
    /// Of the rows that have been read, those with the hot key.
    hot_rows: f64,
    requests: BTreeMap<usize, Request>,
}

impl Pricing<'_> {
    fn price(&mut self, task: &Task) -> Finished {
        let mut rows: f64 = task.slice.pieces.iter().map(|piece| self.read_piece(piece)).sum();
        let scanned = Rows(self.stored_rows as u64);
        // A pack shares the rows of its own machine's outputs.
        let spans = task.slice.pieces.iter().filter_map(|piece| match piece {
            Piece::Blocks(blocks) if task.is_relay => Some(blocks.selection.buckets().prefixes),
            _ => None,
        });
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let is_pack = span == Some(ALL_BUCKETS.prefixes) && self.requests.is_empty();
        self.case.spans.extend(span.map(|prefixes| (task.attempt, BucketRange { prefixes })));
        let mut shuffled = if is_pack { 0.0 } else { rows };
        let mut hot_share = self.hot_rows / rows.max(1.0);
        if let Source::Scan(scan) = &task.fragment.source {
            (rows, shuffled) = (rows * self.case.passing[scan.table.index()], 0.0);
            hot_share = self.case.hot_share(scan.table, &task.slice.pieces);
        }
        let mut counts = Counts { scanned, source: Rows(rows.ceil() as u64), ..Counts::default() };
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
                    let fetched = Rows(self.read_in_place(task, join.id) as u64);
                    if join.build.in_place.is_none() {
                        rows *= join.build.size.rows.0 as f64
                            / self.case.domains[join.keys[0].build.index()];
                    }
                    let yielded = Rows(rows as u64);
                    counts.joins.push(JoinCounts {
                        join: join.id,
                        probed,
                        yielded,
                        fetched,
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
        self.work = if is_pack { 0.0 } else { self.work + rows.0 as f64 * MOVE };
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
        match piece {
            Piece::Blocks(blocks) => self.read(blocks, None),
            Piece::Rows(part) => self.read_stored(part, (part.rows.end - part.rows.start) as f64),
        }
    }

    /// Returns how many rows of its build table `join` reads, if it is in place.
    fn read_in_place(&mut self, task: &Task, join: JoinId) -> f64 {
        let files = task.build_files.iter().filter(|it| it.join == join);
        let each = files.flat_map(|it| &it.pieces).map(|(_, build)| {
            let matching = task.slice.pieces.iter().map(|piece| match piece {
                Piece::Rows(probe) => rows_matching(probe, build),
                Piece::Blocks(_) => 0,
            });
            self.read_stored(build, matching.sum::<u64>() as f64)
        });
        let rows = each.sum();
        self.work += rows * JOIN;
        rows
    }

    fn read_stored(&mut self, part: &FileRows, rows: f64) -> f64 {
        self.work += rows * SCAN;
        self.stored_rows += rows;
        let holders = part.file.stored.iter().flat_map(|it| &it.holders);
        let holders = holders.map(|holder| holder.disk.0 as usize);
        if let Some(first) = holders.min_by_key(|&holder| holder != self.disk)
            && first != self.disk
            && rows > 0.0
        {
            self.remote_rows += rows;
            let sending = SCAN * self.hardware.sending_over_scanning;
            self.fetch(Request { holder: first, rows_sent: rows, ..Request::default() }, sending);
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
            let span = self.case.spans.get(&output.attempt).unwrap_or(&ALL_BUCKETS);
            let even = (output.rows.0 as f64 - hot) * buckets.share_of(span);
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
                let request = match parent {
                    // Like the holder of a stored file, a parent that does not answer is passed over.
                    Some(holder) => Request { holder, outputs: Vec::new(), ..request },
                    None => Request { holder: holder.parse().unwrap_or(self.own), ..request },
                };
                self.fetch(request, MOVE / 2.0);
            }
        }
        self.work += rows * JOIN;
        rows
    }

    /// All that a task reads from one holder is one call. It costs the holder `sending` for each row.
    fn fetch(&mut self, more: Request, sending: f64) {
        if more.holder == self.own {
            self.work += more.work;
            return;
        }
        let first = Request { holder: more.holder, ..Request::default() };
        let request = self.requests.entry(more.holder).or_insert(first);
        request.work += more.work + more.rows_sent * sending;
        request.rows_sent += more.rows_sent;
        request.outputs.extend(more.outputs);
    }
}
