//! Variance, covariance, correlation and regression, from exact sums of values and products.
//!
//! The textbook formulas cancel catastrophically in floats, and not at all in exact numbers.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, internal_err};

use super::Kind;
use super::accumulate::{Call, Total};
use super::exact::{Exact, Fraction, Term, read_count, write_count};
use super::floats::written;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Statistic {
    Variance,
    SampleVariance,
    Deviation,
    SampleDeviation,
    Covariance,
    SampleCovariance,
    Correlation,
    Slope,
    Intercept,
    Determination,
    MeanOfX,
    MeanOfY,
    SquaresOfX,
    SquaresOfY,
    Products,
}

impl Statistic {
    /// The first is y, and the second x.
    pub fn arguments(self) -> usize {
        use Statistic::*;
        if matches!(self, Variance | SampleVariance | Deviation | SampleDeviation) { 1 } else { 2 }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Moments {
    count: u64,
    /// The rows with an infinity or NaN, which make the result NaN.
    not_finite: u64,
    /// Of y, y², x, x² and xy.
    sums: [Exact; 5],
}

impl Moments {
    fn result(&self, statistic: Statistic) -> Option<f64> {
        use Statistic::*;
        let is_of_sample = matches!(statistic, SampleVariance | SampleDeviation | SampleCovariance);
        let freedom = self.count.checked_sub(is_of_sample.into()).filter(|freedom| *freedom > 0)?;
        if self.not_finite > 0 {
            return Some(f64::NAN);
        }
        let n = Fraction::whole(self.count);
        let [y, yy, x, xx, xy] = self.sums.each_ref().map(Exact::value);
        // Each is n times the sum of the products of the deviations from the means.
        let centered =
            |products: &Fraction, one: &Fraction, other| n.times(products).minus(&one.times(other));
        let (syy, sxx, sxy) = (centered(&yy, &y, &y), centered(&xx, &x, &x), centered(&xy, &x, &y));
        let per_row = |sum: Fraction| sum.over(&n.times(&Fraction::whole(freedom)));
        let determination = || sxy.times(&sxy).over(&sxx.times(&syy));
        Some(match statistic {
            Variance | SampleVariance => per_row(syy),
            Deviation | SampleDeviation => per_row(syy).sqrt(),
            Covariance | SampleCovariance => per_row(sxy),
            Correlation | Slope | Intercept | Determination if sxx.is_zero() => return None,
            Correlation if syy.is_zero() => return None,
            Correlation => determination().sqrt() * if sxy.is_negative() { -1.0 } else { 1.0 },
            Determination if syy.is_zero() => 1.0,
            Determination => determination(),
            Slope => sxy.over(&sxx),
            Intercept => y.times(&xx).minus(&x.times(&xy)).over(&sxx),
            MeanOfX => x.over(&n),
            MeanOfY => y.over(&n),
            SquaresOfX => sxx.over(&n),
            SquaresOfY => syy.over(&n),
            Products => sxy.over(&n),
        })
    }
}

impl Total for Moments {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::LargeBinary]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let ys = values[0].as_primitive::<Float64Type>();
        let xs = values.get(1).map(|xs| xs.as_primitive::<Float64Type>());
        let step = if RETRACT { u64::MAX } else { 1 };
        let mut allocated = 0;
        for (row, group) in rows {
            let total = &mut totals[group];
            total.count = total.count.wrapping_add(step);
            let Some((y, x)) =
                Term::of(ys.value(row)).zip(Term::of(xs.map_or(0.0, |xs| xs.value(row))))
            else {
                total.not_finite = total.not_finite.wrapping_add(step);
                continue;
            };
            let terms = [y, y.times(y), x, x.times(x), x.times(y)];
            for (sum, term) in
                total.sums.iter_mut().zip(terms).take(if xs.is_some() { 5 } else { 2 })
            {
                allocated += sum.add(term.negated_if(RETRACT));
            }
        }
        Ok(allocated)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let states = states[0].as_binary::<i64>();
        let mut allocated = 0;
        for (row, group) in rows {
            let (total, state) = (&mut totals[group], &mut states.value(row));
            total.count += read_count(state)?;
            total.not_finite += read_count(state)?;
            for sum in &mut total.sums {
                allocated += sum.add_written(state)?;
            }
        }
        Ok(allocated)
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        written(totals, |total, out| {
            write_count(total.count, out);
            write_count(total.not_finite, out);
            total.sums.iter().for_each(|sum| sum.write(out));
        })
    }

    fn finish(totals: &[Self], call: &Call) -> Result<ArrayRef> {
        let Kind::Of(statistic) = call.kind else {
            return internal_err!("{:?} has no moments", call.kind);
        };
        Ok(Arc::new(totals.iter().map(|total| total.result(statistic)).collect::<Float64Array>()))
    }

    fn allocated_bytes(&self) -> usize {
        self.sums.iter().map(Exact::allocated_bytes).sum()
    }
}
