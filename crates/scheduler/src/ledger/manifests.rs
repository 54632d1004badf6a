//! What a worker is told of where an exchange's outputs are.
//!
//! A task that reads a small share of a wide exchange is told of that share alone, so what the
//! coordinator sends for a stage grows with what is read, and not with outputs times workers.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{
    Blocks, Bytes, ExchangeId, Fragment, Manifest, OutputLocation, Piece, Rows, Slice, StageId,
    Task, WorkerId, places_on_route,
};

use super::{ExchangeEntry, Ledger, OutputEntry};

/// A manifest this short is sent whole, once.
const FEW_OUTPUTS: usize = 32;
/// So is one of which a task reads more than one part in this many.
const MUCH_DIVISOR: usize = 4;

/// About how the planner cuts a shuffle.
const READERS_A_SLOT: u32 = 4;
const BYTES_A_CALL: Bytes = Bytes::mib(2);
const BYTES_A_READER: std::ops::Range<Bytes> = Bytes::mib(32)..Bytes::mib(512);

/// The manifests of an exchange that workers have, since it last changed.
#[derive(Debug, Default)]
pub struct Published {
    whole: Option<Arc<Manifest>>,
    /// For each worker, the positions that its manifest is limited to.
    sent: BTreeMap<WorkerId, Option<Vec<u32>>>,
    /// The workers that have the whole manifest, by their places on a [`Route`](pivotwell_protocol::Route).
    tree: Vec<WorkerId>,
}

impl Published {
    /// An output has moved. Workers keep their manifests, since they are told of the move.
    pub fn amend(&mut self) {
        self.whole = None;
    }
}

impl Ledger {
    /// How many tasks are likely to read what `stage` writes, going by what has committed so far.
    pub fn likely_readers(&self, stage: StageId, workers: usize, slots: u32) -> u32 {
        let entry = self.stage(stage);
        let written = self.exchanges.get(&entry.stage.fragment.sink.exchange);
        let bytes = written.map_or(0, |it| {
            let each = it.bytes.0 / it.outputs.len().max(1) as u64;
            it.bytes.0.saturating_add(each.saturating_mul(entry.backlog() as u64))
        });
        let each =
            (BYTES_A_CALL.0 * workers as u64).clamp(BYTES_A_READER.start.0, BYTES_A_READER.end.0);
        let for_size = u32::try_from(bytes / each).unwrap_or(u32::MAX);
        for_size.max(READERS_A_SLOT * slots)
    }

    /// The manifests that `worker` lacks for `task`.
    pub fn manifests_for(&mut self, task: &Task, worker: WorkerId) -> Vec<Arc<Manifest>> {
        let mut read: BTreeMap<ExchangeId, Vec<&Blocks>> = BTreeMap::new();
        for (blocks, _) in blocks_of(&task.fragment, &task.slice) {
            read.entry(blocks.exchange).or_default().push(blocks);
        }
        let manifests = read.into_iter().filter_map(|(id, blocks)| {
            self.exchanges.entry(id).or_default().manifest_for(id, &blocks, worker)
        });
        manifests.collect()
    }

    /// The route of the worker that was the last to be given the whole manifest of `exchange`.
    pub fn newest_route(&self, exchange: ExchangeId) -> impl Iterator<Item = (usize, WorkerId)> {
        let tree = &self.exchanges[&exchange].published.tree;
        let places = tree.len().checked_sub(1).into_iter().flat_map(places_on_route);
        places.map(|place| (place, tree[place]))
    }
}

impl ExchangeEntry {
    fn manifest_for(
        &mut self,
        id: ExchangeId,
        read: &[&Blocks],
        worker: WorkerId,
    ) -> Option<Arc<Manifest>> {
        let Published { whole, sent, tree } = &mut self.published;
        if sent.get(&worker) == Some(&None) {
            return None;
        }
        let wanted: usize = read.iter().map(|blocks| blocks.outputs.len()).sum();
        if self.outputs.len() <= FEW_OUTPUTS || wanted * MUCH_DIVISOR > self.outputs.len() {
            sent.insert(worker, None);
            tree.push(worker);
            let make = || Arc::new(manifest(id, self.outputs.iter(), None));
            return Some(whole.get_or_insert_with(make).clone());
        }
        let mut only: Vec<_> = read.iter().flat_map(|blocks| blocks.outputs.clone()).collect();
        only.sort_unstable();
        only.dedup();
        let only = Some(only);
        if sent.insert(worker, only.clone()).as_ref() == Some(&only) {
            return None;
        }
        let listed = only.iter().flatten().map(|&position| &self.outputs[position as usize]);
        Some(Arc::new(manifest(id, listed, only.clone())))
    }
}

/// All that a slice may read, each with whether a worker reads it once for all of its tasks.
pub fn blocks_of<'a>(
    fragment: &'a Fragment,
    slice: &'a Slice,
) -> impl Iterator<Item = (&'a Blocks, bool)> {
    let source = slice.pieces.iter().filter_map(|piece| match piece {
        Piece::Blocks(blocks) => Some((blocks, false)),
        Piece::Rows(_) => None,
    });
    let builds = fragment.joins().flat_map(move |join| {
        let (side, whole) = (join.build.side.iter(), join.build.broadcast.is_some());
        side.filter(move |it| whole || it.within(&slice.buckets).is_some())
            .map(move |it| (it, whole))
    });
    let filters = fragment.all_runtime_filters().flat_map(|it| &it.side);
    source
        .chain(fragment.overview().map(|overview| (overview, false)))
        .chain(builds)
        .chain(filters.map(|blocks| (blocks, true)))
}

fn manifest<'a>(
    exchange: ExchangeId,
    entries: impl Iterator<Item = &'a OutputEntry>,
    only: Option<Vec<u32>>,
) -> Manifest {
    let mut manifest = Manifest { exchange, holders: Vec::new(), outputs: Vec::new(), only };
    let mut numbers = BTreeMap::new();
    for entry in entries {
        // A relay has yet to write this one. A reader that asked for it must fail, and not pass it over.
        if entry.address.is_empty() {
            manifest.outputs.push(OutputLocation {
                attempt: entry.attempt,
                holder: u32::MAX,
                rows: Rows(1),
            });
            continue;
        }
        let holder = match entry.rows {
            Rows(0) => 0,
            _ => {
                // Outputs that nobody has claimed have one holder, and many addresses.
                let number = numbers.entry(entry.holder).or_insert(usize::MAX);
                if manifest.holders.get(*number) != Some(&entry.address) {
                    *number = manifest.holders.len();
                    manifest.holders.push(entry.address.clone());
                }
                *number as u32
            }
        };
        manifest.outputs.push(OutputLocation { attempt: entry.attempt, holder, rows: entry.rows });
    }
    manifest
}
