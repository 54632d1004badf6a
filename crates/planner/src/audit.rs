//! Runs a query's [audits](Audit) before the rest of it, as one more shared subplan.

use crate::estimates::Estimates;
use crate::plan::{Columns, Origin, Plan, Source};
use crate::planner::Planner;
use crate::query::{Audit, Relation};
use crate::translate::Translator;

impl Planner {
    /// Adds the audits of the columns that the plans read, if their zones leave any row group in doubt.
    pub(crate) fn add_audits(&mut self, audits: Vec<Audit>) {
        if audits.is_empty() {
            return;
        }
        let mut read = Columns::new();
        for (plan, needed) in self.plans.iter().zip(self.needed_of_roots()) {
            add_read(plan, needed, &self.estimates, &mut read);
        }
        let mut translator = Translator {
            estimates: &mut self.estimates,
            next_join: &mut self.next_join,
            padded: Columns::new(),
            is_order_seen: false,
        };
        let scans = audits.iter().flat_map(|audit| scans_of(audit, &read));
        let mut scans: Vec<_> = scans.map(|scan| translator.plan(scan)).collect();
        scans.retain(|scan| {
            scan.any(&|node| {
                matches!(node, Plan::Source(Source { origin: Origin::Table(scan), .. })
                    if !self.estimates.sift(scan).is_empty())
            })
        });
        if !scans.is_empty() {
            let index = self.plans.len() - 1;
            self.plans.insert(index, Plan::union(scans));
            self.shared_wanted.push(None);
            self.audit = Some(index);
        }
    }

    /// The position of the audit among the `shared` subplans, until it has passed.
    pub(crate) fn open_audit(&self, shared: &[Plan]) -> Option<usize> {
        self.audit.filter(|&index| shared[index].sealed_parts().is_none())
    }
}

/// Adds at least the columns that the scans of `plan` read.
fn add_read(plan: &Plan, needed: Columns, estimates: &Estimates, read: &mut Columns) {
    match plan {
        Plan::Source(Source { origin: Origin::Table(scan), .. }) => {
            read.extend(scan.filters.iter().flat_map(|&it| estimates.expr(it).columns.clone()));
            return read.extend(needed);
        }
        Plan::Recursive(recursive) => {
            add_read(&recursive.step, recursive.step.columns(), estimates, read)
        }
        _ => {}
    }
    let below = estimates.needed_of_children(plan, &needed);
    for (child, needed) in plan.children().into_iter().zip(below) {
        add_read(child, needed, estimates, read);
    }
}

/// One scan for each suspect range of a column that is `read`, and one for all columns without ranges.
fn scans_of(audit: &Audit, read: &Columns) -> Vec<Relation> {
    let (mut whole, mut tests) = (vec![], vec![]);
    for column in audit.columns.iter().filter(|it| read.contains(&it.read_as)) {
        match &column.suspects {
            Some(suspects) => tests.extend(suspects.iter().map(|&it| vec![it, column.never])),
            None => whole.push(column.never),
        }
    }
    tests.extend((!whole.is_empty()).then_some(whole));
    let scan = |tests| {
        let (table, fields) = (audit.table, audit.fields.clone());
        let filters = [audit.filters.clone(), tests].concat();
        let input = Box::new(Relation::Scan { table, fields, filters, selectivity: f64::EPSILON });
        Relation::Project { input, columns: vec![] }
    };
    tests.into_iter().map(scan).collect()
}
