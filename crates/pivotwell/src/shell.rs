//! `pivotwell sql`: the shell. It speaks Flight SQL, and goes on at another coordinator if its own
//! fails.
//!
//! Answers go to stdout and everything else to stderr. A script stops at its first error, and the
//! exit status is 0 only if every answer arrived whole and was written whole.

mod assistant;
mod client;
mod complaint;
mod ctrl_c;
mod format;
mod link;
mod progress;
mod prompt;
mod reminder;
mod script;
mod table;

use std::io::{BufWriter, IsTerminal, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use console::Term;
use pivotwell_coordinator::logins::SSO_USER;
use pivotwell_protocol::{Error, SqlState};

use client::Client;
pub use complaint::Complaint;
use format::{Format, Output, Printer};
use link::Login;
use progress::Reporter;
pub use table::{harmless, table};

use crate::cluster::{DEFAULT_PORT, Description};
use crate::listeners::read_password;
use crate::text;

#[derive(Args)]
pub struct Flags {
    /// The --dir of a cluster on this machine. It takes precedence over --server.
    #[arg(long, env = "PIVOTWELL_CLUSTER", value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// Coordinators, by their --sql or --flight addresses. If one fails, the next goes on.
    #[arg(long, env = "PIVOTWELL_SERVER", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_values_t = [format!("127.0.0.1:{DEFAULT_PORT}")])]
    server: Vec<String>,
    /// The user to connect as.
    #[arg(short = 'U', long, env = "PIVOTWELL_USER", default_value = "pivotwell")]
    user: String,
    /// A file with their password. Without it, PIVOTWELL_PASSWORD is read, or the terminal asked.
    #[arg(long, env = "PIVOTWELL_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Sign on in a browser, in place of a user and a password.
    #[arg(long, env = "PIVOTWELL_SSO")]
    sso: bool,
    #[command(flatten)]
    provider: crate::sso::ClientFlags,
    /// The authority of the coordinators' certificate, if the system does not know it. Beyond
    /// loopback the shell always speaks TLS, and with this flag on loopback too.
    #[arg(long, env = "PIVOTWELL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Statements to run. May repeat.
    #[arg(short, long, value_name = "SQL", allow_hyphen_values = true, conflicts_with = "file")]
    command: Vec<String>,
    /// A file of statements to run. With neither -c nor -f, they are read from stdin.
    #[arg(short, long)]
    file: Option<PathBuf>,
    #[arg(long, env = "PIVOTWELL_FORMAT", default_value = "table")]
    format: Format,
    /// When to tell of progress, pivots and changes of coordinator, on stderr.
    #[arg(long, env = "PIVOTWELL_PROGRESS", value_name = "WHEN", default_value = "terminal")]
    progress: When,
}

#[derive(Clone, Copy, ValueEnum)]
enum When {
    Terminal,
    Always,
    Never,
}

struct Shell {
    client: Client,
    format: Format,
    reports: bool,
}

pub async fn run(flags: Flags) -> Result<()> {
    let scripts = match &flags.file {
        _ if !flags.command.is_empty() => Some(flags.command.clone()),
        Some(path) if path.as_os_str() != "-" => Some(vec![text::read_file(path)?]),
        None if std::io::stdin().is_terminal() => None,
        _ => Some(vec![text::read(std::io::stdin()).context("could not read stdin")?]),
    };
    let reports = match flags.progress {
        When::Terminal => std::io::stderr().is_terminal(),
        When::Always => true,
        When::Never => false,
    };
    let mut shell = Shell { format: flags.format, reports, client: connect(flags).await? };
    let Some(scripts) = scripts else { return prompt::converse(shell).await };
    for script in &scripts {
        shell.run_script(script).await?;
    }
    Ok(())
}

async fn connect(flags: Flags) -> Result<Client> {
    let servers = match &flags.cluster {
        Some(dir) => Description::read(dir)?.flight_addresses(),
        None => flags.server,
    };
    let password = flags.password_file.as_deref().map(read_password).transpose()?;
    let password = password.or_else(|| std::env::var("PIVOTWELL_PASSWORD").ok());
    let mut login = Login { user: flags.user, password, authority: flags.tls_ca };
    if flags.sso {
        (login.user, login.password) = (SSO_USER.into(), Some(flags.provider.sign_on().await?));
    }
    let terminal = Term::stderr();
    loop {
        let error = match Client::connect(servers.clone(), login.clone()).await {
            Ok(client) => return Ok(client),
            Err(error) => error,
        };
        let refusal = error.downcast_ref::<Error>().map(|error| error.state);
        if refusal != Some(SqlState::INVALID_AUTHORIZATION) || login.password.is_some() {
            return Err(Complaint::about(error, "", 0));
        } else if !terminal.is_term() {
            let hint = "Give --user, and --password-file or PIVOTWELL_PASSWORD.";
            return Err(Complaint::about(error.downcast::<Error>()?.with_hint(hint).into(), "", 0));
        }
        terminal.write_str(&format!("Password for {}: ", login.user))?;
        login.password = Some(terminal.read_secure_line()?);
    }
}

impl Shell {
    async fn run_script(&mut self, script: &str) -> Result<()> {
        ctrl_c::listen();
        for statement in script::split(script).statements {
            let start = statement.as_ptr().addr() - script.as_ptr().addr();
            self.print(statement).await.map_err(|error| Complaint::about(error, script, start))?;
        }
        ctrl_c::check().map_err(|error| Complaint::about(error.into(), "", 0))
    }

    /// Runs one statement, and writes its rows as they arrive.
    async fn print(&mut self, statement: &str) -> Result<()> {
        let reporter = Reporter::start(self.reports, self.client.links());
        let out = BufWriter::with_capacity(64 << 10, std::io::stdout().lock());
        let escapes = self.format != Format::Table && std::io::stdout().is_terminal();
        let out = Output { out, escapes };
        let width = Term::stdout().size_checked().map(|(_, columns)| columns);
        let mut printer = Printer::new(self.format, width, out);
        let mut write = |batch: &_| reporter.beside_rows(batch, || printer.write(batch));
        let outcome = self.client.run(statement, &mut write, &|it| reporter.say(it)).await;
        reporter.finish().await;
        match outcome {
            Ok(notice) => {
                if let Some(notice) = notice {
                    let _ = writeln!(std::io::stderr(), "NOTICE: {}", notice.message);
                }
                printer.finish()
            }
            Err(error) => printer.abandon().and(Err(error)),
        }
    }
}
