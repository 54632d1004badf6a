"""A write whose returned rows cannot be sent changes nothing, or else its client gets 08007."""

import pytest

from harness.cluster import Cluster
from harness.flight import SqlClient
from tests.bugs.test_outcomes import EXECUTE, SYNC, conversation, keys, message, told


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=2, slots=1) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    """An autocommit connection. The table `t` has the key 1."""
    with cluster.connect(prepare_threshold=None) as connection:
        connection.execute("CREATE OR REPLACE TABLE t AS SELECT 1 AS a")
        yield connection


@pytest.mark.parametrize(
    "write, after",
    [("INSERT INTO t VALUES (2)", [1, 2]), ("UPDATE t SET a = 2", [2]), ("DELETE FROM t", [])],
)
def test_a_value_that_arrow_cannot_hold_fails_its_write(cluster, db, write, after):
    client = SqlClient(cluster.addresses["flight"])
    beyond_arrow = "a * interval '3000000 hours'"
    refusal = told(client.run, f"SELECT {beyond_arrow} FROM t")
    assert refusal.startswith("22")
    assert (told(client.run, f"{write} RETURNING {beyond_arrow}"), keys(db)) == (refusal, [1])
    assert (len(client.run(f"{write} RETURNING a")), keys(db)) == (1, after)


def test_columns_that_a_prepared_write_did_not_promise_fail_it(cluster, db):
    """Drivers answer this error by preparing the statement again, and running it again."""
    parse = message(b"P", b"s\0INSERT INTO t (a) VALUES (2) RETURNING *\0\0\0")
    turns = [
        parse + message(b"D", b"Ss\0") + SYNC,
        message(b"Q", b"ALTER TABLE t ADD COLUMN b int\0"),
        message(b"B", b"\0s\0" + bytes(6)) + EXECUTE + SYNC,
    ]
    assert (conversation(cluster, *turns)[-1], keys(db)) == (["0A000"], [1])


def test_too_many_result_formats_fail_a_write(cluster, db):
    parse = message(b"P", b"\0INSERT INTO t VALUES (2) RETURNING a\0\0\0")
    turn = parse + message(b"B", bytes(6) + b"\0\2" + bytes(4)) + EXECUTE + SYNC
    assert (conversation(cluster, turn), keys(db)) == ([["08P01"]], [1])


def test_rows_that_cannot_be_sent_after_the_commit_are_in_doubt(cluster, db):
    """A Flight SQL answer counts as a cursor, and this user may have no more."""
    client = SqlClient(cluster.addresses["flight"], "busy", "x")
    db.execute("ALTER USER ALL SET pivotwell.max_cursors = 1")
    try:
        with cluster.connect(user="busy") as other:
            other.execute("DECLARE c CURSOR WITH HOLD FOR SELECT a FROM t")
            assert told(client.run, "SELECT a FROM t") == "53400"
            state = told(client.run, "INSERT INTO t VALUES (2) RETURNING a")
    finally:
        db.execute("ALTER USER ALL RESET pivotwell.max_cursors")
    assert (state, keys(db)) == ("08007", [1, 2])
