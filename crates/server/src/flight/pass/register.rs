//! What the catalog keeps of the sessions of one login, and what a new session makes of it.
//!
//! Nothing tells a client that has reconnected from another that was given the same pass. So each
//! session has an entry of its own, and only that session ever takes an open block out of it. A new
//! session reckons with every entry that could be its client's.

use std::collections::HashSet;

use pivotwell_catalog::RecordedPasses;
use pivotwell_coordinator::session::Remains;
use serde::{Deserialize, Serialize};

use super::beginnings::{Corrections, OpenBlocks};
use super::endings::Endings;
use super::{Carried, Version};

const MOST_ENTRIES: usize = 32;
/// How far a coordinator's clock may be ahead of the database's.
const SKEW_MICROS: i64 = 60_000_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Register {
    /// In the order of their last records.
    entries: Vec<Entry>,
    pub records: u64,
    /// The latest record that was dropped for lack of room: of the sessions that were shown a later
    /// pass, and of those that were shown the first session's.
    dropped: [u64; 2],
    #[serde(flatten)]
    pub endings: Endings,
    #[serde(default)]
    pub corrections: Corrections,
    #[serde(default)]
    pub open_blocks: OpenBlocks,
    /// See [`Carried::is_uninformed`].
    #[serde(default)]
    pub is_informed: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub state: Carried,
    /// The issuer of the pass that the session began with.
    pub parent: i64,
    /// The issuer of the pass that its client showed last.
    pub shown: i64,
    /// Another connection has used that pass at the same time.
    pub is_shared: bool,
}

/// What is known of a client that shows a pass on a new connection.
#[derive(Default)]
pub struct Newcomer<'a> {
    /// Its statements run in its driver's block without naming that.
    pub relies_on_block: bool,
    pub takes_every_pass: bool,
    /// Another connection is using its pass.
    pub is_shared: bool,
    /// The variables that its call sets.
    pub headers: &'a [(String, String)],
}

impl Entry {
    fn version(&self) -> &Version {
        &self.state.version
    }

    fn has_block(&self) -> bool {
        self.state.transaction.is_some()
    }
}

impl Register {
    /// An earlier release's record counts as none. Its passes name no continuity, and so are doubted.
    pub fn read(text: &str) -> Self {
        serde_json::from_str(text).unwrap_or_default()
    }

    pub fn text(&self) -> String {
        serde_json::to_string(self).unwrap_or_default()
    }

    /// Replaces the entry of a session that `began_after` so many records. Returns it as it is kept.
    pub fn enter(&mut self, mut entry: Entry, began_after: u64) -> Entry {
        let Version { session, issuer, records, .. } = *entry.version();
        self.records = self.records.max(records).saturating_add(1);
        entry.state.version.records = self.records;
        self.entries.retain(|it| it.version().issuer != issuer);
        let is_rival = |it: &Entry| it.is_shared || it.version().records > began_after;
        entry.is_shared |= self.entries.iter().any(|it| it.shown == entry.shown && is_rival(it));
        // This session has begun with the settings of these, and stands in for them.
        let is_replaced = |it: &Entry| {
            it.shown == entry.shown && it.shown != it.version().issuer && !it.has_block()
        };
        self.entries.retain(|it| entry.is_shared || !is_replaced(it));
        if self.entries.len() >= MOST_ENTRIES {
            let at = self.entries.iter().position(|it| !it.has_block());
            let oldest = self.entries.remove(at.unwrap_or(0));
            let dropped = &mut self.dropped[usize::from(oldest.shown == session)];
            *dropped = oldest.version().records.max(*dropped);
        }
        self.entries.push(entry.clone());
        entry
    }

    /// Whether any session but `own` has taken a change for the driver's block `id`, by a record after
    /// the first `undone`.
    pub fn is_split(&self, id: u64, own: i64, undone: u64) -> bool {
        let changed = Some((id, Remains::Lost { is_chained: true }));
        let mut others = self.entries.iter().filter(|it| it.version().issuer != own);
        others.any(|it| it.version().records > undone && it.state.transaction == changed)
    }

    /// What the session of a `client` that shows `pass` begins with.
    pub fn resolve(&self, pass: &Carried, found: &RecordedPasses, client: &Newcomer) -> Carried {
        let (issuer, later) = (pass.version.issuer, self.later_than(&pass.version));
        let own =
            later.iter().find(|it| it.version().issuer == issuer).map_or(pass, |it| &it.state);
        // The others' clients have gone on to other passes.
        let is_direct = |it: &&&Entry| it.shown == issuer || it.version().issuer == issuer;
        let direct: Vec<&Entry> = later.iter().filter(is_direct).copied().collect();
        let is_shared = client.is_shared || direct.iter().any(|it| it.is_shared);
        let mut now = direct.last().filter(|_| !is_shared).map_or(pass, |it| &it.state).clone();
        now.has_unheard_commit |= is_shared && direct.iter().any(|it| it.state.has_unheard_commit);

        let blocks = [own].into_iter().chain(later.iter().map(|it| &it.state));
        let mut blocks = blocks.filter_map(|it| it.transaction.as_ref());
        let unnamed = |_: &(u64, Remains)| (0, Remains::Lost { is_chained: false });
        if pass.transaction.is_none() {
            // The block may be another's. In that, this client's writes would be confirmed and never
            // committed. Whoever names a driver's block is told that it has ended.
            now.transaction =
                blocks.find(|(_, it)| client.relies_on_block || !it.is_drivers()).map(unnamed);
        } else if let Some(lost) = blocks.find(|(_, it)| matches!(it, Remains::Lost { .. })) {
            // Beside a driver's block, statements that name none would commit by themselves.
            now.transaction =
                Some(if pass.is_in_drivers_block() { lost.clone() } else { unnamed(lost) });
        } else if is_shared && direct.iter().any(|it| !it.state.means_the_same(pass)) {
            now.lose_block();
        } else if now.transaction.is_none() && pass.is_in_drivers_block() && client.relies_on_block
        {
            // The driver has not heard of the block's end, or has begun another since.
            now.transaction = pass.transaction.as_ref().map(unnamed);
        }

        let differs = |it: &&Entry| {
            it.state.has_lost_settings || client.unsent(&it.state).ne(client.unsent(pass))
        };
        now.has_lost_settings |= is_shared && direct.iter().any(differs);
        if !client.takes_every_pass && !self.has_all_since(&now.version, issuer, found) {
            now.has_lost_settings = true;
            now.lose_block();
        }
        now
    }

    /// The entries that may be newer states of the client with a pass of this `version`.
    fn later_than(&self, version: &Version) -> Vec<&Entry> {
        let mut heirs = HashSet::from([version.issuer]);
        while let Some(heir) = (self.entries.iter())
            .find(|it| heirs.contains(&it.parent) && !heirs.contains(&it.version().issuer))
        {
            heirs.insert(heir.version().issuer);
        }
        let is_later = |it: &&Entry| match it.version().issuer {
            own if own == version.issuer => it.version().records > version.records,
            other => {
                version.issuer == version.session
                    || it.shown == version.issuer
                    || heirs.contains(&other)
            }
        };
        self.entries.iter().filter(is_later).collect()
    }

    /// Whether no record can be missing that was made after `known`, for a pass of `issuer`.
    fn has_all_since(&self, known: &Version, issuer: i64, found: &RecordedPasses) -> bool {
        known.continuity == found.continuity
            && known.records <= self.records
            && known.records >= self.dropped[usize::from(issuer == known.session)]
            && found.forgotten_before.is_none_or(|it| it + SKEW_MICROS < known.issued_at)
    }
}

impl Newcomer<'_> {
    /// The settings of `state` that its own headers do not make.
    fn unsent<'a>(&'a self, state: &'a Carried) -> impl Iterator<Item = &'a (String, String)> {
        state.settings.iter().filter(|(name, value)| {
            !self.headers.iter().any(|it| it.0.eq_ignore_ascii_case(name) && it.1 == *value)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOST: Option<(u64, Remains)> = Some((0, Remains::Lost { is_chained: false }));

    fn pass(issuer: i64) -> Carried {
        Carried { version: Version { issuer, ..Version::default() }, ..Carried::default() }
    }

    /// For a session whose client repeats the login's pass.
    fn enter(register: &mut Register, state: Carried, began_after: u64) {
        register.enter(Entry { state, parent: 0, shown: 0, is_shared: false }, began_after);
        *register = Register::read(&register.text());
    }

    fn next_session(register: &Register, forgotten_before: Option<i64>) -> Carried {
        let found = RecordedPasses { text: None, continuity: String::new(), forgotten_before };
        register.resolve(&pass(0), &found, &Newcomer::default())
    }

    #[test]
    fn k67_a_session_that_was_replaced_overwrites_no_record() {
        let mut register = Register::default();
        enter(&mut register, Carried { transaction: LOST, ..pass(1) }, 0);
        enter(&mut register, pass(0), 0);
        assert_eq!(next_session(&register, None).transaction, LOST);
    }

    #[test]
    fn k79_a_block_of_sql_is_not_taken_for_another_connections_named_one() {
        let mut register = Register::default();
        let named = Some((7, Remains::Lost { is_chained: true }));
        enter(&mut register, Carried { transaction: named, ..pass(0) }, 0);
        let found =
            RecordedPasses { text: None, continuity: String::new(), forgotten_before: None };
        let shown = Carried { transaction: LOST, ..pass(0) };
        assert_eq!(register.resolve(&shown, &found, &Newcomer::default()).transaction, LOST);
    }

    #[test]
    fn a_client_that_reconnects_often_keeps_its_last_settings() {
        let mut register = Register::default();
        for number in 0..100 {
            let settings = vec![("application_name".to_owned(), number.to_string())];
            let state = Carried { settings: settings.clone(), ..pass(number) };
            enter(&mut register, state, number as u64);
            let next = next_session(&register, None);
            assert_eq!((next.settings, next.has_lost_settings), (settings, false));
        }
    }

    #[test]
    fn rec1_a_record_that_may_have_been_deleted_is_doubted() {
        assert!(next_session(&Register::default(), Some(1)).has_lost_settings);
        assert!(!next_session(&Register::default(), Some(-2 * SKEW_MICROS)).has_lost_settings);
    }
}
