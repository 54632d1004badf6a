//! Who may come in, on any protocol.
//!
//! Until a user is created, only clients on loopback connect: under any name, as administrators.
//! From then on everyone proves a password, and from beyond loopback only over TLS. A refusal looks
//! and lasts the same whether the name or the password was wrong.

mod scram;
mod throttle;
mod token;

use std::net::SocketAddr;
use std::sync::Arc;

use pivotwell_catalog::{Catalog, User, UserChange, UserOptions, Users};
use pivotwell_protocol::{Error, Identity, Result, SqlState};

use crate::blocking::blocking;
use crate::door::{DoorConfig, Peer, is_local};
use parking_lot::Mutex;
pub use scram::{Binding, Exchange, Verifier};
use throttle::Throttle;

/// The user that `--admin-password-file` is for.
const FIRST_USER: &str = "admin";

pub struct Logins {
    catalog: Catalog,
    throttle: Throttle,
    latest: Mutex<Option<Arc<Users>>>,
}

/// What a client must do to be let in under some name.
pub enum Challenge {
    /// Nothing, since there are no users.
    Waived(Identity),
    Password(Box<Claim>),
}

/// A name that a client has given, and not yet proved.
pub struct Claim {
    peer: Peer,
    name: String,
    /// `None` if no such user can log in. Then no password fits the verifier.
    identity: Option<Identity>,
    pub verifier: Verifier,
}

impl Logins {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, throttle: Throttle::default(), latest: Mutex::default() }
    }

    /// The users as of the last login, or the last statement of one who has an account.
    pub fn latest(&self) -> Option<Arc<Users>> {
        self.latest.lock().clone()
    }

    /// Whether no user has been created.
    pub async fn is_open(&self) -> Result<bool> {
        Ok(self.users().await?.is_empty())
    }

    /// Fails if one of the `addresses` for clients is beyond loopback while there is no user.
    pub async fn prepare(&self, config: &DoorConfig, addresses: &[SocketAddr]) -> Result<()> {
        if let Some(password) = &config.admin_password {
            self.ensure_admin(password).await?;
        }
        match addresses.iter().find(|address| !is_local(address.ip())) {
            Some(address) if self.is_open().await? => {
                let message =
                    format!("will not listen on {address}, beyond loopback, without a user");
                Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(
                    "Give --admin-password-file, or start on loopback and run CREATE USER.",
                ))
            }
            _ => Ok(()),
        }
    }

    /// Makes `admin` an administrator with this password, whatever they were before.
    async fn ensure_admin(&self, password: &str) -> Result<()> {
        let (users, name) = (self.users().await?, FIRST_USER.to_owned());
        let present = users.named(FIRST_USER);
        let fits = |it: Verifier| it.accepts(&it.client_key(password));
        if present.is_some_and(|user| user.admin && verifier_of(user).is_some_and(fits)) {
            return Ok(());
        }
        let verifier = Some(Some(Verifier::stored_form(password)?));
        let options = UserOptions { verifier, admin: Some(true) };
        let change = match present {
            Some(_) => UserChange::Alter { name, options },
            None => UserChange::Create { name, options },
        };
        let catalog = self.catalog.clone();
        match blocking(move || catalog.change_users(&change)).await {
            // Another coordinator is starting too.
            Err(error) if error.state == SqlState::DUPLICATE_OBJECT => Ok(()),
            outcome => outcome,
        }
    }

    pub async fn challenge(&self, peer: Peer, name: &str) -> Result<Challenge> {
        let users = self.users_for(peer).await?;
        if users.is_empty() {
            return Ok(Challenge::Waived(Identity::trusted(name)));
        }
        let decoy = Verifier::decoy(&users.decoy_key, name);
        let known = users.named(name).and_then(|user| Some((user.identity(), verifier_of(user)?)));
        let (identity, verifier) = known.unzip();
        let claim =
            Claim { peer, name: name.into(), identity, verifier: verifier.unwrap_or(decoy) };
        Ok(Challenge::Password(Box::new(claim)))
    }

    /// `client_key` is what the client's password or proof comes to.
    pub async fn judge(&self, claim: Claim, client_key: &[u8]) -> Result<Identity> {
        let Claim { peer, name, identity, verifier } = claim;
        let is_right = verifier.accepts(client_key) && identity.is_some();
        self.throttle.turn(peer.ip, &name, is_right).await?;
        match identity {
            Some(identity) if is_right => return Ok(identity),
            // A name that is nobody's may be a password in the wrong field.
            _ => {
                tracing::warn!(peer = %peer.ip, user = identity.map(|it| it.name), "a login failed")
            }
        }
        let message = format!("password authentication failed for user \"{name}\"");
        Err(Error::new(SqlState::INVALID_PASSWORD, message))
    }

    /// For protocols that send the password itself.
    pub async fn check(&self, peer: Peer, user: &str, password: &str) -> Result<Identity> {
        let claim = match self.challenge(peer, user).await? {
            Challenge::Waived(identity) => return Ok(identity),
            Challenge::Password(claim) => *claim,
        };
        let (verifier, password) = (claim.verifier.clone(), password.to_owned());
        let client_key = blocking(move || Ok(verifier.client_key(&password))).await?;
        self.judge(claim, &client_key).await
    }

    /// What a client shows instead of its password from now on, at any coordinator.
    pub async fn token(&self, identity: &Identity) -> Result<String> {
        let (catalog, identity) = (self.catalog.clone(), identity.clone());
        blocking(move || Ok(token::issue(&*catalog.users()?, &identity, chrono::Utc::now()))).await
    }

    /// The token's user, as they are now.
    pub async fn redeem(&self, peer: Peer, token: &str) -> Result<Identity> {
        token::redeem(&*self.users_for(peer).await?, token, chrono::Utc::now()).ok_or_else(|| {
            Error::new(SqlState::INVALID_AUTHORIZATION, "the login is not valid any more")
                .with_hint("Log in again.")
        })
    }

    /// Someone who logged in earlier, with the rights that they have now.
    pub async fn current(&self, earlier: &Identity) -> Result<Identity> {
        match earlier.account {
            Some(_) => self.users().await?.current(earlier),
            None => Ok(earlier.clone()),
        }
    }

    /// Fails for a peer who is not let in under any name.
    async fn users_for(&self, peer: Peer) -> Result<Arc<Users>> {
        let (users, ip) = (self.users().await?, peer.ip);
        let (refused, hint) = if is_local(ip) {
            return Ok(users);
        } else if users.is_empty() {
            ("connections", "Until a user is created, only clients on loopback may connect.")
        } else if !peer.encrypted {
            ("connections without TLS", "Use sslmode=require, grpc+tls:// or https://.")
        } else {
            return Ok(users);
        };
        let message = format!("{refused} are not allowed from {ip}");
        Err(Error::new(SqlState::INVALID_AUTHORIZATION, message).with_hint(hint))
    }

    async fn users(&self) -> Result<Arc<Users>> {
        let catalog = self.catalog.clone();
        let users = blocking(move || catalog.refresh().and_then(|()| catalog.users())).await?;
        Ok(self.latest.lock().insert(users).clone())
    }
}

fn verifier_of(user: &User) -> Option<Verifier> {
    Verifier::parse(user.verifier.as_ref()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn from_afar_it_takes_a_user_and_tls() {
        let folder = tempfile::tempdir().unwrap();
        let logins = Logins::new(Catalog::open(folder.path().join("catalog.db")).unwrap());
        let from = async |ip: &str, encrypted, password| {
            let peer = Peer { ip: ip.parse().unwrap(), encrypted };
            logins.check(peer, "admin", password).await.map(|it| it.admin).map_err(|it| it.state)
        };
        let unwelcome = Err(SqlState::INVALID_AUTHORIZATION);
        assert_eq!(from("::ffff:127.0.0.1", false, "").await, Ok(true));
        assert_eq!(from("10.0.0.7", true, "").await, unwelcome);

        let local = Peer { ip: [127, 0, 0, 1].into(), encrypted: false };
        let early = logins.token(&Identity::trusted("admin")).await.unwrap();
        assert!(logins.redeem(local, &early).await.is_ok());
        logins.ensure_admin("sesame").await.unwrap();
        assert!(logins.redeem(local, &early).await.is_err());
        assert_eq!(from("127.0.0.1", false, "").await, Err(SqlState::INVALID_PASSWORD));
        assert_eq!(from("10.0.0.7", false, "sesame").await, unwelcome);
        assert_eq!(from("10.0.0.7", true, "sesame").await, Ok(true));
    }

    #[tokio::test]
    async fn a_token_ends_with_its_password_or_its_time_and_cannot_be_edited() {
        let folder = tempfile::tempdir().unwrap();
        let logins = Logins::new(Catalog::open(folder.path().join("catalog.db")).unwrap());
        let peer = Peer { ip: [127, 0, 0, 1].into(), encrypted: false };
        logins.ensure_admin("sesame").await.unwrap();
        let admin = logins.check(peer, "admin", "sesame").await.unwrap();
        let token = logins.token(&admin).await.unwrap();
        logins.ensure_admin("sesame").await.unwrap();
        assert_eq!(logins.redeem(peer, &token).await, Ok(admin));
        assert!(logins.redeem(peer, &token.replacen('.', ".9", 1)).await.is_err());
        let tomorrow = chrono::Utc::now() + chrono::Duration::hours(26);
        assert_eq!(token::redeem(&logins.users().await.unwrap(), &token, tomorrow), None);
        logins.ensure_admin("barley").await.unwrap();
        assert!(logins.redeem(peer, &token).await.is_err());
    }
}
