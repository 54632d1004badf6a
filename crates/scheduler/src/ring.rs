//! The disks that large loads deal their [stripes](pivotwell_protocol::Stripe) to.
//!
//! Matching ranges of two tables lie together only if both were dealt to the same ring. Of a thousand
//! workers some are always away, and leaving one out would move the stripes of most others on by a
//! disk. So the ring of the last load is kept for as long as it nearly fits the cluster.

use std::collections::BTreeSet;

use pivotwell_protocol::DiskId;

/// A ring is kept until the workers differ from its places by more than one in so many.
const MISFIT_DIVISOR: usize = 32;

#[derive(Debug, Default)]
pub struct Ring(Vec<DiskId>);

impl Ring {
    /// How many places the next load will have, if so many workers take work.
    pub fn places_for(&self, workers: usize) -> usize {
        let fits = self.0.len().abs_diff(workers) <= self.0.len() / MISFIT_DIVISOR;
        if fits { self.0.len() } else { workers }
    }

    /// The ring for a new load. A disk that is not `serving` keeps its place, unless it `is_gone` and
    /// a serving one has none.
    pub fn update(
        &mut self,
        mut serving: BTreeSet<DiskId>,
        is_gone: impl Fn(DiskId) -> bool,
    ) -> &[DiskId] {
        let absent = self.0.iter().filter(|disk| !serving.contains(disk)).count();
        if self.places_for(serving.len()) != self.0.len() || absent > self.0.len() / MISFIT_DIVISOR
        {
            self.0 = serving.into_iter().collect();
        } else {
            self.0.iter().for_each(|disk| _ = serving.remove(disk));
            let vacant = self.0.iter_mut().filter(|disk| is_gone(**disk));
            vacant.zip(serving).for_each(|(place, newcomer)| *place = newcomer);
        }
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disks(ids: impl IntoIterator<Item = u64>) -> BTreeSet<DiskId> {
        ids.into_iter().map(DiskId).collect()
    }

    #[test]
    fn a_few_workers_that_come_and_go_move_no_other_workers_stripes() {
        let mut ring = Ring::default();
        let mut first = ring.update(disks(10..1010), |_| false).to_vec();
        let without = |away: [u64; 3]| (10..1010).filter(move |id| !away.contains(id));
        assert_eq!(ring.update(disks(without([20, 500, 501])), |_| false), first);
        assert_eq!([997, 1010].map(|workers| ring.places_for(workers)), [1000; 2]);
        first[490] = DiskId(1);
        let serving = disks(without([20, 500, 501]).chain(1..8));
        assert_eq!(ring.update(serving, |disk| disk.0 == 500), first);
    }

    #[test]
    fn a_small_cluster_and_one_that_has_changed_much_get_a_new_ring() {
        for (before, after) in [(0..8, 0..7), (0..8, 1..9), (0..100, 0..110), (0..100, 50..150)] {
            let mut ring = Ring::default();
            ring.update(disks(before), |_| false);
            assert_eq!(ring.update(disks(after.clone()), |_| false), Vec::from_iter(disks(after)));
        }
    }
}
