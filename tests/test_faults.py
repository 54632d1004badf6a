"""A worker that dies, stalls or comes back while a join streams costs time, and never a row."""

import pytest

from harness import datasets
from harness.cluster import wait_until
from harness.database import Database

# Far more bytes than a socket buffers, so the join is still running when the first row is read.
JOIN = """
    SELECT l_orderkey, l_linenumber, l_comment, o_comment
    FROM lineitem JOIN orders ON l_orderkey = o_orderkey
"""

FAULTS = {
    "killed": lambda cluster, worker: worker.kill(),
    "paused": lambda cluster, worker: worker.pause(),
    "restarted": lambda cluster, worker: cluster.restart(worker),
    "emptied": lambda cluster, worker: cluster.restart(worker, empty_disk=True),
}


@pytest.fixture
def tpch(own_cluster):
    with Database(own_cluster, datasets.dataset("tpch", 0.1)) as database:
        yield database


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("strategy", ["broadcast", "shuffle"])
def test_a_join_outlives_a_worker(tpch, fault, strategy):
    with tpch.cluster.connect(application_name="victim") as connection:
        connection.execute(f"SET pivotwell.join_strategy = {strategy}")
        connection.execute("SET pivotwell.pivot_chaos = 1")
        stream = connection.cursor().stream(JOIN)
        rows = [next(stream)]
        FAULTS[fault](tpch.cluster, tpch.cluster.workers[1])
        running = (
            "SELECT 1 FROM system.queries WHERE application_name = 'victim' AND state = 'running'"
        )
        assert tpch.client.records(running), "the fault came too late"
        rows += stream
    tpch.expect(JOIN).check(rows)
    (record,) = tpch.client.records(
        "SELECT * FROM system.queries WHERE application_name = 'victim' AND sql LIKE '%lineitem%'"
    )
    assert (record.state, record.rows_streamed) == ("finished", len(rows))
    assert record.attempts_retried > 0, "the worker had nothing to lose"


def test_workers_that_come_back_take_work_again(tpch):
    for worker in tpch.cluster.workers:
        worker.kill()
    active = "SELECT name FROM system.workers WHERE state = 'active'"
    wait_until(lambda: not tpch.client.records(active), "the workers to be missed")
    for worker in tpch.cluster.workers:
        tpch.cluster.restart(worker, empty_disk=True)
    wait_until(lambda: len(tpch.client.records(active)) == 4, "the workers to return")
    tpch.check(datasets.queries("tpch")["05"])
