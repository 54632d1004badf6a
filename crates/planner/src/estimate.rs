//! Estimates for a plan.

use pivotwell_protocol::{
    Aggregate, ColumnId, ExprId, Layout, Operator, Side, Size, Value, Weighting,
};

use crate::cost::Input;
use crate::estimates::Estimates;
use crate::graph::Graph;
use crate::plan::{Apply, Awaited, Columns, Filling, Join, Origin, Plan, Source};

/// About how many rows a partial aggregate sees before its task ends.
pub const ROWS_PER_PARTIAL: f64 = 500_000.0;
const ELEMENTS_PER_LIST: f64 = 4.0;
const ROUNDS_PER_RECURSION: f64 = 10.0;

/// A plan with more joins and exchanges on top of each other is taken to yield as many rows as its
/// largest source. Each of them asks for an estimate of all below it, at every checkpoint, on
/// the thread that serves all queries.
const TALLEST_ESTIMATE: usize = 32;

/// Whether some path down from `plan` has more than `most` joins and exchanges.
fn is_taller(plan: &Plan, most: usize) -> bool {
    match plan {
        Plan::Apply(apply) if apply.needs.is_none() => is_taller(&apply.input, most),
        Plan::Apply(apply) => most == 0 || is_taller(&apply.input, most - 1),
        Plan::Join(join) => {
            most == 0 || [&join.probe, &join.build].iter().any(|it| is_taller(it, most - 1))
        }
        Plan::Union(inputs) => inputs.iter().any(|input| is_taller(input, most)),
        _ => false,
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Stored<'a> {
    pub share: f64,
    /// If all of that has the same.
    pub layout: Option<&'a Layout>,
    pub is_broadcast: bool,
    /// The bytes that a broadcast of it is known to need. There is no limit to one that was refused.
    pub least_bytes: f64,
}

impl Estimates {
    pub fn rows(&self, plan: &Plan) -> f64 {
        match plan {
            Plan::Source(source) => match &source.origin {
                Origin::Table(scan) => self.scan_rows(scan.id) * scan.share,
                Origin::Sealed { parts, .. } => self.parts_size(parts).rows.0 as f64,
            },
            Plan::Apply(apply) => self.applied_rows(apply),
            Plan::Join(join) => self.join_rows(join),
            Plan::Union(inputs) => inputs.iter().map(|input| self.rows(input)).sum(),
            Plan::Filling(filling) => self.filling_rows(filling),
            Plan::Awaited(Awaited::Shared(index), _) => self.shared_rows[*index],
            Plan::Awaited(Awaited::Marks(exchange), _) => {
                self.exchange(*exchange).expected.rows.0 as f64
            }
            Plan::Awaited(Awaited::LastRound, _) => 1.0,
            Plan::Recursive(recursive) => self.rows(&recursive.round) * ROUNDS_PER_RECURSION,
        }
    }

    pub fn join_rows(&self, join: &Join) -> f64 {
        if join.marks.is_some() && !join.kind.yields_pairs() {
            return 0.0;
        }
        if self.effort.is_spent()
            || is_taller(&join.probe, TALLEST_ESTIMATE)
            || is_taller(&join.build, TALLEST_ESTIMATE)
        {
            return self.largest_source(&join.probe).max(self.largest_source(&join.build));
        }
        let graph = Graph::new(join, self);
        graph.rows(graph.all())
    }

    pub fn kept_share(&self, filter: ExprId) -> f64 {
        self.kept_shares.get(&filter).copied().unwrap_or(self.expr(filter).selectivity)
    }

    fn largest_source(&self, plan: &Plan) -> f64 {
        match plan {
            Plan::Apply(apply) => self.largest_source(&apply.input),
            Plan::Join(join) => {
                self.largest_source(&join.probe).max(self.largest_source(&join.build))
            }
            Plan::Union(inputs) => {
                inputs.iter().map(|it| self.largest_source(it)).fold(0.0, f64::max)
            }
            source => self.rows(source),
        }
    }

    /// The rows that the scans of `plan` have yet to read, before any filter.
    pub fn rows_to_scan(&self, plan: &Plan) -> f64 {
        let mut rows = 0.0;
        plan.visit(&mut |node| {
            if let Plan::Source(Source { origin: Origin::Table(scan), .. }) = node {
                rows += self.table_rows[scan.table.index()] * scan.share;
            }
        });
        rows
    }

    fn filling_rows(&self, filling: &Filling) -> f64 {
        let exchange = self.exchange(filling.exchange);
        exchange.expected.rows.max(exchange.size.rows).0 as f64
    }

    fn applied_rows(&self, apply: &Apply) -> f64 {
        let is_rough = || !self.effort.spend(10) || is_taller(&apply.input, TALLEST_ESTIMATE);
        let rows = match apply.needs.is_some() && is_rough() {
            true => self.largest_source(&apply.input),
            false => self.rows(&apply.input),
        };
        self.rows_after(apply, rows)
    }

    /// What an operator makes of so many `rows`.
    pub fn rows_after(&self, apply: &Apply, rows: f64) -> f64 {
        match &apply.operator {
            // Nothing short of running it tells what a filter on groups leaves. Hoping for little has
            // it run first, which costs little if the hope is vain.
            Operator::Filter(predicate) if apply.input.is_aggregated() => {
                rows * self.expr(*predicate).selectivity.powi(3)
            }
            Operator::Filter(predicate) => rows * self.kept_share(*predicate),
            Operator::HotKeyFilter(filter) => rows * filter.selectivity,
            Operator::Project(_)
            | Operator::Window(_)
            | Operator::TopN(_)
            | Operator::Narrow(_) => rows,
            Operator::Divert(_) => rows * (1.0 - crate::own_keys::DIVERTED_SHARE),
            Operator::PartialAggregate(aggregate) => {
                let sets = aggregate.sets.as_ref().map_or(1, |sets| sets.nulled.len()) as f64;
                let tasks = (rows / ROWS_PER_PARTIAL).ceil().max(1.0);
                (self.groups(aggregate, rows) * tasks).min(rows.max(1.0) * sets)
            }
            Operator::FinalAggregate(aggregate) => self.groups(aggregate, rows),
            Operator::Sort { fetch, .. } | Operator::Limit { fetch, .. } => {
                fetch.map_or(rows, |fetch| rows.min(fetch as f64))
            }
            Operator::Unnest { .. } => rows * ELEMENTS_PER_LIST,
        }
    }

    fn groups(&self, aggregate: &Aggregate, rows: f64) -> f64 {
        self.combinations(&aggregate.keys, rows).min(rows).max(1.0)
    }

    /// The estimated size of those columns of `plan` that are `needed`.
    pub fn plan_size(&self, plan: &Plan, needed: &Columns) -> Size {
        self.size(self.rows(plan), plan.columns().intersection(needed))
    }

    /// What has been committed of `plan` so far.
    pub fn committed(&self, plan: &Plan) -> Size {
        match plan {
            Plan::Filling(filling) => self.exchange(filling.exchange).size,
            Plan::Union(inputs) => inputs.iter().map(|input| self.committed(input)).sum(),
            plan => plan.sealed_parts().map(|parts| self.parts_size(&parts)).unwrap_or_default(),
        }
    }

    /// A source of what `filling` has committed.
    pub fn written_so_far(&self, filling: &Filling) -> Plan {
        let parts = self.exchange(filling.exchange).parts(filling.exchange);
        Plan::sealed(parts, filling.columns.clone())
    }

    /// How much of `plan`, which has `rows` rows, lies in exchanges.
    pub fn stored(&self, plan: &Plan, rows: f64) -> Stored<'_> {
        let branches =
            if let Plan::Union(inputs) = plan { &inputs[..] } else { std::slice::from_ref(plan) };
        let parts = branches.iter().filter_map(|branch| match branch {
            Plan::Filling(filling) => self.written_so_far(filling).sealed_parts(),
            other => other.sealed_parts(),
        });
        let parts = parts.collect::<Vec<_>>().concat();
        let sealed = plan.sealed_parts().is_some();
        Stored {
            share: if sealed {
                1.0
            } else {
                (self.committed(plan).rows.0 as f64 / rows.max(1.0)).min(1.0)
            },
            layout: self.parts_layout(&parts),
            least_bytes: match parts.iter().any(|it| self.exchange(it.exchange).is_refused) {
                true => f64::INFINITY,
                false => self.parts_bound(&parts).bytes.0 as f64,
            },
            is_broadcast: sealed && parts.iter().all(|it| self.exchange(it.exchange).is_broadcast),
        }
    }

    /// One side of a join, for costing. `needed` is what is wanted of the join.
    pub fn input(&self, join: &Join, side: Side, needed: &Columns) -> Input {
        let plan = join.side(side);
        let rows = self.rows(plan);
        let Stored { share, layout, is_broadcast, least_bytes } = self.stored(plan, rows);
        Input {
            rows,
            width: self.width(plan.columns().intersection(&self.needed_of(join, side, needed))),
            stored: share,
            is_aligned: layout == Some(&Layout::Hashed(join.key_columns(side))),
            is_broadcast,
            least_bytes,
        }
    }

    /// The columns that a join needs of one side, if `needed` is wanted of the join. Like every
    /// such set, it may also name columns that the side does not have.
    pub fn needed_of(&self, join: &Join, side: Side, needed: &Columns) -> Columns {
        let mut columns = if join.shows(side) { needed.clone() } else { Columns::new() };
        columns.extend(join.key_columns(side));
        columns.extend(join.residual.iter().flat_map(|&expr| &self.expr(expr).columns));
        columns
    }

    /// The columns that an operator needs of its input, if `needed` is wanted of it.
    pub fn needed_by(&self, operator: &Operator, needed: &Columns) -> Columns {
        let read = |expr| self.expr(expr).columns.clone();
        let besides = |own: Vec<ColumnId>| needed.iter().copied().chain(own).collect();
        match operator {
            Operator::Filter(predicate) => besides(read(*predicate)),
            Operator::Project(columns) => columns
                .iter()
                .filter(|column| needed.contains(&column.0))
                .flat_map(|column| match column.1 {
                    Value::Column(source) => vec![source],
                    Value::Expr(expr) => read(expr),
                    Value::Null | Value::Number(_) => Vec::new(),
                })
                .collect(),
            Operator::PartialAggregate(aggregate) => {
                let arguments = aggregate.calls.iter().flat_map(|call| {
                    let Weighting { weights, reads_states, factor, .. } = &call.weighting;
                    let own = if *reads_states { call.states.clone() } else { read(call.call) };
                    own.into_iter()
                        .chain(weights.iter().copied())
                        .chain(factor.map(read).unwrap_or_default())
                });
                aggregate.keys.iter().copied().chain(arguments).collect()
            }
            Operator::FinalAggregate(aggregate) => {
                let states = aggregate.calls.iter().flat_map(|call| &call.states);
                aggregate.group().iter().chain(states).copied().collect()
            }
            Operator::Window(window) => {
                let arguments = window.calls.iter().flat_map(|call| read(call.1));
                besides(arguments.chain(window.partition.iter().copied()).collect())
            }
            Operator::TopN(list) => {
                let order = list.order.iter().map(|key| key.column);
                besides(order.chain(list.partition.iter().copied()).collect())
            }
            Operator::Sort { keys, .. } => besides(keys.iter().map(|key| key.column).collect()),
            Operator::Divert(diversion) => besides(diversion.sink.columns.clone()),
            Operator::HotKeyFilter(filter) => besides(filter.columns.clone()),
            Operator::Limit { .. } | Operator::Narrow(_) => needed.clone(),
            Operator::Unnest { lists, .. } => besides(lists.iter().map(|list| list.list).collect()),
        }
    }

    /// The columns needed of each of [`Plan::children`].
    pub fn needed_of_children(&self, plan: &Plan, needed: &Columns) -> Vec<Columns> {
        let all = |columns: &[ColumnId]| vec![columns.iter().copied().collect()];
        match plan {
            Plan::Source(_) | Plan::Awaited(..) => Vec::new(),
            Plan::Apply(apply) => vec![self.needed_by(&apply.operator, needed)],
            Plan::Join(join) => {
                [Side::Probe, Side::Build].map(|side| self.needed_of(join, side, needed)).into()
            }
            Plan::Union(inputs) => vec![needed.clone(); inputs.len()],
            Plan::Filling(filling) => all(&filling.columns),
            Plan::Recursive(recursive) => all(&recursive.columns),
        }
    }
}
