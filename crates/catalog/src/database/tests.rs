use std::time::Duration;

use pivotwell_protocol::SqlState;

use super::*;
use crate::testing::on_each_backend;
use crate::{Cached, Catalog, values};

#[test]
fn every_type_comes_back_as_it_went_in() {
    on_each_backend(|location| {
        let read = Database::open(location).unwrap().write(Durability::Now, |db| {
            db.script("CREATE TABLE t (i BIGINT, r DOUBLE PRECISION, t TEXT, b BYTEA)")?;
            let nulls = values![None::<i64>, None::<f64>, None::<&str>, None::<Vec<u8>>];
            let rows = [values![i64::MIN, 2.0, "007", vec![0u8, 255]], nulls];
            db.execute_each("INSERT INTO t VALUES ($1, $2, $3, $4)", rows)?;
            let sql = "SELECT * FROM t WHERE $2 IS NULL OR i = $1 ORDER BY i IS NULL";
            db.map(sql, &values![0, None::<&str>], |row| {
                Ok((row.get(0)?, row.get(1)?, row.get(2)?, row.get(3)?))
            })
        });
        let full = (Some(i64::MIN), Some(2.0), Some("007".to_owned()), Some(vec![0u8, 255]));
        assert_eq!(read.unwrap(), [full, (None, None, None, None)]);
    });
}

#[test]
fn statements_that_are_sent_at_once_run_in_order_and_commit_all_or_none() {
    on_each_backend(|location| {
        let database = Database::open(location).unwrap();
        let runs = |sql: &str, names: &[&str]| {
            (sql.to_owned(), names.iter().map(|name| values![name].into()).collect())
        };
        let insert = |names| runs("INSERT INTO counters VALUES ($1, 1)", names);
        let double = runs("UPDATE counters SET value = 2 * value WHERE name = $1", &["b", "z"]);
        let changed = database.write_at_once(Durability::Soon, || {
            vec![insert(&["a", "b"]), insert(&[]), double.clone()]
        });
        assert_eq!(changed.unwrap(), [vec![1, 1], vec![], vec![1, 0]]);
        database
            .write_at_once(Durability::Soon, || vec![double.clone(), insert(&["c", "a"])])
            .unwrap_err();
        database.observe().unwrap();
        assert_eq!(["b", "c"].map(|name| database.observed(name)), [2, 0]);
    });
}

#[test]
fn writes_of_two_processes_are_serial_and_an_error_rolls_back() {
    on_each_backend(|location| {
        let add_one = |db: &Transaction| {
            let sql = "INSERT INTO counters VALUES ('n', $1)
                       ON CONFLICT (name) DO UPDATE SET value = $1";
            db.execute(sql, &values![db.counter("n")? + 1])
        };
        std::thread::scope(|threads| {
            for _ in 0..3 {
                threads.spawn(|| {
                    let database = Database::open(location).unwrap();
                    (0..30).try_for_each(|_| database.write(Durability::Soon, add_one).map(drop))
                });
            }
        });
        let database = Database::open(location).unwrap();
        let refuse = |db: &Transaction| add_one(db).and(Err::<(), _>(Error::internal("no")));
        database.write(Durability::Now, refuse).unwrap_err();
        assert_eq!(database.read(|db| db.counter("n")).unwrap(), 90);
    });
}

#[test]
fn a_catalog_from_a_newer_version_is_refused() {
    on_each_backend(|location| {
        let newer = |db: &Transaction| db.execute("INSERT INTO migrations VALUES ('new')", &[]);
        Database::open(location).unwrap().write(Durability::Now, newer).unwrap();
        assert_eq!(Database::open(location).err().unwrap().state, SqlState::FEATURE_NOT_SUPPORTED);
    });
}

#[test]
fn a_read_holds_up_no_write_and_does_not_see_it() {
    on_each_backend(|location| {
        let database = Database::open(location).unwrap();
        let seen = database.read(|db| {
            let before = db.counter("n")?;
            database.write(Durability::Now, |db| db.advance("n", 1))?;
            Ok((before, db.counter("n")?))
        });
        assert_eq!(seen.unwrap(), (0, 0));
    });
}

#[test]
fn a_cache_sees_its_own_changes_at_once_and_others_after_a_refresh() {
    on_each_backend(|location| {
        let [here, there] = [(); 2].map(|()| Catalog::open(location).unwrap());
        let cached = Cached::new("n", |db| db.counter("n"));
        let read = || *cached.get(here.database()).unwrap();
        let change = |at: &Catalog| at.database().write(Durability::Now, |db| db.advance("n", 1));
        assert_eq!(read(), 0);
        change(&here).unwrap();
        assert_eq!(read(), 1);
        change(&there).unwrap();
        assert_eq!(read(), 1);
        here.refresh().unwrap();
        assert_eq!(read(), 2);
    });
}

#[test]
fn a_lease_passes_on_only_when_it_has_run_out() {
    on_each_backend(|location| {
        let [first, second] = [(); 2].map(|()| Catalog::open(location).unwrap());
        let hour = Duration::from_secs(3600);
        assert!(first.lease("repair", hour).unwrap());
        assert!(!second.lease("repair", hour).unwrap());
        assert!(first.lease("repair", Duration::ZERO).unwrap());
        assert!(second.lease("repair", hour).unwrap());
        assert!(!first.lease("repair", hour).unwrap());
    });
}

#[test]
fn a_write_that_stalls_is_run_again_and_takes_effect_once() {
    on_each_backend(|location| {
        let database = Database::open(location).unwrap();
        let mut stall = Some(Duration::from_millis(2500));
        let written = database.write(Durability::Now, |db| {
            db.advance("n", 1).inspect(|_| stall.take().into_iter().for_each(std::thread::sleep))
        });
        assert_eq!((written, database.read(|db| db.counter("n"))), (Ok(1), Ok(1)));
    });
}

#[test]
fn rec30_a_transaction_outlasts_several_dropped_connections() {
    on_each_backend(|location| {
        let (database, mut drops) = (Database::open(location).unwrap(), 0..3);
        let count = database.transact(Access::Serial, |db| {
            let count = db.advance("tries", 1)?;
            drops.next().map_or(Ok(count), |_| Err(unavailable(location, "it was dropped")))
        });
        assert_eq!(count, Ok(1));
    });
}
