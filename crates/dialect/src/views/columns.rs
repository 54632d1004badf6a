//! Keeps what a view's names and wildcards meant, when its tables are replaced.
//!
//! The view is planned against the columns that each relation had, in their order. One that has
//! since been lost is there too, with a type that marks it, so that its name cannot come to mean
//! something else. The view fails if it does more with that column than pass it on unread.
//!
//! A column that the user was not granted is marked in the same way, so no plan holds its values.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, ExprSchema, Result as Planned, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::{PlanWalks, TreeNode};

use super::{ReadColumn, StoredView};
use crate::algebra::{columns, named, project};
use crate::functions::is_number;
use crate::names::{column_names, type_name};

/// Begins the name of the one field of a lost column's type, before that column's name.
const LOST: &str = "\0lost ";
/// The same for a column that was not granted, before the name of its relation.
const DENIED: &str = "\0denied ";
const REMEDY: &str = "Restore the column, or define the view again with CREATE OR REPLACE VIEW.";

/// The columns that a view has `read`, under their names of then, as far as the relation has them `now`.
pub fn as_then(now: &SchemaRef, read: &[ReadColumn]) -> SchemaRef {
    let fields = read.iter().map(|column| match find(now, column) {
        Some(field) => Arc::new(field.clone().with_name(&column.then)),
        None => marked(&column.then, format!("{LOST}{}", column.then)),
    });
    Arc::new(Schema::new_with_metadata(Vec::from_iter(fields), now.metadata().clone()))
}

fn find<'a>(now: &'a Schema, column: &ReadColumn) -> Option<&'a Field> {
    now.field_with_name(column.now.as_ref()?).ok()
}

/// The columns of `relation`, of which only the `granted` ones can be read.
pub fn only_granted(all: &SchemaRef, granted: &[String], relation: &str) -> SchemaRef {
    let fields = all.fields().iter().map(|field| match granted.contains(field.name()) {
        true => field.clone(),
        false => marked(field.name(), format!("{DENIED}{relation}")),
    });
    Arc::new(Schema::new_with_metadata(Vec::from_iter(fields), all.metadata().clone()))
}

fn marked(column: &str, mark: String) -> Arc<Field> {
    Arc::new(Field::new_struct(column, vec![Field::new(mark, DataType::Null, true)], true))
}

/// The mark of a column that is lost, or was not granted.
fn lost_column(field: &Field) -> Option<String> {
    let DataType::Struct(parts) = field.data_type() else { return None };
    Some(parts.first()?.name()).filter(|it| it.starts_with(LOST) || it.starts_with(DENIED)).cloned()
}

/// Fails if the user was not granted this column.
pub fn check_granted(field: &Field) -> Result<()> {
    lost_column(field).as_deref().and_then(denial).map_or(Ok(()), Err)
}

fn denial(mark: &str) -> Option<Error> {
    let message = format!("permission denied for table {}", mark.strip_prefix(DENIED)?);
    Some(
        Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
            .with_hint("Name only the columns that you were granted."),
    )
}

/// The `wanted` columns, taken from `plan` by name, or by the name now of one that was `read`. A lost
/// one is NULL.
pub fn select(plan: LogicalPlan, wanted: &DFSchema, read: &[ReadColumn]) -> Planned<LogicalPlan> {
    let values = wanted.iter().map(|(table, field)| {
        let renamed =
            read.iter().find(|it| it.then == *field.name()).and_then(|it| it.now.as_ref());
        let value = match lost_column(field) {
            Some(_) => lit(ScalarValue::Null),
            None => plan
                .schema()
                .qualified_field_with_unqualified_name(renamed.unwrap_or(field.name()))?
                .into(),
        };
        Ok(named(value, &Column::from((table, field))))
    });
    let values = values.collect::<Planned<_>>()?;
    project(plan, values)
}

/// [`select`], for a plan whose columns all have one qualifier.
pub fn hold_to(plan: LogicalPlan, wanted: &Schema, read: &[ReadColumn]) -> Planned<LogicalPlan> {
    let table = plan.schema().iter().next().and_then(|(table, _)| table.cloned());
    let fields = wanted.fields().iter().map(|field| (table.clone(), field.clone()));
    select(plan, &DFSchema::new_with_metadata(fields.collect(), Default::default())?, read)
}

/// Exactly the columns that a view was made with, of the plan of its query.
pub fn of_view(plan: LogicalPlan, view: &StoredView) -> Planned<LogicalPlan> {
    let names = column_names(&plan).into_iter().map(Column::new_unqualified);
    let values = columns(plan.schema()).into_iter().zip(names);
    let values = values.map(|(value, name)| named(value, &name)).collect();
    hold_to(project(plan, values)?, &view.columns, &[])
}

/// Fails if the rows of a view's `plan` depend on a lost column.
pub fn check_none_lost(view: &str, plan: &LogicalPlan) -> Result<()> {
    let mut needed = lost_among(plan.schema());
    let _ = plan.apply_with_subqueries_dyn(&mut |node| {
        needed = needed.take().or_else(|| lost_and_read(node));
        Ok(TreeNodeRecursion::Continue)
    });
    needed.map_or(Ok(()), |mark| {
        Err(denial(&mark).unwrap_or_else(|| lost(view, &mark[LOST.len()..])))
    })
}

fn lost_among(schema: &DFSchema) -> Option<String> {
    schema.fields().iter().find_map(|field| lost_column(field))
}

fn lost_and_read(node: &LogicalPlan) -> Option<String> {
    use LogicalPlan::{Distinct, Projection, RecursiveQuery, Union};
    let inputs = node.inputs();
    let mut found = match node {
        Distinct(_) | Union(_) | RecursiveQuery(_) => {
            inputs.iter().find_map(|input| lost_among(input.schema()))
        }
        _ => None,
    };
    let read_by = |part: &Expr| match part {
        Expr::Column(column) => {
            inputs.iter().find_map(|it| lost_column(it.schema().field_from_column(column).ok()?))
        }
        Expr::OuterReferenceColumn(field, _) => lost_column(field),
        Expr::ScalarSubquery(query) => lost_among(query.subquery.schema()),
        Expr::InSubquery(test) => lost_among(test.subquery.subquery.schema()),
        Expr::SetComparison(test) => lost_among(test.subquery.subquery.schema()),
        _ => None,
    };
    let _ = node.apply_expressions_dyn(&mut |expr| {
        if matches!(node, Projection(_)) && is_passed_on(expr) {
            return Ok(TreeNodeRecursion::Continue);
        }
        expr.apply(|part| {
            found = found.take().or_else(|| read_by(part));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    found
}

fn is_passed_on(item: &Expr) -> bool {
    match item {
        Expr::Alias(alias) => is_passed_on(&alias.expr),
        other => matches!(other, Expr::Column(_)),
    }
}

/// What to blame if a view cannot be planned, given the columns that its relations have `now`.
pub fn first_lost(
    name: &str,
    view: &StoredView,
    now: &BTreeMap<String, SchemaRef>,
) -> Option<Error> {
    let lost_columns = view.reads.iter().flat_map(|(relation, then)| {
        let is_lost =
            |it: &&ReadColumn| now.get(relation).is_some_and(|now| find(now, it).is_none());
        then.iter().filter(is_lost).map(|it| &it.then).collect::<Vec<_>>()
    });
    let text = view.query.to_ascii_lowercase();
    let likeliest = lost_columns.min_by_key(|column| !text.contains(&column.to_ascii_lowercase()));
    likeliest.map(|column| lost(name, column))
}

fn lost(view: &str, column: &str) -> Error {
    Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{column}\" does not exist"))
        .with_detail(format!("It did when the view \"{view}\" was made, which needs it."))
        .with_hint(REMEDY)
}

/// Whether a column of a `relation` is no text `now`, and the view has recorded a type for it that `was` so.
pub fn is_text_no_more(
    view: &StoredView,
    relation: &str,
    now: &Schema,
    was: fn(&DataType) -> bool,
) -> bool {
    view.reads.get(relation).into_iter().flatten().any(|column| {
        let is_other = |it: &Field| !it.data_type().is_string() && !it.data_type().is_null();
        column.type_then.parse().is_ok_and(|then| was(&then))
            && find(now, column).is_some_and(is_other)
    })
}

/// A column follows its table to a wider or narrower type of its kind, and to no other, unless
/// it was text and `texts_may_change`.
pub fn check_types(
    name: &str,
    now: &DFSchema,
    view: &StoredView,
    texts_may_change: bool,
) -> Result<()> {
    let is_text = |field: &Field| match field.data_type() {
        DataType::List(item) => item.data_type().is_string(),
        other => other.is_string(),
    };
    let pairs = view.columns.fields().iter().zip(now.fields());
    let mut pairs = pairs.filter(|(then, _)| !(texts_may_change && is_text(then)));
    let changed = pairs.find(|(then, now)| !are_of_one_kind(then.data_type(), now.data_type()));
    let Some((then, now)) = changed else { return Ok(()) };
    let (column, then, now) =
        (then.name(), type_name(then.data_type()), type_name(now.data_type()));
    let message = format!("column \"{column}\" of view \"{name}\" was {then}, and would be {now}");
    Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(REMEDY))
}

fn are_of_one_kind(one: &DataType, other: &DataType) -> bool {
    use DataType::*;
    match (one, other) {
        (Null, _) | (_, Null) => true,
        (Dictionary(_, one), other) | (other, Dictionary(_, one)) => are_of_one_kind(one, other),
        (
            List(one) | LargeList(one) | FixedSizeList(one, _),
            List(other) | LargeList(other) | FixedSizeList(other, _),
        ) => are_of_one_kind(one.data_type(), other.data_type()),
        (Date32 | Date64 | Timestamp(..), Date32 | Date64 | Timestamp(..)) => true,
        (Map(..), Map(..)) => true,
        _ => is_number(one) && is_number(other) || type_name(one) == type_name(other),
    }
}
