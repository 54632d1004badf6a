//! The conditions that spare a scan most of the history. The query applies them again, so they
//! may let too much through, and never too little.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use pivotwell_catalog::QueryFilter;

pub fn narrowest(conditions: &[Expr]) -> QueryFilter {
    let mut filter = QueryFilter::default();
    for condition in conditions {
        apply(&mut filter, condition);
    }
    filter
}

pub fn narrows(condition: &Expr) -> bool {
    apply(&mut QueryFilter::default(), condition).is_some()
}

fn apply(filter: &mut QueryFilter, condition: &Expr) -> Option<()> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let (Expr::Column(column), Expr::Literal(value, _)) = (&**left, &**right) else { return None };
    match (column.name(), op, value) {
        ("query_id", _, ScalarValue::Int64(Some(id))) => {
            let id = u64::try_from(*id).ok()?;
            let ids = match op {
                Operator::Eq => id..id + 1,
                Operator::Gt => id + 1..u64::MAX,
                Operator::GtEq => id..u64::MAX,
                Operator::Lt => 0..id,
                Operator::LtEq => 0..id + 1,
                _ => return None,
            };
            filter.ids = filter.ids.start.max(ids.start)..filter.ids.end.min(ids.end);
        }
        ("application_name", Operator::Eq, _) => {
            filter.application_name = Some(value.try_as_str()??.to_owned());
        }
        ("state", Operator::Eq, _) => filter.state = Some(value.try_as_str()??.parse().ok()?),
        _ => return None,
    }
    Some(())
}
