//! `LIKE … ESCAPE` and `SIMILAR TO`. DataFusion knows no escape but the backslash, and takes a
//! `SIMILAR TO` pattern for a regular expression.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Value, ValueWithSpan};
use pivotwell_protocol::{Error, Result, SqlState};

pub fn respell(mut test: Expr) -> Result<Expr> {
    match &mut test {
        Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } => {
            let escape = escape_of(escape_char.take());
            if escape != Some('\\') {
                translate(pattern, escape, like)?;
            }
            Ok(test)
        }
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            translate(pattern, escape_of(escape_char.take()), similar)?;
            let op = if *negated {
                BinaryOperator::PGRegexNotMatch
            } else {
                BinaryOperator::PGRegexMatch
            };
            Ok(Expr::BinaryOp { left: expr.clone(), op, right: pattern.clone() })
        }
        _ => Ok(test),
    }
}

fn escape_of(written: Option<ValueWithSpan>) -> Option<char> {
    written.and_then(ValueWithSpan::into_string).map_or(Some('\\'), |text| text.chars().next())
}

/// `respelled` takes each character with whether it was escaped.
fn translate(
    pattern: &mut Expr,
    escape: Option<char>,
    respelled: fn(&[(char, bool)]) -> String,
) -> Result<()> {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) = pattern else {
        let message = "the pattern of SIMILAR TO, or of LIKE with ESCAPE, must be a constant";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    };
    let (mut characters, mut rest) = (vec![], text.chars());
    while let Some(next) = rest.next() {
        let escaped = (Some(next) == escape).then(|| rest.next()).flatten();
        characters.push((escaped.unwrap_or(next), escaped.is_some()));
    }
    *text = respelled(&characters);
    Ok(())
}

fn like(characters: &[(char, bool)]) -> String {
    let respelled = |&(next, escaped): &(char, bool)| match next {
        '\\' => r"\\".to_owned(),
        '%' | '_' if escaped => format!(r"\{next}"),
        _ => next.to_string(),
    };
    characters.iter().map(respelled).collect()
}

fn similar(characters: &[(char, bool)]) -> String {
    let (mut regex, mut in_class) = (String::new(), false);
    for &(next, escaped) in characters {
        match next {
            _ if escaped || next == '\\' => regex.extend(['\\', next]),
            '%' if !in_class => regex.push_str(".*"),
            '_' if !in_class => regex.push('.'),
            '.' | '^' | '$' if !in_class => regex.extend(['\\', next]),
            _ => {
                in_class = next == '[' || (in_class && next != ']');
                regex.push(next);
            }
        }
    }
    format!("(?s)^(?:{regex})$")
}
