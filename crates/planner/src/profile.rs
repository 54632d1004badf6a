//! Keeps each plan version, so that it can be drawn later with estimated against true rows.
//!
//! Keeping a version costs one walk of the plan and makes no text. All else waits until somebody
//! looks, and is then read from the stages, which the planner keeps anyway.

mod draw;
mod shape;

use std::collections::BTreeSet;
use std::sync::Arc;

use pivotwell_protocol::profile::{PlanGraph, Progress};
use pivotwell_protocol::{
    ExchangeId, Fragment, Layout, Operator, PlanVersion, Source, StageId, Step,
};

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
    /// The shared subplans, and last the result's. Each copy of the planner takes all versions along.
    plans: Arc<[Shape]>,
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
            plans: Shape::of_plans(planner).into(),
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

    /// Whether a running scan has committed some slices, and has others still uncut.
    pub fn has_uncut_scan(&self) -> bool {
        self.running().any(|(_, stage)| stage.cutter.is_some() && stage.commits > 0)
    }

    /// Whether a pivot has halted such a scan, and a later stage has taken up the rest of it.
    pub fn has_resumed_uncut_scan(&self) -> bool {
        self.stages.iter().enumerate().any(|(at, halted)| {
            let mut later = self.stages[at + 1..].iter().filter(|it| it.version > halted.version);
            halted.cutter.is_some() && halted.commits > 0 && later.any(|it| it.scan == halted.scan)
        })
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
        parts.extend(stage.fragment.lookup().map(|_| "lookup".into()));
        let joins: Vec<_> = stage.joins().map(|join| join.id.to_string()).collect();
        if !joins.is_empty() {
            parts.push(format!("join {}", joins.join(" ")));
        }
        let operators = stage.fragment.steps.iter().filter_map(|step| match step {
            Step::Apply(Operator::PartialAggregate(_) | Operator::FinalAggregate(_)) => {
                Some("aggregate")
            }
            Step::Apply(Operator::Window(_)) => Some("window"),
            Step::Apply(Operator::Unnest { .. }) => Some("unnest"),
            Step::Apply(Operator::Sort { .. }) => Some("sort"),
            _ => None,
        });
        let ending = match sink {
            Layout::Result => Some("result"),
            Layout::Sorted(_) => Some("sort"),
            _ => None,
        };
        for word in operators.chain(ending) {
            if !parts.iter().any(|part| part == word) {
                parts.push(word.into());
            }
        }
        if parts.is_empty() { "exchange".into() } else { parts.join(", ") }
    }

    /// A title for each of a stage's [`StepPositions`](pivotwell_protocol::StepPositions). A step that
    /// only renames has none.
    pub fn describe_steps(&self, id: StageId) -> Vec<Option<String>> {
        let start = "Start tasks".to_owned();
        let Some(stage) = self.stages.get(id.index()) else {
            return ["Read rows to pass on".into(), "Pass rows on".into(), start].map(Some).into();
        };
        let Fragment { source, steps, sink, .. } = &*stage.fragment;
        let source = match source {
            Source::Scan(scan) => self.describe_scan(scan.table, &scan.filters),
            Source::Exchange { .. } => "Read shuffled rows".into(),
            Source::Lookup(_) => "Pass rows between the parts of the lookup".into(),
        };
        let steps = steps.iter().map(|step| match step {
            Step::Apply(operator) => self.describe_operator(operator),
            Step::Join(join) => {
                let title = self.describe_join(join.id, join.strategy(), join.kind);
                let order = stage.fragment.multiway_of(join.id).map_or("", |_| ", in any order");
                Some(format!(
                    "{title} {}{order}",
                    self.describe_condition(&join.keys, &join.residual)
                ))
            }
        });
        let sink = match &sink.layout {
            Layout::Result if self.writes_files() => "Write files".into(),
            Layout::Result => "Write the result".into(),
            Layout::Discarded => "Summarize the sample".into(),
            Layout::Hashed(by) if by.is_empty() => "Gather rows".into(),
            Layout::Hashed(by) => format!("Shuffle by {}", self.names(by)),
            Layout::Sorted(keys) => {
                format!(
                    "Sort by {}",
                    self.names(&Vec::from_iter(keys.iter().map(|key| key.column)))
                )
            }
        };
        let parts = stage.fragment.lookup().into_iter().flat_map(|it| self.describe_lookup(it));
        [Some(source)]
            .into_iter()
            .chain(parts)
            .chain(steps)
            .chain([Some(sink), Some(start)])
            .collect()
    }

    /// The columns by which a stage's output is hashed, if it is.
    pub fn describe_output_key(&self, id: StageId) -> Option<String> {
        let Layout::Hashed(by) = &self.stages.get(id.index())?.fragment.sink.layout else {
            return None;
        };
        Some(self.names(by))
    }
}
