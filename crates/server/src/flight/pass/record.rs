//! Keeps a session's entry in its login's [`Register`] up to date.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pivotwell_catalog::{Catalog, Period, RecordedPasses};
use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::session::Remains;
use pivotwell_protocol::Result;

use super::register::{Ending, Entry, Newcomer, Register};
use super::{Carried, Version};
use crate::flight::Server;
use crate::flight::client::Client;

/// A reply waits this long for the catalog's new continuity. With the old one its pass is doubted.
const CONTINUITY_TIMEOUT: Duration = Duration::from_secs(1);
const INFORMED_TIMEOUT: Duration = Duration::from_secs(5);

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
    state: tokio::sync::Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What the next session would begin with. `None` if a record may or may not have been made.
    known: Option<Carried>,
    /// From its first record on, the catalog is told of all changes.
    is_recorded: bool,
    is_shared: bool,
    began_after: u64,
    /// The driver's block that it began with as lost. It takes changes under that id only after a rollback.
    began_without: Option<u64>,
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
        Self { catalog, user: user.into(), shown, session, id, parent, state: Default::default() }
    }

    /// Returns what the session begins with. `headers` are the settings in the `client`'s first call.
    pub async fn begin(
        &self,
        pass: Option<Carried>,
        client: Client,
        headers: &[(String, String)],
    ) -> Result<Carried> {
        let state = &mut *self.state.lock().await;
        let found = self.look(state).await?;
        let register = Register::read(found.text.as_deref().unwrap_or_default());
        let newcomer = Newcomer {
            relies_on_block: client.is_adbc(),
            takes_every_pass: client.takes_every_pass(),
            is_shared: self.is_shown_elsewhere(self.parent),
            headers,
        };
        let is_uninformed =
            pass.as_ref().is_none_or(|it| it.is_uninformed) && !register.is_informed;
        let may_be_in_block = pass.as_ref().is_some_and(|it| it.may_be_in_block)
            || client.may_omit_transaction() && register.has_open_block();
        let carried = pass.map(|it| register.resolve(&it, &found, &newcomer)).unwrap_or_default();
        let carried = Carried { is_uninformed, may_be_in_block, ..carried };
        (state.began_after, state.records) = (register.records, register.records);
        if let Some((id, Remains::Lost { is_chained: true })) = carried.transaction {
            state.began_without = Some(id);
        }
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
        may_be_missed: bool,
    ) -> Result<Carried> {
        let state = &mut *self.state.lock().await;
        if state.read_in != self.contact() {
            let _ = tokio::time::timeout(CONTINUITY_TIMEOUT, self.look(state)).await;
        }
        let version = Version {
            session: self.session,
            issuer: self.id,
            records: state.records,
            continuity: state.continuity.clone(),
            issued_at: chrono::Utc::now().timestamp_micros(),
        };
        let mut now = Carried { version, ..now() };
        let has_drivers_changes =
            matches!(now.transaction, Some((_, Remains::Lost { is_chained: true })));
        let is_news = !state.known.take().is_some_and(|it| it.means_the_same(&now));
        if is_news && (may_be_missed || has_drivers_changes || state.is_recorded) {
            state.is_recorded = true;
            let entry = self.write(now.clone(), state).await?;
            (state.records, state.is_shared) = (entry.state.version.records, entry.is_shared);
            now.version.records = state.records;
        }
        state.known = Some(now.clone());
        Ok(now)
    }

    /// The driver may miss the pass of the reply that tells it of transactions. Without this record it
    /// would then be refused writes after a reconnection, which is no reason to fail it now.
    pub async fn note_informed(&self) {
        let (catalog, user, session) = (self.catalog.clone(), self.user.clone(), self.session);
        let change = |text: &str| {
            let mut register = Register::read(text);
            register.is_informed = true;
            (register.text(), ())
        };
        // A pass from elsewhere may have been given to other drivers too.
        if session == self.id {
            let recording = blocking(move || catalog.record_passes(&user, session, change));
            let _ = tokio::time::timeout(INFORMED_TIMEOUT, recording).await;
        }
    }

    /// Agrees with all other connections on how the driver's block `id` ends. It is rolled back if one of
    /// them has taken a change for it. Clients without a pass share one register for that.
    pub async fn decide(&self, id: u64, wanted: Ending, has_pass: bool) -> Result<Ending> {
        let undone = match &*self.state.lock().await {
            state if state.began_without == Some(id) => state.began_after,
            _ => 0,
        };
        // It may have handed on a pass that it does not show itself.
        let is_split = !has_pass && self.may_be_split(id).await?;
        let (catalog, user, own) = (self.catalog.clone(), self.user.clone(), self.id);
        let change = move |text: &str| {
            let mut register = Register::read(text);
            let is_split = is_split || register.is_split(id, own, undone);
            let ending = register.decide(id, if is_split { Ending::Rollback } else { wanted });
            (register.text(), ending)
        };
        let session = match has_pass {
            true => self.session,
            false => BuildHasherDefault::<DefaultHasher>::new().hash_one(&user).cast_signed(),
        };
        blocking(move || catalog.record_passes(&user, session, change)).await
    }

    /// Whether another connection has ever taken a change for the driver's block `id`.
    pub async fn may_be_split(&self, id: u64) -> Result<bool> {
        let text = self.read().await?.text.unwrap_or_default();
        Ok(Register::read(&text).is_split(id, self.id, 0))
    }

    async fn write(&self, now: Carried, state: &State) -> Result<Entry> {
        let shown = self.shown.lock().get(&self.id).copied().unwrap_or(self.parent);
        let is_shared = state.is_shared || self.is_shown_elsewhere(shown);
        let entry = Entry { state: now, parent: self.parent, shown, is_shared };
        let began_after = state.began_after;
        let change = move |text: &str| {
            let mut register = Register::read(text);
            let kept = register.enter(entry.clone(), began_after);
            (register.text(), kept)
        };
        let (catalog, user, session) = (self.catalog.clone(), self.user.clone(), self.session);
        blocking(move || catalog.record_passes(&user, session, change)).await
    }

    /// Reads the login's row, and notes the catalog's continuity.
    async fn look(&self, state: &mut State) -> Result<RecordedPasses> {
        state.read_in = self.contact();
        self.read().await.inspect(|found| state.continuity.clone_from(&found.continuity))
    }

    async fn read(&self) -> Result<RecordedPasses> {
        let (catalog, user, session) = (self.catalog.clone(), self.user.clone(), self.session);
        blocking(move || catalog.recorded_passes(&user, session)).await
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
