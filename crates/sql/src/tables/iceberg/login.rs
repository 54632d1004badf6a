//! Logs in at a REST catalog, and holds it to the allowed addresses.
//!
//! A catalog's configuration may give another address and a prefix for all later requests, which
//! carry the token, and another server to send the credential to. This is the one place where the
//! crate shows them before it uses them.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use iceberg::{ErrorKind, Result};
use iceberg_catalog_rest::{AuthManager, AuthSession, HttpClient, NoopAuthManager, OAuth2Manager};

use crate::tables::access::Places;

type Properties = HashMap<String, String>;

const TOKEN_SERVER: &str = "oauth2-server-uri";

pub struct Login {
    places: Arc<Places>,
    method: Box<dyn AuthManager>,
}

impl Login {
    pub fn new(url: &str, properties: &Properties, places: Arc<Places>) -> Self {
        let has_login = ["token", "credential", TOKEN_SERVER].map(|it| properties.contains_key(it));
        let server = properties.get(TOKEN_SERVER).cloned();
        let server = server.unwrap_or_else(|| format!("{url}/v1/oauth/tokens"));
        let method: Box<dyn AuthManager> = match has_login.contains(&true) {
            true => Box::new(OAuth2Manager::new(server)),
            false => Box::new(NoopAuthManager),
        };
        Self { places, method }
    }
}

#[async_trait]
impl AuthManager for Login {
    async fn init_session(
        &self,
        client: &HttpClient,
        properties: &Properties,
    ) -> Result<Box<dyn AuthSession>> {
        self.method.init_session(client, properties).await
    }

    async fn catalog_session(
        &self,
        client: &HttpClient,
        properties: &Properties,
    ) -> Result<Arc<dyn AuthSession>> {
        let [uri, prefix] = ["uri", "prefix"].map(|it| properties.get(it).map_or("", |it| it));
        self.places.catalog(&format!("{uri}/v1/{prefix}")).map_err(|refusal| {
            let refusal = refusal.with_detail("The catalog's configuration leads there.");
            iceberg::Error::new(ErrorKind::Unexpected, "not allowed").with_source(refusal)
        })?;
        // Only the operator says where the credential goes.
        let mut properties = properties.clone();
        properties.remove(TOKEN_SERVER);
        self.method.catalog_session(client, &properties).await
    }
}

impl std::fmt::Debug for Login {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Login").field(&self.method).finish()
    }
}
