//! The syntax of `RESTORE`.

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_catalog::WrittenName;
use pivotwell_protocol::Result;
use pivotwell_sql::tables::written_name;
use serde::{Deserialize, Serialize};

use super::{Command, backup};
use crate::session::script::{Piece, syntax};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    pub table: WrittenName,
    /// An expression, in SQL.
    pub time: String,
}

pub fn parse(parser: &mut Parser, piece: &Piece) -> Result<Command> {
    let wrong = |error| {
        syntax(error).with_hint("Write RESTORE TABLE name TO TIMESTAMP '…', RESTORE TABLE name FROM '…' or RESTORE CLUSTER FROM '…'.")
    };
    parser.advance_token();
    if backup::take(parser, "CLUSTER") {
        return backup::parse_restore(parser, None);
    }
    parser.expect_keyword_is(K::TABLE).map_err(wrong)?;
    let table = written_name(&parser.parse_object_name(false).map_err(wrong)?)?;
    if parser.peek_keyword(K::FROM) {
        return backup::parse_restore(parser, Some(table));
    }
    parser.expect_keywords(&[K::TO, K::TIMESTAMP]).map_err(wrong)?;
    let _ = parser.parse_keywords(&[K::AS, K::OF]);
    let rest = parser.index()..piece.tokens.len();
    let Some(time) = piece.part(rest.clone()) else {
        return parser.expected("a time", parser.peek_token()).map_err(wrong);
    };
    rest.for_each(|_| parser.advance_token());
    Ok(Command::Restore(Restore { table, time: time.text.into() }))
}
