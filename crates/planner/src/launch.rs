//! Decides what runs next: walks the plan from the top, and launches each pipeline whose inputs
//! are sealed.
//!
//! A join's build side runs first, and all but the cheap work on its probe side is held back until
//! that has sealed. Only then is it known whether the probe side need be shuffled at all, and which
//! of its rows can be dropped at the scan.
//!
//! Launching decides nothing about a join. Where one is about to pass a point of no return, it
//! stops at a [`Gate`], and goes on once the rules have been asked.

mod demand;
mod grouping_sets;
mod in_place;
mod multiway;
mod ranges;
mod step;

use std::mem::take;
use std::sync::Arc;

use pivotwell_protocol::{
    self as protocol, Blocks, ColumnId, Counts, Layout, Operator, Rows, Side, Sink, StageId,
    Strategy,
};

use self::demand::{CHEAP_WORK, Demand, awaits_filter};
use crate::adapt::{self, Gate};
use crate::estimates::Estimates;
use crate::forecast::{Flow, Forecast};
use crate::in_place::{BuildTables, Fetches, TableRead};
use crate::later_rounds::awaits_later_rounds;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::{Awaited, Columns, Filling, Join, Origin, Plan, Role, Source};
use crate::planner::{Command, Planner};
use crate::slicing::{Cutter, Portion, Slicer, room_for_slices};
use crate::stage::{Launched, Stage, StageScan};
use crate::translate::follows_series;
use crate::{legality, nearest};

/// The rows of a busy node lie together and make most of a cycle's work, so more are cut fine.
const FEW_EDGES: f64 = 50_000.0;
/// The [`Effort`](crate::effort::Effort) of cutting a slice and entering it in the ledger.
const STEPS_OF_A_SLICE: usize = 10;

/// How a subtree must be stored.
#[derive(Clone, Copy)]
struct Storage<'a> {
    layout: &'a Layout,
    /// Parts that are already stored in another layout will not do.
    strict: bool,
    /// The operator that alone will read it. A side of a join, a shared subplan and a round of a
    /// recursion can each come to have several readers.
    reader: Option<&'a Operator>,
    /// A row that has NULL in any of these need not be stored.
    required: &'a [ColumnId],
}

impl<'a> Storage<'a> {
    fn new(layout: &'a Layout) -> Self {
        Self { layout, strict: false, reader: None, required: &[] }
    }
}

impl Planner {
    pub(crate) fn launch_ready(&mut self) {
        let mut plans = take(&mut self.plans);
        self.shared_wanted.fill(None);
        if let Some((result, shared)) = plans.split_last_mut() {
            match self.open_audit(shared) {
                Some(index) => self.shared_wanted[index] = Some(false),
                None => drop(self.prepare(result, Demand::of(&Columns::new()))),
            }
            for (index, plan) in shared.iter_mut().enumerate().rev() {
                if let Some(held_back) = self.shared_wanted[index] {
                    let needed = &plan.columns();
                    let layout = &Layout::Hashed(Vec::new());
                    let storage = Storage::new(layout);
                    self.store(plan, storage, Demand { held_back, ..Demand::of(needed) });
                }
            }
        }
        self.plans = plans;
    }

    /// Launches what `plan` waits for, and returns the pipelines through it that could start now.
    fn prepare(&mut self, plan: &mut Plan, demand: Demand<'_>) -> Vec<Pipeline> {
        self.reduce_hot_groups(plan, demand.needed);
        self.divide_window(plan, demand.needed);
        match plan {
            Plan::Source(source) if source.stage.is_none() => {
                if awaits_filter(source, demand.awaited)
                    || demand.decisive && self.awaits_trial(source, demand.held_back)
                {
                    return Vec::new();
                }
                return vec![Pipeline::new(source, demand.needed, &self.estimates)];
            }
            Plan::Union(inputs) => {
                let mut pipelines = Vec::new();
                for (branch, input) in inputs.iter_mut().enumerate() {
                    for mut pipeline in self.prepare(input, demand) {
                        pipeline.path.push(branch);
                        pipelines.push(pipeline);
                    }
                }
                return pipelines;
            }
            Plan::Apply(apply) => {
                let passed = |&column| legality::filter_column_below(&apply.operator, column);
                let below = Demand {
                    awaited: &demand.awaited.iter().filter_map(passed).collect(),
                    needed: &self.estimates.needed_by(&apply.operator, demand.needed),
                    decisive: demand.decisive && apply.needs.is_none(),
                    ..demand
                };
                let mut pipelines = self.prepare(&mut apply.input, below);
                self.arrange_grouping_sets(apply, &pipelines);
                let is_whole = !awaits_later_rounds(apply, &self.estimates);
                if let Some(layout) = &apply.needs
                    && pipelines.first_mut().is_some_and(|it| !(is_whole && it.try_gather(layout)))
                {
                    let layout = &layout.clone();
                    if is_whole
                        && !demand.held_back
                        && let Some(split) =
                            self.finish_own_keys(apply, &pipelines[0], below.needed)
                    {
                        *plan = split;
                        return self.prepare(plan, demand);
                    }
                    let storage = Storage {
                        strict: true,
                        reader: Some(&apply.operator),
                        ..Storage::new(layout)
                    };
                    self.store(&mut apply.input, storage, below);
                    pipelines.clear();
                }
                pipelines.iter_mut().for_each(|pipeline| {
                    pipeline.apply(&apply.operator, demand.needed, &self.estimates)
                });
                return pipelines;
            }
            Plan::Join(join) if join.strategy == Strategy::InPlace => {
                return self.prepare_in_place(plan, demand);
            }
            Plan::Join(join) if join.role == Role::Ranged => {
                return self.prepare_in_ranges(join, demand);
            }
            Plan::Join(_) => return self.prepare_join(plan, demand),
            Plan::Filling(filling) => self.fill(filling, demand.held_back),
            Plan::Recursive(recursive) => {
                let needed = &recursive.columns.iter().copied().collect();
                let layout = &Layout::Hashed(recursive.columns.clone());
                self.store(&mut recursive.round, Storage::new(layout), Demand { needed, ..demand });
            }
            Plan::Awaited(Awaited::Shared(index), _) => {
                *self.shared_wanted[*index].get_or_insert(true) &= demand.held_back
            }
            Plan::Source(_) | Plan::Awaited(..) => {}
        }
        Vec::new()
    }

    fn prepare_join(&mut self, plan: &mut Plan, demand: Demand<'_>) -> Vec<Pipeline> {
        let Plan::Join(join) = plan else { return Vec::new() };
        let undecided = !join.history.weighed && join.build.sealed_parts().is_some();
        let built = self.prepare_build(join, demand);
        let needed = &self.estimates.needed_of(join, Side::Probe, demand.needed);
        let may_spare_work = !join.history.build_ruled_out
            || adapt::may_yet_filter(&self.estimates, &self.costs, join);
        let holds = !built && may_spare_work && self.holds_back(join.id);
        let filtering =
            join.keys.iter().filter(|key| holds && legality::may_filter_probe(join, key));
        let below = Demand {
            needed,
            awaited: &filtering.map(|key| key.probe).chain(demand.awaited.clone()).collect(),
            keys: &demand.and_keys(join, Side::Probe),
            held_back: demand.held_back || holds,
            decisive: demand.decisive || undecided || join.strategy == Strategy::Shuffle,
        };
        let mut pipelines = self.prepare(&mut join.probe, below);
        if undecided {
            if !pipelines.is_empty() && !below.held_back {
                self.gates.insert(join.id, Gate::Strategy);
            }
            return Vec::new();
        }
        let keys = join.key_columns(Side::Probe);
        if join.strategy == Strategy::Shuffle
            && pipelines.first_mut().is_some_and(|pipeline| !pipeline.try_align(&keys))
        {
            if built || !below.held_back {
                let required = &self.required_keys(join, Side::Probe);
                self.store_side(
                    &mut join.probe,
                    Storage { strict: true, required, ..Storage::new(&Layout::Hashed(keys)) },
                    if built { Demand { keys: demand.keys, ..below } } else { below },
                );
            }
            return Vec::new();
        }
        if !built || pipelines.is_empty() {
            return Vec::new();
        }
        if !demand.held_back && self.is_uncleared_shuffle(join) {
            self.gates.insert(join.id, Gate::Start);
            return Vec::new();
        }
        if legality::needs_marks(join) {
            if demand.held_back {
                return Vec::new();
            }
            *plan = self.with_marks(join, demand.needed);
            return self.prepare(plan, demand);
        }
        let fanout = self.estimates.join_rows(join) / self.estimates.rows(&join.probe).max(1.0);
        for pipeline in &mut pipelines {
            if join.role == Role::Hot {
                pipeline.cut = Cut::HotBuckets;
            }
            if join.intersects && pipeline.input_rows > FEW_EDGES {
                pipeline.source.fan_out.get_or_insert(0.0);
            }
            let step = self.join_step(join, &pipeline.columns, demand.needed);
            pipeline.join(step, fanout, &self.estimates);
        }
        pipelines
    }

    fn is_uncleared_shuffle(&self, join: &Join) -> bool {
        self.settings.adaptive
            && join.strategy == Strategy::Shuffle
            && !join.history.cleared
            && legality::may_change_strategy(join)
            && join.probe.sealed_parts().is_some()
            && join.probe.driving_stages().is_empty()
    }

    /// Whether the build side is sealed as the join's strategy needs it.
    fn prepare_build(&mut self, join: &mut Join, demand: Demand<'_>) -> bool {
        let sealed = join.build.sealed_parts().unwrap_or_default();
        if let Some(Layout::Hashed(by)) = self.estimates.parts_layout(&sealed) {
            join.order_keys(by);
        }
        let layout = &Layout::Hashed(join.key_columns(Side::Build));
        let decided = join.history.weighed || !legality::may_change_strategy(join);
        let strict = join.strategy == Strategy::Shuffle && decided;
        let required = &self.required_keys(join, Side::Build);
        let storage = Storage { strict, required, ..Storage::new(layout) };
        let needed = &self.estimates.needed_of(join, Side::Build, demand.needed);
        let keys = &demand.and_keys(join, Side::Build);
        self.store_side(&mut join.build, storage, Demand { needed, keys, decisive: true, ..demand })
    }

    /// The keys without which a row of `side` leaves no trace. The reference run stores such rows too.
    fn required_keys(&self, join: &Join, side: Side) -> Vec<ColumnId> {
        let keys = join.keys.iter().zip(join.key_columns(side));
        let drops = |key| self.settings.adaptive && legality::drops_unmatched(join, side, key);
        keys.filter(|(key, _)| drops(key)).map(|(_, column)| column).collect()
    }

    /// As [`Self::store`], for a side of a join. If the side only reads a table, that is noted, since
    /// the join may yet be done in place.
    fn store_side(&mut self, side: &mut Plan, storage: Storage<'_>, demand: Demand<'_>) -> bool {
        let table_read = TableRead::of(side, &self.estimates).map(|_| side.clone());
        let is_stored = self.store(side, storage, demand);
        if let (Some(table_read), Plan::Filling(filling)) = (table_read, side) {
            self.estimates
                .in_place
                .table_reads
                .insert(filling.exchange, (table_read.into(), false));
        }
        is_stored
    }

    /// Whether `plan` is sealed as `storage` asks. If not, starts to write those parts that are not.
    fn store(&mut self, plan: &mut Plan, storage: Storage<'_>, demand: Demand<'_>) -> bool {
        let stored = |planner: &Self, branch: &Plan| {
            let fits = |part: &Blocks| {
                !storage.strict
                    || planner.estimates.exchange(part.exchange).layout == *storage.layout
            };
            branch.sealed_parts().is_some_and(|parts| parts.iter().all(fits))
        };
        let branches = match take(plan) {
            Plan::Union(branches) => branches,
            plan => vec![plan],
        };
        let (mut kept, mut ready, mut work) = (Vec::new(), Vec::new(), 0.0);
        let mut complete = true;
        for mut branch in branches {
            let is_stored = stored(self, &branch);
            let pipelines = if is_stored { Vec::new() } else { self.prepare(&mut branch, demand) };
            work +=
                pipelines.iter().map(|pipeline| pipeline.input_rows * pipeline.work).sum::<f64>();
            complete &= is_stored;
            if pipelines.is_empty() { kept.push(branch) } else { ready.push(branch) }
        }
        if demand.held_back && work > CHEAP_WORK {
            kept.append(&mut ready);
        }
        if !ready.is_empty() {
            let input = Plan::union(ready);
            let columns: Vec<_> = input.columns().intersection(demand.needed).copied().collect();
            let first_of_series = match storage.reader {
                Some(Operator::Sort { keys, fetch })
                    if let &[key] = &keys[..]
                        && follows_series(&input, key, &self.estimates) =>
                {
                    fetch.map(|it| (key, Rows(it)))
                }
                _ => None,
            };
            let mut filling = self.new_filling(input, storage.layout.clone(), columns);
            let (enough, by_round) = storage
                .reader
                .map(|reader| enough_for(reader, &self.estimates))
                .unwrap_or_default();
            let exchange = self.estimates.exchange_mut(filling.exchange);
            (exchange.enough, exchange.by_round) =
                (enough.or(first_of_series.map(|it| it.1)), by_round);
            exchange.leading = first_of_series.map(|(key, _)| (key, Rows(0)));
            exchange.has_one_reader = storage.reader.is_some();
            exchange.required = storage.required.to_vec();
            filling.sketched = demand.keys.clone();
            self.fill(&mut filling, false);
            kept.push(Plan::Filling(Box::new(filling)));
        }
        *plan = Plan::union(kept);
        complete
    }

    pub(crate) fn new_filling(
        &mut self,
        input: Plan,
        layout: Layout,
        columns: Vec<ColumnId>,
    ) -> Filling {
        let expected = self.estimates.size(self.estimates.rows(&input), &columns);
        let exchange = self.estimates.add_exchange(layout, expected);
        self.estimates.exchange_mut(exchange).scans = self.estimates.scans_of(&input);
        let may_give_up = !input.joins().is_empty() && legality::may_begin_again(&input);
        let whole = may_give_up.then(|| Arc::new(input.clone()));
        Filling { exchange, input: Some(input), whole, columns, sketched: Columns::new() }
    }

    pub(crate) fn fill(&mut self, filling: &mut Filling, held_back: bool) {
        let Some(input) = &mut filling.input else { return };
        let needed = &filling.columns.iter().copied().collect();
        let layout = self.estimates.exchange(filling.exchange).layout.clone();
        let keys = filling.columns.iter().filter(|column| filling.sketched.contains(column));
        let sketch =
            keys.copied().filter(|_| self.settings.adaptive && matches!(layout, Layout::Hashed(_)));
        let sink = Sink {
            exchange: filling.exchange,
            columns: filling.columns.clone(),
            sketch: sketch.collect(),
            required: self.estimates.exchange(filling.exchange).required.clone(),
            layout,
        };
        let demand = Demand { keys: &filling.sketched, ..Demand::of(needed) };
        let mut pipelines = self.prepare(input, demand);
        // A page goes out as it commits, which is too soon for its marks to have a second copy.
        let streams = sink.layout == Layout::Result && !self.writes_files();
        // Marks are read in another branch of a union. Without one, the rows may be in an order to keep.
        let is_at_risk = |pipeline: &Pipeline| pipeline.marks_vary && !pipeline.path.is_empty();
        if streams && pipelines.iter().any(is_at_risk) {
            let layout = &Layout::Hashed(Vec::new());
            self.store(input, Storage::new(layout), demand);
            pipelines = self.prepare(input, demand);
        }
        for mut pipeline in pipelines {
            if held_back && pipeline.input_rows * pipeline.work > CHEAP_WORK {
                continue;
            }
            // The first stage of a call is launched whatever the fuel, so that each call gets further.
            let has_launched = || self.commands.iter().any(|it| matches!(it, Command::Launch(_)));
            if !self.estimates.effort.has_fuel_for(0) && has_launched() {
                self.is_paused = true;
                continue;
            }
            match self.estimates.exchange(sink.exchange).leading {
                // A pivot may have put another table first.
                Some((key, _)) if follows_series(input, key, &self.estimates) => {
                    pipeline.take_items_in_turn()
                }
                _ if streams => pipeline.keep_order(&self.estimates),
                _ => {}
            }
            let mut fragment = pipeline.fragment(sink.clone());
            if self.costs.adaptive {
                fragment.multiways = multiway::runs(&fragment.steps, &self.estimates);
            }
            let at_least = match &mut self.chaos {
                Some(chaos) => chaos.slices(),
                None => adapt::fewest_slices(&pipeline.source, &self.costs),
            };
            let next = StageId(self.stages.len() as u32);
            let (mut portions, cutter) = Slicer {
                estimates: &self.estimates,
                costs: &self.costs,
                pipeline: &pipeline,
                fragment: &fragment,
                at_least,
                at_most: room_for_slices(&self.stages, &self.costs),
                forced_limits: self.chaos.as_ref().and_then(|chaos| chaos.cut_limits(next)),
            }
            .cut();
            // The files of a write keep the order of its slices.
            if !self.writes_files() {
                pipeline.put_scattered_slices_last(&mut portions);
            }
            let stage = self.launch(&pipeline, fragment, portions, cutter);
            if let Some(source) = source_at(input, &mut pipeline.path) {
                source.stage = Some(stage);
            }
        }
    }

    pub(crate) fn launch(
        &mut self,
        pipeline: &Pipeline,
        fragment: protocol::Fragment,
        portions: Vec<Portion>,
        cutter: Option<Cutter>,
    ) -> StageId {
        if let Err(error) = legality::check(&fragment, pipeline.cut, &self.estimates) {
            self.commands.push(Command::Fail(error));
        }
        let (id, fragment) = (StageId(self.stages.len() as u32), Arc::new(fragment));
        let scan = match &pipeline.source.origin {
            Origin::Table(scan) => Some(scan),
            Origin::Sealed { .. } => None,
        };

        self.held.extend(fragment.broadcasts());
        let uncut = cutter.as_ref().map_or(0, Cutter::slices_left);
        // The first commit may satisfy a limit, so no more is cut before it.
        let is_limited = self.estimates.exchange(fragment.sink.exchange).enough.is_some();
        let is_ordered = pipeline.is_ordered() && fragment.sink.layout == Layout::Result;
        let mut stage = Stage {
            id,
            version: self.version,
            fragment: fragment.clone(),
            slices: portions.iter().map(Portion::planned).collect(),
            scan: scan.map(|scan| StageScan {
                table: scan.rows.table().clone(),
                is_far: scan.rows.are_far(),
                uncut: if is_limited { 0 } else { uncut },
                stripes: portions.iter().filter_map(|portion| portion.stripe).collect(),
                later_parts: Vec::new(),
            }),
            build_tables: BuildTables(pipeline.build_tables.as_slice().into()),
            usual: pipeline.usual_time(&portions, &self.estimates),
            ordered: is_ordered || pipeline.cut == Cut::Rows,
            repeatable: pipeline.repeatable,
            steady_marks: fragment.sink.layout == Layout::Result
                && pipeline.writes_marks()
                && !pipeline.marks_vary,
            owns_source: matches!(&pipeline.source.origin, Origin::Sealed { parts, .. }
                if parts.iter().all(|part| self.estimates.exchange(part.exchange).has_one_reader)),
            is_relay: false,
            routing: Default::default(),
        };
        let written = self.estimates.exchange_mut(fragment.sink.exchange);
        written.repeatable &= stage.repeatable;
        written.is_partial |= pipeline.is_partial;
        let may_gain_rows = !stage.repeatable && pipeline.writes_marks();
        written.may_gain_rows |= may_gain_rows && written.layout != Layout::Result;
        // What a lone slice alone reads has no second copy, and so may be made anew with it.
        let count_varies = pipeline.count_varies
            || stage.owns_source && !pipeline.writes_marks() && pipeline.reads_unrepeatable;
        let rows: Vec<_> = stage.slices.iter().map(|slice| slice.rows).collect();
        let written = pipeline.input_rows * pipeline.flow;
        let uncut_rows = cutter.as_ref().map_or(0.0, Cutter::rows_to_read);
        let read = rows.iter().sum::<f64>() + uncut_rows;
        let expected = Flow::estimated(read, pipeline.source_rows, &pipeline.fanouts, written);
        let mut forecast = Forecast::new(rows);
        forecast.extend([], uncut_rows);
        forecast.joins_all_rows = fragment.joins_all_rows();
        nearest::give_build_ranges(&mut stage, pipeline, &self.estimates);
        if fragment.lookup().is_none() && !self.narrow_percentiles(&mut stage, pipeline) {
            self.relay_window_edges(&mut stage, &pipeline.source);
            self.relay_sorted(&mut stage, pipeline);
            self.relay_inputs(&mut stage, pipeline);
        }
        for marks in fragment.side_sinks() {
            let marks = self.estimates.exchange_mut(marks.exchange);
            marks.repeatable &= !pipeline.marks_vary;
            marks.may_gain_rows |= pipeline.marks_vary;
        }
        self.hand_over(stage);
        let build_tables = pipeline.build_tables.iter().cloned();
        self.stages.push(Launched {
            fetches: build_tables.map(|table| Fetches::new(table, pipeline.table_rows())).collect(),
            set_aside: Default::default(),
            version: self.version,
            fragment,
            cut: pipeline.cut,
            is_ordered,
            count_varies,
            committed: vec![false; portions.len()],
            commits: 0,
            slices_left: portions.len() + uncut,
            input_rows: match cutter {
                Some(_) => pipeline.input_rows,
                None => portions.iter().map(|portion| portion.rows).sum(),
            },
            cutter: cutter.map(Box::new),
            portions,
            committed_input_rows: 0.0,
            counts: Counts::default(),
            sample: Default::default(),
            forecast,
            expected_work: expected.work(),
            straggler: None,
            overflowed: false,
            pairs_weighed: 0.0,
            scan: scan.map(|scan| scan.id),
            estimated_source_rows: pipeline.source_rows,
            planned_rows: written,
            planned_fanouts: pipeline.fanouts.clone(),
            fanouts: pipeline.fanouts.clone(),
            running: true,
        });
        id
    }

    pub(crate) fn hand_over(&mut self, stage: Stage) {
        if let Err(error) = legality::check_slices(&stage, &self.estimates) {
            self.commands.push(Command::Fail(error));
        }
        let pieces: usize = stage.slices.iter().map(|it| it.slice.pieces.len()).sum();
        self.estimates.effort.burn(STEPS_OF_A_SLICE * stage.slices.len() + pieces);
        self.commands.push(Command::Launch(stage));
    }
}

/// How many rows `operator` needs, and the number of a recursion's round if it takes the first by that.
fn enough_for(operator: &Operator, estimates: &Estimates) -> (Option<Rows>, Option<ColumnId>) {
    match operator {
        Operator::Limit { skip, fetch } => (fetch.map(|it| Rows(it.saturating_add(*skip))), None),
        Operator::Sort { keys, fetch }
            if let Some(key) = keys.first()
                && estimates.round_numbers.contains(&key.column) =>
        {
            (fetch.map(Rows), Some(key.column))
        }
        _ => (None, None),
    }
}

fn source_at<'a>(plan: &'a mut Plan, path: &mut Vec<usize>) -> Option<&'a mut Source> {
    match plan {
        Plan::Source(source) => Some(source),
        Plan::Apply(apply) => source_at(&mut apply.input, path),
        Plan::Join(join) => source_at(&mut join.probe, path),
        Plan::Union(inputs) => source_at(inputs.get_mut(path.pop()?)?, path),
        Plan::Filling(_) | Plan::Awaited(..) | Plan::Recursive(_) => None,
    }
}
