//! The types of a recursive query's columns.
//!
//! The step reads the types of the seed. Where it yields a wider number, the column widens and the
//! step is typed again. A column only ever widens, so this ends.
//!
//! Equal values can differ in their bytes, as `1` and `1.0` do in `jsonb`. So `UNION` carries a key
//! beside each such column, by which it tells whether a row is new.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, RecursiveQuery};
use pivotwell_visit::PlanWalks;

use super::implicit::Meeting;
use super::keys::{self, field_has_spellings};
use super::sets::{align_texts, conform, distinct, widen};
use super::text::trimmed;
use crate::algebra::{extend, narrow, take};
use crate::functions::{MOST_DIGITS, ORDER_KEY, digits_of, fitting_type, is_number, plain_numeric};

pub fn typed(
    node: RecursiveQuery,
    mut type_term: impl FnMut(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let types_of = |term: &LogicalPlan| -> Vec<DataType> {
        term.schema().fields().iter().map(|field| field.data_type().clone()).collect()
    };
    let mut seed = Arc::new(type_term(take(node.static_term))?);
    let written = take(node.recursive_term);
    let mut types = types_of(&seed);
    loop {
        let marks = seed.schema().fields().clone();
        let fields = marks.iter().zip(&types);
        let fields: Vec<_> =
            fields.map(|(it, own)| Field::clone(it).with_data_type(own.clone())).collect();
        let mut step = Arc::new(type_term(reading(written.clone(), &node.name, &fields, &[])?)?);
        align_texts(vec![&mut seed, &mut step], false)?;
        let marks_of = |fields: &Fields| {
            fields.iter().map(|it| crate::SqlType::marked_on(it)).collect::<Vec<_>>()
        };
        let both = types.iter().zip(types_of(&step));
        let wider = both.map(|(own, next)| holding(own, &next)).collect::<Result<Vec<_>>>()?;
        if wider != types || marks_of(&marks) != marks_of(seed.schema().fields()) {
            types = wider;
            continue;
        }
        let (mut seed, mut step) = (conform(take(seed), &types)?, conform(take(step), &types)?);
        let shown = seed.schema().clone();
        if node.is_distinct && shown.fields().iter().any(|it| field_has_spellings(it)) {
            seed = with_keys(seed)?;
            let keys = &seed.schema().fields()[types.len()..];
            step = with_keys(reading(step, &node.name, &fields, keys)?)?;
        }
        let query = RecursiveQuery::try_new(node.name, seed.into(), step.into(), node.is_distinct)?;
        return narrow(LogicalPlan::RecursiveQuery(query), &shown);
    }
}

/// One row of those that are equal, with the keys of its columns that need one.
fn with_keys(term: LogicalPlan) -> Result<LogicalPlan> {
    let rows = keys::plan(distinct(term)?)?;
    let schema = rows.schema().clone();
    let spelled = schema.iter().enumerate().filter(|(_, it)| field_has_spellings(it.1));
    let key = |value| ORDER_KEY.call(vec![trimmed(value, &schema)]);
    let keys = spelled.map(|(at, it)| key(it.into()).alias(format!("__key_of{at}")));
    extend(rows, keys.collect())
}

/// A decimal that grows in one round would grow in each, so it gets all the room at once. Values of several
/// scales each keep their own.
fn holding(own: &DataType, next: &DataType) -> Result<DataType> {
    let scale = |of: &DataType| digits_of(of).map(|(_, scale)| scale);
    Ok(match (own, widen(own.clone(), next, "recursive query")?) {
        (_, common)
            if common.is_decimal()
                && (common != *own || scale(own) != scale(next))
                && !own.is_null()
                && !next.is_null() =>
        {
            match scale(own).filter(|_| scale(own) == scale(next)) {
                Some(same) => fitting_type(MOST_DIGITS, same),
                None => plain_numeric(),
            }
        }
        // The step's values would be cut down to the seed's type.
        (DataType::Date32, DataType::Timestamp(..))
        | (DataType::Timestamp(_, None), DataType::Timestamp(_, Some(_))) => {
            return Err(Meeting::Choice("recursive query").mismatch(own, next));
        }
        (_, common) if own.is_null() || is_number(&common) => common,
        (DataType::List(item), common) if is_number(item.data_type()) => common,
        _ => own.clone(),
    })
}

/// `step`, with the last round of the query called `name` having these types and marks, and then the `keys`.
fn reading(step: LogicalPlan, name: &str, own: &[Field], keys: &[FieldRef]) -> Result<LogicalPlan> {
    let retyped = step.transform_up_with_subqueries_dyn(&mut |node| {
        let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
        let provider = source_as_provider(&scan.source).ok();
        let rounds = provider.as_ref().and_then(|it| it.downcast_ref::<CteWorkTable>());
        let Some(schema) = rounds.filter(|it| it.name() == name).map(CteWorkTable::schema) else {
            return Ok(Transformed::no(node));
        };
        let fields = schema.fields().iter().zip(own);
        let fields =
            fields.map(|(field, own)| own.clone().with_name(field.name()).with_nullable(true));
        let fields = fields.map(Arc::new).chain(keys.iter().cloned());
        let rounds = CteWorkTable::new(name, Arc::new(Schema::new(fields.collect::<Vec<_>>())));
        let read = (!keys.is_empty()).then(|| (0..own.len()).collect());
        let source = provider_as_source(Arc::new(rounds));
        LogicalPlanBuilder::scan(scan.table_name.clone(), source, read)?
            .build()
            .map(Transformed::yes)
    });
    Ok(retyped?.data)
}
