//! The bytes of a replica's record: frames, each small enough to be made and read in memory.
//!
//! Each is compressed, and then [sealed](crate::replica_keys).

use std::collections::BTreeMap;
use std::io::{self, Read, Seek, SeekFrom, Write};

use parking_lot::Mutex;
use pivotwell_protocol::{EpochId, Error, RecordSpan, Result, SqlState};
use pivotwell_replication::Epochs;
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use super::{first_format, unreadable};
use crate::Value;
use crate::database::Runs;
use crate::replica_keys::{Keys, Opened};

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
    keys: Keys,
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
    pub fn new(keys: Keys, layout: u64, span: RecordSpan, epochs: &Epochs) -> Result<Self> {
        let epochs = epochs.0.iter().map(|(id, it)| (*id, (it.committed, it.doubted))).collect();
        let open = Frame { layout, span, number: 0, is_last: false, epochs, statements: vec![] };
        let mut written = RecordBytes::default();
        if span.since == 0 {
            written.append(&keys.head()?)?;
        }
        Ok(Self { keys, open, open_bytes: 0, written })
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
        let packed = zstd::bulk::compress(&encoded, 1).map_err(Error::internal)?;
        (self.open.epochs, self.open.statements, self.open_bytes) = Default::default();
        self.open.number += 1;
        self.written.append(&self.keys.seal(packed)?)
    }
}

/// The frame at `offset`, which moves past it.
pub(super) fn read_frame(keys: &mut Keys, from: &RecordBytes, offset: &mut u64) -> Result<Frame> {
    let take = |length: u64| {
        let bytes = from.read(*offset, length)?;
        *offset += bytes.len() as u64;
        Ok::<_, Error>(bytes)
    };
    let unpack = |packed: &[u8]| zstd::decode_all(packed).map_err(|_| unreadable());
    match keys.open_next(take)?.ok_or_else(unreadable)? {
        Opened::Frame(packed) => postcard::from_bytes(&unpack(&packed)?).map_err(|_| unreadable()),
        Opened::WholeRecord(packed) => first_format::decode(&unpack(&packed)?),
    }
}

fn unusable(cause: io::Error) -> Error {
    let message = format!("a replica of the catalog cannot be kept in a temporary file: {cause}");
    Error::new(SqlState::IO_ERROR, message).with_hint("Give TMPDIR a folder that has room.")
}
