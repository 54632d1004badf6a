//! What `SET`, `SHOW` and `RESET` work on.
//!
//! Drivers set many of PostgreSQL's variables as they connect. A value is accepted only if what it
//! asks for is what happens, whether it comes by `SET`, in a startup message or in a header.

use std::collections::BTreeMap;
use std::time::Duration;

use arrow::datatypes::DataType;
use derive_more::{Display, FromStr};
use pivotwell_calendar::Zone;
use pivotwell_catalog::Actor;
use pivotwell_protocol::{
    Bytes, Error, Identity, JoinOrder, JoinStrategy, Result, Settings, SqlState,
};
use pivotwell_runtime::numerics::{USUAL_DECIMAL, WIDE_DECIMAL};
use serde::{Deserialize, Serialize};

use super::search_path;
use super::transaction::{Isolation, Modes, no_transaction};

/// Drivers choose their behavior by the number at its start.
pub const SERVER_VERSION: &str = concat!("16.0 (Pivotwell ", env!("CARGO_PKG_VERSION"), ")");
/// A session keeps its values, and sends them with each statement that it plans.
const LONGEST_VALUE_BYTES: usize = 8 << 10;
/// Off by default, because Arrow's JDBC driver drops a `rollback()` and the count of a batch without
/// parameters. On, it lets that driver write. Turn it on for a program that uses neither.
/// See journal/bugs/k74-a-batch-without-parameters-runs-once.md.
pub const JDBC_WRITES: &str = "pivotwell.arrow_jdbc_writes";

/// The session sets it. As a variable it is rolled back with a transaction, and it follows a client of
/// Flight SQL to another coordinator, where it shows that the client's temporary tables are lost.
pub const HAS_TEMPORARY: &str = "pivotwell.has_temporary_tables";
pub const ROLE: &str = "role";
/// Both a session's variable and a user's limit. The lower holds.
pub const CPU_BUDGET: &str = "pivotwell.cpu_budget";

/// What a call of `set_config` asks for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    pub name: String,
    pub value: Option<String>,
    pub local: bool,
    /// The call was folded. It counts only if its statement runs, and yields a row.
    pub if_any_row: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Variables {
    pub settings: Settings,
    /// Off by default, as in PostgreSQL, since no one time suits all queries, and a user's ceiling
    /// of 12 h ends a runaway (journal/user-limits.md). It frees a forgotten query's place sooner,
    /// which was not measured. Turn it on for users or tools whose answers are useless when late.
    pub statement_timeout: Option<Duration>,
    /// Off by default, since a parked query waits for somebody who may not be looking. It spares the cluster
    /// all but the first second of a runaway (journal/parking.md). Turn it on for people who type queries.
    pub cpu_budget: Option<Duration>,
    pub arrow_numeric: ArrowNumeric,
    pub plan_cache: Shortcut,
    pub gather_inserts: Shortcut,
    /// Those of the open transaction.
    pub transaction: Option<Modes>,
    default_modes: Modes,
    time_zone: Option<String>,
    /// The `DateStyle` is `DMY`.
    day_first: bool,
    /// As of the login.
    admin: bool,
    remembered: BTreeMap<String, String>,
}

/// What a plain `numeric` is to a client of Flight SQL.
///
/// The wider two are off by default. Where the default keeps 11 of the 19 digits of 1 / 7e9,
/// `Decimal256` keeps at least 16 digits of any value below 10³⁸, and `Exact` all. Their speed was
/// not measured. They are off because DuckDB 1.5 refuses the first, and the second is no number to
/// a client. Turn one on for a client that can read it, and needs very small or very large
/// quotients. See journal/bugs/q62-a-numeric-leaves-with-20-decimals.md.
#[derive(Clone, Copy, Default, Display, FromStr, Serialize, Deserialize)]
#[display(rename_all = "lowercase")]
pub enum ArrowNumeric {
    #[default]
    Decimal128,
    Decimal256,
    /// The struct of one text that it is in plans.
    Exact,
}

/// Whether to take a shortcut that changes no answer. Tests force each both ways.
#[derive(Clone, Copy, Default, PartialEq, Display, FromStr, Serialize, Deserialize)]
#[display(rename_all = "lowercase")]
pub enum Shortcut {
    #[default]
    Auto,
    On,
    Off,
}

impl Shortcut {
    /// Whether to take it, given whether it `would_pay`.
    pub fn or(self, would_pay: bool) -> bool {
        self == Self::On || self == Self::Auto && would_pay
    }
}

impl ArrowNumeric {
    pub fn data_type(self) -> DataType {
        match self {
            Self::Decimal128 => USUAL_DECIMAL,
            Self::Decimal256 => WIDE_DECIMAL,
            Self::Exact => pivotwell_dialect::plain_numeric(),
        }
    }
}

struct Variable {
    name: &'static str,
    kind: Kind,
}

enum Kind {
    Typed {
        /// What the hint says that it takes.
        takes: &'static str,
        set: fn(&mut Variables, &str) -> Option<()>,
        show: fn(&Variables) -> String,
    },
    /// Nothing needs to be done for the values that it takes.
    Remembered { default: &'static str, takes: Values },
    /// May be set only to another spelling of its value.
    Fixed { value: &'static str, spellings: &'static [&'static str] },
}

/// What the hint says of them, and the test of one in lower case.
type Values = (&'static str, fn(&str) -> bool);

const ANY: Values = ("any text", |_| true);
const SWITCH: Values = ("on or off", |text| switch(text).is_some());
const DURATION: Values = ("a length of time", |text| duration(text).is_some());
const NO_TIMEOUT: Values = ("only 0", |text| duration(text).is_some_and(|it| it.is_zero()));
const ISOLATION: &str = "read committed, repeatable read or serializable";

const fn typed(
    name: &'static str,
    takes: &'static str,
    set: fn(&mut Variables, &str) -> Option<()>,
    show: fn(&Variables) -> String,
) -> Variable {
    Variable { name, kind: Kind::Typed { takes, set, show } }
}

const fn remembered(name: &'static str, default: &'static str, takes: Values) -> Variable {
    Variable { name, kind: Kind::Remembered { default, takes } }
}

const fn fixed(
    name: &'static str,
    value: &'static str,
    spellings: &'static [&'static str],
) -> Variable {
    Variable { name, kind: Kind::Fixed { value, spellings } }
}

const VARIABLES: &[Variable] = &[
    typed(
        "pivotwell.adaptive",
        "on or off",
        |all, text| switch(text).map(|on| all.settings.adaptive = on),
        |all| show_switch(all.settings.adaptive),
    ),
    typed(
        "pivotwell.file_statistics",
        "on or off",
        |all, text| switch(text).map(|on| all.settings.file_statistics = on),
        |all| show_switch(all.settings.file_statistics),
    ),
    typed(
        "pivotwell.sampling",
        "on or off",
        |all, text| switch(text).map(|on| all.settings.sampling = on),
        |all| show_switch(all.settings.sampling),
    ),
    typed(
        "pivotwell.divergence_threshold",
        "a factor of at least 1",
        |all, text| {
            let factor = text.parse().ok().filter(|factor| (1.0..f64::INFINITY).contains(factor));
            factor.map(|factor| all.settings.divergence_threshold = factor)
        },
        |all| all.settings.divergence_threshold.to_string(),
    ),
    typed(
        "pivotwell.broadcast_limit",
        "a size such as '10MB' or '1GiB', or auto",
        |all, text| {
            all.settings.broadcast_limit =
                if text == "auto" { None } else { Some(text.parse().ok()?) };
            Some(())
        },
        |all| all.settings.broadcast_limit.map_or("auto".into(), show_size),
    ),
    typed(
        "pivotwell.join_strategy",
        "auto, broadcast, shuffle or in_place",
        |all, text| text.parse::<JoinStrategy>().ok().map(|to| all.settings.join_strategy = to),
        |all| all.settings.join_strategy.to_string(),
    ),
    typed(
        "pivotwell.join_order",
        "auto or written",
        |all, text| text.parse::<JoinOrder>().ok().map(|to| all.settings.join_order = to),
        |all| all.settings.join_order.to_string(),
    ),
    typed(
        "pivotwell.single_task",
        "auto, on or off",
        |all, text| text.parse().ok().map(|to| all.settings.single_task = to),
        |all| all.settings.single_task.to_string(),
    ),
    typed(
        "pivotwell.double_counting",
        "warn, error or off",
        |all, text| text.parse().ok().map(|to| all.settings.double_counting = to),
        |all| all.settings.double_counting.to_string(),
    ),
    typed(
        "pivotwell.plan_cache",
        "auto, on or off",
        |all, text| text.parse().ok().map(|to| all.plan_cache = to),
        |all| all.plan_cache.to_string(),
    ),
    typed(
        "pivotwell.gather_inserts",
        "auto, on or off",
        |all, text| text.parse().ok().map(|to| all.gather_inserts = to),
        |all| all.gather_inserts.to_string(),
    ),
    typed(
        "pivotwell.shuffle_route",
        "auto, direct, fetch or grid",
        |all, text| text.parse().ok().map(|to| all.settings.shuffle_route = to),
        |all| all.settings.shuffle_route.to_string(),
    ),
    typed(
        "pivotwell.pivot_chaos",
        "a whole number, or 0 for none",
        |all, text| {
            let seed = text.parse().or_else(|_| text.parse().map(i64::cast_unsigned));
            seed.ok().map(|seed| all.settings.pivot_chaos = seed)
        },
        |all| all.settings.pivot_chaos.to_string(),
    ),
    typed(
        "pivotwell.arrow_numeric",
        "decimal128, decimal256 or exact",
        |all, text| text.parse().ok().map(|to| all.arrow_numeric = to),
        |all| all.arrow_numeric.to_string(),
    ),
    typed(
        CPU_BUDGET,
        "a length of time, such as '10min', or 0 for none",
        |all, text| duration(text).map(|to| all.cpu_budget = (!to.is_zero()).then_some(to)),
        |all| all.cpu_budget.map_or("0".into(), show_duration),
    ),
    typed(
        "statement_timeout",
        "a number of milliseconds, or of us, ms, s, min, h or d",
        |all, text| duration(text).map(|to| all.statement_timeout = (!to.is_zero()).then_some(to)),
        |all| all.statement_timeout.map_or("0".into(), show_duration),
    ),
    typed(
        "TimeZone",
        "a name such as 'Europe/Berlin', or a number of hours east of Greenwich",
        |all, text| Zone::of_setting(text).map(|zone| all.time_zone = Some(zone.name().into())),
        |all| all.time_zone().name().into(),
    ),
    typed("DateStyle", "ISO, with MDY or DMY", set_date_style, |all| {
        if all.day_first { "ISO, DMY" } else { "ISO, MDY" }.into()
    }),
    typed(
        "is_superuser",
        "only the value that it has",
        |all, text| (switch(text)? == all.admin).then_some(()),
        |all| show_switch(all.admin),
    ),
    typed(
        "default_transaction_isolation",
        ISOLATION,
        |all, text| Isolation::named(text).map(|to| all.default_modes.isolation = to),
        |all| all.default_modes.isolation.to_string(),
    ),
    typed(
        "transaction_isolation",
        ISOLATION,
        |all, text| Isolation::named(text).map(|to| all.modes_mut().isolation = to),
        |all| all.modes().isolation.to_string(),
    ),
    typed(
        "default_transaction_read_only",
        SWITCH.0,
        |all, text| switch(text).map(|to| all.default_modes.read_only = to),
        |all| show_switch(all.default_modes.read_only),
    ),
    typed(
        "transaction_read_only",
        SWITCH.0,
        |all, text| switch(text).map(|to| all.modes_mut().read_only = to),
        |all| show_switch(all.modes().read_only),
    ),
    typed(
        "default_transaction_deferrable",
        SWITCH.0,
        |all, text| switch(text).map(|to| all.default_modes.deferrable = to),
        |all| show_switch(all.default_modes.deferrable),
    ),
    typed(
        "transaction_deferrable",
        SWITCH.0,
        |all, text| switch(text).map(|to| all.modes_mut().deferrable = to),
        |all| show_switch(all.modes().deferrable),
    ),
    remembered(JDBC_WRITES, "off", SWITCH),
    remembered("application_name", "", ANY),
    // A schema that does not exist is passed over, as in PostgreSQL.
    remembered(
        search_path::NAME,
        search_path::DEFAULT,
        ("a list of schemas, without system and information_schema", |path| {
            let is_allowed = |it: &String| !matches!(&**it, "system" | "information_schema");
            search_path::schemas(path).is_some_and(|all| all.iter().all(is_allowed))
        }),
    ),
    remembered(ROLE, "none", ANY),
    remembered(HAS_TEMPORARY, "off", SWITCH),
    // Each of these asks for the shortest text that is exact.
    remembered("extra_float_digits", "1", ("1, 2 or 3", |it| matches!(it, "1" | "2" | "3"))),
    remembered("idle_in_transaction_session_timeout", "0", NO_TIMEOUT),
    remembered("idle_session_timeout", "0", NO_TIMEOUT),
    remembered("transaction_timeout", "0", NO_TIMEOUT),
    // A write is confirmed when all its copies are synced, which is the most that any level asks.
    remembered(
        "synchronous_commit",
        "on",
        ("on, off, local, remote_write or remote_apply", |it| {
            switch(it).is_some() || matches!(it, "local" | "remote_write" | "remote_apply")
        }),
    ),
    remembered(
        "client_min_messages",
        "notice",
        ("a level such as notice or warning", |it| {
            it.starts_with("debug")
                || matches!(it, "log" | "info" | "notice" | "warning" | "error" | "fatal" | "panic")
        }),
    ),
    // The rest govern what does not exist: warnings, locks, functions, compiled code, policies and XML.
    remembered("escape_string_warning", "on", SWITCH),
    remembered("lock_timeout", "0", DURATION),
    remembered("check_function_bodies", "on", SWITCH),
    remembered("jit", "off", SWITCH),
    remembered("row_security", "on", SWITCH),
    remembered("synchronize_seqscans", "off", SWITCH),
    remembered(
        "xmloption",
        "content",
        ("content or document", |it| matches!(it, "content" | "document")),
    ),
    fixed("array_nulls", "on", &["true"]),
    fixed("default_with_oids", "off", &["false"]),
    fixed("transform_null_equals", "off", &["false"]),
    fixed("bytea_output", "hex", &[]),
    fixed("client_encoding", "UTF8", &["utf-8", "'utf-8'", "'utf8'", "unicode", "sql_ascii"]),
    fixed("default_table_access_method", "heap", &[]),
    fixed("default_tablespace", "", &[]),
    fixed("integer_datetimes", "on", &[]),
    fixed("IntervalStyle", "postgres", &[]),
    fixed("max_identifier_length", "63", &[]),
    fixed("max_index_keys", "32", &[]),
    fixed("server_encoding", "UTF8", &[]),
    fixed("server_version", SERVER_VERSION, &[]),
    fixed("server_version_num", "160000", &[]),
    fixed("standard_conforming_strings", "on", &["true"]),
];

/// Dates are always printed in ISO's form. A style that names no order keeps the session's.
fn set_date_style(all: &mut Variables, text: &str) -> Option<()> {
    let words = text.split(',').map(str::trim).filter(|it| *it != "iso");
    let orders = words.map(|word| match word {
        "dmy" | "euro" | "european" => Some(true),
        "mdy" | "us" | "noneuro" | "noneuropean" => Some(false),
        _ => None,
    });
    match orders.collect::<Option<Vec<_>>>()?[..] {
        [] => {}
        [day_first] => all.day_first = day_first,
        _ => return None,
    }
    Some(())
}

/// Those whose values clients expect to be told without asking.
const REPORTED: [&str; 11] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    "TimeZone",
];

/// Variables in a form that other builds can read.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "NamedVariables", try_from = "NamedVariables")]
pub struct SavedVariables(pub Variables);

#[derive(Serialize, Deserialize)]
struct NamedVariables {
    admin: bool,
    /// Those that differ from the built-in defaults.
    values: Vec<(String, String)>,
    transaction: Option<Modes>,
}

impl From<SavedVariables> for NamedVariables {
    fn from(SavedVariables(all): SavedVariables) -> Self {
        let Variables { admin, transaction, .. } = all;
        Self {
            admin,
            values: all.changed_since(&Variables { admin, ..Variables::default() }),
            transaction,
        }
    }
}

impl TryFrom<NamedVariables> for SavedVariables {
    type Error = Error;

    fn try_from(named: NamedVariables) -> Result<Self> {
        Ok(Self(Variables::at_startup(named.admin, named.values)?.within(named.transaction)))
    }
}

impl Variables {
    pub fn saved(&self) -> SavedVariables {
        SavedVariables(self.clone())
    }

    pub fn at_startup(admin: bool, settings: Vec<(String, String)>) -> Result<Self> {
        let mut variables = Self { admin, ..Self::default() };
        for (name, value) in settings {
            variables.set(&name, &value)?;
        }
        Ok(variables)
    }

    pub fn set(&mut self, name: &str, text: &str) -> Result<()> {
        let Variable { name, kind } = find(name)?;
        if text.len() > LONGEST_VALUE_BYTES {
            let message = format!("the value for parameter \"{name}\" is too long");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let folded = text.trim().to_lowercase();
        let invalid = |takes| {
            let message = format!("invalid value for parameter \"{name}\": \"{text}\"");
            Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint(format!("It takes {takes}."))
        };
        let was_outside = self.transaction.is_none();
        match kind {
            Kind::Typed { takes, set, .. } => set(self, &folded).ok_or_else(|| invalid(takes))?,
            Kind::Remembered { takes: (takes, test), .. } if !test(&folded) => {
                return Err(invalid(takes));
            }
            Kind::Remembered { .. } => drop(self.remembered.insert((*name).into(), text.into())),
            Kind::Fixed { value, spellings } => {
                if !value.eq_ignore_ascii_case(&folded) && !spellings.contains(&&*folded) {
                    let message =
                        format!("parameter \"{name}\" cannot be changed from \"{value}\"");
                    return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message));
                }
            }
        }
        // Outside a transaction there is none to which a mode could apply.
        match self.transaction.take_if(|_| was_outside) {
            Some(modes) if modes != self.default_modes => Err(no_transaction("SET TRANSACTION")),
            _ => Ok(()),
        }
    }

    /// Those of the open transaction, or else of a statement outside any.
    pub fn modes(&self) -> Modes {
        self.transaction.unwrap_or(self.default_modes)
    }

    fn modes_mut(&mut self) -> &mut Modes {
        self.transaction.get_or_insert(self.default_modes)
    }

    pub fn within(self, transaction: Option<Modes>) -> Self {
        Self { transaction, ..self }
    }

    pub fn actor(&self, identity: &Identity, temporary_schema: &str) -> Actor {
        let path =
            self.remembered.get(search_path::NAME).map_or(search_path::DEFAULT, String::as_str);
        Actor {
            identity: identity.clone(),
            role: self.remembered.get(ROLE).filter(|it| *it != "none").cloned(),
            search_path: search_path::schemas(path).unwrap_or_default(),
            temporary_schema: Some(temporary_schema.into()),
            has_temporary_relations: self.is_on(HAS_TEMPORARY),
        }
    }

    /// These variables after a `SET ROLE`, with that role's `is_superuser`. Whoever acts by them is checked as usual.
    pub fn of_role(&self, role: &Identity) -> Self {
        let mut variables = Self { admin: role.admin, ..self.clone() };
        variables.remembered.insert(ROLE.into(), role.name.clone());
        variables
    }

    /// These variables, but for the two that `RESET ALL` leaves as they are `now`.
    pub fn keeping_state_of(mut self, now: &Self) -> Self {
        let kept =
            [ROLE, HAS_TEMPORARY].into_iter().filter_map(|it| now.remembered.get_key_value(it));
        self.remembered.extend(kept.map(|(name, value)| (name.clone(), value.clone())));
        self.within(now.transaction)
    }

    pub fn is_on(&self, name: &str) -> bool {
        self.remembered.get(name).and_then(|it| switch(&it.trim().to_lowercase())) == Some(true)
    }

    /// The variable's proper name, and its value in a form that [`Self::set`] reads back.
    pub fn show(&self, name: &str) -> Result<(&'static str, String)> {
        find(name).map(|variable| self.entry(variable))
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, String)> {
        VARIABLES.iter().map(|variable| self.entry(variable))
    }

    /// Those with another value than in `before`, without the modes of a transaction.
    pub fn changed_since(&self, before: &Self) -> Vec<(String, String)> {
        let changed = self.all().zip(before.all()).filter(|(now, before)| now != before);
        let lasting = changed.filter(|((name, _), _)| !name.starts_with("transaction_"));
        lasting.map(|((name, value), _)| (name.into(), value)).collect()
    }

    pub fn allows_jdbc_writes(&self) -> bool {
        self.is_on(JDBC_WRITES)
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, String)> {
        REPORTED.iter().filter_map(|name| self.show(name).ok())
    }

    pub fn has_named_zone(&self) -> bool {
        self.time_zone.is_some()
    }

    pub fn time_zone(&self) -> Zone {
        let mut zone = self.time_zone.as_deref().and_then(Zone::named).unwrap_or_default();
        zone.day_first = self.day_first;
        zone
    }

    pub fn wants_notices(&self) -> bool {
        let level = self.show("client_min_messages").map(|it| it.1.to_ascii_lowercase());
        !matches!(level.as_deref(), Ok("warning" | "error" | "fatal" | "panic"))
    }

    pub fn application_name(&self) -> &str {
        self.remembered.get("application_name").map_or("", String::as_str)
    }

    fn entry(&self, Variable { name, kind }: &Variable) -> (&'static str, String) {
        let value = match kind {
            Kind::Typed { show, .. } => show(self),
            Kind::Remembered { default, .. } => {
                self.remembered.get(*name).map_or(*default, String::as_str).into()
            }
            Kind::Fixed { value, .. } => (*value).into(),
        };
        (name, value)
    }
}

pub fn is_variable(name: &str) -> bool {
    find(name).is_ok()
}

fn find(name: &str) -> Result<&'static Variable> {
    VARIABLES.iter().find(|variable| variable.name.eq_ignore_ascii_case(name)).ok_or_else(|| {
        let message = format!("unrecognized configuration parameter \"{name}\"");
        Error::new(SqlState::UNDEFINED_OBJECT, message).with_hint("SHOW ALL lists them.")
    })
}

pub fn switch(text: &str) -> Option<bool> {
    match text {
        "on" | "true" | "t" | "yes" | "y" | "1" => Some(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Some(false),
        _ => None,
    }
}

fn show_switch(on: bool) -> String {
    if on { "on" } else { "off" }.into()
}

const MILLISECONDS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

pub fn duration(text: &str) -> Option<Duration> {
    let number = text.trim_end_matches(char::is_alphabetic);
    let factor = match &text[number.len()..] {
        "" => 1.0,
        "us" => 0.001,
        unit => MILLISECONDS.iter().find(|(name, _)| *name == unit)?.1 as f64,
    };
    let milliseconds = (number.trim().parse::<f64>().ok()? * factor).round();
    let in_range = (0.0..=f64::from(i32::MAX)).contains(&milliseconds);
    in_range.then(|| Duration::from_millis(milliseconds as u64))
}

fn show_duration(duration: Duration) -> String {
    in_largest_unit(duration.as_millis() as u64, &MILLISECONDS)
}

fn show_size(size: Bytes) -> String {
    let (k, ki) = (1000_u64, 1024_u64);
    let units = [
        ("GiB", ki.pow(3)),
        ("GB", k.pow(3)),
        ("MiB", ki.pow(2)),
        ("MB", k.pow(2)),
        ("KiB", ki),
        ("kB", k),
    ];
    in_largest_unit(size.0, &units)
}

/// Exact, in the first of `units` that divides `count`.
fn in_largest_unit(count: u64, units: &[(&str, u64)]) -> String {
    let unit = units.iter().find(|(_, size)| count > 0 && count.is_multiple_of(*size));
    unit.map_or(count.to_string(), |(name, size)| format!("{}{name}", count / size))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_shown_can_be_set() {
        let mut variables = Variables::default();
        for (name, value) in Variables::default().all() {
            variables.set(name, &value).unwrap();
        }
        assert_eq!(variables.settings, Settings::default());
    }

    #[test]
    fn units_are_read_and_shown() {
        let mut variables = Variables::default();
        for (name, given, shown) in [
            ("statement_timeout", "1500", "1500ms"),
            ("statement_timeout", "0.5 min", "30s"),
            ("pivotwell.broadcast_limit", "10MB", "10MB"),
            ("pivotwell.broadcast_limit", "1048576", "1MiB"),
            ("pivotwell.broadcast_limit", "0", "0"),
        ] {
            variables.set(name, given).unwrap();
            assert_eq!(variables.show(name).unwrap().1, shown);
        }
    }
}
