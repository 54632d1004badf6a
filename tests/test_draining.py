"""SIGTERM lets a coordinator finish what it has, and gives it nothing new."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import urllib.request

import psycopg
import pytest

from harness import paths
from harness.cluster import Cluster, wait_until
from tests.gateway.conftest import client, host_of, pair
from tests.gateway.test_faults import SLOW_INSERT, history, other
from tests.test_coordinators import ENDLESS, column

__all__ = ["client", "pair"]


def drain(node) -> None:
    def is_draining() -> bool:
        try:
            return urllib.request.urlopen(f"http://{node.doors['http']}/ready").close()
        except urllib.error.HTTPError as refusal:
            with refusal:
                return b"draining" in refusal.read()

    os.kill(node.pid, signal.SIGTERM)
    wait_until(is_draining, "it to drain")


def test_statements_and_transactions_finish_and_no_other_begins(pair):
    leaver, stayer = pair.coordinators
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor() as pool:
        writer, block, idle = (
            stack.enter_context(contextlib.closing(pair.connect(leaver))) for _ in range(3)
        )
        writer.execute("CREATE TABLE log (n bigint)")
        block.execute("BEGIN; INSERT INTO log VALUES (1)")
        writing = pool.submit(writer.execute, SLOW_INSERT)
        wait_until(lambda: history(pair, stayer, SLOW_INSERT), "the write to begin")
        drain(leaver)
        with pytest.raises(psycopg.OperationalError, match="takes no new work"):
            pair.connect(leaver)
        with pytest.raises(psycopg.errors.AdminShutdown):
            idle.execute("INSERT INTO log VALUES (3)")
        writing.result()
        block.execute("INSERT INTO log VALUES (2)")
        assert block.execute("COMMIT").statusmessage == "COMMIT"
        wait_until(lambda: not leaver.alive, "it to exit", 10)
    with pair.connect(stayer) as reader:
        assert column(reader, "SELECT n FROM log ORDER BY n") == [1, 2, 100000000]


def test_a_transaction_behind_a_gateway_commits_before_its_session_moves(pair, client):
    host = host_of(pair, client)
    client.execute("BEGIN; CREATE TABLE log AS SELECT 1 AS n")
    drain(host)
    client.execute("INSERT INTO log SELECT count(*) + 1 FROM log")
    assert client.execute("COMMIT").statusmessage == "COMMIT"
    assert host_of(pair, client) is other(pair, host)
    assert column(client, "SELECT n FROM log ORDER BY n") == [1, 2]


def test_the_shell_sends_a_refused_write_to_another_coordinator(pair):
    leaver, stayer = pair.coordinators
    with pair.connect(leaver) as block:
        block.execute("BEGIN")
        drain(leaver)
        servers = f"{leaver.doors['flight']},{stayer.doors['flight']}"
        sql = "INSERT INTO numbers VALUES (0)"
        subprocess.run([paths.PROGRAM, "sql", "--server", servers, "-c", sql], check=True)
        assert column(block, "SELECT n FROM numbers WHERE n = 0") == [0]


@pytest.mark.parametrize("end", ["deadline", "SIGINT", "SIGTERM"])
def test_a_drain_has_an_end(tmp_path, end):
    environment = {"PIVOTWELL_DRAIN_SECONDS": "3" if end == "deadline" else "600"}
    with (
        Cluster(tmp_path, workers=1, slots=1, environment=environment) as cluster,
        contextlib.closing(cluster.connect(cluster.coordinator)) as connection,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        asking = pool.submit(connection.execute, ENDLESS)
        wait_until(lambda: history(cluster, cluster.coordinator, ENDLESS), "the query to begin")
        drain(cluster.coordinator)
        if end != "deadline":
            os.kill(cluster.coordinator.pid, signal.Signals[end])
        assert isinstance(asking.exception(), psycopg.errors.AdminShutdown)
        wait_until(lambda: not cluster.coordinator.alive, "it to exit")
