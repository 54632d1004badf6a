//! The start of a PostgreSQL connection, and its errors, for a coordinator and a gateway alike.

use std::collections::BTreeMap;

use bytes::Buf;
use pgwire::messages::response::ErrorResponse;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::{Listeners, Socket, Stranger, TLS_HANDSHAKE, first_byte};

pub const ALPN: &[u8] = b"postgresql";
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// Of any message before the login, as in PostgreSQL.
pub const MAX_PACKET_BYTES: usize = 10_000;
/// The first byte of an HTTP/2 connection, and of no startup packet.
const HTTP2_PREFACE: u8 = b'P';

/// What stands in the place of a major version in the packets that begin no session.
const REQUEST: u16 = 1234;
pub const CANCEL: u16 = 5678;
const SSL: u16 = 5679;
const GSS: u16 = 5680;

/// Drivers prepare a statement again if its error names this routine of PostgreSQL's.
const REVALIDATION: &str = "RevalidateCachedQuery";
const CHANGED_COLUMNS: &str = "cached plan must not change result type";

/// What a caller wants.
pub enum Opening {
    /// HTTP/2, or whatever else it has agreed on in TLS.
    OtherProtocol,
    /// Such as [`CANCEL`].
    Request {
        code: u16,
        body: Vec<u8>,
    },
    Startup(Startup),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Startup {
    pub minor_version: u16,
    pub parameters: BTreeMap<String, String>,
}

impl Listeners {
    /// Begins TLS if the caller asks for it, with one of `protocols`. `None` if that fails.
    pub async fn opening(
        &self,
        socket: TcpStream,
        stranger: &Stranger,
        protocols: &[&[u8]],
    ) -> Option<(Socket, Result<Opening>)> {
        let mut socket = Either::Left(socket);
        loop {
            match (stranger.in_time(self.unless_tls(&mut socket)).await.transpose(), socket) {
                (Some(opening), socket) => return Some((socket, opening)),
                (None, Either::Left(plain)) => {
                    let securing = async { Ok(self.secure(plain, protocols).await) };
                    socket = stranger.in_time(securing).await.ok()?.ok()?;
                }
                (None, Either::Right(_)) => return None,
            }
        }
    }

    /// Answers the client's requests for encryption, until it begins TLS or says something else.
    async fn unless_tls(&self, socket: &mut Socket) -> Result<Option<Opening>> {
        loop {
            match socket {
                Either::Left(plain) => match first_byte(plain).await.map_err(|_| client_gone())? {
                    TLS_HANDSHAKE => return Ok(None),
                    HTTP2_PREFACE => return Ok(Some(Opening::OtherProtocol)),
                    _ => {}
                },
                Either::Right(tls)
                    if tls.get_ref().1.alpn_protocol().is_some_and(|it| it != ALPN) =>
                {
                    return Ok(Some(Opening::OtherProtocol));
                }
                Either::Right(_) => {}
            }
            let packet = read_packet(socket).await?;
            let (version, rest) = packet.split_at_checked(4).ok_or_else(invalid_startup)?;
            let verdict = match [&version[..2], &version[2..]].map(|mut half| half.get_u16()) {
                [REQUEST, SSL] if self.has_tls() && matches!(socket, Either::Left(_)) => b"S",
                [REQUEST, SSL | GSS] => b"N",
                [REQUEST, code] => return Ok(Some(Opening::Request { code, body: rest.into() })),
                [3, minor_version] => {
                    let parameters = pairs(rest).ok_or_else(invalid_startup)?;
                    return Ok(Some(Opening::Startup(Startup { minor_version, parameters })));
                }
                _ => return Err(invalid_startup()),
            };
            socket.write_all(verdict).await.map_err(|_| client_gone())?;
        }
    }
}

/// The packet that is read as [`Opening::Request`].
pub fn request_packet(code: u16, body: &[u8]) -> Vec<u8> {
    let length = (8 + body.len() as u32).to_be_bytes();
    [&length[..], &REQUEST.to_be_bytes(), &code.to_be_bytes(), body].concat()
}

fn pairs(packet: &[u8]) -> Option<BTreeMap<String, String>> {
    let texts = str::from_utf8(packet).ok()?.strip_suffix('\0')?.split_terminator('\0');
    let texts: Vec<_> = texts.collect();
    let (pairs, []) = texts.as_chunks() else { return None };
    Some(pairs.iter().map(|&[name, value]| (name.into(), value.into())).collect())
}

/// A length and what it covers. Nothing beyond is read, so no byte that was sent before TLS began
/// can pass for one that was sent after.
pub async fn read_packet(reader: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>> {
    let length = reader.read_u32().await.map_err(|_| client_gone())? as usize;
    if !(4..=MAX_PACKET_BYTES).contains(&length) {
        return Err(violation("invalid length of startup packet"));
    }
    let mut packet = vec![0; length - 4];
    reader.read_exact(&mut packet).await.map_err(|_| client_gone())?;
    Ok(packet)
}

pub fn invalid_startup() -> Error {
    violation("invalid startup packet")
}

pub fn violation(message: impl Into<String>) -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, message)
}

pub fn changed_columns() -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, CHANGED_COLUMNS)
        .with_hint("Prepare the statement again.")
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
        (b'R', (error.message == CHANGED_COLUMNS).then_some(REVALIDATION)),
    ];
    let fields = fields.into_iter().filter_map(|(code, text)| {
        let text = text?;
        Some((code, text[..text.floor_char_boundary(MAX_FIELD_BYTES)].replace('\0', "")))
    });
    ErrorResponse::new(fields.collect())
}
