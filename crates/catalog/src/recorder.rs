//! All that an owner writes about its queries: one thread, and one transaction for whatever has
//! gathered since the last.
//!
//! - Changes commit in the order in which they were made.
//! - Each is fenced. Unless the query's row still has the owner's epoch, nothing of it is written.
//! - While the database is away they wait, and are tried again. That is safe even after a commit
//!   whose outcome is unknown, because a change that is made twice changes nothing.
//! - The first try may still arrive after later changes, and must not undo an outcome that they gave.
//! - A second thread waits for SQLite's disk, so that no query's beginning waits for another's end.

mod reopening;
pub(crate) mod unsettled;

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use pivotwell_protocol::{Adaptation, EpochId, Error, Owner, Result, Save, SqlState, Term, Totals};

use self::reopening::Reads;
use crate::database::Runs;
use crate::{Database, Durability, QueryState, Transaction, Value, values};

const LARGEST_BATCH: usize = 512;
const TIME_BETWEEN_TRIES: Duration = Duration::from_millis(100);
const MOST_OWED: usize = 4096;
const TIME_BETWEEN_OWED_TRIES: Duration = Duration::from_secs(1);

pub enum QueryChange {
    Begin {
        owner: u64,
        coordinator: String,
        application: String,
        user: Owner,
        group: Option<String>,
        sql: String,
    },
    Queued(bool),
    Parked,
    Warned(Vec<pivotwell_protocol::repeats::Warning>),
    Save(Save),
    /// What its latest profile adds up to. A query that another coordinator fails keeps these costs.
    Spent(Totals),
    /// Changes nothing, and is fenced like any other.
    GoesOn,
    /// It is a write whose transaction has yet to commit, at a coordinator with this epoch.
    Uncommitted(EpochId),
    /// Its export may be in place from now on.
    Publishing,
    /// Its export is in place. So it has finished, also if it was given up while it published.
    Published,
    /// It is a write that has finished, in a transaction that will not commit it. So it has failed.
    RolledBack,
    /// Finished, or with an error failed, or cancelled if that is [`SqlState::QUERY_CANCELED`].
    End {
        totals: Totals,
        error: Option<Error>,
    },
}

struct Pending {
    term: Term,
    change: QueryChange,
    at: DateTime<Utc>,
    done: Box<dyn FnOnce(Result<()>) + Send>,
}

/// The errors that clients were given in the place of ends that are still on their way. They do not
/// wait their turn, so that nobody sees such a query as finished meanwhile.
type Denials = Arc<Mutex<HashMap<Term, Error>>>;

pub(crate) struct Recorder {
    pending: mpsc::Sender<Pending>,
    pub reads: Reads,
    denials: Denials,
}

struct Writer {
    database: Database,
    /// The terms in which a save has failed for good. A later save would leave a gap.
    broken: HashSet<Term>,
    reads: Reads,
    denials: Denials,
    /// Refused changes without which a row would go on lying about its effect. They fit in any order.
    owed: VecDeque<Pending>,
    answers: mpsc::Sender<Vec<Answer>>,
}

/// A change that has been written or refused.
type Answer = (Pending, Result<()>);

impl Recorder {
    pub fn start(database: Database) -> Result<Self> {
        let (sender, pending) = mpsc::channel();
        let (denials, reads) = (Denials::default(), Reads::default());
        let ((answers, written), disk) = (mpsc::channel(), database.clone());
        let syncing = std::thread::Builder::new().name("recorder-sync".into());
        syncing.spawn(move || answer_when_durable(&disk, &written)).map_err(Error::internal)?;
        let mut writer = Writer {
            database,
            broken: HashSet::new(),
            owed: VecDeque::new(),
            reads: reads.clone(),
            denials: denials.clone(),
            answers,
        };
        let write = move || {
            let mut tried_at = Instant::now();
            loop {
                match pending.recv_timeout(TIME_BETWEEN_OWED_TRIES) {
                    Ok(first) => {
                        let others = pending.try_iter().take(LARGEST_BATCH);
                        writer.write([first].into_iter().chain(others).collect());
                    }
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                }
                if tried_at.elapsed() >= TIME_BETWEEN_OWED_TRIES {
                    writer.write_owed();
                    tried_at = Instant::now();
                }
            }
        };
        std::thread::Builder::new()
            .name("recorder".into())
            .spawn(write)
            .map_err(Error::internal)?;
        Ok(Self { pending: sender, reads, denials })
    }

    pub fn record(
        &self,
        term: Term,
        change: QueryChange,
        done: impl FnOnce(Result<()>) + Send + 'static,
    ) {
        // The thread ends only when this sender is dropped.
        let _ = self.pending.send(Pending { term, change, at: Utc::now(), done: Box::new(done) });
    }

    pub fn deny_end(&self, term: Term, error: Error) {
        let denials = self.denials.clone();
        denials.lock().insert(term, error.clone());
        // It comes after the denied end, so the denial is in a transaction that does too.
        let end = QueryChange::End { totals: Totals::default(), error: Some(error) };
        self.record(term, end, move |_| drop(denials.lock().remove(&term)));
    }
}

impl Writer {
    fn write(&mut self, mut batch: Vec<Pending>) {
        if let Some(late) = first_after_its_end(&batch) {
            let rest = batch.split_off(late);
            self.write(batch);
            return self.write(rest);
        }
        let after_gap = |it: &mut Pending| {
            matches!(it.change, QueryChange::Save(_)) && self.broken.contains(&it.term)
        };
        let gap = || Err(Error::internal("an earlier part of the query's record was lost"));
        let refused = batch.extract_if(.., after_gap).map(|refused| (refused, gap())).collect();
        self.answer(refused);
        match self.commit(&batch) {
            Ok(fenced) => self.settle(batch, &fenced),
            // The fault may be one change's, and must not fail the others' queries.
            Err(_) if batch.len() > 1 => batch.into_iter().for_each(|one| self.write(vec![one])),
            Err(error) => batch.into_iter().for_each(|pending| {
                tracing::error!(query = %pending.term.query, %error, "the history is incomplete");
                if matches!(pending.change, QueryChange::Save(_)) {
                    self.broken.insert(pending.term);
                }
                self.answer(vec![(pending, Err(error.clone()))]);
            }),
        }
    }

    /// Answers a batch that has committed, but for the fenced changes of reads that can go on.
    fn settle(&mut self, batch: Vec<Pending>, fenced: &HashSet<usize>) {
        let (mut answers, mut again) = (Vec::new(), Vec::new());
        for (place, pending) in batch.into_iter().enumerate() {
            match fenced.contains(&place) {
                true if self.reads.reopen(&self.database, pending.term) => again.push(pending),
                true => {
                    let why = reopening::why_fenced(&self.database, pending.term);
                    answers.push((pending, Err(why)));
                }
                false => answers.push((pending, Ok(()))),
            }
        }
        self.answer(answers);
        if !again.is_empty() {
            self.write(again);
        }
    }

    fn write_owed(&mut self) {
        while let Some(pending) = self.owed.pop_front() {
            if self.commit(std::slice::from_ref(&pending)).is_err() {
                return self.owed.push_back(pending);
            }
            self.answer(vec![(pending, Ok(()))]);
        }
    }

    /// A beginning is answered at once. All else keeps its order, in which a query's saves are counted.
    fn answer(&mut self, answers: Vec<Answer>) {
        for (Pending { term, change, at, .. }, outcome) in &answers {
            let change = match change {
                QueryChange::End { .. } => {
                    self.broken.remove(term);
                    self.reads.remove(*term);
                    continue;
                }
                QueryChange::RolledBack => QueryChange::RolledBack,
                QueryChange::Published => QueryChange::Published,
                _ => continue,
            };
            if outcome.is_err() && self.owed.len() < MOST_OWED {
                self.owed.push_back(Pending { term: *term, change, at: *at, done: Box::new(drop) });
            }
        }
        let (begun, others): (Vec<_>, Vec<_>) =
            answers.into_iter().partition(|it| matches!(it.0.change, QueryChange::Begin { .. }));
        begun.into_iter().for_each(|(pending, outcome)| (pending.done)(outcome));
        if !others.is_empty() {
            // That thread ends only when this sender is dropped.
            let _ = self.answers.send(others);
        }
    }

    fn commit(&self, batch: &[Pending]) -> Result<HashSet<usize>> {
        let denial = |(it, error): (&Term, &Error)| {
            values![it.query, it.epoch, error.message, error.state.as_str()].into()
        };
        let statements = || {
            let denials = (DENY.to_owned(), self.denials.lock().iter().map(denial).collect());
            statements(batch)
                .into_iter()
                .chain([denials, (SPEND.to_owned(), batch.iter().filter_map(spent).collect())])
                .chain(unsettled::statements(batch))
                .collect()
        };
        let syncs = !self.database.can_sync_later() && batch.iter().any(must_be_durable);
        let durability = if syncs { Durability::Now } else { Durability::Soon };
        loop {
            match self.database.write_at_once(durability, statements) {
                Err(error) if error.is_catalog_away() => std::thread::sleep(TIME_BETWEEN_TRIES),
                outcome => return outcome.map(|changed| fenced(batch, &changed)),
            }
        }
    }
}

/// No work is done under a plan version that a loss of power could take out of the log, and no client
/// gets rows or an end that it could take out of the history.
fn must_be_durable(pending: &Pending) -> bool {
    match &pending.change {
        QueryChange::Save(save) => !save.pivots.is_empty() || save.totals.rows_streamed.0 > 0,
        QueryChange::Published | QueryChange::RolledBack | QueryChange::End { .. } => true,
        QueryChange::Begin { .. } | QueryChange::Queued(_) | QueryChange::Spent(_) => false,
        QueryChange::GoesOn | QueryChange::Uncommitted(_) | QueryChange::Publishing => false,
        QueryChange::Parked | QueryChange::Warned(_) => false,
    }
}

/// One sync serves all that has been written while the last one ran.
fn answer_when_durable(database: &Database, written: &mpsc::Receiver<Vec<Answer>>) {
    while let Ok(mut answers) = written.recv() {
        answers.extend(written.try_iter().flatten());
        let needs_sync = answers.iter().any(|(pending, _)| must_be_durable(pending));
        while needs_sync && database.sync_all().is_err() {
            std::thread::sleep(TIME_BETWEEN_TRIES);
        }
        answers.into_iter().for_each(|(pending, outcome)| (pending.done)(outcome));
    }
}

/// A transaction has its ends last, so one that held such a change would let it past the fence.
fn first_after_its_end(batch: &[Pending]) -> Option<usize> {
    let mut ended = HashSet::new();
    batch.iter().position(|pending| match pending.change {
        QueryChange::End { .. } => !ended.insert(pending.term),
        QueryChange::RolledBack | QueryChange::Spent(_) => false,
        _ => ended.contains(&pending.term),
    })
}

const BEGIN: &str = "INSERT INTO queries
        (query_id, owner, coordinator, application_name, user_name, sql, state, submitted_at, account,
         group_name)
    VALUES ($1, $2, $3, $4, $5, $6, 'running', $7, $8, $9) ON CONFLICT DO NOTHING";

/// Serves every other change, and locks the row against a takeover until the transaction ends. An
/// end that has committed before passes again, by its time. A write that has committed is finished,
/// whatever is said afterwards.
const UPDATE: &str = "UPDATE queries SET
        state = CASE WHEN state = 'finished' OR finished_at IS NOT NULL THEN state
            ELSE coalesce($3, state) END,
        finished_at = coalesce(finished_at, CASE WHEN submitted_at > $4 THEN submitted_at ELSE $4 END),
        error = CASE WHEN state <> 'finished' THEN coalesce(error, $5) END,
        sqlstate = CASE WHEN state <> 'finished' THEN coalesce(sqlstate, $6) END,
        plan_version = CASE WHEN $7 > plan_version THEN $7 ELSE plan_version END,
        rows_streamed = CASE WHEN $8 > rows_streamed THEN $8 ELSE rows_streamed END,
        bytes_shuffled = coalesce($9, bytes_shuffled),
        bytes_broadcast = coalesce($10, bytes_broadcast),
        bytes_spilled = coalesce($11, bytes_spilled),
        attempts_retried = coalesce($12, attempts_retried),
        cpu = coalesce($13, cpu),
        cpu_discarded = coalesce($14, cpu_discarded),
        queued = coalesce($15, queued),
        idle = coalesce($16, idle),
        bytes_scanned = coalesce($17, bytes_scanned),
        memory_peak = coalesce($18, memory_peak),
        outputs_discarded = coalesce($19, outputs_discarded),
        detours = coalesce($20, detours)
    WHERE query_id = $1 AND epoch = $2
        AND (finished_at IS NULL OR finished_at = $4 OR finished_at = submitted_at AND state = $3)";

/// These two come after the update that has locked the row, and are fenced as it is.
const PIVOT: &str = "INSERT INTO adaptations
    SELECT $1, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17 FROM queries
    WHERE query_id = $1 AND epoch = $2 AND finished_at IS NULL ON CONFLICT DO NOTHING";
const WARN: &str = "INSERT INTO query_warnings SELECT $1, $3, $4, $5 FROM queries
    WHERE query_id = $1 AND epoch = $2 ON CONFLICT DO NOTHING";
const PART: &str = "INSERT INTO journals
    SELECT $1, $3, $4, CASE WHEN may_lose_commits() THEN timeline() END FROM queries
    WHERE query_id = $1 AND epoch = $2 AND finished_at IS NULL ON CONFLICT DO NOTHING";

/// A failover may have taken back a takeover, or saves whose pages have gone out. The query could then
/// have two owners, or send rows again in another order. So it fails, which fences every owner.
pub(crate) const FAIL_OVER: &str = "UPDATE queries SET state = 'failed', sqlstate = '40001',
        error = 'the catalog''s database failed over to a standby that may lack commits',
        finished_at = now_micros()
    WHERE query_id = $1 AND finished_at IS NULL AND EXISTS (
        SELECT 1 FROM journals
        WHERE query_id = $1 AND part = 0 AND timeline IS NOT NULL AND timeline <> timeline()
    )";

/// A save may have brought later costs since the profile was drawn.
const SPEND: &str = "UPDATE queries SET bytes_shuffled = $3, bytes_broadcast = $4,
        bytes_spilled = $5, attempts_retried = $6, cpu = $7, cpu_discarded = $8, queued = $9,
        idle = $10, bytes_scanned = $11, memory_peak = $12, outputs_discarded = $13, detours = $14
    WHERE query_id = $1 AND epoch = $2 AND finished_at IS NULL AND cpu < $7";

const DENY: &str = "UPDATE queries SET state = 'failed', error = $3, sqlstate = $4
    WHERE query_id = $1 AND epoch = $2 AND state = 'finished'";

const PUBLISH: &str = "UPDATE queries SET state = 'finished', error = NULL, sqlstate = NULL,
        unsettled = NULL
    WHERE query_id = $1 AND epoch = $2";

const FORGET: &str = "DELETE FROM journals WHERE query_id = $1
    AND EXISTS (SELECT 1 FROM queries WHERE query_id = $1 AND finished_at IS NOT NULL)";

/// A query must not be seen to begin under a lease that has lapsed, or it would be failed at once.
const RENEW: &str = "UPDATE coordinators SET renewed_at = now_micros()
    WHERE id = $1 AND renewed_at < now_micros() - 2000000";

/// Where [`statements`] has the updates of queries that go on, and of those that end.
const UPDATES: [usize; 2] = [2, 5];

/// None depends on the answer to another, so all can be sent at once.
fn statements(batch: &[Pending]) -> [Runs; 10] {
    let sql = [FAIL_OVER, BEGIN, UPDATE, PIVOT, PART, UPDATE, PUBLISH, FORGET, RENEW, WARN];
    let mut statements = sql.map(|sql| (sql.to_owned(), Vec::new()));
    let [journaled, begins, updates, pivots, parts, ends, published, ended, owners, warnings] =
        statements.each_mut().map(|it| &mut it.1);
    for pending @ Pending { term, change, at, .. } in batch {
        begins.extend(begin(pending).map(Vec::from));
        let into =
            if matches!(change, QueryChange::End { .. }) { &mut *ends } else { &mut *updates };
        into.extend(update(pending).map(Vec::from));
        match change {
            QueryChange::Save(Save { pivots: new, journal, .. }) => {
                pivots.extend(new.iter().map(|it| pivot(*term, it.0, *at, &it.1).into()));
                journaled.extend(journal.iter().map(|_| values![term.query].into()));
                let rows = journal.iter().flat_map(|it| crate::journals::rows_of(it.0, &it.1));
                parts.extend(rows.map(|it| values![term.query, term.epoch, it.0, it.1].into()));
            }
            QueryChange::Warned(new) => {
                warnings.extend(new.iter().enumerate().map(|(at, it)| {
                    values![term.query, term.epoch, at, it.kind, it.message].into()
                }))
            }
            QueryChange::Published => published.push(values![term.query, term.epoch].into()),
            QueryChange::End { .. } => ended.push(values![term.query].into()),
            QueryChange::Begin { owner, .. } => *owners = vec![values![owner].into()],
            QueryChange::Queued(_) | QueryChange::RolledBack | QueryChange::Spent(_) => {}
            QueryChange::GoesOn | QueryChange::Parked => {}
            QueryChange::Uncommitted(_) | QueryChange::Publishing => {}
        }
    }
    statements
}

/// The places of the changes whose updates found no row.
fn fenced(batch: &[Pending], changed: &[Vec<u64>]) -> HashSet<usize> {
    let [mut updates, mut ends] = UPDATES.map(|place| changed.get(place).into_iter().flatten());
    let refused = |(_, pending): &(usize, &Pending)| match pending.change {
        QueryChange::Begin { .. } | QueryChange::Published | QueryChange::RolledBack => false,
        QueryChange::End { .. } => ends.next() != Some(&1),
        QueryChange::Uncommitted(_) | QueryChange::Spent(_) | QueryChange::Warned(_) => false,
        QueryChange::Queued(_)
        | QueryChange::Parked
        | QueryChange::Publishing
        | QueryChange::Save(_)
        | QueryChange::GoesOn => updates.next() != Some(&1),
    };
    batch.iter().enumerate().filter(refused).map(|(place, _)| place).collect()
}

/// For the transaction in which a query changes a table. Fails unless `term` still stands, and
/// makes the history agree with the table whatever becomes of the owner.
pub(crate) fn finish_write(db: &Transaction, term: Term) -> Result<()> {
    let finished = db.execute(
        "UPDATE queries SET state = 'finished'
         WHERE query_id = $1 AND epoch = $2 AND finished_at IS NULL",
        &values![term.query, term.epoch],
    )?;
    if finished == 0 {
        let message = "the write was cancelled, or given up while its coordinator was silent";
        return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
            .with_hint("Nothing has changed. Run the statement again."));
    }
    Ok(())
}

fn begin(pending: &Pending) -> Option<[Value; 9]> {
    let QueryChange::Begin { owner, coordinator, application, user, group, sql } = &pending.change
    else {
        return None;
    };
    let (query, account) = (pending.term.query, crate::history::stored_account(Some(user)));
    Some(values![
        query,
        owner,
        coordinator,
        application,
        user.name,
        sql,
        pending.at,
        account,
        group
    ])
}

fn update(Pending { term, change, at, .. }: &Pending) -> Option<[Value; 20]> {
    let (state, ended_at, error, totals) = match change {
        QueryChange::Begin { .. } | QueryChange::Published | QueryChange::RolledBack => {
            return None;
        }
        QueryChange::Uncommitted(_) | QueryChange::Spent(_) | QueryChange::Warned(_) => {
            return None;
        }
        QueryChange::Queued(true) => (Some(QueryState::Queued), None, None, None),
        QueryChange::Queued(false) | QueryChange::Publishing => {
            (Some(QueryState::Running), None, None, None)
        }
        QueryChange::Parked => (Some(QueryState::Parked), None, None, None),
        QueryChange::GoesOn => (None, None, None, None),
        QueryChange::Save(save) => (None, None, None, Some(&save.totals)),
        QueryChange::End { totals, error } => {
            let state = match error {
                None => QueryState::Finished,
                Some(error) if error.state == SqlState::QUERY_CANCELED => QueryState::Cancelled,
                Some(_) => QueryState::Failed,
            };
            // A query that never reached the scheduler of this term has no totals to give.
            (Some(state), Some(at), error.as_ref(), Some(totals).filter(|it| it.plan_version.0 > 0))
        }
    };
    Some(values![
        term.query,
        term.epoch,
        state.map(|state| state.to_string()),
        ended_at,
        error.map(|error| &error.message),
        error.map(|error| error.state.as_str()),
        // An end may overtake the save of the last pivots, and then fences it.
        totals.filter(|_| ended_at.is_none()).map(|it| it.plan_version.0),
        totals.map(|it| it.rows_streamed),
        totals.map(|it| it.bytes_shuffled),
        totals.map(|it| it.bytes_broadcast),
        totals.map(|it| it.bytes_spilled),
        totals.map(|it| it.attempts_retried),
        totals.map(|it| it.costs.cpu),
        totals.map(|it| it.costs.cpu_discarded),
        totals.map(|it| it.costs.queued),
        totals.map(|it| it.costs.idle),
        totals.map(|it| it.costs.bytes_scanned),
        totals.map(|it| it.costs.memory_peak),
        totals.map(|it| it.costs.outputs_discarded),
        totals.map(|it| it.costs.detours),
    ])
}

fn spent(Pending { term, change, .. }: &Pending) -> Option<Vec<Value>> {
    let QueryChange::Spent(totals @ Totals { costs, .. }) = change else { return None };
    let values = values![
        term.query,
        term.epoch,
        totals.bytes_shuffled,
        totals.bytes_broadcast,
        totals.bytes_spilled,
        totals.attempts_retried,
        costs.cpu,
        costs.cpu_discarded,
        costs.queued,
        costs.idle,
        costs.bytes_scanned,
        costs.memory_peak,
        costs.outputs_discarded,
        costs.detours,
    ];
    Some(values.into())
}

fn pivot(term: Term, position: u32, at: DateTime<Utc>, pivot: &Adaptation) -> [Value; 17] {
    values![
        term.query,
        term.epoch,
        position,
        pivot.version.0,
        at,
        pivot.kind.to_string(),
        pivot.join.map(|join| join.0),
        pivot.from.map(|strategy| strategy.to_string()),
        pivot.to.map(|strategy| strategy.to_string()),
        pivot.reason,
        pivot.estimated.map(|size| size.rows),
        pivot.observed.rows,
        pivot.estimated.map(|size| size.bytes),
        pivot.observed.bytes,
        pivot.slices_kept,
        pivot.slices_remaining,
        pivot.rows_streamed,
    ]
}
