//! `pivotwell certificates`: what the nodes of a new cluster will know each other by.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use pivotwell_transport::certificates;

#[derive(Args)]
pub struct Flags {
    /// The folder to write them to. Certificates that are there already are never replaced.
    #[arg(long, env = "PIVOTWELL_CERTIFICATES", default_value = "pivotwell-certificates")]
    dir: PathBuf,
}

pub fn run(Flags { dir }: Flags) -> Result<()> {
    certificates::create(&dir)?;
    eprintln!(
        "Copy {} to every machine, and name it in each node's --certificates.\n\
         Keep it secret: whoever has it can join the cluster.",
        dir.display()
    );
    Ok(())
}
