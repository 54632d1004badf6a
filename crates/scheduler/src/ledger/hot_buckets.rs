//! Which workers hold the rows of a hot key.
//!
//! Readers wait long for such a holder because it has most of their rows. Another would be no quicker.

use std::collections::BTreeMap;

use pivotwell_protocol::{Blocks, Output, Selection, WorkerId};

use super::{Attempt, Ledger, blocks_of};

/// Every bucket of a small output is a large part of it, and keeps nobody waiting.
const FEWEST_ROWS: u64 = 256;
/// A holder is busy with a bucket if it has this many times an even share.
const BUSY_FACTOR: u64 = 2;

/// For each bucket, the rows that each worker has written to it in outputs where it was hot.
#[derive(Debug, Default)]
pub struct HotBuckets(BTreeMap<u16, BTreeMap<WorkerId, u64>>);

impl HotBuckets {
    pub fn add(&mut self, holder: WorkerId, output: &Output) {
        for hot in output.hot_buckets.iter().filter(|it| it.size.rows.0 >= FEWEST_ROWS) {
            *self.0.entry(hot.bucket).or_default().entry(holder).or_default() += hot.size.rows.0;
        }
    }
}

impl Ledger {
    /// Whether `reader` is reading a hot bucket of which `holder` has far more than most `workers`.
    pub fn serves_hot_bucket(&self, holder: WorkerId, reader: &Attempt, workers: usize) -> bool {
        let has_much = |held: &BTreeMap<WorkerId, u64>| {
            let much = BUSY_FACTOR * held.values().sum::<u64>() / workers.max(1) as u64;
            held.get(&holder).is_some_and(|&own| own >= much)
        };
        let is_hot =
            |blocks: &Blocks| match (&blocks.selection, self.exchanges.get(&blocks.exchange)) {
                (
                    Selection::Buckets(buckets) | Selection::Shares { buckets, .. },
                    Some(exchange),
                ) => {
                    exchange.hot_buckets.0.range(buckets.touched()).any(|(_, held)| has_much(held))
                }
                _ => false,
            };
        let stage = &self.stages[&reader.stage].stage;
        blocks_of(&stage.fragment, &stage.slices[reader.slice].slice).any(|it| is_hot(it.0))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pivotwell_protocol::{ExchangeId, Finished, HotBucket, Rows, Size, StageId};

    use super::*;
    use crate::ledger::tests::stage;

    #[test]
    fn n41_a_hot_bucket_excuses_only_its_holder_and_only_to_its_readers() {
        let (mut ledger, now) = (Ledger::default(), Duration::ZERO);
        let [holder, reader, other] = [0, 1, 2].map(WorkerId);
        let [written, _] = [(0, holder), (1, reader)].map(|(id, worker)| {
            ledger.add_stage(stage(id, false));
            ledger.begin(Attempt { stage: StageId(id), slice: 0, worker, started_at: now })
        });
        let size = Size { rows: Rows(100_000), ..Size::default() };
        let hot_buckets = vec![HotBucket { bucket: 7, size }];
        let output = Output { exchange: ExchangeId(1), size, hot_buckets, ..Output::default() };
        ledger.commit(
            written,
            "a",
            &Finished { outputs: vec![output], ..Finished::default() },
            now,
        );
        // Only the second stage reads the hot bucket.
        let of = |id| Attempt { stage: StageId(id), slice: 0, worker: reader, started_at: now };
        let pairs = [(holder, &of(1)), (other, &of(1)), (holder, &of(0))];
        let excused = pairs.map(|(holder, reader)| ledger.serves_hot_bucket(holder, reader, 3));
        assert_eq!(excused, [true, false, false]);
    }
}
