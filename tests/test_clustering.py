"""`ALTER TABLE … CLUSTER BY` sorts a table in the background, and no statement notices."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster, wait_until
from tests.bugs import on_each_catalog
from tests.fuzz.changes import outcome

ROWS = 300_007
SCRAMBLED = f"SELECT n::bigint * 7919 % {ROWS} AS id, n, 0 AS v FROM generate_series(1, {ROWS}) n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("clustering"), workers=3, coordinators=2) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with cluster.connect() as connection:
        connection.execute(f"CREATE OR REPLACE TABLE t AS {SCRAMBLED}")
        yield connection


def one(connection, sql: str):
    return connection.execute(sql).fetchone()[0]


def unsorted_rows(connection) -> int | None:
    return one(connection, "SELECT unsorted_rows FROM system.tables WHERE name = 't'")


def sort(connection, sql: str) -> None:
    connection.execute(sql)
    wait_until(lambda: unsorted_rows(connection) == 0, "the sort")


def bytes_of_a_lookup(connection, column: str) -> int:
    sql = f"SELECT count(*) FROM t WHERE {column} BETWEEN 7000 AND 7009"
    connection.execute(sql)
    asked = f"FROM system.queries WHERE sql = '{sql}' ORDER BY query_id DESC"
    return one(connection, f"SELECT bytes_scanned {asked}")


def test_a_scrambled_table_comes_to_be_read_like_an_ordered_one(db):
    sums = "SELECT count(*), sum(id * n % 1009) FROM t"
    before, scrambled = outcome(db, sums), bytes_of_a_lookup(db, "id")
    assert unsorted_rows(db) is None
    sort(db, "ALTER TABLE t CLUSTER BY (id)")
    assert outcome(db, sums) == before
    assert bytes_of_a_lookup(db, "id") < scrambled / 4
    for sql in f"INSERT INTO t {SCRAMBLED}", "ALTER TABLE t RENAME id TO key":
        sort(db, sql)
    assert bytes_of_a_lookup(db, "key") < scrambled / 4
    assert len(db.execute("SELECT * FROM t LIMIT 1").fetchone()) == 3
    db.execute("ALTER TABLE t CLUSTER BY NONE")
    assert unsorted_rows(db) is None


@pytest.mark.parametrize(
    ("columns", "state"),
    [("(nobody)", "42703"), ("(id, id)", "42701"), ("(id + 1)", "42601"), ("()", "42601")],
)
def test_a_bad_key_is_refused(db, columns, state):
    assert outcome(db, f"ALTER TABLE t CLUSTER BY {columns}")[1] == state


@pytest.mark.parametrize("compaction", ["VACUUM t", "ALTER TABLE t CLUSTER BY (id)"])
def test_a_repeatable_read_outlasts_a_compaction_but_its_sample_does_not(cluster, db, compaction):
    db.execute("DELETE FROM t WHERE n = 1")
    plain, sampled = (
        f"SELECT sum(n) FROM t {it}" for it in ("", "TABLESAMPLE BERNOULLI (1) REPEATABLE (1)")
    )
    with cluster.connect() as reader:
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {sampled}")
        db.execute(compaction)
        wait_until(lambda: not unsorted_rows(db), "the sort")
        assert outcome(reader, plain) == outcome(db, plain)
        assert outcome(reader, sampled)[1] == "40001"


@pytest.mark.parametrize("reads_again", [False, True])
@pytest.mark.parametrize("rival", [None, 3, 4])
def test_an_open_transaction_follows_its_rows_through_sorts(cluster, db, reads_again, rival):
    with cluster.connect(cluster.coordinators[1]) as other:
        other.execute("BEGIN; UPDATE t SET v = 1 WHERE id % 3 = 0; DELETE FROM t WHERE id % 9 = 0")
        sort(db, "ALTER TABLE t CLUSTER BY (id)")
        db.execute("DELETE FROM t WHERE id = %s", [rival])
        sort(db, "ALTER TABLE t CLUSTER BY (v, n)")
        steps = ["UPDATE t SET v = v + 0 WHERE id < 2"] * reads_again + ["COMMIT"]
        results = [outcome(other, sql) for sql in steps]
    assert (results[0][1] == "40001") == (rival == 3), results
    rows = [n for n in range(ROWS) if n != rival and (rival == 3 or n % 9)]
    wanted = [(n, int(rival != 3 and n % 3 == 0)) for n in rows]
    assert sorted(db.execute("SELECT id, v FROM t")) == wanted


def test_sorts_finish_beside_steady_updates_and_lose_none(cluster, db):
    done = threading.Event()

    def update(client: int) -> list[int]:
        rng, updated = random.Random(client), []
        with cluster.connect(cluster.coordinators[client % 2]) as connection:
            while not done.is_set():
                updated.append(rng.randrange(client, ROWS, 4))
                sql = f"UPDATE t SET v = v + 1 WHERE id = {updated[-1]}"
                for step in [sql] if client < 2 else ["BEGIN", sql, "COMMIT"]:
                    connection.execute(step)
        return updated

    with ThreadPoolExecutor(4) as threads:
        clients = threads.map(update, range(4))
        try:
            for column in "id", "n", "id":
                db.execute(f"ALTER TABLE t CLUSTER BY ({column})")
                wait_until(lambda: unsorted_rows(db) < ROWS / 2, "the sort")
        finally:
            done.set()
    found = db.execute("SELECT id FROM t, generate_series(1, 99) g WHERE v > 0 AND g <= v")
    assert sorted(n for (n,) in found) == sorted(n for updated in clients for n in updated)
    assert db.execute("SELECT count(*), count(DISTINCT id) FROM t").fetchone() == (ROWS, ROWS)


@on_each_catalog
def test_the_key_is_part_of_its_transaction_and_outlasts_a_restart(tmp_path, catalog):
    with Cluster(tmp_path, workers=2, catalog=catalog) as cluster:
        with cluster.connect() as db:
            db.execute("CREATE TABLE t (id int, name text); ALTER TABLE t CLUSTER BY (name, id)")
            db.execute("BEGIN; ALTER TABLE t CLUSTER BY NONE; ROLLBACK")
        cluster.stop()
        cluster.start()
        with cluster.connect() as db:
            sort(db, "INSERT INTO t VALUES (1, 'z'), (2, NULL), (3, 'a')")
            assert [n for (n,) in db.execute("SELECT id FROM t")] == [3, 1, 2]
