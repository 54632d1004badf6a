//! Runs statements for the console, in a session like any client's, with that user's rights.
//!
//! The answer is one JSON event a line, and its last is `end` or `error`. A visitor who goes away
//! cancels the script, but learns its outcome only by asking for the [`cancel`] and reading on. Only
//! the first rows of an answer are sent, and its query is then stopped.

mod report;

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{FromRequest, Request, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use pivotwell_protocol::{Error, Result, SqlState};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;

use self::report::Report;
use super::problem::Reply;
use super::visitor::UnprovenVisitor;
use super::{Connection, MAX_SCRIPT_BYTES, Site};
use pivotwell_coordinator::memory::{Held, Meter};
use pivotwell_coordinator::pg_types::{as_text, postgres_type};
use pivotwell_coordinator::session::{Answer, Interrupt, Outcome, SMALL_MESSAGE_BYTES, Session};

const MAX_ROWS: u64 = 100_000;
const MAX_BYTES: usize = 32 << 20;
const ROWS_AN_EVENT: u64 = 256;
/// The header of an answer that has the body for a [`cancel`].
const CANCEL_KEY: &str = "pivotwell-cancel-key";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Script {
    sql: String,
    /// The most rows that are wanted of each answer.
    limit: u64,
}

/// It counts against its user until the socket has taken it.
struct Line {
    text: String,
    _held: Option<Arc<Held>>,
}

impl From<Value> for Line {
    fn from(event: Value) -> Self {
        Self { text: format!("{event}\n"), _held: None }
    }
}

impl AsRef<[u8]> for Line {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}

struct Events {
    lines: mpsc::Sender<Line>,
    interrupt: Interrupt,
    meter: Meter,
}

pub async fn run(
    State(site): State<Site>,
    UnprovenVisitor(identity): UnprovenVisitor,
    Extension(Connection { scripts, .. }): Extension<Connection>,
    request: Request,
) -> Reply<Response> {
    site.engine.await_room_for_a_session(&identity.name).await;
    let seat = site.engine.listeners.seat(&identity)?;
    let settings = vec![("application_name".into(), "console".into())];
    let mut session = Session::new(site.engine, identity, settings)?;
    let length = request.body().size_hint().upper().map_or(MAX_SCRIPT_BYTES, |it| it as usize);
    let room = match length > SMALL_MESSAGE_BYTES {
        true => Some(session.account().room_in_time(length.min(MAX_SCRIPT_BYTES)).await?),
        false => None,
    };
    let script = match Json::<Script>::from_request(request, &()).await {
        Ok(Json(script)) => script,
        Err(rejection) => return Ok(rejection.into_response()),
    };
    let running = scripts.token();
    let key = json!([session.activity().pid, session.activity().secret]).to_string();
    let (lines, mut unsent) = mpsc::channel(2);
    tokio::spawn(async move {
        let (interrupt, meter) = (session.interrupt().clone(), session.meter().clone());
        let events = Events { lines, interrupt, meter };
        let mut report = Report::default();
        let outcome = tokio::select! {
            outcome = execute(&mut session, &script, &events, &mut report) => outcome,
            never = events.close_when_unread() => match never {},
        };
        session.close().await;
        for event in report.end(outcome) {
            let _ = events.lines.send(event.into()).await;
        }
        drop((seat, room, running));
    });
    let body = futures::stream::poll_fn(move |cx| {
        unsent
            .poll_recv(cx)
            .map(|line| line.map(|line| Ok::<_, Infallible>(Bytes::from_owner(line))))
    });
    let headers = [("content-type", "application/x-ndjson"), (CANCEL_KEY, &key)];
    Ok((headers, Body::from_stream(body)).into_response())
}

/// Ends a script at any coordinator. Its own answer says how far it had come.
pub async fn cancel(
    State(site): State<Site>,
    _: UnprovenVisitor,
    Json((pid, secret)): Json<(i32, i32)>,
) {
    site.engine.sessions.cancel_for_good(pid, secret);
}

async fn execute(
    session: &mut Session,
    script: &Script,
    events: &Events,
    report: &mut Report,
) -> Result<()> {
    session.begin_statement();
    let statements = session.parse(&script.sql).await?;
    for (number, statement) in (1..).zip(&statements) {
        let is_last = number == statements.len();
        session.begin_statement();
        report.send(events).await?;
        let outcome = session.execute(statement, Vec::new(), is_last).await?;
        let mut has_saved = session.take_effects();
        let (tag, truncated) = match outcome {
            Outcome::Done(done) => match done.notice {
                Some(notice) => (format!("{} ({})", done.tag, notice.message), false),
                None => (done.tag, false),
            },
            Outcome::Rows(mut answer) => {
                let sent = send_rows(&mut answer, script.limit.min(MAX_ROWS), events).await;
                match &sent {
                    Ok(_) => answer.close().await,
                    Err(error) => answer.fail(error).await,
                }
                sent.map_err(|error| if has_saved { error.after_effect() } else { error })?
            }
        };
        if is_last {
            session.conclude().await?;
            has_saved |= session.take_effects();
        }
        let edits = session.tables().catalog().savepoint();
        // No transaction holds what has acted at once.
        let held_from = if statement.acts_at_once() { usize::MAX } else { edits };
        report.note_done(&tag, truncated, statement.makes_changes().then_some(held_from));
        report.note_transaction(edits, has_saved);
        session.end_statement();
    }
    if session.has_uncommitted_changes() {
        let message = "the script ended inside a transaction, which was rolled back";
        return Err(
            Error::new(SqlState::ACTIVE_TRANSACTION, message).with_hint("End it with COMMIT.")
        );
    }
    Ok(())
}

/// Returns the answer's tag, and whether it has more rows than were sent.
async fn send_rows(answer: &mut Answer, limit: u64, events: &Events) -> Result<(String, bool)> {
    let columns = answer.schema().fields().iter().map(|field| {
        let (kind, numeric) =
            (postgres_type(field.data_type()), pivotwell_dialect::is_number(field.data_type()));
        json!({ "name": field.name(), "type": kind.name(), "numeric": numeric })
    });
    let columns: Vec<_> = columns.collect();
    events.send(json!({ "event": "columns", "columns": columns, "query": answer.query() })).await?;
    let (mut rows, mut bytes) = (0, 0);
    while let Some(batch) = answer.next((limit - rows).clamp(1, ROWS_AN_EVENT)).await? {
        if rows == limit || bytes > MAX_BYTES {
            return Ok((answer.tag(rows), true));
        }
        rows += batch.num_rows() as u64;
        let as_line = || Ok(format!("{}\n", json!({ "event": "rows", "rows": as_text(&batch)? })));
        let (line, held) = events.meter.convert(as_line)?;
        bytes += line.len();
        events.send_line(Line { text: line, _held: Some(held) }).await?;
    }
    Ok((answer.tag(rows), false))
}

impl Events {
    async fn send(&self, event: Value) -> Result<()> {
        self.send_line(event.into()).await
    }

    async fn send_line(&self, line: Line) -> Result<()> {
        let sending = async { self.lines.send(line).await.map_err(|_| gone()) };
        self.interrupt.guard(self.meter.unless_hoarding(sending)).await
    }

    async fn close_when_unread(&self) -> Infallible {
        self.lines.closed().await;
        self.interrupt.close(gone());
        std::future::pending().await
    }
}

fn gone() -> Error {
    Error::new(SqlState::QUERY_CANCELED, "canceling statement because the console stopped waiting")
}
