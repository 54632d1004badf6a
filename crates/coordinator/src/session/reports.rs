//! What a sandbox says to its session during a [job](super::jobs).

use bytes::Bytes;
use pivotwell_catalog::encoding::{SentBatch, SentSchema};
use pivotwell_protocol::Result;
use pivotwell_sql::tables::remote::Question;
use serde::{Deserialize, Serialize};

use super::activity::SignalKind;
use super::variables::Assignment;

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// Answered with a `Reply`.
    Tables(Question),
    /// Answered with the name and the text of each of the session's prepared statements.
    Prepared,
    /// Answered with the rows of `pg_stat_activity`.
    Activity,
    /// Answered with `Result<bool>`: whether there is such a session.
    Signal {
        pid: i32,
        kind: SignalKind,
    },
    /// The planning of [`Task::Run`] is over.
    Running {
        schema: SentSchema,
        assignments: Vec<Assignment>,
    },
    Rows(SentBatch),
    Done {
        encoded: Result<Bytes>,
        assignments: Vec<Assignment>,
    },
}
