//! The coordinators, their catalog and their clients, and what faults do to them.
//!
//! A coordinator that has been taken over is not told. It goes on stepping its own scheduler until
//! the catalog or a worker refuses it, so the fences are tested as well as the replay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pivotwell_planner::Planner;
use pivotwell_protocol::{
    AttemptId, Bookmark, Checkpoint, Error, QueryId, Result, Rows, Save, Term, Totals,
};
use pivotwell_scheduler::{Event, Limits, Replayed, Scheduler, cannot_resume};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Happening, TICK, World};
use crate::checker::{Verdict, Witness};
use crate::rows::Row;

/// How long a client waits for a silent coordinator.
const CLIENT_PATIENCE: Duration = Duration::from_secs(3);

/// One process. A restart is another.
pub struct Coordinator {
    pub scheduler: Scheduler,
    pub alive: bool,
    /// The epoch in which it runs each of its queries.
    pub terms: BTreeMap<QueryId, u32>,
    /// How many of each query's pivots it has asked to have saved, and has no answer for.
    pub unsaved_pivots: BTreeMap<QueryId, usize>,
    pub collected: BTreeMap<(QueryId, AttemptId), Vec<Row>>,
    /// What has come for it while it is paused.
    pub backlog: Option<VecDeque<Happening>>,
    /// When its last write reaches the catalog.
    writes_at: Duration,
    /// Every term that it has taken over.
    taken: Vec<Term>,
}

/// A query as the catalog has it, and as its client does.
pub struct Account {
    pub origin: Planner,
    pub user: String,
    epoch: u32,
    journal: BTreeMap<u32, bytes::Bytes>,
    /// For a failover to take back: the epoch before each commit, and the part that it added.
    undo: Vec<(u32, Option<u32>)>,
    rows_saved: Rows,
    /// The coordinator that the client reads from, and in which epoch.
    reading: Option<(usize, u32)>,
    /// Rows that have been sent to the client and that it has not taken.
    in_flight: VecDeque<Row>,
    /// The checkpoint that came with each page, by the client's count of rows before the page's first
    /// that it was sent. `None` if the client keeps only a count.
    checkpoints: Option<BTreeMap<usize, Checkpoint>>,
}

/// Who takes a query over.
#[derive(Clone, Copy)]
pub enum Claimant {
    Client,
    /// A coordinator that finds the term of this epoch without its owner.
    Adopter(u32),
    /// A request that the client gave up long ago, and of which it hears nothing.
    Stale(Bookmark),
}

#[derive(Clone, Copy, Debug)]
enum Trouble {
    Crash,
    Pause,
    CutOff,
    CutFromCatalog,
    CutFromClients,
    CatalogDown,
}

pub enum Write {
    Save(Save),
    End(Result<()>, Totals),
}

impl Account {
    pub fn new(origin: Planner, user: String, keeps_checkpoints: bool) -> Self {
        let (epoch, journal, undo, rows_saved, in_flight) = Default::default();
        let (reading, checkpoints) = (Some((0, 0)), keeps_checkpoints.then(BTreeMap::new));
        Self { origin, user, epoch, journal, undo, rows_saved, reading, in_flight, checkpoints }
    }

    fn bookmark(&self, witness: &Witness) -> Bookmark {
        let latest = |all: &BTreeMap<usize, Checkpoint>| {
            all.range(..witness.received).next_back().map(|it| *it.1).unwrap_or_default()
        };
        let rows = Rows(witness.received as u64 * witness.case.weight);
        Bookmark { rows, checkpoint: self.checkpoints.as_ref().map(latest) }
    }
}

impl World {
    pub(super) fn start_coordinator(&mut self) {
        let (terms, unsaved_pivots, collected, backlog, writes_at, taken) = Default::default();
        let scheduler = Scheduler::new(Limits { running: 2, ..Limits::default() });
        self.coordinators.push(Coordinator {
            scheduler,
            alive: true,
            terms,
            unsaved_pivots,
            collected,
            backlog,
            writes_at,
            taken,
        });
        let at = self.coordinators.len() - 1;
        self.at(self.now + TICK, Happening::Tick { at });
        (0..self.nodes.len()).for_each(|node| self.join(node, at));
    }

    /// Writes reach the catalog in their order, once it can be reached.
    pub(super) fn write(&mut self, at: usize, term: Term, write: Write) {
        let soon = self.now + Duration::from_micros(self.fate.random_range(50..3000));
        let time = soon.max(self.coordinators[at].writes_at).max(self.catalog_back_at);
        self.coordinators[at].writes_at = time;
        self.at(time, Happening::Write { by: at, term, write });
    }

    /// A write may land after its coordinator has crashed.
    pub(super) fn commit(&mut self, by: usize, term: Term, write: Write) -> Verdict {
        let query = term.query;
        let (account, witness) =
            (&mut self.accounts[query.index()], &mut self.witnesses[query.index()]);
        if account.epoch != term.epoch || witness.ended {
            self.coverage.note("the catalog refused an earlier owner");
            if matches!(write, Write::End(..)) && self.failovers {
                self.lose_term(by, term);
            }
            let event = Event::Stopped { query, error: Error::taken_over() };
            self.at(self.now, Happening::For { at: by, term, event, pivots: 0 });
            return Ok(());
        }
        match write {
            Write::End(outcome, totals) => {
                // An error comes after the rows on the same stream.
                witness.receive(account.in_flight.drain(..).filter(|_| outcome.is_err()))?;
                witness.end(&outcome, &totals, &mut self.coverage)
            }
            Write::Save(Save { journal, pivots, totals }) => {
                if let Some((part, save)) =
                    journal.filter(|it| !account.journal.contains_key(&it.0))
                {
                    account.journal.insert(part, save);
                    account.undo.push((account.epoch, Some(part)));
                }
                let count = pivots.len();
                self.at(
                    self.now,
                    Happening::For { at: by, term, event: Event::Saved { query }, pivots: count },
                );
                let (account, witness) =
                    (&mut self.accounts[query.index()], &mut self.witnesses[query.index()]);
                if witness.has_lost_commits {
                    return Ok(());
                }
                let before = std::mem::replace(&mut account.rows_saved, totals.rows_streamed);
                let released = before..=totals.rows_streamed;
                if pivots.iter().any(|(_, pivot)| !released.contains(&pivot.rows_streamed)) {
                    return Err("a pivot names rows that were not released with it".into());
                }
                pivots.iter().try_for_each(|it| witness.record(it, &mut self.coverage))
            }
        }
    }

    /// A page goes out. A client that can be moved takes only some of it at once.
    pub(super) fn send_page(
        &mut self,
        at: usize,
        term: Term,
        rows: Vec<Row>,
        through: Rows,
        checkpoint: Checkpoint,
    ) -> Verdict {
        let query = term.query;
        let (account, witness) =
            (&mut self.accounts[query.index()], &mut self.witnesses[query.index()]);
        if through > account.rows_saved && !witness.has_lost_commits {
            return Err("a page went out before its release was saved".into());
        }
        if account.reading != Some((at, term.epoch)) {
            return Ok(());
        }
        let before = (through.0 / witness.case.weight) as usize - rows.len();
        let had = (witness.received + account.in_flight.len()).checked_sub(before);
        let had = had.filter(|&had| had == 0 || term.epoch > 0 && had < rows.len());
        let had = had.ok_or("a page does not begin where the client is")?;
        if had > 0 {
            self.coverage.note("a page went on from its middle");
        }
        witness.note_page(through);
        if let Some(checkpoints) = &mut account.checkpoints {
            checkpoints.split_off(&(before + had));
            checkpoints.insert(before + had, checkpoint);
        }
        account.in_flight.extend(rows.into_iter().skip(had));
        let all = account.in_flight.len();
        let taken = if self.recoverable { self.fate.random_range(0..=all) } else { all };
        witness.receive(account.in_flight.drain(..taken))?;
        let read = self.now + Duration::from_millis(self.random.random_range(0..200));
        self.at(read, Happening::Read { at, term, through });
        Ok(())
    }

    /// The client takes the rows up to the end of a page, and confirms them.
    pub(super) fn read(&mut self, at: usize, term: Term, through: Rows) -> Verdict {
        let query = term.query;
        let (account, witness) =
            (&mut self.accounts[query.index()], &mut self.witnesses[query.index()]);
        // After a failover, a read of an earlier term with the same epoch may come after the end.
        if account.reading != Some((at, term.epoch)) || witness.ended {
            return Ok(());
        }
        let lacking = ((through.0 / witness.case.weight) as usize).saturating_sub(witness.received);
        witness.receive(account.in_flight.drain(..lacking))?;
        let event = Event::Consumed { query, rows: through };
        self.at(self.now, Happening::For { at, term, event, pivots: 0 });
        Ok(())
    }

    /// The coordinator has let go of the query, which its client hears of.
    pub(super) fn lose_term(&mut self, at: usize, term: Term) {
        self.coverage.note("an earlier owner found that it had been taken over");
        if self.accounts[term.query.index()].reading == Some((at, term.epoch)) {
            self.move_client(term.query);
        }
    }

    fn move_client(&mut self, query: QueryId) {
        let account = &mut self.accounts[query.index()];
        account.in_flight.clear();
        let (left, epoch) = account.reading.take().unwrap_or_default();
        let mut delay = || Duration::from_millis(self.fate.random_range(1..2000));
        let [adoption, arrival] = [delay(), delay()].map(|delay| self.now + delay);
        let bookmark = account.bookmark(&self.witnesses[query.index()]);
        self.at(adoption, Happening::TakeOver { query, left, by: Claimant::Adopter(epoch) });
        self.at(arrival, Happening::TakeOver { query, left, by: Claimant::Client });
        if self.failovers && bookmark.checkpoint.is_some() && self.fate.random_bool(0.3) {
            let late = arrival + Duration::from_millis(self.fate.random_range(1..2000));
            self.at(late, Happening::TakeOver { query, left, by: Claimant::Stale(bookmark) });
        }
    }

    pub(super) fn take_over(&mut self, query: QueryId, left: usize, by: Claimant) -> Verdict {
        let (account, witness) =
            (&mut self.accounts[query.index()], &mut self.witnesses[query.index()]);
        if witness.ended || matches!(by, Claimant::Adopter(epoch) if epoch != account.epoch) {
            return Ok(());
        }
        let able = self.coordinators.iter().enumerate().filter(|(_, it)| {
            it.alive && it.backlog.is_none() && it.writes_at.max(self.catalog_back_at) <= self.now
        });
        let Some(at) = able.map(|(at, _)| at).filter(|&at| at != left).choose(&mut self.fate)
        else {
            self.at(self.now + TICK, Happening::TakeOver { query, left: usize::MAX, by });
            return Ok(());
        };
        account.undo.push((account.epoch, None));
        account.epoch += 1;
        let term = Term { query, epoch: account.epoch };
        let client = match by {
            Claimant::Client => Some(account.bookmark(witness)),
            Claimant::Adopter(_) => None,
            Claimant::Stale(bookmark) => Some(bookmark),
        };
        witness.taken_over = true;
        witness.had_stale_request |= matches!(by, Claimant::Stale(_));
        let (planner, user) = (Box::new(account.origin.clone()), account.user.clone());
        let saves: Vec<_> = account.journal.values().cloned().collect();
        let replayed = match self.coordinators[at].taken.contains(&term) {
            true => {
                if matches!(by, Claimant::Client) {
                    self.coverage.note("a client was refused the epoch of another request");
                }
                Err(Error::journal_lost())
            }
            false => {
                Replayed::new(term, self.scheduled, planner, Default::default(), &saves, client)
            }
        };
        self.coordinators[at].taken.push(term);
        let replayed = match (replayed, by) {
            (Ok(replayed), _) => Box::new(replayed),
            (Err(error), Claimant::Stale(from)) if error == cannot_resume(from.rows) => {
                return Ok(());
            }
            (Err(error), _) => {
                return self.commit(at, term, Write::End(Err(error), Totals::default()));
            }
        };
        if matches!(by, Claimant::Client) {
            account.reading = Some((at, term.epoch));
        }
        if replayed.planner().has_uncut_scan() {
            self.coverage.note("a query was taken over with uncut positions");
        }
        self.coverage.note(match client.map(|it| it.rows) {
            None => "a query was adopted without its client",
            Some(Rows(0)) => "a query was taken over",
            Some(_) => "a query was taken over after rows had streamed",
        });
        self.step(at, Event::Stopped { query, error: Error::taken_over() })?;
        self.coordinators[at].terms.insert(query, term.epoch);
        if let Some(Bookmark { rows, .. }) = client {
            let event = Event::Consumed { query, rows };
            self.at(self.now, Happening::For { at, term, event, pivots: 0 });
        }
        self.step(at, Event::TakenOver { user, query: replayed })
    }

    /// Strikes the coordinator that has just done something.
    pub(super) fn perhaps_trouble(&mut self, at: usize, probability: f64) {
        let settled =
            self.now > Duration::from_millis(50) && self.coordinators[at].backlog.is_none();
        if self.troubles_left == 0
            || !settled
            || !self.coordinators[at].alive
            || !self.fate.random_bool(probability)
        {
            return;
        }
        self.troubles_left -= 1;
        self.witnesses.iter_mut().for_each(|witness| witness.troubled = true);
        use Trouble::*;
        let troubles = [Crash, Crash, Pause, CutOff, CutFromCatalog, CutFromClients, CatalogDown];
        let trouble = *troubles.choose(&mut self.fate).unwrap_or(&Crash);
        let millis = [500, 3_100, 4_000, 30_000].choose(&mut self.fate).unwrap_or(&0);
        let until = self.now + Duration::from_millis(*millis);
        self.coverage.note(format!("trouble: {trouble:?}"));
        if self.failovers && self.fate.random_bool(0.6) {
            self.fail_over();
        }
        let coordinator = &mut self.coordinators[at];
        match trouble {
            Crash => {
                coordinator.alive = false;
                self.at(until, Happening::StartCoordinator);
                (0..self.nodes.len()).for_each(|node| self.break_stream(node, at));
            }
            Pause => {
                coordinator.backlog = Some(VecDeque::new());
                self.at(until, Happening::Wake { at });
            }
            CutOff | CutFromCatalog => coordinator.writes_at = coordinator.writes_at.max(until),
            CutFromClients => {}
            CatalogDown => return self.catalog_back_at = self.catalog_back_at.max(until),
        }
        if matches!(trouble, CutOff) {
            self.stall_streams(at, until);
        }
        let patience = if matches!(trouble, Crash) { Duration::ZERO } else { CLIENT_PATIENCE };
        if self.now + patience < until {
            self.at(self.now + patience, Happening::Desert { at });
        }
    }

    /// The catalog loses its latest commits, and tells nobody.
    fn fail_over(&mut self) {
        for (account, witness) in self.accounts.iter_mut().zip(&mut self.witnesses) {
            let most = *[1, 3, 10, 1000].choose(&mut self.fate).unwrap_or(&1);
            let kept = account.undo.len().saturating_sub(self.fate.random_range(0..=most));
            for (epoch, part) in account.undo.drain(kept..).rev() {
                account.epoch = epoch;
                part.and_then(|part| account.journal.remove(&part));
                witness.has_lost_commits = true;
            }
        }
    }

    pub(super) fn desert(&mut self, at: usize) {
        for query in (0..self.accounts.len() as u64).map(QueryId) {
            if self.accounts[query.index()].reading.is_some_and(|reading| reading.0 == at) {
                self.move_client(query);
            }
        }
    }
}
