//! `pivotwell backup` and `pivotwell restore`: the catalog, to one file and back.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use pivotwell_catalog::Adoption;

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
    /// Take over the folders of the cluster that the backup is from: fence its old catalog, and
    /// fetch every later change from its workers. If the cluster has taken a new id since the
    /// backup, give that: its workers name it when they are refused.
    #[arg(long, value_name = "CLUSTER_ID", num_args = 0..)]
    adopt: Option<Vec<uuid::Uuid>>,
    /// Do not fetch the later changes. ALTER SYSTEM RECOVER CATALOG then does, and ALTER SYSTEM
    /// ACCEPT CATALOG gives them up.
    #[arg(long, requires = "adopt")]
    no_replay: bool,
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

pub fn restore(RestoreFlags { catalog, from, adopt, no_replay }: RestoreFlags) -> Result<()> {
    let adoption = adopt.map(|ids| Adoption {
        later_ids: ids.iter().map(ToString::to_string).collect(),
        holds_replay: no_replay,
    });
    pivotwell_catalog::restore(&from, &catalog.catalog, adoption.as_ref())?;
    let next = match adoption {
        None => {
            "The old cluster's workers cannot join it. Start it with new workers, and run ALTER \
             SYSTEM ACCEPT CATALOG. To recover the old cluster instead, remove this catalog and \
             restore with --adopt."
        }
        Some(_) if no_replay => {
            "If anything has changed since the backup, nothing is served until an administrator \
             runs ALTER SYSTEM RECOVER CATALOG, which fetches those changes from the workers, or \
             ALTER SYSTEM ACCEPT CATALOG, which gives them up."
        }
        Some(_) => {
            "Start the cluster. It takes over the workers' folders and fetches every later change \
             from them. Then make a new backup."
        }
    };
    eprintln!("The catalog is restored, with a new cluster id. {next}");
    Ok(())
}
