//! Which exchanges the rest of a query will read.

use std::collections::BTreeSet;

use pivotwell_protocol::{Blocks, ExchangeId};

use crate::Planner;
use crate::plan::{Awaited, Origin, Plan};

impl Planner {
    /// The exchanges that the plan still names. Any other is read again only to recompute what was
    /// made from it, or if a pivot begins finished work again.
    pub fn exchanges_in_plan(&self) -> BTreeSet<ExchangeId> {
        let mut named = BTreeSet::new();
        let of = |blocks: &Blocks| blocks.exchange;
        let mut note = |node: &Plan| match node {
            Plan::Source(source) => match &source.origin {
                Origin::Sealed { parts, .. } => named.extend(parts.iter().map(of)),
                Origin::Table(scan) => {
                    named.extend(scan.runtime_filters.iter().flat_map(|it| &it.side).map(of));
                }
            },
            Plan::Filling(filling) => named.extend([filling.exchange]),
            Plan::Awaited(Awaited::Marks(exchange), _) => named.extend([*exchange]),
            Plan::Recursive(recursive) => {
                named.extend(recursive.seen.iter().flat_map(|(_, rows)| rows).map(of));
            }
            _ => {}
        };
        for plan in &self.plans {
            plan.visit(&mut |node| {
                note(node);
                if let Plan::Recursive(recursive) = node {
                    recursive.step.visit(&mut note);
                }
            });
        }
        named
    }
}
