//! The parser knows only `ASOF JOIN t MATCH_CONDITION (…)`, which is a left join. The spelling whose
//! inequality is in `ON` is given the match condition `TRUE` if it says `LEFT`, and else `FALSE`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

pub fn add_match_conditions(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{ASOF, INNER, JOIN, LEFT, MATCH_CONDITION, NoKeyword, ON, OUTER, USING};
    let keyword = |token: Option<&TokenWithSpan>| match token.map(|it| &it.token) {
        Some(Token::Word(word)) => word.keyword,
        _ => NoKeyword,
    };
    // Each join whose condition has yet to come: its depth in brackets, and whether it says `LEFT`.
    let (mut open, mut depth) = (Vec::<(i64, bool)>::new(), 0);
    let mut kept: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    for token in tokens {
        match (&token.token, keyword(Some(&token))) {
            (Token::LParen, _) => depth += 1,
            (Token::RParen, _) => depth -= 1,
            (Token::SemiColon, _) => open.clear(),
            (_, JOIN) => {
                let kind = match [2, 1, 0].map(|back| keyword(kept.iter().nth_back(back))) {
                    [_, _, ASOF] => Some((0, false)),
                    [_, ASOF, INNER] => Some((1, false)),
                    [_, ASOF, LEFT] => Some((1, true)),
                    [ASOF, LEFT, OUTER] => Some((2, true)),
                    _ => None,
                };
                if let Some((words, is_left)) = kind {
                    kept.truncate(kept.len() - words);
                    open.push((depth, is_left));
                }
            }
            (_, word @ (ON | USING | MATCH_CONDITION)) => {
                if let Some((_, is_left)) = open.pop_if(|it| it.0 == depth)
                    && word != MATCH_CONDITION
                {
                    let flag = Token::make_keyword(if is_left { "TRUE" } else { "FALSE" });
                    let added = [
                        Token::make_keyword("MATCH_CONDITION"),
                        Token::LParen,
                        flag,
                        Token::RParen,
                    ];
                    kept.extend(added.map(|it| TokenWithSpan::new(it, token.span)));
                }
            }
            _ => {}
        }
        kept.push(token);
    }
    kept
}
