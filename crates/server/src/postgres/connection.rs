//! One client's conversation: the order of messages, and the simple protocol.

use std::collections::HashMap;
use std::time::Duration;

use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::response::{EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::mpsc;

use super::batch::Batch;
use super::extended::{Portal, Prepared};
use super::gateway::{Link, Resumed};
use super::types::{Format, row_description};
use super::wire::{Outbox, Received, client_gone, error_response, violation};
use pivotwell_coordinator::peers::draining;
use pivotwell_coordinator::session::{Done, Outcome, Session};

/// How long an `Execute` waits to see whether a `Sync` follows. Drivers send both at once.
const FOR_THE_NEXT_MESSAGE: Duration = Duration::from_millis(250);

/// The client's messages, in order.
pub struct Incoming {
    pub(super) messages: mpsc::Receiver<Received>,
    pub(super) ahead: Option<Received>,
}

impl Incoming {
    /// `None` once the client has gone.
    pub async fn next(&mut self) -> Option<Received> {
        match self.ahead.take() {
            None => self.messages.recv().await,
            ahead => ahead,
        }
    }

    pub fn has_looked_ahead(&self) -> bool {
        self.ahead.is_some()
    }
}

pub struct Connection {
    pub(super) session: Session,
    pub(super) incoming: Incoming,
    /// Inserts that have been answered in the outbox, and have yet to run.
    pub(super) batch: Option<Batch>,
    pub(super) outbox: Outbox,
    pub(super) prepared: HashMap<String, Prepared>,
    pub(super) portals: HashMap<String, Portal>,
    /// The values of the session's variables, as the client was last told them.
    reported: HashMap<&'static str, String>,
    /// After an error, the extended protocol ignores all messages up to the next `Sync`.
    pub(super) skipping: bool,
    /// A message has failed because the connection is ending.
    is_cut_short: bool,
    /// Set if the client is behind a gateway.
    pub(super) link: Option<Link>,
    /// Otherwise its session has moved here from another coordinator.
    pub(super) is_new: bool,
}

impl Connection {
    pub fn new(session: Session, outbox: Outbox) -> Self {
        let (prepared, portals, reported) = Default::default();
        Self {
            session,
            incoming: Incoming { messages: mpsc::channel(1).1, ahead: None },
            batch: None,
            outbox,
            prepared,
            portals,
            reported,
            skipping: false,
            is_cut_short: false,
            link: None,
            is_new: true,
        }
    }

    pub async fn serve(mut self, messages: mpsc::Receiver<Received>) {
        self.incoming.messages = messages;
        if self.is_new {
            self.ready().await;
            self.mark_if_due().await;
        }
        let terminated = self.session.activity().terminated.clone();
        let mut is_first = true;
        while !terminated.is_cancelled() {
            if self.incoming.ahead.is_none() {
                self.incoming.ahead =
                    terminated.run_until_cancelled(self.next_message()).await.flatten();
            }
            let Some((message, is_text, _room)) = self.incoming.ahead.take() else { break };
            if std::mem::take(&mut is_first) {
                self.note_first_message();
            }
            if matches!(message, PgWireFrontendMessage::Execute(_)) {
                self.session.begin_statement();
                self.incoming.ahead =
                    tokio::time::timeout(FOR_THE_NEXT_MESSAGE, self.next_message())
                        .await
                        .ok()
                        .flatten();
            }
            self.handle(
                message,
                is_text,
                matches!(self.incoming.ahead, Some((PgWireFrontendMessage::Sync(_), ..))),
            )
            .await;
            self.end_message().await;
            // The error was not sent, so any later answer would be taken for this message's.
            if self.is_cut_short {
                break;
            }
            if self.outbox.is_full() && self.batch.is_none() {
                let _ = terminated.run_until_cancelled(self.outbox.flush()).await;
            }
        }
        self.abandon_batch();
        self.close_portals().await;
        self.session.close().await;
        if let Some(mut reason) = self.session.interrupt().closed() {
            // Some drivers read on after their goodbye, and an error then ends their program.
            let is_gone = reason == client_gone();
            // The client will take this for the outcome of all that it sent since it was last ready.
            if self.session.take_effects() {
                reason.state = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
                reason =
                    reason.with_detail("A statement that was sent before may have taken effect.");
            }
            if !is_gone {
                self.outbox.push(error_response("FATAL", &reason));
            }
            self.take_leave(reason);
        }
        let _ = self.outbox.close().await;
    }

    /// It `is_last` if a `Sync` is known to follow.
    async fn handle(&mut self, message: PgWireFrontendMessage, is_text: Result<()>, is_last: bool) {
        use PgWireFrontendMessage::*;
        let extended = message.is_extended_query();
        if let Err(error) = self.end_batch_before(&message).await {
            self.report(&error).await;
        }
        let handled = match message {
            // A client may send its rows before it hears that its `COPY` has failed. It expects no
            // answer to them.
            CopyData(_) | CopyDone(_) | CopyFail(_) => return,
            Sync(_) => return self.ready().await,
            // An error is due as soon as the client asks, even among the ignored messages.
            Flush(_) => {
                // The client may be idle for long now, and a cancel must not wait for its next statement.
                self.session.end_statement();
                return self.deliver().await;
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
            let first = self.end_batch().await.err().unwrap_or(error);
            self.report(&first).await;
        }
        if !extended {
            self.ready().await;
        }
    }

    async fn report(&mut self, error: &Error) {
        self.pass_on(error);
        // A pool must not keep a connection on which nothing will run again.
        if *error == draining() {
            self.session.activity().terminate(&Error::shutting_down());
        }
        self.skipping = true;
        self.session.fail().await;
        self.is_cut_short = self.session.interrupt().closed().is_some();
        if !self.is_cut_short {
            self.outbox.push(error_response("ERROR", error));
            self.deliver().await;
        }
    }

    async fn ready(&mut self) {
        self.session.begin_statement();
        if let Err(error) = self.conclude(None).await {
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
        self.deliver().await;
    }

    async fn query(&mut self, sql: &str) -> Result<()> {
        self.session.begin_statement();
        let statements = self.session.parse(sql).await?;
        if statements.is_empty() {
            self.conclude(None).await?;
            self.outbox.push(EmptyQueryResponse::new());
        }
        for (number, statement) in (1..).zip(&statements).skip(self.statements_ended()) {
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
            let resumed = self
                .take_resumed(|it| matches!(it, Resumed::Sending { .. } | Resumed::Concluded(_)));
            let (outcome, sent) = match resumed {
                Some(Resumed::Sending { answer, sent }) => (Outcome::Rows(answer), Some(sent)),
                Some(Resumed::Concluded(tag)) => (Outcome::Done(Done::tagged(tag)), None),
                _ => {
                    self.announce(statement, is_last).await?;
                    (self.run(statement, Vec::new(), is_last).await?, None)
                }
            };
            let tag = match outcome {
                Outcome::Done(done) => self.apply(done).await,
                Outcome::Rows(mut answer) if let Some(options) = answer.copy_options() => {
                    self.copy_out(&mut answer, &options, sent).await?
                }
                Outcome::Rows(mut answer) => {
                    let formats = vec![Format::Text; answer.schema().fields().len()];
                    if sent.is_none() {
                        self.outbox.push(row_description(answer.schema(), &formats));
                    }
                    let sent =
                        self.send_rows(&mut answer, &formats, sent.unwrap_or(0)..u64::MAX).await?;
                    answer.tag(sent)
                }
            };
            if is_last {
                self.conclude(Some(&tag)).await?;
            }
            self.complete(tag);
            // A cancel that came too late for this statement still stops those after it.
            if !is_last && self.session.interrupt().is_cancelled() {
                return Err(Error::cancelled());
            }
            self.session.end_statement();
            if !is_last {
                self.next_statement().await;
            }
        }
        Ok(())
    }
}
