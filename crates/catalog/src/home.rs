//! Tells the catalog that coordinators have used from a copy of it, which may be of any age.
//!
//! A catalog that is proven current notes its home: a number that its database has, and no copy shares.
//! A copy needs a stronger proof, and then takes a [new id](crate::identity).

use pivotwell_protocol::Result;
use pivotwell_replication::Origin;

use crate::{Catalog, Database, Durability, Period, Transaction, identity, values};

const HOME: &str = "home";
/// The OID of that database, on a server. One that is made from a template differs in nothing else.
const HOME_DATABASE: &str = "home database";
/// A random number that each backup and each restore draws anew.
pub(crate) const COPY: &str = "copy";
/// It is 1 from when a coordinator finds the catalog stale until the next proof.
const FOUND_STALE: &str = "found stale";
/// It is 1 from a recovery that has left a later history until an acceptance has weighed that at any
/// coordinator, or until the next proof.
const DOUBT: &str = "recovery in doubt";
/// No database has it.
const NOWHERE: u64 = i64::MAX as u64;

impl Catalog {
    /// Whether it has been copied, restored or failed over since it last [settled](Self::settle).
    pub fn has_moved(&self) -> Result<bool> {
        Ok(self.origin()? != Origin::Same)
    }

    pub fn origin(&self) -> Result<Origin> {
        origin_of(self.database())
    }

    /// Whether the database's server now feeds a standby, or keeps a slot for one.
    pub fn has_standby(&self) -> Result<bool> {
        let sql =
            "SELECT count(*) FROM pg_stat_replication WHERE application_name <> 'pg_basebackup'
                   UNION ALL SELECT count(*) FROM pg_replication_slots WHERE NOT temporary";
        Ok(self.is_on_a_server()
            && self.database().glance(sql, &[], |row| row.get::<u64>(0))?.iter().any(|it| *it > 0))
    }

    /// Only a server can have a second primary beside it.
    pub fn is_on_a_server(&self) -> bool {
        self.files().is_empty()
    }

    /// Notes that it is the cluster's catalog where it is, if that is still where it was in `period`.
    pub fn settle(&self, period: Period) -> Result<()> {
        self.note_staleness(false)?;
        self.note_refused_recovery(false)?;
        let (noted, now) = homes(self.database())?;
        let (noted_oid, oid) = self.database().read(|db| database_oids(self.database(), db))?;
        if noted == now && noted_oid == oid || self.period() != period {
            return Ok(());
        }
        self.database().write(Durability::Now, |db| {
            // Also one that was restored: its file may have been copied since, with the id that it got.
            if origin(noted_home(self.database(), db)?, now) == Origin::Copy {
                identity::succeed(db, &[])?;
            }
            set_counter(db, HOME_DATABASE, oid)?;
            identity::forget_restore(db).and_then(|()| note(db, now))
        })?;
        self.database().observe()
    }

    /// Whether the last recovery has left a history that goes on from the catalog's.
    pub fn has_refused_recovery(&self) -> Result<bool> {
        self.database().read(|db| Ok(db.counter(DOUBT)? > 0))
    }

    pub fn note_refused_recovery(&self, has_refused: bool) -> Result<()> {
        if self.has_refused_recovery()? == has_refused {
            return Ok(());
        }
        self.database().write_rows(Durability::Now, |db| set_counter(db, DOUBT, has_refused.into()))
    }

    /// For `backup`, which asks no replica.
    pub fn note_staleness(&self, is_stale: bool) -> Result<()> {
        if self.database().read(was_found_stale)? == is_stale {
            return Ok(());
        }
        self.database()
            .write_rows(Durability::Soon, |db| set_counter(db, FOUND_STALE, is_stale.into()))
    }
}

pub(crate) fn was_found_stale(db: &Transaction) -> Result<bool> {
    Ok(db.counter(FOUND_STALE)? > 0)
}

pub(crate) fn origin_of(database: &Database) -> Result<Origin> {
    homes(database).map(|(noted, now)| origin(noted, now))
}

fn origin(noted: u64, now: u64) -> Origin {
    match noted {
        _ if noted == 0 || noted == now => Origin::Same,
        // The upper half of a server's number is its timeline.
        _ if noted as u32 == now as u32 => Origin::Standby,
        _ => Origin::Copy,
    }
}

/// The one that it has noted, or else 0, and the one that it has.
fn homes(database: &Database) -> Result<(u64, u64)> {
    let now = format!("SELECT {}", database.identity());
    database.read(|db| Ok((noted_home(database, db)?, db.value(&now, &[])?.unwrap_or(0))))
}

fn noted_home(database: &Database, db: &Transaction) -> Result<u64> {
    let (noted, now) = database_oids(database, db)?;
    if noted == 0 || noted == now { db.counter(HOME) } else { Ok(NOWHERE) }
}

/// The one that it has noted and the one that it has, each 0 if there is none.
fn database_oids(database: &Database, db: &Transaction) -> Result<(u64, u64)> {
    let sql = "SELECT oid::bigint FROM pg_database WHERE datname = current_database()";
    let now = if database.files().is_empty() { db.value(sql, &[])? } else { None };
    Ok((db.counter(HOME_DATABASE)?, now.unwrap_or(0)))
}

/// For a copy, which may be put into the very file or database that it came from.
pub(crate) fn uproot(db: &Transaction) -> Result<()> {
    // A coordinator that has slept through this must not find the commits that it has seen.
    db.execute("DELETE FROM commits", &[])?;
    // It lacks what sessions have recorded since it was made.
    set_counter(db, COPY, rand::random::<u64>() >> 1)?;
    // The original has given out more ids, and exports that were left unfinished carry them.
    db.advance("coordinators", rand::random_range(1 << 20..1 << 30))?;
    identity::forget_restore(db)?;
    note(db, NOWHERE)
}

fn note(db: &Transaction, home: u64) -> Result<()> {
    set_counter(db, HOME, home)
}

pub(crate) fn set_counter(db: &Transaction, name: &str, value: u64) -> Result<()> {
    let sql = "INSERT INTO counters VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET value = $2";
    db.execute(sql, &values![name, value]).map(drop)
}
