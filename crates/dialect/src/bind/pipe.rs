//! The operators after `|>`. Each is one clause of a query over the rows so far.

use datafusion::common::{Result, TableReference, not_impl_err};
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{
    ExprWithAlias, ExprWithAliasAndOrderBy, GroupByExpr, PipeOperator, Query, SelectItem,
    SetOperator, SetQuantifier,
};

use super::from::Relation;
use super::select::Clauses;
use super::{Binder, set_operation};
use crate::names::folded;

impl Binder<'_> {
    pub(super) fn pipes(
        &mut self,
        rows: LogicalPlan,
        operators: Vec<PipeOperator>,
    ) -> Result<LogicalPlan> {
        if operators.is_empty() {
            return Ok(rows);
        }
        // A table can be joined here under the name of one that an earlier step reads.
        self.is_captured |= !self.scopes.is_empty();
        let mut operators = operators.into_iter();
        operators.try_fold(Relation::of(rows), |rows, next| self.pipe(rows, next))?.into_plan()
    }

    fn pipe(&mut self, rows: Relation, operator: PipeOperator) -> Result<Relation> {
        let all = Clauses::all();
        let clauses = match operator {
            PipeOperator::Where { expr } => Clauses { selection: Some(expr), ..all },
            PipeOperator::OrderBy { exprs } => Clauses { order_by: exprs, ..all },
            PipeOperator::Select { exprs } => Clauses { items: exprs, ..all },
            PipeOperator::Extend { exprs } => Clauses { items: [all.items, exprs].concat(), ..all },
            PipeOperator::Aggregate { full_table_exprs: calls, group_by_expr: keys } => {
                let values = keys.iter().map(|key| key.expr.expr.clone()).collect();
                let items = keys.into_iter().chain(calls).map(as_item).collect();
                Clauses { items, group_by: GroupByExpr::Expressions(values, vec![]), ..all }
            }
            PipeOperator::Limit { expr, offset } => {
                return Ok(Relation { plan: self.limit(rows.plan, offset, Some(expr))?, ..rows });
            }
            PipeOperator::As { alias } => {
                return self.called(TableReference::bare(folded(&alias)), rows.into_plan()?);
            }
            PipeOperator::Join(join) => return self.join(rows, join, &[]),
            PipeOperator::Union { set_quantifier, queries } => {
                return self.combined(rows, SetOperator::Union, set_quantifier, queries);
            }
            PipeOperator::Intersect { set_quantifier, queries } => {
                return self.combined(rows, SetOperator::Intersect, set_quantifier, queries);
            }
            PipeOperator::Except { set_quantifier, queries } => {
                return self.combined(rows, SetOperator::Except, set_quantifier, queries);
            }
            other => return not_impl_err!("|> {other} is not supported"),
        };
        self.select_from(rows, clauses).map(Relation::of)
    }

    fn combined(
        &mut self,
        rows: Relation,
        op: SetOperator,
        quantifier: SetQuantifier,
        queries: Vec<Query>,
    ) -> Result<Relation> {
        let combine = |left, right| set_operation(left, op, quantifier, self.query(right)?);
        queries.into_iter().try_fold(rows.into_plan()?, combine).map(Relation::of)
    }
}

fn as_item(written: ExprWithAliasAndOrderBy) -> SelectItem {
    match written.expr {
        ExprWithAlias { expr, alias: Some(alias) } => SelectItem::ExprWithAlias { expr, alias },
        ExprWithAlias { expr, alias: None } => SelectItem::UnnamedExpr(expr),
    }
}
