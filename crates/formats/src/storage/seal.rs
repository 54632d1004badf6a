//! The checksums of a footer and of the page indexes before it, for which Parquet has no field.
//!
//! An export has them between the two. No offset leads there, so other readers never see them. A
//! seal counts only for a footer of its own length, since some programs add notes to one in place.

use bytes::{Buf, BufMut};

const MARK: &[u8; 8] = b"PWSEAL01";

pub struct Seal {
    footer: u32,
    indexes: u32,
}

impl Seal {
    pub const BYTES: usize = MARK.len() + 3 * size_of::<u32>();

    pub fn of(indexes: &[u8], footer: &[u8]) -> Vec<u8> {
        let mut seal = MARK.to_vec();
        for number in [footer.len() as u32, crc32fast::hash(footer), crc32fast::hash(indexes)] {
            seal.put_u32_le(number);
        }
        seal
    }

    /// If these are the bytes of one, just before this `footer`.
    pub fn read(before: &[u8], footer: &[u8]) -> Option<Self> {
        let mut numbers = before.strip_prefix(MARK)?;
        let mut next = || numbers.try_get_u32_le().ok();
        next().filter(|length| *length as usize == footer.len())?;
        Some(Self { footer: next()?, indexes: next()? })
    }

    pub fn fits_footer(&self, footer: &[u8]) -> bool {
        self.footer == crc32fast::hash(footer)
    }

    pub fn fits_indexes(&self, indexes: &[u8]) -> bool {
        self.indexes == crc32fast::hash(indexes)
    }
}
