//! Running sums over the outputs of an exchange, so that the size of any range of them takes a
//! search and not a walk. A stage on 7,680 slots leaves tens of thousands of outputs.

use std::collections::BTreeMap;
use std::ops::Range;

use pivotwell_protocol::{Bytes, HotBucket, Rows, Size};

#[derive(Clone, Debug, Default)]
pub(super) struct OutputSums {
    /// Up to and including each output: all rows, and those in the buckets that their writers reported.
    totals: Vec<[Size; 2]>,
    /// For each bucket: the outputs that reported it, each with the sum of the reports up to its own.
    reports: BTreeMap<u16, Vec<(u32, Size)>>,
}

impl OutputSums {
    pub fn push(&mut self, size: Size, reported: &[HotBucket]) {
        let [all, mut in_reports] = self.totals.last().copied().unwrap_or_default();
        for hot in reported {
            let reports = self.reports.entry(hot.bucket).or_default();
            let before = reports.last().map_or(Size::default(), |last| last.1);
            reports.push((self.totals.len() as u32, before + hot.size));
            in_reports += hot.size;
        }
        self.totals.push([all + size, in_reports]);
    }

    /// The size of these `outputs`, and that of the buckets which they reported.
    pub fn totals(&self, outputs: &Range<u32>) -> [Size; 2] {
        let before = |position: u32| {
            position.checked_sub(1).map_or_else(Default::default, |at| self.totals[at as usize])
        };
        let (to, from): ([Size; 2], [Size; 2]) = (before(outputs.end), before(outputs.start));
        [less(to[0], from[0]), less(to[1], from[1])]
    }

    /// What these `outputs` have reported of each of these `buckets`.
    pub fn reported(
        &self,
        outputs: &Range<u32>,
        buckets: Range<u16>,
    ) -> impl Iterator<Item = HotBucket> {
        self.reports.range(buckets).map(|(&bucket, reports)| {
            let before = |position: u32| {
                let earlier = &reports[..reports.partition_point(|it| it.0 < position)];
                earlier.last().map_or(Size::default(), |last| last.1)
            };
            HotBucket { bucket, size: less(before(outputs.end), before(outputs.start)) }
        })
    }

    /// What all outputs have reported of `bucket`.
    pub fn reported_in_all(&self, bucket: u16) -> Size {
        self.reports.get(&bucket).and_then(|it| it.last()).map_or(Size::default(), |last| last.1)
    }
}

fn less(all: Size, part: Size) -> Size {
    Size { rows: Rows(all.rows.0 - part.rows.0), bytes: Bytes(all.bytes.0 - part.bytes.0) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sums_of_any_range_are_those_of_a_walk() {
        let size = |rows: u64| Size { rows: Rows(rows), bytes: Bytes(3 * rows) };
        let reports = |at: u64| {
            let buckets = (0..4).filter(move |bucket| at.is_multiple_of(bucket + 2));
            Vec::from_iter(buckets.map(|it| HotBucket { bucket: it as u16, size: size(at + it) }))
        };
        let mut sums = OutputSums::default();
        (0..12).for_each(|at| sums.push(size(100 + at), &reports(at)));
        for outputs in (0..=12).flat_map(|start| (start..=12).map(move |end| start..end)) {
            let walk = || outputs.clone().map(u64::from);
            let reported = |buckets: Range<u16>| -> Size {
                let all = walk().flat_map(reports);
                all.filter(|it| buckets.contains(&it.bucket)).map(|it| it.size).sum()
            };
            let all = walk().map(|at| size(100 + at)).sum();
            assert_eq!(sums.totals(&outputs), [all, reported(0..4)]);
            assert_eq!(
                sums.reported(&outputs, 1..3).map(|it| it.size).sum::<Size>(),
                reported(1..3)
            );
        }
    }
}
