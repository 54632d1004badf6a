//! `COPY … FROM STDIN`: the client's `CopyData` messages, as the parts of an upload.

mod binary;

use bytes::Bytes;
use futures::future::{Either, ready};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::copy::CopyInResponse;
use pivotwell_coordinator::session::{PART_BYTES, RecordCutter, Statement};
use pivotwell_protocol::{Error, Result, SqlState};

use super::connection::{Connection, Incoming};
use super::gateway::UploadMarks;
use super::types::column_types;
use super::wire::{client_gone, violation};

impl Connection {
    /// Returns the statement's tag. If it `is_resumed`, an earlier coordinator has asked for the data.
    pub(super) async fn copy_in(
        &mut self,
        statement: &Statement,
        is_last: bool,
        is_resumed: bool,
    ) -> Result<String> {
        if is_resumed {
            self.skip_to_copy_data().await;
        }
        let upload = self.session.begin_upload(statement).await?;
        let (format, count) = (i8::from(upload.is_binary), upload.columns.fields().len());
        if !is_resumed {
            self.outbox.push(CopyInResponse::new(format, count as i16, vec![format.into(); count]));
        }
        let unrepeatable = self.mark_upload(is_resumed).await?;
        self.session.interrupt().guard(self.outbox.flush()).await?;
        // libpq sends a `Sync` with the `Execute`, before it knows of the copy. That one does not count.
        // Behind a gateway, the commit must be announced after the data.
        let is_last = is_last && !self.incoming.has_looked_ahead() && self.link.is_none();
        let marks = self.link.as_mut().map(|link| UploadMarks {
            link,
            outbox: &mut self.outbox,
            unrepeatable,
        });
        let data = copy_data(&mut self.incoming, marks);
        let parts = if upload.is_binary {
            let meter = self.session.meter().clone();
            Either::Left(binary::parts(data, column_types(&upload.columns), meter))
        } else {
            let mut cutter = RecordCutter::new(upload.csv.clone());
            Either::Right(data.try_filter_map(move |bytes| {
                ready(match bytes {
                    Some(bytes) => cutter.push(&bytes),
                    None => Ok(Some(cutter.finish())),
                })
            }))
        };
        let (rows, notice) = self.session.upload(&upload, parts.boxed(), is_last).await?;
        notice.inspect(|it| self.outbox.push(super::wire::notice_response(it)));
        Ok(format!("COPY {rows}"))
    }
}

/// The client's bytes, at most [`PART_BYTES`] at a time. `None` follows them if the client says that it is done.
fn copy_data(
    incoming: &mut Incoming,
    marks: Option<UploadMarks<'_>>,
) -> impl Stream<Item = Result<Option<Bytes>>> + Send {
    stream::try_unfold(Some((incoming, marks, Bytes::new(), None)), async |state| {
        let Some((incoming, mut marks, mut unread, mut room)) = state else { return Ok(None) };
        while unread.is_empty() {
            let received = match &mut marks {
                Some(marks) => marks.next(incoming).await,
                None => incoming.next().await,
            };
            let message;
            (message, _, room) = received.ok_or_else(client_gone)?;
            match message {
                Message::CopyData(it) => unread = it.data,
                Message::CopyDone(_) => return Ok(Some((None, None))),
                Message::CopyFail(it) => {
                    let message = format!("COPY from stdin failed: {}", it.message);
                    return Err(Error::new(SqlState::QUERY_CANCELED, message));
                }
                Message::Flush(_) | Message::Sync(_) => {}
                _ => return Err(violation("unexpected message during COPY from stdin")),
            }
        }
        let some = unread.split_to(unread.len().min(PART_BYTES));
        let room = room.filter(|_| !unread.is_empty());
        Ok(Some((Some(some), Some((incoming, marks, unread, room)))))
    })
}
