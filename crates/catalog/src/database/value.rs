//! Parameters and columns: the four types that both backends have, and Rust's types as those.

use std::time::Duration;

use chrono::{DateTime, Utc};
use pivotwell_protocol::{Bytes, Error, QueryId, Result, Rows, SqlState};
use serde::{Deserialize, Serialize};

/// An array of [`Value`]s, from anything that is [`ToValue`].
#[macro_export]
macro_rules! values {
    ($($value:expr),* $(,)?) => { [$($crate::ToValue::to_value(&$value)),*] };
}

/// A NULL has a type too, since PostgreSQL must know each parameter's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Integer(Option<i64>),
    Real(Option<f64>),
    Text(Option<String>),
    Blob(Option<bytes::Bytes>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row(pub(super) Vec<Value>);

impl Value {
    pub(crate) fn is_null(&self) -> bool {
        matches!(self, Self::Integer(None) | Self::Real(None) | Self::Text(None) | Self::Blob(None))
    }
}

impl Row {
    pub(crate) fn values(&self) -> &[Value] {
        &self.0
    }

    pub(crate) fn into_values(self) -> Vec<Value> {
        self.0
    }

    /// Columns count from 0.
    pub fn get<T: FromValue>(&self, column: usize) -> Result<T> {
        self.0.get(column).and_then(T::from_value).ok_or_else(|| {
            let wanted = std::any::type_name::<T>();
            let message = format!("column {column} of a row in the catalog is not a {wanted}");
            Error::new(SqlState::DATA_CORRUPTED, message)
        })
    }
}

pub trait ToValue {
    const NULL: Value;
    fn to_value(&self) -> Value;
}

pub trait FromValue: Sized {
    fn from_value(value: &Value) -> Option<Self>;
}

macro_rules! stored_as {
    ($case:ident: $($type:ty, $to:expr $(, $from:expr)?;)*) => {$(
        impl ToValue for $type {
            const NULL: Value = Value::$case(None);
            fn to_value(&self) -> Value {
                let to: fn(&$type) -> _ = $to;
                Value::$case(Some(to(self)))
            }
        }
        $(impl FromValue for $type {
            fn from_value(value: &Value) -> Option<Self> {
                let Value::$case(Some(stored)) = value else { return None };
                Some(stored.clone()).and_then($from)
            }
        })?
    )*};
}

stored_as! { Integer:
    i64, |it| *it, Some;
    i32, |it| i64::from(*it), |it| it.try_into().ok();
    u32, |it| i64::from(*it), |it| it.try_into().ok();
    u64, |it| signed(*it), |it| it.try_into().ok();
    usize, |it| signed(*it as u64), |it| it.try_into().ok();
    bool, |it| i64::from(*it), |it| Some(it != 0);
    Rows, |it| signed(it.0), |it| it.try_into().ok().map(Rows);
    Bytes, |it| signed(it.0), |it| it.try_into().ok().map(Bytes);
    QueryId, |it| signed(it.0), |it| it.try_into().ok().map(QueryId);
    Duration, |it| it.as_micros().try_into().unwrap_or(i64::MAX),
        |it| it.try_into().ok().map(Duration::from_micros);
    DateTime<Utc>, DateTime::timestamp_micros, DateTime::from_timestamp_micros;
}
stored_as! { Real: f64, |it| *it, Some; }
stored_as! { Text:
    str, without_nul;
    String, |it| without_nul(it), Some;
}
stored_as! { Blob:
    [u8], bytes::Bytes::copy_from_slice;
    Vec<u8>, |it| bytes::Bytes::copy_from_slice(it), |it| Some(it.into());
    bytes::Bytes, Clone::clone, Some;
}

/// Counts saturate. A hash, which needs all 64 bits, must be cast to `i64` by its owner.
fn signed(count: u64) -> i64 {
    i64::try_from(count).unwrap_or(i64::MAX)
}

/// PostgreSQL's text cannot hold it.
fn without_nul(text: &str) -> String {
    text.replace('\0', "\u{fffd}")
}

impl<T: ToValue + ?Sized> ToValue for &T {
    const NULL: Value = T::NULL;
    fn to_value(&self) -> Value {
        T::to_value(self)
    }
}

impl<T: ToValue> ToValue for Option<T> {
    const NULL: Value = T::NULL;
    fn to_value(&self) -> Value {
        self.as_ref().map_or(T::NULL, T::to_value)
    }
}

impl<T: FromValue> FromValue for Option<T> {
    fn from_value(value: &Value) -> Option<Self> {
        if value.is_null() { Some(None) } else { T::from_value(value).map(Some) }
    }
}
