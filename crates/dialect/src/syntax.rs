//! Respells what DataFusion's SQL planner would refuse or misread, and hooks into that planner.

mod arrays;
mod borrowed;
mod exprs;
mod grouping_sets;
mod hooks;
mod json;
mod lambdas;
mod macros;
mod once;
mod pattern;
mod rows;
mod select_list;
mod tables;
mod time;
mod windows;
mod with_names;

use std::ops::ControlFlow;

use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    Expr, LimitClause, Query, Select, TableFactor, TableFunctionArgs, Value, VisitorMut,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::VisitMut;

pub use self::arrays::without_dimensions;
pub use self::borrowed::{AGGREGATES as BORROWED_AGGREGATES, has_several_meanings};
pub use self::exprs::{beyond_decimals, binary, call, typed_as};
pub use self::hooks::Hooks;
pub use self::hooks::precision_and_scale;
pub use self::json::{ROW_OR_VALUE, builds_json};
pub use self::lambdas::takes_lambda;
pub use self::macros::{
    MOST_DIMENSIONS, inner_arrays, macro_names, quoted, yields_rows as is_row_function,
};
pub use self::once::{as_applied, has_subquery, stand_in};
pub use self::select_list::yields_rows;
pub use self::tables::{SeriesColumn, all_of, list_name, typed_series};
pub use self::with_names::{
    as_written, name_with_queries, name_with_queries_in, name_with_queries_within,
};

pub fn rewrite(statement: &mut Statement, series: SeriesColumn) -> Result<()> {
    if let Statement::CreateExternalTable(table) = statement {
        exprs::with_final_numerics(table);
    }
    let Some(statement) = crate::parse::standard_part(statement) else { return Ok(()) };
    let mut rewriter = Rewriter { series };
    statement.visit(&mut rewriter).break_value().map_or(Ok(()), Err)
}

struct Rewriter {
    series: SeriesColumn,
}

impl VisitorMut for Rewriter {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        select_list::series_as_rows(&mut query.order_by);
        select_list::series_in_values(&mut query.body);
        flow(fetch_as_limit(query))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let named = query.body.as_select().map_or(&[][..], |select| &select.named_window);
        flow(windows::inherit_in(&mut query.order_by, named))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(select_list::respell(select))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(windows::inherit_in_select(select))
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        tables::as_unnest(table, self.series);
        flow(tables::scalar_as_row(table))
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        tables::name_only_column(table, self.series);
        if let TableFactor::Function { args, .. }
        | TableFactor::Table { args: Some(TableFunctionArgs { args, .. }), .. } = table
        {
            args.iter_mut().filter_map(exprs::unnamed).for_each(once::copy_arguments);
        }
        if let TableFactor::Table { args: Some(args), .. } = table {
            args.args.iter_mut().for_each(exprs::in_nanoseconds)
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(macros::expand(expr))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(exprs::respell(expr))
    }
}

pub fn flow(result: Result<()>) -> ControlFlow<Error> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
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
