//! Who may come in, on any protocol.
//!
//! Until a user is created, only clients on loopback connect: under any name, as administrators.
//! From then on everyone proves a password, and from beyond loopback only over TLS. A refusal looks
//! and lasts the same whether the name or the password was wrong. With an identity provider, a
//! client may [show a token](sign_on) in place of both.

pub mod oidc;
mod scram;
mod sign_on;
mod throttle;
mod token;

use std::net::SocketAddr;
use std::sync::Arc;

use pivotwell_catalog::{
    Author, Catalog, Directory, PATIENCE, User, UserChange, UserOptions, Users, check_name_length,
};
use pivotwell_protocol::{Error, Identity, Result, SqlState};

use crate::blocking::blocking;
use crate::session::Engine;
use parking_lot::Mutex;
use pivotwell_listener::{ListenerConfig, OidcConfig, Peer, is_local};
use ring::hmac;
pub use scram::{Binding, Exchange, Verifier};
pub use sign_on::{SSO_GROUP, SSO_USER};
use throttle::Throttle;
use tokio::time::Instant;

/// The user that `--admin-password-file` is for.
const FIRST_USER: &str = "admin";

pub struct Logins {
    catalog: Catalog,
    pub provider: Option<oidc::Provider>,
    throttle: Throttle,
    latest: Mutex<Option<Arc<Directory>>>,
    /// Held while the users are read for those who have not logged in.
    last_read: Arc<tokio::sync::Mutex<Option<Read>>>,
}

/// The outcome of reading the users. It serves everybody who asked before it was `current_at`.
struct Read {
    current_at: Instant,
    directory: Result<Arc<Directory>>,
}

/// Someone who has been let in.
pub struct Login {
    pub identity: Identity,
    /// What the client shows instead of its password from now on, at any coordinator.
    pub token: String,
}

/// What a session's login was judged by. It may have been a catalog that was old.
pub struct Admission {
    recoveries: u64,
    /// See [`Author::verifier`].
    verifier: Option<String>,
    /// Signs the state of a session behind a gateway.
    state_key: hmac::Key,
}

impl Admission {
    pub fn author(&self, identity: &Identity) -> Author {
        Author { identity: identity.clone(), verifier: self.verifier.clone() }
    }

    /// The session has committed, and has given its own user `verifier`, if any.
    pub fn follow(&mut self, verifier: Option<String>) {
        self.verifier = verifier.or(self.verifier.take());
    }

    /// Appends a signature that any coordinator can check, until the user's password changes.
    pub fn sign(&self, mut state: Vec<u8>) -> Vec<u8> {
        state.extend_from_slice(hmac::sign(&self.state_key, &state).as_ref());
        state
    }

    pub fn verify<'a>(&self, signed: &'a [u8]) -> Result<&'a [u8]> {
        let (state, signature) = signed.split_last_chunk::<32>().ok_or_else(login_ended)?;
        hmac::verify(&self.state_key, state, signature).map(|()| state).map_err(|_| login_ended())
    }
}

/// What a client must do to be let in under some name.
pub enum Challenge {
    /// Nothing, since there are no users.
    Waived(Identity),
    Password(Box<Claim>),
    /// Send a token of the identity provider.
    Token,
}

/// A name that a client has given, and not yet proved.
pub struct Claim {
    peer: Peer,
    name: String,
    /// As they were when the verifier was taken. If no such user can log in, no password fits that.
    users: Arc<Users>,
    pub verifier: Verifier,
}

impl Logins {
    pub fn new(catalog: Catalog) -> Self {
        let (provider, throttle, latest, last_read) = Default::default();
        Self { catalog, provider, throttle, latest, last_read }
    }

    pub fn with_provider(self, oidc: Option<OidcConfig>) -> Result<Self> {
        Ok(Self { provider: oidc.map(oidc::Provider::new).transpose()?, ..self })
    }

    /// The users and their groups as of the last login, or the last statement of one who has an account.
    pub fn latest(&self) -> Option<Arc<Directory>> {
        self.latest.lock().clone()
    }

    /// Whether no user has been created.
    pub async fn is_open(&self) -> Result<bool> {
        Ok(self.users_for_strangers().await?.is_empty())
    }

    /// Fails if one of the `addresses` for clients is beyond loopback while there is no user.
    pub async fn prepare(&self, config: &ListenerConfig, addresses: &[SocketAddr]) -> Result<()> {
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
        let verifier = Some(Some(Verifier::stored_form(password)?));
        let options = UserOptions { verifier, admin: Some(true), can_log_in: Some(true) };
        let password = password.to_owned();
        let reset = move |users: &Users| {
            let (name, options) = (FIRST_USER.to_owned(), options.clone());
            let fits = |it: Verifier| it.accepts(&it.client_key(&password));
            match users.named(FIRST_USER) {
                Some(user) if user.admin && verifier_of(user).is_some_and(fits) => None,
                Some(_) => Some(UserChange::Alter { name, options }),
                None => Some(UserChange::Create { name, options }),
            }
        };
        let catalog = self.catalog.clone();
        blocking(move || catalog.reset_at_start(Arc::new(reset))).await
    }

    pub async fn challenge(&self, peer: Peer, name: &str) -> Result<Challenge> {
        let users = self.users_for(peer).await?;
        if users.is_empty() {
            check_name_length(name)?;
            return Ok(Challenge::Waived(Identity::trusted(name)));
        }
        if name == SSO_USER && self.provider.is_some() && users.named(name).is_none() {
            return Ok(Challenge::Token);
        }
        let decoy = Verifier::decoy(&users.decoy_key, name);
        let verifier = users.named(name).and_then(verifier_of).unwrap_or(decoy);
        Ok(Challenge::Password(Box::new(Claim { peer, name: name.into(), users, verifier })))
    }

    /// `client_key` is what the client's password or proof comes to.
    pub async fn judge(&self, claim: Claim, client_key: &[u8]) -> Result<Login> {
        self.judge_by(Throttle::deadline(), claim, client_key).await
    }

    async fn judge_by(&self, deadline: Instant, claim: Claim, client_key: &[u8]) -> Result<Login> {
        let Claim { peer, name, users, verifier } = claim;
        let user = users.named(&name);
        let proved = user.filter(|_| verifier.accepts(client_key));
        let guessers = self.throttle.guessers(peer.ip, &name);
        self.throttle.turn(guessers, deadline, proved.is_some()).await?;
        if let Some(then) = proved {
            // The password may have been changed since the verifier was taken.
            let users = self.users_for_strangers().await?;
            if let Some(user) = users.named(&name).filter(|now| now.token_key == then.token_key) {
                return Ok(self.let_in(user, peer));
            }
        }
        // A name that is nobody's may be a password in the wrong field.
        tracing::warn!(peer = %peer.ip, user = user.map(|it| &it.name), "a login failed");
        if let Some(user) = user {
            self.catalog.audit().note_login((&user.identity()).into(), peer.ip.to_string(), false);
        }
        let message = format!("password authentication failed for user \"{name}\"");
        Err(Error::new(SqlState::INVALID_PASSWORD, message))
    }

    fn let_in(&self, user: &User, peer: Peer) -> Login {
        let token = token::issue(&user.name, Some(&user.token_key), chrono::Utc::now());
        self.catalog.audit().note_login((&user.identity()).into(), peer.ip.to_string(), true);
        Login { identity: user.identity(), token }
    }

    async fn check(&self, peer: Peer, user: &str, password: &str) -> Result<Login> {
        let claim = match self.challenge(peer, user).await? {
            Challenge::Waived(identity) => return Ok(Login::without_account(identity)),
            Challenge::Password(claim) => *claim,
            Challenge::Token => return Err(login_ended()),
        };
        let (guessers, deadline) = (self.throttle.guessers(peer.ip, user), Throttle::deadline());
        let (verifier, password) = (claim.verifier.clone(), password.to_owned());
        let hash = move || verifier.client_key(&password);
        let client_key = self.throttle.hash(guessers, deadline, hash).await?;
        self.judge_by(deadline, claim, &client_key).await
    }

    /// The token's user, as they are now.
    pub async fn redeem(&self, peer: Peer, token: &str) -> Result<Identity> {
        token::redeem(&*self.users_for(peer).await?, token, chrono::Utc::now())
            .ok_or_else(login_ended)
    }

    /// A token that lasts longer than this one, if this one is still good.
    pub fn renew(&self, token: &str) -> Option<String> {
        let (users, now) = (self.latest()?.users.clone(), chrono::Utc::now());
        let identity = token::redeem(&users, token, now)?;
        Some(token::issue(&identity.name, token_key_of(&identity, &users).as_deref(), now))
    }

    /// From now on no coordinator takes the token. The user's other tokens stay good.
    pub async fn log_out(&self, peer: Peer, token: &str) -> Result<()> {
        let (users, catalog) = (self.users_for(peer).await?, self.catalog.clone());
        match token::end(&users, token, chrono::Utc::now()) {
            Some(change) => blocking(move || catalog.change_users(&change)).await,
            None => Ok(()),
        }
    }

    /// Someone who logged in earlier, with the rights that they have now.
    pub async fn current(&self, earlier: &Identity) -> Result<Identity> {
        match earlier.account {
            Some(_) => self.users().await?.current(earlier),
            None => Ok(earlier.clone()),
        }
    }

    /// For someone who has just been let in.
    pub fn admission(&self, identity: &Identity) -> Admission {
        let token_key = self.latest().and_then(|it| token_key_of(identity, &it.users));
        let secret = match (token_key, identity.account) {
            (Some(key), _) => key,
            // Whoever has no account is an administrator, and gains nothing by forging a state.
            (None, None) => Vec::new(),
            (None, Some(_)) => rand::random::<[u8; 32]>().into(),
        };
        // Not the key of tokens, so that no state can pass for one.
        let state_key =
            hmac::Key::new(hmac::HMAC_SHA256, &[&secret, &b"session state"[..]].concat());
        Admission { recoveries: self.catalog.recoveries(), verifier: None, state_key }
    }

    /// Fails if the catalog has been recovered since, and would not have let them in.
    pub async fn confirm(&self, identity: &Identity, admission: &mut Admission) -> Result<()> {
        let recoveries = self.catalog.recoveries();
        if recoveries == admission.recoveries {
            return Ok(());
        }
        let users = self.users().await?;
        let then = identity.account.and(Some(identity.credential.token_key));
        let user = identity.account.and(users.named(&identity.name));
        let now = user.map(|it| it.credential().token_key);
        if now != then || now.is_none() && !users.is_empty() {
            return Err(login_ended());
        }
        admission.recoveries = recoveries;
        Ok(())
    }

    /// Fails for a peer who is not let in under any name.
    async fn users_for(&self, peer: Peer) -> Result<Arc<Users>> {
        let (users, ip) = (self.users_for_strangers().await?, peer.ip);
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

    /// However many ask, they take one thread and one connection to the catalog.
    async fn users_for_strangers(&self) -> Result<Arc<Users>> {
        let (asked_at, catalog) = (Instant::now(), self.catalog.clone());
        let mut last = self.last_read.clone().lock_owned().await;
        if let Some(read) = last.as_ref().filter(|read| read.current_at > asked_at) {
            // Whoever made that read may not have noted it yet, and an admission needs it.
            let directory = read.directory.clone()?;
            self.latest.lock().get_or_insert(directory.clone());
            return Ok(directory.users.clone());
        }
        let reading = blocking(move || {
            let began = Instant::now();
            let directory = catalog.refresh().and_then(|()| catalog.directory());
            // Whoever has waited as long as a statement would for a catalog that is away waits no more.
            let overdue = Instant::now().checked_sub(PATIENCE).filter(|_| directory.is_err());
            let current_at = overdue.map_or(began, |overdue| overdue.max(began));
            last.insert(Read { current_at, directory }).directory.clone()
        });
        let directory = reading.await?;
        Ok(self.latest.lock().insert(directory).users.clone())
    }

    async fn users(&self) -> Result<Arc<Users>> {
        let catalog = self.catalog.clone();
        let directory =
            blocking(move || catalog.refresh().and_then(|()| catalog.directory())).await?;
        Ok(self.latest.lock().insert(directory).users.clone())
    }
}

impl Engine {
    /// For protocols that send the password itself.
    pub async fn log_in(&self, peer: Peer, user: &str, password: &str) -> Result<Login> {
        match user == SSO_USER
            && matches!(self.logins.challenge(peer, user).await?, Challenge::Token)
        {
            true => self.sign_on(peer, password, None).await,
            false => self.logins.check(peer, user, password).await,
        }
    }
}

impl Login {
    /// For those who came before the first user.
    pub fn without_account(identity: Identity) -> Self {
        Self { token: token::issue(&identity.name, None, chrono::Utc::now()), identity }
    }
}

/// The key that their login was checked against. `None` if it has changed since, or they have no account.
fn token_key_of(identity: &Identity, users: &Users) -> Option<Vec<u8>> {
    let user = identity.account.and(users.named(&identity.name))?;
    (user.credential().token_key == identity.credential.token_key).then(|| user.token_key.clone())
}

fn login_ended() -> Error {
    Error::new(SqlState::INVALID_AUTHORIZATION, "the login is not valid any more")
        .with_hint("Log in again.")
}

fn verifier_of(user: &User) -> Option<Verifier> {
    Verifier::parse(user.verifier.as_ref().filter(|_| user.can_log_in)?)
}

#[cfg(test)]
mod tests {
    use pivotwell_catalog::{Commit, Scope};

    use super::*;

    #[tokio::test]
    async fn from_afar_it_takes_a_user_and_tls() {
        let folder = tempfile::tempdir().unwrap();
        let logins = Logins::new(Catalog::open(folder.path().join("catalog.db")).unwrap());
        let from = async |ip: &str, encrypted, password| {
            let peer = Peer { ip: ip.parse().unwrap(), encrypted };
            logins
                .check(peer, "admin", password)
                .await
                .map(|it| it.identity.admin)
                .map_err(|it| it.state)
        };
        let unwelcome = Err(SqlState::INVALID_AUTHORIZATION);
        assert_eq!(from("::ffff:127.0.0.1", false, "").await, Ok(true));
        assert_eq!(from("10.0.0.7", true, "").await, unwelcome);

        let local = Peer { ip: [127, 0, 0, 1].into(), encrypted: false };
        let early = logins.check(local, "admin", "").await.unwrap().token;
        assert!(logins.redeem(local, &early).await.is_ok());
        logins.ensure_admin("sesame").await.unwrap();
        assert!(logins.redeem(local, &early).await.is_err());
        assert_eq!(from("127.0.0.1", false, "").await, Err(SqlState::INVALID_PASSWORD));
        assert_eq!(from("10.0.0.7", false, "sesame").await, unwelcome);
        assert_eq!(from("10.0.0.7", true, "sesame").await, Ok(true));
    }

    #[tokio::test]
    async fn x8_a_proof_of_the_old_password_is_refused_after_the_change() {
        let folder = tempfile::tempdir().unwrap();
        let logins = Logins::new(Catalog::open(folder.path().join("catalog.db")).unwrap());
        let peer = Peer { ip: [127, 0, 0, 1].into(), encrypted: false };
        logins.ensure_admin("sesame").await.unwrap();
        let Ok(Challenge::Password(claim)) = logins.challenge(peer, "admin").await else {
            panic!("no password was asked for");
        };
        let proof = claim.verifier.client_key("sesame");
        logins.ensure_admin("barley").await.unwrap();
        let verdict = logins.judge(*claim, &proof).await.map(drop).map_err(|it| it.state);
        assert_eq!(verdict, Err(SqlState::INVALID_PASSWORD));
    }

    #[tokio::test]
    async fn sec13_a_session_that_begins_just_after_a_reset_cannot_set_the_password() {
        let folder = tempfile::tempdir().unwrap();
        let logins = Logins::new(Catalog::open(folder.path().join("catalog.db")).unwrap());
        let peer = Peer { ip: [127, 0, 0, 1].into(), encrypted: false };
        logins.ensure_admin("sesame").await.unwrap();
        let thief = logins.check(peer, "admin", "sesame").await.unwrap().identity;
        logins.ensure_admin("barley").await.unwrap();
        let owner = logins.check(peer, "admin", "barley").await.unwrap().identity;
        let set_password = |identity| {
            let transaction = logins.catalog.begin(Scope::Statement);
            let options = UserOptions { verifier: Some(Some("mine".into())), ..Default::default() };
            transaction.change_users(&UserChange::Alter { name: "admin".into(), options }).unwrap();
            let author = Some(logins.admission(identity).author(identity));
            transaction.commit(&Commit { author, ..Commit::default() }).map_err(|it| it.state)
        };
        assert_eq!(set_password(&thief), Err(SqlState::INSUFFICIENT_PRIVILEGE));
        assert_eq!(set_password(&owner), Ok(()));
    }

    #[tokio::test]
    async fn a_token_ends_with_its_password_or_its_time_and_cannot_be_edited() {
        let folder = tempfile::tempdir().unwrap();
        let logins = Logins::new(Catalog::open(folder.path().join("catalog.db")).unwrap());
        let peer = Peer { ip: [127, 0, 0, 1].into(), encrypted: false };
        logins.ensure_admin("sesame").await.unwrap();
        let Login { identity: admin, token } = logins.check(peer, "admin", "sesame").await.unwrap();
        logins.ensure_admin("sesame").await.unwrap();
        assert_eq!(logins.redeem(peer, &token).await, Ok(admin));
        assert!(logins.redeem(peer, &token.replacen('.', ".9", 1)).await.is_err());
        let tomorrow = chrono::Utc::now() + chrono::Duration::hours(26);
        assert_eq!(token::redeem(&logins.users().await.unwrap(), &token, tomorrow), None);
        logins.ensure_admin("barley").await.unwrap();
        assert!(logins.redeem(peer, &token).await.is_err());
    }
}
