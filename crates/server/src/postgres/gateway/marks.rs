//! When a connection gives its gateway a mark, but for [those among rows](super::rows).
//!
//! Every method of [`Connection`] here does nothing special for a client that has no gateway.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_coordinator::peers::draining;
use pivotwell_coordinator::session::{
    Answer, Outcome, Position, Session, Statement, may_have_taken_effect,
};
use pivotwell_gateway::contract::{Mark, Standing, ToGateway, control};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Uplink;
use super::state::{MessageProgress, Part, SavedConnection, Step};
use crate::postgres::connection::Connection;
use crate::postgres::extended::{Prepared, SavedPortal};
use crate::postgres::wire::{Outbox, Received, client_gone};

/// Bounds what a gateway holds of one session, in replies and in requests. Beyond it a mark is due,
/// even one from which the statement cannot go on.
pub(super) const MOST_HELD_BYTES: u64 = 16 << 20;
pub(super) const BETWEEN_TOKENS: Duration = Duration::from_secs(3600);
/// How many coordinators may pass a statement on for lack of the catalog or of workers, before its
/// client is told. One whose query was taken from it may do so more often, since that is no verdict.
const MOST_GIVEN_UP: u32 = 2;
const MOST_TAKEN_OVER: u32 = 16;
/// Later marks confirm all that earlier ones would, so a caller that sends no receipts costs no more.
const MOST_UNCONFIRMED_MARKS: usize = 64;

pub struct Link {
    pub(super) uplink: Arc<Uplink>,
    pub(super) progress: MessageProgress,
    /// The number of the next message to be taken from the socket.
    pub(super) next_message: u64,
    pub(super) marks: u64,
    /// The outbox's total at the last firm mark.
    pub(super) marked_bytes: u64,
    /// The keys of the parts that the gateway has.
    pub(super) parts: HashSet<u64>,
    /// The client waits for the replies so far.
    pub(super) is_mark_due: bool,
    /// A mark waits in the outbox.
    pub(super) is_flush_due: bool,
    pub(super) given_up: u32,
    /// With when it is to be renewed.
    pub(super) token: (String, Instant),
    /// The one that is being executed, and so is not among the connection's.
    pub portal_at_hand: Option<SavedPortal>,
    /// The connection as it was before the `COPY … FROM STDIN` at hand.
    pub(super) before_upload: Option<SavedConnection>,
    /// What an earlier coordinator has done of the statement at hand.
    pub resumed: Option<Resumed>,
}

pub enum Resumed {
    Sending {
        answer: Answer,
        sent: u64,
    },
    Committed(Result<Outcome>),
    /// Its rows were sent and its transaction has committed. This tag is left.
    Concluded(String),
    Failed(Error),
    /// The client has been asked for the data of its `COPY`.
    Receiving,
}

impl Link {
    /// The client's next message. While a batch `holds_replies`, they stay in the outbox.
    pub(super) async fn receive(
        &mut self,
        messages: &mut mpsc::Receiver<Received>,
        outbox: &mut Outbox,
        holds_replies: bool,
    ) -> Option<Received> {
        let wanted = messages.is_empty().then(|| control(&ToGateway::Wanted(self.next_message)));
        // If the link has broken, whoever reads it says so.
        let _ = match wanted {
            Some(wanted) if holds_replies => outbox.send_ahead(&wanted).await,
            None if holds_replies || !self.is_flush_due => Ok(()),
            wanted => {
                self.is_flush_due = false;
                outbox.append(wanted.unwrap_or_default());
                outbox.flush().await
            }
        };
        let message = messages.recv().await;
        // After a move, what the message at hand has consumed is not sent again.
        self.next_message = self.next_message.max(self.progress.last_message()) + 1;
        message
    }

    pub(super) fn unmarked_bytes(&self, outbox: &Outbox) -> u64 {
        outbox.total_bytes() - self.marked_bytes
    }

    /// Adds a mark to the outbox. A session that is closing gets none, since its state is being undone.
    pub(super) async fn mark(
        &mut self,
        saved: &mut SavedConnection,
        is_tentative: bool,
        (session, prepared): (&Session, &HashMap<String, Prepared>),
        outbox: &mut Outbox,
    ) -> Result<()> {
        let (own, others) = saved.answers();
        let answers = Vec::from_iter(others.chain(own));
        let positions = Vec::from_iter(answers.iter().filter_map(|it| it.position().cloned()));
        let has_all_answers = !answers.iter().any(|it| it.is_lost());
        for position in &positions {
            position.await_journal().await;
        }
        session.interrupt().closed().map_or(Ok(()), Err)?;

        let mut mark = Mark { is_tentative, state: session.signed(saved)?, ..Mark::default() };
        let statements = prepared.iter().filter(|(_, it)| !self.parts.contains(&it.version()));
        let statements =
            statements.map(|(name, it)| (it.version(), Part::Statement(it.save(name))));
        let queries = session.prepared_queries().filter(|(key, _)| !self.parts.contains(key));
        for part in statements.chain(queries.map(|(key, save)| (key, Part::Query(save())))) {
            mark.new_parts.push((part.0, session.signed(&part)?));
        }
        self.parts.extend(mark.new_parts.iter().map(|(key, _)| *key));
        if self.parts.len() > prepared.len() + session.prepared_queries().count() {
            let queries = session.prepared_queries().map(|(key, _)| key);
            let kept: HashSet<_> =
                prepared.values().map(Prepared::version).chain(queries).collect();
            mark.dropped_parts = self.parts.extract_if(|it| !kept.contains(it)).collect();
        }

        let (is_repeatable, is_in_doubt) = match &saved.step {
            Step::Start | Step::Receiving | Step::Sending { .. } => (true, false),
            Step::Committing { .. } => (true, true),
            Step::Unrepeatable(error) => {
                (false, error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN)
            }
        };
        mark.wants_receipt = is_in_doubt || !is_tentative && !positions.is_empty();
        mark.standing = Standing {
            message: saved.progress.message,
            consumed: saved.progress.consumed,
            is_whole: has_all_answers && is_repeatable && saved.session.has_whole_transaction(),
            in_transaction: saved.session.in_transaction(),
            is_in_doubt,
        };
        outbox.append(control(&ToGateway::Mark(mark)));
        (self.marks, self.is_flush_due) = (self.marks + 1, true);

        let mut state = self.uplink.state();
        if !is_tentative {
            (self.marked_bytes, self.is_mark_due, state.request_bytes) =
                (outbox.total_bytes(), false, 0);
            self.given_up = if is_repeatable { 0 } else { u32::MAX };
            state.marked.clear();
            if !positions.is_empty() {
                state.unconfirmed.truncate(MOST_UNCONFIRMED_MARKS);
                state.unconfirmed.push_back((self.marks, positions.clone()));
            }
        }
        state.marked.extend(positions);
        Ok(())
    }
}

impl Connection {
    pub(super) async fn save(&self, progress: MessageProgress, step: Step) -> SavedConnection {
        let mut portals = Vec::new();
        for (name, portal) in &self.portals {
            portals.push(portal.save(name).await);
        }
        SavedConnection {
            session: self.session.save_state().await,
            portals,
            skipping: self.skipping,
            progress,
            step,
        }
    }

    async fn mark(&mut self, step: Step) -> Result<()> {
        let Some(progress) = self.link.as_ref().map(|it| it.progress) else { return Ok(()) };
        let (is_tentative, must_arrive) =
            (matches!(step, Step::Committing { .. }), !matches!(step, Step::Start));
        match must_arrive {
            true => self.session.announce_commit(),
            false => self.session.withdraw_announcement(),
        }
        let mut saved = self.save(progress, step).await;
        let Some(link) = &mut self.link else { return Ok(()) };
        link.mark(&mut saved, is_tentative, (&self.session, &self.prepared), &mut self.outbox)
            .await?;
        if must_arrive {
            link.is_mark_due |= !is_tentative;
            self.session.interrupt().guard(self.outbox.flush()).await?;
            link.uplink.await_receipt(link.marks).await?;
        }
        Ok(())
    }

    /// For between two statements or messages.
    pub(in crate::postgres) async fn mark_if_due(&mut self) {
        let Some(link) =
            self.link.as_mut().filter(|it| it.resumed.is_none() && self.batch.is_none())
        else {
            return;
        };
        let held = link.unmarked_bytes(&self.outbox).max(link.uplink.state().request_bytes);
        // After a commit, no tentative mark may lead back to the firm one before it.
        if (self.session.take_committed() || link.is_mark_due || held > MOST_HELD_BYTES)
            && let Err(error) = self.mark(Step::Start).await
        {
            self.session.activity().terminate(&error);
        }
    }

    /// Has the client get the replies so far: at once, or through a gateway after the message at hand.
    pub(in crate::postgres) async fn deliver(&mut self) {
        match &mut self.link {
            Some(link) => link.is_mark_due = true,
            None => drop(self.outbox.flush().await),
        }
    }

    /// May be dropped at any moment.
    pub(in crate::postgres) async fn next_message(&mut self) -> Option<Received> {
        let messages = &mut self.incoming.messages;
        let Some(link) = &mut self.link else { return messages.recv().await };
        loop {
            let due = link.token.1;
            let receiving = link.receive(messages, &mut self.outbox, self.batch.is_some());
            if let Ok(message) = tokio::time::timeout_at(due, receiving).await {
                return message;
            }
            link.token.1 = Instant::now() + BETWEEN_TOKENS;
            if let Some(renewed) = self.session.engine().logins.renew(&link.token.0) {
                self.outbox.append(control(&ToGateway::Token(renewed.clone())));
                link.token.0 = renewed;
            }
        }
    }

    /// Only a message shows that the gateway has taken this link, and has not given it up for another.
    /// The queries that came along wait for that. A cancel may have overtaken the message.
    pub(in crate::postgres) fn note_first_message(&self) {
        let Some(link) = &self.link else { return };
        link.uplink.state().marked.iter().for_each(Position::confirm);
        if link.uplink.state().is_cancelled
            && !matches!(link.resumed, Some(Resumed::Committed(_) | Resumed::Concluded(_)))
        {
            self.session.begin_statement();
            self.session.interrupt().cancel();
        }
    }

    pub(in crate::postgres) async fn end_message(&mut self) {
        if let Some(link) = &mut self.link {
            link.progress = MessageProgress {
                message: link.progress.last_message() + 1,
                ..MessageProgress::default()
            };
            (link.resumed, link.portal_at_hand) = (None, None);
            self.mark_if_due().await;
        }
    }

    /// How many statements of the simple query at hand have ended, also at earlier coordinators.
    pub(in crate::postgres) fn statements_ended(&self) -> usize {
        self.link.as_ref().map_or(0, |it| it.progress.statements)
    }

    /// For after each statement of a simple query but the last.
    pub(in crate::postgres) async fn next_statement(&mut self) {
        if let Some(link) = &mut self.link {
            (link.progress.statements, link.resumed) = (link.progress.statements + 1, None);
            self.mark_if_due().await;
        }
    }

    pub(in crate::postgres) fn take_resumed(
        &mut self,
        which: fn(&Resumed) -> bool,
    ) -> Option<Resumed> {
        self.link.as_mut()?.resumed.take_if(|it| which(it))
    }

    /// Returns once the next coordinator could tell what `statement` has done.
    pub(in crate::postgres) async fn announce(
        &mut self,
        statement: &Statement,
        is_last: bool,
    ) -> Result<()> {
        if statement.is_upload() {
            self.save_before_upload().await;
            Ok(())
        } else if self.link.as_ref().is_none_or(|it| it.resumed.is_some()) {
            Ok(())
        } else if self.session.is_unrepeatable(statement) {
            self.mark(Step::Unrepeatable(may_have_taken_effect())).await
        } else if self.session.may_commit(Some(statement), is_last) {
            self.mark(Step::Committing { tag: None }).await
        } else {
            Ok(())
        }
    }

    /// Commits an implicit transaction. `tag` is that of a statement whose end the client has yet to get.
    pub(in crate::postgres) async fn conclude(&mut self, tag: Option<&str>) -> Result<()> {
        if self.link.is_some() && self.session.may_commit(None, true) {
            self.mark(Step::Committing { tag: tag.map(String::from) }).await?;
        }
        self.session.conclude().await
    }

    /// Ends the session here, if another coordinator may be able to spare the client this `error`.
    pub(in crate::postgres) fn pass_on(&self, error: &Error) {
        let Some(link) = &self.link else { return };
        // A write may be the first to find that the link has broken.
        let is_broken = *error == client_gone() && !link.uplink.state().has_said_goodbye;
        if is_broken
            || *error == draining() && link.given_up < u32::MAX
            || error.is_catalog_away() && link.given_up < MOST_GIVEN_UP
            || error.is_taken_over() && link.given_up < MOST_TAKEN_OVER
        {
            link.uplink.hand_over();
            self.session.activity().terminate(error);
        }
    }

    /// Tells the gateway that the session has ended here, for this `reason`.
    pub(in crate::postgres) fn take_leave(&mut self, reason: Error) {
        let Some(link) = &self.link else { return };
        let state = link.uplink.state();
        let was_idle = state.request_bytes == 0 && link.progress.message == link.next_message;
        let goes_on = state.goes_on || was_idle && reason == Error::crashed();
        // Without a goodbye, the gateway may miss the end, and ask about the last commit.
        if goes_on || state.has_said_goodbye {
            self.session.leave(goes_on);
        } else if reason.state == SqlState::ADMIN_SHUTDOWN {
            self.session.forbid_resuming();
        }
        let farewell = if goes_on {
            ToGateway::TryAgain(reason)
        } else {
            self.session.stop_lingering();
            ToGateway::End
        };
        self.outbox.append(control(&farewell));
    }
}
