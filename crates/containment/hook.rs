//! See `build.rs`.

#![feature(alloc_error_hook)]

/// `hook` is called when an allocation has failed. It may unwind. If it returns, Rust aborts.
pub fn set(hook: fn(std::alloc::Layout)) {
    std::alloc::set_alloc_error_hook(hook);
}
