//! Sends the keys of a sealed build side to the scans below the probe side, through any joins and
//! aggregates in between, so that rows which cannot match are never decoded, joined or shuffled.

use pivotwell_protocol::{
    Blocks, ColumnId, JoinKey, PivotKind, Rows, RuntimeFilter, Side, Strategy,
};

use crate::cost::{self, MOST_PASSING};
use crate::legality;
use crate::plan::{Join, Origin, Plan, Scan, Source, other};
use crate::planner::Planner;

/// Keys that fill a range may rule out whole row groups, so such a filter pays sooner.
const MOST_PASSING_A_RANGE: f64 = 0.8;
pub const FEWEST_ROWS_SCANNED: f64 = 50_000.0;
/// Nanoseconds for a worker to take one key into its filter.
const COST_OF_A_KEY: f64 = 16.0;

/// What would become of a row that a filter drops, the cheapest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    /// It is looked up by that key alone, which is much like testing it.
    LookedUp,
    Joined,
    /// It is written or grouped.
    Stored,
}

impl Fate {
    fn nanoseconds(self) -> f64 {
        match self {
            Self::LookedUp => 2.5,
            Self::Joined => 6.0,
            Self::Stored => cost::STORED_ROW,
        }
    }
}

/// A filter on its way down.
struct Offer<'a> {
    side: &'a [Blocks],
    key: ColumnId,
    rows: Rows,
    distinct: f64,
    /// The share of the rows that is expected to pass, and the least that may.
    selectivity: f64,
    hoped: f64,
    most_passing: f64,
    /// The columns that it has been tested on or has passed through.
    narrowed: Vec<ColumnId>,
    tables: Vec<String>,
}

impl Planner {
    pub(crate) fn add_runtime_filters(&mut self, join: &mut Join) {
        if !self.settings.adaptive || !legality::may_flip(join) || join.history.filtered {
            return;
        }
        let Some(side) = join.build.sealed_parts() else { return };
        let moment = self.moment(join);
        let keys = join.keys.iter().filter(|key| legality::may_filter_probe(join, key));
        let mut offers: Vec<_> = keys.map(|key| (key.probe, self.filter_on(key, &side))).collect();
        // Each makes the next less worthwhile.
        offers.sort_by(|a, b| a.1.selectivity.total_cmp(&b.1.selectivity));
        let fate = match (join.strategy, join.keys.len()) {
            (Strategy::Shuffle, _) => Fate::Stored,
            (Strategy::Broadcast, 1) => Fate::LookedUp,
            (Strategy::Broadcast, _) => Fate::Joined,
        };
        let mut reached = Vec::new();
        for (column, mut offer) in offers {
            let Offer { key, distinct, .. } = offer;
            if self.too_many(key, offer.rows)
                || offer.hoped > offer.most_passing && !self.chaos_insists()
            {
                continue;
            }
            if self.offer(&mut offer, &mut join.probe, column, fate) {
                offer.narrowed.iter().for_each(|&column| self.facts.narrow(column, distinct));
                let name = &self.facts.columns[key.index()].name;
                reached.push(format!(
                    "about {distinct:.0} values of {name} now filter {}",
                    offer.tables.join(" and ")
                ));
            }
        }
        if !reached.is_empty() {
            join.history.filtered = true;
            self.record(
                PivotKind::RuntimeFilter,
                moment,
                join.strategy,
                self.about_build(join, reached.join("; ")),
            );
        }
    }

    /// Whether the build side may yet become a filter, for all that it has committed so far.
    pub(crate) fn may_yet_filter(&self, join: &Join) -> bool {
        let rows = self.facts.committed(&join.build).rows;
        let mut keys = join.keys.iter();
        keys.any(|key| legality::may_filter_probe(join, key) && !self.too_many(key.build, rows))
    }

    fn too_many(&self, key: ColumnId, rows: Rows) -> bool {
        rows.0 as f64 * self.facts.width(&[key]) > self.costs.broadcast_limit.0 as f64
    }

    fn filter_on<'a>(&self, key: &JoinKey, side: &'a [Blocks]) -> Offer<'a> {
        let rows = self.facts.parts_bound(side).rows;
        let most = rows.0 as f64;
        let distinct = self.facts.seen_distinct(key.build).map_or(most, |seen| seen.min(most));
        let [probe, build] = [key.probe, key.build].map(|column| self.facts.domain(column, most));
        let built = build.meeting(&[probe]).distinct;
        let room = self.facts.span_of(side, key.build).room();
        Offer {
            side,
            key: key.build,
            rows,
            distinct,
            selectivity: distinct / probe.meeting(&[build]).distinct.max(built),
            hoped: distinct / probe.distinct.max(built),
            most_passing: if 2.0 * distinct > room { MOST_PASSING_A_RANGE } else { MOST_PASSING },
            narrowed: vec![key.build],
            tables: Vec::new(),
        }
    }

    /// Whether a scan in `plan` took the filter. Nothing that has started is touched.
    fn offer(
        &mut self,
        offer: &mut Offer<'_>,
        plan: &mut Plan,
        column: ColumnId,
        fate: Fate,
    ) -> bool {
        let taken = match plan {
            Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. }) => {
                self.offer_to_scan(offer, scan, column, fate)
            }
            Plan::Apply(apply) => legality::filter_column_below(&apply.operator, column)
                .is_some_and(|below| {
                    let fate = if apply.needs.is_some() { Fate::Stored } else { fate };
                    self.offer(offer, &mut apply.input, below, fate)
                }),
            Plan::Union(inputs) => {
                inputs
                    .iter_mut()
                    .map(|input| self.offer(offer, input, column, fate))
                    .filter(|&taken| taken)
                    .count()
                    > 0
            }
            Plan::Join(join) => self.offer_through_join(offer, join, column, fate),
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
        fate: Fate,
    ) -> bool {
        let Some(owner) = legality::side_to_filter(join, column) else { return false };
        let pairs = join.key_columns(owner).into_iter().zip(join.key_columns(other(owner)));
        let twins = pairs.filter(|pair| pair.0 == column).map(|pair| (other(owner), pair.1));
        let mut taken = false;
        for (side, column) in twins.chain([(owner, column)]).collect::<Vec<_>>() {
            let stored = side == Side::Build || join.strategy == Strategy::Shuffle;
            let fate = fate.max(if stored { Fate::Stored } else { Fate::Joined });
            let plan = if side == Side::Probe { &mut join.probe } else { &mut join.build };
            taken |= self.offer(offer, plan, column, fate);
        }
        taken
    }

    fn offer_to_scan(
        &mut self,
        offer: &mut Offer<'_>,
        scan: &mut Scan,
        column: ColumnId,
        fate: Fate,
    ) -> bool {
        let rows = self.facts.scan_rows(scan.id) * scan.share;
        // A filter that is missing costs far more than a vain one, where rows would be stored.
        let least = if fate == Fate::Stored { offer.hoped } else { offer.selectivity };
        let dropped = 1.0 - (least + offer.selectivity) / 2.0;
        let saved =
            if least > offer.most_passing { 0.0 } else { rows * dropped * fate.nanoseconds() };
        let scanned = self.facts.table_rows[scan.table.index()] * scan.share;
        let waiting = self.costs.slots().min(self.costs.widest(scanned * cost::STORED_ROW));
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
        let facts = &mut self.facts.scans[scan.id.0];
        facts.runtime_selectivity *= offer.selectivity.min(1.0);
        facts.untried.get_or_insert(rows);
        offer.tables.push(self.facts.tables[scan.table.index()].name.clone());
        true
    }
}
