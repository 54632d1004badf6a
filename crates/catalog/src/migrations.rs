//! The catalog's layout, as the scripts that build it. Both backends run the same ones.
//!
//! A database remembers the names of those that it has had, and gets the rest in one transaction,
//! so coordinators may start at once. A script that has been released never changes.

use pivotwell_protocol::{Error, Result, SqlState};

use crate::{Database, Durability, LEASE, values};

macro_rules! migration {
    ($name:literal) => {
        ($name, include_str!(concat!("migrations/", $name, ".sql")))
    };
}

#[rustfmt::skip]
const MIGRATIONS: &[(&str, &str)] = &[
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
];

/// Rises with every change of the layout.
pub(crate) const LAYOUT: u64 = MIGRATIONS.len() as u64;

/// The tables that a backup copies, in the order in which the scripts make them. The log of commits
/// is left out, since it describes one database.
pub(crate) fn tables() -> impl Iterator<Item = &'static str> {
    let lines = MIGRATIONS.iter().flat_map(|(_, script)| script.lines());
    let named = |verb: &'static str| {
        lines.clone().filter_map(move |line| line.strip_prefix(verb)?.split([' ', '(', ';']).next())
    };
    let left_out = Vec::from_iter(named("DROP TABLE ").chain(["commits"]));
    named("CREATE TABLE ").filter(move |table| !left_out.contains(table))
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
        if applied.iter().any(|name| MIGRATIONS.iter().all(|(known, _)| known != name)) {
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
        for (name, script) in MIGRATIONS.iter().filter(|it| applied.iter().all(|was| was != it.0)) {
            db.script(script)?;
            db.execute("INSERT INTO migrations VALUES ($1)", &values![name])?;
        }
        Ok(None)
    })
}
