//! Keeps the estimates true to the joins that are running.
//!
//! What matters to a decision is the work that remains, so that is what a running join's estimate
//! comes to describe: its [`Forecast`](crate::forecast::Forecast), and not its average so far.

use pivotwell_protocol::{JoinKind, Layout, Operator, StageId};

use super::{Projection, ROWS_TO_JUDGE, Trigger};
use crate::adapt::{Review, rejoined};
use crate::cost::RESTART;
use crate::legality;
use crate::plan::{Join, Plan};
use crate::planner::Planner;
use crate::stage::Launched;

/// Each join step's rows out for each row in, over the rest of the stage, where the counts tell.
fn fanouts(stage: &Launched) -> Vec<Option<f64>> {
    let (so_far, rest) = (stage.forecast.so_far(), stage.forecast.remainder());
    let judged = so_far.joins.iter().zip(&rest.joins).zip(stage.joins().zip(&stage.fanouts));
    let fanout = judged.map(|((so_far, rest), (join, &believed))| {
        // In a cycle, rows come to a join with other keys than it was estimated for.
        if stage.fragment.multiway_of(join.id).is_some_and(|it| it.is_cyclic) {
            return None;
        }
        let fanout = rest.yielded.max(1.0) / rest.probed;
        let enough = so_far.probed.max(so_far.yielded) >= ROWS_TO_JUDGE && rest.probed > 0.0;
        // The rows that match may lie together, in slices that are still to come.
        (enough && believed > 0.0 && (fanout > believed || stage.is_telling())).then_some(fanout)
    });
    fanout.collect()
}

impl Planner {
    /// Says whether a running stage has strayed so far that the plan should be weighed again: by a
    /// join's fan-out, or by its work in all. Uncommitted counts are taken too, since a slice that
    /// explodes may never commit.
    pub(crate) fn watch_joins(&mut self, id: StageId) -> bool {
        let stage = &self.stages[id.index()];
        let (fragment, so_far, rest) =
            (stage.fragment.clone(), stage.forecast.so_far(), stage.forecast.remainder());
        if stage.slices_left == 0 || so_far.joins.is_empty() {
            return false;
        }
        let judged = fanouts(stage).into_iter().zip(stage.fanouts.clone());
        let mut diverged = false;
        for (step, (join, (fanout, believed))) in fragment.joins().zip(judged).enumerate() {
            let Some(fanout) = fanout else { continue };
            let (counted, probed) = (so_far.joins[step], rest.joins[step].probed);
            let (expected, projected) = (probed * believed, probed * fanout);
            let size = |rows| self.estimates.size(rows, &join.output);
            let (whole, share) = (size(projected), counted.probed / probed);
            let projection = Projection { whole, counted: size(counted.yielded), share };
            diverged |= self.compare(size(expected), projection, |_| {
                format!(
                    "{} has made {:.0} rows of {:.0}, and the rest is on course for {projected:.0}, not {expected:.0}",
                    join.id, counted.yielded, counted.probed
                )
            });
        }
        diverged || self.watch_work(id)
    }

    /// Errors that each stay below the threshold multiply. Their product gets half as much room.
    fn watch_work(&mut self, id: StageId) -> bool {
        let stage = &self.stages[id.index()];
        let (expected, projected) = (stage.expected_work, stage.forecast.total_work());
        let noise = RESTART * self.costs.slots() as f64;
        if projected < noise + expected * self.settings.divergence_threshold.sqrt() {
            return false;
        }
        let joins = stage.forecast.so_far().joins.into_iter().zip(stage.joins());
        let made = joins.map(|(counts, join)| self.estimates.size(counts.made, &join.output));
        let observed = made.max_by_key(|size| size.rows).unwrap_or_default();
        let reason = format!(
            "the stage that runs {} is on course for {:.1} times its expected work",
            self.describe_stage(id),
            projected / expected.max(1.0)
        );

        self.surprise.get_or_insert(Trigger { reason, estimated: None, observed }.into());
        true
    }

    /// If anything has asked for a new plan, brings all estimates up to date, however little they
    /// have strayed, and lists the joins to weigh.
    pub(crate) fn begin_review(&mut self, heeds_drift: bool) -> Option<Review> {
        if self.estimates.effort.is_spent() {
            return None;
        }
        let surprise = self.surprise.take().map(|it| it.trigger);
        let trigger = surprise
            .or_else(|| self.postponed.take_if(|_| !self.estimates.effort.is_saving()))
            .or_else(|| heeds_drift.then(|| self.drift())?)?;
        self.greatest_reviewed =
            self.greatest_since_review.take().or(self.greatest_reviewed.take());
        let mut plans = std::mem::take(&mut self.plans);
        for plan in &mut plans {
            plan.rewrite(&mut |node| self.calibrate(node));
        }
        self.plans = plans;
        for stage in self.stages.iter_mut().filter(|stage| stage.running) {
            for (step, fanout) in fanouts(stage).into_iter().enumerate() {
                stage.fanouts[step] = fanout.unwrap_or(stage.fanouts[step]);
            }
            if stage.forecast.so_far().read > 0.0 {
                stage.expected_work = stage.forecast.total_work();
            }
        }
        self.estimate_shared();
        self.take_back_fetches(&trigger);
        self.considered = self.join_estimates();
        Some(Review::of_near_joins(trigger, &self.plans, &self.estimates))
    }

    /// All below `node` has been calibrated.
    fn calibrate(&mut self, node: &Plan) {
        if self.estimates.effort.is_spent() {
            return;
        }
        if !matches!(node, Plan::Union(_)) {
            node.children().into_iter().for_each(|child| self.calibrate_split(child));
        }
        match node {
            Plan::Source(source) => source.stage.into_iter().for_each(|id| self.calibrate_scan(id)),
            Plan::Join(join) if legality::may_change_strategy(join) => self.calibrate_join(join),
            Plan::Filling(filling) => {
                let exchange = self.estimates.exchange(filling.exchange);
                let Some(input) = &filling.input else { return };
                if exchange.layout == Layout::Result {
                    return;
                }
                // Slices that a limit ends early say nothing of the rest, but other counts do.
                if exchange.enough.is_some() {
                    let to_come = self.estimates.rows(&self.situation().halted(input));
                    let rows = exchange.size.rows.0 as f64 + to_come;
                    self.estimates.exchange_mut(filling.exchange).expected =
                        self.estimates.size(rows, &filling.columns);
                    return;
                }
                let writers: Vec<_> =
                    input.driving_stages().iter().map(|id| &self.stages[id.index()]).collect();
                let counted: f64 = writers
                    .iter()
                    .map(|it| self.projected_rows(it) - it.counts.written.0 as f64)
                    .sum();
                let believed = self.estimates.rows(&self.situation().halted(input));
                let told = writers.len() == input.drivers().len() && !writers.is_empty();
                let to_come = match told && writers.iter().all(|it| it.is_telling()) {
                    true => counted,
                    false => believed.max(counted),
                };
                let expected =
                    self.estimates.size(exchange.size.rows.0 as f64 + to_come, &filling.columns);
                self.estimates.exchange_mut(filling.exchange).expected = expected;
                self.calibrate_filters(input, counted / believed.max(1.0));
            }
            _ => {}
        }
    }

    /// If `plan` only filters a source, and keeps `excess` times what was believed, the filters must
    /// remember it. The exchange that counted it may be dissolved by the next pivot.
    fn calibrate_filters(&mut self, mut plan: &Plan, mut excess: f64) {
        let mut filters = Vec::new();
        while let Plan::Apply(apply) = plan {
            match apply.operator {
                Operator::Filter(filter) => filters.push(filter),
                Operator::Project(_) => {}
                _ => return,
            }
            plan = &apply.input;
        }
        if excess <= 1.0 || !matches!(plan, Plan::Source(_)) {
            return;
        }
        for filter in filters {
            let believed = self.estimates.kept_share(filter).max(f64::MIN_POSITIVE);
            let kept = (believed * excess).min(1.0);
            excess /= kept / believed;
            self.estimates.kept_shares.insert(filter, kept);
        }
    }

    fn calibrate_scan(&mut self, id: StageId) {
        let stage = &self.stages[id.index()];
        let Some(scan) = stage.scan else { return };
        let passing = stage.forecast.remainder().source
            / (stage.input_rows - stage.committed_input_rows).max(1.0);
        let scan = &mut self.estimates.scans[scan.0];
        if passing > scan.selectivity * scan.runtime_selectivity {
            scan.observe(passing.min(1.0));
        }
    }

    fn calibrate_join(&mut self, join: &Join) {
        let counted = join.probe.driving_stages().into_iter().find_map(|id| {
            let stage = &self.stages[id.index()];
            let step = stage.joins().position(|step| step.id == join.id)?;
            Some((
                fanouts(stage).get(step).copied()??,
                stage.fragment.multiway_of(join.id).is_some(),
            ))
        });
        let Some((fanout, multiway)) = counted else { return };
        let believed = self.estimates.join_rows(join) / self.estimates.rows(&join.probe).max(1.0);
        // Workers that choose their own order steer round a fan-out, and so hide it.
        let is_part = !legality::may_change_strategy(join);
        if believed == 0.0 || (multiway || is_part) && fanout < believed {
            return;
        }
        self.correct(join, fanout / believed);
    }

    /// The parts of a join whose skew was split are estimated as one.
    fn calibrate_split(&mut self, node: &Plan) {
        let branches =
            if let Plan::Union(inputs) = node { &inputs[..] } else { std::slice::from_ref(node) };
        let parts = branches
            .iter()
            .filter(|it| matches!(it, Plan::Join(join) if !legality::may_change_strategy(join)));
        let parts = Plan::union(parts.cloned());
        let whole = match rejoined(&self.situation().halted(&parts)) {
            Plan::Join(whole) if legality::may_change_strategy(&whole) => whole,
            _ => return parts.joins().into_iter().for_each(|part| self.calibrate_join(part)),
        };
        let yields = parts.driving_stages().into_iter().filter_map(|id| {
            let stage = &self.stages[id.index()];
            let step = stage.joins().position(|step| step.id == whole.id)?;
            Some(
                fanouts(stage).get(step).copied()?? * stage.forecast.remainder().joins[step].probed,
            )
        });
        let (projected, believed) = (yields.sum::<f64>(), self.estimates.join_rows(&whole));
        if projected > believed && legality::is_plain(&whole) {
            self.correct(&whole, projected / believed);
        }
    }

    fn correct(&mut self, join: &Join, factor: f64) {
        if self.estimates.effort.is_spent() {
            return;
        }
        let correction = match join.keys.first().filter(|_| join.kind == JoinKind::Inner) {
            Some(key) => {
                let pair = (key.probe.min(key.build), key.probe.max(key.build));
                self.estimates.corrections.entry(pair).or_insert(1.0)
            }
            None => self.estimates.join_corrections.entry(join.id).or_insert(1.0),
        };
        *correction *= factor;
    }
}
