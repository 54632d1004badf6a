//! Lets `CREATE EXTERNAL TABLE` go without the `STORED AS` that the parser insists on.

use datafusion::sql::sqlparser::keywords::Keyword::{AS, CREATE, EXTERNAL, STORED, TABLE};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

use super::tokens::keyword_of;

/// The file type of a statement that states none.
pub const UNSTATED_FORMAT: &str = "\0UNSTATED";

pub fn mark_unstated(tokens: &mut Vec<TokenWithSpan>) {
    let (mut ends, mut start) = (Vec::new(), 0);
    for statement in tokens.split(|it| it.token == Token::SemiColon) {
        let words = statement.iter().filter(|it| !matches!(it.token, Token::Whitespace(_)));
        let mut words = words.map(|it| keyword_of(&it.token));
        if words.next() == Some(CREATE)
            && words.clone().take(4).tuple_windows().any(|pair: (_, _)| pair == (EXTERNAL, TABLE))
            && !words.tuple_windows().any(|pair: (_, _)| pair == (STORED, AS))
        {
            ends.push(start + statement.len());
        }
        start += statement.len() + 1;
    }
    for end in ends.into_iter().rev() {
        let clause = ["STORED", "AS", UNSTATED_FORMAT].map(Token::make_keyword);
        tokens.splice(end..end, clause.map(TokenWithSpan::wrap));
    }
}
