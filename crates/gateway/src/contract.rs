//! What a gateway and a coordinator add to PostgreSQL's protocol, on the link between them.
//!
//! **Marks.** The coordinator's replies wait at the gateway until a [`Mark`] follows them. A mark
//! has the session's state at that point, which the gateway keeps and cannot read. After a break the
//! gateway drops the replies that wait, gives the last state to any coordinator, and sends again the
//! client's messages that it does not cover. So the client never sees anything that is redone.
//!
//! **Tentative marks** release nothing. The next coordinator decides whether one holds, and otherwise
//! goes on from the firm mark before it. One comes before each commit, and holds if that commit has
//! happened. A coordinator commits only after the gateway has [received](ToCoordinator::Received) it.
//!
//! **The window.** A gateway's own messages must never wait behind its client's. So it sends at most
//! [`WINDOW_MESSAGES`] beyond the last that was [wanted](ToGateway::Wanted), and a large one only
//! when it is wanted.
//!
//! Different builds share this format. Add variants at the end, and change nothing else without a
//! new code for [`HELLO`].

use bytes::Bytes;
use pivotwell_listener::Peer;
use pivotwell_listener::postgres::{Startup, violation};
use pivotwell_protocol::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The code of the startup packet that has a [`Hello`].
pub const HELLO: u16 = 7679;
/// The code of the startup packet that asks for a [`ToGateway::Status`] several times a second.
pub const PROBE: u16 = 7680;
/// The type of a message that has a [`ToGateway`], a [`ToCoordinator`] or a [`Resume`].
pub const CONTROL: u8 = b'~';
pub const WINDOW_MESSAGES: u64 = 64;
pub const LARGE_MESSAGE_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub client: Peer,
    /// Of the certificate that the gateway shows its clients.
    pub certificate_hash: Option<Vec<u8>>,
    pub purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
pub enum Purpose {
    /// The client's login follows, which the gateway only passes on.
    LogIn(Startup),
    /// A [`Resume`] follows.
    Resume { token: String },
}

#[derive(Serialize, Deserialize)]
pub struct Resume {
    /// Rises with each try, so that a coordinator which gets to an earlier one late cannot commit.
    pub generation: u64,
    pub firm: Saved,
    pub tentative: Option<Saved>,
    /// The client has asked to cancel the statement that goes on.
    pub is_cancelled: bool,
    /// How many coordinators have [given the session up](ToGateway::TryAgain) since the firm mark.
    pub given_up: u32,
}

/// A session as of one mark.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub state: Bytes,
    pub parts: Vec<Bytes>,
    /// As in its [`Standing`].
    pub consumed: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// The gateway has this many marks of the link.
    Received(u64),
    Cancel,
}

#[derive(Serialize, Deserialize)]
pub enum ToGateway {
    /// The session is open at the coordinator of this id.
    Welcome {
        coordinator: u64,
        took_tentative: bool,
    },
    /// What the next [`Purpose::Resume`] must show.
    Token(String),
    Mark(Mark),
    /// The coordinator waits for the client's message of this number. They count from 0.
    Wanted(u64),
    /// This coordinator does not go on with the session, but another try may succeed.
    TryAgain(Error),
    /// No coordinator can go on with the session.
    Refused(Error),
    /// The session is over, and the replies so far say why.
    End,
    Status(Status),
    /// A whole `NoticeResponse` about a running query. It passes the replies that wait.
    Notice(Bytes),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Mark {
    pub is_tentative: bool,
    pub wants_receipt: bool,
    pub standing: Standing,
    pub state: Bytes,
    /// Parts of the state that seldom change, such as prepared statements, by their keys. Both
    /// lists are relative to the mark before.
    pub new_parts: Vec<(u64, Bytes)>,
    pub dropped_parts: Vec<u64>,
}

/// What a gateway may know of a session's state.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Standing {
    /// The number of the client's message with which the session goes on.
    pub message: u64,
    /// So many messages after that one are not needed again. They were data for its `COPY`.
    pub consumed: u64,
    /// Going on at another coordinator would lose nothing, such as a transaction's changes.
    pub is_whole: bool,
    pub in_transaction: bool,
    /// If the session never goes on, its client cannot know whether its statement took effect.
    pub is_in_doubt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// It rises with each start.
    pub coordinator: u64,
    pub condition: Condition,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    Ready,
    /// It lacks the catalog or the workers.
    Unfit,
    Draining,
    /// One of its statements may be the cause.
    Crashing,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).unwrap_or_default()
}

pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(body)
        .map_err(|_| violation("invalid message between gateway and coordinator"))
}

/// A whole message of the type [`CONTROL`].
pub fn control(message: &impl Serialize) -> Vec<u8> {
    let body = encode(message);
    [&[CONTROL], &(body.len() as u32 + 4).to_be_bytes()[..], &body].concat()
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::SqlState;

    use super::*;

    #[test]
    fn the_encoding_is_the_one_that_other_builds_speak() {
        let client = Peer { ip: [10, 0, 0, 7].into(), encrypted: true };
        let hello = |purpose| encode(&Hello { client, certificate_hash: Some(vec![9]), purpose });
        let startup = Startup { minor_version: 2, parameters: [("a".into(), "b".into())].into() };
        assert_eq!(
            hello(Purpose::LogIn(startup)),
            b"\0\x0a\0\0\x07\x01\x01\x01\x09\0\x02\x01\x01a\x01b"
        );
        assert_eq!(hello(Purpose::Resume { token: "t".into() })[9..], *b"\x01\x01t");

        let firm = Saved { state: "s".into(), parts: vec!["p".into()], consumed: 6 };
        let resume =
            Resume { generation: 3, firm, tentative: None, is_cancelled: true, given_up: 2 };
        assert_eq!(encode(&resume), b"\x03\x01s\x01\x01p\x06\0\x01\x02");
        assert_eq!(control(&ToCoordinator::Received(5)), b"~\0\0\0\x06\0\x05");
        assert_eq!(encode(&ToCoordinator::Cancel), b"\x01");

        let standing = Standing { message: 7, consumed: 6, is_whole: true, ..Standing::default() };
        let (new_parts, dropped_parts) = (vec![(8, "p".into())], vec![9]);
        let mark =
            Mark { is_tentative: true, standing, new_parts, dropped_parts, ..Mark::default() };
        let error = Error::new(SqlState::ADMIN_SHUTDOWN, "m").with_hint("h");
        let status = Status { coordinator: 4, condition: Condition::Draining };
        for (message, bytes) in [
            (ToGateway::Welcome { coordinator: 4, took_tentative: true }, &b"\0\x04\x01"[..]),
            (ToGateway::Token("t".into()), b"\x01\x01t"),
            (ToGateway::Mark(mark), b"\x02\x01\0\x07\x06\x01\0\0\0\x01\x08\x01p\x01\x09"),
            (ToGateway::Wanted(2), b"\x03\x02"),
            (ToGateway::TryAgain(error.clone()), b"\x0457P01\x01m\0\x01\x01h\0"),
            (ToGateway::Refused(error), b"\x0557P01\x01m\0\x01\x01h\0"),
            (ToGateway::End, b"\x06"),
            (ToGateway::Status(status), b"\x07\x04\x02"),
        ] {
            assert_eq!(encode(&message), bytes);
        }
    }
}
