//! One client's conversation: the order of messages, and the simple protocol.

use std::collections::HashMap;
use std::time::Duration;

use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::ParameterStatus;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::mpsc;

use super::extended::{Portal, Prepared};
use super::types::{Format, row_description};
use super::wire::{Outbox, Received, client_gone, error_response, violation};
use pivotwell_coordinator::session::{Outcome, Session};

/// How long an `Execute` waits to see whether a `Sync` follows. Drivers send both at once.
const FOR_THE_NEXT_MESSAGE: Duration = Duration::from_millis(250);

pub struct Connection {
    pub(super) session: Session,
    pub(super) outbox: Outbox,
    pub(super) prepared: HashMap<String, Prepared>,
    pub(super) portals: HashMap<String, Portal>,
    /// The values of the session's variables, as the client was last told them.
    reported: HashMap<&'static str, String>,
    /// After an error, the extended protocol ignores all messages up to the next `Sync`.
    skipping: bool,
    /// A message has failed because the connection is ending.
    is_cut_short: bool,
}

impl Connection {
    pub fn new(session: Session, outbox: Outbox) -> Self {
        let (prepared, portals, reported) = Default::default();
        Self { session, outbox, prepared, portals, reported, skipping: false, is_cut_short: false }
    }

    pub async fn serve(mut self, mut messages: mpsc::Receiver<Received>) {
        self.ready().await;
        let terminated = self.session.activity().terminated.clone();
        let mut next = None;
        while !terminated.is_cancelled() {
            if next.is_none() {
                next = terminated.run_until_cancelled(messages.recv()).await.flatten();
            }
            let Some((message, is_text, _room)) = next.take() else { break };
            if matches!(message, PgWireFrontendMessage::Execute(_)) {
                self.session.begin_statement();
                next = tokio::time::timeout(FOR_THE_NEXT_MESSAGE, messages.recv())
                    .await
                    .ok()
                    .flatten();
            }
            self.handle(
                message,
                is_text,
                matches!(next, Some((PgWireFrontendMessage::Sync(_), ..))),
            )
            .await;
            // The error was not sent, so any later answer would be taken for this message's.
            if self.is_cut_short {
                break;
            }
            if self.outbox.is_full() {
                let _ = self.outbox.flush().await;
            }
        }
        self.close_portals().await;
        self.session.close().await;
        // Some drivers read on after their goodbye, and an error then ends their program.
        if let Some(mut reason) =
            self.session.interrupt().closed().filter(|it| *it != client_gone())
        {
            // The client will take this for the outcome of all that it sent since it was last ready.
            if self.session.take_effects() {
                reason.state = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
                reason =
                    reason.with_detail("A statement that was sent before may have taken effect.");
            }
            self.outbox.push(error_response("FATAL", &reason));
        }
        let _ = self.outbox.close().await;
    }

    /// It `is_last` if a `Sync` is known to follow.
    async fn handle(&mut self, message: PgWireFrontendMessage, is_text: Result<()>, is_last: bool) {
        use PgWireFrontendMessage::*;
        let extended = message.is_extended_query();
        let handled = match message {
            Sync(_) => return self.ready().await,
            // An error is due as soon as the client asks, even among the ignored messages.
            Flush(_) => {
                // The client may be idle for long now, and a cancel must not wait for its next statement.
                self.session.end_statement();
                return drop(self.outbox.flush().await);
            }
            _ if self.skipping => return,
            _ if is_text.is_err() => is_text,
            Query(query) => self.query(&query.query).await,
            Parse(parse) => self.parse(parse).await,
            Bind(bind) => self.bind(bind).await,
            Describe(describe) => self.describe(describe).await,
            Execute(execute) => self.execute(execute, is_last).await,
            Close(close) => self.close(close).await,
            // Nobody knows what answer the client expects.
            _ => {
                let error = violation("unexpected message");
                self.session.interrupt().close(error.clone());
                Err(error)
            }
        };
        if let Err(error) = handled {
            self.report(&error).await;
        }
        if !extended {
            self.ready().await;
        }
    }

    async fn report(&mut self, error: &Error) {
        self.skipping = true;
        self.session.fail().await;
        self.is_cut_short = self.session.interrupt().closed().is_some();
        if !self.is_cut_short {
            self.outbox.push(error_response("ERROR", error));
            let _ = self.outbox.flush().await;
        }
    }

    async fn ready(&mut self) {
        self.session.begin_statement();
        if let Err(error) = self.session.conclude().await {
            self.report(&error).await;
        }
        self.skipping = false;
        self.session.end_statement();
        let status = if self.session.has_failed() {
            TransactionStatus::Error
        } else if self.session.in_transaction() {
            TransactionStatus::Transaction
        } else {
            self.close_portals().await;
            TransactionStatus::Idle
        };
        if self.is_cut_short {
            return;
        }
        self.session.take_effects();
        for (name, value) in self.session.reported_variables() {
            if self.reported.insert(name, value.clone()).as_ref() != Some(&value) {
                self.outbox.push(ParameterStatus::new(name.into(), value));
            }
        }
        self.outbox.push(ReadyForQuery::new(status));
        let _ = self.outbox.flush().await;
    }

    async fn query(&mut self, sql: &str) -> Result<()> {
        self.session.begin_statement();
        let statements = self.session.parse(sql).await?;
        if statements.is_empty() {
            self.outbox.push(EmptyQueryResponse::new());
        }
        for (number, statement) in (1..).zip(&statements) {
            if let Some(reason) = self
                .session
                .interrupt()
                .closed()
                .filter(|_| self.session.activity().terminated.is_cancelled())
            {
                return Err(reason);
            }
            self.session.begin_statement();
            let is_last = number == statements.len();
            let tag = match self.run(statement, Vec::new(), is_last).await? {
                Outcome::Done(done) => self.apply(done).await,
                Outcome::Rows(mut answer) if let Some(options) = answer.copy_options() => {
                    self.copy_out(&mut answer, &options).await?
                }
                Outcome::Rows(mut answer) => {
                    let formats = vec![Format::Text; answer.schema().fields().len()];
                    self.outbox.push(row_description(answer.schema(), &formats));
                    let sent = self.send_rows(&mut answer, &formats, u64::MAX).await?;
                    answer.tag(sent)
                }
            };
            if is_last {
                self.session.conclude().await?;
            }
            self.outbox.push(CommandComplete::new(tag));
            // A cancel that came too late for this statement still stops those after it.
            if !is_last && self.session.interrupt().is_cancelled() {
                return Err(Error::cancelled());
            }
            self.session.end_statement();
        }
        Ok(())
    }
}
