//! Who may come in, on any protocol.
//!
//! Until a user is created, only clients on loopback connect: under any name, as administrators.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use pivotwell_protocol::{Error, Identity, Result, SqlState};

use crate::door::{Peer, is_local};

pub struct Logins;

#[allow(dead_code, clippy::unused_async)]
impl Logins {
    /// Whether no user has been created.
    pub async fn is_open(&self) -> Result<bool> {
        Ok(true)
    }

    pub async fn check(&self, peer: Peer, user: &str, _password: &str) -> Result<Identity> {
        if !is_local(peer.ip) {
            let message = format!("connections from {} are not allowed", peer.ip);
            return Err(Error::new(SqlState::INVALID_AUTHORIZATION, message)
                .with_hint("Until a user is created, only clients on loopback may connect."));
        }
        Ok(Identity::trusted(user))
    }

    /// What a client shows instead of its password from now on, at any coordinator.
    pub async fn token(&self, identity: &Identity) -> Result<String> {
        Ok(URL_SAFE_NO_PAD.encode(&identity.name))
    }

    /// The token's user, as they are now.
    pub async fn redeem(&self, peer: Peer, token: &str) -> Result<Identity> {
        let name = URL_SAFE_NO_PAD.decode(token).unwrap_or_default();
        self.check(peer, &String::from_utf8_lossy(&name), "").await
    }
}
