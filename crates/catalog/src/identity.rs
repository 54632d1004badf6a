//! Which folders are this catalog's.
//!
//! A cluster has a first id, which names it in backups and exports, and which its workers' folders take. The
//! catalog [succeeds](succeed) that id with a new one before it goes on from a copy or without a proof, and the
//! folders follow. So whatever goes on apart from the cluster has an id of its own.

use std::collections::BTreeMap;

use itertools::Itertools;
use pivotwell_protocol::{ClusterIds, DiskId, Result};

use crate::database::repeated;
use crate::home::set_counter;
use crate::{Catalog, Durability, Transaction, replica_set, values};

pub(crate) const TABLE: &str = "cluster_ids";
/// A folder that has been away for so many successions is no longer known.
const MOST_IDS: usize = 32;
/// A [`Restored`] until the next proof, or else 0.
const RESTORED: &str = "restored";
/// Begins the name of a counter for each disk that has been refused for its id.
const REFUSED: &str = "refused";
/// It rises with each change to those.
const REFUSALS: &str = "refusals";

/// How a restored catalog takes over the folders of the cluster that its backup is from.
#[derive(Default)]
pub struct Adoption {
    /// The ids that the cluster has taken since the backup, as far as its folders have them.
    pub later_ids: Vec<String>,
    /// It fetches the later commits only if an administrator says so.
    pub holds_replay: bool,
}

/// What `restore` has made the catalog for. It has been given a new id in each case.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Restored {
    Apart = 1,
    ToAdopt,
    ToAdoptAndReplay,
}

impl Catalog {
    /// The cluster's first id. It tells this catalog from every other, but for those that adopt its folders.
    pub fn cluster_id(&self) -> Result<String> {
        let find_or_make = |db: &Transaction| {
            crate::replica_keys::make_key(db)?;
            first_id(db)?.map_or_else(|| found(db), Ok)
        };
        repeated(|| self.database().write(Durability::Now, find_or_make))
    }

    /// As the database has them now.
    pub fn cluster_ids(&self) -> Result<ClusterIds> {
        self.database().read(load)
    }

    /// It changes with [`Self::refused_disks`], as of the last [`Self::refresh`].
    pub fn refusals_version(&self) -> u64 {
        self.database().observed(REFUSALS)
    }

    /// The disks that have been [noted](Self::note_refused_disk) under the current id, each with its own.
    pub fn refused_disks(&self) -> Result<BTreeMap<DiskId, String>> {
        self.database().read(|db| {
            let start = format!("{REFUSED} {} ", load(db)?.current);
            let sql = "SELECT name FROM counters WHERE name LIKE $1";
            let rows = db.map(sql, &values![format!("{start}%")], |row| row.get::<String>(0))?;
            let disk = |name: &String| {
                let (disk, id) = name.strip_prefix(&start)?.split_once(' ')?;
                Some((DiskId(u64::from_str_radix(disk, 16).ok()?), id.to_owned()))
            };
            Ok(rows.iter().filter_map(disk).collect())
        })
    }

    /// Notes that a `disk` has the cluster `id`, which the catalog does not know while its own is `under`. With no
    /// `id`, it takes the note back. It is no commit, since the catalog may be stale.
    pub fn note_refused_disk(&self, under: &str, disk: DiskId, id: Option<&str>) -> Result<()> {
        let start = format!("{REFUSED} {under} {disk} ");
        self.database().write_rows(Durability::Now, |db| {
            db.execute("DELETE FROM counters WHERE name LIKE $1", &values![format!("{start}%")])?;
            db.advance(REFUSALS, 1)?;
            id.map_or(Ok(()), |id| set_counter(db, &format!("{start}{id}"), 1))
        })
    }

    /// `None` once it has been proven or accepted.
    pub fn restored(&self) -> Result<Option<Restored>> {
        self.database().read(restored)
    }
}

fn first_id(db: &Transaction) -> Result<Option<String>> {
    db.value("SELECT id FROM cluster", &[])
}

/// Makes it a cluster that has had no other id.
fn found(db: &Transaction) -> Result<String> {
    let id = uuid::Uuid::new_v4().to_string();
    db.execute("DELETE FROM cluster", &[])?;
    db.execute("INSERT INTO cluster VALUES ($1)", &values![id])?;
    save(db, [&id]).map(|()| id)
}

pub(crate) fn load(db: &Transaction) -> Result<ClusterIds> {
    let mut ids = db.map("SELECT id FROM cluster_ids ORDER BY age", &[], |row| row.get(0))?;
    if ids.is_empty() {
        ids.push(first_id(db)?.unwrap_or_default());
    }
    Ok(ClusterIds { current: ids.remove(0), former: ids })
}

/// The current one is first.
fn save<'a>(db: &Transaction, ids: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let ids = ids.into_iter().filter(|it| !it.is_empty()).unique().take(MOST_IDS);
    db.execute("DELETE FROM cluster_ids", &[])?;
    let rows = ids.zip(0_u64..).map(|(id, age)| values![age, id]);
    db.execute_each("INSERT INTO cluster_ids VALUES ($1, $2)", rows)?;
    replica_set::note_change(db)
}

/// Takes a new id, and with it the folders that have any of its own or of the `others`.
pub(crate) fn succeed(db: &Transaction, others: &[String]) -> Result<()> {
    let (new, own) = (uuid::Uuid::new_v4().to_string(), load(db)?);
    save(db, [&new].into_iter().chain(others).chain(own.all()))
}

/// For a recovery. Some folders may have been away since the `replica` had an earlier id.
pub(crate) fn inherit(db: &Transaction, replica: &Transaction) -> Result<()> {
    save(db, load(db)?.all().chain(load(replica)?.all()))
}

/// Returns its new id.
pub(crate) fn note_restore(db: &Transaction, adoption: Option<&Adoption>) -> Result<String> {
    let purpose = match adoption {
        None => found(db).map(|_| Restored::Apart)?,
        Some(Adoption { later_ids, holds_replay }) => {
            if first_id(db)?.is_none() {
                found(db)?;
            }
            succeed(db, later_ids)?;
            if *holds_replay { Restored::ToAdopt } else { Restored::ToAdoptAndReplay }
        }
    };
    set_counter(db, RESTORED, purpose as u64)?;
    Ok(load(db)?.current)
}

pub(crate) fn restored(db: &Transaction) -> Result<Option<Restored>> {
    let (all, noted) =
        ([Restored::Apart, Restored::ToAdopt, Restored::ToAdoptAndReplay], db.counter(RESTORED)?);
    Ok(all.into_iter().find(|it| *it as u64 == noted))
}

pub(crate) fn forget_restore(db: &Transaction) -> Result<()> {
    set_counter(db, RESTORED, 0)
}
