//! Keeps each plan version, so that it can be drawn later with estimated against true rows.
//!
//! Keeping a version costs one walk of the plan and makes no text. All else waits until somebody
//! looks, and is then read from the stages, which the planner keeps anyway.

mod draw;
mod shape;

use std::collections::BTreeSet;

use pivotwell_protocol::profile::{PlanGraph, Progress};
use pivotwell_protocol::{ExchangeId, Layout, PlanVersion, Source, StageId};

use crate::planner::{Command, Planner};
use draw::Drawing;
use shape::Shape;

/// Beyond this many, each new graph takes the place of the one before it.
const MAX_GRAPHS: usize = 32;

/// The plan versions of one query.
#[derive(Clone, Debug, Default)]
pub struct Versions {
    kept: Vec<Version>,
    /// Exchanges whose rows were thrown away, and must not be counted beside their replacements.
    discarded: BTreeSet<ExchangeId>,
    /// The result of the latest start. No earlier exchange counts.
    result: ExchangeId,
}

#[derive(Clone, Debug)]
struct Version {
    first: PlanVersion,
    last: PlanVersion,
    /// The shared subplans, and last the result's.
    plans: Vec<Shape>,
    /// How many stages had been launched, and which of those were still running.
    stages: usize,
    running: Vec<StageId>,
}

impl Versions {
    /// Call it before the planner starts, and with each of its answers.
    pub fn observe(&mut self, planner: &Planner, commands: &[Command]) {
        planner.estimates.effort.limit();
        self.result = planner.result;
        self.discarded.extend(commands.iter().filter_map(|command| match command {
            Command::Discard(exchange) => Some(*exchange),
            _ => None,
        }));
        let known = self.kept.last().map_or(PlanVersion(0), |version| version.last);
        if known == planner.version {
            return;
        }
        let replaced = if self.kept.len() == MAX_GRAPHS { self.kept.pop() } else { None };
        self.kept.push(Version {
            first: replaced.map_or(PlanVersion(known.0 + 1), |replaced| replaced.first),
            last: planner.version,
            plans: Shape::of_plans(planner),
            stages: planner.stages.len(),
            running: planner.running().map(|(id, _)| id).collect(),
        });
    }

    pub fn graphs(&self, planner: &Planner) -> Vec<PlanGraph> {
        let counts = |exchange| exchange >= self.result && !self.discarded.contains(&exchange);
        let mut drawing = Drawing::of_stages(planner, counts);
        self.kept.iter().map(|version| drawing.graph(version)).collect()
    }
}

impl Planner {
    /// Slices that a pivot has retired count neither as done nor as known.
    pub fn slices(&self) -> Progress {
        let done: usize = self.stages.iter().map(|stage| stage.slices_committed()).sum();
        let left: usize = self.running().map(|(_, stage)| stage.slices_left).sum();
        Progress { slices_done: done as u64, slices_known: (done + left) as u64 }
    }

    /// A stage in a few words. The plan knows nothing of relays.
    pub fn describe_stage(&self, id: StageId) -> String {
        let Some(stage) = self.stages.get(id.index()) else { return "relay".into() };
        let sink = &stage.fragment.sink.layout;
        let verb = if *sink == Layout::Discarded { "sample" } else { "scan" };
        let mut parts = Vec::new();
        if let Source::Scan(scan) = &stage.fragment.source {
            parts.push(format!("{verb} {}", self.estimates.tables[scan.table.index()].name));
        }
        let joins: Vec<_> = stage.joins().map(|join| join.id.to_string()).collect();
        if !joins.is_empty() {
            parts.push(format!("join {}", joins.join(" ")));
        }
        match sink {
            Layout::Result => parts.push("result".into()),
            Layout::Sorted(_) => parts.push("sort".into()),
            _ if parts.is_empty() => parts.push("exchange".into()),
            _ => {}
        }
        parts.join(", ")
    }
}
