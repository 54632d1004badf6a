//! A connection's socket, as messages in and messages out.

use std::sync::Arc;

use bytes::{Buf, BytesMut};
use futures::FutureExt;
use pgwire::messages::response::NoticeResponse;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage};
pub use pivotwell_coordinator::pg_types::check_text;
use pivotwell_gateway::contract::{ToGateway, control};
use pivotwell_protocol::{Error, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::OwnedSemaphorePermit;

use super::gateway::Uplink;
use pivotwell_coordinator::session::Account;
pub use pivotwell_coordinator::session::SMALL_MESSAGE_BYTES;
use pivotwell_gateway::contract::CONTROL;
use pivotwell_listener::Socket;
use pivotwell_listener::postgres::MAX_MESSAGE_BYTES;
pub use pivotwell_listener::postgres::{changed_columns, client_gone, error_response, violation};

/// Replies are sent once there are this many, whether or not the client has asked for them.
const FULL_BYTES: usize = 128 << 10;

/// A message, whether its strings were text, and the room that it takes until it has been handled.
pub type Received = (PgWireFrontendMessage, Result<()>, Option<OwnedSemaphorePermit>);

pub struct Inbox {
    socket: ReadHalf<Socket>,
    received: BytesMut,
    /// Takes the messages of a gateway, if the client is behind one.
    pub uplink: Option<Arc<Uplink>>,
}

impl Inbox {
    pub fn new(socket: ReadHalf<Socket>) -> Self {
        Self { socket, received: BytesMut::new(), uplink: None }
    }

    /// `None` once the client has gone.
    pub async fn receive(&mut self, account: &Account) -> Option<Result<Received>> {
        let mut room = None;
        loop {
            if let Some(mut header) = self.received.get(1..5) {
                let length = header.get_u32() as usize;
                if !(4..=MAX_MESSAGE_BYTES).contains(&length) {
                    return Some(Err(violation(format!("invalid message length {length}"))));
                }
                if self.received.len() > length {
                    let frame = self.received.split_to(length + 1);
                    if room.is_some() {
                        // The rest would keep the large buffer alive.
                        self.received = self.received[..].into();
                    }
                    match &self.uplink {
                        Some(uplink) if frame[0] == CONTROL => match uplink.obey(&frame[5..]) {
                            Ok(()) => continue,
                            Err(error) => return Some(Err(error)),
                        },
                        Some(uplink) => uplink.note_message(&frame),
                        None => {}
                    }
                    let is_text = check_strings(frame[0], &frame[5..]);
                    return Some(decode(frame).map(|message| (message, is_text, room)));
                }
                if length > SMALL_MESSAGE_BYTES && room.is_none() {
                    room = account.room_for(length).await;
                }
            }
            self.received.reserve(8 << 10);
            self.socket.read_buf(&mut self.received).await.ok().filter(|count| *count > 0)?;
        }
    }
}

fn decode(mut frame: BytesMut) -> Result<PgWireFrontendMessage> {
    let mut context = DecodeContext::default();
    context.awaiting_frontend_ssl = false;
    context.awaiting_frontend_startup = false;
    // pgwire panics on a message that is shorter than its own fields say.
    let decoded = check_fields(frame[0], &frame[5..])
        .map(|()| PgWireFrontendMessage::decode(&mut frame, &context));
    match decoded {
        Some(Ok(Some(message))) => Ok(message),
        Some(Err(error)) => Err(violation(error.to_string())),
        _ => Err(violation("invalid message format")),
    }
}

/// `None` unless the body has exactly the fields of its kind of message.
fn check_fields(kind: u8, mut body: &[u8]) -> Option<()> {
    fn skip(body: &mut &[u8], bytes: usize) -> Option<()> {
        body.split_off(..bytes).map(drop)
    }
    fn text(body: &mut &[u8]) -> Option<()> {
        skip(body, body.iter().position(|byte| *byte == 0)? + 1)
    }
    fn list(body: &mut &[u8], item: fn(&mut &[u8]) -> Option<()>) -> Option<()> {
        (0..body.try_get_u16().ok()?).try_for_each(|_| item(body))
    }
    let format = |body: &mut &[u8]| skip(body, 2);
    let value = |body: &mut &[u8]| {
        let length = body.try_get_i32().ok()?;
        skip(body, length.max(0) as usize)
    };
    let body = &mut body;
    match kind {
        b'Q' | b'f' => text(body)?,
        b'P' => text(body).and_then(|()| text(body)).and_then(|()| list(body, |it| skip(it, 4)))?,
        b'B' => {
            text(body).and_then(|()| text(body))?;
            list(body, format)
                .and_then(|()| list(body, value))
                .and_then(|()| list(body, format))?;
        }
        b'C' | b'D' => skip(body, 1).and_then(|()| text(body))?,
        b'E' => text(body).and_then(|()| skip(body, 4))?,
        b'H' | b'S' | b'X' | b'c' => {}
        b'd' => *body = &[],
        _ => return None,
    }
    body.is_empty().then_some(())
}

/// pgwire would put U+FFFD for what is not UTF-8.
fn check_strings(kind: u8, body: &[u8]) -> Result<()> {
    let count = match kind {
        b'P' | b'B' => 2,
        b'Q' | b'C' | b'D' | b'E' => 1,
        _ => 0,
    };
    body.split(|byte| *byte == 0).take(count).try_for_each(check_text)
}

/// Whole messages that wait to be sent.
pub struct Outbox {
    socket: WriteHalf<Socket>,
    waiting: Vec<u8>,
    sent: usize,
    /// The bytes of all flushes that have ended.
    flushed: u64,
    /// Messages for a gateway that go before those that wait.
    urgent: BytesMut,
}

impl Outbox {
    pub fn new(socket: WriteHalf<Socket>) -> Self {
        Self { socket, waiting: Vec::new(), sent: 0, flushed: 0, urgent: BytesMut::new() }
    }

    pub fn push(&mut self, message: impl Message) {
        let mut encoded = BytesMut::new();
        match message.encode(&mut encoded) {
            Ok(()) => self.waiting.extend_from_slice(&encoded),
            Err(error) => self.push(error_response("ERROR", &Error::internal(error))),
        }
    }

    /// Tells of a running query at once, as far as the socket takes it.
    pub fn interject(&mut self, notice: &Error, has_gateway: bool) {
        let start = self.waiting.len();
        self.push(notice_response(notice));
        if has_gateway {
            let notice = ToGateway::Notice(self.waiting.split_off(start).into());
            self.waiting.extend(control(&notice));
        }
        let _ = self.flush().now_or_never();
    }

    /// For whoever encodes whole messages in place.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.waiting
    }

    /// Takes whole messages, and copies them only if others wait before them.
    pub fn append(&mut self, messages: Vec<u8>) {
        match self.waiting.is_empty() {
            true => self.waiting = messages,
            false => self.waiting.extend_from_slice(&messages),
        }
    }

    /// Of all messages so far, sent or not.
    pub fn total_bytes(&self) -> u64 {
        self.flushed + self.waiting.len() as u64
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= FULL_BYTES
    }

    /// Sends `message` and none that wait, of which none may be half sent. May be dropped at any moment.
    pub async fn send_ahead(&mut self, message: &[u8]) -> Result<()> {
        self.urgent.extend_from_slice(message);
        self.socket.write_all_buf(&mut self.urgent).await.map_err(|_| client_gone())?;
        self.socket.flush().await.map_err(|_| client_gone())
    }

    /// May be dropped at any moment: the next call goes on in mid-message.
    pub async fn flush(&mut self) -> Result<()> {
        self.socket.write_all_buf(&mut self.urgent).await.map_err(|_| client_gone())?;
        while self.sent < self.waiting.len() {
            match self.socket.write(&self.waiting[self.sent..]).await {
                Ok(count @ 1..) => self.sent += count,
                _ => return Err(client_gone()),
            }
        }
        self.flushed += std::mem::take(&mut self.sent) as u64;
        self.waiting = Vec::new();
        self.socket.flush().await.map_err(|_| client_gone())
    }

    /// Sends what waits, and tells the client that nothing follows.
    pub async fn close(&mut self) -> Result<()> {
        self.flush().await?;
        self.socket.shutdown().await.map_err(|_| client_gone())
    }
}

pub fn notice_response(notice: &Error) -> NoticeResponse {
    let severity =
        if notice.state == pivotwell_protocol::SqlState::WARNING { "WARNING" } else { "NOTICE" };
    NoticeResponse::new(error_response(severity, notice).fields)
}
