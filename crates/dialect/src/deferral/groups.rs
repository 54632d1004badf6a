//! Aggregates and windows. An error in any row that a call reads becomes the error of its result.

use std::sync::Arc;

use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::expr_fn::max;
use datafusion::functions_aggregate::min_max::max_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, Window};

use super::{Deferral, Deferred, Place, first_of};
use crate::algebra::{aggregate, columns, map_exprs, map_inputs, named, refresh};

impl Deferral {
    pub(super) fn calls(&mut self, node: LogicalPlan, place: &Place) -> Result<Deferred> {
        let mut exprs = node.expressions();
        let (calls, is_window) = match &node {
            LogicalPlan::Aggregate(node) => (exprs.split_off(node.group_expr.len()), false),
            _ => (std::mem::take(&mut exprs), true),
        };
        // The keys of grouping sets are computed for all rows, and stay as they are.
        let (sets, mut keys): (Vec<_>, Vec<_>) =
            exprs.into_iter().partition(|it| matches!(it, Expr::GroupingSet(_)));
        let names = node.schema().columns();
        let (groups, results) = names.split_at(names.len() - calls.len());
        let own = node.inputs()[0].schema();
        let is_idle = |(call, result): (&Expr, &Column)| {
            place.used.as_ref().is_some_and(|used| !used.contains(result))
                && operands(&mut call.clone().unalias()).iter().any(|it| self.can_defer(it, own))
        };
        let defers = (place.defers_rows || calls.iter().zip(results).any(is_idle))
            && !results.iter().any(|it| place.needed.contains(it));
        let defers_rows = defers && place.defers_rows;
        let mut below = Place { defers_rows, is_ordered: false, ..place.reading(&node) };
        below.defers_values =
            defers || is_window && place.defers_values || self.skips_values(&node);
        below.needed.retain(|_| is_window);
        let is_needed = |name: &Column| !defers_rows || place.needed.contains(name);
        if defers {
            let partitions = calls.iter().flat_map(|it| partition_of(it).unwrap_or_default());
            let needed = keys.iter().zip(groups).filter(|it| is_needed(it.1)).map(|it| it.0);
            below
                .needed
                .extend(needed.chain(partitions).chain(&sets).flat_map(Expr::column_refs).cloned());
        }

        let mut input = self.node(node.inputs()[0].clone(), &below)?;
        let mut calls: Vec<_> = calls.into_iter().map(Expr::unalias).collect();
        let mut fallible: Vec<(Expr, Column)> = vec![];
        keys.iter_mut().for_each(|key| *key = std::mem::take(key).unalias());
        let open_keys = keys.iter_mut().zip(groups).filter(|it| !is_needed(it.1)).map(|it| it.0);
        for operand in calls.iter_mut().flat_map(operands).chain(open_keys).filter(|_| defers) {
            if operand.try_as_col().is_none()
                && self.can_defer(&input.read(operand.clone())?, input.plan.schema())
            {
                let known = fallible.iter().find(|it| it.0 == *operand).map(|it| it.1.clone());
                let name = known.unwrap_or_else(|| self.name("operand"));
                let computed = (std::mem::replace(operand, name.clone().into()), name);
                fallible.extend((!fallible.contains(&computed)).then_some(computed));
            }
        }
        if !defers || input.is_clear() && fallible.is_empty() {
            let node = map_inputs(node, |_| Ok(input.plan.clone()))?;
            let has_changed = !input.values.is_empty();
            let node = if has_changed { map_exprs(node, |it| input.read(it))? } else { node };
            input.values.retain(|_| is_window);
            return Ok(Deferred { plan: refresh(node)?, ..input });
        }

        let kept = columns(own).into_iter().zip(own.columns());
        let mut input = self.computed(input, kept.chain(fallible), |_| true)?;
        let (mut errors, mut values) = (vec![], vec![]);
        // A row whose key has failed is in the wrong group.
        let of_keys: Vec<_> = keys.iter().filter_map(|it| input.error_of(it).cloned()).collect();
        input.rows.extend(of_keys);
        let mut doubtful = vec![];
        for (key, name) in keys.iter_mut().zip(groups) {
            doubtful.extend(input.error_of(key).map(|_| name.clone()));
            let value = std::mem::take(key);
            *key =
                named(if value.try_as_col().is_some() { value } else { input.read(value)? }, name);
        }
        for (call, result) in calls.iter_mut().zip(results) {
            let own = operands(call).into_iter().filter_map(|it| input.error_of(it).cloned());
            if let Some(error) = first_of(own.chain(input.rows.clone()).map(Expr::from)) {
                let name = self.name("error");
                errors.push(named(any_of_rows(error, call), &name));
                values.push((result.clone(), name));
            }
            for operand in operands(call).into_iter().filter(|it| it.try_as_col().is_none()) {
                *operand = input.read(std::mem::take(operand))?;
            }
            *call = named(std::mem::take(call), result);
        }
        calls.extend(errors);
        if is_window {
            input.values.extend(values);
            let plan = LogicalPlan::Window(Window::try_new(calls, Arc::new(input.plan))?);
            return Ok(Deferred { plan, ..input });
        }
        let rows = first_of(input.rows.into_iter().map(Expr::from)).map(|error| {
            let name = self.name("error");
            calls.push(named(max(error), &name));
            values.extend(doubtful.into_iter().map(|key| (key, name.clone())));
            name
        });
        Ok(Deferred {
            plan: aggregate(input.plan, [sets, keys].concat(), calls)?,
            values,
            rows: Vec::from_iter(rows),
        })
    }
}

fn partition_of(call: &Expr) -> Option<&[Expr]> {
    match call {
        Expr::Alias(alias) => partition_of(&alias.expr),
        Expr::WindowFunction(call) => Some(&call.params.partition_by),
        _ => None,
    }
}

fn operands(call: &mut Expr) -> Vec<&mut Expr> {
    let (args, order, filter) = match call {
        Expr::AggregateFunction(it) => {
            (&mut it.params.args, &mut it.params.order_by, &mut it.params.filter)
        }
        Expr::WindowFunction(it) => {
            (&mut it.params.args, &mut it.params.order_by, &mut it.params.filter)
        }
        _ => return vec![],
    };
    let keys = order.iter_mut().map(|key| &mut key.expr);
    args.iter_mut().chain(keys).chain(filter.as_deref_mut()).collect()
}

/// An error of the rows in the group or the partition of `call`.
fn any_of_rows(error: Expr, call: &Expr) -> Expr {
    let Some(partition) = partition_of(call) else { return max(error) };
    let mut all = WindowFunction::new(max_udaf(), vec![error]);
    all.params.partition_by = partition.to_vec();
    all.into()
}
