//! Tells the catalog that coordinators have used from a copy of it, which may be of any age.
//!
//! A catalog that is proven current notes its home: a number that its database has, and no copy shares.
//! A copy needs a stronger proof.

use pivotwell_protocol::Result;
use pivotwell_replication::Origin;

use crate::{Catalog, Database, Durability, Period, Transaction, values};

const HOME: &str = "home";
/// A random number that each backup and each restore draws anew.
pub(crate) const COPY: &str = "copy";
/// It is 1 from when a coordinator finds the catalog stale until the next proof.
const FOUND_STALE: &str = "found stale";
/// It is 1 from a recovery that the replicas may yet disown until the next proof.
pub(crate) const TENTATIVE: &str = "tentative";
/// A [`Doubt`], or 0.
const DOUBT: &str = "recovery in doubt";
/// No database has it.
const NOWHERE: u64 = i64::MAX as u64;

/// Who has a later history that the last recovery has left, or has taken tentatively. It lasts until an
/// acceptance has weighed it at any coordinator, or until the next proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// It is a trial's if the catalog's own replicas prove the catalog.
    OfStrangers = 1,
    /// Any worker beside a backup or a standby. It may have gone on without the catalog's replicas,
    /// which cannot know.
    OfAReplica = 2,
}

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
        self.note_doubt(None)?;
        if self.is_tentative()? {
            self.database().write_rows(Durability::Now, |db| set_counter(db, TENTATIVE, 0))?;
        }
        match homes(self.database())? {
            (noted, now) if noted == now || self.period() != period => Ok(()),
            (_, now) => self.database().write_rows(Durability::Now, |db| note(db, now)),
        }
    }

    /// See [`pivotwell_replication::Standing::is_tentative`].
    pub fn is_tentative(&self) -> Result<bool> {
        self.database().read(|db| Ok(db.counter(TENTATIVE)? > 0))
    }

    pub fn doubt(&self) -> Result<Option<Doubt>> {
        let noted = self.database().read(|db| db.counter(DOUBT))?;
        Ok([Doubt::OfStrangers, Doubt::OfAReplica].into_iter().find(|it| *it as u64 == noted))
    }

    pub fn note_doubt(&self, doubt: Option<Doubt>) -> Result<()> {
        if self.doubt()? == doubt {
            return Ok(());
        }
        let value = doubt.map_or(0, |it| it as u64);
        self.database().write_rows(Durability::Now, |db| set_counter(db, DOUBT, value))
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
    Ok(match homes(database)? {
        (noted, now) if noted == 0 || noted == now => Origin::Same,
        // The upper half of a server's number is its timeline.
        (noted, now) if noted as u32 == now as u32 => Origin::Standby,
        _ => Origin::Copy,
    })
}

/// The one that it has noted, or else 0, and the one that it has.
fn homes(database: &Database) -> Result<(u64, u64)> {
    let now = format!("SELECT {}", database.identity());
    database.read(|db| Ok((db.counter(HOME)?, db.value(&now, &[])?.unwrap_or(0))))
}

/// For a copy, which may be put into the very file or database that it came from.
pub(crate) fn uproot(db: &Transaction) -> Result<()> {
    // A coordinator that has slept through this must not find the commits that it has seen.
    db.execute("DELETE FROM commits", &[])?;
    // It lacks what sessions have recorded since it was made.
    set_counter(db, COPY, rand::random::<u64>() >> 1)?;
    // The original has given out more ids, and exports that were left unfinished carry them.
    db.advance("coordinators", rand::random_range(1 << 20..1 << 30))?;
    note(db, NOWHERE)
}

fn note(db: &Transaction, home: u64) -> Result<()> {
    set_counter(db, HOME, home)
}

pub(crate) fn set_counter(db: &Transaction, name: &str, value: u64) -> Result<()> {
    let sql = "INSERT INTO counters VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET value = $2";
    db.execute(sql, &values![name, value]).map(drop)
}
