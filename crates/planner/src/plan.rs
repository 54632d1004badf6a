//! The plan: a relational expression for the work that remains.
//!
//! A *pipeline* runs from a [`Source`] up through operators, unions and the probe sides of joins to
//! the nearest [`Filling`]. Exchanges are not planned ahead: a subtree is wrapped in a `Filling`
//! at the moment it is launched, so until then nothing stands in the way of a better idea.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_protocol::{
    Blocks, ColumnId, ExchangeId, ExprId, JoinId, JoinKey, JoinKind, Layout, Marks, Operator,
    RuntimeFilter, Side, Size, Span, StageId, Strategy, TableId,
};

use crate::later_rounds::LaterRounds;
use crate::table_rows::TableRows;

pub type Columns = BTreeSet<ColumnId>;

#[derive(Clone, Debug)]
pub enum Plan {
    Source(Source),
    Apply(Box<Apply>),
    Join(Box<Join>),
    Union(Vec<Plan>),
    Filling(Box<Filling>),
    /// Rows that another part of the plan makes. It turns into a source when they are sealed.
    Awaited(Awaited, Vec<ColumnId>),
    Recursive(Box<Recursive>),
}

#[derive(Clone, Debug)]
pub struct Source {
    pub origin: Origin,
    /// The stage that is reading it. The origin still includes the slices that it has committed.
    pub stage: Option<StageId>,
    /// Set if its rows fan out, so that it must be cut finer than their number suggests: the work
    /// that counts have shown to be left in it.
    pub fan_out: Option<f64>,
}

#[derive(Clone, Debug)]
pub enum Origin {
    Table(Scan),
    /// With no parts, it is the empty relation.
    Sealed {
        parts: Vec<Blocks>,
        columns: Vec<ColumnId>,
    },
}

/// One appearance of a table in the query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanId(pub usize);

#[derive(Clone, Debug)]
pub struct Scan {
    pub id: ScanId,
    pub table: TableId,
    pub fields: Vec<(usize, ColumnId)>,
    pub filters: Vec<ExprId>,
    pub runtime_filters: Vec<RuntimeFilter>,
    /// For each pair of a column and a build side's key that it has met: where a match can lie.
    pub spans: BTreeMap<(ColumnId, ColumnId), Span>,
    pub rows: TableRows,
    /// The share of the table that its rows are.
    pub share: f64,
    /// Another branch of a split reads the same rows. The two share their estimates.
    pub is_copied: bool,
}

#[derive(Clone, Debug)]
pub struct Apply {
    pub input: Plan,
    pub operator: Operator,
    /// Which rows must meet in one task. `Hashed` by no columns means all of them.
    pub needs: Option<Layout>,
    /// Set while `input` may lack the later rounds of a recursion. The operator waits for them.
    pub later_rounds: Option<Box<LaterRounds>>,
}

#[derive(Clone, Debug)]
pub struct Join {
    pub id: JoinId,
    /// The join whose allowance pays for its changes: itself, or the one that it is a copy of.
    pub account: JoinId,
    pub kind: JoinKind,
    pub probe: Plan,
    pub build: Plan,
    pub keys: Vec<JoinKey>,
    pub residual: Vec<ExprId>,
    pub strategy: Strategy,
    /// The estimate of the build side that the strategy was chosen for.
    pub expected_build: Option<Size>,
    /// Set once the verdicts on a preserved build side have been handed to a join of their own.
    pub marks: Option<Marks>,
    pub role: Role,
    /// It is one of the broadcasts that close a cycle together, and is of no use as a shuffle.
    pub intersects: bool,
    pub history: History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A join of the query.
    Written,
    /// A join that the planner added. Both sides have the same column ids, so it stays in place.
    Added,
    /// The ordinary buckets of a join whose skew was split.
    Cold,
    /// The hot buckets of a join whose skew was split. Several tasks may share one bucket.
    Hot,
    /// Such buckets, of which both sides are [sorted and cut into ranges](crate::nearest).
    Ranged,
}

/// What has been tried. It is what keeps pivots from repeating.
#[derive(Clone, Copy, Debug, Default)]
pub struct History {
    /// The strategy has been weighed against the size of the sealed build side.
    pub weighed: bool,
    /// Its strategy has changed since it has had this build side.
    pub switched: bool,
    /// The rules have seen it with its build side sealed, and then as a shuffle with both sealed.
    pub offered: bool,
    pub cleared: bool,
    /// A worker has refused this side as a broadcast, or it has outgrown the limit.
    pub build_ruled_out: bool,
    pub probe_ruled_out: bool,
    /// It has left its place for a broadcast, and is a shuffle only until its build side has sealed.
    pub awaits_broadcast: bool,
    pub filtered: bool,
    pub swapped: bool,
    /// Its sides have changed places an odd number of times.
    pub mirrored: bool,
    pub resized: bool,
    /// Its probe side, and its build side, have been grouped for the sake of an aggregate above.
    pub grouped: [bool; 2],
    /// It is a part of a split join that has only some keys of its buckets.
    pub is_split_by_key: bool,
    /// The input rows of the slice for which it was last resized.
    pub straggler_rows: Option<f64>,
}

/// An exchange that is being written. It stands for its committed outputs together with `input`.
#[derive(Clone, Debug)]
pub struct Filling {
    pub exchange: ExchangeId,
    /// `None` once every pipeline has committed.
    pub input: Option<Plan>,
    /// `input` as it was before anything committed, if it has joins and could be begun again.
    pub whole: Option<Arc<Plan>>,
    pub columns: Vec<ColumnId>,
    /// The columns whose values some later decision turns on.
    pub sketched: Columns,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    Shared(usize),
    /// Marks or diverted rows. They are sealed when nothing that writes them is left in the plan.
    Marks(ExchangeId),
    LastRound,
}

#[derive(Clone, Debug)]
pub struct Recursive {
    /// The round to run next.
    pub round: Plan,
    /// The pattern for every later round. It is not part of the running plan.
    pub step: Plan,
    pub columns: Vec<ColumnId>,
    /// For `UNION` without `ALL`: the columns that are compared, and the rows of all earlier rounds.
    pub seen: Option<(Vec<ColumnId>, Vec<Blocks>)>,
    /// The column for the number of a row's round, and the number of `round`.
    pub number: (ColumnId, i64),
    /// Its rounds are numbered, and are read one after another.
    pub is_ordered: bool,
    /// The round before is still being read, so this one may run but not yet be handed on.
    pub is_early: bool,
    /// The round before which its [`LaterRounds`] decide whether it goes on.
    pub stops_before: Option<i64>,
}

impl Recursive {
    pub fn has_stopped(&self) -> bool {
        self.stops_before == Some(self.number.1)
    }
}

impl Default for Plan {
    fn default() -> Self {
        Self::sealed(Vec::new(), Vec::new())
    }
}

impl From<Join> for Plan {
    fn from(join: Join) -> Self {
        Self::Join(Box::new(join))
    }
}

impl Plan {
    pub fn source(origin: Origin) -> Self {
        Self::Source(Source { origin, stage: None, fan_out: None })
    }

    pub fn sealed(parts: Vec<Blocks>, columns: Vec<ColumnId>) -> Self {
        Self::source(Origin::Sealed { parts, columns })
    }

    pub fn apply(self, operator: Operator) -> Self {
        Self::Apply(Box::new(Apply { input: self, operator, needs: None, later_rounds: None }))
    }

    pub fn apply_after(self, needs: Layout, operator: Operator) -> Self {
        Self::Apply(Box::new(Apply {
            input: self,
            operator,
            needs: Some(needs),
            later_rounds: None,
        }))
    }

    /// The union of at least one plan, flattened, and without those known to be empty.
    pub fn union(inputs: impl IntoIterator<Item = Plan>) -> Self {
        let (mut branches, mut empty) = (Vec::new(), None);
        for input in inputs {
            match input {
                Self::Union(nested) => branches.extend(nested),
                input if input.is_empty() => empty = Some(input),
                input => branches.push(input),
            }
        }
        if branches.len() > 1 {
            Self::Union(branches)
        } else {
            branches.pop().or(empty).unwrap_or_default()
        }
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Source(Source { origin: Origin::Sealed { parts, .. }, stage: None, .. })
            if parts.is_empty())
    }

    /// The blocks that make up this plan, if there is nothing left to compute.
    pub fn sealed_parts(&self) -> Option<Vec<Blocks>> {
        match self {
            Self::Source(Source { origin: Origin::Sealed { parts, .. }, .. }) => {
                Some(parts.clone())
            }
            Self::Union(inputs) => inputs
                .iter()
                .map(Self::sealed_parts)
                .collect::<Option<Vec<_>>>()
                .map(|p| p.concat()),
            _ => None,
        }
    }

    pub fn columns(&self) -> Columns {
        gathered(|columns| self.add_columns(columns))
    }

    /// One list serves all levels. A set for each would take the square of a chain's length.
    fn add_columns(&self, to: &mut Vec<ColumnId>) {
        match self {
            Self::Source(source) => match &source.origin {
                Origin::Table(scan) => to.extend(scan.fields.iter().map(|field| field.1)),
                Origin::Sealed { columns, .. } => to.extend(columns),
            },
            Self::Apply(apply) => apply.add_columns(to),
            Self::Join(join) => join.add_columns(to),
            Self::Union(inputs) => to.extend(
                inputs.iter().map(Self::columns).reduce(|a, b| &a & &b).unwrap_or_default(),
            ),
            Self::Filling(filling) => to.extend(&filling.columns),
            Self::Awaited(_, columns) => to.extend(columns),
            Self::Recursive(recursive) => {
                to.extend(&recursive.columns);
                to.extend(recursive.is_ordered.then_some(recursive.number.0));
            }
        }
    }

    /// Whether its rows are groups, perhaps filtered or projected since.
    pub fn is_aggregated(&self) -> bool {
        matches!(self, Self::Apply(apply)
            if matches!(apply.operator, Operator::FinalAggregate(_)) || apply.input.is_aggregated())
    }

    pub fn children(&self) -> Vec<&Plan> {
        match self {
            Self::Source(_) | Self::Awaited(..) => Vec::new(),
            Self::Apply(apply) => vec![&apply.input],
            Self::Join(join) => vec![&join.probe, &join.build],
            Self::Union(inputs) => inputs.iter().collect(),
            Self::Filling(filling) => filling.input.iter().collect(),
            Self::Recursive(recursive) => vec![&recursive.round],
        }
    }

    pub fn children_mut(&mut self) -> Vec<&mut Plan> {
        match self {
            Self::Source(_) | Self::Awaited(..) => Vec::new(),
            Self::Apply(apply) => vec![&mut apply.input],
            Self::Join(join) => vec![&mut join.probe, &mut join.build],
            Self::Union(inputs) => inputs.iter_mut().collect(),
            Self::Filling(filling) => filling.input.iter_mut().collect(),
            Self::Recursive(recursive) => vec![&mut recursive.round],
        }
    }

    /// Visits every node, parents first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Plan)) {
        visitor(self);
        self.children().into_iter().for_each(|child| child.visit(visitor));
    }

    pub fn any(&self, test: &impl Fn(&Plan) -> bool) -> bool {
        test(self) || self.children().into_iter().any(|child| child.any(test))
    }

    /// Visits every node, children first.
    pub fn rewrite(&mut self, visitor: &mut impl FnMut(&mut Plan)) {
        self.children_mut().into_iter().for_each(|child| child.rewrite(visitor));
        visitor(self);
    }

    pub fn joins(&self) -> Vec<&Join> {
        let mut joins = Vec::new();
        self.visit(&mut |plan| {
            if let Plan::Join(join) = plan {
                joins.push(&**join);
            }
        });
        joins
    }

    /// The stages that run anywhere in it.
    pub fn stages(&self) -> BTreeSet<StageId> {
        let mut stages = BTreeSet::new();
        self.visit(&mut |plan| {
            if let Plan::Source(source) = plan {
                stages.extend(source.stage);
            }
        });
        stages
    }

    /// The exchanges that are being written anywhere in it.
    pub fn fillings(&self) -> Vec<ExchangeId> {
        let mut exchanges = Vec::new();
        self.visit(&mut |plan| {
            if let Plan::Filling(filling) = plan {
                exchanges.push(filling.exchange);
            }
        });
        exchanges
    }

    /// The stages whose rows come out of it.
    pub fn driving_stages(&self) -> Vec<StageId> {
        self.drivers().into_iter().filter_map(|source| source.stage).collect()
    }

    /// The sources of the pipelines that lead here.
    pub fn drivers(&self) -> Vec<&Source> {
        match self {
            Self::Source(source) => vec![source],
            Self::Apply(apply) => apply.input.drivers(),
            Self::Join(join) => join.probe.drivers(),
            Self::Union(inputs) => inputs.iter().flat_map(Self::drivers).collect(),
            Self::Filling(_) | Self::Awaited(..) | Self::Recursive(_) => Vec::new(),
        }
    }
}

fn gathered(add: impl FnOnce(&mut Vec<ColumnId>)) -> Columns {
    let mut columns = Vec::new();
    add(&mut columns);
    columns.into_iter().collect()
}

impl Apply {
    fn add_columns(&self, to: &mut Vec<ColumnId>) {
        match &self.operator {
            Operator::Filter(_)
            | Operator::HotKeyFilter(_)
            | Operator::Narrow(_)
            | Operator::TopN(_)
            | Operator::Divert(_)
            | Operator::Sort { .. }
            | Operator::Limit { .. } => self.input.add_columns(to),
            Operator::Project(columns) => to.extend(columns.iter().map(|column| column.0)),
            Operator::PartialAggregate(aggregate) => {
                let states = aggregate.calls.iter().flat_map(|call| &call.states);
                to.extend(aggregate.group().iter().chain(states))
            }
            Operator::FinalAggregate(aggregate) => {
                let outputs = aggregate.calls.iter().flat_map(|call| call.results());
                to.extend(aggregate.group().iter().chain(outputs))
            }
            Operator::Window(window) => {
                self.input.add_columns(to);
                to.extend(window.calls.iter().map(|call| call.0))
            }
            Operator::Unnest { lists, .. } => {
                let stays = |column: &ColumnId| lists.iter().all(|list| list.list != *column);
                to.extend(self.input.columns().into_iter().filter(stays));
                to.extend(lists.iter().map(|list| list.element))
            }
        }
    }
}

impl Join {
    pub fn side(&self, side: Side) -> &Plan {
        match side {
            Side::Probe => &self.probe,
            Side::Build => &self.build,
        }
    }

    pub fn side_mut(&mut self, side: Side) -> &mut Plan {
        match side {
            Side::Probe => &mut self.probe,
            Side::Build => &mut self.build,
        }
    }

    pub fn key_columns(&self, side: Side) -> Vec<ColumnId> {
        self.keys
            .iter()
            .map(|key| if side == Side::Probe { key.probe } else { key.build })
            .collect()
    }

    /// Whether its probe rows are expected to be shuffled, and so to lose their order.
    pub fn shuffles(&self) -> bool {
        let History { awaits_broadcast, weighed, build_ruled_out, .. } = self.history;
        self.strategy == Strategy::Shuffle && (!awaits_broadcast || weighed || build_ruled_out)
    }

    /// Whether the columns of `side` reach the output.
    pub fn shows(&self, side: Side) -> bool {
        self.kind.yields_pairs() || self.kind.preserves(side)
    }

    pub fn columns(&self) -> Columns {
        gathered(|columns| self.add_columns(columns))
    }

    fn add_columns(&self, to: &mut Vec<ColumnId>) {
        let sides = [Side::Probe, Side::Build].into_iter().filter(|&side| self.shows(side));
        sides.for_each(|side| self.side(side).add_columns(to));
        if let JoinKind::Mark(_, mark) = self.kind {
            to.push(mark);
        }
    }

    /// Makes it a join of its own, that owes nothing for what it is a copy of.
    pub fn renew(&mut self, id: JoinId) {
        (self.id, self.account) = (id, id);
    }

    /// Exchanges the sides. The join means the same.
    pub fn flip(&mut self) {
        std::mem::swap(&mut self.probe, &mut self.build);
        self.keys.iter_mut().for_each(|key| std::mem::swap(&mut key.probe, &mut key.build));
        self.kind = flipped(self.kind);
        self.expected_build = None;
        self.history = self.history.flipped();
        if self.history.build_ruled_out || self.strategy == Strategy::InPlace {
            self.strategy = Strategy::Shuffle;
        }
    }

    /// Puts the keys in the order of these build columns, among which one may come more than once.
    pub fn order_keys(&mut self, build: &[ColumnId]) {
        let mut ordered = Vec::new();
        for &column in build {
            let next = self.keys.iter().position(|key| key.build == column);
            ordered.extend(next.map(|next| self.keys.remove(next)));
        }
        self.keys.append(&mut ordered);
    }
}

impl History {
    /// What still holds once the join is between other inputs.
    pub fn moved(self) -> Self {
        Self { swapped: self.swapped, ..Self::default() }
    }

    fn flipped(self) -> Self {
        Self {
            weighed: false,
            switched: false,
            awaits_broadcast: false,
            offered: false,
            mirrored: !self.mirrored,
            cleared: false,
            filtered: false,
            build_ruled_out: self.probe_ruled_out,
            probe_ruled_out: self.build_ruled_out,
            grouped: [self.grouped[1], self.grouped[0]],
            ..self
        }
    }
}

pub fn other(side: Side) -> Side {
    match side {
        Side::Probe => Side::Build,
        Side::Build => Side::Probe,
    }
}

fn flipped(kind: JoinKind) -> JoinKind {
    match kind {
        JoinKind::Inner | JoinKind::Full => kind,
        JoinKind::Outer(side) => JoinKind::Outer(other(side)),
        JoinKind::Semi(side) => JoinKind::Semi(other(side)),
        JoinKind::Anti(side) => JoinKind::Anti(other(side)),
        JoinKind::Mark(side, mark) => JoinKind::Mark(other(side), mark),
    }
}
