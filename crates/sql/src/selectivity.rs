//! Estimates of how many rows pass a predicate, from the catalog and never from the files.
//!
//! A predicate over one table is tried on the catalog's sample of its rows, which sees correlation
//! and skew. Where there is no sample, or too few of its rows pass to tell, the estimate comes from
//! distinct counts, ranges and NULL shares, and at last from the form of the predicate alone.

mod formula;
mod profile;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Field, Schema};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use pivotwell_protocol::ColumnId;

pub(crate) use self::profile::Profile;
use pivotwell_executor::program;

/// With fewer passing rows than this, a sample only bounds the share.
const TELLING_HITS: usize = 8;

/// No estimate is zero: the catalog may be stale, and zero would make every plan cost the same.
const LEAST_SHARE: f64 = 1e-12;

/// What is known of a query's columns.
#[derive(Default)]
pub(crate) struct Estimator {
    /// Indexed by [`ColumnId`].
    profiles: Vec<Profile>,
    samples: Vec<RecordBatch>,
}

/// The sample of one scan. Two scans of a table have two, since their rows are not paired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SampleId(usize);

impl Estimator {
    /// Describes the next column.
    pub fn add(&mut self, profile: Profile) {
        self.profiles.push(profile);
    }

    pub fn add_sample(&mut self, sample: Option<RecordBatch>) -> Option<SampleId> {
        self.samples.push(sample.filter(|sample| sample.num_rows() > 0)?);
        Some(SampleId(self.samples.len() - 1))
    }

    /// From now on no predicate is tried on the column's sampled values.
    pub fn forget_sample(&mut self, id: ColumnId) {
        self.profiles[id.index()].origin = None;
    }

    pub fn profile(&self, id: ColumnId) -> &Profile {
        &self.profiles[id.index()]
    }

    pub fn selectivity(&self, predicate: &Expr) -> f64 {
        self.estimate(predicate, self.try_on_sample(predicate).as_ref().map(|hits| &hits.1))
    }

    /// The share of rows that pass each of the conjuncts, and the share that pass them all.
    pub fn conjunction(&self, conjuncts: &[&Expr]) -> (Vec<f64>, f64) {
        let tried = conjuncts.iter().map(|conjunct| self.try_on_sample(conjunct)).collect_vec();
        let each = (conjuncts.iter().zip(&tried))
            .map(|(conjunct, hits)| self.estimate(conjunct, hits.as_ref().map(|hits| &hits.1)))
            .collect_vec();
        let sample = tried.iter().flatten().map(|hits| hits.0).next();
        let (mut sampled, mut unsampled, mut together) = (Vec::new(), Vec::new(), None);
        for ((conjunct, share), hits) in conjuncts.iter().zip(&each).zip(tried) {
            match hits.filter(|hits| Some(hits.0) == sample) {
                Some((_, hits)) => {
                    together = Some(together.map_or(hits.clone(), |so_far| &so_far & &hits));
                    sampled.push((*conjunct, *share));
                }
                None => unsampled.push((*conjunct, *share)),
            }
        }
        let sampled = together.map_or(1.0, |hits| reconcile(&hits, || self.combine(&sampled)));
        let all = sampled * self.combine(&unsampled);
        let least = each.iter().copied().fold(1.0, f64::min);
        (each, all.min(least).max(LEAST_SHARE))
    }

    fn estimate(&self, predicate: &Expr, hits: Option<&BooleanBuffer>) -> f64 {
        let share = match hits {
            Some(hits) => reconcile(hits, || self.by_formula(predicate)),
            None => self.by_formula(predicate),
        };
        if share.is_nan() { formula::UNKNOWN } else { share.clamp(LEAST_SHARE, 1.0) }
    }

    /// Which rows of a sample pass, if the predicate reads only that sample's columns. It is no
    /// error for the predicate to fail there: those rows may be long gone.
    fn try_on_sample(&self, predicate: &Expr) -> Option<(SampleId, BooleanBuffer)> {
        let origins = predicate.column_refs().into_iter().map(|column| {
            let (sample, position) = self.profile(program::column_id(&column.name)?).origin?;
            Some((sample, &column.name, self.samples[sample.0].columns().get(position)?))
        });
        let origins: Vec<_> = origins.collect::<Option<_>>()?;
        let sample = origins.iter().map(|origin| origin.0).all_equal_value().ok()?;
        let fields = (origins.iter())
            .map(|(_, name, array)| Field::new(*name, array.data_type().clone(), true));
        let arrays = origins.iter().map(|(.., array)| Arc::clone(array)).collect();
        let rows =
            RecordBatch::try_new(Arc::new(Schema::new(fields.collect_vec())), arrays).ok()?;
        let passed = program::bind(predicate, rows.schema_ref()).ok()?.evaluate(&rows).ok()?;
        let passed = passed.into_array(rows.num_rows()).ok()?;
        let (values, nulls) = passed.as_boolean_opt()?.clone().into_parts();
        Some((sample, nulls.map_or(values.clone(), |nulls| &values & nulls.inner())))
    }
}

/// The sample's share if enough rows passed. Otherwise the formula's, moved into the range of
/// shares from which a sample would plausibly have drawn so few.
fn reconcile(hits: &BooleanBuffer, formula: impl FnOnce() -> f64) -> f64 {
    let (passed, rows) = (hits.count_set_bits(), hits.len() as f64);
    if passed >= TELLING_HITS || passed == hits.len() {
        return passed as f64 / rows;
    }
    // One hit says little, since the user may have asked for any one row.
    let (least, most) = (passed.saturating_sub(1) as f64, passed as f64 + 0.5);
    formula().max(least / rows).min(most / rows)
}
