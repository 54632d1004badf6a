//! Sets of positions in a snapshot.

use std::ops::Range;

/// Ranges in ascending order, of which none is empty and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Positions {
    ranges: Vec<Range<u64>>,
    len: u64,
}

impl Positions {
    /// How many positions it has.
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn ranges(&self) -> impl ExactSizeIterator<Item = Range<u64>> + Clone {
        self.ranges.iter().cloned()
    }

    /// The parts of its ranges that lie in `bounds`.
    pub fn within(&self, bounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first = self.ranges.partition_point(|range| range.end <= bounds.start);
        let clip =
            move |range: &Range<u64>| range.start.max(bounds.start)..range.end.min(bounds.end);
        self.ranges[first..].iter().map(clip).take_while(|range| !range.is_empty())
    }

    pub fn union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        sets.into_iter().flat_map(Self::ranges).collect()
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for mut range in self.ranges() {
            for hole in other.within(range.clone()) {
                left.push(range.start..hole.start);
                range.start = hole.end;
            }
            left.push(range);
        }
        left.into_iter().collect()
    }

    /// Cuts sets of these `lengths` off its front, one after another. The last may fall short.
    pub fn split(&self, lengths: impl IntoIterator<Item = u64>) -> impl Iterator<Item = Self> {
        let (mut ranges, mut begun) = (self.ranges(), None);
        lengths.into_iter().map(move |length| {
            let mut part = Self::default();
            while part.len < length
                && let Some(range) = begun.take().or_else(|| ranges.next())
            {
                let end = range.start + (range.end - range.start).min(length - part.len);
                part.len += end - range.start;
                part.ranges.push(range.start..end);
                begun = (end < range.end).then_some(end..range.end);
            }
            part
        })
    }

    /// The position that has `count` others before it.
    pub fn nth(&self, mut count: u64) -> Option<u64> {
        self.ranges().find_map(|range| {
            let found = (count < range.end - range.start).then(|| range.start + count);
            count = count.saturating_sub(range.end - range.start);
            found
        })
    }

    /// Its first `count` positions.
    pub fn first(&self, count: u64) -> Self {
        self.split([count]).next().unwrap_or_default()
    }
}

impl From<Range<u64>> for Positions {
    fn from(range: Range<u64>) -> Self {
        std::iter::once(range).collect()
    }
}

/// The union of ranges that come in any order.
impl FromIterator<Range<u64>> for Positions {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        ranges.shrink_to_fit();
        Self { len: ranges.iter().map(|range| range.end - range.start).sum(), ranges }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn ranges() -> impl Strategy<Value = Vec<Range<u64>>> {
        prop::collection::vec((0..60u64, 0..9u64).prop_map(|(start, len)| start..start + len), 0..8)
    }

    fn members(positions: &Positions) -> Vec<u64> {
        let members: Vec<_> = positions.ranges().flatten().collect();
        assert_eq!(members.len() as u64, positions.len());
        members
    }

    proptest! {
        #[test]
        fn positions_agree_with_a_plain_set(a in ranges(), b in ranges(), length in 1..20usize) {
            let plain = |ranges: &[Range<u64>]| BTreeSet::from_iter(ranges.iter().cloned().flatten());
            let left = Vec::from_iter(&plain(&a) - &plain(&b));
            let positions = Positions::from_iter(a).without(&Positions::from_iter(b));
            prop_assert_eq!(&members(&positions), &left);
            prop_assert_eq!(positions.nth(length as u64), left.get(length).copied());
            let parts = positions.split(std::iter::repeat(length as u64));
            let parts: Vec<_> = parts.take_while(|it| !it.is_empty()).map(|it| members(&it)).collect();
            prop_assert_eq!(parts, Vec::from_iter(left.chunks(length)));
        }
    }
}
