"""Queries that are longer than the time between two passing faults."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from benchmarks.recovery.__main__ import Bench
from benchmarks.recovery.scenes import scenes
from benchmarks.recovery.workload import Workload
from harness import testbed
from harness.client import Client
from harness.cluster import Cluster
from tests.bugs import known_issue

ROWS = 60_000
#: True of every row, and about ten seconds of work for all of them.
DEAR = " AND ".join(f"md5(repeat((n + r)::text, {1000 + turn})) < 'g'" for turn in range(20))


def answer_beside_stalls(folder, sql: str, stall: float, gap: float) -> list[tuple]:
    """One worker after another stalls, until the query ends."""
    with (
        Cluster(folder, workers=3, slots=1, memory="512MiB") as cluster,
        ThreadPoolExecutor() as pool,
    ):
        session = cluster.connect()
        session.execute("CREATE TABLE t (n BIGINT)")
        for part in range(12):
            session.execute(f"INSERT INTO t SELECT * FROM generate_series({part}, {ROWS - 1}, 12)")
        session.execute("SET statement_timeout = '120s'")
        rows = pool.submit(lambda: session.execute(sql).fetchall())
        for worker in itertools.cycle(cluster.workers):
            if wait([rows], gap).done:
                return rows.result()
            worker.pause()
            time.sleep(stall)
            worker.resume()


def test_rec12_one_long_slice_ends_while_workers_stall_in_turn(tmp_path):
    sql = f"""
        SELECT count(*), sum(r) FROM (SELECT n, rank() OVER (ORDER BY n) AS r FROM t) ranked
        WHERE {DEAR}"""
    assert answer_beside_stalls(tmp_path, sql, 1.5, 0.5) == [(ROWS, ROWS * (ROWS + 1) // 2)]


@pytest.mark.parametrize("stall", [1.5, 4])
def test_n14_readers_of_a_shuffle_outlast_the_stalls_of_its_holders(tmp_path, stall):
    """The longer stall is more than a read waits for by itself."""
    sql = f"""
        SELECT count(*), sum(n), sum(r)
        FROM (SELECT n, rank() OVER (PARTITION BY n / 2 ORDER BY n) AS r FROM t) ranked
        WHERE {DEAR}"""
    expected = [(ROWS, ROWS * (ROWS - 1) // 2, ROWS * 3 // 2)]
    assert answer_beside_stalls(tmp_path, sql, stall, 1) == expected


@known_issue("starved workers repeat work", fails_with=r"assert \S+ < 0\.1", strict=False)
@pytest.mark.long
@pytest.mark.timeout(900)
def test_n41_starved_workers_repeat_little_work_for_a_hot_key(tmp_path):
    """It needs root and eight idle cores."""
    shape = testbed.Shape(
        workers=240,
        cores=0.033,
        mbit_per_second=100,
        memory="768MiB",
        nanoseconds_a_byte=4.2,
        doubling_peers=420,
    )
    workload = Workload(tmp_path / "data", shape.workers, 60_000, 0.1)
    answer = workload.write()
    with (
        testbed.TestBed(tmp_path / "cluster", shape, [workload.folder]) as bed,
        contextlib.closing(Client(bed)) as client,
    ):
        for machine in bed.machines.values():
            machine.cap()
        workload.attach(client)
        run = Bench(bed, client, answer, 420).run("calm", scenes(shape, 0)["calm"], 0)
    assert run.outcome != "WRONG"
    repeated = run.counts.repeated
    assert repeated < 0.1
    assert run.outcome == "exact"
