//! The one program: a node, a local cluster, the shell and the demo.

mod allocator;
mod backup;
mod certificates;
mod cluster;
mod configuration;
mod demo;
mod gateway;
mod generate;
mod listeners;
mod log;
mod machine;
mod node;
mod operations;
#[cfg(target_feature = "avx2")]
mod processor;
mod shell;
mod signals;
mod sso;
mod text;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// A distributed SQL engine whose running joins fix their own plans.
#[derive(Parser)]
#[command(name = "pivotwell", version)]
struct Program {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a join pivot and survive a killed worker, on a temporary cluster.
    Demo(demo::Flags),
    /// Start a whole cluster on this machine, one process a node, and stay in the foreground.
    Cluster(cluster::Flags),
    /// Run a coordinator.
    Coordinator(Box<node::CoordinatorFlags>),
    /// Run a worker.
    Worker(node::WorkerFlags),
    /// Run a gateway, through which PostgreSQL connections outlive their coordinator.
    Gateway(gateway::Flags),
    /// Make the certificates that a cluster of many machines needs.
    Certificates(certificates::Flags),
    /// Run SQL on a cluster. Exits with 0 only if every answer arrived whole.
    Sql(shell::Flags),
    /// Sign on in a browser, and print a token, which is the password of the user `sso`.
    Token(sso::ClientFlags),
    /// Write the freight data set, whose skew and correlations mislead planners.
    Generate(generate::Flags),
    /// Coordinators that share a SQLite file start this by themselves.
    #[command(name = pivotwell_server::SQLITE_WRITER_COMMAND, hide = true)]
    SqliteWriter { catalog: std::path::PathBuf },
    /// A coordinator starts this by itself, to parse and plan in.
    #[command(name = pivotwell_server::SANDBOX_COMMAND, hide = true)]
    Sandbox { memory: pivotwell_protocol::Bytes },
    /// Copy the catalog into one file. Coordinators may go on running.
    Backup(backup::BackupFlags),
    /// Fill a new catalog from a backup, while no coordinator uses it.
    Restore(backup::RestoreFlags),
}

fn main() -> ExitCode {
    #[cfg(target_feature = "avx2")]
    if !processor::is_new_enough() {
        processor::complain();
        return ExitCode::FAILURE;
    }
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            report(&error);
            ExitCode::FAILURE
        }
    }
}

/// Not inlined, so that none of its instructions comes before the check of the processor.
#[inline(never)]
fn run() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args_os().collect();
    let program = configuration::configure(Program::command(), &arguments)?;
    match Program::from_arg_matches(&program.get_matches_from(arguments))?.command {
        Command::Demo(flags) => block_on(Some(1), demo::run(flags)),
        Command::Cluster(flags) => block_on(Some(1), cluster::run(flags)),
        Command::Coordinator(flags) => block_on(None, node::run_coordinator(*flags)),
        Command::Worker(flags) => block_on(Some(1), node::run_worker(flags)),
        Command::Gateway(flags) => block_on(None, gateway::run(flags)),
        Command::Certificates(flags) => certificates::run(flags),
        Command::SqliteWriter { catalog } => {
            pivotwell_server::serve_as_sqlite_writer(&catalog).map_err(Into::into)
        }
        Command::Sandbox { memory } => Ok(pivotwell_server::serve_as_sandbox(memory)?),
        Command::Generate(flags) => generate::run(flags),
        Command::Backup(flags) => backup::back_up(flags),
        Command::Restore(flags) => backup::restore(flags),
        Command::Sql(flags) => block_on(Some(1), shell::run(flags)),
        Command::Token(flags) => block_on(Some(1), sso::print_token(flags)),
    }
}

/// `threads` is one a core if not given.
fn block_on(
    threads: Option<usize>,
    command: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    /// Plans are trees, and DataFusion walks them by recursion. Only what is used is resident.
    const STACK_BYTES: usize = 64 << 20;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = threads {
        builder.worker_threads(threads);
    }
    let runtime = builder.thread_stack_size(STACK_BYTES).enable_all().build()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
    outcome
}

/// Says on stderr what happened and what to do about it.
fn report(error: &anyhow::Error) {
    if let Some(complaint) = error.downcast_ref::<shell::Complaint>() {
        return eprintln!("{complaint}");
    }
    let from_server = error.downcast_ref().and_then(tokio_postgres::Error::as_db_error);
    let (detail, hint) = if let Some(error) = from_server {
        eprintln!("ERROR {}: {}", error.code().code(), shell::harmless(error.message()));
        (error.detail(), error.hint())
    } else {
        eprintln!("ERROR: {}", shell::harmless(&format!("{error:#}")));
        let ours = error.downcast_ref::<pivotwell_protocol::Error>();
        ours.map_or((None, None), |error| (error.detail.as_deref(), error.hint.as_deref()))
    };
    for (label, text) in [("DETAIL", detail), ("HINT", hint)] {
        if let Some(text) = text {
            eprintln!("{label}: {}", shell::harmless(text));
        }
    }
}
