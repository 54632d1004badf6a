//! Packs integer keys into one small number, using the range that each column really has.
//!
//! Two rows get the same code below [`Packing::space`] exactly if their keys are equal. A row that
//! can equal none of those that the packing was made from may get `space` itself.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{ArrowNativeType, DataType};

use pivotwell_runtime::bits::where_true;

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

#[derive(Debug)]
pub struct Packing {
    digits: Vec<Digit>,
    space: u64,
}

/// One column's place in a code. Its values take `0..span`, and a NULL that can match takes `span`.
#[derive(Debug)]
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

    /// Adds this digit to `codes`, in which `space` stands for no match.
    fn append<T: Integer>(&self, array: &dyn Array, values: &[T], space: u64, codes: &mut [u64]) {
        let (least, span, radix) = (self.least, self.span, self.radix());
        let digit = |value: T| Some(value.above(least)).filter(|&it| it < span).unwrap_or(radix);
        let append = |code: &mut u64, digit: u64| {
            let matchable = (*code < space) & (digit < radix);
            *code =
                std::hint::select_unpredictable(matchable, *code * radix + digit, space * radix);
        };
        let cells = codes.iter_mut().zip(values);
        match array.nulls().filter(|nulls| nulls.null_count() > 0) {
            None if space == 1 && !self.null_safe => cells.for_each(|(code, value)| {
                // So far a code is 0, or 1 if it can match nothing.
                *code = (value.above(least) | code.wrapping_neg()).min(span);
            }),
            None => cells.for_each(|(code, &value)| append(code, digit(value))),
            Some(nulls) => cells.zip(nulls.iter()).for_each(|((code, &value), valid)| {
                append(code, std::hint::select_unpredictable(valid, digit(value), span));
            }),
        }
    }
}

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
    pub fn select(&self, column: &ArrayRef, bits: &[u64]) -> BooleanBuffer {
        let (least, space) = (self.digits[0].least, self.space);
        let is_set = |code: u64| bits[(code / 64) as usize] >> (code % 64) & 1 == 1;
        let set = with_integers!(
            column,
            values => where_true(values, |value| is_set(value.above(least).min(space))),
            BooleanBuffer::new_unset(column.len())
        );
        column.nulls().map_or(set.clone(), |nulls| &set & nulls.inner())
    }

    /// Replaces `codes` with those of `columns`, which have the types that it was made for.
    pub fn encode(&self, columns: &[ArrayRef], rows: usize, codes: &mut Vec<u64>) {
        codes.clear();
        codes.resize(rows, 0);
        if self.space == 0 {
            return;
        }
        let mut space = 1;
        for (digit, column) in self.digits.iter().zip(columns) {
            let unmatchable = space * digit.radix();
            with_integers!(
                column,
                values => digit.append(column, values, space, codes),
                codes.fill(unmatchable)
            );
            space = unmatchable;
        }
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

pub fn range<T: Integer>(array: &dyn Array, values: &[T]) -> Option<(i128, i128)> {
    fn extremes<T: Integer>(mut values: impl Iterator<Item = T>) -> Option<(i128, i128)> {
        let first = values.next()?;
        let (low, high) =
            values.fold((first, first), |(low, high), it| (low.min(it), high.max(it)));
        Some((low.into(), high.into()))
    }
    match array.nulls().filter(|nulls| nulls.null_count() > 0) {
        None => extremes(values.iter().copied()),
        Some(nulls) => extremes(nulls.valid_indices().map(|row| values[row])),
    }
}
