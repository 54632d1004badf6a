//! Empty databases for tests.

use std::process::{Command, Stdio};

/// Runs `test` with the location of an empty SQLite file, and then of an empty PostgreSQL database.
pub fn on_each_backend(test: impl Fn(&str)) {
    let folder = tempfile::tempdir().unwrap();
    test(folder.path().join("new/catalog.db").to_str().unwrap());

    // The script prints its server's URL, and removes the server when its input ends.
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/scratch-postgres");
    let mut server =
        Command::new(script).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut url = String::new();
    let mut output = std::io::BufReader::new(server.stdout.take().unwrap());
    std::io::BufRead::read_line(&mut output, &mut url).unwrap();
    assert!(!url.is_empty(), "PostgreSQL did not start; scripts/test installs it");
    test(url.trim());
    server.wait().unwrap();
}
