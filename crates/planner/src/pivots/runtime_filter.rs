//! Sends the keys of a sealed build side to the scans below the probe side, through any joins and
//! aggregates in between, so that rows which cannot match are never decoded, joined or shuffled.

use pivotwell_protocol::{
    Blocks, ColumnId, JoinKey, PivotKind, Rows, RuntimeFilter, Side, Strategy,
};

use crate::legality;
use crate::plan::{Join, Origin, Plan, Scan, Source, other};
use crate::planner::Planner;

/// A filter that passes more than this share of the rows saves less than it costs.
const MOST_PASSING: f64 = 0.4;
const FEWEST_ROWS_SCANNED: f64 = 50_000.0;
/// Nanoseconds saved by a dropped row that would have been probed, or else stored or grouped.
const SAVED_IF_PROBED: f64 = 5.0;
const SAVED_IF_STORED: f64 = 40.0;
/// Nanoseconds for a worker to take one key into its filter.
const COST_OF_A_KEY: f64 = 8.0;

/// A filter on its way down.
struct Offer<'a> {
    side: &'a [Blocks],
    key: ColumnId,
    rows: Rows,
    selectivity: f64,
    /// The columns that it has been tested on or has passed through.
    narrowed: Vec<ColumnId>,
    tables: Vec<String>,
}

impl Planner {
    pub(crate) fn add_runtime_filters(&mut self, join: &mut Join) {
        if !self.settings.adaptive
            || !legality::may_flip(join)
            || std::mem::replace(&mut join.history.filtered, true)
        {
            return;
        }
        let Some(side) = join.build.sealed_parts() else { return };
        let (moment, size) = (self.moment(join), self.facts.parts_bound(&side));
        let mut reached = Vec::new();
        let keys: Vec<JoinKey> =
            join.keys.iter().filter(|key| legality::may_filter_probe(join, key)).copied().collect();
        for key in keys {
            let rows = size.rows.0 as f64;
            let distinct = self.facts.seen_distinct(key.build).map_or(rows, |seen| seen.min(rows));
            let values =
                [key.probe, key.build].map(|column| self.facts.domain(column, rows).distinct);
            let selectivity = distinct / values[0].max(values[1]);
            let too_large =
                rows * self.facts.width(&[key.build]) > self.costs.broadcast_limit.0 as f64;
            if too_large || selectivity > MOST_PASSING && !self.chaos_insists() {
                continue;
            }
            let mut offer = Offer {
                side: &side,
                key: key.build,
                rows: size.rows,
                selectivity,
                narrowed: vec![key.build],
                tables: Vec::new(),
            };
            if self.offer(
                &mut offer,
                &mut join.probe,
                key.probe,
                join.strategy == Strategy::Shuffle,
            ) {
                offer.narrowed.iter().for_each(|&column| self.facts.narrow(column, distinct));
                let name = &self.facts.columns[key.build.index()].name;
                reached.push(format!(
                    "about {distinct:.0} values of {name} now filter {}",
                    offer.tables.join(" and ")
                ));
            }
        }
        if !reached.is_empty() {
            self.record(
                PivotKind::RuntimeFilter,
                moment,
                join.strategy,
                self.about_build(join, reached.join("; ")),
            );
        }
    }

    /// Whether a scan in `plan` took the filter. `stored` says that its rows would be written or
    /// grouped on their way to the join. Nothing that has started is touched.
    fn offer(
        &mut self,
        offer: &mut Offer<'_>,
        plan: &mut Plan,
        column: ColumnId,
        stored: bool,
    ) -> bool {
        let taken = match plan {
            Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. }) => {
                self.offer_to_scan(offer, scan, column, stored)
            }
            Plan::Apply(apply) => legality::filter_column_below(&apply.operator, column)
                .is_some_and(|below| {
                    self.offer(offer, &mut apply.input, below, stored || apply.needs.is_some())
                }),
            Plan::Union(inputs) => {
                inputs
                    .iter_mut()
                    .map(|input| self.offer(offer, input, column, stored))
                    .filter(|&taken| taken)
                    .count()
                    > 0
            }
            Plan::Join(join) => self.offer_through_join(offer, join, column, stored),
            _ => false,
        };
        if taken {
            offer.narrowed.push(column);
        }
        taken
    }

    fn offer_through_join(
        &mut self,
        offer: &mut Offer<'_>,
        join: &mut Join,
        column: ColumnId,
        stored: bool,
    ) -> bool {
        let owns = |&side: &Side| {
            legality::may_filter_through(join, side) && join.side(side).columns().contains(&column)
        };
        let Some(owner) = [Side::Probe, Side::Build].into_iter().find(owns) else { return false };
        let pairs = join.key_columns(owner).into_iter().zip(join.key_columns(other(owner)));
        let twins = pairs.filter(|pair| pair.0 == column).map(|pair| (other(owner), pair.1));
        let mut taken = false;
        for (side, column) in twins.chain([(owner, column)]).collect::<Vec<_>>() {
            let stored = stored || side == Side::Build || join.strategy == Strategy::Shuffle;
            let plan = if side == Side::Probe { &mut join.probe } else { &mut join.build };
            taken |= self.offer(offer, plan, column, stored);
        }
        taken
    }

    fn offer_to_scan(
        &mut self,
        offer: &mut Offer<'_>,
        scan: &mut Scan,
        column: ColumnId,
        stored: bool,
    ) -> bool {
        let rows = self.facts.scan_rows(scan.id) * scan.share;
        let saved = rows
            * (1.0 - offer.selectivity)
            * if stored { SAVED_IF_STORED } else { SAVED_IF_PROBED };
        let scanned = self.facts.table_rows[scan.table.index()] * scan.share;
        let waiting = self.costs.slots().min(self.costs.widest(scanned * SAVED_IF_STORED));
        let cost = offer.rows.0 as f64 * COST_OF_A_KEY * waiting as f64;
        if (scanned < FEWEST_ROWS_SCANNED || saved < cost) && !self.chaos_insists() {
            return false;
        }
        let id = self.next_broadcast.advance();
        scan.runtime_filters.push(RuntimeFilter {
            id,
            column,
            side: offer.side.to_vec(),
            key: offer.key,
            rows: offer.rows,
        });
        self.facts.scans[scan.id.0].runtime_selectivity *= offer.selectivity.min(1.0);
        offer.tables.push(self.facts.tables[scan.table.index()].name.clone());
        true
    }
}
