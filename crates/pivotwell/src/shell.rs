//! `pivotwell sql`: the shell. It is an ordinary PostgreSQL client.
//!
//! Answers go to stdout and everything else to stderr. A script stops at its first error, and the
//! exit status is 0 only if every answer arrived whole and was written whole.

mod connection;
mod format;
mod prompt;
mod script;

use std::io::{BufWriter, IsTerminal};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;

pub use connection::Connection;
use format::Format;
pub use format::table;

use crate::cluster::{DEFAULT_PORT, Description};

#[derive(Args)]
pub struct Flags {
    /// The --dir of a cluster on this machine. It takes precedence over --server.
    #[arg(long, env = "PIVOTWELL_CLUSTER", value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// Coordinators to try, in order.
    #[arg(long, env = "PIVOTWELL_SERVER", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_values_t = [format!("127.0.0.1:{DEFAULT_PORT}")])]
    server: Vec<String>,
    /// The user to connect as.
    #[arg(long, env = "PIVOTWELL_USER", default_value = "pivotwell")]
    user: String,
    /// Statements to run. May repeat.
    #[arg(short, long, value_name = "SQL", allow_hyphen_values = true, conflicts_with = "file")]
    command: Vec<String>,
    /// A file of statements to run. With neither -c nor -f, they are read from stdin.
    #[arg(short, long)]
    file: Option<PathBuf>,
    #[arg(long, env = "PIVOTWELL_FORMAT", default_value = "table")]
    format: Format,
}

pub async fn run(flags: Flags) -> Result<()> {
    let servers = match &flags.cluster {
        Some(dir) => vec![Description::read(dir)?.sql],
        None => flags.server,
    };
    let scripts = match flags.file {
        _ if !flags.command.is_empty() => flags.command,
        Some(path) if path.as_os_str() != "-" => {
            let read = std::fs::read_to_string(&path);
            vec![read.with_context(|| format!("could not read {}", path.display()))?]
        }
        None if std::io::stdin().is_terminal() => {
            return prompt::converse(&servers, &flags.user, flags.format).await;
        }
        _ => vec![std::io::read_to_string(std::io::stdin()).context("could not read stdin")?],
    };
    let connection = Connection::open(&servers, &flags.user).await?;
    for script in &scripts {
        run_script(&connection, script, flags.format).await?;
    }
    Ok(())
}

async fn run_script(connection: &Connection, script: &str, format: Format) -> Result<()> {
    let mut out = BufWriter::with_capacity(64 << 10, std::io::stdout().lock());
    for statement in script::split(script).statements {
        connection.print(statement, format, &mut out).await?;
    }
    Ok(())
}
