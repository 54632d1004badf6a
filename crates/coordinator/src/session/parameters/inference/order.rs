//! Numbers the uses of parameters in the order in which PostgreSQL analyses them.
//!
//! PostgreSQL gives a parameter the type that its first analysed use calls for, and refuses the statement if
//! that use ends up with another. It analyses a query's clauses in this order: `WITH`, `FROM`, the select list,
//! `WHERE`, `HAVING`, `ORDER BY`, `GROUP BY`, `DISTINCT ON`, `OFFSET` and `LIMIT`, and last the windows.
//! A statement that changes rows has its `WHERE` analysed before its `RETURNING` and its new values.
//! Within an expression it goes from left to right, except where [`Numbering::reorder_operands`] says otherwise.

use std::ops::{ControlFlow, Range};

use datafusion::sql::sqlparser::ast::{self, Expr, SetExpr, Visitor, VisitorMut};
use itertools::Itertools;
use pivotwell_visit::{Visit, VisitMut, visit_expressions, visit_expressions_mut};

use super::{Part, index, number_of, numbered, placeholder, unbracketed};

/// One use of a parameter.
pub struct NumberedUse {
    pub parameter: usize,
    /// PostgreSQL analyses the parameter's next use before it gives this one a type. It does so for a whole
    /// select item, and for an operand whose neighbour has that next use.
    pub waits_for_next: bool,
}

/// Replaces each placeholder with its number, which is its position in the result.
pub fn number_uses(query: &mut ast::Query, part: &Part) -> Vec<NumberedUse> {
    let mut numbering = Numbering::default();
    let _ = query.visit(&mut numbering);
    if let (Part::Changes { items, returns_last }, SetExpr::Select(select)) = (part, &*query.body) {
        let returning = Vec::from_iter(items.len()..select.projection.len());
        let in_order = if *returns_last { [items, &returning] } else { [&returning, items] };
        for item in in_order.into_iter().flatten().filter_map(|&at| select.projection.get(at)) {
            numbering.move_last(uses_in(item));
        }
    }
    let uses = numbering.uses;
    let order = (0..uses.len()).sorted_by_key(|&at| uses[at].rank).collect_vec();
    let numbers = (0..uses.len()).sorted_by_key(|&number| order[number]).collect_vec();
    let _ = visit_expressions_mut(query, |expr| {
        number_of(expr).into_iter().for_each(|at| *expr = numbered(numbers[at]));
        ControlFlow::<()>::Continue(())
    });
    let mut waits = vec![false; uses.len()];
    for of_parameter in order.iter().into_group_map_by(|&&at| uses[at].parameter).into_values() {
        for (&at, next) in of_parameter.into_iter().tuple_windows() {
            waits[at] = uses[at].typed_after.contains(next);
        }
    }
    let numbered_use =
        |at: usize| NumberedUse { parameter: uses[at].parameter, waits_for_next: waits[at] };
    order.into_iter().map(numbered_use).collect()
}

struct WrittenUse {
    parameter: usize,
    /// Uses are analysed in the order of their ranks.
    rank: usize,
    /// The uses in the expression, row or `SELECT` that gives this one its type.
    typed_after: Range<usize>,
}

/// Until it is done, a use is known by its position in the walk of the syntax tree.
#[derive(Default)]
struct Numbering {
    uses: Vec<WrittenUse>,
    last_rank: usize,
    /// The first use of each expression and `SELECT` that the walk is inside.
    starts: Vec<usize>,
}

impl Numbering {
    fn move_last(&mut self, mut uses: Vec<usize>) {
        uses.sort_by_key(|&at| self.uses[at].rank);
        for at in uses {
            self.last_rank += 1;
            self.uses[at].rank = self.last_rank;
        }
    }

    /// Ends an expression or a `SELECT`. Returns the uses inside it.
    fn leave(&mut self) -> Range<usize> {
        self.starts.pop().unwrap_or_default()..self.uses.len()
    }

    /// Those of `inside` that nothing has typed yet get their type once all of `after` are analysed.
    fn type_after(&mut self, inside: Range<usize>, after: Range<usize>) {
        for (at, open) in self.uses.iter_mut().enumerate().take(inside.end).skip(inside.start) {
            if open.typed_after.is_empty() {
                open.typed_after = if after.is_empty() { at..at + 1 } else { after.clone() };
            }
        }
    }

    /// PostgreSQL analyses a subquery before the value that is looked up in it. Its grammar turns some
    /// keyword forms into calls whose arguments are in another order.
    fn reorder_operands(&mut self, expr: &Expr) {
        match expr {
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. }
                if matches!(unbracketed(right), Expr::Subquery(_)) =>
            {
                self.move_last(uses_in(left))
            }
            Expr::InSubquery { expr: later, .. }
            | Expr::Position { expr: later, .. }
            | Expr::AtTimeZone { timestamp: later, .. }
            | Expr::Trim { trim_what: Some(later), .. } => self.move_last(uses_in(later)),
            Expr::Function(call) => {
                self.move_last(uses_in(&call.within_group));
                self.move_last(uses_in(&call.filter));
                let ast::FunctionArguments::List(arguments) = &call.args else { return };
                for clause in &arguments.clauses {
                    if let ast::FunctionArgumentClause::OrderBy(keys) = clause {
                        self.move_last(uses_in(keys));
                    }
                }
            }
            _ => {}
        }
    }

    /// The clauses that come after `HAVING`. The `query` has those that are written after the `select`.
    fn reorder_last_clauses(&mut self, select: &ast::Select, query: Option<&ast::Query>) {
        let mut windows = Windows::default();
        for named in &select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = &named.1 {
                windows.add(window);
            }
        }
        let _ = select.projection.visit(&mut windows);
        if let Some(query) = query {
            let _ = query.order_by.visit(&mut windows);
            self.move_last(uses_in(&query.order_by));
        }
        let _ = select.distinct.visit(&mut windows);
        self.move_last(uses_in(&select.group_by));
        self.move_last(uses_in(&select.distinct));
        query.inspect(|query| self.move_last(uses_in(&query.limit_clause)));
        windows.clauses.into_iter().for_each(|clause| self.move_last(clause));
    }
}

impl VisitorMut for Numbering {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &mut Expr) -> ControlFlow<()> {
        self.starts.push(self.uses.len());
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let inside = self.leave();
        if let Some(parameter) = placeholder(expr).and_then(index) {
            *expr = numbered(self.uses.len());
            self.last_rank += 1;
            self.uses.push(WrittenUse { parameter, rank: self.last_rank, typed_after: 0..0 });
        } else if !inside.is_empty() {
            self.reorder_operands(expr);
            match expr {
                Expr::Nested(_) | Expr::Tuple(_) => {}
                // Its operand and its tests are typed one by one.
                Expr::Case { .. } => self.type_after(inside, 0..0),
                _ => self.type_after(inside.clone(), inside),
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, _: &mut ast::Select) -> ControlFlow<()> {
        self.starts.push(self.uses.len());
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        let inside = self.leave();
        if !inside.is_empty() {
            self.type_after(inside.clone(), inside);
            self.move_last(uses_in(&select.projection));
            self.move_last(uses_in(&select.selection));
            self.move_last(uses_in(&select.having));
            self.move_last(uses_in(&select.qualify));
            self.reorder_last_clauses(select, None);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let mut body = &*query.body;
        while let SetExpr::Query(bracketed) = body
            && bracketed.order_by.is_none()
        {
            body = &bracketed.body;
        }
        match body {
            SetExpr::Select(select) => self.reorder_last_clauses(select, Some(query)),
            SetExpr::Values(values) => {
                let all = span_of(values.rows.iter().flat_map(|row| row.iter()));
                for row in &values.rows {
                    let own = span_of(row.iter());
                    for cell in row.iter() {
                        // An `INSERT` has put each cell in a `CAST`, and types its rows one by one.
                        let (whole, after) = match cell {
                            Expr::Cast { kind: ast::CastKind::Cast, expr, .. } => (&**expr, &own),
                            _ => (cell, &all),
                        };
                        if let Some(at) = number_of(unbracketed(whole)) {
                            self.uses[at].typed_after = after.clone();
                        }
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn span_of<'a>(cells: impl Iterator<Item = &'a Expr>) -> Range<usize> {
    cells.flat_map(uses_in).minmax().into_option().map_or(0..0, |(first, last)| first..last + 1)
}

fn uses_in(part: &impl Visit) -> Vec<usize> {
    let mut uses = Vec::new();
    let _ = visit_expressions(part, |expr| {
        uses.extend(number_of(expr));
        ControlFlow::<()>::Continue(())
    });
    uses
}

/// The uses in the windows of one `SELECT`, without those of its subqueries.
#[derive(Default)]
struct Windows {
    clauses: Vec<Vec<usize>>,
    subquery_depth: usize,
}

impl Windows {
    fn add(&mut self, window: &ast::WindowSpec) {
        let (order, partition) = (uses_in(&window.order_by), uses_in(&window.partition_by));
        let mut frame = uses_in(window);
        frame.retain(|at| !order.contains(at) && !partition.contains(at));
        self.clauses.extend([order, partition, frame]);
    }
}

impl Visitor for Windows {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.subquery_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.subquery_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr
            && let Some(ast::WindowType::WindowSpec(window)) = &call.over
            && self.subquery_depth == 0
        {
            self.add(window);
        }
        ControlFlow::Continue(())
    }
}
