//! The syntax of `VACUUM`.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_catalog::WrittenName;
use pivotwell_protocol::Result;
use pivotwell_sql::tables::written_name;
use serde::{Deserialize, Serialize};

use crate::session::script::syntax;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vacuum {
    /// With none, all that the user owns.
    pub tables: Vec<WrittenName>,
    pub analyzes: bool,
}

pub fn parse(parser: &mut Parser) -> Result<Vacuum> {
    parser.advance_token();
    let (has_brackets, mut vacuum) = (parser.consume_token(&Token::LParen), Vacuum::default());
    loop {
        match &*parser.peek_token().to_string().to_uppercase() {
            "ANALYZE" | "ANALYSE" => vacuum.analyzes = true,
            // It always rewrites files and always gives its notice, and rows have no age to freeze.
            "FULL" | "VERBOSE" | "FREEZE" => {}
            "," if has_brackets => {}
            _ => break,
        }
        parser.advance_token();
    }
    if has_brackets {
        parser.expect_token(&Token::RParen).map_err(syntax)?;
    }
    if parser.peek_token().token != Token::EOF {
        let names =
            parser.parse_comma_separated(|it| it.parse_object_name(false)).map_err(syntax)?;
        vacuum.tables = names.iter().map(written_name).collect::<Result<_>>()?;
    }
    Ok(vacuum)
}
