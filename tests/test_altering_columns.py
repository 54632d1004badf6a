"""Adding, dropping, renaming and widening a column change only the catalog, beside a feed."""

import itertools
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from tests.test_time_travel import of_table, refusal, rows


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("altering"), workers=2, coordinators=2) as cluster:
        yield cluster


@pytest.fixture
def db(cluster) -> Iterator[psycopg.Connection]:
    schema = f"s{random.randrange(10**9)}"
    with cluster.connect(application_name=schema) as connection:
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        connection.execute("CREATE TABLE t (id INT, word VARCHAR(3), price NUMERIC(4, 1), r REAL)")
        connection.execute("INSERT INTO t VALUES (1, 'one', 1.5, 0.5), (2, 'two', NULL, NULL)")
        yield connection


def writes_rows(db, alteration: str) -> bool:
    db.execute(f"ALTER TABLE t {alteration}")
    last = """SELECT rows_streamed > 0 FROM system.queries WHERE sql LIKE 'ALTER%'
              AND application_name = current_setting('application_name') ORDER BY query_id DESC"""
    return bool(db.execute(last).fetchone()[0])


def test_a_column_that_is_added_again_revives_nothing(db):
    for alteration in ["DROP word, DROP price, DROP r", "ADD word TEXT", "ADD price INT DEFAULT 7"]:
        assert not writes_rows(db, alteration)
    db.execute("INSERT INTO t VALUES (3, 'new', NULL)")
    assert rows(db) == [(1, None, 7), (2, None, 7), (3, "new", None)]
    for condition, ids in [("word = 'one'", []), ("price = 7", [1, 2]), ("word IS NULL", [1, 2])]:
        found = db.execute(f"SELECT id FROM t WHERE {condition} ORDER BY id").fetchall()
        assert [key for (key,) in found] == ids, condition


def test_columns_keep_their_values_and_bounds_when_they_swap_names(db):
    db.execute("ALTER TABLE t DROP word, DROP price, DROP r, ADD other INT")
    db.execute("UPDATE t SET other = id + 100; ANALYZE t")
    for old, new in [("id", "aside"), ("other", "id"), ("aside", "other")]:
        assert not writes_rows(db, f"RENAME {old} TO {new}")
    assert db.execute("SELECT other FROM t WHERE id = 101").fetchall() == [(1,)]


def test_widening_writes_nothing_and_any_other_type_writes_the_table(db):
    types = {"id": "BIGINT", "word": "TEXT", "price": "NUMERIC(30, 1)", "r": "DOUBLE PRECISION"}
    db.execute("ANALYZE t; ALTER TABLE t ADD small SMALLINT DEFAULT 3")
    for column, wider in (types | {"small": "INT"}).items():
        assert not writes_rows(db, f"ALTER {column} TYPE {wider}"), column
    db.execute("INSERT INTO t VALUES (2 ^ 40, 'longer', 123456.7, 1e300, 70000)")
    assert rows(db) == [
        (1, "one", Decimal("1.5"), 0.5, 3),
        (2, "two", None, None, 3),
        (2**40, "longer", Decimal("123456.7"), 1e300, 70000),
    ]
    found = "SELECT count(*) FROM t WHERE id = 1 AND price = 1.5 AND word = 'one' AND r < 1e200"
    assert db.execute(found).fetchone() == (1,)
    assert refusal(db, "ALTER TABLE t ALTER id TYPE INT") == "22003"
    assert refusal(db, "ALTER TABLE t ALTER word TYPE VARCHAR(3)") == "22001"
    assert writes_rows(db, "ALTER id TYPE TEXT, ALTER price TYPE NUMERIC(9, 2)")
    converted = [(row[0], str(row[2])) for row in rows(db)]
    assert converted[:2] == [("1", "1.50"), (str(2**40), "123456.70")]


@pytest.mark.parametrize(
    "column",
    [
        "TIMESTAMPTZ NOT NULL DEFAULT now()",
        "TEXT DEFAULT 'a text that is longer than twelve bytes'",
        "CHAR(4) DEFAULT 'a'",
        "NUMERIC DEFAULT 1.50",
        "INT[] DEFAULT '{1,NULL}'",
        "JSONB DEFAULT '{\"a\": 1}'",
        "INTERVAL DEFAULT '1 day'",
        "UUID DEFAULT '00000000-0000-0000-0000-000000000001'",
        "BOOLEAN DEFAULT true",
        "BYTEA DEFAULT 'x'",
    ],
)
def test_a_default_is_computed_once_and_outlasts_a_compaction(db, column):
    with db.transaction():
        assert not writes_rows(db, f"ADD added {column}")
        db.execute("INSERT INTO t (id) VALUES (3)")
    values = db.execute("SELECT added::text FROM t").fetchall()
    assert len(values) == 3 and len(set(values)) == 1 and values[0] != (None,)
    same = "SELECT count(*) FROM t WHERE added = (SELECT added FROM t WHERE id = 3)"
    assert db.execute(same).fetchone() == (3,)
    db.execute("ALTER TABLE t ALTER added DROP DEFAULT; DELETE FROM t WHERE id = 2")
    db.execute("VACUUM t" if "now()" in column else "UPDATE t SET id = id")
    assert db.execute("SELECT added::text FROM t").fetchall() == values[:2]


def test_a_volatile_default_or_a_new_rule_writes_the_table(db):
    assert writes_rows(db, "ADD dice FLOAT DEFAULT random()")
    assert db.execute("SELECT count(DISTINCT dice) FROM t").fetchone() == (2,)
    assert refusal(db, "ALTER TABLE t ADD needed INT NOT NULL") == "23502"
    assert refusal(db, "ALTER TABLE t ADD same INT UNIQUE DEFAULT 1") == "23505"
    assert refusal(db, "ALTER TABLE t ADD short VARCHAR(1) DEFAULT 'ab'") == "22001"


def test_a_transaction_that_began_with_other_columns_commits(cluster, db):
    schema = db.execute("SELECT current_schema()").fetchone()[0]
    db.execute("ALTER TABLE t ADD PRIMARY KEY (word)")
    with cluster.connect(cluster.coordinators[1]) as writer:
        writer.execute(f"SET search_path = {schema}")
        writer.execute("BEGIN; INSERT INTO t VALUES (3, 'new'); UPDATE t SET r = 9 WHERE id = 1")
        db.execute("ALTER TABLE t DROP id, DROP price, ADD id INT DEFAULT 0")
        writer.execute("INSERT INTO t VALUES ('z', 1, 4); COMMIT")
        expected = [("new", None, 0), ("one", 9, 0), ("two", None, 0), ("z", 1, 4)]
        assert rows(db) == expected

        writer.execute("BEGIN; INSERT INTO t VALUES ('bis')")
        db.execute("ALTER TABLE t DROP r; INSERT INTO t VALUES ('bis')")
        assert refusal(writer, "COMMIT") == "40001"

        writer.execute("BEGIN; CREATE OR REPLACE TABLE t AS SELECT * FROM t")
        db.execute("ALTER TABLE t ADD late INT")
        assert refusal(writer, "COMMIT") == "40001"


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_alterations_fail_no_insert_of_a_feed_and_lose_no_value(cluster, db, key):
    schema = db.execute("SELECT current_schema()").fetchone()[0]
    db.execute(f"CREATE OR REPLACE TABLE t (c0 TEXT DEFAULT 'c0', id INT {key}, twice INT)")
    stop, numbers = threading.Event(), itertools.count()

    def feed(client: int) -> None:
        with cluster.connect(cluster.coordinators[client % 2]) as connection:
            connection.execute(f"SET pivotwell.gather_inserts = {'on' if client < 2 else 'off'}")
            while not stop.is_set():
                number = next(numbers)
                insert = f"INSERT INTO {schema}.t (id, twice) VALUES ({number}, {2 * number})"
                connection.execute(f"BEGIN; {insert}; COMMIT" if client == 3 else insert)

    with ThreadPoolExecutor() as threads:
        feeds = [threads.submit(feed, client) for client in range(4)]
        try:
            for step in range(1, 21):
                assert not writes_rows(db, f"ADD new TEXT DEFAULT 'c{step}'")
                db.execute(f"ALTER TABLE t RENAME new TO c{step}")
                db.execute(f"ALTER TABLE t DROP c{step - 1}, ALTER twice TYPE BIGINT")
                wrong = f"c{step} IS DISTINCT FROM 'c{step}' OR twice IS DISTINCT FROM 2 * id"
                assert db.execute(f"SELECT * FROM t WHERE {wrong}").fetchall() == []
        finally:
            stop.set()
        assert [it.result() for it in feeds]
    wait_until(lambda: of_table(db, "files") < 24, "compactions")
    assert rows(db) == [(number, 2 * number, "c20") for number in range(next(numbers))]


def test_an_insert_that_returns_rows_is_planned_for_one_set_of_columns(cluster, db):
    schema = db.execute("SELECT current_schema()").fetchone()[0]
    db.execute("CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, twice INT)")
    stop, numbers = threading.Event(), itertools.count()

    def feed(client: int) -> None:
        insert = (
            f"INSERT INTO {schema}.t VALUES ({{}}, {{}}) ON CONFLICT DO NOTHING RETURNING twice"
        )
        with cluster.connect(cluster.coordinators[client % 2]) as connection:
            while not stop.is_set():
                number = next(numbers)
                assert connection.execute(insert.format(number, 2 * number)).fetchall() == [
                    (2 * number,)
                ]

    with ThreadPoolExecutor() as threads:
        feeds = [threads.submit(feed, client) for client in range(4)]
        try:
            for _ in range(40):
                db.execute("ALTER TABLE t ADD extra INT DEFAULT 7")
                db.execute("ALTER TABLE t DROP extra")
        finally:
            stop.set()
        assert [it.result() for it in feeds]
    assert rows(db) == [(number, 2 * number) for number in range(next(numbers))]
