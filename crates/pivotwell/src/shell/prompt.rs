//! The shell at a terminal. An error ends a statement, and never the conversation.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::ValueEnum;
use console::style;
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::{CompletionType, Config};

use super::assistant::Assistant;
use super::{Format, Shell, ctrl_c, script};

const HELP: &str = r"End a statement with a semicolon. Tab completes, Ctrl-R searches, Ctrl-C cancels.

  \d                       list the tables
  \d TABLE                 list a table's columns
  \du                      list the users
  \format table|csv|json   choose how answers are written
  \q                       quit";
const HISTORY_ENTRIES: usize = 5000;

type Editor = rustyline::Editor<Assistant, FileHistory>;

pub async fn converse(mut shell: Shell) -> Result<()> {
    let config = Config::builder().completion_type(CompletionType::List);
    let mut editor = Editor::with_config(config.max_history_size(HISTORY_ENTRIES)?.build())?;
    editor.set_helper(Some(Assistant::default()));
    // The shell works as well without a history, and without names to complete.
    let history = history_file().unwrap_or_default();
    let _ = editor.load_history(&history);
    eprintln!("Pivotwell {}. Type \\? for help.", env!("CARGO_PKG_VERSION"));
    let mut names_changed = true;
    loop {
        if let Some(assistant) = editor.helper_mut().filter(|_| names_changed) {
            // In the user's session, the questions would be a part of their transaction.
            let _ = assistant.learn(&mut shell.client.another()).await;
            names_changed = false;
        }
        let Some(entry) = read_entry(&mut editor)? else { return Ok(()) };
        ctrl_c::forget();
        if !entry.to_lowercase().contains("password") {
            let _ = editor.add_history_entry(&entry).and_then(|_| editor.append_history(&history));
        }
        match interpret(&entry) {
            Request::Quit => return Ok(()),
            Request::Use(format) => shell.format = format,
            Request::Help => eprintln!("{HELP}"),
            Request::Run(sql) => {
                let started = Instant::now();
                match shell.run_script(&sql).await {
                    Ok(()) => {
                        let took = format!("Time: {:.1?}", started.elapsed());
                        eprintln!("{}", style(took).dim().for_stderr());
                        let statements = script::split(&sql).statements;
                        names_changed = !statements.into_iter().all(script::is_repeatable);
                    }
                    Err(error) => crate::report(&error),
                }
                ctrl_c::forget();
                eprintln!();
            }
        }
    }
}

enum Request {
    Run(String),
    Use(Format),
    Help,
    Quit,
}

fn interpret(entry: &str) -> Request {
    let words: Vec<_> = entry.trim_end_matches(';').split_whitespace().collect();
    match words[..] {
        ["\\q" | "quit" | "exit"] => Request::Quit,
        ["\\d" | "\\dt"] => Request::Run("SELECT * FROM system.tables ORDER BY name".into()),
        ["\\du"] => Request::Run("SELECT * FROM system.users ORDER BY name".into()),
        ["\\d", table] => Request::Run(columns_of(table)),
        ["\\format", name] => Format::from_str(name, true).map_or(Request::Help, Request::Use),
        _ if is_command(entry) => Request::Help,
        _ => Request::Run(entry.to_owned()),
    }
}

fn columns_of(table: &str) -> String {
    let (schema, table) = table.split_once('.').unwrap_or(("public", table));
    let [schema, table] = [schema, table].map(|name| match name.strip_prefix('"') {
        Some(quoted) => quoted.trim_end_matches('"').replace('\'', "''"),
        None => name.to_ascii_lowercase().replace('\'', "''"),
    });
    format!(
        "SELECT column_name, data_type FROM information_schema.columns
         WHERE table_schema = '{schema}' AND table_name = '{table}' ORDER BY ordinal_position"
    )
}

fn is_command(entry: &str) -> bool {
    entry.starts_with('\\') || ["quit", "exit", "help"].contains(&entry)
}

/// Reads lines until they make a command or whole statements. `None` is the end of the input.
fn read_entry(editor: &mut Editor) -> Result<Option<String>> {
    let mut entry = String::new();
    loop {
        editor.helper_mut().into_iter().for_each(|assistant| assistant.earlier.clone_from(&entry));
        match editor.readline(if entry.is_empty() { "pivotwell> " } else { "        -> " }) {
            Ok(line) => entry = entry + &line + "\n",
            Err(ReadlineError::Interrupted) => entry.clear(),
            Err(ReadlineError::Eof) => return Ok(None),
            Err(error) => return Err(error.into()),
        }
        let script = script::split(&entry);
        if script.statements.is_empty() {
            entry.clear();
        } else if !script.is_open || is_command(entry.trim()) {
            return Ok(Some(entry.trim().to_owned()));
        }
    }
}

fn history_file() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".pivotwell_history"))
}
