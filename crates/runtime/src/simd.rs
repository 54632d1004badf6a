//! The few loops that the compiler does not vectorise by itself, written for AVX2.
//!
//! A build for another processor gets the portable versions. The unpacking functions return how many
//! groups they did, which may be none, and the caller's scalar loop does the rest.

#[cfg(all(target_feature = "avx2", target_feature = "bmi2"))]
mod avx2;
#[cfg_attr(all(target_feature = "avx2", target_feature = "bmi2"), allow(dead_code))]
mod portable;
#[cfg(test)]
mod tests;

#[cfg(all(target_feature = "avx2", target_feature = "bmi2"))]
pub use avx2::*;
#[cfg(not(all(target_feature = "avx2", target_feature = "bmi2")))]
pub use portable::*;

const UUID_DIGITS: &[u8; 16] = b"0123456789abcdef";

/// The state of a running sum of packed differences. All arithmetic wraps around.
pub struct RunningSum {
    pub last_value: i64,
    /// It is added to each packed number.
    pub least_difference: i64,
}
