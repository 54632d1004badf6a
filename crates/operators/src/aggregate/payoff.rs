//! Decides whether a partial aggregate merges enough rows to be worth its work. A top-N filter
//! asks the same of the rows that it drops.
//!
//! A task has only some hundred thousand rows, so the verdict must come early. Among the first rows
//! few meet an old group, even if the groups are only a fifth of the task's rows. But that share then
//! rises steadily, so it is the trend that is judged, each time the rows have doubled.

const FIRST_LOOK_ROWS: usize = 1 << 12;
/// The share is projected to so many rows, or to twice those so far.
const HORIZON_ROWS: usize = 1 << 17;
/// Grouping a row costs about this share of shuffling it and grouping it afterwards.
const LEAST_MERGED_SHARE: f64 = 0.4;
/// After a bad verdict so many rows are passed on as they are, and twice as many after the next.
const FIRST_REST_ROWS: usize = 1 << 18;
const LONGEST_REST_ROWS: usize = 1 << 21;
const HOT_ONE_IN: usize = 32;

#[derive(Default)]
pub(crate) struct Payoff {
    /// The rows and the groups at the last look.
    seen: (usize, usize),
    /// The middle of the rows between the last two looks, and the share of them that were merged.
    earlier: Option<(f64, f64)>,
    last_rest_rows: usize,
    resting_rows: usize,
}

impl Payoff {
    /// Whether the next so many rows should not be grouped.
    pub fn rests(&mut self, rows: usize) -> bool {
        let left = self.resting_rows;
        self.resting_rows = left.saturating_sub(rows);
        left > 0
    }

    /// Ends the rest at once if one group has many of these rows. Passed on as they are, they would
    /// all go to one task, which nothing can split.
    pub fn spare_hot_group(&mut self, groups: &mut [usize]) {
        groups.sort_unstable();
        if groups.chunk_by(usize::eq).any(|rows| (rows.len() - 1) * HOT_ONE_IN > groups.len()) {
            self.resting_rows = 0;
        }
    }

    /// Whether to stop grouping, now that `rows` have made `groups`. Both then count from 0 again.
    pub fn gives_up(&mut self, rows: usize, groups: usize) -> bool {
        let (old_rows, old_groups) = self.seen;
        if rows < FIRST_LOOK_ROWS.max(2 * old_rows) {
            return false;
        }
        let merged = 1.0 - (groups - old_groups) as f64 / (rows - old_rows) as f64;
        let middle = (old_rows + rows) as f64 / 2.0;
        self.seen = (rows, groups);
        let Some((old_middle, old_merged)) = self.earlier.replace((middle, merged)) else {
            return false;
        };
        let trend = (merged - old_merged).max(0.0) / (middle - old_middle);
        if merged + trend * (HORIZON_ROWS.max(2 * rows) as f64 - middle) >= LEAST_MERGED_SHARE {
            return false;
        }
        let rest = (2 * self.last_rest_rows).clamp(FIRST_REST_ROWS, LONGEST_REST_ROWS);
        *self = Self { last_rest_rows: rest, resting_rows: rest, ..Self::default() };
        true
    }
}
