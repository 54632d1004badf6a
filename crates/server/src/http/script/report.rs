//! What a script's statements have done, and what has become of each one's changes.
//!
//! An event stays here until it has been sent. So a cancel or a timeout can put off the news of a
//! commit until the script's end, but cannot drop it.

use std::collections::VecDeque;

use pivotwell_protocol::{Error, Result};
use serde::Serialize;
use serde_json::{Value, json};

use super::Events;
use crate::http::problem::Problem;

#[derive(Default)]
pub struct Report {
    unsent: VecDeque<Value>,
    statements_done: usize,
    /// In the order of the script.
    uncommitted: Vec<Change>,
}

struct Change {
    statement: usize,
    /// How many edits the transaction had after it. With fewer, it no longer holds this change.
    edits: usize,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Fate {
    Saved,
    #[serde(rename = "rolled back")]
    RolledBack,
    Unknown,
}

impl Report {
    /// For a statement that makes changes, `edits` is how many its transaction now has.
    pub fn note_done(&mut self, tag: &str, truncated: bool, edits: Option<usize>) {
        let (statement, changes) = (self.statements_done, edits.is_some());
        self.statements_done += 1;
        self.uncommitted.extend(edits.map(|edits| Change { statement, edits: edits.max(1) }));
        self.unsent.push_back(
            json!({ "event": "done", "tag": tag, "truncated": truncated, "changes": changes }),
        );
    }

    /// After each statement, with the number of `edits` that still wait for a commit.
    pub fn note_transaction(&mut self, edits: usize, has_saved: bool) {
        self.settle(edits, if has_saved { Fate::Saved } else { Fate::RolledBack });
    }

    pub async fn send(&mut self, events: &Events) -> Result<()> {
        while let Some(event) = self.unsent.front() {
            events.send(event.clone()).await?;
            self.unsent.pop_front();
        }
        Ok(())
    }

    /// The last events of a script whose session has been closed.
    pub fn end(mut self, outcome: Result<()>) -> VecDeque<Value> {
        let is_in_doubt = outcome.as_ref().is_err_and(Error::is_in_doubt);
        self.settle(0, if is_in_doubt { Fate::Unknown } else { Fate::RolledBack });
        self.unsent.push_back(match outcome {
            Ok(()) => json!({ "event": "end" }),
            Err(error) => json!({ "event": "error", "problem": Problem::from(error) }),
        });
        self.unsent
    }

    fn settle(&mut self, edits_left: usize, fate: Fate) {
        let kept = self.uncommitted.partition_point(|it| it.edits <= edits_left);
        let statements: Vec<_> = self.uncommitted.drain(kept..).map(|it| it.statement).collect();
        if !statements.is_empty() {
            self.unsent
                .push_back(json!({ "event": "settled", "statements": statements, "fate": fate }));
        }
    }
}
