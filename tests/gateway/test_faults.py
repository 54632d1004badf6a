"""Real coordinators are killed, paused and restarted under a gateway's clients."""

import concurrent.futures
import contextlib
import os
import signal
import sqlite3
import subprocess
import time

import psycopg
import pytest

from harness.cluster import Cluster, wait_until
from tests.gateway.conftest import CREATE_NUMBERS, ROWS, connect, host_of
from tests.test_activity import crash
from tests.test_coordinators import ENDLESS, column

#: Far more than a gateway and the sockets hold.
JOIN = "SELECT a.n, repeat('x', 400) FROM numbers a JOIN numbers b ON a.n = b.n"
SLOW_INSERT = (
    "INSERT INTO log SELECT count(*) FROM generate_series(1, 200000000) g(n) WHERE n % 2 = 0"
)


def history(cluster: Cluster, node, sql: str) -> list[tuple]:
    with cluster.connect(node) as connection:
        asked = "SELECT state, takeovers FROM system.queries WHERE sql = %s"
        return connection.execute(asked, [sql]).fetchall()


def connect_to_postgres(url: str) -> psycopg.Connection:
    return psycopg.connect(url, autocommit=True)


def other(cluster: Cluster, node):
    return next(it for it in cluster.coordinators if it is not node)


def stream_with(connection, fault) -> None:
    numbers = []
    for n, _ in connection.cursor().stream(JOIN):
        numbers.append(n)
        if len(numbers) == 1000:
            fault()
    assert sorted(numbers) == list(range(1, ROWS + 1))


@pytest.mark.parametrize("how", ["SIGKILL", "SIGTERM", "SIGINT", "SIGSTOP"])
def test_a_join_goes_on_at_the_very_next_row(pair, client, how):
    host = host_of(pair, client)
    stream_with(client, lambda: os.kill(host.pid, signal.Signals[how]))
    assert history(pair, other(pair, host), JOIN) == [("finished", 1)]


def test_a_session_outlives_a_restart_of_the_only_coordinator(tmp_path):
    with (
        Cluster(tmp_path, workers=2, gateways=1) as cluster,
        connect(cluster.addresses["gateway"]) as client,
    ):
        client.execute(f"{CREATE_NUMBERS}; CREATE TEMP TABLE own AS SELECT 7 AS n")
        stream_with(client, lambda: cluster.restart(cluster.coordinator, empty_disk=True))
        time.sleep(3)
        assert column(client, "SELECT n FROM own") == [7]


@pytest.mark.parametrize("how", ["SIGKILL", "SIGSTOP"])
def test_a_write_is_finished_once_without_its_client(pair, client, how):
    client.execute("CREATE TABLE log (n bigint)")
    host = host_of(pair, client)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(client.execute, SLOW_INSERT)
        wait_until(lambda: history(pair, other(pair, host), SLOW_INSERT), "the write to begin")
        os.kill(host.pid, signal.Signals[how])
        assert writing.result().statusmessage == "INSERT 0 1"
    if how == "SIGSTOP":
        host.resume()

    def has_ended() -> bool:
        return all(state != "running" for state, _ in history(pair, other(pair, host), SLOW_INSERT))

    wait_until(has_ended, "the first try to end")
    assert column(client, "SELECT n FROM log") == [100000000]


def test_temporary_tables_follow_their_session_and_end_with_it(pair, client):
    client.execute("CREATE TEMP TABLE own AS SELECT 7 AS n")
    host = host_of(pair, client)
    pair.restart(host)
    time.sleep(5)
    assert column(client, "SELECT n FROM own") == [7]
    with contextlib.closing(
        (connect_to_postgres if pair.postgres else sqlite3.connect)(pair.catalog)
    ) as catalog:
        assert column(catalog, "SELECT count(*) FROM tables") == [2]
        client.close()
        wait_until(lambda: column(catalog, "SELECT count(*) FROM tables") == [1], "its drop")


@pytest.mark.parametrize("when", ["before", "during", "after"])
def test_a_cancel_finds_its_statement(pair, client, when):
    host = host_of(pair, client)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        asking = pool.submit(client.execute, ENDLESS)
        wait_until(lambda: history(pair, host, ENDLESS), "the query to begin")
        time.sleep(1)
        if when == "during":
            host.pause()
        elif when == "after":
            host.kill()
            wait_until(lambda: history(pair, other(pair, host), ENDLESS)[0][1], "the takeover")
        client.cancel_safe()
        assert isinstance(asking.exception(), psycopg.errors.QueryCanceled)
    assert column(client, "SELECT 1") == [1]
    assert [state for state, _ in history(pair, other(pair, host), ENDLESS)] == ["cancelled"]


def test_a_client_that_goes_cancels_its_query(pair, client):
    client.pgconn.send_query(ENDLESS.encode())
    wait_until(lambda: history(pair, pair.coordinator, ENDLESS), "the query to begin")
    time.sleep(0.5)
    client.close()
    wait_until(lambda: history(pair, pair.coordinator, ENDLESS) == [("cancelled", 0)], "its end")


def test_a_terminated_session_is_not_resumed(pair, client):
    (pid,) = column(client, "SELECT pg_backend_pid()")
    with pair.connect(host_of(pair, client)) as administrator:
        administrator.execute("SELECT pg_terminate_backend(%s)", [pid])
    with pytest.raises(psycopg.errors.AdminShutdown):
        wait_until(lambda: not column(client, "SELECT 1"), "the end")


def test_nor_is_one_whose_client_was_not_reading(pair, client):
    def terminate() -> None:
        time.sleep(3)
        with pair.connect(host) as administrator:
            administrator.execute("SELECT pg_terminate_backend(%s)", [pid])
        time.sleep(3)

    (pid,), host = column(client, "SELECT pg_backend_pid()"), host_of(pair, client)
    with pytest.raises(psycopg.OperationalError, match="administrator"):
        stream_with(client, terminate)
    assert client.closed


def test_a_statement_that_may_have_crashed_its_coordinator_is_not_sent_again(pair, client):
    host = host_of(pair, client)
    with connect(pair.addresses["gateway"]) as first, connect(pair.addresses["gateway"]) as second:
        idle = next(it for it in (first, second) if host_of(pair, it) is host)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            asking = pool.submit(client.execute, ENDLESS)
            wait_until(lambda: history(pair, host, ENDLESS), "the query to begin")
            crash(host.pid)
            assert "the coordinator crashed" in str(asking.exception())
        assert host_of(pair, idle) is other(pair, host)
    assert history(pair, other(pair, host), ENDLESS) == [("failed", 0)]


def test_a_killed_gateway_is_an_error_and_loses_nothing_confirmed(pair, client):
    client.execute("CREATE TABLE log AS SELECT 1 AS n")
    with pytest.raises(psycopg.OperationalError):
        stream_with(client, pair.gateways[0].kill)
    with pair.connect(pair.coordinator) as direct:
        assert column(direct, "SELECT n FROM log") == [1]


def test_a_gateway_finishes_its_transactions_before_it_stops(pair, client):
    client.execute("BEGIN; CREATE TABLE log AS SELECT 1 AS n")
    os.kill(pair.gateways[0].pid, signal.SIGTERM)
    with pytest.raises(psycopg.OperationalError, match="the gateway is shutting down"):
        wait_until(lambda: connect(pair.addresses["gateway"]).close(), "a refusal")
    assert client.execute("COMMIT").statusmessage == "COMMIT"
    wait_until(lambda: not pair.gateways[0].alive, "the gateway to exit", 10)


def test_psql_prints_one_unbroken_answer(pair):
    url = f"postgresql://analyst@{pair.addresses['gateway']}/pivotwell"
    command = ["psql", "-XAtq", url, "-c", f"COPY ({JOIN}) TO STDOUT"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as psql:
        lines = [psql.stdout.readline()]
        for node in pair.coordinators:
            pair.restart(node)
        lines += psql.stdout
    assert psql.returncode == 0
    assert sorted(int(line.split()[0]) for line in lines) == list(range(1, ROWS + 1))
