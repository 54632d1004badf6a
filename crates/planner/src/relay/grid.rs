//! A query's workers in rows and columns, and which of them gets each range of a shuffle.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::{Blocks, BucketRange, WorkerId};

use crate::estimates::Estimates;
use crate::slicing::divide;

/// Of so many of a query's latest exchanges, the holders are taken to be there.
const EXCHANGES_ASKED: usize = 32;

/// A worker's *place* is its position in the order of the ids. The last row may be short.
pub struct Grid {
    workers: Vec<WorkerId>,
    width: usize,
}

/// Some neighbouring buckets, and the place of the worker that is to have them.
pub struct Parcel {
    pub range: BucketRange,
    pub place: usize,
}

/// Where the readers of a shuffle run. Both lists of parcels are in the order of their buckets.
#[derive(Default)]
pub struct Division {
    /// Each is for a whole column, and has the place of one of its workers.
    pub of_columns: Vec<Parcel>,
    pub of_workers: Vec<Parcel>,
}

impl Grid {
    /// The planner knows a worker only by what it has committed. So these are the holders of `inputs`,
    /// and up to so many `workers` in all, those of the latest exchanges. All of a query's stages then
    /// have the same rows and columns, and use the same connections.
    pub fn new<'a>(
        estimates: &Estimates,
        inputs: impl Iterator<Item = &'a Blocks>,
        workers: usize,
    ) -> Self {
        let read: BTreeSet<_> = inputs.map(|part| part.exchange).collect();
        let outputs = read.into_iter().flat_map(|id| &estimates.exchange(id).outputs);
        let mut known: BTreeSet<_> = outputs.map(|output| output.holder).collect();
        let latest = estimates.exchanges.iter().rev().take(EXCHANGES_ASKED);
        for output in latest.flat_map(|exchange| exchange.outputs.iter().rev()) {
            if known.len() >= workers {
                break;
            }
            known.insert(output.holder);
        }
        let width = (known.len() as f64).sqrt().ceil().max(1.0) as usize;
        Self { workers: known.into_iter().collect(), width }
    }

    pub fn len(&self) -> usize {
        self.workers.len()
    }

    pub fn worker(&self, place: usize) -> WorkerId {
        self.workers[place]
    }

    pub fn place_of(&self, worker: WorkerId) -> usize {
        self.workers.partition_point(|&other| other < worker)
    }

    pub fn row_of(&self, worker: WorkerId) -> usize {
        self.place_of(worker) / self.width
    }

    /// The places of each row.
    pub fn rows(&self) -> impl Iterator<Item = Range<usize>> {
        (0..self.len()).step_by(self.width).map(|first| first..self.len().min(first + self.width))
    }

    /// The place in `row` that is in the column of `place`. In a short row, some stand for two.
    pub fn crossing(&self, row: &Range<usize>, place: usize) -> usize {
        row.start + place % self.width % row.len()
    }

    fn column(&self, column: usize) -> impl Iterator<Item = usize> + use<> {
        (column..self.len()).step_by(self.width)
    }

    pub fn teams_by_row(&self) -> Arc<[Vec<WorkerId>]> {
        self.rows().map(|row| self.workers[row].to_vec()).collect()
    }

    pub fn teams_by_column(&self) -> Arc<[Vec<WorkerId>]> {
        let team = |column| self.column(column).map(|place| self.workers[place]).collect();
        (0..self.width).map(team).collect()
    }

    /// Deals disjoint `ranges`, which are in order and have weights, to as few columns as have a worker
    /// for each, from that of the place `first` on. A worker gets a parcel in each of so many `rounds`,
    /// in proportion to its `speed`.
    pub fn deal(
        &self,
        ranges: &[(BucketRange, f64)],
        first: usize,
        rounds: usize,
        speed: impl Fn(usize) -> f64,
    ) -> Division {
        let (mut columns, mut left) = (Vec::<Vec<usize>>::new(), ranges.len());
        for column in (0..self.width).map(|offset| (first + offset) % self.width) {
            let mut places = Vec::from_iter(self.column(column));
            let start = first / self.width % places.len();
            places.rotate_left(start);
            places.truncate(left);
            left -= places.len();
            columns.extend((!places.is_empty()).then_some(places));
        }
        let span = |run: &[(BucketRange, f64)]| BucketRange {
            prefixes: run[0].0.prefixes.start..run[run.len() - 1].0.prefixes.end,
        };
        let is_one_each = ranges.len() <= self.len();
        let speed = |place: &usize| if is_one_each { 1.0 } else { speed(*place) };
        let shares = Vec::from_iter(columns.iter().map(|it| it.iter().map(speed).sum()));
        let mut division = Division::default();
        for (places, own) in columns.iter().zip(share_out(ranges, &shares, is_one_each)) {
            for round in divide(0..own.len() as u64, rounds as u64) {
                let own = &own[round.start as usize..round.end as usize];
                division.of_columns.push(Parcel { range: span(own), place: places[0] });
                let shares = Vec::from_iter(places.iter().map(speed));
                let runs = places.iter().zip(share_out(own, &shares, is_one_each));
                let runs = runs.filter(|(_, run)| !run.is_empty());
                division
                    .of_workers
                    .extend(runs.map(|(&place, it)| Parcel { range: span(it), place }));
            }
        }
        division
    }
}

/// One run of `ranges` for each of the `shares`, which is about that share of their weight or their number.
fn share_out<'a>(
    ranges: &'a [(BucketRange, f64)],
    shares: &[f64],
    by_number: bool,
) -> Vec<&'a [(BucketRange, f64)]> {
    let weight = |range: &(BucketRange, f64)| if by_number { 1.0 } else { range.1 };
    let (mut rest, mut runs) = (ranges, Vec::new());
    let each = ranges.iter().map(weight).sum::<f64>() / shares.iter().sum::<f64>();
    let mut due = 0.0;
    for (position, share) in shares.iter().enumerate() {
        let (is_last, mut count) = (position + 1 == shares.len(), 0);
        due += share * each;
        while count < rest.len() && (is_last || weight(&rest[count]) / 2.0 < due) {
            due -= weight(&rest[count]);
            count += 1;
        }
        runs.push(&rest[..count]);
        rest = &rest[count..];
    }
    runs
}

impl Division {
    /// The place of the worker that gets `range`, which is one of those that were dealt.
    pub fn place_of(&self, range: &BucketRange) -> usize {
        let start = range.prefixes.start;
        self.of_workers[self.of_workers.partition_point(|it| it.range.prefixes.end <= start)].place
    }
}
