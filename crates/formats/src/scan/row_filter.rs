//! Runs a batch through a scan's filters.
//!
//! Filters that cannot fail are tested in the order that has lately rejected most rows for least
//! work. One that can fail keeps its place, and no other passes it.
//!
//! Copying out the survivors costs about as much as a comparison, so a filter may also see rows
//! that are already rejected. If it fails on them, it is asked again without them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExpr;

use super::Scan;
use super::candidates::{Candidates, Decoded};
use super::filter::{Filter, QUICK_COST};
use super::row_list::RowList;

/// The survivors are copied out before a filter if less than this share of the candidates is left.
const COMPACT_BELOW_PERCENT: usize = 60;
const COMPACT_FOR_QUICK_BELOW_PERCENT: usize = 20;
/// The weight of the last batch in a filter's share of rejected rows.
const LATEST_WEIGHT: f32 = 0.25;

pub(super) struct RowFilter {
    scan: Arc<Scan>,
    /// Each with the share of the rows reaching it that it has lately rejected.
    filters: Vec<(Filter, f32)>,
    /// By field, how many filters read it.
    readers: Vec<usize>,
}

impl RowFilter {
    /// `key_tests` are the predicates of the runtime filters.
    pub fn new(scan: &Arc<Scan>, key_tests: &[Arc<dyn PhysicalExpr>]) -> Result<Self> {
        let mut filters: Vec<Filter> = Vec::new();
        for predicate in &scan.filters {
            let filter = Filter::new(&scan.fields, predicate)?;
            let mut neighbours = filters.iter_mut().rev().take_while(|it| it.is_movable);
            if !neighbours.any(|earlier| earlier.absorb(&filter)) {
                filters.push(filter);
            }
        }
        for predicate in key_tests {
            let mut filter = Filter::new(&scan.fields, predicate)?;
            filter.is_movable = true;
            filters.push(filter);
        }
        let mut readers = vec![0; scan.fields.fields().len()];
        filters.iter().flat_map(|filter| &filter.fields).for_each(|&field| readers[field] += 1);
        let filters = filters.into_iter().map(|filter| (filter, 0.5)).collect();
        Ok(Self { scan: scan.clone(), filters, readers })
    }

    pub fn reads(&self, field: usize) -> bool {
        self.readers[field] > 0
    }

    /// The output of the rows that pass. `columns` has all fields that the scan uses.
    pub fn filter_decoded(
        &mut self,
        columns: Vec<Option<ArrayRef>>,
        rows: usize,
        output: &SchemaRef,
    ) -> Result<RecordBatch> {
        let mut decoded = Decoded;
        let mut candidates = Candidates::new(RowList::Range(0..rows as u32), columns, &mut decoded);
        self.filter(&mut candidates)?;
        candidates.batch(&self.scan.output, output)
    }

    /// Leaves only the candidates that pass every filter.
    pub fn filter(&mut self, candidates: &mut Candidates<'_>) -> Result<()> {
        self.scan.scanned.fetch_add(candidates.rows.len() as u64, Relaxed);
        if self.scan.decodes_rejected_rows && candidates.survivors > 0 {
            let mut read = (0..self.readers.len()).filter(|&field| self.reads(field));
            read.try_for_each(|field| candidates.stored(field).map(drop))?;
        }
        let mut readers = self.readers.clone();
        for (filter, rejected) in &mut self.filters {
            let before = candidates.survivors;
            if before == 0 {
                break;
            }
            let percent = match filter.cost {
                ..=QUICK_COST => COMPACT_FOR_QUICK_BELOW_PERCENT,
                _ => COMPACT_BELOW_PERCENT,
            };
            if filter.catches_errors || before * 100 < candidates.rows.len() * percent {
                candidates.compact()?;
            }
            if filter.rejects_nulls == Some(true) {
                candidates.drop_nulls(filter.fields[0])?;
            }
            if candidates.survivors == 0 {
                break;
            }
            // A failure to decode is not a matter of rejected rows, and is not tried again.
            filter.fields.iter().try_for_each(|&field| candidates.stored(field).map(drop))?;
            let passing =
                filter.test(candidates).or_else(|error| match candidates.compact()? {
                    true => filter.test(candidates),
                    false => Err(error),
                })?;
            candidates.keep(passing);
            let latest = 1.0 - candidates.survivors as f32 / before as f32;
            *rejected += LATEST_WEIGHT * (latest - *rejected);
            for &field in &filter.fields {
                readers[field] -= 1;
                if readers[field] == 0 && !self.scan.output.contains(&field) {
                    candidates.forget(field);
                }
            }
        }
        self.reorder();
        candidates.compact().map(drop)
    }

    fn reorder(&mut self) {
        let payoff = |(filter, rejected): &(Filter, f32)| rejected / filter.cost.max(1) as f32;
        for movable in self.filters.split_mut(|(filter, _)| !filter.is_movable) {
            movable.sort_by(|a, b| payoff(b).total_cmp(&payoff(a)));
        }
    }
}
