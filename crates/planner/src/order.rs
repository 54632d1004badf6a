//! Searches a join graph for its cheapest tree, and builds the plan for it.
//!
//! The search is exhaustive over bushy trees and both sides of each join. A larger graph is first
//! shrunk greedily, in two ways, so that planning time stays bounded.

mod cycles;
mod filtering;
mod grouping;
mod in_place;
mod sparing;

use std::collections::BTreeMap;

use pivotwell_protocol::{JoinKey, JoinKind, Layout, Operator, Side, Strategy};

pub use self::cycles::cyclic_core;
use self::grouping::Grouping;
pub use self::grouping::{PAIR, Reads, WEIGHTED_PAIR};
use self::sparing::Inlet;
use crate::cost::{self, Costs};
use crate::estimate::Stored;
use crate::graph::{Class, Graph, Input, Member, Set, members, within};
use crate::plan::{Columns, Join, Plan};
use crate::translate::new_join;

const EXHAUSTIVE_INPUTS: usize = 9;
/// A join without keys is ruinous if an estimate is wrong, so it is chosen only when it must be.
const KEYLESS_PENALTY: f64 = 100.0;
/// So is one in which neither side's column is unique, however few rows the catalog expects.
const FAN_OUT_RISK: f64 = 2.0 * cost::SMALLEST_TASK;

/// A path through a cycle is taken to have this many times its estimate, which knows little of the
/// busy nodes that make most paths.
const OPEN_CYCLE_RISK: f64 = 4.0;
/// A table in a cycle is indexed by each of the keys that rows come to it with.
const INDEXES_IN_A_CYCLE: f64 = 2.0;

/// A tree, as the probe and build side of each set that it joins.
pub type Tree = BTreeMap<Set, (Set, Set)>;

pub struct Search<'a> {
    graph: &'a Graph<'a>,
    costs: &'a Costs,
    /// For each input, the width of its columns that are needed above the joins.
    payloads: Vec<f64>,
    /// For each input, the inputs that it shares a key with.
    neighbours: Vec<Set>,
    /// For each input, the inputs that refer to a unique column of it.
    references: Vec<Set>,
    /// For each input, how much of it has been written, and the inputs that it is hashed to meet.
    written: Vec<(Stored<'a>, Set)>,
    /// The inputs on cycles that workers could close by themselves.
    cycle: Set,
    attached: Set,
    inlets: Vec<Inlet>,
    grouping: Option<Grouping>,
}

/// Which pair of a graph that is too large to search is joined next. Neither is always the better.
#[derive(Clone, Copy)]
enum Greed {
    /// The one that takes the least work for what it removes. It may join a large table to all of its
    /// small ones before the dear join that would have dropped most of its rows.
    Work,
    /// The one with the fewest rows.
    Size,
}

/// A set of inputs, joined in the best way found.
#[derive(Clone, Copy)]
struct Joined {
    set: Set,
    rows: f64,
    width: f64,
    neighbours: Set,
    references: Set,
    /// The inputs in whose order its rows come: the one that drives, and those joined to it in place.
    ordered: Set,
    /// The part of the cost that filters from above could still spare.
    sparable: f64,
    cost: f64,
    /// Its rows, over those that it would have if nothing in it were grouped.
    shrunk: f64,
    /// Its rows are groups of what its top join yields.
    is_grouped: bool,
    /// Whether the probe and the build side of its top join are grouped.
    groups: [bool; 2],
}

impl<'a> Search<'a> {
    pub fn new(graph: &'a Graph<'a>, costs: &'a Costs, needed: &Columns) -> Self {
        let mut neighbours = vec![0; graph.inputs.len()];
        let mut references = neighbours.clone();
        let mut attached = 0;
        for class in &graph.classes {
            members(class.inputs).for_each(|index| neighbours[index] |= class.inputs);
            for key in class.members.iter().filter(|member| member.is_key()) {
                references[key.input] |= class.inputs;
            }
        }
        for (index, input) in graph.inputs.iter().enumerate() {
            if let Some(attachment) = &input.attachment {
                attached |= 1 << index;
                references[index] = attachment.needs;
                neighbours[index] =
                    if attachment.join.keys.is_empty() { 0 } else { attachment.needs };
            }
        }
        let payloads = graph
            .inputs
            .iter()
            .map(|input| graph.estimates.width(input.columns.intersection(needed)));
        let written = graph.inputs.iter().map(|input| {
            let stored = graph.estimates.stored(input.plan, input.rows);
            (stored, hashed_to_meet(graph, input, stored.layout))
        });
        Self {
            graph,
            costs,
            payloads: payloads.collect(),
            neighbours,
            references,
            written: written.collect(),
            cycle: if costs.adaptive { cyclic_core(graph) } else { 0 },
            attached,
            inlets: sparing::inlets(graph),
            grouping: None,
        }
    }

    fn current(&self) -> Tree {
        let placed = self.graph.placed.iter();
        placed.map(|join| (join.probe | join.build, (join.probe, join.build))).collect()
    }

    pub fn cost(&self, tree: &Tree) -> f64 {
        self.evaluate(tree, self.graph.all(), true).cost
    }

    /// The cost of the joins as they stand. A chain round a cycle makes every path unless it was
    /// planned as an intersection, which it was not if only samples have revealed the cycle.
    pub fn current_cost(&self) -> f64 {
        let mut placed = self.graph.placed.iter();
        let intersects = placed.any(|it| it.probe | it.build == self.cycle && it.join.intersects);
        self.evaluate(&self.current(), self.graph.all(), intersects).cost
    }

    /// Whether the plan for `tree` joins `set` as part of an intersection.
    pub fn intersects(&self, tree: &Tree, set: Set) -> bool {
        within(set, self.cycle) && self.intersection(tree).is_some()
    }

    /// The cost of the output, which is the same for every tree.
    pub fn unavoidable(&self) -> f64 {
        let all = self.describe(self.graph.all());
        cost::gather(all.rows, all.width)
    }

    fn evaluate(&self, tree: &Tree, set: Set, may_intersect: bool) -> Joined {
        if let Some(closed) = self.intersection(tree).filter(|_| may_intersect && set == self.cycle)
        {
            return closed;
        }
        let mut joined = self.describe(set);
        if let Some(&(probe, build)) = tree.get(&set) {
            let [probe, build] = [probe, build].map(|it| self.evaluate(tree, it, may_intersect));
            joined = self.join(&joined, &probe, &build).1;
        }
        joined
    }

    /// The inputs of the cycle joined, if `tree` has them in one chain of broadcasts.
    fn intersection(&self, tree: &Tree) -> Option<Joined> {
        let (mut cost, mut set) = (0.0, self.cycle);
        while !set.is_power_of_two() {
            let &(probe, build) = tree.get(&set).filter(|sides| sides.1.is_power_of_two())?;
            let even = |set| Joined { rows: self.graph.rows_if_even(set), ..self.describe(set) };
            let (whole, probing, built) = (even(set), even(probe), even(build));
            let table =
                Some(self.input(&built, &probing)).filter(|&it| self.costs.may_broadcast(it))?;
            let table =
                cost::Input { rows: INDEXES_IN_A_CYCLE * table.rows, is_aligned: true, ..table };
            cost +=
                self.costs.join(Strategy::Broadcast, self.input(&probing, &built), table, false)
                    + cost::gather(whole.rows, whole.width)
                    + built.cost;
            set = probe;
        }
        let whole = self.describe(self.cycle);
        let output = |rows| cost::gather(rows, whole.width);
        let output = output(whole.rows) - output(self.graph.rows_if_even(self.cycle));
        Some(Joined { cost: cost + output + self.describe(set).cost, ..whole })
    }

    /// The cheapest tree. `bias` scales the cost of each candidate join, or forbids it.
    pub fn best(&self, bias: &dyn Fn(Set, Set) -> f64) -> Option<Tree> {
        let alone = |set: Set| members(set).map(|index| self.describe(1 << index));
        let binary = self.best_above(Tree::new(), alone(self.graph.all()).collect(), bias);
        let chains = members(self.cycle).filter_map(|driver| {
            let (mut tree, mut set) = (Tree::new(), 1 << driver);
            for next in cycles::chain(self.graph, self.cycle, driver)? {
                tree.insert(set | 1 << next, (set, 1 << next));
                set |= 1 << next;
            }
            Some((self.intersection(&tree)?, tree))
        });
        let closing =
            chains.min_by(|a, b| a.0.cost.total_cmp(&b.0.cost)).and_then(|(closed, tree)| {
                let parts = alone(self.graph.all() & !self.cycle).chain([closed]);
                self.best_above(tree, parts.collect(), bias)
            });
        match (binary, closing) {
            (Some(binary), Some(closing)) if self.cost(&closing) < self.cost(&binary) => {
                Some(closing)
            }
            (binary, closing) => binary.or(closing),
        }
    }

    /// Completes `tree`, in which `parts` are joined already.
    fn best_above(
        &self,
        tree: Tree,
        parts: Vec<Joined>,
        bias: &dyn Fn(Set, Set) -> f64,
    ) -> Option<Tree> {
        if parts.len() <= EXHAUSTIVE_INPUTS {
            return self.best_by(Greed::Work, tree, parts, bias);
        }
        let trees = [Greed::Work, Greed::Size].into_iter();
        let trees = trees.filter_map(|it| self.best_by(it, tree.clone(), parts.clone(), bias));
        let rank = |tree: &Tree| self.rank(&self.evaluate(tree, self.graph.all(), true));
        trees.map(|tree| (rank(&tree), tree)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    }

    fn best_by(
        &self,
        greed: Greed,
        mut tree: Tree,
        mut parts: Vec<Joined>,
        bias: &dyn Fn(Set, Set) -> f64,
    ) -> Option<Tree> {
        while parts.len() > EXHAUSTIVE_INPUTS {
            self.join_cheapest_pair(greed, &mut parts, &mut tree, bias)?;
        }
        let mut best: Vec<Option<(Joined, usize)>> = vec![None; 1 << parts.len()];
        for choice in 1..best.len() {
            if choice.is_power_of_two() {
                best[choice] = Some((parts[choice.trailing_zeros() as usize], 0));
                continue;
            }
            let set = members(choice as Set).fold(0, |set, part| set | parts[part].set);
            if !self.can_stand(set) {
                continue;
            }
            if !self.graph.estimates.effort.spend((1 << choice.count_ones()) / 2) {
                return None;
            }
            let whole = self.describe(set);
            let mut left = (choice - 1) & choice;
            while left > 0 {
                if let (Some((probe, _)), Some((build, _))) = (&best[left], &best[choice ^ left])
                    && best[choice].is_none_or(|known| {
                        probe.cost + build.cost - self.spared(probe, build) < self.rank(&known.0)
                    })
                {
                    let joined = self.join(&whole, probe, build).1;
                    let joined =
                        Joined { cost: joined.cost * bias(probe.set, build.set), ..joined };
                    if self.rank(&joined)
                        < best[choice].map_or(f64::INFINITY, |it| self.rank(&it.0))
                    {
                        best[choice] = Some((joined, left));
                    }
                }
                left = (left - 1) & choice;
            }
        }
        let mut pending = vec![best.len() - 1];
        while let Some(choice) = pending.pop() {
            let (joined, left) = best[choice]?;
            if left != 0 {
                tree.insert(joined.set, (best[left]?.0.set, best[choice ^ left]?.0.set));
                pending.extend([left, choice ^ left]);
            }
        }
        Some(tree)
    }

    /// Joins the two parts that `greed` prefers, among those with a key if there are any.
    fn join_cheapest_pair(
        &self,
        greed: Greed,
        parts: &mut Vec<Joined>,
        tree: &mut Tree,
        bias: &dyn Fn(Set, Set) -> f64,
    ) -> Option<()> {
        if !self.graph.estimates.effort.spend(parts.len().pow(2)) {
            return None;
        }
        let pairs = || parts.iter().flat_map(|a| parts.iter().map(move |b| (*a, *b)));
        let possible = |(a, b): &(Joined, Joined)| {
            a.set != b.set && self.can_stand(a.set | b.set) && bias(a.set, b.set).is_finite()
        };
        let any_keyed = pairs().filter(possible).any(|(a, b)| keyed(&a, &b));
        let candidates = pairs().filter(possible).filter(|(a, b)| keyed(a, b) || !any_keyed);
        let candidates = candidates.take_while(|_| !self.graph.estimates.effort.is_spent());
        let (_, joined, probe, build) = candidates
            .map(|(probe, build)| {
                let joined = self.join(&self.describe(probe.set | build.set), &probe, &build).1;
                let growth = joined.rows / probe.rows.max(build.rows);
                let work = (joined.cost - probe.cost - build.cost) * growth;
                let rank = match greed {
                    Greed::Work => (work, 0.0),
                    Greed::Size => (joined.rows, work),
                };
                (rank, joined, probe.set, build.set)
            })
            .min_by(|(a, ..), (b, ..)| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)))?;
        tree.insert(joined.set, (probe, build));
        parts.retain(|part| part.set & joined.set == 0);
        parts.push(joined);
        Some(())
    }

    /// Whether each attached input in a set of several has what it attaches to.
    fn can_stand(&self, set: Set) -> bool {
        let attachments =
            members(set & self.attached).flat_map(|index| &self.graph.inputs[index].attachment);
        attachments.into_iter().all(|attachment| within(attachment.needs, set))
    }

    fn describe(&self, set: Set) -> Joined {
        const KEY_WIDTH: f64 = 8.0;
        let crossing = |inputs: Set| inputs & set != 0 && !within(inputs, set);
        let keys = self.graph.classes.iter().filter(|class| crossing(class.inputs));
        let keys =
            keys.map(|class| self.graph.estimates.width([&class.members[0].column]).max(KEY_WIDTH));
        let open =
            self.graph.predicates.iter().filter(|predicate| crossing(predicate.needs)).count()
                + members(self.attached)
                    .filter(|&index| crossing(self.neighbours[index] | 1 << index))
                    .count();
        let inlets = self.inlets.iter().filter(|inlet| inlet.input == set);
        let sparable = inlets.map(|inlet| inlet.work).fold(0.0, f64::max);
        let is_open = (set & self.cycle).count_ones() > 1 && !within(self.cycle, set);
        let risk = if is_open { OPEN_CYCLE_RISK * self.graph.doubt(set & self.cycle) } else { 1.0 };
        Joined {
            set,
            rows: self.graph.rows(set) * risk,
            width: members(set).map(|index| self.payloads[index]).sum::<f64>()
                + keys.sum::<f64>()
                + KEY_WIDTH * open as f64,
            neighbours: members(set).fold(0, |all, index| all | self.neighbours[index]),
            references: members(set).fold(0, |all, index| all | self.references[index]),
            ordered: if set.is_power_of_two() { set } else { 0 },
            sparable,
            cost: sparable,
            shrunk: 1.0,
            is_grouped: false,
            groups: [false; 2],
        }
    }

    /// The work inside the inputs of `probe` that the keys of `build` would spare them.
    fn spared(&self, probe: &Joined, build: &Joined) -> f64 {
        let (mut all, mut spared) = (0.0, 0.0);
        let inside = self.inlets.chunk_by(|a, b| a.input == b.input);
        for inlets in inside.filter(|inlets| inlets[0].input & probe.set != 0) {
            all += inlets.iter().map(|inlet| inlet.work).fold(0.0, f64::max);
            spared += inlets.iter().map(|it| it.spared(build.set, build.rows)).fold(0.0, f64::max);
        }
        probe.sparable * spared / f64::max(all, 1.0)
    }

    fn input(&self, side: &Joined, other: &Joined) -> cost::Input {
        let unwritten =
            cost::Input { rows: side.rows, width: side.width, ..cost::Input::default() };
        if !side.set.is_power_of_two() || side.is_grouped {
            return unwritten;
        }
        let (Stored { share, is_broadcast, least_bytes, .. }, meets) =
            self.written[side.set.trailing_zeros() as usize];
        cost::Input {
            stored: share,
            is_aligned: meets & other.set != 0,
            is_broadcast,
            least_bytes,
            ..unwritten
        }
    }

    /// The better strategy for a join, and the join with the cost of all below it.
    fn join(&self, whole: &Joined, probe: &Joined, build: &Joined) -> (Strategy, Joined) {
        match &self.grouping {
            Some(grouping) => self.join_grouped(grouping, whole, [probe, build]),
            None => self.join_as_they_are(whole, probe, build),
        }
    }

    fn join_as_they_are(
        &self,
        whole: &Joined,
        probe: &Joined,
        build: &Joined,
    ) -> (Strategy, Joined) {
        let is_flipped = probe.set.is_power_of_two() && probe.set & self.attached != 0;
        // A full join is a graph of its own, and keeps its build side either way round.
        let marked = is_flipped || self.graph.placed[0].join.kind == JoinKind::Full;
        let keyed = keyed(probe, build);
        let (probed, built) = (self.input(probe, build), self.input(build, probe));
        let flipped = is_flipped.then(|| self.attachment(probe.set, build.set)).flatten();
        let (strategy, matching) = match flipped
            .map(|it| it.0)
            .filter(|it| crate::legality::keeps_first_match(it, self.graph.estimates))
        {
            Some(lookup) if lookup.keys.is_empty() => (Strategy::Shuffle, f64::INFINITY),
            Some(_) => {
                (Strategy::Shuffle, self.costs.join(Strategy::Shuffle, probed, built, false))
            }
            None => {
                let best = self.costs.best(probed, built, keyed, marked);
                let alignment = || self.alignment(probe.ordered, build.set);
                let in_place = (build.set.is_power_of_two() && !build.is_grouped).then(|| {
                    self.costs.in_place([probed, built], whole.rows, marked, best.1, alignment)
                });
                in_place.flatten().map_or(best, |cost| (Strategy::InPlace, cost))
            }
        };
        let ordered = match strategy {
            Strategy::Broadcast => probe.ordered,
            Strategy::InPlace => probe.ordered | build.set,
            Strategy::Shuffle => 0,
        };
        let pairs = match (keyed, probe.rows.min(build.rows) <= 1.0) {
            (true, _) => 0.0,
            (false, true) => probe.rows * build.rows,
            (false, false) => probe.rows * build.rows * KEYLESS_PENALTY,
        };
        let filtered =
            (strategy == Strategy::Shuffle).then(|| self.filtered_shuffle(whole, probe, build));
        let matching = filtered.flatten().map_or(matching, |cost| cost.min(matching));
        let bounded = probe.references & build.set != 0
            || build.references & probe.set != 0
            || probe.is_grouped
            || build.is_grouped;
        let risk = if bounded { 0.0 } else { FAN_OUT_RISK };
        let spared = self.spared(probe, build);
        let own = matching + risk + pairs + cost::gather(whole.rows, whole.width);
        let cost = probe.cost + build.cost + own - spared;
        let sparable = probe.sparable + build.sparable - spared;
        (strategy, Joined { cost, sparable, ordered, ..*whole })
    }

    /// The join of `set` in the `plan` for `tree`.
    pub fn join_in<'p>(&self, mut plan: &'p Plan, tree: &Tree, set: Set) -> Option<&'p Join> {
        let mut own = self.graph.all();
        loop {
            match plan {
                Plan::Apply(filter) => plan = &filter.input,
                Plan::Join(join) if own == set => return Some(join),
                Plan::Join(join) => {
                    let &(probe, build) = tree.get(&own)?;
                    (plan, own) = if within(set, probe) {
                        (&join.probe, probe)
                    } else {
                        (&join.build, build)
                    };
                }
                _ => return None,
            }
        }
    }

    /// The plan for `tree`. A join that is still between the same inputs keeps its id and history.
    pub fn plan(&self, tree: &Tree) -> Plan {
        let kept = |probe: Set, build: Set| {
            tree.get(&(probe | build)).is_some_and(|sides| sides.0 == probe || sides.0 == build)
        };
        let inner = self.graph.placed.iter().filter(|old| old.join.kind == JoinKind::Inner);
        let mut spare: Vec<_> =
            inner.filter(|old| !kept(old.probe, old.build)).map(|old| old.join).collect();
        spare.sort_by_key(|join| std::cmp::Reverse(join.id));
        self.assemble(tree, self.graph.all(), &mut spare)
    }

    fn assemble(&self, tree: &Tree, set: Set, spare: &mut Vec<&Join>) -> Plan {
        // A condition on an attached input alone is about the join's output, NULLs and all.
        let tested = |needs: Set, set: Set| {
            within(needs, set) && !(set.is_power_of_two() && set & self.attached != 0)
        };
        let (probe, build) = tree.get(&set).copied().unwrap_or_default();
        let due = self.graph.predicates.iter().filter(|predicate| {
            tested(predicate.needs, set)
                && !tested(predicate.needs, probe)
                && !tested(predicate.needs, build)
        });
        let mut due: Vec<_> = due.map(|predicate| predicate.expr).collect();
        let plan = if set.is_power_of_two() {
            self.graph.inputs[set.trailing_zeros() as usize].plan.clone()
        } else {
            let sides = (self.assemble(tree, probe, spare), self.assemble(tree, build, spare));
            let mut join = self.bare_join(probe, build, spare);
            (join.probe, join.build) = sides;
            if self.intersects(tree, set) {
                (join.intersects, join.strategy) = (true, Strategy::Broadcast);
                join.history.weighed = false;
            }
            if self.attachment(probe, build).is_none() {
                join.residual = std::mem::take(&mut due);
            }
            Plan::Join(Box::new(join))
        };
        due.into_iter().fold(plan, |plan, expr| plan.apply(Operator::Filter(expr)))
    }

    /// The join as it stands that has one of these sides attached, and whether it must be flipped.
    fn attachment(&self, probe: Set, build: Set) -> Option<(&'a Join, bool)> {
        [(build, Side::Build), (probe, Side::Probe)].into_iter().find_map(|(set, side)| {
            let attachment =
                self.graph.inputs[set.trailing_zeros() as usize].attachment.as_ref()?;
            set.is_power_of_two().then_some((attachment.join, attachment.side != side))
        })
    }

    /// The join of two sets, without its inputs.
    fn bare_join(&self, probe: Set, build: Set, spare: &mut Vec<&Join>) -> Join {
        let same = self.graph.placed.iter().find(|old| {
            (old.probe, old.build) == (probe, build) || (old.probe, old.build) == (build, probe)
        });
        let attachment = self.attachment(probe, build);
        let (old, flip) = match (attachment, same) {
            (Some(attachment), _) => attachment,
            (None, Some(old)) => (old.join, old.probe != probe),
            (None, None) => (spare.pop().unwrap_or(self.graph.placed[0].join), false),
        };
        let mut join =
            new_join(old.id, old.kind, Plan::default(), Plan::default(), old.keys.clone());
        (join.account, join.residual, join.strategy, join.history) =
            (old.account, old.residual.clone(), old.strategy, old.history);
        join.expected_build = old.expected_build.filter(|_| same.is_some());
        if flip {
            join.flip();
            if !crate::legality::may_replicate_build(&join, self.graph.estimates) {
                join.strategy = Strategy::Shuffle;
            }
        }
        if attachment.is_none() {
            join.keys =
                self.graph.classes.iter().flat_map(|class| keys(class, probe, build)).collect();
        }
        if same.is_none() && attachment.is_none() {
            let sides = (self.describe(probe), self.describe(build));
            join.strategy = match self.join(&self.describe(probe | build), &sides.0, &sides.1).0 {
                // That takes a pivot of its own, which tests that it is legal.
                Strategy::InPlace => Strategy::Shuffle,
                other => other,
            };
        }
        if same.is_none() {
            join.history = old.history.moved();
        } else if flip {
            join.history.swapped = true;
        }
        join
    }
}

fn keyed(a: &Joined, b: &Joined) -> bool {
    a.neighbours & b.set != 0 || b.neighbours & a.set != 0
}

/// The equalities that make all of a class's columns on the two sides equal.
fn keys(class: &Class, probe: Set, build: Set) -> Vec<JoinKey> {
    let side = |set: Set| {
        let mut columns: Vec<&Member> =
            class.members.iter().filter(|member| set & 1 << member.input != 0).collect();
        // Once two inputs of a class have met, all its columns there are equal, and one will do.
        if (class.inputs & set).count_ones() > 1 {
            columns.truncate(1);
        }
        columns
    };
    let (probes, builds) = (side(probe), side(build));
    let (Some(&first_probe), Some(&first_build)) = (probes.first(), builds.first()) else {
        return Vec::new();
    };
    let pairs = probes.iter().map(|&member| (member, first_build));
    pairs
        .chain(builds[1..].iter().map(|&member| (first_probe, member)))
        .map(|(probe, build)| JoinKey {
            probe: probe.column,
            build: build.column,
            null_safe: class.null_safe,
            by_bits: false,
        })
        .collect()
}

/// The inputs that one which lies in `layout` could join without being shuffled again.
fn hashed_to_meet(graph: &Graph<'_>, input: &Input<'_>, layout: Option<&Layout>) -> Set {
    let Some(Layout::Hashed(columns)) = layout else { return 0 };
    if let Some(attachment) = &input.attachment {
        let fits = attachment.join.key_columns(attachment.side) == *columns;
        return if fits { attachment.needs } else { 0 };
    }
    let partners = columns.iter().map(|column| {
        let classes = graph
            .classes
            .iter()
            .filter(|class| class.members.iter().any(|member| member.column == *column));
        classes.fold(0, |set, class| set | class.inputs)
    });
    partners.reduce(|a, b| a & b).unwrap_or(0)
}
