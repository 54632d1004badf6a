//! The bytes of a replica's record: frames, each small enough to be made and read in memory.
//!
//! ```text
//!   its length, with the top bit set: 8 bytes | a nonce: 12 | a `Frame`, compressed and encrypted
//! ```
//!
//! Without the top bit, it is a whole record of the [first format](super::first_format).

use std::collections::BTreeMap;
use std::io::{self, Read, Seek, SeekFrom, Write};

use parking_lot::Mutex;
use pivotwell_protocol::{EpochId, Error, RecordSpan, Result, SqlState};
use pivotwell_replication::Epochs;
use ring::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce};
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use super::{first_format, unreadable};
use crate::Value;
use crate::database::Runs;

const IS_FRAME: u64 = 1 << 63;
const LENGTH_BYTES: usize = 8;
/// A frame ends once its values have about this size.
const FRAME_BYTES: usize = 1 << 20;
const MOST_BYTES_IN_MEMORY: usize = 8 << 20;

/// Stored on workers, by position. Its statements follow the catalog's layout, so it need never change.
#[derive(Serialize, Deserialize)]
pub(super) struct Frame {
    /// The [layout](crate::migrations::LAYOUT) that its statements are for.
    pub layout: u64,
    /// Of its record.
    pub span: RecordSpan,
    /// Its position in its record.
    pub number: u64,
    pub is_last: bool,
    /// Each with its last commit, and whether it is doubted.
    pub epochs: BTreeMap<EpochId, (u64, bool)>,
    pub statements: Vec<Runs>,
}

/// Encrypted records: in memory if they are short, and otherwise in a temporary file.
pub struct RecordBytes {
    file: Mutex<SpooledTempFile>,
    size: u64,
}

pub(super) struct FrameWriter {
    key: LessSafeKey,
    open: Frame,
    open_bytes: usize,
    written: RecordBytes,
}

impl Default for RecordBytes {
    fn default() -> Self {
        Self { file: Mutex::new(SpooledTempFile::new(MOST_BYTES_IN_MEMORY)), size: 0 }
    }
}

impl RecordBytes {
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let file = self.file.get_mut();
        file.seek(SeekFrom::End(0)).and_then(|_| file.write_all(bytes)).map_err(unusable)?;
        self.size += bytes.len() as u64;
        Ok(())
    }

    /// `length` bytes from `offset` on, or all that are left.
    pub fn read(&self, offset: u64, length: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length.min(self.size.saturating_sub(offset)) as usize];
        let mut file = self.file.lock();
        let reading = file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(&mut bytes));
        reading.map(|()| bytes).map_err(unusable)
    }
}

impl FrameWriter {
    pub fn new(key: LessSafeKey, layout: u64, span: RecordSpan, epochs: &Epochs) -> Self {
        let epochs = epochs.0.iter().map(|(id, it)| (*id, (it.committed, it.doubted))).collect();
        let open = Frame { layout, span, number: 0, is_last: false, epochs, statements: vec![] };
        Self { key, open, open_bytes: 0, written: RecordBytes::default() }
    }

    pub fn push(&mut self, (sql, each): Runs) -> Result<()> {
        let size = |value: &Value| match value {
            Value::Text(Some(text)) => text.len(),
            Value::Blob(Some(blob)) => blob.len(),
            _ => size_of::<i64>(),
        };
        self.open_bytes += each.iter().flatten().map(size).sum::<usize>();
        self.open.statements.extend((!each.is_empty()).then_some((sql, each)));
        if self.open_bytes < FRAME_BYTES { Ok(()) } else { self.end_frame() }
    }

    pub fn finish(mut self) -> Result<RecordBytes> {
        self.open.is_last = true;
        self.end_frame().map(|()| self.written)
    }

    fn end_frame(&mut self) -> Result<()> {
        let encoded = postcard::to_stdvec(&self.open).map_err(Error::internal)?;
        let mut sealed = zstd::bulk::compress(&encoded, 1).map_err(Error::internal)?;
        let nonce: [u8; NONCE_LEN] = rand::random();
        let unique = Nonce::assume_unique_for_key(nonce);
        (self.key.seal_in_place_append_tag(unique, Aad::empty(), &mut sealed))
            .map_err(Error::internal)?;
        let length = (sealed.len() as u64 | IS_FRAME).to_le_bytes();
        (self.open.epochs, self.open.statements, self.open_bytes) = Default::default();
        self.open.number += 1;
        self.written.append(&[&length[..], &nonce, &sealed].concat())
    }
}

/// The frame at `offset`, which moves past it.
pub(super) fn read_frame(key: &LessSafeKey, from: &RecordBytes, offset: &mut u64) -> Result<Frame> {
    let mut take = |length: u64| {
        let bytes = from.read(*offset, length)?;
        *offset += bytes.len() as u64;
        Ok::<_, Error>(bytes)
    };
    let length = take(LENGTH_BYTES as u64)?.try_into().map_err(|_| unreadable())?;
    let length = u64::from_le_bytes(length);
    let nonce = Nonce::try_assume_unique_for_key(&take(NONCE_LEN as u64)?);
    let mut sealed = take(length & !IS_FRAME)?;
    let packed = nonce.and_then(|nonce| key.open_in_place(nonce, Aad::empty(), &mut sealed));
    let encoded = packed.ok().and_then(|it| zstd::decode_all(&*it).ok()).ok_or_else(unreadable)?;
    match length & IS_FRAME {
        0 => first_format::decode(&encoded),
        _ => postcard::from_bytes(&encoded).map_err(|_| unreadable()),
    }
}

fn unusable(cause: io::Error) -> Error {
    let message = format!("a replica of the catalog cannot be kept in a temporary file: {cause}");
    Error::new(SqlState::IO_ERROR, message).with_hint("Give TMPDIR a folder that has room.")
}
