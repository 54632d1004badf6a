//! Backs a catalog up, and restores it. A backup is itself a catalog, in one SQLite file.
//!
//! Both copy every table from one snapshot, so coordinators may run during a backup, and a backup
//! of either kind of database can be restored into either.

mod draft;
mod export;
mod restoring;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_replication::{LocalRecord, Origin};
use ring::digest;

pub use self::export::{BackedUpCatalog, Export, ExportedFile};
pub(crate) use self::restoring::RestoredCluster;
pub use self::restoring::{RestoredFiles, RestoredTable};
use crate::database::{address, log, log_chain, postgres, sqlite};
use crate::history::forget_running_queries;
use crate::home::{origin_of, uproot, was_found_stale};
use crate::identity::{self, Adoption, note_restore};
use crate::late_commits::{is_confirmed, request};
use crate::manifests::{REVISION, begin_backup, check_kept, end_backup, last_backup, read_epochs};
use crate::ownership::LEASE;
use crate::replica_keys::{BACKUPS_LACK_KEY, make_key};
use crate::{Catalog, Database, Durability, Row, Transaction, Value, migrations, values};

/// SQLite's, and where its header counts the file's pages.
const PAGE_BYTES: u64 = 4096;
const PAGES_AT: u64 = 28;
const PIECE_BYTES: u64 = 1 << 20;
/// A cluster that has no quorum must be backed up all the same.
const FOR_A_QUORUM: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

/// Replaces the file `to`, all at once. The files that it names are kept, whatever becomes of their
/// tables, until two more backups have been made.
///
/// Says whether the catalog's replicas know of it. Otherwise they are told once a quorum serves again.
pub fn back_up(location: &str, to: &Path) -> Result<bool> {
    let to = &plain_file(to).map_err(|cause| unusable(to, &cause))?;
    check_replaceable(to)?;
    if address::is_path(location) {
        check_is_catalog(location.as_ref())?;
        if is_unopened(location.as_ref()) {
            return back_up_a_backup(location.as_ref(), to);
        }
    } else if postgres::is_url(location) && postgres::is_something_else(location)? {
        return Err(Error::new(
            SqlState::NOT_IN_PREREQUISITE_STATE,
            "that database has no catalog",
        )
        .with_hint("Give --catalog the URL that the coordinators have, with the same user."));
    }
    let catalog = Database::open(location)?;
    // A catalog that had never been opened is known for one only now.
    check_replaceable(to)?;
    check_same_cluster(&catalog, to)?;
    // A catalog that has just been upgraded has no key yet, and its replicas will need one.
    let began =
        catalog.write(Durability::Now, |db| make_key(db).and_then(|()| begin_backup(db)))?;
    // Before the copy, so that the backup has this commit too, and is current.
    let is_replicated = await_replicas(&catalog, began);
    let may_replace = if is_replicated { Ok(()) } else { check_not_stale(&catalog, to) };
    let revision = may_replace.and_then(|()| write_backup(&catalog, to, began));
    let synced = File::open(to.parent().unwrap_or(to)).and_then(|folder| folder.sync_all());
    catalog.write(Durability::Now, |db| {
        // One that was overtaken may have failed because its draft was deleted.
        check_kept(db, began, revision.clone().unwrap_or(began))?;
        // Files may go on the strength of this.
        end_backup(db, began, revision.clone().ok())?.then(|| request(db)).transpose()
    })?;
    revision?;
    synced.map_err(|cause| {
        unusable(to, &cause).with_detail("The new backup is in place, but may not outlast a crash.")
    })?;
    let sql = "DELETE FROM counters WHERE name = $1";
    catalog.write(Durability::Now, |db| db.execute(sql, &values![BACKUPS_LACK_KEY]))?;
    Ok(is_replicated)
}

/// Where `path` leads, if a plain file is there, or nothing. Nothing else can be replaced by renaming.
fn plain_file(path: &Path) -> io::Result<PathBuf> {
    match (path.metadata(), path.read_link()) {
        (Ok(found), _) if found.is_file() => path.canonicalize(),
        (Ok(_), _) => Err(io::Error::other("it is not a plain file")),
        (Err(cause), _) if cause.kind() != io::ErrorKind::NotFound => Err(cause),
        (_, Ok(target)) => plain_file(&path.with_file_name("").join(target)),
        _ => std::path::absolute(path),
    }
}

/// Whether the file has contents, and was never opened as a catalog. Opening a backup would make it one.
fn is_unopened(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
        && !log::belongs_to_a_catalog(path)
        && !log::may_have_log(path)
}

fn back_up_a_backup(from: &Path, to: &Path) -> Result<bool> {
    if log::real_path(from) == to {
        return Err(unusable(to, &io::Error::other("it is the file that is backed up")));
    }
    let scratch = tempfile::tempdir().map_err(|cause| unusable(from, &cause))?;
    let own = scratch.path().join("backup.db");
    copy_file(from, &own)?;
    let opened = Database::open(&own.to_string_lossy())?;
    back_up(&opened.place(), to).map(|_| true)
}

/// Gives a coordinator that runs the time to have a quorum confirm the write of `revision`.
fn await_replicas(catalog: &Database, revision: u64) -> bool {
    let began = Instant::now();
    loop {
        match catalog.read(|db| Ok((is_confirmed(db, revision)?, is_in_use(db)?))) {
            Ok((false, true)) if began.elapsed() < FOR_A_QUORUM => sleep(BETWEEN_LOOKS),
            found => return found.is_ok_and(|(is_confirmed, _)| is_confirmed),
        }
    }
}

/// A stale catalog may name files that are gone, so its backup must not take a good one's place.
fn check_not_stale(catalog: &Database, to: &Path) -> Result<()> {
    let awaits_a_proof = match origin_of(catalog)? {
        Origin::Same => false,
        Origin::Standby => true,
        Origin::Copy => catalog.read(is_in_use)?,
    };
    let earlier_backup = sqlite::last_commit_of(to);
    let (is_stale, epochs) = catalog.read(|db| Ok((was_found_stale(db)?, read_epochs(db)?)))?;
    let is_behind = earlier_backup.is_some_and(|last| LocalRecord::is_ahead(last, &epochs));
    if !((awaits_a_proof || is_stale || is_behind) && to.exists()) {
        return Ok(());
    }
    let message = format!("the catalog may be stale, so {} is left as it is", to.display());
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Run ALTER SYSTEM RECOVER CATALOG first, or back it up to a new file."))
}

/// Those whose lease seems to hold, each with the time of its last renewal.
fn running_coordinators(db: &Transaction) -> Result<Vec<(String, i64)>> {
    let sql = "SELECT name, renewed_at FROM coordinators
               WHERE gone = 0 AND renewed_at > now_micros() - $1";
    db.map(sql, &values![LEASE], |row| Ok((row.get(0)?, row.get(1)?)))
}

fn is_in_use(db: &Transaction) -> Result<bool> {
    Ok(!running_coordinators(db)?.is_empty())
}

impl Catalog {
    /// Whether all its backups are from before an upgrade, and could not be recovered from.
    pub fn needs_new_backup(&self) -> Result<bool> {
        let has_users = !self.users()?.is_empty();
        self.database().read(|db| Ok(has_users && db.counter(BACKUPS_LACK_KEY)? > 0))
    }
}

/// Opening any other database would make it one.
fn check_is_catalog(path: &Path) -> Result<()> {
    let size = fs::metadata(path).map_err(|cause| unusable(path, &cause))?.len();
    match size == 0 || log::has_commits_in_log(path) || sqlite::is_catalog(path) {
        true => Ok(()),
        false => Err(unusable(path, &io::Error::other("it is no catalog"))),
    }
}

fn check_replaceable(to: &Path) -> Result<()> {
    if !log::belongs_to_a_catalog(to) {
        return Ok(());
    }
    let message = format!("{} belongs to a catalog, and is not replaced", to.display());
    Err(Error::new(SqlState::DUPLICATE_FILE, message)
        .with_hint("--catalog names what is backed up, and --to a new file or an earlier backup."))
}

/// A coordinator that has lost its catalog starts with a new one, whose backup must not take the place
/// of the only one that can bring the cluster back. Nor must that of a rehearsal or a clone, which differ from
/// the cluster only in their latest id.
fn check_same_cluster(catalog: &Database, to: &Path) -> Result<()> {
    if !to.metadata().is_ok_and(|it| it.len() > 0) {
        return Ok(());
    }
    let own = catalog.read(identity::load)?;
    match sqlite::cluster_of(to).map(|first| sqlite::latest_cluster_id_of(to).or(first)) {
        Ok(other) if other.as_ref().is_none_or(|it| *it == own.current) => return Ok(()),
        Ok(Some(other)) if own.former.contains(&other) => {
            let message = format!(
                "{} is from before this catalog took a new cluster id, and is not replaced",
                to.display()
            );
            return Err(Error::new(SqlState::DUPLICATE_FILE, message)
                .with_detail("If this is a trial or a clone, the original cluster needs that file.")
                .with_hint("Give --to another name, or move that file away."));
        }
        _ => {}
    }
    let message = format!("{} is no backup of this catalog, and is not replaced", to.display());
    Err(Error::new(SqlState::DUPLICATE_FILE, message)
        .with_hint("Give --to another name, or delete that file if it is of no use."))
}

/// `location` must have no tables, views or users, since it could be the only record of them. The user
/// `admin` does not count, whom any start may make.
///
/// Returns the catalog's new cluster id. Without an `adoption`, no folder that has been used can join it.
pub fn restore(from: &Path, location: &str, adoption: Option<&Adoption>) -> Result<String> {
    if address::is_path(location) && is_unopened(location.as_ref()) {
        let message = format!("{location} is a backup or some other file, and is not replaced");
        return Err(Error::new(SqlState::DUPLICATE_FILE, message)
            .with_hint("--from names the backup, and --catalog a new file."));
    }
    let scratch = tempfile::tempdir().map_err(|cause| unusable(from, &cause))?;
    // Opening it would bring its layout up to date, and a backup is never changed.
    let own = scratch.path().join("backup.db");
    copy_file(from, &own)?;
    let (backup, catalog) = (Database::open(&own.to_string_lossy())?, Database::open(location)?);
    check_unused(&catalog)?;
    let id = backup.read(|source| {
        catalog.write(Durability::Now, |target| {
            let any = "SELECT name FROM tables UNION ALL SELECT name FROM views
                       UNION ALL SELECT kind FROM directory WHERE id <> 0
                       UNION ALL SELECT name FROM users WHERE name <> 'admin' LIMIT 1";
            if target.value::<String>(any, &[])?.is_some() {
                let message = format!("the catalog {} has tables, views or users", catalog.place());
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
                    "Restore into a new file or an empty database. Or move it away, with its -wal \
                     file if it has one.",
                ));
            }
            copy(source, target).and_then(|()| note_restore(target, adoption))
        })
    })?;
    catalog.close();
    Ok(id)
}

/// A coordinator that runs would keep what it has read, such as its users. The lease of one that was
/// just killed is waited out.
fn check_unused(catalog: &Database) -> Result<()> {
    let before = catalog.read(running_coordinators)?;
    if !before.is_empty() {
        sleep(LEASE);
    }
    // A lease that was not renewed may seem to hold by a clock that has been set back.
    let mut running = catalog.read(running_coordinators)?.into_iter();
    let Some((name, _)) = running.find(|it| !before.contains(it)) else { return Ok(()) };
    let message = format!("the coordinator {name} is using the catalog {}", catalog.place());
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Stop the cluster first."))
}

/// `from` may also be a catalog whose coordinator was killed, or still runs. Another file's log is left out.
fn copy_file(from: &Path, to: &Path) -> Result<()> {
    let failed = |cause| unusable(from, &cause);
    let mut private = File::options()
        .read(true)
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(to)
        .map_err(failed)?;
    if log::has_commits_in_log(from) && !log_chain::has_foreign_log(from).map_err(failed)? {
        sqlite::copy_with_log(from, to)?;
    } else {
        File::open(from).and_then(|mut it| io::copy(&mut it, &mut private)).map_err(failed)?;
    }
    if is_undamaged(to, &private).map_err(failed)? && sqlite::is_catalog(to) {
        return Ok(());
    }
    let message = format!("{} is neither a backup nor a whole catalog", from.display());
    Err(Error::new(SqlState::DATA_CORRUPTED, message).with_hint(
        "It may be damaged. A catalog that was not stopped cleanly needs its -wal file beside it.",
    ))
}

pub(crate) fn has_seal(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.len() % PAGE_BYTES == digest::SHA256_OUTPUT_LEN as u64)
}

/// SQLite has no checksums, and reads the missing end of a page as zeros. So a backup ends in a seal:
/// a digest of its pages, which SQLite ignores.
fn seal_of(file: &File, pages_end: u64) -> io::Result<Vec<u8>> {
    let (mut digest, mut piece) = (digest::Context::new(&digest::SHA256), Vec::new());
    for start in (0..pages_end).step_by(PIECE_BYTES as usize) {
        piece.resize(PIECE_BYTES.min(pages_end - start) as usize, 0);
        file.read_exact_at(&mut piece, start)?;
        digest.update(&piece);
    }
    Ok(digest.finish().as_ref().to_vec())
}

/// For a backup that is put in a catalog's place by hand. Any other file is not even opened.
pub(crate) fn check_seal(path: &Path) -> io::Result<()> {
    match path.metadata()?.len() % PAGE_BYTES == 0 || is_undamaged(path, &File::open(path)?)? {
        true => Ok(()),
        false => Err(io::Error::other("it is damaged, or is no catalog")),
    }
}

/// A file has no seal if it is an older backup, and none that counts if it has been used as a catalog.
fn is_undamaged(path: &Path, file: &File) -> io::Result<bool> {
    let size = file.metadata()?.len();
    let mut seal = vec![0; (size % PAGE_BYTES) as usize];
    let pages_end = size - seal.len() as u64;
    let mut pages = [0; 4];
    let has_all_pages = file.read_exact_at(&mut pages, PAGES_AT).is_ok()
        && pages_end >= PAGE_BYTES * u64::from(u32::from_be_bytes(pages).max(1));
    if seal.is_empty() || !has_all_pages || log::may_have_log(path) {
        return Ok(has_all_pages);
    }
    file.read_exact_at(&mut seal, pages_end)?;
    Ok(seal == seal_of(file, pages_end)?)
}

/// Returns the revision that it has. It has replaced `to` if and only if it succeeds.
fn write_backup(catalog: &Database, to: &Path, began: u64) -> Result<u64> {
    let failed = |cause| unusable(to, &cause);
    let scratch = draft::begin(to, began).map_err(failed)?;
    let draft = scratch.path().join("backup.db");
    let revision = write_database(catalog, &draft, |source, target| {
        let revision = source.counter(REVISION)?;
        copy(source, target)?;
        end_backup(target, began, Some(revision)).map(|_| revision)
    })?;
    let seal = |file: File| {
        let end = file.metadata()?.len();
        file.write_all_at(&seal_of(&file, end)?, end).and_then(|()| file.sync_all())
    };
    File::options().read(true).write(true).open(&draft).and_then(seal).map_err(failed)?;
    let last = catalog.read(|db| check_kept(db, began, revision).and_then(|()| last_backup(db)))?;
    // With this one, two backups will have overtaken those.
    draft::remove_before(to, last.min(revision), began)
        .and_then(|()| fs::rename(&draft, to))
        .map_err(failed)?;
    Ok(revision)
}

/// Makes the SQLite file `to`, which is whole without a log. `fill` is given one snapshot of `catalog`, and the file.
fn write_database<T>(
    catalog: &Database,
    to: &Path,
    fill: impl Fn(&Transaction, &Transaction) -> Result<T>,
) -> Result<T> {
    let file = Database::open(&to.to_string_lossy())?;
    let value =
        catalog.read(|source| file.write(Durability::Now, |target| fill(source, target)))?;
    // The last connection to close moves the log into the file.
    drop(file);
    sqlite::detach_from_log(to)?;
    if to.with_extension("db-wal").exists() || log::may_have_log(to) {
        return Err(unusable(to, &io::Error::other("its log could not be folded in")));
    }
    Ok(value)
}

fn copy(source: &Transaction, target: &Transaction) -> Result<()> {
    source.take_time().and_then(|()| target.take_time())?;
    for table in migrations::tables() {
        replace_rows(source, target, table, "true")?;
    }
    target.execute("DELETE FROM counters WHERE name = $1", &values![BACKUPS_LACK_KEY])?;
    forget_running_queries(target)?;
    uproot(target)
}

/// Gives `target` the rows of `source` that meet the condition, in place of its own that do.
pub(crate) fn replace_rows(
    source: &Transaction,
    target: &Transaction,
    table: &str,
    condition: &str,
) -> Result<()> {
    target.execute(&format!("DELETE FROM {table} WHERE {condition}"), &[])?;
    let sql = format!("SELECT * FROM {table} WHERE {condition}");
    source.pages(&sql, &[], |rows| insert(target, table, &rows))
}

/// The rows may be from either kind of database.
fn insert<'a>(
    db: &Transaction,
    table: &str,
    rows: impl IntoIterator<Item = &'a Row>,
) -> Result<()> {
    // SQLite does not say which type a NULL has, so NULLs are written into the statement.
    let mut by_statement = BTreeMap::<String, Vec<Vec<Value>>>::new();
    for (places, values) in rows.into_iter().map(without_nulls) {
        by_statement.entry(places).or_default().push(values);
    }
    by_statement.into_iter().try_for_each(|(places, rows)| {
        db.execute_each(&format!("INSERT INTO {table} VALUES ({places})"), rows).map(drop)
    })
}

fn without_nulls(row: &Row) -> (String, Vec<Value>) {
    let (mut places, mut values) = (Vec::new(), Vec::new());
    for value in row.values() {
        values.extend(Some(value).filter(|value| !value.is_null()).cloned());
        places.push(if value.is_null() { "NULL".into() } else { format!("${}", values.len()) });
    }
    (places.join(", "), values)
}

fn unusable(path: &Path, cause: &io::Error) -> Error {
    Error::new(SqlState::IO_ERROR, format!("cannot use {}: {cause}", path.display()))
}
