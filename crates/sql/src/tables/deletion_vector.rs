//! The positions of a file's deleted rows, in the form that Iceberg and Delta share.

use bytes::{Buf, Bytes};
use pivotwell_protocol::{Error, Result};
use roaring::RoaringTreemap;

const MAGIC: &[u8] = b"\xd1\xd3\x39\x64";

pub type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// In a file, a vector is its length, [its bytes](decode), and their checksum.
pub fn decode_at(file: &[u8], start: usize) -> Outcome<RoaringTreemap> {
    let mut rest = file.get(start..).ok_or("It lacks a vector.")?;
    let length = rest.try_get_u32()? as usize;
    let vector = rest.split_off(..length).ok_or("It is cut short.")?;
    if rest.try_get_u32()? != crc32fast::hash(vector) {
        return Err("A vector does not match its checksum.".into());
    }
    decode(vector)
}

/// From a mark and a bitmap.
pub fn decode(vector: &[u8]) -> Outcome<RoaringTreemap> {
    Ok(RoaringTreemap::deserialize_from(vector.strip_prefix(MAGIC).ok_or("It lacks a vector.")?)?)
}

/// What [`File::deleted`](pivotwell_protocol::File::deleted) must be.
pub fn for_file(positions: &RoaringTreemap) -> Result<Bytes> {
    let mut bitmap = Vec::new();
    if !positions.is_empty() {
        positions.serialize_into(&mut bitmap).map_err(Error::internal)?;
    }
    Ok(bitmap.into())
}
