//! Variance, covariance, correlation and regression, from exact sums of values and products.
//!
//! The textbook formulas cancel catastrophically in floats, and not at all in exact numbers.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::{Result, internal_err};

use super::Kind;
use super::accumulate::{Call, Total};
use super::exact::{Exact, Fraction, Term, read_count, write_count};
use super::floats::written;
use crate::functions::{Computed, Number, lost_float, plain_numerics, to_number};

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

    /// `None` if there are too few rows.
    pub fn freedom(self, count: u64) -> Option<u64> {
        use Statistic::*;
        let is_of_sample = matches!(self, SampleVariance | SampleDeviation | SampleCovariance);
        count.checked_sub(is_of_sample.into()).filter(|freedom| *freedom > 0)
    }

    /// The variance or the deviation of exact numbers. PostgreSQL rounds the variance as any quotient, and
    /// takes the root of that, to as many decimals.
    pub fn of_numbers(self, count: u64, sum: Number, squares: Number) -> Computed<Option<Number>> {
        let Some(freedom) = self.freedom(count) else { return Ok(None) };
        let above = squares.times(&Number::whole(count)).minus(sum.clone().times(&sum));
        if above.is_zero() || above.is_negative() {
            return Ok(Some(Number::default()));
        }
        let variance = above.over(&Number::whole(u128::from(count) * u128::from(freedom)))?;
        let (is_root, scale) =
            (matches!(self, Self::Deviation | Self::SampleDeviation), variance.scale);
        Ok(Some(if is_root { variance.root_at(scale) } else { variance }))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Moments {
    count: u64,
    /// For y and for x, how many values were infinite upwards, and downwards. NaN counts as both.
    infinite: [[u64; 2]; 2],
    /// Of y, y², x, x² and xy.
    sums: [Exact; 5],
}

impl Moments {
    /// Of exact numbers, whose digits were summed.
    fn spread(&self, statistic: Statistic, input: &DataType) -> Computed<Option<Number>> {
        let [sum, squares] =
            [0, 1].map(|at| Number::stored(self.sums[at].value().integer(), input));
        // The digits of a square have twice the scale.
        let squares = squares.times(&Number::stored(1.into(), input));
        statistic.of_numbers(self.count, sum, squares)
    }

    fn result(&self, statistic: Statistic) -> Option<f64> {
        use Statistic::*;
        let freedom = statistic.freedom(self.count)?;
        let [odd_y, odd_x] = self.infinite.map(|counts| match counts.map(|count| count > 0) {
            [false, false] => None,
            [true, false] => Some(f64::INFINITY),
            [false, true] => Some(f64::NEG_INFINITY),
            [true, true] => Some(f64::NAN),
        });
        let n = Fraction::whole(self.count);
        let [y, yy, x, xx, xy] = self.sums.each_ref().map(Exact::value);
        // Each is n times the sum of the products of the deviations from the means.
        let centered =
            |products: &Fraction, one: &Fraction, other| n.times(products).minus(&one.times(other));
        let (syy, sxx, sxy) = (centered(&yy, &y, &y), centered(&xx, &x, &x), centered(&xy, &x, &y));
        let per_row = |sum: Fraction| sum.over(&n.times(&Fraction::whole(freedom)));
        let determination = || sxy.times(&sxy).over(&sxx.times(&syy));
        Some(match statistic {
            Correlation | Slope | Intercept | Determination if odd_x.is_none() && sxx.is_zero() => {
                return None;
            }
            Correlation if odd_y.is_none() && syy.is_zero() => return None,
            Determination if odd_y.is_none() && syy.is_zero() => 1.0,
            MeanOfX => odd_x.unwrap_or_else(|| x.over(&n)),
            MeanOfY => odd_y.unwrap_or_else(|| y.over(&n)),
            SquaresOfX => odd_x.map_or_else(|| sxx.over(&n), |_| f64::NAN),
            SquaresOfY => odd_y.map_or_else(|| syy.over(&n), |_| f64::NAN),
            _ if odd_x.is_some() || odd_y.is_some() => f64::NAN,
            Variance | SampleVariance => per_row(syy),
            Deviation | SampleDeviation => per_row(syy).sqrt(),
            Covariance | SampleCovariance => per_row(sxy),
            Correlation => determination().sqrt() * if sxy.is_negative() { -1.0 } else { 1.0 },
            Determination => determination(),
            Slope => sxy.over(&sxx),
            Intercept => y.times(&xx).minus(&x.times(&xy)).over(&sxx),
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
        let step = if RETRACT { u64::MAX } else { 1 };
        let mut allocated = 0;
        let (integers, decimals) = (
            values[0].as_primitive_opt::<Int64Type>(),
            values[0].as_primitive_opt::<Decimal128Type>(),
        );
        if integers.is_some() || decimals.is_some() {
            for (row, group) in rows {
                let whole = integers.map(|integers| integers.value(row).into());
                let mantissa = whole.or_else(|| Some(decimals?.value(row))).unwrap_or_default();
                let total = &mut totals[group];
                total.count = total.count.wrapping_add(step);
                allocated += total.sums[0].add(Term { mantissa, exponent: 0 }.negated_if(RETRACT));
                Term::square(mantissa, |term| {
                    allocated += total.sums[1].add(term.negated_if(RETRACT))
                });
            }
            return Ok(allocated);
        }
        let ys = values[0].as_primitive::<Float64Type>();
        let xs = values.get(1).map(|xs| xs.as_primitive::<Float64Type>());
        for (row, group) in rows {
            let total = &mut totals[group];
            total.count = total.count.wrapping_add(step);
            let mut finite = |at: usize, value: f64| {
                Term::of(value).unwrap_or_else(|| {
                    for (count, opposite) in
                        total.infinite[at].iter_mut().zip([f64::NEG_INFINITY, f64::INFINITY])
                    {
                        *count = count.wrapping_add(step * u64::from(value != opposite));
                    }
                    Term { mantissa: 0, exponent: 0 }
                })
            };
            let (y, x) = (finite(0, ys.value(row)), finite(1, xs.map_or(0.0, |xs| xs.value(row))));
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
            for count in total.infinite.as_flattened_mut() {
                *count += read_count(state)?;
            }
            for sum in &mut total.sums {
                allocated += sum.add_written(state)?;
            }
        }
        Ok(allocated)
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        written(totals, |total, out| {
            write_count(total.count, out);
            total.infinite.as_flattened().iter().for_each(|count| write_count(*count, out));
            total.sums.iter().for_each(|sum| sum.write(out));
        })
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        let Kind::Of(statistic) = call.kind else {
            return internal_err!("{:?} has no moments", call.kind);
        };
        if call.output != DataType::Float64 {
            let spreads = totals.iter().map(|total| Ok(total.spread(statistic, &call.input)?));
            return to_number(&plain_numerics(spreads)?, &call.output);
        }
        // An infinite value makes a mean infinite, and any other statistic NaN.
        let is_mean = matches!(statistic, Statistic::MeanOfX | Statistic::MeanOfY);
        let result = |total: &Self| match total.result(statistic) {
            Some(huge) if huge.is_infinite() && !is_mean => Err(lost_float(huge)),
            result => Ok(result),
        };
        Ok(Arc::new(totals.iter().map(result).collect::<Result<Float64Array>>()?))
    }

    fn allocated_bytes(&self) -> usize {
        self.sums.iter().map(Exact::allocated_bytes).sum()
    }
}
