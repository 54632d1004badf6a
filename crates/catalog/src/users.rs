//! Users, and what they may read.
//!
//! From the first user on there is always an administrator who can log in. No password is stored,
//! only what checks one. An id is never used again, and a grant goes with its user or its table.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_protocol::{Error, Identity, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::{Cached, Catalog, Transaction, values};

const VERSION: &str = "users";
/// Stands for every user in a grant.
pub const PUBLIC: &str = "public";
const PUBLIC_ID: i64 = 0;

#[derive(Serialize, Deserialize)]
pub struct User {
    pub id: i64,
    pub name: String,
    /// Without one, they cannot log in.
    #[serde(skip)]
    pub verifier: Option<String>,
    pub admin: bool,
    /// Every table, also those made later.
    pub reads_all: bool,
    /// Signs their tokens, and changes with their password.
    #[serde(skip)]
    pub token_key: Vec<u8>,
}

/// All users at one moment. Their secrets are not serialized.
#[derive(Serialize, Deserialize)]
pub struct Users {
    by_name: BTreeMap<String, User>,
    grants: BTreeSet<(String, i64)>,
    /// By the user's id, and so with those for all users first.
    settings: BTreeMap<(i64, String), String>,
    /// Rises with every change.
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Readable {
    Relations(Vec<String>),
    Everything,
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
    Grant {
        what: Readable,
        to: Vec<String>,
    },
    Revoke {
        what: Readable,
        from: Vec<String>,
    },
}

impl User {
    pub fn identity(&self) -> Identity {
        Identity { name: self.name.clone(), admin: self.admin, account: Some(self.id) }
    }
}

impl Users {
    pub(crate) const fn cache() -> Cached<Self> {
        Cached::new(VERSION, Self::load)
    }

    fn load(db: &Transaction) -> Result<Self> {
        let all = "SELECT id, name, verifier, admin, reads_all, token_key FROM users";
        let users = db.map(all, &[], |row| {
            let (id, name, verifier) = (row.get(0)?, row.get(1)?, row.get(2)?);
            let (admin, reads_all, token_key) = (row.get(3)?, row.get(4)?, row.get(5)?);
            Ok(User { id, name, verifier, admin, reads_all, token_key })
        })?;
        let all = "SELECT relation, user_id FROM grants";
        let grants = db.map(all, &[], |row| Ok((row.get(0)?, row.get(1)?)))?;
        let decoy_key = db.value("SELECT value FROM secrets WHERE name = 'decoy'", &[])?;
        let all = "SELECT user_id, name, value FROM user_settings";
        let settings = db.map(all, &[], |row| Ok(((row.get(0)?, row.get(1)?), row.get(2)?)))?;
        Ok(Self {
            settings: settings.into_iter().collect(),
            version: db.counter(VERSION)?,
            by_name: users.into_iter().map(|user| (user.name.clone(), user)).collect(),
            grants: grants.into_iter().collect(),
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

    /// Each relation with the name of a user who was granted it, or with [`PUBLIC`].
    pub fn grants(&self) -> Vec<(&str, &str)> {
        let names: BTreeMap<_, _> = self.all().map(|user| (user.id, &*user.name)).collect();
        let name = |id| names.get(id).copied().unwrap_or(PUBLIC);
        self.grants.iter().map(|(relation, id)| (&**relation, name(id))).collect()
    }

    /// Each with its user, its name and its value. Those for all users have none, and come first.
    pub fn settings(&self) -> Vec<(Option<&str>, &str, &str)> {
        let names: BTreeMap<_, _> = self.all().map(|user| (user.id, &*user.name)).collect();
        let settings = self.settings.iter();
        settings.map(|((id, name), value)| (names.get(id).copied(), &**name, &**value)).collect()
    }

    /// Someone who logged in earlier, with the rights that they have now.
    pub fn current(&self, earlier: &Identity) -> Result<Identity> {
        let Some(id) = earlier.account else { return Ok(earlier.clone()) };
        self.named(&earlier.name).filter(|user| user.id == id).map(User::identity).ok_or_else(
            || {
                let message = format!("user \"{}\" has been dropped", earlier.name);
                Error::new(SqlState::INVALID_AUTHORIZATION, message)
            },
        )
    }

    pub fn may_read(&self, reader: &Identity, relation: &str) -> bool {
        let granted = |id| self.grants.contains(&(relation.to_owned(), id));
        let user = self.named(&reader.name).filter(|user| Some(user.id) == reader.account);
        reader.admin || user.is_some_and(|it| it.reads_all || granted(it.id) || granted(PUBLIC_ID))
    }
}

impl Catalog {
    /// As of the last [`Self::refresh`].
    pub fn users(&self) -> Result<Arc<Users>> {
        self.0.users.get(self.database())
    }

    /// The names of all that can be granted.
    pub fn grantable(&self) -> Result<Vec<String>> {
        self.database().read(relations)
    }

    pub fn change_users(&self, change: &UserChange) -> Result<()> {
        self.write_stamped(|db| {
            let version = db.advance(VERSION, 1)?;
            match change {
                UserChange::Create { name, options } => create(db, version, name, options),
                UserChange::Alter { name, options } => alter(db, id_of(db, name)?, options),
                UserChange::Drop { names, if_exists } => {
                    names.iter().try_for_each(|name| remove(db, name, *if_exists))
                }
                UserChange::Set { user, name, value } => {
                    set(db, user.as_ref().map_or(Ok(PUBLIC_ID), |it| id_of(db, it))?, name, value)
                }
                UserChange::Grant { what, to } => grant(db, what, to, true),
                UserChange::Revoke { what, from } => grant(db, what, from, false),
            }?;
            keep_an_administrator(db, change)
        })
    }
}

/// Belongs in the transaction that drops `relation`, so that no later one inherits its readers.
pub(crate) fn forget_grants(db: &Transaction, relation: &str) -> Result<()> {
    match db.execute("DELETE FROM grants WHERE relation = $1", &values![relation])? {
        0 => Ok(()),
        _ => db.advance(VERSION, 1).map(drop),
    }
}

fn relations(db: &Transaction) -> Result<Vec<String>> {
    db.map("SELECT name FROM tables UNION ALL SELECT name FROM views", &[], |row| row.get(0))
}

fn create(db: &Transaction, id: u64, name: &str, options: &UserOptions) -> Result<()> {
    if name == PUBLIC || name.starts_with("pg_") {
        let message = format!("the user name \"{name}\" is reserved");
        return Err(Error::new(SqlState::RESERVED_NAME, message));
    }
    let insert = "INSERT INTO users VALUES ($1, $2, NULL, 0, 0, $3) ON CONFLICT DO NOTHING";
    if db.execute(insert, &values![id, name, secret()])? == 0 {
        let message = format!("user \"{name}\" already exists");
        return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
    }
    let insert = "INSERT INTO secrets VALUES ('decoy', $1) ON CONFLICT DO NOTHING";
    db.execute(insert, &values![secret()])?;
    alter(db, id as i64, options)
}

fn alter(db: &Transaction, id: i64, UserOptions { verifier, admin }: &UserOptions) -> Result<()> {
    if let Some(verifier) = verifier {
        let update = "UPDATE users SET verifier = $1, token_key = $2 WHERE id = $3";
        db.execute(update, &values![verifier, secret(), id])?;
    }
    if let Some(admin) = admin {
        db.execute("UPDATE users SET admin = $1 WHERE id = $2", &values![admin, id])?;
    }
    Ok(())
}

fn set(db: &Transaction, id: i64, name: &Option<String>, value: &Option<String>) -> Result<()> {
    let reset = "DELETE FROM user_settings WHERE user_id = $1 AND name = coalesce($2, name)";
    db.execute(reset, &values![id, name])?;
    if value.is_some() {
        db.execute("INSERT INTO user_settings VALUES ($1, $2, $3)", &values![id, name, value])?;
    }
    Ok(())
}

fn remove(db: &Transaction, name: &str, if_exists: bool) -> Result<()> {
    match db.value::<i64>("DELETE FROM users WHERE name = $1 RETURNING id", &values![name])? {
        Some(id) => {
            db.execute("DELETE FROM grants WHERE user_id = $1", &values![id])?;
            set(db, id, &None, &None)
        }
        None if if_exists => Ok(()),
        None => Err(undefined(name)),
    }
}

fn grant(db: &Transaction, what: &Readable, users: &[String], given: bool) -> Result<()> {
    let Readable::Relations(wanted) = what else {
        let rows = users.iter().map(|name| Ok(values![given, id_of(db, name)?]));
        let update = "UPDATE users SET reads_all = $1 WHERE id = $2";
        return db.execute_each(update, rows.collect::<Result<Vec<_>>>()?).map(drop);
    };
    let existing = BTreeSet::from_iter(relations(db)?);
    if let Some(missing) = wanted.iter().find(|name| !existing.contains(*name)) {
        let message = format!("relation \"{missing}\" does not exist");
        return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
    }
    let change = match given {
        true => "INSERT INTO grants VALUES ($1, $2) ON CONFLICT DO NOTHING",
        false => "DELETE FROM grants WHERE relation = $1 AND user_id = $2",
    };
    users.iter().try_for_each(|name| {
        let id = if name == PUBLIC { PUBLIC_ID } else { id_of(db, name)? };
        db.execute_each(change, wanted.iter().map(|relation| values![relation, id])).map(drop)
    })
}

fn keep_an_administrator(db: &Transaction, change: &UserChange) -> Result<()> {
    let exists = |sql| db.value::<i64>(sql, &[]).map(|found| found.is_some());
    // The secret is made with the first user.
    if !exists("SELECT CAST(1 AS BIGINT) FROM secrets WHERE name = 'decoy'")?
        || exists("SELECT id FROM users WHERE admin = 1 AND verifier IS NOT NULL LIMIT 1")?
    {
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

fn id_of(db: &Transaction, name: &str) -> Result<i64> {
    db.value("SELECT id FROM users WHERE name = $1", &values![name])?.ok_or_else(|| undefined(name))
}

fn undefined(name: &str) -> Error {
    Error::new(SqlState::UNDEFINED_OBJECT, format!("user \"{name}\" does not exist"))
}

fn secret() -> Vec<u8> {
    rand::random::<[u8; 32]>().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::on_each_backend;

    fn create(name: &str, admin: bool) -> UserChange {
        let options = UserOptions { verifier: Some(Some("v".into())), admin: Some(admin) };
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
            assert!(!catalog.users().unwrap().may_read(&bob, "scans"));
            let to = vec!["bob".to_owned()];
            let what = Readable::Relations(vec!["missing".into()]);
            let missing = change(UserChange::Grant { what, to: to.clone() });
            assert_eq!(missing, Err(SqlState::UNDEFINED_TABLE));
            change(UserChange::Grant { what: Readable::Everything, to }).unwrap();
            assert!(catalog.users().unwrap().may_read(&bob, "scans"));

            change(remove("bob")).unwrap();
            change(create("bob", false)).unwrap();
            let users = catalog.users().unwrap();
            assert!(users.current(&bob).is_err());
            assert!(!users.may_read(&users.named("bob").unwrap().identity(), "scans"));
        });
    }
}
