//! Joins in place: neither side is moved, and each task reads just the parts of the build table that
//! can hold its keys.
//!
//! ```text
//!   the slice's positions -> bounds on its keys -> the build files that they meet   (build_tables)
//!   a chunk of its rows   -> their real keys    -> the row groups and pages to read (the worker)
//! ```
//!
//! Both steps leave out only rows whose true bounds hold none of the keys. So the join is right in
//! whatever order the tables are, and needs only a build side that can be read again and again.
//! Order decides what it costs. That is estimated from the bounds ([`alignment`]), and then counted
//! ([`overfetch`]). A slice that costs too much is [set aside](set_aside).

mod alignment;
mod build_tables;
mod overfetch;
mod set_aside;

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{ColumnId, ExchangeId, FieldId, JoinKey, Operator, Value};

pub use self::alignment::{Alignment, ScanColumn, ordered_origin};
pub use self::build_tables::{BuildTable, BuildTables};
pub use self::overfetch::Fetches;
pub use self::set_aside::SetAside;
use crate::checkpoint::Trigger;
use crate::estimates::Estimates;
use crate::legality;
use crate::plan::{Origin, Plan, Scan, ScanId, Source};

/// What the planner keeps for the sake of joins in place.
#[derive(Clone, Debug, Default)]
pub struct InPlaceNotes {
    alignments: alignment::Cache,
    /// The build scans that tasks have found not to line up with their slices, and how they found it.
    pub scattered: BTreeMap<ScanId, Trigger>,
    /// For each exchange that holds a side of a join which is only a [`TableRead`]: that side, and
    /// whether the exchange has sealed.
    pub table_reads: BTreeMap<ExchangeId, (Arc<Plan>, bool)>,
}

/// A plan that only scans a table, filters and projects. It has not begun, and yields the same rows
/// each time.
pub struct TableRead<'a> {
    pub scan: &'a Scan,
    /// From the scan up.
    pub operators: Vec<&'a Operator>,
}

impl<'a> TableRead<'a> {
    pub fn of(plan: &'a Plan, estimates: &Estimates) -> Option<Self> {
        let (mut node, mut operators) = (plan, Vec::new());
        while let Plan::Apply(apply) = node {
            operators.push(&apply.operator);
            node = &apply.input;
        }
        operators.reverse();
        let Plan::Source(Source { origin: Origin::Table(scan), .. }) = node else { return None };
        legality::may_repeat(plan, estimates).then_some(Self { scan, operators })
    }

    /// The scan's column that comes out as `column`, if the table's files have bounds for it.
    pub fn bounded(&self, column: ColumnId, estimates: &Estimates) -> Option<ScanColumn<'a>> {
        let mut operators = self.operators.iter().rev();
        let column = operators.try_fold(column, |column, it| passed_on(it, column))?;
        ScanColumn::of(self.scan, column, estimates)
    }

    /// Those of a join's `keys` by which tasks could look up the rows of this, its build side.
    pub fn keys(&self, keys: &[JoinKey], estimates: &Estimates) -> Vec<(ColumnId, ScanColumn<'a>)> {
        let strict = keys.iter().filter(|key| !key.null_safe);
        strict.filter_map(|key| Some((key.probe, self.bounded(key.build, estimates)?))).collect()
    }
}

/// The input column of `operator` that has every value, but NULL, which comes out in `column`.
fn passed_on(operator: &Operator, column: ColumnId) -> Option<ColumnId> {
    match operator {
        Operator::Filter(_) | Operator::Limit { .. } => Some(column),
        Operator::Project(columns) => match columns.iter().find(|it| it.0 == column)?.1 {
            Value::Column(source) => Some(source),
            Value::Expr(_) | Value::Null | Value::Number(_) => None,
        },
        Operator::Unnest { lists, .. } => {
            lists.iter().all(|list| list.element != column).then_some(column)
        }
        _ => None,
    }
}

impl Estimates {
    /// The id under which the files of `scan` have the bounds of `column`.
    pub(crate) fn field_of(&self, scan: &Scan, column: ColumnId) -> Option<FieldId> {
        scan.rows.table().fields().get(self.columns[column.index()].zone?)
    }
}
