//! Binds the calls that the planner has divided between an aggregate below a join and one above it.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{Result, internal_err};
use datafusion::functions::core::get_field;
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use itertools::Itertools;
use pivotwell_dialect::{keeping_states, weighted};
use pivotwell_protocol::{Aggregate, AggregateCall, ColumnId, Weighting};
use pivotwell_runtime::exec::Exec;

use super::{Call, with_outputs};
use crate::compile::project::ProjectExec;
use crate::compile::{Plan, column, rename};
use crate::program::{Program, column_id};

type Filter = Option<Arc<dyn PhysicalExpr>>;

/// The call over the rows of a partial aggregate's `input`, and its filter.
pub(super) fn over_rows(
    program: &Program,
    call: &AggregateCall,
    input: &SchemaRef,
) -> Result<(Call, Filter)> {
    let Weighting { weights, reads_states, factor, .. } = &call.weighting;
    let columns = |ids: &[ColumnId]| ids.iter().map(|&id| column(input, id)).try_collect();
    let (bound, filter) = if *reads_states {
        // Its arguments and its filter were evaluated below the join, and their columns end there.
        let read = program.expr(call.call)?.column_refs().into_iter();
        let read =
            program.schema(&read.filter_map(|it| column_id(&it.name)).sorted().collect_vec())?;
        let own = (program.aggregate(call.call, &read)?.aggregate, &read);
        let mut states: Vec<_> = columns(&call.states)?;
        states.extend(factor.map(|it| program.scalar(it, input)).transpose()?);
        (weighted(own, Some(states), columns(weights)?, input)?, None)
    } else {
        let own = program.aggregate(call.call, input)?;
        match weights.is_empty() {
            true => (own.aggregate, own.filter),
            false => {
                (weighted((own.aggregate, input), None, columns(weights)?, input)?, own.filter)
            }
        }
    };
    Ok((finished(call, bound, input)?, filter))
}

/// `bound`, with the result that a final aggregate has for `call`.
pub(super) fn finished(call: &AggregateCall, bound: Call, input: &SchemaRef) -> Result<Call> {
    if call.weighting.keeps_states { keeping_states(bound, input) } else { Ok(bound) }
}

/// The `groups` of a final aggregate under their ids. States that are kept come in a struct for each call.
pub(super) fn results(program: &Program, aggregate: &Aggregate, groups: Plan) -> Result<Plan> {
    if !aggregate.calls.iter().any(|call| call.weighting.keeps_states) {
        return rename(program, groups, &with_outputs(aggregate));
    }
    let (schema, options) = (groups.schema(), Arc::new(ConfigOptions::new()));
    let mut values: Vec<Arc<dyn PhysicalExpr>> = Vec::new();
    for (at, field) in schema.fields().iter().enumerate() {
        let own: Arc<dyn PhysicalExpr> = Arc::new(Column::new(field.name(), at));
        let call = at.checked_sub(aggregate.group().len()).map(|call| &aggregate.calls[call]);
        if !call.is_some_and(|call| call.weighting.keeps_states) {
            values.push(own);
            continue;
        }
        let DataType::Struct(states) = field.data_type() else {
            return internal_err!("{field} has no states");
        };
        for state in states {
            let arguments = vec![own.clone(), lit(state.name().as_str())];
            let state =
                ScalarFunctionExpr::try_new(get_field(), arguments, &schema, options.clone());
            values.push(Arc::new(state?));
        }
    }
    Ok(ProjectExec::try_new(groups, values, program.schema(&with_outputs(aggregate))?)?.into_plan())
}
