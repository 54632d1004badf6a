//! Finds the views that can make a row far larger before they drop it.
//!
//! No attempt defers the error of a row that is too large, so that error would tell of a hidden row.

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast};
use pivotwell_visit::TreeNode;

use crate::algebra::mentions;
use crate::functions::{is_number, item_type};
use crate::size::can_outgrow_row;
use crate::typing::input_schema;

/// A row may get so many times its size. Ordinary views show a text beside one or two that are made of it.
const MOST_GROWTH: usize = 4;

/// A longer constant counts as growth without a bound.
const LONGEST_CONSTANT: usize = 4096;

/// Their result is hardly larger than all their operands together.
const NOT_GROWING: &[&str] = &[
    "__cast",
    "__character",
    "__first_present",
    "__trimmed",
    "__typed",
    "__varying",
    "__with_spaces",
    "array_element",
    "array_item",
    "array_part",
    "array_slice",
    "btrim",
    "concat",
    "concat_ws",
    "get_field",
    "initcap",
    "json_as_text",
    "json_member",
    "json_path",
    "json_typeof",
    "left",
    "lower",
    "ltrim",
    "make_array",
    "md5",
    "named_struct",
    "order_key",
    "reverse",
    "right",
    "rtrim",
    "split_part",
    "struct",
    "substr",
    "upper",
];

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
                ("replace", [_, from, to]) => {
                    let found = text(from).map_or(1, |it| it.len().max(1));
                    sum.saturating_mul(text(to).map_or(1, |it| it.len().div_ceil(found).max(1)))
                }
                // An empty match keeps the text beside its replacement.
                ("regexp_replace", [_, _, to, ..]) => {
                    sum.saturating_mul(1 + text(to).map_or(1, |it| it.len()))
                }
                (name, _) if NOT_GROWING.contains(&name) => sum,
                _ => sum.saturating_mul(self.by_other_step(expr)),
            },
            Expr::Cast(Cast { expr: value, field })
            | Expr::TryCast(TryCast { expr: value, field }) => {
                let to = field.data_type();
                let is_kept = |from: DataType| from == *to || from.is_string() && to.is_string();
                match value.get_type(self.input).is_ok_and(is_kept) {
                    true => sum,
                    false => sum.saturating_mul(self.by_other_step(expr)),
                }
            }
            _ => sum,
        };
        self.peak = self.peak.max(copies);
        copies
    }

    /// The growth by a call or a cast of which nothing is known. It may escape each byte, or make an item of it.
    fn by_other_step(&self, step: &Expr) -> usize {
        let is_list = |it: &Expr| it.get_type(self.input).is_ok_and(|it| item_type(&it).is_some());
        let mut reads_list = false;
        let _ = step.apply_children(|operand| {
            reads_list |= is_list(operand);
            Ok(TreeNodeRecursion::Continue)
        });
        if is_list(step) && !reads_list { usize::MAX } else { MOST_GROWTH }
    }
}
