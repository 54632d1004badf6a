//! `USING` and `NATURAL` joins, whose shared columns come first, and take the value of whichever
//! side has a row.
//!
//! DataFusion keeps both sides' columns, and learns which of them count as one from the keys of
//! any `USING` join in the plan. Among those, a bare name means the first in the schema, and `*`
//! keeps the first in sort order. So the right value is made first in both, and a marker join,
//! which typing removes again, declares them all to be one.
//!
//! Enclosing queries would take a marker for their own, so it is also removed when its query has
//! been planned.

use std::mem;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{self, Column, DFSchema, JoinType, NullEquality, Result};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::planner::RelationPlannerContext;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, lit, when};
use datafusion::sql::sqlparser::ast::{
    self, JoinConstraint, JoinOperator, ObjectName, Query, Select, SetExpr, TableFactor,
    TableWithJoins, visit_expressions_mut,
};

use super::scopes::{self, Shared};
use super::tables::all_of;
use crate::algebra::{columns, join, named, one_row, project, take};
use crate::names::folded;

fn shared_columns(operator: &JoinOperator) -> Option<(JoinType, &JoinConstraint)> {
    use JoinOperator as Op;
    let (kind, constraint) = match operator {
        Op::Join(constraint) | Op::Inner(constraint) => (JoinType::Inner, constraint),
        Op::Left(constraint) | Op::LeftOuter(constraint) => (JoinType::Left, constraint),
        Op::Right(constraint) | Op::RightOuter(constraint) => (JoinType::Right, constraint),
        Op::FullOuter(constraint) => (JoinType::Full, constraint),
        _ => return None,
    };
    matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural)
        .then_some((kind, constraint))
}

fn is_ours(join: &ast::Join) -> bool {
    let is_lateral = matches!(
        join.relation,
        TableFactor::Derived { lateral: true, .. } | TableFactor::UNNEST { .. }
    );
    shared_columns(&join.join_operator).is_some() && !is_lateral
}

/// Puts each such join in parentheses of its own, which is where the planner offers it to [`plan`].
pub fn isolate(from: &mut TableWithJoins) {
    let nest = |from: &mut TableWithJoins| {
        let table_with_joins = Box::new(TableWithJoins {
            relation: from.relation.clone(),
            joins: mem::take(&mut from.joins),
        });
        from.relation = TableFactor::NestedJoin { table_with_joins, alias: None };
    };
    for next in mem::take(&mut from.joins) {
        let isolated = is_ours(&next);
        if isolated && !from.joins.is_empty() {
            nest(from);
        }
        from.joins.push(next);
        if isolated {
            nest(from);
        }
    }
}

/// An operator that only [`mark_shared_names`] writes, with a bare column name on its left.
pub const SHARED: &str = "shared";

/// In `WHERE` and `ON`, the planner takes the bare name of a shared column for ambiguous.
pub fn mark_shared_names(select: &mut Select, in_statement: &mut Shared) {
    let shared = shared_in(&select.from);
    if shared.is_empty() {
        return;
    }
    let mut mark = |expr: &mut ast::Expr| {
        if matches!(expr, ast::Expr::Identifier(name) if shared.has(&folded(name))) {
            scopes::marked(expr, SHARED);
        }
        ControlFlow::<()>::Continue(())
    };
    let _ = visit_expressions_mut(&mut select.selection, &mut mark);
    for join in select.from.iter_mut().flat_map(|from| &mut from.joins) {
        let _ = visit_expressions_mut(&mut join.join_operator, &mut mark);
    }
    in_statement.any |= shared.any;
    in_statement.listed.extend(shared.listed);
}

fn shared_in(from: &[TableWithJoins]) -> Shared {
    let mut shared = Shared::default();
    let mut pending: Vec<&TableWithJoins> = from.iter().collect();
    while let Some(from) = pending.pop() {
        for (_, constraint) in
            from.joins.iter().filter_map(|join| shared_columns(&join.join_operator))
        {
            match constraint {
                JoinConstraint::Using(listed) => shared.listed.extend(listed_names(listed)),
                _ => shared.any = true,
            }
        }
        for table in from.joins.iter().map(|join| &join.relation).chain([&from.relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = table {
                pending.push(table_with_joins);
            }
        }
    }
    shared
}

/// Makes a nested query that has such a join a derived table, for [`without_markers`] to meet.
pub fn enclose(query: &mut Query) -> pivotwell_protocol::Result<()> {
    match query.body.as_mut() {
        SetExpr::Select(select) if !shared_in(&select.from).is_empty() => {
            *query = *all_of(derived(query.clone()))?;
            Ok(())
        }
        other => enclose_operands(other),
    }
}

fn enclose_operands(operation: &mut SetExpr) -> pivotwell_protocol::Result<()> {
    match operation {
        SetExpr::SetOperation { left, right, .. } => {
            enclose_operands(left)?;
            enclose_operands(right)?;
        }
        SetExpr::Select(select) if !shared_in(&select.from).is_empty() => {
            let mut query = all_of(select.from[0].relation.clone())?;
            mem::swap(query.body.as_mut(), operation);
            *operation = *all_of(derived(*query))?.body;
        }
        _ => {}
    }
    Ok(())
}

fn derived(query: Query) -> TableFactor {
    let name = ast::Ident::new("__joined");
    let alias = Some(ast::TableAlias { explicit: true, name, columns: vec![], at: None });
    TableFactor::Derived { lateral: false, subquery: Box::new(query), alias, sample: None }
}

/// Under an alias such a join has only the columns that `*` shows.
pub fn aliased_as_query(table: &mut TableFactor) -> pivotwell_protocol::Result<()> {
    if let TableFactor::NestedJoin { table_with_joins, alias: alias @ Some(_) } = table
        && !shared_in(std::slice::from_ref(table_with_joins)).is_empty()
    {
        let alias = alias.take();
        let subquery = all_of(table.clone())?;
        *table = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
    }
    Ok(())
}

pub fn without_markers(plan: LogicalPlan) -> Result<LogicalPlan> {
    let unmarked = plan.transform_down_with_subqueries(|node| match node {
        LogicalPlan::Join(join) if is_using_marker(&join) => Ok(Transformed::yes(take(join.left))),
        other => Ok(Transformed::no(other)),
    });
    Ok(unmarked?.data)
}

pub fn shared_column(name: Expr, schema: &DFSchema) -> Expr {
    let bare = name.try_as_col().filter(|column| column.relation.is_none());
    let first = bare
        .and_then(|column| schema.columns_with_unqualified_name(&column.name).into_iter().next());
    first.map_or(name, Expr::Column)
}

fn listed_names(listed: &[ObjectName]) -> impl Iterator<Item = String> {
    listed.iter().filter_map(|name| name.0.last()?.as_ident()).map(folded)
}

pub fn plan(
    from: &TableWithJoins,
    context: &mut dyn RelationPlannerContext,
) -> Result<Option<LogicalPlan>> {
    let [written] = from.joins.as_slice() else { return Ok(None) };
    let Some((kind, constraint)) =
        shared_columns(&written.join_operator).filter(|_| is_ours(written))
    else {
        return Ok(None);
    };
    let (left, right) =
        (context.plan(from.relation.clone())?, context.plan(written.relation.clone())?);
    let mut names: Vec<String> = vec![];
    if let JoinConstraint::Using(listed) = constraint {
        names.extend(listed_names(listed));
    } else {
        for field in left.schema().fields() {
            if right.schema().has_column_with_unqualified_name(field.name())
                && !names.contains(field.name())
            {
                names.push(field.name().clone());
            }
        }
    }
    join_using(left, kind, right, &names).map(Some)
}

fn join_using(
    left: LogicalPlan,
    kind: JoinType,
    right: LogicalPlan,
    names: &[String],
) -> Result<LogicalPlan> {
    let meant_in = |side: &LogicalPlan, name: &String| {
        Column::from_name(name)
            .normalize_with_schemas_and_ambiguity_check(&[&[side.schema()]], &side.using_columns()?)
    };
    let keys = names.iter().map(|name| Ok((meant_in(&left, name)?, meant_in(&right, name)?)));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    let equalities =
        keys.iter().map(|(left, right)| Expr::from(left.clone()).eq(right.clone().into()));
    let joined = join(left, kind, right, equalities.collect())?;

    let (mut first, mut same, mut rest) = (vec![], vec![], columns(joined.schema()));
    for (left, right) in keys {
        let namesakes = joined.schema().columns_with_unqualified_name(&left.name);
        let (value, name) = merged(kind, left, right, &namesakes, joined.schema())?;
        rest.retain(|other| other.try_as_col().is_none_or(|other| *other != name));
        same.extend(namesakes.into_iter().map(|other| (name.clone().into(), other.into())));
        first.push(named(value, &name));
    }
    let (rows, using) = (project(joined, [first, rest].concat())?, common::JoinConstraint::Using);
    let nulls = NullEquality::NullEqualsNothing;
    Join::try_new(
        Arc::new(rows),
        Arc::new(one_row()),
        same,
        None,
        JoinType::Inner,
        using,
        nulls,
        false,
    )
    .map(LogicalPlan::Join)
}

/// The value of a shared column, and a name for it that sorts before its `namesakes`.
fn merged(
    kind: JoinType,
    left: Column,
    right: Column,
    namesakes: &[Column],
    schema: &DFSchema,
) -> Result<(Expr, Column)> {
    let type_of = |key| schema.qualified_field_from_column(key).map(|(_, field)| field.data_type());
    let must_widen = computes_otherwise(type_of(&left)?, type_of(&right)?);
    // Typing gives it the type of both, and then only the first branch is left.
    let widened = |own: Column, other: Column| when(lit(true), own.into()).otherwise(other.into());
    let least = namesakes.iter().min().unwrap_or(&left).clone();
    let value = match kind {
        JoinType::Inner | JoinType::Left if must_widen => widened(left, right)?,
        JoinType::Right if must_widen => widened(right, left)?,
        JoinType::Inner if least == right => right.into(),
        JoinType::Right => right.into(),
        JoinType::Full => coalesce(vec![left.into(), right.into()]),
        _ => Expr::Column(left),
    };
    if value.try_as_col() == Some(&least) {
        return Ok((value, least));
    }
    let table = least.relation.as_ref().map_or("", |table| table.table());
    Ok((value, Column::new(Some(common::TableReference::bare(format!(" {table}"))), least.name)))
}

/// Whether equal values of these types give other results, as an integer and a decimal do when divided.
fn computes_otherwise(a: &DataType, b: &DataType) -> bool {
    let kind = |own: &DataType| match own {
        _ if own.is_integer() => Some("integer"),
        _ if own.is_decimal() => Some("numeric"),
        _ if own.is_floating() => Some("float"),
        DataType::Date32 => Some("date"),
        DataType::Timestamp(_, None) => Some("timestamp"),
        DataType::Timestamp(_, Some(_)) => Some("timestamptz"),
        _ => None,
    };
    kind(a).zip(kind(b)).is_some_and(|(a, b)| a != b)
}

pub fn is_using_marker(join: &Join) -> bool {
    join.join_constraint == common::JoinConstraint::Using
        && matches!(*join.right, LogicalPlan::EmptyRelation(_))
}
