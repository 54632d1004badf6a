//! Sends the keys of a sealed build side to the scans below the probe side, through any joins and
//! aggregates in between, so that rows which cannot match are never decoded, joined or shuffled.

use pivotwell_protocol::{Blocks, ColumnId, PivotKind, Rows, RuntimeFilter, Side, Span, Strategy};

use crate::cost::{self, MOST_PASSING};
use crate::facts::{Domain, Facts};
use crate::legality;
use crate::plan::{Join, Origin, Plan, Scan, Source, other};
use crate::planner::Planner;
use crate::slicing::rows_of;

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
    domain: Domain,
    span: Span,
    /// The columns that it has been tested on or has passed through.
    narrowed: Vec<ColumnId>,
    tables: Vec<String>,
    /// It has reached joins below an aggregate, whose order was chosen without it.
    upsets_order: bool,
}

impl Offer<'_> {
    /// The least share of the rows that may pass it on `column`, and the share that is expected to.
    fn passing(&self, facts: &Facts, column: ColumnId) -> (f64, f64) {
        let tested = facts.domain(column, self.rows.0 as f64);
        let built = self.domain.meeting(&[tested]).distinct;
        let share = |tested: Domain| (self.distinct / tested.distinct.max(built)).min(1.0);
        (share(tested), share(tested.meeting(&[self.domain])))
    }
}

impl Planner {
    pub(crate) fn add_runtime_filters(&mut self, join: &mut Join) {
        if !self.settings.adaptive || !legality::may_flip(join) || join.history.filtered {
            return;
        }
        let Some(side) = join.build.sealed_parts() else { return };
        let moment = self.moment(join);
        let keys = join.keys.iter().filter(|key| legality::may_filter_probe(join, key));
        let mut offers: Vec<_> =
            keys.map(|key| (key.probe, self.filter_on(key.build, &side))).collect();
        // Each makes the next less worthwhile.
        let share = |(column, offer): &(_, Offer<'_>)| offer.passing(&self.facts, *column).1;
        offers.sort_by(|a, b| share(a).total_cmp(&share(b)));
        let fate = match (join.strategy, join.keys.len()) {
            (Strategy::Shuffle, _) => Fate::Stored,
            (Strategy::Broadcast, 1) => Fate::LookedUp,
            (Strategy::Broadcast, _) => Fate::Joined,
        };
        let (mut reached, mut upsets_order) = (Vec::new(), false);
        for (column, mut offer) in offers {
            let Offer { key, distinct, .. } = offer;
            if self.offer(&mut offer, &mut join.probe, column, fate) {
                upsets_order |= offer.upsets_order;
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
            let trigger = self.about_build(join, reached.join("; "));
            if upsets_order {
                self.surprise.get_or_insert(trigger.clone());
            }
            self.record(PivotKind::RuntimeFilter, moment, join.strategy, trigger);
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

    fn filter_on<'a>(&self, key: ColumnId, side: &'a [Blocks]) -> Offer<'a> {
        let rows = self.facts.parts_bound(side).rows;
        let most = rows.0 as f64;
        let distinct = self.facts.seen_distinct(key).map_or(most, |seen| seen.min(most));
        Offer {
            side,
            key,
            rows,
            distinct,
            domain: self.facts.domain(key, most),
            span: self.facts.span_of(side, key),
            narrowed: vec![key],
            tables: Vec::new(),
            upsets_order: false,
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
                let taken = self.offer_keys(offer, scan, column, fate)
                    || self.offer_span(offer, scan, column);
                offer
                    .tables
                    .extend(taken.then(|| self.facts.tables[scan.table.index()].name.clone()));
                taken
            }
            Plan::Apply(apply) => legality::filter_column_below(&apply.operator, column)
                .is_some_and(|below| {
                    let fate = if apply.needs.is_some() { Fate::Stored } else { fate };
                    let taken = self.offer(offer, &mut apply.input, below, fate);
                    offer.upsets_order |=
                        taken && apply.needs.is_some() && !apply.input.joins().is_empty();
                    taken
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

    fn offer_keys(
        &mut self,
        offer: &mut Offer<'_>,
        scan: &mut Scan,
        column: ColumnId,
        fate: Fate,
    ) -> bool {
        let rows = self.facts.scan_rows(scan.id) * scan.share;
        let (hoped, expected) = offer.passing(&self.facts, column);
        // A filter that is missing costs far more than a vain one, where rows would be stored.
        let least = if fate == Fate::Stored { hoped } else { expected };
        let dropped = 1.0 - (least + expected) / 2.0;
        let fills_range = 2.0 * offer.distinct > offer.span.room();
        let most = if fills_range { MOST_PASSING_A_RANGE } else { MOST_PASSING };
        let saved = if least > most { 0.0 } else { rows * dropped * fate.nanoseconds() };
        let scanned = self.facts.table_rows[scan.table.index()] * scan.share;
        let waiting = self.costs.slots().min(self.costs.widest(scanned * cost::STORED_ROW));
        let cost = offer.rows.0 as f64 * COST_OF_A_KEY * waiting as f64;
        if self.too_many(offer.key, offer.rows)
            || (scanned < FEWEST_ROWS_SCANNED || saved < cost) && !self.chaos_insists()
        {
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
        facts.runtime_selectivity *= expected;
        facts.untried.get_or_insert(rows);
        true
    }

    /// Keys that are too many to send may still rule out row groups, which costs the workers nothing.
    fn offer_span(&mut self, offer: &Offer<'_>, scan: &mut Scan, column: ColumnId) -> bool {
        let pair = (column, offer.key);
        if scan.spans.contains_key(&pair) {
            return false;
        }
        let before = rows_of(&self.facts.sift(scan).0) as f64;
        scan.spans.insert(pair, offer.span);
        let left = rows_of(&self.facts.sift(scan).0) as f64 / before.max(1.0);
        let pays =
            left <= MOST_PASSING_A_RANGE && (before >= FEWEST_ROWS_SCANNED || self.chaos.is_some());
        if pays {
            self.facts.scans[scan.id.0].runtime_selectivity *= left;
        } else {
            scan.spans.insert(pair, Span::ALL);
        }
        pays
    }
}
