"""A client that cannot move to another coordinator stays with one that can still serve it."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_flightsql.dbapi as adbc
import pytest

from harness.cluster import wait_until
from harness.shell import Shell
from harness.web import ask
from tests.bugs.test_promises import GATED_ROWS, stage
from tests.checker import network

COUNT = "SELECT count(n + 0) FROM gated"
#: It has a process of its own, so that all the driver's threads are in the cluster's network.
ADBC = """import sys, adbc_driver_flightsql.dbapi as adbc
with adbc.connect(sys.argv[1], autocommit=True) as connection, connection.cursor() as cursor:
    cursor.execute(sys.argv[2])
    print(cursor.fetchone()[0])"""


def test_rec6_a_driver_is_served_by_a_coordinator_that_lacks_most_workers(tmp_path):
    with stage(tmp_path, workers=3, coordinators=2, catalog="sqlite") as it:
        command = [sys.executable, "-c", ADBC, f"grpc://{it.owner.doors['flight']}", COUNT]
        it.gate.is_open.value = 0
        earlier = subprocess.Popen(command, stdout=subprocess.PIPE)
        wait_until(lambda: it.gate.has_held.value, "the query")
        with network.cut([(worker, it.owner) for worker in it.cluster.workers[:2]]):
            wait_until(
                lambda: "cut off" in ask(it.owner.doors["http"], "/ready").text, "it to notice"
            )
            later = subprocess.Popen(command, stdout=subprocess.PIPE)
            time.sleep(3)
        it.release()
        assert [int(client.communicate()[0]) for client in (earlier, later)] == [GATED_ROWS] * 2


@pytest.mark.parametrize(
    "script",
    [
        f"INSERT INTO t {COUNT}",
        f"BEGIN; INSERT INTO t VALUES ({GATED_ROWS}); EXPLAIN ANALYZE {COUNT}; COMMIT",
    ],
    ids=["write", "transaction"],
)
def test_rec5_the_shell_waits_out_a_pause_for_what_cannot_move(tmp_path, script):
    with stage(tmp_path, workers=3, coordinators=2) as it:
        assert it.run("CREATE TABLE t (n BIGINT)") == []
        it.gate.is_open.value = 0
        with Shell(it.cluster.coordinators, script) as shell:
            wait_until(lambda: it.gate.has_held.value, "the statement")
            it.owner.pause()
            time.sleep(4)
            it.owner.resume()
            it.release()
            list(shell.rows(str))
        assert it.run("SELECT n FROM t") == [(GATED_ROWS,)]


@pytest.mark.parametrize("client", ["shell", "adbc"])
def test_rec5_a_transaction_outlasts_a_pause_in_the_middle_of_its_query(tmp_path, client):
    def by_shell():
        with Shell(it.cluster.coordinators, f"BEGIN; {insert}; {COUNT}; COMMIT") as shell:
            list(shell.rows(str))

    def by_adbc():
        with adbc.connect(f"grpc://{it.owner.doors['flight']}") as driver, driver.cursor() as own:
            own.execute(insert)
            own.execute(COUNT)
            assert own.fetchall() == [(GATED_ROWS,)]
            driver.commit()

    insert = "INSERT INTO t VALUES (1)"
    with ThreadPoolExecutor() as pool, stage(tmp_path, workers=3, coordinators=2) as it:
        assert it.run("CREATE TABLE t (n BIGINT)") == []
        it.gate.is_open.value = 0
        transaction = pool.submit(by_shell if client == "shell" else by_adbc)
        wait_until(lambda: it.gate.has_held.value, "the query")
        it.owner.pause()
        time.sleep(5)
        it.owner.resume()
        it.release()
        transaction.result()
        assert it.run("SELECT n FROM t") == [(1,)]
