//! Turns stretches of packed rows into one batch, writing each value once, in its final type.
//!
//! The batch has buffers of its own, so it keeps no run or page alive.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanBufferBuilder, GenericByteViewArray, RecordBatch,
    UInt32Array, make_array,
};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::{
    ArrowNativeType, BinaryViewType, ByteViewType, DataType, Field, SchemaRef, StringViewType,
};
use arrow::error::ArrowError;
use pivotwell_runtime::batch::{batch_of, cast_strictly};
use pivotwell_runtime::uuids;
use pivotwell_runtime::views::measure;

use super::flat;
use super::numbers::Numbers;
use super::packed::{Codes, Column, Storage, Stretch, Values};
use super::texts::{SPARE_BYTES, Strings};
use super::uuids::UUID_BYTES;

type Result<T> = std::result::Result<T, ArrowError>;

/// One column of a stretch.
struct Piece<'a> {
    column: &'a Column,
    bytes: &'a [u8],
    rows: &'a std::ops::Range<usize>,
}

/// The rows of `stretches`, of which there is at least one, as a batch of `schema`.
pub(super) fn unpack(stretches: &[Stretch], schema: &SchemaRef) -> Result<RecordBatch> {
    let fields = schema.fields().iter().enumerate();
    let columns = fields.map(|(position, field)| unpack_column(stretches, position, field));
    let rows = stretches.iter().map(|stretch| stretch.rows.len()).sum();
    batch_of(schema.clone(), columns.collect::<Result<_>>()?, rows)
}

fn unpack_column(stretches: &[Stretch], position: usize, field: &Field) -> Result<ArrayRef> {
    let (wanted, flat) = (field.data_type(), flat::data_type(field.data_type()));
    let mut pieces = Vec::with_capacity(stretches.len());
    for stretch in stretches {
        let (packed, column) = (stretch.packed(), stretch.columns[position]);
        let written = packed.schema.field(column).data_type();
        // Nested types may differ in the names of their fields.
        if *written != flat && !(written.is_nested() && flat.is_nested()) {
            let message =
                format!("{} was written as {written} and is read as {flat}", field.name());
            return Err(ArrowError::SchemaError(message));
        }
        let (column, rows) = (&packed.columns[column], &stretch.rows);
        pieces.push(Piece { column, bytes: &packed.bytes, rows });
    }
    let has_repeats =
        |it: &Piece<'_>| matches!(it.column, Column::Coded(it) if it.repeats.is_some());
    match pieces.iter().any(has_repeats) {
        true => spell_out(&pieces, wanted, flat),
        false => unpack_pieces(&pieces, wanted, flat),
    }
}

/// Unpacks each stored value once, and then gives it to all of its rows.
fn spell_out(pieces: &[Piece<'_>], wanted: &DataType, flat: DataType) -> Result<ArrayRef> {
    let mut positions = Vec::with_capacity(count_rows(pieces));
    let (mut stored, mut first) = (Vec::with_capacity(pieces.len()), 0);
    for &Piece { column, bytes, rows } in pieces {
        let (column, repeats, own) = match column {
            Column::Coded(codes) => {
                let bare = Codes { repeats: None, valid: None, ..*codes };
                (Column::Coded(bare), codes.repeats, codes.stored(bytes, rows))
            }
            Column::Plain(array) => (Column::Plain(array.clone()), None, rows.clone()),
        };
        match repeats {
            Some(repeats) => repeats.positions(bytes, rows, first, &mut positions),
            None => positions.extend(first..first + own.len() as u32),
        }
        first += own.len() as u32;
        stored.push((column, bytes, own));
    }
    let stored = stored.iter().map(|(column, bytes, rows)| Piece { column, bytes, rows });
    let values = unpack_pieces(&Vec::from_iter(stored), wanted, flat)?;
    take(&values, &UInt32Array::new(positions.into(), nulls(pieces)), None)
}

fn unpack_pieces(pieces: &[Piece<'_>], wanted: &DataType, flat: DataType) -> Result<ArrayRef> {
    let is_coded = |piece: &Piece<'_>| matches!(piece.column, Column::Coded(_));
    let array = match Storage::of(&flat) {
        Storage::Strings if *wanted != flat || pieces.iter().any(is_coded) => match flat {
            DataType::Utf8 => strings::<StringViewType>(pieces)?,
            _ => strings::<BinaryViewType>(pieces)?,
        },
        _ if pieces.iter().all(is_coded) => numbers(pieces, &flat)?,
        _ => {
            let array = |piece: &Piece<'_>| match piece.column {
                Column::Plain(array) => {
                    cast_strictly(&array.slice(piece.rows.start, piece.rows.len()), &flat)
                }
                Column::Coded(_) => numbers(std::slice::from_ref(piece), &flat),
            };
            let arrays = pieces.iter().map(array).collect::<Result<Vec<_>>>()?;
            flat::copy(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?
        }
    };
    cast_strictly(&array, wanted)
}

fn count_rows(pieces: &[Piece<'_>]) -> usize {
    pieces.iter().map(|piece| piece.rows.len()).sum()
}

fn misfit() -> ArrowError {
    ArrowError::SchemaError("a column's codes do not fit its type".into())
}

fn nulls(pieces: &[Piece<'_>]) -> Option<NullBuffer> {
    let may_have_nulls = |piece: &Piece<'_>| match piece.column {
        Column::Coded(codes) => codes.valid.is_some(),
        Column::Plain(array) => array.null_count() > 0,
    };
    if !pieces.iter().any(may_have_nulls) {
        return None;
    }
    let mut bits = BooleanBufferBuilder::new(count_rows(pieces));
    for &Piece { column, bytes, rows } in pieces {
        match column {
            Column::Coded(Codes { valid: Some(valid), .. }) => {
                valid.unpack_bits(bytes, rows, &mut bits)
            }
            Column::Coded(_) => bits.append_n(rows.len(), true),
            Column::Plain(array) => match array.nulls() {
                Some(nulls) => bits.append_buffer(&nulls.inner().slice(rows.start, rows.len())),
                None => bits.append_n(rows.len(), true),
            },
        }
    }
    Some(NullBuffer::new(bits.finish())).filter(|nulls| nulls.null_count() > 0)
}

fn numbers(pieces: &[Piece<'_>], flat: &DataType) -> Result<ArrayRef> {
    fn numbers_of(piece: &Piece<'_>) -> Result<Numbers> {
        match piece.column {
            Column::Coded(Codes { values: Values::Numbers(numbers), .. }) => Ok(*numbers),
            _ => Err(misfit()),
        }
    }
    fn append<T: Clone>(
        piece: &Piece<'_>,
        out: &mut Vec<T>,
        convert: impl Fn(i64) -> T,
    ) -> Result<()> {
        match piece.column {
            Column::Coded(Codes { values: Values::Keys(keys), .. }) => {
                keys.unpack(piece.bytes, piece.rows, out, convert)
            }
            _ => numbers_of(piece)?.unpack(piece.bytes, piece.rows, out, convert),
        }
        Ok(())
    }
    fn natives<T: ArrowNativeType>(
        pieces: &[Piece<'_>],
        convert: impl Fn(i64) -> T,
    ) -> Result<Buffer> {
        let mut values = Vec::with_capacity(count_rows(pieces));
        for piece in pieces {
            append(piece, &mut values, &convert)?;
        }
        Ok(values.into())
    }
    let values = match Storage::of(flat) {
        Storage::Numbers { bytes: 1 } => natives(pieces, |value| value as i8)?,
        Storage::Numbers { bytes: 2 } => natives(pieces, |value| value as i16)?,
        Storage::Numbers { bytes: 4 } => natives(pieces, |value| value as i32)?,
        Storage::Numbers { bytes: 8 } => natives(pieces, |value| value)?,
        Storage::Numbers { .. } => {
            let mut values = Vec::with_capacity(count_rows(pieces));
            for piece in pieces {
                match piece.column {
                    Column::Coded(Codes { values: Values::WideNumbers { low, high }, .. }) => {
                        let part =
                            |numbers: &Numbers, row| i128::from(numbers.get(piece.bytes, row));
                        values.extend(
                            piece
                                .rows
                                .clone()
                                .map(|row| part(low, row).wrapping_add(part(high, row) << 64)),
                        );
                    }
                    _ => append(piece, &mut values, i128::from)?,
                }
            }
            values.into()
        }
        Storage::Bits => {
            let mut bits = BooleanBufferBuilder::new(count_rows(pieces));
            for piece in pieces {
                numbers_of(piece)?.unpack_bits(piece.bytes, piece.rows, &mut bits);
            }
            bits.into()
        }
        Storage::Uuids => {
            let mut values = Vec::with_capacity(count_rows(pieces));
            for piece in pieces {
                let Spelling::Uuids(words) = Spelling::of(piece)? else { return Err(misfit()) };
                values.extend(words.iter().map(|&word| u128::from_ne_bytes(word)));
            }
            values.into()
        }
        Storage::Strings | Storage::Plain => return Err(misfit()),
    };
    let data = ArrayData::builder(flat.clone()).len(count_rows(pieces)).add_buffer(values);
    Ok(make_array(data.nulls(nulls(pieces)).build()?))
}

/// A piece's strings, in the form in which they were packed.
enum Spelling<'a> {
    Texts(Strings<'a>),
    /// The dictionary, and each row's code.
    Words(Strings<'a>, Numbers),
    Uuids(&'a [[u8; UUID_BYTES]]),
}

impl<'a> Spelling<'a> {
    fn of(piece: &Piece<'a>) -> Result<Self> {
        let &Piece { column, bytes, rows } = piece;
        match column {
            Column::Coded(codes) => match codes.values {
                Values::Texts(texts) => Ok(Self::Texts(texts.unpack(bytes, rows))),
                Values::Words { codes, dictionary, count, .. } => {
                    Ok(Self::Words(dictionary.unpack(bytes, &(0..count)), codes))
                }
                Values::Uuids(uuids) => Ok(Self::Uuids(uuids.at(bytes, rows))),
                Values::Numbers(_) | Values::Keys(_) | Values::WideNumbers { .. } => Err(misfit()),
            },
            Column::Plain(array) => {
                let text =
                    array.as_string_opt::<i32>().map(|it| (it.value_offsets(), it.value_data()));
                let binary = array.as_binary_opt().map(|it| (it.value_offsets(), it.value_data()));
                let (starts, bytes) = text.or(binary).ok_or_else(misfit)?;
                let starts = starts[rows.start..=rows.end].iter().map(|&it| it as u32).collect();
                Ok(Self::Texts(Strings { starts, bytes }))
            }
        }
    }

    fn long_bytes(&self) -> usize {
        match self {
            Self::Texts(strings) | Self::Words(strings, _) => strings.long_bytes(),
            Self::Uuids(words) => {
                let present = words.iter().filter(|it| u128::from_le_bytes(**it) != uuids::NO_UUID);
                present.count() * uuids::TEXT_BYTES
            }
        }
    }
}

fn strings<V: ByteViewType>(pieces: &[Piece<'_>]) -> Result<ArrayRef> {
    let spellings = pieces.iter().map(Spelling::of).collect::<Result<Vec<_>>>()?;
    let total: usize = spellings.iter().map(Spelling::long_bytes).sum();
    i32::try_from(total).map_err(|_| ArrowError::OffsetOverflowError(total))?;

    let mut data = Vec::with_capacity(if total == 0 { 0 } else { total + SPARE_BYTES });
    let (mut views, mut words) = (Vec::with_capacity(count_rows(pieces)), Vec::new());
    for (piece, spelling) in pieces.iter().zip(&spellings) {
        match spelling {
            Spelling::Texts(strings) => strings.append_views(&mut views, &mut data),
            Spelling::Words(dictionary, codes) => {
                words.clear();
                dictionary.append_views(&mut words, &mut data);
                let words = words.as_slice();
                codes.unpack(piece.bytes, piece.rows, &mut views, |code| words[code as usize]);
            }
            Spelling::Uuids(words) => {
                let words = words.iter().map(|&word| u128::from_le_bytes(word));
                uuids::append_views(words, &mut views, &mut data)
            }
        }
    }
    // A few rows may use little of the dictionaries that came with them.
    let is_wasteful = !words.is_empty() && total > 0 && measure(&views).0 < total;
    let buffers: Vec<Buffer> = if total == 0 { vec![] } else { vec![data.into()] };
    // SAFETY: each view holds, or points in buffer 0 to, one whole value of an array of the same
    // native type or a UUID, with the right prefix and zeros after a short value. Values that came
    // from the disk or from another node have passed their checksum.
    let array =
        unsafe { GenericByteViewArray::<V>::new_unchecked(views.into(), buffers, nulls(pieces)) };
    Ok(Arc::new(if is_wasteful { array.gc() } else { array }))
}
