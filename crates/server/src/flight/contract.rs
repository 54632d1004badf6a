//! What Pivotwell adds to Flight SQL. Any client may use it, and none has to.
//!
//! **Reading that can go on.** `DoExchange` delivers what `DoGet` does. The client's first message
//! has the ticket as its descriptor's command. Each later one confirms, as a decimal number in
//! `app_metadata`, how many rows of the answer the client has. What is not confirmed is kept, so
//! after a break the client asks any coordinator for the [`Position`] that it has reached.
//!
//! **Whole pages.** If the query can be taken over, each message has in `app_metadata` the count of
//! rows at which its page ends. Until all of a page is confirmed, the client may also go back to any
//! earlier row of it. Only one that goes back to its beginning can be given the page computed anew,
//! should the worker that holds it be lost along with the coordinator.
//!
//! **Checkpoints.** A client whose ticket ends in a [`Checkpoint`], at first 0, finds another after
//! each page's end, and goes on with the one that came with its last row. It is then never given the
//! rest of an answer that began otherwise than its own, whatever the catalog has lost.
//!
//! **Errors.** `UNAVAILABLE` means that another try, or another coordinator, may succeed. Any other
//! status is final. The error's parts are in a trailer, as JSON.

use std::fmt;
use std::str::FromStr;

use arrow_flight::sql::{Any, ProstMessageExt, TicketStatementQuery};
use arrow_flight::{FlightData, FlightInfo};
use bytes::Bytes;
pub(super) use pivotwell_coordinator::session::arrow_parameters::malformed;
use pivotwell_protocol::forecast::Forecast;
use pivotwell_protocol::{
    Adaptation, Bookmark, Checkpoint, Error, QueryId, Result, Rows, SqlState,
};
use prost::Message;
use serde::{Deserialize, Serialize};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

/// An action that cancels the connection's latest statement, whether or not it has a ticket yet.
pub const INTERRUPT: &str = "pivotwell.Interrupt";
/// An action that answers with the [`Progress`] of the connection's latest statement, as JSON.
pub const PROGRESS: &str = "pivotwell.Progress";
/// An action with a ticket as its body. Its answer is still wanted, though nobody may be reading it.
pub const REMIND: &str = "pivotwell.Remind";

/// Names a client that needs no password, since there are no users.
pub const USER_HEADER: &str = "user";
/// A pass is a token, this, and what it carries of the session.
pub const BETWEEN_TOKEN_AND_SESSION: char = '~';
/// Has that last part, for a client that must log in again.
pub const SESSION_HEADER: &str = "pivotwell-session";
/// Comes with a pass while the session has a transaction open, which would end with its connection.
pub const TRANSACTION_HEADER: &str = "pivotwell-transaction";

const ERROR_TRAILER: &str = "pivotwell-error-bin";
/// Clients refuse trailers of more than 8 KiB, and a status may triple each byte.
const MAX_MESSAGE_BYTES: usize = 900;
const MAX_REMARK_BYTES: usize = 400;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// `None` while nothing runs on the cluster.
    pub query: Option<QueryId>,
    /// Why it is not computing.
    pub waiting_for: Option<String>,
    pub slices_done: u64,
    /// It grows as stages begin.
    pub slices_known: u64,
    pub forecast: Option<Forecast>,
    /// Why it is parked, and how it goes on.
    pub parked: Option<Error>,
    /// Each is given once, when its query has ended.
    pub warnings: Vec<Error>,
    pub pivots: Vec<Adaptation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ResultId {
    /// Any coordinator can go on with it.
    Query(QueryId),
    /// One coordinator made it by itself.
    Local(u64),
    /// Likewise, for a call that has committed its changes since.
    Committed(u64),
}

impl ResultId {
    /// What its reader is told of an `error`.
    pub(super) fn failure(self, error: Error) -> Error {
        if matches!(self, Self::Committed(_)) { error.after_effect() } else { error }
    }
}

/// An answer, after its first `rows` rows. As a statement handle it reads `query/4711/0`, or with a
/// checkpoint `query/4711/0/0`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Position {
    pub result: ResultId,
    pub rows: u64,
    pub checkpoint: Option<Checkpoint>,
}

impl Position {
    pub fn bookmark(&self) -> Bookmark {
        Bookmark { rows: Rows(self.rows), checkpoint: self.checkpoint }
    }

    pub fn ticket(&self) -> Bytes {
        let ticket = TicketStatementQuery { statement_handle: self.to_string().into() };
        ticket.as_any().encode_to_vec().into()
    }

    pub fn of_ticket(ticket: &[u8]) -> Result<Self> {
        let any = Any::decode(ticket).map_err(malformed)?;
        let ticket = any.unpack::<TicketStatementQuery>().map_err(malformed)?;
        let handle = ticket.ok_or_else(|| malformed("it is no statement's ticket"))?;
        String::from_utf8_lossy(&handle.statement_handle).parse()
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.result {
            ResultId::Query(query) => write!(f, "query/{}/{}", query.0, self.rows),
            ResultId::Local(number) => write!(f, "local/{number}/{}", self.rows),
            ResultId::Committed(number) => write!(f, "committed/{number}/{}", self.rows),
        }?;
        self.checkpoint.map_or(Ok(()), |it| write!(f, "/{}", it.0))
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let number = |digits: &str| digits.parse::<u64>().map_err(malformed);
        let (result, rows) = match text.splitn(3, '/').collect::<Vec<_>>()[..] {
            ["query", id, rows] => (ResultId::Query(QueryId(number(id)?)), rows),
            ["local", id, rows] => (ResultId::Local(number(id)?), rows),
            ["committed", id, rows] => (ResultId::Committed(number(id)?), rows),
            _ => return Err(malformed("the ticket names no answer")),
        };
        let (rows, checkpoint) = counted(rows)?;
        Ok(Self { result, rows, checkpoint })
    }
}

/// How many rows the answer has up to the end of this message's page, and the page's checkpoint, as
/// far as the message says.
pub fn page_end(message: &FlightData) -> Option<(u64, Option<Checkpoint>)> {
    counted(str::from_utf8(&message.app_metadata).ok()?).ok()
}

/// Reads `ROWS` or `ROWS/CHECKPOINT`.
fn counted(text: &str) -> Result<(u64, Option<Checkpoint>)> {
    let mut numbers = text.splitn(2, '/').map(|digits| digits.parse().map_err(malformed));
    let rows = numbers.next().transpose()?.unwrap_or_default();
    Ok((rows, numbers.next().transpose()?.map(Checkpoint)))
}

/// The notice of a statement without rows. It has the parts of an error, as JSON.
pub fn notice_in(info: &FlightInfo) -> Option<Error> {
    serde_json::from_slice(&info.app_metadata).ok()
}

pub(super) fn status(mut error: Error) -> Status {
    let shorten = |text: &mut String, most| text.truncate(text.floor_char_boundary(most));
    shorten(&mut error.message, MAX_MESSAGE_BYTES);
    let mut text = format!("ERROR {}: {}", error.state.as_str(), error.message);
    for (label, remark) in [("DETAIL", &mut error.detail), ("HINT", &mut error.hint)] {
        if let Some(remark) = remark {
            shorten(remark, MAX_REMARK_BYTES);
            text = format!("{text}\n{label}: {remark}");
        }
    }
    let mut status = Status::new(code(error.state), text);
    let parts = MetadataValue::from_bytes(&serde_json::to_vec(&error).unwrap_or_default());
    status.metadata_mut().insert_bin(ERROR_TRAILER, parts);
    status
}

/// `None` if the status is not a coordinator's word, as when the connection broke.
pub fn error_in(status: &Status) -> Option<Error> {
    serde_json::from_slice(&status.metadata().get_bin(ERROR_TRAILER)?.to_bytes().ok()?).ok()
}

fn code(state: SqlState) -> Code {
    match state.as_str().split_at_checked(2).unwrap_or_default() {
        // Not `CANCELLED`, of which pyarrow makes a `KeyboardInterrupt`.
        ("57", "014") => Code::Aborted,
        ("08", "P01") => Code::InvalidArgument,
        ("08" | "57", _) | ("55", "006") => Code::Unavailable,
        ("28", _) => Code::Unauthenticated,
        ("42", "501") => Code::PermissionDenied,
        ("42", "P01" | "704") | ("34", _) => Code::NotFound,
        ("42", "P07" | "710") => Code::AlreadyExists,
        ("21" | "22" | "42" | "54", _) => Code::InvalidArgument,
        // Not `UNIMPLEMENTED`, which makes drivers believe that the call itself is missing.
        ("0A" | "25" | "55", _) => Code::FailedPrecondition,
        ("53", _) => Code::ResourceExhausted,
        ("XX", _) => Code::Internal,
        _ => Code::Aborted,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_and_an_error_come_back_as_they_went() {
        for checkpoint in [None, Some(Checkpoint(u64::MAX))] {
            let position =
                Position { result: ResultId::Query(QueryId(7)), rows: 81_920, checkpoint };
            assert_eq!(Position::of_ticket(&position.ticket()), Ok(position));
        }
        let error = Error::new(SqlState::UNDEFINED_TABLE, "no \"tablé\"").with_hint("Look.");
        assert_eq!(error_in(&status(error.clone())), Some(error));
    }
}
