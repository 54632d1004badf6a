//! Aggregates, grouping sets and `DISTINCT`.

use datafusion::common::Result;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{self as logical, Expr, GroupingSet, LogicalPlan};
use itertools::Itertools;
use pivotwell_dialect::Narrower;
use pivotwell_dialect::effects::is_unordered_list;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{Aggregate, AggregateCall, ColumnId, GroupingSets, Value};

use super::weights::call_traits;
use super::{Lowering, Node};
use crate::selectivity::Profile;

const BOUNDED: [&str; 7] = ["count", "sum", "avg", "avg_numeric", "min", "max", "approx_distinct"];

impl Lowering {
    pub(super) fn aggregate(&mut self, plan: &logical::Aggregate) -> Result<Node> {
        let (input, schema) = (self.lower(&plan.input)?, plan.input.schema());
        let group = grouping_set_to_exprlist(&plan.group_expr)?;
        let (mut keys, mut computed) = (Vec::new(), Vec::new());
        for (key, field) in group.iter().zip(plan.schema.fields()) {
            let key = input.resolve(key, schema)?;
            keys.push(self.definitions.compute(key, Some(field.data_type()), &mut computed)?);
        }
        let sets = match &plan.group_expr[..] {
            [Expr::GroupingSet(sets)] => {
                self.tell_apart(&mut keys, &mut computed)?;
                Some(self.grouping_sets(plan, nulled(sets, &group), &keys)?)
            }
            _ => None,
        };
        let mut columns = sets.as_ref().map_or(&keys, |sets| &sets.outputs).clone();
        let mut calls = Vec::new();
        for call in &plan.aggr_expr {
            let call = self.call(&input.resolve(call, schema)?)?;
            columns.push(call.output);
            calls.push(call);
        }
        let aggregate = Aggregate { keys: keys.into_iter().unique().collect(), sets, calls };
        let relation = Relation::Aggregate { input: Box::new(input.with(computed)), aggregate };
        Ok(Node { relation, columns })
    }

    pub(super) fn distinct(&mut self, input: &LogicalPlan) -> Result<Node> {
        let Node { relation, columns } = self.lower(input)?;
        let keys = columns.iter().copied().unique().collect();
        let aggregate = Aggregate { keys, sets: None, calls: Vec::new() };
        Ok(Node { relation: Relation::Aggregate { input: Box::new(relation), aggregate }, columns })
    }

    /// Two names for one column are two keys when a set can have one without the other.
    fn tell_apart(
        &mut self,
        keys: &mut [ColumnId],
        computed: &mut Vec<(ColumnId, Value)>,
    ) -> Result<()> {
        for at in 0..keys.len() {
            if keys[..at].contains(&keys[at]) {
                let copy = self.definitions.copy_of(keys[at])?;
                computed.push((copy, Value::Column(keys[at])));
                keys[at] = copy;
            }
        }
        Ok(())
    }

    fn grouping_sets(
        &mut self,
        plan: &logical::Aggregate,
        nulled: Vec<Vec<bool>>,
        keys: &[ColumnId],
    ) -> Result<GroupingSets> {
        let mut outputs: Vec<_> =
            keys.iter().map(|&key| self.definitions.copy_of(key)).try_collect()?;
        let id_type = plan.schema.field(keys.len()).data_type();
        let profile = Profile::of_type(id_type).at_most(nulled.len() as f64);
        outputs.push(self.definitions.column("grouping_id", id_type, profile)?);
        Ok(GroupingSets { nulled, outputs })
    }

    pub(super) fn call(&mut self, expr: &Expr) -> Result<AggregateCall> {
        let definitions = &mut self.definitions;
        let (call, input) = definitions.expr(expr)?;
        let physical = definitions.program.aggregate(call, &input)?.aggregate;
        let output = definitions.result_of(call, physical.field().data_type())?;
        self.unordered_lists.extend(is_unordered_list(expr).then_some(output));
        let name = format!("partial {}", definitions.columns[output.index()].name);
        let states = physical.state_fields()?.into_iter().map(|state| {
            definitions.column(&name, state.data_type(), Profile::of_type(state.data_type()))
        });
        let is_bounded = BOUNDED.contains(&physical.fun().name()) && !physical.is_distinct();
        let states = states.try_collect()?;
        definitions.exprs[call.index()].call = call_traits(expr, &physical, &input)?;
        if !definitions.is_in_view {
            definitions.exprs[call.index()].terms = super::terms::of_call(expr, &input);
        }
        let is_percentile = matches!(Narrower::of(&physical, 1.0), Ok(Some(_)));
        self.define_factors(call, expr)?;
        Ok(AggregateCall {
            call,
            states,
            is_bounded,
            is_percentile,
            output,
            weighting: Default::default(),
        })
    }
}

/// For each set, which of `keys` it leaves out.
fn nulled(sets: &GroupingSet, keys: &[&Expr]) -> Vec<Vec<bool>> {
    let count = keys.len();
    match sets {
        GroupingSet::GroupingSets(sets) => {
            sets.iter().map(|set| keys.iter().map(|key| !set.contains(key)).collect()).collect()
        }
        GroupingSet::Rollup(_) => {
            (0..=count).map(|kept| (0..count).map(|at| at >= kept).collect()).collect()
        }
        GroupingSet::Cube(_) => (0..count)
            .powerset()
            .map(|left_out| (0..count).map(|at| left_out.contains(&at)).collect())
            .collect(),
    }
}
