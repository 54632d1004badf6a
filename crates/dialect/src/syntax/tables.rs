//! Items of `FROM`: functions that yield rows, and names that the planner would misread.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType::{Int32, Int64};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlannerContext};
use datafusion::logical_expr::{self, LogicalPlan, LogicalPlanBuilder, try_cast};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, Ident, Interval, ObjectName, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableAlias, TableAliasColumnDef, TableFactor, Value,
    Visit, VisitMut, VisitorMut, visit_expressions,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_protocol::Error;

use super::exprs::{call, reads_column, unnamed};
use super::macros::quoted;
use crate::algebra::{mentions, named, project};
use crate::names::{folded, numbered};
use crate::parse::{standard_part, take};
use crate::typing::{is_integer_series, type_of_constant};

const SERIES: &str = "generate_series";

/// DataFusion refuses a NULL of an integer type as a bound, and a statement is described with those.
/// Such a series is empty, as is the one from 1 to 0, which keeps the types.
fn empty_if_null(args: &mut [FunctionArg]) {
    use ast::DataType::{BigInt, Int, Integer, SmallInt};
    let is_null = |arg: &mut Expr| {
        matches!(arg, Expr::Cast { expr, data_type: SmallInt(_) | Int(_) | Integer(_) | BigInt(_), .. }
            if expr.to_string() == "NULL" || expr.to_string().starts_with("CAST(NULL AS"))
    };
    if args.iter_mut().filter_map(unnamed).any(is_null) {
        for (arg, bound) in args.iter_mut().filter_map(unnamed).zip(["1", "0", "1"]) {
            let bound = Expr::value(ast::Value::Number(bound.into(), false));
            *arg = call("coalesce", vec![bound, take(arg)]);
        }
    }
}

/// Only `UNNEST` can read the tables to its left, and it cannot number its rows.
pub fn as_unnest(table: &mut TableFactor) {
    let list = |name: &ObjectName, args: &mut [FunctionArg], numbered: bool| {
        if let (Some(SERIES), [_, _, step]) = (last_part(name).as_deref(), &mut *args) {
            unnamed(step).into_iter().for_each(read_step);
        }
        if matches!(last_part(name).as_deref(), Some(SERIES | "range")) {
            empty_if_null(args);
        }
        let args: Vec<Expr> = args.iter_mut().filter_map(unnamed).map(|arg| arg.clone()).collect();
        match last_part(name)?.as_str() {
            "unnest" => Some(args),
            SERIES if is_over_time(&args) => Some(vec![call(SERIES, args)]),
            name @ (SERIES | "range") if numbered || args.iter().any(reads_column) => {
                Some(vec![call(name, args)])
            }
            name => super::macros::rows_of(name, &args).map(|list| vec![list]),
        }
    };
    if let TableFactor::Table { name, args: Some(args), alias: missing @ None, .. } = table
        && last_part(name).as_deref() == Some(SERIES)
        && is_over_time(
            &args.args.iter_mut().filter_map(unnamed).map(|it| it.clone()).collect::<Vec<_>>(),
        )
    {
        *missing =
            Some(TableAlias { explicit: true, name: SERIES.into(), columns: vec![], at: None });
    }
    let found = match table {
        TableFactor::Function { name, args, alias, with_ordinality, .. } => {
            list(name, args, *with_ordinality).map(|lists| (lists, alias.take(), *with_ordinality))
        }
        TableFactor::Table { name, args: Some(args), alias, with_ordinality, .. } => {
            list(name, &mut args.args, *with_ordinality)
                .map(|lists| (lists, alias.take(), *with_ordinality))
        }
        _ => None,
    };
    if let Some((array_exprs, alias, with_ordinality)) = found {
        let (with_offset, with_offset_alias) = (false, None);
        *table = TableFactor::UNNEST {
            alias,
            array_exprs,
            with_offset,
            with_offset_alias,
            with_ordinality,
        };
    }
    if let TableFactor::UNNEST { array_exprs, with_ordinality: numbers @ true, .. } = table
        && let [list] = array_exprs.as_slice()
    {
        let one = Expr::value(Value::Number("1".into(), false));
        let length = call("array_length", vec![list.clone()]);
        array_exprs.push(call(SERIES, vec![one, length]));
        *numbers = false;
    }
}

/// Whether a series is of timestamps, or its bounds are computed from dates or times. DataFusion's
/// table would evaluate them with Arrow's casts, and in UTC.
fn is_over_time(args: &[Expr]) -> bool {
    let is_of_time = |name: String| {
        let words = ["date", "time", "interval"];
        words.iter().any(|it| name.contains(it)) || matches!(&*name, "now" | "today" | "age")
    };
    let search = visit_expressions(&args.to_vec(), |part| {
        let name = match part {
            Expr::Interval(_) | Expr::Extract { .. } => return ControlFlow::Break(()),
            Expr::TypedString(constant) => constant.data_type.to_string(),
            Expr::Cast { data_type, .. } => data_type.to_string(),
            Expr::Function(call) => call.name.to_string(),
            _ => return ControlFlow::Continue(()),
        };
        if is_of_time(name.to_lowercase()) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    });
    search.is_break() || args.get(2).is_some_and(is_quoted_interval)
}

fn is_quoted_interval(step: &Expr) -> bool {
    quoted(step).is_some_and(|text| text.trim().parse::<f64>().is_err())
}

/// A series between `integer`s is of `integer`s. DataFusion's is always of `bigint`s.
pub fn integer_series(
    table: &TableFactor,
    context: &mut dyn RelationPlannerContext,
) -> datafusion::common::Result<Option<PlannedRelation>> {
    let TableFactor::Table { name, args: Some(args), alias, .. } = table else { return Ok(None) };
    if last_part(name).as_deref() != Some(SERIES) {
        return Ok(None);
    }
    let (mut bounds, mut types) = (vec![], vec![]);
    for mut arg in args.args.clone() {
        let Some(bound) = unnamed(&mut arg) else { return Ok(None) };
        let bound = context.sql_to_expr(take(bound), &DFSchema::empty())?;
        let Ok(data_type) = type_of_constant(bound.clone()) else { return Ok(None) };
        bounds.push(logical_expr::cast(bound, Int64));
        types.push(data_type);
    }
    if !is_integer_series(&types) {
        return Ok(None);
    }
    let source = context.context_provider().get_table_function_source(SERIES, bounds)?;
    let series = LogicalPlanBuilder::scan(format!("{SERIES}()"), source, None)?.build()?;
    // Every value fits, and a plain cast would be planned around as one that can fail.
    let column = Column::from(series.schema().qualified_field(0));
    let value = named(try_cast(column.clone().into(), Int32), &column);
    Ok(Some(PlannedRelation::new(project(series, vec![value])?, alias.clone())))
}

/// A quoted step is an interval, unless it is a number.
pub fn read_step(step: &mut Expr) {
    if is_quoted_interval(step) {
        *step = Expr::Interval(Interval {
            value: Box::new(take(step)),
            leading_field: None,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        });
    }
}

/// In PostgreSQL the alias of a function names its one column too. DataFusion calls that of a
/// series `value`, which stays unless the statement `reads` it by the alias.
pub fn name_only_column(table: &mut TableFactor, reads: impl Fn(&str) -> bool) {
    let alias = match table {
        TableFactor::UNNEST { alias: Some(alias), array_exprs, .. } if array_exprs.len() == 1 => {
            alias
        }
        TableFactor::Table { name, args: Some(_), alias: Some(alias), .. }
            if matches!(last_part(name).as_deref(), Some(SERIES | "range"))
                && reads(&folded(&alias.name)) =>
        {
            alias
        }
        TableFactor::Table { name, args: Some(_), alias: missing @ None, .. }
            if last_part(name).as_deref() == Some(SERIES) && reads(SERIES) =>
        {
            let name = Ident::new(SERIES);
            missing.insert(TableAlias { explicit: true, name, columns: vec![], at: None })
        }
        _ => return,
    };
    if alias.columns.is_empty() {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
}

/// `SELECT * FROM table`.
pub fn all_of(table: TableFactor) -> pivotwell_protocol::Result<Box<Query>> {
    let parser = Parser::new(&GenericDialect).try_with_sql("SELECT * FROM t");
    let mut query = parser.and_then(|mut parser| parser.parse_query()).map_err(Error::internal)?;
    if let SetExpr::Select(select) = query.body.as_mut() {
        select.from[0].relation = table;
    }
    Ok(query)
}

/// The names of the columns that a statement's expressions read.
pub fn columns_read(statement: &impl Visit) -> HashSet<String> {
    let mut names = HashSet::new();
    let _ = visit_expressions(statement, |expr| {
        match expr {
            Expr::Identifier(name) => names.extend([folded(name)]),
            Expr::CompoundIdentifier(parts) => names.extend(parts.last().map(folded)),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    names
}

/// Whether the planner took `t.x` for a field of a column `t`, though a table has that name.
pub fn reads_table_as_struct(plan: &LogicalPlan, statement: &mut Statement) -> bool {
    let tables = table_names(statement);
    let is_misread = |expr: &logical_expr::Expr| match expr {
        logical_expr::Expr::ScalarFunction(call) if call.name() == "get_field" => {
            let column = call.args.first().and_then(|arg| arg.try_as_col());
            column.is_some_and(|column| tables.contains(&column.name))
        }
        _ => false,
    };
    let search = plan.apply_with_subqueries(|node| match mentions(node, is_misread) {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    });
    matches!(search, Ok(TreeNodeRecursion::Stop))
}

/// Gives each table an alias that is no column's name.
pub fn rename_tables(statement: &mut Statement) {
    let mut renamer = Renamer(table_names(statement));
    if let Some(statement) = standard_part(statement) {
        let _ = statement.visit(&mut renamer);
    }
}

fn table_names(statement: &mut Statement) -> HashSet<String> {
    struct Names(HashSet<String>);

    impl VisitorMut for Names {
        type Break = Infallible;

        fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
            self.0.extend(name_of(table).map(|(name, _)| name));
            ControlFlow::Continue(())
        }
    }

    let mut names = Names(HashSet::new());
    if let Some(statement) = standard_part(statement) {
        let _ = statement.visit(&mut names);
    }
    names.0
}

/// What qualifies a table's columns, and where its alias goes.
fn name_of(table: &mut TableFactor) -> Option<(String, &mut Option<TableAlias>)> {
    let (own, alias) = match table {
        TableFactor::Table { name, alias, args: None, .. } => (last_part(name), alias),
        TableFactor::Derived { alias, .. } => (None, alias),
        _ => return None,
    };
    Some((alias.as_ref().map(|alias| folded(&alias.name)).or(own)?, alias))
}

fn last_part(name: &ObjectName) -> Option<String> {
    name.0.last()?.as_ident().map(folded)
}

struct Renamer(HashSet<String>);

impl Renamer {
    fn renamed(&self, name: String) -> Option<Ident> {
        self.0.contains(&name).then(|| Ident::with_quote('"', numbered(&name, 0)))
    }
}

impl VisitorMut for Renamer {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let Some((name, alias)) = name_of(table)
            && let Some(name) = self.renamed(name)
        {
            let columns = alias.take().map(|alias| alias.columns).unwrap_or_default();
            *alias = Some(TableAlias { explicit: true, name, columns, at: None });
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        for item in &mut select.projection {
            if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(of), _) =
                item
                && let Some(name) = last_part(of).and_then(|name| self.renamed(name))
            {
                *of = ObjectName::from(vec![name]);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundIdentifier(parts) = expr
            && let Some(first) = parts.first_mut()
            && let Some(name) = self.renamed(folded(first))
        {
            *first = name;
        }
        ControlFlow::Continue(())
    }
}
