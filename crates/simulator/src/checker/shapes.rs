//! Tells from the tasks when a plan has changed, so that a pivot cannot hide by having no version.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_planner::{Planner, Versions};
use pivotwell_protocol::{
    Adaptation, ExchangeId, JoinId, Piece, PivotKind, StageId, Strategy, Task,
};

use super::{Verdict, require};

#[derive(Clone, Default)]
pub struct Shapes {
    stages: BTreeSet<StageId>,
    /// The joins that the rows of each exchange have passed through.
    behind: BTreeMap<ExchangeId, BTreeSet<JoinId>>,
    /// For two joins, which of them rows meet first.
    orders: BTreeMap<(JoinId, JoinId), Latest<JoinId>>,
    strategies: BTreeMap<JoinId, Latest<Strategy>>,
}

#[derive(Clone, Copy, Default)]
pub struct Logged {
    pivots: usize,
    reorders: usize,
}

impl Logged {
    pub fn add(&mut self, pivot: &Adaptation) {
        self.pivots += 1;
        self.reorders += usize::from(pivot.kind == PivotKind::ReorderJoins);
    }
}

/// How something was in the latest stage that showed it, and how often it has changed.
#[derive(Clone)]
struct Latest<T> {
    /// `None` for plan version 1.
    stage: Option<StageId>,
    value: T,
    changes: usize,
}

impl<T: PartialEq> Latest<T> {
    fn first(stage: Option<StageId>, value: T) -> Self {
        Self { stage, value, changes: 0 }
    }

    fn note(&mut self, stage: StageId, value: T) -> usize {
        if Some(stage) > self.stage {
            self.changes += usize::from(value != self.value);
            (self.stage, self.value) = (Some(stage), value);
        }
        self.changes
    }
}

impl Shapes {
    /// It begins with the order of plan version 1, as a user would be shown it.
    pub fn new(planner: Planner) -> Self {
        let (mut versions, mut shapes) = (Versions::default(), Self::default());
        versions.observe(&planner, &[]);
        let nodes = versions.graphs(&planner).swap_remove(0).nodes;
        for (last, node) in nodes.iter().filter_map(|node| Some((node.join?, node))) {
            let mut below = node.inputs.clone();
            while let Some(id) = below.pop() {
                let Some(input) = nodes.iter().find(|it| it.id == id) else { continue };
                below.extend(input.inputs.iter().cloned());
                if let Some(first) = input.join {
                    let pair = (first.min(last), first.max(last));
                    shapes.orders.insert(pair, Latest::first(None, first));
                }
            }
        }
        shapes
    }

    /// Fails if the plan has changed more often than the log says.
    pub fn dispatch(&mut self, task: &Task, logged: Logged) -> Verdict {
        let (stage, is_new) = (task.stage, self.stages.insert(task.stage));
        let mut passed = BTreeSet::<JoinId>::new();
        for piece in &task.slice.pieces {
            if let Piece::Blocks(blocks) = piece {
                passed.extend(self.behind.get(&blocks.exchange).into_iter().flatten());
            }
        }
        for join in task.fragment.joins() {
            let built = join.build.side.iter().filter_map(|it| self.behind.get(&it.exchange));
            passed.extend(built.flatten());
            // A slice that is computed again may do without its broadcast, which is no pivot.
            if is_new {
                self.note_join(stage, join.id, join.strategy(), &passed, logged)?;
            }
            passed.insert(join.id);
        }
        self.behind.entry(task.fragment.sink.exchange).or_default().extend(passed);
        Ok(())
    }

    fn note_join(
        &mut self,
        stage: StageId,
        join: JoinId,
        strategy: Strategy,
        earlier: &BTreeSet<JoinId>,
        logged: Logged,
    ) -> Verdict {
        for &first in earlier.iter().filter(|&&first| first != join) {
            let pair = (first.min(join), first.max(join));
            let order = self.orders.entry(pair).or_insert(Latest::first(Some(stage), first));
            require(order.note(stage, first) <= logged.reorders, || {
                format!("{first} and {join} changed places with no row in the log")
            })?;
        }
        let latest = self.strategies.entry(join).or_insert(Latest::first(Some(stage), strategy));
        require(latest.note(stage, strategy) <= logged.pivots, || {
            format!("{join} became a {strategy} with no row in the log")
        })
    }
}
