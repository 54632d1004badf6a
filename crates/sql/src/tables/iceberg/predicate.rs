//! Turns a scan's filters into a predicate by which Iceberg rules out partitions and files.
//!
//! The predicate holds wherever the filters do. A filter is left out unless both systems are sure to
//! agree on it, which rules out floats and negations, and constants that the crate would take to the
//! wrong partition.

use std::ops::Range;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use iceberg::expr::{Predicate, Reference};
use iceberg::spec::{Datum, PrimitiveLiteral, PrimitiveType, Schema, TableMetadata, Transform};
use pivotwell_calendar::{DAY, days_of, is_infinite};

use super::normal_form::NormalForm;

/// Below these, the crate's `truncate` and the writer's may wrap around differently.
const LEAST_INT: i32 = i32::MIN / 2;
const LEAST_LONG: i64 = i64::MIN / 2;
/// From 1970 to the year 9999, in days. Earlier, the crate puts a day's last second in the next day,
/// and writers have differed. Much later, its hours wrap around and its years panic.
const SURE_DAYS: Range<i64> = 0..2_932_897;

/// The filters use the names in `schema`, and the predicate those of the normal `form`.
pub fn of(
    filters: &[Expr],
    schema: &Schema,
    form: &NormalForm,
    table: &TableMetadata,
) -> Option<Predicate> {
    let names = Names { schema, form, table };
    filters.iter().filter_map(|filter| names.predicate(filter)).reduce(Predicate::and)
}

struct Names<'a> {
    schema: &'a Schema,
    form: &'a NormalForm,
    table: &'a TableMetadata,
}

struct Column<'a> {
    name: Reference,
    kind: &'a PrimitiveType,
    /// Those by which it has ever partitioned the table.
    transforms: Vec<Transform>,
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
                let column = self.column(&list.expr)?;
                let values = list.list.iter().map(|value| column.constant(value));
                Some(column.name.clone().is_in(values.collect::<Option<Vec<_>>>()?))
            }
            Expr::IsNull(column) => Some(self.column(column)?.name.is_null()),
            _ => None,
        }
    }

    fn comparison(&self, column: &Expr, op: Operator, value: &Expr) -> Option<Predicate> {
        let column = self.column(column)?;
        let (name, value) = (column.name.clone(), column.constant(value)?);
        Some(match op {
            Operator::Eq => name.equal_to(value),
            Operator::Lt => column.or_wrapped(name.less_than(value)),
            Operator::LtEq => column.or_wrapped(name.less_than_or_equal_to(value)),
            Operator::Gt => name.greater_than(value),
            Operator::GtEq => name.greater_than_or_equal_to(value),
            _ => return None,
        })
    }

    fn column(&self, expr: &Expr) -> Option<Column<'_>> {
        let id = self.schema.as_struct().field_by_name(&expr.try_as_col()?.name)?.id;
        let (name, kind) = self.form.column(id)?;
        let fields = self.table.partition_specs_iter().flat_map(|spec| spec.fields());
        let transforms = fields.filter(|it| it.source_id == id).map(|it| it.transform).collect();
        Some(Column { name: Reference::new(name), kind, transforms })
    }
}

impl Column<'_> {
    /// `None` unless every transform surely takes it to the partition that a writer would.
    fn constant(&self, value: &Expr) -> Option<Datum> {
        use Transform::{Day, Hour, Month, Truncate, Year};
        let datum = datum(value, self.kind)?;
        let is_sure = |transform: &Transform| match (transform, datum.literal()) {
            (Year | Month | Day | Hour, PrimitiveLiteral::Int(days)) => {
                SURE_DAYS.contains(&i64::from(*days))
            }
            (Year | Month | Day | Hour, PrimitiveLiteral::Long(micros)) => {
                SURE_DAYS.contains(&micros.div_euclid(DAY))
            }
            // The column may once have had 32 bits.
            (Truncate(_), PrimitiveLiteral::Long(number)) => {
                (LEAST_INT.into()..-LEAST_LONG).contains(number)
            }
            _ => true,
        };
        self.transforms.iter().all(is_sure).then_some(datum)
    }

    /// A writer that truncates one of the least integers wraps around, to a partition among the
    /// greatest. So what holds `below` a constant must also admit those partitions.
    fn or_wrapped(&self, below: Predicate) -> Predicate {
        self.transforms.iter().fold(below, |all, transform| {
            let (Transform::Truncate(width), PrimitiveType::Long) = (transform, self.kind) else {
                return all;
            };
            let (width, most_int) = (i64::from(*width), i64::from(i32::MAX));
            let from = |least| self.name.clone().greater_than_or_equal_to(Datum::long(least));
            let up_to = self.name.clone().less_than_or_equal_to(Datum::long(most_int + width));
            all.or(from(most_int - width).and(up_to)).or(from(i64::MAX - width))
        })
    }
}

fn datum(value: &Expr, kind: &PrimitiveType) -> Option<Datum> {
    use {PrimitiveType as Kind, ScalarValue as Value};
    Some(match (value.as_literal()?, kind) {
        (Value::Boolean(Some(truth)), Kind::Boolean) => Datum::bool(*truth),
        (Value::Int32(Some(number @ LEAST_INT..)), Kind::Long) => Datum::long(*number),
        (Value::Int64(Some(number @ LEAST_LONG..)), Kind::Long) => Datum::long(*number),
        (Value::Date32(Some(days)), _) if is_infinite(days_of(*days)) => return None,
        (Value::TimestampMicrosecond(Some(at), _), _) if is_infinite(*at) => return None,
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
