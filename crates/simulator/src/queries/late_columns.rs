//! Lets the planner fetch the columns of a case's scans late.

use pivotwell_planner::query::Column;
use pivotwell_planner::{Capacity, Planner};
use pivotwell_protocol::{Bytes, ColumnId};
use rand::seq::IndexedRandom;

use super::Case;
use crate::Random;

const POSITION_NAME: &str = "a position";

impl Case {
    /// Makes some columns wide, and gives every scan its row positions.
    pub fn offer_late_columns(&mut self, random: &mut Random) {
        let columns = &mut self.query.columns;
        for at in 0..columns.len() {
            let next = columns.len() as u32;
            let position = Column { name: POSITION_NAME.into(), width: 8.0, ..Column::default() };
            columns.extend([position.clone(), position]);
            columns[at].row_positions = Some([ColumnId(next), ColumnId(next + 1)]);
            columns[at].width = *[8.0, 8.0, 200.0].choose(random).unwrap_or(&8.0);
        }
    }

    /// Whether its first plan on a small cluster has a fetch.
    pub fn fetches_late(&self) -> bool {
        let capacity =
            Capacity { workers: 4, slots: 8, worker_memory: Bytes::mib(4096), queries: 0 };
        let planner = Planner::new(self.query.clone(), self.settings.clone(), capacity);
        planner.explain().contains(POSITION_NAME)
    }
}
