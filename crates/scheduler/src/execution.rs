//! One query's execution: it carries reports to the ledger and the planner, and the planner's
//! commands to the workers.
//!
//! Each part of [`QueryExecution`] owns its state. The decisions that span several parts are in the
//! modules beneath this one: placement, speculation, recovery, late holders and takeover.

mod bounding;
mod late_holders;
mod need;
mod outgrown;
mod parking;
mod placement;
mod planning;
mod precautions;
mod recovery;
mod relays;
mod scratch;
mod speculation;
mod state;
mod takeover;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_planner::{Command, Planner};
use pivotwell_protocol::profile::{AttemptOutcome, DiscardReason, Profile, Progress};
use pivotwell_protocol::{
    Adaptation, AttemptId, Counts, Error, Failure, Finished, Order, Payer, PlanVersion, Result,
    Term, Totals, Usage, WorkerId,
};

use self::bounding::Underway;
use self::need::Outlook;
pub use self::need::PriceLevel;
use self::parking::Parking;
pub use self::parking::ParkingRecord;
pub use self::placement::{Placing, WORKERS_CONSIDERED};
use self::planning::Instruction;
pub use self::planning::{Outcome, Planned, Planning};
use self::precautions::Precautions;
use self::state::{QueryState, Standing};
use self::takeover::Takeover;
pub use self::takeover::{Replayed, cannot_resume};
use crate::admission::Wait;
use crate::context::Context;
use crate::deployment::Deployment;
use crate::event::Action;
use crate::exclusions::Exclusions;
use crate::expenses::{Activity, Expenses};
use crate::journal::{Commit, Entry, Journal};
use crate::ledger::{Attempt, Dismissed, Ledger, StageEntry};
use crate::missing::MissingFiles;
use crate::poison::{self, Poison};
use crate::release::{Page, PageState, Releases};
use crate::restarts::Reliance;
use crate::stalls::Stalls;
use crate::trace::Trace;
use crate::workers::Workers;

/// A query whose client has read nothing for this long keeps no degraded worker from restarting.
const LONGEST_UNREAD_PIN: Duration = Duration::from_secs(10);
/// A ledger of more slices than this is not freed on the scheduling thread.
const LARGE_LEDGER: usize = 1024;

#[derive(Debug)]
pub struct QueryExecution {
    term: Term,
    state: QueryState,
    /// It is shared only while another thread [goes on from it](planning).
    planner: Arc<Planner>,
    /// What has come meanwhile.
    put_off: VecDeque<(AttemptId, Outcome)>,
    deployment: Deployment,
    ledger: Ledger,
    journal: Journal,
    /// `None` under the query's first owner.
    takeover: Option<Takeover>,
    releases: Releases,
    exclusions: Exclusions,
    stalls: Stalls,
    /// It has made room on the disks, and starts no attempts.
    is_suspended: bool,
    /// It waits for its turn for that room, and starts none either.
    is_held_back: bool,
    parking: Parking,
    precautions: Precautions,
    poison: Poison,
    files: MissingFiles,
    totals: Totals,
    trace: Box<Trace>,
    /// The slot time that the query has used.
    service: Duration,
    underway: Underway,
    outlook: Outlook,
    /// One more than the times that the query has started over.
    starts: u32,
    /// Where the next search for stragglers begins.
    next_to_examine: AttemptId,
}

/// What the scheduler may ask of a query.
impl QueryExecution {
    pub fn term(&self) -> Term {
        self.term
    }

    pub fn totals(&self) -> Totals {
        Totals { costs: self.trace.expenses.costs(), ..self.totals }
    }

    pub fn slices(&self) -> Progress {
        self.planner.slices()
    }

    /// What most of its remaining work is owed to.
    pub fn describe_cause(&self) -> Option<String> {
        let hot_key = |stage| self.trace.expenses.hottest_key(&self.planner, stage);
        Some(self.planner.describe_cause(self.work_left().cause.as_ref()?, hot_key))
    }

    pub fn profile(&self, now: Duration) -> Option<Profile> {
        self.trace.profile(&self.planner, now)
    }

    pub fn age(&self, now: Duration) -> Duration {
        self.trace.age(now)
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn program(&self) -> poison::Program<'_> {
        let (user, bytes) = (self.deployment.user(), self.deployment.program_bytes());
        poison::Program { query: self.term.query, user, bytes }
    }

    pub fn slot_time_used(&self) -> Duration {
        self.service
    }

    pub fn is_queued(&self) -> bool {
        self.state.admission_budget().is_some()
    }

    /// False for an admitted query, which needs no budget.
    pub fn has_admission_budget_left(&self) -> bool {
        self.state.admission_budget().is_some_and(|budget| self.service < budget)
    }

    pub fn has_ended(&self) -> bool {
        self.state.has_ended()
    }

    /// What the query would lose if `worker` restarted now.
    pub fn reliance_on(&self, worker: WorkerId, workers: &Workers, now: Duration) -> Reliance {
        if !self.deployment.workers().contains(&worker) {
            return Reliance::None;
        }
        // While all of its replicas stand, a query survives the loss of any one worker.
        let is_safe = || {
            !self.ledger.lacks_replicas()
                && workers
                    .by_load()
                    .any(|(other, _)| other != worker && self.exclusions.favours(other, now))
        };
        let is_forgotten =
            self.is_parked() || self.releases.unread_for(now) >= Some(LONGEST_UNREAD_PIN);
        let at_stake = if is_forgotten { Reliance::Precious } else { Reliance::Irreplaceable };
        if self.journal.is_recoverable() && self.releases.has_page_on(worker) {
            return at_stake;
        }
        let is_draining = workers.get(worker).is_some_and(|it| it.draining);
        match self.ledger.relies_on(worker) {
            false if is_draining && self.would_miss(worker) => Reliance::Recomputable,
            false => Reliance::None,
            true if self.ledger.has_unrepeatable_on(worker) && !is_safe() => at_stake,
            true if self.planner.writes_files() => Reliance::Write,
            true if self.ledger.has_unrepeatable_on(worker) => Reliance::Precious,
            true if is_draining && !self.would_miss(worker) => Reliance::None,
            true => Reliance::Recomputable,
        }
    }
}

impl QueryExecution {
    pub fn new(
        term: Term,
        mut planner: Box<Planner>,
        program: bytes::Bytes,
        recoverable: bool,
    ) -> Self {
        planner.pause_early();
        Self {
            term,
            state: QueryState::Executing(Standing::Queued { admission_budget: Duration::ZERO }),
            planner: planner.into(),
            put_off: VecDeque::new(),
            deployment: Deployment::new(program),
            ledger: Ledger::default(),
            journal: Journal::new(recoverable),
            takeover: None,
            releases: Releases::default(),
            exclusions: Exclusions::default(),
            stalls: Stalls::default(),
            is_suspended: false,
            is_held_back: false,
            parking: Parking::default(),
            precautions: Precautions::default(),
            poison: Poison::default(),
            files: MissingFiles::default(),
            totals: Totals { plan_version: PlanVersion(1), ..Totals::default() },
            trace: Box::default(),
            service: Duration::ZERO,
            underway: Underway::default(),
            outlook: Outlook::default(),
            starts: 1,
            next_to_examine: AttemptId::default(),
        }
    }

    pub fn charge_to(&mut self, payer: Payer) {
        self.deployment.charge_to(payer);
    }

    /// Queues the query, which may use `budget` more slot time before it is admitted.
    pub fn enqueue(&mut self, budget: Duration) {
        self.state.set_standing(Standing::Queued { admission_budget: self.service + budget });
    }

    pub fn admit(&mut self) {
        self.state.set_standing(Standing::Admitted);
    }

    pub fn start(&mut self, cx: &mut Context<'_>) {
        self.enter(cx, &Entry::Started);
    }

    pub fn fail(&mut self, error: Error) {
        self.state.end(Err(error));
    }

    /// Ends the query after a panic, whatever outcome it had reached before.
    pub fn fail_after_panic(&mut self) {
        let error = Error::internal("the query's scheduling broke an invariant");
        self.state = QueryState::Ended(Err(error));
    }

    /// The oldest unanswered [`Action::Save`] has become durable.
    pub fn saved(&mut self) {
        self.journal.saved();
    }

    /// The coordinator itself stood still for `lapse`, which counts toward no timeout.
    pub fn forgive(&mut self, lapse: Duration) {
        self.files.forgive(lapse);
    }

    pub fn expenses(&mut self) -> &mut Expenses {
        &mut self.trace.expenses
    }

    /// Takes what a worker has used, also for attempts that have failed or were dismissed.
    pub fn used(&mut self, cx: &mut Context<'_>, worker: WorkerId, usage: Usage) {
        for &(id, stage, ref attempt) in &usage.attempts {
            self.note_slot_time(id, attempt.busy);
            if let Some(locality) = self.ledger.locality_mut(stage) {
                locality.note_bytes_read(attempt.scanned);
            }
            for &(join, bytes) in &attempt.spilled_joins {
                if self.planner.is_new_spill(stage, join) {
                    self.enter(cx, &Entry::Spilled { stage, join, bytes });
                }
            }
        }
        cx.workers.serve_credits.note_traffic(worker, &usage.traffic, cx.now);
        self.trace.expenses.used(cx.now, worker, usage);
    }

    /// Notes what the query does until the next step. Returns for how long it has waited for nothing
    /// but its client, if it does. A parked query may wait for ever.
    pub fn note_activity(&mut self, now: Duration, slots: u32) -> Option<Duration> {
        let wait = self.is_at_rest().then(|| self.wait(now)).flatten();
        let activity = match wait {
            Some(Wait::Slots) => Activity::Queued,
            Some(Wait::Client | Wait::Parked(_)) => Activity::WaitingForClient,
            _ => Activity::Working,
        };
        self.trace.expenses.pass_time(now, slots, activity);
        self.releases.set_unread(wait == Some(Wait::Client), now);
        self.releases.unread_for(now).or(self.is_parked().then_some(Duration::MAX))
    }

    /// Journals what has happened, and acts on it.
    fn enter(&mut self, cx: &mut Context<'_>, entry: &Entry<'_>) {
        match self.journal.append(entry) {
            Ok(()) => self.apply(cx, entry),
            Err(error) => self.fail(error),
        }
    }

    /// Acts on a journal entry, in the same way for a running query and for a replay.
    fn apply(&mut self, cx: &mut Context<'_>, entry: &Entry<'_>) {
        match *entry {
            Entry::Started => self.consult(cx, Planner::start),
            Entry::LookupOutgrown => self.consult(cx, Planner::outgrow_lookup),
            Entry::LookupNeedsFiles(ref keys) => {
                self.consult(cx, |planner| planner.locate_keys(keys));
            }
            Entry::Continue => self.consult(cx, Planner::go_on_to_the_end),
            Entry::StartedOver => self.void_all(cx),
            Entry::Counted { stage, slice, ref counts } => {
                self.consult(cx, |planner| planner.progress(stage, slice, counts));
            }
            Entry::Parking(record) => self.parking.record = record,
            Entry::Bypassed => self.bypass_relays(cx),
            Entry::Divided { stage, slice, ways } => {
                self.consult(cx, |planner| planner.divide(stage, slice, ways));
            }
            Entry::Cut(stage, stretch) => {
                self.consult(cx, |planner| planner.cut_more(stage, stretch))
            }
            Entry::Refused { join, needed, available } => {
                self.consult(cx, |planner| planner.refused(join, needed, available));
            }
            Entry::Spilled { stage, join, bytes } => {
                self.consult(cx, |planner| planner.spilled(stage, join, bytes));
            }
            Entry::Scattered { stage, slice, join } => {
                self.consult(cx, |planner| planner.scattered(stage, slice, join));
            }
            Entry::Committed { commit, ref address, ref finished } => {
                self.committed(cx, commit, address, finished)
            }
            Entry::Replaced { lost, by } => {
                self.releases.replace(lost, by, self.journal.await_save());
            }
            Entry::Consumed(rows) => self.releases.consume(cx, self.term.query, rows, &self.ledger),
            Entry::Copied { .. } | Entry::Waited { .. } | Entry::Checked { .. } => {}
        }
    }

    /// Asks for a save of the journal if one is due.
    fn save(&mut self, cx: &mut Context<'_>) {
        if self.journal.is_save_due(cx.now) {
            let (digest, attempts_retried) = (self.journal.digest(), self.totals.attempts_retried);
            self.enter(cx, &Entry::Checked { digest, attempts_retried });
            let save = self.journal.take_save(self.totals());
            cx.actions.push(Action::Save { query: self.term.query, save });
        }
    }

    /// Tells the planner something, and does what it answers. Only an [`Entry`] may lead here.
    fn consult(&mut self, cx: &mut Context<'_>, tell: impl FnOnce(&mut Planner) -> Vec<Command>) {
        self.trace.begin(cx.now, &self.planner);
        let (planner, versions) =
            (Arc::make_mut(&mut self.planner), Arc::make_mut(&mut self.trace.versions));
        let instructions =
            planning::consult(planner, versions, self.journal.is_recoverable(), tell);
        self.obey(cx, instructions);
    }

    fn obey(&mut self, cx: &mut Context<'_>, instructions: Vec<Instruction>) {
        let query = self.term.query;
        for instruction in instructions {
            let command = match instruction {
                Instruction::Launch { entry, digest } => {
                    self.launch(cx, *entry, digest);
                    continue;
                }
                Instruction::Other(command) => *command,
            };
            match command {
                Command::Record(adaptation) => {
                    self.totals.plan_version = adaptation.version;
                    let rows_streamed = self.totals.rows_streamed;
                    self.journal.log(Adaptation { rows_streamed, ..adaptation });
                }
                Command::Launch(_) => self.fail(Error::internal("a stage was not prepared")),
                Command::Extend { stage, slices, uncut } => {
                    self.trace.add_slices(stage, slices.len());
                    self.journal.note_slices(&slices);
                    self.ledger.extend_stage(stage, slices, uncut);
                }
                Command::Divide { stage, slice, parts } => {
                    self.trace.add_slices(stage, parts.len() - 1);
                    self.journal.note_slices(&parts);
                    self.ledger.divide_slice(stage, slice, parts);
                }
                Command::Stop(stage) => {
                    self.outlook.is_stale = true;
                    let dismissed = self.ledger.retire(stage);
                    self.dismiss(cx, dismissed, DiscardReason::Pivot);
                }
                Command::SetAside { stage, slice } => {
                    let dismissed = self.ledger.retire_slice(stage, slice);
                    self.dismiss(cx, dismissed, DiscardReason::Pivot);
                }
                Command::Discard(exchange) => {
                    let dismissed = self.ledger.discard(exchange);
                    self.dismiss(cx, dismissed, DiscardReason::Pivot);
                    let stages = self.ledger.stages();
                    self.trace.expenses.discard_stages(DiscardReason::Pivot, |id| {
                        stages
                            .get(&id)
                            .is_some_and(|it| it.stage.fragment.sink.exchange == exchange)
                    });
                }
                Command::Release(broadcast) => {
                    self.deployment.send_to_all(cx, &Order::Release { query, broadcast });
                }
                Command::Bypass => self.bypass_relays(cx),
                Command::Finish => self.finish(cx),
                Command::Fail(error) => self.fail(error),
            }
        }
    }

    fn launch(&mut self, cx: &Context<'_>, mut entry: StageEntry, digest: u64) {
        self.outlook.is_stale = true;
        self.trace.launched(cx.now, &entry.stage);
        self.journal.note_launch(digest);
        if let Some(takeover) = &self.takeover {
            entry.rename_hints(|worker| takeover.current_id(worker));
        }
        self.ledger.add_entry(entry);
    }

    /// The planner has finished. All that is left is to get the released pages to the client.
    fn finish(&mut self, cx: &mut Context<'_>) {
        self.state.finish(Ok(()));
        if self.journal.is_recoverable() {
            self.journal.await_save();
        }
        let planned = self.ledger.stages().iter().filter(|(_, entry)| entry.is_planned());
        for stage in planned.map(|(&id, _)| id).collect::<Vec<_>>() {
            let dismissed = self.ledger.retire(stage);
            self.dismiss(cx, dismissed, DiscardReason::QueryEnded);
        }
    }

    /// Ends each step: checks the ledger, saves and delivers what is due, and ends the query if that
    /// was all.
    pub fn flush(&mut self, cx: &mut Context<'_>) {
        if let Err(broken) = self.ledger.check_if_due() {
            self.fail(broken);
        }
        self.save(cx);
        if self.state.has_ended() {
            return;
        }
        self.send_planner_away(cx);
        self.releases.collect(cx, self.term.query, &self.ledger);
        let delivered = self.releases.deliver(cx, self.term.query, &self.journal);
        let QueryState::Finishing(_, outcome) = &self.state else { return };
        // An error must not reach the client before the released rows, unless those are missing.
        let is_over = delivered || outcome.is_err() && self.releases.lacks_a_page();
        if is_over && !self.journal.is_awaited() {
            self.state.end(outcome.clone().and_then(|()| self.ledger.check_sample()));
        }
    }

    /// Has workers stop these attempts, and drop what they wrote.
    fn dismiss(&mut self, cx: &mut Context<'_>, dismissed: Dismissed, reason: DiscardReason) {
        for (attempt, worker) in dismissed {
            self.underway.end(attempt);
            self.trace.ended(cx.now, attempt, AttemptOutcome::Dismissed);
            self.trace.expenses.dismissed(cx.now, attempt, reason);
            cx.send(worker, Order::Cancel { query: self.term.query, attempt });
        }
    }

    /// Takes the counts of a running attempt, from its worker's heartbeat.
    pub fn progress(&mut self, cx: &mut Context<'_>, id: AttemptId, counts: &Counts) {
        let Some(attempt @ Attempt { stage, slice, .. }) = self.ledger.note_progress(id, counts)
        else {
            return;
        };
        self.underway.note_counts(id, counts);
        let rows = self.ledger.stage(stage).stage.slices[slice].positions.len().max(1);
        if let Some(locality) = self.ledger.locality_mut(stage) {
            locality.note_share(&attempt, counts.scanned.0 as f64 / rows as f64, cx.now);
        }
        let is_followed =
            self.ledger.stage(stage).is_planned() && matches!(self.state, QueryState::Executing(_));
        if is_followed && !self.is_planner_away() && self.planner.is_news(stage, slice, counts) {
            self.enter(cx, &Entry::Counted { stage, slice, counts: Cow::Borrowed(counts) });
        }
    }

    /// Takes a worker's last report of an attempt. A slice of the result commits only once the
    /// coordinator has fetched its rows.
    fn ended(&mut self, cx: &mut Context<'_>, id: AttemptId, outcome: Result<Finished, Failure>) {
        if let Some(error) = self.poison.verdict(id, &outcome) {
            return self.fail(error);
        }
        let Some(&attempt) = self.ledger.attempts().get(&id) else { return };
        let finished = match outcome {
            Ok(finished) => finished,
            Err(Failure::TooLarge) => return self.enter(cx, &Entry::LookupOutgrown),
            Err(Failure::NeedsFiles(keys)) if !self.recomputes(id) => {
                return self.enter(cx, &Entry::LookupNeedsFiles(keys));
            }
            Err(failure) => return self.failed(cx, id, failure),
        };
        self.service += finished.counts.busy;
        self.underway.end(id);
        let fragment = &self.ledger.stage(attempt.stage).stage.fragment;
        let marks = fragment.side_sinks().map(|sink| sink.exchange);
        if !finished
            .outputs
            .iter()
            .map(|output| output.exchange)
            .eq([fragment.sink.exchange].into_iter().chain(marks))
        {
            return self.fail(Error::internal(format!(
                "{id} reported outputs that its fragment does not have"
            )));
        }
        let rows = finished.outputs[0].size.rows;
        if !self.ledger.stage(attempt.stage).is_result() || rows.0 == 0 || self.recomputes(id) {
            return self.commit(cx, id, &finished);
        }
        self.releases.offer(attempt.slice, id, finished);
    }

    /// Whether the attempt's slice has committed before. A result slice is recomputed only for its
    /// marks or to replace a lost page, and is not released again.
    fn recomputes(&self, id: AttemptId) -> bool {
        let attempt = self.ledger.attempts().get(&id);
        attempt
            .is_some_and(|attempt| self.ledger.slice(attempt.stage, attempt.slice).places.is_some())
    }

    fn collected(&mut self, cx: &mut Context<'_>, id: AttemptId, outcome: Result<(), Failure>) {
        if self.refetched(cx.now, id, &outcome) {
            return;
        }
        let finished =
            self.releases.end_collecting(id).filter(|_| self.ledger.attempts().contains_key(&id));
        match (finished, outcome) {
            (Some(finished), Ok(())) => self.commit(cx, id, &finished),
            (Some(_), Err(failure)) => self.failed(cx, id, failure),
            (None, _) => cx.actions.push(Action::Discard { query: self.term.query, attempt: id }),
        }
    }

    fn commit(&mut self, cx: &mut Context<'_>, id: AttemptId, finished: &Finished) {
        let Some(&attempt) = self.ledger.attempts().get(&id) else { return };
        if self.ledger.is_stale_copy(&attempt, finished.outputs[0].size.rows) {
            self.abandon(cx, id, DiscardReason::InputLost);
            return;
        }
        self.exclusions.note_commit();
        self.poison.acquit(attempt.stage, attempt.slice);
        self.judge(cx, &attempt, &finished.counts);
        let address = cx.address_of(attempt.worker);
        self.trace.ended(cx.now, id, AttemptOutcome::Committed);
        if let Some(holder) = self.ledger.first_holder(attempt.stage, attempt.slice) {
            self.trace.expenses.recompute(attempt.stage, attempt.slice, holder);
            self.totals.attempts_retried += 1;
        }
        self.trace.expenses.committed(cx.now, id, finished.counts.scanned);
        if let Some((other_attempts, copied)) = self.ledger.commit_copy(id, &address) {
            self.enter(cx, &copied);
            return self.dismiss(cx, other_attempts, DiscardReason::Outrun);
        }
        let entry = self.ledger.stage(attempt.stage);
        if let Some(places @ [(exchange, position), ..]) =
            entry.slices[attempt.slice].places.as_deref()
            && !entry.stage.repeatable
            && !entry.is_result()
            && !self.planner.may_replace(places, finished)
        {
            let lost_with = self.ledger.exchanges()[exchange].outputs[*position].address.clone();
            return self.start_over(cx, &lost_with);
        }
        let Attempt { stage, slice, worker, started_at } = attempt;
        let took = cx.now.saturating_sub(started_at);
        let commit = Commit { attempt: id, stage, slice, worker, took };
        let (address, finished) = (address.into(), Cow::Borrowed(finished));
        self.enter(cx, &Entry::Committed { commit, address, finished });
    }

    /// Acts on a commit that is in the journal.
    fn committed(
        &mut self,
        cx: &mut Context<'_>,
        commit: Commit,
        address: &str,
        finished: &Finished,
    ) {
        let Commit { attempt: id, stage, slice, worker, .. } = commit;
        // In a replay the ledger's holder is `NOBODY`, and `worker` is the id that an earlier owner
        // used.
        let Some(holder) = self.ledger.attempts().get(&id).map(|it| it.worker) else { return };
        let Some((other_attempts, first)) = self.ledger.commit(id, address, finished, cx.now)
        else {
            return;
        };
        self.dismiss(cx, other_attempts, DiscardReason::Outrun);
        let spent = self.ledger.drop_fetched(stage, slice);
        self.dismiss(cx, spent, DiscardReason::InputLost);
        self.totals.bytes_shuffled += finished.counts.shuffled;
        self.totals.bytes_broadcast += finished.counts.broadcast;
        self.totals.bytes_spilled += finished.counts.spilled;
        if !first {
            let entry = self.ledger.stage(stage);
            if let Some(places) = entry.slices[slice].places.clone().filter(|_| entry.is_planned())
            {
                for (exchange, growth) in self.planner.growth(&places, finished) {
                    self.ledger.grow(exchange, growth, self.planner.broadcast_limit());
                }
                self.consult(cx, |planner| planner.recommit(stage, &places, worker, finished));
            }
            return;
        }
        if self.ledger.stage(stage).is_result() {
            let (size, page_state) = (finished.outputs[0].size, PageState::Held);
            let page = Page { stage, slice, attempt: id, holder, size, page_state };
            let ordered = self.ledger.stage(stage).stage.ordered;
            self.releases.release(page, ordered, &mut self.totals.rows_streamed, &mut self.journal);
        }
        self.consult(cx, |planner| planner.commit(stage, slice, worker, finished));
    }

    /// Frees the workers of an ended query. After a takeover they keep its outputs for the next owner.
    pub fn close(mut self, cx: &mut Context<'_>) {
        let query = self.term.query;
        let goes_on = matches!(&self.state, QueryState::Ended(Err(error)) if error.is_taken_over());
        let order = if goes_on { Order::Leave { query } } else { Order::Close { query } };
        self.deployment.send_to_all(cx, &order);
        self.trace.close(cx.now);
        let totals = self.totals();
        let Self { state, planner, trace, ledger, .. } = self;
        if ledger.slice_count() > LARGE_LEDGER {
            cx.actions.push(Action::Free(Box::new(ledger)));
        }
        let outcome = match state {
            QueryState::Ended(outcome) => outcome,
            _ => Err(Error::internal("a query was closed while it ran")),
        };
        cx.actions.push(Action::End { query, outcome, totals, planner, trace });
    }
}
