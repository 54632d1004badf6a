//! Puts the rows of many flat arrays into one, each at a place given in advance.
//!
//! The pieces are read once, front to back, so they need not be joined first. A bucket's rows
//! arrive at neighbouring places, so the writes stay within a few thousand cache lines.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanBufferBuilder, GenericByteArray,
    PrimitiveArray, UInt32Array, downcast_primitive,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::take;
use arrow::datatypes::{BinaryType, ByteArrayType, DataType, Utf8Type};
use arrow::error::ArrowError;

use super::flat;

type Result<T> = std::result::Result<T, ArrowError>;

/// For each row, where it goes. No two rows have the same place, and no place is left empty.
pub(super) struct Places(Vec<u32>);

impl Places {
    /// # Safety
    ///
    /// `places` must hold each number below its length once.
    pub unsafe fn new(places: Vec<u32>) -> Self {
        Self(places)
    }

    /// `pieces` has at least one array, and as many rows in all as there are places.
    pub fn scatter(&self, pieces: &[&dyn Array]) -> Result<ArrayRef> {
        assert_eq!(pieces.iter().map(|piece| piece.len()).sum::<usize>(), self.0.len());
        macro_rules! primitives {
            ($native:ty) => {
                Ok(self.primitives::<$native>(pieces))
            };
        }
        downcast_primitive! {
            pieces[0].data_type() => (primitives),
            DataType::Utf8 => self.bytes::<Utf8Type>(pieces),
            DataType::Binary => self.bytes::<BinaryType>(pieces),
            _ => {
                let order = UInt32Array::from(invert(self.0.iter().copied()));
                take(&flat::copy(pieces)?, &order, None)
            }
        }
    }

    /// Each piece with the places of its rows.
    fn of<'a>(
        &'a self,
        pieces: &[&'a dyn Array],
    ) -> impl Iterator<Item = (&'a dyn Array, &'a [u32])> {
        pieces
            .iter()
            .scan(self.0.as_slice(), |rest, &piece| Some((piece, rest.split_off(..piece.len())?)))
    }

    fn primitives<T: ArrowPrimitiveType>(&self, pieces: &[&dyn Array]) -> ArrayRef {
        let mut values = vec![T::Native::default(); self.0.len()];
        for (piece, places) in self.of(pieces) {
            for (&value, &place) in piece.as_primitive::<T>().values().iter().zip(places) {
                values[place as usize] = value;
            }
        }
        let array = PrimitiveArray::<T>::new(values.into(), self.nulls(pieces));
        Arc::new(array.with_data_type(pieces[0].data_type().clone()))
    }

    fn bytes<T: ByteArrayType<Offset = i32>>(&self, pieces: &[&dyn Array]) -> Result<ArrayRef> {
        let mut offsets = vec![0; self.0.len() + 1];
        for (piece, places) in self.of(pieces) {
            for (ends, &place) in piece.as_bytes::<T>().offsets().windows(2).zip(places) {
                offsets[place as usize + 1] = ends[1] - ends[0];
            }
        }
        let mut total = 0;
        for offset in &mut offsets {
            total += *offset as usize;
            *offset = total as i32;
        }
        i32::try_from(total).map_err(|_| ArrowError::OffsetOverflowError(total))?;

        let mut data = vec![0; total];
        for (piece, places) in self.of(pieces) {
            let piece = piece.as_bytes::<T>();
            for (ends, &place) in piece.offsets().windows(2).zip(places) {
                let value = &piece.value_data()[ends[0] as usize..ends[1] as usize];
                data[offsets[place as usize] as usize..][..value.len()].copy_from_slice(value);
            }
        }
        // SAFETY: every place got one whole value of the same type, and the offsets are the
        // running sum of their lengths.
        Ok(Arc::new(unsafe {
            let offsets = OffsetBuffer::new_unchecked(offsets.into());
            GenericByteArray::<T>::new_unchecked(offsets, data.into(), self.nulls(pieces))
        }))
    }

    fn nulls(&self, pieces: &[&dyn Array]) -> Option<NullBuffer> {
        pieces.iter().find(|piece| piece.null_count() > 0)?;
        let mut valid = BooleanBufferBuilder::new(self.0.len());
        valid.append_n(self.0.len(), true);
        for (piece, places) in self.of(pieces) {
            if let Some(nulls) = piece.nulls() {
                let nulls = !nulls.inner();
                nulls.set_indices().for_each(|row| valid.set_bit(places[row] as usize, false));
            }
        }
        Some(valid.finish().into())
    }
}

/// Turns the rows in their new order into the new place of each row, or back.
pub(super) fn invert(permutation: impl ExactSizeIterator<Item = u32>) -> Vec<u32> {
    let mut inverse = vec![0; permutation.len()];
    permutation.zip(0..).for_each(|(to, from)| inverse[to as usize] = from);
    inverse
}
