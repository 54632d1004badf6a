//! Which values reach a client that prints each `numeric` with its own trailing zeros.
//!
//! In those, as in [`super::zeros`], several scales meet as plain `numeric`s. That is slow, so it is not done for a
//! value that is only compared, sorted by, counted or rounded.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Jump, Stop};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, Limit, LogicalPlan, Projection, Sort};
use itertools::Itertools;
use pivotwell_visit::{PlanWalks, TreeNode};

use super::expr::is_comparison;
use super::zeros::chooses_among_numerics;
use crate::algebra::{contains, named, project, replace};
use crate::functions::{PROVISIONAL_NUMERIC, TO_NUMBER};

/// The names of the columns whose zeros can show. Namesakes are not told apart, so all copies of a `WITH`
/// query get the same types.
#[derive(Default)]
pub struct ShownColumns(HashSet<String>);

impl ShownColumns {
    /// The client gets the `items` of these `rows`.
    pub fn of(items: &[Expr], rows: &LogicalPlan) -> Result<Self> {
        let mut made_of = HashMap::<String, Vec<String>>::new();
        rows.apply_with_subqueries_dyn(&mut |node| {
            let fields = node.schema().fields();
            match node {
                LogicalPlan::SubqueryAlias(_)
                | LogicalPlan::Union(_)
                | LogicalPlan::RecursiveQuery(_) => {
                    let inputs = node.inputs();
                    let pairs =
                        inputs.iter().flat_map(|it| fields.iter().zip(it.schema().fields()));
                    for (own, read) in pairs.filter(|(own, read)| own.name() != read.name()) {
                        made_of.entry(own.name().clone()).or_default().push(read.name().clone());
                    }
                }
                LogicalPlan::Values(list) => {
                    for (own, cell) in list.values.iter().flat_map(|row| fields.iter().zip(row)) {
                        add_sources(cell, made_of.entry(own.name().clone()).or_default())?;
                    }
                }
                _ => {
                    for value in computed_by(node).filter(|it| it.try_as_col().is_none()) {
                        add_sources(value, made_of.entry(value.qualified_name().1).or_default())?;
                    }
                }
            }
            Ok(Continue)
        })?;
        let (mut shown, mut reached) = (HashSet::new(), vec![]);
        items.iter().try_for_each(|item| add_sources(item, &mut reached))?;
        while let Some(name) = reached.pop() {
            reached.extend(made_of.remove(&name).unwrap_or_default());
            shown.insert(name);
        }
        Ok(Self(shown))
    }

    pub fn add(&mut self, columns: &DFSchema) {
        self.0.extend(columns.fields().iter().map(|it| it.name().clone()));
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains(name)
    }

    /// Whether each of a node's expressions is shown. There are none if it computes no column.
    pub fn among(&self, node: &LogicalPlan) -> Vec<bool> {
        computed_by(node).map(|it| !self.0.is_empty() && self.has(&it.qualified_name().1)).collect()
    }
}

fn computed_by(node: &LogicalPlan) -> impl Iterator<Item = &Expr> {
    use datafusion::logical_expr::GroupingSet::{Cube, GroupingSets, Rollup};
    let (keys, values): (&[Expr], &[Expr]) = match node {
        LogicalPlan::Projection(select) => (&[], &select.expr),
        LogicalPlan::Window(window) => (&[], &window.window_expr),
        LogicalPlan::Aggregate(groups) => (&groups.group_expr, &groups.aggr_expr),
        _ => (&[], &[]),
    };
    let keys = keys.iter().flat_map(|key| match key {
        Expr::GroupingSet(Rollup(keys) | Cube(keys)) => keys.iter().collect(),
        Expr::GroupingSet(GroupingSets(sets)) => sets.iter().flatten().collect(),
        key => vec![key],
    });
    keys.chain(values)
}

/// Adds the names of the columns whose zeros can show in `value`.
fn add_sources(value: &Expr, names: &mut Vec<String>) -> Result<()> {
    let walk = value.apply(|part| {
        match part {
            _ if hides_zeros(part) => return Ok(Jump),
            Expr::Column(it) | Expr::OuterReferenceColumn(_, it) => names.push(it.name.clone()),
            Expr::ScalarSubquery(rows) => {
                names.extend(rows.subquery.schema().fields().iter().map(|it| it.name().clone()))
            }
            Expr::WindowFunction(call) => {
                return call
                    .params
                    .args
                    .iter()
                    .try_for_each(|it| add_sources(it, names))
                    .map(|()| Jump);
            }
            _ => {}
        }
        Ok(Continue)
    });
    walk.map(drop)
}

/// Whether this node of a plan as written has the same result, whatever zeros its operands have.
pub fn hides_zeros(part: &Expr) -> bool {
    let has_one_scale = |it: &DataType| it.is_numeric() && *it != PROVISIONAL_NUMERIC;
    match part {
        Expr::BinaryExpr(pair) => is_comparison(pair.op),
        Expr::Between(_) | Expr::InList(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => true,
        Expr::InSubquery(_) | Expr::SetComparison(_) => true,
        Expr::Cast(cast) => has_one_scale(cast.field.data_type()),
        Expr::ScalarFunction(call) if call.func == *TO_NUMBER => {
            call.args[1].as_literal().is_some_and(|like| has_one_scale(&like.data_type()))
        }
        Expr::ScalarFunction(call) => matches!(call.name(), "ceil" | "floor" | "round" | "trunc"),
        Expr::AggregateFunction(call) => call.func.name() == "count",
        _ => false,
    }
}

/// Without a table a query has few rows, so all of it can keep the zeros.
pub fn reads_no_table(query: &LogicalPlan) -> bool {
    let is_read =
        |it: &LogicalPlan| matches!(it, LogicalPlan::TableScan(_) | LogicalPlan::Unnest(_));
    matches!(
        query.apply_with_subqueries_dyn(&mut |it| Ok(if is_read(it) { Stop } else { Continue })),
        Ok(Continue)
    )
}

/// A `SELECT … ORDER BY … LIMIT` as its first rows, and the items that are then computed of those. So the
/// many rows that are only sorted stay decimals. `None` for any other query, or if an item cannot wait.
pub fn split_at_limit(query: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<Expr>)>> {
    let LogicalPlan::Limit(limit) = query else { return Ok(None) };
    let sorted = match &*limit.input {
        LogicalPlan::Projection(shown) if shown.expr.iter().all(|it| it.try_as_col().is_some()) => {
            &*shown.input
        }
        other => other,
    };
    let LogicalPlan::Sort(sort) = sorted else { return Ok(None) };
    let LogicalPlan::Projection(Projection { expr: items, input: rows, schema, .. }) = &*sort.input
    else {
        return Ok(None);
    };
    if matches!(**rows, LogicalPlan::Unnest(_) | LogicalPlan::Union(_) | LogicalPlan::Values(_))
        || groups_by_choice(rows)
    {
        return Ok(None);
    }
    let (mut later, mut read) = (vec![], vec![]);
    for column in query.schema().columns() {
        let item = &items[schema.index_of_column(&column)?];
        if !has_choice(item, rows.schema()) {
            later.push(column.into());
            continue;
        }
        if super::varies(item) {
            return Ok(None);
        }
        read.extend(item.column_refs().into_iter().cloned().sorted());
        let kept = |part: &Expr| {
            Some(kept_as(read.iter().position(|it| Some(it) == part.try_as_col())?).into())
        };
        later.push(named(replace(item.clone(), kept)?, &column));
    }
    if later.iter().all(|it| it.try_as_col().is_some()) {
        return Ok(None);
    }
    let kept = read.iter().enumerate().unique_by(|it| it.1);
    let kept = kept.map(|(at, column)| named(column.clone().into(), &kept_as(at)));
    let input =
        Arc::new(project(rows.as_ref().clone(), items.iter().cloned().chain(kept).collect())?);
    let input = Arc::new(LogicalPlan::Sort(Sort { input, ..sort.clone() }));
    Ok(Some((LogicalPlan::Limit(Limit { input, ..limit.clone() }), later)))
}

fn groups_by_choice(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::Filter(having) => groups_by_choice(&having.input),
        LogicalPlan::Aggregate(groups) => {
            groups.group_expr.iter().any(|key| has_choice(key, groups.input.schema()))
        }
        _ => false,
    }
}

fn has_choice(item: &Expr, row: &DFSchema) -> bool {
    contains(item, |part| chooses_among_numerics(part, row))
}

fn kept_as(at: usize) -> Column {
    Column::from_name(format!("__operand{at}"))
}
