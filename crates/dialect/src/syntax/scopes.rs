//! Which query a bare column name belongs to: the innermost that has a column of that name.
//!
//! The planner passes over a query that has two, as a `USING` join does, and looks further out. So
//! each bare name in a nested query is marked, and what the planner made of it is corrected.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Query, Select, SelectItem, VisitMut, VisitorMut,
};

use super::exprs::binary;
use crate::names::folded;
use crate::parse::take;

/// Operators that only [`mark`] writes, with a bare name on the left.
pub const PLAIN: &str = "plain name";
pub const MAYBE_SHARED: &str = "shared name";
/// And one with a column on the left that is an item of a select list.
pub const SELECTED: &str = "selected name";

/// The names that a statement's `USING` joins list. A `NATURAL` join can share any.
#[derive(Default)]
pub struct Shared {
    pub listed: HashSet<String>,
    pub any: bool,
}

impl Shared {
    pub fn has(&self, name: &str) -> bool {
        self.any || self.listed.contains(name)
    }

    pub fn is_empty(&self) -> bool {
        !self.any && self.listed.is_empty()
    }
}

pub fn mark(statement: &mut ast::Statement, shared: &Shared) {
    let _ = statement.visit(&mut Marker { shared, queries: 0, paths: 0 });
}

pub fn marked(name: &mut ast::Expr, operator: &str) {
    let (left, nothing) = (take(name), take(name));
    *name = binary(left, BinaryOperator::Custom(operator.into()), nothing);
}

struct Marker<'a> {
    shared: &'a Shared,
    /// How many of each enclose the node at hand. In `t.list[1]`, neither name is a bare column's.
    queries: usize,
    paths: usize,
}

impl VisitorMut for Marker<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        for item in select.projection.iter_mut().filter(|_| self.queries > 1) {
            if let SelectItem::UnnamedExpr(column) = item {
                marked(column, SELECTED);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        self.paths += usize::from(matches!(expr, ast::Expr::CompoundFieldAccess { .. }));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        match expr {
            ast::Expr::CompoundFieldAccess { .. } => self.paths -= 1,
            ast::Expr::Identifier(name) if self.queries > 1 && self.paths == 0 => {
                let operator = if self.shared.has(&folded(name)) { MAYBE_SHARED } else { PLAIN };
                marked(expr, operator);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// A name that `own` has is left for the planner to resolve there, or to call ambiguous.
pub fn plain(name: Expr, own: &DFSchema) -> Expr {
    match name {
        Expr::OuterReferenceColumn(_, it) if own.has_column_with_unqualified_name(&it.name) => {
            Expr::Column(Column::new_unqualified(it.name))
        }
        other => other,
    }
}

/// An enclosing query's column keeps its name, as any other does.
pub fn selected(item: Expr) -> Expr {
    match &item {
        Expr::OuterReferenceColumn(_, column) => item.clone().alias(&column.name),
        _ => item,
    }
}

/// A name that `own` lacks loses its table, and typing looks for it in the enclosing queries.
pub fn maybe_shared(name: Expr, own: &DFSchema) -> Expr {
    let (field, name) = match plain(name, own) {
        Expr::OuterReferenceColumn(field, column) => (field, column.name),
        Expr::Column(column) if !own.has_column_with_unqualified_name(&column.name) => {
            (Arc::new(Field::new(&column.name, DataType::Null, true)), column.name)
        }
        other => return other,
    };
    Expr::OuterReferenceColumn(field, Column::new_unqualified(name))
}
