//! What a pass carries from one session to the next, besides the login.
//!
//! A client's library may reconnect unasked. The new session then either is as the old one was, or
//! fails its first statement and says what was lost.
//!
//! A client may miss a pass: drivers take that of a stream only at the stream's end, and many keep
//! the one of their login for ever. So what a statement changes is also [recorded](Record) in the
//! catalog, where the next session looks for something newer. So is the first change in a driver's
//! transaction, whose commit thus rests on no order of replies.

mod beginnings;
mod endings;
mod record;
mod register;

use std::collections::BTreeMap;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

pub use beginnings::{Correction, HandleOrigin, Mode};
pub use endings::{EndRequest, Ending};
use pivotwell_coordinator::session::{Remains, Session, lost_transaction};
pub use record::{Record, Reply, ShownPasses};

/// More would not fit in a header.
const MAX_SETTINGS_BYTES: usize = 2048;
/// These go among the settings, under names that no variable has.
const TRANSACTION: &str = "open transaction";
const TOO_LONG: &str = "lost settings";
/// Begins the name of a header.
const HEADER: &str = "header ";
/// Begins the name of a header whose value is given by its place among the [`Carried::values`].
const OBEYED_HEADER: &str = "obeyed header ";
const FIRST_VALUES: &str = "first values";
const UNINFORMED: &str = "not told of transactions";
const MAY_BE_IN_BLOCK: &str = "may have begun a transaction";
const UNHEARD_COMMIT: &str = "unheard commit";
const VERSION: &str = "pass version";

/// Where a pass stands among the records of its login.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Version {
    /// The first of the sessions that have begun with one another's passes.
    session: i64,
    /// The one of them that gave this pass out.
    issuer: i64,
    /// How many records they had made, as far as it knew.
    records: u64,
    /// That of the catalog, as the issuer last saw it.
    continuity: String,
    /// In microseconds.
    issued_at: i64,
    /// The changes that so many records tell of were lost, and their block had to be rolled back.
    undone: u64,
    /// See [`endings::Endings::decide`].
    endings_heard: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Carried {
    /// What `RESET` goes back to. `None` leaves that to the user's defaults and the first headers.
    pub first_values: Option<Vec<(String, String)>>,
    /// What has changed since, and has committed.
    pub settings: Vec<(String, String)>,
    /// The last value that each variable had in a header. Another value replaces the setting.
    pub headers: BTreeMap<String, String>,
    pub has_lost_settings: bool,
    /// The client has never been told that the server has transactions.
    pub is_uninformed: bool,
    /// The pass is from the end of a block. The client may have begun the next, and missed that pass.
    pub may_be_in_block: bool,
    /// The client may not know what has become of its last `COMMIT` of changes.
    pub has_unheard_commit: bool,
    /// The open block, with the id by which the client knows it.
    pub transaction: Option<(u64, Remains)>,
    /// That block has changes in this very session. No pass carries this.
    pub has_own_changes: bool,
    pub version: Version,
}

impl Carried {
    pub fn of(session: &Session) -> Self {
        let id = session.drivers_block().unwrap_or_default();
        Self {
            first_values: Some(session.first_values()),
            settings: session.changed_variables(),
            has_lost_settings: session.has_lost_settings(),
            transaction: session.remains().map(|remains| (id, remains)),
            has_unheard_commit: session.doubts_last_commit(),
            has_own_changes: session.tables().catalog().has_changes(),
            ..Self::default()
        }
    }

    /// Whether neither has a setting or a change that the other would lose.
    fn means_the_same(&self, other: &Self) -> bool {
        let block = |it: &Self| match it.transaction.as_ref()? {
            // Its owner names it, or has the pass of its beginning.
            (_, Remains::Whole { is_lenient: true, settings, .. }) if settings.is_empty() => None,
            (id, Remains::Whole { settings, .. }) => Some((*id, Some(settings.clone()))),
            (id, Remains::Lost { .. }) => Some((*id, None)),
        };
        self.settings == other.settings
            && self.headers == other.headers
            && self.has_lost_settings == other.has_lost_settings
            && self.has_own_changes == other.has_own_changes
            && block(self) == block(other)
    }

    pub fn is_in_drivers_block(&self) -> bool {
        self.transaction.as_ref().is_some_and(|(_, remains)| remains.is_drivers())
    }

    /// Its block, if it has one, cannot go on.
    fn lose_block(&mut self) {
        self.transaction.iter_mut().for_each(|(_, remains)| *remains = remains.lost());
    }

    pub fn restore(self, session: &mut Session) -> Result<()> {
        if let Some(values) = self.first_values {
            session.begin_with(values)?;
        }
        for (name, value) in self.settings {
            session.set(&name, Some(value), false)?;
        }
        if let Some((id, remains)) = self.transaction {
            session.take_over(id, remains)?;
        }
        if self.has_unheard_commit {
            session.doubt_last_commit();
        }
        if self.has_lost_settings {
            session.tell_of_loss(lost_settings(session.has_uncommitted_changes()));
        }
        Ok(())
    }

    fn values(&self) -> impl Iterator<Item = &String> {
        self.settings.iter().chain(self.first_values.iter().flatten()).map(|(_, value)| value)
    }

    pub fn encode(&self) -> String {
        let mut pairs = self.settings.clone();
        if let Some(values) = &self.first_values {
            pairs.push((FIRST_VALUES.into(), serde_json::to_string(values).unwrap_or_default()));
        }
        for (name, value) in &self.headers {
            pairs.push(match self.values().position(|it| it == value) {
                Some(place) => (format!("{OBEYED_HEADER}{name}"), place.to_string()),
                None => (format!("{HEADER}{name}"), value.clone()),
            });
        }
        let fits = serde_json::to_vec(&pairs).is_ok_and(|it| it.len() <= MAX_SETTINGS_BYTES);
        if !fits || self.has_lost_settings {
            pairs = vec![(TOO_LONG.into(), String::new())];
        }
        if let Some((id, remains)) = &self.transaction {
            let text =
                |remains: &Remains| serde_json::to_string(&(id, remains)).unwrap_or_default();
            let whole = Some(text(remains)).filter(|it| it.len() <= MAX_SETTINGS_BYTES);
            pairs.push((TRANSACTION.into(), whole.unwrap_or_else(|| text(&remains.lost()))));
        }
        pairs.extend(self.is_uninformed.then(|| (UNINFORMED.into(), String::new())));
        pairs.extend(self.may_be_in_block.then(|| (MAY_BE_IN_BLOCK.into(), String::new())));
        pairs.extend(self.has_unheard_commit.then(|| (UNHEARD_COMMIT.into(), String::new())));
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
                MAY_BE_IN_BLOCK => carried.may_be_in_block = true,
                UNHEARD_COMMIT => carried.has_unheard_commit = true,
                UNINFORMED => carried.is_uninformed = true,
                TRANSACTION => carried.transaction = Some(serde_json::from_str(&value).ok()?),
                FIRST_VALUES => carried.first_values = Some(serde_json::from_str(&value).ok()?),
                VERSION => carried.version = serde_json::from_str(&value).ok()?,
                _ if let Some(header) = name.strip_prefix(OBEYED_HEADER) => {
                    let value = carried.values().nth(value.parse().ok()?)?.clone();
                    carried.headers.insert(header.into(), value);
                }
                _ => match name.strip_prefix(HEADER) {
                    Some(header) => drop(carried.headers.insert(header.into(), value)),
                    None => carried.settings.push((name, value)),
                },
            }
        }
        Some(carried)
    }
}

impl From<Carried> for String {
    fn from(carried: Carried) -> Self {
        carried.encode()
    }
}

impl TryFrom<String> for Carried {
    type Error = &'static str;

    fn try_from(encoded: String) -> Result<Self, Self::Error> {
        Self::decode(&encoded).ok_or("it is no pass")
    }
}

pub fn lost_settings(with_transaction: bool) -> Error {
    let why = "They were too long to be carried to this one, or connections share its pass, or the \
               catalog may have lost its record of them.";
    if with_transaction {
        return lost_transaction().with_hint(format!(
            "Send ROLLBACK, check the session's settings, and run it again. {why}"
        ));
    }
    Error::new(
        SqlState::NOT_IN_PREREQUISITE_STATE,
        "the session has ended, and its settings with it",
    )
    .with_detail(why)
    .with_hint("Set them again. If a transaction was open, roll it back and run it again.")
}
