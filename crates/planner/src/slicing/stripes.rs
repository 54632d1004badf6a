//! Cuts a large load so that each slice lies within one [`Stripe`], and so belongs on one disk.
//!
//! A write that reads a stored table needs none of this. It runs where its input lies, and its files stay there.

use pivotwell_protocol::{Operator, Step, Stripe};

use super::{Portion, Slicer, divide, spread};
use crate::plan::Scan;
use crate::query::Filing;
use crate::table_rows::Extent;

/// With fewer, a stripe would make a file that is too small to scan well.
const FEWEST_STRIPE_ROWS: u64 = 100_000;
/// From so many workers on, matching rows hardly ever share a disk by chance, and reading them from afar
/// costs more than small files do. A task that writes fewer rows still does not set its strays apart.
const MANY_WORKERS: usize = 16;
const FEWEST_STRIPE_ROWS_ON_MANY: u64 = 32_768;
/// More laps spread a range of the table over more workers, and need a larger table. A small cluster
/// takes half of the most.
const SMALL_CLUSTER: usize = 64;
/// All stripes are cut at once, which must not hold up other queries.
const MOST_SLICES: usize = 1 << 16;
/// A load that would have more makes larger files, by up to this factor. Each slot still writes a few.
const MOST_ENLARGING: usize = 16;
const FEWEST_WAVES: usize = 4;

impl Slicer<'_> {
    /// About `count` slices or more, if `scan` is a load that is worth striping.
    pub(super) fn cut_into_stripes(
        &self,
        scan: &Scan,
        extent: Extent,
        count: usize,
    ) -> Option<Vec<Portion>> {
        let workers = self.costs.capacity.workers as usize;
        let laps = Stripe::MOST_LAPS / if workers > SMALL_CLUSTER { 1 } else { 2 };
        let (stripes, rows) = (workers.max(1) * usize::from(laps), scan.rows.len());
        let count = slices_for(count, stripes, self.costs.slots());
        let fewest =
            if workers < MANY_WORKERS { FEWEST_STRIPE_ROWS } else { FEWEST_STRIPE_ROWS_ON_MANY };
        let is_worthwhile = self.filing() == Some(Filing::Stored)
            && workers > 1
            && rows >= fewest * stripes as u64
            && count <= self.at_most
            && count.max(extent.files) <= MOST_SLICES;
        if !is_worthwhile || !self.is_plain_load(scan) {
            return None;
        }
        let parts = || divide(0..rows, count as u64);
        let slices = scan.rows.positions().split(parts().map(|part| part.end - part.start));
        let portions = parts().zip(slices).map(|(part, read)| {
            let stripe = Some(Stripe::of_row(part.start.midpoint(part.end), rows, laps));
            let fits = scan.rows.with(read.clone()).fit_one_order();
            fits.then(|| Portion { stripe, ..Portion::of_positions(read) })
        });
        portions.collect::<Option<_>>().map(spread)
    }

    /// Whether it writes a row for each that it reads from outside. A filter might fill only a few disks.
    fn is_plain_load(&self, scan: &Scan) -> bool {
        let files = scan.rows.files();
        let only_projects = |step: &Step| matches!(step, Step::Apply(Operator::Project(_)));
        scan.filters.is_empty()
            && self.fragment.steps.iter().all(only_projects)
            && files.summary().unmeasured_files == 0
            && files.iter().next().is_some_and(|first| first.stored_id().is_none())
    }
}

/// How many slices a load of so many `stripes` has, if it is worth `count`.
fn slices_for(count: usize, stripes: usize, slots: usize) -> usize {
    let most = MOST_SLICES / stripes * stripes;
    let may_enlarge = count <= MOST_ENLARGING * most && FEWEST_WAVES * slots <= most;
    if may_enlarge { count.min(most) } else { count }.next_multiple_of(stripes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_on_thousands_of_slots_keeps_its_stripes_by_writing_larger_files() {
        let on_240_workers = |count| slices_for(count, 240 * 8, 7680);
        assert_eq!([30_000, 238_077].map(on_240_workers), [30_720, 65_280]);
        assert!(on_240_workers(2_000_000) > MOST_SLICES, "its files would be too large");
    }
}
