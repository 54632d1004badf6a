//! Which rows of a file `TABLESAMPLE` takes.
//!
//! That is a function of the seed, the file's location and the row's position in it, and of nothing
//! else. So a sampled scan can be cut, filtered and repeated like any other. Of a stored table it is
//! the table's name and the row's number instead, which a merge of its files does not change.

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
    /// The position and the number of the first row of each run of rows with consecutive numbers.
    runs: Vec<(u64, u64)>,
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
        let numbers = file.stored.as_ref().map_or(&[][..], |stored| &stored.row_numbers);
        let runs = numbers.iter().scan(0, |position, run| {
            Some((std::mem::replace(position, *position + run.end - run.start), run.start))
        });
        let table = file.location.rsplit_once('/').filter(|_| !numbers.is_empty());
        let origin = table.map_or(&*file.location, |(table, _)| table);
        Self {
            file_seed: xxh3_64_with_seed(origin.as_bytes(), sample.seed),
            runs: runs.collect(),
            threshold: (sample.percent / 100.0 * 2_f64.powi(64)) as u128,
            block_bits: match sample.method {
                SampleMethod::Bernoulli => 0,
                SampleMethod::System => block.ilog2(),
            },
        }
    }

    pub fn takes(&self, position: u64) -> bool {
        let begun = &self.runs[..self.runs.partition_point(|&(start, _)| start <= position)];
        let number = begun.last().map_or(position, |(start, first)| first + position - start);
        let block = number >> self.block_bits;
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
