//! Keeps a session's entry in its login's [`Register`] up to date.

mod blocks;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, Period, RecordedPasses, shared_session};
use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::session::Remains;
use pivotwell_protocol::Result;
use tokio::time::Instant;

use super::beginnings::{Corrections, Moment, OpenBlocks};
use super::register::{Entry, Newcomer, Register};
use super::{Carried, Version};
use crate::flight::Server;
use crate::flight::client::Client;

/// A reply waits this long for the catalog's new continuity. With the old one its pass is doubted.
const CONTINUITY_TIMEOUT: Duration = Duration::from_secs(1);
const OPTIONAL_RECORD_TIMEOUT: Duration = Duration::from_secs(5);

/// For each session here that has run a statement, the issuer of the pass that it was last shown.
pub type ShownPasses = Arc<Mutex<HashMap<i64, i64>>>;

pub struct Record {
    catalog: Catalog,
    user: String,
    shown: ShownPasses,
    /// See [`Version`].
    session: i64,
    id: i64,
    parent: i64,
    connected: Moment,
    state: tokio::sync::Mutex<State>,
}

/// The one that is to have a pass.
#[derive(Clone, Copy, Default)]
pub struct Reply {
    pub may_be_missed: bool,
    /// A client that does not show its pass has an [unheard commit](Carried::has_unheard_commit).
    pub answers_commit: bool,
}

#[derive(Default)]
struct State {
    /// What the next session would begin with. `None` if a record may or may not have been made.
    known: Option<Carried>,
    /// From its first record on, the catalog is told of all changes.
    is_recorded: bool,
    is_shared: bool,
    began_after: u64,
    /// These two are as in [`Version`].
    undone: u64,
    endings_heard: u64,
    endings_seen: [u64; 2],
    /// The client may have the handle of a write.
    may_hold_writes: bool,
    corrections: Corrections,
    /// Go's blocks as the session began, if its client is Go's.
    first_blocks: OpenBlocks,
    /// Its own.
    open_block: Option<u64>,
    /// Those whose handles its client has shown, the latest first.
    earlier_sessions: VecDeque<i64>,
    /// When one of those handles was first refused.
    first_refusal: Option<Instant>,
    records: u64,
    continuity: String,
    /// The period and the count of recoveries from before that was read.
    read_in: (Period, u64),
}

impl Record {
    /// For a new session, whose client may have had a `pass` from another.
    pub fn new(server: &Server, user: &str, pass: Option<&Carried>) -> Self {
        let id = rand::random();
        let (session, parent) = pass.map_or((id, id), |it| (it.version.session, it.version.issuer));
        let (catalog, shown) = (server.engine.catalog().clone(), server.shown_passes.clone());
        let (connected, state) = (Moment::now(), Default::default());
        Self { catalog, user: user.into(), shown, session, id, parent, connected, state }
    }

    /// Returns what the session begins with. `headers` are the settings in the `client`'s first call.
    pub async fn begin(
        &self,
        mut pass: Option<Carried>,
        client: Client,
        headers: &[(String, String)],
    ) -> Result<Carried> {
        let state = &mut *self.state.lock().await;
        let found = self.look(state, self.row(client.has_pass)).await?;
        let mut register = Register::read(found.text.as_deref().unwrap_or_default());
        state.endings_seen[usize::from(client.has_pass)] = register.endings.count;
        if client.may_omit_transaction() {
            state.first_blocks = std::mem::take(&mut register.open_blocks);
        }
        match &mut pass {
            Some(pass) => register.corrections.apply(pass),
            None => register = Register::default(),
        }
        (state.may_hold_writes, state.corrections) = (pass.is_some(), register.corrections.clone());
        state.endings_heard = pass.as_ref().map_or(0, |it| it.version.endings_heard);
        let newcomer = Newcomer {
            relies_on_block: client.is_adbc(),
            takes_every_pass: client.takes_every_pass(),
            is_shared: self.is_shown_elsewhere(self.parent),
            headers,
        };
        let is_uninformed =
            pass.as_ref().is_none_or(|it| it.is_uninformed) && !register.is_informed;
        let may_be_in_block = client.is_adbc()
            && pass.as_ref().is_some_and(|it| it.may_be_in_block || it.is_in_drivers_block());
        let carried = pass.map(|it| register.resolve(&it, &found, &newcomer)).unwrap_or_default();
        let carried = Carried { is_uninformed, may_be_in_block, ..carried };
        (state.began_after, state.records) = (register.records, register.records);
        state.undone = match carried.transaction {
            Some((_, Remains::Lost { is_chained: true })) => register.records,
            _ => carried.version.undone,
        };
        state.known = Some(carried.clone());
        Ok(carried)
    }

    /// For each call that may run a statement.
    pub fn note_shown(&self, pass: Option<&Carried>) {
        self.shown.lock().insert(self.id, pass.map_or(self.id, |it| it.version.issuer));
    }

    /// Returns the pass for a reply, with the state that `now` gives.
    pub async fn update(
        &self,
        now: impl FnOnce() -> Carried,
        Reply { may_be_missed, answers_commit }: Reply,
    ) -> Result<Carried> {
        let state = &mut *self.state.lock().await;
        self.renew_continuity(state).await;
        let version = Version {
            session: self.session,
            issuer: self.id,
            records: state.records,
            continuity: state.continuity.clone(),
            issued_at: chrono::Utc::now().timestamp_micros(),
            undone: state.undone,
            endings_heard: state.endings_heard,
        };
        let mut now = Carried { version, ..now() };
        let has_drivers_changes =
            matches!(now.transaction, Some((_, Remains::Lost { is_chained: true })));
        let is_news =
            !state.known.take().is_some_and(|it| it.means_the_same(&now)) || answers_commit;
        if is_news && (may_be_missed || has_drivers_changes || state.is_recorded) {
            state.is_recorded = true;
            let has_unheard_commit = now.has_unheard_commit || answers_commit;
            let entry = self.write(Carried { has_unheard_commit, ..now.clone() }, state).await?;
            (state.records, state.is_shared) = (entry.state.version.records, entry.is_shared);
            now.version.records = state.records;
        }
        state.known = Some(now.clone());
        Ok(now)
    }

    /// The driver may miss the pass of the reply that tells it of transactions. Without this record it
    /// would then be refused writes after a reconnection, which is no reason to fail it now.
    pub async fn note_informed(&self) {
        // A pass from elsewhere may have been given to other drivers too.
        if self.session == self.id {
            let recording = self.change(self.session, |it| it.is_informed = true);
            let _ = tokio::time::timeout(OPTIONAL_RECORD_TIMEOUT, recording).await;
        }
    }

    async fn write(&self, now: Carried, state: &State) -> Result<Entry> {
        let shown = self.shown.lock().get(&self.id).copied().unwrap_or(self.parent);
        let is_shared = state.is_shared || self.is_shown_elsewhere(shown);
        let entry = Entry { state: now, parent: self.parent, shown, is_shared };
        let began_after = state.began_after;
        self.change(self.session, move |it| it.enter(entry.clone(), began_after)).await
    }

    /// The login's, or the one that the user's clients without a pass share.
    fn row(&self, has_pass: bool) -> i64 {
        if has_pass { self.session } else { shared_session(&self.user) }
    }

    async fn change<T: Send + 'static>(
        &self,
        row: i64,
        change: impl Fn(&mut Register) -> T + Send + 'static,
    ) -> Result<T> {
        let (catalog, user) = (self.catalog.clone(), self.user.clone());
        let change = move |text: &str| {
            let mut register = Register::read(text);
            let value = change(&mut register);
            (register.text(), value)
        };
        blocking(move || catalog.record_passes(&user, row, change)).await
    }

    async fn renew_continuity(&self, state: &mut State) {
        if state.read_in != self.contact() {
            let _ = tokio::time::timeout(CONTINUITY_TIMEOUT, self.look(state, self.session)).await;
        }
    }

    /// Reads a row, and notes the catalog's continuity.
    async fn look(&self, state: &mut State, row: i64) -> Result<RecordedPasses> {
        state.read_in = self.contact();
        self.read(row).await.inspect(|found| state.continuity.clone_from(&found.continuity))
    }

    async fn read(&self, row: i64) -> Result<RecordedPasses> {
        let (catalog, user) = (self.catalog.clone(), self.user.clone());
        blocking(move || catalog.recorded_passes(&user, row)).await
    }

    fn contact(&self) -> (Period, u64) {
        (self.catalog.period(), self.catalog.recoveries())
    }

    fn is_shown_elsewhere(&self, issuer: i64) -> bool {
        self.shown.lock().iter().any(|(id, shown)| *id != self.id && *shown == issuer)
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        self.shown.lock().remove(&self.id);
    }
}
