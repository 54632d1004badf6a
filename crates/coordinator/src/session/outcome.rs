//! What a statement yields.

use pivotwell_protocol::Error;

use super::Answer;

pub enum Outcome {
    Rows(Answer),
    Done(Done),
}

#[derive(Default)]
pub struct Done {
    /// How PostgreSQL sums the statement up.
    pub tag: String,
    pub releases: Vec<Release>,
    /// What its author should know, though it is no error.
    pub notice: Option<Error>,
    /// How many bad rows a load has set aside.
    pub(super) rejected: u64,
    /// The rows of `RETURNING`. They become the outcome once the statement can no longer run again.
    pub(super) returned: Option<Box<Answer>>,
}

impl Done {
    pub fn tagged(tag: String) -> Self {
        Self { tag, ..Self::default() }
    }
}

/// Something that the protocol holds for the client, and must now let go of.
pub enum Release {
    /// One prepared statement, or all.
    Prepared(Option<String>),
    /// One answer that is partly read, or all.
    Answers(Option<String>),
    /// Those that began after the savepoint of this number.
    AnswersSince(u64),
}
