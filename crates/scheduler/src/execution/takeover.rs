//! How a query goes on under a new owner.
//!
//! ```text
//!   replay the journal -> open the query on every worker -> each says what it holds -> go on
//! ```
//!
//! The journal says what was committed, and only the workers can say what still exists. What none
//! of them claims is lost like any other output, and what the journal does not name is dropped.
//! The page that the client is in the middle of is fetched again and never computed again, since
//! the order of its rows would change.
//!
//! The journal is not trusted to be whole. A client goes on only if the journal has the save that
//! came with its last row. A client that gives just a count of rows goes on only if the journal's
//! owners can have sent that many, which an adopter cannot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pivotwell_planner::Planner;
use pivotwell_protocol::profile::DiscardReason;
use pivotwell_protocol::{
    AttemptId, Bookmark, Costs, Error, Failure, Owners, Result, Rows, SqlState, Term, WorkerId,
};

use super::QueryExecution;
use crate::claims::{Claims, Expectation};
use crate::context::Context;
use crate::event::Action;
use crate::journal::{Author, Entry};
use crate::ledger::{Loss, NOBODY, SliceState};
use crate::release::{Page, PageState};

use crate::workers::Liveness;

/// How long a worker has to claim its outputs before they are computed again.
const TIME_TO_CLAIM: Duration = Duration::from_millis(1500);
const TIME_BETWEEN_FETCHES: Duration = Duration::from_millis(500);
const MAX_FAILED_FETCHES: u32 = 200;

/// A query as its journal left it, ready for [`Event::TakenOver`](crate::Event::TakenOver).
#[derive(Debug)]
pub struct Replayed(pub(crate) QueryExecution);

#[derive(Debug, Default)]
pub struct Takeover {
    began: Duration,
    claims: Claims,
    owners: Owners,
    /// Whether the time to claim is over, and work goes on.
    settled: bool,
    /// How many rows the client had when it began to read here. The request that brought the query
    /// is no proof of that: it may be one that the client gave up while this coordinator stalled.
    client: Option<Rows>,
    answered: BTreeSet<WorkerId>,
    failed_fetches: u32,
    /// The worker that an earlier owner knew by another id, for each attempt that it committed.
    known_as: BTreeMap<AttemptId, WorkerId>,
    aliases: BTreeMap<WorkerId, WorkerId>,
}

impl Replayed {
    /// `planner` is as it was made, and `saves` are all parts of the journal, in order. `id` is a
    /// random number. Fails unless the journal has the very rows that the `client` has.
    pub fn new(
        term: Term,
        id: u64,
        planner: Box<Planner>,
        program: bytes::Bytes,
        saves: &[bytes::Bytes],
        client: Option<Bookmark>,
    ) -> Result<Self> {
        let (mut query, mut takeover) =
            (QueryExecution::new(term, planner, program, true), Takeover::default());
        let (workers, shares, actions) = &mut Default::default();
        let (now, reboot_wait) = Default::default();
        let cx = &mut Context { now, reboot_wait, workers, shares, actions, long_ahead: 0 };
        let checkpoint = client.and_then(|it| it.checkpoint);
        // The most rows that the client can have been given from this journal, as it now stands.
        let mut vouched_for = Rows(0);
        for save in saves {
            let (author, mut rest) = query.journal.read(save)?;
            takeover.owners.0.insert(author.epoch, author.id);
            while !rest.is_empty() {
                let entry;
                (entry, rest) = postcard::take_from_bytes(rest).map_err(Error::internal)?;
                match entry {
                    Entry::Committed { commit, .. } => {
                        takeover.known_as.insert(commit.attempt, commit.worker);
                    }
                    Entry::Replaced { lost, .. } => {
                        let page = query.releases.pages().find(|it| it.0.attempt == lost);
                        vouched_for =
                            vouched_for.min(page.and_then(|it| it.1).unwrap_or(vouched_for));
                    }
                    _ => {}
                }
                takeover.claims.replay(&entry);
                query.replay(cx, &entry)?;
            }
            if checkpoint.map_or(!author.is_adopter, |it| it == query.journal.checkpoint()) {
                vouched_for = query.totals.rows_streamed;
            }
        }
        if let Some(Bookmark { rows, .. }) = client {
            if rows < query.releases.consumed() {
                return Err(cannot_resume(rows));
            } else if rows > vouched_for {
                return Err(Error::journal_lost());
            }
            query.releases.consume(cx, term.query, rows, &query.ledger);
        }
        takeover.owners.0.insert(term.epoch, id);
        query.journal.caught_up(Author { epoch: term.epoch, id, is_adopter: client.is_none() });
        query.forget_pages();
        query.ledger.number_attempts_from(term.first_attempt());
        query.takeover = Some(takeover);
        Ok(Self(query))
    }

    pub fn planner(&self) -> &Planner {
        &self.0.planner
    }

    /// The journal holds no costs, so the new owner is told those of the earlier ones.
    pub fn having_cost(mut self, costs: Costs) -> Self {
        self.0.trace.expenses.inherit(costs);
        self
    }
}

impl Takeover {
    /// The id that this coordinator has for a worker which the planner may know by an earlier one.
    pub fn current_id(&self, worker: WorkerId) -> WorkerId {
        self.aliases.get(&worker).copied().unwrap_or(worker)
    }
}

impl QueryExecution {
    fn replay(&mut self, cx: &mut Context<'_>, entry: &Entry<'_>) -> Result<()> {
        match *entry {
            Entry::Committed { commit, .. } => self.ledger.begin_replayed(commit, cx.now),
            Entry::Copied { exchange, position, attempt, ref address } => {
                self.ledger.set_replica(exchange, position, attempt, NOBODY, address);
            }
            Entry::Checked { digest, .. } if digest != self.journal.digest() => {
                return Err(Error::internal("the query's journal replays to another plan"));
            }
            Entry::Checked { attempts_retried, .. } => {
                self.totals.attempts_retried = attempts_retried;
            }
            _ => {}
        }
        self.apply(cx, entry);
        Ok(())
    }

    fn forget_pages(&mut self) {
        for (page, _) in self.releases.pages() {
            page.page_state = PageState::Missing { failed_at: None };
        }
    }

    /// Makes every worker refuse the earlier owners, and say what it holds.
    pub fn claim(&mut self, cx: &mut Context<'_>) {
        self.takeover.iter_mut().for_each(|takeover| takeover.began = cx.now);
        self.trace.taken_over(cx.now);
        let workers: Vec<_> = cx.workers.iter().map(|(id, _)| id).collect();
        workers.into_iter().for_each(|worker| self.open(cx, worker));
        if self.journal.has_no_save() {
            self.enter(cx, &Entry::Started);
        }
        // The journal must say that this term has a client before it gives out an adopter's pages.
        self.releases.hold_until(self.journal.await_save());
        self.tend_takeover(cx);
    }

    /// The client has this many rows.
    pub fn confirmed(&mut self, cx: &mut Context<'_>, rows: Rows) {
        self.enter(cx, &Entry::Consumed(rows));
        if let Some(takeover) = self.takeover.as_mut().filter(|it| it.client.is_none()) {
            takeover.client = Some(rows);
            self.tend_takeover(cx);
        }
    }

    pub(super) fn awaits_claims(&self) -> bool {
        self.takeover.as_ref().is_some_and(|takeover| !takeover.settled)
    }

    /// `worker` has the outputs of these attempts.
    pub fn holding(&mut self, cx: &mut Context<'_>, worker: WorkerId, attempts: &[AttemptId]) {
        let (Some(takeover), Some(claimant)) = (&mut self.takeover, cx.workers.get(worker)) else {
            return;
        };
        takeover.answered.insert(worker);
        let held: BTreeSet<_> = attempts.iter().copied().collect();
        takeover.claims.hear(&claimant.hello.address, &held);
        let mut needless = held.clone();
        for attempt in self.ledger.claim(worker, &claimant.hello.address, &held) {
            needless.remove(&attempt);
            takeover.aliases.extend(takeover.known_as.remove(&attempt).map(|old| (old, worker)));
        }
        for (page, _) in self.releases.pages().filter(|it| held.contains(&it.0.attempt)) {
            needless.remove(&page.attempt);
            page.holder = worker;
        }
        self.ledger.rename_hints(|near| takeover.current_id(near));
        self.dismiss(
            cx,
            needless.into_iter().map(|attempt| (attempt, worker)).collect(),
            DiscardReason::Takeover,
        );
        self.welcome_back(cx, worker);
        self.tend_takeover(cx);
    }

    /// Goes on once the workers have spoken, and gets back the pages that the client lacks.
    pub fn tend_takeover(&mut self, cx: &mut Context<'_>) {
        let Some(takeover) = &mut self.takeover else { return };
        let (waited, client) = (cx.now - takeover.began, takeover.client);
        if !takeover.settled {
            let unclaimed = self.ledger.relies_on(NOBODY) || self.releases.has_page_on(NOBODY);
            // Workers are still joining a coordinator that has just started.
            let all_answered =
                cx.now > TIME_TO_CLAIM && takeover.answered == *self.deployment.workers();
            if unclaimed && !all_answered && waited < TIME_TO_CLAIM {
                return;
            }
            takeover.settled = true;
            // Once for the outputs, and once for the copies that have taken their places.
            (0..2).for_each(|_| self.lose_outputs(cx, NOBODY, Loss::Silent));
        }
        let Some(client) = client else { return };
        let missing = self.releases.pages().filter_map(|(page, before)| {
            let untouched = before.is_none_or(|before| before >= client);
            matches!(page.page_state, PageState::Missing { .. }).then_some((*page, untouched))
        });
        let (missing, starts) = (missing.collect::<Vec<_>>(), self.starts);
        for (page, untouched) in missing {
            if self.starts == starts {
                self.recover_page(cx, page, untouched);
            }
        }
    }

    fn recover_page(&mut self, cx: &mut Context<'_>, page: Page, untouched: bool) {
        let PageState::Missing { failed_at } = page.page_state else { return };
        let entry = self.ledger.stage(page.stage);
        let replaceable = untouched && (entry.stage.repeatable || self.totals.rows_streamed.0 == 0);
        let holder = cx.workers.get(page.holder).filter(|it| it.liveness == Liveness::Active);
        let worth_trying =
            failed_at.is_none_or(|at| !replaceable && cx.now > at + TIME_BETWEEN_FETCHES);
        if let Some(holder) = holder.filter(|_| worth_trying) {
            cx.actions.push(Action::Collect {
                query: self.term.query,
                attempt: page.attempt,
                exchange: entry.stage.fragment.sink.exchange,
                holder: holder.hello.address.clone(),
                rows: page.size.rows,
                inline: None,
            });
            self.with_page(page.attempt, |page| page.page_state = PageState::Fetching);
        } else if replaceable {
            self.replace_page(cx, page);
        } else if !self.waits_for(cx, page.attempt) {
            self.fail(page_lost());
        }
    }

    /// Has the page's slice computed again, and once that has committed takes it in the page's place.
    fn replace_page(&mut self, cx: &mut Context<'_>, page: Page) {
        let slice = self.ledger.slice(page.stage, page.slice);
        let place = slice.places.iter().flatten().next();
        let (SliceState::Committed { .. }, Some(&(exchange, position))) = (&slice.state, place)
        else {
            return;
        };
        let output = self.ledger.exchanges()[&exchange].outputs[position].clone();
        if output.attempt == page.attempt {
            return self.recompute(cx, &[(exchange, output)]);
        }
        if output.rows != page.size.rows {
            return self.fail(page_lost());
        }
        self.enter(cx, &Entry::Replaced { lost: page.attempt, by: output.attempt });
        let page_state = PageState::Missing { failed_at: None };
        self.with_page(output.attempt, |page| {
            (page.holder, page.page_state) = (output.holder, page_state)
        });
    }

    /// Takes the outcome of a fetch if it was for a missing page, and says whether it was.
    pub(super) fn refetched(
        &mut self,
        now: Duration,
        id: AttemptId,
        outcome: &Result<(), Failure>,
    ) -> bool {
        let Some(takeover) = &mut self.takeover else { return false };
        let mut fetching = self.releases.pages().map(|(page, _)| page);
        let Some(page) =
            fetching.find(|it| it.attempt == id && it.page_state == PageState::Fetching)
        else {
            return false;
        };
        page.page_state = match outcome {
            Ok(()) => PageState::Held,
            Err(_) => PageState::Missing { failed_at: Some(now) },
        };
        drop(fetching);
        takeover.failed_fetches += u32::from(outcome.is_err());
        let hopeless = takeover.failed_fetches > MAX_FAILED_FETCHES;
        match outcome {
            Err(Failure::Query(error)) => self.fail(error.clone()),
            Err(_) if hopeless => self.fail(page_lost()),
            _ => {}
        }
        true
    }

    fn with_page(&mut self, attempt: AttemptId, change: impl Fn(&mut Page)) {
        self.releases.pages().filter(|it| it.0.attempt == attempt).for_each(|it| change(it.0));
    }

    /// Says whether the output of an earlier owner's attempt may yet turn up, and journals the wait.
    pub(super) fn waits_for(&mut self, cx: &mut Context<'_>, attempt: AttemptId) -> bool {
        let Some(takeover) = &mut self.takeover else { return false };
        let Expectation::Awaited(time) = takeover.claims.expect(attempt, cx.now - takeover.began)
        else {
            return false;
        };
        if let Some(time) = time {
            self.enter(cx, &Entry::Waited { attempt, time });
        }
        true
    }

    pub fn was_taken_over(&self) -> bool {
        self.takeover.is_some()
    }

    /// Sends a worker the program, unless it has it.
    pub fn open(&mut self, cx: &mut Context<'_>, worker: WorkerId) {
        let owners = self.takeover.as_ref().map(|it| &it.owners);
        self.deployment.open(cx, worker, self.term, self.journal.is_recoverable(), owners);
    }
}

/// A reader may go on from any row that it has been sent and has not confirmed.
pub fn cannot_resume(from: Rows) -> Error {
    let message = format!("the answer cannot be read on from row {}", from.0);
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint("Run the query again.")
}

fn page_lost() -> Error {
    let message = "a part of the answer was lost with both its coordinator and its worker";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_detail("Computed again, it could repeat or miss rows of those already delivered.")
        .with_hint("Run the query again.")
}
