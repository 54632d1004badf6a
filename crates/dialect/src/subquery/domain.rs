//! Chooses the rows from which a subquery's [domain](super::lift) is taken.
//!
//! A domain is a copy of the outer rows, and those include the domains of the `LATERAL` items before it.
//! So each item would double the plan. The copy leaves out the joins that the subquery does not depend on.

use std::collections::HashSet;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use pivotwell_visit::TreeNode;

use super::{Unnester, is_domain};
use crate::algebra::{any_node, filter, join, mentions, project};
use crate::effects::{has_volatile_function, is_fallible};
use crate::functions::first_match::keeps_first_match;
use crate::typing::input_schema;
use crate::with::{changes_each_round, may_be_correlated};

/// With fewer domains among the outer rows, it pays to copy an inner join for the rows that it drops.
const MANY_DOMAINS: usize = 3;

impl Unnester {
    /// Rows with all the values that `outer` has in the columns that are `read`. If the subquery
    /// `can_fail`, they have no others.
    pub(super) fn rows_for_domain(
        &mut self,
        outer: &LogicalPlan,
        read: HashSet<Column>,
        can_fail: bool,
    ) -> Result<LogicalPlan> {
        if changes_each_round(outer)
            || may_be_correlated(outer)
            || self.limited_rounds(outer).is_some()
        {
            return Ok(self.read_twice(outer));
        }
        self.pruned(outer, read, !can_fail && count_nodes(outer, is_domain) >= MANY_DOMAINS)
    }

    #[recursive::recursive]
    fn pruned(
        &mut self,
        rows: &LogicalPlan,
        mut read: HashSet<Column>,
        may_add_rows: bool,
    ) -> Result<LogicalPlan> {
        if !any_node(rows, is_domain) || mentions(rows, has_volatile_function) {
            return Ok(self.read_twice(rows));
        }
        let may_add_below = may_add_rows && !can_fail(rows);
        match rows {
            LogicalPlan::Projection(select) => {
                let items = select.expr.iter().zip(select.schema.columns());
                let items: Vec<Expr> =
                    items.filter(|it| read.contains(&it.1)).map(|it| it.0.clone()).collect();
                let read = items.iter().flat_map(Expr::column_refs).cloned().collect();
                project(self.pruned(&select.input, read, may_add_below)?, items)
            }
            LogicalPlan::Filter(test) => {
                read.extend(test.predicate.column_refs().into_iter().cloned());
                let input = self.pruned(&test.input, read, may_add_below)?;
                Ok(filter(input, vec![test.predicate.clone()]))
            }
            LogicalPlan::Join(both)
                if both.on.is_empty()
                    && matches!(both.join_type, JoinType::Inner | JoinType::Left) =>
            {
                let is_read = read.iter().any(|it| both.right.schema().has_column(it));
                let can_go = both.join_type == JoinType::Left
                    || may_add_rows && any_node(&both.right, is_domain);
                if can_go && !is_read {
                    return self.pruned(&both.left, read, may_add_rows);
                }
                // Each copy of a lookup could keep another of several matches that tie.
                if keeps_first_match(both) {
                    return Ok(self.read_twice(rows));
                }
                read.extend(both.filter.iter().flat_map(Expr::column_refs).cloned());
                let left = self.pruned(&both.left, read, may_add_below)?;
                let on = both.filter.iter().cloned().collect();
                join(left, both.join_type, self.read_twice(&both.right), on)
            }
            _ => Ok(self.read_twice(rows)),
        }
    }
}

/// Whether some row can make one of the node's own expressions raise an error.
pub(super) fn can_fail(node: &LogicalPlan) -> bool {
    let Ok(input) = input_schema(node) else { return true };
    node.expressions().iter().any(|it| is_fallible(it, &input))
}

pub(super) fn count_nodes(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> bool) -> usize {
    let mut count = 0;
    let _ = plan.apply(|node| {
        count += usize::from(test(node));
        Ok(TreeNodeRecursion::Continue)
    });
    count
}
