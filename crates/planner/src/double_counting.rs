//! Warns when a join repeats the rows that a `sum` or an `avg` adds up.
//!
//! Each term of such a call is traced down the query to the columns that it is made of. The joins on the way
//! are told those columns, and count how often they repeat a row that has them. A join between two
//! factors of one term counts nothing. Nor does one below anything that may undo the repeats, such as a
//! `DISTINCT` or a window. journal/double-counting.md has what this misses.

mod region;

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::repeats::{DoubleCounting, Measure, Repeats, Warning};
use pivotwell_protocol::{
    Aggregate, ColumnId, Counts, Error, ExprId, JoinId, Result, SqlState, StageId,
};

use self::region::Region;
use crate::plan::{Columns, Join, Role};
use crate::planner::Planner;
use crate::query::{Query, Relation};

/// Further terms are not watched, so that a query of very many stays cheap to plan and to send.
const MOST_TERMS: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Sums {
    /// By [`Measure::id`].
    terms: Arc<[Term]>,
    /// For each side of each join, with the join's condition once it has repeated a row.
    counted: BTreeMap<(JoinId, usize), (Repeats, String)>,
}

#[derive(Debug)]
struct Term {
    call: ExprId,
    /// What it is written with.
    names: Vec<ColumnId>,
    measure: Measure,
    /// The keys of the joins between it and its aggregate, and whether any of those has none.
    keys: Arc<Columns>,
    has_keyless_join: bool,
}

impl Sums {
    pub fn of(query: &Query, setting: DoubleCounting) -> Self {
        if setting == DoubleCounting::Off || query.exprs.iter().all(|it| it.terms.is_empty()) {
            return Self::default();
        }
        let (mut terms, mut open) = (Vec::new(), Vec::from_iter(&query.shared));
        open.push(&query.root);
        while let Some(relation) = open.pop().filter(|_| terms.len() < MOST_TERMS) {
            if let Relation::Aggregate { input, aggregate } = relation {
                add_terms(query, &Region::of(query, input), aggregate, &mut terms);
            }
            open.extend(region::inputs(relation));
        }
        Self { terms: terms.into(), ..Self::default() }
    }
}

impl Query {
    /// For a query that hides rows from its user. What the joins would count depends on the plan, and so on those
    /// rows. Says whether anything would have been watched.
    pub fn stop_watching_sums(&mut self) -> bool {
        let has_any = !Sums::of(self, DoubleCounting::Warn).terms.is_empty();
        self.exprs.iter_mut().for_each(|it| it.terms.clear());
        has_any
    }
}

fn add_terms(query: &Query, region: &Region<'_>, aggregate: &Aggregate, terms: &mut Vec<Term>) {
    if !region.has_joins() {
        return;
    }
    let expr = |id: ExprId| &query.exprs[id.index()];
    let (keys, groups) = (Arc::new(region.keys()), region.trace(&aggregate.keys));
    let arguments = aggregate.calls.iter().flat_map(|it| &expr(it.call).columns);
    let mut summed = region.trace(arguments);
    summed.extend(aggregate.calls.iter().flat_map(|it| &it.states));
    let weights = (0..).map(ColumnId).zip(&query.columns).filter(|it| it.1.weight_call.is_some());
    let weights = Vec::from_iter(weights.map(|it| it.0));
    for call in &aggregate.calls {
        let own = expr(call.call);
        let is_in_a_term = |column: &&ColumnId| own.terms.iter().any(|it| it.contains(column));
        let conditions = region.trace(own.columns.iter().filter(|it| !is_in_a_term(it)));
        for names in own.terms.iter().take(MOST_TERMS.saturating_sub(terms.len())) {
            let columns = region.trace(names);
            // A key of the groups lives on above the aggregate, where its repeats do no harm.
            if !region.is_a_quantity(&columns) || !columns.is_disjoint(&groups) {
                continue;
            }
            let telling = region.telling(&columns, &groups, &conditions);
            let inert = summed.union(&keys).filter(|it| !telling.contains(it));
            let measure = Measure {
                id: terms.len() as u32,
                inert: inert.copied().collect(),
                columns: columns.into_iter().chain(call.states.iter().copied()).collect(),
                weights: weights.clone(),
            };
            let (keys, has_keyless_join) = (keys.clone(), region.has_keyless_join());
            let names = names.clone();
            terms.push(Term { call: call.call, names, measure, keys, has_keyless_join });
        }
    }
}

impl Planner {
    pub(crate) fn measures_above(&self, join: &Join) -> Vec<Measure> {
        if !join.kind.yields_pairs() || join.role == Role::Added {
            return Vec::new();
        }
        let is_above = |term: &&Term| {
            join.keys
                .iter()
                .all(|it| term.keys.contains(&it.probe) && term.keys.contains(&it.build))
                && (term.has_keyless_join || !join.keys.is_empty())
        };
        self.sums.terms.iter().filter(is_above).map(|it| it.measure.clone()).collect()
    }

    /// Takes the counts of a committed slice. Fails if the session has made double counting an error.
    pub(crate) fn count_repeats(&mut self, stage: StageId, counts: &Counts) -> Result<()> {
        let sides =
            counts.joins.iter().flat_map(|it| [0, 1].map(|at| (it.join, at, it.repeats[at])));
        for (id, side, more) in sides.filter(|it| it.2.rows > 0) {
            let (mut repeats, mut condition) =
                self.sums.counted.remove(&(id, side)).unwrap_or_default();
            if more.has_any() && !repeats.has_any() {
                let fragment = &self.stages[stage.index()].fragment;
                let parts = fragment.lookup().into_iter().flat_map(|it| &it.parts);
                let mut joins = fragment.joins().chain(parts.flat_map(|it| it.fragment.joins()));
                let join = joins.find(|it| it.id == id);
                condition.extend(join.map(|it| self.describe_condition(&it.keys, &it.residual)));
            }
            repeats.add(more);
            self.sums.counted.insert((id, side), (repeats, condition));
            if more.has_any() && self.settings.double_counting == DoubleCounting::Error {
                let Some(warning) = self.warnings().pop() else { continue };
                return Err(Error {
                    state: SqlState::CARDINALITY_VIOLATION,
                    ..warning.to_notice()
                });
            }
        }
        Ok(())
    }

    /// One for each call, of the join that repeats it most.
    pub fn warnings(&self) -> Vec<Warning> {
        let factor = |it: &Repeats| it.copies as f64 / it.rows as f64;
        let mut found = Vec::from_iter(self.sums.counted.iter().filter(|it| it.1.0.has_any()));
        found.sort_by(|a, b| factor(&a.1.0).total_cmp(&factor(&b.1.0)));
        let worst = found.into_iter().filter_map(|((join, _), (repeats, condition))| {
            let term = self.sums.terms.get(repeats.measure as usize)?;
            let how = match factor(repeats) {
                ..1.05 => "some of them".to_owned(),
                factor => format!("them about {factor:.1} times"),
            };
            let function = self.estimates.expr(term.call).text.split('(').next()?;
            let message = format!(
                "the {function} of {} counts rows more than once: join {join} {condition} repeats {how}",
                self.names(&term.names),
            );
            Some((term.call, Warning { kind: "double_counting".to_owned(), message }))
        });
        BTreeMap::from_iter(worst).into_values().collect()
    }
}
