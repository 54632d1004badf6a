//! A connection's socket, as messages in and messages out.

use bytes::{Buf, BytesMut};
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage};
pub use pivotwell_coordinator::pg_types::check_text;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::OwnedSemaphorePermit;

use pivotwell_coordinator::listener::Socket;
use pivotwell_coordinator::session::Account;
pub use pivotwell_coordinator::session::SMALL_MESSAGE_BYTES;

const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// Replies are sent once there are this many, whether or not the client has asked for them.
const FULL_BYTES: usize = 128 << 10;

/// Drivers prepare a statement again if its error names this routine of PostgreSQL's.
const REVALIDATION: &str = "RevalidateCachedQuery";
const CHANGED_COLUMNS: &str = "cached plan must not change result type";

/// A message, whether its strings were text, and the room that it takes until it has been handled.
pub type Received = (PgWireFrontendMessage, Result<()>, Option<OwnedSemaphorePermit>);

pub struct Inbox {
    socket: ReadHalf<Socket>,
    received: BytesMut,
}

impl Inbox {
    pub fn new(socket: ReadHalf<Socket>) -> Self {
        Self { socket, received: BytesMut::new() }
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

pub fn violation(message: impl Into<String>) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, message)
}

/// Whole messages that wait to be sent.
pub struct Outbox {
    socket: WriteHalf<Socket>,
    waiting: Vec<u8>,
    sent: usize,
}

impl Outbox {
    pub fn new(socket: WriteHalf<Socket>) -> Self {
        Self { socket, waiting: Vec::new(), sent: 0 }
    }

    pub fn push(&mut self, message: impl Message) {
        let mut encoded = BytesMut::new();
        match message.encode(&mut encoded) {
            Ok(()) => self.waiting.extend_from_slice(&encoded),
            Err(error) => self.push(error_response("ERROR", &Error::internal(error))),
        }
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

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= FULL_BYTES
    }

    /// May be dropped at any moment: the next call goes on in mid-message.
    pub async fn flush(&mut self) -> Result<()> {
        while self.sent < self.waiting.len() {
            match self.socket.write(&self.waiting[self.sent..]).await {
                Ok(count @ 1..) => self.sent += count,
                _ => return Err(client_gone()),
            }
        }
        self.sent = 0;
        self.waiting = Vec::new();
        self.socket.flush().await.map_err(|_| client_gone())
    }

    /// Sends what waits, and tells the client that nothing follows.
    pub async fn close(&mut self) -> Result<()> {
        self.flush().await?;
        self.socket.shutdown().await.map_err(|_| client_gone())
    }
}

pub fn changed_columns() -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, CHANGED_COLUMNS)
        .with_hint("Prepare the statement again.")
}

pub fn client_gone() -> Error {
    Error::new(SqlState::QUERY_CANCELED, "canceling statement because the client disconnected")
}

pub fn notice_response(notice: &Error) -> NoticeResponse {
    NoticeResponse::new(error_response("NOTICE", notice).fields)
}

pub fn error_response(severity: &str, error: &Error) -> ErrorResponse {
    const MAX_FIELD_BYTES: usize = 8 << 10;
    let position = error.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.state.as_str())),
        (b'M', Some(&error.message)),
        (b'D', error.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'R', (error.message == CHANGED_COLUMNS).then_some(REVALIDATION)),
    ];
    let fields = fields.into_iter().filter_map(|(code, text)| {
        let text = text?;
        Some((code, text[..text.floor_char_boundary(MAX_FIELD_BYTES)].replace('\0', "")))
    });
    ErrorResponse::new(fields.collect())
}
