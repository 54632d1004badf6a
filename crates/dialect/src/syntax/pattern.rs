//! `LIKE … ESCAPE` and `SIMILAR TO`, as a plain `LIKE` and a match of a regular expression.

use datafusion::logical_expr::ScalarUDF;
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Value, ValueWithSpan};

use super::exprs::{binary, call};
use crate::functions::{LIKE_PATTERN, SIMILAR_PATTERN};
use crate::parse::take;

pub fn respell(mut test: Expr) -> Expr {
    match &mut test {
        Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. }
            if escape_char.is_some() =>
        {
            **pattern = translated(&LIKE_PATTERN, pattern, escape_char.take());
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
    let escape = escape.map_or(Value::SingleQuotedString("\\".into()), |written| written.value);
    call(by.name(), vec![take(pattern), Expr::value(escape)])
}
