//! Queries that must be computed once.
//!
//! The planner copies a `WITH` query to each place that reads it, and each copy is optimized for
//! its reader. That is wrong if two copies can disagree: on `random()`, on the rows that a `LIMIT`
//! keeps, or on the order of ties in a window. Such copies are put under an alias that marks them.
//! Nothing is moved below that alias, so they stay equal, and one result can serve them all.
//! The same goes for the outer rows of a subquery, where unnesting has to read them twice.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, TableReference};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, SubqueryAlias};
use datafusion::sql::parser::Statement;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{Query, Visit, Visitor};

use crate::algebra::{any_node, columns, mentions, named, project};

const MARK: &str = "__once_";

/// If `plan` is a copy of a query that must be computed once, the name that all its copies share.
pub fn computed_once(plan: &LogicalPlan) -> Option<&str> {
    let LogicalPlan::SubqueryAlias(alias) = plan else { return None };
    alias.alias.table().strip_prefix(MARK)
}

/// How many `WITH` queries of a statement have each name.
#[derive(Default)]
pub struct WithNames(HashMap<String, usize>);

impl Visitor for WithNames {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        for with in query.with.iter().flat_map(|with| &with.cte_tables) {
            let name = IdentNormalizer::default().normalize(with.alias.name.clone());
            *self.0.entry(name).or_default() += 1;
        }
        ControlFlow::Continue(())
    }
}

impl WithNames {
    pub fn of(statement: &Statement) -> Self {
        let mut names = Self::default();
        if let Statement::Statement(statement) = statement {
            let _ = statement.visit(&mut names);
        }
        names
    }

    /// Marks the copies. Those of a name that is defined twice cannot be told apart, and are left.
    pub fn mark(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut copies: HashMap<String, Vec<LogicalPlan>> = HashMap::new();
        if !self.0.is_empty() {
            plan.apply_with_subqueries(|node| {
                if let Some(alias) = self.unrepeatable(node) {
                    copies.entry(alias.alias.table().to_owned()).or_default().push(node.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        let repeated = copies.into_values().filter_map(|copies| {
            // A table of the same name, or an alias over a copy, is not equal to the copies.
            let is_repeated = |one: &&LogicalPlan| copies.iter().filter(|it| it == one).count() > 1;
            copies.iter().rfind(is_repeated).cloned()
        });
        let repeated: Vec<_> = repeated.collect();
        if repeated.is_empty() {
            return Ok(plan);
        }
        let marked = plan.transform_down_with_subqueries(|node| match node {
            LogicalPlan::SubqueryAlias(alias) if is_among(&alias, &repeated) => {
                let mark = format!("{MARK}{}", alias.alias.table());
                let mark = TableReference::bare(mark);
                let input = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(alias.input, mark)?);
                let alias = SubqueryAlias::try_new(input.into(), alias.alias)?;
                Ok(Transformed::yes(LogicalPlan::SubqueryAlias(alias)))
            }
            other => Ok(Transformed::no(other)),
        });
        Ok(marked?.data)
    }

    fn unrepeatable<'a>(&self, node: &'a LogicalPlan) -> Option<&'a SubqueryAlias> {
        let LogicalPlan::SubqueryAlias(alias) = node else { return None };
        let is_with = self.0.get(alias.alias.table()) == Some(&1);
        (is_with && needs_mark(node)).then_some(alias)
    }
}

/// Whether copies of `plan` can disagree, and one result can stand for them.
pub fn needs_mark(plan: &LogicalPlan) -> bool {
    can_vary(plan) && !changes_each_round(plan)
}

/// Marks the copies of each of the `repeated` plans. None may contain one that follows it.
pub fn mark_copies(mut plan: LogicalPlan, repeated: &[LogicalPlan]) -> Result<LogicalPlan> {
    for (number, original) in repeated.iter().enumerate().rev() {
        // An alias gives all columns one qualifier, under which their own names could clash.
        let values = columns(original.schema()).into_iter().enumerate();
        let values = values.map(|(at, value)| named(value, &Column::from_name(format!("c{at}"))));
        let input = project(original.clone(), values.collect())?;
        let mark = TableReference::bare(format!("{MARK}__outer{number}"));
        let marked = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), mark)?);
        let values = columns(marked.schema()).into_iter().zip(original.schema().columns());
        let marked = project(marked, values.map(|(value, name)| named(value, &name)).collect())?;
        let replace = |node| match node == *original {
            true => Ok(Transformed::yes(marked.clone())),
            false => Ok(Transformed::no(node)),
        };
        plan = plan.transform_up(replace)?.data;
    }
    Ok(plan)
}

fn is_among(alias: &SubqueryAlias, plans: &[LogicalPlan]) -> bool {
    plans.iter().any(|plan| matches!(plan, LogicalPlan::SubqueryAlias(own) if own == alias))
}

fn can_vary(plan: &LogicalPlan) -> bool {
    let search = plan.apply_with_subqueries(|node| {
        let picks = matches!(
            node,
            LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_))
        );
        Ok(match picks || mentions(node, |expr| expr.is_volatile_node() || sees_order(expr)) {
            true => TreeNodeRecursion::Stop,
            false => TreeNodeRecursion::Continue,
        })
    });
    matches!(search, Ok(TreeNodeRecursion::Stop))
}

fn sees_order(expr: &Expr) -> bool {
    const ORDERED: &[&str] = &["array_agg", "first_value", "last_value", "nth_value", "string_agg"];
    matches!(expr, Expr::AggregateFunction(call) if ORDERED.contains(&call.func.name()))
}

/// Whether it is part of the step of a recursive query, and reads the round before.
fn changes_each_round(plan: &LogicalPlan) -> bool {
    any_node(plan, |node| {
        let LogicalPlan::TableScan(scan) = node else { return false };
        let is_own = |inner: &LogicalPlan| matches!(inner, LogicalPlan::RecursiveQuery(own) if own.name == scan.table_name.table());
        source_as_provider(&scan.source).is_ok_and(|table| table.is::<CteWorkTable>())
            && !any_node(plan, is_own)
    })
}
