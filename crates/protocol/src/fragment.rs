//! Fragments: what a stage does to each of its slices.
//!
//! ```text
//!   source -> step -> step -> ... -> sink
//!               ^
//!               a join step also reads a sealed build side
//! ```
//!
//! A fragment is plain data over column and expression ids. The worker turns it into a
//! single-partition physical plan with the help of the query's program, which says what the ids
//! mean. Columns are found by id and never by position. Every column is nullable.

use serde::{Deserialize, Serialize};

use crate::{
    Blocks, BroadcastId, ColumnId, Division, ExchangeId, ExprId, FieldId, JoinId, Phase, Size,
    Strategy, TableId,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    pub source: Source,
    pub steps: Vec<Step>,
    pub sink: Sink,
    pub multiways: Vec<Multiway>,
}

impl Fragment {
    pub fn joins(&self) -> impl Iterator<Item = &Join> {
        self.steps.iter().filter_map(|step| match step {
            Step::Join(join) => Some(join),
            Step::Apply(_) => None,
        })
    }

    /// Whether its first join takes all the rows of its source.
    pub fn joins_all_rows(&self) -> bool {
        let mut steps = self.steps.iter();
        matches!(
            steps.find(|it| !matches!(it, Step::Apply(Operator::Project(_)))),
            Some(Step::Join(_))
        )
    }

    /// What it writes besides its sink, in the order of the steps: marks, and diverted rows.
    pub fn side_sinks(&self) -> impl Iterator<Item = Sink> {
        self.steps.iter().filter_map(|step| match step {
            Step::Join(join) => join.marks.as_ref().map(Marks::sink),
            Step::Apply(Operator::Divert(diversion)) => Some(diversion.sink.clone()),
            Step::Apply(_) => None,
        })
    }

    /// The column of its table by which a task must be told its [own keys](crate::Task::own_keys).
    pub fn own_keys_field(&self) -> Option<FieldId> {
        self.steps.iter().find_map(|step| match step {
            Step::Apply(Operator::Divert(diversion)) => diversion.field,
            _ => None,
        })
    }

    /// The run in which workers may take `join` out of its turn.
    pub fn multiway_of(&self, join: JoinId) -> Option<&Multiway> {
        self.multiways.iter().find(|it| {
            let mut steps = self.steps.iter().skip(it.first).take(it.needs.len());
            steps.any(|step| matches!(step, Step::Join(member) if member.id == join))
        })
    }

    pub fn lookup(&self) -> Option<&crate::Lookup> {
        match &self.source {
            Source::Lookup(lookup) => Some(lookup),
            Source::Scan(_) | Source::Exchange { .. } => None,
        }
    }

    pub fn runtime_filters(&self) -> &[RuntimeFilter] {
        match &self.source {
            Source::Scan(scan) => &scan.runtime_filters,
            Source::Exchange { .. } | Source::Lookup(_) => &[],
        }
    }

    /// Whether its source is a scan that has runtime filters or key ranges.
    pub fn is_narrowed(&self) -> bool {
        matches!(&self.source, Source::Scan(scan)
            if !scan.runtime_filters.is_empty() || !scan.key_ranges.is_empty())
    }

    /// Those of its source, and those of the tables that it joins in place.
    pub fn all_runtime_filters(&self) -> impl Iterator<Item = &RuntimeFilter> {
        let builds = self.joins().filter_map(|join| join.build.in_place.as_ref());
        self.runtime_filters().iter().chain(builds.flat_map(|it| &it.scan.runtime_filters))
    }

    /// The tables and filters that a worker builds once for all tasks of this fragment.
    pub fn broadcasts(&self) -> impl Iterator<Item = BroadcastId> {
        let tables = self.joins().filter_map(|join| join.build.broadcast);
        tables.chain(self.all_runtime_filters().map(|filter| filter.id))
    }

    /// What its first step needs to know of all other slices: the edges of a window's ranges, or the brackets of
    /// percentiles.
    pub fn overview(&self) -> Option<&Blocks> {
        use crate::{Narrowing, NarrowingPhase::Keep};
        let window = match self.steps.first()? {
            Step::Apply(Operator::Narrow(Narrowing { phase: Keep { brackets }, .. })) => {
                return Some(brackets);
            }
            Step::Apply(Operator::Window(window)) => window,
            _ => return None,
        };
        match &window.division.as_ref()?.phase {
            Phase::Ranges { edges } => Some(edges),
            Phase::Undivided | Phase::Edges => None,
        }
    }

    /// What the fragment reads besides its source.
    pub fn sides(&self) -> impl Iterator<Item = &Blocks> {
        let builds = self.joins().flat_map(|join| &join.build.side);
        builds
            .chain(self.overview())
            .chain(self.all_runtime_filters().flat_map(|filter| &filter.side))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// Reads the slice's [`FileRows`](crate::FileRows).
    Scan(Scan),
    /// Reads these columns of the slice's [`Blocks`]. With no columns, it still yields the rows.
    Exchange {
        columns: Vec<ColumnId>,
    },
    Lookup(Box<crate::Lookup>),
}

/// Among a scan's fields, this one is a `bigint`: how many rows come before the row, deleted ones too,
/// in the query's snapshot of its table. Only Parquet files whose rows were counted have it.
pub const ROW_POSITION: usize = usize::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub table: TableId,
    /// Each field of the table that `output` or a filter may use, by its position in the table.
    pub fields: Vec<(usize, ColumnId)>,
    /// Exact: a row passes only if all are true.
    pub filters: Vec<ExprId>,
    pub runtime_filters: Vec<RuntimeFilter>,
    /// Permission to drop rows whose column is NULL or lies outside its span, which holds all keys of a
    /// sealed side. It stands in for a [`RuntimeFilter`] whose keys are too many to send.
    pub key_ranges: Vec<(ColumnId, crate::Span)>,
    pub output: Vec<ColumnId>,
}

/// Permission to drop rows whose `column` is NULL or is not among the `key`s of a sealed side.
/// It is never a duty: the join above decides.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RuntimeFilter {
    pub id: BroadcastId,
    pub column: ColumnId,
    pub side: Vec<Blocks>,
    pub key: ColumnId,
    pub rows: crate::Rows,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Join(Join),
    Apply(Operator),
}

/// A step with one input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operator {
    Filter(ExprId),
    /// Yields exactly these columns.
    Project(Vec<(ColumnId, Value)>),
    /// Yields the keys and every call's `states`. A group may come out more than once.
    /// If its input has those states already, it merges them.
    PartialAggregate(Aggregate),
    /// Merges the output of a partial aggregate. Yields the keys and every call's [results](AggregateCall::results).
    FinalAggregate(Aggregate),
    /// Sorts as the calls need, and yields its input and every call's output.
    Window(Window),
    TopN(TopN),
    Divert(Diversion),
    Sort {
        keys: Vec<SortKey>,
        fetch: Option<u64>,
    },
    Limit {
        skip: u64,
        fetch: Option<u64>,
    },
    /// Yields its input, but with each list in `lists` replaced by its elements, side by side.
    Unnest {
        lists: Vec<UnnestList>,
        preserve_nulls: bool,
    },
    HotKeyFilter(HotKeyFilter),
    /// Only a relay has it, so it is in no plan.
    Narrow(crate::Narrowing),
}

/// Keeps the rows whose key has one of some hashes, or else all the others. Equal keys have equal
/// hashes, so the rows of a join can be divided in this way without knowing any value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotKeyFilter {
    /// They are hashed as for [`Layout::Hashed`].
    pub columns: Vec<ColumnId>,
    /// In ascending order.
    pub hashes: Vec<u64>,
    pub keeps_hot: bool,
    /// The share of the rows that the planner expects it to keep.
    pub selectivity: f64,
}

impl HotKeyFilter {
    pub fn keeps(&self, hash: u64) -> bool {
        self.hashes.binary_search(&hash).is_ok() == self.keeps_hot
    }
}

/// Yields the rows whose `key` lies in the task's [own keys](crate::Task::own_keys), and writes all
/// others to `sink`. No other task sees such a key, so its group can be finished on the spot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diversion {
    pub key: ColumnId,
    /// The column of the scanned table that `key` equals. With none, every row goes to `sink`.
    pub field: Option<FieldId>,
    pub sink: Sink,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Column(ColumnId),
    Expr(ExprId),
    Null,
    /// A `bigint` of the planner's own.
    Number(i64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    /// Input columns. They keep their ids, unless there are grouping sets.
    pub keys: Vec<ColumnId>,
    pub sets: Option<GroupingSets>,
    pub calls: Vec<AggregateCall>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupingSets {
    /// For each set, which of the keys are NULL in it.
    pub nulled: Vec<Vec<bool>>,
    /// The columns that take the keys' place in the output, and last DataFusion's grouping id.
    pub outputs: Vec<ColumnId>,
}

impl Aggregate {
    /// The output columns that identify a group.
    pub fn group(&self) -> &[ColumnId] {
        self.sets.as_ref().map_or(&self.keys, |sets| &sets.outputs)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregateCall {
    /// An aggregate function over the partial aggregate's input columns.
    pub call: ExprId,
    pub states: Vec<ColumnId>,
    /// Its states are as small for any number of rows as for one.
    pub is_bounded: bool,
    /// Its states can be [narrowed](crate::Narrowing).
    pub is_percentile: bool,
    pub output: ColumnId,
    pub weighting: Weighting,
}

impl AggregateCall {
    /// What a final aggregate yields for it.
    pub fn results(&self) -> &[ColumnId] {
        if self.weighting.keeps_states { &self.states } else { std::slice::from_ref(&self.output) }
    }
}

/// How a call differs from the query's once some rows have been grouped below a join. By default, not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weighting {
    /// A partial aggregate counts each row as often as the product of these `bigint`s says. The NULL of
    /// an outer join counts as 1.
    pub weights: Vec<ColumnId>,
    /// A partial aggregate reads the call's `states` in place of its arguments. NULL states are empty.
    pub reads_states: bool,
    /// The call sums a product, and the states that it reads are sums of the other factor. It multiplies them by this one.
    pub factor: Option<ExprId>,
    /// A final aggregate yields the call's `states` in place of its `output`. They depend only on the
    /// group's rows, and not on their order.
    pub keeps_states: bool,
}

impl Weighting {
    /// Whether a partial aggregate reads other columns for it than the query's call does.
    pub fn changes_input(&self) -> bool {
        self.reads_states || !self.weights.is_empty()
    }
}

/// Window functions that share their partitioning and order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Columns on which the rows of one window partition all agree.
    pub partition: Vec<ColumnId>,
    pub calls: Vec<(ColumnId, ExprId)>,
    /// Set if a filter above keeps only the first rows of each partition.
    pub top_n: Option<TopN>,
    /// Set if a partition can be computed in ranges of its order, each by another task.
    pub division: Option<Box<Division>>,
}

/// Permission to drop a row that has at least `places` rows strictly before it in its partition.
/// It is never a duty: the filter above the window decides.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopN {
    pub partition: Vec<ColumnId>,
    pub order: Vec<SortKey>,
    pub places: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey {
    pub column: ColumnId,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnnestList {
    pub list: ColumnId,
    pub depth: usize,
    pub element: ColumnId,
}

/// Joins the rows that flow through the fragment (the probe side) to a build side.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub id: JoinId,
    pub kind: JoinKind,
    /// With no keys, every pair of rows is a candidate.
    pub keys: Vec<JoinKey>,
    /// A pair matches only if all are true.
    pub residual: Vec<ExprId>,
    pub algorithm: Algorithm,
    pub build: Build,
    /// Set when the build side is preserved but this task sees only some of the probe rows. The
    /// task then yields no build row on its own, and writes down which ones it matched instead.
    pub marks: Option<Marks>,
    /// Both sides have a column only if one side alone reaches the output: it is that side's.
    pub output: Vec<ColumnId>,
    pub measures: Vec<crate::repeats::Measure>,
}

/// How a task finds a probe row's matches among the build rows of its key. All find the same ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    /// It tests the residual on each of them.
    #[default]
    Hash,
    /// It begins as `Hash`, and turns to `Search` once the keys have made too many pairs.
    HashThenSearch,
    /// It sorts them, and searches for the ranges and the further equalities in the residual.
    Search,
}

impl Join {
    pub fn strategy(&self) -> Strategy {
        match self.build {
            Build { in_place: Some(_), .. } => Strategy::InPlace,
            Build { broadcast: Some(_), .. } => Strategy::Broadcast,
            Build { .. } => Strategy::Shuffle,
        }
    }
}

/// Permission to take a run of broadcast joins in any order, and in another for each row. It is never
/// a duty: every order yields the same rows, so a recomputed slice need not repeat the choices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Multiway {
    /// The position of its first join among the steps. The others follow.
    pub first: usize,
    /// One for each join. A semi or anti join keeps its condition, and comes after these others.
    pub needs: Vec<Members>,
    /// One for each join: the columns that its keys and its residual read.
    pub reads: Vec<Vec<ColumnId>>,
    /// The keys of the inner joins, as sets of columns that are all equal. No input has two in one.
    pub classes: Vec<Vec<ColumnId>>,
    /// Some join has keys from two inputs, and so can be met by either alone.
    pub is_cyclic: bool,
    /// The residuals of the inner joins, in the order in which they must be tested.
    pub conditions: Vec<Condition>,
}

/// Some joins of a [`Multiway`], one bit each.
pub type Members = u8;
pub const MOST_MULTIWAY_JOINS: usize = Members::BITS as usize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub expr: ExprId,
    pub columns: Vec<ColumnId>,
    /// It is tested with the last of these joins.
    pub needs: Members,
}

/// An equality between two columns of the same type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinKey {
    pub probe: ColumnId,
    pub build: ColumnId,
    /// `IS NOT DISTINCT FROM` rather than `=`.
    pub null_safe: bool,
    /// Floats are equal only if their bits are, so that -0 is not 0.
    pub by_bits: bool,
}

/// Named by the side that is preserved, since left and right stop meaning anything after a swap.
/// A mark join yields each row of its side once, with a column that is true if it matched and
/// false if not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Full,
    Outer(Side),
    Semi(Side),
    Anti(Side),
    Mark(Side, ColumnId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Probe,
    Build,
}

impl JoinKind {
    /// Whether a row of `side` is decided by all of its matches together, so that it must be
    /// decided exactly once.
    pub fn preserves(self, side: Side) -> bool {
        match self {
            Self::Inner => false,
            Self::Full => true,
            Self::Outer(own) | Self::Semi(own) | Self::Anti(own) | Self::Mark(own, _) => {
                own == side
            }
        }
    }

    /// Whether each matching pair is a row of the output.
    pub fn yields_pairs(self) -> bool {
        matches!(self, Self::Inner | Self::Full | Self::Outer(_))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub side: Vec<Blocks>,
    /// The columns to read: those that the keys, the residual, the marks and the output use.
    pub columns: Vec<ColumnId>,
    /// The measured size of the whole side.
    pub size: Size,
    /// `Some`: each worker reserves memory for the whole side without waiting, or refuses, and
    /// builds one table for all its tasks. `None`: each task builds from its slice's buckets.
    pub broadcast: Option<BroadcastId>,
    /// Set if each task reads the build rows from their table. There is then no `side`.
    pub in_place: Option<Box<crate::InPlace>>,
}

/// Where a task writes the build rows that it matched, at least once each.
///
/// A row's identity is its content in `columns`, the build columns that the keys and the residual
/// use. Rows with the same bits there share their fate, so this survives repartitioning and
/// recomputation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    pub exchange: ExchangeId,
    /// The output is hashed by all of these, in this order.
    pub columns: Vec<ColumnId>,
}

impl Marks {
    pub fn sink(&self) -> Sink {
        let Self { exchange, columns } = self.clone();
        Sink::new(exchange, columns.clone(), Layout::Hashed(columns))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sink {
    pub exchange: ExchangeId,
    /// What to store, in this order. The steps may yield more. A result may repeat a column.
    pub columns: Vec<ColumnId>,
    pub layout: Layout,
    /// Columns to summarize in [`Output::sketches`](crate::Output::sketches).
    pub sketch: Vec<ColumnId>,
    /// A row that has NULL in any of these is left out, since the join that reads it would drop it.
    pub required: Vec<ColumnId>,
}

impl Sink {
    /// It keeps every row, and summarizes nothing.
    pub fn new(exchange: ExchangeId, columns: Vec<ColumnId>, layout: Layout) -> Self {
        Self { exchange, columns, layout, sketch: Vec::new(), required: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// In buckets, by the hash of these columns. With none, every row is in bucket 0.
    Hashed(Vec<ColumnId>),
    /// The writer sorts, so that a reader can ask for a range of keys.
    Sorted(Vec<SortKey>),
    /// In the order written, for the coordinator to collect.
    Result,
    /// Counted and sketched, but not stored.
    Discarded,
}
