//! Finds the columns whose precision and scale may depend on the values that are bound.
//!
//! A driver keeps a statement's first description, and JDBC rounds later values to the scale in that.
//! So such a column is described without one.

use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use datafusion::logical_expr::LogicalPlan;
use pivotwell_dialect::{BaseType, SqlType, have_modifiers};

/// `schema` is the final one of the plan as it was `written`.
pub fn mark_open_modifiers(written: &LogicalPlan, schema: &Schema) -> SchemaRef {
    let marked = |(field, is_stated): (&FieldRef, bool)| match Field::clone(field) {
        field if field.data_type().is_decimal() && !is_stated => {
            SqlType::from(BaseType::Numeric).mark(field)
        }
        field => field,
    };
    let fields = schema.fields().iter().zip(have_modifiers(written)).map(marked);
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
