//! Holds the rows that a statement writes to their table's row policies.

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, ident};
use pivotwell_dialect::algebra::{columns, named, project};
use pivotwell_dialect::{CHECK_POLICY, RowCheck, apart_from};

use super::plan::{NEW, OLD, POSITION, widen_first_table};
use super::{Effect, Modification, Verb};
use crate::tables::Insertion;

const PASSES: &str = "__passes";

/// For each check that a statement needs, the plan as written of its [verdict](pivotwell_dialect::RowUse::Verdict).
pub type Verdicts = Vec<(RowCheck, LogicalPlan)>;

impl Insertion {
    /// `rows`, which have the table's columns and fail unless all pass.
    pub fn check_policies(&self, rows: LogicalPlan, verdicts: Verdicts) -> Result<LogicalPlan> {
        verdicts.into_iter().try_fold(rows, |rows, (_, verdict)| {
            let values = columns(rows.schema());
            let carriers = self.with_keys(values[self.carrier()].clone(), &values);
            judged(rows, &values, None, carriers, verdict)
        })
    }

    /// No key is compared before its row has passed, or the error would tell who may not insert which keys are taken.
    fn with_keys(&self, carrier: Expr, values: &[Expr]) -> Vec<Expr> {
        let keys = self.layout.constraints.keys.iter().filter_map(|key| values.get(*key.first()?));
        keys.cloned().chain([carrier]).collect()
    }
}

impl Modification {
    /// `UPDATE` and `DELETE` do not find the rows that they may not change. The others must refuse them. The
    /// rows that an `INSERT` proposes are checked before.
    pub fn row_checks(&self) -> Vec<RowCheck> {
        let finds_only_those = matches!(self.verb, Verb::Update | Verb::Delete);
        let all = [RowCheck::ToUpdate, RowCheck::ToDelete, RowCheck::Updated, RowCheck::Inserted];
        let is_needed = |check: &RowCheck| {
            let (effect, values) = subject(*check);
            self.actions.iter().any(|it| it.effect == effect)
                && !(values == OLD && finds_only_those)
                && !(effect == Effect::Insert && self.proposed.is_some())
        };
        all.into_iter().filter(is_needed).collect()
    }

    /// `rows` have their actions and their new values.
    pub(super) fn check_policies(
        &self,
        rows: LogicalPlan,
        verdicts: Verdicts,
    ) -> Result<LogicalPlan> {
        verdicts.into_iter().try_fold(rows, |rows, (check, verdict)| {
            let (effect, values) = subject(check);
            let carriers = self.target.with_keys(ident(POSITION), &self.hidden(NEW));
            judged(
                rows,
                &self.hidden(values),
                self.takes(|it| it.effect == effect),
                carriers,
                verdict,
            )
        })
    }
}

/// The rows that a check is about, and which of their values.
fn subject(check: RowCheck) -> (Effect, &'static str) {
    match check {
        RowCheck::Inserted => (Effect::Insert, NEW),
        RowCheck::Updated => (Effect::Update, NEW),
        RowCheck::ToUpdate => (Effect::Update, OLD),
        RowCheck::ToDelete => (Effect::Delete, OLD),
    }
}

/// `rows`, whose `values` take the place of the table in the plan of a `verdict`. If a row to which that `applies`
/// does not pass, computing any of the columns that are `carriers` fails.
fn judged(
    rows: LogicalPlan,
    values: &[Expr],
    applies: Option<Expr>,
    carriers: Vec<Expr>,
    verdict: LogicalPlan,
) -> Result<LogicalPlan> {
    let (verdict, names) = (apart_from(verdict, &rows, true)?, rows.schema().columns());
    if !carriers.iter().all(|it| it.try_as_col().is_some_and(|it| names.contains(it))) {
        return datafusion::common::internal_err!("no column carries the check of a policy");
    }
    let passed_on = |at: usize| format!("__judged {at}");
    let both = widen_first_table(verdict, &mut |scan| {
        let visible = values.iter().zip(scan.projected_schema.columns());
        let visible = visible.map(|(value, name)| named(value.clone(), &name));
        let own = (0..).zip(&names).map(|(at, it)| Expr::from(it.clone()).alias(passed_on(at)));
        project(rows.clone(), visible.chain(own).collect())
    })?;
    let passes = columns(both.schema()).swap_remove(0);
    let items = (0..).zip(&names).map(|(at, name)| named(ident(passed_on(at)), name));
    let both = project(both, items.chain([passes.alias(PASSES)]).collect())?;
    let passes = applies.into_iter().fold(ident(PASSES), |passes, it| passes.or(it.is_not_true()));
    let items = names.iter().map(|name| match Expr::from(name.clone()) {
        it if carriers.contains(&it) => named(CHECK_POLICY.call(vec![it, passes.clone()]), name),
        it => it,
    });
    project(both, items.collect())
}
