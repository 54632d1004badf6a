//! Turns a [`Relation`] into a [`Plan`] with its joins in the written order.

mod projections;

use pivotwell_protocol::{
    Aggregate, ColumnId, ExprId, JoinId, JoinKey, JoinKind, Layout, Operator, Side, SortKey,
    Strategy, TableId, Value,
};

use crate::estimates::Estimates;
use crate::plan::{Awaited, Columns, History, Join, Origin, Plan, Recursive, Role, Scan};
use crate::query::{JoinType, Relation};
use crate::table_rows::TableRows;

/// The least share of an outer join's rows that is taken to have found no match.
const UNMATCHED: f64 = 0.3;

pub struct Translator<'a> {
    pub estimates: &'a mut Estimates,
    pub next_join: &'a mut JoinId,
    /// The columns that an outer join fills with NULL.
    pub padded: Columns,
    /// A step has been met whose result depends on the order in which rows happen to come.
    pub is_order_seen: bool,
}

impl Translator<'_> {
    /// The plan whose rows go to the client, in order if the query gives one.
    pub fn result(&mut self, relation: Relation) -> Plan {
        match relation {
            Relation::Project { input, columns } => {
                let input = self.result(*input);
                self.project(input, columns)
            }
            Relation::Limit { input, skip: 0, fetch: None } => self.result(*input),
            Relation::Sort { input, keys, .. } => self
                .plan(*input)
                .apply_after(Layout::Sorted(keys.clone()), Operator::Sort { keys, fetch: None }),
            relation => {
                let mut plan = self.plan(relation);
                order_rounds(&mut plan);
                plan
            }
        }
    }

    pub fn plan(&mut self, relation: Relation) -> Plan {
        match relation {
            Relation::Scan { table, fields, filters, selectivity } => {
                self.scan(table, fields, filters, selectivity)
            }
            Relation::Filter { input, predicate } => {
                let input = self.plan(*input);
                self.expect_padding(predicate);
                self.estimates.guard(predicate, &[&input]);
                input.apply(Operator::Filter(predicate))
            }
            Relation::Project { input, columns } => {
                let input = self.plan(*input);
                self.project(input, columns)
            }
            Relation::Join { kind, left, right, keys, residual } => {
                let (probe, build) = (self.plan(*left), self.plan(*right));
                residual.iter().for_each(|&expr| self.estimates.guard(expr, &[&probe, &build]));
                match kind {
                    JoinType::Inner => residual.iter().for_each(|&expr| self.expect_padding(expr)),
                    JoinType::Left => self.padded.extend(build.columns()),
                    JoinType::Full => self.padded.extend(&probe.columns() | &build.columns()),
                    JoinType::Semi | JoinType::Anti | JoinType::Mark(_) => {}
                }
                let keys = keys.iter().map(|key| JoinKey {
                    probe: key.left,
                    build: key.right,
                    null_safe: key.null_safe,
                    by_bits: false,
                });
                let mut join =
                    new_join(self.next_join.advance(), kind_of(kind), probe, build, keys.collect());
                join.residual = residual;
                projections::cleared(join, self.estimates)
            }
            Relation::Aggregate { input, aggregate } => {
                for (&output, &key) in aggregate.group().iter().zip(&aggregate.keys) {
                    self.estimates.derive(output, key);
                }
                self.is_order_seen |=
                    aggregate.calls.iter().any(|it| self.estimates.expr(it.call).volatile);
                aggregated(self.plan(*input), aggregate)
            }
            Relation::Window { input, mut window, by_round, totals } => {
                let id = window.calls.first().map(|call| call.0);
                self.estimates.windows_by_round.extend(id.zip(by_round));
                // More rounds can be added only to the input of a window that is in one piece.
                window.division.take_if(|_| by_round.is_some());
                // Users count on the order that a window over all rows leaves. Only the result keeps that of ranges.
                window.division.take_if(|_| self.is_order_seen && window.partition.is_empty());
                let totals = totals.filter(|_| !self.is_order_seen || !window.partition.is_empty());
                self.estimates.window_totals.extend(id.zip(totals.map(|it| *it)));
                self.is_order_seen |= window.division.is_none()
                    && window.calls.iter().any(|call| self.estimates.expr(call.1).volatile);
                let mut input = self.plan(*input);
                if let Some(top_n) = &window.top_n {
                    input = input.apply(Operator::TopN(top_n.clone()));
                }
                input
                    .apply_after(Layout::Hashed(window.partition.clone()), Operator::Window(window))
            }
            Relation::Unnest { input, lists, preserve_nulls } => {
                self.plan(*input).apply(Operator::Unnest { lists, preserve_nulls })
            }
            Relation::Sort { input, .. } => self.plan(*input),
            Relation::Limit { input, skip, fetch } => self.limit(*input, skip, fetch),
            Relation::Union { inputs, columns } if inputs.is_empty() => {
                Plan::sealed(Vec::new(), columns)
            }
            Relation::Union { inputs, .. } => {
                Plan::union(inputs.into_iter().map(|input| self.plan(input)).collect::<Vec<_>>())
            }
            Relation::Shared { index, columns } => self.renamed(Awaited::Shared(index), &columns),
            Relation::LastRound { columns } => self.renamed(Awaited::LastRound, &columns),
            Relation::Recursive { seed, step, columns, distinct, number } => {
                let (mut round, step) = (self.plan(*seed), self.plan(*step));
                if distinct.is_some() {
                    round = deduplicated(round, &columns);
                }
                Plan::Recursive(Box::new(Recursive {
                    round,
                    step,
                    columns,
                    seen: distinct.map(|keys| (keys, Vec::new())),
                    number: (number, 0),
                    is_ordered: false,
                    is_early: false,
                    stops_before: None,
                }))
            }
        }
    }

    /// A condition on padded columns alone passes the padding, or the join would not be an outer
    /// one. The statistics of those columns know nothing of such rows.
    fn expect_padding(&mut self, predicate: ExprId) {
        let expr = &mut self.estimates.exprs[predicate.index()];
        if !expr.columns.is_empty() && expr.columns.iter().all(|it| self.padded.contains(it)) {
            expr.selectivity = expr.selectivity.max(UNMATCHED);
        }
    }

    fn scan(
        &mut self,
        table: TableId,
        fields: Vec<(usize, ColumnId)>,
        filters: Vec<ExprId>,
        selectivity: f64,
    ) -> Plan {
        Plan::source(Origin::Table(Scan {
            id: self.estimates.add_scan(table, &fields, !filters.is_empty(), selectivity),
            table,
            fields,
            filters,
            runtime_filters: Vec::new(),
            spans: Default::default(),
            is_copied: false,
            rows: TableRows::all(&self.estimates.tables[table.index()].files),
            share: 1.0,
        }))
    }

    fn project(&mut self, mut input: Plan, columns: Vec<(ColumnId, Value)>) -> Plan {
        if let Plan::Recursive(recursive) = &mut input
            && columns.iter().any(|column| column.1 == Value::Column(recursive.number.0))
        {
            recursive.is_ordered = true;
            self.estimates.round_numbers.insert(recursive.number.0);
        }
        for &(column, value) in &columns {
            match value {
                Value::Column(source) => self.estimates.derive(column, source),
                Value::Expr(expr) => {
                    if let [source] = self.estimates.exprs[expr.index()].columns[..] {
                        self.estimates.derive(column, source);
                    }
                }
                Value::Null | Value::Number(_) => {}
            }
        }
        input.apply(Operator::Project(columns))
    }

    fn renamed(&mut self, awaited: Awaited, columns: &[(ColumnId, ColumnId)]) -> Plan {
        let input = Plan::Awaited(awaited, columns.iter().map(|pair| pair.1).collect());
        self.project(input, columns.iter().map(|&(own, read)| (own, Value::Column(read))).collect())
    }

    /// Each slice keeps the rows that could make it, and one task decides among those.
    fn limit(&mut self, input: Relation, skip: u64, fetch: Option<u64>) -> Plan {
        let most = fetch.map(|fetch| fetch.saturating_add(skip));
        let together = Layout::Hashed(Vec::new());
        let limit = Operator::Limit { skip, fetch };
        match input {
            Relation::Project { input, columns } => {
                let input = self.limit(*input, skip, fetch);
                self.project(input, columns)
            }
            Relation::Sort { input, keys, is_total } => {
                let columns = keys.iter().map(|key| key.column).collect();
                *self.estimates.total_orders.entry(columns).or_insert(true) &= is_total;
                let sort = Operator::Sort { keys: keys.clone(), fetch: most };
                let mut plan = self.plan(*input);
                if most.is_some() {
                    plan = match comes_sorted(&plan, &keys, self.estimates) {
                        true => plan.apply(Operator::Limit { skip: 0, fetch: most }),
                        false => plan.apply(sort.clone()),
                    };
                }
                plan.apply_after(together, sort).apply(limit)
            }
            input @ Relation::Limit { .. } => self.plan(input).apply(limit),
            input => {
                self.is_order_seen = true;
                let mut plan = self.plan(input);
                let number = order_rounds(&mut plan);
                let plan = plan.apply(Operator::Limit { skip: 0, fetch: most });
                let Some(column) = number else { return plan.apply_after(together, limit) };
                self.estimates.round_numbers.insert(column);
                let keys = vec![SortKey { column, descending: false, nulls_first: false }];
                plan.apply_after(together, Operator::Sort { keys, fetch: most }).apply(limit)
            }
        }
    }
}

/// Whether `plan` only filters, projects and limits a series whose own order these `keys` are.
fn comes_sorted(plan: &Plan, keys: &[SortKey], estimates: &Estimates) -> bool {
    matches!(keys, &[key] if follows_series(plan, key, estimates)) && plan.joins().is_empty()
}

/// Whether each row of `plan` comes from one item of a series, and has it as this `key`. The first rows by that
/// key then come from the first items.
pub(crate) fn follows_series(plan: &Plan, key: SortKey, estimates: &Estimates) -> bool {
    match plan {
        Plan::Source(source) if let Origin::Table(scan) = &source.origin => {
            estimates.tables[scan.table.index()].sorted_by == Some(key)
        }
        Plan::Join(join) if !join.kind.preserves(Side::Build) => {
            follows_series(&join.probe, key, estimates)
        }
        Plan::Apply(apply) => match &apply.operator {
            Operator::Filter(_) | Operator::Limit { .. } => {
                follows_series(&apply.input, key, estimates)
            }
            Operator::Sort { keys, .. } if keys[..] == [key] => {
                follows_series(&apply.input, key, estimates)
            }
            Operator::Project(columns) => columns.iter().any(|&(own, value)| {
                matches!(value, Value::Column(column) if own == key.column
                    && follows_series(&apply.input, SortKey { column, ..key }, estimates))
            }),
            _ => false,
        },
        _ => false,
    }
}

/// If `plan` only filters and projects a recursion, has it yield one round after another, as
/// PostgreSQL does. Returns the column that it then has for their numbers.
fn order_rounds(plan: &mut Plan) -> Option<ColumnId> {
    match plan {
        Plan::Recursive(recursive) => {
            recursive.is_ordered = true;
            Some(recursive.number.0)
        }
        Plan::Apply(apply) => match &mut apply.operator {
            Operator::Filter(_) => order_rounds(&mut apply.input),
            Operator::Project(columns) => order_rounds(&mut apply.input).inspect(|&number| {
                if columns.iter().all(|column| column.0 != number) {
                    columns.push((number, Value::Column(number)));
                }
            }),
            _ => None,
        },
        _ => None,
    }
}

pub fn new_join(id: JoinId, kind: JoinKind, probe: Plan, build: Plan, keys: Vec<JoinKey>) -> Join {
    Join {
        id,
        account: id,
        kind,
        probe,
        build,
        keys,
        residual: Vec::new(),
        strategy: Strategy::Broadcast,
        expected_build: None,
        marks: None,
        role: Role::Written,
        intersects: false,
        history: History::default(),
    }
}

/// A join of the planner's own, of rows to other rows with the same content in `columns`.
pub fn added_join(
    id: JoinId,
    kind: JoinKind,
    probe: Plan,
    build: Plan,
    columns: &[ColumnId],
    by_bits: bool,
) -> Plan {
    let keys = columns.iter().map(|&column| JoinKey {
        probe: column,
        build: column,
        null_safe: true,
        by_bits,
    });
    Plan::Join(Box::new(Join {
        role: Role::Added,
        ..new_join(id, kind, probe, build, keys.collect())
    }))
}

pub fn deduplicated(input: Plan, columns: &[ColumnId]) -> Plan {
    aggregated(input, Aggregate { keys: columns.to_vec(), sets: None, calls: Vec::new() })
}

pub fn aggregated(input: Plan, aggregate: Aggregate) -> Plan {
    input.apply(Operator::PartialAggregate(aggregate.clone())).apply_after(
        Layout::Hashed(aggregate.group().to_vec()),
        Operator::FinalAggregate(aggregate),
    )
}

fn kind_of(written: JoinType) -> JoinKind {
    match written {
        JoinType::Inner => JoinKind::Inner,
        JoinType::Full => JoinKind::Full,
        JoinType::Left => JoinKind::Outer(Side::Probe),
        JoinType::Semi => JoinKind::Semi(Side::Probe),
        JoinType::Anti => JoinKind::Anti(Side::Probe),
        JoinType::Mark(mark) => JoinKind::Mark(Side::Probe, mark),
    }
}
