//! Sorts, limits and `unnest`. Errors pass the first two only where rows are hidden or may not be asked for.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Limit, LogicalPlan, Sort, Unnest, lit, when};

use super::{Deferral, Deferred, Place};
use crate::algebra::{columns, contains, filter, inline, named, project, refresh, take};
use crate::functions::Attempt;
use crate::typing::limits_tested_series;

impl Deferral {
    /// The input of a node that may choose among its rows. The choice depends on all of them, so the
    /// errors of rows go on only to a node that `raises` them for those that it has chosen.
    fn candidates(
        &mut self,
        input: Arc<LogicalPlan>,
        place: Place,
        raises: bool,
    ) -> Result<Deferred> {
        if raises || place.is_hidden || place.defers_rows {
            let below = Place { defers_values: true, defers_rows: raises, ..place };
            return self.node(take(input), &below);
        }
        let below =
            Place { is_ordered: place.is_ordered, used: place.used.clone(), ..place.anew() };
        self.settled(take(input), &below).map(Deferred::from)
    }

    pub(super) fn limit(&mut self, mut node: Limit, place: &Place) -> Result<Deferred> {
        let input =
            self.candidates(node.input, Place { is_ordered: true, ..place.clone() }, false)?;
        node.input = Arc::new(input.plan);
        Ok(Deferred { plan: LogicalPlan::Limit(node), ..input })
    }

    /// The keys are computed, and raise their errors, even if nothing looks at the order.
    pub(super) fn sort(&mut self, mut node: Sort, place: &Place) -> Result<Deferred> {
        let reading = place.reading(&LogicalPlan::Sort(node.clone()));
        if place.defers_rows && node.fetch.is_none() {
            return self.sort_of_doubtful_rows(node, &reading);
        }
        let can_fail = |key: &&Expr| match &*node.input {
            LogicalPlan::Projection(select) => inline((*key).clone(), &select.schema, &select.expr)
                .is_ok_and(|it| self.can_defer(&it, select.input.schema())),
            other => self.can_defer(key, other.schema()),
        };
        let keys = node.expr.iter().map(|key| &key.expr);
        let unseen = keys.clone().filter(|_| !place.is_ordered);
        let unseen = unseen.filter(|key| !contains(key, Expr::is_volatile_node)).filter(can_fail);
        let unseen: Vec<_> = unseen.cloned().collect();
        let mut below = Place { is_ordered: false, ..reading };
        // A key may be computed below the join that hides its row.
        if !place.is_hidden {
            below.needed.extend(keys.flat_map(Expr::column_refs).cloned());
        }
        let raises = place.is_hidden && node.fetch.is_some() || limits_tested_series(&node)?;
        let input = self.candidates(node.input, below, raises)?;
        let checks = unseen.into_iter().map(|key| Ok(input.read(key)?.is_null().is_not_null()));
        let checks = checks.collect::<Result<_>>()?;
        for key in &mut node.expr {
            key.expr = input.read(std::mem::take(&mut key.expr))?;
        }
        node.input = Arc::new(filter(input.plan, checks));
        let sorted = Deferred { plan: refresh(LogicalPlan::Sort(node.clone()))?, ..input };
        if sorted.rows.is_empty() {
            return Ok(sorted);
        }
        // The check of the chosen rows does not keep their order.
        let checked = sorted.raise_rows();
        node.input = Arc::new(checked.plan);
        Ok(Deferred { plan: LogicalPlan::Sort(node), ..checked })
    }

    /// The error of a key is that of its row, whose place matters only if it is asked for.
    fn sort_of_doubtful_rows(&mut self, mut node: Sort, place: &Place) -> Result<Deferred> {
        let input = self.node(take(node.input), &place.below_test())?;
        let mut fallible = vec![];
        for key in &mut node.expr {
            key.expr = input.read(std::mem::take(&mut key.expr))?;
            if self.can_defer(&key.expr, input.plan.schema()) {
                fallible.push(key.expr.clone());
                key.expr = Attempt::Value.at(std::mem::take(&mut key.expr));
            }
        }
        let input = self.with_errors(input, fallible)?;
        node.input = Arc::new(input.plan);
        Ok(Deferred { plan: refresh(LogicalPlan::Sort(node))?, ..input })
    }

    /// It drops the rows of empty lists, as a test does. A list that has failed yields one row, which
    /// has its error.
    pub(super) fn unnest(&mut self, mut node: Unnest, place: &Place) -> Result<Deferred> {
        if node.list_type_columns.iter().any(|(_, list)| list.depth > 1) {
            return self.closed(LogicalPlan::Unnest(node), &place.anew());
        }
        let own = columns(node.input.schema());
        let sources: Vec<_> = node.dependency_indices.iter().map(|&at| own[at].clone()).collect();
        let mut below = place.below(&node.schema, &sources).below_test();
        below.needed.extend(node.exec_columns.iter().filter(|_| !below.defers_rows).cloned());
        below.used.iter_mut().for_each(|used| used.extend(node.exec_columns.iter().cloned()));
        let mut input = self.node(take(node.input), &below)?;

        let value = |column: Column| {
            let list = Expr::from(column.clone());
            let Some(error) = input.error_of(&list).filter(|_| node.exec_columns.contains(&column))
            else {
                return Ok(list);
            };
            let one_null = list_of_null(&list.get_type(input.plan.schema())?)?;
            let list = when(Expr::from(error.clone()).is_null(), list).otherwise(one_null)?;
            Ok(named(list, &column))
        };
        let values = input.plan.schema().columns().into_iter().map(value).collect::<Result<_>>()?;
        let lists = input.values.iter().filter(|(own, _)| node.exec_columns.contains(own));
        input.rows.extend(lists.map(|(_, error)| error.clone()));
        node.input = Arc::new(project(input.plan, values)?);
        let items = Deferred { plan: refresh(LogicalPlan::Unnest(node))?, ..input };
        Ok(if place.defers_rows { items } else { items.raise_rows() })
    }
}

fn list_of_null(list: &DataType) -> Result<Expr> {
    let null = ScalarValue::new_list_nullable(&[ScalarValue::Null], &DataType::Null);
    ScalarValue::List(null).cast_to(list).map(lit)
}
