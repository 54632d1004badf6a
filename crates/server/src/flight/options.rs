//! Session options, which are the variables of `SET`. `arrow-flight` lacks their messages.

use std::collections::BTreeMap;

use pivotwell_dialect::{CATALOG, SCHEMA};
use pivotwell_protocol::{Result, SqlState};
use prost::{Message, Oneof};

use pivotwell_coordinator::session::{Session, needs_session_token};

/// Drivers set and read these two, which cannot change.
const PLACES: [(&str, &str); 2] = [("catalog", CATALOG), ("schema", SCHEMA)];
const INVALID_NAME: i32 = 1;
const INVALID_VALUE: i32 = 2;
const CLOSED: i32 = 1;

/// Both `SetSessionOptionsRequest` and `GetSessionOptionsResult`.
#[derive(Message)]
pub struct Options {
    #[prost(btree_map = "string, message", tag = "1")]
    options: BTreeMap<String, OptionValue>,
}

#[derive(PartialEq, Message)]
struct OptionValue {
    /// `None` resets the option.
    #[prost(oneof = "Kind", tags = "1, 2, 3, 4, 5")]
    kind: Option<Kind>,
}

#[derive(PartialEq, Oneof)]
enum Kind {
    #[prost(string, tag = "1")]
    Text(String),
    #[prost(bool, tag = "2")]
    Switch(bool),
    #[prost(sfixed64, tag = "3")]
    Integer(i64),
    #[prost(double, tag = "4")]
    Number(f64),
    #[prost(message, tag = "5")]
    List(Texts),
}

#[derive(PartialEq, Message)]
struct Texts {
    #[prost(string, repeated, tag = "1")]
    values: Vec<String>,
}

/// `SetSessionOptionsResult`.
#[derive(Message)]
pub struct Refusals {
    #[prost(btree_map = "string, message", tag = "1")]
    by_name: BTreeMap<String, Verdict>,
}

/// Both an option's error and `CloseSessionResult`.
#[derive(PartialEq, Message)]
pub struct Verdict {
    #[prost(int32, tag = "1")]
    code: i32,
}

pub fn set(session: &mut Session, given: Options, has_pass: bool) -> Result<Refusals> {
    let is_variable = |name: &&String| PLACES.iter().all(|(place, _)| place != name);
    if let Some(name) = given.options.keys().find(is_variable).filter(|_| !has_pass) {
        return Err(needs_session_token(&format!("setting the option \"{name}\"")));
    }
    let refusals = given.options.into_iter().filter_map(|(name, value)| {
        let text = value.kind.map(|kind| match kind {
            Kind::Text(text) => text,
            Kind::Switch(on) => on.to_string(),
            Kind::Integer(number) => number.to_string(),
            Kind::Number(number) => number.to_string(),
            Kind::List(list) => list.values.join(", "),
        });
        let code = match PLACES.iter().find(|(place, _)| *place == name) {
            Some((_, only)) => text.filter(|text| text != only).map(|_| INVALID_VALUE)?,
            None => match session.set_for_good(&name, text).err()?.state {
                SqlState::UNDEFINED_OBJECT => INVALID_NAME,
                _ => INVALID_VALUE,
            },
        };
        Some((name, Verdict { code }))
    });
    Ok(Refusals { by_name: refusals.collect() })
}

pub fn get(session: &mut Session) -> Options {
    let all = session.all_variables().chain(PLACES.map(|(name, value)| (name, value.into())));
    let option = |text| OptionValue { kind: Some(Kind::Text(text)) };
    Options { options: all.map(|(name, text)| (name.into(), option(text))).collect() }
}

pub fn closed() -> Verdict {
    Verdict { code: CLOSED }
}
