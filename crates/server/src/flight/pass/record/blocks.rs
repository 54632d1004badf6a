//! Records the [beginnings](super::super::beginnings) and [endings](super::super::endings) of drivers' blocks.

use std::time::Duration;

use pivotwell_protocol::Result;
use tokio::time::{Instant, sleep, timeout};

use super::{OPTIONAL_RECORD_TIMEOUT, Record};
use crate::flight::client::Client;
use crate::flight::pass::beginnings::{Correction, HasBlock, Moment, OpenBlock};
use crate::flight::pass::register::Register;
use crate::flight::pass::{EndRequest, Ending, HandleOrigin, Mode};

/// A handle waits this long for the end of blocks that may be other clients'.
const OTHERS_BLOCKS_TIMEOUT: Duration = Duration::from_secs(2);
/// A handle that may be of a lost block's client is refused for this long, so that no retry within
/// that block commits by itself. The block may also be a crashed program's, which must not stop others for good.
const REFUSAL_TIME: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);
const MOST_EARLIER_SESSIONS: usize = 16;

impl Record {
    /// Agrees with all other connections on how a driver's block ends. It is rolled back if one of
    /// them has taken a change for it.
    pub async fn decide(&self, request: EndRequest, has_pass: bool) -> Result<Ending> {
        let (undone, heard) = {
            let state = self.state.lock().await;
            (state.undone, if has_pass { state.endings_heard } else { 0 })
        };
        // It may have handed on a pass that it does not show itself.
        let is_split = !has_pass && self.may_be_split(request.id).await?;
        let own = self.id;
        let change = move |register: &mut Register| {
            let is_split = is_split || register.is_split(request.id, own, undone);
            let wanted = if is_split { Ending::Rollback } else { request.wanted };
            let ending = register.endings.decide(EndRequest { wanted, ..request }, heard);
            if !request.is_sql {
                register.open_blocks.end(request.id, own);
            }
            (if wanted == request.wanted { ending } else { wanted }, register.endings.count)
        };
        let (ending, count) = self.change(self.row(has_pass), change).await?;
        let mut state = self.state.lock().await;
        state.endings_seen[usize::from(has_pass)] = count;
        state.open_block.take_if(|it| *it == request.id && !request.is_sql);
        Ok(ending)
    }

    /// Whether another connection has ever taken a change for the driver's block `id`.
    pub async fn may_be_split(&self, id: u64) -> Result<bool> {
        let text = self.read(self.session).await?.text.unwrap_or_default();
        Ok(Register::read(&text).is_split(id, self.id, 0))
    }

    /// How many the user's row and the login's are known to have had.
    pub async fn endings_seen(&self) -> [u64; 2] {
        self.state.lock().await.endings_seen
    }

    /// Whoever shows a later pass knows the outcome of its commits so far, or has gone on without.
    pub async fn note_outcome_known(&self) {
        let mut state = self.state.lock().await;
        state.endings_heard = state.endings_seen[1];
    }

    pub async fn note_prepared_write(&self) {
        self.state.lock().await.may_hold_writes = true;
    }

    /// ADBC is no longer in the mode `left`, and may miss the pass that says so.
    pub async fn leave_mode(&self, client: Client, left: Mode) -> Result<()> {
        let state = &mut *self.state.lock().await;
        let is_wrong = |it: &Correction| state.corrections.mode_of(*it) == left;
        // An ingestion needs no handle. It refuses by itself a block that the driver may have left.
        let matters = state.may_hold_writes || left == Mode::Autocommit;
        if let Some(shown) = client.adbc_pass().filter(|it| matters && is_wrong(it)) {
            let correction = shown.with_mode(Mode::Unknown);
            self.change(self.session, move |it| it.corrections.add(correction)).await?;
            state.corrections.add(correction);
        }
        Ok(())
    }

    /// ADBC takes no pass from an update, however many of them commit by themselves.
    pub async fn note_autocommit(&self, client: Client) {
        let state = &mut *self.state.lock().await;
        let is_vague = |it: &Correction| state.corrections.mode_of(*it) == Mode::Unknown;
        if let Some(shown) = client.adbc_pass().filter(is_vague) {
            let correction = shown.with_mode(Mode::Autocommit);
            state.corrections.add(correction);
            let _ = self.change(self.session, move |it| it.corrections.add(correction)).await;
        }
    }

    pub async fn open_block(&self, id: u64, has_pass: bool) -> Result<()> {
        let state = &mut *self.state.lock().await;
        let sessions = state.earlier_sessions.iter().copied().chain([self.id]).collect();
        let block = OpenBlock { id, sessions, connected: self.connected };
        let change = move |register: &mut Register| {
            register.open_blocks.begin(block.clone());
            register.endings.count
        };
        state.endings_seen[usize::from(has_pass)] = self.change(self.row(has_pass), change).await?;
        state.open_block = Some(id);
        Ok(())
    }

    /// A block that stays in the record can only cause a refusal, so this does not fail.
    pub async fn close_block(&self, id: u64, has_pass: bool) {
        if self.state.lock().await.open_block.take_if(|it| *it == id).is_some() {
            let own = self.id;
            let closing = self.change(self.row(has_pass), move |it| it.open_blocks.end(id, own));
            let _ = timeout(OPTIONAL_RECORD_TIMEOUT, closing).await;
        }
    }

    /// For a statement that is being prepared.
    pub async fn handle_origin(&self) -> HandleOrigin {
        let state = &mut *self.state.lock().await;
        self.renew_continuity(state).await;
        let (blocks_begun, continuity) = (state.first_blocks.begun, state.continuity.clone());
        HandleOrigin { session: self.id, prepared: Moment::now(), blocks_begun, continuity }
    }

    /// Stands in for the origin that an earlier release's handle lacks. Any open block may be its client's.
    pub async fn unknown_origin(&self) -> HandleOrigin {
        let continuity = self.state.lock().await.continuity.clone();
        HandleOrigin { session: !self.id, continuity, ..HandleOrigin::default() }
    }

    /// Whether a handle must be refused, since its client may mean it to run in a block that is lost.
    /// With `is_known` the client has shown this session that it has none.
    pub async fn may_lack_block(
        &self,
        handle: &HandleOrigin,
        has_pass: bool,
        is_known: bool,
    ) -> Result<bool> {
        let state = &mut *self.state.lock().await;
        if handle.session == self.id || state.earlier_sessions.contains(&handle.session) {
            return Ok(false);
        }
        let (row, deadline) = (self.row(has_pass), Instant::now() + OTHERS_BLOCKS_TIMEOUT);
        let may_wait = !is_known && state.first_refusal.is_none();
        let mut is_early =
            || state.first_refusal.get_or_insert_with(Instant::now).elapsed() < REFUSAL_TIME;
        let first = &mut state.first_blocks;
        let had_doubt = first.judge(handle, first.begun) != HasBlock::No;
        let (is_doubted, continuity) = loop {
            let found = self.read(row).await?;
            let blocks = Register::read(&found.text.unwrap_or_default()).open_blocks;
            // Its client may have left this connection, and rolled the block back on the next.
            if had_doubt && !is_known && first.given_up != blocks.given_up && is_early() {
                first.given_up = blocks.given_up;
                return Ok(true);
            }
            match blocks.judge(handle, first.begun) {
                HasBlock::Yes if !is_known => return Ok(true),
                HasBlock::Perhaps if may_wait && Instant::now() < deadline => {
                    sleep(BETWEEN_LOOKS).await;
                }
                HasBlock::No if blocks.has_all_since(handle, &found.continuity) => {
                    break (false, found.continuity);
                }
                _ => break (true, found.continuity),
            }
        };
        let is_guess = is_doubted && !is_known;
        if is_guess && is_early() {
            return Ok(true);
        }
        if is_doubted || state.open_block.is_some() {
            let (handle, own) = (handle.clone(), state.open_block);
            let change = move |register: &mut Register| {
                register.open_blocks.clear(&handle, own, &continuity);
                if is_guess {
                    register.endings.doubt_open_blocks();
                }
            };
            self.change(row, change).await?;
        }
        state.earlier_sessions.push_front(handle.session);
        state.earlier_sessions.truncate(MOST_EARLIER_SESSIONS);
        Ok(false)
    }
}
