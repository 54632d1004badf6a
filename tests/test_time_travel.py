"""A table can be read as it was, restored to that, and brought back after a drop."""

import random
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime

import psycopg
import pytest

from harness import disks, paths
from harness.cluster import Cluster, wait_until
from tests.test_vacuum import notices_of

KEPT = {"PIVOTWELL_RETENTION": "1 day"}
NOT_RETAINED = "22023"
#: About 10 MB in each copy.
NOISE = "SELECT n, md5(n::text) || md5((-n)::text) AS noise FROM generate_series(1, 150000) n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("past"), workers=2, environment=KEPT) as cluster:
        yield cluster


@pytest.fixture
def db(cluster) -> Iterator[psycopg.Connection]:
    schema = f"s{random.randrange(10**9)}"
    with cluster.connect() as connection:
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        connection.execute("CREATE TABLE t (id INT PRIMARY KEY, word TEXT DEFAULT 'none')")
        connection.execute("INSERT INTO t VALUES (1, 'one'), (2, 'two')")
        yield connection


def now(db) -> datetime:
    return db.execute("SELECT now()").fetchone()[0]


def rows(db, at: datetime | None = None, table: str = "t") -> list[tuple]:
    clause = f"FOR SYSTEM_TIME AS OF '{at}'" if at else ""
    return db.execute(f"SELECT * FROM {table} {clause} ORDER BY 1").fetchall()


def refusal(db, sql: str) -> str:
    with pytest.raises(psycopg.Error) as raised:
        db.execute(sql)
    return raised.value.sqlstate


def of_table(db, column: str, table: str = "t"):
    own = f"name = '{table}' AND schema_name = current_schema()"
    return db.execute(f"SELECT {column} FROM system.tables WHERE {own}").fetchone()[0]


def test_each_version_stays_through_changes_compactions_and_sorts(db):
    rng, versions = random.Random(1), []
    for step in range(3, 80):
        chosen = f"id % 7 = {rng.randrange(7)}"
        db.execute(
            {
                20: "ALTER TABLE t ADD COLUMN extra INT DEFAULT 5",
                35: "ALTER TABLE t CLUSTER BY (word)",
                45: "ALTER TABLE t DROP COLUMN extra",
                55: "ALTER TABLE t ALTER id TYPE BIGINT",
                60: "ALTER TABLE t ALTER word SET NOT NULL",
                66: "TRUNCATE t",
                72: "CREATE OR REPLACE TABLE t AS SELECT id, upper(word) AS word FROM t",
            }.get(step)
            or rng.choices(
                [
                    f"INSERT INTO t VALUES ({step}, 'w{rng.random()}')",
                    f"UPDATE t SET word = word || '+' WHERE {chosen}",
                    f"DELETE FROM t WHERE {chosen} AND id > 4",
                ],
                [12, 1, 1],
            )[0]
        )
        versions.append((now(db), rows(db)))
        if step == 34:
            wait_until(lambda: of_table(db, "files") < 8, "a compaction")
        if step == 35:
            wait_until(lambda: of_table(db, "unsorted_rows") == 0, "a sort")
    assert [rows(db, at) for at, _ in versions] == [then for _, then in versions]


def test_a_steady_feed_retains_no_file(db):
    versions = []
    for key in range(3, 19):
        db.execute(f"INSERT INTO t VALUES ({key})")
        versions.append((now(db), key))
    # Seven of the 17 files can be left beside the one that has the others.
    wait_until(lambda: of_table(db, "files") <= 8, "a compaction")
    assert of_table(db, "retained_bytes") == 0
    assert all([row[0] for row in rows(db, at)] == [*range(1, key + 1)] for at, key in versions)


def test_a_time_is_any_constant_and_a_query_may_have_several(db):
    before = now(db)
    db.execute("UPDATE t SET word = 'wrong'")
    count = "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF {} AS old WHERE old.word <> 'wrong'"
    zoned = before.astimezone(datetime.strptime("+0530", "%z").tzinfo)
    for written in (f"TIMESTAMP '{zoned}'", f"now() - (now() - '{before}'::timestamptz)"):
        assert db.execute(count.format(written)).fetchone() == (2,)
    for bound in (before, str(before)):
        query = count.format("%s") + " AND id >= %s"
        assert db.execute(query, [bound, "2"], prepare=True).fetchone() == (1,)
    assert db.execute(count.format("now()")).fetchone() == (0,)
    old = f"t FOR SYSTEM_TIME AS OF '{before}' old"
    db.execute(f"UPDATE t SET word = old.word FROM {old} WHERE old.id = t.id AND t.id = 1")
    assert rows(db) == [(1, "one"), (2, "wrong")]
    assert db.execute("SELECT at.id FROM t at WHERE id = 1").fetchall() == [(1,)]


def test_what_has_no_past_is_refused(db):
    db.execute("CREATE VIEW v AS SELECT * FROM t")
    clause = f"FOR SYSTEM_TIME AS OF '{now(db)}'"
    for sql in [
        f"SELECT * FROM v {clause}",
        f"SELECT * FROM system.tables {clause}",
        f"WITH t AS (SELECT 1) SELECT * FROM t {clause}",
        f"CREATE VIEW w AS SELECT * FROM t {clause}",
        f"DELETE FROM t {clause}",
        f"UPDATE t {clause} SET word = ''",
    ]:
        assert refusal(db, sql) == "0A000", sql
    for written in ("NULL", "'2001-01-01'", "now() + interval '1 hour'", "'infinity'"):
        assert refusal(db, f"SELECT * FROM t FOR SYSTEM_TIME AS OF {written}") == NOT_RETAINED
    assert refusal(db, "ALTER TABLE t SET (retention = 'long')") == "22023"
    assert rows(db) == [(1, "one"), (2, "two")]


def test_a_restore_brings_back_rows_columns_and_keys_and_can_be_undone(db):
    before, then = now(db), rows(db)
    db.execute("CREATE VIEW v AS SELECT id FROM t; DELETE FROM t WHERE id = 1")
    db.execute("ALTER TABLE t DROP word, DROP CONSTRAINT t_pkey, ADD word INT")
    db.execute("ALTER TABLE t RENAME id TO key")
    between = now(db)
    assert db.execute(f"RESTORE TABLE t TO TIMESTAMP '{before}'").statusmessage == "RESTORE TABLE"
    assert rows(db) == then and rows(db, table="v") == [(1,), (2,)]
    assert refusal(db, "INSERT INTO t (id) VALUES (1)") == "23505"
    db.execute("RESTORE TABLE t TO TIMESTAMP %s", [between])
    assert rows(db) == [(2, None)]
    with db.transaction(force_rollback=True):
        db.execute(f"RESTORE TABLE t TO TIMESTAMP '{before}'")
        assert rows(db) == then
    assert rows(db) == [(2, None)]


def test_a_dropped_table_comes_back_with_its_past_and_its_views(db):
    before = now(db)
    db.execute("CREATE VIEW v AS SELECT * FROM t; DELETE FROM t WHERE id = 1")
    db.execute("DROP TABLE t")
    meanwhile = now(db)
    with db.transaction(force_rollback=True):
        db.execute("UNDROP TABLE t")
        assert rows(db) == [(2, "two")]
    assert refusal(db, "SELECT * FROM t") == "42P01"
    db.execute("UNDROP TABLE t; INSERT INTO t VALUES (3); UPDATE t SET word = 'new' WHERE id = 2")
    assert rows(db) == rows(db, table="v") == [(2, "new"), (3, "none")]
    assert rows(db, before) == [(1, "one"), (2, "two")]
    assert refusal(db, f"SELECT * FROM t FOR SYSTEM_TIME AS OF '{meanwhile}'") == NOT_RETAINED
    assert refusal(db, "INSERT INTO t VALUES (2)") == "23505"
    assert refusal(db, "UNDROP TABLE t") == "42P01"


def test_a_replaced_table_comes_back_once_its_name_is_free(db):
    db.execute("CREATE OR REPLACE TABLE t AS SELECT 0 AS other")
    assert refusal(db, "UNDROP TABLE t") == "42P07"
    assert refusal(db, "DROP TABLE t; UNDROP TABLE t") == "25001"
    db.execute("ALTER TABLE t RENAME TO wrong; UNDROP TABLE t")
    assert (rows(db), rows(db, table="wrong")) == ([(1, "one"), (2, "two")], [(0,)])


def test_versions_lapse_and_their_files_go(cluster, db):
    files, before = set(disks.copy_counts(cluster.workers)), now(db)
    db.execute("CREATE TABLE u AS SELECT 1 AS n")
    made = set(disks.copy_counts(cluster.workers)) - files
    db.execute("TRUNCATE t, u")
    assert of_table(db, "retained_since") < before and of_table(db, "retained_bytes") > 0
    db.execute("ALTER TABLE t SET (retention = '1 ms'); ALTER TABLE u SET (retention = '1 ms')")
    db.execute("DROP TABLE u")
    assert refusal(db, f"RESTORE TABLE t TO TIMESTAMP '{before}'") == NOT_RETAINED
    wait_until(lambda: not made <= set(disks.copy_counts(cluster.workers)), "the file to go")
    assert refusal(db, "UNDROP TABLE u") == "42P01"
    db.execute("ALTER TABLE t SET (retention = '7 days')")
    assert refusal(db, f"SELECT * FROM t FOR SYSTEM_TIME AS OF '{before}'") == NOT_RETAINED


def test_vacuum_erases_the_past_and_says_so(cluster, db):
    def is_on_a_disk(word: str) -> bool:
        files = [path for worker in cluster.workers for path in disks.copies_on(worker)]
        try:
            return any(word.encode() in path.read_bytes() for path in files)
        except FileNotFoundError:
            return True

    secrets, first = ["in a row", "in a column", "in a table", "in a replaced one"], now(db)
    db.execute("INSERT INTO t VALUES (3, 'in a row')")
    assert notices_of(db, "VACUUM t") == "" and len(rows(db, first)) == 2
    db.execute("CREATE TABLE u AS SELECT 'in a table' AS word")
    db.execute("CREATE TABLE w AS SELECT 'in a replaced one' AS word")
    db.execute("CREATE OR REPLACE TABLE w AS SELECT 1 AS n, 'in a column' AS word")
    db.execute("DELETE FROM t WHERE id = 3; DROP TABLE u; ALTER TABLE w DROP word")
    assert all(map(is_on_a_disk, secrets))
    said = notices_of(db, "VACUUM t, u, w")
    assert said.count("gave up the history of") == 2 and said.count("that was dropped at") == 1
    assert "may remain" not in said
    wait_until(lambda: not any(map(is_on_a_disk, secrets)), "the values to go")
    assert refusal(db, f"SELECT * FROM t FOR SYSTEM_TIME AS OF '{first}'") == NOT_RETAINED
    assert refusal(db, "UNDROP TABLE u") == "42P01"
    assert rows(db, table="w") == [(1,)]


def test_a_reader_keeps_the_files_of_a_version_that_is_given_up(cluster, db):
    others = set(disks.copy_counts(cluster.workers))
    db.execute(f"CREATE TABLE big AS {NOISE}")
    before, schema = now(db), db.execute("SELECT current_schema()").fetchone()[0]
    db.execute("CREATE TABLE marker AS SELECT 1 AS n")
    made = set(disks.copy_counts(cluster.workers)) - others
    db.execute("DELETE FROM big")
    with cluster.connect() as reader:
        # A transaction keeps the query of a write, which it may have to run again.
        past = f"{schema}.big FOR SYSTEM_TIME AS OF '{before}'"
        reader.execute(f"BEGIN; CREATE TABLE {schema}.copy AS SELECT n FROM {past}")
        db.execute("ALTER TABLE big SET (retention = '0')")
        wait_until(lambda: of_table(db, "retained_bytes", "big") == 0, "the version to go")
        db.execute("ALTER TABLE marker SET (retention = '0')")
        db.execute("DROP TABLE marker")
        wait_until(lambda: made - set(disks.copy_counts(cluster.workers)), "a later file to go")
        assert len(made - set(disks.copy_counts(cluster.workers))) == 1
    wait_until(lambda: not made & set(disks.copy_counts(cluster.workers)), "its files to go")


def test_the_past_makes_way_for_a_write_that_would_otherwise_fit(tmp_path):
    small = Cluster(tmp_path, workers=2, disk="32MiB", environment=KEPT)
    with small, small.connect() as db:
        db.execute(f"CREATE TABLE t AS {NOISE}")
        fitting = (27 << 20) // of_table(db, "file_bytes")
        for _ in range(fitting + 1):
            db.execute("DROP TABLE t")
            db.execute(f"CREATE TABLE t AS {NOISE}")
        assert db.execute("SELECT count(*) FROM t").fetchone() == (150000,)
        assert "for want of room" in small.log_of(small.coordinator)


def await_a_report_of_room(cluster: Cluster, db: psycopg.Connection) -> None:
    """A round of maintenance asks the disks for their room before it deletes any file."""
    others = set(disks.copy_counts(cluster.workers))
    db.execute("CREATE TABLE marker AS SELECT 1 AS n")
    db.execute("ALTER TABLE marker SET (retention = '0')")
    db.execute("DROP TABLE marker")
    wait_until(lambda: set(disks.copy_counts(cluster.workers)) <= others, "its file to go")


def test_but_not_for_a_write_that_reads_it_or_that_can_never_fit(tmp_path):
    """The disks hold the rows once, and not twice."""
    small = Cluster(tmp_path / "c", [tmp_path], workers=2, disk="32MiB", environment=KEPT)
    with small, small.connect() as db:
        db.execute(f"CREATE TABLE t AS {NOISE.replace('150000', '270000')}")
        db.execute(f"BACKUP CLUSTER TO '{tmp_path}/vault'")
        await_a_report_of_room(small, db)
        db.execute("CREATE TABLE word AS SELECT 1 AS n")
        before = now(db)
        db.execute("DELETE FROM word")
        assert refusal(db, f"RESTORE TABLE t FROM '{tmp_path}/vault' AS again") == "53100"
        assert rows(db, before, "word") == [(1,)]

        db.execute("DELETE FROM t WHERE n % 4 = 0")
        time.sleep(2)
        assert of_table(db, "retained_bytes") == 0, "a compaction has gone ahead"
        db.execute("TRUNCATE t")
        assert refusal(db, f"RESTORE TABLE t TO TIMESTAMP '{before}'") == "53100"
        past = f"SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '{before}'"
        assert db.execute(past).fetchone() == (270000,)

        db.execute("DROP TABLE t, word")
        assert refusal(db, f"RESTORE CLUSTER FROM '{tmp_path}/vault'") == "55000"
        db.execute("UNDROP TABLE t")


def test_the_past_outlasts_the_loss_of_the_catalog(tmp_path):
    with Cluster(tmp_path / "cluster", workers=2, environment=KEPT) as cluster:
        backup = ["--catalog", cluster.catalog, "--to", tmp_path / "backup.db"]
        subprocess.run([paths.PROGRAM, "backup", *backup], check=True)
        with cluster.connect() as db:
            db.execute("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u AS SELECT 2 AS n")
            db.execute("CREATE TABLE erased AS SELECT 3 AS n")
            before = now(db)
            db.execute("DELETE FROM t; DROP TABLE u, erased")
            db.execute("VACUUM erased")
        cluster.stop()
        cluster.set_catalog_aside("lost")
        restore = ["--catalog", cluster.catalog, "--from", tmp_path / "backup.db"]
        subprocess.run([paths.PROGRAM, "restore", *restore, "--adopt"], check=True)
        cluster.start()
        with cluster.connect() as db:
            db.execute("ALTER SYSTEM RECOVER CATALOG")
            db.execute("UNDROP TABLE u")
            assert (rows(db, before), rows(db, table="u")) == ([(1,)], [(2,)])
            assert refusal(db, "UNDROP TABLE erased") == "42P01"
