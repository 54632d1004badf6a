//! Sends the keys of a sealed build side to the scans below the probe side, through any joins and
//! aggregates in between, so that rows which cannot match are never decoded, joined or shuffled.
//!
//! A filter is a permission, so it may drop only some of a key's rows. An aggregate, a window or an
//! outer join then *distorts* that key: it yields rows that the query never has. The filter's join
//! drops those, and nothing that can fail may see them first.

use std::collections::BTreeSet;

use pivotwell_protocol::{
    Blocks, BroadcastId, ColumnId, JoinKind, Operator, PivotKind, Rows, RuntimeFilter, Side, Span,
    Strategy,
};

use super::{Pivot, Site, Situation};
use crate::cost::{self, Costs, MOST_PASSING};
use crate::estimates::{Domain, Estimates, Scans};
use crate::legality;
use crate::plan::{Filling, Join, Origin, Plan, Scan, ScanId, Source, other};

/// Keys that fill a range may rule out whole row groups, so such a filter pays sooner.
const MOST_PASSING_A_RANGE: f64 = 0.8;
/// Testing a row against a range costs about a fortieth of storing it.
const MOST_OF_A_TESTED_RANGE: f64 = 0.9;
/// So many keys, with this share of the values between them, are not sent. Their range stands for them.
const FEWEST_DENSE_KEYS: f64 = 16_384.0;
const DENSE: f64 = 0.9;
/// For a mere range of keys, a probe side waits only for a build side that scans this share of its own rows.
const LONGEST_WAIT_FOR_A_RANGE: f64 = 0.1;
pub const FEWEST_ROWS_SCANNED: f64 = 50_000.0;
/// Nanoseconds for a worker to take one key into its filter.
const COST_OF_A_KEY: f64 = 16.0;
const KEY_BYTES: f64 = 8.0;
/// A filter that costs less than this share of its scan is sent even if other filters are expected to
/// leave it nothing to drop. Their estimates multiply, and a sample counts only the filters that were sent.
const NEGLIGIBLE_SHARE_OF_A_SCAN: f64 = 0.001;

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

/// What lies between a place in the plan and the filter's join.
#[derive(Clone, Copy)]
struct Above {
    fate: Fate,
    can_fail: bool,
    /// The filter goes to both branches of a split.
    has_split: bool,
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
}

/// What a filter is expected to do to the estimates.
#[derive(Clone, Debug)]
pub enum Narrowing {
    /// A scan keeps this share of its rows. A sample could check that, if it had so many before.
    Rows {
        scan: ScanId,
        share: f64,
        unchecked: Option<f64>,
    },
    Values {
        column: ColumnId,
        distinct: f64,
    },
    /// It has reached joins or an exchange whose place in the plan was chosen without it.
    Order,
    /// It distorts rows, until they meet the input that comes from these scans.
    Distortion(Scans),
    /// A side of this join has been grouped, so what was counted of its fan-out no longer holds.
    Grouping {
        join: pivotwell_protocol::JoinId,
        keys: Vec<(ColumnId, ColumnId)>,
    },
}

impl Narrowing {
    pub fn note(&self, estimates: &mut Estimates) {
        match *self {
            Self::Rows { scan, share, unchecked } => {
                let scan = &mut estimates.scans[scan.0];
                scan.runtime_selectivity *= share;
                scan.untried = scan.untried.or(unchecked);
            }
            Self::Values { column, distinct } => estimates.narrow(column, distinct),
            Self::Grouping { join, ref keys } => {
                estimates.join_corrections.remove(&join);
                estimates.corrections.retain(|pair, _| !keys.contains(pair));
            }
            Self::Order => {}
            Self::Distortion(ref scans) => estimates.guard_all(scans),
        }
    }

    pub fn upsets_order(&self) -> bool {
        matches!(self, Self::Order)
    }
}

/// Takes one join's filters down its probe side.
struct Courier<'a> {
    situation: &'a Situation<'a>,
    /// Every legal filter is sent, whether it pays or not.
    insists: bool,
    next_broadcast: BroadcastId,
    narrowings: Vec<Narrowing>,
}

impl Offer<'_> {
    /// Whether its keys are many, and their range would drop nearly all the rows that they would.
    fn is_dense(&self) -> bool {
        self.distinct >= FEWEST_DENSE_KEYS.max(DENSE * self.span.room())
    }

    /// The least share of the rows that may pass it on `column`, and the share that is expected to.
    fn passing(&self, estimates: &Estimates, column: ColumnId) -> (f64, f64) {
        let tested = estimates.domain(column, self.rows.0 as f64);
        let built = self.domain.meeting(&[tested]).distinct;
        let share = |tested: Domain| (self.distinct / tested.distinct.max(built)).min(1.0);
        (share(tested), share(tested.meeting(&[self.domain])))
    }
}

pub fn runtime_filter(situation: &Situation<'_>, site: &Site<'_>) -> Option<Pivot> {
    let (join, estimates) = (site.join, situation.estimates);
    let has_news = !join.history.offered || site.decides || site.review.is_some();
    if !situation.settings.adaptive
        || !legality::is_plain(join)
        || join.history.filtered
        || !has_news
    {
        return None;
    }
    let side = join.build.sealed_parts()?;
    let keys = join.keys.iter().filter(|key| legality::may_filter_probe(join, key));
    let mut offers: Vec<_> =
        keys.map(|key| (key.probe, filter_on(estimates, key.build, &side))).collect();
    // Each makes the next less worthwhile.
    let share = |(column, offer): &(_, Offer<'_>)| offer.passing(estimates, *column).1;
    offers.sort_by(|a, b| share(a).total_cmp(&share(b)));
    let fate = match (join.strategy, join.keys.len()) {
        (Strategy::Shuffle, _) => Fate::Stored,
        (Strategy::Broadcast, 1) => Fate::LookedUp,
        (Strategy::Broadcast | Strategy::InPlace, _) => Fate::Joined,
    };
    let mut courier = Courier {
        situation,
        insists: situation.chaos.is_some_and(|chaos| chaos.insists(join.id)),
        next_broadcast: situation.next_broadcast,
        narrowings: Vec::new(),
    };
    let (mut filtered, mut reached) = (join.clone(), Vec::new());
    for (column, mut offer) in offers {
        let Offer { key, distinct, .. } = offer;
        if courier.offer(
            &mut offer,
            &mut filtered.probe,
            column,
            Above { fate, can_fail: false, has_split: false },
        ) {
            let values =
                offer.narrowed.iter().map(|&column| Narrowing::Values { column, distinct });
            courier.narrowings.extend(values);
            let (name, tables) = (&estimates.columns[key.index()].name, offer.tables.join(" and "));
            reached.push(format!("about {distinct:.0} values of {name} now filter {tables}"));
        }
    }
    filtered.history.filtered = true;
    (!reached.is_empty()).then(|| {
        let trigger = situation.about_build(join, reached.join("; "));
        let pivot = Pivot::new(PivotKind::RuntimeFilter, join, trigger, filtered);
        Pivot { narrowings: courier.narrowings, ..pivot }
    })
}

/// Whether the build side may yet become a filter, for all that it has committed so far.
pub fn may_yet_filter(estimates: &Estimates, costs: &Costs, join: &Join) -> bool {
    let rows = estimates.committed(&join.build).rows.0 as f64;
    let is_filtered = |node: &Plan| matches!(node, Plan::Source(Source { origin: Origin::Table(scan), .. }) if !scan.filters.is_empty());
    let is_range_worth_the_wait = || {
        let [probe, build] = [&join.probe, &join.build].map(|it| estimates.rows_to_scan(it));
        join.build.any(&is_filtered) && build < LONGEST_WAIT_FOR_A_RANGE * probe
    };
    let mut keys = join.keys.iter();
    keys.any(|key| {
        legality::may_filter_probe(join, key)
            && (!has_too_many_keys(estimates, costs, key.build, rows) || is_range_worth_the_wait())
    })
}

pub fn has_too_many_keys(estimates: &Estimates, costs: &Costs, key: ColumnId, rows: f64) -> bool {
    rows * estimates.width(&[key]) > costs.broadcast_limit.0 as f64
}

/// What it costs the workers that have `scanned` rows to read, to make a filter of so many `keys` first.
pub fn cost_of_filter(costs: &Costs, keys: f64, scanned: f64) -> f64 {
    let waiting = costs.slots().min(costs.widest(scanned * cost::STORED_ROW));
    (keys * COST_OF_A_KEY + costs.passed_on(keys, KEY_BYTES)) * waiting as f64
}

fn filter_on<'a>(estimates: &Estimates, key: ColumnId, side: &'a [Blocks]) -> Offer<'a> {
    let rows = estimates.parts_bound(side).rows;
    let most = rows.0 as f64;
    Offer {
        side,
        key,
        rows,
        distinct: estimates.seen_distinct(key).map_or(most, |seen| seen.min(most)),
        domain: estimates.domain(key, most),
        span: estimates.span_of(side, key),
        narrowed: vec![key],
        tables: Vec::new(),
    }
}

/// Whether two of a union's `branches` have yet to read the same copied scan.
fn is_split(branches: &[Plan]) -> bool {
    let mut earlier = BTreeSet::new();
    branches.iter().any(|branch| {
        let mut copies = BTreeSet::new();
        branch.visit(&mut |node| {
            if let Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. }) = node {
                copies.extend(scan.is_copied.then_some(scan.id));
            }
        });
        copies.into_iter().any(|scan| !earlier.insert(scan))
    })
}

impl Courier<'_> {
    /// Whether a scan in `plan` took the filter.
    fn offer(
        &mut self,
        offer: &mut Offer<'_>,
        plan: &mut Plan,
        column: ColumnId,
        above: Above,
    ) -> bool {
        let estimates = self.situation.estimates;
        let taken = match plan {
            // Narrowed alone, one copy would make the other look small enough for any join.
            Plan::Source(Source { origin: Origin::Table(scan), stage: None, .. })
                if !scan.is_copied || above.has_split =>
            {
                let is_dense = offer.is_dense() && !estimates.is_row_position(column);
                let taken = is_dense && self.offer_span(offer, scan, column, Fate::Stored)
                    || self.offer_keys(offer, scan, column, above.fate)
                    || self.offer_span(offer, scan, column, above.fate);
                offer
                    .tables
                    .extend(taken.then(|| estimates.tables[scan.table.index()].name.clone()));
                taken
            }
            Plan::Apply(apply) => legality::filter_column_below(&apply.operator, column)
                .is_some_and(|below| {
                    let distorts =
                        matches!(apply.operator, Operator::FinalAggregate(_) | Operator::Window(_));
                    if distorts && above.can_fail {
                        return false;
                    }
                    let above = Above {
                        fate: if apply.needs.is_some() { Fate::Stored } else { above.fate },
                        can_fail: above.can_fail || legality::can_fail(&apply.operator, estimates),
                        ..above
                    };
                    let taken = self.offer(offer, &mut apply.input, below, above);
                    self.note_distortion(offer, taken && distorts);
                    if taken && apply.needs.is_some() && !apply.input.joins().is_empty() {
                        self.narrowings.push(Narrowing::Order);
                    }
                    taken
                }),
            Plan::Union(inputs) => {
                let above = Above { has_split: above.has_split || is_split(inputs), ..above };
                inputs
                    .iter_mut()
                    .map(|input| self.offer(offer, input, column, above))
                    .filter(|&taken| taken)
                    .count()
                    > 0
            }
            Plan::Join(join) => self.offer_through_join(offer, join, column, above),
            Plan::Filling(filling) => self.offer_to_the_rest(offer, filling, column, above),
            _ => false,
        };
        if taken {
            offer.narrowed.push(column);
        }
        taken
    }

    /// Whether a scan that yields so many `rows` at most, in place of the `believed`, calls for another order.
    fn is_far_below(&self, rows: f64, believed: f64) -> bool {
        let least = FEWEST_ROWS_SCANNED * self.situation.costs.slots() as f64;
        believed > least.max(rows * self.situation.settings.divergence_threshold)
    }

    fn note_distortion(&mut self, offer: &Offer<'_>, distorts: bool) {
        let scans = || Narrowing::Distortion(self.situation.estimates.scans_in(offer.side));
        self.narrowings.extend(distorts.then(scans));
    }

    /// An exchange that has much left to write is halted, and goes on with the filter.
    fn offer_to_the_rest(
        &mut self,
        offer: &mut Offer<'_>,
        filling: &mut Filling,
        column: ColumnId,
        above: Above,
    ) -> bool {
        let (situation, Some(input)) = (self.situation, &mut filling.input) else { return false };
        let writers = input.driving_stages();
        let left = writers
            .iter()
            .map(|&id| situation.stage(id))
            .map(|it| it.expected_work * (1.0 - it.share_done()));
        let price = situation.price_of_halting(writers.iter().copied());
        if !self.insists && left.sum::<f64>() * (1.0 - MOST_PASSING) < price {
            return false;
        }
        let mut rest = situation.halted(input);
        let taken = self.offer(offer, &mut rest, column, Above { fate: Fate::Stored, ..above });
        if taken {
            *input = rest;
            self.narrowings.push(Narrowing::Order);
        }
        taken
    }

    fn offer_through_join(
        &mut self,
        offer: &mut Offer<'_>,
        join: &mut Join,
        column: ColumnId,
        above: Above,
    ) -> bool {
        let Some(owner) = legality::side_to_filter(join, column) else { return false };
        let pairs = join.key_columns(owner).into_iter().zip(join.key_columns(other(owner)));
        let twins = pairs.filter(|pair| pair.0 == column).map(|pair| (other(owner), pair.1));
        let can_fail = above.can_fail
            || join.residual.iter().any(|&it| self.situation.estimates.expr(it).fallible);
        let mut taken = false;
        for (side, column) in twins.chain([(owner, column)]).collect::<Vec<_>>() {
            // A preserved row whose matches were dropped passes for one that has none.
            let distorts =
                side != owner && !matches!(join.kind, JoinKind::Inner | JoinKind::Semi(_));
            if distorts && above.can_fail {
                continue;
            }
            // In place, the keys of the probe rows filter the build side already. And a stage that is
            // running would not learn of the filter.
            let is_fetched = side == Side::Build && join.strategy == Strategy::InPlace;
            let is_key = || join.keys.iter().any(|key| key.build == column);
            if is_fetched && (is_key() || !join.probe.driving_stages().is_empty()) {
                continue;
            }
            let stored = side == Side::Build || join.strategy == Strategy::Shuffle;
            let fate = above.fate.max(if stored { Fate::Stored } else { Fate::Joined });
            let plan = if side == Side::Probe { &mut join.probe } else { &mut join.build };
            let is_taken = self.offer(offer, plan, column, Above { fate, can_fail, ..above });
            self.note_distortion(offer, is_taken && distorts);
            taken |= is_taken;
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
        if scan
            .runtime_filters
            .iter()
            .any(|it| (it.column, it.key) == (column, offer.key) && it.side == offer.side)
        {
            return false;
        }
        let left = self.narrowings.iter().map(|narrowing| match *narrowing {
            Narrowing::Rows { scan: id, share, .. } if id == scan.id => share,
            _ => 1.0,
        });
        let rows = self.situation.estimates.scan_rows(scan.id) * scan.share * left.product::<f64>();
        let (hoped, expected) = offer.passing(self.situation.estimates, column);
        // A filter that is missing costs far more than a vain one, where rows would be stored.
        let least = if fate == Fate::Stored { hoped } else { expected };
        let dropped = 1.0 - (least + expected) / 2.0;
        let fills_range = 2.0 * offer.distinct > offer.span.room();
        let most = if fills_range { MOST_PASSING_A_RANGE } else { MOST_PASSING };
        // The scan's other columns are not decoded for a row that the filter drops.
        let others = scan.fields.iter().map(|field| &field.1).filter(|&&other| other != column);
        let width = self.situation.estimates.width(others);
        let decoding = cost::scan(1.0, width) - cost::scan(1.0, 0.0);
        let sending = if fate == Fate::Stored {
            self.situation.costs.sent(1.0, KEY_BYTES + width)
        } else {
            0.0
        };
        let scanned = self.situation.estimates.table_rows[scan.table.index()] * scan.share;
        let negligible = NEGLIGIBLE_SHARE_OF_A_SCAN * cost::scan(scanned, width);
        let saved = rows * dropped * (fate.nanoseconds() + decoding + sending);
        let saved = if least > most { 0.0 } else { saved.max(negligible) };
        let keys = offer.rows.0 as f64;
        let cost = cost_of_filter(self.situation.costs, keys, scanned);
        // A fetch of late columns was planned for this filter, and each key passes exactly one row.
        let is_fetch = self.situation.estimates.is_row_position(column);
        if has_too_many_keys(self.situation.estimates, self.situation.costs, offer.key, keys)
            || (scanned < FEWEST_ROWS_SCANNED || saved < cost) && !self.insists && !is_fetch
        {
            return false;
        }
        let (id, estimates) = (self.next_broadcast.advance(), self.situation.estimates);
        scan.runtime_filters.push(RuntimeFilter {
            id,
            column,
            side: offer.side.to_vec(),
            key: offer.key,
            rows: offer.rows,
        });
        // The keys may lie where the files have next to none, which no count of values tells.
        let most = estimates.sift(scan).len() as f64 / scan.rows.len().max(1) as f64 * scanned;
        let is_refuted = !is_fetch && self.is_far_below(most, rows * expected);
        self.narrowings.extend(is_refuted.then_some(Narrowing::Order));
        self.narrowings.push(Narrowing::Rows {
            scan: scan.id,
            share: if is_refuted { most / rows } else { expected },
            unchecked: (!is_fetch).then_some(rows),
        });
        true
    }

    /// Keys that are too many to send still have a range. It may rule out row groups, which costs the
    /// workers nothing, or single rows, which is worth a comparison if they would be stored.
    fn offer_span(
        &mut self,
        offer: &Offer<'_>,
        scan: &mut Scan,
        column: ColumnId,
        fate: Fate,
    ) -> bool {
        let (estimates, pair) = (self.situation.estimates, (column, offer.key));
        if scan.spans.contains_key(&pair) {
            return false;
        }
        let before = estimates.sift(scan).len() as f64;
        let inside = estimates.share_of_range(scan, column, offer.span);
        scan.spans.insert(pair, offer.span);
        let left = estimates.sift(scan).len() as f64 / before.max(1.0);
        let skips = left <= MOST_PASSING_A_RANGE;
        let drops = fate == Fate::Stored && inside <= MOST_OF_A_TESTED_RANGE;
        let pays = (skips || drops || self.insists && inside < 1.0)
            && (before >= FEWEST_ROWS_SCANNED || self.situation.chaos.is_some());
        if pays {
            // Under skew, a small part of the range can have most of the rows.
            let unchecked = (!skips).then(|| estimates.scan_rows(scan.id) * scan.share);
            let share = if skips { left } else { inside };
            self.narrowings.push(Narrowing::Rows { scan: scan.id, share, unchecked });
            // The bounds of its files have counted that, and no sample will follow.
            let is_refuted = self.is_far_below(left * before, before);
            self.narrowings.extend(is_refuted.then_some(Narrowing::Order));
        } else {
            scan.spans.remove(&pair);
        }
        pays
    }
}
