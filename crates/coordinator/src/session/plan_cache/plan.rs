//! A lowered query whose keys can be changed.

use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::lit;
use pivotwell_executor::program::column;
use pivotwell_protocol::{ColumnId, ExprId, Span};
use pivotwell_runtime::zones::ordinal;
use pivotwell_sql::lower::Lowered;
use pivotwell_sql::tables::remote::{Dependencies, SentQuery, TableServer};

/// One plan suits all values of a column only if none of them is common.
const FEWEST_VALUES: f64 = 20.0;

pub struct PreparedPlan {
    query: SentQuery,
    pub columns: SchemaRef,
    dependencies: Dependencies,
    filters: Vec<KeyFilter>,
}

/// A scan's filter `column = key`.
struct KeyFilter {
    expr: ExprId,
    column: ColumnId,
    /// Which of the statement's keys it has, and the number that it was planned with.
    key: usize,
    stand_in: i64,
}

impl PreparedPlan {
    /// `lowered` is `query` with its files, as planned for these `stand_ins`. `None` unless each is the
    /// key of a scan, and the plan suits all keys or `is_forced`.
    pub fn new(
        (query, lowered): (SentQuery, &Lowered),
        columns: SchemaRef,
        dependencies: Dependencies,
        stand_ins: &[i64],
        is_forced: bool,
    ) -> Option<Self> {
        let mut filters = Vec::new();
        for (key, &stand_in) in stand_ins.iter().enumerate() {
            let (span, before) = (only(stand_in)?, filters.len());
            for (expr, described) in (0..).map(ExprId).zip(&lowered.query.exprs) {
                if let Some((column, _)) = described.confines.filter(|it| it.1 == span) {
                    filters.push(KeyFilter { expr, column, key, stand_in });
                }
            }
            (filters.len() > before).then_some(())?;
        }
        let values = |it: &KeyFilter| lowered.query.columns[it.column.index()].distinct;
        let are_keys = filters.iter().filter_map(values).all(|values| values >= FEWEST_VALUES);
        (are_keys || is_forced).then_some(Self { query, columns, dependencies, filters })
    }

    /// The query for these `keys`, on the tables' present files. `None` if the plan no longer holds.
    /// `tables` must be new.
    pub async fn bind(&self, keys: &[i64], tables: &mut TableServer) -> Option<Lowered> {
        self.dependencies.hold_for(tables).await.then_some(())?;
        let mut lowered = tables.restore(self.query.clone()).ok()?;
        // A stored table may have other rows by now.
        lowered.counted.retain(|(table, _)| !table.definition.is_stored());
        self.with_keys(lowered, keys)
    }

    /// `None` if a key is too large for its column.
    pub fn with_keys(&self, mut lowered: Lowered, keys: &[i64]) -> Option<Lowered> {
        for filter in &self.filters {
            let key = *keys.get(filter.key)?;
            let value =
                ScalarValue::from(key).cast_to(lowered.program.data_type(filter.column).ok()?);
            let test = column(filter.column).eq(lit(value.ok().filter(|it| !it.is_null())?));
            lowered.program.replace_expr(filter.expr, &test).ok()?;
            let described = &mut lowered.query.exprs[filter.expr.index()];
            described.confines = Some((filter.column, only(key)?));
            described.text = described.text.replace(&filter.stand_in.to_string(), &key.to_string());
        }
        Some(lowered)
    }
}

fn only(key: i64) -> Option<Span> {
    ordinal(&key.into()).map(|at| Span { least: at, most: at })
}
