//! `EXISTS`, `IN`, `ANY` and `ALL`, with three-valued logic, as two-valued joins.
//!
//! Each is `x op ANY (rows)` or its negation. That is true if some row makes the comparison true,
//! else NULL if some row makes it NULL, and else false. The first question is one join on the
//! keys. The second is one join for each set of columns that could be the unknown ones: the other
//! columns are its keys, and its inner side is reduced to a few rows for each key. So NULLs never
//! make a join quadratic.

use std::sync::Arc;

use datafusion::common::{Column, JoinType, Result, ScalarValue, internal_err, plan_err};
use datafusion::functions_aggregate::expr_fn::{count, max, min};
use datafusion::logical_expr::expr::SetQuantifier;
use datafusion::logical_expr::{
    Expr, ExprSchemable, FetchType, LogicalPlan, LogicalPlanBuilder, Operator, SubqueryAlias,
    binary_expr, lit, when,
};

use super::lift::{Lifted, export};
use super::{Outer, Unnester};
use crate::algebra::{aggregate, columns, extend, named, replace, take};
use crate::typing::compare;

/// With more nullable columns than this, their sets are too many to give each a join.
const MOST_NULLABLE_COLUMNS: usize = 3;

pub struct Test {
    /// The subquery. Its columns have generated names.
    rows: Lifted,
    /// The outer and inner operands, of equal types. `EXISTS` has none.
    operands: Vec<(Expr, Expr)>,
    op: Operator,
    negated: bool,
}

/// Does any row of `rows` meet the `conditions`?
struct Search {
    rows: LogicalPlan,
    conditions: Vec<Expr>,
}

pub fn is_test(expr: &Expr) -> bool {
    match expr {
        Expr::Not(inner) => is_test(inner),
        other => matches!(other, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)),
    }
}

impl Unnester {
    pub(super) fn test(&mut self, outer: &mut Outer, expr: Expr) -> Result<Test> {
        let (operand, op, subquery, negated) = match expr {
            Expr::Not(inner) => {
                return self
                    .test(outer, *inner)
                    .map(|test| Test { negated: !test.negated, ..test });
            }
            Expr::Exists(exists) => {
                let inner = only_whether_empty(self.subquery(exists.subquery)?);
                self.identify(outer, &inner)?;
                let lifted = self.lift(&outer.source, inner)?;
                let (rows, _) = export(self, lifted, vec![])?;
                return Ok(Test {
                    rows,
                    operands: vec![],
                    op: Operator::Eq,
                    negated: exists.negated,
                });
            }
            Expr::InSubquery(test) => (test.expr, Operator::Eq, test.subquery, test.negated),
            Expr::SetComparison(test) => match (test.quantifier, opposite(test.op)) {
                (SetQuantifier::Any, Some(_)) => (test.expr, test.op, test.subquery, false),
                (SetQuantifier::All, Some(opposite)) => (test.expr, opposite, test.subquery, true),
                _ => return plan_err!("operator {} cannot be used with ANY or ALL", test.op),
            },
            other => return internal_err!("{other} is not a test of a subquery"),
        };
        let operand = self.value(outer, *operand)?;
        let inner = self.subquery(subquery)?;
        let (operands, inner) = spread_row(operand, inner)?;
        if operands.len() > 1 && op != Operator::Eq {
            return plan_err!("a row can be compared with a subquery only by IN or NOT IN");
        }
        let values = columns(inner.schema());
        self.identify(outer, &inner)?;
        let lifted = self.lift(&outer.source, inner)?;
        let (mut left, mut right) = (vec![], vec![]);
        for (operand, value) in operands.into_iter().zip(values) {
            let (operand, value) =
                compare(operand, outer.plan.schema(), op, value, lifted.plan.schema())?;
            left.push(self.evaluated_once(outer, operand)?);
            right.push(value);
        }
        let (rows, right) = export(self, lifted, right)?;
        Ok(Test { rows, operands: left.into_iter().zip(right).collect(), op, negated })
    }

    fn evaluated_once(&mut self, outer: &mut Outer, operand: Expr) -> Result<Expr> {
        if !operand.is_volatile() {
            return Ok(operand);
        }
        let name = self.name("operand");
        outer.plan = extend(std::mem::take(&mut outer.plan), vec![named(operand, &name)])?;
        Ok(name.into())
    }

    pub(super) fn keep_where_true(&mut self, outer: &mut Outer, test: Test) -> Result<()> {
        let kind = if test.negated { JoinType::LeftAnti } else { JoinType::LeftSemi };
        let mut searches = if test.negated { self.unknowns(outer, &test)? } else { vec![] };
        searches.push(self.matches(&test)?);
        searches.into_iter().try_for_each(|search| outer.join(kind, search.rows, search.conditions))
    }

    pub(super) fn is_true(&mut self, outer: &mut Outer, test: Test) -> Result<Expr> {
        if test.negated {
            return self.truth_value(outer, test);
        }
        let matches = self.matches(&test)?;
        self.mark(outer, matches)
    }

    pub(super) fn truth_value(&mut self, outer: &mut Outer, test: Test) -> Result<Expr> {
        let matches = self.matches(&test)?;
        let found = self.mark(outer, matches)?;
        let unknowns = self.unknowns(outer, &test)?.into_iter();
        let unknowns =
            unknowns.map(|search| self.mark(outer, search)).collect::<Result<Vec<_>>>()?;
        Ok(match unknowns.into_iter().reduce(Expr::or) {
            None if test.negated => !found,
            None => found,
            Some(unknown) => when(found, lit(!test.negated))
                .when(unknown, lit(ScalarValue::Boolean(None)))
                .otherwise(lit(test.negated))?,
        })
    }

    /// Finds a row that makes the comparison true.
    fn matches(&mut self, test: &Test) -> Result<Search> {
        let (mut rows, mut conditions) = (test.rows.plan.clone(), test.rows.conditions.clone());
        match test.operands.as_slice() {
            [] if conditions.is_empty() => {
                rows = LogicalPlanBuilder::from(rows).limit(0, Some(1))?.build()?
            }
            [(operand, value)] if test.op != Operator::Eq => {
                let extremes = match test.op {
                    Operator::Gt | Operator::GtEq => vec![min(value.clone())],
                    Operator::Lt | Operator::LtEq => vec![max(value.clone())],
                    _ => vec![min(value.clone()), max(value.clone())],
                };
                let (calls, names) = self.with_names(extremes);
                rows = aggregate(rows, test.rows.keys(), calls)?;
                let tests =
                    names.into_iter().map(|name| binary_expr(operand.clone(), test.op, name));
                conditions.extend(tests.reduce(Expr::or));
            }
            operands => {
                conditions.extend(operands.iter().cloned().map(|(left, right)| left.eq(right)))
            }
        }
        Ok(Search { rows, conditions })
    }

    /// Between them, these find a row that makes the comparison NULL.
    fn unknowns(&mut self, outer: &Outer, test: &Test) -> Result<Vec<Search>> {
        let (mut nullable, mut certain) = (vec![], vec![]);
        for pair @ (left, right) in &test.operands {
            let may_be_null =
                left.nullable(outer.plan.schema())? || right.nullable(test.rows.plan.schema())?;
            if may_be_null { nullable.push(pair) } else { certain.push(pair) }
        }
        if !nullable.is_empty() {
            self.read_twice(&test.rows.plan);
        }
        if nullable.len() > MOST_NULLABLE_COLUMNS {
            return Ok(vec![any_unknown(test, &nullable, &certain)]);
        }
        let mut searches = vec![];
        for set in 1..1_usize << nullable.len() {
            let (mut unknown, mut equal) = (vec![], certain.clone());
            for (at, pair) in nullable.iter().enumerate() {
                if set >> at & 1 == 1 { unknown.push(*pair) } else { equal.push(*pair) }
            }
            let (flags, names) =
                self.with_names(unknown.iter().map(|(_, v)| v.clone().is_null()).collect());
            let mut conditions = test.rows.conditions.clone();
            conditions.extend(equal.iter().map(|(left, right)| left.clone().eq(right.clone())));
            let either_null =
                unknown.iter().zip(names).map(|((left, _), flag)| left.clone().is_null().or(flag));
            conditions.extend(either_null);
            let groups =
                test.rows.keys().into_iter().chain(equal.iter().map(|(_, right)| right.clone()));
            let rows = aggregate(test.rows.plan.clone(), groups.chain(flags).collect(), vec![])?;
            searches.push(Search { rows, conditions });
        }
        Ok(searches)
    }

    fn with_names(&mut self, exprs: Vec<Expr>) -> (Vec<Expr>, Vec<Expr>) {
        let with_name = |expr| {
            let name = self.name("value");
            (named(expr, &name), Expr::Column(name))
        };
        exprs.into_iter().map(with_name).unzip()
    }

    /// Joins the answer to a search as a column.
    fn mark(&mut self, outer: &mut Outer, search: Search) -> Result<Expr> {
        let schema = search.rows.schema().clone();
        if schema.fields().is_empty() {
            let (calls, mut names) = self.with_names(vec![count(lit(1_i64))]);
            outer.join(JoinType::Inner, aggregate(search.rows, vec![], calls)?, vec![])?;
            let holds = search.conditions.into_iter().map(Expr::is_true);
            return outer.resolve(holds.fold(names.swap_remove(0).gt(lit(0_i64)), Expr::and));
        }
        // A mark takes its qualifier from the inner side, and that is what tells marks apart.
        let alias = self.name("subquery").name;
        let qualified = |part: &Expr| {
            let column = part.try_as_col().filter(|column| schema.has_column(column))?;
            Some(Expr::Column(Column::new(Some(alias.as_str()), &column.name)))
        };
        let conditions =
            search.conditions.into_iter().map(|condition| replace(condition, qualified));
        let rows = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(
            Arc::new(search.rows),
            alias.as_str(),
        )?);
        outer.join(JoinType::LeftMark, rows, conditions.collect::<Result<_>>()?)?;
        Ok(Expr::Column(Column::new(Some(alias), "mark")))
    }
}

/// One search for every set of unknown columns, at the price of having only the certain as keys.
fn any_unknown(test: &Test, nullable: &[&(Expr, Expr)], certain: &[&(Expr, Expr)]) -> Search {
    let equal = |(left, right): &&(Expr, Expr)| left.clone().eq(right.clone());
    let mut conditions = test.rows.conditions.clone();
    conditions.extend(certain.iter().map(equal));
    conditions.extend(nullable.iter().map(equal).reduce(Expr::and).map(Expr::is_null));
    Search { rows: test.rows.plan.clone(), conditions }
}

fn opposite(op: Operator) -> Option<Operator> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    op.negate().filter(|_| matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq))
}

/// Drops what cannot change whether a plan has rows.
#[recursive::recursive]
fn only_whether_empty(plan: LogicalPlan) -> LogicalPlan {
    match plan {
        LogicalPlan::Projection(node) => only_whether_empty(take(node.input)),
        LogicalPlan::Sort(node) => only_whether_empty(take(node.input)),
        LogicalPlan::Limit(node)
            if node.skip.is_none()
                && matches!(node.get_fetch_type(), Ok(FetchType::Literal(Some(1..)))) =>
        {
            only_whether_empty(take(node.input))
        }
        other => other,
    }
}

/// Undoes the packing of both sides of `(a, b) IN (SELECT …)` into one column.
fn spread_row(operand: Expr, inner: LogicalPlan) -> Result<(Vec<Expr>, LogicalPlan)> {
    match (operand, inner) {
        (Expr::ScalarFunction(row), LogicalPlan::Projection(packed))
            if row.name() == crate::functions::ROW.name() =>
        {
            if row.args.len() != packed.input.schema().fields().len() {
                return plan_err!(
                    "subquery does not have as many columns as the row it is compared with"
                );
            }
            Ok((row.args, take(packed.input)))
        }
        (operand, inner) => Ok((vec![operand], inner)),
    }
}
