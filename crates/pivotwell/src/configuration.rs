//! The configuration file: TOML whose keys are the flags' own names.
//!
//! ```toml
//! log-format = "json"       # for every command that has this flag
//! [worker]
//! memory = "48GiB"          # for this command only
//! ```
//!
//! Its values become the flags' defaults. So a flag or an environment variable overrides it, each
//! value is checked by its flag's parser, and no flag needs any code here.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::{Arg, Command, value_parser};
use pivotwell_formats::storage::own_files;
use toml::{Table, Value};

const FLAG: &str = "config";
const VARIABLE: &str = "PIVOTWELL_CONFIG";
const CONFIGURED: [&str; 4] = ["cluster", "coordinator", "worker", "gateway"];

/// Gives the commands their `--config`, and applies the file that `arguments` name.
pub fn configure(mut program: Command, arguments: &[OsString]) -> Result<Command> {
    let flag = Arg::new(FLAG).long(FLAG).env(VARIABLE).value_name("FILE");
    let flag = flag.value_parser(value_parser!(PathBuf));
    let flag = flag.help("A TOML file of these flags. Flags and environment variables override it");
    for name in CONFIGURED {
        program = program.mut_subcommand(name, |command| command.arg(flag.clone()));
    }
    let matches = program.clone().ignore_errors(true).try_get_matches_from(arguments).ok();
    let chosen = matches.as_ref().and_then(|matches| matches.subcommand());
    let path = chosen.and_then(|(_, matches)| matches.try_get_one::<PathBuf>(FLAG).ok().flatten());
    let Some(path) = path else { return Ok(program) };
    own_files::reserve([path.clone()]);
    let applied =
        std::fs::read_to_string(path).map_err(Into::into).and_then(|it| apply(program, &it));
    applied.with_context(|| format!("cannot use the configuration in {}", path.display()))
}

fn apply(mut program: Command, text: &str) -> Result<Command> {
    let (sections, common): (Table, Table) =
        text.parse::<Table>()?.into_iter().partition(|(_, value)| value.is_table());
    for (key, value) in &common {
        let takers: Vec<_> = CONFIGURED.into_iter().filter(|it| has(&program, it, key)).collect();
        if takers.is_empty() {
            bail!("no command has a flag --{key}");
        }
        program =
            takers.into_iter().try_fold(program, |it, command| set(it, command, key, value))?;
    }
    for (command, section) in &sections {
        if !CONFIGURED.contains(&command.as_str()) {
            bail!("[{command}] is none of {}", CONFIGURED.join(", "));
        }
        for (key, value) in section.as_table().into_iter().flatten() {
            if !has(&program, command, key) {
                bail!("`pivotwell {command}` has no flag --{key}");
            }
            program = set(program, command, key, value)?;
        }
    }
    Ok(program)
}

fn has(program: &Command, command: &str, key: &str) -> bool {
    let mut flags = program.find_subcommand(command).into_iter().flat_map(Command::get_arguments);
    key != FLAG && flags.any(|flag| flag.get_long() == Some(key))
}

fn set(program: Command, command: &str, key: &str, value: &Value) -> Result<Command> {
    // Defaults are borrowed for as long as the process lives.
    let text = |value: &Value| -> &'static str {
        value.as_str().map_or_else(|| value.to_string(), str::to_owned).leak()
    };
    let values = value.as_array().map_or(vec![text(value)], |all| all.iter().map(text).collect());
    let mut fault = None;
    let program = program.mut_subcommand(command, |command| {
        command.mut_args(|flag| {
            if flag.get_long() != Some(key) {
                return flag;
            }
            fault = check(&flag, key, &values).err();
            flag.default_values(&values).required(false)
        })
    });
    fault.map_or(Ok(program), Err)
}

/// A default that its flag cannot parse would be taken for a bug in the program.
fn check(flag: &Arg, key: &str, values: &[&'static str]) -> Result<()> {
    if values.len() != 1 && !matches!(flag.get_action(), clap::ArgAction::Append) {
        bail!("{key} takes one value");
    }
    let alone =
        Command::new("").arg(Arg::new("value").value_parser(flag.get_value_parser().clone()));
    match values.iter().find(|it| alone.clone().try_get_matches_from(["", "--", it]).is_err()) {
        Some(value) => bail!("{value:?} is not a value for {key}: see --help"),
        None => Ok(()),
    }
}
