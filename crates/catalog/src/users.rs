//! Users and groups, with their passwords and settings. Their rights are in the [directory](crate::Directory).
//!
//! From the first user on there is always an administrator who can log in. No password is stored,
//! only what checks one. An id is never used again.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use pivotwell_protocol::{Credential, Error, Identity, Result, SqlState};
use serde::{Deserialize, Serialize, Serializer};

use crate::contents::Edit;
use crate::{Catalog, Transaction, values};

/// The counter of the users and of the directory.
pub(crate) const VERSION: &str = "users";
/// Stands for every user in a grant.
pub const PUBLIC: &str = "public";
const PUBLIC_ID: i64 = 0;
/// Begins the verifier of one who has no password, but an account at an identity provider.
pub const SIGNS_ON: &str = "OIDC$";
/// One more ends all of the user's tokens.
const MOST_ENDED_TOKENS: usize = 256;
const SECRET_BYTES: usize = 32;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct User {
    pub id: i64,
    pub name: String,
    /// Without one, they are locked out.
    #[serde(serialize_with = "without_its_text")]
    pub verifier: Option<String>,
    /// Each ends the sessions from before it, also if a new password follows at once.
    lock_outs: u64,
    pub admin: bool,
    /// False after `NOLOGIN`, which keeps the password.
    pub can_log_in: bool,
    /// Every table, also those made later.
    pub reads_all: bool,
    /// Signs their tokens, and changes with their password.
    #[serde(skip)]
    pub token_key: Vec<u8>,
    /// The ids of the tokens under that key with which they have logged out.
    #[serde(skip)]
    pub ended_tokens: BTreeSet<String>,
}

/// All users at one moment. Their secrets are not serialized.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Users {
    by_name: BTreeMap<String, User>,
    names: BTreeMap<i64, String>,
    /// By the user's id, and so with those for all users first.
    settings: BTreeMap<(i64, String), String>,
    /// Rises with every change, also to names and rights.
    pub version: u64,
    /// From which the salts of users who do not exist are made, alike on every coordinator.
    #[serde(skip)]
    pub decoy_key: Vec<u8>,
}

/// `None` leaves a property as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UserOptions {
    pub verifier: Option<Option<String>>,
    pub admin: Option<bool>,
    pub can_log_in: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UserChange {
    Create {
        name: String,
        options: UserOptions,
    },
    Alter {
        name: String,
        options: UserOptions,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
    /// For one user, or for all. With no value it resets, and with no name it resets everything.
    Set {
        user: Option<String>,
        name: Option<String>,
        value: Option<String>,
    },
    /// Grants or revokes `pg_read_all_data`.
    ReadAll {
        users: Vec<String>,
        is_granted: bool,
    },
    /// Ids sort by age, and those before `oldest_valid` need no longer be kept.
    EndToken {
        name: String,
        id: String,
        oldest_valid: String,
    },
}

/// The client on whose behalf something commits.
#[derive(Clone)]
pub struct Author {
    pub identity: Identity,
    /// Of the password that the session has set since its login, if it has.
    pub verifier: Option<String>,
}

impl Author {
    /// Fails if their login no longer holds for `edits`, given the `users` that have committed by now.
    /// The rights that an edit needs are checked as it is applied, for the actor that it follows.
    pub(crate) fn check(&self, users: &Users, edits: &[Edit]) -> Result<()> {
        let now = users.current(&self.identity)?;
        let known = self.verifier.as_ref().map(|it| fingerprint(Some(it)));
        let known = known.unwrap_or(self.identity.credential.verifier);
        // Without an actor, an edit is applied with the cluster's own rights.
        let mut unattributed = edits.iter().take_while(|it| !matches!(it, Edit::ActAs(_)));
        if !unattributed.all(Edit::changes_nothing) {
            now.require_admin("commit this change")?;
        }
        if now.account.is_some()
            && edits.iter().any(|it| it.password_change_of(&now.name).is_some())
            && users.named(&now.name).is_some_and(|it| it.credential().verifier != known)
        {
            let message = "permission denied: the password has changed since this session began";
            return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                .with_hint("Connect again, with the new password."));
        }
        Ok(())
    }
}

impl Edit {
    /// Its options, if it gives `user` a password.
    pub(crate) fn password_change_of(&self, user: &str) -> Option<&UserOptions> {
        let Self::Users(UserChange::Alter { name, options }) = self else { return None };
        (name == user && matches!(options.verifier, Some(Some(_)))).then_some(options)
    }
}

impl User {
    pub fn identity(&self) -> Identity {
        let (name, credential) = (self.name.clone(), self.credential());
        Identity { name, admin: self.admin, account: Some(self.id), credential }
    }

    pub fn credential(&self) -> Credential {
        Credential {
            lock_outs: self.lock_outs,
            verifier: fingerprint(self.verifier.as_ref()),
            token_key: fingerprint(&self.token_key),
        }
    }

    pub fn signs_on(&self) -> bool {
        self.verifier.as_ref().is_some_and(|it| it.starts_with(SIGNS_ON))
    }

    fn is_locked_out(&self) -> bool {
        self.verifier.is_none() || !self.can_log_in
    }

    /// The column `token_key`: the key, and then the count of lock-outs if there have been any.
    fn stored_key(&self) -> Vec<u8> {
        let count = (self.lock_outs > 0).then(|| self.lock_outs.to_le_bytes());
        self.token_key.iter().copied().chain(count.into_iter().flatten()).collect()
    }

    fn end_token(&mut self, id: &str, oldest_valid: &str) {
        self.ended_tokens = self.ended_tokens.split_off(oldest_valid);
        self.ended_tokens.insert(id.into());
        if self.ended_tokens.len() > MOST_ENDED_TOKENS {
            self.end_all_tokens();
        }
    }

    fn end_all_tokens(&mut self) {
        (self.token_key, self.ended_tokens) = (secret(), BTreeSet::new());
    }
}

impl Users {
    pub(crate) fn load(db: &Transaction) -> Result<Self> {
        let all = "SELECT id, name, verifier, admin, reads_all, token_key, ended_tokens, can_log_in
                   FROM users";
        let users = db.map(all, &[], |row| {
            let (id, name, verifier) = (row.get(0)?, row.get(1)?, row.get(2)?);
            let (admin, reads_all) = (row.get(3)?, row.get(4)?);
            let mut token_key: Vec<u8> = row.get(5)?;
            let count = token_key.split_off(SECRET_BYTES.min(token_key.len()));
            let lock_outs = count.try_into().map_or(0, u64::from_le_bytes);
            let ended_tokens = row.get::<String>(6)?.split_whitespace().map(Into::into).collect();
            Ok(User {
                id,
                name,
                verifier,
                lock_outs,
                admin,
                can_log_in: row.get(7)?,
                reads_all,
                token_key,
                ended_tokens,
            })
        })?;
        let decoy_key = db.value("SELECT value FROM secrets WHERE name = 'decoy'", &[])?;
        let all = "SELECT user_id, name, value FROM user_settings";
        let settings = db.map(all, &[], |row| Ok(((row.get(0)?, row.get(1)?), row.get(2)?)))?;
        Ok(Self {
            settings: settings.into_iter().collect(),
            version: db.counter(VERSION)?,
            names: users.iter().map(|user| (user.id, user.name.clone())).collect(),
            by_name: users.into_iter().map(|user| (user.name.clone(), user)).collect(),
            decoy_key: decoy_key.unwrap_or_default(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    pub fn named(&self, name: &str) -> Option<&User> {
        self.by_name.get(name)
    }

    pub fn all(&self) -> impl Iterator<Item = &User> {
        self.by_name.values()
    }

    pub fn by_id(&self, id: i64) -> Option<&User> {
        self.named(self.names.get(&id)?)
    }

    /// Each with its user, its name and its value. Those for all users have none, and come first.
    pub fn settings(&self) -> Vec<(Option<&str>, &str, &str)> {
        let settings = self.settings.iter();
        settings
            .map(|((id, name), value)| (self.names.get(id).map(String::as_str), &**name, &**value))
            .collect()
    }

    /// Someone who logged in earlier, with the rights that they have now.
    pub fn current(&self, earlier: &Identity) -> Result<Identity> {
        let Some(id) = earlier.account else { return Ok(earlier.clone()) };
        let fate = match self.named(&earlier.name).filter(|user| user.id == id) {
            Some(it) if !it.is_locked_out() && it.lock_outs <= earlier.credential.lock_outs => {
                return Ok(Identity { admin: it.admin, ..earlier.clone() });
            }
            Some(_) => "locked out",
            None => "dropped",
        };
        let message = format!("user \"{}\" has been {fate}", earlier.name);
        Err(Error::new(SqlState::INVALID_AUTHORIZATION, message))
    }
}

impl Catalog {
    /// As of the last [`Self::refresh`].
    pub fn users(&self) -> Result<Arc<Users>> {
        self.directory().map(|it| it.users.clone())
    }

    pub fn change_users(&self, change: &UserChange) -> Result<()> {
        self.edit([Edit::Users(change.clone())])
    }
}

impl UserChange {
    pub(crate) fn withdraws_access(&self) -> bool {
        match self {
            Self::Drop { .. } | Self::EndToken { .. } => true,
            Self::ReadAll { is_granted, .. } => !is_granted,
            Self::Alter { options, .. } => {
                options.admin != Some(true)
                    && options.can_log_in != Some(true)
                    && !matches!(options.verifier, Some(Some(_)))
            }
            Self::Create { .. } | Self::Set { .. } => false,
        }
    }

    pub(crate) fn only_sets_password_of(&self, user: &str) -> bool {
        matches!(self, Self::Alter { name, options } if name == user
            && matches!(options, UserOptions { verifier: Some(Some(_)), admin: None, can_log_in: None }))
    }
}

impl Users {
    /// After an error it may have applied a part.
    pub(crate) fn apply(&mut self, change: &UserChange) -> Result<()> {
        self.version += 1;
        match change {
            UserChange::Create { name, options } => self.create(name, options)?,
            UserChange::Alter { name, options } => self.alter(name, options)?,
            UserChange::Drop { names, if_exists } => {
                names.iter().try_for_each(|name| self.remove(name, *if_exists))?
            }
            UserChange::Set { user, name, value } => {
                let id = user.as_ref().map_or(Ok(PUBLIC_ID), |it| Ok(self.existing(it)?.id))?;
                self.settings
                    .retain(|it, _| it.0 != id || name.as_ref().is_some_and(|name| *name != it.1));
                self.settings.extend(name.clone().map(|name| (id, name)).zip(value.clone()));
            }
            UserChange::ReadAll { users, is_granted } => {
                for name in users {
                    self.existing(name)?.reads_all = *is_granted;
                }
            }
            UserChange::EndToken { name, id, oldest_valid } => {
                self.existing(name)?.end_token(id, oldest_valid)
            }
        }
        self.keep_an_administrator(change)
    }

    /// The users of a `backup`, in the place of these. A cluster that has had users is never left without any.
    pub(crate) fn restored(&self, backup: &Self) -> Self {
        let mut users = if backup.is_empty() { self.clone() } else { backup.clone() };
        users.settings.extend(backup.settings.clone());
        users.version = self.version.max(backup.version) + 1;
        users.decoy_key.clone_from(&self.decoy_key);
        if users.decoy_key.is_empty() && !users.is_empty() {
            users.decoy_key = secret();
        }
        users
    }

    fn existing(&mut self, name: &str) -> Result<&mut User> {
        self.by_name.get_mut(name).ok_or_else(|| undefined(name))
    }

    fn create(&mut self, name: &str, options: &UserOptions) -> Result<()> {
        if [PUBLIC, "none"].contains(&name) || name.starts_with("pg_") {
            let message = format!("the user name \"{name}\" is reserved");
            return Err(Error::new(SqlState::RESERVED_NAME, message));
        }
        if self.by_name.contains_key(name) {
            let message = format!("user \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        let user = User {
            id: self.version as i64,
            name: name.into(),
            verifier: None,
            lock_outs: 0,
            admin: false,
            can_log_in: true,
            reads_all: false,
            token_key: secret(),
            ended_tokens: BTreeSet::new(),
        };
        self.names.insert(user.id, name.into());
        self.by_name.insert(name.into(), user);
        if self.decoy_key.is_empty() {
            self.decoy_key = secret();
        }
        self.alter(name, options)
    }

    fn alter(&mut self, name: &str, options: &UserOptions) -> Result<()> {
        let UserOptions { verifier, admin, can_log_in } = options;
        let user = self.existing(name)?;
        if let Some(verifier) = verifier {
            user.verifier = verifier.clone();
            user.lock_outs += u64::from(verifier.is_none());
            user.end_all_tokens();
        }
        if *can_log_in == Some(false) {
            user.lock_outs += 1;
            user.end_all_tokens();
        }
        user.can_log_in = can_log_in.unwrap_or(user.can_log_in);
        user.admin = admin.unwrap_or(user.admin);
        Ok(())
    }

    fn remove(&mut self, name: &str, if_exists: bool) -> Result<()> {
        let Some(User { id, .. }) = self.by_name.remove(name) else {
            return if if_exists { Ok(()) } else { Err(undefined(name)) };
        };
        self.names.remove(&id);
        self.settings.retain(|(user, _), _| *user != id);
        Ok(())
    }

    fn keep_an_administrator(&self, change: &UserChange) -> Result<()> {
        // The key is made with the first user.
        if self.decoy_key.is_empty() || self.all().any(|it| it.admin && !it.is_locked_out()) {
            return Ok(());
        }
        let (message, hint) = match change {
            UserChange::Create { name, .. } => (
                "the first user must be an administrator, with a password",
                format!("CREATE USER {name} WITH SUPERUSER PASSWORD '…'"),
            ),
            _ => (
                "that would leave no administrator who can log in",
                "Make another user a SUPERUSER first.".into(),
            ),
        };
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(hint))
    }
}

/// Turns the rows of the users `before` into those of the users `after`.
pub(crate) fn save(db: &Transaction, before: &Users, after: &Users) -> Result<()> {
    if before.version == after.version {
        return Ok(());
    }
    db.advance(VERSION, after.version - before.version)?;
    let gone = before.all().filter(|user| after.named(&user.name) != Some(user));
    db.execute_each("DELETE FROM users WHERE id = $1", gone.map(|user| values![user.id]))?;
    let new = after.all().filter(|user| before.named(&user.name) != Some(user));
    db.execute_each(
        "INSERT INTO users VALUES ($1, $2, $3, $4, $5, $6, $7, $8)",
        new.map(|it| {
            let ended = Vec::from_iter(it.ended_tokens.iter().cloned()).join(" ");
            let User { id, name, verifier, admin, can_log_in, reads_all, .. } = it;
            values![id, name, verifier, admin, reads_all, it.stored_key(), ended, can_log_in]
        }),
    )?;
    for (sql, from, without) in [
        (
            "DELETE FROM user_settings WHERE user_id = $1 AND name = $2 AND value = $3",
            before,
            after,
        ),
        ("INSERT INTO user_settings VALUES ($1, $2, $3)", after, before),
    ] {
        let settings = from.settings.iter().filter(|it| without.settings.get(it.0) != Some(it.1));
        db.execute_each(sql, settings.map(|((id, name), value)| values![id, name, value]))?;
    }
    if before.decoy_key != after.decoy_key {
        crate::replica_keys::require_a_backup_with_the_key(db)?;
        db.execute("INSERT INTO secrets VALUES ('decoy', $1)", &values![after.decoy_key])?;
    }
    Ok(())
}

fn without_its_text<S: Serializer>(secret: &Option<String>, to: S) -> Result<S::Ok, S::Error> {
    secret.as_ref().map(|_| "").serialize(to)
}

pub(crate) fn undefined(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("user \"{name}\" does not exist"))
}

fn fingerprint(secret: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(secret)
}

fn secret() -> Vec<u8> {
    rand::random::<[u8; SECRET_BYTES]>().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::on_each_backend;
    use crate::{
        DirectoryChange, GrantAction, GrantChange, Object, Privilege, QualifiedName,
        TableDefinition,
    };

    fn bob_reads_scans(catalog: &Catalog) -> bool {
        let directory = catalog.directory().unwrap();
        let bob = directory.principal_of(directory.role_id("bob").unwrap());
        directory.is_open_to(&bob, directory.relation(&QualifiedName::from_text("scans")).unwrap())
    }

    fn create(name: &str, admin: bool) -> UserChange {
        let options =
            UserOptions { verifier: Some(Some("v".into())), admin: Some(admin), can_log_in: None };
        UserChange::Create { name: name.into(), options }
    }

    fn remove(name: &str) -> UserChange {
        UserChange::Drop { names: vec![name.into()], if_exists: false }
    }

    #[test]
    fn an_administrator_remains_and_a_name_that_returns_inherits_nothing() {
        on_each_backend(|location| {
            let catalog = Catalog::open(location).unwrap();
            let change = |change| catalog.change_users(&change).map_err(|error| error.state);
            let refused = Err(SqlState::NOT_IN_PREREQUISITE_STATE);
            assert_eq!(change(create("bob", false)), refused);
            assert!(catalog.users().unwrap().is_empty());
            change(create("ada", true)).unwrap();
            assert_eq!(change(remove("ada")), refused);
            assert_eq!(change(create("ada", false)), Err(SqlState::DUPLICATE_OBJECT));

            change(create("bob", false)).unwrap();
            let bob = catalog.users().unwrap().named("bob").unwrap().identity();
            let scans =
                TableDefinition::stored("scans".into(), arrow::datatypes::Schema::empty().into());
            catalog.create_table(scans, Default::default(), false).unwrap();
            assert!(!bob_reads_scans(&catalog));
            let users = vec!["bob".to_owned()];
            let grant = GrantChange {
                action: GrantAction::Grant { with_option: false },
                privileges: vec![Privilege::Select],
                on_columns: vec![],
                grantees: users.clone(),
            };
            let missing = Object::Relation(QualifiedName::from_text("missing"));
            let missing = catalog.change_directory([DirectoryChange::Grant(missing, grant)]);
            assert_eq!(missing.map_err(|it| it.state), Err(SqlState::UNDEFINED_TABLE));
            change(UserChange::ReadAll { users, is_granted: true }).unwrap();
            assert!(bob_reads_scans(&catalog));

            change(remove("bob")).unwrap();
            change(create("bob", false)).unwrap();
            let users = catalog.users().unwrap();
            assert!(users.current(&bob).is_err());
            assert!(!bob_reads_scans(&catalog));
        });
    }
}
