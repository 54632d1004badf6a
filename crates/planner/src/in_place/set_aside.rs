//! Sets aside a slice whose keys are scattered, so that the rest of its stage stays in place.
//!
//! Such a slice is retired alone. It never commits, so a halt leaves its rows in the plan like those of
//! any other uncommitted slice. The pivot comes when nothing else is left of the stage, or when going on
//! would mostly set more slices aside. See journal/scattered-slices.md.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{JoinId, StageId};
use pivotwell_snapshot::Positions;

use crate::checkpoint::Trigger;
use crate::plan::ScanId;
use crate::planner::{Command, Planner};
use crate::slicing::Portion;
use crate::stage::Launched;

/// The join goes on in place at least until this share of its stage's rows has been set aside.
const LEAST_SHARE: f64 = 0.05;

/// The slices of one stage that have been set aside.
#[derive(Clone, Debug, Default)]
pub struct SetAside {
    slices: BTreeSet<usize>,
    rows: f64,
    /// The slices that hold the ordered rows of one that was set aside. They are not divided again.
    salvaged: BTreeSet<usize>,
    /// The build scans that the slices could not be joined to, and how that was first found.
    triggers: BTreeMap<ScanId, Trigger>,
}

impl SetAside {
    pub fn count(&self) -> usize {
        self.slices.len()
    }

    pub fn contains(&self, slice: usize) -> bool {
        self.slices.contains(&slice)
    }

    /// Slices start in an order that makes each prefix a fair sample. So if most of a prefix is
    /// scattered, the slices to come will be too.
    fn is_the_rule(&self, input_rows: f64) -> bool {
        let tried = self.slices.last().map_or(0, |last| last + 1);
        self.rows >= LEAST_SHARE * input_rows && 2 * self.count() > tried
    }
}

impl Launched {
    /// Takes the sections whose keys are in order out of `slice`, if it also has others.
    fn salvage(&mut self, slice: usize, wide: Positions) -> Option<Portion> {
        let portion = &mut self.portions[slice];
        let ordered = portion.read.without(&wide);
        if wide.is_empty() || ordered.is_empty() || self.set_aside.salvaged.contains(&slice) {
            return None;
        }
        (portion.read, portion.rows) = (wide, portion.rows - ordered.len() as f64);
        self.set_aside.salvaged.insert(self.portions.len());
        Some(Portion::of_positions(ordered))
    }
}

impl Planner {
    /// A task has failed with [`Failure::Scattered`](pivotwell_protocol::Failure::Scattered).
    pub fn scattered(&mut self, id: StageId, slice: usize, join: JoinId) -> Vec<Command> {
        self.begin_event();
        let stage = &self.stages[id.index()];
        let Some(at) = stage.fetches.iter().position(|it| it.table.join == join) else {
            return self.answer();
        };
        let scan = &stage.fetches[at].table.scan;
        let name = &self.estimates.tables[scan.table.index()].name;
        let reason =
            format!("the keys of one slice lie in more files of {name} than its task was told of");
        let columns = scan.fields.iter().map(|field| &field.1);
        let observed = self.estimates.size(scan.rows.len() as f64, columns);
        self.set_aside(id, slice, at, Trigger { reason, estimated: None, observed });
        if self.must_leave_place(id) { self.advance() } else { self.answer() }
    }

    /// Retires `slice`, which cannot be joined to the build table `at` this place among its stage's.
    pub(super) fn set_aside(&mut self, id: StageId, slice: usize, at: usize, trigger: Trigger) {
        let stage = &mut self.stages[id.index()];
        if !stage.running || stage.committed[slice] || !stage.set_aside.slices.insert(slice) {
            return;
        }
        self.commands.push(Command::SetAside { stage: id, slice });
        stage.set_aside.triggers.entry(stage.fetches[at].table.scan.id).or_insert(trigger);
        let table = stage.scan.map(|scan| self.estimates.scans[scan.0].table);
        let files = table.map(|table| self.estimates.tables[table.index()].files.files());
        let first = &stage.fetches[0].table;
        let wide = files.map(|files| first.wide_sections(files, &stage.portions[slice].read));
        if let Some(ordered) = stage.salvage(slice, wide.unwrap_or_default()) {
            let slices = stage.add(vec![ordered]);
            self.extend_by(id, slices);
        }
        let stage = &mut self.stages[id.index()];
        stage.set_aside.rows += stage.portions[slice].rows;
        stage.leave_out_of_sample(slice);
        self.keep_cutting(id);
    }

    /// Says whether the slices that the stage has set aside call for a pivot now. If so, their joins
    /// are no longer legal in place.
    pub(crate) fn must_leave_place(&mut self, id: StageId) -> bool {
        let Launched { set_aside, slices_left, input_rows, running, .. } = &self.stages[id.index()];
        let is_due = *running
            && set_aside.count() > 0
            && (set_aside.count() == *slices_left || set_aside.is_the_rule(*input_rows));
        for (&scan, trigger) in set_aside.triggers.iter().filter(|_| is_due) {
            self.estimates.in_place.scattered.entry(scan).or_insert_with(|| trigger.clone());
        }
        is_due
    }
}
