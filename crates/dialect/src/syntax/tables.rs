//! Functions that yield rows, as items of `FROM`.

use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType::{self, Int32, Int64};
use datafusion::common::{Column, DFSchema, Result, UnnestOptions};
use datafusion::logical_expr::planner::RelationPlannerContext;
use datafusion::logical_expr::{self, LogicalPlan, LogicalPlanBuilder, lit, try_cast, when};
use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, Ident, Interval, ObjectName, Query, SetExpr, TableAlias,
    TableAliasColumnDef, TableFactor, TableFunctionArgs, Value,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use pivotwell_protocol::Error;
use pivotwell_visit::{Visit, visit_expressions, visit_relations};

use super::exprs::{call, is_volatile, reads_column, unnamed};
use super::macros::quoted;
use crate::algebra::{named, one_row, project};
use crate::functions::{ITEMS, Number, is_fraction, plain_numeric, steps_of_series, written_cast};
use crate::names::folded;
use crate::parse::take;
use crate::typing::{is_integer_series, number_of_constant, type_of_constant};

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
pub fn as_unnest(table: &mut TableFactor, series: SeriesColumn) {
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
            name @ (SERIES | "range") if numbered || args.iter().any(is_computed) => {
                Some(vec![call(name, args)])
            }
            name => super::macros::members_of(name, &args)
                .or_else(|| super::macros::rows_of(name, &args).map(|list| vec![list])),
        }
    };
    let (name, args, alias, numbered) = match table {
        TableFactor::Function { name, args, alias, with_ordinality, .. } => {
            (name, args, alias, *with_ordinality)
        }
        TableFactor::Table { name, args: Some(args), alias, with_ordinality, .. } => {
            (name, &mut args.args, alias, *with_ordinality)
        }
        _ => return number_items(table),
    };
    // DataFusion looks a table function up as it is written.
    if let Some(ast::ObjectNamePart::Identifier(last)) = name.0.last_mut() {
        (last.value, last.quote_style) = (folded(last), None);
    }
    if let Some(array_exprs) = list(name, args, numbered) {
        let function = last_part(name).filter(|it| it != "unnest");
        let is_of_json = function.as_ref().is_some_and(|it| it.contains("_array_elements"));
        let has_members = function.as_ref().is_some_and(|it| it.contains("_each"));
        let mut alias = alias.take().or(function.map(called));
        if let Some(alias) = alias.as_mut().filter(|_| has_members) {
            let names = ["key", "value"].into_iter().skip(alias.columns.len());
            alias.columns.extend(names.map(TableAliasColumnDef::from_name));
        }
        if let Some(alias) = alias.as_mut().filter(|it| it.columns.is_empty())
            && is_of_json
            && series != SeriesColumn::Value
        {
            alias.columns.push(TableAliasColumnDef::from_name("value"));
        }
        *table = TableFactor::UNNEST {
            alias,
            array_exprs,
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: numbered,
        };
    }
    number_items(table)
}

/// An ordinary function in `FROM` yields one row, whose column is named like its alias.
pub fn scalar_as_row(table: &mut TableFactor) -> pivotwell_protocol::Result<()> {
    let (TableFactor::Function { name, args, alias, with_ordinality: false, .. }
    | TableFactor::Table {
        name,
        args: Some(ast::TableFunctionArgs { args, .. }),
        alias,
        with_ordinality: false,
        ..
    }) = table
    else {
        return Ok(());
    };
    let is_ordinary =
        |it: &String| crate::session::is_scalar(it) && !matches!(it.as_str(), SERIES | "range");
    let Some(function) = last_part(name).filter(is_ordinary) else { return Ok(()) };
    let alias = alias.take().unwrap_or_else(|| called(function.clone()));
    let expr = call(&function, args.iter_mut().filter_map(unnamed).map(take).collect());
    let mut subquery = all_of(table.clone())?;
    if let SetExpr::Select(select) = subquery.body.as_mut() {
        select.from.clear();
        select.projection =
            vec![ast::SelectItem::ExprWithAlias { expr, alias: alias.name.clone() }];
    }
    *table = TableFactor::Derived { lateral: true, subquery, alias: Some(alias), sample: None };
    Ok(())
}

/// Whether a bound of a series is known only when the query runs.
fn is_computed(bound: &Expr) -> bool {
    let search = visit_expressions(bound, |part| match part {
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    search.is_break() || reads_column(bound) || is_volatile(bound)
}

fn called(name: String) -> TableAlias {
    TableAlias { explicit: true, name: name.as_str().into(), columns: vec![], at: None }
}

/// The name under which `WITH ORDINALITY` reads one of its lists, so that each is computed once.
pub fn list_name(position: usize) -> Ident {
    Ident::new(format!("__list{position}"))
}

/// `WITH ORDINALITY`, as one more list.
fn number_items(table: &mut TableFactor) {
    if let TableFactor::UNNEST { array_exprs, alias, with_ordinality: true, .. } = table {
        let items = |at| call(ITEMS.name(), vec![Expr::Identifier(list_name(at))]);
        let lengths = (0..array_exprs.len()).map(|at| call("array_length", vec![items(at)]));
        let longest = call("greatest", lengths.collect());
        let alias = alias.get_or_insert_with(|| called("unnest".into()));
        let name = if array_exprs.len() == 1 { alias.name.clone() } else { "unnest".into() };
        let names = vec![name; array_exprs.len()].into_iter().chain(["ordinality".into()]);
        let names = names.skip(alias.columns.len());
        alias.columns.extend(names.map(|name| TableAliasColumnDef { name, data_type: None }));
        array_exprs
            .push(call(SERIES, vec![Expr::value(Value::Number("1".into(), false)), longest]));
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

/// A series between `integer`s or `numeric`s is of those. DataFusion's is always of `bigint`s.
pub fn typed_series(
    table: &TableFactor,
    context: &mut dyn RelationPlannerContext,
) -> Result<Option<LogicalPlan>> {
    let (TableFactor::Table { name, args: Some(TableFunctionArgs { args, .. }), .. }
    | TableFactor::Function { name, args, .. }) = table
    else {
        return Ok(None);
    };
    if last_part(name).as_deref() != Some(SERIES) {
        return Ok(None);
    }
    let (mut bounds, mut types) = (vec![], vec![]);
    for mut arg in args.clone() {
        let Some(bound) = unnamed(&mut arg) else { return Ok(None) };
        let bound = context.sql_to_expr(take(bound), &DFSchema::empty())?;
        let Ok(data_type) = type_of_constant(bound.clone()) else { return Ok(None) };
        bounds.push(bound);
        types.push(data_type);
    }
    let counted = |bounds, value: &dyn Fn(logical_expr::Expr) -> Result<logical_expr::Expr>| {
        let source = context.context_provider().get_table_function_source(SERIES, bounds)?;
        let series = LogicalPlanBuilder::scan(format!("{SERIES}()"), source, None)?.build()?;
        let column = Column::from(series.schema().qualified_field(0));
        project(series, vec![named(value(column.clone().into())?, &column)]).map(Some)
    };
    if is_integer_series(&types) {
        let bounds = bounds.into_iter().map(|bound| logical_expr::cast(bound, Int64));
        // Every value fits, and a plain cast would be planned around as one that can fail.
        return counted(bounds.collect(), &|count| Ok(try_cast(count, Int32)));
    }
    if !types.iter().any(is_fraction) || types.iter().any(DataType::is_floating) {
        return Ok(None);
    }
    bounds.extend((bounds.len() == 2).then(|| lit(1_i64)));
    let Ok(bounds) = <[_; 3]>::try_from(bounds) else { return Ok(None) };
    let [Some(start), Some(stop), Some(step)] = bounds.clone().map(number_of_constant) else {
        // One of them is NULL, fails or varies, which only their list can tell.
        let function = context.context_provider().get_function_meta(SERIES);
        let Some(list) = function.map(|it| it.call(bounds.into())) else { return Ok(None) };
        let lists = LogicalPlanBuilder::from(project(one_row(), vec![list.alias("value")])?);
        let options = UnnestOptions::new().with_preserve_nulls(false);
        return lists.unnest_column_with_options("value", options)?.build().map(Some);
    };
    let steps = steps_of_series([start.clone(), stop, step.clone()])?;
    let exact = |number: &Number| written_cast(lit(number.to_string()), plain_numeric());
    // The first item has the scale of the start.
    counted(vec![lit(0_i64), lit(steps), lit(1_i64)], &|count| {
        when(count.clone().eq(lit(0_i64)), exact(&start))
            .otherwise(exact(&start) + count * exact(&step))
    })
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

/// What the column of a function is called, where its alias lists none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SeriesColumn {
    /// As in PostgreSQL: by the alias or else the function, or `value` for the elements of JSON.
    Function,
    /// The same, but that of a series without an alias is `value`, as in DataFusion.
    Alias,
    /// The other way round, as it once was. It is for the statements that have no meaning otherwise.
    Value,
}

/// In PostgreSQL the alias of a function names its one column too.
pub fn name_only_column(table: &mut TableFactor, series: SeriesColumn) {
    let alias = match table {
        TableFactor::UNNEST { alias: Some(alias), array_exprs, .. } if array_exprs.len() == 1 => {
            alias
        }
        TableFactor::Table { name, args: Some(_), alias, .. }
        | TableFactor::Function { name, alias, .. }
            if series != SeriesColumn::Value =>
        {
            match (last_part(name).as_deref(), alias) {
                (Some(SERIES | "range"), Some(alias)) => alias,
                (Some(SERIES), missing) if series == SeriesColumn::Function => {
                    missing.insert(called(SERIES.into()))
                }
                _ => return,
            }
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

impl SeriesColumn {
    /// The readings of a statement, in the order in which they are tried. A name means what it does
    /// in PostgreSQL if it means anything there.
    pub fn readings(statement: &ast::Statement) -> &'static [Self] {
        let is_series = |name: &ObjectName| match last_part(name).as_deref() {
            Some(SERIES) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if reads_name(statement, SERIES) {
            &[Self::Function, Self::Value]
        } else if reads_name(statement, "value") && visit_relations(statement, is_series).is_break()
        {
            &[Self::Function, Self::Alias, Self::Value]
        } else {
            &[Self::Alias, Self::Value]
        }
    }
}

fn reads_name(statement: &impl Visit, wanted: &str) -> bool {
    let search = visit_expressions(statement, |expr| match expr {
        Expr::Identifier(name) if folded(name) == wanted => ControlFlow::Break(()),
        Expr::CompoundIdentifier(parts) if parts.iter().any(|it| folded(it) == wanted) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

fn last_part(name: &ObjectName) -> Option<String> {
    name.0.last()?.as_ident().map(folded)
}
