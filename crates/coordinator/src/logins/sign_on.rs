//! From a token of the identity provider to a user, and from its groups to their roles.
//!
//! A role stands for the group that its setting [`SSO_GROUP`] names. Whoever is in such a group becomes a user at
//! their first login, and at each login a member of just those of these roles whose groups they are in. A user who was
//! made in another way, or for another account of the provider, is never theirs, whatever its name.

use pivotwell_catalog::{
    Catalog, Directory, DirectoryChange, GrantAction, GrantChange, Object, Privilege, RoleId,
    SIGNS_ON, Scope, User, UserChange, UserOptions,
};
use pivotwell_listener::Peer;
use pivotwell_protocol::{Error, Identity, Result, SqlState};

use super::oidc::{Account, Provider};
use super::{Login, Logins};
use crate::blocking::blocking;
use crate::session::Engine;

/// The name under which a client sends a token as its password.
pub const SSO_USER: &str = "sso";
pub const SSO_GROUP: &str = "pivotwell.sso_group";
const LONGEST_NAME_BYTES: usize = 63;
/// Another login may make the same changes.
const MOST_TRIES: usize = 4;

/// What the directory lacks to agree with a token.
struct Enrolment {
    creation: Option<UserChange>,
    memberships: Vec<DirectoryChange>,
    is_in_a_group: bool,
}

impl Logins {
    /// Fails for a peer who may not send a token.
    pub async fn provider_for(&self, peer: Peer) -> Result<&Provider> {
        self.users_for(peer).await?;
        self.provider.as_ref().ok_or_else(|| refusal("this cluster has no single sign-on"))
    }
}

impl Engine {
    /// The token must have the `nonce`, if one was asked for.
    pub async fn sign_on(&self, peer: Peer, token: &str, nonce: Option<&str>) -> Result<Login> {
        let outcome = async {
            let account = self.logins.provider_for(peer).await?.verify(token, nonce).await?;
            self.enrol(&account).await
        };
        let failed = |error: &Error| {
            tracing::warn!(peer = %peer.ip, reason = error.message, "a login failed");
        };
        Ok(self.logins.let_in(&outcome.await.inspect_err(failed)?, peer))
    }

    async fn enrol(&self, account: &Account) -> Result<User> {
        let mut failure = Error::internal("a user's groups keep changing");
        for _ in 0..MOST_TRIES {
            self.logins.users().await?;
            let directory = self.logins.latest().ok_or_else(|| failure.clone())?;
            let needed = Enrolment::of(account, &directory)?;
            if needed.creation.is_none() && needed.memberships.is_empty() {
                let user = directory.users.named(&account.name).filter(|_| needed.is_in_a_group);
                return user.cloned().ok_or_else(|| {
                    refusal(format!("{} is in no group that a role stands for", account.name))
                        .with_hint(format!("ALTER ROLE … SET {SSO_GROUP} = '…' names one."))
                });
            }
            // An old catalog that had a commit of its own could no longer be recovered.
            self.storage.await_proof().await?;
            let (catalog, account) = (self.catalog().clone(), account.clone());
            match blocking(move || Enrolment::commit(&account, &catalog)).await {
                Ok(()) => self.storage.confirm_changes().await?,
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}

impl Enrolment {
    fn of(account: &Account, directory: &Directory) -> Result<Self> {
        let (name, verifier) = (&account.name, format!("{SIGNS_ON}{}", account.id));
        let user = directory.users.named(name);
        let is_unfit = |it: char| it == ':' || it.is_control();
        if name.is_empty() || name.len() > LONGEST_NAME_BYTES || name.contains(is_unfit) {
            return Err(refusal("the token's name for its user cannot be a user's here"));
        }
        let is_theirs = |it: &User| it.can_log_in && it.verifier.as_ref() == Some(&verifier);
        if !user.is_none_or(is_theirs) || name == SSO_USER {
            return Err(refusal(format!(
                "the user {name} is locked out, or is not this account's"
            )));
        }
        let (mut memberships, mut is_in_a_group) = (Vec::new(), false);
        for (role, setting, group) in directory.users.settings() {
            let role = role.filter(|it| setting == SSO_GROUP && it != name);
            let Some(role) = role.and_then(|it| directory.users.named(it)) else { continue };
            let is_member = directory.memberships().any(|(of, grant)| {
                (of.0, Some(grant.grantee.0)) == (role.id, user.map(|it| it.id))
                    && grant.grantor == RoleId::CLUSTER
            });
            let belongs = account.groups.iter().any(|it| it == group);
            is_in_a_group |= belongs;
            let action = match (belongs, is_member) {
                (true, false) => GrantAction::Grant { with_option: false },
                (false, true) => GrantAction::Revoke { only_option: false, cascade: true },
                _ => continue,
            };
            let (privileges, grantees) = (vec![Privilege::Member], vec![name.clone()]);
            let change = GrantChange { action, privileges, on_columns: Vec::new(), grantees };
            memberships.push(DirectoryChange::Grant(Object::Role(role.name.clone()), change));
        }
        let options = UserOptions { verifier: Some(Some(verifier.clone())), ..Default::default() };
        let creation = UserChange::Create { name: name.clone(), options };
        let creation = (user.is_none() && is_in_a_group).then_some(creation);
        Ok(Self { creation, memberships, is_in_a_group })
    }

    fn commit(account: &Account, catalog: &Catalog) -> Result<()> {
        catalog.refresh()?;
        let own = catalog.begin(Scope::Change);
        let Self { creation, memberships, .. } = Self::of(account, &*own.directory()?)?;
        own.act_as(Identity::trusted(SSO_USER).into());
        creation.iter().try_for_each(|it| own.change_users(it))?;
        own.change_directory(memberships)?;
        own.commit(&Default::default())
    }
}

pub(super) fn refusal(why: impl std::fmt::Display) -> Error {
    Error::new(SqlState::INVALID_PASSWORD, format!("single sign-on failed: {why}"))
}
