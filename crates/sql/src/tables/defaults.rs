//! A column's `DEFAULT` is kept as the text that was written. The parser's printing of a tree does
//! not always read back as that tree.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, SelectItem};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::visit_expressions;

use super::creation::query;

/// The part of a `CREATE TABLE` in which no default has been looked for yet.
pub struct Written {
    characters: Vec<char>,
    tokens: Vec<TokenWithSpan>,
    next: usize,
}

impl Written {
    pub fn new(statement: &str) -> Result<Self> {
        let mut tokens = pivotwell_dialect::tokenize(statement)?;
        tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
        Ok(Self { characters: statement.chars().collect(), tokens, next: 0 })
    }

    /// The text of the statement's next default: the first after a `DEFAULT` that reads as `value`.
    pub fn default(&mut self, value: &Expr) -> Result<String> {
        let search = visit_expressions(value, |part| match part {
            Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        if search.is_break() {
            return Err(Error::unsupported("a subquery in DEFAULT"));
        }
        while let Some(word) = self.tokens.get(self.next) {
            self.next += 1;
            if matches!(&word.token, Token::Word(it) if it.keyword == Keyword::DEFAULT)
                && let Some(text) = self.beginnings().find(|text| reads_as(text, value))
            {
                return Ok(text);
            }
        }
        Err(Error::unsupported(format!("DEFAULT {value}")))
    }

    /// The texts from here to each word outside brackets, and to the end of the column.
    fn beginnings(&self) -> impl Iterator<Item = String> {
        let (rest, mut depth) = (&self.tokens[self.next..], Some(0));
        let ends = rest.windows(2).map_while(move |pair| {
            let inside = depth? + nesting(&pair[0].token);
            let ends_column = inside == 0 && matches!(pair[1].token, Token::Comma | Token::RParen);
            depth = (!ends_column).then_some(inside);
            let may_end = ends_column || inside == 0 && matches!(pair[1].token, Token::Word(_));
            Some(may_end.then_some(pair[0].span.end.column))
        });
        ends.flatten().filter_map(|end| {
            let text =
                self.characters.get(rest[0].span.start.column as usize - 1..end as usize - 1);
            text.map(String::from_iter)
        })
    }
}

fn nesting(token: &Token) -> i32 {
    match token {
        Token::LParen | Token::LBracket | Token::LBrace => 1,
        Token::RParen | Token::RBracket | Token::RBrace => -1,
        _ => 0,
    }
}

pub fn reads_as(text: &str, value: &Expr) -> bool {
    query(&format!("SELECT ({text})")).is_ok_and(|query| {
        let items = query.body.as_select().map_or(&[][..], |select| &select.projection);
        matches!(items, [SelectItem::UnnamedExpr(Expr::Nested(own))] if **own == *value)
    })
}
