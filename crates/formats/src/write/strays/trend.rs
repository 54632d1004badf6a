//! Whether a column rises or falls through a window of rows, and which values are far off that course.
//!
//! The window is divided into blocks, and a few rows of each are sampled. Only medians are used, so a
//! quarter of the rows may be anywhere. A column that is merely skewed has level medians, and no trend.

use std::ops::RangeInclusive;

use arrow::array::{Array, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::interleave;
use datafusion::common::Result;
use pivotwell_runtime::zones::signed_ordinals;

/// A window has at least so many blocks, and fewer than twice as many.
const BLOCKS: usize = 24;
const SAMPLES_A_BLOCK: usize = 32;
/// A block with fewer samples that are not NULL says too little.
const FEWEST_SAMPLES: usize = 8;
/// So many of the steps from one block to the next may go against the trend, as where a new run begins.
const MOST_REVERSALS: usize = 2;
/// The medians must change at least so often.
const FEWEST_STEPS: usize = 4;
/// A value may lie so many of a usual block's median deviations from the medians around it.
const DEVIATIONS: u128 = 8;

pub(super) struct Trend {
    /// For each block, where its values lie if they are in order.
    fences: Vec<RangeInclusive<i128>>,
    block_bits: u32,
    /// How many times the width of its fences it travels, and less for a column that has NULLs.
    pub quality: f64,
}

/// Some rows of each block, by their batch and their number in it.
#[derive(Default)]
pub(super) struct Samples {
    rows: Vec<(usize, usize)>,
    /// A block has two to the power of this many rows. The last may have more.
    block_bits: u32,
}

/// None of a window that is too small to judge.
pub(super) fn sample_rows(batch_rows: impl Iterator<Item = usize> + Clone) -> Samples {
    let all: usize = batch_rows.clone().sum();
    if all < BLOCKS * SAMPLES_A_BLOCK {
        return Samples::default();
    }
    let block_bits = (all / BLOCKS).ilog2();
    let stride = (1 << block_bits) / SAMPLES_A_BLOCK;
    // Even steps could meet only the strays of a table in which every hundredth row is one.
    let offset =
        |sample: usize| ((sample as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize;
    let samples = 0..(all >> block_bits) * SAMPLES_A_BLOCK;
    let mut wanted = samples.map(|sample| sample * stride + offset(sample) % stride).peekable();
    let (mut rows, mut start) = (Vec::new(), 0);
    for (batch, length) in batch_rows.enumerate() {
        while let Some(row) = wanted.next_if(|&row| row < start + length) {
            rows.push((batch, row - start));
        }
        start += length;
    }
    Samples { rows, block_bits }
}

impl Trend {
    /// `None` if the column, whose batches are `arrays`, shows no order.
    pub fn of(arrays: &[&dyn Array], samples: &Samples) -> Result<Option<Self>> {
        if samples.rows.is_empty() {
            return Ok(None);
        }
        let values = signed_ordinals(&interleave(arrays, &samples.rows)?)?;
        let (mut medians, mut deviations) = (Vec::new(), Vec::new());
        for start in (0..values.len()).step_by(SAMPLES_A_BLOCK) {
            let mut block = Vec::from_iter(values.slice(start, SAMPLES_A_BLOCK).iter().flatten());
            if block.len() < FEWEST_SAMPLES {
                return Ok(None);
            }
            let middle = median(&mut block);
            medians.push(middle);
            deviations
                .push(median(&mut Vec::from_iter(block.iter().map(|it| it.abs_diff(middle)))));
        }
        let changes = medians.windows(2).filter(|pair| pair[0] != pair[1]);
        let rises = changes.clone().filter(|pair| pair[0] < pair[1]).count();
        let mut steps = Vec::from_iter(changes.map(|pair| pair[0].abs_diff(pair[1])));
        let reversals = rises.min(steps.len() - rises);
        if reversals > MOST_REVERSALS || steps.len() < FEWEST_STEPS * (1 + reversals) {
            return Ok(None);
        }
        let step = median(&mut steps);
        let slack = median(&mut deviations).saturating_mul(DEVIATIONS).max(step.saturating_mul(2));
        let fences = (0..medians.len()).map(|block| {
            let around = &medians[block.saturating_sub(1)..medians.len().min(block + 2)];
            let (least, most) = around
                .iter()
                .fold((i128::MAX, i128::MIN), |(least, most), &it| (least.min(it), most.max(it)));
            least.saturating_sub_unsigned(slack)..=most.saturating_add_unsigned(slack)
        });
        // A stray that has NULL here would stay, and stretch the bounds of the other columns.
        let penalty = if values.null_count() > 0 { 4.0 } else { 1.0 };
        let quality = steps.len() as f64 * step as f64 / slack as f64 / penalty;
        Ok(Some(Self { fences: fences.collect(), block_bits: samples.block_bits, quality }))
    }

    /// Whether `value` is in order at this row of the window.
    pub fn holds(&self, row: usize, value: i128) -> bool {
        self.fences[(row >> self.block_bits).min(self.fences.len() - 1)].contains(&value)
    }

    /// Marks the values that are out of order in the window's first `arrays`. NULL never is.
    pub fn outliers(&self, arrays: &[&dyn Array]) -> Result<Vec<BooleanArray>> {
        let (mut first_row, mut masks) = (0, Vec::new());
        for &array in arrays {
            let values = signed_ordinals(array)?;
            let is_outlier =
                |row| !self.holds(first_row + row, values.value(row)) && values.is_valid(row);
            masks.push(BooleanBuffer::collect_bool(values.len(), is_outlier).into());
            first_row += values.len();
        }
        Ok(masks)
    }
}

fn median<T: Ord + Copy>(values: &mut [T]) -> T {
    *values.select_nth_unstable(values.len() / 2).1
}
