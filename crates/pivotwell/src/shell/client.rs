//! One statement's way to its last row, through as many coordinators as that takes.
//!
//! Each row is passed on once: after a break, the answer is asked for from the count of rows that
//! have been. Rows wait here until their page is whole, so that a break seldom comes in the middle of
//! one. A statement is sent a second time only if it changes nothing and no row has come.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use arrow_flight::utils::flight_data_to_arrow_batch;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::Schema;
use pivotwell_coordinator::peers::draining;
use pivotwell_protocol::{Checkpoint, Error, SqlState, causes};
use pivotwell_server::flight::contract::{
    INTERRUPT, Position, ResultId, error_in, notice_in, page_end,
};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status};

use super::link::{Link, Login, Pass, Server};
use super::reminder::remind;
use super::{ctrl_c, script};

/// How long a ping may go unanswered if another coordinator could go on in its place, and if not.
const SILENCE: Duration = Duration::from_secs(2);
const SILENCE_OF_THE_ONLY: Duration = Duration::from_secs(60);
/// How long a statement may go unserved: while some coordinator listens, and while none does.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_WITH_NOBODY: Duration = Duration::from_secs(5);
/// Being served for this long is progress, even if no row came.
const WORKING: Duration = Duration::from_secs(15);
/// A page that is larger or slower than this is passed on in parts.
const MOST_BYTES_HELD: usize = 256 << 20;
const LONGEST_HOLD: Duration = Duration::from_secs(5);
const TIME_TO_DIAL: Duration = Duration::from_secs(10);
const TIME_BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// The status with which shells report a program that Ctrl-C ended.
const INTERRUPTED: i32 = 130;

pub struct Client {
    servers: Vec<Server>,
    /// Which of them has the link, or is the next to try.
    current: usize,
    login: Login,
    pass: Pass,
    link: watch::Sender<Option<Link>>,
}

/// Takes an answer's batches. If the statement has columns, at least an empty one comes.
pub type Sink<'a> = dyn FnMut(&RecordBatch) -> Result<()> + 'a;

/// How far a statement has come.
#[derive(Default)]
struct Journey {
    sent: bool,
    /// When this try got as far as the stream of rows.
    served_since: Option<Instant>,
    result: Option<ResultId>,
    rows: u64,
    /// What came with the last of those rows.
    checkpoint: Checkpoint,
    /// The error on which it last left a coordinator that had been serving it.
    left_on: Option<Error>,
    notice: Option<Error>,
}

enum Trouble {
    /// Nobody listens there.
    Absent(anyhow::Error),
    /// Another try, or another coordinator, may do.
    Passing(anyhow::Error),
    Final(anyhow::Error),
}

impl From<Status> for Trouble {
    fn from(status: Status) -> Self {
        match (error_in(&status), status.code()) {
            (Some(error), Code::Unavailable) => Self::Passing(error.into()),
            (Some(error), _) => Self::Final(error.into()),
            (None, Code::OutOfRange) => Self::Final(anyhow!("{}", status.message())),
            (None, _) => Self::Passing(innermost(&status)),
        }
    }
}

impl Client {
    /// Logs in at the first of `addresses` that answers. Of several, any that listens is tried again.
    pub async fn connect(addresses: Vec<String>, login: Login) -> Result<Self> {
        let (pass, link) = Default::default();
        let given = |address: &String| Server { address: address.clone(), needs_tls: false };
        let servers = addresses.iter().map(given).collect();
        let mut client = Self { servers, current: 0, login, pass, link };
        let mut failure = anyhow!("no server was given");
        let (began, mut absent_in_a_row) = (Instant::now(), 0);
        while absent_in_a_row < client.servers.len() && began.elapsed() < PATIENCE {
            (failure, absent_in_a_row) = match client.linked(&|_| {}).await {
                Ok(_) => return Ok(client),
                Err(Trouble::Final(error)) => return Err(error),
                Err(Trouble::Absent(error)) => (error, absent_in_a_row + 1),
                Err(Trouble::Passing(error)) if client.servers.len() == 1 => (error, 1),
                Err(Trouble::Passing(error)) => {
                    tokio::time::sleep(TIME_BETWEEN_TRIES).await;
                    (error, 0)
                }
            };
            client.move_on();
        }
        Err(failure.context(format!("could not connect to {}", addresses.join(" or "))))
    }

    /// A client with a session of its own, which connects when it is first used.
    pub fn another(&self) -> Self {
        let (pass, link) = Default::default();
        let (servers, login) = (self.servers.clone(), self.login.clone());
        Self { servers, current: self.current, login, pass, link }
    }

    /// The link of the moment, for those who ask about a statement while it runs.
    pub fn links(&self) -> watch::Receiver<Option<Link>> {
        self.link.subscribe()
    }

    /// Succeeds only if `sink` has had the whole answer. `say` is told of each change of coordinator.
    /// Returns the statement's notice, if it has one.
    pub async fn run(
        &mut self,
        sql: &str,
        sink: &mut Sink<'_>,
        say: &dyn Fn(&str),
    ) -> Result<Option<Error>> {
        let interrupted = CancellationToken::new();
        let _canceller = cancel_on_interrupt(self.links(), interrupted.clone())?;
        let mut journey = Journey::default();
        let (mut unserved, mut last_heard) = (None::<Duration>, Instant::now());
        loop {
            let (began, rows) = (Instant::now(), journey.rows);
            let Err(trouble) = self.travel(sql, &mut journey, sink, say).await else {
                return Ok(journey.notice);
            };
            let served = journey.served_since.map_or(Duration::ZERO, |since| since.elapsed());
            if journey.rows > rows || served > WORKING {
                unserved = None;
            }
            if !matches!(trouble, Trouble::Absent(_)) {
                last_heard = Instant::now();
            }
            let cause = journey.way_on(sql, trouble, unserved.is_some())?;
            if interrupted.is_cancelled() {
                return Err(Error::cancelled().into());
            }
            if unserved.is_none() {
                let server = &self.servers[self.current];
                say(&format!("lost {server} after {} rows, going on: {cause:#}", journey.rows));
            }
            self.move_on();
            let lost = began.elapsed().saturating_sub(served) + TIME_BETWEEN_TRIES;
            unserved = Some(unserved.map_or(Duration::ZERO, |before| before + lost));
            if unserved > Some(PATIENCE) || last_heard.elapsed() > PATIENCE_WITH_NOBODY {
                let message = "the answer is incomplete: no coordinator goes on with it";
                return Err(broken(message, &cause));
            }
            tokio::time::sleep(TIME_BETWEEN_TRIES).await;
        }
    }

    /// Goes on from where the journey is, for as long as one coordinator lasts.
    async fn travel(
        &mut self,
        sql: &str,
        journey: &mut Journey,
        sink: &mut Sink<'_>,
        say: &dyn Fn(&str),
    ) -> Result<(), Trouble> {
        journey.served_since = None;
        let (link, is_repeatable) = (self.linked(say).await?, script::is_repeatable(sql));
        if journey.result.is_none() {
            if !is_repeatable {
                // It has one try, which a link that broke while idle would waste.
                self.unless_silent(&link, true, link.greet()).await??;
            }
            let starting = journey.start(&link, sql, sink);
            let mut others = self.unless_silent(&link, is_repeatable, starting).await??;
            others.retain(|other| self.servers.iter().all(|it| it.address != other.address));
            self.servers.extend(others);
        }
        let Some(result) = journey.result else { return Ok(()) };
        let can_move = matches!(result, ResultId::Query(_)) || is_repeatable;
        self.unless_silent(&link, can_move, self.read(&link, result, journey, sink)).await?
    }

    /// Gives a silent coordinator up early, if the `work` `can_move` to another and nothing is lost by that.
    async fn unless_silent<T>(
        &self,
        link: &Link,
        can_move: bool,
        work: impl Future<Output = T>,
    ) -> Result<T, Trouble> {
        let may_leave = can_move && self.servers.len() > 1 && !link.has_transaction();
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            () = link.until_silent(SILENCE), if may_leave => Err(no_answer()),
        }
    }

    async fn read(
        &self,
        link: &Link,
        result: ResultId,
        journey: &mut Journey,
        sink: &mut Sink<'_>,
    ) -> Result<(), Trouble> {
        let (received, confirmations) = watch::channel(journey.rows);
        let position =
            Position { result, rows: journey.rows, checkpoint: Some(journey.checkpoint) };
        let mut messages = link.read(position, confirmations).await?;
        let first = messages.message().await?.unwrap_or_default();
        let columns = Arc::new(Schema::try_from(&first).map_err(fatal)?);
        journey.served_since = Some(Instant::now());
        let (reading, is_reading) = watch::channel(true);
        let who = (self.login.clone(), self.pass.clone());
        let _reminder = remind(self.servers.clone(), who, position, is_reading);
        let (mut held, mut bytes, mut since) = (Vec::new(), 0, None);
        while let Some(message) = messages.message().await? {
            let batch = flight_data_to_arrow_batch(&message, columns.clone(), &HashMap::new());
            let batch = batch.map_err(fatal)?;
            received.send_modify(|rows| *rows += batch.num_rows() as u64);
            held.push(batch);
            bytes += message.data_body.len();
            let (end, checkpoint) = page_end(&message).unwrap_or_default();
            let is_whole = *received.borrow() >= end;
            let waited = since.get_or_insert_with(Instant::now).elapsed();
            if is_whole || bytes > MOST_BYTES_HELD || waited > LONGEST_HOLD {
                (journey.rows, bytes, since) = (*received.borrow(), 0, None);
                journey.checkpoint = checkpoint.unwrap_or_default();
                reading.send_replace(false);
                for batch in held.drain(..) {
                    pass_on(&batch, sink, link).await?;
                }
                reading.send_replace(true);
            }
        }
        match held.is_empty() {
            true => Ok(()),
            false => Err(Trouble::Passing(anyhow!("the answer ended in the middle of a page"))),
        }
    }

    async fn linked(&mut self, say: &dyn Fn(&str)) -> Result<Link, Trouble> {
        if let Some(link) = self.link.borrow().clone() {
            return Ok(link);
        }
        let patience = if self.servers.len() > 1 { SILENCE } else { SILENCE_OF_THE_ONLY };
        let server = &self.servers[self.current];
        let link = Link::dial(server, &self.login, self.pass.clone(), SILENCE_OF_THE_ONLY);
        let link = match tokio::time::timeout(patience.min(TIME_TO_DIAL), link).await {
            Ok(dialled) => dialled.map_err(|error| Trouble::Absent(innermost(&*error)))?,
            Err(_) => return Err(no_answer()),
        };
        match self.unless_silent(&link, true, link.greet()).await? {
            Err(status) if status.code() == Code::Unauthenticated && self.pass.forget() => {
                self.unless_silent(&link, true, link.greet()).await??;
                say("logged in again");
            }
            greeted => greeted?,
        }
        self.link.send_replace(Some(link.clone()));
        Ok(link)
    }

    fn move_on(&mut self) {
        self.link.send_replace(None);
        self.current = (self.current + 1) % self.servers.len();
    }
}

impl Journey {
    /// Sends the statement. If it has rows, `result` then names them. Returns the coordinators that
    /// are said to serve them.
    async fn start(
        &mut self,
        link: &Link,
        sql: &str,
        sink: &mut Sink<'_>,
    ) -> Result<Vec<Server>, Trouble> {
        ctrl_c::check()
            .map_err(|error| fatal(if self.sent { Error::cancelled() } else { error }))?;
        let was_sent = std::mem::replace(&mut self.sent, true);
        let started = link.start(sql).await;
        if started.as_ref().is_err_and(|status| error_in(status) == Some(draining())) {
            self.sent = was_sent;
        }
        let info = started?;
        let Some(ticket) = info.endpoint.iter().find_map(|it| it.ticket.as_ref()) else {
            self.notice = notice_in(&info);
            return Ok(Vec::new());
        };
        self.result = Some(Position::of_ticket(&ticket.ticket).map_err(fatal)?.result);
        let locations = info.endpoint.iter().flat_map(|endpoint| &endpoint.location);
        let servers = locations.filter_map(|it| link.introduced(&it.uri)).collect();
        let columns = Arc::new(info.try_decode_schema().map_err(fatal)?);
        pass_on(&RecordBatch::new_empty(columns), sink, link).await.map(|()| servers)
    }

    /// Fails if the statement must, and otherwise returns why this try did.
    fn way_on(&mut self, sql: &str, trouble: Trouble, is_resumed: bool) -> Result<anyhow::Error> {
        let may_repeat = self.rows == 0 && script::is_repeatable(sql);
        let is_lost = |error: &anyhow::Error| {
            let state = error.downcast_ref::<Error>().map(|error| error.state);
            let lost = [
                SqlState::INVALID_CURSOR_NAME,
                SqlState::UNDEFINED_OBJECT,
                SqlState::SERIALIZATION_FAILURE,
            ];
            is_resumed && self.result.is_some() && state.is_some_and(|it| lost.contains(&it))
        };
        // Asked again, a coordinator repeats the words of a query's error, but not that it may pass.
        let as_first_told = |error: anyhow::Error| {
            let again = error.downcast_ref::<Error>();
            let first =
                self.left_on.clone().filter(|it| again.is_some_and(|e| e.message == it.message));
            first.map_or(error, Into::into)
        };
        match trouble {
            // It went with its coordinator, and no other can go on with it.
            Trouble::Final(error) if is_lost(&error) => {
                let error = as_first_told(error);
                self.result = None;
                if may_repeat { Ok(error) } else { Err(error) }
            }
            Trouble::Final(error) => Err(error),
            Trouble::Passing(cause) if self.sent && self.result.is_none() && !may_repeat => {
                let message = "the connection broke, and the statement may have taken effect";
                Err(if cause.is::<Error>() { cause } else { broken(message, &cause) })
            }
            Trouble::Passing(cause) | Trouble::Absent(cause) => {
                if !is_resumed {
                    self.left_on = cause.downcast_ref().cloned();
                }
                Ok(cause)
            }
        }
    }
}

/// Cancels the statement if its rows cannot be taken.
async fn pass_on(batch: &RecordBatch, sink: &mut Sink<'_>, link: &Link) -> Result<(), Trouble> {
    let Err(error) = sink(batch) else { return Ok(()) };
    let _ = tokio::time::timeout(SILENCE, link.act(INTERRUPT, Default::default())).await;
    Err(Trouble::Final(error))
}

/// Until the handle is dropped, Ctrl-C cancels the statement, and a second one ends the program.
fn cancel_on_interrupt(
    links: watch::Receiver<Option<Link>>,
    interrupted: CancellationToken,
) -> Result<AbortOnDropHandle<()>> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    // A request that overtakes its statement cancels nothing.
    let insist = async move {
        loop {
            let link = links.borrow().clone();
            if let Some(link) = link {
                let _ = link.act(INTERRUPT, Default::default()).await;
            }
            tokio::time::sleep(TIME_BETWEEN_TRIES).await;
        }
    };
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        interrupts.recv().await;
        interrupted.cancel();
        tokio::select! {
            _ = interrupts.recv() => std::process::exit(INTERRUPTED),
            () = insist => {}
        }
    })))
}

fn no_answer() -> Trouble {
    Trouble::Passing(anyhow!("it does not answer"))
}

fn fatal(error: impl Into<anyhow::Error>) -> Trouble {
    Trouble::Final(error.into())
}

fn broken(message: &str, cause: &anyhow::Error) -> anyhow::Error {
    Error::new(SqlState::CONNECTION_FAILURE, message).with_detail(format!("{cause:#}")).into()
}

/// The layers of gRPC around it say nothing more.
fn innermost(error: &(dyn std::error::Error + 'static)) -> anyhow::Error {
    match causes(error).last().unwrap_or(error) {
        cause if let Some(status) = cause.downcast_ref::<Status>() => {
            anyhow!("{}", status.message())
        }
        cause => anyhow!("{cause}"),
    }
}
