//! Reads a statement word by word, where `sqlparser` does not know all of PostgreSQL's forms.

use datafusion::sql::sqlparser::tokenizer::{Span, Token};
use pivotwell_catalog::WrittenName;
use pivotwell_dialect::folded;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::name_of_parts;
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub struct Words<'a> {
    rest: &'a [Token],
    /// How the statement is written, for the hint of a syntax error.
    pub form: &'static str,
    /// The statement may hold a password, so no error quotes it.
    pub is_secret: bool,
}

/// A role as a statement names it. `None` is `CURRENT_USER`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role(pub Option<String>);

impl<'a> Words<'a> {
    pub fn new(tokens: &'a [Token]) -> Self {
        Self { rest: tokens, form: "", is_secret: false }
    }

    /// Passes these keywords, which are separated by spaces, if all of them are next.
    pub fn take(&mut self, keywords: &str) -> bool {
        let mut rest = self.rest;
        let are_next = keywords.split(' ').all(|wanted| {
            matches!(rest.split_off_first(), Some(Token::Word(word))
                if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted))
        });
        if are_next {
            self.rest = rest;
        }
        are_next
    }

    pub fn peek(&self, keywords: &str) -> bool {
        self.clone().take(keywords)
    }

    pub fn expect(&mut self, keywords: &str) -> Result<()> {
        if self.take(keywords) { Ok(()) } else { Err(self.error()) }
    }

    pub fn skip(&mut self, wanted: &Token) -> bool {
        self.rest.first() == Some(wanted) && self.rest.split_off_first().is_some()
    }

    /// Passes a pair of brackets. Returns the tokens inside, and how many of the statement's follow those.
    pub fn inside_brackets(&mut self) -> Result<(&'a [Token], usize)> {
        let mut depth = 0;
        let end = self.rest.iter().position(|token| {
            depth += i32::from(*token == Token::LParen) - i32::from(*token == Token::RParen);
            depth <= 0
        });
        let end = end.filter(|it| *it > 1).ok_or_else(|| self.error())?;
        let inside = &self.rest[1..end];
        self.rest = &self.rest[end + 1..];
        Ok((inside, self.rest.len() + 1))
    }

    pub fn is_at_end(&self) -> bool {
        self.rest.is_empty()
    }

    pub fn end(&self) -> Result<()> {
        if self.is_at_end() { Ok(()) } else { Err(self.error()) }
    }

    pub fn error(&self) -> Error {
        let message = match self.rest.first() {
            _ if self.is_secret => "syntax error".into(),
            Some(token) => format!("syntax error at or near \"{token}\""),
            None => "syntax error at end of input".into(),
        };
        Error::new(SqlState::SYNTAX_ERROR, message).with_hint(self.form)
    }

    /// What `read` makes of the next token, if anything.
    fn next<T>(&mut self, read: impl FnOnce(&'a Token) -> Option<T>) -> Result<T> {
        let value = self.rest.first().and_then(read).ok_or_else(|| self.error())?;
        self.rest.split_off_first();
        Ok(value)
    }

    pub fn name(&mut self) -> Result<String> {
        self.next(|token| match token {
            Token::Word(word) => Some(folded(&word.clone().into_ident(Span::empty()))),
            _ => None,
        })
    }

    pub fn text(&mut self) -> Result<String> {
        self.next(|token| match token {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => {
                Some(text.clone())
            }
            Token::DollarQuotedString(quoted) => Some(quoted.value.clone()),
            _ => None,
        })
    }

    pub fn number(&mut self) -> Result<String> {
        self.next(|token| matches!(token, Token::Number(..)).then(|| token.to_string()))
    }

    pub fn role(&mut self) -> Result<Role> {
        let is_current = self.take("CURRENT_USER") || self.take("CURRENT_ROLE");
        Ok(Role(if is_current { None } else { Some(self.name()?) }))
    }

    pub fn dotted(&mut self) -> Result<Vec<String>> {
        self.separated(&Token::Period, Self::name)
    }

    pub fn relation(&mut self) -> Result<WrittenName> {
        name_of_parts(self.dotted()?)
    }

    pub fn list<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.separated(&Token::Comma, item)
    }

    /// A list in brackets. It is empty if no bracket is next.
    pub fn bracketed<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if !self.skip(&Token::LParen) {
            return Ok(Vec::new());
        }
        let items = self.list(item)?;
        if self.skip(&Token::RParen) { Ok(items) } else { Err(self.error()) }
    }

    fn separated<T>(
        &mut self,
        by: &Token,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.skip(by) {
            items.push(item(self)?);
        }
        Ok(items)
    }
}
