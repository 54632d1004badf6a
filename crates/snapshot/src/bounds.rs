//! Bounds on the values of columns, and the test of whether rows within them can be wanted.

use pivotwell_protocol::{FieldId, Span};
use serde::{Deserialize, Serialize};

use crate::{few_spans, room_of};

/// The ordinal of the number zero.
const ZERO: u128 = 1 << 127;

/// True of one column in every row of some set, deleted or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColumnBounds {
    /// Holds all values but NULL and NaN. [`Span::NONE`] if there are no others.
    pub values: Span,
    pub may_have_null: bool,
    pub may_have_nan: bool,
}

impl ColumnBounds {
    pub const UNKNOWN: Self = Self { values: Span::ALL, may_have_null: true, may_have_nan: true };

    /// Of a column that has no NaN, and whose NULLs were not counted.
    pub fn nullable(values: Span) -> Self {
        Self { values, may_have_null: true, may_have_nan: false }
    }

    /// Whether some value lies within both.
    pub fn meets(self, other: Self) -> bool {
        self.values.meets(other.values)
            || self.may_have_null && other.may_have_null
            || self.may_have_nan && other.may_have_nan
    }

    /// The tightest bounds that hold both.
    pub fn union(self, other: Self) -> Self {
        Self {
            values: self.values.and(other.values),
            may_have_null: self.may_have_null || other.may_have_null,
            may_have_nan: self.may_have_nan || other.may_have_nan,
        }
    }
}

/// The bounds of several columns in one allocation, in the order of their ids. A column that is
/// absent is [`ColumnBounds::UNKNOWN`]. A column takes about 12 bytes here, and 64 unpacked.
///
/// A column whose values lie in a few clusters, such as one hot key beside a range of others, keeps a
/// span for each. [`Self::get`] gives the span around them all.
///
/// The catalog stores these bytes, so a change to their layout needs a migration.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PackedBounds(#[serde(with = "whole_bytes")] pub(crate) Box<[u8]>);

#[derive(Serialize, Deserialize)]
struct PackedColumn {
    field: FieldId,
    /// Bit 0 is for NULL, and bit 1 for NaN.
    flags: u8,
    values: PackedSpan,
}

/// Postcard writes small integers in few bytes, so each variant makes its kind of ordinal small.
#[derive(Serialize, Deserialize)]
enum PackedSpan {
    Empty,
    Numbers {
        least: i64,
        width: u64,
    },
    /// With their bytes reversed, since short text is padded with zeros at the end.
    Others {
        least: u128,
        most: u128,
    },
    /// In ascending order, with no value in the gaps between them.
    Several(Box<[PackedSpan]>),
}

impl PackedSpan {
    fn new(Span { least, most }: Span) -> Self {
        let number = i64::try_from((least ^ ZERO).cast_signed());
        match (number, most.checked_sub(least).map(u64::try_from)) {
            (_, None) => PackedSpan::Empty,
            (Ok(least), Some(Ok(width))) => PackedSpan::Numbers { least, width },
            _ => PackedSpan::Others { least: least.swap_bytes(), most: most.swap_bytes() },
        }
    }

    fn parts(&self) -> impl Iterator<Item = Span> {
        let parts =
            if let Self::Several(parts) = self { parts } else { std::slice::from_ref(self) };
        parts.iter().map(Self::around).filter(|span| span.least <= span.most)
    }

    fn around(&self) -> Span {
        match *self {
            PackedSpan::Several(ref parts) => {
                parts.iter().map(Self::around).fold(Span::NONE, Span::and)
            }
            PackedSpan::Empty => Span::NONE,
            PackedSpan::Numbers { least, width } => {
                let least = i128::from(least).cast_unsigned() ^ ZERO;
                Span { least, most: least + u128::from(width) }
            }
            PackedSpan::Others { least, most } => {
                Span { least: least.swap_bytes(), most: most.swap_bytes() }
            }
        }
    }
}

impl PackedColumn {
    fn new(field: FieldId, bounds: ColumnBounds) -> Self {
        let flags = u8::from(bounds.may_have_null) | u8::from(bounds.may_have_nan) << 1;
        Self { field, flags, values: PackedSpan::new(bounds.values) }
    }

    fn has_gaps(&self) -> bool {
        matches!(self.values, PackedSpan::Several(_))
    }

    fn bounds(&self) -> ColumnBounds {
        ColumnBounds {
            values: self.values.around(),
            may_have_null: self.flags & 1 != 0,
            may_have_nan: self.flags & 2 != 0,
        }
    }
}

/// Serde takes a slice of bytes one byte at a time. Postcard's format is the same either way.
pub(crate) mod whole_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(bytes)
    }

    pub fn deserialize<'a, D: Deserializer<'a>, T: From<&'a [u8]>>(from: D) -> Result<T, D::Error> {
        <&[u8]>::deserialize(from).map(T::from)
    }
}

/// Encodes `items` one after another.
pub(crate) fn pack<T: Serialize>(items: impl IntoIterator<Item = T>) -> Box<[u8]> {
    let append = |bytes, item| postcard::to_extend(&item, bytes).expect("a vector has room");
    // A copy of the exact size leaves no gaps between the bounds of millions of files.
    items.into_iter().fold(Vec::with_capacity(512), append).as_slice().into()
}

/// Reverses [`pack`].
pub(crate) fn unpack<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let item;
        (item, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(item)
    })
}

fn columns(packed: &[u8]) -> impl Iterator<Item = PackedColumn> {
    unpack(packed)
}

/// `None` if the `packed` bounds know nothing of the column.
pub(crate) fn spans_in(packed: &[u8], field: FieldId) -> Option<Vec<Span>> {
    columns(packed).find(|it| it.field == field).map(|it| it.values.parts().collect())
}

impl PackedBounds {
    pub fn iter(&self) -> impl Iterator<Item = (FieldId, ColumnBounds)> {
        columns(&self.0).map(|column| (column.field, column.bounds()))
    }

    /// Each value of the column but NULL and NaN lies in one of these.
    pub fn spans(&self, field: FieldId) -> Vec<Span> {
        spans_in(&self.0, field).unwrap_or_else(|| vec![Span::ALL])
    }

    /// `spans_of` may give spans that hold all values of a column. Their widest gaps are then kept,
    /// if those rule out most of its range.
    pub fn with_gaps(&self, spans_of: impl Fn(FieldId) -> Option<Vec<Span>>) -> Self {
        Self(pack(columns(&self.0).map(|mut column| {
            let around @ Span { least, most } = column.values.around();
            let clip = |it: Span| Span { least: it.least.max(least), most: it.most.min(most) };
            let spans = few_spans(spans_of(column.field).into_iter().flatten().map(clip));
            if spans.len() > 1 && 2.0 * room_of(&spans) < around.room() {
                column.values =
                    PackedSpan::Several(spans.into_iter().map(PackedSpan::new).collect());
            }
            column
        })))
    }

    /// How many ordinals the spans of each column hold.
    pub(crate) fn rooms(&self) -> impl Iterator<Item = (FieldId, f64)> {
        columns(&self.0)
            .map(|it| (it.field, it.values.parts().map(Span::room).sum::<f64>().max(1.0)))
    }

    pub(crate) fn only(&self, fields: &[FieldId]) -> Self {
        Self(pack(columns(&self.0).filter(|column| fields.contains(&column.field))))
    }

    pub fn get(&self, field: FieldId) -> ColumnBounds {
        self.iter().find(|it| it.0 == field).map_or(ColumnBounds::UNKNOWN, |it| it.1)
    }

    /// The tightest bounds that hold all of these. Nothing is known if there are none.
    pub fn union<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let all = Vec::from_iter(all);
        let first = all.iter().take(1).flat_map(|first| columns(&first.0));
        let mut common = Vec::from_iter(first.map(|it| (it.field, it.bounds(), it.has_gaps())));
        for bounds in all.iter().skip(1) {
            let mut others = columns(&bounds.0).peekable();
            common.retain_mut(|(field, own, has_gaps)| {
                while others.next_if(|other| other.field < *field).is_some() {}
                let Some(same) = others.next_if(|other| other.field == *field) else {
                    return false;
                };
                (*own, *has_gaps) = (own.union(same.bounds()), *has_gaps || same.has_gaps());
                true
            });
        }
        let union = Self::from_iter(common.iter().map(|it| (it.0, it.1)));
        common.retain(|&(.., has_gaps)| has_gaps);
        if common.is_empty() {
            return union;
        }
        union.with_gaps(|field| {
            let has_gaps = common.iter().any(|it| it.0 == field);
            has_gaps.then(|| all.iter().flat_map(|bounds| bounds.spans(field)).collect())
        })
    }
}

impl FromIterator<(FieldId, ColumnBounds)> for PackedBounds {
    fn from_iter<I: IntoIterator<Item = (FieldId, ColumnBounds)>>(columns: I) -> Self {
        let mut known: Vec<_> = columns.into_iter().collect();
        known.sort_by_key(|column| column.0);
        known.dedup_by(|next, first| {
            let is_repeated = next.0 == first.0;
            if is_repeated {
                first.1 = first.1.union(next.1);
            }
            is_repeated
        });
        known.retain(|column| column.1 != ColumnBounds::UNKNOWN);
        Self(pack(known.into_iter().map(|(field, bounds)| PackedColumn::new(field, bounds))))
    }
}

impl std::fmt::Debug for PackedBounds {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// A row is wanted only if each of these columns lies within its bounds. A column may come twice.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Wanted(Vec<(FieldId, ColumnBounds)>);

/// How the rows within some bounds relate to a [`Wanted`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Overlap {
    None,
    Partial,
    /// All values but NULL and NaN are wanted, so a closer look would rule out little.
    Full,
}

impl Wanted {
    /// With one more condition.
    pub fn and(&self, field: FieldId, bounds: ColumnBounds) -> Self {
        self.0.iter().copied().chain([(field, bounds)]).collect()
    }

    pub fn may_match(&self, bounds: &PackedBounds) -> bool {
        self.overlap(&bounds.0) != Overlap::None
    }

    pub(crate) fn overlap(&self, packed: &[u8]) -> Overlap {
        let (mut known, mut overlap) = (columns(packed).peekable(), Overlap::Full);
        for &(field, wanted) in &self.0 {
            while known.next_if(|column| column.field < field).is_some() {}
            let column = known.peek().filter(|column| column.field == field);
            let mut own = column.map_or(ColumnBounds::UNKNOWN, PackedColumn::bounds);
            if let Some(column) = column.filter(|column| column.has_gaps())
                && !column.values.parts().any(|part| part.meets(wanted.values))
            {
                own.values = Span::NONE;
            }
            if !own.meets(wanted) && own != ColumnBounds::UNKNOWN {
                return Overlap::None;
            } else if wanted.values.and(own.values) != wanted.values {
                overlap = Overlap::Partial;
            }
        }
        overlap
    }
}

impl FromIterator<(FieldId, ColumnBounds)> for Wanted {
    fn from_iter<I: IntoIterator<Item = (FieldId, ColumnBounds)>>(columns: I) -> Self {
        let mut columns: Vec<_> = columns.into_iter().collect();
        columns.sort_by_key(|column| column.0);
        Self(columns)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn ordinal() -> impl Strategy<Value = u128> {
        let number = any::<i64>().prop_map(|it| i128::from(it).cast_unsigned() ^ ZERO);
        prop_oneof![any::<u128>(), number, Just(0), Just(u128::MAX), Just(ZERO)]
    }

    fn bounds() -> impl Strategy<Value = ColumnBounds> {
        (ordinal(), ordinal(), any::<[bool; 2]>()).prop_map(|(least, most, [null, nan])| {
            let values = if least <= most { Span { least, most } } else { Span::NONE };
            ColumnBounds { values, may_have_null: null, may_have_nan: nan }
        })
    }

    proptest! {
        #[test]
        fn packing_loses_nothing_and_a_union_knows_what_all_its_members_know(
            all in prop::collection::vec(prop::collection::btree_map(0..6u32, bounds(), 0..6), 1..4),
        ) {
            let packed = all.iter().map(|it| it.iter().rev().map(|(&id, &it)| (FieldId(id), it)));
            let packed: Vec<PackedBounds> = packed.map(Iterator::collect).collect();
            for id in 0..6 {
                let each = all.iter().map(|it| it.get(&id).copied().unwrap_or(ColumnBounds::UNKNOWN));
                prop_assert!(packed.iter().map(|it| it.get(FieldId(id))).eq(each.clone()));
                let union = PackedBounds::union(&packed).get(FieldId(id));
                prop_assert_eq!(Some(union), each.reduce(ColumnBounds::union));
            }
        }
    }

    proptest! {
        #[test]
        fn gaps_never_rule_out_a_value_that_is_there(
            sets in prop::collection::vec(prop::collection::vec(ordinal(), 1..8), 1..4),
        ) {
            let points = |set: &[u128]| Vec::from_iter(set.iter().map(|&it| Span { least: it, most: it }));
            let of = |values| [(FieldId(1), ColumnBounds { values, may_have_null: false, may_have_nan: false })];
            let each = Vec::from_iter(sets.iter().map(|set| {
                let around = points(set).into_iter().fold(Span::NONE, Span::and);
                PackedBounds::from_iter(of(around)).with_gaps(|_| Some(points(set)))
            }));
            let union = PackedBounds::union(&each);
            prop_assert!(union.spans(FieldId(1)).len() <= 4);
            for (set, own) in sets.iter().zip(&each) {
                for wanted in points(set).into_iter().map(|point| Wanted::from_iter(of(point))) {
                    prop_assert!(wanted.may_match(own) && wanted.may_match(&union));
                }
            }
        }
    }

    #[test]
    fn a_hot_key_leaves_a_gap_before_the_range_of_the_other_keys() {
        let of = |least, most| {
            let values = Span { least, most };
            [(FieldId(1), ColumnBounds { values, may_have_null: false, may_have_nan: false })]
        };
        let each = [900, 910].map(|least| {
            let spans = vec![Span { least: 7, most: 7 }, Span { least, most: least + 9 }];
            PackedBounds::from_iter(of(7, least + 9)).with_gaps(|_| Some(spans.clone()))
        });
        let matches = |key| Wanted::from_iter(of(key, key)).may_match(&PackedBounds::union(&each));
        assert_eq!([7, 8, 899, 900, 919].map(matches), [true, false, false, true, true]);
    }

    #[test]
    fn nulls_can_be_asked_for() {
        let of = |values, may_have_null| {
            [(FieldId(1), ColumnBounds { values, may_have_null, may_have_nan: false })]
        };
        let is_null = Wanted::from_iter(of(Span::NONE, true));
        let matches =
            |may_have_null| is_null.may_match(&of(Span::ALL, may_have_null).into_iter().collect());
        assert_eq!([true, false].map(matches), [true, false]);
        assert!(is_null.may_match(&PackedBounds::default()));
    }
}
