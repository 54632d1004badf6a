//! The syntax of `CREATE MATERIALIZED VIEW` and of `REFRESH`.

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use pivotwell_catalog::{QualifiedName, WrittenName};
use pivotwell_dialect::folded;
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::tables::written_name;
use serde::{Deserialize, Serialize};

use super::Command;
use super::create_view::CreateView;
use super::utility::query_in;
use crate::session::ddl::Words;
use crate::session::script::{Piece, syntax};

/// What is written into a materialized view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filling {
    /// No client sends it. It makes the table of a view that has just been made.
    First {
        table: QualifiedName,
        query: QualifiedName,
    },
    Refresh(WrittenName),
}

/// From after `CREATE MATERIALIZED VIEW`.
pub(super) fn parse_create(parser: &mut Parser, piece: &Piece) -> Result<Command> {
    let if_not_exists = parser.parse_keywords(&[K::IF, K::NOT, K::EXISTS]);
    let name = written_name(&parser.parse_object_name(false).map_err(syntax)?)?;
    let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false);
    let columns = columns.map_err(syntax)?.iter().map(folded).collect();
    parser.expect_keyword_is(K::AS).map_err(syntax)?;
    let ends_in = |words: &str| {
        let start = piece.tokens.len().checked_sub(words.split(' ').count())?;
        Words::new(&piece.tokens[start..]).take(words).then_some(start)
    };
    let end = ends_in("WITH DATA").or(ends_in("WITH NO DATA")).unwrap_or(piece.tokens.len());
    let query = query_in(parser, piece, parser.index()..end)?;
    with_data(parser)?;
    let view = CreateView { name, temporary: false, columns, query, replace: false, if_not_exists };
    Ok(Command::CreateMaterialized(view.into()))
}

/// Every refresh lets others read on, as one that says `CONCURRENTLY` does.
pub(super) fn parse_refresh(parser: &mut Parser) -> Result<Command> {
    parser.advance_token();
    parser.expect_keywords(&[K::MATERIALIZED, K::VIEW]).map_err(syntax)?;
    let _ = parser.parse_keyword(K::CONCURRENTLY);
    let name = written_name(&parser.parse_object_name(false).map_err(syntax)?)?;
    with_data(parser).map(|()| Command::Fill(Filling::Refresh(name)))
}

fn with_data(parser: &mut Parser) -> Result<()> {
    if parser.parse_keywords(&[K::WITH, K::NO, K::DATA]) {
        return Err(Error::unsupported("WITH NO DATA").with_hint("Leave it out."));
    }
    let _ = parser.parse_keywords(&[K::WITH, K::DATA]);
    Ok(())
}
