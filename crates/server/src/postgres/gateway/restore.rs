//! Begins a connection's link to its gateway, with a new session or with one that has moved here.

use std::sync::Arc;

use futures::future::OptionFuture;
use pivotwell_coordinator::session::{CommitOutcome, Position, RestoredReaders};
use pivotwell_gateway::contract::{Resume, Saved, ToGateway, control};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::time::Instant;

use super::marks::{BETWEEN_TOKENS, Resumed};
use super::state::{MessageProgress, Part, SavedConnection, Step};
use super::{Link, Uplink};
use crate::postgres::connection::Connection;

/// Whether a tentative mark holds.
enum Verdict {
    Void,
    Holds(Option<Box<CommitOutcome>>),
}

impl Connection {
    pub(in crate::postgres) async fn link_to_gateway(
        &mut self,
        token: String,
        resume: Option<Resume>,
    ) -> Result<Arc<Uplink>> {
        let (uplink, engine) = (
            Arc::new(Uplink::new(self.session.interrupt().clone())),
            self.session.engine().clone(),
        );
        let token = engine.logins.renew(&token).unwrap_or(token);
        let mut link = Link {
            uplink: uplink.clone(),
            progress: Default::default(),
            next_message: 0,
            marks: 0,
            marked_bytes: 0,
            parts: Default::default(),
            is_mark_due: false,
            is_flush_due: false,
            given_up: 0,
            token: (token.clone(), Instant::now() + BETWEEN_TOKENS),
            portal_at_hand: None,
            before_upload: None,
            resumed: None,
        };
        let took_tentative = match resume {
            Some(resume) => {
                let mut readers = RestoredReaders::default();
                let restored = self.resume(resume, &mut link, &mut readers).await;
                if restored.is_err() {
                    readers.positions.iter().for_each(Position::hand_over);
                    self.session.leave(true);
                }
                uplink.state().marked = std::mem::take(&mut readers.positions);
                self.is_new = false;
                restored?
            }
            None => {
                self.session.make_movable();
                false
            }
        };
        let welcome = ToGateway::Welcome { coordinator: engine.peers.own_id(), took_tentative };
        self.outbox.append([control(&welcome), control(&ToGateway::Token(token))].concat());
        self.link = Some(link);
        Ok(uplink)
    }

    /// Says whether it goes on from the tentative mark.
    async fn resume(
        &mut self,
        resume: Resume,
        link: &mut Link,
        readers: &mut RestoredReaders,
    ) -> Result<bool> {
        let Resume { generation, firm, tentative, is_cancelled, given_up } = resume;
        (link.given_up, link.uplink.state().is_cancelled) = (given_up, is_cancelled);
        if let Some(tentative) = tentative {
            let saved = self.own_state(&tentative)?;
            if let Verdict::Holds(commit) = self.judge(&saved, generation, readers).await? {
                self.restore_parts(&tentative, link).await?;
                return self.restore(saved, commit, generation, link, readers).await.map(|()| true);
            }
        }
        let saved = self.own_state(&firm)?;
        self.restore_parts(&firm, link).await?;
        self.restore(saved, None, generation, link, readers).await.map(|()| false)
    }

    fn own_state(&self, saved: &Saved) -> Result<SavedConnection> {
        let saved: SavedConnection = self.session.verified(&saved.state)?;
        self.session.check_same_cluster(&saved.session).map(|()| saved)
    }

    async fn judge(
        &mut self,
        saved: &SavedConnection,
        generation: u64,
        readers: &mut RestoredReaders,
    ) -> Result<Verdict> {
        if let Step::Sending { answer, .. } = &saved.step {
            let answer = self.session.restore_answer((**answer).clone(), readers).await?;
            return Ok(if answer.was_lost().await { Verdict::Void } else { Verdict::Holds(None) });
        }
        let resolved = self.session.resolve_commit(&saved.session, generation).await?;
        // The gateway must not ask again. It tells its client that the outcome is unknown.
        let commit =
            resolved.map_err(|error| Error { state: SqlState::CONNECTION_FAILURE, ..error })?;
        Ok(commit.map_or(Verdict::Void, |it| Verdict::Holds(Some(it.into()))))
    }

    async fn restore_parts(&mut self, saved: &Saved, link: &mut Link) -> Result<()> {
        link.progress.consumed = saved.consumed;
        for part in &saved.parts {
            let (key, part) = self.session.verified(part)?;
            match part {
                Part::Statement(saved) => self.restore_statement(saved, key).await?,
                Part::Query(saved) => self.session.restore_query(saved, key).await?,
            }
            link.parts.insert(key);
        }
        Ok(())
    }

    async fn restore(
        &mut self,
        saved: SavedConnection,
        commit: Option<Box<CommitOutcome>>,
        generation: u64,
        link: &mut Link,
        readers: &mut RestoredReaders,
    ) -> Result<()> {
        let SavedConnection { session, portals, skipping, progress, step } = saved;
        self.session.restore_state(session, generation, readers).await?;
        for portal in portals {
            self.restore_portal(portal, readers).await?;
        }
        let progress = MessageProgress { consumed: link.progress.consumed, ..progress };
        (self.skipping, link.progress, link.next_message) = (skipping, progress, progress.message);
        let reply = OptionFuture::from(commit.map(|it| self.session.accept_commit(*it))).await;
        link.resumed = match step {
            Step::Start => None,
            Step::Receiving => Some(Resumed::Receiving),
            Step::Sending { answer: saved, sent } => {
                let own = saved.query_begun_by_statement(sent);
                let answer = self.session.restore_answer(*saved, readers).await?;
                own.inspect(|query| self.session.continue_statement(*query));
                Some(Resumed::Sending { answer, sent })
            }
            Step::Committing { tag } => {
                tag.map(Resumed::Concluded).or(reply.map(Resumed::Committed))
            }
            Step::Unrepeatable(error) => {
                link.given_up = u32::MAX;
                Some(Resumed::Failed(error))
            }
        };
        Ok(())
    }
}
