//! The binary joins that a multiway join is made of: one for each table, after each set of others.
//!
//! Rows that have been through the same set have the same columns, in whatever order they took it.
//! A route is put together when a row first needs it, and so is any further index of its table.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExpr;
use pivotwell_protocol::{ColumnId, ExprId, Join, JoinKey, JoinKind, Members, Multiway};

use crate::join::shape::{Shape, position};
use crate::join::table::Granter;
use crate::join::{JoinCounters, JoinExec, JoinTable, Searcher};

/// Until a residual has been tested on so many pairs, it is hoped to drop them all.
const PAIRS_TO_JUDGE: u64 = 1024;

/// Binds the conjunction of some expressions to a schema.
pub type Binder =
    Box<dyn Fn(&[ExprId], &SchemaRef) -> Result<Option<Arc<dyn PhysicalExpr>>> + Send + Sync>;

/// Makes the searcher of a join, given the schemas of its probe side and its build side.
pub type SearchBinder =
    Box<dyn Fn(&Join, &SchemaRef, &SchemaRef) -> Result<Option<Arc<Searcher>>> + Send + Sync>;

/// A run of joins in their planned order, each with its table.
pub struct Chain {
    pub joins: Vec<(Join, Arc<JoinTable>)>,
    pub multiway: Multiway,
    pub bind: Binder,
    pub bind_search: SearchBinder,
    pub granter: Granter,
}

impl Chain {
    /// Whether any join that has another after it can multiply a row.
    pub fn may_multiply(&self) -> bool {
        let mut early = self.joins.iter().rev().skip(1);
        early.any(|(join, table)| join.kind == JoinKind::Inner && table.groups().is_some())
    }

    fn output(&self) -> &[ColumnId] {
        self.joins.last().map_or(&[], |(join, _)| &join.output)
    }

    pub(super) fn output_schema(&self, input: &SchemaRef) -> Result<SchemaRef> {
        self.schema_of(input, self.output())
    }

    fn schema_of(&self, input: &SchemaRef, columns: &[ColumnId]) -> Result<SchemaRef> {
        let field = |&column: &ColumnId| {
            let schema = self.owner(column).map_or(input.clone(), |at| self.joins[at].1.schema());
            Ok(schema.field(position(&schema, column)?).clone().with_nullable(true))
        };
        Ok(Arc::new(Schema::new(columns.iter().map(field).collect::<Result<Vec<_>>>()?)))
    }

    /// The join that brings `column`, unless it comes with the input.
    fn owner(&self, column: ColumnId) -> Option<usize> {
        let brings =
            |join: &Join| join.kind == JoinKind::Inner && join.build.columns.contains(&column);
        self.joins.iter().position(|(join, _)| brings(join))
    }

    fn has(&self, joined: Members, column: ColumnId) -> bool {
        self.owner(column).is_none_or(|member| joined & 1 << member != 0)
    }

    /// The column that stands for `class` in rows that have been through `joined`.
    fn bound(&self, joined: Members, class: &[ColumnId]) -> Option<ColumnId> {
        class.iter().copied().find(|&column| self.has(joined, column))
    }

    /// All the keys on which such rows can meet `member`, in the planned order if they are those.
    fn keys(&self, joined: Members, member: usize) -> Vec<JoinKey> {
        let planned = &self.joins[member].0;
        if planned.kind != JoinKind::Inner {
            return planned.keys.clone();
        }
        let keys = self.multiway.classes.iter().filter_map(|class| {
            let build = *class.iter().find(|&&column| self.owner(column) == Some(member))?;
            Some(JoinKey {
                probe: self.bound(joined, class)?,
                build,
                null_safe: false,
                by_bits: false,
            })
        });
        let mut keys: Vec<_> = keys.collect();
        keys.sort_by_key(|key| planned.keys.iter().position(|it| it.build == key.build));
        keys
    }

    /// The columns that rows carry once they have been through `joined`, which is not all.
    fn columns(&self, joined: Members, input: &Schema) -> Vec<ColumnId> {
        let Multiway { classes, conditions, .. } = &self.multiway;
        let mut wanted: BTreeSet<_> = self.output().iter().copied().collect();
        let untested = conditions.iter().filter(|condition| condition.needs & !joined != 0);
        wanted.extend(untested.flat_map(|condition| &condition.columns));
        let open = classes.iter().filter(|class| class.iter().any(|&it| !self.has(joined, it)));
        wanted.extend(open.filter_map(|class| self.bound(joined, class)));
        for (member, (join, _)) in self.joins.iter().enumerate() {
            if join.kind != JoinKind::Inner && joined & 1 << member == 0 {
                wanted.extend(&self.multiway.reads[member]);
            }
        }
        let comes_in = |column| self.owner(column).is_some() || position(input, column).is_ok();
        wanted.into_iter().filter(|&column| comes_in(column) && self.has(joined, column)).collect()
    }
}

/// One join, for rows that have been through the set `from`.
pub struct Route {
    pub from: Members,
    pub member: usize,
    pub shape: Arc<Shape>,
    pub table: Arc<JoinTable>,
    pub counters: Arc<JoinCounters>,
}

impl Route {
    pub fn to(&self) -> Members {
        self.from | 1 << self.member
    }

    /// The share of its pairs that pass its residual, so far.
    pub fn passing(&self) -> f32 {
        let counts = self.counters.counts();
        match counts.tested.0 {
            _ if self.shape.residual.is_none() => 1.0,
            ..PAIRS_TO_JUDGE => 0.0,
            tested => counts.yielded.0 as f32 / tested as f32,
        }
    }
}

pub struct Routes {
    chain: Arc<Chain>,
    input: SchemaRef,
    open: HashMap<Members, Arc<[usize]>>,
    made: HashMap<(Members, usize), Arc<Route>>,
}

impl Routes {
    pub fn new(chain: Arc<Chain>, input: SchemaRef) -> Self {
        Self { chain, input, open: HashMap::new(), made: HashMap::new() }
    }

    pub fn is_complete(&self, joined: Members) -> bool {
        joined.count_ones() as usize == self.chain.joins.len()
    }

    pub fn only_filters(&self, member: usize) -> bool {
        self.chain.joins[member].0.kind != JoinKind::Inner
    }

    /// The joins that can come after `joined`. The first that is left always can, and is listed first.
    pub fn open(&mut self, joined: Members) -> Arc<[usize]> {
        let chain = &self.chain;
        let is_open = |&member: &usize| {
            let ready = joined & 1 << member == 0 && chain.multiway.needs[member] & !joined == 0;
            ready && !chain.keys(joined, member).is_empty()
        };
        let list = || (0..chain.joins.len()).filter(is_open).collect();
        self.open.entry(joined).or_insert_with(list).clone()
    }

    /// Whether two of `members` share a key that rows through `joined` do not have yet.
    pub fn intersect(&self, joined: Members, members: &[usize]) -> bool {
        let chain = &self.chain;
        let mut unbound =
            chain.multiway.classes.iter().filter(|it| chain.bound(joined, it).is_none());
        unbound.any(|class| {
            let owners = class.iter().filter_map(|&column| chain.owner(column));
            owners.filter(|owner| members.contains(owner)).count() > 1
        })
    }

    pub async fn get(&mut self, from: Members, member: usize) -> Result<Arc<Route>> {
        if let Some(route) = self.made.get(&(from, member)) {
            return Ok(route.clone());
        }
        let (chain, to) = (&self.chain, from | 1 << member);
        let (planned, table) = &chain.joins[member];
        let mut join = Join { keys: chain.keys(from, member), ..planned.clone() };
        if join.kind == JoinKind::Inner {
            let due = chain
                .multiway
                .conditions
                .iter()
                .filter(|it| it.needs & !to == 0 && it.needs & !from != 0);
            join.residual = due.map(|condition| condition.expr).collect();
        }
        join.output = match self.is_complete(to) {
            true => chain.output().to_vec(),
            false => chain.columns(to, &self.input),
        };
        let probe = match from {
            0 => self.input.clone(),
            _ => chain.schema_of(&self.input, &chain.columns(from, &self.input))?,
        };
        let table = table.indexed_for(&join, &chain.granter).await?;
        let residual =
            (chain.bind)(&join.residual, &JoinExec::pair_schema(&probe, &table.schema()))?;
        let mut shape = Shape::new(&join, probe.clone(), table.schema(), residual)?;
        // A cycle walks the shorter of its lists, which already bounds its pairs.
        if !chain.multiway.is_cyclic {
            shape.search_by(
                (chain.bind_search)(&join, &probe, &table.schema())?,
                &probe,
                table.schema(),
            );
        }
        let shape = Arc::new(shape);
        let route = Arc::new(Route { from, member, shape, table, counters: Arc::default() });
        self.made.insert((from, member), route.clone());
        Ok(route)
    }
}
