//! Finds the views that can make a row far larger before they drop it.
//!
//! No attempt defers the error of a row that is too large, so that error would tell of a hidden row.

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use pivotwell_visit::TreeNode;

use crate::algebra::mentions;
use crate::functions::is_number;
use crate::size::can_outgrow_row;
use crate::typing::input_schema;

/// A row may get so many times its size. Ordinary views show a text beside one or two that are made of it.
const MOST_GROWTH: usize = 4;

/// A longer constant counts as growth without a bound.
const LONGEST_CONSTANT: usize = 4096;

/// Whether the nodes of `plan` can together make a row of many times the size of those that they read.
pub(super) fn can_outgrow_rows(plan: &LogicalPlan) -> bool {
    of_plan(plan) > MOST_GROWTH
}

#[recursive::recursive]
fn of_plan(plan: &LogicalPlan) -> usize {
    let below = plan.inputs().into_iter().map(of_plan).max().unwrap_or(1);
    below.saturating_mul(of_node(plan))
}

/// The most copies of one column that the node's results hold together, or that any one step holds.
fn of_node(node: &LogicalPlan) -> usize {
    let Ok(input) = input_schema(node) else { return usize::MAX };
    let (exprs, mut most) = (node.expressions(), 1);
    let read: HashSet<_> = exprs.iter().flat_map(Expr::column_refs).collect();
    for column in read {
        let mut copies = Copies { column, input: &input, peak: 0 };
        let results = exprs.iter().map(|it| copies.within(it)).fold(0, usize::saturating_add);
        most = most.max(results).max(copies.peak);
    }
    let is_long = |it: &Expr| it.as_literal().is_some_and(|it| it.size() > LONGEST_CONSTANT);
    let shows_long =
        !matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::TableScan(_))
            && mentions(node, is_long);
    if shows_long || mentions(node, can_outgrow_row) { usize::MAX } else { most }
}

struct Copies<'a> {
    column: &'a Column,
    input: &'a DFSchema,
    /// The most in any part that has been counted.
    peak: usize,
}

impl Copies<'_> {
    /// How many times the size of the column the value of `expr` can have.
    #[recursive::recursive]
    fn within(&mut self, expr: &Expr) -> usize {
        let mut operands = vec![];
        let _ = expr.apply_children(|operand| {
            operands.push(self.within(operand));
            Ok(TreeNodeRecursion::Continue)
        });
        let sum = operands.iter().copied().fold(0, usize::saturating_add);
        let is_column = expr.try_as_col() == Some(self.column);
        let has_fixed_size = || {
            expr.get_type(self.input)
                .is_ok_and(|it| it.is_primitive() || it == DataType::Boolean || is_number(&it))
        };
        let text = |it: &Expr| it.as_literal()?.try_as_str()?.map(str::to_owned);
        let largest = operands.iter().copied().max().unwrap_or(0);
        let copies = match expr {
            _ if sum == 0 && !is_column || has_fixed_size() => 0,
            Expr::Column(_) => 1,
            Expr::Case(_) => largest,
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("coalesce" | "greatest" | "least" | "nullif", _) => largest,
                ("replace" | "regexp_replace", [_, from, to, ..]) => {
                    let found = text(from)
                        .filter(|_| call.name() == "replace")
                        .map_or(1, |it| it.len().max(1));
                    sum.saturating_mul(text(to).map_or(1, |it| it.len().div_ceil(found).max(1)))
                }
                _ => sum,
            },
            _ => sum,
        };
        self.peak = self.peak.max(copies);
        copies
    }
}
