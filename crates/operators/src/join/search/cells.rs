//! Remembers what a search has found, for a table whose bounds take few values, as bands do.
//!
//! A probe's value matters only by its rank among a bound's values. So its key's group and its ranks
//! name a *cell*, all of whose rows have the same candidates. Those are searched for once, and from
//! then on the join is one on equal keys, however many bounds and branches it has.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::buffer::NullBuffer;
use datafusion::common::Result;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::gather::gather_32;

use super::{Index, Searchable, Walk};
use crate::aggregate;
use crate::join::Picker;
use crate::join::candidates::Pairs;
use crate::join::groups::Groups;

/// A larger table is not looked through for its distinct values.
const MOST_ROWS: usize = 1 << 16;
const MOST_STEPS: usize = 2048;
/// With these, the cells take about as much memory as a batch.
const MOST_CELLS: usize = 1 << 15;
const MOST_CANDIDATES: usize = 1 << 18;

/// The distinct codes of one bound.
pub struct Steps {
    /// In ascending order, and then `width` of the greatest possible.
    codes: Vec<u64>,
    /// The codes' range is cut into equal parts. For each, how many codes lie before it.
    before: Vec<u16>,
    part_bits: u32,
    /// A power of two that exceeds the codes in any part.
    width: usize,
}

impl Steps {
    /// `None` if they are too many.
    pub fn of(all: &[u64]) -> Option<Self> {
        let mut codes = (all.len() <= MOST_ROWS).then(|| all.to_vec())?;
        codes.sort_unstable();
        codes.dedup();
        codes.retain(|&code| code < u64::MAX);
        if codes.len() > MOST_STEPS {
            return None;
        }
        let range = codes.last().map_or(0, |last| last - codes[0]);
        let parts = 4 * codes.len().next_power_of_two();
        let part_bits = (u64::BITS - range.leading_zeros()).saturating_sub(parts.ilog2());
        let below = |part| codes.partition_point(|code| (code - codes[0]) >> part_bits < part);
        let before = Vec::from_iter((0..=parts as u64).map(|part| below(part) as u16));
        let fullest = before.array_windows().map(|[low, high]| usize::from(high - low)).max();
        let width = (fullest.unwrap_or(0) + 1).next_power_of_two();
        codes.resize(codes.len() + width, u64::MAX);
        codes.shrink_to_fit();
        Some(Self { codes, before, part_bits, width })
    }

    /// How many of the codes are below each of `limits`.
    pub fn ranks(&self, limits: &[u64]) -> Vec<u32> {
        let (least, last) = (self.codes[0], self.before.len() as u64 - 1);
        let part = |limit: &u64| (limit.saturating_sub(least) >> self.part_bits).min(last) as usize;
        let mut ranks = Vec::from_iter(limits.iter().map(|it| u32::from(self.before[part(it)])));
        for step in (0..self.width.ilog2()).rev().map(|bit| 1 << bit) {
            for (rank, &limit) in ranks.iter_mut().zip(limits) {
                *rank += step * u32::from(self.codes[(*rank + step - 1) as usize] < limit);
            }
        }
        ranks
    }

    pub fn memory(&self) -> usize {
        size_of_val(&self.codes[..]) + size_of_val(&self.before[..])
    }
}

/// The cells that one pass has met.
#[derive(Default)]
pub struct Cells {
    numbers: Option<aggregate::Groups>,
    /// The build rows of each cell.
    pub candidates: Groups,
    /// The cells have been too many, or the index has none.
    is_abandoned: bool,
}

impl Cells {
    /// The same `hits`, each with its cell in the place of its group. `None` if they must be searched.
    pub fn find(
        &mut self,
        index: &Arc<Index>,
        condition: &Searchable,
        probe: &RecordBatch,
        hits: &Pairs,
    ) -> Result<Option<Pairs>> {
        let found =
            if self.is_abandoned { None } else { self.try_find(index, condition, probe, hits)? };
        if found.is_none() {
            *self = Self { is_abandoned: true, ..Self::default() };
        }
        Ok(found)
    }

    fn try_find(
        &mut self,
        index: &Arc<Index>,
        condition: &Searchable,
        probe: &RecordBatch,
        hits: &Pairs,
    ) -> Result<Option<Pairs>> {
        if hits.is_empty() {
            return Ok(Some(Pairs::default()));
        }
        let mut digits = vec![digit(hits.build.clone(), None)];
        let picker = Picker::new(&hits.probe, hits.len());
        for (sorted, branch) in index.branches.iter().zip(&condition.branches) {
            let Some(sorted) = sorted else { continue };
            let Some(ranks) = sorted.ranks(branch, probe)? else { return Ok(None) };
            for ranks in ranks {
                digits.push(picker.pick(&ranks)?);
            }
        }
        let types = || Vec::from_iter(digits.iter().map(|digit| digit.data_type().clone()));
        let numbers = self
            .numbers
            .get_or_insert_with(|| aggregate::Groups::new(&types()).unwrap_or_default());
        let (known, mut cells) = (numbers.len(), Vec::new());
        if !numbers.find(&digits, hits.len(), &mut cells)? || numbers.len() > MOST_CELLS {
            return Ok(None);
        }
        if numbers.len() > known {
            // Cells are numbered in the order of their first rows.
            let mut firsts = Vec::new();
            for (&cell, hit) in cells.iter().zip(0..) {
                firsts.extend((cell == known + firsts.len()).then_some(hit));
            }
            if !self.search(index, condition, probe, hits, &firsts)? {
                return Ok(None);
            }
        }
        let build = cells.into_iter().map(|cell| cell as u32).collect();
        Ok(Some(Pairs { probe: hits.probe.clone(), build }))
    }

    /// Adds a cell for each of the `chosen` hits. Returns false if they have too many candidates.
    fn search(
        &mut self,
        index: &Arc<Index>,
        condition: &Searchable,
        probe: &RecordBatch,
        hits: &Pairs,
        chosen: &[u32],
    ) -> Result<bool> {
        let rows = gather_32(&hits.probe, chosen);
        let picker = Picker::new(&rows, rows.len());
        let columns = probe.columns().iter().map(|it| picker.pick(it)).collect::<Result<_>>()?;
        let rows = batch_of(probe.schema(), columns, rows.len())?;
        let hits = Pairs {
            probe: (0..chosen.len() as u32).collect(),
            build: gather_32(&hits.build, chosen),
        };
        let (mut walk, mut all) = (Walk::new(index.clone(), condition, &rows, &hits)?, Vec::new());
        while let Some(pairs) =
            Some(walk.every_pair(MOST_CANDIDATES / 16)).filter(|it| !it.is_empty())
        {
            all.extend(pairs.probe.into_iter().zip(pairs.build));
            if self.candidates.members.len() + all.len() > MOST_CANDIDATES {
                return Ok(false);
            }
        }
        all.sort_by_key(|pair| pair.0);
        let mut all = all.into_iter().peekable();
        for cell in hits.probe {
            self.candidates.push(std::iter::from_fn(|| Some(all.next_if(|it| it.0 == cell)?.1)));
        }
        Ok(true)
    }
}

pub fn digit(numbers: Vec<u32>, present: Option<NullBuffer>) -> ArrayRef {
    Arc::new(UInt32Array::new(numbers.into(), present))
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_rank_counts_the_distinct_codes_below_its_limit() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for case in 0..3000 {
            let base = *[0, 1 << 63, u64::MAX - 20].choose(&mut random).unwrap();
            let mut draw =
                |_| base.wrapping_add(random.random::<u64>() >> random.random_range(case % 64..64));
            let (codes, others) =
                (Vec::from_iter((0..case % 50).map(&mut draw)), (0..20).map(draw));
            let near = codes.iter().flat_map(|&it| [it.wrapping_sub(1), it, it.wrapping_add(1)]);
            let limits = Vec::from_iter(near.chain(others).chain([0, u64::MAX]));
            let distinct = std::collections::BTreeSet::from_iter(codes.iter().copied());
            let expected = limits.iter().map(|&limit| distinct.range(..limit).count() as u32);
            assert_eq!(Steps::of(&codes).unwrap().ranks(&limits), Vec::from_iter(expected));
        }
    }
}
