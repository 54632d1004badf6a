//! Respells what DataFusion's SQL planner would refuse or misread, and hooks into that planner.

mod arrays;
mod draws;
mod exprs;
mod grouping_sets;
mod hooks;
mod macros;
mod pattern;
mod rows;
mod scopes;
mod select_list;
mod tables;
mod time;
mod using;
mod windows;
mod with_names;

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, LimitClause, Query, Select, SelectItem, SetExpr, TableAlias, TableFactor, Value,
    VisitMut, VisitorMut,
};
use pivotwell_protocol::{Error, Result, SqlState};

pub use self::exprs::call;
pub use self::hooks::Hooks;
pub use self::macros::macro_names;
pub use self::tables::{reads_table_as_struct, rename_tables};
pub use self::using::is_using_marker;
pub use self::with_names::{name_with_queries, name_with_queries_in, name_with_queries_within};

/// How columns are named in the plan.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Naming {
    /// Only the names that are known to clash carry their position.
    Plain,
    /// The outermost select list is numbered, casts show in names, and a series' one column is
    /// named by its alias.
    Numbered,
}

pub fn rewrite(statement: &mut Statement, naming: Naming) -> Result<()> {
    let Some(statement) = crate::parse::standard_part(statement) else { return Ok(()) };
    let columns_read = tables::columns_read(&*statement);
    let shared = scopes::Shared::default();
    let mut rewriter = Rewriter { naming, columns_read, shared, depth: 0, aliases_given: 0 };
    statement.visit(&mut rewriter).break_value().map_or(Ok(()), Err)?;
    scopes::mark(statement, &rewriter.shared);
    Ok(())
}

struct Rewriter {
    naming: Naming,
    columns_read: HashSet<String>,
    shared: scopes::Shared,
    /// How many queries enclose the node at hand.
    depth: usize,
    aliases_given: usize,
}

impl VisitorMut for Rewriter {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let naming = (self.depth == 0).then_some(self.naming);
        self.depth += 1;
        for with in query.with.iter_mut().filter(|with| with.recursive) {
            with.cte_tables.iter_mut().for_each(|table| keep_casts_of_step(&mut table.query.body));
        }
        match query.body.as_mut() {
            SetExpr::Select(select) => {
                flow(select_list::name(select, query.order_by.as_mut(), naming))?
            }
            operation => flow(name_operands(operation))?,
        }
        flow(fetch_as_limit(query))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.depth -= 1;
        let named = query.body.as_select().map_or(&[][..], |select| &select.named_window);
        flow(windows::inherit_in(&mut query.order_by, named))?;
        flow(if self.depth > 0 { using::enclose(query) } else { Ok(()) })
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        using::mark_shared_names(select, &mut self.shared);
        select.from.iter_mut().for_each(using::isolate);
        flow(windows::inherit_in_select(select))
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        tables::as_unnest(table);
        flow(using::aliased_as_query(table))
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        tables::name_only_column(table, |alias| {
            !self.columns_read.contains("value")
                && (self.naming == Naming::Numbered || self.columns_read.contains(alias))
        });
        match table {
            // Unqualified columns would clash with any other table's of the same name.
            TableFactor::Derived { alias: missing @ None, .. } => {
                self.aliases_given += 1;
                let name = Ident::new(format!("unnamed_{}", self.aliases_given));
                *missing = Some(TableAlias { explicit: true, name, columns: vec![], at: None });
            }
            TableFactor::Table { args: Some(args), .. } => {
                args.args.iter_mut().for_each(exprs::in_nanoseconds)
            }
            TableFactor::NestedJoin { table_with_joins, .. } => using::isolate(table_with_joins),
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(macros::expand(expr))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(exprs::respell(expr))?;
        if self.naming == Naming::Numbered {
            exprs::show_cast(expr);
        }
        ControlFlow::Continue(())
    }
}

pub fn flow(result: Result<()>) -> ControlFlow<Error> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

fn name_operands(operation: &mut SetExpr) -> Result<()> {
    match operation {
        SetExpr::Select(select) => select_list::name(select, None, None)?,
        SetExpr::Values(values) => {
            values.rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(exprs::keep_cast);
            for at in 0..values.rows.first().map_or(0, |row| row.len()) {
                exprs::hide_quoted(
                    values.rows.iter_mut().filter_map(|row| row.get_mut(at)).collect(),
                );
            }
        }
        SetExpr::SetOperation { left, right, .. } => {
            name_operands(left)?;
            name_operands(right)?;
        }
        _ => {}
    }
    Ok(())
}

fn keep_casts_of_step(body: &mut SetExpr) {
    let SetExpr::SetOperation { right, .. } = body else { return };
    let mut step = right.as_mut();
    while let SetExpr::Query(query) = step {
        step = query.body.as_mut();
    }
    let SetExpr::Select(select) = step else { return };
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
            exprs::keep_cast(expr);
        }
    }
}

fn fetch_as_limit(query: &mut Query) -> Result<()> {
    let Some(fetch) = query.fetch.take() else { return Ok(()) };
    let offset = match query.limit_clause.take() {
        None => Some(None),
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => Some(offset),
        Some(_) => None,
    };
    let Some(offset) = offset.filter(|_| !fetch.with_ties && !fetch.percent) else {
        let message = "FETCH cannot be combined with LIMIT, PERCENT or WITH TIES";
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
    };
    let count = fetch.quantity.unwrap_or_else(|| Expr::value(Value::Number("1".into(), false)));
    query.limit_clause =
        Some(LimitClause::LimitOffset { limit: Some(count), offset, limit_by: vec![] });
    Ok(())
}
