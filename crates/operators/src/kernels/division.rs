//! Divides integers by a constant, with a multiplication in the place of each division.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Int32Type, Int64Type};

/// The quotients, or the `REMAINDERS`, of integers of 32 or 64 bits. `divisor` is above 1, and fits their type.
pub(super) fn by_constant<const REMAINDERS: bool>(integers: &ArrayRef, divisor: u64) -> ArrayRef {
    let reciprocal = u128::from(u64::MAX / divisor);
    let divide = |value: i64| {
        // A magnitude is at most 2^63, so the estimate is right or one too low.
        let estimate = ((u128::from(value.unsigned_abs()) * reciprocal) >> 64) as u64;
        let rest = value.unsigned_abs() - estimate * divisor;
        let is_low = u64::from(rest >= divisor);
        let magnitude =
            if REMAINDERS { rest - (divisor & is_low.wrapping_neg()) } else { estimate + is_low };
        (magnitude as i64 ^ value >> 63) - (value >> 63)
    };
    match integers.as_primitive_opt::<Int32Type>() {
        Some(short) => Arc::new(short.unary::<_, Int32Type>(|it| divide(it.into()) as i32)),
        None => Arc::new(integers.as_primitive::<Int64Type>().unary::<_, Int64Type>(divide)),
    }
}
