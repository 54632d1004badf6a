//! Applies a `LATERAL` item that only takes lists apart, as in `FROM t, unnest(t.a)`, to the outer rows.
//!
//! As a join it would carry each list beside each of its items, to find their row again. But only
//! as a join can it be put after other joins, whose dropped rows must raise no error in it. So this
//! is for an item that no other join follows.

use datafusion::common::{Column, RecursionUnnestOption, Result};
use datafusion::functions_nested::expr_fn::cardinality;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Unnest, lit, when};

use super::{Outer, Unnester, refers_to};
use crate::algebra::{any_node, columns, extend, filter, inline, named, project};
use crate::barrier::hidden_view;
use crate::functions::item_type;
use crate::with::computed_once;

/// The outer rows as one node of the item leaves them, and that node's columns over those.
type Applied = (LogicalPlan, Vec<Expr>);

impl Unnester {
    /// The join of `outer` with `item` on no condition, if the item is of that kind. A left join
    /// `keeps_rows` whose lists are empty.
    pub(super) fn lateral_items(
        &mut self,
        outer: &Outer,
        item: &LogicalPlan,
        keeps_rows: bool,
    ) -> Result<Option<LogicalPlan>> {
        let is_last = !self.is_joined_later && self.depth == 0;
        if !is_last || !takes_lists_apart(item, outer) || keeps_rows && !only_names_items(item)? {
            return Ok(None);
        }
        let (rows, values) = self.apply(outer, item, keeps_rows)?;
        let own = values.into_iter().zip(item.schema().columns());
        let own = own.map(|(value, name)| named(value, &name));
        project(rows, columns(outer.plan.schema()).into_iter().chain(own).collect()).map(Some)
    }

    #[recursive::recursive]
    fn apply(&mut self, outer: &Outer, node: &LogicalPlan, keeps_rows: bool) -> Result<Applied> {
        let Some(input) = node.inputs().first().copied() else {
            return Ok((outer.plan.clone(), vec![]));
        };
        let (rows, values) = self.apply(outer, input, keeps_rows)?;
        let over_rows =
            |expr: &Expr| outer.resolve(inline(expr.clone().unalias(), input.schema(), &values)?);
        match node {
            LogicalPlan::Projection(select) => {
                self.computed(rows, select.expr.iter().map(over_rows).collect::<Result<_>>()?)
            }
            LogicalPlan::Filter(test) => {
                Ok((filter(rows, vec![over_rows(&test.predicate)?]), values))
            }
            LogicalPlan::Unnest(node) => self.items((rows, values), node, keeps_rows),
            _ => Ok((rows, values)),
        }
    }

    /// `rows` with a new column for each of `values`.
    fn computed(&mut self, rows: LogicalPlan, values: Vec<Expr>) -> Result<Applied> {
        let names: Vec<Column> = values.iter().map(|_| self.name("item")).collect();
        let values = values.into_iter().zip(&names).map(|(value, name)| named(value, name));
        Ok((extend(rows, values.collect())?, names.into_iter().map(Expr::from).collect()))
    }

    fn items(&mut self, input: Applied, node: &Unnest, keeps_rows: bool) -> Result<Applied> {
        let (rows, values) = input;
        let mut values: Vec<_> =
            node.dependency_indices.iter().map(|&at| values[at].clone()).collect();
        let (mut lists, mut names, mut options) = (vec![], vec![], node.options.clone());
        options.recursions.clear();
        for (_, unnested) in &node.list_type_columns {
            let (at, name) =
                (node.schema.index_of_column(&unnested.output_column)?, self.name("item"));
            let list = std::mem::replace(&mut values[at], name.clone().into());
            let list = match keeps_rows {
                true => when(cardinality(list.clone()).gt(lit(0_u64)), list).end()?,
                false => list,
            };
            lists.push(named(list, &name));
            let (input_column, output_column, depth) = (name.clone(), name.clone(), unnested.depth);
            options.recursions.push(RecursionUnnestOption { input_column, output_column, depth });
            names.push(name);
        }
        let options = if keeps_rows { options.with_preserve_nulls(true) } else { options };
        Ok((unnest_with_options(extend(rows, lists)?, names, options)?, values))
    }
}

/// Whether it computes lists from the outer row alone, and then only computes with their items.
fn takes_lists_apart(item: &LogicalPlan, outer: &Outer) -> bool {
    let is_other = |node: &LogicalPlan| match node {
        LogicalPlan::EmptyRelation(row) => !row.produce_one_row || !row.schema.fields().is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            computed_once(node).or(hidden_view(node)).is_some()
        }
        LogicalPlan::Unnest(lists) => {
            !lists.struct_type_columns.is_empty() || !refers_to(node, outer.source.schema())
        }
        _ => true,
    };
    !any_node(item, is_other) && any_node(item, |node| matches!(node, LogicalPlan::Unnest(_)))
}

/// Whether its columns are those of one `unnest` of flat lists, so that a row of NULL lists pads it.
fn only_names_items(item: &LogicalPlan) -> Result<bool> {
    let (mut node, mut values) = (item, columns(item.schema()));
    let unnest = loop {
        let own = match node {
            LogicalPlan::Unnest(unnest) => break unnest,
            LogicalPlan::Projection(select) => select.expr.clone(),
            LogicalPlan::SubqueryAlias(alias) => columns(alias.input.schema()),
            _ => return Ok(false),
        };
        values =
            values.into_iter().map(|it| inline(it, node.schema(), &own)).collect::<Result<_>>()?;
        node = node.inputs()[0];
    };
    let items: Vec<Expr> =
        unnest.list_type_columns.iter().map(|(_, it)| it.output_column.clone().into()).collect();
    let is_flat = |it: &Expr| it.get_type(&unnest.schema).is_ok_and(|it| item_type(&it).is_none());
    let changes_rows =
        |it: &LogicalPlan| matches!(it, LogicalPlan::Unnest(_) | LogicalPlan::Filter(_));
    Ok(values.iter().all(|value| items.contains(value))
        && items.iter().all(is_flat)
        && unnest.list_type_columns.iter().all(|(_, it)| it.depth == 1)
        && !any_node(&unnest.input, changes_rows))
}
