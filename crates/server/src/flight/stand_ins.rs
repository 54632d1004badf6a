//! Parameters that a client is asked to bind in another type than their own.
//!
//! Arrow's JDBC driver converts each value to the type that it was told, and checks for no loss. So it is
//! told one in which a loss can be avoided or noticed. See `journal/bugs/k81-jdbc-converts-values.md`.

use arrow::datatypes::DataType;
use pivotwell_coordinator::session::{Parameter, Value};
use pivotwell_protocol::{Error, Result, SqlState};
use prost::Enumeration;

/// From here on, a double may be the nearest of several `long`s.
const INEXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// The own type of a parameter, as a prepared statement's handle remembers it.
#[derive(Clone, Copy, Debug, PartialEq, Enumeration)]
#[repr(i32)]
pub enum OwnType {
    AsDescribed = 0,
    /// It comes as the time on the client's clock.
    Instant = 1,
    /// These three come as doubles.
    Smallint = 2,
    Integer = 3,
    Real = 4,
}

impl OwnType {
    pub fn of(own: &DataType, described: &DataType) -> Self {
        use DataType::*;
        match (own, described) {
            (Timestamp(_, Some(_)), Timestamp(_, None)) => Self::Instant,
            (List(own), List(described)) => Self::of(own.data_type(), described.data_type()),
            (Int16, Float64) => Self::Smallint,
            (Int32, Float64) => Self::Integer,
            (Float32, Float64) => Self::Real,
            _ => Self::AsDescribed,
        }
    }

    /// Gives a double the parameter's own type, if that holds it. Otherwise it is a `bigint` or stays a
    /// double, as it would through PostgreSQL's driver.
    pub fn restore(self, bound: &mut Parameter) -> Result<()> {
        let (Some(DataType::Float64), Self::Smallint | Self::Integer | Self::Real) =
            (&bound.data_type, self)
        else {
            return Ok(());
        };
        let number = match &bound.value {
            Value::Text(text) => text.parse::<f64>().map_err(Error::internal)?,
            _ => 0.0,
        };
        let fitting = match self {
            Self::Real if f64::from(number as f32) == number || number.is_nan() => {
                DataType::Float32
            }
            _ if self == Self::Real || number.fract() != 0.0 => return Ok(()),
            Self::Smallint if f64::from(number as i16) == number => DataType::Int16,
            _ if f64::from(number as i32) == number => DataType::Int32,
            _ if number.abs() < INEXACT => DataType::Int64,
            _ => {
                return Err(Error::new(
                    SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                    "integer out of range",
                ));
            }
        };
        if let Value::Text(text) = &mut bound.value
            && fitting.is_integer()
        {
            *text = (number as i64).to_string();
        }
        bound.data_type = Some(fitting);
        Ok(())
    }
}
