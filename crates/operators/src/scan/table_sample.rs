//! Which rows of a file `TABLESAMPLE` takes.
//!
//! That is a function of the seed, the file's location and the row's position in it, and of nothing
//! else. So a sampled scan can be cut, filtered and repeated like any other.

use arrow::array::BooleanBufferBuilder;
use parquet::arrow::arrow_reader::RowSelection;
use pivotwell_protocol::{File, SampleMethod, TableSample};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The blocks of `SYSTEM`. A row of Parquet has its number for a position, and one of CSV the offset
/// of its first byte.
const BLOCK_ROWS: u64 = 1024;
const BLOCK_BYTES: u64 = 64 << 10;

pub(super) struct Sampler {
    file_seed: u64,
    /// A block is taken if its hash is below this. At 100% it is above every hash.
    threshold: u128,
    block_bits: u32,
}

impl Sampler {
    pub fn of_rows(sample: &TableSample, file: &File) -> Self {
        Self::new(sample, file, BLOCK_ROWS)
    }

    pub fn of_bytes(sample: &TableSample, file: &File) -> Self {
        Self::new(sample, file, BLOCK_BYTES)
    }

    fn new(sample: &TableSample, file: &File, block: u64) -> Self {
        Self {
            file_seed: xxh3_64_with_seed(file.location.as_bytes(), sample.seed),
            threshold: (sample.percent / 100.0 * 2_f64.powi(64)) as u128,
            block_bits: match sample.method {
                SampleMethod::Bernoulli => 0,
                SampleMethod::System => block.ilog2(),
            },
        }
    }

    pub fn takes(&self, position: u64) -> bool {
        let block = position >> self.block_bits;
        u128::from(xxh3_64_with_seed(&block.to_le_bytes(), self.file_seed)) < self.threshold
    }

    /// What is taken of these `rows` of the row group that begins at `first`.
    pub fn thin(&self, rows: &RowSelection, first: u64) -> RowSelection {
        let mut taken = BooleanBufferBuilder::new(0);
        for run in rows.iter() {
            let start = first + taken.len() as u64;
            match run.skip {
                true => taken.append_n(run.row_count, false),
                false => {
                    (start..).take(run.row_count).for_each(|row| taken.append(self.takes(row)))
                }
            }
        }
        RowSelection::from_boolean_buffer(taken.finish())
    }
}
