//! Compiles `hook.rs`, the only code of ours that needs an unstable feature of Rust.
//!
//! The feature is `alloc_error_hook` (rust-lang/rust#51245). Compiling that one file apart keeps the
//! rest on stable Rust, with no flag for whoever builds it. Once the feature is stable the compiler
//! warns of that, and both files can go. A compiler that refuses it fails the build: without the hook
//! a refused allocation would abort, and no budget could be enforced.

use std::env::var;
use std::process::Command;

const REFUSED: &str = "this compiler refuses `alloc_error_hook`, without which Pivotwell cannot \
    enforce its memory budgets. Build with the `rust-version` in Cargo.toml. See docs/memory.md.";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let out = var("OUT_DIR")?;
    let compiled = Command::new(var("RUSTC")?)
        .env("RUSTC_BOOTSTRAP", "alloc_error_hook")
        .args(["hook.rs", "--crate-name=alloc_error_hook", "--crate-type=rlib", "--edition=2024"])
        .args(["-O", "--target", &var("TARGET")?, "--out-dir", &out])
        .status()?;
    if !compiled.success() {
        println!("cargo::error={REFUSED}");
    }
    println!("cargo::rustc-link-search={out}");
    println!("cargo::rerun-if-changed=hook.rs");
    Ok(())
}
