"""Workers leave and join while a query runs, and its answer is the same."""

import contextlib
import itertools
import os
import signal
import subprocess

import psycopg
import pytest

from harness import datasets
from harness.cluster import Cluster, Node, wait_until
from harness.database import Database
from harness.web import ask

# Far more bytes than the coordinator holds for a client, so it runs for as long as nobody reads.
JOIN = """
    SELECT l_orderkey, l_linenumber, repeat(l_comment, 4), repeat(o_comment, 4)
    FROM lineitem JOIN orders ON l_orderkey = o_orderkey
"""


@pytest.fixture
def tpch(own_cluster):
    with Database(own_cluster, datasets.dataset("tpch", 0.1)) as database:
        yield database


def state_of(database: Database, worker: Node) -> str | None:
    rows = database.client.records(f"SELECT state FROM system.workers WHERE name = '{worker.name}'")
    return rows[0].state if rows else None


def record(database: Database):
    (row,) = database.client.records(
        "SELECT * FROM system.queries WHERE application_name = 'held' AND sql LIKE '%JOIN orders%'"
    )
    return row


@contextlib.contextmanager
def held_join(database: Database):
    """Reads one row of a shuffle join before the block, and checks them all after it."""
    with database.cluster.connect(application_name="held") as connection:
        connection.execute("SET pivotwell.adaptive = off; SET pivotwell.join_strategy = shuffle")
        stream = connection.cursor().stream(JOIN)
        first = next(stream)
        yield
        assert record(database).state == "running", "the query was already over"
        database.expect(JOIN).check(list(itertools.chain([first], stream)))


def revive(database: Database, worker: Node, *flags: str) -> subprocess.Popen:
    """Runs a worker as a child of the test, which can then see how it exits."""
    worker.kill()
    wait_until(lambda: state_of(database, worker) == "lost", "the worker to be missed")
    worker.command += flags
    process = database.cluster.restart(worker)
    wait_until(lambda: state_of(database, worker) == "active", "the worker to join")
    return process


def holder_of_most(database: Database) -> Node:
    """The worker that has committed most of what the held join reads. Another may have none."""
    path = f"/api/queries/{record(database).query_id}"
    timeline = ask(database.cluster.addresses["http"], path).json["picture"]["timeline"]
    last = max(stage["id"] for stage in timeline["stages"])
    inputs = [it for it in timeline["attempts"] if it["stage"] != last]
    holders = [it["worker"] for it in inputs if it["outcome"] == "committed"]
    assert holders, timeline
    return max(database.cluster.workers, key=lambda worker: holders.count(worker.name))


def drain(database: Database, worker: Node) -> None:
    os.kill(worker.pid, signal.SIGTERM)
    wait_until(lambda: state_of(database, worker) == "draining", "the worker to drain")


def test_a_drained_worker_hands_its_outputs_over_and_leaves_in_mid_query(tpch):
    processes = {it.name: revive(tpch, it, "--drain-seconds", "600") for it in tpch.cluster.workers}
    with held_join(tpch):
        worker = holder_of_most(tpch)
        os.kill(worker.pid, signal.SIGTERM)
        tpch.check(datasets.queries("tpch")["05"])
        assert processes[worker.name].wait(timeout=60) == 0
    assert record(tpch).attempts_retried == 0
    assert state_of(tpch, worker) is None


def test_a_worker_that_joins_gets_the_work_that_draining_ones_do_not(tpch):
    """With every worker draining, the query can go on only on one that joins."""
    newcomer, *others = tpch.cluster.workers
    newcomer.kill()
    for worker in others:
        revive(tpch, worker, "--drain-seconds", "600")
    with held_join(tpch):
        for worker in others:
            drain(tpch, worker)
        with tpch.cluster.connect() as connection, pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SET statement_timeout = 1000")
            connection.execute("SELECT sum(l_quantity) FROM lineitem")
        streamed = record(tpch).rows_streamed
        tpch.cluster.restart(newcomer, empty_disk=True)
    assert streamed < record(tpch).rows_streamed, "all the work was done before the worker joined"
    assert record(tpch).attempts_retried == 0
    wait_until(lambda: not any(worker.alive for worker in others), "the drained workers to exit")
    # Its tables are dropped next, and one worker confirms a change only at an administrator's word.
    tpch.client.execute("ALTER SYSTEM ACCEPT CATALOG")


@pytest.mark.parametrize("end", ["deadline", signal.SIGTERM, signal.SIGINT])
def test_a_drain_that_is_cut_short_costs_no_row(tpch, end):
    flags = "--drain-seconds", "2" if end == "deadline" else "600"
    processes = {worker.name: revive(tpch, worker, *flags) for worker in tpch.cluster.workers}
    with held_join(tpch):
        worker = holder_of_most(tpch)
        process = processes[worker.name]
        # They are paused, so that the worker cannot hand its outputs over in time.
        others = [it for it in tpch.cluster.workers if it is not worker]
        for other in others:
            other.pause()
        drain(tpch, worker)
        if end != "deadline":
            process.send_signal(end)
        assert process.wait(timeout=60) == 0
        for other in others:
            other.resume()
    assert record(tpch).attempts_retried > 0, "the query did not need the worker"


def test_a_worker_that_nobody_needs_leaves_without_waiting(tpch):
    idle, orphan = (revive(tpch, it, "--drain-seconds", "600") for it in tpch.cluster.workers[:2])
    idle.terminate()
    assert idle.wait(timeout=60) == 0
    tpch.client.close()
    tpch.cluster.coordinator.kill()
    orphan.terminate()
    assert orphan.wait(timeout=60) == 0


def test_a_cluster_stops_without_draining(tpch):
    cluster: Cluster = tpch.cluster
    with cluster.connect() as connection:
        next(stream := connection.cursor().stream(JOIN))
        tpch.client.close()
        cluster.stop()
        stream.close()
    assert not any("draining" in cluster.log_of(node) for node in cluster.nodes)
