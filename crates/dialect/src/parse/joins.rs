//! Writes out the brackets that a chain of joins implies.
//!
//! Joins are done from left to right, but a condition belongs to the nearest join that still needs
//! one. So `a JOIN b CROSS JOIN c ON …` is `a JOIN (b CROSS JOIN c) ON …`. The parser's own option for
//! this also nests what follows a `NATURAL JOIN`, and misses a `CROSS JOIN`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::keyword_of;

/// The joins within one pair of written brackets, each as the position of its `JOIN`.
#[derive(Default)]
struct Chain {
    without_condition: Vec<usize>,
    last: usize,
}

pub fn bracket_nested(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (mut chain, mut enclosing) = (Chain::default(), vec![]);
    let mut brackets = std::collections::HashMap::new();
    for (at, token) in tokens.iter().enumerate() {
        match (&token.token, keyword_of(&token.token)) {
            (Token::LParen, _) => enclosing.push(std::mem::take(&mut chain)),
            (Token::RParen, _) => chain = enclosing.pop().unwrap_or_default(),
            (Token::SemiColon, _) | (_, Keyword::SELECT) => chain = Chain::default(),
            (_, Keyword::JOIN) => {
                chain.last = at;
                chain.without_condition.extend(takes_condition(&tokens[..at]).then_some(at));
            }
            (_, Keyword::ON | Keyword::USING) => {
                if let Some(join) = chain.without_condition.pop().filter(|it| *it != chain.last) {
                    brackets.extend([(join + 1, Token::LParen), (at, Token::RParen)]);
                }
            }
            _ => {}
        }
    }
    if brackets.is_empty() {
        return tokens;
    }
    let with_bracket = |(at, token): (usize, TokenWithSpan)| {
        let bracket = brackets.remove(&at).map(|it| TokenWithSpan::new(it, token.span));
        bracket.into_iter().chain([token])
    };
    tokens.into_iter().enumerate().flat_map(with_bracket).collect()
}

/// Whether the `JOIN` after these tokens is neither natural nor a cross join.
fn takes_condition(before: &[TokenWithSpan]) -> bool {
    use Keyword::{ANTI, CROSS, FULL, INNER, LEFT, NATURAL, OUTER, RIGHT, SEMI};
    let mut words = before.iter().rev().map(|it| keyword_of(&it.token));
    let first = words.find(|it| !matches!(it, ANTI | FULL | INNER | LEFT | OUTER | RIGHT | SEMI));
    !matches!(first, Some(CROSS | NATURAL))
}
