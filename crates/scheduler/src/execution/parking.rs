//! Parks a query, on request or for its processor budget, and lets it go on.
//!
//! A parked query starts no attempts but copies. Its running attempts may end, unless little is lost by
//! giving them up. It then releases its broadcasts, and has a second copy made of each output that it
//! still needs, since some worker will probably be lost while it waits. Parking is journaled, so it
//! outlasts a takeover.

use std::collections::BTreeSet;
use std::time::Duration;

use pivotwell_protocol::forecast::time_in_words;
use pivotwell_protocol::parking::{CpuBudget, Directive, DirectiveKind, Overrun, ParkingCause};
use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{Error, Order, SqlState, UserLimits};
use serde::{Deserialize, Serialize};

use super::{QueryExecution, QueryState};
use crate::context::Context;
use crate::event::Action;
use crate::journal::Entry;
use crate::ledger::{LAST_PLANNED_STAGE, is_copier};

/// A forecast parks a query once it has been over the budget for this long, while the query computed.
const TIME_TO_BELIEVE: Duration = Duration::from_millis(500);
/// Running attempts are given up once they have done less than this share of the query's whole work...
const NEGLIGIBLE: f64 = 0.01;
/// ... or have had this long to end.
const LONGEST_WIND_DOWN: Duration = Duration::from_secs(15);
const TIME_BETWEEN_COPIES: Duration = Duration::from_millis(500);

/// What a takeover must know.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ParkingRecord {
    cause: Option<ParkingCause>,
    /// The number of the last directive.
    obeyed: u64,
    is_past_own_budget: bool,
    is_past_limit: bool,
}

#[derive(Debug, Default)]
pub struct Parking {
    pub record: ParkingRecord,
    pub budget: CpuBudget,
    over_budget_since: Option<Duration>,
    /// When this owner said that it is parked.
    since: Option<Duration>,
    has_released: bool,
    copy_at: Duration,
}

impl QueryExecution {
    pub fn parked_for(&self) -> Option<ParkingCause> {
        self.parking.record.cause
    }

    pub fn is_parked(&self) -> bool {
        self.parked_for().is_some()
    }

    pub fn set_budget(&mut self, budget: CpuBudget) {
        self.parking.budget = budget;
    }

    /// Whether a parked query has a copy to make.
    pub(super) fn wants_copies(&self) -> bool {
        self.ledger.next_wanting(Some(LAST_PLANNED_STAGE)).is_some()
    }

    pub fn take_directive(&mut self, cx: &mut Context<'_>, Directive { number, kind }: Directive) {
        let mut record = self.parking.record;
        if number <= std::mem::replace(&mut record.obeyed, number) {
            return;
        }
        match (kind, record.cause) {
            (DirectiveKind::Park, None) if self.parking.budget.overrun.may_park() => {
                record.cause = Some(ParkingCause::Request)
            }
            (DirectiveKind::Park, _) | (_, None) => {}
            (DirectiveKind::Resume, Some(ParkingCause::Limit)) => {}
            (_, Some(cause)) => {
                record.cause = None;
                record.is_past_own_budget |= cause != ParkingCause::Request;
                record.is_past_limit |= cause == ParkingCause::Limit;
                self.parking = Parking { budget: self.parking.budget, ..Parking::default() };
                self.ledger.retire_copies(|_| false);
                cx.actions.push(Action::Requeue { query: self.term.query });
            }
        }
        self.record_parking(cx, record);
    }

    fn record_parking(&mut self, cx: &mut Context<'_>, record: ParkingRecord) {
        self.enter(cx, &Entry::Parking(record));
        if self.journal.is_recoverable() {
            self.journal.await_save();
        }
    }

    pub fn may_need_parking(&self, limits: &UserLimits) -> bool {
        self.is_parked() || self.parking.budget.own.or(limits.cpu_budget).is_some()
    }

    /// To be called at each tick, with the `limits` of its user.
    pub fn tend_parking(&mut self, cx: &mut Context<'_>, limits: &UserLimits) {
        if !self.is_parked() {
            self.check_budget(cx, limits.cpu_budget);
        }
        let Some(cause) = self.parked_for() else { return };
        let query = self.term.query;
        if self.parking.since.is_none() {
            let notice = self.parking_notice(cause, limits);
            cx.actions.push(Action::Park { query, cause, notice });
        }
        let parked_for = cx.now.saturating_sub(*self.parking.since.get_or_insert(cx.now));
        if parked_for > limits.parked_time {
            let time = time_in_words(limits.parked_time);
            let message = format!("canceling statement that has been parked for {time}");
            return self.fail(Error::new(SqlState::QUERY_CANCELED, message));
        }
        if !self.parking.has_released {
            self.wind_down(cx, parked_for);
        }
        if cx.now >= self.parking.copy_at && !self.awaits_claims() {
            self.parking.copy_at = cx.now + TIME_BETWEEN_COPIES;
            self.copy_needed_outputs(cx);
        }
    }

    /// The processor time that it has used, and that it is expected to need in all.
    fn processor_time(&self) -> (Duration, Option<Duration>) {
        let expenses = &self.trace.expenses;
        let (used, left) = (expenses.costs().cpu, self.remaining().map(|it| it.work));
        (used, left.map(|left| used + Duration::from_secs_f64(left * expenses.computing_share())))
    }

    fn check_budget(&mut self, cx: &mut Context<'_>, limit: Option<Duration>) {
        let Parking { record, budget: CpuBudget { own, overrun }, .. } = self.parking;
        let limit = limit.filter(|_| !record.is_past_limit);
        let own = own.filter(|_| !record.is_past_own_budget);
        if limit.or(own).is_none() || !matches!(self.state, QueryState::Executing(_)) {
            return;
        }
        let (used, expected) = self.processor_time();
        let passed_by = |time: Duration| {
            let passes = |budget: Option<Duration>| budget.is_some_and(|it| time > it);
            let causes = [(limit, ParkingCause::Limit), (own, ParkingCause::OwnBudget)];
            causes.into_iter().find(|it| passes(it.0)).map(|it| it.1)
        };
        let foreseen = expected.filter(|_| overrun == Overrun::Parks).and_then(passed_by);
        let since = &mut self.parking.over_budget_since;
        *since =
            foreseen.filter(|_| !self.ledger.attempts().is_empty()).and(since.or(Some(cx.now)));
        let is_believed = since.is_some_and(|since| cx.now >= since + TIME_TO_BELIEVE);
        match (foreseen.filter(|_| is_believed).or(passed_by(used)), overrun) {
            (cause @ Some(_), Overrun::Parks | Overrun::ParksUnforeseen) => {
                self.record_parking(cx, ParkingRecord { cause, ..record })
            }
            (Some(ParkingCause::Limit), Overrun::Fails) => {
                let time = time_in_words(limit.unwrap_or_default());
                let message = format!("the statement has used up its cpu_budget of {time}");
                let error = Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message)
                    .with_detail(
                        "An administrator has set that budget, and a write cannot be parked.",
                    );
                self.fail(error)
            }
            _ => {}
        }
    }

    fn parking_notice(&self, cause: ParkingCause, limits: &UserLimits) -> Error {
        let (id, CpuBudget { own, overrun }) = (self.term.query.0, self.parking.budget);
        let (budget, who) = match cause {
            ParkingCause::Request => (None, "Run"),
            ParkingCause::OwnBudget => (own, "Run"),
            ParkingCause::Limit => (limits.cpu_budget, "Have an administrator run"),
        };
        let budget = budget.map(|it| format!(" ({})", time_in_words(it))).unwrap_or_default();
        let expiry = time_in_words(limits.parked_time);
        let notice = Error::new(
            SqlState::WARNING,
            format!("query {id} is parked: {cause}{budget}"),
        )
        .with_hint(format!(
            "{who} RESUME QUERY {id} or CANCEL QUERY {id} in another session, within {expiry}."
        ));
        let (used, Some(all)) = self.processor_time() else { return notice };
        if overrun != Overrun::Parks {
            return notice;
        }
        let ([used, all], because) = ([used, all].map(time_in_words), self.describe_cause());
        let because = because.map(|it| format!(": {it}")).unwrap_or_default();
        notice.with_detail(format!("It has used {used} of about {all} of processor time{because}."))
    }

    fn wind_down(&mut self, cx: &mut Context<'_>, parked_for: Duration) {
        let whole = self.service.as_secs_f64() + self.remaining().map_or(0.0, |it| it.work);
        if self.underway.all().as_secs_f64() > NEGLIGIBLE * whole && parked_for < LONGEST_WIND_DOWN
        {
            return;
        }
        let attempts = self.ledger.attempts().iter();
        let running = attempts
            .filter(|&(&id, it)| !is_copier(it.stage) && !self.releases.is_unfetched(it.slice, id));
        for id in Vec::from_iter(running.map(|(&id, _)| id)) {
            self.abandon(cx, id, DiscardReason::Parked);
        }
        let stages = self.ledger.wanting().iter().map(|&id| &self.ledger.stage(id).stage);
        for broadcast in BTreeSet::from_iter(stages.flat_map(|it| it.fragment.broadcasts())) {
            self.deployment.send_to_all(cx, &Order::Release { query: self.term.query, broadcast });
        }
        self.parking.has_released = true;
    }

    fn copy_needed_outputs(&mut self, cx: &Context<'_>) {
        if self.exclusions.trusted(cx.workers).nth(1).is_none() || cx.workers.are_disks_filling() {
            return;
        }
        for exchange in self.needed_exchanges() {
            if self.ledger.can_copy(exchange) && !self.ledger.is_written_by_a_relay(exchange) {
                self.ledger.want_replicas(exchange, |_| true);
            }
        }
    }
}
