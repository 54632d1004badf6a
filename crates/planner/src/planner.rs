//! One query's planner: events in, commands out.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::sync::Arc;

use pivotwell_protocol::{
    self as protocol, Adaptation, BroadcastId, Bytes, ColumnId, Counts, Error, ExchangeId,
    Finished, JoinId, JoinOrder, JoinStrategy, Layout, PlanVersion, Rows, Settings, Side, Size,
    StageId, Strategy, WorkerId,
};

use crate::adapt::{self, Allowance, Chaos, Gate, Review};
use crate::checkpoint::{ROWS_TO_JUDGE, Surprise, Trigger};
use crate::cost::{Capacity, Costs};
use crate::double_counting::Sums;
use crate::estimates::Estimates;
use crate::legality;
use crate::lookup::PlannedLookup;
use crate::plan::{Columns, Filling, History, Join, Plan};
use crate::query::Query;
use crate::slicing::{Cutter, Portion};
use crate::stage::{Launched, PlannedSlice, Stage};
use crate::translate::Translator;

/// Each report that is followed costs planning and a journal entry, several times a second.
const MOST_SLICES_FOLLOWED: usize = 512;
/// With so many slots, cutting a stage may take long. So may the review of so many joins.
const MANY_SLOTS: usize = 128;
const MANY_JOINS: usize = 6;
/// A recursion that has had more stages would spend more on copies of its planner than on planning.
const MOST_STAGES_COPIED: usize = 256;

/// What the scheduler must do, in this order.
#[derive(Clone, Debug)]
pub enum Command {
    /// Comes before every stage of the version that it begins.
    Record(Adaptation),
    Launch(Stage),
    /// The stage has these further slices, and about `uncut` more can be asked for.
    Extend {
        stage: StageId,
        slices: Vec<PlannedSlice>,
        uncut: usize,
    },
    /// The slice is from now on the first of these `parts`, and the others are further slices.
    Divide {
        stage: StageId,
        slice: usize,
        parts: Vec<PlannedSlice>,
    },
    /// Retire the stage's uncommitted slices. None of them may commit from now on.
    Stop(StageId),
    /// Retire this one slice, which has never committed. A later stage will have its rows.
    SetAside {
        stage: StageId,
        slice: usize,
    },
    /// Nothing has read this exchange, and nothing will.
    Discard(ExchangeId),
    Release(BroadcastId),
    /// All stages are to read their shuffles without relays. Only chaos asks for that.
    Bypass,
    /// Every slice of the result has been committed.
    Finish,
    Fail(Error),
}

#[derive(Clone, Debug)]
pub struct Planner {
    pub(crate) settings: Settings,
    pub(crate) costs: Costs,
    pub(crate) estimates: Estimates,
    /// The shared subplans, and last the result's.
    pub(crate) plans: Vec<Plan>,
    /// The position of the [audit](crate::audit) among them.
    pub(crate) audit: Option<usize>,
    /// The plans of version 1, in case the query has to start over.
    first_plans: Arc<[Plan]>,
    /// Until the start. It is planned with them, which spares the scheduling thread.
    pub(crate) first_lookup: Option<Box<PlannedLookup>>,
    pub(crate) output: Vec<ColumnId>,
    pub(crate) result: ExchangeId,
    pub(crate) version: PlanVersion,
    /// By [`StageId`].
    pub(crate) stages: Vec<Launched>,
    pub(crate) samples: Vec<StageId>,
    /// The stages that only begin a scan, to learn the size of its table.
    pub(crate) first_slices: Vec<StageId>,
    pub(crate) allowance: Allowance,
    /// Where the last launch stopped.
    pub(crate) gates: BTreeMap<JoinId, Gate>,
    /// The review in which it has paused.
    pub(crate) review: Option<Review>,
    pub(crate) is_paused: bool,
    pauses_early: bool,
    /// It has paused before it looked at the files and launched the samples.
    is_starting: bool,
    steps_taken: i64,
    /// The largest divergence that the plan has not been reconsidered for.
    pub(crate) surprise: Option<Surprise>,
    /// The largest that there has been, however small, in case the query has to start over.
    pub(crate) greatest_surprise: Option<Surprise>,
    /// The same since the last review, in case several small ones together call for the next.
    pub(crate) greatest_since_review: Option<Surprise>,
    /// The same before that review, in case its pivots call for another with no count between.
    pub(crate) greatest_reviewed: Option<Surprise>,
    /// Why a review is owed, which the query is saving effort for.
    pub(crate) postponed: Option<Trigger>,
    /// What each join was expected to yield when the order was last considered.
    pub(crate) considered: BTreeMap<JoinId, f64>,
    pub(crate) chaos: Option<Chaos>,
    pub(crate) adaptations: Vec<Adaptation>,
    pub(crate) commands: Vec<Command>,
    /// For each shared subplan that is waited for, whether all that wait for it are held back.
    pub(crate) shared_wanted: Vec<Option<bool>>,
    pub(crate) tables: Vec<(protocol::Join, BroadcastId)>,
    pub(crate) held: BTreeSet<BroadcastId>,
    pub(crate) next_join: JoinId,
    pub(crate) next_broadcast: BroadcastId,
    pub(crate) sums: Sums,
}

impl Planner {
    /// Makes plan version 1, from the catalog alone.
    pub fn new(query: Query, settings: Settings, capacity: Capacity) -> Self {
        let sums = Sums::of(&query, settings.double_counting);
        let mut estimates = Estimates::new(query.columns, query.exprs, query.tables);
        estimates.filing = query.filing;
        estimates.effort.open_account(capacity);
        let mut next_join = JoinId(1);
        let mut translator = Translator {
            estimates: &mut estimates,
            next_join: &mut next_join,
            padded: Columns::new(),
            is_order_seen: false,
        };
        let mut plans: Vec<_> =
            query.shared.into_iter().map(|shared| translator.plan(shared)).collect();
        plans.push(translator.result(query.root));
        let mut planner = Self {
            costs: Costs::new(capacity, &settings),
            chaos: Chaos::new(&settings),
            shared_wanted: vec![None; plans.len() - 1],
            settings,
            estimates,
            plans,
            audit: None,
            first_plans: Arc::default(),
            first_lookup: None,
            output: query.output,
            result: ExchangeId::default(),
            version: PlanVersion(1),
            stages: Vec::new(),
            samples: Vec::new(),
            first_slices: Vec::new(),
            allowance: Allowance::default(),
            gates: BTreeMap::new(),
            review: None,
            is_paused: false,
            pauses_early: false,
            is_starting: false,
            steps_taken: 0,
            surprise: None,
            greatest_surprise: None,
            greatest_since_review: None,
            greatest_reviewed: None,
            postponed: None,
            considered: BTreeMap::new(),
            adaptations: Vec::new(),
            commands: Vec::new(),
            tables: Vec::new(),
            held: BTreeSet::new(),
            next_join,
            next_broadcast: BroadcastId::default(),
            sums,
        };
        if planner.pauses_at_random() {
            planner.estimates.effort.pause_wherever_possible();
        }
        planner.add_audits(query.audits);
        planner.make_first_plan();
        planner.first_lookup = planner.plan_lookup(BTreeMap::new());
        planner
    }

    fn make_first_plan(&mut self) {
        self.estimate_shared();
        if self.settings.join_order == JoinOrder::Auto {
            self.order_joins();
        }
        let needed = self.needed_of_roots();
        let mut plans = take(&mut self.plans);
        for (plan, needed) in plans.iter_mut().zip(needed) {
            self.choose_strategies(plan, &needed);
            if self.fetch_columns_late(plan, &needed) {
                self.choose_strategies(plan, &needed);
            }
        }
        self.plans = plans;
        self.plan_later_rounds();
        self.first_plans = take(&mut self.plans).into();
        self.begin(self.first_plans.to_vec());
        self.considered = self.join_estimates();
    }

    /// Puts each join graph in its cheapest order, from the top down.
    fn order_joins(&mut self) {
        let mut review = Review::new(Trigger::default(), &self.plans, &self.estimates);
        loop {
            let mut heads = self.places().into_iter().filter(|it| review.heads_graph(it.join.id));
            let Some(head) = heads.next() else { break };
            review.pass(head.join.id);
            if let Some(plan) = adapt::cheapest_order(&self.situation(), head.join, head.scope()) {
                *self.node_mut(head.address.clone().path(true)) = plan;
            }
        }
    }

    pub(crate) fn expected_build(&self, join: &Join, needed: &Columns) -> Size {
        self.estimates.plan_size(&join.build, &self.estimates.needed_of(join, Side::Build, needed))
    }

    fn begin(&mut self, mut plans: Vec<Plan>) {
        let result =
            self.new_filling(plans.pop().unwrap_or_default(), Layout::Result, self.output.clone());
        self.result = result.exchange;
        // The result is never given up.
        plans.push(Plan::Filling(Box::new(Filling { whole: None, ..result })));
        self.plans = plans;
    }

    fn choose_strategies(&self, plan: &mut Plan, needed: &Columns) {
        // Whether a join can be done in place depends on the strategies of those below it.
        let below = self.estimates.needed_of_children(plan, needed);
        for (child, needed) in plan.children_mut().into_iter().zip(below) {
            self.choose_strategies(child, &needed);
        }
        if let Plan::Join(join) = plan {
            join.strategy = match self.settings.join_strategy {
                _ if !legality::may_replicate_build(join, &self.estimates) => Strategy::Shuffle,
                JoinStrategy::Shuffle if !join.keys.is_empty() => Strategy::Shuffle,
                JoinStrategy::Shuffle | JoinStrategy::Broadcast => Strategy::Broadcast,
                JoinStrategy::InPlace if legality::may_join_in_place(join, &self.estimates) => {
                    Strategy::InPlace
                }
                JoinStrategy::Auto | JoinStrategy::InPlace => {
                    adapt::cheapest_strategy(&self.estimates, &self.costs, join, needed)
                }
            };
            join.history = History::default();
            join.expected_build = Some(self.expected_build(join, needed));
        }
    }

    /// The columns that are needed of each of the plans.
    pub(crate) fn needed_of_roots(&self) -> Vec<Columns> {
        let shared = self.plans[..self.plans.len() - 1].iter().map(Plan::columns);
        shared.chain([self.output.iter().copied().collect()]).collect()
    }

    pub(crate) fn estimate_shared(&mut self) {
        self.estimates.shared_rows.clear();
        for plan in &self.plans[..self.plans.len() - 1] {
            let rows = self.estimates.rows(plan);
            self.estimates.shared_rows.push(rows);
        }
    }

    pub fn writes_files(&self) -> bool {
        self.estimates.filing.is_some()
    }

    pub fn broadcast_limit(&self) -> Bytes {
        self.costs.broadcast_limit
    }

    pub fn version(&self) -> PlanVersion {
        self.version
    }

    pub(crate) fn begin_event(&mut self) {
        self.estimates.effort.begin_event(self.allowance.work());
    }

    /// Whether a call has run out of fuel. The planner then needs [`Self::go_on`], and takes any other
    /// events until that comes.
    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// From now on it also pauses before any planning that may take long, so that the caller can have
    /// another thread [go on](Self::go_on_to_the_end).
    pub fn pause_early(&mut self) {
        self.pauses_early = true;
    }

    pub fn go_on(&mut self) -> Vec<Command> {
        self.estimates.effort.resume();
        if self.is_paused { self.advance_now() } else { self.answer() }
    }

    /// Only chaos has it pause again.
    pub fn go_on_to_the_end(&mut self) -> Vec<Command> {
        let calls =
            self.chaos.as_ref().map_or(usize::MAX, |it| it.calls_a_pause(self.stages.len()));
        let mut commands = self.go_on();
        for _ in 1..calls {
            if !self.is_paused {
                break;
            }
            commands.extend(self.go_on());
        }
        commands
    }

    fn pauses_at_random(&self) -> bool {
        self.chaos.as_ref().is_some_and(Chaos::pauses)
    }

    fn may_take_long(&self) -> bool {
        let is_review_due = self.surprise.is_some() || self.owes_review();
        self.costs.slots() >= MANY_SLOTS && self.stages.len() <= MOST_STAGES_COPIED
            || is_review_due && self.plans.iter().flat_map(Plan::joins).count() >= MANY_JOINS
            || self.chaos.as_ref().is_some_and(|it| it.pauses_early(self.stages.len()))
    }

    /// The steps that the last call has taken, each of about 100 ns.
    pub fn steps_taken(&self) -> i64 {
        self.steps_taken
    }

    /// Ends a call.
    pub(crate) fn answer(&mut self) -> Vec<Command> {
        self.estimates.effort.end_call();
        self.steps_taken = self.estimates.effort.burnt();
        take(&mut self.commands)
    }

    pub fn start(&mut self) -> Vec<Command> {
        if self.estimates.tables.iter().any(|table| table.files.is_detached()) {
            return vec![Command::Fail(Error::internal("a table's files were never attached"))];
        }
        self.begin_event();
        if let Some(lookup) = self.first_lookup.take() {
            self.launch_lookup(*lookup);
            return self.answer();
        }
        self.is_starting = true;
        self.advance()
    }

    /// The scheduler is running out of a long scan's slices. The answer is one [`Command::Extend`],
    /// which has no slices if bounds have ruled out all the files that one event may test. They are
    /// to be up to `stretch` times as long as usual.
    pub fn cut_more(&mut self, id: StageId, stretch: f32) -> Vec<Command> {
        let stretch = self.chaos.as_ref().and_then(|chaos| chaos.stretch(id)).unwrap_or(stretch);
        self.extend(id, |cutter| {
            cutter.sizing.stretch = stretch.into();
            cutter.cut(usize::MAX)
        });
        take(&mut self.commands)
    }

    fn extend(&mut self, id: StageId, cut: impl FnOnce(&mut Cutter) -> Vec<Portion>) {
        let stage = &mut self.stages[id.index()];
        let (slices, uncut) =
            if stage.running { (stage.extend(cut), stage.uncut_slices()) } else { (Vec::new(), 0) };
        self.commands.push(Command::Extend { stage: id, slices, uncut });
    }

    /// Hands over `slices` that no cutter has made. Under a limit, that still cuts nothing before the
    /// first commit.
    pub(crate) fn extend_by(&mut self, id: StageId, slices: Vec<PlannedSlice>) {
        let stage = &self.stages[id.index()];
        let is_limited = self.estimates.exchange(stage.fragment.sink.exchange).enough.is_some();
        let uncut = if is_limited && stage.commits == 0 { 0 } else { stage.uncut_slices() };
        self.commands.push(Command::Extend { stage: id, slices, uncut });
    }

    /// Cuts more of a stage that has just committed a slice, if the scheduler would not ask for it:
    /// the first commit has left a limit unmet, or the stage has nothing else to run.
    pub(crate) fn keep_cutting(&mut self, id: StageId) {
        let stage = &self.stages[id.index()];
        let sink = self.estimates.exchange(stage.fragment.sink.exchange);
        let is_idle = stage.slices_underway() == stage.set_aside.count();
        let is_due = is_idle || sink.enough.is_some() && stage.commits == 1;
        if stage.cutter.is_some() && is_due {
            self.extend(id, |cutter| cutter.cut_at_least_one(1));
        }
    }

    /// A slice has been committed. Its outputs take the next places in their exchanges' manifests.
    pub fn commit(
        &mut self,
        id: StageId,
        slice: usize,
        holder: WorkerId,
        finished: &Finished,
    ) -> Vec<Command> {
        self.begin_event();
        if self.is_looking_up() {
            self.commit_lookup(id, holder, finished);
            return self.answer();
        }
        if let Err(error) = self.count_repeats(id, &finished.counts) {
            self.commands.push(Command::Fail(error));
            return self.answer();
        }
        let stage = &mut self.stages[id.index()];
        stage.commit(slice, &finished.counts);
        self.allowance.earn(stage.forecast.commit(slice, &finished.counts));
        let (complete, count_varies) = (stage.slices_left == 0, stage.count_varies);
        let is_in_turn = stage.cut == crate::pipeline::Cut::Rows;
        let (mut decisive, leading) =
            (complete, if is_in_turn { stage.sample.written } else { Rows(0) });
        self.record_spills(id, &finished.counts);
        self.record_searches(id, &finished.counts);
        for output in &finished.outputs {
            let exchange = self.estimates.exchange_mut(output.exchange);
            let fitted = exchange.size.bytes <= self.costs.broadcast_limit;
            exchange.add(holder, output, count_varies);
            exchange.leading = exchange.leading.map(|(key, _)| (key, leading));
            decisive |= fitted && exchange.size.bytes > self.costs.broadcast_limit;
            decisive |= exchange.has_enough();
        }
        self.keep_cutting(id);
        if self.settings.adaptive {
            decisive |= self.checkpoint(id) || self.owes_review();
            decisive |= self.watch_pairs(id);
            decisive |= self.watch_fetches(id, slice, &finished.counts);
        }
        decisive |= self.must_leave_place(id);
        if self.chaos.as_ref().is_some_and(|it| it.bypasses(id, self.stages[id.index()].commits)) {
            self.commands.push(Command::Bypass);
        }
        if complete {
            self.halt_all([id]);
        }
        if decisive | self.cause_chaos() { self.advance() } else { self.answer() }
    }

    /// Whether an unrepeatable slice's new outputs may take the `places` of those that were lost unread.
    /// The plan may already rest on how many rows those had: on there being enough, or none.
    pub fn may_replace(&self, places: &[(ExchangeId, usize)], finished: &Finished) -> bool {
        places.iter().zip(&finished.outputs).all(|(&(id, position), output)| {
            let exchange = self.estimates.exchange(id);
            let (before, now) = (exchange.outputs[position].size.rows.0, output.size.rows.0);
            let rows = Rows(exchange.size.rows.0 - before + now);
            let falls_short = exchange.is_cut_short && Some(rows) < exchange.enough;
            !falls_short && (before > 0 || now == 0 || exchange.may_gain_rows)
        })
    }

    /// Whether a `LIMIT` relies on how many rows an exchange has.
    pub fn counts_rows_of(&self, exchange: ExchangeId) -> bool {
        self.estimates.exchange(exchange).enough.is_some()
    }

    /// By how much each of those new outputs is larger than the one whose place it takes.
    pub fn growth(
        &self,
        places: &[(ExchangeId, usize)],
        finished: &Finished,
    ) -> Vec<(ExchangeId, Size)> {
        let all = places.iter().zip(&finished.outputs).map(|(&(id, position), output)| {
            let (before, now) = (self.estimates.exchange(id).outputs[position].size, output.size);
            let rows = Rows(now.rows.0.saturating_sub(before.rows.0));
            (id, Size { rows, bytes: Bytes(now.bytes.0.saturating_sub(before.bytes.0)) })
        });
        let varies = |id| !self.estimates.exchange(id).repeatable;
        all.filter(|&(id, growth)| varies(id) && growth != Size::default()).collect()
    }

    fn is_filling(&self, id: ExchangeId) -> bool {
        let fills = |node: &Plan| matches!(node, Plan::Filling(filling) if filling.exchange == id);
        self.plans.iter().any(|plan| plan.any(&fills))
    }

    /// A slice that had committed has been computed again, and its outputs have taken their `places`.
    pub fn recommit(
        &mut self,
        id: StageId,
        places: &[(ExchangeId, usize)],
        holder: WorkerId,
        finished: &Finished,
    ) -> Vec<Command> {
        self.begin_event();
        self.record_spills(id, &finished.counts);
        for (&(exchange, position), output) in places.iter().zip(&finished.outputs) {
            let exchange = self.estimates.exchange_mut(exchange);
            if !exchange.repeatable {
                exchange.replace(position, holder, output);
            }
        }
        let sink = self.stages[id.index()].fragment.sink.exchange;
        if self.estimates.exchange(sink).has_enough() && self.is_filling(sink) {
            self.advance()
        } else {
            self.answer()
        }
    }

    /// Whether [`Self::progress`] has a use for these counts: those of joins, and those of a slice
    /// that has written far more than it was expected to in all. Of a very wide stage's ordinary
    /// slices, a sample is enough.
    pub fn is_news(&self, id: StageId, slice: usize, counts: &Counts) -> bool {
        let stage = &self.stages[id.index()];
        let exchange = self.estimates.exchange(stage.fragment.sink.exchange);
        let share = stage.portions[slice].rows / stage.input_rows.max(1.0);
        let expected = exchange.expected.rows.0 as f64 * share * self.settings.divergence_threshold;
        let overflows = matches!(exchange.layout, Layout::Hashed(_))
            && counts.written.0 as f64 > expected.max(ROWS_TO_JUDGE);
        let one_in = stage.slices_underway().min(self.costs.slots()).div_ceil(MOST_SLICES_FOLLOWED);
        let is_followed = slice.is_multiple_of(one_in);
        self.settings.adaptive
            && !self.is_looking_up()
            && stage.running
            && !stage.committed[slice]
            && !stage.set_aside.contains(slice)
            && (overflows
                || adapt::explodes(counts)
                || stage.overfetches(slice, counts)
                || is_followed && (stage.overflowed || !counts.joins.is_empty()))
    }

    /// An attempt's join has gone on on disk. Its stage may have been stopped since.
    pub fn spilled(&mut self, id: StageId, join: JoinId, bytes: Bytes) -> Vec<Command> {
        self.begin_event();
        self.record_spill(id, join, bytes);
        self.answer()
    }

    /// An attempt that has not committed, and perhaps never will, has counted this much.
    pub fn progress(&mut self, id: StageId, slice: usize, counts: &Counts) -> Vec<Command> {
        if !self.is_news(id, slice, counts) {
            return Vec::new();
        }
        self.begin_event();
        // The attempt may be halted or lost, and never commit.
        self.record_spills(id, counts);
        self.record_searches(id, counts);
        let stage = &mut self.stages[id.index()];
        self.allowance.earn(stage.forecast.report(slice, counts));
        let straggles = adapt::is_straggler(stage, slice, &self.costs).is_some();
        stage.straggler = straggles.then_some(slice);
        let is_urgent = straggles | self.watch_fetches(id, slice, counts) | self.watch_pairs(id);
        if self.watch_joins(id) | self.extrapolate(id) | is_urgent | self.owes_review() {
            self.advance()
        } else {
            self.answer()
        }
    }

    /// A worker has refused the memory for a running join's broadcast.
    pub fn refused(&mut self, join: JoinId, needed: Bytes, available: Bytes) -> Vec<Command> {
        self.begin_event();
        let reason =
            format!("a worker refused the {needed} that the table needs, with {available} free");
        let is_refused = |it: &Join| {
            it.id == join && it.strategy == Strategy::Broadcast && legality::may_change_strategy(it)
        };
        if let Some(place) = self.places().into_iter().find(|place| is_refused(place.join)) {
            let (pivot, address) =
                (adapt::refuse(&self.situation(), place.join, reason), place.address);
            for part in place.join.build.sealed_parts().unwrap_or_default() {
                self.estimates.exchange_mut(part.exchange).is_refused = true;
            }
            self.apply(&address, pivot);
        }
        self.advance()
    }

    /// All that has been committed is void, and none of it has reached the client. What was learned
    /// from it is kept.
    pub fn start_over(&mut self) -> Vec<Command> {
        self.begin_event();
        self.stages.iter_mut().for_each(|stage| stage.running = false);
        (self.gates, self.review) = Default::default();
        self.estimates.forget_runtime_filters();
        let void = self.estimates.exchanges.iter_mut().filter(|it| it.layout != Layout::Discarded);
        let void: Size =
            void.filter_map(|it| (!replace(&mut it.given_up, true)).then_some(it.size)).sum();
        if self.version > PlanVersion(1) {
            self.record_start_over(void);
        }
        self.allowance.forget_swaps();
        self.begin(self.first_plans.to_vec());
        self.considered = self.join_estimates();
        self.surprise = self.greatest_surprise.clone();
        if let Some(Surprise { trigger, .. }) = &mut self.surprise {
            trigger.reason.insert_str(0, "the query started over, having found that ");
        }
        self.advance()
    }

    pub(crate) fn advance(&mut self) -> Vec<Command> {
        if self.pauses_early && !self.is_opening() && (self.is_paused || self.may_take_long()) {
            self.is_paused = true;
            return self.answer();
        }
        self.advance_now()
    }

    fn advance_now(&mut self) -> Vec<Command> {
        if take(&mut self.is_starting) && self.settings.adaptive {
            if self.settings.file_statistics {
                self.observe_listing();
            }
            // A sample would meet the rows that the reader chose, before the audit has passed.
            if self.settings.sampling && self.audit.is_none() {
                self.launch_samples();
            }
        }
        self.is_paused = false;
        if self.is_opening() {
            return self.answer();
        }
        loop {
            match self.adapt() {
                true => self.launch_ready(),
                false => self.is_paused = true,
            }
            // A chain of broadcasts stops at the gate of each of its joins in turn.
            self.is_paused |= !self.gates.is_empty() && !self.estimates.effort.has_fuel_for(0);
            if self.is_paused {
                return self.answer();
            }
            if self.gates.is_empty() {
                break;
            }
        }
        self.release_broadcasts();
        if !matches!(self.plans.last(), Some(Plan::Filling(_))) {
            self.commands.push(Command::Finish);
        } else if self.running().next().is_none() {
            self.commands
                .push(Command::Fail(Error::internal("the plan has work left, but none can start")));
        }
        self.answer()
    }

    fn release_broadcasts(&mut self) {
        let used: BTreeSet<_> =
            self.running().flat_map(|(_, stage)| stage.fragment.broadcasts()).collect();
        self.commands.extend(self.held.difference(&used).copied().map(Command::Release));
        for (step, id) in &self.tables {
            for part in &step.build.side {
                self.estimates.exchange_mut(part.exchange).is_broadcast = used.contains(id);
            }
        }
        self.tables.retain(|table| used.contains(&table.1));
        self.held = used;
    }

    pub(crate) fn running(&self) -> impl Iterator<Item = (StageId, &Launched)> {
        (0..).map(StageId).zip(&self.stages).filter(|(_, stage)| stage.running)
    }
}
