//! The syntax of `PREPARE` and `EXECUTE`.

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::folded;
use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use super::utility::query_after;
use super::{Command, Statement};
use crate::session::Parameter;
use crate::session::script::{Piece, syntax};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepared {
    pub query: Statement,
    /// The types of the first parameters, as they were written.
    pub declared: Vec<String>,
    /// A NULL for each parameter, once it has been prepared.
    pub parameters: Vec<Parameter>,
    /// Tells it from an earlier one of its name, once it has been prepared.
    pub key: u64,
}

/// `None` if the statement is neither of these.
pub(super) fn parse(parser: &mut Parser, piece: &Piece) -> Result<Option<Command>> {
    let Some(verb) = parser.parse_one_of_keywords(&[K::PREPARE, K::EXECUTE]) else {
        return Ok(None);
    };
    let name = folded(&parser.parse_identifier().map_err(syntax)?);
    let mut list = Vec::new();
    if parser.consume_token(&Token::LParen) {
        let item = |parser: &mut Parser| {
            let start = parser.index();
            let mut depth = 0_usize;
            loop {
                match parser.peek_token().token {
                    Token::EOF => break,
                    Token::Comma | Token::RParen if depth == 0 => break,
                    Token::LParen | Token::LBracket => depth += 1,
                    Token::RParen | Token::RBracket => depth = depth.saturating_sub(1),
                    _ => {}
                }
                parser.advance_token();
            }
            let part = piece.part(start..parser.index()).map(|part| part.text.to_owned());
            part.map_or_else(|| parser.expected("a value or a type", parser.peek_token()), Ok)
        };
        list = parser.parse_comma_separated(item).map_err(syntax)?;
        parser.expect_token(&Token::RParen).map_err(syntax)?;
    }
    Ok(Some(match verb {
        K::EXECUTE => Command::Execute { name, arguments: list },
        _ => {
            let query = query_after(parser, piece)?;
            let prepared =
                Box::new(Prepared { query, declared: list, parameters: Vec::new(), key: 0 });
            Command::Prepare { name, prepared }
        }
    }))
}
