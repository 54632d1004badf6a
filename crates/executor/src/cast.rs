//! Casts a file's values to their column's declared type, exactly as `CAST` would in a query.
//!
//! To be sure of that, the cast is planned as a query, once for each pair of types.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::{self, Expr, LogicalPlan, col, table_scan};
use datafusion::physical_expr::PhysicalExpr;
use parking_lot::Mutex;
use pivotwell_dialect::{UUID, optimize, raise, session_state};
use pivotwell_runtime::batch::{cast_strictly, change_deeply};
use pivotwell_visit::TreeNode;

use crate::file_types::widens;
use crate::program::bind;

type Planned = (SchemaRef, Arc<dyn PhysicalExpr>);

/// All are forgotten when there are more. Decimals alone make too many pairs to keep.
const MOST_PLANNED: usize = 1024;
static PLANNED: LazyLock<Mutex<HashMap<(DataType, DataType), Planned>>> =
    LazyLock::new(Mutex::default);

pub fn cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let from = values.data_type();
    // Some writers do not mark their text as text. A cast would spell its bytes in hexadecimal.
    let is_relabelling = from.is_binary() && (*from != UUID || to.is_binary());
    if widens(from, to) || is_relabelling {
        return Ok(cast_strictly(values, to)?);
    }
    // SQL has no such type, and casts to it as to `bigint`, which lacks half of its values.
    if *to == DataType::UInt64 {
        return Ok(cast_strictly(&cast(values, &DataType::Decimal128(20, 0))?, to)?);
    }
    let values = &change_deeply(values, &|part| match part.data_type() {
        // The zone that a writer has noted is no part of the value.
        DataType::Timestamp(unit, Some(_)) => {
            cast_strictly(&part, &DataType::Timestamp(*unit, Some("UTC".into())))
        }
        _ => Ok(part),
    })?;
    let from = values.data_type();
    let pair = (from.clone(), to.clone());
    let known = PLANNED.lock().get(&pair).cloned();
    let (schema, cast) = match known {
        Some(planned) => planned,
        None => {
            let (planned, mut all) = (plan(from, to)?, PLANNED.lock());
            if all.len() == MOST_PLANNED {
                all.clear();
            }
            all.entry(pair).or_insert(planned).clone()
        }
    };
    let cast = cast.evaluate(&RecordBatch::try_new(schema, vec![values.clone()])?)?;
    Ok(cast_strictly(&cast.into_array(values.len())?, to)?)
}

fn plan(from: &DataType, to: &DataType) -> Result<Planned> {
    let schema = Arc::new(Schema::new(vec![Field::new("value", from.clone(), true)]));
    let cast = logical_expr::cast(col("value"), to.clone()).alias("cast");
    let query = table_scan(Some("file"), &schema, None)?.project([cast])?.build()?;
    let cast = computed_by(&optimize(&session_state(), query).map_err(raise)?)?;
    Ok((schema.clone(), bind(&cast, &schema)?))
}

/// The only column of a plan, as one expression of the file's value.
fn computed_by(plan: &LogicalPlan) -> Result<Expr> {
    match plan {
        LogicalPlan::TableScan(_) => Ok(col("value")),
        LogicalPlan::Projection(node) => {
            let below = computed_by(&node.input)?;
            let inlined = node.expr[0].clone().unalias().transform_up(|part| match part {
                Expr::Column(_) => Ok(Transformed::yes(below.clone())),
                other => Ok(Transformed::no(other)),
            });
            Ok(inlined?.data)
        }
        other => internal_err!("a cast was planned as {other}"),
    }
}
