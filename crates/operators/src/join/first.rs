//! A left join in which each probe row keeps only its first match in some order, as `ASOF JOIN` does.
//!
//! Rows that tie in that order are told apart by all their columns. So the choice does not depend on
//! the order in which rows arrive, and a recomputed slice yields the same rows.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, make_comparator};
use arrow::compute::{SortOptions, interleave};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::pace::Pace;

use super::candidates::Pairs;
use super::output::{Projection, Sources};
use super::search::{evaluate_all, sort_codes, sort_paced};
use super::{JoinTable, NO_ROW};

/// Each build row's place among those of its group.
pub async fn ranks(
    order: &[PhysicalSortExpr],
    table: &JoinTable,
    rows: &RecordBatch,
    pace: &mut Pace,
) -> Result<Vec<u32>> {
    let mut values = Vec::new();
    for key in order {
        values.push(evaluate_all(&key.expr, rows, pace).await?);
    }
    let codes = order.first().and_then(|key| sort_codes(&values[0], key.options));
    let code = |row: u32| codes.as_ref().map_or(0, |codes| codes[row as usize]);
    values.extend_from_slice(rows.columns());
    let compare = comparator(order, &values, &values)?;
    let by_all = |a: &(u64, u32), b: &(u64, u32)| {
        a.0.cmp(&b.0).then_with(|| compare(a.1 as usize, b.1 as usize))
    };
    let (mut ranks, mut coded) = (vec![0; table.len()], Vec::new());
    for group in 0..table.len() as u32 {
        let members = table.members(&group);
        if members.len() > 1 {
            coded.clear();
            coded.reserve_exact(members.len());
            coded.extend(members.iter().map(|&row| (code(row), row)));
            sort_paced(&mut coded, by_all, pace).await;
            coded.iter().zip(0..).for_each(|(&(_, row), rank)| ranks[row as usize] = rank);
        }
    }
    Ok(ranks)
}

/// Compares rows that are given as their sort keys, followed by all their columns.
fn comparator(
    order: &[PhysicalSortExpr],
    left: &[ArrayRef],
    right: &[ArrayRef],
) -> Result<impl Fn(usize, usize) -> Ordering + use<>> {
    let options =
        order.iter().map(|key| key.options).chain(std::iter::repeat(SortOptions::default()));
    let columns = left.iter().zip(right).zip(options).filter(|it| !it.0.0.data_type().is_null());
    let each = columns.map(|((left, right), options)| Ok(make_comparator(left, right, options)?));
    let each = each.collect::<Result<Vec<_>>>()?;
    Ok(move |left, right| {
        let mut orders = each.iter().map(|compare| compare(left, right));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    })
}

/// Lets a probe row take its best match so far from one chunk of a spilled build side to the next.
pub struct Carrier {
    /// All columns of the probe side, then all of the build side.
    pair: Projection,
    build: SchemaRef,
    /// Those of `pair`, and whether the row has matched.
    pub schema: SchemaRef,
}

impl Carrier {
    pub fn new(pair: Projection, build: SchemaRef) -> Self {
        let matched = Arc::new(Field::new("matched", DataType::Boolean, false));
        let fields: Vec<_> = pair.schema.fields().iter().cloned().chain([matched]).collect();
        Self { pair, build, schema: Arc::new(Schema::new(fields)) }
    }

    /// Consecutive probe rows, each with the better of its partner in `pairs` and the one that it carries.
    pub fn carry(
        &self,
        order: &[PhysicalSortExpr],
        sources: Sources,
        pairs: &Pairs,
    ) -> Result<RecordBatch> {
        let (count, mut columns) =
            (pairs.len(), self.pair.gather(sources, pairs)?.columns().to_vec());
        let mut matched: Vec<_> = pairs.build.iter().map(|&row| row != NO_ROW).collect();
        let partner = columns.len() - self.build.fields().len()..columns.len();
        if let Some(probe) = sources.probe.filter(|probe| probe.num_columns() > partner.end) {
            let earlier = probe.slice(pairs.probe[0] as usize, count);
            let with_keys = |columns: &[ArrayRef]| {
                let rows = batch_of(self.build.clone(), columns[partner.clone()].to_vec(), count)?;
                let keys = order.iter().map(|key| key.expr.evaluate(&rows)?.into_array(count));
                keys.chain(rows.columns().iter().cloned().map(Ok)).collect::<Result<Vec<_>>>()
            };
            let compare = comparator(order, &with_keys(earlier.columns())?, &with_keys(&columns)?)?;
            let mut choices: Vec<_> = (0..count).map(|row| (0, row)).collect();
            for row in earlier.column(partner.end).as_boolean().values().set_indices() {
                choices[row].0 = usize::from(!matched[row] || compare(row, row).is_le());
                matched[row] = true;
            }
            for at in partner {
                columns[at] = interleave(&[&columns[at], earlier.column(at)], &choices)?;
            }
        }
        columns.push(Arc::new(BooleanArray::from(matched)));
        Ok(batch_of(self.schema.clone(), columns, count)?)
    }
}

/// The columns of `output`, from rows that have met the last chunk.
pub fn deliver(carried: &RecordBatch, output: &SchemaRef) -> Result<RecordBatch> {
    let column = |name| Ok(carried.column(carried.schema_ref().index_of(name)?).clone());
    let columns = output.fields().iter().map(|field| column(field.name()));
    Ok(batch_of(output.clone(), columns.collect::<Result<_>>()?, carried.num_rows())?)
}
