//! Rules out the row groups of stored files by their Bloom filters, for lookups by text.
//!
//! A value sets bits in one block of 32 bytes, so only that block is read. Other files' filters are
//! not used: they have no checksum, and a damaged one would silently lose rows.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};
use futures::TryFutureExt;
use futures::future::try_join_all;
use parquet::bloom_filter::Sbbf;
use parquet::file::metadata::ColumnChunkMetaData;
use twox_hash::XxHash64;

use super::handle::Handle;
use crate::thrift::{self, Item};
use pivotwell_runtime::failure::raise;

const BLOCK_BYTES: u64 = 32;
/// With more values, most row groups would match one of them falsely.
const MOST_VALUES: usize = 32;

/// A row can pass only if its `column` has one of the `values`.
pub(super) struct Lookup {
    pub column: String,
    pub values: Vec<Vec<u8>>,
}

impl Lookup {
    /// Those that `condition` implies.
    pub fn all_in(condition: &Arc<dyn PhysicalExpr>) -> impl Iterator<Item = Self> + use<> {
        let implied = LiteralGuarantee::analyze(condition).into_iter();
        let lists = implied.filter(|it| it.guarantee == Guarantee::In);
        lists.filter(|it| it.literals.len() <= MOST_VALUES).filter_map(|it| {
            let values = it.literals.iter().map(bytes_of).collect::<Option<_>>()?;
            Some(Self { column: it.column.name, values })
        })
    }

    pub async fn may_match(&self, file: &Handle, chunk: &ColumnChunkMetaData) -> Result<bool> {
        let start = chunk.bloom_filter_offset().filter(|_| file.file().stored.is_some());
        let Some(start) = start.map(|start| start as u64) else { return Ok(true) };
        let read_block = |at: u64| file.ranges().read(at..at + BLOCK_BYTES).map_err(raise);
        // The header is shorter than a block, and at least one block follows it.
        let header = read_block(start).await?;
        let (mut rest, mut blocks) = (&header[..], 0);
        file.decode(|| {
            thrift::walk(&mut rest, |path, item| {
                if let ([1], Item::Number(bytes)) = (path, item) {
                    blocks = u64::from(bytes as u32) / BLOCK_BYTES;
                }
                ControlFlow::<()>::Continue(())
            })
        })?;
        if blocks == 0 {
            return Err(file.undecodable("A Bloom filter is empty."));
        }
        let first = start + (header.len() - rest.len()) as u64;
        let block_of = |value: &[u8]| ((XxHash64::oneshot(0, value) >> 32) * blocks) >> 32;
        let reads = self.values.iter().map(|it| read_block(first + block_of(it) * BLOCK_BYTES));
        let found = try_join_all(reads.collect::<Vec<_>>()).await?;
        Ok(found.iter().zip(&self.values).any(|(bits, value)| Sbbf::new(bits).check(value)))
    }
}

fn bytes_of(value: &ScalarValue) -> Option<Vec<u8>> {
    use ScalarValue::*;
    match value {
        Binary(it) | LargeBinary(it) | BinaryView(it) | FixedSizeBinary(_, it) => it.clone(),
        text => Some(text.try_as_str()??.into()),
    }
}
