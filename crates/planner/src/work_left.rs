//! What the whole remaining plan will take, by the present estimates.
//!
//! The scheduler measures the stages that run. This adds those that have yet to be launched: each scan,
//! and each exchange with the step that reads it. It is rough, and decides only which query goes first.

use std::time::Duration;

use pivotwell_protocol::{Bytes, Strategy};

use crate::cost;
use crate::plan::{Columns, Origin, Plan, Source};
use crate::planner::Planner;

/// So many nodes of a plan are looked at, from its top down.
const MOST_NODES: usize = 96;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct WorkLeft {
    /// The processor time of the stages that have not been launched, on a fast and idle core.
    pub later: Duration,
    /// What all stages have yet to write to exchanges.
    pub scratch: Bytes,
}

#[derive(Default)]
struct Tally {
    nanoseconds: f64,
    bytes: f64,
    nodes: usize,
}

impl Planner {
    /// It changes nothing, so it may be asked for at any time.
    pub fn work_left(&self) -> WorkLeft {
        let mut tally = Tally::default();
        if !self.is_looking_up() && self.plans.len() <= MOST_NODES {
            self.estimates.effort.free_of_charge(|| {
                for (plan, needed) in self.plans.iter().zip(self.needed_of_roots()).rev() {
                    self.add_work(plan, &needed, &mut tally);
                }
            });
        }
        let later = Duration::from_nanos(tally.nanoseconds as u64);
        WorkLeft { later, scratch: Bytes(tally.bytes as u64) }
    }

    fn add_work(&self, plan: &Plan, needed: &Columns, tally: &mut Tally) {
        tally.nodes += 1;
        if tally.nodes > MOST_NODES {
            return;
        }
        let estimates = &self.estimates;
        let width = |plan: &Plan, needed| estimates.width(plan.columns().intersection(needed));
        let taking_in = |rows, width| cost::table(rows, width) + cost::gather(rows, width);
        match plan {
            Plan::Source(Source { stage: None, origin: Origin::Table(scan), .. }) => {
                tally.nanoseconds += cost::scan(scan.rows.len() as f64, width(plan, needed));
            }
            Plan::Source(Source { stage: None, .. }) => {
                tally.nanoseconds += taking_in(estimates.rows(plan), width(plan, needed));
            }
            Plan::Filling(filling) if filling.exchange != self.result => {
                let (rows, width) = (estimates.rows(plan), estimates.width(&filling.columns));
                let written = estimates.exchange(filling.exchange).size.bytes.0 as f64;
                tally.nanoseconds += taking_in(rows, width);
                tally.bytes += (rows * width - written).max(0.0);
            }
            _ => {}
        }
        let below = estimates.needed_of_children(plan, needed);
        for (position, (child, needed)) in plan.children().into_iter().zip(&below).enumerate() {
            // The tasks of the probe side read it, so it never becomes a stage.
            if position == 1
                && matches!(plan, Plan::Join(join) if join.strategy == Strategy::InPlace)
            {
                continue;
            }
            let will_be_moved = match plan {
                Plan::Join(join) if position == 0 => join.strategy == Strategy::Shuffle,
                Plan::Join(join) => join.strategy != Strategy::InPlace,
                Plan::Apply(apply) => apply.needs.is_some(),
                _ => false,
            };
            let is_written = matches!(
                child,
                Plan::Filling(_) | Plan::Source(Source { origin: Origin::Sealed { .. }, .. })
            );
            if will_be_moved && !is_written && tally.nodes < MOST_NODES {
                let (rows, width) = (estimates.rows(child), width(child, needed));
                tally.nanoseconds += cost::write(rows, width) + taking_in(rows, width);
                tally.bytes += rows * width;
            }
            self.add_work(child, needed, tally);
        }
    }
}
