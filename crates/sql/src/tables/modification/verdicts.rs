//! Holds the rows that a statement writes to their table's row policies.

use std::iter::successors;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, ident};
use pivotwell_dialect::algebra::{columns, mentions, named, project};
use pivotwell_dialect::{CHECK_POLICY, RowCheck, apart_from, reference_to, subquery_of};
use pivotwell_visit::PlanWalks;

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
        use RowCheck::*;
        let finds_only_those = matches!(self.verb, Verb::Update | Verb::Delete);
        let all = [ToUpdate, ToDelete, Updated, UpdatedIsVisible, Inserted, InsertedIsVisible];
        let is_needed = |check: &RowCheck| {
            let (effect, values) = subject(*check);
            self.actions.iter().any(|it| it.effect == effect)
                && !(values == OLD && finds_only_those)
                && !(effect == Effect::Insert && self.proposed.is_some())
                && (*check != InsertedIsVisible || self.has_returning())
        };
        all.into_iter().filter(is_needed).collect()
    }

    /// Those of the rows that an `INSERT` proposes.
    pub fn checks_of_proposed(&self) -> &'static [RowCheck] {
        match self.names_its_key || self.has_returning() {
            true => &[RowCheck::Inserted, RowCheck::InsertedIsVisible],
            false => &[RowCheck::Inserted],
        }
    }

    fn has_returning(&self) -> bool {
        self.query.body.as_select().is_some_and(|it| it.projection.len() > self.item_types.len())
    }

    /// As in PostgreSQL, a statement that reads no column of its table may leave rows there that it cannot see.
    /// `query` is its own, as written.
    pub fn needed(&self, mut verdicts: Verdicts, query: &LogicalPlan) -> Verdicts {
        use RowCheck::{InsertedIsVisible, UpdatedIsVisible};
        if !verdicts.is_empty() && !self.names_its_key && !reads_first_table(query) {
            verdicts.retain(|it| !matches!(it.0, InsertedIsVisible | UpdatedIsVisible));
        }
        verdicts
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

/// Whether a `query` reads any column of the first table of its `FROM`.
fn reads_first_table(query: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Join, Projection};
    let above = successors(Some(query), |it| it.inputs().first().copied());
    let above =
        Vec::from_iter(above.take_while(|it| matches!(it, Projection(_) | Filter(_) | Join(_))));
    let Some(table) = above.last().map(|it| it.inputs()[0].schema()) else { return true };
    let reads = |part: &Expr| match subquery_of(part) {
        Some(inner) => has_reference_to(&inner.subquery, table),
        None => part.try_as_col().is_some_and(|it| table.has_column(it)),
    };
    above.iter().any(|it| mentions(it, reads))
}

fn has_reference_to(subquery: &LogicalPlan, table: &DFSchema) -> bool {
    use TreeNodeRecursion::{Continue, Stop};
    let search = subquery.apply_with_subqueries_dyn(&mut |node| {
        Ok(if mentions(node, |it| reference_to(it, table).is_some()) { Stop } else { Continue })
    });
    !matches!(search, Ok(Continue))
}

/// The rows that a check is about, and which of their values.
fn subject(check: RowCheck) -> (Effect, &'static str) {
    match check {
        RowCheck::Inserted | RowCheck::InsertedIsVisible => (Effect::Insert, NEW),
        RowCheck::Updated | RowCheck::UpdatedIsVisible => (Effect::Update, NEW),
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
