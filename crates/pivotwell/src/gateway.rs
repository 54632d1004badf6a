//! `pivotwell gateway`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use tokio_util::sync::CancellationToken;

use crate::listeners::TlsFlags;
use crate::machine::allow_many_open_files;
use crate::node::LogFlags;
use crate::signals::Requests;

#[derive(Args)]
pub struct Flags {
    /// Where clients connect, with the PostgreSQL protocol.
    #[arg(
        long,
        env = "PIVOTWELL_GATEWAY_SQL",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:5432"
    )]
    sql: SocketAddr,
    /// The --sql address of a coordinator. Name them all.
    #[arg(long, env = "PIVOTWELL_GATEWAY_SERVER", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:5433")]
    server: Vec<String>,
    /// The authority of the coordinators' certificate, if the system does not know it. Beyond
    /// loopback the gateway always speaks TLS to them, and with this flag on loopback too.
    #[arg(long, env = "PIVOTWELL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    #[command(flatten)]
    tls: TlsFlags,
    /// How long it may go on after SIGTERM, for open statements and transactions.
    #[arg(long, env = "PIVOTWELL_DRAIN_SECONDS", value_name = "SECONDS", default_value_t = 25)]
    drain_seconds: u32,
    #[command(flatten)]
    log: LogFlags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let requests = Requests::new()?;
    flags.log.start()?;
    allow_many_open_files();
    let config = pivotwell_gateway::Config {
        listen: flags.sql,
        tls: flags.tls.files(),
        coordinators: flags.server,
        authority: flags.tls_ca,
    };
    let [draining, stopping] = [(); 2].map(|()| CancellationToken::new());
    let running = pivotwell_gateway::run(config, draining.clone(), stopping.clone());
    tokio::spawn(async move {
        requests.drain(&draining, Duration::from_secs(flags.drain_seconds.into())).await;
        stopping.cancel();
    });
    Ok(running.await?)
}
