//! Sets of values, as lists of spans in ascending order of which no two touch.

use pivotwell_protocol::Span;

/// The most spans that bounds keep for one column.
const MOST_SPANS: usize = 4;
/// Bounds keep a gap only if it is at least this share of all that their spans hold,
const NARROWEST_GAP: f64 = 0.25;
/// and leaves out more than so many ordinals. The codes of a few categories are not worth it.
const FEW_ORDINALS: u128 = 256;

/// The union of spans that come in any order.
pub fn merge_spans(spans: impl IntoIterator<Item = Span>) -> Vec<Span> {
    let mut spans = Vec::from_iter(spans.into_iter().filter(|span| span.least <= span.most));
    spans.sort_unstable_by_key(|span| span.least);
    close_gaps(spans, |last, next| next.least <= last.most.saturating_add(1))
}

/// A few spans that hold all of these. Only the widest gaps stay open.
pub fn few_spans(spans: impl IntoIterator<Item = Span>) -> Vec<Span> {
    let spans = merge_spans(spans);
    let narrow = FEW_ORDINALS.max((room_of(&spans) * NARROWEST_GAP) as u128);
    at_most_spans(spans, MOST_SPANS, narrow)
}

/// Closes the gaps between merged `spans` that are `narrow` or less, and then the narrowest until no more
/// than `count` spans are left.
pub fn at_most_spans(spans: Vec<Span>, count: usize, narrow: u128) -> Vec<Span> {
    let mut gaps = Vec::from_iter(spans.windows(2).map(|pair| pair[1].least - pair[0].most));
    gaps.sort_unstable_by(|a, b| b.cmp(a));
    let narrow = narrow.max(gaps.get(count - 1).copied().unwrap_or(0));
    close_gaps(spans, |last, next| next.least - last.most <= narrow)
}

/// How many ordinals the spans hold, and at least one.
pub fn room_of(spans: &[Span]) -> f64 {
    spans.iter().map(|span| span.room()).sum::<f64>().max(1.0)
}

fn close_gaps(mut spans: Vec<Span>, closes: impl Fn(Span, Span) -> bool) -> Vec<Span> {
    spans.dedup_by(|next, last| {
        let closes = closes(*last, *next);
        if closes {
            *last = last.and(*next);
        }
        closes
    });
    spans
}
