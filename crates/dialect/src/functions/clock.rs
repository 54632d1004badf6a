//! The times that, unlike `now()`, move within a transaction.

use std::sync::Arc;

use chrono::Utc;
use datafusion::arrow::array::TimestampMicrosecondArray;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::time::timestamptz;
use crate::session::UTC;

/// It is pinned when its statement is planned, and is in no finished plan.
pub const STATEMENT_TIMESTAMP: &str = "statement_timestamp";

#[derive(Debug, PartialEq, Eq, Hash)]
struct Clock {
    name: &'static str,
    signature: Signature,
}

pub fn all() -> [Arc<ScalarUDF>; 2] {
    [(STATEMENT_TIMESTAMP, Volatility::Stable), ("clock_timestamp", Volatility::Volatile)].map(
        |(name, volatility)| {
            Arc::new(Clock { name, signature: Signature::nullary(volatility) }.into())
        },
    )
}

pub fn instant(microseconds: i64) -> ScalarValue {
    ScalarValue::TimestampMicrosecond(Some(microseconds), Some(UTC.into()))
}

impl ScalarUDFImpl for Clock {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(timestamptz())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let times = (0..call.number_rows).map(|_| Utc::now().timestamp_micros());
        let times = TimestampMicrosecondArray::from_iter_values(times).with_timezone(UTC);
        Ok(ColumnarValue::Array(Arc::new(times)))
    }
}
