//! Gives a clear message on a processor that is too old for this build, in place of `SIGILL`.
//!
//! This file is compiled for the newer processor too, so it does as little as it can.

use std::arch::x86_64::__cpuid;
use std::io::Write;

const MESSAGE: &[u8] = b"\
ERROR: this build needs a processor with AVX2 and BMI2 (x86-64-v3), and this one lacks them
HINT: In a virtual machine, pass the host's processor type through. Or build for this processor: \
RUSTFLAGS=\"-C target-cpu=x86-64\" cargo build --release
";

/// Asks `cpuid`, as `is_x86_feature_detected!` is always true of what the build assumes.
pub fn is_new_enough() -> bool {
    /// FMA, MOVBE, POPCNT, OSXSAVE, AVX and F16C.
    const IN_LEAF_1: u32 = 1 << 12 | 1 << 22 | 1 << 23 | 1 << 27 | 1 << 28 | 1 << 29;
    /// BMI1, AVX2 and BMI2.
    const IN_LEAF_7: u32 = 1 << 3 | 1 << 5 | 1 << 8;
    // Without `black_box`, these comparisons are compiled to `andn`, which is itself of BMI1.
    __cpuid(0).eax >= 7
        && __cpuid(1).ecx & IN_LEAF_1 == std::hint::black_box(IN_LEAF_1)
        && __cpuid(7).ebx & IN_LEAF_7 == std::hint::black_box(IN_LEAF_7)
}

pub fn complain() {
    let _ = std::io::stderr().write_all(MESSAGE);
}
