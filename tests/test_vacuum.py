"""Deleted rows leave the disks: by `VACUUM`, or in the background once a file has many."""

import subprocess

import duckdb
import pytest

from harness import disks, paths
from harness.cluster import wait_until
from tests.bugs.test_upgrade import in_catalog
from tests.fuzz.changes import outcome

SECRET = "zz the customer who asked to be forgotten"


@pytest.fixture
def db(own_cluster):
    with own_cluster.connect() as connection:
        connection.execute(
            f"CREATE TABLE t AS SELECT n, CASE n WHEN 7 THEN '{SECRET}' END AS name "
            "FROM generate_series(1, 100) n"
        )
        yield connection


def on_disks(cluster, what: str) -> int | None:
    """`None` if a file went while they were read."""
    files = [str(path) for worker in cluster.workers for path in disks.copies_on(worker)]
    try:
        return (
            files and duckdb.execute(f"SELECT {what} FROM read_parquet(?)", [files]).fetchone()[0]
        )
    except duckdb.IOException:
        return None


def notices_of(db, sql: str) -> str:
    notices = []
    db.add_notice_handler(lambda it: notices.append(it.message_primary))
    db.execute(sql)
    return " ".join(notices)


@pytest.mark.parametrize("change", ["DELETE FROM t", "UPDATE t SET name = NULL"])
def test_vacuum_takes_a_value_off_the_disks_and_out_of_the_statistics(own_cluster, db, change):
    def is_in_catalog() -> bool:
        rows = [
            in_catalog(own_cluster, f"SELECT * FROM {it}") for it in ("tables", "table_samples")
        ]
        return SECRET in str(rows)

    db.execute(f"ANALYZE t; {change} WHERE n = 7")
    before = outcome(db, "SELECT * FROM t")
    assert is_in_catalog() and on_disks(own_cluster, "count(name)") == 2
    assert notices_of(db, "VACUUM") == ""
    assert not is_in_catalog()
    wait_until(lambda: on_disks(own_cluster, "count(name)") == 0, "the old file to go")
    assert outcome(db, "SELECT * FROM t") == before


def test_vacuum_says_what_backups_keep(own_cluster, db, tmp_path):
    def back_up(name: str) -> None:
        command = ["backup", "--catalog", own_cluster.catalog, "--to", tmp_path / name]
        subprocess.run([paths.PROGRAM, *command], check=True)

    back_up("first")
    db.execute("DELETE FROM t WHERE n = 7")
    assert '1 old file(s) of "t" that backups keep' in notices_of(db, "VACUUM (FULL, ANALYZE) t")
    back_up("second")
    back_up("third")
    assert notices_of(db, "VACUUM t") == ""
    wait_until(lambda: on_disks(own_cluster, "count(name)") == 0, "the old file to go")


def test_vacuum_fails_no_open_transaction_and_says_that_it_keeps_a_file(own_cluster, db):
    db.execute("DELETE FROM t WHERE n % 10 = 7")
    with own_cluster.connect() as other:
        other.execute("BEGIN; DELETE FROM t WHERE n > 9")
        assert "transactions may read" in notices_of(db, "VACUUM t")
        other.execute("COMMIT")
    assert sorted(n for (n,) in db.execute("SELECT n FROM t")) == [1, 2, 3, 4, 5, 6, 8, 9]


def test_vacuum_is_refused_where_it_could_not_see_the_deletes(db):
    assert outcome(db, "DELETE FROM t; VACUUM t")[1] == "25001"
    assert outcome(db, "VACUUM nothing")[1] == "42P01"
    assert outcome(db, "VACUUM (SOMETIMES) t")[1] == "42601"


def test_a_file_with_many_deleted_rows_is_written_again_unasked(own_cluster, db):
    db.execute("DELETE FROM t; INSERT INTO t SELECT n FROM generate_series(1, 300000) n")
    db.execute("DELETE FROM t WHERE n % 3 = 0")
    wait_until(lambda: on_disks(own_cluster, "count(*)") == 2 * 200_000, "a compaction")
    assert db.execute("SELECT count(*), min(n % 3) FROM t").fetchone() == (200_000, 1)
