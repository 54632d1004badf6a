//! How early a condition that can raise an error may be tested.
//!
//! It must see no row that the query as written keeps from it. So it waits for the inputs that were
//! below it there, its *guards*, and for no others, wherever later plans have put it. Inputs are
//! known by the scans that they come from, since those outlast every reordering.

use std::collections::BTreeSet;

use pivotwell_protocol::{Blocks, ExprId};

use super::Estimates;
use crate::plan::{Origin, Plan, ScanId};

/// `None` stands for any scan.
pub type Scans = Option<BTreeSet<ScanId>>;

fn together(all: impl IntoIterator<Item = Scans>) -> Scans {
    all.into_iter().try_fold(BTreeSet::new(), |all, scans| Some(&all | &scans?))
}

impl Estimates {
    /// Notes that the query tests `expr` on the rows of `inputs`.
    pub fn guard(&mut self, expr: ExprId, inputs: &[&Plan]) {
        // One that reads no column may itself be what keeps rows from another.
        if self.expr(expr).fallible || self.expr(expr).columns.is_empty() {
            let below = inputs.iter().map(|input| self.scans_of(input));
            let guards = together(below.chain(self.guards.get(&expr).cloned()));
            self.guards.insert(expr, guards);
        }
    }

    /// No condition that can fail may from now on be moved below an input that comes from `scans`.
    pub fn guard_all(&mut self, scans: &Scans) {
        for (expr, guards) in &mut self.guards {
            if self.exprs[expr.index()].fallible {
                *guards = together([guards.take(), scans.clone()]);
            }
        }
    }

    /// Whether `expr` must wait for an input that comes from these scans.
    pub fn is_guarded_by(&self, expr: ExprId, scans: impl FnOnce() -> Scans) -> bool {
        match self.guards.get(&expr) {
            None => self.expr(expr).fallible,
            Some(None) => true,
            Some(Some(guards)) => scans().is_none_or(|scans| !scans.is_disjoint(guards)),
        }
    }

    pub fn scans_of(&self, plan: &Plan) -> Scans {
        match plan {
            Plan::Source(source) => match &source.origin {
                Origin::Table(scan) => Some([scan.id].into()),
                Origin::Sealed { parts, .. } => self.scans_in(parts),
            },
            Plan::Filling(filling) => self.exchange(filling.exchange).scans.clone(),
            Plan::Awaited(..) | Plan::Recursive(_) => None,
            _ => together(plan.children().into_iter().map(|child| self.scans_of(child))),
        }
    }

    pub fn scans_in(&self, parts: &[Blocks]) -> Scans {
        let scans = parts.iter().map(|part| self.exchange(part.exchange).scans.clone());
        together(scans).filter(|scans| !scans.is_empty())
    }
}
