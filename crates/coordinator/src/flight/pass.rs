//! What a pass carries from one session to the next, besides the login.
//!
//! A client's library may reconnect unasked. The new session then either is as the old one was, or
//! fails its first statement and says what was lost.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use pivotwell_protocol::{Error, Result, SqlState};

use crate::session::{Remains, Session};

/// More would not fit in a header.
const MAX_SETTINGS_BYTES: usize = 2048;
/// These two go among the settings, under names that no variable has.
const TRANSACTION: &str = "open transaction";
const TOO_LONG: &str = "lost settings";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Carried {
    /// What was `SET`, and has committed.
    pub settings: Vec<(String, String)>,
    pub has_lost_settings: bool,
    /// The open block, with the id by which the client knows it.
    pub transaction: Option<(u64, Remains)>,
}

impl Carried {
    pub fn of(session: &Session, id: u64) -> Self {
        let transaction = session.remains().map(|remains| (id, remains));
        let has_lost_settings = session.has_yet_to_tell_of(&lost_settings());
        Self { settings: session.changed_variables(), has_lost_settings, transaction }
    }

    pub fn restore(self, session: &mut Session) -> Result<()> {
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
        let fits = serde_json::to_vec(&pairs).is_ok_and(|it| it.len() <= MAX_SETTINGS_BYTES);
        if !fits || self.has_lost_settings {
            pairs = vec![(TOO_LONG.into(), String::new())];
        }
        if let Some((id, remains)) = &self.transaction {
            let text = |remains| serde_json::to_string(&(id, remains)).unwrap_or_default();
            let whole = Some(text(remains)).filter(|it| it.len() <= MAX_SETTINGS_BYTES);
            pairs.push((TRANSACTION.into(), whole.unwrap_or_else(|| text(&Remains::Lost))));
        }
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
                _ => carried.settings.push((name, value)),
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
