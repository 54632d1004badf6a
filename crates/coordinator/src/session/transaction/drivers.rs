//! Blocks that a driver begins and ends by calls of its own, and knows by an id.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;

use pivotwell_protocol::Error;

use super::{Transaction, lost_transaction};
use crate::session::variables::Variables;
use crate::session::{Cursor, Session};

/// A driver's block, while its session runs statements that are no part of it.
pub struct Aside {
    block: Transaction,
    variables: Variables,
    cursors: HashMap<String, Cursor>,
    commit_is_in_doubt: bool,
    loss: Option<Error>,
}

impl Session {
    /// A driver may open a block unasked. While that has no changes, an error bars only changes
    /// from it, and not the user's next query. The driver does not notice if the user ends it in
    /// SQL, so another block then takes its place and its `id`.
    pub fn begin_for_driver(&mut self, id: u64) {
        self.begin(self.variables.modes());
        if let Some(block) = &mut self.transaction {
            (block.drivers_id, block.is_chained) = (Some(id), true);
        }
        self.note_state();
    }

    /// The id of the open block, if that is a driver's.
    pub fn drivers_block(&self) -> Option<u64> {
        self.block()?.drivers_id
    }

    /// The driver itself is about to end its block.
    pub fn unchain(&mut self) {
        if let Some(block) = &mut self.transaction {
            block.is_chained = false;
        }
    }

    /// A driver whose commit or rollback has failed begins no other block, and does not know that its
    /// statements would commit one by one. So a failed block stays until it asks for a new one.
    pub async fn bar_driver(&mut self) {
        self.end_transaction(false).await;
        self.begin(self.variables.modes());
        if let Some(block) = &mut self.transaction {
            block.failed.store(true, Relaxed);
            block.is_lost = true;
        }
    }

    pub fn is_barred(&self) -> bool {
        self.block().is_some_and(|it| it.is_lost && it.drivers_id.is_none())
    }

    /// Whether the open block can never commit a change, so that a new one may take its place.
    pub fn is_block_dead(&self) -> bool {
        let is_empty = |it: &Transaction| it.savepoints.is_empty() && self.has_nothing_to_protect();
        self.has_failed() && self.block().is_some_and(|it| it.is_lost || is_empty(it))
    }

    /// Rolls the open block back, if any. The next is not told what became of earlier ones.
    pub async fn forget_block(&mut self) {
        self.end_transaction(false).await;
        self.dismiss_loss_if(|it| *it == lost_transaction());
        self.commit_is_in_doubt = false;
    }

    /// The client may have missed the answer to its last session's `COMMIT`. So its first statement
    /// cannot be another `COMMIT`, or a `ROLLBACK`.
    pub fn doubt_last_commit(&mut self) {
        self.commit_is_in_doubt = true;
    }

    pub fn doubts_last_commit(&self) -> bool {
        self.commit_is_in_doubt
    }

    /// Until [`Self::take_block_back`], the session is as if its block had never begun.
    pub fn set_block_aside(&mut self) -> Option<Aside> {
        let block = self.transaction.take()?;
        let outside = block.start.variables.clone().within(None);
        let cursors: HashMap<_, _> =
            self.cursors.extract_if(|_, it| it.number > block.start.cursors).collect();
        self.cursors_aside = cursors.keys().cloned().collect();
        Some(Aside {
            variables: std::mem::replace(&mut self.variables, outside),
            cursors,
            commit_is_in_doubt: std::mem::take(&mut self.commit_is_in_doubt),
            loss: self.loss.take_if(|it| *it == lost_transaction()),
            block,
        })
    }

    /// What has been set meanwhile holds in the block too, and outlasts its rollback.
    pub fn take_block_back(&mut self, aside: Aside) {
        let before = aside.block.start.variables.clone().within(None);
        let settings = self.committed_variables().changed_since(&before);
        (self.transaction, self.variables) = (Some(aside.block), aside.variables);
        (self.commit_is_in_doubt, self.provisional) = (aside.commit_is_in_doubt, None);
        // Those that were declared meanwhile count as older than the block, and so as none of its own.
        self.cursors.values_mut().for_each(|it| it.number = 0);
        self.cursors.extend(aside.cursors);
        self.cursors_aside.clear();
        self.loss = self.loss.take().or(aside.loss);
        for (name, value) in settings {
            if self.set_for_good(&name, Some(value)).is_err() {
                self.origin().inspect(|block| block.fail());
            }
        }
        self.note_state();
    }
}
