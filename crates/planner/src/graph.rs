//! The join graph: a tree of joins taken apart into inputs and conditions, so that it can be put
//! together in another order.
//!
//! Inner joins contribute *classes* of columns that are all equal. The far side of an outer, semi,
//! anti or mark join is an input *attached* to the inputs that its condition reads. It can be
//! joined anywhere above those. The estimate for a set of inputs does not depend on their order.

use std::collections::BTreeMap;

use pivotwell_protocol::{ColumnId, ExprId, JoinKind, Operator, Side};

use crate::estimates::{Domain, Estimates};
use crate::legality;
use crate::plan::{Columns, Join, Plan, other};

/// A set of inputs, one bit each.
pub type Set = u128;

pub struct Graph<'a> {
    pub estimates: &'a Estimates,
    pub inputs: Vec<Input<'a>>,
    pub classes: Vec<Class>,
    pub predicates: Vec<Predicate>,
    /// The joins as they stand, children first.
    pub placed: Vec<Placed<'a>>,
    /// Factors for pairs of inputs whose join is not as their domains suggest.
    corrections: Vec<(usize, usize, f64)>,
    /// Joins that have been entered but have not added their inputs yet.
    open: usize,
}

pub struct Input<'a> {
    pub plan: &'a Plan,
    pub rows: f64,
    pub columns: Columns,
    pub attachment: Option<Attachment<'a>>,
}

pub struct Attachment<'a> {
    pub join: &'a Join,
    /// The side that the attached input is on in `join`.
    pub side: Side,
    pub needs: Set,
    /// Rows out for each row of the other side.
    factor: f64,
}

pub struct Class {
    pub members: Vec<Member>,
    pub inputs: Set,
    pub null_safe: bool,
}

#[derive(Clone, Copy)]
pub struct Member {
    pub input: usize,
    pub column: ColumnId,
    domain: Domain,
    present: f64,
    /// Its rows have been grouped since its heavy hitters were counted.
    grouped: bool,
}

impl Member {
    /// Whether its table has about one row for each of its values.
    pub fn is_key(&self) -> bool {
        self.grouped || self.domain.is_key()
    }
}

pub struct Predicate {
    pub expr: ExprId,
    pub needs: Set,
}

pub struct Placed<'a> {
    pub join: &'a Join,
    pub probe: Set,
    pub build: Set,
}

pub fn members(set: Set) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)))
        .take_while(|&rest| rest != 0)
        .map(|rest| rest.trailing_zeros() as usize)
}

pub fn within(part: Set, whole: Set) -> bool {
    part & !whole == 0
}

impl<'a> Graph<'a> {
    pub fn new(root: &'a Join, estimates: &'a Estimates) -> Self {
        let mut graph = Self {
            estimates,
            inputs: Vec::new(),
            classes: Vec::new(),
            predicates: Vec::new(),
            placed: Vec::new(),
            corrections: Vec::new(),
            open: 0,
        };
        if legality::may_move(root, estimates) {
            graph.add_join(root, &Columns::new());
        } else {
            let probe = graph.add_input(&root.probe);
            let build = graph.attach(root, Side::Build, probe);
            graph.placed.push(Placed { join: root, probe, build });
        }
        graph.classes.iter_mut().for_each(|class| cap_doubtful_domains(&mut class.members));
        let pairs: usize = graph.classes.iter().map(|class| class.members.len().pow(2)).sum();
        if estimates.effort.spend(2 * pairs) {
            graph.corrections = graph.pair_corrections();
        }
        graph
    }

    /// Takes in conditions that stand above the top join, which must be one that may move.
    pub fn with_filters(mut self, filters: &[ExprId]) -> Self {
        for &expr in filters {
            self.predicates.push(Predicate { expr, needs: self.needs(&[expr], &[], self.all()) });
        }
        self
    }

    pub fn all(&self) -> Set {
        Set::MAX >> (Set::BITS as usize - self.inputs.len())
    }

    /// Adds a subtree. `equated` are the columns that inner joins above use as keys.
    fn add(&mut self, plan: &'a Plan, equated: &Columns) -> Set {
        if !self.opens(plan, equated) {
            return self.add_input(plan);
        }
        match plan {
            Plan::Join(join) => self.add_join(join, equated),
            Plan::Apply(apply) => {
                let set = self.add(&apply.input, equated);
                if let Operator::Filter(expr) = apply.operator {
                    self.predicates.push(Predicate { expr, needs: self.needs(&[expr], &[], set) });
                }
                set
            }
            _ => self.add_input(plan),
        }
    }

    /// Whether `plan` is a join of this graph, perhaps behind filters, rather than an input.
    fn opens(&self, plan: &Plan, equated: &Columns) -> bool {
        match plan {
            Plan::Join(join) => {
                let far = far_side(join.kind).filter(|_| join.kind != JoinKind::Inner);
                let added = far.map(|side| &join.columns() - &join.side(other(side)).columns());
                legality::may_move(join, self.estimates)
                    && self.inputs.len() + self.open + 2 <= Set::BITS as usize
                    && added.is_none_or(|added| added.is_disjoint(equated))
            }
            Plan::Apply(apply) => match &apply.operator {
                Operator::Filter(expr) => {
                    !self.estimates.expr(*expr).volatile && self.opens(&apply.input, equated)
                }
                Operator::Project(columns) => {
                    legality::only_selects(columns) && self.opens(&apply.input, equated)
                }
                _ => false,
            },
            _ => false,
        }
    }

    fn add_join(&mut self, join: &'a Join, equated: &Columns) -> Set {
        self.open += 1;
        let (probe, build) = match far_side(join.kind) {
            None => {
                self.estimates.effort.spend(equated.len() / 4);
                let mut equated = equated.clone();
                equated.extend(join.keys.iter().flat_map(|key| [key.probe, key.build]));
                let probe = self.add(&join.probe, &equated);
                self.open -= 1;
                let build = self.add(&join.build, &equated);
                for key in &join.keys {
                    self.equate(
                        [self.member(key.probe, probe), self.member(key.build, build)],
                        key.null_safe,
                    );
                }
                for &expr in &join.residual {
                    self.predicates
                        .push(Predicate { expr, needs: self.needs(&[expr], &[], probe | build) });
                }
                (probe, build)
            }
            Some(far) => {
                let near = self.add(join.side(other(far)), equated);
                self.open -= 1;
                let needs = self.needs(&join.residual, &join.key_columns(other(far)), near);
                let attached = self.attach(join, far, needs);
                if far == Side::Build { (near, attached) } else { (attached, near) }
            }
        };
        self.placed.push(Placed { join, probe, build });
        probe | build
    }

    fn add_input(&mut self, plan: &'a Plan) -> Set {
        let rows = self.estimates.rows(plan).max(1.0);
        let columns = plan.columns();
        self.estimates.effort.spend(10 + columns.len());
        self.inputs.push(Input { plan, rows, columns, attachment: None });
        1 << (self.inputs.len() - 1)
    }

    fn attach(&mut self, join: &'a Join, side: Side, needs: Set) -> Set {
        let set = self.add_input(join.side(side));
        let index = self.inputs.len() - 1;
        let factor = self.attachment_factor(join, side, index, needs);
        let input = &mut self.inputs[index];
        if !join.shows(side) {
            input.columns.clear();
        }
        if let JoinKind::Mark(_, mark) = join.kind {
            input.columns.insert(mark);
        }
        input.attachment = Some(Attachment { join, side, needs, factor });
        set
    }

    /// The inputs among `below` that must be joined before this condition is tested.
    fn needs(&self, exprs: &[ExprId], keys: &[ColumnId], below: Set) -> Set {
        let read = exprs.iter().flat_map(|&expr| &self.estimates.expr(expr).columns);
        let read: Columns = read.chain(keys).copied().collect();
        let needed = members(below).filter(|&index| {
            let Input { plan, columns, .. } = &self.inputs[index];
            let guards = |&expr: &ExprId| {
                self.estimates.is_guarded_by(expr, || self.estimates.scans_of(plan))
            };
            !columns.is_disjoint(&read) || exprs.iter().any(guards)
        });
        needed.map(|index| 1 << index).reduce(|a, b| a | b).unwrap_or(below)
    }

    fn member(&self, column: ColumnId, among: Set) -> Member {
        self.estimates.effort.spend(5 + among.count_ones() as usize / 4);
        let owner = members(among).find(|&index| self.inputs[index].columns.contains(&column));
        let input = owner.unwrap_or(among.trailing_zeros() as usize);
        let domain = self.estimates.domain(column, self.inputs[input].rows);
        let grouped = self.inputs[input].plan.is_aggregated();
        Member {
            input,
            column,
            domain,
            present: (1.0 - self.estimates.null_share(column)).max(1e-3),
            grouped,
        }
    }

    fn equate(&mut self, pair: [Member; 2], null_safe: bool) {
        let mut merged = Class { members: pair.into(), inputs: 0, null_safe };
        self.classes.retain(|class| {
            let shared = |member: &Member| pair.iter().any(|new| new.column == member.column);
            let joins = !null_safe && !class.null_safe && class.members.iter().any(shared);
            if joins {
                merged.members.extend(&class.members);
            }
            !joins
        });
        merged.members.sort_by_key(|member| member.column);
        merged.members.dedup_by_key(|member| member.column);
        merged.inputs = merged.members.iter().fold(0, |set, member| set | 1 << member.input);
        self.classes.push(merged);
    }

    fn attachment_factor(&self, join: &Join, side: Side, index: usize, needs: Set) -> f64 {
        let rows = self.inputs[index].rows;
        let columns = join.key_columns(other(side)).into_iter().zip(join.key_columns(side));
        let mut pairs: Vec<_> = columns
            .map(|(near, far)| [self.member(near, needs), self.member(far, 1 << index)])
            .collect();
        pairs.iter_mut().for_each(|pair| cap_doubtful_domains(pair));
        let selectivity: f64 = pairs.iter().map(|pair| class_selectivity(pair.iter())).product();
        let residual: f64 =
            join.residual.iter().map(|&expr| self.estimates.expr(expr).selectivity).product();
        let matches = rows * selectivity * self.pair_correction(&pairs) * residual;
        let overlap =
            pairs.iter().map(|[near, far]| (far.domain.distinct / near.domain.distinct).min(1.0));
        let matched = matches.min(overlap.product());
        let factor = match join.kind {
            JoinKind::Inner => matches,
            JoinKind::Outer(preserved) if preserved == side => matches,
            JoinKind::Outer(_) if legality::finds_one_match(join, self.estimates) => 1.0,
            JoinKind::Outer(_) => matches.max(1.0),
            JoinKind::Full => matches.max(1.0).max(rows / self.inputs[0].rows),
            JoinKind::Semi(_) => matched,
            // Without a key it is a guard, such as that of `NOT IN` against a NULL, and seldom bites.
            JoinKind::Anti(_) if join.keys.is_empty() => 1.0,
            JoinKind::Anti(_) => (1.0 - matched).max(0.2),
            JoinKind::Mark(..) => 1.0,
        };
        factor * self.estimates.join_corrections.get(&join.id).unwrap_or(&1.0)
    }

    fn pair_corrections(&self) -> Vec<(usize, usize, f64)> {
        let mut shared: BTreeMap<(usize, usize), Vec<[Member; 2]>> = BTreeMap::new();
        for class in &self.classes {
            for (a, b) in
                class.members.iter().flat_map(|a| class.members.iter().map(move |b| (a, b)))
            {
                if a.input > b.input {
                    shared.entry((a.input, b.input)).or_default().push([*a, *b]);
                }
            }
        }
        let factors = shared.iter().map(|(&(a, b), pairs)| (a, b, self.pair_correction(pairs)));
        factors.filter(|correction| correction.2 != 1.0).collect()
    }

    /// How much likelier two inputs' rows are to match than their domains alone suggest.
    fn pair_correction(&self, pairs: &[[Member; 2]]) -> f64 {
        let values = |[a, b]: &[Member; 2]| a.domain.distinct.max(b.domain.distinct);
        let mut factor = 1.0;
        if let [pair @ [a, b]] = pairs {
            let share_in_b = |hash| self.estimates.heavy(b.column).iter().find(|hot| hot.0 == hash);
            let both = self
                .estimates
                .heavy(a.column)
                .iter()
                .filter_map(|hot| Some(hot.1 * share_in_b(hot.0)?.1));
            if !a.grouped && !b.grouped {
                factor = (both.sum::<f64>() * values(pair)).max(1.0);
            }
        } else if !pairs.is_empty() && (0..2).all(|side| self.is_one_key(pairs, side)) {
            // The columns of a composite key are not independent: it has no more values than rows.
            let rows = |side: usize| {
                let domains = || pairs.iter().map(|pair| pair[side].domain);
                let narrowed: f64 = domains().map(|domain| domain.narrowed).product();
                domains().map(|domain| domain.table_rows).fold(1.0, f64::max) * narrowed
            };
            let most = pairs.iter().map(values).fold(rows(0).min(rows(1)), f64::max);
            factor = (pairs.iter().map(values).product::<f64>() / most).max(1.0);
        }
        let learned = |[a, b]: &[Member; 2]| {
            self.estimates.corrections.get(&(a.column.min(b.column), a.column.max(b.column)))
        };
        factor * pairs.iter().filter_map(learned).product::<f64>()
    }

    /// Columns that only a join has brought together are as independent as they were before it.
    fn is_one_key(&self, pairs: &[[Member; 2]], side: usize) -> bool {
        let scan = |pair: &[Member; 2]| self.estimates.scan_of(pair[side].column);
        pairs[0][side].grouped || pairs.iter().all(|pair| scan(pair) == scan(&pairs[0]))
    }

    /// The estimated rows of the join of `set`, with every condition that can be tested there.
    pub fn rows(&self, set: Set) -> f64 {
        self.rows_with(set, &self.corrections)
    }

    /// The same if no key were more frequent than another.
    pub fn rows_if_even(&self, set: Set) -> f64 {
        self.rows_with(set, &[])
    }

    /// How many times its estimate the join of `set` has, if its keys have as few values as samples allow.
    pub fn doubt(&self, set: Set) -> f64 {
        let of_class = |class: &Class| {
            let joined = || class.members.iter().filter(|it| set & 1 << it.input != 0);
            let fewest = joined().map(|it| self.estimates.fewest_values(it.column, it.domain));
            joined().map(|it| it.domain.distinct).fold(1.0, f64::max) / fewest.fold(1.0, f64::max)
        };
        self.classes.iter().filter(|it| (it.inputs & set).count_ones() > 1).map(of_class).product()
    }

    fn rows_with(&self, set: Set, corrections: &[(usize, usize, f64)]) -> f64 {
        if set.is_power_of_two() {
            return self.inputs[set.trailing_zeros() as usize].rows;
        }
        let looked_at = corrections.len() + self.classes.len() + self.predicates.len();
        self.estimates.effort.spend(
            5 + set.count_ones() as usize * (1 + looked_at / 64)
                + self.classes.len() * self.inputs.len() / 16,
        );
        // In logarithms, since a hundred tables' row counts overflow before the keys divide them.
        let mut log_rows = 0.0;
        for index in members(set) {
            let input = &self.inputs[index];
            log_rows +=
                input.attachment.as_ref().map_or(input.rows, |attached| attached.factor).ln();
            // Each input is tied to the ones before it once, however many of them share its keys.
            let ties = corrections.iter().filter(|tie| tie.0 == index && set & 1 << tie.1 != 0);
            log_rows += ties.map(|tie| tie.2).reduce(f64::max).map_or(0.0, f64::ln);
        }
        for class in self.classes.iter().filter(|class| (class.inputs & set).count_ones() > 1) {
            log_rows += class_selectivity(
                class.members.iter().filter(|member| set & 1 << member.input != 0),
            )
            .ln();
        }
        for predicate in self.predicates.iter().filter(|predicate| within(predicate.needs, set)) {
            // What would leave less than a row of its own inputs must not shrink all that joins them.
            let pairs: f64 =
                members(predicate.needs).map(|index| self.inputs[index].rows).product();
            log_rows += self.estimates.expr(predicate.expr).selectivity.max(1.0 / pairs).ln();
        }
        log_rows.exp().clamp(1.0, 1e30)
    }
}

/// The side that is attached to the other, unless the join is inner.
fn far_side(kind: JoinKind) -> Option<Side> {
    match kind {
        JoinKind::Inner => None,
        _ if kind.preserves(Side::Probe) => Some(Side::Build),
        _ => Some(Side::Probe),
    }
}

/// The chance that columns are all equal, if each smaller domain lies within the larger ones.
fn class_selectivity<'m>(members: impl Iterator<Item = &'m Member>) -> f64 {
    let (mut selectivity, mut smallest) = (1.0, f64::MAX);
    for member in members {
        selectivity *= member.present / member.domain.distinct;
        smallest = smallest.min(member.domain.distinct);
    }
    (selectivity * smallest).max(f64::MIN_POSITIVE)
}

fn cap_doubtful_domains(members: &mut [Member]) {
    let domains: Vec<_> = members.iter().map(|member| member.domain).collect();
    members.iter_mut().for_each(|member| member.domain = member.domain.meeting(&domains));
}
