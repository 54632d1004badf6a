//! Makes `transform(list, x -> body)` the call `transform(list, 'x', body)`.
//!
//! The parser would take the arrow for the operator of JSON, which binds more tightly than a comparison.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::names::folded;
use crate::syntax::takes_lambda;

pub fn desugar(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut kept: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    // For each open bracket, whether it is that of a call which has not had its lambda yet.
    let mut awaits_lambda = Vec::new();
    for token in tokens {
        let last = |back: usize| kept.len().checked_sub(back).map(|at| &kept[at].token);
        let is_word = |back, word: &str| matches!(last(back), Some(Token::Word(it)) if it.value.eq_ignore_ascii_case(word));
        // How far back the lambda begins, and its parameter.
        let head = match (&token.token, awaits_lambda.last()) {
            (Token::LParen | Token::LBracket | Token::LBrace, _) => {
                let is_call = matches!(last(1), Some(Token::Word(it)) if takes_lambda(&it.value));
                awaits_lambda.push(is_call && token.token == Token::LParen);
                None
            }
            (Token::RParen | Token::RBracket | Token::RBrace, _) => awaits_lambda.pop().and(None),
            (Token::Arrow, Some(true)) if last(1) == Some(&Token::RParen) => {
                Some((3, 2)).filter(|_| last(3) == Some(&Token::LParen))
            }
            (Token::Arrow, Some(true)) => Some((1, 1)),
            (Token::Colon, Some(true)) if is_word(2, "lambda") => Some((2, 1)),
            _ => None,
        };
        if let Some((length, parameter)) = head
            && last(length + 1) == Some(&Token::Comma)
            && let Some(Token::Word(parameter)) = last(parameter)
        {
            let name = Token::SingleQuotedString(folded(&parameter.to_ident(token.span)));
            kept.truncate(kept.len() - length);
            kept.extend([name, Token::Comma].map(|it| TokenWithSpan::new(it, token.span)));
            awaits_lambda.last_mut().into_iter().for_each(|it| *it = false);
        } else {
            kept.push(token);
        }
    }
    kept
}
