//! One running query: it carries reports to the ledger and the planner, and the planner's commands
//! to the workers.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_planner::{Command, Planner};
use pivotwell_protocol::profile::{AttemptOutcome, DiscardReason};
use pivotwell_protocol::{
    Adaptation, AttemptId, Counts, Error, Failure, Finished, Order, Payer, PlanVersion, QueryId,
    Result, Term, Totals, WorkerId,
};

use crate::event::Action;
use crate::journal::{Commit, Entry, Journal};
use crate::ledger::{Attempt, Dismissed, Ledger};
use crate::missing::MissingFiles;
use crate::poison::Poison;
use crate::recovery::Exclusions;
use crate::release::{Page, PageState, Releases};
use crate::shares::Shares;
use crate::slow_holders::Complaints;
use crate::takeover::Takeover;
use crate::trace::Trace;
use crate::workers::Workers;

/// What a query may see and do during one step.
pub struct Context<'a> {
    pub now: Duration,
    pub workers: &'a mut Workers,
    pub shares: &'a Shares,
    pub actions: &'a mut Vec<Action>,
}

impl Context<'_> {
    pub fn send(&mut self, worker: WorkerId, order: Order) {
        if self.workers.get(worker).is_some() {
            self.actions.push(Action::Send { worker, order });
        }
    }
}

#[derive(Debug)]
pub struct Run {
    pub id: QueryId,
    pub epoch: u32,
    pub planner: Box<Planner>,
    pub program: bytes::Bytes,
    pub payer: Payer,
    pub ledger: Ledger,
    pub journal: Journal,
    /// `None` under the query's first owner.
    pub takeover: Option<Takeover>,
    pub releases: Releases,
    pub exclusions: Exclusions,
    pub poison: Poison,
    pub files: MissingFiles,
    pub complaints: Complaints,
    pub totals: Totals,
    pub trace: Box<Trace>,
    /// The workers that have been sent the program.
    pub opened: BTreeSet<WorkerId>,
    /// Result attempts that have finished on their workers, and are being fetched.
    pub collecting: BTreeMap<AttemptId, Finished>,
    /// The slot time that it has had.
    pub service: Duration,
    /// Until it is admitted: the slot time that it may have.
    pub trial: Option<Duration>,
    /// Since when it has done nothing but wait for a client that reads nothing.
    pub unread_since: Option<Duration>,
    /// How often it has been begun.
    pub starts: u32,
    /// How it will end, once the client has the pages that have been released.
    pub ending: Option<Result<()>>,
    /// Set once it is over.
    pub outcome: Option<Result<()>>,
}

impl Run {
    pub fn new(
        term: Term,
        planner: Box<Planner>,
        program: bytes::Bytes,
        recoverable: bool,
    ) -> Self {
        Self {
            id: term.query,
            epoch: term.epoch,
            planner,
            program,
            ledger: Ledger::default(),
            journal: Journal::new(recoverable),
            takeover: None,
            releases: Releases::default(),
            exclusions: Exclusions::default(),
            poison: Poison::default(),
            files: MissingFiles::default(),
            complaints: Complaints::default(),
            totals: Totals { plan_version: PlanVersion(1), ..Totals::default() },
            trace: Box::default(),
            opened: BTreeSet::new(),
            collecting: BTreeMap::new(),
            service: Duration::ZERO,
            trial: None,
            unread_since: None,
            payer: Payer::default(),
            starts: 1,
            ending: None,
            outcome: None,
        }
    }

    pub fn term(&self) -> Term {
        Term { query: self.id, epoch: self.epoch }
    }

    pub fn totals(&self) -> Totals {
        Totals { costs: self.trace.expenses.costs(), ..self.totals }
    }

    pub fn fail(&mut self, error: Error) {
        self.outcome.get_or_insert(Err(error));
    }

    /// Tells the planner something, and does what it answers. Only an [`Entry`] may lead here.
    pub fn consult(
        &mut self,
        cx: &mut Context<'_>,
        tell: impl FnOnce(&mut Planner) -> Vec<Command>,
    ) {
        let query = self.id;
        for command in self.trace.consult(cx.now, &mut self.planner, tell) {
            match command {
                Command::Record(adaptation) => {
                    self.totals.plan_version = adaptation.version;
                    let rows_streamed = self.totals.rows_streamed;
                    self.journal.log(Adaptation { rows_streamed, ..adaptation });
                }
                Command::Launch(mut stage) => {
                    self.journal.note_launch(&stage);
                    if let Some(takeover) = &self.takeover {
                        let hints = stage.slices.iter_mut().filter_map(|it| it.near.as_mut());
                        hints.for_each(|near| *near = takeover.current_id(*near));
                    }
                    self.ledger.add_stage(stage);
                }
                Command::Stop(stage) => {
                    let dismissed = self.ledger.retire(stage);
                    self.dismiss(cx, dismissed, DiscardReason::Pivot);
                }
                Command::Discard(exchange) => {
                    let dismissed = self.ledger.discard(exchange);
                    self.dismiss(cx, dismissed, DiscardReason::Pivot);
                    let stages = &self.ledger.stages;
                    self.trace.expenses.discard_stages(DiscardReason::Pivot, |id| {
                        stages
                            .get(&id)
                            .is_some_and(|it| it.stage.fragment.sink.exchange == exchange)
                    });
                }
                Command::Release(broadcast) => {
                    self.opened
                        .iter()
                        .for_each(|&worker| cx.send(worker, Order::Release { query, broadcast }));
                }
                Command::Finish => self.finish(cx),
                Command::Fail(error) => self.fail(error),
            }
        }
    }

    /// The planner is told no more. What is left is to get the pages to the client.
    fn finish(&mut self, cx: &mut Context<'_>) {
        self.ending.get_or_insert(Ok(()));
        if self.journal.recoverable {
            self.journal.await_save();
        }
        let planned = self.ledger.stages.iter().filter(|(_, entry)| entry.is_planned());
        for stage in planned.map(|(&id, _)| id).collect::<Vec<_>>() {
            let dismissed = self.ledger.retire(stage);
            self.dismiss(cx, dismissed, DiscardReason::QueryEnded);
        }
    }

    /// Ends each step: saves and delivers what is due, and ends the query if that was all.
    pub fn flush(&mut self, cx: &mut Context<'_>) {
        self.save(cx);
        if self.outcome.is_some() {
            return;
        }
        // An error that is due to the rows already released must not reach the client before them.
        let delivered =
            self.deliver(cx) || matches!(self.ending, Some(Err(_))) && self.releases.lacks_a_page();
        if delivered && !self.journal.is_awaited() {
            self.outcome = self.ending.clone();
        }
    }

    pub fn dismiss(&mut self, cx: &mut Context<'_>, dismissed: Dismissed, reason: DiscardReason) {
        for (attempt, worker) in dismissed {
            self.trace.ended(cx.now, attempt, AttemptOutcome::Dismissed);
            self.trace.expenses.dismissed(cx.now, attempt, reason);
            cx.send(worker, Order::Cancel { query: self.id, attempt });
        }
    }

    pub fn progress(&mut self, cx: &mut Context<'_>, id: AttemptId, counts: &Counts) {
        let Some(&Attempt { stage, slice, .. }) = self.ledger.attempts.get(&id) else { return };
        let Some(entry) = self.ledger.stages.get_mut(&stage) else { return };
        entry.slices[slice].shuffled = counts.shuffled;
        if entry.is_planned() && self.ending.is_none() && self.planner.is_news(stage, slice, counts)
        {
            self.enter(cx, &Entry::Counted { stage, slice, counts: Cow::Borrowed(counts) });
        }
    }

    pub fn ended(
        &mut self,
        cx: &mut Context<'_>,
        id: AttemptId,
        outcome: Result<Finished, Failure>,
    ) {
        if let Some(error) = self.poison.verdict(id, &outcome) {
            return self.fail(error);
        }
        let Some(&attempt) = self.ledger.attempts.get(&id) else { return };
        let mut finished = match outcome {
            Ok(finished) => finished,
            Err(failure) => return self.failed(cx, id, failure),
        };
        self.service += finished.counts.busy;
        let fragment = &self.ledger.stages[&attempt.stage].stage.fragment;
        let marks = fragment.joins().filter_map(|join| Some(join.marks.as_ref()?.exchange));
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
        let (exchange, rows) = (finished.outputs[0].exchange, finished.outputs[0].size.rows);
        if !self.ledger.stages[&attempt.stage].is_result() || rows.0 == 0 || self.recomputes(id) {
            return self.commit(cx, id, &finished);
        }
        let holder = cx
            .workers
            .get(attempt.worker)
            .map(|worker| worker.hello.address.clone())
            .unwrap_or_default();
        let inline = finished.inline_result.take();
        cx.actions.push(Action::Collect {
            query: self.id,
            attempt: id,
            exchange,
            holder,
            rows,
            inline,
        });
        self.collecting.insert(id, finished);
    }

    /// Whether the attempt's slice has committed before. A result slice is recomputed only for its
    /// marks or to replace a lost page, and is not released again.
    fn recomputes(&self, id: AttemptId) -> bool {
        let attempt = self.ledger.attempts.get(&id);
        attempt
            .is_some_and(|attempt| self.ledger.slice(attempt.stage, attempt.slice).places.is_some())
    }

    pub fn collected(&mut self, cx: &mut Context<'_>, id: AttemptId, outcome: Result<(), Failure>) {
        if self.refetched(cx.now, id, &outcome) {
            return;
        }
        let finished =
            self.collecting.remove(&id).filter(|_| self.ledger.attempts.contains_key(&id));
        match (finished, outcome) {
            (Some(finished), Ok(())) => self.commit(cx, id, &finished),
            (Some(_), Err(failure)) => self.failed(cx, id, failure),
            (None, _) => cx.actions.push(Action::Discard { query: self.id, attempt: id }),
        }
    }

    fn commit(&mut self, cx: &mut Context<'_>, id: AttemptId, finished: &Finished) {
        let Some(&attempt) = self.ledger.attempts.get(&id) else { return };
        self.poison.acquit(attempt.stage, attempt.slice);
        self.judge(cx, &attempt, &finished.counts);
        let address = cx
            .workers
            .get(attempt.worker)
            .map(|worker| worker.hello.address.clone())
            .unwrap_or_default();
        self.trace.ended(cx.now, id, AttemptOutcome::Committed);
        self.trace.expenses.committed(cx.now, id, finished.counts.scanned);
        if let Some((other_attempts, copied)) = self.ledger.commit_copy(id, &address) {
            self.enter(cx, &copied);
            return self.dismiss(cx, other_attempts, DiscardReason::Outrun);
        }
        let entry = &self.ledger.stages[&attempt.stage];
        if let Some(places @ [(exchange, position), ..]) =
            entry.slices[attempt.slice].places.as_deref()
            && !entry.stage.repeatable
            && !entry.is_result()
            && !self.planner.may_replace(places, finished)
        {
            let lost_with = self.ledger.exchanges[exchange].outputs[*position].address.clone();
            return self.start_over(cx, &lost_with);
        }
        let Attempt { stage, slice, worker, started_at } = attempt;
        let took = cx.now.saturating_sub(started_at);
        let commit = Commit { attempt: id, stage, slice, worker, took };
        let (address, finished) = (address.into(), Cow::Borrowed(finished));
        self.enter(cx, &Entry::Committed { commit, address, finished });
    }

    pub fn committed(
        &mut self,
        cx: &mut Context<'_>,
        commit: Commit,
        address: &str,
        finished: &Finished,
    ) {
        let Commit { attempt: id, stage, slice, worker, .. } = commit;
        // A replay knows no workers.
        let Some(holder) = self.ledger.attempts.get(&id).map(|it| it.worker) else { return };
        let Some((other_attempts, first)) = self.ledger.commit(id, address, finished, cx.now)
        else {
            return;
        };
        self.dismiss(cx, other_attempts, DiscardReason::Outrun);
        self.totals.bytes_shuffled += finished.counts.shuffled;
        self.totals.bytes_broadcast += finished.counts.broadcast;
        self.totals.bytes_spilled += finished.counts.spilled;
        if !first {
            let entry = &self.ledger.stages[&stage];
            if let Some(places) = entry.slices[slice].places.clone().filter(|_| entry.is_planned())
            {
                for (exchange, growth) in self.planner.growth(&places, finished) {
                    self.ledger.grow(exchange, growth, self.planner.broadcast_limit());
                }
                self.consult(cx, |planner| planner.recommit(stage, &places, worker, finished));
            }
            return;
        }
        if self.ledger.stages[&stage].is_result() {
            let (size, page_state) = (finished.outputs[0].size, PageState::Held);
            self.release(Page { stage, slice, attempt: id, holder, size, page_state });
        }
        self.consult(cx, |planner| planner.commit(stage, slice, worker, finished));
    }

    pub fn close(mut self, cx: &mut Context<'_>) {
        let query = self.id;
        let goes_on = matches!(&self.outcome, Some(Err(error)) if error.is_taken_over());
        let order = if goes_on { Order::Leave { query } } else { Order::Close { query } };
        self.opened.iter().for_each(|&worker| cx.send(worker, order.clone()));
        self.trace.close(cx.now);
        let totals = self.totals();
        let Self { outcome, planner, trace, .. } = self;
        let outcome =
            outcome.unwrap_or_else(|| Err(Error::internal("a query was closed while it ran")));
        cx.actions.push(Action::End { query, outcome, totals, planner, trace });
    }
}
