//! Computes a view apart from its reader's query, if it can fail on a row that it does not show.
//!
//! The [deferral](crate::deferral) of errors spares most hidden rows, but not all: a row on which the
//! hiding condition itself fails is neither shown nor dropped, and no error travels through a recursion
//! or past a volatile call. If the reader's conditions, join keys or limit chose the rows that such an
//! expression meets, the presence of the error would let the reader search for the values of that row.
//!
//! So such a view is [computed once](crate::with), whole, and the reader's query reads the stored rows.
//! It then fails for every query that reads it, or for none.

use std::collections::HashSet;

use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Stop};
use datafusion::common::{Column, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};
use pivotwell_visit::PlanWalks;

use super::growth::can_outgrow_rows;
use super::{Auditor, hidden_view};
use crate::algebra::{any_node, map_inputs, mentions};
use crate::deferral::defer_in_view;
use crate::effects::can_ever_fail;
use crate::size::can_outgrow_row;
use crate::typing::{input_schema, keep_order_past_mark};
use crate::with::{computed_once, draws, marked};

/// Begins the name under which an isolated view is computed once.
const ISOLATED: &str = "__isolated";

/// Whether `plan` is the mark around an isolated view.
pub fn is_isolated(plan: &LogicalPlan) -> bool {
    computed_once(plan).is_some_and(|name| name.starts_with(ISOLATED))
}

/// Also returns the columns of barriers whose values can be errors. `finish` optimizes a view alone.
pub fn isolate_views(
    plan: LogicalPlan,
    state: &SessionState,
    finish: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<(LogicalPlan, HashSet<Column>)> {
    if !super::has_barrier(&plan) {
        return Ok((plan, HashSet::new()));
    }
    let auditor = state.config().get_extension().map_or(Auditor(|_, _| None), |it| *it);
    let mut isolation = Isolation { finish, auditor, isolated: vec![], fallible: HashSet::new() };
    Ok((isolation.node(plan)?, isolation.fallible))
}

struct Isolation<'a> {
    finish: &'a dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
    auditor: Auditor,
    /// The position of each is in the name of its mark.
    isolated: Vec<LogicalPlan>,
    fallible: HashSet<Column>,
}

impl Isolation<'_> {
    #[recursive::recursive]
    fn node(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if hidden_view(&plan).is_none() {
            return map_inputs(plan, |input| self.node(input));
        }
        let needs_audit =
            any_node(&plan, |node| self.auditor.has_use_for(node)) && any_node(&plan, hides_values);
        let in_place = |plan| match needs_audit {
            true => self.auditor.mark_scans(plan, self.finish),
            false => Ok(plan),
        };
        let grows = plan.inputs().into_iter().any(|it| on_unshown_rows(it, can_outgrow_rows));
        if !grows && !any_node(&plan, can_fail) {
            return in_place(plan);
        }
        let alone = (self.finish)(plan.clone())?;
        let [view] = alone.inputs()[..] else { return Ok(plan) };
        let (deferred, fallible) = defer_in_view(view.clone())?;
        let can_leak = grows || on_unshown_rows(&deferred, |rows| any_node(rows, can_fail));
        let names = plan.schema().columns();
        self.fallible.extend(fallible.into_iter().map(|at| names[at].clone()));
        match can_leak {
            true => map_inputs(plan, |view| self.isolate(view)),
            false => in_place(plan),
        }
    }

    /// Copies of one view share a result, unless each must draw its own random values.
    fn isolate(&mut self, view: LogicalPlan) -> Result<LogicalPlan> {
        let known = self.isolated.iter().position(|it| *it == view).filter(|_| !draws(&view));
        let position = known.unwrap_or_else(|| {
            self.isolated.push(view.clone());
            self.isolated.len() - 1
        });
        map_inputs(marked(view, &format!("{ISOLATED}{position}"))?, keep_order_past_mark)
    }
}

/// Whether some node that drops rows, with all that is below it, passes the `test`.
#[recursive::recursive]
fn on_unshown_rows(plan: &LogicalPlan, test: fn(&LogicalPlan) -> bool) -> bool {
    match keeps_all_rows(plan) {
        true => plan.inputs().into_iter().any(|input| on_unshown_rows(input, test)),
        false => test(plan),
    }
}

fn keeps_all_rows(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::TableScan(scan) => scan.filters.is_empty(),
        LogicalPlan::Sort(sort) => sort.fetch.is_none(),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => true,
        LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => true,
        _ => false,
    }
}

/// Whether it drops rows, or may mask a value of those that it keeps, as any expression may.
fn hides_values(node: &LogicalPlan) -> bool {
    let computes =
        |part: &Expr| !matches!(part, Expr::Column(_) | Expr::Alias(_) | Expr::Literal(..));
    !keeps_all_rows(node) || mentions(node, computes)
}

fn can_fail(node: &LogicalPlan) -> bool {
    let Ok(input) = input_schema(node) else { return true };
    let search = node.apply_expressions_dyn(&mut |it| {
        Ok(if can_ever_fail(it, &input) { Stop } else { Continue })
    });
    // No attempt defers the error of a value that is too large.
    !matches!(search, Ok(Continue)) || mentions(node, can_outgrow_row)
}
