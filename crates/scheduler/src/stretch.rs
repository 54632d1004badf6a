//! Keeps a crowd of queries from filling the scheduling thread with attempts.
//!
//! Short slices let a stage end evenly, so a few queries may start as many as they like. Among many, the
//! others use the slots that a stage leaves free. There, slices are cut longer for as long as attempts
//! begin faster than the thread handles with ease. If a slice for each slot is still too many, a stage is cut
//! for only some of each worker's slots. See journal/a-scheduling-thread-with-room.md.

use std::time::Duration;

use pivotwell_planner::STRETCH_TO_ONE_WAVE;

const MANY_QUERIES: usize = 8;
/// The thread should be so full at most. So many attempts a second make it that, if each is cheap.
const EASY_SHARE: f64 = 0.35;
const EASY_RATE: f64 = 4_000.0;
/// Below this rate, longer slices would spare it little, whatever fills it.
const SLIGHT_RATE: f64 = 1_000.0;
/// In this many seconds the factor changes by as much as the rate is off, which counts up to these bounds.
/// Slices are cut a few waves ahead, so a quicker answer would overshoot.
const TIME_TO_ANSWER: f64 = 1.0;
const MOST_OFF: (f64, f64) = (0.5, 8.0);

#[derive(Debug, Default)]
pub struct Stretch {
    logarithm: f64,
    /// At the last review: the time, and how many attempts had ever begun.
    last: (Duration, u64),
    /// The thread's processor time since then.
    busy: Duration,
}

impl Stretch {
    /// How many times longer than usual a scan's next slices should be.
    pub fn factor(&self) -> f32 {
        self.logarithm.exp() as f32
    }

    /// The same for a query that has so many `equals`. It leaves no more slots free than those can fill.
    pub fn factor_among(&self, equals: f64) -> f32 {
        self.factor().min((STRETCH_TO_ONE_WAVE * equals.max(1.0)) as f32)
    }

    pub fn note_busy(&mut self, time: Duration) {
        self.busy += time;
    }

    pub fn review(&mut self, attempts: u64, queries: usize, slots_a_worker: f64, now: Duration) {
        let (then, before) = std::mem::replace(&mut self.last, (now, attempts));
        let seconds = now.saturating_sub(then).as_secs_f64().clamp(1e-3, TIME_TO_ANSWER);
        let rate = (attempts - before) as f64 / seconds;
        let share = std::mem::take(&mut self.busy).as_secs_f64() / seconds;
        let off = (rate / EASY_RATE).max((share / EASY_SHARE).min(rate / SLIGHT_RATE));
        let off = off.clamp(MOST_OFF.0, MOST_OFF.1);
        let changed = self.logarithm + off.ln() * seconds / TIME_TO_ANSWER;
        let most = (STRETCH_TO_ONE_WAVE * slots_a_worker.max(1.0)).ln();
        self.logarithm = if queries < MANY_QUERIES { 0.0 } else { changed.clamp(0.0, most) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The attempts in the last of twenty seconds, if unstretched slices make `rate` a second.
    fn settled(rate: f64, queries: usize) -> f64 {
        let (mut stretch, mut attempts) = (Stretch::default(), 0.0);
        for tick in 1..=400 {
            attempts += rate / f64::from(stretch.factor()) / 20.0;
            stretch.review(attempts as u64, queries, 1.0, Duration::from_millis(50 * tick));
        }
        rate / f64::from(stretch.factor())
    }

    #[test]
    fn a_full_thread_stretches_slices_unless_attempts_are_few() {
        let after = |rate: u64, busy| {
            let mut stretch = Stretch::default();
            for at in 1..=20 {
                stretch.note_busy(Duration::from_millis(busy));
                stretch.review(at * rate, 32, 1.0, Duration::from_secs(at));
            }
            stretch.factor().round()
        };
        assert_eq!([after(3000, 800), after(3000, 200), after(500, 800)], [16.0, 1.0, 1.0]);
    }

    #[test]
    fn a_stage_leaves_no_more_slots_free_than_its_equals_can_fill() {
        let mut stretch = Stretch::default();
        (1..=20).for_each(|at| stretch.review(at * 100_000, 32, 32.0, Duration::from_secs(at)));
        let factors = [1.0, 4.0, 200.0].map(|equals| stretch.factor_among(equals).round());
        assert_eq!(factors, [16.0, 64.0, 512.0]);
    }

    #[test]
    fn only_a_crowd_that_starts_too_many_attempts_gets_longer_slices() {
        assert_eq!((settled(30_000.0, 2), settled(3_000.0, 200)), (30_000.0, 3_000.0));
        assert!((settled(30_000.0, 200) / EASY_RATE - 1.0).abs() < 0.05);
    }
}
