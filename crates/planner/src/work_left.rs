//! What the whole remaining plan will take.
//!
//! One walk prices every step. The rows are those that the running stages are on course for, and the
//! estimates only carry them on from there. So it knows of an error that is too small for a new plan.
//! A step's price goes to the stage that runs it, or else to the later work. The scheduler measures the
//! running stages against their prices, and corrects the later work by that.

mod cause;
mod prices;
#[cfg(test)]
mod tests;

use std::time::Duration;

use pivotwell_protocol::{Bytes, JoinKind, Layout, Operator, Side, StageId, Step, Strategy};

pub use self::cause::Cause;
use self::cause::Causes;
use crate::checkpoint::ROWS_TO_JUDGE;
use crate::estimates::Estimates;
use crate::forecast::{Flow, JoinFlow};
use crate::plan::{Apply, Columns, Filling, Join, Origin, Plan, Scan, Source};
use crate::planner::Planner;
use crate::stage::Launched;
use crate::{adapt, cost};

/// So many nodes of a plan are looked at, from its top down.
const MOST_NODES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct WorkLeft {
    pub running: Vec<StageWork>,
    /// The price of the stages that have not been launched.
    pub later: Duration,
    /// The part of that which one task must do alone.
    pub serial: Duration,
    /// What all stages have yet to write to exchanges.
    pub scratch: Bytes,
    /// Whether it covers all the work, and rests on more than the catalog's word. A recursion has no
    /// known end.
    pub is_credible: bool,
    pub cause: Option<Cause>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct StageWork {
    pub stage: StageId,
    /// Of all its slices, committed or not.
    pub price: Duration,
    /// The rows that it reads in all.
    pub rows: f64,
    /// The [counted work](crate::counted_work) of its committed slices.
    pub committed: f64,
    /// The same of all its slices. `None` until one has reported.
    pub whole: Option<f64>,
    pub slices_left: usize,
    /// The share of those that a `LIMIT` will need.
    pub wanted: f64,
}

/// The rows that come out of a node.
#[derive(Default)]
struct Stream {
    branches: Vec<Branch>,
    /// What the estimates alone say.
    believed: f64,
}

#[derive(Clone, Copy)]
struct Branch {
    /// The stage that it flows in, or that reads it.
    stage: Option<StageId>,
    rows: f64,
    /// It lies in an exchange, and nobody has paid for reading it.
    is_stored: bool,
    is_serial: bool,
}

struct Walk<'a> {
    planner: &'a Planner,
    estimates: &'a Estimates,
    left: WorkLeft,
    causes: Causes<'a>,
    nodes: usize,
    /// The rows for which the next scan is to fetch columns late, if that is what it does.
    fetching: Option<f64>,
}

impl Planner {
    /// It changes nothing, so it may be asked for at any time.
    pub fn work_left(&self) -> WorkLeft {
        if self.is_looking_up() || self.plans.len() > MOST_NODES {
            return WorkLeft::default();
        }
        let left = WorkLeft { is_credible: !self.is_opening(), ..WorkLeft::default() };
        let (estimates, causes) = (&self.estimates, Causes::default());
        let mut walk = Walk { planner: self, estimates, left, causes, nodes: 0, fetching: None };
        estimates.effort.free_of_charge(|| {
            let roots = self.plans.iter().zip(self.needed_of_roots());
            for (plan, needed) in roots.rev() {
                let mut stream = walk.visit(plan, &needed);
                walk.store(&mut stream, walk.width(plan, &needed));
            }
        });
        WorkLeft { cause: walk.causes.chief(), ..walk.left }
    }
}

impl Stream {
    fn of(stage: Option<StageId>, rows: f64, believed: f64, is_stored: bool) -> Self {
        Self { branches: vec![Branch { stage, rows, is_stored, is_serial: false }], believed }
    }

    fn rows(&self) -> f64 {
        self.branches.iter().map(|it| it.rows).sum()
    }

    /// How many times its estimate it has.
    fn excess(&self) -> f64 {
        self.rows().max(1.0) / self.believed.max(1.0)
    }

    fn scale_to(&mut self, rows: f64) {
        let (before, count) = (self.rows(), self.branches.len() as f64);
        for branch in &mut self.branches {
            branch.rows = if before > 0.0 { rows * branch.rows / before } else { rows / count };
        }
    }

    fn is_launched(&self) -> bool {
        self.branches.iter().any(|it| it.stage.is_some())
    }
}

impl<'a> Walk<'a> {
    fn stage(&self, id: StageId) -> &'a Launched {
        &self.planner.stages[id.index()]
    }

    fn width(&self, plan: &Plan, needed: &Columns) -> f64 {
        self.estimates.width(plan.columns().intersection(needed))
    }

    /// The rows at each point of a running stage, once it has reported any.
    fn course(&self, stage: Option<StageId>) -> Option<Flow> {
        let stage = self.stage(stage?);
        let so_far = stage.forecast.so_far();
        let is_telling = stage.is_telling() || so_far.work() > ROWS_TO_JUDGE * cost::STORED_ROW;
        is_telling.then(|| stage.forecast.whole())
    }

    fn work_of(&mut self, id: StageId) -> &mut StageWork {
        let (stage, running) = (self.stage(id), &mut self.left.running);
        let known = running.iter().position(|it| it.stage == id);
        running.extend(known.is_none().then(|| StageWork {
            stage: id,
            price: Duration::ZERO,
            rows: stage.forecast.rows_in_all(),
            committed: stage.forecast.committed_work(),
            whole: Some(stage.forecast.total_work()).filter(|&it| it > 0.0),
            slices_left: stage.slices_left,
            wanted: 1.0,
        }));
        let last = running.len() - 1;
        &mut running[known.unwrap_or(last)]
    }

    /// Returns the part of the `nanoseconds` that has yet to be spent.
    fn charge_branch(&mut self, branch: Branch, nanoseconds: f64) -> f64 {
        let price = Duration::from_nanos(nanoseconds as u64);
        let Some(stage) = branch.stage else {
            self.left.later += price;
            self.left.serial += if branch.is_serial { price } else { Duration::ZERO };
            return nanoseconds;
        };
        self.work_of(stage).price += price;
        nanoseconds * (1.0 - self.stage(stage).share_done())
    }

    /// Divides a price among the branches, by their rows.
    fn charge(&mut self, stream: &Stream, nanoseconds: f64) -> f64 {
        let all = stream.rows() + stream.branches.len() as f64;
        let each = stream.branches.iter();
        each.map(|&it| self.charge_branch(it, nanoseconds * (it.rows + 1.0) / all)).sum()
    }

    /// Writes to an exchange whatever does not lie in one.
    fn store(&mut self, stream: &mut Stream, width: f64) {
        for branch in stream.branches.iter_mut().filter(|it| !it.is_stored) {
            self.charge_branch(*branch, prices::write(branch.rows, width));
            let unwritten = 1.0 - branch.stage.map_or(0.0, |it| self.stage(it).share_done());
            let bytes = (branch.rows * width * unwritten) as u64;
            self.left.scratch.0 = self.left.scratch.0.saturating_add(bytes);
            *branch = Branch { stage: None, is_stored: true, is_serial: false, ..*branch };
        }
    }

    fn read(&mut self, stream: &mut Stream, width: f64) {
        for branch in stream.branches.iter_mut().filter(|it| it.is_stored) {
            let sent = self.planner.costs.sent(branch.rows, width);
            self.charge_branch(*branch, prices::read(branch.rows, width) + sent);
            branch.is_stored = false;
        }
    }

    fn visit(&mut self, plan: &'a Plan, needed: &Columns) -> Stream {
        self.nodes += 1;
        if self.nodes > MOST_NODES {
            self.left.is_credible = false;
            return Stream::default();
        }
        let stored = |stage, rows| Stream::of(stage, rows, rows, true);
        match plan {
            Plan::Source(Source { origin: Origin::Table(scan), stage, .. }) => {
                self.scan(plan, scan, *stage, needed)
            }
            Plan::Source(source) => stored(source.stage, self.estimates.rows(plan)),
            Plan::Awaited(..) => stored(None, self.estimates.rows(plan)),
            Plan::Apply(apply) => self.apply(plan, apply, needed),
            Plan::Join(join) => self.join(plan, join, needed),
            Plan::Filling(filling) => self.fill(plan, filling),
            Plan::Union(inputs) => inputs.iter().fold(Stream::default(), |mut all, input| {
                let Stream { branches, believed } = self.visit(input, needed);
                all.branches.extend(branches);
                Stream { believed: all.believed + believed, ..all }
            }),
            Plan::Recursive(recursive) => {
                self.left.is_credible = false;
                self.visit(&recursive.round, &recursive.columns.iter().copied().collect());
                stored(None, self.estimates.rows(plan))
            }
        }
    }

    fn scan(
        &mut self,
        plan: &'a Plan,
        scan: &Scan,
        stage: Option<StageId>,
        needed: &Columns,
    ) -> Stream {
        let believed = self.estimates.rows(plan);
        let read = match stage {
            Some(stage) => self.stage(stage).forecast.rows_in_all(),
            None => self.rows_to_read(scan),
        };
        // A fetch of late columns reads only the pages of the rows that it is given.
        let is_fetch = scan.fields.iter().any(|it| self.estimates.is_row_position(it.1));
        let most = self.fetching.take().filter(|_| is_fetch && stage.is_none()).unwrap_or(f64::MAX);
        let read = read.min(most * prices::PAGE_ROWS);
        let rows = self.course(stage).map_or(believed, |it| it.source).min(read.min(most));
        let stream = Stream::of(stage, rows, believed.min(most), false);
        let tested = scan.filters.iter().flat_map(|&it| &self.estimates.expr(it).columns);
        let tested = tested.chain(scan.runtime_filters.iter().map(|it| &it.column));
        let tested: Columns = tested.copied().collect();
        let others = self.width(plan, &(needed - &tested));
        let left =
            self.charge(&stream, prices::scan(read, self.estimates.width(&tested), rows, others));
        self.causes.note(plan, left, read, rows);
        stream
    }

    /// Without the files that its filters rule out, if few are to be tested.
    fn rows_to_read(&self, scan: &Scan) -> f64 {
        const FEW_ROW_GROUPS: u64 = 1024;
        let is_few = scan.rows.files().summary().row_groups <= FEW_ROW_GROUPS;
        match is_few && !scan.filters.is_empty() {
            true => self.estimates.sift(scan).len() as f64,
            false => scan.rows.len() as f64,
        }
    }

    fn apply(&mut self, plan: &'a Plan, apply: &'a Apply, needed: &Columns) -> Stream {
        let below = self.estimates.needed_by(&apply.operator, needed);
        let mut stream = self.visit(&apply.input, &below);
        let width = self.width(&apply.input, &below);
        if let Some(needs) = apply.needs.as_ref().filter(|_| !stream.is_launched()) {
            self.store(&mut stream, width);
            let is_serial = matches!(needs, Layout::Hashed(by) if by.is_empty());
            stream.branches.iter_mut().for_each(|it| it.is_serial = is_serial);
        }
        self.read(&mut stream, width);
        let (taken, believed) = (stream.rows(), self.estimates.rows_after(apply, stream.believed));
        let rows = match apply.operator {
            // Where there are more partial groups than expected, there are more groups.
            Operator::FinalAggregate(_) => (believed * stream.excess()).min(taken),
            _ => self.estimates.rows_after(apply, taken),
        };
        let left = self.charge(&stream, prices::operator(&apply.operator, taken, width, rows));
        self.causes.note(plan, left, taken, rows);
        stream.scale_to(rows);
        Stream { believed, ..stream }
    }

    fn join(&mut self, plan: &'a Plan, join: &'a Join, needed: &Columns) -> Stream {
        let (estimates, costs) = (self.estimates, &self.planner.costs);
        let [of_probe, of_build] =
            [Side::Probe, Side::Build].map(|side| estimates.needed_of(join, side, needed));
        let (probe_width, build_width) =
            (self.width(&join.probe, &of_probe), self.width(&join.build, &of_build));
        self.fetching = estimates.fetched_table(join).map(|_| estimates.rows(&join.build));
        let mut stream = self.visit(&join.probe, &of_probe);
        let (built, excess, building) = if join.strategy == Strategy::InPlace {
            let (read, rows) = (estimates.rows_to_scan(&join.build), estimates.rows(&join.build));
            let rows = rows.min(stream.rows());
            (rows, 1.0, prices::scan(read, 8.0, rows, build_width) + prices::index(rows, 8.0))
        } else {
            let mut build = self.visit(&join.build, &of_build);
            self.store(&mut build, build_width);
            let copies = match join.strategy {
                Strategy::Broadcast => f64::from(costs.capacity.workers)
                    .min(costs.widest(cost::scan(stream.rows(), probe_width)) as f64),
                _ => 1.0,
            };
            let rows = build.rows();
            let one = prices::read(rows, build_width) + prices::index(rows, build_width);
            (rows, build.excess(), copies * one)
        };
        let believed = estimates.join_rows(join);
        let excess = if join.kind == JoinKind::Inner { excess } else { 1.0 };
        let fanout = believed * excess / stream.believed.max(1.0);
        if join.strategy == Strategy::Shuffle && !stream.is_launched() {
            let is_filtered = fanout < cost::MOST_PASSING
                && !join.history.filtered
                && self.planner.settings.adaptive
                && adapt::may_yet_filter(estimates, costs, join);
            self.store(&mut stream, probe_width * if is_filtered { fanout } else { 1.0 });
        }
        self.read(&mut stream, probe_width);

        let is_searched = join.residual.iter().any(|&it| estimates.expr(it).is_searchable);
        let kept: f64 = join.residual.iter().map(|&it| estimates.expr(it).selectivity).product();
        let tests_all = join.kind.yields_pairs() && !is_searched && kept > 0.0;
        let (probed, mut made, mut flowing) = (stream.rows(), 0.0, stream.branches.clone());
        for branch in &mut flowing {
            let counted = self.course(branch.stage).zip(branch.stage).and_then(|(course, id)| {
                let step = self.stage(id).joins().position(|step| step.id == join.id)?;
                course.joins.get(step).copied().filter(|it| it.probed > 0.0)
            });
            let counted = counted.map(|it| self.allow_for_held_rows(*branch, it));
            branch.rows = counted.map_or(branch.rows * fanout, |it| it.yielded);
            made += counted.map_or(branch.rows / if tests_all { kept } else { 1.0 }, |it| it.made);
        }
        let rows: f64 = flowing.iter().map(|it| it.rows).sum();
        let matching =
            prices::probe(probed, estimates.width(&join.key_columns(Side::Probe)), built)
                + prices::pairs(made, !join.residual.is_empty());
        let gathering = prices::gather(rows, self.width(plan, needed));
        let left = self.charge(&stream, building + matching + gathering);
        self.causes.note(plan, left, probed.max(built), made);
        Stream { branches: flowing, believed }
    }

    /// An aggregate before a join reads a whole slice before the join has had any of it. So a slice whose join
    /// explodes seems nearly done, and the estimate of the join's input is the better guide.
    fn allow_for_held_rows(&mut self, branch: Branch, counted: JoinFlow) -> JoinFlow {
        const EXPLOSION: f64 = 1000.0;
        let holds_rows = |id: &StageId| {
            let steps = self.stage(*id).fragment.steps.iter();
            let mut before = steps.take_while(|it| !matches!(it, Step::Join(_)));
            before.any(|it| matches!(it, Step::Apply(Operator::PartialAggregate(_))))
        };
        let explodes = counted.made > EXPLOSION * counted.probed.min(branch.rows);
        let Some(stage) = branch.stage.filter(|it| explodes && holds_rows(it)) else {
            return counted;
        };
        let times = (branch.rows / counted.probed).max(1.0);
        self.work_of(stage).whole.iter_mut().for_each(|whole| *whole *= times);
        JoinFlow {
            probed: branch.rows,
            yielded: counted.yielded * times,
            made: counted.made * times,
        }
    }

    fn fill(&mut self, plan: &'a Plan, filling: &'a Filling) -> Stream {
        let (exchange, width) =
            (self.estimates.exchange(filling.exchange), self.estimates.width(&filling.columns));
        let needed = &filling.columns.iter().copied().collect();
        let mut stream =
            filling.input.as_ref().map(|it| self.visit(it, needed)).unwrap_or_default();
        self.read(&mut stream, width);
        let mut to_come = 0.0;
        for branch in &mut stream.branches {
            let stage = branch.stage.map(|it| self.stage(it));
            // Partial groups are written only as a slice ends.
            if let Some(stage) = stage.filter(|it| it.commits > 0) {
                let counted = self.planner.projected_rows(stage);
                let is_telling = self.course(branch.stage).is_some();
                branch.rows = if is_telling { counted } else { counted.max(branch.rows) };
            }
            to_come += (branch.rows - stage.map_or(0.0, |it| it.counts.written.0 as f64)).max(0.0);
        }
        let written = exchange.size.rows.0 as f64;
        let lacking = exchange.enough.map_or(to_come, |it| (it.0 as f64 - written).max(0.0));
        if lacking < to_come {
            for stage in stream.branches.iter().filter_map(|it| it.stage) {
                self.work_of(stage).wanted = lacking / to_come;
            }
        }
        let scratch = self.left.scratch;
        self.store(&mut stream, width);
        if exchange.layout == Layout::Result || lacking < to_come {
            self.left.scratch = scratch;
        }
        Stream::of(None, written + lacking.min(to_come), self.estimates.rows(plan), true)
    }
}
