//! The part of a query below an aggregate from which every copy of a row reaches it.

use std::collections::BTreeMap;

use pivotwell_protocol::{ColumnId, Value};

use crate::plan::Columns;
use crate::query::{Equality, JoinType, Query, Relation};

/// A group of a table has at least so many of its keys, or else each key may be a group of its own.
const KEYS_A_GROUP: f64 = 4.0;
/// Of a region with more scans, every key is taken to tell copies apart.
const MOST_SCANS: usize = 32;

pub struct Region<'a> {
    query: &'a Query,
    /// What each computed column is made of.
    made_of: BTreeMap<ColumnId, Vec<ColumnId>>,
    /// The keys of each join that yields pairs.
    joins: Vec<&'a [Equality]>,
    /// The columns by which rows are dropped, other than by those keys.
    tested: Vec<ColumnId>,
    unfiltered_scans: Vec<Columns>,
    /// The results of aggregates and windows below it, and among them those of a single row.
    totals: Columns,
    grand_totals: Columns,
}

pub fn inputs(relation: &Relation) -> Vec<&Relation> {
    use Relation::*;
    match relation {
        Scan { .. } | Shared { .. } | LastRound { .. } => Vec::new(),
        Filter { input, .. } | Project { input, .. } | Aggregate { input, .. } => vec![input],
        Window { input, .. } | Unnest { input, .. } => vec![input],
        Sort { input, .. } | Limit { input, .. } => vec![input],
        Join { left, right, .. } | Recursive { seed: left, step: right, .. } => vec![left, right],
        Union { inputs, .. } => inputs.iter().collect(),
    }
}

impl<'a> Region<'a> {
    pub fn of(query: &'a Query, top: &'a Relation) -> Self {
        let (made_of, joins, tested, unfiltered_scans, totals, grand_totals) = Default::default();
        let mut region =
            Self { query, made_of, joins, tested, unfiltered_scans, totals, grand_totals };
        let mut open = vec![top];
        while let Some(relation) = open.pop() {
            open.extend(region.take(relation));
        }
        region
    }

    /// Returns those of its inputs that belong to the region.
    fn take(&mut self, relation: &'a Relation) -> Vec<&'a Relation> {
        let reads = |expr: pivotwell_protocol::ExprId| &self.query.exprs[expr.index()].columns;
        match relation {
            Relation::Filter { predicate, .. } => self.tested.extend(reads(*predicate)),
            Relation::Project { columns, .. } => {
                for &(column, value) in columns.iter().filter(|it| it.1 != Value::Column(it.0)) {
                    let sources = self.made_of.entry(column).or_default();
                    match value {
                        Value::Column(source) => sources.push(source),
                        Value::Expr(expr) => sources.extend(reads(expr)),
                        Value::Null | Value::Number(_) => {}
                    }
                }
            }
            Relation::Join { kind, left, keys, residual, .. } => {
                self.tested.extend(residual.iter().flat_map(|&it| reads(it)));
                if !matches!(kind, JoinType::Inner | JoinType::Left | JoinType::Full) {
                    self.tested.extend(keys.iter().map(|it| it.left));
                    return vec![left];
                }
                self.joins.push(keys);
            }
            Relation::Union { .. } | Relation::Sort { .. } => {}
            Relation::Scan { fields, filters, .. } if filters.is_empty() => {
                self.unfiltered_scans.push(fields.iter().map(|it| it.1).collect())
            }
            Relation::Shared { index, columns } => {
                self.made_of.extend(columns.iter().map(|&(own, read)| (own, vec![read])));
                self.note_totals(&self.query.shared[*index]);
            }
            _ => {
                self.note_totals(relation);
                return Vec::new();
            }
        }
        inputs(relation)
    }

    fn note_totals(&mut self, relation: &Relation) {
        match relation {
            Relation::Aggregate { aggregate, .. } => {
                let results = aggregate.calls.iter().map(|it| it.output);
                self.totals.extend(results.clone());
                self.grand_totals.extend(results.filter(|_| aggregate.keys.is_empty()));
            }
            Relation::Window { window, .. } => {
                self.totals.extend(window.calls.iter().map(|it| it.0))
            }
            Relation::Project { input, .. } | Relation::Filter { input, .. } => {
                self.note_totals(input)
            }
            _ => {}
        }
    }

    pub fn has_joins(&self) -> bool {
        !self.joins.is_empty()
    }

    pub fn has_keyless_join(&self) -> bool {
        self.joins.iter().any(|keys| keys.is_empty())
    }

    pub fn keys(&self) -> Columns {
        self.trace(self.joins.iter().copied().flatten().flat_map(|it| [&it.left, &it.right]))
    }

    /// These columns, and all that they are made of.
    pub fn trace<'c>(&self, columns: impl IntoIterator<Item = &'c ColumnId>) -> Columns {
        let (mut all, mut open) = (Columns::new(), Vec::from_iter(columns.into_iter().copied()));
        while let Some(column) = open.pop() {
            if all.insert(column) {
                open.extend(self.made_of.get(&column).into_iter().flatten());
            }
        }
        all
    }

    /// Whether a traced term is a quantity of some rows. A constant is none, nor is a grand total. And whoever
    /// combines a value with a total, as in `fee / count`, has allowed for the repeats.
    pub fn is_a_quantity(&self, term: &Columns) -> bool {
        let sources = Vec::from_iter(term.iter().filter(|it| !self.made_of.contains_key(it)));
        let totals = sources.iter().filter(|it| self.totals.contains(it)).count();
        sources.iter().any(|it| !self.grand_totals.contains(it))
            && (totals == 0 || totals == sources.len())
    }

    /// The columns by which two copies of a row of `term` may part before they are added up. A key that only
    /// leads to names or to wide groups is not among them.
    pub fn telling(&self, term: &Columns, groups: &Columns, conditions: &Columns) -> Columns {
        let tested = &self.trace(&self.tested) | conditions;
        let distinct = |it: &ColumnId| {
            let column = &self.query.columns[it.index()];
            column.distinct.or(column.distinct_limit)
        };
        let is_mere_lookup = |scan: &Columns| {
            let keys = scan.iter().filter_map(distinct).fold(0.0, f64::max);
            let groups: Option<f64> = scan.intersection(groups).map(distinct).product();
            scan.is_disjoint(term)
                && scan.is_disjoint(&tested)
                && groups.is_some_and(|it| it == 1.0 || it * KEYS_A_GROUP <= keys)
        };
        let scans = self.unfiltered_scans.iter().take(MOST_SCANS);
        let lookups = Vec::from_iter(scans.filter(|it| is_mere_lookup(it)));
        let keys =
            |join: &&[Equality]| self.trace(join.iter().flat_map(|it| [&it.left, &it.right]));
        let mut joins = Vec::from_iter(self.joins.iter().map(keys));
        let leads_only_to = |joins: &[Columns], scan: &Columns| {
            let mut touching = (0..joins.len()).filter(|&at| !joins[at].is_disjoint(scan));
            touching.next().filter(|_| touching.next().is_none())
        };
        while let Some(leaf) = lookups.iter().find_map(|scan| leads_only_to(&joins, scan)) {
            joins.swap_remove(leaf);
        }
        joins.into_iter().flatten().chain(tested).chain(groups.iter().copied()).collect()
    }
}
