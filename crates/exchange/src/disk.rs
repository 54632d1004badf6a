//! A run on disk: one file of checksummed blocks, each of them a small run with its own index.
//!
//! Memory keeps only where each block lies and begins. Files are not synced, since an output does
//! not outlive its worker's process, and they are open only while they are read or written.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result};
use pivotwell_protocol::{Selection, SortBoundary};
use tempfile::TempPath;

use super::frame::Frame;
use super::merge::BATCH;
use super::packed::Packed;
use super::run::Run;
use super::size::Limit;
use super::store::StoredOutput;
use pivotwell_runtime::disk::{Claim, empty_folder, read_range};

/// The least that a reader of one bucket must read and verify.
const BLOCK: Limit = Limit { rows: 1 << 20, bytes: 32 << 10 };

/// The most of each block's first key that is kept in memory.
const FENCE_BYTES: usize = 256;

const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// The folder of a store's files.
pub(super) struct Folder {
    path: PathBuf,
    /// Files are deleted by a thread of their own, so that a discard never waits for the disk.
    unwanted: mpsc::Sender<(TempPath, Claim)>,
}

impl Folder {
    /// Creates the folder, or empties it.
    pub fn open(path: &Path) -> std::io::Result<Self> {
        empty_folder(path)?;
        let (unwanted, files) = mpsc::channel();
        let janitor = std::thread::Builder::new().name("exchange-janitor".into());
        janitor.spawn(move || files.into_iter().for_each(drop))?;
        Ok(Self { path: path.to_owned(), unwanted })
    }

    pub fn write(&self, run: &Run, output: &StoredOutput, claim: Claim) -> Result<DiskRun> {
        let (path, blocks) = match self.write_blocks(run, output, &claim) {
            Err(DataFusionError::IoError(cause)) => return Err(claim.unwritable(&cause)),
            other => other?,
        };
        Ok(DiskRun { file: Some((path, claim)), blocks, unwanted: self.unwanted.clone() })
    }

    fn write_blocks(
        &self,
        run: &Run,
        output: &StoredOutput,
        claim: &Claim,
    ) -> Result<(TempPath, Box<[Block]>)> {
        let (file, path) =
            tempfile::Builder::new().prefix("run-").tempfile_in(&self.path)?.into_parts();
        let mut file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
        let (mut blocks, mut end, mut last_key) = (Vec::new(), 0, None);
        for first in (0..run.rows.rows()).step_by(BATCH.rows) {
            let part = first..run.rows.rows().min(first + BATCH.rows);
            let part = run.rows.unpack(part, &output.stored)?;
            for rows in BLOCK.cut(&part) {
                let index = run.index.slice(&(first + rows.start..first + rows.end));
                let rows = part.slice(rows.start, rows.len());
                let key_at =
                    |row| output.order.as_ref().map(|it| it.key_at(&rows, row)).transpose();
                let before = std::mem::replace(&mut last_key, key_at(rows.num_rows() - 1)?);
                let fence =
                    key_at(0)?.map_or_else(Box::default, |it| fence_after(before, &it).into());
                let Packed { codes, plain } = output.pack(rows)?;
                let frame = Frame::of_rows(end, &(&index, codes), &plain)?;
                claim.grow(frame.stored_bytes())?;
                frame.write_to(&mut file)?;
                let bytes = end..end + frame.stored_bytes() as u64;
                end = bytes.end;
                blocks.push(Block { bytes, buckets: index.buckets(), fence });
            }
        }
        file.flush()?;
        Ok((path, blocks.into()))
    }
}

pub(super) struct DiskRun {
    /// `None` only while it is dropped.
    file: Option<(TempPath, Claim)>,
    blocks: Box<[Block]>,
    unwanted: mpsc::Sender<(TempPath, Claim)>,
}

struct Block {
    bytes: Range<u64>,
    buckets: Range<u16>,
    /// Of a sorted run: how its first key begins.
    fence: Box<[u8]>,
}

fn fence(key: &SortBoundary) -> &[u8] {
    &key.0[..key.0.len().min(FENCE_BYTES)]
}

/// No more of the `first` key of a block than tells it from the key `before`.
fn fence_after(before: Option<SortBoundary>, first: &SortBoundary) -> &[u8] {
    let whole = fence(first);
    let differs_at = before.and_then(|it| it.0.iter().zip(whole).position(|(a, b)| a != b));
    differs_at.map_or(whole, |at| &whole[..=at])
}

impl DiskRun {
    /// What it keeps in memory.
    pub fn index_bytes(&self) -> usize {
        self.blocks.iter().map(|block| size_of_val(block) + block.fence.len()).sum()
    }

    /// The blocks that may hold selected rows.
    pub fn locate(&self, selection: &Selection) -> Range<usize> {
        let blocks = &self.blocks;
        match selection {
            Selection::Buckets(buckets) | Selection::Shares { buckets, .. } => {
                blocks.partition_point(|block| block.buckets.end <= buckets.start)
                    ..blocks.partition_point(|block| block.buckets.start < buckets.end)
            }
            Selection::Keys { from, to } => {
                let begin_below = |key: &[u8]| blocks.partition_point(|block| *block.fence < *key);
                // Only a comparison of equal lengths proves that a whole key is below `from`.
                from.as_ref().map_or(0, |from| begin_below(fence(from)).saturating_sub(1))
                    ..to.as_ref().map_or(blocks.len(), |to| begin_below(&to.0))
            }
        }
    }

    pub fn open(&self) -> std::io::Result<File> {
        File::open(&self.file.as_ref().ok_or(std::io::ErrorKind::NotFound)?.0)
    }

    /// Reads and verifies one block of the opened `file`.
    pub fn read(&self, file: &File, block: usize, schema: &SchemaRef) -> Result<Run> {
        let Range { start, end } = self.blocks[block].bytes;
        let bytes = read_range(file, start..end)?;
        let mut bytes = bytes.ok_or(std::io::Error::from(std::io::ErrorKind::UnexpectedEof))?;
        let frame = Frame::split_from(&mut bytes)?;
        let (index, codes) = frame.open(start)?;
        Ok(Run { index, rows: Packed::assemble(codes, schema, |plain| frame.rows(plain))? })
    }
}

impl Drop for DiskRun {
    fn drop(&mut self) {
        if let Some(file) = self.file.take() {
            // A path that cannot be sent is dropped here, which deletes its file too.
            let _ = self.unwanted.send(file);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn c25_a_fence_ends_where_its_key_differs_from_the_one_before() {
        let key = |start: &str| SortBoundary(format!("{start:.<400}").into_bytes());
        assert_eq!(fence_after(Some(key("abc")), &key("abd")), b"abd");
        assert_eq!(fence_after(Some(key("abc")), &key("abc")).len(), FENCE_BYTES);
        assert_eq!(fence_after(None, &key("abc")).len(), FENCE_BYTES);
    }
}
