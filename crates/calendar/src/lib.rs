//! Dates, times, intervals and time zones with PostgreSQL's meaning, one value at a time.
//!
//! A date counts days from 1970, and a time or a timestamp counts microseconds. A *clock* is a
//! timestamp without a zone. An *instant* is one with a zone, and is always held in UTC.

mod civil;
mod field;
mod infinity;
mod interval;
pub mod print;
mod read;
mod read_interval;
mod template;
mod zone;

pub use civil::{
    Civil, DAY, HOUR, MINUTE, SECOND, checked_date, checked_timestamp, make_date, make_time,
    round_timestamp,
};
pub use field::Field;
pub use infinity::{INFINITY, date_from, days_of, finite, is_infinite, micros_of, timestamp_from};
pub use interval::Interval;
use pivotwell_protocol::{Error, SqlState};
pub use read::{Written, read_time, read_timestamp};
pub use read_interval::{Qualifier, read_interval};
pub use template::Template;
pub use zone::Zone;

#[cold]
fn out_of_range(what: &str) -> Error {
    Error::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

fn malformed(type_name: &str, text: &str) -> Error {
    let message = format!("invalid input syntax for type {type_name}: \"{text}\"");
    Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
}
