"""What `system.queries` says of a write: how many rows it wrote, and whether they were kept."""

import contextlib
import uuid

import psycopg
import pytest

from harness import flight
from harness.cluster import Cluster, wait_until

KEPT, UNDONE = ("finished", None), ("failed", "40000")
INSERT = "INSERT INTO t VALUES (1)"


@pytest.fixture(scope="module", params=["sqlite", "postgres"])
def cluster(request, tmp_path_factory):
    folder, allowed = tmp_path_factory.mktemp("cluster"), [tmp_path_factory.getbasetemp()]
    with Cluster(folder, allow=allowed, workers=2, catalog=request.param) as cluster:
        yield cluster


@pytest.fixture
def tag() -> str:
    return uuid.uuid4().hex


@pytest.fixture
def db(cluster, tag):
    with cluster.connect(application_name=tag) as connection:
        connection.execute("CREATE OR REPLACE TABLE t (a int)")
        yield connection


def history(cluster, tag: str, columns: str = "state, sqlstate", like: str = "INSERT") -> list:
    sql = f"SELECT {columns} FROM system.queries WHERE application_name = '{tag}'"
    with cluster.connect() as db:
        return db.execute(f"{sql} AND sql LIKE '{like}%' ORDER BY query_id").fetchall()


@pytest.mark.parametrize(
    ("messages", "ends"),
    [
        ([f"{INSERT}; SELECT 1 / 0"], [UNDONE]),
        ([f"{INSERT}; {INSERT}"], [KEPT, KEPT]),
        ([f"{INSERT}; COMMIT; {INSERT}; INSERT INTO t VALUES (1 / 0)"], [KEPT, UNDONE, "22012"]),
        (["BEGIN", INSERT, INSERT, "ROLLBACK"], [UNDONE, UNDONE]),
        (["BEGIN", INSERT, "SELECT 1 / 0", "COMMIT"], [UNDONE]),
        (["BEGIN", INSERT, "COMMIT AND CHAIN", INSERT, "ROLLBACK"], [KEPT, UNDONE]),
        (
            ["BEGIN", INSERT, "SAVEPOINT s", INSERT, "ROLLBACK TO s", INSERT, "COMMIT"],
            [KEPT, UNDONE, KEPT],
        ),
    ],
)
def test_a_write_that_is_rolled_back_is_not_called_finished(cluster, db, tag, messages, ends):
    for message in messages:
        with contextlib.suppress(psycopg.errors.DivisionByZero):
            db.execute(message)
    assert history(cluster, tag) == [("failed", it) if it == "22012" else it for it in ends]
    assert db.execute("SELECT count(*) FROM t").fetchone() == (ends.count(KEPT),)


def test_nor_is_one_whose_commit_is_refused(cluster, db, tag):
    db.execute(f"BEGIN; {INSERT}")
    with cluster.connect() as other:
        other.execute("DROP TABLE t")
    with pytest.raises(psycopg.errors.SerializationFailure):
        db.execute("COMMIT")
    assert history(cluster, tag) == [UNDONE]


def test_nor_is_one_whose_client_has_left(cluster, db, tag):
    db.execute(f"BEGIN; {INSERT}")
    assert history(cluster, tag) == [KEPT]
    db.close()
    header = {"adbc.flight.sql.rpc.call_header.application_name": tag}
    with flight.connect(cluster, **header) as connection, connection.cursor() as cursor:
        cursor.execute(INSERT)
    wait_until(lambda: history(cluster, tag) == [UNDONE] * 2, "the rollbacks in the history", 20)


def test_n30_nor_is_one_whose_coordinator_was_killed(own_cluster, tag):
    db = own_cluster.connect(application_name=tag)
    db.execute(f"BEGIN; CREATE TABLE t (a int); {INSERT}; COMMIT AND CHAIN; {INSERT}")
    own_cluster.coordinator.kill()
    own_cluster.restart(own_cluster.coordinator)
    wait_until(own_cluster.active_workers, "the workers")
    wait_until(lambda: UNDONE in history(own_cluster, tag), "the rollback in the history", 15)
    assert history(own_cluster, tag) == [KEPT, UNDONE]


def test_cli28_a_restart_rolls_back_no_statement_that_found_nothing_to_do(own_cluster, tag):
    own_cluster.connect().execute("CREATE TABLE t (a int)")
    db = own_cluster.connect(application_name=tag)
    db.execute(f"CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS a; {INSERT}")
    db.execute(f"BEGIN; {INSERT}")
    own_cluster.coordinator.kill()
    own_cluster.restart(own_cluster.coordinator)
    wait_until(own_cluster.active_workers, "the workers")
    wait_until(lambda: UNDONE in history(own_cluster, tag), "the rollback in the history")
    assert history(own_cluster, tag, like="CREATE") == [KEPT]


def test_a_write_and_an_export_have_the_count_of_their_rows(cluster, db, tag, tmp_path):
    counts = {
        "CREATE OR REPLACE TABLE big AS SELECT * FROM generate_series(1, 1200000)": 1_200_000,
        "INSERT INTO t VALUES (1), (2)": 2,
        "INSERT INTO t SELECT a FROM t WHERE a < 0": 0,
        f"COPY (SELECT * FROM big LIMIT 70) TO '{tmp_path}/one.csv'": 70,
        f"COPY (SELECT * FROM big) TO '{tmp_path}/many/' (FORMAT parquet)": 1_200_000,
        f"COPY t FROM '{tmp_path}/one.csv'": 70,
    }
    for sql in counts:
        db.execute(sql)
    assert dict(history(cluster, tag, "sql, rows_streamed", like="")[1:]) == counts
