//! What can be concluded from a predicate.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::{split_binary, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Operator};
use pivotwell_visit::TreeNode;

use crate::algebra::{balanced, contains, reads_only, replace};

/// The conjuncts of a predicate, after `(a AND b) OR (a AND c)` has become `a AND (b OR c)`.
pub fn factored_conjuncts(predicate: Expr) -> Vec<Expr> {
    split_conjunction_owned(predicate).into_iter().flat_map(factor).collect()
}

fn factor(conjunct: Expr) -> Vec<Expr> {
    let branches = branches(&conjunct);
    if branches.len() < 2 || conjunct.is_volatile() {
        return vec![conjunct];
    }
    let is_in = |term: &Expr, terms: &[&Expr]| terms.iter().any(|other| same_test(term, other));
    let mut shared = branches[0].clone();
    shared.retain(|term| branches[1..].iter().all(|branch| is_in(term, branch)));
    if shared.is_empty() {
        return vec![conjunct];
    }
    let rest_of = |branch: &Vec<&Expr>| {
        let rest = branch.iter().filter(|term| !is_in(term, &shared));
        balanced(rest.map(|&term| term.clone()).collect(), Expr::and)
    };
    let rests: Option<Vec<Expr>> = branches.iter().map(rest_of).collect();
    let rest = rests.and_then(|rests| balanced(rests, Expr::or));
    shared.iter().map(|&term| term.clone()).chain(rest).collect()
}

fn branches(predicate: &Expr) -> Vec<Vec<&Expr>> {
    split_binary(predicate, Operator::Or).into_iter().map(split_conjunction).collect()
}

/// `a = b OR (a IS NULL AND b IS NULL)` is true exactly where `a IS NOT DISTINCT FROM b` is.
pub fn as_null_safe_equality(predicate: &Expr) -> Option<Expr> {
    let mut branches = branches(predicate);
    branches.sort_by_key(Vec::len);
    let [equal, nulls] = &branches[..] else { return None };
    let [Expr::BinaryExpr(pair)] = equal[..] else { return None };
    let (left, right) = (pair.left.as_ref().clone(), pair.right.as_ref().clone());
    let are_tested = [&left, &right].iter().all(|&it| nulls.contains(&&it.clone().is_null()));
    (pair.op == Operator::Eq && nulls.len() == 2 && are_tested && left != right)
        .then(|| datafusion::logical_expr::binary_expr(left, Operator::IsNotDistinctFrom, right))
}

fn same_test(one: &Expr, other: &Expr) -> bool {
    match (one, other) {
        (Expr::BinaryExpr(a), Expr::BinaryExpr(b)) if a.op == Operator::Eq && b.op == a.op => {
            a == b || (a.left == b.right && a.right == b.left)
        }
        _ => one == other,
    }
}

/// A test of `schema`'s columns alone that follows from a disjunction over more than those.
#[recursive::recursive]
pub fn implied(predicate: &Expr, schema: &DFSchema) -> Option<Expr> {
    match predicate {
        _ if reads_only(predicate, schema) => {
            (predicate.any_column_refs() && cannot_fail(predicate)).then(|| predicate.clone())
        }
        Expr::BinaryExpr(pair) if matches!(pair.op, Operator::And | Operator::Or) => {
            match (implied(&pair.left, schema), pair.op, implied(&pair.right, schema)) {
                (Some(left), Operator::And, Some(right)) => Some(left.and(right)),
                (Some(left), Operator::Or, Some(right)) => Some(left.or(right)),
                (left, Operator::And, right) => left.or(right),
                _ => None,
            }
        }
        _ => None,
    }
}

/// A derived predicate meets rows that the written one would not have, so it must not raise errors.
pub fn cannot_fail(predicate: &Expr) -> bool {
    !contains(predicate, |part| match part {
        Expr::BinaryExpr(pair) => pair.op.is_numerical_operators(),
        Expr::Cast(_) | Expr::ScalarFunction(_) | Expr::HigherOrderFunction(_) => true,
        _ => false,
    })
}

pub fn equated_columns(conjunct: &Expr) -> Option<(&Column, &Column)> {
    match conjunct {
        Expr::BinaryExpr(pair) if pair.op == Operator::Eq => {
            pair.left.try_as_col().zip(pair.right.try_as_col())
        }
        _ => None,
    }
}

/// Each test of a single column, repeated for the columns that the `equalities` make equal to it.
pub fn for_equal_columns(tests: &[Expr], equalities: &[(&Column, &Column)]) -> Result<Vec<Expr>> {
    let mut derived = vec![];
    for test in tests.iter().filter(|_| !equalities.is_empty()) {
        let mut equal: Vec<&Column> = test.column_refs().into_iter().collect();
        if equal.len() != 1 || !cannot_fail(test) {
            continue;
        }
        while let Some(next) =
            equalities.iter().find_map(|(a, b)| match (equal.contains(a), equal.contains(b)) {
                (true, false) => Some(*b),
                (false, true) => Some(*a),
                _ => None,
            })
        {
            equal.push(next);
            derived.push(replace(test.clone(), |part| {
                part.try_as_col().map(|_| next.clone().into())
            })?);
        }
    }
    Ok(derived)
}

/// Whether a predicate fails for every row whose columns from `schema` are all NULL.
#[recursive::recursive]
pub fn rejects_nulls(predicate: &Expr, schema: &DFSchema) -> bool {
    match predicate {
        Expr::BinaryExpr(pair) if pair.op == Operator::And => {
            rejects_nulls(&pair.left, schema) || rejects_nulls(&pair.right, schema)
        }
        Expr::BinaryExpr(pair) if pair.op == Operator::Or => {
            rejects_nulls(&pair.left, schema) && rejects_nulls(&pair.right, schema)
        }
        Expr::IsNotNull(operand) | Expr::IsTrue(operand) | Expr::IsFalse(operand) => {
            becomes_null(operand, schema)
        }
        other => becomes_null(other, schema),
    }
}

#[recursive::recursive]
fn becomes_null(expr: &Expr, schema: &DFSchema) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let null = |operand: &Expr| becomes_null(operand, schema);
    match expr {
        Expr::Column(column) => schema.has_column(column),
        Expr::BinaryExpr(pair) => {
            let strict = pair.op.is_numerical_operators()
                || matches!(pair.op, Eq | NotEq | Lt | LtEq | Gt | GtEq);
            strict && (null(&pair.left) || null(&pair.right))
        }
        Expr::Not(operand) | Expr::Negative(operand) => null(operand),
        Expr::Cast(cast) => null(&cast.expr),
        Expr::Like(like) => null(&like.expr) || null(&like.pattern),
        Expr::InList(test) => !test.list.is_empty() && null(&test.expr),
        Expr::ScalarFunction(call) => call.func.inner().is_strict() && call.args.iter().any(null),
        _ => false,
    }
}

pub fn size(expr: &Expr) -> usize {
    let mut nodes = 0;
    let counted = expr.apply(|_| {
        nodes += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    counted.map_or(usize::MAX, |_| nodes)
}
