//! The one place where a pivot takes effect, and the record that it leaves.

use std::collections::BTreeMap;

use pivotwell_protocol::{Adaptation, Error, JoinId, PivotKind, Rows, Size, Strategy};

use super::Pivot;
use super::consult::Address;
use crate::plan::{Join, Origin, Plan};
use crate::planner::{Command, Planner};

/// A join as a pivot finds it.
struct Before {
    kind: PivotKind,
    join: JoinId,
    strategy: Strategy,
    slices_kept: u64,
    slices_remaining: u64,
}

impl Planner {
    /// Puts the pivot's replacement at `address`. The record goes out before any work can start under it.
    pub(crate) fn apply(&mut self, address: &Address, pivot: Pivot) {
        // A pivot that comes during a pause may change a join that has reached a gate.
        self.gates.clear();
        let path = address.path(pivot.takes_filters);
        let path = &path[..path.len() - pivot.levels_above];
        let old = self.node_mut(path).clone();
        let before_split = (pivot.kind == PivotKind::SplitSkew).then(|| self.join_estimates());
        let halts = &old.stages() - &pivot.replacement.stages();
        for &exchange in &pivot.gives_up {
            self.estimates.exchange_mut(exchange).given_up = true;
        }
        // A join that had finished is only in the replacement, if its work is given up.
        let joins = [old.joins(), pivot.replacement.joins()].concat();
        let rows = pivot.reordered.iter().map(|&id| (id, PivotKind::ReorderJoins));
        let rows = rows.chain(pivot.logged.iter().map(|&id| (id, pivot.kind)));
        let before = |(id, kind)| Some(self.before(joins.iter().find(|join| join.id == id)?, kind));
        let logged: Vec<_> = rows.clone().filter_map(before).collect();
        if logged.len() < rows.count() {
            let message = format!("a {} names a join that the plan does not have", pivot.kind);
            self.commands.push(Command::Fail(Error::internal(message)));
        }

        // Halting also reaches the joins above, whose build sides may have had part of their verdict.
        self.halt_all(halts);
        self.commands.extend(pivot.gives_up.iter().copied().map(Command::Discard));
        pivot.payers.iter().for_each(|&account| self.allowance.spend(account));
        if pivot.kind == PivotKind::SwapSides {
            pivot.logged.iter().for_each(|&join| self.allowance.note_swap(join, &pivot.trigger));
        }
        pivot.narrowings.iter().for_each(|narrowing| narrowing.note(&mut self.estimates));
        if pivot.narrowings.iter().any(|narrowing| narrowing.upsets_order()) {
            self.surprise.get_or_insert(pivot.trigger.clone().into());
        }
        self.reserve_ids(&pivot.replacement);
        // The reference run keeps the memory budget too, but it has only one version.
        for before in logged.into_iter().filter(|_| self.settings.adaptive).collect::<Vec<_>>() {
            self.record(&pivot, before);
        }
        *self.node_mut(path) = pivot.replacement;
        before_split.inspect(|before| self.discount(before));
    }

    /// The parts of a split join can be estimated at several times the whole. That is not a count,
    /// and must not pass for one in [`Self::drift`].
    fn discount(&mut self, before: &BTreeMap<JoinId, f64>) {
        for (join, after) in self.join_estimates() {
            if let Some((believed, before)) = self.considered.get_mut(&join).zip(before.get(&join))
            {
                *believed *= (after / before.max(1.0)).max(1.0);
            }
        }
    }

    fn reserve_ids(&mut self, plan: &Plan) {
        plan.visit(&mut |node| match node {
            Plan::Join(join) => self.next_join = self.next_join.max(JoinId(join.id.0 + 1)),
            Plan::Source(source) => {
                let Origin::Table(scan) = &source.origin else { return };
                for filter in &scan.runtime_filters {
                    self.next_broadcast.0 = self.next_broadcast.0.max(filter.id.0 + 1);
                }
            }
            _ => {}
        });
    }

    /// A join's slices are those that run through it, those that shuffle its probe side, and those
    /// of its build side if the pivot moves that while it is being written.
    fn before(&self, join: &Join, kind: PivotKind) -> Before {
        let kept = |exchange| !self.estimates.exchange(exchange).given_up;
        let through = self.stages.iter().filter(|stage| stage.runs_through(join.id));
        let joined = through.filter(|stage| kept(stage.fragment.sink.exchange));
        let joined: usize = joined.map(|stage| stage.slices_committed()).sum();
        let (mut written, mut remaining) = self.slices_of(&join.probe);
        let moves = matches!(kind, PivotKind::SwapSides | PivotKind::ReorderJoins);
        if moves && join.build.any(&|node| matches!(node, Plan::Filling(_))) {
            let build = self.slices_of(&join.build);
            (written, remaining) = (written + build.0, remaining + build.1);
        }
        Before {
            kind,
            join: join.id,
            strategy: join.strategy,
            slices_kept: (joined + written) as u64,
            slices_remaining: remaining as u64,
        }
    }

    /// The slices of a side that have been written, and those that have yet to run. A source that
    /// has not been cut yet counts its row groups or its outputs.
    fn slices_of(&self, plan: &Plan) -> (usize, usize) {
        match plan {
            Plan::Source(source) => match (source.stage, &source.origin) {
                (Some(stage), _) => (0, self.stages[stage.index()].slices_left),
                (None, Origin::Table(scan)) => (0, scan.rows.extent().row_groups),
                (None, Origin::Sealed { parts, .. }) => {
                    (0, parts.iter().map(|part| part.outputs.len()).sum())
                }
            },
            Plan::Join(join) => (0, self.slices_of(&join.probe).1),
            Plan::Filling(filling) => {
                let remaining = filling.input.as_ref().map_or(0, |input| self.slices_of(input).1);
                let exchange = self.estimates.exchange(filling.exchange);
                (if exchange.given_up { 0 } else { exchange.outputs.len() }, remaining)
            }
            plan => {
                let counts = plan.children().into_iter().map(|child| self.slices_of(child));
                counts.fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1))
            }
        }
    }

    /// Begins the next plan version with that of version 1, and without the `void` rows. That puts
    /// all joins back in their first order, and so names none of them.
    pub(crate) fn record_start_over(&mut self, void: Size) {
        self.version.advance();
        let adaptation = Adaptation {
            version: self.version,
            kind: PivotKind::ReorderJoins,
            join: None,
            from: None,
            to: None,
            reason: format!(
                "rows that cannot be computed again were lost, so all {} are made anew by plan version 1",
                void.rows
            ),
            estimated: None,
            observed: void,
            slices_kept: 0,
            slices_remaining: 0,
            rows_streamed: Rows(0),
        };
        self.adaptations.push(adaptation.clone());
        self.commands.push(Command::Record(adaptation));
    }

    /// Begins the next plan version.
    fn record(&mut self, pivot: &Pivot, before: Before) {
        let after = pivot.replacement.joins().into_iter().find(|join| join.id == before.join);
        self.version.advance();
        let adaptation = Adaptation {
            version: self.version,
            kind: before.kind,
            join: Some(before.join),
            from: Some(before.strategy),
            to: Some(after.map_or(before.strategy, |join| join.strategy)),
            reason: pivot.trigger.reason.clone(),
            estimated: pivot.trigger.estimated,
            observed: pivot.trigger.observed,
            slices_kept: before.slices_kept,
            slices_remaining: before.slices_remaining,
            rows_streamed: Rows(0),
        };
        self.adaptations.push(adaptation.clone());
        self.commands.push(Command::Record(adaptation));
    }
}
