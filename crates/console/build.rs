//! Bundles `console/` with npm, from its lock file, and writes nothing outside `OUT_DIR`.
//!
//! The engine is of use without its console, so if that fails the build goes on, with a warning and
//! a page that says what to do.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const CONSOLE: &str = "../../console";
const SOURCES: [&str; 5] =
    ["package.json", "package-lock.json", "tsconfig.json", "build.js", "src"];

fn main() -> io::Result<()> {
    for source in SOURCES {
        println!("cargo::rerun-if-changed={CONSOLE}/{source}");
    }
    let out = PathBuf::from(env::var_os("OUT_DIR").ok_or(io::ErrorKind::NotFound)?);
    let (bundle, scratch) = (out.join("bundle"), out.join("scratch"));
    let _ = fs::remove_dir_all(&scratch);
    let bundled = make_bundle(&scratch, &bundle);
    let _ = fs::remove_dir_all(&scratch);
    let Err(cause) = bundled else { return Ok(()) };
    println!("cargo::warning=the web console is left out, because {cause}");
    println!(
        "cargo::warning=to add it, install Node.js 20 or later, run \
         `cargo clean --release --package pivotwell-console`, and build again"
    );
    fs::create_dir_all(&bundle)?;
    fs::write(bundle.join("index.html"), include_str!("src/missing.html"))?;
    ["console.js", "console.css", "icon.svg"]
        .iter()
        .try_for_each(|it| fs::write(bundle.join(it), ""))
}

fn make_bundle(scratch: &Path, bundle: &Path) -> io::Result<()> {
    fs::create_dir_all(scratch)?;
    SOURCES.iter().try_for_each(|it| copy(&Path::new(CONSOLE).join(it), &scratch.join(it)))?;
    let mut install = Command::new("npm");
    install.args(["ci", "--omit=dev", "--ignore-scripts", "--prefer-offline", "--no-audit"]);
    // With no network, npm would go on trying for minutes.
    run(install.args(["--fetch-retries=1", "--fetch-timeout=60000"]).current_dir(scratch))?;
    run(Command::new("node").arg("build.js").arg(bundle).current_dir(scratch))
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_file() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(&name))
    })
}

fn run(command: &mut Command) -> io::Result<()> {
    let name = command.get_program().display().to_string();
    let output = command.output();
    let output =
        output.map_err(|cause| io::Error::other(format!("{name} did not start: {cause}")))?;
    if output.status.success() {
        return Ok(());
    }
    let said = String::from_utf8_lossy(&output.stderr);
    let said: Vec<_> = said.lines().filter(|line| !line.trim().is_empty()).take(4).collect();
    Err(io::Error::other(format!("{name} failed: {}", said.join(" "))))
}
