//! The sum and the average of intervals, whose months, days and time are added apart.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, IntervalMonthDayNanoArray,
};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
};
use datafusion::common::Result;
use pivotwell_calendar::{DAY, Interval};

use super::Kind;
use super::accumulate::{Call, Total};
use crate::error::raise;
use crate::functions::time::interval_of;

const PART: DataType = DataType::Decimal128(38, 0);

/// Months, days, microseconds, and the count.
#[derive(Clone, Debug, Default)]
pub struct IntervalSum([i128; 4]);

impl IntervalSum {
    fn result(&self, kind: Kind) -> pivotwell_protocol::Result<IntervalMonthDayNano> {
        let [months, days, micros, count] = self.0;
        let result = match (kind, Interval::new(months, days, micros)) {
            (Kind::Average, Ok(sum)) => sum.divided_by(count as f64)?,
            // PostgreSQL would fail, where the average of a great many rows is still in range.
            (Kind::Average, Err(_)) => {
                let days = 30 * (months % count) + days;
                let micros = days % count * i128::from(DAY) + micros;
                Interval::new(
                    months / count,
                    days / count,
                    (micros + micros.signum() * count / 2) / count,
                )?
            }
            (_, sum) => sum?,
        };
        result.to_arrow().map(|(months, days, rest)| IntervalMonthDayNano::new(months, days, rest))
    }
}

impl Total for IntervalSum {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![PART; 4]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let values = values[0].as_primitive::<IntervalMonthDayNanoType>().values();
        for (row, group) in rows {
            let Interval { months, days, micros } = interval_of(values[row]);
            let parts: [i128; 4] = [months.into(), days.into(), micros.into(), 1];
            for (total, part) in totals[group].0.iter_mut().zip(parts) {
                *total += if RETRACT { -part } else { part };
            }
        }
        Ok(0)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let parts = [0, 1, 2, 3].map(|at| states[at].as_primitive::<Decimal128Type>());
        for (row, group) in rows.filter(|&(row, _)| parts[0].is_valid(row)) {
            for (total, part) in totals[group].0.iter_mut().zip(parts) {
                *total += part.value(row);
            }
        }
        Ok(0)
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        let part = |at: usize| Decimal128Array::from_iter_values(totals.iter().map(|it| it.0[at]));
        (0..4).map(|at| Arc::new(part(at).with_data_type(PART)) as ArrayRef).collect()
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        let results =
            totals.iter().map(|it| (it.0[3] > 0).then(|| it.result(call.kind)).transpose());
        Ok(Arc::new(results.collect::<Result<IntervalMonthDayNanoArray, _>>().map_err(raise)?))
    }

    fn allocated_bytes(&self) -> usize {
        0
    }
}
