//! One form for a plan and for a stage, with only what a profile shows.

use std::collections::BTreeSet;

use pivotwell_protocol::{
    self as protocol, Blocks, ColumnId, ExchangeId, ExprId, JoinId, JoinKey, JoinKind, Operator,
    Rows, RuntimeFilter, Step, Strategy, TableId, Window,
};

use crate::estimates::Estimates;
use crate::forecast::JoinFlow;
use crate::plan::{Awaited, Origin, Plan, ScanId};
use crate::planner::Planner;
use crate::stage::Launched;

/// An estimate walks its whole subtree, so only this many nodes of a plan are looked at.
pub const MAX_NODES: usize = 300;

#[derive(Clone, Debug)]
pub struct Shape {
    pub what: What,
    pub inputs: Vec<Shape>,
    pub estimate: Option<f64>,
    /// What a stage has counted at this point.
    pub counted: Option<Rows>,
}

#[derive(Clone, Debug)]
pub enum What {
    Scan { id: ScanId, table: TableId, filters: Vec<ExprId>, narrowed: Vec<Narrowing> },
    Join(Join),
    Apply(Operator),
    Union,
    Sealed(BTreeSet<ExchangeId>),
    Shared(usize),
    Other(&'static str),
}

/// A runtime filter: the column that it tests, and where its keys came from.
#[derive(Clone, Debug)]
pub struct Narrowing {
    pub column: ColumnId,
    pub by: Option<ExchangeId>,
}

#[derive(Clone, Debug)]
pub struct Join {
    pub id: JoinId,
    pub kind: JoinKind,
    pub strategy: Strategy,
    pub keys: Vec<JoinKey>,
    pub residual: Vec<ExprId>,
    pub marks: Option<ExchangeId>,
}

/// The two kinds of join have these fields in common.
macro_rules! join {
    ($join:expr, $strategy:expr) => {
        What::Join(Join {
            id: $join.id,
            kind: $join.kind,
            strategy: $strategy,
            keys: $join.keys.clone(),
            residual: $join.residual.clone(),
            marks: $join.marks.as_ref().map(|marks| marks.exchange),
        })
    };
}

impl Shape {
    pub fn of_plans(planner: &Planner) -> Vec<Self> {
        let mut room = MAX_NODES;
        let result_first = planner.plans.iter().rev();
        let mut shapes: Vec<_> =
            result_first.map(|plan| Self::of_plan(plan, &planner.estimates, &mut room)).collect();
        shapes.reverse();
        shapes
    }

    fn of_plan(plan: &Plan, estimates: &Estimates, room: &mut usize) -> Self {
        let what = match plan {
            _ if *room == 0 => return Self::leaf(What::Other("Not shown")),
            Plan::Source(source) => match &source.origin {
                Origin::Table(scan) => {
                    What::scan(scan.id, scan.table, &scan.filters, &scan.runtime_filters)
                }
                Origin::Sealed { parts, .. } => return Self::sealed(parts),
            },
            Plan::Apply(apply) if is_shown(&apply.operator) => What::Apply(apply.operator.clone()),
            Plan::Apply(apply) => return Self::of_plan(&apply.input, estimates, room),
            Plan::Join(join) => join!(join, join.strategy),
            Plan::Union(_) => What::Union,
            Plan::Filling(filling) => {
                return match &filling.input {
                    Some(input) => Self::of_plan(input, estimates, room),
                    None => Self::leaf(What::Sealed([filling.exchange].into())),
                };
            }
            Plan::Awaited(Awaited::Shared(index), _) => What::Shared(*index),
            Plan::Awaited(Awaited::Marks(exchange), _) => What::Sealed([*exchange].into()),
            Plan::Awaited(Awaited::LastRound, _) => What::Other("Last round"),
            Plan::Recursive(_) => What::Other("Recursive union"),
        };
        *room -= 1;
        let children = plan.children().into_iter().take(*room + 1);
        let inputs = children.map(|child| Self::of_plan(child, estimates, room)).collect();
        Self { what, inputs, estimate: Some(estimates.rows(plan)), counted: None }
    }

    pub fn of_stage(stage: &Launched) -> Self {
        let counted = stage.forecast.so_far();
        let mut estimate = stage.estimated_source_rows;
        let mut shape = match (&stage.fragment.source, stage.scan) {
            (protocol::Source::Scan(scan), Some(id)) => Self {
                estimate: Some(estimate),
                counted: Some(Rows(counted.source as u64)),
                ..Self::leaf(What::scan(id, scan.table, &scan.filters, &scan.runtime_filters))
            },
            _ => Self::sealed(stage.portions.iter().flat_map(|portion| &portion.blocks)),
        };
        let (mut joins, mut estimable) = (0, true);
        // Rows are counted as they enter a join or the sink. That is the count of the operator
        // before, unless one that is not shown has changed it since.
        let mut uncounted = false;
        for step in &stage.fragment.steps {
            match step {
                Step::Apply(Operator::Project(_)) => {}
                Step::Apply(operator) => {
                    (uncounted, estimable) = (is_shown(operator), false);
                    if uncounted {
                        let what = What::Apply(operator.clone());
                        shape = Self { inputs: vec![shape], ..Self::leaf(what) };
                    }
                }
                Step::Join(join) => {
                    let JoinFlow { probed, yielded, .. } =
                        counted.joins.get(joins).copied().unwrap_or_default();
                    if std::mem::take(&mut uncounted) {
                        shape.count(Rows(probed as u64));
                    }
                    estimate *= stage.planned_fanouts[joins];
                    joins += 1;
                    let build = Self::read_in_place(stage, join);
                    shape = Self {
                        what: join!(join, join.strategy()),
                        inputs: vec![
                            shape,
                            build.unwrap_or_else(|| Self::sealed(&join.build.side)),
                        ],
                        estimate: estimable.then_some(estimate),
                        counted: Some(Rows(yielded as u64)),
                    };
                }
            }
        }
        if uncounted {
            shape.count(stage.counts.written);
        }
        shape
    }

    /// The build side of `join`, if that is done in place. No task reads all of it, so it has no count.
    fn read_in_place(stage: &Launched, join: &protocol::Join) -> Option<Self> {
        let scan = &stage.fetches.iter().find(|it| it.table.join == join.id)?.table.scan;
        let leaf =
            Self::leaf(What::scan(scan.id, scan.table, &scan.filters, &scan.runtime_filters));
        let operators = join.build.in_place.as_ref()?.operators.iter().filter(|it| is_shown(it));
        Some(operators.fold(leaf, |input, operator| Self {
            inputs: vec![input],
            ..Self::leaf(What::Apply(operator.clone()))
        }))
    }

    /// An operator that yields every row of its input tells the count of the one before it too.
    fn count(&mut self, rows: Rows) {
        self.counted = Some(rows);
        if let What::Apply(
            Operator::Sort { fetch: None, .. } | Operator::Window(Window { top_n: None, .. }),
        ) = self.what
            && let [input @ Self { what: What::Apply(_), .. }] = &mut self.inputs[..]
        {
            input.count(rows);
        }
    }

    fn sealed<'a>(parts: impl IntoIterator<Item = &'a Blocks>) -> Self {
        let mut exchanges = BTreeSet::new();
        exchanges.extend(parts.into_iter().map(|part| part.exchange));
        Self::leaf(What::Sealed(exchanges))
    }

    fn leaf(what: What) -> Self {
        Self { what, inputs: Vec::new(), estimate: None, counted: None }
    }
}

impl What {
    fn scan(id: ScanId, table: TableId, filters: &[ExprId], runtime: &[RuntimeFilter]) -> Self {
        let narrowed = runtime.iter().map(|filter| Narrowing {
            column: filter.column,
            by: filter.side.first().map(|blocks| blocks.exchange),
        });
        Self::Scan { id, table, filters: filters.to_vec(), narrowed: narrowed.collect() }
    }
}

fn is_shown(operator: &Operator) -> bool {
    !matches!(operator, Operator::Project(_) | Operator::PartialAggregate(_))
}
