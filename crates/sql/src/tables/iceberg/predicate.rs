//! Turns a scan's filters into a predicate by which Iceberg rules out partitions and files.
//!
//! The predicate holds wherever the filters do. A filter is left out unless both systems are sure to
//! agree on it, which rules out floats and negations.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use iceberg::expr::{Predicate, Reference};
use iceberg::spec::{Datum, PrimitiveType, Schema};

use super::normal_form::NormalForm;

/// Below these, the crate's `truncate` and the writer's may wrap around differently.
const LEAST_INT: i32 = i32::MIN / 2;
const LEAST_LONG: i64 = i64::MIN / 2;

/// The filters use the names in `schema`, and the predicate those of the normal `form`.
pub fn of(filters: &[Expr], schema: &Schema, form: &NormalForm) -> Option<Predicate> {
    let names = Names { schema, form };
    filters.iter().filter_map(|filter| names.predicate(filter)).reduce(Predicate::and)
}

struct Names<'a> {
    schema: &'a Schema,
    form: &'a NormalForm,
}

impl Names<'_> {
    #[recursive::recursive]
    fn predicate(&self, filter: &Expr) -> Option<Predicate> {
        match filter {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                self.predicate(left).into_iter().chain(self.predicate(right)).reduce(Predicate::and)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                Some(self.predicate(left)?.or(self.predicate(right)?))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => self
                .comparison(left, *op, right)
                .or_else(|| self.comparison(right, op.swap()?, left)),
            Expr::InList(list) if !list.negated => {
                let (column, kind) = self.column(&list.expr)?;
                let values = list.list.iter().map(|value| datum(value, kind));
                Some(column.is_in(values.collect::<Option<Vec<_>>>()?))
            }
            Expr::IsNull(column) => Some(self.column(column)?.0.is_null()),
            _ => None,
        }
    }

    fn comparison(&self, column: &Expr, op: Operator, value: &Expr) -> Option<Predicate> {
        let (column, kind) = self.column(column)?;
        let value = datum(value, kind)?;
        Some(match op {
            Operator::Eq => column.equal_to(value),
            Operator::Lt => column.less_than(value),
            Operator::LtEq => column.less_than_or_equal_to(value),
            Operator::Gt => column.greater_than(value),
            Operator::GtEq => column.greater_than_or_equal_to(value),
            _ => return None,
        })
    }

    fn column(&self, expr: &Expr) -> Option<(Reference, &PrimitiveType)> {
        let field = self.schema.as_struct().field_by_name(&expr.try_as_col()?.name)?;
        self.form.column(field.id).map(|(name, kind)| (Reference::new(name), kind))
    }
}

fn datum(value: &Expr, kind: &PrimitiveType) -> Option<Datum> {
    use {PrimitiveType as Kind, ScalarValue as Value};
    Some(match (value.as_literal()?, kind) {
        (Value::Boolean(Some(truth)), Kind::Boolean) => Datum::bool(*truth),
        (Value::Int32(Some(number @ LEAST_INT..)), Kind::Long) => Datum::long(*number),
        (Value::Int64(Some(number @ LEAST_LONG..)), Kind::Long) => Datum::long(*number),
        (Value::Date32(Some(days)), Kind::Date) => Datum::date(*days),
        (Value::TimestampMicrosecond(Some(at), None), Kind::Timestamp) => {
            Datum::timestamp_micros(*at)
        }
        (Value::TimestampMicrosecond(Some(at), Some(_)), Kind::Timestamptz) => {
            Datum::timestamptz_micros(*at)
        }
        (text, Kind::String) => Datum::string(text.try_as_str()??),
        _ => return None,
    })
}
