//! Which way each input of a stage takes to its readers, and how many readers may call for it.
//!
//! Among W workers, a worker makes about √W calls for an input, unless each call moves half a MiB or more.
//! journal/packs-and-grids.md has the measurements.

use pivotwell_protocol::{ShuffleRoute, most_peers};

use crate::cost::Costs;

/// Slices are cut so that a call moves this much.
pub const BYTES_OF_A_CALL: f64 = 1_048_576.0;
/// One more hop for so many bytes costs about as much as one more peer does, among the first number of
/// holders for each slot of a worker. A peer costs more with each further one, up to the second: its connection
/// is cold, its reply is gathered from shorter stretches, and each wave of slices waits for the slowest of all.
const BYTES_WORTH_A_HOP: f64 = BYTES_OF_A_CALL / 2.0;
const DEARER_PEERS: (f64, f64) = (64.0, 512.0);
/// So few workers may as well all call each other.
const FEW_WORKERS: u32 = 16;
/// A grid would save a reader of so few holders less than the wait for one more stage.
const FEW_HOLDERS: usize = 24;
/// Beside a larger input, an input's calls may be so many times smaller.
const MOST_CREDIT: f64 = 4.0;

/// How an input lies.
#[derive(Clone, Copy, Debug)]
pub struct Scatter {
    pub holders: usize,
    pub bytes: f64,
}

#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub by_grid: bool,
    /// Its readers call far more workers than a grid's row and column have.
    pub has_many_peers: bool,
    /// With more slices than this, each worker must fetch its range once for all of them.
    pub most_readers: usize,
}

impl Costs {
    pub(crate) fn has_relays(&self) -> bool {
        self.capacity.workers > FEW_WORKERS || self.shuffle_route != ShuffleRoute::Auto
    }

    /// One for each of the `inputs`, of which each of so many `readers` needs a part.
    pub(crate) fn routes(&self, inputs: &[Scatter], readers: usize) -> Vec<Route> {
        let side = f64::from(self.capacity.workers.max(1)).sqrt().ceil() as usize;
        let routes = self.routes_beyond(FEW_HOLDERS.max(2 * side), side, inputs, readers);
        // The stage waits for the grid anyway, so other inputs may as well keep to its connections.
        match routes.iter().any(|route| route.by_grid) {
            true => self.routes_beyond(side, side, inputs, readers),
            false => routes,
        }
    }

    /// Each worker may call a `few` holders, however little they have. The grid has rows of `side` workers.
    fn routes_beyond(
        &self,
        few: usize,
        side: usize,
        inputs: &[Scatter],
        readers: usize,
    ) -> Vec<Route> {
        let workers = self.capacity.workers.max(1) as usize;
        let mean = inputs.iter().map(|it| it.bytes).sum::<f64>() / inputs.len() as f64;
        let most_readers = |sources: usize, bytes: f64| {
            let rounds = if sources <= few { (side / sources.max(1)).max(1) } else { 0 };
            (rounds * workers).max((bytes / BYTES_OF_A_CALL) as usize / sources.max(1))
        };
        let route = |&Scatter { holders, bytes }: &Scatter| {
            let credit = mean.clamp(bytes, MOST_CREDIT * bytes);
            let direct = most_readers(holders, credit);
            let peers = (holders * workers) as f64 / self.slots() as f64;
            let dearness = peers.clamp(DEARER_PEERS.0, DEARER_PEERS.1) / DEARER_PEERS.0;
            let hops = credit / (BYTES_WORTH_A_HOP * dearness);
            let without_a_hop = most_readers(holders, hops * BYTES_OF_A_CALL);
            let by_grid = match self.shuffle_route {
                ShuffleRoute::Grid => true,
                ShuffleRoute::Direct | ShuffleRoute::Fetch if readers > 1 => false,
                _ => {
                    self.capacity.workers > FEW_WORKERS
                        && (without_a_hop < readers.min(workers)
                            || holders > most_peers(self.capacity.worker_memory))
                }
            };
            let has_many_peers = !by_grid && holders > few;
            let most_readers = match direct {
                // The grid's rows make up to as many calls as its columns.
                _ if by_grid => most_readers(side, mean.max(bytes) / 2.0),
                // In one wave of such long slices, a slow worker's would end the stage. That costs more than
                // calls of half a MiB do.
                _ if has_many_peers && direct >= self.slots() => direct.max(2 * self.slots()),
                _ => direct,
            };
            Route { by_grid, has_many_peers, most_readers }
        };
        inputs.iter().map(route).collect()
    }
}

impl Route {
    /// Whether each worker fetches its range once for all of its slices, if there are so many in all.
    pub fn fetches(&self, readers: usize, costs: &Costs) -> bool {
        match costs.shuffle_route {
            ShuffleRoute::Direct => false,
            ShuffleRoute::Fetch => readers > 1,
            ShuffleRoute::Auto | ShuffleRoute::Grid => {
                let saves_calls = readers >= 2 * costs.capacity.workers as usize;
                costs.has_relays() && saves_calls && readers > self.most_readers
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Bytes, Settings};

    use super::*;
    use crate::Capacity;

    /// Whether each input goes through the grid, if a pair of so many `workers`, of so many `slots`, has so many MiB of it.
    fn by_grid_among<const N: usize>(workers: u32, slots: u32, pairs: [f64; N]) -> Vec<bool> {
        let worker_memory = Bytes::mib(4096);
        let capacity = Capacity { workers, slots: slots * workers, worker_memory, queries: 0 };
        let bytes = |mib| mib * f64::from(workers * workers) * BYTES_OF_A_CALL;
        let inputs = pairs.map(|mib| Scatter { holders: workers as usize, bytes: bytes(mib) });
        Costs::new(capacity, &Settings::default())
            .routes(&inputs, capacity.slots as usize)
            .iter()
            .map(|route| route.by_grid)
            .collect()
    }

    fn by_grid<const N: usize>(pairs: [f64; N]) -> Vec<bool> {
        by_grid_among(256, 32, pairs)
    }

    #[test]
    fn among_many_small_workers_a_pair_needs_more_to_go_directly() {
        assert_eq!([by_grid_among(256, 1, [1.9]), by_grid_among(256, 1, [2.0])], [[true], [false]]);
        assert_eq!(
            [by_grid_among(1000, 1, [3.9]), by_grid_among(1000, 1, [4.0])],
            [[true], [false]]
        );
    }

    #[test]
    fn an_input_goes_directly_if_the_calls_of_its_stage_move_half_a_mib_on_average() {
        assert_eq!([by_grid([0.45]), by_grid([0.5])], [[true], [false]]);
        assert_eq!([by_grid([0.6, 0.25]), by_grid([0.75, 0.25])], [[false, true], [false, false]]);
        assert_eq!(by_grid([100.0, 0.1]), [false, true]);
    }
}
