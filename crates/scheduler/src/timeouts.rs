//! How often workers report, and how long a silence lasts before their work is done elsewhere.
//!
//! A mistake costs only duplicate work, so a small cluster waits for less than a second. In a large
//! one some worker is always late, and a mistake holds up every reader of what it holds. There the wait
//! follows the silences that have lately ended by themselves, up to a bound that grows with the
//! cluster.

use std::time::Duration;

use pivotwell_protocol::Pace;

const SHORTEST: Duration = Duration::from_millis(750);
const FEWEST_BEATS: u32 = 6;
/// A cluster of up to this size never waits for longer than [`SHORTEST`].
const SMALL_CLUSTER: usize = 8;
/// Beyond this many workers, each beats more slowly, so that the coordinator hears no more in all. Up to
/// there, each tells of fewer attempts at a time, so that it hears of no more however many slots they have.
const WORKERS_AT_FULL_PACE: usize = 128;
const SILENCE_FACTOR: u32 = 3;
const HALF_LIFE: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct SilenceTimeout {
    /// The longest silence that is still remembered, and when it ended.
    longest: (Duration, Duration),
}

impl SilenceTimeout {
    /// A worker has spoken, after this `silence`.
    pub fn observe(&mut self, silence: Duration, now: Duration, workers: usize) {
        if silence * SILENCE_FACTOR > SHORTEST && silence > self.remembered(now) {
            self.longest = (silence.min(bound(workers)), now);
        }
    }

    pub fn limit(&self, now: Duration, workers: usize) -> Duration {
        let least = SHORTEST.max(pace(workers).beat * FEWEST_BEATS);
        (self.remembered(now) * SILENCE_FACTOR).min(bound(workers)).max(least)
    }

    fn remembered(&self, now: Duration) -> Duration {
        let (silence, ended_at) = self.longest;
        silence.mul_f64(0.5_f64.powf(now.saturating_sub(ended_at).div_duration_f64(HALF_LIFE)))
    }
}

/// It changes only when the cluster doubles or halves, since every worker must be told.
pub fn pace(workers: usize) -> Pace {
    let (usual, size) = (Pace::default(), workers.next_power_of_two());
    Pace {
        beat: usual.beat * (size / WORKERS_AT_FULL_PACE).max(1) as u32,
        patience: usual.patience + (bound(workers) - SHORTEST),
        attempts_a_beat: usual.attempts_a_beat * SMALL_CLUSTER
            / size.clamp(SMALL_CLUSTER, WORKERS_AT_FULL_PACE),
    }
}

fn bound(workers: usize) -> Duration {
    SHORTEST.mul_f64(((workers.next_power_of_two() / SMALL_CLUSTER).max(1) as f64).sqrt())
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::AttemptId;

    use super::*;

    const NOW: Duration = Duration::from_secs(1000);

    fn after_a_pause(workers: usize) -> SilenceTimeout {
        let mut timeout = SilenceTimeout::default();
        timeout.observe(Duration::from_secs(30), NOW, workers);
        timeout
    }

    #[test]
    fn a_small_cluster_learns_no_longer_timeout_from_a_pause() {
        assert_eq!(after_a_pause(6).limit(NOW, 6), SHORTEST);
        assert_eq!(pace(6), Pace::default());
    }

    #[test]
    fn in_a_large_cluster_each_attempt_has_its_turn_in_a_heartbeat() {
        let turns = |workers, running: u32, id| {
            let tells = |&beat: &u64| pace(workers).tells_of(beat, AttemptId(id), running as usize);
            (0..60).filter(tells).count()
        };
        assert!((0..32).all(|id| [turns(4, 32, id), turns(240, 32, id)] == [60, 10]));
        assert_eq!(turns(1000, 5, 7), 60);
    }

    #[test]
    fn a_large_cluster_waits_longer_for_a_while_but_never_as_long_as_its_readers() {
        let (timeout, calm) = (after_a_pause(1000), SilenceTimeout::default().limit(NOW, 1000));
        let limit = timeout.limit(NOW, 1000);
        assert!(limit > 3 * calm && limit < pace(1000).patience, "{limit:?}");
        assert_eq!(timeout.limit(NOW + 4 * HALF_LIFE, 1000), calm);
    }
}
