//! `pivotwell certificates`: what the nodes of a new cluster will know each other by, or what
//! its clients will know it by.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use pivotwell_transport::certificates;

#[derive(Args)]
pub struct Flags {
    /// The folder to write them to. Certificates that are there already are never replaced.
    #[arg(long, env = "PIVOTWELL_CERTIFICATES", default_value = "pivotwell-certificates")]
    dir: PathBuf,
    /// Make instead the certificate that clients are shown, for this name or address of a
    /// coordinator. May repeat.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    host: Vec<String>,
}

pub fn run(Flags { dir, host }: Flags) -> Result<()> {
    if !host.is_empty() {
        certificates::create_for_clients(&dir, &host)?;
        let [root, certificate, key] = certificates::FOR_CLIENTS.map(|file| dir.join(file));
        let [root, certificate, key] = [&root, &certificate, &key].map(|path| path.display());
        eprintln!(
            "Start each coordinator with --tls-certificate {certificate} --tls-key {key}\n\
             Give {root} to the clients. It is no secret."
        );
        return Ok(());
    }
    certificates::create(&dir)?;
    eprintln!(
        "Copy {} to every machine, and name it in each node's --certificates.\n\
         Keep it secret: whoever has it can join the cluster.",
        dir.display()
    );
    Ok(())
}
