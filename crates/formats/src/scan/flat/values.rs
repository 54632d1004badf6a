//! Collects the values of one batch from the pages that have them.

use std::mem::MaybeUninit;
use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BinaryViewArray, DictionaryArray, Int32Array, NullBufferBuilder,
    StringViewArray, UInt32Array, make_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Int16Type};
use bytes::Bytes;
use pivotwell_runtime::bits::set_offsets;
use pivotwell_runtime::simd;

use super::differences::{Differences, Integer};
use super::views::TextBuffers;
use super::{Result, damaged};
use crate::scan::hybrid::Hybrid;

/// Below one wanted value in this many, each is picked out by itself.
const SPARSE_ONE_IN: usize = 16;
/// So many values are decoded at a time to pick some of them, which keeps them in the first cache.
const STRETCH: usize = 1024;
/// Skipping so many values costs less than decoding them, although it ends the stretch.
const WIDE_GAP: u32 = 192;

/// How a value is written in a plain page.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Plain {
    /// As it is in an array of this type.
    Native(DataType),
    /// A `smallint`, in four bytes.
    SmallInteger,
    /// A decimal of this type, in so many bytes, the highest first.
    BigEndian(DataType, usize),
    /// After its length.
    Bytes { is_text: bool, checks_utf8: bool },
    /// A boolean, which is read as a code into a dictionary of false and true.
    Bit,
}

impl Plain {
    /// Of a value while it is collected.
    fn width(&self) -> usize {
        match self {
            Self::Native(DataType::FixedSizeBinary(width)) => *width as usize,
            Self::Native(data_type) => data_type.primitive_width().unwrap_or(0),
            Self::SmallInteger | Self::Bit => size_of::<u32>(),
            Self::BigEndian(..) | Self::Bytes { .. } => size_of::<u128>(),
        }
    }
}

/// The values of a page that have not been passed yet.
pub(super) enum Body {
    Coded(Hybrid),
    Differences(Box<Differences>),
    Plain { page: Buffer, position: usize },
}

impl Body {
    pub fn plain(page: Bytes) -> Self {
        Self::Plain { page: page.into(), position: 0 }
    }
}

/// Which values of a [`Body`] to read. It then goes on after the last of them.
#[derive(Clone, Copy)]
pub(super) enum Picks<'a> {
    Run {
        skip: usize,
        count: usize,
    },
    /// In ascending order.
    Offsets(&'a [u32]),
    /// A bit for each value, and how many are set.
    Mask(&'a BooleanBuffer, usize),
}

impl Picks<'_> {
    pub fn count(self) -> usize {
        match self {
            Self::Run { count, .. } | Self::Mask(_, count) => count,
            Self::Offsets(offsets) => offsets.len(),
        }
    }

    /// How many values are read or skipped.
    pub fn passed(self) -> usize {
        match self {
            Self::Run { skip, count } => skip + count,
            Self::Offsets(offsets) => offsets.last().map_or(0, |&last| last as usize + 1),
            Self::Mask(mask, _) => mask.len(),
        }
    }
}

/// Rows from pages that are all coded, or none. A NULL has no value until they are finished.
pub(super) struct Values {
    pub present: NullBufferBuilder,
    /// Codes, numbers or views.
    dense: MutableBuffer,
    texts: TextBuffers,
    most_rows: usize,
}

/// Makes room for `count` more values. The caller writes all of them, or fails and drops `dense`.
fn grow<T: ArrowNativeType>(dense: &mut MutableBuffer, most: usize, count: usize) -> &mut [T] {
    let start = dense.len() / size_of::<T>();
    dense.reserve((most - start).max(count) * size_of::<T>());
    // SAFETY: the room is reserved, any bits are a `T`, and no value is read before it is written.
    unsafe { dense.set_len((start + count) * size_of::<T>()) };
    &mut dense.typed_data_mut()[start..]
}

/// Decodes the stretches that have `offsets`, with `decode(values to skip, stretch)`.
fn pick_from_stretches<T: ArrowNativeType>(
    mut offsets: &[u32],
    mut picked: &mut [T],
    mut decode: impl FnMut(usize, &mut [T]) -> Result<()>,
) -> Result<()> {
    let (mut stretch, mut passed) = ([T::default(); STRETCH], 0);
    while let Some(&first) = offsets.first() {
        let near = &offsets[..offsets.len().min(STRETCH)];
        let mut count = near.partition_point(|&offset| offset - first < STRETCH as u32);
        if count <= 2 * STRETCH / WIDE_GAP as usize {
            let before_gap = near[..count].windows(2).position(|it| it[1] - it[0] > WIDE_GAP);
            count = before_gap.map_or(count, |last| last + 1);
        }
        let end = offsets[count - 1] + 1;
        decode((first - passed) as usize, &mut stretch[..(end - first) as usize])?;
        pick(&stretch, &offsets[..count], &mut picked[..count]);
        (offsets, picked, passed) = (&offsets[count..], &mut picked[count..], end);
    }
    Ok(())
}

/// Decodes a value for each bit of `mask`, and keeps those whose bit is set.
fn pick_by_mask<T: ArrowNativeType>(
    mask: &BooleanBuffer,
    picked: &mut [T],
    mut decode: impl FnMut(usize, &mut [T]) -> Result<()>,
) -> Result<()> {
    // SAFETY: the layout is the same, and only whole values are written.
    let mut out = unsafe { &mut *(std::ptr::from_mut(picked) as *mut [MaybeUninit<T>]) };
    let (mut stretch, words) = ([T::default(); STRETCH], mask.bit_chunks());
    let mut words = words.iter_padded();
    for first in (0..mask.len()).step_by(STRETCH) {
        let stretch = &mut stretch[..STRETCH.min(mask.len() - first)];
        decode(0, stretch)?;
        let count = simd::compress(stretch, &mut words, out);
        out = &mut out[count..];
    }
    Ok(())
}

/// `stretch` begins with the value at the first of `offsets`.
#[inline(always)]
fn pick<T: Copy>(stretch: &[T; STRETCH], offsets: &[u32], picked: &mut [T]) {
    const BLOCK: usize = 16;
    let first = offsets[0];
    let one_by_one = |picked: &mut [T], offsets: &[u32]| {
        for (value, offset) in picked.iter_mut().zip(offsets) {
            *value = stretch[(offset - first) as usize % STRETCH];
        }
    };
    let unwanted = (offsets[offsets.len() - 1] - first) as usize + 1 - offsets.len();
    if unwanted * 2 * BLOCK > offsets.len() {
        return one_by_one(picked, offsets);
    }
    // Scattered deletes leave out few rows, so most blocks can be copied whole.
    let (picked, offsets) = (picked.as_chunks_mut::<BLOCK>(), offsets.as_chunks::<BLOCK>());
    for (block, offsets) in picked.0.iter_mut().zip(offsets.0) {
        match offsets[BLOCK - 1] - offsets[0] < BLOCK as u32 {
            true => block.copy_from_slice(&stretch[(offsets[0] - first) as usize..][..BLOCK]),
            false => one_by_one(block, offsets),
        }
    }
    one_by_one(picked.1, offsets.1);
}

fn read_differences<T: Integer + ArrowNativeType>(
    page: &mut Differences,
    picks: Picks<'_>,
    values: &mut [T],
) -> Result<()> {
    let mut decode = |skip, values: &mut [T]| page.skip(skip).and_then(|()| page.read(values));
    match picks {
        Picks::Run { skip, .. } => decode(skip, values),
        Picks::Offsets(offsets) => pick_from_stretches(offsets, values, decode),
        Picks::Mask(mask, _) => pick_by_mask(mask, values, decode),
    }
}

fn read_codes(page: &mut Hybrid, picks: Picks<'_>, codes: &mut [u32]) -> Result<()> {
    let mut decode = |skip, codes: &mut [u32]| page.skip(skip).and_then(|()| page.read(codes));
    match picks {
        Picks::Run { skip, .. } => decode(skip, codes),
        Picks::Offsets(offsets) if offsets.len() * SPARSE_ONE_IN >= picks.passed() => {
            pick_from_stretches(offsets, codes, decode)
        }
        Picks::Offsets(offsets) => page.pick(offsets, codes),
        Picks::Mask(mask, _) => pick_by_mask(mask, codes, decode),
    }
}

fn gather<const WIDTH: usize>(bytes: &[u8], offsets: &[u32], picked: &mut [u8]) {
    let values = bytes.as_chunks::<WIDTH>().0;
    let picked = picked.as_chunks_mut().0.iter_mut();
    picked.zip(offsets).for_each(|(value, &offset)| *value = values[offset as usize]);
}

impl Values {
    pub fn new(most_rows: usize) -> Self {
        let (present, dense) = (NullBufferBuilder::new(most_rows), MutableBuffer::new(0));
        Self { present, dense, texts: TextBuffers::default(), most_rows }
    }

    pub fn read(&mut self, body: &mut Body, plain: &Plain, picks: Picks<'_>) -> Result<()> {
        let (dense, most, count) = (&mut self.dense, self.most_rows, picks.count());
        match (body, plain) {
            (Body::Coded(page), _) => read_codes(page, picks, grow(dense, most, count)),
            (Body::Differences(page), _) if plain.width() == size_of::<i32>() => {
                read_differences::<i32>(page, picks, grow(dense, most, count))
            }
            (Body::Differences(page), _) => {
                read_differences::<i64>(page, picks, grow(dense, most, count))
            }
            (Body::Plain { page, position }, &Plain::Bytes { checks_utf8, .. }) => {
                self.texts.read(page, position, picks, checks_utf8, grow(dense, most, count))
            }
            (Body::Plain { page, position }, _) => {
                let width =
                    if let Plain::BigEndian(_, width) = plain { *width } else { plain.width() };
                let bytes = page[*position..].get(..picks.passed() * width).ok_or_else(damaged)?;
                *position += bytes.len();
                self.read_fixed(bytes, width, plain, picks);
                Ok(())
            }
        }
    }

    /// `bytes` are those that the `picks` pass.
    fn read_fixed(&mut self, bytes: &[u8], width: usize, plain: &Plain, picks: Picks<'_>) {
        let (dense, most) = (&mut self.dense, self.most_rows * plain.width());
        dense.reserve(most - dense.len());
        let big_endian = |at: usize| {
            let value = &bytes[at * width..][..width];
            let first = i128::from(value[0] as i8);
            value[1..].iter().fold(first, |number, &byte| number << 8 | i128::from(byte))
        };
        match (plain, picks) {
            (Plain::BigEndian(..), Picks::Run { skip, count }) => {
                dense.extend((skip..skip + count).map(big_endian));
            }
            (Plain::BigEndian(..), Picks::Offsets(offsets)) => {
                dense.extend(offsets.iter().map(|&at| big_endian(at as usize)));
            }
            (_, Picks::Mask(mask, _)) => {
                self.read_fixed(bytes, width, plain, Picks::Offsets(&set_offsets(mask)))
            }
            (_, Picks::Run { skip, .. }) => dense.extend_from_slice(&bytes[skip * width..]),
            (_, Picks::Offsets(offsets)) => {
                let gather = match width {
                    4 => gather::<4>,
                    8 => gather::<8>,
                    _ => gather::<16>,
                };
                gather(bytes, offsets, grow(dense, most, offsets.len() * width));
            }
        }
    }

    pub fn finish_coded(mut self, dictionary: &ArrayRef) -> Result<ArrayRef> {
        let (size, nulls) = (dictionary.len() as u32, self.nulls());
        let codes = ScalarBuffer::<u32>::from(self.dense);
        if !codes.is_empty() && codes.iter().fold(0, |most, &code| code.max(most)) >= size {
            return Err(damaged());
        }
        let codes = UInt32Array::new(spread(codes, &nulls), nulls);
        // SAFETY: every code that is not NULL is in the dictionary.
        Ok(Arc::new(unsafe { DictionaryArray::new_unchecked(codes, dictionary.clone()) }))
    }

    pub fn finish_plain(mut self, plain: &Plain) -> Result<ArrayRef> {
        let (rows, nulls) = (self.present.len(), self.nulls());
        let dense = Buffer::from(self.dense);
        let values = match plain.width() {
            4 => spread::<u32>(dense.into(), &nulls).into_inner(),
            8 => spread::<u64>(dense.into(), &nulls).into_inner(),
            _ => spread::<u128>(dense.into(), &nulls).into_inner(),
        };
        // SAFETY: each view is zero, or was made of a whole value in one of `pages`, checked if text.
        Ok(match plain {
            Plain::Bytes { is_text: true, .. } => Arc::new(unsafe {
                StringViewArray::new_unchecked(values.into(), self.texts.finish(), nulls)
            }),
            Plain::Bytes { is_text: false, .. } => Arc::new(unsafe {
                BinaryViewArray::new_unchecked(values.into(), self.texts.finish(), nulls)
            }),
            Plain::SmallInteger => Arc::new(
                Int32Array::new(values.into(), nulls).unary::<_, Int16Type>(|it| it as i16),
            ),
            Plain::Bit => return Err(damaged()),
            Plain::Native(data_type) | Plain::BigEndian(data_type, _) => {
                let array = ArrayData::builder(data_type.clone()).len(rows).nulls(nulls);
                make_array(array.add_buffer(values).build()?)
            }
        })
    }

    /// Leaves the NULLs out, and returns which rows had none.
    pub fn drop_nulls(&mut self) -> BooleanBuffer {
        let rows = self.present.len();
        let present =
            self.nulls().map_or_else(|| BooleanBuffer::new_set(rows), NullBuffer::into_inner);
        self.present.append_n_non_nulls(present.count_set_bits());
        present
    }

    fn nulls(&mut self) -> Option<NullBuffer> {
        self.present.finish().filter(|nulls| nulls.null_count() > 0)
    }
}

/// Makes room for the NULLs.
fn spread<T: ArrowNativeType>(
    dense: ScalarBuffer<T>,
    nulls: &Option<NullBuffer>,
) -> ScalarBuffer<T> {
    match nulls {
        Some(nulls) => simd::spread(&dense, nulls.inner()).into(),
        None => dense,
    }
}
