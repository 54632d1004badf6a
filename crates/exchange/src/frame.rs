//! The checksummed unit of the wire and the disk: a note, and often a schema or a page.
//!
//! The checksum is seeded with the frame's position, so a frame that is intact but missing,
//! repeated or out of place is caught too.

use std::io::Write;

use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::ipc::convert::try_schema_from_flatbuffer_bytes;
use arrow::ipc::writer::{DictionaryTracker, EncodedData, IpcDataGenerator, IpcWriteOptions};
use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Result<T> = std::result::Result<T, ArrowError>;

/// Enough for every Arrow type, so that a stored body is decoded where it lies.
pub(super) const ALIGNMENT: usize = 16;

/// Its three parts are those of a Flight message.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Frame {
    /// Ends with the checksum of all three.
    pub note: Bytes,
    pub header: Bytes,
    pub body: Bytes,
}

impl Frame {
    pub(super) fn of_note(position: u64, note: &impl Serialize) -> Result<Self> {
        Self::seal(position, note, EncodedData { ipc_message: vec![], arrow_data: vec![] })
    }

    pub(super) fn of_schema(position: u64, note: &impl Serialize, schema: &Schema) -> Result<Self> {
        let message = IpcDataGenerator::default().schema_to_bytes_with_dictionary_tracker(
            schema,
            &mut DictionaryTracker::new(false),
            &IpcWriteOptions::default(),
        );
        Self::seal(position, note, message)
    }

    /// Bytes that are no Arrow message.
    pub fn of_bytes(position: u64, note: &impl Serialize, body: Bytes) -> Result<Self> {
        Self::of_parts(position, note, Bytes::new(), body)
    }

    fn seal(position: u64, note: &impl Serialize, message: EncodedData) -> Result<Self> {
        Self::of_parts(position, note, message.ipc_message.into(), message.arrow_data.into())
    }

    pub(super) fn of_parts(
        position: u64,
        note: &impl Serialize,
        header: Bytes,
        body: Bytes,
    ) -> Result<Self> {
        let mut note = postcard::to_stdvec(note).map_err(malformed)?;
        note.extend(checksum(position, [&note, &header, &body]).to_le_bytes());
        Ok(Self { note: note.into(), header, body })
    }

    /// Verifies the frame and returns its note. Nothing else in it is to be trusted before.
    pub fn open<N: DeserializeOwned>(&self, position: u64) -> Result<N> {
        match self.note.split_last_chunk() {
            Some((note, sum))
                if u64::from_le_bytes(*sum)
                    == checksum(position, [note, &self.header, &self.body]) =>
            {
                postcard::from_bytes(note).map_err(malformed)
            }
            _ => Err(malformed("a checksum does not match")),
        }
    }

    pub(super) fn schema(&self) -> Result<Schema> {
        try_schema_from_flatbuffer_bytes(&self.header)
    }

    /// How many bytes [`Self::write_to`] writes.
    pub fn stored_bytes(&self) -> usize {
        ALIGNMENT + self.body.len() + self.header.len() + self.note.len()
    }

    pub fn write_to(&self, out: &mut impl Write) -> std::io::Result<()> {
        out.write_all(&(self.body.len() as u64).to_le_bytes())?;
        out.write_all(&(self.header.len() as u32).to_le_bytes())?;
        out.write_all(&(self.note.len() as u32).to_le_bytes())?;
        [&self.body, &self.header, &self.note].into_iter().try_for_each(|part| out.write_all(part))
    }

    /// Takes one written frame off the front of `bytes`.
    pub fn split_from(bytes: &mut Bytes) -> Result<Self> {
        let short = |_| malformed("a frame is cut short");
        let body = bytes.try_get_u64_le().map_err(short)? as usize;
        let header = bytes.try_get_u32_le().map_err(short)? as usize;
        let note = bytes.try_get_u32_le().map_err(short)? as usize;
        if body.saturating_add(header + note) > bytes.len() {
            return Err(malformed("a frame is cut short"));
        }
        let (body, header) = (bytes.split_to(body), bytes.split_to(header));
        Ok(Self { body, header, note: bytes.split_to(note) })
    }
}

fn checksum(position: u64, parts: [&[u8]; 3]) -> u64 {
    parts.into_iter().fold(position, |seed, part| xxh3_64_with_seed(part, seed))
}

pub(super) fn malformed(reason: impl ToString) -> ArrowError {
    ArrowError::IpcError(reason.to_string())
}
