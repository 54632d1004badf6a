//! Carries the totals of a partition's earlier ranges into the running results of a later one.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, Scalar};
use arrow::compute::kernels::zip::zip;
use arrow::compute::kernels::{cmp, numeric};
use arrow::compute::{CastOptions, cast_with_options, concat, is_null};
use arrow::datatypes::{Decimal128Type, Schema};
use arrow::error::ArrowError;
use datafusion::common::Result;
use pivotwell_protocol::{Carry, ColumnId};

use crate::compile::window::Boundaries;
use crate::compile::{column, position};

#[derive(Clone)]
pub(super) struct Totals {
    partitions: Boundaries,
    totals: Vec<Total>,
}

#[derive(Clone)]
struct Total {
    column: usize,
    carry: Carry,
    /// One value that is not NULL, of the partition of the last row that was seen.
    value: Option<ArrayRef>,
}

impl Totals {
    pub fn new(
        partition: &[ColumnId],
        running: &[(ColumnId, Carry)],
        rows: &Schema,
    ) -> Result<Self> {
        let partition = partition.iter().map(|&id| column(rows, id));
        let totals = running
            .iter()
            .map(|&(id, carry)| Ok(Total { column: position(rows, id)?, carry, value: None }));
        Ok(Self {
            partitions: Boundaries::new(partition.collect::<Result<_>>()?),
            totals: totals.collect::<Result<_>>()?,
        })
    }

    /// Among the edges, only the last row of each range has results.
    pub fn add_edges(&mut self, edges: &RecordBatch) -> Result<()> {
        let last_partition = self.partitions.next(edges)?.pop();
        for Total { column, carry, value } in &mut self.totals {
            value.take_if(|_| last_partition.is_some());
            let results = edges.column(*column);
            for row in
                (last_partition.unwrap_or(0)..results.len()).filter(|&it| results.is_valid(it))
            {
                let own = results.slice(row, 1);
                *value = Some(match value {
                    Some(earlier) => combine(*carry, earlier, &own)?,
                    None => own,
                });
            }
        }
        Ok(())
    }

    /// The columns of `rows`, with the totals in the results of those that go on with their partition.
    pub fn carry_into(&mut self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let mut columns = rows.columns().to_vec();
        if self.totals.iter().all(|total| total.value.is_none()) {
            return Ok(columns);
        }
        let next_partition = self.partitions.next(rows)?.first().copied();
        let count = next_partition.unwrap_or(rows.num_rows());
        for Total { column, carry, value } in &mut self.totals {
            let (Some(total), results) = (&value, &mut columns[*column]) else { continue };
            let carried = combine(*carry, total, &results.slice(0, count))?;
            *results = concat(&[&carried, &results.slice(count, rows.num_rows() - count)])?;
            value.take_if(|_| next_partition.is_some());
        }
        Ok(columns)
    }
}

fn combine(carry: Carry, total: &ArrayRef, results: &ArrayRef) -> Result<ArrayRef> {
    let total = Scalar::new(total.clone());
    // A comparison with NULL picks the total.
    Ok(match carry {
        Carry::Least => zip(&cmp::lt(results, &total)?, results, &total)?,
        Carry::Greatest => zip(&cmp::gt(results, &total)?, results, &total)?,
        Carry::Sum => zip(&is_null(results)?, &total, &add(results, &total)?)?,
    })
}

fn add(results: &ArrayRef, total: &Scalar<ArrayRef>) -> Result<ArrayRef, ArrowError> {
    let exactly = CastOptions { safe: false, ..CastOptions::default() };
    let sums = cast_with_options(&numeric::add(results, total)?, results.data_type(), &exactly)?;
    if let Some(decimals) = sums.as_primitive_opt::<Decimal128Type>() {
        let fit = decimals.validate_decimal_precision(decimals.precision());
        fit.map_err(|_| ArrowError::ArithmeticOverflow("a running sum is too large".into()))?;
    }
    Ok(sums)
}
