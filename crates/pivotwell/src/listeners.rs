//! The flags that say how clients come in.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use pivotwell_formats::storage::own_files;
use pivotwell_listener::ListenerConfig;

use crate::sso::OidcFlags;

const MAX_CONNECTIONS: usize = 10_000;

#[derive(Args, Default)]
pub struct TlsFlags {
    // Clients' TLS is off by default. It gains secrecy, and clients on other machines. What it
    // costs them was not measured. It is off because only the operator can supply a certificate
    // that clients trust. Turn it on for any client beyond loopback. See journal/client-protocol.md
    // and journal/logins.md.
    /// The certificate that clients are shown, in PEM. Without it, they connect on loopback only.
    #[arg(long, env = "PIVOTWELL_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its key.
    #[arg(long, env = "PIVOTWELL_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

#[derive(Args)]
pub struct ListenerFlags {
    #[command(flatten)]
    pub tls: TlsFlags,
    /// A file with the password of the administrator `admin`, who is created or reset to match.
    #[arg(long, env = "PIVOTWELL_ADMIN_PASSWORD_FILE", value_name = "FILE")]
    admin_password_file: Option<PathBuf>,
    /// How many clients may be logged in at once, with PostgreSQL and Flight SQL together.
    #[arg(long, env = "PIVOTWELL_MAX_CONNECTIONS", value_name = "COUNT")]
    #[arg(default_value_t = MAX_CONNECTIONS)]
    max_connections: usize,
    #[command(flatten)]
    oidc: OidcFlags,
}

impl Default for ListenerFlags {
    fn default() -> Self {
        let (tls, admin_password_file, oidc) = Default::default();
        Self { tls, admin_password_file, oidc, max_connections: MAX_CONNECTIONS }
    }
}

impl TlsFlags {
    pub fn spelled_out(&self) -> Result<Vec<(&'static str, String)>> {
        let certificate = file_flag("--tls-certificate", &self.tls_certificate)?;
        Ok(certificate.into_iter().chain(file_flag("--tls-key", &self.tls_key)?).collect())
    }

    pub fn files(self) -> Option<(PathBuf, PathBuf)> {
        self.tls_certificate.zip(self.tls_key)
    }
}

pub fn file_flag(
    flag: &'static str,
    file: &Option<PathBuf>,
) -> Result<Option<(&'static str, String)>> {
    let file = file.as_ref().map(std::path::absolute).transpose()?;
    Ok(file.map(|file| (flag, file.display().to_string())))
}

impl ListenerFlags {
    /// As a coordinator's command names them.
    pub fn spelled_out(&self) -> Result<Vec<(&str, String)>> {
        let mut flags = vec![("--max-connections", self.max_connections.to_string())];
        flags.extend(self.tls.spelled_out()?);
        flags.extend(file_flag("--admin-password-file", &self.admin_password_file)?);
        flags.extend(self.oidc.spelled_out()?);
        Ok(flags)
    }

    pub fn config(self) -> Result<ListenerConfig> {
        let tls = self.tls.files();
        own_files::reserve(
            tls.iter().cloned().flat_map(<[_; 2]>::from).chain(self.admin_password_file.clone()),
        );
        let admin_password = self.admin_password_file.as_deref().map(read_password).transpose()?;
        let oidc = self.oidc.config()?;
        Ok(ListenerConfig { tls, admin_password, oidc, max_connections: self.max_connections })
    }
}

/// The file's first line.
pub fn read_password(file: &Path) -> Result<String> {
    Ok(crate::text::read_file(file)?.lines().next().unwrap_or_default().to_owned())
}
