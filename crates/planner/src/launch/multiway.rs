//! Finds the runs of joins in a fragment that a worker may take in any order.

use pivotwell_protocol::{
    self as protocol, ColumnId, Condition, ExprId, JoinKind, MOST_MULTIWAY_JOINS, Members,
    Multiway, Side, Step,
};

use crate::estimates::Estimates;

pub fn runs(steps: &[Step], estimates: &Estimates) -> Vec<Multiway> {
    let (mut found, mut first) = (Vec::new(), 0);
    while first < steps.len() {
        let mut run = Run {
            estimates,
            joins: Vec::new(),
            multiway: Multiway { first, ..Multiway::default() },
        };
        for step in steps[first..].iter().take(MOST_MULTIWAY_JOINS) {
            match step {
                Step::Join(join) if run.admit(join) => {}
                _ => break,
            }
        }
        first += run.joins.len().max(1);
        found.extend((run.joins.len() > 1).then_some(run.multiway));
    }
    found
}

struct Run<'a> {
    estimates: &'a Estimates,
    joins: Vec<&'a protocol::Join>,
    multiway: Multiway,
}

impl<'a> Run<'a> {
    /// Adds `join` to the run, if it commutes with the others.
    fn admit(&mut self, join: &'a protocol::Join) -> bool {
        let steady = join.residual.iter().all(|&expr| !self.estimates.expr(expr).volatile);
        // The planner's own joins have the same ids on both sides.
        let apart = join.keys.iter().all(|key| key.probe != key.build && !key.null_safe);
        if join.build.broadcast.is_none() || join.keys.is_empty() || !steady || !apart {
            return false;
        }
        let own = 1 << self.joins.len();
        match join.kind {
            JoinKind::Inner => {
                let Some(classes) = self.classes_with(join) else { return false };
                self.joins.push(join);
                let conditions: Vec<_> =
                    join.residual.iter().map(|&it| self.condition(it, own)).collect();
                // A condition is tested with the last join that it needs, which must yield pairs.
                let filters =
                    self.joins.iter().enumerate().filter(|it| it.1.kind != JoinKind::Inner);
                let filters = filters.fold(0, |all, (at, _)| all | 1 << at);
                if conditions.iter().any(|condition| condition.needs & filters != 0) {
                    self.joins.pop();
                    return false;
                }
                let owners: Vec<_> = join.keys.iter().map(|key| self.owner(key.probe)).collect();
                self.multiway.is_cyclic |= owners.iter().any(|&owner| owner != owners[0]);
                self.multiway.classes = classes;
                self.multiway.needs.push(0);
                self.multiway.conditions.extend(conditions);
            }
            JoinKind::Semi(Side::Probe) | JoinKind::Anti(Side::Probe) => {
                let keys = join.keys.iter().map(|key| self.owner(key.probe));
                let residual = join.residual.iter().map(|&expr| self.condition(expr, 0).needs);
                let needs = keys.chain(residual).fold(0, |all, needs| all | needs);
                self.joins.push(join);
                self.multiway.needs.push(needs);
            }
            _ => return false,
        }
        let residual = join.residual.iter().flat_map(|&expr| &self.estimates.expr(expr).columns);
        self.multiway
            .reads
            .push(residual.copied().chain(join.keys.iter().map(|key| key.probe)).collect());
        true
    }

    /// `None` if two columns of one input would be equal only by way of another input.
    fn classes_with(&self, join: &protocol::Join) -> Option<Vec<Vec<ColumnId>>> {
        let mut classes = self.multiway.classes.clone();
        for key in &join.keys {
            let known = classes.iter().position(|class| class.contains(&key.probe));
            let mut class = known.map_or_else(|| vec![key.probe], |at| classes.remove(at));
            let twice = class.iter().any(|column| join.build.columns.contains(column));
            if twice || classes.iter().any(|class| class.contains(&key.build)) {
                return None;
            }
            class.push(key.build);
            classes.push(class);
        }
        Some(classes)
    }

    /// The join that brings `column`. None does if it flows into the run.
    fn owner(&self, column: ColumnId) -> Members {
        let brings = |join: &&protocol::Join| {
            join.kind == JoinKind::Inner && join.build.columns.contains(&column)
        };
        self.joins.iter().position(brings).map_or(0, |at| 1 << at)
    }

    /// One that needs no join of the run stays with `own`.
    fn condition(&self, expr: ExprId, own: Members) -> Condition {
        let columns = self.estimates.expr(expr).columns.clone();
        let guards = self.joins.iter().enumerate().filter(|(_, join)| {
            self.estimates.is_guarded_by(expr, || self.estimates.scans_in(&join.build.side))
        });
        let needs = guards.map(|(at, _)| 1 << at).chain(columns.iter().map(|&it| self.owner(it)));
        let needs = Some(needs.fold(0, |all, needs| all | needs)).filter(|&needs| needs != 0);
        Condition { expr, columns, needs: needs.unwrap_or(own) }
    }
}
