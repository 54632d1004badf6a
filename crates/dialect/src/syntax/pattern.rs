//! `LIKE … ESCAPE` and `SIMILAR TO`, as a plain `LIKE` and a match of a regular expression.

use datafusion::logical_expr::ScalarUDF;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Value, ValueWithSpan};

use super::exprs::{binary, call};
use crate::functions::{LIKE_PATTERN, SIMILAR_PATTERN};
use crate::parse::{ESCAPE, take};

pub fn respell(mut test: Expr) -> Expr {
    match &mut test {
        Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } => {
            if escape_char.is_some() || computed_escape(pattern).is_some() {
                **pattern = translated(&LIKE_PATTERN, pattern, escape_char.take());
            }
            test
        }
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            use BinaryOperator::{PGRegexMatch, PGRegexNotMatch};
            let pattern = translated(&SIMILAR_PATTERN, pattern, escape_char.take());
            binary(take(expr), if *negated { PGRegexNotMatch } else { PGRegexMatch }, pattern)
        }
        _ => test,
    }
}

fn translated(by: &ScalarUDF, pattern: &mut Expr, escape: Option<ValueWithSpan>) -> Expr {
    if let Some(both) = computed_escape(pattern) {
        return call(by.name(), both.map(take).into());
    }
    let escape = escape.map_or(Value::SingleQuotedString("\\".into()), |written| written.value);
    call(by.name(), vec![take(pattern), Expr::value(escape)])
}

/// The pattern itself and its escape, if that is more than a constant.
fn computed_escape(pattern: &mut Expr) -> Option<[&mut Expr; 2]> {
    let Expr::BinaryOp { left, op: BinaryOperator::Custom(op), right } = pattern else {
        return None;
    };
    (op == ESCAPE).then_some([left, right])
}
