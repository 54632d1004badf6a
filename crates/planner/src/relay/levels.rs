//! The three kinds of relay that an input can pass: packs, the rows of the grid, and fetches.

use std::ops::Range;
use std::sync::Arc;

use pivotwell_protocol::{
    ALL_BUCKETS, Blocks, BucketRange, ColumnId, ExchangeId, Layout, Selection, Step, WorkerId,
};

use super::grid::{Grid, Parcel};
use super::lots::{Load, Lot, Placed};
use super::route::BYTES_OF_A_CALL;
use super::{Homes, Routing, Tie, slice_of};
use crate::cost::Costs;
use crate::planner::Planner;
use crate::slicing::divide;
use crate::stage::PlannedSlice;

/// A holder has up to so many packs, of at least so much. Several workers then remake those of a lost one.
const MOST_PACKS: usize = 4;
const SMALLEST_PACK: f64 = 64.0 * BYTES_OF_A_CALL;
/// A parcel is divided among a worker's slots down to the first size, and for one slot from the second.
const BYTES_OF_A_RELAY: Range<f64> = 4.0 * BYTES_OF_A_CALL..64.0 * BYTES_OF_A_CALL;
/// Among twice as many queries, it is divided among half of the slots. The others keep the link full.
const QUERIES_WITH_ALL_SLOTS: u32 = 4;
/// A relay with fewer replies on their way would leave its link idle.
const FEWEST_HOLDERS: usize = 8;
/// Each slice of a parcel names all of its selections, of which there are many between hot buckets.
const MOST_SELECTIONS_NAMED: usize = 256;

/// One input on its way. Each level leaves `lots` as the next must read them.
pub struct Levels<'a> {
    pub grid: &'a Grid,
    pub lots: Vec<Lot>,
    pub columns: Vec<ColumnId>,
    pub keys: Vec<ColumnId>,
    /// What each relay does to its rows. With none, it copies them.
    pub steps: Vec<Step>,
}

/// One slice of a relay.
struct Cell {
    load: Load,
    place: usize,
}

impl Levels<'_> {
    /// Has each holder gather its own outputs, in the lots that are `chosen`. That copies no rows, and
    /// a later relay can name the packs of many holders by one range of positions.
    pub fn pack(&mut self, planner: &mut Planner, chosen: impl Fn(&Lot) -> bool) {
        for index in 0..self.lots.len() {
            let lot = &self.lots[index];
            // Which share a row is in depends on the columns of its output, and a pack may have fewer.
            if !chosen(lot) || !lot.selections.iter().all(|it| matches!(it, Selection::Buckets(_)))
            {
                continue;
            }
            // Its readers select from a pack as they would from the outputs.
            let layouts =
                lot.outputs.iter().map(|it| &planner.estimates.exchange(it.exchange).layout);
            let is_whole = lot.selections == [Selection::Buckets(ALL_BUCKETS)];
            let layout = Layout::Hashed(self.keys.clone());
            if !is_whole && layouts.into_iter().any(|own| *own != layout) {
                continue;
            }
            let mut cells = Vec::new();
            for own in lot.outputs.chunk_by(|a, b| a.place == b.place) {
                let packs = (own.iter().map(|it| it.bytes).sum::<f64>() / SMALLEST_PACK) as usize;
                for run in ranges(0..own.len(), packs.clamp(1, MOST_PACKS)) {
                    let mut load = Load::default();
                    load.add(&own[run], &[Selection::Buckets(ALL_BUCKETS)]);
                    cells.push(Cell { load, place: own[0].place });
                }
            }
            let exchange = self.launch(planner, &cells, Tie::Input, self.grid.teams_by_row());
            self.lots[index].outputs = placed(&cells, exchange, 0, 1.0);
        }
    }

    /// Has each holder apply the steps to all that it has.
    pub fn at_holders(&mut self, planner: &mut Planner) {
        let all = [Parcel { range: ALL_BUCKETS, place: 0 }];
        let places = Vec::from_iter((0..self.grid.len()).map(|place| (place, place..place + 1)));
        self.level(planner, &all, |_| places.clone(), Tie::Input, self.grid.teams_by_row());
    }

    /// Has each row bring each parcel together, on its worker in the parcel's column.
    pub fn along_rows(&mut self, planner: &mut Planner, of_columns: &[Parcel]) {
        let grid = self.grid;
        let homes = |parcel: &Parcel| {
            grid.rows().map(|row| (grid.crossing(&row, parcel.place), row)).collect()
        };
        self.level(planner, of_columns, homes, Tie::None, grid.teams_by_row());
    }

    /// Has each worker bring its own parcels together, from wherever they are.
    pub fn fetch(&mut self, planner: &mut Planner, of_workers: &[Parcel]) {
        let all = 0..self.grid.len();
        let homes = |parcel: &Parcel| vec![(parcel.place, all.clone())];
        self.level(planner, of_workers, homes, Tie::Output, self.grid.teams_by_column());
    }

    /// After a level other than packs, these are disjoint and in the order of their buckets.
    pub fn parts(&self) -> Vec<Blocks> {
        let mut all = Load::default();
        self.lots.iter().for_each(|lot| all.add(&lot.outputs, &lot.selections));
        all.blocks
    }

    /// For each parcel, `homes` lists who relays it, and for the holders at which places.
    fn level(
        &mut self,
        planner: &mut Planner,
        parcels: &[Parcel],
        homes: impl Fn(&Parcel) -> Vec<(usize, Range<usize>)>,
        tie: Tie,
        teams: Arc<[Vec<WorkerId>]>,
    ) {
        let (mut cells, mut made) = (Vec::new(), Vec::new());
        for parcel in parcels {
            let lots = self.lots.iter().map(|lot| (lot, lot.selections_in(&parcel.range)));
            let lots = Vec::from_iter(lots.filter(|(_, selections)| !selections.is_empty()));
            let first = cells.len();
            for (place, sources) in homes(parcel) {
                cells.extend(self.cells(&planner.costs, &lots, sources, place));
            }
            made.push((&parcel.range, first..cells.len()));
        }
        made.retain(|(_, own)| !own.is_empty());
        if made.is_empty() {
            return self.lots.clear();
        }
        let exchange = self.launch(planner, &cells, tie, teams);
        let lot = |(range, own): (&BucketRange, Range<usize>)| Lot {
            selections: vec![Selection::Buckets(range.clone())],
            outputs: placed(&cells[own.clone()], exchange, own.start, range.share_of(&ALL_BUCKETS)),
        };
        self.lots = made.into_iter().map(lot).collect();
    }

    /// The slices in which the worker at `place` reads from the holders at `sources`. Each holder is
    /// called by one of them, and neighbours begin with different holders.
    fn cells(
        &self,
        costs: &Costs,
        lots: &[(&Lot, Vec<Selection>)],
        sources: Range<usize>,
        place: usize,
    ) -> Vec<Cell> {
        let cell = |sources: Range<usize>| {
            let mut load = Load::default();
            lots.iter().for_each(|(lot, selections)| load.add(lot.at(&sources), selections));
            Cell { load, place }
        };
        let whole = cell(sources.clone());
        let crowd = (costs.capacity.queries / QUERIES_WITH_ALL_SLOTS).max(1) as usize;
        let slots = (costs.slots() / costs.capacity.workers.max(1) as usize).div_ceil(crowd);
        let by_size = |size: f64| (whole.load.bytes / size) as usize;
        let count = by_size(BYTES_OF_A_RELAY.end).min(sources.len() / FEWEST_HOLDERS);
        let count = count.max(by_size(BYTES_OF_A_RELAY.start).min(slots));
        let selections: usize = lots.iter().map(|(_, selections)| selections.len()).sum();
        let count = count.min(MOST_SELECTIONS_NAMED / selections.max(1));
        let mut cells = match count {
            2.. if self.steps.is_empty() => ranges(sources, count).map(cell).collect(),
            _ => vec![whole],
        };
        cells.retain(|cell| !cell.load.blocks.is_empty());
        let first = place % cells.len().max(1);
        cells.rotate_left(first);
        cells
    }

    fn launch(
        &self,
        planner: &mut Planner,
        cells: &[Cell],
        tie: Tie,
        teams: Arc<[Vec<WorkerId>]>,
    ) -> ExchangeId {
        let slices = cells.iter().map(|Cell { load, place }| PlannedSlice {
            near: Some(self.grid.worker(*place)),
            rows: load.bytes,
            ..slice_of(load.blocks.clone(), ALL_BUCKETS)
        });
        // The planner is told of no relay's outputs.
        let is_relayed = |it: &&Blocks| planner.estimates.exchange(it.exchange).outputs.is_empty();
        let inputs =
            cells.iter().map(|it| it.load.blocks.iter().filter(is_relayed).cloned().collect());
        let homes = Some(Homes { inputs: inputs.collect(), teams, tie });
        planner.hand_over_relay(
            slices.collect(),
            self.steps.clone(),
            [self.columns.clone(), self.columns.clone()],
            Layout::Hashed(self.keys.clone()),
            Routing { homes, bypass: None },
        )
    }
}

/// The outputs of `cells`, from the position `first` on, which have this `share` of all buckets.
fn placed(cells: &[Cell], exchange: ExchangeId, first: usize, share: f64) -> Vec<Placed> {
    let output = |(position, Cell { load, place }): (u32, &Cell)| Placed {
        place: *place,
        exchange,
        position,
        bytes: load.bytes / share,
    };
    (first as u32..).zip(cells).map(output).collect()
}

fn ranges(all: Range<usize>, count: usize) -> impl Iterator<Item = Range<usize>> {
    let parts = divide(all.start as u64..all.end as u64, count as u64);
    parts.map(|part| part.start as usize..part.end as usize)
}
