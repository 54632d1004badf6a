//! Packs integer keys into one small number, using the range that each column really has.
//!
//! Two rows get the same code below [`Packing::space`] exactly if their keys are equal. A row that
//! can equal none of those that the packing was made from may get `space` itself.

use std::hint::select_unpredictable;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{ArrowNativeType, DataType};

use pivotwell_runtime::bits::{fill_nulls, where_set};
use pivotwell_runtime::gather::are_local;
use pivotwell_runtime::prefetch::CACHED_BYTES;

/// Calls `$body` with `$values` bound to the array's integers, or else gives `$otherwise`.
macro_rules! with_integers {
    ($array:expr, $values:ident => $body:expr, $otherwise:expr) => {{
        use arrow::datatypes::DataType::*;
        let data = $array.to_data();
        macro_rules! of {
            ($native:ty) => {{
                let $values = &data.buffer::<$native>(0)[..data.len()];
                $body
            }};
        }
        match data.data_type() {
            Int8 => of!(i8),
            Int16 => of!(i16),
            Int32 | Date32 | Time32(_) | Decimal32(..) => of!(i32),
            Int64 | Date64 | Time64(_) | Timestamp(..) | Duration(_) | Decimal64(..) => of!(i64),
            Decimal128(..) => of!(i128),
            UInt8 => of!(u8),
            UInt16 => of!(u16),
            UInt32 => of!(u32),
            UInt64 => of!(u64),
            _ => $otherwise,
        }
    }};
}
pub(crate) use with_integers;

/// Whether values of this type are integers underneath.
pub fn is_integer(data_type: &DataType) -> bool {
    with_integers!(arrow::array::new_empty_array(data_type), _values => true, false)
}

#[derive(Clone, Debug)]
pub struct Packing {
    digits: Vec<Digit>,
    space: u64,
}

/// One column's place in a code. Its values take `0..span`, and a NULL that can match takes `span`.
#[derive(Clone, Debug)]
struct Digit {
    least: i128,
    span: u64,
    null_safe: bool,
}

impl Digit {
    fn new(chunks: &[ArrayRef], null_safe: bool) -> Option<Self> {
        let (mut least, mut greatest) = (i128::MAX, i128::MIN);
        for chunk in chunks {
            if let Some((low, high)) = with_integers!(chunk, it => range(chunk, it), return None) {
                (least, greatest) = (least.min(low), greatest.max(high));
            }
        }
        if least > greatest {
            return Some(Self { least: 0, span: 0, null_safe });
        }
        let span = i64::try_from(greatest.checked_sub(least)?).ok()? as u64 + 1;
        Some(Self { least, span, null_safe })
    }

    fn radix(&self) -> u64 {
        self.span + u64::from(self.null_safe)
    }

    /// Each row's digit, or the radix if the row can match nothing.
    fn of_rows<T: Integer, C: Code>(&self, array: &dyn Array, values: &[T]) -> Vec<C> {
        let (least, span, radix) = (self.least, C::clamped(self.span), C::clamped(self.radix()));
        let digit = |place: C| select_unpredictable(place < span, place, radix);
        let mut digits = Vec::from_iter(values.iter().map(|it| digit(C::clamped(it.above(least)))));
        if let Some(nulls) = array.nulls() {
            fill_nulls(&mut digits, nulls, span);
        }
        digits
    }
}

/// `u64`, or `u32` where the space allows it: a vector holds twice as many of those.
pub trait Code: Copy + Ord {
    /// The greatest code if `number` does not fit.
    fn clamped(number: u64) -> Self;
    fn append(self, radix: Self, digit: Self) -> Self;
}

macro_rules! codes {
    ($($native:ty)*) => {$(
        impl Code for $native {
            #[inline(always)]
            fn clamped(number: u64) -> Self {
                let excess = number.unbounded_shr(Self::BITS) as Self;
                number as Self | Self::from(excess != 0).wrapping_neg()
            }

            #[inline(always)]
            fn append(self, radix: Self, digit: Self) -> Self {
                self.wrapping_mul(radix).wrapping_add(digit)
            }
        }
    )*};
}

codes!(u32 u64);

impl Packing {
    /// For keys of these columns, each with whether its NULLs are equal. `None` if they are not
    /// all integers, or spread too widely.
    pub fn of_columns(columns: &[ArrayRef], null_safe: &[bool]) -> Option<Self> {
        let digit = |(column, &null_safe)| Digit::new(std::slice::from_ref(column), null_safe);
        Self::new(columns.iter().zip(null_safe).map(digit).collect::<Option<_>>()?)
    }

    /// For one column that is given in pieces, and whose NULLs match nothing.
    pub fn of_chunks(chunks: &[ArrayRef]) -> Option<Self> {
        Self::new(vec![Digit::new(chunks, false)?])
    }

    fn new(digits: Vec<Digit>) -> Option<Self> {
        let widen = |space: u64, digit: &Digit| {
            space.checked_mul(digit.radix()).filter(|&space| space < 1 << 62)
        };
        let space = digits.iter().try_fold(1, widen)?;
        Some(Self { digits, space })
    }

    pub fn space(&self) -> u64 {
        self.space
    }

    /// Which rows of `column` have their code's bit set. It was made [of chunks](Self::of_chunks).
    /// The bits from [`Self::space`] on are clear, and there are some, but fewer than 2^32 in all.
    pub fn select(&self, column: &ArrayRef, bits: &[u8]) -> BooleanBuffer {
        let least = self.digits[0].least;
        let set = with_integers!(
            column,
            values => where_set(values, bits, |value| u32::clamped(value.above(least))),
            BooleanBuffer::new_unset(column.len())
        );
        column.nulls().map_or(set.clone(), |nulls| &set & nulls.inner())
    }

    /// The entry of `slots` for each row's code, in one pass. Under a NULL it may be any. `None` unless the
    /// key is one column on which NULL matches nothing, and the slots need no prefetching.
    pub fn look_up(&self, columns: &[ArrayRef], slots: &[u32]) -> Option<Vec<u32>> {
        fn of_values<T: Integer>(values: &[T], least: i128, slots: &[u32]) -> Option<Vec<u32>> {
            let (last, code) = (slots.len().checked_sub(1)? as u64, |it: T| it.above(least));
            let is_near = size_of_val(slots) <= CACHED_BYTES
                || are_local(values, |a, b| code(a).abs_diff(code(b)));
            let slot = |code: u64| slots[select_unpredictable(code < last, code, last) as usize];
            is_near.then(|| values.iter().map(|&it| slot(code(it))).collect())
        }
        let ([Digit { least, null_safe: false, .. }], [column]) = (&self.digits[..], columns)
        else {
            return None;
        };
        with_integers!(column, values => of_values(values, *least, slots), None)
    }

    /// The codes of `columns`, which have the types that it was made for. `C` must hold the space.
    pub fn encode<C: Code>(&self, columns: &[ArrayRef], rows: usize) -> Vec<C> {
        assert!(C::clamped(self.space) < C::clamped(u64::MAX), "the codes are too narrow");
        let (mut codes, mut space): (Option<Vec<C>>, _) = (None, 1);
        for (digit, column) in self.digits.iter().zip(columns).filter(|_| self.space > 0) {
            let [old_space, radix, unmatchable] =
                [space, digit.radix(), space * digit.radix()].map(C::clamped);
            let mut digits =
                with_integers!(column, values => digit.of_rows(column, values), vec![radix; rows]);
            for (digit, &code) in digits.iter_mut().zip(codes.as_deref().unwrap_or_default()) {
                let matchable = (code < old_space) & (*digit < radix);
                *digit = select_unpredictable(matchable, code.append(radix, *digit), unmatchable);
            }
            (codes, space) = (Some(digits), space * digit.radix());
        }
        codes.unwrap_or_else(|| vec![C::clamped(0); rows])
    }
}

pub trait Integer: ArrowNativeType + Ord + Into<i128> {
    /// How far it is above `least`. If it is below, the answer is beyond any value of its type.
    fn above(self, least: i128) -> u64;
}

macro_rules! narrow_integers {
    ($($native:ty)*) => {$(
        impl Integer for $native {
            #[inline(always)]
            fn above(self, least: i128) -> u64 {
                (self as u64).wrapping_sub(least as u64)
            }
        }
    )*};
}

narrow_integers!(i8 i16 i32 i64 u8 u16 u32 u64);

impl Integer for i128 {
    #[inline(always)]
    fn above(self, least: i128) -> u64 {
        u64::try_from(self.wrapping_sub(least)).unwrap_or(u64::MAX)
    }
}

/// The [`range`] of any array. `None` also if its values are not integers underneath.
pub fn integer_range(array: &dyn Array) -> Option<(i128, i128)> {
    with_integers!(array, values => range(array, values), None)
}

/// The least and the greatest of the `values` of `array`, unless all are NULL.
pub fn range<T: Integer>(array: &dyn Array, values: &[T]) -> Option<(i128, i128)> {
    /// So many values are copied at a time, which keeps the copy in the first cache.
    const CHUNK: usize = 1024;
    let widen = |range: (T, T), values: &[T]| {
        values.iter().fold(range, |(low, high), &it| (low.min(it), high.max(it)))
    };
    let (low, high) = match array.nulls().filter(|nulls| nulls.null_count() > 0) {
        None => widen((*values.first()?, values[0]), values),
        // A loop that skipped the NULLs would not be vectorised, so they get a true value instead.
        Some(nulls) => {
            let first = values[nulls.valid_indices().next()?];
            values.chunks(CHUNK).enumerate().fold((first, first), |range, (at, chunk)| {
                let mut filled = chunk.to_vec();
                fill_nulls(&mut filled, &nulls.slice(at * CHUNK, chunk.len()), first);
                widen(range, &filled)
            })
        }
    };
    Some((low.into(), high.into()))
}
