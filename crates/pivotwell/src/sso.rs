//! The flags of single sign-on, and signing on from a terminal.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use pivotwell_coordinator::logins::oidc::Provider;
use pivotwell_formats::storage::own_files;
use pivotwell_listener::OidcConfig;

use crate::listeners::{file_flag, read_password};
use crate::shell::harmless;

/// A terminal is told these by its user. A server that named them could ask for another service's token.
#[derive(Args, Clone, Default)]
pub struct ClientFlags {
    /// The OpenID Connect provider for single sign-on, as its tokens name it.
    #[arg(long, env = "PIVOTWELL_OIDC_ISSUER", value_name = "URL", requires = "oidc_client_id")]
    oidc_issuer: Option<String>,
    /// Pivotwell's name there.
    #[arg(long, env = "PIVOTWELL_OIDC_CLIENT_ID", value_name = "ID", requires = "oidc_issuer")]
    oidc_client_id: Option<String>,
    /// A file with that client's secret, if it has one.
    #[arg(long, env = "PIVOTWELL_OIDC_CLIENT_SECRET_FILE", value_name = "FILE")]
    oidc_client_secret_file: Option<PathBuf>,
    /// What to ask the provider for. [default: "openid email profile"]
    #[arg(long, env = "PIVOTWELL_OIDC_SCOPE", value_name = "SCOPES")]
    oidc_scope: Option<String>,
}

#[derive(Args, Default)]
pub struct OidcFlags {
    #[command(flatten)]
    client: ClientFlags,
    /// Whom else a token may be for, such as the shell's own client. May repeat.
    #[arg(long, env = "PIVOTWELL_OIDC_AUDIENCE", value_name = "ID", value_delimiter = ',')]
    oidc_audience: Vec<String>,
    /// The claim that names the user. [default: email]
    #[arg(long, env = "PIVOTWELL_OIDC_USER_CLAIM", value_name = "CLAIM")]
    oidc_user_claim: Option<String>,
    /// The claim that lists their groups. Dots lead into objects. [default: groups]
    #[arg(long, env = "PIVOTWELL_OIDC_GROUPS_CLAIM", value_name = "CLAIM")]
    oidc_groups_claim: Option<String>,
}

impl OidcFlags {
    pub fn spelled_out(&self) -> Result<Vec<(&'static str, String)>> {
        let texts = [
            ("--oidc-issuer", &self.client.oidc_issuer),
            ("--oidc-client-id", &self.client.oidc_client_id),
            ("--oidc-scope", &self.client.oidc_scope),
            ("--oidc-user-claim", &self.oidc_user_claim),
            ("--oidc-groups-claim", &self.oidc_groups_claim),
        ];
        let texts = texts.into_iter().filter_map(|(flag, text)| Some((flag, text.clone()?)));
        let audiences = self.oidc_audience.iter().map(|it| ("--oidc-audience", it.clone()));
        let secret = file_flag("--oidc-client-secret-file", &self.client.oidc_client_secret_file)?;
        Ok(texts.chain(audiences).chain(secret).collect())
    }

    pub fn config(self) -> Result<Option<OidcConfig>> {
        let ClientFlags { oidc_issuer, oidc_client_id, oidc_client_secret_file, oidc_scope } =
            self.client;
        own_files::reserve(oidc_client_secret_file.clone());
        let Some((issuer, client_id)) = oidc_issuer.zip(oidc_client_id) else { return Ok(None) };
        Ok(Some(OidcConfig {
            issuer,
            client_id,
            client_secret: oidc_client_secret_file.as_deref().map(read_password).transpose()?,
            scope: oidc_scope.unwrap_or("openid email profile".into()),
            audiences: self.oidc_audience,
            user_claim: self.oidc_user_claim.unwrap_or("email".into()),
            groups_claim: self.oidc_groups_claim.unwrap_or("groups".into()),
        }))
    }
}

impl ClientFlags {
    /// Says on stderr what to open in a browser, on any machine, and waits for that.
    pub async fn sign_on(self) -> Result<String> {
        let config = OidcFlags { client: self, ..Default::default() }.config()?;
        let config = config.context("single sign-on needs --oidc-issuer and --oidc-client-id")?;
        let provider = Provider::new(config)?;
        let request = provider.begin_for_device().await?;
        let address = request.verification_uri_complete.as_ref();
        let address = harmless(address.unwrap_or(&request.verification_uri));
        eprintln!(
            "To sign on, open {address} and confirm the code {}",
            harmless(&request.user_code)
        );
        Ok(provider.await_device(&request).await?)
    }
}

pub async fn print_token(flags: ClientFlags) -> Result<()> {
    flags.sign_on().await.map(|token| println!("{token}"))
}
