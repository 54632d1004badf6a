//! Each aggregate or window call of a volatile function draws its own values.
//!
//! The planner computes calls that look alike once, so these are made to look different.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, Query, Select, VisitMut, VisitorMut, visit_expressions_mut,
};
use pivotwell_protocol::{Error, Result};

use super::macros::fill;
use crate::names::folded;
use crate::parse::take;
use crate::session::is_aggregate;

const VOLATILE: [&str; 3] = ["gen_random_uuid", "random", "uuid"];

pub fn keep_apart(select: &mut Select) -> Result<()> {
    let mut calls = Calls::default();
    select.projection.visit(&mut calls).break_value().map_or(Ok(()), Err)?;
    select.having.visit(&mut calls).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Calls {
    /// How many subqueries enclose the node at hand. Each has its own turn.
    depth: usize,
    draws: usize,
}

fn name_of(call: &Function) -> String {
    call.name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default()
}

impl VisitorMut for Calls {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let Expr::Function(call) = expr else { return ControlFlow::Continue(()) };
        if self.depth > 0 || call.over.is_none() && !is_aggregate(&name_of(call)) {
            return ControlFlow::Continue(());
        }
        let mut number = |part: &mut Expr| {
            if !matches!(part, Expr::Function(it) if VOLATILE.contains(&name_of(it).as_str())) {
                return ControlFlow::Continue(());
            }
            self.draws += 1;
            let body = format!("CASE WHEN {} > 0 THEN $1 END", self.draws);
            super::flow(fill(&body, &[take(part)]).map(|numbered| *part = numbered))
        };
        visit_expressions_mut(&mut call.args, &mut number)?;
        visit_expressions_mut(&mut call.filter, &mut number)
    }
}
