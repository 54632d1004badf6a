//! Draws a version as the whole query, though a plan holds only the work that remains.
//!
//! A relation is known by its *key*: the set of scans and operators that went into it, in whatever
//! order. So a sealed output is drawn as the stages that wrote it, the parts of a relation before
//! and after a pivot are one node, and any stage's count is the truth for that node in every version.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use pivotwell_protocol::profile::{NodeKind, NodeState, PlanGraph, PlanNode, Progress};
use pivotwell_protocol::{ColumnId, ExchangeId, JoinKind, Layout, Operator, Rows, StageId};

use super::Version;
use super::shape::{Join, MAX_NODES, Narrowing, Shape, What};
use crate::planner::Planner;

/// A recursive query has stages without end.
const MAX_STAGES: usize = 500;
const MAX_DETAIL_CHARS: usize = 300;

type Key = BTreeSet<u64>;

#[derive(Clone)]
struct Relation {
    key: Key,
    /// Tells it from inputs with the same key, as when a shared subplan is joined to itself.
    depth: usize,
    /// What it does, whatever to.
    operation: u64,
    what: What,
    inputs: Vec<Rc<Relation>>,
    estimate: Option<f64>,
    /// The stage that it was drawn from, if not from a plan.
    stage: Option<StageId>,
    /// The runtime filters below it whose joins are above it: each column, with a member of the
    /// key of the other side. They make it smaller than it would be by itself.
    filters: BTreeSet<(ColumnId, u64)>,
    /// It is fed by a union, each branch of which has a stage of its own.
    branches: bool,
}

impl Relation {
    fn identity(&self) -> (&Key, usize) {
        (&self.key, self.depth)
    }
}

/// One stage's part in a relation.
struct Tally {
    relation: Rc<Relation>,
    stage: StageId,
    rows: Option<Rows>,
}

pub struct Drawing<'a> {
    planner: &'a Planner,
    written: BTreeMap<ExchangeId, Vec<Rc<Relation>>>,
    /// The join that writes each exchange of match marks.
    marking: BTreeMap<ExchangeId, Rc<Relation>>,
    shared: Vec<Rc<Relation>>,
    tallies: Vec<Tally>,
}

impl<'a> Drawing<'a> {
    /// Takes in the stages that wrote the exchanges which `count`.
    pub fn of_stages(planner: &'a Planner, counts: impl Fn(ExchangeId) -> bool) -> Self {
        let (written, marking, shared, tallies) = Default::default();
        let mut drawing = Self { planner, written, marking, shared, tallies };
        for (id, stage) in (0..).map(StageId).zip(&planner.stages).take(MAX_STAGES) {
            let sink = &stage.fragment.sink;
            let worked = stage.running || stage.slices_committed() > 0;
            if worked && sink.layout != Layout::Discarded && counts(sink.exchange) {
                let relation = drawing.relation(&Shape::of_stage(stage), Some(id));
                drawing.written.entry(sink.exchange).or_default().push(relation);
            }
        }
        drawing
    }

    pub fn graph(&mut self, version: &Version) -> PlanGraph {
        self.shared.clear();
        for plan in version.plans.iter() {
            let relation = self.relation(plan, None);
            self.shared.push(relation);
        }
        let (mut nodes, mut seen) = (Vec::new(), BTreeSet::new());
        let mut next: VecDeque<_> = self.shared.last().into_iter().collect();
        while let Some(relation) = next.pop_front().filter(|_| nodes.len() < MAX_NODES) {
            if seen.insert(relation.identity()) {
                nodes.push(self.node(relation, version));
                next.extend(&relation.inputs);
            }
        }
        PlanGraph { first_version: version.first, version: version.last, nodes }
    }

    fn relation(&mut self, shape: &Shape, stage: Option<StageId>) -> Rc<Relation> {
        let inputs: Vec<_> = shape.inputs.iter().map(|input| self.relation(input, stage)).collect();
        let relation = match &shape.what {
            What::Union => return self.union(inputs),
            What::Shared(index) => return self.union(self.shared.get(*index).cloned()),
            What::Sealed(exchanges) => {
                let writers = exchanges.iter().filter_map(|id| self.written.get(id)).flatten();
                return self.union(writers.cloned());
            }
            // Diverted rows take the same steps later, so both branches are drawn as one.
            What::Apply(Operator::Divert(diversion)) => {
                self.written.insert(diversion.sink.exchange, inputs.clone());
                return self.union(inputs);
            }
            what => self
                .marked_by(shape)
                .unwrap_or_else(|| self.make(what.clone(), inputs, shape.estimate, stage)),
        };
        if let What::Join(Join { marks: Some(exchange), .. }) = shape.what {
            self.marking.insert(exchange, relation.clone());
        }
        if let Some(stage) = stage {
            self.tallies.push(Tally { relation: relation.clone(), stage, rows: shape.counted });
        }
        relation
    }

    /// A join that reads match marks yields the rest of the join that wrote them.
    fn marked_by(&self, shape: &Shape) -> Option<Rc<Relation>> {
        let What::Sealed(build) = &shape.inputs.get(1)?.what else { return None };
        self.marking.get(build.first()?).cloned()
    }

    fn make(
        &self,
        what: What,
        inputs: Vec<Rc<Relation>>,
        estimate: Option<f64>,
        stage: Option<StageId>,
    ) -> Rc<Relation> {
        let mut key: Key = inputs.iter().flat_map(|input| &input.key).copied().collect();
        let mut filters = BTreeSet::from_iter(inputs.iter().flat_map(|it| &it.filters).copied());
        let operation = match &what {
            What::Scan { id, narrowed, .. } => {
                for Narrowing { column, by } in narrowed {
                    let side = by.and_then(|by| self.written.get(&by)?.first());
                    filters.extend(side.iter().flat_map(|it| &it.key).map(|&it| (*column, it)));
                }
                hash(id.0)
            }
            What::Join(join) => {
                filters.retain(|(_, other_side)| !key.contains(other_side));
                hash(("join", join.id))
            }
            what => hash(self.describe(what)),
        };
        // A join or a union is known by its inputs alone.
        if inputs.len() < 2 {
            let mut token = operation;
            while !key.insert(token) {
                token = hash(token);
            }
        }
        let branches = matches!(what, What::Union) || inputs.first().is_some_and(|it| it.branches);
        let alike = inputs.iter().filter(|input| input.key == key);
        let depth = alike.map(|input| input.depth + 1).max().unwrap_or(0);
        Rc::new(Relation {
            key,
            depth,
            operation,
            what,
            inputs,
            estimate,
            stage,
            filters,
            branches,
        })
    }

    /// Branches with one key are parts of one relation, and the latest stands for it.
    fn union(&self, branches: impl IntoIterator<Item = Rc<Relation>>) -> Rc<Relation> {
        let flat = branches.into_iter().flat_map(|branch| match branch.what {
            What::Union => branch.inputs.clone(),
            _ => vec![branch],
        });
        let mut distinct: Vec<Rc<Relation>> = Vec::new();
        for branch in flat {
            let Some(known) =
                distinct.iter_mut().find(|known| known.identity() == branch.identity())
            else {
                distinct.push(branch);
                continue;
            };
            match (known.stage, branch.stage) {
                (None, None) if !Rc::ptr_eq(known, &branch) => {
                    let estimate = known.estimate.zip(branch.estimate).map(|(a, b)| a + b);
                    Rc::make_mut(known).estimate = estimate;
                }
                (Some(earlier), later) if later.is_none_or(|it| it > earlier) => *known = branch,
                _ => {}
            }
        }
        match distinct.len() {
            0 => self.make(What::Other("No rows"), distinct, None, None),
            1 => distinct.remove(0),
            _ => {
                let estimate = distinct.iter().map(|branch| branch.estimate).sum();
                self.make(What::Union, distinct, estimate, None)
            }
        }
    }

    fn tallies_of(&self, relation: &Relation) -> Vec<&Tally> {
        let of_a_branch = |part: &Relation| {
            relation.branches
                && part.operation == relation.operation
                && part.key.is_subset(&relation.key)
                && !relation.inputs.iter().any(|input| part.key.is_subset(&input.key))
        };
        let tallies = self.tallies.iter();
        tallies
            .filter(|it| it.relation.identity() == relation.identity() || of_a_branch(&it.relation))
            .collect()
    }

    fn node(&self, relation: &Relation, version: &Version) -> PlanNode {
        let (estimates, tallies) = (&self.planner.estimates, self.tallies_of(relation));
        let earlier = |tally: &&&Tally| match relation.stage {
            Some(stage) => tally.stage < stage,
            None => tally.stage.index() < version.stages && !version.running.contains(&tally.stage),
        };
        let rows_kept: Rows = tallies.iter().filter(earlier).filter_map(|tally| tally.rows).sum();
        let narrowed =
            tallies.iter().any(|tally| !tally.relation.filters.is_subset(&relation.filters));
        let (kind, title, detail) = self.describe(&relation.what);
        let (state, progress) = self.state(&tallies);
        let mut node = PlanNode {
            id: id_of(relation),
            kind,
            title,
            detail: detail.chars().take(MAX_DETAIL_CHARS).collect(),
            inputs: relation.inputs.iter().map(|input| id_of(input)).collect(),
            join: None,
            strategy: None,
            runtime_filter: None,
            estimated_rows: relation.estimate.map(|rows| (rows + rows_kept.0 as f64).round()),
            rows: tallies.iter().filter_map(|tally| tally.rows).reduce(|a, b| a + b),
            rows_kept,
            narrowed,
            rows_unfiltered: None,
            state,
            progress,
        };
        match &relation.what {
            What::Join(join) => (node.join, node.strategy) = (Some(join.id), Some(join.strategy)),
            What::Scan { id, table, narrowed: own, .. } => {
                let narrowed_on: Vec<_> = own.iter().map(|filter| filter.column).collect();
                let filtered = !narrowed_on.is_empty();
                let rows = estimates.table_rows[table.index()] * estimates.scans[id.0].selectivity;
                node.runtime_filter = filtered.then(|| self.planner.names(&narrowed_on));
                node.rows_unfiltered = (narrowed || filtered).then(|| rows.round());
            }
            _ => {}
        }
        node
    }

    fn state(&self, tallies: &[&Tally]) -> (NodeState, Progress) {
        let stages = || tallies.iter().map(|tally| &self.planner.stages[tally.stage.index()]);
        let done: usize = stages().map(|stage| stage.slices_committed()).sum();
        let running: usize = stages().filter(|it| it.running).map(|it| it.slices_left).sum();
        let (state, left) = match stages().next_back() {
            None => (NodeState::Unstarted, 0),
            Some(_) if running > 0 => (NodeState::Running, running),
            Some(last) if last.slices_left > 0 => (NodeState::Stopped, last.slices_left),
            Some(_) => (NodeState::Done, 0),
        };
        (state, Progress { slices_done: done as u64, slices_known: (done + left) as u64 })
    }

    fn describe(&self, what: &What) -> (NodeKind, String, String) {
        let planner = self.planner;
        match what {
            What::Scan { table, filters, .. } => {
                let name = planner.estimates.tables[table.index()].name.clone();
                (NodeKind::Scan, name, planner.texts(filters.iter().copied(), " and "))
            }
            What::Join(join) => {
                let title = match join.kind {
                    JoinKind::Inner => "Join",
                    JoinKind::Full => "Full join",
                    JoinKind::Outer(_) => "Outer join",
                    JoinKind::Semi(_) => "Semi join",
                    JoinKind::Anti(_) => "Anti join",
                    JoinKind::Mark(..) => "Mark join",
                };
                let condition = planner.describe_condition(&join.keys, &join.residual);
                (NodeKind::Join, title.into(), condition)
            }
            What::Apply(operator) => {
                let text = planner.describe_operator(operator).unwrap_or_default();
                let (title, detail) = text.split_once([' ', ',']).unwrap_or((&text, ""));
                (NodeKind::Operator, title.into(), detail.trim().into())
            }
            What::Other(title) => (NodeKind::Operator, (*title).into(), String::new()),
            What::Union | What::Sealed(_) | What::Shared(_) => {
                (NodeKind::Union, "Union all".into(), String::new())
            }
        }
    }
}

fn id_of(relation: &Relation) -> String {
    format!("{:012x}", hash(relation.identity()) >> 16)
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
