//! Bounds on a statement's size, so that no text can exhaust a stack or plan for ever.

mod plan;

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Query, Select, SetExpr, TableFactor, Visitor,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::Visit;

pub use self::plan::{check_plan, check_repeats};
use crate::names::folded;

/// Of expressions and queries within each other. Chains of `AND` and `OR` are balanced first.
pub const DEEPEST_NESTING: usize = 128;
/// Of tables and `SELECT`s, counting those of a `WITH` query once for each use.
const MOST_RELATIONS: usize = 2_000;
/// Of the items that are written in one select list or `GROUP BY`.
const MOST_ITEMS: usize = 4_096;
const MOST_WINDOW_CALLS: usize = 256;
/// Of the text. Its tokens and its tree take up to some hundred times as much.
const MOST_BYTES: usize = 4 << 20;
const STACK_BYTES: usize = 64 << 20;
/// A longer chain of operators than this holds overflows it, and ends the process that parses it.
const LARGEST_STACK_BYTES: usize = 256 << 20;

pub fn check_length(bytes: usize) -> Result<()> {
    if bytes <= MOST_BYTES {
        return Ok(());
    }
    Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too long").with_hint(format!(
        "It can have {} MiB. Put long lists of values in a table.",
        MOST_BYTES >> 20
    )))
}

/// For a statement in which so many views have been expanded, the last at this depth.
pub fn check_views(expanded: usize, depth: usize) -> Result<()> {
    match (expanded > MOST_RELATIONS, depth > DEEPEST_NESTING) {
        (true, _) => Err(too_large()),
        (_, true) => Err(too_deep()),
        _ => Ok(()),
    }
}

/// Runs `work` on a stack that holds any statement within the limits.
pub fn with_deep_stack<T>(work: impl FnOnce() -> T) -> T {
    with_stack_for(0, work)
}

/// A chain of operators nests as deeply as its text is long, until it has been checked.
pub fn with_stack_for<T>(text_bytes: usize, work: impl FnOnce() -> T) -> T {
    let bytes = (STACK_BYTES + 256 * text_bytes).min(LARGEST_STACK_BYTES);
    stacker::maybe_grow(bytes / 2, bytes, work)
}

pub fn too_deep() -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too deeply nested")
        .with_hint(format!("Expressions and subqueries can nest {DEEPEST_NESTING} deep."))
}

fn too_large() -> Error {
    too_many(MOST_RELATIONS, "tables and SELECTs, counting each use of a WITH query or a view")
}

pub fn too_many(most: usize, what: &str) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
        .with_hint(format!("It can have {most} {what}."))
}

/// The parser does not bound how deeply types nest, as in `int[][]` or `ARRAY<ARRAY<int>>`.
pub fn check_types(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut brackets, mut dimensions, mut angles) = (0_usize, 0, 0);
    for pair in tokens.windows(2) {
        match (&pair[0].token, &pair[1].token) {
            (Token::RBracket, Token::LBracket) => dimensions += 1,
            (_, Token::LBracket) => dimensions = 0,
            (Token::Word(word), Token::Lt) => {
                angles += usize::from(matches!(word.keyword, Keyword::ARRAY | Keyword::STRUCT));
            }
            (_, Token::LParen) => brackets += 1,
            (_, Token::RParen) => brackets = brackets.saturating_sub(1),
            _ => {}
        }
        if dimensions.max(angles).max(brackets / 2) > DEEPEST_NESTING {
            return Err(too_deep());
        }
    }
    Ok(())
}

pub fn check(statement: &impl Visit) -> Result<()> {
    statement.visit(&mut Measure::default()).break_value().map_or(Ok(()), Err)
}

/// For a query that reads `views` of these sizes. Returns its own, in tables and `SELECT`s.
pub fn check_with_views(query: &Query, views: &HashMap<String, usize>) -> Result<usize> {
    let mut measure = Measure { relations_by_name: views.clone(), ..Measure::default() };
    query.visit(&mut measure).break_value().map_or(Ok(measure.relations), Err)
}

#[derive(Default)]
struct Measure {
    depth: usize,
    relations: usize,
    window_calls: usize,
    /// For each query being visited: the `relations` before it.
    starts: Vec<usize>,
    /// The name of each `WITH` query, by its address.
    names: HashMap<*const Query, String>,
    relations_by_name: HashMap<String, usize>,
}

impl Measure {
    fn descend(&mut self) -> ControlFlow<Error> {
        self.depth += 1;
        if self.depth > DEEPEST_NESTING {
            ControlFlow::Break(too_deep())
        } else {
            ControlFlow::Continue(())
        }
    }

    fn count(&mut self, relations: usize) -> ControlFlow<Error> {
        self.relations += relations;
        if self.relations > MOST_RELATIONS {
            ControlFlow::Break(too_large())
        } else {
            ControlFlow::Continue(())
        }
    }
}

impl Visitor for Measure {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            self.names.insert(cte.query.as_ref(), folded(&cte.alias.name));
        }
        self.starts.push(self.relations);
        self.count(query.pipe_operators.len())?;
        let mut parts = vec![query.body.as_ref()];
        while let Some(part) = parts.pop() {
            match part {
                SetExpr::SetOperation { left, right, .. } => parts.extend([left.as_ref(), right]),
                _ => self.count(1)?,
            }
        }
        self.descend()
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        self.depth -= 1;
        let own = self.relations - self.starts.pop().unwrap_or(0);
        if let Some(name) = self.names.remove(&std::ptr::from_ref(query)) {
            let known = self.relations_by_name.entry(name).or_default();
            *known = own.max(*known);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        let TableFactor::Table { name, .. } = table else { return self.count(1) };
        let name = name.0.last().and_then(|part| part.as_ident()).map(folded);
        self.count(name.and_then(|name| self.relations_by_name.get(&name).copied()).unwrap_or(1))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        let groups = match &select.group_by {
            GroupByExpr::Expressions(keys, _) => keys.len(),
            GroupByExpr::All(_) => 0,
        };
        match select.projection.len().max(groups) > MOST_ITEMS {
            true => ControlFlow::Break(too_many(MOST_ITEMS, "items in a select list or GROUP BY")),
            false => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        self.window_calls +=
            usize::from(matches!(expr, Expr::Function(call) if call.over.is_some()));
        if self.window_calls > MOST_WINDOW_CALLS {
            return ControlFlow::Break(too_many(MOST_WINDOW_CALLS, "calls of window functions"));
        }
        self.descend()
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}
