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
        let takers = CONFIGURED.map(|it| Some((it, flag_named(&program, it, key)?)));
        let takers = Vec::from_iter(takers.into_iter().flatten());
        if takers.is_empty() {
            bail!("no command has a flag --{key}");
        }
        for (command, flag) in takers {
            // One command's alias may be another's flag, so a flag's own name comes first.
            if flag == *key || !common.contains_key(&flag) {
                program = set(program, command, key, value)?;
            }
        }
    }
    for (command, section) in &sections {
        if !CONFIGURED.contains(&command.as_str()) {
            bail!("[{command}] is none of {}", CONFIGURED.join(", "));
        }
        for (key, value) in section.as_table().into_iter().flatten() {
            let Some(flag) = flag_named(&program, command, key) else {
                bail!("`pivotwell {command}` has no flag --{key}");
            };
            if flag != *key && section.get(&flag).is_some() {
                bail!("[{command}] has both {flag} and {key}, which are one flag");
            }
            program = set(program, command, key, value)?;
        }
    }
    Ok(program)
}

/// The own name of the flag that `key` names.
fn flag_named(program: &Command, command: &str, key: &str) -> Option<String> {
    let mut flags = program.find_subcommand(command).into_iter().flat_map(Command::get_arguments);
    flags.find(|flag| key != FLAG && is_named(flag, key))?.get_long().map(str::to_owned)
}

fn is_named(flag: &Arg, key: &str) -> bool {
    flag.get_long() == Some(key) || flag.get_all_aliases().is_some_and(|it| it.contains(&key))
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
            if !is_named(&flag, key) {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn memory_of_a_worker(text: &str) -> Result<String> {
        let own = Arg::new("memory").long("memory").visible_alias("worker-memory");
        let cluster = Command::new("cluster").arg(Arg::new("each").long("worker-memory"));
        let program = Command::new("").subcommands([cluster, Command::new("worker").arg(own)]);
        let matches = apply(program, text)?.try_get_matches_from(["", "worker"])?;
        let worker = matches.subcommand_matches("worker").context("no command")?;
        worker.get_one("memory").cloned().context("no value")
    }

    #[test]
    fn ops14_a_key_may_be_an_alias_and_yields_to_the_own_name() {
        for text in [
            "worker-memory = 1",
            "[worker]\nworker-memory = 1",
            "memory = 1\nworker-memory = 2",
            "memory = 2\n[worker]\nworker-memory = 1",
            "worker-memory = 2\n[worker]\nmemory = 1",
        ] {
            assert_eq!(memory_of_a_worker(text).unwrap(), "1", "{text}");
        }
        assert!(memory_of_a_worker("[worker]\nmemory = 1\nworker-memory = 2").is_err());
    }
}
