//! Turns a join of the plan into a step that a worker can run.

use pivotwell_protocol::{
    self as protocol, BroadcastId, Build, JoinKind, Layout, Marks, Operator, Side, Strategy, Value,
};

use crate::plan::{Awaited, Columns, Join, Origin, Plan, Source};
use crate::planner::Planner;
use crate::translate::added_join;

impl Planner {
    pub(crate) fn join_step(
        &mut self,
        join: &Join,
        probe_columns: &Columns,
        needed: &Columns,
    ) -> protocol::Join {
        let side = join.build.sealed_parts().unwrap_or_default();
        let columns = &join.build.columns() & &self.estimates.needed_of(join, Side::Build, needed);
        let shown = [(Side::Probe, probe_columns), (Side::Build, &columns)]
            .into_iter()
            .filter(|side| join.shows(side.0));
        let mut output: Vec<_> =
            shown.flat_map(|side| side.1.intersection(needed)).copied().collect();
        if let JoinKind::Mark(_, mark) = join.kind {
            output.push(mark);
        }
        let build = Build {
            size: self.estimates.parts_bound(&side),
            side,
            columns: columns.into_iter().collect(),
            ..Build::default()
        };
        let Join { id, kind, ref keys, ref residual, ref marks, .. } = *join;
        let mut step = protocol::Join {
            id,
            kind,
            keys: keys.clone(),
            residual: residual.clone(),
            algorithm: self.algorithm_of(join),
            build,
            marks: marks.clone(),
            output,
            measures: self.measures_above(join),
        };
        if join.strategy == Strategy::Broadcast {
            step.build.broadcast = Some(self.table_for(&step));
        }
        step
    }

    /// A table that the workers may still hold from before a pivot is used again.
    fn table_for(&mut self, step: &protocol::Join) -> BroadcastId {
        let keys = |join: &protocol::Join| {
            join.keys.iter().map(|key| (key.build, key.null_safe, key.by_bits)).collect::<Vec<_>>()
        };
        let serves =
            |known: &protocol::Join| known.build == step.build && keys(known) == keys(step);
        if let Some(known) = self.tables.iter().find(|known| serves(&known.0)) {
            return known.1;
        }
        let id = self.next_broadcast.advance();
        self.tables.push((step.clone(), id));
        id
    }

    /// Splits a join that preserves a replicated build side in two: one that yields what can be
    /// decided from the probe side and writes marks, and one that gives the build rows their verdict.
    pub(super) fn with_marks(&mut self, join: &Join, needed: &Columns) -> Plan {
        let own = join.build.columns();
        let mut columns = join.key_columns(Side::Build);
        columns.extend(
            join.residual
                .iter()
                .flat_map(|&expr| &self.estimates.expr(expr).columns)
                .filter(|column| own.contains(column)),
        );
        let mut distinct = Columns::new();
        columns.retain(|&column| distinct.insert(column));
        let expected = self.estimates.size(self.estimates.rows(&join.build), &columns);
        let exchange = self.estimates.add_exchange(Layout::Hashed(columns.clone()), expected);

        let kind = match join.kind {
            JoinKind::Semi(_) => JoinKind::Semi(Side::Probe),
            JoinKind::Mark(_, mark) => JoinKind::Mark(Side::Probe, mark),
            _ => JoinKind::Anti(Side::Probe),
        };
        let marks = Plan::Awaited(Awaited::Marks(exchange), columns.clone());
        // A residual can tell apart rows that SQL calls equal, and then each gets a mark of its own.
        let by_bits = !join.residual.is_empty();
        let mut verdicts = added_join(
            self.next_join.advance(),
            kind,
            join.build.clone(),
            marks,
            &columns,
            by_bits,
        );
        if join.kind.yields_pairs() {
            let value =
                |column| if own.contains(&column) { Value::Column(column) } else { Value::Null };
            let padded =
                (&join.columns() & needed).into_iter().map(|column| (column, value(column)));
            verdicts = verdicts.apply(Operator::Project(padded.collect()));
        }
        let mut marking = Join { marks: Some(Marks { exchange, columns }), ..join.clone() };
        // In place, the two joins each scan the build table. A row that a runtime filter dropped from
        // only this scan would pass for unmatched.
        marking.build.rewrite(&mut |node| {
            if let Plan::Source(Source { origin: Origin::Table(scan), .. }) = node {
                (scan.runtime_filters, scan.spans) = Default::default();
            }
        });
        Plan::Union(vec![Plan::Join(Box::new(marking)), verdicts])
    }
}
