//! What a shuffle costs if its build side becomes a runtime filter.
//!
//! In a large cluster most build sides are too dear to broadcast. Without this, the search would take
//! all of those to need a shuffle of the whole probe side, and could not tell one whose keys will empty
//! that side from one that has too many keys to send.

use pivotwell_protocol::Strategy;

use super::{Joined, Search};
use crate::adapt::{cost_of_filter, has_too_many_keys};
use crate::cost::{Input, MOST_PASSING};

/// Nanoseconds to test one row against a filter. It is as much as to look it up in a small table.
const COST_OF_A_TEST: f64 = 3.0;

impl Search<'_> {
    /// `None` if no filter would be sent.
    pub(super) fn filtered_shuffle(
        &self,
        whole: &Joined,
        probe: &Joined,
        build: &Joined,
    ) -> Option<f64> {
        if whole.rows > MOST_PASSING * probe.rows || !self.costs.adaptive {
            return None;
        }
        // Only inner joins have classes.
        let classes = self.graph.classes.iter();
        let mut keys =
            classes.filter(|it| it.inputs & probe.set != 0 && it.inputs & build.set != 0);
        // A filter tests one column, so of several it may drop far fewer rows than the join does.
        let key = keys.next().filter(|key| !key.null_safe && keys.next().is_none())?;
        let reaches_a_scan = key.members.iter().any(|member| {
            probe.set & 1 << member.input != 0 && self.written[member.input].0.share < 1.0
        });
        let (estimates, column) = (self.graph.estimates, key.members[0].column);
        if !reaches_a_scan || has_too_many_keys(estimates, self.costs, column, build.rows) {
            return None;
        }
        let (all, built) = (self.input(probe, build), self.input(build, probe));
        let (written, passing) = (all.rows * all.stored, whole.rows * (1.0 - all.stored));
        let left = Input { rows: written + passing, stored: written / (written + passing), ..all };
        let testing = (all.rows - written) * COST_OF_A_TEST;
        let filter = cost_of_filter(self.costs, build.rows, all.rows) + testing;
        Some(filter + self.costs.join(Strategy::Shuffle, left, built, false))
    }
}
