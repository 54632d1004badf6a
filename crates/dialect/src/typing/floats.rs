//! Floats that are equal in SQL, and not to Arrow, which orders them by their bits.
//!
//! No NaN has its sign bit set: scans clear it, and our arithmetic makes no such. Zero keeps its
//! sign, and loses it in the keys that DataFusion would tell apart by it.

use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

pub fn unsign_zero(key: &mut Expr, schema: &DFSchema) -> Result<()> {
    let data_type = key.get_type(schema)?;
    if data_type.is_floating() {
        *key = std::mem::take(key) + lit(ScalarValue::new_zero(&data_type)?);
    }
    Ok(())
}
