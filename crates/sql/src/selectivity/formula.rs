//! Estimates from distinct counts, ranges and NULL shares, for where a sample cannot tell.
//!
//! Values are taken to be spread evenly, and columns to be independent.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use pivotwell_dialect::{Attempt, CHECKED};

use super::Estimator;
use super::profile::{Profile, position};

/// Of a predicate that says nothing that can be used.
pub(super) const UNKNOWN: f64 = 0.5;
const EQUALITY: f64 = 0.05;
const INEQUALITY: f64 = 1.0 / 3.0;
const PATTERN: f64 = 0.1;
/// Of a bound beyond the known range. New rows most often lie just there.
const BEYOND_RANGE: f64 = 0.001;
/// Of `IS NULL` on a column without NULLs, which an outer join may have given some.
const UNEXPECTED_NULLS: f64 = 0.05;

impl Estimator {
    #[recursive::recursive]
    pub(super) fn by_formula(&self, predicate: &Expr) -> f64 {
        let negate_if = |negated: bool, subject: &Expr, share: f64| {
            if negated {
                (1.0 - self.of(subject).null_share - share).max(BEYOND_RANGE)
            } else {
                share
            }
        };
        let is_error = |it: &Expr| matches!(Attempt::of(it), Some((Attempt::Error, _)));
        match predicate {
            // Hardly a row fails.
            _ if let Some((_, tried)) = Attempt::of(predicate) => self.by_formula(tried),
            Expr::IsNotNull(error) if is_error(error) => 0.0,
            Expr::IsNull(error) if is_error(error) => 1.0,
            Expr::ScalarFunction(call) if call.func == *CHECKED => self.by_formula(&call.args[0]),
            Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
                self.conjunction(&split_conjunction(predicate)).1
            }
            Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => {
                let options = split_binary(predicate, Operator::Or).into_iter();
                1.0 - options.map(|option| 1.0 - self.selectivity(option)).product::<f64>()
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::Eq | Operator::IsNotDistinctFrom => self.equal(left, right),
                Operator::NotEq => negate_if(true, left, self.equal(left, right)),
                Operator::IsDistinctFrom => (1.0 - self.equal(left, right)).max(BEYOND_RANGE),
                Operator::RegexMatch | Operator::RegexIMatch => PATTERN,
                Operator::RegexNotMatch | Operator::RegexNotIMatch => 1.0 - PATTERN,
                _ => Bound::of(predicate).map_or(INEQUALITY, |bound| self.bounded(&bound)),
            },
            Expr::Between(between) => {
                let subject = || between.expr.as_ref().clone();
                let (low, high) = (between.low.as_ref().clone(), between.high.as_ref().clone());
                let inside = self.by_formula(&subject().gt_eq(low).and(subject().lt_eq(high)));
                negate_if(between.negated, &between.expr, inside)
            }
            Expr::InList(list) => {
                let any: f64 = list.list.iter().map(|item| self.equal(&list.expr, item)).sum();
                negate_if(list.negated, &list.expr, any.min(1.0))
            }
            Expr::Like(like) | Expr::SimilarTo(like) => {
                negate_if(like.negated, &like.expr, PATTERN)
            }
            Expr::IsNull(subject) | Expr::IsUnknown(subject) => match self.of(subject).null_share {
                0.0 => UNEXPECTED_NULLS,
                share => share,
            },
            Expr::IsNotNull(subject) | Expr::IsNotUnknown(subject) => {
                (1.0 - self.of(subject).null_share).max(BEYOND_RANGE)
            }
            Expr::Not(inner) | Expr::IsFalse(inner) | Expr::IsNotTrue(inner) => {
                (1.0 - self.selectivity(inner)).max(BEYOND_RANGE)
            }
            Expr::IsTrue(inner) | Expr::IsNotFalse(inner) => self.selectivity(inner),
            Expr::Literal(value, _) => f64::from(*value == ScalarValue::Boolean(Some(true))),
            Expr::ScalarFunction(_) => INEQUALITY,
            _ => UNKNOWN,
        }
    }

    /// The share that passes all of the conjuncts, given the share of each. A lower and an upper
    /// bound on one value are not independent: what one drops, the other keeps.
    pub(super) fn combine(&self, conjuncts: &[(&Expr, f64)]) -> f64 {
        let mut independent = 1.0;
        let mut intervals: Vec<(&Expr, [f64; 2])> = Vec::new();
        for &(conjunct, share) in conjuncts {
            let bound = Bound::of(conjunct).filter(|bound| self.of(bound.subject).range.is_some());
            let Some(bound) = bound else {
                independent *= share;
                continue;
            };
            let at = intervals.iter().position(|(subject, _)| *subject == bound.subject);
            let at = at.unwrap_or_else(|| {
                intervals.push((bound.subject, [f64::NEG_INFINITY, f64::INFINITY]));
                intervals.len() - 1
            });
            intervals[at].1 = bound.narrow(intervals[at].1, self.of(bound.subject).grain);
        }
        let intervals =
            intervals.into_iter().map(|(subject, ends)| inside(&self.of(subject), ends));
        independent * intervals.product::<f64>()
    }

    fn of(&self, subject: &Expr) -> Profile {
        self.derive(subject, &DataType::Float64)
    }

    fn equal(&self, a: &Expr, b: &Expr) -> f64 {
        let (a, b) = (self.of(a), self.of(b));
        let known = a.values().into_iter().chain(b.values()).fold(1.0, f64::max);
        let share = match a.values().and(b.values()) {
            Some(_) => 1.0 / known,
            None => EQUALITY.min(1.0 / known),
        };
        share * (1.0 - a.null_share) * (1.0 - b.null_share)
    }

    fn bounded(&self, bound: &Bound) -> f64 {
        let profile = self.of(bound.subject);
        inside(&profile, bound.narrow([f64::NEG_INFINITY, f64::INFINITY], profile.grain))
    }
}

/// The share of rows from the first end up to, but not including, the second.
fn inside(profile: &Profile, [from, to]: [f64; 2]) -> f64 {
    let Some((min, max)) = profile.range else { return INEQUALITY };
    let end = max + profile.grain;
    let covered = match end - min {
        0.0 => f64::from(from <= min && min <= to),
        span => (to.min(end) - from.max(min)) / span,
    };
    (1.0 - profile.null_share) * if covered > 0.0 { covered } else { BEYOND_RANGE }
}

/// `subject op at`.
struct Bound<'a> {
    subject: &'a Expr,
    op: Operator,
    at: f64,
}

impl<'a> Bound<'a> {
    fn of(predicate: &'a Expr) -> Option<Self> {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = predicate else { return None };
        if !matches!(op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq) {
            return None;
        }
        match (left.as_literal(), right.as_literal()) {
            (_, Some(at)) => Some(Self { subject: left, op: *op, at: position(at)? }),
            (Some(at), _) => Some(Self { subject: right, op: op.swap()?, at: position(at)? }),
            _ => None,
        }
    }

    fn narrow(&self, [from, to]: [f64; 2], grain: f64) -> [f64; 2] {
        match self.op {
            Operator::Gt => [from.max(self.at + grain), to],
            Operator::GtEq => [from.max(self.at), to],
            Operator::LtEq => [from, to.min(self.at + grain)],
            _ => [from, to.min(self.at)],
        }
    }
}
