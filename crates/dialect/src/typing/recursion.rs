//! The types of a recursive query's columns.
//!
//! The step reads the types of the seed. Where it yields a wider number, the column widens and the
//! step is typed again. A column only ever widens, so this ends.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, RecursiveQuery};

use super::implicit::Meeting;
use super::sets::{conform, widen};
use crate::algebra::take;
use crate::functions::{MOST_DIGITS, QUOTIENT_SCALE};

pub fn typed(
    node: RecursiveQuery,
    mut type_term: impl FnMut(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let types_of = |term: &LogicalPlan| -> Vec<DataType> {
        term.schema().fields().iter().map(|field| field.data_type().clone()).collect()
    };
    let seed = type_term(take(node.static_term))?;
    let written = take(node.recursive_term);
    let mut types = types_of(&seed);
    loop {
        let step = type_term(reading(written.clone(), &node.name, &types)?)?;
        let both = types.iter().zip(types_of(&step));
        let wider = both.map(|(own, next)| holding(own, &next)).collect::<Result<Vec<_>>>()?;
        if wider == types {
            let (seed, step) = (conform(seed, &types)?.into(), conform(step, &types)?.into());
            let query = RecursiveQuery::try_new(node.name, seed, step, node.is_distinct)?;
            return Ok(LogicalPlan::RecursiveQuery(query));
        }
        types = wider;
    }
}

/// A decimal that grows in one round would grow in each, so it gets all the room at once.
fn holding(own: &DataType, next: &DataType) -> Result<DataType> {
    Ok(match (own, widen(own.clone(), next, "recursive query")?) {
        (_, DataType::Decimal128(precision, scale))
            if *own != DataType::Decimal128(precision, scale) =>
        {
            let had = if let DataType::Decimal128(_, had) = *own { had } else { 0 };
            let scale = if scale == had { had } else { had.max(QUOTIENT_SCALE) };
            DataType::Decimal128(MOST_DIGITS as u8, scale)
        }
        // The step's values would be cut down to the seed's type.
        (DataType::Date32, DataType::Timestamp(..))
        | (DataType::Timestamp(_, None), DataType::Timestamp(_, Some(_))) => {
            return Err(Meeting::Choice("recursive query").mismatch(own, next));
        }
        (_, common) if own.is_null() || common.is_numeric() => common,
        (DataType::List(item), common) if item.data_type().is_numeric() => common,
        _ => own.clone(),
    })
}

/// `step`, with the last round of the query called `name` having these types.
fn reading(step: LogicalPlan, name: &str, types: &[DataType]) -> Result<LogicalPlan> {
    let retyped = step.transform_up_with_subqueries(|node| {
        let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
        let provider = source_as_provider(&scan.source).ok();
        let rounds = provider.as_ref().and_then(|it| it.downcast_ref::<CteWorkTable>());
        let Some(schema) = rounds.filter(|it| it.name() == name).map(CteWorkTable::schema) else {
            return Ok(Transformed::no(node));
        };
        let fields = schema.fields().iter().zip(types);
        let fields = fields.map(|(field, own)| Field::new(field.name(), own.clone(), true));
        let rounds = CteWorkTable::new(name, Arc::new(Schema::new(fields.collect::<Vec<_>>())));
        let source = provider_as_source(Arc::new(rounds));
        LogicalPlanBuilder::scan(scan.table_name.clone(), source, None)?
            .build()
            .map(Transformed::yes)
    });
    Ok(retyped?.data)
}
