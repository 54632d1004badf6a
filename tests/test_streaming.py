"""Rows stream while a join runs, a query can be ended at any moment, and its history is true."""

import contextlib
import threading
import time
import uuid

import psycopg
import pytest
from psycopg import errors

from harness import datasets
from harness.client import Client
from harness.cluster import wait_until

# 24 billion rows: no test sees the end of either.
ENDLESS = """
    SELECT a.l_orderkey, b.l_comment
    FROM lineitem a JOIN lineitem b ON a.l_linenumber = b.l_linenumber AND a.l_tax <> b.l_discount
"""
SILENT = f"SELECT max(l_orderkey * length(l_comment)) FROM ({ENDLESS}) pairs"
# Some 60 MB, which no socket buffers.
LARGE = "SELECT * FROM lineitem JOIN orders ON l_orderkey = o_orderkey"


@pytest.fixture
def tpch(load):
    return load(datasets.dataset("tpch", 0.1))


@pytest.fixture
def tag() -> str:
    return uuid.uuid4().hex


@pytest.fixture
def connection(tpch, tag):
    with contextlib.closing(tpch.cluster.connect(application_name=tag)) as connection:
        yield connection


def history(client: Client, tag: str) -> list:
    return client.records(
        f"SELECT * FROM system.queries WHERE application_name = '{tag}' ORDER BY query_id"
    )


def states(client: Client, tag: str) -> list[str]:
    return [record.state for record in history(client, tag)]


def running_tasks(client: Client) -> int:
    return client.records("SELECT sum(running_tasks) AS n FROM system.workers")[0].n


def send(connection: psycopg.Connection, sql: str, protocol: str) -> None:
    """Sends a query, and reads nothing."""
    if protocol == "simple":
        connection.pgconn.send_query(sql.encode())
    else:
        connection.pgconn.send_query_params(sql.encode(), [])


def test_rows_arrive_long_before_the_last_is_made(tpch, connection, tag):
    sql = "SELECT a.l_orderkey, b.l_comment FROM lineitem a JOIN lineitem b USING (l_partkey)"
    with contextlib.closing(connection.cursor().stream(sql)) as rows:
        next(rows)
        (record,) = history(tpch.client, tag)
    assert record.state == "running"
    assert record.rows_streamed < tpch.client.records(f"SELECT count(*) AS n FROM ({sql}) t")[0].n


def test_rows_arrive_while_the_join_runs(tpch, connection, tag):
    with contextlib.closing(connection.cursor().stream(ENDLESS)) as rows:
        next(rows)
        assert states(tpch.client, tag) == ["running"]


@pytest.mark.parametrize("protocol", ["simple", "extended"])
def test_a_stalled_reader_costs_the_coordinator_no_memory(tpch, connection, tag, protocol):
    before = tpch.cluster.coordinator.peak_memory_bytes
    send(connection, ENDLESS, protocol)
    wait_until(lambda: any(r.rows_streamed for r in history(tpch.client, tag)), "the first rows")
    wait_until(lambda: not running_tasks(tpch.client), "the workers to be held back")
    assert states(tpch.client, tag) == ["running"]
    assert tpch.cluster.coordinator.peak_memory_bytes - before < 256 << 20


def test_slices_that_overfill_the_window_do_not_end_a_users_only_result(own_cluster):
    """Its slices have 400 MB together, and all end however little the client asks for."""
    noise = ", ".join(f"md5((value + {number} * 200000)::text)" for number in range(64))
    rows = f"SELECT concat({noise}) FROM generate_series(1, 200000)"
    with own_cluster.connect() as connection:
        connection.execute("ALTER USER ALL SET pivotwell.max_spool = '300MiB'")
        connection.execute(f"DECLARE c CURSOR WITH HOLD FOR {rows}; FETCH 1 c")
        time.sleep(3)
        assert connection.execute("MOVE ALL c").statusmessage == "MOVE 199999"


def test_a_reader_that_stalls_loses_no_row(tpch, connection):
    stream = connection.cursor().stream(LARGE)
    rows = [next(stream)]
    time.sleep(1)
    assert len({(row[0], row[3]) for row in [*rows, *stream]}) == 600_572


@pytest.mark.parametrize("protocol", ["simple", "extended"])
@pytest.mark.parametrize("sql", [SILENT, ENDLESS], ids=["before any row", "while not reading"])
@pytest.mark.parametrize("how", ["cancel", "timeout", "close"])
def test_a_query_is_ended(tpch, connection, tag, how, sql, protocol):
    if how == "timeout":
        connection.execute("SET statement_timeout = '1s'")
    send(connection, sql, protocol)
    wait_until(lambda: history(tpch.client, tag), "the query to begin")
    if sql == ENDLESS and how != "timeout":
        wait_until(lambda: history(tpch.client, tag)[0].rows_streamed, "the first rows")
    if how == "cancel":
        connection.cancel()
    elif how == "close":
        connection.close()

    wait_until(lambda: states(tpch.client, tag) == ["cancelled"], "the query to end", 10)
    wait_until(lambda: not running_tasks(tpch.client), "its tasks to end", 10)
    if how != "close":
        (result,) = iter(connection.pgconn.get_result, None)
        assert result.error_field(ord("C")) == b"57014"
        assert connection.execute("SELECT count(*) FROM region").fetchall() == [(5,)]


def test_a_query_on_the_coordinator_is_ended_too(connection):
    threading.Timer(0.3, connection.cancel).start()
    with pytest.raises(errors.QueryCanceled):
        connection.execute(
            "WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT max(n) FROM t"
        )


def test_a_cancel_between_statements_hits_neither(connection):
    connection.cancel()
    assert connection.execute("SELECT count(*) FROM region").fetchall() == [(5,)]


def test_closing_a_cursor_ends_its_query(tpch, connection, tag):
    with connection.transaction(), connection.cursor("pairs") as cursor:
        assert len(cursor.execute(ENDLESS).fetchmany(10)) == 10
    assert states(tpch.client, tag) == ["cancelled"]


def test_an_error_after_some_rows_is_an_error(tpch, connection, tag):
    sql = f"SELECT *, 1 / (l_orderkey - 600000) FROM ({LARGE}) joined"
    with pytest.raises(errors.DivisionByZero):
        list(connection.cursor().stream(sql))
    assert states(tpch.client, tag) == ["failed"]


def test_the_history_is_complete_when_the_client_hears(tpch, connection, tag):
    connection.execute("SELECT * FROM system.workers")
    connection.execute("SELECT * FROM nation")
    with pytest.raises(errors.UndefinedColumn):
        connection.execute("SELECT nonsense FROM nation")
    finished, failed = history(tpch.client, tag)
    assert (finished.state, finished.rows_streamed, finished.error) == ("finished", 25, None)
    assert (finished.user_name, finished.sql) == ("analyst", "SELECT * FROM nation")
    assert failed.state == "failed" and "nonsense" in failed.error and failed.finished_at


def test_a_restart_keeps_the_history(own_cluster, tag):
    with own_cluster.connect(application_name=tag) as connection:
        connection.execute("SELECT count(*) FROM generate_series(1, 10)")
        rows = connection.cursor().stream("SELECT * FROM generate_series(1, 1000000000000)")
        next(rows)
        own_cluster.stop()
        with pytest.raises(psycopg.OperationalError):
            list(rows)
    own_cluster.start()
    with contextlib.closing(Client(own_cluster)) as client:
        assert states(client, tag) == ["finished", "failed"]
