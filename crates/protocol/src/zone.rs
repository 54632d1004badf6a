//! Bounds on the values of a column, in a form that the planner can compare without knowing types.

use serde::{Deserialize, Serialize};

/// No value but NULL lies outside it. Its ends are ordinals: a larger value never has a smaller
/// one, though two values may share one. So spans that do not meet have no value in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub least: u128,
    pub most: u128,
}

/// Stands for a column's name and type together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ZoneKey(pub u64);

/// The spans of some of the columns of one row group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Zone(pub Vec<(ZoneKey, Span)>);

impl Span {
    pub const ALL: Self = Self { least: 0, most: u128::MAX };
    pub const NONE: Self = Self { least: u128::MAX, most: 0 };

    pub fn meets(self, other: Self) -> bool {
        self.least.max(other.least) <= self.most.min(other.most)
    }

    /// Whether it meets any of `spans`, which are disjoint and in ascending order.
    pub fn meets_any(self, spans: &[Self]) -> bool {
        self.first_not_below(spans).is_some_and(|span| span.meets(self))
    }

    /// Whether one of `spans`, which are disjoint and in ascending order, holds all of it.
    pub fn is_within_one(self, spans: &[Self]) -> bool {
        self.first_not_below(spans).is_some_and(|span| span.and(self) == span)
    }

    fn first_not_below(self, spans: &[Self]) -> Option<Self> {
        spans.get(spans.partition_point(|span| span.most < self.least)).copied()
    }

    /// How many ordinals it holds, and at least one.
    pub fn room(self) -> f64 {
        self.most.saturating_sub(self.least) as f64 + 1.0
    }

    /// The smallest span that holds both.
    pub fn and(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }
}

impl Zone {
    /// A zone that holds all of these.
    pub fn around(zones: &[Self]) -> Self {
        let spans = zones.iter().take(1).flat_map(|first| &first.0).enumerate();
        let spans = spans.filter_map(|(at, &(key, first))| {
            // It mostly has the same place in each.
            let span_in = |zone: &Self| {
                zone.0.get(at).into_iter().chain(&zone.0).find(|it| it.0 == key).map(|it| it.1)
            };
            Some((key, zones.iter().try_fold(first, |all, it| Some(all.and(span_in(it)?)))?))
        });
        Self(spans.collect())
    }

    /// Whether the column certainly has no value in `wanted`.
    pub fn excludes(&self, key: ZoneKey, wanted: Span) -> bool {
        self.0.iter().any(|&(own, span)| own == key && !span.meets(wanted))
    }
}
