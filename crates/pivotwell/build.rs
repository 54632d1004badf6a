//! Gives the program a digest of its sources, which is part of the version that nodes compare.
//!
//! Messages, plans and hash functions must agree between nodes, and nothing short of all the sources
//! says whether they do. A number would have to be raised by whoever changes one of them.

use std::io::Result;
use std::path::Path;

use xxhash_rust::xxh3::Xxh3;

fn main() -> Result<()> {
    let mut digest = Xxh3::new();
    for source in ["..", "../../Cargo.lock"] {
        println!("cargo::rerun-if-changed={source}");
        add(Path::new(source), &mut digest)?;
    }
    println!("cargo::rustc-env=SOURCES_DIGEST={:08x}", digest.digest() as u32);
    Ok(())
}

fn add(path: &Path, digest: &mut Xxh3) -> Result<()> {
    if path.is_dir() {
        let entries = path.read_dir()?.map(|entry| Ok(entry?.path()));
        let mut entries = entries.collect::<Result<Vec<_>>>()?;
        entries.sort();
        return entries.iter().try_for_each(|entry| add(entry, digest));
    }
    if path.extension().is_some_and(|it| it == "rs" || it == "sql" || it == "lock") {
        digest.update(&std::fs::read(path)?);
    }
    Ok(())
}
