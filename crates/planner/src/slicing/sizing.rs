//! How large the next slices of a long scan are, going by how long its committed ones took.
//!
//! Short slices make pivots, retries and a stage's end quick. Long ones spare the coordinator, and
//! leave fewer outputs for the next stage to gather. So slices grow as their stage runs on, start
//! larger in a large cluster, and shrink as the rows run out. Among many queries they stay longer,
//! and the scheduler has them *stretched* further while it starts more attempts than it can with ease.

use std::time::Duration;

use crate::Capacity;

/// The seconds for which a slice may hold up a pivot or a retry.
const LONGEST_SLICE: f64 = 4.0;
/// Slices that shrink stay above this many seconds.
const SHORTEST_SLICE: f64 = 0.02;
/// A slice may take this share of the time that its stage has had of each slot so far.
const SHARE_OF_AGE: f64 = 0.05;
/// How many attempts a second a coordinator starts with ease, and how many at most.
const EASY_RATE: f64 = 4_000.0;
const HIGHEST_RATE: f64 = 16_000.0;
/// Up to so many queries may each start attempts at the highest rate. More must share it.
const QUERIES_AT_FULL_RATE: f64 = 4.0;
/// What is left is cut into at least so many slices for each slot, so that all end together.
const LAST_WAVES: f64 = 2.0;
/// The rows so far may have been unlike the rest. So slices stay within these factors of the plan.
const MOST_GROWTH: f64 = 32.0;
const MOST_SHRINKING: f64 = 4.0;
const STRETCH_OF_WIDE_WINDOWS: f64 = 2.0;
/// Up to this stretch, each slot has a slice of a stage. At twice as much half of them do, and so on.
pub const STRETCH_TO_ONE_WAVE: f64 = 16.0;
/// Such a slice may take this many seconds, which is less than the scheduler would divide.
const LONGEST_NARROWED_SLICE: f64 = 12.0;
/// One event packs all of a window's slices.
const WIDEST_WINDOW: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub struct Sizing {
    /// The rows of a slice, by the estimates at the stage's launch.
    planned_rows: f64,
    /// The cluster's slots. `None` if all slices keep the planned size.
    slots: Option<f64>,
    /// The seconds below which no slice shrinks.
    shortest: f64,
    /// The factor that the scheduler last asked for.
    pub stretch: f64,
    /// The rows of the whole scan and the seconds that they should take, if its slices can be stretched.
    whole: Option<(f64, f64)>,
    /// It is not narrowed to fewer slices.
    fewest: f64,
    /// Of the committed slices.
    rows_read: f64,
    busy: Duration,
}

/// The seconds that each slice should take at least, of a stage with so many seconds of `work`.
///
/// Short slices let a stage end evenly, and keep the scheduling thread full. Beside many other queries
/// they gain nothing, since those use the slots that a stage leaves free as it ends. See
/// journal/rehearsal-at-full-size.md.
pub fn shortest_in_a_crowd(work: f64, capacity: Capacity) -> f64 {
    let excess = (f64::from(capacity.queries) / QUERIES_AT_FULL_RATE - 1.0).max(0.0);
    let enough = (f64::from(capacity.slots) / EASY_RATE).min(LONGEST_SLICE);
    (work * excess / HIGHEST_RATE).sqrt().min(enough)
}

impl Sizing {
    pub fn fixed(planned_rows: f64) -> Self {
        Self {
            planned_rows,
            slots: None,
            shortest: SHORTEST_SLICE,
            stretch: 1.0,
            whole: None,
            fewest: 1.0,
            rows_read: 0.0,
            busy: Duration::ZERO,
        }
    }

    pub fn adaptive(planned_rows: f64, slots: usize) -> Self {
        Self { slots: Some(slots as f64), ..Self::fixed(planned_rows) }
    }

    #[must_use]
    pub fn no_shorter_than(self, seconds: f64) -> Self {
        Self { shortest: self.shortest.max(seconds), ..self }
    }

    /// For a scan of so many `rows`, which should take so many `seconds`.
    #[must_use]
    pub fn of(self, rows: f64, seconds: f64) -> Self {
        Self { whole: Some((rows, seconds)), ..self }
    }

    #[must_use]
    pub fn no_fewer_than(self, slices: u64) -> Self {
        Self { fewest: slices as f64, ..self }
    }

    pub fn has_wide_windows(&self) -> bool {
        self.slots.is_some() && self.stretch >= STRETCH_OF_WIDE_WINDOWS
    }

    /// For how many slices a window should have rows at least. Unless it goes round the whole ring, each
    /// disk has only a short run of rows in it, however long its slice may be.
    pub fn fewest_in_a_window(&self) -> usize {
        let slots = self.slots.filter(|_| self.has_wide_windows());
        slots.map_or(1, |slots| (slots as usize).min(WIDEST_WINDOW))
    }

    pub fn observe(&mut self, rows_read: u64, busy: Duration) {
        self.rows_read += rows_read as f64;
        self.busy = self.busy.saturating_add(busy);
    }

    /// The rows of each next slice, if `rows_left` have yet to be cut.
    pub fn rows(&self, rows_left: f64) -> f64 {
        let rows = self.unstretched_rows(rows_left);
        let Some(((all_rows, seconds), slots)) = self.whole.zip(self.slots) else { return rows };
        let narrowing = (self.stretch / STRETCH_TO_ONE_WAVE).max(1.0);
        let longest = (LONGEST_SLICE * narrowing.sqrt()).min(LONGEST_NARROWED_SLICE);
        let busy = Some(self.busy.as_secs_f64()).filter(|&it| it > 0.0);
        let in_time = busy.map_or(f64::MAX, |busy| longest * self.rows_read / busy);
        let fewest = (slots / narrowing).max(self.fewest.min(slots)).max(seconds / longest);
        (rows * self.stretch).min(all_rows / fewest).min(in_time).max(rows)
    }

    fn unstretched_rows(&self, rows_left: f64) -> f64 {
        let busy = self.busy.as_secs_f64();
        let Some(slots) = self.slots.filter(|_| busy > 0.0 && self.rows_read >= self.planned_rows)
        else {
            return self.planned_rows;
        };
        let a_row = busy / self.rows_read;
        let grown = (SHARE_OF_AGE * busy / slots).max(slots / EASY_RATE).min(LONGEST_SLICE);
        let left = rows_left * a_row;
        // Below the square root, starting the slices would take longer than running one.
        let ending = (left / (LAST_WAVES * slots)).max((left / HIGHEST_RATE).sqrt());
        let rows = (grown / a_row).max(self.planned_rows).min(ending.max(self.shortest) / a_row);
        rows.clamp(self.planned_rows / MOST_SHRINKING, self.planned_rows * MOST_GROWTH).max(1.0)
    }
}
