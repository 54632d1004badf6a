//! Predicates at a join: which side each may go to, and which become keys.

use std::sync::Arc;

use datafusion::common::{DFSchema, JoinType, NullEquality, Result};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Operator};

use super::Pushdown;
use super::predicate::{
    as_null_safe_equality, equated_columns, factored_conjuncts, for_equal_columns, implied,
    rejects_nulls,
};
use crate::algebra::{balanced, filter, reads_only, take};
use crate::functions::first_match::{is_first_match, keeps_first_match};

/// One input of a join, and the conjuncts bound for it.
struct Side<'a> {
    schema: &'a DFSchema,
    /// Its columns reach the output unchanged, so a filter on the output may run here.
    takes_filters: bool,
    /// Its rows matter only if they match, so a part of the join condition may run here.
    takes_conditions: bool,
    conjuncts: Vec<Expr>,
}

impl Pushdown<'_> {
    pub(super) fn join(&self, mut join: Join, mut above: Vec<Expr>) -> Result<LogicalPlan> {
        // Filters above such a join test the first match, and must not help to choose it.
        if !keeps_first_match(&join) {
            join.join_type = tightened(&join, &above);
        }
        let written = join.filter.take().map(factored_conjuncts).unwrap_or_default();
        let (fixed, mut on): (Vec<_>, Vec<_>) =
            written.into_iter().partition(|it| it.is_volatile() || is_first_match(it));
        if join.join_type == JoinType::Inner {
            on.append(&mut above);
        }

        let mut sides = sides(&join);
        let equalities: Vec<_> = on.iter().filter_map(equated_columns).collect();
        let derived =
            [for_equal_columns(&on, &equalities)?, carried_across(&sides, &above, &on)?].concat();
        let above = distribute(above, &mut sides, |side| side.takes_filters);
        let on = distribute(on, &mut sides, |side| side.takes_conditions);
        for side in sides.iter_mut().filter(|side| side.takes_conditions) {
            side.conjuncts
                .extend(derived.iter().filter(|test| reads_only(test, side.schema)).cloned());
        }

        let [left, right] = sides.map(|side| side.conjuncts);
        join.left = Arc::new(self.push(take(join.left), left)?);
        join.right = Arc::new(self.push(take(join.right), right)?);
        let mut residual = extract_keys(&mut join, on);
        residual.extend(fixed);
        join.filter = balanced(residual, Expr::and);
        Ok(filter(LogicalPlan::Join(join), above))
    }
}

/// An outer join need not pad the rows that a filter above will reject.
fn tightened(join: &Join, above: &[Expr]) -> JoinType {
    let needs = |side: &LogicalPlan| above.iter().any(|test| rejects_nulls(test, side.schema()));
    match join.join_type {
        JoinType::Left if needs(&join.right) => JoinType::Inner,
        JoinType::Right if needs(&join.left) => JoinType::Inner,
        JoinType::Full => match (needs(&join.left), needs(&join.right)) {
            (true, true) => JoinType::Inner,
            (true, false) => JoinType::Left,
            (false, true) => JoinType::Right,
            (false, false) => JoinType::Full,
        },
        other => other,
    }
}

fn sides(join: &Join) -> [Side<'_>; 2] {
    use JoinType::*;
    let kind = join.join_type;
    let side = |schema, kind| Side {
        schema,
        takes_filters: matches!(kind, Inner | Left | LeftSemi | LeftAnti | LeftMark),
        takes_conditions: !matches!(kind, Full | Left | LeftAnti | LeftMark),
        conjuncts: vec![],
    };
    [side(join.left.schema().as_ref(), kind), side(join.right.schema().as_ref(), kind.swap())]
}

/// A filter on the preserved side's key also holds for every row that matches it.
fn carried_across(sides: &[Side; 2], above: &[Expr], on: &[Expr]) -> Result<Vec<Expr>> {
    let Some(preserved) = sides.iter().find(|side| side.takes_filters) else { return Ok(vec![]) };
    let tests: Vec<Expr> =
        above.iter().filter(|test| reads_only(test, preserved.schema)).cloned().collect();
    let equalities: Vec<_> = on.iter().filter_map(equated_columns).collect();
    for_equal_columns(&tests, &equalities)
}

/// Hands conjuncts to the sides that `accept` them, and returns those that must stay.
fn distribute(conjuncts: Vec<Expr>, sides: &mut [Side; 2], accept: fn(&Side) -> bool) -> Vec<Expr> {
    let mut staying = vec![];
    for conjunct in conjuncts {
        match sides.iter_mut().find(|side| accept(side) && reads_only(&conjunct, side.schema)) {
            Some(side) => side.conjuncts.push(conjunct),
            None => staying.push(conjunct),
        }
    }
    for side in sides.iter_mut().filter(|side| accept(side)) {
        let consequences = staying.iter().filter_map(|conjunct| implied(conjunct, side.schema));
        side.conjuncts.extend(consequences.flat_map(factored_conjuncts));
    }
    staying
}

/// Makes the equalities between the two sides the join's keys, and returns the other conjuncts.
fn extract_keys(join: &mut Join, conjuncts: Vec<Expr>) -> Vec<Expr> {
    let is_of =
        |expr: &Expr, side: &LogicalPlan| expr.any_column_refs() && reads_only(expr, side.schema());
    let (mut residual, mut strict_keys) = (vec![], vec![]);
    for conjunct in conjuncts {
        let conjunct = as_null_safe_equality(&conjunct).unwrap_or(conjunct);
        let (key, op) = match &conjunct {
            Expr::BinaryExpr(pair)
                if matches!(pair.op, Operator::Eq | Operator::IsNotDistinctFrom) =>
            {
                let orders = [(&pair.left, &pair.right), (&pair.right, &pair.left)].into_iter();
                let mut keys =
                    orders.filter(|(l, r)| is_of(l, &join.left) && is_of(r, &join.right));
                (keys.next().map(|(l, r)| (l.as_ref().clone(), r.as_ref().clone())), pair.op)
            }
            _ => (None, Operator::Eq),
        };
        let Some(key) = key else {
            residual.push(conjunct);
            continue;
        };
        match op {
            Operator::Eq => strict_keys.push(key.0.clone()),
            _ => join.null_equality = NullEquality::NullEqualsNull,
        }
        if !join.on.contains(&key) {
            join.on.push(key);
        }
    }
    // A join has one rule for NULLs in all of its keys.
    if join.null_equality == NullEquality::NullEqualsNull {
        residual.extend(strict_keys.into_iter().map(Expr::is_not_null));
    }
    residual
}
