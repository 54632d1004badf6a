//! What a pass carries from one session to the next, besides the login.
//!
//! A client's library may reconnect unasked. The new session then either is as the old one was, or
//! fails its first statement and says what was lost.
//!
//! A client may miss a pass: drivers take that of a stream only at the stream's end, and many keep
//! the one of their login for ever. So what a statement changes is also [recorded](Record) in the
//! catalog, where the next session looks for something newer. So is the first change in a driver's
//! transaction, whose commit thus rests on no order of replies.

use std::collections::BTreeMap;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use pivotwell_catalog::Catalog;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::session::{Remains, Session};

/// More would not fit in a header.
const MAX_SETTINGS_BYTES: usize = 2048;
/// These go among the settings, under names that no variable has.
const TRANSACTION: &str = "open transaction";
const TOO_LONG: &str = "lost settings";
/// Begins the name of a header.
const HEADER: &str = "header ";
const FIRST_VALUES: &str = "first values";
const VERSION: &str = "pass version";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// The same in all the sessions that have stood in for one another.
    session: i64,
    /// How many of them came before this one.
    predecessors: u32,
    /// How often the catalog has been told of a change.
    records: u32,
}

impl Version {
    /// Whatever a session records late is older than all that its successor says.
    fn number(self) -> i64 {
        i64::from(self.predecessors) << 32 | i64::from(self.records)
    }
}

impl Default for Version {
    fn default() -> Self {
        Self { session: rand::random(), predecessors: 0, records: 0 }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Carried {
    /// What `RESET` goes back to. `None` leaves that to the user's defaults and the first headers.
    pub first_values: Option<Vec<(String, String)>>,
    /// What has changed since, and has committed.
    pub settings: Vec<(String, String)>,
    /// The last value that each variable had in a header. Another value replaces the setting.
    pub headers: BTreeMap<String, String>,
    pub has_lost_settings: bool,
    /// The open block, with the id by which the client knows it.
    pub transaction: Option<(u64, Remains)>,
    pub version: Version,
}

/// What the next session would begin with, by the client's pass or by the catalog.
pub struct Record(Carried);

impl Record {
    /// For a session that begins with `carried`.
    pub fn new(mut carried: Carried) -> Self {
        carried.version.predecessors = carried.version.predecessors.saturating_add(1);
        Self(carried)
    }

    /// Returns the pass for a reply. Once the catalog has a record, it is told of all changes.
    pub async fn update(
        &mut self,
        now: Carried,
        may_be_missed: bool,
        catalog: &Catalog,
        user: &str,
    ) -> Result<Carried> {
        let mut now = Carried { version: self.0.version, ..now };
        let has_first_change = matches!(
            (&self.0.transaction, &now.transaction),
            (Some((_, Remains::Whole { is_lenient: true, .. })), Some((_, Remains::Lost { .. })))
        );
        let is_recorded = may_be_missed || has_first_change || now.version.records > 0;
        if is_recorded && !now.means_the_same(&self.0) {
            now.version.records = now.version.records.saturating_add(1);
            let (catalog, user) = (catalog.clone(), user.to_owned());
            let (session, version, text) =
                (now.version.session, now.version.number(), now.encode());
            blocking(move || catalog.record_pass(&user, session, version, &text)).await?;
        }
        self.0 = now.clone();
        Ok(now)
    }
}

impl Carried {
    pub fn of(session: &Session, id: u64) -> Self {
        let transaction = session.remains().map(|remains| (id, remains));
        let has_lost_settings = session.has_yet_to_tell_of(&lost_settings());
        let (settings, version) = (session.changed_variables(), Version::default());
        let (first_values, headers) = (Some(session.first_values()), BTreeMap::new());
        Self { first_values, settings, headers, has_lost_settings, transaction, version }
    }

    /// What the catalog has instead, if the client has missed that. A transaction goes on only with a
    /// pass from inside one.
    pub async fn latest(self, catalog: &Catalog, user: &str) -> Result<Self> {
        let (catalog, user, session) = (catalog.clone(), user.to_owned(), self.version.session);
        let recorded = blocking(move || catalog.recorded_pass(&user, session)).await?;
        let recorded = recorded.and_then(|it| Self::decode(&it));
        let Some(mut newer) = recorded.filter(|it| it.version.number() > self.version.number())
        else {
            return Ok(self);
        };
        // Programs give one login's pass to several connections, so the block may be another's. In
        // that, this client's writes would be confirmed and never committed.
        if self.transaction.is_none() {
            newer.transaction = match newer.transaction {
                // Its owner names it in each statement, and is told that it has ended.
                Some((_, Remains::Whole { is_lenient: true, .. })) => None,
                block => block.map(|(id, remains)| (id, remains.lost())),
            };
        }
        Ok(newer)
    }

    /// Whether neither has a setting or a change that the other would lose.
    fn means_the_same(&self, other: &Self) -> bool {
        let block = |it: &Self| {
            it.transaction.as_ref().map(|(_, remains)| match remains {
                Remains::Whole { settings, .. } => Some(settings.clone()),
                Remains::Lost { .. } => None,
            })
        };
        self.settings == other.settings
            && self.headers == other.headers
            && self.has_lost_settings == other.has_lost_settings
            && block(self) == block(other)
    }

    pub fn restore(self, session: &mut Session) -> Result<()> {
        if let Some(values) = self.first_values {
            session.begin_with(values)?;
        }
        for (name, value) in self.settings {
            session.set(&name, Some(value), false)?;
        }
        if let Some((_, remains)) = self.transaction {
            session.take_over(remains)?;
        }
        if self.has_lost_settings {
            session.tell_of_loss(lost_settings());
        }
        Ok(())
    }

    pub fn encode(&self) -> String {
        let mut pairs = self.settings.clone();
        pairs.extend(self.headers.iter().map(|(name, it)| (format!("{HEADER}{name}"), it.clone())));
        if let Some(values) = &self.first_values {
            pairs.push((FIRST_VALUES.into(), serde_json::to_string(values).unwrap_or_default()));
        }
        let fits = serde_json::to_vec(&pairs).is_ok_and(|it| it.len() <= MAX_SETTINGS_BYTES);
        if !fits || self.has_lost_settings {
            pairs = vec![(TOO_LONG.into(), String::new())];
        }
        if let Some((id, remains)) = &self.transaction {
            let text =
                |remains: &Remains| serde_json::to_string(&(id, remains)).unwrap_or_default();
            let whole = Some(text(remains)).filter(|it| it.len() <= MAX_SETTINGS_BYTES);
            pairs
                .push((TRANSACTION.into(), whole.unwrap_or_else(|| text(&remains.clone().lost()))));
        }
        pairs.push((VERSION.into(), serde_json::to_string(&self.version).unwrap_or_default()));
        URL_SAFE_NO_PAD.encode(serde_json::to_vec(&pairs).unwrap_or_default())
    }

    pub fn decode(encoded: &str) -> Option<Self> {
        let pairs: Vec<(String, String)> =
            serde_json::from_slice(&URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()?;
        let mut carried = Self::default();
        for (name, value) in pairs {
            match &*name {
                TOO_LONG => carried.has_lost_settings = true,
                TRANSACTION => carried.transaction = Some(serde_json::from_str(&value).ok()?),
                FIRST_VALUES => carried.first_values = Some(serde_json::from_str(&value).ok()?),
                VERSION => carried.version = serde_json::from_str(&value).ok()?,
                _ => match name.strip_prefix(HEADER) {
                    Some(header) => drop(carried.headers.insert(header.into(), value)),
                    None => carried.settings.push((name, value)),
                },
            }
        }
        Some(carried)
    }
}

fn lost_settings() -> Error {
    Error::new(
        SqlState::NOT_IN_PREREQUISITE_STATE,
        "the session has ended, and its settings with it",
    )
    .with_detail("They were too long to be carried to this one.")
    .with_hint("Set them again.")
}
