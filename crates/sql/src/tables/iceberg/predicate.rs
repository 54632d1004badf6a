//! Turns a scan's filters into a predicate by which Iceberg rules out partitions and files.
//!
//! The predicate holds wherever the filters do. A filter is left out unless both systems are sure to
//! agree on it, which rules out floats, negations, and columns whose type has ever changed.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use iceberg::expr::{Predicate, Reference};
use iceberg::spec::{Datum, PrimitiveType, Schema, TableMetadata};

/// The filters use the names in `current`, and the predicate those in `written_as`.
pub fn of(
    filters: &[Expr],
    current: &Schema,
    written_as: &Schema,
    table: &TableMetadata,
) -> Option<Predicate> {
    let names = Names { current, written_as, table };
    filters.iter().filter_map(|filter| names.predicate(filter)).reduce(Predicate::and)
}

struct Names<'a> {
    current: &'a Schema,
    written_as: &'a Schema,
    table: &'a TableMetadata,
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
        let field = self.current.as_struct().field_by_name(&expr.try_as_col()?.name)?;
        let mut versions = self.table.schemas_iter().filter_map(|it| it.field_by_id(field.id));
        let steady = versions.all(|version| version.field_type == field.field_type);
        let name = self.written_as.name_by_field_id(field.id).filter(|_| steady)?;
        Some((Reference::new(name), field.field_type.as_primitive_type()?))
    }
}

fn datum(value: &Expr, kind: &PrimitiveType) -> Option<Datum> {
    use {PrimitiveType as Kind, ScalarValue as Value};
    Some(match (value.as_literal()?, kind) {
        (Value::Boolean(Some(truth)), Kind::Boolean) => Datum::bool(*truth),
        (Value::Int32(Some(number)), Kind::Int) => Datum::int(*number),
        (Value::Int64(Some(number)), Kind::Long) => Datum::long(*number),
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
