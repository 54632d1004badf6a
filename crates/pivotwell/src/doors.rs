//! The flags that say how clients come in.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use pivotwell_coordinator::door::DoorConfig;

#[derive(Args)]
pub struct DoorFlags {
    /// The certificate that clients are shown, in PEM. Without it, they connect on loopback only.
    #[arg(long, env = "PIVOTWELL_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its key.
    #[arg(long, env = "PIVOTWELL_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// How many clients may be logged in at once, with PostgreSQL and Flight SQL together.
    #[arg(long, env = "PIVOTWELL_MAX_CONNECTIONS", value_name = "COUNT", default_value_t = 10_000)]
    max_connections: usize,
}

impl DoorFlags {
    pub fn config(self) -> Result<DoorConfig> {
        let tls = self.tls_certificate.zip(self.tls_key);
        Ok(DoorConfig { tls, max_connections: self.max_connections })
    }
}
