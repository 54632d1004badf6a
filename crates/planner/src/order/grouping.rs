//! Lets the search for an order group the sides of joins, if an aggregate above would only add up their pairs.
//!
//! A set of inputs is grouped by the columns that are still read of it, and stands for the same rows with
//! fewer. So the rows of a set now depend on its tree. Of each set's trees the search keeps one: that with the
//! least cost, counting what its rows will cost further up.

use pivotwell_protocol::{ColumnId, Strategy};

use super::{Joined, Search, Tree};
use crate::cost::{RESTART, STORED_ROW};
use crate::estimate::ROWS_PER_PARTIAL;
use crate::graph::{Graph, Set, members, within};
use crate::plan::Columns;

/// Nanoseconds to make a pair and to add it up, and the same for a pair that has a weight.
pub const PAIR: f64 = 8.0;
pub const WEIGHTED_PAIR: f64 = 20.0;
/// Nanoseconds to find a row's group among few.
const GROUPED_ROW: f64 = 10.0;
/// The bytes of a weight, and of a state beyond its argument.
const WEIGHT_BYTES: f64 = 16.0;

/// What the aggregate above a join graph reads of it.
pub struct Reads {
    /// The columns that must reach it as they are.
    pub keys: Columns,
    /// Those of each call that can be computed below a join, by an input that has them all.
    pub calls: Vec<Columns>,
}

pub(super) struct Grouping {
    columns: Vec<Kept>,
    /// What it costs to wait for one more stage.
    stage: f64,
}

/// A column that is a key of each set that has its `input`, but not all of its `readers`.
struct Kept {
    input: Set,
    readers: Set,
    values: f64,
    /// The inputs that it is joined to, if any.
    joins: Set,
    /// Its class, whose columns are all equal.
    class: Option<usize>,
}

impl Grouping {
    fn new(graph: &Graph<'_>, reads: &Reads, stage: f64) -> Self {
        let owner =
            |column: &ColumnId| graph.inputs.iter().position(|it| it.columns.contains(column));
        let owners = |columns: &[ColumnId]| -> Set {
            columns.iter().filter_map(owner).fold(0, |set, index| set | 1 << index)
        };
        let mut columns = Vec::new();
        let mut keep = |column: ColumnId, readers: Set, joins: Set| {
            let Some(index) = owner(&column) else { return };
            let estimates = graph.estimates;
            let values = match estimates.columns[column.index()].has_unlike_ties
                || estimates.is_row_position(column)
            {
                true => f64::INFINITY,
                false => estimates.domain(column, graph.inputs[index].rows).distinct,
            };
            let is_in =
                |class: &crate::graph::Class| class.members.iter().any(|it| it.column == column);
            let class = graph.classes.iter().position(is_in);
            columns.push((column, Kept { input: 1 << index, readers, values, joins, class }));
        };
        for class in &graph.classes {
            class.members.iter().for_each(|it| keep(it.column, class.inputs, class.inputs));
        }
        for (index, attachment) in graph
            .inputs
            .iter()
            .enumerate()
            .filter_map(|(at, it)| Some((at, it.attachment.as_ref()?)))
        {
            let readers = attachment.needs | 1 << index;
            let keys = attachment.join.keys.iter().flat_map(|key| [key.probe, key.build]);
            keys.for_each(|column| keep(column, readers, readers));
            let tested =
                attachment.join.residual.iter().flat_map(|&it| &graph.estimates.expr(it).columns);
            tested.for_each(|&column| keep(column, readers, 0));
        }
        for predicate in &graph.predicates {
            let tested = graph.estimates.expr(predicate.expr).columns.iter();
            tested.for_each(|&column| keep(column, predicate.needs, 0));
        }
        for call in &reads.calls {
            let readers = owners(&Vec::from_iter(call.iter().copied()));
            call.iter().for_each(|&column| keep(column, readers, 0));
        }
        reads.keys.iter().for_each(|&column| keep(column, Set::MAX, 0));
        columns.sort_by_key(|(column, kept)| (kept.class, *column));
        columns.dedup_by(|(column, next), (last_column, last)| {
            if column == last_column {
                (last.readers, last.joins) = (last.readers | next.readers, last.joins | next.joins);
            }
            column == last_column
        });
        Self { columns: columns.into_iter().map(|it| it.1).collect(), stage }
    }

    /// How many values the keys of `set` have together, leaving out those that join it to `partner`.
    fn values(&self, graph: &Graph<'_>, set: Set, partner: Set) -> f64 {
        graph.estimates.effort.spend(1 + self.columns.len() / 16);
        let is_key = |it: &&Kept| it.input & set != 0 && !within(it.readers, set);
        let equal = self.columns.chunk_by(|a, b| a.class.is_some() && a.class == b.class);
        let values = equal.filter_map(|class| {
            let keys = class
                .iter()
                .filter(is_key)
                .filter(|it| it.joins & partner == 0 || it.values.is_infinite());
            keys.map(|it| it.values).reduce(f64::min)
        });
        values.product()
    }
}

impl Search<'_> {
    /// Has it also weigh grouping each side of each join. With `is_free`, no stage is too small for that.
    pub fn with_grouping(self, reads: &Reads, is_free: bool) -> Self {
        let stage = if is_free { 0.0 } else { RESTART * self.costs.slots() as f64 / 2.0 };
        Self { grouping: Some(Grouping::new(self.graph, reads, stage)), cycle: 0, ..self }
    }

    /// The cost of `tree`, and of adding up its rows.
    pub fn cost_with_summary(&self, tree: &Tree) -> f64 {
        self.summed(&self.evaluate(tree, self.graph.all(), true))
    }

    pub fn current_cost_with_summary(&self) -> f64 {
        self.current_cost() + PAIR * self.graph.rows(self.graph.all())
    }

    fn summed(&self, joined: &Joined) -> f64 {
        joined.cost + joined.rows * if joined.shrunk < 1.0 { WEIGHTED_PAIR } else { PAIR }
    }

    /// What two trees of one set are compared by.
    pub(super) fn rank(&self, joined: &Joined) -> f64 {
        if self.grouping.is_some() { self.summed(joined) } else { joined.cost }
    }

    /// The joins of `tree` that have a side grouped, each after those below it: all that it joins, and that side.
    pub fn grouped_sides(&self, tree: &Tree) -> Vec<(Set, Set)> {
        let mut sides = Vec::new();
        for (&set, &(probe, build)) in tree {
            let is_grouped = self.evaluate(tree, set, false).groups;
            sides.extend(
                [probe, build].into_iter().zip(is_grouped).filter(|it| it.1).map(|it| (set, it.0)),
            );
        }
        sides
    }

    /// The best of the four ways to join two sets, each as it is or grouped.
    pub(super) fn join_grouped(
        &self,
        grouping: &Grouping,
        whole: &Joined,
        sides: [&Joined; 2],
    ) -> (Strategy, Joined) {
        let [probes, builds] = [0, 1].map(|at| {
            let own = (*sides[at], f64::INFINITY);
            [Some(own), self.grouped(grouping, sides[at], sides[1 - at].set)].into_iter().flatten()
        });
        let ways = probes.flat_map(|probe| builds.clone().map(move |build| (probe, build)));
        let ways = ways.map(|((probe, probe_matches), (build, build_matches))| {
            // However hot a key is, it has only so many groups.
            let rows = (whole.rows * probe.shrunk * build.shrunk)
                .min(probe.rows * build_matches)
                .min(build.rows * probe_matches);
            let preserved = [(&probe, &build), (&build, &probe)]
                .map(|(own, far)| if self.is_padding(far.set) { own.rows } else { 1.0 });
            let rows = rows.max(preserved[0]).max(preserved[1]).min(whole.rows);
            let whole = Joined {
                rows,
                shrunk: rows / whole.rows,
                groups: [probe.is_grouped, build.is_grouped],
                ..*whole
            };
            self.join_as_they_are(&whole, &probe, &build)
        });
        let best = ways.min_by(|a, b| self.rank(&a.1).total_cmp(&self.rank(&b.1)));
        best.unwrap_or_else(|| self.join_as_they_are(whole, sides[0], sides[1]))
    }

    /// Whether `set` is the far side of an outer join.
    fn is_padding(&self, set: Set) -> bool {
        let attachment = || self.graph.inputs[set.trailing_zeros() as usize].attachment.as_ref();
        set.is_power_of_two() && attachment().is_some_and(|it| it.join.kind.yields_pairs())
    }

    /// `side` as groups, and the most of those that a row of `partner` can meet.
    fn grouped(&self, grouping: &Grouping, side: &Joined, partner: Set) -> Option<(Joined, f64)> {
        let is_tested = side.set.is_power_of_two()
            && side.set & self.attached != 0
            && !self.is_padding(side.set);
        let is_unique = side.references & partner != 0
            && side.set.is_power_of_two()
            && !self.is_padding(side.set);
        if is_tested
            || is_unique
            || side.neighbours & partner == 0 && members(partner & self.attached).count() == 0
        {
            return None;
        }
        let values = Some(grouping.values(self.graph, side.set, 0)).filter(|it| it.is_finite())?;
        let among = |rows: f64| (-values * (-rows / values).exp_m1()).clamp(1.0, rows.max(1.0));
        let (groups, tasks) = (among(side.rows), (side.rows / ROWS_PER_PARTIAL).ceil());
        let written = among(side.rows / tasks) * tasks;
        let moved = STORED_ROW * written + self.costs.sent(written, side.width + WEIGHT_BYTES);
        let grouped = Joined {
            rows: groups,
            shrunk: side.shrunk * groups / side.rows,
            width: side.width + WEIGHT_BYTES,
            ordered: 0,
            is_grouped: true,
            cost: side.cost + GROUPED_ROW * side.rows + moved + grouping.stage,
            ..*side
        };
        Some((grouped, grouping.values(self.graph, side.set, partner)))
    }
}
