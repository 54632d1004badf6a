//! The catalog's layout, as the scripts that build it. Both backends run the same ones.
//!
//! A database remembers the names of those that it has had, and gets the rest in one transaction,
//! so coordinators may start at once. A script that has been released never changes.

mod file_records;

use pivotwell_protocol::{Error, Result, SqlState};

use crate::{Database, Durability, LEASE, Transaction, values};

struct Migration {
    name: &'static str,
    script: &'static str,
    /// Runs after the script, for what SQL cannot convert. It must be deterministic, since a catalog, its
    /// backups and its replicas are each converted by themselves. It must take no commit id, since the
    /// catalog may be stale.
    convert: fn(&Transaction) -> Result<()>,
}

macro_rules! migration {
    ($name:literal) => {
        migration!($name, |_| Ok(()))
    };
    ($name:literal, $convert:expr) => {
        Migration {
            name: $name,
            script: include_str!(concat!("migrations/", $name, ".sql")),
            convert: $convert,
        }
    };
}

#[rustfmt::skip]
const MIGRATIONS: &[Migration] = &[
    migration!("counters-and-leases"),
    migration!("tables"),
    migration!("history"),
    migration!("views"),
    migration!("recent"),
    migration!("table-formats"),
    migration!("storage"),
    migration!("ownership"),
    migration!("counts"),
    migration!("users"),
    migration!("concealed"),
    migration!("user-settings"),
    migration!("appended"),
    migration!("view-reads"),
    migration!("copies"),
    migration!("accounts"),
    migration!("ended-tokens"),
    migration!("timelines"),
    migration!("passes"),
    migration!("server-runs"),
    migration!("costs"),
    migration!("commit-ids"),
    migration!("catalog-replicas"),
    migration!("first-catalog-replicas"),
    migration!("unsettled"),
    migration!("given-up-commits"),
    migration!("keyless-backups"),
    migration!("former-workers"),
    migration!("directory", crate::directory::store::convert),
    migration!("grants-in-directory"),
    migration!("file-records", file_records::convert),
    migration!("listings"),
    migration!("table-samples", crate::samples::convert),
    migration!("deletions"),
    migration!("gateway-sessions"),
    migration!("table-versions"),
    migration!("loaded-files"),
    migration!("forecasts"),
    migration!("identity"),
];

/// Rises with every change of the layout.
pub(crate) const LAYOUT: u64 = MIGRATIONS.len() as u64;

/// The tables that a backup copies, in the order in which the scripts make them. The log of commits
/// is left out, since it describes one database.
pub(crate) fn tables() -> Vec<&'static str> {
    tables_of(LAYOUT)
}

pub(crate) fn tables_of(layout: u64) -> Vec<&'static str> {
    let mut tables = Vec::new();
    for line in MIGRATIONS[..layout as usize].iter().flat_map(|it| it.script.lines()) {
        let words = Vec::from_iter(line.split([' ', '(', ';']));
        match words[..] {
            ["CREATE", "TABLE", name, ..] => tables.push(name),
            ["DROP", "TABLE", name, ..] => tables.retain(|it| *it != name),
            ["ALTER", "TABLE", name, "RENAME", "TO", new_name, ..] => {
                tables.iter_mut().filter(|it| **it == name).for_each(|it| *it = new_name);
            }
            _ => {}
        }
    }
    tables.retain(|it| *it != "commits");
    tables
}

/// Takes a scratch database from one [`LAYOUT`] to a later one.
pub(crate) fn advance(db: &Transaction, layouts: std::ops::Range<u64>) -> Result<()> {
    MIGRATIONS[layouts.start as usize..layouts.end as usize].iter().try_for_each(|it| it.run(db))
}

impl Migration {
    fn run(&self, db: &Transaction) -> Result<()> {
        db.script(self.script).and_then(|()| (self.convert)(db))
    }
}

/// Fails if the layout would change under a coordinator that runs. The lease of one that was just
/// killed is waited out.
pub(crate) fn apply(database: &Database) -> Result<()> {
    let Some(renewed_at) = apply_unless_used(database, 0)? else { return Ok(()) };
    std::thread::sleep(LEASE);
    if apply_unless_used(database, renewed_at)?.is_none() {
        return Ok(());
    }
    let message = format!("an earlier version is using the catalog {}", database.place());
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
        "Stop its coordinators before the upgrade. Until then, back up with their program.",
    ))
}

/// Or else returns when a lease that still holds was renewed, if that was after `since`.
fn apply_unless_used(database: &Database, since: i64) -> Result<Option<i64>> {
    database.write(Durability::Now, |db| {
        db.script("CREATE TABLE IF NOT EXISTS migrations (name TEXT PRIMARY KEY)")?;
        let applied: Vec<String> = db.map("SELECT name FROM migrations", &[], |row| row.get(0))?;
        if applied.iter().any(|name| MIGRATIONS.iter().all(|known| known.name != name)) {
            let message = format!("the catalog {} is from a newer Pivotwell", database.place());
            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Start the version that last used it, or a later one."));
        }
        if applied.is_empty() {
            database.check_fit_for_a_catalog(db)?;
        }
        if applied.len() < MIGRATIONS.len() && applied.iter().any(|name| name == "ownership") {
            let sql = "SELECT max(renewed_at) FROM coordinators
                       WHERE gone = 0 AND renewed_at > $1 AND renewed_at > now_micros() - $2";
            if let Some(renewed_at) = db.value(sql, &values![since, LEASE])?.flatten() {
                return Ok(Some(renewed_at));
            }
        }
        for migration in MIGRATIONS.iter().filter(|it| applied.iter().all(|was| was != it.name)) {
            db.take_time()?;
            migration.run(db)?;
            db.execute("INSERT INTO migrations VALUES ($1)", &values![migration.name])?;
        }
        Ok(None)
    })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::statistics::encode_schema;

    #[test]
    fn a_backup_copies_every_table_that_the_migrations_leave() {
        let db = Transaction::on_scratch_database().unwrap();
        advance(&db, 0..LAYOUT).unwrap();
        let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name <> 'commits'";
        let made: Vec<String> = db.map(sql, &[], |row| row.get(0)).unwrap();
        itertools::assert_equal(made.into_iter().sorted(), tables().into_iter().sorted());
    }

    /// A replica names its layout by that number.
    #[test]
    fn released_layouts_keep_their_numbers() {
        let last_of = [20, 24, 28].map(|layout| MIGRATIONS[layout - 1].name);
        assert_eq!(last_of, ["server-runs", "first-catalog-replicas", "former-workers"]);
    }

    #[test]
    fn damaged_rows_bar_no_upgrade_and_stay_unreadable() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("catalog.db");
        let old = rusqlite::Connection::open(&path).unwrap();
        old.execute_batch("CREATE TABLE migrations (name TEXT PRIMARY KEY)").unwrap();
        for Migration { name, script, .. } in &MIGRATIONS[..28] {
            old.execute_batch(script).unwrap();
            old.execute("INSERT INTO migrations VALUES (?1)", [name]).unwrap();
        }
        let schema = encode_schema(&arrow::datatypes::Schema::empty().into()).unwrap();
        let rows = [
            "INSERT INTO tables (id, version, name, location, schema, declared, statistics) VALUES
                (1, 1, 'columns', '', x'ff', 0, x'ff'), (2, 1, 'rules', '', ?1, 0, x'ff'),
                (3, 1, 'statistics', '', ?1, 0, x'ff')",
            "INSERT INTO views VALUES ('reads', '', '', '', ?1, '{'), ('view', '', '', '', x'ff', '{}')",
        ];
        rows.iter().for_each(|sql| _ = old.execute(sql, [&schema]).unwrap());
        old.execute_batch(
            "INSERT INTO stored_tables (id, copies, rules, changed, purged)
                VALUES (1, 2, x'00', 1, 0), (2, 2, x'ff', 1, 0), (3, 2, x'00', 1, 0);
             INSERT INTO counters VALUES ('tables', 3), ('storage', 1)",
        )
        .unwrap();
        drop(old);

        let catalog = crate::Catalog::open(&path).unwrap();
        let contents = catalog.contents().unwrap();
        let tables = contents.tables.values().map(|it| it.definition.check_readable());
        let views = contents.views.values().map(|it| it.check_readable());
        let refusals = tables.chain(views).filter_map(Result::err).map(|it| it.message);
        let unreadable = ["columns", "rules", "reads", "view"];
        let expected =
            unreadable.map(|it| format!("the catalog's record of \"{it}\" cannot be read"));
        itertools::assert_equal(refusals, expected);
        let manifests = catalog.manifests().unwrap();
        itertools::assert_equal(manifests.tables.values().map(|it| it.layout.copies), [2; 3]);
        catalog.drop_tables(&["columns".into(), "rules".into()], false).unwrap();
    }
}
