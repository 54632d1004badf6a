//! What is accepted is obeyed: refuses whatever the parser reads and nothing after it carries out.
//!
//! The parser knows the syntax of a dozen systems, and DataFusion's planner skips some fields of its
//! tree without a word. So each node is taken apart here, and each of its fields gets one verdict:
//!
//! - It is refused, if it is set.
//! - It is bound to `_`. Then it is only a spelling, or a later step carries it out or refuses it.
//!
//! No pattern here has a rest, and a wildcard arm can only refuse. So when the parser gains a field or
//! a variant, that is refused, or else this fails to compile until it has its verdict. What the parser leaves out of the tree is found by
//! [`swallowed`].

#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod call;
mod changes;
mod expr;
pub mod misread;
mod query;
mod statement;
mod swallowed;
mod types;

use std::ops::ControlFlow;

use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{Expr, Query, Select, TableFactor, Visitor};
use pivotwell_protocol::{Error, Result};

pub use self::swallowed::Keywords;
use crate::syntax::flow;

pub fn check(statement: &Statement) -> Result<()> {
    statement::any(statement)
}

/// Checks each node of the queries and expressions that it visits.
struct Nodes;

impl Visitor for Nodes {
    type Break = Error;

    fn pre_visit_query(&mut self, node: &Query) -> ControlFlow<Error> {
        flow(query::query(node))
    }

    fn pre_visit_select(&mut self, node: &Select) -> ControlFlow<Error> {
        flow(query::select(node))
    }

    fn pre_visit_table_factor(&mut self, node: &TableFactor) -> ControlFlow<Error> {
        flow(query::table(node))
    }

    fn pre_visit_expr(&mut self, node: &Expr) -> ControlFlow<Error> {
        flow(expr::expr(node))
    }
}

/// Fails for the first of the clauses that is used.
fn refuse<const N: usize>(clauses: [(bool, &str); N]) -> Result<()> {
    clauses.into_iter().find(|(used, _)| *used).map_or(Ok(()), |(_, clause)| unsupported(clause))
}

fn unsupported(what: impl std::fmt::Display) -> Result<()> {
    Err(Error::unsupported(what))
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_pattern_skips_a_field() {
        for source in [
            include_str!("accepted/call.rs"),
            include_str!("accepted/changes.rs"),
            include_str!("accepted/expr.rs"),
            include_str!("accepted/query.rs"),
            include_str!("accepted/statement.rs"),
            include_str!("accepted/types.rs"),
        ] {
            let source: String = source.split_whitespace().collect();
            assert!(!source.contains("..}") && !source.contains("..)"));
        }
    }
}
