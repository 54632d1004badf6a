//! The marks of a `COPY … FROM STDIN`.
//!
//! The gateway keeps the client's data, so that another coordinator can load it again. Once that is
//! too much, marks let it drop the data, and the statement can no longer move.

use bytes::Bytes;
use pgwire::messages::PgWireFrontendMessage as Message;
use pivotwell_gateway::contract::{Mark, Standing, ToGateway, control};
use pivotwell_protocol::{Error, Result, SqlState};

use super::Link;
use super::marks::MOST_HELD_BYTES;
use super::state::Step;
use crate::postgres::connection::{Connection, Incoming};
use crate::postgres::wire::{Outbox, Received};

pub struct UploadMarks<'a> {
    pub link: &'a mut Link,
    pub outbox: &'a mut Outbox,
    /// The state in which the statement fails.
    pub unrepeatable: Bytes,
}

impl Connection {
    pub(super) async fn save_before_upload(&mut self) {
        let Some(progress) = self.link.as_ref().map(|it| it.progress) else { return };
        let saved = self.save(progress, Step::Receiving).await;
        if let Some(link) = &mut self.link {
            link.before_upload = Some(saved);
        }
    }

    /// Consumes any `Sync` that the client sent before it was asked for data. Otherwise a resumed `COPY`
    /// that fails at once would answer it, and the client would get one `ReadyForQuery` too many.
    pub(in crate::postgres) async fn skip_to_copy_data(&mut self) {
        let terminated = self.session.activity().terminated.clone();
        loop {
            if !self.incoming.has_looked_ahead() {
                self.incoming.ahead =
                    terminated.run_until_cancelled(self.next_message()).await.flatten();
            }
            let ahead = &mut self.incoming.ahead;
            match ahead.take_if(|it| matches!(it.0, Message::Sync(_) | Message::Flush(_))) {
                Some(_) => self.link.iter_mut().for_each(|link| link.progress.consumed += 1),
                None => return,
            }
        }
    }

    /// Lets the gateway pass on the request for data. Returns [`UploadMarks::unrepeatable`].
    pub(in crate::postgres) async fn mark_upload(&mut self, is_resumed: bool) -> Result<Bytes> {
        let Some(link) = &mut self.link else { return Ok(Bytes::new()) };
        let saved = link.before_upload.take();
        let mut saved = saved.ok_or_else(|| Error::internal("an upload was not announced"))?;
        if !is_resumed {
            link.mark(&mut saved, false, (&self.session, &self.prepared), &mut self.outbox).await?;
        }
        let lost = Error::new(
            SqlState::SERIALIZATION_FAILURE,
            "the data of the COPY was lost with its coordinator",
        )
        .with_detail(format!(
            "A gateway keeps only {} MiB of it. No row was loaded.",
            MOST_HELD_BYTES >> 20
        ))
        .with_hint("Run it again.");
        saved.step = Step::Unrepeatable(lost);
        self.session.signed(&saved)
    }
}

impl UploadMarks<'_> {
    /// The client's next message, which the statement consumes.
    pub async fn next(&mut self, incoming: &mut Incoming) -> Option<Received> {
        let Self { link, outbox, unrepeatable } = self;
        if link.uplink.state().request_bytes > MOST_HELD_BYTES {
            let (message, consumed) = (link.progress.message, link.progress.consumed);
            let standing =
                Standing { message, consumed, in_transaction: true, ..Standing::default() };
            outbox.append(control(&ToGateway::Mark(Mark {
                standing,
                state: unrepeatable.clone(),
                ..Mark::default()
            })));
            (link.marks, link.is_flush_due, link.given_up) = (link.marks + 1, true, u32::MAX);
            link.uplink.state().request_bytes = 0;
        }
        let message = match incoming.has_looked_ahead() {
            true => incoming.next().await,
            false => link.receive(&mut incoming.messages, outbox, false).await,
        };
        link.progress.consumed += 1;
        message
    }
}
