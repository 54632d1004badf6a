//! The syntax of `CREATE VIEW`.

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use pivotwell_catalog::WrittenName;
use pivotwell_dialect::folded;
use pivotwell_protocol::Result;
use pivotwell_sql::tables::written_name;
use serde::{Deserialize, Serialize};

use super::utility::query_after;
use super::{Command, Statement};
use crate::session::script::{Piece, syntax};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateView {
    pub name: WrittenName,
    pub temporary: bool,
    pub columns: Vec<String>,
    pub query: Statement,
    pub replace: bool,
    pub if_not_exists: bool,
}

/// `None` if the statement creates something else.
pub(super) fn parse(parser: &mut Parser, piece: &Piece) -> Result<Option<Command>> {
    parser.advance_token();
    if parser.parse_keywords(&[K::MATERIALIZED, K::VIEW]) {
        return super::materialized::parse_create(parser, piece).map(Some);
    }
    let replace = parser.parse_keywords(&[K::OR, K::REPLACE]);
    let temporary = parser.parse_one_of_keywords(&[K::TEMP, K::TEMPORARY]).is_some();
    if !parser.parse_keyword(K::VIEW) {
        return Ok(None);
    }
    let if_not_exists = !replace && parser.parse_keywords(&[K::IF, K::NOT, K::EXISTS]);
    let name = written_name(&parser.parse_object_name(false).map_err(syntax)?)?;
    let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false);
    let columns = columns.map_err(syntax)?.iter().map(folded).collect();
    let query = query_after(parser, piece)?;
    Ok(Some(Command::CreateView(Box::new(CreateView {
        name,
        temporary,
        columns,
        query,
        replace,
        if_not_exists,
    }))))
}
