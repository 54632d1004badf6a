//! The shell at a terminal. An error ends a statement, and never the conversation.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use clap::ValueEnum;
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;

use super::{Connection, Format, run_script, script};

const HELP: &str = r"End a statement with a semicolon. Ctrl-C cancels it.

  \d                       list the tables
  \d TABLE                 list a table's columns
  \format table|csv|json   choose how answers are written
  \q                       quit";

pub async fn converse(servers: &[String], user: &str, mut format: Format) -> Result<()> {
    let mut connection = Connection::open(servers, user).await?;
    let mut editor = DefaultEditor::new()?;
    // The shell works as well without a history.
    let history = history_file().unwrap_or_default();
    let _ = editor.load_history(&history);
    eprintln!("Pivotwell {}. Type \\? for help.", env!("CARGO_PKG_VERSION"));
    while let Some(entry) = read_entry(&mut editor)? {
        let _ = editor.add_history_entry(&entry).and_then(|_| editor.append_history(&history));
        let sql = match interpret(&entry) {
            Request::Quit => break,
            Request::Run(sql) => sql,
            Request::Use(chosen) => {
                format = chosen;
                continue;
            }
            Request::Help => {
                eprintln!("{HELP}");
                continue;
            }
        };
        let started = Instant::now();
        let outcome = async {
            if connection.client.is_closed() {
                connection = Connection::open(servers, user).await?;
                eprintln!("Connected again. Settings are back at their defaults.");
            }
            run_script(&connection, &sql, format).await
        };
        match outcome.await {
            Ok(()) => eprintln!("Time: {:.1?}\n", started.elapsed()),
            Err(error) => crate::report(&error),
        }
    }
    Ok(())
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
        None => name.to_lowercase().replace('\'', "''"),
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
fn read_entry(editor: &mut DefaultEditor) -> Result<Option<String>> {
    let mut entry = String::new();
    loop {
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
