//! What the parser lacks of PostgreSQL's `MERGE`, `UPDATE` and `DELETE`: some actions, and `ONLY`.

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use pivotwell_protocol::Result;

use super::tokenize;

/// An action that names only this column stands for `DO NOTHING`.
pub const DO_NOTHING: &str = "__do nothing";

pub fn desugar(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let keyword = |it: &TokenWithSpan| {
        if let Token::Word(word) = &it.token { word.keyword } else { K::NoKeyword }
    };
    if !tokens.iter().any(|it| matches!(keyword(it), K::MERGE | K::UPDATE | K::DELETE)) {
        return Ok(tokens);
    }
    let words = tokens.iter().enumerate().filter(|it| !matches!(it.1.token, Token::Whitespace(_)));
    let (places, words): (Vec<_>, Vec<_>) = words.map(|(at, it)| (at, keyword(it))).unzip();
    let (mut may_insert, mut replacements) = (None, Vec::new());
    for (at, next) in words.windows(4).enumerate() {
        // No table inherits from another, so the word changes nothing.
        if let [K::UPDATE, K::ONLY, ..]
        | [K::DELETE, K::FROM, K::ONLY, _]
        | [K::MERGE, K::INTO, K::ONLY, _] = next
        {
            let only = places[at + if next[1] == K::ONLY { 1 } else { 2 }];
            replacements.push((only..=only, String::new()));
        }
        let action = match (next, may_insert) {
            ([K::WHEN, K::MATCHED, ..] | [K::NOT, K::MATCHED, K::BY, K::SOURCE], _) => {
                may_insert = Some(false);
                continue;
            }
            ([K::WHEN, K::NOT, K::MATCHED, _], _) => {
                may_insert = Some(true);
                continue;
            }
            ([_, K::THEN, K::DO, K::NOTHING], Some(true)) => {
                (2, format!("INSERT (\"{DO_NOTHING}\") VALUES (0)"))
            }
            ([_, K::THEN, K::DO, K::NOTHING], Some(false)) => {
                (2, format!("UPDATE SET \"{DO_NOTHING}\" = 0"))
            }
            ([K::THEN, K::INSERT, K::DEFAULT, K::VALUES], Some(_)) => {
                (2, "VALUES (DEFAULT)".into())
            }
            _ => continue,
        };
        replacements.push((places[at + action.0]..=places[at + 3], action.1));
    }
    for (range, text) in replacements.into_iter().rev() {
        let span = tokens[*range.start()].span;
        tokens.splice(range, tokenize(&text)?.into_iter().map(|it| TokenWithSpan { span, ..it }));
    }
    Ok(tokens)
}
