//! Encrypts the replicas' records, so that every backup of the catalog can read them and no worker can.
//!
//! ```text
//!   the length of what is sealed: 8 bytes | a nonce: 12 | what is sealed
//! ```
//!
//! The length's top bit is set for a frame of a record, and not for a key or an earlier version's record.
//!
//! The catalog has a key for that. A backup of a version that kept no replicas lacks it, and reads them thus:
//!
//! - If it has users, by their secret. A snapshot begins with the key, sealed by that secret.
//! - If not, it has no secret at all. The records of such a cluster are sealed by its id, which workers
//!   know, until it gets its first user. It needs a new backup before that.
//!
//! Each restore of such a backup draws another key, so the backups of one cluster may have several. Each
//! key is also an X25519 secret, whose public key is replicated. A snapshot then begins with the public key
//! of its own, in the place of what is sealed, and with its key, sealed by what it shares with each other one.

use itertools::Itertools;
use pivotwell_protocol::{Error, Result, SqlState};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

use crate::replica_records::begin_lineage;
use crate::{Transaction, values};

const KEY: &str = "archive";
/// Begins the name of each public key.
const PUBLIC_KEY: &str = "public key ";
const USERS_SECRET: &str = "decoy";
/// A counter that is there from an upgrade until the next backup.
pub(crate) const BACKUPS_LACK_KEY: &str = "backups lack the key";
/// One that is there from that upgrade on.
const HAD_KEYLESS_BACKUPS: &str = "had keyless backups";

/// A bit of the length.
const IS_FRAME: u64 = 1 << 63;

type Key = [u8; 32];

pub(crate) enum Opened {
    Frame(Vec<u8>),
    /// As earlier versions wrote them.
    WholeRecord(Vec<u8>),
}

pub(crate) struct Keys {
    own: Key,
    of_users: Option<Key>,
    of_cluster: Option<Key>,
    /// Of all keys that the cluster's backups may have.
    public: Vec<Key>,
    /// What the beginning of a snapshot has given: a key that is shared with its writer, and then its own.
    unwrapped: Option<Key>,
}

impl Keys {
    pub fn read(db: &Transaction) -> Result<Self> {
        let own = secret(db, KEY)?.and_then(|it| it.try_into().ok());
        let sql = "SELECT id FROM cluster, counters WHERE name = $1";
        let cluster = db.value::<String>(sql, &values![HAD_KEYLESS_BACKUPS])?;
        let sql = "SELECT value FROM secrets WHERE name LIKE $1";
        let public: Vec<Vec<u8>> =
            db.map(sql, &values![format!("{PUBLIC_KEY}%")], |row| row.get(0))?;
        Ok(Self {
            own: own.ok_or_else(|| Error::internal("the catalog has no key"))?,
            of_users: secret(db, USERS_SECRET)?.map(derive),
            of_cluster: cluster.map(derive),
            public: public.into_iter().filter_map(|it| it.try_into().ok()).collect(),
            unwrapped: None,
        })
    }

    /// What a snapshot begins with.
    pub fn head(&self) -> Result<Vec<u8>> {
        self.of_users.map_or(Ok(Vec::new()), |of_users| self.wrap_own(of_users))
    }

    pub fn seal(&self, frame: Vec<u8>) -> Result<Vec<u8>> {
        seal(
            &self.of_cluster.filter(|_| self.of_users.is_none()).unwrap_or(self.own),
            frame,
            IS_FRAME,
        )
    }

    /// For every backup that lacks the key.
    fn wrap_own(&self, of_users: Key) -> Result<Vec<u8>> {
        let own_public = public_key(self.own);
        let others = self.public.iter().filter(|it| **it != own_public);
        let mut wrappers = Vec::from_iter(others.map(|it| self.shared_with(*it)));
        let mut head = Vec::new();
        if !wrappers.is_empty() {
            head = piece(0, [0; NONCE_LEN], &own_public);
        }
        wrappers.extend(Some(of_users).filter(|it| *it != self.own));
        for wrapper in wrappers {
            head.extend(seal(&wrapper, self.own.into(), 0)?);
        }
        Ok(head)
    }

    fn shared_with(&self, public: Key) -> Key {
        derive(x25519(self.own, public))
    }

    /// Takes the next frame or record from `take`, which gives so many bytes, or all that are left.
    /// `None` if it is damaged, or has another key.
    pub fn open_next(
        &mut self,
        mut take: impl FnMut(u64) -> Result<Vec<u8>>,
    ) -> Result<Option<Opened>> {
        loop {
            let Ok(length) = take(size_of::<u64>() as u64)?.try_into().map(u64::from_le_bytes)
            else {
                return Ok(None);
            };
            let (nonce, sealed) = (take(NONCE_LEN as u64)?, take(length & !IS_FRAME)?);
            if length & IS_FRAME != 0 {
                return Ok(self.open(&nonce, &sealed).map(Opened::Frame));
            }
            // No record is as short as a key.
            if let Ok(writer) = sealed[..].try_into() {
                self.unwrapped = Some(self.shared_with(writer));
            } else if sealed.len() == size_of::<Key>() + CHACHA20_POLY1305.tag_len() {
                // It may be sealed for other backups.
                let key = self.open(&nonce, &sealed).and_then(|key| key.try_into().ok());
                self.unwrapped = key.or(self.unwrapped);
            } else {
                return Ok(self.open(&nonce, &sealed).map(Opened::WholeRecord));
            }
        }
    }

    fn open(&self, nonce: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let keys = [self.unwrapped, Some(self.own), self.of_users, self.of_cluster];
        keys.iter().flatten().find_map(|key| {
            let (nonce, mut bytes) =
                (Nonce::try_assume_unique_for_key(nonce).ok()?, sealed.to_vec());
            let length =
                cipher(key).ok()?.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.len();
            bytes.truncate(length);
            Some(bytes)
        })
    }
}

/// Unless the catalog has one.
pub(crate) fn make_key(db: &Transaction) -> Result<()> {
    let of_users = secret(db, USERS_SECRET)?.map(derive);
    if add_secret(db, KEY, of_users.unwrap_or_else(rand::random))?
        && of_users.is_none()
        && db.value::<u64>("SELECT count(*) FROM backups", &[])? > Some(0)
    {
        db.advance(BACKUPS_LACK_KEY, 1)?;
        db.advance(HAD_KEYLESS_BACKUPS, 1)?;
    }
    publish_key(db)
}

/// Has the replicas tell whatever catalog recovers from them that backups may have this one's key.
pub(crate) fn publish_key(db: &Transaction) -> Result<()> {
    let public = public_key(Keys::read(db)?.own);
    let name = format!("{PUBLIC_KEY}{:02x}", public.iter().format(""));
    if add_secret(db, &name, public)? { begin_lineage(db) } else { Ok(()) }
}

/// Says whether the name was new.
fn add_secret(db: &Transaction, name: &str, value: Key) -> Result<bool> {
    let sql = "INSERT INTO secrets VALUES ($1, $2) ON CONFLICT DO NOTHING";
    Ok(db.execute(sql, &values![name, value.to_vec()])? > 0)
}

/// For the commit of the first user, from which on the records are secret.
pub(crate) fn require_a_backup_with_the_key(db: &Transaction) -> Result<()> {
    // A password file makes the first user before anything else has asked for the key.
    make_key(db)?;
    if db.counter(BACKUPS_LACK_KEY)? == 0 {
        // Only a snapshot gives the key to the backups that have another.
        return if Keys::read(db)?.public.len() > 1 { begin_lineage(db) } else { Ok(()) };
    }
    let message = "the catalog needs a new backup before its first user";
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_detail("Those from before the upgrade could not recover a catalog that has users.")
        .with_hint("Run pivotwell backup, and try again."))
}

fn secret(db: &Transaction, name: &str) -> Result<Option<Vec<u8>>> {
    db.value("SELECT value FROM secrets WHERE name = $1", &values![name])
}

/// The source is the message. As a key, the users' secret signs any name that a stranger logs in with.
fn derive(source: impl AsRef<[u8]>) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, KEY.as_bytes()), source.as_ref());
    std::array::from_fn(|at| tag.as_ref()[at])
}

fn public_key(secret: Key) -> Key {
    x25519(secret, X25519_BASEPOINT_BYTES)
}

fn cipher(key: &Key) -> Result<LessSafeKey> {
    UnboundKey::new(&CHACHA20_POLY1305, key).map(LessSafeKey::new).map_err(Error::internal)
}

fn seal(key: &Key, mut bytes: Vec<u8>, flag: u64) -> Result<Vec<u8>> {
    let nonce: [u8; NONCE_LEN] = rand::random();
    cipher(key)?
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
        .map_err(Error::internal)?;
    Ok(piece(flag, nonce, &bytes))
}

fn piece(flag: u64, nonce: [u8; NONCE_LEN], bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u64 | flag).to_le_bytes()[..], &nonce, bytes].concat()
}
