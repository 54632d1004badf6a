//! Copies integers into fewer bits, unless one of them would overflow, and back.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{
    ArrowNativeType, DataType, Decimal128Type, Int32Type, Int64Type, UInt32Type,
};

use crate::gather::gather;

/// Appends the values of a primitive `array`, each read as a signed integer of its width.
/// Returns false, and appends none, if `cut` would change one of them or they are over 128 bits wide.
pub fn try_extend<T: Copy + Into<i64>>(
    out: &mut Vec<T>,
    array: &dyn Array,
    cut: impl Fn(i128) -> T,
) -> bool {
    match array.data_type().primitive_width() {
        Some(1) => try_extend_from::<i8, T>(out, array, cut),
        Some(2) => try_extend_from::<i16, T>(out, array, cut),
        Some(4) => try_extend_from::<i32, T>(out, array, cut),
        Some(8) => try_extend_from::<i64, T>(out, array, cut),
        Some(16) => {
            let data = array.to_data();
            let wide = halves(&data.buffer::<i128>(0)[..data.len()]);
            let lost_bits = |it: &[i64; 2]| {
                (cut(it[LOW].into()).into() ^ it[LOW]) | (it[1 - LOW] ^ (it[LOW] >> 63))
            };
            let fits = wide.iter().fold(0, |all, it| all | lost_bits(it)) == 0;
            if fits {
                out.extend(wide.iter().map(|it| cut(it[LOW].into())));
            }
            fits
        }
        _ => false,
    }
}

fn try_extend_from<Wide, T>(out: &mut Vec<T>, array: &dyn Array, cut: impl Fn(i128) -> T) -> bool
where
    Wide: ArrowNativeType + Into<i128>,
    T: Copy + Into<i64>,
{
    let data = array.to_data();
    let values = data.buffer::<Wide>(0)[..data.len()].iter().map(|&value| value.into());
    let lost_bits = |value: i128| cut(value).into() ^ value as i64;
    let fits = values.clone().fold(0, |all, value| all | lost_bits(value)) == 0;
    if fits {
        out.extend(values.map(&cut));
    }
    fits
}

/// Integers, none of which is below `-2^bits` or as much as `2^bits`.
pub struct Narrow {
    pub values: Vec<i64>,
    pub bits: u32,
}

impl Narrow {
    pub fn new(values: Vec<i64>) -> Self {
        Self { bits: bits_of(&values), values }
    }

    /// The integers, or the digits of the decimals, in `array`, which may be coded. `None` if it has
    /// neither, or one does not fit.
    pub fn of_array(array: &dyn Array) -> Option<Self> {
        Some(match array.data_type() {
            DataType::Int32 => {
                let short = array.as_primitive::<Int32Type>().values();
                Self::new(short.iter().map(|&value| value.into()).collect())
            }
            DataType::Int64 => Self::new(array.as_primitive::<Int64Type>().values().to_vec()),
            DataType::Decimal128(..) => Self::of(array.as_primitive::<Decimal128Type>().values())?,
            _ => {
                let coded = array.as_dictionary_opt::<UInt32Type>()?;
                let entries = Self::of_array(coded.values()).filter(|it| !it.values.is_empty())?;
                Self { values: gather(&entries.values, coded.keys().values(), |it| it), ..entries }
            }
        })
    }

    /// `None` if one of the values does not fit.
    pub fn of(wide: &[i128]) -> Option<Self> {
        let mut values = Vec::with_capacity(wide.len());
        let (mut lost, mut magnitudes) = (0, 0);
        for (value, halves) in values.spare_capacity_mut().iter_mut().zip(halves(wide)) {
            let (low, high) = (*value.write(halves[LOW]), halves[1 - LOW]);
            lost |= high ^ (low >> 63);
            magnitudes |= high ^ low;
        }
        // SAFETY: one value has been written for each of `wide`.
        unsafe { values.set_len(wide.len()) };
        (lost == 0).then_some(Self { values, bits: i64::BITS - magnitudes.leading_zeros() })
    }
}

/// How many bits the widest of `values` has beside its sign.
pub fn bits_of(values: &[i64]) -> u32 {
    i64::BITS - values.iter().fold(0, |all, value| all | (value ^ (value >> 63))).leading_zeros()
}

pub fn widen<T: Copy + Into<i64>>(values: &[T]) -> Vec<i128> {
    let mut wide = Vec::<i128>::with_capacity(values.len());
    let halves = wide.as_mut_ptr().cast::<i64>();
    // SAFETY: there is room for two halves of each value, and both are written.
    unsafe {
        for (at, &value) in values.iter().enumerate() {
            halves.add(2 * at + LOW).write(value.into());
            halves.add(2 * at + 1 - LOW).write(value.into() >> 63);
        }
        wide.set_len(values.len());
    }
    wide
}

/// Which of the halves of an `i128` in memory is the low one.
const LOW: usize = cfg!(target_endian = "big") as usize;

/// The compiler vectorises a loop over these, and none over `i128`.
fn halves(wide: &[i128]) -> &[[i64; 2]] {
    // SAFETY: the pairs have the same size and a lesser alignment, and any bits are valid.
    unsafe { std::slice::from_raw_parts(wide.as_ptr().cast(), wide.len()) }
}
