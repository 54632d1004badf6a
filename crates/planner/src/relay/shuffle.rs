//! Brings the inputs of a shuffled stage to its slices: chooses their routes, and gives the slices homes.

use std::collections::BTreeSet;
use std::sync::Arc;

use pivotwell_protocol::{
    ALL_BUCKETS, Blocks, BucketRange, ColumnId, JoinId, Layout, Piece, Selection, Source, Step,
};

use super::grid::{Division, Grid};
use super::levels::Levels;
use super::lots::{Lot, lots_of};
use super::route::{Route, Scatter};
use super::{Bypass, Forced, Homes, Tie};
use crate::estimates::{Estimates, restricted};
use crate::planner::Planner;
use crate::stage::Stage;

/// A worker fetches up to so many parcels, each while it joins the one before.
const MOST_ROUNDS: usize = 4;
/// Beyond so many pairs of an output and a parcel, naming them all costs more than a stage of packs.
const MOST_BLOCKS_NAMED: usize = 32 << 10;
/// Slices have homes only if the planner knows of this share of the workers that they could use.
const KNOWN_SHARE: f64 = 0.75;
/// A worker's share of a shuffle is between so many times the mean.
const SPEEDS: (f64, f64) = (0.25, 1.5);

/// The source of a stage, or the build side of one of its joins.
pub struct Input {
    pub join: Option<JoinId>,
    pub parts: Vec<Blocks>,
    pub columns: Vec<ColumnId>,
    pub keys: Vec<ColumnId>,
}

impl Input {
    /// `None` if a relay could not divide it into these `ranges`.
    pub fn new(
        estimates: &Estimates,
        (join, parts, columns): (Option<JoinId>, &[Blocks], &[ColumnId]),
        ranges: &[(BucketRange, f64)],
    ) -> Option<Self> {
        let keys = match (ranges, estimates.parts_layout(parts)) {
            _ if parts.iter().any(|it| matches!(it.selection, Selection::Keys { .. })) => None,
            ([(all, _)], _) if *all == ALL_BUCKETS => Some(Vec::new()),
            (_, Some(Layout::Hashed(keys))) => Some(keys.clone()),
            _ => None,
        }?;
        let mut columns = columns.to_vec();
        for key in &keys {
            if !columns.contains(key) {
                columns.push(*key);
            }
        }
        let touch =
            |a: &(BucketRange, _), b: &(BucketRange, _)| a.0.prefixes.end == b.0.prefixes.start;
        let read = ranges.chunk_by(touch).map(|run| BucketRange {
            prefixes: run[0].0.prefixes.start..run[run.len() - 1].0.prefixes.end,
        });
        // The slices of a source were cut from these very parts.
        let parts = match join {
            Some(_) => restricted(parts, &Vec::from_iter(read)),
            None => parts.to_vec(),
        };
        (!parts.is_empty()).then_some(Self { join, parts, columns, keys })
    }
}

impl Estimates {
    pub(crate) fn scatter(&self, parts: &[Blocks]) -> Scatter {
        let read = parts.iter().map(|it| (it.exchange, it.outputs.start, it.outputs.end));
        let holders = BTreeSet::from_iter(read).into_iter().flat_map(|(id, start, end)| {
            let exchange = self.exchange(id);
            let outputs = exchange.outputs[start as usize..end as usize].iter();
            outputs.filter(|it| exchange.must_read(it)).map(|it| it.holder)
        });
        let holders = BTreeSet::from_iter(holders).len();
        Scatter { holders, bytes: self.parts_size(parts).bytes.0 as f64 }
    }
}

impl Planner {
    /// Launches the relays that pay for the shuffled build sides of `stage`, and for its `source` if each
    /// slice reads some buckets of all of that.
    pub(super) fn relay_shuffle(
        &mut self,
        stage: &mut Stage,
        source: Option<&[Blocks]>,
        forced: Option<Forced>,
    ) {
        let ranges = weighed_ranges(stage);
        let inputs = self.shuffled_inputs(stage, source, &ranges);
        // The slices of a hot bucket all read the same few relays.
        let rereads = (stage.slices.len() / ranges.len().max(1)) as f64;
        let scatter = inputs.iter().map(|input| self.estimates.scatter(&input.parts));
        let scatter = Vec::from_iter(scatter.map(|it| Scatter { bytes: it.bytes * rereads, ..it }));
        let costs = self.costs;
        let routes = costs.routes(&scatter, ranges.len());
        let is_crowded = |it: &Route| source.is_some() && it.fetches(ranges.len(), &costs);
        if inputs.is_empty()
            || forced.is_none() && !routes.iter().any(|it| it.by_grid || is_crowded(it))
        {
            return;
        }

        let workers = costs.capacity.workers as usize;
        let grid = Grid::new(&self.estimates, inputs.iter().flat_map(|it| &it.parts), workers);
        let readers = workers.min(ranges.len());
        let may_have_homes = source.is_some() && grid.len() as f64 >= KNOWN_SHARE * readers as f64;
        let ways = routes.iter().map(|route| match forced {
            Some(Forced { by_grid, fetches, .. }) => {
                let fetches = fetches && may_have_homes;
                (by_grid || !fetches, fetches)
            }
            None => (route.by_grid, may_have_homes && is_crowded(route)),
        });
        let ways = Vec::from_iter(ways);
        let relayed = routes.iter().zip(&ways).filter(|(_, way)| way.0 || way.1);
        let Some(affordable) = relayed.map(|(it, _)| it.most_readers / readers).min() else {
            return;
        };
        let rounds = match forced {
            Some(_) => ranges.len() / grid.len() / 2,
            None => affordable.min(ranges.len() / self.costs.slots()),
        };
        let lots =
            Vec::from_iter(inputs.iter().map(|it| lots_of(&it.parts, &self.estimates, &grid)));
        let division = deal(&grid, &ranges, &lots, rounds.clamp(1, MOST_ROUNDS));

        let slices = stage.slices.iter().map(|it| it.slice.clone()).collect();
        let mut bypass = Bypass { slices, builds: Vec::new() };
        let mut awaited = vec![Vec::new(); stage.slices.len()];
        let (mut fetched, mut has_many_peers) = (0.0, false);
        let mut carried = Vec::new();
        for (index, (input, lots)) in inputs.into_iter().zip(lots).enumerate() {
            let (by_grid, fetches) = ways[index];
            fetched += if fetches { scatter[index].bytes } else { -scatter[index].bytes };
            if by_grid || fetches {
                let parcels = if by_grid { &division.of_columns } else { &division.of_workers };
                carried.push((
                    input.join,
                    self.pack(input, lots, &grid, parcels.len(), forced),
                    ways[index],
                ));
            } else {
                has_many_peers |= routes[index].has_many_peers;
            }
        }
        // Relays run in the order of their launch. All workers wait for each pack, and for each row.
        for (_, levels, _) in carried.iter_mut().filter(|(.., (by_grid, _))| *by_grid) {
            levels.along_rows(self, &division.of_columns);
        }
        for (join, mut levels, (_, fetches)) in carried {
            if fetches {
                levels.fetch(self, &division.of_workers);
            }
            read_from(stage, join, levels.parts(), &mut bypass, &mut awaited);
        }
        stage.routing.bypass = Some(bypass);
        if may_have_homes && (!has_many_peers || ways.iter().any(|way| way.1)) {
            for planned in &mut stage.slices {
                planned.near = Some(grid.worker(division.place_of(&planned.slice.buckets)));
            }
            let tie = if fetched > 0.0 { Tie::Input } else { Tie::None };
            stage.routing.homes =
                Some(Homes { inputs: awaited, teams: grid.teams_by_column(), tie });
        }
    }

    fn shuffled_inputs(
        &self,
        stage: &Stage,
        source: Option<&[Blocks]>,
        ranges: &[(BucketRange, f64)],
    ) -> Vec<Input> {
        let source = match &stage.fragment.source {
            Source::Exchange { columns } => source.map(|parts| (None, parts, &columns[..])),
            Source::Scan(_) | Source::Lookup(_) => None,
        };
        let joins = stage.fragment.joins().filter(|join| join.build.broadcast.is_none());
        let builds = joins.map(|it| (Some(it.id), &it.build.side[..], &it.build.columns[..]));
        // The source comes last, so that its first parcels are joined while the others arrive.
        let inputs = builds.chain(source);
        inputs.filter_map(|input| Input::new(&self.estimates, input, ranges)).collect()
    }

    /// Launches the packs of an input that is to be cut into so many `parcels`, if it needs any.
    pub(super) fn pack<'a>(
        &mut self,
        Input { columns, keys, .. }: Input,
        lots: Vec<Lot>,
        grid: &'a Grid,
        parcels: usize,
        forced: Option<Forced>,
    ) -> Levels<'a> {
        let is_long =
            |lot: &Lot| lot.outputs.len() * parcels.max(lot.selections.len()) > MOST_BLOCKS_NAMED;
        let mut levels = Levels { grid, lots, columns, keys, steps: Vec::new() };
        levels.pack(self, |lot| forced.map_or_else(|| is_long(lot), |it| it.packs));
        levels
    }
}

/// The ranges of the stage's slices, which are equal or disjoint, each once and in order. A range's weight is
/// half by its rows and half by its buckets, since a build side's rows are not counted.
fn weighed_ranges(stage: &Stage) -> Vec<(BucketRange, f64)> {
    let rows = stage.slices.iter().map(|it| it.rows).sum::<f64>().max(1.0);
    let share = |range: &BucketRange| range.share_of(&ALL_BUCKETS);
    let buckets: f64 = stage.slices.iter().map(|it| share(&it.slice.buckets)).sum();
    let weighed = stage
        .slices
        .iter()
        .map(|it| (it.slice.buckets.clone(), it.rows / rows + share(&it.slice.buckets) / buckets));
    let mut ranges = Vec::from_iter(weighed);
    ranges.sort_by_key(|(range, _)| range.prefixes.start);
    ranges.dedup_by(|a, b| a.0 == b.0);
    ranges
}

/// A worker that has written more of the `inputs` is taken to be that much faster. The holder of the
/// earliest output has the first range, so that small stages do not all meet in one column.
pub(super) fn deal(
    grid: &Grid,
    ranges: &[(BucketRange, f64)],
    inputs: &[Vec<Lot>],
    rounds: usize,
) -> Division {
    let outputs = || inputs.iter().flatten().flat_map(|lot| &lot.outputs);
    let mut written = vec![0.0; grid.len()];
    outputs().for_each(|output| written[output.place] += output.bytes);
    let mean = (written.iter().sum::<f64>() / grid.len() as f64).max(1.0);
    let first = outputs().min_by_key(|it| it.position).map_or(0, |it| it.place);
    grid.deal(ranges, first, rounds, |place| (written[place] / mean).clamp(SPEEDS.0, SPEEDS.1))
}

/// Has the stage read `parts` as its source, or as the build side of `join`.
fn read_from(
    stage: &mut Stage,
    join: Option<JoinId>,
    parts: Vec<Blocks>,
    bypass: &mut Bypass,
    awaited: &mut [Vec<Blocks>],
) {
    for (planned, awaited) in stage.slices.iter_mut().zip(awaited) {
        let range = &planned.slice.buckets;
        let at =
            parts.partition_point(|it| it.selection.buckets().prefixes.end <= range.prefixes.start);
        let own = parts.get(at).and_then(|part| part.within(range));
        awaited.extend(own.clone());
        if join.is_none() {
            planned.slice.pieces = Vec::from_iter(own.map(Piece::Blocks));
            planned.near = None;
        }
    }
    for step in &mut Arc::make_mut(&mut stage.fragment).steps {
        if let Step::Join(own) = step
            && Some(own.id) == join
        {
            return bypass.builds.push((own.id, std::mem::replace(&mut own.build.side, parts)));
        }
    }
}
