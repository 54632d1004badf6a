//! `pivotwell backup` and `pivotwell restore`: the catalog, to one file and back.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;

#[derive(Args)]
pub struct BackupFlags {
    #[command(flatten)]
    catalog: CatalogFlag,
    /// The file to write. It is replaced only once the backup is whole.
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
}

#[derive(Args)]
pub struct RestoreFlags {
    #[command(flatten)]
    catalog: CatalogFlag,
    /// The file that `pivotwell backup` wrote.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
}

#[derive(Args)]
struct CatalogFlag {
    /// The coordinators' --catalog. That of `pivotwell cluster` is DIR/catalog.db.
    #[arg(long, env = "PIVOTWELL_CATALOG", value_name = "FILE|URL", hide_env_values = true)]
    #[arg(default_value = "pivotwell-data/catalog.db")]
    catalog: String,
}

pub fn back_up(BackupFlags { catalog, to }: BackupFlags) -> Result<()> {
    let is_replicated = pivotwell_catalog::back_up(&catalog.catalog, &to)?;
    eprintln!("The catalog is backed up in {}.", to.display());
    if !is_replicated {
        eprintln!("Its replicas will learn of this backup once the cluster runs and has a quorum.");
    }
    Ok(())
}

pub fn restore(RestoreFlags { catalog, from }: RestoreFlags) -> Result<()> {
    pivotwell_catalog::restore(&from, &catalog.catalog)?;
    eprintln!(
        "The catalog is restored. If anything has changed since the backup, nothing is served \
         until an administrator runs ALTER SYSTEM RECOVER CATALOG, which fetches those changes \
         from the workers, or ALTER SYSTEM ACCEPT CATALOG, which gives them up."
    );
    Ok(())
}
