//! Why a query has so much work left: a join that multiplies its rows, or else its dearest step.

use pivotwell_protocol::forecast::count_in_words;
use pivotwell_protocol::{ColumnId, ExprId, JoinId, JoinKey, Layout, Operator, StageId, TableId};

use crate::plan::{Origin, Plan, Source};
use crate::planner::Planner;

/// A join multiplies its rows if it makes so many times its larger input, and so many in all.
const MULTIPLYING: f64 = 3.0;
const MANY_ROWS: f64 = 1e6;
/// All steps after such a join pay for its rows. So it is the cause even if another is so many times dearer.
const BLAME: f64 = 20.0;

/// A step of the plan. It becomes text only when somebody looks.
#[derive(Clone, Debug, PartialEq)]
pub struct Cause {
    step: Step,
    taken: f64,
    made: f64,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Scan(TableId),
    Join { id: JoinId, keys: Vec<JoinKey>, residual: Vec<ExprId> },
    Operator(&'static str),
}

#[derive(Default)]
pub struct Causes<'a> {
    /// With its weight, and the rows that it takes and makes.
    chief: Option<(&'a Plan, f64, [f64; 2])>,
}

fn multiplies(taken: f64, made: f64) -> bool {
    made > MANY_ROWS.max(MULTIPLYING * taken)
}

impl<'a> Causes<'a> {
    /// The step at the top of `plan` has so many nanoseconds `left`.
    pub fn note(&mut self, plan: &'a Plan, left: f64, taken: f64, made: f64) {
        let is_blamed = matches!(plan, Plan::Join(_)) && multiplies(taken, made);
        let weight = left * if is_blamed { BLAME } else { 1.0 };
        if weight > self.chief.map_or(0.0, |chief| chief.1) {
            self.chief = Some((plan, weight, [taken, made]));
        }
    }

    pub fn chief(&self) -> Option<Cause> {
        let (plan, _, [taken, made]) = self.chief?;
        let step = match plan {
            Plan::Source(Source { origin: Origin::Table(scan), .. }) => Step::Scan(scan.table),
            Plan::Join(join) => {
                Step::Join { id: join.id, keys: join.keys.clone(), residual: join.residual.clone() }
            }
            Plan::Apply(apply) => Step::Operator(match apply.operator {
                Operator::PartialAggregate(_) | Operator::FinalAggregate(_) => "an aggregate",
                Operator::Window(_) => "a window function",
                Operator::Sort { .. } | Operator::TopN(_) => "a sort",
                Operator::Unnest { .. } => "an unnest",
                _ => "an expression",
            }),
            _ => return None,
        };
        Some(Cause { step, taken, made })
    }
}

impl Planner {
    /// `hot_key` names the most frequent key in a stage's output, if one stands out.
    pub fn describe_cause(
        &self,
        &Cause { ref step, taken, made }: &Cause,
        hot_key: impl Fn(StageId) -> Option<String>,
    ) -> String {
        let (rows, pairs) = (count_in_words(taken), count_in_words(made));
        match step {
            Step::Scan(table) => {
                format!(
                    "the scan of {} reads {rows} rows",
                    self.estimates.tables[table.index()].name
                )
            }
            Step::Operator(name) => format!("{name} takes {rows} rows"),
            Step::Join { id, keys, residual } => {
                let join = format!("join {id} {}", self.describe_condition(keys, residual));
                if !multiplies(taken, made) {
                    return format!("{join} takes {rows} rows");
                }
                let sides: [Vec<_>; 2] = [
                    keys.iter().map(|key| key.build).collect(),
                    keys.iter().map(|key| key.probe).collect(),
                ];
                let hot = sides.iter().flat_map(|it| self.stages_hashed_by(it)).find_map(hot_key);
                let hot = hot.map(|key| format!(", with the hot key {key}")).unwrap_or_default();
                format!("{join} multiplies {rows} rows into {pairs}{hot}")
            }
        }
    }

    /// The latest first. Only a recursion has more than are looked at.
    fn stages_hashed_by(&self, keys: &[ColumnId]) -> impl Iterator<Item = StageId> {
        const MOST_STAGES: usize = 200;
        let latest = self.stages.iter().enumerate().rev().take(MOST_STAGES);
        latest.filter_map(move |(id, stage)| {
            matches!(&stage.fragment.sink.layout, Layout::Hashed(by) if !by.is_empty() && by == keys)
                .then_some(StageId(id as u32))
        })
    }
}
