//! Finds the columns whose precision and scale may depend on the values that are bound.
//!
//! A driver keeps a statement's first description, and JDBC rounds later values to the scale in that.
//! So such a column is described without one.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan};

const OPEN: &str = "pivotwell.open_modifier";

/// `schema` is the final one of the plan as it was `written`.
pub fn mark_open_modifiers(written: &LogicalPlan, schema: &Schema) -> SchemaRef {
    let marked = |(field, column): (&FieldRef, Column)| {
        let mut field = Field::clone(field);
        if field.data_type().is_decimal() && !is_stated(written, column, field.data_type()) {
            field.metadata_mut().insert(OPEN.into(), String::new());
        }
        field
    };
    let fields = schema.fields().iter().zip(written.schema().columns()).map(marked);
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

pub fn has_open_modifier(field: &Field) -> bool {
    field.metadata().contains_key(OPEN)
}

/// Whether the column has its type from a table, or from a cast that was written.
fn is_stated(mut plan: &LogicalPlan, mut column: Column, own: &DataType) -> bool {
    loop {
        let Some(at) = plan.schema().maybe_index_of_column(&column) else { return false };
        (plan, column) = match plan {
            LogicalPlan::TableScan(_) => return true,
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => return false,
            LogicalPlan::SubqueryAlias(it) => {
                (&*it.input, it.input.schema().qualified_field(at).into())
            }
            LogicalPlan::Projection(list) => match list.expr[at].clone().unalias() {
                Expr::Column(source) => (&*list.input, source),
                // A cast of a constant may be a parameter's own.
                Expr::Cast(it) => {
                    return it.field.data_type() == own && it.expr.as_literal().is_none();
                }
                _ => return false,
            },
            _ => match plan.inputs().into_iter().find(|it| it.schema().has_column(&column)) {
                Some(input) => (input, column),
                None => return false,
            },
        };
    }
}
