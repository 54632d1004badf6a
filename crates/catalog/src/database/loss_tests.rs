//! A database that goes back under a process which has it open.

use pivotwell_protocol::{EpochId, SqlState};

use super::*;
use crate::testing::on_each_backend;
use crate::{Catalog, values};

/// Takes back the last commit's row, as a restore in place would, without telling any process.
fn lose_last_commit(location: &str) {
    let lose = |db: &Transaction| {
        db.execute("DELETE FROM commits WHERE number = (SELECT max(number) FROM commits)", &[])?;
        db.execute("UPDATE counters SET value = value - 1 WHERE name IN ('commits', 'n')", &[])
    };
    Database::open(location).unwrap().write(Durability::Now, lose).unwrap();
}

#[test]
fn every_kind_of_access_notices_a_loss_after_the_counters_have_caught_up() {
    let accesses: [fn(&Database) -> Result<()>; 3] = [
        Database::observe,
        |it| it.read(|db| db.counter("n").map(drop)),
        |it| it.write(Durability::Now, |db| db.advance("n", 1).map(drop)),
    ];
    on_each_backend(|location| {
        let advance = || {
            Database::open(location)
                .unwrap()
                .write(Durability::Now, |db| db.advance("n", 1))
                .unwrap()
        };
        for access in accesses {
            advance();
            let sleeper = Database::open(location).unwrap();
            advance();
            assert_eq!(access(&sleeper), Ok(()));
            lose_last_commit(location);
            let latest = [advance(), advance()][1];
            assert_eq!(access(&sleeper).unwrap_err().state, SqlState::CANNOT_CONNECT_NOW);
            assert!(sleeper.fault().is_some());
            assert_eq!(advance(), latest + 1);
        }
    });
}

#[test]
fn a_commit_that_is_lost_is_not_implied_by_a_later_one_of_its_process() {
    on_each_backend(|location| {
        let (catalog, epoch) = (Catalog::open(location).unwrap(), EpochId(1));
        catalog.open_epoch(epoch).unwrap();
        let commit = || catalog.commit_change(|_| Ok(())).map(|()| catalog.last_commit().unwrap());
        let (kept, lost) = (commit().unwrap(), commit().unwrap());
        let sql = "UPDATE epochs SET committed = $1";
        catalog
            .database()
            .write(Durability::Now, |db| db.execute(sql, &values![kept.revision]))
            .unwrap();
        let (later, epochs) = (commit().unwrap(), catalog.epochs().unwrap());
        assert_eq!([kept, lost, later].map(|it| epochs.account_for(it)), [true, false, true]);
    });
}

#[test]
fn nothing_commits_in_a_period_that_has_no_proof() {
    on_each_backend(|location| {
        let catalog = Catalog::open(location).unwrap();
        let commit = || catalog.commit_change(|_| Ok(()));
        catalog.require_proof();
        let first = catalog.period();
        assert_eq!(commit(), Err(unproven()));
        assert!(catalog.note_proof(first));
        assert_eq!(commit(), Ok(()));
        catalog.withdraw_proof();
        assert!(!catalog.note_proof(first));
        assert_eq!(commit(), Err(unproven()));
    });
}
