//! Rows of integers, and the relational operators on them in their plainest form.

use std::collections::BTreeMap;

use pivotwell_planner::query::{Nearest, Query};
use pivotwell_protocol::{
    Aggregate, ColumnId, ExprId, JoinKey, JoinKind, Side, SortKey, Value, Weighting,
};
use rand::{RngExt, SeedableRng};

use crate::Random;

pub type Row = BTreeMap<ColumnId, Option<i64>>;

pub fn pick(row: &Row, columns: &[ColumnId]) -> Vec<Option<i64>> {
    columns
        .iter()
        .map(|column| *row.get(column).unwrap_or_else(|| panic!("{column} is not in {row:?}")))
        .collect()
}

pub fn keep(row: &Row, columns: &[ColumnId]) -> Row {
    columns.iter().copied().zip(pick(row, columns)).collect()
}

pub fn hash(values: &[Option<i64>]) -> u64 {
    values.iter().fold(0, |hash: u64, value| {
        let mixed = (hash ^ value.map_or(u64::MAX, |value| value as u64 + 1))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9)
    })
}

/// An expression is the sum of its columns, unless it [is drawn](is_drawn).
fn evaluate(query: &Query, expr: ExprId, row: &Row) -> Option<i64> {
    pick(row, &query.exprs[expr.index()].columns).into_iter().sum()
}

pub fn passes(query: &Query, predicates: &[ExprId], row: &Row) -> bool {
    predicates.iter().all(|&expr| match query.exprs[expr.index()].nearest {
        Some(Nearest { asked, candidate, descending }) => {
            let pair = row[&candidate].zip(row[&asked]);
            pair.is_some_and(|(own, asked)| if descending { own >= asked } else { own < asked })
        }
        None => evaluate(query, expr, row).is_some_and(|value| value % 4 != 0),
    })
}

pub fn is_drawn(query: &Query, expr: ExprId) -> bool {
    let expr = &query.exprs[expr.index()];
    expr.volatile && expr.columns.is_empty()
}

pub fn project(
    query: &Query,
    columns: &[(ColumnId, Value)],
    row: &Row,
    random: &mut Random,
) -> Row {
    let value = |&(column, value): &(ColumnId, Value)| match value {
        Value::Column(source) => (column, row[&source]),
        Value::Expr(expr) if is_drawn(query, expr) => (column, Some(random.random_range(0..8))),
        Value::Expr(expr) => (column, evaluate(query, expr, row)),
        Value::Null => (column, None),
        Value::Number(number) => (column, Some(number)),
    };
    columns.iter().map(value).collect()
}

/// Each call counts the rows, and adds their values of its expression.
pub fn aggregate_partially(query: &Query, aggregate: &Aggregate, rows: &[Row]) -> Vec<Row> {
    group(aggregate, rows, |row, call| {
        let call = &aggregate.calls[call];
        let counted = query.exprs[call.call.index()].columns.is_empty();
        let own = || if counted { Some(1) } else { evaluate(query, call.call, row) };
        let value = match &call.weighting {
            Weighting { reads_states: true, .. } => row[&call.states[0]],
            weighting if weighting.changes_input() => own(),
            _ => row.get(&call.states[0]).copied().unwrap_or_else(own),
        };
        let weights = pick(row, &call.weighting.weights).into_iter().flatten();
        (call.states[0], value.unwrap_or(0) * weights.product::<i64>())
    })
}

pub fn aggregate_finally(aggregate: &Aggregate, rows: &[Row]) -> Vec<Row> {
    group(aggregate, rows, |row, call| {
        (aggregate.calls[call].results()[0], row[&aggregate.calls[call].states[0]].unwrap_or(0))
    })
}

fn group(
    aggregate: &Aggregate,
    rows: &[Row],
    term: impl Fn(&Row, usize) -> (ColumnId, i64),
) -> Vec<Row> {
    let mut groups: BTreeMap<Row, Row> = BTreeMap::new();
    if aggregate.keys.is_empty() {
        let zeros = aggregate
            .calls
            .iter()
            .flat_map(|call| [(call.states[0], Some(0)), (call.output, Some(0))]);
        groups.insert(Row::new(), zeros.collect());
    }
    for row in rows {
        let key = keep(row, &aggregate.keys);
        let sums = groups.entry(key.clone()).or_insert(key);
        for (column, value) in (0..aggregate.calls.len()).map(|call| term(row, call)) {
            let sum = sums.entry(column).or_insert(Some(0));
            *sum = sum.map(|sum| sum + value);
        }
    }
    groups.into_values().collect()
}

pub fn sort_key(row: &Row, keys: &[SortKey]) -> Vec<u8> {
    let place = |key: &SortKey| {
        row[&key.column].map_or(0, |it| if key.descending { !(it as u64) } else { it as u64 + 1 })
    };
    keys.iter().flat_map(|key| place(key).to_be_bytes()).collect()
}

pub struct Joined {
    pub rows: Vec<Row>,
    pub matched_build: Vec<Row>,
}

pub struct Condition<'a> {
    pub query: &'a Query,
    pub kind: JoinKind,
    pub keys: &'a [JoinKey],
    pub residual: &'a [ExprId],
    /// Decides which pairs pass a residual that is drawn.
    pub luck: u64,
}

impl Condition<'_> {
    /// Joins by trying every pair. Absent columns of `output` are NULL.
    pub fn join(
        &self,
        probe: &[Row],
        build: &[Row],
        output: &[ColumnId],
        decide_build: bool,
    ) -> Joined {
        let mut rows = Vec::new();
        let mut matched = vec![false; build.len()];
        let mut random = Random::seed_from_u64(self.luck);
        let draws = self.residual.iter().any(|&expr| is_drawn(self.query, expr));
        for left in probe {
            let mut found = false;
            for (right, matched) in build.iter().zip(&mut matched) {
                let equal = |key: &JoinKey| {
                    left[&key.probe] == right[&key.build]
                        && (key.null_safe || left[&key.probe].is_some())
                };
                let pair = || {
                    left.iter()
                        .chain(right)
                        .map(|(&column, &value)| (column, value))
                        .collect::<Row>()
                };
                if self.keys.iter().all(equal)
                    && (self.residual.is_empty()
                        || if draws {
                            random.random_bool(0.2)
                        } else {
                            passes(self.query, self.residual, &pair())
                        })
                {
                    (found, *matched) = (true, true);
                    rows.extend(self.kind.yields_pairs().then(|| keep(&pair(), output)));
                }
            }
            rows.extend(self.verdict(Side::Probe, left, found, output));
        }
        let verdicts = build.iter().zip(&matched).filter(|_| decide_build);
        rows.extend(
            verdicts.filter_map(|(row, &matched)| self.verdict(Side::Build, row, matched, output)),
        );
        let matched_build = build
            .iter()
            .zip(matched)
            .filter(|entry| entry.1)
            .map(|entry| entry.0.clone())
            .collect();
        Joined { rows, matched_build }
    }

    fn verdict(&self, side: Side, row: &Row, matched: bool, output: &[ColumnId]) -> Option<Row> {
        let mut row = self.kind.preserves(side).then(|| row.clone())?;
        match self.kind {
            JoinKind::Mark(_, mark) => drop(row.insert(mark, Some(i64::from(matched)))),
            JoinKind::Semi(_) if matched => {}
            JoinKind::Semi(_) => return None,
            _ if matched => return None,
            _ => {}
        }
        Some(output.iter().map(|column| (*column, row.get(column).copied().flatten())).collect())
    }
}

/// The bounds of a set that has only this value.
pub fn span_of(value: i64) -> pivotwell_protocol::Span {
    let ordinal = i128::from(value).cast_unsigned() ^ 1 << 127;
    pivotwell_protocol::Span { least: ordinal, most: ordinal }
}
