//! A run on disk: one file of checksummed pages, each of them a small run with its own index.
//!
//! ```text
//!   | page                          | page | page | page | directory | page | page | directory |
//!   |------------ block ------------|------------- block ------------|--------- block ---------|
//! ```
//!
//! For many readers, pages are small and end where readers' ranges do. Memory keeps only where each block
//! lies and begins, so it takes no more for that. Files are not synced, since an output does
//! not outlive its worker's process, and they are open only while they are read or written.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result};
use pivotwell_protocol::{PREFIXES, Selection, SortBoundary};
use tempfile::TempPath;

use super::frame::{Frame, malformed};
use super::index::CellIndex;
use super::packed::Stretch;
use super::page;
use super::run::Run;
use super::size::Limit;
use super::store::StoredOutput;
use pivotwell_runtime::disk::{Claim, empty_folder, read_range};

/// The largest page, and about the size of a block.
const BLOCK: Limit = Limit { rows: 8192, bytes: 32 << 10 };

/// Smaller pages would be mostly headers.
const SMALLEST_PAGE_BYTES: usize = 1 << 10;
/// Each page costs time too, and the number of readers is only a guess.
const MOST_PAGES_A_RUN: usize = 16 << 10;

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

    /// Writes one file of `segments`, each of which follows the one before in the output's order.
    pub fn write(
        &self,
        segments: impl Iterator<Item = Result<Arc<Run>>>,
        output: &StoredOutput,
        claim: Claim,
    ) -> Result<DiskRun> {
        let (path, blocks) = match self.write_blocks(segments, output, &claim) {
            Err(DataFusionError::IoError(cause)) => return Err(claim.unwritable(&cause)),
            other => other?,
        };
        Ok(DiskRun { file: Some((path, claim)), blocks, unwanted: self.unwanted.clone() })
    }

    fn write_blocks(
        &self,
        segments: impl Iterator<Item = Result<Arc<Run>>>,
        output: &StoredOutput,
        claim: &Claim,
    ) -> Result<(TempPath, Box<[Block]>)> {
        let (file, path) =
            tempfile::Builder::new().prefix("run-").tempfile_in(&self.path)?.into_parts();
        let file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
        let mut writer = BlockWriter { file, claim, end: 0, blocks: Vec::new(), open: Vec::new() };
        let mut last_key = None;
        for run in segments {
            let run = run?;
            let sorted = output.order.as_ref().zip(run.rows.to_plain().ok());
            let key_at =
                |row| sorted.as_ref().map(|(order, rows)| order.key_at(rows, row)).transpose();
            for rows in cut_into_pages(&run, output) {
                let before = std::mem::replace(&mut last_key, key_at(rows.rows.end - 1)?);
                let fence = key_at(rows.rows.start)?.map(|it| fence_after(before, &it).into());
                writer.write_page(&run.index.slice(&rows.rows), rows, fence)?;
            }
        }
        Ok((path, writer.finish()?))
    }
}

/// A page ends when it is full, or at a multiple of the output's step. That is doubled while it is too small.
fn cut_into_pages(run: &Arc<Run>, output: &StoredOutput) -> impl Iterator<Item = Stretch> {
    let mut rest = run.all_rows();
    // Every page has the dictionaries, so pages grow with them.
    let smallest = SMALLEST_PAGE_BYTES
        .max(output.long_run_bytes / MOST_PAGES_A_RUN)
        .max(4 * rest.overhead_bytes());
    let limit = Limit { bytes: BLOCK.bytes.max(smallest), ..BLOCK };
    let filled = smallest * run.index.prefixes().len() / rest.packed_bytes(rest.rows.len()).max(1);
    let step = output.step.max(filled.min(PREFIXES as usize).next_power_of_two() as u32);
    std::iter::from_fn(move || {
        let first = run.index.prefix_at(rest.rows.clone().next()?);
        let rows = run.index.rows_below((first + 1).next_multiple_of(step)) - rest.rows.start;
        Some(rest.split_to(limit.fit(rows, |rows| rest.packed_bytes(rows)).0))
    })
}

/// The prefixes and the bytes of each page of a block.
type Directory = Vec<(Range<u32>, u64)>;

struct BlockWriter<'a> {
    file: BufWriter<File>,
    claim: &'a Claim,
    end: u64,
    blocks: Vec<Block>,
    /// The pages of the last block, until it is closed.
    open: Directory,
}

impl BlockWriter<'_> {
    /// A page of a sorted run has a `fence`, and is a block by itself.
    fn write_page(
        &mut self,
        index: &CellIndex,
        rows: Stretch,
        fence: Option<Box<[u8]>>,
    ) -> Result<()> {
        let open: u64 = self.open.iter().map(|page| page.1).sum();
        if fence.is_some() || open as usize + rows.packed_bytes(rows.rows.len()) > BLOCK.bytes {
            self.close_block()?;
        }
        let (start, prefixes) = (self.end, index.prefixes());
        self.append(&page::write(start, index, &[rows])?)?;
        self.open.push((prefixes.clone(), self.end - start));
        match self.blocks.last_mut().filter(|_| self.open.len() > 1) {
            Some(Block { prefixes: own, .. }) => {
                *own = own.start.min(prefixes.start)..own.end.max(prefixes.end)
            }
            None => self.blocks.push(Block {
                start,
                directory: self.end..self.end,
                prefixes,
                fence: fence.unwrap_or_default(),
            }),
        }
        Ok(())
    }

    fn close_block(&mut self) -> Result<()> {
        let (start, pages) = (self.end, std::mem::take(&mut self.open));
        if pages.len() > 1 {
            self.append(&Frame::of_note(start, &pages)?)?;
            self.blocks.last_mut().into_iter().for_each(|it| it.directory = start..self.end);
        }
        Ok(())
    }

    fn append(&mut self, frame: &Frame) -> Result<()> {
        self.claim.grow(frame.stored_bytes())?;
        self.end += frame.stored_bytes() as u64;
        Ok(frame.write_to(&mut self.file)?)
    }

    /// A large bucket takes several segments, whose cells overlap. So the blocks' ranges are widened
    /// until both their ends rise, as a binary search needs.
    fn finish(mut self) -> Result<Box<[Block]>> {
        self.close_block()?;
        self.file.flush()?;
        let (mut start, mut end) = (PREFIXES, 0);
        for Block { prefixes, .. } in &mut self.blocks {
            end = end.max(prefixes.end);
            prefixes.end = end;
        }
        for Block { prefixes, .. } in self.blocks.iter_mut().rev() {
            start = start.min(prefixes.start);
            prefixes.start = start;
        }
        Ok(self.blocks.into())
    }
}

pub(super) struct DiskRun {
    /// `None` only while it is dropped.
    file: Option<(TempPath, Claim)>,
    blocks: Box<[Block]>,
    unwanted: mpsc::Sender<(TempPath, Claim)>,
}

struct Block {
    /// Its pages lie between here and its directory, which is empty if there is only one.
    start: u64,
    directory: Range<u64>,
    prefixes: Range<u32>,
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

    pub fn prefixes(&self) -> Range<u32> {
        let ends = self.blocks.first().zip(self.blocks.last());
        ends.map_or(0..0, |(first, last)| first.prefixes.start..last.prefixes.end)
    }

    /// The blocks that may hold selected rows.
    pub fn locate(&self, selection: &Selection) -> Range<usize> {
        let blocks = &self.blocks;
        match selection {
            Selection::Buckets(buckets) | Selection::Shares { buckets, .. } => {
                blocks.partition_point(|block| block.prefixes.end <= buckets.prefixes.start)
                    ..blocks.partition_point(|block| block.prefixes.start < buckets.prefixes.end)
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

    /// Reads and verifies those pages of a block of the opened `file` that may have `wanted` prefixes.
    pub fn read(
        &self,
        file: &File,
        block: usize,
        wanted: &Range<u32>,
        schema: &SchemaRef,
    ) -> Result<Vec<Run>> {
        let place = self.blocks[block].find_pages(file, wanted)?;
        let (mut bytes, mut pages) = (read_exactly(file, place.clone())?, Vec::new());
        while !bytes.is_empty() {
            let position = place.end - bytes.len() as u64;
            let frame = Frame::split_from(&mut bytes)?;
            let index = frame.open(position)?;
            let rows = page::read(&frame, schema)?.pop();
            pages.push(Run { index, rows: rows.ok_or_else(|| malformed("a page has no rows"))? });
        }
        Ok(pages)
    }
}

impl Block {
    fn find_pages(&self, file: &File, wanted: &Range<u32>) -> Result<Range<u64>> {
        let Self { start, directory, prefixes, .. } = self;
        if directory.is_empty() || wanted.start <= prefixes.start && prefixes.end <= wanted.end {
            return Ok(*start..directory.start);
        }
        let frame = Frame::split_from(&mut read_exactly(file, directory.clone())?)?;
        let (mut found, mut end) = (0..0, *start);
        for (own, bytes) in frame.open::<Directory>(directory.start)? {
            end += bytes;
            if own.start < wanted.end && wanted.start < own.end {
                found = if found.is_empty() { end - bytes..end } else { found.start..end };
            }
        }
        Ok(found)
    }
}

fn read_exactly(file: &File, place: Range<u64>) -> Result<bytes::Bytes> {
    Ok(read_range(file, place)?.ok_or(std::io::Error::from(std::io::ErrorKind::UnexpectedEof))?)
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
