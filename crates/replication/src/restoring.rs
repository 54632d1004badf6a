//! Where the files of a backup go, on any number of disks.
//!
//! Joins run in place where matching files of two tables share a disk. So the files stay in the order of their
//! former disks and of their stripes, and that order is cut into parts of equal size.

use pivotwell_protocol::{Bytes, DiskId, FileId};

/// For each file, given with its former first holder and its size, the position of its disk among so many.
pub fn spread_restored(files: &[(Option<DiskId>, FileId, Bytes)], disks: usize) -> Vec<usize> {
    let mut order = Vec::from_iter(0..files.len());
    order.sort_by_key(|at| (files[*at].0, files[*at].1.part));
    let bytes = |some: &[usize]| some.iter().map(|at| u128::from(files[*at].2.0)).sum::<u128>();
    let (total, disks) = (bytes(&order).max(1), disks as u128);
    let (mut places, mut before) = (vec![0; files.len()], 0);
    let lap = |at: &usize| (files[*at].0, files[*at].1.turn());
    for stripe in order.chunk_by(|a, b| lap(a) == lap(b)) {
        // What one lap of a load has left on one disk stays together, unless that would unbalance the disks.
        let is_small = 2 * bytes(stripe) * disks <= total;
        for together in stripe.chunks(if is_small { stripe.len() } else { 1 }) {
            let place = (before + bytes(together) / 2) * disks / total;
            together.iter().for_each(|at| places[*at] = place as usize);
            before += bytes(together);
        }
    }
    places
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Stripe, WriteId};

    use super::*;

    /// Two tables, each with a file for each of four laps on each of twelve disks.
    fn loaded() -> Vec<(Option<DiskId>, FileId, Bytes)> {
        let file = |(row, size): (u64, u64)| {
            let prefix = Stripe::of_row(row, 48, 4).prefix();
            (
                Some(DiskId(row % 12)),
                FileId::new(WriteId::default(), Some(prefix), size << 20),
                Bytes(size),
            )
        };
        (0..48).flat_map(|row| [(row, 100), (row, 900)]).map(file).collect()
    }

    #[test]
    fn matching_files_stay_together_and_the_disks_are_even() {
        let files = loaded();
        for disks in [1, 5, 12, 16, 24] {
            let places = spread_restored(&files, disks);
            assert!(places.chunks(2).all(|pair| pair[0] == pair[1]), "{disks}");
            let on = |disk| places.iter().filter(|it| **it == disk).count() / 2;
            assert!((0..disks).all(|disk| on(disk).abs_diff(48 / disks) <= 1), "{disks}");
        }
    }

    #[test]
    fn one_disks_files_are_spread_over_many() {
        let id = |part: u64| FileId { part, ..FileId::default() };
        let files = Vec::from_iter((0..8).map(|part| (Some(DiskId(1)), id(part), Bytes(10))));
        assert_eq!(spread_restored(&files, 4), [0, 0, 1, 1, 2, 2, 3, 3]);
    }
}
