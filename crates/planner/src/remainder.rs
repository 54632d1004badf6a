//! Takes what has been done out of the plan, so that it again describes only what remains.

use std::collections::BTreeSet;
use std::mem::take;

use pivotwell_protocol::{
    BucketRange, ColumnId, Error, ExchangeId, JoinKind, Operator, Side, SqlState, StageId,
    Strategy, Value,
};

use crate::estimates::restricted;
use crate::legality;
use crate::own_keys::diverts_to;
use crate::pipeline::Cut;
use crate::plan::{Awaited, Origin, Plan, Recursive, Source};
use crate::planner::{Command, Planner};
use crate::slicing::Portion;
use crate::stage::Launched;
use crate::translate::{added_join, deduplicated};

/// A coordinator keeps about 20 kB for each stage until its query ends. Only a recursion has so many.
pub const MOST_STAGES: usize = 50_000;

/// What is left of the pipeline that a stage was running.
#[derive(Clone, Copy, PartialEq)]
pub enum Left {
    /// The pipeline is not in this subtree, or has been dealt with inside it.
    Elsewhere,
    Part,
    Nothing,
}

impl Planner {
    /// Retires the stage's uncommitted slices, and leaves just those in its source. `plan` must
    /// hold the whole pipeline.
    pub(crate) fn halt(&mut self, plan: &mut Plan, id: StageId) {
        let stage = &mut self.stages[id.index()];
        if take(&mut stage.running) && stage.slices_left > 0 {
            self.commands.push(Command::Stop(id));
        }
        let stage = &self.stages[id.index()];
        if stage.is_ordered && stage.slices_left > 0 {
            // Its slices are the order of the answer, which a second stage could not take up.
            self.commands.push(Command::Fail(Error::internal("an ordered result was halted")));
        }
        if stage.slices_committed() > 0 {
            self.estimates.exchange_mut(stage.fragment.sink.exchange).intact = false;
        }
        subtract(plan, id, stage);
    }

    /// Halts stages wherever in the plan they are.
    pub(crate) fn halt_all(&mut self, stages: impl IntoIterator<Item = StageId>) {
        let mut plans = take(&mut self.plans);
        for stage in stages {
            plans.iter_mut().for_each(|plan| self.halt(plan, stage));
        }
        self.plans = plans;
    }

    /// Stops every stage in a subtree that is about to be dropped.
    pub(crate) fn stop_within(&mut self, plan: &mut Plan) {
        plan.rewrite(&mut |node| {
            if let Plan::Source(source) = node {
                self.stop(source);
            }
        });
    }

    /// Stops the stage that reads `source`, and forgets its progress.
    pub(crate) fn stop(&mut self, source: &mut Source) {
        if let Some(id) = source.stage.take() {
            self.stages[id.index()].running = false;
            self.commands.push(Command::Stop(id));
        }
    }

    /// Replaces all that is complete by its sealed output, until nothing changes.
    pub(crate) fn settle(&mut self) {
        let mut plans = take(&mut self.plans);
        loop {
            let joins = plans.iter().flat_map(Plan::joins);
            let mut marking: BTreeSet<_> =
                joins.filter_map(|join| Some(join.marks.as_ref()?.exchange)).collect();
            plans.iter().for_each(|plan| plan.visit(&mut |node| marking.extend(diverts_to(node))));
            let mut changed = false;
            for index in 0..plans.len() {
                let (earlier, later) = plans.split_at_mut(index);
                later[0].rewrite(&mut |node| changed |= self.settle_node(node, earlier, &marking));
            }
            if !changed {
                break;
            }
        }
        self.drop_unread(&mut plans);
        self.plans = plans;
    }

    /// Stops and drops the shared subplans whose readers have all been pruned.
    fn drop_unread(&mut self, plans: &mut [Plan]) {
        let Some((result, shared @ [_, ..])) = plans.split_last_mut() else { return };
        let mut awaited = awaited_by(result);
        awaited.extend(self.audit);
        for (index, plan) in shared.iter_mut().enumerate().rev() {
            if awaited.contains(&index) {
                awaited.extend(awaited_by(plan));
            } else if plan.sealed_parts().is_none() {
                self.stop_within(plan);
                *plan = Plan::sealed(Vec::new(), plan.columns().into_iter().collect());
            }
        }
    }

    fn settle_node(
        &mut self,
        plan: &mut Plan,
        shared: &mut [Plan],
        marking: &BTreeSet<ExchangeId>,
    ) -> bool {
        let settled = match plan {
            Plan::Filling(it)
                if it.exchange == self.result && self.open_audit(shared).is_some() =>
            {
                return false;
            }
            Plan::Filling(filling) => {
                let exchange = self.estimates.exchange_mut(filling.exchange);
                let is_complete = filling.input.as_ref().is_none_or(Plan::is_empty);
                if !is_complete && !exchange.has_enough() {
                    return false;
                }
                exchange.is_cut_short |= !is_complete;
                if let (Some(number), Some(input), false) =
                    (exchange.by_round, &mut filling.input, is_complete)
                {
                    return self.drop_later_rounds(input, number);
                }
                filling.input.iter_mut().for_each(|input| self.stop_within(input));
                let table_read = self.estimates.in_place.table_reads.entry(filling.exchange);
                table_read.and_modify(|(_, has_sealed)| *has_sealed = is_complete);
                self.seal(filling.exchange, take(&mut filling.columns))
            }
            Plan::Awaited(Awaited::Marks(exchange), columns) if !marking.contains(exchange) => {
                Plan::sealed(self.estimates.exchange(*exchange).parts(*exchange), take(columns))
            }
            Plan::Awaited(Awaited::Shared(index), columns) => match shared[*index].sealed_parts() {
                Some(parts) => Plan::sealed(parts, take(columns)),
                None => return false,
            },
            Plan::Union(inputs) => {
                let is_released = release_next_round(inputs);
                let Some(merged) = self.merge_union(inputs) else { return is_released };
                merged
            }
            Plan::Apply(sort) if sort.later_rounds.is_some() => {
                return self.tend_later_rounds(sort, shared);
            }
            Plan::Apply(apply)
                if apply.input.is_empty() && !legality::yields_without_input(&apply.operator) =>
            {
                Plan::sealed(Vec::new(), plan.columns().into_iter().collect())
            }
            Plan::Recursive(recursive) => match self.next_round(recursive) {
                Some(unrolled) => unrolled,
                None => return false,
            },
            _ => return false,
        };
        *plan = settled;
        true
    }

    /// Ends the recursion whose rounds have this `number` with those that it has handed on. Says whether
    /// it was still in `plan`.
    fn drop_later_rounds(&mut self, plan: &mut Plan, number: ColumnId) -> bool {
        let mut is_dropped = false;
        plan.rewrite(&mut |node| {
            if matches!(node, Plan::Recursive(rest) if rest.number.0 == number) {
                self.stop_within(node);
                *node = Plan::sealed(Vec::new(), node.columns().into_iter().collect());
                is_dropped = true;
            }
        });
        is_dropped
    }

    /// Flattens a union, drops its empty branches, and joins up sealed ones of the same layout.
    fn merge_union(&self, inputs: &mut Vec<Plan>) -> Option<Plan> {
        let before = inputs.len();
        let mut merged: Vec<Plan> = Vec::new();
        for input in take(inputs) {
            let Some((parts, columns)) = idle_blocks(&input) else {
                merged.push(input);
                continue;
            };
            let layout = self.estimates.parts_layout(parts);
            let alike = |other: &&mut Plan| {
                idle_blocks(other)
                    .is_some_and(|other| self.estimates.parts_layout(other.0) == layout)
            };
            match merged.iter_mut().find(alike) {
                Some(Plan::Source(Source {
                    origin: Origin::Sealed { parts: all, columns: common },
                    ..
                })) => {
                    all.extend_from_slice(parts);
                    common.retain(|column| columns.contains(column));
                }
                _ => merged.push(input),
            }
        }
        let untidy = |input: &Plan| input.is_empty() || matches!(input, Plan::Union(_));
        if merged.len() < before.max(2) || merged.iter().any(untidy) {
            return Some(Plan::union(merged));
        }
        *inputs = merged;
        None
    }

    /// Once a round is sealed, the recursion is that round together with a recursion from the next.
    fn next_round(&mut self, recursive: &Recursive) -> Option<Plan> {
        let parts = recursive
            .round
            .sealed_parts()
            .filter(|_| !recursive.is_early && !recursive.has_stopped())?;
        let &Recursive { ref step, ref columns, ref seen, number, is_ordered, .. } = recursive;
        let mut done = Plan::sealed(parts.clone(), columns.clone());
        if is_ordered {
            let own = columns.iter().map(|&column| (column, Value::Column(column)));
            let all = own.chain([(number.0, Value::Number(number.1))]);
            done = done.apply(Operator::Project(all.collect()));
        }
        if parts.is_empty() {
            return Some(done);
        }
        if self.stages.len() > MOST_STAGES {
            let message = format!("a recursion has not ended after {} rounds", number.1);
            let error = Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_detail(format!("A query may have {MOST_STAGES} stages."))
                .with_hint("Look for a cycle in its rows. UNION in place of UNION ALL may end it.");
            self.commands.push(Command::Fail(error));
            return None;
        }
        let mut round = step.clone();
        round.rewrite(&mut |node| match node {
            Plan::Awaited(Awaited::LastRound, read) => {
                *node = Plan::sealed(parts.clone(), take(read))
            }
            Plan::Join(join) => join.renew(self.next_join.advance()),
            _ => {}
        });
        let seen =
            seen.as_ref().map(|(keys, seen)| (keys.clone(), [seen.as_slice(), &parts].concat()));
        if let Some((keys, seen)) = &seen {
            let (new, earlier) =
                (deduplicated(round, columns), Plan::sealed(seen.clone(), keys.clone()));
            round = added_join(
                self.next_join.advance(),
                JoinKind::Anti(Side::Probe),
                new,
                earlier,
                keys,
                false,
            );
        }
        let rest = Recursive {
            round,
            step: step.clone(),
            columns: columns.clone(),
            seen,
            number: (number.0, number.1 + 1),
            is_ordered,
            is_early: is_ordered,
            stops_before: recursive.stops_before,
        };
        Some(Plan::Union(vec![done, Plan::Recursive(Box::new(rest))]))
    }
}

/// Lets a recursion hand on its next round, once the one before is read or is being stored for a join.
/// Says whether that is new.
fn release_next_round(branches: &mut [Plan]) -> bool {
    let is_unread = branches.iter().any(|branch| matches!(branch, Plan::Apply(_)));
    branches.iter_mut().any(|branch| match branch {
        Plan::Recursive(rest) if !is_unread => take(&mut rest.is_early),
        _ => false,
    })
}

/// The shared subplans that `plan` reads, or may come to read in a later round or when begun again.
pub fn awaited_by(plan: &Plan) -> BTreeSet<usize> {
    let mut awaited = BTreeSet::new();
    plan.visit(&mut |node| match node {
        Plan::Awaited(Awaited::Shared(index), _) => drop(awaited.insert(*index)),
        Plan::Recursive(recursive) => awaited.extend(awaited_by(&recursive.step)),
        Plan::Apply(sort) => {
            let patterns = sort.later_rounds.iter().flat_map(|it| it.patterns());
            awaited.extend(patterns.flat_map(awaited_by))
        }
        Plan::Filling(filling) => {
            awaited.extend(filling.whole.iter().flat_map(|it| awaited_by(it)))
        }
        _ => {}
    });
    awaited
}

/// The parts and columns of a sealed source that no stage is reading.
fn idle_blocks(plan: &Plan) -> Option<(&[pivotwell_protocol::Blocks], &[ColumnId])> {
    match plan {
        Plan::Source(Source { origin: Origin::Sealed { parts, columns }, stage: None, .. }) => {
            Some((parts, columns))
        }
        _ => None,
    }
}

/// Leaves in the source of the stage `id` just its uncommitted slices, and what is uncut.
pub fn subtract(plan: &mut Plan, id: StageId, stage: &Launched) -> Left {
    match plan {
        Plan::Source(source) if source.stage == Some(id) => keep_uncommitted(source, stage),
        Plan::Source(_) | Plan::Awaited(..) => Left::Elsewhere,
        Plan::Apply(apply) => subtract(&mut apply.input, id, stage),
        Plan::Join(join) => {
            subtract(&mut join.build, id, stage);
            let left = subtract(&mut join.probe, id, stage);
            // The build rows in the committed buckets have had their verdict.
            let decided = join.kind.preserves(Side::Build)
                && join.marks.is_none()
                && join.strategy == Strategy::Shuffle;
            if left == Left::Part && decided && stage.cut == Cut::Buckets {
                let parts = restricted(
                    &join.build.sealed_parts().unwrap_or_default(),
                    &uncommitted_buckets(stage),
                );
                join.build = Plan::sealed(parts, join.build.columns().into_iter().collect());
            }
            left
        }
        Plan::Union(inputs) => {
            inputs.retain_mut(|input| subtract(input, id, stage) != Left::Nothing);
            if inputs.is_empty() { Left::Nothing } else { Left::Elsewhere }
        }
        Plan::Filling(filling) => {
            filling.input.take_if(|input| subtract(input, id, stage) == Left::Nothing);
            Left::Elsewhere
        }
        Plan::Recursive(recursive) => subtract(&mut recursive.round, id, stage),
    }
}

fn keep_uncommitted(source: &mut Source, stage: &Launched) -> Left {
    source.stage = None;
    if stage.slices_left == 0 {
        return Left::Nothing;
    }
    if stage.slices_committed() > 0 {
        let rest = stage
            .portions
            .iter()
            .zip(&stage.committed)
            .filter(|slice| !slice.1)
            .map(|slice| slice.0);
        match &mut source.origin {
            Origin::Table(scan) => {
                let uncut = stage.cutter.iter().flat_map(|cutter| cutter.uncut());
                let left = scan.rows.with(rest.flat_map(Portion::covered).chain(uncut).collect());
                let done = stage.portions.iter().zip(&stage.committed).filter(|slice| *slice.1);
                let done: u64 = done.map(|(it, _)| it.read.len() + it.skipped.len()).sum();
                assert_eq!(done + left.len(), scan.rows.len(), "a halt must keep all other rows");
                scan.rows = left;
                scan.share *= 1.0 - stage.share_done();
            }
            Origin::Sealed { parts, .. } if stage.cut == Cut::Buckets => {
                *parts = restricted(parts, &uncommitted_buckets(stage))
            }
            Origin::Sealed { parts, .. } => {
                *parts = rest.flat_map(|portion| portion.blocks.clone()).collect()
            }
        }
    }
    Left::Part
}

fn uncommitted_buckets(stage: &Launched) -> Vec<BucketRange> {
    let rest = stage.portions.iter().zip(&stage.committed).filter(|slice| !slice.1);
    let mut ranges: Vec<_> = rest.map(|slice| slice.0.buckets.prefixes.clone()).collect();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let touches = last.end == next.start;
        if touches {
            last.end = next.end;
        }
        touches
    });
    ranges.into_iter().map(|prefixes| BucketRange { prefixes }).collect()
}
