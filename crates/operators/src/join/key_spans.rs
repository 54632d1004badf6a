//! Finds a few spans that hold all keys of a batch, so that a join in place reads only those.

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::buffer::BooleanBuffer;
use pivotwell_protocol::Span;
use pivotwell_runtime::bits::{bits_into, fill_nulls, where_true};
use pivotwell_runtime::zones::{ordinal_of_number, ordinal_of_text, signed};
use pivotwell_snapshot::merge_spans;

use super::Picker;
use super::packing::{self, Integer, with_integers};

/// Keys that lie far apart are sorted into so many cells of equal width, which reveals the gaps
/// between them. A hot key among keys in order then costs one page, and not all pages between.
const CELLS: usize = 64;
/// Keys lie far apart if their span has room for more than so many values for each row.
const ROOM_A_ROW: f64 = 4.0;

/// The spans of the keys of some batches.
#[derive(Clone, Default)]
pub struct KeySpans(Vec<Span>);

impl KeySpans {
    /// Takes in all `keys` but NULL. Says whether each lies in one of the `allowed` spans, which are
    /// disjoint and in ascending order.
    pub fn add(&mut self, keys: &ArrayRef, allowed: &[Span]) -> bool {
        if let Some(nulls) = keys.nulls().filter(|nulls| nulls.null_count() > 0)
            && keys.data_type().is_primitive()
        {
            let Some(key) = nulls.valid_indices().next() else { return true };
            // A scan repeats a neighbour under each NULL, so those seldom need to be left out.
            if let Ok(all) = keys.to_data().into_builder().nulls(None).build().map(make_array)
                && let Some(hull) = hull_of(&all)
                && hull.room() <= ROOM_A_ROW * keys.len() as f64
                && hull.is_within_one(allowed)
            {
                self.0.push(hull);
                return true;
            }
            let mut rows = Vec::from_iter(0..keys.len() as u32);
            fill_nulls(&mut rows, nulls, key as u32);
            if let Ok(present) = (Picker::Scattered { rows: &rows, present: None }).pick(keys) {
                return self.add(&present, allowed);
            }
        }
        let Some(hull) = hull_of(keys) else { return true };
        let first = self.0.len();
        if hull.room() <= ROOM_A_ROW * keys.len() as f64 {
            self.0.push(hull);
        } else {
            let shift = ((hull.most - hull.least).ilog2() + 1).saturating_sub(CELLS.ilog2());
            let cells = cells_of_integers(keys, hull, shift).unwrap_or_else(|| {
                let mut cells = [Span::NONE; CELLS];
                for_each_key(keys, |key| {
                    let cell = &mut cells[((key.least - hull.least) >> shift) as usize];
                    *cell = cell.and(key);
                });
                cells
            });
            self.0.extend(cells.into_iter().filter(|&cell| cell != Span::NONE));
        }
        let mut are_allowed = true;
        if !self.0[first..].iter().all(|span| span.is_within_one(allowed)) {
            for_each_key(keys, |key| are_allowed &= key.is_within_one(allowed));
        }
        are_allowed
    }

    pub fn extend(&mut self, spans: impl IntoIterator<Item = Span>) {
        self.0.extend(spans);
    }

    /// Disjoint, and in ascending order.
    pub fn finish(self) -> Vec<Span> {
        merge_spans(self.0)
    }
}

/// Which `keys` are NULL or lie in `spans`, which are disjoint and in ascending order. `None` if all.
pub fn keys_within(keys: &ArrayRef, spans: &[Span]) -> Option<BooleanBuffer> {
    if KeySpans::default().add(keys, spans) {
        return None;
    }
    let mut inside = Vec::with_capacity(keys.len());
    for_each_key(keys, |key| inside.push(key.is_within_one(spans)));
    inside.resize(keys.len() - keys.null_count(), false);
    let inside = where_true(&inside, |it| it);
    Some(match keys.nulls() {
        Some(nulls) => &bits_into(&inside, nulls.inner()) | &!nulls.inner(),
        None => inside,
    })
}

/// The span of the keys in each cell, in 64 bits. `None` unless they are integers that allow that.
fn cells_of_integers(keys: &ArrayRef, hull: Span, shift: u32) -> Option<[Span; CELLS]> {
    if keys.null_count() > 0 || hull.most - hull.least > u64::MAX.into() {
        return None;
    }
    let (least, mut cells) = (signed(hull.least), [(u64::MAX, 0); CELLS]);
    let mut add = |distance: u64| {
        let cell = &mut cells[(distance >> shift) as usize % CELLS];
        *cell = (cell.0.min(distance), cell.1.max(distance));
    };
    with_integers!(keys, values => values.iter().for_each(|it| add(it.above(least))), return None);
    Some(cells.map(|(low, high)| match low <= high {
        true => Span { least: hull.least + u128::from(low), most: hull.least + u128::from(high) },
        false => Span::NONE,
    }))
}

/// `None` if all keys are NULL.
fn hull_of(keys: &ArrayRef) -> Option<Span> {
    with_integers!(
        keys,
        values => packing::range(keys, values).map(|(least, most)| Span {
            least: ordinal_of_number(least),
            most: ordinal_of_number(most),
        }),
        {
            let mut hull = Span::NONE;
            for_each_key(keys, |key| hull = hull.and(key));
            Some(hull).filter(|&hull| hull != Span::NONE)
        }
    )
}

/// Visits the span of each key but NULL. A key of a type without ordinals may lie anywhere.
fn for_each_key(keys: &ArrayRef, mut visit: impl FnMut(Span)) {
    let point = |ordinal| Span { least: ordinal, most: ordinal };
    let of_text = |text| point(ordinal_of_text(text));
    if let Some(texts) = keys.as_string_view_opt() {
        return texts.iter().flatten().map(of_text).for_each(visit);
    } else if let Some(texts) = keys.as_string_opt::<i32>() {
        return texts.iter().flatten().map(of_text).for_each(visit);
    }
    let nulls = keys.nulls();
    with_integers!(
        keys,
        values => for (row, &value) in values.iter().enumerate() {
            if nulls.is_none_or(|nulls| nulls.is_valid(row)) {
                #[allow(clippy::useless_conversion, reason = "one of the types is i128 already")]
                visit(point(ordinal_of_number(value.into())));
            }
        },
        visit(Span::ALL)
    )
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringViewArray};
    use proptest::prelude::*;

    use super::*;

    fn between(least: i64, most: i64) -> Span {
        Span { least: ordinal_of_number(least.into()), most: ordinal_of_number(most.into()) }
    }

    fn spans_of(keys: impl Array + 'static, allowed: &[Span]) -> Option<Vec<Span>> {
        let mut spans = KeySpans::default();
        spans.add(&(Arc::new(keys) as ArrayRef), allowed).then(|| spans.finish())
    }

    #[test]
    fn a_hot_key_among_keys_in_order_gets_a_span_of_its_own() {
        let keys = (9_000_000..9_001_000).map(|key| if key % 3 == 1 { 7 } else { key });
        let spans = spans_of(Int64Array::from_iter_values(keys), &[Span::ALL]);
        assert_eq!(spans, Some(vec![between(7, 7), between(9_000_000, 9_000_999)]));
    }

    #[test]
    fn a_key_is_refused_exactly_if_it_lies_outside_the_allowed_spans() {
        let allowed = [between(1, 3), between(6, 8)];
        let passes =
            |keys: [Option<i64>; 3]| spans_of(Int64Array::from_iter(keys), &allowed).is_some();
        assert!(passes([Some(1), None, Some(8)]) && passes([None; 3]));
        assert!(!passes([Some(1), Some(4), Some(8)]) && !passes([Some(9), None, None]));
    }

    proptest! {
        #[test]
        fn every_key_lies_in_a_span(
            numbers in prop::collection::vec(any::<Option<i64>>(), 0..200),
            texts in prop::collection::vec(any::<Option<String>>(), 0..200),
        ) {
            let spans = spans_of(Int64Array::from(numbers.clone()), &[Span::ALL]).unwrap();
            prop_assert!(numbers.iter().flatten().all(|&key| between(key, key).meets_any(&spans)));
            let numbers = Vec::from_iter(numbers.into_iter().flatten());
            let spans = spans_of(Int64Array::from(numbers.clone()), &[Span::ALL]).unwrap();
            prop_assert!(numbers.iter().all(|&key| between(key, key).meets_any(&spans)));
            let spans = spans_of(StringViewArray::from(texts.clone()), &[Span::ALL]).unwrap();
            let mut ordinals = texts.iter().flatten().map(|text| ordinal_of_text(text));
            let are_held = ordinals.all(|it| Span { least: it, most: it }.meets_any(&spans));
            prop_assert!(are_held);
        }
    }
}
