//! Finishes groups and window partitions in the task that scans them, where no other slice has their key.
//!
//! ```text
//! before   aggregate <- exchange <- scan
//! after    union( aggregate <- divert <- scan,   aggregate <- exchange <- the diverted rows )
//! ```
//!
//! The files' bounds prove which keys are a slice's own. Rows of any other key are diverted: NULL, keys
//! at the slice's edges, and those that a stray elsewhere may have. So each key is in one branch only.
//!
//! **The proof holds only for a stage that reads all of the diversion's input from one scan.** After a
//! pivot, rows of a key may have gone by already, so every later stage diverts all of its rows.

use std::mem::take;

use pivotwell_protocol::{
    ColumnId, Diversion, ExchangeId, FieldId, JoinKind, Layout, Operator, Side, Sink, Step,
};
use pivotwell_snapshot::{Positions, room_of};

use crate::estimates::Estimates;
use crate::legality::filter_column_below;
use crate::pipeline::Pipeline;
use crate::plan::{Apply, Awaited, Columns, Origin, Plan};
use crate::planner::Planner;
use crate::table_rows::{TableRows, file_and_row_group};

/// Fewer groups, or fewer rows of a window, are shuffled at little cost.
const FEWEST_SHUFFLED_ROWS: f64 = 100_000.0;
/// Larger groups have shrunk enough by the time that they are shuffled.
const LARGEST_GROUP_ROWS: f64 = 32.0;
/// So many made-up slices must own this share of their keys on average.
const SAMPLES: u64 = 8;
const LEAST_OWN_SHARE: f64 = 0.6;
const SAMPLE_ROW_GROUPS: u64 = 2;
/// The share of rows that is expected to be diverted.
pub const DIVERTED_SHARE: f64 = 0.1;

impl Planner {
    /// A replacement for `apply`, whose input would otherwise be shuffled. `pipeline` is the first of
    /// that input's, and `needed` are the columns that `apply` needs.
    pub(crate) fn finish_own_keys(
        &mut self,
        apply: &mut Apply,
        pipeline: &Pipeline,
        needed: &Columns,
    ) -> Option<Plan> {
        let Some(Layout::Hashed(keys)) = apply.needs.clone().filter(|_| self.settings.adaptive)
        else {
            return None;
        };
        if let Some(plan) = into_both_branches(apply, &keys) {
            return Some(plan);
        }
        let (key, field) = self.own_key(apply, pipeline, &keys)?;
        let is_forced = self.chaos.as_ref().is_some_and(|chaos| chaos.diverts(key));
        if !is_forced && !self.is_worth_diverting(apply, pipeline, field) {
            return None;
        }
        let (mut above, mut needed) =
            (vec![(apply.operator.clone(), apply.needs.clone())], needed.clone());
        let input = match take(&mut apply.input) {
            Plan::Apply(partial) if matches!(partial.operator, Operator::PartialAggregate(_)) => {
                needed = self.estimates.needed_by(&partial.operator, &needed);
                above.push((partial.operator, None));
                partial.input
            }
            input => input,
        };
        let columns = Vec::from_iter(&input.columns() & &needed);
        let expected = self.estimates.size(DIVERTED_SHARE * self.estimates.rows(&input), &columns);
        let layout = Layout::Hashed(keys);
        let exchange = self.estimates.add_exchange(layout.clone(), expected);
        self.estimates.exchange_mut(exchange).scans = self.estimates.scans_of(&input);
        let diverted = Plan::Awaited(Awaited::Marks(exchange), columns.clone());
        let sink = Sink::new(exchange, columns, layout);
        let own = input.apply(Operator::Divert(Diversion { key, field: None, sink }));
        Some(branches(own, diverted, above))
    }

    /// Of the `keys` that come straight from the scan, the one that its slices own most of.
    fn own_key(
        &self,
        apply: &Apply,
        pipeline: &Pipeline,
        keys: &[ColumnId],
    ) -> Option<(ColumnId, FieldId)> {
        let Origin::Table(scan) = &pipeline.source.origin else { return None };
        let steps = match (&apply.operator, &apply.input, &pipeline.steps[..]) {
            (
                Operator::FinalAggregate(aggregate),
                Plan::Apply(_),
                [steps @ .., Step::Apply(Operator::PartialAggregate(_))],
            ) if aggregate.sets.is_none() => steps,
            (Operator::Window(_), _, steps) => steps,
            _ => return None,
        };
        let scanned = keys
            .iter()
            .filter_map(|&key| Some((key, scanned_field(pipeline, steps, key, &self.estimates)?)));
        let scanned = Vec::from_iter(scanned);
        let share =
            |field| if scanned.len() > 1 { sample_keys(&scan.rows, field).own_share } else { 1.0 };
        let weighed = scanned.iter().map(|&(key, field)| (share(field), (key, field)));
        Some(weighed.max_by(|a, b| a.0.total_cmp(&b.0))?.1)
    }

    fn is_worth_diverting(&self, apply: &Apply, pipeline: &Pipeline, field: FieldId) -> bool {
        let Origin::Table(scan) = &pipeline.source.origin else { return false };
        let shuffled = self.estimates.rows(&apply.input);
        if shuffled < FEWEST_SHUFFLED_ROWS {
            return false;
        }
        // A slice must have whole row groups, and no slot should go without.
        let rows = scan.rows.with(self.estimates.sift(scan));
        let sample = sample_keys(&rows, field);
        let has_small_groups = match (&apply.operator, &apply.input) {
            (Operator::FinalAggregate(aggregate), Plan::Apply(partial)) => {
                let may_be_small =
                    aggregate.keys.len() > 1 || sample.fewest_rows_a_key < LARGEST_GROUP_ROWS;
                may_be_small && self.estimates.rows(&partial.input) < LARGEST_GROUP_ROWS * shuffled
            }
            _ => true,
        };
        has_small_groups
            && sample.own_share >= LEAST_OWN_SHARE
            && rows.row_groups_in_order() >= self.costs.slots()
    }
}

/// The field of the pipeline's table that `column` equals after these `steps`, if each row there comes
/// from one scanned row of the same slice, and no other pipeline brings any.
pub fn scanned_field(
    pipeline: &Pipeline,
    steps: &[Step],
    column: ColumnId,
    estimates: &Estimates,
) -> Option<FieldId> {
    let Origin::Table(scan) = &pipeline.source.origin else { return None };
    let column = steps.iter().rev().try_fold(column, |column, step| match step {
        Step::Apply(
            operator @ (Operator::Filter(_) | Operator::Project(_) | Operator::TopN(_)),
        ) => filter_column_below(operator, column),
        Step::Apply(_) => None,
        Step::Join(join) if join.kind.preserves(Side::Build) => None,
        Step::Join(join) if join.build.columns.contains(&column) => {
            let twin = join.keys.iter().find(|key| key.build == column);
            twin.filter(|_| join.kind == JoinKind::Inner).map(|key| key.probe)
        }
        Step::Join(_) => Some(column),
    })?;
    let is_scanned = pipeline.path.is_empty() && scan.fields.iter().any(|field| field.1 == column);
    scan.rows.table().fields().get(estimates.columns[column.index()].zone?).filter(|_| is_scanned)
}

/// The exchange to which `plan` itself diverts rows, if it does.
pub fn diverts_to(plan: &Plan) -> Option<ExchangeId> {
    match plan {
        Plan::Apply(apply) if let Operator::Divert(it) = &apply.operator => Some(it.sink.exchange),
        _ => None,
    }
}

/// Both branches with the operators `above` them, which are listed from the top.
fn branches(mut own: Plan, mut diverted: Plan, above: Vec<(Operator, Option<Layout>)>) -> Plan {
    for (operator, needs) in above.into_iter().rev() {
        own = own.apply(operator.clone());
        diverted =
            Plan::Apply(Box::new(Apply { input: diverted, operator, needs, later_rounds: None }));
    }
    Plan::Union(vec![own, diverted])
}

/// If the input of `apply` was divided by one of its `keys`, and has not begun, `apply` can run in each
/// branch. That serves a count of distinct values, and a window over groups.
fn into_both_branches(apply: &Apply, keys: &[ColumnId]) -> Option<Plan> {
    let below = |operator, keys: &[ColumnId]| {
        Vec::from_iter(keys.iter().filter_map(|&key| filter_column_below(operator, key)))
    };
    let (mut above, mut keys) = (vec![apply], below(&apply.operator, keys));
    let mut input = &apply.input;
    while let Plan::Apply(next) = input
        && !keys.is_empty()
    {
        above.push(next);
        (input, keys) = (&next.input, below(&next.operator, &keys));
    }
    let Plan::Union(union) = input else { return None };
    let [own, diverted] = &union[..] else { return None };
    let (mut one, mut other) = (own, diverted);
    while let (Plan::Apply(a), Plan::Apply(b)) = (one, other)
        && a.operator == b.operator
    {
        (one, other, keys) = (&a.input, &b.input, below(&a.operator, &keys));
    }
    let (Plan::Apply(last), Plan::Awaited(Awaited::Marks(awaited), _)) = (one, other) else {
        return None;
    };
    let Operator::Divert(Diversion { key, sink, .. }) = &last.operator else { return None };
    let is_divided = sink.exchange == *awaited && keys.contains(key);
    (is_divided && own.driving_stages().is_empty()).then(|| {
        let above = above.iter().map(|it| (it.operator.clone(), it.needs.clone())).collect();
        branches(own.clone(), diverted.clone(), above)
    })
}

struct KeySample {
    /// Of the keys that a slice's bounds allow.
    own_share: f64,
    /// If every value within the bounds occurs.
    fewest_rows_a_key: f64,
}

/// Tries a few small slices from all over `rows`. Strays are left out: each slice takes those of its keys.
fn sample_keys(rows: &TableRows, field: FieldId) -> KeySample {
    let files = rows.files();
    let strays = rows.strays();
    let unstrayed = Positions::from(files.positions()).without(&strays);
    let others = rows.positions().without(&strays);
    let (mut own_share, mut sampled_rows, mut room) = (0.0, 0, 0.0);
    for sample in 0..SAMPLES {
        let group_at = |position| file_and_row_group(files, position).map(|[_, group]| group);
        let first = others.nth(others.len() / SAMPLES * sample).and_then(group_at);
        let groups = std::iter::successors(first, |group| group_at(group.end));
        let groups = Positions::from_iter(groups.take(SAMPLE_ROW_GROUPS as usize));
        // Bounds are known only of whole sections.
        let slice = Positions::from_iter(files.pieces(groups.ranges()).flat_map(|piece| {
            let (first, rows) = (piece.file_position, piece.positions);
            let sections =
                piece.entry.record.shape.sections_in(rows.start - first..rows.end - first);
            sections.map(move |section| first + section.rows.start..first + section.rows.end)
        }));
        let all = room_of(&files.spans_of(field, &slice));
        let own = files.keys_not_in(field, &slice, &unstrayed.without(&slice));
        own_share += if own.is_empty() { 0.0 } else { (room_of(&own) / all).min(1.0) };
        (sampled_rows, room) = (sampled_rows + slice.len(), room + all);
    }
    KeySample {
        own_share: own_share / SAMPLES as f64,
        fewest_rows_a_key: sampled_rows as f64 / room,
    }
}
