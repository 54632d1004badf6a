//! A connection's socket, as messages in and messages out.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::{Buf, BytesMut};
use pgwire::messages::response::ErrorResponse;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use crate::door::Socket;

const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// Replies are sent once there are this many, whether or not the client has asked for them.
const FULL_BYTES: usize = 128 << 10;

pub struct Inbox {
    socket: ReadHalf<Socket>,
    received: BytesMut,
}

impl Inbox {
    pub fn new(socket: ReadHalf<Socket>) -> Self {
        Self { socket, received: BytesMut::new() }
    }

    /// `None` once the client has gone.
    pub async fn receive(&mut self) -> Option<Result<PgWireFrontendMessage>> {
        loop {
            if let Some(mut header) = self.received.get(1..5) {
                let length = header.get_u32() as usize;
                if !(4..=MAX_MESSAGE_BYTES).contains(&length) {
                    return Some(Err(violation(format!("invalid message length {length}"))));
                }
                if self.received.len() > length {
                    return Some(decode(self.received.split_to(length + 1)));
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
    match catch_unwind(AssertUnwindSafe(|| PgWireFrontendMessage::decode(&mut frame, &context))) {
        Ok(Ok(Some(message))) => Ok(message),
        Ok(Err(error)) => Err(violation(error.to_string())),
        _ => Err(violation("invalid message format")),
    }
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

pub fn client_gone() -> Error {
    Error::new(SqlState::QUERY_CANCELED, "canceling statement because the client disconnected")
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
    ];
    let fields = fields.into_iter().filter_map(|(code, text)| {
        let text = text?;
        Some((code, text[..text.floor_char_boundary(MAX_FIELD_BYTES)].replace('\0', "")))
    });
    ErrorResponse::new(fields.collect())
}
