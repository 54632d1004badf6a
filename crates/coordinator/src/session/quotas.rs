//! The limits of each user, and what each holds in the coordinators' memory.
//!
//! An administrator sets them with `ALTER USER name SET`, or for everybody with `ALTER USER ALL SET`.
//! One that is set on a group binds each of its members.
//! A request that would pass one fails, so only the user who has too much is ever refused. What a
//! user holds at other coordinators counts as of their last news.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use pivotwell_catalog::{Directory, RoleId};
use pivotwell_protocol::{Bytes, Error, Result, SqlState, UserLimits, Weights};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::variables::{CPU_BUDGET, duration};
use super::weights::{self, WEIGHT};
use crate::driver::Driver;
use crate::memory::Meter;

/// What a prepared statement or a portal takes besides its text and its values.
const OVERHEAD_BYTES: u64 = 256;
/// Of the large messages that a user's connections have begun to send, and that are not yet handled.
const INCOMING_BYTES: usize = 128 << 20;
/// A larger message counts toward [`INCOMING_BYTES`].
pub const SMALL_MESSAGE_BYTES: usize = 64 << 10;
/// Of a user's Flight SQL calls that have not been answered. Each may hold a small message.
const MOST_CALLS: usize = 4096;
/// How long a message waits for room, where waiting could keep others from ending.
const TIME_TO_FIND_ROOM: Duration = Duration::from_secs(30);

type Setter = fn(&mut UserLimits, &str) -> Option<()>;

/// Each with what it takes.
const LIMITS: [(&str, &str, Setter); 11] = [
    ("pivotwell.max_connections", COUNT, |all, text| count(text).map(|to| all.connections = to)),
    ("pivotwell.max_running", COUNT, |all, text| count(text).map(|to| all.running = to as usize)),
    ("pivotwell.max_cursors", COUNT, |all, text| count(text).map(|to| all.cursors = to)),
    ("pivotwell.max_prepared", COUNT, |all, text| count(text).map(|to| all.prepared = to)),
    ("pivotwell.max_prepared_size", SIZE, |all, text| {
        text.parse().ok().map(|to| all.prepared_bytes = to)
    }),
    ("pivotwell.max_spool", SIZE, |all, text| text.parse().ok().map(|to| all.spool = to)),
    ("pivotwell.max_stored", SIZE, |all, text| text.parse().ok().map(|to| all.stored = to)),
    ("pivotwell.max_scratch_percent", "a whole number from 1 to 100", |all, text| {
        count(text).filter(|to| *to <= 100).map(|to| all.scratch_percent = to as u8)
    }),
    ("pivotwell.max_statement_time", "a length of time, such as '30min'", |all, text| {
        duration(text).filter(|to| !to.is_zero()).map(|to| all.statement_time = to)
    }),
    ("pivotwell.max_parked_time", "a length of time, such as '30min'", |all, text| {
        duration(text).filter(|to| !to.is_zero()).map(|to| all.parked_time = to)
    }),
    (CPU_BUDGET, "a length of time, such as '10min', or 0 for none", |all, text| {
        duration(text).map(|to| all.cpu_budget = (!to.is_zero()).then_some(to))
    }),
];
const COUNT: &str = "a whole number of at least 1";
const SIZE: &str = "a size such as '10MB' or '1GiB'";

pub struct Quotas {
    driver: Driver,
    settings: RwLock<Settings>,
    accounts: Mutex<HashMap<String, Weak<Account>>>,
    elsewhere: Arc<RwLock<HashMap<String, Amounts>>>,
}

#[derive(Default)]
struct Settings {
    /// Of the users that these are from.
    version: u64,
    for_all: Profile,
    by_user: HashMap<String, Profile>,
    weights: BTreeMap<String, Weights>,
}

#[derive(Clone, Default)]
struct Profile {
    limits: UserLimits,
    variables: Vec<(String, String)>,
}

/// What one user's sessions hold.
pub struct Account {
    pub meter: Meter,
    user: String,
    held: Mutex<Amounts>,
    elsewhere: Arc<RwLock<HashMap<String, Amounts>>>,
    incoming: Arc<Semaphore>,
    calls: Arc<Semaphore>,
}

#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Serialize,
    Deserialize,
    derive_more::Add,
    derive_more::Sub
)]
pub struct Amounts {
    connections: u64,
    cursors: u64,
    prepared: u64,
    bytes: u64,
}

/// Given back when it is dropped.
pub struct Charge {
    account: Arc<Account>,
    amounts: Amounts,
}

/// For values whose size shows only as they are made. Those of a small message are free.
pub struct GrowingCharge {
    charge: Charge,
    limits: UserLimits,
    uncharged: usize,
}

impl Quotas {
    pub fn new(driver: Driver) -> Self {
        let (settings, accounts, elsewhere) = Default::default();
        Self { driver, settings, accounts, elsewhere }
    }

    /// What each user holds here.
    pub fn held(&self) -> HashMap<String, Amounts> {
        let accounts: Vec<_> = self.accounts.lock().values().filter_map(Weak::upgrade).collect();
        accounts.iter().map(|it| (it.user.clone(), *it.held.lock())).collect()
    }

    /// Takes up all that the other coordinators say they hold.
    pub fn note_elsewhere(&self, held: Vec<(String, Amounts)>) {
        let mut sums = HashMap::<_, Amounts>::new();
        for (user, amounts) in held {
            sums.entry(user).and_modify(|sum| *sum = *sum + amounts).or_insert(amounts);
        }
        *self.elsewhere.write() = sums;
    }

    /// Whether one more session would be refused only for those at other coordinators.
    pub fn is_full_by_hearsay(&self, user: &str) -> bool {
        let elsewhere = self.elsewhere.read().get(user).map_or(0, |it| it.connections);
        let here = || self.account(user).held.lock().connections;
        elsewhere > 0
            && (1..=elsewhere).contains(&self.limits(user).connections.saturating_sub(here()))
    }

    /// Takes up the settings in the `directory`, unless it has later ones.
    pub fn catch_up(&self, directory: &Directory) {
        let users = &directory.users;
        if self.settings.read().version >= users.version {
            return;
        }
        let (mut for_all, mut by_user) = (Profile::default(), HashMap::<_, Profile>::new());
        // Those for all come first.
        for (user, name, value) in users.settings() {
            let profile = match user {
                Some(user) => by_user.entry(user.to_owned()).or_insert_with(|| for_all.clone()),
                None => &mut for_all,
            };
            match find(name) {
                Some((_, _, set)) => drop(set(&mut profile.limits, value)),
                None if [WEIGHT, crate::logins::SSO_GROUP].contains(&name) => {}
                None => profile.variables.push((name.into(), value.into())),
            }
        }
        inherit_limits(directory, &for_all, &mut by_user);
        let (usual, weights) = weights::of_users(directory);
        let mut settings = self.settings.write();
        if settings.version < users.version {
            let limits = by_user.iter().map(|(user, it)| (user.clone(), it.limits));
            self.driver.set_user_limits(for_all.limits, limits.collect());
            self.driver.set_weights(usual, weights.clone());
            *settings = Settings { version: users.version, for_all, by_user, weights };
        }
    }

    pub fn limits(&self, user: &str) -> UserLimits {
        self.settings.read().of(user).limits
    }

    /// The one on whose share the user's queries run.
    pub fn group_of(&self, user: &str) -> Option<String> {
        Some(self.settings.read().weights.get(user)?.group.as_ref()?.0.to_string())
    }

    /// Those that the user's sessions begin with, the weakest first.
    pub fn variables(&self, user: &str) -> Vec<(String, String)> {
        self.settings.read().of(user).variables.clone()
    }

    pub fn account(&self, user: &str) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        accounts.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            accounts.retain(|_, account| account.strong_count() > 0);
            let [incoming, calls] =
                [INCOMING_BYTES, MOST_CALLS].map(|it| Arc::new(Semaphore::new(it)));
            let (meter, held) = Default::default();
            let (name, elsewhere) = (user.into(), self.elsewhere.clone());
            let account = Arc::new(Account { meter, user: name, held, elsewhere, incoming, calls });
            accounts.insert(user.into(), Arc::downgrade(&account));
            account
        })
    }
}

/// Gives each member the lowest value that its groups have of each limit, unless it has its own.
///
/// Administrators inherit none, since whoever may add members to a group could otherwise hold them back.
fn inherit_limits(
    directory: &Directory,
    for_all: &Profile,
    by_user: &mut HashMap<String, Profile>,
) {
    let stated = directory.users.settings().into_iter();
    let stated: HashMap<_, _> =
        stated.filter_map(|(role, name, value)| Some(((role?, find(name)?.0), value))).collect();
    if stated.is_empty() {
        return;
    }
    for user in directory.users.all().filter(|it| !it.admin) {
        let groups = directory.groups_of(RoleId(user.id));
        for (name, _, set) in LIMITS.iter().filter(|it| !stated.contains_key(&(&user.name, it.0))) {
            let before = by_user.get(&user.name).unwrap_or(for_all).limits;
            let values =
                groups.iter().filter_map(|it| stated.get(&(directory.role_name(*it), name)));
            let each = values.filter_map(|value| {
                let mut limits = before;
                set(&mut limits, value).map(|()| limits)
            });
            if let Some(lowest) = each.reduce(UserLimits::lowest) {
                by_user.entry(user.name.clone()).or_insert_with(|| for_all.clone()).limits = lowest;
            }
        }
    }
}

impl Settings {
    fn of(&self, user: &str) -> &Profile {
        self.by_user.get(user).unwrap_or(&self.for_all)
    }
}

impl Account {
    pub fn charge_connection(self: &Arc<Self>, user: &str, limits: &UserLimits) -> Result<Charge> {
        self.charge(Amounts { connections: 1, ..Amounts::default() }, limits).map_err(|error| {
            let message = format!("too many connections for role \"{user}\"");
            Error { state: SqlState::TOO_MANY_CONNECTIONS, message, ..error }
        })
    }

    /// `bytes` are those of its statement and its parameters.
    pub fn charge_cursor(self: &Arc<Self>, bytes: usize, limits: &UserLimits) -> Result<Charge> {
        self.charge(Amounts { cursors: 1, bytes: bytes as u64, ..Amounts::default() }, limits)
    }

    /// For an answer that comes from another coordinator, which may still be counting it.
    pub fn charge_moved_cursor(self: &Arc<Self>, limits: &UserLimits) -> Result<Charge> {
        let cursors = limits.cursors.saturating_add(self.elsewhere().cursors);
        self.charge_cursor(0, &UserLimits { cursors, ..*limits })
    }

    pub fn charge_moved_statement(
        self: &Arc<Self>,
        bytes: usize,
        limits: &UserLimits,
    ) -> Result<Charge> {
        let prepared = limits.prepared.saturating_add(self.elsewhere().prepared);
        self.charge_prepared(bytes, &UserLimits { prepared, ..*limits })
    }

    pub fn charge_prepared(self: &Arc<Self>, bytes: usize, limits: &UserLimits) -> Result<Charge> {
        self.charge(
            Amounts { prepared: 1, bytes: bytes as u64 + OVERHEAD_BYTES, ..Amounts::default() },
            limits,
        )
    }

    /// Waits until the user may send a message of this size.
    pub async fn room_for(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.incoming.clone().acquire_many_owned(bytes.min(INCOMING_BYTES) as u32).await.ok()
    }

    /// Like [`Self::room_for`], but it gives up.
    pub async fn room_in_time(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        let room = tokio::time::timeout(TIME_TO_FIND_ROOM, self.room_for(bytes)).await;
        room.ok().flatten().ok_or_else(|| unfinished(Bytes(INCOMING_BYTES as u64)))
    }

    /// To be held until the call is answered.
    pub fn charge_call(&self) -> Result<OwnedSemaphorePermit> {
        self.calls.clone().try_acquire_owned().map_err(|_| unfinished(MOST_CALLS))
    }

    fn elsewhere(&self) -> Amounts {
        self.elsewhere.read().get(&self.user).copied().unwrap_or_default()
    }

    fn charge(self: &Arc<Self>, amounts: Amounts, limits: &UserLimits) -> Result<Charge> {
        let elsewhere = self.elsewhere();
        let mut held = self.held.lock();
        let Amounts { connections, cursors, prepared, bytes } = *held + elsewhere + amounts;
        if amounts.connections > 0 && connections > limits.connections {
            return Err(exceeded("too many connections", limits.connections, "max_connections"));
        } else if amounts.cursors > 0 && cursors > limits.cursors {
            return Err(exceeded("too many open cursors", limits.cursors, "max_cursors"));
        } else if amounts.prepared > 0 && prepared > limits.prepared {
            return Err(exceeded("too many prepared statements", limits.prepared, "max_prepared"));
        } else if amounts.bytes > 0 && Bytes(bytes) > limits.prepared_bytes {
            let message = "prepared statements take too much memory";
            return Err(exceeded(message, limits.prepared_bytes, "max_prepared_size"));
        }
        *held = *held + amounts;
        Ok(Charge { account: self.clone(), amounts })
    }
}

impl GrowingCharge {
    pub fn new(account: Arc<Account>, limits: UserLimits) -> Self {
        Self { charge: Charge { account, amounts: Amounts::default() }, limits, uncharged: 0 }
    }

    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.uncharged += bytes;
        if self.uncharged > SMALL_MESSAGE_BYTES {
            let more = Amounts { bytes: self.uncharged as u64, ..Amounts::default() };
            let mut more = self.charge.account.charge(more, &self.limits)?;
            self.charge.amounts = self.charge.amounts + std::mem::take(&mut more.amounts);
            self.uncharged = 0;
        }
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut held = self.account.held.lock();
        *held = *held - self.amounts;
    }
}

pub fn exceeded(message: &str, most: impl std::fmt::Display, limit: &str) -> Error {
    Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message)
        .with_detail(format!("The user may have {most}, in all sessions together."))
        .with_hint(format!(
            "Close some, or have an administrator ALTER USER … SET pivotwell.{limit}."
        ))
}

fn unfinished(most: impl std::fmt::Display) -> Error {
    Error::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, "too many requests are under way")
        .with_detail(format!("The user may have {most}, in all sessions together."))
}

pub fn is_limit(name: &str) -> bool {
    find(name).is_some()
}

/// Fails if `name` is a limit, and cannot have this value.
pub fn check_limit(name: &str, value: &str) -> Result<()> {
    let Some((_, takes, set)) = find(name) else { return Ok(()) };
    set(&mut UserLimits::default(), value).ok_or_else(|| {
        let message = format!("invalid value for parameter \"{name}\": \"{value}\"");
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
            .with_hint(format!("It takes {takes}."))
    })
}

fn find(name: &str) -> Option<&'static (&'static str, &'static str, Setter)> {
    LIMITS.iter().find(|(own, ..)| own.eq_ignore_ascii_case(name))
}

fn count(text: &str) -> Option<u64> {
    text.parse().ok().filter(|count| *count > 0)
}
